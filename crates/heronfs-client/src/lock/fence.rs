//! Makes all of a client's mutations in a volume depend on its exclusive locks there.

use std::collections::HashMap;
use std::sync::Arc;

use heronfs_proto::index::{IndexError, LockId, Mutation};
use heronfs_proto::path::Name;
use heronfs_routing::Group;
use parking_lot::Mutex;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::NodeLock;
use crate::{Client, Error, Result};

/// The lock of a fence, and the mutations in progress that depend on it.
type FenceRecord = (Arc<NodeLock>, TaskTracker);

#[derive(Default)]
pub(crate) struct VolumeFences(Mutex<HashMap<Name, Vec<FenceRecord>>>);

/// While this exists, the index applies the client's mutations in the volume of a lock only under
/// that lock. They restore it if it has expired, and fail with `LockLost` if it is lost.
pub struct VolumeFence {
    node_lock: Arc<NodeLock>,
    mutations: TaskTracker,
}

impl VolumeFence {
    /// `node_lock` must be held until [`Self::remove`] returns, and can have one fence at a time.
    pub fn new(node_lock: Arc<NodeLock>) -> Self {
        let mutations = TaskTracker::new();
        let fences = &node_lock.client.volume_fences().0;
        let fence = (node_lock.clone(), mutations.clone());
        fences.lock().entry(node_lock.volume.clone()).or_default().push(fence);
        Self { node_lock, mutations }
    }

    /// Frees later mutations from the lock, and waits for those that depend on it.
    pub async fn remove(self) {
        let mutations = self.mutations.clone();
        drop(self);
        mutations.close();
        mutations.wait().await;
    }
}

impl Drop for VolumeFence {
    fn drop(&mut self) {
        let mut fences = self.node_lock.client.volume_fences().0.lock();
        if let Some(locks) = fences.get_mut(&self.node_lock.volume) {
            locks.retain(|(node_lock, _)| !Arc::ptr_eq(node_lock, &self.node_lock));
        }
        fences.retain(|_, locks| !locks.is_empty());
    }
}

/// The locks that one request depends on. None of their fences is removed while this exists.
pub(crate) struct FenceLocks(Vec<(Arc<NodeLock>, TaskTrackerToken)>);

/// Returns whether `mutation` changes only a reservation, which a lost lock must not block.
fn is_exempt(mutation: &Mutation) -> bool {
    matches!(mutation, Mutation::ReserveName { .. } | Mutation::ReleaseName { .. })
}

impl Client {
    /// Returns a clone that checks the leases of `foreign_locks` before it sends a mutation. They are
    /// in other volumes, so the index cannot check them.
    pub fn with_foreign_locks(&self, foreign_locks: Vec<Arc<NodeLock>>) -> Self {
        let mut client = self.clone();
        client.foreign_locks = foreign_locks;
        client
    }

    /// Fails unless each lock of [`Self::with_foreign_locks`] is live, restorable or released.
    pub async fn validate_foreign_locks(&self) -> Result<()> {
        for node_lock in &self.foreign_locks {
            match Box::pin(node_lock.validate()).await {
                Err(Error::Index(IndexError::LockLost)) if !node_lock.is_lost() => {}
                result => _ = result?,
            }
        }
        Ok(())
    }

    pub(crate) fn find_fence_locks(
        &self,
        group: &Group,
        mutations: &[Mutation],
    ) -> Option<FenceLocks> {
        let Group::Volume(volume) = group else { return None };
        let fences = self.volume_fences().0.lock();
        let locks = fences.get(volume).filter(|_| !mutations.iter().all(is_exempt))?;
        Some(FenceLocks(
            locks.iter().map(|(lock, tracker)| (lock.clone(), tracker.token())).collect(),
        ))
    }
}

impl FenceLocks {
    /// Makes all locks live in one session, and returns one of them. Locks expire only with their
    /// session, so a `RequireLock` for that one covers the others.
    pub async fn validate(&self) -> Result<LockId> {
        loop {
            let mut lock_ids = Vec::new();
            for (node_lock, _) in &self.0 {
                lock_ids.push(node_lock.validate().await?);
            }
            if lock_ids.iter().all(|lock_id| lock_id.session_id == lock_ids[0].session_id) {
                return Ok(lock_ids[0]);
            }
        }
    }
}
