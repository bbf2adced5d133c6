//! Dial-back checks, and peers that run outside the ring.

use std::time::Duration;

use heronfs_proto::ring::DialOutcome;

use crate::cluster::Cluster;

const SECOND: Duration = Duration::from_secs(1);

fn count_views_with(cluster: &Cluster, index: usize) -> usize {
    let peer_id = cluster.hosts[index].peer_id;
    let others = cluster.list_running().into_iter().filter(|&other| other != index);
    others.filter(|&other| cluster.get_view(other).get_peer(peer_id).is_some()).count()
}

fn block_dials_to(cluster: &mut Cluster, index: usize) {
    cluster.blocked_dials.extend((0..cluster.hosts.len()).map(|source| [source, index]));
}

#[test]
fn unreachable_peer_leaves_every_view_is_listed_once_and_returns() {
    let mut cluster = Cluster::start_converged(1, 60);
    block_dials_to(&mut cluster, 7);
    cluster.wait_until(25 * SECOND, |cluster| count_views_with(cluster, 7) == 0);
    cluster.advance_time(120 * SECOND);
    assert_eq!(count_views_with(&cluster, 7), 0);
    assert!(!cluster.get_view(7).is_address_confirmed());
    let rings = cluster.hosts.iter().filter_map(|host| host.ring.as_ref());
    let listed: Vec<_> = rings.flat_map(|ring| ring.list_detached_peers()).collect();
    assert_eq!(listed, [cluster.get_view(7).local()]);

    cluster.blocked_dials.clear();
    cluster.wait_until(25 * SECOND, |cluster| count_views_with(cluster, 7) == 40);
    assert!(cluster.get_view(7).is_address_confirmed());
}

#[test]
fn neighbor_that_cannot_dial_makes_no_peer_unreachable() {
    let mut cluster = Cluster::start_converged(2, 4);
    cluster.blocked_dials = (0..4).map(|destination| [0, destination]).collect();
    cluster.advance_time(600 * SECOND);
    assert!((0..4).all(|index| cluster.get_view(index).local().revision == 0));
}

#[test]
fn failed_handshakes_make_a_peer_unreachable_only_after_two_minutes() {
    let mut cluster = Cluster::start_converged(3, 10);
    cluster.blocked_outcome = DialOutcome::HandshakeFailed;
    block_dials_to(&mut cluster, 7);
    cluster.advance_time(90 * SECOND);
    assert_eq!(count_views_with(&cluster, 7), 9);
    cluster.wait_until(45 * SECOND, |cluster| count_views_with(cluster, 7) == 0);
}

#[test]
fn site_whose_handshakes_succeed_only_among_its_own_peers_becomes_unreachable() {
    for seed in 0..8 {
        let mut cluster = Cluster::start_converged(seed, 9);
        cluster.blocked_outcome = DialOutcome::HandshakeFailed;
        let pairs = (0..3).flat_map(|inner| (3..9).map(move |outer| [inner, outer]));
        cluster.blocked_dials = pairs.flat_map(|[a, b]| [[a, b], [b, a]]).collect();
        cluster.wait_until(300 * SECOND, |cluster| {
            (0..3).all(|index| count_views_with(cluster, index) == 0)
        });
        cluster.advance_time(60 * SECOND);
        let counts = Vec::from_iter((0..9).map(|index| count_views_with(&cluster, index)));
        assert_eq!(counts, [0, 0, 0, 8, 8, 8, 8, 8, 8], "seed {seed}");
    }
}

#[test]
fn ring_forms_again_after_every_peer_was_unreachable() {
    let mut cluster = Cluster::start_converged(4, 10);
    (0..10).for_each(|index| block_dials_to(&mut cluster, index));
    cluster.advance_time(120 * SECOND);
    cluster.blocked_dials.clear();
    cluster.wait_for_convergence(60 * SECOND);
}

#[test]
fn retiring_peers_detach_only_while_another_peer_stays() {
    let mut cluster = Cluster::start_converged(5, 5);
    for (retiring_indexes, expected_count) in [(0..4, 0), (4..5, 4)] {
        for index in retiring_indexes {
            cluster.update_ring(index, |ring, now| ring.update_local(now, |it| it.retiring = true));
        }
        cluster.advance_time(10 * SECOND);
        assert!((0..4).all(|index| count_views_with(&cluster, index) == expected_count));
    }
}
