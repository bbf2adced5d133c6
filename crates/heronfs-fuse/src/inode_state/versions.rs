//! The versions that an inode follows.
//!
//! It follows any version that changes no byte that it has served, nor the meaning of its draft. Only a
//! lock moves it to another.

use std::time::Duration;

use fuser::Errno;
use heronfs_client::{Entry, EntryKind, File, VersionId};
use heronfs_proto::BootTime;

use super::handles::{LockUse, View};
use super::{ALL_PAGES, DraftKind, InodeState, Link, Readership, VersionFile};
use crate::errno::Result;
use crate::lock_table::Lock;

/// The result of an attempt to follow a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Following {
    Done,
    /// The draft must be committed first, and the attempt repeated.
    AfterCommit,
    Impossible,
}

/// Returns whether a replacement of `known` by `O_TRUNC` may also replace the later version `current`.
/// That of another whole file loses to the last commit, but an append or an edit must not be erased.
pub(crate) fn can_replace(known: &Entry, current: &Entry) -> bool {
    let is_appended = known.size > 0 && current.extends(known);
    // An upload whose header was rewritten has no hash. Only a version of feature level 3 has an author,
    // and there `is_edit` shows the edits.
    let is_patched_upload = current.author.is_some()
        && current.blobs.len() == 1
        && matches!(current.kind, EntryKind::SplicedFile { .. });
    let is_whole_file = !current.is_edit
        && (current.blake3.is_some() || current.etag.is_some() || is_patched_upload);
    match is_appended {
        true => current.size == known.size,
        false => is_whole_file || current.size == 0 || !current.is_file(),
    }
}

impl InodeState {
    /// Returns whether the index has confirmed the known version within the last second.
    pub(crate) fn is_recently_validated(&self) -> bool {
        self.now - self.validated_at < Duration::from_secs(1)
    }

    /// Returns whether this is a new file that would continue another client's file of its name.
    pub(crate) fn can_merge_creation(&self) -> bool {
        self.creation.as_ref().is_some_and(|creation| creation.reservation.is_none())
            && self.linked_draft().is_some_and(|draft| draft.kind == DraftKind::Append)
    }

    /// Follows a query from `requested_at` that has found no file to continue under the name of this new one.
    pub(crate) fn validate_creation(&mut self, requested_at: BootTime) {
        if self.creation.is_some() {
            self.validated_at = self.validated_at.max(requested_at);
        }
    }

    /// Returns whether `entry`, of the same node, is the known version or a delayed reply. The
    /// known version takes its attributes, unless they are older than the present ones.
    pub(crate) fn merge_known_version(&mut self, entry: &Entry, requested_at: BootTime) -> bool {
        // A forced recovery of the index can make an older version current again.
        let is_rolled_back = entry.version < self.entry.version && requested_at > self.received_at;
        if entry.version == self.entry.version && !self.is_unlinked() {
            self.validated_at = self.validated_at.max(requested_at);
            if requested_at > self.received_at || entry.changed() > self.entry.changed() {
                self.set_entry(entry.clone(), self.validated_at);
            }
        }
        entry.version <= self.entry.version && !is_rolled_back
    }

    /// Follows the request that has made an implicit directory explicit, as `entry`.
    pub(crate) fn record_explicit_directory(&mut self, Entry { history, metadata, .. }: Entry) {
        (self.entry.history, self.entry.metadata) = (history, metadata);
    }

    /// Returns whether `entry` starts with all the bytes of the known version.
    pub(super) fn is_extended_by(&self, entry: &Entry) -> bool {
        match &self.creation {
            _ if self.is_unlinked() => false,
            Some(creation) => entry.is_file() && creation.reservation.is_none(),
            None => entry.extends(&self.entry),
        }
    }

    /// Returns whether `entry` has the content of the known version.
    pub(super) fn is_identical_to(&self, entry: &Entry) -> bool {
        self.is_extended_by(entry) && entry.size == self.entry.size
    }

    /// Returns whether following `entry` takes a commit that must wait for the end of an append.
    pub(crate) fn must_wait_to_follow(&self, entry: &Entry) -> bool {
        self.has_unfinished_append()
            && self.get_draft_kind() == Some(DraftKind::Append)
            && self.link != Link::Detached
            && self.is_extended_by(entry)
            && !self.is_identical_to(entry)
    }

    /// Returns whether the draft has all of the content, and its commit will replace `current`.
    pub(crate) fn will_replace(&self, current: &Entry) -> bool {
        self.link == Link::Linked
            && current.version > self.entry.version
            && can_replace(&self.entry, current)
            && self.draft.as_ref().is_some_and(|draft| draft.may_replace())
    }

    /// Follows a reply in which `entry`, a version of the node, was current at `requested_at` or later.
    pub(crate) fn follow_version(&mut self, entry: &Entry, requested_at: BootTime) -> Following {
        let is_known = self.merge_known_version(entry, requested_at);
        match self.get_draft_kind().filter(|_| !self.is_identical_to(entry)) {
            _ if self.link == Link::Detached => Following::Impossible,
            _ if is_known => Following::Done,
            _ if !self.is_extended_by(entry) || self.must_wait_to_follow(entry) => {
                Following::Impossible
            }
            None => {
                self.set_remote_version(entry.clone(), requested_at);
                Following::Done
            }
            Some(DraftKind::Append) => Following::AfterCommit,
            Some(_) => Following::Impossible,
        }
    }

    /// Precedes [`Self::force_version`]. Returns whether `entry` keeps bytes that an `open` has truncated.
    pub(crate) fn prepare_grant(&mut self, entry: &Entry) -> bool {
        let is_changed = entry.version > self.entry.version && !self.is_identical_to(entry);
        let loses_truncation =
            is_changed && entry.extends(&self.entry) && self.has_bare_truncation();
        self.discard_bare_draft(is_changed);
        loses_truncation
    }

    /// Like [`Self::follow_version`], for the grant of a lock. `locks` are the earlier ones on the file.
    pub(crate) fn force_version(
        &mut self,
        entry: &Entry,
        requested_at: BootTime,
        locks: &[Lock],
    ) -> Following {
        let following = self.follow_version(entry, requested_at);
        if following != Following::Impossible
            || self.link >= Link::Removed
            || self.merge_known_version(entry, requested_at)
        {
            return following;
        }
        // These writes were made without a lock. Their writers report a conflict.
        if self.get_draft_kind().is_some_and(|kind| kind != DraftKind::Replacement) {
            return Following::AfterCommit;
        }
        self.mark_handles_outdated(locks);
        self.last_remote_version = entry.version;
        self.set_version(entry.clone(), requested_at);
        Following::Done
    }

    /// Returns whether a lookup moves the inode as a grant does, if the file has no lock. SQLite in WAL
    /// mode needs one inode for all connections, and each takes a lock before its next access.
    pub(crate) fn has_only_idle_connections(&self) -> bool {
        let mut handles = self.handles.values();
        (self.link == Link::Linked && self.draft.is_none())
            && handles.clone().any(|handle| self.find_header_read(handle).is_some())
            && handles.all(|it| self.find_header_read(it).is_some() || it.lock_use != LockUse::None)
    }

    /// Returns whether a readable handle has seen other bytes, and may use a page without a lock. SQLite
    /// takes one first.
    pub(crate) fn has_outdated_reader(&self) -> bool {
        self.readership != Readership::Sqlite
            && self.handles.values().any(|it| it.is_readable() && it.view == View::Outdated)
    }

    /// Follows a grant that has found the node removed.
    pub(crate) fn record_removal(&mut self) {
        if !self.is_unlinked() {
            self.record_external_change(ALL_PAGES);
            (self.link, self.file) = (Link::Removed, None);
        }
    }

    /// Follows the loss of the inode's name. `held_file` keeps its version readable.
    pub(crate) fn mark_unlinked(&mut self, held_file: Option<File>) {
        self.link = Link::Unlinked;
        self.file = held_file.map(VersionFile::Held).or(self.file.take());
    }

    /// Gives a new file the node of `entry`, which this mount has stored if `is_created`.
    pub(crate) fn finish_creation(
        &mut self,
        entry: Entry,
        requested_at: BootTime,
        is_created: bool,
    ) {
        self.set_remote_version(entry, requested_at);
        self.draft.take_if(|_| is_created);
        self.discard_bare_draft(true);
    }

    /// Ends a draft that only creates the file, which already has a node. If `is_changed`, another client
    /// has written to it since the `open`, so a draft that only truncates it ends too.
    fn discard_bare_draft(&mut self, is_changed: bool) {
        let bare_draft = self.draft.as_ref().filter(|draft| !draft.has_writes());
        if bare_draft.is_some_and(|draft| is_changed || draft.kind == DraftKind::Append) {
            self.discard_draft();
        }
    }

    fn set_remote_version(&mut self, entry: Entry, validated_at: BootTime) {
        if !self.is_identical_to(&entry) {
            self.last_remote_version = entry.version;
        }
        self.set_version(entry, validated_at);
    }

    /// Makes `entry` the inode's version, and the base of its draft.
    pub(super) fn set_version(&mut self, entry: Entry, validated_at: BootTime) {
        self.creation = None;
        // The bytes of a draft are the same in the new version.
        if self.draft.is_none() {
            let start = if entry.extends(&self.entry) { self.entry.size } else { 0 };
            let end = if start > 0 { entry.size } else { ALL_PAGES.end };
            self.record_external_change(start..end);
        }
        self.set_entry(entry, validated_at);
    }

    fn set_entry(&mut self, entry: Entry, validated_at: BootTime) {
        self.file.take_if(|it| it.as_file().entry().version != entry.version);
        self.times.merge_change_time(&entry);
        (self.entry, self.validated_at, self.received_at) = (entry, validated_at, self.now);
    }

    /// Keeps `file` for the reads to come, if it is the known version.
    pub(crate) fn cache_open_file(&mut self, file: File) {
        let needs_file = match &self.file {
            Some(VersionFile::Leased(present)) => present.lease_expiry() <= self.now,
            present => present.is_none(),
        };
        if needs_file && file.entry().version == self.entry.version {
            self.file = Some(VersionFile::Leased(file));
        }
    }

    /// Returns the known version and the time at which it was current, for an `open` whose lookup has
    /// found it so.
    pub(crate) fn get_validated_version(&self) -> Result<(VersionId, BootTime)> {
        let is_usable = self.draft.is_none() && self.link == Link::Linked;
        is_usable.then_some((self.entry.version, self.validated_at)).ok_or(Errno::ESTALE)
    }

    /// Returns whether a poll must look for an append that a process can miss without a request.
    pub(crate) fn may_miss_append(&self) -> bool {
        self.link == Link::Linked
            && !self.is_recently_validated()
            && !self.has_incompatible_successor()
            && (self.can_merge_creation() || !self.is_local())
    }

    /// Follows a poll that has found a successor, which no reply has shown yet.
    pub(crate) fn record_unobserved_successor(&mut self) {
        let length = self.get_length();
        self.kernel_cache.unobserved_offset.get_or_insert(length);
    }

    pub(crate) fn record_incompatible_successor(&mut self, version: VersionId) {
        self.version_with_incompatible_successor = Some(version);
    }

    pub(super) fn has_incompatible_successor(&self) -> bool {
        self.version_with_incompatible_successor == Some(self.entry.version)
    }
}
