//! The protocol state machine: its inputs, its timers and the dispatch of messages.

mod detachment;
mod membership;
mod probing;
mod search;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::control::Target;
use heronfs_proto::ring::{PeerInfo, RingBody, RingMessage};
use heronfs_proto::{BootTime, Contact, PeerId, RingContact};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::clones::CloneDetector;
use crate::detector::{FailureDetector, TICK_INTERVAL};
use crate::discovery::Discovery;
use crate::long_links::LongLinks;
use crate::reachability::Reachability;
use crate::stability::StabilityTracker;
use crate::{DownReason, MAX_NEIGHBOR_COUNT, RingEvent, RingOutput, View};

/// The least time between two [`RingOutput::Persist`] outputs.
const PERSIST_INTERVAL: Duration = Duration::from_secs(30);

/// The inputs of [`Ring::new`].
#[derive(Clone, Debug)]
pub struct RingConfig {
    /// The local peer.
    pub local: PeerInfo,
    /// Addresses to join through. They may include the local peer and peers that are down.
    pub seeds: Vec<SocketAddr>,
    /// The last [`RingOutput::Persist`] of an earlier process; empty if there is none.
    pub recent_neighbors: Vec<Contact>,
    /// The seed of every random choice.
    pub random_seed: u64,
}

/// Membership and failure detection for one peer.
///
/// A peer becomes a neighbor only by a message of its own, and stops being one only by a probe or
/// a connection of this peer. Messages may be lost, delayed or reordered.
#[derive(Debug)]
pub struct Ring {
    view: View,
    long_links: LongLinks,
    detector: FailureDetector,
    discovery: Discovery,
    clones: CloneDetector,
    stability: StabilityTracker,
    reachability: Reachability,
    /// The peers with an outstanding [`RingOutput::DialBack`].
    dialed_contacts: BTreeSet<Contact>,
    /// The detached peers in the near range, with the time of each one's last message.
    detached_peers: BTreeMap<PeerId, (Arc<PeerInfo>, BootTime)>,
    random: ChaCha8Rng,
    outputs: VecDeque<RingOutput>,
    next_tick_at: BootTime,
    /// The time of the last input. A deadline cannot be missed before it.
    last_input_at: BootTime,
    next_persist_at: BootTime,
    needs_persist: bool,
    /// The last process reported as a clone of this one.
    reported_clone: Option<Contact>,
    has_exited: bool,
}

impl Ring {
    /// Starts to join the ring.
    pub fn new(now: BootTime, config: RingConfig) -> Self {
        let RingConfig { local, seeds, mut recent_neighbors, random_seed } = config;
        recent_neighbors.retain(|contact| contact.peer_id != local.peer_id());
        recent_neighbors.truncate(MAX_NEIGHBOR_COUNT);
        let expected_ids = recent_neighbors.iter().map(|contact| contact.peer_id).collect();
        let mut random = ChaCha8Rng::seed_from_u64(random_seed);
        let mut ring = Self {
            view: View::from_peers(local, []),
            long_links: LongLinks::default(),
            detector: FailureDetector::default(),
            discovery: Discovery::new(now, seeds),
            clones: CloneDetector::default(),
            stability: StabilityTracker::new(now, expected_ids),
            reachability: Reachability::new(now),
            dialed_contacts: BTreeSet::new(),
            detached_peers: BTreeMap::new(),
            outputs: VecDeque::new(),
            next_tick_at: now + TICK_INTERVAL.mul_f64(random.random()),
            random,
            last_input_at: now,
            next_persist_at: now,
            needs_persist: false,
            reported_clone: None,
            has_exited: false,
        };
        (ring.view.is_stable, ring.view.is_address_confirmed) = (false, false);
        ring.discovery.set_window_count(now, ring.view.list_windows().len());
        for contact in recent_neighbors {
            ring.discovery.add_lost_peer(now, RingContact { contact, extra_position_count: 0 });
            ring.send(contact, RingBody::Probe);
        }
        ring.search_through_seeds(now);
        ring
    }

    /// Returns the current view.
    pub fn view(&self) -> &View {
        &self.view
    }

    /// Returns the peers that serve as long links. Some may also be near neighbors.
    pub fn list_long_link_peers(&self) -> impl Iterator<Item = &Arc<PeerInfo>> {
        self.long_links.list_peers()
    }

    /// Returns 0 for a healthy peer, and up to 8 for one that stalls or whose probes are answered
    /// late. Each point lengthens the probe timeouts by half.
    pub fn get_health_score(&self) -> u32 {
        self.detector.get_health_score()
    }

    /// Applies a message from the authenticated peer `sender_id`.
    pub fn handle_message(&mut self, now: BootTime, sender_id: PeerId, message: RingMessage) {
        let RingMessage { sender, body } = message;
        if sender.peer_id() != sender_id || !self.begin_input(now) {
            return;
        }
        if body == RingBody::Exit {
            if self
                .get_neighbor(sender_id)
                .is_some_and(|peer| peer.incarnation == sender.incarnation)
            {
                self.remove_neighbor(now, sender_id, DownReason::Exited);
            }
            return;
        }
        if let RingBody::Peers { key, .. } = body {
            self.clones.record_answer(&sender, key);
        }
        if let Err(counted) = self.record_sender(now, &sender) {
            let is_request = matches!(
                body,
                RingBody::Probe | RingBody::Suspect { .. } | RingBody::FindPeers { .. }
            );
            if is_request && counted != sender.contact {
                self.send(sender.contact, RingBody::Cloned(counted));
            }
            return;
        }
        match body {
            RingBody::Probe => self.send(sender.contact, RingBody::Ack),
            RingBody::Suspect { peer_ids, is_reply_requested } => {
                self.send(sender.contact, RingBody::Ack);
                self.probe_suspects(now, &peer_ids, is_reply_requested.then_some(sender.contact));
            }
            RingBody::Reachable(peer_id) => self.detector.record_indirect_reply(now, peer_id),
            RingBody::FindPeers { key } => self.answer_search(&sender, key),
            RingBody::Peers { key, contacts, extra_positions } => {
                let contacts = contacts.into_iter().take(MAX_NEIGHBOR_COUNT);
                let peers = contacts.map(|contact| extra_positions.describe_contact(contact));
                self.continue_search(now, &sender, key, peers.collect())
            }
            RingBody::Cloned(contact) => self.report_own_clone(contact),
            RingBody::DialBack => self.start_dial_back(sender.contact),
            RingBody::DialResult(address, outcome) => {
                self.handle_dial_result(now, sender_id, address, outcome)
            }
            RingBody::Ack | RingBody::Exit => {}
        }
    }

    /// Runs the timers that are due at `now`. An early call has no effect.
    pub fn handle_timeout(&mut self, now: BootTime) {
        if !self.begin_input(now) {
            return;
        }
        self.expire_probes(now);
        if now >= self.next_tick_at {
            self.next_tick_at = now + TICK_INTERVAL;
            self.run_tick(now);
        }
        while let Some(window_index) = self.discovery.take_due_exchange(now) {
            self.exchange_neighbor_lists(window_index);
        }
        self.search_through_seeds(now);
    }

    fn run_tick(&mut self, now: BootTime) {
        self.send_periodic_probes(now);
        self.discovery.expire_candidates(now);
        self.expire_detached_peers(now);
        self.check_reachability(now);
        for contact in self.clones.take_due_probes(now) {
            self.send(contact, RingBody::Probe);
        }
        if let Some(target) = self.discovery.take_due_lost_peer(now, &self.view) {
            self.send(target, RingBody::Probe);
        }
        let has_neighbors = self.view.count_neighbors() > 0;
        self.stability.update_stability(now, has_neighbors);
        self.publish_stability();
        // An unstable view may be that of a peer that is cut off, so it keeps the older record.
        if self.needs_persist && self.view.is_stable && has_neighbors && now >= self.next_persist_at
        {
            self.needs_persist = false;
            self.next_persist_at = now + PERSIST_INTERVAL;
            let contacts = self.view.list_window_peers(0).iter().map(|it| it.contact).collect();
            self.outputs.push_back(RingOutput::Persist(contacts));
        }
    }

    /// Changes the local [`PeerInfo`], for example `leaving` or its number of positions. The near neighbors are told at
    /// once, unless only `used_bytes` changed, within one percent of the capacity. The ring itself
    /// sets `unreachable` and `detached`.
    ///
    /// # Panics
    /// If `update` changes the peer ID or the incarnation.
    pub fn update_local(&mut self, now: BootTime, update: impl FnOnce(&mut PeerInfo)) {
        let previous = self.view.local().clone();
        let mut local = PeerInfo::clone(&previous);
        update(&mut local);
        assert_eq!(
            (local.peer_id(), local.incarnation),
            (previous.peer_id(), previous.incarnation)
        );
        if local.contact != previous.contact {
            (self.reachability, self.view.is_address_confirmed) = (Reachability::new(now), false);
        }
        (local.unreachable, local.detached) = self.get_detachment_flags(&local);
        if local == *previous || !self.begin_input(now) {
            return;
        }
        // Replica control compares the used fraction with thresholds, so a new percent is urgent.
        let get_percent = |peer: &PeerInfo| peer.used_bytes / (peer.capacity_bytes / 100).max(1);
        let is_urgent = get_percent(&local) != get_percent(&previous)
            || PeerInfo { used_bytes: previous.used_bytes, ..local.clone() } != *previous;
        local.revision = previous.revision + 1;
        let neighbors = self.view.list_neighbors().filter(|_| is_urgent);
        let contacts: Vec<_> = neighbors.map(|peer| peer.contact).collect();
        let displaced = self.view.set_local(Arc::new(local));
        contacts.into_iter().for_each(|contact| self.send(contact, RingBody::Ack));
        let new_windows = previous.get_positions().count()..self.view.list_windows().len();
        self.discovery.set_window_count(now, new_windows.end);
        if !new_windows.is_empty() {
            self.discovery.record_change(now, new_windows);
            self.stability.record_staleness(now);
            self.publish_stability();
        }
        self.release_displaced(displaced);
        self.emit_event(RingEvent::LocalChanged);
    }

    /// Returns the addresses of the seeds.
    pub fn seeds(&self) -> &[SocketAddr] {
        &self.discovery.seeds
    }

    /// Replaces the seeds, for example after their names were resolved again.
    pub fn set_seeds(&mut self, seeds: Vec<SocketAddr>) {
        self.discovery.seeds = seeds;
    }

    /// Tells the neighbors that this process exits. The ring then ignores every input.
    pub fn announce_exit(&mut self) {
        if !self.has_exited {
            let contacts: Vec<_> = self.view.list_contacts().collect();
            contacts.into_iter().for_each(|contact| self.send(contact, RingBody::Exit));
            self.has_exited = true;
        }
    }

    /// Returns the next action. Call it until `None` after every input.
    pub fn poll_output(&mut self) -> Option<RingOutput> {
        let output = self.outputs.pop_front();
        if output.is_none() {
            self.outputs.shrink_to(MAX_NEIGHBOR_COUNT / 4);
        }
        output
    }

    /// Returns the next deadline for [`Self::handle_timeout`], or `None` after an exit.
    pub fn poll_timeout(&self) -> Option<BootTime> {
        let deadline = self.next_tick_at.min(self.discovery.poll_timeout());
        let deadline = self.detector.poll_timeout().map_or(deadline, |probe| probe.min(deadline));
        (!self.has_exited).then_some(deadline)
    }

    /// Accounts for the time that this process did not run. Returns `false` after an exit.
    fn begin_input(&mut self, now: BootTime) -> bool {
        let Some(deadline) = self.poll_timeout() else { return false };
        let lateness = now - deadline.max(self.last_input_at);
        self.last_input_at = now;
        self.handle_lateness(now, lateness);
        true
    }

    fn send(&mut self, target: impl Into<Target>, body: RingBody) {
        let message = RingMessage { sender: self.view.local().clone(), body };
        self.outputs.push_back(RingOutput::Send { target: target.into(), message });
    }

    fn emit_event(&mut self, event: RingEvent) {
        self.outputs.push_back(RingOutput::Event(event));
    }

    fn publish_stability(&mut self) {
        if self.view.is_stable != self.stability.is_stable() {
            self.view.is_stable = self.stability.is_stable();
            self.emit_event(RingEvent::StabilityChanged(self.view.is_stable));
        }
    }
}
