//! Writes the content of a new file, most of it past the page cache.
//!
//! A page of the cache must be allocated, filled and later reclaimed, which costs a holder more than
//! the verification and both ciphers. It also displaces a page of the host's owner.

use std::fs::File;
use std::io::{self, IoSlice, Seek, SeekFrom, Write};
use std::num::NonZeroU64;

use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};

use crate::reader::DIRECT_ALIGNMENT;

/// Linux's default bound on one disk request. The direct part of a file is a multiple of it, so the
/// rest, which has the unaligned trailer, takes no further request.
const REQUEST_BYTES: usize = 1280 << 10;

/// Writes the concatenation of `pieces` to the empty `file`. Only an fsync makes any of it durable.
pub(crate) fn write_pieces(mut file: &File, pieces: &[&[u8]]) -> io::Result<()> {
    let (direct_count, direct_bytes) = measure_direct_prefix(pieces);
    let (direct_pieces, buffered_pieces) = pieces.split_at(direct_count);
    if direct_count == 0 {
        return write_all_pieces(file, pieces);
    }
    file.seek(SeekFrom::Start(direct_bytes))?;
    write_all_pieces(file, buffered_pieces)?;
    // This starts the writeback, so the disk has all requests of the file at once.
    let _ = fadvise(file, direct_bytes, None::<NonZeroU64>, Advice::DontNeed);
    let mut write_prefix = |flags| {
        fcntl_setfl(file, flags)?;
        file.rewind()?;
        write_all_pieces(file, direct_pieces)
    };
    match write_prefix(OFlags::DIRECT) {
        // The file system has no direct I/O, or requires a larger alignment.
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => write_prefix(OFlags::empty()),
        result => result,
    }
}

/// Returns the number and the total length of the first `pieces` that are written directly.
fn measure_direct_prefix(pieces: &[&[u8]]) -> (usize, u64) {
    let is_aligned =
        |piece: &&&[u8]| (piece.as_ptr().addr() | piece.len()).is_multiple_of(DIRECT_ALIGNMENT);
    let (mut prefix, mut byte_count) = ((0, 0), 0);
    for (piece, count) in pieces.iter().take_while(is_aligned).zip(1..) {
        byte_count += piece.len();
        if byte_count.is_multiple_of(REQUEST_BYTES) {
            prefix = (count, byte_count as u64);
        }
    }
    prefix
}

/// One large write lets the file system allocate large folios and extents.
fn write_all_pieces(mut file: &File, pieces: &[&[u8]]) -> io::Result<()> {
    let mut slices = Vec::from_iter(pieces.iter().map(|piece| IoSlice::new(piece)));
    let mut unwritten = slices.as_mut_slice();
    while !unwritten.is_empty() {
        match file.write_vectored(unwritten) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(byte_count) => IoSlice::advance_slices(&mut unwritten, byte_count),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
