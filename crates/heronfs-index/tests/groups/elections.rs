//! Leader failures, and the cost and stability of a healthy group. All times are virtual.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::cluster::{Cluster, milliseconds, seconds};

/// Returns the stalls of a write after a silent loss of the leader and `extra_count` other voters.
fn measure_stalls(max_latency: Duration, extra_count: usize) -> Vec<Duration> {
    let measure = |seed| {
        let mut cluster = Cluster::with_group(seed, 9);
        cluster.latency.1 = max_latency;
        let idle_time = milliseconds(cluster.random.random_range(0..4000));
        cluster.run_for(idle_time);
        let voters = cluster.list_voters();
        voters[..=extra_count].iter().for_each(|peer| cluster.power_off(*peer));
        let start = cluster.now;
        cluster.write(voters[8], "a").unwrap();
        cluster.now - start
    };
    let mut stalls: Vec<_> = (0..40).map(measure).collect();
    stalls.sort();
    println!("{max_latency:?} latency: median stall {:?}, maximum {:?}", stalls[20], stalls[39]);
    stalls
}

#[test]
fn silent_loss_of_the_leader_stalls_writes_for_under_one_second() {
    assert!(measure_stalls(milliseconds(2), 1)[39] < seconds(1));
}

#[test]
fn silent_loss_of_the_leader_on_queued_links_stalls_writes_for_under_two_seconds() {
    assert!(measure_stalls(milliseconds(40), 1)[39] < seconds(2));
}

#[test]
fn loss_of_any_two_voters_leaves_the_group_available() {
    for voter_count in [5, 6] {
        for (first, second) in
            (0..voter_count).flat_map(|first| (0..first).map(move |second| (first, second)))
        {
            let mut cluster = Cluster::with_group(1, voter_count);
            cluster.write(first, "a").unwrap();
            cluster.power_off(first);
            cluster.power_off(second);
            let survivor = cluster.list_running()[0];
            assert_eq!(cluster.read(survivor, "a"), Ok(true));
            cluster.write(survivor, "b").unwrap();
        }
    }
}

#[test]
fn queued_links_message_loss_and_short_pauses_cause_no_election() {
    let mut cluster = Cluster::with_group(2, 9);
    (cluster.latency, cluster.loss_probability) = ((milliseconds(20), milliseconds(40)), 0.01);
    let term = cluster.get_report(0).unwrap().last_position.term;
    let voters = cluster.list_voters();
    for index in 0..300 {
        let (paused_peer, writer) =
            (*voters.choose(&mut cluster.random).unwrap(), voters[index % 9]);
        cluster.pause(paused_peer, milliseconds(300));
        cluster.write(writer, &index.to_string()).unwrap();
        let idle_time = milliseconds(cluster.random.random_range(300..2000));
        cluster.run_for(idle_time);
    }
    assert_eq!(cluster.get_report(0).unwrap().last_position.term, term);
}

/// Hosts that a mass repair leaves without CPU time delay their messages in this way.
#[test]
fn group_serves_writes_while_each_message_takes_over_a_second() {
    let mut cluster = Cluster::with_group(2, 9);
    let writer = cluster.list_voters()[0];
    cluster.latency = (milliseconds(1200), milliseconds(1500));
    cluster.run_for(seconds(30));
    assert!(cluster.write(writer, "a").is_ok(), "the group serves no write");
}

#[test]
fn group_whose_messages_take_over_a_second_elects_a_leader_and_keeps_it() {
    for seed in 0..8 {
        let mut cluster = Cluster::with_group(seed, 9);
        cluster.latency = (milliseconds(1000), milliseconds(1200));
        cluster.power_off(cluster.list_voters()[0]);
        cluster.run_for(seconds(45));
        let leader = cluster.find_leader().unwrap_or_else(|| panic!("seed {seed} has no leader"));
        for _ in 0..20 {
            assert_eq!(cluster.read(leader, "a"), Ok(false), "seed {seed}");
        }
        assert_eq!(cluster.find_leader(), Some(leader), "seed {seed}");
    }
}

#[test]
fn follower_that_cannot_hear_the_leader_does_not_depose_it() {
    let mut cluster = Cluster::with_group(3, 9);
    let voters = cluster.list_voters();
    cluster.cut_links.insert((voters[0], voters[1]));
    assert!(cluster.read(voters[1], "a").is_err());
    cluster.run_for(seconds(30));
    assert_eq!(cluster.find_leader(), Some(voters[0]));
}

#[test]
fn idle_group_sends_six_messages_a_second_and_never_fsyncs() {
    let mut cluster = Cluster::with_group(4, 12);
    let count_syncs = |cluster: &Cluster| {
        cluster.peers.iter().map(|peer| peer.storage.count_syncs()).sum::<u64>()
    };
    let (message_count, sync_count) = (cluster.message_count, count_syncs(&cluster));
    cluster.run_for(seconds(60));
    assert!(cluster.message_count - message_count <= 6 * 60);
    assert_eq!(count_syncs(&cluster), sync_count);
}
