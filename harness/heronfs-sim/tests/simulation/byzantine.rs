//! One storage peer that forges its statements.

use heronfs_client::ErrorKind;
use heronfs_proto::ChunkId;
use heronfs_sim::Forgery::{self, *};
use heronfs_sim::{
    FileVersion, HostId, Simulation, SimulationConfig, run_seed_with_byzantine_peer,
};

use crate::fixture::{Cluster, SECOND, get_first_chunk};

const PEER_COUNT: usize = 12;
const BYZANTINE_ID: HostId = HostId(PEER_COUNT - 1);

/// Starts 5 index peers and 7 storage peers, of which the last is off while `file_count` files of 2
/// chunks are written.
fn start_cluster(seed: u64, file_count: usize) -> (Cluster, Vec<FileVersion>) {
    let absence_timeout = Some(600 * SECOND);
    let config =
        SimulationConfig { index_peer_count: 5, absence_timeout, ..SimulationConfig::new(seed) };
    let mut cluster = Cluster::start_with_config(config, PEER_COUNT);
    cluster.kill_peer(BYZANTINE_ID);
    cluster.advance_time(SECOND);
    let files = Vec::from_iter((0..file_count).map(|it| cluster.put(&it.to_string(), 2).unwrap()));
    cluster.start_peer(BYZANTINE_ID);
    cluster.wait_for_settled_copies(&files);
    (cluster, files)
}

fn count_honest_copies(cluster: &Cluster, file: FileVersion) -> usize {
    file.list_chunks().map(|it| cluster.list_honest_holders(it).len()).min().unwrap()
}

fn check_repair(forgeries: &[Forgery]) {
    let (mut cluster, files) = start_cluster(1, 3);
    cluster.compromise_peer(BYZANTINE_ID, forgeries);
    cluster.advance_time(200 * SECOND);
    let repair_time = cluster.check_repair_beside_byzantine_peer(&files);
    assert!(repair_time < 25 * SECOND, "{forgeries:?}: a repair took {repair_time:?}");
}

#[test]
fn endless_snapshots_do_not_stop_repair() {
    check_repair(&[EndlessSnapshots]);
    check_repair(&[EndlessSnapshots, Absences, GuestRegistrations]);
}

#[test]
fn repeated_dead_flags_do_not_stop_repair() {
    let (mut cluster, files) = start_cluster(1, 1);
    let chunk_id = get_first_chunk(files[0]);
    (0..3).for_each(|_| cluster.destroy_copies_of_holder(&files, chunk_id));
    cluster.compromise_peer(BYZANTINE_ID, &[DeadFlags]);
    cluster.advance_time(30 * SECOND);
    for _ in 0..8 {
        cluster.advance_time(7 * SECOND);
        cluster.destroy_copies_of_holder(&files, chunk_id);
        let repair_time = cluster.wait_for_honest_copies(&files, 2);
        assert!(repair_time < 8 * SECOND, "a repair took {repair_time:?}");
    }
}

#[test]
fn chunks_that_do_not_exist_do_not_stop_the_repair_of_their_segment() {
    check_repair(&[ExtraChunks, HeldBitmaps]);
    check_repair(&[ExtraChunks, HeldBitmaps, StalledPulls]);
}

#[test]
fn segments_that_do_not_exist_do_not_stop_the_repair_of_others() {
    check_repair(&[ExtraSegments, StalledPulls]);
    check_repair(&[ExtraSegments, StalledPulls, HeldBitmaps]);
}

#[test]
fn pulled_chunks_with_other_content_are_replaced_despite_false_epochs() {
    check_repair(&[HeldBitmaps, PulledContent, Epochs, Rank]);
}

#[test]
fn false_claims_ranks_and_ring_gossip_cost_one_copy() {
    check_repair(&[Claims, OtherFlags, Rank, Positions, RingGossip, Absences]);
}

#[test]
fn failed_dial_backs_of_one_storage_peer_detach_no_peer_after_a_power_cut() {
    let (mut cluster, files) = start_cluster(7, 1);
    cluster.compromise_peer(BYZANTINE_ID, &[RingGossip, Absences]);
    let peers = cluster.list_other_peers(&[BYZANTINE_ID]);
    cluster.apply_to_each(&peers, Simulation::power_off);
    for &host_id in &peers {
        cluster.start_peer(host_id);
        cluster.advance_time(20 * SECOND);
    }
    assert!(peers.iter().all(|&id| !cluster.get_core(id).unwrap().view().local().unreachable));
    assert_eq!(cluster.read("0").unwrap(), Some(files[0]));
}

#[test]
fn holder_in_the_swarm_ignores_drop_proposals() {
    let (mut cluster, files) = start_cluster(2, 2);
    cluster.compromise_peer(BYZANTINE_ID, &[DropProposals, WitnessReplies]);
    cluster.advance_time(120 * SECOND);
    assert_eq!(cluster.counters().dropped_chunk_count, 0);
    assert_eq!(count_honest_copies(&cluster, files[0]), 6);
}

#[test]
fn absent_copies_are_refilled_beside_a_holder_that_reports_no_absence() {
    let (mut cluster, files) = start_cluster(3, 1);
    let forgeries = [HeldBitmaps, DropFlags, DropProposals, ExtraSegments, StalledPulls];
    cluster.compromise_peer(BYZANTINE_ID, &forgeries);
    for _ in 0..3 {
        cluster.destroy_copies_of_holder(&files, get_first_chunk(files[0]));
        cluster.advance_time(SECOND);
    }
    cluster.advance_time(1100 * SECOND);
    assert_eq!(count_honest_copies(&cluster, files[0]), 3);
    cluster.wait_for_honest_copies(&files, 5);
}

#[test]
fn write_is_refused_if_only_a_storage_peer_vouches_for_the_other_holders() {
    let (mut cluster, _) = start_cluster(4, 0);
    cluster.compromise_peer(BYZANTINE_ID, &[UploadEvents, Confirmations, Rank]);
    cluster.advance_time(30 * SECOND);
    assert_eq!(cluster.put("file", 1).unwrap_err().kind(), ErrorKind::Unavailable);
    assert_eq!(cluster.read("file").unwrap(), None);
}

#[test]
#[should_panic(expected = "the writer has freed the chunk")]
fn write_succeeds_beside_a_head_that_forges_the_events_of_its_chain() {
    let (mut cluster, _) = start_cluster(4, 0);
    cluster.compromise_peer(BYZANTINE_ID, &[UploadEvents, Confirmations, Rank]);
    cluster.advance_time(30 * SECOND);
    cluster.put("file", 1).expect("the writer has freed the chunk");
}

#[test]
fn reads_and_writes_succeed_beside_false_lookups() {
    for seed in 0..12 {
        let (mut cluster, files) = start_cluster(seed, 4);
        cluster.compromise_peer(BYZANTINE_ID, &[Lookups]);
        // The client asks the peers that it is connected to, and this one is its first.
        let address = cluster.get_contact(BYZANTINE_ID).address;
        for (index, file) in files.into_iter().enumerate() {
            let path = crate::fixture::build_path(&index.to_string());
            let client = cluster.client;
            cluster.run_operation(client, async move |io| {
                io.router.set_host_peer(address);
                io.router.record_reply(io.now(), address.into());
                assert_eq!(io.read(&path).await.unwrap(), Some(file));
                io.put(&path, 1).await.unwrap();
            });
        }
    }
}

#[test]
fn uploaded_chunks_with_other_content_are_compared_and_deleted() {
    let (mut cluster, files) = start_cluster(5, 1);
    cluster.advance_time(400 * SECOND);
    assert_eq!(cluster.counters().hash_query_count, 0, "the writer has confirmed each upload");
    let chunk_id = get_first_chunk(files[0]);
    let holders = cluster.list_file_holders(files[0]);
    let other_id = cluster.list_other_peers(&holders)[0];
    let upload_and_wait = |cluster: &mut Cluster, host_ids: &[HostId], chunk_id, timeout| {
        let count_deletions =
            |it: &Simulation| it.get_core(host_ids[0]).unwrap().counters().corrupt_chunk_count;
        host_ids.iter().for_each(|&it| cluster.upload_other_content(it, chunk_id));
        cluster.wait_until(timeout, |it| count_deletions(it) > 0);
    };
    // No other peer has this chunk, as if its upload had only begun. With 6 copies nobody pulls or drops it.
    upload_and_wait(&mut cluster, &holders, ChunkId { index: 2, ..chunk_id }, 340 * SECOND);
    cluster.advance_time(10 * SECOND);
    cluster.kill_peer(holders[0]);
    cluster.advance_time(SECOND);
    upload_and_wait(&mut cluster, &[other_id], chunk_id, SECOND / 2);
}

#[test]
fn dead_blobs_are_reclaimed_beside_a_false_holder_that_announces_epochs() {
    let (mut cluster, files) = start_cluster(6, 20);
    cluster.compromise_peer(BYZANTINE_ID, &[HeldBitmaps, Epochs]);
    cluster.advance_time(10 * SECOND);
    (0..files.len()).for_each(|index| cluster.remove(&index.to_string()).unwrap());
    let peers = cluster.list_peers();
    cluster.wait_until(300 * SECOND, |it| peers.iter().all(|&id| it.count_stored_chunks(id) == 0));
}

#[test]
fn random_runs_with_a_byzantine_peer_violate_nothing() {
    (0..4).for_each(|seed| _ = run_seed_with_byzantine_peer(seed));
}

#[test]
fn detached_peers_return_if_one_index_peer_reaches_them_despite_false_dial_results() {
    let config = SimulationConfig { index_peer_count: 3, ..SimulationConfig::new(1) };
    let mut cluster = Cluster::start_with_config(config, 5);
    cluster.compromise_peer(HostId(4), &[RingGossip]);
    let host_ids = [1, 2, 3].map(HostId);
    for is_enabled in [true, false] {
        for host_id in host_ids {
            cluster.set_firewall(host_id, is_enabled);
        }
        cluster.wait_until(120 * SECOND, |cluster| {
            let mut cores = host_ids.iter().map(|&host_id| cluster.get_core(host_id).unwrap());
            cores.all(|core| core.has_fault(heronfs_peer::PeerFault::Unreachable) == is_enabled)
        });
    }
}
