//! Reads and hashes the payloads of one connection's blocks.

use std::io;
use std::time::Duration;

use heronfs_memory::BlockBuffer;
use heronfs_net::ConnectionReader;
use heronfs_proto::hash_tree::{evaluate_proof, hash_block};
use heronfs_proto::read::{BlockHeader, HEARTBEAT_INTERVAL};
use heronfs_proto::{BLOCK_BYTES, BootTime, ChunkSize};

use crate::scheduler::ReceivedBlock;

/// On a slow connection a payload is read in parts of one TLS record, and each shows that its source
/// is live. A fast one would pay a wake-up for each.
const PART_BYTES: usize = 16 << 10;
/// A connection is slow until a payload arrives within this time, and again after one that does not.
const MAX_FAST_DURATION: Duration = Duration::from_millis(200);

/// The receiver of the blocks of one `Read` connection.
pub struct BlockReceiver {
    chunk_size: ChunkSize,
    is_slow: bool,
}

impl BlockReceiver {
    /// Creates the receiver of a new connection.
    pub fn new(chunk_size: ChunkSize) -> Self {
        Self { chunk_size, is_slow: true }
    }

    /// Reads the payload that follows `header`, and evaluates its proof. While the payload arrives,
    /// `on_heartbeat` is called at most once in each [`HEARTBEAT_INTERVAL`].
    pub async fn receive_block(
        &mut self,
        reader: &mut ConnectionReader,
        header: BlockHeader,
        mut on_heartbeat: impl FnMut(),
    ) -> io::Result<ReceivedBlock> {
        let (header_received_at, length) = (BootTime::now(), header.length as usize);
        let part_bytes = if self.is_slow { PART_BYTES } else { BLOCK_BYTES };
        let mut read_parts = async |payload: &mut [u8]| {
            let mut reported_at = header_received_at;
            for part in payload.chunks_mut(part_bytes) {
                reader.read_payload_into(part).await?;
                if BootTime::now() - reported_at >= HEARTBEAT_INTERVAL {
                    reported_at = BootTime::now();
                    on_heartbeat();
                }
            }
            io::Result::Ok(())
        };
        let data = match length {
            BLOCK_BYTES => {
                let mut buffer = BlockBuffer::allocate()?;
                read_parts(buffer.as_mut()).await?;
                buffer.freeze()
            }
            1..BLOCK_BYTES => {
                let mut buffer = vec![0; length];
                read_parts(&mut buffer).await?;
                buffer.into()
            }
            _ => {
                let message = format!("block has {length} bytes, expected 1 to {BLOCK_BYTES}");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        };
        self.is_slow = BootTime::now() - header_received_at > MAX_FAST_DURATION;
        let block_hash = hash_block(header.block_index.into(), &data);
        let leaf_index = header.block_index % self.chunk_size.block_count();
        let chunk_hash = evaluate_proof(block_hash, leaf_index, header.leaf_count, &header.proof);
        Ok(ReceivedBlock { header, header_received_at, data, block_hash, chunk_hash })
    }
}
