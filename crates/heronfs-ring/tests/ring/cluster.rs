//! Rings connected by an in-memory network, in virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use heronfs_proto::control::Target;
use heronfs_proto::ring::DialOutcome;
use heronfs_proto::ring::RingBody;
use heronfs_proto::{BootTime, Contact, Incarnation, PeerId, RingKey, codec};
use heronfs_ring::{
    ConnectionFailure, DownReason, NEAR_NEIGHBORS_PER_SIDE, PeerInfo, Ring, RingConfig, RingEvent,
    RingMessage, RingOutput, View,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const SEED_COUNT: usize = 3;

enum Event {
    Timeout,
    Message { source: usize, target: Target, message: RingMessage },
    Failure(Contact, ConnectionFailure),
}

/// One address, and the process that may run there.
pub struct Host {
    pub peer_id: PeerId,
    pub extra_position_count: u8,
    pub ring: Option<Ring>,
    pub recent_neighbors: Vec<Contact>,
    pub events: Vec<(BootTime, RingEvent)>,
    /// Hosts on different sides cannot communicate.
    pub side: u8,
    /// Without a process, the host refuses connections if this is set, and is silent otherwise.
    pub is_powered: bool,
    pub paused_until: BootTime,
    /// The [`RingBody::Suspect`] messages that it has sent.
    pub suspect_message_count: u64,
    timer: Option<BootTime>,
}

pub struct Cluster {
    pub now: BootTime,
    pub hosts: Vec<Host>,
    pub seeds: Vec<SocketAddr>,
    pub random: ChaCha8Rng,
    pub loss_probability: f64,
    pub max_latency: Duration,
    /// The time that each event takes on one processor that all hosts share.
    pub event_cost: Duration,
    pub cut_pairs: Vec<[usize; 2]>,
    /// A dial-back from the first host of a pair to the second has `blocked_outcome`.
    pub blocked_dials: Vec<[usize; 2]>,
    pub blocked_outcome: DialOutcome,
    pub message_count: u64,
    pub sent_bytes: u64,
    /// The messages that search for a long link.
    pub link_search_count: u64,
    queue: BTreeMap<(BootTime, u64), (usize, Event)>,
    event_count: u64,
}

pub fn get_address(index: usize) -> SocketAddr {
    (Ipv4Addr::from_bits(0x0a00_0000 + index as u32), 7000).into()
}

pub fn get_index(address: SocketAddr) -> usize {
    let SocketAddr::V4(address) = address else { panic!("{address} is not an IPv4 address") };
    (address.ip().to_bits() - 0x0a00_0000) as usize
}

/// Returns every position in ring order, with the index of its peer.
pub fn sort_points<'a>(peers: impl IntoIterator<Item = &'a PeerInfo>) -> Vec<(u128, usize)> {
    let list_points = |(owner, peer): (usize, &PeerInfo)| {
        peer.get_positions().list_points().map(move |point| (point, owner))
    };
    let mut points = Vec::from_iter(peers.into_iter().enumerate().flat_map(list_points));
    points.sort_unstable();
    points
}

/// Adds the owners of `points[start]`, `points[start + step]` and so on, until there are `count` distinct ones.
pub fn extend_distinct(
    owners: &mut Vec<usize>,
    points: &[(u128, usize)],
    start: usize,
    step: usize,
    count: usize,
) {
    for offset in 0..points.len() {
        let owner = points[(start + offset * step) % points.len()].1;
        if owners.len() == count {
            break;
        } else if !owners.contains(&owner) {
            owners.push(owner);
        }
    }
}

impl Cluster {
    /// Creates `host_count` hosts without processes. The first three are the seeds.
    pub fn new(seed: u64, host_count: usize) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let hosts = (0..host_count).map(|_| Host {
            peer_id: PeerId(random.random()),
            extra_position_count: 0,
            ring: None,
            recent_neighbors: Vec::new(),
            events: Vec::new(),
            side: 0,
            is_powered: false,
            paused_until: BootTime::ZERO,
            suspect_message_count: 0,
            timer: None,
        });
        Self {
            now: BootTime::ZERO,
            hosts: hosts.collect(),
            seeds: (0..SEED_COUNT.min(host_count)).map(get_address).collect(),
            random,
            loss_probability: 0.0,
            max_latency: Duration::from_millis(2),
            event_cost: Duration::ZERO,
            cut_pairs: Vec::new(),
            blocked_dials: Vec::new(),
            blocked_outcome: DialOutcome::Unreachable,
            message_count: 0,
            sent_bytes: 0,
            link_search_count: 0,
            queue: BTreeMap::new(),
            event_count: 0,
        }
    }

    /// Starts `peer_count` peers at once, and runs until the ring is correct and idle.
    pub fn start_converged(seed: u64, peer_count: usize) -> Self {
        Self::start_with_large_peers(seed, peer_count, 0, 0)
    }

    /// The same, but each of the last `large_count` peers has `extra_position_count`.
    pub fn start_with_large_peers(
        seed: u64,
        peer_count: usize,
        large_count: usize,
        extra_position_count: u8,
    ) -> Self {
        let mut cluster = Self::new(seed, peer_count);
        for index in peer_count - large_count..peer_count {
            cluster.set_extra_position_count(index, extra_position_count);
        }
        (0..peer_count).for_each(|index| cluster.start_peer(index));
        cluster.wait_for_convergence(Duration::from_secs(30));
        cluster.advance_time(Duration::from_secs(40));
        cluster.hosts.iter_mut().for_each(|host| host.events.clear());
        cluster
    }

    pub fn start_peer(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        let contact = Contact { peer_id: host.peer_id, address: get_address(index) };
        let config = RingConfig {
            local: PeerInfo {
                extra_position_count: host.extra_position_count,
                ..PeerInfo::new(contact, Incarnation(self.random.random()))
            },
            seeds: self.seeds.clone(),
            recent_neighbors: host.recent_neighbors.clone(),
            random_seed: self.random.random(),
        };
        host.ring = Some(Ring::new(self.now, config));
        host.is_powered = true;
        self.drain_outputs(index);
    }

    pub fn power_off(&mut self, index: usize) {
        self.hosts[index].ring = None;
        self.hosts[index].is_powered = false;
    }

    pub fn update_ring(&mut self, index: usize, update: impl FnOnce(&mut Ring, BootTime)) {
        update(self.hosts[index].ring.as_mut().expect("the peer runs"), self.now);
        self.drain_outputs(index);
    }

    pub fn set_extra_position_count(&mut self, index: usize, count: u8) {
        self.hosts[index].extra_position_count = count;
        if self.hosts[index].ring.is_some() {
            self.update_ring(index, |ring, now| {
                ring.update_local(now, |local| local.extra_position_count = count)
            });
        }
    }

    pub fn get_view(&self, index: usize) -> &View {
        self.hosts[index].ring.as_ref().expect("the peer runs").view()
    }

    /// Returns the hosts that run a peer, in ring order.
    pub fn list_running(&self) -> Vec<usize> {
        let mut indexes: Vec<_> =
            (0..self.hosts.len()).filter(|&index| self.hosts[index].ring.is_some()).collect();
        indexes.sort_by_key(|&index| self.hosts[index].peer_id);
        indexes
    }

    pub fn list_events(&self) -> impl Iterator<Item = &RingEvent> {
        self.hosts.iter().flat_map(|host| host.events.iter().map(|(_, event)| event))
    }

    pub fn count_silent_removals(&self) -> usize {
        self.list_events()
            .filter(|event| matches!(event, RingEvent::Down(_, DownReason::Silent)))
            .count()
    }

    /// Returns whether each peer's near neighbors are exactly the nearest peers on its side.
    pub fn is_converged(&self) -> bool {
        let running = self.list_running();
        (0..=self.hosts.iter().map(|host| host.side).max().unwrap_or(0)).all(|side| {
            let indexes = running.iter().filter(|&&index| self.hosts[index].side == side);
            let views = Vec::from_iter(indexes.map(|&index| self.get_view(index)));
            let points = sort_points(views.iter().map(|view| &**view.local()));
            let mut expected = Vec::from_iter((0..views.len()).map(|it| BTreeSet::from([it])));
            for (index, &(_, owner)) in points.iter().enumerate() {
                for step in [1, points.len() - 1] {
                    let mut side = vec![owner];
                    extend_distinct(&mut side, &points, index, step, NEAR_NEIGHBORS_PER_SIDE + 1);
                    expected[owner].extend(side);
                }
            }
            views.iter().zip(expected).all(|(view, owners)| {
                view.list_peers().eq(owners.into_iter().map(|owner| views[owner].local()))
            })
        })
    }

    /// Returns the time until `condition` held. Panics after `timeout`.
    #[track_caller]
    pub fn wait_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> Duration {
        let started_at = self.now;
        while !condition(self) {
            assert!(self.now - started_at < timeout, "the condition is false after {timeout:?}");
            self.advance_time(POLL_INTERVAL);
        }
        self.now - started_at
    }

    #[track_caller]
    pub fn wait_for_convergence(&mut self, timeout: Duration) -> Duration {
        self.wait_until(timeout, Self::is_converged)
    }

    /// Returns the number of peers that a greedy lookup contacts to reach the swarm of `key`.
    pub fn count_contacts(&self, mut index: usize, key: RingKey) -> usize {
        let mut contact_count = 1;
        while self.get_view(index).get_swarm(key).is_none() {
            index = get_index(self.get_view(index).list_nearest(key)[0].contact.address);
            contact_count += 1;
            assert!(contact_count <= self.hosts.len(), "the lookup of {key:?} does not terminate");
        }
        contact_count
    }

    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(entry) =
            self.queue.first_entry().filter(|entry| self.now.max(entry.key().0) <= end)
        {
            let ((time, _), (index, event)) = entry.remove_entry();
            let is_obsolete =
                matches!(event, Event::Timeout) && self.hosts[index].timer != Some(time);
            if !is_obsolete {
                self.now = self.now.max(time) + self.event_cost;
                self.handle_event(index, event);
            }
        }
        self.now = self.now.max(end);
    }

    fn handle_event(&mut self, index: usize, event: Event) {
        let (now, host) = (self.now, &mut self.hosts[index]);
        if host.paused_until > now {
            let paused_until = host.paused_until;
            if matches!(event, Event::Timeout) {
                host.timer = Some(paused_until);
            }
            return self.schedule_event(paused_until, index, event);
        }
        match (event, &mut host.ring) {
            (Event::Timeout, ring) => {
                host.timer = None;
                ring.iter_mut().for_each(|ring| ring.handle_timeout(now));
            }
            (Event::Failure(contact, failure), Some(ring)) => {
                ring.handle_connection_failure(now, contact, failure)
            }
            (Event::Message { target, message, .. }, Some(ring))
                if target.peer_id.is_none_or(|peer_id| peer_id == host.peer_id) =>
            {
                ring.handle_message(now, message.sender.peer_id(), message);
            }
            (
                Event::Message {
                    source, target: Target { address, peer_id: Some(peer_id) }, ..
                },
                _,
            ) if host.is_powered => {
                let failure =
                    Event::Failure(Contact { peer_id, address }, ConnectionFailure::Refused);
                self.schedule_event(now, source, failure);
            }
            _ => {}
        }
        self.drain_outputs(index);
    }

    fn drain_outputs(&mut self, index: usize) {
        while let Some(output) = self.hosts[index].ring.as_mut().and_then(Ring::poll_output) {
            match output {
                RingOutput::Send { target, message } => self.send_message(index, target, message),
                RingOutput::DialBack(contact) => {
                    let is_blocked =
                        self.blocked_dials.contains(&[index, get_index(contact.address)]);
                    let outcome =
                        if is_blocked { self.blocked_outcome } else { DialOutcome::Connected };
                    self.hosts[index].ring.as_mut().unwrap().finish_dial_back(contact, outcome);
                }
                RingOutput::Event(event) => self.hosts[index].events.push((self.now, event)),
                RingOutput::Persist(contacts) => self.hosts[index].recent_neighbors = contacts,
            }
        }
        let host = &mut self.hosts[index];
        let Some(ring) = &host.ring else { return };
        assert!(ring.view().count_neighbors() <= ring.view().get_neighbor_limit());
        if let Some(deadline) = ring.poll_timeout().map(|deadline| deadline.max(self.now))
            && host.timer.is_none_or(|timer| deadline < timer)
        {
            host.timer = Some(deadline);
            self.schedule_event(deadline, index, Event::Timeout);
        }
    }

    fn send_message(&mut self, source: usize, target: Target, message: RingMessage) {
        let destination = get_index(target.address);
        self.message_count += 1;
        self.hosts[source].suspect_message_count +=
            u64::from(matches!(message.body, RingBody::Suspect { .. }));
        let local_key = message.sender.peer_id().ring_key();
        self.link_search_count +=
            u64::from(matches!(message.body, RingBody::FindPeers { key } if key != local_key));
        self.sent_bytes += codec::encode_message(&message).len() as u64;
        let is_cut = self.hosts[source].side != self.hosts[destination].side
            || self
                .cut_pairs
                .iter()
                .any(|pair| pair.contains(&source) && pair.contains(&destination));
        if !is_cut && !self.random.random_bool(self.loss_probability) {
            let arrival = self.now + self.max_latency.mul_f64(self.random.random_range(0.1..1.0));
            self.schedule_event(arrival, destination, Event::Message { source, target, message });
        }
    }

    fn schedule_event(&mut self, time: BootTime, index: usize, event: Event) {
        self.event_count += 1;
        self.queue.insert((time, self.event_count), (index, event));
    }
}
