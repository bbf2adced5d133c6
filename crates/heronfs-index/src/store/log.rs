//! The copy in memory of a group's fsynced log, which the `raft` crate reads.

use std::collections::VecDeque;

use heronfs_proto::consensus::{LogEntry, LogPosition};

/// A growing log is compacted to this size once it has a quarter more, so that a voter that restarts
/// needs no Raft snapshot.
pub(crate) const RETAINED_BYTES: usize = 8 << 20;
/// The same in an idle group.
pub(crate) const IDLE_RETAINED_BYTES: usize = 128 << 10;
/// Above this size, entries are no longer retained for a member that is catching up.
const MAX_BYTES: usize = 64 << 20;

/// Above this size, a follower accepts no entries until it has applied the committed ones.
const MAX_FOLLOWER_BYTES: usize = 32 << 20;

/// The applied entries that a compaction keeps.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Retention {
    /// The entry after which a member that is catching up needs the log.
    pub(crate) required_index: u64,
    pub(crate) entry_count: usize,
    pub(crate) byte_count: usize,
}

/// Consecutive entries.
#[derive(Clone, Debug, Default)]
pub(crate) struct Log {
    /// The entry that precedes `entries`.
    compacted: LogPosition,
    entries: VecDeque<LogEntry>,
    byte_count: usize,
}

impl Log {
    pub(super) fn new(compacted: LogPosition) -> Self {
        Self { compacted, ..Self::default() }
    }

    pub(crate) fn get_compacted_position(&self) -> LogPosition {
        self.compacted
    }

    pub(crate) fn get_last_position(&self) -> LogPosition {
        let term = self.entries.back().map_or(self.compacted.term, |entry| entry.term);
        LogPosition { term, index: self.compacted.index + self.entries.len() as u64 }
    }

    pub(crate) fn exceeds_follower_limit(&self) -> bool {
        self.byte_count > MAX_FOLLOWER_BYTES
    }

    pub(crate) fn get_entry(&self, index: u64) -> Option<&LogEntry> {
        self.entries.get(index.checked_sub(self.compacted.index + 1)? as usize)
    }

    pub(crate) fn get_term(&self, index: u64) -> Option<u64> {
        if index == self.compacted.index {
            return Some(self.compacted.term);
        }
        self.get_entry(index).map(|entry| entry.term)
    }

    /// Replaces the entries from `first_index` on.
    pub(super) fn append(&mut self, first_index: u64, entries: Vec<LogEntry>) {
        let kept_count = (first_index - self.compacted.index - 1) as usize;
        self.byte_count -= count_bytes(self.entries.drain(kept_count..));
        self.byte_count += entries.iter().map(|entry| entry.data.len()).sum::<usize>();
        self.entries.extend(entries);
    }

    /// Removes and returns the entries up to `applied_index` that `retention` does not keep.
    pub(super) fn compact(&mut self, applied_index: u64, retention: Retention) -> Vec<LogEntry> {
        let Retention { required_index, entry_count, byte_count } = retention;
        let mut removed = Vec::new();
        if self.entries.len() <= entry_count * 5 / 4 && self.byte_count <= byte_count * 5 / 4 {
            return removed;
        }
        // Each compaction is a write and a segment of the archive, so none removes only a few entries.
        let max_bytes = if self.byte_count > MAX_BYTES { MAX_BYTES * 7 / 8 } else { MAX_BYTES };
        let free_count = applied_index.min(required_index).saturating_sub(self.compacted.index);
        let free_entries = self.entries.iter().take(free_count as usize);
        if self.byte_count <= max_bytes
            && free_entries.len() < entry_count / 4
            && free_entries.map(|entry| entry.data.len()).sum::<usize>() < byte_count / 4
        {
            return removed;
        }
        while self.compacted.index < applied_index
            && (self.entries.len() > entry_count || self.byte_count > byte_count)
            && (self.compacted.index < required_index || self.byte_count > max_bytes)
            && let Some(entry) = self.entries.pop_front()
        {
            self.byte_count -= entry.data.len();
            self.compacted = LogPosition { term: entry.term, index: self.compacted.index + 1 };
            removed.push(entry);
        }
        removed
    }
}

fn count_bytes(entries: impl Iterator<Item = LogEntry>) -> usize {
    entries.map(|entry| entry.data.len()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_is_compacted_in_large_steps_behind_a_slow_or_a_stuck_member() {
        let entry = LogEntry { term: 1, is_configuration: false, data: vec![0; 8 << 10].into() };
        for lag in [3000, u64::MAX] {
            let (mut log, mut compaction_count) = (Log::default(), 0);
            for index in 1..=20_000u64 {
                log.append(index, vec![entry.clone()]);
                let required_index = index.saturating_sub(lag);
                let retention =
                    Retention { required_index, entry_count: 2048, byte_count: RETAINED_BYTES };
                compaction_count += usize::from(!log.compact(index, retention).is_empty());
                assert!(log.byte_count <= MAX_BYTES);
            }
            assert!((1..100).contains(&compaction_count), "{compaction_count} compactions");
        }
    }
}
