//! One peer's read-only view of the ring.

use std::sync::Arc;

use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{Contact, PeerId, RingKey};

use crate::{
    NEAR_NEIGHBORS_PER_SIDE, NEAREST_CONTACT_COUNT, PLACEMENT_PEERS_PER_SIDE, SWARM_PEERS_PER_SIDE,
};

/// The local peer, its near neighbors and its long links.
#[derive(Clone, Debug)]
pub struct View {
    local: Arc<PeerInfo>,
    /// The local peer and its near neighbors, sorted by ID.
    near: Vec<Arc<PeerInfo>>,
    /// The IDs of `near`, so that a search reads contiguous memory.
    near_ids: Vec<PeerId>,
    pub(crate) long_links: Vec<Contact>,
    /// The neighbors that have missed a probe.
    pub(crate) suspect_ids: Vec<PeerId>,
    pub(crate) is_stable: bool,
    pub(crate) is_address_confirmed: bool,
}

impl View {
    /// Returns the stable view that `local` converges to if exactly `peers` are live, without long
    /// links. `peers` may include `local`. Tests of other components use it instead of a ring.
    pub fn from_peers(local: PeerInfo, peers: impl IntoIterator<Item = PeerInfo>) -> Self {
        let local = Arc::new(local);
        let mut view = Self {
            near: vec![local.clone()],
            near_ids: vec![local.peer_id()],
            local,
            long_links: Vec::new(),
            suspect_ids: Vec::new(),
            is_stable: true,
            is_address_confirmed: true,
        };
        for peer in peers {
            if peer.peer_id() != view.local.peer_id() && !peer.detached {
                view.insert_near(Arc::new(peer));
            }
        }
        view
    }

    /// Returns the local peer.
    pub fn local(&self) -> &Arc<PeerInfo> {
        &self.local
    }

    /// Returns `false` while repair should wait: after a start, and after the loss of most
    /// neighbors at once. That lasts at most 2 minutes.
    pub fn is_view_stable(&self) -> bool {
        self.is_stable
    }

    /// Returns whether a neighbor has connected to the advertised address within the last minute,
    /// and none has failed to since.
    pub fn is_address_confirmed(&self) -> bool {
        self.is_address_confirmed
    }

    /// Returns the near neighbors in ID order, those that are leaving included.
    pub fn list_neighbors(&self) -> impl Iterator<Item = &Arc<PeerInfo>> + Clone {
        self.near.iter().filter(|peer| !Arc::ptr_eq(peer, &self.local))
    }

    /// Returns the long links.
    pub fn list_long_links(&self) -> &[Contact] {
        &self.long_links
    }

    /// Returns the number of near neighbors and long links.
    pub fn count_neighbors(&self) -> usize {
        self.near.len() - 1 + self.long_links.len()
    }

    /// Returns the near neighbor or the local peer that has `peer_id`.
    pub fn get_peer(&self, peer_id: PeerId) -> Option<&Arc<PeerInfo>> {
        self.near_ids.binary_search(&peer_id).ok().map(|index| &self.near[index])
    }

    /// Returns whether the neighbor has missed a probe. It is still a member of its swarms, but
    /// is a poor choice as a source or a target.
    pub fn is_suspected(&self, peer_id: PeerId) -> bool {
        self.suspect_ids.contains(&peer_id)
    }

    /// Returns the swarm of `key` if the local peer is a member. Only a member knows all members.
    pub fn get_swarm(&self, key: RingKey) -> Option<Swarm<'_>> {
        let successor_index = self.near_ids.partition_point(|peer_id| peer_id.ring_key() < key);
        let swarm = Swarm { view: self, successor_index };
        (!self.local.detached && swarm.contains(self.local.peer_id())).then_some(swarm)
    }

    /// Returns the answer to one step of a lookup: the [`NEAREST_CONTACT_COUNT`] unsuspected
    /// neighbors nearest to `key`, nearest first, without the local peer.
    pub fn list_nearest(&self, key: RingKey) -> Vec<Contact> {
        let mut contacts: Vec<_> = self.list_responsive_contacts().collect();
        contacts.sort_unstable_by_key(|contact| key.distance_to(contact.peer_id.ring_key()));
        contacts.truncate(NEAREST_CONTACT_COUNT);
        contacts
    }

    /// Estimates the number of live peers from the density of the near neighbors. It is exact
    /// below 41 peers, and has a standard deviation of about 16% above.
    pub fn estimate_peer_count(&self) -> usize {
        match self.get_near_range() {
            None => self.near.len(),
            Some((first_key, last_key)) => {
                let span = first_key.clockwise_distance_to(last_key).max(1);
                let gap_count = (self.near.len() - 1) as u128;
                usize::try_from((gap_count << 64) / u128::from(span)).unwrap_or(usize::MAX)
            }
        }
    }

    /// Returns the local peer and its near neighbors, in ID order.
    pub fn list_peers(&self) -> impl Iterator<Item = &Arc<PeerInfo>> + Clone {
        self.near.iter()
    }

    /// Returns the near neighbors, then the long links.
    pub fn list_contacts(&self) -> impl Iterator<Item = Contact> {
        self.list_neighbors().map(|peer| peer.contact).chain(self.long_links.iter().copied())
    }

    pub(crate) fn list_responsive_contacts(&self) -> impl Iterator<Item = Contact> {
        self.list_contacts().filter(|contact| !self.is_suspected(contact.peer_id))
    }

    /// Returns the unsuspected neighbor nearest to `key`.
    pub(crate) fn find_nearest(&self, key: RingKey) -> Option<Contact> {
        let contacts = self.list_responsive_contacts();
        contacts.min_by_key(|contact| key.distance_to(contact.peer_id.ring_key()))
    }

    /// Returns the nearest peer counterclockwise, or the local peer if it has no neighbor.
    pub fn get_predecessor_id(&self) -> PeerId {
        self.get_adjacent_ids()[0]
    }

    /// Returns the predecessor and the successor. Both are the local peer if it has no neighbor.
    pub(crate) fn get_adjacent_ids(&self) -> [PeerId; 2] {
        [-1, 1].map(|offset| self.near_ids[self.get_index_at_offset(offset)])
    }

    /// Returns whether `peer_id` is, or would become, a near neighbor.
    pub(crate) fn is_in_near_range(&self, peer_id: PeerId) -> bool {
        self.get_farthest_ids().is_none_or(|[first_id, last_id]| {
            peer_id.0.wrapping_sub(first_id.0) <= last_id.0.wrapping_sub(first_id.0)
        })
    }

    pub(crate) fn set_local(&mut self, local: Arc<PeerInfo>) {
        self.local = local.clone();
        self.insert_near(local);
    }

    pub(crate) fn remove_near(&mut self, peer_id: PeerId) -> Option<Arc<PeerInfo>> {
        let index = self.near_ids.binary_search(&peer_id).ok()?;
        self.near_ids.remove(index);
        Some(self.near.remove(index))
    }

    /// Returns the keys of the farthest near neighbors, counterclockwise and clockwise, or `None`
    /// if there is room for more.
    pub(crate) fn get_near_range(&self) -> Option<(RingKey, RingKey)> {
        self.get_farthest_ids().map(|[first_id, last_id]| (first_id.ring_key(), last_id.ring_key()))
    }

    fn get_farthest_ids(&self) -> Option<[PeerId; 2]> {
        let side = NEAR_NEIGHBORS_PER_SIDE as isize;
        (self.near.len() > 2 * NEAR_NEIGHBORS_PER_SIDE)
            .then(|| [-side, side].map(|offset| self.near_ids[self.get_index_at_offset(offset)]))
    }

    /// Returns the index in `near` of the peer `offset` positions clockwise of the local peer.
    fn get_index_at_offset(&self, offset: isize) -> usize {
        let local_index = self.near_ids.partition_point(|&id| id < self.local.peer_id());
        (local_index as isize + offset).rem_euclid(self.near.len() as isize) as usize
    }

    /// Adds or replaces a near neighbor. Returns the peer that no longer fits, which may be `peer`.
    pub(crate) fn insert_near(&mut self, peer: Arc<PeerInfo>) -> Option<Arc<PeerInfo>> {
        match self.near_ids.binary_search(&peer.peer_id()) {
            Ok(index) => self.near[index] = peer,
            Err(index) => {
                self.near_ids.insert(index, peer.peer_id());
                self.near.insert(index, peer);
            }
        }
        (self.near.len() > 2 * NEAR_NEIGHBORS_PER_SIDE + 1).then(|| {
            let index = self.get_index_at_offset(NEAR_NEIGHBORS_PER_SIDE as isize + 1);
            self.near_ids.remove(index);
            self.near.remove(index)
        })
    }
}

/// The swarm of one key, as a member sees it. Peers that are leaving or suspected are members.
#[derive(Clone, Copy, Debug)]
pub struct Swarm<'a> {
    view: &'a View,
    /// The index in `view.near` of the first peer at or after the key, modulo its length.
    successor_index: usize,
}

impl<'a> Swarm<'a> {
    /// Returns the members, the local peer included, alternating between the two sides of the key
    /// from the nearest outward.
    pub fn list_members(self) -> impl Iterator<Item = &'a Arc<PeerInfo>> + Clone {
        self.list_peers(SWARM_PEERS_PER_SIDE)
    }

    /// Returns the members that pull copies first, in the order of [`Self::list_members`].
    pub fn list_placement_members(self) -> impl Iterator<Item = &'a Arc<PeerInfo>> + Clone {
        self.list_peers(PLACEMENT_PEERS_PER_SIDE)
    }

    /// Returns whether `peer_id` is a member.
    pub fn contains(self, peer_id: PeerId) -> bool {
        self.is_within(peer_id, SWARM_PEERS_PER_SIDE)
    }

    /// Returns whether `peer_id` is one of [`Self::list_placement_members`].
    pub fn is_placement_member(self, peer_id: PeerId) -> bool {
        self.is_within(peer_id, PLACEMENT_PEERS_PER_SIDE)
    }

    fn list_peers(self, peers_per_side: usize) -> impl Iterator<Item = &'a Arc<PeerInfo>> + Clone {
        let near = &self.view.near;
        (0..near.len().min(2 * peers_per_side)).map(move |position| {
            let offset =
                if position % 2 == 0 { position / 2 } else { near.len() - 1 - position / 2 };
            &near[(self.successor_index + offset) % near.len()]
        })
    }

    fn is_within(self, peer_id: PeerId, peers_per_side: usize) -> bool {
        let peer_count = self.view.near_ids.len();
        self.view.near_ids.binary_search(&peer_id).is_ok_and(|index| {
            let offset = (index + peer_count - self.successor_index) % peer_count;
            offset < peers_per_side || peer_count - offset <= peers_per_side
        })
    }
}
