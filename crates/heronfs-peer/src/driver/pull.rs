//! The receiving end of a pull: a reader of one chunk, with a class and a rate limit.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use heronfs_exchange::{BlockReceiver, DiskClass, ReceivedBlock};
use heronfs_net::{ConnectionKind, ConnectionReader, ConnectionWriter, FrameError};
use heronfs_proto::read::{
    BufferState, HEARTBEAT_INTERVAL, LoadRequest, MissingCause, ReaderMessage, SourceMessage,
};
use heronfs_proto::transfer::{ChunkDigest, TrafficClass};
use heronfs_proto::{BLOCK_BYTES, BootTime, Capability, ChunkId, Contact, Hash};
use heronfs_replica::MAX_ACTIVE_PULL_COUNT;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::data_plane::DataPlane;
use super::limiter::PullTicket;
use crate::PeerInput;
use crate::repair_rate::Direction;

/// A source that has a pending request and is silent for this long has failed.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(3);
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
pub(super) struct PullConnections(Mutex<Vec<(Contact, BootTime, PullConnection)>>);

impl PullConnections {
    pub(super) fn close_expired(&self) {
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

/// The first blocks of a chunk, whose proofs all give the same hash.
#[derive(Default)]
struct VerifiedPrefix {
    /// The chunk's hash and its number of blocks.
    chunk: Option<(Hash, u32)>,
    blocks: Vec<Bytes>,
    block_hashes: Vec<Hash>,
}

impl VerifiedPrefix {
    /// Returns false if `received` contradicts the earlier blocks or the source's stored hash.
    fn push_block(&mut self, received: ReceivedBlock) -> bool {
        let ReceivedBlock { header, data, block_hash, chunk_hash, .. } = received;
        let is_last = self.blocks.len() as u32 + 1 == header.leaf_count;
        let is_valid = chunk_hash.map(|hash| (hash, header.leaf_count)) == self.chunk
            && (is_last || data.len() == BLOCK_BYTES);
        if is_valid {
            self.blocks.push(data);
            self.block_hashes.push(block_hash);
        }
        is_valid
    }
}

/// One chunk's pull. Verified blocks are kept when it moves to another source.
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
}

impl Pull {
    pub(super) fn new(plane: Arc<DataPlane>, chunk_id: ChunkId, class: TrafficClass) -> Self {
        let ticket = plane.limiter.issue_ticket(class, chunk_id);
        Self { plane, chunk_id, class, ticket, prefix: VerifiedPrefix::default() }
    }

    /// Fetches and stores the chunk, then reports `PullFinished`. Once the chunk is being written,
    /// `cancellation` has no effect, so the report always matches the disk.
    pub(super) async fn run(mut self, sources: Vec<Contact>, cancellation: CancellationToken) {
        let mut stored_length = None;
        if cancellation.run_until_cancelled(self.fetch_chunk(sources)).await == Some(true) {
            let VerifiedPrefix { blocks, block_hashes, .. } = self.prefix;
            let length = blocks.iter().map(|block| block.len() as u32).sum();
            let (class, digest) =
                (DiskClass::Replication(self.class), ChunkDigest { length, block_hashes });
            let result = self.plane.write_chunk(class, self.chunk_id, &digest, blocks).await;
            stored_length = result.ok().map(|()| length);
        }
        self.plane.core.send_input(PeerInput::PullFinished(self.chunk_id, stored_length)).await;
    }

    /// Tries each source in order. Those that were busy get a second attempt, which waits.
    async fn fetch_chunk(&mut self, sources: Vec<Contact>) -> bool {
        let mut attempts: VecDeque<_> = sources.into_iter().map(|source| (source, true)).collect();
        while let Some((source, is_first_attempt)) = attempts.pop_front() {
            let may_switch_source = is_first_attempt && !attempts.is_empty();
            match self.fetch_from_source(source, may_switch_source).await {
                Ok(()) => return true,
                Err(PullError::Busy) if is_first_attempt => attempts.push_back((source, false)),
                Err(error) => {
                    let (chunk_id, source) = (self.chunk_id, source.address);
                    tracing::debug!(%chunk_id, %source, %error, "pull from a source failed");
                }
            }
        }
        false
    }

    /// Returns the index in the blob of the block at `leaf_index`.
    fn get_block_index(&self, leaf_index: usize) -> u32 {
        self.chunk_id.index * self.plane.disk.store().chunk_size().block_count() + leaf_index as u32
    }

    async fn fetch_from_source(
        &mut self,
        source: Contact,
        may_switch_source: bool,
    ) -> Result<(), PullError> {
        // The source keeps the chunk in memory, so it is not asked before this pull's turn.
        self.plane.limiter.wait_for_pull(Direction::Receive, self.ticket, 0).await;
        let mut connection = timeout(SOURCE_TIMEOUT, self.request_load(source)).await??;
        let chunk = timeout(DISK_TIMEOUT, wait_for_load(&mut connection.0, may_switch_source));
        let (chunk_hash, length) = chunk.await??;
        let chunk = (chunk_hash, length.div_ceil(BLOCK_BYTES as u32));
        if self.prefix.chunk.replace(chunk).is_some_and(|earlier| earlier != chunk) {
            self.prefix = VerifiedPrefix::default();
            return Err(PullError::Busy);
        }
        let result = self.fetch_blocks(&mut connection, length, may_switch_source).await;
        let (blob_id, (reader, writer)) = (self.chunk_id.blob_id, &mut connection);
        match result {
            Ok(()) if writer.write_frame(&ReaderMessage::Close(blob_id)).await.is_ok() => {
                self.plane.pull_connections.release_connection(source, connection);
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
        let (reader, mut writer) = match self.plane.pull_connections.take_connection(source) {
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
        may_switch_source: bool,
    ) -> Result<(), PullError> {
        let (blob_id, first_index) = (self.chunk_id.blob_id, self.get_block_index(0));
        let leaves = self.prefix.blocks.len() as u32..length.div_ceil(BLOCK_BYTES as u32);
        let (requested, mut requested_end) = watch::channel(leaves.start);
        let (received, mut received_end) = watch::channel(leaves.start);
        let request_blocks = async {
            for leaf in leaves.clone() {
                drop(received_end.wait_for(|&end| leaf < end + PULL_WINDOW_BLOCKS).await);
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
                drop(requested_end.wait_for(|&end| leaf < end).await);
                let requested_at = BootTime::now();
                let header = loop {
                    match timeout(SOURCE_TIMEOUT, reader.read_frame()).await?? {
                        SourceMessage::Block(header) => break header,
                        SourceMessage::Missing { cause: MissingCause::NotLoaded, .. } => {
                            return Err(PullError::Busy);
                        }
                        SourceMessage::Missing { .. } => return Err(PullError::Missing),
                        _ if may_switch_source
                            && BootTime::now() - requested_at >= HEARTBEAT_INTERVAL / 2 =>
                        {
                            return Err(PullError::Busy);
                        }
                        _ => {}
                    }
                };
                let is_expected = header.block_index == first_index + leaf;
                let block = timeout(SOURCE_TIMEOUT, receiver.receive_block(reader, header, || ()));
                if !(is_expected && self.prefix.push_block(block.await??)) {
                    return Err(PullError::Corrupt);
                }
                received.send_replace(leaf + 1);
            }
            Ok(())
        };
        tokio::try_join!(request_blocks, receive_blocks).map(drop)
    }
}

/// Returns the hash and the length of the chunk once the source has it in memory.
async fn wait_for_load(
    reader: &mut ConnectionReader,
    may_switch_source: bool,
) -> Result<(Hash, u32), PullError> {
    let switch_at = BootTime::now() + MAX_DISK_DELAY;
    loop {
        let delay = match timeout(SOURCE_TIMEOUT, reader.read_frame()).await?? {
            SourceMessage::Buffer { state, .. } => match state {
                BufferState::Loaded { chunk_hash, chunk_length } => {
                    return Ok((chunk_hash, chunk_length));
                }
                BufferState::Queued { delay_micros } => Duration::from_micros(delay_micros.into()),
                BufferState::Absent => return Err(PullError::Missing),
                _ => return Err(PullError::Busy),
            },
            _ => Duration::ZERO,
        };
        if may_switch_source && BootTime::now() + delay > switch_at {
            return Err(PullError::Busy);
        }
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
