//! Transfers between local files and remote ones, for `put` and `get`.

mod command_output;
mod comparison;
mod destination;
mod download;
mod local_directory;
mod parallel_copy;
mod replacement;
mod summary;
mod upload;

use std::fs::File;
use std::io;

pub use command_output::store_command_output;
pub use destination::{Destination, get_parent};
pub use download::{copy_content, download_file, download_tree, write_blocks};
use heronfs_client::hash_file;
use heronfs_proto::index::Entry;
pub use local_directory::LocalDirectory;
pub use replacement::follow_replacements;
pub use summary::{ItemOutcome, TransferSummary, isolate_unavailable_file};
pub use upload::upload_tree;

/// Returns whether the local `file` has the content of `entry`. Equal sizes and times do not prove
/// that, so it hashes the file.
fn has_identical_content(file: &File, entry: &Entry) -> io::Result<bool> {
    let metadata = file.metadata()?;
    let Some(expected_hash) = entry.blake3 else { return Ok(false) };
    Ok(metadata.is_file() && metadata.len() == entry.size && hash_file(file, 0)? == expected_hash)
}
