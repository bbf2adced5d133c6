//! The rate at which a sequential run of this process gets its bytes when it waits for them, and the
//! time that a stream waits for its first ones.

use std::time::Duration;

use parking_lot::Mutex;

/// 10 Gbit/s. Bytes that were fetched ahead arrive faster than any further ones would.
pub(super) const MAX_RATE: u64 = 1_250_000_000;
/// The rate is an average over about this many bytes. A shorter one would follow the wait for one late
/// block, while the link carries later ones.
const AVERAGE_BYTES: f64 = (512 << 20) as f64;
/// The rate counts as [`MAX_RATE`] until the runs have waited this long, which spans several reads of a disk.
const MIN_WAIT_SECONDS: f64 = 1.0;
/// The bounds on the wait for the first bytes: an idle disk's seek, and the start of an outage.
const MIN_SEEK_TIME: Duration = Duration::from_millis(15);
const MAX_SEEK_TIME: Duration = Duration::from_millis(500);

pub(super) static STREAM_RATE: Mutex<StreamRate> = Mutex::new(StreamRate::new());

pub(super) struct StreamRate {
    seek_time: Duration,
    /// Sums that decay with [`AVERAGE_BYTES`].
    byte_count: f64,
    wait_seconds: f64,
    /// Whether those have ever sufficed for a rate.
    is_known: bool,
}

impl StreamRate {
    const fn new() -> Self {
        Self { seek_time: MIN_SEEK_TIME, byte_count: 0.0, wait_seconds: 0.0, is_known: false }
    }

    /// Returns the bytes per second of the recent runs.
    pub fn get_rate(&self) -> u64 {
        if self.is_known {
            ((self.byte_count / self.wait_seconds) as u64).min(MAX_RATE)
        } else {
            MAX_RATE
        }
    }

    /// Returns the average of the last few waits for the first bytes of a stream.
    pub fn get_seek_time(&self) -> Duration {
        self.seek_time
    }

    pub fn record_seek(&mut self, wait_time: Duration) {
        self.seek_time = (self.seek_time * 3 + wait_time.clamp(MIN_SEEK_TIME, MAX_SEEK_TIME)) / 4;
    }

    pub fn record_batch(&mut self, byte_count: u64, wait_time: Duration) {
        let decay = (-(byte_count as f64) / AVERAGE_BYTES).exp();
        self.byte_count = self.byte_count * decay + byte_count as f64;
        self.wait_seconds = self.wait_seconds * decay + wait_time.as_secs_f64();
        self.is_known |=
            self.wait_seconds >= MIN_WAIT_SECONDS || self.byte_count >= AVERAGE_BYTES / 4.0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seek_time_follows_busy_disks_and_recovers_after_hits() {
        let mut stream_rate = StreamRate::new();
        (0..20).for_each(|_| stream_rate.record_seek(Duration::from_millis(200)));
        stream_rate.record_batch(128 << 20, Duration::from_secs(1));
        assert_eq!(stream_rate.get_seek_time().as_millis(), 199);
        (0..20).for_each(|_| stream_rate.record_seek(Duration::ZERO));
        assert_eq!(stream_rate.get_seek_time().as_millis(), 15);
    }

    #[test]
    fn rate_follows_a_slow_link_and_recovers_after_hits() {
        let mut stream_rate = StreamRate::new();
        (0..11).for_each(|_| stream_rate.record_batch(1 << 20, Duration::from_millis(100)));
        assert!(stream_rate.get_rate().abs_diff(10 << 20) <= 1);
        let mut record_hits = |hit_mib| {
            (0..hit_mib).for_each(|_| stream_rate.record_batch(1 << 20, Duration::ZERO));
            stream_rate.get_rate()
        };
        // A short run of hits must not make a scan stream long gaps through the slow link.
        assert_eq!(record_hits(128) >> 20, 143);
        assert_eq!(record_hits(520), MAX_RATE);
    }

    /// A known issue: a scan streams its gaps through the slow link meanwhile.
    #[test]
    #[should_panic(expected = "still that of the hits")]
    fn rate_follows_a_slow_link_within_2_seconds_after_hits() {
        let mut stream_rate = StreamRate::new();
        (0..2048).for_each(|_| stream_rate.record_batch(1 << 20, Duration::ZERO));
        (0..20).for_each(|_| stream_rate.record_batch(1 << 20, Duration::from_millis(100)));
        let rate = stream_rate.get_rate();
        assert!(rate <= 20 << 20, "the rate of {rate} B/s is still that of the hits");
    }

    #[test]
    fn one_late_block_does_not_hide_the_rate_of_the_link() {
        let mut stream_rate = StreamRate::new();
        (0..512).for_each(|_| stream_rate.record_batch(1 << 20, Duration::from_millis(20)));
        stream_rate.record_batch(1 << 20, Duration::from_secs(2));
        assert_eq!(stream_rate.get_rate() >> 20, 38);
    }
}
