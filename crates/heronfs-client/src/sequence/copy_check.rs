//! The confirmation, just before a commit, that every chunk still has enough live holders.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range, RangeBounds};
use std::time::Duration;

use heronfs_proto::control::{
    Answer, CallError, MAX_CONFIRMED_SEGMENTS, Request, Response, Subject, Target,
};
use heronfs_proto::index::{BlobExtent, Entry, Layout};
use heronfs_proto::{
    BlobId, BootTime, ChunkBitmap, ChunkId, ChunkSize, Contact, MIN_COPIES, PeerId, SegmentDigest,
    SegmentHashes, SegmentId,
};
use heronfs_routing::{CallId, CallSet, Lookup, Output, PendingCall, Procedure, Router};

use super::check_timer::CheckTimer;
use crate::{Error, Result};

/// The interval at which the holders are asked again and new holders are looked up. It doubles from
/// the minimum in each round.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(60);
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// Only replies to calls that are younger than this count, so the counted holders were alive
/// at about the same time.
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(2);
/// The size of a batch once a larger one has had no answer within that time, as on a slow link.
const REDUCED_BATCH_LENGTH: usize = 256;
/// A call names at most this many chunks that its holder has not checked yet. Each can cost a seek.
const MAX_UNCHECKED_CHUNK_COUNT: u32 = 64;
/// A holder whose call has been pending for this long gets a probe in each round: a call without segments.
const PROBE_DELAY: Duration = Duration::from_millis(150);
/// While a live holder is slow, only one round in this many starts lookups.
const SLOW_LOOKUP_ROUND_COUNT: u32 = 4;
/// After this long, the holders that have not answered are also asked through a relay.
const RELAY_DELAY: Duration = Duration::from_millis(400);
/// The bound on concurrent lookups of segments that have too few confirmations.
const MAX_LOOKUP_COUNT: usize = 32;
/// A peer can name new false holders in each answer. Beyond this many for a segment, those that have
/// never answered are forgotten until a lookup returns them again.
const MAX_HOLDER_COUNT: usize = 64;

/// The uploaded chunks of one segment, and the peers that stored any of them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SegmentCopies {
    /// The chunks that must be confirmed.
    pub chunks: ChunkBitmap,
    /// The peers to ask first.
    pub holders: BTreeSet<Contact>,
    /// A holder counts only if it has the same content in those of these chunks that it stores.
    pub hashes: SegmentHashes,
    /// Present if, since this time, 3 holders have each confirmed `chunks` in their own reply to the upload.
    pub confirmed_at: Option<BootTime>,
}

impl SegmentCopies {
    /// Adds `other`, which are further chunks of the same segment.
    pub fn merge(&mut self, other: &Self) {
        self.confirmed_at = match self.chunks {
            0 => other.confirmed_at,
            _ => self.confirmed_at.zip(other.confirmed_at).map(|(own, added)| own.min(added)),
        };
        self.chunks |= other.chunks;
        self.hashes.merge(&other.hashes);
        self.holders.extend(&other.holders);
    }
}

/// The chunks to confirm, by segment.
pub type Copies = BTreeMap<SegmentId, SegmentCopies>;

/// Returns the chunks in the stored byte `ranges` of blobs, without holders.
pub fn list_chunks_in_ranges(
    chunk_size: ChunkSize,
    ranges: impl IntoIterator<Item = (BlobId, Range<u64>)>,
) -> Copies {
    let mut copies = Copies::new();
    for (blob_id, range) in ranges {
        let first_index = (range.start / chunk_size.bytes()) as u32;
        for index in first_index..chunk_size.count_chunks(range.end) {
            let chunk_id = ChunkId { blob_id, index };
            copies.entry(chunk_id.segment_id()).or_default().chunks |= chunk_id.bit();
        }
    }
    copies
}

/// Returns the chunks that a read of the file `entry` needs, without holders. After an edit, those
/// are not all the chunks of its blobs.
pub(crate) fn list_file_chunks(chunk_size: ChunkSize, entry: &Entry) -> Copies {
    list_layout_chunks(chunk_size, &Layout::from_entry(entry), &entry.blobs)
}

/// Returns the chunks of `blobs` that `layout` uses, without holders.
pub(crate) fn list_layout_chunks(
    chunk_size: ChunkSize,
    layout: &Layout,
    blobs: &[BlobExtent],
) -> Copies {
    let ranges = (layout.iter_stored_slices(chunk_size, 0..u64::MAX)).filter_map(|(_, slice)| {
        Some((blobs.get(slice.blob_index)?.blob_id, slice.get_byte_range()))
    });
    list_chunks_in_ranges(chunk_size, ranges)
}

/// Returns the chunks that `response` confirms of each segment, or none of one with other content.
/// `get_hashes` gives the expected hashes of the segment at an index.
pub(crate) fn select_equal_copies<'a>(
    response: Response,
    get_hashes: impl Fn(usize) -> Option<&'a SegmentHashes>,
) -> Option<Vec<ChunkBitmap>> {
    let select_chunks = |(index, (held, digest)): (usize, (ChunkBitmap, SegmentDigest))| {
        let hashes = get_hashes(index).filter(|it| it.compare_digest(digest) == Some(true));
        hashes.map_or(0, |hashes| held & (digest.chunks | !hashes.get_chunks()))
    };
    match response {
        Response::Copies(bitmaps) => Some(bitmaps),
        Response::ComparedCopies(copies) => {
            Some(copies.into_iter().enumerate().map(select_chunks).collect())
        }
        _ => None,
    }
}

/// For each holder that has checked a segment, the chunks in which it has the expected content.
pub(super) type Comparisons = BTreeMap<(SegmentId, Contact), ChunkBitmap>;

/// A pending call about the copies of `holder`.
#[derive(Debug)]
struct Question {
    holder: Contact,
    /// In the order of the request.
    segment_ids: Vec<SegmentId>,
    /// The unchecked segments of the following calls.
    remaining_ids: Vec<SegmentId>,
}

/// Asks holders until [`MIN_COPIES`] distinct peers have confirmed each chunk.
///
/// A holder's first check of a chunk can wait for its disk. So it has one bounded call at a time, which
/// is never repeated while it is pending. Later calls ask only whether the compared chunks are still
/// present, and only recent replies count.
///
/// An upload's chain can reach a holder that the client cannot, so an index peer relays that question.
/// The transport sends it to no storage peer, which could forge the replies of all holders.
#[derive(Debug)]
pub struct CopyCheck {
    router: Router,
    calls: CallSet<Result<()>>,
    probes: CallSet<Result<()>>,
    /// Only `batch_length` of them are checked at a time, from `batch_start`.
    segments: Copies,
    batch_start: Bound<SegmentId>,
    batch_length: usize,
    /// Whether every batch has been confirmed once, but too long ago.
    is_second_pass: bool,
    questions: BTreeMap<Target, Question>,
    comparisons: Comparisons,
    /// The chunks that each peer has ever confirmed. Only further ones are progress.
    reported_chunks: BTreeMap<(SegmentId, PeerId), ChunkBitmap>,
    has_rejection: bool,
    /// When each asked holder has last answered directly, and when each peer was last asked through a
    /// relay or as one.
    answer_times: BTreeMap<Contact, Option<BootTime>>,
    relay_times: BTreeMap<PeerId, BootTime>,
    /// The relays to which the transport has sent nothing in this round, such as storage peers.
    failed_relays: BTreeSet<Target>,
    /// The peers of release 0.2.0, which cannot compare content.
    old_peers: BTreeSet<Target>,
    /// Each reply, with the time at which its call started. A lookup can add false addresses of a holder.
    confirmations: BTreeMap<SegmentId, BTreeMap<Contact, (BootTime, ChunkBitmap)>>,
    /// The holders whose last reply about a segment had other content, with the chunks of its digest.
    mismatches: BTreeMap<SegmentId, BTreeMap<Contact, ChunkBitmap>>,
    lookups: BTreeMap<SegmentId, Vec<Lookup>>,
    has_started_lookups: bool,
    started_at: BootTime,
    round_count: u32,
    round_started_at: BootTime,
    round_interval: Duration,
    timer: CheckTimer,
}

/// Returns the first `length` of `segments` from `start`.
fn iter_batch(
    segments: &Copies,
    start: Bound<SegmentId>,
    length: usize,
) -> impl Iterator<Item = (&SegmentId, &SegmentCopies)> {
    segments.range((start, Bound::Unbounded)).take(length)
}

impl CopyCheck {
    /// Starts the check of `segments`, which fails as unavailable after `timeout` without progress.
    pub fn new(now: BootTime, router: &Router, segments: Copies, timeout: Duration) -> Self {
        Self::with_comparisons(now, router, segments, timeout, Comparisons::new())
    }

    /// Like [`Self::new`], but does not repeat the `comparisons` of an earlier check.
    pub(super) fn with_comparisons(
        now: BootTime,
        router: &Router,
        segments: Copies,
        timeout: Duration,
        comparisons: Comparisons,
    ) -> Self {
        let mut check = Self {
            router: router.clone(),
            calls: CallSet::new(router),
            probes: CallSet::new(router),
            segments,
            batch_start: Bound::Unbounded,
            batch_length: MAX_CONFIRMED_SEGMENTS,
            is_second_pass: false,
            questions: BTreeMap::new(),
            comparisons,
            reported_chunks: BTreeMap::new(),
            has_rejection: false,
            answer_times: BTreeMap::new(),
            relay_times: BTreeMap::new(),
            failed_relays: BTreeSet::new(),
            old_peers: BTreeSet::new(),
            confirmations: BTreeMap::new(),
            mismatches: BTreeMap::new(),
            lookups: BTreeMap::new(),
            has_started_lookups: false,
            started_at: now,
            round_count: 1,
            round_started_at: now,
            round_interval: MIN_ROUND_INTERVAL,
            timer: CheckTimer::new(now, timeout),
        };
        check.ask_holders(now);
        check.run_due_work(now);
        check
    }

    /// Fails already after `timeout` without progress, unless a live holder or the link is slow.
    pub fn with_shortage_timeout(mut self, timeout: Duration) -> Self {
        self.timer.set_shortage_timeout(timeout);
        self
    }

    /// Returns whether the client should start no chunk transfer, because replies are too late to count.
    pub fn needs_upload_pause(&self) -> bool {
        self.timer.is_pause_active()
    }

    /// Reports that a holder received bytes of any upload at `received_at`.
    pub fn handle_link_progress(&mut self, received_at: BootTime) {
        self.timer.record_link_progress(received_at);
    }

    pub(super) fn take_comparisons(&mut self) -> Comparisons {
        std::mem::take(&mut self.comparisons)
    }

    /// Returns whether a call has failed because one end refused the certificate of the other.
    pub(super) fn has_rejection(&self) -> bool {
        self.has_rejection
    }

    fn iter_batch(&self) -> impl Iterator<Item = (&SegmentId, &SegmentCopies)> {
        iter_batch(&self.segments, self.batch_start, self.batch_length)
    }

    /// Returns the blobs in each segment that lacks confirmations and has a holder with other content.
    pub(super) fn list_mismatched_blobs(&self, now: BootTime) -> BTreeSet<BlobId> {
        if self.mismatches.is_empty() || now - self.started_at < RELAY_DELAY {
            return BTreeSet::new();
        }
        (self.iter_shortages(now).map(|(chunk_id, _)| chunk_id.segment_id()))
            .filter(|segment_id| self.mismatches.get(segment_id).is_some_and(|it| !it.is_empty()))
            .flat_map(|segment_id| segment_id.list_chunks(self.segments[&segment_id].chunks))
            .map(|chunk_id| chunk_id.blob_id)
            .collect()
    }

    fn start_round(&mut self, now: BootTime) {
        self.round_count += 1;
        self.round_started_at = now;
        self.round_interval = (self.round_interval * 2).min(MAX_ROUND_INTERVAL);
        let is_stale = |call: &PendingCall| now - call.started_at >= CONFIRMATION_LIFETIME;
        if self.calls.iter_pending().any(is_stale) {
            self.batch_length = REDUCED_BATCH_LENGTH;
        }
        // The relay may be needed for another holder.
        let is_relayed =
            |call: &PendingCall| call.target != self.questions[&call.target].holder.into();
        for call in self.calls.cancel_calls(|call| is_stale(call) && is_relayed(call)) {
            self.questions.remove(&call.target);
        }
        if self.questions.is_empty() && self.answer_times.is_empty() {
            self.timer.record_result(now, now, false);
        }
        self.probe_holders(now);
        self.timer.update_pause(now);
        self.failed_relays.clear();
        self.forget_silent_holders();
        self.ask_holders(now);
        if !self.timer.has_slow_holder(now)
            || self.round_count.is_multiple_of(SLOW_LOOKUP_ROUND_COUNT)
        {
            self.start_lookups(now);
        }
    }

    /// Probes the holders with a slow call. If one has answered an earlier call of another check, then
    /// this one has advanced in its queue.
    fn probe_holders(&mut self, now: BootTime) {
        let probed = BTreeSet::from_iter(self.probes.iter_pending().map(|probe| probe.target));
        for &PendingCall { target, started_at } in self.calls.iter_pending() {
            if now - started_at < PROBE_DELAY || target != self.questions[&target].holder.into() {
                continue;
            }
            if let Some(time) = self.router.get_queue_progress(target.address, started_at) {
                self.timer.record_progress(time);
            }
            if !probed.contains(&target) {
                self.probes.start_call(now, target, Request::ConfirmCopies(Vec::new()));
            }
        }
    }

    fn forget_silent_holders(&mut self) {
        let batch =
            self.segments.range_mut((self.batch_start, Bound::Unbounded)).take(self.batch_length);
        for (segment_id, copies) in batch.filter(|(_, it)| it.holders.len() > MAX_HOLDER_COUNT) {
            let has_answered =
                |holder: &Contact| matches!(self.answer_times.get(holder), Some(Some(_)));
            let replies = self.confirmations.entry(*segment_id).or_default();
            let is_false = |holder: &Contact| {
                !has_answered(holder) && replies.get(holder).is_none_or(|(_, held)| *held == 0)
            };
            for holder in Vec::from_iter(copies.holders.extract_if(.., is_false)) {
                replies.remove(&holder);
                self.comparisons.remove(&(*segment_id, holder));
                self.answer_times.remove(&holder);
                self.relay_times.remove(&holder.peer_id);
            }
        }
    }

    /// Asks each idle holder about the segments for which it has not replied in this round.
    fn ask_holders(&mut self, now: BootTime) {
        let mut questions = BTreeMap::<Contact, Vec<SegmentId>>::new();
        for (&segment_id, copies) in self.iter_batch() {
            let replies = self.confirmations.get(&segment_id);
            let is_unasked = |holder: &&Contact| {
                let reply = replies.and_then(|replies| replies.get(*holder));
                reply.is_none_or(|(asked_at, _)| *asked_at < self.round_started_at)
            };
            for &holder in copies.holders.iter().filter(is_unasked) {
                questions.entry(holder).or_default().push(segment_id);
            }
        }
        questions.retain(|&holder, _| !self.questions.contains_key(&holder.into()));
        for (holder, segment_ids) in questions {
            self.ask_holder(now, holder.into(), holder, segment_ids);
            self.answer_times.entry(holder).or_default();
        }
    }

    /// Asks `target`, which is `holder` or a relay, about as many of `segment_ids` as one call permits.
    fn ask_holder(
        &mut self,
        now: BootTime,
        target: Target,
        holder: Contact,
        segment_ids: Vec<SegmentId>,
    ) {
        let mut chunk_count = 0;
        let (segment_ids, remaining_ids): (Vec<_>, _) = segment_ids.into_iter().partition(|id| {
            self.comparisons.contains_key(&(*id, holder)) || {
                chunk_count += self.segments[id].chunks.count_ones();
                chunk_count <= MAX_UNCHECKED_CHUNK_COUNT
            }
        });
        let request =
            match (self.list_digests(target, holder, &segment_ids), target == holder.into()) {
                (Some(digests), true) => Request::CompareCopies(digests),
                (None, true) => Request::ConfirmCopies(segment_ids.clone()),
                (Some(digests), false) => Request::RelayComparison(holder.peer_id, digests),
                (None, false) => Request::RelayConfirmation(holder.peer_id, segment_ids.clone()),
            };
        self.calls.start_call(now, target, request);
        self.questions.insert(target, Question { holder, segment_ids, remaining_ids });
    }

    /// Returns the digests of the chunks to compare, unless no hash is known or `receiver` cannot compare
    /// them. A `holder` of a partial copy detects a mismatch only in a digest of its own chunks, and
    /// one of a pack confirms only the chunks of the digest.
    fn list_digests(
        &self,
        receiver: Target,
        holder: Contact,
        segment_ids: &[SegmentId],
    ) -> Option<Vec<(SegmentId, SegmentDigest)>> {
        let compute_digest = |id: SegmentId| {
            let mismatched = self.mismatches.get(&id).and_then(|holders| holders.get(&holder));
            let compared = self.comparisons.get(&(id, holder)).filter(|_| !id.blob_id.is_packed());
            let chunks = mismatched.copied().unwrap_or(!compared.copied().unwrap_or(0));
            (id, self.segments[&id].hashes.compute_digest(chunks))
        };
        let has_hashes = segment_ids.iter().any(|id| self.segments[id].hashes.get_chunks() != 0);
        (has_hashes && !self.old_peers.contains(&receiver))
            .then(|| segment_ids.iter().copied().map(compute_digest).collect())
    }

    /// Has each idle holder that answers, and then each voter, ask one silent holder,
    /// at most once a round for each holder.
    fn ask_relays(&mut self, now: BootTime) {
        let get_relay_time = |peer: &Contact| self.relay_times.get(&peer.peer_id).copied();
        // The order gets past a relay that cannot reach the holder either, or is too old to relay.
        let mut peers = Vec::from_iter(self.answer_times.keys().copied());
        peers.sort_by_key(get_relay_time);
        let (mut relays, mut holders): (Vec<_>, Vec<_>) = peers.into_iter().partition(|peer| {
            self.answer_times[peer].is_some_and(|time| now - time < CONFIRMATION_LIFETIME)
        });
        let group = self.segments.keys().next().map(|id| id.blob_id.volume_id.ring_key());
        let mut voters = group.map_or(Vec::new(), |group| self.router.list_voters(group));
        voters.retain(|voter| !self.answer_times.contains_key(voter));
        relays.extend(voters);
        relays.sort_by_key(get_relay_time);
        relays.retain(|&relay| {
            !self.questions.contains_key(&relay.into())
                && !self.failed_relays.contains(&relay.into())
        });
        holders.retain(|holder| get_relay_time(holder) < Some(self.round_started_at));
        for (holder, relay) in holders.into_iter().zip(relays) {
            self.relay_times.extend([(holder.peer_id, now), (relay.peer_id, now)]);
            let batch = self.iter_batch().filter(|(_, it)| it.holders.contains(&holder));
            let segment_ids = Vec::from_iter(batch.map(|(&id, _)| id));
            self.ask_holder(now, relay.into(), holder, segment_ids);
        }
    }

    /// Returns, for each segment of the batch that has one, a chunk below the minimum and its copy count.
    fn iter_shortages(&self, now: BootTime) -> impl Iterator<Item = (ChunkId, usize)> {
        self.iter_batch().filter_map(move |(segment_id, copies)| {
            let mut recent = BTreeMap::<PeerId, ChunkBitmap>::new();
            for (holder, (asked_at, held)) in
                self.confirmations.get(segment_id).into_iter().flatten()
            {
                if now - *asked_at < CONFIRMATION_LIFETIME {
                    *recent.entry(holder.peer_id).or_default() |= held;
                }
            }
            let count_copies = |chunk_id: ChunkId| {
                (chunk_id, recent.values().filter(|&held| held & chunk_id.bit() != 0).count())
            };
            let mut counts = segment_id.list_chunks(copies.chunks).map(count_copies);
            counts.find(|&(_, copy_count)| copy_count < MIN_COPIES.into())
        })
    }

    /// Repair may have moved copies to peers that the writer has never seen. Copies that are too
    /// recent to have been gossiped are on the peers of the segment's placement.
    fn start_lookups(&mut self, now: BootTime) {
        self.has_started_lookups = true;
        let shortages: Vec<_> = self.iter_shortages(now).take(MAX_LOOKUP_COUNT).collect();
        for segment_id in shortages.into_iter().map(|(chunk_id, _)| chunk_id.segment_id()) {
            if self.lookups.len() < MAX_LOOKUP_COUNT {
                let (router, timeout) = (&self.router, self.timer.get_deadline() - now);
                self.lookups.entry(segment_id).or_insert_with(|| {
                    vec![
                        Lookup::for_holders(now, router, segment_id, timeout, self.round_count),
                        Lookup::new(now, router, Subject::Placement(segment_id), timeout),
                    ]
                });
            }
        }
    }

    fn collect_lookup_answers(&mut self) {
        self.lookups.retain(|segment_id, lookups| {
            let known_holders = &mut self.segments.entry(*segment_id).or_default().holders;
            lookups.retain_mut(|lookup| {
                match self.calls.drain_child(lookup) {
                    None => return true,
                    Some(Ok(Answer::Peers(peers))) => known_holders.extend(peers),
                    Some(Ok(Answer::Holders(holders))) => {
                        known_holders.extend(holders.iter().map(|holder| holder.contact));
                    }
                    Some(_) => {}
                }
                false
            });
            !lookups.is_empty()
        });
    }

    /// Follows the confirmation of a batch, and returns whether there is another.
    fn advance_batch(&mut self, now: BootTime) -> bool {
        let mut segments = self.segments.range((self.batch_start, Bound::Unbounded));
        if let Some((&next_id, _)) = segments.nth(self.batch_length) {
            self.batch_start = Bound::Included(next_id);
            return true;
        }
        let is_stale =
            self.batch_start != Bound::Unbounded && now - self.started_at >= CONFIRMATION_LIFETIME;
        if !is_stale || self.is_second_pass {
            return false;
        }
        (self.batch_start, self.is_second_pass) = (Bound::Unbounded, true);
        true
    }

    /// Returns the chunks of `segment_id` that `holder` confirms by the bitmap `held` and its `digest`.
    fn record_comparison(
        &mut self,
        segment_id: SegmentId,
        holder: Contact,
        (held, digest): (ChunkBitmap, SegmentDigest),
    ) -> ChunkBitmap {
        let hashes = &self.segments[&segment_id].hashes;
        let is_equal = hashes.compare_digest(digest);
        if is_equal == Some(false) {
            self.mismatches.entry(segment_id).or_default().insert(holder, digest.chunks);
        } else if let Some(holders) = self.mismatches.get_mut(&segment_id) {
            holders.remove(&holder);
        }
        let held = if is_equal == Some(true) { held } else { 0 };
        let compared = self.comparisons.entry((segment_id, holder)).or_default();
        *compared = held & (*compared | digest.chunks);
        *compared | held & !hashes.get_chunks()
    }

    /// Returns the confirmed chunks of each segment of `question`, or `None` for an invalid `response`.
    fn decode_reply(
        &mut self,
        question: &Question,
        response: Response,
    ) -> Option<Vec<ChunkBitmap>> {
        let Question { holder, segment_ids, .. } = question;
        match response {
            Response::Copies(bitmaps) if bitmaps.len() == segment_ids.len() => {
                for &segment_id in segment_ids {
                    self.comparisons.entry((segment_id, *holder)).or_default();
                }
                Some(bitmaps)
            }
            Response::ComparedCopies(copies) if copies.len() == segment_ids.len() => {
                let copies = segment_ids.iter().zip(copies);
                Some(copies.map(|(&id, it)| self.record_comparison(id, *holder, it)).collect())
            }
            _ => None,
        }
    }

    fn record_answer(&mut self, now: BootTime, target: Target) {
        // The holder is now connected, so the lookups of nearby keys can start at it.
        self.router.record_reply(now, target);
        if let Some(peer_id) = target.peer_id {
            let contact = Contact { peer_id, address: target.address };
            self.answer_times.entry(contact).and_modify(|it| *it = Some(now));
        }
    }

    /// Records the `bitmaps` that `call` has returned for `question`, and asks about its remaining segments.
    fn record_confirmations(
        &mut self,
        now: BootTime,
        call: PendingCall,
        question: Question,
        bitmaps: Vec<ChunkBitmap>,
    ) {
        let Question { holder, segment_ids, mut remaining_ids } = question;
        let mut is_progress = false;
        for (segment_id, held) in segment_ids.into_iter().zip(bitmaps) {
            let reported = self.reported_chunks.entry((segment_id, holder.peer_id)).or_default();
            is_progress |= held & self.segments[&segment_id].chunks & !*reported != 0;
            *reported |= held;
            let replies = self.confirmations.entry(segment_id).or_default();
            if replies.get(&holder).is_none_or(|it| it.0 <= call.started_at || it.1 == 0) {
                replies.insert(holder, (call.started_at, held));
            }
        }
        if is_progress {
            self.timer.record_progress(now);
            if now - call.started_at >= PROBE_DELAY {
                self.router.record_queue_progress(now, holder.address, call.started_at);
            }
        }
        remaining_ids.retain(|id| (self.batch_start, Bound::Unbounded).contains(id));
        if !remaining_ids.is_empty() {
            self.ask_holder(now, call.target, holder, remaining_ids);
        }
    }

    /// A call to `holder` that began at `started_at` has failed, so its earlier replies no longer count.
    fn withdraw_confirmations(&mut self, holder: Contact, started_at: BootTime) {
        let batch = iter_batch(&self.segments, self.batch_start, self.batch_length);
        for (&segment_id, _) in batch.filter(|(_, it)| it.holders.contains(&holder)) {
            self.confirmations.entry(segment_id).or_default().insert(holder, (started_at, 0));
        }
    }

    fn run_due_work(&mut self, now: BootTime) {
        if self.calls.is_finished() {
            return;
        }
        while self.iter_shortages(now).next().is_none() && self.advance_batch(now) {
            self.timer.record_progress(now);
            self.ask_holders(now);
        }
        if self.questions.is_empty() && !self.has_started_lookups {
            self.start_lookups(now);
        }
        if self.has_started_lookups {
            self.collect_lookup_answers();
            self.ask_holders(now);
        }
        let shortage = self.iter_shortages(now).next();
        let outcome = match shortage {
            None => Ok(()),
            Some(_) if !self.timer.is_expired(now) => {
                if now - self.started_at >= RELAY_DELAY {
                    self.ask_relays(now);
                }
                return;
            }
            Some((chunk_id, copy_count)) => Err(Error::Unavailable(format!(
                "{copy_count} live peers confirmed chunk {chunk_id}, but {MIN_COPIES} are required{}",
                if self.timer.has_slow_holder(now) {
                    "; a live holder has not answered in time"
                } else {
                    ""
                }
            ))),
        };
        self.finish(outcome);
    }

    /// Cancels every call, and ends with `outcome`.
    pub(super) fn finish(&mut self, outcome: Result<()>) {
        for mut lookup in std::mem::take(&mut self.lookups).into_values().flatten() {
            lookup.abort();
            self.calls.drain_child(&mut lookup);
        }
        self.probes.cancel_calls(|_| true);
        self.calls.finish(outcome);
    }
}

impl Procedure for CopyCheck {
    type Outcome = Result<()>;

    fn handle_response(
        &mut self,
        now: BootTime,
        call_id: CallId,
        result: Result<Response, CallError>,
    ) {
        if let Some(PendingCall { target, started_at }) = self.probes.complete_call(call_id) {
            if let Ok(Response::Copies(_)) = result {
                let is_checking = (self.calls.iter_pending())
                    .any(|call| call.target == target && call.started_at < started_at);
                self.timer.record_probe_reply(now, started_at, is_checking);
                self.record_answer(now, target);
            }
            return;
        }
        let Some(call) = self.calls.complete_call(call_id) else {
            for lookup in self.lookups.values_mut().flatten() {
                lookup.handle_response(now, call_id, result.clone());
            }
            return self.run_due_work(now);
        };
        let question = self.questions.remove(&call.target).expect("each call has a question");
        let (holder, is_relayed) = (question.holder, call.target != question.holder.into());
        if !is_relayed {
            self.timer.record_result(now, call.started_at, result.is_ok());
        }
        self.has_rejection |= matches!(result, Err(CallError::Rejected(_)));
        if is_relayed && matches!(result, Err(CallError::Unreachable(_))) {
            self.failed_relays.insert(call.target);
            self.relay_times.remove(&holder.peer_id);
        }
        if matches!(result, Err(CallError::Unsupported(_))) && self.old_peers.insert(call.target) {
            self.ask_holders(now);
            return self.run_due_work(now);
        }
        match result.ok().and_then(|response| self.decode_reply(&question, response)) {
            Some(bitmaps) => {
                self.record_answer(now, call.target);
                self.record_confirmations(now, call, question, bitmaps);
            }
            // The holder may still answer directly.
            None if is_relayed => {}
            None => self.withdraw_confirmations(holder, call.started_at),
        }
        self.run_due_work(now);
    }

    fn handle_timeout(&mut self, now: BootTime) {
        if self.calls.is_finished() {
            return;
        }
        for lookup in self.lookups.values_mut().flatten() {
            lookup.handle_timeout(now);
        }
        if self.round_started_at + self.round_interval <= now && now < self.timer.get_deadline() {
            self.start_round(now);
        }
        self.run_due_work(now);
    }

    fn poll_timeout(&self) -> Option<BootTime> {
        let next_round_at = self.round_started_at + self.round_interval;
        let own =
            (!self.calls.is_finished()).then_some(next_round_at.min(self.timer.get_deadline()));
        self.lookups.values().flatten().filter_map(Lookup::poll_timeout).chain(own).min()
    }

    fn poll_output(&mut self) -> Option<Output<Self::Outcome>> {
        self.probes.poll_output().or_else(|| self.calls.poll_output())
    }
}
