//! The order of the queued commits and the times of their attempts. It performs no I/O.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use heronfs_client::Name;
use heronfs_proto::BootTime;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);

struct VolumeQueue<T> {
    /// Never empty. Only the first is attempted.
    commits: VecDeque<T>,
    /// `None` during an attempt.
    next_attempt_at: Option<BootTime>,
    retry_delay: Duration,
}

/// A FIFO queue of commits for each volume.
pub(crate) struct Schedule<T>(BTreeMap<Name, VolumeQueue<T>>);

impl<T> Default for Schedule<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Clone> Schedule<T> {
    pub(crate) fn push_commit(&mut self, now: BootTime, volume: Name, commit: T) {
        let queue = self.0.entry(volume).or_insert_with(|| VolumeQueue {
            commits: VecDeque::new(),
            next_attempt_at: Some(now),
            retry_delay: MIN_RETRY_DELAY,
        });
        queue.commits.push_back(commit);
    }

    /// Returns the commits that a change of `volume` must wait for, oldest first.
    pub(crate) fn iter_commits(&self, volume: &Name) -> impl Iterator<Item = &T> {
        self.0.get(volume).into_iter().flat_map(|queue| &queue.commits)
    }

    pub(crate) fn iter_all_commits(&self) -> impl Iterator<Item = &T> {
        self.0.values().flat_map(|queue| &queue.commits)
    }

    /// Shortens the delay before the next attempt in `volume`, for which a caller now waits.
    pub(crate) fn handle_waiter(&mut self, now: BootTime, volume: &Name) {
        if let Some(queue) = self.0.get_mut(volume) {
            queue.retry_delay = MIN_RETRY_DELAY;
            queue.next_attempt_at = queue.next_attempt_at.min(Some(now + MIN_RETRY_DELAY));
        }
    }

    /// Returns a commit to attempt. Its result must go to [`Self::handle_result`].
    pub(crate) fn poll_attempt(&mut self, now: BootTime) -> Option<T> {
        self.0.values_mut().find_map(|queue| {
            queue.next_attempt_at.take_if(|time| *time <= now)?;
            queue.commits.front().cloned()
        })
    }

    /// Ends the attempt in `volume`. If it `is_finished`, its commit leaves the queue.
    pub(crate) fn handle_result(&mut self, now: BootTime, volume: &Name, is_finished: bool) {
        let queue = self.0.get_mut(volume).expect("the volume has an attempt");
        if !is_finished {
            queue.next_attempt_at = Some(now + queue.retry_delay);
            queue.retry_delay = MAX_RETRY_DELAY.min(2 * queue.retry_delay);
        } else if queue.commits.len() == 1 {
            self.0.remove(volume);
        } else {
            queue.commits.pop_front();
            (queue.next_attempt_at, queue.retry_delay) = (Some(now), MIN_RETRY_DELAY);
        }
    }

    /// Returns the next time at which [`Self::poll_attempt`] returns a commit.
    pub(crate) fn poll_timeout(&self) -> Option<BootTime> {
        self.0.values().filter_map(|queue| queue.next_attempt_at).min()
    }
}
