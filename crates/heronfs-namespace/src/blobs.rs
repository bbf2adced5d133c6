//! The life of a blob: allocation, chunk hashes, reference counts and death.

use std::ops::Range;

use std::time::Duration;

use heronfs_proto::index::{
    BlobExtent, BlobKey, BlobManifest, BlobStatus, ChunkHashes, Content, Entry, IndexError,
    MAX_BLOBS_PER_VERSION, MAX_EXTRA_UPLOAD_TIMEOUT, MAX_HASH_COUNT, MAX_PENDING_UPLOADS, Reply,
    UPLOAD_TIMEOUT, UploadRequest,
};
use heronfs_proto::{
    Access, BlobId, CHUNKS_PER_SEGMENT, Capability, Hash, Identity, MAX_CHUNKS_PER_BLOB, PeerId,
    SegmentId,
};

use crate::ReplayRules;
use crate::epochs::EpochBlobs;
use crate::error::{Result, StorageError, check_argument, check_limit};
use crate::keys;
use crate::records::{BlobRecord, IndexTime, PendingBlob};
use crate::state::{State, Table, WritableState};
use crate::validation::validate_etag;

/// One request gets at most the remaining pending uploads divided by this.
const MIN_REMAINING_ALLOCATIONS: u64 = 512;

impl<T: Table> State<T> {
    pub fn find_blob(&self, blob_id: BlobId) -> Result<Option<BlobRecord>> {
        if blob_id.volume_id != self.get_volume()?.volume_id {
            return Ok(None);
        }
        Ok(self.get(&keys::blob(blob_id))?)
    }

    /// Like [`Self::find_blob`], without a replaced blob whose record only counts references.
    fn find_stored_blob(&self, blob_id: BlobId) -> Result<Option<BlobRecord>> {
        Ok(match self.find_blob(blob_id)? {
            Some(BlobRecord::Live { key: None, .. }) if self.is_original_discarded(blob_id)? => {
                None
            }
            record => record,
        })
    }

    /// Returns the length and the reference count of a blob that a version or a part refers to.
    pub fn get_live_blob(&self, blob_id: BlobId) -> Result<(u64, u64), StorageError> {
        match self.get_required(&keys::blob(blob_id))? {
            BlobRecord::Live { length, reference_count, .. } => Ok((length, reference_count)),
            BlobRecord::Pending(_) => {
                Err(StorageError::Inconsistent("a version refers to a pending blob"))
            }
        }
    }

    /// Returns the key of each of the live `blobs` that is encrypted.
    pub fn list_blob_keys(&self, blobs: &[BlobExtent]) -> Result<Vec<BlobKey>, StorageError> {
        let get_key = |blob: &BlobExtent| match self.get_required(&keys::blob(blob.blob_id))? {
            BlobRecord::Live { key: Some(key), .. } => Ok(key),
            _ => Err(StorageError::Inconsistent("an encrypted blob has no key")),
        };
        blobs.iter().filter(|blob| blob.is_encrypted).map(get_key).collect()
    }

    fn find_pending_blob(&self, owner: PeerId, blob_id: BlobId) -> Result<Option<PendingBlob>> {
        Ok(match self.find_blob(blob_id)? {
            Some(BlobRecord::Pending(pending)) if pending.owner == owner => Some(pending),
            _ => None,
        })
    }

    /// A blob is dead only if this state allocated it, or has confirmed the loss of the log that did,
    /// and does not list it. No later command can list it, so no tombstone is needed.
    pub fn get_blob_status(&self, blob_id: BlobId) -> Result<BlobStatus> {
        let (header, counted_id) = (&self.header, blob_id.remove_pack_mark());
        let is_allocated = blob_id.volume_id == self.get_volume()?.volume_id
            && header
                .epoch_blobs
                .get(&blob_id.epoch)
                .is_some_and(|&blobs| counted_id.sequence < blobs.into());
        let is_suspended = header.is_reclaim_suspended && blob_id.epoch != header.epoch;
        Ok(match self.find_stored_blob(blob_id)? {
            Some(BlobRecord::Pending(_)) => BlobStatus::Pending,
            Some(BlobRecord::Live { .. }) => BlobStatus::Live,
            None if is_allocated && !is_suspended && !self.is_skipped(counted_id)? => {
                BlobStatus::Dead
            }
            None => BlobStatus::Unknown,
        })
    }

    /// Returns the status of the segment's blob, and the hashes of the segment if that is live or its
    /// writer has appended them.
    pub fn get_segment_hashes(&self, segment_id: SegmentId) -> Result<(BlobStatus, Vec<Hash>)> {
        let SegmentId { blob_id, index } = segment_id;
        Ok(match self.get_blob_status(blob_id)? {
            status @ (BlobStatus::Live | BlobStatus::Pending) => {
                (status, self.get(&keys::hash_page(blob_id, index))?.unwrap_or_default())
            }
            status => (status, Vec::new()),
        })
    }

    /// Returns the hashes of the first [`MAX_HASH_COUNT`] chunks of `chunk_range` that exist.
    pub fn read_chunk_hashes(
        &self,
        blob_id: BlobId,
        chunk_range: Range<u32>,
    ) -> Result<ChunkHashes> {
        let Some(BlobRecord::Live { length, .. }) = self.find_stored_blob(blob_id)? else {
            return Err(IndexError::NoSuchBlob(blob_id).into());
        };
        let first_chunk_index = chunk_range.start;
        let end = chunk_range.end.min(self.get_volume()?.chunk_size.count_chunks(length));
        let hash_count = (end.saturating_sub(first_chunk_index) as usize).min(MAX_HASH_COUNT);
        let mut hashes = Vec::with_capacity(hash_count);
        let mut skip_count = first_chunk_index % CHUNKS_PER_SEGMENT;
        let mut segment_index = first_chunk_index / CHUNKS_PER_SEGMENT;
        while hashes.len() < hash_count {
            let page = self.get_required(&keys::hash_page(blob_id, segment_index))?;
            hashes
                .extend(page.into_iter().skip(skip_count as usize).take(hash_count - hashes.len()));
            (skip_count, segment_index) = (0, segment_index + 1);
        }
        Ok(ChunkHashes { blob_id, first_chunk_index, hashes })
    }
}

impl WritableState<'_> {
    pub fn apply_upload_request(
        &mut self,
        identity: &Identity,
        request: &UploadRequest,
    ) -> Result<Reply> {
        self.check_access(identity, Access::Write)?;
        let owner = identity.key_id;
        let blob_ids = match request {
            UploadRequest::Begin { blob_count, expected_bytes, .. } => {
                if *expected_bytes > 0 {
                    self.enforce_quota(0, *expected_bytes)?;
                }
                self.allocate_blobs(owner, *blob_count, false)?
            }
            UploadRequest::BeginPacked { blob_count, .. } => {
                self.allocate_blobs(owner, *blob_count, true)?
            }
            UploadRequest::KeepAlive(blob_ids) => self.extend_uploads(owner, blob_ids)?,
            &UploadRequest::Reserve { blob_id, length } => {
                let blob_ids = self.extend_uploads(owner, &[blob_id])?;
                if !blob_ids.is_empty() {
                    self.reserve_space(blob_id, length)?;
                }
                blob_ids
            }
            &UploadRequest::ExtendTimeout { blob_id, extra_timeout_s } => {
                check_argument(self.rules >= ReplayRules::LEVEL_4, "it needs feature level 4")?;
                let limit_s = MAX_EXTRA_UPLOAD_TIMEOUT.as_secs();
                check_limit("extra_timeout_s", extra_timeout_s.into(), limit_s)?;
                if let Some(pending) = self.find_pending_blob(owner, blob_id)? {
                    let pending = PendingBlob { extra_timeout_s, ..pending };
                    self.put(keys::blob(blob_id), &BlobRecord::Pending(pending))?;
                }
                self.extend_uploads(owner, &[blob_id])?
            }
            UploadRequest::AppendHashes(chunk_hashes) => {
                let pending = self.store_chunk_hashes(owner, chunk_hashes)?;
                self.put(keys::blob(chunk_hashes.blob_id), &BlobRecord::Pending(pending))?;
                return Ok(Reply::Done);
            }
            UploadRequest::Abandon(blob_ids) => {
                for &blob_id in blob_ids {
                    if let Some(pending) = self.find_pending_blob(owner, blob_id)? {
                        self.end_upload(blob_id, pending.deadline)?;
                        self.destroy_blob(blob_id)?;
                    }
                }
                return Ok(Reply::Done);
            }
            &UploadRequest::Hold(hold_id) => {
                return self.hold_version(owner, hold_id).map(|()| Reply::Done);
            }
            &UploadRequest::Release(hold_id) => {
                return self.release_hold(owner, hold_id).map(|()| Reply::Done);
            }
        };
        Ok(Reply::Uploads { blob_ids, capability: Capability::default() })
    }

    /// Restarts the timeout of those of `blob_ids` that are pending, and returns them.
    fn extend_uploads(&mut self, owner: PeerId, blob_ids: &[BlobId]) -> Result<Vec<BlobId>> {
        let mut pending_blob_ids = Vec::new();
        for &blob_id in blob_ids {
            if let Some(pending) = self.find_pending_blob(owner, blob_id)? {
                self.end_upload(blob_id, pending.deadline)?;
                self.start_upload(blob_id, pending)?;
                pending_blob_ids.push(blob_id);
            }
        }
        Ok(pending_blob_ids)
    }

    /// Returns how many of `count` blobs `owner` gets. From level 4 it never has more pending uploads
    /// than remain for the others, and gets fewer spares as they run out, because a client that exits
    /// leaves its spares for the whole timeout.
    fn limit_allocation(&self, owner: PeerId, count: u64) -> Result<u64> {
        if self.rules < ReplayRules::LEVEL_4 {
            return Ok(count);
        }
        let own_count = self.get(&keys::pending_count(owner))?.unwrap_or(0);
        let charged_count = self.header.usage.pending_upload_count + own_count;
        let subject = "the number of pending uploads, with those of this credential counted twice,";
        check_limit(subject, charged_count + 1, MAX_PENDING_UPLOADS)?;
        Ok(count.min((MAX_PENDING_UPLOADS - charged_count).div_ceil(MIN_REMAINING_ALLOCATIONS)))
    }

    /// Packed blobs start a new pack, so that only one writer adds to each.
    fn allocate_blobs(
        &mut self,
        owner: PeerId,
        count: u32,
        is_packed: bool,
    ) -> Result<Vec<BlobId>> {
        let (volume_id, epoch) = (self.get_volume()?.volume_id, self.header.epoch);
        let next: u64 = self.header.epoch_blobs.get(&epoch).map_or(0, |&blobs| blobs.into());
        let (first, mark) = match is_packed {
            true => (next.next_multiple_of(BlobId::COUNT_PER_PACK), BlobId::PACK_MARK),
            false => (next, 0),
        };
        let mut blob_ids = Vec::new();
        for sequence in first..first + self.limit_allocation(owner, count.into())? {
            check_limit("the sequence number of a blob", sequence, BlobId::PACK_MARK - 1)?;
            self.header.epoch_blobs.insert(epoch, EpochBlobs::Allocated(sequence + 1));
            let blob_id = BlobId { volume_id, epoch, sequence: sequence | mark };
            let (deadline, is_encrypted) = (self.header.clock, self.rules >= ReplayRules::LEVEL_4);
            let pending =
                PendingBlob { owner, deadline, hash_count: 0, is_encrypted, extra_timeout_s: 0 };
            self.start_upload(blob_id, pending)?;
            let pending_count = self.header.usage.pending_upload_count;
            check_limit("the number of pending uploads", pending_count, MAX_PENDING_UPLOADS)?;
            blob_ids.push(blob_id);
        }
        Ok(blob_ids)
    }

    /// Stores `pending` with a new deadline.
    fn start_upload(&mut self, blob_id: BlobId, pending: PendingBlob) -> Result<()> {
        let extra_timeout = Duration::from_secs(pending.extra_timeout_s.into());
        let deadline = self.header.clock.add_duration(UPLOAD_TIMEOUT + extra_timeout);
        self.header.usage.pending_upload_count += 1;
        if pending.is_encrypted {
            self.add_pending_count(pending.owner, 1)?;
        }
        self.put(keys::blob(blob_id), &BlobRecord::Pending(PendingBlob { deadline, ..pending }))?;
        Ok(self.put(keys::upload_item(deadline, blob_id), &(deadline, blob_id))?)
    }

    /// Cancels the timeout of a pending blob. The caller replaces or deletes its record.
    pub fn end_upload(&mut self, blob_id: BlobId, deadline: IndexTime) -> Result<()> {
        self.header.usage.pending_upload_count -= 1;
        if let Some(BlobRecord::Pending(PendingBlob { owner, is_encrypted: true, .. })) =
            self.get(&keys::blob(blob_id))?
        {
            self.add_pending_count(owner, -1)?;
        }
        Ok(self.delete(keys::upload_item(deadline, blob_id))?)
    }

    fn add_pending_count(&mut self, owner: PeerId, change: i64) -> Result<()> {
        let count = self.get(&keys::pending_count(owner))?.unwrap_or(0);
        self.put_count(keys::pending_count(owner), count.strict_add_signed(change))
    }

    /// Stores whole pages, so a repeated or delayed request writes what is already there.
    fn store_chunk_hashes(
        &mut self,
        owner: PeerId,
        chunk_hashes: &ChunkHashes,
    ) -> Result<PendingBlob> {
        let &ChunkHashes { blob_id, first_chunk_index, ref hashes } = chunk_hashes;
        let mut pending =
            self.find_pending_blob(owner, blob_id)?.ok_or(IndexError::UploadExpired(blob_id))?;
        check_limit(
            "the number of hashes in a request",
            hashes.len() as u64,
            MAX_HASH_COUNT as u64,
        )?;
        let end = u64::from(first_chunk_index) + hashes.len() as u64;
        let max_count = if blob_id.is_packed() { 1 } else { MAX_CHUNKS_PER_BLOB };
        check_limit("the number of chunks in a blob", end, max_count.into())?;
        check_argument(
            first_chunk_index <= pending.hash_count,
            "first_chunk_index is beyond the appended hashes",
        )?;
        if end > pending.hash_count.into() {
            check_argument(
                first_chunk_index % CHUNKS_PER_SEGMENT == 0,
                "first_chunk_index is not the start of a segment",
            )?;
            let pages = hashes.chunks(CHUNKS_PER_SEGMENT as usize);
            for (page, segment_index) in pages.zip(first_chunk_index / CHUNKS_PER_SEGMENT..) {
                self.put(keys::hash_page(blob_id, segment_index), &page.to_vec())?;
            }
            pending.hash_count = end as u32;
        }
        Ok(pending)
    }

    /// Turns the pending blobs of `content` into live ones with one reference each.
    pub fn commit_blobs(&mut self, owner: PeerId, content: &Content) -> Result<Vec<BlobExtent>> {
        validate_etag(content.etag.as_deref().unwrap_or_default())?;
        check_limit(
            "the number of blobs",
            content.blobs.len() as u64,
            MAX_BLOBS_PER_VERSION as u64,
        )?;
        let mut extents = Vec::new();
        for &BlobManifest { ref chunk_hashes, length, ref striping, ref key } in &content.blobs {
            let blob_id = chunk_hashes.blob_id;
            let pending = self.store_chunk_hashes(owner, chunk_hashes)?;
            let is_complete =
                pending.hash_count == self.get_volume()?.chunk_size.count_chunks(length);
            check_argument(
                is_complete,
                "the number of chunk hashes does not match the blob's length",
            )?;
            check_argument(
                striping.is_valid(pending.hash_count),
                "the striping does not match the blob's length",
            )?;
            self.end_upload(blob_id, pending.deadline)?;
            if length == 0 {
                self.destroy_blob(blob_id)?;
                continue;
            }
            let record = BlobRecord::Live { length, reference_count: 1, key: key.clone() };
            self.put(keys::blob(blob_id), &record)?;
            self.header.usage.stored_bytes += length;
            self.release_quota_reservation(blob_id, length)?;
            let (striping, is_encrypted) = (striping.clone(), key.is_some());
            extents.push(BlobExtent { striping, is_encrypted, ..BlobExtent::new(blob_id, length) });
        }
        Ok(extents)
    }

    pub fn add_blob_references(&mut self, entry: &Entry) -> Result<()> {
        self.count_block_references(entry, 1)?;
        entry.blobs.iter().try_for_each(|blob| self.add_blob_reference(blob.blob_id))
    }

    pub fn release_blob_references(&mut self, entry: &Entry) -> Result<()> {
        self.count_block_references(entry, -1)?;
        entry.blobs.iter().try_for_each(|blob| self.release_blob_reference(blob.blob_id))
    }

    pub fn add_blob_reference(&mut self, blob_id: BlobId) -> Result<()> {
        let (length, count) = self.get_live_blob(blob_id)?;
        self.record_reference_change(blob_id, length, count, count + 1)?;
        self.set_reference_count(blob_id, count + 1)
    }

    fn set_reference_count(&mut self, blob_id: BlobId, count: u64) -> Result<()> {
        let mut record = self.get_required(&keys::blob(blob_id))?;
        if let BlobRecord::Live { reference_count, .. } = &mut record {
            *reference_count = count;
        }
        Ok(self.put(keys::blob(blob_id), &record)?)
    }

    pub fn release_blob_reference(&mut self, blob_id: BlobId) -> Result<()> {
        let (length, count) = self.get_live_blob(blob_id)?;
        if count > 1 {
            // Earlier capabilities may permit blocks that no version uses now, so they must expire.
            self.header.sequence += u64::from(self.rules > ReplayRules::FORMAT_2);
            self.record_reference_change(blob_id, length, count, count - 1)?;
            return self.set_reference_count(blob_id, count - 1);
        }
        self.header.usage.stored_bytes -= length;
        self.destroy_replacement(blob_id)?;
        self.destroy_blob(blob_id)
    }

    pub fn delete_chunk_hashes(&mut self, blob_id: BlobId) -> Result<()> {
        while let Some((key, _)) = self.get_first(keys::hash_pages(blob_id))? {
            self.delete(key)?;
            self.spend_work(1);
        }
        self.spend_work(1);
        Ok(())
    }

    pub fn destroy_blob(&mut self, blob_id: BlobId) -> Result<()> {
        self.delete_chunk_hashes(blob_id)?;
        self.release_quota_reservation(blob_id, u64::MAX)?;
        Ok(self.delete(keys::blob(blob_id))?)
    }
}
