//! The transfers of pulls: a load at the source's holder, then storm control at both hosts.
//!
//! Each tick distributes the bytes that the rate limits allow, as a peer's limiter does: by priority,
//! then the oldest transfer first. A reader that starts therefore also slows the running transfers.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_exchange::BlockId;
use heronfs_peer::PeerInput;
use heronfs_peer::repair_rate::{Direction, LinkCounters, PullPriority, RepairRateLimiter};
use heronfs_proto::read::{BufferState, HEARTBEAT_INTERVAL, LoadRequest};
use heronfs_proto::transfer::TrafficClass;
use heronfs_proto::{BLOCK_BYTES, BootTime, ChunkId, ChunkSize};

use super::chunk_reader::ASSIGNED_CHUNK_COUNT;
use super::{DataPlane, HolderClient, START_OFFSET};
use crate::HostId;
use crate::content::get_chunk_blocks;
use crate::event::LocalEvent;

/// Without any traffic, storm control would wait for the interface's counters to be updated.
const GOSSIP_RATE: f64 = 2000.0;
/// The daemon tries the next source first if this one needs longer to read the chunk.
const MAX_DISK_DELAY: Duration = Duration::from_secs(3);
/// The daemon reports delayed pulls at this interval.
const DELAY_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// One chunk on its way from a holder to a peer that pulls it. Transfers are ordered as a peer's
/// limiter serves them: by priority, then the oldest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Transfer {
    pub priority: PullPriority,
    pub start_time: Duration,
    pub source: HostId,
    pub destination: HostId,
    pub chunk_id: ChunkId,
    /// The pull tries another source if this one delays it.
    pub may_switch_source: bool,
}

/// Why a transfer stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TransferOutcome {
    Complete,
    /// Its source has ended, or has no copy.
    Failed,
    /// The disk, the memory or the rate limit of its source delays it.
    Busy,
}

/// The storm control of one host.
pub(super) struct Limiter {
    control: RepairRateLimiter,
    /// The readers' bytes at `sampled_at`, which storm control obtains by subtracting its own, and
    /// their time on the links.
    counters: LinkCounters,
    reader_times: [Duration; 2],
    sampled_at: BootTime,
    delay_reported_at: BootTime,
    /// The token buckets, by direction and by class: the bytes, and the time of their last refill.
    buckets: [[(f64, BootTime); 3]; 2],
}

impl Limiter {
    /// Creates a limiter that has measured `link_rate` before `now`.
    pub fn new(now: BootTime, link_rate: f64) -> Self {
        let counters = [(link_rate * START_OFFSET.as_secs_f64()) as u64; 2];
        let mut control = RepairRateLimiter::default();
        control.handle_sample(BootTime::ZERO + (now - BootTime::ZERO - START_OFFSET), [0; 2]);
        control.handle_sample(now, counters);
        let (reader_times, buckets) = Default::default();
        Self { control, counters, reader_times, sampled_at: now, delay_reported_at: now, buckets }
    }

    /// Spends `bytes`. Also with none, `class` has a backlog.
    fn request_bytes(&mut self, direction: Direction, class: TrafficClass, bytes: f64) {
        let (tokens, now) = &mut self.buckets[direction as usize][class as usize];
        *tokens -= bytes;
        self.control.record_request(*now, direction, class, bytes);
    }
}

#[derive(Clone, Copy, Default)]
struct Progress {
    /// The connection to the source's holder, from the pull's first turn at its own limiter.
    connection_id: Option<u64>,
    loaded_at: Option<BootTime>,
    moved_bytes: u64,
    /// The last time at which the transfer did not wait for its source.
    granted_at: BootTime,
}

#[derive(Default)]
pub(super) struct Pulls {
    transfers: BTreeMap<Transfer, Progress>,
    has_timer: bool,
    is_repair_blocked: bool,
}

impl DataPlane {
    /// Sets the payload rate of every host's link, in bytes per second. Storm control knows it.
    pub fn set_link_rate(&mut self, link_rate: f64) {
        self.profile.block_time = Duration::from_secs_f64(BLOCK_BYTES as f64 / link_rate);
        self.hosts.iter_mut().for_each(|host| host.limiter = Limiter::new(self.now, link_rate));
    }

    /// From now on, only the transfers of last copies make progress.
    pub fn block_repairs(&mut self) {
        self.pulls.is_repair_blocked = true;
    }

    /// Returns the number of running transfers of pulls.
    pub fn count_transfers(&self) -> usize {
        self.pulls.transfers.len()
    }

    /// Starts `transfer`. Its destination gets a [`LocalEvent::TransferEnded`].
    pub(crate) fn begin_transfer(&mut self, transfer: Transfer) {
        self.pulls.transfers.insert(transfer, Progress::default());
        self.schedule_pull_tick();
        let limiter = &self.hosts[transfer.destination.0].limiter;
        let (tokens, refilled_at) =
            limiter.buckets[Direction::Receive as usize][transfer.priority.class as usize];
        if tokens > 0.0 || self.now - refilled_at > self.profile.pull_tick {
            self.request_pull_load(transfer);
        }
    }

    /// Ends `transfer` without an event, if it runs.
    pub(crate) fn cancel_transfer(&mut self, transfer: Transfer) {
        if let Some(id) = self.pulls.transfers.remove(&transfer).and_then(|it| it.connection_id) {
            self.disconnect_from_holder(transfer.source.0, id, transfer.chunk_id.blob_id);
        }
    }

    /// Gives storm control the counters of `host`, and returns whether its link is busy, and whether
    /// its downlink is.
    pub(crate) fn sample_link(&mut self, host: usize) -> [bool; 2] {
        let (now, link_rate, host) =
            (self.now, self.profile.get_link_rate(), &mut self.hosts[host]);
        let limiter = &mut host.limiter;
        if limiter.control.needs_sample(now) {
            let elapsed = now - std::mem::replace(&mut limiter.sampled_at, now);
            for (index, link) in host.links.iter().enumerate() {
                let added = link.get_reader_time(now).saturating_sub(limiter.reader_times[index]);
                limiter.reader_times[index] += added;
                let rate = GOSSIP_RATE + link_rate * added.div_duration_f64(elapsed);
                limiter.counters[index] += (rate.min(link_rate) * elapsed.as_secs_f64()) as u64;
            }
            limiter.control.handle_sample(now, limiter.counters);
        }
        [limiter.control.is_link_busy(), limiter.control.is_downlink_busy()]
    }

    pub(super) fn end_transfers_from(&mut self, source: usize) {
        let transfers = self.pulls.transfers.keys().filter(|it| it.source.0 == source);
        for transfer in Vec::from_iter(transfers.copied()) {
            self.end_transfer(transfer, TransferOutcome::Failed);
        }
    }

    pub(super) fn handle_pull_state(&mut self, transfer: Transfer, state: BufferState) {
        match state {
            BufferState::Loaded { .. } => {
                let progress = self.pulls.transfers.entry(transfer);
                progress.and_modify(|progress| progress.loaded_at = Some(self.now));
            }
            BufferState::Queued { delay_micros }
                if !transfer.may_switch_source
                    || Duration::from_micros(delay_micros.into()) <= MAX_DISK_DELAY => {}
            BufferState::Absent => self.end_transfer(transfer, TransferOutcome::Failed),
            _ => self.end_transfer(transfer, TransferOutcome::Busy),
        }
    }

    fn end_transfer(&mut self, transfer: Transfer, outcome: TransferOutcome) {
        self.cancel_transfer(transfer);
        let event = LocalEvent::TransferEnded(Box::new(transfer), outcome);
        self.peer_events.push_back((transfer.destination, event));
    }

    fn request_pull_load(&mut self, transfer: Transfer) {
        let Transfer { source, chunk_id, priority, .. } = transfer;
        let connection_id = self.connect_to_holder(source.0, HolderClient::Pull(transfer));
        let progress = Progress {
            connection_id: Some(connection_id),
            granted_at: self.now,
            ..Progress::default()
        };
        self.pulls.transfers.insert(transfer, progress);
        let (blob_id, blocks) = (chunk_id.blob_id, get_chunk_blocks(chunk_id));
        let request = LoadRequest { blob_id, blocks, slack_micros: 0, class: Some(priority.class) };
        self.request_load(source.0, connection_id, request);
    }

    fn schedule_pull_tick(&mut self) {
        if self.pulls.transfers.is_empty() || std::mem::replace(&mut self.pulls.has_timer, true) {
            return;
        }
        self.schedule(self.now + self.profile.pull_tick, |plane| {
            for transfer in Vec::from_iter(plane.pulls.transfers.keys().copied()) {
                if !plane.pulls.is_repair_blocked
                    || transfer.priority.class == TrafficClass::LastCopy
                {
                    plane.advance_transfer(transfer);
                }
            }
            plane.pulls.has_timer = false;
            plane.schedule_pull_tick();
        });
    }

    /// Returns the whole bytes that the limiter of `host` still grants in this tick.
    fn get_budget(&mut self, host: usize, direction: Direction, class: TrafficClass) -> f64 {
        self.sample_link(host);
        let Limiter { control, buckets, .. } = &mut self.hosts[host].limiter;
        let (tokens, refilled_at) = &mut buckets[direction as usize][class as usize];
        if std::mem::replace(refilled_at, self.now) != self.now {
            let rate = control.get_rate_limit(self.now, direction, class);
            let tick_bytes = (rate * self.profile.pull_tick.as_secs_f64()).floor();
            *tokens = tokens.min(tick_bytes) + tick_bytes;
        }
        *tokens
    }

    /// Moves the bytes of the tick that ends now.
    fn advance_transfer(&mut self, transfer: Transfer) {
        let Some(mut progress) = self.pulls.transfers.get(&transfer).copied() else { return };
        let (from, to, class) =
            (transfer.source.0, transfer.destination.0, transfer.priority.class);
        let receive_bytes = self.get_budget(to, Direction::Receive, class);
        let (Some(connection_id), Some(loaded_at)) = (progress.connection_id, progress.loaded_at)
        else {
            if progress.connection_id.is_none() {
                if receive_bytes > 0.0 {
                    self.request_pull_load(transfer);
                }
            } else if transfer.may_switch_source && self.now - progress.granted_at > MAX_DISK_DELAY
            {
                self.end_transfer(transfer, TransferOutcome::Busy);
            }
            return;
        };
        let send_bytes = self.get_budget(from, Direction::Send, class);
        let loaded_bytes = (self.now - loaded_at).as_secs_f64() * self.profile.get_link_rate();
        let remaining_bytes = (ChunkSize::DEFAULT.bytes() - progress.moved_bytes) as f64;
        let max_bytes = remaining_bytes.min(loaded_bytes).min(send_bytes).min(receive_bytes);
        let bytes = self.send_pull_bytes(from, to, max_bytes);
        // An end sees a request only if the other end does not hold the transfer back.
        if receive_bytes > 0.0 {
            self.hosts[from].limiter.request_bytes(Direction::Send, class, bytes);
        }
        if send_bytes > 0.0 {
            self.hosts[to].limiter.request_bytes(Direction::Receive, class, bytes);
        }
        if send_bytes > 0.0 || receive_bytes <= 0.0 {
            progress.granted_at = self.now;
        }
        if progress.moved_bytes == 0 && bytes > 0.0 {
            self.traffic.started_pull_bytes += ChunkSize::DEFAULT.bytes();
        }
        let leaf_index = progress.moved_bytes / BLOCK_BYTES as u64;
        progress.moved_bytes += bytes as u64;
        self.pulls.transfers.insert(transfer, progress);
        if progress.moved_bytes == ChunkSize::DEFAULT.bytes() {
            self.end_transfer(transfer, TransferOutcome::Complete);
        } else if self.now - progress.granted_at.max(loaded_at) >= HEARTBEAT_INTERVAL {
            let reported_at = &mut self.hosts[to].limiter.delay_reported_at;
            if transfer.may_switch_source {
                self.end_transfer(transfer, TransferOutcome::Busy);
            } else if self.now - *reported_at >= DELAY_REPORT_INTERVAL {
                *reported_at = self.now;
                let event = LocalEvent::Input(Box::new(PeerInput::PullsDelayed));
                self.peer_events.push_back((transfer.destination, event));
            }
        } else if progress.moved_bytes / BLOCK_BYTES as u64 > leaf_index {
            // A block that is read renews the reservation.
            let index = get_chunk_blocks(transfer.chunk_id).start + leaf_index as u32;
            let block_id = BlockId { blob_id: transfer.chunk_id.blob_id, index };
            self.update_provider(from, connection_id, |it, now| _ = it.read_block(now, block_id));
        }
    }

    /// Puts up to `max_bytes` on the links between two hosts for one tick, and returns the amount.
    fn send_pull_bytes(&mut self, from: usize, to: usize, max_bytes: f64) -> f64 {
        let (now, tick, hops) = (self.now, self.profile.pull_tick, self.list_hops(from, to));
        let tick_bytes = self.profile.get_link_rate() * tick.as_secs_f64();
        let get_limit = |&hop: &usize| {
            let (link, link_count) = self.get_link(from, to, hop);
            let flow_count = (link_count > 1).then_some(link_count * ASSIGNED_CHUNK_COUNT);
            link.get_pull_share(now, tick, flow_count) * tick_bytes * f64::from(link_count)
        };
        let bytes = hops.iter().map(get_limit).fold(max_bytes, f64::min).floor();
        for &hop in hops.iter().filter(|_| bytes > 0.0) {
            let (link, link_count) = self.get_link(from, to, hop);
            link.add_pull(bytes / tick_bytes / f64::from(link_count));
        }
        self.traffic.pull_bytes += bytes;
        if self.hosts[from].zone != self.hosts[to].zone {
            self.traffic.cross_zone_pull_bytes += bytes;
        }
        bytes
    }
}

#[cfg(test)]
mod tests;
