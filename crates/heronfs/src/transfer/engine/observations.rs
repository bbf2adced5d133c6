//! What one pass remembers for the next: since when each pending entry has been unchanged.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::index::UnixTime;

use crate::spill::SpillMap;
use crate::tree::{EntryKey, NodeState};

/// With more directories that have pending files, every marker waits.
const MAX_PENDING_DIRECTORIES: usize = 4096;

/// The entries that a pass has not handled, with their states and the times of their first listings.
#[derive(Default)]
pub struct Observations(Mutex<SpillMap<EntryKey, (NodeState, Duration)>>);

impl Observations {
    fn find_item(&self, key: &EntryKey) -> Option<(NodeState, Duration)> {
        self.0.lock().expect("no planner panics").get(key)
    }

    /// Returns whether `key` is pending.
    pub fn contains_key(&self, key: &EntryKey) -> bool {
        self.find_item(key).is_some()
    }

    /// Returns for how long `key` has had `state`, if it already had that in these observations.
    pub fn measure_stable_time(&self, key: &EntryKey, state: &NodeState) -> Option<Duration> {
        let (_, since) = self.find_item(key).filter(|(earlier, _)| earlier == state)?;
        Some(read_clock().saturating_sub(since))
    }

    /// Ends the observation of `key`.
    pub fn remove(&mut self, key: &EntryKey) {
        self.0.get_mut().expect("no planner panics").remove(key);
    }

    /// Records that `key` has had `state` for `stable_time`.
    pub fn insert(&mut self, key: &EntryKey, state: NodeState, stable_time: Option<Duration>) {
        let since = read_clock().saturating_sub(stable_time.unwrap_or_default());
        self.0.get_mut().expect("no planner panics").insert(key, &(state, since));
    }
}

fn read_clock() -> Duration {
    BootTime::now() - BootTime::default()
}

/// The files of the source that a pass has not transferred.
#[derive(Default)]
pub struct PendingFiles {
    directories: BTreeSet<EntryKey>,
    earliest_change: Option<UnixTime>,
}

impl PendingFiles {
    /// Adds `key`, with the time of its last change if that is known.
    pub fn insert(&mut self, key: &EntryKey, changed: Option<UnixTime>) {
        self.earliest_change = self.earliest_change.into_iter().chain(changed).min();
        if self.directories.len() < MAX_PENDING_DIRECTORIES {
            self.directories.insert(key.get_parent());
        } else {
            self.earliest_change = Some(UnixTime(i64::MIN));
        }
    }

    /// A marker covers its own directory tree, and whatever was written before it. A later run in
    /// another directory therefore does not delay it.
    pub fn blocks_marker(&self, key: &EntryKey, state: &NodeState) -> bool {
        let directory = key.get_parent();
        self.earliest_change.is_some_and(|changed| changed <= state.changed)
            || self
                .directories
                .range(&directory..)
                .next()
                .is_some_and(|it| it.is_within(&directory))
    }
}
