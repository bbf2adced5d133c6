//! Replaced voters of a large group that keep their state, and bring it up to date when they are needed.

use heronfs_index::IndexInput;
use heronfs_proto::consensus::{
    AcceptedWrites, Availability, CatchUpMessage, GroupRequest, GroupResponse, MessageBody,
};
use heronfs_proto::index::IndexError;

use crate::cluster::{Cluster, seconds};

/// Replaces the last `count` voters while they are off, and starts them again. Returns them.
fn replace_and_restart(cluster: &mut Cluster, count: usize) -> Vec<usize> {
    let replaced = cluster.list_voters().split_off(9 - count);
    for peer in &replaced {
        cluster.power_off(*peer);
        cluster.wait_until_settled(9);
    }
    cluster.write_entries(50);
    cluster.restart_all(&replaced);
    cluster.run_for(seconds(10));
    cluster.wait_until_settled(9);
    assert!(replaced.iter().all(|peer| cluster.peers[*peer].hosting.is_none()));
    (cluster.snapshot_page_count, cluster.fetched_entry_count) = (0, 0);
    replaced
}

#[test]
fn replaced_voter_is_preferred_and_gets_only_the_log() {
    for seed in 0..4 {
        let mut cluster = Cluster::with_large_group(seed, 16, 2);
        let former_voter = replace_and_restart(&mut cluster, 1)[0];
        // Some of these rank before it.
        for _ in 0..3 {
            cluster.add_peer();
        }
        cluster.start(former_voter);
        cluster.write_entries(50);
        cluster.power_off(cluster.list_voters()[0]);
        cluster.check_voters(9, 600);
        assert!(cluster.list_voters().contains(&former_voter), "seed {seed}");
        assert_eq!(cluster.snapshot_page_count, 0);
        assert!(cluster.fetched_entry_count >= 100);
    }
}

#[test]
fn kept_copy_answers_no_request_and_is_no_log_for_a_recovery() {
    let mut cluster = Cluster::with_large_group(5, 18, 1);
    let first_voters = cluster.list_voters();
    // All of the first voters leave, and keep the state of that time.
    for peer in &first_voters {
        cluster.inject(*peer, IndexInput::SetAvailability(Availability::Leaving));
        cluster.run_for(seconds(5));
        cluster.wait_until_settled(9);
        cluster.power_off(*peer);
        cluster.run_for(seconds(5));
    }
    cluster.write_entries(1);
    cluster.list_voters().into_iter().for_each(|peer| cluster.power_off(peer));
    cluster.restart_all(&first_voters);
    cluster.run_for(seconds(60));
    for peer in first_voters {
        assert_eq!(cluster.read(peer, "a"), Err(IndexError::NotVoter));
        let request = GroupRequest::ForceRecovery(cluster.get_key());
        assert_eq!(cluster.call_group(peer, request), GroupResponse::NotMember);
    }
}

#[test]
fn kept_copy_is_no_log_until_it_includes_the_return_of_its_peer() {
    let mut cluster = Cluster::with_large_group(6, 10, 1);
    let former_voter = replace_and_restart(&mut cluster, 1)[0];
    let mut response_count = 0;
    cluster.filter = Box::new(move |_, _, body| match body {
        MessageBody::CatchUp { message: CatchUpMessage::Entries { .. }, .. } => {
            response_count += 1;
            response_count <= 2
        }
        _ => true,
    });
    cluster.power_off(cluster.list_voters()[1]);
    cluster.run_for(seconds(10));
    assert!(cluster.fetched_entry_count > 0);
    cluster.isolate(&[former_voter]);
    cluster.start(former_voter);
    assert_eq!(cluster.get_report(former_voter), None);
    cluster.heal();
    cluster.check_voters(9, 300);
    assert_eq!(cluster.snapshot_page_count, 0);
}

#[test]
fn kept_copy_with_entries_that_a_forced_recovery_discarded_is_replaced() {
    let mut cluster = Cluster::with_large_group(7, 10, 1);
    let voters = cluster.list_voters();
    let (survivors, former_voter) = (&voters[5..8], voters[8]);
    cluster.run_for(seconds(1));
    cluster.isolate(survivors);
    cluster.write(voters[0], "discarded").unwrap();
    cluster.inject(former_voter, IndexInput::SetAvailability(Availability::Leaving));
    assert!(cluster.run_until(seconds(20), |it| it.peers[former_voter].hosting.is_none()));
    cluster.run_for(seconds(1));
    let others = cluster.list_running().into_iter().filter(|peer| !survivors.contains(peer));
    Vec::from_iter(others).into_iter().for_each(|peer| cluster.power_off(peer));
    cluster.run_for(seconds(10));
    let response = cluster.call_group(survivors[0], GroupRequest::ForceRecovery(cluster.get_key()));
    assert!(matches!(response, GroupResponse::Recovered { .. }), "{response:?}");
    cluster.wait_until_settled(3);
    cluster.write_entries(30);
    cluster.heal();
    cluster.snapshot_page_count = 0;
    cluster.start(former_voter);
    cluster.check_voters(4, 280);
    assert!(cluster.snapshot_page_count > 0);
    assert_eq!(cluster.read(former_voter, "discarded"), Ok(false));
}

#[test]
fn kept_copy_is_deleted_when_it_expires_or_its_volume_peer_or_space_is_gone() {
    let causes: [fn(&mut Cluster, usize); 4] = [
        |cluster, _| cluster.wall_clock_offset += seconds(8 * 24 * 3600),
        |cluster, _| cluster.is_volume_deleted = Some(true),
        |cluster, peer| cluster.inject(peer, IndexInput::SetAvailability(Availability::Retiring)),
        |cluster, peer| {
            cluster.peers[peer].storage.set_accepted_writes(AcceptedWrites::Removals);
            cluster.call_group(peer, GroupRequest::Reserve(heronfs_proto::VolumeId::new("b", 1)));
        },
    ];
    for (index, apply_cause) in causes.into_iter().enumerate() {
        let mut cluster = Cluster::with_large_group(8, 10, 6);
        let peer = replace_and_restart(&mut cluster, 1)[0];
        let used_bytes = cluster.peers[peer].storage.count_used_bytes();
        apply_cause(&mut cluster, peer);
        cluster.run_for(seconds(610));
        let remaining_bytes = cluster.peers[peer].storage.count_used_bytes();
        assert!(
            remaining_bytes < used_bytes / 10,
            "cause {index}: {remaining_bytes} of {used_bytes}"
        );
    }
}
