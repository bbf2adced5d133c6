//! Finds the peer on this host, and authenticates both ends of a connection to it.
//!
//! The peer listens on an abstract Unix socket, whose name any local user could bind first. Each
//! end therefore signs a [`ChannelBinding`]. The kernel gives a name to one socket at a time in a
//! network namespace, so a signature that is relayed to another connection does not match there.

use std::ffi::OsStr;
use std::net::SocketAddr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;
use std::{fs, io};

use bytes::Bytes;
use heronfs_net::{CredentialCheck, Network};
use heronfs_proto::{Contact, Identity, RingKey, Role};
use serde::{Deserialize, Serialize};
use socket2::{Domain, SockAddr, SockRef, Socket, Type};
use tokio::net::{UnixListener, UnixStream};
use tokio::time::timeout;

use crate::protocol::{read_frame, write_frame};

/// A paused peer still accepts connections, so each new process loses this much time to it.
const GREETING_TIMEOUT: Duration = Duration::from_millis(300);
const LISTEN_BACKLOG: i32 = 1024;
const SERVER_CONTEXT: &str = "cache server";
const CLIENT_CONTEXT: &str = "cache client";

/// Identifies one connection.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ChannelBinding {
    host_id: u64,
    /// The random name of the client's socket.
    client_name: Vec<u8>,
    server_nonce: u128,
}

impl ChannelBinding {
    fn new(client_address: &SockAddr, server_nonce: u128) -> io::Result<Self> {
        let name = client_address.as_abstract_namespace();
        let name = name.ok_or_else(|| io::Error::other("the client's socket has no name"))?;
        Ok(Self { host_id: get_host_id()?, client_name: name.to_vec(), server_nonce })
    }
}

/// Returns a value that is equal for the processes of one running kernel and network namespace.
/// The boot ID is used because cloned disk images share a machine ID.
pub fn get_host_id() -> io::Result<u64> {
    let boot_id = fs::read("/proc/sys/kernel/random/boot_id")?;
    let namespace = fs::metadata("/proc/self/ns/net")?.ino();
    Ok(RingKey::from_parts(&[&boot_id, &namespace.to_be_bytes()]).0)
}

/// A client of another protocol version finds no socket, and reads without the cache.
fn build_address(network: &Network, suffix: &str) -> io::Result<SockAddr> {
    let name = format!("\0heronfs/{:.32}/cache/1{suffix}", network.credential().cluster_id());
    SockAddr::unix(OsStr::from_bytes(name.as_bytes()))
}

fn bind_socket(address: &SockAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
    socket.bind(address)?;
    Ok(socket)
}

pub(crate) fn bind_listener(network: &Network) -> io::Result<UnixListener> {
    let socket = bind_socket(&build_address(network, "")?)?;
    socket.listen(LISTEN_BACKLOG)?;
    UnixListener::from_std(socket.into())
}

/// Succeeds or fails without waiting for the peer.
pub(crate) fn connect_socket(network: &Network) -> io::Result<std::os::unix::net::UnixStream> {
    let socket = bind_socket(&build_address(network, &format!("/{:x}", rand::random::<u128>()))?)?;
    socket.connect(&build_address(network, "")?)?;
    Ok(socket.into())
}

/// Performs the client's half of the handshake.
pub(crate) async fn authenticate_peer(
    network: &Network,
    socket: &mut UnixStream,
) -> io::Result<Contact> {
    let greeting: Bytes = timeout(GREETING_TIMEOUT, read_frame(socket)).await??;
    let (peer, (binding, address)): (_, (ChannelBinding, SocketAddr)) =
        network.verify(SERVER_CONTEXT, &greeting).map_err(io::Error::other)?;
    let local_address = SockRef::from(&*socket).local_addr()?;
    if peer.role != Role::Peer
        || binding != ChannelBinding::new(&local_address, binding.server_nonce)?
    {
        return Err(io::Error::other("the greeting is not from a peer, or not for this socket"));
    }
    write_frame(socket, &network.sign(CLIENT_CONTEXT, &binding)).await?;
    Ok(Contact { peer_id: peer.key_id, address })
}

/// Performs the half of the peer, which other hosts reach at `address`.
pub(crate) async fn authenticate_client(
    network: &Network,
    socket: &mut UnixStream,
    address: SocketAddr,
) -> io::Result<(Identity, CredentialCheck)> {
    let expected = ChannelBinding::new(&SockRef::from(&*socket).peer_addr()?, rand::random())?;
    write_frame(socket, &network.sign(SERVER_CONTEXT, &(&expected, address))).await?;
    let answer: Bytes = read_frame(socket).await?;
    let (client, binding): (_, ChannelBinding) =
        network.verify(CLIENT_CONTEXT, &answer).map_err(io::Error::other)?;
    if binding != expected {
        return Err(io::Error::other("the client's signature is for another socket"));
    }
    Ok((client, network.create_signer_check(&answer).map_err(io::Error::other)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADDRESS: SocketAddr =
        SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

    /// Returns a peer and an administrator of a new cluster.
    fn create_networks() -> [Network; 2] {
        let cluster = heronfs_net::create_cluster(Default::default()).unwrap();
        [&cluster.peer, &cluster.admin].map(|credential| Network::new(credential).unwrap())
    }

    async fn create_connection(listener: &UnixListener, client: &Network) -> [UnixStream; 2] {
        let socket = UnixStream::from_std(connect_socket(client).unwrap()).unwrap();
        [socket, listener.accept().await.unwrap().0]
    }

    /// Returns whether the client accepts the server, and whom the server accepts.
    async fn run_handshake(
        [client, server]: [&Network; 2],
        [mut client_socket, mut server_socket]: [UnixStream; 2],
    ) -> (bool, Option<Identity>) {
        tokio::join!(
            async move { authenticate_peer(client, &mut client_socket).await.is_ok() },
            async move { Some(authenticate_client(server, &mut server_socket, ADDRESS).await.ok()?.0) },
        )
    }

    #[tokio::test]
    async fn only_a_peer_of_the_cluster_is_accepted_as_the_server() {
        let ([peer, admin], [foreign_peer, _]) = (create_networks(), create_networks());
        let listener = bind_listener(&peer).unwrap();
        for (server, is_accepted) in [(&peer, true), (&admin, false), (&foreign_peer, false)] {
            let sockets = create_connection(&listener, &admin).await;
            let expected = (is_accepted, is_accepted.then(|| admin.identity().clone()));
            assert_eq!(run_handshake([&admin, server], sockets).await, expected);
        }
    }

    #[tokio::test]
    async fn signature_for_another_connection_is_refused_by_both_ends() {
        let [peer, admin] = create_networks();
        let listener = bind_listener(&peer).unwrap();
        let [mut client_socket, mut server_socket] = create_connection(&listener, &admin).await;
        let other = ChannelBinding::new(&build_address(&peer, "/other").unwrap(), 1).unwrap();
        let greeting = peer.sign(SERVER_CONTEXT, &(&other, ADDRESS));
        write_frame(&mut server_socket, &greeting).await.unwrap();
        let error = authenticate_peer(&admin, &mut client_socket).await.unwrap_err();
        assert!(error.to_string().contains("not for this socket"), "{error}");

        write_frame(&mut client_socket, &admin.sign(CLIENT_CONTEXT, &other)).await.unwrap();
        let error = authenticate_client(&peer, &mut server_socket, ADDRESS).await.unwrap_err();
        assert!(error.to_string().contains("for another socket"), "{error}");
    }
}
