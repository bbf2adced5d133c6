//! The order in which a peer uses its disk: earliest deadline first, about one chunk at a time.
//!
//! A class only sets the deadline, so no class starves. The queue forms here and not in the
//! kernel, where it could be neither reordered, cancelled nor reported to readers.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::read::HolderStatus;
use heronfs_proto::transfer::TrafficClass;

use super::owner_load::{DeviceCounters, OwnerLoad};
use crate::block::to_saturated_micros;

/// A job costs its length and this many bytes for its seek.
const SEEK_BYTES: u64 = 512 << 10;
/// The total cost of the reads that may overlap: one 4 MiB chunk and six blocks. Two long reads
/// would make a spinning disk seek between them.
const MAX_READ_COST: u64 = 8 << 20;
/// Writes overlap further, because the file system then commits their fsyncs together.
const MAX_WRITE_COST: u64 = 72 << 20;
/// The overdue writes of other classes may have this cost whatever uploads have taken.
const RESERVED_WRITE_COST: u64 = MAX_WRITE_COST / 4;
/// The time per byte is an average over about this cost.
const AVERAGE_COST: f64 = (16 << 20) as f64;
/// The time per byte halves after this long without a read, so that a past stall is retested.
const IDLE_HALF_LIFE: Duration = Duration::from_secs(10);
/// The bounds of a pause for the disk's owner. Shorter ones accumulate.
const MIN_PAUSE: Duration = Duration::from_millis(10);
const MAX_PAUSE: Duration = Duration::from_secs(4);
const BUSY_AVERAGE_TIME: Duration = Duration::from_secs(2);

/// Whom a [`DiskJob`] is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskClass {
    /// A user's read, whose link has other blocks to carry for this long.
    Reader(Duration),
    /// A user's upload. It never waits for reads or for a pause, because its writer replaces a
    /// slow holder, and the kernel merges the fsyncs that overlap.
    Upload,
    /// Either end of a pull, or the re-hash of a witness.
    Replication(TrafficClass),
    /// A hit of the host's cache, for a process of that host.
    CacheRead,
    /// A scrub, or a write to the host's cache.
    Idle,
}

impl DiskClass {
    /// Returns whether a job precedes every deadline, and ignores the pauses for the disk's owner.
    fn is_urgent(self) -> bool {
        matches!(self, Self::Upload | Self::Replication(TrafficClass::LastCopy))
    }

    /// Returns the time from a job's submission to its deadline.
    fn get_slack(self) -> Duration {
        match self {
            Self::Upload | Self::CacheRead | Self::Replication(TrafficClass::LastCopy) => {
                Duration::ZERO
            }
            Self::Reader(slack) => slack.min(Duration::from_secs(1)),
            Self::Replication(TrafficClass::Repair) => Duration::from_secs(1),
            Self::Replication(TrafficClass::Background) => Duration::from_secs(2),
            Self::Idle => Duration::from_secs(10),
        }
    }
}

/// One use of the disk.
#[derive(Clone, Copy, Debug)]
pub struct DiskJob {
    /// Whom it is for.
    pub class: DiskClass,
    /// The number of bytes that it reads or writes.
    pub byte_count: u64,
    /// Whether it writes.
    pub is_write: bool,
}

/// A job that cannot start delays only the later jobs of its kind.
#[derive(Clone, Copy, PartialEq, Eq)]
enum JobKind {
    Upload,
    Read,
    OtherWrite,
}

impl DiskJob {
    fn get_kind(&self) -> JobKind {
        match (self.class, self.is_write) {
            (_, false) => JobKind::Read,
            (DiskClass::Upload, true) => JobKind::Upload,
            (_, true) => JobKind::OtherWrite,
        }
    }

    fn get_cost(&self) -> u64 {
        self.byte_count + SEEK_BYTES
    }
}

/// Identifies a submitted job. Lower tickets start first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DiskTicket {
    deadline: BootTime,
    sequence: u64,
}

/// What a new read can expect of a disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskStatus {
    /// The time until the reads that precede it have finished.
    pub queue_delay: Duration,
    /// The time that it takes itself, with the pause for the owner that follows it.
    pub read_time: Duration,
}

impl DiskStatus {
    /// Returns the time until the read has finished.
    pub fn get_total_delay(self) -> Duration {
        self.queue_delay + self.read_time
    }
}

impl From<DiskStatus> for HolderStatus {
    fn from(disk: DiskStatus) -> Self {
        Self {
            queue_micros: to_saturated_micros(disk.queue_delay),
            chunk_micros: to_saturated_micros(disk.read_time),
            reserved_count: 0,
        }
    }
}

/// The queue of one disk.
#[derive(Debug, Default)]
pub struct DiskQueue {
    waiting: BTreeMap<DiskTicket, DiskJob>,
    running: BTreeMap<DiskTicket, (DiskJob, BootTime)>,
    ticket_count: u64,
    /// The time and the cost of the recent reads, as sums that decay.
    read_seconds: f64,
    read_cost: f64,
    /// The time until which running jobs have been charged, so that overlapping ones count once.
    charged_until: BootTime,
    owner: OwnerLoad,
    accumulated_pause: Duration,
    paused_until: BootTime,
    busy_fraction: f64,
    busy_updated_at: BootTime,
}

impl DiskQueue {
    /// Queues `job`. Call [`Self::poll_start`] next.
    pub fn submit_job(&mut self, now: BootTime, job: DiskJob) -> DiskTicket {
        self.ticket_count += 1;
        let deadline =
            if job.class.is_urgent() { BootTime::ZERO } else { now + job.class.get_slack() };
        let ticket = DiskTicket { deadline, sequence: self.ticket_count };
        self.waiting.insert(ticket, job);
        ticket
    }

    /// Returns a job that may start now. Call it until `None` after every input.
    pub fn poll_start(&mut self, now: BootTime) -> Option<DiskTicket> {
        let first_jobs = [JobKind::Upload, JobKind::Read, JobKind::OtherWrite]
            .into_iter()
            .filter_map(|kind| self.waiting.iter().find(|(_, job)| job.get_kind() == kind));
        let (&ticket, &job) = first_jobs
            .filter(|(ticket, job)| self.can_start_job(now, ticket.deadline, job))
            .min_by_key(|(ticket, _)| **ticket)?;
        self.update_busy_fraction(now);
        self.waiting.remove(&ticket);
        self.running.insert(ticket, (job, now));
        Some(ticket)
    }

    fn can_start_job(&self, now: BootTime, deadline: BootTime, job: &DiskJob) -> bool {
        let fits = |kinds: &[JobKind], max_cost| {
            let jobs = self.running.values().filter(|(other, _)| kinds.contains(&other.get_kind()));
            let running_cost: u64 = jobs.map(|(other, _)| other.get_cost()).sum();
            running_cost == 0 || running_cost + job.get_cost() <= max_cost
        };
        let has_capacity = match job.get_kind() {
            JobKind::Read => fits(&[JobKind::Read], MAX_READ_COST),
            kind => {
                fits(&[JobKind::Upload, JobKind::OtherWrite], MAX_WRITE_COST)
                    || kind == JobKind::OtherWrite
                        && deadline <= now
                        && fits(&[kind], RESERVED_WRITE_COST)
            }
        };
        has_capacity && (now >= self.paused_until || job.class.is_urgent())
    }

    /// Ends a running job, or withdraws a waiting one.
    pub fn finish_job(&mut self, now: BootTime, ticket: DiskTicket) {
        self.update_busy_fraction(now);
        self.waiting.remove(&ticket);
        let Some((job, started_at)) = self.running.remove(&ticket) else { return };
        if job.class == DiskClass::Upload {
            return;
        }
        let duration = now - started_at.max(self.charged_until);
        if !job.is_write {
            let cost = job.get_cost() as f64;
            let decay = (-cost / AVERAGE_COST).exp() * self.get_idle_decay(started_at);
            self.read_seconds = self.read_seconds * decay + duration.as_secs_f64();
            self.read_cost = self.read_cost * decay + cost;
        }
        self.charged_until = now;
        self.accumulated_pause +=
            self.owner.get_pause(duration).max(self.owner.get_first_pause(duration));
        // A pause must be about as long as a job to show what other programs do meanwhile.
        if self.accumulated_pause >= duration.max(MIN_PAUSE) {
            let pause = std::mem::take(&mut self.accumulated_pause) + (self.paused_until - now);
            self.paused_until = now + pause.min(MAX_PAUSE);
        }
    }

    /// Records the device's counters. Call it before each start and end of a job, and periodically.
    pub fn record_counters(&mut self, now: BootTime, counters: DeviceCounters) {
        self.owner.record_sample(now, counters, !self.running.is_empty());
    }

    /// Returns the end of the pause that delays the waiting jobs, if there is one.
    pub fn poll_timeout(&self, now: BootTime) -> Option<BootTime> {
        (now < self.paused_until && !self.waiting.is_empty()).then_some(self.paused_until)
    }

    /// Returns the delays of a read of `byte_count` bytes if it were submitted now.
    pub fn get_status(&self, now: BootTime, class: DiskClass, byte_count: u64) -> DiskStatus {
        let seconds_per_byte =
            self.read_seconds / self.read_cost.max(1.0) * self.get_idle_decay(now);
        let estimate_time = |cost: u64| Duration::from_secs_f64(seconds_per_byte * cost as f64);
        let deadline = now + class.get_slack();
        let preceding = self.waiting.iter().take_while(|(ticket, _)| ticket.deadline <= deadline);
        let waiting_time = estimate_time(preceding.map(|(_, job)| job.get_cost()).sum());
        // A read that has overrun its estimate is expected to need as long again.
        let running_time: Duration = (self.running.values().filter(|(job, _)| !job.is_write))
            .map(|(job, started_at)| estimate_time(job.get_cost()).abs_diff(now - *started_at))
            .sum();
        let add_pause = |duration| duration + self.owner.get_pause(duration);
        DiskStatus {
            queue_delay: (self.paused_until - now) + add_pause(waiting_time + running_time),
            read_time: add_pause(estimate_time(byte_count + SEEK_BYTES)),
        }
    }

    /// Returns the recent fraction of time with jobs of users or of replication, or with a pause.
    pub fn get_busy_fraction(&mut self, now: BootTime) -> f64 {
        self.update_busy_fraction(now);
        self.busy_fraction
    }

    fn get_idle_decay(&self, now: BootTime) -> f64 {
        (-(now - self.charged_until).div_duration_f64(IDLE_HALF_LIFE)).exp2()
    }

    fn update_busy_fraction(&mut self, now: BootTime) {
        let elapsed = now - std::mem::replace(&mut self.busy_updated_at, now);
        let mut classes = self.running.values().map(|(job, _)| job.class);
        let is_busy = now < self.paused_until
            || classes.any(|class| !matches!(class, DiskClass::CacheRead | DiskClass::Idle));
        let decay = (-elapsed.div_duration_f64(BUSY_AVERAGE_TIME)).exp();
        self.busy_fraction = self.busy_fraction * decay + f64::from(is_busy) * (1.0 - decay);
    }
}
