//! Makes the queued writes durable, by a frame of the write-ahead log or by a checkpoint.
//!
//! A *checkpoint* is a durable commit of redb, and the flush of its pages. Without a log, and after a
//! write that the log cannot repeat, it is the sync. Otherwise it runs beside later frames, and frees
//! earlier ones. One sync and one checkpoint run at a time.

use std::time::Duration;

use heronfs_namespace::StorageError;
use heronfs_proto::BootTime;
use heronfs_proto::codec::{decode_record, encode_record};
use redb::{ReadableDatabase, TableDefinition, WriteTransaction};

use super::write_ahead_log::WriteAheadLog;
use super::{Database, Pending, StorageResult, convert_error};
use crate::backend::{ChecksummedBackend, Frame, LogContent, LogFile, LogMarker, read_frames};
use crate::store::tables::open_if_exists;
use crate::store::{Change, replay_changes};

/// One record, while a log continues the state.
const LOG_MARKER: TableDefinition<u64, &[u8]> = TableDefinition::new("write-ahead-log");
/// With this many pages in memory beside redb's cache, a checkpoint starts: without a log, and with one.
const MAX_UNSYNCED_PAGE_COUNT: usize = 256;
const MAX_LOGGED_PAGE_COUNT: usize = 2048;
/// A confirmation follows the last sync after this long.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(1);

/// Identifies one sync of the database. Later syncs have greater numbers.
pub(crate) type SyncNumber = u64;

struct Checkpoint {
    /// Present until redb has committed it.
    commit: Option<Pending<()>>,
    is_flushing: bool,
    /// Whether it is the running sync.
    is_sync: bool,
    marker: Option<LogMarker>,
}

/// The progress of the syncs of an open database.
#[derive(Default)]
pub(super) struct Syncs {
    last_started: SyncNumber,
    last_finished: SyncNumber,
    is_sync_requested: bool,
    is_checkpoint_requested: bool,
    checkpoint: Option<Checkpoint>,
    pub(super) log: Option<WriteAheadLog>,
    /// Whether the last checkpoint that has started names a log, or the disk had no space for one since.
    is_file_unavailable: bool,
    /// Whether the file may be longer than a first frame.
    has_long_log: bool,
    /// Whether the next log, which may end at once, starts by truncating the file.
    should_truncate_log: bool,
    /// The frame that the disk has yet to take.
    new_frame: Option<Frame>,
    confirmation_deadline: Option<BootTime>,
}

impl Syncs {
    /// Forgets everything but the numbers, when the database is closed.
    pub(super) fn clear(&mut self) {
        self.log.iter().for_each(|log| log.file.stop_writes());
        let last_started = self.last_started;
        *self = Self { last_started, last_finished: last_started, ..Self::default() };
    }

    fn has_running_frame(&self) -> bool {
        self.log.as_ref().is_some_and(|log| log.is_in_use() && log.has_running_frame())
    }

    fn has_running_sync(&self) -> bool {
        self.has_running_frame() || self.checkpoint.as_ref().is_some_and(|it| it.is_sync)
    }

    /// Requires that no frame runs.
    fn end_log(&mut self) {
        (self.log, self.should_truncate_log) = (None, self.has_long_log);
    }

    fn begin_sync(&mut self) {
        self.last_started += 1;
        (self.is_sync_requested, self.confirmation_deadline) = (false, None);
    }

    fn finish_sync(&mut self, now: BootTime) {
        if std::mem::replace(&mut self.last_finished, self.last_started) < self.last_started {
            self.confirmation_deadline = self.log.as_ref().map(|_| now + CONFIRMATION_DELAY);
        }
    }
}

pub(super) fn write_marker(
    transaction: &WriteTransaction,
    marker: Option<LogMarker>,
) -> StorageResult {
    match marker {
        Some(marker) => {
            drop(transaction.open_table(LOG_MARKER)?.insert(0, &*encode_record(&marker))?)
        }
        None => drop(transaction.delete_table(LOG_MARKER)?),
    }
    Ok(())
}

/// What a replay does if the log lacks durable frames, or does not match the state file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum OnLogDefect {
    Fail,
    /// The result is an earlier state of the database.
    ReplayPrefix,
}

/// Repeats the changes in the log that continues the state in `handle`, if there is one, and commits a
/// checkpoint without it. `file` is that of `handle`. Returns the defect that `on_defect` has tolerated.
pub(super) fn replay_log(
    handle: &redb::Database,
    file: &ChecksummedBackend,
    on_defect: OnLogDefect,
) -> StorageResult<Option<&'static str>> {
    let table = open_if_exists(&handle.begin_read().map_err(convert_error)?, LOG_MARKER)?;
    let record = table.map(|table| table.get_owned(0)).transpose()?.flatten();
    let Some(marker) = record.map(|it| decode_record(it.value())).transpose()? else {
        return Ok(None);
    };
    let LogContent { payload, defect } = read_frames(file, marker).map_err(convert_error)?;
    if let Some(defect) = defect.filter(|_| on_defect == OnLogDefect::Fail) {
        return Err(StorageError::Inconsistent(defect));
    }
    let transaction = handle.begin_write().map_err(convert_error)?;
    replay_changes(&transaction, &payload)?;
    write_marker(&transaction, None)?;
    transaction.commit().map_err(convert_error)?;
    Ok(defect)
}

impl Database {
    /// Makes the next sync store `change`, which describes writes that are queued or have run.
    pub(crate) fn log_change(&self, change: &Change) {
        if let Some(log) = &mut self.syncs.borrow_mut().log {
            log.append_change(|payload| change.encode_into(payload));
        }
    }

    /// Returns the number of a sync that will make all queued writes and logged changes durable.
    pub(crate) fn request_sync(&self) -> SyncNumber {
        let mut syncs = self.syncs.borrow_mut();
        syncs.is_sync_requested = true;
        syncs.last_started + 1
    }

    /// Requests a checkpoint for which no sync needs to wait.
    pub(super) fn request_checkpoint(&self) {
        self.syncs.borrow_mut().is_checkpoint_requested = true;
    }

    pub(crate) fn is_synced(&self, sync_number: SyncNumber) -> bool {
        sync_number <= self.syncs.borrow().last_finished
    }

    /// Returns the next time at which [`Self::start_sync`] has work, without further writes.
    pub(crate) fn get_sync_deadline(&self) -> Option<BootTime> {
        self.syncs.borrow().confirmation_deadline
    }

    /// Starts a log with the ID from `generate_id` if `is_enabled`, and otherwise ends the present one.
    pub(crate) fn update_log(&mut self, is_enabled: bool, generate_id: impl FnOnce() -> u64) {
        let syncs = self.syncs.get_mut();
        if !is_enabled && !syncs.log.as_ref().is_some_and(WriteAheadLog::has_running_frame) {
            syncs.end_log();
        }
        if (is_enabled || syncs.should_truncate_log)
            && self.handle.get().is_some()
            && syncs.log.is_none()
            && syncs.checkpoint.is_none()
            && !syncs.is_file_unavailable
        {
            syncs.has_long_log = !syncs.should_truncate_log;
            let file = LogFile::new(std::mem::take(&mut syncs.should_truncate_log));
            let (log, frame) = WriteAheadLog::new(generate_id(), file);
            (syncs.log, syncs.new_frame) = (Some(log), Some(frame));
        }
    }

    /// Starts a sync that is due, unless one runs or `is_disk_full`, and a checkpoint that is due.
    pub(crate) fn start_sync(&mut self, now: BootTime, is_disk_full: bool) {
        let Some((_, backend)) = self.handle.get() else { return };
        let syncs = self.syncs.get_mut();
        let has_log = syncs.log.as_ref().is_some_and(WriteAheadLog::is_in_use);
        if syncs.confirmation_deadline.take_if(|deadline| *deadline <= now).is_some()
            && let Some(log) = syncs.log.as_mut().filter(|log| log.is_in_use())
        {
            syncs.new_frame = log.begin_confirmation();
        }
        if is_disk_full || syncs.has_running_sync() {
            return;
        }
        let max_page_count = if has_log { MAX_LOGGED_PAGE_COUNT } else { MAX_UNSYNCED_PAGE_COUNT };
        let is_checkpoint_due = syncs.checkpoint.is_none()
            && (syncs.is_checkpoint_requested
                || backend.count_queued_pages() >= max_page_count
                || syncs.log.as_ref().is_some_and(WriteAheadLog::is_checkpoint_due));
        if !syncs.is_sync_requested && !is_checkpoint_due {
            return;
        }
        if let Some(frame) = syncs.log.as_mut().and_then(WriteAheadLog::begin_frame) {
            syncs.begin_sync();
            syncs.new_frame = Some(frame);
            if is_checkpoint_due {
                self.begin_checkpoint(false);
            }
        } else if syncs.checkpoint.is_none() && self.jobs.get_mut().get_write_start().is_none() {
            self.begin_checkpoint(true);
        }
    }

    fn begin_checkpoint(&mut self, is_sync: bool) {
        let syncs = self.syncs.get_mut();
        // The first frame of a log must be durable before a checkpoint names it.
        let log = syncs.log.as_mut().filter(|log| log.is_in_use() || !log.has_running_frame());
        let marker = log.map(|log| log.begin_checkpoint(is_sync));
        if is_sync {
            syncs.begin_sync();
        }
        let commit = Some(self.jobs.get_mut().push_checkpoint(marker));
        (syncs.is_checkpoint_requested, syncs.is_file_unavailable) = (false, marker.is_some());
        syncs.has_long_log |= marker.is_some();
        syncs.checkpoint = Some(Checkpoint { commit, is_flushing: false, is_sync, marker });
    }

    /// Queues a checkpoint that ends the log, unless a sync or a checkpoint runs. Returns whether it did.
    pub(super) fn begin_final_checkpoint(&mut self) -> bool {
        let syncs = self.syncs.get_mut();
        let is_idle = syncs.checkpoint.is_none()
            && !syncs.log.as_ref().is_some_and(WriteAheadLog::has_running_frame);
        if is_idle {
            syncs.end_log();
            self.begin_checkpoint(true);
        }
        is_idle
    }

    pub(crate) fn get_log_file(&self) -> Option<LogFile> {
        self.syncs.borrow().log.as_ref().map(|log| log.file.clone())
    }

    /// Returns the frame to write. The caller reports the result before there is another.
    pub(crate) fn take_frame(&mut self) -> Option<Frame> {
        self.syncs.get_mut().new_frame.take()
    }

    pub(crate) fn finish_frame(&mut self, now: BootTime) {
        let syncs = self.syncs.get_mut();
        if syncs.has_running_frame() {
            syncs.finish_sync(now);
        }
        syncs.log.as_mut().expect("a log outlasts its frames").finish_frame();
    }

    /// Ends the log, for whose frame the disk had no space. A checkpoint completes that sync instead.
    pub(crate) fn abandon_frame(&mut self) {
        let syncs = self.syncs.get_mut();
        syncs.is_sync_requested |= syncs.last_finished < syncs.last_started;
        (syncs.log, syncs.is_file_unavailable) = (None, true);
    }

    /// Returns whether the backend has queued the writes of a checkpoint.
    pub(crate) fn needs_flush(&mut self) -> bool {
        let Some(checkpoint) = &mut self.syncs.get_mut().checkpoint else { return false };
        checkpoint.commit.take_if(|commit| commit.take_value().is_some());
        checkpoint.commit.is_none()
    }

    /// Returns whether a checkpoint runs for which no sync waits.
    pub(crate) fn has_background_checkpoint(&self) -> bool {
        let syncs = self.syncs.borrow();
        syncs.checkpoint.as_ref().is_some_and(|checkpoint| !checkpoint.is_sync)
            && (syncs.has_running_frame() || !syncs.is_sync_requested)
    }

    pub(crate) fn begin_flush(&mut self) {
        let is_committed = self.needs_flush();
        self.syncs.get_mut().checkpoint.iter_mut().for_each(|it| it.is_flushing = is_committed);
    }

    /// Records the success of a flush that started after the latest [`Self::begin_flush`].
    pub(crate) fn finish_flush(&mut self, now: BootTime) {
        let syncs = self.syncs.get_mut();
        let Some(checkpoint) = syncs.checkpoint.take_if(|it| it.is_flushing) else { return };
        if checkpoint.is_sync {
            syncs.finish_sync(now);
        }
        if let Some((log, marker)) = syncs.log.as_mut().zip(checkpoint.marker) {
            log.finish_checkpoint(marker);
        }
    }
}
