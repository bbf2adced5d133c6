//! Sans-IO rate limits for repair traffic, from the measured capacity and use of the host's link.
//!
//! The input is the byte counters of the network interface, so traffic of every process on the
//! host counts. *Foreground* traffic is whatever the counters show beyond this peer's own pulls.

use std::time::Duration;

use heronfs_proto::transfer::TrafficClass;
use heronfs_proto::{BLOCK_BYTES, BootTime, ChunkId, SegmentId};

/// The interval of counter samples while a pull is active. It bounds the reaction time.
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(40);
/// Counters that are unchanged for this long mean an idle link, not a slow driver.
const MAX_COUNTER_DELAY: Duration = Duration::from_secs(3);
/// The capacity estimate is never lower: 20 Mbit/s.
const MIN_CAPACITY: f64 = 2.5e6;
/// The time constant with which the capacity estimate forgets a peak.
const CAPACITY_DECAY: Duration = Duration::from_secs(24 * 3600);
/// The time constant with which the foreground rate forgets a peak. It bridges the gap between
/// two reads of one job.
const FOREGROUND_DECAY: Duration = Duration::from_secs(1);
/// Wire bytes for each payload byte, with TLS, TCP, IP and Ethernet headers.
const WIRE_OVERHEAD: f64 = 1.05;
/// Acknowledgement bytes in the opposite direction for each payload byte.
const ACK_OVERHEAD: f64 = 0.025;
/// A class gives up this many bytes for each byte of foreground traffic or of a higher class, so
/// that the competing flow can grow. It is indexed by [`Direction`]: a reader has other sources, but only
/// one link of its own.
const YIELD_FACTORS: [f64; 2] = [1.0, 1.5];
/// Below this share of foreground traffic, which includes the error of the estimate, the link is
/// idle and repair is sent in bursts.
const IDLE_SHARE: f64 = 0.1;
/// On an idle link the budget of this period is granted at once. The burst runs at link rate,
/// which is how the capacity is measured although the ceiling is below it.
const BURST_PERIOD: Duration = Duration::from_millis(200);
/// On a link that is not idle, a *probe* grants the capacity of this period beyond the budget. The
/// foreground traffic may be steady and far below the real capacity, which only a burst reveals.
const PROBE_DURATION: Duration = Duration::from_millis(50);
/// The interval between probes. One that raises the capacity by [`PROBE_GAIN`] is repeated at once.
const PROBE_INTERVAL: Duration = Duration::from_secs(15);
const PROBE_GAIN: f64 = 1.15;
/// The time constant of the rate of a class, which the lower classes give up. It spans two bursts.
const GRANT_DECAY: Duration = Duration::from_millis(400);
/// `link_busy` is set above the first share of foreground traffic and cleared below the second.
const BUSY_SHARES: (f64, f64) = (0.5, 0.2);
/// The floor of [`TrafficClass::Repair`] rises to [`ESCALATED_REPAIR_FLOOR`] between these ages
/// of an uninterrupted backlog. A short repair is then invisible to readers, and a long one ends
/// within the promised time.
const ESCALATION_AGES: (Duration, Duration) = (Duration::from_secs(60), Duration::from_secs(120));
const ESCALATED_REPAIR_FLOOR: f64 = 0.25;
/// A class that requests nothing for this long has no backlog.
const BACKLOG_GAP: Duration = Duration::from_secs(3);

/// Returns the shares of the link that `class` gets at least and at most.
fn get_share_range(class: TrafficClass) -> (f64, f64) {
    match class {
        TrafficClass::LastCopy => (0.85, 0.95),
        TrafficClass::Repair => (0.04, 0.85),
        TrafficClass::Background => (0.01, 0.4),
    }
}

/// The position of a pull at both ends of its path. Equal ones are served oldest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PullPriority {
    /// The class, whose rate limit the pull shares.
    pub class: TrafficClass,
    /// A segment is safe only when all its chunks are, so last copies go one segment at a time, in an
    /// order on which all peers agree. A slower class would keep a receiver waiting until its claim expires.
    segment_id: Option<SegmentId>,
}

impl PullPriority {
    /// Returns the priority of a pull of `chunk_id`.
    pub fn new(class: TrafficClass, chunk_id: ChunkId) -> Self {
        Self { class, segment_id: (class == TrafficClass::LastCopy).then(|| chunk_id.segment_id()) }
    }
}

/// A direction of the link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From this host.
    Send,
    /// To this host.
    Receive,
}

/// The total bytes of an interface, indexed by [`Direction`].
pub type LinkCounters = [u64; 2];

#[derive(Clone, Copy, Debug, Default)]
struct ClassState {
    /// The bytes that may be granted. It is negative after a grant that exceeded it.
    budget: f64,
    last_refill: BootTime,
    last_request: Option<BootTime>,
    backlog_start: BootTime,
    /// The rate of grants at `last_request`, averaged over [`GRANT_DECAY`].
    granted_rate: f64,
}

impl ClassState {
    fn get_granted_rate(&self, now: BootTime) -> f64 {
        self.last_request.map_or(0.0, |time| decay(self.granted_rate, now - time, GRANT_DECAY))
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct DirectionState {
    /// The highest recent rate.
    capacity: f64,
    /// The bytes of the last probe that were not granted yet. They do not expire, because the other
    /// end of a pull may limit its rate until it probes too.
    probe_bytes: f64,
    /// The time of the last probe, and the capacity before it.
    last_probe: Option<(BootTime, f64)>,
    foreground_rate: f64,
    /// The pull payload since the last sample.
    pulled_bytes: f64,
    /// Pull bytes that were recorded but that the counters have not shown yet, or the reverse.
    unmatched_bytes: f64,
    classes: [ClassState; 3],
}

impl DirectionState {
    /// Returns whether a probe grants `byte_count` bytes.
    fn take_probe_bytes(&mut self, now: BootTime, byte_count: usize) -> bool {
        let is_due = self.last_probe.is_none_or(|(time, capacity)| {
            let has_grown = self.capacity > PROBE_GAIN * capacity;
            now - time >= if has_grown { BURST_PERIOD } else { PROBE_INTERVAL }
        });
        if is_due {
            self.last_probe = Some((now, self.capacity));
            self.probe_bytes = self.capacity * PROBE_DURATION.as_secs_f64();
        }
        let is_granted = self.probe_bytes > 0.0;
        self.probe_bytes = (self.probe_bytes - byte_count as f64).max(0.0);
        is_granted
    }
}

/// The repair budget of one host link. Rates are in bytes per second.
#[derive(Clone, Debug)]
pub struct RepairRateLimiter {
    directions: [DirectionState; 2],
    last_sample: Option<(BootTime, LinkCounters)>,
    next_sample_time: BootTime,
    /// By direction.
    busy_flags: [bool; 2],
}

impl Default for RepairRateLimiter {
    fn default() -> Self {
        let directions = [DirectionState { capacity: MIN_CAPACITY, ..Default::default() }; 2];
        Self {
            directions,
            last_sample: None,
            next_sample_time: BootTime::ZERO,
            busy_flags: [false; 2],
        }
    }
}

fn decay(value: f64, elapsed: Duration, time_constant: Duration) -> f64 {
    value * (-elapsed.div_duration_f64(time_constant)).exp()
}

impl RepairRateLimiter {
    /// Returns the highest rate that the link has recently shown in either direction.
    pub fn capacity(&self) -> f64 {
        self.get_capacity(Direction::Send).max(self.get_capacity(Direction::Receive))
    }

    /// Returns the highest rate that the link has recently shown in `direction`.
    pub fn get_capacity(&self, direction: Direction) -> f64 {
        self.directions[direction as usize].capacity
    }

    /// Returns whether foreground traffic uses much of the link in either direction.
    pub fn is_link_busy(&self) -> bool {
        self.busy_flags.contains(&true)
    }

    /// Returns whether foreground traffic uses much of the receiving direction.
    pub fn is_downlink_busy(&self) -> bool {
        self.busy_flags[Direction::Receive as usize]
    }

    /// Returns whether [`SAMPLE_INTERVAL`] has passed since the last sample.
    pub fn needs_sample(&self, now: BootTime) -> bool {
        self.next_sample_time <= now
    }

    /// Updates the estimates. Call it only if [`Self::needs_sample`].
    pub fn handle_sample(&mut self, now: BootTime, counters: LinkCounters) {
        self.next_sample_time = now + SAMPLE_INTERVAL;
        let pulled_bytes = self.directions.map(|state| state.pulled_bytes);
        // Some drivers update their counters only every second or two. The bytes of the next
        // update must count against that whole period, or the capacity would seem much higher.
        if let Some((last_time, last_counters)) = self.last_sample
            && counters == last_counters
            && (pulled_bytes != [0.0; 2] || now - last_time > BURST_PERIOD)
            && now - last_time < MAX_COUNTER_DELAY
        {
            return;
        }
        self.directions.iter_mut().for_each(|state| state.pulled_bytes = 0.0);
        let Some((last_time, last_counters)) = self.last_sample.replace((now, counters)) else {
            return;
        };
        let elapsed = now - last_time;
        for (index, state) in self.directions.iter_mut().enumerate() {
            let total_bytes = counters[index].saturating_sub(last_counters[index]) as f64;
            let min_capacity = MIN_CAPACITY.max(total_bytes / elapsed.as_secs_f64());
            state.capacity = decay(state.capacity, elapsed, CAPACITY_DECAY).max(min_capacity);
            // Pull bytes are recorded when requested, so the counters may show them a sample later.
            let expected_bytes = state.unmatched_bytes
                + pulled_bytes[index] * WIRE_OVERHEAD
                + pulled_bytes[1 - index] * ACK_OVERHEAD;
            state.unmatched_bytes =
                decay((expected_bytes - total_bytes).max(0.0), elapsed, FOREGROUND_DECAY);
            let rate = (total_bytes - expected_bytes) / elapsed.as_secs_f64();
            state.foreground_rate =
                decay(state.foreground_rate, elapsed, FOREGROUND_DECAY).max(rate);
        }
        // A direction that no repair has probed would be busy with any steady stream.
        let capacity = self.capacity();
        for (is_busy, state) in self.busy_flags.iter_mut().zip(&self.directions) {
            let threshold = if *is_busy { BUSY_SHARES.1 } else { BUSY_SHARES.0 };
            *is_busy = state.foreground_rate > threshold * capacity;
        }
    }

    fn is_idle(&self, direction: Direction) -> bool {
        self.directions[direction as usize].foreground_rate
            < IDLE_SHARE * self.get_capacity(direction)
    }

    /// Returns the current rate limit of `class`.
    pub fn get_rate_limit(&self, now: BootTime, direction: Direction, class: TrafficClass) -> f64 {
        let state = &self.directions[direction as usize];
        let (mut floor, ceiling) = get_share_range(class);
        if class == TrafficClass::Repair {
            let age = now - state.classes[class as usize].backlog_start;
            let (start, end) = ESCALATION_AGES;
            let progress = age.saturating_sub(start).div_duration_f64(end - start).min(1.0);
            floor += (ESCALATED_REPAIR_FLOOR - floor) * progress;
        }
        let higher_classes = state.classes[..class as usize].iter();
        let higher_rate: f64 = higher_classes.map(|higher| higher.get_granted_rate(now)).sum();
        let foreground_rate = if self.is_idle(direction) { 0.0 } else { state.foreground_rate };
        let yielded_rate = YIELD_FACTORS[direction as usize] * (foreground_rate + higher_rate);
        let spare_rate = ceiling * state.capacity - yielded_rate;
        (floor * state.capacity).max(spare_rate)
    }

    /// Grants `byte_count` bytes of pull payload, or returns the delay before the next attempt.
    pub fn request_bytes(
        &mut self,
        now: BootTime,
        direction: Direction,
        class: TrafficClass,
        byte_count: usize,
    ) -> Result<(), Duration> {
        self.record_request(now, direction, class, 0.0);
        let rate = self.get_rate_limit(now, direction, class);
        // A burst fills the link's queue, which delays the requests of a reader in the other direction.
        let is_idle = self.is_idle(Direction::Send) && self.is_idle(Direction::Receive);
        let state = &mut self.directions[direction as usize];
        if is_idle {
            // Each burst is a probe.
            (state.last_probe, state.probe_bytes) = (Some((now, state.capacity)), 0.0);
        }
        let class_state = &mut state.classes[class as usize];
        let period = if is_idle { BURST_PERIOD } else { Duration::from_millis(2) };
        let elapsed = now - class_state.last_refill;
        if elapsed >= period {
            class_state.budget += rate * elapsed.as_secs_f64();
            class_state.last_refill = now;
        }
        let max_budget = (rate * period.as_secs_f64() * 1.25).max(BLOCK_BYTES as f64);
        class_state.budget = class_state.budget.min(max_budget);
        let ClassState { budget, last_refill, .. } = *class_state;
        if budget > 0.0 {
            class_state.budget -= byte_count as f64;
        } else if is_idle || !state.take_probe_bytes(now, byte_count) {
            let refill_delay = (last_refill + period) - now;
            let deficit_delay = Duration::from_secs_f64(-budget / rate);
            return Err(refill_delay.max(deficit_delay).min(SAMPLE_INTERVAL));
        }
        state.pulled_bytes += byte_count as f64;
        self.record_request(now, direction, class, byte_count as f64);
        Ok(())
    }

    /// Records that `class` has a backlog and was granted `granted_bytes`, which may be 0.
    /// [`Self::request_bytes`] calls it; only a model of the links needs to.
    pub fn record_request(
        &mut self,
        now: BootTime,
        direction: Direction,
        class: TrafficClass,
        granted_bytes: f64,
    ) {
        let state = &mut self.directions[direction as usize].classes[class as usize];
        state.granted_rate =
            state.get_granted_rate(now) + granted_bytes / GRANT_DECAY.as_secs_f64();
        if state.last_request.replace(now).is_none_or(|time| now - time > BACKLOG_GAP) {
            state.backlog_start = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use TrafficClass::{Background, LastCopy, Repair};

    use super::*;

    const LINK_RATE: f64 = 25e6;
    const STEP: Duration = Duration::from_millis(1);

    /// A receiving link that a reader, if there is one, fills with whatever pulls leave.
    #[derive(Default)]
    struct Link {
        control: RepairRateLimiter,
        now: BootTime,
        received_bytes: f64,
        requested_bytes: f64,
    }

    impl Link {
        /// Returns the share of the link that each of `classes` got.
        fn run(&mut self, seconds: u32, has_reader: bool, classes: &[TrafficClass]) -> Vec<f64> {
            let step_bytes = LINK_RATE * STEP.as_secs_f64();
            let mut shares = vec![0.0; classes.len()];
            for _ in 0..seconds * 1000 {
                self.now += STEP;
                if self.control.needs_sample(self.now) {
                    self.control.handle_sample(self.now, [0, self.received_bytes as u64]);
                }
                for (class, share) in classes.iter().zip(&mut shares) {
                    if self.requested_bytes < 8.0 * BLOCK_BYTES as f64
                        && self
                            .control
                            .request_bytes(self.now, Direction::Receive, *class, BLOCK_BYTES)
                            .is_ok()
                    {
                        self.requested_bytes += BLOCK_BYTES as f64 * WIRE_OVERHEAD;
                        *share += BLOCK_BYTES as f64 / LINK_RATE / f64::from(seconds);
                    }
                }
                let available_bytes = if has_reader { step_bytes / 2.0 } else { step_bytes };
                let pulled_bytes = self.requested_bytes.min(available_bytes);
                self.requested_bytes -= pulled_bytes;
                self.received_bytes += if has_reader { step_bytes } else { pulled_bytes };
            }
            shares
        }
    }

    #[track_caller]
    fn assert_share(share: f64, min: f64, max: f64) {
        assert!((min..=max).contains(&share), "share is {share}, expected {min} to {max}");
    }

    #[test]
    fn repair_on_an_idle_link_measures_the_capacity_and_stays_below_the_ceiling() {
        let mut link = Link::default();
        link.run(2, false, &[Repair]);
        assert_share(link.control.capacity() / LINK_RATE, 0.95, 1.05);
        assert_share(link.run(10, false, &[Repair])[0], 0.8, 0.87);
        assert!(!link.control.is_link_busy());
    }

    /// Returns the rate of repair between two hosts on 1 Gbit/s links, each of which also carries
    /// `stream_rate` in both directions, in the 10 s after the first 30 s.
    fn measure_repair_beside_stream(stream_rate: f64) -> f64 {
        const GIGABIT_RATE: f64 = 125e6;
        let (mut source, mut receiver) =
            (RepairRateLimiter::default(), RepairRateLimiter::default());
        let (mut now, mut requested_count) = (BootTime::ZERO, 0);
        let (mut queued_bytes, mut sent_bytes, mut early_bytes) = (0.0, 0.0, 0.0);
        for step in 1..=40_000 {
            now += STEP;
            let stream_bytes = stream_rate * (STEP * step).as_secs_f64();
            let counters = [(stream_bytes + sent_bytes) as u64, stream_bytes as u64];
            if source.needs_sample(now) {
                source.handle_sample(now, counters);
                receiver.handle_sample(now, [counters[1], counters[0]]);
            }
            while requested_count < 4
                && receiver.request_bytes(now, Direction::Receive, Repair, BLOCK_BYTES).is_ok()
            {
                requested_count += 1;
            }
            while requested_count > 0
                && queued_bytes < 4.0 * BLOCK_BYTES as f64
                && source.request_bytes(now, Direction::Send, Repair, BLOCK_BYTES).is_ok()
            {
                requested_count -= 1;
                queued_bytes += BLOCK_BYTES as f64 * WIRE_OVERHEAD;
            }
            let step_bytes = queued_bytes.min((GIGABIT_RATE - stream_rate) * STEP.as_secs_f64());
            (queued_bytes, sent_bytes) = (queued_bytes - step_bytes, sent_bytes + step_bytes);
            early_bytes = if step <= 30_000 { sent_bytes } else { early_bytes };
        }
        assert!(!source.is_link_busy() && !receiver.is_link_busy(), "stream of {stream_rate}");
        (sent_bytes - early_bytes) / 10.0
    }

    #[test]
    fn repair_beside_a_steady_stream_finds_the_capacity() {
        for megabits in [5.0, 15.0, 50.0, 200.0] {
            let stream_share = megabits / 1000.0;
            let share = measure_repair_beside_stream(megabits * 125e3) / 125e6;
            assert_share(share, 0.75 - 1.5 * stream_share, 0.92);
        }
    }

    #[test]
    fn repair_yields_on_a_full_uplink_that_is_slower_than_the_downlink() {
        let mut control = RepairRateLimiter::default();
        let mut now = BootTime::ZERO;
        for counters in [[0, 0], [0, 125_000_000], [12_500_000, 125_000_000]] {
            now += Duration::from_secs(1);
            control.handle_sample(now, counters);
        }
        assert_share(control.get_rate_limit(now, Direction::Send, Repair) / 12.5e6, 0.039, 0.041);
    }

    #[test]
    fn counters_that_update_every_two_seconds_do_not_inflate_the_capacity() {
        let mut control = RepairRateLimiter::default();
        for milliseconds in (0..20_000).step_by(500) {
            let counters = [0, milliseconds / 2000 * 2 * LINK_RATE as u64];
            control.handle_sample(BootTime::ZERO + Duration::from_millis(milliseconds), counters);
        }
        assert_share(control.capacity() / LINK_RATE, 0.99, 1.01);
    }

    #[test]
    fn repair_yields_to_a_reader_and_keeps_its_floor() {
        let mut link = Link::default();
        link.run(5, false, &[Repair]);
        assert_share(link.run(1, true, &[Repair])[0], 0.03, 0.12);
        assert_share(link.run(10, true, &[Repair])[0], 0.035, 0.045);
        assert!(link.control.is_link_busy());
        link.run(4, false, &[Repair]);
        assert!(!link.control.is_link_busy());
    }

    #[test]
    fn floor_rises_while_a_repair_backlog_lasts() {
        let mut link = Link::default();
        link.run(120, true, &[Repair]);
        assert_share(link.run(10, true, &[Repair])[0], 0.23, 0.27);
    }

    #[test]
    fn repair_uses_the_rate_that_a_slow_last_copy_leaves() {
        let mut link = Link::default();
        link.run(5, false, &[Repair]);
        for _ in 0..100 {
            link.now += Duration::from_millis(25);
            link.control
                .request_bytes(link.now, Direction::Receive, LastCopy, BLOCK_BYTES)
                .unwrap();
        }
        // The last copy has 10% of the link.
        let rate = link.control.get_rate_limit(link.now, Direction::Receive, Repair);
        assert_share(rate / link.control.capacity(), 0.65, 0.72);
    }

    #[test]
    fn last_copy_precedes_a_reader_and_repair_precedes_background() {
        let mut link = Link::default();
        link.run(1, true, &[]);
        // The limit is higher than the half of the link that TCP gives the pull.
        assert_share(link.run(10, true, &[LastCopy])[0], 0.45, 0.52);
        let rate = link.control.get_rate_limit(link.now, Direction::Receive, LastCopy);
        assert_share(rate / link.control.capacity(), 0.84, 0.86);
        link.run(5, false, &[]);
        let shares = link.run(10, false, &[Background, Repair]);
        assert_share(shares[0], 0.005, 0.03);
        // One block is 6.5% of a sample at this link rate. With two classes, the error of the
        // foreground estimate therefore exceeds `IDLE_SHARE` at times, and repair yields to it.
        assert_share(shares[1], 0.66, 0.73);
    }
}
