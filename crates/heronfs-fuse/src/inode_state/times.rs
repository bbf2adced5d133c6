//! The times that this mount reports in place of those of the index (journal/mount-times.md).

use std::time::Duration;

use heronfs_client::{Entry, VersionId};
use heronfs_proto::BootTime;
use heronfs_proto::index::UnixTime;

use super::InodeState;

pub(super) struct Times {
    /// The time of the present step.
    pub wall_time: UnixTime,
    /// `ctime`, which never decreases.
    changed: UnixTime,
    local_time: Option<LocalTime>,
    /// The last version of another client that was compared with the draft.
    remote_commit: Option<RemoteCommit>,
    /// A writer of the draft has been sent the attributes since their last change.
    is_seen_by_writer: bool,
}

impl Times {
    pub(super) fn new(entry: &Entry) -> Self {
        let (wall_time, changed) = (entry.created, entry.changed());
        Self { wall_time, changed, local_time: None, remote_commit: None, is_seen_by_writer: false }
    }

    /// Precedes the move to `entry`.
    pub(super) fn merge_change_time(&mut self, entry: &Entry) {
        if !self.local_time.is_some_and(|time| time.is_unchanged(entry)) {
            self.changed = self.changed.max(entry.changed());
        }
    }
}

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
struct LocalTime {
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
    fn is_unchanged(&self, entry: &Entry) -> bool {
        self.has_same_content(entry) && self.stored_changed == entry.changed()
    }
}

impl InodeState {
    /// Returns `ctime`.
    pub(crate) fn get_change_time(&self) -> UnixTime {
        self.times.changed
    }

    /// Advances `ctime`, also if the clock of the index is ahead of this host's.
    pub(crate) fn advance_change_time(&mut self) {
        let times = &mut self.times;
        times.changed = times.wall_time.max(UnixTime(times.changed.0.saturating_add(1)));
        times.is_seen_by_writer = false;
    }

    /// Serves `chmod` and `utimes`, and returns whether the index must store them. A draft takes them into its
    /// commit, so `cp -p` and `tar` make one version.
    pub(crate) fn change_attributes(
        &mut self,
        mode: Option<u32>,
        modified: Option<UnixTime>,
    ) -> bool {
        self.advance_change_time();
        self.times.local_time.take_if(|_| modified.is_some());
        if let Some(draft) = &mut self.draft {
            (draft.mode, draft.modified) =
                (mode.or(draft.mode), modified.unwrap_or(draft.modified));
            draft.is_time_set |= modified.is_some();
        } else if self.is_unlinked() || self.creation.is_some() {
            self.entry.mode = mode.unwrap_or(self.entry.mode);
            self.entry.modified = modified.unwrap_or(self.entry.modified);
        } else {
            return true;
        }
        false
    }

    pub(crate) fn find_remote_commit(&self, version: VersionId) -> Option<RemoteCommit> {
        self.times.remote_commit.filter(|commit| commit.version == version)
    }

    /// Returns whether readers get the draft instead of `current`, which `commit` has made.
    pub(crate) fn is_draft_later(&mut self, current: &Entry, commit: RemoteCommit) -> bool {
        self.times.remote_commit = Some(commit);
        self.will_replace(current)
            && self
                .draft
                .as_ref()
                .is_some_and(|it| commit.measured_at - it.changed_at <= commit.age)
    }

    /// Returns `mtime`.
    pub(crate) fn get_modification_time(&self) -> UnixTime {
        // A directory has one version, so only its `ctime` shows that its `mtime` was set back.
        let is_valid = |time: &LocalTime| match self.entry.is_directory() {
            true => time.is_unchanged(&self.entry),
            false => time.has_same_content(&self.entry),
        };
        match (&self.draft, self.times.local_time.filter(is_valid)) {
            (Some(draft), _) => draft.modified,
            (None, Some(time)) => time.modified,
            (None, None) => self.entry.modified,
        }
    }

    /// Records that `thread_id` is sent the attributes. `git` stores those from just before its `close`.
    pub(crate) fn record_stat(&mut self, thread_id: u32) {
        let is_writer = self.writers.contains_thread(thread_id)
            || self.handles.values().any(|it| it.is_writer() && it.opener_id == thread_id);
        if is_writer && self.draft.is_some() {
            self.times.is_seen_by_writer = true;
        }
    }

    /// Precedes the move to `entry`, the draft's commit. Keeps the times that a writer has seen.
    pub(super) fn keep_seen_times(&mut self, entry: &Entry) {
        let draft = self.draft.as_ref().filter(|draft| draft.length == entry.size);
        let seen_draft = draft.filter(|_| self.times.is_seen_by_writer);
        self.times.local_time = seen_draft.map(|draft| LocalTime::new(draft.modified, entry));
    }

    /// Advances the times of a directory for a change of its entries that the index may not know.
    pub(crate) fn record_entry_change(&mut self) {
        self.advance_change_time();
        self.times.local_time = Some(LocalTime::new(self.times.wall_time, &self.entry));
    }
}
