//! The translation of FUSE requests into operations, and of their results into replies.

use std::ffi::OsStr;
use std::io;
use std::path::Path;

use fuser::{
    AccessFlags, CopyFileRangeFlags, Errno, FallocateFlags, FileHandle, FileType, Filesystem,
    FopenFlags, Generation, INodeNo, InitFlags, KernelConfig, LockOwner, Mode, OpenAccMode,
    OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCopyFileRange, ReplyCreate, ReplyData,
    ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyStatfs, ReplyWrite, Request,
    SecurityContext, SetAttr, WriteFlags,
};
use heronfs_client::RemoveMode;
use rustix::fs::OFlags;

use crate::dispatcher::Dispatcher;
use crate::operations::Caller;
use crate::replies::{
    FILE_ATTRIBUTE_TIMEOUT, KERNEL_CACHE_TIMEOUT, send_attributes, send_capacity, send_data,
    send_entry, send_status,
};

const MAX_WRITE_BYTES: u32 = 1 << 20;
/// The bound on concurrent read-ahead and writeback requests of memory mappings.
const MAX_BACKGROUND_REQUESTS: u16 = 64;

fn convert_flags(flags: OpenFlags) -> OFlags {
    OFlags::from_bits_retain(flags.0.cast_unsigned())
}

/// The kernel has applied the umask already.
fn convert_mode(mode: Mode) -> u32 {
    u32::from(mode.bits()) & 0o7777
}

/// Locks are not implemented here, so the kernel keeps them, local to the mount.
impl Filesystem for Dispatcher {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        for capability in [
            InitFlags::FUSE_ATOMIC_O_TRUNC,
            InitFlags::FUSE_PARALLEL_DIROPS,
            InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP,
        ] {
            if config.add_capabilities(capability).is_err() {
                tracing::warn!(
                    ?capability,
                    "the kernel lacks a capability; shared mmap needs Linux 6.6"
                );
            }
        }
        let _ = config.set_max_write(MAX_WRITE_BYTES);
        let _ = config.set_max_background(MAX_BACKGROUND_REQUESTS);
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (name, thread_id) = (name.to_owned(), request.pid());
        self.dispatch(|fs| async move {
            match fs.look_up(parent.0, &name, thread_id).await {
                Ok(attributes) if fs.has_stable_attributes(attributes.ino.0) => reply
                    .entry_with_ttls(
                        &FILE_ATTRIBUTE_TIMEOUT,
                        &KERNEL_CACHE_TIMEOUT,
                        &attributes,
                        Generation(0),
                    ),
                result => send_entry(reply, result),
            }
        });
    }

    fn forget(&self, _: &Request, inode: INodeNo, lookup_count: u64) {
        self.file_system.forget_inode(inode.0, lookup_count);
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        self.dispatch(|fs| async move { send_attributes(reply, fs.get_attributes(inode.0).await) });
    }

    fn setattr(
        &self,
        _: &Request,
        inode: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        self.dispatch(|fs| async move {
            send_attributes(
                reply,
                fs.set_attributes(inode.0, handle.map(|handle| handle.0), changes).await,
            );
        });
    }

    fn readlink(&self, _: &Request, inode: INodeNo, reply: ReplyData) {
        send_data(reply, self.file_system.read_link(inode.0).map(|target| vec![target.into()]));
    }

    fn mknod(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        _: Mode,
        _: u32,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        if kind != FileType::RegularFile {
            return reply.error(Errno::EPERM);
        }
        let (name, mode) = (name.to_owned(), convert_mode(mode));
        self.dispatch(|fs| async move {
            send_entry(reply, fs.create_empty_file(parent.0, &name, mode).await)
        });
    }

    fn mkdir(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let (name, mode) = (name.to_owned(), convert_mode(mode));
        self.dispatch(|fs| async move {
            send_entry(reply, fs.create_directory(parent.0, &name, mode).await)
        });
    }

    fn symlink(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let (name, target) = (name.to_owned(), target.to_owned());
        self.dispatch(|fs| async move {
            send_entry(reply, fs.create_symlink(parent.0, &name, &target).await)
        });
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = name.to_owned();
        self.dispatch(|fs| async move {
            send_status(reply, fs.remove_entry(parent.0, &name, RemoveMode::File).await)
        });
    }

    fn rmdir(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (name, mode) = (name.to_owned(), RemoveMode::EmptyDirectory);
        self.dispatch(|fs| async move {
            send_status(reply, fs.remove_entry(parent.0, &name, mode).await)
        });
    }

    fn rename(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let (name, new_name) = (name.to_owned(), new_name.to_owned());
        self.dispatch(|fs| async move {
            send_status(
                reply,
                fs.rename_entry((parent.0, &name), (new_parent.0, &new_name), flags).await,
            );
        });
    }

    fn create(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        flags: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let (name, mode, thread_id) = (name.to_owned(), convert_mode(mode), request.pid());
        self.dispatch(|fs| async move {
            match fs.create_file((parent.0, &name), mode, convert_flags(flags), thread_id).await {
                Ok((attributes, handle_id)) => {
                    let (handle, flags) = (FileHandle(handle_id), FopenFlags::FOPEN_DIRECT_IO);
                    reply.created(&KERNEL_CACHE_TIMEOUT, &attributes, Generation(0), handle, flags);
                }
                Err(errno) => reply.error(errno),
            }
        });
    }

    fn open(&self, request: &Request, inode: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let thread_id = request.pid();
        let mut reply_flags = FopenFlags::FOPEN_DIRECT_IO;
        reply_flags.set(FopenFlags::FOPEN_NOFLUSH, flags.acc_mode() == OpenAccMode::O_RDONLY);
        self.dispatch(|fs| async move {
            match fs.open_file(inode.0, convert_flags(flags), thread_id).await {
                Ok(handle_id) => reply.opened(FileHandle(handle_id), reply_flags),
                Err(errno) => reply.error(errno),
            }
        });
    }

    fn read(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        lock_owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        // Only direct I/O names a lock owner.
        let caller = lock_owner.map_or(Caller::PageCache, |_| Caller::Thread(request.pid()));
        self.dispatch(|fs| async move {
            send_data(reply, fs.read_file(handle.0, offset, length as usize, caller).await)
        });
    }

    fn write(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        write_flags: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let is_writeback = write_flags.contains(WriteFlags::FUSE_WRITE_CACHE);
        let caller = if is_writeback { Caller::PageCache } else { Caller::Thread(request.pid()) };
        let data = data.to_vec();
        self.dispatch(|fs| async move {
            match fs.write_file(handle.0, offset, &data, caller).await {
                Ok(()) => reply.written(data.len() as u32),
                Err(errno) => reply.error(errno),
            }
        });
    }

    fn fallocate(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        if !mode.is_empty() {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let end = offset.saturating_add(length);
        self.dispatch(|fs| async move { send_status(reply, fs.extend_file(handle.0, end).await) });
    }

    fn copy_file_range(
        &self,
        _: &Request,
        _: INodeNo,
        source: FileHandle,
        offset: u64,
        _: INodeNo,
        destination: FileHandle,
        destination_offset: u64,
        length: u64,
        _: CopyFileRangeFlags,
        reply: ReplyCopyFileRange,
    ) {
        if offset != destination_offset {
            return reply.error(Errno::EOPNOTSUPP);
        }
        self.dispatch(|fs| async move {
            match fs.share_range(source.0, destination.0, offset, length).await {
                Ok(byte_count) => reply.copied(byte_count),
                Err(errno) => reply.error(errno),
            }
        });
    }

    fn flush(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: LockOwner,
        reply: ReplyEmpty,
    ) {
        let thread_id = request.pid();
        self.dispatch(
            |fs| async move { send_status(reply, fs.flush_file(handle.0, thread_id).await) },
        );
    }

    fn fsync(&self, _: &Request, _: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        self.dispatch(|fs| async move { send_status(reply, fs.sync_file(handle.0).await) });
    }

    fn release(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.dispatch(|fs| async move { send_status(reply, fs.release_file(handle.0).await) });
    }

    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.opened(FileHandle(self.file_system.open_directory()), FopenFlags::empty());
    }

    fn readdir(
        &self,
        _: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        self.dispatch(|fs| async move {
            match fs.read_directory(inode.0, handle.0, offset, &mut reply).await {
                Ok(()) => reply.ok(),
                Err(errno) => reply.error(errno),
            }
        });
    }

    fn releasedir(
        &self,
        _: &Request,
        inode: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        send_status(reply, self.file_system.release_directory(inode.0, handle.0));
    }

    /// Every change of a directory is acknowledged before its system call returns.
    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    /// Access is granted by volume. The permission bits are stored and not enforced.
    fn access(&self, _: &Request, _: INodeNo, _: AccessFlags, reply: ReplyEmpty) {
        reply.error(Errno::ENOSYS);
    }

    fn statfs(&self, _: &Request, inode: INodeNo, reply: ReplyStatfs) {
        self.dispatch(|fs| async move { send_capacity(reply, fs.get_capacity(inode.0).await) });
    }
}
