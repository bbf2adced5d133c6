//! Guests, full disks and retirement.

use std::time::Duration;

use heronfs_proto::SegmentId;
use heronfs_proto::replica::ReplicaBody;

use crate::cluster::*;

const CAPACITY_BYTES: u64 = 100 << 30;

fn set_used_percent(cluster: &mut Cluster, index: usize, percent: u64) {
    cluster.update_peer(index, |info| {
        (info.used_bytes, info.capacity_bytes) = (percent << 30, CAPACITY_BYTES)
    });
}

/// Starts 80 peers. `member_count` members hold the segment, and one peer that is no member's neighbor.
fn start_with_distant_guest(
    seed: u64,
    target_copies: u8,
    member_count: usize,
) -> (Cluster, SegmentId, usize) {
    let (mut cluster, segment_id) = (Cluster::new(seed, 80), create_segment_id(seed));
    cluster.config.parameters.target_copies = target_copies;
    cluster.insert_segment(segment_id, member_count);
    let guest = cluster.list_by_distance(segment_id.ring_key())[79];
    cluster.peers[guest].disk.insert(segment_id, CHUNKS);
    cluster.start_all();
    (cluster, segment_id, guest)
}

#[test]
fn move_goes_from_six_to_five_to_six() {
    for seed in 0..10 {
        let (mut cluster, segment_id, guest) = start_with_distant_guest(seed, 6, 5);
        cluster.advance_time(seconds(120));
        assert!(!cluster.list_holders(segment_id).contains(&guest));
        assert!(
            cluster.histories.values().all(|history| history == &[5, 6]),
            "{:?}",
            cluster.histories
        );
        assert!(cluster.peers.iter().all(|peer| peer.metadata.is_empty()));
    }
}

#[test]
#[should_panic(expected = "the guest still has its copy")]
fn guest_whose_witnesses_reply_after_the_timeout_moves_within_15_minutes() {
    let (mut cluster, segment_id, guest) = start_with_distant_guest(1, 6, 5);
    cluster.message_filter = Box::new(|_, _, body| match body {
        ReplicaBody::Witness(_) => Some(seconds(11)),
        _ => Some(Duration::from_millis(1)),
    });
    cluster.advance_time(seconds(900));
    assert!(!cluster.list_holders(segment_id).contains(&guest), "the guest still has its copy");
}

/// After growth on a host that lacks CPU time, all holders are guests and register at different times.
#[test]
#[should_panic(expected = "the segment has had a surplus")]
fn guests_that_register_late_cause_no_surplus() {
    let (mut cluster, segment_id) = (Cluster::new(1, 80), create_segment_id(1));
    let guests = cluster.list_by_distance(segment_id.ring_key())[74..].to_vec();
    guests.iter().for_each(|&index| cluster.peers[index].disk.extend([(segment_id, CHUNKS)]));
    cluster.message_filter = Box::new(move |from, _, _| {
        Some(if guests[1..].contains(&from) { seconds(5) } else { Duration::from_millis(1) })
    });
    cluster.start_all();
    cluster.advance_time(seconds(20));
    assert!(
        cluster.histories.values().flatten().all(|&it| it <= 6),
        "the segment has had a surplus"
    );
}

#[test]
fn repair_asks_the_index_first_and_a_move_does_not() {
    for (member_count, is_repair) in [(1, true), (5, false)] {
        let (mut cluster, _, _) = start_with_distant_guest(1, 6, member_count);
        cluster.advance_time(seconds(120));
        assert!(cluster.pull_count > 0);
        assert_eq!(cluster.pull_check_count > 0, is_repair);
    }
}

#[test]
fn move_at_target_three_pulls_first() {
    let (mut cluster, segment_id, guest) = start_with_distant_guest(1, 3, 2);
    cluster.advance_time(seconds(120));
    assert!(!cluster.list_holders(segment_id).contains(&guest));
    assert!(
        cluster.histories.values().all(|history| history == &[4, 3]),
        "{:?}",
        cluster.histories
    );
}

#[test]
fn guest_below_the_target_counts_but_does_not_move() {
    let (mut cluster, segment_id, guest) = start_with_distant_guest(2, 6, 3);
    cluster.advance_time(seconds(5));
    let member = *cluster.list_holders(segment_id).iter().find(|&&index| index != guest).unwrap();
    cluster.stop_peers([member]);
    cluster.advance_time(seconds(600));
    assert!(cluster.look_up_holders(segment_id).contains(&guest));
    assert_eq!((cluster.pull_count, cluster.drop_count), (0, 0));

    cluster.stop_peers([guest]);
    cluster.advance_time(seconds(11));
    assert!(!cluster.look_up_holders(segment_id).contains(&guest));
    cluster.assert_copy_count(segment_id, 3);
}

#[test]
fn surplus_is_dropped_at_a_guest_first() {
    let (mut cluster, segment_id, guest) = start_with_distant_guest(3, 6, 6);
    cluster.advance_time(seconds(120));
    assert!(!cluster.list_holders(segment_id).contains(&guest));
    assert_eq!((cluster.pull_count, cluster.drop_count), (0, CHUNK_COUNT));
}

#[test]
fn copies_stay_findable_and_move_after_growth() {
    let mut cluster = Cluster::new(4, 150);
    cluster.start_peers(0..9);
    let segment_ids: Vec<_> = (0..40).map(create_segment_id).collect();
    for &segment_id in &segment_ids {
        cluster.upload_segment(segment_id, 6);
    }
    cluster.advance_time(seconds(5));
    cluster.start_peers(9..150);
    cluster.advance_time(seconds(1));
    for &segment_id in &segment_ids {
        assert!(cluster.look_up_holders(segment_id).len() >= 6);
    }
    cluster.advance_time(seconds(180));
    for &segment_id in &segment_ids {
        cluster.assert_copy_count(segment_id, 6);
        let members = &cluster.list_by_distance(segment_id.ring_key())[..20];
        assert!(cluster.list_holders(segment_id).iter().all(|holder| members.contains(holder)));
    }
    assert_eq!(cluster.get_count_bounds().0, 5);
}

#[test]
fn copies_return_to_the_target_after_growth_with_slow_lookups() {
    let mut cluster = Cluster::new(4, 150);
    cluster.lookup_duration = seconds(5);
    cluster.start_peers(0..9);
    let segment_ids: Vec<_> = (0..100).map(create_segment_id).collect();
    segment_ids.iter().for_each(|&segment_id| drop(cluster.upload_segment(segment_id, 6)));
    cluster.advance_time(seconds(5));
    cluster.start_peers(9..150);
    cluster.advance_time(seconds(600));
    segment_ids.into_iter().for_each(|segment_id| cluster.assert_copy_count(segment_id, 6));
}

#[test]
fn full_holder_moves_its_copy_once() {
    let (mut cluster, segment_id, holders) = start_with_segment(5, 7, 6);
    set_used_percent(&mut cluster, holders[0], 91);
    while cluster.drop_count == 0 {
        cluster.advance_time(std::time::Duration::from_millis(100));
    }
    // The drop takes the holder below the offer limit, but not below the pull limit.
    set_used_percent(&mut cluster, holders[0], 89);
    cluster.advance_time(seconds(600));
    assert!(!cluster.list_holders(segment_id).contains(&holders[0]));
    assert_eq!((cluster.pull_count, cluster.drop_count), (CHUNK_COUNT, CHUNK_COUNT));
}

#[test]
fn full_holder_keeps_its_copy_until_a_peer_has_free_space() {
    let (mut cluster, segment_id, holders) = start_with_segment(6, 7, 6);
    let other_index = (0..7).find(|index| !holders.contains(index)).unwrap();
    set_used_percent(&mut cluster, other_index, 86);
    set_used_percent(&mut cluster, holders[0], 95);
    cluster.advance_time(seconds(600));
    assert_eq!(cluster.drop_count, 0);
    set_used_percent(&mut cluster, other_index, 50);
    cluster.advance_time(seconds(10));
    assert!(cluster.list_holders(segment_id).contains(&other_index));
}

#[test]
fn retiring_holders_leave_a_full_set_of_copies() {
    for (target_copies, copy_count, peer_count, expected_count) in
        [(6, 6, 12, 6), (6, 3, 12, 6), (6, 6, 6, 4), (3, 3, 12, 3)]
    {
        let (mut cluster, segment_id) = (Cluster::new(7, peer_count), create_segment_id(7));
        cluster.config.parameters.target_copies = target_copies;
        let holders = cluster.insert_segment(segment_id, copy_count);
        cluster.start_all();
        for &holder in &holders[..2] {
            cluster.update_peer(holder, |info| info.retiring = true);
        }
        cluster.advance_time(seconds(25));
        cluster.assert_copy_count(segment_id, expected_count);
        assert!(
            holders[..2].iter().all(|holder| !cluster.list_holders(segment_id).contains(holder))
        );
    }
}

#[test]
fn primary_without_a_copy_releases_a_guest_after_it_withdraws_its_claim() {
    let mut stall_count = 0;
    for seed in 0..40 {
        let (mut cluster, segment_id) = (Cluster::new(seed, 24), create_segment_id(seed));
        cluster.config.parameters.target_copies = 3;
        let peers = cluster.list_by_distance(segment_id.ring_key());
        let (primary, guest) = (peers[0], peers[23]);
        for holder in [peers[1], peers[2], guest] {
            cluster.peers[holder].disk.insert(segment_id, 1);
        }
        cluster.peers[primary].is_disk_stalled = true;
        cluster.peers[guest].info.retiring = true;
        cluster.start_all();
        cluster.advance_time(seconds(10));
        // Like a claim that is still in the queue, this pull never reports its end.
        stall_count += std::mem::take(&mut cluster.peers[primary].pulls).len();
        let deadline = cluster.now + seconds(90);
        while cluster.pull_count == 0 && cluster.now < deadline {
            cluster.advance_time(Duration::from_millis(100));
        }
        // The end of the filling would cause another evaluation, unless it arrives with the copy.
        cluster.advance_time(Duration::from_millis(700));
        assert!(!cluster.list_holders(segment_id).contains(&guest), "seed {seed}");
    }
    assert!(stall_count > 0, "the primary never claimed the chunk");
}

#[test]
fn retiring_holder_keeps_one_of_the_last_three_copies() {
    let (mut cluster, segment_id, holders) = start_with_segment(8, 3, 3);
    cluster.update_peer(holders[0], |info| info.retiring = true);
    cluster.advance_time(seconds(600));
    cluster.assert_copy_count(segment_id, 3);
}

#[test]
fn receiver_releases_its_background_claims_at_the_pull_limit() {
    let (mut cluster, segment_id) = (Cluster::new(9, 4), create_segment_id(9));
    cluster.start_all();
    let holders = cluster.upload_segment(segment_id, 3);
    let receiver = (0..4).find(|index| !holders.contains(index)).unwrap();
    while cluster.pull_count == 0 {
        cluster.advance_time(std::time::Duration::from_millis(10));
    }
    set_used_percent(&mut cluster, receiver, 86);
    cluster.advance_time(seconds(60));
    assert!(cluster.pull_count < CHUNK_COUNT, "{} chunks were pulled", cluster.pull_count);
}

#[test]
fn move_is_refilled_although_its_notice_is_lost() {
    for seed in 0..5 {
        let (mut cluster, segment_id, guest) = start_with_distant_guest(seed, 6, 5);
        cluster.message_filter = Box::new(|_, _, body| {
            (!matches!(body, ReplicaBody::Moved(_))).then_some(Duration::from_millis(1))
        });
        cluster.advance_time(seconds(120));
        assert!(!cluster.list_holders(segment_id).contains(&guest));
        cluster.assert_copy_count(segment_id, 6);
    }
}
