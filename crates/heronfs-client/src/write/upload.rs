//! The streaming writer of one file's content.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::pin::pin;
use std::sync::Arc;

use bytes::{BufMut, Bytes};
use futures::FutureExt;
use heronfs_proto::path::Name;
use heronfs_proto::{BLOCK_BYTES, ChunkSize, MAX_CHUNKS_PER_BLOB};
use heronfs_transfer::{MAX_CONCURRENT_CHUNKS, UPLOAD_WINDOW_BYTES};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};
use tokio::task::{JoinError, spawn_blocking};
use tokio_util::task::AbortOnDropHandle;

use super::StoredContent;
use super::chunk::HashedChunk;
use super::chunk_buffer::ChunkBuffer;
use super::local_file::{has_changed, has_reliable_timestamps, hash_file, read_attributes};
use super::upload_task::{LINK_CHECKS_PER_TIMEOUT, PendingChunk, upload_blob};
use crate::{Client, Error, Result};

/// A chunk takes at least this much of the window, which bounds the number of chunks in flight.
const MIN_WINDOW_SHARE: usize = UPLOAD_WINDOW_BYTES / MAX_CONCURRENT_CHUNKS;
/// Uploads that wait for their index leave this much of the window to those of other volumes.
const RESERVED_WINDOW_BYTES: usize = UPLOAD_WINDOW_BYTES / 2;
/// Up to this size, hashing takes less time than a handover to another thread.
const MAX_INLINE_HASH_BYTES: usize = 2 * BLOCK_BYTES;
/// The default pipe buffer of 64 KiB costs the producer and the reader a wake-up for each block.
const PIPE_BYTES: usize = 1 << 20;

/// Content that is being stored. Nothing is visible before [`Client::commit`], and dropping the
/// upload discards it.
///
/// It buffers at most one chunk. All uploads of a client share 64 MiB for the chunks in flight.
pub struct Upload {
    client: Client,
    volume: Name,
    expected_bytes: u64,
    /// The start of the next chunk.
    buffer: ChunkBuffer,
    chunk_count: u32,
    /// Started for the first chunk, so an empty file allocates no blob.
    task: Option<UploadTask>,
    failure: Option<Error>,
}

struct UploadTask {
    sender: mpsc::Sender<PendingChunk>,
    /// Whether the index has permitted every chunk so far.
    is_permitted: watch::Receiver<bool>,
    handle: AbortOnDropHandle<Result<StoredContent>>,
}

impl Client {
    /// Starts to store content in `volume`. `expected_bytes` is its length if known, else 0.
    /// Under a quota it is reserved at the start, and stays charged if the content is shorter.
    pub fn start_upload(&self, volume: &Name, expected_bytes: u64) -> Upload {
        Upload {
            client: self.clone(),
            volume: volume.clone(),
            expected_bytes,
            buffer: ChunkBuffer::default(),
            chunk_count: 0,
            task: None,
            failure: validate_length(self.parameters().chunk_size, expected_bytes).err(),
        }
    }
}

fn validate_length(chunk_size: ChunkSize, length: u64) -> Result<()> {
    let limit_bytes = chunk_size.get_chunk_offset(MAX_CHUNKS_PER_BLOB);
    if length > limit_bytes {
        let message = format!("the content exceeds the limit of {limit_bytes} bytes");
        return Err(Error::InvalidArgument(message));
    }
    Ok(())
}

impl Upload {
    /// Appends `data`. After an error or a cancelled call, the upload must be dropped.
    pub async fn write(&mut self, mut data: &[u8]) -> Result<()> {
        while !data.is_empty() {
            let (head, rest) = data.split_at(data.len().min(self.count_missing_bytes()));
            self.reserve_buffer(head.len());
            self.buffer.get_bytes_mut().extend_from_slice(head);
            self.send_chunk_if_full().await?;
            data = rest;
        }
        Ok(())
    }

    /// Appends everything that `reader` yields.
    pub async fn write_from(&mut self, mut reader: impl AsyncRead + Unpin) -> Result<()> {
        loop {
            let missing_bytes = self.count_missing_bytes();
            self.reserve_buffer(missing_bytes.min(BLOCK_BYTES));
            let result =
                reader.read_buf(&mut self.buffer.get_bytes_mut().limit(missing_bytes)).await;
            if result.map_err(|cause| Error::from_io("cannot read the input", cause))? == 0 {
                return Ok(());
            }
            self.send_chunk_if_full().await?;
        }
    }

    /// Appends the rest of `file`, which may be a pipe, and finishes. Unlike [`Self::write_from`],
    /// it reads straight into the chunks, and only once the window has room for them.
    ///
    /// It fails if a regular file changes meanwhile, because the content would mix two states.
    /// If its timestamps cannot prove the absence of a change, it is read twice.
    pub async fn finish_with_file(mut self, mut file: File) -> Result<StoredContent> {
        let wrap_error = |cause| Error::from_io("cannot read the input", cause);
        let metadata = file.metadata().map_err(wrap_error)?;
        let start_offset = file.stream_position().ok().filter(|_| metadata.is_file());
        let mut remaining_bytes =
            start_offset.map_or(u64::MAX, |offset| metadata.len().saturating_sub(offset));
        // A file in /proc has the length 0, and other content in each read.
        let reread_offset = start_offset
            .filter(|_| metadata.len() > 0 && !has_reliable_timestamps(&file, &metadata));
        // This fails unless the input is a pipe, and the default size still works.
        let _ = rustix::pipe::fcntl_setpipe_size(&file, PIPE_BYTES);
        let file = Arc::new(file);
        loop {
            let missing_bytes = self.count_missing_bytes();
            let expected_bytes = remaining_bytes.min(missing_bytes as u64) as usize;
            let permit = self.acquire_window(self.buffer.len() + expected_bytes).await?;
            if expected_bytes == missing_bytes {
                self.reserve_buffer(missing_bytes);
            }
            let (file, mut buffer) = (file.clone(), std::mem::take(&mut self.buffer));
            let read_chunk = move || {
                let bytes = buffer.get_bytes_mut();
                bytes.reserve_exact(expected_bytes);
                (&*file).take(missing_bytes as u64).read_to_end(bytes).map(|_| buffer)
            };
            let buffer = join_task(spawn_blocking(read_chunk).await)?.map_err(wrap_error)?;
            let is_last = buffer.len() < self.get_chunk_bytes();
            remaining_bytes = remaining_bytes.saturating_sub(missing_bytes as u64);
            if buffer.len() > 0 {
                self.send_chunk(buffer.into(), permit).await?;
            }
            if is_last {
                break;
            }
        }
        if !metadata.is_file() {
            return self.finish().await;
        }
        let build_change_error =
            || wrap_error(io::Error::other("it changed while it was read; nothing was stored"));
        if has_changed(&metadata, &file.metadata().map_err(wrap_error)?) {
            return Err(build_change_error());
        }
        // This precedes `finish`, which ends the keep-alives of the upload.
        let reread = move || reread_offset.map(|offset| hash_file(&file, offset)).transpose();
        let second_hash = join_task(spawn_blocking(reread).await)?.map_err(wrap_error)?;
        let mut content = self.finish().await?;
        if second_hash.is_some_and(|hash| hash != content.blake3()) {
            return Err(build_change_error());
        }
        content.file_attributes = read_attributes(&metadata);
        Ok(content)
    }

    /// Returns whether the upload has failed, which can also happen between calls.
    pub fn has_failed(&self) -> bool {
        self.failure.is_some() || self.task.as_ref().is_some_and(|task| task.handle.is_finished())
    }

    /// Waits until every chunk is stored on at least 3 peers.
    pub async fn finish(mut self) -> Result<StoredContent> {
        if self.buffer.len() > 0 {
            self.send_buffer().await?;
        }
        // A wait for the window can start the task before the input turns out to be empty.
        self.task.take_if(|_| self.chunk_count == 0);
        self.join_upload_task().await
    }

    fn get_chunk_bytes(&self) -> usize {
        self.client.parameters().chunk_size.bytes() as usize
    }

    fn count_missing_bytes(&self) -> usize {
        self.get_chunk_bytes() - self.buffer.len()
    }

    /// Keeps the buffer of a small file small, and grows any other in one step.
    fn reserve_buffer(&mut self, byte_count: usize) {
        let is_small = self.chunk_count == 0 && self.buffer.len() + byte_count <= MIN_WINDOW_SHARE;
        if is_small {
            self.buffer.get_bytes_mut().reserve(byte_count);
        } else {
            let chunk_bytes = self.get_chunk_bytes();
            self.buffer.reserve_chunk(&self.client.write_state().chunk_buffers, chunk_bytes);
        }
    }

    /// Fails if no upload of the client makes progress for the timeout.
    async fn acquire_window(&mut self, byte_count: usize) -> Result<OwnedSemaphorePermit> {
        self.failure.clone().map_or(Ok(()), Err)?;
        let window = self.client.write_state().window.clone();
        let permit_count = byte_count.max(MIN_WINDOW_SHARE);
        if byte_count > 0
            && window.available_permits() < RESERVED_WINDOW_BYTES + permit_count
            && self.get_or_start_task().is_permitted.wait_for(|&it| it).await.is_err()
        {
            return Err(self.record_task_failure().await);
        }
        let (uploader, timeout) = (&self.client.write_state().uploader, self.client.timeout());
        let mut permit = pin!(window.acquire_many_owned(permit_count as u32));
        let mut idle_count = 0;
        while idle_count < LINK_CHECKS_PER_TIMEOUT {
            let progress_at = uploader.get_last_progress();
            if let Ok(permit) =
                tokio::time::timeout(timeout / LINK_CHECKS_PER_TIMEOUT, &mut permit).await
            {
                return permit.map_err(|_| Error::Unavailable("the client is closed".to_owned()));
            }
            idle_count =
                if uploader.get_last_progress() == progress_at { idle_count + 1 } else { 0 };
        }
        let cause = format!("no holder received a byte of the earlier chunks in {timeout:?}");
        Err(self.failure.insert(Error::Unavailable(cause)).clone())
    }

    fn get_or_start_task(&mut self) -> &mut UploadTask {
        self.task.get_or_insert_with(|| {
            let (sender, receiver) = mpsc::channel(MAX_CONCURRENT_CHUNKS);
            let (permission, is_permitted) = watch::channel(false);
            let (client, volume) = (self.client.clone(), self.volume.clone());
            let upload = upload_blob(client, volume, self.expected_bytes, receiver, permission);
            UploadTask {
                sender,
                is_permitted,
                handle: AbortOnDropHandle::new(tokio::spawn(upload)),
            }
        })
    }

    /// The task ends before its input only with an error.
    async fn record_task_failure(&mut self) -> Error {
        let error = self.join_upload_task().await.err();
        self.failure
            .insert(error.unwrap_or(Error::Unavailable("the upload ended".to_owned())))
            .clone()
    }

    async fn send_chunk_if_full(&mut self) -> Result<()> {
        if self.count_missing_bytes() == 0 { self.send_buffer().await } else { Ok(()) }
    }

    async fn send_buffer(&mut self) -> Result<()> {
        let permit = self.acquire_window(self.buffer.len()).await?;
        let data = std::mem::take(&mut self.buffer).into();
        self.send_chunk(data, permit).await
    }

    async fn send_chunk(&mut self, data: Bytes, permit: OwnedSemaphorePermit) -> Result<()> {
        let (chunk_size, chunk_index) = (self.client.parameters().chunk_size, self.chunk_count);
        if let Err(error) =
            validate_length(chunk_size, chunk_size.get_chunk_offset(chunk_index) + 1)
        {
            self.failure.get_or_insert(error);
        }
        if let Some(error) = &self.failure {
            return Err(error.clone());
        }
        self.chunk_count += 1;
        let is_small = data.len() <= MAX_INLINE_HASH_BYTES;
        let hash_chunk = move || HashedChunk::new(chunk_size, chunk_index, data, permit);
        let chunk = if is_small {
            std::future::ready(Ok(hash_chunk())).boxed()
        } else {
            spawn_blocking(hash_chunk).map(join_task).boxed()
        };
        if self.get_or_start_task().sender.send(chunk).await.is_err() {
            return Err(self.record_task_failure().await);
        }
        Ok(())
    }

    async fn join_upload_task(&mut self) -> Result<StoredContent> {
        if let Some(error) = &self.failure {
            return Err(error.clone());
        }
        let Some(UploadTask { sender, handle, .. }) = self.task.take() else {
            return Ok(StoredContent::new_empty());
        };
        drop(sender);
        join_task(handle.await)?
    }
}

/// Propagates the panic of a task. A task is cancelled only when the runtime shuts down.
pub(super) fn join_task<T>(result: Result<T, JoinError>) -> Result<T> {
    result.map_err(|error| match error.try_into_panic() {
        Ok(payload) => std::panic::resume_unwind(payload),
        Err(_) => Error::Unavailable("the runtime is shutting down".to_owned()),
    })
}
