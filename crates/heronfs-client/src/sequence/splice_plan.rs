//! Decides which bytes an edited file reuses, and which it uploads as one new blob.
//!
//! Reusing every unchanged byte would make the commit cheapest, but would let repeated edits
//! fragment a file without bound. The rules here bound its slices, its blobs and its unused bytes.

use std::collections::BTreeMap;
use std::ops::Range;

use heronfs_proto::BLOCK_BYTES;
use heronfs_proto::index::{BlobSlice, Entry, Layout, MAX_SLICES_PER_VERSION};

/// A blob is reused only for this many bytes or more. Fewer cost less to upload than to locate.
const MIN_REUSED_BYTES: u64 = 256 << 10;
/// A file needs the holders of all its blobs. From this count on, small blobs are merged.
const MERGE_BLOB_COUNT: usize = 8;
/// A reader fetches whole blocks, so the slices of a file have at least this mean length.
const MIN_MEAN_SLICE_BYTES: u64 = BLOCK_BYTES as u64;

#[derive(Debug, Default)]
pub(super) struct SplicePlan {
    /// The new file. The index after those of the base's blobs denotes the new blob.
    pub slices: Vec<BlobSlice>,
    /// The ranges of the new file whose concatenation is the new blob.
    pub upload_ranges: Vec<Range<u64>>,
}

impl SplicePlan {
    /// Plans a file of `length` bytes that equals its base in the sorted `unchanged_ranges`.
    /// Returns `None` if nothing is worth reusing.
    pub fn new(
        (blob_lengths, layout): (&[u64], &Layout),
        unchanged_ranges: &[Range<u64>],
        length: u64,
    ) -> Option<Self> {
        let mut reused: Vec<_> =
            unchanged_ranges.iter().flat_map(|range| layout.iter_slices(range.clone())).collect();
        trim_partly_used_blocks(&mut reused, blob_lengths);
        let max_slice_count =
            (length / MIN_MEAN_SLICE_BYTES).clamp(1, MAX_SLICES_PER_VERSION as u64) as usize;
        let mut min_slice_bytes = 1;
        while Self::fill_gaps(&reused, blob_lengths.len(), length).slices.len() > max_slice_count {
            min_slice_bytes *= 2;
            reused.retain(|(_, slice)| slice.length >= min_slice_bytes);
        }
        discard_small_blobs(&mut reused, blob_lengths, length);
        (!reused.is_empty()).then(|| Self::fill_gaps(&reused, blob_lengths.len(), length))
    }

    /// Takes every byte that is not in `reused` from the blob at `new_blob_index`.
    fn fill_gaps(reused: &[(u64, BlobSlice)], new_blob_index: usize, length: u64) -> Self {
        let (mut plan, mut position, mut uploaded_bytes) = (Self::default(), 0, 0);
        let items = reused.iter().map(|&(offset, slice)| (offset, Some(slice)));
        for (offset, slice) in items.chain([(length, None)]) {
            if position < offset {
                let length = offset - position;
                plan.slices.push(BlobSlice {
                    blob_index: new_blob_index,
                    offset: uploaded_bytes,
                    length,
                });
                plan.upload_ranges.push(position..offset);
                uploaded_bytes += length;
            }
            plan.slices.extend(slice);
            position = offset + slice.map_or(0, |slice| slice.length);
        }
        plan
    }
}

/// Returns whether a block of the file also contains bytes that the file does not use.
pub(crate) fn has_partly_used_blocks(entry: &Entry) -> bool {
    let mut slices = Vec::from_iter(Layout::from_entry(entry).iter_slices(0..entry.size));
    trim_partly_used_blocks(
        &mut slices,
        &Vec::from_iter(entry.blobs.iter().map(|blob| blob.length)),
    );
    slices.iter().map(|(_, slice)| slice.length).sum::<u64>() < entry.size
}

/// Removes the bytes whose block also contains bytes that the file does not use. A capability covers
/// whole blocks, so a reader of the file could otherwise fetch what the edit overwrote.
fn trim_partly_used_blocks(reused: &mut Vec<(u64, BlobSlice)>, blob_lengths: &[u64]) {
    const BLOCK_LENGTH: u64 = BLOCK_BYTES as u64;
    reused.sort_unstable_by_key(|(_, slice)| (slice.blob_index, slice.offset));
    let runs = reused.chunk_by_mut(|(_, left), (_, right)| {
        (left.blob_index, left.offset + left.length) == (right.blob_index, right.offset)
    });
    for run in runs {
        let (first, last) = (run[0].1, run[run.len() - 1].1);
        let run_start = first.offset.next_multiple_of(BLOCK_LENGTH);
        let run_end = match last.offset + last.length {
            end if end == blob_lengths[last.blob_index] => end,
            end => end - end % BLOCK_LENGTH,
        };
        for (file_offset, slice) in run {
            let head_bytes = run_start.saturating_sub(slice.offset).min(slice.length);
            *file_offset += head_bytes;
            slice.offset += head_bytes;
            slice.length = (slice.length - head_bytes).min(run_end.saturating_sub(slice.offset));
        }
    }
    reused.retain(|(_, slice)| slice.length > 0);
    reused.sort_unstable_by_key(|&(file_offset, _)| file_offset);
}

/// Removes the slices of each blob that is mostly unused or small. A merge takes the blobs below
/// twice the size of the new one, so sizes grow geometrically and a byte is rarely uploaded again.
fn discard_small_blobs(reused: &mut Vec<(u64, BlobSlice)>, blob_lengths: &[u64], length: u64) {
    let mut used_bytes = BTreeMap::<usize, u64>::new();
    for (_, slice) in &*reused {
        *used_bytes.entry(slice.blob_index).or_default() += slice.length;
    }
    used_bytes.retain(|&index, bytes| *bytes >= MIN_REUSED_BYTES.max(blob_lengths[index] / 2));
    if used_bytes.len() >= MERGE_BLOB_COUNT {
        let mut upload_bytes = length - used_bytes.values().sum::<u64>();
        let mut by_size = Vec::from_iter(used_bytes.clone());
        by_size.sort_by_key(|&(_, bytes)| bytes);
        for (index, bytes) in by_size {
            if bytes < 2 * upload_bytes {
                upload_bytes += bytes;
                used_bytes.remove(&index);
            }
        }
    }
    reused.retain(|(_, slice)| used_bytes.contains_key(&slice.blob_index));
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const MIB: u64 = 1 << 20;

    /// A file whose blobs are never renumbered.
    #[derive(Default)]
    struct EditedFile {
        blob_lengths: Vec<u64>,
        slices: Vec<BlobSlice>,
    }

    impl EditedFile {
        /// Commits an edit, checks the plan, and returns the number of uploaded bytes.
        fn commit_edit(&mut self, unchanged_ranges: &[Range<u64>], length: u64) -> u64 {
            let layout = Layout::from_slices(self.slices.clone(), &[]);
            let plan = SplicePlan::new((&self.blob_lengths, &layout), unchanged_ranges, length)
                .unwrap_or_else(|| SplicePlan::fill_gaps(&[], self.blob_lengths.len(), length));
            assert_no_block_has_overwritten_bytes(&plan, &layout, unchanged_ranges);
            let (mut ranges, mut uploaded_bytes) = (plan.upload_ranges.iter(), 0);
            let mut used_bytes = BTreeMap::<usize, u64>::new();
            for (offset, slice) in
                Layout::from_slices(plan.slices.clone(), &[]).iter_slices(0..u64::MAX)
            {
                let range = offset..offset + slice.length;
                if slice.blob_index == self.blob_lengths.len() {
                    assert_eq!((ranges.next(), slice.offset), (Some(&range), uploaded_bytes));
                    uploaded_bytes += slice.length;
                } else {
                    let index = unchanged_ranges.partition_point(|other| other.end <= offset);
                    let unchanged = &unchanged_ranges[index];
                    assert!(unchanged.start <= offset && range.end <= unchanged.end);
                    assert_eq!(Vec::from_iter(layout.iter_slices(range)), [(offset, slice)]);
                }
                *used_bytes.entry(slice.blob_index).or_default() += slice.length;
            }
            self.blob_lengths.push(uploaded_bytes);
            self.slices = plan.slices;
            assert_eq!((ranges.next(), used_bytes.values().sum()), (None, length));
            assert!(self.slices.len() <= MAX_SLICES_PER_VERSION);
            assert!(used_bytes.len() <= 3 * MERGE_BLOB_COUNT, "{} blobs", used_bytes.len());
            assert!(
                used_bytes.iter().all(|(&index, &bytes)| bytes >= self.blob_lengths[index] / 2)
            );
            uploaded_bytes
        }
    }

    fn assert_no_block_has_overwritten_bytes(
        plan: &SplicePlan,
        base: &Layout,
        unchanged_ranges: &[Range<u64>],
    ) {
        let list_edge_blocks = |slice: BlobSlice| {
            [slice.offset, slice.offset + slice.length - 1]
                .map(|offset| (slice.blob_index, offset / BLOCK_BYTES as u64))
        };
        let used_blocks =
            BTreeSet::from_iter(plan.slices.iter().copied().flat_map(list_edge_blocks));
        let starts = [0].into_iter().chain(unchanged_ranges.iter().map(|range| range.end));
        let ends = unchanged_ranges.iter().map(|range| range.start).chain([u64::MAX]);
        for (_, slice) in starts.zip(ends).flat_map(|(start, end)| base.iter_slices(start..end)) {
            assert!(
                list_edge_blocks(slice).iter().all(|block| !used_blocks.contains(block)),
                "{slice:?}"
            );
        }
    }

    #[test]
    fn header_edit_uploads_only_its_block_unless_the_file_is_small() {
        for (length, expected_bytes) in
            [(4096 * MIB, BLOCK_BYTES as u64), (MIN_REUSED_BYTES, MIN_REUSED_BYTES)]
        {
            let mut file = EditedFile::default();
            file.commit_edit(&[], length);
            assert_eq!(file.commit_edit(&[0..8, 104..length], length), expected_bytes);
        }
    }

    #[test]
    fn appends_upload_each_byte_a_few_times() {
        for step_bytes in [|_| MIB, |index| 2 * MIB - index] {
            let (mut file, mut length, mut uploaded_bytes) = (EditedFile::default(), 0, 0);
            for index in 0..4096 {
                let unchanged = 0..length;
                length += step_bytes(index);
                uploaded_bytes += file.commit_edit(&[unchanged], length);
            }
            assert!(uploaded_bytes < 8 * length, "{uploaded_bytes} bytes for {length}");
        }
    }

    #[test]
    fn random_edits_keep_the_content_and_the_bounds() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let (mut file, mut length) = (EditedFile::default(), 1024 * MIB);
        file.commit_edit(&[], length);
        for _ in 0..200 {
            let new_length = length - 8 * MIB + rng.random_range(0..16 * MIB);
            let max_gap_bytes = 1 << rng.random_range(17..32);
            let (mut unchanged_ranges, mut start) = (Vec::new(), 0);
            while start < length.min(new_length) {
                let end = (start + rng.random_range(1..max_gap_bytes)).min(length).min(new_length);
                unchanged_ranges.push(start..end);
                start = end + rng.random_range(1..10_000);
            }
            file.commit_edit(&unchanged_ranges, new_length);
            length = new_length;
        }
    }
}
