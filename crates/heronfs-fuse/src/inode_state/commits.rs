//! Which events commit a draft, and what the index's answer does to the inode.

use fuser::Errno;
use heronfs_client::{Entry, LockMode, VersionId};
use heronfs_proto::BootTime;
use heronfs_proto::index::{OpenFileCommit, OpenFileId};

use super::handles::View;
use super::{ALL_PAGES, Caller, Draft, DraftKind, Handle, InodeState, Link, LockUse};
use crate::processes::Opener;

/// An event that commits some drafts.
#[derive(Clone, Copy)]
pub(crate) enum CommitTrigger<'a> {
    /// A `close` of `handle_id`. It commits a draft without writes unless a duplicate may remain.
    Close {
        handle_id: u64,
        caller: Caller,
        process_id: Option<u32>,
        may_have_duplicate: bool,
    },
    /// A `close` of `handle_id` that may be its last one. It commits a draft without writes.
    PossiblyLastClose {
        handle_id: u64,
    },
    /// The release of a handle that could write.
    Release,
    Rename,
    /// A change elsewhere in the mount, while a mapping has outlasted the descriptors of its handle.
    LaterChange,
    /// The release or the downgrade of the file's index lock, which has this mode.
    Unlock(Option<LockMode>),
    /// A lookup has returned another inode of the node, which has this version.
    Lookup(&'a Entry),
}

/// Why a draft is committed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CommitCause {
    /// A program has asked for this version, so it is retained.
    Requested,
    /// The mount needs it, or cannot tell. The file's next commit replaces it without retention.
    Implicit,
}

/// What follows a commit that the index has refused for another client's version.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum ConflictStep {
    /// The content was identical, and the draft now has that base.
    Retry,
    /// Commit the appended bytes behind whichever version is current.
    Append,
    /// The draft only created or truncated the file, which has come first.
    Supersede {
        may_keep_truncated_bytes: bool,
    },
    Fail,
}

pub(crate) enum Publication {
    /// The draft is this version.
    Version(Entry),
    /// This version ends with the appended bytes, wherever they were in the draft.
    Append(Entry),
    /// The draft only created or truncated the file, and another client has replaced it since.
    Superseded,
}

impl InodeState {
    pub(crate) fn is_commit_due(&self, trigger: CommitTrigger<'_>) -> bool {
        let Some(draft) = self.linked_draft() else { return false };
        match trigger {
            CommitTrigger::Close { handle_id, caller, process_id, .. } if draft.has_writes() => {
                draft.has_anonymous_writes
                    || self.writers.contains(caller, process_id)
                    || draft
                        .openers
                        .get(&handle_id)
                        .is_some_and(|it| it.thread_id == caller.thread_id)
            }
            CommitTrigger::Close { handle_id, may_have_duplicate, .. } => {
                !may_have_duplicate && self.find_bare_opener(handle_id).is_some()
            }
            CommitTrigger::PossiblyLastClose { handle_id } => {
                self.find_bare_opener(handle_id).is_some()
            }
            // No `close` of a remaining handle is certain to commit these changes.
            CommitTrigger::Release => {
                !self.has_writers()
                    || draft.has_anonymous_writes
                    || (!draft.has_writes() && draft.openers.is_empty())
            }
            // A process that has exited can have made these stores, and its exit sent no flush.
            CommitTrigger::LaterChange => draft.has_anonymous_writes,
            // The new name must have the content that the program has written.
            CommitTrigger::Rename => self.creation.is_some() || draft.has_writes(),
            // Neither the truncation by a process that has not had the lock, nor, under a shared lock,
            // the writes of processes that take no locks.
            CommitTrigger::Unlock(mode) => {
                let had_lock =
                    |id| self.handles.get(id).is_none_or(|it| it.lock_use == LockUse::Granted);
                let has_locking_writer =
                    self.handles.iter().any(|(id, it)| it.is_writer() && had_lock(id));
                (mode == Some(LockMode::Exclusive) || !self.has_writers() || has_locking_writer)
                    && (draft.has_writes() || draft.openers.keys().all(had_lock))
            }
            // That inode would hide these writes.
            CommitTrigger::Lookup(current) => {
                let is_outdated =
                    self.entry.version < current.version && !self.will_replace(current);
                draft.has_writes() && (draft.kind == DraftKind::Append || is_outdated)
            }
        }
    }

    pub(crate) fn get_commit_cause(&self, trigger: CommitTrigger<'_>) -> CommitCause {
        match trigger {
            // The kernel names no process for a store, so even a child's `exec` commits those of a mapping.
            CommitTrigger::Close { handle_id, caller, process_id, .. }
                if self.find_bare_opener(handle_id).is_none()
                    && !self.writers.contains(caller, process_id) =>
            {
                CommitCause::Implicit
            }
            CommitTrigger::Lookup(_)
            | CommitTrigger::LaterChange
            | CommitTrigger::PossiblyLastClose { .. } => CommitCause::Implicit,
            _ => CommitCause::Requested,
        }
    }

    /// Returns the opener of `handle_id` if the draft consists only of creations and truncations, and has its own.
    pub(crate) fn find_bare_opener(&self, handle_id: u64) -> Option<Opener> {
        let draft = self.linked_draft().filter(|it| !it.has_writes())?;
        draft.openers.get(&handle_id).copied()
    }

    /// Returns whether the inode can have changes that no `close` commits, or an error that none reports.
    pub(crate) fn may_commit_at_release(&self) -> bool {
        let has_changes = |draft: &Draft| draft.has_anonymous_writes || !draft.has_writes();
        self.linked_draft().is_some_and(has_changes)
            || (!self.is_unlinked() && self.may_have_dirty_pages())
            || self.handles.values().any(Handle::has_unreported_error)
    }

    /// Returns whether the draft has changed since `start`. A truncation that waits for a lock of its own
    /// belongs to that lock.
    pub(crate) fn is_changed_since(&self, start: BootTime) -> bool {
        let is_waiting =
            |id| self.handles.get(id).is_some_and(|it| it.lock_use == LockUse::Requested);
        self.linked_draft().is_some_and(|draft| {
            draft.changed_at >= start
                && (draft.has_writes() || !draft.openers.keys().any(is_waiting))
        })
    }

    /// Follows the release of an exclusive lock on which the draft's writer may have relied.
    pub(crate) fn record_outlasted_lock(&mut self) {
        self.draft.iter_mut().for_each(|draft| draft.has_outlasted_lock = true);
    }

    /// Follows a call that asks for the known version, which the next commit then retains.
    pub(crate) fn retain_version(&mut self) {
        self.implicit_commit_id = None;
    }

    /// Returns the draft to commit, if there is one. `unused_id` is random.
    pub(crate) fn start_commit(
        &mut self,
        cause: CommitCause,
        unused_id: OpenFileId,
    ) -> Option<Draft> {
        let (is_implicit, draft) = (cause == CommitCause::Implicit, self.linked_draft().cloned());
        self.draft.iter_mut().for_each(|it| it.is_committing = draft.is_some());
        let last_id = self.implicit_commit_id.take_if(|_| !is_implicit || draft.is_some());
        let id = last_id.or(is_implicit.then_some(unused_id));
        let open_file = id.map(|open_file_id| OpenFileCommit { open_file_id, is_implicit });
        draft.map(|draft| Draft { open_file, ..draft })
    }

    /// Follows the refusal of the commit of `draft`, after which `current` was current at `requested_at`.
    pub(crate) fn resolve_conflict(
        &mut self,
        draft: &Draft,
        current: &Entry,
        requested_at: BootTime,
    ) -> ConflictStep {
        if self.is_identical_to(current) {
            self.set_version(current.clone(), requested_at);
            ConflictStep::Retry
        } else if draft.kind == DraftKind::Append {
            ConflictStep::Append
        } else if !draft.has_writes() && !current.extends(&self.entry) {
            // An edit looks like a replacement, but keeps bytes that the truncation has removed.
            let may_keep_truncated_bytes = current.size > 0 && self.has_bare_truncation();
            ConflictStep::Supersede { may_keep_truncated_bytes }
        } else {
            ConflictStep::Fail
        }
    }

    /// Follows the commit of `draft`, which has started at `started_at`.
    pub(crate) fn finish_commit(
        &mut self,
        draft: &Draft,
        publication: Publication,
        started_at: BootTime,
    ) {
        let entry = match publication {
            Publication::Version(entry) => entry,
            Publication::Append(entry) => {
                self.record_moved_bytes(entry.version, self.is_extended_by(&entry), entry.size);
                entry
            }
            Publication::Superseded => {
                self.file = None;
                return self.abandon_draft();
            }
        };
        self.keep_seen_times(&entry);
        self.set_version(entry, started_at);
        // Appends that were moved give the version another length.
        if self.entry.size != self.get_length() {
            self.record_external_change(self.entry.size.min(self.get_length())..ALL_PAGES.end);
        }
        self.draft = None;
        let open_file = draft.open_file.filter(|it| it.is_implicit && self.has_writers());
        self.implicit_commit_id = open_file.map(|it| it.open_file_id);
        for handle in self.handles.values_mut().filter(|handle| handle.view == View::Draft) {
            handle.view = View::Current;
        }
    }

    /// Follows an append that has made `version`, and fails the readers for which bytes have changed.
    fn record_moved_bytes(&mut self, version: VersionId, is_extension: bool, length: u64) {
        if !is_extension || length != self.get_length() {
            self.last_remote_version = version;
            let start = if is_extension { self.entry.size } else { 0 };
            self.record_external_change(start..ALL_PAGES.end);
            self.invalidate_views(!is_extension);
        }
        if !is_extension {
            self.link = self.link.max(Link::Detached);
        }
    }

    /// Ends the draft without a commit, and makes its writers report `errno`.
    pub(crate) fn fail_draft(&mut self, errno: Errno) {
        // The `close` of a child's inherited descriptor can commit them, and report the error to nobody.
        let has_stores = self.draft.as_ref().is_some_and(|draft| draft.has_anonymous_writes);
        if has_stores && self.kernel_cache.has_served_pages() {
            self.record_lost_stores(errno);
        }
        for handle in self.handles.values_mut().filter(|handle| handle.is_writer()) {
            handle.error.get_or_insert(errno);
        }
        self.abandon_draft();
    }

    /// Returns the inode to its last version. A new file has none, and so ceases to exist.
    fn abandon_draft(&mut self) {
        self.discard_draft();
        if self.creation.is_some() {
            self.link = self.link.max(Link::Detached);
        }
        self.invalidate_views(self.creation.is_some());
    }

    pub(super) fn discard_draft(&mut self) {
        self.record_external_change(ALL_PAGES);
        self.draft = None;
    }

    /// Returns whether the draft only removes the bytes of the known version.
    pub(super) fn has_bare_truncation(&self) -> bool {
        self.draft.as_ref().is_some_and(|it| !it.has_writes() && it.length < self.entry.size)
    }
}
