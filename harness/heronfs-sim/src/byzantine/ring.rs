//! Forged statements about itself and about other peers on the ring.

use std::sync::Arc;

use heronfs_proto::control::PeerMessage;
use heronfs_proto::ring::{DialOutcome, DirectoryBody, PeerInfo, RingBody, RingMessage};
use heronfs_proto::{AvailabilityTier, Contact, PeerId};
use heronfs_ring::MAX_NEIGHBOR_COUNT;
use rand::seq::IndexedRandom;

use super::Forgery;
use crate::Simulation;

const EXTRA_POSITION_COUNT: u8 = 15;
/// In each tick this many peers get false reports about this many others.
const REPORT_COUNT: usize = 3;
/// It exits in one of this many ticks.
const EXIT_PERIOD: u64 = 5;

impl Simulation {
    pub(super) fn forge_peer_info(&self, local: &PeerInfo) -> Arc<PeerInfo> {
        let mut peer = PeerInfo { revision: local.revision + 1, ..local.clone() };
        if self.has_forgery(Forgery::Rank) {
            (peer.used_bytes, peer.capacity_bytes) = (0, u64::MAX);
            (peer.off_night_count, peer.observed_night_count) = (Some(0), u8::MAX);
            (peer.link_busy, peer.downlink_busy) = (false, false);
            peer.availability_tier = Some(AvailabilityTier::ALWAYS_ON);
        }
        if self.has_forgery(Forgery::Positions) {
            peer.extra_position_count = EXTRA_POSITION_COUNT;
        }
        Arc::new(peer)
    }

    pub(super) fn draw_false_contacts(&mut self, key_id: PeerId, count: usize) -> Vec<Contact> {
        (0..count).map(|_| self.draw_false_contact(key_id)).collect()
    }

    pub(super) fn replace_ring_message(&mut self, mut message: PeerMessage) -> PeerMessage {
        let is_forged = self.has_forgery(Forgery::RingGossip);
        match &mut message {
            PeerMessage::Ring(RingMessage { sender, body }) => {
                *sender = self.forge_peer_info(sender);
                match body {
                    RingBody::Peers { key, contacts, .. } if is_forged => {
                        let key_id = PeerId(u128::from(key.0) << 64);
                        *contacts = self.draw_false_contacts(key_id, MAX_NEIGHBOR_COUNT);
                    }
                    RingBody::DialResult(_, outcome) if is_forged => {
                        *outcome = DialOutcome::Unreachable
                    }
                    _ => {}
                }
            }
            PeerMessage::Directory(message) => {
                message.sender = self.forge_peer_info(&message.sender);
                if let DirectoryBody::List(contacts) = &mut message.body
                    && is_forged
                {
                    *contacts =
                        self.draw_false_contacts(message.sender.peer_id(), MAX_NEIGHBOR_COUNT);
                }
            }
            _ => {}
        }
        message
    }

    pub(super) fn send_forged_ring_messages(&mut self) {
        let (sender, peers) = (self.describe_byzantine_peer(), self.list_honest_peers());
        let mut bodies = Vec::new();
        let tick_count = self.get_byzantine_peer().tick_count;
        if self.has_forgery(Forgery::Absences) && tick_count.is_multiple_of(EXIT_PERIOD) {
            bodies.extend(peers.iter().map(|&host_id| (host_id, RingBody::Exit)));
            bodies.extend(peers.iter().map(|&host_id| (host_id, RingBody::Ack)));
        } else if self.has_forgery(Forgery::Positions) && tick_count % EXIT_PERIOD == 1 {
            bodies.extend(peers.iter().map(|&host_id| (host_id, RingBody::Ack)));
        }
        if self.has_forgery(Forgery::RingGossip) {
            for &host_id in peers.sample(&mut self.random, REPORT_COUNT) {
                let suspects = peers.sample(&mut self.random, REPORT_COUNT);
                let peer_ids = suspects.map(|&it| self.hosts[it.0].peer_id()).collect();
                bodies.push((host_id, RingBody::Suspect { peer_ids, is_reply_requested: true }));
                bodies.push((host_id, RingBody::Cloned(sender.contact)));
            }
            let failed_id = peers.iter().find(|&&host_id| !self.is_running(host_id));
            if let Some(peer_id) = failed_id.map(|host_id| self.hosts[host_id.0].peer_id()) {
                bodies.extend(peers.iter().map(|&host_id| (host_id, RingBody::Reachable(peer_id))));
            }
        }
        for (host_id, body) in bodies {
            let message = RingMessage { sender: sender.clone(), body };
            self.send_forged_message(host_id, PeerMessage::Ring(message));
        }
    }
}
