//! A pinned version of a file: its lease, its chunk hashes, and reads at an offset.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use heronfs_proto::hash_tree::{hash_block, merge_hashes};
use heronfs_proto::index::{
    BlobExtent, BlobKey, ChunkHashes, Consistency, Entry, EntryKind, IndexRequest, Layout, Opened,
    Query, Reply, VersionId, VersionStatus,
};
use heronfs_proto::path::{Name, RemotePath, VolumePath};
use heronfs_proto::{BLOCK_BYTES, BlobId, BootTime, CHUNKS_PER_SEGMENT, Capability, Hash};
use parking_lot::Mutex;

use super::ReadStream;
use super::node::VersionHold;
use super::read_ahead::ReadAhead;
use super::run_stream::RunRead;
use crate::encryption::{decrypt_block, encrypt_block};
use crate::error::expect_reply;
use crate::{Client, Error, LEASE_DURATION, Lease, Result};

/// Hashes beyond those of the open are fetched in pages of this length, which have 8 KiB.
const HASH_PAGE_LENGTH: u32 = 4 * CHUNKS_PER_SEGMENT;
/// A file keeps this many pages of chunk hashes beyond those that it was opened with.
const MAX_FETCHED_HASH_PAGES: usize = 2048;
/// A renewal replaces a capability of this age. Until then it costs the voter no signature.
const CAPABILITY_REFRESH_AGE: Duration = Duration::from_secs(60);
/// A renewal waits for a batch only if the lease lasts this much longer.
const MIN_BATCHED_LEASE_REMAINDER: Duration = Duration::from_secs(3);

/// One version of a file. Clones share the lease and the read-ahead.
#[derive(Clone)]
pub struct File {
    version: Arc<PinnedVersion>,
    pub(super) read_ahead: Arc<Mutex<ReadAhead>>,
    hold: Option<Arc<VersionHold>>,
    /// Whether streams may start while the version is only retained.
    reads_retained: bool,
    /// Whether reads at an offset may too.
    reads_retained_at_offsets: bool,
}

pub(super) struct PinnedVersion {
    pub client: Client,
    pub path: RemotePath,
    pub entry: Entry,
    pub layout: Layout,
    state: Mutex<VersionState>,
    /// Held during a renewal, so that concurrent reads send one.
    renewal: Arc<tokio::sync::Mutex<()>>,
}

struct VersionState {
    lease: Lease,
    /// The end of the last lease in which the version was current.
    current_until: BootTime,
    capability: Capability,
    capability_requested_at: BootTime,
    /// The error of the latest renewal, if the index denied it.
    denial: Option<Error>,
    /// By blob and first chunk index.
    hash_pages: BTreeMap<(BlobId, u32), Vec<Hash>>,
    fetched_page_count: usize,
    /// The ID and the key of each blob of the entry, or of its replacement since the open.
    blobs: Vec<(BlobId, Option<BlobKey>)>,
}

impl File {
    pub(super) fn new(
        client: Client,
        path: RemotePath,
        opened: Opened,
        requested_at: BootTime,
    ) -> Self {
        let Opened { entry, status, chunk_hashes, capability, blob_keys } = opened;
        let mut blob_keys = blob_keys.into_iter();
        let add_key = |blob: &BlobExtent| {
            (blob.blob_id, blob.is_encrypted.then(|| blob_keys.next()).flatten())
        };
        let pages = chunk_hashes.into_iter();
        let state = VersionState {
            lease: Lease::new(requested_at, status),
            current_until: requested_at + LEASE_DURATION,
            capability,
            capability_requested_at: requested_at,
            denial: None,
            hash_pages: pages
                .map(|page| ((page.blob_id, page.first_chunk_index), page.hashes))
                .collect(),
            fetched_page_count: 0,
            blobs: entry.blobs.iter().map(add_key).collect(),
        };
        let layout = Layout::from_entry(&entry);
        let (state, renewal) = (Mutex::new(state), Arc::default());
        let version = PinnedVersion { client, path, entry, layout, state, renewal };
        Self {
            version: Arc::new(version),
            read_ahead: Arc::default(),
            hold: None,
            reads_retained: false,
            reads_retained_at_offsets: false,
        }
    }

    /// Opens the stored bytes of the plaintext `blob` for an administrator, who needs no capability. The
    /// lease is on the root directory, which is always current.
    pub(crate) fn from_blob(client: Client, volume: &Name, blob: BlobExtent) -> Self {
        let file = Entry::new(VersionId::ROOT_DIRECTORY, EntryKind::File, Default::default());
        let opened = Opened {
            entry: Entry { size: blob.length, blobs: vec![blob], ..file },
            status: VersionStatus::Current,
            chunk_hashes: Vec::new(),
            capability: Capability::default(),
            blob_keys: Vec::new(),
        };
        let path = RemotePath { volume: volume.clone(), path: VolumePath::ROOT };
        Self::new(client, path, opened, BootTime::now())
    }

    pub(super) fn with_hold(&self, hold: VersionHold) -> Self {
        Self { hold: Some(Arc::new(hold)), ..self.clone() }
    }

    /// Returns a clone whose streams read this version for as long as the index retains it, like
    /// those of a file that was opened by its version.
    pub fn allow_retained(&self) -> Self {
        Self { reads_retained: true, ..self.clone() }
    }

    /// Like [`Self::allow_retained`], also for [`Self::read_at`] and [`Self::check_current`].
    pub fn allow_retained_at_offsets(&self) -> Self {
        Self { reads_retained_at_offsets: true, ..self.allow_retained() }
    }

    /// Returns the path at which the file was opened.
    pub fn path(&self) -> &RemotePath {
        &self.version.path
    }

    /// Returns the version's attributes.
    pub fn entry(&self) -> &Entry {
        &self.version.entry
    }

    /// Returns when the present lease ends.
    pub fn lease_expiry(&self) -> BootTime {
        self.version.state.lock().lease.expiry()
    }

    /// Replaces the lease by one from `time`, at which a linearizable read found this version current.
    pub fn backdate_lease(&self, time: BootTime) {
        let mut state = self.version.state.lock();
        state.lease = Lease::new(time, VersionStatus::Current);
        state.current_until = state.lease.expiry();
    }

    /// Returns a clone that has a read-ahead of its own.
    pub fn duplicate(&self) -> Self {
        Self { read_ahead: Arc::default(), ..self.clone() }
    }

    /// Returns whether a read of `range` would continue a sequential run of this file's read-ahead.
    pub fn continues_run(&self, range: &Range<u64>) -> bool {
        self.read_ahead.lock().continues_run(&(range.start..range.end.min(self.entry().size)))
    }

    /// Reads `range`, shortened to the end of the file, as one read: it finishes even if the
    /// version is replaced meanwhile, as long as the index retains it. If the file was opened by
    /// its path, a read that starts after the lease of a replaced version fails with [`Error::Stale`].
    pub fn read_range(&self, range: Range<u64>) -> ReadStream {
        self.read_ranges([range])
    }

    /// Like [`Self::read_range`], for several `ranges` in turn, which are fetched concurrently. No
    /// piece of the stream spans two of them.
    pub fn read_ranges(&self, ranges: impl IntoIterator<Item = Range<u64>>) -> ReadStream {
        let needs_current = !self.reads_retained && self.hold.is_none();
        ReadStream::new(self.version.clone(), ranges, needs_current.then(BootTime::now))
    }

    /// Reads `length` bytes at `offset`, or fewer at the end of the file, and reads ahead if the
    /// calls are sequential or strided. It fails with [`Error::Stale`] unless the version is current.
    pub async fn read_at(&self, offset: u64, length: usize) -> Result<Bytes> {
        let mut pieces = self.read_pieces_at(offset, length).await?;
        Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    /// Like [`Self::read_at`], but returns the bytes in pieces of at most 64 KiB, without a copy.
    pub async fn read_pieces_at(&self, offset: u64, length: usize) -> Result<Vec<Bytes>> {
        self.read_pieces(offset..offset.saturating_add(length as u64), false).await
    }

    /// Like [`Self::read_pieces_at`], for the kernel, whose page cache reads ahead itself.
    pub async fn read_missing_pieces(&self, range: Range<u64>) -> Result<Vec<Bytes>> {
        self.read_pieces(range, true).await
    }

    async fn read_pieces(&self, range: Range<u64>, has_page_cache: bool) -> Result<Vec<Bytes>> {
        self.check_current().await?;
        let range = range.start..range.end.min(self.entry().size);
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let read_all = async {
            if let Some(bytes) = self.read_prefetched_range(&range).await {
                let offsets = (0..bytes.len()).step_by(BLOCK_BYTES);
                return Ok(offsets
                    .map(|it| bytes.slice(it..bytes.len().min(it + BLOCK_BYTES)))
                    .collect());
            }
            let run_read =
                self.read_ahead.lock().record_read(&self.version, range.clone(), has_page_cache);
            let pieces = run_read.as_ref().and_then(RunRead::get_pieces);
            if let Some(pieces) = pieces.or_else(|| self.version.get_cached_pieces(range.clone())) {
                return Ok(pieces);
            }
            if let Some(run_read) = run_read {
                let started_at = BootTime::now();
                match run_read.wait_for_pieces().await {
                    Ok(Some(pieces)) => return Ok(pieces),
                    Err(error)
                        if BootTime::now() - started_at > self.version.client.timeout() / 2 =>
                    {
                        return Err(error);
                    }
                    // The stream has spent most of its timeout before this read, or none.
                    _ => {}
                }
            }
            let (mut stream, mut pieces) = (self.read_range(range), Vec::new());
            while let Some(piece) = stream.next().await? {
                pieces.push(piece);
            }
            Ok(pieces)
        };
        let result = read_all.await;
        self.check_current().await?;
        result
    }

    /// Fails with [`Error::Stale`] unless a live lease says that the version is current. It renews
    /// the lease if necessary, and otherwise returns at once.
    pub async fn check_current(&self) -> Result<()> {
        match self.version.get_status().await? {
            VersionStatus::Current => Ok(()),
            VersionStatus::Retained if self.hold.is_some() || self.reads_retained_at_offsets => {
                Ok(())
            }
            _ => Err(self.version.describe_staleness()),
        }
    }

    /// Returns the hash that the index has for the stored chunk `chunk_index` of the blob at
    /// `blob_index` in [`Entry::blobs`], if `content` is its plaintext. This blocks.
    pub fn hash_stored_chunk(
        &self,
        blob_index: usize,
        chunk_index: u32,
        mut content: Vec<u8>,
    ) -> Result<Hash> {
        let (_, key) = self.version.locate_blob(blob_index)?;
        let key = key.as_ref().filter(|_| self.entry().blobs[blob_index].is_encrypted);
        let offset = self.version.client.parameters().chunk_size.get_chunk_offset(chunk_index);
        let blocks = content.chunks_mut(BLOCK_BYTES).zip(offset / BLOCK_BYTES as u64..);
        let hashes = blocks.map(|(block, block_index)| {
            key.inspect(|key| encrypt_block(key, block_index, block));
            hash_block(block_index, block)
        });
        Ok(merge_hashes(&Vec::from_iter(hashes)))
    }

    pub(super) fn pinned_version(&self) -> &Arc<PinnedVersion> {
        &self.version
    }
}

impl PinnedVersion {
    /// Returns the blob from which to read the one at `blob_index`, and its key unless it is plaintext.
    pub fn locate_blob(&self, blob_index: usize) -> Result<(BlobId, Option<BlobKey>)> {
        match self.state.lock().blobs[blob_index].clone() {
            (blob_id, None) if self.entry.blobs[blob_index].is_encrypted => {
                Err(Error::UnexpectedReply(format!("no key for blob {blob_id}")))
            }
            blob => Ok(blob),
        }
    }

    /// Returns whether the plaintext blob at `blob_index` has a replacement, and asks the index unless
    /// that is known.
    pub async fn find_replacement(&self, blob_index: usize) -> bool {
        let is_replaced = || self.state.lock().blobs[blob_index].1.is_some();
        is_replaced() || self.renew_capability(BootTime::now()).await.is_ok() && is_replaced()
    }

    pub fn get_capability(&self) -> Capability {
        self.state.lock().capability.clone()
    }

    /// Returns whether `time` is before the end of a lease in which the version was current.
    pub fn was_current_at(&self, time: BootTime) -> bool {
        time < self.state.lock().current_until
    }

    pub fn describe_staleness(&self) -> Error {
        Error::Stale { path: self.path.to_string(), version: self.entry.version }
    }

    /// Returns the status according to a lease that is live at the time of the return.
    pub async fn get_status(self: &Arc<Self>) -> Result<VersionStatus> {
        loop {
            let (lease, now) = (self.state.lock().lease, BootTime::now());
            if let Some(status) = lease.get_status(now) {
                if lease.is_renewal_due(now) {
                    self.start_renewal(false);
                }
                return Ok(status);
            }
            let renew_once = async {
                let _guard = self.renewal.lock().await;
                if self.state.lock().lease == lease { self.renew_lease(true).await } else { Ok(()) }
            };
            let timeout = self.client.timeout();
            tokio::time::timeout(timeout, renew_once).await.map_err(|_| {
                Error::Unavailable(format!(
                    "the index did not revalidate {} in {timeout:?}",
                    self.path
                ))
            })??;
        }
    }

    /// Fails if the latest renewal was denied or found the version discarded. Otherwise starts one
    /// that is due or `is_urgent`, without waiting for it.
    pub fn check_access(self: &Arc<Self>, is_urgent: bool) -> Result<()> {
        let lease = self.state.lock().lease;
        if lease.get_status(BootTime::now()) == Some(VersionStatus::Dead) {
            return Err(self.describe_reclaim());
        }
        if is_urgent || lease.is_renewal_due(BootTime::now()) {
            self.start_renewal(is_urgent);
        }
        self.state.lock().denial.clone().map_or(Ok(()), Err)
    }

    fn start_renewal(self: &Arc<Self>, is_urgent: bool) {
        if let Ok(guard) = self.renewal.clone().try_lock_owned() {
            let version = self.clone();
            tokio::spawn(async move { drop((version.renew_lease(is_urgent).await, guard)) });
        }
    }

    /// Renews the lease: at once and with a new capability if `is_urgent`.
    async fn renew_lease(&self, is_urgent: bool) -> Result<()> {
        let requested_at = BootTime::now();
        let may_batch = !is_urgent && {
            let state = self.state.lock();
            requested_at - state.capability_requested_at < CAPABILITY_REFRESH_AGE
                && state.lease.expiry() - requested_at >= MIN_BATCHED_LEASE_REMAINDER
        };
        let result = match may_batch {
            true => self.client.lease_version(&self.path.volume, self.entry.version).await,
            false => {
                self.renew_capability(requested_at).await.map(|it| Lease::new(requested_at, it))
            }
        };
        let is_denial = |error: &&Error| error.kind() == crate::ErrorKind::PermissionDenied;
        let mut state = self.state.lock();
        state.denial = result.as_ref().err().filter(is_denial).cloned();
        state.lease = result?;
        if state.lease.is_current() {
            state.current_until = state.lease.expiry();
        }
        Ok(())
    }

    /// Replaces the capability, and returns the status of the version.
    async fn renew_capability(&self, requested_at: BootTime) -> Result<VersionStatus> {
        let reply = self.client.query(&self.path.volume, Query::Renew(self.entry.version)).await?;
        let (status, blob_ids, capability, replacements) = expect_reply!(
            reply,
            Reply::Renewed { status, blob_ids, capability, replacements } => (status, blob_ids, capability, replacements)
        )?;
        self.client.exchange().update_capability(&blob_ids, &capability);
        let mut state = self.state.lock();
        (state.capability, state.capability_requested_at) = (capability, requested_at);
        let replacements =
            replacements.into_iter().map(|(it, key)| (it.original_id, (it.blob_id, Some(key))));
        let replacements = BTreeMap::from_iter(replacements);
        for blob in &mut state.blobs {
            if let Some(replacement) = replacements.get(&Some(blob.0)) {
                blob.clone_from(replacement);
            }
        }
        Ok(status)
    }

    /// Returns the bytes of `range` if the cache has all its blocks.
    pub fn get_cached_pieces(&self, range: Range<u64>) -> Option<Vec<Bytes>> {
        const BLOCK_LENGTH: u64 = BLOCK_BYTES as u64;
        let mut cached = Vec::new();
        let chunk_size = self.client.parameters().chunk_size;
        for (_, slice) in self.layout.iter_stored_slices(chunk_size, range) {
            let Range { start, end } = slice.get_byte_range();
            let indexes = (start / BLOCK_LENGTH) as u32..end.div_ceil(BLOCK_LENGTH) as u32;
            let (blob_id, key) = self.locate_blob(slice.blob_index).ok()?;
            cached.push((slice, key, self.client.exchange().get_cached_blocks(blob_id, indexes)?));
        }
        let mut pieces = Vec::new();
        for (slice, key, blocks) in cached {
            let Range { start, end } = slice.get_byte_range();
            pieces.extend(blocks.iter().zip(start / BLOCK_LENGTH..).map(|(block, block_index)| {
                let offset = block_index * BLOCK_LENGTH;
                let range = start.saturating_sub(offset) as usize
                    ..(end - offset).min(BLOCK_LENGTH) as usize;
                decrypt_block(key.as_ref(), block_index, block, range)
            }));
        }
        Some(pieces)
    }

    /// Returns the hashes of the chunks in `chunks`, which is within one segment.
    pub async fn get_chunk_hashes(&self, blob_id: BlobId, chunks: Range<u32>) -> Result<Vec<Hash>> {
        let select_hashes = |first_index: u32, hashes: &[Hash]| {
            let start = chunks.start.checked_sub(first_index)? as usize;
            hashes.get(start..start + chunks.len()).map(<[Hash]>::to_vec)
        };
        let known =
            (self.state.lock().hash_pages.range((blob_id, 0)..=(blob_id, chunks.start)).rev())
                .find_map(|(&(_, first_index), hashes)| select_hashes(first_index, hashes));
        if let Some(hashes) = known {
            return Ok(hashes);
        }
        let page_start = chunks.start - chunks.start % HASH_PAGE_LENGTH;
        let ChunkHashes { first_chunk_index, hashes, .. } =
            self.fetch_hash_page(blob_id, page_start..page_start + HASH_PAGE_LENGTH).await?;
        let selected = select_hashes(first_chunk_index, &hashes).ok_or_else(|| {
            Error::UnexpectedReply(format!("no hashes for chunks {chunks:?} of blob {blob_id}"))
        })?;
        let mut state = self.state.lock();
        state.fetched_page_count += 1;
        if state.fetched_page_count.is_multiple_of(MAX_FETCHED_HASH_PAGES) {
            state.hash_pages.clear();
        }
        state.hash_pages.insert((blob_id, first_chunk_index), hashes);
        Ok(selected)
    }

    /// The hashes of a committed blob never change, so any voter that has them may answer, also
    /// during an election. Only an error needs a linearizable read.
    async fn fetch_hash_page(
        &self,
        blob_id: BlobId,
        chunk_range: Range<u32>,
    ) -> Result<ChunkHashes> {
        let query_hashes = |consistency| {
            let query = Query::GetChunkHashes { blob_id, chunk_range: chunk_range.clone() };
            self.client.call_index(&self.path.volume, IndexRequest::Query { query, consistency })
        };
        let result = match query_hashes(Consistency::Tentative).await {
            Err(Error::Index(_)) => query_hashes(Consistency::Linearizable).await,
            result => result,
        };
        match result {
            Err(error) if error.kind() == crate::ErrorKind::NotFound => {
                Err(self.describe_reclaim())
            }
            result => expect_reply!(result?, Reply::ChunkHashes(page) => page),
        }
    }

    /// Returns the error of a read whose version no longer exists.
    pub fn describe_reclaim(&self) -> Error {
        let (version, path) = (self.entry.version, &self.path);
        Error::Unavailable(format!("version {version} of {path} was discarded during the read"))
    }
}
