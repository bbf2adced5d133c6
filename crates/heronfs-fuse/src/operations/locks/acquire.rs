//! Taking a lock, waiting for one, and testing for one.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::Errno;
use heronfs_client::{Error, ErrorKind, LockMode, NodeLock};
use heronfs_proto::BootTime;
use heronfs_proto::index::IndexError;

use super::deadlocks::CycleProbe;
use super::fairness::MARKER_DELAY;
use super::{FileReference, FileSystem, get_lock_target};
use crate::errno::{Result, translate_node_error};
use crate::inode::Inode;
use crate::inode_state::ObservedVersion;
use crate::interruption::Interruption;
use crate::lock_table::{Lock, WHOLE_FILE, Waiter};
use crate::queue::is_outage;
use crate::ranges::intersect_ranges;

/// The index is polled at a random interval below a bound that doubles between these.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(4);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A request that must not block retries a conflict with another mount for this long, because a
/// `close` there returns before its `flock` is released.
const RELEASE_GRACE_PERIOD: Duration = Duration::from_millis(250);
/// SQLite takes a journal for a live transaction's, and skips its rollback, if this byte is locked.
const SQLITE_RESERVED_BYTE: Range<u64> = 0x4000_0001..0x4000_0002;

/// Why an attempt has not granted a lock.
enum Refusal {
    LocalConflict,
    /// The mode of the other mount's lock.
    RemoteConflict(LockMode),
    Index(Error),
    File(Errno),
}

struct LockRequest {
    reference: FileReference,
    inode: Arc<Inode>,
    lock: Lock,
    is_blocking: bool,
    /// Present for the first request of a handle, and after a conflict that it retries.
    observed_version: Option<ObservedVersion>,
    /// It is refused if another client has changed `observed_version`.
    needs_observed_version: bool,
    interruption: Interruption,
    waiter_id: u64,
    /// The index lock may now be stronger than the table requires.
    has_changed_locks: bool,
    started_at: Instant,
    /// The file's wait marker, once the request has needed it.
    marker: Option<FileReference>,
}

impl LockRequest {
    /// Linux exempts OFD locks too, but their requests look like those of POSIX locks.
    fn can_deadlock(&self) -> bool {
        self.is_blocking && self.lock.holder.is_record()
    }

    /// Returns whether this is `flock(LOCK_SH | LOCK_NB)`, which precedes every read by HDF5.
    fn is_reader_lock(&self) -> bool {
        !self.is_blocking && !self.lock.holder.is_record() && self.lock.mode == LockMode::Shared
    }
}

/// `fcntl` reports a conflict as `EACCES` too, so that cannot stand for a removed grant.
fn translate_lock_error(error: Error) -> Errno {
    if error.kind() == ErrorKind::NotFound {
        return translate_node_error(error);
    }
    tracing::warn!(%error, "cannot lock a file");
    Errno::ENOLCK
}

impl FileSystem {
    /// Serves `F_GETLK`. Another mount's lock covers the whole file and has the process ID 0.
    pub(crate) async fn find_conflicting_lock(
        self: &Arc<Self>,
        inode_number: u64,
        lock: Lock,
    ) -> Result<Option<Lock>> {
        let inode = self.get_inode(inode_number)?;
        let target = get_lock_target(&inode);
        let reference = self.register_file(&mut self.locks.lock(), target);
        // SQLite would take a lock on other bytes for one on its RESERVED byte.
        if let Some(conflict) = self.find_local_conflict(&reference, &lock).await
            && !intersect_ranges(&conflict.range, &lock.range).is_empty()
        {
            return Ok(Some(conflict));
        }
        let result = self.find_remote_conflict(&reference, lock.mode).await;
        // SQLite never takes a read lock there, and its readers hold one on other bytes.
        let mode = (result.map_err(translate_lock_error)?)
            .filter(|&mode| mode == LockMode::Exclusive || lock.range != SQLITE_RESERVED_BYTE);
        Ok(mode.map(|mode| Lock { range: WHOLE_FILE, mode, process_id: 0, ..lock }))
    }

    /// Serves `F_OFD_GETLK` with `F_UNLCK`, which asks for a lock of the caller itself.
    pub(crate) fn find_own_lock(&self, inode_number: u64, lock: Lock) -> Result<Option<Lock>> {
        let inode = self.get_inode(inode_number)?;
        let target = get_lock_target(&inode);
        let table = &self.locks.lock().table;
        Ok(table.iter_locks(&target, &lock.range).find(|held| held.holder == lock.holder))
    }

    async fn find_local_conflict(&self, reference: &FileReference, lock: &Lock) -> Option<Lock> {
        let find_conflict = || self.locks.lock().table.find_conflict(&reference.target, lock);
        find_conflict()?;
        self.session_threads.wait_for_earlier_requests().await;
        // The kernel sends the release of a closed handle only after its read-ahead.
        if self.page_reads.wait_for_operations(&find_conflict()?.handle_id).await {
            self.session_threads.wait_for_earlier_requests().await;
        }
        find_conflict()
    }

    pub(super) async fn find_remote_conflict(
        &self,
        reference: &FileReference,
        mode: LockMode,
    ) -> Result<Option<LockMode>, Error> {
        let node_lock = match &*reference.file.index_lock.lock().await {
            Some(node_lock) => node_lock.clone(),
            None => return Ok(None),
        };
        node_lock.find_conflict(mode).await
    }

    /// Takes or converts `lock`. If `is_blocking`, neither a conflict nor an outage ends the wait.
    pub(crate) async fn acquire_lock(
        self: &Arc<Self>,
        inode_number: u64,
        lock: Lock,
        is_blocking: bool,
        interruption: Interruption,
    ) -> Result<()> {
        let inode = self.get_inode(inode_number)?;
        self.forget_unlocked_read(&inode, lock.process_id);
        let observed_version = inode.lock_state().record_lock_request(&lock)?;
        self.create_node(&inode).await?;
        let target = get_lock_target(&inode);
        let reference = self.register_file(&mut self.locks.lock(), target);
        let mut request = LockRequest {
            reference,
            inode,
            needs_observed_version: !is_blocking && lock.mode == LockMode::Exclusive,
            lock,
            is_blocking,
            observed_version,
            interruption,
            waiter_id: self.allocate_handle_id(),
            has_changed_locks: false,
            started_at: Instant::now(),
            marker: None,
        };
        let result = self.wait_for_grant(&mut request).await;
        self.locks.lock().table.waiters.remove(&request.waiter_id);
        if let Some(marker) = request.marker.take() {
            tokio::spawn(async move { marker.file_system.finish_release(&marker).await });
        }
        if !request.has_changed_locks {
            return result;
        }
        result.and(self.finish_release(&request.reference).await)
    }

    async fn wait_for_grant(self: &Arc<Self>, request: &mut LockRequest) -> Result<()> {
        let (file, interruption) = (request.reference.file.clone(), request.interruption.clone());
        let (mut deadline, mut poll_interval) = (None, MIN_POLL_INTERVAL);
        let mut is_polling = false;
        loop {
            if request.is_blocking && !is_polling {
                self.yield_to_remote_waiters(request).await?;
            }
            let released = file.released.notified();
            let is_local = match self.try_grant(request).await {
                Ok(()) => return Ok(()),
                Err(Refusal::LocalConflict) => true,
                Err(Refusal::RemoteConflict(mode)) => {
                    if !request.is_blocking && deadline.is_none() {
                        let grace_period = self.start_grace_period(request, mode).await;
                        deadline = Some(Instant::now() + grace_period);
                    }
                    false
                }
                Err(Refusal::Index(error)) if request.is_blocking && is_outage(&error) => {
                    interruption.run_until_interrupt(tokio::time::sleep(MAX_POLL_INTERVAL)).await?;
                    continue;
                }
                Err(Refusal::Index(error)) => return Err(translate_lock_error(error)),
                Err(Refusal::File(errno)) => return Err(errno),
            };
            is_polling = !is_local;
            self.prepare_wait(request, is_local).await?;
            match (is_local, request.is_blocking) {
                (true, false) => return Err(Errno::EAGAIN),
                (true, true) => interruption.run_until_interrupt(released).await?,
                (false, true) => self.poll_index(request, &mut poll_interval).await?,
                (false, false) => {
                    let remainder = deadline.map_or(Duration::ZERO, |it| it - Instant::now());
                    if remainder.is_zero() {
                        return Err(Errno::EAGAIN);
                    }
                    let polling = self.poll_index(request, &mut poll_interval);
                    tokio::time::timeout(remainder, polling).await.unwrap_or(Ok(()))?;
                }
            }
        }
    }

    /// Follows the first conflict of `request`, which must not block, with another mount's lock of
    /// `held_mode`. Returns for how long it waits for a release that may be under way.
    async fn start_grace_period(&self, request: &mut LockRequest, held_mode: LockMode) -> Duration {
        // A `close` releases an exclusive POSIX lock before it returns.
        if held_mode == LockMode::Exclusive && request.lock.holder.is_record() {
            return Duration::ZERO;
        }
        if request.observed_version.is_none() {
            request.observed_version = self.fetch_current_version(&request.inode).await;
        }
        request.needs_observed_version = true;
        RELEASE_GRACE_PERIOD
    }

    /// Precedes an attempt that may follow this mount's release at once.
    async fn yield_to_remote_waiters(self: &Arc<Self>, request: &LockRequest) -> Result<()> {
        let target = &request.reference.target;
        let is_locked = self.locks.lock().table.get_required_mode(target).is_some();
        let delay = async {
            if !is_locked && self.has_remote_waiter(target).await {
                tokio::time::sleep(MAX_POLL_INTERVAL).await;
            }
        };
        request.interruption.run_until_interrupt(delay).await
    }

    /// Returns when another attempt may succeed. Unlike an attempt, a query does not enter the log.
    async fn poll_index(
        self: &Arc<Self>,
        request: &mut LockRequest,
        interval: &mut Duration,
    ) -> Result<()> {
        let interruption = request.interruption.clone();
        let polling = async {
            let mut probe = CycleProbe::new();
            loop {
                if request.is_blocking && request.started_at.elapsed() > MARKER_DELAY {
                    let (target, lock) = (&request.reference.target, &request.lock);
                    request.marker = self.register_marker(target);
                    if request.can_deadlock()
                        && self.detect_remote_cycle(&mut probe, target, lock).await
                    {
                        return Err(Errno::EDEADLK);
                    }
                }
                if let Some(marker) = &request.marker {
                    self.lock_marker(marker).await;
                }
                tokio::time::sleep(interval.mul_f64(rand::random())).await;
                *interval = MAX_POLL_INTERVAL.min(*interval * 2);
                let result = self.find_remote_conflict(&request.reference, request.lock.mode).await;
                if !matches!(result, Ok(Some(_))) {
                    return Ok(());
                }
            }
        };
        interruption.run_until_interrupt(polling).await?
    }

    async fn try_grant(&self, request: &mut LockRequest) -> Result<(), Refusal> {
        let LockRequest { ref reference, ref inode, ref lock, .. } = *request;
        if self.find_local_conflict(reference, lock).await.is_some() {
            return Err(Refusal::LocalConflict);
        }
        let mut index_lock = reference.file.index_lock.lock().await;
        if self.locks.lock().table.find_conflict(&reference.target, lock).is_some() {
            return Err(Refusal::LocalConflict);
        }
        if self.would_split_database(inode, lock) {
            return Err(Refusal::File(Errno::EAGAIN));
        }
        request.has_changed_locks = true;
        if let Some(node_lock) = &mut *index_lock {
            self.wait_for_local_holders(request, node_lock).await?;
            let is_raised = self.raise_index_lock(request, node_lock, lock.mode).await?;
            if lock.mode == LockMode::Exclusive && self.has_lost_fence(&reference.target) {
                return Err(Refusal::Index(IndexError::LockLost.into()));
            }
            *reference.file.required_lock.lock() = Some(node_lock.clone());
            self.synchronize_inodes(inode, node_lock, is_raised).await.map_err(Refusal::Index)?;
            self.lower_kernel_lengths(inode, lock).await.map_err(Refusal::File)?;
            let observed = request.observed_version.filter(|_| request.needs_observed_version);
            if observed.is_some_and(|it| it.precedes(inode.lock_state().get_remote_change())) {
                return Err(Refusal::File(Errno::EAGAIN));
            }
            if lock.mode == LockMode::Exclusive {
                Box::pin(self.write_back_before_grant(node_lock, lock)).await;
            }
            // Programs compare `fstat` with `stat` to check that they have locked the right file.
            // A SQLite writer does so while readers lock other ranges.
            let held_mode = self.locks.lock().table.get_required_mode(&reference.target);
            if lock.mode == LockMode::Exclusive || held_mode < Some(LockMode::Exclusive) {
                self.lock_inodes().prefer_inode(inode);
            }
            inode.lock_state().check_handle(lock.handle_id).map_err(Refusal::File)?;
        }
        request.interruption.disable().map_err(Refusal::File)?;
        let had_lock = self.locks.lock().table.has_lock(&reference.target, lock.get_key());
        if let Some(node_lock) = &*index_lock {
            for inode in self.list_locked_inodes(node_lock) {
                inode.lock_state().record_grant(lock, had_lock);
            }
            if lock.mode == LockMode::Exclusive {
                self.start_fence(&reference.file, inode, node_lock, lock);
            }
        }
        self.locks.lock().table.insert_lock(&reference.target, lock);
        Ok(())
    }

    /// Returns once no change by an earlier exclusive holder on this mount can still be applied.
    async fn wait_for_local_holders(
        &self,
        request: &LockRequest,
        node_lock: &NodeLock,
    ) -> Result<(), Refusal> {
        // The writers report a failure.
        let _ = self.finish_fence(&request.reference.target).await;
        self.wait_for_queued_holders(node_lock).await.map_err(Refusal::Index)?;
        if node_lock.mode() != Some(LockMode::Exclusive) {
            return Ok(());
        }
        self.wait_for_killed_callers(BootTime::now()).await;
        self.client.settle_requests(node_lock.volume()).await.map_err(Refusal::Index)
    }

    /// Ensures a live lease on at least `mode`, and returns whether that has needed a change.
    async fn raise_index_lock(
        &self,
        request: &LockRequest,
        node_lock: &mut Arc<NodeLock>,
        mode: LockMode,
    ) -> Result<bool, Refusal> {
        let mut is_raised = false;
        loop {
            request
                .inode
                .lock_state()
                .check_handle(request.lock.handle_id)
                .map_err(Refusal::File)?;
            let is_raising = node_lock.mode() < Some(mode);
            if !is_raising && node_lock.is_live() {
                return Ok(is_raised);
            }
            let call = async {
                match is_raising {
                    true => node_lock.set_mode(Some(mode)).await,
                    false => node_lock.validate().await.map(drop),
                }
            };
            let result = match request.is_reader_lock() {
                true => self.run_unless_outage(node_lock.volume(), call).await,
                false => call.await,
            };
            match result {
                Ok(()) => is_raised |= is_raising,
                Err(Error::Index(IndexError::LockLost)) => {
                    self.discard_lost_lock(node_lock).await;
                }
                Err(Error::Index(IndexError::Locked(mode))) => {
                    return Err(Refusal::RemoteConflict(mode));
                }
                Err(error) => return Err(Refusal::Index(error)),
            }
        }
    }

    /// Follows a conflict. Fails if the wait could never end.
    async fn prepare_wait(
        self: &Arc<Self>,
        request: &mut LockRequest,
        is_local: bool,
    ) -> Result<()> {
        let LockRequest { ref reference, ref lock, is_blocking, .. } = *request;
        let (target, can_deadlock) = (&reference.target, request.can_deadlock());
        let (is_upgrading, has_lost_flock) = {
            let table = &mut self.locks.lock().table;
            if can_deadlock && table.would_deadlock(target, lock) {
                return Err(Errno::EDEADLK);
            }
            // As in Linux, the conversion of an `flock` gives up the old lock.
            let has_lost_flock = !lock.holder.is_record()
                && table.remove_locks(target, &WHOLE_FILE, |held| held.holder == lock.holder);
            let is_upgrading = !is_local && table.has_lock(target, lock.get_key());
            let (target, lock) = (target.clone(), lock.clone());
            let waiter = Waiter { target, lock, can_deadlock, is_upgrading };
            table.waiters.insert(request.waiter_id, waiter);
            (is_upgrading, has_lost_flock)
        };
        let has_changed_locks = std::mem::replace(&mut request.has_changed_locks, is_upgrading);
        if has_lost_flock || has_changed_locks {
            self.finish_release(reference).await?;
        }
        // Two mounts that keep their shared locks would wait for each other. The second one fails.
        if is_upgrading
            && let Some(node_lock) = &mut *reference.file.index_lock.lock().await
            && node_lock.mode() == Some(LockMode::Shared)
            && let Err(Refusal::RemoteConflict(_)) =
                self.raise_index_lock(request, node_lock, LockMode::Upgrading).await
        {
            return Err(if is_blocking { Errno::EDEADLK } else { Errno::EAGAIN });
        }
        Ok(())
    }
}
