//! The replies to FUSE requests, and how long the kernel may keep them.

use std::io::IoSlice;
use std::time::Duration;

use bytes::Bytes;
use fuser::{
    FileAttr, FileType, Generation, ReplyAttr, ReplyData, ReplyEmpty, ReplyEntry, ReplyStatfs,
};
use heronfs_proto::path::MAX_NAME_BYTES;

use crate::errno::Result;
use crate::operations::Capacity;

/// The kernel caches no names of files and no attributes of directories: a paused daemon or a
/// suspended host could not invalidate them in time.
pub(crate) const KERNEL_CACHE_TIMEOUT: Duration = Duration::ZERO;
/// An outdated directory name is harmless, because whatever is done with it asks the index by path.
const DIRECTORY_NAME_TIMEOUT: Duration = Duration::from_secs(1);
/// A `stat` by path renews a file's attributes with its lookup, so keeping them only saves the
/// second request, which the daemon would answer with the same values.
pub(crate) const FILE_ATTRIBUTE_TIMEOUT: Duration = Duration::from_millis(50);
const STATFS_BLOCK_BYTES: u64 = 4096;
/// The index has no limit on the number of entries, but `statfs` must report one.
const STATFS_FREE_ENTRY_COUNT: u64 = 1 << 32;

pub(crate) fn send_entry(reply: ReplyEntry, result: Result<FileAttr>) {
    match result {
        Ok(attributes) => {
            let is_directory = attributes.kind == FileType::Directory;
            let name_timeout =
                if is_directory { DIRECTORY_NAME_TIMEOUT } else { KERNEL_CACHE_TIMEOUT };
            reply.entry_with_ttls(&KERNEL_CACHE_TIMEOUT, &name_timeout, &attributes, Generation(0));
        }
        Err(errno) => reply.error(errno),
    }
}

pub(crate) fn send_attributes(reply: ReplyAttr, result: Result<FileAttr>) {
    match result {
        Ok(attributes) => reply.attr(&KERNEL_CACHE_TIMEOUT, &attributes),
        Err(errno) => reply.error(errno),
    }
}

pub(crate) fn send_data(reply: ReplyData, result: Result<Vec<Bytes>>) {
    match result {
        Ok(pieces) => {
            reply.data_vectored(&Vec::from_iter(pieces.iter().map(|piece| IoSlice::new(piece))))
        }
        Err(errno) => reply.error(errno),
    }
}

pub(crate) fn send_status(reply: ReplyEmpty, result: Result<()>) {
    match result {
        Ok(()) => reply.ok(),
        Err(errno) => reply.error(errno),
    }
}

pub(crate) fn send_capacity(reply: ReplyStatfs, result: Result<Capacity>) {
    let capacity = match result {
        Ok(capacity) => capacity,
        Err(errno) => return reply.error(errno),
    };
    let free_blocks = capacity.free_bytes / STATFS_BLOCK_BYTES;
    reply.statfs(
        capacity.used_bytes.div_ceil(STATFS_BLOCK_BYTES) + free_blocks,
        free_blocks,
        free_blocks,
        capacity.entry_count + STATFS_FREE_ENTRY_COUNT,
        STATFS_FREE_ENTRY_COUNT,
        STATFS_BLOCK_BYTES as u32,
        MAX_NAME_BYTES as u32,
        STATFS_BLOCK_BYTES as u32,
    );
}
