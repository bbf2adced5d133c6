//! The async driver of the write sequence: chunking, hashing, transfers and commits.

mod allocation;
mod batch;
mod chunk;
mod commit;
mod splice;
mod splice_plan;
mod upload;
mod upload_task;

use std::sync::Arc;

pub use batch::{PutItem, PutSource};
pub use commit::StoredContent;
use heronfs_net::Network;
use heronfs_transfer::{UPLOAD_WINDOW_BYTES, Uploader};
pub use splice::Splice;
use tokio::sync::Semaphore;
pub use upload::Upload;

/// What all writes of one client share.
pub(crate) struct WriteState {
    uploader: Uploader,
    /// One permit for each byte of a chunk that is not stored yet. This bounds the memory.
    window: Arc<Semaphore>,
    spare_blobs: allocation::SpareBlobs,
}

impl WriteState {
    pub(crate) fn new(network: Network) -> Self {
        Self {
            uploader: Uploader::new(network),
            window: Arc::new(Semaphore::new(UPLOAD_WINDOW_BYTES)),
            spare_blobs: allocation::SpareBlobs::default(),
        }
    }
}
