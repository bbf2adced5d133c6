//! What the daemon and its watchdog send through a socket, one packet each.

use std::ffi::OsString;
use std::io::{self, Read};
use std::ops::Range;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::inode_state::CacheSize;

/// Exceeds the length of a message with the longest path below the longest mount point, and of a reply.
pub(super) const MAX_PACKET_BYTES: usize = 24 << 10;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Message {
    /// Drop the pages of the inode at `deadline` after the boot, which replaces any earlier one.
    SetDeadline { inode_number: u64, deadline: Duration, size: CacheSize },
    /// Keep the pages: no process can reach them before the next open.
    CancelDeadline { inode_number: u64 },
    /// Drop the pages now.
    DropPages { inode_number: u64 },
    /// Run `task`, and then send back a [`Reply`] with `token`.
    /// Only the watchdog of `generation` does so, because the daemon repeats a predecessor's tasks.
    RunTask { task: Task, token: u64, generation: u64 },
}

#[derive(Serialize, Deserialize)]
pub(super) struct Reply {
    pub token: u64,
    /// `None` if the task has failed. Most tasks have an empty output.
    pub output: Option<Vec<u8>>,
}

/// A call into the kernel that can wait for a reply of the daemon.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Task {
    /// Drops the attributes and the pages in `range`. Modified pages are written back first. Fails
    /// if the kernel does not have the inode.
    DropPages { inode_number: u64, range: Range<u64> },
    /// Drops the page at `offset`. If it is locked, this fails, and the page is dropped later.
    DropUnlockedPage { inode_number: u64, offset: u64 },
    /// Makes the kernel's length at least `length`, which is not 0. It waits for no page.
    RaiseLength { inode_number: u64, length: u64 },
    /// Succeeds if `RaiseLength` has that effect on the empty file `path`, which is `inode_number`.
    ProbeRaiseLength { inode_number: u64, path: OsString },
    /// Makes the kernel fetch the attributes of the file `path`.
    RefreshAttributes { path: OsString },
    /// Makes the kernel look up each name of `path`, a directory of the mount.
    LookUpDirectory { path: OsString },
    /// Makes the kernel send the modified pages of the file `path`, and keep them.
    WriteBackPages { path: OsString },
    /// Calls `ftruncate` for the file `path`, during which the kernel holds the lock of its inode.
    TruncateFile { path: OsString },
    /// Succeeds if the kernel's length of the file `path` is `length`.
    CompareLength { path: OsString, length: u64 },
    /// Makes the kernel load each range that a read of the file `path` returns, until one returns none.
    LoadPages { path: OsString },
    /// Outputs the first parts of `range` that the page cache lacks of the file `path`. It stops at one in
    /// `checked_range`.
    ListHoles { path: OsString, range: Range<u64>, checked_range: Range<u64> },
    /// Makes the kernel forget `name` in the directory `parent`, and waits for that directory's lock.
    DropName { parent: u64, name: String },
}

impl Task {
    /// After the release of the first attempt's handle, a second truncation would really truncate. A list of
    /// holes is only a hint, and a filter of system calls can have killed the watchdog for it.
    pub(crate) fn is_repeatable(&self) -> bool {
        !matches!(self, Self::TruncateFile { .. } | Self::ListHoles { .. })
    }
}

pub(super) fn encode_packet(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every packet can be encoded")
}

/// Returns `None` once the daemon has exited.
pub(super) fn read_packet<T: DeserializeOwned>(mut socket: impl Read) -> io::Result<Option<T>> {
    let mut packet = [0; MAX_PACKET_BYTES];
    loop {
        match socket.read(&mut packet) {
            Ok(0) => return Ok(None),
            Ok(length) => {
                return postcard::from_bytes(&packet[..length]).map(Some).map_err(io::Error::other);
            }
            // The daemon has exited with an unread reply. Its last messages still follow.
            Err(error) if error.kind() == io::ErrorKind::ConnectionReset => {}
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
}
