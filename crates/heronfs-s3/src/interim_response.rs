//! Keeps the client of a slow upload from timing out.
//!
//! The sockets and the upload window take tens of megabytes at once, so on a slow uplink a client has
//! sent its body long before the response. Its read timeout would discard the upload, again and again.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use hyper::header::USER_AGENT;
use hyper::{Method, Request, Version};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::timeout;

use crate::connections::WriteStall;

/// A third of the shortest default read timeout, which is that of Python's s3fs.
const INTERIM_INTERVAL: Duration = Duration::from_secs(5);
/// Python's `http.client` skips no other interim status.
const INTERIM_RESPONSE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";

/// A connection that hyper and the handler of its request both write to, because hyper sends no
/// interim response on request.
pub(crate) struct SharedStream<S>(Arc<Mutex<S>>, WriteStall);

/// HTTP/1.1 permits any number of interim responses, but Go before 1.24 fails at the sixth. They
/// therefore go only to botocore, which boto3, s3fs and the AWS CLI use, and which never pipelines.
pub(crate) fn accepts_interim_responses<B>(request: &Request<B>) -> bool {
    let agent = request.headers().get(USER_AGENT).and_then(|value| value.to_str().ok());
    (request.method(), request.version()) == (&Method::PUT, Version::HTTP_11)
        && agent.is_some_and(|agent| agent.to_ascii_lowercase().contains("botocore/"))
}

impl<S: AsyncWrite + Unpin> SharedStream<S> {
    pub fn new(stream: S, stall: WriteStall) -> Self {
        Self(Arc::new(Mutex::new(stream)), stall)
    }

    pub fn share(&self) -> Self {
        Self(self.0.clone(), self.1.clone())
    }

    /// Awaits `response`, and meanwhile sends an interim one in each [`INTERIM_INTERVAL`].
    pub async fn await_response<T>(mut self, response: impl Future<Output = T>) -> T {
        let mut response = pin!(response);
        loop {
            if let Ok(response) = timeout(INTERIM_INTERVAL, &mut response).await {
                return response;
            }
            // After an error, hyper's own read or write fails too.
            let _ = self.write_all(INTERIM_RESPONSE).await;
            let _ = self.flush().await;
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for SharedStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(context, output)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for SharedStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.1.record_result(Pin::new(&mut *self.0.lock()).poll_write(context, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.1.record_result(Pin::new(&mut *self.0.lock()).poll_write_vectored(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        self.0.lock().is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.1.record_result(Pin::new(&mut *self.0.lock()).poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(context)
    }
}
