//! One other host's use of the cache files.
//!
//! No request for a block waits for the disk. A chunk that is not in the page cache is advertised as
//! stored, and the reader compares this disk's queue with those of the holders before it loads it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::select_all;
use heronfs_exchange::{BitmapWord, Block, BlockId};
use heronfs_memory::{is_resident, read_resident_bytes};
use heronfs_proto::read::HolderStatus;
use heronfs_proto::{BlobId, BootTime, ChunkId};
use tokio_util::task::AbortOnDropHandle;

use super::disk_read::{RESIDENCE_TIME, StoredRun};
use super::store::get_record_offset;
use super::{HostCache, Requester};
use crate::record::{RECORD_BYTES, decode_record};

/// The readers of a swarm interleave a few chunks.
const MAX_RESIDENT_RUNS: usize = 6;
/// A reader has at most 8 chunks of 4 MiB loaded and not yet received.
const MAX_LOADED_RUNS: usize = 10;
/// Further loads are ignored, and the reader gives them to a holder.
const MAX_PENDING_LOADS: usize = 64;
const STATUS_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct SharedFiles {
    pub cache: Arc<HostCache>,
    /// Whether the page cache had each chunk, and the open ones of those, since `checked_since`.
    residence: BTreeMap<ChunkId, bool>,
    resident_runs: VecDeque<StoredRun>,
    checked_since: BootTime,
    /// With the first block of each request.
    pending_loads: Vec<(BlockId, AbortOnDropHandle<Option<StoredRun>>)>,
    loaded_runs: VecDeque<StoredRun>,
    is_status_due: bool,
    status_sent_at: BootTime,
}

/// Appends `run`, and removes the oldest beyond `max_count`.
fn push_run(runs: &mut VecDeque<StoredRun>, run: StoredRun, max_count: usize) {
    runs.drain(..runs.len().saturating_sub(max_count - 1));
    runs.push_back(run);
}

impl SharedFiles {
    pub fn new(cache: Arc<HostCache>) -> Self {
        Self {
            cache,
            residence: BTreeMap::new(),
            resident_runs: VecDeque::new(),
            checked_since: BootTime::ZERO,
            pending_loads: Vec::new(),
            loaded_runs: VecDeque::new(),
            is_status_due: false,
            status_sent_at: BootTime::ZERO,
        }
    }

    /// Returns a block if that needs no disk.
    pub fn read_block(&mut self, now: BootTime, block_id: BlockId) -> Option<Block> {
        let chunk_size = self.cache.get_chunk_size();
        let chunk_id = block_id.get_chunk_id(chunk_size);
        self.expire_checks(now);
        if self.find_open_run(chunk_id).is_none() {
            let run = self.open_resident_run(chunk_id)?;
            push_run(&mut self.resident_runs, run, MAX_RESIDENT_RUNS);
        }
        let (file, mut record) = (&self.find_open_run(chunk_id)?.file, vec![0; RECORD_BYTES]);
        let offset = get_record_offset(block_id.get_leaf_index(chunk_size));
        let read_bytes = read_resident_bytes(file, &mut record, offset);
        let block = decode_record(&Bytes::from(record).slice(..read_bytes));
        if block.is_none() {
            // The kernel may have evicted the chunk since its check.
            self.close_runs(|other_id| other_id == chunk_id);
            self.residence.remove(&chunk_id);
        }
        block
    }

    pub fn add_to_bitmap(&mut self, now: BootTime, blob_id: BlobId, words: &mut [BitmapWord]) {
        self.expire_checks(now);
        let (chunk_size, has_disk) = (self.cache.get_chunk_size(), !self.cache.is_disk_stalled());
        let chunk_bits = chunk_size.block_count().min(u64::BITS);
        for &mut BitmapWord { index: word_index, ref mut available, ref mut stored } in &mut *words
        {
            let word = self.cache.store.lock_inventory().get_word(blob_id, word_index, chunk_size);
            for bit in (0..u64::BITS).step_by(chunk_bits as usize) {
                let chunk_word = word & (u64::MAX >> (u64::BITS - chunk_bits) << bit);
                if chunk_word & !*available == 0 {
                    continue;
                }
                let index = word_index * u64::BITS + bit;
                let chunk_id = BlockId { blob_id, index }.get_chunk_id(chunk_size);
                if self.is_chunk_loaded(chunk_id) {
                    (*available, *stored) = (*available | chunk_word, *stored | chunk_word);
                } else if self.is_chunk_resident(chunk_id) {
                    *available |= chunk_word;
                } else if has_disk {
                    *stored |= chunk_word;
                }
            }
        }
        self.is_status_due |= words.iter().any(|word| word.stored != 0)
            && now - self.status_sent_at >= STATUS_INTERVAL;
    }

    /// Returns the disk's queue, while the reader may want to use it.
    pub fn poll_status(&mut self) -> Option<HolderStatus> {
        std::mem::take(&mut self.is_status_due).then(|| {
            self.status_sent_at = BootTime::now();
            self.cache.host.get_disk_status().into()
        })
    }

    /// Starts to read the chunk of `block_id`, which the reader needs within `slack`.
    pub fn start_load(&mut self, block_id: BlockId, slack: Duration) {
        let (cache, chunk_id) =
            (self.cache.clone(), block_id.get_chunk_id(self.cache.get_chunk_size()));
        if self.is_chunk_loaded(chunk_id) || self.pending_loads.len() == MAX_PENDING_LOADS {
            return;
        }
        let load = tokio::spawn(async move {
            let ranges = cache.store.lock_inventory().list_runs(chunk_id);
            let run = cache.open_run(chunk_id, ranges.first()?.start..ranges.last()?.end).await?;
            cache.load_run(&run, Requester::OtherHost { slack }).await.then_some(run)
        });
        self.pending_loads.push((block_id, AbortOnDropHandle::new(load)));
    }

    pub fn cancel_load(&mut self, block_id: BlockId) {
        self.pending_loads.retain(|(first_id, _)| *first_id != block_id);
    }

    /// Completes when a load has ended. It is cancel safe.
    pub async fn wait_for_load(&mut self) {
        if self.pending_loads.is_empty() {
            return std::future::pending().await;
        }
        let (result, index, _) =
            select_all(self.pending_loads.iter_mut().map(|it| &mut it.1)).await;
        drop(self.pending_loads.remove(index));
        if let Ok(Some(run)) = result {
            push_run(&mut self.loaded_runs, run, MAX_LOADED_RUNS);
        }
        self.is_status_due = true;
    }

    pub fn close_blob(&mut self, blob_id: BlobId) {
        self.pending_loads.retain(|(first_id, _)| first_id.blob_id != blob_id);
        self.close_runs(|chunk_id| chunk_id.blob_id == blob_id);
    }

    /// Only a chunk that was just sent is removed, which bounds the number of tasks.
    pub fn remove_sent_chunk(&mut self, block_id: BlockId) {
        let (store, chunk_id) =
            (self.cache.store.clone(), block_id.get_chunk_id(self.cache.get_chunk_size()));
        if self.find_open_run(chunk_id).is_some() {
            self.close_runs(|other_id| other_id == chunk_id);
            tokio::task::spawn_blocking(move || store.remove_chunk(chunk_id));
        }
    }

    fn close_runs(&mut self, is_closed: impl Fn(ChunkId) -> bool) {
        self.loaded_runs.retain(|run| !is_closed(run.chunk_id));
        self.resident_runs.retain(|run| !is_closed(run.chunk_id));
    }

    fn find_open_run(&self, chunk_id: ChunkId) -> Option<&StoredRun> {
        self.loaded_runs.iter().chain(&self.resident_runs).find(|run| run.chunk_id == chunk_id)
    }

    fn expire_checks(&mut self, now: BootTime) {
        if now - self.checked_since >= RESIDENCE_TIME {
            self.residence.clear();
            self.resident_runs.clear();
            self.checked_since = now;
        }
    }

    fn is_chunk_loaded(&self, chunk_id: ChunkId) -> bool {
        self.loaded_runs.iter().any(|run| run.chunk_id == chunk_id)
    }

    fn is_chunk_resident(&mut self, chunk_id: ChunkId) -> bool {
        let is_resident = self.residence.get(&chunk_id).copied();
        is_resident.unwrap_or_else(|| self.open_resident_run(chunk_id).is_some())
    }

    /// Opens all records of a chunk if they are in the page cache, and remembers the result.
    fn open_resident_run(&mut self, chunk_id: ChunkId) -> Option<StoredRun> {
        let ranges = self.cache.store.lock_inventory().list_runs(chunk_id);
        let span = ranges.first()?.start..ranges.last()?.end;
        let file = self.cache.store.open_cached_chunk(chunk_id, span.end);
        let file = file.filter(|file| is_resident(file, &ranges));
        self.residence.insert(chunk_id, file.is_some());
        Some(StoredRun::new(chunk_id, file?, span))
    }
}
