//! Opens authenticated connections.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::codec::PROTOCOL_VERSION;
use heronfs_proto::control::{CallError, Target};
use heronfs_proto::{ClusterParameters, FeatureLevel, Identity, PeerId, Revocations, Role};
use parking_lot::RwLock;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::connection::{Connection, ConnectionKind};
use crate::credential::{Credential, CredentialError};
use crate::echo::exchange_padding;
use crate::listener::{Listener, RELAY_MARKER};
use crate::own_credential::OwnCredential;
use crate::tls::{accept_tls, connect_tls, describe_rejection, is_protocol_mismatch};
use crate::trust::TrustStore;

/// The time allowed for the TCP handshake. It covers two retransmissions of the SYN.
pub const CONNECT_TIMEOUT: Duration = Duration::from_millis(3500);
/// The time allowed for the TLS handshake, at both ends.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// With these, an idle connection to a host that has lost power closes after a minute.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(30))
    .with_interval(Duration::from_secs(10))
    .with_retries(3);

/// The reader's request window is tuned for CUBIC, which also needs less CPU than BBR
/// (journal/loopback-roofline.md).
const CONGESTION_CONTROL: &[u8] = b"cubic";

/// No connection was established, so no application data was sent.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ConnectError {
    #[error("{address}: {source}")]
    Io { address: SocketAddr, source: io::Error },
    #[error("{address}: {cause}")]
    Rejected { address: SocketAddr, cause: String },
    #[error(
        "{address} does not support heronfs protocol version {PROTOCOL_VERSION}; upgrade the older of the two hosts"
    )]
    OtherProtocol { address: SocketAddr },
    #[error("{address} has role {role:?}, expected Peer")]
    NotPeer { address: SocketAddr, role: Role },
    #[error("{address} is a storage peer, expected an index peer")]
    NotIndexPeer { address: SocketAddr },
    #[error("{address} is peer {actual_id}, expected {expected_id}")]
    WrongPeer { address: SocketAddr, actual_id: PeerId, expected_id: PeerId },
}

impl ConnectError {
    /// Returns whether the host answered and the target is not running there. A timeout, in
    /// contrast, says nothing about the target.
    pub fn is_refusal(&self) -> bool {
        match self {
            Self::Io { source, .. } => matches!(
                source.kind(),
                io::ErrorKind::ConnectionRefused | io::ErrorKind::ConnectionReset
            ),
            Self::NotPeer { .. } | Self::WrongPeer { .. } => true,
            Self::Rejected { .. } | Self::OtherProtocol { .. } | Self::NotIndexPeer { .. } => false,
        }
    }
}

impl From<ConnectError> for CallError {
    fn from(error: ConnectError) -> Self {
        match error {
            ConnectError::Rejected { .. } => Self::Rejected(error.to_string()),
            ConnectError::OtherProtocol { .. } => Self::Unsupported(error.to_string()),
            _ => Self::Unreachable(error.to_string()),
        }
    }
}

/// One credential's access to its cluster. Clones share all state.
#[derive(Clone)]
pub struct Network(Arc<NetworkState>);

struct NetworkState {
    identity: Identity,
    parameters: ClusterParameters,
    own_credential: RwLock<OwnCredential>,
    trust_store: Arc<TrustStore>,
    feature_level: watch::Sender<FeatureLevel>,
    /// It is notified whenever the revocation list grows.
    revocations_grew: watch::Sender<()>,
    /// It is notified when a peer refuses the certificate of this machine.
    renewal_request: Notify,
}

impl Network {
    /// Prepares TLS for `credential`. A peer passes the result of [`Credential::derive_peer`]; a
    /// fleet credential that is passed directly acts as a peer with a new random ID.
    pub fn new(credential: &Credential) -> Result<Self, CredentialError> {
        let credential = match credential.is_fleet() {
            true => credential.derive_ephemeral_peer()?,
            false => credential.clone(),
        };
        // A machine can enroll only in a cluster of that level.
        let is_storage_peer = credential.identity().is_storage_peer();
        let feature_level = if is_storage_peer { FeatureLevel::LEVEL_3 } else { FeatureLevel::MIN };
        let trust_store = Arc::new(TrustStore::new(&credential.parts().authority_certificate)?);
        Ok(Self(Arc::new(NetworkState {
            identity: credential.identity().clone(),
            parameters: credential.parameters(),
            own_credential: RwLock::new(OwnCredential::new(
                credential.clone(),
                credential,
                &trust_store,
            )?),
            trust_store,
            feature_level: watch::Sender::new(feature_level),
            revocations_grew: watch::Sender::new(()),
            renewal_request: Notify::new(),
        })))
    }

    /// Returns the credential that this process has loaded last. It has the current expiry.
    pub fn credential(&self) -> Credential {
        self.0.own_credential.read().latest.clone()
    }

    /// Returns the identity that other hosts see. A peer's ID is its `key_id`.
    pub fn identity(&self) -> &Identity {
        &self.0.identity
    }

    /// Returns the parameters that `init` fixed.
    pub fn parameters(&self) -> ClusterParameters {
        self.0.parameters
    }

    /// Applies `revocations` from now on, on open connections too. Returns whether any is new.
    pub fn add_revocations(&self, revocations: Revocations) -> bool {
        let has_grown = self.0.trust_store.revocations.extend(revocations);
        self.0.revocations_grew.send_if_modified(|()| has_grown)
    }

    pub(crate) fn notify_revocation_watchers(&self) {
        self.0.revocations_grew.send_replace(());
    }

    /// Returns a receiver that changes whenever the list grows, or a storage peer keeps a signed one.
    pub(crate) fn watch_revocations(&self) -> watch::Receiver<()> {
        self.0.revocations_grew.subscribe()
    }

    /// Returns whether this process knows that the credential or the machine `name` is revoked.
    pub fn is_revoked(&self, name: &str) -> bool {
        self.0.trust_store.revocations.contains(name)
    }

    /// Returns a number that rises from 0 whenever a credential or a machine is revoked.
    pub fn get_revocation_generation(&self) -> usize {
        self.0.trust_store.revocations.get_generation()
    }

    /// Returns the revocations that this process knows, in order.
    pub fn list_revocations(&self) -> Revocations {
        self.0.trust_store.revocations.list_entries()
    }

    /// Binds `address` and accepts connections of every kind and role. Must be called inside a
    /// tokio runtime.
    pub fn listen(&self, address: SocketAddr) -> io::Result<Listener> {
        Listener::bind(self.clone(), address)
    }

    /// Connects to a peer, in two round trips. If the peer refuses this credential, the first
    /// read fails with [`crate::FrameError::Rejected`].
    pub async fn connect(
        &self,
        target: Target,
        kind: ConnectionKind,
    ) -> Result<Connection, ConnectError> {
        self.connect_observed(target, kind, || ()).await
    }

    /// Like [`Self::connect`], and calls `on_tcp_connected` before the TLS handshake. The remote
    /// host is on by then, even if its peer is too busy to answer.
    pub async fn connect_observed(
        &self,
        target: Target,
        kind: ConnectionKind,
        on_tcp_connected: impl FnOnce(),
    ) -> Result<Connection, ConnectError> {
        self.connect_to_peer(target, kind, on_tcp_connected, || ()).await
    }

    /// Like [`Self::connect_observed`], and calls `on_queued` if the peer reports that the handshake
    /// waits behind others.
    pub(crate) async fn connect_to_peer(
        &self,
        target: Target,
        kind: ConnectionKind,
        on_tcp_connected: impl FnOnce(),
        on_queued: impl Fn(),
    ) -> Result<Connection, ConnectError> {
        let address = target.address;
        let connection =
            self.connect_to_any_role(address, kind, on_tcp_connected, on_queued).await?;
        let remote @ &Identity { key_id: actual_id, role, .. } = connection.remote_identity();
        match target.peer_id {
            _ if role != Role::Peer => Err(ConnectError::NotPeer { address, role }),
            _ if kind == ConnectionKind::Consensus && !remote.is_index_peer() => {
                Err(ConnectError::NotIndexPeer { address })
            }
            Some(expected_id) if expected_id != actual_id => {
                Err(ConnectError::WrongPeer { address, actual_id, expected_id })
            }
            _ => Ok(connection),
        }
    }

    /// Checks that `target` accepts a connection, and that full-size packets pass in both directions
    /// within [`HANDSHAKE_TIMEOUT`].
    pub async fn check_path(&self, target: Target) -> Result<(), ConnectError> {
        let connection = self.connect(target, ConnectionKind::Echo).await?;
        let result = exchange_padding(connection, true).await;
        result.map_err(|source| ConnectError::Io { address: target.address, source })
    }

    /// Opens a `Share` connection to a sharing reader, which may have any role.
    pub async fn connect_to_reader(&self, address: SocketAddr) -> Result<Connection, ConnectError> {
        self.connect_to_any_role(address, ConnectionKind::Share, || (), || ()).await
    }

    async fn connect_to_any_role(
        &self,
        address: SocketAddr,
        kind: ConnectionKind,
        on_tcp_connected: impl FnOnce(),
        on_queued: impl Fn(),
    ) -> Result<Connection, ConnectError> {
        tracing::debug!(%address, ?kind, "dialing");
        // Boxed, because the TLS state would add kilobytes to the future of every caller.
        let connect = Box::pin(async {
            let socket =
                timeout(CONNECT_TIMEOUT, create_socket(address)?.connect(address)).await??;
            on_tcp_connected();
            let config = self.0.own_credential.read().select_chain().client_config.clone();
            let mut protocols = vec![kind.to_alpn()];
            if kind == ConnectionKind::Client && self.identity().role == Role::Peer {
                protocols.push(RELAY_MARKER.to_vec());
            }
            let handshake = connect_tls(config, socket, address.ip(), protocols, on_queued);
            let handshake = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
            Connection::new(handshake, address, self.0.trust_store.revocations.clone())
        });
        connect.await.map_err(|source| match describe_rejection(&source) {
            Some(cause) => ConnectError::Rejected { address, cause },
            None if is_protocol_mismatch(&source) => ConnectError::OtherProtocol { address },
            None => ConnectError::Io { address, source },
        })
    }

    pub(crate) fn feature_level(&self) -> &watch::Sender<FeatureLevel> {
        &self.0.feature_level
    }

    pub(crate) fn renewal_request(&self) -> &Notify {
        &self.0.renewal_request
    }

    pub(crate) fn own_credential(&self) -> &RwLock<OwnCredential> {
        &self.0.own_credential
    }

    pub(crate) fn trust_store(&self) -> &Arc<TrustStore> {
        &self.0.trust_store
    }

    /// Performs the handshake on `socket`, which was accepted from `address`.
    pub(crate) async fn accept_socket(
        &self,
        socket: TcpStream,
        address: SocketAddr,
    ) -> io::Result<Connection> {
        let config = self.0.own_credential.read().select_chain().server_config.clone();
        let handshake = accept_tls(config, socket);
        let handshake = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        Connection::new(handshake, address, self.0.trust_store.revocations.clone())
    }
}

/// Returns a socket for `address`, whose options accepted connections inherit. They precede the
/// handshake, because a connection that starts with BBR keeps its pacing under another algorithm.
pub(crate) fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)?;
    // An unprivileged process keeps the host's default unless `tcp_allowed_congestion_control`
    // lists this one.
    let _ = SockRef::from(&socket).set_tcp_congestion(CONGESTION_CONTROL);
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn accepted_connection_has_the_options_of_its_listener() {
        let address = SocketAddr::from(([127, 0, 0, 1], 0));
        let socket = create_socket(address).unwrap();
        socket.bind(address).unwrap();
        let listener = socket.listen(1).unwrap();
        let dial = create_socket(address).unwrap().connect(listener.local_addr().unwrap());
        let streams = [dial.await.unwrap(), listener.accept().await.unwrap().0];
        let [dialed, accepted] = streams.each_ref().map(SockRef::from).map(|socket| {
            assert!(socket.tcp_nodelay().unwrap() && socket.keepalive().unwrap());
            (socket.tcp_keepalive_time().unwrap(), socket.tcp_congestion().unwrap())
        });
        assert_eq!(accepted, dialed);
    }
}
