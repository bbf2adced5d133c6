//! The uncommitted changes of an inode, apart from their bytes, and who has made them.

use std::collections::{BTreeMap, BTreeSet};

use fuser::LockOwner;
use heronfs_client::DirectoryReservation;
use heronfs_proto::BootTime;
use heronfs_proto::index::{OpenFileCommit, UnixTime};

use serde::{Deserialize, Serialize};

use super::Handle;
use crate::processes::{Opener, WriterProcess};

/// With more writers than this, every process counts as one.
const MAX_WRITER_COUNT: usize = 64;

/// How a draft depends on its base, which decides what a concurrent commit does to it. A change
/// can only raise it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum DraftKind {
    /// It has only `O_APPEND` writes, so it can follow any version.
    #[default]
    Append,
    /// It needs the content of its base.
    Edit,
    /// An open with `O_TRUNC` has made it independent of its base.
    Replacement,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Draft {
    pub kind: DraftKind,
    pub length: u64,
    pub spooled_bytes: u64,
    /// The volume's quota had room for this many bytes at the last check, or 0 before the first.
    pub admitted_bytes: u64,
    /// The result of a `chmod`.
    pub mode: Option<u32>,
    pub modified: UnixTime,
    /// A program has set `modified` since the last change of content.
    pub is_time_set: bool,
    /// The times of its first and last change of content, which unlike `modified` no program can set.
    pub started_at: BootTime,
    pub changed_at: BootTime,
    /// It was changed during an exclusive lock that is released, so it must replace no later version.
    pub has_outlasted_lock: bool,
    /// Since its truncation, it has had a change other than an `O_APPEND` write.
    pub has_positioned_writes: bool,
    /// The kernel named no process for one of its changes, as for a mapping or `ftruncate`.
    pub has_anonymous_writes: bool,
    /// A system call made one of them, so the `close` of its process will commit it.
    pub awaits_close: bool,
    /// The unreleased handles whose `open` created or truncated the file, by their IDs.
    pub openers: BTreeMap<u64, Opener>,
    /// The unreleased handles through which a system call has written.
    pub writing_handle_ids: BTreeSet<u64>,
    /// Present once a handle that may have changed it is released, so that no call of those processes
    /// can report its failure. It has those that are known.
    pub released_writers: Option<BTreeSet<WriterProcess>>,
    /// The kernel may have dropped writebacks, so its recovery file is not complete.
    pub may_lack_stores: bool,
    /// Its commit has started.
    pub is_committing: bool,
    /// Set for its commit, if that or the last one is implicit.
    pub open_file: Option<OpenFileCommit>,
    /// Keeps an S3 object from replacing the directory of a new file.
    pub directory_reservation: Option<DirectoryReservation>,
}

impl Draft {
    /// Returns whether it has changes other than a creation or a truncation by `open`.
    pub(crate) fn has_writes(&self) -> bool {
        self.has_anonymous_writes || self.awaits_close
    }

    /// Returns whether it may have a change that was made through `handle`.
    pub(super) fn may_have_changes_of(&self, handle_id: u64, handle: &Handle) -> bool {
        let may_be_anonymous =
            handle.can_modify_pages() || (handle.is_writer() && self.awaits_close);
        self.writing_handle_ids.contains(&handle_id)
            || self.openers.contains_key(&handle_id)
            || (self.has_anonymous_writes && may_be_anonymous)
    }

    /// Returns whether it may replace a whole file that another client has stored since its base.
    pub(crate) fn may_replace(&self) -> bool {
        self.kind == DraftKind::Replacement && self.has_writes() && !self.has_outlasted_lock
    }

    /// Returns whether it is a truncation, and then only `O_APPEND` writes.
    pub(crate) fn can_follow_appends(&self) -> bool {
        self.kind == DraftKind::Replacement
            && !self.has_positioned_writes
            && !self.has_outlasted_lock
    }
}

/// The process that sent a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Caller {
    /// 0 outside the daemon's PID namespace.
    pub thread_id: u32,
    /// Identifies its descriptor table, which its threads share. A write through the page cache has none.
    pub lock_owner: Option<LockOwner>,
}

/// The callers that have written to an inode since it last had no writable handle. Each has its process,
/// because the thread can exit before that closes the file.
#[derive(Default)]
pub(super) struct Writers(Vec<(Caller, Option<u32>)>);

impl Writers {
    pub(super) fn is_new(&self, caller: Caller) -> bool {
        self.0.len() <= MAX_WRITER_COUNT && self.0.iter().all(|(writer, _)| *writer != caller)
    }

    pub(super) fn insert(&mut self, caller: Caller, process_id: Option<u32>) {
        if self.is_new(caller) {
            self.0.push((caller, process_id));
        }
    }

    /// 0 stands for a process that is not known.
    pub(super) fn iter_process_ids(&self) -> impl Iterator<Item = u32> {
        let overflow = (self.0.len() > MAX_WRITER_COUNT).then_some(0);
        self.0.iter().map(|(_, process_id)| process_id.unwrap_or(0)).chain(overflow)
    }

    pub(super) fn contains_thread(&self, thread_id: u32) -> bool {
        self.0.iter().any(|(writer, _)| writer.thread_id == thread_id)
    }

    /// Returns whether `caller`, of the process `process_id`, may belong to the process of a writer.
    ///
    /// The thread ID identifies a writer that has unshared its descriptor table since. A lock owner
    /// is derived from the table's address, which the kernel reuses after the writer's exit.
    pub(super) fn contains(&self, caller: Caller, process_id: Option<u32>) -> bool {
        self.0.len() > MAX_WRITER_COUNT
            || self.0.iter().any(|(writer, writer_process_id)| {
                (writer.thread_id == caller.thread_id && caller.thread_id != 0)
                    || (writer.lock_owner.is_none_or(|it| Some(it) == caller.lock_owner)
                        && writer_process_id
                            .zip(process_id)
                            .is_none_or(|(own, other)| own == other))
            })
    }
}
