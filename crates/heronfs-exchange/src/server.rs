//! The source's end of one `Read` connection, for holders and sharing readers alike.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use heronfs_net::{Connection, ConnectionReader, ConnectionWriter, FrameError, Network};
use heronfs_proto::read::{
    MAX_OPEN_BLOBS, MAX_QUEUED_BLOCKS, MAX_ZONE_BYTES, MissingCause, ReaderMessage, SharingReader,
    SourceMessage,
};
use heronfs_proto::{Access, BLOCK_BYTES, BlobId, BootTime, Capability, Identity};
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep_until, timeout};

use crate::block::{Block, BlockId};
use crate::subscription::{ADVERTISE_INTERVAL, Bitmap, Subscription};
use crate::tracker::Admission;

/// A connection closes after this long without a message, or with a write that cannot finish.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// One write carries the blocks of one request, up to this many. The others can still be cancelled.
const MAX_BLOCKS_PER_WRITE: usize = 4;

/// What the connections of one server share.
#[derive(Default)]
pub(crate) struct Uplink {
    /// The blocks that are queued on all of them.
    backlog: AtomicUsize,
}

/// Where the blocks of one connection come from.
pub(crate) trait BlockProvider: Send {
    fn read_block(&mut self, block_id: BlockId) -> Option<Block>;

    /// Records that `reader` reads the blob, and returns other readers for it.
    fn join_blob(&mut self, blob_id: BlobId, reader: Option<SharingReader>) -> Vec<SharingReader>;

    /// Decides whether a request for blocks of the blob is served.
    fn admit_request(&mut self, _blob_id: BlobId) -> Admission {
        Admission::Served
    }

    fn release_slot(&mut self, _blob_id: BlobId) {}

    fn report_corrupt_block(&mut self, _block_id: BlockId) {}

    fn close_blob(&mut self, _blob_id: BlobId) {}

    /// Returns the blocks to advertise, from the word at `first_word_index`.
    fn read_bitmap(&self, _blob_id: BlobId, _first_word_index: u32) -> Bitmap {
        Bitmap::default()
    }

    fn wait_for_bandwidth(&self, _byte_count: usize) -> impl Future<Output = ()> + Send {
        std::future::ready(())
    }
}

#[derive(Debug, thiserror::Error)]
enum ServeError {
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("{0}")]
    Denied(String),
    #[error("the reader exceeds the limit of {0} {1}")]
    LimitExceeded(usize, &'static str),
    #[error("no progress for {IDLE_TIMEOUT:?}")]
    Idle,
}

struct Session<'a, Provider: BlockProvider> {
    network: &'a Network,
    uplink: &'a Uplink,
    /// This connection's part of the uplink's backlog.
    reported_backlog: usize,
    provider: Provider,
    remote: Identity,
    remote_ip: IpAddr,
    capabilities: BTreeMap<BlobId, Capability>,
    subscriptions: BTreeMap<BlobId, Subscription>,
    /// The requested blocks, with the time at which each request was read.
    queue: VecDeque<(BlockId, BootTime)>,
    /// The number of blocks in the latest request, which the reader chooses for its link's rate.
    request_length: usize,
    /// Encoded frames and payloads, in the order of sending.
    output: Vec<Bytes>,
}

/// Answers the requests on `connection` until it ends.
pub(crate) async fn serve_connection(
    network: &Network,
    uplink: &Uplink,
    connection: Connection,
    provider: impl BlockProvider,
) {
    let remote_address = connection.remote_address();
    let mut session = Session {
        network,
        uplink,
        reported_backlog: 0,
        provider,
        remote: connection.remote_identity().clone(),
        remote_ip: remote_address.ip().to_canonical(),
        capabilities: BTreeMap::new(),
        subscriptions: BTreeMap::new(),
        queue: VecDeque::new(),
        request_length: 1,
        output: Vec::new(),
    };
    let (mut reader, mut writer) = connection.into_split();
    let Err(error) = session.run_session(&mut reader, &mut writer).await;
    tracing::debug!(%remote_address, %error, "read connection ended");
    if let ServeError::Denied(cause) = error {
        let _ = timeout(IDLE_TIMEOUT, writer.write_frame(&SourceMessage::Denied(cause))).await;
    } else if let ServeError::LimitExceeded(..) = error {
        writer.refuse(&error.to_string());
    }
}

/// Returns a time on a grid that all connections share, so that one wake-up serves them all.
fn get_next_advertise_time() -> Instant {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    let interval_count = ORIGIN.elapsed().div_duration_f64(ADVERTISE_INTERVAL) + 0.25;
    *ORIGIN + ADVERTISE_INTERVAL.mul_f64(interval_count.ceil())
}

impl<Provider: BlockProvider> Session<'_, Provider> {
    async fn run_session(
        &mut self,
        reader: &mut ConnectionReader,
        writer: &mut ConnectionWriter,
    ) -> Result<std::convert::Infallible, ServeError> {
        // Requests wait in `queue`, where they can be cancelled, and not in the socket.
        writer.with_socket(|socket| socket.set_tcp_notsent_lowat(BLOCK_BYTES as u32 / 2))?;
        let mut advertise_at = Instant::now();
        let mut idle_at = Instant::now() + IDLE_TIMEOUT;
        loop {
            if self.queue.is_empty() {
                let wake_at = if self.subscriptions.is_empty() { idle_at } else { advertise_at };
                tokio::select! {
                    biased;
                    message = reader.read_frame() => {
                        self.handle_message(message?)?;
                        idle_at = Instant::now() + IDLE_TIMEOUT;
                    }
                    () = sleep_until(wake_at) => if wake_at >= idle_at {
                        return Err(ServeError::Idle);
                    },
                }
            }
            while self.output.len() < MAX_QUEUED_BLOCKS
                && let Some(message) = reader.read_frame().now_or_never()
            {
                self.handle_message(message?)?;
                idle_at = Instant::now() + IDLE_TIMEOUT;
            }
            let is_due = advertise_at <= Instant::now() || !self.queue.is_empty();
            if !self.subscriptions.is_empty() && is_due {
                advertise_at = get_next_advertise_time();
                self.advertise_blocks()?;
            }
            self.dequeue_blocks().await?;
            self.exchange_backlog();
            timeout(IDLE_TIMEOUT, self.flush_output(writer)).await.or(Err(ServeError::Idle))??;
        }
    }

    /// Publishes the length of this connection's queue, and returns that of the others.
    fn exchange_backlog(&mut self) -> usize {
        let previous = std::mem::replace(&mut self.reported_backlog, self.queue.len());
        let change = self.reported_backlog.wrapping_sub(previous);
        self.uplink.backlog.fetch_add(change, Ordering::Relaxed) - previous
    }

    fn authorize_blob(&self, blob_id: BlobId) -> Result<(), ServeError> {
        let capability = (self.capabilities.get(&blob_id))
            .ok_or_else(|| ServeError::Denied(format!("blob {blob_id} is not open")))?;
        (self.network.verify_capability(capability, &self.remote, blob_id, Access::Read))
            .map_err(|error| ServeError::Denied(error.to_string()))
    }

    fn handle_message(&mut self, message: ReaderMessage) -> Result<(), ServeError> {
        match message {
            ReaderMessage::Open { blob_id, capability } => {
                self.capabilities.insert(blob_id, capability);
                if self.capabilities.len() > MAX_OPEN_BLOBS {
                    return Err(ServeError::LimitExceeded(MAX_OPEN_BLOBS, "open blobs"));
                }
                self.authorize_blob(blob_id)?;
            }
            ReaderMessage::Close(blob_id) => {
                self.capabilities.remove(&blob_id);
                self.subscriptions.remove(&blob_id);
                self.provider.close_blob(blob_id);
                self.cancel_requests(|block_id| block_id.blob_id == blob_id)?;
            }
            ReaderMessage::Join { blob_id, mut reader } => {
                self.authorize_blob(blob_id)?;
                if let Some(SharingReader { address, zone }) = &mut reader {
                    if zone.len() > MAX_ZONE_BYTES {
                        return Err(ServeError::LimitExceeded(MAX_ZONE_BYTES, "bytes in a zone"));
                    }
                    if address.ip().is_unspecified() {
                        address.set_ip(self.remote_ip);
                    }
                }
                let readers = self.provider.join_blob(blob_id, reader);
                if !readers.is_empty() {
                    self.queue_message(&SourceMessage::Readers { blob_id, readers })?;
                }
            }
            ReaderMessage::Subscribe { blob_id, position } => {
                self.authorize_blob(blob_id)?;
                self.subscriptions.entry(blob_id).or_default().move_window(position);
            }
            ReaderMessage::Get { blob_id, blocks } => {
                self.authorize_blob(blob_id)?;
                if self.queue.len() + blocks.len() > MAX_QUEUED_BLOCKS {
                    return Err(ServeError::LimitExceeded(MAX_QUEUED_BLOCKS, "queued blocks"));
                }
                self.request_length = blocks.len().max(1);
                let mut block_ids = blocks.map(|index| BlockId { blob_id, index });
                let admission = self.provider.admit_request(blob_id);
                if admission == Admission::SlotGranted {
                    self.queue_message(&SourceMessage::SlotGranted(blob_id))?;
                }
                if admission != Admission::Refused {
                    self.queue.extend(block_ids.zip(std::iter::repeat(BootTime::now())));
                } else {
                    block_ids.try_for_each(|id| self.queue_missing(id, MissingCause::Busy))?;
                }
            }
            ReaderMessage::Cancel { blob_id, block_index: index } => {
                self.cancel_requests(|block_id| block_id == BlockId { blob_id, index })?;
            }
            ReaderMessage::Release(blob_id) => self.provider.release_slot(blob_id),
            ReaderMessage::ReportCorrupt { blob_id, block_index: index } => {
                self.authorize_blob(blob_id)?;
                self.provider.report_corrupt_block(BlockId { blob_id, index });
            }
        }
        Ok(())
    }

    fn cancel_requests(
        &mut self,
        is_cancelled: impl Fn(BlockId) -> bool,
    ) -> Result<(), FrameError> {
        for (block_id, requested_at) in std::mem::take(&mut self.queue) {
            if is_cancelled(block_id) {
                self.queue_missing(block_id, MissingCause::Cancelled)?;
            } else {
                self.queue.push_back((block_id, requested_at));
            }
        }
        Ok(())
    }

    fn advertise_blocks(&mut self) -> Result<(), FrameError> {
        let (mut messages, is_queue_empty) = (Vec::new(), self.queue.is_empty());
        for (&blob_id, subscription) in &mut self.subscriptions {
            let read_bitmap = |first| self.provider.read_bitmap(blob_id, first);
            let words = subscription.take_changes(is_queue_empty, read_bitmap);
            if !words.is_empty() {
                messages.push(SourceMessage::Have { blob_id, words });
            }
        }
        messages.iter().try_for_each(|message| self.queue_message(message))
    }

    async fn dequeue_blocks(&mut self) -> Result<(), FrameError> {
        for _ in 0..self.request_length.min(MAX_BLOCKS_PER_WRITE) {
            let Some((block_id, requested_at)) = self.queue.pop_front() else { break };
            let Some(block) = self.provider.read_block(block_id) else {
                self.queue_missing(block_id, MissingCause::Absent)?;
                continue;
            };
            self.provider.wait_for_bandwidth(block.data.len()).await;
            let backlog = self.exchange_backlog() as u32;
            let (header, data) = block.into_frame(block_id, requested_at, BootTime::now(), backlog);
            self.queue_message(&SourceMessage::Block(header))?;
            self.output.push(data);
        }
        Ok(())
    }

    fn queue_missing(&mut self, block_id: BlockId, cause: MissingCause) -> Result<(), FrameError> {
        let BlockId { blob_id, index: block_index } = block_id;
        self.queue_message(&SourceMessage::Missing { blob_id, block_index, cause })
    }

    fn queue_message(&mut self, message: &SourceMessage) -> Result<(), FrameError> {
        let mut frame = Vec::with_capacity(256);
        ConnectionWriter::encode_frame(message, &mut frame)?;
        self.output.push(frame.into());
        Ok(())
    }

    async fn flush_output(&mut self, writer: &mut ConnectionWriter) -> io::Result<()> {
        let mut slices: Vec<_> = self.output.iter().map(|bytes| IoSlice::new(bytes)).collect();
        let mut remaining = slices.as_mut_slice();
        while !remaining.is_empty() {
            let written_bytes = writer.write_vectored(remaining).await?;
            IoSlice::advance_slices(&mut remaining, written_bytes);
        }
        self.output.clear();
        writer.flush().await
    }
}

impl<Provider: BlockProvider> Drop for Session<'_, Provider> {
    fn drop(&mut self) {
        self.queue.clear();
        self.exchange_backlog();
        for &blob_id in self.capabilities.keys() {
            self.provider.close_blob(blob_id);
        }
    }
}
