//! The response to a long copy. As in S3, its status is 200 and is sent early, whitespace keeps the
//! client's read timeout from expiring, and the body ends with the result or with an error.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use s3s::{Body, HttpResponse, S3Result, StdError};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// A copy that ends sooner gets an ordinary response. s3fs has a read timeout of 15 s.
const INITIAL_DELAY: Duration = Duration::from_secs(1);
const WHITESPACE_INTERVAL: Duration = Duration::from_millis(500);
const XML_DECLARATION: &[u8] = br#"<?xml version="1.0" encoding="UTF-8"?>"#;

/// Whether the response to one request may start before its operation ends.
#[derive(Clone, Default)]
pub(crate) struct KeepAlive(watch::Sender<bool>);

impl KeepAlive {
    /// Lets the response start. A later error may then have the status 200.
    pub fn enable(&self) {
        self.0.send_if_modified(|is_enabled| !std::mem::replace(is_enabled, true));
    }

    /// Runs `operation`. Dropping the response's body cancels it.
    pub async fn build_response(
        self,
        operation: impl Future<Output = S3Result<HttpResponse>> + Send + 'static,
    ) -> S3Result<HttpResponse> {
        let mut operation = Box::pin(operation);
        let delay = async {
            // `self` is a sender, so the channel stays open.
            let _ = self.0.subscribe().wait_for(|is_enabled| *is_enabled).await;
            sleep(INITIAL_DELAY).await;
        };
        tokio::select! {
            result = &mut operation => return result,
            () = delay => {}
        }
        let rest = stream::try_unfold(Some(operation), async |operation| {
            let Some(mut operation) = operation else { return Ok::<_, StdError>(None) };
            let Ok(result) = timeout(WHITESPACE_INTERVAL, &mut operation).await else {
                return Ok(Some((Bytes::from_static(b" "), Some(operation))));
            };
            let document = BodyExt::collect(result?.into_body()).await?.to_bytes();
            let element = document.strip_prefix(XML_DECLARATION).unwrap_or(&document);
            Ok(Some((document.slice_ref(element), None)))
        });
        let data = stream::iter([Ok(Bytes::from_static(XML_DECLARATION))]).chain(rest);
        let mut response =
            HttpResponse::new(Body::http_body_unsync(StreamBody::new(data.map_ok(Frame::data))));
        response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
        Ok(response)
    }
}
