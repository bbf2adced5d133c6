//! The confirmation of chunks that a new version shares and does not upload.

use std::ops::Range;

use futures::{StreamExt, stream};
use heronfs_proto::BootTime;
use heronfs_proto::control::{Answer, Subject};
use heronfs_proto::index::{BlobExtent, Entry, Mutation, Outcome};
use heronfs_proto::path::Name;

use crate::error::expect_reply;
use crate::sequence::{Copies, CopyCheck, Splice, list_chunks_in_ranges, list_file_chunks};
use crate::{Client, Result};

const MAX_CONCURRENT_LOOKUPS: usize = 32;

impl Client {
    /// Applies `mutation`, which makes a version of the existing `blobs`, once 3 live peers have
    /// confirmed each of their chunks.
    pub async fn mutate_with_blobs(
        &self,
        volume: &Name,
        mutation: Mutation,
        blobs: &[BlobExtent],
    ) -> Result<Outcome> {
        let ranges = blobs.iter().map(|blob| (blob.blob_id, 0..blob.length));
        let copies = list_chunks_in_ranges(self.parameters().chunk_size, ranges);
        self.mutate_with_chunks(volume, mutation, copies).await
    }

    /// Like [`Self::mutate_with_blobs`], for only the chunks in `copies`.
    pub(crate) async fn mutate_with_chunks(
        &self,
        volume: &Name,
        mutation: Mutation,
        mut copies: Copies,
    ) -> Result<Outcome> {
        self.add_holders(&mut copies).await?;
        let result = self.run_mutations(volume.into(), vec![mutation], copies).await?.pop();
        expect_reply!(result, Some(result) => result)?
    }

    /// Returns whether 3 live peers confirm each chunk of the file `entry` within a few seconds.
    pub async fn has_required_copies(&self, entry: &Entry) -> bool {
        let client = self.with_timeout(self.timeout().min(Splice::CONFIRMATION_TIMEOUT));
        let mut copies = list_file_chunks(self.parameters().chunk_size, entry);
        let result = client.find_and_confirm_copies(&mut copies).await;
        result.inspect_err(|error| tracing::info!(%error, "a stored file lacks copies")).is_ok()
    }

    /// Prepares a file of `length` bytes that equals `base` in the sorted `unchanged_ranges`.
    ///
    /// Returns `None` if the whole file must be uploaded: nothing is worth reusing, or a reused
    /// chunk is on fewer than 3 live peers.
    pub async fn prepare_splice(
        &self,
        base: &Entry,
        unchanged_ranges: &[Range<u64>],
        length: u64,
    ) -> Option<Splice> {
        let chunk_size = self.parameters().chunk_size;
        let mut splice = Splice::from_base(base, chunk_size, unchanged_ranges, length)?;
        let client = self.with_timeout(self.timeout().min(Splice::CONFIRMATION_TIMEOUT));
        let result = client.find_and_confirm_copies(&mut splice.copies).await;
        result.inspect_err(|error| tracing::info!(%error, "the base is not reused")).ok()?;
        Some(splice)
    }

    /// Looks up the holders of each segment of `copies`.
    async fn add_holders(&self, copies: &mut Copies) -> Result<()> {
        let lookups = stream::iter(Vec::from_iter(copies.keys().copied()))
            .map(async |segment_id| (segment_id, self.look_up(Subject::Holders(segment_id)).await));
        let mut lookups = lookups.buffer_unordered(MAX_CONCURRENT_LOOKUPS);
        while let Some((segment_id, answer)) = lookups.next().await {
            if let Answer::Holders(holders) = answer? {
                let contacts = holders.iter().map(|holder| holder.contact);
                copies.entry(segment_id).or_default().holders.extend(contacts);
            }
        }
        Ok(())
    }

    /// Adds the holders to `copies`, and waits until 3 live ones have confirmed each chunk.
    async fn find_and_confirm_copies(&self, copies: &mut Copies) -> Result<()> {
        self.add_holders(copies).await?;
        let now = BootTime::now();
        let check = CopyCheck::new(now, self.router(), copies.clone(), now + self.timeout());
        self.create_call_driver().run_procedure(check).await
    }
}
