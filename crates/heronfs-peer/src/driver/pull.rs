//! The receiving end of a pull: a reader of one chunk, with a class and a rate limit.

mod prefixes;
mod slow_sources;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use heronfs_exchange::{BlockReceiver, DiskClass, ReceivedBlock};
use heronfs_net::{ConnectionKind, ConnectionReader, ConnectionWriter, FrameError};
use heronfs_proto::read::{
    BlockHeader, BufferState, HEARTBEAT_INTERVAL, LoadRequest, MissingCause, ReaderMessage,
    SourceMessage,
};
use heronfs_proto::transfer::TrafficClass;
use heronfs_proto::{BLOCK_BYTES, BootTime, Capability, ChunkId, Contact, Hash};
use heronfs_replica::MAX_ACTIVE_PULL_COUNT;
use heronfs_store::VerifiedChunk;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use self::prefixes::{KeptPrefixes, LONG_LIFETIME, SHORT_LIFETIME, VerifiedPrefix};
use self::slow_sources::{SlowSources, SourceUse};
use super::data_plane::DataPlane;
use super::limiter::PullTicket;
use crate::PeerInput;
use crate::repair_rate::Direction;

/// A source that has a pending request and is silent for this long has failed.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for a slow source or the only one. A congested link loses packets, and a new pull would
/// only add a handshake.
const SLOW_SOURCE_TIMEOUT: Duration = Duration::from_secs(15);
/// [`PeerInput::PullsDelayed`] is repeated at this interval.
const DELAY_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The next source is tried first if this one needs longer to read the chunk from its disk.
const MAX_DISK_DELAY: Duration = Duration::from_secs(3);
/// A source whose disk has not delivered the chunk in this time has failed.
const DISK_TIMEOUT: Duration = Duration::from_secs(60);
/// The blocks that one pull may have requested and not received. It bounds the queue that a
/// reader finds on the link before the rate limit reacts.
const PULL_WINDOW_BLOCKS: u32 = 4;
/// A connection is reused for this long, which is less than the source keeps it.
const REUSE_TIMEOUT: Duration = Duration::from_secs(2);

type PullConnection = (ConnectionReader, ConnectionWriter);

/// The connections of recent pulls, at most one for each pull that can be active.
#[derive(Default)]
struct PullConnections(Mutex<Vec<(Contact, BootTime, PullConnection)>>);

impl PullConnections {
    fn close_expired(&self) {
        let now = BootTime::now();
        self.0.lock().retain(|(_, released_at, _)| now - *released_at < REUSE_TIMEOUT);
    }

    fn take_connection(&self, source: Contact) -> Option<PullConnection> {
        self.close_expired();
        let mut connections = self.0.lock();
        let index = connections.iter().rposition(|(contact, ..)| *contact == source)?;
        Some(connections.remove(index).2)
    }

    fn release_connection(&self, source: Contact, connection: PullConnection) {
        let mut connections = self.0.lock();
        if connections.len() == MAX_ACTIVE_PULL_COUNT {
            connections.remove(0);
        }
        connections.push((source, BootTime::now(), connection));
    }
}

/// What the pulls of a peer share.
#[derive(Default)]
pub(super) struct SharedPullState {
    connections: PullConnections,
    prefixes: KeptPrefixes,
    sources: SlowSources,
    delay_reported_at: Mutex<BootTime>,
}

impl SharedPullState {
    pub(super) fn remove_expired(&self) {
        self.connections.close_expired();
        self.prefixes.remove_expired(BootTime::now());
        self.sources.remove_expired(BootTime::now());
    }
}

/// One chunk's pull. Verified blocks are kept when it moves to another source, and for its successor.
pub(super) struct Pull {
    plane: Arc<DataPlane>,
    chunk_id: ChunkId,
    class: TrafficClass,
    ticket: PullTicket,
    prefix: VerifiedPrefix,
}

#[derive(Debug, thiserror::Error)]
enum PullError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("no reply in time")]
    Timeout(#[from] tokio::time::error::Elapsed),
    #[error("the source has no readable copy")]
    Missing,
    #[error("the source's disk, memory or rate limit delays the chunk")]
    Busy,
    #[error("the source's copy does not match its hashes")]
    Corrupt,
    #[error("an earlier pull needs the slow source")]
    Preempted,
}

/// One pull's request to one source.
struct Attempt<'a> {
    plane: &'a DataPlane,
    source_use: SourceUse<'a>,
    /// Another source is tried first if this one delays the chunk.
    may_switch_source: bool,
    is_only_source: bool,
}

impl Attempt<'_> {
    fn get_timeout(&self) -> Duration {
        let is_slow = self.is_only_source || self.source_use.is_slow();
        if is_slow { SLOW_SOURCE_TIMEOUT } else { SOURCE_TIMEOUT }
    }

    /// Reports that the source is live, and that other transfers delay this one there.
    async fn report_delay(&self) {
        // A pull stays at a slow source only if no other is faster. The slow link is then probably
        // this peer's own, whatever else the sources serve.
        if !self.is_only_source && self.source_use.is_slow() {
            return;
        }
        let now = BootTime::now();
        {
            let mut reported_at = self.plane.pulls.delay_reported_at.lock();
            if now - *reported_at < DELAY_REPORT_INTERVAL {
                return;
            }
            *reported_at = now;
        }
        self.plane.core.send_input(PeerInput::PullsDelayed).await;
    }

    /// Returns the hash and the length of the chunk once the source has it in memory.
    async fn wait_for_load(&self, reader: &mut ConnectionReader) -> Result<(Hash, u32), PullError> {
        let switch_at = BootTime::now() + MAX_DISK_DELAY;
        loop {
            let delay = match timeout(self.get_timeout(), reader.read_frame()).await?? {
                SourceMessage::Buffer { state, .. } => match state {
                    BufferState::Loaded { chunk_hash, chunk_length } => {
                        return Ok((chunk_hash, chunk_length));
                    }
                    BufferState::Queued { delay_micros } => {
                        Duration::from_micros(delay_micros.into())
                    }
                    BufferState::Absent => return Err(PullError::Missing),
                    _ => return Err(PullError::Busy),
                },
                _ => Duration::ZERO,
            };
            if self.may_switch_source && BootTime::now() + delay > switch_at {
                return Err(PullError::Busy);
            }
            if BootTime::now() > switch_at {
                self.report_delay().await;
            }
        }
    }

    async fn receive_header(
        &self,
        reader: &mut ConnectionReader,
    ) -> Result<BlockHeader, PullError> {
        let requested_at = BootTime::now();
        loop {
            match timeout(self.get_timeout(), reader.read_frame()).await?? {
                SourceMessage::Block(header) => return Ok(header),
                SourceMessage::Missing { cause: MissingCause::NotLoaded, .. } => {
                    return Err(PullError::Busy);
                }
                SourceMessage::Missing { .. } => return Err(PullError::Missing),
                _ if BootTime::now() - requested_at < HEARTBEAT_INTERVAL / 2 => {}
                _ if self.may_switch_source => return Err(PullError::Busy),
                _ => self.report_delay().await,
            }
        }
    }

    /// Receives the next block, which may take any time while its bytes arrive.
    async fn receive_block(
        &self,
        reader: &mut ConnectionReader,
        receiver: &mut BlockReceiver,
    ) -> Result<ReceivedBlock, PullError> {
        let header = self.receive_header(reader).await?;
        // Without other requests at the source, the slow link may be this peer's own. Its claims
        // must then expire, so that a faster peer takes over.
        let is_source_shared = header.backlog > 0;
        let (started_at, heartbeat) = (BootTime::now(), Notify::new());
        let mut block = pin!(receiver.receive_block(reader, header, || heartbeat.notify_one()));
        loop {
            let received = tokio::select! {
                biased;
                result = &mut block => Some(result?),
                result = timeout(self.get_timeout(), heartbeat.notified()) => result.map(|()| None)?,
            };
            self.source_use.record_block_time(BootTime::now() - started_at);
            if is_source_shared && self.source_use.is_slow() {
                self.report_delay().await;
            }
            if let Some(received) = received {
                return Ok(received);
            }
        }
    }
}

impl Pull {
    pub(super) fn new(plane: Arc<DataPlane>, chunk_id: ChunkId, class: TrafficClass) -> Self {
        let ticket = plane.limiter.issue_ticket(class, chunk_id);
        let prefix = plane.pulls.prefixes.take_prefix(chunk_id);
        Self { plane, chunk_id, class, ticket, prefix }
    }

    /// Fetches and stores the chunk, then reports `PullFinished`. Once the chunk is being written,
    /// `cancellation` has no effect, so the report always matches the disk.
    pub(super) async fn run(mut self, sources: Vec<Contact>, cancellation: CancellationToken) {
        let mut stored_length = None;
        if cancellation.run_until_cancelled(self.fetch_chunk(&sources)).await == Some(true) {
            let VerifiedPrefix { blocks, block_hashes, .. } = self.prefix;
            let length = blocks.iter().map(|block| block.len() as u32).sum();
            let chunk = VerifiedChunk { chunk_id: self.chunk_id, pieces: blocks, block_hashes };
            let (disk, class) =
                (self.plane.disks.select_disk(self.chunk_id), DiskClass::Replication(self.class));
            let (_, result) = self.plane.write_chunks(disk, class, vec![chunk]).await;
            stored_length = result.ok().map(|()| length);
        } else {
            let pulls = &self.plane.pulls;
            let is_slow = sources.iter().any(|source| pulls.sources.is_slow(source.peer_id));
            let lifetime = if is_slow || !cancellation.is_cancelled() {
                LONG_LIFETIME
            } else {
                SHORT_LIFETIME
            };
            pulls.prefixes.keep_prefix(self.chunk_id, self.prefix, lifetime);
        }
        self.plane.core.send_input(PeerInput::PullFinished(self.chunk_id, stored_length)).await;
    }

    /// Tries each source in order. Those that were busy get a second attempt, which waits, and an
    /// interrupted attempt is repeated if it has gained blocks.
    async fn fetch_chunk(&mut self, sources: &[Contact]) -> bool {
        let (plane, is_only_source) = (self.plane.clone(), sources.len() == 1);
        let mut attempts: VecDeque<_> = sources.iter().map(|&source| (source, true)).collect();
        while !self.prefix.is_complete()
            && let Some((source, is_first_attempt)) = attempts.pop_front()
        {
            let attempt = Attempt {
                plane: &plane,
                source_use: plane.pulls.sources.register_pull(source.peer_id, self.ticket),
                may_switch_source: is_first_attempt && !attempts.is_empty(),
                is_only_source,
            };
            let block_count = self.prefix.blocks.len();
            let Err(error) = self.fetch_from_source(source, &attempt).await else { continue };
            let chunk_id = self.chunk_id;
            tracing::debug!(%chunk_id, source = %source.address, %error, "pull from a source ended");
            match error {
                PullError::Preempted => attempts.push_front((source, is_first_attempt)),
                PullError::Missing | PullError::Corrupt => {}
                PullError::Busy if is_first_attempt => attempts.push_back((source, false)),
                _ if self.prefix.blocks.len() > block_count => attempts.push_back((source, false)),
                _ => {}
            }
        }
        self.prefix.is_complete()
    }

    /// Returns the index in the blob of the block at `leaf_index`.
    fn get_block_index(&self, leaf_index: usize) -> u32 {
        self.chunk_id.index * self.plane.disk.store().chunk_size().block_count() + leaf_index as u32
    }

    async fn fetch_from_source(
        &mut self,
        source: Contact,
        attempt: &Attempt<'_>,
    ) -> Result<(), PullError> {
        if attempt.may_switch_source && attempt.source_use.is_slow() {
            return Err(PullError::Busy);
        }
        // The source keeps the chunk in memory, so it is not asked before this pull's turn.
        attempt.source_use.wait_for_turn().await;
        self.plane.limiter.wait_for_pull(Direction::Receive, self.ticket, 0).await;
        let mut connection = timeout(attempt.get_timeout(), self.request_load(source)).await??;
        let chunk = timeout(DISK_TIMEOUT, attempt.wait_for_load(&mut connection.0));
        let (chunk_hash, length) = chunk.await??;
        let chunk = (chunk_hash, length.div_ceil(BLOCK_BYTES as u32));
        if self.prefix.chunk.replace(chunk).is_some_and(|earlier| earlier != chunk) {
            self.prefix = VerifiedPrefix::default();
            return Err(PullError::Busy);
        }
        let result = self.fetch_blocks(&mut connection, length, attempt).await;
        let (blob_id, (reader, writer)) = (self.chunk_id.blob_id, &mut connection);
        match result {
            Ok(()) if writer.write_frame(&ReaderMessage::Close(blob_id)).await.is_ok() => {
                self.plane.pulls.connections.release_connection(source, connection);
            }
            Err(PullError::Corrupt) => {
                let block_index = self.get_block_index(self.prefix.blocks.len());
                writer.write_frame(&ReaderMessage::ReportCorrupt { blob_id, block_index }).await?;
                // Closing with unread blocks could reset the connection before the report is read.
                timeout(SOURCE_TIMEOUT, wait_for_close(reader, writer)).await??;
            }
            _ => {}
        }
        result
    }

    async fn request_load(&self, source: Contact) -> Result<PullConnection, PullError> {
        let (reader, mut writer) = match self.plane.pulls.connections.take_connection(source) {
            Some(connection) => connection,
            None => {
                let connecting = self.plane.network.connect(source.into(), ConnectionKind::Read);
                connecting.await.map_err(io::Error::other)?.into_split()
            }
        };
        let (blob_id, capability) = (self.chunk_id.blob_id, Capability::default());
        let leaf_count = self.plane.disk.store().chunk_size().block_count() as usize;
        let blocks =
            self.get_block_index(self.prefix.blocks.len())..self.get_block_index(leaf_count);
        let request = LoadRequest { blob_id, blocks, slack_micros: 0, class: Some(self.class) };
        writer.write_frame(&ReaderMessage::Open { blob_id, capability }).await?;
        writer.write_frame(&ReaderMessage::Load(request)).await?;
        Ok((reader, writer))
    }

    async fn fetch_blocks(
        &mut self,
        (reader, writer): &mut PullConnection,
        length: u32,
        attempt: &Attempt<'_>,
    ) -> Result<(), PullError> {
        let (blob_id, first_index) = (self.chunk_id.blob_id, self.get_block_index(0));
        let leaves = self.prefix.blocks.len() as u32..length.div_ceil(BLOCK_BYTES as u32);
        let (requested, mut requested_end) = watch::channel(leaves.start);
        let (received, mut received_end) = watch::channel(leaves.start);
        let mut early_end = None;
        let request_blocks = async {
            // Dropping it tells the receiver that no further block is requested.
            let requested = requested;
            for leaf in leaves.clone() {
                drop(received_end.wait_for(|&end| leaf < end + PULL_WINDOW_BLOCKS).await);
                if attempt.may_switch_source && attempt.source_use.is_slow() {
                    early_end = Some(PullError::Busy);
                    break;
                } else if !attempt.source_use.may_request() {
                    early_end = Some(PullError::Preempted);
                    break;
                }
                let byte_count = (length as usize - leaf as usize * BLOCK_BYTES).min(BLOCK_BYTES);
                self.plane.limiter.wait_for_pull(Direction::Receive, self.ticket, byte_count).await;
                let blocks = first_index + leaf..first_index + leaf + 1;
                writer.write_frame(&ReaderMessage::Get { blob_id, blocks }).await?;
                requested.send_replace(leaf + 1);
            }
            Ok(())
        };
        let receive_blocks = async {
            let mut receiver = BlockReceiver::new(self.plane.disk.store().chunk_size());
            for leaf in leaves.clone() {
                if requested_end.wait_for(|&end| leaf < end).await.is_err() {
                    break;
                }
                let block = attempt.receive_block(reader, &mut receiver).await?;
                if block.header.block_index != first_index + leaf || !self.prefix.push_block(block)
                {
                    return Err(PullError::Corrupt);
                }
                received.send_replace(leaf + 1);
            }
            Ok(())
        };
        tokio::try_join!(request_blocks, receive_blocks)?;
        early_end.map_or(Ok(()), Err)
    }
}

async fn wait_for_close(
    reader: &mut ConnectionReader,
    writer: &mut ConnectionWriter,
) -> io::Result<()> {
    tokio::io::AsyncWriteExt::shutdown(writer).await?;
    let _ = tokio::io::copy(reader, &mut tokio::io::sink()).await;
    Ok(())
}
