//! The parts of an S3 multipart object, and the metadata that keeps them in a copy.

use std::collections::BTreeMap;
use std::iter::repeat_n;

use super::{Entry, EntryKind, MAX_METADATA_BYTES};

/// A client sets this metadata key when it stores a multipart object again as one blob. It lists
/// runs of parts of equal length as `COUNTxLENGTH`, separated by commas.
const PART_LENGTHS_KEY: &str = "heronfs-part-lengths";

fn parse_part_lengths(text: &str) -> Option<Vec<u64>> {
    let mut lengths = Vec::new();
    for run in text.split(',') {
        let (count, length) = run.split_once('x')?;
        lengths.extend(repeat_n(length.parse::<u64>().ok()?, count.parse::<u16>().ok()?.into()));
        u16::try_from(lengths.len()).ok()?;
    }
    Some(lengths)
}

impl Entry {
    /// Returns the length of each part. The stored lengths, or else the blobs and the listed empty
    /// parts, count only if the ETag has as many. Otherwise, as after an edit, the file has one part.
    pub fn list_part_lengths(&self) -> Vec<u64> {
        let stored = self.metadata.get(PART_LENGTHS_KEY).and_then(|text| parse_part_lengths(text));
        let lengths = stored.unwrap_or_else(|| {
            let mut lengths = Vec::from_iter(self.blobs.iter().map(|blob| blob.length));
            for &position in &self.metadata.recorded().empty_part_positions {
                lengths.insert((position as usize).saturating_sub(1).min(lengths.len()), 0);
            }
            lengths
        });
        let part_count = self.etag.as_ref().and_then(|etag| etag.split_once('-')?.1.parse().ok());
        let size = lengths.iter().try_fold(0_u64, |sum, length| sum.checked_add(*length));
        let is_valid = (part_count, size) == (Some(lengths.len()), Some(self.size))
            && !matches!(self.kind, EntryKind::SplicedFile { .. });
        if is_valid { lengths } else { vec![self.size] }
    }

    /// Returns the metadata to set in a copy.
    pub fn copy_metadata(&self) -> BTreeMap<String, String> {
        self.metadata.to_attribute()
    }

    /// Like [`Self::copy_metadata`], for an upload of the same content with the same ETag.
    pub fn copy_metadata_with_parts(&self) -> BTreeMap<String, String> {
        let mut metadata = self.copy_metadata();
        self.add_part_lengths(&mut metadata);
        metadata
    }

    /// Lists the parts in the `metadata` of a copy, if that fits within [`MAX_METADATA_BYTES`].
    pub fn add_part_lengths(&self, metadata: &mut BTreeMap<String, String>) {
        let lengths = self.list_part_lengths();
        let runs = lengths.chunk_by(PartialEq::eq).map(|run| format!("{}x{}", run.len(), run[0]));
        let text = Vec::from_iter(runs).join(",");
        let byte_count: usize = metadata.iter().map(|(key, value)| key.len() + value.len()).sum();
        if lengths.len() > 1
            && byte_count + PART_LENGTHS_KEY.len() + text.len() <= MAX_METADATA_BYTES
        {
            metadata.insert(PART_LENGTHS_KEY.to_owned(), text);
        }
    }
}
