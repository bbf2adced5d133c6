//! The uncommitted changes of an inode, apart from their bytes, and which calls must commit them.

use std::collections::BTreeMap;

use fuser::LockOwner;
use heronfs_proto::index::UnixTime;

use crate::processes::Opener;

/// With more writers than this, every process counts as one.
const MAX_WRITER_COUNT: usize = 64;

/// How a draft depends on its base, which decides what a concurrent commit does to it. A change
/// can only raise it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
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
    /// The result of a `chmod`.
    pub mode: Option<u32>,
    pub modified: UnixTime,
    /// It has changes other than a creation or a truncation by `open`.
    pub has_writes: bool,
    /// The kernel named no process for one of them, as for a mapping or `ftruncate`.
    pub has_anonymous_writes: bool,
    /// The unreleased handles whose `open` created or truncated the file, by their IDs.
    pub openers: BTreeMap<u64, Opener>,
}

/// The process that sent a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Caller {
    /// 0 outside the daemon's PID namespace.
    pub thread_id: u32,
    /// Identifies its descriptor table, which its threads share.
    pub lock_owner: LockOwner,
}

/// The processes that have written to an inode since it last had no writable handle.
#[derive(Default)]
pub(crate) struct Writers(Vec<Caller>);

impl Writers {
    pub(crate) fn insert(&mut self, caller: Caller) {
        if self.0.len() <= MAX_WRITER_COUNT && !self.0.contains(&caller) {
            self.0.push(caller);
        }
    }

    /// The thread ID identifies a writer that has unshared its descriptor table since.
    pub(crate) fn contains(&self, caller: Caller) -> bool {
        self.0.len() > MAX_WRITER_COUNT
            || self.0.iter().any(|writer| {
                writer.lock_owner == caller.lock_owner
                    || (writer.thread_id == caller.thread_id && caller.thread_id != 0)
            })
    }
}
