//! The schedules for contacting peers that are not neighbors: seeds, lost peers and candidates.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use heronfs_proto::control::Target;
use heronfs_proto::{BootTime, Contact, PeerId, RingContact};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::{MAX_NEIGHBOR_COUNT, View};

/// The delay from a change of the view to the next exchange of neighbor lists.
const MIN_EXCHANGE_INTERVAL: Duration = Duration::from_millis(100);
/// The interval between exchanges doubles while the view is unchanged, up to this.
const MAX_EXCHANGE_INTERVAL: Duration = Duration::from_secs(20);
/// The interval between searches through the seeds grows from this until the view is stable.
const MIN_SEED_INTERVAL: Duration = Duration::from_millis(50);
/// The longest such interval for a peer without neighbors.
const ISOLATED_SEED_INTERVAL: Duration = Duration::from_secs(1);
/// The longest such interval otherwise, for each peer of the ring, so that the seeds together get
/// a search every 2 s whatever its size. Each costs a seed a handshake.
const SEED_INTERVAL_PER_PEER: Duration = Duration::from_secs(2);
/// A search starts at this many seeds while the peer has no neighbors, and otherwise at one.
const ISOLATED_SEED_COUNT: usize = 3;
/// One lost peer is probed at each tick for this long after a loss.
const RECENT_LOSS_DURATION: Duration = Duration::from_secs(60);
/// After that, one lost peer is probed in each such interval.
const LOST_PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// A candidate that has not answered is not probed again within this period.
const CANDIDATE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Candidates above this number, for each local position, within that period wait for a later exchange.
const MAX_CANDIDATE_COUNT: usize = 2 * MAX_NEIGHBOR_COUNT;

#[derive(Debug)]
struct LostPeer {
    peer: RingContact,
    probe_count: u32,
}

/// The schedule of the exchanges of neighbor lists around one local position.
#[derive(Clone, Copy, Debug)]
struct Exchange {
    due_at: BootTime,
    interval: Duration,
}

#[derive(Debug)]
pub(crate) struct Discovery {
    pub seeds: Vec<SocketAddr>,
    next_seed_search_at: BootTime,
    seed_interval: Duration,
    /// One for each window of the view.
    exchanges: Vec<Exchange>,
    /// Former near neighbors in probe order, at most [`MAX_NEIGHBOR_COUNT`].
    lost_peers: VecDeque<LostPeer>,
    last_loss_at: BootTime,
    last_lost_probe_at: BootTime,
    candidate_probed_at: BTreeMap<Contact, BootTime>,
}

impl Discovery {
    pub fn new(now: BootTime, seeds: Vec<SocketAddr>) -> Self {
        Self {
            seeds,
            next_seed_search_at: now,
            seed_interval: MIN_SEED_INTERVAL,
            exchanges: Vec::new(),
            lost_peers: VecDeque::new(),
            last_loss_at: now,
            last_lost_probe_at: now,
            candidate_probed_at: BTreeMap::new(),
        }
    }

    pub fn poll_timeout(&self) -> BootTime {
        self.exchanges.iter().map(|it| it.due_at).fold(self.next_seed_search_at, BootTime::min)
    }

    pub fn set_window_count(&mut self, now: BootTime, window_count: usize) {
        let interval = MAX_EXCHANGE_INTERVAL;
        self.exchanges.resize(window_count, Exchange { due_at: now + interval, interval });
    }

    /// Schedules an exchange of neighbor lists in each of these windows, because it has changed.
    pub fn record_change(
        &mut self,
        now: BootTime,
        window_indexes: impl IntoIterator<Item = usize>,
    ) {
        for index in window_indexes {
            let exchange = &mut self.exchanges[index];
            exchange.interval = MIN_EXCHANGE_INTERVAL;
            exchange.due_at = exchange.due_at.min(now + MIN_EXCHANGE_INTERVAL);
        }
    }

    /// Returns a window whose exchange is due, and schedules its next one.
    pub fn take_due_exchange(&mut self, now: BootTime) -> Option<usize> {
        let index = self.exchanges.iter().position(|exchange| now >= exchange.due_at)?;
        let interval = MAX_EXCHANGE_INTERVAL.min(self.exchanges[index].interval * 2);
        self.exchanges[index] = Exchange { due_at: now + interval, interval };
        Some(index)
    }

    /// Returns whether the first window was unchanged between its last two exchanges.
    pub fn is_view_quiet(&self) -> bool {
        self.exchanges[0].interval > MIN_EXCHANGE_INTERVAL * 2
    }

    /// Returns the seeds through which to search for the local position now.
    pub fn take_due_seeds(
        &mut self,
        now: BootTime,
        view: &View,
        random: &mut ChaCha8Rng,
    ) -> Vec<SocketAddr> {
        let is_isolated = view.count_neighbors() == 0;
        if is_isolated && self.next_seed_search_at > now + ISOLATED_SEED_INTERVAL * 2 {
            self.next_seed_search_at = now;
        }
        if now < self.next_seed_search_at {
            return Vec::new();
        }
        let peer_count = u32::try_from(view.estimate_peer_count()).unwrap_or(u32::MAX);
        let (growth_factor, max_interval, seed_count) = if is_isolated {
            (2, ISOLATED_SEED_INTERVAL, ISOLATED_SEED_COUNT)
        } else {
            (4, SEED_INTERVAL_PER_PEER * peer_count.min(1 << 16), 1)
        };
        // After a mass start, further short intervals would load the seeds in proportion to the ring.
        let (interval, factors) = if view.is_stable && !is_isolated {
            (max_interval, 0.0..2.0)
        } else {
            (max_interval.min(self.seed_interval * growth_factor), 0.5..1.5)
        };
        self.seed_interval = interval;
        self.next_seed_search_at = now + interval.mul_f64(random.random_range(factors));
        // A seed that is a neighbor is in this ring already.
        let is_known = |address| view.list_peers().any(|peer| peer.contact.address == address);
        let unknown_seeds: Vec<_> = self.seeds.iter().filter(|&&seed| !is_known(seed)).collect();
        unknown_seeds.sample(random, seed_count).map(|&&seed| seed).collect()
    }

    pub fn add_lost_peer(&mut self, now: BootTime, peer: RingContact) {
        self.remove_lost_peer(peer.contact.peer_id);
        self.lost_peers.truncate(MAX_NEIGHBOR_COUNT - 1);
        self.lost_peers.push_front(LostPeer { peer, probe_count: 0 });
        self.last_loss_at = now;
    }

    pub fn remove_lost_peer(&mut self, peer_id: PeerId) {
        self.lost_peers.retain(|lost_peer| lost_peer.peer.contact.peer_id != peer_id);
    }

    /// Returns the lost peer to probe at this tick. Forgets those that would not be near neighbors.
    pub fn take_due_lost_peer(&mut self, now: BootTime, view: &View) -> Option<Target> {
        let is_urgent =
            now - self.last_loss_at < RECENT_LOSS_DURATION || view.count_neighbors() == 0;
        if !is_urgent && now - self.last_lost_probe_at < LOST_PROBE_INTERVAL {
            return None;
        }
        self.last_lost_probe_at = now;
        self.lost_peers.retain(|lost_peer| view.is_in_near_range(lost_peer.peer.get_positions()));
        let LostPeer { peer, probe_count } = self.lost_peers.pop_front()?;
        self.lost_peers.push_back(LostPeer { peer, probe_count: probe_count.wrapping_add(1) });
        // Addresses may have been reassigned among peers, so every second probe accepts any peer.
        Some(if probe_count % 2 == 0 { peer.contact.into() } else { peer.contact.address.into() })
    }

    /// Returns whether to probe `contact`, which a neighbor list named.
    pub fn admit_candidate(&mut self, now: BootTime, contact: Contact) -> bool {
        let is_admitted = self.candidate_probed_at.len()
            < MAX_CANDIDATE_COUNT * self.exchanges.len()
            && !self.candidate_probed_at.contains_key(&contact);
        if is_admitted {
            self.candidate_probed_at.insert(contact, now);
        }
        is_admitted
    }

    /// Allows another probe of `contact`, which has answered but may be displaced again.
    pub fn remove_candidate(&mut self, contact: Contact) {
        self.candidate_probed_at.remove(&contact);
    }

    pub fn expire_candidates(&mut self, now: BootTime) {
        self.candidate_probed_at.retain(|_, probed_at| now - *probed_at < CANDIDATE_RETRY_INTERVAL);
    }
}
