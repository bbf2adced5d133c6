//! Reads of a file that the cache has on its disk, but not in the page cache.

use std::fs::File;
use std::time::Duration;

use heronfs_exchange::{MAX_READ_AHEAD_BLOCKS, Origin, StreamEvent};
use heronfs_proto::BootTime;
use rustix::fs::{Advice, fadvise};

use crate::Scenario;
use crate::cluster::{Read, ReadResult, open_stream};
use crate::volume::{Blob, CHUNK_BYTES};

const CHUNK_COUNT: u32 = 32;
/// The time of the link for one chunk.
const LINK_TIME: Duration = Duration::from_millis(40);

impl Scenario {
    pub fn evict_cache_files(&self) {
        for path in Self::list_cache_files(&self.cluster) {
            let file = File::open(path).unwrap();
            heronfs_memory::write_back(&file).unwrap();
            fadvise(&file, 0, None, Advice::DontNeed).unwrap();
        }
    }
}

/// Returns the share of the blocks that came from holders, and the duration of the read.
fn read_cold_file(
    uses_cache: bool,
    cache_read_time: Duration,
    read_ahead_count: u64,
) -> (f64, Duration) {
    let (mut scenario, blob) =
        (Scenario::new(0), Blob::new(1000, CHUNK_COUNT as usize * CHUNK_BYTES));
    scenario.cluster.volume.0.lock().files.insert(0, blob.clone());
    assert!(!scenario.is_read_from_cache(&blob));
    let released_at = BootTime::now() + Duration::from_secs(8);
    scenario.cluster.run_until("the peer releases its memory", |_| BootTime::now() >= released_at);
    scenario.evict_cache_files();
    let file = File::open(&Scenario::list_cache_files(&scenario.cluster)[0]).unwrap();
    let is_resident =
        heronfs_memory::is_resident(&file, std::slice::from_ref(&(0..CHUNK_BYTES as u64)));
    assert!(!is_resident, "a cache file was not evicted; is the target directory on tmpfs?");
    {
        let mut volume = scenario.cluster.volume.0.lock();
        volume.cache_read_time = cache_read_time;
        // The two holders together fill the link.
        volume.block_time = LINK_TIME / 2;
        volume.link_capacity = (CHUNK_BYTES as f64 / LINK_TIME.as_secs_f64()) as u64;
    }

    let started_at = BootTime::now();
    let read = Read { uses_cache, read_ahead_count, ..scenario.describe_whole_read(blob) };
    let handle = scenario.cluster.start_read(read);
    let result = scenario.cluster.finish_read(handle);
    assert!(result.is_complete);
    let holder_count = result.origins.iter().filter(|it| matches!(it, Origin::Holder(_))).count();
    (holder_count as f64 / result.origins.len() as f64, BootTime::now() - started_at)
}

#[test]
fn fast_disk_delivers_every_block_to_its_host() {
    assert_eq!(read_cold_file(true, LINK_TIME / 8, MAX_READ_AHEAD_BLOCKS).0, 0.0);
}

#[test]
fn fast_disk_keeps_another_host_within_its_zone() {
    // Until the cache has answered, holders get requests for the read-ahead: 8 of 128 blocks.
    let (holder_share, _) = read_cold_file(false, Duration::ZERO, 8);
    assert!(holder_share <= 8.0 / 128.0, "holders sent {holder_share} of the blocks");
}

#[test]
fn slow_disk_costs_at_most_two_of_its_reads_and_a_stalled_one_a_timeout() {
    let stall = (Duration::from_secs(3600), Duration::from_secs(1));
    for uses_cache in [true, false] {
        for (cache_read_time, max_delay) in [(LINK_TIME * 3, LINK_TIME * 6), stall] {
            let (_, duration) = read_cold_file(uses_cache, cache_read_time, MAX_READ_AHEAD_BLOCKS);
            let max_duration = LINK_TIME * CHUNK_COUNT + max_delay;
            assert!(duration <= max_duration, "{uses_cache}, {cache_read_time:?}: {duration:?}");
        }
    }
}

/// Reads a cached file from a cold disk once for each of `cache_read_times`. Returns the number of
/// hits in the last read, and its duration.
fn reread_cold_file(cache_read_times: &[Duration]) -> (usize, Duration) {
    let (mut scenario, blob) =
        (Scenario::new(0), Blob::new(1000, CHUNK_COUNT as usize * CHUNK_BYTES));
    scenario.cluster.volume.0.lock().files.insert(0, blob.clone());
    assert!(!scenario.is_read_from_cache(&blob));
    let reread_file = |&cache_read_time: &Duration| {
        let released_at = BootTime::now() + Duration::from_secs(8);
        scenario
            .cluster
            .run_until("the peer releases its memory", |_| BootTime::now() >= released_at);
        scenario.evict_cache_files();
        {
            let mut volume = scenario.cluster.volume.0.lock();
            (volume.cache_read_time, volume.block_time) = (cache_read_time, LINK_TIME / 2);
            volume.link_capacity = (CHUNK_BYTES as f64 / LINK_TIME.as_secs_f64()) as u64;
        }
        let started_at = BootTime::now();
        let handle = scenario.cluster.start_read(scenario.describe_whole_read(blob.clone()));
        let result = scenario.cluster.finish_read(handle);
        assert!(result.is_complete);
        let hit_count = result.origins.iter().filter(|it| **it == Origin::Cache).count();
        (hit_count, BootTime::now() - started_at)
    };
    Vec::from_iter(cache_read_times.iter().map(reread_file)).pop().unwrap()
}

#[test]
fn disk_and_link_of_equal_speed_share_a_read() {
    let (hit_count, duration) = reread_cold_file(&[LINK_TIME; 2]);
    assert!((48..=80).contains(&hit_count), "{hit_count} of 128 blocks were hits");
    assert!(duration <= LINK_TIME * CHUNK_COUNT * 7 / 10, "{duration:?}");
}

#[test]
fn disk_of_an_eighth_of_the_link_adds_to_it() {
    let (hit_count, duration) = reread_cold_file(&[LINK_TIME * 8; 2]);
    assert!(hit_count >= 8, "{hit_count} of 128 blocks were hits");
    assert!(duration <= LINK_TIME * CHUNK_COUNT * 11 / 10, "{duration:?}");
}

#[test]
fn runs_of_a_disk_that_has_become_slow_are_fetched() {
    let (_, duration) = reread_cold_file(&[LINK_TIME / 8, LINK_TIME * 8]);
    assert!(duration <= LINK_TIME * CHUNK_COUNT * 3 / 2, "{duration:?}");
}

#[test]
fn slow_first_read_of_the_disk_does_not_delay_the_start_of_a_stream() {
    let (mut scenario, blob) = crate::start_with_long_file(Duration::ZERO);
    assert!(!scenario.is_read_from_cache(&blob));
    // The disk's speed is unknown at first, and then known to be low.
    for read_index in 0..2 {
        let released_at = BootTime::now() + Duration::from_secs(8);
        scenario
            .cluster
            .run_until("the peer releases its memory", |_| BootTime::now() >= released_at);
        scenario.evict_cache_files();
        {
            let mut volume = scenario.cluster.volume.0.lock();
            (volume.cache_read_time, volume.block_time) = (LINK_TIME * 18, LINK_TIME / 2);
            volume.link_capacity = (CHUNK_BYTES as f64 / LINK_TIME.as_secs_f64()) as u64;
        }
        let (read, volume) =
            (scenario.describe_whole_read(blob.clone()), scenario.cluster.volume.clone());
        let handle = scenario.cluster.readers.runtime.spawn(async move {
            let mut stream = open_stream(&read, heronfs_cache::Host::create_locator(&volume));
            let started_at = BootTime::now();
            stream.advance(0, MAX_READ_AHEAD_BLOCKS);
            while !matches!(stream.receive_event().await.unwrap().event, StreamEvent::Blocks(_)) {}
            let delay = BootTime::now() - started_at;
            assert!(delay <= LINK_TIME * 5, "the first block of read {read_index} took {delay:?}");
            tokio::time::sleep(Duration::from_secs(1)).await;
            ReadResult { origins: Vec::new(), is_complete: true }
        });
        scenario.cluster.finish_read(handle);
    }
}

#[test]
fn chunk_that_a_slow_disk_has_in_part_is_fetched_whole() {
    let (mut scenario, blob) =
        (Scenario::new(0), Blob::new(1000, CHUNK_COUNT as usize * CHUNK_BYTES));
    scenario.cluster.volume.0.lock().files.insert(0, blob.clone());
    assert!(!scenario.is_read_from_cache(&blob));
    let written_at = BootTime::now() + Duration::from_secs(8);
    scenario.cluster.run_until("the peer writes its files", |_| BootTime::now() >= written_at);
    scenario.cluster.peer = None;
    for path in Scenario::list_cache_files(&scenario.cluster) {
        let file = File::options().write(true).open(path).unwrap();
        file.set_len(file.metadata().unwrap().len() / 2).unwrap();
    }
    scenario.cluster.start_peer();
    scenario.evict_cache_files();
    {
        let mut volume = scenario.cluster.volume.0.lock();
        (volume.cache_read_time, volume.partial_read_count) = (LINK_TIME * 10, 0);
        volume.link_capacity = (CHUNK_BYTES as f64 / LINK_TIME.as_secs_f64()) as u64;
    }

    // A long stream gives no run to a slow disk until that has been measured.
    let first_block = blob.count_blocks() - 4;
    let read = Read { first_block, ..scenario.describe_whole_read(blob.clone()) };
    let handle = scenario.cluster.start_read(read);
    assert!(scenario.cluster.finish_read(handle).is_complete);
    let handle = scenario.cluster.start_read(scenario.describe_whole_read(blob));
    let result = scenario.cluster.finish_read(handle);
    assert!(result.is_complete && result.origins.contains(&Origin::Cache));
    let partial_read_count = scenario.cluster.volume.0.lock().partial_read_count;
    assert!(partial_read_count < CHUNK_COUNT / 2, "holders read {partial_read_count} parts");
}

#[test]
fn runs_that_wait_for_a_slow_consumer_stay_in_the_page_cache() {
    let (mut scenario, blob) = crate::start_with_long_file(Duration::ZERO);
    assert!(!scenario.is_read_from_cache(&blob));
    let released_at = BootTime::now() + Duration::from_secs(8);
    scenario.cluster.run_until("the peer releases its memory", |_| BootTime::now() >= released_at);
    scenario.cluster.volume.0.lock().cache_read_time = Duration::from_secs(3600);
    let read =
        Read { batch_time: Duration::from_millis(1500), ..scenario.describe_whole_read(blob) };
    let handle = scenario.cluster.start_read(read);
    let evicted_at = BootTime::now() + Duration::from_secs(1);
    scenario.cluster.run_until("the consumer is in mid-read", |_| BootTime::now() >= evicted_at);
    scenario.evict_cache_files();
    let result = scenario.cluster.finish_read(handle);
    assert!(result.is_complete);
    let miss_count = result.origins.iter().filter(|it| **it != Origin::Cache).count();
    assert_eq!(miss_count, 0);
}

#[test]
fn prepared_runs_that_are_evicted_are_fetched_together() {
    let (mut scenario, blob) = crate::start_with_long_file(Duration::ZERO);
    assert!(!scenario.is_read_from_cache(&blob));
    let released_at = BootTime::now() + Duration::from_secs(8);
    scenario.cluster.run_until("the peer releases its memory", |_| BootTime::now() >= released_at);
    {
        let mut volume = scenario.cluster.volume.0.lock();
        (volume.cache_read_time, volume.sent_block_count) = (Duration::from_secs(3600), 0);
    }
    let (batch_time, started_at) = (Duration::from_millis(500), BootTime::now());
    let handle =
        scenario.cluster.start_read(Read { batch_time, ..scenario.describe_whole_read(blob) });
    let evicted_at = started_at + Duration::from_millis(80);
    scenario.cluster.run_until("the client's window is full", |_| BootTime::now() >= evicted_at);
    scenario.evict_cache_files();
    let checked_at = started_at + batch_time * 19 / 10;
    scenario.cluster.run_until("one more run is due", |_| BootTime::now() >= checked_at);
    let sent_block_count = scenario.cluster.volume.0.lock().sent_block_count;
    assert!(sent_block_count >= 48, "holders sent {sent_block_count} blocks beyond the window");
    assert!(scenario.cluster.finish_read(handle).is_complete);
}
