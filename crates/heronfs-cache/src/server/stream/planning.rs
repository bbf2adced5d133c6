//! Chooses the source of each run of a stream: a cache file or the network.
//!
//! A stream waits only for a disk that is faster than the link. The runs on any other are fetched, and
//! [`Stream::supply_runs`] reads as many of them as it can before they arrive.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use heronfs_exchange::{BlockId, Extent};
use heronfs_proto::{BootTime, ChunkId};

use super::preparation::{MAX_OPEN_RUNS, PendingRun};
use super::supply::SpareRun;
use super::{EXTENTS_PER_YIELD, Run, Stream};
use crate::extent::{locate_leaves, slice_extent};
use crate::record::count_record_bytes;
use crate::server::disk_read::StoredRun;
use crate::server::store::get_record_offset;

/// A stream waits this long for the first read of a disk whose speed is unknown. A fetch takes as long.
const PROBE_TIMEOUT: Duration = Duration::from_millis(20);

impl Stream<'_> {
    /// A run is classified as late as possible, because another stream may store it meanwhile.
    pub(super) async fn plan_runs(&self) -> Infallible {
        let (mut may_probe_disk, mut run_count) = (true, 0u64);
        loop {
            self.wait_until(|state| !state.unplanned_extents.is_empty()).await;
            let extent = self.update_state(|state| state.unplanned_extents.pop_front());
            let extent = extent.expect("only this loop removes extents");
            let mut start = extent.blocks.start;
            while start < extent.blocks.end {
                self.wait_until(|state| {
                    state.planned_count < state.sent_count + state.get_read_ahead_count()
                })
                .await;
                let chunk_end = (start + 1).next_multiple_of(self.get_chunk_blocks());
                let rest = self.slice_blocks(&extent, start..chunk_end.min(extent.blocks.end));
                let (run, is_stored) = self.find_run(&rest);
                let pending = match is_stored {
                    true => self.plan_stored_run(&run, &mut may_probe_disk).await,
                    false => None,
                };
                start = match pending {
                    Some(pending) => self.queue_stored_run(pending),
                    // Each further run of the chunk would cost a holder a seek.
                    None if is_stored => self.queue_missing_run(rest, Some(run)),
                    None => self.queue_missing_run(run, None),
                };
                run_count += 1;
                if is_stored || run_count.is_multiple_of(EXTENTS_PER_YIELD) {
                    // The first blocks are sent while a thousand later runs are planned.
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    pub(super) fn get_chunk_blocks(&self) -> u32 {
        self.cache.get_chunk_size().block_count()
    }

    fn slice_blocks(&self, extent: &Extent, blocks: Range<u32>) -> Extent {
        slice_extent(extent, blocks, self.cache.get_chunk_size())
    }

    /// Returns the first run of `extent`, which is within one chunk, and whether it is stored.
    fn find_run(&self, extent: &Extent) -> (Extent, bool) {
        let (chunk_id, leaves) = locate_leaves(extent, self.cache.get_chunk_size());
        let stored = self.cache.store.lock_inventory().get_leaves(chunk_id);
        let is_stored = stored.contains(leaves.start);
        let length = leaves.take_while(|&index| stored.contains(index) == is_stored).count() as u32;
        (self.slice_blocks(extent, extent.blocks.start..extent.blocks.start + length), is_stored)
    }

    pub(super) fn locate_records(&self, extent: &Extent) -> (ChunkId, Range<u64>) {
        let (chunk_id, leaves) = locate_leaves(extent, self.cache.get_chunk_size());
        let offset = get_record_offset(leaves.start);
        (chunk_id, offset..offset + count_record_bytes(extent, &extent.blocks) as u64)
    }

    /// Opens the stored `extent` if that needs no disk.
    pub(super) fn open_resident_run(&self, extent: &Extent) -> Option<StoredRun> {
        let (chunk_id, range) = self.locate_records(extent);
        let file = self.cache.store.open_cached_chunk(chunk_id, range.end)?;
        Some(StoredRun::new(chunk_id, file, range)).filter(StoredRun::is_resident)
    }

    /// Returns `None` if the stream should not wait for the file of `extent`.
    async fn plan_stored_run(
        &self,
        extent: &Extent,
        may_probe_disk: &mut bool,
    ) -> Option<PendingRun> {
        let mut run = self.open_resident_run(extent);
        if run.is_none() && !self.may_wait_for_disk() {
            let is_unknown = self.cache.get_chunk_read_time().is_none() && self.may_read_disk();
            if !(is_unknown && std::mem::take(may_probe_disk)) {
                return None;
            }
            run = Some(tokio::time::timeout(PROBE_TIMEOUT, self.read_run(extent)).await.ok()??);
        }
        let state = self.state.borrow();
        let run =
            run.filter(|_| state.pending_runs.len() + state.count_open_runs() < MAX_OPEN_RUNS);
        let resident = run.map(|run| (run, BootTime::now()));
        Some(PendingRun { extent: extent.clone(), resident })
    }

    /// Returns the end of the run.
    fn queue_stored_run(&self, pending: PendingRun) -> u32 {
        let (extent, end) = (pending.extent.clone(), pending.extent.blocks.end);
        self.update_state(|state| {
            state.planned_count += extent.blocks.len() as u64;
            state.runs.push_back(Run { extent, is_stored: true });
            state.pending_runs.push_back(pending);
        });
        end
    }

    /// Fetches `extent`, of which the disk has the prefix `stored`. Returns its end.
    fn queue_missing_run(&self, extent: Extent, stored: Option<Extent>) -> u32 {
        let (blob_id, blocks) = (extent.segment_id.blob_id, extent.blocks.clone());
        let first_read_ahead = self.update_state(|state| {
            let position = state.missing_count;
            state.spare_runs.extend(stored.map(|extent| SpareRun { extent, position }));
            state.planned_count += blocks.len() as u64;
            state.missing_count += blocks.len() as u64;
            state.runs.push_back(Run { extent: extent.clone(), is_stored: false });
            state.missing_ids.extend(blocks.clone().map(|index| BlockId { blob_id, index }));
            state.is_fetch_outdated = true;
            (position == 0).then(|| state.get_read_ahead_count())
        });
        self.record_download();
        self.fetch.push_extent(extent);
        // The lookups and requests of the first runs do not wait for the plan of a thousand later ones.
        first_read_ahead.inspect(|&block_count| self.fetch.advance(0, block_count));
        blocks.end
    }
}
