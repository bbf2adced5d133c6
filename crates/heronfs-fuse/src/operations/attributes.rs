//! `stat`, `chmod`, `utimes` and `truncate`.

use std::sync::Arc;
use std::time::Duration;

use fuser::{AccessFlags, Errno, FileAttr, FileType, INodeNo, SetAttr, TimeOrNow};
use heronfs_client::{Attributes, Condition, Entry, EntryKind, ErrorKind};
use heronfs_proto::BootTime;
use heronfs_proto::index::UnixTime;

use super::{Descriptor, FileSystem};
use crate::credentials::Credentials;
use crate::errno::{Result, translate_error, translate_node_error};
use crate::inode::Inode;
use crate::inode_state::{Handle, Link};
use crate::inode_table::{ALIAS_MARKER, ROOT_INODE};
use crate::replies::InodeAttributes;

/// `st_blksize`. Programs size their buffers by it, and each system call is a round trip.
const PREFERRED_IO_BYTES: u32 = 128 << 10;
/// A file of this size or more is probably streamed, so its `st_blksize` is doubled. A larger
/// buffer would slow the programs that fill it after every seek.
const LARGE_FILE_BYTES: u64 = 64 << 20;

pub(super) fn get_file_type(entry: &Entry) -> FileType {
    match entry.kind {
        EntryKind::File | EntryKind::SplicedFile { .. } => FileType::RegularFile,
        EntryKind::Directory => FileType::Directory,
        EntryKind::Symlink { .. } => FileType::Symlink,
    }
}

impl FileSystem {
    /// The kernel names `handle_id` before it reads from its page cache, and for `SEEK_END`.
    pub(crate) async fn get_attributes(
        &self,
        inode_number: u64,
        handle_id: Option<u64>,
        thread_id: u32,
    ) -> Result<InodeAttributes> {
        if self.is_volume_list(inode_number) {
            let (attributes, timeout) = (self.build_root_attributes(), Duration::ZERO);
            return Ok(InodeAttributes { attributes, timeout, name_timeout: timeout });
        }
        let inode = self.get_inode(inode_number)?;
        self.finish_lookups(thread_id);
        if inode.is_directory() {
            return Box::pin(self.get_directory_attributes(&inode)).await;
        }
        let (reader_id, needs_lease) = {
            let state = inode.lock_state();
            let is_readable = |id: &u64| state.find_handle(*id).is_some_and(Handle::is_readable);
            (handle_id.filter(is_readable), !state.is_recently_validated() && state.has_readers())
        };
        let validation = if needs_lease { self.validate_version(&inode).await } else { Ok(None) };
        self.prepare_attribute_reply(&inode).await;
        if handle_id.is_none() {
            inode.lock_state().record_stat(thread_id);
        }
        // The kernel then returns the reply's length to the caller, and keeps its own.
        if validation.is_err() && inode.lock_state().has_stale_length() {
            self.drop_pages(&inode, 0..0).await;
        }
        let mut reply = self.build_attributes(&inode);
        if let Some(handle_id) = reader_id {
            let admission = async {
                validation?;
                self.validate_lock_for_read(&inode).await?;
                inode.lock_state().admit_read(handle_id, thread_id)
            };
            let descriptor = Descriptor { inode_number, handle_id };
            reply.timeout =
                admission.await.map_err(|errno| self.translate_read_error(descriptor, errno))?;
        }
        Ok(reply)
    }

    /// Serves `chdir` and `access`. Both the mode and the volume's grant must permit `mask`.
    pub(crate) async fn check_access(
        &self,
        inode_number: u64,
        mask: AccessFlags,
        caller: Credentials,
    ) -> Result<()> {
        let thread_id = caller.thread_id;
        self.finish_lookups(thread_id);
        if self.is_volume_list(inode_number) {
            return if mask.contains(AccessFlags::W_OK) { Err(Errno::EACCES) } else { Ok(()) };
        }
        let inode = self.get_inode(inode_number)?;
        if inode_number & ALIAS_MARKER != 0 && inode.is_directory() {
            return Err(Errno::ESTALE);
        }
        if self.is_volume(inode_number) {
            Box::pin(self.get_directory_attributes(&inode)).await?;
        }
        self.require_access(caller, inode_number, mask).await?;
        if mask == AccessFlags::X_OK
            && inode.is_directory()
            && self.processes.find_working_directory(thread_id).is_none()
        {
            self.directory_users.lock().hidden_numbers.insert(inode_number);
        }
        if mask.contains(AccessFlags::W_OK) {
            self.require_write_access(&inode).await?;
        }
        Ok(())
    }

    /// Follows the creation or removal of a file in `directory`, which the index may not know yet.
    pub(crate) fn record_entry_change(&self, directory: u64) {
        if let Ok(inode) = self.get_inode(directory) {
            inode.lock_state().record_entry_change();
        }
    }

    /// The kernel caches the name of a volume, which may have been deleted since.
    pub(super) fn is_volume(&self, inode_number: u64) -> bool {
        self.lock_inodes().get_location(inode_number).is_ok_and(|it| self.is_volume_list(it.parent))
    }

    /// The attributes of a directory change with its children, so the index is asked.
    async fn get_directory_attributes(&self, inode: &Inode) -> Result<InodeAttributes> {
        let requested_at = BootTime::now();
        match self.client.stat(&inode.get_path()).await {
            Ok(entry) => _ = inode.lock_state().merge_known_version(&entry, requested_at),
            Err(error) if error.kind() == ErrorKind::NotFound && !self.is_volume(inode.number) => {
                inode.lock_state().mark_unlinked(None)
            }
            Err(error) => return Err(translate_error(error)),
        }
        Ok(self.build_attributes(inode))
    }

    /// Applies `changes`. Owners and access times are not stored, so changing them has no effect.
    pub(crate) async fn set_attributes(
        &self,
        inode_number: u64,
        handle_id: Option<u64>,
        changes: SetAttr,
        thread_id: u32,
    ) -> Result<InodeAttributes> {
        if self.is_volume_list(inode_number) {
            return Err(Errno::EPERM);
        }
        let inode = self.get_inode(inode_number)?;
        let lookup =
            self.finish_lookups(thread_id).filter(|it| it.inode_number == Some(inode_number));
        let is_validated = lookup.as_ref().is_some_and(|lookup| lookup.is_current(thread_id));
        if inode_number & ALIAS_MARKER != 0 {
            return Err(Errno::ESTALE);
        }
        if let Some(length) = changes.size {
            if handle_id.is_none() {
                self.require_write_access(&inode).await?;
                let started_at = BootTime::now();
                Box::pin(self.wait_for_exited_processes_in_truncation(&inode)).await?;
                Box::pin(self.wait_for_queued_data(&inode, thread_id, started_at)).await?;
            }
            self.record_write_under_locks(&inode, thread_id);
            self.resize_file(&inode, handle_id, thread_id, |_| length).await?;
            inode.lock_state().record_replied_length(length);
        }
        let modified = changes.mtime.and_then(|time| match time {
            TimeOrNow::SpecificTime(time) => Some(time.into()),
            // A truncation has set the time already.
            TimeOrNow::Now => changes.size.is_none().then(UnixTime::now),
        });
        let mode = changes.mode.map(|mode| u32::from(mode.bits()) & 0o7777);
        // The writeback of an earlier store would set the time again. A truncation suspends writeback.
        if modified.is_some() && changes.size.is_none() {
            self.write_back_pages(&inode).await;
        }
        if mode.is_some() || modified.is_some() {
            let process_id = self.processes.find_process_id(thread_id);
            let is_deferred = {
                let state = inode.lock_state();
                state.draft().is_some() && (mode.is_none() || state.defers_mode(process_id))
            };
            // A truncation suspends writeback.
            if changes.size.is_none() && !is_deferred {
                self.wait_for_earlier_data(inode_number, thread_id).await?;
            }
            match self.store_attributes(&inode, mode, modified, process_id).await {
                // The node had the name during this call, so the change has preceded its removal.
                Err(Errno::ESTALE) if is_validated => {}
                result => result?,
            }
        }
        if changes.size.is_none() {
            self.synchronize_kernel(&inode).await;
        }
        Ok(self.build_attributes(&inode))
    }

    async fn store_attributes(
        &self,
        inode: &Arc<Inode>,
        mode: Option<u32>,
        modified: Option<UnixTime>,
        process_id: Option<u32>,
    ) -> Result<()> {
        let mut locked = inode.lock_content().await;
        let (mode, modified) = locked.lock_state().change_attributes(mode, modified, process_id);
        if mode.is_none() && modified.is_none() {
            return Ok(());
        }
        let (path, attributes) = (inode.get_path(), Attributes { mode, modified, metadata: None });
        let requested_at = BootTime::now();
        let result = self.client.set_attributes(&path, Condition::Always, attributes).await;
        let entry = result.map_err(translate_node_error)?;
        mode.inspect(|&mode| locked.lock_state().record_stored_mode(mode));
        self.follow_version(&mut locked, &entry, requested_at).await;
        Ok(())
    }

    pub(crate) fn read_link(&self, inode_number: u64) -> Result<Vec<u8>> {
        match &self.get_inode(inode_number)?.lock_state().entry().kind {
            EntryKind::Symlink { target } => Ok(target.clone().into_bytes()),
            _ => Err(Errno::EINVAL),
        }
    }

    pub(super) fn build_attributes(&self, inode: &Inode) -> InodeAttributes {
        let state = inode.lock_state();
        let (size, modified) = (state.get_reported_length(), state.get_modification_time());
        let attributes = FileAttr {
            ino: INodeNo(inode.number),
            size,
            blocks: size.div_ceil(512),
            atime: modified.into(),
            mtime: modified.into(),
            ctime: state.get_change_time().into(),
            crtime: state.entry().created.into(),
            kind: get_file_type(state.entry()),
            perm: state.get_mode() as u16,
            nlink: u32::from(state.link() < Link::Removed),
            blksize: if size < LARGE_FILE_BYTES {
                PREFERRED_IO_BYTES
            } else {
                2 * PREFERRED_IO_BYTES
            },
            ..self.build_root_attributes()
        };
        // The first `read` of each descriptor must reach the daemon.
        InodeAttributes { attributes, timeout: Duration::ZERO, name_timeout: Duration::ZERO }
    }

    pub(super) fn build_root_attributes(&self) -> FileAttr {
        FileAttr {
            ino: INodeNo(ROOT_INODE),
            size: 0,
            blocks: 0,
            atime: self.mounted_at,
            mtime: self.mounted_at,
            ctime: self.mounted_at,
            crtime: self.mounted_at,
            kind: FileType::Directory,
            perm: 0o555,
            // For a directory, 1 tells `find` that the number of subdirectories is unknown.
            nlink: 1,
            uid: self.owner.user_id,
            gid: self.owner.group_id,
            rdev: 0,
            blksize: PREFERRED_IO_BYTES,
            flags: 0,
        }
    }
}
