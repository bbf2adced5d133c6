//! The index database on a simulated disk.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use heronfs_proto::consensus::AcceptedWrites;
use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use redb::{BackendError, StorageBackend};
use rustix::io::Errno;

use super::{IndexFile, IndexStorage, PAGE_BYTES, split_into_pages};

/// A disk writes this many bytes atomically.
const SECTOR_BYTES: usize = 512;

/// A sparse file whose clones share unchanged pages.
#[derive(Clone, Debug, Default)]
struct Image {
    length: u64,
    pages: BTreeMap<u64, Arc<[u8; PAGE_BYTES]>>,
}

impl Image {
    fn copy_pages(&mut self, source: &Self, page_numbers: impl IntoIterator<Item = u64>) {
        for page_number in page_numbers {
            match source.pages.get(&page_number) {
                Some(page) => self.pages.insert(page_number, page.clone()),
                None => self.pages.remove(&page_number),
            };
        }
    }
}

#[derive(Clone, Debug, Default)]
struct File {
    /// The content as the page cache has it.
    current: Image,
    synced: Image,
    /// The numbers of the pages that the next fsync writes.
    dirty_pages: BTreeSet<u64>,
}

impl File {
    fn copy_synced(&self) -> Self {
        Self { current: self.synced.clone(), synced: self.synced.clone(), ..Self::default() }
    }

    /// Stores random pages and sectors among the unsynced ones. With `is_garbled`, some are noise.
    fn tear_writes(&mut self, random: &mut ChaCha8Rng, is_garbled: bool) {
        let Self { current, synced, dirty_pages } = self;
        if random.random() {
            synced.length = current.length;
        }
        let probability = [0.1, 0.5, 0.9, 1.0][random.random_range(0..4)];
        for number in dirty_pages.range(..synced.length / PAGE_BYTES as u64) {
            let Some(page) = current.pages.get(number) else { continue };
            if random.random_bool(probability) {
                synced.pages.insert(*number, page.clone());
            } else if random.random() {
                let old_page = synced.pages.entry(*number).or_insert(Arc::new([0; PAGE_BYTES]));
                let sectors = Arc::make_mut(old_page).chunks_mut(SECTOR_BYTES);
                for (old, new) in sectors.zip(page.chunks(SECTOR_BYTES)) {
                    if random.random() {
                        old.copy_from_slice(new);
                    } else if is_garbled && random.random_bool(0.1) {
                        random.fill(old);
                    }
                }
            }
        }
        synced.pages.split_off(&(synced.length / PAGE_BYTES as u64));
    }
}

/// The indexes in [`Disk::files`].
const STATE_FILE: usize = 0;
const LOG_FILE: usize = 1;

#[derive(Clone, Debug, Default)]
struct Disk {
    files: [File; 2],
    accepted_writes: AcceptedWrites,
    capacity_bytes: Option<u64>,
    fails_next_sync: bool,
    /// The number of fsyncs that succeed before the power fails.
    remaining_sync_count: Option<u32>,
    /// The number of further reads that fail.
    failing_read_count: u64,
    is_full: bool,
    is_shut_down: bool,
    /// Handles that were opened before the latest power loss fail.
    power_loss_count: u64,
    sync_count: u64,
    read_count: u64,
    written_bytes: u64,
}

/// A simulated disk for tests and the simulator. Clones refer to the same disk.
#[derive(Clone, Debug, Default)]
pub struct MemoryStorage(Arc<Mutex<Disk>>);

impl MemoryStorage {
    fn lock(&self) -> MutexGuard<'_, Disk> {
        self.0.lock()
    }

    /// Makes the disk report the part of `capacity_bytes` that the state file does not use as spare.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.lock().capacity_bytes = Some(capacity_bytes);
    }

    /// Discards every write since the last fsync. Call it before the service is dropped.
    pub fn lose_power(&self) {
        let mut disk = self.lock();
        disk.files = disk.files.each_ref().map(File::copy_synced);
        disk.power_loss_count += 1;
    }

    /// Like [`Self::lose_power`], during one of the first fsyncs of `run_jobs` or after them. Any of the
    /// unsynced pages, and any of their sectors, reach the disk. `seed` selects all of that.
    pub fn lose_power_during(&self, seed: u64, run_jobs: impl FnOnce()) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        self.lock().remaining_sync_count = Some(random.random_range(0..5u32).saturating_sub(2));
        run_jobs();
        let mut disk = self.lock();
        disk.remaining_sync_count = None;
        disk.files[STATE_FILE].tear_writes(&mut random, false);
        disk.files[LOG_FILE].tear_writes(&mut random, true);
        drop(disk);
        self.lose_power();
    }

    /// Returns an independent disk with the fsynced content of this one, like a backup.
    pub fn copy_synced(&self) -> Self {
        let files = self.lock().files.each_ref().map(File::copy_synced);
        Self(Arc::new(Mutex::new(Disk { files, ..Disk::default() })))
    }

    /// Returns an independent disk in the same state, as a process that is killed now leaves it.
    pub fn copy_written(&self) -> Self {
        Self(Arc::new(Mutex::new(self.lock().clone())))
    }

    /// Makes every write fail with `StorageFull` while `is_full`.
    pub fn set_full(&self, is_full: bool) {
        self.lock().is_full = is_full;
    }

    /// Makes every operation fail with `EIO` while `is_shut_down`, as on an aborted file system.
    pub fn set_shut_down(&self, is_shut_down: bool) {
        self.lock().is_shut_down = is_shut_down;
    }

    /// Sets the writes for which the disk reports free space.
    pub fn set_accepted_writes(&self, accepted_writes: AcceptedWrites) {
        self.lock().accepted_writes = accepted_writes;
    }

    /// Makes the next fsync fail with `EIO`. As in Linux, its pages stay readable in the cache,
    /// and no later fsync writes them.
    pub fn fail_next_sync(&self) {
        self.lock().fails_next_sync = true;
    }

    /// Makes the next `read_count` reads fail with `EIO`, unless the file is discarded.
    pub fn fail_reads(&self, read_count: u64) {
        self.lock().failing_read_count = read_count;
    }

    /// Flips one bit, which `random` selects, in the pages that were ever written.
    pub fn flip_bit(&self, random: u64) {
        let files = &mut self.lock().files;
        let pages = files.iter().enumerate().flat_map(|(file_index, file)| {
            file.current.pages.keys().map(move |page_number| (file_index, *page_number))
        });
        let page_rank = (random >> 16) as usize % pages.clone().count().max(1);
        let Some((file_index, page_number)) = pages.clone().nth(page_rank) else { return };
        let File { current, synced, .. } = &mut files[file_index];
        for image in [current, synced] {
            if let Some(page) = image.pages.get_mut(&page_number) {
                Arc::make_mut(page)[(random >> 3) as usize % PAGE_BYTES] ^= 1 << (random % 8);
            }
        }
    }

    /// Returns the content of the write-ahead log.
    pub fn read_log(&self) -> Vec<u8> {
        let image = &self.lock().files[LOG_FILE].current;
        let page_numbers = 0..image.length / PAGE_BYTES as u64;
        page_numbers
            .flat_map(|it| image.pages.get(&it).map_or([0; PAGE_BYTES], |it| **it))
            .collect()
    }

    /// Replaces the write-ahead log with the whole pages of `content`, or deletes it if that is empty.
    pub fn replace_log(&self, content: &[u8]) {
        let pages = (0..).zip(content.as_chunks().0.iter().copied().map(Arc::new)).collect();
        let synced = Image { length: content.len() as u64, pages };
        self.lock().files[LOG_FILE] = File { synced, ..File::default() }.copy_synced();
    }

    /// Returns the size of the writes so far.
    pub fn count_written_bytes(&self) -> u64 {
        self.lock().written_bytes
    }

    /// Returns the number of reads so far.
    pub fn count_reads(&self) -> u64 {
        self.lock().read_count
    }

    /// Returns the number of fsyncs so far.
    pub fn count_syncs(&self) -> u64 {
        self.lock().sync_count
    }

    /// Returns the size of the pages that were written.
    pub fn count_used_bytes(&self) -> usize {
        self.lock().files.iter().map(|file| file.current.pages.len() * PAGE_BYTES).sum()
    }
}

impl IndexStorage for MemoryStorage {
    fn exists(&self) -> bool {
        self.lock().files[STATE_FILE].current.length > 0
    }

    fn open(&self) -> io::Result<Box<dyn IndexFile>> {
        let power_loss_count = self.lock().power_loss_count;
        Ok(Box::new(Handle { storage: self.clone(), file_index: STATE_FILE, power_loss_count }))
    }

    fn open_read_only(&self) -> io::Result<Box<dyn IndexFile>> {
        self.open()
    }

    fn discard(&self) -> io::Result<()> {
        let mut disk = self.lock();
        (disk.files, disk.failing_read_count) = Default::default();
        Ok(())
    }
}

#[derive(Debug)]
struct Handle {
    storage: MemoryStorage,
    file_index: usize,
    power_loss_count: u64,
}

impl Handle {
    fn lock(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let disk = self.storage.lock();
        if disk.power_loss_count != self.power_loss_count {
            return Err(io::Error::other("the disk lost power"));
        }
        if disk.is_shut_down {
            return Err(Errno::IO.into());
        }
        Ok(disk)
    }
}

impl IndexFile for Handle {
    fn open_log(&self, is_writable: bool) -> io::Result<Box<dyn IndexFile>> {
        if !is_writable && self.lock()?.files[LOG_FILE].current.length == 0 {
            return Err(io::ErrorKind::NotFound.into());
        }
        Ok(Box::new(Self { storage: self.storage.clone(), file_index: LOG_FILE, ..*self }))
    }

    fn check_path(&self) -> io::Result<()> {
        self.lock().map(drop)
    }

    fn evict_cached_bytes(&self, byte_range: Range<u64>) -> io::Result<()> {
        let File { current, synced, dirty_pages } = &mut self.lock()?.files[self.file_index];
        let page_numbers = byte_range.start / PAGE_BYTES as u64..byte_range.end / PAGE_BYTES as u64;
        current.copy_pages(synced, page_numbers.filter(|number| !dirty_pages.contains(number)));
        Ok(())
    }

    fn prefetch_bytes(&self, _: Range<u64>) {}

    fn reserve_space(&self) -> io::Result<AcceptedWrites> {
        Ok(self.lock()?.accepted_writes)
    }

    fn count_spare_bytes(&self) -> io::Result<u64> {
        let disk = self.lock()?;
        let used_bytes = disk.files[STATE_FILE].current.pages.len() * PAGE_BYTES;
        Ok(disk.capacity_bytes.map_or(u64::MAX, |it| it.saturating_sub(used_bytes as u64)))
    }

    fn run_blocking(&self, operation: &mut dyn FnMut()) {
        operation();
    }
}

impl StorageBackend for Handle {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.lock()?.files[self.file_index].current.length)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let Disk { files, failing_read_count, read_count, .. } = &mut *self.lock()?;
        let image = &files[self.file_index].current;
        *read_count += 1;
        if let Some(remaining_count) = failing_read_count.checked_sub(1) {
            *failing_read_count = remaining_count;
            return Err(io::Error::from(Errno::IO).into());
        }
        if offset.saturating_add(out.len() as u64) > image.length {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        for (number, in_page, in_buffer) in split_into_pages(offset, out.len()) {
            match image.pages.get(&number) {
                Some(page) => out[in_buffer].copy_from_slice(&page[in_page]),
                None => out[in_buffer].fill(0),
            }
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        let File { current, dirty_pages, .. } = &mut self.lock()?.files[self.file_index];
        current.length = length;
        dirty_pages.extend(current.pages.split_off(&length.div_ceil(PAGE_BYTES as u64)).keys());
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let disk = &mut *self.lock()?;
        if let Some(remaining_count) = &mut disk.remaining_sync_count {
            disk.power_loss_count += u64::from(*remaining_count == 0);
            *remaining_count = remaining_count.checked_sub(1).ok_or(io::Error::from(Errno::IO))?;
        }
        let file = &mut disk.files[self.file_index];
        let page_numbers = std::mem::take(&mut file.dirty_pages);
        if std::mem::take(&mut disk.fails_next_sync) {
            return Err(io::Error::from(Errno::IO).into());
        }
        file.synced.length = file.current.length;
        file.synced.copy_pages(&file.current, page_numbers);
        disk.sync_count += 1;
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut disk = self.lock()?;
        if disk.is_full {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        disk.written_bytes += data.len() as u64;
        let file = &mut disk.files[self.file_index];
        for (number, in_page, in_buffer) in split_into_pages(offset, data.len()) {
            file.dirty_pages.insert(number);
            let page =
                file.current.pages.entry(number).or_insert_with(|| Arc::new([0; PAGE_BYTES]));
            Arc::make_mut(page)[in_page].copy_from_slice(&data[in_buffer]);
        }
        Ok(())
    }
}
