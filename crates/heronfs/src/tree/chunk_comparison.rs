//! Compares a local file with a version that has no whole-file hash.

use std::collections::VecDeque;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use heronfs_client::{Client, Error, OpenOptions};
use heronfs_proto::index::{Entry, Layout, MAX_STRIPE_WIDTH, Query, Reply};
use heronfs_proto::path::RemotePath;
use heronfs_proto::{CHUNKS_PER_SEGMENT, ChunkId, Hash, SegmentId};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

/// A caller of [`compare_chunks`] holds one of these, because a comparison buffers a chunk.
pub static COMPARISON_PERMITS: Semaphore = Semaphore::const_new(8);

/// Returns whether `file` has the content of `entry` at `path`. It reads only those stored chunks
/// that an edit has left partly in use, so it also recognizes an object that has no copy left.
pub async fn compare_chunks(
    client: &Client,
    path: &RemotePath,
    entry: &Entry,
    file: File,
) -> anyhow::Result<bool> {
    let (chunk_size, file) = (client.parameters().chunk_size, Arc::new(file));
    let stored =
        client.open(path, OpenOptions { version: Some(entry.version), range: 0..0 }).await?;
    let entry = stored.entry();
    let layout = Layout::from_entry(entry);
    // The hashes of the most recent segments, which the chunks of a striped blob use in turn.
    let mut segments = VecDeque::<(SegmentId, Vec<Hash>)>::new();
    for (file_offset, slice) in layout.iter_stored_slices(chunk_size, 0..entry.size) {
        let (blob, slice_end) = (&entry.blobs[slice.blob_index], slice.offset + slice.length);
        for index in (slice.offset / chunk_size.bytes()) as u32..chunk_size.count_chunks(slice_end)
        {
            let segment_id = ChunkId { blob_id: blob.blob_id, index }.get_part_id();
            if !segments.iter().any(|(id, _)| *id == segment_id) {
                segments.truncate(MAX_STRIPE_WIDTH as usize);
                segments
                    .push_front((segment_id, fetch_chunk_hashes(client, path, segment_id).await?));
            }
            let expected_hash = (segments.iter().find(|(id, _)| *id == segment_id))
                .and_then(|(_, hashes)| hashes.get((index % CHUNKS_PER_SEGMENT) as usize).copied());
            let chunk_start = chunk_size.get_chunk_offset(index);
            let chunk = chunk_start..blob.length.min(chunk_start + chunk_size.bytes());
            let used = chunk.start.max(slice.offset)..chunk.end.min(slice_end);
            let start = file_offset + (used.start - slice.offset);
            let (file, mut data) = (file.clone(), vec![0; (used.end - used.start) as usize]);
            let read_local = move || file.read_exact_at(&mut data, start).map(|()| data);
            let data = spawn_blocking(read_local).await??;
            let is_equal = if used == chunk {
                let stored = stored.clone();
                let hash_chunk = move || stored.hash_stored_chunk(slice.blob_index, index, data);
                expected_hash == Some(spawn_blocking(hash_chunk).await??)
            } else {
                read_range(client, path, entry, start..start + data.len() as u64).await? == data
            };
            if !is_equal {
                return Ok(false);
            }
        }
    }
    Ok(file.metadata()?.len() == entry.size)
}

async fn fetch_chunk_hashes(
    client: &Client,
    path: &RemotePath,
    SegmentId { blob_id, index }: SegmentId,
) -> Result<Vec<Hash>, Error> {
    let chunk_range = index * CHUNKS_PER_SEGMENT..(index + 1) * CHUNKS_PER_SEGMENT;
    match client.query(&path.volume, Query::GetChunkHashes { blob_id, chunk_range }).await? {
        Reply::ChunkHashes(page) => Ok(page.hashes),
        other => Err(Error::from_unexpected_reply(other)),
    }
}

async fn read_range(
    client: &Client,
    path: &RemotePath,
    entry: &Entry,
    range: Range<u64>,
) -> Result<Vec<u8>, Error> {
    let mut stream = client.read(path, OpenOptions { version: Some(entry.version), range }).await?;
    let mut data = Vec::new();
    while let Some(bytes) = stream.next().await? {
        data.extend_from_slice(&bytes);
    }
    Ok(data)
}
