//! The outstanding reads of local chunks, for a witness's reply, a drop or a comparison.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::replica::WitnessRequest;
use heronfs_proto::{BootTime, ChunkBitmap, Contact, SegmentHashes, SegmentId};
use heronfs_ring::View;

use crate::{ChunkRead, ChunkReadResult, ReadId, ReplicaControl, ReplicaOutput};

/// A witness confirms the chunks that it has read by then. A slow disk could not finish a segment
/// before the dropper's timeout of 10 s, and would repeat the work for ever.
const TIME_LIMIT: Duration = Duration::from_secs(6);
/// A dropper reads for longer, because it can compare a digest only if it has all of its hashes.
const DROP_TIME_LIMIT: Duration = Duration::from_secs(8);

#[derive(Debug)]
pub(crate) enum ReadPurpose {
    /// The reply to this peer's request.
    Witness(Contact, WitnessRequest),
    /// The local drop with this nonce, whose witnesses must have the same content.
    Drop(u64),
    /// The comparison with these hashes, which are all that the index has for these chunks.
    Comparison(SegmentHashes, ChunkBitmap),
    /// The re-hash of a chunk that has fallen to the minimum count.
    Erosion,
}

#[derive(Debug, Default)]
pub(crate) struct ChunkReads {
    /// Each read, without the chunks that were deleted since its start.
    pending: BTreeMap<ReadId, (ChunkRead, ReadPurpose)>,
    comparison_count: usize,
    next_id: u64,
}

impl ChunkReads {
    pub fn count_reads(&self) -> usize {
        self.pending.len()
    }

    pub fn count_verifying_chunks(&self) -> u32 {
        self.pending.values().map(|(read, _)| read.chunks_to_verify.count_ones()).sum()
    }

    pub fn has_comparison(&self) -> bool {
        self.comparison_count > 0
    }

    /// Discards the results for deleted `chunks`, which would not describe a later copy.
    pub fn invalidate_chunks(&mut self, segment_id: SegmentId, chunks: ChunkBitmap) {
        for (read, _) in self.pending.values_mut().filter(|(it, _)| it.segment_id == segment_id) {
            read.chunks &= !chunks;
            read.chunks_to_verify &= !chunks;
        }
    }
}

impl ReplicaControl {
    /// Reads the hashes of `chunks`, and re-hashes `chunks_to_verify`.
    pub(crate) fn start_read(
        &mut self,
        segment_id: SegmentId,
        chunks: ChunkBitmap,
        chunks_to_verify: ChunkBitmap,
        purpose: ReadPurpose,
    ) {
        let reads = &mut self.reads;
        let time_limit =
            if matches!(purpose, ReadPurpose::Drop(_)) { DROP_TIME_LIMIT } else { TIME_LIMIT };
        let read = ChunkRead {
            id: ReadId(reads.next_id),
            segment_id,
            chunks,
            chunks_to_verify,
            time_limit,
        };
        reads.next_id += 1;
        reads.comparison_count += usize::from(matches!(purpose, ReadPurpose::Comparison(..)));
        reads.pending.insert(read.id, (read, purpose));
        self.outbox.push(ReplicaOutput::ReadChunks(read));
    }

    pub(crate) fn finish_read(&mut self, now: BootTime, view: &View, mut result: ChunkReadResult) {
        let Some((read, purpose)) = self.reads.pending.remove(&result.id) else { return };
        result.hashes.retain_chunks(read.chunks);
        match purpose {
            ReadPurpose::Witness(contact, request) => {
                let verified = result.intact & read.chunks_to_verify;
                self.send_witness_reply(view, contact, request, verified, &result.hashes);
            }
            ReadPurpose::Erosion => self.finish_erosion_read(now, read.segment_id),
            ReadPurpose::Drop(nonce) => self.set_marked_hashes(now, nonce, result.hashes),
            ReadPurpose::Comparison(expected, live) => {
                self.reads.comparison_count -= 1;
                self.finish_comparison(now, read.segment_id, &result.hashes, &expected, live);
            }
        }
    }
}
