//! The rate at which a sequential run of this process gets its bytes when it waits for them, and the
//! time that a stream waits for its first ones.

use std::time::Duration;

use parking_lot::Mutex;

/// 10 Gbit/s. Bytes that were fetched ahead arrive faster than any further ones would.
pub(super) const MAX_RATE: u64 = 1_250_000_000;
/// A sample ends at either of these, so that it spans several reads of a disk.
const SAMPLE_BYTES: u64 = 128 << 20;
const SAMPLE_TIME: Duration = Duration::from_secs(1);
/// The bounds on the wait for the first bytes: an idle disk's seek, and the start of an outage.
const MIN_SEEK_TIME: Duration = Duration::from_millis(15);
const MAX_SEEK_TIME: Duration = Duration::from_millis(500);

pub(super) static STREAM_RATE: Mutex<StreamRate> = Mutex::new(StreamRate::new());

pub(super) struct StreamRate {
    rate: u64,
    seek_time: Duration,
    /// The unfinished sample.
    byte_count: u64,
    wait_time: Duration,
}

impl StreamRate {
    const fn new() -> Self {
        Self { rate: MAX_RATE, seek_time: MIN_SEEK_TIME, byte_count: 0, wait_time: Duration::ZERO }
    }

    /// Returns the bytes per second of the last sample.
    pub fn get_rate(&self) -> u64 {
        self.rate
    }

    /// Returns the average of the last few waits for the first bytes of a stream.
    pub fn get_seek_time(&self) -> Duration {
        self.seek_time
    }

    pub fn record_seek(&mut self, wait_time: Duration) {
        self.seek_time = (self.seek_time * 3 + wait_time.clamp(MIN_SEEK_TIME, MAX_SEEK_TIME)) / 4;
    }

    pub fn record_batch(&mut self, byte_count: u64, wait_time: Duration) {
        self.byte_count += byte_count;
        self.wait_time += wait_time;
        if self.byte_count >= SAMPLE_BYTES || self.wait_time >= SAMPLE_TIME {
            let rate = (self.byte_count as f64 / self.wait_time.as_secs_f64()) as u64;
            *self = Self { rate: rate.min(MAX_RATE), seek_time: self.seek_time, ..Self::new() };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seek_time_follows_busy_disks_and_recovers_after_hits() {
        let mut stream_rate = StreamRate::new();
        (0..20).for_each(|_| stream_rate.record_seek(Duration::from_millis(200)));
        stream_rate.record_batch(SAMPLE_BYTES, SAMPLE_TIME);
        assert_eq!(stream_rate.get_seek_time().as_millis(), 199);
        (0..20).for_each(|_| stream_rate.record_seek(Duration::ZERO));
        assert_eq!(stream_rate.get_seek_time().as_millis(), 15);
    }

    #[test]
    fn rate_follows_a_slow_link_and_recovers_after_hits() {
        let mut stream_rate = StreamRate::new();
        (0..10).for_each(|_| stream_rate.record_batch(1 << 20, Duration::from_millis(100)));
        assert_eq!(stream_rate.get_rate(), 10 << 20);
        (0..128).for_each(|_| stream_rate.record_batch(1 << 20, Duration::ZERO));
        assert_eq!(stream_rate.get_rate(), MAX_RATE);
    }
}
