//! Decides when a sync is a frame of the write-ahead log, and when a checkpoint is due. It does no I/O.

use std::time::Duration;

use crate::backend::{Frame, LOG_BYTES, LOG_PAGE_COUNT, LogFile, LogMarker, count_frame_pages};

/// A checkpoint starts once the log has this many pages. The remainder takes the frames meanwhile.
const CHECKPOINT_PAGE_COUNT: u64 = LOG_PAGE_COUNT * 3 / 4;
/// The same for the size of its changes, which bounds the disk space that a checkpoint needs.
const CHECKPOINT_PAYLOAD_BYTES: usize = 1 << 20;
/// The same for the duration of the write jobs, which bounds the replay after a crash.
const CHECKPOINT_WORK_DURATION: Duration = Duration::from_secs(2);

/// One log. A peer starts another whenever it opens or compacts its database.
#[derive(Debug)]
pub(super) struct WriteAheadLog {
    pub(super) file: LogFile,
    log_id: u64,
    /// See [`LogMarker::base_number`]. It is 0 until a checkpoint names this log.
    base_number: u64,
    /// The first page that the last durable checkpoint needs.
    retained_start: u64,
    durable_end: u64,
    /// The position after the last frame that has started.
    end: u64,
    has_running_confirmation: bool,
    /// The changes since that frame, or `None` if one of them is not in this form.
    changes: Option<Vec<u8>>,
    /// The value of `end` at the last checkpoint, and the amounts since.
    checkpoint_position: u64,
    payload_bytes: usize,
    pub(super) work_duration: Duration,
}

impl WriteAheadLog {
    /// Returns a log and its first frame, which is empty. No durable checkpoint may name another log.
    pub(super) fn new(log_id: u64, file: LogFile) -> (Self, Frame) {
        let log = Self {
            file,
            log_id,
            base_number: 0,
            retained_start: 0,
            durable_end: 0,
            end: 1,
            has_running_confirmation: false,
            changes: None,
            checkpoint_position: 0,
            payload_bytes: 0,
            work_duration: Duration::ZERO,
        };
        (log, Frame { log_id, ..Frame::default() })
    }

    /// Returns whether a checkpoint has named this log.
    pub(super) fn is_in_use(&self) -> bool {
        self.base_number > 0
    }

    pub(super) fn has_running_frame(&self) -> bool {
        self.durable_end < self.end || self.has_running_confirmation
    }

    /// Calls `encode` with the payload of the next frame, unless the next sync is a checkpoint.
    pub(super) fn append_change(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        self.changes.as_mut().map(encode);
        self.changes.take_if(|changes| changes.len() as u64 > LOG_BYTES);
    }

    /// Makes the next sync a checkpoint.
    pub(super) fn require_checkpoint(&mut self) {
        self.changes = None;
    }

    pub(super) fn is_checkpoint_due(&self) -> bool {
        self.is_in_use()
            && (self.end - self.checkpoint_position >= CHECKPOINT_PAGE_COUNT
                || self.payload_bytes >= CHECKPOINT_PAYLOAD_BYTES
                || self.work_duration >= CHECKPOINT_WORK_DURATION)
    }

    /// Returns the next frame, or `None` if the sync must be a checkpoint. No frame may be running.
    pub(super) fn begin_frame(&mut self) -> Option<Frame> {
        let Self { log_id, base_number, end: start, .. } = *self;
        let changes = self.changes.as_mut()?;
        let end = start + count_frame_pages(changes.len());
        (end <= self.retained_start + LOG_PAGE_COUNT).then(|| {
            (self.end, self.payload_bytes) = (end, self.payload_bytes + changes.len());
            Frame {
                log_id,
                base_number,
                start,
                payload: std::mem::take(changes),
                is_confirmation: false,
            }
        })
    }

    /// Returns a confirmation, unless the ring is full. No frame may be running.
    pub(super) fn begin_confirmation(&mut self) -> Option<Frame> {
        let Self { log_id, base_number, end: start, .. } = *self;
        self.has_running_confirmation = start < self.retained_start + LOG_PAGE_COUNT;
        let frame =
            Frame { log_id, base_number, start, payload: Vec::new(), is_confirmation: true };
        self.has_running_confirmation.then_some(frame)
    }

    pub(super) fn finish_frame(&mut self) {
        (self.durable_end, self.has_running_confirmation) = (self.end, false);
    }

    /// Returns the marker for a checkpoint of all changes so far. Unless `is_sync`, they are all in frames.
    pub(super) fn begin_checkpoint(&mut self, is_sync: bool) -> LogMarker {
        self.base_number += u64::from(is_sync);
        (self.changes, self.checkpoint_position, self.payload_bytes) =
            (Some(Vec::new()), self.end, 0);
        let Self { log_id, base_number, end: start, durable_end, .. } = *self;
        LogMarker { log_id, base_number, start, durable_end }
    }

    /// Releases the pages that the durable checkpoint with `marker` includes. The last one proves the
    /// age of the log.
    pub(super) fn finish_checkpoint(&mut self, marker: LogMarker) {
        (self.retained_start, self.work_duration) = (marker.durable_end - 1, Duration::ZERO);
    }
}
