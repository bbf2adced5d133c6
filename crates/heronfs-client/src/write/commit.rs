//! The commit of stored content, which makes it visible.

use std::fs::File;
use std::slice;
use std::time::Duration;

use heronfs_proto::hash_tree::hash_content;
use heronfs_proto::index::{
    Attributes, BlobKey, Content, Entry, IndexRequest, MultipartId, Mutation, Outcome, Striping,
    UPLOAD_KEEP_ALIVE_INTERVAL, UploadRequest,
};
use heronfs_proto::path::{Name, RemotePath};
use heronfs_proto::{BlobId, BootTime, FeatureLevel, Hash};
use tokio::io::AsyncRead;

use super::allocation::PendingBlob;
use crate::error::expect_reply;
use crate::sequence::{Allocation, Copies, Splice, StoredBlob};
use crate::{Client, Error, Result, WriteOptions};

/// An upload that has missed a keep-alive may have expired.
const MAX_PENDING_AGE: Duration = UPLOAD_KEEP_ALIVE_INTERVAL.saturating_mul(2);

/// Runs `store`, which uploads and commits content, again if the index has ended its upload. It does so
/// when a writer is cut off for 10 minutes, which a longer timeout outlasts.
pub async fn repeat_expired_upload<T, Store: Future<Output = Result<T>>>(
    mut store: impl FnMut() -> Store,
) -> Result<T> {
    let mut early_end_count = 0;
    loop {
        let start = BootTime::now();
        match store().await {
            // An early end has another cause, such as a forced recovery, which may persist.
            Err(Error::UploadExpired(_)) if early_end_count < 2 => {
                early_end_count += u32::from(BootTime::now() - start < MAX_PENDING_AGE);
            }
            result => return result,
        }
    }
}

/// Content that peers store but that is not yet committed. Dropping it discards it, and so does
/// the index after some minutes.
pub struct StoredContent {
    /// The ETag to commit, without quotes.
    pub etag: Option<String>,
    /// The permissions and the modification time that a regular local file had with this content.
    pub file_attributes: Attributes,
    /// If not, it is the result of an append or an edit; see [`Content::is_edit`].
    pub is_whole_file: bool,
    /// The index is known to store [`Content::is_edit`].
    can_record_edit: bool,
    blake3: Hash,
    /// An empty file has no blob.
    blob: Option<(StoredBlob, PendingBlob)>,
    splice: Option<Splice>,
}

impl StoredContent {
    pub(super) fn new(blob: StoredBlob, blake3: Hash, pending_blob: PendingBlob) -> Self {
        Self { blake3, blob: Some((blob, pending_blob)), ..Self::new_empty() }
    }

    pub(super) fn new_empty() -> Self {
        Self {
            etag: None,
            file_attributes: Attributes::default(),
            is_whole_file: true,
            can_record_edit: false,
            blake3: hash_content(&[]),
            blob: None,
            splice: None,
        }
    }

    /// Records how the chunks were derived from the content.
    pub(super) fn set_encoding(&mut self, striping: Striping, key: Option<BlobKey>) {
        if let Some((blob, _)) = &mut self.blob {
            (blob.manifest.striping, blob.manifest.key) = (striping, key);
        }
    }

    /// Makes the commit combine this content with the bytes that `splice` reuses.
    pub fn set_splice(&mut self, splice: Splice) {
        self.splice = Some(splice);
    }

    /// Returns the length in bytes.
    pub fn length(&self) -> u64 {
        self.blob.as_ref().map_or(0, |(blob, _)| blob.manifest.length)
    }

    /// Returns the BLAKE3 hash.
    pub fn blake3(&self) -> Hash {
        self.blake3
    }

    /// Nothing is lost by the replacement of an empty file.
    fn is_edit(&self) -> bool {
        !self.is_whole_file && (self.blob.is_some() || self.splice.is_some())
    }

    fn build_content(&self) -> Content {
        let blobs = self.blob.iter().map(|(blob, _)| blob.manifest.clone()).collect();
        let is_edit = self.is_edit();
        let blake3 = (!is_edit || self.can_record_edit).then_some(self.blake3);
        Content { blobs, blake3, etag: self.etag.clone(), is_edit: is_edit && self.can_record_edit }
    }

    /// Returns the mutation that commits this content, which is not empty, in place of `blob_id`.
    pub(crate) fn build_replacement(&self, blob_id: BlobId) -> Mutation {
        let manifest = self.build_content().blobs.pop().expect("the content has a blob");
        Mutation::ReplaceBlob { blob_id, manifest }
    }

    /// Returns the mutation that commits this content as a version of `path`.
    pub(super) fn build_commit(&self, path: &RemotePath, options: WriteOptions) -> Mutation {
        let (destination, attributes) = (options.build_destination(path), options.attributes);
        let content = self.build_content();
        match &self.splice {
            None => Mutation::Commit { destination, content, attributes },
            Some(splice) => splice.build_commit(destination, content, attributes),
        }
    }
}

impl Client {
    /// Stores everything that `reader` yields as a new version of `path`.
    ///
    /// On success the write is acknowledged: every chunk is on 3 live peers and in the index.
    pub async fn put(
        &self,
        path: &RemotePath,
        reader: impl AsyncRead + Unpin,
        options: WriteOptions,
    ) -> Result<Entry> {
        let mut upload = self.start_upload(&path.volume, 0);
        upload.write_from(reader).await?;
        self.commit(path, upload.finish().await?, options).await
    }

    /// Like [`Self::put`], with one copy less, for a local file or a pipe.
    pub async fn put_file(
        &self,
        path: &RemotePath,
        file: File,
        options: WriteOptions,
    ) -> Result<Entry> {
        self.commit(path, self.store_file(&path.volume, file).await?, options).await
    }

    pub(super) async fn store_file(&self, volume: &Name, file: File) -> Result<StoredContent> {
        let expected_bytes = file.metadata().map_or(0, |metadata| metadata.len());
        self.start_upload(volume, expected_bytes).finish_with_file(file).await
    }

    /// Commits `content`, which was uploaded to the volume of `path`, as a new version of `path`.
    pub async fn commit(
        &self,
        path: &RemotePath,
        mut content: StoredContent,
        options: WriteOptions,
    ) -> Result<Entry> {
        self.try_commit(path, &mut content, options).await
    }

    /// Like [`Self::commit`]. If the index refuses the commit, `content` can be committed again.
    pub async fn try_commit(
        &self,
        path: &RemotePath,
        content: &mut StoredContent,
        mut options: WriteOptions,
    ) -> Result<Entry> {
        self.check_pending(&path.volume, content).await?;
        // An explicit commit needs its ID only after an implicit one, which has learned the level.
        let is_recorded = match options.open_file {
            Some(commit) if commit.is_implicit => self.can_record_intent().await,
            _ => self.network().get_feature_level() >= FeatureLevel::LEVEL_3,
        };
        options.open_file.take_if(|_| !is_recorded);
        content.can_record_edit = content.is_edit() && self.can_record_intent().await;
        let mutation = content.build_commit(path, options);
        let blob_id = content.blob.as_ref().map(|(blob, _)| blob.manifest.chunk_hashes.blob_id);
        self.prefetch_placement(&path.volume, blob_id.is_some_and(|it| it.is_packed()));
        extract_entry(self.commit_one(&path.volume, mutation, content).await)
    }

    /// Sends a keep-alive unless a recent one has shown that the index accepts writes and that the
    /// upload of `content` is pending. The commit itself would have an unknown outcome in the first
    /// case, and wait for copies that were already reclaimed in the second.
    async fn check_pending(&self, volume: &Name, content: &StoredContent) -> Result<()> {
        let (now, blob) = (BootTime::now(), content.blob.as_ref().map(|(blob, _)| blob));
        if blob.is_some_and(|blob| now - blob.pending_at < MAX_PENDING_AGE) {
            return Ok(());
        }
        let blob_id = blob.map(|blob| blob.manifest.chunk_hashes.blob_id);
        let request = IndexRequest::Upload(UploadRequest::KeepAlive(Vec::from_iter(blob_id)));
        let pending = Allocation::list_from_reply(self.call_index(volume, request).await?, now)?;
        match blob_id {
            Some(blob_id) if pending.is_empty() => Err(Error::UploadExpired(blob_id)),
            _ => Ok(()),
        }
    }

    /// Commits `content` as the part `part_number` of a multipart upload to `path`. The other
    /// multipart operations carry no content, so they go through [`Self::mutate`].
    pub async fn commit_part(
        &self,
        path: &RemotePath,
        upload_id: MultipartId,
        part_number: u32,
        mut content: StoredContent,
    ) -> Result<()> {
        let mutation = Mutation::CommitPart {
            path: path.path.clone(),
            upload_id,
            part_number,
            content: content.build_content(),
        };
        self.commit_one(&path.volume, mutation, &mut content).await.map(drop)
    }

    async fn commit_one(
        &self,
        volume: &Name,
        mutation: Mutation,
        content: &mut StoredContent,
    ) -> Result<Outcome> {
        let result = self.commit_all(volume, vec![mutation], slice::from_mut(content)).await.pop();
        expect_reply!(result, Some(result) => result)?
    }

    /// Applies `mutations`, each of which commits the element of `contents` at the same index.
    pub(crate) async fn commit_all(
        &self,
        volume: &Name,
        mutations: Vec<Mutation>,
        contents: &mut [StoredContent],
    ) -> Vec<Result<Outcome>> {
        let mut copies = Copies::new();
        let uploaded = contents.iter().filter_map(|it| Some(&it.blob.as_ref()?.0.copies));
        let reused = contents.iter().filter_map(|it| Some(&it.splice.as_ref()?.copies));
        for (segment_id, added) in uploaded.chain(reused).flatten() {
            copies.entry(*segment_id).or_default().merge(added);
        }
        let results = match self.run_mutations(volume.into(), mutations, copies).await {
            Ok(results) => results,
            Err(error) => vec![Err(error); contents.len()],
        };
        for (content, result) in contents.iter_mut().zip(&results) {
            if let Some((_, pending_blob)) = &mut content.blob
                && matches!(result, Ok(_) | Err(Error::OutcomeUnknown(_)))
            {
                pending_blob.disarm();
            }
        }
        results
    }
}

pub(super) fn extract_entry(result: Result<Outcome>) -> Result<Entry> {
    expect_reply!(result?, Outcome::Entry(entry) => entry)
}

#[cfg(test)]
mod tests {
    use futures::future::ready;
    use heronfs_proto::VolumeId;

    use super::*;

    #[tokio::test]
    async fn only_an_expired_upload_is_repeated_and_not_forever() {
        let expiry = Error::UploadExpired(BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 1 });
        let unknown_outcome = Error::OutcomeUnknown(String::new());
        for (mut errors, is_stored) in
            [(vec![expiry.clone()], true), (vec![unknown_outcome], false), (vec![expiry; 9], false)]
        {
            let result = repeat_expired_upload(|| ready(errors.pop().map_or(Ok(()), Err))).await;
            assert_eq!(result.is_ok(), is_stored);
        }
    }
}
