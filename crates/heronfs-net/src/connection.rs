//! An authenticated byte stream.

mod frame;
pub(crate) mod refusal;

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use heronfs_proto::Identity;
use heronfs_proto::codec::PROTOCOL_VERSION;
use heronfs_proto::enrollment::MachineTerms;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;

pub use self::frame::{FrameError, MAX_FRAME_BYTES};
use crate::chain_claims::ChainClaims;
use crate::credential_check::CredentialCheck;
use crate::revocation::RevocationList;
use crate::tls::{Handshake, TlsStream};

/// The protocol of a connection, chosen by ALPN together with the protocol version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionKind {
    /// Peer messages and calls. A [`crate::ControlPool`] drives it.
    Control,
    /// Block requests to a holder.
    Read,
    /// Uploads and pulls.
    Transfer,
    /// Block requests to a sharing reader, or to the cache of a peer.
    Share,
    /// Like `Control`, for the calls of clients and the queries that a peer relays for them.
    Client,
    /// The test of [`crate::Network::check_path`], which the [`crate::Listener`] itself answers.
    Echo,
    /// Like `Control`, for the messages of index groups.
    Consensus,
}

impl ConnectionKind {
    /// A listener selects the first that the dialer offers. Release 0.2.0 offers `Read` with `Echo`.
    pub(crate) const ALL: [Self; 7] = [
        Self::Echo,
        Self::Control,
        Self::Read,
        Self::Transfer,
        Self::Share,
        Self::Client,
        Self::Consensus,
    ];

    pub(crate) fn to_alpn(self) -> Vec<u8> {
        let name = match self {
            Self::Control => "control",
            Self::Read => "read",
            Self::Transfer => "transfer",
            Self::Client => "client",
            Self::Share => "share",
            Self::Echo => "echo",
            // The suffix lets its handshake precede those of clients.
            Self::Consensus => "consensus/control",
        };
        format!("heronfs/{PROTOCOL_VERSION}/{name}").into_bytes()
    }
}

struct SharedStream {
    stream: TlsStream,
    credential_check: CredentialCheck,
    /// Whether the last write accepted only a prefix of its bytes.
    is_write_partial: bool,
    /// Counts the connection against the listener's limit until both halves are dropped.
    permit: Option<OwnedSemaphorePermit>,
}

impl SharedStream {
    fn poll_decrypt(
        &mut self,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
        is_exact: bool,
    ) -> Poll<io::Result<()>> {
        self.credential_check.verify_remote()?;
        self.stream.poll_read(context, output, is_exact)
    }
}

impl AsyncRead for SharedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.poll_decrypt(context, output, false)
    }
}

/// A mutually authenticated TLS connection. Its I/O fails once the remote credential is revoked
/// or has expired.
pub struct Connection {
    kind: ConnectionKind,
    remote_identity: Identity,
    remote_terms: Option<MachineTerms>,
    remote_address: SocketAddr,
    reader: ConnectionReader,
    writer: ConnectionWriter,
}

/// The receiving half of a [`Connection`].
pub struct ConnectionReader {
    shared: Arc<Mutex<SharedStream>>,
    /// The received part of the current frame, with its length prefix.
    partial_frame: Vec<u8>,
}

/// The sending half of a [`Connection`].
pub struct ConnectionWriter {
    shared: Arc<Mutex<SharedStream>>,
}

impl Connection {
    /// Wraps a stream whose handshake has verified the remote certificate.
    pub(crate) fn new(
        Handshake { stream, protocol, remote_chain }: Handshake,
        remote_address: SocketAddr,
        revocations: Arc<RevocationList>,
    ) -> io::Result<Self> {
        let kind = ConnectionKind::ALL
            .into_iter()
            .find(|kind| protocol == Some(kind.to_alpn()))
            .ok_or_else(|| io::Error::other(rustls::Error::NoApplicationProtocol))?;
        let (leaf, intermediates) = (remote_chain.split_first())
            .ok_or_else(|| io::Error::other(rustls::Error::NoCertificatesPresented))?;
        let claims = ChainClaims::parse(leaf, intermediates)
            .map_err(|error| io::Error::other(rustls::Error::from(error)))?;
        let remote_identity = claims.identity.clone();
        let remote_terms = claims.machine.as_ref().map(|machine| machine.terms.clone());
        let credential_check = CredentialCheck::new(revocations, claims);
        let shared = Arc::new(Mutex::new(SharedStream {
            stream,
            credential_check,
            is_write_partial: false,
            permit: None,
        }));
        let reader = ConnectionReader { shared: shared.clone(), partial_frame: Vec::new() };
        let writer = ConnectionWriter { shared };
        Ok(Self { kind, remote_identity, remote_terms, remote_address, reader, writer })
    }

    /// Returns the terms in the remote certificate, if that is a storage peer's.
    pub(crate) fn remote_terms(&self) -> Option<&MachineTerms> {
        self.remote_terms.as_ref()
    }

    pub(crate) fn attach_permit(&mut self, permit: OwnedSemaphorePermit) {
        self.writer.shared.lock().permit = Some(permit);
    }

    /// Returns the negotiated protocol.
    pub fn kind(&self) -> ConnectionKind {
        self.kind
    }

    /// Returns the verified identity of the other end.
    pub fn remote_identity(&self) -> &Identity {
        &self.remote_identity
    }

    /// Returns the address of the other end. For an accepted connection its port is ephemeral.
    pub fn remote_address(&self) -> SocketAddr {
        self.remote_address
    }

    /// Calls `function` with the TCP socket, to get or set options.
    pub fn with_socket<R>(&self, function: impl FnOnce(SockRef<'_>) -> R) -> R {
        self.writer.with_socket(function)
    }

    /// Moves the socket to the I/O driver of the current runtime. A task on another runtime than
    /// the listener's calls this first.
    pub fn reregister(&mut self) -> io::Result<()> {
        let mut shared = self.writer.shared.lock();
        let socket = &mut shared.stream.socket;
        *socket = TcpStream::from_std(SockRef::from(&*socket).try_clone()?.into())?;
        Ok(())
    }

    /// See [`ConnectionWriter::refuse`].
    pub fn refuse(self, cause: &str) {
        self.writer.refuse(cause);
    }

    /// Splits the connection into halves that different tasks can own.
    pub fn into_split(self) -> (ConnectionReader, ConnectionWriter) {
        (self.reader, self.writer)
    }

    /// See [`ConnectionReader::read_frame`].
    pub async fn read_frame<T: DeserializeOwned>(&mut self) -> Result<T, FrameError> {
        self.reader.read_frame().await
    }

    /// See [`ConnectionWriter::write_frame`].
    pub async fn write_frame<T: Serialize>(&mut self, value: &T) -> Result<(), FrameError> {
        self.writer.write_frame(value).await
    }

    /// See [`ConnectionWriter::write_frame_with_payload`].
    pub async fn write_frame_with_payload<T: Serialize>(
        &mut self,
        value: &T,
        payload: &[u8],
    ) -> Result<(), FrameError> {
        self.writer.write_frame_with_payload(value, payload).await
    }
}

impl ConnectionWriter {
    /// Ends the connection because of a limit. The other end's next read of a frame fails with
    /// `cause`. The last write must have ended with a whole frame and its payload, if it completed.
    pub fn refuse(self, cause: &str) {
        self.shared.lock().send_refusal(cause);
    }

    /// Calls `function` with the TCP socket, to get or set options.
    pub fn with_socket<R>(&self, function: impl FnOnce(SockRef<'_>) -> R) -> R {
        function(SockRef::from(&self.shared.lock().stream.socket))
    }
}

impl AsyncRead for ConnectionReader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.shared.lock().poll_decrypt(context, output, false)
    }
}

impl AsyncWrite for ConnectionWriter {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut shared = self.shared.lock();
        shared.credential_check.verify_remote()?;
        let written_bytes = ready!(shared.stream.poll_write(context, slices))?;
        shared.is_write_partial = written_bytes < slices.iter().map(|slice| slice.len()).sum();
        Poll::Ready(Ok(written_bytes))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.shared.lock().stream.poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.shared.lock().stream.poll_shutdown(context)
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.reader).poll_read(context, output)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.writer).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.writer).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_shutdown(context)
    }
}
