//! Whether a thread has run. It applies a reply, or leaves a dropped page, without another request.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::time::Duration;

use heronfs_proto::index::CommandId;
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{ProcessTable, find_field, parse_field, read_text};

/// A thread that has run this long since its request has applied the reply.
const MIN_RUN_TIME: Duration = Duration::from_millis(1);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A thread that gets no processor delays an append for at most this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);
/// A dropped page is locked only by threads that can run. A longer sleep is for some other page.
const PAGE_WAIT_TIMEOUT: Duration = Duration::from_millis(250);

/// The processor time that a thread had used before a reply.
#[derive(Clone, Copy, Default)]
pub(crate) struct ThreadProgress {
    pub thread_id: u32,
    run_time: Option<Duration>,
}

/// Returns the state in `status`, as `ps` shows it.
fn parse_state(status: Option<String>) -> Option<char> {
    find_field(&status?, "State:")?.chars().next()
}

impl ProcessTable {
    fn read_run_time(self, thread_id: u32) -> Option<Duration> {
        let statistics = self.read_file(thread_id, "schedstat")?;
        statistics.split(' ').next()?.parse().ok().map(Duration::from_nanos)
    }

    fn is_runnable(self, thread_id: u32) -> bool {
        parse_state(self.read_status(thread_id)) == Some('R')
    }

    /// Identifies the process `thread_id` if it is `rm`, all of whose removals are one command. Another
    /// program can make unrelated removals for days.
    pub(crate) fn find_removal_command(self, thread_id: u32) -> Option<CommandId> {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        self.read_file(thread_id, "comm").filter(|name| name.trim_end() == "rm")?;
        // Its only thread awaits the reply, so it is in no `execve`.
        let statistics = self.read_file(thread_id, "stat")?;
        let start_time = statistics.split(' ').nth(21)?;
        Some(CommandId(HASHER.hash_one((thread_id, start_time))))
    }

    /// Precedes the reply to `thread_id`.
    pub(crate) fn measure_progress(self, thread_id: u32) -> ThreadProgress {
        ThreadProgress { thread_id, run_time: self.read_run_time(thread_id) }
    }

    /// Returns whether the thread of `progress` is known not to have applied that reply yet.
    pub(crate) fn is_waiting_for_processor(self, progress: ThreadProgress) -> bool {
        let run_times = progress.run_time.zip(self.read_run_time(progress.thread_id));
        run_times.is_some_and(|(earlier, present)| present < earlier + MIN_RUN_TIME)
            && self.is_runnable(progress.thread_id)
    }

    /// Follows the invalidation of the last page. `read` and `sendfile` get a page first and the length
    /// second, so after a raise of the length they would return the old page's padding.
    ///
    /// Returns once each of `thread_ids` has run, or sleeps for something other than a page. After
    /// `page_read`, a thread may sleep for the new page, which awaits the caller.
    pub(crate) async fn wait_for_page_readers(
        self,
        thread_ids: impl Iterator<Item = u32>,
        page_read: &CancellationToken,
    ) {
        let started_at = Instant::now();
        let awaits_old_page = |thread_id| {
            !page_read.is_cancelled()
                && started_at.elapsed() < PAGE_WAIT_TIMEOUT
                && self.read_file(thread_id, "wchan").is_some_and(|it| it.starts_with("folio_wait"))
        };
        // A thread that wakes between the two checks is runnable in the second.
        let is_delayed = |thread_id| awaits_old_page(thread_id) || self.is_runnable(thread_id);
        let delayed_ids = thread_ids.filter(|&thread_id| is_delayed(thread_id));
        let mut threads =
            Vec::from_iter(delayed_ids.filter_map(|id| Some((id, self.read_run_time(id)?))));
        let _ = timeout(PROGRESS_TIMEOUT, async {
            while !threads.is_empty() {
                sleep(POLL_INTERVAL).await;
                threads
                    .retain(|&(id, time)| is_delayed(id) && self.read_run_time(id) == Some(time));
            }
        })
        .await;
    }
}

/// A thread of the daemon or of its watchdog, by its ID in `/proc`, which can belong to an outer PID namespace.
#[derive(Clone, Copy)]
pub(crate) struct OwnThread(u32);

impl OwnThread {
    pub(crate) fn from_current() -> Self {
        let link = fs::read_link("/proc/thread-self").unwrap_or_default();
        Self(link.file_name().and_then(|name| name.to_str()?.parse().ok()).unwrap_or(0))
    }

    /// Returns the main thread of the child `process_id`.
    pub(crate) fn from_child(process_id: u32) -> Option<Self> {
        let pid = Pid::from_raw(process_id.try_into().ok()?)?;
        let descriptor = pidfd_open(pid, PidfdFlags::empty()).ok()?;
        let description = read_text(format!("/proc/self/fdinfo/{}", descriptor.as_raw_fd()))?;
        Some(Self(parse_field(&description, "Pid:", 10)?.try_into().ok()?))
    }

    /// Returns the state, as `ps` shows it.
    pub(crate) fn read_state(self) -> Option<char> {
        parse_state(read_text(format!("/proc/{}/status", self.0)))
    }

    /// Returns whether this thread of the calling process sleeps in a write, or `/proc` cannot tell.
    /// Before that it can sleep too, in an allocation or a page fault.
    pub(crate) fn is_blocked_in_write(self) -> bool {
        let Self(thread_id) = self;
        read_text(format!("/proc/self/task/{thread_id}/syscall")).is_none_or(|call| {
            let number = call.split(' ').next().and_then(|number| number.parse().ok());
            matches!(number, Some(libc::SYS_write | libc::SYS_writev))
        })
    }
}
