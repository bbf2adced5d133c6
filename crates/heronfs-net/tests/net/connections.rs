use std::time::Duration;

use heronfs_net::{
    ConnectError, ConnectionKind, ControlPool, FrameError, MAX_CLIENT_CONNECTIONS, MAX_FRAME_BYTES,
    MAX_PENDING_HANDSHAKES, Network,
};
use heronfs_proto::control::{Request, Target};
use heronfs_proto::{PeerId, Revocations, Role};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::{ANY_PORT, Cluster, await_with_timeout, connect_pair};

#[tokio::test]
async fn both_ends_learn_identity_and_exchange_frames_with_payloads() {
    let cluster = Cluster::new();
    let (peer, user) = (cluster.create_peer(), cluster.create_user("analyst"));
    let (client, server) = connect_pair(&user, &mut peer.listen(ANY_PORT).unwrap()).await;
    assert_eq!(client.remote_identity(), peer.identity());
    assert_eq!(server.remote_identity(), user.identity());
    assert_eq!(server.kind(), ConnectionKind::Read);

    let data: Vec<u8> = (0..3_000_000_u32).map(|index| (index % 251) as u8).collect();
    let lengths = [0, 1, 16_379, 16_380, 16_384, 65_536, 300_001, 5, data.len()];
    let ((mut reader, _), (_, mut writer)) = (client.into_split(), server.into_split());
    let send = async {
        for length in lengths {
            writer.write_frame_with_payload(&length, &data[..length]).await.unwrap();
        }
        writer.shutdown().await.unwrap();
    };
    let receive = async {
        for length in lengths {
            assert_eq!(reader.read_frame::<usize>().await.unwrap(), length);
            assert!(reader.read_payload(length).await.unwrap() == data[..length]);
        }
        assert!(matches!(reader.read_frame::<usize>().await, Err(FrameError::Closed)));
    };
    await_with_timeout(async { tokio::join!(send, receive) }).await;
}

#[tokio::test]
async fn cancelled_read_frame_loses_no_bytes() {
    let peer = Cluster::new().create_peer();
    let (mut client, mut server) = connect_pair(&peer, &mut peer.listen(ANY_PORT).unwrap()).await;
    let mut frame = Vec::new();
    heronfs_net::ConnectionWriter::encode_frame(&"text", &mut frame).unwrap();
    let last_byte = frame.pop().unwrap();
    for byte in frame {
        client.write_all(&[byte]).await.unwrap();
        client.flush().await.unwrap();
        let read = tokio::time::timeout(Duration::from_millis(2), server.read_frame::<String>());
        assert!(read.await.is_err());
    }
    client.write_all(&[last_byte]).await.unwrap();
    client.flush().await.unwrap();
    assert_eq!(server.read_frame::<String>().await.unwrap(), "text");
}

#[tokio::test]
async fn oversized_frame_is_refused_at_both_ends() {
    let peer = Cluster::new().create_peer();
    let (mut client, mut server) = connect_pair(&peer, &mut peer.listen(ANY_PORT).unwrap()).await;
    let result = client.write_frame(&vec![0_u8; MAX_FRAME_BYTES]).await;
    assert!(matches!(result, Err(FrameError::TooLarge(_))));
    client.write_u32(u32::MAX).await.unwrap();
    client.flush().await.unwrap();
    assert!(matches!(server.read_frame::<u8>().await, Err(FrameError::TooLarge(_))));
    let error = await_with_timeout(client.read_frame::<u8>()).await.unwrap_err();
    assert!(error.to_string().contains("the limit is 1048576"), "{error}");
}

#[tokio::test]
async fn dial_checks_cluster_role_and_peer_id() {
    let cluster = Cluster::new();
    let (peer, user) = (cluster.create_peer(), cluster.create_user("analyst"));
    let (peer_listener, user_listener) =
        (peer.listen(ANY_PORT).unwrap(), user.listen(ANY_PORT).unwrap());
    let (address, kind) = (peer_listener.local_address(), ConnectionKind::Control);

    let result = Cluster::new().create_peer().connect(address.into(), kind).await;
    assert!(
        matches!(result, Err(ConnectError::Rejected { cause, .. }) if cause.contains("cluster"))
    );
    let result = user.connect(Target { address, peer_id: Some(PeerId(1)) }, kind).await;
    assert!(matches!(result, Err(ConnectError::WrongPeer { .. })));
    let result = peer.connect(user_listener.local_address().into(), kind).await;
    assert!(matches!(result, Err(ConnectError::NotPeer { .. })));
    peer.connect_to_reader(user_listener.local_address()).await.unwrap();
}

#[tokio::test]
async fn revocation_ends_open_connections_and_refuses_new_ones() {
    let cluster = Cluster::new();
    let (peer, user) = (cluster.create_peer(), cluster.create_user("analyst"));
    let mut listener = peer.listen(ANY_PORT).unwrap();
    let (mut client, mut server) = connect_pair(&user, &mut listener).await;
    peer.add_revocations(Revocations::from_names(["other"]));
    client.write_frame(&1).await.unwrap();
    assert_eq!(server.read_frame::<i32>().await.unwrap(), 1);

    peer.add_revocations(Revocations::from_names(["analyst"]));
    client.write_frame(&2).await.unwrap();
    assert!(matches!(server.read_frame::<i32>().await, Err(FrameError::Rejected(_))));
    assert!(matches!(server.write_frame(&3).await, Err(FrameError::Rejected(_))));

    let mut client = user.connect_to_reader(listener.local_address()).await.unwrap();
    client.write_frame(&4).await.unwrap();
    let error = await_with_timeout(client.read_frame::<i32>()).await.unwrap_err();
    assert!(matches!(&error, FrameError::Rejected(cause) if cause.contains("revoked")), "{error}");
}

#[tokio::test]
async fn expiry_ends_open_connections_of_users_and_of_peers() {
    let cluster = Cluster::new();
    let check_role = async |role| {
        let credential = cluster.admin.issue_with_validity(role, "visitor", Duration::from_secs(4));
        let visitor = Network::new(&credential.unwrap()).unwrap();
        let mut listener = cluster.create_peer().listen(ANY_PORT).unwrap();
        let (mut client, mut server) = connect_pair(&visitor, &mut listener).await;
        client.write_frame(&1).await.unwrap();
        assert_eq!(server.read_frame::<i32>().await.unwrap(), 1);
        tokio::time::sleep(Duration::from_secs(5)).await;
        client.write_frame(&2).await.unwrap();
        let error = server.read_frame::<i32>().await.unwrap_err();
        assert!(error.to_string().contains("has expired"), "{error}");
        assert!(matches!(server.write_frame(&3).await, Err(FrameError::Rejected(_))));
    };
    tokio::join!(check_role(Role::User), check_role(Role::Peer));
}

#[tokio::test]
async fn expired_credential_is_refused_with_the_cause() {
    let cluster = Cluster::new();
    let listener = cluster.create_peer().listen(ANY_PORT).unwrap();
    let credential =
        cluster.admin.issue_with_validity(Role::User, "analyst", Duration::ZERO).unwrap();
    // Certificate times have a resolution of one second.
    while credential.expires_at().elapsed().unwrap() <= Duration::from_secs(1) {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let user = Network::new(&credential).unwrap();
    let mut client = user.connect_to_reader(listener.local_address()).await.unwrap();
    let error = await_with_timeout(client.read_frame::<i32>()).await.unwrap_err();
    assert!(error.to_string().contains("expired"), "{error}");
}

#[tokio::test]
async fn garbage_and_silent_sockets_do_not_affect_other_connections() {
    heronfs_net::prepare_descriptor_table();
    let peer = Cluster::new().create_peer();
    let mut listener = peer.listen(ANY_PORT).unwrap();
    let (mut client, mut server) = connect_pair(&peer, &mut listener).await;

    let mut garbage = TcpStream::connect(listener.local_address()).await.unwrap();
    garbage.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    await_with_timeout(garbage.read_to_end(&mut Vec::new())).await.unwrap();

    let mut silent_sockets = Vec::new();
    for _ in 0..=MAX_PENDING_HANDSHAKES {
        silent_sockets.push(TcpStream::connect(listener.local_address()).await.unwrap());
    }
    assert_eq!(await_with_timeout(silent_sockets[0].read(&mut [0])).await.unwrap(), 0);
    connect_pair(&peer, &mut listener).await;
    client.write_frame(&7).await.unwrap();
    assert_eq!(server.read_frame::<i32>().await.unwrap(), 7);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn users_at_their_connection_limit_do_not_exclude_peers() {
    heronfs_net::prepare_descriptor_table();
    let cluster = Cluster::new();
    let (peer, user) = (cluster.create_peer(), cluster.create_user("analyst"));
    let mut listener = peer.listen(ANY_PORT).unwrap();
    let mut accepted = Vec::new();
    for _ in 0..MAX_CLIENT_CONNECTIONS {
        accepted.push(connect_pair(&user, &mut listener).await.1);
    }
    let mut surplus = user.connect_to_reader(listener.local_address()).await.unwrap();
    let read_error = await_with_timeout(surplus.read_frame::<u8>()).await.unwrap_err();
    let expected = format!("the limit of {MAX_CLIENT_CONNECTIONS} connections of users");
    assert!(read_error.to_string().contains(&expected), "{read_error}");
    // The calls of users have a limit of their own.
    let _caller = user.connect(listener.local_address().into(), ConnectionKind::Client).await;
    assert_eq!(await_with_timeout(listener.accept()).await.kind(), ConnectionKind::Client);
    connect_pair(&peer, &mut listener).await;
    accepted.pop();
    connect_pair(&user, &mut listener).await;

    accepted.clear();
    let mut listener = peer.listen(ANY_PORT).unwrap();
    for _ in 0..MAX_CLIENT_CONNECTIONS {
        let _caller = user.connect(listener.local_address().into(), ConnectionKind::Client).await;
        accepted.push(await_with_timeout(listener.accept()).await);
    }
    let (pool, _) = ControlPool::new(user.clone());
    let call = pool.call(listener.local_address(), Request::GetStatus);
    let call_error = await_with_timeout(call).await.unwrap_err();
    assert!(call_error.to_string().contains(&expected), "{call_error}");
    connect_pair(&peer, &mut listener).await;
}

#[tokio::test]
async fn connection_moves_to_another_runtime() {
    let peer = Cluster::new().create_peer();
    let (mut client, mut server) = connect_pair(&peer, &mut peer.listen(ANY_PORT).unwrap()).await;
    client.write_frame(&7).await.unwrap();
    // The join blocks this runtime, so only the other one can deliver readiness.
    let thread = std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            server.reregister().unwrap();
            await_with_timeout(server.read_frame::<i32>()).await.unwrap()
        })
    });
    assert_eq!(thread.join().unwrap(), 7);
}

#[tokio::test]
async fn refusal_is_sent_on_a_socket_that_the_runtime_has_not_polled() {
    let peer = Cluster::new().create_peer();
    let (mut client, mut server) = connect_pair(&peer, &mut peer.listen(ANY_PORT).unwrap()).await;
    server.reregister().unwrap();
    server.refuse("the cause");
    let error = await_with_timeout(client.read_frame::<u8>()).await.unwrap_err();
    assert_eq!(error.to_string(), "refused: the cause");
}
