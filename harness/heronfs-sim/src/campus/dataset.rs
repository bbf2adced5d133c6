//! The files, and their placement before the simulation starts.

use std::ops::Range;

use heronfs_proto::{BlobId, CHUNKS_PER_SEGMENT, ChunkBitmap, ChunkSize, SegmentId, VolumeId};
use heronfs_replica::rank_for_placement;
use heronfs_ring::{PeerInfo, list_swarms};
use rand::{Rng, RngExt};

use crate::{HostId, Simulation};

const FILE_BYTES: Range<u64> = 1_000_000_000..4_000_000_000;
/// The epoch of the preloaded blobs. No index has allocated them, so none declares them dead.
pub const PRELOADED_EPOCH: u64 = u64::MAX;

/// Each file is one blob, whose sequence number is the index of the file.
pub struct Dataset {
    /// The segments of all files in order, each with its chunks.
    pub segments: Vec<(SegmentId, ChunkBitmap)>,
    /// The indexes in `segments` of each file.
    pub files: Vec<Range<usize>>,
}

impl Dataset {
    pub fn generate(file_count: u32, volume_ids: &[VolumeId], random: &mut impl Rng) -> Self {
        let mut dataset = Self { segments: Vec::new(), files: Vec::new() };
        for (sequence, &volume_id) in (0..file_count.into()).zip(volume_ids.iter().cycle()) {
            let blob_id = BlobId { volume_id, epoch: PRELOADED_EPOCH, sequence };
            let chunk_count = ChunkSize::DEFAULT.count_chunks(random.random_range(FILE_BYTES));
            let first_index = dataset.segments.len();
            for index in 0..chunk_count.div_ceil(CHUNKS_PER_SEGMENT) {
                let absent_count = ((index + 1) * CHUNKS_PER_SEGMENT).saturating_sub(chunk_count);
                dataset
                    .segments
                    .push((SegmentId { blob_id, index }, ChunkBitmap::MAX >> absent_count));
            }
            dataset.files.push(first_index..dataset.segments.len());
        }
        dataset
    }

    /// Returns the index in `segments`, or `None` for a segment that was written later.
    pub fn find_segment(&self, segment_id: SegmentId) -> Option<usize> {
        let BlobId { epoch, sequence, .. } = segment_id.blob_id;
        (epoch == PRELOADED_EPOCH)
            .then(|| self.files[sequence as usize].start + segment_id.index as usize)
    }

    /// Returns the blob and the number of blocks of each file.
    pub fn list_blobs(&self) -> Vec<(BlobId, u32)> {
        let describe_file = |indexes: &Range<usize>| {
            let segments = &self.segments[indexes.clone()];
            let chunk_count: u32 = segments.iter().map(|(_, chunks)| chunks.count_ones()).sum();
            (segments[0].0.blob_id, chunk_count * ChunkSize::DEFAULT.block_count())
        };
        self.files.iter().map(describe_file).collect()
    }

    pub fn count_chunks(&self) -> u64 {
        self.segments.iter().map(|(_, chunks)| u64::from(chunks.count_ones())).sum()
    }

    /// Stores each segment where a writer would, by the product's rank. `peers` are in ring order,
    /// and the `host_id` of each is its [`HostId`].
    pub fn place_copies(
        &self,
        simulation: &mut Simulation,
        mut peers: Vec<PeerInfo>,
        copy_count: u8,
    ) {
        let peer_ids = Vec::from_iter(peers.iter().map(PeerInfo::peer_id));
        let find_peer = |peer_id| peer_ids.partition_point(|&other_id| other_id < peer_id);
        let swarms = list_swarms(peers.clone());
        for &(segment_id, chunks) in &self.segments {
            let key = segment_id.ring_key();
            let swarm_index = swarms.partition_point(|(range, _)| range.last < key) % swarms.len();
            let members = swarms[swarm_index].1.iter().map(|&id| (&peers[find_peer(id)], true));
            let holders: Vec<_> = rank_for_placement(key, ChunkSize::DEFAULT, members)
                .take(copy_count.into())
                .collect();
            assert_eq!(
                holders.len(),
                usize::from(copy_count),
                "the swarm of {segment_id:?} is full"
            );
            for holder in holders {
                let index = find_peer(holder.peer_id);
                peers[index].used_bytes +=
                    u64::from(chunks.count_ones()) * ChunkSize::DEFAULT.bytes();
                simulation.insert_chunks(HostId(peers[index].host_id as usize), segment_id, chunks);
            }
        }
    }
}
