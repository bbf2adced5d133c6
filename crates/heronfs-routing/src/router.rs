//! The bounded cache of contacts, voters and latencies that procedures share.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::control::Target;
use heronfs_proto::{BootTime, Contact, PeerId, RingKey};
use parking_lot::{Mutex, MutexGuard};

use crate::CallId;

/// Among 4,000 peers, the nearest of this many contacts is usually in a key's swarm.
const MAX_CONTACT_COUNT: usize = 256;
/// The voter lists of this many groups are kept; the least recently updated is evicted.
const MAX_GROUP_COUNT: usize = 256;
/// A reply or a failure determines a contact's [`Health`] for this long.
const HEALTH_LIFETIME: Duration = Duration::from_secs(20);
/// A few LAN round trips, including a TCP and a TLS handshake.
pub(crate) const MIN_HEDGE_DELAY: Duration = Duration::from_millis(10);
/// The bound on the delay before another peer is asked.
pub(crate) const MAX_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// A call is hedged after this multiple of the smoothed latency of its class.
const HEDGE_LATENCY_FACTOR: u32 = 3;

/// Calls whose latencies are comparable.
#[derive(Clone, Copy, Debug)]
pub(crate) enum LatencyClass {
    Locate,
    IndexRead,
    /// Includes an fsync on a quorum of voters.
    IndexWrite,
}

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
    updated_at: BootTime,
}

impl CachedContact {
    fn get_health(&self, now: BootTime) -> Health {
        if now - self.updated_at < HEALTH_LIFETIME { self.health } else { Health::Unknown }
    }
}

#[derive(Debug, Default)]
struct State {
    seeds: Vec<SocketAddr>,
    /// The peer that runs the procedures, if it relays its own lookups.
    local_relay: Option<Contact>,
    contacts: BTreeMap<PeerId, CachedContact>,
    voters: BTreeMap<RingKey, (BootTime, Vec<Contact>)>,
    sequences: BTreeMap<RingKey, (BootTime, u64)>,
    latencies: [Option<Duration>; 3],
    call_count: u64,
    /// Selects among equal peers.
    rotation: usize,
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

    /// Like [`Self::new`]. Clients with different values of `rotation` start at different seeds and
    /// voters, so that a crowd does not queue its handshakes at the same ones. The first seed, often
    /// the peer on the client's host, stays first.
    pub fn with_rotation(mut seeds: Vec<SocketAddr>, rotation: usize) -> Self {
        rotate_after_first(&mut seeds, rotation);
        Self(Arc::new(Mutex::new(State { seeds, rotation, ..State::default() })))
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

    /// Reorders `voters`, the leader first, for a caller that has no connection to them. Any voter
    /// serves it, and every call of the group waits while the leader is busy with handshakes.
    pub(crate) fn order_followers_first(&self, voters: &mut [Contact]) {
        let rotation = self.lock_state().rotation;
        if rotation != 0 && !voters.is_empty() {
            rotate_after_first(voters, rotation);
            voters.rotate_left(1);
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    /// Returns the seeds.
    pub fn list_seeds(&self) -> Vec<SocketAddr> {
        self.lock_state().seeds.clone()
    }

    /// Adds starting points for later lookups. A peer passes the neighbors nearest to the key.
    pub fn add_contacts(&self, now: BootTime, contacts: impl IntoIterator<Item = Contact>) {
        let mut state = self.lock_state();
        for contact in contacts {
            let cached = state.contacts.get(&contact.peer_id);
            if cached.is_none_or(|cached| cached.address != contact.address) {
                state.insert_contact(now, contact, Health::Unknown);
            }
        }
    }

    /// Returns the cached voters of `group`, the presumed leader first.
    pub fn list_voters(&self, group: RingKey) -> Vec<Contact> {
        self.lock_state().voters.get(&group).map(|(_, voters)| voters.clone()).unwrap_or_default()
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

    fn set_health(&self, now: BootTime, target: Target, health: Health) {
        if let Some(peer_id) = target.peer_id {
            let contact = Contact { peer_id, address: target.address };
            self.lock_state().insert_contact(now, contact, health);
        }
    }

    pub(crate) fn get_health(&self, now: BootTime, target: Target) -> Health {
        let state = self.lock_state();
        let cached = target.peer_id.and_then(|peer_id| state.contacts.get(&peer_id));
        cached.map_or(Health::Unknown, |cached| cached.get_health(now))
    }

    /// Returns up to `count` cached contacts on each side of `key`.
    pub(crate) fn list_nearest(&self, key: RingKey, count: usize) -> Vec<Contact> {
        let state = self.lock_state();
        let position = PeerId(u128::from(key.0) << 64);
        let clockwise = state.contacts.range(position..).chain(state.contacts.range(..position));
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

    pub(crate) fn record_latency(&self, class: LatencyClass, sample: Duration) {
        // The cap keeps one election or outage from disabling hedging for many calls.
        let sample = sample.min(MAX_HEDGE_DELAY);
        let latency = &mut self.lock_state().latencies[class as usize];
        *latency = Some(latency.map_or(sample, |smoothed| (smoothed * 7 + sample) / 8));
    }

    /// Returns the time after which a read of an index is late, judging by the recent ones.
    pub fn get_index_read_hedge_delay(&self) -> Duration {
        self.get_hedge_delay(LatencyClass::IndexRead)
    }

    pub(crate) fn get_hedge_delay(&self, class: LatencyClass) -> Duration {
        let latencies = self.lock_state().latencies;
        let latency = latencies[class as usize].unwrap_or(match class {
            LatencyClass::IndexWrite => MIN_HEDGE_DELAY,
            LatencyClass::Locate | LatencyClass::IndexRead => Duration::ZERO,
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
    /// Inserts or replaces `contact`. At the bound, evicts the least healthy, then the oldest.
    fn insert_contact(&mut self, now: BootTime, contact: Contact, health: Health) {
        let cached = CachedContact { address: contact.address, health, updated_at: now };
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

fn rotate_after_first<T>(items: &mut [T], rotation: usize) {
    if let [_, rest @ ..] = items {
        rest.rotate_left(rotation % rest.len().max(1));
    }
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
