//! Drives the handshake of rustls on a socket, and takes over its traffic keys.

use std::io;
use std::net::IpAddr;
use std::ops::DerefMut;
use std::sync::Arc;
use std::time::Duration;

use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::pki_types::CertificateDer;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{
    ConnectionState, EncodeError, UnbufferedConnectionCommon, UnbufferedStatus,
};
use rustls::{ClientConfig, Error, ExtractedSecrets, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::record::get_record_length;
use super::stream::{KeySchedule, TlsStream, convert_error};

/// The limit on the bytes that one end receives in a handshake. A flight has about 1.3 KiB.
const MAX_HANDSHAKE_BYTES: usize = 64 << 10;
const READ_BYTES: usize = 4 << 10;
/// After an alert the socket is drained for this long. Closing it with unread data would send a
/// reset, and the other end could lose the alert that names the cause.
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);

/// A `change_cipher_spec` record, which carries no data in TLS 1.3. A server that sends it before its
/// `ServerHello` says that it runs, and that the handshake waits behind others.
pub(crate) const QUEUED_NOTICE: [u8; 6] = [20, 3, 3, 0, 1, 1];

/// The result of a handshake that has verified the remote certificate.
pub(crate) struct Handshake {
    pub stream: TlsStream,
    pub protocol: Option<Vec<u8>>,
    pub remote_chain: Vec<CertificateDer<'static>>,
}

/// The methods that rustls implements separately for clients and servers.
trait Endpoint: DerefMut<Target = UnbufferedConnectionCommon<Self::Data>> {
    type Data;

    fn process_records<'c, 'i>(
        &'c mut self,
        input: &'i mut [u8],
    ) -> UnbufferedStatus<'c, 'i, Self::Data>;

    fn extract_keys(self) -> Result<(ExtractedSecrets, KeySchedule), Error>;
}

macro_rules! implement_endpoint {
    ($connection:ty, $data:ty, $key_schedule:path) => {
        impl Endpoint for $connection {
            type Data = $data;

            fn process_records<'c, 'i>(
                &'c mut self,
                input: &'i mut [u8],
            ) -> UnbufferedStatus<'c, 'i, $data> {
                self.process_tls_records(input)
            }

            fn extract_keys(self) -> Result<(ExtractedSecrets, KeySchedule), Error> {
                let (secrets, connection) = self.dangerous_into_kernel_connection()?;
                Ok((secrets, $key_schedule(connection)))
            }
        }
    };
}

implement_endpoint!(UnbufferedClientConnection, ClientConnectionData, KeySchedule::Client);
implement_endpoint!(UnbufferedServerConnection, ServerConnectionData, KeySchedule::Server);

/// Performs the client's handshake, and offers only `protocols`.
pub(crate) async fn connect_tls(
    config: Arc<ClientConfig>,
    socket: TcpStream,
    server_ip: IpAddr,
    protocols: Vec<Vec<u8>>,
    on_queued: impl Fn(),
) -> io::Result<Handshake> {
    let client = UnbufferedClientConnection::new_with_alpn(config, server_ip.into(), protocols);
    run_handshake(client.map_err(convert_error)?, socket, Duration::ZERO, on_queued).await
}

/// Performs the server's handshake.
pub(crate) async fn accept_tls(
    config: Arc<ServerConfig>,
    socket: TcpStream,
) -> io::Result<Handshake> {
    let server = UnbufferedServerConnection::new(config).map_err(convert_error)?;
    run_handshake(server, socket, LINGER_TIMEOUT, || ()).await
}

async fn run_handshake(
    mut endpoint: impl Endpoint,
    mut socket: TcpStream,
    linger_timeout: Duration,
    on_queued: impl Fn(),
) -> io::Result<Handshake> {
    let mut buffers = Buffers::default();
    loop {
        if let Err(error) = buffers.process_input(&mut endpoint) {
            // rustls has queued an alert.
            while endpoint.wants_write() && buffers.advance_endpoint(&mut endpoint).is_ok() {}
            if socket.write_all(&buffers.output).await.and(socket.shutdown().await).is_ok()
                && !linger_timeout.is_zero()
            {
                let mut sink = tokio::io::sink();
                let draining = tokio::io::copy(&mut socket, &mut sink);
                let _ = tokio::time::timeout(linger_timeout, draining).await;
            }
            return Err(convert_error(error));
        }
        socket.write_all(&std::mem::take(&mut buffers.output)).await?;
        if !endpoint.is_handshaking() {
            break;
        }
        buffers.receive_input(&mut socket).await?;
        let is_unprocessed =
            buffers.admitted_bytes == 0 && buffers.input.len() == buffers.received_bytes;
        if is_unprocessed && buffers.input.starts_with(&QUEUED_NOTICE) {
            buffers.input.drain(..QUEUED_NOTICE.len());
            on_queued();
        }
    }
    let protocol = endpoint.alpn_protocol().map(<[u8]>::to_vec);
    let remote_chain = endpoint.peer_certificates().unwrap_or_default().to_vec();
    let stream = endpoint.extract_keys().and_then(|(secrets, key_schedule)| {
        let received = buffers.input[buffers.admitted_bytes..].to_vec();
        TlsStream::new(socket, secrets, key_schedule, received)
    });
    Ok(Handshake { stream: stream.map_err(convert_error)?, protocol, remote_chain })
}

#[derive(Default)]
struct Buffers {
    input: Vec<u8>,
    /// The prefix of `input` that rustls may see. It grows by one record at a time, so that rustls
    /// never decrypts the application data that follows the handshake.
    admitted_bytes: usize,
    received_bytes: usize,
    output: Vec<u8>,
}

impl Buffers {
    /// Processes records until the handshake is complete or needs more input.
    fn process_input(&mut self, endpoint: &mut impl Endpoint) -> Result<(), Error> {
        loop {
            while self.advance_endpoint(endpoint)? {}
            if !endpoint.is_handshaking() {
                return Ok(());
            }
            let unseen = &self.input[self.admitted_bytes..];
            let Some(length) = get_record_length(unseen)? else { return Ok(()) };
            self.admitted_bytes += length;
        }
    }

    /// Performs one step of `endpoint`. Returns false if it has used all admitted records.
    fn advance_endpoint(&mut self, endpoint: &mut impl Endpoint) -> Result<bool, Error> {
        let UnbufferedStatus { discard, state } =
            endpoint.process_records(&mut self.input[..self.admitted_bytes]);
        let result = state.and_then(|state| match state {
            ConnectionState::EncodeTlsData(mut data) => {
                if let Err(EncodeError::InsufficientSize(error)) = data.encode(&mut []) {
                    let start = self.output.len();
                    self.output.resize(start + error.required_size, 0);
                    data.encode(&mut self.output[start..]).map_err(|_| Error::EncryptError)?;
                }
                Ok(true)
            }
            ConnectionState::TransmitTlsData(data) => {
                data.done();
                Ok(true)
            }
            ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => Ok(false),
            _ => Err(Error::HandshakeNotComplete),
        });
        self.input.drain(..discard);
        self.admitted_bytes -= discard;
        result
    }

    async fn receive_input(&mut self, socket: &mut TcpStream) -> io::Result<()> {
        if self.received_bytes > MAX_HANDSHAKE_BYTES {
            let cause = format!("the TLS handshake exceeds {MAX_HANDSHAKE_BYTES} bytes");
            return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
        }
        self.input.reserve(READ_BYTES);
        match socket.read_buf(&mut self.input).await? {
            0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the TLS handshake was cut off")),
            read_bytes => {
                self.received_bytes += read_bytes;
                Ok(())
            }
        }
    }
}
