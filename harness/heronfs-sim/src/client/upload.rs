//! The upload of a blob, with the requests of the product's client.
//!
//! Allocation, placement, reservations and keep-alives are the product's state machines. The chain
//! is a model: one call to each holder of a chunk. Three of four packed chunks have no forwarder.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_client::Result;
use heronfs_client::sequence::{
    Allocation, BlobUpload, ChunkTransfer, QUOTA_CHECK_BYTES, StoredBlob,
};
use heronfs_proto::index::{IndexRequest, StripePlanner, Striping, UploadRequest};
use heronfs_proto::path::Name;
use heronfs_proto::{BlobId, BootTime, ChunkId, Contact, MIN_COPIES};
use heronfs_routing::{IndexCall, Procedure};
use heronfs_transfer::{StoredCopies, UPLOAD_WINDOW_BYTES, UploadError};
use rand::seq::IndexedRandom;

use super::ClientIo;
use crate::calls::{CallReply, CallRequest};
use crate::content::derive_hash;

/// A holder that has not stored a chunk within this time is bypassed.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
/// The product abandons a blob in the background. A simulated operation waits this long for it.
const ABANDON_TIMEOUT: Duration = Duration::from_secs(1);

/// The attempts at one chunk. Each has new candidates, and they end once 3 holders have it.
struct ChunkUpload {
    transfer: ChunkTransfer,
    /// The start, if the writer sends the chunk to each holder itself.
    directly_sent_at: Option<BootTime>,
    tried_count: usize,
    holders: Vec<Contact>,
    /// The unanswered calls of the current attempt, by number.
    calls: BTreeMap<u64, Contact>,
    deadline: BootTime,
}

impl ChunkUpload {
    fn new(now: BootTime, transfer: ChunkTransfer) -> Self {
        let blob_id = transfer.chunk_id.blob_id;
        Self {
            transfer,
            directly_sent_at: (blob_id.is_packed() && blob_id.sequence % 4 != 3).then_some(now),
            tried_count: 0,
            holders: Vec::new(),
            calls: BTreeMap::new(),
            deadline: now,
        }
    }

    /// Starts the next attempt if the current one has ended, or else returns the result.
    fn advance_attempt(&mut self, io: &ClientIo) -> Option<Result<StoredCopies, UploadError>> {
        if !self.calls.is_empty() && io.now() < self.deadline {
            return None;
        }
        let (chunk_id, stored_count) = (self.transfer.chunk_id, self.holders.len());
        if stored_count >= MIN_COPIES.into() {
            let holders = std::mem::take(&mut self.holders);
            return Some(Ok(StoredCopies { holders, directly_sent_at: self.directly_sent_at }));
        }
        let missing_count = usize::from(io.parameters.target_copies) - stored_count;
        let targets = self.transfer.candidates[self.tried_count..].iter().take(missing_count);
        let start_call = |&target: &Contact| {
            let head_id = match self.directly_sent_at {
                Some(_) => target.peer_id,
                None => self.transfer.candidates[self.tried_count].peer_id,
            };
            (io.start_transfer(target.into(), CallRequest::Store(chunk_id, head_id)), target)
        };
        (self.calls, self.deadline) =
            (targets.map(start_call).collect(), io.now() + ATTEMPT_TIMEOUT);
        self.tried_count += self.calls.len();
        let error = UploadError::TooFewHolders { chunk_id, stored_count, failure: None };
        self.calls.is_empty().then_some(Err(error))
    }
}

impl ClientIo {
    /// Allocates a blob and stores its chunks, striped if the client [`Self::stripes_files`]. The
    /// history gets them in the order of the content.
    pub async fn upload_blob(&self, volume: &Name, chunk_count: u32) -> Result<StoredBlob> {
        let chunk_bytes = self.parameters.chunk_size.bytes();
        let expected_bytes = u64::from(chunk_count) * chunk_bytes;
        let allocation = self.allocate_blob(volume, expected_bytes).await?;
        let blob_id = allocation.blob_id;
        let mut upload = BlobUpload::new(self.now(), &self.router, allocation, self.timeout)
            .with_expected_bytes(expected_bytes);
        let (indexes, striping) = self.plan_stripes(chunk_count);
        let chunk_ids = Vec::from_iter(indexes.into_iter().map(|index| ChunkId { blob_id, index }));
        for &chunk_id in &chunk_ids {
            let end_offset = u64::from(chunk_id.index + 1) * chunk_bytes;
            upload.insert_chunk(self.now(), chunk_id.index, derive_hash(chunk_id), end_offset);
        }
        upload.end_input(self.now());
        self.history.record_content(blob_id, chunk_ids);
        let mut result = self.run_upload(upload).await;
        match &mut result {
            Ok(blob) => blob.manifest.striping = striping,
            Err(_) => self.abandon_blob(blob_id).await,
        }
        result
    }

    /// Returns the stored index of each chunk of an input that arrives at a random rate.
    fn plan_stripes(&self, chunk_count: u32) -> (Vec<u32>, Striping) {
        if !self.stripes_files {
            return ((0..chunk_count).collect(), Striping::NONE);
        }
        let step_count =
            *[3, 20, chunk_count].choose(&mut self.create_random()).expect("there are rates");
        let (mut planner, mut indexes, mut known_count) = (StripePlanner::default(), Vec::new(), 0);
        while indexes.len() < chunk_count as usize {
            known_count = chunk_count.min(known_count + step_count);
            indexes.extend(planner.assign_chunk(known_count, known_count == chunk_count));
        }
        (indexes, planner.build_striping())
    }

    /// Releases a blob that is known not to be committed.
    pub(super) async fn abandon_blob(&self, blob_id: BlobId) {
        let (group, request) = (blob_id.volume_id.into(), UploadRequest::Abandon(vec![blob_id]));
        let request = IndexRequest::Upload(request);
        let call = IndexCall::new(self.now(), &self.router, group, request, ABANDON_TIMEOUT);
        // After a failure the blob expires at the upload timeout.
        drop(self.run_procedure(call).await);
    }

    async fn allocate_blob(&self, volume: &Name, expected_bytes: u64) -> Result<Allocation> {
        if expected_bytes >= QUOTA_CHECK_BYTES {
            let request = Allocation::build_request(1, expected_bytes, &mut self.create_random());
            return Ok(self.begin_uploads(volume, request).await?.remove(0));
        }
        let is_packed = self.packs_files && expected_bytes <= self.parameters.chunk_size.bytes();
        let key = (volume.clone(), is_packed);
        let mut spares = self.spare_blobs.borrow_mut().remove(&key).unwrap_or_default();
        let mut allocation = spares.take_allocation(self.now());
        if allocation.is_none() {
            let allocations = self
                .begin_uploads(volume, spares.begin_refill(is_packed, &mut self.create_random()))
                .await?;
            allocation = spares.finish_refill(self.now(), allocations);
        }
        self.spare_blobs.borrow_mut().insert(key, spares);
        Ok(allocation.expect("Begin returns a blob"))
    }

    async fn begin_uploads(&self, volume: &Name, request: IndexRequest) -> Result<Vec<Allocation>> {
        let requested_at = self.now();
        let reply = self.call_index(volume, request).await?;
        let allocations = Allocation::list_from_reply(reply, requested_at)?;
        allocations.iter().for_each(|it| self.history.record_allocation(it.blob_id));
        Ok(allocations)
    }

    async fn run_upload(&self, mut upload: BlobUpload) -> Result<StoredBlob> {
        let window_length = UPLOAD_WINDOW_BYTES / self.parameters.chunk_size.bytes() as usize;
        let mut chunks = Vec::<ChunkUpload>::new();
        loop {
            if let Some(outcome) = self.drain_procedure(&mut upload) {
                return outcome;
            }
            let transfers = std::iter::from_fn(|| upload.poll_transfer());
            let transfers = transfers.take(window_length - chunks.len());
            chunks.extend(transfers.map(|transfer| ChunkUpload::new(self.now(), transfer)));
            let advance =
                |(index, chunk): (_, &mut ChunkUpload)| Some((index, chunk.advance_attempt(self)?));
            if let Some((index, result)) = chunks.iter_mut().enumerate().find_map(advance) {
                let chunk_id = chunks.remove(index).transfer.chunk_id;
                upload.handle_transfer_result(self.now(), chunk_id, result);
                continue;
            }
            let deadline = chunks.iter().map(|it| it.deadline).chain(upload.poll_timeout()).min();
            for (number, reply) in self.advance_procedures(&mut [&mut upload], deadline).await {
                for chunk in &mut chunks {
                    let holder = chunk.calls.remove(&number);
                    chunk.holders.extend(holder.filter(|_| matches!(reply, CallReply::Stored)));
                }
            }
        }
    }
}
