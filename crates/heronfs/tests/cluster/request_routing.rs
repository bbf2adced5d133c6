//! Relayed queries, batched renewals, pages of hashes and the names of seeds.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, thread};

use heronfs_client::{Client, ClientConfig, ErrorKind, OpenOptions};
use heronfs_net::{ControlPool, Credential, Network};
use heronfs_proto::control::{GroupQuery, Request, Response};
use heronfs_proto::index::{Consistency, IndexError, Query, Reply};
use heronfs_proto::{RingKey, Role};

use crate::fixture::{CHUNK_BYTES, KillOnDrop, PROGRAM, TestCluster, generate_content};

fn build_stat_query(timeout: Duration) -> GroupQuery {
    let query = Query::Stat { path: heronfs_proto::path::VolumePath::ROOT, version: None };
    let group = RingKey::from_volume_name("data");
    GroupQuery { group, query, consistency: Consistency::Linearizable, timeout }
}

#[tokio::test]
async fn relayed_query_has_the_rights_of_its_caller_and_an_expired_one_is_not_served() {
    let cluster = TestCluster::start(3);
    let admin = Credential::load(cluster.admin_credential_path()).unwrap();
    let user = admin.issue(Role::User, "analyst").unwrap();
    let (pool, _) = ControlPool::new(Network::new(&user).unwrap());
    let call_peer = async |request| pool.call(cluster.seeds()[0], request).await.unwrap();
    let relay_query = async |query| match call_peer(Request::RelayQuery(query)).await {
        Response::Relayed { response, .. } => response.result,
        other => panic!("{other:?}"),
    };
    let stat = build_stat_query(Duration::from_secs(30));

    assert!(matches!(relay_query(stat.clone()).await, Err(IndexError::NoGrant(_))));
    let delegated =
        Request::DelegatedQuery { caller: admin.identity().clone(), query: stat.clone() };
    assert!(matches!(call_peer(delegated).await, Response::Denied(_)));

    cluster.run(&["volume", "grant", "data", "analyst", "--access=read"]).expect_success();
    assert!(matches!(relay_query(stat.clone()).await, Ok(Reply::Entry(_))));
    let peer_query = GroupQuery { query: Query::GetBlobStatuses(Vec::new()), ..stat.clone() };
    assert!(matches!(relay_query(peer_query).await, Err(IndexError::RoleDenied(_))));
    let expired =
        Request::Index { group: stat.group, request: stat.into(), timeout: Duration::ZERO };
    let expected = IndexError::Unavailable("the request's timeout has expired".to_owned());
    assert_eq!(call_peer(expired).await, Response::Index(expected.into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn open_files_fetch_further_hashes_and_each_gets_its_own_status_from_a_batch() {
    let cluster = TestCluster::start(3);
    let content = generate_content("pages", 300 * CHUNK_BYTES);
    cluster.put("/data/large", &content);
    cluster.put("/data/removed", b"removed");
    let credential = Credential::load(cluster.admin_credential_path()).unwrap();
    let client = Client::new(&credential, ClientConfig::new(cluster.seeds().to_vec())).unwrap();
    let open_file = async |path: &str| {
        client.open(&path.parse().unwrap(), OpenOptions::default()).await.unwrap()
    };
    let (large, removed) = (open_file("/data/large").await, open_file("/data/removed").await);
    let first_expiry = large.lease_expiry();

    cluster.run(&["rm", "/data/removed"]).expect_success();
    while removed.check_current().await.is_ok() || large.lease_expiry() == first_expiry {
        large.check_current().await.unwrap();
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(removed.check_current().await.unwrap_err().kind(), ErrorKind::Stale);
    for offset in [299, 256, 64].map(|chunk_index| chunk_index * CHUNK_BYTES - 5) {
        assert_eq!(large.read_at(offset as u64, 10).await.unwrap(), content[offset..offset + 10]);
    }
}

/// The commands run in a mount namespace in which names are resolved only from a file of the test.
#[test]
fn seed_names_are_resolved_again_and_a_gateway_starts_without_them() {
    let cluster = TestCluster::start(3);
    let seed = cluster.seeds()[0];
    let write_hosts = |text: &str| fs::write(cluster.get_local_path("hosts"), text).unwrap();
    write_hosts("");
    fs::write(cluster.get_local_path("nsswitch.conf"), "hosts: files\n").unwrap();
    let build_command = |arguments: &[&str]| {
        let script =
            r#"for name in hosts nsswitch.conf; do mount --bind $name /etc/$name; done; exec "$@""#;
        let mut command = Command::new("unshare");
        command
            .args(["--map-root-user", "--mount", "sh", "-ec", script, "sh", PROGRAM])
            .args(arguments);
        command.envs(cluster.build_client_environment()).current_dir(cluster.get_local_path(""));
        command.env("HERONFS_SEEDS", format!("seed.invalid:{}", seed.port()));
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    };
    if !build_command(&["--version"]).output().is_ok_and(|output| output.status.success()) {
        return eprintln!("skipped: this user cannot create a mount namespace");
    }
    assert_eq!(build_command(&["ls", "/data"]).output().unwrap().status.code(), Some(4));

    let credential = cluster.admin_credential_path();
    let keys =
        format!("[[key]]\naccess-key = 'a'\nsecret-key = 'b'\ncredential = {credential:?}\n");
    heronfs_net::write_private_file(&cluster.get_local_path("keys.toml"), keys.as_bytes()).unwrap();
    let gateway = build_command(&["s3", "--listen=127.0.0.1:0", "--keys=keys.toml"]).spawn();
    let mut gateway = KillOnDrop(gateway.unwrap());
    let mut lines = BufReader::new(gateway.0.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("127.0.0.1:")), "the gateway has exited");

    // The name first has the address of a peer that is down.
    let stopped_peer = cluster.peers().iter().find(|peer| peer.address() != seed).unwrap();
    stopped_peer.kill();
    write_hosts(&format!("{} seed.invalid\n", stopped_peer.address().ip()));
    let listing = build_command(&["ls", "/data"]).spawn().unwrap();
    thread::sleep(Duration::from_secs(1));
    write_hosts(&format!("{} seed.invalid\n", seed.ip()));
    let output = listing.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
