//! Runs `ReplicaControl` instances over a modelled ring, network and disk.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use heronfs_proto::index::BlobStatus;
use heronfs_proto::replica::ReplicaBody;
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{
    BlobId, BootTime, ChunkBitmap, ChunkId, ClusterParameters, Contact, Epochs, Hash, Incarnation,
    PeerId, RingKey, SegmentId, VolumeId,
};
use heronfs_replica::{
    ChunkRead, ChunkReadResult, DeleteReason, IndexAnswer, IndexCheck, ReplicaConfig,
    ReplicaControl, ReplicaInput, ReplicaOutput,
};
use heronfs_ring::{DownReason, RingEvent, View};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};

/// The chunks of every test segment.
pub const CHUNKS: ChunkBitmap = 0xff;
pub const CHUNK_COUNT: usize = CHUNKS.count_ones() as usize;
const PULL_DURATION: Duration = Duration::from_millis(100);

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn create_segment_id(sequence: u64) -> SegmentId {
    SegmentId { blob_id: BlobId { volume_id: VolumeId(1), epoch: 0, sequence }, index: 0 }
}

pub struct Peer {
    pub info: PeerInfo,
    pub disk: BTreeMap<SegmentId, ChunkBitmap>,
    pub metadata: BTreeMap<SegmentId, Vec<u8>>,
    /// Chunks that fail verification.
    pub corrupt: BTreeSet<SegmentId>,
    /// Chunks that a re-hash reports as lost, once.
    pub damaged_chunks: BTreeSet<ChunkId>,
    /// Segments whose chunks have other hashes than the index lists.
    pub foreign: BTreeSet<SegmentId>,
    /// The epochs in the answers that it gets from the index.
    pub epochs: Option<Epochs>,
    pub hash_check_count: usize,
    /// Its pulls never finish.
    pub is_disk_stalled: bool,
    pub timer_lateness: Duration,
    pub process: Option<(ReplicaControl, View)>,
    pub pulls: BTreeSet<ChunkId>,
    /// The sources of the latest pull of each chunk.
    pub pull_sources: BTreeMap<ChunkId, Vec<Contact>>,
    /// The volume of each of its blob checks.
    pub checked_volume_ids: Vec<VolumeId>,
}

enum Event {
    Input(ReplicaInput),
    Pull(ChunkId, Vec<Contact>),
    Delete(SegmentId, ChunkBitmap, DeleteReason),
    Timeout,
}

/// Returns the delay of a message from the first peer to the second, or `None` to lose it.
type MessageFilter = Box<dyn FnMut(usize, usize, &ReplicaBody) -> Option<Duration>>;

pub struct Cluster {
    pub now: BootTime,
    pub config: ReplicaConfig,
    pub peers: Vec<Peer>,
    pub rng: ChaCha8Rng,
    pub message_filter: MessageFilter,
    pub chunk_length: u32,
    pub delete_duration: Duration,
    pub lookup_duration: Duration,
    /// The most CPU time that one call of a `ReplicaControl` has used.
    pub longest_turn: Duration,
    pub dead_blob_ids: BTreeSet<BlobId>,
    pub is_index_reachable: bool,
    pub pull_count: usize,
    /// The blob checks of peers that store nothing, which can only precede a pull.
    pub pull_check_count: usize,
    pub checked_blob_count: usize,
    pub drop_count: usize,
    /// The most chunks that one read re-hashes.
    pub max_verified_count: usize,
    pub verified_chunk_count: usize,
    pub message_count: usize,
    /// The distinct successive copy counts of each chunk on the disks of running peers.
    pub histories: BTreeMap<ChunkId, Vec<usize>>,
    events: BTreeMap<(BootTime, u64), (usize, Incarnation, Event)>,
    event_count: u64,
    timeouts: BTreeMap<usize, BootTime>,
}

impl Cluster {
    /// Creates `peer_count` peers that are not running.
    pub fn new(seed: u64, peer_count: usize) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let create_peer = |index: usize| {
            let address = SocketAddr::from(([10, 0, 0, 1], index as u16));
            Peer {
                info: PeerInfo::new(
                    Contact { peer_id: PeerId(rng.random()), address },
                    Incarnation(0),
                ),
                disk: BTreeMap::new(),
                metadata: BTreeMap::new(),
                corrupt: BTreeSet::new(),
                damaged_chunks: BTreeSet::new(),
                foreign: BTreeSet::new(),
                epochs: None,
                hash_check_count: 0,
                is_disk_stalled: false,
                timer_lateness: Duration::ZERO,
                process: None,
                pulls: BTreeSet::new(),
                pull_sources: BTreeMap::new(),
                checked_volume_ids: Vec::new(),
            }
        };
        Self {
            now: BootTime::ZERO,
            config: ReplicaConfig::new(ClusterParameters::default(), 0, seed),
            peers: (0..peer_count).map(create_peer).collect(),
            rng,
            message_filter: Box::new(|_, _, _| Some(Duration::from_millis(1))),
            chunk_length: ClusterParameters::default().chunk_size.bytes() as u32,
            delete_duration: Duration::from_millis(1),
            lookup_duration: Duration::from_millis(2),
            longest_turn: Duration::ZERO,
            dead_blob_ids: BTreeSet::new(),
            is_index_reachable: true,
            pull_count: 0,
            pull_check_count: 0,
            checked_blob_count: 0,
            drop_count: 0,
            max_verified_count: usize::MAX,
            verified_chunk_count: 0,
            message_count: 0,
            histories: BTreeMap::new(),
            events: BTreeMap::new(),
            event_count: 0,
            timeouts: BTreeMap::new(),
        }
    }

    /// Returns all peers, running or not, alternating between the two sides of `key`.
    pub fn list_by_distance(&self, key: RingKey) -> Vec<usize> {
        let mut indexes: Vec<_> = (0..self.peers.len()).collect();
        indexes.sort_by_key(|&index| {
            key.clockwise_distance_to(self.peers[index].info.peer_id().ring_key())
        });
        let select = |position| {
            if position % 2 == 0 { position / 2 } else { indexes.len() - 1 - position / 2 }
        };
        (0..indexes.len()).map(|position| indexes[select(position)]).collect()
    }

    /// Puts a segment on the disks of the `copy_count` peers nearest to its key, and returns them.
    pub fn insert_segment(&mut self, segment_id: SegmentId, copy_count: usize) -> Vec<usize> {
        let holders = self.list_by_distance(segment_id.ring_key())[..copy_count].to_vec();
        for &index in &holders {
            self.peers[index].disk.insert(segment_id, CHUNKS);
        }
        holders
    }

    /// Uploads a segment to the first `copy_count` peers of the placement answer, and returns them.
    pub fn upload_segment(&mut self, segment_id: SegmentId, copy_count: usize) -> Vec<usize> {
        let holders = self.list_placement(segment_id)[..copy_count].to_vec();
        for chunk_id in segment_id.list_chunks(CHUNKS) {
            for &index in &holders {
                self.upload_chunk(index, chunk_id);
            }
        }
        holders
    }

    pub fn upload_chunk(&mut self, index: usize, chunk_id: ChunkId) {
        let (control, view) = self.peers[index].process.as_mut().unwrap();
        assert!(control.begin_upload(self.now, view, chunk_id));
        *self.peers[index].disk.entry(chunk_id.segment_id()).or_default() |= chunk_id.bit();
        self.deliver(index, ReplicaInput::UploadFinished { chunk_id, is_stored: true });
    }

    pub fn list_placement(&self, segment_id: SegmentId) -> Vec<usize> {
        let mut processes = self.peers.iter().filter_map(|peer| peer.process.as_ref());
        let contacts =
            processes.find_map(|(control, view)| control.list_placement(view, segment_id));
        contacts.unwrap().into_iter().map(get_index).collect()
    }

    /// Returns the holders in the answer of the running peer nearest to the segment's key.
    pub fn look_up_holders(&self, segment_id: SegmentId) -> BTreeSet<usize> {
        let mut indexes = self.list_by_distance(segment_id.ring_key()).into_iter();
        let (control, view) = indexes.find_map(|index| self.peers[index].process.as_ref()).unwrap();
        let holders = control.list_holders(view, segment_id).unwrap_or_default();
        holders.into_iter().map(|holder| get_index(holder.contact)).collect()
    }

    /// Returns the running peers that have any chunk of the segment on disk.
    pub fn list_holders(&self, segment_id: SegmentId) -> BTreeSet<usize> {
        let is_holder = |peer: &Peer| {
            peer.process.is_some() && peer.disk.get(&segment_id).is_some_and(|held| *held != 0)
        };
        (0..self.peers.len()).filter(|&index| is_holder(&self.peers[index])).collect()
    }

    fn count_chunk_copies(&self, chunk_id: ChunkId) -> usize {
        let running = self.peers.iter().filter(|peer| peer.process.is_some());
        running
            .filter_map(|peer| peer.disk.get(&chunk_id.segment_id()))
            .filter(|held| *held & chunk_id.bit() != 0)
            .count()
    }

    #[track_caller]
    pub fn assert_copy_count(&self, segment_id: SegmentId, expected_count: usize) {
        let counts: Vec<_> =
            segment_id.list_chunks(CHUNKS).map(|id| self.count_chunk_copies(id)).collect();
        assert_eq!(counts, [expected_count; CHUNK_COUNT], "copy counts of {segment_id:?}");
    }

    /// Returns the lowest and the highest count that a pull or a deletion has produced.
    pub fn get_count_bounds(&self) -> (usize, usize) {
        let counts = self.histories.values().flatten().copied();
        (counts.clone().min().unwrap(), counts.max().unwrap())
    }

    pub fn start_all(&mut self) {
        self.start_peers(0..self.peers.len());
    }

    pub fn start_peers(&mut self, indexes: impl IntoIterator<Item = usize>) {
        let indexes: BTreeSet<_> = indexes.into_iter().collect();
        for &index in &indexes {
            let info = &mut self.peers[index].info;
            (info.incarnation, info.leaving) = (Incarnation(self.rng.random()), false);
        }
        let is_live =
            |index: &usize| indexes.contains(index) || self.peers[*index].process.is_some();
        let live: Vec<_> = (0..self.peers.len())
            .filter(is_live)
            .map(|index| self.peers[index].info.clone())
            .collect();
        for &index in &indexes {
            let peer = &mut self.peers[index];
            let view = View::from_peers(peer.info.clone(), live.iter().cloned());
            let start_unix_seconds = (self.now - BootTime::ZERO).as_secs();
            let config = ReplicaConfig { start_unix_seconds, ..self.config.clone() };
            let inventory = peer.disk.clone().into_iter().filter(|(_, held)| *held != 0).collect();
            let control =
                ReplicaControl::new(self.now, &view, config, inventory, peer.metadata.clone());
            peer.process = Some((control, view));
            peer.pulls.clear();
        }
        self.update_views();
        indexes.into_iter().for_each(|index| self.drain_outputs(index));
    }

    pub fn stop_peers(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.peers[index].process = None;
            self.timeouts.remove(&index);
        }
        self.update_views();
    }

    pub fn update_peer(&mut self, index: usize, update: impl FnOnce(&mut PeerInfo)) {
        update(&mut self.peers[index].info);
        self.update_views();
        self.deliver(index, ReplicaInput::Ring(RingEvent::LocalChanged));
    }

    fn list_running(&self) -> Vec<PeerInfo> {
        self.peers
            .iter()
            .filter(|peer| peer.process.is_some())
            .map(|peer| peer.info.clone())
            .collect()
    }

    fn update_views(&mut self) {
        let running = self.list_running();
        for local in &running {
            let index = get_index(local.contact);
            let view = View::from_peers(local.clone(), running.iter().cloned());
            let previous =
                std::mem::replace(&mut self.peers[index].process.as_mut().unwrap().1, view.clone());
            for peer in
                previous.list_neighbors().filter(|peer| view.get_peer(peer.peer_id()).is_none())
            {
                let is_live = self.peers[get_index(peer.contact)].process.is_some();
                let reason = if is_live { DownReason::Displaced } else { DownReason::Silent };
                self.deliver(index, ReplicaInput::Ring(RingEvent::Down(peer.clone(), reason)));
            }
            for peer in view.list_neighbors() {
                let event = match previous.get_peer(peer.peer_id()) {
                    None => RingEvent::Up(peer.clone()),
                    Some(old) if old.incarnation != peer.incarnation => {
                        RingEvent::Restarted(peer.clone())
                    }
                    Some(old) if old != peer => RingEvent::Changed(peer.clone()),
                    Some(_) => continue,
                };
                self.deliver(index, ReplicaInput::Ring(event));
            }
        }
    }

    pub fn deliver(&mut self, index: usize, input: ReplicaInput) {
        self.run_turn(index, |control, now, view| control.handle_input(now, view, input));
    }

    pub fn run_turn(
        &mut self,
        index: usize,
        turn: impl FnOnce(&mut ReplicaControl, BootTime, &View),
    ) {
        let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        let (control, view) = self.peers[index].process.as_mut().unwrap();
        let start_time = get_cpu_time();
        turn(control, self.now, view);
        self.longest_turn = self.longest_turn.max(get_cpu_time() - start_time);
        self.drain_outputs(index);
    }

    pub fn advance_time(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end_time)
        {
            let ((time, _), (index, incarnation, event)) = entry.remove_entry();
            self.now = time;
            if self.peers[index].process.is_some()
                && self.peers[index].info.incarnation == incarnation
            {
                self.handle_event(index, event);
            }
        }
        self.now = end_time;
    }

    fn handle_event(&mut self, index: usize, event: Event) {
        match event {
            Event::Input(input) => self.deliver(index, input),
            Event::Timeout if self.timeouts.get(&index) == Some(&self.now) => {
                self.timeouts.remove(&index);
                self.run_turn(index, ReplicaControl::handle_timeout);
            }
            Event::Pull(chunk_id, sources) if self.peers[index].pulls.remove(&chunk_id) => {
                let holders = self.list_holders(chunk_id.segment_id());
                let source = sources.into_iter().map(get_index).find(|it| holders.contains(it));
                let stored_length = source.map(|_| self.chunk_length);
                if let Some(source) = source {
                    if self.peers[source].foreign.contains(&chunk_id.segment_id()) {
                        self.peers[index].foreign.insert(chunk_id.segment_id());
                    }
                    *self.peers[index].disk.entry(chunk_id.segment_id()).or_default() |=
                        chunk_id.bit();
                    self.pull_count += 1;
                    self.record_count(chunk_id);
                }
                self.deliver(index, ReplicaInput::PullFinished { chunk_id, stored_length });
            }
            Event::Delete(segment_id, chunks, reason) => {
                *self.peers[index].disk.entry(segment_id).or_default() &= !chunks;
                if self.peers[index].disk[&segment_id] == 0 {
                    self.peers[index].foreign.remove(&segment_id);
                }
                self.drop_count +=
                    if reason == DeleteReason::Dropped { chunks.count_ones() as usize } else { 0 };
                segment_id.list_chunks(chunks).for_each(|chunk_id| self.record_count(chunk_id));
                self.deliver(index, ReplicaInput::DeleteFinished(segment_id, chunks));
            }
            Event::Timeout | Event::Pull(..) => {}
        }
    }

    fn record_count(&mut self, chunk_id: ChunkId) {
        let count = self.count_chunk_copies(chunk_id);
        self.histories.entry(chunk_id).or_default().push(count);
    }

    fn schedule(&mut self, delay: Duration, index: usize, event: Event) {
        self.event_count += 1;
        self.events.insert(
            (self.now + delay, self.event_count),
            (index, self.peers[index].info.incarnation, event),
        );
    }

    fn drain_outputs(&mut self, index: usize) {
        while let Some(output) = self.peers[index].process.as_mut().unwrap().0.poll_output() {
            self.handle_output(index, output);
        }
        let deadline = self.peers[index].process.as_ref().unwrap().0.poll_timeout().unwrap();
        let time = (deadline + self.peers[index].timer_lateness).max(self.now);
        if self.timeouts.insert(index, time) != Some(time) {
            self.schedule(time - self.now, index, Event::Timeout);
        }
    }

    fn handle_output(&mut self, index: usize, output: ReplicaOutput) {
        let peer = &mut self.peers[index];
        match &output {
            ReplicaOutput::CheckIndex(IndexCheck::Hashes(_)) => peer.hash_check_count += 1,
            ReplicaOutput::CheckIndex(check) => peer.checked_volume_ids.push(check.get_volume_id()),
            _ => {}
        }
        let input = match output {
            ReplicaOutput::Send(contact, message) => {
                self.message_count += 1;
                let sender_id = peer.info.peer_id();
                if let Some(delay) = (self.message_filter)(index, get_index(contact), &message.body)
                {
                    self.schedule(
                        delay,
                        get_index(contact),
                        Event::Input(ReplicaInput::Message(sender_id, message)),
                    );
                }
                return;
            }
            ReplicaOutput::Pull { chunk_id, sources, .. } => {
                assert!(peer.pulls.insert(chunk_id), "{chunk_id} is pulled twice");
                assert!(peer.pulls.len() <= heronfs_replica::MAX_ACTIVE_PULL_COUNT);
                peer.pull_sources.insert(chunk_id, sources.clone());
                if !peer.is_disk_stalled {
                    self.schedule(PULL_DURATION, index, Event::Pull(chunk_id, sources));
                }
                return;
            }
            ReplicaOutput::Delete(segment_id, chunks, reason) => {
                return self.schedule(
                    self.delete_duration,
                    index,
                    Event::Delete(segment_id, chunks, reason),
                );
            }
            ReplicaOutput::PersistMetadata(segment_id, bytes) => {
                peer.metadata.remove(&segment_id);
                return peer.metadata.extend(bytes.map(|bytes| (segment_id, bytes)));
            }
            ReplicaOutput::Probe(_) => return,
            ReplicaOutput::CancelPull(chunk_id) if !peer.pulls.remove(&chunk_id) => return,
            ReplicaOutput::CancelPull(chunk_id) => {
                ReplicaInput::PullFinished { chunk_id, stored_length: None }
            }
            ReplicaOutput::ReadChunks(ChunkRead {
                id,
                segment_id,
                chunks,
                chunks_to_verify,
                ..
            }) => {
                let chunk_ids =
                    segment_id.list_chunks(chunks_to_verify).take(self.max_verified_count);
                let chunks_to_verify = chunk_ids.map(|id| id.bit()).sum();
                let hash = Hash([peer.foreign.contains(&segment_id).into(); 32]);
                let mut intact =
                    if peer.corrupt.contains(&segment_id) { 0 } else { chunks_to_verify };
                self.verified_chunk_count += chunks_to_verify.count_ones() as usize;
                let verified_ids = segment_id.list_chunks(chunks_to_verify);
                for chunk_id in
                    Vec::from_iter(verified_ids.filter(|id| peer.damaged_chunks.remove(id)))
                {
                    intact &= !chunk_id.bit();
                    let event = Event::Input(ReplicaInput::ChunkLost(chunk_id));
                    self.schedule(Duration::ZERO, index, event);
                }
                let hashes = segment_id.list_chunks(chunks).map(|id| (id, hash)).collect();
                ReplicaInput::ChunksRead(ChunkReadResult { id, hashes, intact })
            }
            ReplicaOutput::CheckIndex(check) if !self.is_index_reachable => {
                let input = ReplicaInput::IndexChecked(check, IndexAnswer::default());
                return self.schedule(seconds(30), index, Event::Input(input));
            }
            ReplicaOutput::CheckIndex(check) => {
                if let IndexCheck::Statuses(segment_ids) = &check {
                    self.checked_blob_count += segment_ids.len();
                    self.pull_check_count += usize::from(peer.disk.is_empty());
                }
                let get_record = |id: &SegmentId| match self.dead_blob_ids.contains(&id.blob_id) {
                    true => (BlobStatus::Dead, Vec::new()),
                    false => (BlobStatus::Live, vec![Hash([0; 32]); 64]),
                };
                let segments = check.segment_ids().iter().map(get_record).collect();
                ReplicaInput::IndexChecked(
                    check,
                    IndexAnswer { epochs: peer.epochs.clone(), segments },
                )
            }
            ReplicaOutput::LookUpSwarm(key) => {
                let mut views =
                    self.peers.iter().filter_map(|peer| Some(&peer.process.as_ref()?.1));
                let swarm = views.find_map(|view| view.get_swarm(key)).unwrap();
                let members =
                    swarm.list_members().map(|member| member.get_ring_contact()).collect();
                let event = Event::Input(ReplicaInput::SwarmFound(key, members));
                return self.schedule(self.lookup_duration, index, event);
            }
        };
        self.schedule(Duration::from_millis(2), index, Event::Input(input));
    }
}

fn get_index(contact: Contact) -> usize {
    contact.address.port().into()
}

/// Starts a cluster with one segment at `copy_count` copies, and returns the segment's holders too.
pub fn start_with_segment(
    seed: u64,
    peer_count: usize,
    copy_count: usize,
) -> (Cluster, SegmentId, Vec<usize>) {
    let (mut cluster, segment_id) = (Cluster::new(seed, peer_count), create_segment_id(seed));
    let holders = cluster.insert_segment(segment_id, copy_count);
    cluster.start_all();
    (cluster, segment_id, holders)
}
