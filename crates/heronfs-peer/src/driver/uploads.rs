//! Stores uploaded chunks, and tells the core of them.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use heronfs_exchange::DiskClass;
use heronfs_proto::hash_tree::hash_block;
use heronfs_proto::transfer::{ChunkHeader, Contention, UploadFailure};
use heronfs_proto::{BootTime, ChunkId, Identity};
use heronfs_store::VerifiedChunk;
use heronfs_transfer::{BlockTraffic, ChunkSink};

use super::data_plane::DataPlane;
use super::disk::Disk;
use crate::repair_rate::Direction;
use crate::{PeerCore, PeerInput};

/// The chunks of a bundle are written by up to this many jobs, whose fsyncs overlap.
const MAX_JOBS_PER_BUNDLE: usize = 8;

/// Returns the chunks in `blocks`, the verified content of the upload with `header`.
fn split_upload(header: &ChunkHeader, blocks: Vec<Bytes>) -> Vec<VerifiedChunk> {
    if header.bundle.is_none() {
        let block_hashes = header.digest.block_hashes.clone();
        return vec![VerifiedChunk { chunk_id: header.chunk_id, pieces: blocks, block_hashes }];
    }
    let mut remainder = Bytes::from(blocks.concat());
    let split_chunk = |(chunk_id, length): (ChunkId, u32)| {
        let data = remainder.split_to(length as usize);
        VerifiedChunk { chunk_id, block_hashes: vec![hash_block(0, &data)], pieces: vec![data] }
    };
    header.list_chunks().into_iter().map(split_chunk).collect()
}

/// Begins the uploads of all `chunks`, or of none.
fn begin_uploads(core: &mut PeerCore, chunks: &[(ChunkId, u32)]) -> Result<(), UploadFailure> {
    for (index, &(chunk_id, _)) in chunks.iter().enumerate() {
        (core.begin_upload(BootTime::now(), chunk_id))
            .inspect_err(|_| finish_uploads(core, &chunks[..index], &[]))?;
    }
    Ok(())
}

fn finish_uploads(core: &mut PeerCore, chunks: &[(ChunkId, u32)], stored_ids: &[ChunkId]) {
    for &(chunk_id, length) in chunks {
        let length = stored_ids.contains(&chunk_id).then_some(length);
        core.handle_input(BootTime::now(), PeerInput::UploadFinished(chunk_id, length));
    }
}

impl DataPlane {
    /// Returns the IDs of those `chunks` that are stored, and a failure unless all are.
    async fn write_upload(
        &self,
        chunks: Vec<VerifiedChunk>,
    ) -> (Vec<ChunkId>, Result<(), UploadFailure>) {
        let job_length = chunks.len().div_ceil(MAX_JOBS_PER_BUNDLE);
        let mut jobs = Vec::<(&Disk, Vec<_>)>::new();
        for chunk in chunks {
            let disk = self.disks.select_disk(chunk.chunk_id);
            match jobs.last_mut() {
                Some((last_disk, job))
                    if std::ptr::eq(*last_disk, disk) && job.len() < job_length =>
                {
                    job.push(chunk)
                }
                _ => jobs.push((disk, vec![chunk])),
            }
        }
        let writes =
            jobs.into_iter().map(|(disk, job)| self.write_chunks(disk, DiskClass::Upload, job));
        let (stored_ids, results): (Vec<_>, Vec<_>) = join_all(writes).await.into_iter().unzip();
        (stored_ids.concat(), results.into_iter().collect())
    }
}

impl ChunkSink for DataPlane {
    fn is_authorized(&self, sender: &Identity, header: &ChunkHeader) -> bool {
        header.list_chunks().into_iter().all(|(chunk_id, length)| {
            (self.network)
                .verify_upload_capability(&header.capability, sender, chunk_id, length.into())
                .is_ok()
        })
    }

    async fn store_chunk(
        &self,
        header: &ChunkHeader,
        is_from_writer: bool,
        blocks: impl Future<Output = Option<Vec<Bytes>>> + Send,
    ) -> Result<(), UploadFailure> {
        let chunks = Arc::<[_]>::from(header.list_chunks());
        let begun_chunks = chunks.clone();
        let begin = move |core: &mut PeerCore| begin_uploads(core, &begun_chunks);
        self.core.access_core(begin).await.unwrap_or(Err(UploadFailure::Leaving))?;
        let (stored_ids, result) = match blocks.await {
            Some(blocks) => self.write_upload(split_upload(header, blocks)).await,
            None => (Vec::new(), Err(UploadFailure::Unreachable)),
        };
        // The writer's `ConfirmCopies` must find the chunk, so wait until the core has applied this.
        let finish = move |core: &mut PeerCore| {
            finish_uploads(core, &chunks, &stored_ids);
            result?;
            (stored_ids.into_iter().filter(|_| is_from_writer))
                .try_for_each(|chunk_id| core.confirm_direct_upload(BootTime::now(), chunk_id))
        };
        self.core.access_core(finish).await.unwrap_or(Err(UploadFailure::Leaving))
    }

    async fn wait_for_bandwidth(&self, byte_count: usize) {
        // The block is forwarded as soon as it is received, so it counts in both directions.
        tokio::join!(
            self.limiter.wait_for_bandwidth(Direction::Receive, byte_count),
            self.limiter.wait_for_bandwidth(Direction::Send, byte_count),
        );
    }

    fn measure_contention(&self, traffic: BlockTraffic) -> Option<Contention> {
        self.limiter.measure_contention(traffic)
    }

    fn get_other_traffic(&self) -> Option<Contention> {
        self.limiter.get_other_traffic()
    }

    fn get_link_rate(&self) -> u64 {
        self.limiter.measure_link().capacity as u64
    }
}
