//! Queues redb's writes and fsyncs in memory, so that another thread can perform them.
//!
//! Each fsync of redb ends a batch. [`WriteBehindBackend::flush`] writes and fsyncs the batches one
//! by one, in order. So a crash leaves a file that redb could have left in an earlier crash.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use redb::{BackendError, StorageBackend};

use super::{ChecksummedBackend, PAGE_BYTES, is_out_of_space, split_into_pages};

/// A write blocks in a flush when the queue has this many pages, which are 64 MiB.
const MAX_QUEUED_PAGE_COUNT: usize = 16_384;
/// The largest number of consecutive pages in one write to the file.
const MAX_RUN_PAGE_COUNT: usize = 64;

/// The changes between two fsyncs.
#[derive(Debug)]
struct Batch {
    /// By page number.
    pages: BTreeMap<u64, Box<[u8; PAGE_BYTES]>>,
    /// The least length that the file had. Bytes beyond it are zero unless `pages` has them.
    min_length: u64,
    length: u64,
}

impl Batch {
    fn new(length: u64) -> Self {
        Self { pages: BTreeMap::new(), min_length: length, length }
    }

    /// Writes the batch durably. A repeat after an error writes every page again, because Linux
    /// does not retry the pages of a failed fsync.
    fn write_to(&self, file: &ChecksummedBackend) -> io::Result<()> {
        let mut file_length = file.len()?;
        if file_length < self.min_length {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the file was truncated"));
        }
        for length in [self.min_length, self.length] {
            if std::mem::replace(&mut file_length, length) != length {
                file.set_len(length)?;
            }
        }
        let pages: Vec<_> = self.pages.iter().collect();
        let runs = pages.chunk_by(|(previous, _), (next, _)| **previous + 1 == **next);
        for run in runs.flat_map(|run| run.chunks(MAX_RUN_PAGE_COUNT)) {
            let slices: Vec<&[u8]> = run.iter().map(|(_, page)| &page[..]).collect();
            file.write(run[0].0 * PAGE_BYTES as u64, &slices.concat())?;
        }
        Ok(file.sync_data()?)
    }
}

#[derive(Debug)]
struct Queue {
    /// The batches that wait for a flush, the oldest first.
    complete: VecDeque<Arc<Batch>>,
    current: Batch,
}

impl Queue {
    /// Returns the batches, the newest first.
    fn list_batches(&self) -> impl Iterator<Item = &Batch> {
        [&self.current].into_iter().chain(self.complete.iter().rev().map(Arc::as_ref))
    }

    /// Returns the content of a page, or `None` if the file has it.
    fn get_page(&self, page_number: u64) -> Option<&[u8; PAGE_BYTES]> {
        self.list_batches().find_map(|batch| {
            let is_zero = page_number * PAGE_BYTES as u64 >= batch.min_length;
            batch.pages.get(&page_number).map(Box::as_ref).or(is_zero.then_some(&[0; PAGE_BYTES]))
        })
    }
}

/// A file whose writes are visible at once, and durable after a flush. Clones share it.
#[derive(Clone, Debug)]
pub(crate) struct WriteBehindBackend {
    pub(crate) file: ChecksummedBackend,
    queue: Arc<Mutex<Queue>>,
    /// Whether flushes may write to `file`. The lock is held while one does.
    is_writable: Arc<Mutex<bool>>,
}

impl WriteBehindBackend {
    pub(crate) fn new(file: ChecksummedBackend) -> io::Result<Self> {
        let queue = Queue { complete: VecDeque::new(), current: Batch::new(file.len()?) };
        let is_writable = Arc::new(Mutex::new(true));
        Ok(Self { file, queue: Arc::new(Mutex::new(queue)), is_writable })
    }

    pub(crate) fn get_length(&self) -> u64 {
        self.queue.lock().current.length
    }

    pub(crate) fn count_queued_pages(&self) -> usize {
        self.queue.lock().list_batches().map(|batch| batch.pages.len()).sum()
    }

    /// Returns whether a write may soon block in a flush, during which redb holds a lock that reads need.
    pub(crate) fn may_block_writes(&self) -> bool {
        self.count_queued_pages() >= MAX_QUEUED_PAGE_COUNT / 2
    }

    /// Makes everything before redb's latest fsync durable, and returns the number of fsyncs.
    /// After any error but a lack of space, all later flushes fail.
    pub(crate) fn flush(&self) -> io::Result<u32> {
        let mut is_writable = self.is_writable.lock();
        if !*is_writable {
            return Err(io::Error::other("the index database has failed or is closed"));
        }
        let batches = self.queue.lock().complete.clone();
        for batch in &batches {
            batch
                .write_to(&self.file)
                .inspect_err(|error| *is_writable = is_out_of_space(error))?;
            self.queue.lock().complete.pop_front();
        }
        Ok(batches.len() as u32)
    }

    /// Makes the checks of a flush, unless one is running. Frames are of no use without this file.
    pub(crate) fn check_presence(&self) -> io::Result<()> {
        let Some(_guard) = self.is_writable.try_lock() else { return Ok(()) };
        let min_length = self.queue.lock().list_batches().last().map_or(0, |it| it.min_length);
        self.file.check_presence(min_length)
    }

    /// Waits for a running flush, and makes later ones fail, so that the file can be opened again.
    pub(crate) fn stop_flushes(&self) {
        *self.is_writable.lock() = false;
    }

    /// Calls [`ChecksummedBackend::verify_bytes`] while no flush runs.
    pub(crate) fn verify_bytes(&self, offset: u64, byte_count: u64) -> io::Result<Option<u64>> {
        let _guard = self.is_writable.lock();
        self.file.verify_bytes(offset, byte_count)
    }
}

impl StorageBackend for WriteBehindBackend {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.get_length())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let queue = self.queue.lock();
        if offset.saturating_add(out.len() as u64) > queue.current.length {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        let mut missing_ranges: Vec<std::ops::Range<usize>> = Vec::new();
        for (page_number, in_page, in_buffer) in split_into_pages(offset, out.len()) {
            match (queue.get_page(page_number), missing_ranges.last_mut()) {
                (Some(page), _) => out[in_buffer].copy_from_slice(&page[in_page]),
                (None, Some(last)) if last.end == in_buffer.start => last.end = in_buffer.end,
                (None, _) => missing_ranges.push(in_buffer),
            }
        }
        // A flush writes only queued pages, so it does not change these.
        drop(queue);
        let mut ranges = missing_ranges.into_iter();
        ranges.try_for_each(|range| self.file.read(offset + range.start as u64, &mut out[range]))
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        // redb does not promise it. A later extension would not zero the rest of a partial page.
        assert!(
            length.is_multiple_of(PAGE_BYTES as u64),
            "length {length} is not a multiple of {PAGE_BYTES} bytes"
        );
        let batch = &mut self.queue.lock().current;
        (batch.min_length, batch.length) = (batch.min_length.min(length), length);
        batch.pages.split_off(&(length / PAGE_BYTES as u64));
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let queue = &mut *self.queue.lock();
        let next = Batch::new(queue.current.length);
        queue.complete.push_back(Arc::new(std::mem::replace(&mut queue.current, next)));
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        if self.count_queued_pages() >= MAX_QUEUED_PAGE_COUNT {
            self.sync_data()?;
            self.file.run_blocking(|| self.flush())?;
        }
        for (page_number, in_page, in_buffer) in split_into_pages(offset, data.len()) {
            let mut page = Box::new([0; PAGE_BYTES]);
            if in_page.len() < PAGE_BYTES {
                self.read(page_number * PAGE_BYTES as u64, &mut page[..])?;
            }
            page[in_page].copy_from_slice(&data[in_buffer]);
            self.queue.lock().current.pages.insert(page_number, page);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::{IndexStorage, MemoryStorage};

    fn read_all(backend: &dyn StorageBackend) -> Vec<u8> {
        let mut content = vec![0; backend.len().unwrap() as usize];
        backend.read(0, &mut content).unwrap();
        content
    }

    #[test]
    fn reads_see_every_write_and_a_flush_stores_the_content_at_the_last_fsync() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let storage = MemoryStorage::default();
        let backend = WriteBehindBackend::new(ChecksummedBackend::new(storage.open().unwrap()));
        let backend = backend.unwrap();
        let (mut expected, mut expected_on_disk) = (Vec::new(), Vec::new());
        for _ in 0..3000 {
            match random.random_range(0..8) {
                0 => {
                    expected.resize(random.random_range(1..8) * PAGE_BYTES, 0);
                    backend.set_len(expected.len() as u64).unwrap();
                }
                1 => {
                    backend.sync_data().unwrap();
                    expected_on_disk = expected.clone();
                }
                2 => {
                    storage.set_full(random.random_bool(0.3));
                    if backend.flush().inspect_err(|it| assert!(is_out_of_space(it))).is_ok() {
                        let content = read_all(&*storage.copy_synced().open().unwrap());
                        assert!(content == expected_on_disk);
                    }
                }
                _ if expected.is_empty() => {}
                _ => {
                    let start = random.random_range(0..expected.len());
                    let range = start..random.random_range(start..=expected.len());
                    expected[range.clone()].fill(random.random());
                    backend.write(start as u64, &expected[range]).unwrap();
                }
            }
            assert!(read_all(&backend) == expected);
        }
    }
}
