//! The local files that downloads write. Every synchronous function blocks.

mod bulk_writer;
mod destination;
mod directory;

use std::fs::File;
use std::io::{self, IoSlice, Write};

pub use bulk_writer::BulkWriter;
use bytes::Bytes;
pub use destination::{Destination, get_parent};
pub use directory::{LocalDirectory, StagedFile};

/// Returns the total length of `blocks`.
pub fn count_bytes(blocks: &[Bytes]) -> u64 {
    blocks.iter().map(|block| block.len() as u64).sum()
}

/// Writes all of `blocks` with as few system calls as possible.
pub fn write_blocks(mut file: &File, blocks: &[Bytes]) -> io::Result<()> {
    let mut slices = Vec::from_iter(blocks.iter().map(|block| IoSlice::new(block)));
    let mut remaining = &mut slices[..];
    while !remaining.is_empty() {
        match file.write_vectored(remaining) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(byte_count) => IoSlice::advance_slices(&mut remaining, byte_count),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
