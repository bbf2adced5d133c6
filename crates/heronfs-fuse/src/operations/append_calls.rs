//! Keeps each commit between two system calls that append, or another host's append could split one.
//!
//! The kernel can end a request at any byte, and does not say whether its call continues. But it holds
//! the inode's lock throughout the call. A request whose caller holds that lock therefore proves the
//! end of the last call. If none arrives, the watchdog makes one.
//!
//! A running call can wait for writes, writebacks and page reads, so these never wait for its end.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};

use super::{FileSystem, RequestedName};
use crate::inode::{Inode, LockedInode};
use crate::inode_state::AppendCaller;
use crate::inode_table::{ALIAS_MARKER, Location};

/// A call can wait for several requests that each take the client's timeout. After this many
/// timeouts it counts as deadlocked, and the commit fails.
const MAX_TIMEOUT_COUNT: u32 = 4;
/// A restart of the watchdog fails one attempt. All fail once the mount point has been detached.
const MAX_ATTEMPT_COUNT: usize = 3;
/// With less free space on the spool's disk, a draft is committed before a call can fill that.
const MIN_FREE_DISK_BYTES: u64 = 2 << 20;
/// The kernel hands its lock to a waiter after 4 ms. Until then an appender can take it again.
const LOCK_HANDOFF_DELAY: Duration = Duration::from_millis(5);

impl FileSystem {
    /// Locks the content of `inode` at a time when its draft can be committed.
    pub(super) async fn lock_content_for_commit<'a>(
        &self,
        inode: &'a Arc<Inode>,
    ) -> LockedInode<'a> {
        let locked = inode.lock_content().await;
        if !locked.lock_state().has_unfinished_append() {
            return locked;
        }
        drop(locked);
        let _wait_registration = self.register_append_wait();
        let timeout = self.client.timeout() * MAX_TIMEOUT_COUNT;
        match tokio::time::timeout(timeout, Box::pin(self.lock_between_appends(inode))).await {
            Ok(locked) => locked,
            Err(_) => inode.lock_content().await,
        }
    }

    async fn lock_between_appends<'a>(&self, inode: &'a Arc<Inode>) -> LockedInode<'a> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            // The holder of the kernel's lock can be waiting for this operation, so each end counts.
            let lock_after_any_end = Box::pin(async {
                loop {
                    let end_signal = inode.lock_state().get_append_end_signal();
                    if let Some(end_signal) = end_signal {
                        end_signal.cancelled().await;
                    }
                    let locked = inode.lock_content().await;
                    if !locked.lock_state().has_unfinished_append() {
                        return locked;
                    }
                }
            });
            match select(lock_after_any_end, self.request_kernel_lock(inode)).await {
                Either::Left((locked, _)) => return locked,
                Either::Right((Ok(_kernel_lock), lock_content)) => return lock_content.await,
                Either::Right((Err(_), _)) => {}
            }
        }
        let locked = inode.lock_content().await;
        locked.lock_state().allow_split_append();
        locked
    }

    /// Follows the arrival of a request whose caller holds the kernel's lock of `inode_number`.
    pub(crate) fn finish_append_call(&self, inode_number: u64) {
        self.finish_append_call_if(inode_number, |_| true);
    }

    /// Follows the arrival of a request that proves the end of the calls that satisfy `has_ended`.
    pub(crate) fn finish_append_call_if(
        &self,
        inode_number: u64,
        has_ended: impl FnOnce(AppendCaller) -> bool,
    ) {
        if let Ok(inode) = self.get_inode(inode_number) {
            inode.lock_state().finish_append_call_if(has_ended);
        }
    }

    /// Follows the arrival of the `unlink` of `name`, or of the `rename` of `source` to it. The kernel has
    /// locked the inodes that the caller's own lookups returned. The names can have others by now.
    pub(crate) fn finish_append_calls_at(
        &self,
        source: Option<&RequestedName>,
        name: &RequestedName,
    ) {
        let locate_name = |name: &RequestedName| Location {
            parent: name.parent,
            name: name.name.to_string_lossy().into(),
        };
        let location = locate_name(name);
        let source = source.map(locate_name).filter(|source| *source != location);
        let numbers = (self.thread_lookups.lock().find_lookup(name.thread_id, &location))
            .map(|it| [it.inode_number, it.preceding_number.filter(|_| source.is_some())]);
        let numbers = numbers.unwrap_or_else(|| {
            [Some(location), source].map(|it| Some(self.lock_inodes().find_by_name(&it?)?.number))
        });
        // An alias has a lock of its own.
        for number in numbers.into_iter().flatten().filter(|number| number & ALIAS_MARKER == 0) {
            self.finish_append_call(number);
        }
    }

    /// Returns whether the spool exceeds its limit, or its disk is nearly full.
    pub(super) fn is_spool_exhausted(&self) -> bool {
        self.spool_directory.measure_free_bytes(MIN_FREE_DISK_BYTES) < MIN_FREE_DISK_BYTES
    }

    /// Starts a commit that frees the spool of `inode` once the present call has ended.
    pub(super) async fn commit_after_append_call(self: &Arc<Self>, inode: &Arc<Inode>) {
        if !inode.lock_state().set_commit_scheduled(true) {
            let (file_system, inode) = (self.clone(), inode.clone());
            tokio::spawn(async move {
                let mut locked = file_system.lock_content_for_commit(&inode).await;
                locked.lock_state().set_commit_scheduled(false);
                // The writers report a failure.
                let _ = file_system.commit_draft_implicitly(&mut locked).await;
            });
        }
        tokio::time::sleep(LOCK_HANDOFF_DELAY).await;
    }
}
