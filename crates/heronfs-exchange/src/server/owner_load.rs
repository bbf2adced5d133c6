//! Estimates how much of a disk other programs use, and how long the peer must leave it to them.
//!
//! The device is saturated while a job of the peer runs, so its counters then advance at its
//! capacity. Between jobs they advance at the rate of the other programs. The ratio of the two
//! rates is their utilization, also where a cgroup limits the device. Their seeks can make the
//! device's busy time between jobs higher than that, and then it counts instead.

use std::time::Duration;

use heronfs_proto::BootTime;

/// A request counts as much as this many bytes: about what a disk transfers during one seek.
const BYTES_PER_REQUEST: f64 = (1 << 20) as f64;
/// Each rate is an average over about this time.
const AVERAGE_SECONDS: f64 = 2.0;
/// The rate between jobs is averaged over at least this time, so that one request is no load.
const MIN_IDLE_SECONDS: f64 = 0.04;
/// The pause after a job rises from the lowest to the highest factor between these utilizations.
const UTILIZATION_RANGE: (f64, f64) = (0.55, 0.8);
/// The pause as a multiple of the job's time. The lowest keeps the estimate current while jobs are
/// always queued. The highest leaves the owner seven eighths of the disk.
const PAUSE_FACTORS: (f64, f64) = (0.04, 7.0);

/// The completed reads and writes of a block device, by all programs.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeviceCounters {
    /// Their number.
    pub request_count: u64,
    /// Their total length.
    pub byte_count: u64,
    /// The time for which any was in progress.
    pub busy_time: Duration,
}

/// Sums that decay exponentially.
#[derive(Clone, Copy, Debug, Default)]
struct Throughput {
    work: f64,
    busy_seconds: f64,
    seconds: f64,
}

#[derive(Debug, Default)]
pub(super) struct OwnerLoad {
    sample: Option<(BootTime, DeviceCounters)>,
    during_jobs: Throughput,
    between_jobs: Throughput,
    /// The total time between jobs, without decay.
    idle_time: Duration,
}

impl OwnerLoad {
    /// Records the counters at the end of an interval in which a job ran throughout, or none did.
    pub fn record_sample(&mut self, now: BootTime, counters: DeviceCounters, has_job: bool) {
        let Some((sampled_at, previous)) = self.sample.replace((now, counters)) else { return };
        let request_count = counters.request_count.saturating_sub(previous.request_count) as f64;
        let byte_count = counters.byte_count.saturating_sub(previous.byte_count) as f64;
        let seconds = (now - sampled_at).as_secs_f64();
        let work = request_count.max(byte_count / BYTES_PER_REQUEST);
        let busy_seconds = counters.busy_time.saturating_sub(previous.busy_time).as_secs_f64();
        self.idle_time += (now - sampled_at) * u32::from(!has_job);
        let decay = (-seconds / AVERAGE_SECONDS).exp();
        for (sums, is_current) in
            [(&mut self.during_jobs, has_job), (&mut self.between_jobs, !has_job)]
        {
            sums.work = sums.work * decay + work * f64::from(is_current);
            sums.busy_seconds = sums.busy_seconds * decay + busy_seconds * f64::from(is_current);
            sums.seconds = sums.seconds * decay + seconds * f64::from(is_current);
        }
    }

    /// Returns the time without jobs that a first estimate still needs, after a job that took
    /// `duration`. A peer that starts under load would otherwise see the owner only after many jobs.
    pub fn get_first_pause(&self, duration: Duration) -> Duration {
        (duration * 2).saturating_sub(self.idle_time) * u32::from(self.during_jobs.work > 0.0)
    }

    /// Returns how long the disk should be left alone after a job that took `duration`.
    pub fn get_pause(&self, duration: Duration) -> Duration {
        if self.during_jobs.work == 0.0 {
            return Duration::ZERO;
        }
        let Throughput { work, busy_seconds, seconds } = self.between_jobs;
        let work_seconds = work * self.during_jobs.seconds / self.during_jobs.work;
        let utilization = work_seconds.max(busy_seconds) / seconds.max(MIN_IDLE_SECONDS);
        let ((low, high), (min_factor, max_factor)) = (UTILIZATION_RANGE, PAUSE_FACTORS);
        let fraction = ((utilization - low) / (high - low)).clamp(0.0, 1.0);
        duration.mul_f64(min_factor * (max_factor / min_factor).powf(fraction))
    }
}
