//! The times that this mount reports in place of those of the index (journal/mount-times.md).

use std::time::Duration;

use heronfs_client::{Entry, VersionId};
use heronfs_proto::BootTime;
use heronfs_proto::index::UnixTime;

use crate::inode::InodeState;

/// When another client has committed `version`, on this host's monotonic clock.
#[derive(Clone, Copy)]
pub(crate) struct RemoteCommit {
    pub version: VersionId,
    pub measured_at: BootTime,
    /// The duration from the commit to `measured_at`.
    pub age: Duration,
}

/// A modification time that holds until the entry changes in the index.
#[derive(Clone, Copy)]
pub(crate) struct LocalTime {
    modified: UnixTime,
    version: VersionId,
    stored_modified: UnixTime,
    stored_changed: UnixTime,
}

impl LocalTime {
    fn new(modified: UnixTime, entry: &Entry) -> Self {
        let (stored_modified, stored_changed) = (entry.modified, entry.changed());
        Self { modified, version: entry.version, stored_modified, stored_changed }
    }

    fn has_same_content(&self, entry: &Entry) -> bool {
        (self.version, self.stored_modified) == (entry.version, entry.modified)
    }

    /// Returns whether nothing has happened to `entry` since this time was recorded.
    pub(crate) fn is_unchanged(&self, entry: &Entry) -> bool {
        self.has_same_content(entry) && self.stored_changed == entry.changed()
    }
}

impl InodeState {
    /// Returns `mtime`.
    pub(crate) fn get_modification_time(&self) -> UnixTime {
        // A directory has one version, so only its `ctime` shows that its `mtime` was set back.
        let is_valid = |time: &LocalTime| match self.entry.is_directory() {
            true => time.is_unchanged(&self.entry),
            false => time.has_same_content(&self.entry),
        };
        match (&self.draft, self.local_time.filter(is_valid)) {
            (Some(draft), _) => draft.modified,
            (None, Some(time)) => time.modified,
            (None, None) => self.entry.modified,
        }
    }

    /// Records that `thread_id` is sent the attributes. `git` stores those from just before its `close`.
    pub(crate) fn record_stat(&mut self, thread_id: u32) {
        let is_writer = self.writers.contains_thread(thread_id)
            || self.handles.values().any(|it| it.is_writer && it.opener_id == thread_id);
        if is_writer && self.draft.is_some() {
            self.has_writer_seen_times = true;
        }
    }

    /// Precedes the move to `entry`, the draft's commit. Keeps the times that a writer has seen.
    pub(crate) fn keep_seen_times(&mut self, entry: &Entry) {
        let draft = self.draft.as_ref().filter(|draft| draft.length == entry.size);
        let seen_draft = draft.filter(|_| self.has_writer_seen_times);
        self.local_time = seen_draft.map(|draft| LocalTime::new(draft.modified, entry));
    }

    /// Advances the times of a directory for a change of its entries that the index may not know.
    pub(crate) fn record_entry_change(&mut self) {
        self.advance_change_time();
        self.local_time = Some(LocalTime::new(UnixTime::now(), &self.entry));
    }
}
