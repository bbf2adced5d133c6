//! The local copy of uncommitted writes: a sparse file within a shared size limit.
//!
//! Each read is checked against checksums in memory. Linux reports a failed writeback only to `fsync`,
//! and afterwards returns whatever the disk has.

mod file;

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use rangemap::RangeSet;
use rustix::fs::{Advice, fadvise};

pub(crate) use self::file::SpoolFile;
use crate::errno::is_out_of_space;
use crate::queue::description::{ContentLayout, DraftDescription};
use crate::queue::record::{Disk, Part};
use crate::ranges::{intersect_ranges, locate_range};
use crate::recovery::ValidRanges;
use crate::spool_directory::{DraftRecord, SpoolDirectory};

/// Each separate range is charged this much beyond its length, for its partly used disk block.
/// The size limit therefore also bounds the number of ranges in memory.
pub(crate) const RANGE_OVERHEAD_BYTES: u64 = 4096;

/// The size of the blocks that have a checksum. A write to a part of one reads the rest.
pub(crate) const CHECKED_BLOCK_BYTES: u64 = 16 << 10;

/// A write of this length takes longer than its handover to another thread. Only a spool that has the
/// second length defers one.
const MIN_DEFERRED_BYTES: usize = 96 << 10;
const MIN_DEFERRING_BYTES: u64 = 8 << 20;

/// Upper bounds on the parts of a commit record: all but the layout, one range, and one checksum.
const RECORD_HEADER_BYTES: usize = 6 << 10;
const RECORD_RANGE_BYTES: usize = 20;
const RECORD_CHECKSUM_BYTES: usize = 15;

/// Byte ranges of one file, each stored at its own offset.
pub(crate) struct Spool {
    pub directory: Arc<SpoolDirectory>,
    /// Its files are removed with the spool, unless it is queued.
    pub record: Arc<DraftRecord>,
    /// Created by the first write.
    file: Option<Arc<SpoolFile>>,
    ranges: RangeSet<u64>,
    /// The CRC-32 of each block that overlaps `ranges`, by its offset. Bytes outside them count as zeros.
    /// A spool that was opened from a checkpoint has none if its bytes were overwritten afterwards.
    checksums: BTreeMap<u64, u32>,
    stored_bytes: u64,
    charged_bytes: u64,
    /// The space that is allocated for the commit record.
    reserved_bytes: usize,
    /// Its size has no limit, and the bytes for which the disk has no room stay in memory.
    pub may_exceed_limit: bool,
    /// Its file has no name, and it has no record on the disk.
    is_anonymous: bool,
}

impl Spool {
    pub(crate) fn new(directory: Arc<SpoolDirectory>) -> Self {
        let record = directory.run.get_record(directory.allocate_number(), directory.boot_id);
        Self::from_record(directory, record)
    }

    fn from_record(directory: Arc<SpoolDirectory>, record: Arc<DraftRecord>) -> Self {
        let (file, ranges, checksums, stored_bytes, charged_bytes, reserved_bytes) =
            Default::default();
        Self {
            directory,
            record,
            file,
            ranges,
            checksums,
            stored_bytes,
            charged_bytes,
            reserved_bytes,
            may_exceed_limit: false,
            is_anonymous: false,
        }
    }

    /// Opens, only for reading, the spool of `record` that an earlier run has described as `layout`.
    pub(crate) fn open(
        directory: Arc<SpoolDirectory>,
        record: Arc<DraftRecord>,
        layout: &ContentLayout,
    ) -> io::Result<Self> {
        let mut spool = Self::from_record(directory, record);
        if !layout.ranges.is_empty() {
            spool.set_file(spool.record.disk.open_file(Part::Data)?, &layout.ranges);
            spool.checksums = layout.checksums.clone().unwrap_or_default();
        }
        Ok(spool)
    }

    /// Makes `ranges` of `file` the bytes of this empty spool.
    pub(crate) fn set_file(&mut self, file: File, ranges: &[Range<u64>]) {
        (self.file, self.ranges) = (Some(Arc::new(file.into())), ranges.iter().cloned().collect());
        self.stored_bytes = self.ranges.iter().map(|range| range.end - range.start).sum();
        self.charged_bytes = self.stored_bytes;
        self.directory.add_charge(self.charged_bytes);
    }

    fn create_file(&self) -> io::Result<Arc<SpoolFile>> {
        let files = &self.record.disk;
        let file = match files.open_or_create_file(Part::Data) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.directory.restore_directory()?;
                files.open_or_create_file(Part::Data)?
            }
            result => result?,
        };
        if self.is_anonymous {
            files.remove_file(Part::Data)?;
        }
        let file = Arc::new(SpoolFile::from(file));
        files.data_file.get_or_init(|| Arc::downgrade(&file));
        Ok(file)
    }

    /// Removes the names of the files, so that a crash leaves no recovery file. The bytes stay usable.
    pub(crate) fn remove_names(&mut self) -> io::Result<()> {
        self.is_anonymous = true;
        self.record.remove()
    }

    /// Returns the sparse file, once a write has created it.
    pub(crate) fn get_file(&self) -> Option<Arc<SpoolFile>> {
        self.file.clone()
    }

    pub(crate) fn get_checksums(&self) -> &BTreeMap<u64, u32> {
        &self.checksums
    }

    /// Stores `data`, which is not empty, at `offset`. At the size limit it fails with `ENOSPC` and
    /// changes nothing.
    pub(crate) fn write_at(&mut self, offset: u64, data: &Bytes) -> io::Result<()> {
        let range = offset..offset + data.len() as u64;
        let gaps = self.list_gaps(range.clone());
        let added_bytes = gaps.iter().map(|gap| gap.end - gap.start).sum::<u64>();
        let is_separate = !self.ranges.overlaps(&(offset.saturating_sub(1)..range.end + 1));
        let range_count = self.ranges.len() + usize::from(is_separate);
        self.set_charge(self.stored_bytes + added_bytes, range_count)?;
        let mut checksums = Vec::new();
        for block in list_blocks(&range) {
            let written = intersect_ranges(&block, &range);
            let written_data = &data[locate_range(&written, offset)];
            let checksum = if written == block {
                crc32fast::hash(written_data)
            } else {
                let mut block_data = self.read_block(block.start)?;
                block_data[locate_range(&written, block.start)].copy_from_slice(written_data);
                crc32fast::hash(&block_data)
            };
            checksums.push((block.start, checksum));
        }
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(self.create_file()?),
        };
        let record_bytes = RECORD_HEADER_BYTES
            + range_count * RECORD_RANGE_BYTES
            + (self.checksums.len() + checksums.len()) * RECORD_CHECKSUM_BYTES;
        if record_bytes > self.reserved_bytes && !self.is_anonymous {
            match self.record.reserve_commit(record_bytes.next_power_of_two()) {
                // A user has removed the spool directory, so no record could find `file`.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) if self.may_exceed_limit && is_out_of_space(&error) => {}
                result => result?,
            }
            self.reserved_bytes = record_bytes.next_power_of_two();
        }
        let is_extension = self.ranges.last().is_some_and(|last| last.end == offset);
        let mut result = if is_extension
            && data.len() >= MIN_DEFERRED_BYTES
            && self.stored_bytes >= MIN_DEFERRING_BYTES
        {
            file.defer_write(data.clone(), offset)
        } else {
            // The gaps come first, so that a full disk leaves the stored bytes and their checksums intact.
            let stored = self.ranges.overlapping(&range).map(|it| intersect_ranges(it, &range));
            (gaps.into_iter().chain(stored)).try_for_each(|part| {
                file.write_all_at(&data[locate_range(&part, offset)], part.start)
            })
        };
        if self.may_exceed_limit && result.as_ref().is_err_and(is_out_of_space) {
            result = file.keep_in_memory(data.clone(), offset);
        }
        result?;
        self.checksums.extend(checksums);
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
        for block in list_blocks(&range).filter(|block| self.ranges.overlaps(block)) {
            let block_data = self.read_block(block.start)?;
            let requested = intersect_ranges(&block, &range);
            for stored in self.ranges.overlapping(&requested) {
                let part = intersect_ranges(stored, &requested);
                buffer[locate_range(&part, offset)]
                    .copy_from_slice(&block_data[locate_range(&part, block.start)]);
            }
        }
        Ok(self.list_gaps(range))
    }

    /// Returns the block that starts at `offset`, with zeros for the bytes that are not stored.
    fn read_block(&self, offset: u64) -> io::Result<Vec<u8>> {
        let block = offset..offset + CHECKED_BLOCK_BYTES;
        let mut data = vec![0; CHECKED_BLOCK_BYTES as usize];
        let Some(file) = &self.file else { return Ok(data) };
        for stored in self.ranges.overlapping(&block) {
            let part = intersect_ranges(stored, &block);
            file.read_exact_at(&mut data[locate_range(&part, offset)], part.start)?;
        }
        if self.checksums.get(&offset).is_some_and(|&checksum| checksum != crc32fast::hash(&data)) {
            let path = &self.directory.parent;
            let message = format!("the disk of {path:?} has not kept the bytes {block:?}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(data)
    }

    /// Returns the parts of `range` that are not stored.
    pub(crate) fn list_gaps(&self, range: Range<u64>) -> Vec<Range<u64>> {
        self.ranges.gaps(&range).collect()
    }

    /// Discards every byte at or after `length`.
    pub(crate) fn truncate(&mut self, length: u64) -> io::Result<()> {
        if self.ranges.overlaps(&(length..u64::MAX)) {
            let block_start = length - length % CHECKED_BLOCK_BYTES;
            let mut last_checksum = None;
            if block_start < length && self.ranges.overlaps(&(block_start..length)) {
                let mut data = self.read_block(block_start)?;
                data[(length - block_start) as usize..].fill(0);
                last_checksum = Some((block_start, crc32fast::hash(&data)));
            }
            if length == 0 {
                // It would describe the next bytes as those that are removed here.
                self.record.remove_checkpoint()?;
            }
            self.file.as_ref().map_or(Ok(()), |file| file.truncate(length))?;
            self.ranges.remove(length..u64::MAX);
            self.checksums.split_off(&block_start);
            self.checksums.extend(last_checksum);
            self.stored_bytes = self.ranges.iter().map(|range| range.end - range.start).sum();
        }
        self.set_charge(self.stored_bytes, self.ranges.len())
    }

    /// Moves the bytes of the draft `description` to the recovery directory, and returns the file's path
    /// and whether they are intact. Unless they are, and are all its bytes, the valid ranges are listed
    /// beside it. Without bytes it returns `None`.
    pub(crate) fn save_for_recovery(
        &self,
        description: &DraftDescription,
        reason: &str,
    ) -> io::Result<Option<(PathBuf, bool)>> {
        let Some(file) = self.file.as_ref().filter(|_| self.stored_bytes > 0) else {
            return Ok(None);
        };
        let (spool_file, file, mut valid_ranges) = (file, file.end_writes(), self.ranges.clone());
        if spool_file.sync_data().is_err() {
            self.rewrite_blocks(file);
        }
        // The page cache can have bytes that the disk lacks.
        let _ = fadvise(file, 0, None, Advice::DontNeed);
        valid_ranges.remove(file.metadata()?.len()..u64::MAX);
        for &offset in self.checksums.keys().filter(|&&offset| self.read_block(offset).is_err()) {
            valid_ranges.remove(offset..offset + CHECKED_BLOCK_BYTES);
        }
        file.set_len(description.length)?;
        let is_intact = valid_ranges == self.ranges && !description.extension.may_lack_stores;
        let is_complete = self.list_gaps(0..description.layout.base_length).is_empty();
        let ranges = match is_complete && is_intact {
            true => ValidRanges::All,
            false => ValidRanges::Listed(&valid_ranges),
        };
        let description = DraftDescription {
            may_be_applied: description.may_be_applied || self.record.may_be_applied(),
            ..description.clone()
        };
        let recovery = &self.directory.recovery;
        let path =
            recovery.save_file(&self.record.disk, file, Some(&description), reason, ranges)?;
        Ok(Some((path, is_intact)))
    }

    /// Follows a failed writeback, and writes the intact bytes of the page cache to `file` again.
    fn rewrite_blocks(&self, file: &File) {
        for &offset in self.checksums.keys() {
            let Ok(data) = self.read_block(offset) else { continue };
            let block = offset..offset + CHECKED_BLOCK_BYTES;
            for part in self.ranges.overlapping(&block).map(|it| intersect_ranges(it, &block)) {
                let _ = file.write_all_at(&data[locate_range(&part, offset)], part.start);
            }
        }
        let _ = file.sync_data();
    }

    /// A decrease always succeeds.
    fn set_charge(&mut self, stored_bytes: u64, range_count: usize) -> io::Result<()> {
        let required_bytes = stored_bytes + range_count as u64 * RANGE_OVERHEAD_BYTES;
        match required_bytes.checked_sub(self.charged_bytes).filter(|_| self.may_exceed_limit) {
            Some(added_bytes) => self.directory.add_charge(added_bytes),
            None => self.directory.exchange_charge(self.charged_bytes, required_bytes)?,
        }
        self.charged_bytes = required_bytes;
        Ok(())
    }
}

/// Returns the checked blocks that overlap `range`.
fn list_blocks(range: &Range<u64>) -> impl Iterator<Item = Range<u64>> + use<> {
    let starts = range.start - range.start % CHECKED_BLOCK_BYTES..range.end;
    starts.step_by(CHECKED_BLOCK_BYTES as usize).map(|start| start..start + CHECKED_BLOCK_BYTES)
}

impl Drop for Spool {
    fn drop(&mut self) {
        let _ = self.directory.exchange_charge(self.charged_bytes, 0);
        let has_files = self.file.is_some() || self.record.has_started_commit();
        if has_files
            && !self.record.is_queued()
            && let Err(error) = self.record.remove()
        {
            tracing::error!(%error, "cannot remove the files of a draft from the spool directory");
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn open_directory(parent: &tempfile::TempDir, limit_bytes: u64) -> Arc<SpoolDirectory> {
        SpoolDirectory::open(parent.path(), limit_bytes, Default::default(), "/".as_ref()).unwrap()
    }

    fn save_for_recovery(spool: Spool, length: u64) -> PathBuf {
        let description = DraftDescription::for_file("/data/result".parse().unwrap(), length);
        spool.save_for_recovery(&description, "a test").unwrap().unwrap().0
    }

    #[test]
    fn spools_share_the_limit_and_return_their_share() {
        let path = tempfile::tempdir().unwrap();
        let directory = open_directory(&path, 100_000);
        let mut first = Spool::new(directory.clone());
        first.write_at(1 << 30, &vec![1; 60_000].into()).unwrap();
        first.write_at(1 << 30, &vec![2; 60_000].into()).unwrap();
        let error = Spool::new(directory.clone()).write_at(0, &vec![3; 60_000].into()).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);
        drop(first);
        Spool::new(directory).write_at(0, &vec![3; 60_000].into()).unwrap();
    }

    #[test]
    fn recovery_file_counts_against_the_limit_until_it_is_removed() {
        let path = tempfile::tempdir().unwrap();
        let mut spool = Spool::new(open_directory(&path, 100_000));
        spool.write_at(0, &vec![1; 60_000].into()).unwrap();
        let recovery_path = save_for_recovery(spool, 60_000);
        assert_eq!(std::fs::read(&recovery_path).unwrap(), [1; 60_000]);

        let directory = open_directory(&path, 100_000);
        let mut spool = Spool::new(directory.clone());
        assert_eq!(
            spool.write_at(0, &vec![2; 60_000].into()).unwrap_err().kind(),
            io::ErrorKind::StorageFull
        );
        std::fs::remove_file(recovery_path).unwrap();
        directory.recovery.measure_usage();
        spool.write_at(0, &vec![2; 60_000].into()).unwrap();
    }

    #[test]
    fn bytes_that_the_disk_has_lost_are_neither_read_nor_listed_as_recovered() {
        let path = tempfile::tempdir().unwrap();
        let mut spool = Spool::new(open_directory(&path, u64::MAX));
        spool.write_at(10, &vec![1; 40_000].into()).unwrap();
        spool.file.as_ref().unwrap().write_all_at(&[0], 20_000).unwrap();
        spool.read_at(0, &mut [0; 10_000]).unwrap();
        assert!(spool.read_at(0, &mut [0; 40_000]).is_err());
        assert!(spool.write_at(20_001, &vec![2].into()).is_err());
        assert!(spool.truncate(20_001).is_err());
        let recovery_path = save_for_recovery(spool, 40_010);
        let ranges = std::fs::read_to_string(recovery_path.with_added_extension("ranges"));
        assert_eq!(ranges.unwrap(), "10 16374\n32768 7242\n");
    }

    proptest! {
        #[test]
        fn reads_match_a_model(operations in prop::collection::vec((0..50_000usize, 0..40_000usize, any::<u8>()), 1..40)) {
            let path = tempfile::tempdir().unwrap();
            let mut spool = Spool::new(open_directory(&path, u64::MAX));
            let mut model = vec![None; 90_000];
            for (offset, length, value) in operations {
                if length < 5000 {
                    spool.truncate(offset as u64).unwrap();
                    model[offset..].fill(None);
                } else {
                    spool.write_at(offset as u64, &vec![value; length].into()).unwrap();
                    model[offset..offset + length].fill(Some(value));
                }
            }
            let mut buffer = vec![0; 89_990];
            let gaps = spool.read_at(10, &mut buffer).unwrap();
            let is_stored = |offset| gaps.iter().all(|gap| !gap.contains(&offset));
            let actual: Vec<_> = (10..).zip(buffer).map(|(offset, byte)| is_stored(offset).then_some(byte)).collect();
            prop_assert_eq!(&actual[..], &model[10..]);
        }
    }
}
