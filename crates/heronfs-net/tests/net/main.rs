//! Tests of credentials, connections and the control pool, over loopback.

mod capabilities;
mod connections;
mod credentials;
mod echo;
mod enrollment;
mod host_peer;
mod pool;
mod releases;
mod revocations;

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use heronfs_net::{Connection, ConnectionKind, Credential, Listener, Network, create_cluster};
use heronfs_proto::{ClusterParameters, Role};

const ANY_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);
const TEST_TIMEOUT: Duration = Duration::from_secs(30);

struct Cluster {
    admin: Credential,
    fleet: Credential,
}

impl Cluster {
    fn new() -> Self {
        let cluster = create_cluster(ClusterParameters::default()).unwrap();
        Self { admin: cluster.admin, fleet: cluster.peer }
    }

    fn create_peer(&self) -> Network {
        Network::new(&self.fleet).unwrap()
    }

    fn create_storage_peer(&self, serial: u32) -> Network {
        Network::new(&self.fleet.derive_ephemeral_machine(serial).unwrap()).unwrap()
    }

    fn create_user(&self, name: &str) -> Network {
        Network::new(&self.admin.issue(Role::User, name).unwrap()).unwrap()
    }
}

async fn await_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("the operation timed out")
}

/// Returns the client's end and the server's end of a new connection.
async fn connect_pair(client: &Network, listener: &mut Listener) -> (Connection, Connection) {
    let target = listener.local_address().into();
    let connection = client.connect(target, ConnectionKind::Read).await.unwrap();
    (connection, await_with_timeout(listener.accept()).await)
}
