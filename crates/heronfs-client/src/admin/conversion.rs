//! The encryption of blobs that were stored as plaintext.

use std::sync::Arc;

use futures::channel::mpsc;
use futures::{FutureExt, Stream, StreamExt, stream};
use heronfs_proto::index::{BlobExtent, BlobStatus, IndexError, MAX_BATCH_LENGTH, Query, Reply};
use heronfs_proto::path::Name;
use heronfs_proto::{BlobId, CHUNKS_PER_SEGMENT, FeatureLevel};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::error::expect_reply;
use crate::namespace::flatten_pages;
use crate::write::{compute_batch_length, compute_concurrency, join_task};
use crate::{Client, Error, File, Result, StoredContent};

/// The blobs of several chunks that are copied at once. Each uses one chain.
const MAX_LARGE_BLOB_COUNT: usize = 8;
/// The most chunks in one commit, unless it has only one blob.
const MAX_BATCH_CHUNK_COUNT: u32 = MAX_BATCH_LENGTH as u32 + CHUNKS_PER_SEGMENT;

/// A plaintext blob, and whether it was replaced. It is `false` if the blob has meanwhile lost its last
/// version, or another client has replaced it.
pub type Conversion = (BlobExtent, Result<bool>);

impl Client {
    /// Lists the blobs of `volume` that holders store as plaintext. For administrators.
    /// From feature level 4, an upload that began earlier and may be plaintext has the length 0.
    pub async fn list_plaintext_blobs(
        &self,
        volume: &Name,
    ) -> Result<impl Stream<Item = Result<BlobExtent>> + Send + Unpin + use<>> {
        self.require_admin_role()?;
        // The reply of the volume usually has the level, so the root index is not needed.
        self.query(volume, Query::GetSequence).await?;
        if !self.has_feature_level(FeatureLevel::LEVEL_3).await? {
            let message = "encryption needs feature level 3; run `heronfs upgrade finalize`";
            return Err(Error::Denied(message.to_owned()));
        }
        let includes_pending = self.has_feature_level(FeatureLevel::LEVEL_4).await?;
        let (client, volume) = (self.clone(), volume.clone());
        Ok(flatten_pages(move |start_after| {
            let (client, volume) = (client.clone(), volume.clone());
            async move {
                let reply = client
                    .query(&volume, Query::ListPlaintextBlobs { start_after, includes_pending })
                    .await?;
                expect_reply!(reply, Reply::PlaintextBlobs(page) => page)
            }
        }))
    }

    /// Replaces each of `blobs`, from [`Self::list_plaintext_blobs`], by an encrypted copy, in every
    /// version that uses it. Each succeeds or fails by itself, and all may be read and edited meanwhile.
    /// Running uploads are skipped.
    pub fn encrypt_blobs<Blobs: Stream<Item = BlobExtent> + Send>(
        &self,
        volume: &Name,
        blobs: Blobs,
    ) -> impl Stream<Item = Conversion> + Send + Unpin + use<Blobs> {
        let (client, name, permits) =
            (self.clone(), volume.clone(), Arc::new(Semaphore::new(MAX_LARGE_BLOB_COUNT)));
        let copies = blobs.filter(|blob| std::future::ready(blob.length > 0)).map(move |blob| {
            let copying = client.clone().copy_blob(name.clone(), blob.clone(), permits.clone());
            AbortOnDropHandle::new(tokio::spawn(copying)).map(|it| (blob, join_task(it).flatten()))
        });
        // The queue lets further copies start while a commit is in flight.
        let (sender, queue) = mpsc::channel(MAX_BATCH_LENGTH);
        let copying = copies.buffer_unordered(compute_concurrency()).map(Ok).forward(sender);
        let (client, name) = (self.clone(), volume.clone());
        let batches = queue.ready_chunks(compute_batch_length(self.parameters().target_copies));
        let results = batches.then(move |batch| client.clone().commit_copies(name.clone(), batch));
        let no_results = copying.map(|_| Vec::new()).into_stream();
        Box::pin(stream::select(no_results, results).flat_map(stream::iter))
    }

    /// Uploads the chunks of `blob` in their stored order. The result is `None` if it is dead.
    async fn copy_blob(
        self,
        volume: Name,
        blob: BlobExtent,
        large_blob_permits: Arc<Semaphore>,
    ) -> Result<Option<StoredContent>> {
        let is_large = blob.length > self.parameters().chunk_size.bytes();
        let _permit = if is_large { Some(large_blob_permits.acquire().await) } else { None };
        let copy_bytes = async {
            let mut input =
                File::from_blob(self.clone(), &volume, blob.clone()).read_range(0..u64::MAX);
            let mut upload = self.start_unstriped_upload(&volume, blob.length);
            while let Some(bytes) = input.next().await? {
                upload.write(&bytes).await?;
            }
            upload.finish().await
        };
        match copy_bytes.await {
            Err(_) if self.is_blob_dead(blob.blob_id).await => Ok(None),
            result => result.map(Some),
        }
    }

    async fn is_blob_dead(&self, blob_id: BlobId) -> bool {
        let reply = self.query(blob_id.volume_id, Query::GetBlobStatuses(vec![blob_id])).await;
        matches!(reply, Ok(Reply::BlobStatuses(statuses)) if statuses != [BlobStatus::Live])
    }

    async fn commit_copies(
        self,
        volume: Name,
        copies: Vec<(BlobExtent, Result<Option<StoredContent>>)>,
    ) -> Vec<Conversion> {
        let (mut results, mut batches, mut chunk_count) = (Vec::new(), vec![Vec::new()], 0);
        for (blob, copy) in copies {
            let Ok(Some(content)) = copy else {
                results.push((blob, copy.map(|_| false)));
                continue;
            };
            let added_count = self.parameters().chunk_size.count_chunks(blob.length);
            if chunk_count + added_count > MAX_BATCH_CHUNK_COUNT {
                batches.push(Vec::new());
                chunk_count = 0;
            }
            chunk_count += added_count;
            batches.last_mut().expect("there is a batch").push((blob, content));
        }
        for batch in batches.into_iter().filter(|batch| !batch.is_empty()) {
            let (blobs, mut contents): (Vec<BlobExtent>, Vec<StoredContent>) =
                batch.into_iter().unzip();
            let replacements = blobs.iter().zip(&contents);
            let mutations = replacements.map(|(blob, it)| it.build_replacement(blob.blob_id));
            let outcomes = self.commit_all(&volume, mutations.collect(), &mut contents).await;
            results.extend(blobs.into_iter().zip(outcomes).map(|(blob, outcome)| match outcome {
                Err(Error::Index(IndexError::NoSuchBlob(_))) => (blob, Ok(false)),
                outcome => (blob, outcome.map(|_| true)),
            }));
        }
        results
    }
}
