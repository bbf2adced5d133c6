//! A version that reuses unchanged bytes: of its base, or of its own upload.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::index::{
    Attributes, BlobSlice, Content, Destination, Entry, Layout, Mutation, VersionId,
};
use heronfs_proto::{BLOCK_BYTES, ChunkSize, FeatureLevel, Hash};

use super::Copies;
use super::copy_check::list_layout_chunks;
use super::splice_plan::SplicePlan;

/// An edit of a file. Upload [`Self::upload_ranges`] in order, and pass the splice to
/// [`crate::StoredContent::set_splice`] before the commit.
pub struct Splice {
    /// The ranges of the new file that are not reused.
    pub upload_ranges: Vec<Range<u64>>,
    /// The reused chunks of the base, which the commit confirms as it does the uploaded ones.
    pub copies: Copies,
    base: Option<VersionId>,
    reader_level: Option<FeatureLevel>,
    slices: Vec<BlobSlice>,
    /// The hash of the file, which is known only if it equals its base.
    blake3: Option<Hash>,
}

impl Splice {
    /// Chunks are uploaded again if their live holders have reported too few copies for this long.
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
        let layout = Layout::from_slices(slices.clone(), &base.blobs);
        let copies = list_layout_chunks(chunk_size, &layout, &base.blobs);
        let blake3 = base.blake3.filter(|_| upload_ranges.is_empty() && length == base.size);
        let reader_level = base.select_reader_level();
        Some(Self { upload_ranges, copies, base: Some(base.version), reader_level, slices, blake3 })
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
        let layout = Layout::from_slices(vec![prefix], &[]);
        let SplicePlan { mut slices, mut upload_ranges } =
            SplicePlan::new((&[uploaded_bytes], &layout), unchanged_ranges, length)?;
        let is_last_block_reused = (slices.iter())
            .any(|slice| (slice.blob_index, slice.offset + slice.length) == (0, uploaded_bytes));
        let mut new_offset = uploaded_bytes;
        if !is_last_block_reused && !upload_ranges.is_empty() {
            // That block has overwritten bytes, so no slice may use it. Any bytes can fill it.
            new_offset = uploaded_bytes.next_multiple_of(BLOCK_BYTES as u64);
            let padding = Some(0..new_offset - uploaded_bytes).filter(|range| !range.is_empty());
            upload_ranges.splice(..0, padding);
        }
        for slice in slices.iter_mut().filter(|slice| slice.blob_index > 0) {
            (slice.blob_index, slice.offset) = (0, new_offset + slice.offset);
        }
        let copies = Copies::new();
        Some(Self { upload_ranges, copies, base: None, reader_level: None, slices, blake3: None })
    }

    /// Returns the mutation that commits the edit. `content` is the upload of the other bytes.
    pub fn build_commit(
        &self,
        destination: Destination,
        content: Content,
        attributes: Attributes,
    ) -> Mutation {
        let content = Content { blake3: self.blake3, ..content };
        let (base, reader_level, slices) = (self.base, self.reader_level, self.slices.clone());
        Mutation::Splice { destination, base, content, slices, attributes, reader_level }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn continued_upload_uses_no_block_that_has_overwritten_bytes() {
        const OVERWRITTEN: u8 = 0;
        let uploaded_bytes = 16 * BLOCK_BYTES + 100;
        for changed in [0..8, uploaded_bytes - 8..uploaded_bytes, 1 << 20..(1 << 20) + 8] {
            let file =
                Vec::from_iter((0..uploaded_bytes + 50).map(|index| (index % 251) as u8 + 1));
            let mut blob = file[..uploaded_bytes].to_vec();
            blob[changed.clone()].fill(OVERWRITTEN);
            let unchanged_ranges = [0..changed.start as u64, changed.end as u64..blob.len() as u64];
            let splice =
                Splice::from_upload(blob.len() as u64, &unchanged_ranges, file.len() as u64)
                    .unwrap();
            for range in splice.upload_ranges {
                blob.extend(&file[range.start as usize..range.end as usize]);
            }
            let mut content = Vec::<u8>::new();
            for slice in splice.slices {
                let (start, end) = (slice.offset as usize, (slice.offset + slice.length) as usize);
                content.extend(&blob[start..end]);
                let block_end = end.next_multiple_of(BLOCK_BYTES).min(blob.len());
                let blocks = &blob[start - start % BLOCK_BYTES..block_end];
                assert!(!blocks.contains(&OVERWRITTEN), "{slice:?} after a change of {changed:?}");
            }
            assert!(content == file);
        }
    }
}
