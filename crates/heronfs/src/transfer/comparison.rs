//! Compares a local file with a version that has no whole-file hash.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use heronfs_client::{Client, Error, OpenOptions};
use heronfs_proto::hash_tree::{hash_blocks, merge_hashes};
use heronfs_proto::index::{BlobExtent, Entry, Layout, Query, Reply};
use heronfs_proto::path::RemotePath;
use heronfs_proto::{CHUNKS_PER_SEGMENT, Hash};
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
    for (file_offset, slice) in Vec::from_iter(Layout::from_entry(entry).iter_slices(0..entry.size))
    {
        let (blob, slice_end) = (entry.blobs[slice.blob_index], slice.offset + slice.length);
        let mut hashes = Vec::new().into_iter();
        for index in (slice.offset / chunk_size.bytes()) as u32..chunk_size.count_chunks(slice_end)
        {
            if hashes.len() == 0 {
                hashes = fetch_chunk_hashes(client, path, blob, index).await?.into_iter();
            }
            let expected_hash = hashes.next();
            let chunk_start = chunk_size.get_chunk_offset(index);
            let chunk = chunk_start..blob.length.min(chunk_start + chunk_size.bytes());
            let used = chunk.start.max(slice.offset)..chunk.end.min(slice_end);
            let start = file_offset + (used.start - slice.offset);
            let (file, mut data) = (file.clone(), vec![0; (used.end - used.start) as usize]);
            let read_local = move || {
                file.read_exact_at(&mut data, start)?;
                anyhow::Ok((merge_hashes(&hash_blocks(chunk_size, index, &data)), data))
            };
            let (hash, data) = spawn_blocking(read_local).await??;
            let is_equal = if used == chunk {
                expected_hash == Some(hash)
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
    BlobExtent { blob_id, .. }: BlobExtent,
    first_index: u32,
) -> Result<Vec<Hash>, Error> {
    let chunk_range = first_index..first_index + CHUNKS_PER_SEGMENT;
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
