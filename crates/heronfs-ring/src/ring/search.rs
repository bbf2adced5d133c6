//! Finds near neighbors and long links.
//!
//! A search keeps no state: each reply names the key, and the searcher forwards the request to a
//! peer that is nearer to it than the responder. A lost search is repeated by the next exchange.

use heronfs_proto::ring::RingBody;
use heronfs_proto::{BootTime, Contact, PeerId, RingKey};
use rand::seq::IndexedRandom;

use super::Ring;
use crate::{MAX_NEIGHBOR_COUNT, NEAR_NEIGHBORS_PER_SIDE};

/// The contacts on each side of the key in a reply to a peer that is still routing.
const ROUTING_CONTACTS_PER_SIDE: usize = 1;

impl Ring {
    fn get_local_key(&self) -> RingKey {
        self.view.local().peer_id().ring_key()
    }

    /// Searches for the local position from a seed. That joins the seed's ring, or merges with it.
    pub(super) fn search_through_seeds(&mut self, now: BootTime) {
        for seed in self.discovery.take_due_seeds(now, &self.view, &mut self.random) {
            self.send(seed, RingBody::FindPeers { key: self.get_local_key() });
        }
    }

    /// Asks the adjacent peers and a random neighbor for the peers around the local position, and
    /// searches for the missing long links.
    pub(super) fn exchange_neighbor_lists(&mut self) {
        let adjacent_ids = self.view.get_adjacent_ids();
        let (mut contacts, others): (Vec<_>, Vec<_>) =
            self.view.list_contacts().partition(|contact| adjacent_ids.contains(&contact.peer_id));
        contacts.extend(others.choose(&mut self.random));
        for contact in contacts {
            self.send(contact, RingBody::FindPeers { key: self.get_local_key() });
        }
        let Some((first_key, last_key)) = self.view.get_near_range() else { return };
        self.long_links.update_targets(first_key, last_key);
        if self.discovery.is_view_quiet() {
            for key in self.long_links.list_vacant_targets().collect::<Vec<_>>() {
                if let Some(contact) = self.view.find_nearest(key) {
                    self.send(contact, RingBody::FindPeers { key });
                }
            }
        }
    }

    /// Asks a neighbor on the side of `removed_id`, which knows the next peer on that side.
    pub(super) fn search_for_replacement(&mut self, removed_id: PeerId) {
        if let Some(contact) = self.view.find_nearest(removed_id.ring_key()) {
            self.send(contact, RingBody::FindPeers { key: self.get_local_key() });
        }
    }

    pub(super) fn answer_search(&mut self, requester: Contact, key: RingKey) {
        let is_neighbor_list =
            key == requester.peer_id.ring_key() && self.view.is_in_near_range(requester.peer_id);
        let select = |contacts: &mut dyn Iterator<Item = Contact>, count_per_side| {
            let is_listed = |id| id != requester.peer_id && !self.view.is_suspected(id);
            let contacts = contacts.filter(|contact| is_listed(contact.peer_id));
            select_around(key, contacts.collect(), count_per_side)
        };
        // A failed long link is detected late, so near neighbors are listed even if links are nearer.
        let mut contacts = select(
            &mut self.view.list_neighbors().map(|peer| peer.contact),
            if is_neighbor_list { NEAR_NEIGHBORS_PER_SIDE } else { ROUTING_CONTACTS_PER_SIDE },
        );
        let mut long_links = self.view.list_long_links().iter().copied();
        contacts.extend(select(&mut long_links, ROUTING_CONTACTS_PER_SIDE));
        self.send(requester, RingBody::Peers { key, contacts });
    }

    pub(super) fn continue_search(
        &mut self,
        now: BootTime,
        responder_id: PeerId,
        key: RingKey,
        mut contacts: Vec<Contact>,
    ) {
        let (local_id, local_key) = (self.view.local().peer_id(), self.get_local_key());
        contacts.truncate(MAX_NEIGHBOR_COUNT);
        contacts.retain(|contact| contact.peer_id != local_id);
        let get_distance = |peer_id: PeerId| key.distance_to(peer_id.ring_key());
        let next_hop = (contacts.iter().copied())
            .min_by_key(|contact| get_distance(contact.peer_id))
            .filter(|contact| get_distance(contact.peer_id) < get_distance(responder_id));
        if next_hop.is_none() {
            self.long_links.finish_search(key, responder_id);
        }
        // A near neighbor's list arrives with the exchanges.
        let is_unfinished = |contact: &Contact| match key == local_key {
            true => self.view.get_peer(contact.peer_id).is_none(),
            false => self.long_links.list_vacant_targets().any(|target| target == key),
        };
        let next_hop = next_hop.filter(is_unfinished);
        if let Some(contact) = next_hop {
            self.send(contact, RingBody::FindPeers { key });
        }
        if key == local_key {
            self.probe_candidates(now, contacts, next_hop);
        }
    }

    /// Probes those of `contacts`, and of the long links, that would be near neighbors.
    fn probe_candidates(
        &mut self,
        now: BootTime,
        mut contacts: Vec<Contact>,
        next_hop: Option<Contact>,
    ) {
        let is_candidate = |contact: &Contact| {
            self.view.is_in_near_range(contact.peer_id)
                && self.view.get_peer(contact.peer_id).is_none()
        };
        contacts.extend(self.view.list_long_links());
        contacts.retain(is_candidate);
        if contacts.is_empty() {
            return;
        }
        contacts.extend(self.view.list_neighbors().map(|peer| peer.contact));
        for contact in select_around(self.get_local_key(), contacts, NEAR_NEIGHBORS_PER_SIDE) {
            let is_new = self.view.get_peer(contact.peer_id).is_none() && Some(contact) != next_hop;
            if is_new && self.discovery.admit_candidate(now, contact) {
                self.send(contact, RingBody::Probe);
            }
        }
    }
}

/// Returns the `count_per_side` distinct contacts nearest to `key` on each side.
fn select_around(key: RingKey, mut contacts: Vec<Contact>, count_per_side: usize) -> Vec<Contact> {
    contacts.sort_unstable_by_key(|contact| key.clockwise_distance_to(contact.peer_id.ring_key()));
    contacts.dedup();
    if contacts.len() > 2 * count_per_side {
        contacts.drain(count_per_side..contacts.len() - count_per_side);
    }
    contacts
}
