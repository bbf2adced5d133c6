//! The replies to administrative calls.

use serde::{Deserialize, Serialize};

use crate::consensus::LogPosition;
use crate::{AvailabilityTier, Contact, Incarnation, PeerId, RingKey, RingPositions, SegmentId};

/// The number of buckets in [`PeerStatus::copy_histogram`].
pub const COPY_HISTOGRAM_BUCKETS: usize = 9;
/// The largest length of [`PeerStatus::segments_at_risk`].
pub const MAX_SEGMENTS_AT_RISK: usize = 256;

/// What a peer tells its neighbors about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerSummary {
    /// Its ID and advertised address.
    pub contact: Contact,
    /// Its zone; empty if it has none.
    pub zone: String,
    /// The bytes in its chunks.
    pub used_bytes: u64,
    /// The bytes that it may use.
    pub capacity_bytes: u64,
    /// It usually stays on overnight.
    pub is_stable: bool,
    /// Traffic other than repair uses much of its link.
    pub is_link_busy: bool,
    /// It is shutting down.
    pub is_leaving: bool,
    /// It is moving its chunks and index roles away.
    pub is_retiring: bool,
    /// Its tier, which a peer of 0.2.0 does not report. See [`Self::get_availability_tier`].
    #[serde(default)]
    pub availability_tier: Option<AvailabilityTier>,
    /// The name of its host; empty if it is unknown.
    #[serde(default)]
    pub host_name: String,
    /// The number of its ring positions beyond the first.
    #[serde(default)]
    pub extra_position_count: u8,
    /// It is enrolled, so it takes no role in an index group.
    #[serde(default)]
    pub is_storage_only: bool,
}

impl PeerSummary {
    /// Returns the peer's positions on the ring.
    pub fn get_positions(&self) -> RingPositions {
        RingPositions::new(self.contact.peer_id, self.extra_position_count)
    }

    /// Returns the tier that ranks the peer as a holder and as a voter.
    pub fn get_availability_tier(&self) -> AvailabilityTier {
        self.availability_tier.unwrap_or(match self.is_stable {
            true => AvailabilityTier::SOMETIMES_OFF,
            false => AvailabilityTier::OFTEN_OFF,
        })
    }
}

/// Totals since the peer process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerCounters {
    /// Chunks stored by a pull.
    pub pulled_chunk_count: u64,
    /// The bytes in those chunks.
    pub pulled_bytes: u64,
    /// Surplus or moved chunks deleted.
    pub dropped_chunk_count: u64,
    /// Chunks of dead blobs deleted.
    pub reclaimed_chunk_count: u64,
    /// Chunks withdrawn because they were corrupt or missing on disk.
    pub corrupt_chunk_count: u64,
    /// Chunks stored by an upload.
    pub uploaded_chunk_count: u64,
    /// The bytes in those chunks.
    pub uploaded_bytes: u64,
}

/// An index group in which a peer is a member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSummary {
    /// The key of the group.
    pub group: RingKey,
    /// Its voters.
    pub voters: Vec<Contact>,
    /// Its leader, if the peer knows one.
    pub leader_id: Option<PeerId>,
}

/// A segment with a chunk below [`crate::MIN_COPIES`] live copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentAtRisk {
    /// The segment.
    pub segment_id: SegmentId,
    /// The lowest copy count of its known chunks.
    pub copy_count: u8,
}

/// One peer's own view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    /// The peer itself.
    pub summary: PeerSummary,
    /// The current start of its process.
    pub incarnation: Incarnation,
    /// Its release.
    pub version: String,
    /// The name of its fleet credential, or its [`crate::MachineName`].
    pub credential_name: String,
    /// The seconds since its process started.
    pub uptime_seconds: u64,
    /// It has joined the ring and does not hold back repair.
    pub is_view_stable: bool,
    /// Its live neighbors, long links included. A crawl follows these.
    pub neighbors: Vec<PeerSummary>,
    /// The live peers between its predecessor and itself that run outside the ring, because they
    /// retire, are unreachable or have a failed disk. A crawl follows these too.
    pub detached_peers: Vec<PeerSummary>,
    /// The chunks that it stores.
    pub chunk_count: u64,
    /// The pulls in progress.
    pub active_pull_count: u64,
    /// Totals since its process started.
    pub counters: PeerCounters,
    /// Element `i` counts the chunks with `i` live copies, and the last also those with more.
    /// It covers the segments to whose key this peer is nearest, so a sum over the ring counts
    /// each chunk once. Peers cannot count a chunk without a live copy; `fsck` finds those.
    pub copy_histogram: [u64; COPY_HISTOGRAM_BUCKETS],
    /// The same segments, if they have a chunk below the minimum.
    pub segments_at_risk: Vec<SegmentAtRisk>,
    /// The index groups in which it is a member.
    pub groups: Vec<GroupSummary>,
    /// Conditions that need an administrator, such as a cloned data directory or a full disk.
    pub warnings: Vec<String>,
    /// For an enrolled machine, the name of the fleet credential that has issued its certificate.
    #[serde(default)]
    pub issuer_name: Option<String>,
    /// The index logs that it has from before it became a storage peer.
    #[serde(default)]
    pub kept_logs: Vec<KeptLog>,
    /// The states of indexes that it keeps because they may have writes that a forced recovery has lost.
    #[serde(default)]
    pub superseded_logs: Vec<KeptLog>,
    /// The requests to cancel a retirement since its process started, also those that found none.
    #[serde(default)]
    pub cancellation_count: u64,
}

/// A log of an index group that takes part in no recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptLog {
    /// The key of the group.
    pub group: RingKey,
    /// The last entry.
    pub position: LogPosition,
}

/// The progress of the latest requested scrub.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubProgress {
    /// The chunks that the peer stored when the scrub started.
    pub total_chunk_count: u64,
    /// The chunks that are done.
    pub checked_chunk_count: u64,
    /// The chunks that were corrupt and are now withdrawn.
    pub corrupt_chunk_count: u64,
    /// The result for the index database, once it is done.
    pub index_condition: Option<IndexCondition>,
    /// Every chunk and the index are done. This is false for a peer that restarted during the scrub.
    pub is_finished: bool,
    /// A scrub is running.
    pub is_running: bool,
    /// The chunks that the peer still has, but could not read. They are neither intact nor corrupt.
    #[serde(default)]
    pub unchecked_chunk_count: u64,
    /// The directories that the peer cannot read. Their chunks are in none of the counts.
    #[serde(default)]
    pub unreadable_directory_count: u64,
}

/// What a scrub found in the index database of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum IndexCondition {
    /// The peer has none.
    Absent,
    /// Every page is as it was written.
    Intact,
    /// A page is damaged. If it was in use, the peer rebuilds the database from other voters.
    Corrupt,
    /// It could not be opened or written, as on a full disk, so it was not checked.
    Failed,
}

/// What a retiring peer still holds. It can be wiped when both counts are zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetireProgress {
    /// The chunks that it stores or is receiving.
    pub chunk_count: u64,
    /// The index groups in which it is a voter. It is at least 1 until the peer has read its
    /// index database and has stored that it retires.
    pub group_count: u64,
}
