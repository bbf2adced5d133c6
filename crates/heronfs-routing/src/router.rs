//! The bounded cache of contacts, voters and latencies that procedures share.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::control::Target;
use heronfs_proto::{AvailabilityTier, BootTime, Contact, PeerId, RingKey};
use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::hedging::{
    ConnectionState, DelayCause, MAX_BUSY_DELAY, MAX_HEDGE_DELAY, MIN_HEDGE_DELAY, RetryBudget,
};
use crate::placed_peers::{PeerHints, PlacedPeers};
use crate::voter_choice::IndexUsage;
use crate::{CallId, PendingCall};

/// Among 4,000 peers, the nearest of this many contacts is usually in a key's swarm.
const MAX_CONTACT_COUNT: usize = 256;
/// The voter lists of this many groups are kept; the least recently updated is evicted.
const MAX_GROUP_COUNT: usize = 256;
/// A reply or a failure determines a contact's [`Health`] for this long.
const HEALTH_LIFETIME: Duration = Duration::from_secs(20);
/// A peer that has queued a handshake counts as busy for this long, the timeout of a handshake.
const QUEUED_NOTICE_LIFETIME: Duration = Duration::from_secs(10);
/// A call is hedged after this multiple of the smoothed latency of its class.
const HEDGE_LATENCY_FACTOR: u32 = 3;

/// Calls whose latencies are comparable, and which share a [`RetryBudget`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CallClass {
    Locate,
    TentativeIndexRead,
    IndexRead,
    /// Includes an fsync on a quorum of voters.
    IndexWrite,
}

const CLASS_COUNT: usize = 4;

/// What recent calls say about a contact, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    /// It replied, so a connection is probably open.
    Responsive,
    Unknown,
    /// It failed, or stayed silent while another peer replied.
    Suspect,
}

#[derive(Debug)]
struct CachedContact {
    address: SocketAddr,
    health: Health,
    /// A peer has named it as an index peer. Only its certificate proves that.
    is_index_peer: bool,
    updated_at: BootTime,
    /// A hedge went to it after `updated_at`.
    has_unanswered_hedge: bool,
    /// The key and the time of its last answer in each [`CallClass`].
    last_answers: [Option<(RingKey, BootTime)>; CLASS_COUNT],
    /// The latencies of its last linearizable reads, newest first; zero if there were fewer.
    read_latencies: [Duration; 3],
}

impl CachedContact {
    fn get_health(&self, now: BootTime) -> Health {
        if now - self.updated_at < HEALTH_LIFETIME { self.health } else { Health::Unknown }
    }
}

#[derive(Debug, Default)]
pub(crate) struct State {
    seeds: Vec<SocketAddr>,
    /// Where the peer on a client's host listens, if there is one. It is asked before the seeds.
    host_peer_address: Option<SocketAddr>,
    /// The seed or host peer that replied last, unless it has failed since.
    pub(crate) entry_address: Option<SocketAddr>,
    /// The entry addresses at which a storage peer has answered, which relays no query.
    pub(crate) storage_addresses: BTreeSet<SocketAddr>,
    /// The index peer that relayed a query last while `entry_address` was one of those.
    pub(crate) relay_address: Option<SocketAddr>,
    /// The peer that runs the procedures, if it relays its own lookups.
    local_relay: Option<Contact>,
    /// Whether a seed may relay the first index queries.
    pub(crate) relays_queries: bool,
    contacts: BTreeMap<PeerId, CachedContact>,
    placed_peers: PlacedPeers,
    /// The connections of late calls.
    connections: BTreeMap<SocketAddr, ConnectionState>,
    /// A relay, and until when its last answer, if that was slow, explains its silence.
    busy_relay: Option<(SocketAddr, BootTime)>,
    /// The start and the end of each peer's last slow check of copies.
    queue_progress: BTreeMap<SocketAddr, (BootTime, BootTime)>,
    voters: BTreeMap<RingKey, (BootTime, Vec<Contact>)>,
    sequences: BTreeMap<RingKey, (BootTime, u64)>,
    latencies: [Option<Duration>; CLASS_COUNT],
    budgets: [RetryBudget; CLASS_COUNT],
    pub(crate) index_usage: IndexUsage,
    call_count: u64,
    /// A call has failed, and no peer has replied since.
    is_failing: bool,
    /// Selects among equal peers, and seeds `random`.
    pub(crate) rotation: usize,
    random: Option<Box<ChaCha8Rng>>,
}

/// The seeds, and what earlier procedures have learned. Clones share one cache.
///
/// Every entry is a hint: a stale one costs a hedge delay, never a wrong answer.
#[derive(Clone, Debug)]
pub struct Router(Arc<Mutex<State>>);

impl Router {
    /// Creates a router that knows only `seeds`.
    pub fn new(seeds: Vec<SocketAddr>) -> Self {
        Self(Arc::new(Mutex::new(State { seeds, ..State::default() })))
    }

    /// Like [`Self::new`]. Routers with different values of `rotation` start at different seeds and
    /// voters, which spreads their load.
    pub fn with_rotation(seeds: Vec<SocketAddr>, rotation: usize) -> Self {
        Self(Arc::new(Mutex::new(State { seeds, rotation, ..State::default() })))
    }

    /// Lets the host's peer or a seed relay the first index queries, so that a short-lived client
    /// needs one control connection.
    pub fn enable_query_relay(&self) {
        self.lock_state().relays_queries = true;
    }

    pub(crate) fn record_placement(
        &self,
        peers: &[Contact],
        zones: Vec<(PeerId, String)>,
        tiers: Vec<(PeerId, AvailabilityTier)>,
        busy_ids: Vec<PeerId>,
    ) {
        let (mut zones, tiers) = (BTreeMap::from_iter(zones), BTreeMap::from_iter(tiers));
        let placed_peers = &mut self.lock_state().placed_peers;
        for Contact { peer_id, .. } in peers {
            let (zone, tier) = (zones.remove(peer_id), tiers.get(peer_id).copied());
            let is_busy = busy_ids.contains(peer_id);
            placed_peers.insert_peer(*peer_id, PeerHints { zone, tier, is_busy });
        }
    }

    /// Returns the tiers that the latest placements have named for `peers`.
    pub fn list_tiers(&self, peers: &[Contact]) -> BTreeMap<PeerId, AvailabilityTier> {
        self.lock_state().placed_peers.list_hints(peers, |hints| hints.tier)
    }

    /// Returns the zones that the latest placements have named for `peers`.
    pub fn list_zones(&self, peers: &[Contact]) -> BTreeMap<PeerId, String> {
        self.lock_state().placed_peers.list_hints(peers, |hints| hints.zone.clone())
    }

    /// Returns those of `peers` whose links were busy in their latest placement.
    pub fn list_busy_peers(&self, peers: &[Contact]) -> Vec<PeerId> {
        let get_hint = |hints: &PeerHints| hints.is_busy.then_some(());
        self.lock_state().placed_peers.list_hints(peers, get_hint).into_keys().collect()
    }

    /// Records that the peer at `address` has finished a slow check of copies that began at `started_at`.
    pub fn record_queue_progress(&self, now: BootTime, address: SocketAddr, started_at: BootTime) {
        let progress = &mut self.lock_state().queue_progress;
        progress.retain(|_, (_, ended_at)| now - *ended_at < HEALTH_LIFETIME);
        progress.insert(address, (started_at, now));
    }

    /// Returns the end of the last slow check at `address`, unless it began after `started_at`.
    pub fn get_queue_progress(
        &self,
        address: SocketAddr,
        started_at: BootTime,
    ) -> Option<BootTime> {
        let (start, end) = *self.lock_state().queue_progress.get(&address)?;
        (start <= started_at).then_some(end)
    }

    /// Replaces the seeds.
    pub fn set_seeds(&self, seeds: Vec<SocketAddr>) {
        self.lock_state().seeds = seeds;
    }

    /// Sets the address of the peer on this host, which is asked before the seeds.
    pub fn set_host_peer(&self, address: SocketAddr) {
        self.lock_state().host_peer_address = Some(address);
    }

    /// Creates a router whose lookups the peer `local` relays over its connections to its neighbors.
    /// An iterative search would cost the peers nearest to a popular key a handshake each time.
    pub fn with_local_relay(local: Contact) -> Self {
        let (local_relay, rotation) = (Some(local), local.peer_id.0 as usize);
        Self(Arc::new(Mutex::new(State { local_relay, rotation, ..State::default() })))
    }

    pub(crate) fn get_local_relay(&self) -> Option<Contact> {
        self.lock_state().local_relay
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    /// Returns the seeds.
    pub fn list_seeds(&self) -> Vec<SocketAddr> {
        self.lock_state().seeds.clone()
    }

    /// Adds starting points for later lookups. A peer passes the neighbors nearest to the key. None
    /// replaces the address at which a peer has just replied.
    pub fn add_contacts(&self, now: BootTime, contacts: impl IntoIterator<Item = Contact>) {
        let mut state = self.lock_state();
        for contact in contacts {
            let cached = state.contacts.get(&contact.peer_id);
            if cached.is_none_or(|it| {
                it.address != contact.address && it.get_health(now) != Health::Responsive
            }) {
                state.insert_contact(now, contact, Health::Unknown);
            }
        }
    }

    /// Like [`Self::add_contacts`], for the lookups that are routed among the index peers.
    pub fn add_index_peers(&self, now: BootTime, contacts: &[Contact]) {
        self.add_contacts(now, contacts.iter().copied());
        let mut state = self.lock_state();
        for contact in contacts {
            state.contacts.entry(contact.peer_id).and_modify(|it| it.is_index_peer = true);
        }
    }

    /// Records that the storage peer `responder` has answered at `address`.
    pub(crate) fn record_storage_peer(
        &self,
        now: BootTime,
        address: SocketAddr,
        responder: Contact,
    ) {
        let mut state = self.lock_state();
        state.contacts.entry(responder.peer_id).and_modify(|it| it.is_index_peer = false);
        state.relay_address.take_if(|relay| *relay == address);
        if state.list_entry_addresses().contains(&address) {
            state.storage_addresses.insert(address);
            drop(state);
            self.record_reply(now, address.into());
        }
    }

    /// Returns the cached voters of `group`, the presumed leader first.
    pub fn list_voters(&self, group: RingKey) -> Vec<Contact> {
        self.lock_state().list_voters(group)
    }

    /// Replaces the cached voters of `group`.
    pub fn set_voters(&self, now: BootTime, group: RingKey, voters: Vec<Contact>) {
        insert_group(&mut self.lock_state().voters, now, group, voters);
    }

    /// Returns the sequence number in the last answer that a quorum of `group` stood behind, unless
    /// that answer is older than `max_age`.
    pub fn get_sequence(&self, now: BootTime, group: RingKey, max_age: Duration) -> Option<u64> {
        let &(recorded_at, sequence) = self.lock_state().sequences.get(&group)?;
        (now - recorded_at <= max_age).then_some(sequence)
    }

    pub(crate) fn record_sequence(&self, now: BootTime, group: RingKey, sequence: u64) {
        insert_group(&mut self.lock_state().sequences, now, group, sequence);
    }

    /// Records that `target` replied at `now`.
    pub fn record_reply(&self, now: BootTime, target: Target) {
        self.set_health(now, target, Health::Responsive);
    }

    /// Records that `target` failed or stalled, so that other peers are tried before it.
    pub fn record_failure(&self, now: BootTime, target: Target) {
        self.set_health(now, target, Health::Suspect);
    }

    /// Returns whether `target` recently failed or stalled and has not replied since.
    pub fn is_suspect(&self, now: BootTime, target: Target) -> bool {
        self.get_health(now, target) == Health::Suspect
    }

    /// Returns whether a call has failed since both the last reply and the last call of this method.
    pub fn take_failure_flag(&self) -> bool {
        std::mem::take(&mut self.lock_state().is_failing)
    }

    fn set_health(&self, now: BootTime, target: Target, health: Health) {
        let (mut state, address) = (self.lock_state(), target.address);
        state.is_failing = health == Health::Suspect;
        match target.peer_id {
            Some(peer_id) => state.insert_contact(now, Contact { peer_id, address }, health),
            None if health != Health::Responsive => {}
            // A storage peer stays the entry, so that lookups do not load the index peers.
            None if state.has_storage_entry() && !state.storage_addresses.contains(&address) => {
                state.relay_address = Some(address);
            }
            None => state.entry_address = Some(address),
        }
        state.relay_address.take_if(|relay| *relay == address && health == Health::Suspect);
        state.entry_address.take_if(|entry| *entry == address && health == Health::Suspect);
    }

    pub(crate) fn get_health(&self, now: BootTime, target: Target) -> Health {
        self.lock_state().get_health(now, target)
    }

    /// Records a hedge to `target`. It may have failed together with the peer of the first call, so until
    /// it answers, later hedges spend their tokens on other peers.
    pub(crate) fn record_hedge(&self, target: Target) {
        let mut state = self.lock_state();
        if let Some(cached) = target.peer_id.and_then(|id| state.contacts.get_mut(&id)) {
            cached.has_unanswered_hedge = true;
        }
    }

    /// Returns a key that orders the targets of a retry or a hedge, the best first.
    pub(crate) fn rank_target(&self, now: BootTime, target: Target) -> (bool, bool, Health) {
        let state = self.lock_state();
        let health = state.get_health(now, target);
        let is_hedged = state.get_contact(target).is_some_and(|it| it.has_unanswered_hedge);
        (health == Health::Suspect, is_hedged, health)
    }

    /// Records the state of the connection to `address`. A driver reports this for each pending call
    /// before a timeout.
    pub fn set_connection_state(&self, address: SocketAddr, state: ConnectionState) {
        let connections = &mut self.lock_state().connections;
        if connections.insert(address, state).is_none() && connections.len() > MAX_CONTACT_COUNT {
            *connections = BTreeMap::from([(address, state)]);
        }
    }

    /// Returns why `call`, which is of `class` and concerns `key`, has no answer yet.
    pub(crate) fn classify_delay(
        &self,
        now: BootTime,
        call: &PendingCall,
        class: CallClass,
        key: RingKey,
    ) -> DelayCause {
        let max_answer_age = self.get_hedge_delay(class);
        let state = self.lock_state();
        let cached = state.get_contact(call.target);
        let last_answer = cached.and_then(|cached| cached.last_answers[class as usize]);
        let connection = state.connections.get(&call.target.address).copied().unwrap_or_default();
        let has_slow_handshake = match connection {
            ConnectionState::Queued(time) => now - time < QUEUED_NOTICE_LIFETIME,
            ConnectionState::Established(time) => now < extrapolate_delay(call.started_at, time),
            ConnectionState::Dialing | ConnectionState::Accepted => false,
        };
        let had_slow_answer = (state.busy_relay)
            .is_some_and(|(address, until)| address == call.target.address && now < until);
        match cached.map(|cached| (cached.get_health(now), cached.updated_at)) {
            Some((Health::Suspect, failed_at)) if failed_at > call.started_at => {
                DelayCause::Unreachable
            }
            _ if last_answer.is_some_and(|(answered_key, answered_at)| {
                answered_key == key
                    && answered_at > call.started_at
                    && now - answered_at < max_answer_age
            }) =>
            {
                DelayCause::Queued
            }
            _ if has_slow_handshake || had_slow_answer => DelayCause::Queued,
            Some((Health::Responsive, _)) => DelayCause::Unknown,
            _ if connection != ConnectionState::Dialing => DelayCause::Unknown,
            _ => DelayCause::Unreachable,
        }
    }

    pub(crate) fn try_take_token(&self, now: BootTime, class: CallClass) -> bool {
        self.lock_state().budgets[class as usize].try_take_token(now)
    }

    /// Returns a random duration from half of `delay` to `delay`.
    pub fn add_jitter(&self, delay: Duration) -> Duration {
        let State { random, rotation, .. } = &mut *self.lock_state();
        let random =
            random.get_or_insert_with(|| ChaCha8Rng::seed_from_u64(*rotation as u64).into());
        random.random_range(delay / 2..=delay)
    }

    /// Returns up to `count` cached contacts on each side of `key`; with `is_for_index`, only index peers.
    pub(crate) fn list_nearest(
        &self,
        key: RingKey,
        count: usize,
        is_for_index: bool,
    ) -> Vec<Contact> {
        let state = self.lock_state();
        let position = PeerId(u128::from(key.0) << 64);
        let clockwise = state.contacts.range(position..).chain(state.contacts.range(..position));
        let clockwise = clockwise.filter(|(_, cached)| cached.is_index_peer || !is_for_index);
        let nearest = clockwise.clone().take(count).chain(clockwise.rev().take(count));
        nearest.map(|(&peer_id, cached)| Contact { peer_id, address: cached.address }).collect()
    }

    /// Returns up to `count` contacts that probably have an open connection, nearest to `key` first.
    pub(crate) fn list_responsive(
        &self,
        now: BootTime,
        key: RingKey,
        count: usize,
    ) -> Vec<Contact> {
        let mut contacts: Vec<_> = (self.lock_state().contacts.iter())
            .filter(|(_, cached)| cached.get_health(now) == Health::Responsive)
            .map(|(&peer_id, cached)| Contact { peer_id, address: cached.address })
            .collect();
        contacts.sort_by_key(|contact| contact.peer_id.ring_key().distance_to(key));
        contacts.truncate(count);
        contacts
    }

    /// Records that `call`, which is of `class` and concerns `key`, was answered at `now`.
    pub(crate) fn record_answer(
        &self,
        now: BootTime,
        call: PendingCall,
        class: CallClass,
        key: RingKey,
    ) {
        self.record_reply(now, call.target);
        // The cap keeps one election or outage from disabling hedging for many calls.
        let sample = (now - call.started_at).min(MAX_HEDGE_DELAY / 2);
        let state = &mut *self.lock_state();
        let latency = &mut state.latencies[class as usize];
        *latency = Some(latency.map_or(sample, |smoothed| (smoothed * 7 + sample) / 8));
        state.budgets[class as usize].record_answer();
        if call.target.peer_id.is_none() {
            let earlier = state.busy_relay.filter(|(address, _)| *address == call.target.address);
            state.busy_relay =
                earlier.max(Some((call.target.address, extrapolate_delay(call.started_at, now))));
        }
        let Some(cached) = call.target.peer_id.and_then(|id| state.contacts.get_mut(&id)) else {
            return;
        };
        cached.last_answers[class as usize] = Some((key, now));
        if class == CallClass::IndexRead {
            cached.read_latencies.rotate_right(1);
            cached.read_latencies[0] = sample;
            let leader = state.voters.get(&key).and_then(|(_, voters)| voters.first());
            if leader.is_some_and(|&leader| call.target == leader.into()) {
                state.index_usage.leader_read_deadline = now;
            }
        }
    }

    /// Returns the time after which a read of an index is late, judging by the recent ones.
    pub fn get_index_read_hedge_delay(&self) -> Duration {
        self.get_hedge_delay(CallClass::IndexRead)
    }

    /// The same for a call that needs no quorum. It follows the tentative reads, which wait for no
    /// election, or the linearizable ones until a tentative one is answered.
    pub fn get_peer_hedge_delay(&self) -> Duration {
        let class = CallClass::TentativeIndexRead;
        let has_sample = self.lock_state().latencies[class as usize].is_some();
        self.get_hedge_delay(if has_sample { class } else { CallClass::IndexRead })
    }

    pub(crate) fn get_hedge_delay(&self, class: CallClass) -> Duration {
        let latencies = self.lock_state().latencies;
        let latency = latencies[class as usize].unwrap_or(match class {
            CallClass::IndexWrite => MIN_HEDGE_DELAY,
            _ => Duration::ZERO,
        });
        (latency * HEDGE_LATENCY_FACTOR).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }

    pub(crate) fn allocate_call_id(&self) -> CallId {
        let mut state = self.lock_state();
        state.call_count += 1;
        CallId(state.call_count)
    }
}

impl State {
    /// Returns the addresses at which to enter the cluster, in order and without duplicates.
    pub(crate) fn list_entry_addresses(&self) -> Vec<SocketAddr> {
        let (before, after) = self.seeds.split_at(self.rotation % self.seeds.len().max(1));
        let preferred = self.entry_address.iter().chain(&self.host_peer_address);
        let mut listed = BTreeSet::new();
        preferred.chain(after).chain(before).copied().filter(|&seed| listed.insert(seed)).collect()
    }

    pub(crate) fn has_storage_entry(&self) -> bool {
        self.entry_address.is_some_and(|entry| self.storage_addresses.contains(&entry))
    }

    pub(crate) fn has_live_entry(&self) -> bool {
        self.entry_address.or(self.host_peer_address).is_some()
    }

    pub(crate) fn list_voters(&self, group: RingKey) -> Vec<Contact> {
        self.voters.get(&group).map(|(_, voters)| voters.clone()).unwrap_or_default()
    }

    fn get_contact(&self, target: Target) -> Option<&CachedContact> {
        self.contacts.get(&target.peer_id?)
    }

    pub(crate) fn get_health(&self, now: BootTime, target: Target) -> Health {
        self.get_contact(target).map_or(Health::Unknown, |cached| cached.get_health(now))
    }

    /// Returns the lowest recent latency of `voter`, which one handshake or pause does not affect.
    pub(crate) fn get_read_latency(&self, voter: Contact) -> Duration {
        let latencies = self.get_contact(voter.into()).map(|cached| cached.read_latencies);
        latencies.into_iter().flatten().min().unwrap_or_default()
    }

    /// Inserts or replaces `contact`. At the bound, evicts the least healthy, then the oldest.
    fn insert_contact(&mut self, now: BootTime, contact: Contact, health: Health) {
        let previous = self.contacts.get(&contact.peer_id);
        let cached = CachedContact {
            address: contact.address,
            health,
            is_index_peer: previous.is_some_and(|cached| cached.is_index_peer),
            updated_at: now,
            has_unanswered_hedge: false,
            last_answers: previous.map(|cached| cached.last_answers).unwrap_or_default(),
            read_latencies: previous.map(|cached| cached.read_latencies).unwrap_or_default(),
        };
        self.contacts.insert(contact.peer_id, cached);
        if self.contacts.len() > MAX_CONTACT_COUNT {
            let others = self.contacts.iter().filter(|(peer_id, _)| **peer_id != contact.peer_id);
            let worst =
                others.max_by_key(|(_, cached)| (cached.get_health(now), now - cached.updated_at));
            if let Some((&peer_id, _)) = worst {
                self.contacts.remove(&peer_id);
            }
        }
    }
}

/// Returns until when to wait for a peer whose last step lasted from `start` to `end`.
fn extrapolate_delay(start: BootTime, end: BootTime) -> BootTime {
    end + ((end - start) * HEDGE_LATENCY_FACTOR).min(MAX_BUSY_DELAY)
}

/// Inserts `value`, and evicts the least recently updated group at the bound.
fn insert_group<T>(
    groups: &mut BTreeMap<RingKey, (BootTime, T)>,
    now: BootTime,
    group: RingKey,
    value: T,
) {
    groups.insert(group, (now, value));
    if groups.len() > MAX_GROUP_COUNT
        && let Some((&oldest, _)) = groups.iter().min_by_key(|(_, (time, _))| *time)
    {
        groups.remove(&oldest);
    }
}
