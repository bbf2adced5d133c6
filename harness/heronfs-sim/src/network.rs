//! Control connections: ordered delivery with stalls, resets, refusals and partitions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfs_peer::PeerInput;
use heronfs_proto::consensus::{MessageBody, RaftMessageKind};
use heronfs_proto::control::{PeerMessage, Target};
use heronfs_proto::replica::ReplicaBody;
use heronfs_proto::ring::DialOutcome;
use heronfs_proto::{Contact, Identity, PeerId, Role, codec};
use heronfs_ring::ConnectionFailure;
use rand::RngExt;

use crate::event::{Event, LocalEvent, Payload};
use crate::host::{HostState, get_address_index};
use crate::{HostId, IndexPeerLoad, NetworkConditions, Simulation};

/// The daemon's timeouts of the TCP and TLS handshakes.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(3500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

type MessageFilter = Box<dyn FnMut(HostId, HostId, &PeerMessage) -> bool>;

#[derive(Default)]
pub(crate) struct Network {
    pub conditions: NetworkConditions,
    /// The host that has each address.
    pub address_owners: Vec<HostId>,
    /// The partition loses only what a side sends to a higher side.
    pub is_one_way: bool,
    /// The (source, destination) pairs whose packets are lost.
    pub cut_links: BTreeSet<(HostId, HostId)>,
    /// The hosts that drop new inbound connections.
    pub firewalls: BTreeMap<HostId, Firewall>,
    /// Returns whether to discard a one-way message.
    pub message_filter: Option<MessageFilter>,
    /// The ends of the last message that was a step of an election, a recovery, a membership
    /// change or a drop. Random faults aim at those.
    pub last_protocol_step: Option<[HostId; 2]>,
    pub index_peer_load: IndexPeerLoad,
    /// Nothing from the source arrives at the destination before this time.
    stalled_until: BTreeMap<(HostId, HostId), Duration>,
    last_stall_end: Duration,
}

pub(crate) struct Firewall {
    pub enabled_at: Duration,
    /// The hosts that were dialed since then, whose packets pass.
    pub dialed_ids: BTreeSet<HostId>,
}

fn is_protocol_step(message: &PeerMessage) -> bool {
    use MessageBody::{Join, Promise, Raft, Remove, Seal, SnapshotPage};
    match message {
        PeerMessage::Replica(message) => {
            matches!(message.body, ReplicaBody::RequestWitness(_) | ReplicaBody::Witness(_))
        }
        PeerMessage::Consensus(message) => match &*message.body {
            Raft(message) => {
                matches!(message.kind, RaftMessageKind::Vote | RaftMessageKind::TimeoutNow)
                    || message.entries.iter().any(|entry| entry.is_configuration)
            }
            body => matches!(
                body,
                Join { .. } | Remove { .. } | Seal { .. } | Promise { .. } | SnapshotPage(_)
            ),
        },
        _ => false,
    }
}

impl Simulation {
    /// Advances until every stalled packet has arrived.
    pub(crate) fn wait_for_stalled_packets(&mut self) {
        self.advance_time(self.network.last_stall_end.saturating_sub(self.now));
    }

    pub(crate) fn resolve_target(&self, target: Target) -> HostId {
        self.network.address_owners[get_address_index(target.address)]
    }

    /// Returns whether a packet from `source` reaches the kernel of `destination`.
    pub(crate) fn is_reachable(&self, source: HostId, destination: HostId) -> bool {
        let (source_side, host) = (self.hosts[source.0].side, &self.hosts[destination.0]);
        let is_partitioned =
            source_side < host.side || (source_side > host.side && !self.network.is_one_way);
        host.is_on_network()
            && !is_partitioned
            && !self.network.cut_links.contains(&(source, destination))
    }

    /// Returns whether the kernel of `destination` answers a new connection from `source`.
    pub(crate) fn can_connect(&self, source: HostId, destination: HostId) -> bool {
        self.is_reachable(source, destination)
            && self.is_reachable(destination, source)
            && !self.network.firewalls.contains_key(&destination)
    }

    /// Opens a new connection from the peer on `source` to `contact`, and reports the outcome.
    pub(crate) fn dial_back(&mut self, source: HostId, contact: Contact) {
        let destination = self.resolve_target(contact.into());
        let (host, handshake_time) =
            (&self.hosts[destination.0], 4 * self.get_latency(source, destination));
        let (outcome, delay) = if !self.can_connect(source, destination) {
            (DialOutcome::Unreachable, CONNECT_TIMEOUT)
        } else if host.peer.is_none() || host.contact != contact {
            (DialOutcome::Unreachable, handshake_time)
        } else if host.state == HostState::Paused {
            (DialOutcome::HandshakeFailed, HANDSHAKE_TIMEOUT)
        } else {
            (DialOutcome::Connected, handshake_time)
        };
        let input = Box::new(PeerInput::DialBackFinished(contact, outcome));
        self.schedule_local(self.now + delay, source, LocalEvent::Input(input));
    }

    pub(crate) fn get_latency(&self, source: HostId, destination: HostId) -> Duration {
        let (pair, latency) =
            (source.0 as u64 * 0x9e37_79b9 + destination.0 as u64, &self.config.latency);
        let fraction = (pair ^ self.config.seed).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 54;
        latency.start + (latency.end - latency.start) * fraction as u32 / 1024
    }

    /// Returns when a packet that is sent now arrives, or `None` if it is lost.
    pub(crate) fn draw_arrival_time(
        &mut self,
        source: HostId,
        destination: HostId,
    ) -> Option<Duration> {
        if !self.is_reachable(source, destination) {
            return None;
        }
        let (conditions, link) = (self.network.conditions, (source, destination));
        if conditions.reset_probability > 0.0
            && self.random.random_bool(conditions.reset_probability)
        {
            self.network.stalled_until.remove(&link);
            self.report_failure(source, self.get_contact(destination), ConnectionFailure::Reset);
            self.report_failure(destination, self.get_contact(source), ConnectionFailure::Reset);
            return None;
        }
        let arrival_time = self.now + self.get_latency(source, destination);
        let arrival_time =
            arrival_time.max(self.network.stalled_until.get(&link).copied().unwrap_or_default());
        if conditions.stall_probability > 0.0
            && self.random.random_bool(conditions.stall_probability)
        {
            let stall = conditions.max_stall.mul_f64(self.random.random::<f64>().powi(4));
            self.network.stalled_until.insert(link, arrival_time + stall);
            self.network.last_stall_end = self.network.last_stall_end.max(arrival_time + stall);
            return Some(arrival_time + stall);
        }
        Some(arrival_time)
    }

    /// Tells the peer on `host_id`, if there is one, that its connection to `contact` failed.
    pub(crate) fn report_failure(
        &mut self,
        host_id: HostId,
        contact: Contact,
        failure: ConnectionFailure,
    ) {
        if self.hosts[host_id.0].peer.is_some() {
            let input = Box::new(PeerInput::ConnectionFailure(contact, failure));
            let arrival_time =
                self.now + self.get_latency(self.resolve_target(contact.into()), host_id);
            self.schedule_local(arrival_time, host_id, LocalEvent::Input(input));
        }
    }

    pub(crate) fn send_message(&mut self, source: HostId, target: Target, message: PeerMessage) {
        self.counters.message_count += 1;
        if self.config.counts_message_bytes {
            self.counters.message_bytes += codec::encode_message(&message).len() as u64;
        }
        let destination = self.resolve_target(target);
        if is_protocol_step(&message) {
            self.network.last_protocol_step = Some([source, destination]);
        }
        let filter = self.network.message_filter.as_mut();
        if !filter.is_some_and(|is_discarded| is_discarded(source, destination, &message)) {
            let sender_id = self.hosts[source.0].peer_id();
            self.send_packet(source, target, Payload::Message { sender_id, message });
        }
    }

    /// Returns whether the packet was queued.
    pub(crate) fn send_packet(&mut self, source: HostId, target: Target, payload: Payload) -> bool {
        let destination = self.resolve_target(target);
        let firewalls = &mut self.network.firewalls;
        firewalls.entry(source).and_modify(|it| _ = it.dialed_ids.insert(destination));
        if firewalls.get(&destination).is_some_and(|it| !it.dialed_ids.contains(&source)) {
            return false;
        }
        let Some(arrival_time) = self.draw_arrival_time(source, destination) else { return false };
        self.queue.push(
            arrival_time,
            (destination, Event::Packet { source, expected_id: target.peer_id, payload }),
        );
        true
    }

    pub(crate) fn receive_packet(
        &mut self,
        source: HostId,
        destination: HostId,
        expected_id: Option<PeerId>,
        payload: Payload,
    ) {
        let host = &self.hosts[destination.0];
        let is_accepted = host.is_on_network()
            && host.peer.is_some()
            && expected_id.is_none_or(|id| id == host.peer_id());
        if !is_accepted {
            let is_refused = host.is_on_network() && self.is_reachable(destination, source);
            if let Some(peer_id) = expected_id.filter(|_| is_refused) {
                let contact = Contact { peer_id, address: host.contact.address };
                self.report_failure(source, contact, ConnectionFailure::Refused);
            }
            if let Payload::Request { token, .. } = payload {
                self.fail_undelivered_call(token, is_refused);
            }
            return;
        }
        let payload = match self.check_roles(source, destination, payload) {
            Ok(payload) => payload,
            Err(Payload::Request { token, .. }) => return self.fail_undelivered_call(token, true),
            Err(_) => return,
        };
        match payload {
            Payload::Message { sender_id, message } => {
                if self.is_byzantine(destination) {
                    self.answer_with_forgery(source, &message);
                }
                self.handle_peer_input(destination, PeerInput::Message(sender_id, message));
            }
            Payload::Request { token, caller_id, request } => {
                let role =
                    if self.hosts[source.0].client.is_some() { Role::Admin } else { Role::Peer };
                let identity = Identity { key_id: caller_id, role, name: String::new() };
                self.receive_request(destination, token, identity, request);
            }
        }
    }
}
