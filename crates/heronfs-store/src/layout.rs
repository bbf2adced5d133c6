//! File names in a data directory.
//!
//! A chunk's file name includes its length, so one directory scan gives the inventory and the used
//! space without reading any inode.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use heronfs_proto::codec::{DecodeError, decode_record, encode_record};
use heronfs_proto::{ChunkId, ChunkSize};

use crate::StoreError;
use crate::error::IoContext;
use crate::files::read_optional_file;

pub(crate) const FORMAT_FILE: &str = "format";
pub(crate) const CHUNK_DIRECTORY: &str = "chunks";
pub(crate) const METADATA_LOG_FILE: &str = "segments.log";
pub(crate) const PARTIAL_SUFFIX: &str = ".partial";
/// An empty file with this suffix marks the chunk file of the same name as withdrawn. The chunk file
/// keeps its name, so that an earlier release still finds what may be the last copy.
const MARKER_SUFFIX: &str = ".withdrawn";

pub(crate) fn format_chunk_name(chunk_id: ChunkId, length: u32) -> String {
    format!("{}.{}.{length}", chunk_id.blob_id, chunk_id.index)
}

pub(crate) fn format_marker_name(chunk_id: ChunkId, length: u32) -> String {
    format_chunk_name(chunk_id, length) + MARKER_SUFFIX
}

fn parse_chunk_name(name: &str) -> Option<(ChunkId, u32)> {
    let (blob_id, rest) = name.split_once('.')?;
    let (index, length) = rest.split_once('.')?;
    let chunk_id = ChunkId { blob_id: blob_id.parse().ok()?, index: index.parse().ok()? };
    let length: u32 = length.parse().ok()?;
    let is_valid = (1..=ChunkSize::MAX.bytes()).contains(&length.into())
        && name == format_chunk_name(chunk_id, length);
    is_valid.then_some((chunk_id, length))
}

/// The content of the chunk directory. Files with other names are ignored.
#[derive(Default)]
pub(crate) struct Listing {
    /// Each chunk and its length, sorted.
    pub chunks: Vec<(ChunkId, u32)>,
    /// Each chunk and length that has a marker, whether or not it has a file.
    pub marked_chunks: BTreeSet<(ChunkId, u32)>,
    pub partial_paths: Vec<PathBuf>,
}

/// Lists the partial files, the markers, and the chunks for which `is_selected` holds.
pub(crate) fn scan_chunk_directory(
    path: &Path,
    is_selected: impl Fn(ChunkId) -> bool,
) -> Result<Listing, StoreError> {
    let mut listing = Listing::default();
    for entry in fs::read_dir(path).with_context("list", path)? {
        let entry = entry.with_context("list", path)?;
        let Ok(name) = entry.file_name().into_string() else { continue };
        if name.ends_with(PARTIAL_SUFFIX) {
            listing.partial_paths.push(entry.path());
        } else if let Some(name) = name.strip_suffix(MARKER_SUFFIX) {
            listing.marked_chunks.extend(parse_chunk_name(name));
        } else {
            listing.chunks.extend(parse_chunk_name(&name).filter(|&(id, _)| is_selected(id)));
        }
    }
    listing.chunks.sort_unstable();
    Ok(listing)
}

/// Returns whether the format file is intact and current. Fails if it names a later version.
pub(crate) fn check_format(data_directory: &Path) -> Result<bool, StoreError> {
    let record = read_optional_file(&data_directory.join(FORMAT_FILE))?;
    match decode_record::<()>(&record) {
        Err(cause @ DecodeError::UnsupportedFormat(_)) => {
            Err(StoreError::UnsupportedFormat { path: data_directory.to_owned(), cause })
        }
        _ => Ok(record == encode_record(&())),
    }
}
