//! Members of a large group that fetch a Raft snapshot and the log from the other voters.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use heronfs_index::MemoryStorage;
use heronfs_proto::FeatureLevel;
use heronfs_proto::consensus::{CatchUpMessage, MessageBody};
use heronfs_proto::index::Mutation;

use crate::cluster::{Cluster, SMALL_LIMITS, milliseconds, seconds};
use crate::operations::build_mkdir;

impl Cluster {
    /// Returns a group that counts as large, with `batch_count` × 250 directories.
    pub fn with_large_group(seed: u64, peer_count: usize, batch_count: usize) -> Self {
        let mut cluster = Self::with_group(seed, peer_count);
        cluster.catch_up_limits = SMALL_LIMITS;
        cluster.write_batches(cluster.list_voters()[0], batch_count);
        // A batch exceeds the size of the archive, so no voter may depend on one.
        for _ in 0..8 {
            cluster.run_for(milliseconds(50));
            let _ = cluster.mutate(cluster.list_voters()[0], vec![Mutation::ConfirmRecovery]);
        }
        cluster
    }

    /// Creates `count` directories with short names, each in an entry of its own.
    pub fn write_entries(&mut self, count: usize) {
        for _ in 0..count {
            let name = format!("entry-{}", self.generate_number());
            self.write(self.list_voters()[0], &name).unwrap();
        }
    }

    /// Checks that the group settles, and that every voter has the same `name_count` names.
    pub fn check_voters(&mut self, voter_count: usize, name_count: usize) {
        self.wait_until_settled(voter_count);
        let voters = self.list_voters();
        let names = self.list_names(voters[0]);
        assert_eq!(names.len(), name_count);
        assert!(voters.iter().all(|voter| self.list_names(*voter) == names));
    }

    /// Returns the peers that send records from now on.
    fn watch_sources(&mut self) -> Rc<RefCell<BTreeSet<usize>>> {
        let sources = Rc::new(RefCell::new(BTreeSet::new()));
        let shared_sources = sources.clone();
        self.filter = Box::new(move |source, _, body| {
            if let MessageBody::CatchUp { message: CatchUpMessage::Records { .. }, .. } = body {
                shared_sources.borrow_mut().insert(source);
            }
            true
        });
        sources
    }

    /// Wipes `peer`, and returns the size of the Raft snapshot that restores it without a fault.
    fn measure_snapshot(&mut self, peer: usize, voter_count: usize) -> usize {
        self.replace_disk(peer, MemoryStorage::default());
        self.wait_until_settled(voter_count);
        std::mem::take(&mut self.snapshot_bytes)
    }
}

#[test]
fn raft_snapshot_is_read_concurrently_from_followers() {
    let mut cluster = Cluster::with_large_group(1, 5, 60);
    cluster.make_reads_cold(5);
    let (voters, sources) = (cluster.list_voters(), cluster.watch_sources());
    let count_reads = |cluster: &Cluster| {
        voters[..4].iter().map(|peer| cluster.peers[*peer].storage.count_reads()).sum::<u64>()
    };
    let initial_count = count_reads(&cluster);
    cluster.replace_disk(voters[4], MemoryStorage::default());
    assert!(cluster.run_until(seconds(10), |cluster| cluster.snapshot_page_count > 0));
    let duration = cluster.wait_until_settled(5);
    let read_duration = milliseconds(8) * (count_reads(&cluster) - initial_count) as u32;
    assert!(duration < read_duration / 8, "{duration:?} for reads of {read_duration:?}");
    assert_eq!(*sources.borrow(), BTreeSet::from_iter(voters[1..4].iter().copied()));
    cluster.check_voters(5, 15_000);
}

#[test]
fn raft_snapshot_continues_after_the_loss_of_the_leader_and_of_two_sources() {
    let mut cluster = Cluster::with_large_group(2, 9, 12);
    let voters = cluster.list_voters();
    let snapshot_bytes = cluster.measure_snapshot(voters[8], 9);
    cluster.link_bytes_per_second = Some(snapshot_bytes as f64 / 30.0);
    let sources = cluster.watch_sources();
    cluster.replace_disk(voters[8], MemoryStorage::default());
    assert!(cluster.run_until(seconds(30), |it| it.snapshot_bytes > snapshot_bytes / 2));
    let lost_peers = Vec::from_iter(sources.borrow().iter().copied().take(2).chain([voters[0]]));
    assert_eq!(lost_peers.len(), 3);
    lost_peers.iter().for_each(|peer| cluster.power_off(*peer));
    assert!(cluster.run_until(seconds(60), |it| it.peers[voters[8]].hosting.is_some()));
    let sent_bytes = cluster.snapshot_bytes;
    assert!(sent_bytes < snapshot_bytes * 11 / 10, "{sent_bytes} bytes for {snapshot_bytes}");
    cluster.restart_all(&lost_peers);
    cluster.check_voters(9, 3000);
}

#[test]
fn raft_snapshot_starts_again_after_the_loss_of_every_source() {
    let mut cluster = Cluster::with_large_group(3, 9, 8);
    let voters = cluster.list_voters();
    cluster.link_bytes_per_second = Some(100_000.0);
    let sources = cluster.watch_sources();
    cluster.replace_disk(voters[8], MemoryStorage::default());
    assert!(cluster.run_until(seconds(30), |cluster| cluster.snapshot_bytes > 500_000));
    cluster.restart_all(&Vec::from_iter(sources.take()));
    cluster.check_voters(9, 2000);
}

#[test]
fn one_raft_snapshot_suffices_beside_writes_that_outgrow_the_archive() {
    let mut cluster = Cluster::with_large_group(4, 5, 8);
    let voters = cluster.list_voters();
    let snapshot_bytes = cluster.measure_snapshot(voters[4], 5);
    cluster.link_bytes_per_second = Some(snapshot_bytes as f64 / 20.0);
    cluster.replace_disk(voters[4], MemoryStorage::default());
    // These entries are refused, so the state stays as it is. The log grows by twice its size during
    // the Raft snapshot, and then at half of the link's rate.
    let name = "x".repeat(250);
    let mutation_count = snapshot_bytes / 40 / name.len();
    let (start, mut has_new_leader) = (cluster.now, false);
    while cluster.peers[voters[4]].hosting.is_none() {
        assert!(cluster.now - start < seconds(200), "the learner has not caught up");
        for _ in 0..if cluster.snapshot_bytes < snapshot_bytes { 4 } else { 1 } {
            let _ = cluster.mutate(voters[1], vec![build_mkdir(&name); mutation_count]);
        }
        cluster.run_for(seconds(1));
        // A new leader has none of these entries in memory.
        if cluster.now - start > seconds(15) && !std::mem::replace(&mut has_new_leader, true) {
            cluster.pause(voters[0], seconds(2));
        }
    }
    let sent_bytes = cluster.snapshot_bytes;
    assert!(sent_bytes < snapshot_bytes * 11 / 10, "{sent_bytes} bytes for {snapshot_bytes}");
    assert!(cluster.fetched_entry_count > 15, "{}", cluster.fetched_entry_count);
    assert_ne!(cluster.list_voters()[0], voters[0]);
    cluster.check_voters(5, 2001);
}

#[test]
fn large_raft_snapshot_over_a_slow_link_completes_and_repeats_few_pages() {
    let mut cluster = Cluster::with_large_group(5, 3, 4);
    let snapshot_bytes = cluster.measure_snapshot(cluster.list_voters()[2], 3);
    cluster.link_bytes_per_second = Some(4_000.0);
    let peer = cluster.list_voters()[2];
    cluster.replace_disk(peer, MemoryStorage::default());
    assert!(cluster.run_until(seconds(600), |cluster| cluster.peers[peer].hosting.is_some()));
    let sent_bytes = cluster.snapshot_bytes;
    assert!(sent_bytes < snapshot_bytes * 5 / 4, "{sent_bytes} bytes for {snapshot_bytes}");
}

#[test]
fn large_raft_snapshot_completes_despite_loss() {
    let mut cluster = Cluster::with_large_group(6, 4, 12);
    let voters = cluster.list_voters();
    cluster.loss_probability = 0.1;
    cluster.replace_disk(voters[3], MemoryStorage::default());
    assert!(cluster.run_until(seconds(90), |cluster| cluster.peers[voters[3]].hosting.is_some()));
    cluster.loss_probability = 0.0;
    cluster.check_voters(4, 3000);
}

#[test]
fn interrupted_large_raft_snapshot_leaves_the_old_log_intact() {
    let mut cluster = Cluster::with_large_group(10, 5, 1);
    let voters = cluster.list_voters();
    cluster.run_for(seconds(1));
    let position = cluster.get_report(voters[4]).unwrap().last_position;
    cluster.power_off(voters[4]);
    cluster.run_for(seconds(5));
    cluster.write_batches(voters[0], 12);
    cluster.write_entries(10);
    cluster.wall_clock_offset += seconds(8 * 24 * 3600);
    cluster.run_for(seconds(5));
    cluster.start(voters[4]);
    assert!(cluster.run_until(seconds(10), |cluster| cluster.snapshot_page_count > 20));
    cluster.isolate(&voters[4..]);
    cluster.run_for(seconds(1));
    cluster.start(voters[4]);
    assert_eq!(cluster.get_report(voters[4]).unwrap().last_position, position);
    cluster.heal();
    cluster.check_voters(5, 3260);
}

#[test]
fn voter_that_was_off_for_a_weekend_continues_its_own_log() {
    let mut cluster = Cluster::with_large_group(7, 9, 4);
    let voters = cluster.list_voters();
    cluster.power_off(voters[8]);
    cluster.write_entries(300);
    cluster.wall_clock_offset += seconds(3 * 24 * 3600);
    // The archives are loaded from the disks.
    cluster.restart_all(&voters[..8]);
    cluster.run_for(seconds(30));
    cluster.start(voters[8]);
    cluster.check_voters(9, 1300);
    assert_eq!(cluster.snapshot_page_count, 0);
    assert!(cluster.fetched_entry_count >= 300, "{}", cluster.fetched_entry_count);
}

#[test]
fn archive_is_bounded_in_age_and_in_size() {
    for is_old in [false, true] {
        let mut cluster = Cluster::with_large_group(8, 9, 1);
        let voters = cluster.list_voters();
        cluster.power_off(voters[8]);
        cluster.run_for(seconds(5));
        cluster.write_entries(20);
        if is_old {
            cluster.wall_clock_offset += seconds(8 * 24 * 3600);
        } else {
            let mutations = vec![build_mkdir(&"x".repeat(250)); 250];
            (0..20).for_each(|_| drop(cluster.mutate(voters[0], mutations.clone())));
        }
        cluster.run_for(seconds(15));
        cluster.start(voters[8]);
        cluster.wait_until_settled(9);
        assert!(cluster.snapshot_page_count > 0);
    }
}

/// A peer of release 0.2.0 could neither decode the messages nor maintain the stored archive.
#[test]
fn group_sends_no_new_message_before_feature_level_3() {
    let mut cluster = Cluster::with_group(9, 10);
    (cluster.catch_up_limits, cluster.feature_level) = (SMALL_LIMITS, FeatureLevel::LEVEL_2);
    cluster.filter = Box::new(|_, _, body| {
        assert!(!matches!(body, MessageBody::CatchUp { .. } | MessageBody::FindCopy));
        true
    });
    let voters = cluster.list_voters();
    cluster.write_batches(voters[0], 8);
    cluster.power_off(voters[8]);
    cluster.write_entries(20);
    cluster.wait_until_settled(9);
    let used_bytes = cluster.peers[voters[8]].storage.count_used_bytes();
    cluster.start(voters[8]);
    cluster.run_for(seconds(10));
    assert!(cluster.peers[voters[8]].storage.count_used_bytes() < used_bytes / 4);
    cluster.check_voters(9, 2020);
}

#[test]
#[should_panic(expected = "the learner has not caught up")]
fn learner_catches_up_beside_writes_at_twice_the_rate_of_its_link() {
    let mut cluster = Cluster::with_large_group(4, 5, 1);
    let voters = cluster.list_voters();
    let snapshot_bytes = cluster.measure_snapshot(voters[4], 5);
    cluster.link_bytes_per_second = Some(snapshot_bytes as f64 / 5.0);
    cluster.replace_disk(voters[4], MemoryStorage::default());
    let name = "x".repeat(250);
    let mutation_count = snapshot_bytes / 10 / name.len();
    let start = cluster.now;
    while cluster.peers[voters[4]].hosting.is_none() {
        assert!(cluster.now - start < seconds(120), "the learner has not caught up");
        for _ in 0..4 {
            let _ = cluster.mutate(voters[1], vec![build_mkdir(&name); mutation_count]);
        }
        cluster.run_for(seconds(1));
    }
}
