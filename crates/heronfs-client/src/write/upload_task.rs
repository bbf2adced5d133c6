//! The task that runs one [`BlobUpload`] and transfers its chunks.

use std::collections::BTreeMap;
use std::pin::pin;

use futures::future::BoxFuture;
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use heronfs_proto::path::Name;
use heronfs_proto::{BootTime, ChunkId};
use heronfs_transfer::{Bundler, Chain, OutgoingChunk, StoredCopies, UploadError};
use tokio::sync::{mpsc, watch};

use super::allocation::PendingBlob;
use super::chunk::{HashedChunk, RootHasher};
use super::upload_key::UploadKey;
use super::{StoredContent, WriteState};
use crate::sequence::{BlobUpload, ChunkTransfer};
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
    let allocation = client.allocate_blob(&volume, expected_bytes, is_small).await?;
    let mut pending_blob = PendingBlob::new(client.clone(), allocation.blob_id);
    key.choose_key(&client)?;
    let (allocation, mut chains) =
        client.choose_blob(&volume, allocation, expected_bytes, &mut pending_blob).await?;
    let placement = client.find_placement(allocation.blob_id).await;
    let mut upload =
        BlobUpload::new(BootTime::now(), client.router(), allocation, client.timeout())
            .with_expected_bytes(expected_bytes);
    if let Some(candidates) = placement {
        upload.set_first_placement(candidates);
    }
    for (&segment_id, (candidates, _)) in &chains.0 {
        upload.set_placement(segment_id, candidates.clone());
    }
    let chunks = stream::poll_fn(|context| receiver.poll_recv(context)).then(|chunk| chunk);
    let mut chunks = pin!(chunks);
    let (chunk_size, mut is_input_open) = (client.parameters().chunk_size, true);
    let mut root_hasher = RootHasher::default();
    let mut unstored_chunks = BTreeMap::<ChunkId, HashedChunk>::new();
    let mut transfers = FuturesUnordered::new();
    let mut driver = client.create_call_driver();
    loop {
        upload.handle_link_progress(client.write_state().uploader.get_last_progress());
        if let Some(outcome) = driver.apply_outputs(&mut upload) {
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
        tokio::select! {
            biased;
            Some((chunk_id, result)) = transfers.next() => {
                if let Ok(copies) = &result && let Some(chunk) = unstored_chunks.remove(&chunk_id) {
                    client.progress().add_uploaded_bytes(chunk.data.len() as u64, copies.holders.len());
                }
                upload.handle_transfer_result(BootTime::now(), chunk_id, result);
                if upload.is_segment_stored(chunk_id.segment_id()) {
                    chains.0.remove(&chunk_id.segment_id());
                }
            }
            chunk = chunks.next(), if is_input_open => match chunk.transpose()? {
                Some(chunk) => {
                    root_hasher.add_chunk(&chunk);
                    let index = chunk.position.stored_index;
                    let end_offset = chunk_size.get_chunk_offset(index) + chunk.data.len() as u64;
                    let chunk_id =
                        upload.insert_chunk(BootTime::now(), index, chunk.chunk_hash, end_offset);
                    unstored_chunks.insert(chunk_id, chunk);
                }
                None => {
                    is_input_open = false;
                    upload.end_input(BootTime::now());
                }
            },
            () = tokio::time::sleep(client.timeout() / LINK_CHECKS_PER_TIMEOUT) => {}
            () = driver.deliver_input(&mut upload) => {}
        }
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
