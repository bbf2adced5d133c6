//! The state that all descriptors and mappings of one file share.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fuser::Errno;
use heronfs_client::{Entry, File, Name, NameReservation, RemotePath, VersionId};
use heronfs_proto::BootTime;
use heronfs_proto::index::{OpenFileId, UnixTime};
use parking_lot::{Mutex, MutexGuard};

use crate::appends::AppendCall;
use crate::draft::{Draft, DraftKind, Writers};
use crate::draft_content::DraftContent;
use crate::errno::Result;
use crate::inode_table::Location;
use crate::kernel_cache::KernelCache;
use crate::local_time::{LocalTime, RemoteCommit};
use crate::lock_table::Lock;
use crate::operations::ObservedVersion;

pub(crate) struct Inode {
    pub number: u64,
    pub volume: Name,
    state: Mutex<InodeState>,
    content: tokio::sync::Mutex<Option<Box<DraftContent>>>,
    /// Held while the kernel is sent an update of [`InodeState::kernel_cache`].
    pub kernel_update: tokio::sync::Mutex<()>,
}

/// The exclusive right to change an inode's version, draft or link count.
pub(crate) struct LockedInode<'a> {
    pub inode: &'a Arc<Inode>,
    /// The bytes of [`InodeState::draft`].
    pub content: tokio::sync::MutexGuard<'a, Option<Box<DraftContent>>>,
}

/// What is readable while a commit has the inode locked.
pub(crate) struct InodeState {
    /// The last known version. Until its first commit, a new file has an empty placeholder.
    pub entry: Entry,
    /// `entry` was current at this time or later.
    pub validated_at: BootTime,
    /// The time at which `entry` was set.
    received_at: BootTime,
    /// The newest version whose content has not come from this inode's draft.
    pub last_remote_version: VersionId,
    /// Where a new file will be committed.
    pub creation: Option<Creation>,
    pub draft: Option<Draft>,
    /// Present while no program has asked for `entry`, which the next commit then does not retain.
    pub implicit_commit_id: Option<OpenFileId>,
    /// `entry`, opened. It is kept while a handle is.
    pub file: Option<File>,
    /// `file` stays readable although the index has removed it.
    pub is_held: bool,
    /// A file that lost its name through this mount, so that its draft is never committed, or a
    /// directory that any client has removed.
    pub is_unlinked: bool,
    /// No lookup returns it: it was never committed, or has appended to a replacement.
    pub is_detached: bool,
    /// The grant of a lock has found that another client has removed it.
    pub is_removed: bool,
    /// A poll has found that the inode cannot follow the successor of this version.
    pub version_with_incompatible_successor: Option<VersionId>,
    /// A poll has followed the appends from here on, and no reply has shown them yet.
    pub unobserved_offset: Option<u64>,
    /// `ctime`, which never decreases.
    pub changed: UnixTime,
    pub local_time: Option<LocalTime>,
    /// The last version of another client that was compared with the draft.
    pub remote_commit: Option<RemoteCommit>,
    /// A writer of the draft has been sent the attributes since their last change.
    pub has_writer_seen_times: bool,
    pub handles: BTreeMap<u64, Handle>,
    pub writers: Writers,
    pub append_call: AppendCall,
    /// It has been opened for reading.
    pub has_had_reader: bool,
    pub pages: PageLease,
    pub kernel_cache: KernelCache,
}

#[derive(Clone)]
pub(crate) struct Creation {
    pub location: Location,
    pub path: RemotePath,
    /// Present after an `open` with `O_EXCL`.
    pub reservation: Option<Arc<NameReservation>>,
}

/// One open file description, which its duplicates and mappings share.
#[derive(Default)]
pub(crate) struct Handle {
    /// The thread that called `open`, or 0 outside the daemon's PID namespace.
    pub opener_id: u32,
    /// The process of that thread, or 0 if it is unknown.
    pub process_id: u32,
    pub is_readable: bool,
    /// It can write, or its `open` created or truncated the file.
    pub is_writer: bool,
    /// It was opened with `O_SYNC` or `O_DSYNC`.
    pub is_synchronous: bool,
    /// Its writes bypass the page cache.
    pub is_direct: bool,
    /// The oldest version that its process can have seen, until its first lock request.
    pub observed_version: Option<ObservedVersion>,
    /// [`InodeState::file`] with a read-ahead of its own.
    pub reader: Option<File>,
    /// It may have returned bytes that only the present draft has.
    pub has_read_draft: bool,
    /// Bytes that it returned were moved, replaced or discarded, so its reads and edits fail.
    pub is_stale: bool,
    /// The error of a commit that may have included its writes, or of the loss of its lock.
    pub commit_error: Option<Errno>,
    /// It has read, or has written at an offset.
    pub has_accessed: bool,
    pub page_access: PageAccess,
    /// The range and the time of its last read that has failed with `EIO`.
    pub failed_read: Option<(Range<u64>, BootTime)>,
    pub lock_use: LockUse,
    /// Another handle's lock has moved the inode past a version that this one may have accessed.
    /// Its reads and edits fail until it is granted a lock too.
    pub is_outdated: bool,
    /// Since then, its process was found to have no mapping of the file.
    pub is_unmapped: bool,
}

/// How a handle is known to use the page cache.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PageAccess {
    #[default]
    Unknown,
    /// It has loaded a page without asking for the attributes, as a mapping and `sendfile` do.
    Unchecked,
    /// It has asked for them, as `read` does.
    Checked,
}

/// The furthest that any lock request of a handle has come. A change under its lock resets this.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LockUse {
    #[default]
    None,
    Requested,
    Granted,
}

impl Handle {
    pub(crate) fn record_lock_use(&mut self, lock_use: LockUse) {
        self.lock_use = self.lock_use.max(lock_use);
    }

    fn refuses_reads(&self) -> bool {
        self.is_stale || self.is_outdated || self.commit_error.is_some()
    }
}

/// What the kernel may have of an inode in its page cache.
#[derive(Default)]
pub(crate) struct PageLease {
    /// The total length of the pages that the kernel has read or written.
    pub served_bytes: u64,
    /// The time at which the watchdog drops the pages, while a readable handle exists.
    pub deadline: BootTime,
    pub is_renewing: bool,
}

impl Inode {
    pub(crate) fn new(
        number: u64,
        volume: Name,
        entry: Entry,
        validated_at: BootTime,
    ) -> Arc<Self> {
        let state = InodeState {
            changed: entry.changed(),
            last_remote_version: entry.version,
            local_time: None,
            remote_commit: None,
            has_writer_seen_times: false,
            entry,
            validated_at,
            received_at: BootTime::now(),
            creation: None,
            draft: None,
            implicit_commit_id: None,
            file: None,
            is_held: false,
            is_unlinked: false,
            is_detached: false,
            is_removed: false,
            version_with_incompatible_successor: None,
            unobserved_offset: None,
            handles: BTreeMap::new(),
            writers: Writers::default(),
            append_call: AppendCall::default(),
            has_had_reader: false,
            pages: PageLease::default(),
            kernel_cache: KernelCache::default(),
        };
        let (content, kernel_update) = Default::default();
        let state = Mutex::new(state);
        Arc::new(Self { number, volume, state, content, kernel_update })
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, InodeState> {
        self.state.lock()
    }

    /// A caller that may commit the draft uses `FileSystem::lock_content_for_commit`.
    pub(crate) async fn lock_content(self: &Arc<Self>) -> LockedInode<'_> {
        LockedInode { inode: self, content: self.content.lock().await }
    }

    /// Returns the path that denotes the inode's node, or the destination of a new file.
    pub(crate) fn get_path(&self) -> RemotePath {
        let state = self.lock_state();
        match &state.creation {
            Some(creation) => creation.path.clone(),
            None => RemotePath::from_node(self.volume.clone(), state.entry.node_id()),
        }
    }

    pub(crate) fn is_directory(&self) -> bool {
        self.lock_state().entry.is_directory()
    }
}

impl<'a> LockedInode<'a> {
    pub(crate) fn lock_state(&self) -> MutexGuard<'a, InodeState> {
        self.inode.lock_state()
    }

    /// Lets other clients create the name of a new file that will never be committed.
    pub(crate) async fn release_name(&self) {
        let creation = self.lock_state().creation.clone();
        if let Some(reservation) = creation.and_then(|creation| creation.reservation) {
            reservation.release().await;
        }
    }
}

impl InodeState {
    pub(crate) fn get_length(&self) -> u64 {
        self.draft.as_ref().map_or(self.entry.size, |draft| draft.length)
    }

    pub(crate) fn get_mode(&self) -> u32 {
        self.draft.as_ref().and_then(|draft| draft.mode).unwrap_or(self.entry.mode) & 0o7777
    }

    pub(crate) fn get_draft_kind(&self) -> Option<DraftKind> {
        self.draft.as_ref().map(|draft| draft.kind)
    }

    /// Returns whether the content is entirely this mount's, and so needs no lease.
    pub(crate) fn is_local(&self) -> bool {
        self.creation.is_some() || self.get_draft_kind() == Some(DraftKind::Replacement)
    }

    /// Returns whether this is a new file that would continue another client's file of its name.
    pub(crate) fn can_merge_creation(&self) -> bool {
        self.creation.as_ref().is_some_and(|creation| creation.reservation.is_none())
            && self.get_draft_kind() == Some(DraftKind::Append)
            && !self.is_unlinked
    }

    /// Returns whether `entry`, of the same node, is the known version or a delayed reply. The
    /// known version takes its attributes, unless they are older than the present ones.
    pub(crate) fn merge_known_version(&mut self, entry: &Entry, requested_at: BootTime) -> bool {
        // A forced recovery of the index can make an older version current again.
        let is_rolled_back = entry.version < self.entry.version && requested_at > self.received_at;
        if entry.version == self.entry.version && !self.is_unlinked {
            self.validated_at = self.validated_at.max(requested_at);
            if requested_at > self.received_at || entry.changed() > self.entry.changed() {
                self.set_entry(entry.clone(), self.validated_at);
            }
        }
        entry.version <= self.entry.version && !is_rolled_back
    }

    /// Returns whether `entry` starts with all the bytes of the known version.
    pub(crate) fn is_extended_by(&self, entry: &Entry) -> bool {
        match &self.creation {
            _ if self.is_unlinked => false,
            Some(creation) => entry.is_file() && creation.reservation.is_none(),
            None => entry.extends(&self.entry),
        }
    }

    /// Returns whether `entry` has the content of the known version.
    pub(crate) fn is_identical_to(&self, entry: &Entry) -> bool {
        self.is_extended_by(entry) && entry.size == self.entry.size
    }

    pub(crate) fn set_entry(&mut self, entry: Entry, validated_at: BootTime) {
        self.file.take_if(|file| file.entry().version != entry.version);
        if !self.local_time.is_some_and(|time| time.is_unchanged(&entry)) {
            self.changed = self.changed.max(entry.changed());
        }
        (self.entry, self.validated_at, self.received_at) = (entry, validated_at, BootTime::now());
    }

    /// Precedes the move to `entry`, which another client has committed.
    pub(crate) fn record_remote_version(&mut self, entry: &Entry) {
        if !self.is_identical_to(entry) {
            self.last_remote_version = entry.version;
        }
    }

    /// Keeps `file` for the reads to come, if it is the known version.
    pub(crate) fn cache_open_file(&mut self, file: File) {
        let is_live = |present: &File| self.is_held || present.lease_expiry() > BootTime::now();
        if file.entry().version == self.entry.version && !self.file.as_ref().is_some_and(is_live) {
            self.file = Some(file);
        }
    }

    /// Advances `ctime`, also if the clock of the index is ahead of this host's.
    pub(crate) fn advance_change_time(&mut self) {
        self.changed = UnixTime::now().max(UnixTime(self.changed.0.saturating_add(1)));
        self.has_writer_seen_times = false;
    }

    /// Records a change of `kind` that leaves `length` bytes, and starts a draft if necessary.
    pub(crate) fn record_change(&mut self, kind: DraftKind, length: u64) -> &mut Draft {
        self.advance_change_time();
        let draft = self
            .draft
            .get_or_insert_with(|| Draft { started_at: BootTime::now(), ..Draft::default() });
        (draft.kind, draft.length, draft.modified) =
            (draft.kind.max(kind), length, UnixTime::now());
        if kind != DraftKind::Append {
            draft.has_positioned_writes = kind == DraftKind::Edit;
        }
        (draft.changed_at, draft.is_time_set) = (BootTime::now(), false);
        draft
    }

    /// Returns the handle `handle_id`, or the error of a commit that it must report.
    pub(crate) fn get_handle(&mut self, handle_id: u64) -> Result<&mut Handle> {
        let handle = self.handles.get_mut(&handle_id).ok_or(Errno::EBADF)?;
        handle.commit_error.map_or(Ok(handle), Err)
    }

    /// Like [`Self::get_handle`], for a read. SQLite would report `EIO` as a corrupt database.
    pub(crate) fn get_reading_handle(&mut self, handle_id: u64) -> Result<&mut Handle> {
        let handle = self.get_handle(handle_id);
        let handle =
            handle.map_err(|errno| if errno == Errno::EIO { Errno::ESTALE } else { errno });
        Some(handle?).filter(|it| !it.refuses_reads()).ok_or(Errno::ESTALE)
    }

    /// Like [`Self::get_handle`], for a change that depends on the version.
    pub(crate) fn get_editing_handle(&mut self, handle_id: u64) -> Result<&mut Handle> {
        Some(self.get_handle(handle_id)?).filter(|it| !it.refuses_reads()).ok_or(Errno::ESTALE)
    }

    /// Returns the handle of `lock`, and for an `fcntl` lock the others that its process has opened.
    pub(crate) fn iter_covered_handles(
        &mut self,
        lock: &Lock,
    ) -> impl Iterator<Item = &mut Handle> {
        let covers_process = lock.holder.is_record() && lock.process_id != 0;
        self.handles.iter_mut().filter_map(move |(&handle_id, handle)| {
            let is_own = covers_process && handle.process_id == lock.process_id;
            (handle_id == lock.handle_id || is_own).then_some(handle)
        })
    }

    /// Lets the handles that `lock` covers continue in the known version, unless `had_lock`: a holder
    /// that has had a lock all along expects no change.
    pub(crate) fn record_grant(&mut self, lock: &Lock, had_lock: bool) {
        for handle in self.iter_covered_handles(lock) {
            handle.is_outdated &= had_lock;
            handle.lock_use = if handle.is_outdated { LockUse::None } else { LockUse::Granted };
        }
    }

    /// Marks the handles that may have accessed the known version.
    pub(crate) fn mark_handles_outdated(&mut self) {
        let has_pages = self.pages.served_bytes > 0;
        for handle in self.handles.values_mut() {
            handle.is_outdated |= handle.has_accessed || (has_pages && handle.is_readable);
            handle.is_unmapped = false;
        }
    }

    /// Returns the threads that may have changed the file. 0 is an unknown one.
    pub(crate) fn list_possible_writers(&self, has_anonymous_writes: bool) -> Vec<u32> {
        let mut thread_ids = Vec::from_iter(self.writers.iter_process_ids());
        if self.draft.as_ref().is_none_or(|it| !it.has_writes) || has_anonymous_writes {
            let handles = self.handles.values().filter(|handle| handle.is_writer);
            thread_ids.extend(handles.map(|handle| handle.opener_id));
        }
        thread_ids
    }

    /// Returns whether `handle_id` can write, and the inode was written while it had a writer.
    pub(crate) fn has_writes_through(&self, handle_id: u64) -> bool {
        self.handles.get(&handle_id).is_some_and(|handle| handle.is_writer)
            && (self.draft.as_ref().is_some_and(|draft| draft.has_writes)
                || self.writers.iter_process_ids().next().is_some())
    }

    /// Returns whether the draft only removes the bytes of the known version.
    pub(crate) fn has_bare_truncation(&self) -> bool {
        self.draft.as_ref().is_some_and(|draft| !draft.has_writes && draft.length < self.entry.size)
    }

    /// Returns whether the draft is only the effect of an `open` whose handle waits for a lock.
    pub(crate) fn is_truncated_before_lock(&self) -> bool {
        let is_waiting =
            |id| self.handles.get(id).is_some_and(|it| it.lock_use == LockUse::Requested);
        self.draft.as_ref().is_some_and(|it| !it.has_writes && it.openers.keys().any(is_waiting))
    }

    /// Returns whether a poll has found that the inode cannot follow the successor of the known version.
    pub(crate) fn has_incompatible_successor(&self) -> bool {
        self.version_with_incompatible_successor == Some(self.entry.version)
    }

    pub(crate) fn is_open(&self) -> bool {
        !self.handles.is_empty() || self.draft.is_some()
    }

    pub(crate) fn can_be_looked_up(&self) -> bool {
        !self.is_detached && !self.is_unlinked && !self.is_removed
    }

    pub(crate) fn has_readers(&self) -> bool {
        self.handles.values().any(|handle| handle.is_readable)
    }

    pub(crate) fn has_writers(&self) -> bool {
        self.handles.values().any(|handle| handle.is_writer && handle.commit_error.is_none())
    }

    /// Returns whether the index has confirmed the known version within the last second.
    pub(crate) fn is_recently_validated(&self) -> bool {
        BootTime::now() - self.validated_at < Duration::from_secs(1)
    }

    /// Returns whether the kernel may keep the attributes, and with them serve `read` from its cache.
    pub(crate) fn has_stable_attributes(&self) -> bool {
        let needs_request = |handle: &Handle| {
            handle.is_writer || handle.refuses_reads() || handle.page_access == PageAccess::Unknown
        };
        self.draft.is_none() && !self.handles.values().any(needs_request)
    }
}
