//! Reads the whole database file at a limited rate, to find pages that have changed on the disk.

use std::io;
use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::admin::IndexCondition;

use crate::IndexOutput;
use crate::context::Host;
use crate::disk_job::ScrubResult;

/// The delay between steps, which gives at most 16 MB/s.
const STEP_INTERVAL: Duration = Duration::from_millis(16);
/// The longest interval between passes. An index is small, and a corrupt one is a failed voter.
const MAX_PERIOD: Duration = Duration::from_secs(24 * 3600);

/// The position and the timer of the scrub.
#[derive(Debug, Default)]
pub(crate) struct Scrub {
    /// The time of the next step, once the database is open.
    pub(crate) deadline: Option<BootTime>,
    offset: u64,
    /// Whether the pass has started a step. An unfinished step may be one of an earlier pass.
    has_started: bool,
    /// Whether the pass ends with [`IndexOutput::ScrubFinished`].
    is_requested: bool,
}

impl Scrub {
    /// Starts a pass from the beginning, whose result is reported.
    pub(crate) fn request_pass(&mut self, now: BootTime) {
        *self = Self { deadline: Some(now), is_requested: true, ..Self::default() };
    }

    /// Ends the pass, if one is running, with the result `condition`.
    pub(crate) fn finish_pass(&mut self, host: &mut Host, condition: IndexCondition) {
        if std::mem::take(self).is_requested {
            host.outputs.push_back(IndexOutput::ScrubFinished(condition));
        }
    }

    /// Returns the offset of the step that is due, and schedules the next pass if none is running.
    /// The caller has no unfinished job.
    pub(crate) fn start_step(&mut self, host: &mut Host) -> Option<u64> {
        if host.database.get_backend().is_none() {
            if self.deadline.is_some() {
                let exists = host.database.storage.exists();
                let condition =
                    if exists { IndexCondition::Failed } else { IndexCondition::Absent };
                self.finish_pass(host, condition);
            }
            return None;
        }
        let next_pass = host.now + host.config.scrub_period.min(MAX_PERIOD);
        let is_due = *self.deadline.get_or_insert(next_pass) <= host.now;
        self.has_started |= is_due;
        is_due.then_some(self.offset)
    }

    /// Handles the result of a step. After an error, the caller finishes the pass.
    pub(crate) fn finish_step(&mut self, host: &mut Host, result: ScrubResult) -> io::Result<()> {
        match result? {
            _ if !self.has_started => {}
            Some(offset) => (self.offset, self.deadline) = (offset, Some(host.now + STEP_INTERVAL)),
            None => self.finish_pass(host, IndexCondition::Intact),
        }
        Ok(())
    }
}
