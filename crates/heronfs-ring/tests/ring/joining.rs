//! Joins, restarts, merges, address changes and clones.

use std::time::Duration;

use heronfs_proto::ring::RingBody;
use heronfs_ring::{DownReason, RingEvent, RingMessage};

use crate::cluster::{Cluster, get_address};

#[test]
fn peers_join_when_the_only_live_seed_starts_last() {
    let mut cluster = Cluster::new(1, 60);
    (3..60).for_each(|index| cluster.start_peer(index));
    cluster.advance_time(Duration::from_secs(300));
    cluster.start_peer(2);
    cluster.wait_for_convergence(Duration::from_secs(3));
}

#[test]
fn one_peer_joins_a_large_ring_within_a_few_round_trips() {
    let mut cluster = Cluster::start_converged(2, 200);
    cluster.power_off(100);
    cluster.advance_time(Duration::from_secs(30));
    cluster.hosts[100].recent_neighbors.clear();
    cluster.start_peer(100);
    cluster.wait_for_convergence(Duration::from_millis(500));
}

#[test]
fn all_peers_restart_without_a_seed() {
    let mut cluster = Cluster::start_converged(3, 100);
    (0..100).for_each(|index| cluster.power_off(index));
    cluster.seeds.clear();
    for index in 0..100 {
        cluster.start_peer(index);
        cluster.advance_time(Duration::from_millis(300));
    }
    cluster.wait_for_convergence(Duration::from_secs(2));
}

#[test]
fn partitioned_rings_merge_without_a_seed() {
    let mut cluster = Cluster::start_converged(4, 150);
    (0..150).for_each(|index| cluster.update_ring(index, |ring, _| ring.set_seeds(Vec::new())));
    (0..150).for_each(|index| cluster.hosts[index].side = (index % 3) as u8);
    cluster.wait_for_convergence(Duration::from_secs(10));
    cluster.advance_time(Duration::from_secs(200));
    cluster.hosts.iter_mut().for_each(|host| host.side = 0);
    cluster.wait_for_convergence(Duration::from_secs(5));
}

#[test]
fn rings_that_never_met_merge_through_the_seeds() {
    let mut cluster = Cluster::new(5, 120);
    (0..120).for_each(|index| cluster.hosts[index].side = (index % 2) as u8);
    (0..120).for_each(|index| cluster.start_peer(index));
    cluster.wait_for_convergence(Duration::from_secs(10));
    cluster.advance_time(Duration::from_secs(100));
    cluster.hosts.iter_mut().for_each(|host| host.side = 0);
    cluster.wait_for_convergence(Duration::from_secs(10));
}

#[test]
fn quick_restart_is_reported_as_a_restart() {
    let mut cluster = Cluster::start_converged(6, 9);
    cluster.start_peer(5);
    cluster.wait_for_convergence(Duration::from_millis(200));
    let restarted = RingEvent::Restarted(cluster.get_view(5).local().clone());
    assert_eq!(cluster.list_events().filter(|&event| *event == restarted).count(), 8);
    assert!(!cluster.list_events().any(|event| matches!(event, RingEvent::Down(..))));
}

#[test]
fn all_peers_exchange_their_addresses() {
    let mut cluster = Cluster::start_converged(7, 9);
    cluster.seeds.clear();
    (0..9).for_each(|index| cluster.power_off(index));
    cluster.advance_time(Duration::from_secs(2));
    cluster.hosts.rotate_left(1);
    (0..9).for_each(|index| cluster.start_peer(index));
    cluster.wait_for_convergence(Duration::from_secs(15));
}

#[test]
fn two_peers_swap_addresses_without_a_clone_report() {
    let mut cluster = Cluster::start_converged(8, 30);
    [4, 5].into_iter().for_each(|index| cluster.power_off(index));
    cluster.advance_time(Duration::from_secs(1));
    cluster.hosts.swap(4, 5);
    [4, 5].into_iter().for_each(|index| cluster.start_peer(index));
    cluster.wait_for_convergence(Duration::from_secs(3));
    assert!(!cluster.list_events().any(|event| matches!(event, RingEvent::CloneDetected { .. })));
}

#[test]
fn delayed_messages_of_an_exited_process_are_no_clone() {
    let mut cluster = Cluster::start_converged(8, 10);
    let sender = cluster.get_view(4).local().clone();
    cluster.start_peer(4);
    let key = sender.peer_id().ring_key();
    let bodies = [
        RingBody::Ack,
        RingBody::Peers { key, contacts: Vec::new(), extra_positions: Default::default() },
    ];
    for body in bodies.into_iter().cycle().take(10) {
        cluster.advance_time(Duration::from_secs(2));
        let message = RingMessage { sender: sender.clone(), body };
        for index in (0..10).filter(|&index| index != 4) {
            cluster.update_ring(index, |ring, now| {
                ring.handle_message(now, sender.peer_id(), message.clone())
            });
        }
    }
    assert!(!cluster.list_events().any(|event| matches!(event, RingEvent::CloneDetected { .. })));
    cluster.wait_for_convergence(Duration::from_secs(3));
}

#[test]
fn clone_with_the_same_address_is_reported_and_the_process_that_answers_is_kept() {
    for seed in 0..4 {
        let mut cluster = Cluster::start_converged(seed, 10);
        let sender = cluster.get_view(4).local().clone();
        cluster.start_peer(4);
        let message = RingMessage { sender: sender.clone(), body: RingBody::Probe };
        for _ in 0..40 {
            cluster.advance_time(Duration::from_secs(2));
            cluster.update_ring(0, |ring, now| {
                ring.handle_message(now, sender.peer_id(), message.clone())
            });
        }
        assert!(cluster.list_events().any(|it| matches!(it, RingEvent::CloneDetected { .. })));
        let counted = cluster.get_view(0).get_peer(sender.peer_id()).unwrap();
        assert_eq!(counted.incarnation, cluster.get_view(4).local().incarnation);
    }
}

#[test]
fn cloned_peer_is_reported_and_every_neighbor_counts_the_same_process() {
    let mut cluster = Cluster::new(9, 10);
    let peer_id = cluster.hosts[8].peer_id;
    cluster.hosts[9].peer_id = peer_id;
    (0..9).for_each(|index| cluster.start_peer(index));
    cluster.advance_time(Duration::from_secs(10));
    cluster.start_peer(9);
    cluster.advance_time(Duration::from_secs(5));
    let counted = (8..10).min_by_key(|&index| cluster.get_view(index).local().incarnation).unwrap();
    for index in 0..10 {
        let mut events = cluster.hosts[index].events.iter();
        assert!(
            events.any(|(_, event)| matches!(event, RingEvent::CloneDetected { .. })),
            "peer {index}"
        );
        cluster.hosts[index].events.clear();
    }
    cluster.advance_time(Duration::from_secs(120));
    assert_eq!(cluster.list_events().count(), 0);
    for index in 0..8 {
        assert_eq!(cluster.get_view(index).count_neighbors(), 8);
        assert_eq!(
            cluster.get_view(index).get_peer(peer_id).unwrap().contact.address,
            get_address(counted)
        );
    }
    cluster.power_off(counted);
    cluster.wait_for_convergence(Duration::from_secs(25));
}

#[test]
fn leaving_and_exit_reach_every_neighbor_at_once() {
    let mut cluster = Cluster::start_converged(10, 60);
    cluster.update_ring(7, |ring, now| ring.update_local(now, |local| local.leaving = true));
    cluster.advance_time(Duration::from_millis(5));
    let leaving = cluster.get_view(7).local().clone();
    assert_eq!(
        cluster
            .list_events()
            .filter(|&event| *event == RingEvent::Changed(leaving.clone()))
            .count(),
        40
    );
    cluster.update_ring(7, |ring, _| ring.announce_exit());
    cluster.power_off(7);
    cluster.advance_time(Duration::from_millis(5));
    let down = RingEvent::Down(leaving, DownReason::Exited);
    assert_eq!(cluster.list_events().filter(|&event| *event == down).count(), 40);
}
