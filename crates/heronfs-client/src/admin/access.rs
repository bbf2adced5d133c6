//! Grants, quotas and revocations.

use futures::future::join_all;
use heronfs_net::validate_credential_name;
use heronfs_proto::control::Request;
use heronfs_proto::index::{Mutation, Query, Reply, VolumeInfo};
use heronfs_proto::path::Name;
use heronfs_proto::{Access, GrantRemoval, MIN_COPIES, Revocations, RingKey};
use heronfs_routing::Group;

use super::PEER_TIMEOUT;
use crate::error::expect_reply;
use crate::{Client, Error, Result};

fn validate_name(name: &str) -> Result<()> {
    validate_credential_name(name).map_err(|error| Error::InvalidArgument(error.to_string()))
}

impl Client {
    /// Sets the access of every user credential named `user` to `volume`. If that takes access away,
    /// holders and sharing readers refuse the user's earlier capabilities within 60 s.
    pub async fn grant_access(&self, volume: &Name, user: &str, access: Access) -> Result<()> {
        validate_name(user)?;
        // An unchanged grant counts as reduced, so that a repeat completes a failed call.
        let may_reduce = match access {
            Access::None => true,
            Access::Read => self.get_volume_info(volume).await?.grants.contains_key(user),
            Access::Write => false,
        };
        self.mutate(volume, Mutation::Grant { user: user.to_owned(), access }).await?;
        if may_reduce {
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
        self.push_revocations(Revocations { names: Vec::new(), grant_removals: vec![removal] })
            .await
    }

    /// Limits the bytes that `volume` stores, counting one copy. `None` removes the limit.
    pub async fn set_quota(&self, volume: &Name, quota_bytes: Option<u64>) -> Result<()> {
        self.mutate(volume, Mutation::SetQuota(quota_bytes)).await.map(drop)
    }

    /// Counts the live peers whose fleet credential is `name`. Revoking it would exclude them.
    pub async fn count_peers_with_credential(&self, name: &str) -> Result<usize> {
        let crawl = self.crawl_ring().await?;
        Ok(crawl.peers.iter().filter(|status| status.credential_name == name).count())
    }

    /// Revokes every credential named `name`, for good.
    ///
    /// Peers are told first, so the revocation takes effect even if the root group is unavailable.
    pub async fn revoke_credential(&self, name: &str) -> Result<()> {
        self.require_admin_role()?;
        validate_name(name)?;
        if name == self.network().identity().name {
            return Err(Error::InvalidArgument(format!(
                "credential {name:?} cannot revoke itself; use another administrator credential"
            )));
        }
        self.push_revocations(Revocations::from_names([name])).await?;
        let record_revocation = async {
            self.mutate(Group::Root, Mutation::Revoke { name: name.to_owned() }).await?;
            // The whole list restores any name that the peers have lost.
            self.push_revocations(Revocations::from_names(self.list_revocations().await?)).await
        };
        record_revocation.await.map_err(|error| {
            Error::OutcomeUnknown(format!(
                "peers now refuse {name:?}, but the root index may not have recorded that; repeat \
                 the command ({error})"
            ))
        })
    }

    /// Returns the revoked names that the root group has recorded, in order.
    pub async fn list_revocations(&self) -> Result<Vec<String>> {
        let reply = self.query(Group::Root, Query::ListRevocations).await?;
        expect_reply!(reply, Reply::Revocations(names) => names)
    }

    /// Sends `revocations` to one swarm, from which they spread. Three peers must accept them.
    async fn push_revocations(&self, revocations: Revocations) -> Result<()> {
        let peers = self.look_up_swarm(RingKey::root_group()).await?;
        let client = self.with_timeout(PEER_TIMEOUT);
        let push = |&peer| client.call_peer(peer, Request::AddRevocations(revocations.clone()));
        let results = join_all(peers.iter().map(push)).await;
        let accepted_count = results.iter().filter(|result| result.is_ok()).count();
        match results.into_iter().find_map(Result::err) {
            Some(error) if accepted_count == 0 => Err(error),
            Some(error) if accepted_count < MIN_COPIES.into() => {
                Err(Error::OutcomeUnknown(format!(
                    "only {accepted_count} peers accepted the revocation; repeat the command ({error})"
                )))
            }
            _ => Ok(()),
        }
    }
}
