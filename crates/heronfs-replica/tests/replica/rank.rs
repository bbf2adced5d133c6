//! The order of the placement answer and of repair candidates.

use std::collections::BTreeSet;

use heronfs_proto::AvailabilityTier;
use heronfs_proto::ring::PeerInfo;

use crate::cluster::*;

/// Returns the first 6 peers of the placement of each of 500 segments on 16 peers.
fn place_segments(configure: impl Fn(usize, &mut PeerInfo)) -> Vec<Vec<usize>> {
    let mut cluster = Cluster::new(1, 16);
    cluster.peers.iter_mut().enumerate().for_each(|(index, peer)| configure(index, &mut peer.info));
    cluster.start_all();
    (0..500)
        .map(|sequence| cluster.list_placement(create_segment_id(sequence))[..6].to_vec())
        .collect()
}

fn count_below(indexes: &[usize], limit: usize) -> usize {
    indexes.iter().filter(|&&index| index < limit).count()
}

#[test]
fn copies_go_to_distinct_hosts() {
    for holders in place_segments(|index, info| info.host_id = index.min(5) as u64) {
        assert_eq!(holders.iter().map(|index| index.min(&5)).collect::<BTreeSet<_>>().len(), 6);
    }
}

#[test]
fn copies_spread_evenly_over_two_zones_of_one_host() {
    let placements =
        place_segments(|index, info| (info.host_id, info.zone) = (0, (index < 4).to_string()));
    assert!(placements.iter().all(|holders| count_below(holders, 4) == 3));
}

#[test]
fn four_copies_go_to_the_best_tier_and_the_others_anywhere() {
    for tiers in AvailabilityTier::ALL[..4].windows(2) {
        let placements = place_segments(|index, info| {
            info.availability_tier = Some(tiers[usize::from(index >= 5)]);
            // The uploads themselves can keep the links of the best tier busy.
            (info.link_busy, info.downlink_busy) = (index < 2, index < 2);
        });
        let best_counts: Vec<_> = placements.iter().map(|it| count_below(it, 5)).collect();
        assert_eq!(best_counts.iter().min(), Some(&4));
        assert!(best_counts.iter().sum::<usize>() < 9 * 500 / 2);
    }
}

#[test]
fn next_tiers_get_all_other_copies_if_the_best_has_too_few_peers() {
    let placements = place_segments(|index, info| {
        info.availability_tier = Some(AvailabilityTier::ALL[(index / 2).min(4)]);
    });
    assert!(placements.iter().all(|holders| count_below(holders, 6) == 6));
}

#[test]
fn best_tier_gets_four_copies_in_two_zones_and_three_in_one() {
    for (server_zones, expected_count) in [([0, 0, 0, 0, 1], 4), ([0; 5], 3)] {
        let placements = place_segments(|index, info| {
            info.zone = server_zones.get(index).unwrap_or(&index).to_string();
            if index < 5 {
                info.availability_tier = Some(AvailabilityTier::ALWAYS_ON);
            }
        });
        assert!(placements.iter().all(|holders| count_below(holders, 5) == expected_count));
        assert!(placements.iter().all(|holders| count_below(&holders[..3], 4) < 3));
    }
}

#[test]
fn next_tier_gets_the_other_copies_only_if_those_on_the_best_share_a_zone() {
    for (server_zones, is_shared) in [([0, 1, 2, 2], true), ([0, 1, 2, 3], false)] {
        let placements = place_segments(|index, info| {
            info.zone = server_zones.get(index).unwrap_or(&index).to_string();
            info.availability_tier = Some(AvailabilityTier::ALL[index / 4]);
        });
        assert!(placements.iter().all(|holders| count_below(holders, 4) == 4));
        assert_eq!(placements.iter().all(|holders| count_below(holders, 8) == 6), is_shared);
    }
}

#[test]
fn peers_that_are_mostly_off_get_one_copy_at_most() {
    let placements = place_segments(|index, info| {
        info.availability_tier = Some(AvailabilityTier::ALL[[0, 3, 4, 4][index / 4]]);
    });
    assert_eq!(placements.iter().map(|holders| count_below(holders, 8)).min(), Some(5));
}

#[test]
fn spare_targets_of_an_upload_are_on_the_best_tier() {
    let mut cluster = Cluster::new(1, 20);
    for peer in &mut cluster.peers[..9] {
        peer.info.availability_tier = Some(AvailabilityTier::ALWAYS_ON);
    }
    cluster.start_all();
    for segment_id in (0..100).map(create_segment_id) {
        assert_eq!(count_below(&cluster.list_placement(segment_id)[6..9], 9), 3);
    }
}

#[test]
fn best_tier_keeps_its_last_space_for_the_first_copies_of_later_segments() {
    for (used_percent, expected_count) in [(50, 4), (60, 3), (70, 2), (80, 1), (86, 0)] {
        let placements = place_segments(|index, info| {
            info.capacity_bytes = 100 << 40;
            if index < 5 {
                info.availability_tier = Some(AvailabilityTier::ALWAYS_ON);
                info.used_bytes = used_percent << 40;
            }
        });
        let best_counts = placements.iter().map(|holders| count_below(holders, 5));
        assert_eq!(best_counts.clone().min(), Some(expected_count));
        assert!(best_counts.sum::<usize>() < 500 * expected_count + 10);
    }
}

#[test]
fn peers_with_more_free_space_receive_more_copies() {
    let placements = place_segments(|index, info| {
        info.capacity_bytes = if index < 8 { 4 << 40 } else { 1 << 40 }
    });
    let large_count: usize = placements.iter().map(|holders| count_below(holders, 8)).sum();
    assert!(large_count > 4 * 500, "{large_count} of 3000 copies are on the large peers");
}

#[test]
fn uploads_prefer_the_edges_of_the_swarm() {
    let mut cluster = Cluster::new(1, 40);
    cluster.start_all();
    let mut copy_counts = [0; 10];
    for segment_id in (0..500).map(create_segment_id) {
        let indexes = cluster.list_by_distance(segment_id.ring_key());
        for holder in &cluster.list_placement(segment_id)[..6] {
            copy_counts[indexes.iter().position(|index| index == holder).unwrap() / 2] += 1;
        }
    }
    assert!(copy_counts[9] > 2 * copy_counts[0] && copy_counts[0] > 150, "{copy_counts:?}");
}

#[test]
fn peer_with_an_idle_link_or_else_an_idle_downlink_repairs_first() {
    for (seed, is_uplink_busy) in (0..10).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut cluster, segment_id, holders) = start_with_segment(seed, 12, 3);
        let idle_index = (0..12).find(|index| !holders.contains(index)).unwrap();
        (0..12).for_each(|index| {
            cluster.update_peer(index, |info| {
                info.link_busy = is_uplink_busy || index != idle_index;
                info.downlink_busy = is_uplink_busy && index != idle_index;
            })
        });
        cluster.stop_peers([holders[0]]);
        cluster.advance_time(seconds(10));
        assert!(cluster.list_holders(segment_id).contains(&idle_index));
    }
}

#[test]
fn placement_names_leaving_peers_only_if_it_would_look_like_a_full_swarm() {
    let (mut cluster, segment_id) = (Cluster::new(1, 6), create_segment_id(1));
    cluster.start_all();
    (3..6).for_each(|index| cluster.update_peer(index, |info| info.leaving = true));
    assert_eq!(cluster.list_placement(segment_id).len(), 3);
    cluster.update_peer(2, |info| info.used_bytes = info.capacity_bytes);
    let placement = cluster.list_placement(segment_id);
    assert!(placement[..2].iter().all(|index| *index < 2), "{placement:?}");
    assert_eq!(placement.len(), 5);
}

#[test]
fn always_on_peer_that_missed_a_probe_keeps_its_rank_only_if_its_tier_needs_it() {
    for (always_on_count, expected) in [(2, true), (5, false)] {
        let mut peers = Cluster::new(1, 20).peers;
        for peer in &mut peers[..always_on_count] {
            peer.info.availability_tier = Some(heronfs_proto::AvailabilityTier::ALWAYS_ON);
        }
        let members = peers.iter().enumerate().map(|(index, peer)| (&peer.info, index != 0));
        let (key, chunk_size) =
            (create_segment_id(1).ring_key(), heronfs_proto::ChunkSize::DEFAULT);
        let mut targets = heronfs_replica::rank_for_placement(key, chunk_size, members).take(6);
        assert_eq!(targets.any(|contact| contact == peers[0].info.contact), expected);
    }
}
