//! The sans-IO state machine of one inode, which all its descriptors and mappings share.
//!
//! Its inputs are the kernel's requests and the index's replies. A transition returns the reply or the
//! next step of its request, and queues [`Output`]s. It reads neither a clock nor `/proc`, and no other
//! module can change a field. A transition that changes the version or the draft needs the
//! [`crate::inode::LockedInode`], because the draft's bytes must change with it.

mod appends;
mod commits;
mod draft;
mod handles;
mod kernel_cache;
mod reads;

#[cfg(test)]
mod simulation;
mod times;
mod truncation;
mod versions;
mod writes;

use std::collections::BTreeMap;
use std::sync::Arc;

use heronfs_client::{Entry, EntryKind, File, NameReservation, RemotePath, VersionId};
use heronfs_proto::BootTime;
use heronfs_proto::index::{OpenFileId, UnixTime};

use self::appends::AppendCall;
pub(crate) use self::appends::AppendCaller;
pub(crate) use self::commits::{CommitCause, CommitTrigger, ConflictStep, Publication};
use self::draft::Writers;
pub(crate) use self::draft::{Caller, Draft, DraftKind};
pub(crate) use self::handles::{Handle, LockUse, ObservedVersion, is_writing};
use self::kernel_cache::KernelCache;
pub(crate) use self::kernel_cache::{ALL_PAGES, PAGE_BYTES, RaiseSignals};
use self::reads::PageLease;
pub(crate) use self::reads::{CacheSize, LARGE_CACHE_BYTES, PageSource};
pub(crate) use self::times::RemoteCommit;
use self::times::Times;
pub(crate) use self::truncation::{MIN_TRUNCATION_DELAY, OvertakenWrite, Truncation};
pub(crate) use self::versions::{Following, can_replace};
pub(crate) use self::writes::{Write, WriteOrigin};
use crate::inode_table::Location;

pub(crate) struct InodeState {
    /// The time of the present step.
    now: BootTime,
    outputs: Vec<Output>,
    /// The last known version. Until its first commit, a new file has an empty placeholder.
    entry: Entry,
    /// `entry` was current at this time or later.
    validated_at: BootTime,
    /// The time at which `entry` was set.
    received_at: BootTime,
    /// The newest version whose content has not come from this inode's draft.
    last_remote_version: VersionId,
    /// A poll has found that the inode cannot follow the successor of this version.
    version_with_incompatible_successor: Option<VersionId>,
    /// `entry`, opened. It is kept while a handle is.
    file: Option<VersionFile>,
    link: Link,
    /// Where a new file will be committed.
    creation: Option<Creation>,
    draft: Option<Draft>,
    /// Present while no program has asked for `entry`, which the next commit then does not retain.
    implicit_commit_id: Option<OpenFileId>,
    times: Times,
    handles: BTreeMap<u64, Handle>,
    /// The handles that have last asked for pages, the latest first. Some can be closed.
    recent_reader_ids: Vec<u64>,
    readership: Readership,
    writers: Writers,
    append_call: AppendCall,
    pages: PageLease,
    kernel_cache: KernelCache,
}

/// What the owner must do at the end of a step, before any reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Output {
    /// Start to drop all pages.
    DropPages,
    /// Drop all pages at this time, even if the daemon is paused.
    SetDeadline(BootTime, CacheSize),
    CancelDeadline,
    /// Call [`InodeState::renew_page_lease`] at each [`InodeState::get_renewal_interval`].
    StartRenewals,
    /// Start to send the pending update of the kernel's pages and length.
    SendKernelUpdate,
}

/// Whether a name leads to the inode. It only advances.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Link {
    Linked,
    /// No lookup returns it: it was never committed, or has appended to a replacement.
    Detached,
    /// The grant of a lock has found that another client has removed it.
    Removed,
    /// A file that lost its name through this mount, so that its draft is never committed, or a
    /// directory that any client has removed.
    Unlinked,
}

/// Who has read the inode. It only advances.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Readership {
    None,
    Any,
    /// It has SQLite's header, or was locked at SQLite's bytes.
    Sqlite,
}

#[derive(Clone)]
pub(crate) enum VersionFile {
    /// Readable while it is current.
    Leased(File),
    /// Readable although the index has removed it.
    Held(File),
}

impl VersionFile {
    pub(crate) fn as_file(&self) -> &File {
        let (Self::Leased(file) | Self::Held(file)) = self;
        file
    }
}

#[derive(Clone)]
pub(crate) struct Creation {
    pub location: Location,
    pub path: RemotePath,
    /// Present after an `open` with `O_EXCL`.
    pub reservation: Option<Arc<NameReservation>>,
}

/// Returns the entry of a new file that has no version yet.
pub(crate) fn build_placeholder(mode: u32, created: UnixTime) -> Entry {
    Entry { mode, ..Entry::new(VersionId(0), EntryKind::File, created) }
}

impl InodeState {
    /// `entry` was current at `validated_at`, unless it is the placeholder of `creation`.
    pub(crate) fn new(
        now: BootTime,
        entry: Entry,
        validated_at: BootTime,
        creation: Option<Creation>,
    ) -> Self {
        Self {
            now,
            outputs: Vec::new(),
            validated_at,
            received_at: now,
            last_remote_version: entry.version,
            version_with_incompatible_successor: None,
            times: Times::new(&entry),
            entry,
            file: None,
            link: Link::Linked,
            creation,
            draft: None,
            implicit_commit_id: None,
            handles: BTreeMap::new(),
            recent_reader_ids: Vec::new(),
            readership: Readership::None,
            writers: Writers::default(),
            append_call: AppendCall::default(),
            pages: PageLease::default(),
            kernel_cache: KernelCache::default(),
        }
    }

    /// Precedes each step.
    pub(crate) fn set_time(&mut self, now: BootTime, wall_time: UnixTime) {
        (self.now, self.times.wall_time) = (now, wall_time);
    }

    /// Follows each step.
    pub(crate) fn drain_outputs(&mut self) -> impl Iterator<Item = Output> {
        self.outputs.drain(..)
    }

    pub(crate) fn entry(&self) -> &Entry {
        &self.entry
    }

    pub(crate) fn file(&self) -> Option<&VersionFile> {
        self.file.as_ref()
    }

    pub(crate) fn link(&self) -> Link {
        self.link
    }

    pub(crate) fn creation(&self) -> Option<&Creation> {
        self.creation.as_ref()
    }

    pub(crate) fn draft(&self) -> Option<&Draft> {
        self.draft.as_ref()
    }

    /// Returns the draft, unless it is never committed.
    pub(crate) fn linked_draft(&self) -> Option<&Draft> {
        self.draft.as_ref().filter(|_| !self.is_unlinked())
    }

    pub(crate) fn kernel_cache(&self) -> &KernelCache {
        &self.kernel_cache
    }

    pub(crate) fn is_unlinked(&self) -> bool {
        self.link == Link::Unlinked
    }

    pub(crate) fn is_open(&self) -> bool {
        !self.handles.is_empty() || self.draft.is_some()
    }

    pub(crate) fn get_length(&self) -> u64 {
        self.draft.as_ref().map_or(self.entry.size, |draft| draft.length)
    }

    pub(crate) fn get_mode(&self) -> u32 {
        self.draft.as_ref().and_then(|draft| draft.mode).unwrap_or(self.entry.mode) & 0o7777
    }

    fn get_draft_kind(&self) -> Option<DraftKind> {
        self.draft.as_ref().map(|draft| draft.kind)
    }

    /// Returns whether the content is entirely this mount's, and so needs no lease.
    pub(crate) fn is_local(&self) -> bool {
        self.creation.is_some() || self.get_draft_kind() == Some(DraftKind::Replacement)
    }
}
