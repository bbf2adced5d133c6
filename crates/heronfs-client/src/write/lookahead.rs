//! Reads content of unknown length ahead of its upload, so that it can be striped.
//!
//! A further segment may open only once the input is known to reach it, or a short file would depend
//! on more holder sets than its length needs (`journal/striping.md`). So the chunks that the upload is
//! not ready for wait in a backlog, mostly in temporary files, and each 64 of them permit one more chain.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use heronfs_proto::CHUNKS_PER_SEGMENT;
use heronfs_proto::index::MAX_STRIPE_WIDTH;
use heronfs_transfer::Window;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use super::StoredContent;
use super::backing_file::{BackedChunk, BackingFile};
use super::backlog_window::BacklogPermit;
use super::chunk::{ChunkPermits, ChunkPosition};
use super::chunk_buffer::ChunkBuffer;
use super::chunk_sender::{ChunkSender, MIN_WINDOW_SHARE, join_task};
use super::spool::{MAX_CONCURRENT_SPOOL_WRITES, Spool, SpooledChunk};
use crate::{Client, Error, Result};

/// The backlog has at most what the link sends in this time, which bounds the wait at the end of the
/// input. One chain of 100 Mbit/s sends more than a segment of 256 MiB in it.
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(24);
/// The chunks that may have a stored index before their transmission starts: this many, and
/// [`QUEUED_CHUNKS_PER_SEGMENT`] for each open segment. A later assignment knows more of the input.
const MIN_QUEUED_CHUNK_COUNT: usize = 3;
const QUEUED_CHUNKS_PER_SEGMENT: usize = 2;
const MAX_MEMORY_BACKLOG_COUNT: u32 = 8;

enum ChunkData {
    /// With a share of the window, if that had room.
    Memory(ChunkBuffer, Option<BacklogPermit>),
    Spooled(SpooledChunk),
    Backed(BackedChunk),
}

type StoreFunction = Box<dyn FnOnce(ChunkBuffer) -> ChunkData + Send>;
/// The length of a chunk, and its data once the write to the spool has ended.
type BacklogItem = (usize, BoxFuture<'static, Result<ChunkData>>);

/// What the task of a backlog tells its input.
#[derive(Clone, Copy)]
struct Demand {
    /// The chunks of the upload that have left the backlog, or were never in it.
    taken_count: u32,
    /// The task cannot continue before the input has this many chunks, or ends.
    required_count: u32,
}

/// The input end of a backlog. A task takes the chunks from it.
pub(super) struct Lookahead {
    client: Client,
    backing_file: Option<BackingFile>,
    spool: Spool,
    spool_writes: Arc<Semaphore>,
    /// The chunks of the whole upload so far.
    chunk_count: u32,
    sender: Option<mpsc::UnboundedSender<BacklogItem>>,
    demand: watch::Receiver<Demand>,
    liveness: Option<watch::Receiver<bool>>,
    task: AbortOnDropHandle<Result<StoredContent>>,
}

impl Lookahead {
    /// Continues the upload of `sender`, which has sent `chunk_count` chunks.
    pub fn new(
        client: Client,
        sender: ChunkSender,
        chunk_count: u32,
        backing_file: Option<BackingFile>,
    ) -> Self {
        let (item_sender, items) = mpsc::unbounded_channel();
        let (demand_sender, demand) =
            watch::channel(Demand { taken_count: chunk_count, required_count: 0 });
        let (directory, liveness) =
            (client.config().cache_directory.clone(), sender.get_liveness().cloned());
        let task = send_backlog(client.clone(), sender, items, demand_sender);
        Self {
            spool: Spool::new(directory, client.write_state().spooled_bytes.clone()),
            client,
            backing_file,
            spool_writes: Arc::new(Semaphore::new(MAX_CONCURRENT_SPOOL_WRITES)),
            chunk_count,
            sender: Some(item_sender),
            demand,
            liveness,
            task: AbortOnDropHandle::new(tokio::spawn(task)),
        }
    }

    pub fn has_failed(&self) -> bool {
        self.task.is_finished() || self.liveness.iter().any(|it| it.has_changed().is_err())
    }

    /// Appends a chunk, once the backlog has room or the task needs it. After an error, the
    /// lookahead must be dropped.
    pub async fn push_chunk(&mut self, data: ChunkBuffer) -> Result<()> {
        let length = data.len();
        let data = loop {
            let demand = *self.demand.borrow_and_update();
            if self.has_failed() || self.demand.has_changed().is_err() {
                let error = self.finish().await.err();
                return Err(error.unwrap_or(Error::Unavailable("the upload ended".to_owned())));
            }
            let backlog_count = self.chunk_count - demand.taken_count;
            let is_required = demand.required_count > self.chunk_count;
            let permit = self.try_acquire_window(length, backlog_count);
            let needs_spool = permit.is_none() && backlog_count > 0;
            let limit_bytes = if is_required { u64::MAX } else { self.compute_limit() };
            if needs_spool
                && let Some(store_data) = self.allocate_chunk(length, backlog_count, limit_bytes)
            {
                let permit = self.spool_writes.clone().acquire_owned().await;
                break spawn_blocking(move || (store_data(data), permit).0).map(join_task).boxed();
            }
            // Without a spool, the task requires at most the rest of one segment.
            if !needs_spool || is_required {
                break std::future::ready(Ok(ChunkData::Memory(data, permit))).boxed();
            }
            let _ = self.demand.changed().await;
        };
        self.chunk_count += 1;
        if let Some(sender) = &self.sender {
            // The next call reports the failure of the task.
            let _ = sender.send((length, data));
        }
        Ok(())
    }

    /// Ends the input, and waits until every chunk is stored on at least 3 peers.
    pub async fn finish(&mut self) -> Result<StoredContent> {
        self.sender = None;
        join_task((&mut self.task).await)?
    }

    /// A short backlog stays in memory.
    fn try_acquire_window(&self, length: usize, backlog_count: u32) -> Option<BacklogPermit> {
        let state = self.client.write_state();
        let (window, share_bytes) = (state.uploader.get_window(), length.max(MIN_WINDOW_SHARE));
        (backlog_count < MAX_MEMORY_BACKLOG_COUNT)
            .then(|| state.backlog_window.try_acquire_bytes(window, share_bytes))?
    }

    /// Returns the bytes that may be in the client's temporary files, or in a backlog with a backing file.
    fn compute_limit(&self) -> u64 {
        let segment_bytes =
            self.client.parameters().chunk_size.get_chunk_offset(CHUNKS_PER_SEGMENT);
        let rate = self.client.write_state().uploader.get_link_rate();
        let link_bytes = rate.map(|rate| (rate * MAX_BACKLOG_DURATION.as_secs_f64()) as u64);
        link_bytes.unwrap_or(segment_bytes).min(u64::from(MAX_STRIPE_WIDTH) * segment_bytes)
    }

    /// Returns the blocking function that moves the next chunk out of memory, if there is room for it.
    fn allocate_chunk(
        &mut self,
        length: usize,
        backlog_count: u32,
        limit_bytes: u64,
    ) -> Option<StoreFunction> {
        let chunk_size = self.client.parameters().chunk_size;
        let offset = chunk_size.get_chunk_offset(self.chunk_count);
        let has_chunk = |file: &BackingFile| offset + length as u64 <= file.get_length();
        if let Some(file) = self.backing_file.clone().filter(has_chunk) {
            let describe_chunk = move |data: ChunkBuffer| {
                ChunkData::Backed(file.describe_chunk(offset, data.as_ref()))
            };
            let has_room = chunk_size.get_chunk_offset(backlog_count) < limit_bytes;
            return has_room.then(|| Box::new(describe_chunk) as StoreFunction);
        }
        let mut chunk = self.spool.allocate_chunk(length, limit_bytes)?;
        Some(Box::new(move |data| match chunk.write_data(data.as_ref()) {
            Ok(()) => ChunkData::Spooled(chunk),
            Err(_) => ChunkData::Memory(data, None),
        }))
    }
}

/// Passes the chunks from `items` to `sender`, each as late as keeps the chains busy.
async fn send_backlog(
    client: Client,
    mut sender: ChunkSender,
    mut items: mpsc::UnboundedReceiver<BacklogItem>,
    demand: watch::Sender<Demand>,
) -> Result<StoredContent> {
    let (queue, mut backlog, mut is_ended) = (Window::new(0), VecDeque::new(), false);
    let chunk_bytes = client.parameters().chunk_size.bytes() as usize;
    let mut content_index = demand.borrow().taken_count;
    loop {
        let width = sender.planner.get_width() as usize;
        queue.set_size(chunk_bytes * (MIN_QUEUED_CHUNK_COUNT + QUEUED_CHUNKS_PER_SEGMENT * width));
        let queue_permit = queue.acquire_bytes(chunk_bytes).await;
        let stored_index = loop {
            while !is_ended && (!items.is_empty() || items.is_closed()) {
                is_ended = receive_item(&mut items, &mut backlog).await;
            }
            let known_count = content_index + backlog.len() as u32;
            match sender.planner.assign_chunk(known_count, is_ended) {
                Some(stored_index) => break stored_index,
                None if is_ended => return sender.finish().await,
                None => demand.send_modify(|it| it.required_count = known_count + 1),
            }
            is_ended = receive_item(&mut items, &mut backlog).await;
        };
        let (length, data) = backlog.pop_front().expect("an assigned chunk is known");
        let mut data = data.await?;
        let permit = match &mut data {
            ChunkData::Memory(_, permit @ Some(_)) => permit.take().expect("it is checked").upload,
            _ => sender.acquire_window(length).await?,
        };
        let position = ChunkPosition { content_index, stored_index };
        content_index += 1;
        demand.send_modify(|it| it.taken_count = content_index);
        let client = client.clone();
        let load_data = move || {
            let take_buffer = || client.write_state().chunk_buffers.take_buffer();
            match data {
                ChunkData::Memory(data, _) => Ok(data),
                ChunkData::Spooled(chunk) => chunk.read_data(take_buffer()).map_err(|cause| {
                    Error::from_io("cannot read the input from its temporary file", cause)
                }),
                ChunkData::Backed(chunk) => chunk.read_data(take_buffer()).map_err(|cause| {
                    Error::Unavailable(format!(
                        "cannot read the backing file of the upload: {cause}"
                    ))
                }),
            }
        };
        let permits = ChunkPermits { _window: permit, queue: Some(queue_permit) };
        sender.send_chunk(position, length, load_data, permits).await?;
    }
}

/// Moves the next item to `backlog`, and returns whether the input has ended instead.
async fn receive_item(
    items: &mut mpsc::UnboundedReceiver<BacklogItem>,
    backlog: &mut VecDeque<BacklogItem>,
) -> bool {
    items.recv().await.map(|item| backlog.push_back(item)).is_none()
}
