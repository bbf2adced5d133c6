//! The local copy of uncommitted writes: a sparse, unnamed file within a shared size limit.

use std::fs::{DirBuilder, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rangemap::RangeSet;
use rustix::fs::{FallocateFlags, fallocate};

/// Each separate range is charged this much beyond its length, for its partly used disk block.
/// The size limit therefore also bounds the number of ranges in memory.
const RANGE_OVERHEAD_BYTES: u64 = 4096;

/// The location and the size limit of all spools of a mount.
#[derive(Debug)]
pub(crate) struct SpoolDirectory {
    path: PathBuf,
    available_bytes: AtomicU64,
}

impl SpoolDirectory {
    /// Creates the directory if necessary, and checks that it is writable.
    pub(crate) fn open(path: &Path, limit_bytes: u64) -> io::Result<Arc<Self>> {
        let creation = DirBuilder::new().recursive(true).mode(0o700).create(path);
        creation.and_then(|()| tempfile::tempfile_in(path)).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot use spool directory {path:?}: {error}"))
        })?;
        Ok(Arc::new(Self { path: path.to_owned(), available_bytes: limit_bytes.into() }))
    }
}

/// Byte ranges of one file, each stored at its own offset.
#[derive(Debug)]
pub(crate) struct Spool {
    directory: Arc<SpoolDirectory>,
    /// Created by the first write.
    file: Option<File>,
    ranges: RangeSet<u64>,
    stored_bytes: u64,
    charged_bytes: u64,
}

impl Spool {
    pub(crate) fn new(directory: Arc<SpoolDirectory>) -> Self {
        Self { directory, file: None, ranges: RangeSet::new(), stored_bytes: 0, charged_bytes: 0 }
    }

    /// Stores `data`, which is not empty, at `offset`. Fails with `ENOSPC` at the size limit.
    /// After an error the content of that range is undefined.
    pub(crate) fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        let range = offset..offset + data.len() as u64;
        self.stored_bytes += self.ranges.gaps(&range).map(|gap| gap.end - gap.start).sum::<u64>();
        self.ranges.insert(range);
        self.update_charge()?;
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile_in(&self.directory.path)?),
        };
        file.write_all_at(data, offset)
    }

    /// Copies the stored bytes into `buffer`, which starts at `offset`. Returns the ranges of
    /// `buffer` that are not stored, as file offsets.
    pub(crate) fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<Vec<Range<u64>>> {
        let range = offset..offset + buffer.len() as u64;
        if let Some(file) = &self.file {
            for stored in self.ranges.overlapping(&range) {
                let (start, end) = (stored.start.max(range.start), stored.end.min(range.end));
                file.read_exact_at(
                    &mut buffer[(start - offset) as usize..(end - offset) as usize],
                    start,
                )?;
            }
        }
        Ok(self.list_gaps(range))
    }

    /// Returns the parts of `range` that are not stored.
    pub(crate) fn list_gaps(&self, range: Range<u64>) -> Vec<Range<u64>> {
        self.ranges.gaps(&range).collect()
    }

    /// Discards every byte at or after `length`.
    pub(crate) fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.ranges.remove(length..u64::MAX);
        self.file.as_ref().map_or(Ok(()), |file| file.set_len(self.get_end()))?;
        self.recount_bytes()
    }

    /// Discards the bytes in `ranges`.
    pub(crate) fn remove_ranges(&mut self, ranges: &[Range<u64>]) -> io::Result<()> {
        ranges.iter().for_each(|range| self.ranges.remove(range.clone()));
        self.file.take_if(|_| self.ranges.is_empty());
        if let Some(file) = &self.file {
            for range in ranges {
                let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                fallocate(file, flags, range.start, range.end - range.start)?;
            }
        }
        self.recount_bytes()
    }

    fn get_end(&self) -> u64 {
        self.ranges.last().map_or(0, |range| range.end)
    }

    fn recount_bytes(&mut self) -> io::Result<()> {
        self.stored_bytes = self.ranges.iter().map(|range| range.end - range.start).sum();
        self.update_charge()
    }

    /// Discards everything.
    pub(crate) fn clear(&mut self) {
        *self = Self::new(self.directory.clone());
    }

    fn update_charge(&mut self) -> io::Result<()> {
        let required_bytes = self.stored_bytes + self.ranges.len() as u64 * RANGE_OVERHEAD_BYTES;
        let exchange_charge = |available: u64| {
            available.saturating_add(self.charged_bytes).checked_sub(required_bytes)
        };
        let available_bytes = &self.directory.available_bytes;
        available_bytes
            .try_update(Ordering::Relaxed, Ordering::Relaxed, exchange_charge)
            .map_err(|_| rustix::io::Errno::NOSPC)?;
        self.charged_bytes = required_bytes;
        Ok(())
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        self.directory.available_bytes.fetch_add(self.charged_bytes, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn spools_share_the_limit_and_return_their_share() {
        let path = tempfile::tempdir().unwrap();
        let directory = SpoolDirectory::open(path.path(), 100_000).unwrap();
        let mut first = Spool::new(directory.clone());
        first.write_at(1 << 30, &[1; 60_000]).unwrap();
        first.write_at(1 << 30, &[2; 60_000]).unwrap();
        let error = Spool::new(directory.clone()).write_at(0, &[3; 60_000]).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);
        first.clear();
        Spool::new(directory).write_at(0, &[3; 60_000]).unwrap();
    }

    proptest! {
        #[test]
        fn reads_match_a_model(operations in prop::collection::vec((0..200usize, 0..40usize, any::<u8>()), 1..40)) {
            let path = tempfile::tempdir().unwrap();
            let mut spool = Spool::new(SpoolDirectory::open(path.path(), u64::MAX).unwrap());
            let mut model = [None; 240];
            for (offset, length, value) in operations {
                if length < 5 {
                    spool.truncate(offset as u64).unwrap();
                    model[offset..].fill(None);
                } else if length < 10 {
                    let range = offset as u64..(offset + length) as u64;
                    spool.remove_ranges(&[range]).unwrap();
                    model[offset..offset + length].fill(None);
                } else {
                    spool.write_at(offset as u64, &vec![value; length]).unwrap();
                    model[offset..offset + length].fill(Some(value));
                }
            }
            let mut buffer = [0; 230];
            let gaps = spool.read_at(10, &mut buffer).unwrap();
            let is_stored = |offset| gaps.iter().all(|gap| !gap.contains(&offset));
            let actual: Vec<_> = (10..).zip(buffer).map(|(offset, byte)| is_stored(offset).then_some(byte)).collect();
            prop_assert_eq!(&actual[..], &model[10..]);
        }
    }
}
