//! Downloads one large file as several streams, with positioned writes.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::Context as _;
use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use heronfs_client::{Client, OpenOptions, ReadStream};
use heronfs_memory::{MappedFile, start_write_back};
use heronfs_proto::index::Entry;
use heronfs_proto::path::RemotePath;
use heronfs_proto::{CHUNKS_PER_SEGMENT, ChunkSize};

use super::compute_concurrency;
use super::download::{write_blocks, write_locally};

/// The holders of this many segments fill a link of 25 times their own.
const MAX_STREAM_COUNT: u64 = 8;
const MAX_CONCURRENT_WRITES: usize = 4;
/// The disk gets the file in aligned parts of this size while it arrives, so the `fsync` is short.
pub(super) const WRITEBACK_BYTES: u64 = 16 << 20;

/// A file without a name.
struct Output {
    file: File,
    /// Writers would spin on the kernel's lock of the inode. This one also guards the position.
    write_lock: Mutex<()>,
    mapping: Option<MappedFile>,
}

impl Output {
    fn new(file: File, length: u64) -> io::Result<Self> {
        file.set_len(length)?;
        let is_tmpfs = rustix::fs::fstatfs(&file)?.f_type == libc::TMPFS_MAGIC;
        let mapping = is_tmpfs.then(|| MappedFile::new(&file).ok()).flatten();
        Ok(Self { file, write_lock: Mutex::default(), mapping })
    }

    fn write_batch(&self, offset: u64, blocks: &[Bytes]) -> io::Result<()> {
        // A mapping costs twice the processor time, so it only takes what one writer cannot.
        let guard = self.write_lock.try_lock().ok();
        if let (None, Some(mapping)) = (&guard, &self.mapping)
            && mapping.write_blocks(offset as usize, blocks).is_ok()
        {
            return Ok(());
        }
        let guard = guard.unwrap_or_else(|| self.write_lock.lock().expect("no writer panics"));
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

fn count_bytes(blocks: &[Bytes]) -> u64 {
    blocks.iter().map(|block| block.len() as u64).sum()
}

/// Returns up to `max_count` ranges of whole segments, which have different holders.
fn split_content(size: u64, max_count: u64, chunk_size: ChunkSize) -> Vec<Range<u64>> {
    let segment_bytes = chunk_size.get_chunk_offset(CHUNKS_PER_SEGMENT);
    let segment_count = size.div_ceil(segment_bytes);
    let stream_count = segment_count.min(max_count);
    let get_offset = |index: u64| (segment_count * index / stream_count * segment_bytes).min(size);
    (0..stream_count).map(|index| get_offset(index)..get_offset(index + 1)).collect()
}

async fn receive_batch(
    (mut stream, offset): (ReadStream, u64),
) -> heronfs_client::Result<Option<((u64, Vec<Bytes>), (ReadStream, u64))>> {
    let blocks = stream.next_batch().await?;
    let end = offset + count_bytes(&blocks);
    Ok((end > offset).then_some(((offset, blocks), (stream, end))))
}

/// Like [`super::copy_content`], for a `file` that is empty, readable and has no name.
pub(super) async fn copy_content_in_parallel(
    client: &Client,
    remote: &RemotePath,
    entry: &Entry,
    file: File,
    local: &Path,
) -> anyhow::Result<File> {
    let (size, is_striped) = (entry.size, entry.blobs.iter().any(|it| it.striping.is_striped()));
    let output = Arc::new(write_locally(local, move || Output::new(file, size)).await?);
    let read_range = |range: Range<u64>| {
        let (start, options) = (range.start, OpenOptions { version: Some(entry.version), range });
        let stream = client.read(remote, options);
        let batches = stream.map_ok(move |it| stream::try_unfold((it, start), receive_batch));
        Box::pin(batches.try_flatten_stream())
    };
    // One stream of a striped file uses all holders. Each stream needs the descriptors of a download.
    let max_count = if is_striped { 1 } else { MAX_STREAM_COUNT.min(compute_concurrency() as u64) };
    let ranges = split_content(size, max_count, client.parameters().chunk_size);
    stream::select_all(ranges.into_iter().map(read_range))
        .map(|result| result.with_context(|| format!("cannot read {remote}")))
        .try_for_each_concurrent(MAX_CONCURRENT_WRITES, |(offset, blocks)| {
            let output = output.clone();
            write_locally(local, move || output.write_batch(offset, &blocks))
        })
        .await?;
    Ok(Arc::into_inner(output).expect("every write has ended").file)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn ranges_cover_the_file_in_whole_segments() {
        let segment_bytes = 256 << 20;
        for (size, max_count, expected_count) in
            [(1, 8, 1), (segment_bytes + 1, 8, 2), (5 << 30, 8, 8), (5 << 30, 1, 1)]
        {
            let ranges = split_content(size, max_count, ChunkSize::DEFAULT);
            assert_eq!((ranges.len(), ranges[0].start), (expected_count, 0));
            assert!(ranges.iter().all(|it| !it.is_empty() && it.start % segment_bytes == 0));
            assert!(ranges.windows(2).all(|pair| pair[0].end == pair[1].start));
            assert_eq!(ranges.last().unwrap().end, size);
        }
    }

    #[test]
    fn batches_through_the_mapping_and_through_writes_share_pages() {
        let output = Output::new(tempfile::tempfile_in("/dev/shm").unwrap(), 9000).unwrap();
        output.write_batch(0, &[vec![1; 10].into()]).unwrap();
        let guard = output.write_lock.lock().unwrap();
        output.write_batch(10, &[vec![2; 4000].into(), vec![3; 990].into()]).unwrap();
        drop(guard);
        output.write_batch(5000, &[vec![4; 4000].into()]).unwrap();
        let mut actual = [0; 9000];
        output.file.read_exact_at(&mut actual, 0).unwrap();
        assert!(actual[..] == [&[1; 10][..], &[2; 4000], &[3; 990], &[4; 4000]].concat());
    }
}
