//! The assignment of chunks to holders, and the order in which their blocks are requested.

use super::*;

impl Scenario {
    /// Six holders, each in its own zone, announce disk reads of 200 ms.
    fn with_slow_disks() -> Self {
        Self { is_cold: true, delay_micros: 200_000, ..Self::new(&[Behavior::Healthy; 6]) }
    }
}

#[test]
fn only_a_warm_blob_with_a_large_window_has_divided_loads() {
    for (is_cold, has_large_window) in [(false, true), (true, true), (false, false)] {
        let mut scenario = Scenario { is_cold, ..Scenario::new(&[Behavior::Healthy; 6]) };
        if has_large_window {
            let (window, round_trip) = (&mut scenario.scheduler.window, Duration::from_millis(10));
            window.floor.set_link_capacity(10_000_000_000);
            window.record_block(BootTime::ZERO, round_trip, Duration::ZERO, round_trip, true);
        }
        // The loads of the first chunk show whether the blob is warm.
        scenario.start_read(64);
        scenario.run_steps(0);
        let (now, stream_id) = (scenario.get_time(), scenario.stream_id);
        scenario.scheduler.advance_stream(now, stream_id, 0, MAX_READ_AHEAD_BLOCKS);
        scenario.run_steps(0);
        let expected_length = if has_large_window && !is_cold { 32 } else { 64 };
        let lengths = scenario.load_lengths.clone();
        assert_eq!((lengths[0], lengths.last()), (16, Some(&expected_length)), "{lengths:?}");
        scenario.run_steps(10_000);
        assert!(scenario.output == scenario.content);
    }
}

#[test]
fn first_chunk_is_loaded_in_quarters() {
    let mut scenario = Scenario { is_cold: true, ..Scenario::new(&[Behavior::Healthy; 6]) };
    scenario.run_steps(0);
    assert_eq!(scenario.load_lengths, [16, 16, 16, 16, 64, 64, 64, 64]);
}

#[test]
fn idle_link_does_not_wait_for_the_only_holder_in_its_zone() {
    let mut scenario = Scenario::with_slow_disks();
    scenario.scheduler.zone = "0".to_owned();
    scenario.run_steps(10);
    let loads = &scenario.scheduler.blobs[&BLOB_ID].loads;
    let holder_ids = BTreeSet::from_iter(loads.iter().map(|load| load.source_id));
    assert!(holder_ids.len() >= 4, "{loads:?}");
}

#[test]
fn short_read_is_hedged_only_without_a_read_ahead_that_needs_its_blocks() {
    for has_read_ahead in [true, false] {
        let mut scenario = Scenario::with_slow_disks();
        scenario.run_steps(10);
        if has_read_ahead {
            scenario.stream_id = 0;
        }
        scenario.start_read(16);
        scenario.run_steps(10);
        let loads = scenario.scheduler.blobs[&BLOB_ID].loads.iter();
        let load_count = loads.filter(|load| load.blocks.contains(&0)).count();
        assert_eq!(load_count == 1, has_read_ahead, "block 0 has {load_count} loads");
    }
}

#[test]
fn source_costs_less_with_earlier_blocks_and_with_more_blocks() {
    let scenario = Scenario::with_slow_disks();
    let (scheduler, stream) =
        (&scenario.scheduler, &scenario.scheduler.streams[&scenario.stream_id]);
    let (fetch, deadlines) = (&stream.fetches[0], scheduler.get_deadlines(stream));
    let get_factor = |word_indexes: &[u32], pending_count| {
        let deadlines = deadlines.align_clock(pending_count, f64::MAX, f64::MAX);
        let words = word_indexes.iter().map(|&index| (index, u64::MAX));
        deadlines.get_cost_factor(fetch, scheduler.get_segment(fetch), words)
    };
    assert!(get_factor(&[0], 0) < get_factor(&[4], 0));
    assert!(get_factor(&[3, 4], 0) < get_factor(&[3], 0));
    assert_eq!(get_factor(&[0], 256), 1.0, "an overdue chunk has the plain cost");
}

#[test]
fn bound_of_a_read_is_the_time_of_its_live_holders() {
    let bounds = [1, 4].map(|holder_count| {
        let mut scenario = Scenario::new(&vec![Behavior::Healthy; holder_count]);
        scenario.scheduler.window.holders.record_disk_time(0.01);
        scenario.run_steps(10_000);
        let stream = scenario.scheduler.find_stream(scenario.stream_id).unwrap();
        (scenario.scheduler.estimate_bound_seconds(stream) * 10.0).round()
    });
    // 320 blocks of 10 ms each.
    assert_eq!(bounds, [32.0, 8.0]);
}

/// Returns the horizon on a link that 10 holders fill, with `memory_mib` for the read-ahead.
fn get_fast_horizon(memory_mib: u64) -> u64 {
    let mut scheduler = Scheduler::new(CHUNK_SIZE, String::new(), 1);
    scheduler.set_link_capacity(1_250_000_000);
    scheduler.window.holders.record_disk_time(10.0 * scheduler.window.get_block_seconds());
    scheduler.set_memory_limit(memory_mib << 20);
    scheduler.get_horizon()
}

#[test]
fn horizon_has_a_segment_for_each_holder_unless_memory_is_short() {
    assert_eq!(get_fast_horizon(4096).div_ceil(64), 10 * 64);
    assert_eq!(get_fast_horizon(64), MAX_WINDOW_BLOCKS);
}

#[test]
fn consumer_that_leaves_a_few_blocks_untaken_ends_the_deep_read_ahead() {
    let mut scenario = Scenario::new(&[Behavior::Healthy; 3]);
    scenario.start_read(20);
    scenario.run_steps(100);
    let stream = scenario.scheduler.find_stream(scenario.stream_id).unwrap();
    let is_faster = |millis| {
        stream.is_consumer_faster(BootTime::ZERO + Duration::from_millis(millis), 1e-4, 1024)
    };
    assert_eq!([50, 200].map(is_faster), [true, false]);
}

#[test]
fn waiting_consumer_gets_its_read_ahead_although_other_streams_have_shortened_the_window() {
    let mut scenario = Scenario::new(&[Behavior::Healthy; 3]);
    (0..40).for_each(|_| assert!(scenario.scheduler.open_stream(64) > 0));
    scenario.start_read(64);
    for _ in 0..200 {
        scenario.scheduler.request_batch(scenario.get_time(), scenario.stream_id);
        scenario.run_steps(5);
    }
    assert_eq!(scenario.output.len(), 64 * BLOCK_BYTES);
}

#[test]
fn times_of_a_profile_add_up_and_its_blocks_have_their_source() {
    let mut scenario = Scenario::new(&[Behavior::Healthy; 3]);
    scenario.run_steps(10_000);
    let it = scenario.scheduler.get_profile(scenario.get_time(), scenario.stream_id).unwrap();
    let idle_seconds = it.start_seconds + it.consumer_seconds + it.head_seconds + it.disk_seconds;
    let seconds = idle_seconds + it.uplink_seconds + it.link_seconds + it.shared_seconds;
    assert!((seconds - it.seconds).abs() < 1e-9 && it.link_seconds > 0.9 * it.seconds, "{it:?}");
    assert_eq!((it.holder_block_count, it.reader_block_count, it.holder_count), (320, 0, 3));
}

#[test]
fn stream_reads_deep_only_from_more_holders_than_its_window_keeps_busy() {
    let can_read_deep = |holder_count| {
        let mut scenario = Scenario::new(&vec![Behavior::Healthy; holder_count]);
        scenario.run_steps(0);
        let scheduler = &scenario.scheduler;
        scheduler.can_read_deep(scenario.get_time(), &scheduler.streams[&scenario.stream_id])
    };
    assert_eq!([3, 4].map(can_read_deep), [false, true]);
}

#[test]
fn holder_sends_its_earliest_fetch_first_although_a_later_one_has_more_blocks() {
    let mut scenario = Scenario::new(&[Behavior::Healthy]);
    let (now, scheduler) = (scenario.get_time(), &mut scenario.scheduler);
    scheduler.close_stream(scenario.stream_id);
    scheduler.outputs.clear();
    scheduler.blobs.clear();
    let stream_id = scheduler.open_stream(256);
    for chunk_indexes in [3..4, 0..3] {
        let extent = Extent {
            segment_id: SEGMENT_ID,
            blob_length: CONTENT_BYTES as u64,
            blocks: chunk_indexes.start as u32 * 64..chunk_indexes.end as u32 * 64,
            chunk_hashes: scenario.trees[chunk_indexes].iter().map(ChunkTree::chunk_hash).collect(),
            capability: Capability::default(),
        };
        scheduler.push_extent(now, stream_id, extent);
    }
    scheduler.advance_stream(now, stream_id, 0, MAX_READ_AHEAD_BLOCKS);
    scenario.stream_id = stream_id;
    scenario.run_steps(80);
    let block_count = scenario.output.len() / BLOCK_BYTES;
    assert!(block_count >= 64, "{block_count} of the first 80 blocks were in order");
}

#[test]
fn queueing_delay_adds_to_the_cost_of_a_holder_unless_the_link_is_fast() {
    let has_added_cost = |holder_seconds| {
        let mut scenario = Scenario::new(&[Behavior::Healthy]);
        scenario.scheduler.set_link_capacity(32_000_000);
        scenario.scheduler.window.holders.record_disk_time(holder_seconds);
        scenario.run_steps(40);
        let (now, source) = (scenario.get_time(), scenario.scheduler.sources.values().next());
        let source = source.expect("the holder is connected");
        let request_cost = source.estimate_cost(now, 0.0) / (source.requests.len() + 1) as f64;
        request_cost > 2.0 * source.estimate_latency_seconds(now)
    };
    assert_eq!([0.002, 0.02].map(has_added_cost), [true, false]);
}
