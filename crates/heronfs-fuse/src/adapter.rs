//! The translation of FUSE requests into operations.

use std::ffi::OsStr;
use std::io;
use std::path::Path;

use bytes::Bytes;
use fuser::{
    AccessFlags, CopyFileRangeFlags, Errno, FallocateFlags, FileHandle, FileType, Filesystem,
    INodeNo, KernelConfig, LockOwner, LockType, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr,
    ReplyCopyFileRange, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyLock,
    ReplyOpen, ReplyStatfs, ReplyWrite, Request, RequestId, SecurityContext, SetAttr, WriteFlags,
};
use heronfs_client::RemoveMode;
use rustix::fs::OFlags;

use crate::credentials::Credentials;
use crate::dispatcher::Dispatcher;
use crate::inode_state::{Caller, WriteOrigin};
use crate::inode_table::{Location, ROOT_INODE};
use crate::interruption::ChangeTarget;
use crate::lock_requests::LockArguments;
use crate::lock_table::LockOwnerId;
use crate::operations::{Descriptor, RequestedName};
use crate::replies::Reply;

pub(crate) const MAX_WRITE_BYTES: u32 = 1 << 20;

fn convert_flags(flags: OpenFlags) -> OFlags {
    OFlags::from_bits_retain(flags.0.cast_unsigned())
}

/// The kernel has applied the umask already.
fn convert_mode(mode: Mode) -> u32 {
    u32::from(mode.bits()) & 0o7777
}

fn convert_name(request: &Request, parent: INodeNo, name: &OsStr) -> RequestedName {
    RequestedName {
        parent: parent.0,
        name: name.into(),
        caller: request.into(),
        thread_id: request.pid(),
    }
}

impl RequestedName {
    fn build_target(&self) -> ChangeTarget {
        let name = self.name.to_string_lossy().into_owned();
        ChangeTarget::Name(Location { parent: self.parent, name })
    }
}

fn convert_handle(inode: INodeNo, handle: FileHandle) -> Descriptor {
    Descriptor { inode_number: inode.0, handle_id: handle.0 }
}

impl Filesystem for Dispatcher {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        crate::configure_kernel(config);
        Ok(())
    }

    fn interrupt(&self, _: &Request, request_id: RequestId) -> Result<(), Errno> {
        self.interrupt_request(request_id)
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = convert_name(request, parent, name);
        self.dispatch_query(request, reply, async move |fs| {
            match fs.look_up_writeback(&name).await {
                Some(attributes) => Ok(attributes),
                None => fs.look_up(name).await,
            }
        });
    }

    fn forget(&self, _: &Request, inode: INodeNo, lookup_count: u64) {
        self.file_system.forget_inode(inode.0, lookup_count);
    }

    fn getattr(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: Option<FileHandle>,
        reply: ReplyAttr,
    ) {
        let (handle_id, thread_id) = (handle.map(|handle| handle.0), request.pid());
        self.dispatch_query(request, reply, async move |fs| {
            fs.get_attributes(inode.0, handle_id, thread_id).await
        });
    }

    fn setattr(
        &self,
        request: &Request,
        inode: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let (handle_id, caller) = (handle.map(|handle| handle.0), Credentials::from(request));
        self.file_system.finish_append_call(inode.0);
        self.dispatch_change(request, reply, [ChangeTarget::Inode(inode.0)], async move |fs| {
            if let Some(result) = fs.serve_kernel_inode_lock(handle_id).await {
                return result;
            }
            fs.require_attribute_access(caller, inode.0, handle_id.is_some(), &changes).await?;
            fs.set_attributes(inode.0, handle_id, changes, caller.thread_id).await
        });
    }

    fn readlink(&self, _: &Request, inode: INodeNo, reply: ReplyData) {
        reply.send_result(self.file_system.read_link(inode.0).map(|target| vec![target.into()]));
    }

    fn mknod(
        &self,
        request: &Request,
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
        let (name, mode) = (convert_name(request, parent, name), convert_mode(mode));
        self.dispatch_change(request, reply, [name.build_target()], async move |fs| {
            fs.require_creation_access(&name).await?;
            fs.wait_for_earlier_data(name.parent, name.thread_id).await?;
            fs.create_empty_file(name, mode).await
        });
    }

    fn mkdir(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let (name, mode) = (convert_name(request, parent, name), convert_mode(mode));
        self.dispatch_change(request, reply, [name.build_target()], async move |fs| {
            fs.require_creation_access(&name).await?;
            fs.wait_for_earlier_data(name.parent, name.thread_id).await?;
            fs.create_directory(name, mode).await
        });
    }

    fn symlink(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let (name, target) = (convert_name(request, parent, name), target.to_owned());
        self.dispatch_change(request, reply, [name.build_target()], async move |fs| {
            fs.require_creation_access(&name).await?;
            fs.wait_for_earlier_data(name.parent, name.thread_id).await?;
            fs.create_symlink(name, &target).await
        });
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (name, mode) = (convert_name(request, parent, name), RemoveMode::File);
        self.file_system.finish_append_calls_at(None, &name);
        self.dispatch_change(request, reply, [name.build_target()], async move |fs| {
            fs.require_removal_access(&name).await?;
            fs.wait_for_earlier_data(name.parent, name.thread_id).await?;
            fs.remove_entry(name, mode).await.inspect(|()| fs.record_entry_change(parent.0))
        });
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (name, mode) = (convert_name(request, parent, name), RemoveMode::EmptyDirectory);
        self.dispatch_change(request, reply, [name.build_target()], async move |fs| {
            fs.require_removal_access(&name).await?;
            fs.wait_for_earlier_data(name.parent, name.thread_id).await?;
            fs.remove_entry(name, mode).await.inspect(|()| fs.record_entry_change(parent.0))
        });
    }

    fn rename(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let source = convert_name(request, parent, name);
        let destination = convert_name(request, new_parent, new_name);
        self.file_system.finish_append_calls_at(Some(&source), &destination);
        let targets = [source.build_target(), destination.build_target()];
        self.dispatch_change(request, reply, targets, async move |fs| {
            fs.require_rename_access(&source, &destination).await?;
            fs.wait_for_earlier_data(source.parent, source.thread_id).await?;
            fs.rename_entry(source, destination, flags).await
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
        let (name, mode) = (convert_name(request, parent, name), convert_mode(mode));
        self.dispatch_change(request, reply, [name.build_target()], async move |fs| {
            fs.require_creation_access(&name).await?;
            fs.wait_for_earlier_data(name.parent, name.thread_id).await?;
            let result = fs.create_file(name, mode, convert_flags(flags)).await;
            result.inspect(|_| fs.record_entry_change(parent.0))
        });
    }

    fn open(&self, request: &Request, inode: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let (flags, caller) = (convert_flags(flags) - OFlags::CREATE, Credentials::from(request));
        let targets = flags.contains(OFlags::TRUNC).then_some(ChangeTarget::Inode(inode.0));
        self.dispatch_change(request, reply, targets, async move |fs| {
            if let Some(opened) = fs.open_writeback(inode.0, caller.thread_id) {
                return Ok(opened);
            }
            fs.require_open_access(caller, inode.0, flags).await?;
            if flags.intersects(OFlags::TRUNC | OFlags::APPEND) {
                fs.wait_for_earlier_data(inode.0, caller.thread_id).await?;
            }
            fs.open_file(inode.0, flags, caller.thread_id).await
        });
    }

    fn read(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        lock_owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let (range, thread_id) = (offset..offset + u64::from(length), request.pid());
        if let Some(preload) = self.file_system.find_preload(handle.0) {
            let handle_id = if lock_owner.is_some() { handle.0 } else { preload.handle_id };
            return self.dispatch_page_read(request, reply, handle_id, async move |fs| {
                match lock_owner {
                    Some(_) => Ok(preload.claim_range().await),
                    None => fs.read_preloaded_pages(&preload, range, thread_id).await,
                }
            });
        }
        // Only a read with `O_DIRECT` names a lock owner. It has pinned its destination, which an invalidation
        // can detach from a mapped file. After a short reply, the kernel reads the rest through its page cache.
        if lock_owner.is_some() {
            return reply.data(&[]);
        }
        self.dispatch_page_read(request, reply, handle.0, async move |fs| {
            fs.read_file(convert_handle(inode, handle), range, thread_id).await
        });
    }

    fn write(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        write_flags: WriteFlags,
        flags: OpenFlags,
        lock_owner: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let caller = Caller { thread_id: request.pid(), lock_owner };
        let origin = match write_flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            true => WriteOrigin::Writeback,
            false => WriteOrigin::Call { flags: convert_flags(flags), caller },
        };
        self.dispatch_change(request, reply, [ChangeTarget::Inode(inode.0)], |fs| {
            let data = Bytes::copy_from_slice(data);
            async move { fs.write_file(convert_handle(inode, handle), offset, &data, origin).await }
        });
    }

    fn fallocate(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        if !mode.is_empty() {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let (file, end) = (convert_handle(inode, handle), offset.saturating_add(length));
        self.file_system.finish_append_call(inode.0);
        self.dispatch_change(request, reply, [ChangeTarget::Inode(inode.0)], async move |fs| {
            fs.extend_file(file, end).await
        });
    }

    fn copy_file_range(
        &self,
        request: &Request,
        source_inode: INodeNo,
        source_handle: FileHandle,
        offset: u64,
        inode: INodeNo,
        handle: FileHandle,
        destination_offset: u64,
        length: u64,
        _: CopyFileRangeFlags,
        reply: ReplyCopyFileRange,
    ) {
        self.file_system.finish_append_call(inode.0);
        if offset != destination_offset {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let source = convert_handle(source_inode, source_handle);
        self.dispatch_change(request, reply, [ChangeTarget::Inode(inode.0)], async move |fs| {
            fs.share_range(source, convert_handle(inode, handle), offset, length).await
        });
    }

    fn flush(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        lock_owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        let file = convert_handle(inode, handle);
        let thread_id = request.pid();
        self.file_system.finish_append_call_if(inode.0, |caller| caller.is_thread(thread_id));
        self.dispatch_release(request, reply, async move |fs| {
            fs.flush_file(file, thread_id, lock_owner).await
        });
    }

    fn fsync(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        _: bool,
        reply: ReplyEmpty,
    ) {
        let file = convert_handle(inode, handle);
        self.file_system.finish_append_call(inode.0);
        self.dispatch_change(request, reply, [], async move |fs| {
            fs.sync_file(file).await.inspect_err(|_| fs.record_error_report(file))
        });
    }

    fn release(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        let file = convert_handle(inode, handle);
        self.file_system.finish_append_call_if(inode.0, |caller| caller.handle_id == handle.0);
        self.dispatch_change(request, reply, [], async move |fs| {
            if fs.release_writeback(file.handle_id) { Ok(()) } else { fs.release_file(file).await }
        });
    }

    fn getlk(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        lock_type: LockType,
        reply: ReplyLock,
    ) {
        let (file, holder) = (convert_handle(inode, handle), LockOwnerId::Record(owner.0));
        let lock = LockArguments { file, holder, range: start..=end, lock_type, process_id: 0 };
        self.test_lock(request, lock, reply);
    }

    fn setlk(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        lock_type: LockType,
        process_id: u32,
        is_blocking: bool,
        reply: ReplyEmpty,
    ) {
        let (file, holder) = (convert_handle(inode, handle), LockOwnerId::Record(owner.0));
        let lock = LockArguments { file, holder, range: start..=end, lock_type, process_id };
        self.set_lock(request, lock, is_blocking, reply);
    }

    fn flock(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        lock_type: LockType,
        process_id: u32,
        is_blocking: bool,
        reply: ReplyEmpty,
    ) {
        let (file, range) = (convert_handle(inode, handle), 0..=i64::MAX.cast_unsigned());
        let lock = LockArguments {
            file,
            holder: LockOwnerId::Flock(owner.0),
            range,
            lock_type,
            process_id,
        };
        self.set_lock(request, lock, is_blocking, reply);
    }

    fn opendir(&self, request: &Request, inode: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let caller = Credentials::from(request);
        self.dispatch_query(request, reply, async move |fs| {
            fs.require_access(caller, inode.0, AccessFlags::R_OK).await?;
            Ok(fs.open_directory(inode.0, caller.thread_id))
        });
    }

    fn readdir(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        reply: ReplyDirectory,
    ) {
        self.dispatch_query(request, reply, async move |fs| {
            fs.read_directory(convert_handle(inode, handle), offset).await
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
        self.file_system.release_directory(convert_handle(inode, handle));
        reply.ok();
    }

    /// Every change of a directory is acknowledged before its system call returns. The root stands for
    /// the whole mount, because most kernels send no `syncfs`.
    fn fsyncdir(
        &self,
        request: &Request,
        inode: INodeNo,
        _: FileHandle,
        is_data_only: bool,
        reply: ReplyEmpty,
    ) {
        let thread_id = request.pid();
        match inode.0 {
            ROOT_INODE => self.dispatch_query(request, reply, async move |fs| {
                fs.sync_file_system(thread_id, is_data_only).await
            }),
            _ => reply.ok(),
        }
    }

    fn syncfs(&self, request: &Request, _: INodeNo, reply: ReplyEmpty) {
        let thread_id = request.pid();
        self.dispatch_query(request, reply, async move |fs| {
            fs.sync_file_system(thread_id, false).await
        });
    }

    fn access(&self, request: &Request, inode: INodeNo, mask: AccessFlags, reply: ReplyEmpty) {
        let caller = Credentials::from(request);
        self.dispatch_query(request, reply, async move |fs| {
            fs.check_access(inode.0, mask, caller).await
        });
    }

    fn statfs(&self, request: &Request, inode: INodeNo, reply: ReplyStatfs) {
        self.dispatch_query(request, reply, async move |fs| fs.get_capacity(inode.0).await);
    }
}
