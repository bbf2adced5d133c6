//! The confirmation of chunks that a new version shares and does not upload.

use std::ops::Range;

use futures::future::try_join;
use futures::{StreamExt, stream};
use heronfs_proto::control::{Answer, Subject};
use heronfs_proto::index::{BlobExtent, Entry, IndexError, Mutation, Outcome, Query, Reply};
use heronfs_proto::path::{Name, VolumePath};
use heronfs_proto::{
    BootTime, CHUNKS_PER_SEGMENT, ChunkBitmap, FeatureLevel, SegmentHashes, SegmentId,
};
use heronfs_routing::Procedure;

use crate::error::expect_reply;
use crate::sequence::{Copies, CopyCheck, Splice, list_chunks_in_ranges, list_file_chunks};
use crate::{Client, Error, Result};

const MAX_CONCURRENT_LOOKUPS: usize = 32;
/// Each compared chunk can cost its holders a seek. So the content of a larger file is compared in a
/// sample, of at least 2 chunks of each segment.
const MAX_COMPARED_CHUNK_COUNT: usize = 256;

/// Returns at most `max_count` evenly spaced bits of `chunks`, including the last. For a pack it returns
/// all, because a holder confirms only its compared chunks.
fn sample_chunks(segment_id: SegmentId, chunks: ChunkBitmap, max_count: usize) -> ChunkBitmap {
    if segment_id.blob_id.is_packed() {
        return chunks;
    }
    let bits = Vec::from_iter(segment_id.list_chunks(chunks).map(|chunk_id| chunk_id.bit()));
    bits.iter().rev().step_by(bits.len().div_ceil(max_count).max(1)).sum()
}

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

    /// Returns whether 3 live peers confirm each chunk of the file `entry`. Missing copies show within a
    /// few seconds. A live holder counts as failed only after the timeout without progress.
    pub async fn has_required_copies(&self, entry: &Entry) -> bool {
        let mut copies = list_file_chunks(self.parameters().chunk_size, entry);
        let result = self.find_and_confirm_copies(&mut copies).await;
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
        if let Some(blob) = base.blobs.iter().find(|blob| !blob.is_encrypted)
            && self.network().get_feature_level() >= FeatureLevel::LEVEL_3
        {
            // The blob may have been replaced since `base` was read, and only the new copies count.
            let query = Query::Stat { path: VolumePath::ROOT, version: Some(base.version) };
            let reply = self.query(blob.blob_id.volume_id, query).await.ok()?;
            let Reply::Entry(base) = reply else { return None };
            splice = Splice::from_base(&base, chunk_size, unchanged_ranges, length)?;
        }
        let result = self.find_and_confirm_copies(&mut splice.copies).await;
        result.inspect_err(|error| tracing::info!(%error, "the base is not reused")).ok()?;
        Some(splice)
    }

    /// Returns the index's hashes of `chunks`, without those whose blob is not live.
    pub(crate) async fn get_segment_hashes(
        &self,
        segment_id: SegmentId,
        chunks: ChunkBitmap,
    ) -> Result<SegmentHashes> {
        let mut hashes = SegmentHashes::default();
        for part_id in segment_id.list_parts(chunks) {
            let (blob_id, start) = (part_id.blob_id, part_id.index * CHUNKS_PER_SEGMENT);
            let query =
                Query::GetChunkHashes { blob_id, chunk_range: start..start + CHUNKS_PER_SEGMENT };
            let page = match self.query(blob_id.volume_id, query).await {
                Err(Error::Index(IndexError::NoSuchBlob(_))) => continue,
                reply => expect_reply!(reply?, Reply::ChunkHashes(page) => page)?,
            };
            hashes.extend(segment_id.list_chunks(part_id.locate_part().1).zip(page.hashes));
        }
        hashes.retain_chunks(chunks);
        Ok(hashes)
    }

    /// Looks up the holders of each segment of `copies`, and the hashes to compare.
    async fn add_holders(&self, copies: &mut Copies) -> Result<()> {
        let max_count = (MAX_COMPARED_CHUNK_COUNT / copies.len().max(1)).max(2);
        let samples = copies.iter().map(|(&id, it)| (id, sample_chunks(id, it.chunks, max_count)));
        let lookups = stream::iter(Vec::from_iter(samples)).map(async |(segment_id, chunks)| {
            let hashes = self.get_segment_hashes(segment_id, chunks);
            (segment_id, try_join(self.look_up(Subject::Holders(segment_id)), hashes).await)
        });
        let mut lookups = lookups.buffer_unordered(MAX_CONCURRENT_LOOKUPS);
        while let Some((segment_id, result)) = lookups.next().await {
            let ((answer, hashes), segment) = (result?, copies.entry(segment_id).or_default());
            segment.hashes = hashes;
            if let Answer::Holders(holders) = answer {
                segment.holders.extend(holders.iter().map(|holder| holder.contact));
            }
        }
        Ok(())
    }

    /// Adds the holders to `copies`, and waits until 3 live ones have confirmed each chunk.
    async fn find_and_confirm_copies(&self, copies: &mut Copies) -> Result<()> {
        self.add_holders(copies).await?;
        let check = CopyCheck::new(BootTime::now(), self.router(), copies.clone(), self.timeout())
            .with_shortage_timeout(Splice::CONFIRMATION_TIMEOUT);
        self.run_confirmation(check, |check| Some(check)).await
    }

    /// Runs `procedure`, and pauses the uploads of this client whenever its [`CopyCheck`] needs that.
    pub(crate) async fn run_confirmation<P: Procedure>(
        &self,
        mut procedure: P,
        get_check: fn(&mut P) -> Option<&mut CopyCheck>,
    ) -> P::Outcome {
        let (mut driver, uploader) = (self.create_call_driver(), &self.write_state().uploader);
        let mut pause = None;
        loop {
            if let Some(outcome) = driver.apply_outputs(&mut procedure) {
                return outcome;
            }
            match get_check(&mut procedure).filter(|check| check.needs_upload_pause()) {
                Some(check) => {
                    pause.get_or_insert_with(|| uploader.pause_transmissions());
                    check.handle_link_progress(uploader.get_last_progress());
                }
                None => pause = None,
            }
            driver.deliver_input(&mut procedure).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::{BlobId, VolumeId};

    use super::*;

    #[test]
    fn sample_omits_no_chunk_of_a_pack() {
        for (sequence, expected) in [(0, 0b1010), (BlobId::PACK_MARK, 0b1111)] {
            let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence };
            assert_eq!(sample_chunks(SegmentId { blob_id, index: 0 }, 0b1111, 2), expected);
        }
    }
}
