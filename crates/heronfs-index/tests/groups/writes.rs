//! Acknowledgements, refusals, batching and reads.

use std::cell::RefCell;
use std::rc::Rc;

use heronfs_index::IndexInput;
use heronfs_proto::consensus::{MessageBody, RaftMessageKind};
use heronfs_proto::index::{
    BlobStatus, Consistency, IndexError, IndexRequest, Query, Reply, UPLOAD_TIMEOUT, UploadRequest,
};

use crate::cluster::{Cluster, milliseconds, seconds};
use crate::operations::{build_mkdir, build_stat};

fn is_append_with_entries(body: &MessageBody) -> bool {
    matches!(body, MessageBody::Raft(message) if !message.entries.is_empty())
}

#[test]
fn write_with_two_live_peers_is_refused_and_never_visible() {
    for (peer_count, writer_rank) in [(3, 0), (3, 1), (4, 0), (4, 1)] {
        let mut cluster = Cluster::with_group(1, peer_count);
        let voters = cluster.list_voters();
        let request = cluster.build_write(voters[writer_rank], vec![build_mkdir("a")]).unwrap();
        voters[2..].iter().for_each(|peer| cluster.power_off(*peer));
        let result = cluster.call(voters[writer_rank], request).result;
        assert!(matches!(result, Err(IndexError::Refused(_))), "{peer_count} peers: {result:?}");
        cluster.restart_all(&voters[2..]);
        cluster.wait_until_settled(peer_count);
        assert_eq!(cluster.read(voters[0], "a"), Ok(false));
    }
}

#[test]
fn three_peers_serve_reads_with_one_down() {
    let mut cluster = Cluster::with_group(2, 3);
    let voters = cluster.list_voters();
    cluster.write(voters[0], "a").unwrap();
    cluster.power_off(voters[0]);
    assert_eq!(cluster.read(voters[1], "a"), Ok(true));
}

#[test]
fn entry_on_two_of_three_peers_is_acknowledged_by_no_path() {
    let mut cluster = Cluster::with_group(3, 3);
    let voters = cluster.list_voters();
    let request = cluster.build_write(voters[0], vec![build_mkdir("a")]).unwrap();
    let IndexRequest::Mutate { request_id, .. } = request else { unreachable!() };
    let lagging_peer = voters[2];
    cluster.filter =
        Box::new(move |_, to, body| to != lagging_peer || !is_append_with_entries(body));
    for request in [request.clone(), IndexRequest::Abort(request_id)] {
        let result = cluster.call(voters[0], request).result;
        assert!(matches!(result, Err(IndexError::Unavailable(_))), "{result:?}");
    }
    cluster.heal();
    assert!(matches!(cluster.call(voters[1], request).result, Ok(Reply::Outcomes(_))));
}

#[test]
fn concurrent_writes_share_one_commit_and_reads_one_round() {
    let mut cluster = Cluster::with_group(4, 9);
    let leader = cluster.list_voters()[0];
    let writes: Vec<_> = (0..100)
        .map(|index| cluster.build_write(leader, vec![build_mkdir(&index.to_string())]).unwrap())
        .collect();
    let reads = vec![build_stat("0", Consistency::Linearizable); 100];
    // redb adds an fsync when it grows the file.
    for (requests, max_sync_count) in [(writes, 2), (reads, 0)] {
        cluster.run_for(milliseconds(50));
        let (sync_count, message_count) =
            (cluster.peers[leader].storage.count_syncs(), cluster.message_count);
        let tokens: Vec<_> =
            requests.into_iter().map(|request| cluster.send_request(leader, request)).collect();
        tokens
            .into_iter()
            .for_each(|token| drop(cluster.wait_for_index_response(token).result.unwrap()));
        assert!(cluster.peers[leader].storage.count_syncs() - sync_count <= max_sync_count);
        assert!(cluster.message_count - message_count <= 6 * 8);
    }
}

#[test]
fn isolated_follower_answers_only_tentative_reads() {
    let mut cluster = Cluster::with_group(5, 5);
    let voters = cluster.list_voters();
    cluster.isolate(&voters[4..]);
    cluster.write(voters[0], "a").unwrap();
    let tentative = cluster.call(voters[4], build_stat("a", Consistency::Tentative)).result;
    assert!(matches!(tentative, Err(IndexError::NotFound(_))));
    assert!(matches!(cluster.read(voters[4], "a"), Err(IndexError::Unavailable(_))));
}

#[test]
fn delayed_heartbeat_responses_do_not_confirm_a_read_on_a_deposed_leader() {
    let mut cluster = Cluster::with_group(6, 5);
    let voters = cluster.list_voters();
    let leader = voters[0];
    let report = cluster.get_report(leader).unwrap();
    let delayed = Rc::new(RefCell::new(Vec::new()));
    let recorded = delayed.clone();
    cluster.filter = Box::new(move |from, to, body| {
        if matches!(body, MessageBody::Raft(message) if message.kind == RaftMessageKind::HeartbeatResponse)
        {
            recorded.borrow_mut().push((from, body.clone()));
        }
        to != leader
    });
    cluster.send_request(leader, build_stat("a", Consistency::Linearizable));
    cluster.run_for(milliseconds(20));
    let delayed = delayed.take();
    cluster.isolate(&[leader]);
    cluster.write(voters[1], "a").unwrap();
    assert_eq!(
        cluster.get_report(leader).unwrap().leader,
        report.leader,
        "the old leader still leads"
    );

    let token = cluster.send_request(leader, build_stat("a", Consistency::Linearizable));
    cluster.run_for(milliseconds(1));
    assert_eq!(delayed.len(), 4);
    for (from, body) in delayed {
        let contact = cluster.peers[from].contact;
        let (sender_id, _) =
            report.configuration.list_voters().find(|(_, voter)| *voter == contact).unwrap();
        let message = heronfs_proto::consensus::ConsensusMessage {
            group_id: cluster.volume_id,
            sender_id,
            sender_address: contact.address,
            availability: Default::default(),
            disk: Default::default(),
            body: Box::new(body),
            wall_time: None,
            timestamps: None,
            epochs: Vec::new(),
            ancestry: Vec::new(),
        };
        cluster.inject(leader, IndexInput::Message { sender: contact.peer_id, message });
    }
    let result = cluster.wait_for_index_response(token).result;
    assert!(matches!(result, Err(IndexError::Unavailable(_))), "{result:?}");
}

#[test]
fn leader_expires_an_abandoned_upload() {
    let mut cluster = Cluster::with_group(7, 3);
    let begin = IndexRequest::Upload(UploadRequest::Begin {
        blob_count: 1,
        expected_bytes: 0,
        nonce: None,
    });
    let Ok(Reply::Uploads { blob_ids, .. }) = cluster.call(0, begin).result else {
        panic!("no upload")
    };
    for expected_status in [BlobStatus::Pending, BlobStatus::Dead] {
        let statuses = cluster.query(1, Query::GetBlobStatuses(blob_ids.clone()));
        assert_eq!(statuses, Ok(Reply::BlobStatuses(vec![expected_status])));
        cluster.run_for(UPLOAD_TIMEOUT + seconds(10));
    }
}

#[test]
fn follower_alone_reports_a_live_blob_but_not_a_dead_one() {
    let mut cluster = Cluster::with_group(8, 3);
    let voters = cluster.list_voters();
    let begin = UploadRequest::Begin { blob_count: 1, expected_bytes: 0, nonce: None };
    let Ok(Reply::Uploads { blob_ids, .. }) = cluster.call(0, IndexRequest::Upload(begin)).result
    else {
        panic!("no upload")
    };
    let query = Query::GetBlobStatuses(blob_ids.clone());
    let request = IndexRequest::Query { query, consistency: Consistency::Tentative };
    cluster.run_for(milliseconds(500));
    let message_count = cluster.message_count;
    let result = cluster.call(voters[1], request.clone()).result;
    assert_eq!(result, Ok(Reply::BlobStatuses(vec![BlobStatus::Pending])));
    cluster.run_for(milliseconds(500));
    assert_eq!(cluster.message_count, message_count);

    // The next leader commits and applies the blob's end, which is on only two peers.
    let lagging_peer = voters[2];
    cluster.filter =
        Box::new(move |_, to, body| to != lagging_peer || !is_append_with_entries(body));
    cluster.call(voters[0], IndexRequest::Upload(UploadRequest::Abandon(blob_ids)));
    cluster.pause(voters[0], seconds(5));
    cluster.run_for(seconds(10));
    for peer in [voters[0], voters[1]] {
        let result = cluster.call(peer, request.clone()).result;
        assert!(matches!(result, Err(IndexError::Unavailable(_))), "{result:?}");
    }
    cluster.heal();
    let result = cluster.call(voters[1], request).result;
    assert_eq!(result, Ok(Reply::BlobStatuses(vec![BlobStatus::Dead])));
}

#[test]
fn leader_refuses_the_forwarded_request_of_a_revoked_credential() {
    let mut cluster = Cluster::with_group(1, 3);
    let voters = cluster.list_voters();
    let request = cluster.build_write(voters[1], vec![build_mkdir("a")]).unwrap();
    cluster.inject(voters[0], IndexInput::RevokedNames(vec!["tester".to_owned()]));
    let result = cluster.call(voters[1], request).result;
    assert!(
        matches!(&result, Err(IndexError::Refused(it)) if it.contains("revoked")),
        "{result:?}"
    );
    assert_eq!(cluster.read(voters[1], "a"), Ok(false));
}
