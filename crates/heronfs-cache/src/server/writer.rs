//! Admits fetched blocks, using only the disk's idle time.
//!
//! A block first enters the page cache, where it can be read at once. Its writeback follows at the
//! lowest disk priority. If the disk is busy by then, the file is deleted before the kernel writes it.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_exchange::Block;
use heronfs_memory::write_back;
use heronfs_proto::ChunkId;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::{DiskAccess, HostCache, Store};

/// Further blocks are not admitted while this many (64 MiB) wait for the page cache.
const MAX_PENDING_BLOCKS: u64 = 1024;
/// Lets most chunks become complete, so that each is written in one piece.
const WRITEBACK_DELAY: Duration = Duration::from_secs(2);

/// Consecutive blocks of one chunk.
pub(super) struct Write {
    pub chunk_id: ChunkId,
    pub first_leaf: u32,
    pub blocks: Vec<Block>,
    /// A user has asked for the blocks to be stored, so a busy disk only delays that.
    pub is_warming: bool,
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
}

#[derive(Default)]
pub(super) struct WriteQueue {
    pending: watch::Sender<PendingWrites>,
    /// The chunks that await writeback, and whether each is being warmed.
    dirty_chunks: Mutex<BTreeMap<ChunkId, bool>>,
    dirtied: Notify,
}

impl WriteQueue {
    pub async fn wait_for_earlier_writes(&self) {
        let queued_count = self.pending.borrow().queued_count;
        let _ = self.pending.subscribe().wait_for(|each| each.finished_count >= queued_count).await;
    }
}

impl HostCache {
    /// Queues `write` if the disk has time for it. It waits only if `write.is_warming`.
    pub(super) async fn admit_blocks(&self, write: Write) {
        let pending = &self.write_queue.pending;
        let has_capacity =
            |each: &PendingWrites| each.queued_count - each.finished_count < MAX_PENDING_BLOCKS;
        if write.is_warming {
            let _ = pending.subscribe().wait_for(has_capacity).await;
        } else if self.host.is_disk_busy() || !has_capacity(&pending.borrow()) {
            return self.counters.lock().skipped_bytes += write.count_bytes();
        }
        pending.send_modify(|pending| {
            pending.queued_count += write.blocks.len() as u64;
            pending.writes.push(write);
        });
    }

    pub(super) async fn run_writer(&self) {
        let WriteQueue { pending, dirty_chunks, dirtied } = &self.write_queue;
        loop {
            let _ = pending.subscribe().wait_for(|pending| !pending.writes.is_empty()).await;
            let (mut writes, mut queued_count) = (Vec::new(), 0);
            pending.send_modify(|pending| {
                (writes, queued_count) = (std::mem::take(&mut pending.writes), pending.queued_count)
            });
            let chunks: Vec<_> =
                writes.iter().map(|each| (each.chunk_id, each.is_warming)).collect();
            let failed_bytes = self.access_store(move |store| apply_writes(store, writes)).await;
            self.counters.lock().skipped_bytes += failed_bytes;
            for (chunk_id, is_warming) in chunks {
                *dirty_chunks.lock().entry(chunk_id).or_default() |= is_warming;
            }
            dirtied.notify_one();
            pending.send_modify(|pending| pending.finished_count = queued_count);
        }
    }

    pub(super) async fn run_writeback(&self) {
        loop {
            self.write_queue.dirtied.notified().await;
            tokio::time::sleep(WRITEBACK_DELAY).await;
            let dirty_chunks = std::mem::take(&mut *self.write_queue.dirty_chunks.lock());
            for (chunk_id, is_warming) in dirty_chunks {
                if self.host.is_disk_busy() && !is_warming {
                    let removal = self.access_store(move |store| store.remove_chunk(chunk_id));
                    let removed_bytes = removal.await;
                    self.counters.lock().skipped_bytes += removed_bytes;
                    continue;
                }
                let store = self.store.clone();
                let write_chunk = move || {
                    if store.open_chunk(chunk_id, 0).is_some_and(|file| write_back(&file).is_err())
                    {
                        store.remove_chunk(chunk_id);
                    }
                };
                self.host.run_disk_job(DiskAccess::Write, Box::new(write_chunk)).await;
            }
        }
    }
}

/// Returns the length of the blocks that could not be written.
fn apply_writes(store: &Store, writes: Vec<Write>) -> u64 {
    let apply_write = |write: &Write| {
        store.update_capacity()?;
        store.write_blocks(write.chunk_id, write.first_leaf, &write.blocks)
    };
    let has_failed = |write: &&Write| {
        let log_error = |error: &_| tracing::debug!(%error, "cannot write to the cache");
        apply_write(write).inspect_err(log_error).is_err()
    };
    writes.iter().filter(has_failed).map(Write::count_bytes).sum()
}
