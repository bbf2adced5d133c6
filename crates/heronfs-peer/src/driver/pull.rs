//! The receiving end of a pull.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use heronfs_net::{ConnectionKind, ConnectionReader, ConnectionWriter, FrameError};
use heronfs_proto::transfer::{ChunkDigest, PullReply, PullRequest, TrafficClass, TransferMode};
use heronfs_proto::{BLOCK_BYTES, BootTime, ChunkId, Contact};
use heronfs_replica::MAX_ACTIVE_PULL_COUNT;
use heronfs_transfer::{BlockVerifier, read_block};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::data_plane::DataPlane;
use super::disk::Priority;
use super::limiter::PullTicket;
use crate::PeerInput;
use crate::storm_control::Direction;

/// A source that owes a reply and is silent for this long has failed.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(3);
/// The blocks that one pull may have requested and not received. It bounds the queue that a
/// reader finds on the link before storm control reacts.
const PULL_WINDOW_BLOCKS: usize = 4;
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

/// One chunk's pull. Verified blocks are kept when it moves to another source.
pub(super) struct Pull {
    plane: Arc<DataPlane>,
    chunk_id: ChunkId,
    class: TrafficClass,
    ticket: PullTicket,
    verifier: Option<BlockVerifier>,
    blocks: Vec<Bytes>,
}

#[derive(Debug, thiserror::Error)]
enum PullError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("no reply within {SOURCE_TIMEOUT:?}")]
    Timeout(#[from] tokio::time::error::Elapsed),
    #[error("the source has no readable copy")]
    Missing,
    #[error("the source's rate limit delays the chunk")]
    Throttled,
    #[error("the source's copy does not match its hashes")]
    Corrupt,
}

impl Pull {
    pub(super) fn new(plane: Arc<DataPlane>, chunk_id: ChunkId, class: TrafficClass) -> Self {
        let ticket = plane.limiter.issue_ticket(class, chunk_id);
        Self { plane, chunk_id, class, ticket, verifier: None, blocks: Vec::new() }
    }

    /// Fetches and stores the chunk, then reports `PullFinished`. Once the chunk is being written,
    /// `cancellation` has no effect, so the report always matches the disk.
    pub(super) async fn run(mut self, sources: Vec<Contact>, cancellation: CancellationToken) {
        let mut stored_length = None;
        if let Some(Some(digest)) =
            cancellation.run_until_cancelled(self.fetch_chunk(sources)).await
        {
            let priority = match self.class {
                TrafficClass::Background => Priority::Background,
                TrafficClass::LastCopy | TrafficClass::Repair => Priority::Foreground,
            };
            let result =
                self.plane.write_chunk(priority, self.chunk_id, &digest, self.blocks).await;
            stored_length = result.ok().map(|()| digest.length);
        }
        self.plane.core.send_input(PeerInput::PullFinished(self.chunk_id, stored_length)).await;
    }

    /// Tries each source in order. Those that were throttled get a second attempt, which waits.
    async fn fetch_chunk(&mut self, sources: Vec<Contact>) -> Option<ChunkDigest> {
        let mut attempts: VecDeque<_> = sources.into_iter().map(|source| (source, true)).collect();
        while let Some((source, is_first_attempt)) = attempts.pop_front() {
            let may_switch_source = is_first_attempt && !attempts.is_empty();
            match self.fetch_from_source(source, may_switch_source).await {
                Ok(()) => return self.verifier.take().map(BlockVerifier::into_digest),
                Err(PullError::Throttled) => attempts.push_back((source, false)),
                Err(error) => {
                    let (chunk_id, source) = (self.chunk_id, source.address);
                    tracing::debug!(%chunk_id, %source, %error, "pull from a source failed");
                }
            }
        }
        None
    }

    async fn fetch_from_source(
        &mut self,
        source: Contact,
        may_switch_source: bool,
    ) -> Result<(), PullError> {
        let (mut connection, digest) = timeout(SOURCE_TIMEOUT, self.open_chunk(source)).await??;
        if self.verifier.as_ref().is_none_or(|verifier| *verifier.digest() != digest) {
            self.blocks.clear();
            self.verifier =
                BlockVerifier::new(self.plane.disk.store().chunk_size(), self.chunk_id, digest);
        }
        let result = self.fetch_blocks(&mut connection, may_switch_source).await;
        match result {
            Ok(()) => self.plane.pull_connections.release_connection(source, connection),
            Err(PullError::Corrupt) => {
                timeout(SOURCE_TIMEOUT, report_corruption(connection)).await??;
            }
            Err(_) => {}
        }
        result
    }

    async fn open_chunk(
        &self,
        source: Contact,
    ) -> Result<(PullConnection, ChunkDigest), PullError> {
        let (mut reader, mut writer) = match self.plane.pull_connections.take_connection(source) {
            Some(connection) => connection,
            None => {
                let connecting =
                    self.plane.network.connect(source.into(), ConnectionKind::Transfer);
                let (reader, mut writer) = connecting.await.map_err(io::Error::other)?.into_split();
                writer.write_frame(&TransferMode::Pull).await?;
                (reader, writer)
            }
        };
        writer.write_frame(&PullRequest::Open(self.chunk_id, self.class)).await?;
        match reader.read_frame().await? {
            PullReply::Opened(digest) => Ok(((reader, writer), digest)),
            _ => Err(PullError::Missing),
        }
    }

    async fn fetch_blocks(
        &mut self,
        (reader, writer): &mut PullConnection,
        may_switch_source: bool,
    ) -> Result<(), PullError> {
        let verifier = self.verifier.as_mut().ok_or(PullError::Corrupt)?;
        let length = verifier.digest().length as usize;
        let leaf_indexes = self.blocks.len()..verifier.digest().block_hashes.len();
        let (free_slots, requested_blocks) =
            (Semaphore::new(PULL_WINDOW_BLOCKS), Semaphore::new(0));
        let request_blocks = async {
            for leaf_index in leaf_indexes {
                free_slots.acquire().await.map_err(io::Error::other)?.forget();
                let byte_count = (length - leaf_index * BLOCK_BYTES).min(BLOCK_BYTES);
                self.plane.limiter.wait_for_pull(Direction::Receive, self.ticket, byte_count).await;
                writer.write_frame(&PullRequest::Block(leaf_index as u32)).await?;
                requested_blocks.add_permits(1);
            }
            Ok(())
        };
        let receive_blocks = async {
            while verifier.count_remaining_blocks() > 0 {
                requested_blocks.acquire().await.map_err(io::Error::other)?.forget();
                let block = receive_block(reader, may_switch_source).await?;
                if !verifier.verify_next(&block) {
                    return Err(PullError::Corrupt);
                }
                self.blocks.push(block);
                free_slots.add_permits(1);
            }
            Ok(())
        };
        tokio::try_join!(request_blocks, receive_blocks).map(drop)
    }
}

async fn receive_block(
    reader: &mut ConnectionReader,
    may_switch_source: bool,
) -> Result<Bytes, PullError> {
    loop {
        match timeout(SOURCE_TIMEOUT, reader.read_frame()).await?? {
            PullReply::Block(length) => {
                return Ok(timeout(SOURCE_TIMEOUT, read_block(reader, length)).await??);
            }
            PullReply::Throttled if may_switch_source => return Err(PullError::Throttled),
            PullReply::Throttled => {}
            PullReply::Missing | PullReply::Opened(_) => return Err(PullError::Missing),
        }
    }
}

/// Waits for the source to close, because closing first could reset the unread report.
async fn report_corruption((mut reader, mut writer): PullConnection) -> io::Result<()> {
    writer.write_frame(&PullRequest::ReportCorruption).await?;
    let _ = tokio::io::copy(&mut reader, &mut tokio::io::sink()).await;
    Ok(())
}
