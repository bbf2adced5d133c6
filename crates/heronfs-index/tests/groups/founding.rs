//! A group is founded exactly once.

use heronfs_index::MemoryStorage;
use heronfs_proto::consensus::{Generation, GroupRequest, GroupResponse};
use heronfs_proto::{Role, VolumeId};

use crate::cluster::{Cluster, VOLUME_NAME, seconds};

#[test]
fn groups_of_each_size_accept_writes_and_reads_on_every_voter() {
    for peer_count in [3, 4, 5, 8, 9, 12] {
        let mut cluster = Cluster::with_group(1, peer_count);
        let voters = cluster.list_voters();
        assert_eq!(voters.len(), peer_count.min(9));
        for (writer, reader) in voters.iter().zip(voters.iter().rev()) {
            cluster.write(*writer, &writer.to_string()).unwrap();
            assert_eq!(cluster.read(*reader, &writer.to_string()), Ok(true));
        }
    }
}

#[test]
fn repeated_founding_changes_nothing() {
    let mut cluster = Cluster::new(2, 9);
    let record = cluster.reserve_group();
    cluster.found_group(&record);
    cluster.write(0, "a").unwrap();
    let get_generation = |cluster: &mut Cluster| {
        Generation::from_term(cluster.get_report(0).unwrap().last_position.term)
    };
    let generation = get_generation(&mut cluster);
    assert_eq!(cluster.found_group(&record), vec![GroupResponse::Founded; 9]);
    assert_eq!((cluster.read(1, "a"), get_generation(&mut cluster)), (Ok(true), generation));
}

#[test]
fn wiped_founders_refuse_a_second_founding_of_an_unreachable_group() {
    let mut cluster = Cluster::new(3, 9);
    let record = cluster.reserve_group();
    cluster.found_group(&record);
    cluster.power_off(8);
    (0..8).for_each(|peer| cluster.replace_disk(peer, MemoryStorage::default()));
    assert_eq!(cluster.found_group(&record), vec![GroupResponse::NotMember; 8]);
    cluster.run_for(seconds(20));
    assert_eq!(cluster.find_leader(), None);
}

#[test]
fn interrupted_founding_completes_when_it_is_repeated() {
    let mut cluster = Cluster::new(4, 9);
    let record = cluster.reserve_group();
    (3..9).for_each(|peer| cluster.power_off(peer));
    assert!(!cluster.found_group(&record).contains(&GroupResponse::Founded));
    cluster.restart_all(&[0, 1, 2, 3, 4, 5, 6]);
    assert!(cluster.found_group(&record).contains(&GroupResponse::Founded));
    cluster.write(0, "a").unwrap();
}

#[test]
fn member_refuses_a_reservation_for_another_uuid() {
    let mut cluster = Cluster::with_group(5, 3);
    let response = cluster.call_group(0, GroupRequest::Reserve(VolumeId::new(VOLUME_NAME, 99)));
    assert_eq!(response, GroupResponse::AlreadyExists(cluster.volume_id));
}

#[test]
fn only_administrators_found_groups() {
    let mut cluster = Cluster::new(6, 3);
    for role in [Role::User, Role::Peer] {
        let token = cluster.send_group_request(0, role, GroupRequest::Reserve(cluster.volume_id));
        assert!(matches!(cluster.wait_for_group_response(token), GroupResponse::Denied(_)));
    }
}
