//! Sends the runs of a stream in order: through the shared memory, or else through the socket.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use heronfs_exchange::{BlockId, BlockStream, DeliveredBlock, Extent, Origin};
use heronfs_proto::BootTime;
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::unix::WriteHalf;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::preparation::{PreparedRun, Refetch};
use super::{Run, State, Stream};
use crate::extent::count_data_bytes;
use crate::protocol::{IDLE_TIMEOUT, MAX_BATCH_BLOCKS, Reply, encode_frame, write_frame};
use crate::record::{count_record_bytes, encode_header};
use crate::server::disk_read::StoredRun;
use crate::shared_records::{SharedRecordWriter, Slots};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Sender<'a, 'socket> {
    stream: &'a Stream<'a>,
    writer: &'a mut WriteHalf<'socket>,
    shared_records: Option<SharedRecordWriter>,
    /// The copies to the shared memory, each with its reply. Those precede any other reply.
    pending_copies: FuturesOrdered<JoinHandle<io::Result<Reply>>>,
}

impl<'a, 'socket> Sender<'a, 'socket> {
    pub(super) fn new(
        stream: &'a Stream<'a>,
        writer: &'a mut WriteHalf<'socket>,
        shared_records: Option<SharedRecordWriter>,
    ) -> Self {
        Self { stream, writer, shared_records, pending_copies: FuturesOrdered::new() }
    }

    pub(super) async fn send_runs(&mut self) -> io::Result<Infallible> {
        let stream = self.stream;
        loop {
            self.wait_until_sendable(|state| !state.runs.is_empty()).await?;
            let run = stream.update_state(|state| state.runs.pop_front());
            let Run { extent, is_stored } = run.expect("only this loop removes runs");
            if !is_stored {
                self.send_missing_run(extent).await?;
                continue;
            }
            self.wait_until_sendable(|_| true).await?;
            let started_at = BootTime::now();
            self.wait_until_sendable(|state| !state.prepared_runs.is_empty()).await?;
            let prepared = stream.update_state(|state| state.prepared_runs.pop_front());
            let renewal = stream.renew_run(&extent, prepared.expect("only this loop removes runs"));
            match self.send_heartbeats_during(&stream.fetch, renewal).await? {
                PreparedRun::Resident(run, _) => {
                    let block_count = extent.blocks.len() as u64;
                    stream.fetch.record_cached_blocks(block_count, BootTime::now() - started_at);
                    self.send_stored_run(extent, run).await?;
                }
                PreparedRun::Fetched(fetch) => {
                    self.send_refetched_run(extent, &fetch).await?;
                    stream.fetch.record_cached_blocks(0, BootTime::now() - started_at);
                }
            }
        }
    }

    /// Waits until a block is due and `is_ready` holds.
    async fn wait_until_sendable(&mut self, is_ready: impl Fn(&State) -> bool) -> io::Result<()> {
        let stream = self.stream;
        let is_sendable = |state: &State| state.count_due_blocks() > 0 && is_ready(state);
        if self.finish_copies_during(pin!(stream.wait_until(is_sendable))).await?.is_some() {
            return Ok(());
        }
        let mut received_count = None;
        while stream.state.borrow().count_due_blocks() == 0 {
            // The stream ends once its read-ahead has stopped arriving.
            if !stream.has_received_blocks(&mut received_count) {
                return Err(io::ErrorKind::TimedOut.into());
            }
            let _ = timeout(IDLE_TIMEOUT, stream.wait_until(|it| it.count_due_blocks() > 0)).await;
        }
        self.send_heartbeats_during(&stream.fetch, stream.wait_until(is_ready)).await
    }

    /// Awaits `future` while a block of `fetch` is due.
    async fn send_heartbeats_during<T>(
        &mut self,
        fetch: &BlockStream,
        future: impl Future<Output = T>,
    ) -> io::Result<T> {
        let (mut future, mut received_count) = (pin!(future), None);
        if let Some(output) = self.finish_copies_during(future.as_mut()).await? {
            return Ok(output);
        }
        loop {
            if let Ok(output) = timeout(HEARTBEAT_INTERVAL, &mut future).await {
                return Ok(output);
            }
            self.stream.has_received_blocks(&mut received_count);
            let has_progressed = self.stream.has_progressed.swap(false, Ordering::Relaxed);
            let heartbeat =
                Reply::Heartbeat { has_progressed, is_unreachable: fetch.is_unreachable() };
            timeout(IDLE_TIMEOUT, write_frame(self.writer, &heartbeat)).await??;
        }
    }

    /// Sends the replies of the pending copies until `future` is ready. Returns `None` if they end first.
    async fn finish_copies_during<T>(
        &mut self,
        mut future: Pin<&mut impl Future<Output = T>>,
    ) -> io::Result<Option<T>> {
        loop {
            let first = tokio::select! {
                biased;
                output = future.as_mut() => return Ok(Some(output)),
                first = self.pending_copies.next() => first,
            };
            let Some(first) = first else { return Ok(None) };
            let mut frames = Vec::new();
            encode_frame(&first??, &mut frames);
            while let Some(Some(next)) = self.pending_copies.next().now_or_never() {
                encode_frame(&next??, &mut frames);
            }
            timeout(IDLE_TIMEOUT, self.writer.write_all(&frames)).await??;
        }
    }

    /// Sends the replies of all pending copies.
    async fn finish_copies(&mut self) -> io::Result<()> {
        self.finish_copies_during(pin!(std::future::pending::<()>())).await.map(drop)
    }

    /// Starts a batch whose records `copy` writes to the shared memory. It returns their slots, whose
    /// number bounds the pending copies. The latest task stays on this worker, so a slow stream wakes no other.
    fn start_shared_batch(
        &mut self,
        origins: Vec<Origin>,
        copy: impl FnOnce() -> io::Result<Vec<u16>> + Send + 'static,
    ) {
        let copy = async move { copy().map(|slots| Reply::from_slots(origins, slots)) };
        self.pending_copies.push_back(tokio::spawn(copy));
    }

    /// Removes the next due blocks from `extent`, at most `max_count`, and returns how many.
    fn start_batch(&self, extent: &mut Extent, max_count: usize) -> io::Result<usize> {
        self.stream.authorize_extent(extent)?;
        let block_count = self.stream.update_state(|state| {
            let due_count = state.count_due_blocks().min(MAX_BATCH_BLOCKS as u64) as usize;
            let block_count = due_count.min(extent.blocks.len()).min(max_count);
            state.sent_count += block_count as u64;
            state.is_fetch_outdated = true;
            block_count
        });
        extent.blocks.start += block_count as u32;
        Ok(block_count)
    }

    async fn send_missing_run(&mut self, mut extent: Extent) -> io::Result<()> {
        let stream = self.stream;
        while !extent.blocks.is_empty() {
            self.wait_until_sendable(|state| !state.fetched_blocks.is_empty()).await?;
            let fetched_count = stream.state.borrow().fetched_blocks.len();
            let block_count = self.start_batch(&mut extent, fetched_count)?;
            let blocks = stream.update_state(|state| {
                state.consumed_count += block_count as u64;
                Vec::from_iter(state.fetched_blocks.drain(..block_count))
            });
            timeout(IDLE_TIMEOUT, self.send_blocks(blocks)).await??;
        }
        Ok(())
    }

    async fn send_refetched_run(&mut self, mut extent: Extent, fetch: &Refetch) -> io::Result<()> {
        let stream = self.stream;
        while !extent.blocks.is_empty() {
            self.wait_until_sendable(|_| true).await?;
            if fetch.blocks.lock().0.is_empty() {
                let batch = stream.receive_batch(&fetch.stream);
                let batch = self.send_heartbeats_during(&fetch.stream, batch).await??;
                fetch.blocks.lock().0.extend(batch);
            }
            let (blob_id, start) = (extent.segment_id.blob_id, extent.blocks.start);
            let block_count = self.start_batch(&mut extent, fetch.blocks.lock().0.len())?;
            let blocks = {
                let (fetched, sent_count) = &mut *fetch.blocks.lock();
                *sent_count += block_count as u64;
                Vec::from_iter(fetched.drain(..block_count))
            };
            fetch.advance_stream();
            let block_ids = (start..).map(|index| BlockId { blob_id, index });
            stream.admit_blocks(block_ids.zip(blocks.iter().map(|it| &it.block)).collect()).await;
            timeout(IDLE_TIMEOUT, self.send_blocks(blocks)).await??;
        }
        Ok(())
    }

    async fn send_stored_run(&mut self, mut extent: Extent, mut run: StoredRun) -> io::Result<()> {
        let cache = self.stream.cache;
        while !extent.blocks.is_empty() {
            self.wait_until_sendable(|_| true).await?;
            let start = extent.blocks.start;
            let block_count = self.start_batch(&mut extent, usize::MAX)?;
            let blocks = start..extent.blocks.start;
            cache.store.lock_inventory().record_hit(run.chunk_id, block_count as u32);
            cache.counters.lock().hit_bytes += count_data_bytes(&extent, &blocks) as u64;
            let length = count_record_bytes(&extent, &blocks);
            timeout(IDLE_TIMEOUT, self.send_records(&mut run, block_count, length)).await??;
        }
        Ok(())
    }

    /// Returns slots for the latest batch, which has `block_count` blocks.
    fn allocate_slots(&mut self, block_count: usize) -> Option<Slots> {
        let State { sent_count, limits, .. } = *self.stream.state.borrow();
        self.shared_records.as_mut()?.allocate_slots(block_count, sent_count, limits)
    }

    /// Sends the first `length` bytes of `run`, which are `block_count` records, and removes them.
    async fn send_records(
        &mut self,
        run: &mut StoredRun,
        block_count: usize,
        length: usize,
    ) -> io::Result<()> {
        let (origins, offset) = (vec![Origin::Cache; block_count], &mut run.range.start);
        let end = *offset + length as u64;
        if let Some(slots) = self.allocate_slots(block_count) {
            let (file, range) = (run.file.clone(), std::mem::replace(offset, end)..end);
            self.start_shared_batch(origins, move || slots.write_records(&file, range));
            return Ok(());
        }
        self.finish_copies().await?;
        write_frame(self.writer, &Reply::Blocks(origins)).await?;
        let socket = self.writer.as_ref();
        while let length @ 1.. = (end - *offset) as usize {
            let send_file = || Ok(rustix::fs::sendfile(socket, &*run.file, Some(offset), length)?);
            if socket.async_io(Interest::WRITABLE, send_file).await? == 0 {
                return Err(io::Error::other("a cache file was truncated"));
            }
        }
        Ok(())
    }

    async fn send_blocks(&mut self, blocks: Vec<DeliveredBlock>) -> io::Result<()> {
        for DeliveredBlock { block, origin } in &blocks {
            let counters = &mut *self.stream.cache.counters.lock();
            let is_hit = *origin == Origin::Cache;
            *(if is_hit { &mut counters.hit_bytes } else { &mut counters.miss_bytes }) +=
                block.data.len() as u64;
        }
        let origins = blocks.iter().map(|each| each.origin).collect();
        if let Some(slots) = self.allocate_slots(blocks.len()) {
            self.start_shared_batch(origins, move || Ok(slots.write_blocks(&blocks)));
            return Ok(());
        }
        self.finish_copies().await?;
        let mut frame = Vec::new();
        encode_frame(&Reply::Blocks(origins), &mut frame);
        let headers: Vec<_> = blocks.iter().map(|each| encode_header(&each.block)).collect();
        let mut slices = vec![IoSlice::new(&frame)];
        for (header, delivered) in headers.iter().zip(&blocks) {
            slices.extend([IoSlice::new(header), IoSlice::new(&delivered.block.data)]);
        }
        let mut remaining = slices.as_mut_slice();
        while !remaining.is_empty() {
            let written_bytes = self.writer.write_vectored(remaining).await?;
            IoSlice::advance_slices(&mut remaining, written_bytes);
        }
        Ok(())
    }
}
