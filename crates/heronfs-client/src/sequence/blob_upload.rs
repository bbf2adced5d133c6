//! The upload of one blob: placement, retries, reservations, keep-alives and the list of chunk hashes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::control::{Answer, CallError, Response, Subject};
use heronfs_proto::index::{
    BlobManifest, ChunkHashes, IndexError, IndexRequest, IndexResponse, MAX_HASH_COUNT, Striping,
    UPLOAD_KEEP_ALIVE_INTERVAL, UploadRequest,
};
use heronfs_proto::transfer::UploadFailure;
use heronfs_proto::{
    BootTime, Capability, ChunkBitmap, ChunkId, Contact, Hash, MIN_COPIES, SegmentId,
};
use heronfs_ring::SWARM_PEERS_PER_SIDE;
use heronfs_routing::{
    CallId, CallSet, IndexCall, Lookup, Output, Procedure, Router, RoutingError,
};
use heronfs_transfer::{StoredCopies, UploadError};

use super::{Allocation, SegmentCopies};
use crate::{Error, Result};

/// The delay before a segment whose placement failed is placed again grows through this range.
const MIN_PLACEMENT_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_PLACEMENT_RETRY_DELAY: Duration = Duration::from_secs(3);
/// An upload fails if a swarm still lacks space after this long, in which stale views are refreshed.
const FULL_SWARM_TIMEOUT: Duration = Duration::from_secs(2);

/// An instruction to send one chunk. Its result goes to [`BlobUpload::handle_transfer_result`].
#[derive(Clone, Debug)]
pub struct ChunkTransfer {
    /// The chunk.
    pub chunk_id: ChunkId,
    /// The peers that should store the chunk's segment, best first.
    pub candidates: Arc<[Contact]>,
    /// Permits writing the chunk.
    pub capability: Capability,
}

/// A blob whose chunks have all been stored.
#[derive(Clone, Debug)]
pub struct StoredBlob {
    /// The description to commit.
    pub manifest: BlobManifest,
    /// The copies to confirm before the commit.
    pub copies: BTreeMap<SegmentId, SegmentCopies>,
    /// The last time at which the blob is known to have been pending.
    pub pending_at: BootTime,
}

#[derive(Debug)]
enum Placement {
    Scheduled(BootTime),
    Locating(Box<Lookup>),
    /// The placement was too short. The size of the swarm tells full peers from missing ones.
    CountingSwarm(Box<Lookup>),
}

impl Placement {
    fn get_lookup_mut(&mut self) -> Option<&mut Lookup> {
        match self {
            Self::Scheduled(_) => None,
            Self::Locating(lookup) | Self::CountingSwarm(lookup) => Some(lookup),
        }
    }
}

/// Has every chunk of a blob stored on at least 3 peers. It never sees the bytes.
///
/// After every input, also call [`Self::poll_transfer`] until it returns `None`.
#[derive(Debug)]
pub struct BlobUpload {
    router: Router,
    allocation: Allocation,
    timeout: Duration,
    calls: CallSet<Result<StoredBlob>>,
    /// The hashes that the index does not have yet.
    manifest: BlobManifest,
    /// Those of the chunks that follow one which has not been added.
    later_hashes: BTreeMap<u32, Hash>,
    /// One more than the largest index of a chunk.
    chunk_count: u32,
    is_input_complete: bool,
    /// The chunks that wait for the candidates of their segment.
    unplaced_chunks: BTreeSet<ChunkId>,
    placements: BTreeMap<SegmentId, Placement>,
    candidates: BTreeMap<SegmentId, Arc<[Contact]>>,
    transfers: VecDeque<(ChunkId, Arc<[Contact]>)>,
    /// The chunks that were repeated with a new capability after the holders refused them.
    denied_chunks: BTreeSet<ChunkId>,
    expected_bytes: u64,
    unstored_chunk_count: u32,
    copies: BTreeMap<SegmentId, SegmentCopies>,
    keep_alive: Option<IndexCall>,
    keep_alive_at: BootTime,
    keep_alive_sent_at: BootTime,
    /// The number of chunks that the capability is known to permit.
    permitted_chunk_count: u32,
    /// The number of chunks that the last reservation was requested for.
    requested_chunk_count: u32,
    hash_append: Option<IndexCall>,
    /// The most recent failure, unless a chunk has been stored since.
    last_error: Option<String>,
    progress_at: BootTime,
    /// Since when every failure has been a lack of space.
    full_since: Option<BootTime>,
    /// The time of the most recent failure.
    failed_at: BootTime,
}

impl BlobUpload {
    /// Starts an upload that fails once a chunk has waited for `timeout` without any progress.
    pub fn new(now: BootTime, router: &Router, allocation: Allocation, timeout: Duration) -> Self {
        let blob_id = allocation.blob_id;
        let chunk_hashes = ChunkHashes { blob_id, first_chunk_index: 0, hashes: Vec::new() };
        Self {
            router: router.clone(),
            keep_alive_at: allocation.requested_at + UPLOAD_KEEP_ALIVE_INTERVAL,
            keep_alive_sent_at: allocation.requested_at,
            allocation,
            timeout,
            calls: CallSet::new(router),
            manifest: BlobManifest {
                chunk_hashes,
                length: 0,
                striping: Striping::default(),
                key: None,
            },
            later_hashes: BTreeMap::new(),
            chunk_count: 0,
            is_input_complete: false,
            unplaced_chunks: BTreeSet::new(),
            placements: BTreeMap::new(),
            candidates: BTreeMap::new(),
            transfers: VecDeque::new(),
            denied_chunks: BTreeSet::new(),
            expected_bytes: 0,
            unstored_chunk_count: 0,
            copies: BTreeMap::new(),
            keep_alive: None,
            permitted_chunk_count: 0,
            requested_chunk_count: 0,
            hash_append: None,
            last_error: None,
            progress_at: now,
            full_since: None,
            failed_at: now,
        }
    }

    /// Under a quota, reserves `expected_bytes` at once instead of a length that grows with the input.
    pub fn with_expected_bytes(self, expected_bytes: u64) -> Self {
        Self { expected_bytes, ..self }
    }

    /// Uses `candidates`, a recent placement of the first segment, instead of a lookup.
    pub fn set_first_placement(&mut self, candidates: Vec<Contact>) {
        let segment_id = ChunkId { blob_id: self.allocation.blob_id, index: 0 }.segment_id();
        self.set_placement(segment_id, candidates.into());
    }

    /// Like [`Self::set_first_placement`], for `segment_id`.
    pub fn set_placement(&mut self, segment_id: SegmentId, candidates: Arc<[Contact]>) {
        self.candidates.insert(segment_id, candidates);
    }

    /// Appends a chunk of `length` bytes. The caller keeps its bytes until it is stored.
    pub fn add_chunk(&mut self, now: BootTime, chunk_hash: Hash, length: u64) -> ChunkId {
        self.insert_chunk(now, self.chunk_count, chunk_hash, self.manifest.length + length)
    }

    /// Like [`Self::add_chunk`], for the stored chunk at `index`, which ends at `end_offset`. Chunks
    /// can come in any order, but none may be missing at the end of the input.
    pub fn insert_chunk(
        &mut self,
        now: BootTime,
        index: u32,
        chunk_hash: Hash,
        end_offset: u64,
    ) -> ChunkId {
        let chunk_id = ChunkId { blob_id: self.allocation.blob_id, index };
        if self.unstored_chunk_count == 0 {
            self.progress_at = now;
        }
        self.chunk_count = self.chunk_count.max(index + 1);
        self.unstored_chunk_count += 1;
        self.later_hashes.insert(index, chunk_hash);
        let ChunkHashes { first_chunk_index, hashes, .. } = &mut self.manifest.chunk_hashes;
        while let Some(hash) = self.later_hashes.remove(&(*first_chunk_index + hashes.len() as u32))
        {
            hashes.push(hash);
        }
        self.copies
            .entry(chunk_id.segment_id())
            .or_default()
            .hashes
            .extend([(chunk_id, chunk_hash)]);
        self.manifest.length = self.manifest.length.max(end_offset);
        self.queue_chunk(chunk_id, now);
        self.run_due_work(now);
        chunk_id
    }

    /// Declares that no chunk follows.
    pub fn end_input(&mut self, now: BootTime) {
        if !self.later_hashes.is_empty() {
            return self
                .finish(Err(Error::InvalidArgument("the input has ended early".to_owned())));
        }
        self.is_input_complete = true;
        self.run_due_work(now);
    }

    /// Returns whether every chunk of the full segment `segment_id` is stored.
    pub fn is_segment_stored(&self, segment_id: SegmentId) -> bool {
        self.copies.get(&segment_id).is_some_and(|copies| copies.chunks == ChunkBitmap::MAX)
    }

    /// Returns whether the capability covers every chunk so far.
    pub fn is_permitted(&self) -> bool {
        self.manifest.length <= self.allocation.limit_bytes
    }

    /// Returns the next chunk to send.
    pub fn poll_transfer(&mut self) -> Option<ChunkTransfer> {
        let is_permitted = self.is_permitted();
        let (chunk_id, candidates) = self.transfers.pop_front_if(|(chunk_id, _)| {
            is_permitted || chunk_id.index < self.permitted_chunk_count
        })?;
        Some(ChunkTransfer { chunk_id, candidates, capability: self.allocation.capability.clone() })
    }

    /// Applies the result of a transfer: the holders that fsynced `chunk_id`, or an error, after
    /// which the segment is placed again and the transfer repeated.
    pub fn handle_transfer_result(
        &mut self,
        now: BootTime,
        chunk_id: ChunkId,
        result: Result<StoredCopies, UploadError>,
    ) {
        match result {
            Ok(StoredCopies { holders, directly_sent_at }) => {
                let copies = self.copies.entry(chunk_id.segment_id()).or_default();
                copies.chunks |= chunk_id.bit();
                let peer_count = BTreeSet::from_iter(holders.iter().map(|it| it.peer_id)).len();
                copies.holders.extend(holders);
                // A packed blob has one chunk, and no holder of release 0.2.0, which checks less.
                copies.confirmed_at = directly_sent_at
                    .filter(|_| chunk_id.blob_id.is_packed() && peer_count >= MIN_COPIES.into());
                self.unstored_chunk_count -= 1;
                (self.last_error, self.full_since) = (None, None);
                self.progress_at = now;
            }
            // The grant may have been removed and given again, so the index decides.
            Err(UploadError::Denied(_)) if self.denied_chunks.insert(chunk_id) => {
                self.discard_capability();
                self.queue_chunk(chunk_id, now);
            }
            Err(error @ UploadError::Denied(_)) => {
                self.finish(Err(Error::Denied(error.to_string())))
            }
            Err(error) => {
                let is_full = matches!(
                    error,
                    UploadError::TooFewHolders { failure: Some(UploadFailure::NoSpace), .. }
                );
                let cause = match is_full {
                    true => format!("{}: {error}", describe_full_part(chunk_id.segment_id())),
                    false => error.to_string(),
                };
                self.record_failure(now, cause, is_full);
                self.candidates.remove(&chunk_id.segment_id());
                self.queue_chunk(chunk_id, self.draw_retry_time(now));
            }
        }
        self.run_due_work(now);
    }

    /// Reports that a holder received bytes of any upload at `received_at`. Unless this upload is failing,
    /// its chunks only wait for a slow link, so its timeout restarts.
    pub fn handle_link_progress(&mut self, received_at: BootTime) {
        if self.last_error.is_none() && self.placements.is_empty() {
            self.progress_at = self.progress_at.max(received_at);
        }
    }

    /// Suspends the transfers until the index has issued a new capability. Its refusal ends the upload.
    fn discard_capability(&mut self) {
        (self.allocation.limit_bytes, self.permitted_chunk_count) = (0, 0);
    }

    fn record_failure(&mut self, now: BootTime, cause: String, is_full: bool) {
        (self.last_error, self.failed_at) = (Some(cause), now);
        self.full_since = is_full.then(|| self.full_since.unwrap_or(now));
    }

    /// Backs off with the time since the last progress, so that failing writers do not add load.
    fn draw_retry_time(&self, now: BootTime) -> BootTime {
        let delay = (now - self.progress_at) / 2;
        let delay = delay.clamp(MIN_PLACEMENT_RETRY_DELAY, MAX_PLACEMENT_RETRY_DELAY);
        let retry_time = now + self.router.add_jitter(delay);
        self.get_full_deadline()
            .filter(|time| *time > now)
            .map_or(retry_time, |time| time.min(retry_time))
    }

    /// Queues the transfer of `chunk_id`, or schedules the placement of its segment at `place_at`.
    fn queue_chunk(&mut self, chunk_id: ChunkId, place_at: BootTime) {
        if let Some(candidates) = self.candidates.get(&chunk_id.segment_id()).cloned() {
            self.transfers.push_back((chunk_id, candidates));
        } else {
            self.unplaced_chunks.insert(chunk_id);
            self.placements.entry(chunk_id.segment_id()).or_insert(Placement::Scheduled(place_at));
        }
    }

    fn advance_placements(&mut self, now: BootTime) {
        let mut outcomes = Vec::new();
        for (&segment_id, placement) in &mut self.placements {
            if matches!(placement, Placement::Scheduled(start_at) if *start_at <= now) {
                // After a failure one peer's view may be stale, so several views are merged.
                let answer_count = if self.last_error.is_some() { 3 } else { 1 };
                let (subject, timeout) = (Subject::Placement(segment_id), self.timeout);
                let lookup =
                    Lookup::with_answer_count(now, &self.router, subject, timeout, answer_count);
                *placement = Placement::Locating(Box::new(lookup));
            }
            if let Some(lookup) = placement.get_lookup_mut() {
                outcomes.extend(self.calls.drain_child(lookup).map(|end| (segment_id, end)));
            }
        }
        for (segment_id, outcome) in outcomes {
            let is_swarm =
                matches!(self.placements.remove(&segment_id), Some(Placement::CountingSwarm(_)));
            let enough_peers = outcome.map(|answer| match answer {
                Answer::Peers(peers) if peers.len() >= MIN_COPIES.into() => Some(peers),
                _ => None,
            });
            match enough_peers {
                Ok(peers) if is_swarm => {
                    let cause = describe_space_shortage(segment_id, peers.as_deref());
                    self.record_failure(now, cause, peers.is_some());
                }
                Ok(Some(peers)) => drop(self.candidates.insert(segment_id, peers.into())),
                Ok(None) => {
                    let subject = Subject::Swarm(segment_id.ring_key());
                    let mut lookup = Lookup::new(now, &self.router, subject, self.timeout);
                    if self.calls.drain_child(&mut lookup).is_none() {
                        self.placements.insert(segment_id, Placement::CountingSwarm(lookup.into()));
                    }
                }
                Err(error) => {
                    // With a spare blob, no request to the index would notice a revocation.
                    if matches!(error, RoutingError::Rejected(_)) {
                        self.discard_capability();
                    }
                    self.record_failure(now, error.to_string(), false);
                }
            }
            let waiting = self.unplaced_chunks.extract_if(.., |id| id.segment_id() == segment_id);
            for chunk_id in waiting.collect::<Vec<_>>() {
                self.queue_chunk(chunk_id, self.draw_retry_time(now));
            }
        }
    }

    fn start_index_call(&self, now: BootTime, request: UploadRequest) -> IndexCall {
        let group = self.allocation.blob_id.volume_id.into();
        IndexCall::new(now, &self.router, group, IndexRequest::Upload(request), self.timeout)
    }

    /// Sends a reservation while the input exceeds the capability's limit, and otherwise periodic
    /// keep-alives. A keep-alive may time out: the blob outlives several of them.
    fn advance_keep_alive(&mut self, now: BootTime) -> Result<()> {
        let blob_id = self.allocation.blob_id;
        loop {
            if self.keep_alive.is_none() && self.manifest.length > self.allocation.limit_bytes {
                let length = self.manifest.length.max(self.expected_bytes);
                let request = UploadRequest::Reserve { blob_id, length };
                self.keep_alive = Some(self.start_index_call(now, request));
                self.requested_chunk_count = self.chunk_count;
            }
            if self.keep_alive_at <= now {
                self.keep_alive_at = now + UPLOAD_KEEP_ALIVE_INTERVAL;
                if self.keep_alive.is_none() {
                    let request = UploadRequest::KeepAlive(vec![blob_id]);
                    self.keep_alive_sent_at = now;
                    self.keep_alive = Some(self.start_index_call(now, request));
                }
            }
            match drain_index_call(&mut self.calls, &mut self.keep_alive) {
                Some(Ok(response)) => {
                    let allocation =
                        Allocation::list_from_reply(response.result?, self.keep_alive_sent_at)?
                            .pop();
                    self.allocation = allocation.ok_or(IndexError::UploadExpired(blob_id))?;
                    self.permitted_chunk_count = self.requested_chunk_count;
                }
                Some(Err(error)) if self.manifest.length > self.allocation.limit_bytes => {
                    return Err(error.into());
                }
                Some(Err(_)) | None => return Ok(()),
            }
        }
    }

    fn advance_hash_append(&mut self, now: BootTime) -> Result<()> {
        loop {
            let unsent = &mut self.manifest.chunk_hashes;
            if self.hash_append.is_none() && unsent.hashes.len() > MAX_HASH_COUNT {
                let hashes = unsent.hashes.drain(..MAX_HASH_COUNT).collect();
                let request = UploadRequest::AppendHashes(ChunkHashes { hashes, ..*unsent });
                unsent.first_chunk_index += MAX_HASH_COUNT as u32;
                self.hash_append = Some(self.start_index_call(now, request));
            }
            match drain_index_call(&mut self.calls, &mut self.hash_append) {
                Some(outcome) => outcome?.result?,
                None => return Ok(()),
            };
        }
    }

    fn run_due_work(&mut self, now: BootTime) {
        if self.calls.is_finished() {
            return;
        }
        self.advance_placements(now);
        if let Err(error) = self.advance_keep_alive(now).and(self.advance_hash_append(now)) {
            self.finish(Err(error));
        } else if self.get_stall_deadline().is_some_and(|deadline| deadline <= now) {
            let cause = self.last_error.take().unwrap_or("no peer answered".to_owned());
            self.finish(Err(match self.full_since {
                Some(_) => Error::ClusterFull(cause),
                None => Error::Unavailable(format!(
                    "no chunk was stored in {:?}: {cause}",
                    self.timeout
                )),
            }));
        } else if self.is_input_complete
            && self.unstored_chunk_count == 0
            && self.hash_append.is_none()
        {
            let copies = std::mem::take(&mut self.copies);
            let (manifest, pending_at) = (self.manifest.clone(), self.allocation.requested_at);
            self.finish(Ok(StoredBlob { manifest, copies, pending_at }));
        }
    }

    fn get_full_deadline(&self) -> Option<BootTime> {
        self.full_since.map(|time| time + FULL_SWARM_TIMEOUT)
    }

    fn get_stall_deadline(&self) -> Option<BootTime> {
        // A peer that joins between the lookups of the placement and the swarm looks full once.
        let full_deadline = self.get_full_deadline().filter(|time| *time <= self.failed_at);
        let deadline = full_deadline.into_iter().chain([self.progress_at + self.timeout]).min();
        deadline.filter(|_| self.unstored_chunk_count > 0)
    }

    fn finish(&mut self, outcome: Result<StoredBlob>) {
        for lookup in
            std::mem::take(&mut self.placements).values_mut().filter_map(Placement::get_lookup_mut)
        {
            lookup.abort();
            self.calls.drain_child(lookup);
        }
        for mut call in [self.keep_alive.take(), self.hash_append.take()].into_iter().flatten() {
            call.abort();
            self.calls.drain_child(&mut call);
        }
        self.transfers.clear();
        self.calls.finish(outcome);
    }
}

/// Forwards the outputs of the call in `slot`, and empties `slot` when the call finishes.
fn drain_index_call<T>(
    calls: &mut CallSet<T>,
    slot: &mut Option<IndexCall>,
) -> Option<Result<IndexResponse, RoutingError>> {
    calls.drain_child(slot.as_mut()?).inspect(|_| *slot = None)
}

impl Procedure for BlobUpload {
    type Outcome = Result<StoredBlob>;

    fn handle_response(
        &mut self,
        now: BootTime,
        call_id: CallId,
        result: Result<Response, CallError>,
    ) {
        for lookup in self.placements.values_mut().filter_map(Placement::get_lookup_mut) {
            lookup.handle_response(now, call_id, result.clone());
        }
        for call in self.keep_alive.iter_mut().chain(&mut self.hash_append) {
            call.handle_response(now, call_id, result.clone());
        }
        self.run_due_work(now);
    }

    fn handle_timeout(&mut self, now: BootTime) {
        for lookup in self.placements.values_mut().filter_map(Placement::get_lookup_mut) {
            lookup.handle_timeout(now);
        }
        for call in self.keep_alive.iter_mut().chain(&mut self.hash_append) {
            call.handle_timeout(now);
        }
        self.run_due_work(now);
    }

    fn poll_timeout(&self) -> Option<BootTime> {
        let placements = self.placements.values().map(|placement| match placement {
            Placement::Scheduled(start_at) => Some(*start_at),
            Placement::Locating(lookup) | Placement::CountingSwarm(lookup) => lookup.poll_timeout(),
        });
        let calls = self.keep_alive.iter().chain(&self.hash_append).map(IndexCall::poll_timeout);
        let own = [Some(self.keep_alive_at), self.get_stall_deadline()];
        placements.chain(calls).chain(own).flatten().min().filter(|_| !self.calls.is_finished())
    }

    fn poll_output(&mut self) -> Option<Output<Self::Outcome>> {
        self.calls.poll_output()
    }
}

fn describe_full_part(segment_id: SegmentId) -> String {
    format!("the part of the ring around key {:016x} is full", segment_id.ring_key().0)
}

/// Explains a placement with too few peers. `members` is the swarm, unless that is too small itself.
fn describe_space_shortage(segment_id: SegmentId, members: Option<&[Contact]>) -> String {
    let cause = format!("fewer than {MIN_COPIES} live peers have free space");
    match members {
        None => cause,
        Some(members) if members.len() < 2 * SWARM_PEERS_PER_SIDE => {
            format!("the cluster is full: {cause}")
        }
        Some(members) => format!(
            "{}: of the {} peers that store it, such as {} and {}, fewer than {MIN_COPIES} have \
             free space; `heronfs peers` lists the space of each",
            describe_full_part(segment_id),
            members.len(),
            members[0].address,
            members[1].address
        ),
    }
}
