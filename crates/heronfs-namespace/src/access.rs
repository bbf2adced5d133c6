//! Roles and the access list of a volume.

use heronfs_proto::index::{
    IndexError, IndexRequest, IndexResponse, MAX_GRANTS, Mutation, Query, Reply, VolumeInfo,
    WriteRestriction,
};
use heronfs_proto::path::VolumePath;
use heronfs_proto::{Access, FeatureLevel, GrantRemoval, Identity, Role};
use serde::{Deserialize, Serialize};

use crate::enrollment::{authorize_enrollment_mutation, authorize_enrollment_query};
use crate::error::{Failure, Result, StorageError, check_argument, check_limit, split_failure};
use crate::keys;
use crate::state::{State, Table, WritableState};
use crate::validation::validate_credential_name;
use crate::{Genesis, ReplayRules};

/// What the root group knows of a volume's owners, who may tell it the volume's users.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VolumeOwners {
    pub names: Vec<String>,
    /// Whether an owner, and not an administrator, has sent the list of users.
    pub is_set_by_owner: bool,
}

fn check_role(identity: &Identity, roles: &[Role]) -> Result<()> {
    if !roles.contains(&identity.role) {
        return Err(IndexError::RoleDenied(identity.name.clone()).into());
    }
    Ok(())
}

impl<T: Table> State<T> {
    /// Grants apply to users only: a fleet credential that shares a user's name gains nothing.
    fn get_access(&self, identity: &Identity) -> Result<Access, StorageError> {
        Ok(match identity.role {
            Role::Admin => Access::Write,
            Role::Peer => Access::None,
            Role::User => self.get_grant(&identity.name)?,
        })
    }

    fn get_grant(&self, user: &str) -> Result<Access, StorageError> {
        Ok(self.get(&keys::grants().with_text(user))?.map_or(Access::None, |(_, access)| access))
    }

    /// Returns the present access of each user whose grant `request` sets.
    pub fn list_named_grants<'a>(
        &self,
        request: Option<&'a IndexRequest>,
    ) -> Result<Vec<(&'a str, Access)>, StorageError> {
        let Some(IndexRequest::Mutate { mutations, .. }) = request else { return Ok(Vec::new()) };
        let users = mutations.iter().filter_map(|mutation| match mutation {
            Mutation::Grant { user, .. } => Some(user.as_str()),
            _ => None,
        });
        users.map(|user| Ok((user, self.get_grant(user)?))).collect()
    }

    /// Returns a removal for each user who now has less access than in `previous_grants`.
    pub fn list_grant_removals(
        &self,
        previous_grants: Vec<(&str, Access)>,
    ) -> Result<Vec<GrantRemoval>, StorageError> {
        let Genesis::Volume { volume_id, .. } = self.header.genesis else { return Ok(Vec::new()) };
        let (sequence, time) = (self.header.sequence, self.header.wall_time);
        let mut removals = Vec::new();
        for (user, previous_access) in previous_grants {
            let (remaining_access, user) = (self.get_grant(user)?, user.to_owned());
            if remaining_access < previous_access {
                removals.push(GrantRemoval { user, volume_id, remaining_access, sequence, time });
            }
        }
        Ok(removals)
    }

    pub fn check_access(&self, identity: &Identity, required: Access) -> Result<()> {
        self.check_open()?;
        let volume = self.get_volume()?.name;
        if self.get_access(identity)? < required {
            let (name, volume) = (identity.name.clone(), volume.clone());
            return Err(
                IndexError::AccessDenied { name, volume, required, restriction: None }.into()
            );
        }
        Ok(())
    }

    /// Builds the error for a change that `restriction` forbids.
    pub fn restrict(&self, restriction: WriteRestriction) -> Failure {
        let error = self.get_volume().map(|volume| IndexError::AccessDenied {
            name: self.author.clone().unwrap_or_default(),
            volume: volume.name.clone(),
            required: Access::Write,
            restriction: Some(restriction.into()),
        });
        error.unwrap_or_else(|error| error).into()
    }

    fn is_owner(&self, identity: &Identity) -> Result<bool, StorageError> {
        Ok(match identity.role {
            Role::Admin => true,
            Role::Peer => false,
            Role::User => self.get(&keys::owners().with_text(&identity.name))?.is_some(),
        })
    }

    fn check_owner(&self, identity: &Identity) -> Result<()> {
        self.check_open()?;
        match self.is_owner(identity)? {
            true => Ok(()),
            false if self.rules < ReplayRules::LEVEL_3 || identity.role != Role::User => {
                check_role(identity, &[Role::Admin])
            }
            false => Err(self.restrict(WriteRestriction::OwnerRequired)),
        }
    }

    fn check_root_group(&self) -> Result<()> {
        let is_root = self.header.genesis == Genesis::Root;
        Ok(check_argument(is_root, "only the root group accepts this request")?)
    }

    pub fn authorize_query(&self, identity: &Identity, query: &Query) -> Result<()> {
        match query {
            Query::GetSequence => Ok(()),
            Query::GetVolume(_)
            | Query::ListVolumesWithUnknownUsers
            | Query::ListVolumes { .. }
            | Query::ListRevocations
            // A volume ID has 64 random bits, so this confirms no guessed name.
            | Query::GetDeletedVolume(_)
            | Query::GetFeatureLevel => self.check_root_group(),
            Query::Enrollment(query) => {
                self.check_root_group()?;
                authorize_enrollment_query(identity, query)
            }
            Query::GetLastDeletedVolume(_) => {
                self.check_root_group()?;
                check_role(identity, &[Role::Admin, Role::Peer])
            }
            Query::ListPlaintextBlobs { .. } => check_role(identity, &[Role::Admin]),
            Query::PermitRepair(_) => self.check_owner(identity),
            Query::GetBlobStatuses(_) => check_role(identity, &[Role::Admin, Role::Peer]),
            Query::GetSegmentHashes(_) if identity.role == Role::Peer => Ok(()),
            _ => self.check_access(identity, Access::Read),
        }
    }

    pub fn authorize_mutation(&self, identity: &Identity, mutation: &Mutation) -> Result<()> {
        match mutation {
            Mutation::SetVolumeUsers { volume_id, users, owners, .. }
                if identity.role == Role::User =>
            {
                self.check_root_group()?;
                let recorded = self.get(&keys::volume_owners(*volume_id))?.unwrap_or_default();
                if !recorded.names.contains(&identity.name) {
                    return check_role(identity, &[Role::Admin]);
                }
                let user_count = users.len().max(owners.len()) as u64;
                Ok(check_limit("the number of users", user_count, MAX_GRANTS as u64)?)
            }
            Mutation::CreateVolume { .. }
            | Mutation::MarkVolumeFounded { .. }
            | Mutation::SetVolumeUsers { .. }
            | Mutation::DeleteVolume { .. }
            | Mutation::RaiseFeatureLevel(_)
            | Mutation::Revoke { .. } => {
                self.check_root_group()?;
                check_role(identity, &[Role::Admin])
            }
            Mutation::Enrollment(mutation) => {
                self.check_root_group()?;
                authorize_enrollment_mutation(identity, mutation)
            }
            Mutation::Grant { user, .. } | Mutation::GrantOwnership { user } => {
                self.check_owner(identity)?;
                // It could no longer tell the root group the new list of users.
                match identity.role == Role::User && identity.name == *user {
                    true => Err(self.restrict(WriteRestriction::OwnGrant)),
                    false => Ok(()),
                }
            }
            Mutation::SetRetention(_)
            | Mutation::DeleteSnapshot { .. }
            | Mutation::SetProtection { .. }
            | Mutation::Purge { .. } => self.check_owner(identity),
            Mutation::SetQuota(_)
            | Mutation::ContinueAfter(_)
            | Mutation::ReplaceBlob { .. }
            | Mutation::RetainExported { .. }
            | Mutation::ConfirmRecovery => {
                self.check_open()?;
                check_role(identity, &[Role::Admin])
            }
            Mutation::CloseVolume(_) => check_role(identity, &[Role::Admin]),
            Mutation::ReleaseSpace { .. } => check_role(identity, &[Role::Admin, Role::Peer]),
            // As on a local file system, whoever can open a file can lock it.
            Mutation::OpenLockSession | Mutation::SetLock { .. } | Mutation::RestoreLock { .. } => {
                self.check_access(identity, Access::Read)
            }
            _ => self.check_access(identity, Access::Write),
        }
    }

    /// The peer signs a capability for [`Reply::Uploads`]. That can be the stored reply to an
    /// earlier request, so the grant and the quota are applied to it here, in the current state.
    pub fn build_response(
        &self,
        identity: &Identity,
        result: Result<Reply, IndexError>,
    ) -> Result<IndexResponse, StorageError> {
        let mut result = match result {
            Ok(Reply::Uploads { blob_ids, .. }) => split_failure(
                self.check_access(identity, Access::Write)
                    .and_then(|()| self.build_uploads_reply(blob_ids)),
            )?,
            result => result,
        };
        if let Ok(reply) = &mut result {
            self.substitute_reply(reply)?;
        }
        match &mut result {
            Ok(Reply::Outcomes(outcomes)) => {
                for error in outcomes.iter_mut().filter_map(|outcome| outcome.as_mut().err()) {
                    self.hide_volume(identity, error)?;
                }
            }
            Ok(_) => {}
            Err(error) => self.hide_volume(identity, error)?,
        }
        let feature_level = Some(self.header.min_rules.get_level());
        let feature_level = feature_level.filter(|level| *level >= FeatureLevel::LEVEL_3);
        Ok(IndexResponse { sequence: self.header.sequence, result, epochs: None, feature_level })
    }

    /// Replaces `error` if it would tell a user without a grant the name of a volume, or that one
    /// exists.
    fn hide_volume(&self, identity: &Identity, error: &mut IndexError) -> Result<(), StorageError> {
        let is_revealing = match error {
            IndexError::AccessDenied { .. } | IndexError::NoSuchVolume(_) => true,
            IndexError::RoleDenied(_) => self.header.genesis != Genesis::Root,
            _ => false,
        };
        if is_revealing && identity.role == Role::User && self.get_access(identity)? == Access::None
        {
            *error = IndexError::NoGrant(identity.name.clone());
        }
        Ok(())
    }

    pub fn get_volume_info(&self, identity: &Identity) -> Result<VolumeInfo> {
        let is_owner = self.is_owner(identity)?;
        let (grants, owners) = match is_owner {
            true => (self.list_values(keys::grants())?, self.list_values(keys::owners())?),
            false => Default::default(),
        };
        let mut discards = self.get(&keys::purged_trees())?.unwrap_or_default();
        discards.extend(self.get(&keys::discarded_until())?.map(|time| (VolumePath::ROOT, time)));
        Ok(VolumeInfo {
            name: self.get_volume()?.name.clone(),
            volume_id: self.get_volume()?.volume_id,
            epoch: self.header.epoch,
            is_reclaim_suspended: self.header.is_reclaim_suspended,
            quota_bytes: self.header.quota_bytes,
            reserved_bytes: self.get_reserved_bytes()?,
            retention: self.header.retention,
            usage: self.header.usage,
            access: self.get_access(identity)?,
            grants: grants.into_iter().collect(),
            sequence: self.header.sequence,
            changed: self.header.wall_time,
            discarded_until: discards.iter().map(|(_, time)| *time).max(),
            is_owner,
            owners,
            snapshot_count: self.header.snapshots.count,
            protection_count: self.header.protection_count,
            discards,
        })
    }
}

impl WritableState<'_> {
    pub fn set_grant(&mut self, user: &str, access: Access, is_owner: bool) -> Result<()> {
        validate_credential_name(user)?;
        let owner_key = keys::owners().with_text(user);
        if is_owner { self.put(owner_key, &user.to_owned()) } else { self.delete(owner_key) }?;
        let key = keys::grants().with_text(user);
        if access == Access::None {
            return Ok(self.delete(key)?);
        }
        self.put(key, &(user.to_owned(), access))?;
        let grant_count = self.list_values(keys::grants())?.len();
        Ok(check_limit("the number of grants", grant_count as u64, MAX_GRANTS as u64)?)
    }
}
