//! Serves short HTTP requests on a port that needs no credential, with a bound on its descriptors.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

/// A further connection closes the oldest, so idle ones cannot keep a new request waiting.
const MAX_CONNECTION_COUNT: usize = 64;
/// A connection has one request, and this long for it and its response.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);

/// Answers the connections of `listener` with `router`, until the future is dropped.
pub async fn serve_router(mut listener: TcpListener, router: Router) -> Infallible {
    let mut connections = VecDeque::<AbortOnDropHandle<_>>::new();
    loop {
        let (stream, _) = Listener::accept(&mut listener).await;
        connections.retain(|connection| !connection.is_finished());
        connections.truncate(MAX_CONNECTION_COUNT - 1);
        let service = TowerToHyperService::new(router.clone());
        let connection =
            http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service);
        let task = tokio::spawn(tokio::time::timeout(CONNECTION_TIMEOUT, connection));
        connections.push_front(AbortOnDropHandle::new(task));
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn idle_connections_are_closed_and_delay_no_request() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve_router(listener, Router::new().route("/", get("content"))));
        let mut streams = Vec::new();
        for _ in 0..2 * MAX_CONNECTION_COUNT {
            streams.push(TcpStream::connect(address).await.unwrap());
        }
        let read_response = async |stream: &mut TcpStream| {
            let mut response = String::new();
            let read = stream.read_to_string(&mut response);
            tokio::time::timeout(CONNECTION_TIMEOUT / 2, read).await.unwrap().unwrap();
            response
        };
        let last = streams.last_mut().unwrap();
        last.write_all(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n").await.unwrap();
        assert!(read_response(last).await.ends_with("content"));
        for stream in &mut streams[..MAX_CONNECTION_COUNT] {
            assert_eq!(read_response(stream).await, "");
        }
    }
}
