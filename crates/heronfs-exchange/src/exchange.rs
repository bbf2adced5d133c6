//! The driver of the scheduler: its connections, lookups and timer, and the streams that it feeds.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use heronfs_memory::{get_memory_limit, release_free_buffers};
use heronfs_net::ControlPool;
use heronfs_proto::control::Holder;
use heronfs_proto::{BlobId, BootTime, Capability, SegmentId};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc};
use tokio_util::task::AbortOnDropHandle;

use crate::block::{Block, BlockId, DeliveredBlock};
use crate::outbox::Outbox;
use crate::reply_queue::ReplyQueue;
use crate::scheduler::{Extent, MAX_WINDOW_BLOCKS, Output, Scheduler, SourceId, StreamId};
use crate::server::Backend;
use crate::sharing::{SharingBackend, start_sharing};
use crate::source_connection::{SourceReply, run_source_connection};

/// The read-ahead of a fast link may take this fraction of the memory of the host or of the cgroup.
const MEMORY_DIVISOR: u64 = 8;

/// Looks up the holders of a segment; more thoroughly as the second argument, a retry count, grows.
/// A failure gives no holders, and the lookup is repeated.
pub type Locator = Arc<dyn Fn(SegmentId, u32) -> BoxFuture<'static, Vec<Holder>> + Send + Sync>;

/// Returns a runtime with worker threads, or `None` if it cannot be started.
pub type WorkerFactory = fn() -> Option<Handle>;

/// The settings of an [`Exchange`].
#[derive(Clone, Debug)]
pub struct ExchangeConfig {
    /// The zone of this host; empty if it has none.
    pub zone: String,
    /// Where to serve verified blocks to other readers, from the first long read on.
    pub share_address: Option<SocketAddr>,
}

/// What a [`BlockStream`] yields.
#[derive(Debug)]
pub enum StreamEvent {
    /// The next blocks, verified: at most 1 MiB.
    Blocks(Vec<DeliveredBlock>),
    /// A holder refused the credential or the capability. Other sources may still deliver.
    Denied(String),
    /// The next block queues behind others, which have arrived since the last event.
    Progress,
}

/// Fetches blocks for all the reads of one client. Dropping it closes its connections.
pub struct Exchange {
    shared: Arc<SharedExchange>,
}

pub(crate) struct SharedExchange {
    pub pool: ControlPool,
    pub replies: ReplyQueue<(SourceId, SourceReply)>,
    runtime: Handle,
    worker_factory: OnceLock<WorkerFactory>,
    /// The result of `worker_factory`, which replaces `runtime` for new tasks.
    workers: OnceLock<Option<Handle>>,
    state: Mutex<State>,
    timer_wakeup: Arc<Notify>,
}

struct State {
    scheduler: Scheduler,
    connections: BTreeMap<SourceId, (Weak<Outbox>, AbortOnDropHandle<()>)>,
    /// The read-ahead bounds each channel. A stream that only fills the cache has none.
    streams: BTreeMap<StreamId, (Option<mpsc::UnboundedSender<StreamEvent>>, Locator)>,
    /// Taken when the listener starts.
    share_address: Option<SocketAddr>,
    /// When the timer task wakes next.
    timer_deadline: Option<BootTime>,
    tasks: Vec<AbortOnDropHandle<()>>,
}

impl Exchange {
    /// Creates an exchange on the current tokio runtime. While it shares blocks, it learns of
    /// revocations from the peers that `pool` is connected to.
    pub fn new(pool: ControlPool, config: ExchangeConfig) -> Self {
        let network = pool.network();
        let state = State {
            scheduler: Scheduler::new(network.parameters().chunk_size, config.zone, rand::random())
                .with_idle_connection_limit(ControlPool::get_connection_limit()),
            connections: BTreeMap::new(),
            streams: BTreeMap::new(),
            share_address: config.share_address,
            timer_deadline: None,
            tasks: Vec::new(),
        };
        let (runtime, timer_wakeup) = (Handle::current(), Arc::new(Notify::new()));
        let (state, replies) = (Mutex::new(state), ReplyQueue::new());
        let (worker_factory, workers) = Default::default();
        let shared = Arc::new(SharedExchange {
            pool,
            replies,
            runtime,
            worker_factory,
            workers,
            state,
            timer_wakeup,
        });
        let timer =
            shared.spawn_task(run_timer(Arc::downgrade(&shared), shared.timer_wakeup.clone()));
        shared.state.lock().tasks.push(timer);
        Self { shared }
    }

    /// Runs the tasks of streams on the runtime of `factory`, from the first long stream on.
    pub fn set_worker_factory(&self, factory: WorkerFactory) {
        self.shared.worker_factory.get_or_init(|| factory);
    }

    /// Returns the runtime for the tasks of a stream of `block_count` blocks.
    pub fn prepare_runtime(&self, block_count: u64) -> &Handle {
        if let Some(factory) = self.shared.worker_factory.get()
            && Scheduler::is_long_stream(block_count)
        {
            self.shared.workers.get_or_init(factory);
        }
        self.shared.get_runtime()
    }

    /// Makes a short stream wait at least `delay` for one holder before it tries others.
    pub fn set_hedge_delay(&self, delay: Duration) {
        self.shared.state.lock().scheduler.set_hedge_delay(delay);
    }

    /// Opens a stream that will have about `block_count` blocks. If `is_prefetch`, they only enter
    /// the cache and the stream yields nothing.
    pub fn open_stream(
        &self,
        block_count: u64,
        is_prefetch: bool,
        locator: Locator,
    ) -> BlockStream {
        let runtime = self.prepare_runtime(block_count);
        let (sender, events) = mpsc::unbounded_channel();
        let mut state = self.shared.state.lock();
        if Scheduler::is_long_stream(block_count) {
            state.scheduler.set_memory_limit(get_memory_limit() / MEMORY_DIVISOR);
        }
        if let Some(address) =
            state.share_address.take_if(|_| Scheduler::is_long_stream(block_count))
        {
            let _runtime = runtime.enter();
            match start_sharing(&self.shared, address) {
                Ok((bound_address, task)) => {
                    state.scheduler.set_share_address(bound_address);
                    state.tasks.push(task);
                }
                Err(error) => {
                    tracing::warn!(%address, %error, "cannot listen, so blocks are not shared")
                }
            }
        }

        let stream_id = state.scheduler.open_stream(block_count);
        if !is_prefetch {
            state.scheduler.request_batch(BootTime::now(), stream_id);
        }
        state.streams.insert(stream_id, ((!is_prefetch).then_some(sender), locator));
        let (shared, cache_usage) = (self.shared.clone(), Mutex::default());
        BlockStream { shared, stream_id, events: events.into(), cache_usage }
    }

    /// Tells holders from now on that a cache at `address` serves the blocks of this exchange.
    pub fn set_cache_address(&self, address: SocketAddr) {
        self.shared.state.lock().scheduler.set_cache_address(address);
    }

    /// Returns the blocks in memory, for one connection of another reader.
    pub fn create_sharing_backend(&self) -> impl Backend + use<> {
        SharingBackend(Arc::downgrade(&self.shared))
    }

    /// Keeps only the latest 16 MiB of blocks until another reader appears, which is too few for a
    /// prefetch.
    pub fn reduce_cache(&self) {
        self.shared.state.lock().scheduler.reduce_cache();
    }

    /// Adds verified `blocks` to the cache, and to the streams that wait for them.
    pub fn insert_blocks(&self, blocks: impl IntoIterator<Item = (BlockId, Block)>) {
        self.shared.update_scheduler(|scheduler, now| {
            blocks.into_iter().for_each(|(id, block)| scheduler.insert_block(now, id, block));
        });
    }

    /// Removes the blobs for which `is_removed` holds from the cache.
    pub fn remove_cached_blobs(&self, is_removed: impl Fn(BlobId) -> bool) {
        self.shared.state.lock().scheduler.cache_mut().remove_blobs(is_removed);
    }

    /// Empties the cache, and returns the memory of unused blocks to the kernel.
    pub fn clear_cache(&self) {
        self.shared.state.lock().scheduler.cache_mut().clear();
        release_free_buffers();
    }

    /// Sets the highest rate that the link has carried, in bytes per second.
    pub fn set_link_capacity(&self, capacity: u64) {
        self.shared.state.lock().scheduler.set_link_capacity(capacity);
    }

    /// Returns the rate that the link has carried for this exchange, in bytes per second; 0 if unknown.
    pub fn get_link_rate(&self) -> u64 {
        self.shared.inspect_scheduler(Scheduler::get_link_rate)
    }

    /// Replaces the capability of those of `blob_ids` that are being read.
    pub fn update_capability(&self, blob_ids: &[BlobId], capability: &Capability) {
        self.shared.update_scheduler(|scheduler, _| {
            blob_ids.iter().for_each(|&id| scheduler.update_capability(id, capability.clone()));
        });
    }

    /// Returns the verified `blocks` of `blob_id` if the cache has all of them.
    pub fn get_cached_blocks(&self, blob_id: BlobId, blocks: Range<u32>) -> Option<Vec<Bytes>> {
        self.shared.inspect_scheduler(|scheduler| {
            let get_data =
                |index| Some(scheduler.get_block(BlockId { blob_id, index })?.data.clone());
            blocks.map(get_data).collect()
        })
    }

    /// Returns those of `block_ids` that the cache has, with their proofs.
    pub fn find_cached_blocks(
        &self,
        block_ids: impl IntoIterator<Item = BlockId>,
    ) -> Vec<(BlockId, Block)> {
        self.shared.inspect_scheduler(|scheduler| {
            let find_block = |block_id| Some((block_id, scheduler.get_block(block_id)?.clone()));
            block_ids.into_iter().filter_map(find_block).collect()
        })
    }

    /// Returns the number of holders and readers that have a pending request.
    pub fn count_busy_sources(&self) -> usize {
        self.shared.inspect_scheduler(Scheduler::count_busy_sources)
    }
}

impl SharedExchange {
    fn get_runtime(&self) -> &Handle {
        self.workers.get().and_then(Option::as_ref).unwrap_or(&self.runtime)
    }

    pub(crate) fn spawn_task(
        &self,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> AbortOnDropHandle<()> {
        AbortOnDropHandle::new(self.get_runtime().spawn(task))
    }

    pub(crate) fn inspect_scheduler<T>(&self, inspect: impl FnOnce(&Scheduler) -> T) -> T {
        inspect(&self.state.lock().scheduler)
    }

    /// Gives the scheduler an input and carries out the actions that result.
    pub(crate) fn update_scheduler<T>(
        self: &Arc<Self>,
        update: impl FnOnce(&mut Scheduler, BootTime) -> T,
    ) -> T {
        let (mut state, mut outboxes) = (self.state.lock(), Vec::new());
        let result = update(&mut state.scheduler, BootTime::now());
        while let Some(output) = state.scheduler.poll_output() {
            self.apply_output(&mut state, output, &mut outboxes);
        }
        if let Some(deadline) = state.scheduler.poll_timeout()
            && state.timer_deadline.is_none_or(|current| deadline < current)
        {
            state.timer_deadline = Some(deadline);
            self.timer_wakeup.notify_one();
        }
        drop(state);
        outboxes.iter().for_each(|outbox| outbox.send_messages());
        result
    }

    /// Tells the streams that use the holder `source_id` that it refused them.
    pub(crate) fn report_denial(&self, source_id: SourceId, cause: &str) {
        let state = self.state.lock();
        for stream_id in state.scheduler.list_streams_of_holder(source_id) {
            state.send_event(stream_id, StreamEvent::Denied(cause.to_owned()));
        }
    }

    /// Adds to `outboxes` one whose messages the caller must send.
    fn apply_output(
        self: &Arc<Self>,
        state: &mut State,
        output: Output,
        outboxes: &mut Vec<Arc<Outbox>>,
    ) {
        match output {
            Output::Connect(source_id, target) => {
                let outbox = Arc::new(Outbox::new());
                let weak_outbox = Arc::downgrade(&outbox);
                let (exchange, network) = (Arc::downgrade(self), self.pool.network().clone());
                let task = run_source_connection(exchange, network, source_id, target, outbox);
                state.connections.insert(source_id, (weak_outbox, self.spawn_task(task)));
            }
            Output::Send(source_id, message) => {
                let outbox = state.connections.get(&source_id).and_then(|(it, _)| it.upgrade());
                outboxes.extend(outbox.filter(|outbox| outbox.queue_message(message)));
            }
            Output::Disconnect(source_id) => drop(state.connections.remove(&source_id)),
            Output::Locate { stream_id, segment_id, retry_count } => {
                let lookup = state.streams[&stream_id].1(segment_id, retry_count);
                let exchange = Arc::downgrade(self);
                self.runtime.spawn(async move {
                    let holders = lookup.await;
                    if let Some(exchange) = exchange.upgrade() {
                        exchange.update_scheduler(|scheduler, now| {
                            scheduler.handle_holders(now, segment_id, holders)
                        });
                    }
                });
            }
            Output::Deliver(stream_id, batch) => {
                state.send_event(stream_id, StreamEvent::Blocks(batch))
            }
            Output::Progress(stream_id) => state.send_event(stream_id, StreamEvent::Progress),
        }
    }
}

impl State {
    fn send_event(&self, stream_id: StreamId, event: StreamEvent) {
        if let Some((Some(sender), _)) = self.streams.get(&stream_id) {
            let _ = sender.send(event);
        }
    }
}

async fn run_timer(exchange: Weak<SharedExchange>, wakeup: Arc<Notify>) {
    while let Some(shared) = exchange.upgrade() {
        let is_due = |deadline: &mut BootTime| *deadline <= BootTime::now();
        if shared.state.lock().timer_deadline.take_if(is_due).is_some() {
            let has_ended_deep_reads = shared.update_scheduler(|scheduler, now| {
                scheduler.handle_timeout(now);
                scheduler.poll_timeout().is_none() && scheduler.get_horizon() > MAX_WINDOW_BLOCKS
            });
            if has_ended_deep_reads {
                release_free_buffers();
            }
        }
        let deadline = shared.state.lock().timer_deadline;
        drop(shared);
        let delay = deadline.map_or(Duration::MAX, |deadline| deadline - BootTime::now());
        let _ = tokio::time::timeout(delay, wakeup.notified()).await;
    }
}

/// The verified blocks of a sequence of extents, in order. Dropping it stops the fetch.
pub struct BlockStream {
    shared: Arc<SharedExchange>,
    stream_id: StreamId,
    events: tokio::sync::Mutex<mpsc::UnboundedReceiver<StreamEvent>>,
    cache_usage: Mutex<(u64, Duration)>,
}

impl BlockStream {
    /// Appends `extent`.
    pub fn push_extent(&self, extent: Extent) {
        self.shared
            .update_scheduler(|scheduler, now| scheduler.push_extent(now, self.stream_id, extent));
    }

    /// Lets the stream fetch up to `read_ahead_count` blocks beyond its first `consumed_count`.
    pub fn advance(&self, consumed_count: u64, read_ahead_count: u64) {
        self.shared.update_scheduler(|scheduler, now| {
            scheduler.advance_stream(now, self.stream_id, consumed_count, read_ahead_count);
        });
    }

    /// Returns how many blocks beyond the consumed ones should be pushed. It follows the link's rate.
    pub fn get_horizon(&self) -> u64 {
        self.shared.inspect_scheduler(Scheduler::get_horizon)
    }

    /// Returns the position of a block that no source will be asked for during the next disk read.
    pub fn get_supply_end(&self) -> u64 {
        self.shared.inspect_scheduler(|scheduler| scheduler.get_supply_end(self.stream_id))
    }

    /// Returns the number of blocks that have arrived from sources, in any order.
    pub fn count_received_blocks(&self) -> u64 {
        self.shared.inspect_scheduler(|scheduler| scheduler.count_received_blocks(self.stream_id))
    }

    /// Returns whether no source of the next block has been reachable for a second.
    pub fn is_unreachable(&self) -> bool {
        self.shared.inspect_scheduler(|scheduler| scheduler.is_unreachable(self.stream_id))
    }

    /// Records for the log that the consumer got `block_count` blocks from a cache instead, after `wait_time`.
    pub fn record_cached_blocks(&self, block_count: u64, wait_time: Duration) {
        let mut usage = self.cache_usage.lock();
        *usage = (usage.0 + block_count, usage.1 + wait_time);
    }

    /// Returns the next event, or `None` for a prefetch. This is cancel safe.
    pub async fn receive_event(&self) -> Option<StreamEvent> {
        let mut events = self.events.lock().await;
        if events.is_empty() {
            self.shared
                .update_scheduler(|scheduler, now| scheduler.request_batch(now, self.stream_id));
        }
        events.recv().await
    }
}

impl Drop for BlockStream {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        let profile = state.scheduler.get_profile(BootTime::now(), self.stream_id);
        state.scheduler.close_stream(self.stream_id);
        let _entry = state.streams.remove(&self.stream_id);
        // The locator may own the last reference to a client, so it is dropped without the lock.
        drop(state);
        let (cached_block_count, cache_wait_time) = *self.cache_usage.get_mut();
        profile.inspect(|profile| profile.write_log(cached_block_count, cache_wait_time));
    }
}
