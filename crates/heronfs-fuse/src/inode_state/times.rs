//! The times that this mount reports in place of those of the index (journal/mount-times.md).

use std::time::Duration;

use heronfs_client::{Entry, VersionId};
use heronfs_proto::BootTime;
use heronfs_proto::index::UnixTime;

use super::{Handle, InodeState};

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

    /// Returns whether the draft takes a mode from the process `process_id` into its commit, so that `cp -p`
    /// and `tar` make one version. It must be that process's own new content.
    pub(crate) fn defers_mode(&self, process_id: Option<u32>) -> bool {
        let is_own = |handle: &Handle| handle.is_writer() && Some(handle.process_id) == process_id;
        self.draft.is_some()
            && (self.creation.is_some()
                || self.is_unlinked()
                || (self.is_local() && self.handles.values().any(is_own)))
    }

    /// Serves `chmod` and `utimes` by the process `process_id`, and returns the mode and the time that the
    /// index must store now. The time of a draft describes its content, and so waits for its commit.
    pub(crate) fn change_attributes(
        &mut self,
        mode: Option<u32>,
        modified: Option<UnixTime>,
        process_id: Option<u32>,
    ) -> (Option<u32>, Option<UnixTime>) {
        self.advance_change_time();
        self.times.local_time.take_if(|_| modified.is_some());
        let defers_mode = self.defers_mode(process_id);
        if let Some(draft) = &mut self.draft {
            draft.mode = mode.filter(|_| defers_mode).or(draft.mode);
            draft.modified = modified.unwrap_or(draft.modified);
            draft.is_time_set |= modified.is_some();
            (mode.filter(|_| !defers_mode), None)
        } else if self.is_unlinked() || self.creation.is_some() {
            self.entry.mode = mode.unwrap_or(self.entry.mode);
            self.entry.modified = modified.unwrap_or(self.entry.modified);
            (None, None)
        } else {
            (mode, modified)
        }
    }

    /// Follows a `chmod` that the index has stored. The draft's commit must not undo it.
    pub(crate) fn record_stored_mode(&mut self, mode: u32) {
        self.entry.mode = mode;
        self.draft.iter_mut().for_each(|draft| draft.mode = None);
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
