//! Filling to the target, and the absence timeout.

use crate::cluster::*;

#[test]
fn complete_upload_causes_no_pull() {
    let mut cluster = Cluster::new(1, 50);
    cluster.start_all();
    for sequence in 0..50 {
        cluster.upload_segment(create_segment_id(sequence), 6);
        cluster.advance_time(std::time::Duration::from_millis(7));
    }
    cluster.advance_time(seconds(120));
    assert_eq!((cluster.pull_count, cluster.drop_count), (0, 0));
    assert!(cluster.peers.iter().all(|peer| peer.metadata.is_empty()));
}

#[test]
fn fill_state_survives_a_restart_of_every_peer() {
    let (mut cluster, segment_id) = (Cluster::new(2, 30), create_segment_id(2));
    cluster.start_all();
    cluster.upload_segment(segment_id, 3);
    cluster.stop_peers(0..30);
    cluster.start_all();
    cluster.advance_time(seconds(30));
    cluster.assert_copy_count(segment_id, 6);
    assert_eq!(cluster.pull_count, 3 * CHUNK_COUNT);
}

#[test]
fn small_cluster_fills_as_peers_join() {
    let (mut cluster, segment_id) = (Cluster::new(3, 8), create_segment_id(3));
    cluster.start_peers(0..3);
    cluster.upload_segment(segment_id, 3);
    for peer_count in 4..=8 {
        cluster.start_peers([peer_count - 1]);
        cluster.advance_time(seconds(30));
        cluster.assert_copy_count(segment_id, peer_count.min(6));
    }
}

#[test]
fn new_members_do_not_refill_a_segment_that_has_reached_its_target() {
    let (mut cluster, segment_id) = (Cluster::new(4, 60), create_segment_id(4));
    cluster.start_all();
    let holders = cluster.upload_segment(segment_id, 6);
    cluster.advance_time(seconds(10));
    let members = cluster.list_by_distance(segment_id.ring_key())[..20].to_vec();
    cluster.stop_peers(members.into_iter().filter(|index| !holders[..4].contains(index)));
    cluster.advance_time(seconds(3600));
    assert_eq!(cluster.pull_count, 0);
}

#[test]
fn absence_timeout_spans_restarts_and_then_refills() {
    let (mut cluster, segment_id) = (Cluster::new(5, 12), create_segment_id(5));
    cluster.config.absence_timeout = seconds(1000);
    let holders = cluster.insert_segment(segment_id, 4);
    cluster.start_all();
    cluster.advance_time(seconds(600));
    cluster.stop_peers(0..12);
    cluster.start_all();
    cluster.advance_time(seconds(390));
    assert_eq!(cluster.pull_count, 0);
    cluster.advance_time(seconds(30));
    cluster.assert_copy_count(segment_id, 6);
    cluster.stop_peers([holders[0]]);
    cluster.advance_time(seconds(900));
    cluster.assert_copy_count(segment_id, 5);
}

#[test]
fn holder_that_was_off_does_not_shorten_the_absence_timeout() {
    let (mut cluster, segment_id) = (Cluster::new(6, 12), create_segment_id(6));
    cluster.config.absence_timeout = seconds(1000);
    let holders = cluster.insert_segment(segment_id, 7);
    cluster.start_peers((0..12).filter(|index| !holders[..2].contains(index)));
    cluster.advance_time(seconds(10));
    // This holder saw 5 copies. The others then see 6 while it is off.
    cluster.stop_peers([holders[2]]);
    cluster.start_peers(holders[..2].to_vec());
    cluster.advance_time(seconds(2000));
    cluster.stop_peers(holders[..2].to_vec());
    cluster.start_peers([holders[2]]);
    cluster.advance_time(seconds(900));
    assert_eq!(cluster.pull_count, 0);
}
