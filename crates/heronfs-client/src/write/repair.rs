//! Stores the lost chunks of a version again, from a local copy of its content.
//!
//! The blob's key gives the same ciphertext as the first upload, and a chunk leaves this process only
//! if it has the hash that the index records. So neither the version nor a stored copy changes.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use heronfs_proto::control::{Answer, Subject};
use heronfs_proto::index::{BlobExtent, BlobKey, BlobSlice, Entry, Layout, Opened, Query, Reply};
use heronfs_proto::path::RemotePath;
use heronfs_proto::{BootTime, ChunkId, ChunkSize, Hash, MIN_COPIES};
use heronfs_transfer::{Chain, OutgoingChunk};
use tokio::task::spawn_blocking;

use super::chunk::{ChunkPermits, ChunkPosition, HashedChunk};
use super::chunk_buffer::ChunkBuffer;
use super::chunk_sender::{MIN_WINDOW_SHARE, join_task};
use crate::error::expect_reply;
use crate::{Client, Error, Result};

const MAX_CONCURRENT_CHUNKS: usize = 8;
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// The bytes of a file that one chunk stores.
struct ChunkPart {
    file_offset: u64,
    /// The offsets within the chunk.
    range: std::ops::Range<usize>,
}

/// Returns the parts of each chunk of the file `entry`, by blob index and stored chunk index.
fn list_chunk_parts(
    chunk_size: ChunkSize,
    entry: &Entry,
) -> BTreeMap<(usize, u32), Vec<ChunkPart>> {
    let (mut chunks, layout) = (BTreeMap::<_, Vec<_>>::new(), Layout::from_entry(entry));
    for (file_offset, slice) in layout.iter_stored_slices(chunk_size, 0..entry.size) {
        let BlobSlice { blob_index, offset, length } = slice;
        for index in (offset / chunk_size.bytes()) as u32..chunk_size.count_chunks(offset + length)
        {
            let chunk_start = chunk_size.get_chunk_offset(index);
            let (start, end) =
                (offset.max(chunk_start), (offset + length).min(chunk_start + chunk_size.bytes()));
            let range = (start - chunk_start) as usize..(end - chunk_start) as usize;
            let part = ChunkPart { file_offset: file_offset + (start - offset), range };
            chunks.entry((blob_index, index)).or_default().push(part);
        }
    }
    chunks
}

impl Client {
    /// Stores each chunk of the file `path` that has under 3 live copies again, from `source`. It makes
    /// no new version, so it also repairs a protected file. For owners and administrators.
    ///
    /// It fails if `source` does not give such a chunk its recorded hash: it has other content, or an
    /// edit has overwritten some of the chunk's bytes.
    pub async fn repair_file(&self, path: &RemotePath, source: File) -> Result<()> {
        let reply =
            self.query(&path.volume, Query::build_open(path.path.clone(), None, 0..0)).await?;
        let Opened { entry, blob_keys, .. } = expect_reply!(reply, Reply::Opened(it) => it)?;
        let mut blob_keys = blob_keys.into_iter();
        let keys = Vec::from_iter(
            entry.blobs.iter().map(|blob| blob.is_encrypted.then(|| blob_keys.next()).flatten()),
        );
        let (hashes, source) = (self.list_chunks_at_risk(&entry).await?, Arc::new(source));
        let chunks = list_chunk_parts(self.parameters().chunk_size, &entry).into_iter();
        let repairs = chunks.filter_map(|((blob_index, index), parts)| {
            let (blob, key) = (&entry.blobs[blob_index], keys[blob_index].clone());
            let hash = *hashes.get(&ChunkId { blob_id: blob.blob_id, index })?;
            Some(self.repair_chunk(blob, key, index, hash, source.clone(), parts))
        });
        stream::iter(repairs).buffer_unordered(MAX_CONCURRENT_CHUNKS).try_collect().await
    }

    async fn repair_chunk(
        &self,
        blob: &BlobExtent,
        key: Option<BlobKey>,
        index: u32,
        expected_hash: Hash,
        source: Arc<File>,
        parts: Vec<ChunkPart>,
    ) -> Result<()> {
        let (chunk_size, blob_id) = (self.parameters().chunk_size, blob.blob_id);
        let reply = self.query(blob_id.volume_id, Query::PermitRepair(blob_id)).await?;
        let capability =
            expect_reply!(reply, Reply::LimitedUploads { capability, .. } => capability)?;
        let length =
            chunk_size.bytes().min(blob.length - chunk_size.get_chunk_offset(index)) as usize;
        let window = self.write_state().uploader.get_window();
        let permit = window.acquire_bytes(length.max(MIN_WINDOW_SHARE)).await;
        let hash_chunk = move || {
            let mut bytes = vec![0; length];
            for ChunkPart { file_offset, range } in parts {
                (source.read_exact_at(&mut bytes[range], file_offset))
                    .map_err(|cause| Error::from_io("cannot read the local file", cause))?;
            }
            let position = ChunkPosition { content_index: index, stored_index: index };
            let (buffer, permits) =
                (ChunkBuffer::Small(bytes), ChunkPermits { _window: permit, queue: None });
            Result::<_>::Ok(HashedChunk::new(chunk_size, position, key.as_ref(), buffer, permits))
        };
        let chunk = join_task(spawn_blocking(hash_chunk).await)??;
        let chunk_id = ChunkId { blob_id, index };
        if chunk.chunk_hash != expected_hash {
            return Err(Error::InvalidArgument(format!(
                "the local file does not have the recorded content of chunk {index} of blob {blob_id}"
            )));
        }
        let (data, block_hashes) = (chunk.data.clone(), chunk.block_hashes.clone());
        self.store_chunk(OutgoingChunk { chunk_id, data, block_hashes, capability }).await
    }

    /// Uploads `chunk` to the placement of its segment, and repeats that until the timeout.
    async fn store_chunk(&self, chunk: OutgoingChunk) -> Result<()> {
        let deadline = BootTime::now() + self.timeout();
        loop {
            let answer = self.look_up(Subject::Placement(chunk.chunk_id.segment_id())).await?;
            let candidates = expect_reply!(answer, Answer::Peers(peers) => peers)?;
            let chain = Chain::new(candidates.clone(), self.parameters().target_copies)
                .with_tiers(self.router().list_tiers(&candidates))
                .with_zones(self.router().list_zones(&candidates));
            match self.write_state().uploader.upload_chunk(&chain, chunk.clone()).await {
                Ok(_) => return Ok(()),
                Err(error) if deadline <= BootTime::now() => {
                    let cause = format!("a chunk was not stored on {MIN_COPIES} peers: {error}");
                    return Err(Error::Unavailable(cause));
                }
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
    }
}
