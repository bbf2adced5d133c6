//! The sans-IO table of the index's answers, each with the time of its request.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::index::{NodeId, VersionId, VersionStatus, VolumeInfo};
use heronfs_proto::path::{Name, RemotePath, VolumePath};

use super::LEASE_DURATION;

/// Smaller maps keep their expired answers.
const MIN_PRUNED_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct LeaseTable {
    pub versions: LeaseMap<(Name, VersionId), VersionStatus>,
    /// The node of the directory at each path.
    pub names: LeaseMap<RemotePath, NodeId>,
    /// `None` stands for a node that is removed.
    pub node_paths: LeaseMap<(Name, NodeId), Option<VolumePath>>,
    pub volumes: LeaseMap<Name, VolumeInfo>,
    pub free_bytes: LeaseMap<(), u64>,
}

/// The latest answer for each key.
pub(super) struct LeaseMap<Key, Value> {
    answers: HashMap<Key, (BootTime, Value)>,
    /// The number of answers after the last removal of expired ones.
    live_count: usize,
}

impl<Key, Value> Default for LeaseMap<Key, Value> {
    fn default() -> Self {
        Self { answers: HashMap::new(), live_count: 0 }
    }
}

impl<Key: Eq + Hash, Value: Clone> LeaseMap<Key, Value> {
    /// Records the answer to a linearizable read that was sent at or after `requested_at`, unless a later
    /// one is known. The time of the reply would be wrong, because a pause can precede it.
    pub fn insert_answer(&mut self, key: Key, requested_at: BootTime, value: Value) {
        if self.answers.get(&key).is_none_or(|&(known_time, _)| known_time <= requested_at) {
            self.answers.insert(key, (requested_at, value));
        }
    }

    /// Returns the answer for `key` and its time, if that is less than `max_age` before `now`.
    pub fn find_answer(
        &self,
        key: &Key,
        now: BootTime,
        max_age: Duration,
    ) -> Option<(BootTime, Value)> {
        self.answers.get(key).filter(|&&(requested_at, _)| now - requested_at < max_age).cloned()
    }

    /// Removes the answers that have outlasted any lease, once their number has doubled.
    pub fn prune_answers(&mut self, now: BootTime) {
        if self.answers.len() >= MIN_PRUNED_COUNT.max(2 * self.live_count) {
            self.answers.retain(|_, &mut (requested_at, _)| now - requested_at < LEASE_DURATION);
            self.live_count = self.answers.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_time(second_count: u64) -> BootTime {
        BootTime::ZERO + Duration::from_secs(second_count)
    }

    #[test]
    fn delayed_reply_neither_replaces_nor_extends_an_answer() {
        let (mut map, max_age) = (LeaseMap::default(), Duration::from_secs(2));
        map.insert_answer((), build_time(5), "new");
        map.insert_answer((), build_time(4), "old");
        assert_eq!(map.find_answer(&(), build_time(6), max_age), Some((build_time(5), "new")));
        assert_eq!(map.find_answer(&(), build_time(7), max_age), None);
    }

    #[test]
    fn only_expired_answers_are_removed() {
        let mut map = LeaseMap::default();
        for key in 0..10_000 {
            map.insert_answer(key, build_time(key), ());
            map.prune_answers(build_time(key));
            assert!(map.answers.len() <= MIN_PRUNED_COUNT);
            assert!(
                map.find_answer(&key.saturating_sub(8), build_time(key), LEASE_DURATION).is_some()
            );
        }
    }
}
