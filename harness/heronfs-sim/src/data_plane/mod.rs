//! The links and the disks of all hosts, and the product's code that uses them: the read
//! `Scheduler`, `Session`, `HolderBuffers`, `DiskQueue` and storm control.
//!
//! A [`crate::Simulation`] has one [`DataPlane`]. A scenario that needs no ring runs one alone.

mod chunk_reader;
mod disk;
mod holder;
mod host;
mod job;
mod link;
mod profile;
mod pulls;
mod reader;
mod source;
mod tcp;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use heronfs_proto::{BlobId, BootTime, ChunkBitmap, ChunkId, SegmentId};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use self::chunk_reader::ChunkReader;
pub(crate) use self::holder::HolderClient;
use self::host::Host;
pub use self::job::{FinishedRead, ReadRequest};
use self::link::Link;
pub use self::profile::Profile;
use self::pulls::Pulls;
pub(crate) use self::pulls::{Transfer, TransferOutcome};
use self::reader::Reader;
use self::source::Connection;
use crate::HostId;
use crate::event::{EventQueue, LocalEvent};

/// The clock starts at this value, because storm control needs a sample from before the start.
const START_OFFSET: Duration = Duration::from_secs(1);

type Action = Box<dyn FnOnce(&mut DataPlane, &dyn Catalog)>;

/// Which chunks are on which host's disk.
pub trait Catalog {
    /// Returns the chunks of `segment_id` on each host, running or not, that has any.
    fn list_copies(&self, segment_id: SegmentId) -> Vec<(usize, ChunkBitmap)>;
    /// Returns whether the copy on `host` is intact, or `None` if it has no copy.
    fn check_copy(&self, host: usize, chunk_id: ChunkId) -> Option<bool>;
}

/// Totals since the start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// The blocks that holders sent to schedulers.
    pub holder_block_count: u64,
    /// The blocks that schedulers received, duplicates included.
    pub received_block_count: u64,
    /// The blocks that schedulers received from another zone.
    pub cross_zone_block_count: u64,
    /// The blocks that holders read from their disks.
    pub disk_block_count: u64,
    /// The blocks that consumers got.
    pub delivered_block_count: u64,
    /// The time for which disks served their peers.
    pub peer_disk_time: Duration,
    /// The time for which disks served their owners.
    pub owner_disk_time: Duration,
    /// The bytes of all pulls, also of those that were cancelled or failed.
    pub pull_bytes: f64,
    /// The whole chunk of each transfer of a pull that has moved a byte, which is an upper bound.
    pub started_pull_bytes: u64,
    /// The part of `pull_bytes` between two zones.
    pub cross_zone_pull_bytes: f64,
}

/// Hosts with links and disks, in virtual time.
pub struct DataPlane {
    /// The generator of every random choice.
    pub rng: ChaCha8Rng,
    /// The blob and the number of blocks of each file that readers may read.
    pub files: Vec<(BlobId, u32)>,
    /// The totals so far.
    pub traffic: Traffic,
    /// The results of [`Self::start_read`], for the scenario to remove.
    pub finished_reads: VecDeque<FinishedRead>,
    /// The events for the peer processes of the simulation, which removes them.
    pub(crate) peer_events: VecDeque<(HostId, LocalEvent)>,
    now: BootTime,
    profile: Profile,
    hosts: Vec<Host>,
    /// The uplink and the downlink of each zone.
    zones: Vec<[Link; 2]>,
    zone_indexes: BTreeMap<String, usize>,
    readers: Vec<Option<Box<Reader>>>,
    chunk_readers: Vec<ChunkReader>,
    connections: Vec<Connection>,
    pulls: Pulls,
    actions: EventQueue<Action>,
}

impl DataPlane {
    /// Creates a data plane without hosts.
    pub fn new(profile: Profile, seed: u64) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            files: Vec::new(),
            traffic: Traffic::default(),
            finished_reads: VecDeque::new(),
            peer_events: VecDeque::new(),
            now: BootTime::ZERO + START_OFFSET,
            profile,
            hosts: Vec::new(),
            zones: Vec::new(),
            zone_indexes: BTreeMap::new(),
            readers: Vec::new(),
            chunk_readers: Vec::new(),
            connections: Vec::new(),
            pulls: Pulls::default(),
            actions: EventQueue::default(),
        }
    }

    /// Returns the time since the start.
    pub fn get_elapsed_time(&self) -> Duration {
        self.now - (BootTime::ZERO + START_OFFSET)
    }

    /// Handles one event, or advances to `deadline` and returns `false` if none is due by then.
    pub fn handle_next_event(&mut self, deadline: Duration, catalog: &dyn Catalog) -> bool {
        let Some((time, action)) = self.actions.pop_until(deadline) else {
            self.now = self.now.max(BootTime::ZERO + START_OFFSET + deadline);
            return false;
        };
        self.now = BootTime::ZERO + START_OFFSET + time;
        action(self, catalog);
        true
    }

    fn schedule(&mut self, time: BootTime, action: impl FnOnce(&mut Self) + 'static) {
        self.schedule_with_catalog(time, |plane, _| action(plane));
    }

    fn schedule_with_catalog(
        &mut self,
        time: BootTime,
        action: impl FnOnce(&mut Self, &dyn Catalog) + 'static,
    ) {
        self.actions.push(time.max(self.now) - (BootTime::ZERO + START_OFFSET), Box::new(action));
    }
}
