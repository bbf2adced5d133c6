//! Slow background moves to other hosts and zones, to better availability tiers, and to fewer holders.
//!
//! The local peer scans its segments, and *offers* one at a time by setting its guest flag. The copy
//! then moves as that of a guest does.

use std::time::Duration;

use heronfs_proto::replica::SegmentFlags;
use heronfs_proto::{BootTime, ChunkBitmap, MAX_COPIES, RingKey, SegmentId};
use heronfs_ring::{PeerInfo, SWARM_PEERS_PER_SIDE, View};

use crate::ReplicaControl;
use crate::backoff::Deadline;
use crate::drop::take_chunks;
use crate::plan::merge::select_merge_mover;
use crate::plan::rank::PeerClass;
use crate::plan::spread::select_spread_move;
use crate::plan::tier::select_tier_move;
use crate::segment::Segment;
use crate::table::SegmentIndex;

/// The pause between two scans of all segments.
const SCAN_INTERVAL: Duration = Duration::from_secs(30);
/// A scan reads this many segments at a time, and a move is checked, at this interval.
const SCAN_BATCH_COUNT: usize = 256;
const STEP_INTERVAL: Duration = Duration::from_millis(500);
/// The mean rate at which one peer gives up copies: 180 GB a day.
const MOVE_BYTES_PER_SECOND: f64 = (2 << 20) as f64;
/// The same for urgent moves, which storm control slows on busy links.
const URGENT_MOVE_BYTES_PER_SECOND: f64 = (16 << 20) as f64;
/// An offer is withdrawn if no chunk has been dropped after this long.
const OFFER_TIMEOUT: Duration = Duration::from_secs(30);
/// The next move waits for the refill of this one, for at most this long.
const MOVE_TIMEOUT: Duration = Duration::from_secs(3600);
/// A whole copy moves away once. A mover can get a part of a scattered segment back from a later move.
const MAX_PARTIAL_MOVE_COUNT: u8 = 4;

#[derive(Debug)]
pub(crate) struct TierMoves {
    pub deadline: Deadline,
    /// The next segment of the scan.
    cursor: SegmentIndex,
    offer: Option<Offer>,
    /// Until then, the scan offers only urgent moves.
    pause_end_time: BootTime,
    /// Whether this scan has passed a move during that pause.
    has_deferred_move: bool,
}

#[derive(Clone, Copy, Debug)]
struct Offer {
    segment_id: SegmentId,
    chunks: ChunkBitmap,
    start_time: BootTime,
    is_withdrawn: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Urgency {
    /// The move needs idle links, and the end of the pause after the previous one.
    Background,
    Urgent,
}

impl TierMoves {
    pub fn new(now: BootTime) -> Self {
        Self {
            deadline: Deadline(Some(now + SCAN_INTERVAL)),
            cursor: 0,
            offer: None,
            pause_end_time: now,
            has_deferred_move: false,
        }
    }

    pub fn is_offered(&self, segment_id: SegmentId) -> bool {
        self.offer.is_some_and(|offer| offer.segment_id == segment_id && !offer.is_withdrawn)
    }

    /// Ends the offer of a segment of which the local peer has pulled a chunk. It would otherwise drop
    /// and pull that chunk in turn.
    pub fn withdraw_offer(&mut self, segment_id: SegmentId) {
        if let Some(offer) = self.offer.as_mut().filter(|offer| offer.segment_id == segment_id) {
            offer.is_withdrawn = true;
        }
    }
}

/// Returns how often `local` has moved `segment` away while it had its present tier.
fn count_moves(segment: &Segment, local: &PeerInfo) -> u8 {
    if segment.moved_from_tier == local.availability_tier { segment.move_count } else { 0 }
}

impl ReplicaControl {
    /// Does the next step of the current move, or of the scan.
    pub(crate) fn continue_tier_moves(&mut self, now: BootTime, view: &View) {
        let next_time = match self.tier_moves.offer {
            Some(offer) => self.check_offer(now, view, offer),
            None => self.continue_scan(now, view),
        };
        self.tier_moves.deadline.schedule(next_time.max(now + STEP_INTERVAL));
    }

    /// Ends `offer` if its move is complete or has timed out. Returns the time of the next step.
    fn check_offer(&mut self, now: BootTime, view: &View, offer: Offer) -> BootTime {
        if let Some(index) = self.table.find(offer.segment_id) {
            let segment = &self.table[index];
            let has_started =
                offer.is_withdrawn || offer.chunks & !segment.get_stored_chunks() != 0;
            let census = self.take_census(now, view, segment);
            let is_complete = segment.get_stored_chunks() == 0
                && census.select_below(self.config.parameters.target_copies) == 0;
            let timeout = if has_started { MOVE_TIMEOUT } else { OFFER_TIMEOUT };
            if !is_complete && !offer.is_withdrawn && now - offer.start_time < timeout {
                return now;
            }
            if has_started {
                let segment = &mut self.table[index];
                segment.move_count = count_moves(segment, view.local()) + 1;
                segment.moved_from_tier = view.local().availability_tier;
            }
            self.table.mark_dirty(index);
        }
        self.tier_moves.offer = None;
        let bytes = self.estimate_bytes(offer.chunks) as f64;
        let compute_end_time = |rate| offer.start_time + Duration::from_secs_f64(bytes / rate);
        self.tier_moves.pause_end_time = compute_end_time(MOVE_BYTES_PER_SECOND);
        compute_end_time(URGENT_MOVE_BYTES_PER_SECOND)
    }

    /// Offers the next segment that should move. Returns the time of the next step.
    fn continue_scan(&mut self, now: BootTime, view: &View) -> BootTime {
        let (local, tier) = (&**view.local(), view.local().get_availability_tier());
        if !view.is_view_stable() || self.absences.is_mass_absence {
            return now + SCAN_INTERVAL;
        }
        let has_better_neighbor =
            view.list_neighbors().any(|it| it.get_availability_tier().is_worth_move_from(tier));
        let is_paused = now < self.tier_moves.pause_end_time;
        let can_spread =
            view.list_neighbors().any(|it| it.host_id != local.host_id || it.zone != local.zone);
        if local.link_busy && !has_better_neighbor && !can_spread {
            return now + SCAN_INTERVAL;
        }
        let start_index = self.tier_moves.cursor;
        for index in start_index..self.table.get_end_index().min(start_index + SCAN_BATCH_COUNT) {
            self.tier_moves.cursor = index + 1;
            if let Some(segment) = self.table.get_segment(index)
                && (has_better_neighbor
                    || segment.records.iter().any(|it| it.held & !segment.held != 0)
                    || can_spread && self.is_concentrated(local, segment))
                && let Some(urgency) = self.find_local_move(now, view, segment)
            {
                if urgency == Urgency::Background && is_paused {
                    self.tier_moves.has_deferred_move = true;
                    continue;
                }
                let offer = Offer {
                    segment_id: segment.id,
                    chunks: segment.held,
                    start_time: now,
                    is_withdrawn: false,
                };
                self.tier_moves.offer = Some(offer);
                self.table.mark_dirty(index);
                return now;
            }
        }
        if self.tier_moves.cursor < self.table.get_end_index() {
            return now;
        }
        self.tier_moves.cursor = 0;
        match std::mem::take(&mut self.tier_moves.has_deferred_move) {
            true => self.tier_moves.pause_end_time.min(now + SCAN_INTERVAL),
            false => now + SCAN_INTERVAL,
        }
    }

    /// Returns whether another holder of `segment` is on the host of `local`, or two are in its zone.
    fn is_concentrated(&self, local: &PeerInfo, segment: &Segment) -> bool {
        let list_holders = || {
            let records = self.subscriber.list_records(segment);
            records
                .filter(|(record, _)| record.held & segment.held != 0)
                .map(|(_, link)| &link.peer)
        };
        list_holders().any(|it| it.host_id == local.host_id)
            || !local.zone.is_empty()
                && list_holders().filter(|it| it.zone == local.zone).count() >= 2
    }

    /// Returns the urgency of a move of the local copy of `segment`, if that should move next.
    fn find_local_move(&self, now: BootTime, view: &View, segment: &Segment) -> Option<Urgency> {
        let (local, key) = (view.local(), segment.key);
        if segment.held == 0
            || segment.has_activity()
            || segment.is_dead()
            || now < self.move_delay.get_move_time(key)
        {
            return None;
        }
        let swarm = view.get_swarm(key)?;
        let census = self.take_census(now, view, segment);
        let max_move_count = if segment.held == census.known { 1 } else { MAX_PARTIAL_MOVE_COUNT };
        let is_settled = count_moves(segment, local) < max_move_count
            && census.select_below(self.config.parameters.target_copies) == 0
            && census.counts.select_at_least(MAX_COPIES + 1) == 0
            && census.replicas.iter().all(|replica| {
                (replica.state.pulling, replica.state.flags) == (0, SegmentFlags::default())
                    && PeerClass::from(replica.peer) < PeerClass::AboveOfferLimit
                    && !view.is_suspected(replica.peer.peer_id())
            });
        if !is_settled || !self.subscriber.has_all_records(key, swarm) {
            return None;
        }
        let members = Vec::from_iter(swarm.list_members().map(|peer| &**peer));
        // A peer of 0.2.0 ranks by other rules, and could claim the refill.
        if members.iter().any(|peer| peer.availability_tier.is_none()) {
            return None;
        }
        let segment_bytes = self.estimate_bytes(census.known);
        let holdings = Vec::from_iter(census.list_holders().map(|it| (it.peer, it.state.held)));
        let can_receive = |peer: &PeerInfo| self.can_receive_move(view, key, &members, peer);
        let can_receive_idle = |peer: &PeerInfo| !peer.link_busy && can_receive(peer);
        // After an upload with slow targets, the chunks of a segment have different holders.
        let (mut remaining, mut has_tier_move, mut is_mover) = (census.known, false, false);
        while remaining != 0 {
            let bit = take_chunks(remaining, 1);
            let select_alike = |held: ChunkBitmap| if held & bit != 0 { held } else { !held };
            remaining &=
                !holdings.iter().fold(ChunkBitmap::MAX, |all, it| all & select_alike(it.1));
            let holders =
                holdings.iter().filter(|(_, held)| held & bit != 0).map(|(peer, _)| *peer);
            let holders = Vec::from_iter(holders);
            let spread_move = select_spread_move(key, segment_bytes, &members, &holders);
            let spread_move = spread_move.filter(|it| can_receive(it.receiver));
            match spread_move.or_else(|| select_tier_move(key, segment_bytes, &members, &holders)) {
                Some(it) if it.is_urgent && can_receive(it.receiver) => {
                    if it.mover.peer_id() == local.peer_id() {
                        return Some(Urgency::Urgent);
                    }
                    has_tier_move = true;
                }
                Some(it) if can_receive_idle(it.receiver) => {
                    is_mover |= it.mover.peer_id() == local.peer_id();
                    has_tier_move = true;
                }
                _ => {}
            }
        }
        // A merge before the moves to better tiers could move a chunk twice.
        is_mover |= !has_tier_move
            && select_merge_mover(key, segment_bytes, &holdings, can_receive_idle)
                .is_some_and(|mover| mover.peer_id() == local.peer_id());
        (is_mover && !local.link_busy).then_some(Urgency::Background)
    }

    /// Returns whether `receiver`, one of the `members` of the swarm of `key`, can take a copy now.
    fn can_receive_move(
        &self,
        view: &View,
        key: RingKey,
        members: &[&PeerInfo],
        receiver: &PeerInfo,
    ) -> bool {
        // A receiver that is a member only while others are absent would pass the copy on each morning.
        let distance = receiver.get_positions().measure_distance(key);
        let position = members.iter().take_while(|it| it.peer_id() != receiver.peer_id()).count();
        position / 2 + self.absences.count_absent_within(key, distance) < SWARM_PEERS_PER_SIDE
            && !view.is_suspected(receiver.peer_id())
    }

    /// Returns an upper bound on the size of `chunks`.
    fn estimate_bytes(&self, chunks: ChunkBitmap) -> u64 {
        u64::from(chunks.count_ones()) * self.config.parameters.chunk_size.bytes()
    }
}
