//! Keeps the client of a slow upload from timing out.
//!
//! The sockets and the upload window take tens of megabytes at once, so on a slow uplink a client has
//! sent its body long before the response. Its read timeout would discard the upload, again and again.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use hyper::header::{CONTENT_LENGTH, USER_AGENT};
use hyper::{Method, Request, Version};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::timeout;

use crate::connections::WriteStall;

/// A third of the shortest default read timeout, which is that of Python's s3fs.
const INTERIM_INTERVAL: Duration = Duration::from_secs(5);
/// Python's `http.client` fails at the 100th, which includes the answer to `Expect`. aiobotocore does not
/// use it.
const MAX_INTERIM_COUNT: usize = 98;
/// The last of those are this far apart, which is within botocore's default read timeout of 60 s.
const LONG_INTERIM_INTERVAL: Duration = Duration::from_secs(50);
const SHORT_INTERVAL_COUNT: usize = 60;
/// The sockets hold less than this. With more of the body unread, the client is still sending.
const MAX_BUFFERED_BYTES: u64 = 64 << 20;
/// Python's `http.client` skips no other interim status.
const INTERIM_RESPONSE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";

/// A connection that hyper and the handler of its request both write to, because hyper sends no
/// interim response on request. The last field counts the bytes that were read.
pub(crate) struct SharedStream<S>(Arc<Mutex<S>>, WriteStall, Arc<AtomicU64>);

/// The interim responses that one request may get.
pub(crate) struct InterimSchedule {
    body_bytes: u64,
    is_limited: bool,
}

impl InterimSchedule {
    /// HTTP/1.1 permits any number of interim responses, but Go before 1.24 fails at the sixth. They
    /// therefore go only to botocore, which boto3, s3fs and the AWS CLI use, and which never pipelines.
    pub fn from_request<B>(request: &Request<B>) -> Option<Self> {
        let get_header = |name| request.headers().get(name)?.to_str().ok();
        let agent = get_header(USER_AGENT.as_str())?.to_ascii_lowercase();
        let length =
            get_header(CONTENT_LENGTH.as_str()).or(get_header("x-amz-decoded-content-length"));
        let body_bytes = length.and_then(|text| text.parse().ok()).unwrap_or(0);
        let is_accepted = (request.method(), request.version()) == (&Method::PUT, Version::HTTP_11)
            && agent.contains("botocore/");
        is_accepted.then(|| Self { body_bytes, is_limited: !agent.contains("aiobotocore/") })
    }

    /// Returns the time to the next interim response after `sent_count`, if there is one.
    fn get_interval(&self, sent_count: usize) -> Option<Duration> {
        match sent_count {
            _ if !self.is_limited => Some(INTERIM_INTERVAL),
            ..SHORT_INTERVAL_COUNT => Some(INTERIM_INTERVAL),
            SHORT_INTERVAL_COUNT..MAX_INTERIM_COUNT => Some(LONG_INTERIM_INTERVAL),
            _ => None,
        }
    }
}

impl<S: AsyncWrite + Unpin> SharedStream<S> {
    pub fn new(stream: S, stall: WriteStall) -> Self {
        Self(Arc::new(Mutex::new(stream)), stall, Arc::default())
    }

    pub fn share(&self) -> Self {
        Self(self.0.clone(), self.1.clone(), self.2.clone())
    }

    /// Awaits `response`, and meanwhile sends the interim ones of `schedule`.
    pub async fn await_response<T>(
        mut self,
        schedule: InterimSchedule,
        response: impl Future<Output = T>,
    ) -> T {
        let (mut response, mut sent_count) = (pin!(response), 0);
        let body_end = self.2.load(Ordering::Relaxed).saturating_add(schedule.body_bytes);
        while let Some(interval) = schedule.get_interval(sent_count) {
            if let Ok(response) = timeout(interval, &mut response).await {
                return response;
            }
            if body_end.saturating_sub(self.2.load(Ordering::Relaxed)) <= MAX_BUFFERED_BYTES {
                // After an error, hyper's own read or write fails too.
                let _ = self.write_all(INTERIM_RESPONSE).await;
                let _ = self.flush().await;
                sent_count += 1;
            }
        }
        response.await
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for SharedStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = output.filled().len();
        let result = Pin::new(&mut *self.0.lock()).poll_read(context, output);
        self.2.fetch_add((output.filled().len() - start) as u64, Ordering::Relaxed);
        result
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

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn long_upload_gets_only_the_interim_responses_that_its_client_accepts() {
        for (agent, body_bytes, expected_count) in
            [("Botocore/1", 1_u64, 98), ("aiobotocore/2", 1, 720), ("Botocore/1", 1 << 30, 0)]
        {
            let request =
                Request::put("/").header(USER_AGENT, agent).header(CONTENT_LENGTH, body_bytes);
            let schedule = InterimSchedule::from_request(&request.body(()).unwrap()).unwrap();
            let (mut client, server) = tokio::io::duplex(1 << 20);
            let response = tokio::time::sleep(Duration::from_secs(3602));
            SharedStream::new(server, WriteStall::default())
                .await_response(schedule, response)
                .await;
            let mut received = Vec::new();
            client.read_to_end(&mut received).await.unwrap();
            assert_eq!(received, INTERIM_RESPONSE.repeat(expected_count), "{agent}, {body_bytes}");
        }
    }
}
