//! Asks the holders of many segments which chunks they store with the hashes of the index.
//!
//! Segments that are adjacent on the ring have common holders, so each group of them takes one query
//! of the index, and one call to each holder.

mod batches;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use heronfs_net::ControlPool;
use heronfs_proto::control::{Holder, Request, Response};
use heronfs_proto::index::{Entry, Query, Reply};
use heronfs_proto::{
    BootTime, ChunkBitmap, ChunkId, Contact, MAX_COPIES, MIN_COPIES, PeerId, SegmentHashes,
    SegmentId,
};
use heronfs_routing::EVERY_SEED_RETRY_COUNT;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use self::batches::Batches;
use crate::admin::PEER_TIMEOUT;
use crate::error::expect_reply;
use crate::sequence::{list_file_chunks, select_equal_copies};
use crate::{Client, Result};

/// Each compared chunk can cost its holder a seek. The index also gives the hashes of at most this
/// many blobs at once.
const MAX_CHUNKS_PER_GROUP: u32 = 128;
/// A holder that answers probes has this long for each chunk in flight, beyond [`PEER_TIMEOUT`]. On
/// a cold disk, a chunk can cost a read of its directory, of its inode and of its trailer.
const CHUNK_READ_TIMEOUT: Duration = Duration::from_millis(500);
/// The pause before each probe of a holder with a pending call. A probe needs no disk.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The bound on the segments whose holders are looked up or asked at once.
const MAX_CONCURRENT_SEGMENTS: usize = 256;
/// A peer whose call fails sooner, as with a refused connection, is simply asked each time.
const MIN_SILENCE: Duration = Duration::from_millis(250);
/// The bound on the rounds in which the holders of a segment with too few copies are asked.
const MAX_ROUND_COUNT: usize = 6;

/// The chunks that each holder of each segment has confirmed.
pub(super) type ConfirmedCopies = BTreeMap<SegmentId, Vec<(PeerId, ChunkBitmap)>>;

/// Returns whether each of `chunks` of `segment_id` has 3 or more `copies`.
pub(super) fn has_minimum(
    copies: &ConfirmedCopies,
    segment_id: SegmentId,
    chunks: ChunkBitmap,
) -> bool {
    has_copy_count(copies, segment_id, chunks, MIN_COPIES.into())
}

fn has_copy_count(
    copies: &ConfirmedCopies,
    segment_id: SegmentId,
    chunks: ChunkBitmap,
    min_count: usize,
) -> bool {
    let holders = || copies.get(&segment_id).into_iter().flatten();
    let count_copies = |bit| holders().filter(|(_, held)| held & bit != 0).count();
    segment_id.list_chunks(chunks).all(|it| count_copies(it.bit()) >= min_count)
}

impl Client {
    /// Returns a counter for the files of one command.
    pub async fn create_copy_counter(&self) -> CopyCounter {
        CopyCounter::new(self.clone(), Arc::new(|_| true)).await
    }
}

/// Counts live copies. It bounds the reads that wait at each holder, and awaits one whose disk is slow.
#[derive(Clone)]
pub struct CopyCounter(Arc<SharedState>);

struct SharedState {
    client: Client,
    is_counted: Arc<dyn Fn(&Holder) -> bool + Send + Sync>,
    /// Every voter answers [`Query::GetSegmentHashes`].
    can_batch_queries: bool,
    /// The limit on open files can allow fewer than [`MAX_CONCURRENT_SEGMENTS`].
    max_segment_count: usize,
    segment_permits: Semaphore,
    /// The peers with an overdue call or probe. They delay the check only once.
    silent_peers: Mutex<BTreeSet<Contact>>,
    /// One permit for each chunk that a holder may be reading.
    read_permits: Mutex<BTreeMap<Contact, Arc<Semaphore>>>,
    batches: Mutex<Batches>,
}

impl CopyCounter {
    pub(super) async fn new(
        client: Client,
        is_counted: Arc<dyn Fn(&Holder) -> bool + Send + Sync>,
    ) -> Self {
        let max_segment_count = (ControlPool::get_connection_limit() / usize::from(MAX_COPIES))
            .clamp(1, MAX_CONCURRENT_SEGMENTS);
        Self(Arc::new(SharedState {
            can_batch_queries: client.can_record_intent().await,
            client,
            is_counted,
            max_segment_count,
            segment_permits: Semaphore::new(max_segment_count),
            silent_peers: Mutex::default(),
            read_permits: Mutex::default(),
            batches: Mutex::default(),
        }))
    }

    pub(super) fn client(&self) -> &Client {
        &self.0.client
    }

    /// Returns the least number of live copies, up to 3, that a chunk of the file `entry` has.
    pub async fn count_file_copies(&self, entry: &Entry) -> Result<usize> {
        self.count_copies_up_to(entry, MIN_COPIES.into()).await
    }

    /// Returns whether each chunk of the file `entry` has a live copy.
    pub async fn has_live_copy(&self, entry: &Entry) -> Result<bool> {
        Ok(self.count_copies_up_to(entry, 1).await? > 0)
    }

    /// A count below `max_count` is confirmed by a check that waits for each silent holder again.
    async fn count_copies_up_to(&self, entry: &Entry, max_count: usize) -> Result<usize> {
        let chunks = list_file_chunks(self.client().parameters().chunk_size, entry);
        let segments = BTreeMap::from_iter(chunks.into_iter().map(|(id, it)| (id, it.chunks)));
        if let [(&segment_id, &chunks)] = Vec::from_iter(&segments)[..]
            && chunks.count_ones() == 1
            && let copies = self.find_copies_in_batch(segment_id, chunks).await?
            && has_copy_count(&copies, segment_id, chunks, max_count)
        {
            return Ok(max_count);
        }
        let copies = Box::pin(self.find_copies(&segments, max_count)).await?;
        let count_chunk_copies = |chunk_id: ChunkId| {
            let holders = copies.get(&chunk_id.segment_id()).into_iter().flatten();
            holders.filter(|(_, held)| held & chunk_id.bit() != 0).count()
        };
        let chunk_ids = segments.iter().flat_map(|(id, chunks)| id.list_chunks(*chunks));
        let min_count = chunk_ids.map(count_chunk_copies).min();
        match min_count.filter(|&count| count < max_count) {
            // That check also finds copies that are too recent for gossip, or behind a cut link.
            Some(count) if !Box::pin(self.client().has_required_copies(entry)).await => Ok(count),
            _ => Ok(max_count),
        }
    }

    /// Returns the copies of the chunks of `segments`, which are of one volume.
    pub(super) async fn count_copies(
        &self,
        segments: &BTreeMap<SegmentId, ChunkBitmap>,
    ) -> Result<ConfirmedCopies> {
        self.find_copies(segments, MIN_COPIES.into()).await
    }

    /// Like [`Self::count_copies`], but it retries only a segment with fewer than `min_count` copies.
    async fn find_copies(
        &self,
        segments: &BTreeMap<SegmentId, ChunkBitmap>,
        min_count: usize,
    ) -> Result<ConfirmedCopies> {
        let mut segments = Vec::from_iter(segments.iter().map(|(id, chunks)| (*id, *chunks)));
        segments.sort_by_cached_key(|(segment_id, _)| segment_id.ring_key());
        let (mut groups, mut chunk_count) = (Vec::<Vec<_>>::new(), 0);
        for (segment_id, chunks) in segments {
            chunk_count += chunks.count_ones();
            match groups.last_mut().filter(|it| it.len() < self.0.max_segment_count) {
                Some(group) if chunk_count <= MAX_CHUNKS_PER_GROUP => {
                    group.push((segment_id, chunks))
                }
                _ => {
                    groups.push(vec![(segment_id, chunks)]);
                    chunk_count = chunks.count_ones();
                }
            }
        }
        let results =
            try_join_all(groups.into_iter().map(|group| self.check_group(group, min_count)))
                .await?;
        Ok(results.into_iter().flatten().collect())
    }

    /// A retry merges several views, so that a stale one hides no holder. Missing copies may be in
    /// another part of a split ring. On a slow link, one round can span the absences of several
    /// holders, so further rounds follow while a holder that did not answer has returned.
    async fn check_group(
        &self,
        group: Vec<(SegmentId, ChunkBitmap)>,
        min_count: usize,
    ) -> Result<ConfirmedCopies> {
        let _permits = self.0.segment_permits.acquire_many(group.len() as u32).await;
        let mut hashes = self.fetch_hashes(&group).await?;
        let mut copies = ConfirmedCopies::new();
        for round in 0..MAX_ROUND_COUNT {
            // Without a minimum, the caller repeats the search if the first view has hidden a holder.
            let retry_count =
                if round == 0 { (min_count > 0).into() } else { EVERY_SEED_RETRY_COUNT };
            let failed_holders = self.ask_holders(&hashes, retry_count, &mut copies).await?;
            for &(segment_id, chunks) in &group {
                if has_copy_count(&copies, segment_id, chunks, min_count) {
                    hashes.remove(&segment_id);
                }
            }
            if hashes.is_empty() || round > 0 && !self.has_returned_holder(failed_holders).await {
                break;
            }
        }
        Ok(copies)
    }

    /// Returns whether one of `holders` is not known as silent, and answers a probe.
    async fn has_returned_holder(&self, mut holders: Vec<Contact>) -> bool {
        holders.retain(|holder| !self.0.silent_peers.lock().contains(holder));
        let results = join_all(holders.iter().map(|&it| send_probe(self.client(), it))).await;
        results.iter().any(|result| matches!(result, CallResult::Reply(_)))
    }

    /// Returns the index's hashes for each segment of `group`, without those of dead blobs.
    async fn fetch_hashes(
        &self,
        group: &[(SegmentId, ChunkBitmap)],
    ) -> Result<BTreeMap<SegmentId, SegmentHashes>> {
        let client = self.client();
        if !self.0.can_batch_queries {
            let queries = group.iter().map(|&(id, chunks)| client.get_segment_hashes(id, chunks));
            return Ok(group.iter().map(|(id, _)| *id).zip(try_join_all(queries).await?).collect());
        }
        let parts = Vec::from_iter(group.iter().flat_map(|&(id, chunks)| id.list_parts(chunks)));
        let reply = client
            .query(parts[0].blob_id.volume_id, Query::GetSegmentHashes(parts.clone()))
            .await?;
        let mut segments = BTreeMap::<_, SegmentHashes>::new();
        for (part_id, (_, hashes)) in
            parts.iter().zip(expect_reply!(reply, Reply::SegmentHashes(it) => it)?)
        {
            let (segment_id, chunks) = part_id.locate_part();
            segments
                .entry(segment_id)
                .or_default()
                .extend(segment_id.list_chunks(chunks).zip(hashes));
        }
        for &(segment_id, chunks) in group {
            segments.entry(segment_id).or_default().retain_chunks(chunks);
        }
        Ok(segments)
    }

    /// Adds the confirmed chunks to `copies`, and returns the holders that did not answer.
    async fn ask_holders(
        &self,
        hashes: &BTreeMap<SegmentId, SegmentHashes>,
        retry_count: u32,
        copies: &mut ConfirmedCopies,
    ) -> Result<Vec<Contact>> {
        tracing::debug!(segment_count = hashes.len(), retry_count, "asking holders");
        let lookups = hashes.keys().map(|&id| self.client().look_up_holders(id, retry_count));
        let mut questions = BTreeMap::<Contact, Vec<_>>::new();
        for ((&segment_id, hashes), holders) in hashes.iter().zip(try_join_all(lookups).await?) {
            for holder in holders.iter().filter(|holder| (self.0.is_counted)(holder)) {
                questions.entry(holder.contact).or_default().push((segment_id, hashes));
            }
        }
        let calls = questions.iter().map(|(&holder, segments)| self.ask_holder(holder, segments));
        let mut failed_holders = Vec::new();
        for ((holder, segments), bitmaps) in questions.iter().zip(join_all(calls).await) {
            if bitmaps.is_empty() {
                failed_holders.push(*holder);
            }
            for ((segment_id, _), held) in segments.iter().zip(bitmaps) {
                let segment_copies = copies.entry(*segment_id).or_default();
                match segment_copies.iter_mut().find(|(peer_id, _)| *peer_id == holder.peer_id) {
                    Some((_, confirmed)) => *confirmed = held,
                    None => segment_copies.push((holder.peer_id, held)),
                }
            }
        }
        Ok(failed_holders)
    }

    /// Returns the confirmed chunks of each of `segments`, or nothing after a failure.
    async fn ask_holder(
        &self,
        holder: Contact,
        segments: &[(SegmentId, &SegmentHashes)],
    ) -> Vec<ChunkBitmap> {
        let create_permits = || Arc::new(Semaphore::new(MAX_CHUNKS_PER_GROUP as usize));
        let permits =
            self.0.read_permits.lock().entry(holder).or_insert_with(create_permits).clone();
        let chunk_count = segments.iter().map(|(_, it)| it.get_chunks().count_ones()).sum();
        let _permits = permits.acquire_many(chunk_count).await;
        if self.0.silent_peers.lock().contains(&holder) {
            return Vec::new();
        }
        let digests =
            segments.iter().map(|(id, hashes)| (*id, hashes.compute_digest(ChunkBitmap::MAX)));
        let (client, request) = (self.client().clone(), Request::CompareCopies(digests.collect()));
        let mut call = Box::pin(request_copies(client, holder, request));
        let hung_call = tokio::select! {
            biased;
            result = &mut call => match result {
                CallResult::Reply(response) => {
                    let get_hashes = |index: usize| segments.get(index).map(|(_, hashes)| *hashes);
                    return select_equal_copies(*response, get_hashes).unwrap_or_default();
                }
                CallResult::ImmediateFailure => return Vec::new(),
                CallResult::DelayedFailure => None,
            },
            is_alive = self.probe_until_overdue(holder, &permits) => is_alive.then_some(call),
        };
        if self.0.silent_peers.lock().insert(holder) {
            let (client, state) = (self.client().clone(), Arc::downgrade(&self.0));
            tokio::spawn(async move {
                // A holder whose disk hangs answers probes, so only the end of its call shows recovery.
                if let Some(mut call) = hung_call {
                    while state.strong_count() > 0
                        && timeout(PEER_TIMEOUT, &mut call).await.is_err()
                    {}
                }
                while state.strong_count() > 0 && !probe_holder(&client, holder).await {}
                state.upgrade().map(|state| state.silent_peers.lock().remove(&holder))
            });
        }
        Vec::new()
    }

    /// Returns `false` once `holder` misses a probe, or `true` once it has had [`CHUNK_READ_TIMEOUT`]
    /// for each of its acquired `read_permits`. Concurrent calls share its disk.
    async fn probe_until_overdue(&self, holder: Contact, read_permits: &Semaphore) -> bool {
        let (start, mut max_chunk_count) = (BootTime::now(), 0);
        loop {
            let chunk_count = MAX_CHUNKS_PER_GROUP - read_permits.available_permits() as u32;
            max_chunk_count = chunk_count.max(max_chunk_count);
            if BootTime::now() - start >= PEER_TIMEOUT + CHUNK_READ_TIMEOUT * max_chunk_count {
                return true;
            }
            sleep(PROBE_INTERVAL).await;
            if !probe_holder(self.client(), holder).await {
                return false;
            }
        }
    }
}

enum CallResult {
    Reply(Box<Response>),
    /// The call failed within [`MIN_SILENCE`].
    ImmediateFailure,
    DelayedFailure,
}

async fn request_copies(client: Client, holder: Contact, request: Request) -> CallResult {
    let start = BootTime::now();
    match client.create_call_driver().confirm_copies(holder, request).await {
        Ok(response) => CallResult::Reply(Box::new(response)),
        Err(_) if BootTime::now() - start < MIN_SILENCE => CallResult::ImmediateFailure,
        Err(_) => CallResult::DelayedFailure,
    }
}

/// Returns whether a call without segments gets a reply within [`PEER_TIMEOUT`], or fails immediately.
async fn probe_holder(client: &Client, holder: Contact) -> bool {
    !matches!(send_probe(client, holder).await, CallResult::DelayedFailure)
}

async fn send_probe(client: &Client, holder: Contact) -> CallResult {
    let call = request_copies(client.clone(), holder, Request::CompareCopies(Vec::new()));
    timeout(PEER_TIMEOUT, call).await.unwrap_or(CallResult::DelayedFailure)
}
