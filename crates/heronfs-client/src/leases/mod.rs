//! The one table of what a client reuses of the index's answers, and for how long.
//!
//! | answer | lease | why it is safe |
//! |---|---|---|
//! | The status of a version | [`LEASE_DURATION`] | A read may lag by 10 s. |
//! | The entries of a directory | Its session, 0.9 s from each renewal | The leader recalls it before another client changes them. |
//! | The name of a directory whose parent has no such lease | [`NAME_LEASE_DURATION`] | Its rename or removal is acknowledged only after that time. |
//! | The path of a node | 1 s | It only moves the kernel's entry of a directory. |
//! | A volume's usage and access, the free space | [`VOLUME_LEASE_DURATION`] | The index checks each commit. |

mod batches;
mod directories;
mod holder;
mod lookups;
mod sessions;
mod table;
mod version_lease;

use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::index::{Entry, NAME_LEASE_DURATION, NodeId, VersionId, VolumeInfo};
use heronfs_proto::path::{Name, RemotePath, VolumePath};

use self::batches::Batches;
pub use self::holder::{LeaseHolder, Miss, OwnWrite, SentRequest};
use self::sessions::Sessions;
use self::table::LeaseTable;
pub use self::version_lease::{LEASE_DURATION, Lease};
use crate::{Client, Result};

/// How long the usage of a volume, the access to it and the free space are reused.
const VOLUME_LEASE_DURATION: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Leases {
    table: LeaseTable,
    sessions: Sessions,
    version_batches: Batches<VersionId>,
    node_batches: Batches<NodeId>,
}

/// Waits until no client resolves a name from before the caller's change, with 5% for clock rates.
pub(crate) async fn wait_for_name_leases() {
    tokio::time::sleep(NAME_LEASE_DURATION.mul_f64(1.05)).await;
}

impl Client {
    /// Returns a lease on `version` that has begun at most 1 s before this call. Concurrent calls share
    /// one query, for which they wait up to 250 ms.
    pub async fn lease_version(&self, volume: &Name, version: VersionId) -> Result<Lease> {
        let (requested_at, status) = self.renew_in_batch(volume, version).await?;
        Ok(Lease::new(requested_at, status))
    }

    /// Like [`Self::lease_version`], for the path of `node_id`. That of a removed node is `None`.
    pub async fn lease_node_path(
        &self,
        volume: &Name,
        node_id: NodeId,
    ) -> Result<Option<VolumePath>> {
        Ok(self.renew_in_batch(volume, node_id).await?.1)
    }

    /// Follows a linearizable read from `requested_at` that has found `entry` at `path`. The deletion of
    /// a volume waits for no lease.
    pub(crate) fn lease_name(&self, path: &RemotePath, entry: &Entry, requested_at: BootTime) {
        if entry.is_directory() && path.path.file_name().is_some() {
            let names = &mut self.lock_leases().table.names;
            names.prune_answers(requested_at);
            names.insert_answer(path.clone(), requested_at, entry.node_id());
        }
    }

    /// Returns whether a lease shows that the directory at `path` is still `known`, except for its times.
    /// Without one on its parent, [`Self::stat_or_open`] must have found it so recently that no rename or
    /// removal of it can have been acknowledged since.
    pub fn is_leased_directory(&self, path: &RemotePath, known: &Entry) -> bool {
        if let Some(child) =
            self.peek_leases(&path.volume, |it, now| it.find_child(now, &path.path))
        {
            return child.is_some_and(|child| child.content.entry().equals_except_times(known));
        }
        let names = &self.lock_leases().table.names;
        let answer = names.find_answer(path, BootTime::now(), NAME_LEASE_DURATION);
        answer.is_some_and(|(_, node_id)| node_id == known.node_id())
    }

    /// Like [`Self::get_volume_info`], but returns an answer of the last 2 s if that `is_reusable`.
    pub async fn lease_volume_info(
        &self,
        volume: &Name,
        is_reusable: impl FnOnce(&VolumeInfo) -> bool,
    ) -> Result<VolumeInfo> {
        let now = BootTime::now();
        let answer =
            self.lock_leases().table.volumes.find_answer(volume, now, VOLUME_LEASE_DURATION);
        if let Some((_, info)) = answer.filter(|(_, info)| is_reusable(info)) {
            return Ok(info);
        }
        let info = self.get_volume_info(volume).await?;
        self.lock_leases().table.volumes.insert_answer(volume.clone(), now, info.clone());
        Ok(info)
    }

    /// Returns the last result of [`Self::lease_volume_info`], whatever its age.
    pub fn find_last_volume_info(&self, volume: &Name) -> Option<VolumeInfo> {
        Some(
            self.lock_leases().table.volumes.find_answer(volume, BootTime::now(), Duration::MAX)?.1,
        )
    }

    /// Like [`Self::estimate_free_bytes`], but reuses an estimate for 2 s. If no peer answers, the previous
    /// one, or 0, counts as new.
    pub async fn lease_free_bytes(&self) -> u64 {
        let find_estimate = |max_age| {
            Some(self.lock_leases().table.free_bytes.find_answer(&(), BootTime::now(), max_age)?.1)
        };
        if let Some(free_bytes) = find_estimate(VOLUME_LEASE_DURATION) {
            return free_bytes;
        }
        let estimate = self.estimate_free_bytes().await.ok();
        let free_bytes = estimate.or_else(|| find_estimate(Duration::MAX)).unwrap_or(0);
        self.lock_leases().table.free_bytes.insert_answer((), BootTime::now(), free_bytes);
        free_bytes
    }
}
