//! Finds near neighbors and long links.
//!
//! A search keeps no state: each reply names the key, and the searcher forwards the request to a
//! peer that is nearer to it than the responder. A lost search is repeated by the next exchange.

use heronfs_proto::ring::{PeerInfo, RingBody};
use heronfs_proto::{BootTime, Contact, RingContact, RingKey, RingPositions};
use rand::seq::IndexedRandom;

use super::Ring;
use crate::NEAR_NEIGHBORS_PER_SIDE;

/// The contacts on each side of the key in a reply to a peer that is still routing.
const ROUTING_CONTACTS_PER_SIDE: usize = 1;

impl Ring {
    /// Searches for the first local position from a seed. That joins the seed's ring, or merges with
    /// it. The exchanges then find the other positions.
    pub(super) fn search_through_seeds(&mut self, now: BootTime) {
        let key = self.view.local().peer_id().ring_key();
        for seed in self.discovery.take_due_seeds(now, &self.view, &mut self.random) {
            self.send(seed, RingBody::FindPeers { key });
        }
    }

    /// Asks the adjacent peers and a random neighbor for the peers around one local position. For the
    /// first one, it also searches for the missing long links.
    pub(super) fn exchange_neighbor_lists(&mut self, window_index: usize) {
        let window = self.view.list_windows()[window_index];
        let (mut contacts, others): (Vec<_>, Vec<_>) =
            (self.view.list_window_contacts(window_index))
                .into_iter()
                .partition(|contact| window.adjacent_ids.contains(&contact.peer_id));
        contacts.extend(others.choose(&mut self.random));
        for contact in contacts {
            self.send(contact, RingBody::FindPeers { key: window.get_key() });
        }
        let Some((first_key, last_key)) = window.get_range().filter(|_| window_index == 0) else {
            return;
        };
        self.long_links.update_targets(first_key, last_key);
        if self.discovery.is_view_quiet() {
            for key in self.long_links.list_vacant_targets().collect::<Vec<_>>() {
                if let Some(contact) = self.view.find_nearest(key) {
                    self.send(contact, RingBody::FindPeers { key });
                }
            }
        }
    }

    /// In each window, asks a neighbor on the side of `removed`, which knows the next peer on that side.
    pub(super) fn search_for_replacement(
        &mut self,
        removed: RingPositions,
        window_indexes: &[usize],
    ) {
        for &index in window_indexes {
            let key = self.view.list_windows()[index].get_key();
            if let Some(contact) = self.view.find_nearest(removed.find_nearest(key)) {
                self.send(contact, RingBody::FindPeers { key });
            }
        }
    }

    pub(super) fn answer_search(&mut self, requester: &PeerInfo, key: RingKey) {
        let requester_id = requester.peer_id();
        let points = requester.get_positions().list_points();
        let is_neighbor_list = points.filter(|&point| (point >> 64) as u64 == key.0).any(|point| {
            self.view.list_windows().iter().any(|window| window.contains_point(point))
        });
        let count_per_side =
            if is_neighbor_list { NEAR_NEIGHBORS_PER_SIDE } else { ROUTING_CONTACTS_PER_SIDE };
        // A failed long link is detected late, so near neighbors are listed even if links are nearer.
        let mut peers = self.view.list_around(key, count_per_side, requester_id);
        let mut long_links = self.view.list_long_links().to_vec();
        long_links.retain(|link| {
            link.contact.peer_id != requester_id && !self.view.is_suspected(link.contact.peer_id)
        });
        peers.extend(select_around(key, long_links, ROUTING_CONTACTS_PER_SIDE));
        let contacts = peers.iter().map(|peer| peer.contact).collect();
        let extra_positions = peers.into_iter().collect();
        self.send(requester.contact, RingBody::Peers { key, contacts, extra_positions });
    }

    pub(super) fn continue_search(
        &mut self,
        now: BootTime,
        responder: &PeerInfo,
        key: RingKey,
        mut peers: Vec<RingContact>,
    ) {
        peers.retain(|peer| peer.contact.peer_id != self.view.local().peer_id());
        let get_distance = |peer: &RingContact| peer.get_positions().measure_distance(key);
        let next_hop = (peers.iter().copied().min_by_key(get_distance))
            .filter(|peer| get_distance(peer) < responder.get_positions().measure_distance(key))
            .map(|peer| peer.contact);
        if next_hop.is_none() {
            self.long_links.finish_search(key, responder.peer_id());
        }
        let window_index = self.view.list_windows().iter().position(|it| it.get_key() == key);
        // A near neighbor's list arrives with the exchanges.
        let is_unfinished = |contact: &Contact| match window_index {
            Some(_) => self.view.get_peer(contact.peer_id).is_none(),
            None => self.long_links.list_vacant_targets().any(|target| target == key),
        };
        let next_hop = next_hop.filter(is_unfinished);
        if let Some(contact) = next_hop {
            self.send(contact, RingBody::FindPeers { key });
        }
        if let Some(window_index) = window_index {
            self.probe_candidates(now, window_index, peers, next_hop);
        }
    }

    /// Probes those of `peers`, and of the long links, that would be in the window.
    fn probe_candidates(
        &mut self,
        now: BootTime,
        window_index: usize,
        mut peers: Vec<RingContact>,
        next_hop: Option<Contact>,
    ) {
        let window = self.view.list_windows()[window_index];
        peers.extend(self.view.list_long_links());
        peers.retain(|peer| {
            window.contains(peer.get_positions())
                && self.view.get_peer(peer.contact.peer_id).is_none()
        });
        if peers.is_empty() {
            return;
        }
        let neighbors = self.view.list_window_peers(window_index).into_iter();
        peers.extend(neighbors.map(|peer| peer.get_ring_contact()));
        for RingContact { contact, .. } in
            select_around(window.get_key(), peers, NEAR_NEIGHBORS_PER_SIDE)
        {
            let is_new = self.view.get_peer(contact.peer_id).is_none() && Some(contact) != next_hop;
            if is_new && self.discovery.admit_candidate(now, contact) {
                self.send(contact, RingBody::Probe);
            }
        }
    }
}

/// Returns the `count_per_side` distinct peers nearest to `key` on each side, in clockwise order.
fn select_around(key: RingKey, peers: Vec<RingContact>, count_per_side: usize) -> Vec<RingContact> {
    let list_points = |peer: RingContact| {
        peer.get_positions().list_keys().map(move |it| (key.clockwise_distance_to(it), peer))
    };
    let mut points = Vec::from_iter(peers.into_iter().flat_map(list_points));
    points.sort_unstable_by_key(|(distance, _)| *distance);
    let select_first = |points: &mut dyn Iterator<Item = &(u64, RingContact)>| {
        let mut selected = Vec::new();
        for (_, peer) in points {
            if selected.len() < count_per_side && !selected.contains(peer) {
                selected.push(*peer);
            }
        }
        selected
    };
    let mut selected = select_first(&mut points.iter());
    let mut before = select_first(&mut points.iter().rev());
    before.retain(|peer| !selected.contains(peer));
    selected.extend(before.into_iter().rev());
    selected
}
