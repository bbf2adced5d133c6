//! The next version of a file: its base version overlaid with the writes since.
//!
//! Every write goes to the spool. While the writes are sequential from offset 0 they are also
//! uploaded at once, so the commit has only the tail left to send. A write into the uploaded part
//! discards that upload, and the commit then sends the whole file. A sequential file that outgrows
//! the spool continues without it. The commit of an edit reuses the unchanged bytes of the base.

use std::sync::Arc;

use fuser::Errno;
use heronfs_client::{
    Attributes, Client, Condition, Entry, File, Name, Splice, StoredContent, Upload, WriteOptions,
};
use heronfs_proto::MAX_CHUNKS_PER_BLOB;
use heronfs_proto::index::UnixTime;
use parking_lot::Mutex;

use crate::errno::{Result, translate_error};
use crate::pinned::open_version;
use crate::spool::{Spool, SpoolDirectory};

/// The size of the pieces in which a commit reads the draft.
const COMMIT_PIECE_BYTES: usize = 1 << 20;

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
    content: tokio::sync::Mutex<Content>,
}

/// The committed version that supplies the bytes that were not written.
struct Base {
    entry: Entry,
    /// The length of the prefix that no truncation has removed.
    length: u64,
    file: Option<File>,
}

struct Content {
    client: Client,
    volume: Name,
    condition: Condition,
    base: Option<Base>,
    spool: Spool,
    upload: Option<Upload>,
    /// The length of the prefix that `upload` has received.
    uploaded_length: u64,
    /// That prefix is not in the spool, so it can be neither read nor changed before a commit.
    is_spool_dropped: bool,
    /// After a failed write or commit, the draft is never committed.
    failure: Option<Errno>,
}

/// Exclusive access to a draft that has not failed.
pub(crate) struct DraftGuard<'a> {
    status: &'a Mutex<DraftStatus>,
    content: tokio::sync::MutexGuard<'a, Content>,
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
        let content = Content {
            client,
            volume,
            condition,
            base,
            spool: Spool::new(spool_directory),
            upload: None,
            uploaded_length: 0,
            is_spool_dropped: false,
            failure: None,
        };
        Arc::new(Self { status: Mutex::new(status), content: content.into() })
    }

    pub(crate) fn get_status(&self) -> DraftStatus {
        *self.status.lock()
    }

    /// Returns whether the draft has failed. One that is in use has not.
    pub(crate) fn has_failed(&self) -> bool {
        self.content.try_lock().is_ok_and(|content| content.failure.is_some())
    }

    pub(crate) async fn lock_content(&self) -> Result<DraftGuard<'_>> {
        let content = self.content.lock().await;
        content.failure.map_or(Ok(DraftGuard { status: &self.status, content }), Err)
    }
}

fn describe_origin(origin: Origin<'_>) -> (DraftStatus, Option<Base>, Condition) {
    match origin {
        Origin::Empty { mode, condition } => (
            DraftStatus { length: 0, mode, modified: UnixTime::now(), is_dirty: true },
            None,
            condition,
        ),
        Origin::Version(entry @ &Entry { version, size: length, mode, modified, .. }) => (
            DraftStatus { length, mode, modified, is_dirty: false },
            Some(Base { entry: entry.clone(), length, file: None }),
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
            self.content.open_base().await?;
        }
        self.content.read_at(offset, length as usize).await
    }

    pub(crate) async fn write_at(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        let end = offset.saturating_add(data.len() as u64);
        self.check_length(end)?;
        if !data.is_empty() {
            let result = self.content.write_at(offset, data).await;
            result.inspect_err(|&errno| self.fail(errno))?;
            self.record_change(self.get_status().length.max(end));
        }
        Ok(())
    }

    pub(crate) fn set_length(&mut self, length: u64) -> Result<()> {
        self.check_length(length)?;
        if length != self.get_status().length {
            self.content.truncate(length).inspect_err(|&errno| self.fail(errno))?;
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
        let content = &mut *self.content;
        let splice = content.prepare_splice(length).await;
        let remainder = content.uploaded_length..length;
        let ranges = match &splice {
            Some(splice) => &splice.upload_ranges[..],
            None => std::slice::from_ref(&remainder),
        };
        let expected_bytes = ranges.iter().map(|range| range.end - range.start).sum();
        let start_upload = || content.client.start_upload(&content.volume, expected_bytes);
        let mut upload = content.upload.take().unwrap_or_else(start_upload);
        for range in ranges {
            for offset in range.clone().step_by(COMMIT_PIECE_BYTES) {
                let piece_length = (range.end - offset).min(COMMIT_PIECE_BYTES as u64) as usize;
                let piece = content.read_at(offset, piece_length).await?;
                upload.write(&piece).await.map_err(translate_error)?;
            }
        }
        let attributes = Attributes { mode: Some(mode), modified: Some(modified), metadata: None };
        let options =
            WriteOptions { condition: content.condition, create_parents: false, attributes };
        let mut stored = upload.finish().await.map_err(translate_error)?;
        if let Some(splice) = splice {
            stored.set_splice(splice);
        }
        Ok((stored, options))
    }

    /// Continues from `entry`, the version that this draft has just become.
    pub(crate) fn rebase(&mut self, entry: &Entry) {
        let content = &mut *self.content;
        (*self.status.lock(), content.base, content.condition) =
            describe_origin(Origin::Version(entry));
        content.discard_writes();
    }

    /// Discards the writes. Every later operation fails with `errno`.
    pub(crate) fn fail(&mut self, errno: Errno) {
        self.status.lock().is_dirty = false;
        self.content.failure = Some(errno);
        self.content.discard_writes();
    }

    fn check_length(&self, length: u64) -> Result<()> {
        let chunk_size = self.content.client.parameters().chunk_size;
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

impl Content {
    /// Returns the base, if it is current, and the length of its remaining prefix.
    async fn open_base(&mut self) -> Result<Option<(&File, u64)>> {
        let Some(base) = &mut self.base else { return Ok(None) };
        let file = match base.file.take() {
            Some(file) => file,
            None => open_version(&self.client, &self.volume, base.entry.version).await?,
        };
        let file = base.file.insert(file);
        file.check_current().await.map_err(translate_error)?;
        Ok(Some((file, base.length)))
    }

    async fn prepare_splice(&self, length: u64) -> Option<Splice> {
        let base = self.base.as_ref()?;
        let unchanged_ranges = self.spool.list_gaps(0..base.length);
        self.client.prepare_splice(&base.entry, &unchanged_ranges, length).await
    }

    fn get_base_length(&self) -> u64 {
        self.base.as_ref().map_or(0, |base| base.length)
    }

    async fn read_at(&mut self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let mut buffer = vec![0; length];
        if length == 0 {
            return Ok(buffer);
        }
        self.require_spooled(offset)?;
        for gap in self.spool.read_at(offset, &mut buffer)? {
            if gap.start < self.get_base_length()
                && let Some((file, base_length)) = self.open_base().await?
            {
                let gap_length = (gap.end.min(base_length) - gap.start) as usize;
                let data = file.read_at(gap.start, gap_length).await.map_err(translate_error)?;
                buffer[(gap.start - offset) as usize..][..gap_length].copy_from_slice(&data);
            }
        }
        Ok(buffer)
    }

    async fn write_at(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        self.rewind_upload(offset)?;
        let is_sequential = offset == self.uploaded_length && self.get_base_length() == 0;
        if !(is_sequential && self.is_spool_dropped) {
            match self.spool.write_at(offset, data) {
                Ok(()) => {}
                Err(_)
                    if is_sequential && self.spool.is_contiguous_to(offset + data.len() as u64) =>
                {
                    self.spool.clear();
                    self.is_spool_dropped = true;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot spool a write; see --spool-limit and --cache-dir");
                    return Err(error.into());
                }
            }
        }
        if is_sequential {
            let start_upload = || self.client.start_upload(&self.volume, 0);
            self.upload
                .get_or_insert_with(start_upload)
                .write(data)
                .await
                .map_err(translate_error)?;
            self.uploaded_length += data.len() as u64;
        }
        Ok(())
    }

    fn truncate(&mut self, length: u64) -> Result<()> {
        if length == 0 {
            self.discard_writes();
        }
        self.rewind_upload(length)?;
        if let Some(base) = &mut self.base {
            base.length = base.length.min(length);
        }
        Ok(self.spool.truncate(length)?)
    }

    /// Prepares for a change at `offset`: an upload that has passed it is discarded.
    fn rewind_upload(&mut self, offset: u64) -> Result<()> {
        self.require_spooled(offset)?;
        if offset < self.uploaded_length {
            (self.upload, self.uploaded_length) = (None, 0);
        }
        Ok(())
    }

    fn require_spooled(&self, offset: u64) -> Result<()> {
        if self.is_spool_dropped && offset < self.uploaded_length {
            tracing::warn!(
                offset,
                "a file that outgrew --spool-limit allows only sequential writes"
            );
            return Err(Errno::ENOSPC);
        }
        Ok(())
    }

    fn discard_writes(&mut self) {
        self.spool.clear();
        (self.upload, self.uploaded_length, self.is_spool_dropped) = (None, 0, false);
    }
}
