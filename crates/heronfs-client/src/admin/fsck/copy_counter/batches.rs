//! Lets concurrent counts of small files share their queries, lookups and calls.
//!
//! A holder reads the chunks of one call in turn, and those of several calls at once. So batches start
//! with one file, and grow only while they end quickly.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::Shared;
use heronfs_proto::{BootTime, ChunkBitmap, SegmentId, VolumeId};
use tokio::sync::oneshot;

use super::{ConfirmedCopies, CopyCounter, MAX_CHUNKS_PER_GROUP, PROBE_INTERVAL};
use crate::Result;

/// A batch that is not full starts only while fewer than this many run, so a single file never waits.
const MIN_RUNNING_BATCHES: usize = 4;

type BatchResult = Result<Arc<ConfirmedCopies>>;

struct Batch {
    segments: BTreeMap<SegmentId, ChunkBitmap>,
    file_count: u32,
    sender: oneshot::Sender<BatchResult>,
    receiver: Shared<oneshot::Receiver<BatchResult>>,
}

impl Default for Batch {
    fn default() -> Self {
        let (sender, receiver) = oneshot::channel();
        Self { segments: BTreeMap::new(), file_count: 0, sender, receiver: receiver.shared() }
    }
}

#[derive(Default)]
pub(super) struct Batches {
    /// A batch leaves this before it asks anything, so no answer is older than the request of a file.
    waiting: BTreeMap<VolumeId, Batch>,
    running_count: usize,
    max_file_count: u32,
}

impl Batches {
    fn take_due_batches(&mut self) -> Vec<Batch> {
        let is_due = |_: &_, batch: &mut Batch| {
            self.running_count < MIN_RUNNING_BATCHES || batch.file_count >= self.max_file_count
        };
        let batches = Vec::from_iter(self.waiting.extract_if(.., is_due).map(|(_, batch)| batch));
        self.running_count += batches.len();
        batches
    }

    fn record_end(&mut self, file_count: u32, duration: Duration) {
        self.running_count -= 1;
        self.max_file_count = match duration < PROBE_INTERVAL {
            true => MAX_CHUNKS_PER_GROUP.min(self.max_file_count + file_count),
            false => self.max_file_count.min(file_count / 2),
        };
    }
}

impl CopyCounter {
    /// Returns the copies that one round finds of the one chunk in `chunks`, and of other files' chunks.
    /// Copies can be missing from it: a holder with one different chunk confirms none of its segment.
    pub(super) async fn find_copies_in_batch(
        &self,
        segment_id: SegmentId,
        chunks: ChunkBitmap,
    ) -> BatchResult {
        let receiver = {
            let mut batches = self.0.batches.lock();
            let batch = batches.waiting.entry(segment_id.blob_id.volume_id).or_default();
            *batch.segments.entry(segment_id).or_default() |= chunks;
            batch.file_count += 1;
            batch.receiver.clone()
        };
        self.start_due_batches();
        receiver.await.unwrap_or_else(|_| Ok(Arc::default()))
    }

    fn start_due_batches(&self) {
        let batches = self.0.batches.lock().take_due_batches();
        for Batch { segments, file_count, sender, .. } in batches {
            let (counter, started_at) = (self.clone(), BootTime::now());
            tokio::spawn(async move {
                let result = counter.find_copies(&segments, 0).await;
                counter.0.batches.lock().record_end(file_count, BootTime::now() - started_at);
                counter.start_due_batches();
                let _ = sender.send(result.map(Arc::new));
            });
        }
    }
}
