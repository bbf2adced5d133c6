//! Chunk uploads along a chain of holders.
//!
//! A writer sends each chunk once, with an [`Uploader`]. Each holder's [`UploadServer`] verifies
//! every block, forwards it at once to the next holder, and stores the complete chunk. Events
//! travel back along the chain, so the writer learns who has the chunk and who is slow.
//!
//! A holder never applies TCP backpressure: it buffers whole chunks, within a budget, and the
//! writer's window bounds the bytes in flight. A silent hop is therefore the fault of that hop
//! alone, and its sender bypasses it.

mod assignment;
mod attempt_limit;
mod blob_choice;
mod bundler;
mod chain;
mod chain_counter;
mod digest;
mod forward;
mod head_rotation;
mod holder_loads;
mod hop;
#[cfg(test)]
mod ingest_model;
mod local_addresses;
mod monitor;
mod penalties;
mod remote_loads;
mod server;
mod stall_timeout;
mod tier_requirement;
mod uploader;
mod window;

pub use blob_choice::{BlobChoice, BlobPlacement};
pub use bundler::Bundler;
pub use chain::Chain;
pub use digest::BlockVerifier;
pub use heronfs_memory::PooledBuffer;
pub use server::{BlockTraffic, ChunkSink, UploadServer, read_block};
pub use uploader::{OutgoingChunk, PauseGuard, StoredCopies, UploadError, Uploader};
pub use window::{Window, WindowPermit};

/// Keeps the buffers of a running upload, up to one window.
pub type BufferPool = heronfs_memory::BufferPool<Vec<u8>, UPLOAD_WINDOW_BYTES>;

/// The smallest size of [`Uploader::get_window`].
pub const UPLOAD_WINDOW_BYTES: usize = 64 << 20;
/// The largest number of [`Uploader::upload_chunk`] calls that a writer should keep in flight.
pub const MAX_CONCURRENT_CHUNKS: usize = 512;
