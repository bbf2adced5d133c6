//! The segments near the local peer, indexed by ring key, and the queue of their evaluations.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut, RangeInclusive};

use fixedbitset::FixedBitSet;
use hashbrown::HashTable;
use heronfs_proto::{BlobId, BootTime, RingKey, SegmentId};
use slab::Slab;

use crate::backoff::Deadline;
use crate::plan::rank::mix_hash;
use crate::segment::Segment;

/// The index of a segment in the table. It is reused after the segment is removed.
pub(crate) type SegmentIndex = usize;

#[derive(Debug, Default)]
pub(crate) struct SegmentTable {
    segments: Slab<Segment>,
    /// Gossip names segments by ID, and deriving a ring key from one takes a BLAKE3 hash.
    by_id: HashTable<u32>,
    by_key: BTreeSet<(RingKey, SegmentIndex)>,
    deadlines: BTreeSet<(BootTime, SegmentIndex)>,
    /// The segments that need an evaluation, as a stack and as a set.
    dirty_stack: Vec<u32>,
    dirty_set: FixedBitSet,
}

fn hash_segment_id(segment_id: SegmentId) -> u64 {
    let BlobId { volume_id, epoch, sequence } = segment_id.blob_id;
    let words = [epoch, sequence, segment_id.index.into()];
    words.into_iter().fold(volume_id.0 as u64, |hash, word| mix_hash(hash ^ word))
}

impl SegmentTable {
    pub fn find(&self, segment_id: SegmentId) -> Option<SegmentIndex> {
        let is_match = |&index: &u32| self[index as usize].id == segment_id;
        self.by_id.find(hash_segment_id(segment_id), is_match).map(|&index| index as usize)
    }

    /// Returns the segment, which is created if necessary, and queues its evaluation.
    pub fn find_or_insert(&mut self, segment_id: SegmentId) -> SegmentIndex {
        let index = self.find(segment_id).unwrap_or_else(|| {
            let key = segment_id.ring_key();
            let index = self.segments.insert(Segment::new(segment_id, key));
            let hash_entry = |&index: &u32| hash_segment_id(self.segments[index as usize].id);
            self.by_id.insert_unique(hash_segment_id(segment_id), index as u32, hash_entry);
            self.by_key.insert((key, index));
            index
        });
        self.mark_dirty(index);
        index
    }

    pub fn remove(&mut self, index: SegmentIndex) {
        self.set_deadline(index, Deadline::default());
        let segment = self.segments.remove(index);
        let entry = self.by_id.find_entry(hash_segment_id(segment.id), |&it| it as usize == index);
        entry.expect("every segment is in by_id").remove();
        self.by_key.remove(&(segment.key, index));
    }

    pub fn list_segments(&self) -> impl Iterator<Item = &Segment> {
        self.segments.iter().map(|(_, segment)| segment)
    }

    /// Returns the index of every segment, in cyclic order from `start`, which may be any value.
    pub fn list_indexes_from(&self, start: u32) -> impl Iterator<Item = SegmentIndex> {
        let end = self.segments.capacity();
        let start = start as usize % end.max(1);
        (start..end).chain(0..start).filter(|&index| self.segments.contains(index))
    }

    pub fn mark_dirty(&mut self, index: SegmentIndex) {
        if !self.dirty_set.contains(index) {
            self.dirty_set.grow_and_insert(index);
            self.dirty_stack.push(index as u32);
        }
    }

    pub fn mark_set_dirty(&mut self, indexes: &FixedBitSet) {
        indexes.ones().for_each(|index| self.mark_dirty(index));
    }

    pub fn mark_keys_dirty(&mut self, keys: RangeInclusive<RingKey>) {
        let entries = self.by_key.range((*keys.start(), 0)..=(*keys.end(), SegmentIndex::MAX));
        let indexes: Vec<_> = entries.map(|entry| entry.1).collect();
        indexes.into_iter().for_each(|index| self.mark_dirty(index));
    }

    /// Returns the next segment to evaluate.
    pub fn pop_dirty(&mut self) -> Option<SegmentIndex> {
        loop {
            let index = self.dirty_stack.pop()? as usize;
            self.dirty_set.remove(index);
            if self.segments.contains(index) {
                return Some(index);
            }
        }
    }

    pub fn set_deadline(&mut self, index: SegmentIndex, deadline: Deadline) {
        let previous = std::mem::replace(&mut self[index].deadline, deadline);
        if previous != deadline {
            if let Some(time) = previous.0 {
                self.deadlines.remove(&(time, index));
            }
            self.deadlines.extend(deadline.0.map(|time| (time, index)));
        }
    }

    /// Queues the evaluation of each segment whose deadline is at or before `now`.
    pub fn handle_timeout(&mut self, now: BootTime) {
        while let Some(&(_, index)) = self.deadlines.first().filter(|entry| entry.0 <= now) {
            self.set_deadline(index, Deadline::default());
            self.mark_dirty(index);
        }
    }

    pub fn poll_timeout(&self) -> Option<BootTime> {
        self.deadlines.first().map(|entry| entry.0)
    }
}

impl Index<SegmentIndex> for SegmentTable {
    type Output = Segment;

    fn index(&self, index: SegmentIndex) -> &Segment {
        &self.segments[index]
    }
}

impl IndexMut<SegmentIndex> for SegmentTable {
    fn index_mut(&mut self, index: SegmentIndex) -> &mut Segment {
        &mut self.segments[index]
    }
}

/// Inserts `index` into `set` or removes it, and grows the set only when necessary.
pub(crate) fn set_membership(set: &mut FixedBitSet, index: SegmentIndex, is_member: bool) {
    if is_member {
        set.grow_and_insert(index);
    } else if index < set.len() {
        set.remove(index);
    }
}
