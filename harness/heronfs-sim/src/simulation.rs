//! The state of a simulation and its event loop.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use heronfs_proto::{BlobId, BootTime, ChunkBitmap, ChunkId, Contact, PeerId, SegmentId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::byzantine::ByzantinePeer;
use crate::calls::Calls;
use crate::data_plane::{Catalog, DataPlane};
use crate::event::{Event, EventQueue, LocalEvent};
use crate::history::History;
use crate::host::{Host, HostState, build_address};
use crate::network::Network;
use crate::{HostId, PeerSettings, SimulationConfig};

/// The interval at which [`Simulation::wait_until`] evaluates its condition.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// More events than this for each host at one instant mean that a state machine spins.
const MAX_EVENTS_PER_INSTANT_AND_HOST: usize = 20_000;

/// Totals since the start of a simulation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// The events that were handled.
    pub event_count: u64,
    /// The one-way messages that were sent.
    pub message_count: u64,
    /// Their encoded size, if [`SimulationConfig::counts_message_bytes`].
    pub message_bytes: u64,
    /// The mutation requests that reached a peer, repeats included.
    pub mutation_count: u64,
    /// The same for the requests to confirm copies with their content.
    pub confirmation_count: u64,
    /// The queries about the status of blobs that reached a peer, hedges included.
    pub status_query_count: u64,
    /// The same for the hashes of segments.
    pub hash_query_count: u64,
    /// The chunks that pulls stored.
    pub pulled_chunk_count: u64,
    /// Those of them whose blobs were stored before the start.
    pub pulled_preloaded_chunk_count: u64,
    /// The intact chunks of live blobs that were deleted.
    pub dropped_chunk_count: u64,
    /// The chunks of dead blobs that were deleted.
    pub reclaimed_chunk_count: u64,
    /// The chunks that acknowledged edits reused.
    pub shared_chunk_count: u64,
}

/// A cluster in virtual time.
pub struct Simulation {
    pub(crate) config: SimulationConfig,
    pub(crate) now: Duration,
    pub(crate) random: ChaCha8Rng,
    pub(crate) queue: EventQueue<(HostId, Event)>,
    pub(crate) hosts: Vec<Host>,
    pub(crate) peer_hosts: Vec<HostId>,
    pub(crate) seeds: Vec<SocketAddr>,
    pub(crate) network: Network,
    /// The links, the disks and the block servers.
    pub data_plane: DataPlane,
    pub(crate) calls: Calls,
    pub(crate) byzantine_peer: Option<ByzantinePeer>,
    /// The hosts whose disks hold, or once held, a chunk of each segment.
    pub(crate) segment_hosts: BTreeMap<SegmentId, Vec<HostId>>,
    /// The blobs that any voter has declared dead, and when one first did.
    pub(crate) dead_blobs: BTreeMap<BlobId, Duration>,
    /// The indexes, which have never listed the preloaded blobs, answer that they are dead.
    pub(crate) is_dataset_deleted: bool,
    /// Each blob that a forced recovery lists, with each host on its side of the partition.
    pub(crate) surviving_copies: BTreeSet<(BlobId, HostId)>,
    /// For each blob whose commit was sent, the earliest time of a valid confirmation.
    pub(crate) confirmation_times: BTreeMap<BlobId, Duration>,
    pub(crate) acknowledged_blobs: BTreeSet<BlobId>,
    pub(crate) history: History,
    pub(crate) counters: Counters,
    /// Panics when a drop leaves too few copies. A model of a naive drop rule clears it.
    pub checks_drops: bool,
    trace_hasher: DefaultHasher,
    instant_event_count: usize,
}

impl Simulation {
    /// Creates a simulation without hosts.
    pub fn new(config: SimulationConfig) -> Self {
        Self {
            now: Duration::ZERO,
            random: ChaCha8Rng::seed_from_u64(config.seed),
            data_plane: DataPlane::new(config.hardware, !config.seed),
            config,
            queue: EventQueue::default(),
            hosts: Vec::new(),
            peer_hosts: Vec::new(),
            seeds: Vec::new(),
            network: Network::default(),
            calls: Calls::default(),
            byzantine_peer: None,
            segment_hosts: BTreeMap::new(),
            dead_blobs: BTreeMap::new(),
            is_dataset_deleted: false,
            surviving_copies: BTreeSet::new(),
            confirmation_times: BTreeMap::new(),
            acknowledged_blobs: BTreeSet::new(),
            history: History::default(),
            counters: Counters::default(),
            checks_drops: true,
            trace_hasher: DefaultHasher::new(),
            instant_event_count: 0,
        }
    }

    /// Returns the time since the start.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// Returns the totals so far.
    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// Returns the generator, for the random choices of a scenario.
    pub fn random(&mut self) -> &mut ChaCha8Rng {
        &mut self.random
    }

    /// Returns a hash of the time and the host of every event so far.
    pub fn get_trace_hash(&self) -> u64 {
        self.trace_hasher.finish()
    }

    /// Returns the ID and the address of a host.
    pub fn get_contact(&self, host_id: HostId) -> Contact {
        self.hosts[host_id.0].contact
    }

    /// Returns the hosts of all peers, running or not.
    pub fn list_peers(&self) -> Vec<HostId> {
        self.peer_hosts.clone()
    }

    /// Adds a powered-off host with a random key.
    pub(crate) fn add_host(&mut self, settings: PeerSettings) -> HostId {
        let host_id = HostId(self.hosts.len());
        let contact =
            Contact { peer_id: PeerId(self.random.random()), address: build_address(host_id.0) };
        let boot_offset = self.draw_duration(Duration::ZERO..Duration::from_secs(100_000));
        self.data_plane.add_host(&settings.zone);
        self.data_plane.stop_peer(host_id.0);
        self.hosts.push(Host::new(contact, boot_offset, settings));
        self.network.address_owners.push(host_id);
        host_id
    }

    /// Handles the events of the next `duration`.
    pub fn advance_time(&mut self, duration: Duration) {
        let deadline = self.now + duration;
        while self.handle_next_event(deadline) {}
    }

    /// Advances until `condition` holds, and returns how long that took. Panics after `timeout`.
    #[track_caller]
    pub fn wait_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Duration {
        let started_at = self.now;
        while !condition(self) {
            assert!(self.now - started_at < timeout, "the condition is false after {timeout:?}");
            self.advance_time(POLL_INTERVAL);
        }
        self.now - started_at
    }

    /// Handles one event, or advances to `deadline` and returns `false` if none is due by then.
    pub fn handle_next_event(&mut self, deadline: Duration) -> bool {
        self.advance_data_plane(deadline);
        let Some((time, (host_id, event))) = self.queue.pop_until(deadline) else {
            self.now = self.now.max(deadline);
            return false;
        };
        self.instant_event_count = if time == self.now { self.instant_event_count + 1 } else { 0 };
        assert!(
            self.instant_event_count < MAX_EVENTS_PER_INSTANT_AND_HOST * self.hosts.len(),
            "time does not advance past {time:?}: {host_id:?} handles {event:?}"
        );
        self.now = time;
        self.counters.event_count += 1;
        (time, host_id).hash(&mut self.trace_hasher);
        let host = &mut self.hosts[host_id.0];
        match (host.state, &event) {
            (HostState::Paused, _) | (HostState::Suspended, Event::Local { .. }) => {
                host.backlog.push(event)
            }
            _ => self.dispatch_event(host_id, event),
        }
        true
    }

    /// Runs the data plane until the next event of a host, or until `deadline`.
    fn advance_data_plane(&mut self, deadline: Duration) {
        loop {
            while let Some((host_id, event)) = self.data_plane.peer_events.pop_front() {
                self.schedule_local(self.data_plane.get_elapsed_time(), host_id, event);
            }
            let end_time = self.queue.get_next_time().map_or(deadline, |time| time.min(deadline));
            let catalog = StoredChunks { hosts: &self.hosts, segment_hosts: &self.segment_hosts };
            while self.data_plane.peer_events.is_empty() {
                if !self.data_plane.handle_next_event(end_time, &catalog) {
                    return;
                }
            }
        }
    }

    fn dispatch_event(&mut self, host_id: HostId, event: Event) {
        let _span = tracing::info_span!("event", time = ?self.now, host = host_id.0).entered();
        tracing::trace!(?event);
        let host = &self.hosts[host_id.0];
        match event {
            Event::Packet { source, expected_id, payload } => {
                self.receive_packet(source, host_id, expected_id, payload)
            }
            Event::Local { process_number, .. } if process_number != host.process_number => {}
            Event::Local { event: LocalEvent::Reply(token, reply), .. } => {
                self.complete_call(token, reply)
            }
            Event::Local { .. } if host.client.is_some() => self.handle_client_timeout(host_id),
            Event::Local { event, .. } => self.handle_peer_event(host_id, event),
        }
    }

    /// Queues `event` for the process that now runs on `host_id`.
    pub(crate) fn schedule_local(&mut self, time: Duration, host_id: HostId, event: LocalEvent) {
        let process_number = self.hosts[host_id.0].process_number;
        self.queue.push(time, (host_id, Event::Local { process_number, event }));
    }

    /// Makes sure that the process on `host_id` gets a timeout at `deadline`.
    pub(crate) fn arm_timer(&mut self, host_id: HostId, deadline: Option<BootTime>) {
        let host = &mut self.hosts[host_id.0];
        if let Some(time) = deadline.map(|deadline| host.convert_deadline(self.now, deadline))
            && host.timer.arm(time)
        {
            self.schedule_local(time, host_id, LocalEvent::Timeout);
        }
    }

    /// Queues `event` after the latency of one disk operation.
    pub(crate) fn schedule_disk_event(&mut self, host_id: HostId, event: LocalEvent) {
        let latency = self.draw_duration(self.config.disk_latency.clone());
        self.schedule_local(self.now + latency, host_id, event);
    }

    /// Returns a uniformly distributed duration.
    pub fn draw_duration(&mut self, range: Range<Duration>) -> Duration {
        self.random.random_range(range)
    }
}

/// The content of the disks, as the data plane sees it.
struct StoredChunks<'a> {
    hosts: &'a [Host],
    segment_hosts: &'a BTreeMap<SegmentId, Vec<HostId>>,
}

impl Catalog for StoredChunks<'_> {
    fn list_copies(&self, segment_id: SegmentId) -> Vec<(usize, ChunkBitmap)> {
        let host_ids = self.segment_hosts.get(&segment_id).into_iter().flatten();
        let copies = host_ids.map(|id| (id.0, self.hosts[id.0].disk.get_segment(segment_id).held));
        copies.filter(|&(_, chunks)| chunks != 0).collect()
    }

    fn check_copy(&self, host: usize, chunk_id: ChunkId) -> Option<bool> {
        let segment = self.hosts[host].disk.get_segment(chunk_id.segment_id());
        (segment.held & chunk_id.bit() != 0).then_some(segment.corrupt & chunk_id.bit() == 0)
    }
}

impl Drop for Simulation {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("the simulation of seed {} failed at {:?}", self.config.seed, self.now);
        }
    }
}
