//! The slots for connections, and the eviction of a client that does not read its response.
//!
//! A client's kernel reopens its window only after a sixteenth of its buffer is read, so a slow
//! reader looks stalled for minutes. It therefore keeps its slot until another client needs one.

use std::collections::HashMap;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::{AbortHandle, Id, JoinError, JoinSet};
use tokio::time::{Instant, timeout};

use crate::server::IDLE_TIMEOUT;

/// Further connections wait in the listen queue.
const MAX_CONNECTION_COUNT: usize = 512;
const EVICTION_INTERVAL: Duration = Duration::from_secs(1);

/// Since when the writes of a connection have been blocked.
#[derive(Clone, Default)]
pub(crate) struct WriteStall(Arc<Mutex<Option<Instant>>>);

impl WriteStall {
    /// Notes whether `result` of a write or a flush is pending, and returns it.
    pub fn record_result<T>(&self, result: Poll<T>) -> Poll<T> {
        let mut start = self.0.lock();
        *start = result.is_pending().then(|| start.unwrap_or_else(Instant::now));
        result
    }

    fn measure_duration(&self) -> Duration {
        self.0.lock().map(|start| start.elapsed()).unwrap_or_default()
    }
}

#[derive(Default)]
pub(crate) struct Connections {
    tasks: JoinSet<()>,
    stalls: HashMap<Id, (AbortHandle, WriteStall)>,
}

impl Connections {
    /// Returns the number of open connections once there is room for another. Without room, it
    /// closes the one that has been stalled the longest, from [`IDLE_TIMEOUT`] on.
    pub async fn wait_for_slot(&mut self) -> usize {
        while let Some(result) = self.tasks.try_join_next_with_id() {
            self.remove_connection(result);
        }
        while self.tasks.len() >= MAX_CONNECTION_COUNT {
            let stalls = self.stalls.values().map(|(task, stall)| (task, stall.measure_duration()));
            if let Some((task, duration)) = stalls.max_by_key(|(_, duration)| *duration)
                && duration >= IDLE_TIMEOUT
            {
                task.abort();
            }
            let joining = timeout(EVICTION_INTERVAL, self.tasks.join_next_with_id());
            if let Ok(Some(result)) = joining.await {
                self.remove_connection(result);
            }
        }
        self.tasks.len()
    }

    fn remove_connection(&mut self, result: Result<(Id, ()), JoinError>) {
        self.stalls.remove(&result.map_or_else(|error| error.id(), |(id, ())| id));
    }

    pub fn spawn_connection(
        &mut self,
        stall: WriteStall,
        serve: impl Future<Output = ()> + Send + 'static,
    ) {
        let task = self.tasks.spawn(serve);
        self.stalls.insert(task.id(), (task, stall));
    }

    pub async fn wait_until_closed(mut self) {
        while self.tasks.join_next().await.is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
    use tokio::time::sleep;

    use super::*;
    use crate::interim_response::SharedStream;

    /// Returns the client's end of an endless response.
    async fn start_download(connections: &mut Connections) -> DuplexStream {
        connections.wait_for_slot().await;
        let ((client, server), stall) = (duplex(1), WriteStall::default());
        let mut stream = SharedStream::new(server, stall.clone());
        let send = async move { while stream.write_all(b"x").await.is_ok() {} };
        connections.spawn_connection(stall, send);
        client
    }

    #[tokio::test(start_paused = true)]
    async fn slow_reader_loses_its_slot_only_to_a_waiting_client_and_after_slower_ones() {
        let (mut connections, mut clients) = (Connections::default(), Vec::new());
        for _ in 0..MAX_CONNECTION_COUNT {
            clients.push(start_download(&mut connections).await);
        }
        sleep(10 * IDLE_TIMEOUT).await;
        let mut stalled = clients.remove(MAX_CONNECTION_COUNT / 2);
        for client in &mut clients {
            client.read_exact(&mut [0; 2]).await.unwrap();
        }
        let start = Instant::now();
        clients.push(start_download(&mut connections).await);
        assert!(start.elapsed() < IDLE_TIMEOUT);
        assert!(stalled.read_exact(&mut [0; 2]).await.is_err());
        for client in &mut clients {
            client.read_exact(&mut [0; 2]).await.unwrap();
        }

        connections.wait_for_slot().await;
        assert!((IDLE_TIMEOUT..2 * IDLE_TIMEOUT).contains(&start.elapsed()));
    }

    /// Its kernel sends nothing until it has read a sixteenth of its buffer, like a stalled one's.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a slow reader is closed")]
    async fn slow_readers_keep_their_slots_while_a_client_waits() {
        let (mut connections, mut clients) = (Connections::default(), Vec::new());
        for _ in 0..MAX_CONNECTION_COUNT {
            clients.push(start_download(&mut connections).await);
        }
        let _ = timeout(2 * IDLE_TIMEOUT, connections.wait_for_slot()).await;
        for client in &mut clients {
            assert!(client.read_exact(&mut [0; 2]).await.is_ok(), "a slow reader is closed");
        }
    }
}
