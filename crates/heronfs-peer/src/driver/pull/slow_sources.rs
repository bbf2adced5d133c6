//! Lets only one pull at a time use a source behind a slow link.
//!
//! The rate limits bind only on a link that is as fast as its estimate. On a slower one TCP divides
//! the rate among all connections, so that no chunk completes, and probes and readers starve.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfs_proto::{BootTime, PeerId};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::driver::limiter::PullTicket;

/// A source becomes slow when the average time of a block's payload on the wire exceeds the second
/// value (1.3 Mbit/s), and fast again below the first. A wait for a rate limit is not part of that time.
const BLOCK_TIME_THRESHOLDS: [Duration; 2] =
    [Duration::from_millis(80), Duration::from_millis(400)];
const BLOCK_TIME_WEIGHT: f64 = 0.25;
/// A source's speed is forgotten after this long without a block.
const SPEED_LIFETIME: Duration = Duration::from_secs(60);

struct Speed {
    block_time: Duration,
    is_slow: bool,
    updated_at: BootTime,
}

#[derive(Default)]
pub(super) struct SlowSources {
    speeds: Mutex<BTreeMap<PeerId, Speed>>,
    /// The pulls that use or wait for each source.
    pulls: Mutex<BTreeSet<(PeerId, PullTicket)>>,
    changed: Notify,
}

/// One pull's use of one source.
pub(super) struct SourceUse<'a> {
    sources: &'a SlowSources,
    source_id: PeerId,
    ticket: PullTicket,
}

impl SlowSources {
    pub fn remove_expired(&self, now: BootTime) {
        self.speeds.lock().retain(|_, speed| now - speed.updated_at < SPEED_LIFETIME);
    }

    pub fn is_slow(&self, source_id: PeerId) -> bool {
        self.speeds.lock().get(&source_id).is_some_and(|speed| speed.is_slow)
    }

    pub fn register_pull(&self, source_id: PeerId, ticket: PullTicket) -> SourceUse<'_> {
        self.pulls.lock().insert((source_id, ticket));
        SourceUse { sources: self, source_id, ticket }
    }
}

impl SourceUse<'_> {
    pub fn is_slow(&self) -> bool {
        self.sources.is_slow(self.source_id)
    }

    /// Records that a block has taken `duration` so far.
    pub fn record_block_time(&self, duration: Duration) {
        let (updated_at, mut speeds) = (BootTime::now(), self.sources.speeds.lock());
        let first = Speed { block_time: duration, is_slow: false, updated_at };
        let speed = speeds.entry(self.source_id).or_insert(first);
        let block_time =
            speed.block_time.mul_f64(1.0 - BLOCK_TIME_WEIGHT) + duration.mul_f64(BLOCK_TIME_WEIGHT);
        let is_slow = block_time > BLOCK_TIME_THRESHOLDS[usize::from(!speed.is_slow)];
        if std::mem::replace(speed, Speed { block_time, is_slow, updated_at }).is_slow != is_slow {
            self.sources.changed.notify_waiters();
        }
    }

    /// Returns false if the source is slow, and a pull with a lower ticket uses it.
    pub fn may_request(&self) -> bool {
        let pulls = self.sources.pulls.lock();
        let previous = pulls.range(..(self.source_id, self.ticket)).next_back();
        previous.is_none_or(|&(source_id, _)| source_id != self.source_id) || !self.is_slow()
    }

    /// Resolves when [`Self::may_request`] holds.
    pub async fn wait_for_turn(&self) {
        loop {
            let changed = self.sources.changed.notified();
            if self.may_request() {
                return;
            }
            changed.await;
        }
    }
}

impl Drop for SourceUse<'_> {
    fn drop(&mut self) {
        self.sources.pulls.lock().remove(&(self.source_id, self.ticket));
        self.sources.changed.notify_waiters();
    }
}
