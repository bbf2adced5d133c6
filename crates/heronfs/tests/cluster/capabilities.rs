//! What holders and sharing readers accept from a client that speaks their protocols directly.

use std::io::Read;
use std::net::SocketAddr;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use heronfs_client::sequence::Allocation;
use heronfs_client::{Client, ClientConfig};
use heronfs_net::{ConnectError, Connection, ConnectionKind, Credential, FrameError, Network};
use heronfs_proto::control::Subject;
use heronfs_proto::hash_tree::hash_block;
use heronfs_proto::index::{IndexRequest, Mutation, Opened, Query, Reply, UploadRequest};
use heronfs_proto::path::{Name, RemotePath};
use heronfs_proto::read::{LoadRequest, MissingCause, ReaderMessage, SourceMessage};
use heronfs_proto::{Access, BLOCK_BYTES, BlobId, BootTime, Capability, ChunkId, Contact, RingKey};
use heronfs_transfer::{Bundler, Chain, OutgoingChunk, UploadError, Uploader};

use crate::access_control::{
    DENIED, FILE, REVOCATION_BOUND, create_credential, create_foreign_admin, create_user,
    grant_access, run_as,
};
use crate::administration::create_admin_client;
use crate::fixture::{CHUNK_BYTES, KillOnDrop, TestCluster, generate_content, wait_until};

/// Enough for a reader to share the file, and little enough for it to keep the first block while no
/// other reader has joined.
const SHARED_FILE_BYTES: usize = 8 << 20;

fn load_credential(cluster: &TestCluster, name: &str) -> Credential {
    Credential::load(cluster.get_local_path(format!("{name}.pem"))).unwrap()
}

fn create_client(cluster: &TestCluster, name: &str) -> Client {
    Client::new(&load_credential(cluster, name), ClientConfig::new(cluster.seeds().to_vec()))
        .unwrap()
}

/// A `cat` whose output is not consumed, so that it keeps sharing the start of [`FILE`].
struct SharingReader {
    process: Child,
    address: SocketAddr,
}

impl SharingReader {
    fn start(cluster: &TestCluster) -> Self {
        // No other process binds this address, so the port that a peer has reserved is free on it.
        let port = cluster.peers()[0].address().port();
        let address = SocketAddr::from(([127, 255, 255, 1], port));
        let mut command =
            cluster.build_command(&["cat", FILE, "--share-listen", &address.to_string()]);
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        process.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        Self { process, address }
    }
}

impl Drop for SharingReader {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// Speaks the block protocol directly, as a modified client would.
pub struct BlockClient {
    pub runtime: tokio::runtime::Runtime,
    pub blob_id: BlobId,
}

impl BlockClient {
    fn fetch_capability(&self, cluster: &TestCluster, name: &str, path: &str) -> Capability {
        self.runtime.block_on(async {
            let client = create_client(cluster, name);
            let RemotePath { volume, path } = path.parse().unwrap();
            match client.query(&volume, Query::build_open(path, None, 0..1)).await {
                Ok(Reply::Opened(Opened { capability, .. })) => capability,
                reply => panic!("expected an opened file, got {reply:?}"),
            }
        })
    }

    fn begin_upload(&self, cluster: &TestCluster) -> Allocation {
        self.runtime.block_on(async {
            let volume: Name = "data".parse().unwrap();
            let begin = UploadRequest::Begin { blob_count: 1, expected_bytes: 0, nonce: None };
            let client = create_client(cluster, "analyst");
            let reply = client.call_index(&volume, IndexRequest::Upload(begin)).await.unwrap();
            Allocation::list_from_reply(reply, BootTime::now()).unwrap().remove(0)
        })
    }

    fn upload_chunk(
        &self,
        cluster: &TestCluster,
        blob_id: BlobId,
        index: u32,
        capability: &Capability,
    ) -> Result<(), UploadError> {
        let look_up = async { create_client(cluster, "analyst").look_up_swarm(RingKey(0)).await };
        let holders = self.runtime.block_on(look_up).unwrap();
        self.upload_to(&load_credential(cluster, "analyst"), holders, blob_id, index, capability)
    }

    pub fn upload_to(
        &self,
        credential: &Credential,
        holders: Vec<Contact>,
        blob_id: BlobId,
        index: u32,
        capability: &Capability,
    ) -> Result<(), UploadError> {
        self.runtime.block_on(async {
            let block_index = u64::from(index) * (CHUNK_BYTES / BLOCK_BYTES) as u64;
            let chunk = OutgoingChunk {
                chunk_id: ChunkId { blob_id, index },
                data: b"appended".as_slice().into(),
                block_hashes: vec![hash_block(block_index, b"appended")],
                capability: capability.clone(),
            };
            let uploader = Uploader::new(Network::new(credential).unwrap());
            uploader.upload_chunk(&Chain::new(holders, 3), chunk).await.map(drop)
        })
    }

    pub fn connect(
        &self,
        credential: &Credential,
        source: SocketAddr,
    ) -> Result<Connection, String> {
        let network = Network::new(credential).unwrap();
        let connecting = async {
            match network.connect(source.into(), ConnectionKind::Read).await {
                Err(ConnectError::NotPeer { .. }) => network.connect_to_reader(source).await,
                result => result,
            }
        };
        self.runtime.block_on(connecting).map_err(|error| error.to_string())
    }

    /// Requests the first block. The error is the cause of the refusal.
    pub fn read_block(
        &self,
        connection: &mut Connection,
        capability: &Capability,
    ) -> Result<(), String> {
        let (blob_id, capability) = (self.blob_id, capability.clone());
        let reply = self.runtime.block_on(async {
            connection.write_frame(&ReaderMessage::Open { blob_id, capability }).await?;
            // After a refusal these writes can fail, and the read names the cause.
            let request = LoadRequest { blob_id, blocks: 0..1, slack_micros: 0, class: None };
            let _ = connection.write_frame(&ReaderMessage::Load(request)).await;
            let get = ReaderMessage::Get { blob_id, blocks: 0..1 };
            let _ = connection.write_frame(&get).await;
            let deadline = BootTime::now() + Duration::from_secs(10);
            let reply = loop {
                match connection.read_frame().await? {
                    SourceMessage::Status(_)
                    | SourceMessage::Buffer { .. }
                    | SourceMessage::RetainsCapabilities => {}
                    // The kernel has evicted the chunk's pages, so the load waits for the disk.
                    SourceMessage::Missing { cause: MissingCause::NotLoaded, .. }
                        if BootTime::now() < deadline =>
                    {
                        tokio::time::sleep(Duration::from_millis(10)).await;
                        let _ = connection.write_frame(&get).await;
                    }
                    reply => break reply,
                }
            };
            if let SourceMessage::Block(header) = &reply {
                let mut payload = vec![0; header.length as usize];
                tokio::io::AsyncReadExt::read_exact(connection, &mut payload).await?;
            }
            Ok::<_, FrameError>(reply)
        });
        match reply.map_err(|error| error.to_string())? {
            SourceMessage::Block(_) => Ok(()),
            SourceMessage::Denied(cause) => Err(cause),
            reply => panic!("expected a block or a refusal, got {reply:?}"),
        }
    }
}

#[test]
fn holders_and_sharing_readers_require_a_capability_and_follow_revocations() {
    let cluster = TestCluster::start(3);
    let entry = cluster.put(FILE, &generate_content("shared", SHARED_FILE_BYTES));
    cluster.put("/data/other", b"other");
    create_user(&cluster, "analyst", "read");
    create_credential(&cluster, "user", "ungranted");
    create_foreign_admin(&cluster);
    let sharing_reader = SharingReader::start(&cluster);
    let sources = [cluster.peers()[1].address(), sharing_reader.address];

    let blob_id = entry["blobs"][0].as_str().unwrap().parse().unwrap();
    let client = BlockClient { runtime: tokio::runtime::Runtime::new().unwrap(), blob_id };
    let capability = client.fetch_capability(&cluster, "analyst", FILE);
    let expect_refusal = |name: &str, source, capability: &Capability, cause: &str| {
        let connection = client.connect(&load_credential(&cluster, name), source);
        let result =
            connection.and_then(|mut connection| client.read_block(&mut connection, capability));
        assert!(
            result.as_ref().is_err_and(|text| text.contains(cause)),
            "{name}, {source}: {result:?}"
        );
    };
    let other_capability = client.fetch_capability(&cluster, "analyst", "/data/other");
    let mut open_connections = sources.map(|source| {
        expect_refusal("ungranted", source, &Capability::default(), "no capability");
        expect_refusal("ungranted", source, &capability, "another key");
        expect_refusal("analyst", source, &other_capability, "does not grant");
        expect_refusal("foreign/admin", source, &capability, "another cluster");
        let mut connection = client.connect(&load_credential(&cluster, "analyst"), source).unwrap();
        client.read_block(&mut connection, &capability).unwrap();
        connection
    });

    let start = Instant::now();
    cluster.run(&["credential", "revoke", "analyst"]).expect_success();
    for (connection, source) in open_connections.iter_mut().zip(sources) {
        wait_until(|| {
            client.read_block(connection, &capability).err().ok_or("still served".into())
        });
        println!("{source} refused the open connection after {:?}", start.elapsed());
        expect_refusal("analyst", source, &capability, "revoked");
    }
    run_as(&cluster, "analyst", &["stat", FILE]).expect_failure(DENIED, "revoked");
    assert!(start.elapsed() < REVOCATION_BOUND);
}

#[test]
fn holders_and_sharing_readers_refuse_the_capabilities_of_a_removed_grant() {
    let cluster = TestCluster::start(3);
    let entry = cluster.put(FILE, &generate_content("shared", SHARED_FILE_BYTES));
    create_user(&cluster, "analyst", "write");
    let sharing_reader = SharingReader::start(&cluster);
    let sources = [cluster.peers()[1].address(), sharing_reader.address];
    let blob_id = entry["blobs"][0].as_str().unwrap().parse().unwrap();
    let client = BlockClient { runtime: tokio::runtime::Runtime::new().unwrap(), blob_id };
    let connect = |source| client.connect(&load_credential(&cluster, "analyst"), source).unwrap();
    let capability = client.fetch_capability(&cluster, "analyst", FILE);
    let allocation = client.begin_upload(&cluster);
    client.upload_chunk(&cluster, allocation.blob_id, 0, &allocation.capability).unwrap();

    grant_access(&cluster, "analyst", "read");
    let result = client.upload_chunk(&cluster, allocation.blob_id, 1, &allocation.capability);
    assert!(matches!(result, Err(UploadError::Denied(_))), "{result:?}");
    let mut open_connections = sources.map(connect);
    for connection in &mut open_connections {
        client.read_block(connection, &capability).unwrap();
    }

    let start = Instant::now();
    grant_access(&cluster, "analyst", "none");
    for (connection, source) in open_connections.iter_mut().zip(sources) {
        let cause = wait_until(|| {
            client.read_block(connection, &capability).err().ok_or("still served".into())
        });
        println!("{source} refused the open connection after {:?}", start.elapsed());
        assert!(cause.contains("was removed"), "{cause}");
    }
    assert!(start.elapsed() < REVOCATION_BOUND);

    grant_access(&cluster, "analyst", "read");
    let new_capability = client.fetch_capability(&cluster, "analyst", FILE);
    for source in sources {
        let cause = client.read_block(&mut connect(source), &capability).unwrap_err();
        assert!(cause.contains("was removed"), "{cause}");
        client.read_block(&mut connect(source), &new_capability).unwrap();
    }
}

#[test]
fn holders_refuse_a_removed_grant_whose_command_ended_after_its_commit() {
    let cluster = TestCluster::start(3);
    let blob_id = cluster.put(FILE, b"content")["blobs"][0].as_str().unwrap().parse().unwrap();
    create_user(&cluster, "analyst", "read");
    let client = BlockClient { runtime: tokio::runtime::Runtime::new().unwrap(), blob_id };
    let capability = client.fetch_capability(&cluster, "analyst", FILE);
    let (admin, volume) = (create_admin_client(&cluster, &client.runtime), "data".parse::<Name>());
    let mutation = Mutation::Grant { user: "analyst".to_owned(), access: Access::None };
    client.runtime.block_on(admin.mutate(&volume.unwrap(), mutation)).unwrap();
    for peer in cluster.peers() {
        let credential = load_credential(&cluster, "analyst");
        let mut connection = client.connect(&credential, peer.address()).unwrap();
        let cause = wait_until(|| {
            client.read_block(&mut connection, &capability).err().ok_or("still served".into())
        });
        assert!(cause.contains("was removed"), "{cause}");
    }
}

/// Stores [`FILE`], overwrites a part of its first block as "analyst", and returns its content.
fn create_edited_file(cluster: &TestCluster, length: usize) -> (BlockClient, Vec<u8>) {
    let mut content = generate_content("edited", length);
    let blob_id = cluster.put(FILE, &content)["blobs"][0].as_str().unwrap().parse().unwrap();
    create_user(cluster, "analyst", "write");
    let client = BlockClient { runtime: tokio::runtime::Runtime::new().unwrap(), blob_id };
    let unchanged_ranges = [21..500_000, 500_021..content.len() as u64];
    content[..21].fill(0);
    content[500_000..500_021].fill(0);
    client.runtime.block_on(async {
        let (writer, path) = (create_client(cluster, "analyst"), FILE.parse().unwrap());
        let base = writer.stat(&path).await.unwrap();
        let splice = writer.prepare_splice(&base, &unchanged_ranges, base.size).await.unwrap();
        let mut upload = writer.start_upload(&path.volume, 0);
        for range in &splice.upload_ranges {
            upload.write(&content[range.start as usize..range.end as usize]).await.unwrap();
        }
        let mut stored = upload.finish().await.unwrap();
        stored.set_splice(splice);
        writer.commit(&path, stored, Default::default()).await.unwrap();
    });
    (client, content)
}

#[test]
fn holder_refuses_an_overwritten_block_once_its_version_is_discarded() {
    let cluster = TestCluster::start(3);
    let (client, content) = create_edited_file(&cluster, 16 * BLOCK_BYTES);
    let read_first_block = || {
        let connection =
            client.connect(&load_credential(&cluster, "analyst"), cluster.peers()[0].address());
        client.read_block(&mut connection?, &client.fetch_capability(&cluster, "analyst", FILE))
    };
    read_first_block().unwrap();
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    let cause = wait_until(|| read_first_block().err().ok_or("still served".into()));
    assert!(cause.contains("excludes blocks"), "{cause}");
    assert!(run_as(&cluster, "analyst", &["cat", FILE]).expect_success() == content);
}

#[test]
#[ignore = "waits 11 minutes for the expiry and for the peers to store it"]
fn capability_from_before_a_discard_expires_and_a_stalled_read_continues() {
    let cluster = TestCluster::start(3);
    let (client, content) = create_edited_file(&cluster, 160 << 20);
    let capability = client.fetch_capability(&cluster, "analyst", FILE);
    let mut command = cluster.build_command(&["cat", FILE, "--credential=analyst.pem"]);
    let mut stalled = KillOnDrop(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut output = vec![0];
    stalled.0.stdout.as_mut().unwrap().read_exact(&mut output).unwrap();
    let read_everywhere = || {
        Vec::from_iter(cluster.peers().iter().map(|peer| {
            let connection = client.connect(&load_credential(&cluster, "analyst"), peer.address());
            client.read_block(&mut connection?, &capability)
        }))
    };
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    assert_eq!(read_everywhere(), [Ok(()), Ok(()), Ok(())]);

    std::thread::sleep(Duration::from_mins(11));
    let expected = vec![Err("the capability has expired".to_owned()); 3];
    assert_eq!(read_everywhere(), expected);
    cluster.kill_peers(&[0, 1, 2]);
    cluster.restart_peers(&[0, 1, 2]).unwrap();
    assert_eq!(read_everywhere(), expected);
    stalled.0.stdout.as_mut().unwrap().read_to_end(&mut output).unwrap();
    assert!(stalled.0.wait().unwrap().success() && output == content);
}

#[test]
#[ignore = "waits up to 7 minutes for the expiry"]
fn capability_for_a_volume_with_one_segment_expires_at_all_six_holders() {
    let cluster = TestCluster::start(6);
    let (client, _) = create_edited_file(&cluster, 16 * BLOCK_BYTES);
    let capability = client.fetch_capability(&cluster, "analyst", FILE);
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    std::thread::sleep(Duration::from_mins(5));
    wait_until(|| {
        let results = Vec::from_iter(cluster.peers().iter().map(|peer| {
            let connection = client.connect(&load_credential(&cluster, "analyst"), peer.address());
            client.read_block(&mut connection?, &capability)
        }));
        let expected = vec![Err("the capability has expired".to_owned()); 6];
        (results == expected).then_some(()).ok_or(format!("{results:?}"))
    });
}

#[test]
fn holder_refuses_an_upload_with_a_read_capability_or_beyond_its_reservation() {
    let cluster = TestCluster::start(3);
    let blob_id = cluster.put(FILE, b"original")["blobs"][0].as_str().unwrap().parse().unwrap();
    create_user(&cluster, "analyst", "write");
    cluster.run(&["volume", "quota", "data", "1GB"]).expect_success();
    let client = BlockClient { runtime: tokio::runtime::Runtime::new().unwrap(), blob_id };
    let allocation = client.begin_upload(&cluster);
    for (blob_id, capability) in [
        (blob_id, client.fetch_capability(&cluster, "analyst", FILE)),
        (allocation.blob_id, allocation.capability),
    ] {
        let result = client.upload_chunk(&cluster, blob_id, 1, &capability);
        assert!(matches!(result, Err(UploadError::Denied(_))), "{result:?}");
    }
    assert_eq!(cluster.count_copies().unwrap().len(), 1);
}

#[test]
#[should_panic(expected = "a capability from before the discard still reads")]
fn earlier_capability_ends_with_the_discard_of_its_version() {
    let cluster = TestCluster::start(3);
    let (client, _) = create_edited_file(&cluster, 16 * BLOCK_BYTES);
    let read_first_block = |capability: &Capability| {
        let connection =
            client.connect(&load_credential(&cluster, "analyst"), cluster.peers()[0].address());
        client.read_block(&mut connection?, capability)
    };
    let capability = client.fetch_capability(&cluster, "analyst", FILE);
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    wait_until(|| {
        let result = read_first_block(&client.fetch_capability(&cluster, "analyst", FILE));
        result.err().ok_or("the version is retained".into())
    });
    assert!(
        read_first_block(&capability).is_err(),
        "a capability from before the discard still reads"
    );
}

#[test]
fn holder_refuses_every_upload_to_a_volume_at_its_quota() {
    upload_first_block_at_quota("7d");
}

#[test]
#[should_panic(expected = "the first block of an upload is not charged")]
fn holder_refuses_every_upload_to_a_volume_at_its_quota_without_retention() {
    upload_first_block_at_quota("0s");
}

#[test]
fn bundle_stores_no_chunk_outside_its_capability_and_replaces_none() {
    let cluster = TestCluster::start(3);
    create_user(&cluster, "analyst", "write");
    // With one thread, a bundle starts only once all its chunks are added.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let (client, volume) =
            (create_client(&cluster, "analyst"), "data".parse::<Name>().unwrap());
        let request = Allocation::build_pack_request(8, &mut rand::rng());
        let reply = client.call_index(&volume, request).await.unwrap();
        let Allocation { blob_id, capability, .. } =
            Allocation::list_from_reply(reply, BootTime::now()).unwrap().remove(0);
        let chain = Chain::new(client.look_up_swarm(RingKey(0)).await.unwrap(), 3);
        let network = Network::new(&load_credential(&cluster, "analyst")).unwrap();
        let chunk_size = network.parameters().chunk_size;
        let bundler = Bundler::new(Uploader::new(network), chunk_size);
        let build_id = |number| ChunkId {
            blob_id: BlobId { sequence: blob_id.sequence + number, ..blob_id },
            index: 0,
        };
        // Four uploads are sent alone, so the last two share a bundle.
        let upload_bundle = async |chunks: [(u64, &'static [u8]); 2]| {
            let uploads =
                [(0, b"0".as_slice()); 4].into_iter().chain(chunks).map(|(number, data)| {
                    let (chunk_id, block_hashes) = (build_id(number), vec![hash_block(0, data)]);
                    let capability = capability.clone();
                    let chunk =
                        OutgoingChunk { chunk_id, data: data.into(), block_hashes, capability };
                    bundler.upload_chunk(&chain, chunk)
                });
            futures::future::join_all(uploads).await.pop().unwrap().map(|it| it.holders.len())
        };
        assert_eq!(upload_bundle([(1, b"1"), (2, b"2")]).await, Ok(3));
        assert_eq!(
            upload_bundle([(1, b"1"), (8, b"8")]).await,
            Err(UploadError::Denied(build_id(8)))
        );
        assert!(upload_bundle([(1, b"1"), (2, b"X")]).await.is_err());
        for chunk in cluster.peers().iter().flat_map(|peer| peer.list_chunks().unwrap()) {
            let number = chunk.chunk_id.blob_id.sequence - blob_id.sequence;
            assert!(number < 3 && std::fs::read(chunk.path).unwrap()[0] == b'0' + number as u8);
        }
    });
}

/// Every holder of a chunk gets the writer's capability, and can upload other content with it.
#[test]
fn concurrent_upload_does_not_replace_a_chunk_that_was_reported_as_stored() {
    const BLOB_COUNT: u32 = 16;
    let cluster = TestCluster::start(3);
    create_user(&cluster, "analyst", "write");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = create_client(&cluster, "analyst");
        let request = Allocation::build_pack_request(BLOB_COUNT, &mut rand::rng());
        let reply = client.call_index(&"data".parse::<Name>().unwrap(), request).await.unwrap();
        let holders = client.look_up_swarm(RingKey(0)).await.unwrap();
        let network = Network::new(&load_credential(&cluster, "analyst")).unwrap();
        let upload_chunk = async |allocation: &Allocation, data: &'static [u8]| {
            let chunk_id = ChunkId { blob_id: allocation.blob_id, index: 0 };
            let (block_hashes, capability) =
                (vec![hash_block(0, data)], allocation.capability.clone());
            let chunk = OutgoingChunk { chunk_id, data: data.into(), block_hashes, capability };
            let (uploader, chain) =
                (Uploader::new(network.clone()), Chain::new(holders.clone(), 3));
            uploader.upload_chunk(&chain, chunk).await.ok().map(|_| (chunk_id, data))
        };
        let allocations = Allocation::list_from_reply(reply, BootTime::now()).unwrap();
        let uploads = (allocations.iter())
            .flat_map(|allocation| [b"a", b"b"].map(|data| upload_chunk(allocation, data)));
        let results = futures::future::join_all(uploads).await;
        for peer in cluster.peers() {
            let chunks = peer.list_chunks().unwrap();
            assert_eq!(chunks.len(), BLOB_COUNT as usize);
            for (chunk_id, data) in results.iter().flatten() {
                let chunk = chunks.iter().find(|chunk| chunk.chunk_id == *chunk_id).unwrap();
                assert!(std::fs::read(&chunk.path).unwrap().starts_with(data), "{chunk_id}");
            }
        }
    });
}

#[test]
fn last_bytes_of_a_quota_are_usable_and_a_file_without_retention_can_shrink_at_it() {
    let cluster = TestCluster::start(3);
    cluster.run(&["volume", "quota", "data", "8B"]).expect_success();
    cluster.put(FILE, b"full");
    cluster.put("/data/other", b"last");
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    cluster.put(FILE, b"new");
}

fn upload_first_block_at_quota(retention: &str) {
    let cluster = TestCluster::start(3);
    cluster.run(&["volume", "retention", "data", retention]).expect_success();
    let blob_id = cluster.put(FILE, b"full")["blobs"][0].as_str().unwrap().parse().unwrap();
    create_user(&cluster, "analyst", "write");
    cluster.run(&["volume", "quota", "data", "5B"]).expect_success();
    let client = BlockClient { runtime: tokio::runtime::Runtime::new().unwrap(), blob_id };
    let Allocation { blob_id, capability, .. } = client.begin_upload(&cluster);
    let result = client.upload_chunk(&cluster, blob_id, 0, &capability);
    assert!(result.is_err(), "the first block of an upload is not charged");
}

#[test]
#[should_panic(expected = "a lookup confirms the name")]
fn lookup_does_not_tell_a_user_without_a_grant_that_a_volume_exists() {
    let cluster = TestCluster::start(3);
    create_credential(&cluster, "user", "analyst");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = create_client(&cluster, "analyst");
        let look_up = |name| client.look_up(Subject::Voters(RingKey::from_volume_name(name)));
        let (existing, missing) =
            (look_up("data").await.unwrap(), look_up("absent").await.unwrap());
        assert!(existing == missing, "a lookup confirms the name");
    });
}
