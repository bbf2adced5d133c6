//! Sans-IO bitmap gossip and replica control.
//!
//! `gossip` keeps a table of who holds which chunks near the local peer. Whenever the state of a
//! segment changes, `plan` adds up its bitmaps and decides, without side effects, what the local
//! peer should do. `pull`, `drop`, `guest` and `reclaim` carry that out. `index_checks` sends every
//! question to an index: whether a blob is dead, and the hashes for a `comparison`.

mod absences;
mod backoff;
mod chunk_deadlines;
mod chunk_reads;
mod comparison;
mod config;
mod control;
mod counts;
mod drop;
mod epochs;
mod erosion;
mod evaluate;
mod eviction;
mod gossip;
mod guest;
mod host_lag;
mod index_checks;
mod interface;
mod key_set;
mod mark;
mod move_delay;
mod outbox;
mod plan;
mod pull;
mod pull_queue;
mod query;
mod reclaim;
mod repair_budget;
mod segment;
mod stored_metadata;
mod summary;
mod suspect_content;
mod table;
mod tier_moves;

pub use config::{Policy, ReplicaConfig};
pub use control::ReplicaControl;
pub use heronfs_proto::replica::ReplicaMessage;
pub use interface::*;
pub use plan::rank::{
    PeerClass, RankPurpose, Ranking, accepts_uploads, compute_space_weight, get_upload_room_bytes,
    rank_for_placement,
};
pub use plan::tier::{TierMove, select_tier_move};
pub use stored_metadata::requires_metadata_sync;

/// The largest number of outstanding [`ReplicaOutput::Pull`]s.
pub const MAX_ACTIVE_PULL_COUNT: usize = 16;
/// The largest number of segments in one [`IndexCheck::Statuses`].
pub const MAX_CHECKED_BLOB_COUNT: usize = 256;
/// The largest number of segments in one [`IndexCheck::Hashes`], whose answer has 2 KiB for each.
pub const MAX_COMPARED_SEGMENT_COUNT: usize = 64;
