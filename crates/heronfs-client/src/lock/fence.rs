//! Makes a client's mutations depend on its exclusive locks.

use std::collections::HashSet;
use std::sync::Arc;

use futures::future::try_join_all;
use heronfs_proto::BootTime;
use heronfs_proto::index::{IndexError, LockId, Mutation};
use heronfs_proto::path::Name;
use heronfs_routing::Group;
use parking_lot::Mutex;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::NodeLock;
use super::proxy::{Proxies, Proxy, RELEASE_INTERVAL};
use crate::{Client, Error, ErrorKind, Result};

struct FenceRecord {
    node_lock: Arc<NodeLock>,
    /// The mutations in progress in the volume of the lock. It is closed when the fence ends.
    mutations: TaskTracker,
    /// The other volumes in which no mutation of an earlier holder can still be applied.
    settled_volumes: Mutex<HashSet<Name>>,
}

#[derive(Default)]
pub(crate) struct VolumeFences {
    records: Mutex<Vec<Arc<FenceRecord>>>,
    pub(super) proxies: Proxies,
}

/// While this exists, the client's mutations depend on a lock. They restore it if it has expired, and
/// fail with `LockLost` if it is lost. In its volume they are applied only under the lock, and in any
/// other only before its next holder has returned from [`Client::wait_for_earlier_holders`].
pub struct VolumeFence(Arc<FenceRecord>);

impl VolumeFence {
    /// `node_lock` must be held until [`Self::remove`] returns, and can have one fence at a time.
    pub fn new(node_lock: Arc<NodeLock>) -> Self {
        let (mutations, settled_volumes) = Default::default();
        let record = Arc::new(FenceRecord { node_lock, mutations, settled_volumes });
        record.node_lock.client.volume_fences().records.lock().push(record.clone());
        Self(record)
    }

    /// Frees later mutations from the lock, and waits for those in its volume that depend on it.
    pub async fn remove(self) {
        let mutations = self.0.mutations.clone();
        drop(self);
        mutations.wait().await;
    }
}

impl Drop for VolumeFence {
    fn drop(&mut self) {
        let records = &self.0.node_lock.client.volume_fences().records;
        records.lock().retain(|record| !Arc::ptr_eq(record, &self.0));
        self.0.mutations.close();
    }
}

impl FenceRecord {
    /// Precedes a change of another volume. Fails unless the lock is live, restorable or released, or
    /// its volume was deleted.
    async fn validate_lock(&self) -> Result<()> {
        match Box::pin(self.node_lock.validate()).await {
            Err(error) if self.node_lock.is_lost() && !self.node_lock.is_volume_deleted() => {
                Err(error)
            }
            Ok(_) | Err(Error::Index(IndexError::LockLost)) => Ok(()),
            Err(error) if error.kind() == ErrorKind::NotFound || self.mutations.is_closed() => {
                Ok(())
            }
            Err(error) => Err(Error::Unavailable(format!(
                "cannot confirm an exclusive lock in the volume {}: {error}",
                self.node_lock.volume
            ))),
        }
    }

    async fn wait_for_earlier_holder(&self, client: &Client, volume: &Name) -> Result<()> {
        let deadline = BootTime::now() + client.timeout();
        while !self.mutations.is_closed()
            && !self.node_lock.is_lost()
            && !self.settled_volumes.lock().contains(volume)
        {
            if !Box::pin(client.is_proxy_taken(volume, &self.node_lock)).await? {
                self.settled_volumes.lock().insert(volume.clone());
            } else if BootTime::now() < deadline {
                tokio::time::sleep(RELEASE_INTERVAL).await;
            } else {
                return Err(Error::Unavailable(format!(
                    "an earlier holder of a lock in the volume {} is still changing {volume}",
                    self.node_lock.volume
                )));
            }
        }
        Ok(())
    }
}

/// The locks that one request depends on.
pub(crate) struct FenceLocks {
    volume: Name,
    /// Those in `volume`. None of their fences is removed while this exists.
    local: Vec<(Arc<NodeLock>, TaskTrackerToken)>,
    /// Those in other volumes. Their fences can end before the request.
    foreign: Vec<Arc<FenceRecord>>,
    proxies: Vec<Arc<Proxy>>,
}

async fn validate_locks(records: &[Arc<FenceRecord>]) -> Result<()> {
    try_join_all(records.iter().map(|record| record.validate_lock())).await.map(drop)
}

/// Returns whether `mutation` changes only a reservation, which a lost lock must not block.
fn is_exempt(mutation: &Mutation) -> bool {
    matches!(
        mutation,
        Mutation::ReserveName { .. }
            | Mutation::ReleaseName { .. }
            | Mutation::ReserveAllNames { .. }
            | Mutation::ReleaseAllNames { .. }
    )
}

impl Client {
    fn list_foreign_fences(&self, volume: &Name) -> Vec<Arc<FenceRecord>> {
        let records = self.volume_fences().records.lock();
        records.iter().filter(|record| record.node_lock.volume != *volume).cloned().collect()
    }

    /// Fails if a mutation in `volume` would be refused because of a lock in another volume.
    pub async fn validate_foreign_locks(&self, volume: &Name) -> Result<()> {
        validate_locks(&self.list_foreign_fences(volume)).await
    }

    /// Precedes a read of `volume`. Returns once the earlier holders of the locks that have a fence in
    /// other volumes can no longer change it. Each fence costs one query for each volume.
    pub async fn wait_for_earlier_holders(&self, volume: &Name) -> Result<()> {
        let records = self.list_foreign_fences(volume);
        let waits = records.iter().map(|record| record.wait_for_earlier_holder(self, volume));
        try_join_all(waits).await.map(drop)
    }

    pub(crate) fn find_fence_locks(
        &self,
        group: &Group,
        mutations: &[Mutation],
    ) -> Option<FenceLocks> {
        let Group::Volume(volume) = group else { return None };
        if mutations.iter().all(is_exempt) {
            return None;
        }
        let records = self.volume_fences().records.lock();
        let (local, foreign): (Vec<_>, Vec<_>) =
            records.iter().cloned().partition(|record| record.node_lock.volume == *volume);
        (!records.is_empty()).then(|| FenceLocks {
            volume: volume.clone(),
            local: local.iter().map(|it| (it.node_lock.clone(), it.mutations.token())).collect(),
            foreign,
            proxies: Vec::new(),
        })
    }
}

impl FenceLocks {
    /// Takes the proxies of the foreign locks. It precedes [`Self::validate`].
    pub async fn acquire_proxies(&mut self, client: &Client) -> Result<()> {
        // A proxy of a lost lock would delay the next holder.
        validate_locks(&self.foreign).await?;
        let waits = self.foreign.iter().map(|it| it.wait_for_earlier_holder(client, &self.volume));
        try_join_all(waits).await?;
        let acquisitions =
            self.foreign.iter().map(|it| client.acquire_proxy(&self.volume, &it.node_lock));
        self.proxies = try_join_all(acquisitions).await?;
        Ok(())
    }

    /// Makes all locks and proxies in the volume live in one session, and returns one of them. Locks
    /// expire only with their session, so a `RequireLock` for that one covers the others.
    pub async fn validate(&self) -> Result<LockId> {
        loop {
            let proxies = self.proxies.iter().map(|proxy| &proxy.node_lock);
            let node_locks = Vec::from_iter(self.local.iter().map(|(lock, _)| lock).chain(proxies));
            let mut lock_ids = Vec::new();
            for node_lock in node_locks {
                lock_ids.push(node_lock.validate().await?);
            }
            if lock_ids.iter().all(|lock_id| lock_id.session_id == lock_ids[0].session_id) {
                return validate_locks(&self.foreign).await.map(|()| lock_ids[0]);
            }
        }
    }
}
