//! Chooses the source of each run of a stream: the page cache, the disk or the network.
//!
//! A spinning disk is no faster than the link, so a stream uses both at once. The disk gets a run only
//! if it will have read that when the stream arrives there. A run for which it is late is fetched.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use heronfs_exchange::{BlockId, BlockStream, Extent, MIN_DISK_SPEEDUP};
use heronfs_proto::{BLOCK_BYTES, BootTime, ChunkId};
use tokio::time::timeout;

use super::{Run, State, Stream};
use crate::extent::{locate_leaves, slice_extent};
use crate::record::count_record_bytes;
use crate::server::Requester;
use crate::server::disk_read::{DISK_TIMEOUT, RESIDENCE_TIME, StoredRun};
use crate::server::store::get_record_offset;

/// Each open run holds a file descriptor.
const MAX_OPEN_RUNS: usize = 24;
/// A fetch would take this long too, so the disk may be planned to delay the stream by it.
const PLANNED_DELAY: Duration = Duration::from_millis(20);
/// The disk can pause for this long without causing a fetch.
const MAX_DELAY: Duration = Duration::from_millis(100);
/// The part of the time for a whole chunk that the shortest read takes too.
const SEEK_SHARE: f64 = 0.25;

/// A run that the cache has stored, before it is ready to be sent.
#[derive(Clone)]
pub(super) struct PendingRun {
    extent: Extent,
    /// The number of blocks before it in the stream.
    position: u64,
    /// Present if the run was in the page cache.
    resident: Option<(StoredRun, BootTime)>,
    /// The time of its read, relative to that of a whole chunk; 0 if it needs none.
    disk_cost: f64,
    /// The disk reads it even if the network would be faster.
    is_first_read: bool,
}

/// Where the blocks of a [`PendingRun`] come from.
pub(super) enum PreparedRun {
    /// The run was in the page cache at this time.
    Resident(StoredRun, BootTime),
    Fetched(BlockStream),
}

impl State {
    fn count_stored_runs(&self) -> usize {
        self.pending_runs.len() + self.prepared_runs.len()
    }
}

impl Stream<'_> {
    /// A run is classified as late as possible, because another stream may store it meanwhile.
    pub(super) async fn plan_runs(&self) -> Infallible {
        let mut has_used_disk = false;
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
                let (mut run, is_stored) = self.find_run(&rest);
                let mut pending = None;
                if is_stored {
                    pending = self.plan_stored_run(run.clone(), &mut has_used_disk).await;
                    // Each further run of the chunk would cost a holder a seek.
                    run = if pending.is_some() { run } else { rest };
                }
                start = run.blocks.end;
                self.queue_run(run, pending);
            }
        }
    }

    fn get_chunk_blocks(&self) -> u32 {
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

    fn locate_records(&self, extent: &Extent) -> (ChunkId, Range<u64>) {
        let (chunk_id, leaves) = locate_leaves(extent, self.cache.get_chunk_size());
        let offset = get_record_offset(leaves.start);
        (chunk_id, offset..offset + count_record_bytes(extent, &extent.blocks) as u64)
    }

    /// Opens the stored `extent` if that needs no disk.
    fn open_resident_run(&self, extent: &Extent) -> Option<StoredRun> {
        let (chunk_id, range) = self.locate_records(extent);
        let file = self.cache.store.open_cached_chunk(chunk_id, range.end)?;
        Some(StoredRun::new(chunk_id, file, range)).filter(StoredRun::is_resident)
    }

    fn compute_disk_cost(&self, extent: &Extent) -> f64 {
        let chunk_share = extent.blocks.len() as f64 / f64::from(self.get_chunk_blocks());
        SEEK_SHARE + (1.0 - SEEK_SHARE) * chunk_share
    }

    /// Returns `None` if the network would deliver `extent` sooner. The first read of a stream always
    /// goes to the disk, and so renews the estimate of its speed.
    async fn plan_stored_run(
        &self,
        extent: Extent,
        has_used_disk: &mut bool,
    ) -> Option<PendingRun> {
        let position = self.state.borrow().planned_count;
        if let Some(run) = self.open_resident_run(&extent) {
            let state = self.state.borrow();
            let is_sent_soon = state.disk_cost == 0.0 && state.missing_ids.is_empty();
            let is_kept =
                state.count_stored_runs() < MAX_OPEN_RUNS && (is_sent_soon || run.retain_pages());
            let resident = is_kept.then(|| (run, BootTime::now()));
            return Some(PendingRun {
                extent,
                position,
                resident,
                disk_cost: 0.0,
                is_first_read: false,
            });
        }
        if !self.may_read_disk() {
            return None;
        }
        let disk_cost = self.compute_disk_cost(&extent);
        let is_first_read = !std::mem::replace(has_used_disk, true);
        let run = PendingRun { extent, position, resident: None, disk_cost, is_first_read };
        if self.is_warming || (is_first_read && !self.is_long) {
            return Some(run);
        }
        if is_first_read {
            return self.plan_first_read(run).await;
        }
        if self.cache.get_chunk_read_time().is_none()
            && !self.update_state(|state| std::mem::replace(&mut state.has_awaited_disk, true))
        {
            let _ = timeout(PLANNED_DELAY, self.wait_until(|it| it.disk_cost == 0.0)).await;
        }
        let queued_cost = {
            let state = self.state.borrow();
            state.disk_cost + state.measured_run.as_ref().map_or(0.0, |it| it.disk_cost) + disk_cost
        };
        let read_time = self.cache.get_chunk_read_time()?.mul_f64(queued_cost);
        (read_time <= self.estimate_arrival(&run) + PLANNED_DELAY).then_some(run)
    }

    /// A long stream does not wait for a slow disk, because its link would be idle meanwhile.
    async fn plan_first_read(&self, run: PendingRun) -> Option<PendingRun> {
        let max_time = self.estimate_arrival(&run) + PLANNED_DELAY;
        let read_time = self.cache.get_chunk_read_time().map(|time| time.mul_f64(run.disk_cost));
        if read_time.is_some_and(|read_time| read_time <= max_time) {
            return Some(run);
        }
        self.update_state(|state| {
            (state.measured_run, state.has_awaited_disk) = (Some(run.clone()), true);
        });
        let max_time = read_time.map_or(max_time.min(MAX_DELAY), |_| Duration::ZERO);
        timeout(max_time, self.wait_until(|state| state.measured_run.is_none())).await.ok()?;
        let resident = Some((self.open_resident_run(&run.extent)?, BootTime::now()));
        Some(PendingRun { resident, disk_cost: 0.0, ..run })
    }

    /// Renews the estimate of the disk's speed.
    pub(super) async fn measure_disk(&self) -> Infallible {
        self.wait_until(|state| state.measured_run.is_some()).await;
        let run = self.state.borrow().measured_run.clone();
        self.load_run_in_time(&run.expect("only this removes the run")).await;
        self.update_state(|state| state.measured_run = None);
        std::future::pending().await
    }

    fn may_read_disk(&self) -> bool {
        !self.cache.is_disk_stalled() && (self.is_warming || !self.cache.host.is_disk_busy())
    }

    /// Returns the time until the disk and the link together have delivered the stream up to the end of
    /// `run`. A disk with [`MIN_DISK_SPEEDUP`] times the link's rate is so always in time.
    fn estimate_arrival(&self, run: &PendingRun) -> Duration {
        let (link_rate, chunk_bytes) =
            (self.cache.estimate_link_rate(), self.cache.get_chunk_size().bytes() as f64);
        let chunk_time = self.cache.get_chunk_read_time();
        let disk_rate = chunk_time.map_or(0.0, |time| chunk_bytes / time.as_secs_f64());
        let block_count = run.position.saturating_sub(self.state.borrow().sent_count)
            + run.extent.blocks.len() as u64;
        let rate = (link_rate + disk_rate).min(link_rate * MIN_DISK_SPEEDUP);
        Duration::from_secs_f64((block_count * BLOCK_BYTES as u64) as f64 / rate)
    }

    fn queue_run(&self, extent: Extent, pending: Option<PendingRun>) {
        let missing_extent = pending.is_none().then(|| extent.clone());
        self.update_state(|state| {
            let (blob_id, blocks) = (extent.segment_id.blob_id, extent.blocks.clone());
            state.planned_count += blocks.len() as u64;
            state.runs.push_back(Run { extent, is_stored: pending.is_some() });
            match pending {
                Some(pending) => {
                    state.disk_cost += pending.disk_cost;
                    state.pending_runs.push_back(pending);
                }
                None => state.missing_ids.extend(blocks.map(|index| BlockId { blob_id, index })),
            }
        });
        if let Some(extent) = missing_extent {
            self.record_download();
            self.fetch.push_extent(extent);
            self.advance_fetch();
        }
    }

    /// Prepares the stored runs in order, one at a time.
    pub(super) async fn prepare_runs(&self) -> Infallible {
        loop {
            self.wait_until(|state| {
                !state.pending_runs.is_empty() && state.prepared_runs.len() < MAX_OPEN_RUNS
            })
            .await;
            let pending = self.state.borrow().pending_runs[0].clone();
            let prepared = self.prepare_run(&pending).await;
            self.update_state(|state| {
                state.pending_runs.pop_front();
                // A sum would accumulate rounding errors.
                state.disk_cost = match pending.disk_cost > 0.0 {
                    true => state.pending_runs.iter().map(|run| run.disk_cost).sum(),
                    false => state.disk_cost,
                };
                state.prepared_runs.push_back(prepared);
            });
        }
    }

    /// Returns `prepared`, the next run to be sent, in a state in which `sendfile` does not block.
    pub(super) async fn renew_run(&self, extent: &Extent, prepared: PreparedRun) -> PreparedRun {
        let PreparedRun::Resident(run, checked_at) = prepared else { return prepared };
        let (extent, resident) = (extent.clone(), Some((run, checked_at)));
        let position = self.state.borrow().sent_count;
        let pending =
            PendingRun { extent, position, resident, disk_cost: 0.0, is_first_read: false };
        self.prepare_run(&pending).await
    }

    async fn prepare_run(&self, pending: &PendingRun) -> PreparedRun {
        let PendingRun { extent, resident, .. } = pending;
        let run = match resident {
            Some((run, checked_at)) if BootTime::now() - *checked_at < RESIDENCE_TIME => {
                return PreparedRun::Resident(run.clone(), *checked_at);
            }
            Some((run, _)) if run.is_resident() => Some(run.clone()),
            _ => match self.open_resident_run(extent) {
                Some(run) => Some(run),
                None => self.load_run_in_time(pending).await,
            },
        };
        if let Some(run) = run {
            return PreparedRun::Resident(run, BootTime::now());
        }
        let block_count = extent.blocks.len() as u64;
        let locator = self.cache.host.create_locator();
        let fetch = self.cache.exchange.open_stream(block_count, false, locator);
        fetch.push_extent(extent.clone());
        fetch.advance(0, block_count);
        self.record_download();
        PreparedRun::Fetched(fetch)
    }

    /// Returns `None` if the file is unreadable or the disk is late. Since the plan, the disk can have
    /// become slower, the link faster, and a run can have left the page cache.
    async fn load_run_in_time(&self, pending: &PendingRun) -> Option<StoredRun> {
        let (cache, disk_cost) = (self.cache, self.compute_disk_cost(&pending.extent));
        let arrival = self.estimate_arrival(pending);
        let expected_time = cache.get_chunk_read_time().map(|time| time.mul_f64(disk_cost));
        let expected_time = expected_time.filter(|_| !self.is_warming);
        let is_late = expected_time > Some(arrival + PLANNED_DELAY);
        if !self.may_read_disk() || (is_late && !pending.is_first_read) {
            return None;
        }
        let max_time = expected_time.map_or(DISK_TIMEOUT, |time| arrival + 2 * time + MAX_DELAY);
        let (started_at, (chunk_id, range)) =
            (BootTime::now(), self.locate_records(&pending.extent));
        let load = async {
            let run = cache.open_run(chunk_id, range).await?;
            cache.load_run(&run, Requester::LocalProcess).await.then_some(run)
        };
        let result = timeout(max_time.min(DISK_TIMEOUT), load).await;
        let read_time = (BootTime::now() - started_at).div_f64(disk_cost);
        match result {
            Ok(None) => {}
            Ok(Some(_)) => cache.record_chunk_read_time(read_time),
            Err(_) if max_time >= DISK_TIMEOUT => cache.record_disk_timeout(),
            // A read that has overrun its time is expected to need as long again.
            Err(_) => cache.record_chunk_read_time(2 * read_time),
        }
        result.ok()?
    }
}
