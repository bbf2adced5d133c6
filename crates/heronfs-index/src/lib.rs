//! Sans-IO index groups: Raft, voter replacement and recovery.
//!
//! [`IndexService`] runs every group that has a member on one peer. It has no sockets and reads no
//! clock. It reads its [`IndexStorage`] directly, and leaves writes and fsyncs to a [`DiskJob`].

mod acknowledgement;
mod backend;
mod context;
mod database;
mod disk_job;
mod election;
mod failed_storage;
mod group;
mod history;
mod inspect;
mod instance;
mod interface;
mod leader;
mod node;
mod raft_codec;
mod recovery;
mod requests;
mod round_trips;
mod scrub;
mod service;
mod snapshot;
mod store;

pub use backend::{FileStorage, IndexFile, IndexStorage, MemoryStorage};
pub use disk_job::DiskJob;
pub use inspect::{StoredIds, read_stored_ids};
pub use interface::*;
pub use recovery::quorum::{
    QuorumReply, QuorumRule, TOLERATED_DISK_COUNT, has_recovery_quorum, match_replies,
};
pub use service::IndexService;
