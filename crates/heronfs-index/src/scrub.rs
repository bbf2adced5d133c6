//! Reads the whole database file at a limited rate, to find pages that have changed on the disk.

use std::io;
use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::admin::IndexCondition;

use crate::IndexOutput;
use crate::context::Host;

/// One step blocks the groups while it reads this many bytes.
const STEP_BYTES: u64 = 256 << 10;
/// The interval between steps, which gives 16 MB/s.
const STEP_INTERVAL: Duration = Duration::from_millis(16);
/// The longest interval between passes. An index is small, and a corrupt one is a failed voter.
const MAX_PERIOD: Duration = Duration::from_secs(24 * 3600);

/// The position and the timer of the scrub.
#[derive(Debug, Default)]
pub(crate) struct Scrub {
    /// The time of the next step, once the database is open.
    pub(crate) deadline: Option<BootTime>,
    offset: u64,
    /// Whether the pass ends with [`IndexOutput::ScrubFinished`].
    is_requested: bool,
}

impl Scrub {
    /// Starts a pass from the beginning, whose result is reported.
    pub(crate) fn request_pass(&mut self, now: BootTime) {
        *self = Self { deadline: Some(now), offset: 0, is_requested: true };
    }

    /// Ends the pass, if one is running, with the result `condition`.
    pub(crate) fn finish_pass(&mut self, host: &mut Host, condition: IndexCondition) {
        if std::mem::take(self).is_requested {
            host.outputs.push_back(IndexOutput::ScrubFinished(condition));
        }
    }

    /// Runs a step if one is due. After an error, the caller finishes the pass.
    pub(crate) fn advance(&mut self, host: &mut Host) -> io::Result<()> {
        if self.deadline.is_some_and(|deadline| deadline <= host.now) {
            let backend = host.database.get_backend();
            match backend.map(|it| it.verify_bytes(self.offset, STEP_BYTES)).transpose()? {
                Some(Some(offset)) => {
                    (self.offset, self.deadline) = (offset, Some(host.now + STEP_INTERVAL));
                }
                Some(None) => self.finish_pass(host, IndexCondition::Intact),
                None if host.database.storage.exists() => {
                    self.finish_pass(host, IndexCondition::Failed);
                }
                None => self.finish_pass(host, IndexCondition::Absent),
            }
        }
        Ok(())
    }

    /// Sets the deadline of the next pass, if the database is open and none is set.
    pub(crate) fn schedule_pass(&mut self, host: &Host) {
        if host.database.get_backend().is_some() {
            self.deadline.get_or_insert(host.now + host.config.scrub_period.min(MAX_PERIOD));
        }
    }
}
