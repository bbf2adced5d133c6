//! Sends the probes that the failure detector asks for, and acts on its verdicts.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::ring::RingBody;
use heronfs_proto::{BootTime, Contact, PeerId};
use rand::seq::IndexedRandom;

use super::Ring;
use crate::detector::scale_timeout;
use crate::{ConnectionFailure, DownReason, MAX_NEIGHBOR_COUNT, RingEvent};

/// The number of neighbors that are asked for each indirect probe.
const INDIRECT_PROBE_COUNT: usize = 3;
/// A timer that is later than this means that the process stalled.
const STALL_THRESHOLD: Duration = Duration::from_millis(200);
/// After a stall of this length, neighbors may have failed or joined unnoticed. It grows with the
/// health score, so that a starved process does not add a sweep to its load after every stall.
const PAUSE_THRESHOLD: Duration = Duration::from_secs(3);

impl Ring {
    /// Probes a neighbor now, because another component found it unresponsive.
    pub fn probe_neighbor(&mut self, now: BootTime, peer_id: PeerId) {
        if self.begin_input(now)
            && let Some(contact) = self.get_neighbor(peer_id).map(|peer| peer.contact)
            && self.detector.start_probe(now, peer_id)
        {
            self.send(contact, RingBody::Probe);
        }
    }

    /// Applies a failure of the control connection to `contact`.
    pub fn handle_connection_failure(
        &mut self,
        now: BootTime,
        contact: Contact,
        failure: ConnectionFailure,
    ) {
        let peer_id = contact.peer_id;
        if !self.begin_input(now)
            || self.get_neighbor(peer_id).is_none_or(|peer| peer.contact != contact)
        {
            return;
        }
        match failure {
            // The probe opens a new connection, which is refused if the process has exited.
            ConnectionFailure::Reset => {
                if self.detector.record_reset(now, peer_id) {
                    self.send(contact, RingBody::Probe);
                }
            }
            ConnectionFailure::Refused => {
                let window_indexes = self.list_adjacent_windows(peer_id);
                self.remove_neighbor(now, peer_id, DownReason::Exited);
                self.sweep_windows(now, window_indexes, Some(peer_id));
            }
        }
    }

    pub(super) fn handle_lateness(&mut self, now: BootTime, lateness: Duration) {
        let is_pause = lateness >= scale_timeout(PAUSE_THRESHOLD, self.get_health_score());
        if lateness >= STALL_THRESHOLD {
            self.detector.record_stall(now, lateness);
        }
        if is_pause {
            self.stability.record_staleness(now);
            self.publish_stability();
            let window_indexes = 0..self.view.list_windows().len();
            self.discovery.record_change(now, window_indexes.clone());
            self.sweep_windows(now, window_indexes, None);
        }
    }

    pub(super) fn send_periodic_probes(&mut self, now: BootTime) {
        self.detector.update_health(now);
        for peer_id in self.detector.start_periodic_probes(now, &self.view.list_adjacent_ids()) {
            if let Some(peer) = self.get_neighbor(peer_id) {
                self.send(peer.contact, RingBody::Probe);
            }
        }
        self.request_indirect_probes();
    }

    pub(super) fn expire_probes(&mut self, now: BootTime) {
        let verdicts = self.detector.expire_probes(now, &self.view.list_adjacent_ids());
        if verdicts.has_new_suspect {
            self.view.suspect_ids = self.detector.list_suspects().collect();
            self.emit_event(RingEvent::Suspected);
            let windows = verdicts.sweep_ids.iter().flat_map(|&id| self.list_sweep_windows(id));
            self.sweep_windows(now, BTreeSet::from_iter(windows), None);
            self.request_indirect_probes();
        }
        if verdicts.failed_ids.is_empty() {
            return;
        }
        // Suspects count as losses, so that the view is unstable before the first one is removed.
        let near_ids = self.view.list_neighbors().map(|peer| peer.peer_id());
        let responsive_count = near_ids.clone().filter(|&id| !self.view.is_suspected(id)).count();
        let silent_ids = near_ids.filter(|&id| self.view.is_suspected(id));
        let position_count = self.view.list_windows().len();
        self.stability.record_losses(now, silent_ids, responsive_count, position_count);
        self.publish_stability();
        for peer_id in verdicts.failed_ids {
            self.remove_neighbor(now, peer_id, DownReason::Silent);
        }
    }

    /// Returns the windows in which `peer_id` is the nearest peer on one side.
    fn list_adjacent_windows(&self, peer_id: PeerId) -> Vec<usize> {
        let windows = self.view.list_windows().iter().enumerate();
        windows.filter(|(_, it)| it.adjacent_ids.contains(&peer_id)).map(|it| it.0).collect()
    }

    /// Returns the windows to sweep for a suspect. Other peers are adjacent to it in the rest.
    fn list_sweep_windows(&self, suspect_id: PeerId) -> Vec<usize> {
        let mut window_indexes = self.list_adjacent_windows(suspect_id);
        if window_indexes.is_empty() {
            let positions = self.view.get_peer(suspect_id).map(|peer| peer.get_positions());
            let containing = positions.and_then(|it| self.view.list_window_indexes(it).pop());
            window_indexes.push(containing.unwrap_or(0));
        }
        window_indexes
    }

    /// Returns the suspects in one window. The long links belong to the first.
    fn list_window_suspects(&self, window_index: usize) -> Vec<PeerId> {
        let window = &self.view.list_windows()[window_index];
        let is_in_window = |peer_id: &PeerId| match self.view.get_peer(*peer_id) {
            Some(peer) => window.contains(peer.get_positions()),
            None => window_index == 0,
        };
        self.view.suspect_ids.iter().copied().filter(is_in_window).collect()
    }

    /// Probes every neighbor in these windows, and names the suspects there and `removed_id` to it.
    fn sweep_windows(
        &mut self,
        now: BootTime,
        window_indexes: impl IntoIterator<Item = usize>,
        removed_id: Option<PeerId>,
    ) {
        for window_index in window_indexes {
            let mut peer_ids = self.list_window_suspects(window_index);
            peer_ids.extend(removed_id);
            for contact in self.view.list_window_contacts(window_index) {
                self.detector.start_probe(now, contact.peer_id);
                self.send(
                    contact,
                    RingBody::Suspect { peer_ids: peer_ids.clone(), is_reply_requested: false },
                );
            }
        }
    }

    fn request_indirect_probes(&mut self) {
        if self.view.suspect_ids.is_empty() {
            return;
        }
        for window_index in 0..self.view.list_windows().len() {
            let mut peer_ids = self.list_window_suspects(window_index);
            peer_ids.retain(|&peer_id| self.view.get_peer(peer_id).is_some());
            let suspect = peer_ids.choose(&mut self.random).and_then(|&id| self.view.get_peer(id));
            let Some(suspect) = suspect else { continue };
            // The peers nearest to a suspect are its neighbors.
            let local_key = self.view.list_windows()[window_index].get_key();
            let relays = self.view.list_nearest(suspect.get_positions().find_nearest(local_key));
            for relay in relays.sample(&mut self.random, INDIRECT_PROBE_COUNT) {
                self.send(
                    relay.contact,
                    RingBody::Suspect { peer_ids: peer_ids.clone(), is_reply_requested: true },
                );
            }
        }
    }

    /// Probes the neighbors that another peer suspects.
    pub(super) fn probe_suspects(
        &mut self,
        now: BootTime,
        peer_ids: &[PeerId],
        requester: Option<Contact>,
    ) {
        for &peer_id in peer_ids.iter().take(MAX_NEIGHBOR_COUNT + 1) {
            if let Some(contact) = self.get_neighbor(peer_id).map(|peer| peer.contact)
                && self.detector.start_confirming_probe(now, peer_id, requester)
            {
                self.send(contact, RingBody::Probe);
            }
        }
    }
}
