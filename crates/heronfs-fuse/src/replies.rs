//! The results of operations, their replies, and how long the kernel may keep them.

use std::io::IoSlice;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::{
    FileAttr, FileHandle, FileType, FopenFlags, Generation, INodeNo, LockType, ReplyAttr,
    ReplyCopyFileRange, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyLock,
    ReplyOpen, ReplyStatfs, ReplyWrite,
};
use heronfs_client::LockMode;
use heronfs_proto::path::MAX_NAME_BYTES;

use crate::errno::Result;
use crate::inode::Inode;
use crate::inode_state::Write;
use crate::lock_table::Lock;
use crate::operations::{Descriptor, FileSystem};

/// Requests name a volume by its name, so this one cannot lead to another directory. No other name
/// is cached.
pub(crate) const VOLUME_NAME_TIMEOUT: Duration = Duration::from_secs(1);
const STATFS_BLOCK_BYTES: u64 = 4096;
/// The index has no limit on the number of entries, but `statfs` must report one.
const STATFS_FREE_ENTRY_COUNT: u64 = 1 << 32;

#[derive(Clone, Copy)]
pub(crate) struct InodeAttributes {
    pub attributes: FileAttr,
    /// How long the kernel may keep them.
    pub timeout: Duration,
    /// How long it may keep the name, if they answer a lookup.
    pub name_timeout: Duration,
}

impl InodeAttributes {
    pub(crate) fn is_directory(&self) -> bool {
        self.attributes.kind == FileType::Directory
    }
}

pub(crate) struct OpenedFile {
    pub descriptor: Descriptor,
    pub flags: FopenFlags,
}

pub(crate) struct OpenedDirectory(pub OpenedFile);

pub(crate) struct Written {
    pub inode: Arc<Inode>,
    pub write: Write,
}

#[derive(Clone)]
pub(crate) struct DirectoryItem {
    pub name: Arc<str>,
    pub file_type: FileType,
    pub inode_number: u64,
    /// The offset at which the listing continues after this item.
    pub offset: u64,
}

/// What `statfs` reports.
pub(crate) struct Capacity {
    pub used_bytes: u64,
    pub free_bytes: u64,
    pub entry_count: u64,
}

/// The reply to a request whose operation returns `Output`.
pub(crate) trait Reply<Output>: Send + 'static {
    fn send_result(self, result: Result<Output>);

    /// Releases what `output` would have given to the kernel, which has received `EINTR` instead.
    fn discard_output(_: Arc<FileSystem>, _output: Output) {}
}

/// Returns the output in `$result`, or sends its error to `$reply` and returns from the function.
macro_rules! unwrap_or_reply {
    ($reply:expr, $result:expr) => {
        match $result {
            Ok(output) => output,
            Err(errno) => return $reply.error(errno),
        }
    };
}

impl Reply<InodeAttributes> for ReplyEntry {
    fn send_result(self, result: Result<InodeAttributes>) {
        let InodeAttributes { attributes, timeout, name_timeout } = unwrap_or_reply!(self, result);
        self.entry_with_ttls(&timeout, &name_timeout, &attributes, Generation(0));
    }

    fn discard_output(file_system: Arc<FileSystem>, output: InodeAttributes) {
        file_system.forget_inode(output.attributes.ino.0, 1);
    }
}

impl Reply<InodeAttributes> for ReplyAttr {
    fn send_result(self, result: Result<InodeAttributes>) {
        let output = unwrap_or_reply!(self, result);
        self.attr(&output.timeout, &output.attributes);
    }
}

impl Reply<OpenedFile> for ReplyOpen {
    fn send_result(self, result: Result<OpenedFile>) {
        let opened = unwrap_or_reply!(self, result);
        self.opened(FileHandle(opened.descriptor.handle_id), opened.flags);
    }

    fn discard_output(file_system: Arc<FileSystem>, opened: OpenedFile) {
        tokio::spawn(async move { file_system.release_file(opened.descriptor).await });
    }
}

impl Reply<OpenedDirectory> for ReplyOpen {
    fn send_result(self, result: Result<OpenedDirectory>) {
        self.send_result(result.map(|directory| directory.0));
    }

    fn discard_output(file_system: Arc<FileSystem>, opened: OpenedDirectory) {
        file_system.release_directory(opened.0.descriptor);
    }
}

impl Reply<(InodeAttributes, OpenedFile)> for ReplyCreate {
    fn send_result(self, result: Result<(InodeAttributes, OpenedFile)>) {
        let (output, OpenedFile { descriptor, flags }) = unwrap_or_reply!(self, result);
        let handle = FileHandle(descriptor.handle_id);
        self.created(&Duration::ZERO, &output.attributes, Generation(0), handle, flags);
    }

    fn discard_output(file_system: Arc<FileSystem>, (_, opened): (InodeAttributes, OpenedFile)) {
        tokio::spawn(async move {
            let _ = file_system.release_file(opened.descriptor).await;
            file_system.forget_inode(opened.descriptor.inode_number, 1);
        });
    }
}

impl Reply<Vec<Bytes>> for ReplyData {
    fn send_result(self, result: Result<Vec<Bytes>>) {
        let pieces = unwrap_or_reply!(self, result);
        self.data_vectored(&Vec::from_iter(pieces.iter().map(|piece| IoSlice::new(piece))));
    }
}

impl Reply<Vec<DirectoryItem>> for ReplyDirectory {
    fn send_result(mut self, result: Result<Vec<DirectoryItem>>) {
        for item in unwrap_or_reply!(self, result) {
            if self.add(INodeNo(item.inode_number), item.offset, item.file_type, &*item.name) {
                break;
            }
        }
        self.ok();
    }
}

impl Reply<Written> for ReplyWrite {
    fn send_result(self, result: Result<Written>) {
        let Written { inode, write } = unwrap_or_reply!(self, result);
        inode.lock_state().record_write_reply(&write);
        self.written((write.range.end - write.range.start) as u32);
    }

    fn discard_output(file_system: Arc<FileSystem>, written: Written) {
        tokio::spawn(async move {
            file_system.report_interrupted_write(&written.inode, written.write.range).await
        });
    }
}

impl Reply<u64> for ReplyCopyFileRange {
    fn send_result(self, result: Result<u64>) {
        let byte_count = unwrap_or_reply!(self, result);
        self.copied(byte_count);
    }
}

impl Reply<()> for ReplyEmpty {
    fn send_result(self, result: Result<()>) {
        unwrap_or_reply!(self, result);
        self.ok();
    }
}

impl Reply<Option<Lock>> for ReplyLock {
    fn send_result(self, result: Result<Option<Lock>>) {
        let Some(Lock { range, mode, process_id, .. }) = unwrap_or_reply!(self, result) else {
            return self.locked(0, 0, LockType::Unlock, 0);
        };
        let lock_type = if mode == LockMode::Exclusive { LockType::Write } else { LockType::Read };
        self.locked(range.start, range.end - 1, lock_type, process_id);
    }
}

impl Reply<Capacity> for ReplyStatfs {
    fn send_result(self, result: Result<Capacity>) {
        let capacity = unwrap_or_reply!(self, result);
        let free_blocks = capacity.free_bytes / STATFS_BLOCK_BYTES;
        self.statfs(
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
}
