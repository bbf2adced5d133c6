//! The chunk store of one peer: its inventory and its space accounting.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use heronfs_proto::codec::encode_record;
use heronfs_proto::{ChunkBitmap, ChunkId, ChunkSize, SegmentId};
use parking_lot::Mutex;
use rustix::fs::StatVfs;

use crate::chunk_file::Trailer;
use crate::error::IoContext;
use crate::files::{
    create_private_directory, ignore_read_only, open_private_file, remove_optional_file,
    sync_directory, write_file_atomically,
};
use crate::inspect::{StoredChunk, check_chunk_formats};
use crate::inventory::Inventory;
use crate::layout::{
    CHUNK_DIRECTORY, FORMAT_FILE, METADATA_LOG_FILE, PARTIAL_SUFFIX, check_format,
    format_chunk_name, format_marker_name, scan_chunk_directory,
};
use crate::metadata_log::MetadataLog;
use crate::quota::Quota;
use crate::recent_hashes::RecentHashes;
use crate::spare_files::{SpareFiles, recover_partial_file};
use crate::{ChunkFile, StoreError};

/// Chunks leave this much of the file system free (a twentieth of a smaller one), so that the
/// index can still commit deletes when chunks have filled the disk.
const RESERVED_FREE_BYTES: u64 = 256 << 20;
/// Chunks leave at least this share of the inodes free.
const MIN_RESERVED_INODE_SHARE: f64 = 0.05;
/// The assumed allocation unit of the file system.
const ALLOCATION_UNIT_BYTES: u64 = 4096;

/// The settings of a [`Store`].
#[derive(Clone, Copy, Debug)]
pub struct StoreOptions {
    /// The chunk size of the cluster.
    pub chunk_size: ChunkSize,
    /// The most disk space that chunks may use. With `None`, only the file system limits it.
    pub capacity_bytes: Option<u64>,
}

/// The space that a [`Store`] uses and may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    /// The number of committed chunks.
    pub chunk_count: u64,
    /// The disk space of committed chunks and of those being written.
    pub used_bytes: u64,
    /// The configured capacity, or less if the file system has less free space, few inodes or a quota.
    pub capacity_bytes: u64,
}

/// The chunks in one data directory, which stays locked until every clone is dropped.
#[derive(Clone, Debug)]
pub struct Store(Arc<Shared>, Option<Generation>);

/// The number of calls of [`Store::forget_all_chunks`].
type Generation = u64;

#[derive(Debug)]
struct Shared {
    options: StoreOptions,
    data_directory: PathBuf,
    chunk_directory: PathBuf,
    locked_directory: File,
    /// The length of each durable chunk. It is never locked across a system call.
    inventory: Mutex<Inventory>,
    /// It changes only while `inventory` is locked.
    generation: AtomicU64,
    /// Held while an inventory entry and its file change together.
    mutation_lock: Mutex<()>,
    recent_hashes: Mutex<RecentHashes>,
    spare_files: Mutex<SpareFiles>,
    used_bytes: AtomicU64,
    quota: Quota,
    reserve_bytes: AtomicU64,
    evictable_bytes: AtomicU64,
    next_partial_number: AtomicU64,
    metadata_log: Mutex<MetadataLog>,
}

impl Drop for Shared {
    /// A child that another thread has forked shares the lock until its `exec`, so a close may not end it.
    fn drop(&mut self) {
        let _ = self.locked_directory.unlock();
    }
}

/// Returns the disk space of a chunk file with `length` bytes of data.
pub(crate) fn get_footprint(length: u32) -> u64 {
    (u64::from(length) + Trailer::get_max_bytes(length) as u64)
        .next_multiple_of(ALLOCATION_UNIT_BYTES)
}

/// Returns the space that further chunks of `mean_footprint` bytes each may use.
fn compute_free_bytes(statistics: &StatVfs, reserve_bytes: u64, mean_footprint: u64) -> u64 {
    let total_bytes = statistics.f_blocks.saturating_mul(statistics.f_frsize);
    let reserve_bytes = RESERVED_FREE_BYTES.min(total_bytes / 20).max(reserve_bytes);
    let available_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
    let free_bytes = available_bytes.saturating_sub(reserve_bytes);
    // A file system without a limit on inodes, such as btrfs, reports none.
    if statistics.f_files == 0 {
        return free_bytes;
    }
    let reserved_share = (reserve_bytes as f64 / total_bytes as f64).max(MIN_RESERVED_INODE_SHARE);
    let reserved_inode_count = (statistics.f_files as f64 * reserved_share) as u64;
    let free_inode_count = statistics.f_favail.saturating_sub(reserved_inode_count);
    free_bytes.min(free_inode_count.saturating_mul(mean_footprint))
}

fn lock_directory(path: &Path) -> Result<File, StoreError> {
    let directory = File::open(path).with_context("open", path)?;
    match directory.try_lock() {
        Ok(()) => Ok(directory),
        Err(TryLockError::WouldBlock) => Err(StoreError::Locked(path.to_owned())),
        Err(TryLockError::Error(error)) => Err(error).with_context("lock", path),
    }
}

impl Store {
    /// Creates or opens `data_directory`, locks it, recovers or removes partial files and reads the inventory,
    /// which omits withdrawn files. Call it before anything else writes to the directory. A
    /// directory that has been opened before may be read-only.
    pub fn open(data_directory: &Path, options: StoreOptions) -> Result<Self, StoreError> {
        create_private_directory(data_directory)?;
        let locked_directory = lock_directory(data_directory)?;
        if !check_format(data_directory)? {
            check_chunk_formats(data_directory)?;
            write_file_atomically(&data_directory.join(FORMAT_FILE), &encode_record(&()))?;
        }
        let chunk_directory = data_directory.join(CHUNK_DIRECTORY);
        create_private_directory(&chunk_directory)?;
        let mut listing = scan_chunk_directory(&chunk_directory, |_| true)?;
        let mut next_partial_number = 0;
        for path in &listing.partial_paths {
            listing.chunks.extend(recover_partial_file(path)?.map(|it| (it.chunk_id, it.length)));
            // A file that has stayed may be a chunk, and must not be overwritten.
            let number = path.file_stem().and_then(|stem| stem.to_str()?.parse::<u32>().ok());
            next_partial_number = next_partial_number.max(number.map_or(0, |it| u64::from(it) + 1));
        }
        listing.chunks.sort_unstable();
        listing.chunks.dedup();
        listing.chunks.retain(|chunk| !listing.marked_chunks.remove(chunk));
        for (chunk_id, length) in listing.marked_chunks {
            let path = chunk_directory.join(format_marker_name(chunk_id, length));
            ignore_read_only(remove_optional_file(&path))?;
        }
        let metadata_log = MetadataLog::open(data_directory.join(METADATA_LOG_FILE))?;
        // A killed process may have created entries that it did not fsync.
        ignore_read_only(sync_directory(&chunk_directory).and(sync_directory(data_directory)))?;
        let mut inventory = Inventory::new(options.chunk_size.bytes() as u32);
        let mut used_bytes = 0;
        for (chunk_id, length) in listing.chunks {
            used_bytes += get_footprint(length);
            used_bytes -= inventory.insert_chunk(chunk_id, length).map_or(0, get_footprint);
        }
        let shared = Shared {
            options,
            data_directory: data_directory.to_owned(),
            chunk_directory,
            locked_directory,
            used_bytes: AtomicU64::new(used_bytes),
            inventory: Mutex::new(inventory),
            generation: AtomicU64::new(0),
            mutation_lock: Mutex::new(()),
            recent_hashes: Mutex::default(),
            spare_files: Mutex::default(),
            quota: Quota::new(),
            reserve_bytes: AtomicU64::new(0),
            evictable_bytes: AtomicU64::new(0),
            next_partial_number: AtomicU64::new(next_partial_number),
            metadata_log: Mutex::new(metadata_log),
        };
        Ok(Self(Arc::new(shared), None))
    }

    /// Returns a clone that cannot change the inventory after the next [`Self::forget_all_chunks`].
    /// An operation that hangs until then leaves at most a file for [`Self::restore_chunk`].
    pub fn pin_generation(&self) -> Self {
        Self(self.0.clone(), Some(self.0.generation.load(Ordering::Relaxed)))
    }

    /// Locks the inventory for a change, unless this clone is pinned to an earlier generation.
    fn lock_current_inventory(&self) -> Option<parking_lot::MutexGuard<'_, Inventory>> {
        let inventory = self.0.inventory.lock();
        let generation = self.0.generation.load(Ordering::Relaxed);
        self.1.is_none_or(|pinned| pinned == generation).then_some(inventory)
    }

    /// Returns the chunk size of the cluster.
    pub fn chunk_size(&self) -> ChunkSize {
        self.0.options.chunk_size
    }

    /// Returns the disk space of a chunk of that size.
    pub fn get_max_chunk_footprint(&self) -> u64 {
        get_footprint(self.chunk_size().bytes() as u32)
    }

    /// Returns the durable chunks of each segment, from memory.
    pub fn get_inventory(&self) -> BTreeMap<SegmentId, ChunkBitmap> {
        self.0.inventory.lock().build_bitmaps()
    }

    /// Returns the first `max_count` durable chunks after `cursor` in increasing order, from memory.
    pub fn list_chunks_after(&self, cursor: Option<ChunkId>, max_count: usize) -> Vec<ChunkId> {
        self.0.inventory.lock().list_chunks_after(cursor, max_count)
    }

    /// Returns the last durable chunk before `cursor`, or the last of all without one, from memory.
    pub fn find_chunk_before(&self, cursor: Option<ChunkId>) -> Option<ChunkId> {
        self.0.inventory.lock().find_chunk_before(cursor)
    }

    /// Returns the length of `chunk_id` if it is durable, from memory.
    pub fn get_chunk_length(&self, chunk_id: ChunkId) -> Option<u32> {
        self.0.inventory.lock().get_length(chunk_id)
    }

    /// Makes chunks leave at least `reserve_bytes` of the file system free for other users, and the
    /// same share of its inodes.
    pub fn set_reserve(&self, reserve_bytes: u64) {
        self.0.reserve_bytes.store(reserve_bytes, Ordering::Relaxed);
    }

    /// Returns the argument of [`Self::set_reserve`].
    pub fn get_reserve(&self) -> u64 {
        self.0.reserve_bytes.load(Ordering::Relaxed)
    }

    /// Counts `evictable_bytes` as free, because a cache gives them up as the file system fills.
    pub fn set_evictable_bytes(&self, evictable_bytes: u64) {
        self.0.evictable_bytes.store(evictable_bytes, Ordering::Relaxed);
    }

    /// Returns the used space and the capacity, at the cost of one `fstatvfs`.
    pub fn get_usage(&self) -> Usage {
        let used_bytes = self.0.used_bytes.load(Ordering::Relaxed);
        let chunk_count = self.0.inventory.lock().count_chunks();
        let free_bytes = self.measure_free_bytes();
        // Without free space the cache has not yielded yet, and a chunk would use the reserve.
        let evictable_bytes = self.0.evictable_bytes.load(Ordering::Relaxed);
        let free_bytes =
            if free_bytes > 0 { free_bytes.saturating_add(evictable_bytes) } else { 0 };
        Usage {
            chunk_count,
            used_bytes,
            capacity_bytes: used_bytes.saturating_add(free_bytes).min(self.get_capacity_limit()),
        }
    }

    /// Returns the space that the file system reports as free for further chunks.
    pub(crate) fn measure_free_bytes(&self) -> u64 {
        let used_bytes = self.0.used_bytes.load(Ordering::Relaxed);
        let chunk_count = self.0.inventory.lock().count_chunks();
        let mean_footprint =
            used_bytes.checked_div(chunk_count).unwrap_or(self.chunk_size().bytes());
        let reserve_bytes = self.get_reserve();
        rustix::fs::fstatvfs(&self.0.locked_directory)
            .map_or(0, |statistics| compute_free_bytes(&statistics, reserve_bytes, mean_footprint))
    }

    pub(crate) fn get_quota(&self) -> &Quota {
        &self.0.quota
    }

    /// Opens a durable chunk and checks its trailer, but not its data.
    pub fn open_chunk(&self, chunk_id: ChunkId) -> Result<ChunkFile, StoreError> {
        let length = self.get_chunk_length(chunk_id).ok_or(StoreError::NotFound(chunk_id))?;
        ChunkFile::open(self.get_chunk_path(chunk_id, length), chunk_id, length)
    }

    pub(crate) fn lock_recent_hashes(&self) -> parking_lot::MutexGuard<'_, RecentHashes> {
        self.0.recent_hashes.lock()
    }

    pub(crate) fn lock_spare_files(&self) -> parking_lot::MutexGuard<'_, SpareFiles> {
        self.0.spare_files.lock()
    }

    /// Re-hashes a chunk from the disk. A corrupt chunk stays until the caller deletes it.
    pub fn verify_chunk(&self, chunk_id: ChunkId) -> Result<(), StoreError> {
        self.prepare_read(chunk_id, 0..u32::MAX)?.verify_chunk()
    }

    /// Deletes a chunk, and returns whether it was stored. It leaves the inventory even if the
    /// unlink fails. A power failure can undo the deletion, which only adds a copy.
    pub fn delete_chunk(&self, chunk_id: ChunkId) -> Result<bool, StoreError> {
        let _guard = self.0.mutation_lock.lock();
        let Some(length) = self.remove_from_inventory(chunk_id) else { return Ok(false) };
        remove_optional_file(&self.get_chunk_path(chunk_id, length))?;
        Ok(true)
    }

    /// Removes the file of `chunk`, which has failed its re-hash, unless the inventory has it. A
    /// concurrent write of the chunk fails if this removes its file.
    pub fn remove_corrupt_file(&self, chunk: &StoredChunk) -> Result<(), StoreError> {
        let _guard = self.0.mutation_lock.lock();
        if self.get_chunk_length(chunk.chunk_id) != Some(chunk.length) {
            remove_optional_file(&chunk.path)?;
            self.remove_marker(chunk.chunk_id, chunk.length);
        }
        Ok(())
    }

    /// Removes a chunk from the inventory, and returns whether it was there. Its file stays for
    /// [`Self::restore_chunk`], and a marker keeps it out of the inventory of the next start.
    /// [`Self::persist_withdrawals`] must follow.
    pub fn forget_chunk(&self, chunk_id: ChunkId) -> bool {
        let _guard = self.0.mutation_lock.lock();
        let Some(length) = self.remove_from_inventory(chunk_id) else { return false };
        // `persist_withdrawals` tries again, and reports the error.
        let _ = self.create_marker(chunk_id, length);
        true
    }

    /// Removes a chunk from the inventory without accessing the disk, and returns its length if it
    /// was there. Its file stays for [`Self::restore_chunk`], and for the next start.
    pub fn remove_from_inventory(&self, chunk_id: ChunkId) -> Option<u32> {
        let length = self.lock_current_inventory()?.remove_chunk(chunk_id)?;
        self.release_space(get_footprint(length));
        Some(length)
    }

    /// Empties the inventory of a failed disk without accessing it, and returns the chunks. Their
    /// files stay for [`Self::restore_chunk`], and for the next start.
    pub fn forget_all_chunks(&self) -> Vec<ChunkId> {
        let empty = Inventory::new(self.chunk_size().bytes() as u32);
        let inventory = {
            let mut inventory = self.0.inventory.lock();
            self.0.generation.fetch_add(1, Ordering::Relaxed);
            std::mem::replace(&mut *inventory, empty)
        };
        let chunk_ids = inventory.list_chunks_after(None, usize::MAX);
        let lengths = chunk_ids.iter().filter_map(|&chunk_id| inventory.get_length(chunk_id));
        self.release_space(lengths.map(get_footprint).sum());
        chunk_ids
    }

    /// Marks those of `chunks` that are not in the inventory as withdrawn, and makes all markers and
    /// deletions durable. It is separate so that one fsync covers many withdrawals.
    pub fn persist_withdrawals(&self, chunks: &[StoredChunk]) -> Result<(), StoreError> {
        let result = chunks.iter().try_for_each(|&StoredChunk { chunk_id, length, .. }| {
            let _guard = self.0.mutation_lock.lock();
            let is_counted = self.get_chunk_length(chunk_id) == Some(length);
            if is_counted { Ok(()) } else { self.create_marker(chunk_id, length) }
        });
        sync_directory(&self.0.chunk_directory).and(result)
    }

    /// Does nothing if the chunk has no file.
    fn create_marker(&self, chunk_id: ChunkId, length: u32) -> Result<(), StoreError> {
        match self.get_chunk_path(chunk_id, length).symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            _ => open_private_file(&self.get_marker_path(chunk_id, length), false).map(drop),
        }
    }

    /// A marker that remains only costs a re-hash after the next start.
    fn remove_marker(&self, chunk_id: ChunkId, length: u32) {
        let _ = remove_optional_file(&self.get_marker_path(chunk_id, length));
    }

    fn get_marker_path(&self, chunk_id: ChunkId, length: u32) -> PathBuf {
        self.0.chunk_directory.join(format_marker_name(chunk_id, length))
    }

    /// Reads the metadata of every segment. After a crash or corruption it can be an earlier state.
    pub fn load_segment_metadata(&self) -> Result<BTreeMap<SegmentId, Vec<u8>>, StoreError> {
        self.0.metadata_log.lock().load()
    }

    /// Sets the metadata of a segment, or removes it if `value` is `None`. The update survives a
    /// process crash at once, and a power failure after [`Self::sync_segment_metadata`] or the
    /// kernel's writeback.
    pub fn set_segment_metadata(
        &self,
        segment_id: SegmentId,
        value: Option<&[u8]>,
    ) -> Result<(), StoreError> {
        self.0.metadata_log.lock().append(segment_id, value)
    }

    /// Makes all earlier metadata updates durable.
    pub fn sync_segment_metadata(&self) -> Result<(), StoreError> {
        self.0.metadata_log.lock().sync()
    }

    /// Returns the path of the data directory, and the directory that was locked at that path.
    pub(crate) fn data_directory(&self) -> (&Path, &File) {
        (&self.0.data_directory, &self.0.locked_directory)
    }

    /// Returns the path of the directory with the chunk files.
    pub fn chunk_directory(&self) -> &Path {
        &self.0.chunk_directory
    }

    pub(crate) fn get_chunk_path(&self, chunk_id: ChunkId, length: u32) -> PathBuf {
        self.0.chunk_directory.join(format_chunk_name(chunk_id, length))
    }

    pub(crate) fn allocate_partial_path(&self) -> PathBuf {
        let number = self.0.next_partial_number.fetch_add(1, Ordering::Relaxed);
        self.0.chunk_directory.join(format!("{number}{PARTIAL_SUFFIX}"))
    }

    pub(crate) fn reserve_space(&self, bytes: u64) -> Result<(), StoreError> {
        let usage = self.get_usage();
        if usage.used_bytes >= usage.capacity_bytes {
            return Err(self.build_full_error());
        }
        let limit = self.get_capacity_limit();
        let add_bytes = |used_bytes| Some(used_bytes + bytes).filter(|sum| *sum <= limit);
        let result =
            self.0.used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_bytes);
        result.map(drop).map_err(|_| self.build_full_error())
    }

    pub(crate) fn release_space(&self, bytes: u64) {
        self.0.used_bytes.fetch_sub(bytes, Ordering::Relaxed);
    }

    /// Adds a chunk to the inventory, after the fsyncs of its file and of a directory entry for it.
    pub(crate) fn publish_chunk(&self, chunk_id: ChunkId, length: u32) -> Result<(), StoreError> {
        let _guard = self.0.mutation_lock.lock();
        // The deletion of an earlier copy may have removed the file since the rename.
        if !self.get_chunk_path(chunk_id, length).exists() {
            return Err(StoreError::NotFound(chunk_id));
        }
        self.remove_marker(chunk_id, length);
        let mut inventory = self.lock_current_inventory().ok_or(StoreError::NotFound(chunk_id))?;
        self.0.used_bytes.fetch_add(get_footprint(length), Ordering::Relaxed);
        let Some(old_length) = inventory.insert_chunk(chunk_id, length) else { return Ok(()) };
        drop(inventory);
        self.release_space(get_footprint(old_length));
        if old_length != length {
            remove_optional_file(&self.get_chunk_path(chunk_id, old_length))?;
        }
        Ok(())
    }

    fn get_capacity_limit(&self) -> u64 {
        self.0.options.capacity_bytes.unwrap_or(u64::MAX).min(self.0.quota.get_limit())
    }

    fn build_full_error(&self) -> StoreError {
        StoreError::Full { path: self.0.chunk_directory.clone() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserve_applies_to_bytes_and_to_inodes() {
        let mut statistics = rustix::fs::statvfs(".").unwrap();
        (statistics.f_frsize, statistics.f_blocks, statistics.f_bavail) = (1000, 1000, 600);
        let mut compute = |inode_count, free_inode_count| {
            (statistics.f_files, statistics.f_favail) = (inode_count, free_inode_count);
            compute_free_bytes(&statistics, 100_000, 1000)
        };
        assert_eq!(compute(0, 0), 500_000);
        assert_eq!(compute(2000, 1000), 500_000);
        assert_eq!(compute(2000, 203), 3000);
        assert_eq!(compute(2000, 150), 0);
    }
}
