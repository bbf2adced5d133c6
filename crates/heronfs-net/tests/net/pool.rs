use std::sync::Arc;
use std::time::Duration;

use heronfs_net::{
    ConnectionKind, ControlEvent, ControlPool, MAX_CALLS_PER_CONNECTION, MAX_CONTROL_MESSAGE_BYTES,
    Network, Responder,
};
use heronfs_proto::control::{CallError, PeerMessage, Request, Response};
use heronfs_proto::ring::{PeerInfo, RingBody, RingMessage};
use heronfs_proto::{Contact, Incarnation, PeerId, Revocations};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc::Receiver;
use tokio::task::{JoinHandle, JoinSet};
use tokio_util::task::AbortOnDropHandle;

use crate::{ANY_PORT, Cluster, await_with_timeout};

pub struct TestPeer {
    pub contact: Contact,
    pub pool: ControlPool,
    events: Receiver<ControlEvent>,
    _accept_task: AbortOnDropHandle<()>,
}

impl TestPeer {
    pub fn start(network: Network) -> Self {
        let mut listener = network.listen(ANY_PORT).unwrap();
        let address = listener.local_address();
        let contact = Contact { peer_id: network.identity().key_id, address };
        let (pool, events) = ControlPool::new(network);
        pool.set_advertised_address(address);
        let accepting_pool = pool.clone();
        let accept_task = AbortOnDropHandle::new(tokio::spawn(async move {
            loop {
                accepting_pool.adopt_connection(listener.accept().await);
            }
        }));
        Self { contact, pool, events, _accept_task: accept_task }
    }

    fn build_message(&self, number: u128) -> PeerMessage {
        let sender = Arc::new(PeerInfo::new(self.contact, Incarnation(0)));
        PeerMessage::Ring(RingMessage { sender, body: RingBody::Reachable(PeerId(number)) })
    }

    pub async fn receive_event(&mut self) -> ControlEvent {
        await_with_timeout(self.events.recv()).await.unwrap()
    }

    async fn receive_message(&mut self) -> (Contact, PeerMessage) {
        match self.receive_event().await {
            ControlEvent::Message { sender, message } => (sender, message),
            event => panic!("expected a message, got {event:?}"),
        }
    }

    async fn receive_request(&mut self) -> Responder {
        match self.receive_event().await {
            ControlEvent::Request { responder, .. } => responder,
            event => panic!("expected a request, got {event:?}"),
        }
    }
}

fn spawn_call(pool: &ControlPool, contact: Contact) -> JoinHandle<Result<Response, CallError>> {
    let pool = pool.clone();
    tokio::spawn(async move { await_with_timeout(pool.call(contact, Request::GetStatus)).await })
}

#[tokio::test]
async fn messages_arrive_in_order_and_replies_reuse_the_connection() {
    let cluster = Cluster::new();
    let [mut first, mut second] = [(); 2].map(|()| TestPeer::start(cluster.create_peer()));
    for number in 0..2000 {
        first.pool.send(second.contact.address, first.build_message(number));
    }
    for number in 0..2000 {
        assert_eq!(second.receive_message().await, (first.contact, first.build_message(number)));
    }
    // Without a listener, only the existing connection can carry the reply.
    first._accept_task.abort();
    second.pool.send(first.contact, second.build_message(0));
    assert_eq!(first.receive_message().await.0, second.contact);
    first.pool.preconnect(second.contact);
    assert_eq!((first.pool.count_connections(), second.pool.count_connections()), (1, 1));
}

#[tokio::test]
async fn simultaneous_dials_and_a_dial_to_self_lose_no_message() {
    let cluster = Cluster::new();
    let [mut first, mut second] = [(); 2].map(|()| TestPeer::start(cluster.create_peer()));
    for number in 0..3 {
        first.pool.send(second.contact, first.build_message(number));
        second.pool.send(first.contact, second.build_message(number));
        assert_eq!(first.receive_message().await.1, second.build_message(number));
        assert_eq!(second.receive_message().await.1, first.build_message(number));
        first.pool.send(first.contact, first.build_message(number));
        assert_eq!(first.receive_message().await.0, first.contact);
    }
}

#[tokio::test]
async fn ring_message_overtakes_a_large_response() {
    let cluster = Cluster::new();
    let [mut caller, mut callee] = [(); 2].map(|()| TestPeer::start(cluster.create_peer()));
    let call = spawn_call(&caller.pool, callee.contact);
    let response = Response::Failed("x".repeat(MAX_CONTROL_MESSAGE_BYTES - 1000));
    callee.receive_request().await.reply(response.clone());
    tokio::task::yield_now().await;
    callee.pool.send(caller.contact, callee.build_message(0));
    caller.receive_message().await;
    assert!(!call.is_finished());
    assert!(call.await.unwrap().unwrap() == response);
}

#[tokio::test]
async fn oversized_or_dropped_response_fails_only_its_call() {
    let cluster = Cluster::new();
    let mut peer = TestPeer::start(cluster.create_peer());
    let (pool, _) = ControlPool::new(cluster.create_user("analyst"));
    let surviving_call = spawn_call(&pool, peer.contact);
    let surviving_responder = peer.receive_request().await;

    let call = spawn_call(&pool, peer.contact);
    peer.receive_request().await.reply(Response::Failed("x".repeat(MAX_CONTROL_MESSAGE_BYTES)));
    assert!(matches!(call.await.unwrap(), Err(CallError::Lost(cause)) if cause.contains("limit")));
    let call = spawn_call(&pool, peer.contact);
    drop(peer.receive_request().await);
    assert!(matches!(call.await.unwrap(), Err(CallError::Lost(_))));

    surviving_responder.reply(Response::Copies(vec![1]));
    assert_eq!(surviving_call.await.unwrap(), Ok(Response::Copies(vec![1])));
}

#[tokio::test]
async fn call_beyond_the_per_connection_limit_fails_at_once() {
    let cluster = Cluster::new();
    let mut peer = TestPeer::start(cluster.create_peer());
    let (pool, _) = ControlPool::new(cluster.create_user("analyst"));
    let (mut calls, mut responders) = (JoinSet::new(), Vec::new());
    for _ in 0..MAX_CALLS_PER_CONNECTION {
        calls.spawn(spawn_call(&pool, peer.contact));
        responders.push(peer.receive_request().await);
    }
    let error = spawn_call(&pool, peer.contact).await.unwrap().unwrap_err();
    assert!(error.to_string().contains("unanswered"), "{error}");
}

#[tokio::test]
async fn stopped_peer_causes_a_reset_hint_and_then_a_refused_hint() {
    let cluster = Cluster::new();
    let [mut first, mut second] = [(); 2].map(|()| TestPeer::start(cluster.create_peer()));
    let contact = second.contact;
    let call = spawn_call(&first.pool, contact);
    let _responder = second.receive_request().await;
    drop(second);
    assert!(matches!(call.await.unwrap(), Err(CallError::Lost(_))));
    assert!(matches!(first.receive_event().await, ControlEvent::Reset(hint) if hint == contact));
    let result = spawn_call(&first.pool, contact).await.unwrap();
    assert!(matches!(result, Err(CallError::Unreachable(_))));
    assert!(matches!(first.receive_event().await, ControlEvent::Refused(hint) if hint == contact));
    assert_eq!(first.pool.count_connections(), 0);
}

#[tokio::test]
async fn idle_connection_closes_without_a_hint() {
    let cluster = Cluster::new();
    let [mut first, mut second] = [(); 2].map(|()| TestPeer::start(cluster.create_peer()));
    first.pool.send(second.contact, first.build_message(0));
    second.receive_message().await;
    tokio::time::pause();
    tokio::time::sleep(Duration::from_secs(140)).await;
    assert_eq!((first.pool.count_connections(), second.pool.count_connections()), (0, 0));
    assert!(first.events.try_recv().is_err() && second.events.try_recv().is_err());
}

#[tokio::test]
async fn early_close_spares_retained_accepted_and_busy_connections() {
    let cluster = Cluster::new();
    let [mut local, mut unused, mut retained, mut busy, dialing] =
        [(); 5].map(|()| TestPeer::start(cluster.create_peer()));
    for peer in [&mut unused, &mut retained] {
        local.pool.send(peer.contact, local.build_message(0));
        peer.receive_message().await;
        peer.pool.send(local.contact, peer.build_message(0));
        local.receive_message().await;
    }
    let _call = spawn_call(&local.pool, busy.contact);
    let _responder = busy.receive_request().await;
    busy.pool.send(local.contact, busy.build_message(0));
    local.receive_message().await;
    dialing.pool.send(local.contact, dialing.build_message(0));
    local.receive_message().await;

    local.pool.close_idle_connections(Duration::ZERO, |target| target == retained.contact.into());
    await_with_timeout(async {
        while unused.pool.count_connections() > 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    })
    .await;
    assert_eq!(local.pool.count_connections(), 3);
    assert!(local.events.try_recv().is_err() && unused.events.try_recv().is_err());
}

#[tokio::test]
async fn revoked_caller_is_rejected_with_the_cause() {
    let cluster = Cluster::new();
    let peer = TestPeer::start(cluster.create_peer());
    peer.pool.network().add_revocations(Revocations::from_names(["analyst"]));
    let (pool, _) = ControlPool::new(cluster.create_user("analyst"));
    let result = spawn_call(&pool, peer.contact).await.unwrap();
    assert!(matches!(&result, Err(CallError::Rejected(cause)) if cause.contains("revoked")));
}

#[tokio::test]
async fn garbage_or_a_peer_message_from_a_user_closes_that_connection_only() {
    let cluster = Cluster::new();
    let mut peer = TestPeer::start(cluster.create_peer());
    let user = cluster.create_user("analyst");
    let (pool, _) = ControlPool::new(user.clone());
    let call = spawn_call(&pool, peer.contact);
    let responder = peer.receive_request().await;

    let mut connection = user.connect(peer.contact.into(), ConnectionKind::Control).await.unwrap();
    connection.write_all(&[0xff; 64]).await.unwrap();
    connection.flush().await.unwrap();
    assert!(await_with_timeout(connection.read_u8()).await.is_err());

    let (second_pool, mut events) = ControlPool::new(user);
    second_pool.send(peer.contact, peer.build_message(0));
    assert!(matches!(await_with_timeout(events.recv()).await, Some(ControlEvent::Reset(_))));
    assert!(peer.events.try_recv().is_err());

    responder.reply(Response::Copies(Vec::new()));
    call.await.unwrap().unwrap();
}

#[tokio::test]
async fn only_a_peer_may_send_a_message_above_the_user_limit() {
    let cluster = Cluster::new();
    let mut peer = TestPeer::start(cluster.create_peer());
    let request = Request::AddRevocations(Revocations::from_names(vec![
            "";
            heronfs_net::MAX_USER_MESSAGE_BYTES
        ]));
    let (user_pool, _) = ControlPool::new(cluster.create_user("analyst"));
    let result = await_with_timeout(user_pool.call(peer.contact, request.clone())).await;
    let is_refused =
        matches!(&result, Err(CallError::Lost(cause)) if cause.contains("limit of 1048576"));
    assert!(is_refused, "{result:?}");

    let (other, contact) = (TestPeer::start(cluster.create_peer()), peer.contact);
    let reply = async { peer.receive_request().await.reply(Response::Copies(Vec::new())) };
    assert!(tokio::join!(other.pool.call(contact, request), reply).0.is_ok());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn incomplete_messages_beyond_the_memory_limit_are_refused() {
    let cluster = Cluster::new();
    let (peer, user) = (TestPeer::start(cluster.create_peer()), cluster.create_user("analyst"));
    // A full fragment of stream 4 that is not the last of its message.
    let fragment = [&[4, 0x3f, 0xfd][..], &[0; 0x3ffd]].concat();
    let message = fragment.repeat(heronfs_net::MAX_USER_MESSAGE_BYTES / fragment.len());
    let mut replies = tokio::task::JoinSet::new();
    for _ in 0..=heronfs_net::MAX_REASSEMBLY_BYTES / message.len() {
        let mut connection =
            user.connect(peer.contact.into(), ConnectionKind::Control).await.unwrap();
        // After the refusal a write can fail, and the read names the cause.
        let _ = connection.write_all(&message).await.and(connection.flush().await);
        replies.spawn(async move { connection.read_frame::<u8>().await });
    }
    let error = await_with_timeout(replies.join_next()).await.unwrap().unwrap().unwrap_err();
    assert!(error.to_string().contains("incomplete messages exceed the limit"), "{error}");
}

#[tokio::test]
async fn revocation_precedes_each_later_message_between_voters() {
    let cluster = Cluster::new();
    let (informed, uninformed) = (cluster.create_peer(), cluster.create_peer());
    let mut listener = uninformed.listen(ANY_PORT).unwrap();
    let contact =
        Contact { peer_id: uninformed.identity().key_id, address: listener.local_address() };
    let [(sender, _), (receiver, mut events)] = [&informed, &uninformed]
        .map(|network| ControlPool::with_kind(network.clone(), ConnectionKind::Consensus));
    let accept = async move {
        loop {
            receiver.adopt_connection(listener.accept().await);
        }
    };
    let _accept_task = AbortOnDropHandle::new(tokio::spawn(accept));
    // The first message opens the connection.
    for name in ["first", "second"] {
        informed.add_revocations(Revocations::from_names([name]));
        let info = Arc::new(PeerInfo::new(contact, Incarnation(0)));
        sender.send(
            contact,
            PeerMessage::Ring(RingMessage { sender: info, body: RingBody::Reachable(PeerId(1)) }),
        );
        await_with_timeout(events.recv()).await.unwrap();
        assert!(uninformed.is_revoked(name));
    }
}
