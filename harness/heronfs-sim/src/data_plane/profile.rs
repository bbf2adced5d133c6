//! The speeds of links, disks and hosts.

use std::time::Duration;

use heronfs_proto::{BLOCK_BYTES, ChunkSize};

use crate::content::CHUNK_BLOCKS;

/// A chunk takes 4 requests to read, and 8.6 to write if its fsync is not shared with others.
const WRITE_FACTOR: f64 = 8.6 / 4.0;

/// The hardware of every host.
#[derive(Clone, Copy, Debug)]
pub struct Profile {
    /// The time of one block on a host's link, with all protocol bytes.
    pub block_time: Duration,
    /// The capacity of each zone's uplink, in host links, if it has a limit.
    pub zone_link_count: Option<u32>,
    /// The one-way delay without any queue.
    pub wire_delay: Duration,
    /// The number of units in which a block is queued and lost.
    pub packets_per_block: u64,
    /// The part of the congestion window that one packet takes.
    pub segments_per_packet: f64,
    /// A link drops the packets that would wait longer.
    pub queue_limit: Duration,
    /// The packets that one connection may have in its host's queue.
    pub packets_per_socket: u32,
    /// A process runs for about 5 ms at a time. On the slowest host it then waits up to this long.
    pub max_stall: Duration,
    /// Whether each reader learns the capacity of its link from a peer on its host.
    pub has_local_peers: bool,
    /// The time that a disk needs to read one chunk. With zero, every chunk is in the page cache.
    pub disk_time: Duration,
    /// The interval at which pulls are granted bytes.
    pub pull_tick: Duration,
}

impl Profile {
    /// 200 Mbit/s with 20 ms queues. TCP small queues make connections share an uplink equally.
    pub const SHORT_QUEUES: Self = Self {
        block_time: Duration::from_micros(2744),
        zone_link_count: None,
        wire_delay: Duration::from_micros(100),
        packets_per_block: 4,
        segments_per_packet: 11.0,
        queue_limit: Duration::from_millis(20),
        packets_per_socket: 2,
        max_stall: Duration::from_millis(1),
        has_local_peers: false,
        disk_time: Duration::ZERO,
        pull_tick: Duration::from_millis(10),
    };
    /// 200 Mbit/s behind a tunnel: a sender does not see its uplink's queue, and its core is busy.
    pub const DEEP_QUEUES: Self = Self {
        wire_delay: Duration::from_millis(1),
        packets_per_block: 1,
        segments_per_packet: 1.0,
        queue_limit: Duration::from_millis(150),
        packets_per_socket: u32::MAX,
        max_stall: Duration::from_millis(16),
        ..Self::SHORT_QUEUES
    };
    /// 20 Mbit/s, with queues that hold about one block.
    pub const NARROW: Self = Self {
        block_time: Duration::from_micros(27_440),
        queue_limit: Duration::from_millis(30),
        ..Self::SHORT_QUEUES
    };
    /// 1 Gbit/s with 5 ms queues.
    pub const GIGABIT: Self = Self {
        block_time: Duration::from_micros(549),
        queue_limit: Duration::from_millis(5),
        ..Self::SHORT_QUEUES
    };

    /// Returns the profile with cold disks that need `factor` times the link's time for a chunk.
    pub fn with_disks(self, factor: f64) -> Self {
        Self { disk_time: self.block_time.mul_f64(f64::from(CHUNK_BLOCKS) * factor), ..self }
    }

    /// A quarter of a chunk's time is the seek.
    pub(super) fn get_disk_time(&self, byte_count: u64, is_write: bool) -> Duration {
        let chunk_fraction = byte_count as f64 / ChunkSize::DEFAULT.bytes() as f64;
        let factor = if is_write { WRITE_FACTOR } else { 1.0 };
        self.disk_time.mul_f64((0.25 + 0.75 * chunk_fraction) * factor)
    }

    /// Returns the payload rate of a host's link, in bytes per second.
    pub(super) fn get_link_rate(&self) -> f64 {
        BLOCK_BYTES as f64 / self.block_time.as_secs_f64()
    }
}
