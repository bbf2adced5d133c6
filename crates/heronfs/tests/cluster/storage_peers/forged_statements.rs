//! False gossip, confirmations and lookups, from a process with the credential of a storage peer.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use heronfs_client::sequence::{CopyCheck, Router, SegmentCopies};

use heronfs_net::{CallDriver, ControlEvent, ControlPool, Credential, Network};
use heronfs_proto::control::{Answer, Holder, Location, PeerMessage, Request, Response, Subject};
use heronfs_proto::replica::{
    DropPlan, PageId, ReplicaBody, ReplicaMessage, SegmentFlags, SegmentState, Update,
};
use heronfs_proto::ring::{DialOutcome, PeerInfo, RingBody, RingMessage};
use heronfs_proto::{
    AvailabilityTier, BootTime, ChunkBitmap, ChunkId, Contact, Incarnation, MIN_COPIES, PeerId,
    RingKey, SegmentId,
};

use super::{
    FILE, Impostor, list_live_peers, list_voters, load_machine, start_cluster, take_over_peer,
};
use crate::access_control::REVOCATION_BOUND;
use crate::fixture::{TestCluster, check_continuously, run_command, wait_until};

const INCARNATION: Incarnation = Incarnation(1);
const FORGERY_INTERVAL: Duration = Duration::from_millis(200);

/// Returns a listener that completes no handshake, and its address.
fn bind_silent_listener() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

fn create_admin_pool(cluster: &TestCluster) -> ControlPool {
    let credential = Credential::load(cluster.admin_credential_path()).unwrap();
    ControlPool::new(Network::new(&credential).unwrap()).0
}

/// Returns the contacts of the peers at `indexes`.
fn list_contacts(cluster: &TestCluster, indexes: impl IntoIterator<Item = usize>) -> Vec<Contact> {
    let voters = list_voters(cluster);
    let get_contact = |index: usize| {
        let (peer, address) = (&cluster.peers()[index], cluster.peers()[index].address());
        let voter = voters.iter().find(|voter| voter.address == address).copied();
        voter.unwrap_or_else(|| Contact { peer_id: load_machine(peer).identity().key_id, address })
    };
    indexes.into_iter().map(get_contact).collect()
}

/// Gossips a copy of one segment that it does not have, and tries to have the true ones deleted.
struct GossipForger {
    peer: Arc<PeerInfo>,
    segment_id: SegmentId,
    victims: Vec<Contact>,
    /// The stream ID and the number of updates of each subscriber.
    streams: Mutex<BTreeMap<Contact, (u64, u64)>>,
}

impl GossipForger {
    fn send_ring_body(&self, pool: &ControlPool, target: Contact, body: RingBody) {
        pool.send(target, PeerMessage::Ring(RingMessage { sender: self.peer.clone(), body }));
    }

    fn send_replica_body(&self, pool: &ControlPool, target: Contact, body: ReplicaBody) {
        let epochs = vec![(self.segment_id.blob_id.volume_id, 7)];
        let message = ReplicaMessage { incarnation: INCARNATION, body, epochs };
        pool.send(target, PeerMessage::Replica(message));
    }

    fn answer_message(&self, pool: &ControlPool, sender: Contact, message: &PeerMessage) {
        match message {
            PeerMessage::Ring(RingMessage { body: RingBody::DialBack, .. }) => {
                let body = RingBody::DialResult(sender.address, DialOutcome::Unreachable);
                self.send_ring_body(pool, sender, body);
            }
            PeerMessage::Replica(ReplicaMessage {
                body: ReplicaBody::Subscribe { stream_id, range, .. },
                ..
            }) => {
                let (stream_id, coverage) = (*stream_id, Some(*range));
                let mut streams = self.streams.lock().unwrap();
                let stream = streams.entry(sender).or_default();
                let sequence = if stream.0 == stream_id { stream.1 } else { 0 };
                *stream = (stream_id, sequence + 1);
                let (segments, extra_coverage) = Default::default();
                let update = Update { stream_id, sequence, segments, coverage, extra_coverage };
                self.send_replica_body(pool, sender, ReplicaBody::Update(update));
            }
            _ => {}
        }
    }

    fn send_forgeries(&self, pool: &ControlPool, round: u64) {
        let segment_id = self.segment_id;
        let is_dead = round.is_multiple_of(2);
        let flags =
            SegmentFlags { is_dead, is_dropping: true, is_uploading: true, ..Default::default() };
        let state = SegmentState { held: 0x1f1, pulling: 0b1110, flags, dead_chunks: 0 };
        let witnesses = Vec::from_iter(self.victims.iter().map(|&it| (it, ChunkBitmap::MAX)));
        let plan = DropPlan { chunks: 1, witnesses, required_count: MIN_COPIES, is_move: false };
        let peer_ids = Vec::from_iter(self.victims.iter().map(|victim| victim.peer_id));
        for &victim in &self.victims {
            let body = RingBody::Suspect { peer_ids: peer_ids.clone(), is_reply_requested: true };
            self.send_ring_body(pool, victim, body);
            for body in [
                ReplicaBody::Register(self.peer.clone()),
                ReplicaBody::ProposeDrop(segment_id, plan.clone()),
                ReplicaBody::ReportMismatch(segment_id),
                ReplicaBody::RenewClaims,
            ] {
                self.send_replica_body(pool, victim, body);
            }
        }
        for (&subscriber, (stream_id, update_count)) in &mut *self.streams.lock().unwrap() {
            let (stream_id, sequence, segments) =
                (*stream_id, *update_count, vec![(segment_id, state)]);
            let update = Update {
                stream_id,
                sequence,
                segments,
                coverage: None,
                extra_coverage: Vec::new(),
            };
            *update_count += 1;
            self.send_replica_body(pool, subscriber, ReplicaBody::Update(update));
            let page_id = PageId { stream_id, first_key: RingKey(1) };
            self.send_replica_body(pool, subscriber, ReplicaBody::PageAvailable(page_id));
        }
    }
}

#[test]
fn false_gossip_adds_one_false_copy_until_the_machine_is_revoked() {
    let (cluster, blob_id) = start_cluster();
    let (chunk_id, stolen) = (ChunkId { blob_id, index: 0 }, take_over_peer(&cluster));
    let contact = Contact { peer_id: stolen.0.identity().key_id, address: stolen.1 };
    let (segment_id, victims) = (chunk_id.segment_id(), list_contacts(&cluster, 0..8));
    let peer = Arc::new(PeerInfo {
        storage_only: true,
        availability_tier: Some(AvailabilityTier::ALWAYS_ON),
        ..PeerInfo::new(contact, INCARNATION)
    });
    let forger = Arc::new(GossipForger { peer, segment_id, victims, streams: Mutex::default() });
    let event_forger = forger.clone();
    let impostor = Impostor::start_with_handler(stolen, move |pool, event| {
        if let ControlEvent::Message { sender, message } = event {
            event_forger.answer_message(pool, sender, &message);
        }
    });
    let copy_count = cluster.list_holders()[&chunk_id].len();
    let (pool, periodic_forger) = (impostor.pool.clone(), forger.clone());
    impostor.runtime.spawn(async move {
        for round in 0.. {
            periodic_forger.send_forgeries(&pool, round);
            tokio::time::sleep(FORGERY_INTERVAL).await;
        }
    });
    let admin_pool = impostor.runtime.block_on(async { create_admin_pool(&cluster) });
    let count_believers = || {
        let names_impostor = |peer: &&heronfs_local::LocalPeer| {
            let call =
                admin_pool.call(peer.address(), Request::Locate(Subject::Holders(segment_id)));
            format!("{:?}", impostor.runtime.block_on(call).unwrap())
                .contains(&format!("{contact:?}"))
        };
        list_live_peers(&cluster).filter(names_impostor).count()
    };
    wait_until(|| {
        (count_believers() == 8).then_some(()).ok_or("a peer lacks the bitmap".to_owned())
    });
    check_continuously(Duration::from_secs(3), || {
        assert!(cluster.list_holders()[&chunk_id].len() >= copy_count);
    });

    // The certificate permits one position, so a message with more has no effect.
    let large_peer =
        PeerInfo { extra_position_count: 9, revision: 1, ..PeerInfo::clone(&forger.peer) };
    let message = RingMessage { sender: Arc::new(large_peer), body: RingBody::Probe };
    impostor.pool.send(forger.victims[0], PeerMessage::Ring(message));

    // Repair restores a second true copy, although the chunks 4 to 8 cannot be pulled.
    let holders = cluster.list_holders().remove(&chunk_id).unwrap();
    for peer in holders[1..].iter().map(|&index| &cluster.peers()[index]) {
        peer.list_chunks().unwrap().iter().for_each(|it| std::fs::remove_file(&it.path).unwrap());
        cluster.run(&["scrub", "--peer", &peer.address().to_string()]).exit_code();
    }
    cluster.wait_for_copies(1, 2..=6);
    cluster.assert_content(FILE, b"content");
    let request = Request::Locate(Subject::Swarm(RingKey(0)));
    let response = impostor.runtime.block_on(admin_pool.call(forger.victims[0], request)).unwrap();
    let Response::Location(location) = response else { panic!("{response:?} is no location") };
    assert_eq!(location.extra_positions, Default::default());

    let started_at = Instant::now();
    cluster.run(&["credential", "revoke", "peer-8"]).expect_success();
    wait_until(|| (count_believers() == 0).then_some(()).ok_or("its copy counts".to_owned()));
    println!("no peer counted the false copy after {:?}", started_at.elapsed());
    assert!(started_at.elapsed() < REVOCATION_BOUND);
    cluster.wait_for_copies(1, 3..=6);
    assert!(list_live_peers(&cluster).all(|peer| peer.is_running()));
}

#[test]
fn storage_peer_confirms_no_copy_of_another_holder_and_an_index_peer_does() {
    let (cluster, blob_id) = start_cluster();
    let chunk_id = ChunkId { blob_id, index: 0 };
    let impostor = Impostor::start(take_over_peer(&cluster), |_| Response::Copies(vec![1]));
    let (_listener, address) = bind_silent_listener();
    let check_copies = |peer_ids: [PeerId; 2], timeout| {
        let router = Router::new(Vec::new());
        router.set_voters(BootTime::now(), blob_id.volume_id.ring_key(), list_voters(&cluster));
        let holders = peer_ids.map(|peer_id| Contact { peer_id, address });
        let holders = holders.into_iter().chain([impostor.contact]).collect();
        let copies = SegmentCopies { chunks: 1, holders, ..SegmentCopies::default() };
        let (now, segments) = (BootTime::now(), [(chunk_id.segment_id(), copies)].into());
        impostor.runtime.block_on(async {
            let check = CopyCheck::new(now, &router, segments, timeout);
            CallDriver::new(&create_admin_pool(&cluster), &router).run_procedure(check).await
        })
    };

    let error = check_copies([PeerId(1), PeerId(2)], Duration::from_secs(2)).unwrap_err();
    assert!(error.to_string().contains("but 3 are required"), "{error}");
    let holders = list_contacts(&cluster, cluster.list_holders().remove(&chunk_id).unwrap());
    check_copies([holders[0].peer_id, holders[1].peer_id], Duration::from_secs(30)).unwrap();
    assert!(impostor.has_received("ConfirmCopies") && !impostor.has_received("Relay"));
}

#[test]
fn client_reads_and_writes_through_a_seed_that_names_false_holders() {
    let (cluster, _) = start_cluster();
    let voters = list_voters(&cluster);
    let (stolen, (_listener, address)) = (take_over_peer(&cluster), bind_silent_listener());
    let responder = Contact { peer_id: stolen.0.identity().key_id, address: stolen.1 };
    let impostor = Impostor::start(stolen, move |request| {
        let (Request::Locate(subject) | Request::Resolve(subject) | Request::Forward(subject)) =
            *request
        else {
            return Response::Failed("refused".to_owned());
        };
        let key_id = u128::from(subject.ring_key().0) << 64;
        // It names the true index peers, so the client keeps asking it first.
        let nearest = match subject.is_routed_by_index_peers() {
            true => voters.clone(),
            false => {
                Vec::from_iter((0..300).map(|it| Contact { peer_id: PeerId(key_id + it), address }))
            }
        };
        let peers = vec![responder; 6];
        let describe_holder =
            |contact| Holder { contact, zone: String::new(), held: ChunkBitmap::MAX };
        let answer = Some(match subject {
            Subject::Holders(_) => {
                Answer::Holders(peers.into_iter().map(describe_holder).collect())
            }
            _ => Answer::Peers(peers),
        });
        let (zones, extra_positions, tiers, busy_ids) = Default::default();
        Response::Location(Location {
            responder,
            nearest,
            answer,
            zones,
            extra_positions,
            tiers,
            busy_ids,
        })
    });
    let run_line = |arguments: &[&str], input: &[u8]| {
        let seeds = format!("{},{}", impostor.contact.address, cluster.peers()[5].address());
        run_command(cluster.build_command(arguments).env("HERONFS_SEEDS", seeds), input)
    };

    // A client starts at a random seed.
    wait_until(|| {
        assert_eq!(run_line(&["cat", FILE], b"").expect_success(), b"content");
        run_line(&["put", "-", "/data/new"], b"new").expect_success();
        let was_asked = impostor.has_received("Holders") && impostor.has_received("Placement");
        was_asked.then_some(()).ok_or("the impostor got no lookup".to_owned())
    });
    cluster.assert_content("/data/new", b"new");
}
