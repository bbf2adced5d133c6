//! The HTTP and HTTPS server.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::{Body as _, Incoming};
use hyper::header::{CONNECTION, EXPECT, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{HttpError, HttpResponse};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::adapter::Adapter;
use crate::chunk_budget::ChunkBudget;
use crate::connections::{Connections, WriteStall};
use crate::features::FeatureCheck;
use crate::gateway::Gateway;
use crate::interim_response::{InterimSchedule, SharedStream};
use crate::{Account, error, guard, request_body};

/// A connection is closed after this long without progress by the client.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The timeout of an unread response while no other client waits for its slot.
const SLOW_READER_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// Input is discarded for this long after the last response of a connection.
const LINGER_TIMEOUT: Duration = Duration::from_secs(10);
/// Requests in progress get this long to finish after a shutdown request.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);
/// The delay after `accept` fails, usually for lack of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Bounds the request headers and each direction's buffer.
const CONNECTION_BUFFER_BYTES: usize = 1 << 20;
/// A stalled client keeps its buffer full, so connections beyond this many get the smaller one.
const MAX_LARGE_BUFFER_COUNT: usize = 16;
const SMALL_BUFFER_BYTES: usize = 128 << 10;
/// Enough for 10,000 parts with checksums, or 1,000 keys of 1,024 bytes.
pub(crate) const MAX_XML_BYTES: usize = 4 << 20;

/// The certificate or the key of the HTTPS server cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    /// A file is missing or has no PEM item of the expected type.
    #[error("cannot read {}: {cause}", path.display())]
    Read {
        /// The file.
        path: PathBuf,
        /// The cause.
        cause: pem::Error,
    },
    /// The key is not supported or does not match the certificate.
    #[error("invalid TLS certificate or key: {0}")]
    Invalid(#[from] rustls::Error),
}

/// Loads a certificate chain and its private key from PEM files.
pub fn load_tls_config(certificate_path: &Path, key_path: &Path) -> Result<ServerConfig, TlsError> {
    let chain = CertificateDer::pem_file_iter(certificate_path)
        .and_then(Iterator::collect)
        .map_err(|cause| TlsError::Read { path: certificate_path.to_owned(), cause })?;
    let key = PrivateKeyDer::from_pem_file(key_path)
        .map_err(|cause| TlsError::Read { path: key_path.to_owned(), cause })?;
    let builder = ServerConfig::builder_with_provider(default_provider().into());
    Ok(builder
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)?)
}

/// The kernel connects to an address of its own from that address, and to all of 127/8 from 127.0.0.1.
fn is_same_host(local: SocketAddr, remote: SocketAddr) -> bool {
    remote.ip() == local.ip() || remote.ip().to_canonical() == Ipv4Addr::LOCALHOST
}

fn configure_socket(stream: &TcpStream, send_timeout: Duration) -> std::io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    if is_same_host(stream.local_addr()?, stream.peer_addr()?) {
        // Unsent bytes would be transmitted by the client's own `recv`, and its one thread is the limit.
        // Pacing, as by BBR, would then idle the connection. Every user may select Reno, unless the
        // administrator has removed it. `journal/s3-reads.md` has the rates.
        let _ = socket.set_tcp_congestion(b"reno").and_then(|()| socket.set_tcp_notsent_lowat(1));
    }
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE_TIMEOUT))?;
    // This also ends a connection whose client answers probes, but reads nothing of its response.
    socket.set_tcp_user_timeout(Some(send_timeout))
}

/// An S3 endpoint.
#[derive(Clone)]
pub struct Server {
    service: S3Service,
    tls_acceptor: Option<TlsAcceptor>,
    chunk_budget: ChunkBudget,
    shutdown: CancellationToken,
}

impl Server {
    /// Builds an endpoint for `accounts`. With `tls_config` it serves HTTPS only.
    pub fn new(accounts: Vec<Account>, tls_config: Option<ServerConfig>) -> Self {
        accounts.iter().for_each(|account| account.client.enable_directory_leases());
        let gateway = Gateway::new(accounts);
        let mut config = S3Config::default();
        config.xml_max_body_size = MAX_XML_BYTES;
        let config = Arc::new(StaticConfigProvider::new(Arc::new(config)));
        let [mut authentication, mut operations] = [(); 2].map(|()| {
            let mut builder = S3ServiceBuilder::new(gateway.clone());
            builder.set_config(config.clone());
            builder.set_auth(gateway.clone());
            builder.set_validation(gateway.clone());
            builder
        });
        operations.set_access(FeatureCheck);
        authentication.set_route(Adapter { operations: operations.build() });
        let tls_acceptor = tls_config.map(|config| TlsAcceptor::from(Arc::new(config)));
        let (chunk_budget, shutdown) = (ChunkBudget::new(), CancellationToken::new());
        Self { service: authentication.build(), tls_acceptor, chunk_budget, shutdown }
    }

    /// Serves the connections of `listener` until `shutdown` completes.
    pub async fn serve(self, listener: TcpListener, shutdown: impl Future) {
        let mut connections = Connections::default();
        tokio::select! {
            _ = shutdown => {}
            () = self.accept_connections(&listener, &mut connections) => {}
        }
        drop(listener);
        self.shutdown.cancel();
        if timeout(SHUTDOWN_TIMEOUT, connections.wait_until_closed()).await.is_err() {
            tracing::warn!("S3 requests in progress were cancelled by the shutdown");
        }
    }

    /// Never returns.
    async fn accept_connections(&self, listener: &TcpListener, connections: &mut Connections) {
        loop {
            let (stream, address) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an S3 connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let is_large = connections.wait_for_slot().await < MAX_LARGE_BUFFER_COUNT;
            let buffer_bytes = if is_large { CONNECTION_BUFFER_BYTES } else { SMALL_BUFFER_BYTES };
            let (server, stall) = (self.clone(), WriteStall::default());
            connections.spawn_connection(stall.clone(), async move {
                if let Err(error) = server.serve_socket(stream, buffer_bytes, stall).await {
                    tracing::debug!(%address, %error, "the S3 connection failed");
                }
            });
        }
    }

    async fn serve_socket(
        &self,
        mut stream: TcpStream,
        buffer_bytes: usize,
        stall: WriteStall,
    ) -> Result<(), s3s::StdError> {
        configure_socket(&stream, SLOW_READER_TIMEOUT)?;
        match &self.tls_acceptor {
            Some(acceptor) => {
                let stream = timeout(IDLE_TIMEOUT, acceptor.accept(&mut stream)).await??;
                self.serve_http(stream, buffer_bytes, stall).await?
            }
            None => self.serve_http(&mut stream, buffer_bytes, stall).await?,
        }
        // A close with unread input resets the connection. A client that is still sending the body
        // of a refused request would then never read the error.
        let mut sink = tokio::io::sink();
        let drain = timeout(LINGER_TIMEOUT, tokio::io::copy(&mut stream, &mut sink));
        self.shutdown.run_until_cancelled(drain).await;
        Ok(())
    }

    async fn serve_http(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        buffer_bytes: usize,
        stall: WriteStall,
    ) -> Result<(), s3s::StdError> {
        let stream = SharedStream::new(stream, stall);
        let service = service_fn(|request| async {
            match InterimSchedule::from_request(&request) {
                Some(schedule) => {
                    stream.share().await_response(schedule, self.handle_request(request)).await
                }
                None => self.handle_request(request).await,
            }
        });
        let mut connection = pin!(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(IDLE_TIMEOUT)
                .max_buf_size(buffer_bytes)
                .serve_connection(TokioIo::new(stream.share()), service)
        );
        if let Some(result) = self.shutdown.run_until_cancelled(connection.as_mut()).await {
            return Ok(result?);
        }
        connection.as_mut().graceful_shutdown();
        Ok(connection.await?)
    }

    async fn handle_request(
        &self,
        request: hyper::Request<Incoming>,
    ) -> Result<HttpResponse, HttpError> {
        let expects_continue = request.headers().contains_key(EXPECT);
        let has_body = !request.body().is_end_stream();
        let mut response =
            match guard::check_request(request.method(), request.uri(), request.headers()) {
                Ok(()) => {
                    let request = request_body::limit_body(request, self.chunk_budget.clone());
                    self.service.call(request).await?
                }
                Err(refusal) => error::build_response(refusal)?,
            };
        // hyper sends "100 Continue" only when a body is read. After a final status in its place,
        // botocore misparses the next response on the connection.
        if expects_continue && !(has_body && response.status().is_success()) {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        Ok(response)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn only_a_client_on_this_host_gets_an_empty_send_queue() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        configure_socket(&stream, IDLE_TIMEOUT).unwrap();
        assert_eq!(SockRef::from(&stream).tcp_notsent_lowat().unwrap(), 1);
        let [local, other] = [1, 2].map(|host| SocketAddr::from(([192, 0, 2, host], 80)));
        assert!(is_same_host(local, local) && !is_same_host(local, other));
    }

    #[tokio::test]
    async fn response_that_the_client_does_not_read_times_out() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut stream, _) = listener.accept().await.unwrap();
        configure_socket(&stream, Duration::from_secs(1)).unwrap();
        let write_response = async { while stream.write_all(&[0; 1 << 16]).await.is_ok() {} };
        timeout(Duration::from_secs(20), write_response).await.expect("the write fails");
    }
}
