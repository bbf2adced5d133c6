//! Failed fsyncs, unreadable files, and disks that are short of space.

use heronfs_index::MemoryStorage;
use heronfs_proto::VolumeId;
use heronfs_proto::consensus::{
    AcceptedWrites, GenesisRecord, GroupRequest, MessageBody, RaftMessageKind,
};
use heronfs_proto::index::{Condition, IndexError, Mutation, RemoveMode};

use crate::cluster::{Cluster, seconds};
use crate::operations::{build_mkdir, parse_path};

#[test]
fn write_that_is_acknowledged_after_a_failed_fsync_is_on_the_disk() {
    let mut cluster = Cluster::with_group(1, 3);
    cluster.write_batches(0, 1);
    cluster.peers[2].storage.fail_next_sync();
    let _ = cluster.write(0, "during");
    cluster.wait_until_settled(3);
    cluster.write(0, "after").unwrap();
    let expected_names = cluster.list_names(0);
    cluster.start(2);
    (0..2).for_each(|peer| cluster.replace_disk(peer, MemoryStorage::default()));
    cluster.wait_until_settled(3);
    assert_eq!(cluster.list_names(0), expected_names);
}

#[test]
fn database_is_rebuilt_only_if_its_read_errors_persist() {
    for (read_count, is_rebuilt) in [(1, false), (u64::MAX, true)] {
        let mut cluster = Cluster::with_group(2, 3);
        cluster.write(0, "a").unwrap();
        cluster.peers[2].storage.fail_reads(read_count);
        cluster.inject(2, heronfs_index::IndexInput::StartScrub);
        assert!(cluster.run_until(seconds(1), |cluster| cluster.peers[2].status.failure.is_some()));
        assert!(cluster.wait_until_settled(3) < seconds(10));
        cluster.write(0, "b").unwrap();
        assert_eq!(cluster.list_names(2).len(), 2);
        assert_eq!(cluster.peers[2].status.failure, None);
        assert_eq!(cluster.snapshot_page_count > 0, is_rebuilt);
    }
}

fn build_removal(name: &str) -> Mutation {
    let (path, condition) = (parse_path(name), Condition::default());
    Mutation::Remove { path, condition, mode: RemoveMode::Recursive, command_id: None }
}

fn remove_entry(cluster: &mut Cluster, name: &str) -> Result<(), IndexError> {
    cluster.mutate(0, vec![build_removal(name)])
}

fn assert_disks_are_full(result: Result<(), IndexError>) {
    assert!(
        matches!(&result, Err(IndexError::Refused(cause)) if cause.contains("full")),
        "{result:?}"
    );
}

#[test]
fn last_disk_space_is_kept_for_removals_and_then_for_reads() {
    let mut cluster = Cluster::with_group(3, 9);
    let set_accepted_writes = |cluster: &Cluster, writes| {
        cluster.peers.iter().for_each(|peer| peer.storage.set_accepted_writes(writes));
    };
    cluster.write(0, "a").unwrap();
    set_accepted_writes(&cluster, AcceptedWrites::Removals);
    cluster.write(0, "b").unwrap();
    assert_disks_are_full(cluster.write(0, "c"));
    assert!(cluster.peers[0].status.failure.is_some());

    set_accepted_writes(&cluster, AcceptedWrites::None);
    remove_entry(&mut cluster, "a").unwrap();
    assert_disks_are_full(remove_entry(&mut cluster, "b"));
    cluster.restart_all(&cluster.list_running());
    assert_eq!(cluster.read(0, "b"), Ok(true));

    set_accepted_writes(&cluster, AcceptedWrites::All);
    cluster.run_for(seconds(2));
    cluster.write(0, "c").unwrap();
    assert_eq!(cluster.peers[0].status.failure, None);
}

#[test]
fn voters_that_can_write_nothing_acknowledge_nothing_and_still_answer_reads() {
    let mut cluster = Cluster::with_group(4, 5);
    cluster.write(0, "a").unwrap();
    cluster.peers.iter().for_each(|peer| peer.storage.set_full(true));
    assert!(matches!(cluster.write(0, "b"), Err(IndexError::Unavailable(_))));
    cluster.run_for(seconds(60));
    assert_disks_are_full(cluster.write(0, "c"));
    (0..5).for_each(|peer| assert_eq!(Vec::from_iter(cluster.list_names(peer)), ["a"]));
    cluster.peers.iter().for_each(|peer| peer.storage.set_full(false));
    cluster.run_for(seconds(2));
    cluster.write(0, "c").unwrap();
}

#[test]
fn recursive_removals_enter_the_log_only_as_fast_as_the_voters_report_their_space() {
    for (accepted_writes, expected_count) in
        [(AcceptedWrites::All, 4), (AcceptedWrites::Removals, 1)]
    {
        let mut cluster = Cluster::with_group(5, 5);
        let (leader, names) = (cluster.list_voters()[0], ["a", "b", "c", "d", "e", "f", "g", "h"]);
        names[1..].iter().for_each(|name| cluster.write(leader, name).unwrap());
        cluster.peers.iter().for_each(|peer| peer.storage.set_accepted_writes(accepted_writes));
        cluster.write(leader, names[0]).unwrap();
        let requests =
            names.map(|name| cluster.build_write(leader, vec![build_removal(name)]).unwrap());
        let first_index = cluster.get_report(leader).unwrap().last_position.index;
        cluster.latency = (seconds(1) / 100, seconds(1) / 100);
        cluster.filter = Box::new(
            |_, _, body| !matches!(body, MessageBody::Raft(message) if message.kind == RaftMessageKind::Append),
        );
        let tokens = requests.map(|request| cluster.send_request(leader, request));
        cluster.run_for(seconds(1) / 10);
        let last_index = cluster.get_report(leader).unwrap().last_position.index;
        assert_eq!(last_index - first_index, expected_count);
        cluster.heal();
        tokens
            .into_iter()
            .for_each(|token| _ = cluster.wait_for_index_response(token).result.unwrap());
        assert!(cluster.list_names(leader).is_empty());
    }
}

#[test]
fn volume_that_fills_the_disks_is_refused_while_others_still_have_space() {
    const CAPACITY_BYTES: u64 = 16 << 20;
    let mut cluster = Cluster::with_group(6, 3);
    let other_id = VolumeId::new("other", 1);
    (0..3).for_each(|peer| _ = cluster.call_group(peer, GroupRequest::Reserve(other_id)));
    let voters = cluster.peers.iter().map(|peer| peer.contact).collect();
    cluster.found_group(&GenesisRecord { volume_id: other_id, name: "other".parse().ok(), voters });
    cluster.peers.iter().for_each(|peer| peer.storage.set_capacity(CAPACITY_BYTES));
    // Each batch adds over 128 KiB of records.
    let result = (0..CAPACITY_BYTES >> 17).try_for_each(|batch| {
        let mutations = (0..250).map(|index| build_mkdir(&format!("{batch}/{index:0250}")));
        cluster.mutate(0, mutations.collect())
    });
    assert_disks_are_full(result);
    remove_entry(&mut cluster, "0").unwrap();
    cluster.volume_id = other_id;
    cluster.write_batches(0, 2);
}
