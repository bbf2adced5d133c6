//! Failure detection, local health and the stability of the view.

use std::time::Duration;

use heronfs_ring::RingEvent;
use rand::RngExt;

use crate::cluster::Cluster;

/// Powers `victims` off, and returns the time until no peer has one of them as a near neighbor.
fn measure_detection_time(cluster: &mut Cluster, victims: &[usize]) -> Duration {
    victims.iter().for_each(|&index| cluster.power_off(index));
    cluster.wait_until(Duration::from_secs(30), |cluster| {
        cluster.list_running().into_iter().all(|index| {
            let view = cluster.get_view(index);
            victims.iter().all(|&victim| view.get_peer(cluster.hosts[victim].peer_id).is_none())
        })
    })
}

#[test]
fn every_neighbor_detects_a_silent_failure_in_about_3_seconds() {
    let mut cluster = Cluster::start_converged(1, 100);
    for victim in 10..30 {
        let detection_time = measure_detection_time(&mut cluster, &[victim]);
        println!("peer {victim} was removed by every neighbor after {detection_time:?}");
        assert!(detection_time <= Duration::from_millis(3600), "took {detection_time:?}");
        cluster.wait_for_convergence(Duration::from_secs(1));
        cluster.advance_time(Duration::from_millis(1370));
    }
}

#[test]
fn adjacent_failures_are_detected_together_and_the_gap_closes() {
    for victim_count in [2, 10, 19, 45] {
        let mut cluster = Cluster::start_converged(2, 200);
        let victims = cluster.list_running()[50..50 + victim_count].to_vec();
        let detection_time = measure_detection_time(&mut cluster, &victims);
        println!("{victim_count} adjacent peers were removed after {detection_time:?}");
        assert!(
            detection_time <= Duration::from_millis(4100),
            "{victim_count} took {detection_time:?}"
        );
        cluster.wait_for_convergence(Duration::from_secs(5));
    }
}

#[test]
fn failure_of_half_of_the_peers_is_detected_together() {
    let mut cluster = Cluster::start_converged(3, 200);
    let detection_time = measure_detection_time(&mut cluster, &Vec::from_iter(0..100));
    assert!(detection_time <= Duration::from_millis(4100), "took {detection_time:?}");
    cluster.wait_for_convergence(Duration::from_secs(3));
}

#[test]
fn refused_connection_is_detected_by_the_next_probe() {
    let mut cluster = Cluster::start_converged(4, 60);
    cluster.hosts[9].ring = None;
    cluster.wait_for_convergence(Duration::from_millis(1600));
    assert_eq!(cluster.count_silent_removals(), 0);
}

#[test]
fn indirect_probes_hide_a_short_cut_between_adjacent_peers() {
    let mut cluster = Cluster::start_converged(5, 60);
    let running = cluster.list_running();
    cluster.cut_pairs.push([running[0], running[1]]);
    cluster.advance_time(Duration::from_secs(12));
    assert_eq!(cluster.count_silent_removals(), 0);
    cluster.advance_time(Duration::from_secs(12));
    assert_eq!(cluster.count_silent_removals(), 2);
    cluster.cut_pairs.clear();
    cluster.wait_for_convergence(Duration::from_secs(3));
}

#[test]
fn resumed_peer_accuses_nobody_and_is_unstable_at_first() {
    let mut cluster = Cluster::start_converged(6, 60);
    // The probe is pending, and its reply is unread, when the pause begins.
    let neighbor_id = cluster.get_view(9).list_neighbors().next().unwrap().peer_id();
    cluster.update_ring(9, |ring, now| ring.probe_neighbor(now, neighbor_id));
    cluster.hosts[9].paused_until = cluster.now + Duration::from_secs(60);
    cluster.advance_time(Duration::from_millis(60_100));
    assert!(cluster.is_converged());
    cluster.advance_time(Duration::from_secs(5));
    let events: Vec<_> = cluster.hosts[9].events.iter().map(|(_, event)| event.clone()).collect();
    assert_eq!(events, [RingEvent::StabilityChanged(false), RingEvent::StabilityChanged(true)]);
}

#[test]
fn overloaded_network_causes_no_removal_and_no_probe_storm() {
    let mut cluster = Cluster::start_converged(7, 100);
    cluster.max_latency = Duration::from_millis(600);
    cluster.message_count = 0;
    cluster.advance_time(Duration::from_secs(60));
    assert_eq!(cluster.count_silent_removals(), 0);
    let messages_per_second = cluster.message_count / 100 / 60;
    assert!(messages_per_second < 40, "each peer sent {messages_per_second} messages/s");
}

#[test]
fn isolated_peer_is_unstable_before_it_removes_a_neighbor() {
    let mut cluster = Cluster::start_converged(8, 60);
    cluster.hosts[9].side = 1;
    cluster.advance_time(Duration::from_secs(60));
    let first_change = cluster.hosts[9].events.iter().find(|event| event.1 != RingEvent::Suspected);
    assert_eq!(first_change.unwrap().1, RingEvent::StabilityChanged(false));
    assert!(
        cluster
            .list_running()
            .into_iter()
            .all(|index| cluster.get_view(index).is_view_stable() == (index != 9))
    );
    assert_eq!(cluster.hosts[9].recent_neighbors.len(), 40);
    cluster.hosts[9].side = 0;
    cluster.wait_for_convergence(Duration::from_secs(2));
    cluster.wait_until(Duration::from_secs(4), |cluster| cluster.get_view(9).is_view_stable());
}

#[test]
fn restarted_peers_wait_at_most_2_minutes_for_their_recent_neighbors() {
    let mut cluster = Cluster::start_converged(9, 20);
    (0..20).for_each(|index| cluster.power_off(index));
    (0..8).for_each(|index| cluster.start_peer(index));
    let wait = cluster
        .wait_until(Duration::from_secs(122), |cluster| cluster.get_view(0).is_view_stable());
    assert!(wait >= Duration::from_secs(120), "stable after {wait:?}");
}

#[test]
fn peers_that_all_stall_for_seconds_cause_no_probe_storm() {
    let mut cluster = Cluster::start_converged(10, 100);
    cluster.message_count = 0;
    for _ in 0..1200 {
        for host in cluster.hosts.iter_mut().filter(|host| host.paused_until < cluster.now) {
            host.paused_until =
                cluster.now + Duration::from_millis(cluster.random.random_range(0..8000));
        }
        cluster.advance_time(Duration::from_millis(100));
    }
    assert_eq!(cluster.count_silent_removals(), 0);
    let messages_per_second = cluster.message_count / 100 / 120;
    assert!(messages_per_second < 10, "each peer sent {messages_per_second} messages/s");
}
