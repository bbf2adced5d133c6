//! The bytes of a draft, and their upload.
//!
//! Every write stays in the spool until its commit is acknowledged. While the writes to a new file
//! advance without a long gap, they are also uploaded at once. The commit then sends the tail, and
//! the bytes that were changed behind the upload. The commit of an edit sends the changes, and
//! reuses the rest of the base.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use heronfs_client::{
    BackingFile, Client, Condition, Entry, Error, ErrorKind, File, Name, OpenOptions, RemotePath,
    Result, Splice, StoredContent, Upload, VersionId, WriteOptions,
};
use heronfs_proto::index::{IndexError, Query};
use heronfs_proto::{BLOCK_BYTES, BootTime};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};
use tokio::task::block_in_place;

use crate::inode_state::{build_placeholder, can_replace};
use crate::queue::description::{ContentLayout, DraftDescription};
use crate::spool::{CHECKED_BLOCK_BYTES, Spool, SpoolFile};
use crate::spool_directory::{DraftRecord, SpoolDirectory};

/// The size of the pieces in which a commit reads the draft.
const PIECE_BYTES: u64 = 1 << 20;
/// The upload continues across a gap of this size. HDF5 leaves such gaps for its metadata.
const MAX_STREAMED_GAP_BYTES: u64 = 64 << 10;
/// A recovery file is completed from a base of at most this size.
const MAX_RECOVERED_BASE_BYTES: u64 = 64 << 20;
/// The time for each piece of that base. The cluster may be the reason for the failure.
const RECOVERY_READ_TIMEOUT: Duration = Duration::from_secs(2);

/// This many uploads can keep an incomplete chunk in memory. The others read whole chunks from the spool.
static BUFFER_PERMITS: Semaphore = Semaphore::const_new(8);

/// An upload is repeated only if the index answers within this time.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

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
    /// The spool, from which `upload` reads what it cannot send at once.
    backing_file: BackingFile,
    /// The bytes that `upload` has. Without `buffer_permit`, they are whole chunks.
    length: u64,
    /// The end of the writes that have advanced without a long gap.
    written_length: u64,
    buffer_permit: Option<SemaphorePermit<'static>>,
    /// The parts that were written or truncated after their upload.
    changed_ranges: RangeSet<u64>,
}

/// A copy of the ranges of a spool and of their checksums. It is locked during each change of the spool.
#[derive(Default)]
struct SpoolIndex {
    ranges: RangeSet<u64>,
    checksums: BTreeMap<u64, u32>,
}

impl SpoolIndex {
    /// Precedes a change of `range` in the spool of `record`.
    fn prepare_change(&self, record: &DraftRecord, range: &Range<u64>) {
        // After an error, the recovery file lists the changed blocks as damaged.
        if self.ranges.overlaps(range)
            && let Err(error) = record.advance_checksum_epoch()
        {
            tracing::warn!(%error, "cannot mark the checksums of a checkpoint as outdated");
        }
    }

    /// Follows a change of `range` in `spool`.
    fn copy_checksums(&mut self, spool: &Spool, range: &Range<u64>) {
        let start = range.start - range.start % CHECKED_BLOCK_BYTES;
        self.checksums.extend(spool.get_checksums().range(start..range.end));
    }
}

/// What a checkpoint needs of a draft's content, whose lock an upload can hold for long.
pub(crate) struct SharedLayout {
    pub record: Arc<DraftRecord>,
    file: OnceLock<Arc<SpoolFile>>,
    index: Mutex<SpoolIndex>,
    /// The version and the length of [`Base`].
    base: Mutex<(VersionId, u64)>,
    /// The last checkpoint has the changes before this time.
    pub checkpointed_at: Mutex<BootTime>,
}

impl SharedLayout {
    /// Returns once the spool's file has the bytes of each layout that was returned earlier. This blocks.
    pub(crate) fn flush_write(&self) -> io::Result<()> {
        self.file.get().map_or(Ok(()), |file| file.flush_write().map(drop))
    }

    /// Like [`Self::flush_write`], and those bytes then outlast a power cut.
    pub(crate) fn sync_writes(&self) -> io::Result<()> {
        self.flush_write()?;
        self.file.get().map_or(Ok(()), |file| file.sync_data())
    }

    /// Returns whether the disk may lack bytes of the spool that no later sync can save.
    pub(crate) fn has_failed_sync(&self) -> bool {
        self.file.get().is_some_and(|file| file.has_failed_sync())
    }

    /// Returns the layout of the first `length` bytes, without checksums.
    pub(crate) fn get_layout(&self, length: u64) -> ContentLayout {
        self.build_layout(&self.index.lock(), length)
    }

    fn build_layout(&self, index: &SpoolIndex, length: u64) -> ContentLayout {
        let (mut ranges, (base_version, base_length)) = (index.ranges.clone(), *self.base.lock());
        ranges.remove(length..u64::MAX);
        let (ranges, base_length) = (ranges.into_iter().collect(), base_length.min(length));
        ContentLayout { ranges, base_version, base_length, checksums: None }
    }

    /// Writes the next checkpoint, unless the draft has no bytes, and returns whether it has. The spool
    /// does not change meanwhile. The result of `describe` gets the layout and the checksums. This blocks.
    pub(crate) fn write_checkpoint(
        &self,
        describe: impl FnOnce() -> DraftDescription,
    ) -> io::Result<bool> {
        let (index, mut description) = (self.index.lock(), describe());
        let length = description.length;
        description.layout = self.build_layout(&index, length);
        if description.layout.ranges.is_empty() {
            return Ok(false);
        }
        let mut checksums = index.checksums.clone();
        // The spool has a write before the draft has its length.
        if index.ranges.overlaps(&(length..u64::MAX)) {
            checksums.split_off(&(length - length % CHECKED_BLOCK_BYTES));
        }
        description.extension.checkpoint_checksums =
            Some((self.record.start_checkpoint(), checksums));
        self.flush_write()?;
        self.record.write_checkpoint(&description.encode()).map(|()| true)
    }
}

pub(crate) struct DraftContent {
    client: Client,
    volume: Name,
    /// The file's own version, or the source of a copy.
    base: Base,
    spool: Spool,
    prefix: Option<StreamedPrefix>,
    pub shared: Arc<SharedLayout>,
    /// Since its truncation, the inode has moved to this version, which the draft must not replace.
    pub hidden_version: Option<VersionId>,
}

impl DraftContent {
    pub(crate) fn new(
        client: Client,
        volume: Name,
        spool_directory: Arc<SpoolDirectory>,
        entry: Entry,
    ) -> Self {
        Self::from_parts(client, volume, Spool::new(spool_directory), entry)
    }

    fn from_parts(client: Client, volume: Name, spool: Spool, entry: Entry) -> Self {
        let shared = Arc::new(SharedLayout {
            record: spool.record.clone(),
            file: OnceLock::new(),
            index: Mutex::default(),
            base: (entry.version, entry.size).into(),
            checkpointed_at: BootTime::ZERO.into(),
        });
        let base = Base { length: entry.size, entry, file: OnceCell::new() };
        Self { client, volume, base, spool, prefix: None, shared, hidden_version: None }
    }

    /// Returns the content that has `description`. Its upload needs [`Self::load_base_entry`].
    pub(crate) fn from_spool(client: Client, spool: Spool, description: &DraftDescription) -> Self {
        let ContentLayout { base_version: version, base_length: size, .. } = description.layout;
        let entry = Entry { version, size, ..build_placeholder(0, description.described_at) };
        Self::from_parts(client, description.target.volume.clone(), spool, entry)
    }

    /// Fetches the entry of the base, if that supplies any byte.
    pub(crate) async fn load_base_entry(&mut self) -> Result<()> {
        if self.spool.list_gaps(0..self.base.length).is_empty() {
            self.base.length = 0;
        } else {
            self.base.entry = self.open_base().await?.entry().clone();
        }
        Ok(())
    }

    pub(crate) fn get_record(&self) -> &Arc<DraftRecord> {
        &self.spool.record
    }

    /// Returns the layout of the `length` bytes of a draft that no longer changes.
    pub(crate) fn get_final_layout(&self, length: u64) -> ContentLayout {
        let checksums = Some(self.spool.get_checksums().clone());
        ContentLayout { checksums, ..self.shared.get_layout(length) }
    }

    fn share_base(&self) {
        *self.shared.base.lock() = (self.base.entry.version, self.base.length);
    }

    /// If the base is `version`, continues from `successor`, which starts with the same bytes.
    pub(crate) fn replace_base(&mut self, version: VersionId, successor: &Entry) {
        if self.base.entry.version == version {
            if self.get_spooled_bytes() > 0 && !can_replace(&self.base.entry, successor) {
                self.hidden_version = Some(successor.version);
            }
            (self.base.entry, self.base.file) = (successor.clone(), OnceCell::new());
            self.share_base();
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
        self.share_base();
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
    fn has_streamed_chunks(&self) -> bool {
        self.get_streamed_length() >= self.get_chunk_bytes()
    }

    /// Returns `range`, which is within the draft's length.
    pub(crate) async fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        self.read_range_with(range, None).await
    }

    /// Takes the bytes of the base from `current` if that extends it, because the base may be discarded.
    pub(crate) async fn read_range_with(
        &self,
        range: Range<u64>,
        current: Option<&File>,
    ) -> Result<Bytes> {
        let successor = current.filter(|file| {
            file.entry().version > self.base.entry.version && file.entry().extends(&self.base.entry)
        });
        let mut buffer = vec![0; (range.end - range.start) as usize];
        for gap in self.spool.read_at(range.start, &mut buffer).map_err(describe_read_error)? {
            let end = gap.end.min(self.base.length);
            if gap.start < end {
                let indexes = (gap.start - range.start) as usize..(end - range.start) as usize;
                let file = match successor {
                    Some(file) => file,
                    None => self.open_base().await?,
                };
                read_retained(file, gap.start, &mut buffer[indexes]).await?;
            }
        }
        Ok(buffer.into())
    }

    async fn open_base(&self) -> Result<&File> {
        let open = || open_version(&self.client, &self.volume, self.base.entry.version);
        self.base.file.get_or_try_init(open).await
    }

    fn record_change(&mut self, range: Range<u64>) {
        if let Some(prefix) = self.prefix.as_mut().filter(|prefix| range.start < prefix.length) {
            prefix.changed_ranges.insert(range.start..range.end.min(prefix.length));
            prefix.backing_file.discard_range(range);
        }
    }

    /// Stores `data`, which is not empty, in the spool.
    pub(crate) fn write_at(&mut self, offset: u64, data: &Bytes) -> io::Result<()> {
        let range = offset..offset + data.len() as u64;
        self.record_change(range.clone());
        let mut index = self.shared.index.lock();
        index.prepare_change(&self.shared.record, &range);
        self.spool.write_at(offset, data)?;
        self.shared.file.get_or_init(|| self.spool.get_file().expect("the write has created it"));
        index.copy_checksums(&self.spool, &range);
        index.ranges.insert(range);
        Ok(())
    }

    /// Follows the unlink of the file, whose bytes nobody expects after a crash.
    pub(crate) fn remove_names(&mut self) {
        if let Err(error) = self.spool.remove_names() {
            tracing::warn!(%error, "cannot remove the spool files of an unlinked file");
        }
    }

    pub(crate) fn set_may_exceed_limit(&mut self, may_exceed_limit: bool) {
        self.spool.may_exceed_limit = may_exceed_limit;
    }

    /// Returns whether some bytes are only in memory, because the disk was full.
    pub(crate) fn has_overflow(&self) -> bool {
        self.spool.get_file().is_some_and(|file| file.has_overflow())
    }

    /// Follows [`Self::write_at`], and uploads `data` if it continues the streamed prefix. An outage
    /// is no error, because the commit can send the file from the spool.
    pub(crate) async fn stream_write(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        let start = self.prefix.as_ref().map_or(0, |prefix| prefix.written_length);
        if self.base.length > 0 || !(start..=start + MAX_STREAMED_GAP_BYTES).contains(&offset) {
            return Ok(());
        }
        let Some(file) = self.spool.get_file() else { return Ok(()) };
        let mut prefix = self.prefix.take().unwrap_or_else(|| {
            let backing_file = BackingFile::new(file);
            let upload =
                self.client.start_upload(&self.volume, 0).with_backing_file(backing_file.clone());
            let (length, written_length, buffer_permit, changed_ranges) = Default::default();
            StreamedPrefix {
                upload,
                backing_file,
                length,
                written_length,
                buffer_permit,
                changed_ranges,
            }
        });
        prefix.written_length = offset + data.len() as u64;
        prefix.buffer_permit = prefix.buffer_permit.or_else(|| BUFFER_PERMITS.try_acquire().ok());
        let end = match prefix.buffer_permit {
            Some(_) => prefix.written_length,
            None => prefix.written_length - prefix.written_length % self.get_chunk_bytes(),
        };
        prefix.backing_file.set_length(end);
        while prefix.length < end {
            let spooled_piece;
            let piece = if prefix.length < offset {
                let piece_end = offset.min(end).min(prefix.length + PIECE_BYTES);
                spooled_piece = self.read_range(prefix.length..piece_end).await?;
                &spooled_piece
            } else {
                &data[..(end - offset) as usize]
            };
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
        self.record_change(length..u64::MAX);
        let (removed_range, mut index) = (length..u64::MAX, self.shared.index.lock());
        index.prepare_change(&self.shared.record, &removed_range);
        self.spool.truncate(length)?;
        index.checksums.split_off(&(length - length % CHECKED_BLOCK_BYTES));
        index.copy_checksums(&self.spool, &removed_range);
        index.ranges.remove(removed_range);
        drop(index);
        self.prefix.take_if(|_| length == 0);
        if let Some(prefix) = &mut self.prefix {
            prefix.written_length = prefix.written_length.min(length).max(prefix.length);
        }
        self.base.length = self.base.length.min(length);
        self.hidden_version.take_if(|_| length == 0);
        self.share_base();
        Ok(())
    }

    /// Uploads the first `length` bytes, and passes them to `commit`. It does so a second time if the
    /// first upload has expired, or if its streamed or shared chunks have lost their holders meanwhile.
    pub(crate) async fn upload_and_commit<Commit: Future<Output = Result<Entry>>>(
        &mut self,
        length: u64,
        commit: impl Fn(StoredContent) -> Commit,
    ) -> Result<Entry> {
        let mut unconfirmed_since = None;
        loop {
            let has_streamed_chunks = self.has_streamed_chunks();
            let result = match self.store_content(length).await {
                Ok(stored) => commit(stored).await,
                Err(error) => Err(error),
            };
            let is_retriable = match &result {
                Err(Error::UploadExpired(_)) => true,
                Err(Error::SpliceUnconfirmed(_)) => {
                    let now = BootTime::now();
                    now - *unconfirmed_since.get_or_insert(now) < self.client.timeout()
                }
                Err(Error::Unavailable(_)) if has_streamed_chunks => {
                    let client = self.client.with_timeout(PROBE_TIMEOUT);
                    client.query(&self.volume, Query::GetSequence).await.is_ok()
                }
                _ => false,
            };
            if !is_retriable {
                if matches!(&result, Err(error) if error.kind() == ErrorKind::Unavailable) {
                    self.check_base().await?;
                }
                return result;
            }
        }
    }

    /// Fails if the index has discarded a version that supplies bytes. Its reads are unavailable for
    /// ever, which is no outage.
    async fn check_base(&self) -> Result<()> {
        if self.spool.list_gaps(0..self.base.length).iter().all(Range::is_empty) {
            return Ok(());
        }
        let client = self.client.with_timeout(PROBE_TIMEOUT);
        match open_version(&client, &self.volume, self.base.entry.version).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }

    /// Commits the bytes that follow the base behind the current version of `path`.
    pub(crate) async fn append_to_file(
        &self,
        client: &Client,
        path: &RemotePath,
        options: WriteOptions,
    ) -> Result<Entry> {
        let read_range = |range: Range<u64>| {
            let mut buffer = vec![0; (range.end - range.start) as usize];
            let result = self.spool.read_at(self.base.length + range.start, &mut buffer);
            std::future::ready(result.map(|_| buffer.into()).map_err(describe_read_error))
        };
        client.append_with_options(path, self.get_spooled_bytes(), read_range, options).await
    }

    /// Commits this truncation of `known`, which only appends have followed, as the bytes that other
    /// clients have appended to `known` and then its own. Any other change of `path` is a conflict.
    pub(crate) async fn append_behind_appends(
        &self,
        client: &Client,
        path: &RemotePath,
        known: &Entry,
        options: WriteOptions,
    ) -> Result<Entry> {
        let deadline = BootTime::now() + client.timeout();
        loop {
            let file = client.open(path, OpenOptions::default()).await?;
            let (path, current) = (file.node_path(), file.entry());
            if known.size == 0 {
                return self.append_to_file(client, &path, options).await;
            }
            if !current.extends(known) || BootTime::now() > deadline {
                return Err(Error::Stale { path: path.to_string(), version: known.version });
            }
            let (mut upload, length) =
                (client.start_upload(&self.volume, 0), self.get_spooled_bytes());
            let mut appended = file.allow_retained().read_range(known.size..current.size);
            while let Some(piece) = appended.next().await? {
                upload.write(&piece).await?;
            }
            for piece in split_range(0..length) {
                upload.write(&self.read_range(piece).await?).await?;
            }
            let mut stored = upload.finish().await?;
            stored.is_whole_file = false;
            let condition = Condition::Version(current.version);
            let options = WriteOptions { condition, ..options.clone() };
            match client.commit(&path, stored, options).await {
                Err(Error::Index(IndexError::VersionMismatch { .. })) => {}
                result => return result,
            }
        }
    }

    /// Uploads what the peers lack of the first `length` bytes. A second call starts a new upload.
    async fn store_content(&mut self, length: u64) -> Result<StoredContent> {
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

    /// Moves the content, which has `description`, to a recovery file, and logs `reason`. The writes are
    /// saved first. The unchanged bytes follow if they take at most half of the free space.
    pub(crate) async fn save_for_recovery(
        &self,
        description: &DraftDescription,
        reason: &str,
    ) -> io::Result<()> {
        let saved = block_in_place(|| self.spool.save_for_recovery(description, reason))?;
        let Some((path, is_intact)) = saved else {
            tracing::error!(path = description.display_path, error = %reason, "cannot commit a file");
            return Ok(());
        };
        let (directory, gaps) = (&self.spool.directory, self.spool.list_gaps(0..self.base.length));
        let gap_bytes = gaps.iter().map(|gap| gap.end - gap.start).sum::<u64>();
        // Until the spool is dropped, its bytes are charged twice.
        let free_bytes = directory.measure_free_bytes(self.get_spooled_bytes());
        if is_intact
            && !gaps.is_empty()
            && self.base.length <= MAX_RECOVERED_BASE_BYTES
            && gap_bytes <= free_bytes / 2
            && let Ok(file) = std::fs::File::options().write(true).open(&path)
        {
            let is_filled = self.copy_base(&gaps, &file).await.is_some();
            block_in_place(|| directory.recovery.finish_filling(&path, &file, &gaps, is_filled));
        }
        Ok(())
    }

    async fn copy_base(&self, ranges: &[Range<u64>], destination: &std::fs::File) -> Option<()> {
        for piece in ranges.iter().cloned().flat_map(split_range) {
            let read = tokio::time::timeout(RECOVERY_READ_TIMEOUT, self.read_range(piece.clone()));
            destination.write_all_at(&read.await.ok()?.ok()?, piece.start).ok()?;
        }
        Some(())
    }
}
