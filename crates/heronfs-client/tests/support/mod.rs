//! A cluster of three peers on threads of this process, with the volume `/data`.

use std::net::SocketAddr;
use std::path::PathBuf;

use heronfs_client::{Client, ClientConfig, Credential};
use heronfs_peer::PeerConfig;
use heronfs_proto::ClusterParameters;

/// The peers run until the process exits.
pub struct EmbeddedCluster {
    pub credential_path: PathBuf,
    pub seeds: Vec<SocketAddr>,
    pub directory: tempfile::TempDir,
}

impl EmbeddedCluster {
    pub async fn start() -> Self {
        let cluster = Self::start_peers().await;
        let client = cluster.create_client();
        assert!(client.bootstrap(&cluster.directory.path().join("genesis"), 3).await.unwrap());
        client.create_volume(&"data".parse().unwrap()).await.unwrap();
        cluster
    }

    /// Starts a cluster that is not founded.
    pub async fn start_peers() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let [credential_path, fleet_path] =
            ["admin.pem", "peer.pem"].map(|name| directory.path().join(name));
        let chunk_size = (256u64 << 10).try_into().unwrap();
        let credentials =
            heronfs_net::create_cluster(ClusterParameters { chunk_size, target_copies: 3 })
                .unwrap();
        credentials.admin.save(&credential_path).unwrap();
        credentials.peer.save(&fleet_path).unwrap();
        let mut cluster = Self { credential_path, seeds: Vec::new(), directory };
        for index in 0..3 {
            cluster.seeds.push(cluster.start_peer(index, &cluster.seeds).await);
        }
        cluster
    }

    /// Starts a peer whose data directory and zone are named `index`.
    pub async fn start_peer(&self, index: usize, seeds: &[SocketAddr]) -> SocketAddr {
        let [fleet_path, data_directory] =
            ["peer.pem", &index.to_string()].map(|name| self.directory.path().join(name));
        let config = PeerConfig {
            seeds: seeds.iter().map(SocketAddr::to_string).collect(),
            zone: index.to_string(),
            reserve_bytes: Some(0),
            // A test copies chunks into the directory of a peer without seeds.
            adopts_data_directory: true,
            ..PeerConfig::new(fleet_path, data_directory, ([127, 0, 0, 1], 0).into())
        };
        let (sender, receiver) = tokio::sync::oneshot::channel();
        std::thread::spawn(|| heronfs_peer::run(config, |contact| sender.send(contact).unwrap()));
        receiver.await.unwrap().address
    }

    pub fn create_client(&self) -> Client {
        let credential = Credential::load(&self.credential_path).unwrap();
        Client::new(&credential, ClientConfig::new(self.seeds.clone())).unwrap()
    }
}
