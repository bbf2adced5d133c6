use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use heronfs_net::{ControlEvent, ControlPool, Network, RevocationExchange, RevocationFollower};
use heronfs_proto::control::{Request, Response};
use heronfs_proto::{Access, Contact, Revocations};
use tokio::task::JoinSet;

use crate::capabilities::build_grant_removal;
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
                    assert!(exchange.handle_request(&identity, &request, responder).is_none());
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

async fn request_revocation(caller: Network, peer: &ExchangingPeer, list: Revocations) -> Response {
    ControlPool::new(caller).0.call(peer.contact, Request::AddRevocations(list)).await.unwrap()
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
    let grant_removals = vec![build_grant_removal("former", Access::None, 5)];
    let list = Revocations { grant_removals, ..Revocations::from_names(["analyst"]) };
    request_revocation(admin, &peers[0], list.clone()).await;
    wait_until(|| peers.iter().all(|peer| peer.network.list_revocations() == list)).await;

    let late_peer = start_peer(20);
    late_peer.add_neighbor(&peers[5]);
    wait_until(|| directory.path().join("20/grant-removals").exists()).await;
    drop((peers, late_peer));
    assert_eq!(start_peer(20).network.list_revocations(), list);
}

#[tokio::test]
async fn grant_removal_is_acknowledged_only_once_it_is_stored() {
    let (cluster, parent) = (Cluster::new(), tempfile::tempdir().unwrap());
    let [directory, moved_directory] = ["data", "moved"].map(|name| parent.path().join(name));
    let peer = ExchangingPeer::start(&cluster, &directory);
    let grant_removals = vec![build_grant_removal("former", Access::None, 5)];
    let list = Revocations { grant_removals, ..Revocations::default() };
    let request_removal =
        || request_revocation(Network::new(&cluster.admin).unwrap(), &peer, list.clone());

    std::fs::rename(&directory, &moved_directory).unwrap();
    assert!(
        matches!(request_removal().await, Response::Failed(cause) if cause.contains("cannot store"))
    );
    std::fs::rename(&moved_directory, &directory).unwrap();
    assert!(matches!(request_removal().await, Response::Revocations(_)));
    assert_eq!(ExchangingPeer::start(&cluster, &directory).network.list_revocations(), list);
}

/// A known issue: every connection receives the whole list, so its size is limited.
#[tokio::test]
#[should_panic(expected = "revoked credentials is reached")]
async fn any_number_of_credential_files_can_be_revoked() {
    let (cluster, directory) = (Cluster::new(), tempfile::tempdir().unwrap());
    let peer = ExchangingPeer::start(&cluster, directory.path());
    let list = Revocations::from_names((0..5000).map(|index| format!("user-{index}")));
    let response = request_revocation(Network::new(&cluster.admin).unwrap(), &peer, list).await;
    assert!(matches!(response, Response::Revocations(_)), "{response:?}");
}

#[tokio::test]
async fn users_invalid_names_and_too_many_names_revoke_nothing() {
    let cluster = Cluster::new();
    let directory = tempfile::tempdir().unwrap();
    let peer = ExchangingPeer::start(&cluster, directory.path());
    let response = request_revocation(
        cluster.create_user("analyst"),
        &peer,
        Revocations::from_names(["admin"]),
    )
    .await;
    assert!(matches!(response, Response::Denied(_)));
    let too_many = (0..=heronfs_proto::index::MAX_REVOCATIONS).map(|index| index.to_string());
    let grant_removals = (0..=heronfs_proto::index::MAX_GRANT_REMOVALS)
        .map(|index| build_grant_removal(&index.to_string(), Access::None, 1))
        .collect();
    for (list, expected_cause) in [
        (Revocations::from_names(["a b"]), "credential name"),
        (Revocations::from_names(too_many), "limit of 2048 revoked credentials"),
        (
            Revocations { grant_removals, ..Revocations::default() },
            "limit of 4096 recently removed grants",
        ),
    ] {
        let response = request_revocation(Network::new(&cluster.admin).unwrap(), &peer, list).await;
        assert!(matches!(response, Response::Failed(cause) if cause.contains(expected_cause)));
    }
    assert!(peer.network.list_revocations().is_empty());
}

#[tokio::test]
async fn follower_serves_only_after_it_has_the_list() {
    let cluster = Cluster::new();
    let directory = tempfile::tempdir().unwrap();
    let peer = ExchangingPeer::start(&cluster, directory.path());
    peer.network.add_revocations(Revocations::from_names(["analyst"]));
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
