//! The async driver of the write sequence: chunking, hashing, transfers and commits.

mod allocation;
mod append;
mod batch;
mod chunk;
mod chunk_buffer;
mod commit;
mod directory_reservation;
mod local_file;
mod name_reservation;
mod next_placement;
mod shared_chunks;
mod upload;
mod upload_task;

use std::sync::Arc;

pub use batch::{PutItem, PutSource};
pub use commit::StoredContent;
pub use directory_reservation::DirectoryReservation;
use heronfs_net::Network;
use heronfs_transfer::{BufferPool, UPLOAD_WINDOW_BYTES, Uploader};
pub use local_file::{PERMISSION_BITS, TreePath, hash_file, read_attributes};
pub use name_reservation::NameReservation;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
pub use upload::Upload;

/// What all writes of one client share.
pub(crate) struct WriteState {
    uploader: Uploader,
    /// One permit for each byte of a chunk that is not stored yet. This bounds the memory.
    window: Arc<Semaphore>,
    chunk_buffers: BufferPool,
    spare_blobs: allocation::SpareBlobs,
    next_placement: Mutex<Option<next_placement::NextPlacement>>,
    pub directory_reservations: directory_reservation::DirectoryReservations,
}

impl WriteState {
    pub(crate) fn new(network: Network) -> Self {
        Self {
            uploader: Uploader::new(network),
            window: Arc::new(Semaphore::new(UPLOAD_WINDOW_BYTES)),
            chunk_buffers: BufferPool::default(),
            spare_blobs: allocation::SpareBlobs::default(),
            next_placement: Mutex::default(),
            directory_reservations: Default::default(),
        }
    }
}
