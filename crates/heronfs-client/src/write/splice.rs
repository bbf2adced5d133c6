//! The preparation of a version that reuses unchanged bytes: of its base, or of its own upload.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, stream};
use heronfs_proto::control::{Answer, Subject};
use heronfs_proto::index::{BlobSlice, Entry, Layout, VersionId};
use heronfs_proto::{BootTime, ChunkId, Hash, SegmentId};

use super::splice_plan::SplicePlan;
use crate::sequence::{CopyCheck, SegmentCopies};
use crate::{Client, Result};

/// Chunks whose copies are not confirmed within this time are uploaded again.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_CONCURRENT_LOOKUPS: usize = 32;

/// An edit of a file. Upload [`Self::upload_ranges`] in order, and pass the splice to
/// [`super::StoredContent::set_splice`] before the commit.
pub struct Splice {
    /// The ranges of the new file that are not reused.
    pub upload_ranges: Vec<Range<u64>>,
    pub(super) base: Option<VersionId>,
    pub(super) slices: Vec<BlobSlice>,
    /// The hash of the file, which is known only if it equals its base.
    pub(super) blake3: Option<Hash>,
    /// The commit confirms the reused chunks as it does the uploaded ones.
    pub(super) copies: BTreeMap<SegmentId, SegmentCopies>,
}

impl Splice {
    /// Prepares a file of `length` bytes whose upload has received `uploaded_bytes`, of which the
    /// sorted `unchanged_ranges` are still right. The same upload continues with the other bytes.
    /// Returns `None` if a new upload is better.
    pub fn from_upload(
        uploaded_bytes: u64,
        unchanged_ranges: &[Range<u64>],
        length: u64,
    ) -> Option<Self> {
        let prefix = BlobSlice { blob_index: 0, offset: 0, length: uploaded_bytes };
        let layout = Layout::from_slices(vec![prefix]);
        let SplicePlan { mut slices, upload_ranges } =
            SplicePlan::new((&[uploaded_bytes], &layout), unchanged_ranges, length)?;
        for slice in slices.iter_mut().filter(|slice| slice.blob_index > 0) {
            (slice.blob_index, slice.offset) = (0, uploaded_bytes + slice.offset);
        }
        Some(Self { upload_ranges, base: None, slices, blake3: None, copies: BTreeMap::new() })
    }
}

impl Client {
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
        let blob_lengths = Vec::from_iter(base.blobs.iter().map(|blob| blob.length));
        let SplicePlan { slices, upload_ranges } =
            SplicePlan::new((&blob_lengths, &Layout::from_entry(base)), unchanged_ranges, length)?;
        let chunk_size = self.parameters().chunk_size;
        let mut copies = BTreeMap::<SegmentId, SegmentCopies>::new();
        for slice in &slices {
            let Some(blob) = base.blobs.get(slice.blob_index) else { continue };
            let first_index = (slice.offset / chunk_size.bytes()) as u32;
            for index in first_index..chunk_size.count_chunks(slice.offset + slice.length) {
                let chunk_id = ChunkId { blob_id: blob.blob_id, index };
                copies.entry(chunk_id.segment_id()).or_default().chunks |= chunk_id.bit();
            }
        }
        let client = self.with_timeout(self.timeout().min(CONFIRMATION_TIMEOUT));
        let result = client.confirm_holders(&mut copies).await;
        result.inspect_err(|error| tracing::info!(%error, "the base is not reused")).ok()?;
        let blake3 = base.blake3.filter(|_| upload_ranges.is_empty() && length == base.size);
        Some(Splice { upload_ranges, base: Some(base.version), slices, blake3, copies })
    }

    /// Finds the holders of `copies`, and checks that enough of them are live.
    async fn confirm_holders(&self, copies: &mut BTreeMap<SegmentId, SegmentCopies>) -> Result<()> {
        let lookups = stream::iter(Vec::from_iter(copies.keys().copied()))
            .map(async |segment_id| (segment_id, self.look_up(Subject::Holders(segment_id)).await));
        let mut lookups = lookups.buffer_unordered(MAX_CONCURRENT_LOOKUPS);
        while let Some((segment_id, answer)) = lookups.next().await {
            if let Answer::Holders(holders) = answer? {
                let contacts = holders.iter().map(|holder| holder.contact);
                copies.entry(segment_id).or_default().holders.extend(contacts);
            }
        }
        let now = BootTime::now();
        let check = CopyCheck::new(now, self.router(), copies.clone(), now + self.timeout());
        self.create_call_driver().run_procedure(check).await
    }
}
