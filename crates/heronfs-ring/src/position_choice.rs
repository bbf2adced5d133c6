//! How many positions a peer takes.
//!
//! One position is in the swarms of 20/N of the keys, and the mean peer stores 6/N of the data. So a
//! position can fill about three times the mean capacity. A larger peer takes two for each multiple of
//! that mean, which at most triples the positions of the ring.

use std::time::Duration;

use heronfs_proto::MAX_POSITION_COUNT;

use crate::{PeerInfo, SWARM_PEERS_PER_SIDE, View};

/// A peer below this multiple of the mean capacity keeps one position.
const MIN_LARGE_RATIO: u64 = 3;
/// The positions for each multiple of the mean capacity. With one, some swarms have no large member
/// by chance, and are full early (`journal/ring-positions.md`).
const POSITIONS_PER_MEAN_CAPACITY: f64 = 2.0;
/// With one position for this many peers of the ring, a peer is in nearly every swarm.
const PEERS_PER_POSITION: usize = 4;
/// One step multiplies the positions by at most this. A few dozen neighbors may include no other large
/// peer, so each step first widens the sample.
const MAX_GROWTH_FACTOR: usize = 4;
/// Positions are given up only after twice as many as needed for this long, which exceeds a long
/// weekend. A surplus costs only gossip, whereas each change moves data.
pub const POSITION_SURPLUS_TIMEOUT: Duration = Duration::from_secs(4 * 24 * 3600);

/// The number of positions that a peer has chosen. It keeps this across restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PositionChoice {
    /// The number beyond the first.
    pub extra_count: u8,
    /// The Unix time in seconds since which at most half of the positions were needed.
    pub surplus_since: Option<u64>,
}

impl PositionChoice {
    /// Returns the choice with at most `max_count` positions.
    pub fn limit_to(self, max_count: u8) -> Self {
        Self { extra_count: self.extra_count.min(max_count.saturating_sub(1)), ..self }
    }

    /// Returns the choice of a peer that needs `needed_count` positions at `unix_seconds`. It changes
    /// only if that is at least 1.5 times, or at most half of, the current number.
    pub fn update(self, unix_seconds: u64, needed_count: usize, max_count: u8) -> Self {
        let count = usize::from(self.limit_to(max_count).extra_count) + 1;
        let needed_count = needed_count.min(max_count.into()).max(1);
        // A clock that was ahead must not postpone the timeout.
        let since = self.surplus_since.map_or(unix_seconds, |time| time.min(unix_seconds));
        let (count, surplus_since) = if 2 * needed_count >= 3 * count {
            (needed_count.min(MAX_GROWTH_FACTOR * count), None)
        } else if 2 * needed_count > count {
            (count, None)
        } else if unix_seconds - since < POSITION_SURPLUS_TIMEOUT.as_secs() {
            (count, Some(since))
        } else {
            (needed_count, None)
        };
        Self { extra_count: (count - 1) as u8, surplus_since }
    }
}

/// Gives each of `peers`, which are a whole ring, the positions that it converges to within
/// `max_count`. Models and tests use it instead of running the peers.
pub fn settle_positions(peers: &mut [PeerInfo], max_count: u8) {
    let min_bytes = peers.iter().map(|peer| peer.capacity_bytes).min().unwrap_or(0);
    // Without a passing of time the numbers only grow, so this ends.
    loop {
        let previous = peers.to_vec();
        for peer in peers.iter_mut().filter(|it| it.capacity_bytes / MIN_LARGE_RATIO >= min_bytes) {
            let needed_count =
                View::from_peers(peer.clone(), previous.clone()).count_needed_positions();
            let choice =
                PositionChoice { extra_count: peer.extra_position_count, surplus_since: None };
            peer.extra_position_count = choice.update(0, needed_count, max_count).extra_count;
        }
        if *peers == previous {
            return;
        }
    }
}

impl View {
    /// Returns the number of positions with which the local peer fills as fast as its neighbors.
    pub fn count_needed_positions(&self) -> usize {
        let (local, peer_count) = (self.local(), self.estimate_peer_count());
        let (mut share_sum, mut capacity_sum) = (0.0, 0.0);
        for (peer, share) in self.list_peer_shares().filter(|it| it.0.peer_id() != local.peer_id())
        {
            share_sum += share;
            // A much larger neighbor, or a false capacity, counts only as an equal.
            capacity_sum += share * peer.capacity_bytes.min(local.capacity_bytes) as f64;
        }
        let ratio = local.capacity_bytes as f64 * share_sum / capacity_sum.max(1.0);
        let count =
            ((POSITIONS_PER_MEAN_CAPACITY * ratio) as usize).min(peer_count / PEERS_PER_POSITION);
        match ratio >= MIN_LARGE_RATIO as f64 && peer_count > 2 * SWARM_PEERS_PER_SIDE {
            true => count.min(MAX_POSITION_COUNT.into()),
            false => 1,
        }
    }
}
