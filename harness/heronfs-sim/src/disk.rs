//! A peer's data directory. Chunks have no bytes: each is absent, intact, corrupt or foreign.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use heronfs_index::MemoryStorage;
use heronfs_proto::{ChunkBitmap, ChunkId, Contact, SegmentId};

/// A write without an fsync is durable after this long.
const WRITEBACK_DELAY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct StoredSegment {
    pub held: ChunkBitmap,
    /// The held chunks whose bytes are not those that the client wrote.
    pub corrupt: ChunkBitmap,
    /// Those of them that match their own trailer, so that a re-hash does not find them.
    pub foreign: ChunkBitmap,
    /// The held chunks whose deletion the peer has decided.
    pub deleting: ChunkBitmap,
}

/// The former state of something that was written without an fsync.
enum UndoRecord {
    Unlink(SegmentId, StoredSegment),
    Metadata(SegmentId, Option<Vec<u8>>),
    Neighbors(Vec<Contact>),
}

/// The content of a data directory, except the identity. The default is an empty disk.
#[derive(Debug, Default)]
pub struct Backup {
    pub(crate) segments: BTreeMap<SegmentId, StoredSegment>,
    pub(crate) metadata: BTreeMap<SegmentId, Vec<u8>>,
    pub(crate) recent_neighbors: Vec<Contact>,
    pub(crate) positions: heronfs_ring::PositionChoice,
    pub(crate) is_retiring: bool,
    pub(crate) history: heronfs_peer::StoredHistory,
    pub(crate) index: MemoryStorage,
}

impl Clone for Backup {
    fn clone(&self) -> Self {
        Self {
            segments: self.segments.clone(),
            metadata: self.metadata.clone(),
            recent_neighbors: self.recent_neighbors.clone(),
            positions: self.positions,
            is_retiring: self.is_retiring,
            history: self.history,
            index: self.index.copy_synced(),
        }
    }
}

/// The times at which something happened to chunks.
#[derive(Default)]
struct ChunkLog(BTreeMap<SegmentId, Vec<(Duration, ChunkBitmap)>>);

impl ChunkLog {
    fn record_chunks(&mut self, now: Duration, segment_id: SegmentId, chunks: ChunkBitmap) {
        if chunks != 0 {
            self.0.entry(segment_id).or_default().push((now, chunks));
        }
    }

    /// Returns the chunks that were recorded at or after `since`.
    fn get_chunks_since(&self, segment_id: SegmentId, since: Duration) -> ChunkBitmap {
        let records = self.0.get(&segment_id).into_iter().flatten();
        records.filter(|(time, _)| *time >= since).fold(0, |union, (_, chunks)| union | chunks)
    }
}

#[derive(Default)]
pub(crate) struct Disk {
    pub content: Backup,
    pub chunk_count: u64,
    /// Something else has filled the file system.
    pub is_full: bool,
    /// The file system was remounted read-only.
    pub is_read_only: bool,
    /// The intact chunks that faults destroyed or that were reclaimed, and when.
    destroyed: ChunkLog,
    /// The chunks that were wiped or whose deletion was decided, and when.
    removed: ChunkLog,
    /// The corrupt ones among those.
    removed_corrupt: ChunkLog,
    undo_log: VecDeque<(Duration, UndoRecord)>,
}

impl Disk {
    pub fn is_writable(&self) -> bool {
        !self.is_full && !self.is_read_only
    }

    pub fn get_segment(&self, segment_id: SegmentId) -> StoredSegment {
        self.content.segments.get(&segment_id).copied().unwrap_or_default()
    }

    pub fn get_intact_chunks(&self, segment_id: SegmentId) -> ChunkBitmap {
        let segment = self.get_segment(segment_id);
        segment.held & !segment.corrupt
    }

    /// Returns the intact chunks that are not being deleted, and those that a fault destroyed or
    /// that were reclaimed at or after `since`.
    pub fn get_kept_chunks(&self, segment_id: SegmentId, since: Duration) -> ChunkBitmap {
        let kept = self.get_intact_chunks(segment_id) & !self.get_segment(segment_id).deleting;
        kept | self.destroyed.get_chunks_since(segment_id, since)
    }

    /// Returns the chunks, intact or not, that the peer could report with the right hash at any time
    /// since `since`.
    pub fn get_reported_chunks(&self, segment_id: SegmentId, since: Duration) -> ChunkBitmap {
        let StoredSegment { held, deleting, foreign, .. } = self.get_segment(segment_id);
        held & !deleting & !foreign | self.removed.get_chunks_since(segment_id, since)
    }

    /// Returns the corrupt chunks that the peer could report at any time since `since`.
    pub fn get_corrupt_chunks(&self, segment_id: SegmentId, since: Duration) -> ChunkBitmap {
        let StoredSegment { corrupt, deleting, foreign, .. } = self.get_segment(segment_id);
        corrupt & !deleting & !foreign | self.removed_corrupt.get_chunks_since(segment_id, since)
    }

    /// Records the peer's decision to delete `chunks`. `is_dead` says that it reclaims them.
    pub fn mark_deleting(
        &mut self,
        now: Duration,
        segment_id: SegmentId,
        chunks: ChunkBitmap,
        is_dead: bool,
    ) {
        if is_dead {
            self.record_destruction(now, segment_id, chunks);
        }
        self.record_removal(now, segment_id, chunks);
        self.update_segment(segment_id, |segment| segment.deleting |= chunks & segment.held);
    }

    fn record_removal(&mut self, now: Duration, segment_id: SegmentId, chunks: ChunkBitmap) {
        let StoredSegment { held, corrupt, foreign, deleting } = self.get_segment(segment_id);
        let chunks = chunks & !foreign;
        self.removed.record_chunks(now, segment_id, chunks & held & !deleting);
        self.removed_corrupt.record_chunks(now, segment_id, chunks & corrupt & !deleting);
    }

    /// Applies `update` to a segment, and maintains the chunk count.
    pub fn update_segment(
        &mut self,
        segment_id: SegmentId,
        update: impl FnOnce(&mut StoredSegment),
    ) {
        let mut segment = self.get_segment(segment_id);
        self.chunk_count -= u64::from(segment.held.count_ones());
        update(&mut segment);
        self.chunk_count += u64::from(segment.held.count_ones());
        segment.corrupt &= segment.held;
        segment.foreign &= segment.corrupt;
        match segment.held {
            0 => self.content.segments.remove(&segment_id),
            _ => self.content.segments.insert(segment_id, segment),
        };
    }

    /// Stores intact chunks durably.
    pub fn write_chunks(&mut self, segment_id: SegmentId, chunks: ChunkBitmap) {
        self.update_segment(segment_id, |segment| {
            segment.held |= chunks;
            segment.corrupt &= !chunks;
        });
    }

    pub fn unlink_chunks(&mut self, now: Duration, segment_id: SegmentId, chunks: ChunkBitmap) {
        let StoredSegment { held, corrupt, foreign, .. } = self.get_segment(segment_id);
        let [held, corrupt, foreign] = [held, corrupt, foreign].map(|bitmap| bitmap & chunks);
        let unlinked = StoredSegment { held, corrupt, foreign, deleting: 0 };
        self.log_undo(now, UndoRecord::Unlink(segment_id, unlinked));
        self.update_segment(segment_id, |segment| {
            segment.held &= !chunks;
            segment.deleting &= !chunks;
        });
    }

    pub fn corrupt_chunk(&mut self, now: Duration, chunk_id: ChunkId) {
        self.record_destruction(now, chunk_id.segment_id(), chunk_id.bit());
        self.update_segment(chunk_id.segment_id(), |segment| segment.corrupt |= chunk_id.bit());
    }

    /// Gives a held chunk other content, with a matching trailer.
    pub fn replace_chunk(&mut self, now: Duration, chunk_id: ChunkId) {
        self.record_removal(now, chunk_id.segment_id(), chunk_id.bit());
        self.corrupt_chunk(now, chunk_id);
        self.update_segment(chunk_id.segment_id(), |segment| segment.foreign |= chunk_id.bit());
    }

    pub fn remove_chunk_file(&mut self, now: Duration, chunk_id: ChunkId) {
        let (segment_id, bit) = (chunk_id.segment_id(), chunk_id.bit());
        self.record_destruction(now, segment_id, bit);
        self.record_removal(now, segment_id, bit);
        self.update_segment(segment_id, |segment| segment.held &= !bit);
    }

    fn record_destruction(&mut self, now: Duration, segment_id: SegmentId, chunks: ChunkBitmap) {
        let chunks = chunks & self.get_kept_chunks(segment_id, Duration::MAX);
        self.destroyed.record_chunks(now, segment_id, chunks);
    }

    pub fn write_metadata(
        &mut self,
        now: Duration,
        segment_id: SegmentId,
        metadata: Option<Vec<u8>>,
    ) {
        let previous = self.replace_metadata(segment_id, metadata);
        self.log_undo(now, UndoRecord::Metadata(segment_id, previous));
        if heronfs_replica::requires_metadata_sync(segment_id) {
            self.undo_log.retain(|(_, record)| !matches!(record, UndoRecord::Metadata(..)));
        }
    }

    fn replace_metadata(
        &mut self,
        segment_id: SegmentId,
        metadata: Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        match metadata {
            Some(metadata) => self.content.metadata.insert(segment_id, metadata),
            None => self.content.metadata.remove(&segment_id),
        }
    }

    pub fn write_neighbors(&mut self, now: Duration, contacts: Vec<Contact>) {
        let previous = std::mem::replace(&mut self.content.recent_neighbors, contacts);
        self.log_undo(now, UndoRecord::Neighbors(previous));
    }

    fn log_undo(&mut self, now: Duration, record: UndoRecord) {
        self.undo_log.retain(|(written_at, _)| now - *written_at < WRITEBACK_DELAY);
        self.undo_log.push_back((now, record));
    }

    /// Forgets the deletions that an ended process had decided and not carried out.
    pub fn cancel_deletions(&mut self) {
        self.content.segments.values_mut().for_each(|segment| segment.deleting = 0);
    }

    /// Reverts the recent writes that had no fsync.
    pub fn lose_power(&mut self, now: Duration) {
        self.content.index.lose_power();
        while let Some((written_at, record)) = self.undo_log.pop_back() {
            match record {
                _ if now - written_at >= WRITEBACK_DELAY => {}
                UndoRecord::Unlink(segment_id, unlinked) => {
                    self.update_segment(segment_id, |segment| {
                        segment.corrupt |= unlinked.corrupt & !segment.held;
                        segment.foreign |= unlinked.foreign & !segment.held;
                        segment.held |= unlinked.held;
                    })
                }
                UndoRecord::Metadata(segment_id, previous) => {
                    drop(self.replace_metadata(segment_id, previous))
                }
                UndoRecord::Neighbors(previous) => self.content.recent_neighbors = previous,
            }
        }
    }

    pub fn restore_content(&mut self, now: Duration, backup: Backup) {
        for segment_id in self.content.segments.keys().copied().collect::<Vec<_>>() {
            self.record_destruction(now, segment_id, ChunkBitmap::MAX);
            self.record_removal(now, segment_id, ChunkBitmap::MAX);
        }
        self.content = backup;
        self.content.index.set_full(!self.is_writable());
        self.chunk_count = self
            .content
            .segments
            .values()
            .map(|segment| u64::from(segment.held.count_ones()))
            .sum();
        self.undo_log.clear();
        self.cancel_deletions();
    }
}
