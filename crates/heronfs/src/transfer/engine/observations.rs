//! What one pass remembers for the next: since when each pending entry has been unchanged.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::index::UnixTime;
use serde::{Deserialize, Serialize};

use crate::spill::{SpillMap, SpillSet};
use crate::tree::{EntryKey, NodeState};

/// With more directories that have pending files, every marker waits.
const MAX_PENDING_DIRECTORIES: usize = 4096;

#[derive(Serialize, Deserialize)]
struct Observation {
    state: NodeState,
    /// The time of the first listing with that state.
    since: Duration,
    /// For an entry that the source lacks: it was removed there at this time or before.
    removed: Option<UnixTime>,
}

/// The entries that a pass has not handled.
#[derive(Default)]
pub struct Observations(Mutex<SpillMap<EntryKey, Observation>>);

impl Observations {
    fn find_item(&self, key: &EntryKey) -> Option<Observation> {
        self.0.lock().expect("no planner panics").get(key)
    }

    /// Returns whether `key` is pending.
    pub fn contains_key(&self, key: &EntryKey) -> bool {
        self.find_item(key).is_some()
    }

    /// Returns for how long `key` has had `state`, if it already had that in these observations.
    pub fn measure_stable_time(&self, key: &EntryKey, state: &NodeState) -> Option<Duration> {
        let earlier = self.find_item(key).filter(|earlier| earlier.state == *state)?;
        Some(read_clock().saturating_sub(earlier.since))
    }

    /// Returns the bound on the time at which the source has lost `key`.
    pub fn find_removal_time(&self, key: &EntryKey) -> Option<UnixTime> {
        self.find_item(key)?.removed
    }

    /// Ends the observation of `key`.
    pub fn remove(&mut self, key: &EntryKey) {
        self.0.get_mut().expect("no planner panics").remove(key);
    }

    /// Records that `key` has had `state` for `stable_time`.
    pub fn insert(
        &mut self,
        key: &EntryKey,
        state: NodeState,
        stable_time: Option<Duration>,
        removed: Option<UnixTime>,
    ) {
        let since = read_clock().saturating_sub(stable_time.unwrap_or_default());
        let items = self.0.get_mut().expect("no planner panics");
        items.insert(key, &Observation { state, since, removed });
    }
}

fn read_clock() -> Duration {
    BootTime::now() - BootTime::default()
}

/// The deferred files of a pass, of which one can be the renamed or converted form of a removed file.
#[derive(Default)]
pub struct Successors {
    /// The rename of a directory changes neither the names nor the times of its files.
    names: SpillSet<Vec<u8>>,
    earliest_change: Option<UnixTime>,
}

fn get_name(key: &EntryKey) -> Vec<u8> {
    key.as_path().file_name().unwrap_or_default().as_encoded_bytes().to_vec()
}

impl Successors {
    /// Adds a file that is deferred for its age.
    pub fn insert_young_file(&mut self, key: &EntryKey, state: &NodeState) {
        self.names.insert(&get_name(key), &());
        self.earliest_change = self.earliest_change.into_iter().chain([state.changed]).min();
    }

    /// Adds an old file that is open for writing. A log can stay so forever, so its time counts only if
    /// it may have been renamed since its last write.
    pub fn insert_open_file(&mut self, key: &EntryKey, state: &NodeState) {
        match state.changed == state.modified {
            true => drop(self.names.insert(&get_name(key), &())),
            false => self.insert_young_file(key, state),
        }
    }

    /// Returns whether the content of `key`, which the source has lacked since `removed` or earlier,
    /// may be in a deferred file. A file that has changed since then belongs to later work.
    pub fn blocks_removal(&self, key: &EntryKey, removed: UnixTime) -> bool {
        self.earliest_change.is_some_and(|changed| changed <= removed)
            || self.names.contains_key(&get_name(key))
    }
}

/// The files of the source that a pass has not transferred.
#[derive(Default)]
pub struct PendingFiles {
    directories: BTreeSet<EntryKey>,
    earliest_change: Option<UnixTime>,
}

impl PendingFiles {
    /// Adds `key`, with the time of its last change.
    pub fn insert(&mut self, key: &EntryKey, changed: UnixTime) {
        self.earliest_change = self.earliest_change.into_iter().chain([changed]).min();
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
