//! A mount reads its own writes, also after another client has changed the file.
//!
//! A lookup then finds a version that the inode with the draft cannot follow. If the draft will replace
//! that version, the lookup returns whichever was written last. Otherwise the draft ends first: its commit
//! appends behind the version, or fails its writers.

use std::sync::Arc;
use std::time::SystemTime;

use heronfs_client::{Entry, Name};
use heronfs_proto::BootTime;

use super::FileSystem;
use super::commit::CommitCause;
use crate::draft::DraftKind;
use crate::draft_content::can_replace;
use crate::inode::{Inode, InodeState};

impl InodeState {
    /// Returns whether the draft has all of the content, and its commit will replace `current`.
    fn will_replace(&self, current: &Entry) -> bool {
        self.can_be_looked_up()
            && current.version > self.entry.version
            && can_replace(&self.entry, current)
            && self.draft.as_ref().is_some_and(|draft| {
                draft.kind == DraftKind::Replacement
                    && draft.has_writes
                    && !draft.has_outlasted_lock
            })
    }

    /// Returns whether readers get the draft instead of `current`. Clocks decide only that, and no commit.
    pub(super) fn supersedes(&self, current: &Entry) -> bool {
        let age = SystemTime::from(current.created).elapsed().unwrap_or_default();
        self.will_replace(current)
            && self.draft.as_ref().is_some_and(|draft| BootTime::now() - draft.changed_at <= age)
    }
}

impl FileSystem {
    /// Returns the inode of the node of `current` whose writes are the latest and will replace it.
    pub(super) fn find_replacing_inode(
        &self,
        volume: &Name,
        current: &Entry,
    ) -> Option<Arc<Inode>> {
        let latest = self.lock_inodes().list_open_inodes(volume, current.node_id()).pop();
        latest.filter(|inode| inode.lock_state().supersedes(current))
    }

    /// Commits the writes that a lookup, which has found the inode `number`, would hide. Returns whether
    /// it has tried that.
    pub(super) async fn commit_hidden_drafts(&self, number: u64) -> bool {
        let Ok(inode) = self.get_inode(number) else { return false };
        let current = inode.lock_state().entry.clone();
        let is_hidden = |state: &InodeState| {
            let is_outdated =
                state.entry.version < current.version && !state.will_replace(&current);
            let mut drafts = state.draft.iter().filter(|draft| draft.has_writes);
            !state.is_unlinked && drafts.any(|it| it.kind == DraftKind::Append || is_outdated)
        };
        let mut others = self.lock_inodes().list_inodes_of_node(&inode);
        others.retain(|other| other.number != number && is_hidden(&other.lock_state()));
        // A commit that fails in an outage would fail their writers.
        if others.is_empty() || !Box::pin(self.is_index_writable(&inode.volume)).await {
            return false;
        }
        for other in &others {
            // Their writers report a failure.
            let _ =
                Box::pin(self.commit_for_cause_if(other, CommitCause::Implicit, is_hidden)).await;
        }
        true
    }
}
