//! Admits fetched blocks, using only the disk's idle time.
//!
//! A block first enters the page cache, where it can be read at once. Its writeback follows at the
//! lowest disk priority. If the disk is busy by then, the file is deleted before the kernel writes it.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_exchange::{Block, BlockId};
use heronfs_memory::write_back;
use heronfs_proto::{BootTime, ChunkId};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{DiskAccess, HostCache, Store};

/// Further blocks are not admitted while this many (64 MiB) wait for the page cache.
const MAX_PENDING_BLOCKS: u64 = 1024;
/// A stream that fills that queue is faster than the page cache, and needs the processor itself. So
/// nothing is admitted for this long, which also keeps the cached blocks of a chunk together.
const OVERFLOW_PAUSE: Duration = Duration::from_millis(250);
/// Nothing is admitted while this much awaits the disk. The kernel would write it regardless of the
/// disk's queue, and throttle the host's other writers.
const MAX_DIRTY_BYTES: u64 = 1 << 30;
/// Lets most chunks become complete, so that each is written in one piece. It ends early at a quarter
/// of [`MAX_DIRTY_BYTES`].
const WRITEBACK_DELAY: Duration = Duration::from_secs(2);

/// Consecutive blocks of one chunk.
struct Write {
    chunk_id: ChunkId,
    first_leaf: u32,
    blocks: Vec<Block>,
    /// A user has asked for the blocks to be stored, so a busy disk only delays that.
    is_warming: bool,
}

impl Write {
    fn count_bytes(&self) -> u64 {
        self.blocks.iter().map(|block| block.data.len() as u64).sum()
    }
}

#[derive(Default)]
struct PendingWrites {
    writes: Vec<Write>,
    /// The totals of the blocks that were queued, and of those that were processed.
    queued_count: u64,
    finished_count: u64,
    paused_until: BootTime,
}

#[derive(Clone, Copy, Default)]
struct DirtyChunk {
    byte_count: u64,
    is_warming: bool,
}

#[derive(Default)]
pub(super) struct WriteQueue {
    pending: watch::Sender<PendingWrites>,
    /// The chunks whose writeback has not started.
    dirty_chunks: Mutex<BTreeMap<ChunkId, DirtyChunk>>,
    /// The total of the chunks whose writeback has not ended.
    dirty_bytes: watch::Sender<u64>,
}

impl WriteQueue {
    pub async fn wait_for_earlier_writes(&self) {
        let queued_count = self.pending.borrow().queued_count;
        let _ = self.pending.subscribe().wait_for(|each| each.finished_count >= queued_count).await;
    }
}

impl HostCache {
    /// Queues `run`, consecutive blocks of one chunk, if the disk has time. It waits only if `is_warming`.
    pub(super) async fn admit_blocks(&self, run: &[(BlockId, &Block)], is_warming: bool) {
        let pending = &self.write_queue.pending;
        let has_capacity =
            |each: &PendingWrites| each.queued_count - each.finished_count < MAX_PENDING_BLOCKS;
        if is_warming {
            let _ = pending.subscribe().wait_for(has_capacity).await;
        } else if !self.may_admit(has_capacity) {
            let byte_count: usize = run.iter().map(|(_, block)| block.data.len()).sum();
            return self.counters.lock().skipped_bytes += byte_count as u64;
        }
        let write = Write {
            chunk_id: run[0].0.get_chunk_id(self.get_chunk_size()),
            first_leaf: run[0].0.get_leaf_index(self.get_chunk_size()),
            blocks: run.iter().map(|&(_, block)| block.clone()).collect(),
            is_warming,
        };
        pending.send_modify(|pending| {
            pending.queued_count += write.blocks.len() as u64;
            pending.writes.push(write);
        });
    }

    fn may_admit(&self, has_capacity: impl Fn(&PendingWrites) -> bool) -> bool {
        let (queue, now) = (&self.write_queue, BootTime::now());
        queue.pending.send_if_modified(|pending| {
            if !has_capacity(pending) {
                pending.paused_until = now + OVERFLOW_PAUSE;
            }
            false
        });
        queue.pending.borrow().paused_until <= now
            && *queue.dirty_bytes.borrow() < MAX_DIRTY_BYTES
            && !self.host.is_disk_busy()
    }

    pub(super) async fn run_writer(&self) {
        let WriteQueue { pending, dirty_chunks, dirty_bytes } = &self.write_queue;
        loop {
            let _ = pending.subscribe().wait_for(|pending| !pending.writes.is_empty()).await;
            let (mut writes, mut queued_count) = (Vec::new(), 0);
            pending.send_modify(|pending| {
                (writes, queued_count) = (std::mem::take(&mut pending.writes), pending.queued_count)
            });
            let chunks: Vec<_> = writes
                .iter()
                .map(|each| (each.chunk_id, each.count_bytes(), each.is_warming))
                .collect();
            let failed_bytes = self.access_store(move |store| apply_writes(store, writes)).await;
            self.counters.lock().skipped_bytes += failed_bytes;
            for (chunk_id, byte_count, is_warming) in chunks {
                let mut dirty_chunks = dirty_chunks.lock();
                let chunk = dirty_chunks.entry(chunk_id).or_default();
                chunk.byte_count += byte_count;
                chunk.is_warming |= is_warming;
                dirty_bytes.send_modify(|total_bytes| *total_bytes += byte_count);
            }
            pending.send_modify(|pending| pending.finished_count = queued_count);
        }
    }

    pub(super) async fn run_writeback(&self) {
        let WriteQueue { dirty_chunks, dirty_bytes, .. } = &self.write_queue;
        let wait_for_bytes =
            async |count| drop(dirty_bytes.subscribe().wait_for(|&it| it > count).await);
        loop {
            wait_for_bytes(0).await;
            let _ =
                tokio::time::timeout(WRITEBACK_DELAY, wait_for_bytes(MAX_DIRTY_BYTES / 4)).await;
            let chunks = std::mem::take(&mut *dirty_chunks.lock());
            for (chunk_id, DirtyChunk { byte_count, is_warming }) in chunks {
                // A later write can have warmed the chunk.
                let is_warming = is_warming
                    || dirty_chunks.lock().get(&chunk_id).is_some_and(|it| it.is_warming);
                self.write_back_chunk(chunk_id, is_warming).await;
                dirty_bytes.send_modify(|total_bytes| *total_bytes -= byte_count);
            }
        }
    }

    async fn write_back_chunk(&self, chunk_id: ChunkId, is_warming: bool) {
        if self.host.is_disk_busy() && !is_warming {
            let removed_bytes = self.access_store(move |store| store.remove_chunk(chunk_id)).await;
            return self.counters.lock().skipped_bytes += removed_bytes;
        }
        let store = self.store.clone();
        let write_chunk = move || {
            if store.open_chunk(chunk_id, 0).is_some_and(|file| write_back(&file).is_err()) {
                store.remove_chunk(chunk_id);
            }
        };
        self.host.run_disk_job(DiskAccess::Write, Box::new(write_chunk)).await;
    }
}

/// Returns the length of the blocks that could not be written.
fn apply_writes(store: &Store, writes: Vec<Write>) -> u64 {
    let apply_write = |write: &Write| {
        store.update_capacity()?;
        store.write_blocks(write.chunk_id, write.first_leaf, &write.blocks)
    };
    let log_error = |error: &_| tracing::debug!(%error, "cannot write to the cache");
    // Each write frees its blocks at once.
    let failed =
        writes.into_iter().filter(|write| apply_write(write).inspect_err(log_error).is_err());
    failed.map(|write| write.count_bytes()).sum()
}
