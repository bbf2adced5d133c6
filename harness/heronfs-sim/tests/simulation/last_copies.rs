//! Repairs whose sources fail while they run.

use heronfs_sim::{FileVersion, HostId, Simulation};

use crate::fixture::{Cluster, SECOND};

const CHUNK_COUNT: usize = 4;

/// Returns a cluster in which every chunk of a file has a blocked repair, and the two holders.
fn start_blocked_repair(seed: u64) -> (Cluster, FileVersion, Vec<HostId>) {
    let mut cluster = Cluster::start(seed, 24);
    let file = cluster.put_and_settle("file", CHUNK_COUNT as u32);
    cluster.data_plane.block_repairs();
    let mut holders = cluster.list_file_holders(file);
    cluster.apply_to_each(&holders.split_off(2), Simulation::power_off);
    cluster.advance_time(8 * SECOND);
    assert_eq!(cluster.data_plane.count_transfers(), CHUNK_COUNT);
    (cluster, file, holders)
}

#[test]
fn running_repairs_become_last_copies_before_the_failed_source_is_removed() {
    for seed in 0..5 {
        let (mut cluster, file, holders) = start_blocked_repair(seed);
        cluster.power_off(holders[0]);
        // No peer removes a neighbor after less than 2 s of silence.
        cluster.advance_time(SECOND);
        assert_eq!(cluster.count_live_copies(file), [2; CHUNK_COUNT], "seed {seed}");
    }
}

#[test]
fn wrong_suspicion_of_a_source_makes_no_extra_copy() {
    for seed in 0..5 {
        let (mut cluster, file, holders) = start_blocked_repair(seed);
        cluster.pause_host(holders[0]);
        cluster.advance_time(SECOND);
        cluster.resume_host(holders[0]);
        cluster.advance_time(10 * SECOND);
        assert_eq!(cluster.count_live_copies(file), [3; CHUNK_COUNT], "seed {seed}");
        assert_eq!(cluster.counters().pulled_chunk_count, CHUNK_COUNT as u64, "seed {seed}");
    }
}
