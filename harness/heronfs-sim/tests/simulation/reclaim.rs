//! The deletion of dead blobs, and of nothing else.

use heronfs_client::ErrorKind;
use heronfs_proto::control::PeerMessage;
use heronfs_proto::index::UPLOAD_TIMEOUT;
use heronfs_sim::Simulation;

use crate::fixture::{Cluster, SECOND, build_path, get_group};

#[test]
fn deleted_file_is_reclaimed_without_a_repair() {
    let mut cluster = Cluster::start(1, 14);
    let file = cluster.put_and_settle("file", 70);
    cluster.remove("file").unwrap();
    cluster.wait_until(120 * SECOND, |cluster| cluster.counters().reclaimed_chunk_count == 6 * 70);
    cluster.advance_time(120 * SECOND);
    assert_eq!(cluster.count_live_copies(file), [0; 70]);
    assert_eq!(cluster.counters().pulled_chunk_count, 0);
}

#[test]
fn shared_blob_is_reclaimed_only_after_its_last_version() {
    let mut cluster = Cluster::start(5, 14);
    let original = cluster.put_and_settle("file", 8);
    let edited = cluster.edit("file", "file", 0);
    let copy = cluster.edit("file", "copy", 0);
    assert_eq!(cluster.counters().shared_chunk_count, 2 * 7);
    cluster.remove("file").unwrap();
    cluster.wait_until(120 * SECOND, |cluster| cluster.list_file_holders(edited).is_empty());
    cluster.advance_time(120 * SECOND);
    assert_eq!(cluster.count_live_copies(copy), [6; 8]);
    assert_eq!(cluster.read("copy").unwrap(), Some(copy));
    cluster.remove("copy").unwrap();
    cluster.wait_until(120 * SECOND, |cluster| cluster.count_live_copies(original) == [0; 8]);
}

#[test]
fn peers_that_were_off_during_a_delete_return_with_the_only_copies_and_remove_them() {
    let mut cluster = Cluster::start(2, 14);
    let file = cluster.put_and_settle("file", 4);
    let absent_holders = cluster.list_file_holders(file)[..2].to_vec();
    cluster.apply_to_each(&absent_holders, Simulation::power_off);
    cluster.remove("file").unwrap();
    cluster.wait_until(120 * SECOND, |cluster| cluster.list_file_holders(file) == absent_holders);
    cluster.advance_time(120 * SECOND);
    cluster.apply_to_each(&absent_holders, Simulation::start_peer);
    for _ in 0..60 {
        assert_eq!(cluster.list_names(), [""; 0]);
        cluster.advance_time(SECOND);
    }
    assert_eq!(cluster.list_file_holders(file), []);
    assert_eq!(cluster.counters().pulled_chunk_count, 0);
}

#[test]
fn holders_remove_nothing_while_the_index_has_no_quorum_or_no_voter() {
    let mut cluster = Cluster::start(3, 20);
    let files: Vec<_> =
        (0..6).map(|index| cluster.put(&format!("file{index}"), 2).unwrap()).collect();
    cluster.set_message_filter(|_, _, message| matches!(message, PeerMessage::Consensus(_)));
    cluster.advance_time(120 * SECOND);
    let voters = cluster.list_voters(get_group());
    cluster.apply_to_each(&voters, Simulation::power_off);
    cluster.advance_time(UPLOAD_TIMEOUT + 60 * SECOND);
    assert_eq!(
        (cluster.counters().reclaimed_chunk_count, cluster.counters().dropped_chunk_count),
        (0, 0)
    );
    cluster.heal_network();
    cluster.apply_to_each(&voters, Simulation::start_peer);
    for (index, file) in files.into_iter().enumerate() {
        assert_eq!(cluster.read(&format!("file{index}")).unwrap(), Some(file));
    }
}

#[test]
fn writer_paused_around_the_upload_timeout_is_refused_or_commits_a_whole_file() {
    for pause in
        [UPLOAD_TIMEOUT - 30 * SECOND, UPLOAD_TIMEOUT + 2 * SECOND, UPLOAD_TIMEOUT + 120 * SECOND]
    {
        let mut cluster = Cluster::start(4, 7);
        let (client, path) = (cluster.client, build_path("file"));
        let write = cluster.start_operation(client, async move |io| io.put(&path, 8).await);
        let deadline = cluster.now() + SECOND;
        while cluster.list_peers().iter().all(|&id| cluster.count_stored_chunks(id) == 0) {
            assert!(cluster.handle_next_event(deadline));
        }
        assert!(!write.is_finished());
        cluster.pause_host(client);
        cluster.advance_time(pause);
        cluster.resume_host(client);
        let result = cluster.wait_for_operation(write).map_err(|error| error.kind());
        assert!(matches!(result, Ok(_) | Err(ErrorKind::Unavailable)), "{result:?}");
        cluster.advance_time(60 * SECOND);
        assert_eq!(cluster.read("file").unwrap(), result.ok());
        assert!(result.is_err() || pause < UPLOAD_TIMEOUT + 60 * SECOND);
    }
}
