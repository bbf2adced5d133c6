//! Snapshots, compaction, and full or corrupt disks.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use heronfs_index::{IndexInput, MemoryStorage};
use heronfs_proto::consensus::{Availability, ConsensusMessage, MessageBody};
use rand::RngExt;

use crate::cluster::{Cluster, milliseconds, seconds};

#[test]
fn lagging_voter_receives_a_streamed_snapshot_despite_loss_and_concurrent_writes() {
    let mut cluster = Cluster::with_group(1, 4);
    cluster.catch_up_limits.large_record_count = u64::MAX;
    let voters = cluster.list_voters();
    cluster.power_off(voters[3]);
    cluster.run_for(seconds(7));
    cluster.write_batches(voters[0], 60);
    // The log is compacted once the group is idle.
    cluster.run_for(seconds(15));
    cluster.loss_probability = 0.05;
    cluster.start(voters[3]);
    assert!(cluster.run_until(seconds(10), |cluster| cluster.snapshot_page_count > 0));
    cluster.write_batches(voters[0], 5);
    cluster.loss_probability = 0.0;
    cluster.wait_until_settled(4);
    assert!(cluster.snapshot_page_count > 20);
    assert_eq!(cluster.list_names(voters[3]).len(), 65 * 250);
}

#[test]
fn snapshot_over_a_slow_link_completes_and_repeats_few_pages() {
    const LINK_BYTES_PER_SECOND: f64 = 20_000.0;
    let mut cluster = Cluster::with_group(6, 3);
    let voters = cluster.list_voters();
    cluster.write_batches(voters[0], 8);
    cluster.run_for(seconds(15));
    cluster.replace_disk(voters[2], MemoryStorage::default());
    // Pages have a stream of their own, so this queue delays no other message.
    let pages = Rc::new(RefCell::new(VecDeque::new()));
    let queue = pages.clone();
    cluster.filter = Box::new(move |source, _, body| {
        let MessageBody::SnapshotPage(page) = body else { return true };
        queue.borrow_mut().push_back((source, page.clone()));
        false
    });
    let (deadline, mut sent_bytes) = (cluster.now + seconds(600), 0);
    let mut distinct_pages = BTreeMap::new();
    while !cluster.is_settled(3) {
        assert!(cluster.now < deadline, "no voter after {sent_bytes} bytes");
        let Some((source, page)) = pages.borrow_mut().pop_front() else {
            cluster.run_for(milliseconds(10));
            continue;
        };
        sent_bytes += page.data.len();
        distinct_pages.insert(page.data.clone(), page.data.len());
        cluster.run_for(Duration::from_secs_f64(page.data.len() as f64 / LINK_BYTES_PER_SECOND));
        let (contact, sender_id) =
            (cluster.peers[source].contact, cluster.get_report(source).unwrap().member_id);
        let message = ConsensusMessage {
            group_id: cluster.volume_id,
            sender_id,
            sender_address: contact.address,
            availability: Availability::Available,
            disk: Default::default(),
            body: Box::new(MessageBody::SnapshotPage(page)),
            wall_time: None,
            timestamps: None,
            epochs: Vec::new(),
            ancestry: Vec::new(),
        };
        cluster.inject(voters[2], IndexInput::Message { sender: contact.peer_id, message });
    }
    let snapshot_bytes: usize = distinct_pages.values().sum();
    assert!(
        snapshot_bytes > 1 << 20 && sent_bytes < snapshot_bytes * 5 / 4,
        "{sent_bytes} of {snapshot_bytes}"
    );
}

#[test]
fn interrupted_snapshot_leaves_the_old_log_intact() {
    let mut cluster = Cluster::with_group(2, 4);
    cluster.catch_up_limits.large_record_count = u64::MAX;
    let voters = cluster.list_voters();
    cluster.write(voters[0], "a").unwrap();
    cluster.run_for(milliseconds(100));
    let position = cluster.get_report(voters[3]).unwrap().last_position;
    cluster.power_off(voters[3]);
    cluster.run_for(seconds(7));
    cluster.write_batches(voters[0], 60);
    // The log is compacted once the group is idle.
    cluster.run_for(seconds(15));
    cluster.filter = Box::new(
        |_, _, body| !matches!(body, MessageBody::SnapshotPage(page) if page.metadata.is_some()),
    );
    cluster.start(voters[3]);
    cluster.run_for(seconds(3));
    assert!(cluster.snapshot_page_count > 20);
    cluster.isolate(&voters[3..]);
    cluster.start(voters[3]);
    assert_eq!(cluster.get_report(voters[3]).unwrap().last_position, position);
}

#[test]
fn storage_does_not_grow_with_churn() {
    let mut cluster = Cluster::with_group(3, 3);
    let mut measure_after_restarts = |restart_count| {
        for _ in 0..restart_count {
            cluster.start(2);
            cluster.run_for(seconds(1));
        }
        cluster.wait_until_settled(3);
        cluster.peers[0].storage.count_used_bytes()
    };
    // Each restart appends three configurations, so this passes the first compaction.
    let early_bytes = measure_after_restarts(1000);
    let late_bytes = measure_after_restarts(1000);
    assert!(late_bytes <= early_bytes * 5 / 4, "{early_bytes} bytes grew to {late_bytes}");
}

#[test]
fn leader_with_a_full_disk_steps_aside_and_returns() {
    let mut cluster = Cluster::with_group(4, 5);
    let voters = cluster.list_voters();
    cluster.peers[voters[0]].storage.set_full(true);
    cluster.write(voters[1], "a").unwrap();
    cluster.run_for(seconds(20));
    cluster.write(voters[1], "b").unwrap();
    cluster.peers[voters[0]].storage.set_full(false);
    cluster.wait_until_settled(5);
    assert_eq!(cluster.list_names(voters[0]).len(), 2);
}

#[test]
fn voter_with_a_flipped_bit_is_restored_from_the_others() {
    let mut cluster = Cluster::with_group(5, 3);
    cluster.write_batches(0, 2);
    for _ in 0..60 {
        cluster.power_off(2);
        let random = cluster.random.random();
        cluster.peers[2].storage.flip_bit(random);
        cluster.start(2);
        cluster.wait_until_settled(3);
        assert_eq!(cluster.list_names(2).len(), 500);
    }
    assert!(cluster.snapshot_page_count > 0, "no flipped bit hit a page in use");
}

/// redb silently rolls back a damaged last commit after a crash.
#[test]
fn write_survives_damage_to_the_last_commit_of_two_of_three_voters() {
    let mut rollback_count = 0;
    for seed in 0..100 {
        let mut cluster = Cluster::with_group(seed, 3);
        cluster.write(0, "a").unwrap();
        let position = cluster.get_report(0).unwrap().last_position;
        (0..3).for_each(|peer| cluster.power_off(peer));
        for peer in 0..2 {
            let random = cluster.random.random();
            cluster.peers[peer].storage.flip_bit(random);
            cluster.start(peer);
            let report = cluster.get_report(peer);
            rollback_count += usize::from(report.is_some_and(|it| it.last_position < position));
        }
        cluster.run_for(seconds(2));
        cluster.start(2);
        cluster.wait_until_settled(3);
        assert_eq!(cluster.read(0, "a"), Ok(true), "seed {seed}");
    }
    assert!(rollback_count > 0, "no flipped bit hit a last commit");
}

#[test]
fn wiped_voter_catches_up_before_it_answers() {
    let mut cluster = Cluster::with_group(6, 3);
    cluster.write(0, "a").unwrap();
    cluster.replace_disk(0, MemoryStorage::default());
    while cluster.read(0, "a").inspect(|exists| assert!(exists)).is_err() {
        cluster.run_for(milliseconds(1));
        assert!(cluster.message_count < 10_000, "the voter did not return");
    }
}

#[test]
fn removed_voter_releases_its_disk_space() {
    let mut cluster = Cluster::with_group(7, 4);
    let voters = cluster.list_voters();
    cluster.write_batches(voters[0], 40);
    let used_bytes = cluster.peers[voters[3]].storage.count_used_bytes();
    cluster.inject(voters[3], IndexInput::SetAvailability(Availability::Retiring));
    cluster.wait_until_settled(3);
    cluster.run_for(seconds(60));
    let remaining_bytes = cluster.peers[voters[3]].storage.count_used_bytes();
    assert!(remaining_bytes < used_bytes / 10, "{remaining_bytes} of {used_bytes} bytes remain");
}

#[test]
fn voter_is_retired_only_once_its_loaded_database_has_no_group() {
    let mut cluster = Cluster::with_group(8, 4);
    let retire = |cluster: &mut Cluster| {
        cluster.start(0);
        cluster.inject(0, IndexInput::SetAvailability(Availability::Retiring));
        cluster.run_until(seconds(30), |cluster| cluster.peers[0].status.is_retired)
    };
    cluster.isolate(&[0]);
    assert!(!retire(&mut cluster));
    assert_eq!(cluster.peers[0].status.group_count, Some(1));

    cluster.heal();
    cluster.peers[0].storage.set_full(true);
    assert!(!retire(&mut cluster));
    let status = &cluster.peers[0].status;
    assert!(status.group_count.is_none() && status.failure.is_some(), "{status:?}");

    cluster.peers[0].storage.set_full(false);
    assert!(retire(&mut cluster));
    assert_eq!(cluster.peers[0].status.failure, None);
}
