//! Many schedulers on a data plane alone. Times are virtual, so they do not depend on the machine.

use std::time::Duration;

use heronfs_proto::{BlobId, ChunkBitmap, ChunkId, SegmentId, VolumeId};
use heronfs_sim::data_plane::{Catalog, DataPlane, FinishedRead, Profile, ReadRequest};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rayon::prelude::*;

pub const SEGMENT_BLOCKS: u32 = 4096;
const SCENARIO_TIMEOUT: Duration = Duration::from_secs(86_400);

/// The hosts that hold each segment of each file.
#[derive(Default)]
pub struct Placement(Vec<Vec<Vec<usize>>>);

impl Placement {
    pub fn add_file(
        &mut self,
        plane: &mut DataPlane,
        block_count: u32,
        holder_hosts: Vec<Vec<usize>>,
    ) {
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: self.0.len() as u64 };
        plane.files.push((blob_id, block_count));
        self.0.push(holder_hosts);
    }

    pub fn finish_next_read(&self, plane: &mut DataPlane) -> FinishedRead {
        loop {
            if let Some(read) = plane.finished_reads.pop_front() {
                return read;
            }
            assert!(plane.handle_next_event(SCENARIO_TIMEOUT, self), "no read finishes");
        }
    }
}

/// Returns the chunks of the holder at `index`. With 12 holders, each has half of them.
pub fn get_bitmap(index: usize, holder_count: usize) -> ChunkBitmap {
    match holder_count {
        12 => ChunkBitmap::from(u32::MAX).rotate_left(index as u32 / 3 * 16),
        _ => ChunkBitmap::MAX,
    }
}

impl Catalog for Placement {
    fn list_copies(&self, segment_id: SegmentId) -> Vec<(usize, ChunkBitmap)> {
        let hosts = &self.0[segment_id.blob_id.sequence as usize][segment_id.index as usize];
        hosts
            .iter()
            .enumerate()
            .map(|(index, &host)| (host, get_bitmap(index, hosts.len())))
            .collect()
    }

    fn check_copy(&self, _: usize, _: ChunkId) -> Option<bool> {
        Some(true)
    }
}

pub fn create_plane(
    profile: Profile,
    host_count: usize,
    zone_count: usize,
    seed: u64,
) -> DataPlane {
    let mut plane = DataPlane::new(profile, seed);
    (0..host_count).for_each(|host| plane.add_host(&(host % zone_count).to_string()));
    plane
}

/// Readers of one file, each on its own host.
#[derive(Clone, Copy)]
struct Crowd {
    reader_count: usize,
    /// The holders of each segment.
    holder_count: usize,
    zone_count: usize,
    block_count: u32,
    /// Consecutive chunks come from this many segments in turn.
    stripe_width: u32,
    /// The reads start at random within this many times the duration of one.
    start_spread: f64,
    /// Other traffic keeps this queue on the uplink of every fourth reader.
    uplink_delay: Duration,
}

impl Crowd {
    const FLASH: Self = Self {
        reader_count: 40,
        holder_count: 6,
        zone_count: 1,
        block_count: 1024,
        stripe_width: 1,
        start_spread: 0.01,
        uplink_delay: Duration::ZERO,
    };
    const STAGGERED: Self = Self {
        reader_count: 50,
        zone_count: 7,
        block_count: 8192,
        start_spread: 1.0,
        ..Self::FLASH
    };
    const UPLOADING: Self =
        Self { reader_count: 24, uplink_delay: Duration::from_millis(100), ..Self::STAGGERED };

    fn run_reads(self, profile: Profile, seed: u64) -> (DataPlane, Vec<f64>) {
        let segment_count = self.block_count.div_ceil(SEGMENT_BLOCKS) as usize;
        let hosts = Vec::from_iter(
            self.reader_count..self.reader_count + self.holder_count * segment_count,
        );
        let mut plane =
            create_plane(profile, self.reader_count + hosts.len(), self.zone_count, seed);
        let mut placement = Placement::default();
        let holder_hosts = hosts.chunks(self.holder_count).map(Vec::from).collect();
        placement.add_file(&mut plane, self.block_count, holder_hosts);
        let spread = (profile.block_time * self.block_count).mul_f64(self.start_spread);
        for host in 0..self.reader_count {
            let delay = spread.mul_f64(plane.rng.random());
            plane.delay_uplink(host, self.uplink_delay * u32::from(host % 4 == 0));
            plane.start_job(
                ReadRequest { stripe_width: self.stripe_width, ..ReadRequest::new(host, 0) },
                delay,
            );
        }
        let slowdowns = (0..self.reader_count)
            .map(|_| placement.finish_next_read(&mut plane).slowdown)
            .collect();
        (plane, slowdowns)
    }
}

/// Closed-loop readers with Zipf popularity, while a fifth of the hosts power off.
#[derive(Clone, Copy)]
struct MassShutdown {
    host_count: usize,
    reader_count: usize,
    zone_count: usize,
    file_count: usize,
    min_block_count: u32,
    reads_per_reader: u32,
    /// The readers take the files in turn instead, so that no two read the same one.
    is_round_robin: bool,
    /// The owners of this many hosts saturate their disks. If there are any, one disk stalls.
    busy_disk_count: usize,
}

impl MassShutdown {
    /// The testbed's workload `disks`.
    const DISKS: Self = Self {
        host_count: 60,
        reader_count: 30,
        zone_count: 1,
        file_count: 120,
        min_block_count: 1536,
        reads_per_reader: 6,
        is_round_robin: true,
        busy_disk_count: 0,
    };
    const OWNERS: Self = Self { reader_count: 15, busy_disk_count: 12, ..Self::DISKS };

    fn run_reads(self, profile: Profile, seed: u64) -> (DataPlane, Vec<f64>) {
        let mut plane = create_plane(profile, self.host_count, self.zone_count, seed);
        let mut placement = Placement::default();
        let off_hosts =
            (self.reader_count..self.host_count).sample(&mut plane.rng, self.host_count / 5);
        let read_time = profile.block_time * self.min_block_count;
        for &host in &off_hosts {
            let delay = (read_time * self.reads_per_reader / 2).mul_f64(plane.rng.random());
            plane.power_off(host, delay);
        }
        for _ in 0..self.file_count {
            let block_count =
                plane.rng.random_range(self.min_block_count..2 * self.min_block_count);
            // Repair keeps at least 3 copies.
            let holder_hosts =
                std::iter::repeat_with(|| (0..self.host_count).sample(&mut plane.rng, 6))
                    .filter(|hosts| {
                        hosts.iter().filter(|host| off_hosts.contains(host)).count() <= 3
                    })
                    .take(block_count.div_ceil(SEGMENT_BLOCKS) as usize)
                    .collect();
            placement.add_file(&mut plane, block_count, holder_hosts);
        }
        for host in (0..self.host_count).sample(&mut plane.rng, self.busy_disk_count) {
            plane.start_owner_load(host);
        }
        if self.busy_disk_count > 0 {
            plane.stall_disk(0, read_time, Duration::from_secs(5));
        }
        let mut next_indexes = (0..self.file_count).cycle();
        let ranks = Vec::from_iter(0..self.file_count);
        let mut start_read = |plane: &mut DataPlane, host: usize, max_delay: Duration| {
            let rank = ranks.choose_weighted(&mut plane.rng, |&rank| 1.0 / (rank + 1) as f64);
            let delay = max_delay.mul_f64(plane.rng.random());
            let file_index = next_indexes.next().filter(|_| self.is_round_robin);
            plane.start_read(host, file_index.unwrap_or(*rank.unwrap()), delay);
        };
        (0..self.reader_count).for_each(|host| start_read(&mut plane, host, read_time));
        let finish_and_restart = |_| {
            let read = placement.finish_next_read(&mut plane);
            start_read(&mut plane, read.host, Duration::from_millis(40));
            read.slowdown
        };
        let read_count = self.reader_count as u32 * self.reads_per_reader;
        let slowdowns = (0..read_count).map(finish_and_restart).collect();
        (plane, slowdowns)
    }
}

pub fn find_worst(slowdowns: Vec<f64>) -> f64 {
    slowdowns.into_iter().fold(0.0, f64::max)
}

pub fn get_disk_ratio(plane: &DataPlane) -> f64 {
    plane.traffic.disk_block_count as f64 / plane.traffic.delivered_block_count as f64
}

/// Returns the average number of disks that served their owners.
fn count_owner_disks(plane: &DataPlane) -> f64 {
    plane.traffic.owner_disk_time.div_duration_f64(plane.get_elapsed_time())
}

#[test]
fn flash_crowd_is_served_mostly_by_its_readers() {
    let (plane, slowdowns) = Crowd::FLASH.run_reads(Profile::SHORT_QUEUES, 0);
    assert!(
        plane.traffic.holder_block_count < 8 * 1024,
        "holders sent {}",
        plane.traffic.holder_block_count
    );
    let worst_slowdown = find_worst(slowdowns);
    assert!(worst_slowdown < 1.5, "holders alone give 6.7; the swarm gave {worst_slowdown}");
}

#[test]
fn flash_crowd_shares_every_segment_of_a_striped_file() {
    let crowd = Crowd {
        reader_count: 12,
        holder_count: 2,
        block_count: 5120,
        stripe_width: 2,
        ..Crowd::FLASH
    };
    let worst_slowdown = find_worst(crowd.run_reads(Profile::SHORT_QUEUES, 0).1);
    assert!(worst_slowdown < 1.15, "holders alone give 4.8; the swarm gave {worst_slowdown}");
}

#[test]
fn half_of_the_hosts_read_cold_disks_through_a_shutdown_and_each_chunk_about_once() {
    let shutdown = MassShutdown { reads_per_reader: 2, ..MassShutdown::DISKS };
    let (plane, slowdowns) = shutdown.run_reads(Profile::SHORT_QUEUES.with_disks(0.76), 0);
    let (worst_slowdown, disk_ratio) = (find_worst(slowdowns), get_disk_ratio(&plane));
    assert!(worst_slowdown < 1.07 && disk_ratio < 1.15, "{worst_slowdown}, {disk_ratio}");
}

#[test]
fn owners_keep_their_disks_under_overload() {
    let shutdown = MassShutdown { reader_count: 48, reads_per_reader: 1, ..MassShutdown::OWNERS };
    let (plane, _) = shutdown.run_reads(Profile::SHORT_QUEUES.with_disks(2.0), 0);
    let (owner_fraction, disk_ratio) = (count_owner_disks(&plane) / 12.0, get_disk_ratio(&plane));
    assert!(owner_fraction > 0.8 && disk_ratio < 1.2, "{owner_fraction}, {disk_ratio}");
}

#[test]
fn flash_crowd_mostly_stays_within_its_zones() {
    let (plane, _) = Crowd { zone_count: 4, ..Crowd::FLASH }.run_reads(Profile::SHORT_QUEUES, 0);
    let copy_count = plane.traffic.cross_zone_block_count as f64 / 1024.0;
    assert!(copy_count < 15.0, "{copy_count} copies crossed zones; random sources give 30");
}

#[test]
fn foremost_readers_of_a_staggered_crowd_keep_their_rate() {
    let crowd = Crowd { reader_count: 30, block_count: 2048, ..Crowd::STAGGERED };
    let worst_slowdown = find_worst(crowd.run_reads(Profile::DEEP_QUEUES, 0).1);
    assert!(worst_slowdown < 1.15, "the slowest reader had {worst_slowdown}");
}

#[test]
fn readers_keep_their_rate_behind_a_full_uplink() {
    let crowd = Crowd { reader_count: 4, block_count: 4096, ..Crowd::UPLOADING };
    let worst_slowdown = find_worst(crowd.run_reads(Profile::DEEP_QUEUES, 0).1);
    assert!(worst_slowdown < 1.25, "the slowest reader had {worst_slowdown}");
}

/// Returns whether `name` contains one of the words in `$SCENARIOS`, or that is not set.
pub fn is_selected(name: &str) -> bool {
    std::env::var("SCENARIOS").unwrap_or_default().split(' ').any(|word| name.contains(word))
}

/// Prints a row for each scenario whose name matches one of the words in `$SCENARIOS`, or for all.
#[test]
#[ignore = "a benchmark: cargo test --release -p heronfs-sim report_slowdowns -- --ignored --nocapture"]
fn report_slowdowns() {
    let report =
        |name: String, seed_count: u64, run: &(dyn Fn(u64) -> (DataPlane, Vec<f64>) + Sync)| {
            if !is_selected(&name) {
                return;
            }
            let run_seed = |seed| {
                let (plane, slowdowns) = run(seed);
                (plane.traffic, get_disk_ratio(&plane), count_owner_disks(&plane), slowdowns)
            };
            let (mut slowdowns, mut crossing_count) = (Vec::new(), 0);
            let (mut disk_ratio, mut owner_count) = (0.0, 0.0);
            let results: Vec<_> = (0..seed_count).into_par_iter().map(run_seed).collect();
            for (traffic, run_disk_ratio, run_owner_count, run_slowdowns) in results {
                slowdowns.extend(run_slowdowns);
                crossing_count += traffic.cross_zone_block_count;
                disk_ratio += run_disk_ratio / seed_count as f64;
                owner_count += run_owner_count / seed_count as f64;
            }
            slowdowns.sort_by(f64::total_cmp);
            let [p50, p99] = [50, 99].map(|percent| slowdowns[slowdowns.len() * percent / 100]);
            let crossing_count = crossing_count / slowdowns.len() as u64;
            println!(
                "{name}: p50 {p50:.3}, p99 {p99:.3}, {disk_ratio:.2} disk bytes per byte, \
             {crossing_count} blocks of a read cross zones, owners get {owner_count:.1} disks"
            );
        };
    let flash = Crowd { block_count: 4096, ..Crowd::FLASH };
    let short_reads = MassShutdown {
        host_count: 100,
        reader_count: 28,
        zone_count: 1,
        file_count: 16,
        min_block_count: 700,
        reads_per_reader: 8,
        is_round_robin: false,
        busy_disk_count: 0,
    };
    let campus = MassShutdown {
        host_count: 300,
        reader_count: 90,
        zone_count: 7,
        file_count: 2,
        min_block_count: 12_000,
        reads_per_reader: 2,
        ..short_reads
    };
    for (links, profile) in [
        ("short", Profile::SHORT_QUEUES),
        ("deep", Profile::DEEP_QUEUES),
        ("gigabit", Profile::GIGABIT),
        ("narrow", Profile::NARROW),
    ] {
        let profile = Profile { has_local_peers: true, ..profile };
        for (name, crowd, seed_count) in [
            ("flash-40", flash, 2),
            ("flash-300", Crowd { reader_count: 300, zone_count: 7, ..flash }, 1),
            ("small-40", Crowd::FLASH, 2),
            ("small-300", Crowd { reader_count: 300, ..Crowd::FLASH }, 1),
            ("staggered", Crowd::STAGGERED, 2),
            ("striped", Crowd { stripe_width: 16, ..Crowd::STAGGERED }, 2),
            ("uploading", Crowd::UPLOADING, 2),
            ("lagging", Crowd { uplink_delay: Duration::from_millis(20), ..Crowd::UPLOADING }, 2),
            ("dense", Crowd { reader_count: 120, holder_count: 3, ..Crowd::STAGGERED }, 1),
            ("sparse", Crowd { reader_count: 20, holder_count: 2, ..Crowd::STAGGERED }, 4),
        ] {
            report(format!("{links}/{name}"), seed_count, &|seed| crowd.run_reads(profile, seed));
        }
        let zone_profile = Profile { zone_link_count: Some(1), ..profile };
        let zones = Crowd { zone_count: 4, ..flash };
        report(format!("{links}/zones"), 2, &|seed| zones.run_reads(zone_profile, seed));
        report(format!("{links}/brief"), 4, &|seed| short_reads.run_reads(profile, seed));
        let full = MassShutdown { host_count: 50, reader_count: 36, file_count: 24, ..short_reads };
        report(format!("{links}/full"), 4, &|seed| full.run_reads(profile, seed));
        for (disks, factor) in [("cold", 0.76), ("slow", 1.2)] {
            let profile = profile.with_disks(factor);
            let every_host = MassShutdown { reader_count: 48, ..MassShutdown::DISKS };
            for (name, shutdown) in [
                ("half", MassShutdown::DISKS),
                ("owners", MassShutdown::OWNERS),
                ("all", every_host),
            ] {
                let run = |seed| shutdown.run_reads(profile, seed);
                report(format!("{links}/{disks}-{name}"), 3, &run);
            }
            for (name, crowd) in [
                ("flash", flash),
                ("striped", Crowd { block_count: 16_384, stripe_width: 16, ..flash }),
                ("spread", Crowd::STAGGERED),
            ] {
                report(format!("{links}/{disks}-{name}"), 1, &|seed| {
                    crowd.run_reads(profile, seed)
                });
            }
        }
        report(format!("{links}/campus"), 1, &|seed| campus.run_reads(profile, seed));
    }
}
