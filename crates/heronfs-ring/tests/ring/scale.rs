//! Convergence time, idle traffic and lookup length as the ring grows.

use std::time::Duration;

use heronfs_proto::RingKey;
use rand::RngExt;

use crate::cluster::{Cluster, get_index};

const LOOKUP_COUNT: usize = 4000;
const IDLE_DURATION: Duration = Duration::from_secs(60);
/// The mean is 8, and a peer beside a wide gap in the ring is the nearest to more targets.
const MAX_INBOUND_LINK_COUNT: usize = 100;

struct Costs {
    idle_messages_per_second: f64,
    mean_contact_count: f64,
    max_contact_count: usize,
    /// The largest number of long links to one peer.
    max_inbound_link_count: usize,
}

/// Starts `peer_count` peers at once, and prints and returns the costs of the ring.
fn measure_costs(peer_count: usize) -> Costs {
    let mut cluster = Cluster::new(1, peer_count);
    (0..peer_count).for_each(|index| cluster.start_peer(index));
    let convergence_time = cluster.wait_for_convergence(Duration::from_secs(20));
    cluster.advance_time(Duration::from_secs(20));
    let join_message_count = cluster.message_count as usize / peer_count;
    let event_count = cluster.list_events().count() / peer_count;
    (cluster.message_count, cluster.sent_bytes) = (0, 0);
    cluster.advance_time(IDLE_DURATION);
    let get_rate = |total: u64| total as f64 / peer_count as f64 / IDLE_DURATION.as_secs_f64();
    let (idle_messages_per_second, idle_bytes_per_second) =
        (get_rate(cluster.message_count), get_rate(cluster.sent_bytes));
    let contact_counts: Vec<_> = (0..LOOKUP_COUNT)
        .map(|lookup_index| {
            let key = RingKey(cluster.random.random());
            cluster.count_contacts(lookup_index % peer_count, key)
        })
        .collect();
    let mean_contact_count = contact_counts.iter().sum::<usize>() as f64 / LOOKUP_COUNT as f64;
    let max_contact_count = contact_counts.into_iter().max().unwrap();
    let mut inbound_link_counts = vec![0; peer_count];
    for link in (0..peer_count).flat_map(|index| cluster.get_view(index).list_long_links()) {
        inbound_link_counts[get_index(link.contact.address)] += 1;
    }
    let max_inbound_link_count = inbound_link_counts.into_iter().max().unwrap();
    println!(
        "{peer_count} peers: converged in {convergence_time:?} with {join_message_count} messages and {event_count} events per peer; \
         idle {idle_messages_per_second:.1} messages/s, {idle_bytes_per_second:.0} B/s; \
         a lookup contacts {mean_contact_count:.2} peers, at most {max_contact_count}; \
         at most {max_inbound_link_count} long links to one peer"
    );
    Costs {
        idle_messages_per_second,
        mean_contact_count,
        max_contact_count,
        max_inbound_link_count,
    }
}

#[test]
fn second_contact_of_a_lookup_is_in_the_swarm_at_100_peers() {
    assert_eq!(measure_costs(100).max_contact_count, 2);
}

#[test]
fn idle_traffic_and_lookups_stay_small_at_600_peers() {
    let costs = measure_costs(600);
    assert!(costs.idle_messages_per_second < 6.0);
    assert!(costs.mean_contact_count < 3.2);
}

#[test]
fn idle_ring_searches_for_no_long_link() {
    let mut cluster = Cluster::start_converged(1, 200);
    cluster.advance_time(2 * IDLE_DURATION);
    cluster.link_search_count = 0;
    cluster.advance_time(IDLE_DURATION);
    assert_eq!(cluster.link_search_count, 0);
}

#[test]
#[ignore = "takes a minute; prints the table of docs/architecture/ring.md"]
fn idle_traffic_is_flat_up_to_10000_peers() {
    for peer_count in [9, 100, 300, 1000, 4000, 10_000] {
        let costs = measure_costs(peer_count);
        assert!(costs.idle_messages_per_second < 6.0);
        assert!(costs.mean_contact_count < 5.5);
        assert!(costs.max_inbound_link_count <= MAX_INBOUND_LINK_COUNT);
    }
}

#[test]
#[ignore = "takes half a minute"]
fn ring_grows_from_9_to_4000_peers() {
    let mut cluster = Cluster::new(2, 4000);
    for index in 0..4000 {
        cluster.start_peer(index);
        cluster.advance_time(Duration::from_millis(if index == 8 { 30_000 } else { 20 }));
    }
    cluster.wait_for_convergence(Duration::from_secs(3));
}

#[test]
fn ring_forms_on_a_processor_that_barely_sustains_its_idle_traffic() {
    let mut cluster = Cluster::new(3, 150);
    cluster.event_cost = Duration::from_secs(1) / (10 * 150);
    (0..150).for_each(|index| cluster.start_peer(index));
    cluster.wait_for_convergence(Duration::from_secs(60));
    cluster.advance_time(Duration::from_secs(90));
    assert_eq!(cluster.count_silent_removals(), 0);
}
