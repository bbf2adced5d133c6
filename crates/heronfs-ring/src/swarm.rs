//! The peers that store a key.

use std::sync::Arc;

use heronfs_proto::PeerId;
use heronfs_proto::replica::KeyRange;
use heronfs_proto::ring::PeerInfo;

use crate::points::{PeerIndex, Points, Side};
use crate::{PLACEMENT_PEERS_PER_SIDE, SWARM_PEERS_PER_SIDE};

/// The swarm of one key, as a member sees it. Peers that are leaving or suspected are members.
///
/// It has the 10 nearest peers clockwise of the key, and the 10 nearest others counterclockwise. A
/// peer with several positions is a member once, so the members are distinct and their positions
/// cover an arc without a gap.
#[derive(Clone, Copy, Debug)]
pub struct Swarm<'a> {
    points: &'a Points,
    /// The first `member_count` are the members, in the order of [`Self::list_members`].
    members: [PeerIndex; 2 * SWARM_PEERS_PER_SIDE],
    member_count: usize,
}

/// Returns each range between two adjacent positions of the whole ring `peers`, with its members.
pub fn list_swarms(peers: impl IntoIterator<Item = PeerInfo>) -> Vec<(KeyRange, Vec<PeerId>)> {
    let points = Points::from_peers(peers.into_iter().map(Arc::new).collect());
    let keys = Vec::from_iter(points.list_points(0, Side::Clockwise).map(|point| point.get_key()));
    let describe_swarm = |index| {
        let after = keys[(index + keys.len() - 1) % keys.len()];
        let member_ids = Swarm::new(&points, index).list_members().map(|peer| peer.peer_id());
        (KeyRange { after, last: keys[index] }, member_ids.collect())
    };
    (0..keys.len()).map(describe_swarm).collect()
}

impl<'a> Swarm<'a> {
    /// Returns the swarm of the keys just before `points[successor_index]`.
    pub(crate) fn new(points: &'a Points, successor_index: usize) -> Self {
        let member_count = points.list_peers().len().min(2 * SWARM_PEERS_PER_SIDE);
        let mut members = [PeerIndex::MAX; 2 * SWARM_PEERS_PER_SIDE];
        for (first_slot, side) in [Side::Clockwise, Side::Counterclockwise].into_iter().enumerate()
        {
            let mut side_points = points.list_points(successor_index, side);
            for slot in (first_slot..member_count).step_by(2) {
                let point = side_points.find(|it| !it.has_siblings || !members.contains(&it.owner));
                members[slot] = point.expect("the ring has member_count peers").owner;
            }
        }
        Self { points, members, member_count }
    }

    /// Returns the members, the local peer included, alternating between the two sides of the key
    /// from the nearest outward.
    pub fn list_members(self) -> impl Iterator<Item = &'a Arc<PeerInfo>> + Clone {
        let members = self.members.into_iter().take(self.member_count);
        members.map(move |owner| self.points.get_owner(owner))
    }

    /// Returns the members that pull copies first, in the order of [`Self::list_members`].
    pub fn list_placement_members(self) -> impl Iterator<Item = &'a Arc<PeerInfo>> + Clone {
        self.list_members().take(2 * PLACEMENT_PEERS_PER_SIDE)
    }

    /// Returns whether `peer_id` is a member.
    pub fn contains(self, peer_id: PeerId) -> bool {
        self.is_within(peer_id, SWARM_PEERS_PER_SIDE)
    }

    /// Returns whether `peer_id` is one of [`Self::list_placement_members`].
    pub fn is_placement_member(self, peer_id: PeerId) -> bool {
        self.is_within(peer_id, PLACEMENT_PEERS_PER_SIDE)
    }

    fn is_within(self, peer_id: PeerId, peers_per_side: usize) -> bool {
        let members = &self.members[..2 * peers_per_side];
        self.points.find_owner(peer_id).is_some_and(|owner| members.contains(&owner))
    }
}
