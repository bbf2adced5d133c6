//! Makes each change follow the data of the processes that have already exited.
//!
//! No process waits for the release of a handle, which commits the stores of a mapping that has outlasted
//! its descriptor, nor for the `close` of one that was killed in it. The exit of a process that shares
//! such a mapping with another sends only writebacks.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::Errno;
use heronfs_client::{Error, Name};
use heronfs_proto::BootTime;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio_util::sync::DropGuard;

use super::FileSystem;
use crate::errno::{Result, translate_error};
use crate::inode::Inode;
use crate::inode_state::{CommitTrigger, Handle};
use crate::interruption::{CALLER_KILLED, wait_unless_killed};
use crate::queue::is_outage;
use crate::running_operations::RunningOperations;

/// A truncation takes a writeback of its file that lasts this long for one that it suspends.
const WRITEBACK_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct UnawaitedCommits {
    /// The unreleased writable handles of which a descriptor may have been closed, by their IDs.
    flushed_handles: Mutex<HashMap<u64, FlushedHandle>>,
    /// Those that can commit. They wait for no other process, so any change can wait for them.
    releases: RunningOperations<()>,
    /// The flushes and the unlocks whose callers were killed, by the time of their `EINTR`.
    interrupted_closes: RunningOperations<BootTime>,
    /// The start of each commit's wait for the end of an append's system call.
    append_waits: Mutex<Vec<Weak<BootTime>>>,
}

#[derive(Clone)]
struct FlushedHandle {
    inode: Arc<Inode>,
    /// No writeback before this time delays its release.
    settled_at: BootTime,
    /// Whether `/proc` has shown one of its descriptors since its last flush.
    has_descriptor: Arc<OnceCell<bool>>,
}

impl FileSystem {
    /// Follows each `close` of a descriptor of `handle_id`.
    pub(super) fn record_flush(&self, inode: &Arc<Inode>, handle_id: u64) {
        let mut handles = self.unawaited_commits.flushed_handles.lock();
        // The release can overtake an interrupted flush.
        if inode.lock_state().find_handle(handle_id).is_some_and(Handle::is_writer) {
            let (inode, settled_at) = (inode.clone(), BootTime::ZERO);
            let handle = FlushedHandle { inode, settled_at, has_descriptor: Arc::default() };
            handles.entry(handle_id).or_insert(handle).has_descriptor = Arc::default();
        }
    }

    /// Follows a failure of `inode`. After a failed writeback, the kernel sends no flush for a `close`.
    pub(super) fn watch_failed_mappings(&self, inode: &Arc<Inode>) {
        let is_failed =
            |handle: &Handle| handle.can_modify_pages() && handle.has_unreported_error();
        let handle_ids = Vec::from_iter(
            inode.lock_state().iter_handles().filter(|(_, it)| is_failed(it)).map(|(id, _)| id),
        );
        handle_ids.into_iter().for_each(|handle_id| self.record_flush(inode, handle_id));
    }

    /// Precedes the removal of a handle from `inode`, so that a concurrent change finds either the handle
    /// or its release. Later changes wait until the result is dropped.
    pub(super) fn register_release(&self, inode: &Inode, handle_id: u64) -> Option<DropGuard> {
        let is_awaited = {
            let state = inode.lock_state();
            let handle = state.find_handle(handle_id).filter(|handle| handle.is_writer());
            handle.is_some_and(|handle| state.draft().is_some() || handle.has_unreported_error())
        };
        is_awaited.then(|| self.unawaited_commits.releases.register_operation(()))
    }

    /// Follows the removal of `handle_id` from its inode.
    pub(super) fn remove_flushed_handle(&self, handle_id: u64) {
        self.unawaited_commits.flushed_handles.lock().remove(&handle_id);
    }

    /// Makes later changes wait until the result is dropped.
    pub(crate) fn register_interrupted_close(&self) -> DropGuard {
        self.unawaited_commits.interrupted_closes.register_operation(BootTime::now())
    }

    /// Records that a commit waits for the end of an append, until the result is dropped.
    pub(super) fn register_append_wait(&self) -> Arc<BootTime> {
        let (started_at, mut waits) =
            (Arc::new(BootTime::now()), self.unawaited_commits.append_waits.lock());
        waits.retain(|wait| wait.strong_count() > 0);
        waits.push(Arc::downgrade(&started_at));
        started_at
    }

    /// Waits for the running releases. A change fails if a commit waits a whole timeout for the end of
    /// an append: a `rename` can hold the kernel's lock of that file, and wait for one that the change holds.
    async fn wait_for_releases(&self) -> Result<()> {
        let UnawaitedCommits { releases, append_waits, .. } = &self.unawaited_commits;
        let mut wait = pin!(releases.wait_for_operations(&()));
        loop {
            let started_at = BootTime::now();
            if tokio::time::timeout(self.client.timeout(), &mut wait).await.is_ok() {
                return Ok(());
            }
            let is_stalled =
                append_waits.lock().iter().filter_map(Weak::upgrade).any(|it| *it <= started_at);
            if is_stalled && CALLER_KILLED.try_get().is_ok() {
                let cause = "an earlier commit waits for the end of an append".to_owned();
                return Err(translate_error(Error::Unavailable(cause)));
            }
        }
    }

    /// Waits until the data of each process that has exited is committed, queued or refused. It must be
    /// the first wait of its request. `own_inode` is the file that the request commits itself.
    ///
    /// A change fails if its caller is killed, or if an outage of its volume keeps the stores of a running job uncommitted. A flush or an unlock always continues.
    pub(super) async fn wait_for_exited_processes(&self, own_inode: Option<&Inode>) -> Result<()> {
        self.wait_for_unawaited_commits(own_inode, own_inode.map(|it| &it.volume), true).await
    }

    /// Like [`Self::wait_for_exited_processes`], for a change in `volume` that commits no file.
    pub(super) async fn wait_for_exited_processes_in_volume(&self, volume: &Name) -> Result<()> {
        self.wait_for_unawaited_commits(None, Some(volume), true).await
    }

    /// Like [`Self::wait_for_exited_processes`], for a request that can suspend writeback, and so must
    /// wait for none.
    pub(super) async fn wait_for_exited_processes_in_write(&self, own_inode: &Inode) -> Result<()> {
        self.wait_for_unawaited_commits(Some(own_inode), Some(&own_inode.volume), false).await
    }

    /// Precedes the truncation of `inode` by path. That suspends the writeback for which the unlock of a
    /// killed process can be waiting. After `ESTALE` the kernel resumes it, and repeats the call.
    pub(super) async fn wait_for_exited_processes_in_truncation(
        &self,
        inode: &Inode,
    ) -> Result<()> {
        let mut wait = pin!(self.wait_for_exited_processes_in_write(inode));
        let (mut writeback_id, deadline) = (None, BootTime::now() + self.client.timeout());
        loop {
            if let Ok(result) = tokio::time::timeout(WRITEBACK_POLL_INTERVAL, &mut wait).await {
                return result;
            }
            let last_id = std::mem::replace(&mut writeback_id, self.find_running_writeback(inode));
            // A writeback by invalidation has no ID.
            let is_blocked =
                (last_id.is_some() && last_id == writeback_id) || BootTime::now() > deadline;
            if is_blocked && inode.lock_state().may_have_dirty_pages() {
                return Err(Errno::ESTALE);
            }
        }
    }

    /// `own_volume` is that of the change, or `None` for a sync of all volumes.
    async fn wait_for_unawaited_commits(
        &self,
        own_inode: Option<&Inode>,
        own_volume: Option<&Name>,
        can_write_back: bool,
    ) -> Result<()> {
        let UnawaitedCommits { flushed_handles, interrupted_closes, .. } = &self.unawaited_commits;
        let (started_at, mut handles) = (BootTime::now(), Vec::new());
        for (&handle_id, handle) in &*flushed_handles.lock() {
            let is_own = own_inode.is_some_and(|own| own.number == handle.inode.number);
            if !is_own && handle.inode.lock_state().may_commit_at_release() {
                handles.push((handle_id, handle.clone()));
            }
        }
        let mut result = Ok(());
        if !handles.is_empty() {
            Box::pin(self.session_threads.wait_for_earlier_requests()).await;
            if can_write_back {
                Box::pin(self.wait_for_delayed_releases(&handles)).await;
            }
            for (handle_id, handle) in &handles {
                if result.is_ok() {
                    result = Box::pin(self.finish_stores(*handle_id, handle, own_volume)).await;
                }
            }
        }
        Box::pin(self.wait_for_releases()).await?;
        let closes = interrupted_closes.wait_for_matching_operations(|&time| time < started_at);
        wait_unless_killed(closes).await.and(result)
    }

    /// Commits the stores that were written back, or makes a change report their loss, if only mappings
    /// keep `handle_id`. While it has a descriptor, the exit of a process flushes that. The work counts as a release.
    async fn finish_stores(
        &self,
        handle_id: u64,
        handle: &FlushedHandle,
        own_volume: Option<&Name>,
    ) -> Result<()> {
        let (inode, trigger) = (&handle.inode, CommitTrigger::LaterChange);
        let origin = {
            let state = inode.lock_state();
            let is_due = |it: &&Handle| it.has_unreported_error() || state.is_commit_due(trigger);
            state.find_handle(handle_id).filter(is_due).map(|it| (it.mapping_opener, it.writer))
        };
        let Some((Some(opener), writer)) = origin else { return Ok(()) };
        let search =
            async || self.processes.has_descriptor(opener, inode.number).await == Some(true);
        if *handle.has_descriptor.get_or_init(search).await {
            return Ok(());
        }
        if inode.lock_state().is_commit_due(trigger) {
            // In an outage only this change fails, and not the mapping of a running job.
            let probe = wait_unless_killed(self.client.probe_index_log(&inode.volume)).await?;
            if let Some(error) = probe.err().filter(is_outage) {
                // Like a queued commit, the stores hold back only the changes in their volume.
                let is_other_volume = own_volume.is_some_and(|volume| *volume != inode.volume);
                return if is_other_volume { Ok(()) } else { Err(translate_error(error)) };
            }
        }
        let registration = self.unawaited_commits.releases.register_operation(());
        let (file_system, inode) = (self.clone_reference(), inode.clone());
        tokio::spawn(async move {
            let _ = file_system.commit_on(&inode, trigger).await;
            if inode.lock_state().take_unreported_error(handle_id) {
                file_system.record_unreported_failure(&inode, writer.as_slice());
            }
            drop(registration);
        });
        Ok(())
    }

    /// Returns once the kernel has sent those releases of `handles` that only awaited writebacks.
    async fn wait_for_delayed_releases(&self, handles: &[(u64, FlushedHandle)]) {
        for &(handle_id, FlushedHandle { ref inode, settled_at, .. }) in handles {
            // Before Linux 6.16, `munmap` returns once its writebacks are queued, and the release
            // follows their replies. That of the watchdog's own handle is queued behind it.
            let has_writebacks = {
                let state = inode.lock_state();
                let is_recent = state
                    .draft()
                    .is_some_and(|it| it.has_anonymous_writes && it.changed_at > settled_at);
                state.find_handle(handle_id).is_some()
                    && (is_recent || state.kernel_cache().writeback_count > 0)
            };
            if has_writebacks {
                self.write_back_pages(inode).await;
                self.session_threads.wait_for_earlier_requests().await;
                if let Some(handle) =
                    self.unawaited_commits.flushed_handles.lock().get_mut(&handle_id)
                {
                    handle.settled_at = BootTime::now();
                }
            }
        }
    }
}
