//! Serves one stream of a local client, from cache files and from the network.
//!
//! Seven loops run concurrently. `receive_requests` passes extents to `plan_runs`, which divides
//! them into stored and missing runs as the read-ahead reaches them. `prepare_runs` reads stored runs
//! from the disk, `receive_blocks` admits the blocks of the missing runs, and `send_runs` sends all
//! runs in order. `supply_runs` reads missing runs from a slow disk before they arrive.
//! `report_consumption` moves the read-ahead.

mod planning;
mod preparation;
mod sending;
mod supply;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use heronfs_exchange::{
    Block, BlockId, BlockStream, DeliveredBlock, Extent, Scheduler, StreamEvent,
};
use heronfs_proto::Identity;
use tokio::io::AsyncRead;
use tokio::net::unix::WriteHalf;
use tokio::sync::watch;
use tokio::time::timeout;

use self::preparation::{PendingRun, PreparedRun};
use self::sending::Sender;
use self::supply::SpareRun;
use super::HostCache;
use crate::extent::is_valid_extent;
use crate::protocol::{
    IDLE_TIMEOUT, Limits, MAX_BATCH_BLOCKS, MAX_PUSHED_EXTENTS, Request, read_frame,
};
use crate::shared_records::{SharedRecordWriter, UNSHARED_BLOCKS};

/// Bounds the blocks that a client can take from the budget of the exchange.
const MAX_PENDING_BLOCKS: u64 = 128;

/// The loops that process extents let the others run after this many, about half a millisecond.
const EXTENTS_PER_YIELD: u64 = 16;

/// The fields of [`Request::Open`].
pub(super) struct StreamOptions {
    pub block_count: u64,
    pub is_warming: bool,
    pub accepts_shared_memory: bool,
}

/// Consecutive blocks within one chunk.
struct Run {
    extent: Extent,
    /// Otherwise the blocks come from [`Stream::fetch`].
    is_stored: bool,
}

#[derive(Default)]
struct State {
    limits: Limits,
    /// The latest [`BlockStream::get_horizon`].
    horizon: u64,
    unplanned_extents: VecDeque<Extent>,
    runs: VecDeque<Run>,
    /// The stored runs, before and after their preparation.
    pending_runs: VecDeque<PendingRun>,
    prepared_runs: VecDeque<PreparedRun>,
    /// The missing runs that a slow disk has, and the latest [`BlockStream::get_supply_end`].
    spare_runs: VecDeque<SpareRun>,
    supply_end: u64,
    /// The blocks of the missing runs that have not arrived, and those that are not yet sent.
    missing_ids: VecDeque<BlockId>,
    fetched_blocks: VecDeque<DeliveredBlock>,
    /// Numbers of blocks from the start of the stream.
    pushed_count: u64,
    planned_count: u64,
    sent_count: u64,
    /// The parts of `planned_count` and of `sent_count` that come from the exchange.
    missing_count: u64,
    consumed_count: u64,
    /// Whether blocks were sent or the read-ahead has changed since the fetch was last advanced.
    is_fetch_outdated: bool,
}

impl State {
    fn count_due_blocks(&self) -> u64 {
        self.limits.send_count.min(self.pushed_count).saturating_sub(self.sent_count)
    }

    /// Returns whether less than a batch has arrived, or less than the client accepts at once.
    fn needs_fetched_blocks(&self) -> bool {
        let due_count = self.count_due_blocks().min(MAX_PENDING_BLOCKS) as usize;
        self.fetched_blocks.len() < due_count.max(MAX_BATCH_BLOCKS)
    }

    fn get_read_ahead_count(&self) -> u64 {
        let horizon = self.horizon.max(self.supply_end.saturating_sub(self.consumed_count));
        self.limits.fetch_count.saturating_sub(self.sent_count).min(horizon)
    }
}

struct Stream<'a> {
    cache: &'a HostCache,
    client: &'a Identity,
    is_long: bool,
    is_warming: bool,
    fetch: Arc<BlockStream>,
    /// Whether `fetch` has reported progress since the last heartbeat.
    has_progressed: AtomicBool,
    state: watch::Sender<State>,
}

/// Serves a stream of about `block_count` blocks until the client closes it.
pub(super) async fn serve_stream(
    cache: &HostCache,
    client: &Identity,
    StreamOptions { block_count, is_warming, accepts_shared_memory }: StreamOptions,
    (reader, writer): (&mut (impl AsyncRead + Unpin), &mut WriteHalf<'_>),
) -> io::Result<()> {
    let shared_records = match accepts_shared_memory && block_count > UNSHARED_BLOCKS {
        true => timeout(IDLE_TIMEOUT, SharedRecordWriter::send_memory(writer)).await??,
        false => None,
    };
    cache.exchange.set_link_capacity(cache.host.get_link_capacity());
    let locator = cache.host.create_locator();
    let fetch = cache.exchange.open_stream(block_count, false, locator);
    let is_long = Scheduler::is_long_stream(block_count);
    let stream = Stream {
        cache,
        client,
        is_long,
        is_warming,
        state: watch::Sender::new(State { horizon: fetch.get_horizon(), ..State::default() }),
        fetch: Arc::new(fetch),
        has_progressed: AtomicBool::new(false),
    };
    let mut sender = Sender::new(&stream, writer, shared_records);
    let result = tokio::select! {
        biased;
        result = stream.receive_requests(reader) => result,
        never = stream.plan_runs() => match never {},
        never = stream.prepare_runs() => match never {},
        never = stream.supply_runs() => match never {},
        Err(error) = stream.receive_blocks() => Err(error),
        Err(error) = sender.send_runs() => Err(error),
        Err(error) = stream.report_consumption() => Err(error),
    };
    // `receive_blocks` has not seen the read-ahead of a client that pauses, or the blocks that the
    // reader of a private cache has taken from their common exchange.
    let missing_ids = stream.update_state(|state| std::mem::take(&mut state.missing_ids));
    let blocks = cache.exchange.find_cached_blocks(missing_ids);
    stream.admit_blocks(blocks.iter().map(|(block_id, block)| (*block_id, block)).collect()).await;
    result
}

impl Stream<'_> {
    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut result = None;
        self.state.send_modify(|state| result = Some(update(state)));
        result.expect("send_modify calls its argument")
    }

    async fn wait_until(&self, is_ready: impl FnMut(&State) -> bool) {
        let _ = self.state.subscribe().wait_for(is_ready).await;
    }

    /// Checks that the capability is the client's own, and that this peer can fetch with it. A client
    /// of release 0.2.0 delegates nothing to a storage peer, and reads directly after the refusal.
    fn authorize_extent(&self, extent: &Extent) -> io::Result<()> {
        let Extent { capability, segment_id, .. } = extent;
        let network = &self.cache.network;
        let verify =
            |reader| network.verify_read_capability(capability, reader, segment_id.blob_id);
        let permit = verify(network.identity()).and_then(|_| verify(self.client));
        if !permit.map_err(io::Error::other)?.allows_blocks(extent.blocks.clone()) {
            return Err(io::Error::other(format!(
                "the capability excludes blocks in {:?}",
                extent.blocks
            )));
        }
        Ok(())
    }

    /// Each step of the read-ahead runs the scheduler and sends its requests, which takes longer than the
    /// rest of a batch. It therefore has its own task, and the batches that are sent meanwhile share the next.
    async fn report_consumption(&self) -> io::Result<Infallible> {
        loop {
            self.wait_until(|state| state.is_fetch_outdated && state.missing_count > 0).await;
            let (consumed_count, read_ahead_count, has_used_disk) = self.update_state(|state| {
                state.is_fetch_outdated = false;
                (state.consumed_count, state.get_read_ahead_count(), state.supply_end > 0)
            });
            let fetch = self.fetch.clone();
            let step = tokio::spawn(async move {
                fetch.advance(consumed_count, read_ahead_count);
                (fetch.get_horizon(), has_used_disk.then(|| fetch.get_supply_end()))
            });
            let (horizon, supply_end) = step.await?;
            self.update_state(|state| {
                (state.horizon, state.supply_end) =
                    (horizon, supply_end.unwrap_or(state.supply_end))
            });
        }
    }

    async fn receive_requests(&self, reader: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
        let mut extent_count = 0u64;
        loop {
            match read_frame(reader).await? {
                Request::Push(extent)
                    if is_valid_extent(&extent, self.cache.get_chunk_size())
                        && self.state.borrow().unplanned_extents.len() < MAX_PUSHED_EXTENTS =>
                {
                    self.authorize_extent(&extent)?;
                    self.update_state(|state| {
                        state.pushed_count += extent.blocks.len() as u64;
                        state.unplanned_extents.push_back(extent);
                    });
                    extent_count += 1;
                    if extent_count.is_multiple_of(EXTENTS_PER_YIELD) {
                        tokio::task::yield_now().await;
                    }
                }
                Request::Advance(limits) => self.update_state(|state| {
                    let previous_count = state.get_read_ahead_count();
                    state.limits = limits;
                    state.is_fetch_outdated |= state.get_read_ahead_count() != previous_count;
                }),
                Request::Close => return Ok(()),
                _ => return Err(io::Error::other("the request is invalid for an open stream")),
            }
        }
    }

    fn record_download(&self) {
        self.cache.downloaded.notify_one();
        if self.is_long {
            self.cache.host.record_download();
        }
    }

    /// Returns whether a block has arrived since `received_count` was set, or this sets it first.
    fn has_received_blocks(&self, received_count: &mut Option<u64>) -> bool {
        // The read-ahead is only in memory, for other readers and for its admission at the end.
        if !self.state.borrow().missing_ids.is_empty() {
            self.cache.downloaded.notify_one();
        }
        let new_count = self.fetch.count_received_blocks();
        let Some(old_count) = received_count.replace(new_count) else { return true };
        if new_count > old_count {
            self.record_download();
        }
        new_count > old_count
    }

    async fn receive_batch(&self, fetch: &BlockStream) -> io::Result<Vec<DeliveredBlock>> {
        loop {
            match fetch.receive_event().await.ok_or(io::ErrorKind::BrokenPipe)? {
                StreamEvent::Blocks(blocks) => {
                    self.record_download();
                    return Ok(blocks);
                }
                // Other sources may deliver, and otherwise the client times out.
                StreamEvent::Denied(_) => {}
                StreamEvent::Progress => self.has_progressed.store(true, Ordering::Relaxed),
            }
        }
    }

    async fn receive_blocks(&self) -> io::Result<Infallible> {
        loop {
            // The blocks of a stalled client stay in the exchange, which limits their total.
            self.wait_until(State::needs_fetched_blocks).await;
            let blocks = self.receive_batch(&self.fetch).await?;
            let block_ids =
                self.update_state(|state| Vec::from_iter(state.missing_ids.drain(..blocks.len())));
            self.admit_blocks(
                block_ids.into_iter().zip(blocks.iter().map(|it| &it.block)).collect(),
            )
            .await;
            self.update_state(|state| state.fetched_blocks.extend(blocks));
        }
    }

    /// Queues one write for each sequence of consecutive `blocks` within a chunk.
    async fn admit_blocks(&self, blocks: Vec<(BlockId, &Block)>) {
        let chunk_size = self.cache.get_chunk_size();
        let is_continued = |(left, _): &(BlockId, _), (right, _): &(BlockId, _)| {
            left.index + 1 == right.index
                && left.get_chunk_id(chunk_size) == right.get_chunk_id(chunk_size)
        };
        // A write would make a stored chunk count as dirty, and a busy disk then removes it.
        let is_new = |run: &&[(BlockId, &Block)]| {
            let leaves =
                self.cache.store.lock_inventory().get_leaves(run[0].0.get_chunk_id(chunk_size));
            self.is_warming
                || run.iter().any(|(id, _)| !leaves.contains(id.get_leaf_index(chunk_size)))
        };
        let runs: Vec<_> = blocks.chunk_by(is_continued).filter(is_new).collect();
        for run in runs {
            self.cache.admit_blocks(run, self.is_warming).await;
        }
    }
}
