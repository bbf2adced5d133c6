//! The writer's end of a chain.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use heronfs_net::Network;
use heronfs_proto::transfer::{ChunkDigest, ChunkHeader, CopyState, HolderEvent, UploadFailure};
use heronfs_proto::{BLOCK_BYTES, BootTime, Capability, ChunkId, Contact, Hash, MIN_COPIES};
use tokio::sync::{Semaphore, watch};

use crate::chain::{Chain, Penalties};
use crate::forward::{BlockList, forward_chunk};
use crate::hop::{HEARTBEAT_INTERVAL, HopPool, lock};
use crate::progress::{ChunkProgress, Lag};

/// The bytes that may be on the writer's own link. Chunks beyond this wait in order, so that they
/// finish one after the other and the window never drains at once.
const TRANSMIT_WINDOW_BYTES: usize = 12 << 20;
/// A holder is never considered slow before it lags by this much. Each retry doubles it.
const MIN_LAG: Duration = Duration::from_millis(500);
/// An attempt ends after this much lag even if there is no other holder to try.
const MAX_LAG: Duration = Duration::from_secs(20);
/// The delay before each attempt at one chunk.
const ATTEMPT_DELAYS_MS: [u64; 5] = [0, 0, 100, 400, 1000];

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
        /// The last failure, or `None` if there were too few candidates.
        failure: Option<UploadFailure>,
    },
}

/// Uploads chunks. Clones share their connections and their record of failed holders.
#[derive(Clone)]
pub struct Uploader(Arc<UploaderState>);

struct UploaderState {
    pool: HopPool,
    transmit_window: Semaphore,
    penalties: Mutex<Penalties>,
    /// The moving average of the head duration, and the length of the chunks that it describes.
    typical_head: Mutex<Option<(Duration, u32)>>,
}

/// The results of the attempts at one chunk.
#[derive(Default)]
struct Outcome {
    stored: Vec<Contact>,
    failures: Vec<UploadFailure>,
}

impl Uploader {
    /// Creates an uploader with no connections.
    pub fn new(network: Network) -> Self {
        Self(Arc::new(UploaderState {
            pool: HopPool::new(network),
            transmit_window: Semaphore::new(TRANSMIT_WINDOW_BYTES),
            penalties: Mutex::default(),
            typical_head: Mutex::default(),
        }))
    }

    /// Uploads `chunk` to the best candidates of `chain`, and returns the holders that verified
    /// and fsynced it: at least [`MIN_COPIES`], and the target count unless one failed or lagged.
    /// Dropping the future cancels the upload.
    pub async fn upload_chunk(
        &self,
        chain: &Chain,
        chunk: OutgoingChunk,
    ) -> Result<Vec<Contact>, UploadError> {
        let OutgoingChunk { chunk_id, data, block_hashes, capability } = chunk;
        let blocks = data.chunks(BLOCK_BYTES).map(|block| data.slice_ref(block)).collect();
        let (_, blocks) = watch::channel(blocks);
        let digest = ChunkDigest { length: data.len() as u32, block_hashes };
        let header = ChunkHeader { chunk_id, digest, capability, downstream: Vec::new() };
        let mut outcome = Outcome::default();
        for (delay_ms, attempt_index) in ATTEMPT_DELAYS_MS.into_iter().zip(0..) {
            if delay_ms > 0 {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            }
            let min_lag = MIN_LAG * (1 << attempt_index);
            self.0.run_attempt(chain, header.clone(), blocks.clone(), min_lag, &mut outcome).await;
            if outcome.stored.len() >= MIN_COPIES.into() {
                return Ok(outcome.stored);
            }
            match outcome.failures.as_slice() {
                [] => break,
                failures if failures.iter().all(|failure| *failure == UploadFailure::Denied) => {
                    return Err(UploadError::Denied(chunk_id));
                }
                _ => {}
            }
        }
        let (stored_count, failure) = (outcome.stored.len(), outcome.failures.pop());
        Err(UploadError::TooFewHolders { chunk_id, stored_count, failure })
    }
}

impl UploaderState {
    async fn run_attempt(
        &self,
        chain: &Chain,
        mut header: ChunkHeader,
        blocks: BlockList,
        min_lag: Duration,
        outcome: &mut Outcome,
    ) {
        let length = header.digest.length;
        // A chunk never takes the whole window, so the link stays busy between two chunks.
        let permit_count = length.min(TRANSMIT_WINDOW_BYTES as u32 / 3);
        let mut transmit_permit = self.transmit_window.acquire_many(permit_count).await.ok();
        let start = BootTime::now();
        let chunk_index = header.chunk_id.index;
        header.downstream =
            lock(&self.penalties).select_holders(start, chain, chunk_index, &outcome.stored);
        let used_ids: Vec<_> =
            header.downstream.iter().chain(&outcome.stored).map(|holder| holder.peer_id).collect();
        let progress = Mutex::new(ChunkProgress::new(start, &header.downstream));

        let handle_event = |event: HolderEvent| {
            let (now, mut progress) = (BootTime::now(), lock(&progress));
            progress.handle_event(now, event);
            if let CopyState::Failed(failure) = event.state {
                tracing::debug!(peer_id = %event.peer_id, %failure, "holder did not store a chunk");
                lock(&self.penalties).add_failure(now, event.peer_id, failure);
                outcome.failures.push(failure);
            }
            if let Some(duration) = progress.head_duration()
                && transmit_permit.take().is_some()
            {
                self.record_head_duration(duration, length);
            }
        };
        let wait_for_lag = async {
            loop {
                tokio::time::sleep(HEARTBEAT_INTERVAL).await;
                let (now, progress) = (BootTime::now(), lock(&progress));
                let stored_count = outcome.stored.len() + progress.list_stored().count();
                let has_spare = lock(&self.penalties).has_spare(now, chain, &used_ids);
                let attempt = Attempt { length, min_lag, stored_count, has_spare };
                if self.should_end_attempt(now, &progress, attempt) {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            () = forward_chunk(&self.pool, header, blocks, handle_event) => {}
            () = wait_for_lag => outcome.failures.push(UploadFailure::Slow),
        }
        outcome.stored.extend(lock(&progress).list_stored());
    }

    /// Penalizes a holder that lags, and returns whether to stop waiting for it.
    fn should_end_attempt(
        &self,
        now: BootTime,
        progress: &ChunkProgress,
        attempt: Attempt,
    ) -> bool {
        let is_safe = attempt.stored_count >= MIN_COPIES.into();
        let mut penalties = lock(&self.penalties);
        if is_safe && progress.list_pending().all(|peer_id| penalties.is_penalized(now, peer_id)) {
            return true;
        }
        let typical_head = lock(&self.typical_head).filter(|(_, length)| *length >= attempt.length);
        let typical_duration = typical_head.map(|(duration, _)| duration);
        match progress.find_lag(now, attempt.min_lag, typical_duration) {
            None => return false,
            Some(Lag::Link { sender_id, receiver_id }) if is_safe || attempt.has_spare => {
                tracing::debug!(%receiver_id, "holder lags behind its sender");
                match sender_id {
                    Some(sender_id) => penalties.add_slow_hop(now, sender_id, receiver_id),
                    None => penalties.add_failure(now, receiver_id, UploadFailure::Slow),
                }
                return true;
            }
            // If the disks of most holders lag, other holders are unlikely to be faster.
            Some(Lag::Disk(peer_ids)) if is_safe => {
                for peer_id in peer_ids {
                    penalties.add_failure(now, peer_id, UploadFailure::Disk);
                }
                return true;
            }
            Some(_) => {}
        }
        let is_stuck = progress.find_lag(now, MAX_LAG, Some(MAX_LAG)).is_some();
        for peer_id in progress.list_pending().filter(|_| is_stuck) {
            penalties.add_failure(now, peer_id, UploadFailure::Slow);
        }
        is_stuck
    }

    fn record_head_duration(&self, duration: Duration, length: u32) {
        let mut typical_head = lock(&self.typical_head);
        *typical_head = Some(match *typical_head {
            Some((average, typical_length)) if typical_length >= length => {
                ((3 * average + duration) / 4, typical_length)
            }
            _ => (duration, length),
        });
    }
}

#[derive(Clone, Copy)]
struct Attempt {
    length: u32,
    min_lag: Duration,
    stored_count: usize,
    has_spare: bool,
}
