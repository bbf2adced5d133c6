//! Copies that a reader cannot get, retirements, and repair in a full cluster.

use heronfs_peer::PeerFault;
use heronfs_sim::{HostId, RetirementStart, Simulation};

use crate::fixture::{Cluster, SECOND, get_first_chunk, get_group};

fn enable_firewall(simulation: &mut Simulation, host_id: HostId) {
    simulation.set_firewall(host_id, true);
}

#[test]
fn unreachable_and_read_only_peers_are_replaced_as_holders_and_voters() {
    let remount: fn(&mut Simulation, _) = |it, host_id| it.set_disk_read_only(host_id, true);
    for (inject_fault, fault) in
        [(remount, PeerFault::DiskFailed), (enable_firewall, PeerFault::Unreachable)]
    {
        let mut cluster = Cluster::start(1, 14);
        let file = cluster.put_and_settle("file", 2);
        let faulty_ids = cluster.list_file_holders(file)[..4].to_vec();
        cluster.apply_to_each(&faulty_ids, inject_fault);
        cluster.advance_time(90 * SECOND);
        assert_eq!(cluster.count_live_copies(file), [3, 3], "{fault:?}");
        assert!(faulty_ids.iter().all(|&id| cluster.get_core(id).unwrap().has_fault(fault)));
        let leader = cluster.find_leader(get_group()).unwrap();
        let voters = &cluster.get_hosted_group(leader, get_group()).unwrap().voters;
        assert!(faulty_ids.iter().all(|&id| !voters.contains(&cluster.get_contact(id))));
        assert_eq!(cluster.read("file").unwrap(), Some(file));
    }
}

#[test]
fn holders_that_return_behind_firewalls_witness_no_drop() {
    let mut cluster = Cluster::start(2, 16);
    let file = cluster.put_and_settle("file", 2);
    let holders = cluster.list_file_holders(file);
    for pair in holders.chunks(2) {
        cluster.apply_to_each(pair, Simulation::power_off);
        cluster.wait_for_settled_copies(&[file]);
    }
    cluster.apply_to_each(&holders, enable_firewall);
    cluster.apply_to_each(&holders, Simulation::start_peer);
    for _ in 0..600 {
        cluster.advance_time(SECOND / 10);
        assert_eq!(cluster.count_live_copies(file), [3, 3]);
    }
}

#[test]
fn edit_that_shares_a_chunk_waits_for_the_repair_of_its_removed_files() {
    let mut cluster = Cluster::start(3, 12);
    let file = cluster.put_and_settle("file", 2);
    for &host_id in &cluster.list_file_holders(file)[1..] {
        cluster.remove_chunk_file(host_id, get_first_chunk(file));
    }
    let copy = cluster.edit("file", "copy", 1);
    assert!(cluster.count_live_copies(copy)[0] >= 3);
}

#[test]
fn retirement_waits_for_an_upload_in_progress() {
    let mut cluster = Cluster::start(4, 24);
    let retiring_ids = cluster.list_peers()[6..].to_vec();
    cluster.apply_to_each(&retiring_ids, |simulation, host_id| {
        simulation.retire_and_wipe(host_id, RetirementStart::DuringUpload)
    });
    let file = cluster.put_and_settle("file", 1);
    assert!(retiring_ids.iter().any(|&host_id| !cluster.is_running(host_id)));
    assert_eq!(cluster.count_live_copies(file), [6]);
}

#[test]
fn restarted_voter_without_a_quorum_is_not_released() {
    let mut cluster = Cluster::start(5, 20);
    let voters = cluster.list_voters(get_group());
    cluster.apply_to_each(&voters, Simulation::kill_peer);
    cluster.retire_and_wipe(voters[0], RetirementStart::Now);
    cluster.start_peer(voters[0]);
    cluster.advance_time(60 * SECOND);
    assert!(cluster.is_running(voters[0]));
    cluster.apply_to_each(&voters, Simulation::start_peer);
    cluster.wait_until(120 * SECOND, |cluster| !cluster.is_running(voters[0]));
}

#[test]
fn most_peers_of_a_large_ring_retire_at_once_while_they_keep_running() {
    let mut cluster = Cluster::start(6, 70);
    let files = Vec::from_iter((0..20).map(|index| cluster.put(&format!("f{index}"), 1).unwrap()));
    let retiring_ids = cluster.list_peers()[8..].to_vec();
    cluster.apply_to_each(&retiring_ids, |simulation, id| simulation.set_retiring(id, true));
    cluster.wait_until(120 * SECOND, |cluster| {
        retiring_ids.iter().all(|&host_id| cluster.count_stored_chunks(host_id) == 0)
    });
    cluster.wait_for_settled_copies(&files);
    assert!(files.iter().all(|&file| cluster.count_live_copies(file) == [6]));
}

#[test]
fn repair_uses_the_space_that_writes_leave_and_evicts_only_without_it() {
    for has_free_space in [true, false] {
        let mut cluster = Cluster::start(7, 12);
        let files = cluster.fill_cluster(&"/data".parse().unwrap());
        cluster.wait_for_settled_copies(&files);
        if !has_free_space {
            let peers = cluster.list_peers();
            cluster.apply_to_each(&peers, |simulation, id| simulation.limit_free_space(id, 0.5));
        }
        let drop_count = cluster.counters().dropped_chunk_count;
        cluster.advance_time(60 * SECOND);
        assert_eq!(cluster.counters().dropped_chunk_count, drop_count);
        for pair in cluster.list_file_holders(files[0])[..4].chunks(2) {
            cluster.apply_to_each(pair, Simulation::power_off);
            cluster.wait_for_settled_copies(&files);
        }
        assert_eq!(cluster.counters().dropped_chunk_count == drop_count, has_free_space);
    }
}

#[test]
fn group_of_five_tolerates_two_failures_soon_after_a_disk_is_writable_again() {
    let mut cluster = Cluster::start(8, 5);
    let (file, peers) = (cluster.put_and_settle("file", 1), cluster.list_peers());
    for _ in 0..20 {
        cluster.set_disk_read_only(peers[0], true);
        cluster.wait_until(90 * SECOND, |cluster| cluster.list_voters(get_group()).len() == 4);
        cluster.set_disk_read_only(peers[0], false);
        cluster.advance_time(10 * SECOND);
        assert_eq!(cluster.list_voters(get_group()).len(), 5);
    }
    cluster.apply_to_each(&peers[3..], Simulation::power_off);
    assert_eq!(cluster.read("file").unwrap(), Some(file));
    cluster.put("other", 1).unwrap();
}

#[test]
fn returning_peers_report_no_count_from_incomplete_gossip() {
    const FILE_COUNT: u64 = 60;
    let mut cluster = Cluster::start(1, 30);
    let files: Vec<_> =
        (0..FILE_COUNT).map(|it| cluster.put(&it.to_string(), 1).unwrap()).collect();
    cluster.wait_for_settled_copies(&files);
    let count_chunks = |simulation: &Simulation, copy_counts: std::ops::Range<usize>| {
        let cores = simulation.list_peers().into_iter().filter_map(|id| simulation.get_core(id));
        let histograms = cores.map(|core| core.replica().summarize_copies().copy_histogram);
        histograms.map(|it| it[copy_counts.clone()].iter().sum::<u64>()).sum::<u64>()
    };
    // With 3 peers absent, every chunk has 3 live copies throughout.
    for host_ids in cluster.list_peers()[3..12].chunks(3) {
        cluster.apply_to_each(host_ids, Simulation::kill_peer);
        cluster.advance_time(20 * SECOND);
        cluster.apply_to_each(host_ids, Simulation::start_peer);
        for _ in 0..1000 {
            assert_eq!(count_chunks(&cluster, 0..3), 0, "at {:?}", cluster.now());
            cluster.advance_time(SECOND / 100);
        }
        assert_eq!(count_chunks(&cluster, 6..7), FILE_COUNT);
    }
}
