//! Authenticated connections between a client and the peer on its host, without TCP and TLS.
//!
//! The peer listens on abstract Unix sockets, whose names any local user could bind first. Each
//! end therefore signs a [`ChannelBinding`]. The kernel gives a name to one socket at a time in a
//! network namespace, so a signature that is relayed to another connection does not match there.

use std::convert::Infallible;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::pin::Pin;
use std::sync::OnceLock;
use std::task::{Context, Poll};
use std::time::Duration;
use std::{fs, io};

use heronfs_proto::codec::PROTOCOL_VERSION;
use heronfs_proto::{Identity, RingKey, Role};
use serde::{Deserialize, Serialize};
use socket2::{Domain, SockAddr, SockRef, Socket, Type};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::{UnixListener, UnixStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::{CredentialCheck, HANDSHAKE_TIMEOUT, Network};

/// The limit for each [`HostService`]. A further client uses the network instead.
const MAX_CONNECTIONS: usize = 1024;
const LISTEN_BACKLOG: i32 = 1024;
const RETRY_DELAY: Duration = Duration::from_secs(1);
const SERVER_CONTEXT: &str = "host server";
const CLIENT_CONTEXT: &str = "host client";

/// The protocol of a socket.
#[derive(Clone, Copy, Debug)]
pub enum HostService {
    /// The calls of a [`crate::ConnectionKind::Client`] connection.
    Calls,
    /// Reads through the cache of the host.
    Cache,
}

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
    static HOST_ID: OnceLock<u64> = OnceLock::new();
    if let Some(&host_id) = HOST_ID.get() {
        return Ok(host_id);
    }
    let boot_id = fs::read("/proc/sys/kernel/random/boot_id")?;
    let namespace = fs::metadata("/proc/self/ns/net")?.ino();
    Ok(*HOST_ID.get_or_init(|| RingKey::from_parts(&[&boot_id, &namespace.to_be_bytes()]).0))
}

fn generate_nonce() -> io::Result<u128> {
    let mut bytes = [0; size_of::<u128>()];
    getrandom::fill(&mut bytes).map_err(io::Error::other)?;
    Ok(u128::from_be_bytes(bytes))
}

/// A client of another protocol version finds no socket.
fn build_address(network: &Network, service: HostService, suffix: &str) -> io::Result<SockAddr> {
    let service_name = match service {
        HostService::Calls => "calls",
        HostService::Cache => "cache",
    };
    let cluster_id = network.credential().cluster_id();
    let name = format!("\0heronfs/{cluster_id}/{service_name}/{PROTOCOL_VERSION}{suffix}");
    SockAddr::unix(OsStr::from_bytes(name.as_bytes()))
}

fn bind_socket(address: &SockAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
    socket.bind(address)?;
    Ok(socket)
}

async fn write_statement(socket: &mut UnixStream, statement: &[u8]) -> io::Result<()> {
    let length = u16::try_from(statement.len()).map_err(io::Error::other)?;
    socket.write_all(&[&length.to_be_bytes(), statement].concat()).await
}

async fn read_statement(socket: &mut UnixStream) -> io::Result<Vec<u8>> {
    let mut statement = vec![0; socket.read_u16().await?.into()];
    socket.read_exact(&mut statement).await?;
    Ok(statement)
}

/// A mutually authenticated connection. Its own I/O fails once the remote credential is revoked or
/// has expired; a caller that uses `socket` directly must use `credential_check`.
pub struct HostConnection {
    /// The socket, after the handshake.
    pub socket: UnixStream,
    /// The verified identity of the other end.
    pub remote: Identity,
    /// Checks the credential of `remote`.
    pub credential_check: CredentialCheck,
}

impl HostConnection {
    /// Reads the remote end's signed statement, and returns its binding too.
    async fn verify_remote(
        network: &Network,
        context: &str,
        mut socket: UnixStream,
    ) -> io::Result<(Self, ChannelBinding)> {
        let statement = read_statement(&mut socket).await?;
        let (remote, binding) = network.verify(context, &statement).map_err(io::Error::other)?;
        let credential_check = network.create_signer_check(&statement).map_err(io::Error::other)?;
        Ok((Self { socket, remote, credential_check }, binding))
    }

    /// Performs the peer's half of the handshake.
    async fn accept(network: &Network, mut socket: UnixStream) -> io::Result<Self> {
        let client_address = SockRef::from(&socket).peer_addr()?;
        let expected = ChannelBinding::new(&client_address, generate_nonce()?)?;
        write_statement(&mut socket, &network.sign(SERVER_CONTEXT, &expected)).await?;
        let (connection, binding) = Self::verify_remote(network, CLIENT_CONTEXT, socket).await?;
        if binding != expected {
            return Err(io::Error::other("the client's signature is for another socket"));
        }
        Ok(connection)
    }
}

impl AsyncRead for HostConnection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.credential_check.verify_remote()?;
        Pin::new(&mut self.socket).poll_read(context, output)
    }
}

impl AsyncWrite for HostConnection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.credential_check.verify_remote()?;
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// A client's socket before its handshake.
pub struct HostDial(Socket);

impl HostDial {
    /// Fails at once if no process listens for `service`, and never waits for the peer.
    pub fn start(network: &Network, service: HostService) -> io::Result<Self> {
        let suffix = format!("/{:x}", generate_nonce()?);
        let socket = bind_socket(&build_address(network, service, &suffix)?)?;
        socket.connect(&build_address(network, service, "")?)?;
        Ok(Self(socket))
    }

    /// Performs the client's half of the handshake, with no timeout. A paused peer still accepts
    /// connections. If the peer refuses this credential, it closes the connection.
    pub async fn finish(self, network: &Network) -> io::Result<HostConnection> {
        let local_address = self.0.local_addr()?;
        let socket = UnixStream::from_std(self.0.into())?;
        let (mut connection, binding) =
            HostConnection::verify_remote(network, SERVER_CONTEXT, socket).await?;
        if connection.remote.role != Role::Peer
            || binding != ChannelBinding::new(&local_address, binding.server_nonce)?
        {
            return Err(io::Error::other(
                "the greeting is not from a peer, or not for this socket",
            ));
        }
        write_statement(&mut connection.socket, &network.sign(CLIENT_CONTEXT, &binding)).await?;
        Ok(connection)
    }
}

/// The peer's socket for one [`HostService`].
pub struct HostListener {
    network: Network,
    listener: UnixListener,
}

impl HostListener {
    /// Waits until the name is free. Of several peers on one host, one has it at a time.
    pub async fn bind(network: &Network, service: HostService) -> Self {
        let bind_listener = || {
            let socket = bind_socket(&build_address(network, service, "")?)?;
            socket.listen(LISTEN_BACKLOG)?;
            UnixListener::from_std(socket.into())
        };
        let mut binding = bind_listener();
        if let Err(error) = &binding {
            tracing::info!(?service, %error, "cannot bind this host's socket; retrying");
        }
        loop {
            match binding {
                Ok(listener) => return Self { network: network.clone(), listener },
                Err(_) => sleep(RETRY_DELAY).await,
            }
            binding = bind_listener();
        }
    }

    /// Runs `serve_connection` as a task for each authenticated client, until the future is dropped.
    pub async fn serve_clients<F: Future<Output = ()> + Send>(
        self,
        serve_connection: impl FnOnce(HostConnection) -> F + Clone + Send + 'static,
    ) -> Infallible {
        let mut sessions = JoinSet::new();
        loop {
            let accepted = tokio::select! {
                accepted = self.listener.accept() => accepted,
                Some(_) = sessions.join_next() => continue,
            };
            match accepted {
                Ok((socket, _)) if sessions.len() < MAX_CONNECTIONS => {
                    let (network, serve_connection) =
                        (self.network.clone(), serve_connection.clone());
                    sessions.spawn(async move {
                        let handshake = HostConnection::accept(&network, socket);
                        let result = timeout(HANDSHAKE_TIMEOUT, handshake).await;
                        match result.unwrap_or_else(|error| Err(error.into())) {
                            Ok(connection) => serve_connection(connection).await,
                            Err(error) => tracing::debug!(%error, "refused a local connection"),
                        }
                    });
                }
                Ok(_) => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a local connection");
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a peer and an administrator of a new cluster.
    fn create_networks() -> [Network; 2] {
        let cluster = crate::create_cluster(Default::default()).unwrap();
        [&cluster.peer, &cluster.admin].map(|credential| Network::new(credential).unwrap())
    }

    async fn connect_pair(listener: &HostListener, client: &Network) -> (HostDial, UnixStream) {
        let dial = HostDial::start(client, HostService::Calls).unwrap();
        (dial, listener.listener.accept().await.unwrap().0)
    }

    #[tokio::test]
    async fn only_a_peer_of_the_cluster_is_accepted_as_the_server() {
        let ([peer, admin], [foreign_peer, _]) = (create_networks(), create_networks());
        let listener = HostListener::bind(&peer, HostService::Calls).await;
        for (server, is_accepted) in [(&peer, true), (&admin, false), (&foreign_peer, false)] {
            let (dial, socket) = connect_pair(&listener, &admin).await;
            let (client_end, server_end) =
                tokio::join!(dial.finish(&admin), HostConnection::accept(server, socket));
            let actual = [client_end, server_end].map(|end| Some(end.ok()?.remote));
            let expected = [server, &admin].map(|end| is_accepted.then(|| end.identity().clone()));
            assert_eq!(actual, expected);
        }
    }

    #[tokio::test]
    async fn signature_for_another_connection_is_refused_by_both_ends() {
        let [peer, admin] = create_networks();
        let listener = HostListener::bind(&peer, HostService::Calls).await;
        let other_address = build_address(&peer, HostService::Calls, "/other").unwrap();
        let other = ChannelBinding::new(&other_address, 1).unwrap();

        let (dial, mut server_socket) = connect_pair(&listener, &admin).await;
        write_statement(&mut server_socket, &peer.sign(SERVER_CONTEXT, &other)).await.unwrap();
        let error = dial.finish(&admin).await.err().unwrap();
        assert!(error.to_string().contains("not for this socket"), "{error}");

        let (dial, server_socket) = connect_pair(&listener, &admin).await;
        let mut client_socket = UnixStream::from_std(dial.0.into()).unwrap();
        write_statement(&mut client_socket, &admin.sign(CLIENT_CONTEXT, &other)).await.unwrap();
        let error = HostConnection::accept(&peer, server_socket).await.err().unwrap();
        assert!(error.to_string().contains("for another socket"), "{error}");
    }
}
