//! The task that runs one [`BlobUpload`] and transfers its chunks.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use futures::future::{BoxFuture, OptionFuture};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use heronfs_proto::path::Name;
use heronfs_proto::{BlobId, BootTime, CHUNKS_PER_SEGMENT, ChunkId, ChunkSize};
use heronfs_transfer::{Bundler, Chain, OutgoingChunk, StoredCopies, UploadError};
use tokio::sync::{mpsc, watch};

use super::allocation::PendingBlob;
use super::blob_choice::ChosenBlob;
use super::chain_cache::{ChainCache, PlannedChains};
use super::chunk::{HashedChunk, RootHasher};
use super::restart_buffer::RestartBuffer;
use super::upload_key::UploadKey;
use super::{StoredContent, WriteState};
use crate::sequence::{Allocation, BlobUpload, ChunkTransfer};
use crate::{Client, Result};

/// How often an upload that only waits checks whether bytes are still arriving at holders.
pub(super) const LINK_CHECKS_PER_TIMEOUT: u32 = 8;

/// Content with fewer chunks is sent too quickly to gain from a choice of its holders by their load.
const MIN_LOAD_QUERY_CHUNK_COUNT: u32 = 8;

/// A chunk that another thread may still be hashing.
pub(super) type PendingChunk = BoxFuture<'static, Result<HashedChunk>>;

/// Uploads the chunks from `receiver` in order, until it is closed. `permission` says whether no
/// chunk waits for the index. A blob that `is_small` has one chunk, and may be packed.
pub(super) async fn upload_blob(
    client: Client,
    volume: Name,
    expected_bytes: u64,
    is_small: bool,
    mut receiver: mpsc::Receiver<PendingChunk>,
    permission: watch::Sender<bool>,
    key: UploadKey,
) -> Result<StoredContent> {
    let mut allocation = client.allocate_blob(&volume, expected_bytes, is_small).await?;
    let mut pending_blob = PendingBlob::new(client.clone(), allocation.blob_id);
    key.choose_key(&client)?;
    let ChosenBlob { replacement, mut planned_chains } =
        client.choose_blob(&volume, allocation.clone(), Some(expected_bytes)).await?;
    if let Some(replacement) = replacement {
        (allocation, pending_blob) = replacement;
    }
    let placement = client.find_placement(allocation.blob_id).await;
    let mut blob = BlobState::new(&client, allocation.clone(), expected_bytes);
    if let Some(candidates) = placement {
        blob.upload.set_first_placement(candidates);
    }
    let chunks = stream::poll_fn(|context| receiver.poll_recv(context)).then(|chunk| chunk);
    let mut chunks = pin!(chunks);
    let (chunk_size, mut is_input_open) = (client.parameters().chunk_size, true);
    let mut root_hasher = RootHasher::default();
    let mut restart_buffer = (expected_bytes == 0).then(|| RestartBuffer::new(BootTime::now()));
    // The first chunk of a stream's second segment waits for the choice, and so do all later ones.
    let mut late_choice = None;
    let (mut transfers, mut repeated_indexes) = (FuturesUnordered::new(), BTreeSet::new());
    let mut driver = client.create_call_driver();
    loop {
        let BlobState { upload, chains, unstored_chunks, .. } = &mut blob;
        upload.handle_link_progress(client.write_state().uploader.get_last_progress());
        if let Some(outcome) = driver.apply_outputs(upload) {
            return Ok(StoredContent::new(outcome?, root_hasher.finalize(), pending_blob));
        }
        permission.send_replace(upload.is_permitted());
        while let Some(transfer) = upload.poll_transfer() {
            let chunk = unstored_chunks.get_mut(&transfer.chunk_id).expect("it is not stored");
            let may_be_long = chunk.data.len() as u64 == chunk_size.bytes()
                && !(1..chunk_size.get_chunk_offset(MIN_LOAD_QUERY_CHUNK_COUNT))
                    .contains(&expected_bytes);
            let chain = chains.get_chain(&client, &transfer, may_be_long);
            transfers.push(transfer_chunk(&client, chain, transfer, chunk));
        }
        restart_buffer.take_if(|it| late_choice.is_none() && it.is_expired(BootTime::now()));
        tokio::select! {
            biased;
            Some((chunk_id, result)) = transfers.next() => {
                if let Ok(copies) = &result && let Some(chunk) = unstored_chunks.remove(&chunk_id) {
                    if !repeated_indexes.remove(&chunk_id.index) {
                        client.progress().add_uploaded_bytes(chunk.data.len() as u64, copies.holders.len());
                    }
                    let window = &client.write_state().restart_window;
                    restart_buffer = restart_buffer.and_then(|it| it.add_chunk(chunk, window));
                }
                upload.handle_transfer_result(BootTime::now(), chunk_id, result);
                if upload.is_segment_stored(chunk_id.segment_id()) {
                    chains.0.remove(&chunk_id.segment_id());
                }
            }
            Some((chosen, chunk)) = OptionFuture::from(late_choice.as_mut()) => {
                let ChosenBlob { replacement, planned_chains: plan } = chosen?;
                (late_choice, planned_chains) = (None, plan);
                if let Some((buffer, (allocation, new_blob))) = restart_buffer.take().zip(replacement) {
                    (transfers, driver) = (FuturesUnordered::new(), client.create_call_driver());
                    let old = std::mem::replace(&mut blob, BlobState::new(&client, allocation, 0));
                    let old_blob = std::mem::replace(&mut pending_blob, new_blob);
                    client.abandon_replaced_blob(old.blob_id, old_blob).await;
                    repeated_indexes.extend(buffer.chunks.iter().map(|it| it.position.stored_index));
                    for chunk in buffer.chunks.into_iter().chain(old.unstored_chunks.into_values()) {
                        blob.insert_chunk(chunk_size, chunk, &mut planned_chains);
                    }
                }
                blob.insert_chunk(chunk_size, chunk, &mut planned_chains);
            }
            chunk = chunks.next(), if is_input_open && late_choice.is_none() => match chunk.transpose()? {
                Some(chunk) => {
                    root_hasher.add_chunk(&chunk);
                    if restart_buffer.is_some() && chunk.position.stored_index >= CHUNKS_PER_SEGMENT {
                        let choice = client.choose_blob(&volume, allocation.clone(), None);
                        late_choice = Some(choice.map(|chosen| (chosen, chunk)).boxed());
                    } else {
                        blob.insert_chunk(chunk_size, chunk, &mut planned_chains);
                    }
                }
                None => {
                    (is_input_open, restart_buffer) = (false, None);
                    upload.end_input(BootTime::now());
                }
            },
            () = tokio::time::sleep(client.timeout() / LINK_CHECKS_PER_TIMEOUT) => {}
            () = driver.deliver_input(upload) => {}
        }
    }
}

/// What an upload discards if it changes its blob.
struct BlobState {
    blob_id: BlobId,
    upload: BlobUpload,
    chains: ChainCache,
    unstored_chunks: BTreeMap<ChunkId, HashedChunk>,
}

impl BlobState {
    fn new(client: &Client, allocation: Allocation, expected_bytes: u64) -> Self {
        let blob_id = allocation.blob_id;
        let upload =
            BlobUpload::new(BootTime::now(), client.router(), allocation, client.timeout());
        let (chains, unstored_chunks) = Default::default();
        Self {
            blob_id,
            upload: upload.with_expected_bytes(expected_bytes),
            chains,
            unstored_chunks,
        }
    }

    fn insert_chunk(
        &mut self,
        chunk_size: ChunkSize,
        chunk: HashedChunk,
        plan: &mut PlannedChains,
    ) {
        let chunk_id = ChunkId { blob_id: self.blob_id, index: chunk.position.stored_index };
        if let Some(candidates) = plan.open_segment(chunk_id.segment_id(), &mut self.chains) {
            self.upload.set_placement(chunk_id.segment_id(), candidates);
        }
        let end_offset = chunk_size.get_chunk_offset(chunk_id.index) + chunk.data.len() as u64;
        self.upload.insert_chunk(BootTime::now(), chunk_id.index, chunk.chunk_hash, end_offset);
        self.unstored_chunks.insert(chunk_id, chunk);
    }
}

fn transfer_chunk<'a>(
    client: &'a Client,
    chain: Chain,
    transfer: ChunkTransfer,
    chunk: &mut HashedChunk,
) -> BoxFuture<'a, (ChunkId, Result<StoredCopies, UploadError>)> {
    let ChunkTransfer { chunk_id, capability, .. } = transfer;
    let (data, block_hashes) = (chunk.data.clone(), chunk.block_hashes.clone());
    let queue_permit = chunk.permits.queue.take();
    let chunk = OutgoingChunk { chunk_id, data, block_hashes, capability };
    let WriteState { uploader, bundler, .. } = client.write_state();
    let upload = async move {
        match queue_permit {
            None if Bundler::accepts_chunk(&chunk) => bundler.upload_chunk(&chain, chunk).await,
            _ => uploader.upload_queued_chunk(&chain, chunk, queue_permit).await,
        }
    };
    upload.map(move |result| (chunk_id, result)).boxed()
}
