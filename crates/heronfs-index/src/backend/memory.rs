//! The index database on a simulated disk.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use redb::{BackendError, StorageBackend};

use super::{IndexFile, IndexStorage};

const PAGE_BYTES: usize = 4096;

/// A sparse file whose clones share unchanged pages.
#[derive(Clone, Debug, Default)]
struct Image {
    length: u64,
    pages: BTreeMap<u64, Arc<[u8; PAGE_BYTES]>>,
}

#[derive(Debug, Default)]
struct Disk {
    current: Image,
    synced: Image,
    is_full: bool,
    /// Handles that were opened before the latest power loss fail.
    power_loss_count: u64,
    sync_count: u64,
}

/// A simulated disk for tests and the simulator. Clones refer to the same disk.
#[derive(Clone, Debug, Default)]
pub struct MemoryStorage(Arc<Mutex<Disk>>);

impl MemoryStorage {
    fn lock(&self) -> MutexGuard<'_, Disk> {
        self.0.lock()
    }

    /// Discards every write since the last fsync. Call it before the service is dropped.
    pub fn lose_power(&self) {
        let mut disk = self.lock();
        disk.current = disk.synced.clone();
        disk.power_loss_count += 1;
    }

    /// Returns an independent disk with the fsynced content of this one, like a backup.
    pub fn copy_synced(&self) -> Self {
        let image = self.lock().synced.clone();
        Self(Arc::new(Mutex::new(Disk {
            current: image.clone(),
            synced: image,
            ..Disk::default()
        })))
    }

    /// Returns an independent disk in the same state, as a process that is killed now leaves it.
    pub fn copy_written(&self) -> Self {
        let disk = self.lock();
        let (current, synced) = (disk.current.clone(), disk.synced.clone());
        Self(Arc::new(Mutex::new(Disk { current, synced, ..*disk })))
    }

    /// Makes every write fail with `StorageFull` while `is_full`.
    pub fn set_full(&self, is_full: bool) {
        self.lock().is_full = is_full;
    }

    /// Flips one bit, which `random` selects, in the pages that were ever written.
    pub fn flip_bit(&self, random: u64) {
        let disk = &mut *self.lock();
        let page_rank = (random >> 16) as usize % disk.current.pages.len().max(1);
        let Some(&page_number) = disk.current.pages.keys().nth(page_rank) else { return };
        for image in [&mut disk.current, &mut disk.synced] {
            if let Some(page) = image.pages.get_mut(&page_number) {
                Arc::make_mut(page)[(random >> 3) as usize % PAGE_BYTES] ^= 1 << (random % 8);
            }
        }
    }

    /// Returns the number of fsyncs so far.
    pub fn count_syncs(&self) -> u64 {
        self.lock().sync_count
    }

    /// Returns the size of the pages that were written.
    pub fn count_used_bytes(&self) -> usize {
        self.lock().current.pages.len() * PAGE_BYTES
    }
}

impl IndexStorage for MemoryStorage {
    fn exists(&self) -> bool {
        self.lock().current.length > 0
    }

    fn open(&self) -> io::Result<Box<dyn IndexFile>> {
        let power_loss_count = self.lock().power_loss_count;
        Ok(Box::new(Handle { storage: self.clone(), power_loss_count }))
    }

    fn discard(&self) -> io::Result<()> {
        let mut disk = self.lock();
        (disk.current, disk.synced) = Default::default();
        Ok(())
    }
}

#[derive(Debug)]
struct Handle {
    storage: MemoryStorage,
    power_loss_count: u64,
}

impl Handle {
    fn lock(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let disk = self.storage.lock();
        if disk.power_loss_count != self.power_loss_count {
            return Err(io::Error::other("the disk lost power"));
        }
        Ok(disk)
    }
}

/// Splits `length` bytes at `offset` into (page number, range in the page, range in the buffer).
fn split_into_pages(
    offset: u64,
    length: usize,
) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let position = offset + done as u64;
        let start = position as usize % PAGE_BYTES;
        let count = (PAGE_BYTES - start).min(length - done);
        done += count;
        (count > 0)
            .then(|| (position / PAGE_BYTES as u64, start..start + count, done - count..done))
    })
}

impl IndexFile for Handle {}

impl StorageBackend for Handle {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.lock()?.current.length)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let image = &self.lock()?.current;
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
        let image = &mut self.lock()?.current;
        image.length = length;
        image.pages.split_off(&length.div_ceil(PAGE_BYTES as u64));
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let mut disk = self.lock()?;
        disk.synced = disk.current.clone();
        disk.sync_count += 1;
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut disk = self.lock()?;
        if disk.is_full {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        for (number, in_page, in_buffer) in split_into_pages(offset, data.len()) {
            let page =
                disk.current.pages.entry(number).or_insert_with(|| Arc::new([0; PAGE_BYTES]));
            Arc::make_mut(page)[in_page].copy_from_slice(&data[in_buffer]);
        }
        Ok(())
    }
}
