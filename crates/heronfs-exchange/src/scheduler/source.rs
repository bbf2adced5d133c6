//! What the scheduler knows of one holder or sharing reader: its requests and its delays.

use std::collections::VecDeque;
use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::control::Target;
use heronfs_proto::read::{HolderStatus, MAX_QUEUED_BLOCKS};

use super::holder_rate::{Average, SOURCE_SAMPLE_COUNT, SendRate};
use super::shared_blocks::MIN_SHARING_READERS;
use super::window::Window;
use crate::block::{BlockId, to_wrapping_micros};

/// A source may have this many requests, and one more for each block that it has delivered.
const INITIAL_REQUEST_LIMIT: usize = 3;
/// The bounds of the limit that follows its rate.
const MIN_REQUEST_LIMIT: usize = 8;
const MAX_REQUEST_LIMIT: usize = MAX_QUEUED_BLOCKS / 2;
const LATENCY_WEIGHT: f64 = 0.3;
const BLOCK_TIME_WEIGHT: f64 = 0.15;
/// The cost of an unused source halves in this time, so that a past delay is eventually retested.
const IDLE_HALF_LIFE_SECONDS: f64 = 0.5;
/// A retest with a whole chunk costs more, so a holder's slowness is forgotten later.
const SLOWNESS_HALF_LIFE_SECONDS: f64 = 2.0;
/// TCP shares an uplink equally, so a reader that has no other source cannot push the others away
/// with latency alone. Its queue at the source is therefore added to their cost, this many times.
const BACKLOG_FACTOR: f64 = 24.0;
/// Where the queue of an uplink is outside its host, the source reports none, and it shows only as
/// delay. This much of the delay counts as the queue of other readers.
const QUEUE_DELAY_WEIGHT: f64 = 0.3;
/// Added to every latency, so that differences far below a block's transfer time do not count.
const BASE_COST_SECONDS: f64 = 0.002;
/// The minimum one-way delay rises by 1 µs for each of these, to follow the drift between clocks.
const MICROS_PER_DRIFT_MICRO: u128 = 5_000;

/// Identifies one connection attempt to a source.
pub type SourceId = u64;

#[derive(Clone, Copy, Debug)]
pub(super) struct PendingRequest {
    pub block_id: BlockId,
    pub sent_at: BootTime,
    /// It is late, so it no longer occupies the window.
    pub is_overdue: bool,
    /// Another source was asked for the block, or has delivered it.
    pub is_superseded: bool,
}

#[derive(Debug)]
pub(super) struct Source {
    /// A sharing reader has no peer ID.
    pub target: Target,
    pub is_other_zone: bool,
    /// It is on this host, so its blocks cross no link.
    pub is_local: bool,
    /// Its host has accepted the TCP connection, so it is not powered off.
    pub is_reachable: bool,
    pub is_connected: bool,
    /// What a holder or a cache has last reported of its queues.
    pub status: Option<HolderStatus>,
    pub refuses_loads_until: BootTime,
    /// The time of its latest message of any kind.
    pub heard_at: BootTime,
    /// When a holder was first sent a message that it answers, since its latest message.
    pub asked_at: Option<BootTime>,
    /// In the order of sending.
    pub requests: VecDeque<PendingRequest>,
    /// The time of the latest block, or of the start or end of connecting.
    pub active_at: BootTime,
    /// The time of its latest verified block.
    pub verified_at: BootTime,
    pub busy_until: BootTime,
    latency_seconds: f64,
    /// The average time that it takes for a block while it has requests.
    pub block_seconds: f64,
    /// The time that the source needs for the requests of other readers.
    backlog_seconds: f64,
    delivered_count: usize,
    /// A longer average of `block_seconds`.
    busy_seconds: Average,
    /// Further requests would only wait there, and keep the window from other sources.
    request_limit: usize,
    pub send_rate: SendRate,
    /// It has the rate of [`MIN_SHARING_READERS`] holders, and this reader's link needs that.
    pub is_fast_reader: bool,
    /// The smallest difference between the two clocks at a block's departure and arrival.
    min_one_way_micros: Option<u32>,
}

impl Source {
    pub fn new(now: BootTime, target: Target, is_other_zone: bool) -> Self {
        Self {
            target,
            is_other_zone,
            is_local: false,
            is_reachable: false,
            is_connected: false,
            status: None,
            refuses_loads_until: BootTime::ZERO,
            heard_at: now,
            asked_at: None,
            requests: VecDeque::new(),
            active_at: now,
            verified_at: BootTime::ZERO,
            busy_until: BootTime::ZERO,
            latency_seconds: 0.0,
            block_seconds: 0.0,
            backlog_seconds: 0.0,
            delivered_count: 0,
            busy_seconds: Average::default(),
            request_limit: MAX_REQUEST_LIMIT,
            send_rate: SendRate::default(),
            is_fast_reader: false,
            min_one_way_micros: None,
        }
    }

    pub fn is_holder(&self) -> bool {
        self.target.peer_id.is_some()
    }

    /// Returns whether its bandwidth does not grow with the number of readers in this zone.
    pub fn has_fixed_bandwidth(&self) -> bool {
        self.is_holder() || self.is_other_zone
    }

    pub fn is_late(&self) -> bool {
        self.requests.front().is_some_and(|request| request.is_overdue)
    }

    /// Returns whether it has owed no reply for longer than `max_delay`.
    pub fn is_responsive(&self, now: BootTime, max_delay: Duration) -> bool {
        match self.is_connected {
            true => self.get_silence(now) <= max_delay,
            false => self.is_reachable || now - self.active_at <= max_delay,
        }
    }

    /// Returns the reported time until its disk has read one more chunk; 0 without a report.
    pub fn get_disk_delay(&self) -> Duration {
        let status = self.status.unwrap_or_default();
        Duration::from_micros(status.queue_micros.saturating_add(status.chunk_micros).into())
    }

    /// Returns the expected time from a request to its block.
    pub fn estimate_latency_seconds(&self, now: BootTime) -> f64 {
        let age = self.requests.front().map_or(0.0, |oldest| (now - oldest.sent_at).as_secs_f64());
        age.max(self.latency_seconds * self.get_idle_decay(now))
    }

    /// Returns its time for a block if it gets all the requests that it can serve. A slow source gets
    /// too few for any to wait there, so the part of its latency above the usual range counts too.
    pub fn estimate_send_seconds(&self, now: BootTime, window: &Window) -> f64 {
        let typical_seconds = window.get_late_age().as_secs_f64();
        let own_fraction = (1.0 - typical_seconds / self.latency_seconds).max(0.0);
        let decay = (-(now - self.active_at).as_secs_f64() / SLOWNESS_HALF_LIFE_SECONDS).exp2();
        let measured_seconds = window.holders.get_source_seconds(now, &self.send_rate);
        (self.block_seconds * own_fraction * decay)
            .max(measured_seconds.unwrap_or(window.holders.get_send_seconds()))
    }

    /// Updates `request_limit` and `is_fast_reader`.
    pub fn update_limits(&mut self, now: BootTime, window: &Window) {
        let block_seconds = self.busy_seconds.get_mean(MIN_REQUEST_LIMIT as f64).unwrap_or(0.0);
        self.request_limit = ((window.get_max_queue_seconds() / block_seconds) as usize)
            .clamp(MIN_REQUEST_LIMIT, MAX_REQUEST_LIMIT);
        // A reader counts as having this one's link until its requests wait there.
        let send_seconds = window.holders.get_source_seconds(now, &self.send_rate).unwrap_or(0.0);
        self.is_fast_reader = !self.is_holder()
            && window.is_fast()
            && send_seconds * MIN_SHARING_READERS as f64 <= window.holders.get_block_seconds();
    }

    /// Returns the time that it needs for its requests and `extra_count` more, at its recent rate.
    pub fn estimate_queue_seconds(&self, extra_count: usize) -> f64 {
        let live_count = self.requests.iter().filter(|request| !request.is_superseded).count();
        (live_count + extra_count) as f64 * self.block_seconds
    }

    fn get_idle_decay(&self, now: BootTime) -> f64 {
        let half_lives = (now - self.active_at).as_secs_f64() / IDLE_HALF_LIFE_SECONDS;
        if self.requests.is_empty() { (-half_lives).exp2() } else { 1.0 }
    }

    /// Returns `<kind><delivered blocks>/<pending requests>/<latency ms>/<silence ms>/<disk queue ms>+<chunk ms>`.
    pub fn describe_state(&self, now: BootTime) -> String {
        let kind = if !self.is_connected {
            '?'
        } else if self.is_local {
            'L'
        } else if self.is_holder() {
            'H'
        } else {
            'R'
        };
        let (latency_ms, silence_ms) =
            (self.latency_seconds * 1e3, self.get_silence(now).as_millis());
        let status = self.status.unwrap_or_default();
        let (queue_ms, chunk_ms) = (status.queue_micros / 1000, status.chunk_micros / 1000);
        format!(
            "{kind}{}/{}/{latency_ms:.0}/{silence_ms}/{queue_ms}+{chunk_ms}",
            self.delivered_count,
            self.requests.len()
        )
    }

    /// Records the end of the handshake, which took two round trips.
    pub fn mark_connected(&mut self, now: BootTime) {
        self.latency_seconds = (now - self.active_at).as_secs_f64();
        (self.is_reachable, self.is_connected) = (true, true);
        (self.active_at, self.heard_at) = (now, now);
        self.asked_at = self.asked_at.and(Some(now));
    }

    /// Records any message, or a part of one.
    pub fn mark_heard(&mut self, now: BootTime) {
        (self.heard_at, self.asked_at) = (now, None);
    }

    /// Returns how many more blocks may be requested now.
    pub fn count_free_slots(&self, now: BootTime) -> usize {
        if !self.is_connected || self.is_late() || now < self.busy_until {
            return 0;
        }
        let limit = (INITIAL_REQUEST_LIMIT + self.delivered_count).min(self.request_limit);
        limit.saturating_sub(self.requests.len())
    }

    /// Returns whether it has about as many requests as its rate permits.
    pub fn is_saturated(&self) -> bool {
        self.requests.len() * 4 >= self.request_limit * 3
    }

    /// Returns the cost of one more request: latency times queue length. A busy uplink raises it
    /// for every reader, so those that have another source move there.
    pub fn estimate_cost(&self, now: BootTime, extra_seconds: f64) -> f64 {
        let backlog_cost = self.backlog_seconds * BACKLOG_FACTOR * self.get_idle_decay(now);
        let latency_seconds = self.estimate_latency_seconds(now) + backlog_cost;
        (latency_seconds + BASE_COST_SECONDS + extra_seconds) * (self.requests.len() + 1) as f64
    }

    /// Returns for how long the source has owed a block without delivering one, or a reply without
    /// sending anything.
    pub fn get_silence(&self, now: BootTime) -> Duration {
        let oldest = self.requests.front();
        let since = oldest.map(|request| request.sent_at.max(self.active_at));
        since.or(self.asked_at).map_or(Duration::ZERO, |time| now - time)
    }

    pub fn take_request(&mut self, block_id: BlockId) -> Option<PendingRequest> {
        let index = self.requests.iter().position(|request| request.block_id == block_id)?;
        self.requests.remove(index)
    }

    /// Records the time of the requests that other readers have at the source, and a block's delay.
    pub fn record_backlog(&mut self, reported: Duration, queue_delay: Duration) {
        let backlog = reported + queue_delay.mul_f64(QUEUE_DELAY_WEIGHT);
        self.backlog_seconds += (backlog.as_secs_f64() - self.backlog_seconds) * LATENCY_WEIGHT;
    }

    /// Records a block that took `latency`, and returns how long its header was queued on its way.
    pub fn record_block(
        &mut self,
        now: BootTime,
        latency: Duration,
        one_way_micros: u32,
    ) -> Duration {
        self.latency_seconds += (latency.as_secs_f64() - self.latency_seconds) * LATENCY_WEIGHT;
        self.delivered_count += 1;
        let busy_seconds = latency.min(now - self.active_at).as_secs_f64();
        self.busy_seconds.add_samples(busy_seconds, 1.0, SOURCE_SAMPLE_COUNT);
        let weight = BLOCK_TIME_WEIGHT.max(1.0 / self.delivered_count as f64);
        self.block_seconds += (busy_seconds - self.block_seconds) * weight;
        let drift_micros = ((now - self.active_at).as_micros() / MICROS_PER_DRIFT_MICRO) as u32;
        self.active_at = now;
        let min_micros =
            self.min_one_way_micros.unwrap_or(one_way_micros).wrapping_add(drift_micros);
        let excess_micros = (one_way_micros.wrapping_sub(min_micros) as i32).max(0) as u32;
        self.min_one_way_micros = Some(one_way_micros.wrapping_sub(excess_micros));
        Duration::from_micros(excess_micros.into())
    }

    /// Returns the time that a request took to reach the source, plus the one-way delay of a
    /// block through empty queues. The offset between the clocks cancels in the sum.
    pub fn get_transit_time(&self, sent_at: BootTime, requested_at_micros: u32) -> Duration {
        let outbound_micros = requested_at_micros.wrapping_sub(to_wrapping_micros(sent_at));
        let micros = outbound_micros.wrapping_add(self.min_one_way_micros.unwrap_or(0));
        Duration::from_micros((micros as i32).max(0) as u64)
    }
}
