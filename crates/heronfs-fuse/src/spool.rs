//! The local copy of uncommitted writes: a sparse, unnamed file within a shared size limit.

use std::fs::{DirBuilder, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rangemap::RangeSet;

use crate::recovery::RecoveryDirectory;

/// Each separate range is charged this much beyond its length, for its partly used disk block.
/// The size limit therefore also bounds the number of ranges in memory.
pub(crate) const RANGE_OVERHEAD_BYTES: u64 = 4096;

/// The location and the size limit of all spools of a mount.
#[derive(Debug)]
pub(crate) struct SpoolDirectory {
    path: PathBuf,
    limit_bytes: u64,
    charged_bytes: AtomicU64,
    /// Its files count against `limit_bytes`.
    pub recovery: RecoveryDirectory,
}

impl SpoolDirectory {
    /// Creates the directory if necessary, and checks that it is writable.
    pub(crate) fn open(path: &Path, limit_bytes: u64) -> io::Result<Arc<Self>> {
        let creation = DirBuilder::new().recursive(true).mode(0o700).create(path);
        creation.and_then(|()| tempfile::tempfile_in(path)).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot use spool directory {path:?}: {error}"))
        })?;
        let recovery = RecoveryDirectory::open(path)?;
        Ok(Arc::new(Self { path: path.to_owned(), limit_bytes, charged_bytes: 0.into(), recovery }))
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

    /// Stores `data`, which is not empty, at `offset`. At the size limit it fails with `ENOSPC` and
    /// changes nothing.
    pub(crate) fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        let range = offset..offset + data.len() as u64;
        let added_bytes = self.ranges.gaps(&range).map(|gap| gap.end - gap.start).sum::<u64>();
        let is_separate = !self.ranges.overlaps(&(offset.saturating_sub(1)..range.end + 1));
        let range_count = self.ranges.len() + usize::from(is_separate);
        self.set_charge(self.stored_bytes + added_bytes, range_count)?;
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile_in(&self.directory.path)?),
        };
        file.write_all_at(data, offset)?;
        self.stored_bytes += added_bytes;
        self.ranges.insert(range);
        Ok(())
    }

    pub(crate) fn get_stored_bytes(&self) -> u64 {
        self.stored_bytes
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
        if self.ranges.overlaps(&(length..u64::MAX)) {
            self.file.as_ref().map_or(Ok(()), |file| file.set_len(length))?;
            self.ranges.remove(length..u64::MAX);
            self.stored_bytes = self.ranges.iter().map(|range| range.end - range.start).sum();
        }
        self.set_charge(self.stored_bytes, self.ranges.len())
    }

    /// Moves the bytes to the recovery directory, as a file of `length` bytes that is named after
    /// `name`, and returns its path. Unless `is_complete`, the stored ranges are listed beside it.
    pub(crate) fn save_for_recovery(
        &self,
        name: &str,
        length: u64,
        is_complete: bool,
    ) -> io::Result<PathBuf> {
        let file = self.file.as_ref().ok_or(io::ErrorKind::NotFound)?;
        file.set_len(length)?;
        self.directory.recovery.save_file(file, name, (!is_complete).then_some(&self.ranges))
    }

    /// A decrease always succeeds.
    fn set_charge(&mut self, stored_bytes: u64, range_count: usize) -> io::Result<()> {
        let required_bytes = stored_bytes + range_count as u64 * RANGE_OVERHEAD_BYTES;
        let SpoolDirectory { limit_bytes, charged_bytes, recovery, .. } = &*self.directory;
        let limit_bytes = limit_bytes.saturating_sub(recovery.get_used_bytes());
        let exchange_charge = |total_bytes: u64| {
            Some(total_bytes - self.charged_bytes + required_bytes)
                .filter(|&new_total_bytes| new_total_bytes <= total_bytes.max(limit_bytes))
        };
        charged_bytes
            .try_update(Ordering::Relaxed, Ordering::Relaxed, exchange_charge)
            .map_err(|_| rustix::io::Errno::NOSPC)?;
        self.charged_bytes = required_bytes;
        Ok(())
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        self.directory.charged_bytes.fetch_sub(self.charged_bytes, Ordering::Relaxed);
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
        drop(first);
        Spool::new(directory).write_at(0, &[3; 60_000]).unwrap();
    }

    #[test]
    fn recovery_file_counts_against_the_limit_until_it_is_removed() {
        let path = tempfile::tempdir().unwrap();
        let mut spool = Spool::new(SpoolDirectory::open(path.path(), 100_000).unwrap());
        spool.write_at(0, &[1; 60_000]).unwrap();
        let recovery_path = spool.save_for_recovery("result", 60_000, true).unwrap();
        drop(spool);
        assert_eq!(std::fs::read(&recovery_path).unwrap(), [1; 60_000]);

        let directory = SpoolDirectory::open(path.path(), 100_000).unwrap();
        let mut spool = Spool::new(directory.clone());
        assert_eq!(spool.write_at(0, &[2; 60_000]).unwrap_err().kind(), io::ErrorKind::StorageFull);
        std::fs::remove_file(recovery_path).unwrap();
        directory.recovery.measure_usage();
        spool.write_at(0, &[2; 60_000]).unwrap();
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
