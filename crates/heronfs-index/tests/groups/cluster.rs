//! A deterministic cluster of index services. Peers are numbered from 0.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use heronfs_index::{
    CatchUpLimits, DatabaseJob, DiskJob, HostedGroup, IndexConfig, IndexInput, IndexOutput,
    IndexService, IndexStatus, MemoryStorage, PeerHistory, ReplyToken,
};
use heronfs_proto::admin::IndexCondition;
use heronfs_proto::consensus::{CatchUpMessage, MessageBody, TARGET_VOTER_COUNT};
use heronfs_proto::control::Response;
use heronfs_proto::index::UnixTime;
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{
    BootTime, ChunkSize, Contact, FeatureLevel, Incarnation, PeerId, RingKey, VolumeId,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const VOLUME_NAME: &str = "data";
pub const SCRUB_PERIOD: Duration = Duration::from_secs(600);
/// The ring reports a silent peer as down after this long.
const DETECTION_DELAY: Duration = Duration::from_secs(3);
/// A peer drops a message that would wait for longer.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(3);
const SWARM_SIDE_COUNT: usize = 10;
/// With these, every state is large, and most entries are in an archive.
pub const SMALL_LIMITS: CatchUpLimits =
    CatchUpLimits { large_record_count: 0, retained_entry_count: 4 };

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub const fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Returns whether a message from the first peer to the second is delivered.
type Filter = Box<dyn FnMut(usize, usize, &MessageBody) -> bool>;

pub struct Peer {
    pub contact: Contact,
    /// It is updated as the daemon does. [`Cluster::replace_disk`] resets `has_seen_large_cluster`.
    pub history: PeerHistory,
    pub zone: String,
    /// Added to its wall clock.
    pub clock_error_seconds: i64,
    pub storage: MemoryStorage,
    pub hosting: Option<HostedGroup>,
    pub is_handover_complete: bool,
    pub index_condition: Option<IndexCondition>,
    pub status: IndexStatus,
    /// The range of the durations of its disk jobs.
    pub disk_latency: (Duration, Duration),
    /// The duration of each read of a database job.
    pub read_latency: Duration,
    /// The longest random delay before a database job runs, and before its end is delivered.
    pub max_job_delay: Duration,
    /// The number of reads from its disk outside jobs, which every group waits for.
    pub blocking_read_count: u64,
    /// By number. Each takes effect when its `DiskJobFinished` is delivered.
    disk_jobs: BTreeMap<u64, DiskJob>,
    service: Option<IndexService>,
    stopped_at: BootTime,
    paused_until: BootTime,
    /// When it will have processed the messages that are in transit to it.
    busy_until: BootTime,
    /// When its link will have carried the records and entries that are in transit to it.
    link_busy_until: BootTime,
    /// Inputs that were queued for an earlier process are dropped.
    start_count: u64,
}

pub struct Cluster {
    pub now: BootTime,
    pub random: ChaCha8Rng,
    pub volume_id: VolumeId,
    pub peers: Vec<Peer>,
    /// The range of one-way delays.
    pub latency: (Duration, Duration),
    /// The CPU time that a message takes at its recipient, which processes one at a time.
    pub message_cost: Duration,
    pub loss_probability: f64,
    /// Directed links that lose everything.
    pub cut_links: BTreeSet<(usize, usize)>,
    pub filter: Filter,
    /// The next response with a part of a key range claims to be complete. That resets this field.
    pub omits_next_ranges: bool,
    /// A power cut stores a random part of the running disk jobs' writes, instead of none.
    pub tears_writes: bool,
    pub message_count: u64,
    pub snapshot_page_count: u64,
    pub snapshot_bytes: usize,
    /// The number of entries that voters have sent to members that are catching up.
    pub fetched_entry_count: usize,
    /// The rate at which a peer receives those and Raft snapshots, which have a stream of their own.
    pub link_bytes_per_second: Option<f64>,
    pub catch_up_limits: CatchUpLimits,
    pub replies: BTreeMap<ReplyToken, Response>,
    /// Added to the wall clock of every peer.
    pub wall_clock_offset: Duration,
    pub feature_level: FeatureLevel,
    /// The root group's answer to whether the volume is deleted, or `None` while it is unavailable.
    pub is_volume_deleted: Option<bool>,
    /// Lookups find no registered voter.
    pub hides_registrations: bool,
    /// By arrival time and sequence number: the recipient, its start count and the input.
    queue: BTreeMap<(BootTime, u64), (usize, u64, IndexInput)>,
    /// By start time and sequence number: each database job that has yet to run, and its peer.
    delayed_jobs: BTreeMap<(BootTime, u64), (usize, DatabaseJob)>,
    last_arrivals: BTreeMap<(usize, usize), BootTime>,
    last_number: u64,
}

impl Cluster {
    /// Starts `peer_count` peers without a group.
    pub fn new(seed: u64, peer_count: usize) -> Self {
        let mut cluster = Self {
            now: BootTime::ZERO + seconds(100),
            random: ChaCha8Rng::seed_from_u64(seed),
            volume_id: VolumeId::new(VOLUME_NAME, seed),
            peers: Vec::new(),
            latency: (Duration::from_micros(100), milliseconds(2)),
            message_cost: Duration::ZERO,
            loss_probability: 0.0,
            cut_links: BTreeSet::new(),
            filter: Box::new(|_, _, _| true),
            omits_next_ranges: false,
            tears_writes: false,
            message_count: 0,
            snapshot_page_count: 0,
            snapshot_bytes: 0,
            fetched_entry_count: 0,
            link_bytes_per_second: None,
            catch_up_limits: CatchUpLimits::default(),
            replies: BTreeMap::new(),
            wall_clock_offset: Duration::ZERO,
            feature_level: FeatureLevel::MAX,
            is_volume_deleted: Some(false),
            hides_registrations: false,
            queue: BTreeMap::new(),
            delayed_jobs: BTreeMap::new(),
            last_arrivals: BTreeMap::new(),
            last_number: 0,
        };
        for _ in 0..peer_count {
            cluster.add_peer();
        }
        cluster
    }

    pub fn get_key(&self) -> RingKey {
        self.volume_id.ring_key()
    }

    /// Returns the wall clock of a peer without a clock error.
    pub fn get_wall_time(&self) -> UnixTime {
        UnixTime((self.now - BootTime::ZERO + self.wall_clock_offset).as_nanos() as i64)
    }

    pub fn add_peer(&mut self) -> usize {
        let peer = self.peers.len();
        let address = SocketAddr::from(([10, 0, (peer >> 8) as u8, peer as u8], 1));
        self.peers.push(Peer {
            contact: Contact { peer_id: PeerId(self.random.random()), address },
            history: PeerHistory { first_address: Some(address), has_seen_large_cluster: false },
            zone: String::new(),
            clock_error_seconds: 0,
            storage: MemoryStorage::default(),
            hosting: None,
            is_handover_complete: false,
            index_condition: None,
            status: IndexStatus::default(),
            disk_latency: Default::default(),
            read_latency: Duration::ZERO,
            max_job_delay: Duration::ZERO,
            blocking_read_count: 0,
            disk_jobs: BTreeMap::new(),
            service: None,
            stopped_at: BootTime::ZERO,
            paused_until: BootTime::ZERO,
            busy_until: BootTime::ZERO,
            link_busy_until: BootTime::ZERO,
            start_count: 0,
        });
        self.start(peer);
        peer
    }

    pub fn find_peer(&self, peer_id: PeerId) -> usize {
        self.peers.iter().position(|peer| peer.contact.peer_id == peer_id).unwrap()
    }

    pub fn is_running(&self, peer: usize) -> bool {
        self.peers[peer].service.is_some()
    }

    pub fn list_running(&self) -> Vec<usize> {
        (0..self.peers.len()).filter(|peer| self.is_running(*peer)).collect()
    }

    /// Starts a process on `peer`, after a power loss if one is running.
    pub fn start(&mut self, peer: usize) {
        self.power_off(peer);
        let (seed, peer) = (self.random.random(), &mut self.peers[peer]);
        let chunk_size = ChunkSize::try_from(64 << 10).unwrap();
        let config =
            IndexConfig { local: peer.contact, chunk_size, seed, scrub_period: SCRUB_PERIOD };
        peer.service = Some(IndexService::new(config, Box::new(peer.storage.clone())));
    }

    pub fn power_off(&mut self, peer: usize) {
        self.delayed_jobs.retain(|_, (owner, _)| *owner != peer);
        let peer = &mut self.peers[peer];
        let seed = ((self.now - BootTime::ZERO).as_nanos() ^ peer.contact.peer_id.0) as u64;
        let jobs = std::mem::take(&mut peer.disk_jobs).into_values().filter(|_| self.tears_writes);
        peer.storage.lose_power_during(seed, || jobs.for_each(DiskJob::run));
        if peer.service.take().is_some() {
            (peer.stopped_at, peer.paused_until) = (self.now, self.now);
        }
        (peer.hosting, peer.is_handover_complete) = (None, false);
        peer.status = IndexStatus::default();
        peer.start_count += 1;
    }

    pub fn pause(&mut self, peer: usize, duration: Duration) {
        self.peers[peer].paused_until = self.now + duration;
    }

    /// Restarts `peer` with the disk `storage`.
    pub fn replace_disk(&mut self, peer: usize, storage: MemoryStorage) {
        self.power_off(peer);
        self.peers[peer].storage = storage;
        self.peers[peer].history.has_seen_large_cluster = false;
        self.start(peer);
    }

    /// Stops `peer` for good, and starts a new peer at its address. Returns the new one.
    pub fn wipe_peer(&mut self, peer: usize) -> usize {
        self.power_off(peer);
        let (new_peer, address) = (self.add_peer(), self.peers[peer].contact.address);
        self.peers[new_peer].contact.address = address;
        self.peers[new_peer].history.first_address = Some(address);
        self.start(new_peer);
        new_peer
    }

    /// Updates the history of each running peer with the peers that it reaches.
    fn observe_neighbors(&mut self) {
        let is_root_available = self.is_volume_deleted.is_some();
        let running = self.list_running();
        for &peer in &running {
            let neighbors =
                running.iter().filter(|other| !self.cut_links.contains(&(**other, peer)));
            if !self.peers[peer].history.has_seen_large_cluster
                && neighbors.count() > TARGET_VOTER_COUNT
                && is_root_available
            {
                self.peers[peer].history =
                    PeerHistory { first_address: None, has_seen_large_cluster: true };
            }
        }
    }

    /// Cuts every link between `side` and the other peers.
    pub fn isolate(&mut self, side: &[usize]) {
        for other in (0..self.peers.len()).filter(|peer| !side.contains(peer)) {
            self.cut_links.extend(side.iter().flat_map(|peer| [(*peer, other), (other, *peer)]));
        }
    }

    pub fn heal(&mut self) {
        self.cut_links.clear();
        self.filter = Box::new(|_, _, _| true);
    }

    pub fn generate_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// Gives `input` to `peer` in the next step.
    pub fn inject(&mut self, peer: usize, input: IndexInput) {
        self.enqueue(self.now, peer, input);
    }

    fn enqueue(&mut self, time: BootTime, peer: usize, input: IndexInput) {
        let key = (time, self.generate_number());
        self.queue.insert(key, (peer, self.peers[peer].start_count, input));
    }

    /// Returns the swarm of the group's key as `observer` sees it.
    pub fn list_swarm(&self, observer: usize) -> Vec<usize> {
        self.list_swarm_of(self.get_key(), observer)
    }

    fn list_swarm_of(&self, key: RingKey, observer: usize) -> Vec<usize> {
        let is_visible = |peer: &usize| {
            (self.is_running(*peer) || self.now - self.peers[*peer].stopped_at < DETECTION_DELAY)
                && !self.cut_links.contains(&(*peer, observer))
        };
        let mut swarm: Vec<_> = (0..self.peers.len()).filter(is_visible).collect();
        let get_ring_key = |peer: &usize| self.peers[*peer].contact.peer_id.ring_key();
        swarm.sort_by_key(|peer| key.clockwise_distance_to(get_ring_key(peer)));
        if swarm.len() > 2 * SWARM_SIDE_COUNT {
            swarm.drain(SWARM_SIDE_COUNT..swarm.len() - SWARM_SIDE_COUNT);
        }
        swarm
    }

    /// Adds the records and the fetched entries in `body` to the counts, and returns their size.
    fn count_bulk_data(&mut self, body: &MessageBody) -> usize {
        let data = match body {
            MessageBody::SnapshotPage(page) => &page.data,
            MessageBody::CatchUp { message: CatchUpMessage::Records { data, .. }, .. } => data,
            MessageBody::CatchUp { message: CatchUpMessage::Entries { entries, .. }, .. } => {
                self.fetched_entry_count += entries.len();
                return entries.iter().map(|entry| entry.data.len()).sum();
            }
            _ => return 0,
        };
        self.snapshot_page_count += 1;
        self.snapshot_bytes += data.len();
        data.len()
    }

    fn handle_output(&mut self, source: usize, output: IndexOutput) {
        match output {
            IndexOutput::CheckDeletion(volume_id)
            | IndexOutput::ConfirmVolume { volume_id, .. }
                if self.is_volume_deleted == Some(true) && volume_id == self.volume_id =>
            {
                self.inject(source, IndexInput::VolumeDeleted(volume_id));
            }
            IndexOutput::ConfirmVolume { volume_id, request_time }
                if self.is_volume_deleted.is_some() =>
            {
                self.inject(source, IndexInput::VolumeConfirmed { volume_id, request_time });
            }
            IndexOutput::CheckDeletion(_)
            | IndexOutput::ConfirmVolume { .. }
            | IndexOutput::DatabaseMissing => {}
            IndexOutput::Send { to, mut message } => {
                // No root group runs here. Each peer reports as if it had caught up with one.
                if let MessageBody::State(state) = &mut *message.body {
                    state.lacks_root_state = false;
                }
                if let MessageBody::CatchUp { message, .. } = &mut *message.body
                    && let CatchUpMessage::Records { remaining_ranges, .. } = message
                    && !remaining_ranges.is_empty()
                    && std::mem::take(&mut self.omits_next_ranges)
                {
                    remaining_ranges.clear();
                }
                let target = self.peers.iter().position(|peer| peer.contact == to);
                let target = target.unwrap_or_else(|| self.find_peer(to.peer_id));
                assert_ne!(source, target, "peer {source} sent a message to itself");
                self.message_count += 1;
                let bulk_bytes = self.count_bulk_data(&message.body);
                if self.peers[target].contact == to
                    && !self.cut_links.contains(&(source, target))
                    && !self.random.random_bool(self.loss_probability)
                    && (self.filter)(source, target, &message.body)
                {
                    let delay = self.random.random_range(self.latency.0..=self.latency.1);
                    let sender = self.peers[source].contact.peer_id;
                    if let Some(rate) =
                        self.link_bytes_per_second.filter(|_| message.body.is_bulk())
                    {
                        let busy_until = &mut self.peers[target].link_busy_until;
                        *busy_until = self.now.max(*busy_until)
                            + Duration::from_secs_f64(bulk_bytes as f64 / rate);
                        let arrival = *busy_until + delay;
                        return self.enqueue(
                            arrival,
                            target,
                            IndexInput::Message { sender, message },
                        );
                    }
                    let busy_until = &mut self.peers[target].busy_until;
                    if *busy_until - self.now > MAX_QUEUE_DELAY {
                        return;
                    }
                    *busy_until = self.now.max(*busy_until) + self.message_cost;
                    let delay = delay + (*busy_until - self.now);
                    let arrival = self.last_arrivals.entry((source, target)).or_default();
                    *arrival = (self.now + delay).max(*arrival);
                    let arrival = *arrival;
                    self.enqueue(arrival, target, IndexInput::Message { sender, message });
                }
            }
            IndexOutput::Reply { token, response } => {
                assert!(
                    self.replies.insert(token, response).is_none(),
                    "token {token} has two replies"
                );
            }
            IndexOutput::FindPeers(group) => {
                let describe = |peer: &Peer| {
                    Arc::new(PeerInfo {
                        zone: peer.zone.clone(),
                        ..PeerInfo::new(peer.contact, Incarnation(0))
                    })
                };
                let swarm = self
                    .list_swarm_of(group, source)
                    .into_iter()
                    .map(|peer| describe(&self.peers[peer]))
                    .collect();
                let voters = self
                    .peers
                    .iter()
                    .filter(|peer| peer.hosting.is_some() && !self.hides_registrations)
                    .map(|peer| peer.contact)
                    .collect();
                self.enqueue(
                    self.now + self.latency.0,
                    source,
                    IndexInput::Peers { group, swarm, voters },
                );
            }
            IndexOutput::FindAddress(peer_id) => {
                let peer = self.find_peer(peer_id);
                if self.list_swarm_of(peer_id.ring_key(), source).contains(&peer) {
                    let input = IndexInput::Address(self.peers[peer].contact);
                    self.enqueue(self.now + self.latency.0, source, input);
                }
            }
            IndexOutput::Hosting { status, .. } => self.peers[source].hosting = status,
            IndexOutput::Status(status) => self.peers[source].status = status,
            IndexOutput::Revoked(_) => {}
            IndexOutput::HandoverComplete => self.peers[source].is_handover_complete = true,
            IndexOutput::ScrubFinished(condition) => {
                self.peers[source].index_condition = Some(condition)
            }
        }
    }

    fn generate_job_delay(&mut self, peer: usize) -> Duration {
        let max_delay = self.peers[peer].max_job_delay;
        if max_delay.is_zero() {
            max_delay
        } else {
            self.random.random_range(Duration::ZERO..max_delay)
        }
    }

    fn run_job(&mut self, peer: usize, job: DatabaseJob) {
        let delay = self.generate_job_delay(peer);
        let Peer { storage, read_latency, .. } = &self.peers[peer];
        let (initial_read_count, input) = (storage.count_reads(), job.run());
        let read_duration = *read_latency * (storage.count_reads() - initial_read_count) as u32;
        self.enqueue(self.now + read_duration + delay, peer, input);
    }

    /// Runs the next event, if it is at or before `limit`. Otherwise moves the time to `limit`.
    pub fn step(&mut self, limit: BootTime) {
        let timers = self.peers.iter().enumerate().filter_map(|(index, peer)| {
            Some((peer.service.as_ref()?.poll_timeout()?.max(peer.paused_until), index))
        });
        let timer = timers.min().filter(|(time, _)| *time <= limit);
        let input_limit = timer.map_or(limit, |(time, _)| time).max(self.now);
        let job_limit =
            self.queue.first_key_value().map_or(input_limit, |(key, _)| key.0.min(input_limit));
        if let Some(entry) = self.delayed_jobs.first_entry().filter(|it| it.key().0 <= job_limit) {
            let ((time, _), (peer, job)) = entry.remove_entry();
            self.now = self.now.max(time);
            return self.run_job(peer, job);
        }
        let (time, peer, input) =
            match self.queue.first_entry().filter(|entry| entry.key().0 <= input_limit) {
                Some(entry) => {
                    let ((time, number), (peer, start_count, input)) = entry.remove_entry();
                    let Peer { paused_until, .. } = self.peers[peer];
                    if time < paused_until {
                        self.queue.insert((paused_until, number), (peer, start_count, input));
                        return;
                    }
                    (time, peer, (start_count == self.peers[peer].start_count).then_some(input))
                }
                None => match timer {
                    Some((time, peer)) => (time, peer, None),
                    None => return self.now = limit,
                },
            };
        self.now = self.now.max(time);
        let clock_error = self.peers[peer].clock_error_seconds * 1_000_000_000;
        let wall_time = UnixTime(self.get_wall_time().0 + clock_error);
        let Peer { service: Some(service), disk_jobs, history, storage, .. } =
            &mut self.peers[peer]
        else {
            return;
        };
        if let Some(IndexInput::DiskJobFinished { number, .. }) = input {
            disk_jobs.remove(&number).expect("the job is running").run();
        }
        let initial_read_count = storage.count_reads();
        service.set_feature_level(self.feature_level);
        service.set_catch_up_limits(self.catch_up_limits);
        service.handle_input(self.now, wall_time, IndexInput::SetHistory(*history));
        match input {
            Some(input) => service.handle_input(self.now, wall_time, input),
            None => service.handle_timeout(self.now, wall_time),
        }
        // Like the daemon, pass all of a peer's queued inputs before polling.
        let next = self.queue.first_key_value();
        if next.is_some_and(|((time, _), (next_peer, ..))| *time <= self.now && *next_peer == peer)
        {
            self.peers[peer].blocking_read_count += storage.count_reads() - initial_read_count;
            return;
        }
        let outputs: Vec<_> = std::iter::from_fn(|| service.poll_output()).collect();
        let blocking_read_count = storage.count_reads() - initial_read_count;
        let jobs = Vec::from_iter(std::iter::from_fn(|| service.poll_database_job()));
        for job in Vec::from_iter(std::iter::from_fn(|| service.poll_disk_job())) {
            let number = job.number();
            self.peers[peer].disk_jobs.insert(number, job);
            let (min, max) = self.peers[peer].disk_latency;
            let duration = if min == max { min } else { self.random.random_range(min..max) };
            self.enqueue(
                self.now + duration,
                peer,
                IndexInput::DiskJobFinished { number, duration },
            );
        }
        self.peers[peer].blocking_read_count += blocking_read_count;
        for job in jobs {
            if self.peers[peer].max_job_delay.is_zero() {
                self.run_job(peer, job);
            } else {
                let key = (self.now + self.generate_job_delay(peer), self.generate_number());
                self.delayed_jobs.insert(key, (peer, job));
            }
        }
        outputs.into_iter().for_each(|output| self.handle_output(peer, output));
    }

    /// Runs until `condition` holds, and returns `false` if it does not within `timeout`.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> bool {
        const MAX_STEPS_PER_INSTANT: u32 = 200_000;
        let (deadline, mut step_count) = (self.now + timeout, 0);
        self.observe_neighbors();
        while !condition(self) {
            let previous = self.now;
            if previous >= deadline {
                return false;
            }
            self.step(deadline);
            step_count = if self.now == previous { step_count + 1 } else { 0 };
            assert!(step_count < MAX_STEPS_PER_INSTANT, "a service spins at {previous:?}");
        }
        true
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }
}
