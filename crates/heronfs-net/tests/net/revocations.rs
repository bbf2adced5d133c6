use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use heronfs_net::{ControlEvent, ControlPool, Network, RevocationExchange, RevocationFollower};
use heronfs_proto::Contact;
use heronfs_proto::control::{Request, Response};
use tokio::task::JoinSet;

use crate::pool::TestPeer;
use crate::{Cluster, await_with_timeout};

/// A peer that runs only the revocation exchange.
struct ExchangingPeer {
    contact: Contact,
    network: Network,
    neighbors: Arc<Mutex<Vec<Contact>>>,
    _tasks: JoinSet<()>,
}

impl ExchangingPeer {
    fn start(cluster: &Cluster, data_directory: &Path) -> Self {
        let network = Network::new(&cluster.fleet.derive_peer(data_directory).unwrap()).unwrap();
        let mut peer = TestPeer::start(network.clone());
        let exchange = RevocationExchange::open(peer.pool.clone(), data_directory);
        let (contact, neighbors) = (peer.contact, Arc::<Mutex<Vec<Contact>>>::default());
        let mut tasks = JoinSet::new();
        let shared_neighbors = neighbors.clone();
        let list_neighbors = move || std::future::ready(shared_neighbors.lock().unwrap().clone());
        tasks.spawn(exchange.clone().run(list_neighbors));
        tasks.spawn(async move {
            loop {
                if let ControlEvent::Request { identity, request, responder, .. } =
                    peer.receive_event().await
                {
                    responder.reply(exchange.handle_request(&identity, &request).unwrap());
                }
            }
        });
        Self { contact, network, neighbors, _tasks: tasks }
    }

    fn add_neighbor(&self, neighbor: &Self) {
        self.neighbors.lock().unwrap().push(neighbor.contact);
    }
}

async fn wait_until(condition: impl Fn() -> bool) {
    await_with_timeout(async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}

async fn request_revocation(
    caller: Network,
    peer: &ExchangingPeer,
    names: Vec<String>,
) -> Response {
    ControlPool::new(caller).0.call(peer.contact, Request::AddRevocations(names)).await.unwrap()
}

#[tokio::test]
async fn revocation_spreads_along_neighbors_reaches_late_peers_and_survives_a_restart() {
    let cluster = Cluster::new();
    let directory = tempfile::tempdir().unwrap();
    let start_peer =
        |index: usize| ExchangingPeer::start(&cluster, &directory.path().join(index.to_string()));
    let peers: Vec<_> = (0..20).map(start_peer).collect();
    peers.windows(2).for_each(|pair| pair[0].add_neighbor(&pair[1]));
    let admin = Network::new(&cluster.admin).unwrap();
    request_revocation(admin, &peers[0], vec!["analyst".to_owned()]).await;
    wait_until(|| peers.iter().all(|peer| peer.network.is_revoked("analyst"))).await;

    let late_peer = start_peer(20);
    late_peer.add_neighbor(&peers[5]);
    wait_until(|| directory.path().join("20/revocations").exists()).await;
    drop((peers, late_peer));
    assert!(start_peer(20).network.is_revoked("analyst"));
}

#[tokio::test]
async fn users_invalid_names_and_too_many_names_revoke_nothing() {
    let cluster = Cluster::new();
    let directory = tempfile::tempdir().unwrap();
    let peer = ExchangingPeer::start(&cluster, directory.path());
    let response =
        request_revocation(cluster.create_user("analyst"), &peer, vec!["admin".into()]).await;
    assert!(matches!(response, Response::Denied(_)));
    let too_many = (0..=heronfs_proto::index::MAX_REVOCATIONS).map(|index| index.to_string());
    for names in [vec!["a b".to_owned()], too_many.collect()] {
        let response =
            request_revocation(Network::new(&cluster.admin).unwrap(), &peer, names).await;
        assert!(matches!(response, Response::Failed(_)));
    }
    assert!(peer.network.list_revocations().is_empty());
}

#[tokio::test]
async fn follower_serves_only_after_it_has_the_list() {
    let cluster = Cluster::new();
    let directory = tempfile::tempdir().unwrap();
    let peer = ExchangingPeer::start(&cluster, directory.path());
    peer.network.add_revocations(["analyst".to_owned()]);
    let (pool, _) = ControlPool::new(cluster.create_user("reader"));
    let follower = RevocationFollower::start(pool.clone());

    tokio::time::pause();
    follower.clone().run_while_current(async { panic!("served without a list") }).await;
    tokio::time::resume();

    pool.preconnect(peer.contact);
    let mut is_revoked = false;
    follower.run_while_current(async { is_revoked = pool.network().is_revoked("analyst") }).await;
    assert!(is_revoked);
}
