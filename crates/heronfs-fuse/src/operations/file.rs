//! Opening, reading and writing files.

use std::ffi::OsStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use fuser::{Errno, FileAttr};
use heronfs_client::{Condition, Entry, File, Name};
use heronfs_proto::BootTime;
use rustix::fs::OFlags;

use super::FileSystem;
use crate::draft::{Draft, Origin};
use crate::errno::Result;
use crate::inodes::Inode;
use crate::pinned::{PinnedFile, open_range, open_version};

/// The origin of a read or a write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Caller {
    /// A system call of the thread with this ID.
    Thread(u32),
    /// The page cache of a memory mapping.
    PageCache,
}

pub(super) struct OpenFile {
    pub inode_number: u64,
    pub content: FileContent,
    flags: OFlags,
    pub opener_id: u32,
    pub last_writer_id: AtomicU32,
}

pub(super) enum FileContent {
    Pinned(Arc<PinnedFile>),
    /// A writer has this, and so has a reader that opened the file while it had uncommitted writes.
    Draft(Arc<Draft>),
}

fn is_writable(flags: OFlags) -> bool {
    flags.intersects(OFlags::WRONLY | OFlags::RDWR)
}

impl OpenFile {
    pub fn get_writable_draft(&self) -> Option<&Arc<Draft>> {
        match &self.content {
            FileContent::Draft(draft) if is_writable(self.flags) => Some(draft),
            _ => None,
        }
    }
}

impl FileSystem {
    /// Creates a file that other clients see at its first commit.
    pub(crate) async fn create_file(
        &self,
        (parent, name): (u64, &OsStr),
        mode: u32,
        flags: OFlags,
        thread_id: u32,
    ) -> Result<(FileAttr, u64)> {
        let path = self.build_mutable_path(parent, name)?;
        self.require_write_access(&path.volume).await?;
        let is_replacement = flags.contains(OFlags::TRUNC) && !flags.contains(OFlags::EXCL);
        let condition = if is_replacement { Condition::Always } else { Condition::Absent };
        let mut inodes = self.lock_inodes();
        let number = inodes.insert_new_file(&path);
        let inode = inodes.count_lookup(number)?;
        let content =
            FileContent::Draft(self.attach_draft(inode, Origin::Empty { mode, condition }));
        // A read-only descriptor can create a file too, and its close must commit it.
        let handle_id = self.register_file(number, inode, content, flags | OFlags::RDWR, thread_id);
        Ok((self.build_attributes(number, inode)?, handle_id))
    }

    pub(crate) async fn open_file(
        &self,
        inode_number: u64,
        flags: OFlags,
        thread_id: u32,
    ) -> Result<u64> {
        let preopened_file = self.preopened_files.lock().take_file(thread_id, BootTime::now());
        let path = self.get_path(inode_number)?;
        // If the entry is outdated, the kernel repeats the lookup after `ESTALE`.
        self.listed_entries.lock().remove_entry(&path.path);
        let content = if is_writable(flags) {
            self.require_write_access(&path.volume).await?;
            if !flags.contains(OFlags::TRUNC) {
                self.confirm_listed_version(inode_number, &path.volume).await?;
            }
            FileContent::Draft(self.open_draft(inode_number, flags.contains(OFlags::TRUNC))?)
        } else {
            self.open_for_reading(inode_number, preopened_file).await?
        };
        let mut inodes = self.lock_inodes();
        Ok(self.register_file(
            inode_number,
            inodes.get_inode(inode_number)?,
            content,
            flags,
            thread_id,
        ))
    }

    async fn open_for_reading(
        &self,
        inode_number: u64,
        mut preopened_file: Option<File>,
    ) -> Result<FileContent> {
        let (volume, version, size, modification_count) = {
            let mut inodes = self.lock_inodes();
            let inode = inodes.get_inode(inode_number)?;
            if let Some(draft) = inode.get_dirty_draft() {
                return Ok(FileContent::Draft(draft));
            }
            let &Entry { version, size, .. } = inode.entry.as_ref().ok_or(Errno::ESTALE)?;
            preopened_file.take_if(|file| {
                inode.is_removed || (file.path(), file.entry().version) != (&inode.path, version)
            });
            (inode.path.volume.clone(), version, size, inode.modification_count)
        };
        let file = match preopened_file {
            Some(file) => {
                self.preopened_files.lock().expects_read = true;
                file
            }
            None => open_range(&self.client, &volume, version, 0..size).await?,
        };
        Ok(FileContent::Pinned(Arc::new(PinnedFile::new(file, modification_count))))
    }

    /// Fails with `ESTALE` if the inode's version came from a listing and is no longer current.
    async fn confirm_listed_version(&self, inode_number: u64, volume: &Name) -> Result<()> {
        let version = {
            let mut inodes = self.lock_inodes();
            let inode = inodes.get_inode(inode_number)?;
            inode.get_version().filter(|_| inode.is_listed && inode.get_dirty_draft().is_none())
        };
        if let Some(version) = version {
            open_version(&self.client, volume, version).await?;
        }
        Ok(())
    }

    /// Writers share one draft, except that `O_TRUNC` starts a separate one. Two programs that
    /// replace a file at once then commit one whole version each, as they would on two hosts.
    fn open_draft(&self, inode_number: u64, is_truncating: bool) -> Result<Arc<Draft>> {
        let mut inodes = self.lock_inodes();
        let inode = inodes.get_inode(inode_number)?;
        let shared_draft = inode.draft.upgrade().filter(|draft| !draft.has_failed());
        match (shared_draft, inode.entry.clone()) {
            (Some(draft), _) if !is_truncating => Ok(draft),
            (None, Some(entry)) if !is_truncating => {
                Ok(self.attach_draft(inode, Origin::Version(&entry)))
            }
            _ => {
                let mode = self.build_attributes(inode_number, inode)?.perm.into();
                inode.modification_count += 1;
                Ok(self.attach_draft(inode, Origin::Empty { mode, condition: Condition::Always }))
            }
        }
    }

    fn attach_draft(&self, inode: &mut Inode, origin: Origin<'_>) -> Arc<Draft> {
        let (client, volume) = (self.client.clone(), inode.path.volume.clone());
        let draft = Draft::new(client, volume, self.spool_directory.clone(), origin);
        inode.draft = Arc::downgrade(&draft);
        draft
    }

    fn register_file(
        &self,
        inode_number: u64,
        inode: &mut Inode,
        content: FileContent,
        flags: OFlags,
        opener_id: u32,
    ) -> u64 {
        inode.writer_count += usize::from(is_writable(flags));
        let last_writer_id = AtomicU32::new(opener_id);
        self.files.insert_handle(OpenFile {
            inode_number,
            content,
            flags,
            opener_id,
            last_writer_id,
        })
    }

    pub(crate) async fn read_file(
        &self,
        handle_id: u64,
        offset: u64,
        length: usize,
        caller: Caller,
    ) -> Result<Vec<Bytes>> {
        let file = self.files.get_handle(handle_id)?;
        let pinned = match &file.content {
            FileContent::Pinned(pinned) => pinned,
            FileContent::Draft(draft) => {
                return Ok(vec![draft.lock_content().await?.read_at(offset, length).await?.into()]);
            }
        };
        let data = match (caller, self.notifier.get()) {
            (Caller::PageCache, Some(notifier)) => {
                pinned.read_pages(offset, length, notifier, file.inode_number).await?
            }
            _ => pinned.read_current(offset, length).await?,
        };
        // A change through this mount need not wait for the lease to end.
        let mut inodes = self.lock_inodes();
        let inode = inodes.get_inode(file.inode_number)?;
        let is_stale = inode.modification_count != pinned.modification_count
            || (inode.is_removed && caller != Caller::PageCache);
        if is_stale { Err(Errno::ESTALE) } else { Ok(data) }
    }

    pub(crate) async fn write_file(
        &self,
        handle_id: u64,
        mut offset: u64,
        data: &[u8],
        caller: Caller,
    ) -> Result<()> {
        let file = self.files.get_handle(handle_id)?;
        let mut draft = file.get_writable_draft().ok_or(Errno::EBADF)?.lock_content().await?;
        if let Caller::Thread(thread_id) = caller {
            file.last_writer_id.store(thread_id, Ordering::Relaxed);
            if file.flags.contains(OFlags::APPEND) {
                offset = draft.get_status().length;
            }
        }
        self.count_modification(file.inode_number)?;
        draft.write_at(offset, data).await
    }

    /// Serves `copy_file_range` without a transfer. After `EOPNOTSUPP` the kernel copies the bytes.
    pub(crate) async fn share_range(
        &self,
        source_id: u64,
        destination_id: u64,
        offset: u64,
        length: u64,
    ) -> Result<u64> {
        let (source, file) =
            (self.files.get_handle(source_id)?, self.files.get_handle(destination_id)?);
        let FileContent::Pinned(pinned) = &source.content else { return Err(Errno::EOPNOTSUPP) };
        // The source must be current, as for a read.
        self.read_file(source_id, offset, 0, Caller::Thread(source.opener_id)).await?;
        let mut draft = file.get_writable_draft().ok_or(Errno::EBADF)?.lock_content().await?;
        let byte_count = draft.append_from(pinned.get_file(), offset, length)?;
        self.count_modification(file.inode_number)?;
        Ok(byte_count)
    }

    /// Without a handle, the new length is committed at once unless a writer has the file open.
    pub(super) async fn truncate_file(
        &self,
        inode_number: u64,
        handle_id: Option<u64>,
        length: u64,
    ) -> Result<()> {
        let file = handle_id.map(|handle_id| self.files.get_handle(handle_id)).transpose()?;
        let draft = match file.as_ref().and_then(|file| file.get_writable_draft()) {
            Some(draft) => draft.clone(),
            None => {
                let volume = self.get_path(inode_number)?.volume;
                self.confirm_listed_version(inode_number, &volume).await?;
                self.open_draft(inode_number, false)?
            }
        };
        let was_dirty = {
            let mut guard = draft.lock_content().await?;
            let status = guard.get_status();
            if length != status.length {
                self.count_modification(inode_number)?;
                guard.set_length(length)?;
            }
            status.is_dirty
        };
        if file.is_none() && !was_dirty {
            self.commit_draft(inode_number, &draft).await
        } else {
            Ok(())
        }
    }

    /// Serves `fallocate`: extends the file to `length`, and reserves nothing.
    pub(crate) async fn extend_file(&self, handle_id: u64, length: u64) -> Result<()> {
        let file = self.files.get_handle(handle_id)?;
        let mut draft = file.get_writable_draft().ok_or(Errno::EBADF)?.lock_content().await?;
        if length > draft.get_status().length {
            self.count_modification(file.inode_number)?;
            draft.set_length(length)?;
        }
        Ok(())
    }

    fn count_modification(&self, inode_number: u64) -> Result<()> {
        self.lock_inodes().get_inode(inode_number)?.modification_count += 1;
        Ok(())
    }
}
