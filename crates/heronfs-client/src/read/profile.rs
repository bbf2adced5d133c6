//! Where the time of a long read went, as its consumer saw it.

use std::time::Duration;

use heronfs_exchange::{READ_LOG_TARGET, Scheduler};
use heronfs_proto::path::RemotePath;
use heronfs_proto::{BLOCK_BYTES, BootTime};
use tracing::Level;

/// Logs one line when it is dropped. The process that fetches the blocks logs another.
pub(super) struct StreamProfile {
    /// `None` unless the line is enabled.
    path: Option<String>,
    started_at: BootTime,
    open_time: Duration,
    first_byte_at: Option<BootTime>,
    wait_time: Duration,
    max_wait_time: Duration,
    byte_count: u64,
}

impl StreamProfile {
    pub fn new(path: &RemotePath) -> Self {
        let is_enabled = tracing::enabled!(target: READ_LOG_TARGET, Level::DEBUG);
        Self {
            path: is_enabled.then(|| path.to_string()),
            started_at: BootTime::now(),
            open_time: Duration::ZERO,
            first_byte_at: None,
            wait_time: Duration::ZERO,
            max_wait_time: Duration::ZERO,
            byte_count: 0,
        }
    }

    pub fn record_open(&mut self, requested_at: BootTime) {
        (self.started_at, self.open_time) = (requested_at, BootTime::now() - requested_at);
    }

    /// Records that the consumer has waited since `started_at`, and got `byte_count` bytes.
    pub fn record_wait(&mut self, started_at: BootTime, byte_count: u64) {
        let (now, is_first) = (BootTime::now(), self.byte_count == 0 && byte_count > 0);
        self.first_byte_at = self.first_byte_at.or(is_first.then_some(now));
        self.wait_time += now - started_at;
        self.max_wait_time = self.max_wait_time.max(now - started_at);
        self.byte_count += byte_count;
    }
}

impl Drop for StreamProfile {
    fn drop(&mut self) {
        let is_long = Scheduler::is_long_stream(self.byte_count / BLOCK_BYTES as u64);
        let Some(path) = self.path.as_ref().filter(|_| is_long) else { return };
        let to_millis = |duration: Duration| duration.as_millis() as u64;
        let total_time = BootTime::now() - self.started_at;
        tracing::debug!(
            target: READ_LOG_TARGET,
            path,
            bytes = self.byte_count,
            total_ms = to_millis(total_time),
            open_ms = to_millis(self.open_time),
            wait_ms = to_millis(self.wait_time),
            consumer_ms = to_millis(total_time.saturating_sub(self.open_time + self.wait_time)),
            first_byte_ms = self.first_byte_at.map(|time| to_millis(time - self.started_at)),
            max_wait_ms = to_millis(self.max_wait_time),
            "a read has ended"
        );
    }
}
