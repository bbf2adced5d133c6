//! Peers with several positions.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::{Contact, Incarnation, PeerId, RingKey};
use heronfs_ring::{
    MAX_NEIGHBOR_COUNT, POSITION_SURPLUS_TIMEOUT, PeerInfo, PositionChoice, SWARM_PEERS_PER_SIDE,
    View,
};
use proptest::prelude::*;
use rand::RngExt;

use crate::cluster::{Cluster, extend_distinct, get_address, sort_points};

/// Generates rings in which few, many or all peers have several positions.
fn generate_peers() -> impl Strategy<Value = Vec<PeerInfo>> {
    let counts = prop::collection::btree_map(any::<u128>(), (0..100u8, 1..40u8), 1..100);
    (counts, prop_oneof![Just(5u8), Just(30), Just(100)]).prop_map(|(counts, large_percent)| {
        let build_peer = |(id, (percentile, count))| {
            let contact = Contact { peer_id: PeerId(id), address: get_address(0) };
            let extra_position_count = if percentile < large_percent { count } else { 0 };
            PeerInfo { extra_position_count, ..PeerInfo::new(contact, Incarnation(0)) }
        };
        counts.into_iter().map(build_peer).collect()
    })
}

/// Returns the indexes of the members of the swarm of `key`, from the whole ring.
fn list_expected_members(points: &[(u128, usize)], key: RingKey) -> Vec<usize> {
    let successor_index = points.partition_point(|(point, _)| PeerId(*point).ring_key() < key);
    let (mut members, back) = (Vec::new(), points.len() - 1);
    extend_distinct(&mut members, points, successor_index, 1, SWARM_PEERS_PER_SIDE);
    extend_distinct(&mut members, points, successor_index + back, back, 2 * SWARM_PEERS_PER_SIDE);
    members.sort_unstable();
    members
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn swarm_has_twenty_distinct_peers_that_agree_on_it(peers in generate_peers(), keys: [u64; 8]) {
        let points = sort_points(&peers);
        let views = Vec::from_iter(peers.iter().map(|it| View::from_peers(it.clone(), peers.clone())));
        // A range ends at a position, so the keys at and after positions are the boundary cases.
        let point_keys = keys.map(|it| PeerId(points[it as usize % points.len()].0).ring_key().0);
        let keys = keys.into_iter().chain(point_keys).chain(point_keys.map(|it| it.wrapping_add(1)));
        for key in keys.map(RingKey) {
            let expected = list_expected_members(&points, key);
            prop_assert_eq!(expected.len(), peers.len().min(2 * SWARM_PEERS_PER_SIDE));
            let is_nearest = |view: &&View| view.list_nearest_ranges().any(|it| it.contains(key));
            prop_assert_eq!(views.iter().filter(is_nearest).count(), 1);
            for (index, view) in views.iter().enumerate() {
                let is_in_range = |radius| view.list_member_ranges(radius).any(|it| it.contains(key));
                prop_assert_eq!(view.get_swarm(key).is_some(), expected.contains(&index));
                prop_assert_eq!(is_in_range(SWARM_PEERS_PER_SIDE), expected.contains(&index));
                prop_assert!((SWARM_PEERS_PER_SIDE..16).map(is_in_range).is_sorted());
                let Some(swarm) = view.get_swarm(key) else { continue };
                let mut members = Vec::from_iter(swarm.list_members().map(|peer| &**peer));
                members.sort_by_key(|peer| peer.peer_id());
                prop_assert!(members.into_iter().eq(expected.iter().map(|&it| &peers[it])));
            }
        }
    }

    #[test]
    fn views_are_symmetric_and_bounded_for_each_position(peers in generate_peers()) {
        let views = Vec::from_iter(peers.iter().map(|it| View::from_peers(it.clone(), peers.clone())));
        for view in &views {
            prop_assert!(view.count_neighbors() <= 40 * view.local().get_positions().count());
            for other in &views {
                let knows = |view: &View, other: &View| view.get_peer(other.local().peer_id()).is_some();
                prop_assert_eq!(knows(view, other), knows(other, view));
            }
        }
    }
}

#[test]
fn lookups_reach_every_swarm_when_most_positions_are_extra_ones() {
    let mut cluster = Cluster::start_with_large_peers(1, 260, 60, 31);
    assert!((0..200).all(|index| cluster.get_view(index).count_neighbors() <= MAX_NEIGHBOR_COUNT));
    let contact_counts = Vec::from_iter((0..2000).map(|index| {
        let key = RingKey(cluster.random.random());
        cluster.count_contacts(index % 260, key)
    }));
    assert!(contact_counts.iter().all(|&count| count <= 4), "{contact_counts:?}");
    let estimates = (0..260).map(|index| cluster.get_view(index).estimate_peer_count());
    let mean_estimate = estimates.sum::<usize>() / 260;
    assert!((200..350).contains(&mean_estimate), "mean_estimate is {mean_estimate}");
}

#[test]
fn every_neighbor_removes_a_silent_large_peer_within_four_seconds() {
    let mut cluster = Cluster::start_with_large_peers(2, 300, 10, 24);
    let peer_id = cluster.hosts[299].peer_id;
    let count_neighbors = |cluster: &Cluster| {
        (0..299).filter(|&index| cluster.get_view(index).get_peer(peer_id).is_some()).count()
    };
    assert!(count_neighbors(&cluster) > 200);
    cluster.power_off(299);
    cluster.wait_until(Duration::from_secs(4), |cluster| count_neighbors(cluster) == 0);
    cluster.wait_for_convergence(Duration::from_secs(5));
}

#[test]
fn large_peer_sweeps_only_the_window_of_a_failure_and_stays_stable() {
    let mut cluster = Cluster::start_with_large_peers(3, 600, 1, 24);
    let running = cluster.list_running();
    let successor = running[(running.iter().position(|&it| it == 599).unwrap() + 1) % 600];
    let neighbor_count = cluster.get_view(599).count_neighbors();
    assert!(neighbor_count > 400, "neighbor_count is {neighbor_count}");
    cluster.power_off(successor);
    let suspect_count = cluster.hosts[599].suspect_message_count;
    cluster.advance_time(Duration::from_secs(5));
    let suspect_count = cluster.hosts[599].suspect_message_count - suspect_count;
    assert!((40..120).contains(&suspect_count), "suspect_count is {suspect_count}");

    (0..599).step_by(5).for_each(|index| cluster.power_off(index));
    for _ in 0..60 {
        cluster.advance_time(Duration::from_millis(100));
        assert!(cluster.get_view(599).is_view_stable());
    }
    cluster.wait_for_convergence(Duration::from_secs(5));
}

#[test]
fn view_is_unstable_until_the_windows_of_new_positions_are_complete() {
    let mut cluster = Cluster::start_converged(4, 300);
    cluster.set_extra_position_count(7, 9);
    assert!(!cluster.get_view(7).is_view_stable());
    cluster.wait_until(Duration::from_secs(6), |cluster| cluster.get_view(7).is_view_stable());
    assert!(cluster.is_converged());
    let list_ids = |cluster: &Cluster| {
        BTreeSet::from_iter(cluster.get_view(7).list_neighbors().map(|peer| peer.peer_id()))
    };
    assert!(list_ids(&cluster).len() > 150);
    cluster.set_extra_position_count(7, 0);
    assert_eq!(list_ids(&cluster).len(), 40);
    cluster.wait_for_convergence(Duration::from_secs(2));
}

/// Lets each peer of a ring with `capacities` choose its positions until none changes, and returns
/// their numbers.
fn choose_positions(capacities: impl Iterator<Item = u64>) -> Vec<usize> {
    let mut peers = Vec::from_iter(capacities.enumerate().map(|(index, capacity_bytes)| {
        let peer_id = PeerId::from_public_key(&index.to_le_bytes());
        let contact = Contact { peer_id, address: get_address(index) };
        PeerInfo { capacity_bytes, ..PeerInfo::new(contact, Incarnation(0)) }
    }));
    heronfs_ring::settle_positions(&mut peers, u8::MAX);
    peers.iter().map(|peer| peer.get_positions().count()).collect()
}

#[test]
fn only_a_peer_far_above_the_mean_capacity_takes_more_positions() {
    let is_single = |counts: &[usize]| counts.iter().all(|&count| count == 1);
    assert!(is_single(&choose_positions((0..300).map(|index| 1000 << (index % 3)))));
    assert!(is_single(&choose_positions((0..20).map(|index| if index == 0 {
        1 << 40
    } else {
        1
    }))));
    assert!(is_single(&choose_positions((0..50).map(|_| 0))));
    let counts = choose_positions((0..200).map(|index| if index < 10 { 50_000 } else { 1000 }));
    assert!(
        is_single(&counts[10..]) && counts[..10].iter().all(|it| (19..=50).contains(it)),
        "{counts:?}"
    );
    // A false capacity neither takes more than the limit nor keeps an honest server from growing.
    let counts = choose_positions([u64::MAX, 50_000].into_iter().chain([1000; 398]));
    assert!(counts[0] <= 64 && counts[1] >= 25, "{counts:?}");
}

#[test]
fn number_of_positions_has_hysteresis() {
    let (timeout, count) =
        (POSITION_SURPLUS_TIMEOUT.as_secs(), |it: PositionChoice| it.extra_count + 1);
    let choice = PositionChoice::default().update(0, 16, 64).update(0, 16, 64);
    assert_eq!(count(choice), 16);
    for needed_count in 9..24 {
        assert_eq!(
            choice.update(0, needed_count, 64).update(9 * timeout, needed_count, 64),
            choice
        );
    }
    assert_eq!([24, 500].map(|it| count(choice.update(0, it, 40))), [24, 40]);
    assert_eq!(count(choice.update(0, 16, 5)), 5);
    let surplus = choice.update(100, 8, 64);
    assert_eq!(count(surplus.update(99 + timeout, 8, 64)), 16);
    assert_eq!(count(surplus.update(100 + timeout, 8, 64)), 8);
    assert_eq!(count(surplus.update(200, 16, 64).update(100 + timeout, 8, 64)), 16);
}
