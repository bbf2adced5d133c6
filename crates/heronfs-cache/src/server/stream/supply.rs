//! Lets a disk that is slower than the link add to it, without ever delaying a stream.
//!
//! The runs on that disk are part of the stream's fetch. The disk reads those that the fetch will reach
//! next, and the scheduler gets their blocks unless it has them by then.

use std::convert::Infallible;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use bytes::Bytes;
use heronfs_exchange::{Block, BlockId, Extent};
use heronfs_proto::ChunkSize;

use super::{State, Stream};
use crate::record::{RECORD_BYTES, decode_record, verify_block};
use crate::server::disk_read::{DISK_TIMEOUT, StoredRun};
use crate::server::run_blocking;

/// A disk that is busy or has stalled is checked again after this long.
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// A stored run that is also being fetched.
pub(super) struct SpareRun {
    pub extent: Extent,
    /// The number of blocks before it in the fetch.
    pub position: u64,
}

impl State {
    /// Removes the last run before `supply_end`, for which the disk has the most time.
    fn take_spare_run(&mut self) -> Option<Extent> {
        let count = self.spare_runs.partition_point(|run| run.position < self.supply_end);
        let run = self.spare_runs.remove(count.checked_sub(1)?)?;
        (run.position >= self.consumed_count).then_some(run.extent)
    }
}

/// Returns the blocks of `extent` from its resident `run`, if all have the hashes of the index.
fn read_verified_blocks(
    run: &StoredRun,
    extent: &Extent,
    chunk_size: ChunkSize,
) -> Option<Vec<(BlockId, Block)>> {
    let mut records = vec![0; (run.range.end - run.range.start) as usize];
    run.file.read_exact_at(&mut records, run.range.start).ok()?;
    let (records, blob_id) = (Bytes::from(records), extent.segment_id.blob_id);
    let verify_record = |(record, index)| {
        let block = decode_record(&records.slice_ref(record))?;
        verify_block(&block, extent, index, chunk_size)
            .then_some((BlockId { blob_id, index }, block))
    };
    records.chunks(RECORD_BYTES).zip(extent.blocks.clone()).map(verify_record).collect()
}

impl Stream<'_> {
    pub(super) async fn supply_runs(&self) -> Infallible {
        loop {
            self.wait_until(|state| !state.spare_runs.is_empty()).await;
            let supply_end = self.fetch.get_supply_end();
            self.update_state(|state| state.supply_end = supply_end);
            self.wait_until(|state| state.spare_runs[0].position < state.supply_end).await;
            if !self.may_read_disk() {
                tokio::time::sleep(RETRY_DELAY).await;
                self.update_state(|state| {
                    state.spare_runs.retain(|run| run.position >= state.consumed_count)
                });
            } else if let Some(extent) = self.update_state(State::take_spare_run) {
                self.supply_run(extent).await;
            }
        }
    }

    async fn supply_run(&self, extent: Extent) -> Option<()> {
        let (cache, blob_id) = (self.cache, extent.segment_id.blob_id);
        if !cache
            .exchange
            .find_cached_blocks([BlockId { blob_id, index: extent.blocks.start }])
            .is_empty()
        {
            return None;
        }
        let run = match self.open_resident_run(&extent) {
            Some(run) => run,
            None => self.read_run_within(&extent, DISK_TIMEOUT).await?,
        };
        let (chunk_id, chunk_size) = (run.chunk_id, cache.get_chunk_size());
        match run_blocking(move || read_verified_blocks(&run, &extent, chunk_size)).await {
            Some(blocks) => {
                cache.store.lock_inventory().record_hit(chunk_id, blocks.len() as u32);
                self.fetch.record_cached_blocks(blocks.len() as u64, Duration::ZERO);
                cache.exchange.insert_blocks(blocks);
            }
            None => drop(cache.access_store(move |store| store.remove_chunk(chunk_id)).await),
        }
        Some(())
    }
}
