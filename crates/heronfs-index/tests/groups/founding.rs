//! A group is founded exactly once.

use heronfs_index::MemoryStorage;
use heronfs_proto::consensus::{Generation, GroupRequest, GroupResponse};
use heronfs_proto::index::{Consistency, DeletedVolume, IndexError, IndexRequest, Mutation, Query};
use heronfs_proto::{Role, VolumeId};

use crate::cluster::{Cluster, VOLUME_NAME, seconds};
use crate::operations::build_stat;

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
fn founders_with_unused_reservations_start_no_second_group_beside_peers_without_state() {
    let mut cluster = Cluster::new(4, 20);
    let record = cluster.reserve_group();
    let founders = Vec::from_iter(record.voters.iter().map(|it| cluster.find_peer(it.peer_id)));
    founders[..2].iter().for_each(|peer| cluster.power_off(*peer));
    assert!(cluster.found_group(&record).contains(&GroupResponse::Founded));
    cluster.wait_until_settled(9);
    cluster.write(founders[2], "a").unwrap();
    for &peer in &founders[2..] {
        cluster.power_off(peer);
        cluster.run_for(seconds(30));
    }
    // They have no trace of the group, as if their records of the removal had been evicted.
    founders[2..].iter().for_each(|peer| cluster.replace_disk(*peer, Default::default()));
    cluster.isolate(&founders);
    cluster.restart_all(&founders);
    assert!(!cluster.found_group(&record).contains(&GroupResponse::Founded));
    cluster.run_for(seconds(30));
    assert!(founders.iter().all(|peer| cluster.read(*peer, "a").is_err()));
    cluster.heal();
    cluster.wait_until_settled(9);
    assert_eq!(cluster.read(cluster.list_voters()[0], "a"), Ok(true));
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

#[test]
fn first_state_continues_the_numbers_of_a_deleted_volume() {
    for plain_count in [0, 2] {
        let mut cluster = Cluster::new(7, 3);
        let record = cluster.reserve_group();
        let predecessor = DeletedVolume { volume_id: VolumeId::new(VOLUME_NAME, 99), last_id: 500 };
        for peer in 0..3 {
            let request = if peer < plain_count {
                GroupRequest::Found(record.clone())
            } else {
                GroupRequest::FoundAfter(record.clone(), predecessor)
            };
            cluster.send_group_request(peer, Role::Admin, request);
        }
        cluster.wait_until_settled(3);
        cluster.write(0, "a").unwrap();
        for peer in 0..3 {
            assert!(
                cluster.call(peer, IndexRequest::from_query(Query::GetSequence)).sequence > 500
            );
            assert!(cluster.call(peer, build_stat("a", Consistency::Tentative)).sequence > 500);
        }
    }
}

#[test]
fn closed_group_reports_a_missing_volume_only_while_that_is_not_deleted() {
    let mut cluster = Cluster::with_group(8, 3);
    cluster.mutate(0, vec![Mutation::CloseVolume(cluster.volume_id)]).unwrap();
    let missing = IndexError::NoSuchVolume(VOLUME_NAME.parse().unwrap());
    assert_eq!(cluster.read(0, "a"), Err(missing.clone()));
    assert_eq!(cluster.write(1, "a"), Err(missing));
    cluster.is_volume_deleted = None;
    assert!(matches!(cluster.read(0, "a"), Err(IndexError::Unavailable(_))));
    assert!(matches!(cluster.write(1, "a"), Err(IndexError::Refused(_))));
    cluster.is_volume_deleted = Some(true);
    assert_eq!(cluster.read(0, "a"), Err(IndexError::NotVoter));
}

#[test]
fn reservation_that_another_one_displaces_gets_a_reply() {
    let mut cluster = Cluster::new(9, 1);
    cluster.peers[0].disk_latency = (seconds(1), seconds(1));
    let first =
        cluster.send_group_request(0, Role::Admin, GroupRequest::Reserve(cluster.volume_id));
    cluster.run_for(seconds(1) / 2);
    let second = GroupRequest::Reserve(VolumeId::new(VOLUME_NAME, 99));
    assert_eq!(cluster.call_group(0, second), GroupResponse::Reserved);
    assert!(matches!(cluster.wait_for_group_response(first), GroupResponse::Unavailable(_)));
    // The cluster fails if a stale deadline makes the service spin.
    cluster.run_for(seconds(10));
}

#[test]
fn reservation_of_the_root_group_excludes_another_for_a_while() {
    let mut cluster = Cluster::new(10, 1);
    let [first, second] = [1, 2].map(|nonce| GroupRequest::Reserve(VolumeId::new("", nonce)));
    assert_eq!(cluster.call_group(0, first.clone()), GroupResponse::Reserved);
    assert_eq!(cluster.call_group(0, second.clone()), GroupResponse::AlreadyReserved);
    assert_eq!(cluster.call_group(0, first), GroupResponse::Reserved);
    cluster.run_for(seconds(15));
    assert_eq!(cluster.call_group(0, second), GroupResponse::Reserved);
}
