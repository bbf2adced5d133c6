//! Serves one stream of a local client, from cache files and from the network.
//!
//! Five loops run concurrently. `receive_requests` passes extents to `plan_runs`, which divides
//! them into stored and missing runs as the read-ahead reaches them. `load_runs` reads stored runs
//! from the disk, `receive_blocks` admits the blocks of the missing runs, and `send_runs` sends all
//! runs in order.

mod planning;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use heronfs_exchange::{
    Block, BlockId, BlockStream, DeliveredBlock, Extent, MAX_READ_AHEAD_BLOCKS, Origin, Scheduler,
    StreamEvent,
};
use heronfs_proto::{BootTime, Identity};
use tokio::io::{AsyncWriteExt, BufReader, Interest};
use tokio::net::unix::{ReadHalf, WriteHalf};
use tokio::sync::watch;
use tokio::time::timeout;

use super::HostCache;
use super::disk_read::{DISK_TIMEOUT, StoredRun};
use super::writer::Write;
use crate::extent::{count_data_bytes, is_valid_extent};
use crate::protocol::{
    IDLE_TIMEOUT, Limits, MAX_BATCH_BLOCKS, Reply, Request, encode_frame, read_frame, write_frame,
};
use crate::record::{count_record_bytes, encode_header};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// Twice as many as a client pushes ahead.
const MAX_UNPLANNED_EXTENTS: usize = 128;

/// Consecutive blocks within one chunk.
struct Run {
    extent: Extent,
    /// `None` if the blocks come from the exchange.
    stored: Option<StoredRun>,
    planned_at: BootTime,
}

#[derive(Default)]
struct State {
    limits: Limits,
    unplanned_extents: VecDeque<Extent>,
    runs: VecDeque<Run>,
    stored_run_count: usize,
    /// The stored run that the disk is reading, and the number of blocks before it.
    load: Option<(StoredRun, u64)>,
    /// The blocks of the missing runs that have not arrived, and those that are not yet sent.
    missing_ids: VecDeque<BlockId>,
    fetched_blocks: VecDeque<DeliveredBlock>,
    /// Numbers of blocks from the start of the stream.
    pushed_count: u64,
    planned_count: u64,
    sent_count: u64,
    /// The part of `sent_count` that came from the exchange.
    consumed_count: u64,
}

impl State {
    fn count_due_blocks(&self) -> u64 {
        self.limits.send_count.min(self.pushed_count).saturating_sub(self.sent_count)
    }

    fn get_read_ahead_count(&self) -> u64 {
        self.limits.fetch_count.saturating_sub(self.sent_count).min(MAX_READ_AHEAD_BLOCKS)
    }
}

struct Stream<'a> {
    cache: &'a HostCache,
    client: &'a Identity,
    is_long: bool,
    is_warming: bool,
    /// In bytes per second; 0 if unknown.
    link_capacity: u64,
    fetch: BlockStream,
    /// Whether `fetch` has reported progress since the last heartbeat.
    has_progressed: AtomicBool,
    state: watch::Sender<State>,
}

/// Serves a stream of about `block_count` blocks until the client closes it.
pub(super) async fn serve_stream(
    cache: &HostCache,
    client: &Identity,
    block_count: u64,
    is_warming: bool,
    (reader, writer): (&mut BufReader<ReadHalf<'_>>, &mut WriteHalf<'_>),
) -> io::Result<()> {
    let link_capacity = cache.host.get_link_capacity();
    cache.exchange.set_link_capacity(link_capacity);
    let locator = cache.host.create_locator();
    let fetch = cache.exchange.open_stream(block_count, false, locator);
    let is_long = Scheduler::is_long_stream(block_count);
    let stream = Stream {
        cache,
        client,
        is_long,
        is_warming,
        link_capacity,
        fetch,
        has_progressed: AtomicBool::new(false),
        state: Default::default(),
    };
    let result = tokio::select! {
        biased;
        result = stream.receive_requests(reader) => result,
        never = stream.plan_runs() => match never {},
        Err(error) = stream.load_runs() => Err(error),
        Err(error) = stream.receive_blocks() => Err(error),
        Err(error) = stream.send_runs(writer) => Err(error),
    };
    // `receive_blocks` has not seen the read-ahead of a client that pauses, or the blocks that the
    // reader of a private cache has taken from their common exchange.
    let missing_ids = stream.update_state(|state| std::mem::take(&mut state.missing_ids));
    stream.admit_blocks(&cache.exchange.find_cached_blocks(missing_ids)).await;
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

    fn advance_fetch(&self) {
        let state = self.state.borrow();
        if !state.missing_ids.is_empty() || state.consumed_count > 0 {
            self.fetch.advance(state.consumed_count, state.get_read_ahead_count());
        }
    }

    async fn receive_requests(&self, reader: &mut BufReader<ReadHalf<'_>>) -> io::Result<()> {
        loop {
            match read_frame(reader).await? {
                Request::Push(extent)
                    if is_valid_extent(&extent, self.cache.get_chunk_size())
                        && self.state.borrow().unplanned_extents.len() < MAX_UNPLANNED_EXTENTS =>
                {
                    self.authorize_extent(&extent)?;
                    self.update_state(|state| {
                        state.pushed_count += extent.blocks.len() as u64;
                        state.unplanned_extents.push_back(extent);
                    });
                }
                Request::Advance(limits) => {
                    self.update_state(|state| state.limits = limits);
                    self.advance_fetch();
                }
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

    async fn receive_blocks(&self) -> io::Result<Infallible> {
        loop {
            // The blocks of a stalled client stay in the exchange, which limits their total.
            self.wait_until(|state| state.fetched_blocks.len() < MAX_BATCH_BLOCKS).await;
            let event = self.fetch.receive_event().await.ok_or(io::ErrorKind::BrokenPipe)?;
            let blocks = match event {
                StreamEvent::Blocks(blocks) => blocks,
                // Other sources may deliver, and otherwise the client times out.
                StreamEvent::Denied(_) => continue,
                StreamEvent::Progress => {
                    self.has_progressed.store(true, Ordering::Relaxed);
                    continue;
                }
            };
            self.record_download();
            let identified_blocks: Vec<_> = self.update_state(|state| {
                let block_ids = state.missing_ids.drain(..blocks.len());
                block_ids.zip(blocks.iter().map(|delivered| delivered.block.clone())).collect()
            });
            self.admit_blocks(&identified_blocks).await;
            self.update_state(|state| state.fetched_blocks.extend(blocks));
        }
    }

    /// Queues one write for each sequence of consecutive `blocks` within a chunk.
    async fn admit_blocks(&self, blocks: &[(BlockId, Block)]) {
        let chunk_size = self.cache.get_chunk_size();
        let is_continued = |(left, _): &(BlockId, _), (right, _): &(BlockId, _)| {
            left.index + 1 == right.index
                && left.get_chunk_id(chunk_size) == right.get_chunk_id(chunk_size)
        };
        let create_write = |run: &[(BlockId, Block)]| Write {
            chunk_id: run[0].0.get_chunk_id(chunk_size),
            first_leaf: run[0].0.get_leaf_index(chunk_size),
            blocks: run.iter().map(|(_, block)| block.clone()).collect(),
            is_warming: self.is_warming,
        };
        let writes: Vec<_> = blocks.chunk_by(is_continued).map(create_write).collect();
        for write in writes {
            self.cache.admit_blocks(write).await;
        }
    }

    /// Waits until a block is due and `is_ready` holds, with heartbeats in between.
    async fn wait_until_sendable(
        &self,
        writer: &mut WriteHalf<'_>,
        is_ready: impl Fn(&State) -> bool,
    ) -> io::Result<()> {
        let is_due = |state: &State| state.count_due_blocks() > 0;
        while let Err(has_progressed) = self.wait_with_timeout(IDLE_TIMEOUT, is_due).await {
            if !has_progressed {
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
        while self.wait_with_timeout(HEARTBEAT_INTERVAL, &is_ready).await.is_err() {
            let has_progressed = self.has_progressed.swap(false, Ordering::Relaxed);
            let heartbeat =
                Reply::Heartbeat { has_progressed, is_unreachable: self.fetch.is_unreachable() };
            timeout(IDLE_TIMEOUT, write_frame(writer, &heartbeat)).await??;
        }
        Ok(())
    }

    /// Waits until `is_ready` holds. After `duration`, the error is whether any block has arrived.
    async fn wait_with_timeout(
        &self,
        duration: Duration,
        is_ready: impl Fn(&State) -> bool,
    ) -> Result<(), bool> {
        // The read-ahead is only in memory, for other readers and for its admission at the end.
        if !self.state.borrow().missing_ids.is_empty() {
            self.cache.downloaded.notify_one();
        }
        if is_ready(&self.state.borrow()) {
            return Ok(());
        }
        let received_count = self.fetch.count_received_blocks();
        timeout(duration, self.wait_until(is_ready)).await.map_err(|_| {
            let has_progressed = self.fetch.count_received_blocks() > received_count;
            if has_progressed {
                self.record_download();
            }
            has_progressed
        })
    }

    async fn send_runs(&self, writer: &mut WriteHalf<'_>) -> io::Result<Infallible> {
        loop {
            self.wait_until_sendable(writer, |state| !state.runs.is_empty()).await?;
            let run = self.update_state(|state| state.runs.pop_front());
            let mut run = run.expect("only this loop removes runs");
            if let Some(stored) = &run.stored {
                self.update_state(|state| state.stored_run_count -= 1);
                let wait = timeout(DISK_TIMEOUT, self.wait_for_pages(stored, run.planned_at));
                // The client then connects again, and the run comes from the network.
                wait.await.inspect_err(|_| self.cache.record_disk_timeout())??;
            }
            while !run.extent.blocks.is_empty() {
                let is_stored = run.stored.is_some();
                let has_block = |state: &State| is_stored || !state.fetched_blocks.is_empty();
                self.wait_until_sendable(writer, has_block).await?;
                self.authorize_extent(&run.extent)?;
                timeout(IDLE_TIMEOUT, self.send_batch(writer, &mut run)).await??;
            }
        }
    }

    /// Sends the first blocks of `run` and removes them from it.
    async fn send_batch(&self, writer: &mut WriteHalf<'_>, run: &mut Run) -> io::Result<()> {
        let (block_count, fetched) = self.update_state(|state| {
            let due_count = state.count_due_blocks().min(MAX_BATCH_BLOCKS as u64) as usize;
            let (mut count, mut fetched) = (due_count.min(run.extent.blocks.len()), Vec::new());
            if run.stored.is_none() {
                count = count.min(state.fetched_blocks.len());
                fetched.extend(state.fetched_blocks.drain(..count));
                state.consumed_count += count as u64;
            }
            state.sent_count += count as u64;
            (count as u32, fetched)
        });
        let blocks = run.extent.blocks.start..run.extent.blocks.start + block_count;
        run.extent.blocks.start = blocks.end;
        self.advance_fetch();
        let Some(stored) = &mut run.stored else {
            return self.send_fetched_blocks(writer, &fetched).await;
        };
        self.cache.store.lock_inventory().record_hit(stored.chunk_id, block_count);
        self.cache.counters.lock().hit_bytes += count_data_bytes(&run.extent, &blocks) as u64;
        write_frame(writer, &Reply::Blocks(vec![Origin::Cache; blocks.len()])).await?;
        let (socket, offset) = (writer.as_ref(), &mut stored.range.start);
        let end = *offset + count_record_bytes(&run.extent, &blocks) as u64;
        while let length @ 1.. = (end - *offset) as usize {
            let send_file =
                || Ok(rustix::fs::sendfile(socket, &*stored.file, Some(offset), length)?);
            if socket.async_io(Interest::WRITABLE, send_file).await? == 0 {
                return Err(io::Error::other("a cache file was truncated"));
            }
        }
        Ok(())
    }

    async fn send_fetched_blocks(
        &self,
        writer: &mut WriteHalf<'_>,
        blocks: &[DeliveredBlock],
    ) -> io::Result<()> {
        for DeliveredBlock { block, origin } in blocks {
            let counters = &mut *self.cache.counters.lock();
            let is_hit = *origin == Origin::Cache;
            *(if is_hit { &mut counters.hit_bytes } else { &mut counters.miss_bytes }) +=
                block.data.len() as u64;
        }
        let mut frame = Vec::new();
        encode_frame(&Reply::Blocks(blocks.iter().map(|each| each.origin).collect()), &mut frame);
        let headers: Vec<_> = blocks.iter().map(|each| encode_header(&each.block)).collect();
        let mut slices = vec![IoSlice::new(&frame)];
        for (header, delivered) in headers.iter().zip(blocks) {
            slices.extend([IoSlice::new(header), IoSlice::new(&delivered.block.data)]);
        }
        let mut remaining = slices.as_mut_slice();
        while !remaining.is_empty() {
            let written_bytes = writer.write_vectored(remaining).await?;
            IoSlice::advance_slices(&mut remaining, written_bytes);
        }
        Ok(())
    }
}
