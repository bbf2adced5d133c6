//! The consumer's end of a stream.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use heronfs_exchange::{
    BlockStream, DeliveredBlock, Extent, Locator, MAX_READ_AHEAD_BLOCKS, StreamEvent,
};
use heronfs_proto::{BlobId, BootTime, Capability};
use tokio::sync::{mpsc, watch};

use super::SharedState;
use super::demand::Demand;
use super::transfer::Transfer;

/// The cache does the read-ahead, so a stream receives only enough ahead to hide the local round
/// trip. The consumers of a process share 32 MiB for that, which last 10 ms at 25 Gbit/s.
const TOTAL_WINDOW_BLOCKS: u64 = 512;
const MIN_WINDOW_BLOCKS: u64 = 2;
/// A window has this many more than its consumer takes in 20 ms, so only a fast one keeps much.
const INITIAL_WINDOW_BLOCKS: u64 = 128;
/// A longer wait for the next block is a stall.
const STALL_DURATION: Duration = Duration::from_millis(200);

/// What one source has contributed to a client's reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SourceStatistics {
    /// The length of its blocks.
    pub byte_count: u64,
    /// The waits of over 200 ms for one of its blocks.
    pub stall_count: u64,
    /// Their total duration.
    pub stall_time: Duration,
}

/// Decrypts in place the block of one blob that has the given index.
pub type Cipher = Arc<dyn Fn(u32, &mut [u8]) + Send + Sync>;

/// What a [`CachedStream`] yields.
#[derive(Debug)]
pub struct CachedEvent {
    /// Its blocks are verified.
    pub event: StreamEvent,
    /// Whether the [`Cipher`] of their blob has been applied to the blocks of `event`.
    pub is_decrypted: bool,
}

impl From<StreamEvent> for CachedEvent {
    fn from(event: StreamEvent) -> Self {
        Self { event, is_decrypted: false }
    }
}

/// Like a [`BlockStream`], which it becomes if the cache is absent or fails.
pub struct CachedStream {
    shared: Arc<SharedState>,
    route: Route,
    waiting_since: Option<Instant>,
}

enum Route {
    Direct(BlockStream),
    /// A prefetch has no `events`. The limits of `demand` bound them.
    Cache {
        demand: watch::Sender<Demand>,
        events: Option<mpsc::UnboundedReceiver<CachedEvent>>,
    },
}

impl CachedStream {
    pub(super) fn open(
        shared: Arc<SharedState>,
        block_count: u64,
        is_prefetch: bool,
        locator: Locator,
    ) -> Self {
        let route = match shared.connector.dial() {
            Err(_) => Route::Direct(shared.exchange.open_stream(block_count, is_prefetch, locator)),
            Ok(dial) => {
                let (sender, events) = (!is_prefetch).then(mpsc::unbounded_channel).unzip();
                shared.consumer_count.fetch_add(events.is_some().into(), Ordering::Relaxed);
                let demand = watch::Sender::default();
                let transfer = Transfer {
                    shared: shared.clone(),
                    block_count,
                    locator,
                    demand: demand.clone(),
                    events: sender,
                };
                shared.exchange.prepare_runtime(block_count).spawn(transfer.run(dial));
                Route::Cache { demand, events }
            }
        };
        Self { shared, route, waiting_since: None }
    }

    /// Appends `extent`.
    pub fn push_extent(&self, extent: Extent) {
        match &self.route {
            Route::Direct(stream) => stream.push_extent(extent),
            Route::Cache { demand, .. } => {
                demand.send_modify(|demand| demand.extents.push_back(extent))
            }
        }
    }

    /// Lets the stream apply `cipher` to the blocks of `blob_id` that nothing else keeps, on the core
    /// that verifies them.
    pub fn set_cipher(&self, blob_id: BlobId, cipher: Cipher) {
        if let Route::Cache { demand, .. } = &self.route {
            demand.send_if_modified(|demand| {
                demand.ciphers.insert(blob_id, cipher);
                false
            });
        }
    }

    /// Replaces the capability of the extents that the cache serves. The exchange has its own
    /// [`update_capability`](heronfs_exchange::Exchange::update_capability).
    pub fn update_capability(&self, capability: &Capability) {
        if let Route::Cache { demand, .. } = &self.route {
            demand.send_if_modified(|demand| demand.update_capability(capability));
        }
    }

    /// Lets the stream fetch up to `read_ahead_count` blocks beyond its first `consumed_count`.
    pub fn advance(&self, consumed_count: u64, read_ahead_count: u64) {
        let (demand, window) = match &self.route {
            Route::Direct(stream) => return stream.advance(consumed_count, read_ahead_count),
            // The blocks of a prefetch are in the exchange's cache, which has its own limit.
            Route::Cache { demand, events: None } => (demand, INITIAL_WINDOW_BLOCKS),
            Route::Cache { demand, .. } => {
                let share =
                    TOTAL_WINDOW_BLOCKS / self.shared.consumer_count.load(Ordering::Relaxed);
                (demand, share.max(MIN_WINDOW_BLOCKS))
            }
        };
        demand.send_if_modified(|demand| {
            demand.consumed_count = consumed_count;
            let recent_count = demand.consumer_rate.update_count(BootTime::now(), consumed_count);
            let window = window.min(INITIAL_WINDOW_BLOCKS + recent_count);
            let limits = &mut demand.limits;
            let previous = *limits;
            limits.send_count =
                limits.send_count.max(consumed_count + read_ahead_count.min(window));
            limits.fetch_count = limits.send_count.max(consumed_count + read_ahead_count);
            *limits != previous
        });
    }

    /// Returns how many blocks beyond the consumed ones should be pushed.
    pub fn get_horizon(&self) -> u64 {
        match &self.route {
            Route::Direct(stream) => stream.get_horizon(),
            Route::Cache { .. } => MAX_READ_AHEAD_BLOCKS,
        }
    }

    /// Returns the next event, or `None` for a prefetch. This is cancel safe.
    pub async fn receive_event(&mut self) -> Option<CachedEvent> {
        let waiting_since = *self.waiting_since.get_or_insert_with(Instant::now);
        let event = match &mut self.route {
            Route::Direct(stream) => stream.receive_event().await?.into(),
            Route::Cache { events, .. } => events.as_mut()?.recv().await?,
        };
        if let StreamEvent::Blocks(blocks) = &event.event {
            self.waiting_since = None;
            self.record_statistics(blocks, waiting_since.elapsed());
        }
        Some(event)
    }

    /// The blocks before a late one are delivered without it, so it is the first of its batch.
    fn record_statistics(&self, blocks: &[DeliveredBlock], wait_time: Duration) {
        let Some(statistics) = &mut *self.shared.statistics.lock() else { return };
        for (index, DeliveredBlock { block, origin }) in blocks.iter().enumerate() {
            let source = statistics.entry(*origin).or_default();
            source.byte_count += block.data.len() as u64;
            if index == 0 && wait_time > STALL_DURATION {
                source.stall_count += 1;
                source.stall_time += wait_time;
            }
        }
    }
}

impl Drop for CachedStream {
    fn drop(&mut self) {
        if let Route::Cache { demand, events } = &self.route {
            self.shared.consumer_count.fetch_sub(events.is_some().into(), Ordering::Relaxed);
            demand.send_modify(|demand| demand.is_closed = true);
        }
    }
}
