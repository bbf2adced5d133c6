//! The cache, its client and the block server under random faults, in virtual time on one thread.
//!
//! The code, the sockets and the cache files are real, and the index is a model. A seed determines
//! the reads and the faults, but not the product's own random choices. `SEED_COUNT` runs more seeds.

mod cluster;
mod cold_disk;
mod fallback;
mod process;
mod volume;

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use heronfs_exchange::{MAX_READ_AHEAD_BLOCKS, Origin};
use heronfs_net::Credential;
use heronfs_proto::{Access, BLOCK_BYTES, BootTime, GrantRemoval, Revocations, Role};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinHandle;

use self::cluster::{CACHE_BYTES, Cluster, Read, ReadResult};
use self::volume::{Blob, CHUNK_BYTES, VOLUME_ID};

const DEFAULT_SEED_COUNT: u64 = 4;
const EVENT_COUNT: usize = 150;
const FILE_COUNT: u32 = 5;
/// A read of 4 MiB or more joins the swarm. All files together can exceed the cache.
const MAX_FILE_BYTES: usize = 6 << 20;

struct PendingRead {
    read: Read,
    handle: JoinHandle<ReadResult>,
    /// The user had lost access before the read started.
    is_denied: bool,
}

struct Scenario {
    rng: ChaCha8Rng,
    cluster: Cluster,
    /// The one user that has access.
    user: Credential,
    /// The state of the index, which every change advances.
    sequence: u64,
    reads: Vec<PendingRead>,
    /// That of each random read.
    pass_count: usize,
}

impl Scenario {
    fn new(seed: u64) -> Self {
        let (rng, cluster) = (ChaCha8Rng::seed_from_u64(seed), Cluster::start());
        let user = cluster.credentials.admin.issue(Role::User, "user-0").unwrap();
        let mut scenario =
            Self { rng, cluster, user, sequence: 0, reads: Vec::new(), pass_count: 1 };
        (0..FILE_COUNT).for_each(|file_index| scenario.replace_file(file_index));
        scenario
    }

    fn replace_file(&mut self, file_index: u32) {
        self.sequence += 1;
        let blob = Blob::new(self.sequence, self.rng.random_range(1..MAX_FILE_BYTES));
        self.cluster.volume.0.lock().files.insert(file_index, blob);
    }

    fn describe_whole_read(&self, blob: Blob) -> Read {
        Read {
            user: self.user.clone(),
            capability: self.cluster.issue_capability(&self.user, &blob, self.sequence),
            blob,
            first_block: 0,
            pass_count: 1,
            uses_cache: true,
            is_warming: false,
            read_ahead_count: MAX_READ_AHEAD_BLOCKS,
            batch_time: Duration::ZERO,
        }
    }

    fn draw_read(&mut self) -> Option<Read> {
        let blob = self.cluster.volume.0.lock().files.values().choose(&mut self.rng)?.clone();
        let first_block = self.rng.random_range(..blob.count_blocks());
        Some(Read {
            first_block: first_block * u32::from(self.rng.random_bool(0.3)),
            pass_count: self.pass_count,
            uses_cache: self.rng.random_bool(0.8),
            read_ahead_count: 1 << self.rng.random_range(2..8),
            batch_time: self.draw_duration(13),
            ..self.describe_whole_read(blob)
        })
    }

    /// Returns up to 2 to the power of `max_exponent` milliseconds, uniformly in the exponent.
    fn draw_duration(&mut self, max_exponent: u32) -> Duration {
        Duration::from_millis(self.rng.random_range(0.0..f64::from(max_exponent)).exp2() as u64)
    }

    fn start_read(&mut self, read: Read, is_denied: bool) {
        let handle = self.cluster.start_read(read.clone());
        self.reads.push(PendingRead { read, handle, is_denied });
    }

    /// The user loses its credential or its grant, and then presents an earlier capability.
    fn revoke_access(&mut self) {
        let Some(read) = self.draw_read() else { return };
        let user = format!("user-{}", self.sequence + 1);
        let next_user = self.cluster.credentials.admin.issue(Role::User, &user).unwrap();
        let user = std::mem::replace(&mut self.user, next_user).identity().name.clone();
        self.sequence += 1;
        let revocations = if self.rng.random() {
            Revocations::from_names([user])
        } else {
            let (remaining_access, time) = (Access::None, SystemTime::now().into());
            let (volume_id, sequence) = (VOLUME_ID, self.sequence);
            let removal = GrantRemoval { user, volume_id, remaining_access, sequence, time };
            Revocations { grant_removals: vec![removal], ..Revocations::default() }
        };
        self.cluster.network.add_revocations(revocations);
        self.start_read(read, true);
    }

    fn list_cache_files(cluster: &Cluster) -> Vec<PathBuf> {
        let entries = fs::read_dir(cluster.get_cache_directory()).into_iter().flatten();
        let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        paths.sort();
        paths
    }

    fn damage_cache_file(&mut self) {
        let paths = Self::list_cache_files(&self.cluster);
        let [path, other_path] = &paths.iter().sample(&mut self.rng, 2)[..] else { return };
        let file = File::options().write(true).open(path).unwrap();
        let offset = self.rng.random_range(..CHUNK_BYTES as u64);
        match self.rng.random_range(0..10) {
            0..3 => file.write_all_at(b"corrupt", offset),
            3..5 => file.write_all_at(&self.rng.random::<[u8; 2]>(), offset % 16),
            5..7 => file.set_len(offset),
            // Intact records, but of another chunk.
            7 => fs::copy(other_path, path).map(drop),
            8 => fs::remove_file(path),
            _ => fs::remove_dir_all(self.cluster.get_cache_directory()),
        }
        .unwrap();
    }

    fn restore_peer(&mut self) {
        self.cluster.is_peer_paused = false;
        if self.cluster.peer.is_none() {
            self.cluster.start_peer();
        }
    }

    fn apply_random_event(&mut self) {
        let file_index = self.rng.random_range(..FILE_COUNT);
        match self.rng.random_range(0..110) {
            0..50 => self.draw_read().into_iter().for_each(|read| self.start_read(read, false)),
            50..55 => self.replace_file(file_index),
            55..57 => drop(self.cluster.volume.0.lock().files.remove(&file_index)),
            57..61 => self.revoke_access(),
            61..76 => self.damage_cache_file(),
            76..81 => self.cluster.is_peer_paused = true,
            81..83 => self.cluster.peer = None,
            83..100 => self.restore_peer(),
            _ => {
                self.cluster.volume.0.lock().cache_read_time = self.draw_duration(11);
                self.evict_cache_files();
            }
        }
    }

    /// A read may fail only if its blob has died or its user has lost access.
    fn check_read(&mut self, PendingRead { read, handle, is_denied }: PendingRead) -> ReadResult {
        let result = self.cluster.finish_read(handle);
        assert!(!is_denied || result.origins.is_empty(), "a revoked user got {:?}", result.origins);
        let may_fail = read.user.identity() != self.user.identity()
            || self.cluster.volume.find_live_blob(read.blob.id).is_none();
        assert!(result.is_complete || may_fail, "a read of {} failed", read.blob.id);
        result
    }

    /// Returns the origins of all delivered blocks.
    fn run_faults(&mut self) -> Vec<Origin> {
        let mut origins = Vec::new();
        for _ in 0..EVENT_COUNT {
            self.apply_random_event();
            let next_event_at = BootTime::now() + self.draw_duration(12);
            self.cluster.run_until("time passes", |_| BootTime::now() >= next_event_at);
            for read in Vec::from_iter(self.reads.extract_if(.., |it| it.handle.is_finished())) {
                origins.extend(self.check_read(read).origins);
            }
        }
        // The peer stays paused or dead meanwhile.
        for read in std::mem::take(&mut self.reads) {
            origins.extend(self.check_read(read).origins);
        }
        origins
    }

    /// Reads the whole `blob`, and returns whether each block was a hit.
    fn is_read_from_cache(&mut self, blob: &Blob) -> bool {
        let read = self.describe_whole_read(blob.clone());
        let handle = self.cluster.start_read(read.clone());
        let result = self.check_read(PendingRead { read, handle, is_denied: false });
        result.origins.iter().all(|origin| *origin == Origin::Cache)
    }

    /// Checks that the cache serves each file again, loses the dead blobs, and keeps its size.
    fn check_recovery(&mut self) {
        self.restore_peer();
        self.cluster.volume.0.lock().cache_read_time = Duration::ZERO;
        let blobs: Vec<_> = self.cluster.volume.0.lock().files.values().cloned().collect();
        for blob in &blobs {
            let is_cached = (0..5).any(|_| self.is_read_from_cache(blob));
            assert!(is_cached, "{} is not cached after 5 reads", blob.id);
        }
        let prefixes: Vec<_> = blobs.iter().map(|blob| format!("{}_", blob.id)).collect();
        self.cluster.run_until("the files of dead blobs are removed", |cluster| {
            Self::list_cache_files(cluster).iter().all(|path| {
                let name = path.file_name().unwrap().to_str().unwrap();
                prefixes.iter().any(|prefix| name.starts_with(prefix))
            })
        });
        let files = Self::list_cache_files(&self.cluster);
        let get_size = |path: &PathBuf| path.metadata().unwrap().blocks() * 512;
        let used_bytes: u64 = files.iter().map(get_size).sum();
        assert!(used_bytes <= CACHE_BYTES + BLOCK_BYTES as u64, "the cache has {used_bytes} bytes");
    }
}

#[test]
fn warming_waits_for_a_peer_that_pauses_before_its_greeting_or_during_the_stream() {
    for (run_millis, pause_seconds) in [(0, 2), (0, 20), (1000, 2), (1000, 20)] {
        let (mut scenario, blob) = (Scenario::new(0), Blob::new(1000, 4 << 20));
        scenario.cluster.volume.0.lock().files.insert(0, blob.clone());
        scenario.cluster.volume.0.lock().block_time = Duration::from_millis(100);
        let read = Read { is_warming: true, ..scenario.describe_whole_read(blob.clone()) };
        let handle = scenario.cluster.start_read(read);
        let paused_at = BootTime::now() + Duration::from_millis(run_millis);
        let pause = paused_at..paused_at + Duration::from_secs(pause_seconds);
        scenario.cluster.run_until("the pause ends", |cluster| {
            cluster.is_peer_paused = pause.contains(&BootTime::now());
            BootTime::now() >= pause.end
        });
        assert!(scenario.cluster.finish_read(handle).is_complete);
        assert!(scenario.is_read_from_cache(&blob), "{pause_seconds} s after {run_millis} ms");
    }
}

#[test]
fn reads_are_right_and_complete_with_a_warm_cache_under_random_faults() {
    check_random_faults(1);
}

/// Only the blocks after the first 256 of a stream pass through the shared memory.
#[test]
fn long_streams_are_right_and_complete_under_random_faults() {
    check_random_faults(8);
}

fn check_random_faults(pass_count: usize) {
    let seed_count =
        std::env::var("SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |it| it.parse().unwrap());
    let mut block_counts = [0; 3];
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut scenario = Scenario { pass_count, ..Scenario::new(seed) };
        for origin in scenario.run_faults() {
            block_counts[match origin {
                Origin::Cache => 0,
                Origin::Reader(_) => 1,
                Origin::Holder(_) => 2,
            }] += 1;
        }
        scenario.check_recovery();
    }
    println!(
        "blocks from the cache, from the cache as another host, from holders: {block_counts:?}"
    );
    assert!(!block_counts.contains(&0), "a path was not exercised: {block_counts:?}");
}

/// Returns a scenario and a file of 176 blocks, of which each holder sends one in `block_time`.
fn start_with_long_file(block_time: Duration) -> (Scenario, Blob) {
    let (scenario, blob) = (Scenario::new(0), Blob::new(1000, 11 << 20));
    scenario.cluster.volume.0.lock().files.insert(0, blob.clone());
    scenario.cluster.volume.0.lock().block_time = block_time;
    (scenario, blob)
}

#[test]
fn peer_keeps_its_client_and_shares_the_later_blocks_while_the_next_is_late() {
    let (mut scenario, blob) = start_with_long_file(Duration::from_millis(200));
    let started_at = BootTime::now();
    scenario.cluster.volume.0.lock().first_chunk_at = started_at + Duration::from_secs(15);
    let read = scenario.describe_whole_read(blob.clone());
    let handle = scenario.cluster.start_read(read.clone());
    scenario
        .cluster
        .run_until("13 s pass", |_| BootTime::now() - started_at > Duration::from_secs(13));
    let remote = scenario.cluster.start_read(Read { uses_cache: false, first_block: 4, ..read });
    let origins = scenario.cluster.finish_read(remote).origins;
    let shared_count = origins[..40].iter().filter(|it| matches!(it, Origin::Reader(_))).count();
    assert!(shared_count > 20, "the cache sent {shared_count} of its 40 earliest blocks");
    assert!(scenario.cluster.finish_read(handle).is_complete);
    // A client that had fetched for itself would have left the cache incomplete.
    assert!(scenario.is_read_from_cache(&blob));
}

#[test]
fn read_ahead_is_fetched_once_although_the_consumer_pauses() {
    let (mut scenario, blob) = start_with_long_file(Duration::ZERO);
    let read = Read { batch_time: Duration::from_secs(7), ..scenario.describe_whole_read(blob) };
    let handle = scenario.cluster.start_read(read);
    // Hedges make the number of blocks in the first fetch random.
    let fetched_at = BootTime::now() + Duration::from_secs(3);
    scenario.cluster.run_until("the file is fetched", |_| BootTime::now() >= fetched_at);
    scenario.cluster.volume.0.lock().sent_block_count = 0;
    assert!(scenario.cluster.finish_read(handle).is_complete);
    assert_eq!(scenario.cluster.volume.0.lock().sent_block_count, 0, "blocks were fetched again");
}

#[test]
fn read_ahead_on_a_slow_link_continues_while_the_consumer_pauses() {
    let (mut scenario, blob) = start_with_long_file(Duration::from_millis(700));
    let batch_time = Duration::from_secs(120);
    let read = Read { batch_time, ..scenario.describe_whole_read(blob.clone()) };
    let (_handle, resumed_at) = (scenario.cluster.start_read(read), BootTime::now() + batch_time);
    scenario.cluster.run_until("the pause ends", |_| BootTime::now() >= resumed_at);
    assert!(scenario.is_read_from_cache(&blob));
}

#[test]
fn hits_between_misses_pass_through_the_shared_memory_without_a_fallback() {
    // The last of the 176 blocks is short.
    let (mut scenario, blob) = (Scenario::new(0), Blob::new(1000, (11 << 20) - 1000));
    scenario.cluster.volume.0.lock().files.insert(0, blob.clone());
    let read = scenario.describe_whole_read(blob);
    let warming = Read { first_block: 96, is_warming: true, ..read.clone() };
    let handle = scenario.cluster.start_read(warming);
    assert!(scenario.cluster.finish_read(handle).is_complete);
    let released_at = BootTime::now() + Duration::from_secs(10);
    scenario.cluster.run_until("the memory is released", |_| BootTime::now() >= released_at);
    let handle = scenario.cluster.start_read(Read { pass_count: 3, ..read });
    let ReadResult { origins, is_complete } = scenario.cluster.finish_read(handle);
    assert!(is_complete);
    assert!(origins.chunks(176).all(|pass| pass[96..] == [Origin::Cache; 80]), "{origins:?}");
}

#[test]
fn long_stream_passes_over_16_mib_in_each_round_trip() {
    let (mut scenario, blob) = start_with_long_file(Duration::ZERO);
    assert!(!scenario.is_read_from_cache(&blob));
    let released_at = BootTime::now() + Duration::from_secs(10);
    scenario.cluster.run_until("the memory is released", |_| BootTime::now() >= released_at);
    let (read, started_at) = (scenario.describe_whole_read(blob), BootTime::now());
    let handle = scenario.cluster.start_read(Read { pass_count: 60, ..read });
    let ReadResult { origins, is_complete } = scenario.cluster.finish_read(handle);
    assert!(is_complete);
    // The kernel may evict pages, which the peer then fetches from the holders.
    let is_direct = origins.iter().any(|origin| matches!(origin, Origin::Reader(_)));
    assert!(!is_direct, "the client has left the socket, and has read the cache as another host");
    let step_count = (BootTime::now() - started_at).div_duration_f64(process::STEP) as usize;
    assert!(step_count < origins.len() / 256, "{} blocks took {step_count} steps", origins.len());
}
