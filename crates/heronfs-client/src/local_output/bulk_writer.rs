//! Writes a large download to its staged file while further blocks arrive.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::sync::Arc;

use bytes::Bytes;
use heronfs_memory::{MappedFile, start_write_back};
use parking_lot::Mutex;
use tokio::task::{JoinSet, spawn_blocking};

use super::{StagedFile, count_bytes, write_blocks};

const MAX_CONCURRENT_WRITES: usize = 4;
/// The disk gets the file in aligned parts of this size while it arrives, so the `fsync` is short.
const WRITEBACK_BYTES: u64 = 16 << 20;
/// A file on tmpfs gets its huge pages in parts of this size. Each costs a call on every busy core.
const ALLOCATION_BYTES: u64 = 8 << 20;
/// This many parts after a write are allocated ahead, each on its own thread.
const MAX_CONCURRENT_ALLOCATIONS: u64 = 8;

struct Output {
    file: File,
    length: u64,
    /// Writers would spin on the kernel's lock of the inode. This one also guards the position.
    write_lock: Mutex<()>,
    /// Only on tmpfs.
    mapping: Option<MappedFile>,
}

impl Output {
    fn write_batch(&self, offset: u64, blocks: &[Bytes]) -> io::Result<()> {
        // A mapping costs twice the processor time, so it only takes what one writer cannot.
        let guard = self.write_lock.try_lock();
        if let (None, Some(mapping)) = (&guard, &self.mapping)
            && mapping.write_blocks(offset as usize, blocks).is_ok()
        {
            return Ok(());
        }
        let guard = guard.unwrap_or_else(|| self.write_lock.lock());
        (&self.file).seek(SeekFrom::Start(offset))?;
        write_blocks(&self.file, blocks)?;
        drop(guard);
        let end = offset + count_bytes(blocks);
        let boundary = end - end % WRITEBACK_BYTES;
        if boundary > offset {
            start_write_back(&self.file, boundary - WRITEBACK_BYTES..boundary);
        }
        Ok(())
    }
}

/// Positioned writes on blocking threads. An error is returned by a later call.
pub struct BulkWriter {
    output: Arc<Output>,
    writes: JoinSet<io::Result<()>>,
    /// No write waits for these: without free huge pages, they can be slower than it.
    allocations: JoinSet<io::Result<()>>,
    /// The parts that a write or an allocation has reached.
    started_parts: BTreeSet<u64>,
}

impl BulkWriter {
    /// Returns whether `staged` permits positioned writes, and `length` is worth the threads.
    pub fn is_suitable(staged: &StagedFile, length: u64) -> bool {
        staged.is_anonymous() && length > WRITEBACK_BYTES
    }

    /// Extends the empty and readable `file` to `length`.
    pub async fn new(file: File, length: u64) -> io::Result<Self> {
        let prepare_output = move || {
            file.set_len(length)?;
            let is_tmpfs = rustix::fs::fstatfs(&file)?.f_type == libc::TMPFS_MAGIC;
            let mapping = is_tmpfs.then(|| MappedFile::new(&file).ok()).flatten();
            io::Result::Ok(Output { file, length, write_lock: Mutex::default(), mapping })
        };
        let output = Arc::new(spawn_blocking(prepare_output).await??);
        let (writes, allocations, started_parts) = Default::default();
        let mut writer = Self { output, writes, allocations, started_parts };
        writer.start_allocations(0);
        Ok(writer)
    }

    /// Starts to write `blocks` at `offset`, once few enough writes are in progress.
    pub async fn write_batch(&mut self, offset: u64, blocks: Vec<Bytes>) -> io::Result<()> {
        while let Some(result) = self.writes.try_join_next() {
            result??;
        }
        self.wait_for_writes(MAX_CONCURRENT_WRITES - 1).await?;
        let output = self.output.clone();
        self.writes.spawn_blocking(move || output.write_batch(offset, &blocks));
        self.started_parts.insert(offset / ALLOCATION_BYTES);
        self.start_allocations(offset / ALLOCATION_BYTES + 1);
        Ok(())
    }

    /// Returns the file once every write has succeeded.
    pub async fn finish(mut self) -> io::Result<File> {
        self.wait_for_writes(0).await?;
        self.allocations.shutdown().await;
        Ok(Arc::into_inner(self.output).expect("every task has ended").file)
    }

    async fn wait_for_writes(&mut self, max_remaining_count: usize) -> io::Result<()> {
        while self.writes.len() > max_remaining_count {
            self.writes.join_next().await.expect("a write is in progress")??;
        }
        Ok(())
    }

    fn start_allocations(&mut self, first_part: u64) {
        // After a failure, the write allocates small pages or reports the cause.
        while self.allocations.try_join_next().is_some() {}
        for part in first_part..first_part + MAX_CONCURRENT_ALLOCATIONS {
            let start = part * ALLOCATION_BYTES;
            let range = start as usize..self.output.length.min(start + ALLOCATION_BYTES) as usize;
            if self.output.mapping.is_some()
                && !range.is_empty()
                && (self.allocations.len() as u64) < MAX_CONCURRENT_ALLOCATIONS
                && self.started_parts.insert(part)
            {
                let output = self.output.clone();
                self.allocations.spawn_blocking(move || {
                    output.mapping.as_ref().map_or(Ok(()), |it| it.allocate_huge_pages(range))
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{FileExt, MetadataExt};

    use super::*;

    async fn create_writer(length: u64) -> BulkWriter {
        BulkWriter::new(tempfile::tempfile_in("/dev/shm").unwrap(), length).await.unwrap()
    }

    #[tokio::test]
    async fn batches_of_interleaved_ranges_keep_their_bytes_beside_the_allocations() {
        let expected = Bytes::from_iter((0..40_000_000_u32).map(|index| (index % 251) as u8));
        let (mut writer, half) = (create_writer(expected.len() as u64).await, expected.len() / 2);
        for offset in (0..half).step_by(100_000).flat_map(|offset| [offset, half + offset]) {
            let batch = expected.slice(offset..offset + 100_000);
            writer
                .write_batch(offset as u64, vec![batch.slice(..7), batch.slice(7..)])
                .await
                .unwrap();
        }
        let mut actual = vec![0; expected.len()];
        writer.finish().await.unwrap().read_exact_at(&mut actual, 0).unwrap();
        assert!(actual == expected);
    }

    #[tokio::test]
    async fn file_on_tmpfs_is_allocated_a_bounded_distance_ahead_of_the_writes() {
        let mut writer = create_writer(1 << 30).await;
        while writer.allocations.join_next().await.is_some() {}
        let last_offset = ALLOCATION_BYTES - 1;
        writer.write_batch(last_offset, vec![Bytes::from_static(b"x")]).await.unwrap();
        while writer.allocations.join_next().await.is_some() {}
        let allocated_bytes = writer.finish().await.unwrap().metadata().unwrap().blocks() * 512;
        // Without huge pages, an allocation leaves one small page for each.
        let part_count = MAX_CONCURRENT_ALLOCATIONS + 1;
        assert!((part_count * 4096..=part_count * ALLOCATION_BYTES).contains(&allocated_bytes));
    }

    #[tokio::test]
    async fn batches_through_the_mapping_and_through_writes_share_pages() {
        let output = create_writer(9000).await.output;
        output.write_batch(0, &[vec![1; 10].into()]).unwrap();
        let guard = output.write_lock.lock();
        output.write_batch(10, &[vec![2; 4000].into(), vec![3; 990].into()]).unwrap();
        drop(guard);
        output.write_batch(5000, &[vec![4; 4000].into()]).unwrap();
        let mut actual = [0; 9000];
        output.file.read_exact_at(&mut actual, 0).unwrap();
        assert!(actual[..] == [&[1; 10][..], &[2; 4000], &[3; 990], &[4; 4000]].concat());
    }

    #[tokio::test]
    async fn failure_of_the_last_write_is_reported() {
        let mut writer = create_writer(1).await;
        writer.write_batch(i64::MAX as u64, vec![Bytes::from_static(b"x")]).await.unwrap();
        assert!(writer.finish().await.is_err());
    }
}
