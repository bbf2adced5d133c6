//! A version that reuses unchanged bytes: of its base, or of its own upload.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::index::{
    Attributes, BlobSlice, Content, Destination, Entry, Layout, Mutation, VersionId,
};
use heronfs_proto::{ChunkSize, Hash};

use super::splice_plan::SplicePlan;
use super::{Copies, list_chunks_in_ranges};

/// An edit of a file. Upload [`Self::upload_ranges`] in order, and pass the splice to
/// [`crate::StoredContent::set_splice`] before the commit.
pub struct Splice {
    /// The ranges of the new file that are not reused.
    pub upload_ranges: Vec<Range<u64>>,
    /// The reused chunks of the base, which the commit confirms as it does the uploaded ones.
    pub copies: Copies,
    base: Option<VersionId>,
    slices: Vec<BlobSlice>,
    /// The hash of the file, which is known only if it equals its base.
    blake3: Option<Hash>,
}

impl Splice {
    /// Chunks whose copies are not confirmed within this time are uploaded again.
    pub const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);

    /// Plans a file of `length` bytes that equals `base` in the sorted `unchanged_ranges`. Returns
    /// `None` if nothing is worth reusing. [`Self::copies`] has no holders yet.
    pub fn from_base(
        base: &Entry,
        chunk_size: ChunkSize,
        unchanged_ranges: &[Range<u64>],
        length: u64,
    ) -> Option<Self> {
        let blob_lengths = Vec::from_iter(base.blobs.iter().map(|blob| blob.length));
        let SplicePlan { slices, upload_ranges } =
            SplicePlan::new((&blob_lengths, &Layout::from_entry(base)), unchanged_ranges, length)?;
        let reused_ranges = slices.iter().filter_map(|slice| {
            let blob = base.blobs.get(slice.blob_index)?;
            Some((blob.blob_id, slice.offset..slice.offset + slice.length))
        });
        let copies = list_chunks_in_ranges(chunk_size, reused_ranges);
        let blake3 = base.blake3.filter(|_| upload_ranges.is_empty() && length == base.size);
        Some(Self { upload_ranges, copies, base: Some(base.version), slices, blake3 })
    }

    /// Plans a file of `length` bytes whose upload has received `uploaded_bytes`, of which the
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
        Some(Self { upload_ranges, copies: Copies::new(), base: None, slices, blake3: None })
    }

    /// Returns the mutation that commits the edit. `content` is the upload of the other bytes.
    pub fn build_commit(
        &self,
        destination: Destination,
        content: Content,
        attributes: Attributes,
    ) -> Mutation {
        let content = Content { blake3: self.blake3, ..content };
        let (base, slices) = (self.base, self.slices.clone());
        Mutation::Splice { destination, base, content, slices, attributes }
    }
}
