//! The confirmation, just before a commit, that every chunk still has enough live holders.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use heronfs_proto::control::{
    Answer, CallError, MAX_CONFIRMED_SEGMENTS, Request, Response, Subject, Target,
};
use heronfs_proto::index::{BlobExtent, Entry, Layout};
use heronfs_proto::{
    BlobId, BootTime, ChunkBitmap, ChunkId, ChunkSize, Contact, MIN_COPIES, PeerId, SegmentDigest,
    SegmentHashes, SegmentId,
};
use heronfs_routing::{CallId, CallSet, Lookup, Output, Procedure, Router};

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

/// Asks holders until [`MIN_COPIES`] distinct peers have confirmed each chunk.
///
/// An upload's chain can reach a holder that the client cannot, so an index peer relays that question.
/// The transport sends it to no storage peer, which could forge the replies of all holders.
#[derive(Debug)]
pub struct CopyCheck {
    router: Router,
    calls: CallSet<Result<()>>,
    /// Only the first `batch_length` are checked. They are removed once all are confirmed.
    segments: Copies,
    batch_length: usize,
    /// The holder that the pending call to each peer is about, and the segments in request order.
    questions: BTreeMap<Target, (Contact, Vec<SegmentId>)>,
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
    deadline: BootTime,
}

impl CopyCheck {
    /// Starts the check of `segments`, which fails as unavailable at `deadline`.
    pub fn new(now: BootTime, router: &Router, segments: Copies, deadline: BootTime) -> Self {
        let mut check = Self {
            router: router.clone(),
            calls: CallSet::new(router),
            segments,
            batch_length: MAX_CONFIRMED_SEGMENTS,
            questions: BTreeMap::new(),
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
            deadline,
        };
        check.ask_holders(now);
        check.run_due_work(now);
        check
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
        for call in self.calls.cancel_calls(|call| now - call.started_at >= CONFIRMATION_LIFETIME) {
            self.questions.remove(&call.target);
            self.batch_length = REDUCED_BATCH_LENGTH;
        }
        self.failed_relays.clear();
        self.forget_silent_holders();
        self.ask_holders(now);
        self.start_lookups(now);
    }

    fn forget_silent_holders(&mut self) {
        let batch = self.segments.iter_mut().take(self.batch_length);
        for (segment_id, copies) in batch.filter(|(_, it)| it.holders.len() > MAX_HOLDER_COUNT) {
            let has_answered =
                |holder: &Contact| matches!(self.answer_times.get(holder), Some(Some(_)));
            let replies = self.confirmations.entry(*segment_id).or_default();
            let is_false = |holder: &Contact| {
                !has_answered(holder) && replies.get(holder).is_none_or(|(_, held)| *held == 0)
            };
            for holder in Vec::from_iter(copies.holders.extract_if(.., is_false)) {
                replies.remove(&holder);
                self.answer_times.remove(&holder);
                self.relay_times.remove(&holder.peer_id);
            }
        }
    }

    /// Asks each idle holder about the segments for which it has not replied in this round.
    fn ask_holders(&mut self, now: BootTime) {
        let mut questions = BTreeMap::<Contact, Vec<SegmentId>>::new();
        for (&segment_id, copies) in self.segments.iter().take(self.batch_length) {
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
            let request = match self.list_digests(holder, holder, &segment_ids) {
                Some(digests) => Request::CompareCopies(digests),
                None => Request::ConfirmCopies(segment_ids.clone()),
            };
            self.calls.start_call(now, holder.into(), request);
            self.questions.insert(holder.into(), (holder, segment_ids));
            self.answer_times.entry(holder).or_default();
        }
    }

    /// Returns the expected digests, unless no hash is known or `receiver` cannot compare them. A
    /// `holder` of a partial copy detects a mismatch only in a digest of its own chunks.
    fn list_digests(
        &self,
        receiver: Contact,
        holder: Contact,
        segment_ids: &[SegmentId],
    ) -> Option<Vec<(SegmentId, SegmentDigest)>> {
        let compute_digest = |id| {
            let chunks = self.mismatches.get(id).and_then(|holders| holders.get(&holder));
            self.segments[id].hashes.compute_digest(chunks.copied().unwrap_or(ChunkBitmap::MAX))
        };
        let digests = Vec::from_iter(segment_ids.iter().map(|id| (*id, compute_digest(id))));
        let has_hashes = digests.iter().any(|(_, digest)| digest.chunks != 0);
        (has_hashes && !self.old_peers.contains(&receiver.into())).then_some(digests)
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
            let batch = self.segments.iter().take(self.batch_length);
            let segment_ids: Vec<_> =
                batch.filter(|(_, it)| it.holders.contains(&holder)).map(|(&id, _)| id).collect();
            let request = match self.list_digests(relay, holder, &segment_ids) {
                Some(digests) => Request::RelayComparison(holder.peer_id, digests),
                None => Request::RelayConfirmation(holder.peer_id, segment_ids.clone()),
            };
            self.calls.start_call(now, relay.into(), request);
            self.questions.insert(relay.into(), (holder, segment_ids));
        }
    }

    /// Returns, for each segment of the batch that has one, a chunk below the minimum and its copy count.
    fn iter_shortages(&self, now: BootTime) -> impl Iterator<Item = (ChunkId, usize)> {
        self.segments.iter().take(self.batch_length).filter_map(move |(segment_id, copies)| {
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
                let (router, timeout) = (&self.router, self.deadline - now);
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

    fn run_due_work(&mut self, now: BootTime) {
        if self.calls.is_finished() {
            return;
        }
        while self.iter_shortages(now).next().is_none()
            && let Some(&next_id) = self.segments.keys().nth(self.batch_length)
        {
            self.segments = self.segments.split_off(&next_id);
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
            Some(_) if now < self.deadline => {
                if now - self.started_at >= RELAY_DELAY {
                    self.ask_relays(now);
                }
                return;
            }
            Some((chunk_id, copy_count)) => Err(Error::Unavailable(format!(
                "{copy_count} live peers confirmed chunk {chunk_id}, but {MIN_COPIES} are required"
            ))),
        };
        for mut lookup in std::mem::take(&mut self.lookups).into_values().flatten() {
            lookup.abort();
            self.calls.drain_child(&mut lookup);
        }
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
        let Some(call) = self.calls.complete_call(call_id) else {
            for lookup in self.lookups.values_mut().flatten() {
                lookup.handle_response(now, call_id, result.clone());
            }
            return self.run_due_work(now);
        };
        let (holder, segment_ids) =
            self.questions.remove(&call.target).expect("each call has a question");
        let is_relayed = call.target != holder.into();
        if is_relayed && matches!(result, Err(CallError::Unreachable(_))) {
            self.failed_relays.insert(call.target);
            self.relay_times.remove(&holder.peer_id);
        }
        if matches!(result, Err(CallError::Unsupported(_))) && self.old_peers.insert(call.target) {
            self.ask_holders(now);
            return self.run_due_work(now);
        }
        let get_hashes = |index| Some(&self.segments.get(segment_ids.get(index)?)?.hashes);
        if let Ok(Response::ComparedCopies(copies)) = &result {
            for (index, (&segment_id, &(_, digest))) in segment_ids.iter().zip(copies).enumerate() {
                if get_hashes(index).and_then(|it| it.compare_digest(digest)) == Some(false) {
                    self.mismatches.entry(segment_id).or_default().insert(holder, digest.chunks);
                } else if let Some(holders) = self.mismatches.get_mut(&segment_id) {
                    holders.remove(&holder);
                }
            }
        }
        let bitmaps = match result.ok().and_then(|it| select_equal_copies(it, get_hashes)) {
            Some(bitmaps) if bitmaps.len() == segment_ids.len() => {
                // The holder is now connected, so the lookups of nearby keys can start at it.
                self.router.record_reply(now, call.target);
                let (peer_id, address) = (call.target.peer_id, call.target.address);
                if let Some(peer_id) = peer_id {
                    self.answer_times
                        .entry(Contact { peer_id, address })
                        .and_modify(|it| *it = Some(now));
                }
                bitmaps
            }
            // The holder may still answer directly.
            _ if is_relayed => Vec::new(),
            // A failure withdraws the holder's earlier confirmations.
            _ => vec![0; segment_ids.len()],
        };
        for (segment_id, held) in segment_ids.into_iter().zip(bitmaps) {
            self.confirmations
                .entry(segment_id)
                .or_default()
                .insert(holder, (call.started_at, held));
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
        if self.round_started_at + self.round_interval <= now && now < self.deadline {
            self.start_round(now);
        }
        self.run_due_work(now);
    }

    fn poll_timeout(&self) -> Option<BootTime> {
        let next_round_at = self.round_started_at + self.round_interval;
        let own = (!self.calls.is_finished()).then_some(next_round_at.min(self.deadline));
        self.lookups.values().flatten().filter_map(Lookup::poll_timeout).chain(own).min()
    }

    fn poll_output(&mut self) -> Option<Output<Self::Outcome>> {
        self.calls.poll_output()
    }
}
