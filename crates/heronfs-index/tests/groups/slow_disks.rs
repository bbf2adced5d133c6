//! Disks whose fsyncs are slow or never end.

use std::time::Duration;

use heronfs_proto::VolumeId;
use heronfs_proto::consensus::{GenesisRecord, GroupRequest, GroupResponse, MessageBody};

use crate::cluster::{Cluster, milliseconds, seconds};
use crate::operations::build_mkdir;

const SLOW_LATENCY: (Duration, Duration) = (milliseconds(50), milliseconds(500));
const STALLED_LATENCY: (Duration, Duration) = (seconds(1000), seconds(1000));

fn set_all_latencies(cluster: &mut Cluster, latency: (Duration, Duration)) {
    cluster.peers.iter_mut().for_each(|peer| peer.disk_latency = latency);
}

/// Writes and reads through `peer` for `duration`, and returns the longest time for both.
fn measure_worst_latency(cluster: &mut Cluster, peer: usize, duration: Duration) -> Duration {
    let (end, mut worst_latency) = (cluster.now + duration, Duration::ZERO);
    while cluster.now < end {
        let (start, name) = (cluster.now, cluster.generate_number().to_string());
        cluster.write(peer, &name).unwrap();
        assert_eq!(cluster.read(peer, &name), Ok(true));
        worst_latency = worst_latency.max(cluster.now - start);
        cluster.run_for(milliseconds(100));
    }
    worst_latency
}

#[test]
fn many_groups_share_their_fsyncs_in_a_recovery_and_for_writes() {
    let mut cluster = Cluster::new(1, 5);
    let mut volume_ids = Vec::new();
    for name in (0..30).map(|index| format!("volume{index}")) {
        let volume_id = VolumeId::new(&name, 1);
        (0..5).for_each(|peer| drop(cluster.call_group(peer, GroupRequest::Reserve(volume_id))));
        let voters = cluster.peers.iter().map(|peer| peer.contact).collect();
        let record = GenesisRecord { volume_id, name: name.parse().ok(), voters };
        assert!(cluster.found_group(&record).contains(&GroupResponse::Founded));
        volume_ids.push(volume_id);
    }
    set_all_latencies(&mut cluster, SLOW_LATENCY);
    cluster.restart_all(&cluster.list_running());
    cluster.run_for(seconds(5));
    let sync_count = cluster.peers[0].storage.count_syncs();
    let send_write = |volume_id| {
        cluster.volume_id = volume_id;
        let request = cluster.build_write(0, vec![build_mkdir("a")]).unwrap();
        cluster.send_request(0, request)
    };
    let tokens: Vec<_> = volume_ids.into_iter().map(send_write).collect();
    tokens
        .into_iter()
        .for_each(|token| drop(cluster.wait_for_index_response(token).result.unwrap()));
    assert!(cluster.peers[0].storage.count_syncs() - sync_count <= 3);
}

#[test]
fn recovery_succeeds_when_an_fsync_takes_longer_than_the_least_timeout() {
    for peer_count in [3, 9] {
        let mut cluster = Cluster::with_group(2, peer_count);
        cluster.write(0, "a").unwrap();
        set_all_latencies(&mut cluster, (seconds(4), seconds(8)));
        cluster.restart_all(&cluster.list_running());
        cluster.run_for(seconds(40));
        assert_eq!(cluster.read(0, "a"), Ok(true));
    }
}

#[test]
fn slow_leader_delays_nothing_and_loses_its_role_and_then_its_vote() {
    for latency in [SLOW_LATENCY, STALLED_LATENCY] {
        let mut cluster = Cluster::with_group(3, 10);
        let leader = cluster.list_voters()[0];
        cluster.peers[leader].disk_latency = latency;
        // A write that arrives during the transfer is sent again.
        assert!(measure_worst_latency(&mut cluster, leader, seconds(8)) < milliseconds(150));
        assert_ne!(cluster.find_leader(), Some(leader));
        assert!(measure_worst_latency(&mut cluster, leader, seconds(8)) < milliseconds(30));
        let successor = cluster.list_voters()[0];
        assert!(measure_worst_latency(&mut cluster, successor, seconds(30)) < milliseconds(30));
        assert!(!cluster.list_voters().contains(&leader));
    }
}

#[test]
fn equally_slow_disks_cause_no_election_and_no_replacement() {
    let mut cluster = Cluster::with_group(4, 14);
    let leader = cluster.list_voters()[0];
    let before = cluster.get_report(leader).unwrap();
    set_all_latencies(&mut cluster, SLOW_LATENCY);
    assert!(measure_worst_latency(&mut cluster, leader, seconds(200)) < seconds(1));
    let after = cluster.get_report(leader).unwrap();
    assert_eq!(after.configuration, before.configuration);
    assert_eq!(after.last_position.term, before.last_position.term);
}

#[test]
fn write_is_not_acknowledged_before_a_third_disk_has_it() {
    for rank in 0..3 {
        let mut cluster = Cluster::with_group(5, 3);
        let voters = cluster.list_voters();
        cluster.peers[voters[rank]].disk_latency = (seconds(1), seconds(1));
        let start = cluster.now;
        cluster.write(voters[0], "a").unwrap();
        assert!(cluster.now - start >= seconds(1));
    }
}

#[test]
fn no_promise_or_reservation_is_sent_before_it_is_on_the_disk() {
    let mut cluster = Cluster::with_group(6, 9);
    cluster.peers[8].disk_latency = STALLED_LATENCY;
    cluster.filter = Box::new(|from, _, body| {
        assert!(from != 8 || !matches!(body, MessageBody::Promise { .. }));
        true
    });
    cluster.restart_all(&cluster.list_running());
    let response = cluster.call_group(8, GroupRequest::Reserve(VolumeId::new("other", 1)));
    assert!(matches!(response, GroupResponse::Unavailable(_)), "{response:?}");
}

#[test]
fn group_recovers_soon_whichever_voter_has_a_stalled_disk() {
    for stalled_peer in 0..9 {
        let mut cluster = Cluster::with_group(7, 9);
        cluster.peers[stalled_peer].disk_latency = STALLED_LATENCY;
        cluster.restart_all(&cluster.list_running());
        cluster.run_for(seconds(10));
        cluster.write((stalled_peer + 1) % 9, "a").unwrap();
    }
}
