//! Admits the chunks of one upload to the window, hashes and encrypts them, and passes them to its task.

use std::collections::BTreeSet;
use std::pin::pin;

use futures::FutureExt;
use heronfs_proto::BLOCK_BYTES;
use heronfs_proto::index::{BlobKey, StripePlanner};
use heronfs_proto::path::Name;
use heronfs_transfer::{MAX_CONCURRENT_CHUNKS, UPLOAD_WINDOW_BYTES, WindowPermit};
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinError, spawn_blocking};
use tokio_util::task::AbortOnDropHandle;

use super::StoredContent;
use super::chunk::{ChunkPermits, ChunkPosition, HashedChunk};
use super::chunk_buffer::ChunkBuffer;
use super::upload_key::UploadKey;
use super::upload_task::{LINK_CHECKS_PER_TIMEOUT, PendingChunk, upload_blob};
use crate::sequence::MAX_PACKED_BYTES;
use crate::{Client, Error, Result};

/// A chunk takes at least this much of the window, which bounds the number of chunks in flight.
pub(super) const MIN_WINDOW_SHARE: usize = UPLOAD_WINDOW_BYTES / MAX_CONCURRENT_CHUNKS;
/// Uploads that wait for their index or their input leave this much of the window to the others.
pub(super) const RESERVED_WINDOW_BYTES: usize = UPLOAD_WINDOW_BYTES / 2;
/// Up to this size, hashing takes less time than a handover to another thread.
const MAX_INLINE_HASH_BYTES: usize = 2 * BLOCK_BYTES;

pub(super) struct ChunkSender {
    client: Client,
    volume: Name,
    expected_bytes: u64,
    /// Assigns the stored indexes, unless the blob is stored in order.
    pub planner: StripePlanner,
    key: UploadKey,
    /// The stored indexes so far. Each selects a part of the keystream, which must be used only once.
    stored_indexes: BTreeSet<u32>,
    /// Started for the first chunk, so an empty file allocates no blob.
    task: Option<UploadTask>,
}

struct UploadTask {
    sender: mpsc::Sender<PendingChunk>,
    /// Whether the index has permitted every chunk so far. It is closed when the task ends.
    is_permitted: watch::Receiver<bool>,
    handle: AbortOnDropHandle<Result<StoredContent>>,
}

/// After an error of any method, the sender must be dropped.
impl ChunkSender {
    pub fn new(client: Client, volume: Name, expected_bytes: u64) -> Self {
        let planner = StripePlanner::default();
        let (key, stored_indexes) = Default::default();
        Self { client, volume, expected_bytes, planner, key, stored_indexes, task: None }
    }

    /// Returns a channel that is closed once the upload has failed, or `None` before it has started.
    pub fn get_liveness(&self) -> Option<&watch::Receiver<bool>> {
        self.task.as_ref().map(|task| &task.is_permitted)
    }

    /// Fails if no upload of the client makes progress for the timeout.
    pub async fn acquire_window(&mut self, byte_count: usize) -> Result<WindowPermit> {
        let window = self.client.write_state().uploader.get_window().clone();
        let share_bytes = byte_count.max(MIN_WINDOW_SHARE);
        if byte_count > 0
            && window.get_available_bytes() < RESERVED_WINDOW_BYTES + share_bytes
            && self.get_or_start_task(byte_count).is_permitted.wait_for(|&it| it).await.is_err()
        {
            return Err(self.take_task_failure().await);
        }
        let (uploader, timeout) = (&self.client.write_state().uploader, self.client.timeout());
        let mut permit = pin!(window.acquire_bytes(share_bytes));
        let mut idle_count = 0;
        while idle_count < LINK_CHECKS_PER_TIMEOUT {
            let progress_at = uploader.get_last_progress();
            if let Ok(permit) =
                tokio::time::timeout(timeout / LINK_CHECKS_PER_TIMEOUT, &mut permit).await
            {
                return Ok(permit);
            }
            idle_count =
                if uploader.get_last_progress() == progress_at { idle_count + 1 } else { 0 };
        }
        let cause = format!("no holder received a byte of the earlier chunks in {timeout:?}");
        Err(Error::Unavailable(cause))
    }

    /// Sends the chunk of `length` bytes that `load_data` returns on a thread that may block.
    pub async fn send_chunk(
        &mut self,
        position: ChunkPosition,
        length: usize,
        load_data: impl FnOnce() -> Result<ChunkBuffer> + Send + 'static,
        permits: ChunkPermits,
    ) -> Result<()> {
        assert!(self.stored_indexes.insert(position.stored_index), "a stored index is repeated");
        let chunk_size = self.client.parameters().chunk_size;
        let start_hashing = move |key: Option<BlobKey>| {
            let hash_chunk = move || {
                Ok(HashedChunk::new(chunk_size, position, key.as_ref(), load_data()?, permits))
            };
            if length <= MAX_INLINE_HASH_BYTES {
                std::future::ready(hash_chunk()).boxed()
            } else {
                spawn_blocking(hash_chunk).map(|result| join_task(result)?).boxed()
            }
        };
        let chunk = match self.key.try_choose_key(&self.client)? {
            Some(key) => start_hashing(key),
            None => {
                let hashing = tokio::spawn(self.key.clone().wait_for_key().then(start_hashing));
                AbortOnDropHandle::new(hashing).map(|result| join_task(result)?).boxed()
            }
        };
        if self.get_or_start_task(length).sender.send(chunk).await.is_err() {
            return Err(self.take_task_failure().await);
        }
        Ok(())
    }

    /// Waits until every chunk is stored on at least 3 peers.
    pub async fn finish(&mut self) -> Result<StoredContent> {
        // A wait for the window can start the task before the input turns out to be empty.
        self.task.take_if(|_| self.stored_indexes.is_empty());
        let mut content = self.join_upload_task().await?;
        content.set_encoding(self.planner.build_striping(), self.key.get_key().flatten());
        Ok(content)
    }

    /// `chunk_bytes` is the length of the next chunk. A short one is the last.
    fn get_or_start_task(&mut self, chunk_bytes: usize) -> &mut UploadTask {
        self.task.get_or_insert_with(|| {
            let (sender, receiver) = mpsc::channel(MAX_CONCURRENT_CHUNKS);
            let (permission, is_permitted) = watch::channel(false);
            let (client, volume) = (self.client.clone(), self.volume.clone());
            let max_small_bytes = MAX_PACKED_BYTES.min(client.parameters().chunk_size.bytes() - 1);
            let is_small = chunk_bytes as u64 <= max_small_bytes;
            let upload = upload_blob(
                client,
                volume,
                self.expected_bytes,
                is_small,
                receiver,
                permission,
                self.key.clone(),
            );
            UploadTask {
                sender,
                is_permitted,
                handle: AbortOnDropHandle::new(tokio::spawn(upload)),
            }
        })
    }

    /// The task ends before its input only with an error.
    async fn take_task_failure(&mut self) -> Error {
        let error = self.join_upload_task().await.err();
        error.unwrap_or(Error::Unavailable("the upload ended".to_owned()))
    }

    async fn join_upload_task(&mut self) -> Result<StoredContent> {
        let Some(UploadTask { sender, handle, .. }) = self.task.take() else {
            return Ok(StoredContent::new_empty());
        };
        drop(sender);
        join_task(handle.await)?
    }
}

/// Propagates the panic of a task. A task is cancelled only when the runtime shuts down.
pub(crate) fn join_task<T>(result: Result<T, JoinError>) -> Result<T> {
    result.map_err(|error| match error.try_into_panic() {
        Ok(payload) => std::panic::resume_unwind(payload),
        Err(_) => Error::Unavailable("the runtime is shutting down".to_owned()),
    })
}
