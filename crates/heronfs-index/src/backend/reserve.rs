//! Disk space that is set aside for the index, in case other data fills the file system.
//!
//! The space is in a file of its own, because on a copy-on-write file system an overwrite needs
//! free space too, and cannot use blocks that are preallocated in the database file.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use heronfs_proto::consensus::AcceptedWrites;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};

use super::file::{open_private_file, sync_parent_directory};
use super::is_out_of_space;

/// The reserve is allocated and released in steps of this size. btrfs frees only whole extents.
pub(super) const STEP_BYTES: u64 = 1 << 20;
/// The target size is this plus the size of the database. A removal retains its file's version,
/// so the removal of all files adds about as many records as there were.
const BASE_BYTES: u64 = 12 << 20;
/// Beyond this size, only a sixteenth of the database counts. Its files can then be removed in parts,
/// with the expiry of their versions in between.
const FULLY_RESERVED_BYTES: u64 = 64 << 20;
/// The last part is kept for elections, recoveries and the expiry of retained versions.
const MIN_BYTES: u64 = 4 << 20;
/// The reserve grows only into free space beyond this, so that it does not take back a release.
const MIN_FREE_BYTES: u64 = 4 << 20;
const GROWTH_FREE_BYTES: u64 = MIN_FREE_BYTES + STEP_BYTES;

/// The file that holds the space.
#[derive(Debug)]
pub(super) struct Reserve {
    path: PathBuf,
    /// The target size that the file is known to have, or 0. It saves system calls in each flush.
    /// The lock is held while the file is resized.
    reached_bytes: Mutex<u64>,
    /// A write has lacked space since the target size was last reached.
    has_lacked_space: AtomicBool,
}

impl Reserve {
    pub(super) fn new(path: PathBuf) -> Self {
        Self { path, reached_bytes: Mutex::new(0), has_lacked_space: AtomicBool::new(false) }
    }

    /// Gives one step back to the file system. Returns `false` if the reserve is empty.
    pub(super) fn release_step(&self) -> io::Result<bool> {
        let mut reached_bytes = self.reached_bytes.lock();
        *reached_bytes = 0;
        self.has_lacked_space.store(true, Ordering::Relaxed);
        let file = open_private_file(&self.path)?;
        let length = file.metadata()?.len();
        match file.set_len(length.saturating_sub(STEP_BYTES)) {
            // At its quota, btrfs refuses a truncation and permits an unlink.
            Err(error) if is_out_of_space(&error) => {
                drop(file);
                std::fs::remove_file(&self.path)?;
                sync_parent_directory(&self.path)?;
            }
            result => result.and_then(|()| file.sync_all())?,
        }
        Ok(length > 0)
    }

    /// Resizes the reserve for `database`, and returns the writes for which space is left.
    pub(super) fn resize_for(&self, database: &File) -> io::Result<AcceptedWrites> {
        let target_bytes = compute_target_bytes(count_allocated_bytes(database)?);
        let mut reached_bytes = self.reached_bytes.lock();
        if *reached_bytes == target_bytes {
            return Ok(AcceptedWrites::All);
        }
        // Without a free inode, or without `fallocate`, only the free space counts.
        let reserved_bytes = self.resize_file(target_bytes).unwrap_or(0);
        *reached_bytes = if reserved_bytes >= target_bytes { target_bytes } else { 0 };
        self.has_lacked_space.fetch_and(*reached_bytes == 0, Ordering::Relaxed);
        Ok(match reserved_bytes + self.count_usable_bytes(database)? {
            usable_bytes if usable_bytes < MIN_BYTES => AcceptedWrites::None,
            usable_bytes if usable_bytes < target_bytes / 2 => AcceptedWrites::Removals,
            _ => AcceptedWrites::All,
        })
    }

    /// Returns by how much the reserve and the free space exceed what every kind of write needs.
    pub(super) fn count_spare_bytes(&self, database: &File) -> io::Result<u64> {
        let reserved_bytes = match *self.reached_bytes.lock() {
            0 => self.path.metadata().map_or(0, |metadata| metadata.len()),
            reached_bytes => reached_bytes,
        };
        let required_bytes = compute_target_bytes(count_allocated_bytes(database)?) / 2;
        Ok((reserved_bytes + count_free_bytes(database)?).saturating_sub(required_bytes))
    }

    /// Returns the size of the reserve, which is less than `target_bytes` if space is short.
    fn resize_file(&self, target_bytes: u64) -> io::Result<u64> {
        let file = open_private_file(&self.path)?;
        let mut length = file.metadata()?.len();
        if length > target_bytes + BASE_BYTES {
            file.set_len(target_bytes)?;
        }
        while length < target_bytes && self.count_usable_bytes(&file)? >= GROWTH_FREE_BYTES {
            if let Err(error) = allocate_step(&file, length) {
                self.has_lacked_space.fetch_or(is_out_of_space(&error), Ordering::Relaxed);
                break;
            }
            length += STEP_BYTES;
        }
        count_allocated_bytes(&file)
    }

    /// Returns the free space beside `file`. After a lack of space it tests the first
    /// [`GROWTH_FREE_BYTES`] with an allocation, because `fstatvfs` does not show every quota.
    fn count_usable_bytes(&self, file: &File) -> io::Result<u64> {
        let free_bytes = count_free_bytes(file)?;
        if free_bytes < GROWTH_FREE_BYTES || !self.has_lacked_space.load(Ordering::Relaxed) {
            return Ok(free_bytes);
        }
        let (path, mut allocated_bytes) = (self.path.with_extension("probe"), 0);
        let result = open_private_file(&path).and_then(|probe| {
            std::fs::remove_file(&path)?;
            while allocated_bytes < GROWTH_FREE_BYTES {
                allocate_step(&probe, allocated_bytes)?;
                allocated_bytes += STEP_BYTES;
            }
            Ok(())
        });
        Ok(if result.is_err_and(|it| is_out_of_space(&it)) { allocated_bytes } else { free_bytes })
    }
}

fn allocate_step(file: &File, offset: u64) -> io::Result<()> {
    Ok(fallocate(file, FallocateFlags::empty(), offset, STEP_BYTES)?)
}

fn compute_target_bytes(database_bytes: u64) -> u64 {
    let excess_bytes = database_bytes.saturating_sub(FULLY_RESERVED_BYTES);
    BASE_BYTES + (database_bytes - excess_bytes + excess_bytes / 16).next_multiple_of(STEP_BYTES)
}

fn count_allocated_bytes(file: &File) -> io::Result<u64> {
    Ok(std::os::unix::fs::MetadataExt::blocks(&file.metadata()?) * 512)
}

fn count_free_bytes(file: &File) -> io::Result<u64> {
    let statistics = fstatvfs(file)?;
    Ok(statistics.f_bavail * statistics.f_frsize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserve_doubles_only_a_small_database() {
        let compute_mebibytes = |size: u64| compute_target_bytes(size << 20) >> 20;
        assert_eq!([0, 64, 800, 40_000].map(compute_mebibytes), [12, 76, 122, 2572]);
    }
}
