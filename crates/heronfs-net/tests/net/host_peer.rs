use heronfs_net::{ControlEvent, ControlPool};
use heronfs_proto::control::{CallError, Request, Response, Target};
use heronfs_proto::{Contact, PeerId, Revocations};
use tokio_util::task::AbortOnDropHandle;

use crate::{ANY_PORT, Cluster, await_with_timeout};

/// Starts a peer without a TCP listener, which answers each call with its own ID and its caller's name.
async fn start_host_peer(cluster: &Cluster) -> (ControlPool, AbortOnDropHandle<()>) {
    let (pool, mut events) = ControlPool::new(cluster.create_peer());
    let (peer_id, serving) = (pool.network().identity().key_id, pool.clone().serve_host());
    let answer_calls = async move {
        while let Some(ControlEvent::Request { identity, responder, .. }) = events.recv().await {
            responder.reply(build_answer(peer_id, &identity.name));
        }
    };
    let task = tokio::spawn(async { tokio::join!(serving, answer_calls).0 });
    tokio::task::yield_now().await;
    (pool, AbortOnDropHandle::new(task))
}

fn build_answer(peer_id: PeerId, caller_name: &str) -> Response {
    Response::Failed(format!("{peer_id} answers {caller_name}"))
}

#[tokio::test]
async fn call_for_a_peer_id_uses_the_host_socket_only_while_that_peer_has_it() {
    let cluster = Cluster::new();
    let (client, _) = ControlPool::new(cluster.create_user("analyst"));
    assert_eq!(client.connect_host_peer(), None);
    let call_peer = |target| await_with_timeout(client.call(target, Request::GetStatus));

    let (first, first_task) = start_host_peer(&cluster).await;
    let address = client.connect_host_peer().unwrap();
    let first_contact = Contact { peer_id: first.network().identity().key_id, address: ANY_PORT };
    for target in [Target::from(address), first_contact.into()] {
        assert_eq!(call_peer(target).await, Ok(build_answer(first_contact.peer_id, "analyst")));
    }

    first_task.abort();
    first_task.await.unwrap_err();
    while call_peer(address.into()).await.is_ok() {}
    let (second, _second_task) = start_host_peer(&cluster).await;
    let expected = build_answer(second.network().identity().key_id, "analyst");
    assert_eq!(call_peer(address.into()).await, Ok(expected));
    assert!(matches!(call_peer(first_contact.into()).await, Err(CallError::Unreachable(_))));
}

#[tokio::test]
async fn revocation_ends_an_open_connection_and_prevents_a_new_one() {
    let cluster = Cluster::new();
    let (peer, _task) = start_host_peer(&cluster).await;
    let (client, _) = ControlPool::new(cluster.create_user("analyst"));
    let address = client.connect_host_peer().unwrap();
    let call_peer = || await_with_timeout(client.call(address, Request::GetStatus));
    assert!(call_peer().await.is_ok());

    peer.network().add_revocations(Revocations::from_names(["analyst"]));
    for _ in 0..2 {
        assert!(matches!(call_peer().await, Err(CallError::Lost(_))));
    }
}
