use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use heronfs_net::{ControlEvent, ControlPool, Network, RevocationExchange, RevocationFollower};
use heronfs_proto::codec::encode_message;
use heronfs_proto::control::{Request, Response};
use heronfs_proto::{Access, Contact, FeatureLevel, Revocations, Role};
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
        Self::start_with(network, data_directory)
    }

    fn start_with(network: Network, data_directory: &Path) -> Self {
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

#[tokio::test]
async fn revocation_survives_a_restart_between_its_write_and_its_rename() {
    let (cluster, directory) = (Cluster::new(), tempfile::tempdir().unwrap());
    let peer = ExchangingPeer::start(&cluster, directory.path());
    // The rename onto a directory fails, which leaves the same files as a kill during the fsync.
    let path = directory.path().join("revocations");
    std::fs::create_dir(&path).unwrap();
    let list = Revocations::from_names(["analyst"]);
    request_revocation(Network::new(&cluster.admin).unwrap(), &peer, list.clone()).await;
    drop(peer);

    let restarted_peer = ExchangingPeer::start(&cluster, directory.path());
    assert_eq!(restarted_peer.network.list_revocations(), list);
    std::fs::remove_dir(&path).unwrap();
    wait_until(|| path.is_file()).await;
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

/// Starts index peers at both ends of a chain of 5 storage peers.
fn start_chain(
    (first, last): (Network, Network),
    build_storage_peer: impl Fn(u32) -> Network,
    directory: &Path,
) -> Vec<ExchangingPeer> {
    let networks = [first].into_iter().chain((1..6).map(build_storage_peer)).chain([last]);
    let peers = Vec::from_iter(networks.enumerate().map(|(index, network)| {
        let data_directory = directory.join(index.to_string());
        std::fs::create_dir(&data_directory).unwrap();
        ExchangingPeer::start_with(network, &data_directory)
    }));
    for pair in peers.windows(2) {
        pair[0].add_neighbor(&pair[1]);
        pair[1].add_neighbor(&pair[0]);
    }
    peers
}

#[tokio::test]
async fn storage_peers_pass_on_the_concurrent_revocations_of_two_index_peers() {
    let (cluster, directory) = (Cluster::new(), tempfile::tempdir().unwrap());
    let ends = (cluster.create_peer(), cluster.create_peer());
    let peers = start_chain(ends, |serial| cluster.create_storage_peer(serial), directory.path());
    let grant_removals = vec![build_grant_removal("former", Access::None, 5)];
    let expected = Revocations { grant_removals, ..Revocations::from_names(["analyst", "lost#9"]) };
    peers[0].network.add_revocations(Revocations { names: Vec::new(), ..expected.clone() });
    peers[6].network.add_revocations(Revocations::from_names(["analyst"]));
    wait_until(|| peers.iter().all(|peer| peer.network.list_revocations() == expected)).await;

    let late_peer = ExchangingPeer::start_with(cluster.create_storage_peer(7), directory.path());
    late_peer.add_neighbor(&peers[3]);
    wait_until(|| late_peer.network.list_revocations() == expected).await;
    let (pool, _) = ControlPool::new(Network::new(&cluster.admin).unwrap());
    let request = Request::AddRevocations(Revocations::from_names(["unsigned"]));
    let error = pool.call(peers[3].contact, request).await.unwrap_err();
    assert!(error.to_string().contains("storage peer"), "{error}");
}

#[tokio::test]
async fn list_of_a_revoked_index_peer_is_replaced_by_that_of_a_valid_one() {
    let (cluster, directory) = (Cluster::new(), tempfile::tempdir().unwrap());
    let new_fleet = cluster.admin.issue(Role::Peer, "fleet-2").unwrap();
    let ends = (cluster.create_peer(), Network::new(&new_fleet).unwrap());
    let build_storage_peer =
        |serial| Network::new(&new_fleet.derive_ephemeral_machine(serial).unwrap()).unwrap();
    let peers = start_chain(ends, build_storage_peer, directory.path());
    peers[0].network.add_revocations(Revocations::from_names(["analyst"]));
    wait_until(|| peers.iter().all(|peer| peer.network.is_revoked("analyst"))).await;
    peers[6].network.add_revocations(Revocations::from_names(["peer"]));
    wait_until(|| peers[1].network.is_revoked("peer")).await;

    let late_peer = ExchangingPeer::start_with(build_storage_peer(7), directory.path());
    late_peer.add_neighbor(&peers[1]);
    wait_until(|| late_peer.network.is_revoked("analyst")).await;
}

#[test]
fn only_the_signature_of_an_index_peer_revokes_or_raises_the_feature_level() {
    let cluster = Cluster::new();
    let level = FeatureLevel(FeatureLevel::MAX.0 + 1);
    let statement = (level, encode_message(&Revocations::from_names(["analyst"])));
    for (signer, is_expected) in [
        (cluster.create_peer(), true),
        (cluster.create_storage_peer(2), false),
        (cluster.create_user("user"), false),
        (Cluster::new().create_peer(), false),
    ] {
        let peer = cluster.create_storage_peer(1);
        peer.add_signed_revocations(&[signer.sign("revocations", &statement)]);
        let effects = [peer.is_revoked("analyst"), peer.get_feature_level() == level];
        assert_eq!(effects, [is_expected; 2], "{:?}", signer.identity());
    }
}

#[tokio::test]
async fn follower_takes_no_list_from_a_storage_peer() {
    let (cluster, directory) = (Cluster::new(), tempfile::tempdir().unwrap());
    let peer = ExchangingPeer::start_with(cluster.create_storage_peer(1), directory.path());
    let (pool, _) = ControlPool::new(cluster.create_user("reader"));
    pool.call(peer.contact, Request::GetFeatureLevels).await.unwrap();
    let session = RevocationFollower::start(pool).run_while_current(async { panic!("served") });
    assert!(tokio::time::timeout(Duration::from_secs(1), session).await.is_err());
}
