//! Which blocks of an edited blob some version still uses. Capabilities exclude the others.
//!
//! The set is that of all versions, not of the opened one. A reader may open each of them anyway,
//! and so needs only one capability for a blob, whichever versions it is reading.

use std::collections::BTreeMap;
use std::ops::Range;

use heronfs_proto::index::{BlobSlice, Entry, EntryKind, Layout};
use heronfs_proto::{BLOCK_BYTES, BlobId, BlockRestriction, Capability};
use serde::{Deserialize, Serialize};

use crate::error::StorageError;
use crate::keys;
use crate::state::{State, Table, WritableState};

/// The references of spliced files to one blob.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BlockReferences {
    /// The number of files. Any other reference to the blob is to all its blocks.
    file_count: i64,
    /// At each block index, by how much the number of slices differs from the block before.
    slice_count_steps: BTreeMap<u32, i64>,
}

impl BlockReferences {
    fn add_slice(&mut self, slice: &BlobSlice, increment: i64) {
        let blocks = get_block_range(slice);
        *self.slice_count_steps.entry(blocks.start).or_default() += increment;
        *self.slice_count_steps.entry(blocks.end).or_default() -= increment;
    }

    fn list_used_ranges(&self) -> Vec<Range<u32>> {
        let (mut ranges, mut start, mut slice_count) = (Vec::new(), 0, 0);
        for (&block_index, step) in &self.slice_count_steps {
            if slice_count == 0 {
                start = block_index;
            }
            slice_count += step;
            if slice_count == 0 {
                ranges.push(start..block_index);
            }
        }
        ranges
    }
}

/// Returns the blocks that contain a byte of the stored `slice`.
pub(crate) fn get_block_range(slice: &BlobSlice) -> Range<u32> {
    const BLOCK_LENGTH: u64 = BLOCK_BYTES as u64;
    let end = (slice.offset + slice.length).div_ceil(BLOCK_LENGTH);
    (slice.offset / BLOCK_LENGTH) as u32..end as u32
}

impl<T: Table> State<T> {
    /// Returns the blocks of the live blob `blob_id` that are in use, or `None` for all of them.
    pub fn find_block_restriction(
        &self,
        blob_id: BlobId,
    ) -> Result<Option<BlockRestriction>, StorageError> {
        let Some(references) = self.get(&keys::block_references(blob_id))? else { return Ok(None) };
        let (_, reference_count) = self.get_live_blob(blob_id)?;
        Ok((references.file_count as u64 == reference_count)
            .then(|| BlockRestriction { blob_id, block_ranges: references.list_used_ranges() }))
    }

    /// Returns all the slices of `layout`, with their offsets in the stored order of their blobs.
    pub fn list_stored_slices(&self, layout: &Layout) -> Result<Vec<BlobSlice>, StorageError> {
        let volume =
            self.get_volume().or(Err(StorageError::Inconsistent("the root group has a file")))?;
        let slices = layout.iter_stored_slices(volume.chunk_size, 0..u64::MAX);
        Ok(slices.map(|(_, slice)| slice).collect())
    }

    /// Returns the unsigned capability to read `entry`, whose blobs are substituted.
    pub fn draft_capability(&self, entry: &Entry) -> Result<Capability, StorageError> {
        let mut restrictions = Vec::new();
        if matches!(entry.kind, EntryKind::SplicedFile { .. }) {
            for blob in &entry.blobs {
                let counted_id = blob.original_id.unwrap_or(blob.blob_id);
                let Some(restriction) = self.find_block_restriction(counted_id)? else { continue };
                let blob_ids = self.list_readable_ids(blob)?.into_iter();
                restrictions.extend(
                    blob_ids.map(|blob_id| BlockRestriction { blob_id, ..restriction.clone() }),
                );
            }
        }
        Ok(Capability::from_restrictions(&restrictions))
    }
}

impl WritableState<'_> {
    /// Adds `increment`, which is 1 or -1, to the references of the blocks that `entry` uses.
    pub fn count_block_references(
        &mut self,
        entry: &Entry,
        increment: i64,
    ) -> Result<(), StorageError> {
        if !matches!(entry.kind, EntryKind::SplicedFile { .. }) {
            return Ok(());
        }
        let mut slices = self.list_stored_slices(&Layout::from_entry(entry))?;
        slices.sort_unstable_by_key(|slice| slice.blob_index);
        for blob_slices in slices.chunk_by(|left, right| left.blob_index == right.blob_index) {
            let key = keys::block_references(entry.blobs[blob_slices[0].blob_index].blob_id);
            let mut references = self.get(&key)?.unwrap_or_default();
            references.file_count += increment;
            blob_slices.iter().for_each(|slice| references.add_slice(slice, increment));
            references.slice_count_steps.retain(|_, step| *step != 0);
            if references.file_count == 0 { self.delete(key) } else { self.put(key, &references) }?;
        }
        Ok(())
    }
}
