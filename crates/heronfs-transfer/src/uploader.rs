//! The writer's end of a chain.

mod load_queries;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use heronfs_net::Network;
use heronfs_proto::transfer::{
    Bundle, Bypass, ChunkDigest, ChunkHeader, CopyState, HolderEvent, UploadFailure, WriterId,
};
use heronfs_proto::{
    BLOCK_BYTES, BootTime, Capability, ChunkId, ChunkSize, Contact, Hash, MIN_COPIES, PeerId,
};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use tokio_util::task::TaskTracker;

use crate::UPLOAD_WINDOW_BYTES;
use crate::attempt_limit::AttemptLimit;
use crate::chain::{Chain, MAX_REPLACEMENTS};
use crate::forward::{ChunkFeed, add_bypass, forward_chunk, send_directly};
use crate::hop::{HEARTBEAT_INTERVAL, HopPool};
use crate::local_addresses::LocalAddresses;
use crate::monitor::{ChainMonitor, ChunkStart};
use crate::window::{LinkMeter, Window, WindowPermit};

/// The bytes that may be on their way to the head of one chain, and at least on the writer's own link.
/// Further chunks wait, and choose their holders only when they start.
pub(crate) const TRANSMIT_WINDOW_BYTES: usize = 12 << 20;
/// A chunk never takes the whole window, so the link stays busy between two chunks.
pub(crate) const MIN_CHUNKS_IN_TRANSMIT_WINDOW: usize = 3;
/// With at most this many chunks in progress, and one block's worth on its link, the writer sends
/// to each holder itself. Its latency then matters more than its uplink, and the hops and
/// handshakes of a chain are sequential.
const MAX_DIRECT_ATTEMPTS: usize = 4;
/// The running attempts of a chain have at most twice its share of the upload window, and no more than
/// this minimum while it retains a slow holder. The holders before the slowest one buffer them, and
/// would otherwise refuse other uploads.
const MIN_BACKLOG_BYTES: usize = 2 * TRANSMIT_WINDOW_BYTES;
/// The delay before a chunk is sent again to a holder of a required tier that has just failed to store it.
const TIER_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A chunk with enough copies is not sent again for its tiers once it has gained none for this long.
const TIER_RETRY_TIMEOUT: Duration = Duration::from_secs(8);
/// The delay before each attempt at one chunk. One that finds a further full holder does not count.
const ATTEMPT_DELAYS_MS: [u64; 5] = [0, 0, 100, 400, 1000];
/// A chain of shorter chunks is over too soon to delay another one, unless those are full chunks.
const MIN_LARGE_CHUNK_BYTES: u64 = 1 << 20;

/// Returns whether a chain with a chunk of `length` bytes counts as a load of its holders.
pub(crate) fn is_large_chunk(chunk_size: ChunkSize, length: u32) -> bool {
    u64::from(length) >= MIN_LARGE_CHUNK_BYTES.min(chunk_size.bytes())
}

/// A chunk to upload.
#[derive(Clone, Debug)]
pub struct OutgoingChunk {
    /// The chunk.
    pub chunk_id: ChunkId,
    /// Its content, at least one byte.
    pub data: Bytes,
    /// The hash of each block of `data`.
    pub block_hashes: Vec<Hash>,
    /// Grants write access to the blob.
    pub capability: Capability,
}

/// The result of an upload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredCopies {
    /// The holders that are reported to have verified and fsynced the chunk.
    pub holders: Vec<Contact>,
    /// The start of the upload, if each of `holders` has reported that itself, on its own connection.
    /// Otherwise a forwarder can have forged the reports.
    pub directly_sent_at: Option<BootTime>,
}

/// A chunk is not stored on enough holders.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UploadError {
    /// Every holder that was asked refused the credential or the capability.
    #[error("the holders refused write access to chunk {0}")]
    Denied(ChunkId),
    /// Too few of the candidates stored the chunk.
    #[error(
        "{stored_count} peers stored chunk {chunk_id}, but {MIN_COPIES} are required{}",
        failure.map(|failure| format!(" (last failure: {failure})")).unwrap_or_default()
    )]
    TooFewHolders {
        /// The chunk.
        chunk_id: ChunkId,
        /// The number of holders that stored it.
        stored_count: usize,
        /// `NoSpace` if too few candidates have not refused for space. Otherwise the last other
        /// failure, if there was one.
        failure: Option<UploadFailure>,
    },
}

/// Uploads chunks. Clones share their connections and their record of failed holders.
#[derive(Clone)]
pub struct Uploader(Arc<UploaderState>);

struct UploaderState {
    writer_id: WriterId,
    network: Network,
    pool: HopPool,
    transmit_window: Arc<Window>,
    upload_window: Arc<Window>,
    link_meter: Mutex<LinkMeter>,
    chunk_size: ChunkSize,
    /// Counts the running attempts.
    attempts: TaskTracker,
    attempt_limit: AttemptLimit,
    monitor: Mutex<ChainMonitor>,
    local_addresses: Mutex<LocalAddresses>,
    /// Each of its receivers is a [`PauseGuard`].
    pauses: watch::Sender<()>,
}

/// While one exists, its [`Uploader`] starts no transmission.
#[derive(Debug)]
pub struct PauseGuard {
    _receiver: watch::Receiver<()>,
}

/// The results of the attempts at one chunk.
#[derive(Default)]
struct Outcome {
    stored: Vec<Contact>,
    failures: Vec<UploadFailure>,
    /// The holders that have refused the chunk for lack of space.
    full_ids: BTreeSet<PeerId>,
    /// Whether any attempt had a forwarder.
    is_forwarded: bool,
    /// Whether the last attempt replaced a contended holder.
    has_replacements: bool,
    /// Whether another attempt would make a copy on a good tier that the placement intends.
    can_improve_tiers: bool,
    /// Dropped at the start of the first attempt.
    queue_permit: Option<WindowPermit>,
}

impl Uploader {
    /// Creates an uploader with no connections.
    pub fn new(network: Network) -> Self {
        Self(Arc::new(UploaderState {
            writer_id: WriterId(rand::random()),
            chunk_size: network.parameters().chunk_size,
            pool: HopPool::new(network.clone()),
            network,
            transmit_window: Window::new(TRANSMIT_WINDOW_BYTES),
            upload_window: Window::new(UPLOAD_WINDOW_BYTES),
            link_meter: Mutex::default(),
            attempts: TaskTracker::new(),
            attempt_limit: AttemptLimit::new(),
            monitor: Mutex::default(),
            local_addresses: Mutex::default(),
            pauses: watch::Sender::new(()),
        }))
    }

    /// Returns the last time at which a holder of a chain received a block or stored a chunk, or a chunk with enough
    /// copies was sent again for its tiers. It tells a slow upload from a stalled one.
    pub fn get_last_progress(&self) -> BootTime {
        self.0.pool.get_last_progress()
    }

    /// Lets the queue of the link drain: only the chunks that are being transmitted continue.
    pub fn pause_transmissions(&self) -> PauseGuard {
        PauseGuard { _receiver: self.0.pauses.subscribe() }
    }

    /// Returns the window in which a writer should keep the bytes of its unstored chunks.
    pub fn get_window(&self) -> &Arc<Window> {
        &self.0.upload_window
    }

    /// Returns the recent peak rate of all chains in bytes per second, once a chunk has been sent.
    pub fn get_link_rate(&self) -> Option<f64> {
        self.0.link_meter.lock().get_rate()
    }

    /// Uploads `chunk` to the best candidates of `chain`, and returns the holders that verified
    /// and fsynced it: at least [`MIN_COPIES`], and the target count unless one failed or lagged.
    /// Only a failure leaves it fewer copies on good tiers than [`Chain::with_tiers`] requires.
    /// Dropping the future cancels the upload.
    pub async fn upload_chunk(
        &self,
        chain: &Chain,
        chunk: OutgoingChunk,
    ) -> Result<Vec<Contact>, UploadError> {
        Ok(self.upload_queued_chunk(chain, chunk, None).await?.holders)
    }

    /// Like [`Self::upload_chunk`], and drops `queue_permit` when the transmission starts.
    pub async fn upload_queued_chunk(
        &self,
        chain: &Chain,
        chunk: OutgoingChunk,
        queue_permit: Option<WindowPermit>,
    ) -> Result<StoredCopies, UploadError> {
        self.upload_bundle(chain, chunk, None, queue_permit).await
    }

    /// Like [`Self::upload_queued_chunk`]. With a `bundle`, `chunk` is the concatenation of its chunks.
    pub(crate) async fn upload_bundle(
        &self,
        chain: &Chain,
        chunk: OutgoingChunk,
        bundle: Option<Bundle>,
        queue_permit: Option<WindowPermit>,
    ) -> Result<StoredCopies, UploadError> {
        let started_at = BootTime::now();
        let OutgoingChunk { chunk_id, data, block_hashes, capability } = chunk;
        let blocks = data.chunks(BLOCK_BYTES).map(|block| data.slice_ref(block)).collect();
        let (_, blocks) = watch::channel(blocks);
        let digest = ChunkDigest { length: data.len() as u32, block_hashes };
        let writer_id = self.0.writer_id;
        let header =
            ChunkHeader { chunk_id, writer_id, digest, capability, downstream: Vec::new(), bundle };
        let mut outcome = Outcome { queue_permit, ..Outcome::default() };
        self.0.update_loads(chain).await;
        let mut attempt_index = 0;
        while let Some(&delay_ms) = ATTEMPT_DELAYS_MS.get(attempt_index) {
            let full_count = outcome.full_ids.len();
            if delay_ms > 0 {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            }
            self.0.run_attempt(chain, header.clone(), blocks.clone(), &mut outcome).await;
            // A replacement must not cost a copy, nor a bypass one on a good tier.
            let (mut previous_count, mut gained_at) = (None, BootTime::now());
            for _ in 0..MAX_REPLACEMENTS {
                let needs_attempt = outcome.has_replacements || outcome.can_improve_tiers;
                if !needs_attempt || outcome.stored.len() >= chain.target_copies() {
                    break;
                }
                // The chunk can no longer fail, so its wait must not use up the writer's timeout.
                if outcome.stored.len() >= MIN_COPIES.into() {
                    self.0.pool.record_progress();
                }
                let stored_count = Some(outcome.stored.len());
                if std::mem::replace(&mut previous_count, stored_count) != stored_count {
                    gained_at = BootTime::now();
                } else if !outcome.has_replacements {
                    if BootTime::now() - gained_at >= TIER_RETRY_TIMEOUT {
                        break;
                    }
                    tokio::time::sleep(TIER_RETRY_DELAY).await;
                }
                self.0.run_attempt(chain, header.clone(), blocks.clone(), &mut outcome).await;
            }
            if outcome.stored.len() >= MIN_COPIES.into() {
                let directly_sent_at = (!outcome.is_forwarded).then_some(started_at);
                return Ok(StoredCopies { holders: outcome.stored, directly_sent_at });
            }
            match outcome.failures.as_slice() {
                [] => break,
                failures if failures.iter().all(|failure| *failure == UploadFailure::Denied) => {
                    return Err(UploadError::Denied(chunk_id));
                }
                _ => {}
            }
            attempt_index += usize::from(outcome.full_ids.len() == full_count);
        }
        let full_count = outcome.full_ids.len();
        let failure = match full_count > 0
            && chain.count_candidates() < full_count + usize::from(MIN_COPIES)
        {
            true => Some(UploadFailure::NoSpace),
            false => outcome.failures.into_iter().rfind(|it| *it != UploadFailure::NoSpace),
        };
        let stored_count = outcome.stored.len();
        Err(UploadError::TooFewHolders { chunk_id, stored_count, failure })
    }
}

impl UploaderState {
    /// Returns the share of one chain in the upload window.
    fn resize_windows(&self) -> usize {
        let chain_count = self.monitor.lock().holder_loads.count_chains();
        let chunk_bytes = self.chunk_size.bytes() as usize;
        let (transmit_bytes, upload_bytes) =
            self.link_meter.lock().compute_windows(chain_count, chunk_bytes);
        self.transmit_window.set_size(transmit_bytes);
        self.upload_window.set_size(upload_bytes);
        upload_bytes / chain_count.max(1)
    }

    fn is_local(&self, holder: &Contact) -> bool {
        self.local_addresses.lock().is_on_local_link(holder.address.ip())
    }

    async fn run_attempt(
        &self,
        chain: &Chain,
        mut header: ChunkHeader,
        blocks: watch::Receiver<Vec<Bytes>>,
        outcome: &mut Outcome,
    ) {
        let (chunk_index, length) = (header.chunk_id.index, header.digest.length);
        let is_local = |holder: &Contact| self.is_local(holder);
        if is_large_chunk(self.chunk_size, length) {
            self.monitor.lock().claim_holders(BootTime::now(), chain, is_local);
        }
        let backlog_bytes = MIN_BACKLOG_BYTES.max(2 * self.resize_windows());
        let share_bytes =
            (length as usize).min(TRANSMIT_WINDOW_BYTES / MIN_CHUNKS_IN_TRANSMIT_WINDOW);
        let is_limited = self.monitor.lock().has_retained_holder(BootTime::now(), chain);
        chain.backlog_window.set_size(if is_limited { MIN_BACKLOG_BYTES } else { backlog_bytes });
        let _backlog_permit = chain.backlog_window.acquire_bytes(share_bytes).await;
        let chain_permit = chain.transmit_window.acquire_bytes(share_bytes).await;
        let _attempt_permit = self.attempt_limit.acquire_permit().await;
        let link_permit = self.transmit_window.acquire_bytes(share_bytes).await;
        let may_change = !self.monitor.lock().has_normal_head(chain);
        let (rotation, head_guard) =
            chain.head_rotation.enter_chain(BootTime::now(), chunk_index, may_change).await;
        self.pauses.closed().await;
        outcome.queue_permit = None;
        let earlier_failure_count = outcome.failures.len();
        let chain_bytes = chain.transmit_window.get_used_bytes();
        let rate_sample = self.link_meter.lock().begin_sample(BootTime::now());
        let (mut transmit_permits, mut head_guard) =
            (Some([chain_permit, link_permit]), Some(head_guard));
        let queued_bytes = self.transmit_window.get_used_bytes().max(share_bytes);
        let _token = self.attempts.token();
        let is_direct = queued_bytes <= BLOCK_BYTES && self.attempts.len() <= MAX_DIRECT_ATTEMPTS;
        outcome.is_forwarded |= !is_direct;
        let chunk = ChunkStart { rotation, length, queued_bytes, chain_bytes, is_direct };
        let stored = std::mem::take(&mut outcome.stored);
        let attempt =
            self.monitor.lock().begin_attempt(BootTime::now(), chain, chunk, stored, is_local);
        header.downstream = attempt.list_holders().collect();
        let attempt = Mutex::new(attempt);
        let (bypass_sender, bypasses) = watch::channel(Vec::new());
        let early_end = Notify::new();

        let handle_event = |event: HolderEvent| {
            if let CopyState::Contended(contention) = event.state {
                let (now, monitor) = (BootTime::now(), self.monitor.lock());
                return monitor.handle_contention(now, chain, event.peer_id, contention, is_local);
            }
            if !matches!(event.state, CopyState::Failed(_)) {
                chain.record_receiver(event.peer_id);
                self.pool.record_progress();
            }
            let mut attempt = attempt.lock();
            self.monitor.lock().handle_event(BootTime::now(), &mut attempt, event);
            tracing::trace!(chunk_index, ?event);
            if transmit_permits.take_if(|_| attempt.is_transmitted()).is_some() {
                let now = BootTime::now();
                self.link_meter.lock().end_sample(now, rate_sample, length);
                self.monitor.lock().record_head_pace(chain, chunk, now - rate_sample.start);
                self.resize_windows();
            }
            head_guard.take_if(|_| attempt.has_passed_head());
            if attempt.awaits_only_slow_disks() {
                early_end.notify_one();
            }
            if let CopyState::Failed(failure) = event.state {
                tracing::debug!(chunk_index, peer_id = %event.peer_id, %failure, "holder did not store a chunk");
                outcome.failures.push(failure);
                // A forwarder can name any peer.
                if failure == UploadFailure::NoSpace
                    && attempt.list_holders().any(|it| it.peer_id == event.peer_id)
                {
                    outcome.full_ids.insert(event.peer_id);
                }
            }
        };
        let monitor_holders = async {
            loop {
                let _ = timeout(HEARTBEAT_INTERVAL, chain.holder_replaced.notified()).await;
                let mut attempt = attempt.lock();
                attempt.request_replacements(chain, |bypass| add_bypass(&bypass_sender, bypass));
                let queued_bytes = self.transmit_window.get_used_bytes();
                let link_delay = self.link_meter.lock().estimate_delay(queued_bytes);
                let mut monitor = self.monitor.lock();
                monitor.link_delay = link_delay;
                monitor.last_link_progress = self.pool.get_last_progress();
                monitor.block_silence = BootTime::now() - monitor.last_link_progress;
                if monitor.penalize_slow_disks(BootTime::now(), chain, &attempt) {
                    return;
                }
                for peer_id in monitor.check_attempt(BootTime::now(), chain, &attempt) {
                    add_bypass(&bypass_sender, Bypass { peer_id, replacement: None });
                }
            }
        };
        let feed = ChunkFeed { blocks, bypasses, has_progress: Arc::default() };
        let send_chunk = async {
            if chunk.is_direct {
                send_directly(&self.pool, header, feed, handle_event).await;
            } else {
                forward_chunk(&self.pool, header, feed, handle_event).await;
            }
        };
        tokio::select! {
            biased;
            () = send_chunk => {}
            () = early_end.notified() => {}
            () = monitor_holders => {}
        }
        let attempt = attempt.lock();
        outcome.stored = attempt.list_stored().collect();
        let failures = &outcome.failures[earlier_failure_count..];
        self.attempt_limit.record_result(self.attempts.len(), outcome.stored.len(), failures);
        outcome.has_replacements = attempt.has_replacements();
        outcome.can_improve_tiers =
            self.monitor.lock().can_improve_tiers(BootTime::now(), chain, &attempt);
        if chain.compute_tier_deficit(Vec::from_iter(attempt.list_receivers()).iter()) > 0 {
            tracing::debug!(chunk_index, failures = ?outcome.failures, outcome.can_improve_tiers, copy_count = outcome.stored.len(), "a chunk lacks a copy on a good tier");
        }
        tracing::trace!(chunk_index, copy_count = outcome.stored.len(), "attempt ended");
    }
}
