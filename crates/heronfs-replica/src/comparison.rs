//! Compares local copies with the chunk hashes in the index, and deletes those with other content.
//!
//! A chunk that matches its own trailer can still be the wrong one: its source may be faulty, or a
//! restored index may have issued its blob ID again before feature level 3.

use heronfs_proto::index::BlobStatus;
use heronfs_proto::replica::ReplicaBody;
use heronfs_proto::{BootTime, ChunkBitmap, Hash, SegmentHashes, SegmentId};

use crate::chunk_reads::ReadPurpose;
use crate::stored_metadata::Marker;
use crate::{DeleteReason, ReplicaControl};

/// The status of a blob, and the hashes of its part of a segment if the index has them.
type HashRecord = (BlobStatus, Vec<Hash>);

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

    /// Compares a segment that has gained a chunk from another peer, also if the peer restarts first.
    pub(crate) fn request_persistent_comparison(&mut self, segment_id: SegmentId) {
        self.checks.request_hashes(segment_id);
        if self.uncompared_ids.insert(segment_id) {
            self.outbox.push(Marker::Uncompared(segment_id).build_output(true));
        }
    }

    /// Applies the index's `records` of the blobs of a segment, each with that blob's chunks. A record
    /// is `None` without a usable answer.
    pub(crate) fn apply_hashes(
        &mut self,
        segment_id: SegmentId,
        records: Vec<(ChunkBitmap, Option<HashRecord>)>,
    ) {
        let stored = self.get_stored_chunks(segment_id);
        let (mut expected, mut live, mut unasked) = (SegmentHashes::default(), 0, stored);
        for (chunks, record) in records.into_iter().filter(|(chunks, _)| chunks & stored != 0) {
            unasked &= !chunks;
            match record {
                None => self.checks.retry_hashes(segment_id),
                Some((BlobStatus::Pending, hashes)) if hashes.is_empty() => {
                    self.checks.retry_hashes(segment_id)
                }
                Some((BlobStatus::Live | BlobStatus::Pending, hashes)) => {
                    expected.extend(segment_id.list_chunks(chunks).zip(hashes));
                    live |= chunks;
                }
                // Only a status request is answered from a state that is on enough peers.
                Some((BlobStatus::Dead, _)) => self.checks.request_status(segment_id),
                // A peer can send chunks of a blob before the index issues its ID.
                Some((BlobStatus::Unknown, _)) if self.uncompared_ids.contains(&segment_id) => {
                    self.checks.retry_hashes(segment_id)
                }
                Some((BlobStatus::Unknown, _)) => {}
            }
        }
        if unasked != 0 {
            self.checks.retry_hashes(segment_id);
        }
        match live {
            0 => self.end_comparison(segment_id),
            _ => self.start_read(
                segment_id,
                stored & live,
                0,
                ReadPurpose::Comparison(expected, live),
            ),
        }
    }

    /// Deletes the chunks whose `actual` hash differs from the `expected` one, which covers `live`.
    pub(crate) fn finish_comparison(
        &mut self,
        now: BootTime,
        segment_id: SegmentId,
        actual: &SegmentHashes,
        expected: &SegmentHashes,
        live: ChunkBitmap,
    ) {
        let mismatches = actual.select_mismatches(expected);
        if let Some(index) = self.table.find(segment_id).filter(|_| mismatches != 0) {
            self.delete_chunks(index, mismatches, DeleteReason::Mismatched);
            self.suspect_content.record_mismatches(now, segment_id, mismatches);
            // One of them is probably the source, and would be the source of the next pull too.
            let records = self.subscriber.list_records(&self.table[index]);
            for (_, link) in records.filter(|(record, _)| record.held & mismatches != 0) {
                self.outbox.send(link.peer.contact, ReplicaBody::ReportMismatch(segment_id));
            }
        }
        self.suspect_content.remove_pulls(segment_id, actual.get_chunks());
        if self.get_stored_chunks(segment_id) & live & !actual.get_chunks() != 0 {
            self.checks.retry_hashes(segment_id);
        }
        self.end_comparison(segment_id);
    }

    fn end_comparison(&mut self, segment_id: SegmentId) {
        if !self.checks.awaits_hashes(segment_id) && self.uncompared_ids.remove(&segment_id) {
            self.outbox.push(Marker::Uncompared(segment_id).build_output(false));
            self.suspect_content.remove_pulls(segment_id, ChunkBitmap::MAX);
        }
    }

    pub(crate) fn get_stored_chunks(&self, segment_id: SegmentId) -> ChunkBitmap {
        self.table.find(segment_id).map_or(0, |index| self.table[index].get_stored_chunks())
    }
}
