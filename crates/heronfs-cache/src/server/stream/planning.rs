//! Chooses the source of each run of a stream: the page cache, the disk or the network.
//!
//! A spinning disk is no faster than the link, so a stream uses both at once. The disk reads one run
//! at a time, and a stored run that would wait too long for it is fetched instead.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use heronfs_exchange::{BlockId, Extent, MIN_DISK_SPEEDUP};
use heronfs_proto::{BLOCK_BYTES, BootTime, ChunkSize};
use tokio::time::timeout;

use super::{Run, Stream};
use crate::extent::{locate_leaves, slice_extent};
use crate::record::count_record_bytes;
use crate::server::Requester;
use crate::server::disk_read::{RESIDENCE_TIME, StoredRun};
use crate::server::store::get_record_offset;

/// Each stored run that is planned holds a file descriptor.
const MAX_STORED_RUNS: usize = 24;
/// The lead over [`MIN_DISK_SPEEDUP`] times the link's rate with which a stream starts, and the most
/// that it can accumulate. A fast disk can pause for this long without causing a fetch.
const INITIAL_LEAD: Duration = Duration::from_millis(20);
const MAX_LEAD: Duration = Duration::from_millis(300);

/// Returns the end of the blocks of `extent` that are in the chunk of the block at `index`.
fn get_chunk_end(extent: &Extent, index: u32, chunk_size: ChunkSize) -> u32 {
    (index + 1).next_multiple_of(chunk_size.block_count()).min(extent.blocks.end)
}

impl Stream<'_> {
    /// A run is classified as late as possible, because another stream may store it meanwhile.
    pub(super) async fn plan_runs(&self) -> Infallible {
        let mut lead = INITIAL_LEAD;
        loop {
            self.wait_until(|state| !state.unplanned_extents.is_empty()).await;
            let extent = self.update_state(|state| state.unplanned_extents.pop_front());
            let extent = extent.expect("only this loop removes extents");
            let mut start = extent.blocks.start;
            while start < extent.blocks.end {
                self.wait_until(|state| {
                    state.planned_count < state.sent_count + state.get_read_ahead_count()
                        && state.stored_run_count < MAX_STORED_RUNS
                })
                .await;
                let mut run = self.find_run(&extent, start).await;
                if let Some(stored) = &run.stored
                    && !self.prepare_run(stored, &mut lead).await
                {
                    // Each further run of the chunk would cost a holder a seek.
                    let chunk_size = self.cache.get_chunk_size();
                    let blocks = start..get_chunk_end(&extent, start, chunk_size);
                    (run.extent, run.stored) = (slice_extent(&extent, blocks, chunk_size), None);
                }
                lead = MAX_LEAD.min(lead + self.get_allowed_time(run.extent.blocks.len()));
                start = run.extent.blocks.end;
                self.queue_run(run);
            }
        }
    }

    /// Returns the longest run of `extent` that begins at the block `start`.
    async fn find_run(&self, extent: &Extent, start: u32) -> Run {
        let chunk_size = self.cache.get_chunk_size();
        let block_id = BlockId { blob_id: extent.segment_id.blob_id, index: start };
        let leaves =
            self.cache.store.lock_inventory().get_leaves(block_id.get_chunk_id(chunk_size));
        let is_stored = |index: u32| leaves.contains(index % chunk_size.block_count());
        let limit = get_chunk_end(extent, start, chunk_size);
        let end = (start..limit).find(|&index| is_stored(index) != is_stored(start));
        let extent = slice_extent(extent, start..end.unwrap_or(limit), chunk_size);
        let mut stored = None;
        if is_stored(start) {
            let (chunk_id, leaves) = locate_leaves(&extent, chunk_size);
            let offset = get_record_offset(leaves.start);
            let range = offset..offset + count_record_bytes(&extent, &extent.blocks) as u64;
            stored = self.cache.open_run(chunk_id, range).await;
        }
        Run { extent, stored, planned_at: BootTime::now() }
    }

    /// Returns whether `run` is resident or is now being loaded. A wait for the disk reduces `lead`.
    async fn prepare_run(&self, run: &StoredRun, lead: &mut Duration) -> bool {
        if run.is_resident() {
            let state = self.state.borrow();
            let is_sent_soon = state.load.is_none() && state.missing_ids.is_empty();
            return is_sent_soon || run.retain_pages();
        }
        if self.cache.is_disk_stalled() || (!self.is_warming && self.cache.host.is_disk_busy()) {
            return false;
        }
        let (started_at, wait) = (BootTime::now(), self.wait_until(|state| state.load.is_none()));
        let has_deadline = self.link_capacity > 0 && !self.is_warming;
        let is_free = timeout(if has_deadline { *lead } else { Duration::MAX }, wait).await.is_ok();
        *lead = lead.saturating_sub(BootTime::now() - started_at);
        if is_free {
            self.update_state(|state| state.load = Some((run.clone(), state.planned_count)));
        }
        is_free
    }

    /// Returns the time of `block_count` blocks at [`MIN_DISK_SPEEDUP`] times the link's rate.
    fn get_allowed_time(&self, block_count: usize) -> Duration {
        let rate = self.link_capacity.max(1) as f64 * MIN_DISK_SPEEDUP;
        Duration::from_secs_f64((block_count * BLOCK_BYTES) as f64 / rate)
    }

    fn queue_run(&self, run: Run) {
        let missing_extent = run.stored.is_none().then(|| run.extent.clone());
        self.update_state(|state| {
            let (blob_id, blocks) = (run.extent.segment_id.blob_id, run.extent.blocks.clone());
            state.planned_count += blocks.len() as u64;
            match run.stored {
                Some(_) => state.stored_run_count += 1,
                None => state.missing_ids.extend(blocks.map(|index| BlockId { blob_id, index })),
            }
            state.runs.push_back(run);
        });
        if let Some(extent) = missing_extent {
            self.record_download();
            self.fetch.push_extent(extent);
            self.advance_fetch();
        }
    }

    pub(super) async fn load_runs(&self) -> io::Result<Infallible> {
        loop {
            self.wait_until(|state| state.load.is_some()).await;
            let (run, _) = self.state.borrow().load.clone().expect("only this loop ends a load");
            self.load_run(&run).await?;
            self.update_state(|state| state.load = None);
        }
    }

    async fn load_run(&self, run: &StoredRun) -> io::Result<()> {
        let is_loaded = self.cache.load_run(run, Requester::LocalProcess).await;
        is_loaded.then_some(()).ok_or_else(|| io::Error::other("a cache file is unreadable"))
    }

    /// Waits until `sendfile` would not block on `run`, which is the next to be sent.
    pub(super) async fn wait_for_pages(
        &self,
        run: &StoredRun,
        planned_at: BootTime,
    ) -> io::Result<()> {
        self.wait_until(|state| state.load.as_ref().is_none_or(|load| load.1 > state.sent_count))
            .await;
        if BootTime::now() - planned_at >= RESIDENCE_TIME && !run.is_resident() {
            self.load_run(run).await?;
        }
        Ok(())
    }
}
