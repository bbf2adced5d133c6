//! Which threads run each call of the watchdog.
//!
//! Calls that can wait for each other have different pools, and so do those that end a lease. The number
//! of threads depends on that of locked pages, and not on that of files.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::Task;
use super::invalidation::Invalidator;
use super::message::{Reply, encode_packet};
use super::packet_queue::PacketQueue;
use super::probes::{
    has_length, list_holes, load_pages, look_up_directory, probe_length_change, refresh_attributes,
    write_back_pages,
};
use super::thread_pool::{PoolLimits, ThreadPool};
use crate::inode_state::{ALL_PAGES, LARGE_CACHE_BYTES, PAGE_BYTES};

/// The kernel drops pages in order, and waits for each one that is being read or written. A blocked
/// notification is therefore repeated on this many parts of its range.
const PART_COUNT: u64 = 8;
/// The pages of a large file are dropped in this many parts at once.
const PARALLEL_PART_COUNT: u64 = 16;
const PROBE_INTERVAL: Duration = Duration::from_millis(8);
/// A request waits for the result of these probes.
const SHORT_PROBE_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Clone)]
enum Job {
    EndLease { inode_number: u64, range: Range<u64> },
    RunTask { task: Task, token: u64 },
}

#[derive(Clone, Copy)]
enum Pool {
    Leases,
    LargeLeases,
    /// The parts of a blocked notification.
    LeaseParts,
    Invalidations,
    /// The notifications that are not awaited if they block.
    LastPages,
    Writebacks,
    Loaders,
    Directories,
    Names,
    OtherFiles,
}

impl Pool {
    /// In the order of the discriminants.
    const ALL: [Self; 10] = [
        Self::Leases,
        Self::LargeLeases,
        Self::LeaseParts,
        Self::Invalidations,
        Self::LastPages,
        Self::Writebacks,
        Self::Loaders,
        Self::Directories,
        Self::Names,
        Self::OtherFiles,
    ];

    fn get_limits(self) -> PoolLimits {
        let (reserved_count, max_count, probe_interval) = match self {
            Self::Leases => (4, 8, Some(PROBE_INTERVAL)),
            Self::LargeLeases | Self::LeaseParts => (1, 16, Some(PROBE_INTERVAL)),
            Self::Invalidations => (2, 16, Some(PROBE_INTERVAL)),
            Self::LastPages => (2, 16, Some(SHORT_PROBE_INTERVAL)),
            Self::Writebacks | Self::OtherFiles => (1, 64, None),
            Self::Loaders => (0, 64, None),
            Self::Directories => (1, 32, None),
            // Each holds the lock of the same directory.
            Self::Names => (1, 1, None),
        };
        PoolLimits { reserved_count, max_count, probe_interval }
    }

    fn from_task(task: &Task) -> Self {
        match task {
            Task::DropPages { .. } => Self::Invalidations,
            Task::DropUnlockedPage { .. } | Task::RaiseLength { .. } => Self::LastPages,
            Task::WriteBackPages { .. } => Self::Writebacks,
            Task::LoadPages { .. } | Task::ListHoles { .. } => Self::Loaders,
            Task::LookUpDirectory { .. } => Self::Directories,
            Task::DropName { .. } => Self::Names,
            Task::ProbeRaiseLength { .. }
            | Task::RefreshAttributes { .. }
            | Task::TruncateFile { .. }
            | Task::CompareLength { .. } => Self::OtherFiles,
        }
    }
}

pub(super) struct Jobs {
    pools: [ThreadPool<Job>; Pool::ALL.len()],
    replies: Arc<PacketQueue>,
}

impl Jobs {
    pub(super) fn new(invalidator: &Arc<Invalidator>, replies: PacketQueue) -> Self {
        let replies = Arc::new(replies);
        let pools = Pool::ALL.map(|pool| {
            let (invalidator, replies) = (invalidator.clone(), replies.clone());
            ThreadPool::new(pool.get_limits(), move |job| match job {
                Job::EndLease { inode_number, range } => {
                    invalidator.drop_range(inode_number, &range);
                }
                Job::RunTask { task, token } => {
                    send_reply(&replies, token, run_task(&invalidator, task));
                }
            })
        });
        Self { pools, replies }
    }

    pub(super) fn start_task(&self, task: Task, token: u64) {
        self.pools[Pool::from_task(&task) as usize].queue_job(Job::RunTask { task, token });
    }

    /// Starts to drop the cached attributes and pages of `inode_number`, whose file has about `length` bytes.
    pub(super) fn drop_pages(&self, inode_number: u64, length: u64) {
        if length < LARGE_CACHE_BYTES {
            return self.drop_ranges(Pool::Leases, inode_number, [ALL_PAGES]);
        }
        let length = length.next_multiple_of(PAGE_BYTES);
        let parts = split_range(0..length, PARALLEL_PART_COUNT);
        let parts = parts.chain(std::iter::once(length..ALL_PAGES.end));
        self.drop_ranges(Pool::LargeLeases, inode_number, parts);
    }

    fn drop_ranges(
        &self,
        pool: Pool,
        inode_number: u64,
        ranges: impl IntoIterator<Item = Range<u64>>,
    ) {
        for range in ranges {
            self.pools[pool as usize].queue_job(Job::EndLease { inode_number, range });
        }
    }

    /// Acts on the jobs that have become blocked. Returns the time within which it must be called again.
    pub(super) fn probe_jobs(&mut self) -> Option<Duration> {
        for job in Vec::from_iter(self.pools.iter_mut().flat_map(ThreadPool::probe_jobs)) {
            match job {
                Job::EndLease { inode_number, range } if range.end - range.start > PAGE_BYTES => {
                    self.drop_ranges(
                        Pool::LeaseParts,
                        inode_number,
                        split_range(range, PART_COUNT),
                    );
                }
                // The kernel raises the length before it locks the last page.
                Job::RunTask { task: Task::RaiseLength { .. }, token } => {
                    send_reply(&self.replies, token, Some(Vec::new()));
                }
                Job::RunTask { task: Task::DropUnlockedPage { .. }, token } => {
                    send_reply(&self.replies, token, None);
                }
                _ => {}
            }
        }
        self.pools.iter().filter_map(ThreadPool::get_probe_delay).min()
    }

    pub(super) fn is_idle(&self) -> bool {
        self.pools.iter().all(ThreadPool::is_idle)
    }
}

/// The daemon ignores a second reply with `token`.
fn send_reply(replies: &PacketQueue, token: u64, output: Option<Vec<u8>>) {
    replies.send_packet(encode_packet(&Reply { token, output }));
}

fn run_task(invalidator: &Invalidator, task: Task) -> Option<Vec<u8>> {
    let is_success = match task {
        Task::ListHoles { path, range, checked_range } => {
            return list_holes(path.as_ref(), range, &checked_range);
        }
        Task::DropPages { inode_number, range } => invalidator.drop_range(inode_number, &range),
        Task::DropUnlockedPage { inode_number, offset } => {
            invalidator.drop_range(inode_number, &(offset..offset + PAGE_BYTES));
            true
        }
        Task::RaiseLength { inode_number, length } => {
            invalidator.store_last_byte(inode_number, length);
            true
        }
        Task::ProbeRaiseLength { inode_number, path } => {
            let is_raised = probe_length_change(path.as_ref(), |length| {
                invalidator.store_last_byte(inode_number, length)
            });
            // Until the mount is ready, an automounter lets only its own process group reach it. In a
            // group of its own, the watchdog is not stopped by the terminal's Ctrl-Z.
            let _ = rustix::process::setpgid(None, None);
            is_raised
        }
        Task::RefreshAttributes { path } => refresh_attributes(path.as_ref()),
        Task::LookUpDirectory { path } => look_up_directory(path.as_ref()),
        Task::WriteBackPages { path } => write_back_pages(path.as_ref()),
        Task::TruncateFile { path } => {
            std::fs::File::options().write(true).open(path).and_then(|file| file.set_len(0)).is_ok()
        }
        Task::CompareLength { path, length } => has_length(path.as_ref(), length),
        Task::LoadPages { path } => load_pages(path.as_ref()),
        Task::DropName { parent, name } => invalidator.drop_name(parent, &name),
    };
    is_success.then(Vec::new)
}

/// Divides `range`, which consists of whole pages, into at most `part_count` such ranges.
fn split_range(range: Range<u64>, part_count: u64) -> impl Iterator<Item = Range<u64>> {
    let part_bytes = (range.end - range.start).div_ceil(part_count).next_multiple_of(PAGE_BYTES);
    let end = range.end;
    range.step_by(part_bytes as usize).map(move |start| start..end.min(start + part_bytes))
}
