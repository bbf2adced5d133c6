//! The index peers that one peer knows, through which index groups are placed and found.
//!
//! An index peer keeps the 20 nearest index peers on each side of its own ID, which
//! are all of them in a cluster of up to 41. Those that are its ring neighbors cost nothing. It probes
//! the others, the *distant* members, so each member rests on this peer's own evidence. A storage peer
//! only copies the list of one index peer from time to time.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::consensus::{CANDIDATE_COUNT_PER_SIDE, select_around};
use heronfs_proto::control::Target;
use heronfs_proto::ring::{DirectoryBody, DirectoryMessage, PeerInfo};
use heronfs_proto::{BootTime, Contact, PeerId, RingKey};
use heronfs_ring::{DownReason, NEAREST_CONTACT_COUNT, RingEvent, SWARM_PEERS_PER_SIDE, View};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The index peer that is nearest to a key thus knows the candidates of its group.
const MEMBERS_PER_SIDE: usize = CANDIDATE_COUNT_PER_SIDE;
/// The length of a list: the members and the sender.
const MAX_LIST_LENGTH: usize = 2 * MEMBERS_PER_SIDE + 1;
/// A distant member is probed after this much silence.
const PROBE_DELAY: Duration = Duration::from_secs(4);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A member is removed after this many probes, so a pause of this process removes none.
const MAX_MISSED_PROBE_COUNT: u32 = 3;
/// The interval between the requests for lists doubles from this while nothing changes.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(400);
const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(30);
/// The bound instead while a member is lost, and the shortest one of a storage peer.
const SHORT_REQUEST_INTERVAL: Duration = Duration::from_secs(5);
/// The bound of a storage peer for each peer of the ring. The index peers together then get 40
/// requests a second, each of which costs a handshake, whatever the size of the ring.
const REQUEST_INTERVAL_PER_PEER: Duration = Duration::from_millis(25);
/// A lost member is asked for this long. Later, only seeds and neighbors reveal its return.
const LOSS_RETENTION: Duration = Duration::from_secs(600);
/// A contact from a list is not asked again for this long.
const HINT_RETENTION: Duration = Duration::from_secs(2);
/// A storage peer keeps earlier contacts up to this number, because an index peer that has just
/// started lists only itself.
const MIN_COPIED_COUNT: usize = 3;

#[derive(Debug)]
struct DistantMember {
    peer: Arc<PeerInfo>,
    heard_at: BootTime,
    missed_probe_count: u32,
}

/// A sans-IO state machine. Its methods take the view of the ring, which has the local peer.
#[derive(Debug)]
pub(crate) struct IndexDirectory {
    distant: BTreeMap<PeerId, DistantMember>,
    /// The former distant members, with the time of their removal.
    lost: BTreeMap<Contact, BootTime>,
    /// When each contact from a list was asked.
    hint_times: BTreeMap<Contact, BootTime>,
    /// The list of a storage peer. It is from another storage peer only until an index peer answers.
    copied: Vec<Contact>,
    /// The last list from another storage peer.
    unconfirmed: Vec<Contact>,
    /// No index peer has answered the last request of a storage peer.
    is_unanswered: bool,
    request_interval: Duration,
    next_request_at: BootTime,
    next_probe_at: BootTime,
    random: ChaCha8Rng,
    outputs: VecDeque<DirectoryOutput>,
}

/// What the owner of an [`IndexDirectory`] must do or know.
#[derive(Debug)]
pub(crate) enum DirectoryOutput {
    Send(Target, DirectoryMessage),
    /// A distant member is new, or has restarted.
    Up(Contact),
    /// A distant member has failed.
    Down(PeerId),
}

fn is_member(peer: &PeerInfo) -> bool {
    !peer.storage_only && !peer.detached
}

impl IndexDirectory {
    pub(crate) fn new(now: BootTime, random_seed: u64) -> Self {
        Self {
            distant: BTreeMap::new(),
            lost: BTreeMap::new(),
            hint_times: BTreeMap::new(),
            copied: Vec::new(),
            unconfirmed: Vec::new(),
            is_unanswered: true,
            request_interval: MIN_REQUEST_INTERVAL / 2,
            next_request_at: now,
            next_probe_at: now,
            random: ChaCha8Rng::seed_from_u64(random_seed),
            outputs: VecDeque::new(),
        }
    }

    /// Returns the members without the local peer. For a storage peer, those are only neighbors.
    pub(crate) fn list_members(&self, view: &View) -> Vec<Arc<PeerInfo>> {
        let distant = self.distant.values().map(|member| &member.peer);
        let distant = distant.filter(|peer| view.get_peer(peer.peer_id()).is_none());
        let peers = view.list_neighbors().filter(|peer| is_member(peer)).chain(distant);
        select_around(view.local().peer_id().ring_key(), peers.cloned(), MEMBERS_PER_SIDE)
    }

    /// Returns the members, and the local peer if it is an index peer in the ring.
    pub(crate) fn list_peers(&self, view: &View) -> Vec<Arc<PeerInfo>> {
        let mut peers = self.list_members(view);
        peers.extend(Some(view.local()).filter(|local| is_member(local)).cloned());
        peers
    }

    /// Returns the contacts of the distant members, whose connections are in use.
    pub(crate) fn list_distant_contacts(&self) -> impl Iterator<Item = Contact> {
        self.distant.values().map(|member| member.peer.contact)
    }

    /// Returns the ring neighbor, the distant member or the local peer that has `peer_id`.
    pub(crate) fn get_peer<'a>(
        &'a self,
        view: &'a View,
        peer_id: PeerId,
    ) -> Option<&'a Arc<PeerInfo>> {
        view.get_peer(peer_id).or_else(|| self.distant.get(&peer_id).map(|member| &member.peer))
    }

    pub(crate) fn is_suspected(&self, view: &View, peer_id: PeerId) -> bool {
        view.is_suspected(peer_id)
            || self.distant.get(&peer_id).is_some_and(|member| member.missed_probe_count > 1)
    }

    /// Returns the *index swarm* of `key`, its 20 nearest index peers, if the local peer is one.
    pub(crate) fn get_swarm(&self, view: &View, key: RingKey) -> Option<Vec<Arc<PeerInfo>>> {
        let swarm = select_around(key, self.list_peers(view), SWARM_PEERS_PER_SIDE);
        swarm.iter().any(|peer| peer.peer_id() == view.local().peer_id()).then_some(swarm)
    }

    /// Returns the unsuspected index peers nearest to `key`, nearest first, without the local peer.
    pub(crate) fn list_nearest<'a>(
        &self,
        view: &View,
        long_links: impl Iterator<Item = &'a Arc<PeerInfo>>,
        key: RingKey,
    ) -> Vec<Contact> {
        let mut contacts = self.list_contacts(view);
        contacts.extend(long_links.filter(|peer| is_member(peer)).map(|peer| peer.contact));
        contacts.retain(|contact| !self.is_suspected(view, contact.peer_id));
        contacts.sort_by_key(|contact| key.distance_to(contact.peer_id.ring_key()));
        contacts.dedup_by_key(|contact| contact.peer_id);
        contacts.truncate(NEAREST_CONTACT_COUNT);
        contacts
    }

    fn list_contacts(&self, view: &View) -> Vec<Contact> {
        let mut contacts = Vec::from_iter(self.list_members(view).iter().map(|peer| peer.contact));
        contacts.extend(self.copied.iter().filter(|it| view.get_peer(it.peer_id).is_none()));
        contacts.truncate(MAX_LIST_LENGTH);
        contacts
    }

    pub(crate) fn handle_message(
        &mut self,
        now: BootTime,
        view: &View,
        sender_id: PeerId,
        DirectoryMessage { sender, body }: DirectoryMessage,
    ) {
        if sender.peer_id() != sender_id || sender_id == view.local().peer_id() {
            return;
        }
        let is_new = self.record_sender(now, view, &sender);
        match body {
            DirectoryBody::Probe => self.send(view, sender.contact, DirectoryBody::Ack),
            DirectoryBody::Ack => {}
            DirectoryBody::ListRequest => {
                self.send(view, sender.contact, DirectoryBody::List(self.list_contacts(view)));
            }
            DirectoryBody::List(mut contacts) => {
                contacts.truncate(MAX_LIST_LENGTH);
                contacts.retain(|contact| contact.peer_id != view.local().peer_id());
                return match view.local().storage_only {
                    true => self.copy_list(now, view, &sender, contacts),
                    false => self.add_hints(now, view, &contacts),
                };
            }
        }
        if is_new {
            self.send(view, sender.contact, DirectoryBody::ListRequest);
        }
    }

    /// Updates the distant members with the state of `sender`, and returns whether it is a new one.
    fn record_sender(&mut self, now: BootTime, view: &View, sender: &Arc<PeerInfo>) -> bool {
        let sender_id = sender.peer_id();
        self.lost.retain(|contact, _| contact.peer_id != sender_id);
        if !is_member(sender) {
            self.copied.retain(|contact| contact.peer_id != sender_id);
            if self.distant.remove(&sender_id).is_some() {
                self.shorten_interval(now);
            }
            return false;
        }
        let previous = self.distant.get(&sender_id).map(|member| member.peer.clone());
        if view.local().storage_only
            || view.get_peer(sender_id).is_some()
            || previous.is_none() && !is_in_range(view, &self.list_members(view), sender_id)
        {
            return false;
        }
        let previous = previous.filter(|peer| peer.incarnation == sender.incarnation);
        let is_new = previous.is_none();
        let peer = previous.filter(|it| it.revision > sender.revision).unwrap_or(sender.clone());
        self.distant
            .insert(sender_id, DistantMember { peer, heard_at: now, missed_probe_count: 0 });
        if is_new {
            self.remove_displaced(view);
            self.outputs.push_back(DirectoryOutput::Up(sender.contact));
        }
        is_new
    }

    /// Removes the distant members that nearer ones have displaced, or that are neighbors now.
    fn remove_displaced(&mut self, view: &View) {
        let members = self.list_members(view);
        self.distant.retain(|peer_id, _| {
            view.get_peer(*peer_id).is_none() && members.iter().any(|it| it.peer_id() == *peer_id)
        });
    }

    /// Asks those of `contacts` that would be new members for their lists.
    pub(crate) fn add_hints(&mut self, now: BootTime, view: &View, contacts: &[Contact]) {
        let is_unknown = |contact: &&Contact| self.get_peer(view, contact.peer_id).is_none();
        let unknown = Vec::from_iter(contacts.iter().filter(is_unknown));
        if view.local().storage_only || unknown.is_empty() {
            return;
        }
        self.hint_times.retain(|_, asked_at| now - *asked_at < HINT_RETENTION);
        let members = self.list_members(view);
        for &contact in unknown {
            if is_in_range(view, &members, contact.peer_id)
                && self.hint_times.len() < 4 * MAX_LIST_LENGTH
                && !self.hint_times.contains_key(&contact)
            {
                self.hint_times.insert(contact, now);
                self.send(view, contact, DirectoryBody::ListRequest);
            }
        }
    }

    /// A list from another storage peer never replaces one from an index peer, so a lie does not spread.
    fn copy_list(&mut self, now: BootTime, view: &View, sender: &PeerInfo, mut list: Vec<Contact>) {
        if sender.storage_only {
            if self.copied.is_empty() {
                self.copied.clone_from(&list);
            }
            self.unconfirmed = list;
            return;
        }
        list.extend(is_member(sender).then_some(sender.contact));
        let is_complete = list.len() >= MIN_COPIED_COUNT;
        self.copied.retain(|old| list.iter().all(|new| new.peer_id != old.peer_id));
        self.copied.truncate(MIN_COPIED_COUNT.saturating_sub(list.len()));
        self.copied.extend(list);
        if is_complete && std::mem::take(&mut self.is_unanswered) {
            self.request_interval = MIN_REQUEST_INTERVAL / 2;
            let interval = self.get_max_interval(view).mul_f64(self.random.random_range(0.5..1.5));
            self.next_request_at = now + interval;
        }
    }

    pub(crate) fn handle_ring_event(&mut self, now: BootTime, view: &View, event: &RingEvent) {
        match event {
            RingEvent::Down(peer, DownReason::Displaced) if !self.is_passive(view) => {
                self.record_sender(now, view, peer);
            }
            RingEvent::Down(peer, _) if is_member(peer) && !self.is_passive(view) => {
                self.distant.remove(&peer.peer_id());
                if !view.local().storage_only {
                    self.record_loss(now, peer.contact);
                }
            }
            RingEvent::Changed(peer) | RingEvent::Restarted(peer) if peer.storage_only => {
                self.copied.retain(|contact| contact.peer_id != peer.peer_id());
            }
            RingEvent::LocalChanged => {
                for contact in Vec::from_iter(self.list_distant_contacts()) {
                    self.send(view, contact, DirectoryBody::Ack);
                }
                if view.local().storage_only && !self.distant.is_empty() {
                    self.copied = self.list_distant_contacts().collect();
                    self.distant.clear();
                }
            }
            _ => {}
        }
    }

    /// Returns whether the ring alone finds every member, as it does without storage peers.
    fn is_passive(&self, view: &View) -> bool {
        self.distant.is_empty() && view.list_peers().all(|peer| !peer.storage_only)
    }

    /// Applies the refusal of a connection to `contact`.
    pub(crate) fn handle_refusal(&mut self, now: BootTime, contact: Contact) {
        if self.distant.get(&contact.peer_id).is_some_and(|it| it.peer.contact == contact) {
            self.remove_failed(now, contact);
        }
    }

    fn remove_failed(&mut self, now: BootTime, contact: Contact) {
        self.distant.remove(&contact.peer_id);
        self.record_loss(now, contact);
        self.outputs.push_back(DirectoryOutput::Down(contact.peer_id));
    }

    fn record_loss(&mut self, now: BootTime, contact: Contact) {
        if self.lost.len() < MAX_LIST_LENGTH {
            self.lost.insert(contact, now);
        }
        self.shorten_interval(now);
    }

    fn shorten_interval(&mut self, now: BootTime) {
        self.request_interval = MIN_REQUEST_INTERVAL;
        self.next_request_at = self.next_request_at.min(now + MIN_REQUEST_INTERVAL);
    }

    fn get_max_interval(&self, view: &View) -> Duration {
        if view.local().storage_only {
            let peer_count = view.estimate_peer_count().min(1 << 16) as u32;
            SHORT_REQUEST_INTERVAL.max(REQUEST_INTERVAL_PER_PEER * peer_count)
        } else if self.lost.is_empty() {
            MAX_REQUEST_INTERVAL
        } else {
            SHORT_REQUEST_INTERVAL
        }
    }

    pub(crate) fn handle_timeout(&mut self, now: BootTime, view: &View, seeds: &[SocketAddr]) {
        if !self.distant.is_empty() && self.next_probe_at <= now {
            self.next_probe_at = now + PROBE_INTERVAL;
            self.probe_members(now, view);
        }
        if self.next_request_at <= now {
            self.request_interval = self.get_max_interval(view).min(2 * self.request_interval);
            let interval = self.request_interval.mul_f64(self.random.random_range(0.75..1.25));
            self.next_request_at = now + interval;
            for target in self.select_targets(now, view, seeds) {
                self.send(view, target, DirectoryBody::ListRequest);
            }
        }
    }

    fn probe_members(&mut self, now: BootTime, view: &View) {
        self.remove_displaced(view);
        let silent = self.distant.values_mut().filter(|it| now - it.heard_at >= PROBE_DELAY);
        let silent = Vec::from_iter(silent.map(|member| {
            member.missed_probe_count += 1;
            (member.peer.contact, member.missed_probe_count)
        }));
        for (contact, missed_probe_count) in silent {
            match missed_probe_count > MAX_MISSED_PROBE_COUNT {
                true => self.remove_failed(now, contact),
                false => self.send(view, contact, DirectoryBody::Probe),
            }
        }
    }

    /// Returns the peers to ask for their lists: one index peer, and other sources unless that suffices.
    fn select_targets(&mut self, now: BootTime, view: &View, seeds: &[SocketAddr]) -> Vec<Target> {
        let (contacts, is_storage_peer) = (self.list_contacts(view), view.local().storage_only);
        let mut targets =
            Vec::from_iter(contacts.choose(&mut self.random).map(|it| Target::from(*it)));
        if is_storage_peer && !std::mem::replace(&mut self.is_unanswered, true) {
            return targets;
        }
        let storage_neighbors = view.list_neighbors().filter(|peer| peer.storage_only);
        targets
            .extend(storage_neighbors.choose(&mut self.random).map(|it| Target::from(it.contact)));
        targets.extend(self.unconfirmed.choose(&mut self.random).map(|it| Target::from(*it)));
        self.lost.retain(|contact, lost_at| {
            now - *lost_at < LOSS_RETENTION && view.get_peer(contact.peer_id).is_none()
        });
        targets.extend(self.lost.keys().map(|contact| Target::from(*contact)));
        // In a ring of index peers, thousands would ask the seeds otherwise.
        if is_storage_peer || contacts.len() < 2 * MEMBERS_PER_SIDE && !self.is_passive(view) {
            let is_known = |address: SocketAddr| {
                address == view.local().contact.address
                    || !is_storage_peer && contacts.iter().any(|it| it.address == address)
            };
            let unknown_seeds = seeds.iter().filter(|seed| !is_known(**seed));
            targets.extend(unknown_seeds.choose(&mut self.random).map(|it| Target::from(*it)));
        }
        targets
    }

    fn send(&mut self, view: &View, target: impl Into<Target>, body: DirectoryBody) {
        let message = DirectoryMessage { sender: view.local().clone(), body };
        self.outputs.push_back(DirectoryOutput::Send(target.into(), message));
    }

    pub(crate) fn poll_output(&mut self) -> Option<DirectoryOutput> {
        self.outputs.pop_front()
    }

    pub(crate) fn poll_timeout(&self) -> BootTime {
        match self.distant.is_empty() {
            true => self.next_request_at,
            false => self.next_request_at.min(self.next_probe_at),
        }
    }
}

/// Returns whether `peer_id` would be one of `members`, the result of [`IndexDirectory::list_members`].
fn is_in_range(view: &View, members: &[Arc<PeerInfo>], peer_id: PeerId) -> bool {
    let get_offset = |peer_id: PeerId| peer_id.0.wrapping_sub(view.local().peer_id().0);
    let nearer_count =
        members.iter().filter(|it| get_offset(it.peer_id()) < get_offset(peer_id)).count();
    nearer_count < MEMBERS_PER_SIDE || members.len() - nearer_count < MEMBERS_PER_SIDE
}
