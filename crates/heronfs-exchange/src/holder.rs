//! The block server of a holder, which reads chunk files.

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use heronfs_net::{Connection, Network};
use heronfs_proto::hash_tree::ChunkTree;
use heronfs_proto::read::SharingReader;
use heronfs_proto::{BLOCK_BYTES, BlobId, BootTime, ChunkId, ChunkSize, Hash};
use parking_lot::Mutex;
use rustix::buffer::spare_capacity;

use crate::block::{Block, BlockId};
use crate::server::{BlockProvider, Uplink, serve_connection};
use crate::tracker::{Admission, ReaderTracker};

/// A connection keeps this many chunk files open: readers in a swarm interleave a few chunks.
const OPEN_CHUNKS_PER_CONNECTION: usize = 3;

/// A stored chunk.
#[derive(Debug)]
pub struct OpenChunk {
    /// The file, in which the data starts at offset 0.
    pub file: File,
    /// The length of the data.
    pub length: u64,
    /// The hash of each block.
    pub block_hashes: Vec<Hash>,
}

/// The chunks of a holder. The server calls it, and reads the files, on the threads of its
/// runtime, which therefore must not be the one that answers probes.
pub trait ChunkSource: Send + Sync + 'static {
    /// Opens a chunk, or returns `None` if there is no usable copy.
    fn open_chunk(&self, chunk_id: ChunkId) -> Option<OpenChunk>;

    /// Asks for a re-hash of a chunk that was unreadable or failed a reader's verification.
    fn report_suspect_chunk(&self, chunk_id: ChunkId);

    /// Completes when `byte_count` more bytes may be sent.
    fn wait_for_bandwidth(&self, _byte_count: usize) -> impl Future<Output = ()> + Send {
        std::future::ready(())
    }
}

/// Serves the `Read` connections of a holder.
pub struct BlockServer<Source> {
    network: Network,
    source: Source,
    uplink: Uplink,
    tracker: Mutex<ReaderTracker>,
    connection_count: AtomicU64,
    served_bytes: AtomicU64,
}

impl<Source: ChunkSource> BlockServer<Source> {
    /// Creates a server that checks capabilities with `network`.
    pub fn new(network: Network, source: Source) -> Arc<Self> {
        Arc::new(Self {
            network,
            source,
            uplink: Uplink::default(),
            tracker: Mutex::default(),
            connection_count: AtomicU64::new(0),
            served_bytes: AtomicU64::new(0),
        })
    }

    /// Serves `connection` until it closes, fails or is idle for a minute.
    pub async fn serve_connection(self: Arc<Self>, connection: Connection) {
        let connection_id = self.connection_count.fetch_add(1, Ordering::Relaxed);
        let provider = HolderProvider { server: &self, connection_id, chunks: Vec::new() };
        serve_connection(&self.network, &self.uplink, connection, provider).await;
    }

    /// Returns the total length of the blocks that were sent.
    pub fn get_served_bytes(&self) -> u64 {
        self.served_bytes.load(Ordering::Relaxed)
    }
}

struct CachedChunk {
    chunk_id: ChunkId,
    file: File,
    length: u64,
    tree: ChunkTree,
}

struct HolderProvider<'a, Source> {
    server: &'a BlockServer<Source>,
    connection_id: u64,
    /// The most recently opened last.
    chunks: Vec<CachedChunk>,
}

impl<Source: ChunkSource> HolderProvider<'_, Source> {
    fn chunk_size(&self) -> ChunkSize {
        self.server.network.parameters().chunk_size
    }

    fn open_chunk(&mut self, chunk_id: ChunkId) -> Option<&CachedChunk> {
        if let Some(index) = self.chunks.iter().position(|chunk| chunk.chunk_id == chunk_id) {
            return self.chunks.get(index);
        }
        let OpenChunk { file, length, block_hashes } = self.server.source.open_chunk(chunk_id)?;
        if self.chunks.len() == OPEN_CHUNKS_PER_CONNECTION {
            self.chunks.remove(0);
        }
        let tree = ChunkTree::new(block_hashes);
        self.chunks.push(CachedChunk { chunk_id, file, length, tree });
        self.chunks.last()
    }
}

impl<Source: ChunkSource> BlockProvider for HolderProvider<'_, Source> {
    fn read_block(&mut self, block_id: BlockId) -> Option<Block> {
        let leaf_index = block_id.get_leaf_index(self.chunk_size());
        let chunk = self.open_chunk(block_id.get_chunk_id(self.chunk_size()))?;
        let offset = u64::from(leaf_index) * BLOCK_BYTES as u64;
        let remaining_bytes = chunk.length.checked_sub(offset).filter(|&bytes| bytes > 0)?;
        let length = BLOCK_BYTES.min(remaining_bytes as usize);
        let mut data = Vec::with_capacity(length);
        if rustix::io::pread(&chunk.file, spare_capacity(&mut data), offset) != Ok(length) {
            self.report_corrupt_block(block_id);
            return None;
        }
        Some(Block {
            data: data.into(),
            leaf_count: chunk.length.div_ceil(BLOCK_BYTES as u64) as u32,
            proof: chunk.tree.build_proof(leaf_index),
        })
    }

    fn release_slot(&mut self, blob_id: BlobId) {
        self.server.tracker.lock().release_slot(blob_id, self.connection_id);
    }

    fn report_corrupt_block(&mut self, block_id: BlockId) {
        self.chunks.clear();
        self.server.source.report_suspect_chunk(block_id.get_chunk_id(self.chunk_size()));
    }

    fn join_blob(&mut self, blob_id: BlobId, reader: Option<SharingReader>) -> Vec<SharingReader> {
        self.server.tracker.lock().join_blob(blob_id, self.connection_id, reader)
    }

    fn admit_request(&mut self, blob_id: BlobId) -> Admission {
        self.server.tracker.lock().admit_request(BootTime::now(), blob_id, self.connection_id)
    }

    fn close_blob(&mut self, blob_id: BlobId) {
        self.chunks.retain(|chunk| chunk.chunk_id.blob_id != blob_id);
        self.server.tracker.lock().leave_blob(blob_id, self.connection_id);
    }

    fn wait_for_bandwidth(&self, byte_count: usize) -> impl Future<Output = ()> + Send {
        self.server.served_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
        self.server.source.wait_for_bandwidth(byte_count)
    }
}
