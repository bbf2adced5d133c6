//! Peers whose CPU time is short for the number of their groups.

use heronfs_proto::VolumeId;
use heronfs_proto::consensus::{GenesisRecord, GroupRequest, GroupResponse};

use crate::cluster::{Cluster, milliseconds, seconds};

/// With 8 ms for each message, these stand for 2,000 groups at 0.16 ms.
const GROUP_COUNT: u64 = 40;

fn found_groups(cluster: &mut Cluster) {
    for number in 0..GROUP_COUNT {
        let name = format!("volume{number}");
        let volume_id = VolumeId::new(&name, 1);
        for peer in 0..3 {
            let response = cluster.call_group(peer, GroupRequest::Reserve(volume_id));
            assert_eq!(response, GroupResponse::Reserved);
        }
        let voters = cluster.peers.iter().map(|peer| peer.contact).collect();
        let record = GenesisRecord { volume_id, name: Some(name.parse().unwrap()), voters };
        assert!(cluster.found_group(&record).contains(&GroupResponse::Founded));
    }
}

fn is_voter_with_leader(cluster: &mut Cluster, peer: usize, group_number: u64) -> bool {
    let key = VolumeId::new(&format!("volume{group_number}"), 1).ring_key();
    matches!(
        cluster.call_group(peer, GroupRequest::GetStatus(key)),
        GroupResponse::Status(report)
            if report.leader.is_some() && report.configuration.is_voter(report.member_id)
    )
}

fn check_rejoin_after_a_wipe(seed: u64, message_cost_ms: u64) {
    for wiped_peer in 0..3 {
        let mut cluster = Cluster::new(seed, 3);
        found_groups(&mut cluster);
        cluster.message_cost = milliseconds(message_cost_ms);
        cluster.run_for(seconds(30));
        assert!((0..GROUP_COUNT).all(|number| is_voter_with_leader(&mut cluster, 0, number)));
        let new_peer = cluster.wipe_peer(wiped_peer);
        cluster.run_for(seconds(120));
        for number in 0..GROUP_COUNT {
            let has_rejoined = is_voter_with_leader(&mut cluster, new_peer, number);
            assert!(has_rejoined, "the peer has not rejoined group {number}");
        }
    }
}

#[test]
fn wiped_peer_rejoins_many_groups_on_hosts_that_lack_cpu_time() {
    check_rejoin_after_a_wipe(1, 8);
}

#[test]
fn wiped_peer_rejoins_many_groups_whose_heartbeats_take_half_of_the_cpu_time() {
    (1..=3).for_each(|seed| check_rejoin_after_a_wipe(seed, 20));
}

#[test]
#[should_panic(expected = "the peer has not rejoined")]
fn wiped_peer_rejoins_many_groups_whose_heartbeats_take_most_of_the_cpu_time() {
    check_rejoin_after_a_wipe(1, 40);
}
