//! Has the stored runs of a stream in the page cache when their turn comes, or else fetches them.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use heronfs_exchange::{BlockStream, DeliveredBlock, Extent, MAX_READ_AHEAD_BLOCKS};
use heronfs_proto::BootTime;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{State, Stream};
use crate::server::disk_read::{DISK_TIMEOUT, RESIDENCE_TIME, StoredRun};
use crate::server::{Requester, run_blocking};

/// Each open run holds a file descriptor.
pub(super) const MAX_OPEN_RUNS: usize = 24;
/// The disk can pause for this long without causing a fetch.
const MAX_DELAY: Duration = Duration::from_millis(100);
/// A prepared run that has waited this long is kept in the page cache. A faster stream saves that cost.
const RETENTION_DELAY: Duration = Duration::from_millis(100);
/// The part of the time for a whole chunk that the shortest read takes too.
const SEEK_SHARE: f64 = 0.25;

/// A run that the cache has stored, before it is ready to be sent.
#[derive(Clone)]
pub(super) struct PendingRun {
    pub extent: Extent,
    /// Present if the run was in the page cache at this time.
    pub resident: Option<(StoredRun, BootTime)>,
}

/// Where the blocks of a [`PendingRun`] come from.
pub(super) enum PreparedRun {
    /// The run was in the page cache at this time.
    Resident(StoredRun, BootTime),
    Fetched(Arc<Refetch>),
}

impl PreparedRun {
    fn is_evicted(&self) -> bool {
        matches!(self, Self::Resident(run, _) if !run.is_resident())
    }
}

/// The fetch of the stored runs that the disk has failed to deliver, in their order.
pub(super) struct Refetch {
    pub stream: BlockStream,
    /// The blocks that have arrived and are not sent, and the number of those that are.
    pub blocks: Mutex<(VecDeque<DeliveredBlock>, u64)>,
}

impl Refetch {
    /// Moves the read-ahead to the blocks that are sent.
    pub fn advance_stream(&self) {
        self.stream.advance(self.blocks.lock().1, MAX_READ_AHEAD_BLOCKS);
    }
}

impl State {
    /// Returns the prepared runs that nothing keeps in the page cache, each with the time of its check.
    fn iter_evictable_runs(&self) -> impl Iterator<Item = (&StoredRun, BootTime)> {
        self.prepared_runs.iter().filter_map(|prepared| match prepared {
            PreparedRun::Resident(run, checked_at) if !run.is_retained() => {
                Some((run, *checked_at))
            }
            _ => None,
        })
    }

    fn count_stored_blocks(&self) -> u64 {
        let stored_runs = self.runs.iter().filter(|run| run.is_stored);
        stored_runs.map(|run| run.extent.blocks.len() as u64).sum()
    }

    /// Returns the number of prepared runs that have a file.
    pub(super) fn count_open_runs(&self) -> usize {
        self.prepared_runs.iter().filter(|run| matches!(run, PreparedRun::Resident(..))).count()
    }
}

impl Stream<'_> {
    pub(super) async fn prepare_runs(&self) -> Infallible {
        tokio::select! {
            never = self.prepare_pending_runs() => never,
            never = self.retain_waiting_runs() => never,
        }
    }

    /// An evicted run would be fetched only in its turn, and the link would idle for a disk read each time.
    async fn retain_waiting_runs(&self) -> Infallible {
        loop {
            self.wait_until(|state| state.iter_evictable_runs().next().is_some()).await;
            tokio::time::sleep(RETENTION_DELAY).await;
            let now = BootTime::now();
            let runs: Vec<_> = (self.state.borrow().iter_evictable_runs())
                .filter(|&(_, checked_at)| now - checked_at >= RETENTION_DELAY)
                .map(|(run, _)| run.clone())
                .collect();
            if !runs.is_empty() {
                // This waits for the lock of each page, which its writeback can hold.
                run_blocking(move || {
                    for run in runs.iter().filter(|run| run.is_resident()) {
                        run.retain_pages();
                    }
                })
                .await;
            }
        }
    }

    /// Prepares the stored runs in order, one at a time.
    async fn prepare_pending_runs(&self) -> Infallible {
        let mut refetch = Weak::new();
        loop {
            self.wait_until(|state| {
                !state.pending_runs.is_empty() && state.count_open_runs() < MAX_OPEN_RUNS
            })
            .await;
            let pending = self.state.borrow().pending_runs[0].clone();
            let prepared = self.prepare_run(pending, &mut refetch).await;
            self.update_state(|state| {
                state.pending_runs.pop_front();
                state.prepared_runs.push_back(prepared);
            });
        }
    }

    /// Returns `prepared`, the next run to be sent, in a state in which its copy does not wait for the disk.
    pub(super) async fn renew_run(&self, extent: &Extent, prepared: PreparedRun) -> PreparedRun {
        if !prepared.is_evicted() {
            return prepared;
        }
        // It precedes the runs that are being fetched.
        let pending = PendingRun { extent: extent.clone(), resident: None };
        let prepared = self.prepare_run(pending, &mut Weak::new()).await;
        if let PreparedRun::Fetched(fetch) = &prepared {
            self.refetch_evicted_runs(fetch);
        }
        prepared
    }

    /// Appends the prepared runs that have left the page cache to `fetch`, so that they arrive together.
    fn refetch_evicted_runs(&self, fetch: &Arc<Refetch>) {
        self.update_state(|State { runs, prepared_runs, .. }| {
            let stored_runs = runs.iter().filter(|run| run.is_stored).zip(prepared_runs);
            for (run, prepared) in stored_runs.filter(|(_, prepared)| prepared.is_evicted()) {
                fetch.stream.push_extent(run.extent.clone());
                *prepared = PreparedRun::Fetched(fetch.clone());
            }
        });
    }

    async fn prepare_run(&self, pending: PendingRun, refetch: &mut Weak<Refetch>) -> PreparedRun {
        let PendingRun { extent, resident } = pending;
        let run = match resident {
            Some((run, checked_at)) if BootTime::now() - checked_at < RESIDENCE_TIME => {
                return PreparedRun::Resident(run, checked_at);
            }
            Some((run, _)) if run.is_resident() => Some(run),
            _ => match self.open_resident_run(&extent) {
                Some(run) => Some(run),
                None => self.read_run_in_time(&extent).await,
            },
        };
        if let Some(run) = run {
            return PreparedRun::Resident(run, BootTime::now());
        }
        let fetch = refetch.upgrade().unwrap_or_else(|| {
            // What has evicted this run has probably evicted the later ones.
            let block_count =
                self.state.borrow().count_stored_blocks().max(extent.blocks.len() as u64);
            let locator = self.cache.host.create_locator();
            let stream = self.cache.exchange.open_stream(block_count, false, locator);
            Arc::new(Refetch { stream, blocks: Mutex::default() })
        });
        *refetch = Arc::downgrade(&fetch);
        fetch.stream.push_extent(extent);
        fetch.advance_stream();
        self.record_download();
        PreparedRun::Fetched(fetch)
    }

    pub(super) fn may_read_disk(&self) -> bool {
        !self.cache.is_disk_stalled() && (self.is_warming || !self.cache.host.is_disk_busy())
    }

    /// Returns whether the disk is expected to deliver a run before the network would.
    pub(super) fn may_wait_for_disk(&self) -> bool {
        self.may_read_disk() && (self.is_warming || !self.is_long || self.cache.is_disk_fast())
    }

    /// Returns the time of the read of `extent`, relative to that of a whole chunk.
    fn compute_disk_cost(&self, extent: &Extent) -> f64 {
        let chunk_share = extent.blocks.len() as f64 / f64::from(self.get_chunk_blocks());
        SEEK_SHARE + (1.0 - SEEK_SHARE) * chunk_share
    }

    /// Returns `None` if the file is unreadable or the disk is late. Since the plan, the disk can have
    /// become slower, the link faster, and a run can have left the page cache.
    async fn read_run_in_time(&self, extent: &Extent) -> Option<StoredRun> {
        if !self.may_wait_for_disk() {
            return None;
        }
        let chunk_time = self.cache.get_chunk_read_time().filter(|_| !self.is_warming);
        let max_time = chunk_time.map_or(DISK_TIMEOUT, |time| {
            2 * time.mul_f64(self.compute_disk_cost(extent)) + MAX_DELAY
        });
        self.read_run_within(extent, max_time).await
    }

    /// Like [`Self::read_run`], but it gives up after `max_time` or [`DISK_TIMEOUT`].
    pub(super) async fn read_run_within(
        &self,
        extent: &Extent,
        max_time: Duration,
    ) -> Option<StoredRun> {
        let result = timeout(max_time.min(DISK_TIMEOUT), self.read_run(extent)).await;
        match result {
            Ok(_) => {}
            Err(_) if max_time >= DISK_TIMEOUT => self.cache.record_disk_timeout(),
            // A read that has overrun its time is expected to need as long again.
            Err(_) => self
                .cache
                .record_chunk_read_time(2 * max_time.div_f64(self.compute_disk_cost(extent))),
        }
        result.ok()?
    }

    /// Reads the stored `extent` into the page cache, and records the disk's speed.
    pub(super) async fn read_run(&self, extent: &Extent) -> Option<StoredRun> {
        let (started_at, (chunk_id, range)) = (BootTime::now(), self.locate_records(extent));
        let run = self.cache.open_run(chunk_id, range).await?;
        self.cache.load_run(&run, Requester::LocalProcess).await.then_some(())?;
        let read_time = BootTime::now() - started_at;
        self.cache.record_chunk_read_time(read_time.div_f64(self.compute_disk_cost(extent)));
        Some(run)
    }
}
