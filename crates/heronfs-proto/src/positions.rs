//! The positions of a peer on the ring.

use serde::{Deserialize, Serialize};

use crate::{Contact, PeerId, RingKey};

/// No peer has more positions, whatever its capacity and its certificate.
pub const MAX_POSITION_COUNT: u8 = 64;

/// The positions of one peer: its ID, and further points that follow from the ID and an index.
///
/// A peer cannot choose them, and whoever knows its ID and their number knows them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RingPositions {
    peer_id: PeerId,
    extra_count: u8,
}

impl RingPositions {
    /// Returns the position at `peer_id` and `extra_count` others, up to [`MAX_POSITION_COUNT`].
    pub fn new(peer_id: PeerId, extra_count: u8) -> Self {
        Self { peer_id, extra_count: extra_count.min(MAX_POSITION_COUNT - 1) }
    }

    /// Returns the peer's ID.
    pub fn peer_id(self) -> PeerId {
        self.peer_id
    }

    /// Returns the number of positions beyond the first.
    pub fn extra_count(self) -> u8 {
        self.extra_count
    }

    /// Returns the number of positions.
    pub fn count(self) -> usize {
        usize::from(self.extra_count) + 1
    }

    /// Returns the positions in the order of their indexes, with the 128 bits of an ID. The first
    /// is the ID, and the upper 64 bits of each are its key.
    pub fn list_points(self) -> impl Iterator<Item = u128> + Clone {
        let id = self.peer_id.0;
        let extra_points = (1..=u64::from(self.extra_count)).map(move |index| {
            let key = mix_hash(mix_hash((id >> 64) as u64 ^ mix_hash(index)) ^ id as u64);
            u128::from(key) << 64 | u128::from(id as u64)
        });
        std::iter::once(id).chain(extra_points)
    }

    /// Returns the keys of [`Self::list_points`].
    pub fn list_keys(self) -> impl Iterator<Item = RingKey> + Clone {
        self.list_points().map(|point| PeerId(point).ring_key())
    }

    /// Returns the position that is nearest to `key`.
    pub fn find_nearest(self, key: RingKey) -> RingKey {
        let nearest = self.list_keys().min_by_key(|&position| key.distance_to(position));
        nearest.expect("a peer has at least one position")
    }

    /// Returns the distance from `key` to the nearest position.
    pub fn measure_distance(self, key: RingKey) -> u64 {
        key.distance_to(self.find_nearest(key))
    }
}

/// A peer to route through.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RingContact {
    /// The peer and its address.
    pub contact: Contact,
    /// The number of its positions beyond the first.
    pub extra_position_count: u8,
}

impl RingContact {
    /// Returns the peer's positions.
    pub fn get_positions(self) -> RingPositions {
        RingPositions::new(self.contact.peer_id, self.extra_position_count)
    }
}

/// The peers in a message that have several positions, each with the number beyond the first, by ID.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtraPositions(Vec<(PeerId, u8)>);

impl ExtraPositions {
    /// Returns `contact` with its number of positions.
    pub fn describe_contact(&self, contact: Contact) -> RingContact {
        RingContact {
            contact,
            extra_position_count: self.get_positions(contact.peer_id).extra_count,
        }
    }

    /// Returns the positions of `peer_id`, which has one unless it is listed.
    pub fn get_positions(&self, peer_id: PeerId) -> RingPositions {
        let index = self.0.binary_search_by_key(&peer_id, |entry| entry.0);
        RingPositions::new(peer_id, index.map_or(0, |index| self.0[index].1))
    }

    /// Adds the peers of `other` that are not listed yet.
    pub fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
        self.0.sort_by_key(|(peer_id, _)| *peer_id);
        self.0.dedup_by_key(|(peer_id, _)| *peer_id);
    }
}

impl FromIterator<RingContact> for ExtraPositions {
    fn from_iter<I: IntoIterator<Item = RingContact>>(contacts: I) -> Self {
        let entries = contacts.into_iter().map(|it| (it.contact.peer_id, it.extra_position_count));
        let mut positions = Self::default();
        positions.merge(Self(entries.filter(|(_, count)| *count > 0).collect()));
        positions
    }
}

/// The finalizer of SplitMix64. It determines the positions and the rank, so it never changes.
pub fn mix_hash(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Incarnation;
    use crate::control::PeerMessage;
    use crate::enrollment::MachineTerms;
    use crate::ring::{PeerInfo, RingBody, RingMessage};

    #[test]
    fn neighbors_refuse_more_positions_than_the_certificate_permits() {
        let is_permitted = |extra_position_count| {
            let contact = Contact { peer_id: PeerId(1), address: ([127, 0, 0, 1], 1).into() };
            let defaults = PeerInfo::new(contact, Incarnation(0));
            let sender = PeerInfo { storage_only: true, extra_position_count, ..defaults }.into();
            let terms = MachineTerms { max_ring_positions: 5, ..MachineTerms::default() };
            PeerMessage::Ring(RingMessage { sender, body: RingBody::Probe }).is_permitted_by(&terms)
        };
        assert_eq!([0, 4, 5, u8::MAX].map(is_permitted), [true, true, false, false]);
    }

    #[test]
    fn positions_are_fixed_by_the_id_and_limited_in_number() {
        let peer_id = PeerId(0x0123_4567_89ab_cdef_0011_2233_4455_6677);
        let list_keys = |count| Vec::from_iter(RingPositions::new(peer_id, count).list_keys());
        assert_eq!(list_keys(0), [peer_id.ring_key()]);
        assert_eq!(list_keys(2)[1..], [13283562312867701552, 5049911198534017552].map(RingKey));
        assert_eq!(list_keys(u8::MAX)[..3], list_keys(2));
        assert_eq!(list_keys(u8::MAX).len(), usize::from(MAX_POSITION_COUNT));
    }
}
