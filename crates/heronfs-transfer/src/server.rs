//! A holder's end of a chain: it verifies, forwards and stores uploaded chunks.

use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use heronfs_memory::BlockBuffer;
use heronfs_net::{Connection, ConnectionReader, ConnectionWriter, Network};
use heronfs_proto::transfer::{
    Bypass, ChunkHeader, Contention, CopyState, HolderEvent, HolderLoad, MAX_CHAIN_LENGTH,
    StreamId, UploadFailure, UploadFrame, UploadReply, WriterId,
};
use heronfs_proto::{BLOCK_BYTES, BootTime, ChunkSize, Identity, PeerId, Role};
use tokio::io::AsyncWriteExt;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::chain_counter::ChainCounter;
use crate::digest::BlockVerifier;
use crate::forward::{ChunkFeed, add_bypass, forward_chunk};
use crate::hop::{HEARTBEAT_INTERVAL, HopPool};
use crate::uploader::is_large_chunk;

/// The bytes of all uploads in progress. At the bound, an upload fails with `Busy`.
const BUFFER_BUDGET_BYTES: usize = 256 << 20;
/// An upload takes at least this much of the budget, which bounds the number of uploads.
const MIN_UPLOAD_COST_BYTES: u32 = 64 << 10;
/// Replies queued for one connection. At the bound the sender is not reading, and is disconnected.
const REPLY_QUEUE_LENGTH: usize = 1 << 15;
/// A connection that delivers no frame for this long is closed, and its uploads are discarded.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(30);
/// The same while the holder stores or forwards a complete chunk, for which the sender owes no frame.
const FORWARDING_TIMEOUT: Duration = Duration::from_secs(300);
/// A block that takes this long counts as progress with each further piece. It exceeds the writer's first
/// block timeout, so a holder that loses packets is still bypassed, but a slow writer's third head is not.
const PARTIAL_PROGRESS_DELAY: Duration = Duration::from_millis(3500);
/// The payload of one TLS record.
const PIECE_BYTES: usize = 16 << 10;
/// After a block that took less than this, a connection reads the next one whole, which saves wake-ups.
const FAST_BLOCK_DURATION: Duration = Duration::from_secs(1);
/// The disk is slow once [`MIN_SLOW_STORE_COUNT`] consecutive chunks each took this long to store.
const SLOW_STORE_DURATION: Duration = Duration::from_millis(80);
const MIN_SLOW_STORE_COUNT: u32 = 2;
/// With more bytes in progress, a slow disk is not reported, so that writers wait for it.
const MAX_UNAWAITED_BYTES: usize = 64 << 20;
/// A sender may have given up on an upload that was contended or took this long.
const LATE_RECEIPT_DURATION: Duration = Duration::from_millis(500);
/// Its cancellation then follows the last block in the socket, and the holder waits this long for it.
const CANCELLATION_DELAY: Duration = Duration::from_millis(100);

/// The upload traffic that one received block accounts for.
#[derive(Clone, Copy, Debug)]
pub struct BlockTraffic {
    /// The writer of the block.
    pub writer_id: WriterId,
    /// The length of the block.
    pub received_bytes: usize,
    /// The bytes of all uploads that were forwarded since the previous block.
    pub forwarded_bytes: usize,
}

/// Where an [`UploadServer`] stores chunks.
pub trait ChunkSink: Send + Sync + 'static {
    /// Returns whether `sender` may upload the chunks of `header`.
    fn is_authorized(&self, sender: &Identity, header: &ChunkHeader) -> bool;

    /// Stores an upload whose first block may not have arrived yet, and returns `Ok` only after all its
    /// chunks are fsynced. `blocks` yields the verified blocks, or `None` if the upload is cancelled.
    /// The future is polled to completion. A chunk that is refused is still forwarded. If it
    /// `is_from_writer`, no forwarder can have changed it.
    fn store_chunk(
        &self,
        header: &ChunkHeader,
        is_from_writer: bool,
        blocks: impl Future<Output = Option<Vec<Bytes>>> + Send,
    ) -> impl Future<Output = Result<(), UploadFailure>> + Send;

    /// Resolves when `byte_count` more bytes may be received.
    fn wait_for_bandwidth(&self, _byte_count: usize) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// Records `traffic`, and returns the reason if its writer should leave the host's link to other
    /// traffic.
    fn measure_contention(&self, _traffic: BlockTraffic) -> Option<Contention> {
        None
    }

    /// Returns the traffic other than uploads that fills the host's link.
    fn get_other_traffic(&self) -> Option<Contention> {
        None
    }

    /// Returns [`HolderLoad::link_rate`].
    fn get_link_rate(&self) -> u64 {
        0
    }
}

/// Serves the upload connections of one peer.
pub struct UploadServer<S> {
    local_id: PeerId,
    chunk_size: ChunkSize,
    sink: Arc<S>,
    pool: HopPool,
    buffer_budget: Arc<Semaphore>,
    /// The number of consecutive chunks, up to the latest, that were slow to store.
    slow_store_count: Arc<AtomicU32>,
    chains: Arc<parking_lot::Mutex<ChainCounter>>,
}

/// An upload that has not ended.
struct OpenStream {
    /// Present until the last block has arrived.
    receiving: Option<(BlockVerifier, watch::Sender<Vec<Bytes>>)>,
    bypasses: watch::Sender<Vec<Bypass>>,
    writer_id: WriterId,
    is_contention_reported: bool,
    _stop_forwarding: DropGuard,
}

/// The state that the tasks of one connection share.
struct Session {
    local_id: PeerId,
    streams: parking_lot::Mutex<HashMap<StreamId, OpenStream>>,
    replies: mpsc::Sender<UploadReply>,
    overflow: CancellationToken,
    /// A block has arrived here or further down a chain since the last heartbeat.
    has_new_blocks: Arc<AtomicBool>,
    has_new_stream: Notify,
    was_last_block_fast: AtomicBool,
}

impl Session {
    fn send_reply(&self, reply: UploadReply) {
        if self.replies.try_send(reply).is_err() {
            self.overflow.cancel();
        }
    }

    fn report_state(&self, stream_id: StreamId, state: CopyState) {
        let event = HolderEvent { peer_id: self.local_id, state };
        self.send_reply(UploadReply::Event(stream_id, event));
    }

    /// Reports contention once for each stream that has blocks left to receive.
    fn report_contention(&self, stream_id: StreamId, contention: Contention) {
        if let Some(stream) = self.streams.lock().get_mut(&stream_id)
            && stream.receiving.is_some()
            && !std::mem::replace(&mut stream.is_contention_reported, true)
        {
            self.report_state(stream_id, CopyState::Contended(contention));
        }
    }

    fn has_complete_stream(&self) -> bool {
        self.streams.lock().values().any(|stream| stream.receiving.is_none())
    }

    fn end_stream(&self, stream_id: StreamId) {
        self.streams.lock().remove(&stream_id);
        self.send_reply(UploadReply::End(stream_id));
    }

    fn fail_stream(&self, stream_id: StreamId, failure: UploadFailure) {
        self.report_state(stream_id, CopyState::Failed(failure));
        self.end_stream(stream_id);
    }

    /// Reads the payload of a full block, whose frame was awaited since `start` if it is from a writer.
    /// The writers that share a forwarder's hop must not take its trickle for their progress.
    async fn read_full_block(
        &self,
        reader: &mut ConnectionReader,
        start: Option<tokio::time::Instant>,
    ) -> io::Result<Bytes> {
        let mut buffer = BlockBuffer::allocate()?;
        let is_fast = start.is_none() || self.was_last_block_fast.load(Ordering::Relaxed);
        for piece in buffer.as_mut().chunks_mut(if is_fast { BLOCK_BYTES } else { PIECE_BYTES }) {
            reader.read_payload_into(piece).await?;
            let duration = start.map(|time| time.elapsed()).unwrap_or_default();
            self.was_last_block_fast.store(duration < FAST_BLOCK_DURATION, Ordering::Relaxed);
            if duration >= PARTIAL_PROGRESS_DELAY {
                self.has_new_blocks.store(true, Ordering::Relaxed);
            }
        }
        Ok(buffer.freeze())
    }

    /// Ignores a block of a stream that has ended: the sender may not know that yet.
    fn handle_block(&self, stream_id: StreamId, block: Bytes) {
        let get_receiving = || self.streams.lock().get_mut(&stream_id)?.receiving.take();
        let Some((mut verifier, blocks)) = get_receiving() else { return };
        if !verifier.verify_next(&block) {
            return self.fail_stream(stream_id, UploadFailure::Invalid);
        }
        self.has_new_blocks.store(true, Ordering::Relaxed);
        blocks.send_modify(|blocks| blocks.push(block));
        if verifier.count_remaining_blocks() > 0
            && let Some(stream) = self.streams.lock().get_mut(&stream_id)
        {
            stream.receiving = Some((verifier, blocks));
        }
    }

    /// Returns a heartbeat once it is due. Without a stream none is, and no timer runs.
    async fn wait_for_heartbeat(&self) -> UploadReply {
        loop {
            while self.streams.lock().is_empty() {
                self.has_new_stream.notified().await;
            }
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            if !self.streams.lock().is_empty() {
                return match self.has_new_blocks.swap(false, Ordering::Relaxed) {
                    true => UploadReply::Progress,
                    false => UploadReply::Heartbeat,
                };
            }
        }
    }

    async fn write_replies(
        &self,
        mut writer: ConnectionWriter,
        mut replies: mpsc::Receiver<UploadReply>,
    ) -> io::Result<()> {
        let mut batch = Vec::new();
        loop {
            tokio::select! {
                biased;
                _ = replies.recv_many(&mut batch, REPLY_QUEUE_LENGTH) => {}
                heartbeat = self.wait_for_heartbeat() => batch.push(heartbeat),
            }
            let mut encoded = Vec::new();
            for reply in batch.drain(..) {
                ConnectionWriter::encode_frame(&reply, &mut encoded)?;
            }
            writer.write_all(&encoded).await?;
            writer.flush().await?;
        }
    }
}

/// Ends every stream of a connection when its task returns or is dropped.
struct SessionGuard(Arc<Session>);

impl Drop for SessionGuard {
    fn drop(&mut self) {
        self.0.streams.lock().clear();
    }
}

impl<S: ChunkSink> UploadServer<S> {
    /// Creates the server of the peer that `network` belongs to.
    pub fn new(network: Network, sink: Arc<S>) -> Self {
        let (local_id, chunk_size) = (network.identity().key_id, network.parameters().chunk_size);
        let buffer_budget = Arc::new(Semaphore::new(BUFFER_BUDGET_BYTES));
        Self {
            local_id,
            chunk_size,
            sink,
            pool: HopPool::new(network),
            buffer_budget,
            slow_store_count: Arc::default(),
            chains: Arc::default(),
        }
    }

    /// Serves `connection` until it fails or closes.
    pub async fn serve_connection(&self, connection: Connection) -> io::Result<()> {
        let sender = connection.remote_identity().clone();
        let (reader, writer) = connection.into_split();
        let (replies, reply_receiver) = mpsc::channel(REPLY_QUEUE_LENGTH);
        let guard = SessionGuard(Arc::new(Session {
            local_id: self.local_id,
            streams: Default::default(),
            replies,
            overflow: CancellationToken::new(),
            has_new_blocks: Arc::default(),
            has_new_stream: Notify::new(),
            was_last_block_fast: AtomicBool::new(false),
        }));
        let session = &guard.0;
        tokio::select! {
            result = self.read_frames(reader, &sender, session) => result,
            result = session.write_replies(writer, reply_receiver) => result,
            () = session.overflow.cancelled() => Err(io::Error::other("the sender reads no replies")),
        }
    }

    async fn read_frames(
        &self,
        mut reader: ConnectionReader,
        sender: &Identity,
        session: &Arc<Session>,
    ) -> io::Result<()> {
        loop {
            let mut receiving = pin!(self.read_frame(&mut reader, sender, session));
            let mut silence = Duration::ZERO;
            loop {
                silence += RECEIVE_TIMEOUT;
                match tokio::time::timeout(RECEIVE_TIMEOUT, &mut receiving).await {
                    Err(_) if silence < FORWARDING_TIMEOUT && session.has_complete_stream() => {}
                    result => break result??,
                }
            }
        }
    }

    async fn read_frame(
        &self,
        reader: &mut ConnectionReader,
        sender: &Identity,
        session: &Arc<Session>,
    ) -> io::Result<()> {
        let start = tokio::time::Instant::now();
        match reader.read_frame().await? {
            UploadFrame::Begin(stream_id, header) => {
                if session.streams.lock().contains_key(&stream_id) {
                    return Err(io::Error::other(format!("{stream_id:?} is already open")));
                }
                if let Err(failure) = self.begin_stream(sender, session, stream_id, header) {
                    session.fail_stream(stream_id, failure);
                }
            }
            UploadFrame::Block(stream_id, length) => {
                let block = if length as usize == BLOCK_BYTES {
                    session
                        .read_full_block(reader, (sender.role != Role::Peer).then_some(start))
                        .await?
                } else {
                    read_block(reader, length).await?
                };
                self.sink.wait_for_bandwidth(block.len()).await;
                let writer_id = session.streams.lock().get(&stream_id).map(|it| it.writer_id);
                let contention = self.sink.measure_contention(BlockTraffic {
                    writer_id: writer_id.unwrap_or_default(),
                    received_bytes: block.len(),
                    forwarded_bytes: self.pool.take_sent_bytes(),
                });
                session.handle_block(stream_id, block);
                if let Some(contention) = contention {
                    session.report_contention(stream_id, contention);
                }
            }
            UploadFrame::QueryLoad(writer_id) => {
                let chain_count = self.chains.lock().count_other_chains(BootTime::now(), writer_id);
                session.send_reply(UploadReply::Load(HolderLoad {
                    chain_count: chain_count.try_into().unwrap_or(u8::MAX),
                    other_traffic: self.sink.get_other_traffic(),
                    link_rate: self.sink.get_link_rate(),
                }));
            }
            UploadFrame::Reserve(reservation) => {
                self.chains.lock().update_reservation(BootTime::now(), reservation);
            }
            UploadFrame::Cancel(stream_id) => session.end_stream(stream_id),
            UploadFrame::Bypass(stream_id, bypass) => {
                if let Some(stream) = session.streams.lock().get(&stream_id) {
                    add_bypass(&stream.bypasses, bypass);
                }
            }
        }
        Ok(())
    }

    fn begin_stream(
        &self,
        sender: &Identity,
        session: &Arc<Session>,
        stream_id: StreamId,
        mut header: ChunkHeader,
    ) -> Result<(), UploadFailure> {
        let verifier = BlockVerifier::new(self.chunk_size, header.chunk_id, header.digest.clone())
            .filter(|_| header.downstream.len() <= MAX_CHAIN_LENGTH && header.has_valid_bundle())
            .ok_or(UploadFailure::Invalid)?;
        let cost_bytes = header.digest.length.max(MIN_UPLOAD_COST_BYTES);
        let budget = self.buffer_budget.clone();
        let permit = budget.try_acquire_many_owned(cost_bytes).map_err(|_| UploadFailure::Busy)?;
        if !self.sink.is_authorized(sender, &header) {
            return Err(UploadFailure::Denied);
        }

        header.downstream.retain(|holder| holder.peer_id != self.local_id);
        let (block_sender, blocks) = watch::channel(Vec::new());
        let (bypass_sender, bypasses) = watch::channel(Vec::new());
        let cancellation = CancellationToken::new();
        let stream = OpenStream {
            receiving: Some((verifier, block_sender)),
            bypasses: bypass_sender,
            writer_id: header.writer_id,
            is_contention_reported: false,
            _stop_forwarding: cancellation.clone().drop_guard(),
        };
        session.streams.lock().insert(stream_id, stream);
        session.has_new_stream.notify_one();
        let task = StreamTask {
            sink: self.sink.clone(),
            pool: self.pool.clone(),
            session: session.clone(),
            stream_id,
            is_from_writer: sender.role != Role::Peer,
            cancellation,
            slow_store_count: self.slow_store_count.clone(),
            permit,
        };
        let (start, chunk_id) = (BootTime::now(), header.chunk_id);
        let chains =
            is_large_chunk(self.chunk_size, header.digest.length).then(|| self.chains.clone());
        chains.iter().for_each(|it| it.lock().begin_chunk(start, header.writer_id, chunk_id));
        let has_progress = session.has_new_blocks.clone();
        tokio::spawn(async move {
            task.run(header, ChunkFeed { blocks, bypasses, has_progress }).await;
            chains.inspect(|it| it.lock().end_chunk(BootTime::now(), start, chunk_id));
        });
        Ok(())
    }
}

/// Stores and forwards one chunk.
struct StreamTask<S> {
    sink: Arc<S>,
    pool: HopPool,
    session: Arc<Session>,
    stream_id: StreamId,
    is_from_writer: bool,
    cancellation: CancellationToken,
    slow_store_count: Arc<AtomicU32>,
    permit: OwnedSemaphorePermit,
}

impl<S: ChunkSink> StreamTask<S> {
    fn get_received_state(&self) -> CopyState {
        let buffered_bytes = BUFFER_BUDGET_BYTES - self.permit.semaphore().available_permits();
        let is_slow = self.slow_store_count.load(Ordering::Relaxed) >= MIN_SLOW_STORE_COUNT;
        match is_slow && buffered_bytes <= MAX_UNAWAITED_BYTES {
            true => CopyState::ReceivedOnSlowDisk,
            false => CopyState::Received,
        }
    }

    /// Returns whether the sender has replaced or bypassed this holder, whose copy would be surplus.
    async fn is_abandoned(&self, receipt_duration: Duration) -> bool {
        let is_contended = (self.session.streams.lock().get(&self.stream_id))
            .is_none_or(|stream| stream.is_contention_reported);
        (is_contended || receipt_duration >= LATE_RECEIPT_DURATION)
            && tokio::time::timeout(CANCELLATION_DELAY, self.cancellation.cancelled()).await.is_ok()
    }

    async fn run(self, header: ChunkHeader, feed: ChunkFeed) {
        let mut blocks = feed.blocks.clone();
        let relay_event =
            |event| self.session.send_reply(UploadReply::Event(self.stream_id, event));
        let forwarding = forward_chunk(&self.pool, header.clone(), feed, relay_event);
        let (start_time, receipt_time) = (Instant::now(), OnceLock::new());
        let receiving = async {
            let block_count = header.digest.block_hashes.len();
            let blocks = blocks.wait_for(|blocks| blocks.len() == block_count).await.ok()?.clone();
            let state = self.get_received_state();
            self.session.report_state(self.stream_id, state);
            // A writer does not wait for a slow disk, and still counts on its copy.
            if state == CopyState::Received && self.is_abandoned(start_time.elapsed()).await {
                return None;
            }
            receipt_time.get_or_init(Instant::now);
            Some(blocks)
        };
        let storing = async {
            let result = self.sink.store_chunk(&header, self.is_from_writer, receiving).await;
            match receipt_time.get().map(|time| time.elapsed() >= SLOW_STORE_DURATION) {
                Some(true) => drop(self.slow_store_count.fetch_add(1, Ordering::Relaxed)),
                Some(false) => self.slow_store_count.store(0, Ordering::Relaxed),
                None => {}
            }
            let state = result.map_or_else(CopyState::Failed, |()| CopyState::Stored);
            self.session.report_state(self.stream_id, state);
        };
        tokio::join!(storing, self.cancellation.run_until_cancelled(forwarding));
        if !self.cancellation.is_cancelled() {
            self.session.end_stream(self.stream_id);
        }
    }
}

/// Reads the `length` payload bytes that follow a block frame.
pub async fn read_block(reader: &mut ConnectionReader, length: u32) -> io::Result<Bytes> {
    let length = length as usize;
    if length > BLOCK_BYTES {
        return Err(io::Error::other(format!("block has {length} bytes, limit {BLOCK_BYTES}")));
    }
    Ok(reader.read_payload(length).await?)
}
