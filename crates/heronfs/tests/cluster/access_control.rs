//! Grants, quotas, revocation, fleet rotation and the backup of the CA key.

use std::fs;
use std::io::Read;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use heronfs_client::{Client, ClientConfig};
use heronfs_net::{Connection, Credential, FrameError, Network};
use heronfs_proto::index::{Opened, Query, Reply};
use heronfs_proto::path::RemotePath;
use heronfs_proto::read::{ReaderMessage, SourceMessage};
use heronfs_proto::{BlobId, Capability};

use crate::fixture::{
    CHUNK_BYTES, Finished, TestCluster, build_bare_command, generate_content, run_command,
    wait_until,
};

const DENIED: i32 = 6;
const REVOCATION_BOUND: Duration = Duration::from_secs(60);
const FILE: &str = "/data/file";

/// Creates `<name>.pem` in the test's directory.
fn create_credential(cluster: &TestCluster, role: &str, name: &str) {
    let output = format!("{name}.pem");
    let arguments = ["credential", "create", "--role", role, "--name", name, "--output", &output];
    cluster.run(&arguments).expect_success();
}

fn grant_access(cluster: &TestCluster, user: &str, access: &str) {
    cluster.run(&["volume", "grant", "data", user, "--access", access]).expect_success();
}

fn create_user(cluster: &TestCluster, name: &str, access: &str) {
    create_credential(cluster, "user", name);
    grant_access(cluster, name, access);
}

/// Runs a command with `<name>.pem`, and with `input` as its standard input.
fn run_as(cluster: &TestCluster, name: &str, arguments: &[&str]) -> Finished {
    let mut command = cluster.build_command(arguments);
    run_command(command.env("HERONFS_CREDENTIAL", format!("{name}.pem")), b"input")
}

fn load_credential(cluster: &TestCluster, name: &str) -> Credential {
    Credential::load(cluster.get_local_path(format!("{name}.pem"))).unwrap()
}

fn create_foreign_admin(cluster: &TestCluster) {
    cluster.run(&["init", "foreign"]).expect_success();
}

#[test]
fn index_enforces_grants_and_roles() {
    let cluster = TestCluster::start(3);
    cluster.put(FILE, b"secret");
    create_credential(&cluster, "user", "analyst");
    create_foreign_admin(&cluster);
    fs::copy(cluster.directory().join("credentials/peer.pem"), cluster.get_local_path("fleet.pem"))
        .unwrap();
    let reads: [&[&str]; 4] =
        [&["cat", FILE], &["ls", "/data"], &["stat", FILE], &["stat", "/data/absent"]];
    let writes: [&[&str]; 4] =
        [&["put", "-", FILE], &["mkdir", "/data/new"], &["mv", FILE, "/data/new"], &["rm", FILE]];

    for arguments in reads.iter().chain(&writes) {
        run_as(&cluster, "analyst", arguments).expect_failure(DENIED, "permission denied");
        run_as(&cluster, "foreign/admin", arguments).expect_failure(DENIED, "another cluster");
    }
    assert!(run_as(&cluster, "analyst", &["volume", "list"]).expect_success().is_empty());

    grant_access(&cluster, "analyst", "read");
    assert_eq!(run_as(&cluster, "analyst", &["cat", FILE]).expect_success(), b"secret");
    for arguments in writes {
        run_as(&cluster, "analyst", arguments).expect_failure(DENIED, "permission denied");
    }

    grant_access(&cluster, "analyst", "write");
    run_as(&cluster, "analyst", &["put", "-", FILE]).expect_success();
    cluster.assert_content(FILE, b"input");
    let volume = cluster.run(&["volume", "list", "--json"]).expect_json();
    assert_eq!(volume["grants"]["analyst"], "write");

    let peer_address = cluster.peers()[0].address().to_string();
    let administration: [&[&str]; 8] = [
        &["volume", "create", "other"],
        &["volume", "grant", "data", "other", "--access", "read"],
        &["volume", "quota", "data", "1GB"],
        &["volume", "retention", "data", "0s"],
        &["credential", "revoke", "other"],
        &["credential", "create", "--role", "admin", "--name", "other", "--output", "other.pem"],
        &["scrub", "--peer", &peer_address],
        &["retire", &peer_address],
    ];
    for arguments in administration {
        for name in ["analyst", "fleet"] {
            run_as(&cluster, name, arguments).expect_failure(DENIED, "");
        }
    }

    grant_access(&cluster, "analyst", "none");
    run_as(&cluster, "analyst", &["cat", FILE]).expect_failure(DENIED, "permission denied");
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

#[test]
fn revocation_ends_a_running_read() {
    let cluster = TestCluster::start(6);
    // Larger than the read-ahead, so the read needs the holders after the revocation.
    cluster.put(FILE, &generate_content("revoked", 72 << 20));
    create_user(&cluster, "analyst", "read");
    let mut command = cluster.build_command(&["cat", FILE]);
    command.env("HERONFS_CREDENTIAL", "analyst.pem").stdout(Stdio::piped()).stderr(Stdio::null());
    let mut process = command.spawn().unwrap();
    let mut output = process.stdout.take().unwrap();
    output.read_exact(&mut [0]).unwrap();
    cluster.run(&["credential", "revoke", "analyst"]).expect_success();
    std::thread::spawn(move || std::io::copy(&mut output, &mut std::io::sink()));
    let status = wait_until(|| process.try_wait().unwrap().ok_or("cat is running".to_owned()));
    assert_eq!(status.code(), Some(DENIED));
}

/// Speaks the block protocol directly, as a modified client would.
struct BlockClient {
    runtime: tokio::runtime::Runtime,
    blob_id: BlobId,
}

impl BlockClient {
    fn fetch_capability(&self, cluster: &TestCluster, name: &str, path: &str) -> Capability {
        self.runtime.block_on(async {
            let config = ClientConfig::new(cluster.seeds().to_vec());
            let client = Client::new(&load_credential(cluster, name), config).unwrap();
            let RemotePath { volume, path } = path.parse().unwrap();
            match client.query(&volume, Query::Open { path, version: None, range: 0..1 }).await {
                Ok(Reply::Opened(Opened { capability, .. })) => capability,
                reply => panic!("expected an opened file, got {reply:?}"),
            }
        })
    }

    fn connect(&self, credential: &Credential, source: SocketAddr) -> Result<Connection, String> {
        let network = Network::new(credential).unwrap();
        self.runtime.block_on(network.connect_to_reader(source)).map_err(|error| error.to_string())
    }

    /// Requests the first block. The error is the cause of the refusal.
    fn read_block(
        &self,
        connection: &mut Connection,
        capability: &Capability,
    ) -> Result<(), String> {
        let (blob_id, capability) = (self.blob_id, capability.clone());
        let reply = self.runtime.block_on(async {
            connection.write_frame(&ReaderMessage::Open { blob_id, capability }).await?;
            // After a refusal this write can fail, and the read names the cause.
            let _ = connection.write_frame(&ReaderMessage::Get { blob_id, blocks: 0..1 }).await;
            let reply = connection.read_frame().await?;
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
    let entry = cluster.put(FILE, &generate_content("shared", 24 << 20));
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
fn holder_refuses_an_upload_with_a_read_capability() {
    let cluster = TestCluster::start(3);
    let blob_id = cluster.put(FILE, b"original")["blobs"][0].as_str().unwrap().parse().unwrap();
    create_user(&cluster, "analyst", "read");
    let client = BlockClient { runtime: tokio::runtime::Runtime::new().unwrap(), blob_id };
    let capability = client.fetch_capability(&cluster, "analyst", FILE);
    let result = client.runtime.block_on(async {
        let credential = load_credential(&cluster, "analyst");
        let peers = Client::new(&credential, ClientConfig::new(cluster.seeds().to_vec())).unwrap();
        let holders = peers.look_up_swarm(heronfs_proto::RingKey(0)).await.unwrap();
        let chunk = heronfs_transfer::OutgoingChunk {
            chunk_id: heronfs_proto::ChunkId { blob_id, index: 1 },
            data: b"appended".as_slice().into(),
            block_hashes: vec![heronfs_proto::hash_tree::hash_block(2, b"appended")],
            capability,
        };
        let uploader = heronfs_transfer::Uploader::new(peers.network().clone());
        uploader.upload_chunk(&heronfs_transfer::Chain::new(holders, 3), chunk).await
    });
    assert!(matches!(result, Err(heronfs_transfer::UploadError::Denied(_))), "{result:?}");
    assert_eq!(cluster.count_copies().unwrap().len(), 1);
}

#[test]
fn revocation_reaches_distant_and_returning_peers() {
    // More peers than the swarm to which the command sends the name.
    let cluster = TestCluster::start(24);
    create_user(&cluster, "analyst", "read");
    let returning_index = 23;
    cluster.kill_peers(&[returning_index]);
    let start = Instant::now();
    cluster.run(&["credential", "revoke", "analyst"]).expect_success();
    cluster.peers()[returning_index].wipe().unwrap();
    cluster.restart_peers(&[returning_index]).unwrap();
    for peer in cluster.peers() {
        let arguments = ["status", "--peer", &peer.address().to_string()];
        wait_until(|| match run_as(&cluster, "analyst", &arguments).exit_code() {
            Some(DENIED) => Ok(()),
            exit_code => Err(format!("{arguments:?} exits with {exit_code:?}")),
        });
    }
    println!("every peer refused the credential after {:?}", start.elapsed());
    assert!(start.elapsed() < REVOCATION_BOUND);
    assert_eq!(cluster.run(&["credential", "revoked"]).expect_success(), b"analyst\n");
}

#[test]
fn write_over_quota_is_refused_and_leaves_nothing() {
    let cluster = TestCluster::start(3);
    create_user(&cluster, "analyst", "write");
    cluster.run(&["volume", "quota", "data", "1MiB"]).expect_success();
    cluster.put(FILE, &generate_content("small", CHUNK_BYTES));
    let content = generate_content("large", 2 << 20);
    fs::write(cluster.get_local_path("large"), &content).unwrap();

    run_as(&cluster, "analyst", &["put", "large", "/data/new/large"])
        .expect_failure(DENIED, "quota");
    // The length of a pipe is unknown, so its chunks are stored before the index can refuse them.
    cluster
        .run_with_input(&["put", "-", "/data/new/large"], &content)
        .expect_failure(DENIED, "quota");
    assert_eq!(cluster.list_paths("/data"), [FILE]);
    // This ends long before the index would time the uploads out.
    wait_until(|| {
        let volume = cluster.run(&["volume", "list", "--json"]).expect_json();
        assert_eq!(volume["stored_bytes"], CHUNK_BYTES);
        (volume["pending_upload_count"] == 0).then_some(()).ok_or(volume.to_string())
    });
    cluster.wait_for_copies(1, 3..=3);

    cluster.run(&["volume", "quota", "data", "none"]).expect_success();
    run_as(&cluster, "analyst", &["put", "large", "/data/new/large"]).expect_success();
}

#[test]
fn fleet_rotation_keeps_peer_ids_and_data_and_excludes_the_old_credential() {
    let cluster = TestCluster::start(5);
    let content = generate_content("rotation", 4 * CHUNK_BYTES);
    cluster.put(FILE, &content);
    create_user(&cluster, "analyst", "read");
    cluster.run(&["credential", "revoke", "peer"]).expect_failure(2, "5 live peers");
    cluster.run(&["credential", "revoke", "admin"]).expect_failure(2, "cannot revoke itself");

    create_credential(&cluster, "peer", "fleet-2");
    let fleet_path = cluster.directory().join("credentials/peer.pem");
    fs::rename(&fleet_path, cluster.get_local_path("old.pem")).unwrap();
    fs::rename(cluster.get_local_path("fleet-2.pem"), &fleet_path).unwrap();
    for (index, peer) in cluster.peers().iter().enumerate() {
        let peer_id = cluster.get_status(index)["peer_id"].clone();
        peer.terminate();
        peer.wait_for_exit();
        peer.start().unwrap();
        assert_eq!(cluster.get_status(index)["peer_id"], peer_id);
        assert!(run_as(&cluster, "analyst", &["cat", FILE]).expect_success() == content);
    }

    cluster.run(&["credential", "revoke", "peer"]).expect_success();
    run_as(&cluster, "old", &["status"]).expect_failure(DENIED, "revoked");
    assert!(run_as(&cluster, "analyst", &["cat", FILE]).expect_success() == content);
    let arguments = ["credential", "create", "--role", "peer", "--name", "peer", "--output", "x"];
    cluster.run(&arguments).expect_failure(2, "revoked");
}

#[test]
fn restored_backup_administers_the_cluster_and_never_founds_a_second_index() {
    let cluster = TestCluster::start(3);
    cluster.put(FILE, b"kept");
    fs::create_dir(cluster.get_local_path("restored")).unwrap();
    for name in ["admin.pem", "admin.pem.genesis"] {
        let restored_path = cluster.get_local_path("restored").join(name);
        fs::rename(cluster.directory().join("credentials").join(name), restored_path).unwrap();
    }
    let run_restored = |arguments: &[&str]| run_as(&cluster, "restored/admin", arguments);
    assert_eq!(run_restored(&["bootstrap", "--json"]).expect_json()["is_new"], false);
    fs::remove_file(cluster.get_local_path("restored/admin.pem.genesis")).unwrap();
    assert_eq!(run_restored(&["bootstrap", "--json"]).expect_json()["is_new"], false);

    run_restored(&[
        "credential",
        "create",
        "--role=user",
        "--name=analyst",
        "--output=analyst.pem",
    ])
    .expect_success();
    run_restored(&["volume", "grant", "data", "analyst", "--access", "read"]).expect_success();
    assert_eq!(run_as(&cluster, "analyst", &["cat", FILE]).expect_success(), b"kept");
}

#[test]
fn credentials_are_created_offline_are_private_and_announce_their_expiry() {
    let directory = tempfile::tempdir().unwrap();
    let run = |arguments: &[&str]| {
        run_command(build_bare_command(arguments).current_dir(&directory), &[])
    };
    run(&["init", "."]).expect_success();
    let create = |name: &str| {
        let options =
            ["--credential=admin.pem", "--role=user", "--valid-for=30d", "--output=user.pem"];
        run(&[&["credential", "create", "--name", name], &options[..]].concat())
    };
    create("a b").expect_failure(2, "credential name");
    create("peer").expect_failure(2, "reserved");
    create("analyst").expect_success();
    create("analyst").expect_failure(7, "already exists");
    for name in ["admin.pem", "peer.pem", "user.pem"] {
        let mode = fs::metadata(directory.path().join(name)).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600, "{name}");
    }
    let shown = run(&["credential", "show", "--json", "--credential", "user.pem"]);
    assert!(shown.get_stderr().contains("in 29 days"), "{}", shown.get_stderr());
    assert_eq!(shown.expect_json()["name"], "analyst");
}
