//! The write-ahead log: its cost, its start at feature level 3, power cuts, and damaged or mismatched files.

use std::collections::BTreeSet;

use heronfs_index::{CatchUpLimits, IndexInput, MemoryStorage, export_stored_states};
use heronfs_proto::admin::IndexCondition;
use heronfs_proto::consensus::{AcceptedWrites, GenesisRecord, GroupResponse};
use heronfs_proto::{FeatureLevel, VolumeId};
use rand::RngExt;

use crate::cluster::{Cluster, milliseconds, seconds};
use crate::operations::build_mkdir;

const PAGE_BYTES: usize = 4096;
const LOG_BYTES: usize = 8 << 20;

fn start_group_at_level_2(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed, 3);
    cluster.feature_level = FeatureLevel::LEVEL_2;
    let record = cluster.reserve_group();
    assert!(cluster.found_group(&record).contains(&GroupResponse::Founded));
    cluster.wait_until_settled(3);
    cluster
}

/// Returns the bytes that `peer` writes during `action`, and its number of fsyncs.
fn measure_writes(
    cluster: &mut Cluster,
    peer: usize,
    action: impl FnOnce(&mut Cluster),
) -> (u64, u64) {
    let storage = cluster.peers[peer].storage.clone();
    let (initial_bytes, initial_count) = (storage.count_written_bytes(), storage.count_syncs());
    action(cluster);
    (storage.count_written_bytes() - initial_bytes, storage.count_syncs() - initial_count)
}

/// Returns whether the state file of `storage` opens without a log, as release 0.2.0 reads it.
fn is_state_file_complete(storage: &MemoryStorage) -> bool {
    let copy = storage.copy_synced();
    copy.replace_log(&[]);
    export_stored_states(&copy).is_ok()
}

/// Restarts `survivor`, wipes the other two of three voters, and returns the names that remain.
fn list_names_on_disk(cluster: &mut Cluster, survivor: usize) -> BTreeSet<String> {
    cluster.start(survivor);
    for peer in (0..3).filter(|peer| *peer != survivor) {
        cluster.replace_disk(peer, MemoryStorage::default());
    }
    cluster.wait_until_settled(3);
    cluster.list_names(survivor)
}

#[test]
fn commit_costs_one_page_and_one_fsync_and_checkpoints_bound_the_log() {
    const WRITE_COUNT: u64 = 3200;
    let mut cluster = Cluster::with_group(1, 3);
    cluster.write_entries(2100);
    assert_eq!(measure_writes(&mut cluster, 1, |it| it.write_entries(1)), (PAGE_BYTES as u64, 1));
    let (byte_count, sync_count) =
        measure_writes(&mut cluster, 1, |it| it.write_entries(WRITE_COUNT as usize));
    assert!(byte_count < WRITE_COUNT * (6 << 10), "{byte_count} bytes");
    assert!(sync_count < WRITE_COUNT * 101 / 100, "{sync_count} fsyncs");
    assert_eq!(cluster.peers[1].storage.read_log().len(), LOG_BYTES);
    assert_eq!(list_names_on_disk(&mut cluster, 1).len(), 5301);
}

#[test]
fn groups_share_each_fsync_and_idle_ones_do_not_hold_the_log() {
    const GROUP_COUNT: usize = 60;
    let mut cluster = Cluster::with_group(2, 3);
    let busy_id = cluster.volume_id;
    let names = Vec::from_iter((0..GROUP_COUNT).map(|number| format!("volume{number}")));
    let mut requests = Vec::new();
    for name in &names {
        cluster.volume_id = VolumeId::new(name, 1);
        let record = GenesisRecord { name: Some(name.parse().unwrap()), ..cluster.reserve_group() };
        cluster.found_group(&record);
        cluster.wait_until_settled(3);
        requests.push((cluster.volume_id, cluster.build_write(0, vec![build_mkdir("a")]).unwrap()));
    }
    cluster.peers.iter_mut().for_each(|it| it.disk_latency = (milliseconds(20), milliseconds(20)));
    let (_, sync_count) = measure_writes(&mut cluster, 1, |cluster| {
        for (volume_id, request) in requests {
            cluster.volume_id = volume_id;
            cluster.send_request(0, request);
        }
        cluster.run_for(seconds(1));
    });
    assert!(sync_count <= 3, "{sync_count} fsyncs for {GROUP_COUNT} commits");
    cluster.volume_id = busy_id;
    cluster.peers.iter_mut().for_each(|peer| peer.disk_latency = Default::default());
    for _ in 0..2200 {
        cluster.write(0, &format!("{:?}", cluster.now)).unwrap();
    }
    assert_eq!(cluster.peers[1].storage.read_log().len(), LOG_BYTES);
    cluster.restart_all(&[0, 1, 2]);
    for name in &names {
        cluster.volume_id = VolumeId::new(name, 1);
        cluster.wait_until_settled(3);
        assert_eq!(cluster.read(0, "a"), Ok(true), "{name}");
    }
}

#[test]
fn commits_do_not_wait_for_a_checkpoint_or_for_a_slow_transaction() {
    let mut cluster = Cluster::with_group(3, 3);
    let voters = cluster.list_voters();
    cluster.write_entries(1400);
    cluster.peers[voters[2]].max_job_delay = milliseconds(200);
    let (byte_count, _) = measure_writes(&mut cluster, voters[2], |cluster| {
        for _ in 0..400 {
            let start = cluster.now;
            cluster.write_entries(1);
            assert!(cluster.now - start < milliseconds(15), "{:?}", cluster.now - start);
        }
    });
    assert!(byte_count > 800 * PAGE_BYTES as u64, "{byte_count} bytes include no checkpoint");
}

#[test]
fn full_log_waits_for_a_stalled_checkpoint() {
    let mut cluster = Cluster::with_group(11, 3);
    let voters = cluster.list_voters();
    cluster.write_entries(1500);
    cluster.peers[voters[2]].max_job_delay = seconds(100_000);
    let is_written = |number: &usize| cluster.write(voters[0], &number.to_string()).is_ok();
    let write_count = (0..1000).take_while(is_written).count();
    assert!((500..LOG_BYTES / PAGE_BYTES - 1500).contains(&write_count), "{write_count} writes");
    cluster.peers[voters[2]].max_job_delay = seconds(0);
    assert!(list_names_on_disk(&mut cluster, voters[2]).len() >= 1500 + write_count);
}

#[test]
fn restart_repeats_the_commands_that_were_applied_before_the_last_sync() {
    let mut cluster = Cluster::with_group(12, 3);
    cluster.write_entries(10);
    cluster.wait_until_settled(3);
    let applied_index = cluster.get_report(2).unwrap().applied_index;
    cluster.write_entries(1);
    cluster.isolate(&[2]);
    cluster.start(2);
    assert_eq!(cluster.get_report(2).unwrap().applied_index, applied_index);
}

#[test]
fn voter_replays_its_log_after_a_failed_job() {
    let mut cluster = Cluster::with_group(13, 3);
    cluster.write_batches(0, 8);
    let name = cluster.list_names(0).into_iter().nth(1000).unwrap();
    cluster.make_reads_cold(3);
    cluster.write_entries(10);
    cluster.wait_until_settled(3);
    cluster.peers[2].storage.fail_reads(1);
    assert!(cluster.read(2, &name).is_err());
    cluster.check_voters(3, 2010);
    assert_eq!(cluster.snapshot_page_count, 0);
}

#[test]
fn log_starts_only_at_feature_level_3() {
    let mut cluster = start_group_at_level_2(4);
    cluster.write_entries(20);
    cluster.restart_all(&[0, 1, 2]);
    cluster.wait_until_settled(3);
    cluster.write_entries(20);
    let storage = cluster.peers[0].storage.clone();
    assert!(storage.read_log().is_empty() && is_state_file_complete(&storage));
    cluster.feature_level = FeatureLevel::LEVEL_3;
    cluster.write_entries(20);
    assert!(!is_state_file_complete(&storage));
    assert_eq!(list_names_on_disk(&mut cluster, 0).len(), 60);
}

/// Writes for `step_count` events, cuts the power, and checks one disk for the acknowledged writes.
fn check_power_cut(mut cluster: Cluster, step_count: usize, name_bytes: usize) {
    cluster.tears_writes = true;
    cluster.peers.iter_mut().for_each(|peer| peer.disk_latency.1 = milliseconds(20));
    let (mut expected_names, mut last_write) = (cluster.list_names(0), None);
    cluster.feature_level = FeatureLevel::LEVEL_3;
    for _ in 0..step_count {
        let (token, _) = last_write.get_or_insert_with(|| {
            let batch = cluster.generate_number();
            let names = (0..name_bytes.div_ceil(200)).map(|index| format!("{batch}-{index:0200}"));
            let names = Vec::from_iter(names);
            let request = cluster.build_write(0, names.iter().map(|it| build_mkdir(it)).collect());
            (cluster.send_request(0, request.unwrap()), names)
        });
        if cluster.replies.contains_key(token) {
            assert!(cluster.wait_for_index_response(*token).result.is_ok());
            expected_names.extend(last_write.take().unwrap().1);
        }
        cluster.step(cluster.now + seconds(1));
    }
    let survivor = cluster.random.random_range(0..3);
    let names = list_names_on_disk(&mut cluster, survivor);
    assert!(names.is_superset(&expected_names), "a write was lost after {step_count} events");
}

#[test]
fn power_cut_at_any_step_of_the_switch_loses_no_write() {
    for (step_count, seed) in (0..100).flat_map(|count| (0..4).map(move |seed| (count, seed))) {
        let mut cluster = start_group_at_level_2(seed);
        cluster.write_entries(2);
        check_power_cut(cluster, step_count, 1);
    }
}

#[test]
fn power_cut_at_any_step_of_a_checkpoint_loses_no_write() {
    for step_count in (0..150).step_by(3) {
        let mut cluster = Cluster::with_group(step_count as u64, 3);
        // These keep the state small, but fill the log, so that a checkpoint is due after the second batch.
        for _ in 0..18 {
            cluster.mutate(0, vec![build_mkdir(&"a".repeat(205)); 250]).unwrap();
        }
        check_power_cut(cluster, step_count, 50_000);
    }
}

/// Restarts `peer` with `storage`, and returns whether it has discarded that.
fn is_discarded(cluster: &mut Cluster, peer: usize, storage: MemoryStorage) -> bool {
    let name_count = cluster.list_names(0).len();
    cluster.replace_disk(peer, storage);
    let is_discarded = cluster.get_report(peer).is_none();
    cluster.check_voters(3, name_count);
    is_discarded
}

#[test]
fn log_and_state_file_of_different_ages_are_discarded() {
    type Change = fn(&mut Cluster);
    let changes: [Change; 3] = [
        |cluster| cluster.write_entries(3700),
        |cluster| drop(cluster.reserve_other_group()),
        |cluster| {
            cluster.start(2);
            cluster.wait_until_settled(3);
        },
    ];
    for (index, apply_change) in changes.into_iter().enumerate() {
        let mut cluster = Cluster::with_group(5, 3);
        cluster.write_entries(3);
        let old = cluster.peers[2].storage.copy_synced();
        cluster.write_entries(3);
        apply_change(&mut cluster);
        cluster.write_entries(3);
        let new = cluster.peers[2].storage.copy_synced();
        let cases = [
            (&new, old.read_log(), true),
            (&old, new.read_log(), true),
            (&new, Vec::new(), true),
            (&old, old.read_log(), false),
            (&new, new.read_log(), false),
        ];
        for (case_index, (state, log, expected)) in cases.into_iter().enumerate() {
            let storage = state.copy_synced();
            storage.replace_log(&log);
            assert_eq!(is_discarded(&mut cluster, 2, storage), expected, "{index}, {case_index}");
        }
    }
}

impl Cluster {
    /// Stores a founder reservation, which needs a checkpoint.
    fn reserve_other_group(&mut self) -> GenesisRecord {
        let volume_id = std::mem::replace(&mut self.volume_id, VolumeId::new("other", 1));
        let record = self.reserve_group();
        self.volume_id = volume_id;
        record
    }
}

#[test]
fn log_without_its_state_file_is_ignored() {
    let mut cluster = Cluster::with_group(6, 3);
    cluster.write_entries(5);
    let storage = MemoryStorage::default();
    storage.replace_log(&cluster.peers[2].storage.read_log());
    cluster.replace_disk(2, storage);
    cluster.check_voters(3, 5);
    cluster.write_entries(5);
    assert_eq!(list_names_on_disk(&mut cluster, 2).len(), 10);
}

/// Returns the log of `storage` with a flipped bit in the last page that contains `name`.
fn damage_entry(storage: &MemoryStorage, name: &str) -> Vec<u8> {
    let mut log = storage.read_log();
    let offset = log.windows(name.len()).rposition(|it| it == name.as_bytes()).unwrap();
    log[offset] ^= 1;
    log
}

#[test]
fn damaged_entry_is_corruption_unless_it_can_be_a_torn_tail() {
    for (name, idle_seconds, expected) in
        [("earlier", 0, true), ("last", 0, false), ("last", 2, true)]
    {
        let mut cluster = Cluster::with_group(7, 3);
        ["earlier", "last"].into_iter().for_each(|name| cluster.write(0, name).unwrap());
        cluster.run_for(seconds(idle_seconds));
        let storage = cluster.peers[2].storage.copy_written();
        storage.replace_log(&damage_entry(&storage, name));
        assert_eq!(is_discarded(&mut cluster, 2, storage), expected, "{name}, {idle_seconds} s");
    }
}

#[test]
fn running_voter_saves_the_content_of_a_damaged_or_deleted_log() {
    for is_deleted in [false, true] {
        let mut cluster = Cluster::with_group(8, 3);
        ["earlier", "last"].into_iter().for_each(|name| cluster.write(0, name).unwrap());
        cluster.run_for(seconds(2));
        let storage = cluster.peers[2].storage.clone();
        if is_deleted {
            storage.replace_log(&[]);
            let _ = cluster.write(0, "last");
        } else {
            storage.replace_log(&damage_entry(&storage, "earlier"));
            cluster.inject(2, IndexInput::StartScrub);
            assert!(cluster.run_until(seconds(1), |it| it.peers[2].index_condition.is_some()));
            assert_eq!(cluster.peers[2].index_condition, Some(IndexCondition::Corrupt));
        }
        cluster.wait_until_settled(3);
        assert_eq!(cluster.snapshot_page_count, 0);
        assert_eq!(list_names_on_disk(&mut cluster, 2).len(), 2);
    }
}

#[test]
fn voter_saves_the_content_of_a_deleted_log_while_a_write_job_waits_for_its_thread() {
    let mut cluster = Cluster::with_group(14, 3);
    let voters = cluster.list_voters();
    cluster.peers[voters[2]].max_job_delay = seconds(100_000);
    cluster.write(voters[0], "earlier").unwrap();
    cluster.run_for(seconds(4));
    cluster.peers[voters[2]].max_job_delay = seconds(0);
    cluster.peers[voters[2]].storage.replace_log(&[]);
    let _ = cluster.write(voters[0], "later");
    cluster.wait_until_settled(3);
    assert_eq!(cluster.snapshot_page_count, 0);
    assert!(list_names_on_disk(&mut cluster, voters[2]).contains("earlier"));
}

#[test]
fn voter_that_is_short_of_space_postpones_no_write() {
    let mut cluster = Cluster::with_group(9, 4);
    let storage = cluster.peers[cluster.list_voters()[3]].storage.clone();
    let mut check_log = |has_log: bool| {
        cluster.write_entries(3);
        cluster.run_for(seconds(3));
        cluster.write_entries(3);
        cluster.run_for(milliseconds(100));
        assert_eq!(is_state_file_complete(&storage), !has_log);
    };
    storage.set_accepted_writes(AcceptedWrites::Removals);
    check_log(false);
    storage.set_accepted_writes(AcceptedWrites::All);
    check_log(true);
    storage.set_full(true);
    check_log(true);
    storage.set_full(false);
    check_log(true);
    cluster.check_voters(4, 24);
}

#[test]
fn source_of_a_raft_snapshot_grows_by_less_than_a_page_for_each_commit() {
    const WRITE_COUNT: usize = 1000;
    let mut cluster = Cluster::with_large_group(10, 5, 12);
    cluster.catch_up_limits = CatchUpLimits { large_record_count: 0, ..CatchUpLimits::default() };
    let voters = cluster.list_voters();
    cluster.link_bytes_per_second = Some(50_000.0);
    cluster.replace_disk(voters[4], MemoryStorage::default());
    assert!(cluster.run_until(seconds(10), |cluster| cluster.snapshot_page_count > 0));
    let storage = cluster.peers[voters[1]].storage.clone();
    let measure_state_file = || storage.count_used_bytes() - storage.read_log().len();
    let initial_bytes = measure_state_file();
    cluster.write_entries(WRITE_COUNT);
    cluster.reserve_other_group();
    assert!(cluster.peers[voters[4]].hosting.is_none(), "the transfer has ended");
    let growth_bytes = measure_state_file() - initial_bytes;
    assert!(growth_bytes < WRITE_COUNT * PAGE_BYTES, "{growth_bytes} bytes");
}
