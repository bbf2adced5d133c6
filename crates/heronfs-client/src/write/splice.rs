//! The preparation of a version that reuses unchanged bytes: of its base, or of its own upload.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use heronfs_proto::index::{BlobSlice, Entry, Layout, VersionId};
use heronfs_proto::{Hash, SegmentId};

use super::splice_plan::SplicePlan;
use crate::Client;
use crate::sequence::SegmentCopies;

/// Chunks whose copies are not confirmed within this time are uploaded again.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);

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
        let ranges = Vec::from_iter(slices.iter().filter_map(|slice| {
            let blob = base.blobs.get(slice.blob_index)?;
            Some((blob.blob_id, slice.offset..slice.offset + slice.length))
        }));
        let client = self.with_timeout(self.timeout().min(CONFIRMATION_TIMEOUT));
        let confirmation = async {
            let copies = client.locate_chunks(ranges).await?;
            client.confirm_copies(copies.clone()).await.map(|()| copies)
        };
        let result = confirmation.await;
        let copies =
            result.inspect_err(|error| tracing::info!(%error, "the base is not reused")).ok()?;
        let blake3 = base.blake3.filter(|_| upload_ranges.is_empty() && length == base.size);
        Some(Splice { upload_ranges, base: Some(base.version), slices, blake3, copies })
    }
}
