//! The division of the link among the long streams of one client.

use std::ops::Range;

use super::*;

/// Starts a long stream for each of `ranges`, and returns the number of blocks that each has received
/// after the link has carried `step_count` blocks.
fn count_received_blocks<const N: usize>(ranges: [Range<u32>; N], step_count: u32) -> [u64; N] {
    let mut scenario = Scenario::new(&[Behavior::Healthy; 6]);
    scenario.scheduler = Scheduler::new(CHUNK_SIZE, String::new(), 1);
    let (now, scheduler) = (scenario.get_time(), &mut scenario.scheduler);
    let stream_ids = ranges.map(|blocks| {
        let stream_id = scheduler.open_stream(MAX_READ_AHEAD_BLOCKS);
        let trees = &scenario.trees[blocks.start as usize / 64..blocks.end as usize / 64];
        let extent = Extent {
            segment_id: SEGMENT_ID,
            blob_length: CONTENT_BYTES as u64,
            blocks,
            chunk_hashes: trees.iter().map(ChunkTree::chunk_hash).collect(),
            capability: Capability::default(),
        };
        scheduler.push_extent(now, stream_id, extent);
        scheduler.advance_stream(now, stream_id, 0, MAX_READ_AHEAD_BLOCKS);
        stream_id
    });
    scenario.run_steps(step_count);
    stream_ids.map(|id| scenario.scheduler.find_stream(id).unwrap().received_count)
}

#[test]
fn streams_that_need_the_same_blocks_take_one_share_together() {
    let counts = count_received_blocks([0..192, 0..192, 0..192, 0..192, 192..320], 180);
    assert!(counts.iter().all(|count| count.abs_diff(90) <= 8), "received blocks: {counts:?}");
}

#[test]
fn streams_at_different_positions_of_one_blob_have_a_share_each() {
    let counts = count_received_blocks([0..64, 64..192, 192..320], 150);
    assert!(counts.iter().all(|count| count.abs_diff(50) <= 8), "received blocks: {counts:?}");
}

#[test]
fn stream_behind_another_gets_the_earlier_blocks_that_only_it_needs() {
    let [behind, ahead, _] = count_received_blocks([0..192, 64..192, 192..320], 150);
    // An equal share is 50 blocks, which the stream divides among its three chunks.
    assert!(behind - ahead >= 50 / 3, "received {} of the blocks 0..64", behind - ahead);
}
