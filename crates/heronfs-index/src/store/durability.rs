//! Tracks which part of a group's state is on the disk.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::database::SyncNumber;

/// The progress of the syncs that one group has requested.
#[derive(Debug, Default)]
pub(crate) struct Durability {
    /// The log up to this index is durable.
    pub(crate) log_index: u64,
    /// The sync of the latest seal, until it has finished.
    pub(crate) seal_sync: Option<SyncNumber>,
    /// The value of `log_index` after each unfinished sync.
    pending: BTreeMap<SyncNumber, u64>,
}

impl Durability {
    pub(super) fn new(log_index: u64) -> Self {
        Self { log_index, ..Self::default() }
    }

    /// Records that the entries after `kept_index` were replaced.
    pub(super) fn truncate_log(&mut self, kept_index: u64) {
        for log_index in self.pending.values_mut().chain([&mut self.log_index]) {
            *log_index = kept_index.min(*log_index);
        }
    }

    pub(super) fn record_request(&mut self, sync_number: SyncNumber, log_index: u64) {
        self.pending.insert(sync_number, log_index);
    }

    /// Accounts for the syncs that have finished, and registers the wait for the others.
    pub(crate) fn poll_syncs(&mut self, context: &mut Context) {
        while let Some(entry) = self.pending.first_entry()
            && context.is_synced(*entry.key())
        {
            self.log_index = entry.remove();
        }
        self.seal_sync.take_if(|sync_number| context.is_synced(*sync_number));
    }

    /// Returns whether the seal and the whole log are durable.
    pub(crate) fn is_complete(&self) -> bool {
        self.pending.is_empty()
    }
}
