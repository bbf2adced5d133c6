//! Old disks beside healthy peers that have no log: reinstalled ones, and those that freed the group.

use heronfs_index::{IndexInput, MemoryStorage};
use heronfs_proto::VolumeId;
use heronfs_proto::consensus::{Availability, ConsensusMessage, MemberId, MessageBody};
use heronfs_proto::index::IndexError;

use crate::cluster::{Cluster, seconds};

/// Replaces the voter `peer` through a retirement.
fn retire_voter(cluster: &mut Cluster, peer: usize) {
    cluster.inject(peer, IndexInput::SetAvailability(Availability::Retiring));
    assert!(cluster.run_until(seconds(20), |cluster| cluster.peers[peer].status.is_retired));
    cluster.wait_until_settled(9);
}

/// Writes "a", restores `backup` on the first of `peers` while they are cut off, and ends the cut.
fn check_restore_loses_nothing(cluster: &mut Cluster, peers: &[usize], backup: MemoryStorage) {
    cluster.wait_until_settled(9);
    cluster.write(cluster.list_voters()[0], "a").unwrap();
    cluster.isolate(peers);
    cluster.replace_disk(peers[0], backup);
    cluster.restart_all(peers);
    cluster.run_for(seconds(30));
    let result = cluster.read(peers[0], "a");
    assert!(result.is_err(), "the old disk answered {result:?}");
    cluster.heal();
    cluster.run_for(seconds(10));
    cluster.wait_until_settled(9);
    assert_eq!(cluster.read(cluster.list_voters()[0], "a"), Ok(true));
}

/// Grows a cluster of 3 to 16 and reinstalls two founders. Returns the peers at the founders'
/// addresses, and the first disk of the other founder.
fn reinstall_two_founders(has_new_id: bool) -> (Cluster, Vec<usize>, MemoryStorage) {
    let mut cluster = Cluster::with_group(1, 3);
    let backup = cluster.peers[0].storage.copy_synced();
    for _ in 0..13 {
        cluster.add_peer();
    }
    cluster.wait_until_settled(9);
    let mut peers = vec![0, 1, 2];
    for peer in &mut peers[1..] {
        retire_voter(&mut cluster, *peer);
        if has_new_id {
            *peer = cluster.wipe_peer(*peer);
        } else {
            cluster.replace_disk(*peer, MemoryStorage::default());
        }
    }
    (cluster, peers, backup)
}

#[test]
fn old_disk_of_a_founder_and_two_reinstalled_founders_do_not_replace_a_grown_group() {
    for has_new_id in [false, true] {
        let (mut cluster, peers, backup) = reinstall_two_founders(has_new_id);
        check_restore_loses_nothing(&mut cluster, &peers, backup);
    }
}

#[test]
fn old_disk_and_former_voters_without_removal_records_do_not_replace_nine_voters() {
    let mut cluster = Cluster::with_group(2, 20);
    let voters = cluster.list_voters();
    let backup = cluster.peers[voters[1]].storage.copy_synced();
    voters[2..6].iter().for_each(|peer| cluster.power_off(*peer));
    cluster.wait_until_settled(9);
    voters[6..8].iter().for_each(|peer| retire_voter(&mut cluster, *peer));
    voters[6..8].iter().for_each(|peer| cluster.replace_disk(*peer, MemoryStorage::default()));
    check_restore_loses_nothing(&mut cluster, &voters[1..8], backup);
}

#[test]
fn old_disk_does_not_revive_a_deleted_volume() {
    for (peer_count, off_count) in [(3, 0), (5, 2), (9, 4)] {
        let mut cluster = Cluster::with_group(3, peer_count);
        cluster.write(0, "a").unwrap();
        let backup = cluster.peers[0].storage.copy_synced();
        (1..=off_count).for_each(|peer| cluster.power_off(peer));
        // A peer that has freed the group keeps no record of it.
        let freed_peers = cluster.list_running();
        freed_peers.iter().for_each(|peer| cluster.replace_disk(*peer, MemoryStorage::default()));

        cluster.is_volume_deleted = None;
        cluster.replace_disk(0, backup);
        cluster.restart_all(&Vec::from_iter(0..peer_count));
        cluster.run_for(seconds(30));
        assert_eq!(cluster.find_leader(), None, "{peer_count} peers");
        cluster.is_volume_deleted = Some(true);
        cluster.run_for(seconds(15));
        assert_eq!(cluster.read(0, "a"), Err(IndexError::NotVoter), "{peer_count} peers");
    }
}

#[test]
fn error_of_a_waiting_recovery_names_the_missing_voters() {
    let mut cluster = Cluster::with_group(4, 4);
    cluster.power_off(3);
    cluster.restart_all(&[0, 1, 2]);
    let Err(IndexError::Unavailable(cause)) = cluster.read(0, "a") else {
        panic!("3 of 4 restarted voters answered");
    };
    assert!(cause.contains(&format!("[{}]", cluster.peers[3].contact.address)), "{cause}");
}

/// Makes `peer` create 600 groups without a log, for which `sender` has sent invitations.
fn invite_to_other_groups(cluster: &mut Cluster, sender: usize, peer: usize) {
    let contact = cluster.peers[sender].contact;
    for _ in 0..600 {
        let message = ConsensusMessage {
            group_id: VolumeId::new(&cluster.generate_number().to_string(), 1),
            sender_id: MemberId(1),
            sender_address: contact.address,
            availability: Availability::Available,
            disk: Default::default(),
            body: Box::new(MessageBody::Invite),
            wall_time: None,
            timestamps: None,
            epochs: Vec::new(),
            ancestry: Vec::new(),
        };
        cluster.inject(peer, IndexInput::Message { sender: contact.peer_id, message });
    }
}

#[test]
fn wiped_peer_joins_while_many_other_groups_invite_it() {
    let mut cluster = Cluster::with_group(5, 3);
    cluster.latency = (seconds(1) / 10, seconds(1) / 10);
    let new_peer = cluster.wipe_peer(2);
    for _ in 0..40 {
        invite_to_other_groups(&mut cluster, 2, new_peer);
        cluster.run_for(seconds(1) / 5);
        if cluster.peers[new_peer].hosting.is_some() {
            return;
        }
    }
    panic!("the wiped peer did not become a voter");
}
