//! The documented limits match the code, and input beyond them is refused.

use std::collections::BTreeMap;
use std::fs::File;

use futures::{StreamExt, TryStreamExt};
use heronfs_client::{Client, ClientConfig, Credential, Name};
use heronfs_net::{ConnectionKind, Network};
use heronfs_proto::index::{self, IndexRequest, Mutation, UploadRequest};
use heronfs_proto::read::{ReaderMessage, SourceMessage};
use heronfs_proto::{BlobId, Capability, MAX_CHUNKS_PER_BLOB, path, read};

use crate::fixture::{CHUNK_BYTES, TestCluster};

const USAGE: i32 = 2;

/// Parses the first quantity of a table cell, such as `4,096 bytes` or `16 MiB`.
fn parse_quantity(cell: &str) -> u64 {
    let mut words = cell.split([' ', ';']).filter(|word| !word.is_empty());
    let number: u64 = words.next().unwrap().replace(',', "").parse().unwrap();
    match words.next() {
        Some("KiB") => number << 10,
        Some("MiB") => number << 20,
        _ => number,
    }
}

#[test]
fn documented_limits_equal_the_constants() {
    macro_rules! list_constants {
        ($($path:path),* $(,)?) => {
            BTreeMap::from([$((stringify!($path).rsplit("::").next().unwrap(), $path as u64)),*])
        };
    }
    let constants = list_constants![
        path::MAX_NAME_BYTES,
        path::MAX_PATH_BYTES,
        path::MAX_PATH_DEPTH,
        MAX_CHUNKS_PER_BLOB,
        index::MAX_BLOBS_PER_VERSION,
        index::MAX_SLICES_PER_VERSION,
        index::MAX_METADATA_BYTES,
        index::MAX_PENDING_UPLOADS,
        index::MAX_MULTIPART_UPLOADS,
        index::MAX_LOCK_RECORDS,
        index::MAX_GRANTS,
        index::MAX_SNAPSHOTS,
        index::MAX_SNAPSHOT_NAME_BYTES,
        index::MAX_PROTECTIONS,
        index::MAX_BATCH_LENGTH,
        index::MAX_REQUEST_BYTES,
        index::MAX_PAGE_LENGTH,
        index::MAX_REVOCATIONS,
        index::MAX_GRANT_REMOVALS,
        heronfs_proto::MAX_MACHINE_COUNT,
        heronfs_proto::MAX_POSITION_COUNT,
        heronfs_proto::enrollment::MAX_TOKEN_COUNT,
        heronfs_net::MAX_ENROLLMENT_SESSIONS,
        heronfs_net::MAX_ENROLLMENT_MESSAGE_BYTES,
        read::MAX_QUEUED_BLOCKS,
        read::MAX_OPEN_BLOBS,
        heronfs_peer::MAX_ZONE_BYTES,
        heronfs_net::MAX_CREDENTIAL_NAME_BYTES,
        heronfs_net::MAX_PENDING_HANDSHAKES,
        heronfs_net::MAX_CLIENT_CONNECTIONS,
        heronfs_net::MAX_PEER_CONNECTIONS,
        heronfs_net::MAX_FRAME_BYTES,
        heronfs_net::MAX_CONTROL_MESSAGE_BYTES,
        heronfs_net::MAX_USER_MESSAGE_BYTES,
        heronfs_net::MAX_REASSEMBLY_BYTES,
        heronfs_net::MAX_CALLS_PER_CONNECTION,
    ];
    let rows = include_str!("../../../../docs/limits.md").lines().filter_map(|line| {
        let name = line.strip_suffix("` |")?.rsplit_once('`')?.1;
        Some((name, parse_quantity(line.split('|').nth(2)?)))
    });
    assert_eq!(BTreeMap::from_iter(rows), constants);
}

#[test]
fn paths_at_the_limits_work_and_longer_paths_and_files_are_refused() {
    let cluster = TestCluster::start(3);
    let longest_name = "n".repeat(path::MAX_NAME_BYTES);
    let deepest_path = vec!["d"; path::MAX_PATH_DEPTH].join("/");
    let longest_path = format!("{}/{}", vec!["p".repeat(200); 20].join("/"), "q".repeat(76));
    assert_eq!(longest_path.len(), path::MAX_PATH_BYTES);
    for (valid_path, suffix, limit) in [
        (longest_name, "n", path::MAX_NAME_BYTES),
        (deepest_path, "/d", path::MAX_PATH_DEPTH),
        (longest_path, "q", path::MAX_PATH_BYTES),
    ] {
        let valid_path = format!("/data/{valid_path}");
        cluster.put(&valid_path, b"content");
        cluster.assert_content(&valid_path, b"content");
        let invalid_path = format!("{valid_path}{suffix}");
        cluster.run(&["put", "-", &invalid_path]).expect_failure(USAGE, &limit.to_string());
    }

    let limit_bytes = u64::from(MAX_CHUNKS_PER_BLOB) * CHUNK_BYTES as u64;
    File::create(cluster.get_local_path("sparse")).unwrap().set_len(limit_bytes + 1).unwrap();
    cluster.run(&["put", "sparse", "/data/sparse"]).expect_failure(USAGE, &limit_bytes.to_string());
    assert_eq!(cluster.count_copies().unwrap().len(), 3);
}

#[test]
fn upload_beyond_the_pending_limit_is_refused_while_reads_continue() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/file", b"content");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let credential = Credential::load(cluster.admin_credential_path()).unwrap();
        let client = Client::new(&credential, ClientConfig::new(cluster.seeds().to_vec())).unwrap();
        let volume: Name = "data".parse().unwrap();
        let begin_uploads = |blob_count| {
            let request = UploadRequest::Begin { blob_count, expected_bytes: 0, nonce: None };
            client.call_index(&volume, IndexRequest::Upload(request))
        };
        // A hedged request allocates twice, so the number of requests that fit is not fixed.
        for blob_count in [index::MAX_BATCH_LENGTH as u32, 1] {
            let requests = futures::stream::repeat(blob_count).map(begin_uploads);
            let result = requests.buffer_unordered(8).try_for_each(async |_| Ok(())).await;
            let message = result.unwrap_err().to_string();
            assert!(message.contains("pending uploads"), "{message}");
        }
    });
    let cause = index::MAX_PENDING_UPLOADS.to_string();
    cluster.run_with_input(&["put", "-", "/data/new"], b"content").expect_failure(USAGE, &cause);
    cluster.assert_content("/data/file", b"content");
}

#[test]
fn oversized_batches_and_block_requests_are_refused_with_their_limit() {
    let cluster = TestCluster::start(3);
    let blob_id: BlobId =
        cluster.put("/data/file", b"content")["blobs"][0].as_str().unwrap().parse().unwrap();
    let open_blob = |sequence| ReaderMessage::Open {
        blob_id: BlobId { sequence, ..blob_id },
        capability: Capability::default(),
    };
    let blocks = 0..read::MAX_QUEUED_BLOCKS as u32 + 1;
    let cases = [
        (
            vec![open_blob(blob_id.sequence), ReaderMessage::Get { blob_id, blocks }],
            "1024 queued blocks",
        ),
        ((0..=read::MAX_OPEN_BLOBS as u64).map(open_blob).collect(), "4096 open blobs"),
    ];
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let credential = Credential::load(cluster.admin_credential_path()).unwrap();
        let network = Network::new(&credential).unwrap();
        for (messages, expected_cause) in cases {
            let mut connection =
                network.connect(cluster.seeds()[0].into(), ConnectionKind::Read).await.unwrap();
            for message in messages {
                connection.write_frame(&message).await.unwrap();
            }
            let error = connection.read_frame::<SourceMessage>().await.unwrap_err();
            assert!(error.to_string().contains(expected_cause), "{error}");
        }

        let client = Client::new(&credential, ClientConfig::new(cluster.seeds().to_vec())).unwrap();
        let volume: Name = "data".parse().unwrap();
        let result = client.mutate_batch(&volume, vec![Mutation::ConfirmRecovery; 100_000]).await;
        assert!(result.unwrap_err().to_string().contains("is 100000, the limit is 256"));
    });
    cluster.assert_content("/data/file", b"content");
}
