//! Cloned identities, exchanged addresses and full disks.

use heronfs_client::ErrorKind;
use heronfs_sim::{PeerSettings, Simulation};

use crate::fixture::{Cluster, SECOND, get_group};

#[test]
fn clone_does_not_count_as_a_third_copy() {
    let mut cluster = Cluster::start(1, 9);
    let peers = cluster.list_peers();
    let clone = cluster.clone_peer(peers[0]);
    cluster.start_peer(clone);
    cluster.advance_time(20 * SECOND);
    let file = cluster.put("file", 2).unwrap();
    for &host_id in &peers[2..] {
        cluster.update_settings(host_id, |settings| settings.capacity_bytes = 0);
    }
    assert_eq!(cluster.put("refused", 1).map_err(|error| error.kind()), Err(ErrorKind::NoSpace));
    assert_eq!(cluster.read("refused").unwrap(), None);
    assert_eq!(cluster.read("file").unwrap(), Some(file));
}

#[test]
fn clone_of_a_holder_is_not_a_surplus_and_does_not_hide_a_shortage() {
    for seed in 0..2 {
        let mut cluster = Cluster::start(seed, 14);
        let file = cluster.put_and_settle("file", 2);
        let holders = cluster.list_file_holders(file);
        let clone = cluster.clone_peer(holders[0]);
        cluster.start_peer(clone);
        cluster.advance_time(60 * SECOND);
        assert_eq!(cluster.counters().dropped_chunk_count, 0);
        cluster.apply_to_each(&holders[2..], Simulation::power_off);
        cluster.wait_until(60 * SECOND, |cluster| cluster.count_live_copies(file) == [4, 4]);
    }
}

#[test]
fn cluster_continues_after_every_pair_of_peers_swaps_addresses() {
    let mut cluster = Cluster::start(2, 10);
    let file = cluster.put_and_settle("file", 2);
    let peers = cluster.list_peers();
    // The other four peers keep running.
    cluster.apply_to_each(&peers[..6], Simulation::power_off);
    peers.chunks(2).for_each(|pair| cluster.swap_addresses(pair[0], pair[1]));
    cluster.apply_to_each(&peers, Simulation::start_peer);
    assert_eq!(cluster.read("file").unwrap(), Some(file));
    cluster.put_and_settle("other", 2);
    assert_eq!(cluster.count_live_copies(file), [6, 6]);
}

#[test]
fn writes_avoid_full_disks() {
    let mut cluster = Cluster::start(3, 16);
    let full_peers = cluster.list_peers()[..4].to_vec();
    cluster
        .apply_to_each(&full_peers, |simulation, host_id| simulation.set_disk_full(host_id, true));
    for index in 0..5 {
        let file = cluster.put(&format!("file{index}"), 2).unwrap();
        assert_eq!(cluster.count_live_copies(file), [6, 6]);
    }
    assert!(full_peers.iter().all(|&host_id| cluster.count_stored_chunks(host_id) == 0));
}

#[test]
fn cluster_at_capacity_refuses_writes_and_still_lists_reads_and_deletes() {
    let mut cluster = Cluster::start(4, 9);
    let file = cluster.put("file", 2).unwrap();
    for host_id in cluster.list_peers() {
        cluster.update_settings(host_id, |settings| settings.capacity_bytes = 0);
    }
    let error = cluster.put("refused", 1).unwrap_err();
    assert!(
        error.kind() == ErrorKind::NoSpace && error.to_string().contains("free space"),
        "{error}"
    );
    assert_eq!(cluster.list_names(), ["file"]);
    assert_eq!(cluster.read("file").unwrap(), Some(file));
    cluster.remove("file").unwrap();
    cluster.wait_until(120 * SECOND, |cluster| cluster.list_file_holders(file).is_empty());
}

#[test]
fn index_returns_by_itself_after_every_file_system_was_full() {
    let mut cluster = Cluster::start(5, 9);
    let (file, peers) = (cluster.put("file", 2).unwrap(), cluster.list_peers());
    cluster.apply_to_each(&peers, |simulation, host_id| simulation.set_disk_full(host_id, true));
    assert!(cluster.put("refused", 1).is_err());
    cluster.apply_to_each(&peers, |simulation, host_id| simulation.set_disk_full(host_id, false));
    assert_eq!(cluster.read("file").unwrap(), Some(file));
    cluster.put("other", 1).unwrap();
}

#[test]
fn wiped_voter_at_a_new_address_rejoins_a_group_of_three() {
    let mut cluster = Cluster::start(6, 3);
    let leader = cluster.find_leader(get_group()).unwrap();
    let (voter, spare_host) =
        (cluster.list_other_peers(&[leader])[0], cluster.add_peer(PeerSettings::default()));
    cluster.swap_addresses(voter, spare_host);
    cluster.wipe_disk(voter);
    cluster.start_peer(voter);
    cluster.put("file", 1).unwrap();
}

#[test]
fn recovery_finds_a_wiped_voter_that_has_moved_and_is_detached_from_the_ring() {
    let mut cluster = Cluster::start(7, 4);
    let file = cluster.put_and_settle("file", 1);
    let (peers, spare_host) = (cluster.list_peers(), cluster.add_peer(PeerSettings::default()));
    cluster.apply_to_each(&peers, Simulation::power_off);
    cluster.swap_addresses(peers[3], spare_host);
    cluster.wipe_disk(peers[3]);
    cluster.apply_to_each(&peers, Simulation::start_peer);
    cluster.set_retiring(peers[3], true);
    cluster.advance_time(30 * SECOND);
    assert_eq!(cluster.read("file").unwrap(), Some(file));
}
