//! A set of peers, and all their positions in ring order.

use std::sync::Arc;

use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{PeerId, RingKey};

/// The index of a peer in [`Points::list_peers`].
pub(crate) type PeerIndex = u32;

/// One position of a peer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Point {
    /// A value of [`heronfs_proto::RingPositions::list_points`].
    pub value: u128,
    pub owner: PeerIndex,
    /// The owner has other positions too.
    pub has_siblings: bool,
}

impl Point {
    pub fn get_key(self) -> RingKey {
        PeerId(self.value).ring_key()
    }
}

/// A direction from the gap before a point.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Side {
    Counterclockwise,
    Clockwise,
}

pub(crate) const SIDES: [Side; 2] = [Side::Counterclockwise, Side::Clockwise];

#[derive(Clone, Debug, Default)]
pub(crate) struct Points {
    /// Sorted by ID.
    peers: Vec<Arc<PeerInfo>>,
    /// The IDs of `peers`, so that a search reads contiguous memory.
    peer_ids: Vec<PeerId>,
    /// Sorted by value.
    points: Vec<Point>,
}

impl Points {
    /// Indexes `peers`. Of several with one ID, one is kept.
    pub fn from_peers(mut peers: Vec<Arc<PeerInfo>>) -> Self {
        peers.sort_by_key(|peer| peer.peer_id());
        peers.dedup_by_key(|peer| peer.peer_id());
        let mut points = Vec::from_iter(peers.iter().zip(0..).flat_map(build_points));
        points.sort_unstable_by_key(|point| point.value);
        Self { peer_ids: peers.iter().map(|peer| peer.peer_id()).collect(), peers, points }
    }

    /// Returns the peers in ID order.
    pub fn list_peers(&self) -> &[Arc<PeerInfo>] {
        &self.peers
    }

    pub fn count_points(&self) -> usize {
        self.points.len()
    }

    pub fn find_owner(&self, peer_id: PeerId) -> Option<PeerIndex> {
        self.peer_ids.binary_search(&peer_id).ok().map(|index| index as PeerIndex)
    }

    pub fn get_owner(&self, owner: PeerIndex) -> &Arc<PeerInfo> {
        &self.peers[owner as usize]
    }

    /// Returns the number of points below `value`: the index of the first at or after it.
    pub fn find_successor(&self, value: u128) -> usize {
        self.points.partition_point(|point| point.value < value)
    }

    /// Returns the index of the first point at or after `key`.
    pub fn find_key_successor(&self, key: RingKey) -> usize {
        self.find_successor(u128::from(key.0) << 64)
    }

    /// Returns every point once, from the gap before `index` outward. `index` may be any value.
    pub fn list_points(&self, index: usize, side: Side) -> impl Iterator<Item = Point> + Clone {
        let (before, after) = self.points.split_at(index % self.points.len().max(1));
        let mut points = after.iter().chain(before).copied();
        std::iter::from_fn(move || match side {
            Side::Clockwise => points.next(),
            Side::Counterclockwise => points.next_back(),
        })
    }

    /// Returns the first point of each peer in [`Self::list_points`], after the number of points
    /// before it.
    pub fn list_distinct(&self, index: usize, side: Side) -> impl Iterator<Item = (usize, Point)> {
        let mut seen_owners = Vec::new();
        self.list_points(index, side).enumerate().filter(move |(_, point)| {
            let is_new = !point.has_siblings || !seen_owners.contains(&point.owner);
            seen_owners.extend((is_new && point.has_siblings).then_some(point.owner));
            is_new
        })
    }

    /// Adds or replaces a peer. Returns whether the points have changed.
    pub fn insert_peer(&mut self, peer: Arc<PeerInfo>) -> bool {
        let owner = match self.peer_ids.binary_search(&peer.peer_id()) {
            Ok(index) => {
                let previous = std::mem::replace(&mut self.peers[index], peer.clone());
                if previous.get_positions() == peer.get_positions() {
                    return false;
                }
                self.points.retain(|point| point.owner as usize != index);
                index as PeerIndex
            }
            Err(index) => {
                self.peer_ids.insert(index, peer.peer_id());
                self.peers.insert(index, peer.clone());
                let owner = index as PeerIndex;
                self.points
                    .iter_mut()
                    .for_each(|it| it.owner += PeerIndex::from(it.owner >= owner));
                owner
            }
        };
        // The stable sort merges the new points into the sorted ones.
        self.points.extend(build_points((&peer, owner)));
        self.points.sort_by_key(|point| point.value);
        true
    }

    /// Removes the peers for which `is_kept` is false, and returns them.
    pub fn retain_peers(&mut self, is_kept: impl Fn(PeerIndex) -> bool) -> Vec<Arc<PeerInfo>> {
        let removed = Vec::from_iter((0..self.peers.len() as PeerIndex).filter(|&it| !is_kept(it)));
        if !removed.is_empty() {
            self.points.retain_mut(|point| match removed.binary_search(&point.owner) {
                Ok(_) => false,
                Err(lower_count) => {
                    point.owner -= lower_count as PeerIndex;
                    true
                }
            });
        }
        let remove_peer = |&owner: &PeerIndex| {
            self.peer_ids.remove(owner as usize);
            self.peers.remove(owner as usize)
        };
        removed.iter().rev().map(remove_peer).collect()
    }
}

fn build_points((peer, owner): (&Arc<PeerInfo>, PeerIndex)) -> impl Iterator<Item = Point> + use<> {
    let positions = peer.get_positions();
    let has_siblings = positions.extra_count() > 0;
    positions.list_points().map(move |value| Point { value, owner, has_siblings })
}
