//! Sans-IO detection of other traffic that competes with the uploads that a holder receives.

use std::time::Duration;

use heronfs_proto::BootTime;

/// The minimum duration of a sample.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(150);
/// A longer sample includes time without an upload, and does not count.
const MAX_SAMPLE_DURATION: Duration = Duration::from_secs(1);
/// The consecutive samples that must show contention. One is not enough: after a packet loss or a
/// scheduling delay, the interface counts upload bytes before the peer reads them.
const MIN_SAMPLE_COUNT: u32 = 2;
/// Uploads below this share of the received bytes are contended. Alone they have about 93%.
const MAX_UPLOAD_SHARE: f64 = 0.7;
/// A link that receives less than this share of its capacity is not contended.
const MIN_LINK_SHARE: f64 = 0.5;

/// Compares the upload bytes of a peer with the receive counter of its interface.
#[derive(Debug, Default)]
pub(crate) struct ContentionMeter {
    /// The time and the counter at the start of the current sample.
    sample_start: Option<(BootTime, u64)>,
    upload_bytes: usize,
    contended_sample_count: u32,
}

impl ContentionMeter {
    /// Records `byte_count` upload bytes, and returns whether the link is contended. `capacity` is
    /// in bytes per second. `read_counter` is called at most once in [`SAMPLE_INTERVAL`].
    pub(crate) fn record_upload(
        &mut self,
        now: BootTime,
        byte_count: usize,
        capacity: f64,
        read_counter: impl FnOnce() -> Option<u64>,
    ) -> bool {
        self.upload_bytes = self.upload_bytes.saturating_add(byte_count);
        if self.sample_start.is_none_or(|(time, _)| now - time >= SAMPLE_INTERVAL) {
            let Some(counter) = read_counter() else { return false };
            let upload_bytes = std::mem::take(&mut self.upload_bytes) as f64;
            let is_contended =
                self.sample_start.replace((now, counter)).is_some_and(|(time, last_counter)| {
                    let total_bytes = counter.saturating_sub(last_counter) as f64;
                    now - time < MAX_SAMPLE_DURATION
                        && total_bytes > MIN_LINK_SHARE * capacity * (now - time).as_secs_f64()
                        && upload_bytes < MAX_UPLOAD_SHARE * total_bytes
                });
            self.contended_sample_count =
                if is_contended { self.contended_sample_count.saturating_add(1) } else { 0 };
        }
        self.contended_sample_count >= MIN_SAMPLE_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether any of `samples` is contended. Each has the upload bytes and the total
    /// bytes, on a link that can receive 100 bytes in one sample.
    fn detect_contention(samples: &[(usize, u64)]) -> bool {
        let (mut meter, mut now, mut counter) = (ContentionMeter::default(), BootTime::ZERO, 0);
        let capacity = 100.0 / SAMPLE_INTERVAL.as_secs_f64();
        samples.iter().any(|(upload_bytes, total_bytes)| {
            now += SAMPLE_INTERVAL;
            counter += total_bytes;
            meter.record_upload(now, *upload_bytes, capacity, || Some(counter))
        })
    }

    #[test]
    fn sustained_other_traffic_on_a_full_link_is_contention() {
        assert!(detect_contention(&[(50, 100); 3]));
    }

    #[test]
    fn uploads_alone_a_mostly_idle_link_and_late_counters_are_not_contention() {
        assert!(!detect_contention(&[(93, 100); 10]));
        assert!(!detect_contention(&[(10, 40); 10]));
        assert!(!detect_contention(&[(93, 100), (20, 100), (166, 100), (20, 100)]));
        assert!(!detect_contention(&[(93, 0), (93, 300), (93, 0), (93, 0), (93, 300)]));
    }
}
