//! The state of the root group: volumes, revocations and the feature level.

use heronfs_proto::index::{IndexError, MAX_REVOCATIONS, Page, VolumeRecord};
use heronfs_proto::path::Name;
use heronfs_proto::{Contact, FeatureLevel, Identity, Revocations, RingKey, Role, VolumeId};
use redb::ReadTransaction;

use crate::access::VolumeOwners;
use crate::error::{Result, StorageError, check_argument, check_limit};
use crate::keys;
use crate::listing::collect_page;
use crate::state::{State, Table, WritableState};
use crate::validation::validate_credential_name;
use crate::{Genesis, Namespace, ReplayRules};

/// Bounds a record; a group has at most 9 voters.
const MAX_FOUNDING_VOTERS: u64 = 32;

impl Namespace {
    /// Returns the level that the root group has committed, or a higher one of an applied command.
    pub fn get_finalized_level(
        &self,
        transaction: &ReadTransaction,
    ) -> Result<FeatureLevel, StorageError> {
        let state = self.load_state(transaction)?;
        Ok(state.get_feature_level()?.max(state.header.min_rules.get_level()))
    }

    /// Returns the revoked names and machines. The state of a volume has none.
    pub fn list_revocations(
        &self,
        transaction: &ReadTransaction,
    ) -> Result<Revocations, StorageError> {
        let state = self.load_state(transaction)?;
        if state.header.genesis != Genesis::Root {
            return Ok(Revocations::default());
        }
        let (names, machines) =
            (state.list_values(keys::revocations())?, state.list_revoked_machines()?);
        Ok(Revocations { names, machines, ..Revocations::default() })
    }
}

impl<T: Table> State<T> {
    pub fn get_feature_level(&self) -> Result<FeatureLevel, StorageError> {
        Ok(self.get(&keys::feature_level())?.unwrap_or(FeatureLevel::MIN))
    }

    pub fn get_volume_record(&self, name: &Name) -> Result<VolumeRecord> {
        let record = self.get(&keys::volumes().with_text(name.as_str()))?;
        Ok(record.ok_or_else(|| IndexError::NoSuchVolume(name.clone()))?)
    }

    /// For a user, a volume whose known users exclude it does not exist.
    pub fn get_visible_record(&self, identity: &Identity, name: &Name) -> Result<VolumeRecord> {
        let record = self.get_volume_record(name)?;
        let has_known_users = self.get(&keys::volume_users(record.volume_id))?.is_some();
        if has_known_users && !self.is_visible(identity, record.volume_id)? {
            return Err(IndexError::NoSuchVolume(name.clone()).into());
        }
        Ok(record)
    }

    pub fn list_volumes(
        &self,
        identity: &Identity,
        start_after: Option<&Name>,
        limit: u32,
    ) -> Result<Page<VolumeRecord, Name>> {
        let start_after = keys::volumes().with_text(start_after.map_or("", Name::as_str));
        let records = self.scan(keys::volumes(), &start_after.bytes)?;
        let filter_record = |(key, record): (_, VolumeRecord)| {
            Ok(self.is_visible(identity, record.volume_id)?.then_some((key, record)))
        };
        let visible = records.filter_map(|record| record.and_then(filter_record).transpose());
        collect_page(visible, limit, |_, record| Ok((record.name.clone(), record)))
    }

    fn is_visible(&self, identity: &Identity, volume_id: VolumeId) -> Result<bool, StorageError> {
        Ok(identity.role != Role::User
            || self
                .get(&keys::volume_users(volume_id))?
                .is_some_and(|(_, users)| users.contains(&identity.name)))
    }

    pub fn list_volumes_with_unknown_users(&self) -> Result<Vec<VolumeId>> {
        let mut volume_ids = Vec::new();
        for VolumeRecord { volume_id, is_founded, .. } in self.list_values(keys::volumes())? {
            if is_founded && self.get(&keys::volume_users(volume_id))?.is_none() {
                volume_ids.push(volume_id);
            }
        }
        Ok(volume_ids)
    }
}

impl WritableState<'_> {
    pub fn create_volume(
        &mut self,
        name: &Name,
        volume_id: VolumeId,
        voters: &[Contact],
    ) -> Result<VolumeRecord> {
        let key = keys::volumes().with_text(name.as_str());
        match self.get(&key)? {
            Some(record) if record.is_founded => {
                return Err(IndexError::AlreadyExists(format!("/{name}")).into());
            }
            Some(record) => return Ok(record),
            None => {}
        }
        let is_derived = volume_id.ring_key() == RingKey::from_volume_name(name.as_str());
        check_argument(is_derived, "volume_id does not start with the ring key of the name")?;
        check_limit("the number of founding voters", voters.len() as u64, MAX_FOUNDING_VOTERS)?;
        let record = VolumeRecord {
            name: name.clone(),
            volume_id,
            voters: voters.to_vec(),
            created: self.header.wall_time,
            is_founded: false,
        };
        self.put(key, &record)?;
        if self.rules > ReplayRules::FORMAT_2 {
            self.set_volume_users(name, volume_id, 0, &[], VolumeOwners::default())?;
        }
        Ok(record)
    }

    pub fn set_volume_users(
        &mut self,
        name: &Name,
        volume_id: VolumeId,
        sequence: u64,
        users: &[String],
        owners: VolumeOwners,
    ) -> Result<()> {
        let (key, owners_key) = (keys::volume_users(volume_id), keys::volume_owners(volume_id));
        let previous_owners = self.get(&owners_key)?.unwrap_or_default();
        // An owner could state any sequence number, so that never stops an administrator.
        let is_latest = self.get(&key)?.is_none_or(|(recorded, _)| recorded < sequence)
            || previous_owners.is_set_by_owner && !owners.is_set_by_owner;
        if is_latest && self.get_volume_record(name)?.volume_id == volume_id {
            self.put(key, &(sequence, users.to_vec()))?;
            if owners != previous_owners {
                self.put(owners_key, &owners)?;
            }
        }
        Ok(())
    }

    pub fn mark_volume_founded(&mut self, name: &Name) -> Result<()> {
        let record = VolumeRecord { is_founded: true, ..self.get_volume_record(name)? };
        Ok(self.put(keys::volumes().with_text(name.as_str()), &record)?)
    }

    /// This does not compare `level` with [`FeatureLevel::MAX`], which differs between voters.
    pub fn raise_feature_level(&mut self, level: FeatureLevel) -> Result<()> {
        Ok(self.put(keys::feature_level(), &level.max(self.get_feature_level()?))?)
    }

    pub fn revoke_credential(&mut self, name: &str) -> Result<()> {
        validate_credential_name(name)?;
        self.put(keys::revocations().with_text(name), &name.to_owned())?;
        let revocation_count = self.list_values(keys::revocations())?.len() as u64;
        Ok(check_limit("the number of revocations", revocation_count, MAX_REVOCATIONS as u64)?)
    }
}
