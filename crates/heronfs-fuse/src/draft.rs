//! The next version of a file: its base version overlaid with the writes since.

use std::sync::Arc;

use fuser::Errno;
use heronfs_client::{
    Attributes, Client, Condition, Entry, File, Name, StoredContent, WriteOptions,
};
use heronfs_proto::MAX_CHUNKS_PER_BLOB;
use heronfs_proto::index::UnixTime;
use parking_lot::Mutex;

use crate::draft_content::DraftContent;
use crate::errno::Result;
use crate::spool::SpoolDirectory;

/// What `stat` reports of a draft. It is readable while a commit holds the content.
#[derive(Clone, Copy, Debug)]
pub(crate) struct DraftStatus {
    pub length: u64,
    pub mode: u32,
    pub modified: UnixTime,
    /// The draft differs from its base, and has not failed.
    pub is_dirty: bool,
}

pub(crate) struct Draft {
    status: Mutex<DraftStatus>,
    state: tokio::sync::Mutex<DraftState>,
}

struct DraftState {
    content: DraftContent,
    condition: Condition,
    /// After a failed write or commit, the draft is never committed.
    failure: Option<Errno>,
}

/// Exclusive access to a draft that has not failed.
pub(crate) struct DraftGuard<'a> {
    status: &'a Mutex<DraftStatus>,
    state: tokio::sync::MutexGuard<'a, DraftState>,
}

/// What a new draft starts from.
pub(crate) enum Origin<'a> {
    /// An empty file, which is committed if `condition` holds.
    Empty { mode: u32, condition: Condition },
    /// A version, which must still be current at the commit.
    Version(&'a Entry),
}

impl Draft {
    pub(crate) fn new(
        client: Client,
        volume: Name,
        spool_directory: Arc<SpoolDirectory>,
        origin: Origin<'_>,
    ) -> Arc<Self> {
        let (status, base, condition) = describe_origin(origin);
        let content = DraftContent::new(client, volume, spool_directory, base);
        let state = DraftState { content, condition, failure: None };
        Arc::new(Self { status: Mutex::new(status), state: state.into() })
    }

    pub(crate) fn get_status(&self) -> DraftStatus {
        *self.status.lock()
    }

    /// Returns whether the draft has failed. One that is in use has not.
    pub(crate) fn has_failed(&self) -> bool {
        self.state.try_lock().is_ok_and(|state| state.failure.is_some())
    }

    pub(crate) async fn lock_content(&self) -> Result<DraftGuard<'_>> {
        let state = self.state.lock().await;
        state.failure.map_or(Ok(DraftGuard { status: &self.status, state }), Err)
    }
}

fn describe_origin(origin: Origin<'_>) -> (DraftStatus, Option<&Entry>, Condition) {
    match origin {
        Origin::Empty { mode, condition } => (
            DraftStatus { length: 0, mode, modified: UnixTime::now(), is_dirty: true },
            None,
            condition,
        ),
        Origin::Version(entry @ &Entry { version, size: length, mode, modified, .. }) => (
            DraftStatus { length, mode, modified, is_dirty: false },
            Some(entry),
            Condition::Version(version),
        ),
    }
}

impl DraftGuard<'_> {
    pub(crate) fn get_status(&self) -> DraftStatus {
        *self.status.lock()
    }

    /// Returns up to `length` bytes at `offset`.
    pub(crate) async fn read_at(&mut self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let length = self.get_status().length.saturating_sub(offset).min(length as u64);
        if length == 0 && !self.get_status().is_dirty {
            // Without this, a replaced file would report the end of its old version.
            self.state.content.open_base().await?;
        }
        self.state.content.read_at(offset, length as usize).await
    }

    pub(crate) async fn write_at(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        let end = offset.saturating_add(data.len() as u64);
        self.check_length(end)?;
        if !data.is_empty() {
            let result = self.state.content.write_at(offset, data).await;
            result.inspect_err(|&errno| self.fail(errno))?;
            self.record_change(self.get_status().length.max(end));
        }
        Ok(())
    }

    /// Appends up to `length` bytes from `offset` of `source` by reference, and returns their number.
    /// Fails with `EOPNOTSUPP` unless the draft is `offset` bytes long and can share them.
    pub(crate) fn append_from(&mut self, source: &File, offset: u64, length: u64) -> Result<u64> {
        let end = offset.saturating_add(length).min(source.entry().size);
        if offset != self.get_status().length || offset >= end {
            return Err(Errno::EOPNOTSUPP);
        }
        self.state.content.extend_base(source, offset..end)?;
        self.record_change(end);
        Ok(end - offset)
    }

    pub(crate) fn set_length(&mut self, length: u64) -> Result<()> {
        self.check_length(length)?;
        if length != self.get_status().length {
            self.state.content.truncate(length).inspect_err(|&errno| self.fail(errno))?;
            self.record_change(length);
        }
        Ok(())
    }

    pub(crate) fn set_attributes(&mut self, attributes: &Attributes) {
        let mut status = self.status.lock();
        status.mode = attributes.mode.unwrap_or(status.mode);
        status.modified = attributes.modified.unwrap_or(status.modified);
    }

    /// Uploads whatever is not uploaded yet. The caller commits the result with the returned
    /// options, and then calls [`Self::rebase`] or [`Self::fail`].
    pub(crate) async fn store_content(&mut self) -> Result<(StoredContent, WriteOptions)> {
        let DraftStatus { length, mode, modified, .. } = self.get_status();
        let attributes = Attributes { mode: Some(mode), modified: Some(modified), metadata: None };
        let options =
            WriteOptions { condition: self.state.condition, create_parents: false, attributes };
        Ok((self.state.content.store(length).await?, options))
    }

    /// Continues from `entry`, the version that this draft has just become.
    pub(crate) fn rebase(&mut self, entry: &Entry) {
        (*self.status.lock(), _, self.state.condition) = describe_origin(Origin::Version(entry));
        self.state.content.reset(Some(entry));
    }

    /// Discards the writes. Every later operation fails with `errno`.
    pub(crate) fn fail(&mut self, errno: Errno) {
        self.status.lock().is_dirty = false;
        self.state.failure = Some(errno);
        self.state.content.reset(None);
    }

    fn check_length(&self, length: u64) -> Result<()> {
        let chunk_size = self.state.content.get_chunk_size();
        if length > chunk_size.get_chunk_offset(MAX_CHUNKS_PER_BLOB) {
            Err(Errno::EFBIG)
        } else {
            Ok(())
        }
    }

    fn record_change(&mut self, length: u64) {
        let mut status = self.status.lock();
        *status = DraftStatus { length, modified: UnixTime::now(), is_dirty: true, ..*status };
    }
}
