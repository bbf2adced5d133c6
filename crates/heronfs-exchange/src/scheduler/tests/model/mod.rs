//! Many schedulers on modelled hosts and links, in virtual time.

mod holder;
mod network;
mod reader;
mod source;

use std::collections::{BinaryHeap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use heronfs_proto::{BlobId, BootTime, VolumeId};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use self::holder::Peer;
pub use self::network::Profile;
use self::network::{Host, Link};
use self::reader::Reader;
use self::source::Connection;

pub const SEGMENT_BLOCKS: u32 = 4096;

const START_OFFSET: Duration = Duration::from_secs(1);

pub struct ModelFile {
    pub block_count: u32,
    /// By segment.
    pub holder_hosts: Vec<Vec<usize>>,
}

pub struct FinishedRead {
    pub host: usize,
    pub slowdown: f64,
}

struct Event {
    time: BootTime,
    sequence: u64,
    action: Box<dyn FnOnce(&mut Model)>,
}

pub struct Model {
    pub now: BootTime,
    pub rng: ChaCha8Rng,
    pub files: Vec<ModelFile>,
    /// The blocks that holders sent, and those that crossed between zones.
    pub holder_block_count: u64,
    pub cross_zone_block_count: u64,
    /// The blocks that holders read, and those that consumers got.
    pub disk_block_count: u64,
    pub delivered_block_count: u64,
    /// The time for which disks served their owners.
    pub owner_disk_time: Duration,
    profile: Profile,
    hosts: Vec<Host>,
    /// The uplink and the downlink of each zone.
    zones: Vec<[Link; 2]>,
    peers: Vec<Peer>,
    readers: Vec<Option<Reader>>,
    connections: Vec<Connection>,
    agenda: BinaryHeap<Event>,
    event_count: u64,
    finished: VecDeque<FinishedRead>,
}

impl Model {
    pub fn new(profile: Profile, host_count: usize, zone_count: usize, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let hosts = (0..host_count).map(|index| Host::new(&profile, index % zone_count, &mut rng));
        Self {
            now: BootTime::ZERO + START_OFFSET,
            hosts: hosts.collect(),
            rng,
            files: Vec::new(),
            holder_block_count: 0,
            cross_zone_block_count: 0,
            disk_block_count: 0,
            delivered_block_count: 0,
            owner_disk_time: Duration::ZERO,
            profile,
            zones: vec![Default::default(); zone_count],
            peers: (0..host_count).map(|_| Peer::default()).collect(),
            readers: Vec::new(),
            connections: Vec::new(),
            agenda: BinaryHeap::new(),
            event_count: 0,
            finished: VecDeque::new(),
        }
    }

    pub fn get_elapsed_time(&self) -> Duration {
        self.now - (BootTime::ZERO + START_OFFSET)
    }

    pub fn finish_next_read(&mut self) -> FinishedRead {
        loop {
            if let Some(read) = self.finished.pop_front() {
                return read;
            }
            let Event { time, action, .. } = self.agenda.pop().expect("a read is running");
            self.now = time;
            action(self);
        }
    }

    fn schedule(&mut self, time: BootTime, action: impl FnOnce(&mut Self) + 'static) {
        self.event_count += 1;
        self.agenda.push(Event { time, sequence: self.event_count, action: Box::new(action) });
    }
}

fn get_blob_id(file_index: usize) -> BlobId {
    BlobId { volume_id: VolumeId(1), epoch: 0, sequence: file_index as u64 }
}

/// Returns the address of the holder on a host, or of a reader, by `index`.
fn get_address(index: usize, is_holder: bool) -> SocketAddr {
    SocketAddr::from(((index as u32 + 1).to_be_bytes(), 1 + u16::from(is_holder)))
}

/// The earliest event is the greatest.
impl Ord for Event {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        (other.time, other.sequence).cmp(&(self.time, self.sequence))
    }
}

impl PartialOrd for Event {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Event {
    fn eq(&self, other: &Self) -> bool {
        self.sequence == other.sequence
    }
}

impl Eq for Event {}
