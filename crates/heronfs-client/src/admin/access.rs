//! Grants, quotas and revocations.

use std::time::Duration;

use futures::future::{join_all, ready};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use heronfs_net::validate_credential_name;
use heronfs_proto::admin::PeerStatus;
use heronfs_proto::control::{Request, Response};
use heronfs_proto::enrollment::EnrollmentMutation;
use heronfs_proto::index::{Mutation, Query, Reply, VolumeInfo, VolumeRecord};
use heronfs_proto::path::Name;
use heronfs_proto::{
    Access, BootTime, Contact, FeatureLevel, GrantRemoval, MIN_COPIES, MachineName, Revocations,
    RingKey, Role,
};
use heronfs_routing::Group;

use super::PEER_TIMEOUT;
use crate::error::expect_reply;
use crate::{Client, Error, ErrorKind, Result};

const MAX_CONCURRENT_VOLUMES: usize = 16;
/// Within this time, the neighbors of a peer that has just gone off stop listing it as live.
const SILENT_PEER_WAIT: Duration = Duration::from_secs(10);

fn validate_name(name: &str) -> Result<()> {
    validate_credential_name(name).map_err(|error| Error::InvalidArgument(error.to_string()))
}

/// The reply to an addition lists the names that the peer refuses and has not stored.
fn is_stored(response: &Response) -> bool {
    matches!(response, Response::Revocations(list) if list.is_empty())
}

impl Client {
    /// Sets the access of every user credential named `user` to `volume`. If that takes access away,
    /// holders and sharing readers refuse the user's earlier capabilities within 60 s.
    pub async fn grant_access(&self, volume: &Name, user: &str, access: Access) -> Result<()> {
        self.set_grant(volume, user, access, Mutation::Grant { user: user.to_owned(), access })
            .await
    }

    /// Gives `user` write access to `volume`, and lets it manage the grants, snapshots, protection and
    /// retention, but not the quota. [`Self::grant_access`] ends that.
    pub async fn grant_ownership(&self, volume: &Name, user: &str) -> Result<()> {
        self.require_level_3("an owner").await?;
        let mutation = Mutation::GrantOwnership { user: user.to_owned() };
        self.set_grant(volume, user, Access::Write, mutation).await
    }

    async fn set_grant(
        &self,
        volume: &Name,
        user: &str,
        access: Access,
        mutation: Mutation,
    ) -> Result<()> {
        validate_name(user)?;
        if access != Access::None && self.list_revocations().await?.iter().any(|it| it == user) {
            return Err(Error::InvalidArgument(format!(
                "the name {user:?} is revoked permanently; create a credential with another name"
            )));
        }
        // An unchanged grant counts as reduced, so that a repeat completes a failed call.
        let may_reduce = match access {
            Access::None => true,
            Access::Read => self.get_volume_info(volume).await?.grants.contains_key(user),
            Access::Write => false,
        };
        self.mutate(volume, mutation).await?;
        // The voters spread the removal too, and peers accept it from no owner.
        if may_reduce && self.network().identity().role == Role::Admin {
            self.invalidate_capabilities(volume, user, access).await.map_err(|error| {
                Error::OutcomeUnknown(format!(
                    "the index has the new grant, but holders may still accept earlier capabilities \
                     of {user:?}; repeat the command ({error})"
                ))
            })?;
        }
        self.register_users(volume).await.map_err(|error| {
            Error::OutcomeUnknown(format!(
                "the grant is in effect, but the volume list of {user:?} may not show that; repeat \
                 the command ({error})"
            ))
        })
    }

    async fn invalidate_capabilities(
        &self,
        volume: &Name,
        user: &str,
        remaining_access: Access,
    ) -> Result<()> {
        let VolumeInfo { volume_id, sequence, changed: time, .. } =
            self.get_volume_info(volume).await?;
        let removal =
            GrantRemoval { user: user.to_owned(), volume_id, remaining_access, sequence, time };
        self.push_revocations(Revocations {
            grant_removals: vec![removal],
            ..Revocations::default()
        })
        .await
    }

    /// Limits the bytes that `volume` stores, counting one copy. `None` removes the limit.
    pub async fn set_quota(&self, volume: &Name, quota_bytes: Option<u64>) -> Result<()> {
        self.mutate(volume, Mutation::SetQuota(quota_bytes)).await.map(drop)
    }

    /// Counts the live peers whose fleet credential is `name`, or whose certificate that has issued.
    /// Revoking it would exclude them.
    /// Fails if a live peer does not answer, unless a grant shows that `name` is a user's.
    pub async fn count_peers_with_credential(&self, name: &str) -> Result<usize> {
        let deadline = BootTime::now() + SILENT_PEER_WAIT;
        let mut crawl = self.crawl_ring().await?;
        let uses_credential = |status: &&PeerStatus| {
            status.credential_name == name || status.issuer_name.as_deref() == Some(name)
        };
        let mut silent_peers = std::mem::take(&mut crawl.unreachable_peers);
        loop {
            let count = crawl.peers.iter().filter(uses_credential).count();
            let Some(peer) = silent_peers.first().filter(|_| count == 0) else { return Ok(count) };
            if self.has_any_grant(name).await {
                return Ok(0);
            }
            if deadline <= BootTime::now() {
                return Err(Error::Unavailable(format!(
                    "the live peer {} does not answer, so it may use the credential {name:?}",
                    peer.address
                )));
            }
            tokio::time::sleep(PEER_TIMEOUT / 3).await;
            crawl = self.crawl_ring().await?;
            silent_peers.retain(|peer| crawl.unreachable_peers.contains(peer));
        }
    }

    /// Returns whether a volume that answers promptly grants `user` access.
    pub async fn has_any_grant(&self, user: &str) -> bool {
        let client = &self.with_timeout(PEER_TIMEOUT);
        let has_grant = async |volume: Result<VolumeRecord>| {
            Result::<_>::Ok(client.get_volume_info(&volume?.name).await?.grants.contains_key(user))
        };
        let results = client.list_volumes().map(has_grant).buffer_unordered(MAX_CONCURRENT_VOLUMES);
        results.any(|result| ready(matches!(result, Ok(true)))).await
    }

    /// Revokes every credential named `name`, for good. A [`MachineName`] revokes the machine with its
    /// serial number; [`Self::find_machine`] gives that name.
    ///
    /// Peers are told first, so the revocation takes effect even if the root group is unavailable.
    /// It succeeds only once a majority of the voters of every index refuses `name`, and the
    /// tokens that it has created are cancelled.
    pub async fn revoke_credential(&self, name: &str) -> Result<()> {
        self.require_admin_role()?;
        let machine = MachineName::parse(name);
        validate_name(machine.map_or(name, |machine| machine.name))?;
        if name == self.network().identity().name {
            return Err(Error::InvalidArgument(format!(
                "credential {name:?} cannot revoke itself; use another administrator credential"
            )));
        }
        self.push_revocations(Revocations::from_names([name])).await?;
        let record_revocation = async {
            if let Some(MachineName { serial, .. }) = machine {
                self.mutate_enrollment(EnrollmentMutation::RevokeMachine { serial }).await?;
            } else {
                let ignores_machine = self.has_feature_level(FeatureLevel::LEVEL_3).await?;
                let mutation = Mutation::Revoke { name: name.to_owned(), ignores_machine };
                self.mutate(Group::Root, mutation).await?;
            }
            // The whole list restores any name that the peers have lost.
            let (names, machines) =
                (self.list_revocations().await?, self.list_revoked_machines().await?);
            self.push_revocations(Revocations { names, machines, ..Revocations::default() }).await
        };
        record_revocation.await.map_err(|error| {
            Error::OutcomeUnknown(format!(
                "peers now refuse {name:?}, but the root index may not have recorded that; repeat \
                 the command ({error})"
            ))
        })?;
        let groups = self.list_volumes().map_ok(|volume| Group::Volume(volume.name));
        let groups = stream::iter([Ok(Group::Root)]).chain(groups);
        let results = groups.map_ok(|group| self.inform_voters(group, name));
        let result = results.try_buffer_unordered(MAX_CONCURRENT_VOLUMES).try_collect::<()>().await;
        let cancellation = self.cancel_tokens_of(name).await.map_err(|error| {
            Error::OutcomeUnknown(format!(
                "{name:?} is revoked, but its tokens may still enroll machines; repeat the command \
                 ({error})"
            ))
        });
        result.map_err(|error| {
            Error::OutcomeUnknown(format!(
                "{name:?} is revoked, but peers that are cut off accept it until they are \
                 reconnected; repeat the command to check ({error})"
            ))
        })?;
        cancellation
    }

    async fn cancel_tokens_of(&self, creator: &str) -> Result<()> {
        if !self.has_feature_level(FeatureLevel::LEVEL_3).await? {
            return Ok(());
        }
        let tokens = self.list_tokens().try_filter(|token| ready(token.creator == creator));
        let mutations = tokens.map_ok(|token| EnrollmentMutation::CancelToken(token.token_id));
        mutations.try_for_each(|it| self.mutate_enrollment(it).map_ok(drop)).await
    }

    /// Makes a majority of the voters of `group` store `name`. Every quorum then has one of them, whose
    /// messages inform the others.
    async fn inform_voters(&self, group: Group, name: &str) -> Result<()> {
        let members = self.list_group_members(group.ring_key()).await?;
        // A member that has just missed a timeout would only miss another.
        let voters = members.iter().filter(|member| member.report.is_some());
        let results =
            self.send_revocations(voters.map(|it| it.contact), Revocations::from_names([name]));
        let informed_count = results.await.iter().flatten().filter(|it| is_stored(it)).count();
        if 2 * informed_count > members.len() {
            return Ok(());
        }
        let subject = match &group {
            Group::Volume(volume) => {
                match self.with_timeout(PEER_TIMEOUT).get_volume_info(volume).await {
                    Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
                    _ => format!("volume {volume:?}"),
                }
            }
            _ => "the root index".to_owned(),
        };
        Err(Error::Unavailable(format!("only {informed_count} voters of {subject} answered")))
    }

    /// Returns the revoked names that the root group has recorded, in order.
    pub async fn list_revocations(&self) -> Result<Vec<String>> {
        let reply = self.query(Group::Root, Query::ListRevocations).await?;
        expect_reply!(reply, Reply::Revocations(names) => names)
    }

    async fn send_revocations(
        &self,
        peers: impl IntoIterator<Item = Contact>,
        revocations: Revocations,
    ) -> Vec<Result<Response>> {
        let client = self.with_timeout(PEER_TIMEOUT);
        let push = |peer| client.call_peer(peer, Request::AddRevocations(revocations.clone()));
        join_all(peers.into_iter().map(push)).await
    }

    /// Sends `revocations` to up to 20 index peers, from which they spread. Three peers must accept them.
    async fn push_revocations(&self, revocations: Revocations) -> Result<()> {
        let peers = self.look_up_index_swarm(RingKey::root_group()).await?;
        let results = self.send_revocations(peers, revocations).await;
        let accepted_count = results.iter().flatten().count();
        let stored_count = results.iter().flatten().filter(|it| is_stored(it)).count();
        let cause = match results.into_iter().find_map(Result::err) {
            Some(error) if accepted_count == 0 => return Err(error),
            _ if stored_count >= MIN_COPIES.into() => return Ok(()),
            _ if stored_count < accepted_count => {
                "the others cannot write to their disks".to_owned()
            }
            Some(error) => error.to_string(),
            None => return Ok(()),
        };
        Err(Error::OutcomeUnknown(format!(
            "only {stored_count} peers stored the revocation; repeat the command ({cause})"
        )))
    }
}
