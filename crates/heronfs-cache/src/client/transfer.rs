//! The task that gets a stream's blocks from the cache, or from the client's own exchange once the
//! cache has failed.

mod records;

use std::convert::Infallible;
use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use heronfs_exchange::{
    Block, BlockId, DeliveredBlock, Extent, Locator, Origin, Scheduler, StreamEvent,
};
use heronfs_memory::SharedMemory;
use heronfs_proto::{BlobId, BootTime, Capability, PeerId};
use rustix::net::{RecvFlags, recv};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::UnixStream;
use tokio::net::unix::{ReadHalf, WriteHalf};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, timeout_at};

use self::records::{copy_records, receive_records, verify_records};
use super::connector::Dial;
use super::demand::{Demand, Forwarded};
use super::{CachedEvent, SharedState, describe_unexpected_reply};
use crate::protocol::{
    INITIAL_PUSHED_EXTENTS, MAX_BATCH_BLOCKS, MAX_PUSHED_EXTENTS, Reply, Request, encode_frame,
    read_frame,
};
use crate::shared_records::{count_slots, receive_memory};

/// The cache has failed if it sends no heartbeat for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// It has also failed if the stream makes no progress there for this share of the client's timeout.
/// The peer's own credential may be revoked, for example.
const STALL_TIMEOUT_SHARE: f64 = 0.33;
/// The stream becomes direct after this many connections in a row have failed without a block.
const MAX_FAILURE_COUNT: u32 = 2;

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("blocks {:?} of blob {} failed verification", .0.blocks, .0.segment_id.blob_id)]
    Corrupt(Box<Extent>),
}

/// Set once the cache has sent it on the present connection.
type MemoryCell = OnceLock<Arc<SharedMemory>>;

/// Blocks that have arrived.
struct Batch {
    extent: Extent,
    origins: Vec<Origin>,
    is_decrypted: bool,
    verification: BoxFuture<'static, Option<Vec<Block>>>,
}

pub(super) struct Transfer {
    pub shared: Arc<SharedState>,
    pub block_count: u64,
    pub locator: Locator,
    pub demand: watch::Sender<Demand>,
    /// `None` for a prefetch.
    pub events: Option<mpsc::UnboundedSender<CachedEvent>>,
}

/// Completes if `socket` ends before its next byte, which it does not consume.
async fn wait_for_end_of_file(socket: &UnixStream) -> io::Error {
    let peek_byte = || Ok(recv(socket, &mut [0], RecvFlags::PEEK)?.0);
    match socket.async_io(Interest::READABLE, peek_byte).await {
        Ok(0) => io::ErrorKind::UnexpectedEof.into(),
        Ok(_) => std::future::pending().await,
        Err(error) => error,
    }
}

impl Transfer {
    /// Runs until the stream is dropped.
    pub async fn run(self, dial: Dial) {
        if let Err(error) = self.read_through_cache(dial).await {
            tracing::info!(%error, "the cache on this host has failed; reading without it");
            self.read_directly().await;
        }
    }

    async fn wait_until(&self, is_ready: impl FnMut(&Demand) -> bool) {
        let _ = self.demand.subscribe().wait_for(is_ready).await;
    }

    /// Returns `default`, or the client's whole timeout while it warms the cache.
    fn get_timeout(&self, default: Duration) -> Duration {
        if self.shared.is_warming.load(Ordering::Relaxed) { self.shared.timeout } else { default }
    }

    async fn read_through_cache(&self, dial: Dial) -> Result<(), Failure> {
        let (connector, mut dial, mut failure_count) = (&self.shared.connector, Some(dial), 0);
        loop {
            self.wait_until(|demand| demand.is_block_due() || demand.is_closed).await;
            let Demand { received_count, is_closed: false, .. } = *self.demand.borrow() else {
                return Ok(());
            };
            let dial = dial.take().map_or_else(|| connector.dial(), Ok)?;
            let Err(failure) = self.use_connection(dial).await else { continue };
            match &failure {
                // The cache ends the stream of a consumer that pauses.
                Failure::Io(_) if !self.demand.borrow().is_block_due() => {
                    failure_count = 0;
                    continue;
                }
                Failure::Io(error) => connector.report_failure(error),
                Failure::Corrupt(extent) => {
                    tracing::warn!("{failure}; removing the blob from this host's cache");
                    let blob_ids = vec![extent.segment_id.blob_id];
                    let request = Request::RemoveBlobs(blob_ids, extent.capability.clone());
                    let _ = self.shared.call_cache(&request, SILENCE_TIMEOUT).await;
                }
            }
            let has_progressed = self.demand.borrow().received_count > received_count;
            failure_count = if has_progressed { 1 } else { failure_count + 1 };
            if failure_count == MAX_FAILURE_COUNT {
                return Err(failure);
            }
        }
    }

    /// Returns once the stream is dropped, needs a new connection, or needs none. Another stream can
    /// then use this one.
    async fn use_connection(&self, dial: Dial) -> Result<(), Failure> {
        let mut connection = self.shared.connector.finish_dial(dial).await?;
        if Scheduler::is_long_stream(self.block_count) {
            // The handshake can have run on another runtime, whose thread would relay each wake-up.
            connection.socket = UnixStream::from_std(connection.socket.into_std()?)?;
        }
        let (mut reader, mut writer) = connection.socket.split();
        let ((batch_sender, batches), memory) = (mpsc::unbounded_channel(), MemoryCell::new());
        let is_reusable = tokio::select! {
            biased;
            result = self.send_requests(&mut writer, connection.delegate_id, &memory) => result?,
            extent = self.deliver_batches(batches) => return Err(Failure::Corrupt(extent.into())),
            Err(error) = self.receive_batches(&mut reader, &mut connection.used_at, batch_sender, &memory) => {
                return Err(error.into());
            }
        };
        if is_reusable {
            self.shared.connector.release_connection(connection);
        }
        Ok(())
    }

    /// Returns whether the stream has ended with no block in transit.
    async fn send_requests(
        &self,
        writer: &mut WriteHalf<'_>,
        delegate_id: Option<PeerId>,
        memory: &MemoryCell,
    ) -> io::Result<bool> {
        // A striped file has an extent for each chunk, and a delegation costs a signature.
        let mut last_delegation: Option<((BlobId, Capability), Capability)> = None;
        let mut delegate_extent = |mut extent: Extent| {
            if let Some(delegate_id) = delegate_id {
                let (network, key) = (
                    &self.shared.connector.network,
                    (extent.segment_id.blob_id, extent.capability),
                );
                last_delegation.take_if(|(last_key, _)| *last_key != key);
                let (_, delegated) = last_delegation.get_or_insert_with(|| {
                    (key.clone(), network.delegate_capability(key.1, delegate_id, key.0))
                });
                extent.capability = delegated.clone();
            }
            extent
        };
        let (mut changes, mut output) = (self.demand.subscribe(), Vec::new());
        let mut forwarded = Forwarded::new(&changes.borrow());
        let is_warming = self.shared.is_warming.load(Ordering::Relaxed);
        let open = Request::Open {
            block_count: self.block_count,
            is_warming,
            accepts_shared_memory: true,
        };
        encode_frame(&open, &mut output);
        loop {
            {
                let demand = changes.borrow_and_update();
                if demand.is_closed && demand.is_block_due() {
                    return Ok(false);
                }
                if !demand.is_block_due() && (demand.is_closed || !demand.has_work()) {
                    break;
                }
                // The next connection pushes the extents again, with the new capability.
                if forwarded.check_capability_expiry(&demand, BootTime::now()) {
                    return Ok(false);
                }
                let max_count = memory.get().map_or(INITIAL_PUSHED_EXTENTS, |_| MAX_PUSHED_EXTENTS);
                let slot_count = memory.get().map_or(u64::MAX, |it| count_slots(it));
                let (extents, limits) = forwarded.take_changes(&demand, max_count, slot_count);
                let requests = extents.into_iter().map(&mut delegate_extent).map(Request::Push);
                for request in limits.map(Request::Advance).into_iter().chain(requests) {
                    encode_frame(&request, &mut output);
                }
            }
            writer.write_all(&output).await?;
            output.clear();
            let _ = changes.changed().await;
        }
        encode_frame(&Request::Close, &mut output);
        Ok(writer.try_write(&output).is_ok_and(|written_bytes| written_bytes == output.len()))
    }

    async fn receive_batches(
        &self,
        reader: &mut ReadHalf<'_>,
        used_at: &mut BootTime,
        batches: mpsc::UnboundedSender<Batch>,
        memory: &MemoryCell,
    ) -> io::Result<Infallible> {
        let (chunk_size, mut position) =
            (self.shared.chunk_size, self.demand.borrow().received_count);
        loop {
            tokio::select! {
                biased;
                () = self.wait_until(|demand| position < demand.get_due_count()) => {}
                error = wait_for_end_of_file(reader.as_ref()) => return Err(error),
            }
            let (extent, origins, slots) =
                self.receive_batch_header(reader, position, memory).await?;
            let cipher = self.demand.borrow().ciphers.get(&extent.segment_id.blob_id).cloned();
            let cipher = cipher.filter(|_| !self.keeps_blocks());
            let (expected, is_decrypted, is_shared) =
                (extent.clone(), cipher.is_some(), slots.is_some());
            let mut verification = match slots.zip(memory.get().cloned()) {
                Some((slots, memory)) => async move {
                    let records = copy_records(&memory, &slots, &expected);
                    verify_records(records, &expected, chunk_size, cipher)
                }
                .boxed(),
                None => {
                    let silence_timeout = self.get_timeout(SILENCE_TIMEOUT);
                    let records =
                        receive_records(reader.as_ref(), &extent, silence_timeout).await?;
                    let records = records.into_iter().map(Some);
                    async move { verify_records(records, &expected, chunk_size, cipher) }.boxed()
                }
            };
            (*used_at, position) = (BootTime::now(), position + origins.len() as u64);
            // Full batches can arrive faster than one core can hash them. The latest task stays on this
            // worker, and other workers get the earlier ones.
            if origins.len() == MAX_BATCH_BLOCKS {
                verification = tokio::spawn(verification).map(Result::unwrap_or_default).boxed();
            }
            let _ = batches.send(Batch { extent, origins, is_decrypted, verification });
            if !is_shared {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Returns whether the blocks enter the exchange's cache, which has only stored bytes. The next small
    /// read probably needs the same block.
    fn keeps_blocks(&self) -> bool {
        self.events.is_none() || !Scheduler::is_long_stream(self.block_count)
    }

    /// Returns the extent of the first batch that fails verification.
    async fn deliver_batches(&self, mut batches: mpsc::UnboundedReceiver<Batch>) -> Extent {
        while let Some(Batch { extent, origins, is_decrypted, verification }) = batches.recv().await
        {
            let Some(blocks) = verification.await else { return extent };
            let (block_count, chunk_size) = (blocks.len() as u32, self.shared.chunk_size);
            self.demand.send_modify(|demand| demand.record_blocks(block_count, chunk_size));
            if self.keeps_blocks() {
                let blob_id = extent.segment_id.blob_id;
                let block_ids = extent.blocks.map(|index| BlockId { blob_id, index });
                self.shared.exchange.insert_blocks(block_ids.zip(blocks.iter().cloned()));
            }
            let blocks = blocks.into_iter().zip(origins);
            let blocks = blocks.map(|(block, origin)| DeliveredBlock { block, origin });
            self.send_event(CachedEvent {
                event: StreamEvent::Blocks(blocks.collect()),
                is_decrypted,
            });
        }
        std::future::pending().await
    }

    /// Returns the blocks of the next batch, their origins, and their slots if they are in `memory`.
    async fn receive_batch_header(
        &self,
        reader: &mut ReadHalf<'_>,
        position: u64,
        memory: &MemoryCell,
    ) -> io::Result<(Extent, Vec<Origin>, Option<Vec<u16>>)> {
        let stall_timeout = self.get_timeout(self.shared.timeout.mul_f64(STALL_TIMEOUT_SHARE));
        let mut deadline = Instant::now() + stall_timeout;
        let reply = loop {
            let frame_deadline = deadline.min(Instant::now() + self.get_timeout(SILENCE_TIMEOUT));
            match timeout_at(frame_deadline, read_frame(reader)).await?? {
                Reply::Heartbeat { is_unreachable: true, .. }
                    if !self.shared.is_warming.load(Ordering::Relaxed) =>
                {
                    return Err(io::Error::new(io::ErrorKind::TimedOut, "it reaches no holder"));
                }
                Reply::Heartbeat { has_progressed: true, .. } => {
                    deadline = Instant::now() + stall_timeout;
                    self.send_event(StreamEvent::Progress.into());
                }
                Reply::Heartbeat { .. } => {}
                Reply::SharedMemory if memory.get().is_none() => {
                    let received = timeout_at(frame_deadline, receive_memory(reader.as_ref()));
                    let _ = memory.set(Arc::new(received.await??));
                    // More extents may be pushed now.
                    self.demand.send_modify(|_| {});
                }
                reply => break reply,
            }
        };
        let (origins, slots) = match &reply {
            Reply::Blocks(origins) => (origins, None),
            Reply::SharedBlocks { origins, slots } => {
                (origins, Some(slots.iter().copied().map(u16::from).collect()))
            }
            Reply::WideSharedBlocks { origins, slots } => (origins, Some(slots.clone())),
            _ => return Err(describe_unexpected_reply(&reply)),
        };
        if slots.as_ref().is_some_and(|it| it.len() != origins.len() || memory.get().is_none()) {
            return Err(describe_unexpected_reply(&reply));
        }
        let extent = self.demand.borrow().select_blocks(
            position,
            origins.len() as u32,
            self.shared.chunk_size,
        );
        let extent = extent.filter(|_| origins.len() <= MAX_BATCH_BLOCKS);
        Ok((extent.ok_or_else(|| describe_unexpected_reply(&reply))?, origins.clone(), slots))
    }

    fn send_event(&self, event: CachedEvent) {
        if let Some(events) = &self.events {
            let _ = events.send(event);
        }
    }

    async fn read_directly(&self) {
        let (is_prefetch, locator) = (self.events.is_none(), self.locator.clone());
        let stream = self.shared.exchange.open_stream(self.block_count, is_prefetch, locator);
        let mut changes = self.demand.subscribe();
        changes.mark_changed();
        let mut sent_count = changes.borrow().received_count;
        loop {
            // The blocks of a stalled consumer stay in the exchange, which limits their total.
            let is_block_due = is_prefetch || sent_count < changes.borrow().limits.send_count;
            tokio::select! {
                _ = changes.changed() => {}
                Some(event) = stream.receive_event(), if is_block_due => {
                    if let StreamEvent::Blocks(blocks) = &event {
                        sent_count += blocks.len() as u64;
                    }
                    self.send_event(event.into());
                    continue;
                }
            }
            self.demand.send_if_modified(|demand| {
                demand.extents.drain(..).for_each(|extent| stream.push_extent(extent));
                let position = demand.consumed_count.max(demand.received_count);
                let read_ahead_count = demand.limits.fetch_count.saturating_sub(position);
                stream.advance(position - demand.received_count, read_ahead_count);
                false
            });
            if self.demand.borrow().is_closed {
                return;
            }
        }
    }
}
