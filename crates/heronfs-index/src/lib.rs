//! Sans-IO index groups: Raft, voter replacement and recovery.
//!
//! [`IndexService`] runs every group that has a member on one peer. It has no sockets and reads no
//! clock. It opens and closes its [`IndexStorage`], while no group runs. It leaves each transaction
//! to a [`DatabaseJob`], and the file's writes and fsyncs to a [`DiskJob`].

mod acknowledgement;
mod backend;
mod catch_up;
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

pub use backend::{FileStorage, IndexFile, IndexStorage, MemoryStorage, SalvageError};
pub use database::{DatabaseJob, MAX_DATABASE_JOB_COUNT};
pub use disk_job::DiskJob;
pub use inspect::{StoredIds, StoredLog, export_stored_states, read_stored_ids};
pub use interface::*;
pub use recovery::quorum::{
    QuorumReply, QuorumRule, TOLERATED_DISK_COUNT, has_recovery_quorum, match_replies,
};
pub use service::IndexService;
