//! The settings of replica control.

use std::time::Duration;

use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{ClusterParameters, MIN_COPIES, PeerId};

use crate::PeerClass;

/// An upper bound on the disk space that a chunk needs beyond its data.
const MAX_TRAILER_BYTES: u64 = 64 << 10;

/// The settings of replica control. Start from [`ReplicaConfig::new`].
#[derive(Clone, Debug)]
pub struct ReplicaConfig {
    /// The chunk size and the target copy count.
    pub parameters: ClusterParameters,
    /// A segment that stays below its target copy count for this long is refilled, unless many peers are absent.
    pub absence_timeout: Duration,
    /// The wall-clock time of the start, in seconds since 1970. It only lets `absence_timeout`
    /// span restarts, so an error delays or advances a refill and has no other effect.
    pub start_unix_seconds: u64,
    /// The neighbors before the start. They count as absent until they appear.
    pub former_neighbor_ids: Vec<PeerId>,
    /// The seed of every random choice. It must differ between starts.
    pub random_seed: u64,
    /// The rules. Every peer of a cluster must use the same.
    pub policy: Policy,
}

impl ReplicaConfig {
    /// Returns the default settings.
    pub fn new(parameters: ClusterParameters, start_unix_seconds: u64, random_seed: u64) -> Self {
        let absence_timeout = Duration::from_secs(72 * 3600);
        Self {
            parameters,
            absence_timeout,
            start_unix_seconds,
            former_neighbor_ids: Vec::new(),
            random_seed,
            policy: Policy::default(),
        }
    }

    /// Returns whether `peer` can store a whole chunk.
    pub(crate) fn has_space_for_chunk(&self, peer: &PeerInfo) -> bool {
        let chunk_bytes = self.parameters.chunk_size.bytes();
        let free_bytes = peer.capacity_bytes.saturating_sub(peer.used_bytes);
        PeerClass::from(peer) < PeerClass::Full && free_bytes >= chunk_bytes + MAX_TRAILER_BYTES
    }
}

/// The default rules and their alternatives, which `journal/replica-policies.md` compares.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Policy {
    /// The best-ranked peers pull below 3 copies, and witnesses authorize a drop above 6.
    #[default]
    PullBelowThree,
    /// The same, but repair starts below 4 copies. It gains availability when peers leave silently
    /// and at random, and is off because it multiplies the repair traffic. Use it where an
    /// unreadable file costs more than that traffic.
    PullBelowFour,
    /// Every member that sees a shortage pulls, and every holder that sees a surplus deletes. It
    /// gains nothing and loses data. Use it only in simulations, as the baseline.
    #[cfg(feature = "naive-policy")]
    Naive,
}

impl Policy {
    /// Returns the copy count below which a segment that is not filling is repaired.
    pub(crate) fn get_repair_threshold(self, target_copies: u8) -> u8 {
        match self {
            Self::PullBelowFour => target_copies.min(MIN_COPIES + 1),
            Self::PullBelowThree => MIN_COPIES,
            #[cfg(feature = "naive-policy")]
            Self::Naive => MIN_COPIES,
        }
    }
}
