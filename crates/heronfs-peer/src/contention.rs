//! Sans-IO detection of other traffic that competes with the uploads through a holder.

use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::transfer::{Contention, WriterId};
use heronfs_transfer::BlockTraffic;

use crate::repair_rate::Direction;

/// The minimum duration of a sample.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(150);
/// A longer sample includes a pause of this process, and does not count.
const MAX_SAMPLE_DURATION: Duration = Duration::from_secs(1);
/// Without an upload, a sample ends after this long, so that an upload is told at its first block.
const IDLE_SAMPLE_INTERVAL: Duration = Duration::from_millis(300);
/// The cache's download is over when it has received no block for this long.
const LOCAL_READ_LIFETIME: Duration = Duration::from_millis(500);

/// The consecutive samples that must show contention. One is not enough: after a packet loss or a
/// scheduling delay, the interface counts upload bytes before the peer reads them.
const MIN_SAMPLE_COUNT: u32 = 2;
/// Uploads below this share of a direction's bytes are contended. Alone they have about 93%.
const MAX_UPLOAD_SHARE: f64 = 0.7;
/// A direction that carries less than this share of its capacity is not contended.
const MIN_LINK_SHARE: f64 = 0.5;

/// The first writer makes later ones leave if it has at least this share of the received bytes.
/// Below it, so many writers collide that other holders are unlikely to be idle.
const MIN_FIRST_WRITER_SHARE: f64 = 0.2;

/// Compares the upload bytes of a peer with the counters of its interface.
#[derive(Debug, Default)]
pub(crate) struct ContentionMeter {
    sample: Option<Sample>,
    /// The consecutive samples in which the host received other traffic, in which it sent other
    /// traffic, in which it did so while it forwarded, and in which the first writer left no room for a
    /// later one.
    sample_counts: [u32; 4],
    local_read_until: BootTime,
}

#[derive(Debug, Default)]
struct Sample {
    start: BootTime,
    /// The interface's counters at `start`, by direction.
    counters: [u64; 2],
    upload_bytes: [usize; 2],
    /// The writer that has used the link for the longest time, and its received bytes.
    first_writer_id: Option<WriterId>,
    first_writer_bytes: usize,
}

impl Sample {
    /// Returns `byte_count` as a share of the traffic in `direction`, if that is over half full.
    fn get_share(
        &self,
        direction: Direction,
        byte_count: usize,
        next: &Self,
        capacity: f64,
    ) -> Option<f64> {
        let (index, duration) = (direction as usize, next.start - self.start);
        let total_bytes = next.counters[index].saturating_sub(self.counters[index]) as f64;
        let is_full = total_bytes > MIN_LINK_SHARE * capacity * duration.as_secs_f64();
        (is_full && duration < MAX_SAMPLE_DURATION).then(|| byte_count as f64 / total_bytes)
    }
}

impl ContentionMeter {
    /// Records `traffic`, and returns the reason if its writer should use another holder. `capacity`
    /// is in bytes per second. `read_counters` is called at most once in [`SAMPLE_INTERVAL`].
    pub(crate) fn record_upload(
        &mut self,
        now: BootTime,
        traffic: BlockTraffic,
        capacity: f64,
        read_counters: impl FnOnce() -> Option<[u64; 2]>,
    ) -> Option<Contention> {
        if let Some(sample) = &mut self.sample {
            sample.upload_bytes[Direction::Receive as usize] += traffic.received_bytes;
            sample.upload_bytes[Direction::Send as usize] += traffic.forwarded_bytes;
            if *sample.first_writer_id.get_or_insert(traffic.writer_id) == traffic.writer_id {
                sample.first_writer_bytes += traffic.received_bytes;
            }
        }
        if self.is_sample_due(now, SAMPLE_INTERVAL) {
            self.start_sample(now, read_counters()?, capacity, Some(traffic.writer_id));
        }
        let first_writer_id = self.sample.as_ref()?.first_writer_id;
        let is_later_writer = first_writer_id.is_some_and(|id| id != traffic.writer_id);
        let [.., is_forwarding_delayed, is_occupied] =
            self.sample_counts.map(|count| count >= MIN_SAMPLE_COUNT);
        if self.get_other_traffic(now) == Some(Contention::Download) {
            return Some(Contention::Download);
        }
        (is_forwarding_delayed || (is_occupied && is_later_writer)).then_some(Contention::Upload)
    }

    /// Returns the traffic other than uploads that a further one would compete with.
    pub(crate) fn get_other_traffic(&self, now: BootTime) -> Option<Contention> {
        let [is_receiving, is_sending, ..] =
            self.sample_counts.map(|count| count >= MIN_SAMPLE_COUNT);
        if is_receiving || now < self.local_read_until {
            return Some(Contention::Download);
        }
        is_sending.then_some(Contention::Upload)
    }

    /// Continues the samples while no upload arrives.
    pub(crate) fn record_idle_time(&mut self, now: BootTime, counters: [u64; 2], capacity: f64) {
        if self.is_sample_due(now, IDLE_SAMPLE_INTERVAL) {
            self.start_sample(now, counters, capacity, None);
        }
    }

    /// Records that the cache has received blocks for a long read.
    pub(crate) fn record_local_read(&mut self, now: BootTime) {
        self.local_read_until = now + LOCAL_READ_LIFETIME;
    }

    fn is_sample_due(&self, now: BootTime, interval: Duration) -> bool {
        self.sample.as_ref().is_none_or(|sample| now - sample.start >= interval)
    }

    fn start_sample(
        &mut self,
        now: BootTime,
        counters: [u64; 2],
        capacity: f64,
        first_writer_id: Option<WriterId>,
    ) {
        let mut next = Sample { start: now, counters, first_writer_id, ..Sample::default() };
        if let Some(sample) = self.sample.take() {
            self.evaluate_sample(&sample, &next, capacity);
            if sample.first_writer_bytes > 0 && now - sample.start < MAX_SAMPLE_DURATION {
                next.first_writer_id = sample.first_writer_id;
            }
        }
        self.sample = Some(next);
    }

    fn evaluate_sample(&mut self, sample: &Sample, next: &Sample, capacity: f64) {
        let [is_receiving, is_sending] = [Direction::Receive, Direction::Send].map(|direction| {
            let upload_bytes = sample.upload_bytes[direction as usize];
            let share = sample.get_share(direction, upload_bytes, next, capacity);
            share.is_some_and(|share| share < MAX_UPLOAD_SHARE)
        });
        let is_forwarding = sample.upload_bytes[Direction::Send as usize] > 0;
        let is_occupied = sample
            .get_share(Direction::Receive, sample.first_writer_bytes, next, capacity)
            .is_some_and(|share| share >= MIN_FIRST_WRITER_SHARE);
        let conditions = [is_receiving, is_sending, is_sending && is_forwarding, is_occupied];
        for (count, is_continued) in self.sample_counts.iter_mut().zip(conditions) {
            *count = if is_continued { count.saturating_add(1) } else { 0 };
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use Contention::{Download, Upload};

    use super::*;

    /// Returns the writers that are told to leave. Each of `samples` has the received bytes of each
    /// writer and their total with other traffic, on a link that carries 100 bytes in one sample.
    /// `sent_bytes` has the forwarded bytes of each block, and the total of each sample.
    fn list_contended(
        samples: &[(&[usize], u64)],
        sent_bytes: (usize, u64),
    ) -> Vec<(u64, Contention)> {
        let (mut meter, mut now, mut counters) =
            (ContentionMeter::default(), BootTime::ZERO, [0; 2]);
        let capacity = 100.0 / SAMPLE_INTERVAL.as_secs_f64();
        let mut contended = BTreeMap::new();
        for (writer_bytes, total_bytes) in samples {
            now += SAMPLE_INTERVAL;
            counters[Direction::Receive as usize] += total_bytes;
            counters[Direction::Send as usize] += sent_bytes.1;
            for (&received_bytes, id) in writer_bytes.iter().zip(0..) {
                let (writer_id, forwarded_bytes) = (WriterId(id), sent_bytes.0);
                let traffic = BlockTraffic { writer_id, received_bytes, forwarded_bytes };
                let contention = meter.record_upload(now, traffic, capacity, || Some(counters));
                contended.extend(contention.map(|contention| (id, contention)));
            }
        }
        Vec::from_iter(contended)
    }

    /// Each of `samples` has the bytes of one writer, and the total received bytes.
    fn detect_contention(samples: &[(usize, u64)]) -> bool {
        let samples = samples.iter().map(|(bytes, total)| (std::slice::from_ref(bytes), *total));
        let contended = list_contended(&Vec::from_iter(samples), (0, 0));
        assert!(contended.iter().all(|(_, contention)| *contention == Download));
        !contended.is_empty()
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

    #[test]
    fn first_block_of_an_upload_is_told_of_a_read_of_the_cache_or_of_another_program() {
        let get_time = |millis| BootTime::ZERO + Duration::from_millis(millis);
        let traffic =
            BlockTraffic { writer_id: WriterId(0), received_bytes: 1, forwarded_bytes: 0 };
        let record_first_block = |received_bytes_per_second: u64, local_read_at: Option<u64>| {
            let mut meter = ContentionMeter::default();
            local_read_at.into_iter().for_each(|millis| meter.record_local_read(get_time(millis)));
            for millis in [1000, 1500, 2000] {
                let counters = [0, received_bytes_per_second * millis / 1000];
                meter.record_idle_time(get_time(millis), counters, 100.0);
            }
            meter.record_upload(get_time(2010), traffic, 100.0, || None)
        };
        assert_eq!(record_first_block(100, None), Some(Download));
        assert_eq!(record_first_block(0, Some(2000)), Some(Download));
        assert_eq!(record_first_block(30, Some(0)), None);
    }

    #[test]
    fn other_traffic_on_the_uplink_is_contention_only_for_a_holder_that_forwards() {
        let samples = [([93].as_slice(), 100); 4];
        assert_eq!(list_contended(&samples, (47, 100)), [(0, Upload)]);
        assert!(list_contended(&samples, (93, 100)).is_empty());
        assert!(list_contended(&samples, (0, 100)).is_empty());
    }

    #[test]
    fn idle_holder_reports_the_direction_that_other_traffic_fills() {
        for (rates, expected) in
            [([90, 90], Some(Download)), ([90, 5], Some(Upload)), ([30, 30], None)]
        {
            let (mut meter, mut now) = (ContentionMeter::default(), BootTime::ZERO);
            for count in 0..3 {
                now += Duration::from_millis(500);
                meter.record_idle_time(now, rates.map(|rate| rate * count), 200.0);
            }
            assert_eq!(meter.get_other_traffic(now), expected);
        }
    }

    #[test]
    fn later_writers_leave_a_full_link_unless_many_collide() {
        let list_for = |writer_bytes: &[usize], total_bytes| {
            list_contended(&[(writer_bytes, total_bytes); 5], (0, 0))
        };
        assert_eq!(list_for(&[47, 47], 100), [(1, Upload)]);
        assert_eq!(list_for(&[31, 31, 31], 100), [(1, Upload), (2, Upload)]);
        assert!(list_for(&[15; 6], 100).is_empty());
        assert!(list_for(&[20, 20], 42).is_empty());
        assert_eq!(list_for(&[90, 3], 100), [(1, Upload)]);
    }
}
