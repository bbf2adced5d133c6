//! The deletion of a volume.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use heronfs_proto::consensus::{GroupRequest, GroupResponse};
use heronfs_proto::index::{Mutation, Outcome, Query, Reply, VolumeRecord};
use heronfs_proto::path::Name;
use heronfs_proto::{Contact, VolumeId};
use heronfs_routing::Group;
use tokio::time::{sleep, timeout};

use super::PEER_TIMEOUT;
use crate::error::expect_reply;
use crate::{Client, Error, Result};

const VOTER_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Client {
    /// Deletes the volume `name` with its grants and settings, or completes a deletion that was
    /// interrupted. The volume must have no entries, retained versions or pending uploads.
    pub async fn delete_volume(&self, name: &Name) -> Result<VolumeId> {
        self.require_admin_role()?;
        let reply = self.query(Group::Root, Query::GetVolume(name.clone())).await?;
        let VolumeRecord { volume_id, is_founded, .. } =
            expect_reply!(reply, Reply::Volume(record) => record)?;
        if !is_founded {
            // Only its group can say that the volume is empty.
            self.create_volume(name).await?;
        }
        self.abandon_spare_blobs(name).await;
        let outcome = self.mutate(name, Mutation::CloseVolume(volume_id)).await?;
        let volume = expect_reply!(outcome, Outcome::Closed(volume) => volume)?;
        let deletion = Mutation::DeleteVolume { name: name.clone(), volume };
        self.mutate(Group::Root, deletion).await.map_err(|error| {
            Error::OutcomeUnknown(format!(
                "volume {name:?} is closed, but may still be listed; repeat the command ({error})"
            ))
        })?;
        // A voter that this misses asks the root group by itself, later.
        let _ = timeout(PEER_TIMEOUT, self.free_group(volume_id)).await;
        Ok(volume_id)
    }

    pub(crate) async fn is_volume_deleted(&self, volume_id: VolumeId) -> Result<bool> {
        let reply = self.query(Group::Root, Query::GetDeletedVolume(volume_id)).await?;
        expect_reply!(reply, Reply::DeletedVolume(volume) => volume.is_some())
    }

    async fn free_group(&self, volume_id: VolumeId) {
        let key = volume_id.ring_key();
        let mut peers = BTreeSet::from_iter(self.router().list_voters(key));
        peers.extend(self.look_up_index_swarm(key).await.into_iter().flatten());
        join_all(peers.into_iter().map(|peer| self.wait_until_freed(peer, volume_id))).await;
    }

    async fn wait_until_freed(&self, peer: Contact, volume_id: VolumeId) {
        let request = GroupRequest::CheckDeletion(volume_id);
        while let Ok(GroupResponse::AlreadyExists(_)) =
            self.call_group_member(peer, request.clone()).await
        {
            sleep(VOTER_POLL_INTERVAL).await;
        }
    }
}
