//! Moves to better availability tiers, and refills while many peers are absent.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{AvailabilityTier, SegmentId};

use crate::cluster::*;

const SERVERS: Range<usize> = 0..5;
const PEER_COUNT: usize = 16;

/// Writes `segment_count` segments to peers of one tier, and then gives [`SERVERS`] `server_tier` and
/// the others `other_tier`.
fn start_with_changed_tiers(
    segment_count: u64,
    target_copies: u8,
    server_tier: AvailabilityTier,
    other_tier: AvailabilityTier,
) -> (Cluster, Vec<SegmentId>) {
    let mut cluster = Cluster::new(1, PEER_COUNT);
    cluster.config.parameters.target_copies = target_copies;
    let segment_ids = Vec::from_iter((0..segment_count).map(create_segment_id));
    for &segment_id in &segment_ids {
        cluster.insert_segment(segment_id, target_copies.into());
    }
    for (index, peer) in cluster.peers.iter_mut().enumerate() {
        let tier = if SERVERS.contains(&index) { server_tier } else { other_tier };
        peer.info.availability_tier = Some(tier);
    }
    cluster.start_all();
    (cluster, segment_ids)
}

fn start_with_new_setting(segment_count: u64) -> (Cluster, Vec<SegmentId>) {
    let (server_tier, other_tier) = (AvailabilityTier::ALWAYS_ON, AvailabilityTier::SOMETIMES_OFF);
    start_with_changed_tiers(segment_count, 6, server_tier, other_tier)
}

fn count_server_copies(cluster: &Cluster, segment_ids: &[SegmentId]) -> Vec<usize> {
    segment_ids.iter().map(|&id| cluster.list_holders(id).range(SERVERS).count()).collect()
}

#[test]
fn copies_move_once_until_four_are_on_the_best_tier() {
    for (target_copies, expected_bounds) in [(6, (5, 6)), (4, (3, 4)), (3, (3, 4))] {
        let (mut cluster, segment_ids) = start_with_changed_tiers(
            20,
            target_copies,
            AvailabilityTier::RARELY_OFF,
            AvailabilityTier::OFTEN_OFF,
        );
        let expected_count = usize::from(target_copies).min(4);
        let initial_counts = count_server_copies(&cluster, &segment_ids);
        cluster.advance_time(seconds(3600));
        let counts = initial_counts.iter().map(|&count| count.max(expected_count));
        assert_eq!(count_server_copies(&cluster, &segment_ids), Vec::from_iter(counts.clone()));
        let move_count = counts.sum::<usize>() - initial_counts.iter().sum::<usize>();
        assert_eq!([cluster.pull_count, cluster.drop_count], [move_count * CHUNK_COUNT; 2]);
        assert_eq!(cluster.get_count_bounds(), expected_bounds);
        segment_ids.iter().for_each(|&id| cluster.assert_copy_count(id, target_copies.into()));
    }
}

/// Starts with one segment, of which the first peers, and then those after [`SERVERS`], have the given chunks.
fn start_with_partial_holders(server_chunks: &[u64], other_chunks: &[u64]) -> Cluster {
    let mut cluster = Cluster::new(1, PEER_COUNT);
    for (index, &chunks) in (0..).zip(server_chunks).chain((SERVERS.end..).zip(other_chunks)) {
        cluster.peers[index].disk.insert(create_segment_id(0), chunks);
    }
    for peer in &mut cluster.peers[SERVERS] {
        peer.info.availability_tier = Some(AvailabilityTier::ALWAYS_ON);
    }
    cluster.start_all();
    cluster
}

fn find_min_server_count(cluster: &Cluster) -> usize {
    let bitmaps = cluster.peers[SERVERS].iter().filter_map(|it| it.disk.get(&create_segment_id(0)));
    let count_copies = |bit| bitmaps.clone().filter(|&held| held >> bit & 1 == 1).count();
    (0..CHUNK_COUNT).map(count_copies).min().unwrap()
}

#[test]
fn each_chunk_of_a_scattered_segment_gets_four_copies_on_the_best_tier() {
    let (low, high) = (0x0f, 0xf0);
    let mut cluster =
        start_with_partial_holders(&[low, low, high, high], &[[low; 4], [high; 4]].concat());
    cluster.advance_time(seconds(600));
    // Each chunk moves to two servers, and once more so that two other holders remain.
    assert_eq!((find_min_server_count(&cluster), cluster.pull_count), (4, 3 * CHUNK_COUNT));
    assert_eq!(cluster.list_holders(create_segment_id(0)).len(), 6);
    cluster.assert_copy_count(create_segment_id(0), 6);
}

#[test]
fn surplus_leaves_partial_copies_on_the_best_tier() {
    let mut cluster = start_with_partial_holders(&[0xff, 0xff, 0xff, 0x0f, 0xf0], &[0xff; 3]);
    cluster.advance_time(seconds(20));
    cluster.assert_copy_count(create_segment_id(0), 6);
    assert_eq!(find_min_server_count(&cluster), 4);
}

#[test]
fn each_peer_gives_up_two_mebibytes_a_second_at_most_and_sixteen_for_urgent_moves() {
    for (server_copy_count, rate_mib, divisor) in [(2, 2, 2), (0, 16, 4)] {
        let mut cluster = Cluster::new(1, PEER_COUNT);
        let other_count = PEER_COUNT - SERVERS.len();
        for sequence in 0..1000 {
            let servers = (sequence..).map(|it| it % SERVERS.end).take(server_copy_count);
            let others = (sequence..).map(|it| SERVERS.end + it % other_count);
            for index in servers.chain(others).take(6) {
                cluster.peers[index].disk.insert(create_segment_id(sequence as u64), CHUNKS);
            }
        }
        for peer in &mut cluster.peers[SERVERS] {
            peer.info.availability_tier = Some(AvailabilityTier::ALWAYS_ON);
        }
        cluster.start_all();
        cluster.advance_time(seconds(30 + 200));
        let limit = other_count * (200 * rate_mib / 4 + CHUNK_COUNT);
        assert!((limit / divisor..=limit).contains(&cluster.drop_count), "{}", cluster.drop_count);
    }
}

#[test]
fn chunk_without_an_always_on_copy_gets_two_on_busy_links_and_the_rest_on_idle_ones() {
    let mut cluster = start_with_partial_holders(&[], &[0xff; 6]);
    (0..PEER_COUNT).for_each(|it| cluster.update_peer(it, |it| it.link_busy = true));
    cluster.advance_time(seconds(100));
    assert_eq!(find_min_server_count(&cluster), 2);
    cluster.advance_time(seconds(600));
    assert_eq!(cluster.pull_count, 2 * CHUNK_COUNT);
    (0..PEER_COUNT).for_each(|it| cluster.update_peer(it, |it| it.link_busy = false));
    cluster.advance_time(seconds(600));
    assert_eq!(find_min_server_count(&cluster), 4);
}

#[test]
fn history_that_differs_by_one_tier_moves_nothing() {
    for tiers in AvailabilityTier::ALL[1..].windows(2) {
        let (mut cluster, _) = start_with_changed_tiers(20, 6, tiers[0], tiers[1]);
        cluster.advance_time(seconds(600));
        assert_eq!((cluster.pull_count, cluster.drop_count), (0, 0));
    }
}

#[test]
fn holder_that_loses_one_tier_moves_no_copy_and_one_that_loses_two_does() {
    let (mut cluster, segment_ids) =
        start_with_changed_tiers(1, 6, AvailabilityTier::RARELY_OFF, AvailabilityTier::OFTEN_OFF);
    cluster.advance_time(seconds(600));
    let (index, pull_count) =
        (*cluster.list_holders(segment_ids[0]).first().unwrap(), cluster.pull_count);
    for (tier, move_count) in
        [(AvailabilityTier::SOMETIMES_OFF, 0), (AvailabilityTier::OFTEN_OFF, 1)]
    {
        cluster.update_peer(index, |info| info.availability_tier = Some(tier));
        cluster.advance_time(seconds(600));
        assert_eq!(cluster.pull_count - pull_count, move_count * CHUNK_COUNT);
    }
}

#[test]
fn moves_wait_for_busy_links_an_absent_holder_and_the_upgrade_of_every_member() {
    type Obstacle = fn(&mut Cluster, bool);
    let obstacles: [Obstacle; 4] = [
        |cluster, is_set| {
            SERVERS.for_each(|it| cluster.update_peer(it, |it| it.link_busy = is_set))
        },
        |cluster, is_set| {
            (SERVERS.end..PEER_COUNT)
                .for_each(|it| cluster.update_peer(it, |it| it.link_busy = is_set))
        },
        |cluster, is_set| {
            let index = cluster.list_by_distance(create_segment_id(0).ring_key())[0];
            if is_set { cluster.stop_peers([index]) } else { cluster.start_peers([index]) }
        },
        |cluster, is_set| {
            let tier = (!is_set).then_some(AvailabilityTier::SOMETIMES_OFF);
            cluster.update_peer(PEER_COUNT - 1, |it| it.availability_tier = tier)
        },
    ];
    for set_obstacle in obstacles {
        let (mut cluster, segment_ids) = start_with_new_setting(1);
        set_obstacle(&mut cluster, true);
        cluster.advance_time(seconds(600));
        assert_eq!((cluster.pull_count, cluster.drop_count), (0, 0));
        set_obstacle(&mut cluster, false);
        cluster.advance_time(seconds(600));
        assert!(cluster.pull_count > 0);
        assert_eq!(count_server_copies(&cluster, &segment_ids), [4]);
    }
}

#[test]
fn moves_end_if_the_better_peers_cannot_pull() {
    let (mut cluster, segment_ids) = start_with_new_setting(1);
    SERVERS.for_each(|index| cluster.peers[index].is_disk_stalled = true);
    cluster.advance_time(seconds(6 * 3600));
    let counts = (cluster.pull_count, cluster.drop_count);
    assert!((1..=PEER_COUNT * CHUNK_COUNT).contains(&counts.1), "{counts:?}");
    cluster.advance_time(seconds(2 * 3600));
    assert_eq!((cluster.pull_count, cluster.drop_count), counts);
    cluster.assert_copy_count(segment_ids[0], 6);
}

/// Calls `update` for each peer without a copy, once the first mover of one segment has dropped its own.
fn update_receivers_during_move(update: fn(&mut PeerInfo)) -> (Cluster, Vec<SegmentId>) {
    let (mut cluster, segment_ids) = start_with_new_setting(1);
    let holders = cluster.list_holders(segment_ids[0]);
    while cluster.drop_count == 0 {
        cluster.advance_time(Duration::from_millis(10));
    }
    for index in (0..PEER_COUNT).filter(|index| !holders.contains(index)) {
        cluster.update_peer(index, update);
    }
    (cluster, segment_ids)
}

#[test]
fn mover_leaves_the_refill_to_a_better_peer_whose_downlink_has_become_busy() {
    let (mut cluster, segment_ids) = update_receivers_during_move(|it| it.downlink_busy = true);
    let server_count = count_server_copies(&cluster, &segment_ids)[0];
    cluster.advance_time(seconds(900));
    assert_eq!([cluster.pull_count, cluster.drop_count], [CHUNK_COUNT; 2]);
    assert_eq!(count_server_copies(&cluster, &segment_ids), [server_count + 1]);
}

#[test]
fn mover_that_has_to_pull_its_copy_back_keeps_it() {
    let (mut cluster, segment_ids) =
        update_receivers_during_move(|it| it.used_bytes = it.capacity_bytes / 100 * 87);
    // The pull of the first chunk ends the offer, so one peer with room again starts no further drop.
    while cluster.pull_count == 0 {
        cluster.advance_time(Duration::from_millis(10));
    }
    let holders = cluster.list_holders(segment_ids[0]);
    let index = (SERVERS.end..PEER_COUNT).find(|index| !holders.contains(index)).unwrap();
    cluster.update_peer(index, |it| it.used_bytes = 0);
    cluster.advance_time(seconds(900));
    assert_eq!([cluster.pull_count, cluster.drop_count], [CHUNK_COUNT; 2]);
    cluster.assert_copy_count(segment_ids[0], 6);
}

#[test]
fn no_copy_moves_to_a_peer_that_is_a_member_only_at_night() {
    let (mut cluster, segment_id) = (Cluster::new(2, 60), create_segment_id(0));
    let indexes = cluster.list_by_distance(segment_id.ring_key());
    cluster.insert_segment(segment_id, 6);
    // It is the 11th peer on its side, and the 7th without those that leave.
    cluster.peers[indexes[20]].info.availability_tier = Some(AvailabilityTier::ALWAYS_ON);
    cluster.start_all();
    cluster.stop_peers([6, 8, 10, 12].map(|position| indexes[position]));
    cluster.advance_time(seconds(600));
    assert_eq!((cluster.pull_count, cluster.drop_count), (0, 0));
}

const TIMEOUT_SECONDS: u64 = 720;

/// Starts `peer_count` peers with one segment, and stops two holders and the other peers for which
/// `is_absent` holds. It gets their position around the key. Returns the stopped peers.
fn start_with_absent_peers(
    peer_count: usize,
    is_absent: fn(usize) -> bool,
    absent_zone: Option<&str>,
) -> (Cluster, Vec<usize>) {
    let mut cluster = Cluster::new(3, peer_count);
    cluster.config.absence_timeout = seconds(TIMEOUT_SECONDS);
    cluster.insert_segment(create_segment_id(0), 6);
    let mut absent_indexes = Vec::new();
    let indexes = cluster.list_by_distance(create_segment_id(0).ring_key());
    for (position, index) in indexes.into_iter().enumerate() {
        cluster.peers[index].info.zone = (position % 7).to_string();
        if position < 2 || position >= 6 && is_absent(position) {
            absent_indexes.push(index);
            absent_zone.inspect(|&zone| cluster.peers[index].info.zone = zone.to_owned());
        }
    }
    cluster.start_all();
    cluster.advance_time(seconds(10));
    cluster.stop_peers(absent_indexes.clone());
    (cluster, absent_indexes)
}

#[test]
fn long_weekend_refills_nothing_even_if_the_others_restart_and_the_holders_return_last() {
    for peer_count in [12, 80] {
        let (mut cluster, absent_indexes) =
            start_with_absent_peers(peer_count, |it| it % 5 < 2, None);
        cluster.advance_time(seconds(TIMEOUT_SECONDS / 2));
        let live_indexes =
            Vec::from_iter((0..peer_count).filter(|it| !absent_indexes.contains(it)));
        cluster.stop_peers(live_indexes.clone());
        cluster.start_peers(live_indexes);
        cluster.advance_time(seconds(TIMEOUT_SECONDS));
        cluster.start_peers(absent_indexes[2..].to_vec());
        cluster.advance_time(seconds(TIMEOUT_SECONDS / 6));
        assert_eq!(cluster.pull_count, 0);
        // These two holders are really gone.
        cluster.advance_time(seconds(TIMEOUT_SECONDS / 3));
        cluster.assert_copy_count(create_segment_id(0), 6);
    }
}

#[test]
fn building_with_a_large_share_of_the_peers_is_refilled_after_the_timeout() {
    let (mut cluster, _) = start_with_absent_peers(30, |it| it % 5 < 2, Some("gone"));
    cluster.advance_time(seconds(TIMEOUT_SECONDS - 10));
    assert_eq!(cluster.pull_count, 0);
    cluster.advance_time(seconds(30));
    cluster.assert_copy_count(create_segment_id(0), 6);
}

#[test]
fn mass_absence_that_never_ends_is_refilled_after_six_timeouts() {
    let (mut cluster, _) = start_with_absent_peers(30, |it| it % 5 < 2, None);
    cluster.advance_time(seconds(6 * TIMEOUT_SECONDS - 10));
    assert_eq!(cluster.pull_count, 0);
    cluster.advance_time(seconds(40));
    cluster.assert_copy_count(create_segment_id(0), 6);
}
