//! Outages of groups without a quorum. The expected failures are those that do not end by themselves.

use heronfs_proto::consensus::MessageBody;

use crate::cluster::{Cluster, milliseconds, seconds};

/// Writes "a" while only the first `holder_count` of 5 voters receive entries, and cuts the power.
fn cut_power_with_lagging_voters(holder_count: usize) -> (Cluster, Vec<usize>) {
    let mut cluster = Cluster::with_group(7, 5);
    let voters = cluster.list_voters();
    let lagging_voters = voters[holder_count..].to_vec();
    cluster.filter = Box::new(move |_, to, body| {
        !lagging_voters.contains(&to)
            || !matches!(body, MessageBody::Raft(it) if !it.entries.is_empty())
    });
    assert!(cluster.write(voters[0], "a").is_err());
    cluster.restart_all(&voters);
    cluster.heal();
    (cluster, voters)
}

fn assert_recovery(mut cluster: Cluster) {
    assert!(cluster.run_until(seconds(60), |it| it.find_leader().is_some()), "the recovery waits");
}

#[test]
#[should_panic(expected = "the recovery waits")]
fn group_of_four_survives_a_crash_while_another_voter_is_off() {
    let mut cluster = Cluster::with_group(7, 4);
    cluster.power_off(3);
    cluster.run_for(seconds(30));
    cluster.write(0, "a").unwrap();
    cluster.restart_all(&[0]);
    cluster.run_for(seconds(10));
    assert_recovery(cluster);
}

#[test]
fn group_recovers_from_a_power_cut_with_lagging_voters() {
    for holder_count in [1, 2] {
        assert_recovery(cut_power_with_lagging_voters(holder_count).0);
    }
}

#[test]
#[should_panic(expected = "the recovery waits")]
fn group_recovers_with_the_longest_log_on_a_full_disk() {
    let (cluster, voters) = cut_power_with_lagging_voters(1);
    cluster.peers[voters[0]].storage.set_full(true);
    assert_recovery(cluster);
}

#[test]
fn group_recovers_with_a_cut_link_between_the_two_longest_logs() {
    for links in [&[(0, 1), (1, 0)][..], &[(0, 1)], &[(1, 0)]] {
        let (mut cluster, voters) = cut_power_with_lagging_voters(2);
        cluster.cut_links.extend(links.iter().map(|&(from, to)| (voters[from], voters[to])));
        cluster.run_for(seconds(30));
        assert_eq!(cluster.write(voters[4], "b"), Ok(()), "cut links {links:?}");
        let term = cluster.get_report(voters[4]).unwrap().last_position.term;
        cluster.run_for(seconds(120));
        assert_eq!(
            cluster.get_report(voters[4]).unwrap().last_position.term,
            term,
            "cut links {links:?}"
        );
        cluster.heal();
        cluster.wait_until_settled(5);
    }
}

#[test]
fn voter_in_a_minority_does_not_hold_requests_that_the_majority_can_serve() {
    let mut cluster = Cluster::with_group(7, 9);
    let voters = cluster.list_voters();
    cluster.isolate(&voters[5..]);
    let start = cluster.now;
    for _ in 0..2 {
        for &peer in &voters[5..] {
            assert!(cluster.read(peer, "a").is_err());
            assert!(cluster.write(peer, "a").is_err());
        }
    }
    assert!(cluster.now - start < seconds(10), "16 requests took {:?}", cluster.now - start);
    assert_eq!(cluster.read(voters[1], "a"), Ok(false));
}

/// Asserts that reads at `peer` fail and name exactly `expected_peers`, at any time between two polls.
fn assert_errors_name_peers(cluster: &mut Cluster, peer: usize, expected_peers: &[usize]) {
    cluster.run_for(seconds(20));
    for _ in 0..8 {
        cluster.run_for(milliseconds(250));
        let error = cluster.read(peer, "a").unwrap_err().to_string();
        for (index, other) in cluster.peers.iter().enumerate() {
            let is_named = error.contains(&other.contact.address.to_string());
            assert_eq!(is_named, expected_peers.contains(&index), "peer {index}: {error}");
        }
    }
}

#[test]
fn errors_name_only_the_voters_that_are_off() {
    let mut cluster = Cluster::with_group(7, 9);
    (4..9).for_each(|peer| cluster.power_off(peer));
    assert_errors_name_peers(&mut cluster, 0, &[4, 5, 6, 7, 8]);
}

#[test]
fn errors_name_the_longest_logs_that_a_cut_link_separates() {
    let (mut cluster, voters) = cut_power_with_lagging_voters(2);
    cluster.cut_links.extend([(voters[0], voters[1]), (voters[1], voters[0])]);
    // Peers of release 0.3.0 relay no message.
    cluster.filter = Box::new(|_, _, body| !matches!(body, MessageBody::Relay { .. }));
    assert_errors_name_peers(&mut cluster, voters[0], &voters[1..2]);
    assert_errors_name_peers(&mut cluster, voters[4], &voters[..2]);
}

#[test]
#[should_panic(expected = "the recovery waits")]
fn group_recovers_with_a_wiped_voter_at_another_address() {
    let mut cluster = Cluster::with_group(7, 5);
    cluster.power_off(4);
    cluster.add_peer();
    cluster.restart_all(&[0, 1, 2, 3]);
    assert_recovery(cluster);
}

#[test]
#[should_panic(expected = "writes stay refused")]
fn new_peers_replace_two_of_four_voters_whose_disks_stay_failed() {
    let mut cluster = Cluster::with_group(6, 4);
    let voters = cluster.list_voters();
    for &peer in &voters[2..] {
        cluster.peers[peer].storage.set_shut_down(true);
        cluster.add_peer();
    }
    assert!(cluster.write(voters[0], "a").is_err());
    cluster.run_for(seconds(60));
    assert!(cluster.write(voters[0], "b").is_ok(), "writes stay refused");
}
