//! The bytes of a draft, and their upload.
//!
//! Every write stays in the spool until its commit is acknowledged. While the writes to a new file
//! advance without a long gap, they are also uploaded at once. The commit then sends the tail, and
//! the bytes that were changed behind the upload. The commit of an edit sends the changes, and
//! reuses the rest of the base.

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use heronfs_client::{
    Client, Entry, Error, ErrorKind, File, Name, OpenOptions, RemotePath, Result, Splice,
    StoredContent, Upload, VersionId,
};
use heronfs_proto::BLOCK_BYTES;
use rangemap::RangeSet;
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;

use crate::spool::{Spool, SpoolDirectory};

/// The size of the pieces in which a commit reads the draft.
const PIECE_BYTES: u64 = 1 << 20;
/// The upload continues across a gap of this size. HDF5 leaves such gaps for its metadata.
const MAX_STREAMED_GAP_BYTES: u64 = 64 << 10;
/// A recovery file is completed from a base of at most this size.
const MAX_RECOVERED_BASE_BYTES: u64 = 64 << 20;
/// The time for each piece of that base. The cluster may be the reason for the failure.
const RECOVERY_READ_TIMEOUT: Duration = Duration::from_secs(2);

/// Opens `version`, which may be current or retained.
pub(crate) async fn open_version(
    client: &Client,
    volume: &Name,
    version: VersionId,
) -> Result<File> {
    let options = OpenOptions { version: Some(version), ..OpenOptions::default() };
    client.open(&RemotePath::from_volume(volume.clone()), options).await
}

/// Fills `destination` from `offset` of `file`, whose version may be current or retained.
async fn read_retained(file: &File, offset: u64, mut destination: &mut [u8]) -> Result<()> {
    match file.read_pieces_at(offset, destination.len()).await {
        Err(Error::Stale { .. }) => {}
        pieces => {
            pieces?.iter().for_each(|piece| destination.put_slice(piece));
            return Ok(());
        }
    }
    let mut stream = file.allow_retained().read_range(offset..offset + destination.len() as u64);
    while let Some(piece) = stream.next().await? {
        destination.put_slice(&piece);
    }
    Ok(())
}

fn split_range(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let end = range.end;
    range.step_by(PIECE_BYTES as usize).map(move |start| start..end.min(start + PIECE_BYTES))
}

fn describe_read_error(cause: io::Error) -> Error {
    Error::from_io("cannot read the spool", cause)
}

/// The committed version that supplies the bytes that were not written.
struct Base {
    entry: Entry,
    /// The length of the prefix that no truncation has removed.
    length: u64,
    file: OnceCell<File>,
}

/// The upload of the start of a file that has no bytes from a base.
struct StreamedPrefix {
    upload: Upload,
    length: u64,
    /// The parts that were written or truncated after their upload.
    changed_ranges: RangeSet<u64>,
}

pub(crate) struct DraftContent {
    client: Client,
    volume: Name,
    /// The file's own version, or the source of a copy.
    base: Base,
    spool: Spool,
    prefix: Option<StreamedPrefix>,
}

impl DraftContent {
    pub(crate) fn new(
        client: Client,
        volume: Name,
        spool_directory: Arc<SpoolDirectory>,
        entry: Entry,
    ) -> Self {
        let base = Base { length: entry.size, entry, file: OnceCell::new() };
        Self { client, volume, base, spool: Spool::new(spool_directory), prefix: None }
    }

    /// If the base is `version`, continues from `successor`, which starts with the same bytes.
    pub(crate) fn replace_base(&mut self, version: VersionId, successor: &Entry) {
        if self.base.entry.version == version {
            (self.base.entry, self.base.file) = (successor.clone(), OnceCell::new());
        }
    }

    /// Reads the base through `file` from now on, if that is its version.
    pub(crate) fn offer_base_file(&mut self, file: File) {
        if self.base.entry.version == file.entry().version {
            self.base.file = file.into();
        }
    }

    /// Takes `range`, which starts at the end of the content, from `source`, and returns whether it
    /// could. `source` must be the base of every earlier byte, and is not worth sharing below a chunk.
    pub(crate) fn extend_base(&mut self, source: &File, range: Range<u64>) -> bool {
        let entry = source.entry();
        if source.path().volume != self.volume || entry.size < self.get_chunk_bytes() {
            return false;
        }
        if range.start == 0 {
            self.base = Base { entry: entry.clone(), length: 0, file: source.clone().into() };
        }
        let is_continued =
            (self.base.entry.version, self.base.length) == (entry.version, range.start);
        if is_continued {
            self.base.length = range.end;
        }
        is_continued
    }

    fn get_chunk_bytes(&self) -> u64 {
        self.client.parameters().chunk_size.bytes()
    }

    fn get_streamed_length(&self) -> u64 {
        self.prefix.as_ref().map_or(0, |prefix| prefix.length)
    }

    pub(crate) fn get_spooled_bytes(&self) -> u64 {
        self.spool.get_stored_bytes()
    }

    /// Returns whether the content starts with all the bytes of `entry`, unchanged.
    pub(crate) fn starts_with(&self, entry: &Entry) -> bool {
        let is_base = (self.base.entry.version, self.base.length) == (entry.version, entry.size);
        entry.size == 0
            || (is_base && self.spool.list_gaps(0..entry.size).first() == Some(&(0..entry.size)))
    }

    /// Returns whether the next [`Self::store_content`] may rely on chunks that were sent earlier.
    pub(crate) fn has_streamed_chunks(&self) -> bool {
        self.get_streamed_length() >= self.get_chunk_bytes()
    }

    /// Returns `range`, which is within the draft's length.
    pub(crate) async fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        let mut buffer = vec![0; (range.end - range.start) as usize];
        for gap in self.spool.read_at(range.start, &mut buffer).map_err(describe_read_error)? {
            let end = gap.end.min(self.base.length);
            if gap.start < end {
                let indexes = (gap.start - range.start) as usize..(end - range.start) as usize;
                read_retained(self.open_base().await?, gap.start, &mut buffer[indexes]).await?;
            }
        }
        Ok(buffer.into())
    }

    /// Returns a function that reads ranges of the bytes that follow the base, numbered from 0.
    pub(crate) fn build_append_reader(&self) -> impl Fn(Range<u64>) -> Result<Bytes> + Sync {
        let (spool, base_length) = (&self.spool, self.base.length);
        move |range| {
            let mut buffer = vec![0; (range.end - range.start) as usize];
            spool.read_at(base_length + range.start, &mut buffer).map_err(describe_read_error)?;
            Ok(buffer.into())
        }
    }

    async fn open_base(&self) -> Result<&File> {
        let open = || open_version(&self.client, &self.volume, self.base.entry.version);
        self.base.file.get_or_try_init(open).await
    }

    fn record_change(&mut self, range: Range<u64>) {
        if let Some(prefix) = self.prefix.as_mut().filter(|prefix| range.start < prefix.length) {
            prefix.changed_ranges.insert(range.start..range.end.min(prefix.length));
        }
    }

    /// Stores `data`, which is not empty, in the spool.
    pub(crate) fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.record_change(offset..offset + data.len() as u64);
        self.spool.write_at(offset, data)
    }

    /// Follows [`Self::write_at`], and uploads `data` if it continues the streamed prefix. An outage
    /// is no error, because the commit can send the file from the spool.
    pub(crate) async fn stream_write(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        let start = self.get_streamed_length();
        if self.base.length > 0 || !(start..=start + MAX_STREAMED_GAP_BYTES).contains(&offset) {
            return Ok(());
        }
        let gap = self.read_range(start..offset).await?;
        let mut prefix = self.prefix.take().unwrap_or_else(|| StreamedPrefix {
            upload: self.client.start_upload(&self.volume, 0),
            length: 0,
            changed_ranges: RangeSet::new(),
        });
        for piece in [&gap, data] {
            match prefix.upload.write(piece).await {
                Ok(()) => prefix.length += piece.len() as u64,
                Err(error) if error.kind() == ErrorKind::Unavailable => {
                    tracing::warn!(%error, "the upload of an open file is left to its commit");
                    return Ok(());
                }
                Err(error) => return Err(error),
            }
        }
        self.prefix = Some(prefix);
        Ok(())
    }

    /// Discards every byte at or after `length`.
    pub(crate) fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.spool.truncate(length)?;
        self.prefix.take_if(|_| length == 0);
        self.record_change(length..u64::MAX);
        self.base.length = self.base.length.min(length);
        Ok(())
    }

    /// Uploads what the peers lack of the first `length` bytes. A second call starts a new upload.
    pub(crate) async fn store_content(&mut self, length: u64) -> Result<StoredContent> {
        let splice = self.prepare_splice(length).await;
        let remainder = self.get_streamed_length()..length;
        let ranges = match &splice {
            Some(splice) => &splice.upload_ranges[..],
            None => std::slice::from_ref(&remainder),
        };
        let expected_bytes = ranges.iter().map(|range| range.end - range.start).sum();
        let mut upload = match self.prefix.take() {
            Some(prefix) => prefix.upload,
            None => self.client.start_upload(&self.volume, expected_bytes),
        };
        self.upload_ranges(&mut upload, ranges).await?;
        let mut stored = upload.finish().await?;
        if let Some(splice) = splice {
            stored.set_splice(splice);
        }
        Ok(stored)
    }

    /// Appends `ranges` to `upload`. All their bytes from the base come from one stream, so that
    /// scattered edits do not cost a round trip each.
    async fn upload_ranges(&self, upload: &mut Upload, ranges: &[Range<u64>]) -> Result<()> {
        let base_ranges = Vec::from_iter(ranges.iter().map(|range| self.list_base_ranges(range)));
        let mut base_stream = None;
        if base_ranges.iter().any(|ranges| !ranges.is_empty()) {
            base_stream =
                Some(self.open_base().await?.allow_retained().read_ranges(base_ranges.concat()));
        }
        let mut buffer = Vec::new();
        for (range, mut base_ranges) in ranges.iter().zip(base_ranges.iter().map(Vec::as_slice)) {
            let mut offset = range.start;
            while offset < range.end {
                buffer.clear();
                let base_start = base_ranges.first().map_or(range.end, |range| range.start);
                match base_stream.as_mut().filter(|_| base_start <= offset) {
                    Some(stream) => {
                        buffer.put(stream.next().await?.expect("the range is in the base"))
                    }
                    None => buffer.resize(PIECE_BYTES.min(base_start - offset) as usize, 0),
                }
                self.spool.read_at(offset, &mut buffer).map_err(describe_read_error)?;
                upload.write(&buffer).await?;
                offset += buffer.len() as u64;
                if base_ranges.first().is_some_and(|range| range.end == offset) {
                    base_ranges = &base_ranges[1..];
                }
            }
        }
        Ok(())
    }

    /// Returns the parts of `range` to fetch from the base. They include the written ranges that are
    /// shorter than a block, so that no block is requested twice.
    fn list_base_ranges(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        let end = range.end.min(self.base.length);
        let mut gaps = self.spool.list_gaps(range.start.min(end)..end);
        gaps.dedup_by(|gap, previous| {
            let is_merged = gap.start - previous.end < BLOCK_BYTES as u64;
            if is_merged {
                previous.end = gap.end;
            }
            is_merged
        });
        gaps
    }

    /// Also discards a streamed prefix that the commit does not continue.
    async fn prepare_splice(&mut self, length: u64) -> Option<Splice> {
        // Of a prefix below one chunk nothing has been sent, so it costs nothing to start again.
        let is_unsent = !self.has_streamed_chunks();
        self.prefix.take_if(|prefix| {
            (is_unsent && !prefix.changed_ranges.is_empty()) || prefix.upload.has_failed()
        });
        match &self.prefix {
            Some(prefix) if !prefix.changed_ranges.is_empty() => {
                let streamed_range = 0..length.min(prefix.length);
                let unchanged_ranges = Vec::from_iter(prefix.changed_ranges.gaps(&streamed_range));
                let splice = Splice::from_upload(prefix.length, &unchanged_ranges, length);
                self.prefix.take_if(|_| splice.is_none());
                splice
            }
            None if self.base.length > 0 => {
                let unchanged_ranges = self.spool.list_gaps(0..self.base.length);
                self.client.prepare_splice(&self.base.entry, &unchanged_ranges, length).await
            }
            _ => None,
        }
    }

    /// Moves the content, of `length` bytes, to a recovery file that is named after `name`. The
    /// writes are saved first. The unchanged bytes follow if they take at most half of the free space.
    pub(crate) async fn save_for_recovery(
        mut self,
        name: String,
        length: u64,
    ) -> io::Result<PathBuf> {
        let (directory, gaps) =
            (self.spool.directory.clone(), self.spool.list_gaps(0..self.base.length));
        let spool = std::mem::replace(&mut self.spool, Spool::new(directory.clone()));
        let is_complete = gaps.is_empty();
        let save_spool = move || spool.save_for_recovery(&name, length, is_complete);
        let (path, is_intact) = spawn_blocking(save_spool).await??;
        let gap_bytes = gaps.iter().map(|gap| gap.end - gap.start).sum::<u64>();
        if is_intact
            && !is_complete
            && self.base.length <= MAX_RECOVERED_BASE_BYTES
            && gap_bytes <= directory.measure_free_bytes() / 2
            && let Ok(file) = std::fs::File::options().write(true).open(&path)
        {
            let (is_filled, path) = (self.copy_base(&gaps, &file).await.is_some(), path.clone());
            spawn_blocking(move || {
                directory.recovery.finish_filling(&path, &file, &gaps, is_filled)
            })
            .await?;
        }
        Ok(path)
    }

    async fn copy_base(&self, ranges: &[Range<u64>], destination: &std::fs::File) -> Option<()> {
        for piece in ranges.iter().cloned().flat_map(split_range) {
            let read = tokio::time::timeout(RECOVERY_READ_TIMEOUT, self.read_range(piece.clone()));
            destination.write_all_at(&read.await.ok()?.ok()?, piece.start).ok()?;
        }
        Some(())
    }
}
