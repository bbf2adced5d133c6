//! A fixed sample of the seeds that the `heronfs-sim` binary runs.

use heronfs_sim::{run_lost_log_seed, run_seed, run_seed_with_packs, run_seed_with_roles};

fn run_seeds(seeds: std::ops::Range<u64>) {
    let reports: Vec<_> = seeds.map(run_seed).collect();
    let answered_count: usize = reports.iter().map(|report| report.answered_operation_count).sum();
    let failed_count: usize = reports.iter().map(|report| report.failed_operation_count).sum();
    assert!(reports.iter().any(|report| report.counters.shared_chunk_count > 0));
    assert!(answered_count > 4 * failed_count, "{answered_count} answered, {failed_count} failed");
}

#[test]
fn seeds_0_to_5_violate_nothing() {
    run_seeds(0..6);
}

#[test]
fn seeds_6_to_11_violate_nothing() {
    run_seeds(6..12);
}

#[test]
fn restored_voters_issue_no_number_twice_and_keep_their_writes() {
    (2..14).step_by(2).for_each(|seed| _ = run_lost_log_seed(seed));
}

#[test]
fn discarded_side_of_a_forced_recovery_deletes_no_copy_of_the_other() {
    (3..15).step_by(2).for_each(|seed| _ = run_lost_log_seed(seed));
}

#[test]
fn seed_replays_exactly() {
    let report = run_seed(12);
    assert!(report.fault_count > 0);
    assert_eq!(run_seed(12), report);
}

#[test]
fn packed_files_survive_random_faults_while_their_neighbors_are_reclaimed() {
    let reports = Vec::from_iter((0..4).map(run_seed_with_packs));
    assert!(reports.iter().any(|report| report.counters.reclaimed_chunk_count > 0));
}

#[test]
fn random_runs_with_storage_peers_violate_nothing() {
    (0..4).for_each(|seed| _ = run_seed_with_roles(seed));
}

#[test]
fn random_runs_with_large_peers_violate_nothing() {
    (0..2).for_each(|seed| _ = heronfs_sim::run_seed_with_large_peers(seed));
}

#[test]
fn striped_files_and_their_edits_survive_random_faults() {
    let reports = Vec::from_iter((0..3).map(heronfs_sim::run_seed_with_stripes));
    assert!(reports.iter().any(|report| report.counters.shared_chunk_count > 64));
}

#[test]
fn repair_ends_beside_peers_that_stay_hung_full_or_slow() {
    (0..3).for_each(|seed| _ = heronfs_sim::run_seed_with_bad_holders(seed));
}
