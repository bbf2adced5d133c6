//! The write sequence as sans-IO procedures, which the client and the simulator both run.
//!
//! 1. An [`IndexCall`](heronfs_routing::IndexCall) with [`Allocation::build_request`]
//!    gives an [`Allocation`].
//! 2. A [`BlobUpload`] places the segments, has each chunk transferred and keeps the blob alive.
//! 3. A [`MutateCall`] confirms the copies again, commits, and aborts if the reply is lost.

mod all_names;
mod allocation;
mod blob_upload;
mod check_timer;
mod copy_check;
mod mutate_call;
mod spare_blobs;
mod splice;
mod splice_plan;

pub use heronfs_routing::{Router, select_part_holders};

pub use all_names::AllNames;
pub(crate) use all_names::{RENEWAL_INTERVAL, RUN_IDLE_TIMEOUT};
pub use allocation::Allocation;
pub use blob_upload::{BlobUpload, ChunkTransfer, StoredBlob};
pub use copy_check::{Copies, CopyCheck, SegmentCopies, list_chunks_in_ranges};
pub(crate) use copy_check::{list_file_chunks, select_equal_copies};
pub use mutate_call::{MutateCall, MutationResults};
pub(crate) use spare_blobs::SPARE_LIFETIME;
pub use spare_blobs::{MAX_PACKED_BYTES, QUOTA_CHECK_BYTES, VolumeSpares};
pub use splice::Splice;
pub(crate) use splice_plan::has_partly_used_blocks;

pub use crate::leases::{LeaseHolder, Miss, OwnWrite, SentRequest};
