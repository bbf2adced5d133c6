//! Three real peers on threads of the fuzzer, so that their coverage guides it.

use std::net::SocketAddr;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use heronfs_client::{Client, ClientConfig, WriteOptions};
use heronfs_net::{Credential, create_cluster};
use heronfs_peer::PeerConfig;
use heronfs_proto::index::Entry;
use heronfs_proto::{ChunkSize, ClusterParameters, Contact};
use procfs::process::Process;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::samples::VOLUME;

pub const PARAMETERS: ClusterParameters =
    ClusterParameters { chunk_size: ChunkSize::MIN, target_copies: 3 };
pub const LOOPBACK: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 0);

/// The code under test connects to the addresses in generated messages, so it must not be able to
/// reach another host.
pub fn require_isolated_network() {
    let process = Process::myself().unwrap();
    let has_loopback = process.dev_status().unwrap().contains_key("lo");
    let has_no_route = process.route().unwrap().is_empty();
    // The initial user namespace maps every ID.
    let is_mapped_user = !fs::read_to_string("/proc/self/uid_map").unwrap().contains("4294967295");
    assert!(
        has_loopback && has_no_route && is_mapped_user,
        "this target must run in a network namespace of its own; use fuzz/run"
    );
}

pub fn create_runtime() -> Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

pub struct Cluster {
    pub runtime: Runtime,
    pub admin: Credential,
    pub fleet: Credential,
    pub client: Client,
    pub peers: Vec<Contact>,
    /// The file /data/file, of two chunks.
    pub file: Entry,
    _directory: TempDir,
}

impl Cluster {
    pub fn start() -> Self {
        require_isolated_network();
        let directory = tempfile::tempdir().unwrap();
        let credentials = create_cluster(PARAMETERS).unwrap();
        let fleet_path = directory.path().join("peer.pem");
        credentials.peer.save(&fleet_path).unwrap();
        let mut peers: Vec<Contact> = Vec::new();
        for index in 0..3 {
            let config = PeerConfig {
                seeds: peers.iter().map(|peer| peer.address.to_string()).collect(),
                reserve_bytes: Some(0),
                capacity_bytes: Some(256 << 20),
                ..PeerConfig::new(
                    fleet_path.clone(),
                    directory.path().join(index.to_string()),
                    LOOPBACK,
                )
            };
            let (sender, receiver) = mpsc::channel();
            thread::spawn(move || {
                heronfs_peer::run(config, |contact| sender.send(contact).unwrap()).unwrap()
            });
            peers.push(receiver.recv().unwrap());
        }
        let runtime = create_runtime();
        let (client, file) = runtime.block_on(async {
            let seeds = peers.iter().map(|peer| peer.address).collect();
            let client = Client::new(&credentials.admin, ClientConfig::new(seeds)).unwrap();
            client.bootstrap(&directory.path().join("genesis"), 3).await.unwrap();
            client.create_volume(&VOLUME.parse().unwrap()).await.unwrap();
            let path = "/data/file".parse().unwrap();
            let file = client.put(&path, &[7; 70_000][..], WriteOptions::default()).await.unwrap();
            (client.with_timeout(Duration::from_secs(2)), file)
        });
        Self {
            runtime,
            admin: credentials.admin,
            fleet: credentials.peer,
            client,
            peers,
            file,
            _directory: directory,
        }
    }
}
