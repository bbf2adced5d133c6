//! Name resolution and `stat`.

use std::ffi::OsStr;
use std::time::Duration;

use fuser::{Errno, FileAttr, FileType, INodeNo};
use heronfs_client::{Entry, EntryKind, File, OpenOptions, RemotePath};
use heronfs_proto::BootTime;

use super::FileSystem;
use crate::errno::{Result, translate_error};
use crate::inodes::{Inode, ROOT_INODE};

/// The kernel repeats a failed lookup of a cached name at once, on the same thread. Within this time
/// the repeat gets the same error, so that a system call waits for one timeout and not two.
const FAILURE_LIFETIME: Duration = Duration::from_millis(200);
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
    /// Asks the index, so that an open sees every acknowledged write.
    pub(crate) async fn look_up(
        &self,
        parent: u64,
        name: &OsStr,
        thread_id: u32,
    ) -> Result<FileAttr> {
        let path = self.build_child_path(parent, name)?;
        let now = BootTime::now();
        self.preopened_files.lock().take_file(thread_id, now);
        let listed = self.listed_entries.lock().get_entry(now, parent, &path.path);
        let is_listed = listed.is_some();
        let (requested_at, result) = match listed {
            Some((listed_at, entry)) => (listed_at, Ok(entry)),
            None => match self.reuse_dirty_inode(&path) {
                Some(attributes) => return attributes,
                None => {
                    let options = self.preopened_files.lock().take_prefetch_options();
                    let result = self.fetch_entry_once(&path, options, thread_id).await.map(
                        |(entry, file)| {
                            if let Some(file) = file {
                                self.preopened_files.lock().insert_file(thread_id, now, file);
                            }
                            entry
                        },
                    );
                    (now, result)
                }
            },
        };
        let mut inodes = self.lock_inodes();
        let number = match (inodes.find_inode(&path), result) {
            // A local change overtook the query.
            (Some((number, inode)), _) if inode.get_dirty_draft().is_some() => number,
            (Some((number, inode)), _)
                if inode.entry.is_some() && inode.validated_at > requested_at =>
            {
                number
            }
            (_, Ok(entry)) => inodes.insert_entry(&path, entry, requested_at),
            (_, Err(Errno::ENOENT)) => {
                inodes.forget_path(&path);
                return Err(Errno::ENOENT);
            }
            (_, Err(errno)) => return Err(errno),
        };
        let inode = inodes.count_lookup(number)?;
        inode.is_listed |= is_listed;
        self.build_attributes(number, inode)
    }

    /// Answers from the table if the inode at `path` has uncommitted changes.
    fn reuse_dirty_inode(&self, path: &RemotePath) -> Option<Result<FileAttr>> {
        let mut inodes = self.lock_inodes();
        let (number, inode) = inodes.find_inode(path)?;
        inode.get_dirty_draft()?;
        Some(inodes.count_lookup(number).and_then(|inode| self.build_attributes(number, inode)))
    }

    /// Like [`Self::fetch_entry`], but the kernel's repeat of a failed lookup fails at once.
    async fn fetch_entry_once(
        &self,
        path: &RemotePath,
        options: OpenOptions,
        thread_id: u32,
    ) -> Result<(Entry, Option<File>)> {
        let key = (thread_id, path.clone());
        {
            let (mut failures, now) = (self.failed_lookups.lock(), BootTime::now());
            failures.retain(|_, failed_at| now - *failed_at < FAILURE_LIFETIME);
            if failures.remove(&key).is_some() {
                return Err(Errno::EIO);
            }
        }
        let is_cached = self.lock_inodes().find_inode(path).is_some();
        let result = self.fetch_entry(path, options).await;
        if is_cached && matches!(result, Err(Errno::EIO)) {
            self.failed_lookups.lock().insert(key, BootTime::now());
        }
        result
    }

    async fn fetch_entry(
        &self,
        path: &RemotePath,
        options: OpenOptions,
    ) -> Result<(Entry, Option<File>)> {
        let query = self.client.stat_or_open(path);
        self.client.prefetch_during(path, options, query).await.map_err(translate_error)
    }

    /// Returns whether the inode's attributes can change only through a request of the kernel.
    pub(crate) fn has_stable_attributes(&self, inode_number: u64) -> bool {
        let is_stable = |inode: &mut Inode| {
            !inode.is_directory() && inode.draft.strong_count() == 0 && inode.writer_count == 0
        };
        self.lock_inodes().get_inode(inode_number).is_ok_and(is_stable)
    }

    pub(crate) fn forget_inode(&self, inode_number: u64, lookup_count: u64) {
        self.lock_inodes().forget_lookups(inode_number, lookup_count);
    }

    /// The attributes of a file describe its own version, and a `stat` by path starts with a
    /// lookup. Those of a directory change with its children, so the index is asked.
    pub(crate) async fn get_attributes(&self, inode_number: u64) -> Result<FileAttr> {
        if inode_number == ROOT_INODE {
            return Ok(self.build_root_attributes());
        }
        let requested_at = BootTime::now();
        let path = {
            let mut inodes = self.lock_inodes();
            let inode = inodes.get_inode(inode_number)?;
            if inode.is_removed || !inode.is_directory() {
                return self.build_attributes(inode_number, inode);
            }
            inode.path.clone()
        };
        let result = self.fetch_entry(&path, OpenOptions::default()).await;
        let mut inodes = self.lock_inodes();
        let inode = inodes.get_inode(inode_number)?;
        match result {
            _ if inode.validated_at > requested_at => {}
            Ok((entry, _)) if inode.get_version() == Some(entry.version) => {
                (inode.entry, inode.validated_at) = (Some(entry), requested_at);
            }
            // The kernel resolves the path again after this error.
            Ok(_) | Err(Errno::ENOENT | Errno::ENOTDIR) => return Err(Errno::ESTALE),
            Err(errno) => return Err(errno),
        }
        self.build_attributes(inode_number, inode)
    }

    pub(crate) fn read_link(&self, inode_number: u64) -> Result<Vec<u8>> {
        match &self.lock_inodes().get_inode(inode_number)?.entry {
            Some(Entry { kind: EntryKind::Symlink { target }, .. }) => {
                Ok(target.clone().into_bytes())
            }
            _ => Err(Errno::EINVAL),
        }
    }

    /// Gives the kernel a reference to `entry`, which this mount has just created at `path`.
    pub(super) fn publish_entry(&self, path: &RemotePath, entry: Entry) -> Result<FileAttr> {
        let mut inodes = self.lock_inodes();
        let number = inodes.insert_entry(path, entry, BootTime::now());
        self.build_attributes(number, inodes.count_lookup(number)?)
    }

    pub(super) fn build_attributes(&self, number: u64, inode: &Inode) -> Result<FileAttr> {
        let (kind, size, mode, modified, changed) = match (inode.get_dirty_draft(), &inode.entry) {
            (Some(draft), _) => {
                let status = draft.get_status();
                (
                    FileType::RegularFile,
                    status.length,
                    status.mode,
                    status.modified,
                    status.modified,
                )
            }
            (None, Some(entry)) => {
                (get_file_type(entry), entry.size, entry.mode, entry.modified, entry.created)
            }
            // The first commit failed.
            (None, None) => return Err(Errno::ESTALE),
        };
        Ok(FileAttr {
            ino: INodeNo(number),
            size,
            blocks: size.div_ceil(512),
            atime: modified.into(),
            mtime: modified.into(),
            ctime: changed.into(),
            crtime: changed.into(),
            kind,
            perm: (mode & 0o7777) as u16,
            nlink: u32::from(!inode.is_removed),
            blksize: if size < LARGE_FILE_BYTES {
                PREFERRED_IO_BYTES
            } else {
                2 * PREFERRED_IO_BYTES
            },
            ..self.build_root_attributes()
        })
    }

    fn build_root_attributes(&self) -> FileAttr {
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
            uid: self.owner.0,
            gid: self.owner.1,
            rdev: 0,
            blksize: PREFERRED_IO_BYTES,
            flags: 0,
        }
    }
}
