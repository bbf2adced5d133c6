//! Adds, updates and removes neighbors.

use std::sync::Arc;

use heronfs_proto::ring::{PeerInfo, RingBody};
use heronfs_proto::{BootTime, Contact, PeerId};

use super::Ring;
use crate::clones::Resolution;
use crate::{DownReason, RingEvent};

impl Ring {
    /// Returns the near neighbor or long link that has `peer_id`.
    pub(super) fn get_neighbor(&self, peer_id: PeerId) -> Option<&Arc<PeerInfo>> {
        let peer = self.view.get_peer(peer_id).or_else(|| self.long_links.get_peer(peer_id));
        peer.filter(|_| peer_id != self.view.local().peer_id())
    }

    /// Records that `sender` is live. Fails if its message must be ignored, with the contact
    /// that is counted for its peer ID.
    pub(super) fn record_sender(
        &mut self,
        now: BootTime,
        sender: &Arc<PeerInfo>,
    ) -> Result<(), Contact> {
        let (sender_id, local) = (sender.peer_id(), self.view.local().clone());
        if sender_id == local.peer_id() {
            if sender.incarnation != local.incarnation {
                self.report_own_clone(sender.contact);
            }
            return Err(local.contact);
        }
        self.stability.record_message(sender_id);
        match self.get_neighbor(sender_id).cloned() {
            Some(current) if current.incarnation != sender.incarnation => {
                self.resolve_incarnation_conflict(now, &current, sender)?;
            }
            Some(current) if current.revision < sender.revision => {
                self.replace_neighbor(now, sender, RingEvent::Changed);
            }
            _ => {}
        }
        if self.record_detachment(now, sender) {
            return Ok(());
        }
        if self.view.get_peer(sender_id).is_none() {
            self.discovery.remove_candidate(sender.contact);
            self.offer_neighbor(now, self.long_links.get_peer(sender_id).unwrap_or(sender).clone());
        }
        if self.get_neighbor(sender_id).is_some() {
            for requester in self.detector.record_message(now, sender_id) {
                self.send(requester, RingBody::Reachable(sender_id));
            }
            self.view.suspect_ids.retain(|&peer_id| peer_id != sender_id);
        }
        Ok(())
    }

    fn resolve_incarnation_conflict(
        &mut self,
        now: BootTime,
        current: &Arc<PeerInfo>,
        sender: &Arc<PeerInfo>,
    ) -> Result<(), Contact> {
        match self.clones.resolve_conflict(now, current, sender, &mut self.random) {
            Resolution::Replace { challenge_key: None } => {}
            Resolution::Replace { challenge_key: Some(key) } => {
                self.send(sender.contact, RingBody::FindPeers { key })
            }
            Resolution::Defer => return Err(sender.contact),
            Resolution::NewClone { is_sender_counted } => {
                let (counted, ignored) = match is_sender_counted {
                    true => (sender.contact, current.contact),
                    false => (current.contact, sender.contact),
                };
                self.emit_event(RingEvent::CloneDetected { counted, ignored });
                self.send(counted, RingBody::Cloned(ignored));
                self.send(ignored, RingBody::Cloned(counted));
                if !is_sender_counted {
                    self.probe_neighbor(now, current.peer_id());
                    return Err(counted);
                }
            }
            Resolution::Ignore => return Err(current.contact),
        }
        self.replace_neighbor(now, sender, RingEvent::Restarted);
        Ok(())
    }

    /// Reports another process with the local peer ID, once.
    pub(super) fn report_own_clone(&mut self, clone: Contact) {
        let local = self.view.local().contact;
        if clone != local && self.reported_clone.replace(clone) != Some(clone) {
            self.emit_event(RingEvent::CloneDetected { counted: local, ignored: clone });
        }
    }

    fn replace_neighbor(
        &mut self,
        now: BootTime,
        peer: &Arc<PeerInfo>,
        build_event: fn(Arc<PeerInfo>) -> RingEvent,
    ) {
        self.long_links.replace_peer(peer.peer_id(), Some(peer.clone()));
        if let Some(previous) = self.view.get_peer(peer.peer_id()) {
            self.needs_persist |= previous.contact != peer.contact;
            // The windows that it leaves have room for other peers.
            if previous.extra_position_count > peer.extra_position_count {
                let window_indexes = self.view.list_window_indexes(previous.get_positions());
                self.discovery.record_change(now, window_indexes);
            }
            let displaced = self.view.insert_near(peer.clone());
            self.emit_event(build_event(peer.clone()));
            self.release_displaced(displaced);
        }
        self.publish_long_links();
    }

    /// Makes `peer` a near neighbor if it is near enough, and otherwise offers it as a long link.
    fn offer_neighbor(&mut self, now: BootTime, peer: Arc<PeerInfo>) {
        let window_indexes = self.view.list_window_indexes(peer.get_positions());
        if window_indexes.is_empty() {
            return self.offer_long_link(&peer);
        }
        let displaced = self.view.insert_near(peer.clone());
        self.discovery.remove_lost_peer(peer.peer_id());
        self.discovery.record_change(now, window_indexes);
        self.stability.record_new_neighbor(now);
        self.needs_persist = true;
        self.release_displaced(displaced);
        self.emit_event(RingEvent::Up(peer));
    }

    /// Ends the neighborhood with live peers that the view has removed.
    pub(super) fn release_displaced(&mut self, displaced: Vec<Arc<PeerInfo>>) {
        for peer in displaced {
            self.offer_long_link(&peer);
            self.release_peer(peer.peer_id());
            self.emit_event(RingEvent::Down(peer, DownReason::Displaced));
        }
        self.publish_long_links();
    }

    fn offer_long_link(&mut self, peer: &Arc<PeerInfo>) {
        if self.long_links.get_peer(peer.peer_id()).is_none()
            && let Some(previous) = self.long_links.offer_peer(peer)
        {
            if let Some(previous) = previous {
                self.release_peer(previous.peer_id());
            }
            self.publish_long_links();
        }
    }

    pub(super) fn remove_neighbor(&mut self, now: BootTime, peer_id: PeerId, reason: DownReason) {
        self.long_links.replace_peer(peer_id, None);
        let positions = self.view.get_peer(peer_id).map(|peer| peer.get_positions());
        // The long links belong to the first window.
        let window_indexes = positions.map_or(vec![0], |it| self.view.list_window_indexes(it));
        if let Some(peer) = self.view.remove_near(peer_id) {
            self.discovery.add_lost_peer(now, peer.get_ring_contact());
            self.needs_persist = true;
            self.search_for_replacement(peer.get_positions(), &window_indexes);
            self.emit_event(RingEvent::Down(peer, reason));
        }
        self.release_peer(peer_id);
        self.publish_long_links();
        self.discovery.record_change(now, window_indexes);
    }

    /// Frees the state of `peer_id` unless it is still a neighbor.
    fn release_peer(&mut self, peer_id: PeerId) {
        if self.get_neighbor(peer_id).is_none() {
            self.detector.remove_neighbor(peer_id);
            self.clones.remove_neighbor(peer_id);
            self.view.suspect_ids.retain(|&suspect_id| suspect_id != peer_id);
        }
    }

    fn publish_long_links(&mut self) {
        let distant_peers = self
            .long_links
            .list_peers()
            .filter(|peer| self.view.get_peer(peer.peer_id()).is_none());
        self.view.long_links = distant_peers.map(|peer| peer.get_ring_contact()).collect();
    }
}
