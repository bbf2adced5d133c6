//! The descriptors that have seen an older version than a grant has given their inode, and take no lock.
//!
//! They share the page cache with the holder. `read` asks the daemon first, and fails. A mapping, `sendfile`
//! and `splice` do not, and any readable descriptor can start one at any time. So the inode serves no page
//! while one of those descriptors exists. Only an unused SQLite connection is exempt.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::Errno;

use super::{FileSystem, get_lock_target};
use crate::errno::Result;
use crate::inode::{Handle, Inode, InodeState, LockUse, PageAccess};
use crate::kernel_cache::ALL_PAGES;
use crate::lock_table::{LockTarget, WHOLE_FILE};
use crate::open_inodes::may_have_mapping;

/// A page read waits this long for outdated descriptors to be locked or closed.
const OUTDATED_READER_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

fn is_outdated_reader(handle: &Handle) -> bool {
    handle.is_readable && handle.is_outdated && handle.lock_use == LockUse::None
}

impl InodeState {
    /// Returns whether a new page could reach such a descriptor without a request.
    pub(crate) fn has_outdated_page_reader(&self) -> bool {
        let mut readers = self.handles.values().filter(|handle| is_outdated_reader(handle));
        readers.any(|handle| !handle.is_unmapped || handle.page_access == PageAccess::Unchecked)
    }
}

impl FileSystem {
    /// Follows the move of `inode` by a grant. Finds the outdated SQLite connections whose process has no
    /// mapping of it. All count as mapped while a `read` may have copied old pages, and would continue with new ones.
    pub(super) async fn find_unmapped_readers(&self, inode: &Inode) {
        let (readers, reading_threads) = {
            let state = inode.lock_state();
            let readers = state.handles.iter().filter(|&(&handle_id, handle)| {
                is_outdated_reader(handle) && self.is_connection(handle_id)
            });
            let has_new_reader = readers.clone().any(|(_, handle)| !handle.is_unmapped);
            let threads = has_new_reader.then(|| state.kernel_cache.reading_threads.clone());
            let readers = readers.map(|(&handle_id, handle)| (handle_id, handle.process_id));
            (Vec::from_iter(readers), threads.unwrap_or_default())
        };
        let has_no_read = reading_threads.wait_for_reads().await;
        for (handle_id, process_id) in readers {
            let is_unmapped = has_no_read && !may_have_mapping(process_id, inode.number).await;
            inode
                .lock_state()
                .handles
                .entry(handle_id)
                .and_modify(|it| it.is_unmapped = is_unmapped);
        }
    }

    /// Precedes a reply with pages, which every mapping of `inode` would see.
    pub(in crate::operations) async fn wait_for_outdated_readers(
        &self,
        inode: &Inode,
    ) -> Result<()> {
        let mut deadline = None;
        while inode.lock_state().has_outdated_page_reader() {
            let now = Instant::now();
            if now >= *deadline.get_or_insert(now + OUTDATED_READER_TIMEOUT) {
                return Err(Errno::ESTALE);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns whether `inode`, whose state is `state`, must keep no pages and get no new readers. An
    /// outdated reader can start to map it at any time, so only a holder's need outweighs that.
    pub(in crate::operations) fn must_avoid_pages(
        &self,
        inode: &Inode,
        state: &InodeState,
    ) -> bool {
        let is_locked = || {
            let target = get_lock_target(inode, state);
            self.locks.lock().table.iter_locks(&target, &WHOLE_FILE).next().is_some()
        };
        state.has_outdated_page_reader()
            || (state.handles.values().any(is_outdated_reader)
                && state.draft.is_none()
                && !is_locked())
    }

    /// Follows the release of a lock on `target`.
    pub(super) async fn drop_holders_pages(&self, target: &LockTarget) {
        let LockTarget::Node(volume, node_id) = target else { return };
        let inodes: Vec<Arc<Inode>> = self.lock_inodes().list_open_inodes(volume, *node_id);
        for inode in inodes {
            if self.must_avoid_pages(&inode, &inode.lock_state()) {
                self.drop_pages(&inode, ALL_PAGES).await;
            }
        }
    }
}
