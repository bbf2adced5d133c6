//! The incoming streams: one link to each neighbor and each registered guest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use fixedbitset::FixedBitSet;
use heronfs_proto::replica::{KeyRange, PageId, ReplicaBody, SegmentState, StreamDigest, Update};
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{BootTime, MAX_POSITION_COUNT, PeerId, RingKey, SegmentId, VolumeId};
use heronfs_ring::{NEAR_NEIGHBORS_PER_SIDE, SWARM_PEERS_PER_SIDE, Swarm, View};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slab::Slab;

use super::progress::Progress;
use super::wait_budget::WaitBudgets;
use super::{GUEST_LEASE, compute_checksum, get_local_keys};
use crate::backoff::{Backoff, Deadline};
use crate::key_set::KeySet;
use crate::outbox::Outbox;
use crate::plan::rank::PeerClass;
use crate::segment::{Record, Segment};
use crate::table::{SegmentIndex, SegmentTable, set_membership};

/// Beyond this many links for each local position, further guests are ignored until a lease ends.
const LINKS_PER_POSITION: usize = 512;
/// A storage peer's records beyond this many, and those of all other links, are ignored. True chunks
/// have several holders, so only false ones fill the memory.
const MAX_EXCESS_RECORD_COUNT: usize = 1 << 18;
/// The subscription is wider than the swarms of the local peer, so that it already has the counts
/// when a swarm slides over it. It changes only when it leaves these bounds, in peers per side.
const MIN_RADIUS: usize = SWARM_PEERS_PER_SIDE + 1;
const RADIUS: usize = SWARM_PEERS_PER_SIDE + 2;
const MAX_RADIUS: usize = SWARM_PEERS_PER_SIDE + 5;
/// Decisions wait at most this long for each page of a live peer's snapshot, within its budget.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(20);

const _: () = assert!(MAX_RADIUS <= NEAR_NEIGHBORS_PER_SIDE);
const _: () = assert!(LINKS_PER_POSITION * MAX_POSITION_COUNT as usize <= 1 << 15);

pub(crate) type LinkIndex = u16;

#[derive(Debug)]
pub(crate) struct Subscriber {
    links: Slab<Link>,
    indexes: BTreeMap<PeerId, usize>,
    /// The links whose coverage differs from `range`.
    pending: BTreeSet<usize>,
    /// The links whose stale records are obsolete, because the snapshot or the link has ended.
    purging: BTreeSet<usize>,
    range: KeySet,
    max_link_count: usize,
    wait_budgets: WaitBudgets,
    deadline: Deadline,
    /// No subscription is sent before this time.
    resume_time: BootTime,
    /// A link has changed in a way that can let a waiting decision proceed.
    has_news: bool,
    rng: ChaCha8Rng,
}

#[derive(Debug)]
pub(crate) struct Link {
    pub peer: Arc<PeerInfo>,
    /// The epochs that the peer last announced, which are those of its dead flags.
    pub epochs: Vec<(VolumeId, u64)>,
    /// The peer is gone. Its records are ignored until they are purged.
    is_removed: bool,
    /// Absent for a neighbor, whose liveness the ring decides.
    lease_deadline: Option<BootTime>,
    received: StreamDigest,
    /// The keys for which the records of this link are complete.
    coverage: KeySet,
    /// Decisions stop waiting for the snapshot at this time.
    snapshot_deadline: Deadline,
    subscribe_backoff: Backoff,
    /// The segments with a record of this link.
    segments: FixedBitSet,
    /// Those whose record is from an earlier stream. It counts until the snapshot ends.
    stale_segments: FixedBitSet,
    record_count: usize,
    pub progress: Progress,
}

impl Link {
    fn set_record(
        &mut self,
        now: BootTime,
        link_index: usize,
        table: &mut SegmentTable,
        index: SegmentIndex,
        state: SegmentState,
    ) {
        table.mark_dirty(index);
        let segment = &mut table[index];
        let previous = segment.set_record(link_index as LinkIndex, state);
        if self.stale_segments.contains(index) {
            self.stale_segments.remove(index);
        } else {
            self.received.checksum ^= compute_checksum(segment.key, previous);
        }
        self.received.checksum ^= compute_checksum(segment.key, state);
        set_membership(&mut self.segments, index, state != SegmentState::default());
        self.progress.record_change(now, segment.id, previous, state);
        self.record_count += usize::from(state != SegmentState::default());
        self.record_count -= usize::from(previous != SegmentState::default());
    }
}

impl Subscriber {
    pub fn new(random_seed: u64) -> Self {
        Self {
            links: Slab::new(),
            indexes: BTreeMap::new(),
            pending: BTreeSet::new(),
            purging: BTreeSet::new(),
            range: KeySet::from_ranges([KeyRange::ALL]),
            max_link_count: LINKS_PER_POSITION,
            wait_budgets: WaitBudgets::default(),
            deadline: Deadline::default(),
            resume_time: BootTime::ZERO,
            has_news: false,
            rng: ChaCha8Rng::seed_from_u64(random_seed),
        }
    }

    /// Returns the records of `segment`, each with its link.
    pub fn list_records<'a>(
        &'a self,
        segment: &Segment,
    ) -> impl Iterator<Item = (Record, &'a Link)> {
        let records = segment.records.iter();
        let entries = records.map(|&record| (record, &self.links[usize::from(record.link_index)]));
        entries.filter(|(_, link)| !link.is_removed)
    }

    pub fn has_obsolete_records(&self) -> bool {
        !self.purging.is_empty()
    }

    /// Removes at most `max_count` obsolete records, and returns their number.
    pub fn purge_records(
        &mut self,
        now: BootTime,
        table: &mut SegmentTable,
        max_count: usize,
    ) -> usize {
        let mut purged_count = 0;
        while let Some(&link_index) = self.purging.first() {
            let link = &mut self.links[link_index];
            for index in Vec::from_iter(link.stale_segments.ones().take(max_count - purged_count)) {
                link.set_record(now, link_index, table, index, SegmentState::default());
                purged_count += 1;
            }
            if !link.stale_segments.is_clear() {
                break;
            }
            link.stale_segments = FixedBitSet::new();
            if link.is_removed {
                self.links.remove(link_index);
            }
            self.purging.remove(&link_index);
        }
        purged_count
    }

    pub fn find_link(&self, peer_id: PeerId) -> Option<&Link> {
        self.indexes.get(&peer_id).map(|&link_index| &self.links[link_index])
    }

    pub fn set_epochs(&mut self, peer_id: PeerId, epochs: Vec<(VolumeId, u64)>) {
        if let Some(&link_index) = self.indexes.get(&peer_id) {
            self.links[link_index].epochs = epochs;
        }
    }

    /// Returns whether every member of `swarm` and every guest has sent its state for `key`.
    pub fn has_all_records(&self, key: RingKey, swarm: Swarm<'_>) -> bool {
        self.pending.iter().map(|&link_index| &self.links[link_index]).all(|link| {
            link.snapshot_deadline.0.is_none()
                || link.coverage.contains(key)
                || link.lease_deadline.is_none() && !swarm.contains(link.peer.peer_id())
        })
    }

    /// The neighbors probably lag as much: they delay their claim, its start and its result.
    pub fn set_gossip_delay(&mut self, delay: Duration) {
        for (_, link) in &mut self.links {
            link.progress.extra_delay = 4 * delay;
        }
    }

    pub fn pause_until(&mut self, time: BootTime) {
        self.resume_time = time;
    }

    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// Adds a neighbor, or applies its new `PeerInfo`.
    pub fn set_neighbor(&mut self, now: BootTime, peer: Arc<PeerInfo>, table: &mut SegmentTable) {
        self.set_peer(now, peer, None, table);
    }

    /// Adds a guest, or renews its lease.
    pub fn register_guest(&mut self, now: BootTime, peer: Arc<PeerInfo>, table: &mut SegmentTable) {
        let is_accepted = match self.find_link(peer.peer_id()) {
            Some(link) => link.lease_deadline.is_some(),
            None => self.links.len() < self.max_link_count,
        };
        if is_accepted && peer.unreachable {
            self.remove_neighbor(now, peer.peer_id(), false);
        } else if is_accepted {
            self.set_peer(now, peer, Some(now + GUEST_LEASE), table);
            self.deadline.schedule(now + GUEST_LEASE);
        }
    }

    fn set_peer(
        &mut self,
        now: BootTime,
        peer: Arc<PeerInfo>,
        lease_deadline: Option<BootTime>,
        table: &mut SegmentTable,
    ) {
        let Some(&link_index) = self.indexes.get(&peer.peer_id()) else {
            let peer_id = peer.peer_id();
            let link_index = self.links.insert(Link {
                peer,
                epochs: Vec::new(),
                is_removed: false,
                lease_deadline,
                received: StreamDigest { stream_id: 0, update_count: 0, checksum: 0 },
                coverage: KeySet::default(),
                snapshot_deadline: Deadline::default(),
                subscribe_backoff: Backoff::default(),
                segments: FixedBitSet::new(),
                stale_segments: FixedBitSet::new(),
                record_count: 0,
                progress: Progress::default(),
            });
            self.indexes.insert(peer_id, link_index);
            return self.restart_stream(now, link_index);
        };
        let link = &mut self.links[link_index];
        link.lease_deadline = lease_deadline;
        let previous = std::mem::replace(&mut link.peer, peer);
        if PeerClass::from(&*previous) != PeerClass::from(&*link.peer) {
            table.defer_set(&link.segments);
            self.has_news = true;
        }
        if previous.incarnation != link.peer.incarnation {
            link.subscribe_backoff = Backoff::default();
            self.restart_stream(now, link_index);
        }
    }

    /// Removes a neighbor. One that `is_live` keeps its records for as long as a guest would, which
    /// gives it time to register.
    pub fn remove_neighbor(&mut self, now: BootTime, peer_id: PeerId, is_live: bool) {
        let Some(&link_index) = self.indexes.get(&peer_id) else { return };
        self.end_wait(now, link_index);
        let has_capacity = self.links.len() < self.max_link_count;
        let link = &mut self.links[link_index];
        if is_live && has_capacity && !link.segments.is_clear() {
            link.lease_deadline = Some(now + GUEST_LEASE);
            self.deadline.schedule(now + GUEST_LEASE);
        } else {
            self.remove_link(link_index);
        }
    }

    pub fn remove_all_links(&mut self) {
        while let Some((_, &link_index)) = self.indexes.first_key_value() {
            self.remove_link(link_index);
        }
    }

    fn remove_link(&mut self, link_index: usize) {
        let link = &mut self.links[link_index];
        (link.is_removed, link.stale_segments) = (true, link.segments.clone());
        // The peer can have a new link before this one is purged, and an expiry would remove that.
        link.lease_deadline = None;
        self.purging.insert(link_index);
        let removed_index = self.indexes.remove(&link.peer.peer_id());
        debug_assert_eq!(removed_index, Some(link_index));
        self.pending.remove(&link_index);
        self.has_news = true;
    }

    /// Abandons the current stream of a link, and schedules the request for a snapshot.
    fn restart_stream(&mut self, now: BootTime, link_index: usize) {
        let link = &mut self.links[link_index];
        link.received = StreamDigest { stream_id: self.rng.random(), update_count: 0, checksum: 0 };
        link.stale_segments = link.segments.clone();
        link.coverage = KeySet::default();
        self.purging.remove(&link_index);
        self.schedule_subscribe(now, link_index);
    }

    fn schedule_subscribe(&mut self, now: BootTime, link_index: usize) {
        let link = &mut self.links[link_index];
        if self.pending.insert(link_index) {
            let timeout = self.wait_budgets.take_time(now, link.peer.peer_id(), SNAPSHOT_TIMEOUT);
            link.snapshot_deadline = Deadline(Some(now + timeout));
            self.deadline.schedule(now + timeout);
        }
        self.deadline.schedule(now.max(link.subscribe_backoff.retry_time));
    }

    /// Stops waiting for the snapshot of a link.
    fn end_wait(&mut self, now: BootTime, link_index: usize) {
        let link = &mut self.links[link_index];
        if let Some(time) = link.snapshot_deadline.0.take() {
            self.wait_budgets.refund_time(now, link.peer.peer_id(), time - now);
        }
    }

    /// Moves the subscription if the view has changed enough.
    pub fn update_range(&mut self, now: BootTime, view: &View) {
        self.max_link_count = LINKS_PER_POSITION * view.local().get_positions().count();
        if self.range.covers(&get_local_keys(view, MIN_RADIUS))
            && get_local_keys(view, MAX_RADIUS).covers(&self.range)
        {
            return;
        }
        self.range = get_local_keys(view, RADIUS);
        for link_index in self.indexes.values().copied().collect::<Vec<_>>() {
            let link = &mut self.links[link_index];
            link.subscribe_backoff = Backoff::default();
            // Decisions do not wait for a displaced neighbor, which no longer answers.
            let is_guest = link.lease_deadline.is_some();
            self.schedule_subscribe(now, link_index);
            if is_guest {
                self.end_wait(now, link_index);
            }
        }
    }

    fn get_record_limit(&self, link_index: usize) -> usize {
        if !self.links[link_index].peer.storage_only {
            return usize::MAX;
        }
        let others = self.links.iter().filter(|(index, _)| *index != link_index);
        MAX_EXCESS_RECORD_COUNT + others.map(|(_, link)| link.record_count).sum::<usize>()
    }

    pub fn handle_update(
        &mut self,
        now: BootTime,
        sender_id: PeerId,
        update: Update,
        table: &mut SegmentTable,
    ) {
        let Some(&link_index) = self.indexes.get(&sender_id) else { return };
        let max_record_count = self.get_record_limit(link_index);
        let link = &mut self.links[link_index];
        if update.stream_id != link.received.stream_id {
            return;
        }
        if update.sequence != link.received.update_count {
            return self.restart_stream(now, link_index);
        }
        link.received.update_count += 1;
        // The pull of a chunk that names another segment would never be seen to finish.
        let is_valid = |id: SegmentId| id.list_chunks(1).all(|chunk| chunk.segment_id() == id);
        for (segment_id, state) in update.segments.into_iter().filter(|(id, _)| is_valid(*id)) {
            if link.record_count >= max_record_count && table.find(segment_id).is_none() {
                continue;
            }
            let index = table.find_or_insert(segment_id);
            link.set_record(now, link_index, table, index, state);
        }
        if let Some(range) = update.coverage {
            link.coverage = KeySet::from_message(range, update.extra_coverage);
            self.purging.insert(link_index);
            self.has_news = true;
            if link.coverage == self.range {
                // All links share one allocation.
                link.coverage = self.range.clone();
                link.subscribe_backoff = Backoff::default();
                self.end_wait(now, link_index);
                self.pending.remove(&link_index);
            } else {
                self.schedule_subscribe(now, link_index);
            }
        }
    }

    pub fn renew_claims(&mut self, now: BootTime, sender_id: PeerId) {
        if let Some(&link_index) = self.indexes.get(&sender_id) {
            self.links[link_index].progress.renew_claims(now);
        }
    }

    /// Asking for each page in turn bounds the updates that wait for this peer.
    pub fn request_page(
        &mut self,
        now: BootTime,
        sender_id: PeerId,
        page_id: PageId,
        outbox: &mut Outbox,
    ) {
        let Some(&link_index) = self.indexes.get(&sender_id) else { return };
        let link = &mut self.links[link_index];
        if page_id.stream_id == link.received.stream_id {
            outbox.send(link.peer.contact, ReplicaBody::RequestPage(page_id));
            // The snapshot makes progress, so its timeouts start again.
            link.subscribe_backoff = Backoff::default();
            link.subscribe_backoff.record_failure(now, &mut self.rng);
            if let Some(time) = &mut link.snapshot_deadline.0 {
                *time = *time
                    + self.wait_budgets.take_time(now, sender_id, now + SNAPSHOT_TIMEOUT - *time);
            }
            self.schedule_subscribe(now, link_index);
        }
    }

    pub fn handle_digest(
        &mut self,
        now: BootTime,
        sender_id: PeerId,
        digest: Option<StreamDigest>,
    ) {
        let Some(&link_index) = self.indexes.get(&sender_id) else { return };
        let link = &mut self.links[link_index];
        let is_current_stream =
            digest.is_some_and(|digest| digest.stream_id == link.received.stream_id);
        if !is_current_stream && link.received.update_count == 0 {
            // The sender may have received the request before it knew this peer.
            link.subscribe_backoff.retry_time = now;
            self.deadline.schedule(now);
        } else if digest != Some(link.received) {
            self.restart_stream(now, link_index);
        }
    }

    /// Sends the subscriptions that are due, and ends the leases that are.
    pub fn handle_timeout(&mut self, now: BootTime, outbox: &mut Outbox) {
        if now < self.resume_time || !self.deadline.take_if_due(now) {
            return;
        }
        let leases =
            self.links.iter().filter_map(|(index, link)| Some((index, link.lease_deadline?)));
        let expired: Vec<_> =
            leases.filter(|&(_, time)| !self.deadline.wait_until(now, time)).collect();
        for (link_index, _) in expired {
            self.remove_link(link_index);
        }
        for &link_index in &self.pending {
            let link = &mut self.links[link_index];
            if link.subscribe_backoff.retry_time <= now {
                let (stream_id, (range, extra_ranges)) =
                    (link.received.stream_id, self.range.to_message());
                outbox.send(
                    link.peer.contact,
                    ReplicaBody::Subscribe { stream_id, range, extra_ranges },
                );
                link.subscribe_backoff.record_failure(now, &mut self.rng);
            }
            self.has_news |= link.snapshot_deadline.take_if_due(now);
            self.deadline.schedule(link.subscribe_backoff.retry_time);
            link.snapshot_deadline.0.into_iter().for_each(|time| self.deadline.schedule(time));
        }
    }

    pub fn poll_timeout(&self) -> Option<BootTime> {
        self.deadline.0.map(|time| time.max(self.resume_time))
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::{Contact, Incarnation};

    use super::*;

    #[test]
    fn expired_link_that_is_not_yet_purged_does_not_end_the_next_link_to_its_peer() {
        let contact = Contact { peer_id: PeerId(1), address: "10.0.0.1:1".parse().unwrap() };
        let peer = Arc::new(PeerInfo::new(contact, Incarnation(1)));
        let (mut subscriber, mut table) = (Subscriber::new(0), SegmentTable::default());
        let (mut outbox, now) = (Outbox::new(Incarnation(2)), BootTime::ZERO + GUEST_LEASE);
        subscriber.register_guest(BootTime::ZERO, peer.clone(), &mut table);
        subscriber.handle_timeout(now, &mut outbox);
        assert!(subscriber.find_link(contact.peer_id).is_none());
        subscriber.set_neighbor(now, peer, &mut table);
        subscriber.handle_timeout(now, &mut outbox);
        assert!(subscriber.find_link(contact.peer_id).is_some());
    }
}
