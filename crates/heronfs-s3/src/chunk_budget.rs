//! Bounds the memory of aws-chunked bodies. `s3s` buffers each of their chunks whole.
//!
//! A request with a large chunk reserves its upper bound in one step, until the handler has consumed
//! it. So no request waits while it holds a reservation, and requests cannot deadlock.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use s3s::StdError;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::server::IDLE_TIMEOUT;

const MAX_CHUNK_BYTES: usize = 128 << 20;
const BUDGET_BYTES: usize = 512 << 20;
/// A request buffers this much without a reservation: a chunk of botocore, with its header.
const UNRESERVED_BYTES: usize = (1 << 20) + 4096;
/// The text of the error of a request that has waited for [`IDLE_TIMEOUT`].
pub(crate) const BUDGET_TIMEOUT_MESSAGE: &str = "other uploads occupy the memory for large chunks";

/// The bytes of a request that were received since its handler last got decoded data.
#[derive(Clone, Default)]
pub(crate) struct UndecodedBytes(Arc<AtomicUsize>);

impl UndecodedBytes {
    pub(crate) fn reset_count(&self) {
        self.0.store(0, Ordering::Relaxed);
    }
}

/// The memory that all requests of an endpoint share.
#[derive(Clone)]
pub(crate) struct ChunkBudget(Arc<Semaphore>);

impl ChunkBudget {
    pub(crate) fn new() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET_BYTES)))
    }

    /// Returns `body`, which then fails if it stalls, or if a chunk exceeds `declared_length` or
    /// [`MAX_CHUNK_BYTES`]. It pauses while `undecoded_bytes` need memory that other requests hold.
    pub(crate) fn limit_stream(
        self,
        body: impl Stream<Item = Result<Bytes, StdError>> + Unpin,
        declared_length: Option<usize>,
        undecoded_bytes: UndecodedBytes,
    ) -> impl Stream<Item = Result<Bytes, StdError>> {
        let max_bytes = declared_length.unwrap_or(usize::MAX).min(MAX_CHUNK_BYTES);
        stream::try_unfold((body, None), move |(mut body, mut reservation)| {
            let (semaphore, counter) = (self.0.clone(), undecoded_bytes.0.clone());
            async move {
                let byte_count = counter.load(Ordering::Relaxed);
                if byte_count <= UNRESERVED_BYTES {
                    reservation = None;
                } else if byte_count > max_bytes + UNRESERVED_BYTES {
                    return Err(format!("an aws-chunked chunk exceeds {max_bytes} bytes").into());
                } else if reservation.is_none() {
                    let permit =
                        timeout(IDLE_TIMEOUT, semaphore.acquire_many_owned(max_bytes as u32));
                    reservation = Some(permit.await.map_err(|_| BUDGET_TIMEOUT_MESSAGE)??);
                }
                let data = timeout(IDLE_TIMEOUT, body.try_next()).await??;
                counter.fetch_add(data.as_ref().map_or(0, Bytes::len), Ordering::Relaxed);
                Ok(data.map(|data| (data, (body, reservation))))
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::stream::BoxStream;
    use futures::{FutureExt, StreamExt};

    use super::*;

    const MIB: usize = 1 << 20;

    struct Request(BoxStream<'static, Result<Bytes, StdError>>, UndecodedBytes);

    impl Request {
        fn new(budget: &ChunkBudget, length_mib: usize) -> Self {
            let (frame, counter) = (Bytes::from(vec![0; MIB]), UndecodedBytes::default());
            let body = stream::repeat(frame).map(Ok);
            let body = budget.clone().limit_stream(body, Some(length_mib * MIB), counter.clone());
            Self(body.boxed(), counter)
        }

        /// Returns how many of `max_mib` it receives without waiting.
        fn receive_mib(&mut self, max_mib: usize) -> usize {
            let frames = std::iter::from_fn(|| self.0.next().now_or_never()?);
            frames.take(max_mib).map(Result::unwrap).count()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn large_chunks_wait_for_one_budget_and_small_ones_do_not() {
        let budget = ChunkBudget::new();
        let mut requests = [1000, 128, 128, 64, 64, 100, 100].map(|it| Request::new(&budget, it));
        let counts = requests.each_mut().map(|request| request.receive_mib(60));
        assert_eq!(counts, [60, 60, 60, 60, 60, 2, 2]);

        let mut small_chunks = Request::new(&budget, 1000);
        for _ in 0..10 {
            assert_eq!(small_chunks.receive_mib(2), 2);
            small_chunks.1.reset_count();
        }

        requests[0].1.reset_count();
        assert_eq!(requests[5].receive_mib(60), 0, "the handler still consumes the chunk");
        assert_eq!(requests[0].receive_mib(1), 1);
        assert_eq!(requests[5].receive_mib(60), 60);
        let error = requests[6].0.try_next().await.unwrap_err();
        assert_eq!(error.to_string(), BUDGET_TIMEOUT_MESSAGE);
    }

    #[tokio::test]
    async fn chunk_cannot_exceed_its_reservation() {
        for (length_mib, max_mib) in [(8, 8), (1000, 128)] {
            let mut request = Request::new(&ChunkBudget::new(), length_mib);
            for _ in 0..max_mib + 2 {
                request.0.try_next().await.unwrap();
            }
            assert!(request.0.try_next().await.unwrap_err().to_string().contains("exceeds"));
        }
    }
}
