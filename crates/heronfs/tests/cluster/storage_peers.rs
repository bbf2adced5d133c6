//! What the credential of a storage peer achieves in a process that ignores the peer's rules.

mod forged_statements;

use std::fs;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use heronfs_local::LocalPeer;
use heronfs_net::{
    Connection, ConnectionKind, ControlEvent, ControlPool, Credential, Listener, Network,
};
use heronfs_proto::codec::encode_message;
use heronfs_proto::consensus::{
    Availability, Configuration, ConsensusMessage, GroupRequest, LogPosition, MemberId, MessageBody,
};
use heronfs_proto::control::{
    GroupQuery, Location, PeerMessage, Request, Response, Subject, VoterRegistration,
};
use heronfs_proto::index::{
    Consistency, IndexError, IndexRequest, Mutation, Query, Reply, RequestId,
};
use heronfs_proto::path::RemotePath;
use heronfs_proto::ring::{DirectoryBody, DirectoryMessage, PeerInfo, RingBody, RingMessage};
use heronfs_proto::{
    Access, BlobId, Capability, CapabilityTerms, Contact, FeatureLevel, FeatureLevels, Incarnation,
    PeerId, Revocations, RingKey,
};
use serde::Serialize;
use serde_json::Value;
use tokio::io::AsyncWriteExt;
use tokio::runtime::Runtime;

use crate::access_control::{REVOCATION_BOUND, create_credential, create_user};
use crate::capabilities::BlockClient;
use crate::fixture::{
    KillOnDrop, TestCluster, check_continuously, generate_content, run_command, wait_until,
};

const PEER_COUNT: usize = 9;
/// The seeds are the index peers, so each group would take any further candidate at once.
const INDEX_PEER_COUNT: usize = 5;
const SECRET_NAME: &str = "undisclosed-name";
const FILE: &str = "/data/undisclosed-name";
/// Longer than a leader's search for candidates, and than a poll of revocations.
const OBSERVATION_DURATION: Duration = Duration::from_secs(3);

fn start_cluster() -> (TestCluster, BlobId) {
    let cluster = TestCluster::start_with(PEER_COUNT, |options| {
        options.certificate_lifetime = Some(Duration::from_secs(86_400));
    });
    let blob_id = cluster.put(FILE, b"content")["blobs"][0].as_str().unwrap().parse().unwrap();
    (cluster, blob_id)
}

fn load_machine(peer: &LocalPeer) -> Credential {
    Credential::load_machine(&peer.data_directory()).unwrap().unwrap()
}

/// Kills the last storage peer, and returns its credential and its address.
fn take_over_peer(cluster: &TestCluster) -> (Credential, SocketAddr) {
    let peer = &cluster.peers()[PEER_COUNT - 1];
    peer.kill();
    (load_machine(peer), peer.address())
}

fn list_live_peers(cluster: &TestCluster) -> impl Iterator<Item = &LocalPeer> {
    cluster.peers()[..PEER_COUNT - 1].iter()
}

fn list_voters(cluster: &TestCluster) -> Vec<Contact> {
    let records = cluster.run(&["volume", "voters", "data", "--json"]).expect_json_lines();
    let parse_record = |record: &Value| Contact {
        peer_id: PeerId(u128::from_str_radix(record["peer_id"].as_str().unwrap(), 16).unwrap()),
        address: record["address"].as_str().unwrap().parse().unwrap(),
    };
    records.iter().map(parse_record).collect()
}

/// Listens with a stolen credential, and records what it receives.
struct Impostor {
    runtime: Runtime,
    pool: ControlPool,
    contact: Contact,
    received: Arc<Mutex<Vec<String>>>,
}

impl Impostor {
    fn start(
        stolen: (Credential, SocketAddr),
        answer_request: impl Fn(&Request) -> Response + Send + 'static,
    ) -> Self {
        Self::start_with_handler(stolen, move |_, event| {
            if let ControlEvent::Request { request, responder, .. } = event {
                responder.reply(answer_request(&request));
            }
        })
    }

    fn start_with_handler(
        (credential, address): (Credential, SocketAddr),
        handle_event: impl Fn(&ControlPool, ControlEvent) + Send + 'static,
    ) -> Self {
        let (runtime, network) = (Runtime::new().unwrap(), Network::new(&credential).unwrap());
        let context = runtime.enter();
        let mut listener = wait_until(|| network.listen(address).map_err(|it| it.to_string()));
        let contact = Contact { peer_id: network.identity().key_id, address };
        let ((pool, mut events), received) = (ControlPool::new(network), Arc::default());
        pool.set_advertised_address(address);
        let (serving_pool, log): (_, Arc<Mutex<Vec<_>>>) = (pool.clone(), Arc::clone(&received));
        runtime.spawn(async move {
            loop {
                tokio::select! {
                    connection = Listener::accept(&mut listener) => serving_pool.adopt_connection(connection),
                    Some(event) = events.recv() => {
                        log.lock().unwrap().push(format!("{event:?}"));
                        handle_event(&serving_pool, event);
                    }
                }
            }
        });
        drop(context);
        Self { runtime, pool, contact, received }
    }

    fn call_peer(&self, peer: &LocalPeer, request: Request) -> Response {
        self.runtime.block_on(self.pool.call(peer.address(), request)).unwrap()
    }

    fn has_received(&self, text: &str) -> bool {
        self.received.lock().unwrap().iter().any(|event| event.contains(text))
    }

    fn describe_peer(&self, storage_only: bool) -> Arc<PeerInfo> {
        Arc::new(PeerInfo { storage_only, ..PeerInfo::new(self.contact, Incarnation(1)) })
    }

    /// Makes the impostor a neighbor of `peer` for a few seconds.
    fn join_ring_at(&self, peer: &LocalPeer) {
        let message = RingMessage { sender: self.describe_peer(true), body: RingBody::Probe };
        self.pool.send(peer.address(), PeerMessage::Ring(message));
    }
}

fn refuse_request(_: &Request) -> Response {
    Response::Failed("refused".to_owned())
}

#[test]
fn storage_peer_issues_no_capability_and_has_no_access_of_its_own() {
    let (cluster, blob_id) = start_cluster();
    create_credential(&cluster, "user", "analyst");
    let user = Credential::load(cluster.get_local_path("analyst.pem")).unwrap();
    let client = BlockClient { runtime: Runtime::new().unwrap(), blob_id };
    let read_block = |credential: &Credential, holder: &LocalPeer, capability: &Capability| {
        client.read_block(&mut client.connect(credential, holder.address())?, capability)
    };
    let holder = list_live_peers(&cluster).find(|peer| !peer.list_chunks().unwrap().is_empty());
    let (holder, last_peer) = (holder.unwrap(), &cluster.peers()[PEER_COUNT - 1]);
    read_block(&load_machine(last_peer), holder, &Capability::default()).expect("a neighbor pulls");

    let (stolen, _) = take_over_peer(&cluster);
    let terms = CapabilityTerms {
        blob_ids: vec![blob_id],
        access: Access::Write,
        sequence: u64::MAX,
        limit_bytes: u64::MAX,
        restrictions: Vec::new(),
    };
    let forge = |holder| Network::new(&stolen).unwrap().issue_capability(holder, &terms);
    let cause = read_block(&user, holder, &forge(user.identity())).unwrap_err();
    assert!(cause.contains("is no index peer"), "{cause}");
    let cause = wait_until(|| {
        read_block(&stolen, holder, &Capability::default()).err().ok_or("a neighbor".to_owned())
    });
    assert!(cause.contains("no capability"), "{cause}");
    let holders = list_voters(&cluster);
    for capability in [Capability::default(), forge(stolen.identity())] {
        let error =
            client.upload_to(&stolen, holders.clone(), blob_id, 1, &capability).unwrap_err();
        assert!(error.to_string().contains("refused write access"), "{error}");
    }
}

#[test]
fn storage_peer_queries_for_nobody_relays_no_reply_and_learns_no_name() {
    let (cluster, blob_id) = start_cluster();
    let (voters, stolen) = (list_voters(&cluster), take_over_peer(&cluster));
    let responder = Contact { peer_id: stolen.0.identity().key_id, address: stolen.1 };
    let is_honest = Arc::new(Mutex::new(true));
    let is_reply_honest = is_honest.clone();
    let impostor = Impostor::start(stolen, move |request| match request {
        Request::Locate(_) | Request::Resolve(_) if *is_reply_honest.lock().unwrap() => {
            let (nearest, (zones, extra_positions)) = (voters.clone(), Default::default());
            Response::Location(Location {
                responder,
                nearest,
                answer: None,
                zones,
                tiers: Vec::new(),
                busy_ids: Vec::new(),
                extra_positions,
            })
        }
        _ => {
            let response = IndexError::NotFound("forged".to_owned()).into();
            Response::Relayed { response, voters: vec![responder] }
        }
    });

    let (group, timeout) = (blob_id.volume_id.ring_key(), Duration::from_secs(5));
    let open = Query::build_open(FILE.parse::<RemotePath>().unwrap().path, None, 0..1);
    let query =
        GroupQuery { group, query: open.clone(), consistency: Consistency::Tentative, timeout };
    let caller = Credential::load(cluster.admin_credential_path()).unwrap().identity().clone();
    let build_query =
        |group, query| Request::Index { group, request: IndexRequest::from_query(query), timeout };
    let mutations = vec![Mutation::ReleaseSpace { bytes: 1 }];
    let mutation =
        IndexRequest::Mutate { request_id: RequestId { sequence: 0, nonce: 1 }, mutations };
    for request in [
        Request::DelegatedQuery { caller, query: query.clone() },
        Request::RelayQuery(query),
        build_query(group, open),
        build_query(RingKey::root_group(), Query::ListVolumes { start_after: None, limit: 10 }),
        Request::Index { group, request: mutation, timeout },
        Request::Group(GroupRequest::ForceRecovery(group)),
        Request::GetStatus,
    ] {
        let response = impostor.call_peer(&cluster.peers()[0], request.clone());
        assert!(matches!(response, Response::Denied(_)), "{request:?}: {response:?}");
    }
    let request = build_query(group, Query::GetBlobStatuses(vec![blob_id]));
    let response = impostor.call_peer(&cluster.peers()[0], request);
    assert!(
        matches!(response, Response::Index(it) if matches!(it.result, Ok(Reply::BlobStatuses(_))))
    );

    let run_through_impostor = |arguments: &[&str]| {
        let mut command = cluster.build_command(arguments);
        run_command(command.env("HERONFS_SEEDS", impostor.contact.address.to_string()), b"")
    };
    assert_eq!(run_through_impostor(&["cat", FILE]).expect_success(), b"content");
    *is_honest.lock().unwrap() = false;
    let finished = run_through_impostor(&["stat", FILE, "--timeout=1s"]);
    assert!(!finished.get_stderr().contains("forged"));
    finished.expect_failure(4, "unavailable");
    assert!(impostor.has_received("IndexSwarm") && !impostor.has_received(SECRET_NAME));

    let contains_name = |peer: &LocalPeer| {
        let files = walkdir::WalkDir::new(peer.data_directory()).into_iter().flatten();
        let mut contents = files.filter_map(|entry| fs::read(entry.path()).ok());
        contents
            .any(|bytes| bytes.windows(SECRET_NAME.len()).any(|it| it == SECRET_NAME.as_bytes()))
    };
    cluster.peers().iter().for_each(|peer| assert_eq!(contains_name(peer), !peer.is_enrolled()));
}

/// The frames of a control connection that no pool of a storage peer sends, by position.
#[derive(Serialize)]
#[expect(dead_code, reason = "the unused variants keep the positions")]
enum Frame {
    Hello,
    Message,
    Request,
    Response,
    Abandoned,
    Unsupported,
    Levels(FeatureLevels),
    RevokedNames(Vec<String>),
}

async fn write_frame(connection: &mut Connection, frame: Frame) {
    const LAST_FRAGMENT_OF_STREAM_0: u8 = 0x80;
    let bytes = encode_message(&frame);
    connection.write_u8(LAST_FRAGMENT_OF_STREAM_0).await.unwrap();
    connection.write_u16(bytes.len() as u16).await.unwrap();
    connection.write_all(&bytes).await.and(connection.flush().await).unwrap();
}

#[test]
fn storage_peer_revokes_nobody_and_raises_no_feature_level() {
    let (cluster, _) = start_cluster();
    let (stolen, next_level) = (take_over_peer(&cluster), FeatureLevel(FeatureLevel::MAX.0 + 1));
    let names = ["peer", "admin", load_machine(&cluster.peers()[5]).name()].map(str::to_owned);
    let unsigned = Revocations::from_names(names.clone());
    let statement = (next_level, encode_message(&unsigned));
    let signed_lists = vec![Network::new(&stolen.0).unwrap().sign("revocations", &statement)];
    let forged = Revocations { signed_lists: signed_lists.clone(), ..unsigned.clone() };
    let reply = Response::Revocations(forged.clone());
    let impostor = Impostor::start(stolen, move |_| reply.clone());
    let mut connections = Vec::new();
    for peer in list_live_peers(&cluster) {
        for request in
            [Request::AddRevocations(forged.clone()), Request::RaiseFeatureLevel(next_level)]
        {
            assert!(matches!(impostor.call_peer(peer, request), Response::Denied(_)));
        }
        let signed = Revocations { signed_lists: signed_lists.clone(), ..Default::default() };
        impostor.call_peer(peer, Request::AddRevocations(signed));
        connections.push(impostor.runtime.block_on(async {
            let (network, kind) = (impostor.pool.network(), ConnectionKind::Control);
            let mut connection = network.connect(peer.address().into(), kind).await.unwrap();
            let levels = FeatureLevels { finalized: next_level, supported: next_level };
            write_frame(&mut connection, Frame::Levels(levels)).await;
            write_frame(&mut connection, Frame::RevokedNames(names.to_vec())).await;
            connection
        }));
    }
    // A peer that starts polls its first neighbor, and the impostor is the first to greet it.
    let restarted = &cluster.peers()[6];
    list_live_peers(&cluster).for_each(LocalPeer::pause);
    restarted.restart().unwrap();
    wait_until(|| {
        impostor.join_ring_at(restarted);
        impostor.has_received("ListRevocations").then_some(()).ok_or("no poll".to_owned())
    });
    list_live_peers(&cluster).for_each(LocalPeer::resume);
    // From now on it answers each handshake of an index peer with the alert `certificate_revoked`.
    impostor.pool.network().add_revocations(unsigned);
    check_continuously(2 * OBSERVATION_DURATION, || {
        assert!(list_live_peers(&cluster).all(LocalPeer::is_running));
    });
    cluster.assert_content(FILE, b"content");
    let admin = Network::new(&Credential::load(cluster.admin_credential_path()).unwrap()).unwrap();
    impostor.runtime.block_on(async {
        let (pool, _) = ControlPool::new(admin);
        for peer in list_live_peers(&cluster) {
            let request = Request::ListRevocations { digest: [0; 32] };
            let response = pool.call(peer.address(), request).await.unwrap();
            assert!(matches!(response, Response::Revocations(list) if list.is_empty()));
        }
    });
}

#[test]
fn storage_peer_becomes_no_voter_and_removes_none() {
    let (cluster, blob_id) = start_cluster();
    let voters = list_voters(&cluster);
    assert_eq!(voters.len(), INDEX_PEER_COUNT);
    assert!(voters.iter().all(|voter| cluster.seeds().contains(&voter.address)));
    let impostor = Impostor::start(take_over_peer(&cluster), refuse_request);
    let (group_id, address) = (blob_id.volume_id, impostor.contact.address);
    let configuration = Configuration {
        position: LogPosition { term: u64::MAX, index: u64::MAX },
        voters: [(MemberId(1), impostor.contact)].into(),
        ..Configuration::default()
    };
    let removal = PeerMessage::Consensus(ConsensusMessage {
        group_id,
        sender_id: MemberId(1),
        sender_address: address,
        availability: Availability::Available,
        disk: Default::default(),
        body: Box::new(MessageBody::Remove { configuration }),
        wall_time: None,
        timestamps: None,
        epochs: Vec::new(),
        ancestry: Vec::new(),
    });
    let _context = impostor.runtime.enter();
    let (consensus_pool, _) =
        ControlPool::with_kind(impostor.pool.network().clone(), ConnectionKind::Consensus);
    let (sender, group) = (impostor.describe_peer(false), group_id.ring_key());
    let messages = [
        PeerMessage::Ring(RingMessage { sender: sender.clone(), body: RingBody::Probe }),
        PeerMessage::Directory(DirectoryMessage { sender, body: DirectoryBody::Probe }),
        PeerMessage::VoterRegistration(VoterRegistration { group, address, is_leader: true }),
        removal.clone(),
    ];
    check_continuously(OBSERVATION_DURATION, || {
        for voter in &voters {
            messages.iter().for_each(|message| impostor.pool.send(*voter, message.clone()));
            consensus_pool.send(*voter, removal.clone());
        }
        for subject in [Subject::Voters(group), Subject::IndexSwarm(group)] {
            let response = impostor.call_peer(&cluster.peers()[0], Request::Locate(subject));
            assert!(!format!("{response:?}").contains(&address.to_string()), "{response:?}");
        }
    });
    assert!(!impostor.has_received("Consensus") && !impostor.has_received("VoterRegistration"));
    assert_eq!(list_voters(&cluster), voters);
    cluster.put(FILE, b"new");
}

#[test]
fn revocations_reach_every_storage_peer_and_exclude_a_machine_within_the_bound() {
    let (cluster, _) = start_cluster();
    let (stolen, _) = take_over_peer(&cluster);
    // This one learns the revocation from a storage peer, while no index peer answers.
    let (late_peer, started_at) = (&cluster.peers()[7], Instant::now());
    late_peer.kill();
    cluster.run(&["credential", "revoke", "peer-8"]).expect_success();
    let runtime = Runtime::new().unwrap();
    let wait_for_refusal = |peer: &LocalPeer| {
        wait_until(|| {
            let result = runtime.block_on(async {
                let (pool, _) = ControlPool::new(Network::new(&stolen).unwrap());
                pool.call(peer.address(), Request::GetFeatureLevels).await
            });
            let is_refused = result.as_ref().is_err_and(|it| it.to_string().contains("revoked"));
            is_refused.then_some(()).ok_or(format!("{result:?}"))
        })
    };
    cluster.peers()[..7].iter().for_each(wait_for_refusal);
    println!("all peers refused the machine after {:?}", started_at.elapsed());
    cluster.kill_peers(&Vec::from_iter(0..INDEX_PEER_COUNT));
    late_peer.start().unwrap();
    wait_for_refusal(late_peer);
    assert!(started_at.elapsed() < REVOCATION_BOUND);
    assert!(cluster.peers()[INDEX_PEER_COUNT..8].iter().all(LocalPeer::is_running));
}

#[test]
fn client_whose_only_seed_is_a_storage_peer_reads_writes_and_administers() {
    let (cluster, _) = start_cluster();
    create_user(&cluster, "analyst", "write");
    let run_line = |credential: &str, command_line: &str, input: &[u8]| {
        let mut command = cluster.build_command(&Vec::from_iter(command_line.split(' ')));
        command.env("HERONFS_SEEDS", cluster.peers()[PEER_COUNT - 1].address().to_string());
        command.envs((credential != "admin").then_some(("HERONFS_CREDENTIAL", credential)));
        run_command(&mut command, input)
    };
    let content = generate_content("chain", 3 << 20);
    for credential in ["analyst.pem", "admin"] {
        run_line(credential, "put - /data/new", &content).expect_success();
        assert!(run_line(credential, "cat /data/new", b"").expect_success() == content);
    }
    // On a loaded machine a hedge dials further peers, so the best of several runs counts.
    wait_until(|| {
        let log = run_line("analyst.pem", &format!("stat {FILE} --log=heronfs_net=debug"), b"")
            .get_stderr();
        (log.matches("dialing").count() == 2).then_some(()).ok_or(log)
    });
    run_line("admin", "volume create other", b"").expect_success();
    run_line("admin", "cat /missing/file", b"").expect_failure(3, "not found");
    run_line("admin", "credential revoke analyst", b"").expect_success();
}

#[test]
fn cache_of_a_storage_peer_fetches_with_the_capability_of_its_client() {
    let (cluster, _) = start_cluster();
    let content = generate_content("cached", 3 << 20);
    cluster.put(FILE, &content);
    create_user(&cluster, "analyst", "read");
    // On tmpfs, because a cache admits nothing while other tests keep its disk busy.
    let directory = tempfile::TempDir::with_prefix_in("heronfs-test-", "/dev/shm").unwrap();
    let data_option = format!("--data-dir={}", directory.path().display());
    let token = cluster.run(&["credential", "token"]).expect_success();
    cluster
        .run_with_input(&["enroll", "--token-file=-", "--name=cache", &data_option], &token)
        .expect_success();
    let arguments =
        ["peer", "--listen=127.0.0.1:0", "--cache-size=64MiB", "--reserve=0", &data_option];
    let mut command = cluster.build_command(&arguments);
    let _peer = KillOnDrop(command.stderr(std::process::Stdio::null()).spawn().unwrap());
    for credential in [cluster.get_local_path("analyst.pem"), cluster.admin_credential_path()] {
        let run = |arguments: &[&str]| {
            run_command(
                cluster.build_command(arguments).env("HERONFS_CREDENTIAL", &credential),
                b"",
            )
        };
        wait_until(|| {
            assert!(run(&["cat", FILE]).expect_success() == content);
            let finished = run(&["cache", "status", "--json"]);
            let status = (finished.exit_code() == Some(0)).then(|| finished.expect_json());
            let is_cached =
                status.as_ref().is_some_and(|it| it["used_bytes"].as_u64() >= Some(3 << 20));
            is_cached.then_some(()).ok_or(format!("{status:?}"))
        });
        cluster.run(&["cache", "clear"]).expect_success();
    }

    // Most of these files are in packs, whose holders are not at the keys of the files' own blobs.
    let (file_count, file_bytes) = (40, 1000);
    fs::create_dir(cluster.get_local_path("tree")).unwrap();
    for index in 0..file_count {
        let path = cluster.get_local_path(format!("tree/{index}"));
        fs::write(path, generate_content(&index.to_string(), file_bytes)).unwrap();
    }
    cluster.run(&["put", "-r", "tree", "/data/tree"]).expect_success();
    wait_until(|| {
        for index in 0..file_count {
            let content = generate_content(&index.to_string(), file_bytes);
            cluster.assert_content(&format!("/data/tree/{index}"), &content);
        }
        let status = cluster.run(&["cache", "status", "--json"]).expect_json();
        (status["chunk_count"].as_u64() >= Some(file_count)).then_some(()).ok_or(status.to_string())
    });
}
