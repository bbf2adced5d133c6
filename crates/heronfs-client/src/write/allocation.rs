//! The allocation of blob IDs, and the release of those that are never committed.

use std::collections::BTreeMap;
use std::sync::Arc;

use heronfs_proto::index::{
    IndexRequest, MAX_EXTRA_UPLOAD_TIMEOUT, UPLOAD_KEEP_ALIVE_INTERVAL, UPLOAD_TIMEOUT,
    UploadRequest,
};
use heronfs_proto::path::Name;
use heronfs_proto::{BlobId, BootTime, FeatureLevel};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::error::expect_reply;
use crate::sequence::{Allocation, QUOTA_CHECK_BYTES, SPARE_LIFETIME, VolumeSpares};
use crate::{Client, Error, Group, Result};

type SharedSpares = Arc<tokio::sync::Mutex<VolumeSpares>>;

/// The unused blobs of each volume, by whether they are packed. The asynchronous lock makes concurrent
/// writes share a refill.
#[derive(Default)]
pub(super) struct SpareBlobs {
    volumes: Mutex<BTreeMap<(Name, bool), SharedSpares>>,
}

impl SpareBlobs {
    fn get_volume(&self, volume: &Name, is_packed: bool) -> SharedSpares {
        let mut volumes = self.volumes.lock();
        let now = BootTime::now();
        volumes.retain(|_, spares| {
            Arc::strong_count(spares) > 1
                || spares.try_lock().is_ok_and(|spares| !spares.is_expired(now))
        });
        volumes.entry((volume.clone(), is_packed)).or_default().clone()
    }

    /// Returns the blob that the next upload to `volume` will probably get, if it `is_packed` or not.
    pub(super) fn get_next_blob_id(&self, volume: &Name, is_packed: bool) -> Option<BlobId> {
        self.volumes.lock().get(&(volume.clone(), is_packed))?.try_lock().ok()?.get_next_blob_id()
    }
}

impl Client {
    /// Returns a pending blob of `volume`. `expected_bytes` is its length if known, else 0. If it
    /// `is_small`, the blob may be packed, and must then get only one chunk.
    pub(super) async fn allocate_blob(
        &self,
        volume: &Name,
        expected_bytes: u64,
        is_small: bool,
    ) -> Result<Allocation> {
        let allocation = if expected_bytes >= QUOTA_CHECK_BYTES {
            let request = Allocation::build_request(1, expected_bytes, &mut rand::rng());
            self.begin_uploads(volume, request).await?.pop()
        } else {
            self.take_spare_blob(volume, is_small).await?
        };
        self.extend_timeout(expect_reply!(allocation, Some(allocation) => allocation)?).await
    }

    pub(super) async fn extend_timeout(&self, allocation: Allocation) -> Result<Allocation> {
        // The last keep-alive can precede an outage by its interval.
        let extra_timeout = (self.timeout().saturating_add(2 * UPLOAD_KEEP_ALIVE_INTERVAL))
            .saturating_sub(UPLOAD_TIMEOUT)
            .min(MAX_EXTRA_UPLOAD_TIMEOUT);
        let (blob_id, extra_timeout_s) = (allocation.blob_id, extra_timeout.as_secs() as u32);
        if !self.extends_upload_timeouts
            || extra_timeout_s == 0
            || self.network().get_feature_level() < FeatureLevel::LEVEL_4
        {
            return Ok(allocation);
        }
        let request =
            IndexRequest::Upload(UploadRequest::ExtendTimeout { blob_id, extra_timeout_s });
        let requested_at = BootTime::now();
        let reply = Box::pin(self.call_index(blob_id.volume_id, request)).await?;
        Allocation::list_from_reply(reply, requested_at)?.pop().ok_or(Error::UploadExpired(blob_id))
    }

    async fn take_spare_blob(&self, volume: &Name, is_small: bool) -> Result<Option<Allocation>> {
        let can_pack = || is_small && self.network().get_feature_level() >= FeatureLevel::LEVEL_3;
        let waiting_since = BootTime::now();
        let (mut spares, is_packed) = loop {
            let is_packed = can_pack();
            let spares =
                self.write_state().spare_blobs.get_volume(volume, is_packed).lock_owned().await;
            if is_packed == can_pack() {
                break (spares, is_packed);
            }
        };
        if let Some(allocation) = spares.take_allocation(BootTime::now()) {
            return Ok(Some(allocation));
        }
        // The wait for the lock counts, so writes behind a failing refill all end on time.
        let client =
            self.with_timeout(self.timeout().saturating_sub(BootTime::now() - waiting_since));
        // A blob is encrypted if the reply that allocates it states level 3. A spare would outlast that.
        if self.network().get_feature_level() < FeatureLevel::LEVEL_3
            && !spares.is_expired(BootTime::now())
        {
            drop(spares);
            let request = Allocation::build_request(1, 0, &mut rand::rng());
            return Ok(client.begin_uploads(volume, request).await?.pop());
        }
        let request = spares.begin_refill(is_packed, &mut rand::rng());
        let allocations = client.begin_uploads(volume, request).await?;
        let has_spares = allocations.len() > 1;
        let allocation = spares.finish_refill(BootTime::now(), allocations);
        if has_spares {
            tokio::spawn(
                self.clone().abandon_when_expired(OwnedMutexGuard::mutex(&spares).clone()),
            );
        }
        Ok(allocation)
    }

    async fn abandon_when_expired(self, spares: SharedSpares) {
        tokio::time::sleep(SPARE_LIFETIME).await;
        let spares = spares.lock().await;
        if spares.is_expired(BootTime::now()) {
            self.abandon_spares(spares).await;
        }
    }

    /// Releases the spares of `volume`. As pending uploads they would prevent its deletion.
    pub(crate) async fn abandon_spare_blobs(&self, volume: &Name) {
        for is_packed in [false, true] {
            let spares = self.write_state().spare_blobs.get_volume(volume, is_packed);
            self.abandon_spares(spares.lock().await).await;
        }
    }

    /// Releases the spares of every volume in the background.
    pub(crate) fn spawn_spare_release(&self) {
        for spares in self.write_state().spare_blobs.volumes.lock().values() {
            let (client, spares) = (self.clone(), spares.clone());
            self.spawn_cleanup(async move { client.abandon_spares(spares.lock().await).await });
        }
    }

    async fn abandon_spares(&self, mut spares: tokio::sync::MutexGuard<'_, VolumeSpares>) {
        let blob_ids = Vec::from_iter(spares.take_all().into_iter().map(|spare| spare.blob_id));
        drop(spares);
        if let Some(first) = blob_ids.first() {
            self.notify_index(first.volume_id.into(), UploadRequest::Abandon(blob_ids)).await;
        }
    }

    pub(super) async fn begin_uploads(
        &self,
        volume: &Name,
        request: IndexRequest,
    ) -> Result<Vec<Allocation>> {
        let requested_at = BootTime::now();
        let reply = self.call_index(volume, request).await?;
        Allocation::list_from_reply(reply, requested_at)
    }

    /// Sends `request`, whose loss the index's own timeouts make harmless.
    pub(crate) async fn notify_index(&self, group: Group, request: UploadRequest) {
        if let Err(error) = self.call_index(group, IndexRequest::Upload(request.clone())).await {
            tracing::debug!(?request, %error, "the index did not confirm the request");
        }
    }

    /// Sends `request`, which releases uploads or a hold before their timeout, in the background.
    pub(crate) fn spawn_release(&self, group: Group, request: UploadRequest) {
        let client = self.clone();
        self.spawn_cleanup(async move { client.notify_index(group, request).await });
    }
}

/// Abandons pending blobs of one volume when dropped, so that their chunks are reclaimed before their timeout.
pub(super) struct PendingBlob {
    client: Client,
    blob_ids: Vec<BlobId>,
    /// Makes [`Client::close`] wait for the drop, which follows the abort of an upload's task with a delay.
    cleanup_token: Option<TaskTrackerToken>,
}

impl PendingBlob {
    pub(super) fn new(client: Client, blob_id: BlobId) -> Self {
        let mut blob = Self::new_empty(client);
        blob.blob_ids.push(blob_id);
        blob
    }

    pub(super) fn new_empty(client: Client) -> Self {
        Self { cleanup_token: Some(client.create_cleanup_token()), client, blob_ids: Vec::new() }
    }

    /// Adds the candidates of a choice, until [`Self::select_blob`].
    pub(super) fn add_alternatives(&mut self, blob_ids: impl Iterator<Item = BlobId>) {
        self.blob_ids.extend(blob_ids);
    }

    /// Abandons all blobs except `blob_id`, with one request.
    pub(super) fn select_blob(&mut self, blob_id: BlobId) {
        let blob_ids = self.blob_ids.extract_if(.., |id| *id != blob_id).collect();
        drop(Self { client: self.client.clone(), blob_ids, cleanup_token: None });
    }

    /// Keeps the blob, which is committed or may be.
    pub(super) fn disarm(&mut self) {
        self.blob_ids.clear();
        self.cleanup_token = None;
    }
}

impl Drop for PendingBlob {
    fn drop(&mut self) {
        let Some(group) = self.blob_ids.first().map(|id| id.volume_id.into()) else { return };
        self.client
            .spawn_release(group, UploadRequest::Abandon(std::mem::take(&mut self.blob_ids)));
    }
}
