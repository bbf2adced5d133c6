//! Compares local copies with the chunk hashes in the index, and deletes those with other content.
//!
//! A chunk that matches its own trailer can still be the wrong one: its source may be faulty, or a
//! restored index may have issued its blob ID again before feature level 3.

use heronfs_proto::index::BlobStatus;
use heronfs_proto::replica::ReplicaBody;
use heronfs_proto::{ChunkBitmap, Hash, SegmentHashes, SegmentId};

use crate::chunk_reads::ReadPurpose;
use crate::stored_metadata::Marker;
use crate::{DeleteReason, ReplicaControl};

impl ReplicaControl {
    /// Compares the local chunks of a segment in the next round, if there are any.
    pub(crate) fn request_comparison(&mut self, segment_id: SegmentId) {
        if self.get_stored_chunks(segment_id) != 0 {
            self.checks.request_hashes(segment_id);
        }
    }

    /// All wrong copies must go together. Otherwise repair replaces each from one that remains.
    pub(crate) fn handle_mismatch_report(&mut self, segment_id: SegmentId) {
        if self.get_stored_chunks(segment_id) != 0 {
            self.checks.request_urgent_hashes(segment_id);
        }
    }

    /// Compares a segment that has gained a pulled chunk, also if the peer restarts first.
    pub(crate) fn request_persistent_comparison(&mut self, segment_id: SegmentId) {
        self.checks.request_hashes(segment_id);
        if self.uncompared_ids.insert(segment_id) {
            self.outbox.push(Marker::Uncompared(segment_id).build_output(true));
        }
    }

    /// Applies the index's `record` of a segment, which is `None` without a usable answer.
    pub(crate) fn apply_hashes(
        &mut self,
        segment_id: SegmentId,
        record: Option<(BlobStatus, Vec<Hash>)>,
    ) {
        let chunks = self.get_stored_chunks(segment_id);
        match record {
            _ if chunks == 0 => {}
            None | Some((BlobStatus::Pending, _)) => self.checks.retry_hashes(segment_id),
            Some((BlobStatus::Live, hashes)) => {
                let expected = segment_id.list_chunks(ChunkBitmap::MAX).zip(hashes).collect();
                return self.start_read(segment_id, chunks, 0, ReadPurpose::Comparison(expected));
            }
            // Only a status request is answered from a state that is on enough peers.
            Some((BlobStatus::Dead, _)) => self.checks.request_status(segment_id),
            Some((BlobStatus::Unknown, _)) => {}
        }
        self.end_comparison(segment_id);
    }

    /// Deletes the chunks whose `actual` hash differs from the `expected` one.
    pub(crate) fn finish_comparison(
        &mut self,
        segment_id: SegmentId,
        actual: &SegmentHashes,
        expected: &SegmentHashes,
    ) {
        let mismatches = actual.select_mismatches(expected);
        if let Some(index) = self.table.find(segment_id).filter(|_| mismatches != 0) {
            self.delete_chunks(index, mismatches, DeleteReason::Mismatched);
            // One of them is probably the source, and would be the source of the next pull too.
            let records = self.subscriber.list_records(&self.table[index]);
            for (_, link) in records.filter(|(record, _)| record.held & mismatches != 0) {
                self.outbox.send(link.peer.contact, ReplicaBody::ReportMismatch(segment_id));
            }
        }
        if self.get_stored_chunks(segment_id) & !actual.get_chunks() != 0 {
            self.checks.retry_hashes(segment_id);
        }
        self.end_comparison(segment_id);
    }

    fn end_comparison(&mut self, segment_id: SegmentId) {
        if !self.checks.awaits_hashes(segment_id) && self.uncompared_ids.remove(&segment_id) {
            self.outbox.push(Marker::Uncompared(segment_id).build_output(false));
        }
    }

    fn get_stored_chunks(&self, segment_id: SegmentId) -> ChunkBitmap {
        self.table.find(segment_id).map_or(0, |index| self.table[index].get_stored_chunks())
    }
}
