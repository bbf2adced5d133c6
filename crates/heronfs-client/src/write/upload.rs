//! The streaming writer of one file's content.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::sync::Arc;

use bytes::BufMut;
use heronfs_proto::index::Striping;
use heronfs_proto::path::Name;
use heronfs_proto::{BLOCK_BYTES, ChunkSize, MAX_CHUNKS_PER_BLOB};
use heronfs_transfer::WindowPermit;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::task::spawn_blocking;

use super::chunk::{ChunkPermits, ChunkPosition};
use super::chunk_buffer::ChunkBuffer;
use super::chunk_sender::{ChunkSender, MIN_WINDOW_SHARE, join_task};
use super::input_reader::InputReader;
use super::local_file::{has_changed, has_reliable_timestamps, hash_file, read_attributes};
use super::lookahead::Lookahead;
use super::{BackingFile, StoredContent};
use crate::{Client, Error, Result};

/// The default pipe buffer of 64 KiB costs the producer and the reader a wake-up for each block.
const PIPE_BYTES: usize = 1 << 20;
/// Content of unknown length is read ahead after this many chunks, so a small file needs no backlog.
const LOOKAHEAD_START_COUNT: u32 = 4;

/// Content that is being stored. Nothing is visible before [`Client::commit`], and dropping the
/// upload discards it.
///
/// It buffers at most three chunks. All uploads of a client share a window for the chunks in flight,
/// of 64 to 320 MiB by the rate of the link. Content of unknown length that arrives faster than it is
/// sent waits in temporary files, of at most 4 GiB, so that it can use several chains at once.
pub struct Upload {
    client: Client,
    /// The length of the content, if it is known exactly.
    length: Option<u64>,
    /// The start of the next chunk.
    buffer: ChunkBuffer,
    chunk_count: u32,
    sent_bytes: u64,
    order: ChunkOrder,
    is_order_chosen: bool,
    backing_file: Option<BackingFile>,
    stage: Stage,
}

/// The order in which the chunks are read and stored.
enum ChunkOrder {
    Sequential,
    /// The blob is striped for this number of chunks.
    Striped(u32),
    /// The blob is stored in order, and a file is read at these chunk indexes, in turn from several
    /// segments. This gives parallel chains below feature level 3.
    Interleaved(Vec<u32>),
}

enum Stage {
    Sending(ChunkSender),
    ReadingAhead(Lookahead),
    Failed(Error),
}

impl Client {
    /// Starts to store content in `volume`. `expected_bytes` is its length if known, else 0.
    /// Under a quota it is reserved at the start, and stays charged if the content is shorter.
    pub fn start_upload(&self, volume: &Name, expected_bytes: u64) -> Upload {
        let stage = match validate_length(self.parameters().chunk_size, expected_bytes) {
            Ok(()) => {
                Stage::Sending(ChunkSender::new(self.clone(), volume.clone(), expected_bytes))
            }
            Err(error) => Stage::Failed(error),
        };
        Upload {
            client: self.clone(),
            length: None,
            buffer: ChunkBuffer::default(),
            chunk_count: 0,
            sent_bytes: 0,
            order: ChunkOrder::Sequential,
            is_order_chosen: false,
            backing_file: None,
            stage,
        }
    }

    /// Like [`Self::start_upload`], for content of exactly `length` bytes, which is striped without
    /// temporary files. With any other length, the upload may fail.
    pub fn start_upload_with_length(&self, volume: &Name, length: u64) -> Upload {
        Upload { length: Some(length), ..self.start_upload(volume, length) }
    }

    /// Like [`Self::start_upload_with_length`], for a blob that stores its content in order.
    pub(crate) fn start_unstriped_upload(&self, volume: &Name, length: u64) -> Upload {
        Upload { is_order_chosen: true, ..self.start_upload_with_length(volume, length) }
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
    /// Reads content that it cannot send at once from `backing_file`, instead of temporary files. If
    /// that has other bytes by then, the upload fails as unavailable.
    pub fn with_backing_file(self, backing_file: BackingFile) -> Self {
        Self { backing_file: Some(backing_file), ..self }
    }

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
    /// it reads straight into the chunks, and at most three beyond the room in the window.
    ///
    /// It fails if a regular file changes meanwhile, because the content would mix two states.
    /// If its timestamps cannot prove the absence of a change, it is read twice.
    pub async fn finish_with_file(mut self, mut file: File) -> Result<StoredContent> {
        let metadata = file.metadata().map_err(describe_input_error)?;
        let start_offset = file.stream_position().ok().filter(|_| metadata.is_file());
        let file_range = start_offset.map(|offset| offset..metadata.len().max(offset));
        // A file in /proc has the length 0, and other content in each read.
        let reread_offset = start_offset
            .filter(|_| metadata.len() > 0 && !has_reliable_timestamps(&file, &metadata));
        // This fails unless the input is a pipe, and the default size still works.
        let _ = rustix::pipe::fcntl_setpipe_size(&file, PIPE_BYTES);
        let file = Arc::new(file);
        let result = self.send_file(&file, file_range).await;
        if !metadata.is_file() {
            result?;
            return self.finish().await;
        }
        let build_change_error = || {
            describe_input_error(io::Error::other(
                "it changed while it was read; nothing was stored",
            ))
        };
        if has_changed(&metadata, &file.metadata().map_err(describe_input_error)?) {
            return Err(build_change_error());
        }
        result?;
        // This precedes `finish`, which ends the keep-alives of the upload.
        let reread = move || reread_offset.map(|offset| hash_file(&file, offset)).transpose();
        // One block that was just read is in the page cache, and takes less time than waking a thread.
        let second_hash = match reread_offset.is_none() || metadata.len() <= BLOCK_BYTES as u64 {
            true => reread(),
            false => join_task(spawn_blocking(reread).await)?,
        };
        let second_hash = second_hash.map_err(describe_input_error)?;
        let mut content = self.finish().await?;
        if second_hash.is_some_and(|hash| hash != content.blake3()) {
            return Err(build_change_error());
        }
        content.file_attributes = read_attributes(&metadata);
        Ok(content)
    }

    /// Returns whether the upload has failed, which can also happen between calls.
    pub fn has_failed(&self) -> bool {
        match &self.stage {
            Stage::Sending(sender) => {
                sender.get_liveness().is_some_and(|it| it.has_changed().is_err())
            }
            Stage::ReadingAhead(lookahead) => lookahead.has_failed(),
            Stage::Failed(_) => true,
        }
    }

    /// Waits until every chunk is stored on at least 3 peers.
    pub async fn finish(mut self) -> Result<StoredContent> {
        if self.buffer.len() > 0 {
            self.send_buffer().await?;
        }
        match (&mut self.stage, self.length) {
            (Stage::Failed(error), _) => Err(error.clone()),
            (_, Some(length))
                if length != self.sent_bytes && !matches!(self.order, ChunkOrder::Sequential) =>
            {
                Err(describe_length_error(self.sent_bytes, length))
            }
            (Stage::Sending(sender), _) => sender.finish().await,
            (Stage::ReadingAhead(lookahead), _) => lookahead.finish().await,
        }
    }

    /// Sends the rest of `file`, which is `file_range` if it is a regular one.
    async fn send_file(&mut self, file: &Arc<File>, file_range: Option<Range<u64>>) -> Result<()> {
        let chunk_size = self.client.parameters().chunk_size;
        let file_bytes = file_range.as_ref().map(|range| range.end - range.start);
        if self.chunk_count == 0 && self.buffer.len() == 0 {
            self.length = self.length.or(file_bytes.filter(|&length| length > 0));
            self.choose_order(file_bytes.is_some() && file_bytes == self.length).await;
        }
        let mut remaining_bytes = file_bytes.unwrap_or(u64::MAX);
        loop {
            if let Some(reader) = self.try_spawn_reader(file) {
                return self.send_input(reader).await;
            }
            let missing_bytes = self.count_missing_bytes();
            let expected_bytes = remaining_bytes.min(missing_bytes as u64) as usize;
            let permit = self.acquire_window(self.buffer.len() + expected_bytes).await?;
            if expected_bytes == missing_bytes {
                self.reserve_buffer(missing_bytes);
            }
            let offset = (self.get_interleaved_index().zip(file_range.as_ref()))
                .map(|(index, range)| range.start + chunk_size.get_chunk_offset(index));
            let (file, mut buffer) = (file.clone(), std::mem::take(&mut self.buffer));
            let read_chunk = move || {
                offset.map(|offset| (&*file).seek(SeekFrom::Start(offset))).transpose()?;
                let bytes = buffer.get_bytes_mut();
                bytes.reserve_exact(expected_bytes);
                (&*file).take(missing_bytes as u64).read_to_end(bytes).map(|_| buffer)
            };
            let buffer =
                join_task(spawn_blocking(read_chunk).await)?.map_err(describe_input_error)?;
            let is_last = buffer.len() < self.get_chunk_bytes();
            remaining_bytes = remaining_bytes.saturating_sub(missing_bytes as u64);
            if buffer.len() > 0 {
                self.send_chunk(buffer, permit).await?;
            }
            if is_last {
                return Ok(());
            }
        }
    }

    /// Only parallel chains can be faster than reads that alternate with the task.
    fn try_spawn_reader(&self, file: &Arc<File>) -> Option<InputReader> {
        let is_parallel = matches!(self.order, ChunkOrder::Striped(_))
            || matches!(self.stage, Stage::ReadingAhead(_));
        let buffers = &self.client.write_state().chunk_buffers;
        (is_parallel && self.buffer.len() == 0).then(|| {
            InputReader::try_spawn(file.clone(), buffers.clone(), self.get_chunk_bytes())
        })?
    }

    async fn send_input(&mut self, mut reader: InputReader) -> Result<()> {
        loop {
            self.buffer = reader.read_chunk().await.map_err(describe_input_error)?;
            let is_last = self.count_missing_bytes() > 0;
            if self.buffer.len() > 0 {
                self.send_buffer().await?;
            }
            if is_last {
                return Ok(());
            }
        }
    }

    /// Chooses the order for a known length, before the first chunk.
    async fn choose_order(&mut self, is_seekable: bool) {
        let Some(length) = self.length.filter(|_| !self.is_order_chosen) else { return };
        self.is_order_chosen = true;
        let chunk_size = self.client.parameters().chunk_size;
        if let Err(error) = validate_length(chunk_size, length) {
            self.stage = Stage::Failed(error);
            return;
        }
        let chunk_count = chunk_size.count_chunks(length);
        let striping = Striping::from_chunk_count(chunk_count);
        if !striping.is_striped() {
            return;
        }
        if self.client.can_record_intent().await {
            self.order = ChunkOrder::Striped(chunk_count);
        } else if is_seekable {
            self.order = ChunkOrder::Interleaved(striping.list_stored_indexes(chunk_count));
        }
    }

    fn get_interleaved_index(&self) -> Option<u32> {
        let ChunkOrder::Interleaved(indexes) = &self.order else { return None };
        indexes.get(self.chunk_count as usize).copied()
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

    /// A backlog acquires the window itself, so with one the result is `None`.
    async fn acquire_window(&mut self, byte_count: usize) -> Result<Option<WindowPermit>> {
        let result = match &mut self.stage {
            Stage::Sending(sender) => sender.acquire_window(byte_count).await.map(Some),
            Stage::ReadingAhead(_) => Ok(None),
            Stage::Failed(error) => Err(error.clone()),
        };
        result.inspect_err(|error| self.stage = Stage::Failed(error.clone()))
    }

    async fn send_chunk_if_full(&mut self) -> Result<()> {
        if self.count_missing_bytes() == 0 { self.send_buffer().await } else { Ok(()) }
    }

    async fn send_buffer(&mut self) -> Result<()> {
        self.choose_order(false).await;
        let permit = self.acquire_window(self.buffer.len()).await?;
        let data = std::mem::take(&mut self.buffer);
        self.send_chunk(data, permit).await
    }

    async fn send_chunk(&mut self, data: ChunkBuffer, permit: Option<WindowPermit>) -> Result<()> {
        let result = self.pass_chunk(data.shrink_to_content(), permit).await;
        result.inspect_err(|error| self.stage = Stage::Failed(error.clone()))?;
        if self.chunk_count == LOOKAHEAD_START_COUNT
            && self.length.is_none()
            && self.client.can_record_intent().await
        {
            let cancellation = Stage::Failed(Error::Unavailable("the upload ended".to_owned()));
            if let Stage::Sending(sender) = std::mem::replace(&mut self.stage, cancellation) {
                let lookahead = Lookahead::new(
                    self.client.clone(),
                    sender,
                    self.chunk_count,
                    self.backing_file.take(),
                );
                self.stage = Stage::ReadingAhead(lookahead);
            }
        }
        Ok(())
    }

    async fn pass_chunk(&mut self, data: ChunkBuffer, permit: Option<WindowPermit>) -> Result<()> {
        let content_index = self.get_interleaved_index().unwrap_or(self.chunk_count);
        self.chunk_count += 1;
        self.sent_bytes += data.len() as u64;
        validate_length(self.client.parameters().chunk_size, self.sent_bytes)?;
        let sender = match &mut self.stage {
            Stage::Sending(sender) => sender,
            Stage::ReadingAhead(lookahead) => return lookahead.push_chunk(data).await,
            Stage::Failed(error) => return Err(error.clone()),
        };
        let stored_index = match self.order {
            ChunkOrder::Sequential => sender.planner.assign_chunk(self.chunk_count, false),
            ChunkOrder::Striped(chunk_count) => sender.planner.assign_chunk(chunk_count, true),
            ChunkOrder::Interleaved(_) => Some(content_index),
        };
        let build_error =
            || describe_length_error(self.sent_bytes, self.length.unwrap_or_default());
        let position =
            ChunkPosition { content_index, stored_index: stored_index.ok_or_else(build_error)? };
        let permits =
            ChunkPermits { _window: permit.expect("a sender gives a permit"), queue: None };
        sender.send_chunk(position, data.len(), || Ok(data), permits).await
    }
}

fn describe_input_error(cause: io::Error) -> Error {
    Error::from_io("cannot read the input", cause)
}

fn describe_length_error(actual_bytes: u64, expected_bytes: u64) -> Error {
    let qualifier = if actual_bytes > expected_bytes { "at least " } else { "" };
    let cause = format!(
        "it has {qualifier}{actual_bytes} bytes, expected {expected_bytes}; nothing was stored"
    );
    describe_input_error(io::Error::other(cause))
}
