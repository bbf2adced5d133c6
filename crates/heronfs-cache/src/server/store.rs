//! The cache directory: one sparse file for each chunk, with each record at a fixed offset.
//!
//! Nothing is fsynced or trusted. A reader verifies every block, and reports a bad one.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, IoSlice};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use heronfs_exchange::Block;
use heronfs_proto::{BlobId, ChunkId, ChunkSize};
use parking_lot::{Mutex, MutexGuard};
use rustix::fs::{AtFlags, Mode, OFlags, ResolveFlags, SeekFrom, openat2};

use super::CacheConfig;
use super::inventory::Inventory;
use crate::record::{HEADER_BYTES, RECORD_BYTES, encode_header};

/// The default size is a tenth of the file system, and at most this.
const MAX_DEFAULT_SIZE_BYTES: u64 = 50 << 30;
/// The cache leaves this much free beyond the reserve (a twentieth of a smaller file system), so
/// that replicas and the owner's files can grow while it shrinks.
const MAX_HEADROOM_BYTES: u64 = 2 << 30;
/// An update of the access time would turn a hit in memory into a disk write.
const OPEN_FLAGS: OFlags = OFlags::CLOEXEC.union(OFlags::NOFOLLOW).union(OFlags::NOATIME);

pub(super) struct Store {
    path: PathBuf,
    /// Locked, and the base of every file name, so that nobody can substitute another directory.
    directory: Mutex<std::sync::Arc<File>>,
    size_bytes: u64,
    min_free_bytes: u64,
    /// It is never locked across a system call.
    inventory: Mutex<Inventory>,
    /// Held while an entry of the inventory and its file change together.
    mutation_lock: Mutex<()>,
}

/// Creates `path` if necessary, and locks it. Fails unless it is a directory of this user.
fn lock_private_directory(path: &Path) -> io::Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let flags = libc::O_DIRECTORY | libc::O_NOFOLLOW;
    let directory = File::options().read(true).custom_flags(flags).open(path)?;
    let (owner_id, user_id) = (directory.metadata()?.uid(), rustix::process::geteuid().as_raw());
    if owner_id != user_id {
        return Err(io::Error::other(format!("its owner is user {owner_id}, expected {user_id}")));
    }
    directory.set_permissions(Permissions::from_mode(0o700))?;
    directory.try_lock()?;
    Ok(directory)
}

fn has_min_length(file: &File, min_bytes: u64) -> bool {
    file.metadata().is_ok_and(|metadata| metadata.len() >= min_bytes)
}

fn format_name(chunk_id: ChunkId) -> String {
    format!("{}_{}.blocks", chunk_id.blob_id, chunk_id.index)
}

fn parse_name(name: &str) -> Option<ChunkId> {
    let (blob_id, index) = name.strip_suffix(".blocks")?.split_once('_')?;
    let chunk_id = ChunkId { blob_id: blob_id.parse().ok()?, index: index.parse().ok()? };
    (format_name(chunk_id) == name).then_some(chunk_id)
}

/// Returns the offset of a block's record in its chunk's file.
pub(super) fn get_record_offset(leaf_index: u32) -> u64 {
    u64::from(leaf_index) * RECORD_BYTES as u64
}

impl Store {
    /// Opens the directory with an empty inventory, which [`Self::scan_directory`] fills.
    pub fn open(config: &CacheConfig) -> io::Result<Self> {
        let directory = lock_private_directory(&config.directory)?;
        let statistics = rustix::fs::fstatvfs(&directory)?;
        let disk_bytes = statistics.f_blocks.saturating_mul(statistics.f_frsize);
        let size_bytes = config.size_bytes.unwrap_or((disk_bytes / 10).min(MAX_DEFAULT_SIZE_BYTES));
        let headroom_bytes = (disk_bytes / 20).min(MAX_HEADROOM_BYTES);
        Ok(Self {
            path: config.directory.clone(),
            directory: Mutex::new(directory.into()),
            size_bytes,
            min_free_bytes: config.reserve_bytes.saturating_add(headroom_bytes),
            inventory: Mutex::new(Inventory::new(size_bytes)),
            mutation_lock: Mutex::new(()),
        })
    }

    pub fn lock_inventory(&self) -> MutexGuard<'_, Inventory> {
        self.inventory.lock()
    }

    /// Adds the files of an earlier process to the inventory, each up to its first hole.
    pub fn scan_directory(&self, chunk_size: ChunkSize) -> io::Result<()> {
        for entry in fs::read_dir(&self.path)? {
            let Some(chunk_id) = entry?.file_name().to_str().and_then(parse_name) else { continue };
            let _guard = self.mutation_lock.lock();
            let is_known = self.lock_inventory().contains_chunk(chunk_id);
            if !is_known && self.adopt_file(chunk_id, chunk_size).is_err() {
                self.unlink_file(chunk_id);
            }
            self.unlink_evicted_files();
        }
        Ok(())
    }

    fn adopt_file(&self, chunk_id: ChunkId, chunk_size: ChunkSize) -> io::Result<()> {
        let file = self.open_file(chunk_id, OFlags::RDWR)?;
        let mut length = rustix::fs::seek(&file, SeekFrom::Hole(0))?;
        if length < file.metadata()?.len() {
            length -= length % RECORD_BYTES as u64;
            file.set_len(length)?;
        }
        let leaf_count = length.div_ceil(RECORD_BYTES as u64);
        let data_bytes = length.saturating_sub(leaf_count * HEADER_BYTES as u64);
        if data_bytes == 0 || leaf_count > chunk_size.block_count().into() {
            return Err(io::ErrorKind::InvalidData.into());
        }
        self.lock_inventory().insert_leaves(chunk_id, 0..leaf_count as u32, data_bytes as u32);
        Ok(())
    }

    fn open_file(&self, chunk_id: ChunkId, flags: OFlags) -> io::Result<File> {
        let (directory, mode) = (self.directory.lock().clone(), Mode::RUSR | Mode::WUSR);
        Ok(rustix::fs::openat(directory, format_name(chunk_id), flags | OPEN_FLAGS, mode)?.into())
    }

    /// Like [`Self::open_chunk`], but it removes nothing, and fails instead of waiting for the disk.
    pub fn open_cached_chunk(&self, chunk_id: ChunkId, min_bytes: u64) -> Option<File> {
        let (directory, name) = (self.directory.lock().clone(), format_name(chunk_id));
        let file = openat2(directory, name, OPEN_FLAGS, Mode::empty(), ResolveFlags::CACHED);
        Some(file.ok()?.into()).filter(|file| has_min_length(file, min_bytes))
    }

    /// Opens the file of a chunk. If it is missing or has fewer than `min_bytes`, this removes the
    /// chunk and returns `None`.
    pub fn open_chunk(&self, chunk_id: ChunkId, min_bytes: u64) -> Option<File> {
        let file = self.open_file(chunk_id, OFlags::RDONLY).ok();
        let file = file.filter(|file| has_min_length(file, min_bytes));
        if file.is_none() {
            self.remove_chunk(chunk_id);
        }
        file
    }

    /// Writes those of `blocks`, which start at `first_leaf`, that are new to the page cache.
    pub fn write_blocks(
        &self,
        chunk_id: ChunkId,
        first_leaf: u32,
        blocks: &[Block],
    ) -> io::Result<()> {
        let _guard = self.mutation_lock.lock();
        let leaves = self.lock_inventory().get_leaves(chunk_id);
        let new_blocks: Vec<_> =
            (first_leaf..).zip(blocks).filter(|(index, _)| !leaves.contains(*index)).collect();
        let mut runs = new_blocks.chunk_by(|left, right| left.0 + 1 == right.0);
        runs.try_for_each(|run| self.write_run(chunk_id, run)).inspect_err(|_| {
            self.lock_inventory().remove_chunk(chunk_id);
            self.unlink_file(chunk_id);
        })
    }

    fn write_run(&self, chunk_id: ChunkId, run: &[(u32, &Block)]) -> io::Result<()> {
        let is_known = self.lock_inventory().contains_chunk(chunk_id);
        let flags = if is_known { OFlags::empty() } else { OFlags::CREATE | OFlags::TRUNC };
        let file = self.open_file(chunk_id, OFlags::WRONLY | flags)?;
        let headers: Vec<_> = run.iter().map(|(_, block)| encode_header(block)).collect();
        let slices: Vec<_> = (headers.iter().zip(run))
            .flat_map(|(header, (_, block))| [IoSlice::new(header), IoSlice::new(&block.data)])
            .collect();
        let leaves = run[0].0..run[0].0 + run.len() as u32;
        let data_bytes: usize = run.iter().map(|(_, block)| block.data.len()).sum();
        let written_bytes = rustix::io::pwritev(&file, &slices, get_record_offset(leaves.start))?;
        if written_bytes < data_bytes + run.len() * HEADER_BYTES {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.lock_inventory().insert_leaves(chunk_id, leaves, data_bytes as u32);
        self.unlink_evicted_files();
        Ok(())
    }

    /// Returns the length of the blocks that the chunk had.
    pub fn remove_chunk(&self, chunk_id: ChunkId) -> u64 {
        let _guard = self.mutation_lock.lock();
        let data_bytes = self.lock_inventory().remove_chunk(chunk_id);
        self.unlink_file(chunk_id);
        data_bytes
    }

    /// Returns the length of the removed blocks.
    pub fn remove_blobs(&self, is_removed: impl Fn(BlobId) -> bool) -> u64 {
        let chunk_ids: Vec<_> = (self.lock_inventory().iter_chunks())
            .filter_map(|(chunk_id, _)| is_removed(chunk_id.blob_id).then_some(chunk_id))
            .collect();
        chunk_ids.into_iter().map(|chunk_id| self.remove_chunk(chunk_id)).sum()
    }

    /// Fits the capacity to the free space, and recreates the directory if it was deleted.
    pub fn update_capacity(&self) -> io::Result<()> {
        let mut directory = self.directory.lock().clone();
        if directory.metadata()?.nlink() == 0 {
            self.remove_blobs(|_| true);
            DirBuilder::new().mode(0o700).create(&self.path).ok();
            fs::metadata(&self.path)?;
            directory = lock_private_directory(&self.path)?.into();
            *self.directory.lock() = directory.clone();
        }
        let _guard = self.mutation_lock.lock();
        let statistics = rustix::fs::fstatvfs(directory)?;
        let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
        let mut inventory = self.lock_inventory();
        let usable_bytes = free_bytes.saturating_add(inventory.get_charged_bytes());
        let capacity_bytes = usable_bytes.saturating_sub(self.min_free_bytes).min(self.size_bytes);
        if capacity_bytes != inventory.get_capacity() {
            inventory.set_capacity(capacity_bytes);
        }
        drop(inventory);
        self.unlink_evicted_files();
        Ok(())
    }

    fn unlink_evicted_files(&self) {
        let chunk_ids = self.lock_inventory().take_evicted_chunks();
        chunk_ids.into_iter().for_each(|chunk_id| self.unlink_file(chunk_id));
    }

    /// A file that remains is adopted or removed at the next start.
    fn unlink_file(&self, chunk_id: ChunkId) {
        let directory = self.directory.lock().clone();
        let _ = rustix::fs::unlinkat(directory, format_name(chunk_id), AtFlags::empty());
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::{BLOCK_BYTES, VolumeId};

    use super::*;

    const BLOB_ID: BlobId = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 0 };

    fn open_store(directory: &Path, reserve_bytes: u64) -> io::Result<Store> {
        let directory = directory.join("cache");
        let store =
            Store::open(&CacheConfig { directory, size_bytes: Some(64 << 20), reserve_bytes })?;
        store.scan_directory(ChunkSize::DEFAULT)?;
        Ok(store)
    }

    fn write_block(store: &Store, index: u32, leaf_index: u32, length: usize) {
        let block = Block { data: vec![1; length].into(), leaf_count: 64, proof: Vec::new() };
        store.write_blocks(ChunkId { blob_id: BLOB_ID, index }, leaf_index, &[block]).unwrap();
    }

    fn list_chunks(store: &Store) -> Vec<(u32, u64)> {
        let inventory = store.lock_inventory();
        let mut chunks: Vec<_> =
            inventory.iter_chunks().map(|(id, bytes)| (id.index, bytes)).collect();
        chunks.sort_unstable();
        chunks
    }

    #[test]
    fn restart_keeps_the_blocks_before_the_first_hole_of_each_file() {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path(), 0).unwrap();
        for (index, leaf_index) in [(0, 0), (0, 0), (0, 5), (1, 3), (2, 0)] {
            write_block(&store, index, leaf_index, BLOCK_BYTES);
        }
        write_block(&store, 2, 1, 10);
        assert_eq!(list_chunks(&store), [(0, 131_072), (1, 65_536), (2, 65_546)]);
        assert!(open_store(directory.path(), 0).is_err(), "the directory is locked");
        drop(store);
        let store = open_store(directory.path(), 0).unwrap();
        assert_eq!(list_chunks(&store), [(0, 65_536), (2, 65_546)]);
    }

    #[test]
    fn reserve_above_the_free_space_empties_the_directory() {
        let directory = tempfile::tempdir().unwrap();
        write_block(&open_store(directory.path(), 0).unwrap(), 0, 0, BLOCK_BYTES);
        let store = open_store(directory.path(), u64::MAX).unwrap();
        store.update_capacity().unwrap();
        write_block(&store, 1, 0, BLOCK_BYTES);
        assert_eq!(fs::read_dir(&store.path).unwrap().count(), 0);
    }

    #[test]
    fn deleted_directory_is_recreated_privately_and_a_symbolic_link_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path(), 0).unwrap();
        write_block(&store, 0, 0, BLOCK_BYTES);
        fs::remove_dir_all(&store.path).unwrap();
        store.update_capacity().unwrap();
        write_block(&store, 1, 0, 10);
        assert_eq!(list_chunks(&store), [(1, 10)]);
        assert_eq!(fs::metadata(&store.path).unwrap().mode() & 0o777, 0o700);

        fs::remove_dir_all(&store.path).unwrap();
        std::os::unix::fs::symlink(directory.path(), &store.path).unwrap();
        assert!(open_store(directory.path(), 0).is_err());
    }
}
