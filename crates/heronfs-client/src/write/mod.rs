//! The async driver of the write sequence: chunking, hashing, transfers and commits.

mod allocation;
mod append;
mod backing_file;
mod backlog_window;
mod batch;
mod blob_choice;
mod chain_cache;
mod chunk;
mod chunk_buffer;
mod chunk_sender;
mod commit;
mod directory_reservation;
mod exclusive_directories;
mod input_reader;
mod local_file;
mod lookahead;
mod name_reservation;
mod next_placement;
mod repair;
mod restart_buffer;
mod shared_chunks;
mod spool;
mod upload;
mod upload_key;
mod upload_task;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

pub use backing_file::BackingFile;
pub use batch::{PutItem, PutSource};
pub(crate) use batch::{compute_batch_length, compute_concurrency};
pub(crate) use chunk_sender::join_task;
pub use commit::{StoredContent, repeat_expired_upload};
pub use directory_reservation::DirectoryReservation;
use heronfs_net::Network;
use heronfs_transfer::{BufferPool, Bundler, Uploader};
pub use local_file::{PERMISSION_BITS, TreePath, hash_file, read_attributes};
pub use name_reservation::NameReservation;
pub use spool::SpooledContent;
pub use upload::Upload;

/// What all writes of one client share.
pub(crate) struct WriteState {
    uploader: Uploader,
    bundler: Bundler,
    /// The bytes in the temporary files of all uploads.
    spooled_bytes: Arc<AtomicU64>,
    backlog_window: backlog_window::BacklogWindow,
    restart_window: restart_buffer::RestartWindow,
    chunk_buffers: Arc<BufferPool>,
    spare_blobs: allocation::SpareBlobs,
    pub directory_reservations: directory_reservation::DirectoryReservations,
    exclusive_directories: exclusive_directories::ExclusiveDirectories,
}

impl WriteState {
    pub(crate) fn new(network: Network) -> Self {
        let (chunk_size, uploader) = (network.parameters().chunk_size, Uploader::new(network));
        Self {
            bundler: Bundler::new(uploader.clone(), chunk_size),
            uploader,
            spooled_bytes: Arc::default(),
            backlog_window: Default::default(),
            restart_window: Default::default(),
            chunk_buffers: Arc::default(),
            spare_blobs: allocation::SpareBlobs::default(),
            directory_reservations: Default::default(),
            exclusive_directories: Default::default(),
        }
    }
}
