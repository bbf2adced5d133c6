//! The state machine: dispatches inputs and timers, then evaluates the segments that they touched.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use fixedbitset::FixedBitSet;
use heronfs_proto::replica::{KeyRange, MAX_ANNOUNCED_EPOCHS, ReplicaBody, ReplicaMessage};
use heronfs_proto::{BootTime, ChunkBitmap, ChunkId, PeerId, RingKey, SegmentId, VolumeId};
use heronfs_ring::{DownReason, PeerInfo, RingEvent, SWARM_PEERS_PER_SIDE, View};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::absences::Absences;
use crate::backoff::Deadline;
use crate::chunk_reads::ChunkReads;
use crate::drop::Drops;
use crate::epochs::{KnownEpochs, build_probe_id};
use crate::erosion::Erosion;
use crate::eviction::Eviction;
use crate::gossip::{Publisher, Subscriber, get_local_keys};
use crate::guest::Guest;
use crate::host_lag::HostLag;
use crate::index_checks::IndexChecks;
use crate::key_set::KeySet;
use crate::move_delay::MoveDelay;
use crate::outbox::Outbox;
use crate::plan::rank::PeerClass;
use crate::pull::Pulls;
use crate::reclaim::Reclaim;
use crate::segment::FillState;
use crate::stored_metadata::{Marker, decode_fill_state};
use crate::summary::Totals;
use crate::suspect_content::SuspectContent;
use crate::table::SegmentTable;
use crate::tier_moves::TierMoves;
use crate::{DeleteReason, ReplicaConfig, ReplicaInput, ReplicaOutput};

/// A joining peer subscribes after its view has been unchanged for this long. A partial view has a
/// wide range and distant neighbors, whose snapshots would be discarded moments later.
const JOIN_QUIET_PERIOD: Duration = Duration::from_millis(200);
/// It subscribes at the latest this long after its start.
const MAX_JOIN_DURATION: Duration = Duration::from_secs(5);
/// Changes that can affect the waiting segments are batched for this long.
const NEWS_DELAY: Duration = Duration::from_millis(20);
/// A leaving peer stays for this long, to hear of other holders that leave at the same time.
const MIN_LEAVE_DURATION: Duration = Duration::from_millis(200);
/// Work that no message bounds is done for this many segments at a time, and at this interval, so
/// that the thread also serves probes and Raft.
const BATCH_SEGMENT_COUNT: usize = 256;
const BATCH_INTERVAL: Duration = Duration::from_millis(2);
/// A timer separates the starts of two segments, so a lack of CPU time shows before a burst has begun.
const MIN_START_INTERVAL: Duration = Duration::from_millis(2);

/// Bitmap gossip and replica control for one peer.
///
/// Pass every ring event before any other input that follows it, with the ring's current view.
#[derive(Debug)]
pub struct ReplicaControl {
    pub(crate) config: ReplicaConfig,
    pub(crate) start_time: BootTime,
    pub(crate) rng: ChaCha8Rng,
    pub(crate) outbox: Outbox,
    pub(crate) table: SegmentTable,
    pub(crate) publisher: Publisher,
    pub(crate) subscriber: Subscriber,
    pub(crate) pulls: Pulls,
    pub(crate) drops: Drops,
    pub(crate) eviction: Eviction,
    pub(crate) erosion: Erosion,
    pub(crate) guest: Guest,
    pub(crate) tier_moves: TierMoves,
    pub(crate) absences: Absences,
    pub(crate) reclaim: Reclaim,
    pub(crate) checks: IndexChecks,
    pub(crate) epochs: KnownEpochs,
    pub(crate) reads: ChunkReads,
    /// The segments that have a [`Marker::Uncompared`].
    pub(crate) uncompared_ids: BTreeSet<SegmentId>,
    pub(crate) suspect_content: SuspectContent,
    pub(crate) totals: Totals,
    pub(crate) lag: HostLag,
    /// The time of the next turn to start the pulls or drops of segments.
    start_deadline: Deadline,
    /// The segments that may still start before that.
    remaining_start_count: u32,
    /// The keys whose next position clockwise is a local one.
    nearest_range: KeySet,
    /// The keys whose swarms include the local peer, unless it is detached.
    member_range: KeySet,
    /// The number of local positions that the ranges are for.
    position_count: usize,
    /// The local peer is outside the ring: a guest of every swarm, which receives no gossip.
    is_detached: bool,
    is_unreachable: bool,
    pub(crate) move_delay: MoveDelay,
    /// The segments whose decision depends on peers without a record.
    pub(crate) waiting_segments: FixedBitSet,
    /// The segments for which a leaving local peer is needed as a source.
    pub(crate) segments_at_risk: FixedBitSet,
    /// The earliest time at which a leaving local peer may exit.
    pub(crate) exit_time: Option<BootTime>,
    next_batch_time: BootTime,
    local_class: PeerClass,
    /// Set while `member_range` lags behind the view. No segment is evaluated meanwhile.
    view_deadline: Deadline,
    news_deadline: Deadline,
    exit_deadline: Deadline,
    /// The earliest of all deadlines. The owner polls it after inputs to other components too.
    next_timeout: Option<BootTime>,
}

impl ReplicaControl {
    /// Starts from the durable chunks and the stored metadata of each segment.
    pub fn new(
        now: BootTime,
        view: &View,
        config: ReplicaConfig,
        inventory: BTreeMap<SegmentId, ChunkBitmap>,
        metadata: BTreeMap<SegmentId, Vec<u8>>,
    ) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(config.random_seed ^ view.local().incarnation.0);
        let mut control = Self {
            absences: Absences::new(now, &config),
            tier_moves: TierMoves::new(now),
            config,
            start_time: now,
            subscriber: Subscriber::new(rng.random()),
            rng,
            outbox: Outbox::new(view.local().incarnation),
            table: SegmentTable::default(),
            publisher: Publisher::default(),
            pulls: Pulls::default(),
            drops: Drops::default(),
            eviction: Eviction::default(),
            erosion: Erosion::default(),
            guest: Guest::default(),
            reclaim: Reclaim::new(now),
            checks: IndexChecks::default(),
            epochs: KnownEpochs::default(),
            reads: ChunkReads::default(),
            uncompared_ids: BTreeSet::new(),
            suspect_content: SuspectContent::default(),
            totals: Totals::default(),
            lag: HostLag::default(),
            start_deadline: Deadline::default(),
            remaining_start_count: 0,
            nearest_range: KeySet::from_ranges([KeyRange::ALL]),
            member_range: KeySet::from_ranges([KeyRange::ALL]),
            position_count: view.local().get_positions().count(),
            is_detached: false,
            is_unreachable: false,
            move_delay: MoveDelay::default(),
            waiting_segments: FixedBitSet::new(),
            segments_at_risk: FixedBitSet::new(),
            exit_time: None,
            next_batch_time: now,
            local_class: PeerClass::HasRoom,
            view_deadline: Deadline(Some(now)),
            news_deadline: Deadline::default(),
            exit_deadline: Deadline::default(),
            next_timeout: None,
        };
        for (segment_id, held) in inventory {
            let index = control.table.find_or_insert(segment_id);
            control.table[index].held = held;
        }
        for (key, bytes) in metadata {
            match Marker::from_key(key) {
                Some(Marker::Uncompared(segment_id)) => {
                    control.uncompared_ids.insert(segment_id);
                    control.checks.request_hashes(segment_id);
                }
                Some(Marker::Epoch { volume_id, epoch, is_superseded }) => {
                    control.epochs.insert_epoch((volume_id, epoch), is_superseded);
                }
                Some(Marker::Absence(absence)) => control.absences.restore_absence(absence),
                None => {
                    let index = control.table.find_or_insert(key);
                    control.table[index].fill = decode_fill_state(&bytes);
                }
            }
        }
        control.outbox.epochs = control.epochs.list_current();
        for peer in view.list_neighbors() {
            control.handle_ring_event(now, view, RingEvent::Up(peer.clone()));
        }
        control.handle_local_change(now, view);
        // This evaluates the whole inventory, so that the first snapshots are complete.
        control.handle_timeout(now, view);
        control
    }

    /// Applies one event.
    pub fn handle_input(&mut self, now: BootTime, view: &View, input: ReplicaInput) {
        match input {
            ReplicaInput::Ring(event) => self.handle_ring_event(now, view, event),
            ReplicaInput::Message(sender_id, message) => {
                self.handle_message(now, view, sender_id, message)
            }
            ReplicaInput::UploadFinished { chunk_id, is_stored } => {
                self.finish_upload(now, chunk_id, is_stored)
            }
            ReplicaInput::PullFinished { chunk_id, stored_length } => {
                self.finish_pull(now, view, chunk_id, stored_length)
            }
            ReplicaInput::PullsDelayed => self.handle_pull_delay(now),
            ReplicaInput::ChunkLost(chunk_id) => {
                let index = self.table.find_or_insert(chunk_id.segment_id());
                // The store publishes a chunk before its transfer ends here, and may have lost it since.
                let activity = self.table[index].activity_mut();
                activity.invalidated |= activity.get_transferring_chunks() & chunk_id.bit();
                let chunks = self.table[index].get_stored_chunks() & chunk_id.bit();
                self.delete_chunks(index, chunks, DeleteReason::Lost);
            }
            ReplicaInput::DeleteFinished(segment_id, chunks) => {
                let index = self.table.find_or_insert(segment_id);
                let activity = self.table[index].activity_mut();
                let deferred = activity.deferred_deletes & chunks;
                activity.deleting &= !chunks;
                activity.deferred_deletes &= !chunks;
                self.delete_chunks(index, deferred, DeleteReason::Lost);
            }
            ReplicaInput::ChunksRead(result) => self.finish_read(now, view, result),
            ReplicaInput::IndexChecked(check, answer) => {
                self.finish_index_check(now, check, answer)
            }
            ReplicaInput::CompareSegment(segment_id) => self.request_comparison(segment_id),
            ReplicaInput::ContentConfirmed(segment_id, chunks) => {
                self.publisher.expedite_change(now, (segment_id.ring_key(), segment_id));
                self.suspect_content.confirm_uploads(segment_id, chunks)
            }
            ReplicaInput::CheckEpoch(group) => {
                self.checks.request_urgent_status(build_probe_id(VolumeId::from_group(group)))
            }
            ReplicaInput::VolumeDeleted(volume_id) => self.handle_volume_deletion(now, volume_id),
            ReplicaInput::SwarmFound(key, members) => self.handle_swarm(now, view, key, &members),
        }
        self.run_pending_work(now, view);
        self.update_next_timeout(now);
    }

    /// Runs the timers that are due at `now`. An early call has no effect.
    pub fn handle_timeout(&mut self, now: BootTime, view: &View) {
        if let Some(deadline) = self.next_timeout.take_if(|deadline| *deadline <= now) {
            self.lag.record_timer(now, deadline);
        }
        let delay = self.lag.get_delay(now);
        if std::mem::replace(&mut self.publisher.extra_interval, delay) != delay {
            self.subscriber.set_gossip_delay(delay);
        }
        if self.view_deadline.take_if_due(now) {
            self.update_ranges(now, view);
        }
        if self.news_deadline.take_if_due(now) {
            self.table.defer_set(&self.waiting_segments);
        }
        self.exit_deadline.take_if_due(now);
        self.start_deadline.take_if_due(now);
        if self.pulls.probe_deadline.take_if_due(now) {
            self.probe_sources(now);
        }
        self.expire_drops(now);
        if self.eviction.deadline.take_if_due(now) {
            self.evict_copies(now, view);
        }
        if self.erosion.deadline.take_if_due(now) {
            self.verify_eroded_chunk(now, view);
        }
        self.start_guest_round(now);
        if self.absences.deadline.take_if_due(now) {
            self.absences.review_absences(now, self.get_unix_seconds(now), view, &mut self.outbox);
        }
        if self.suspect_content.deadline.take_if_due(now) {
            self.compare_unconfirmed_uploads(now);
        }
        if self.tier_moves.deadline.take_if_due(now) {
            self.continue_tier_moves(now, view);
        }
        self.run_pending_work(now, view);
        self.publisher.handle_timeout(now, view.local(), &mut self.outbox);
        self.update_next_timeout(now);
    }

    /// Returns the next action. Call it until `None` after every input.
    pub fn poll_output(&mut self) -> Option<ReplicaOutput> {
        self.outbox.pop()
    }

    /// Returns the next deadline for [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Option<BootTime> {
        self.next_timeout
    }

    pub(crate) fn update_next_timeout(&mut self, now: BootTime) {
        let deadlines = [
            self.view_deadline.0,
            self.news_deadline.0,
            self.exit_deadline.0,
            self.start_deadline.0,
            self.pulls.probe_deadline.0,
            self.get_batch_deadline().filter(|_| self.view_deadline.0.is_none()),
            self.subscriber.poll_timeout().filter(|_| self.view_deadline.0.is_none()),
            Some(self.publisher.poll_timeout()),
            self.checks.poll_timeout().filter(|_| self.view_deadline.0.is_none()),
            self.drops.poll_timeout(),
            self.eviction.deadline.0,
            self.erosion.deadline.0,
            self.guest.poll_timeout(),
            self.absences.deadline.0,
            self.tier_moves.deadline.0,
            self.suspect_content.deadline.0,
        ];
        let deadline = deadlines.into_iter().flatten().min();
        // A deadline that has passed before it is set is no sign of lag.
        let earliest = self.next_timeout.map_or(now, |previous| previous.min(now));
        self.next_timeout = deadline.map(|deadline| deadline.max(earliest));
    }

    /// Announces an upload. Returns `false` if the upload must be refused, because the blob is dead
    /// or a drop of the chunk is in progress. Otherwise `UploadFinished` must follow.
    pub fn begin_upload(&mut self, now: BootTime, view: &View, chunk_id: ChunkId) -> bool {
        let index = self.table.find_or_insert(chunk_id.segment_id());
        let activity = self.table[index].activity_mut();
        let dead = activity.dead_notices.get_chunks();
        let blocked = activity.marked | activity.deleting | activity.invalidated;
        let is_accepted = (dead | blocked) & chunk_id.bit() == 0;
        if is_accepted {
            activity.uploads.push(chunk_id.bit());
        }
        self.run_pending_work(now, view);
        self.update_next_timeout(now);
        is_accepted
    }

    fn finish_upload(&mut self, now: BootTime, chunk_id: ChunkId, is_stored: bool) {
        let index = self.table.find_or_insert(chunk_id.segment_id());
        let uploads = &mut self.table[index].activity_mut().uploads;
        if let Some(position) = uploads.iter().position(|&bit| bit == chunk_id.bit()) {
            uploads.swap_remove(position);
            self.finish_transfer(index, chunk_id.bit(), is_stored, true);
            if is_stored {
                self.record_upload(now, index, chunk_id);
            } else if self.table[index].held & chunk_id.bit() != 0 {
                // The store refuses other content under the ID of a chunk that it has.

                self.request_comparison(chunk_id.segment_id());
            }
        }
    }

    fn run_pending_work(&mut self, now: BootTime, view: &View) {
        if self.view_deadline.0.is_some() {
            return;
        }
        self.subscriber.handle_timeout(now, &mut self.outbox);
        if self.subscriber.take_news() && !self.waiting_segments.is_clear() {
            self.schedule_news(now);
        }
        if self.get_batch_deadline().is_some_and(|deadline| deadline <= now) {
            self.run_batch(now, view);
        }
        self.evaluate_dirty_segments(now, view);
        self.start_drops(now, view);
        self.evaluate_dirty_segments(now, view);
        self.start_pulls(now, view);
        self.publisher.flush_if_full(now, &mut self.outbox);
        self.start_index_checks(now, view);
    }

    /// Returns whether the pulls or the drop of a segment may start now.
    pub(crate) fn try_acquire_start_permit(&mut self, now: BootTime) -> bool {
        if self.start_deadline.0.is_none() {
            self.remaining_start_count = self.lag.begin_turn(now);
            self.start_deadline
                .wait_until(now, now + self.lag.get_delay(now).max(MIN_START_INTERVAL));
        }
        let may_start = self.remaining_start_count > 0;
        self.remaining_start_count -= u32::from(may_start);
        may_start
    }

    fn get_batch_deadline(&self) -> Option<BootTime> {
        let purge_time = self.subscriber.has_obsolete_records().then_some(BootTime::ZERO);
        let times = [purge_time, self.table.poll_timeout(), Some(self.reclaim.next_sweep_time)];
        times.into_iter().flatten().min().map(|time| time.max(self.next_batch_time))
    }

    /// Does one step of the work that grows with the number of segments.
    fn run_batch(&mut self, now: BootTime, view: &View) {
        let mut remaining_count = BATCH_SEGMENT_COUNT;
        remaining_count -= self.subscriber.purge_records(now, &mut self.table, remaining_count);
        remaining_count -= self.table.take_batch(now, remaining_count);
        if self.reclaim.next_sweep_time <= now {
            remaining_count -= self.continue_sweep(now, view, remaining_count);
        }
        if remaining_count == 0 {
            self.next_batch_time = now + BATCH_INTERVAL;
        }
    }

    fn evaluate_dirty_segments(&mut self, now: BootTime, view: &View) {
        while let Some(index) = self.table.pop_dirty() {
            self.evaluate_segment(now, view, index);
        }
    }

    fn handle_ring_event(&mut self, now: BootTime, view: &View, event: RingEvent) {
        match event {
            RingEvent::Up(peer) | RingEvent::Restarted(peer) => {
                self.absences.record_arrival(peer.peer_id());
                self.move_delay.record_join(now, view, peer.get_positions());
                self.publisher.add_neighbor(peer.contact, &mut self.outbox);
                self.subscribe_to_neighbor(now, peer);
            }
            RingEvent::Down(peer, reason) => {
                if matches!(reason, DownReason::Silent | DownReason::Exited) {
                    self.absences.record_departure(self.get_unix_seconds(now), &peer);
                }
                self.publisher.remove_neighbor(now, peer.peer_id());
                let is_live = matches!(reason, DownReason::Displaced | DownReason::Detached)
                    && !peer.unreachable;
                self.subscriber.remove_neighbor(now, peer.peer_id(), is_live);
            }
            RingEvent::Changed(peer) => {
                let positions = peer.get_positions();
                let link = self.subscriber.find_link(peer.peer_id());
                let has_same_positions = link.is_none_or(|it| it.peer.get_positions() == positions);
                self.publisher.set_contact(peer.contact);
                self.subscribe_to_neighbor(now, peer);
                if has_same_positions {
                    // The view may already include later events.
                    return self.view_deadline.schedule(now);
                }
                self.move_delay.record_join(now, view, positions);
            }
            RingEvent::LocalChanged => {
                self.handle_local_change(now, view);
                let position_count = view.local().get_positions().count();
                if std::mem::replace(&mut self.position_count, position_count) == position_count {
                    return;
                }
            }
            RingEvent::Suspected => return self.schedule_news(now),
            RingEvent::StabilityChanged(_) => {}
            RingEvent::CloneDetected { .. } => return,
        }
        if !view.is_view_stable() {
            self.subscriber
                .pause_until((now + JOIN_QUIET_PERIOD).min(self.start_time + MAX_JOIN_DURATION));
        }
        self.view_deadline.schedule(now);
        self.schedule_news(now);
    }

    fn schedule_news(&mut self, now: BootTime) {
        self.news_deadline.schedule(now + NEWS_DELAY + self.lag.get_delay(now));
    }

    /// Queues the segments that have entered or left a range of the local peer.
    fn update_ranges(&mut self, now: BootTime, view: &View) {
        let ranges = [
            (&mut self.member_range, get_local_keys(view, SWARM_PEERS_PER_SIDE)),
            (&mut self.nearest_range, KeySet::from_ranges(view.list_nearest_ranges())),
        ];
        for (current, range) in ranges {
            let previous = std::mem::replace(current, range);
            for keys in current.list_differences(&previous) {
                self.table.defer_keys(keys);
            }
        }
        self.move_delay.update_ranges(now, view);
        self.absences.update_verdicts(self.get_unix_seconds(now), view);
        self.subscriber.update_range(now, view);
    }

    fn subscribe_to_neighbor(&mut self, now: BootTime, peer: Arc<PeerInfo>) {
        if !self.is_detached {
            self.subscriber.set_neighbor(now, peer, &mut self.table);
        }
    }

    /// Returns whether the local peer is in the swarm of `key`.
    pub(crate) fn is_member(&self, key: RingKey) -> bool {
        !self.is_detached && self.member_range.contains(key)
    }

    /// Returns whether the local peer is the one that reports the segments at `key`.
    pub(crate) fn is_nearest(&self, key: RingKey) -> bool {
        !self.is_detached && self.nearest_range.contains(key)
    }

    fn handle_local_change(&mut self, now: BootTime, view: &View) {
        let local = &**view.local();
        let previous = (self.local_class, self.is_detached, self.is_unreachable, self.exit_time);
        let was_detached = std::mem::replace(&mut self.is_detached, local.detached);
        (self.local_class, self.is_unreachable) = (local.into(), local.unreachable);
        self.exit_time = self.exit_time.or(local.leaving.then(|| now + MIN_LEAVE_DURATION));
        if previous == (self.local_class, self.is_detached, self.is_unreachable, self.exit_time) {
            return;
        }
        if self.is_detached {
            self.subscriber.remove_all_links();
        } else if was_detached {
            view.list_neighbors().for_each(|peer| self.subscribe_to_neighbor(now, peer.clone()));
        }
        self.exit_deadline = Deadline(self.exit_time);
        self.table.defer_keys(RingKey(0)..=RingKey(u64::MAX));
        self.publisher.refresh_registrations(now);
    }

    fn handle_message(
        &mut self,
        now: BootTime,
        view: &View,
        sender_id: PeerId,
        mut message: ReplicaMessage,
    ) {
        if let ReplicaBody::Register(peer) = message.body {
            if peer.peer_id() == sender_id && sender_id != view.local().peer_id() {
                self.subscriber.register_guest(now, peer, &mut self.table);
            }
            return;
        }
        // A clone of a peer, or an earlier process, speaks for neither its copies nor its streams.
        let link = self.subscriber.find_link(sender_id);
        if link.is_some_and(|link| link.peer.incarnation != message.incarnation) {
            return;
        }
        if let Some(link) = link
            && !(link.epochs.is_empty() && message.epochs.is_empty())
            && message.body.carries_epochs()
        {
            message.epochs.truncate(MAX_ANNOUNCED_EPOCHS);
            self.handle_announcement(now, &link.peer.clone(), &message.epochs);
            self.subscriber.set_epochs(sender_id, message.epochs);
        }
        match message.body {
            ReplicaBody::Subscribe { stream_id, range, extra_ranges } => {
                let range = KeySet::from_message(range, extra_ranges);
                self.publisher.handle_subscribe(now, sender_id, stream_id, range, &mut self.outbox);
            }
            ReplicaBody::Update(update) => {
                self.subscriber.handle_update(now, sender_id, update, &mut self.table)
            }
            ReplicaBody::Digest(digest) => self.subscriber.handle_digest(now, sender_id, digest),
            ReplicaBody::PageAvailable(page_id) => {
                self.subscriber.request_page(now, sender_id, page_id, &mut self.outbox)
            }
            ReplicaBody::RequestPage(page_id) => {
                self.publisher.handle_page_request(now, sender_id, page_id, &mut self.outbox)
            }
            ReplicaBody::RenewClaims => self.subscriber.renew_claims(now, sender_id),
            ReplicaBody::Register(_) => {}
            ReplicaBody::ReportMismatch(segment_id) => self.handle_mismatch_report(segment_id),
            ReplicaBody::Filled(segment_id) | ReplicaBody::ProposeDrop(segment_id, _)
                if !self.accepts_instruction(sender_id, segment_id) => {}
            ReplicaBody::Filled(segment_id) => self.set_filling(segment_id, false),
            ReplicaBody::Moved(segment_id) => self.set_filling(segment_id, true),
            ReplicaBody::ProposeDrop(segment_id, plan) => {
                self.handle_drop_proposal(now, view, segment_id, plan)
            }
            ReplicaBody::RequestWitness(request) => {
                self.handle_witness_request(now, view, sender_id, request)
            }
            ReplicaBody::Witness(reply) => self.handle_witness_reply(now, sender_id, reply),
        }
    }

    /// Only a guest cannot decide for itself, and only a peer that gets its gossip can instruct it.
    fn accepts_instruction(&self, sender_id: PeerId, segment_id: SegmentId) -> bool {
        self.gossips_to(sender_id)
            && (self.tier_moves.is_offered(segment_id) || !self.is_member(segment_id.ring_key()))
    }

    fn set_filling(&mut self, segment_id: SegmentId, is_filling: bool) {
        if let Some(index) =
            self.table.find(segment_id).filter(|&index| self.table[index].held != 0)
        {
            self.table[index].activity_mut().move_deadline = None;
            self.set_fill_state(index, FillState { is_filling, below_target_since: None });
            self.table.mark_dirty(index);
        }
    }
}
