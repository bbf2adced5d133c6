//! The bytes of a draft, and their upload.
//!
//! Every write goes to the spool. While the writes to a new file advance without a long gap, they
//! are also uploaded at once. The commit then sends the tail, and the bytes that were changed
//! behind the upload. The commit of an edit sends the changes, and reuses the rest of the base.
//! When the spool is full, the bytes that the upload already has are dropped from it.

use std::ops::Range;
use std::sync::Arc;

use bytes::BufMut;
use fuser::Errno;
use heronfs_client::{Client, Entry, ErrorKind, File, Name, Splice, StoredContent, Upload};
use heronfs_proto::ChunkSize;
use rangemap::RangeSet;

use crate::errno::{Result, translate_error};
use crate::pinned::{open_version, read_retained};
use crate::spool::{Spool, SpoolDirectory};

/// The size of the pieces in which a commit reads the draft.
const COMMIT_PIECE_BYTES: usize = 1 << 20;
/// The upload continues across a gap of this size. HDF5 leaves such gaps for its metadata.
const MAX_STREAMED_GAP_BYTES: u64 = 64 << 10;

/// The committed version that supplies the bytes that were not written.
struct Base {
    entry: Entry,
    /// The length of the prefix that no truncation has removed.
    length: u64,
    file: Option<File>,
    /// It is the source of a copy, which need only be retained, and not the file's own version.
    is_copy_source: bool,
}

/// The upload of the start of a file that has no bytes from a base.
struct StreamedPrefix {
    upload: Upload,
    length: u64,
    /// The parts that were written or truncated after their upload.
    changed_ranges: RangeSet<u64>,
    /// The other parts are not in the spool, so they cannot be read before a commit.
    is_unspooled: bool,
}

impl StreamedPrefix {
    fn record_change(&mut self, range: Range<u64>) {
        if range.start < self.length {
            self.changed_ranges.insert(range.start..range.end.min(self.length));
        }
    }

    fn list_unchanged_ranges(&self, range: Range<u64>) -> Vec<Range<u64>> {
        let end = range.end.min(self.length);
        self.changed_ranges.gaps(&(range.start.min(end)..end)).collect()
    }
}

pub(crate) struct DraftContent {
    client: Client,
    volume: Name,
    base: Option<Base>,
    spool: Spool,
    prefix: Option<StreamedPrefix>,
}

impl DraftContent {
    pub(crate) fn new(
        client: Client,
        volume: Name,
        spool_directory: Arc<SpoolDirectory>,
        base: Option<&Entry>,
    ) -> Self {
        let spool = Spool::new(spool_directory);
        let mut content = Self { client, volume, base: None, spool, prefix: None };
        content.reset(base);
        content
    }

    /// Discards the writes, and continues from `base`.
    pub(crate) fn reset(&mut self, base: Option<&Entry>) {
        self.base = base.map(|entry| Base {
            entry: entry.clone(),
            length: entry.size,
            file: None,
            is_copy_source: false,
        });
        self.prefix = None;
        self.spool.clear();
    }

    /// Takes `range`, which starts at the end of the content, from `source`. That must be the base
    /// of every byte before it, and is not worth sharing below one chunk.
    pub(crate) fn extend_base(&mut self, source: &File, range: Range<u64>) -> Result<()> {
        let entry = source.entry();
        if source.path().volume != self.volume || entry.size < self.get_chunk_size().bytes() {
            return Err(Errno::EOPNOTSUPP);
        }
        if range.start == 0 {
            self.base = Some(Base {
                entry: entry.clone(),
                length: 0,
                file: Some(source.clone()),
                is_copy_source: true,
            });
        }
        let is_continued =
            |base: &&mut Base| (base.entry.version, base.length) == (entry.version, range.start);
        self.base.as_mut().filter(is_continued).ok_or(Errno::EOPNOTSUPP)?.length = range.end;
        Ok(())
    }

    pub(crate) fn get_chunk_size(&self) -> ChunkSize {
        self.client.parameters().chunk_size
    }

    /// Returns the base and the length of its remaining prefix. The file's own must be current.
    pub(crate) async fn open_base(&mut self) -> Result<Option<(&File, u64)>> {
        let Some(base) = &mut self.base else { return Ok(None) };
        let file = match base.file.take() {
            Some(file) => file,
            None => open_version(&self.client, &self.volume, base.entry.version).await?,
        };
        let file = base.file.insert(file);
        if !base.is_copy_source {
            file.check_current().await.map_err(translate_error)?;
        }
        Ok(Some((file, base.length)))
    }

    fn get_base_length(&self) -> u64 {
        self.base.as_ref().map_or(0, |base| base.length)
    }

    fn get_streamed_length(&self) -> u64 {
        self.prefix.as_ref().map_or(0, |prefix| prefix.length)
    }

    fn is_prefix_unspooled(&self) -> bool {
        self.prefix.as_ref().is_some_and(|prefix| prefix.is_unspooled)
    }

    pub(crate) async fn read_at(&mut self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let mut buffer = vec![0; length];
        if length == 0 {
            return Ok(buffer);
        }
        self.require_spooled(offset..offset + length as u64)?;
        for gap in self.spool.read_at(offset, &mut buffer)? {
            if gap.start < self.get_base_length()
                && let Some((file, base_length)) = self.open_base().await?
            {
                let gap_length = (gap.end.min(base_length) - gap.start) as usize;
                let pieces = read_retained(file, gap.start, gap_length).await;
                // The lease may have been renewed during the read.
                self.open_base().await?;
                let mut destination = &mut buffer[(gap.start - offset) as usize..][..gap_length];
                pieces
                    .map_err(translate_error)?
                    .iter()
                    .for_each(|piece| destination.put_slice(piece));
            }
        }
        Ok(buffer)
    }

    fn require_spooled(&self, range: Range<u64>) -> Result<()> {
        if let Some(prefix) = self.prefix.as_ref().filter(|prefix| prefix.is_unspooled)
            && !prefix.list_unchanged_ranges(range.clone()).is_empty()
        {
            tracing::warn!(?range, "cannot read back a file that outgrew --spool-limit");
            return Err(Errno::ENOSPC);
        }
        Ok(())
    }

    pub(crate) async fn write_at(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        if let Some(prefix) = &mut self.prefix {
            prefix.record_change(offset..offset + data.len() as u64);
        }
        let is_streamed = self.stream_write(offset, data).await?;
        if is_streamed && self.is_prefix_unspooled() {
            return Ok(());
        }
        let mut result = self.spool.write_at(offset, data);
        if let (Err(_), Some(prefix)) = (&result, &mut self.prefix) {
            prefix.is_unspooled = true;
            result = self.spool.remove_ranges(&prefix.list_unchanged_ranges(0..u64::MAX));
            if !is_streamed {
                result = result.and_then(|()| self.spool.write_at(offset, data));
            }
        }
        Ok(result.inspect_err(|error| {
            tracing::warn!(%error, "cannot spool a write; see --spool-limit and --cache-dir");
        })?)
    }

    /// Uploads `data` if it continues the streamed prefix, and returns whether it did. After an
    /// outage, the commit sends the file from the spool.
    async fn stream_write(&mut self, offset: u64, data: &[u8]) -> Result<bool> {
        let start = self.get_streamed_length();
        if self.get_base_length() > 0 || !(start..=start + MAX_STREAMED_GAP_BYTES).contains(&offset)
        {
            return Ok(false);
        }
        let gap = self.read_at(start, (offset - start) as usize).await?;
        let prefix = self.prefix.get_or_insert_with(|| StreamedPrefix {
            upload: self.client.start_upload(&self.volume, 0),
            length: 0,
            changed_ranges: RangeSet::new(),
            is_unspooled: false,
        });
        for piece in [&gap, data] {
            match prefix.upload.write(piece).await {
                Ok(()) => prefix.length += piece.len() as u64,
                Err(error) if error.kind() == ErrorKind::Unavailable && !prefix.is_unspooled => {
                    tracing::warn!(%error, "the upload of an open file is left to its commit");
                    self.prefix = None;
                    return Ok(false);
                }
                Err(error) => return Err(translate_error(error)),
            }
        }
        Ok(true)
    }

    pub(crate) fn truncate(&mut self, length: u64) -> Result<()> {
        self.prefix.take_if(|_| length == 0);
        if let Some(prefix) = &mut self.prefix {
            prefix.record_change(length..u64::MAX);
        }
        if let Some(base) = &mut self.base {
            base.length = base.length.min(length);
        }
        Ok(self.spool.truncate(length)?)
    }

    /// Uploads what the peers lack of the first `length` bytes. Call [`Self::reset`] next.
    pub(crate) async fn store(&mut self, length: u64) -> Result<StoredContent> {
        let splice = self.prepare_splice(length).await?;
        let remainder = self.get_streamed_length()..length;
        let ranges = match &splice {
            Some(splice) => &splice.upload_ranges[..],
            None => std::slice::from_ref(&remainder),
        };
        ranges.iter().try_for_each(|range| self.require_spooled(range.clone()))?;
        let expected_bytes = ranges.iter().map(|range| range.end - range.start).sum();
        let mut upload = match self.prefix.take() {
            Some(prefix) => prefix.upload,
            None => self.client.start_upload(&self.volume, expected_bytes),
        };
        for range in ranges {
            for offset in range.clone().step_by(COMMIT_PIECE_BYTES) {
                let piece_length = (range.end - offset).min(COMMIT_PIECE_BYTES as u64) as usize;
                let piece = self.read_at(offset, piece_length).await?;
                upload.write(&piece).await.map_err(translate_error)?;
            }
        }
        let mut stored = upload.finish().await.map_err(translate_error)?;
        if let Some(splice) = splice {
            stored.set_splice(splice);
        }
        Ok(stored)
    }

    /// Also discards a streamed prefix that the commit does not continue.
    async fn prepare_splice(&mut self, length: u64) -> Result<Option<Splice>> {
        let chunk_bytes = self.get_chunk_size().bytes();
        // Of a prefix below one chunk nothing has been sent, so it costs nothing to start again.
        self.prefix.take_if(|prefix| {
            let is_outdated = !prefix.changed_ranges.is_empty() && prefix.length < chunk_bytes;
            !prefix.is_unspooled && (is_outdated || prefix.upload.has_failed())
        });
        Ok(match (&self.prefix, &self.base) {
            (Some(prefix), _) if !prefix.changed_ranges.is_empty() => {
                let unchanged_ranges = prefix.list_unchanged_ranges(0..length);
                let splice = Splice::from_upload(prefix.length, &unchanged_ranges, length);
                if splice.is_none() {
                    self.require_spooled(0..length)?;
                    self.prefix = None;
                }
                splice
            }
            (None, Some(base)) => {
                let unchanged_ranges = self.spool.list_gaps(0..base.length);
                self.client.prepare_splice(&base.entry, &unchanged_ranges, length).await
            }
            _ => None,
        })
    }
}
