//! The sending end of a pull.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use heronfs_net::{Connection, ConnectionWriter};
use heronfs_proto::transfer::{ChunkDigest, PullReply, PullRequest};
use heronfs_proto::{BLOCK_BYTES, ChunkId};
use heronfs_store::{ChunkFile, StoreError};
use tokio::time::timeout;

use super::data_plane::DataPlane;
use super::disk::Priority;
use super::limiter::PullTicket;
use crate::storm_control::{Direction, THROTTLE_NOTICE_INTERVAL};

/// A connection is closed after this long without a request or without progress. A receiver at
/// its floor can leave a chunk open while its older pulls finish.
const RECEIVER_TIMEOUT: Duration = Duration::from_secs(120);

struct OpenChunk {
    chunk_id: ChunkId,
    file: Arc<ChunkFile>,
    ticket: PullTicket,
}

/// Serves `connection`, whose first frame was `TransferMode::Pull`, until it fails or closes.
pub(super) async fn serve_pulls(plane: &DataPlane, connection: Connection) -> io::Result<()> {
    let (mut reader, mut writer) = connection.into_split();
    let mut chunk = None;
    loop {
        let request = timeout(RECEIVER_TIMEOUT, reader.read_frame());
        let (chunk_id, result) = match (request.await??, &chunk) {
            (PullRequest::Open(chunk_id, class), _) => {
                let opening = plane.disk.run_blocking(Priority::Foreground, move |store| {
                    store.open_chunk(chunk_id).map(Arc::new)
                });
                let result = opening.await.map(|file| {
                    let block_hashes = file.block_hashes().to_vec();
                    let digest = ChunkDigest { length: file.length() as u32, block_hashes };
                    let ticket = plane.limiter.issue_ticket(class, chunk_id);
                    chunk = Some(OpenChunk { chunk_id, file, ticket });
                    (PullReply::Opened(digest), Vec::new())
                });
                (chunk_id, result)
            }
            (PullRequest::Block(leaf_index), Some(chunk)) => {
                let result = read_block(plane, chunk, leaf_index, &mut writer).await?;
                (chunk.chunk_id, result.map(|block| (PullReply::Block(block.len() as u32), block)))
            }
            (PullRequest::ReportCorruption, Some(chunk)) => {
                plane.verify_chunk(Priority::Foreground, chunk.chunk_id).await;
                return Ok(());
            }
            (request, None) => return Err(io::Error::other(format!("{request:?} before Open"))),
        };
        let Ok((reply, payload)) = result else {
            plane.verify_chunk(Priority::Foreground, chunk_id).await;
            return send_reply(&mut writer, PullReply::Missing, &[]).await;
        };
        send_reply(&mut writer, reply, &payload).await?;
    }
}

/// Waits for the rate limit, then reads a block. The outer error is one of the connection.
async fn read_block(
    plane: &DataPlane,
    chunk: &OpenChunk,
    leaf_index: u32,
    writer: &mut ConnectionWriter,
) -> io::Result<Result<Vec<u8>, StoreError>> {
    let offset = u64::from(leaf_index) * BLOCK_BYTES as u64;
    let length = chunk.file.length().saturating_sub(offset).min(BLOCK_BYTES as u64) as usize;
    if length == 0 {
        return Err(io::Error::other(format!(
            "chunk {} has no block {leaf_index}",
            chunk.chunk_id
        )));
    }
    let mut grant = pin!(plane.limiter.wait_for_pull(Direction::Send, chunk.ticket, length));
    while timeout(THROTTLE_NOTICE_INTERVAL, &mut grant).await.is_err() {
        send_reply(writer, PullReply::Throttled, &[]).await?;
    }
    let file = chunk.file.clone();
    let reading = plane.disk.run_blocking(Priority::Foreground, move |_| {
        let mut block = vec![0; length];
        file.read_at(&mut block, offset).map(|()| block)
    });
    Ok(reading.await)
}

async fn send_reply(
    writer: &mut ConnectionWriter,
    reply: PullReply,
    payload: &[u8],
) -> io::Result<()> {
    Ok(timeout(RECEIVER_TIMEOUT, writer.write_frame_with_payload(&reply, payload)).await??)
}
