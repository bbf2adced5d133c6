//! The rate at which a sequential run of this process gets its bytes when it waits for them.

use std::time::Duration;

use parking_lot::Mutex;

/// 10 Gbit/s. Bytes that were fetched ahead arrive faster than any further ones would.
pub(super) const MAX_RATE: u64 = 1_250_000_000;
/// A sample ends at either of these, so that it spans several reads of a disk.
const SAMPLE_BYTES: u64 = 128 << 20;
const SAMPLE_TIME: Duration = Duration::from_secs(1);

pub(super) static STREAM_RATE: Mutex<StreamRate> = Mutex::new(StreamRate::new());

pub(super) struct StreamRate {
    rate: u64,
    /// The unfinished sample.
    byte_count: u64,
    wait_time: Duration,
}

impl StreamRate {
    const fn new() -> Self {
        Self { rate: MAX_RATE, byte_count: 0, wait_time: Duration::ZERO }
    }

    /// Returns the bytes per second of the last sample.
    pub fn get_rate(&self) -> u64 {
        self.rate
    }

    pub fn record_batch(&mut self, byte_count: u64, wait_time: Duration) {
        self.byte_count += byte_count;
        self.wait_time += wait_time;
        if self.byte_count >= SAMPLE_BYTES || self.wait_time >= SAMPLE_TIME {
            let rate = (self.byte_count as f64 / self.wait_time.as_secs_f64()) as u64;
            *self = Self { rate: rate.min(MAX_RATE), ..Self::new() };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_follows_a_slow_link_and_recovers_after_hits() {
        let mut stream_rate = StreamRate::new();
        (0..10).for_each(|_| stream_rate.record_batch(1 << 20, Duration::from_millis(100)));
        assert_eq!(stream_rate.get_rate(), 10 << 20);
        (0..128).for_each(|_| stream_rate.record_batch(1 << 20, Duration::ZERO));
        assert_eq!(stream_rate.get_rate(), MAX_RATE);
    }
}
