//! The layout of a file: which bytes of which blobs it consists of.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Entry, EntryKind};

/// Consecutive bytes of one blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobSlice {
    /// The index of the blob in [`Entry::blobs`].
    pub blob_index: usize,
    /// The offset of the first byte in the blob.
    pub offset: u64,
    /// The length in bytes; never 0.
    pub length: u64,
}

/// The slices whose concatenation is a file, each with its offset in the file.
#[derive(Clone, Debug)]
pub struct Layout(Vec<(u64, BlobSlice)>);

impl Layout {
    /// Returns the layout of the file `entry`.
    pub fn from_entry(entry: &Entry) -> Self {
        Self::from_slices(match &entry.kind {
            EntryKind::SplicedFile { slices } => slices.clone(),
            _ => (entry.blobs.iter().enumerate())
                .map(|(blob_index, blob)| BlobSlice { blob_index, offset: 0, length: blob.length })
                .collect(),
        })
    }

    /// Returns the layout of the concatenation of `slices`.
    pub fn from_slices(slices: Vec<BlobSlice>) -> Self {
        let add_offset = |offset: &mut u64, slice: BlobSlice| {
            Some((std::mem::replace(offset, *offset + slice.length), slice))
        };
        Self(slices.into_iter().scan(0, add_offset).collect())
    }

    /// Returns the slices that make up `range` of the file, shortened to it, with their offsets.
    pub fn iter_slices(&self, range: Range<u64>) -> impl Iterator<Item = (u64, BlobSlice)> {
        let first = self.0.partition_point(|(offset, slice)| offset + slice.length <= range.start);
        self.0[first..].iter().map_while(move |&(file_offset, slice)| {
            let start = range.start.max(file_offset);
            let end = range.end.min(file_offset + slice.length);
            let offset = slice.offset + (start - file_offset);
            (start < end).then(|| (start, BlobSlice { offset, length: end - start, ..slice }))
        })
    }
}
