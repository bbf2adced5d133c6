//! Dial-back requests, and peers that run outside the ring.
//!
//! A peer that can store nothing would take a position in every swarm near it. It *detaches*: its
//! neighbors remove it from their views but still answer it, so it keeps a view of its own.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::ring::{DialOutcome, PeerInfo, RingBody};
use heronfs_proto::{BootTime, Contact, PeerId, RingKey};

use super::Ring;
use crate::{DownReason, MAX_NEIGHBOR_COUNT, RingOutput};

/// A detached peer probes its successor every second, and is forgotten after this much silence.
const DETACHED_PEER_LIFETIME: Duration = Duration::from_secs(4);

impl Ring {
    /// Returns the live detached peers whose successor is the local peer, so that each is listed
    /// by one peer of the ring.
    pub fn list_detached_peers(&self) -> impl Iterator<Item = &Arc<PeerInfo>> + Clone {
        let peers = self.detached_peers.values().map(|(peer, _)| peer);
        peers.filter(|peer| self.view.is_successor_of(peer.peer_id()))
    }

    /// Returns the live peer at `key` if it is in the view, or is detached and in the near range.
    pub fn find_peer_at(&self, key: RingKey) -> Option<Contact> {
        let detached_peers = self.detached_peers.values().map(|(peer, _)| peer);
        let mut peers = self.view.list_neighbors().chain([self.view.local()]).chain(detached_peers);
        peers.find(|peer| peer.peer_id().ring_key() == key).map(|peer| peer.contact)
    }

    /// Ends a [`RingOutput::DialBack`].
    pub fn finish_dial_back(&mut self, contact: Contact, outcome: DialOutcome) {
        if self.dialed_contacts.remove(&contact) && !self.has_exited {
            self.send(contact, RingBody::DialResult(contact.address, outcome));
        }
    }

    pub(super) fn start_dial_back(&mut self, contact: Contact) {
        if self.dialed_contacts.len() < MAX_NEIGHBOR_COUNT && self.dialed_contacts.insert(contact) {
            self.outputs.push_back(RingOutput::DialBack(contact));
        }
    }

    pub(super) fn handle_dial_result(
        &mut self,
        now: BootTime,
        sender_id: PeerId,
        address: SocketAddr,
        outcome: DialOutcome,
    ) {
        if address == self.view.local().contact.address {
            self.reachability.record_outcome(now, sender_id, outcome, &mut self.random);
            self.check_reachability(now);
        }
    }

    /// Sends the dial-back requests that are due, and publishes the current verdict.
    pub(super) fn check_reachability(&mut self, now: BootTime) {
        for contact in self.reachability.start_due_round(now, &self.view, &mut self.random) {
            self.send(contact, RingBody::DialBack);
        }
        self.view.is_address_confirmed = self.reachability.is_confirmed(now);
        let local = self.view.local();
        if (local.unreachable, local.detached) != self.get_detachment_flags(local) {
            self.update_local(now, |_| {});
        }
    }

    /// Returns `unreachable` and `detached` for `local`. A reachable peer stays in the ring unless
    /// a neighbor stays too, because some peer must answer the lookups of its chunks.
    pub(super) fn get_detachment_flags(&self, local: &PeerInfo) -> (bool, bool) {
        let is_unreachable = self.reachability.is_unreachable();
        let is_replaceable = (local.retiring || local.disk_failed)
            && self.view.list_neighbors().any(|peer| peer.has_counted_copies() && !peer.retiring);
        (is_unreachable, is_unreachable || is_replaceable)
    }

    /// Returns whether `sender` is detached, and if so removes it from the view.
    pub(super) fn record_detachment(&mut self, now: BootTime, sender: &Arc<PeerInfo>) -> bool {
        let peer_id = sender.peer_id();
        // A message from before the detachment can arrive late.
        let known = self.detached_peers.remove(&peer_id).map(|(peer, _)| peer).filter(|peer| {
            peer.incarnation == sender.incarnation && peer.revision > sender.revision
        });
        let peer = known.as_ref().or(self.get_neighbor(peer_id)).unwrap_or(sender);
        if !peer.detached {
            return false;
        }
        if self.view.is_in_near_range(peer.get_positions())
            && self.detached_peers.len() < 2 * self.view.get_neighbor_limit()
        {
            self.detached_peers.insert(peer_id, (peer.clone(), now));
        }
        if self.get_neighbor(peer_id).is_some() {
            self.remove_neighbor(now, peer_id, DownReason::Detached);
        }
        self.discovery.remove_lost_peer(peer_id);
        true
    }

    pub(super) fn expire_detached_peers(&mut self, now: BootTime) {
        self.detached_peers.retain(|_, (_, heard_at)| now - *heard_at < DETACHED_PEER_LIFETIME);
    }
}
