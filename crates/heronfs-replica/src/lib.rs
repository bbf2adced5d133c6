//! Sans-IO bitmap gossip and replica control.

mod config;
mod control;
mod interface;

pub use config::ReplicaConfig;
pub use control::ReplicaControl;
pub use heronfs_proto::replica::ReplicaMessage;
pub use interface::{CopySummary, DeleteReason, ReplicaInput, ReplicaOutput, VerifyId};

/// The largest number of outstanding [`ReplicaOutput::Pull`]s.
pub const MAX_ACTIVE_PULL_COUNT: usize = 8;
/// The largest number of blobs in one [`ReplicaOutput::CheckBlobs`].
pub const MAX_CHECKED_BLOB_COUNT: usize = 256;
