//! The allocation of blob IDs, and the release of those that are never committed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::index::{IndexRequest, UploadRequest};
use heronfs_proto::path::Name;
use heronfs_proto::{BlobId, BootTime};
use parking_lot::Mutex;

use crate::error::expect_reply;
use crate::sequence::Allocation;
use crate::{Client, Result};

/// The largest number of blobs in one request. The count doubles from 1 with each request, so a
/// single write leaves no spare, and a run of small files costs one log entry each, not two.
const MAX_REFILL_COUNT: u32 = 64;
/// A spare is used for this long. The index discards it at its upload timeout.
const SPARE_LIFETIME: Duration = Duration::from_secs(30);
/// An upload of this size or more asks the index itself, which checks the quota before it starts.
const QUOTA_CHECK_BYTES: u64 = 16 << 20;

/// The unused blobs of each volume. The asynchronous lock makes concurrent writes share a refill.
#[derive(Default)]
pub(super) struct SpareBlobs(Mutex<BTreeMap<Name, Arc<tokio::sync::Mutex<VolumeSpares>>>>);

#[derive(Default)]
struct VolumeSpares {
    allocations: Vec<Allocation>,
    refill_count: u32,
    refilled_at: BootTime,
}

impl SpareBlobs {
    fn get_volume(&self, volume: &Name) -> Arc<tokio::sync::Mutex<VolumeSpares>> {
        let mut volumes = self.0.lock();
        let now = BootTime::now();
        volumes.retain(|_, spares| {
            Arc::strong_count(spares) > 1
                || spares.try_lock().is_ok_and(|spares| now - spares.refilled_at < SPARE_LIFETIME)
        });
        volumes.entry(volume.clone()).or_default().clone()
    }
}

impl Client {
    /// Returns a pending blob of `volume`. `expected_bytes` is its length if known, else 0.
    pub(super) async fn allocate_blob(
        &self,
        volume: &Name,
        expected_bytes: u64,
    ) -> Result<Allocation> {
        let allocation = if expected_bytes >= QUOTA_CHECK_BYTES {
            self.begin_uploads(volume, 1, expected_bytes).await?.pop()
        } else {
            self.take_spare_blob(volume).await?
        };
        expect_reply!(allocation, Some(allocation) => allocation)
    }

    async fn take_spare_blob(&self, volume: &Name) -> Result<Option<Allocation>> {
        let spares = self.write_state().spare_blobs.get_volume(volume);
        let waiting_since = BootTime::now();
        let mut spares = spares.lock().await;
        if BootTime::now() - spares.refilled_at >= SPARE_LIFETIME {
            *spares = VolumeSpares::default();
        }
        if spares.allocations.is_empty() {
            // The wait for the lock counts, so writes behind a failing refill all end on time.
            let client =
                self.with_timeout(self.timeout().saturating_sub(BootTime::now() - waiting_since));
            spares.refill_count = (spares.refill_count * 2).clamp(1, MAX_REFILL_COUNT);
            spares.allocations = client.begin_uploads(volume, spares.refill_count, 0).await?;
            spares.refilled_at = BootTime::now();
        }
        Ok(spares.allocations.pop())
    }

    async fn begin_uploads(
        &self,
        volume: &Name,
        blob_count: u32,
        expected_bytes: u64,
    ) -> Result<Vec<Allocation>> {
        let requested_at = BootTime::now();
        let request = IndexRequest::Upload(UploadRequest::Begin {
            blob_count,
            expected_bytes,
            nonce: Some(rand::random()),
        });
        let reply = self.call_index(volume, request).await?;
        Ok(Allocation::list_from_reply(reply, requested_at)?.into_iter().rev().collect())
    }
}

/// Abandons a pending blob when dropped, so that its chunks are reclaimed before its timeout.
pub(super) struct PendingBlob {
    client: Client,
    blob_id: Option<BlobId>,
}

impl PendingBlob {
    pub(super) fn new(client: Client, blob_id: BlobId) -> Self {
        Self { client, blob_id: Some(blob_id) }
    }

    /// Keeps the blob, which is committed or may be.
    pub(super) fn disarm(&mut self) {
        self.blob_id = None;
    }
}

impl Drop for PendingBlob {
    fn drop(&mut self) {
        let Some(blob_id) = self.blob_id else { return };
        let client = self.client.clone();
        self.client.spawn_cleanup(async move {
            let request = IndexRequest::Upload(UploadRequest::Abandon(vec![blob_id]));
            if let Err(error) = client.call_index(blob_id.volume_id, request).await {
                tracing::debug!(%blob_id, %error, "the upload was not abandoned and will time out");
            }
        });
    }
}
