//! SIGTERM: a peer hands over its index roles and serves the chunks that are at risk.

use crate::fixture::{CHUNK_BYTES, TestCluster, generate_content, wait_until};

#[test]
fn all_holders_of_a_file_can_leave_at_once() {
    let cluster = TestCluster::start_with(14, |options| {
        options.parameters.target_copies = 3;
        options.peer_arguments.push("--leave-timeout=100s".to_owned());
    });
    let content = generate_content("leave", 20 * CHUNK_BYTES);
    cluster.put("/data/file", &content);
    for index in 0..cluster.peers().len() {
        let is_stable = || cluster.get_status(index)["is_view_stable"] == true;
        wait_until(|| is_stable().then_some(()).ok_or(format!("peer {index} is not stable")));
    }
    let holders: Vec<_> = cluster.list_holders().into_values().next().unwrap();
    holders.iter().for_each(|index| cluster.peers()[*index].terminate());
    for index in holders {
        assert!(cluster.peers()[index].wait_for_exit().unwrap().success());
    }
    let copy_counts = Vec::from_iter(cluster.count_copies().unwrap().into_values());
    assert!(
        copy_counts.len() == 20 && copy_counts.iter().all(|count| *count >= 3),
        "{copy_counts:?}"
    );
    cluster.assert_content("/data/file", &content);
}

#[test]
fn leave_that_cannot_finish_ends_at_its_timeout_or_at_a_second_signal() {
    for (timeout, signal_count) in [("1s", 1), ("1h", 2)] {
        let cluster = TestCluster::start_with(3, |options| {
            options.peer_arguments.push(format!("--leave-timeout={timeout}"));
        });
        cluster.put("/data/file", b"no peer is left for a third copy");
        let peer = &cluster.peers()[0];
        peer.terminate();
        wait_until(|| {
            let log = std::fs::read_to_string(peer.log_path()).unwrap();
            log.contains("leaving the ring").then_some(()).ok_or(log)
        });
        if signal_count == 2 {
            peer.terminate();
        }
        wait_until(|| (!peer.is_running()).then_some(()).ok_or("the peer is running".to_owned()));
        assert_eq!(peer.list_chunks().unwrap().len(), 1);
    }
}
