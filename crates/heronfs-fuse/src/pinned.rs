//! A file that is open for reading, pinned to one version.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use fuser::{INodeNo, Notifier};
use heronfs_client::{Client, Error, File, Name, OpenOptions, RemotePath, VersionId};
use tokio::time::{sleep, timeout};

use crate::errno::{Result, translate_error};

/// How often the lease of a mapped file is checked, and how long one check may take.
const LEASE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Opens `version`, whatever its path now is. Fails with `ESTALE` unless it is current.
pub(crate) async fn open_version(
    client: &Client,
    volume: &Name,
    version: VersionId,
) -> Result<File> {
    open_range(client, volume, version, 0..u64::MAX).await
}

/// Like [`open_version`], for a read of `range`. A short range is fetched during the open.
pub(crate) async fn open_range(
    client: &Client,
    volume: &Name,
    version: VersionId,
    range: Range<u64>,
) -> Result<File> {
    let options = OpenOptions { version: Some(version), range };
    let root = RemotePath::from_volume(volume.clone());
    let opening = client.open(&root, options.clone());
    let file = client.prefetch_during(&root, options, opening).await.map_err(translate_error)?;
    file.check_current().await.map_err(translate_error)?;
    Ok(file)
}

/// Reads `length` bytes at `offset` of `file`, whose version may be current or retained.
pub(crate) async fn read_retained(
    file: &File,
    offset: u64,
    length: usize,
) -> Result<Vec<Bytes>, Error> {
    match file.read_pieces_at(offset, length).await {
        Err(Error::Stale { .. }) => {}
        result => return result,
    }
    let mut stream = file.read_range(offset..offset + length as u64);
    let mut pieces = Vec::new();
    while let Some(piece) = stream.next().await? {
        pieces.push(piece);
    }
    Ok(pieces)
}

pub(crate) struct PinnedFile {
    file: File,
    /// The [`crate::inodes::Inode::modification_count`] at the open.
    pub modification_count: u64,
    /// Whether the kernel may hold pages of the file, which a task then watches.
    has_cached_pages: AtomicBool,
}

impl PinnedFile {
    pub(crate) fn new(file: File, modification_count: u64) -> Self {
        Self { file, modification_count, has_cached_pages: AtomicBool::new(false) }
    }

    pub(crate) fn get_file(&self) -> &File {
        &self.file
    }

    /// Serves a `read` system call, which needs the version to be current.
    pub(crate) async fn read_current(&self, offset: u64, length: usize) -> Result<Vec<Bytes>> {
        self.file.read_pieces_at(offset, length).await.map_err(translate_error)
    }

    /// Serves a page fault. A mapping is one long read, so a retained version suffices.
    pub(crate) async fn read_pages(
        self: &Arc<Self>,
        offset: u64,
        length: usize,
        notifier: &Notifier,
        inode_number: u64,
    ) -> Result<Vec<Bytes>> {
        let data = read_retained(&self.file, offset, length).await.map_err(translate_error)?;
        if !self.has_cached_pages.swap(true, Ordering::AcqRel) {
            tokio::spawn(invalidate_at_lease_end(
                Arc::downgrade(self),
                notifier.clone(),
                inode_number,
            ));
        }
        Ok(data)
    }

    async fn has_lease(&self) -> bool {
        match self.file.check_current().await {
            Err(Error::Stale { .. }) => read_retained(&self.file, 0, 1).await.is_ok(),
            result => result.is_ok(),
        }
    }
}

/// Drops the kernel's pages of the inode once `file` has no lease, so the next access faults.
async fn invalidate_at_lease_end(file: Weak<PinnedFile>, notifier: Notifier, inode_number: u64) {
    loop {
        sleep(LEASE_CHECK_INTERVAL).await;
        // A mapping keeps its file open, and the next open drops the pages.
        let Some(file) = file.upgrade() else { return };
        if timeout(LEASE_CHECK_INTERVAL, file.has_lease()).await != Ok(true) {
            file.has_cached_pages.store(false, Ordering::Release);
            // This blocks while a page is being read.
            tokio::task::spawn_blocking(move || {
                if let Err(error) = notifier.inval_inode(INodeNo(inode_number), 0, 0) {
                    tracing::debug!(inode_number, %error, "cannot invalidate the page cache");
                }
            });
            return;
        }
    }
}
