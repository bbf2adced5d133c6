//! Connections with a later or an earlier release, which these tests imitate with other types.

use std::net::SocketAddr;
use std::time::Duration;

use heronfs_net::{Connection, ConnectionKind, ControlEvent, ControlPool, Network};
use heronfs_proto::codec::{decode_message, encode_message};
use heronfs_proto::control::{
    CallError, PeerMessage, Request, Response, Subject, VoterRegistration,
};
use heronfs_proto::index::{IndexRequest, Mutation, Query, RequestId};
use heronfs_proto::{BlobId, FeatureLevel, FeatureLevels, RingKey, SegmentId, VolumeId};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::pool::TestPeer;
use crate::{ANY_PORT, Cluster, await_with_timeout, connect_pair};

/// It is encoded like a variant that no enum has.
const UNKNOWN_VARIANT: u32 = 1000;
const LAST_FRAGMENT_OF_STREAM_7: u8 = 0x87;

/// The frames of a control connection, with content of any type.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Frame<T> {
    Hello { address: SocketAddr },
    Message(T),
    Request { call_id: u64, request: T },
    Response { call_id: u64, response: T },
    Abandoned,
    Unsupported { call_id: u64 },
    Levels(FeatureLevels),
}

async fn write_frame(connection: &mut Connection, frame: impl Serialize) {
    let bytes = encode_message(&frame);
    connection.write_u8(LAST_FRAGMENT_OF_STREAM_7).await.unwrap();
    connection.write_u16(bytes.len() as u16).await.unwrap();
    connection.write_all(&bytes).await.and(connection.flush().await).unwrap();
}

async fn read_bytes(connection: &mut Connection) -> Vec<u8> {
    await_with_timeout(connection.read_u8()).await.unwrap();
    let mut bytes = vec![0; connection.read_u16().await.unwrap().into()];
    connection.read_exact(&mut bytes).await.unwrap();
    bytes
}

/// Of a request or a response, this decodes only the variant index.
async fn read_frame(connection: &mut Connection) -> Frame<u32> {
    decode_message(&read_bytes(connection).await).unwrap()
}

/// Returns a peer and another peer's connection to it, after its first frame.
async fn connect_to_new_peer() -> (TestPeer, Connection) {
    let cluster = Cluster::new();
    let (peer, remote) = (TestPeer::start(cluster.create_peer()), cluster.create_peer());
    let mut connection =
        remote.connect(peer.contact.into(), ConnectionKind::Control).await.unwrap();
    let levels = FeatureLevels { finalized: FeatureLevel::MIN, supported: FeatureLevel::MAX };
    assert_eq!(read_frame(&mut connection).await, Frame::Levels(levels));
    (peer, connection)
}

fn build_message(key: u64) -> PeerMessage {
    PeerMessage::VoterRegistration(VoterRegistration {
        group: RingKey(key),
        address: ANY_PORT,
        is_leader: false,
    })
}

async fn assert_next_message(peer: &mut TestPeer, expected: PeerMessage) {
    let event = peer.receive_event().await;
    assert!(
        matches!(&event, ControlEvent::Message { message, .. } if *message == expected),
        "{event:?}"
    );
}

#[tokio::test]
async fn unknown_request_is_unsupported_and_unknown_hints_are_skipped() {
    let (mut peer, mut connection) = connect_to_new_peer().await;
    write_frame(&mut connection, (UNKNOWN_VARIANT, "content")).await;
    write_frame(&mut connection, Frame::Message(UNKNOWN_VARIANT)).await;
    write_frame(&mut connection, Frame::Request { call_id: 7, request: UNKNOWN_VARIANT }).await;
    write_frame(&mut connection, Frame::Message(build_message(1))).await;
    assert_eq!(read_frame(&mut connection).await, Frame::Unsupported { call_id: 7 });
    assert_next_message(&mut peer, build_message(1)).await;
}

#[tokio::test]
async fn unknown_response_fails_its_own_call_only() {
    let cluster = Cluster::new();
    let mut listener = cluster.create_peer().listen(ANY_PORT).unwrap();
    let (address, (pool, _)) =
        (listener.local_address(), ControlPool::new(cluster.create_user("analyst")));
    let known_response = Response::Copies(Vec::new());
    let serving = async {
        let mut connection = listener.accept().await;
        for _ in ["the client's level", "its request"] {
            read_bytes(&mut connection).await;
        }
        write_frame(&mut connection, Frame::Response { call_id: 0, response: UNKNOWN_VARIANT })
            .await;
        read_frame(&mut connection).await;
        write_frame(&mut connection, Frame::Response { call_id: 1, response: &known_response })
            .await;
        connection
    };
    let calling = async {
        let result = pool.call(address, Request::GetStatus).await;
        assert!(matches!(&result, Err(CallError::Lost(cause)) if cause.contains("later release")));
        assert_eq!(pool.call(address, Request::GetStatus).await.unwrap(), known_response);
    };
    tokio::join!(serving, await_with_timeout(calling));
}

#[tokio::test]
async fn unknown_frame_of_a_data_connection_is_skipped() {
    let peer = Cluster::new().create_peer();
    let (mut client, mut server) = connect_pair(&peer, &mut peer.listen(ANY_PORT).unwrap()).await;
    client.write_frame(&(UNKNOWN_VARIANT, "content")).await.unwrap();
    client.write_frame(&Frame::Message(5_u8)).await.unwrap();
    assert_eq!(server.read_frame::<Frame<u8>>().await.unwrap(), Frame::Message(5));
}

#[tokio::test]
async fn messages_of_a_peer_below_level_2_or_the_finalized_level_are_discarded() {
    let (mut peer, mut connection) = connect_to_new_peer().await;
    for (key, (finalized, supported)) in (0..).zip([(1, 1), (1, 2), (3, 2), (3, 3)]) {
        let [finalized, supported] = [finalized, supported].map(FeatureLevel);
        let levels = FeatureLevels { finalized, supported };
        write_frame(&mut connection, Frame::<()>::Levels(levels)).await;
        write_frame(&mut connection, Frame::Message(build_message(key))).await;
    }
    assert_next_message(&mut peer, build_message(1)).await;
    assert_next_message(&mut peer, build_message(3)).await;
}

#[tokio::test]
async fn client_that_states_no_level_is_asked_and_is_served_only_from_level_2() {
    let cluster = Cluster::new();
    let (mut peer, user) = (TestPeer::start(cluster.create_peer()), cluster.create_user("analyst"));
    for supported in [FeatureLevel::MIN, FeatureLevel::LEVEL_2] {
        let connection = user.connect(peer.contact.into(), ConnectionKind::Client);
        let mut connection = connection.await.unwrap();
        for call_id in [7, 8] {
            let request = Request::GetStatus;
            write_frame(&mut connection, Frame::Request { call_id, request }).await;
        }
        let frame = decode_message(&read_bytes(&mut connection).await).unwrap();
        let Frame::Request { call_id, request: Request::GetFeatureLevels } = frame else {
            panic!("{frame:?}");
        };
        let levels = FeatureLevels { finalized: FeatureLevel::MIN, supported };
        let response = Response::FeatureLevels(levels);
        write_frame(&mut connection, Frame::Response { call_id, response }).await;
        for expected_id in [7, 8] {
            if supported == FeatureLevel::LEVEL_2 {
                let event = peer.receive_event().await;
                let ControlEvent::Request { responder, .. } = event else { panic!("{event:?}") };
                responder.reply(Response::Copies(Vec::new()));
            }
            let frame = decode_message(&read_bytes(&mut connection).await).unwrap();
            let Frame::Response { call_id, response } = frame else { panic!("{frame:?}") };
            let is_denied =
                matches!(response, Response::Denied(cause) if cause.contains("upgrade"));
            assert_eq!((call_id, is_denied), (expected_id, supported == FeatureLevel::MIN));
        }
    }
}

#[tokio::test]
async fn client_of_level_2_cannot_look_up_the_holders_of_a_pack() {
    let cluster = Cluster::new();
    let (mut peer, user) = (TestPeer::start(cluster.create_peer()), cluster.create_user("analyst"));
    for (level, sequence, is_denied) in
        [(2, 1, false), (3, BlobId::PACK_MARK, false), (2, BlobId::PACK_MARK + 1, true)]
    {
        let connection = user.connect(peer.contact.into(), ConnectionKind::Client);
        let mut connection = connection.await.unwrap();
        let levels = FeatureLevels { finalized: FeatureLevel::MIN, supported: FeatureLevel(level) };
        let response = Response::FeatureLevels(levels);
        write_frame(&mut connection, Frame::Response { call_id: 0, response }).await;
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence };
        let subject = Subject::Holders(SegmentId { blob_id, index: 0 });
        for request in [Request::Locate(subject), Request::Resolve(subject)] {
            write_frame(&mut connection, Frame::Request { call_id: 7, request }).await;
            if !is_denied {
                let event = peer.receive_event().await;
                let ControlEvent::Request { responder, .. } = event else { panic!("{event:?}") };
                responder.reply(Response::Copies(Vec::new()));
            }
            let frame = decode_message(&read_bytes(&mut connection).await).unwrap();
            let Frame::Response { response, .. } = frame else { panic!("{frame:?}") };
            assert_eq!(matches!(response, Response::Denied(_)), is_denied, "{response:?}");
        }
    }
}

#[tokio::test]
async fn user_cannot_raise_the_level_and_an_administrator_only_to_a_supported_one() {
    let cluster = Cluster::new();
    let (peer, user) = (TestPeer::start(cluster.create_peer()), cluster.create_user("analyst"));
    let level = FeatureLevel(FeatureLevel::MAX.0 + 1);
    let raise_level = async |network| {
        let (pool, _) = ControlPool::new(network);
        pool.call(peer.contact, Request::RaiseFeatureLevel(level)).await.unwrap()
    };
    assert!(matches!(raise_level(user.clone()).await, Response::Denied(_)));
    assert!(matches!(
        raise_level(Network::new(&cluster.admin).unwrap()).await,
        Response::Failed(_)
    ));
    let mut connection = user.connect(peer.contact.into(), ConnectionKind::Client).await.unwrap();
    let levels = FeatureLevels { finalized: level, supported: level };
    write_frame(&mut connection, Frame::<()>::Levels(levels)).await;
    assert!(await_with_timeout(connection.read_u8()).await.is_err());
    assert_eq!(peer.pool.network().get_feature_level(), FeatureLevel::MIN);
}

#[tokio::test]
async fn index_request_reaches_the_peer_only_if_its_stated_level_is_finalized() {
    let cluster = Cluster::new();
    let mut peer = TestPeer::start(cluster.create_peer());
    let (pool, _) = ControlPool::new(cluster.create_user("analyst"));
    let (group, request) = (RingKey(1), IndexRequest::from_query(Query::GetSequence));
    let (contact, timeout) = (peer.contact, Duration::from_secs(60));
    let call_at_level =
        |level| pool.call(contact, Request::IndexAtLevel(level, group, request.clone(), timeout));
    assert!(matches!(call_at_level(FeatureLevel::MAX).await, Ok(Response::Denied(_))));
    peer.pool.network().raise_feature_level(FeatureLevel::MAX);
    let next_level = FeatureLevel(FeatureLevel::MAX.0 + 1);
    assert!(matches!(call_at_level(next_level).await, Ok(Response::Denied(_))));
    tokio::select! {
        response = call_at_level(FeatureLevel::MAX) => panic!("{response:?}"),
        event = peer.receive_event() => assert!(matches!(
            event,
            ControlEvent::Request { request: Request::Index { .. }, .. }
        )),
    }
}

#[tokio::test]
async fn peer_that_has_not_learned_a_finalized_level_does_not_deny_its_requests() {
    let cluster = Cluster::new();
    let peer = TestPeer::start(cluster.create_peer());
    let (pool, _) = ControlPool::new(cluster.create_user("analyst"));
    pool.network().raise_feature_level(FeatureLevel::MAX);
    let (request, timeout) =
        (IndexRequest::from_query(Query::GetSequence), Duration::from_secs(60));
    let request = Request::IndexAtLevel(FeatureLevel::MAX, RingKey(1), request, timeout);
    let response = pool.call(peer.contact, request).await;
    assert!(matches!(response, Ok(Response::Failed(_))), "{response:?}");
}

#[tokio::test]
async fn client_of_level_2_cannot_change_a_grant_from_level_3() {
    for (finalized, supported, is_denied) in [(2, 2, false), (3, 3, false), (3, 2, true)] {
        let cluster = Cluster::new();
        let mut peer = TestPeer::start(cluster.create_peer());
        peer.pool.network().raise_feature_level(FeatureLevel(finalized));
        let admin = Network::new(&cluster.admin).unwrap();
        let connection = admin.connect(peer.contact.into(), ConnectionKind::Client);
        let mut connection = connection.await.unwrap();
        let levels =
            FeatureLevels { finalized: FeatureLevel::MIN, supported: FeatureLevel(supported) };
        let response = Response::FeatureLevels(levels);
        write_frame(&mut connection, Frame::Response { call_id: 0, response }).await;
        let mutations =
            vec![Mutation::Grant { user: "guest".to_owned(), access: heronfs_proto::Access::Read }];
        let request =
            IndexRequest::Mutate { request_id: RequestId { sequence: 0, nonce: 0 }, mutations };
        let request =
            Request::Index { group: RingKey(1), request, timeout: Duration::from_secs(60) };
        write_frame(&mut connection, Frame::Request { call_id: 7, request }).await;
        if is_denied {
            let frame = decode_message(&read_bytes(&mut connection).await).unwrap();
            let Frame::Response { response, .. } = frame else { panic!("{frame:?}") };
            assert!(matches!(response, Response::Denied(cause) if cause.contains("upgrade")));
        } else {
            assert!(matches!(peer.receive_event().await, ControlEvent::Request { .. }));
        }
    }
}
