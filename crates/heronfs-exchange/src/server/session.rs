//! The source's end of one `Read` connection, for holders, sharing readers and caches alike.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use heronfs_proto::read::{
    BlockHeader, LoadRequest, MAX_QUEUED_BLOCKS, MAX_ZONE_BYTES, MissingCause, ReaderMessage,
    SharingReader, SourceMessage,
};
use heronfs_proto::{BlobId, BootTime};

use crate::block::{Block, BlockId};
use crate::subscription::{ADVERTISE_INTERVAL, BitmapWord, Subscription};
use crate::tracker::Admission;

/// One write carries the blocks of one request, up to this many. The others can still be cancelled.
const MAX_BLOCKS_PER_WRITE: usize = 4;

/// The bitmap is checked with each write, but at most this often.
const MIN_ADVERTISE_INTERVAL: Duration = Duration::from_micros(500);

/// The number of blocks that are queued on all connections of one server.
#[derive(Clone, Debug, Default)]
pub struct Uplink(Arc<AtomicUsize>);

/// Where the blocks of one connection come from. No method may block.
pub trait BlockProvider {
    /// Returns a block. `Pending` delays it and the later requests of the connection.
    fn read_block(&mut self, now: BootTime, block_id: BlockId)
    -> Poll<Result<Block, MissingCause>>;

    /// Records that `reader` reads the blob, and returns other readers for it.
    fn join_blob(
        &mut self,
        now: BootTime,
        blob_id: BlobId,
        reader: Option<SharingReader>,
    ) -> Vec<SharingReader>;

    /// Decides whether a request for blocks of the blob is served.
    fn admit_request(&mut self, _now: BootTime, _blob_id: BlobId) -> Admission {
        Admission::Served
    }

    /// Applies [`ReaderMessage::Release`].
    fn release_slot(&mut self, _blob_id: BlobId) {}

    /// Applies [`ReaderMessage::Load`].
    fn load_blocks(&mut self, _now: BootTime, _request: LoadRequest) {}

    /// Applies [`ReaderMessage::Unload`].
    fn unload_blocks(&mut self, _blob_id: BlobId, _blocks: Range<u32>) {}

    /// Applies [`ReaderMessage::ReportCorrupt`].
    fn report_corrupt_block(&mut self, _block_id: BlockId) {}

    /// Applies [`ReaderMessage::Close`].
    fn close_blob(&mut self, _blob_id: BlobId) {}

    /// Adds the blocks to advertise to `words`, which are empty and sorted.
    fn read_bitmap(&mut self, _now: BootTime, _: BlobId, _words: &mut [BitmapWord]) {}

    /// Returns the time between two checks of the bitmap, while no block is sent.
    fn get_advertise_interval(&self) -> Duration {
        ADVERTISE_INTERVAL
    }

    /// Returns the next message that the provider itself has for the reader.
    fn poll_message(&mut self) -> Option<SourceMessage> {
        None
    }
}

/// What a [`Session`] sends.
#[derive(Debug)]
pub enum Reply {
    /// Any message but a block.
    Message(SourceMessage),
    /// A block's frame and its payload.
    Block(BlockHeader, Bytes),
}

/// The connection must close.
#[derive(Debug, thiserror::Error)]
#[error("the reader exceeds the limit of {0} {1}")]
pub struct LimitExceeded(pub(super) usize, pub(super) &'static str);

/// The requests and subscriptions of one connection. Its driver checks capabilities.
pub struct Session {
    uplink: Uplink,
    /// This connection's part of the uplink's backlog.
    reported_backlog: usize,
    subscriptions: BTreeMap<BlobId, Subscription>,
    advertise_at: BootTime,
    advertised_at: BootTime,
    /// The requested blocks, with the time at which each request was read.
    queue: VecDeque<(BlockId, BootTime)>,
    /// The provider returned `Pending` for the first block of `queue`.
    is_waiting: bool,
    /// The number of blocks in the latest request, which the reader chooses for its link's rate.
    request_length: usize,
    replies: Vec<Reply>,
}

impl Session {
    /// Creates a session of the server that `uplink` belongs to.
    pub fn new(uplink: Uplink) -> Self {
        Self {
            uplink,
            reported_backlog: 0,
            subscriptions: BTreeMap::new(),
            advertise_at: BootTime::ZERO,
            advertised_at: BootTime::ZERO,
            queue: VecDeque::new(),
            is_waiting: false,
            request_length: 1,
            replies: Vec::new(),
        }
    }

    /// Applies a message that the reader is authorized to send.
    pub fn handle_message(
        &mut self,
        now: BootTime,
        provider: &mut dyn BlockProvider,
        message: ReaderMessage,
    ) -> Result<(), LimitExceeded> {
        match message {
            ReaderMessage::Close(blob_id) => {
                self.subscriptions.remove(&blob_id);
                provider.close_blob(blob_id);
                self.cancel_requests(|block_id| block_id.blob_id == blob_id);
            }
            ReaderMessage::Join { blob_id, reader } => {
                if reader.as_ref().is_some_and(|reader| reader.zone.len() > MAX_ZONE_BYTES) {
                    return Err(LimitExceeded(MAX_ZONE_BYTES, "bytes in a zone"));
                }
                let readers = provider.join_blob(now, blob_id, reader);
                self.replies.push(Reply::Message(SourceMessage::Readers { blob_id, readers }));
            }
            ReaderMessage::Subscribe { blob_id, position, further_word_indexes } => {
                let is_new = !self.subscriptions.contains_key(&blob_id);
                let subscription = self.subscriptions.entry(blob_id).or_default();
                subscription.select_words(position, &further_word_indexes);
                if is_new {
                    let read_bitmap = |words: &mut _| provider.read_bitmap(now, blob_id, words);
                    let messages = subscription.take_messages(blob_id, false, read_bitmap);
                    // The status of a cache's disk precedes the offer to use it.
                    let messages = std::iter::from_fn(|| provider.poll_message()).chain(messages);
                    self.replies.extend(messages.map(Reply::Message));
                }
            }
            ReaderMessage::Get { blob_id, blocks } => {
                if self.queue.len() + blocks.len() > MAX_QUEUED_BLOCKS {
                    return Err(LimitExceeded(MAX_QUEUED_BLOCKS, "queued blocks"));
                }
                self.request_length = blocks.len().max(1);
                let block_ids = blocks.map(|index| BlockId { blob_id, index });
                let admission = provider.admit_request(now, blob_id);
                if admission == Admission::SlotGranted {
                    self.replies.push(Reply::Message(SourceMessage::SlotGranted(blob_id)));
                }
                if admission == Admission::Refused {
                    block_ids.for_each(|block_id| self.queue_missing(block_id, MissingCause::Busy));
                } else {
                    self.queue.extend(block_ids.zip(std::iter::repeat(now)));
                }
            }
            ReaderMessage::Cancel { blob_id, block_index: index } => {
                self.cancel_requests(|block_id| block_id == BlockId { blob_id, index });
            }
            ReaderMessage::Release(blob_id) => provider.release_slot(blob_id),
            ReaderMessage::Load(request) => provider.load_blocks(now, request),
            ReaderMessage::Unload { blob_id, blocks } => provider.unload_blocks(blob_id, blocks),
            ReaderMessage::ReportCorrupt { blob_id, block_index: index } => {
                provider.report_corrupt_block(BlockId { blob_id, index });
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns whether the driver should call [`Self::take_replies`] before it reads more messages.
    pub fn has_excess_replies(&self) -> bool {
        self.replies.len() >= MAX_QUEUED_BLOCKS
    }

    /// Returns whether [`Self::take_replies`] has more blocks without further input.
    pub fn has_sendable_blocks(&self) -> bool {
        !self.queue.is_empty() && !self.is_waiting
    }

    /// Returns when [`Self::take_replies`] may have a bitmap to advertise.
    pub fn poll_timeout(&self) -> Option<BootTime> {
        (!self.subscriptions.is_empty()).then_some(self.advertise_at)
    }

    /// Returns the content of the next write. Call it when the socket has room.
    pub fn take_replies(&mut self, now: BootTime, provider: &mut dyn BlockProvider) -> Vec<Reply> {
        // The state of a buffer precedes the replies that depend on it.
        self.replies.extend(std::iter::from_fn(|| provider.poll_message()).map(Reply::Message));
        let is_free = !self.replies.is_empty()
            || (!self.queue.is_empty() && now - self.advertised_at >= MIN_ADVERTISE_INTERVAL);
        if self.poll_timeout().is_some_and(|time| time <= now || is_free) {
            self.advertise_blocks(now, provider);
        }
        for _ in 0..self.request_length.min(MAX_BLOCKS_PER_WRITE) {
            let Some(&(block_id, requested_at)) = self.queue.front() else { break };
            let result = provider.read_block(now, block_id);
            self.is_waiting = result.is_pending();
            let Poll::Ready(result) = result else { break };
            self.queue.pop_front();
            match result {
                Ok(block) => {
                    let backlog = self.exchange_backlog() as u32;
                    let (header, data) = block.into_frame(block_id, requested_at, now, backlog);
                    self.replies.push(Reply::Block(header, data));
                }
                Err(cause) => self.queue_missing(block_id, cause),
            }
        }
        self.exchange_backlog();
        std::mem::take(&mut self.replies)
    }

    /// Publishes the length of this connection's queue, and returns that of the others.
    fn exchange_backlog(&mut self) -> usize {
        let previous = std::mem::replace(&mut self.reported_backlog, self.queue.len());
        let change = self.reported_backlog.wrapping_sub(previous);
        self.uplink.0.fetch_add(change, Ordering::Relaxed) - previous
    }

    fn cancel_requests(&mut self, is_cancelled: impl Fn(BlockId) -> bool) {
        for (block_id, requested_at) in std::mem::take(&mut self.queue) {
            if is_cancelled(block_id) {
                self.queue_missing(block_id, MissingCause::Cancelled);
            } else {
                self.queue.push_back((block_id, requested_at));
            }
        }
    }

    fn advertise_blocks(&mut self, now: BootTime, provider: &mut dyn BlockProvider) {
        // All connections share one grid of times, so that one wake-up serves them all.
        let interval = provider.get_advertise_interval();
        let interval_count = (now - BootTime::ZERO).div_duration_f64(interval) + 0.25;
        self.advertise_at = BootTime::ZERO + interval.mul_f64(interval_count.ceil());
        self.advertised_at = now;
        for (&blob_id, subscription) in &mut self.subscriptions {
            let read_bitmap = |words: &mut _| provider.read_bitmap(now, blob_id, words);
            let messages = subscription.take_messages(blob_id, self.queue.is_empty(), read_bitmap);
            self.replies.extend(messages.into_iter().map(Reply::Message));
        }
    }

    fn queue_missing(&mut self, block_id: BlockId, cause: MissingCause) {
        let BlockId { blob_id, index: block_index } = block_id;
        self.replies.push(Reply::Message(SourceMessage::Missing { blob_id, block_index, cause }));
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.queue.clear();
        self.exchange_backlog();
    }
}
