//! The silence after which a hop is bypassed.
//!
//! A holder that is bypassed although it is live still stores and forwards the chunk, so the chunk
//! gets surplus copies, which add to the load that delayed the holder.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::BootTime;

/// The timeout grows from the start of this range to twice the longest recent silence that a holder
/// ended. The start exceeds TCP's minimum retransmission timeout and one backoff.
pub(crate) const STALL_TIMEOUT: Range<Duration> =
    Duration::from_millis(700)..Duration::from_secs(3);
/// How long a silence affects the timeout.
const SILENCE_RETENTION: Duration = Duration::from_secs(30);

/// The timeout of all hops of one process, because a lack of CPU time delays every one of them.
#[derive(Debug, Default)]
pub(crate) struct StallTimeout {
    longest_silence: Duration,
    recorded_at: BootTime,
}

impl StallTimeout {
    pub(crate) fn get_timeout(&self, now: BootTime) -> Duration {
        let is_recent = now - self.recorded_at < SILENCE_RETENTION;
        let timeout = if is_recent { 2 * self.longest_silence } else { Duration::ZERO };
        timeout.clamp(STALL_TIMEOUT.start, STALL_TIMEOUT.end)
    }

    /// Records that a holder which owed a reply has sent one after `silence`.
    pub(crate) fn record_silence(&mut self, now: BootTime, silence: Duration) {
        if 2 * silence >= self.get_timeout(now) {
            (self.longest_silence, self.recorded_at) = (silence, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_follows_the_longest_recent_silence_within_its_range() {
        let (mut timeout, now) = (StallTimeout::default(), BootTime::ZERO);
        for (silence_ms, expected_ms) in [(100, 700), (900, 1800), (100, 1800), (3900, 3000)] {
            timeout.record_silence(now, Duration::from_millis(silence_ms));
            assert_eq!(timeout.get_timeout(now), Duration::from_millis(expected_ms));
        }
        assert_eq!(timeout.get_timeout(now + SILENCE_RETENTION), STALL_TIMEOUT.start);
    }
}
