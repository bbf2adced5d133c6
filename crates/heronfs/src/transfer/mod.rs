//! Transfers between local files and remote ones, for `put` and `get`.

mod destination;
mod download;
mod local_directory;
mod replacement;
mod summary;
mod upload;

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;

pub use destination::{Destination, get_parent};
pub use download::{copy_content, download_file, download_tree, write_blocks};
use heronfs_proto::Hash;
use heronfs_proto::index::{Attributes, Entry};
pub use local_directory::LocalDirectory;
pub use replacement::follow_replacements;
pub use summary::{ItemOutcome, TransferSummary};
pub use upload::upload_tree;

/// The mode bits that are transferred. Set-user-ID and set-group-ID would change their meaning.
const PERMISSION_BITS: u32 = 0o777;

/// Returns the permissions and the modification time of a local file.
pub fn read_attributes(metadata: &Metadata) -> Attributes {
    let modified = metadata.modified().ok().map(Into::into);
    Attributes { mode: Some(metadata.mode() & PERMISSION_BITS), modified, metadata: None }
}

/// Returns whether the local `file` has the content of `entry`. Equal sizes and times do not prove
/// that, so it hashes the file.
fn has_identical_content(file: &File, entry: &Entry) -> io::Result<bool> {
    let metadata = file.metadata()?;
    let Some(expected_hash) = entry.blake3 else { return Ok(false) };
    Ok(metadata.is_file()
        && metadata.len() == entry.size
        && Hash(blake3::Hasher::new().update_reader(file)?.finalize().into()) == expected_hash)
}
