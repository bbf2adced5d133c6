//! The outgoing streams: the local segment states, sent to neighbors and to a guest's hosts.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::replica::{
    PageId, ReplicaBody, SegmentFlags, SegmentState, StreamDigest, Update,
};
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{BlobId, BootTime, Contact, PeerId, RingKey, SegmentId, VolumeId};

use super::{GUEST_LEASE, compute_checksum};
use crate::backoff::Deadline;
use crate::key_set::KeySet;
use crate::outbox::Outbox;

/// An update has at most this many segments, which is under 100 KiB.
const MAX_SEGMENTS_PER_UPDATE: usize = 1024;
/// A page of a snapshot has about this many. One page from each neighbor takes a few milliseconds.
const SEGMENTS_PER_PAGE: usize = 256;
/// A guest registers with peers up to this many streams. Further swarms wait until earlier moves finish.
const MAX_STREAM_COUNT: usize = 4096;
/// A change waits this long for others to join its batch.
const BATCH_DELAY: Duration = Duration::from_millis(2);
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(50);
/// The progress of a pull waits longer, because subscribers already count on its result. So does an
/// upload until its last chunk is stored, so that a short one causes a single update, and a long one
/// until its writer confirms it. No member pulls for a filling segment within twice this time.
const PROGRESS_BATCH_DELAY: Duration = Duration::from_millis(500);
/// A stream that has been idle for one such interval gets a digest, which reveals a lost last update.
const TICK_INTERVAL: Duration = Duration::from_secs(3);
/// Every stream gets a digest at this interval.
const DIGEST_INTERVAL: Duration = Duration::from_secs(60);

// A guest's lease survives two lost registrations.
const _: () = assert!(3 * TICK_INTERVAL.as_secs() < GUEST_LEASE.as_secs());

type StateMap = BTreeMap<(RingKey, SegmentId), SegmentState>;

#[derive(Debug, Default)]
pub(crate) struct Publisher {
    /// The states as the subscribers know them.
    published: StateMap,
    changes: StateMap,
    streams: BTreeMap<PeerId, Stream>,
    last_batch_time: BootTime,
    /// On a host that lacks CPU time, a change that alters no count waits this long after a batch.
    pub extra_interval: Duration,
    batch_deadline: Deadline,
    tick_deadline: Deadline,
    next_digest_time: BootTime,
}

#[derive(Debug)]
struct Stream {
    contact: Contact,
    is_neighbor: bool,
    /// The local peer registers as a guest with this peer, which it last found at this time.
    host_found_at: Option<BootTime>,
    subscription: Option<Subscription>,
    /// The time of the last update, unless a digest has followed it.
    unconfirmed_since: Option<BootTime>,
}

#[derive(Debug)]
struct Subscription {
    digest: StreamDigest,
    range: KeySet,
    /// Present while a snapshot is incomplete: the keys from this one upward still belong to the
    /// stream according to its previous range, which is empty at first.
    next_page: Option<(RingKey, KeySet)>,
}

impl Subscription {
    fn contains(&self, key: RingKey) -> bool {
        match &self.next_page {
            Some((first_key, previous_range)) if key >= *first_key => previous_range.contains(key),
            _ => self.range.contains(key),
        }
    }

    /// Returns the next segments that enter or leave the range, in key order.
    fn take_page(&mut self, states: &StateMap) -> Vec<Change> {
        let Some((first_key, previous_range)) = self.next_page.take() else { return Vec::new() };
        let intervals = self.range.list_differences(&previous_range);
        let remaining =
            intervals.into_iter().map(|keys| first_key.max(*keys.start())..=*keys.end());
        let (mut page, empty) = (Vec::<Change>::new(), SegmentState::default());
        for (&entry @ (key, _), &state) in list_states(states, remaining) {
            if page.len() >= SEGMENTS_PER_PAGE && page.last().is_some_and(|last| last.key != key) {
                self.next_page = Some((key, previous_range));
                break;
            }
            page.push(match self.range.contains(key) {
                true => Change::new(entry, empty, state),
                false => Change::new(entry, state, empty),
            });
        }
        page
    }
}

impl Stream {
    fn new(contact: Contact) -> Self {
        Self {
            contact,
            is_neighbor: false,
            host_found_at: None,
            subscription: None,
            unconfirmed_since: None,
        }
    }

    fn send_digest(&mut self, outbox: &mut Outbox) {
        self.unconfirmed_since = None;
        let digest = self.subscription.as_ref().map(|it| it.digest);
        outbox.send(self.contact, ReplicaBody::Digest(digest));
    }

    fn send_registration(&mut self, local: &Arc<PeerInfo>, outbox: &mut Outbox) {
        outbox.send(self.contact, ReplicaBody::Register(local.clone()));
        self.send_digest(outbox);
    }

    fn send_changes(
        &mut self,
        now: BootTime,
        changes: Vec<Change>,
        coverage: Option<&KeySet>,
        outbox: &mut Outbox,
    ) {
        let Some(Subscription { digest, .. }) = &mut self.subscription else { return };
        let mut changes = changes.into_iter().peekable();
        let mut is_finished = changes.peek().is_none() && coverage.is_none();
        while !is_finished {
            let batch = changes.by_ref().take(MAX_SEGMENTS_PER_UPDATE);
            let segments = batch
                .inspect(|change| digest.checksum ^= change.checksum_delta)
                .map(|change| (change.segment_id, change.state))
                .collect();
            is_finished = changes.peek().is_none();
            let (stream_id, sequence) = (digest.stream_id, digest.update_count);
            let (coverage, extra_coverage) =
                coverage.filter(|_| is_finished).map(KeySet::to_message).unzip();
            let extra_coverage = extra_coverage.unwrap_or_default();
            let update = Update { stream_id, sequence, segments, coverage, extra_coverage };
            outbox.send(self.contact, ReplicaBody::Update(update));
            digest.update_count += 1;
            self.unconfirmed_since = Some(now);
        }
    }
}

#[derive(Clone, Copy)]
struct Change {
    key: RingKey,
    segment_id: SegmentId,
    state: SegmentState,
    checksum_delta: u64,
}

impl Change {
    fn new(
        (key, segment_id): (RingKey, SegmentId),
        previous: SegmentState,
        state: SegmentState,
    ) -> Self {
        let checksum_delta = compute_checksum(key, previous) ^ compute_checksum(key, state);
        Self { key, segment_id, state, checksum_delta }
    }
}

impl Publisher {
    /// Starts or restarts the stream to a neighbor. The digest asks it to subscribe.
    pub fn add_neighbor(&mut self, contact: Contact, outbox: &mut Outbox) {
        let stream = self.streams.entry(contact.peer_id).or_insert_with(|| Stream::new(contact));
        (stream.contact, stream.is_neighbor) = (contact, true);
        stream.send_digest(outbox);
    }

    pub fn has_stream(&self, peer_id: PeerId) -> bool {
        self.streams.contains_key(&peer_id)
    }

    /// Half of the streams are kept for the hosts that lookups return.
    pub fn has_spare_streams(&self) -> bool {
        self.streams.len() < MAX_STREAM_COUNT / 2
    }

    pub fn set_contact(&mut self, contact: Contact) {
        self.streams.entry(contact.peer_id).and_modify(|stream| stream.contact = contact);
    }

    pub fn remove_neighbor(&mut self, now: BootTime, peer_id: PeerId) {
        match self.streams.get_mut(&peer_id) {
            Some(stream) if stream.host_found_at.is_some() => {
                stream.is_neighbor = false;
                self.tick_deadline.schedule(now + TICK_INTERVAL);
            }
            _ => drop(self.streams.remove(&peer_id)),
        }
    }

    /// Registers as a guest with `contact` until [`Self::expire_hosts`] ends that. Returns
    /// whether it is a new host.
    pub fn add_host(
        &mut self,
        now: BootTime,
        local: &Arc<PeerInfo>,
        contact: Contact,
        outbox: &mut Outbox,
    ) -> bool {
        let is_new = !self.streams.contains_key(&contact.peer_id);
        if is_new && self.streams.len() >= MAX_STREAM_COUNT {
            return false;
        }
        let stream = self.streams.entry(contact.peer_id).or_insert_with(|| Stream::new(contact));
        stream.host_found_at = Some(now);
        if !stream.is_neighbor {
            stream.contact = contact;
        }
        if is_new {
            stream.send_registration(local, outbox);
            self.tick_deadline.schedule(now + TICK_INTERVAL);
        }
        is_new
    }

    /// Stops registering with each host for which `is_expired(time at which it was last found)`.
    /// Returns whether any host remains.
    pub fn expire_hosts(&mut self, is_expired: impl Fn(BootTime) -> bool) -> bool {
        self.streams.retain(|_, stream| {
            stream.host_found_at.take_if(|found_at| is_expired(*found_at));
            stream.is_neighbor || stream.host_found_at.is_some()
        });
        self.streams.values().any(|stream| stream.host_found_at.is_some())
    }

    /// Refreshes the registrations at `now`, because the local `PeerInfo` changed.
    pub fn refresh_registrations(&mut self, now: BootTime) {
        self.tick_deadline.schedule(now);
    }

    /// Sends every stream a digest no later than `time`.
    pub fn schedule_digests(&mut self, time: BootTime) {
        self.next_digest_time = self.next_digest_time.min(time);
    }

    /// Queues the local state of a segment for the next batch, if it has changed. It
    /// `is_contested` if another peer still claims a chunk that it holds.
    pub fn set_state(
        &mut self,
        now: BootTime,
        entry: (RingKey, SegmentId),
        state: SegmentState,
        is_contested: bool,
    ) {
        let previous = self.published.get(&entry).copied().unwrap_or_default();
        if previous == state {
            self.changes.remove(&entry);
            return;
        }
        self.changes.insert(entry, state);
        let keeps_counts = state.held | state.pulling == previous.held | previous.pulling;
        let is_only_progress = state.pulling != 0
            && state.flags == previous.flags
            && keeps_counts
            && state.held > previous.held;
        let is_uploading = state.flags.is_uploading || is_upload_pause(entry.1, previous, state);
        let deadline = if is_only_progress || is_uploading {
            now + PROGRESS_BATCH_DELAY
        } else {
            self.compute_next_batch_time(now)
        };
        // A subscriber that hears late of a copy or a claim makes a surplus copy meanwhile.
        let extra_interval =
            if keeps_counts && !is_contested { self.extra_interval } else { Duration::ZERO };
        self.batch_deadline.schedule(deadline.max(self.last_batch_time + extra_interval));
    }

    /// Sends a queued change of `entry` with the next batch, because a commit and its readers follow.
    pub fn expedite_change(&mut self, now: BootTime, entry: (RingKey, SegmentId)) {
        if self.changes.contains_key(&entry) {
            self.batch_deadline.schedule(self.compute_next_batch_time(now));
        }
    }

    fn compute_next_batch_time(&self, now: BootTime) -> BootTime {
        (now + BATCH_DELAY).max(self.last_batch_time + MIN_BATCH_INTERVAL)
    }

    /// Tells every subscriber that the local claims are still valid.
    pub fn renew_claims(&self, outbox: &mut Outbox) {
        for stream in self.streams.values().filter(|stream| stream.subscription.is_some()) {
            outbox.send(stream.contact, ReplicaBody::RenewClaims);
        }
    }

    /// Sends the queued changes if they fill an update, which bounds the work of one flush.
    pub fn flush_if_full(&mut self, now: BootTime, outbox: &mut Outbox) {
        if self.changes.len() >= MAX_SEGMENTS_PER_UPDATE {
            self.flush(now, outbox);
        }
    }

    /// Sends the queued changes.
    pub fn flush(&mut self, now: BootTime, outbox: &mut Outbox) {
        self.batch_deadline = Deadline::default();
        if self.changes.is_empty() {
            return;
        }
        let publish = |(entry, state)| {
            let previous = if state == SegmentState::default() {
                self.published.remove(&entry)
            } else {
                self.published.insert(entry, state)
            };
            Change::new(entry, previous.unwrap_or_default(), state)
        };
        let changes: Vec<_> = std::mem::take(&mut self.changes).into_iter().map(publish).collect();
        for stream in self.streams.values_mut() {
            if let Some(subscription) = &stream.subscription {
                let changes = changes.iter().filter(|change| subscription.contains(change.key));
                stream.send_changes(now, Vec::from_iter(changes.copied()), None, outbox);
            }
        }
        self.last_batch_time = now;
        self.tick_deadline.schedule(now + TICK_INTERVAL);
    }

    /// Sends one page of the segments that enter or leave the subscriber's range. An incomplete
    /// snapshot is finished before its range changes again.
    pub fn handle_subscribe(
        &mut self,
        now: BootTime,
        peer_id: PeerId,
        stream_id: u64,
        range: KeySet,
        outbox: &mut Outbox,
    ) {
        self.flush(now, outbox);
        let Some(stream) = self.streams.get_mut(&peer_id) else { return };
        let previous = stream.subscription.take().filter(|it| it.digest.stream_id == stream_id);
        let is_known_stream = previous.is_some();
        let mut subscription = match previous {
            Some(unfinished) if unfinished.next_page.is_some() => unfinished,
            Some(Subscription { digest, range: previous_range, .. }) => {
                Subscription { digest, range, next_page: Some((RingKey(0), previous_range)) }
            }
            None => Subscription {
                digest: StreamDigest { stream_id, update_count: 0, checksum: 0 },
                range,
                next_page: Some((RingKey(0), KeySet::default())),
            },
        };
        let page = subscription.take_page(&self.published);
        let next_key = subscription.next_page.as_ref().map(|(first_key, _)| *first_key);
        let coverage = next_key.is_none().then(|| subscription.range.clone());
        stream.subscription = Some(subscription);
        stream.send_changes(now, page, coverage.as_ref(), outbox);
        if let Some(first_key) = next_key {
            outbox
                .send(stream.contact, ReplicaBody::PageAvailable(PageId { stream_id, first_key }));
        }
        // The subscriber repeats its request until the reply arrives, so this needs no digest.
        stream.unconfirmed_since = stream.unconfirmed_since.filter(|_| is_known_stream);
    }

    pub fn handle_page_request(
        &mut self,
        now: BootTime,
        peer_id: PeerId,
        page_id: PageId,
        outbox: &mut Outbox,
    ) {
        let subscription = self.streams.get(&peer_id).and_then(|it| it.subscription.as_ref());
        if let Some(Subscription { digest, range, next_page: Some((first_key, _)) }) = subscription
            && page_id == (PageId { stream_id: digest.stream_id, first_key: *first_key })
        {
            self.handle_subscribe(now, peer_id, page_id.stream_id, range.clone(), outbox);
        }
    }

    pub fn handle_timeout(&mut self, now: BootTime, local: &Arc<PeerInfo>, outbox: &mut Outbox) {
        if self.batch_deadline.take_if_due(now) {
            self.flush(now, outbox);
        }
        let is_digest_due = self.next_digest_time <= now;
        if !self.tick_deadline.take_if_due(now) && !is_digest_due {
            return;
        }
        if is_digest_due {
            self.next_digest_time = now + DIGEST_INTERVAL;
        }
        for stream in self.streams.values_mut() {
            let is_idle = stream.unconfirmed_since.is_some_and(|time| time + TICK_INTERVAL <= now);
            // A detached peer is not the neighbor of its own neighbors.
            let is_guest = !stream.is_neighbor || local.detached && !self.published.is_empty();
            if is_guest {
                stream.send_registration(local, outbox);
            } else if is_digest_due || is_idle {
                stream.send_digest(outbox);
            }
            if is_guest || stream.unconfirmed_since.is_some() {
                self.tick_deadline.schedule(now + TICK_INTERVAL);
            }
        }
    }

    pub fn poll_timeout(&self) -> BootTime {
        let deadlines = [self.batch_deadline.0, self.tick_deadline.0].into_iter().flatten();
        deadlines.fold(self.next_digest_time, BootTime::min)
    }
}

/// Returns whether `state` differs from the published `previous` only by further uploaded chunks, and the
/// segment has room for more. A striped upload pauses after each chunk, while the other chains get theirs.
fn is_upload_pause(segment_id: SegmentId, previous: SegmentState, state: SegmentState) -> bool {
    let flags = SegmentFlags { is_uploading: false, ..previous.flags };
    !segment_id.blob_id.is_packed()
        && previous.held != 0
        && flags.is_filling
        && (previous.pulling == 0 || previous.flags.is_uploading)
        && state == SegmentState { held: state.held | previous.held, pulling: 0, flags, ..previous }
        && state.held.leading_zeros() > 0
        && state.held > previous.held
}

fn list_states(
    states: &StateMap,
    intervals: impl Iterator<Item = RangeInclusive<RingKey>>,
) -> impl Iterator<Item = (&(RingKey, SegmentId), &SegmentState)> {
    let blob_id = BlobId { volume_id: VolumeId(0), epoch: 0, sequence: 0 };
    intervals.flat_map(move |keys| {
        let entries = states.range((*keys.start(), SegmentId { blob_id, index: 0 })..);
        entries.take_while(move |((key, _), _)| key <= keys.end())
    })
}
