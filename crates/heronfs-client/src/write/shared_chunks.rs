//! The confirmation of chunks that a new version shares and does not upload.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use heronfs_proto::control::{Answer, MAX_CONFIRMED_SEGMENTS, Subject};
use heronfs_proto::index::{BlobExtent, Mutation, Outcome};
use heronfs_proto::path::Name;
use heronfs_proto::{BlobId, BootTime, ChunkId, SegmentId};

use crate::error::expect_reply;
use crate::sequence::{CopyCheck, SegmentCopies};
use crate::{Client, Result};

const MAX_CONCURRENT_LOOKUPS: usize = 32;

type Copies = BTreeMap<SegmentId, SegmentCopies>;

impl Client {
    /// Applies `mutation`, which makes a version of the existing `blobs`, once 3 live peers have
    /// confirmed each of their chunks.
    pub async fn mutate_with_blobs(
        &self,
        volume: &Name,
        mutation: Mutation,
        blobs: &[BlobExtent],
    ) -> Result<Outcome> {
        let ranges = Vec::from_iter(blobs.iter().map(|blob| (blob.blob_id, 0..blob.length)));
        let mut copies = self.locate_chunks(ranges).await?;
        // A holder answers for a bounded number of segments at once.
        while let Some(&segment_id) = copies.keys().nth_back(MAX_CONFIRMED_SEGMENTS) {
            let mut batch = copies.split_off(&segment_id);
            copies.extend(batch.pop_first());
            self.confirm_copies(batch).await?;
        }
        let result = self.run_mutations(volume.into(), vec![mutation], copies).await?.pop();
        expect_reply!(result, Some(result) => result)?
    }

    /// Returns the chunks in the byte `ranges` of blobs, with their holders.
    pub(super) async fn locate_chunks(
        &self,
        ranges: Vec<(BlobId, std::ops::Range<u64>)>,
    ) -> Result<Copies> {
        let (chunk_size, mut copies) = (self.parameters().chunk_size, Copies::new());
        for (blob_id, range) in ranges {
            let first_index = (range.start / chunk_size.bytes()) as u32;
            for index in first_index..chunk_size.count_chunks(range.end) {
                let chunk_id = ChunkId { blob_id, index };
                copies.entry(chunk_id.segment_id()).or_default().chunks |= chunk_id.bit();
            }
        }
        let lookups = stream::iter(Vec::from_iter(copies.keys().copied()))
            .map(async |segment_id| (segment_id, self.look_up(Subject::Holders(segment_id)).await));
        let mut lookups = lookups.buffer_unordered(MAX_CONCURRENT_LOOKUPS);
        while let Some((segment_id, answer)) = lookups.next().await {
            if let Answer::Holders(holders) = answer? {
                let contacts = holders.iter().map(|holder| holder.contact);
                copies.entry(segment_id).or_default().holders.extend(contacts);
            }
        }
        Ok(copies)
    }

    /// Waits until 3 live peers have confirmed each chunk of `copies`.
    pub(super) async fn confirm_copies(&self, copies: Copies) -> Result<()> {
        let now = BootTime::now();
        let check = CopyCheck::new(now, self.router(), copies, now + self.timeout());
        self.create_call_driver().run_procedure(check).await
    }
}
