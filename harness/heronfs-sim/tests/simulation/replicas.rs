//! Pulls, drops and moves.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use heronfs_proto::ChunkSize;
use heronfs_proto::control::{Answer, PeerMessage, Subject};
use heronfs_proto::replica::{ReplicaBody, ReplicaMessage};
use heronfs_sim::{PeerSettings, Simulation};
use rand::RngExt;

use crate::fixture::{Cluster, SECOND, get_first_chunk};

#[test]
fn ten_copies_with_stale_gossip_and_holders_paused_in_mid_drop_never_fall_below_six() {
    for seed in 0..3 {
        let mut cluster = Cluster::start(seed, 14);
        let file = cluster.put_and_settle("file", 2);
        // From the first mark on, no bitmap changes in any view.
        let droppers = Rc::new(RefCell::new(Vec::new()));
        let (observed_droppers, mut is_gossip_frozen) = (droppers.clone(), false);
        cluster.set_message_filter(move |source, _, message| {
            let PeerMessage::Replica(ReplicaMessage { body, .. }) = message else { return false };
            if matches!(body, ReplicaBody::RequestWitness(_)) {
                observed_droppers.borrow_mut().push(source);
                is_gossip_frozen = true;
            }
            is_gossip_frozen && matches!(body, ReplicaBody::Update(_) | ReplicaBody::Digest(_))
        });
        cluster.add_copies(file, 4);
        let (deadline, mut resumptions) = (cluster.now() + 120 * SECOND, Vec::new());
        let mut pause_count = 0;
        while cluster.handle_next_event(deadline) {
            let (now, dropper) = (cluster.now(), droppers.take().pop());
            if let Some(dropper) =
                dropper.filter(|_| cluster.random().random_bool(0.7) || pause_count == 0)
            {
                cluster.pause_host(dropper);
                resumptions
                    .push((now + cluster.draw_duration(Duration::ZERO..15 * SECOND), dropper));
                pause_count += 1;
            }
            resumptions
                .extract_if(.., |(time, _)| *time <= now)
                .for_each(|(_, host_id)| cluster.resume_host(host_id));
            assert!(cluster.list_file_holders(file).len() >= 6);
        }
        assert!(pause_count > 0);
        resumptions.into_iter().for_each(|(_, host_id)| cluster.resume_host(host_id));
        cluster.heal_network();
        cluster.wait_for_settled_copies(&[file]);
        assert_eq!(cluster.count_live_copies(file), [6, 6]);
    }
}

#[test]
fn surplus_of_corrupt_copies_does_not_justify_a_drop() {
    for seed in 0..3 {
        let mut cluster = Cluster::start(seed, 14);
        let file = cluster.put_and_settle("file", 1);
        for host_id in cluster.list_file_holders(file) {
            cluster.corrupt_chunk(host_id, get_first_chunk(file));
        }
        cluster.advance_time(20 * SECOND);
        let intact_holders = &cluster
            .list_peers()
            .into_iter()
            .filter(|&id| cluster.count_stored_chunks(id) == 0)
            .collect::<Vec<_>>()[..3];
        for &host_id in intact_holders {
            cluster.kill_peer(host_id);
            cluster.insert_chunks(host_id, get_first_chunk(file).segment_id(), 1);
            cluster.start_peer(host_id);
        }
        cluster.wait_for_settled_copies(&[file]);
        assert_eq!(cluster.counters().dropped_chunk_count, 0);
        assert_eq!(cluster.read("file").unwrap(), Some(file));
    }
}

#[test]
fn members_that_all_see_one_shortage_make_one_copy_and_drop_it_after_the_return() {
    let mut cluster = Cluster::start(1, 24);
    let file = cluster.put_and_settle("file", 16);
    let absent_holders = &cluster.list_file_holders(file)[..4];
    cluster.apply_to_each(absent_holders, Simulation::power_off);
    cluster.wait_for_settled_copies(&[file]);
    assert_eq!(cluster.count_live_copies(file), [3; 16]);
    cluster.apply_to_each(absent_holders, Simulation::start_peer);
    cluster.wait_for_settled_copies(&[file]);
    assert_eq!(cluster.count_live_copies(file), [6; 16]);
    assert_eq!(
        (cluster.counters().pulled_chunk_count, cluster.counters().dropped_chunk_count),
        (16, 16)
    );
}

#[test]
fn new_swarm_members_do_not_refill_absent_copies() {
    let mut cluster = Cluster::start(2, 14);
    let file = cluster.put_and_settle("file", 4);
    let absent_holders = &cluster.list_file_holders(file)[..3];
    cluster.apply_to_each(absent_holders, Simulation::power_off);
    cluster.advance_time(10 * SECOND);
    cluster.start_new_peers(8);
    cluster.advance_time(300 * SECOND);
    assert_eq!(cluster.counters().pulled_chunk_count, 0);
}

#[test]
fn no_copy_is_advertised_before_it_is_durable_while_sources_and_targets_of_a_repair_die() {
    for seed in 0..3 {
        let mut cluster = Cluster::start(seed, 16);
        cluster.data_plane.set_link_rate(20e6);
        let file = cluster.put_and_settle("file", 32);
        let (holders, segment_id) =
            (cluster.list_file_holders(file), get_first_chunk(file).segment_id());
        cluster.apply_to_each(&holders[..4], Simulation::power_off);
        cluster.wait_until(30 * SECOND, |cluster| cluster.counters().pulled_chunk_count > 0);
        let target = cluster
            .list_segment_copies(segment_id)
            .find(|(id, _)| !holders.contains(id))
            .unwrap()
            .0;
        for victim in [holders[4], target] {
            let delay = cluster.draw_duration(Duration::ZERO..2 * SECOND);
            cluster.advance_time(delay);
            cluster.power_off(victim);
        }
        assert!(cluster.count_stored_chunks(target) < 32);
        cluster.start_peer(target);
        for _ in 0..100 {
            let client = cluster.client;
            let answer = cluster.run_operation(client, async move |io| {
                io.look_up(Subject::Holders(segment_id), 3).await
            });
            let Ok(Answer::Holders(advertised)) = answer else {
                panic!("the lookup returned {answer:?}")
            };
            for holder in advertised {
                let mut copies = cluster.list_segment_copies(segment_id);
                let stored = copies
                    .find(|&(id, _)| cluster.get_contact(id) == holder.contact)
                    .map_or(0, |(_, chunks)| chunks);
                assert_eq!(holder.held & !stored, 0, "{holder:?} stores only {stored:#x}");
            }
            cluster.advance_time(SECOND / 5);
        }
        cluster.wait_for_settled_copies(&[file]);
    }
}

#[test]
fn full_holder_moves_its_copy_once_and_the_count_returns_to_six() {
    let mut cluster = Cluster::start(3, 12);
    let file = cluster.put_and_settle("file", 8);
    let holder = cluster.list_file_holders(file)[0];
    cluster.update_settings(holder, |settings| {
        settings.capacity_bytes = 8 * ChunkSize::DEFAULT.bytes()
    });
    cluster.wait_until(300 * SECOND, |cluster| cluster.count_stored_chunks(holder) < 8);
    cluster.advance_time(300 * SECOND);
    assert_eq!(cluster.count_live_copies(file), [6; 8]);
    let counters = cluster.counters();
    assert!(
        counters.dropped_chunk_count <= 8
            && counters.pulled_chunk_count == counters.dropped_chunk_count,
        "{counters:?}"
    );
}

#[test]
fn leaving_holders_hand_over_every_chunk() {
    let mut cluster = Cluster::start(4, 16);
    let file = cluster.put_and_settle("file", 16);
    let holders = cluster.list_file_holders(file);
    cluster.apply_to_each(&holders, Simulation::terminate_peer);
    cluster.wait_until(21 * SECOND, |cluster| !holders.iter().any(|&id| cluster.is_running(id)));
    assert!(cluster.count_live_copies(file).iter().all(|&count| count >= 3));
    assert_eq!(cluster.read("file").unwrap(), Some(file));
}

#[test]
fn peer_that_withdraws_its_queued_claims_drops_its_partial_surplus() {
    // With five peers the files stay below their target, so a sixth pulls in the background.
    let mut cluster = Cluster::start(5, 5);
    cluster.data_plane.set_link_rate(40e6);
    let files: Vec<_> =
        (0..4).map(|index| cluster.put(&format!("file{index}"), 64).unwrap()).collect();
    let start_holder = |cluster: &mut Cluster, chunks| {
        let host_id = cluster.add_peer(PeerSettings::default());
        for &file in &files {
            cluster.insert_chunks(host_id, get_first_chunk(file).segment_id(), chunks);
        }
        cluster.start_peer(host_id);
        host_id
    };
    let puller = start_holder(&mut cluster, 0xf);
    cluster.wait_until(120 * SECOND, |cluster| cluster.counters().pulled_chunk_count > 0);
    cluster.pause_host(puller);
    start_holder(&mut cluster, u64::MAX);
    cluster.advance_time(20 * SECOND);
    cluster.resume_host(puller);
    cluster.wait_for_settled_copies(&files);
    assert!(files.iter().all(|&file| cluster.count_live_copies(file) == [6; 64]));
}
