//! The threads that may still hold a page that the kernel has dropped.
//!
//! `read` and `sendfile` get a page first and the file's length second, and hold no lock in between. A
//! thread that has loaded the page itself can sleep there, behind the page's invalidation. If the length
//! rises before it runs again, it returns the old page's padding as the appended bytes.

use std::collections::VecDeque;
use std::fs;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::processes::{is_own_namespace, read_thread_state};
use crate::thread_progress::read_run_time;

const MAX_THREAD_COUNT: usize = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A thread that gets no processor delays an append for at most this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);
/// A dropped page is locked only by threads that can run. A longer sleep is for some other page.
const PAGE_WAIT_TIMEOUT: Duration = Duration::from_millis(250);

/// The IDs of the last threads that have asked for a page, oldest first.
#[derive(Clone, Default)]
pub(crate) struct PageReaders(VecDeque<u32>);

impl PageReaders {
    pub(crate) fn insert_thread(&mut self, thread_id: u32) {
        self.0.retain(|&other_id| other_id != thread_id);
        if self.0.len() == MAX_THREAD_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(thread_id);
    }

    /// Moves all threads of `other` into this set.
    pub(crate) fn take_threads(&mut self, other: &mut Self) {
        other.0.drain(..).for_each(|thread_id| self.insert_thread(thread_id));
    }

    /// Follows the invalidation of the last page. Returns once each thread has run since, or sleeps for
    /// something other than a page. After `page_read`, a thread may sleep for the new page, which awaits the caller.
    pub(crate) async fn wait_for_progress(&self, page_read: &CancellationToken) {
        if self.0.is_empty() || !is_own_namespace() {
            return;
        }
        let started_at = Instant::now();
        let may_await_old_page =
            || !page_read.is_cancelled() && started_at.elapsed() < PAGE_WAIT_TIMEOUT;
        // A thread that wakes between the first two checks is runnable in the second.
        let is_delayed = |thread_id| {
            (may_await_old_page() && is_waiting_for_page(thread_id))
                || read_thread_state(thread_id) == Some('R')
        };
        let mut threads = Vec::from_iter(self.0.iter().filter_map(|&thread_id| {
            is_delayed(thread_id).then(|| read_run_time(thread_id))?.map(|time| (thread_id, time))
        }));
        let _ = timeout(PROGRESS_TIMEOUT, async {
            while !threads.is_empty() {
                sleep(POLL_INTERVAL).await;
                threads.retain(|&(id, time)| is_delayed(id) && read_run_time(id) == Some(time));
            }
        })
        .await;
    }

    /// Follows the invalidation of all pages, after which a `read` that runs asks for one. Returns `false`
    /// if a thread stays asleep for a page instead, as in a fault of its destination.
    pub(crate) async fn wait_for_reads(&self) -> bool {
        let threads = Vec::from_iter(self.0.iter().map(|&id| (id, read_run_time(id))));
        self.wait_for_progress(&CancellationToken::new()).await;
        let is_stalled = |(id, time)| is_waiting_for_page(id) && read_run_time(id) == time;
        !is_own_namespace() || !threads.into_iter().any(is_stalled)
    }
}

fn is_waiting_for_page(thread_id: u32) -> bool {
    let function = fs::read_to_string(format!("/proc/{thread_id}/wchan"));
    function.is_ok_and(|function| function.starts_with("folio_wait"))
}
