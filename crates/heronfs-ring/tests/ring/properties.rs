//! Properties of every ring and of every fault sequence.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::{Contact, Incarnation, PeerId, RingKey};
use heronfs_ring::{PeerInfo, RingEvent, SWARM_PEERS_PER_SIDE, View};
use proptest::prelude::*;

use crate::cluster::{Cluster, get_address};

#[derive(Clone, Copy, Debug)]
enum Fault {
    PowerOff,
    Kill,
    Restart,
    RestartWithEmptyDisk,
    Pause(u64),
    MoveToSide(u8),
    SetExtraPositions(u8),
}

fn generate_fault() -> impl Strategy<Value = Fault> {
    prop_oneof![
        Just(Fault::PowerOff),
        Just(Fault::Kill),
        Just(Fault::Restart),
        Just(Fault::RestartWithEmptyDisk),
        (0..10_000u64).prop_map(Fault::Pause),
        (0..3u8).prop_map(Fault::MoveToSide),
    ]
}

fn apply_fault(cluster: &mut Cluster, index: usize, fault: Fault) {
    match fault {
        Fault::PowerOff => cluster.power_off(index),
        Fault::Kill => cluster.hosts[index].ring = None,
        Fault::Restart | Fault::RestartWithEmptyDisk => {
            if matches!(fault, Fault::RestartWithEmptyDisk) {
                cluster.hosts[index].recent_neighbors.clear();
            }
            cluster.hosts[index].events.clear();
            cluster.start_peer(index);
        }
        Fault::Pause(milliseconds) => {
            cluster.hosts[index].paused_until = cluster.now + Duration::from_millis(milliseconds)
        }
        Fault::MoveToSide(side) => cluster.hosts[index].side = side,
        Fault::SetExtraPositions(count) => cluster.set_extra_position_count(index, count),
    }
}

/// Returns the near neighbors according to the events of the host at `index` alone.
fn replay_events(cluster: &Cluster, index: usize) -> BTreeSet<(PeerId, Incarnation)> {
    let mut neighbors = std::collections::BTreeMap::new();
    for (_, event) in &cluster.hosts[index].events {
        match event {
            RingEvent::Up(peer) => {
                assert!(neighbors.insert(peer.peer_id(), peer.incarnation).is_none())
            }
            RingEvent::Restarted(peer) => {
                assert!(neighbors.insert(peer.peer_id(), peer.incarnation).is_some())
            }
            RingEvent::Down(peer, _) => assert!(neighbors.remove(&peer.peer_id()).is_some()),
            RingEvent::CloneDetected { .. } => panic!("peer {index} reported {event:?}"),
            RingEvent::Changed(_)
            | RingEvent::LocalChanged
            | RingEvent::Suspected
            | RingEvent::StabilityChanged(_) => {}
        }
    }
    neighbors.into_iter().collect()
}

/// The first host, the number of hosts, their fault, and the milliseconds until the next step.
type Step = (usize, usize, Fault, u64);

/// Asserts that the ring converges after `steps`, and that each peer's events describe its view.
fn check_convergence(seed: u64, peer_count: usize, loss_probability: f64, steps: &[Step]) {
    let mut cluster = Cluster::new(seed, peer_count);
    cluster.loss_probability = loss_probability;
    (0..peer_count).for_each(|index| cluster.start_peer(index));
    for &(first_index, host_count, fault, delay_milliseconds) in steps {
        for index in first_index..first_index + host_count {
            apply_fault(&mut cluster, index % peer_count, fault);
        }
        cluster.advance_time(Duration::from_millis(delay_milliseconds));
    }
    cluster.loss_probability = 0.0;
    cluster.hosts.iter_mut().for_each(|host| host.side = 0);
    apply_fault(&mut cluster, 0, Fault::Restart);
    cluster.advance_time(Duration::from_secs(10));
    cluster.wait_for_convergence(Duration::from_secs(90));
    for index in cluster.list_running() {
        let neighbors =
            cluster.get_view(index).list_neighbors().map(|peer| (peer.peer_id(), peer.incarnation));
        assert_eq!(replay_events(&cluster, index), neighbors.collect());
    }
}

#[test]
fn restart_during_overlapping_pauses_of_a_neighbor_is_no_clone() {
    use Fault::*;
    let steps = [
        (56, 12, PowerOff, 471),
        (67, 19, Restart, 1873),
        (22, 8, Pause(6574), 2799),
        (15, 19, MoveToSide(0), 1243),
        (17, 4, Restart, 798),
        (63, 2, Restart, 1934),
        (72, 2, Kill, 375),
        (30, 10, Restart, 1907),
        (17, 19, PowerOff, 866),
        (62, 14, MoveToSide(0), 1879),
        (75, 1, RestartWithEmptyDisk, 1190),
        (65, 8, RestartWithEmptyDisk, 2432),
        (39, 18, Restart, 1697),
        (45, 10, Pause(9870), 1220),
        (75, 15, Pause(6740), 374),
        (69, 11, Kill, 149),
        (50, 12, Pause(4003), 629),
    ];
    check_convergence(695264169825488, 35, 0.18714567699088044, &steps);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, max_shrink_iters: 16, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn ring_converges_after_any_faults_and_events_describe_the_view(
        seed: u64,
        peer_count in 1..90usize,
        loss_probability in 0.0..0.2,
        steps in prop::collection::vec((0..90usize, 1..20usize, generate_fault(), 0..3000u64), 0..20),
    ) {
        check_convergence(seed, peer_count, loss_probability, &steps);
    }

    #[test]
    fn ring_converges_after_any_faults_and_changes_of_positions(
        seed: u64,
        peer_count in 1..130usize,
        loss_probability in 0.0..0.2,
        steps in prop::collection::vec(prop_oneof![
            (0..130usize, 1..20usize, generate_fault(), 0..3000u64),
            (0..130usize, 1..4usize, (0..12u8).prop_map(Fault::SetExtraPositions), 0..3000u64),
        ], 0..14),
    ) {
        check_convergence(seed, peer_count, loss_probability, &steps);
    }

    #[test]
    fn exactly_the_members_of_a_swarm_see_it_and_they_agree(
        ids in prop::collection::btree_set(any::<u128>(), 1..120),
        key: u64,
    ) {
        let key = RingKey(key);
        let build_peer = |&id| PeerInfo::new(Contact { peer_id: PeerId(id), address: get_address(0) }, Incarnation(0));
        let mut peers: Vec<_> = ids.iter().map(build_peer).collect();
        peers.sort_by_key(|peer| key.clockwise_distance_to(peer.peer_id().ring_key()));
        let members = peers.iter().take(SWARM_PEERS_PER_SIDE).chain(peers.iter().rev().take(SWARM_PEERS_PER_SIDE));
        let expected_ids: BTreeSet<_> = members.map(PeerInfo::peer_id).collect();
        for peer in &peers {
            let view = View::from_peers(peer.clone(), peers.clone());
            prop_assert_eq!(view.get_swarm(key).is_some(), expected_ids.contains(&peer.peer_id()));
            let Some(swarm) = view.get_swarm(key) else { continue };
            prop_assert_eq!(swarm.list_members().count(), expected_ids.len());
            prop_assert_eq!(&swarm.list_members().map(|peer| peer.peer_id()).collect::<BTreeSet<_>>(), &expected_ids);
            for other_id in peers.iter().map(PeerInfo::peer_id) {
                prop_assert_eq!(swarm.contains(other_id), expected_ids.contains(&other_id));
                let is_listed = swarm.list_placement_members().any(|peer| peer.peer_id() == other_id);
                prop_assert_eq!(swarm.is_placement_member(other_id), is_listed);
            }
        }
    }
}
