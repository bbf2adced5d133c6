//! Index groups under restarts, old disks and growth.

use std::sync::Arc;

use heronfs_client::ErrorKind;
use heronfs_proto::Incarnation;
use heronfs_proto::consensus::select_candidates;
use heronfs_proto::consensus::{GroupRequest, GroupResponse};
use heronfs_proto::control::{Request, Response};
use heronfs_proto::ring::PeerInfo;
use heronfs_sim::Simulation;

use crate::fixture::{Cluster, SECOND, get_group};

#[test]
fn power_cuts_of_every_peer_right_after_an_acknowledgement_lose_nothing() {
    for peer_count in [3, 10] {
        let mut cluster = Cluster::start(1, peer_count);
        let peers = cluster.list_peers();
        for round in 0..10 {
            let file = cluster.put(&format!("file{round}"), 2).unwrap();
            cluster.apply_to_each(&peers, Simulation::power_off);
            cluster.apply_to_each(&peers, Simulation::start_peer);
            assert_eq!(cluster.read(&format!("file{round}")).unwrap(), Some(file));
        }
        assert_eq!(cluster.list_names().len(), 10);
    }
}

#[test]
fn old_and_wiped_voters_give_no_stale_answer_while_the_current_voters_are_cut_off() {
    for peer_count in [3, 5, 9] {
        let mut cluster = Cluster::start(2, peer_count);
        cluster.put("file", 1).unwrap();
        let voters = cluster.list_voters(get_group());
        let backup = cluster.back_up_disk(voters[0]);
        // A minority misses the write, so that with the two damaged disks a majority lacks it.
        let lagging_voters = &voters[2..2 + (peer_count - 3) / 2];
        cluster.partition_hosts(lagging_voters, false);
        let new_version = cluster.put("file", 1).unwrap();
        cluster.restore_disk(voters[0], backup);
        cluster.wipe_disk(voters[1]);
        cluster.apply_to_each(&voters[..2], Simulation::start_peer);
        cluster.partition_hosts(&voters[2 + lagging_voters.len()..], false);
        assert_eq!(cluster.read("file").map_err(|error| error.kind()), Err(ErrorKind::Unavailable));
        cluster.heal_network();
        assert_eq!(cluster.read("file").unwrap(), Some(new_version));
    }
}

#[test]
fn repeated_genesis_record_does_not_found_an_unreachable_group_again() {
    let mut cluster = Cluster::start(3, 9);
    let file = cluster.put("file", 1).unwrap();
    let peers = cluster.list_peers();
    cluster.partition_hosts(&peers[2..], false);
    cluster.apply_to_each(&peers[..2], Simulation::wipe_disk);
    cluster.apply_to_each(&peers[..2], Simulation::start_peer);
    let (client, record) = (cluster.client, cluster.genesis_record.clone());
    let responses = cluster.run_operation(client, async move |io| {
        io.call_peers(&record.voters, Request::Group(GroupRequest::Found(record.clone()))).await
    });
    let responses: Vec<_> = responses.into_iter().map(|(_, response)| response).collect();
    assert_eq!(responses, vec![Response::Group(GroupResponse::NotMember); 2]);
    cluster.heal_network();
    assert_eq!(cluster.read("file").unwrap(), Some(file));
    assert_ne!(cluster.put("other", 1).unwrap().blob_id, file.blob_id);
}

#[test]
fn files_stay_readable_during_tenfold_growth_and_then_the_first_peers_can_go() {
    let mut cluster = Cluster::start(4, 9);
    let first_peers = cluster.list_peers();
    let files: Vec<_> =
        (0..8).map(|index| cluster.put(&format!("file{index}"), 2).unwrap()).collect();
    let read_files = |cluster: &mut Cluster| {
        cluster.client = cluster.add_client();
        for (index, &file) in files.iter().enumerate() {
            assert_eq!(cluster.read(&format!("file{index}")).unwrap(), Some(file));
        }
    };
    cluster.start_new_peers(91);
    for _ in 0..30 {
        read_files(&mut cluster);
        cluster.advance_time(10 * SECOND);
    }
    // A first peer that is still a candidate stays a voter, so by chance they can be a majority.
    let describe_peer = |id| Arc::new(PeerInfo::new(cluster.get_contact(id), Incarnation(0)));
    let peers = Vec::from_iter(cluster.list_peers().into_iter().map(describe_peer));
    let (candidates, voters) =
        (select_candidates(get_group(), peers), cluster.list_voters(get_group()));
    // One seed remains, so that a new client can join.
    let (first_voters, mut others): (Vec<_>, Vec<_>) =
        first_peers[1..].iter().partition(|id| voters.contains(id));
    for &voter in &first_voters {
        assert!(candidates.iter().any(|peer| peer.contact == cluster.get_contact(voter)));
    }
    let (minority, last_voters) = first_voters.split_at(first_voters.len().min(4));
    others.extend(minority);
    for peers in [&others[..], last_voters] {
        cluster.apply_to_each(peers, Simulation::power_off);
        read_files(&mut cluster);
        cluster.advance_time(15 * SECOND);
    }
}

#[test]
fn volume_accepts_writes_while_its_voters_fail_one_after_another() {
    let mut cluster = Cluster::start(5, 24);
    for round in 0..10 {
        let leader = cluster.find_leader(get_group()).unwrap();
        cluster.power_off(leader);
        let failed_at = cluster.now();
        cluster.put(&format!("file{round}"), 1).unwrap();
        assert!(
            cluster.now() - failed_at < 4 * SECOND,
            "the write took {:?}",
            cluster.now() - failed_at
        );
        cluster.advance_time(15 * SECOND);
    }
    assert_eq!(cluster.list_names().len(), 10);
}

#[test]
fn rolling_restart_beside_a_peer_that_is_off_keeps_the_indexes_of_four_voters() {
    for seed in 0..4 {
        let mut cluster = Cluster::start(seed, 4);
        let peers = cluster.list_peers();
        cluster.power_off(peers[seed as usize]);
        cluster.advance_time(10 * SECOND);
        for (number, peer) in
            cluster.list_other_peers(&[peers[seed as usize]]).into_iter().enumerate()
        {
            let name = format!("file{number}");
            let file = cluster.put(&name, 1).unwrap();
            cluster.terminate_peer(peer);
            while cluster.is_running(peer) {
                cluster.advance_time(SECOND / 10);
            }
            cluster.start_peer(peer);
            cluster.advance_time(10 * SECOND);
            assert_eq!(cluster.read(&name).unwrap(), Some(file));
        }
        cluster.start_peer(peers[seed as usize]);
        cluster.advance_time(30 * SECOND);
        assert_eq!(cluster.list_voters(get_group()).len(), 4);
    }
}
