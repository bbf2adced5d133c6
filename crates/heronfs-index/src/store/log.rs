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
        while self.compacted.index < applied_index
            && (self.entries.len() > entry_count || self.byte_count > byte_count)
            && (self.compacted.index < required_index || self.byte_count > MAX_BYTES)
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
