//! Downloads one large file as several streams, with positioned writes.

use std::fs::File;
use std::ops::Range;
use std::path::Path;

use anyhow::Context as _;
use bytes::Bytes;
use futures::{TryFutureExt, TryStreamExt, stream};
use heronfs_client::local_output::{BulkWriter, count_bytes};
use heronfs_client::{Client, OpenOptions, ReadStream};
use heronfs_proto::index::Entry;
use heronfs_proto::path::RemotePath;
use heronfs_proto::{CHUNKS_PER_SEGMENT, ChunkSize};

use super::compute_concurrency;

/// The holders of this many segments fill a link of 25 times their own.
const MAX_STREAM_COUNT: u64 = 8;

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
    let describe_read = || format!("cannot read {remote}");
    let describe_write = || format!("cannot write {}", local.display());
    let mut writer = BulkWriter::new(file, size).await.with_context(describe_write)?;
    let read_range = |range: Range<u64>| {
        let (start, options) = (range.start, OpenOptions { version: Some(entry.version), range });
        let stream = client.read(remote, options);
        let batches = stream.map_ok(move |it| stream::try_unfold((it, start), receive_batch));
        Box::pin(batches.try_flatten_stream())
    };
    // One stream of a striped file uses all holders. Each stream needs the descriptors of a download.
    let max_count = if is_striped { 1 } else { MAX_STREAM_COUNT.min(compute_concurrency() as u64) };
    let ranges = split_content(size, max_count, client.parameters().chunk_size);
    let mut batches = stream::select_all(ranges.into_iter().map(read_range));
    while let Some((offset, blocks)) = batches.try_next().await.with_context(describe_read)? {
        writer.write_batch(offset, blocks).await.with_context(describe_write)?;
    }
    writer.finish().await.with_context(describe_write)
}

#[cfg(test)]
mod tests {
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
}
