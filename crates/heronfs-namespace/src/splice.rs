//! The commit of a version that reuses bytes of an earlier one.

use std::collections::BTreeSet;

use heronfs_proto::index::{
    BlobSlice, Content, Entry, EntryKind, Layout, MAX_SLICES_PER_VERSION, VersionId,
};
use heronfs_proto::path::VolumePath;
use heronfs_proto::{FeatureLevel, PeerId};

use crate::ReplayRules;
use crate::block_references::get_block_range;
use crate::error::{Result, check_argument, check_limit};
use crate::queries::check_reader_level;
use crate::state::WritableState;

impl WritableState<'_> {
    /// Returns a new file that consists of `slices`, which number the blobs of `base` and then
    /// those of `content`. It holds one reference to each blob that it uses, and to no other.
    pub fn splice_file(
        &mut self,
        owner: PeerId,
        base: Option<VersionId>,
        content: &Content,
        slices: &[BlobSlice],
        reader_level: Option<FeatureLevel>,
    ) -> Result<Entry> {
        check_limit("the number of slices", slices.len() as u64, MAX_SLICES_PER_VERSION as u64)?;
        let mut blobs = match base {
            Some(_) => {
                let entry = self.resolve_version(&VolumePath::ROOT, base)?.entry;
                check_reader_level(&entry, reader_level)?;
                entry.blobs
            }
            None => Vec::new(),
        };
        let base_blob_count = blobs.len();
        blobs.extend(self.commit_blobs(owner, content)?);
        let is_within_blob = |slice: &BlobSlice| {
            let blob_length = blobs.get(slice.blob_index).map_or(0, |blob| blob.length);
            (1..=blob_length.saturating_sub(slice.offset)).contains(&slice.length)
        };
        check_argument(slices.iter().all(is_within_blob), "a slice is empty or outside its blob")?;

        let used: BTreeSet<_> = slices.iter().map(|slice| slice.blob_index).collect();
        check_argument(
            (base_blob_count..blobs.len()).all(|index| used.contains(&index)),
            "no slice uses a blob of the content",
        )?;
        let stored_slices =
            self.list_stored_slices(&Layout::from_slices(slices.to_vec(), &blobs))?;
        for &index in used.range(..base_blob_count) {
            if self.rules > ReplayRules::FORMAT_2
                && let Some(restriction) = self.find_block_restriction(blobs[index].blob_id)?
            {
                let mut blob_slices =
                    stored_slices.iter().filter(|slice| slice.blob_index == index);
                let is_allowed =
                    blob_slices.all(|slice| restriction.allows_blocks(get_block_range(slice)));
                check_argument(is_allowed, "a slice has bytes that no version uses any longer")?;
            }
            self.add_blob_reference(blobs[index].blob_id)?;
        }
        let used = Vec::from_iter(used);
        let renumber_slice = |slice: &BlobSlice| BlobSlice {
            blob_index: used.partition_point(|&index| index < slice.blob_index),
            ..*slice
        };
        let kind = EntryKind::SplicedFile { slices: slices.iter().map(renumber_slice).collect() };
        let entry = Entry {
            size: slices.iter().map(|slice| slice.length).sum(),
            blobs: used.iter().map(|&index| blobs[index].clone()).collect(),
            blake3: content.blake3,
            is_edit: content.is_edit,
            etag: content.etag.clone(),
            ..self.allocate_entry(kind)
        };
        self.count_block_references(&entry, 1)?;
        Ok(entry)
    }
}
