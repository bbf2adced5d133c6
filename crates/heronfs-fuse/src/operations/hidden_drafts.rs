//! A mount reads its own writes, also after another client has changed the file.
//!
//! A lookup then finds a version that the inode with the draft cannot follow. If the draft will replace
//! that version, the lookup returns whichever was written last. Otherwise the draft ends first: its commit
//! appends behind the version, or fails its writers.

use std::sync::Arc;

use heronfs_client::{Entry, Name};
use heronfs_proto::BootTime;
use heronfs_proto::index::UnixTime;

use super::FileSystem;
use crate::inode::Inode;
use crate::inode_state::{CommitTrigger, RemoteCommit};

impl FileSystem {
    /// Returns whether readers get the draft of `inode` instead of `current`. Clocks decide only that,
    /// and no commit.
    pub(super) async fn is_draft_later(&self, inode: &Inode, current: &Entry) -> bool {
        if !inode.lock_state().will_replace(current) {
            return false;
        }
        let known = inode.lock_state().find_remote_commit(current.version);
        let commit = match known {
            Some(commit) => commit,
            None => Box::pin(self.measure_commit(&inode.volume, current)).await,
        };
        inode.lock_state().is_draft_later(current, commit)
    }

    /// The index has dated `current`. Its clock is read between two instants, which bound the error of
    /// this host's. In an outage only the latter is known.
    async fn measure_commit(&self, volume: &Name, current: &Entry) -> RemoteCommit {
        let requested_at = BootTime::now();
        let info = match self.is_index_writable(volume).await {
            true => self.client.get_volume_info(volume).await.ok(),
            false => None,
        };
        let (measured_at, mut age) =
            (BootTime::now(), UnixTime::now().measure_since(current.created));
        if let Some(min_age) = info.map(|info| info.changed.measure_since(current.created)) {
            age = age.clamp(min_age, min_age + (measured_at - requested_at));
        }
        RemoteCommit { version: current.version, measured_at, age }
    }

    /// Returns the inode of the node of `current` whose writes are the latest and will replace it.
    pub(super) async fn find_replacing_inode(
        &self,
        volume: &Name,
        current: &Entry,
    ) -> Option<Arc<Inode>> {
        let latest = self.lock_inodes().list_open_inodes(volume, current.node_id()).pop()?;
        self.is_draft_later(&latest, current).await.then_some(latest)
    }

    /// Commits the writes that a lookup, which has found the inode `number`, would hide. Returns whether
    /// it has tried that.
    pub(super) async fn commit_hidden_drafts(&self, number: u64) -> bool {
        let Ok(inode) = self.get_inode(number) else { return false };
        let current = inode.lock_state().entry().clone();
        let trigger = CommitTrigger::Lookup(&current);
        let mut others = self.lock_inodes().list_inodes_of_node(&inode);
        others.retain(|other| other.number != number && other.lock_state().is_commit_due(trigger));
        // A commit that fails in an outage would fail their writers.
        if others.is_empty() || !Box::pin(self.is_index_writable(&inode.volume)).await {
            return false;
        }
        for other in &others {
            // Their writers report a failure.
            let _ = Box::pin(self.commit_on(other, trigger)).await;
        }
        true
    }
}
