//! Members whose disks fill or stall while they lag, and the resources that they use on any peer.

use heronfs_index::MemoryStorage;
use heronfs_proto::consensus::{AcceptedWrites, CatchUpMessage, MessageBody};
use heronfs_proto::index::{Attributes, Mutation};
use heronfs_proto::path::VolumePath;

use crate::cluster::{Cluster, milliseconds, seconds};

/// Runs until part of a Raft snapshot has been sent over a slow link.
fn wait_for_partial_snapshot(cluster: &mut Cluster) {
    (cluster.link_bytes_per_second, cluster.snapshot_bytes) = (Some(100_000.0), 0);
    assert!(cluster.run_until(seconds(30), |cluster| cluster.snapshot_bytes > 500_000));
}

fn find_learner(cluster: &mut Cluster) -> usize {
    let report = cluster.get_report(cluster.list_voters()[0]).unwrap();
    cluster.find_peer(report.configuration.learners.values().next().unwrap().peer_id)
}

/// Writes `count` entries in 20 ms each, and returns by how much the file of each of `peers` has grown.
fn measure_growth(cluster: &mut Cluster, peers: &[usize], count: usize) -> Vec<usize> {
    let list_sizes = |cluster: &Cluster| {
        Vec::from_iter(peers.iter().map(|peer| cluster.peers[*peer].storage.count_used_bytes()))
    };
    let initial_sizes = list_sizes(cluster);
    for _ in 0..count {
        cluster.write_entries(1);
        cluster.run_for(milliseconds(20));
    }
    let sizes = list_sizes(cluster).into_iter().zip(initial_sizes);
    sizes.map(|(size, initial_size)| size.saturating_sub(initial_size)).collect()
}

#[test]
fn learner_with_a_full_disk_keeps_no_raft_snapshot_open() {
    let mut cluster = Cluster::with_large_group(1, 5, 80);
    let voters = cluster.list_voters();
    cluster.replace_disk(voters[4], MemoryStorage::default());
    wait_for_partial_snapshot(&mut cluster);
    cluster.link_bytes_per_second = Some(1e6);
    cluster.peers[voters[4]].storage.set_full(true);
    cluster.run_for(seconds(120));
    let growths = measure_growth(&mut cluster, &voters[..4], 300);
    assert!(growths.iter().all(|growth| *growth < 2 << 20), "{growths:?}");
    cluster.peers[voters[4]].storage.set_full(false);
    cluster.check_voters(5, 20_300);
}

#[test]
fn source_closes_its_raft_snapshot_when_its_disk_becomes_short_of_space() {
    let mut cluster = Cluster::with_large_group(2, 5, 12);
    let voters = cluster.list_voters();
    cluster.replace_disk(voters[4], MemoryStorage::default());
    wait_for_partial_snapshot(&mut cluster);
    cluster.peers[voters[1]].storage.set_accepted_writes(AcceptedWrites::Removals);
    let growths = measure_growth(&mut cluster, &voters[1..3], 300);
    assert!(growths[0] < growths[1] / 4, "{growths:?}");
    cluster.check_voters(5, 3300);
}

#[test]
fn learner_whose_disk_fills_is_replaced_by_another_peer() {
    for is_full in [true, false] {
        let mut cluster = Cluster::with_large_group(3, 12, 12);
        let voters = cluster.list_voters();
        cluster.power_off(voters[8]);
        wait_for_partial_snapshot(&mut cluster);
        let learner = find_learner(&mut cluster);
        cluster.peers[learner].storage.set_full(is_full);
        cluster.peers[learner].storage.set_accepted_writes(AcceptedWrites::Removals);
        cluster.run_for(seconds(2));
        cluster.link_bytes_per_second = None;
        cluster.check_voters(9, 3000);
        assert!(!cluster.list_voters().contains(&learner));
    }
}

#[test]
fn peer_that_is_short_of_space_becomes_a_voter_if_no_other_can() {
    let mut cluster = Cluster::with_large_group(4, 11, 16);
    let voters = cluster.list_voters();
    for peer in (0..11).filter(|peer| !voters.contains(peer)) {
        cluster.peers[peer].storage.set_accepted_writes(AcceptedWrites::Removals);
    }
    // The transfer outlasts the time after which the leader would try the other peer again.
    cluster.link_bytes_per_second = Some(3_000.0);
    cluster.power_off(voters[8]);
    cluster.run_for(seconds(650));
    let learner = find_learner(&mut cluster);
    assert!(cluster.run_until(seconds(200), |cluster| cluster.peers[learner].hosting.is_some()));
}

#[test]
fn interrupted_import_is_deleted_from_a_peer_that_is_no_longer_needed() {
    for large_record_count in [0, u64::MAX] {
        let mut cluster = Cluster::with_large_group(5, 11, 12);
        cluster.catch_up_limits.large_record_count = large_record_count;
        let voters = cluster.list_voters();
        cluster.power_off(voters[8]);
        wait_for_partial_snapshot(&mut cluster);
        let learner = find_learner(&mut cluster);
        cluster.power_off(learner);
        cluster.wait_until_settled(9);
        let used_bytes = cluster.peers[learner].storage.count_used_bytes();
        cluster.start(learner);
        cluster.run_for(seconds(5));
        let remaining_bytes = cluster.peers[learner].storage.count_used_bytes();
        assert!(remaining_bytes < used_bytes / 4, "{remaining_bytes} of {used_bytes}");
    }
}

#[test]
fn follower_whose_write_job_stalls_keeps_a_bounded_log_in_memory() {
    let mut cluster = Cluster::with_group(6, 5);
    let voters = cluster.list_voters();
    cluster.peers[voters[4]].max_job_delay = seconds(100_000);
    // These mutations are refused, so only the log grows: by 250 KB for each entry, and 50 MB in all.
    let path = vec!["x".repeat(249); 16]
        .iter()
        .fold(VolumePath::ROOT, |path, name| path.join(name).unwrap());
    let mutation =
        Mutation::CreateDirectory { destination: path.into(), attributes: Attributes::default() };
    for _ in 0..200 {
        let _ = cluster.mutate(voters[0], vec![mutation.clone(); 63]);
        cluster.read(voters[0], "a").unwrap();
        cluster.run_for(milliseconds(20));
    }
    let [leader_report, report] = [0, 4].map(|it| cluster.get_report(voters[it]).unwrap());
    assert!(leader_report.applied_index > 200);
    let entry_count = report.last_position.index - report.applied_index;
    assert!(entry_count < 150, "{entry_count} entries are in memory");
}

#[test]
fn raft_snapshot_completes_although_the_reads_of_a_source_stall() {
    for source_index in 1..4 {
        let mut cluster = Cluster::with_large_group(7, 5, 12);
        cluster.make_reads_cold(5);
        let voters = cluster.list_voters();
        cluster.replace_disk(voters[4], MemoryStorage::default());
        wait_for_partial_snapshot(&mut cluster);
        cluster.link_bytes_per_second = None;
        cluster.peers[voters[source_index]].read_latency = seconds(100_000);
        let is_complete =
            cluster.run_until(seconds(30), |it| it.peers[voters[4]].hosting.is_some());
        assert!(is_complete, "the learner waits for source {source_index}");
    }
}

#[test]
fn entries_are_fetched_although_several_voters_fail_to_send_them() {
    let mut cluster = Cluster::with_large_group(8, 5, 4);
    let voters = cluster.list_voters();
    cluster.power_off(voters[4]);
    cluster.run_for(seconds(5));
    cluster.write_entries(50);
    let leader = voters[0];
    cluster.filter = Box::new(move |source, _, body| {
        source == leader
            || !matches!(body, MessageBody::CatchUp { message: CatchUpMessage::Entries { .. }, .. })
    });
    cluster.start(voters[4]);
    cluster.check_voters(5, 1050);
}

#[test]
fn peer_that_is_short_of_space_becomes_a_voter_if_the_other_ignores_invitations() {
    let mut cluster = Cluster::with_large_group(9, 11, 20);
    let voters = cluster.list_voters();
    let others = Vec::from_iter((0..11).filter(|peer| !voters.contains(peer)));
    cluster.peers[others[0]].storage.set_accepted_writes(AcceptedWrites::Removals);
    let silent_peer = others[1];
    cluster.filter = Box::new(move |_, destination, _| destination != silent_peer);
    cluster.link_bytes_per_second = Some(100_000.0);
    cluster.power_off(voters[8]);
    assert!(cluster.run_until(seconds(120), |cluster| cluster.peers[others[0]].hosting.is_some()));
}

#[test]
fn import_that_lacks_records_is_repeated_without_discarding_the_database() {
    let mut cluster = Cluster::with_large_group(10, 5, 12);
    let voters = cluster.list_voters();
    cluster.replace_disk(voters[4], MemoryStorage::default());
    wait_for_partial_snapshot(&mut cluster);
    let learners = cluster.get_report(voters[0]).unwrap().configuration.learners;
    (cluster.link_bytes_per_second, cluster.omits_next_ranges) = (None, true);
    cluster.check_voters(5, 3000);
    assert!(!cluster.omits_next_ranges);
    // A peer that reopens its database gets a new member ID.
    let configuration = cluster.get_report(voters[0]).unwrap().configuration;
    assert!(configuration.voters.contains_key(learners.keys().next().unwrap()));
}

#[test]
fn last_candidate_becomes_a_voter_although_all_better_ones_ignore_invitations() {
    for accepted_writes in [AcceptedWrites::All, AcceptedWrites::Removals] {
        let mut cluster = Cluster::with_large_group(11, 19, 1);
        let voters = cluster.list_voters();
        let mut silent_peers = Vec::from_iter((0..19).filter(|peer| !voters.contains(peer)));
        silent_peers.sort_by_key(|peer| {
            cluster.get_key().distance_to(cluster.peers[*peer].contact.peer_id.ring_key())
        });
        let candidate = silent_peers.pop().unwrap();
        cluster.peers[candidate].storage.set_accepted_writes(accepted_writes);
        cluster.filter = Box::new(move |_, destination, _| !silent_peers.contains(&destination));
        cluster.power_off(voters[8]);
        let is_voter = |cluster: &mut Cluster| cluster.peers[candidate].hosting.is_some();
        assert!(cluster.run_until(seconds(60), is_voter), "with space for {accepted_writes:?}");
    }
}
