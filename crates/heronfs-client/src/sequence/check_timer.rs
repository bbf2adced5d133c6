//! When a confirmation of copies fails, and when the client's uploads must leave the link to it.

use std::time::Duration;

use heronfs_proto::BootTime;

/// A result that takes this long is late.
const LATE_DURATION: Duration = Duration::from_secs(1);
/// The link counts as congested after this long without a prompt result, and for this long after a
/// late probe.
const CONGESTION_WINDOW: Duration = Duration::from_secs(2);
/// A pause ends once the link has been idle for one part in this many of the timeout, so the paused
/// uploads do not time out.
const IDLE_TIMEOUT_DIVISOR: u32 = 3;

#[derive(Clone, Copy, Debug)]
enum UploadPause {
    Permitted,
    /// With the last time at which the link was congested.
    Active(BootTime),
    /// The pause did not suffice. Only further progress permits another one.
    Ended,
}

/// The deadlines of a [`super::CopyCheck`]. Progress restarts them.
#[derive(Debug)]
pub(super) struct CheckTimer {
    timeout: Duration,
    /// Replaces `timeout` while neither a live holder nor the link is slow, so that copies are missing.
    shortage_timeout: Option<Duration>,
    progress_at: BootTime,
    prompt_result_at: BootTime,
    late_probe_at: Option<BootTime>,
    /// The last time at which a live holder had not finished a check, or finished one late.
    slow_holder_at: Option<BootTime>,
    pause: UploadPause,
    /// The start of the pause, or the last progress of an upload since.
    link_progress_at: BootTime,
}

impl CheckTimer {
    pub fn new(now: BootTime, timeout: Duration) -> Self {
        Self {
            timeout,
            shortage_timeout: None,
            progress_at: now,
            prompt_result_at: now,
            late_probe_at: None,
            slow_holder_at: None,
            pause: UploadPause::Permitted,
            link_progress_at: now,
        }
    }

    pub fn set_shortage_timeout(&mut self, timeout: Duration) {
        self.shortage_timeout = Some(timeout);
    }

    pub fn record_progress(&mut self, time: BootTime) {
        if time > self.progress_at && matches!(self.pause, UploadPause::Ended) {
            self.pause = UploadPause::Permitted;
        }
        self.progress_at = self.progress_at.max(time);
    }

    /// Records the end of a direct call that began at `started_at`.
    pub fn record_result(&mut self, now: BootTime, started_at: BootTime, is_reply: bool) {
        if now - started_at < LATE_DURATION {
            self.prompt_result_at = now;
        } else if is_reply {
            self.slow_holder_at = Some(now);
        }
    }

    /// Records the reply to a probe, which needs no disk. A late one has waited for a link or a CPU.
    pub fn record_probe_reply(&mut self, now: BootTime, started_at: BootTime, is_checking: bool) {
        self.record_result(now, started_at, true);
        if now - started_at >= LATE_DURATION {
            self.late_probe_at = Some(now);
        }
        if is_checking {
            self.slow_holder_at = Some(now);
        }
    }

    /// Records that a holder received bytes of an upload at `time`. During a pause, that drains the queue.
    pub fn record_link_progress(&mut self, time: BootTime) {
        if self.is_pause_active() {
            self.link_progress_at = self.link_progress_at.max(time);
            self.progress_at = self.progress_at.max(time);
        }
    }

    /// Starts or ends the pause of the client's uploads.
    pub fn update_pause(&mut self, now: BootTime) {
        let is_congested = self.is_link_congested(now);
        self.pause = match self.pause {
            UploadPause::Permitted if is_congested => {
                self.link_progress_at = now;
                UploadPause::Active(now)
            }
            UploadPause::Active(congested_at) => {
                let congested_at = if is_congested { now } else { congested_at };
                let is_idle = now - self.link_progress_at >= self.timeout / IDLE_TIMEOUT_DIVISOR;
                match is_idle || now - congested_at >= CONGESTION_WINDOW {
                    true => UploadPause::Ended,
                    false => UploadPause::Active(congested_at),
                }
            }
            pause => pause,
        };
    }

    pub fn is_pause_active(&self) -> bool {
        matches!(self.pause, UploadPause::Active(_))
    }

    fn is_link_congested(&self, now: BootTime) -> bool {
        now - self.prompt_result_at >= CONGESTION_WINDOW
            || self.late_probe_at.is_some_and(|time| now - time < CONGESTION_WINDOW)
    }

    pub fn has_slow_holder(&self, now: BootTime) -> bool {
        self.slow_holder_at.is_some_and(|time| now - time < CONGESTION_WINDOW)
    }

    pub fn get_deadline(&self) -> BootTime {
        self.progress_at + self.timeout
    }

    pub fn is_expired(&self, now: BootTime) -> bool {
        let waited_at = self.slow_holder_at.unwrap_or(self.progress_at).max(self.progress_at);
        let is_shortage = self.shortage_timeout.is_some_and(|timeout| now - waited_at >= timeout);
        now >= self.get_deadline() || is_shortage && !self.is_link_congested(now)
    }
}
