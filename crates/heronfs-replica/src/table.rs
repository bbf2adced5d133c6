//! The segments near the local peer, indexed by ring key, and the queue of their evaluations.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut, RangeInclusive};

use fixedbitset::FixedBitSet;
use hashbrown::HashTable;
use heronfs_proto::{BlobId, BootTime, RingKey, SegmentId};
use slab::Slab;

use crate::backoff::Deadline;
use crate::segment::Segment;
use heronfs_proto::mix_hash;

/// The index of a segment in the table. It is reused after the segment is removed.
pub(crate) type SegmentIndex = usize;

/// A hash table moves every entry when it grows, which takes too long for one large table.
const SHARD_COUNT: usize = 32;

#[derive(Debug, Default)]
pub(crate) struct SegmentTable {
    segments: Slab<Segment>,
    /// Gossip names segments by ID, and deriving a ring key from one takes a BLAKE3 hash.
    by_id: [HashTable<u32>; SHARD_COUNT],
    by_key: BTreeSet<(RingKey, SegmentIndex)>,
    deadlines: BTreeSet<(BootTime, SegmentIndex)>,
    /// The segments that the current input has changed, as a stack and as a set.
    dirty_stack: Vec<u32>,
    dirty_set: FixedBitSet,
    /// The segments that a change of a peer or of the view affects. There can be any number, so
    /// they are evaluated in batches, in cyclic order from `backlog_cursor`.
    backlog: FixedBitSet,
    backlog_cursor: SegmentIndex,
    has_backlog: bool,
}

fn hash_segment_id(segment_id: SegmentId) -> u64 {
    let BlobId { volume_id, epoch, sequence } = segment_id.blob_id;
    let words = [epoch, sequence, segment_id.index.into()];
    words.into_iter().fold(volume_id.0 as u64, |hash, word| mix_hash(hash ^ word))
}

/// Uses bits of `hash` that `HashTable` does not.
fn get_shard_index(hash: u64) -> usize {
    (hash >> 40) as usize % SHARD_COUNT
}

impl SegmentTable {
    pub fn find(&self, segment_id: SegmentId) -> Option<SegmentIndex> {
        let is_match = |&index: &u32| self[index as usize].id == segment_id;
        let hash = hash_segment_id(segment_id);
        self.by_id[get_shard_index(hash)].find(hash, is_match).map(|&index| index as usize)
    }

    /// Returns the segment, which is created if necessary, and queues its evaluation.
    pub fn find_or_insert(&mut self, segment_id: SegmentId) -> SegmentIndex {
        let index = self.find(segment_id).unwrap_or_else(|| {
            let key = segment_id.ring_key();
            let index = self.segments.insert(Segment::new(segment_id, key));
            let hash_entry = |&index: &u32| hash_segment_id(self.segments[index as usize].id);
            let hash = hash_segment_id(segment_id);
            self.by_id[get_shard_index(hash)].insert_unique(hash, index as u32, hash_entry);
            self.by_key.insert((key, index));
            index
        });
        self.mark_dirty(index);
        index
    }

    pub fn remove(&mut self, index: SegmentIndex) {
        self.set_deadline(index, Deadline::default());
        let segment = self.segments.remove(index);
        let hash = hash_segment_id(segment.id);
        let entry = self.by_id[get_shard_index(hash)].find_entry(hash, |&it| it as usize == index);
        entry.expect("every segment is in by_id").remove();
        self.by_key.remove(&(segment.key, index));
    }

    /// Returns the parts of a segment about which to ask the index. A pack without a known chunk
    /// has its first one, because only an answer ends a check.
    pub fn list_parts(&self, segment_id: SegmentId) -> impl Iterator<Item = SegmentId> + use<> {
        let known = self.find(segment_id).map_or(0, |index| self[index].get_known_chunks());
        segment_id.list_parts(known.max(1))
    }

    pub fn count_segments(&self) -> usize {
        self.segments.len()
    }

    /// Returns the segment at `index`, or `None` if that index is not in use.
    pub fn get_segment(&self, index: SegmentIndex) -> Option<&Segment> {
        self.segments.get(index)
    }

    /// Returns an upper bound on the indexes in use.
    pub fn get_end_index(&self) -> SegmentIndex {
        self.segments.capacity()
    }

    /// Returns the index of every segment, in cyclic order from `start`, which may be any value.
    pub fn list_indexes_from(&self, start: u32) -> impl Iterator<Item = SegmentIndex> {
        let end = self.get_end_index();
        let start = start as usize % end.max(1);
        (start..end).chain(0..start).filter(|&index| self.segments.contains(index))
    }

    pub fn mark_dirty(&mut self, index: SegmentIndex) {
        if !self.dirty_set.contains(index) {
            self.dirty_set.grow_and_insert(index);
            self.dirty_stack.push(index as u32);
        }
    }

    /// Adds `indexes` to the backlog.
    pub fn defer_set(&mut self, indexes: &FixedBitSet) {
        self.backlog.union_with(indexes);
        self.has_backlog |= !indexes.is_clear();
    }

    /// Adds the segments at `keys` to the backlog.
    pub fn defer_keys(&mut self, keys: RangeInclusive<RingKey>) {
        for (_, index) in self.by_key.range((*keys.start(), 0)..=(*keys.end(), SegmentIndex::MAX)) {
            self.backlog.grow_and_insert(*index);
            self.has_backlog = true;
        }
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

    /// Marks at most `max_count` segments dirty: those whose deadline is at or before `now`, then
    /// those of the backlog. Returns their number.
    pub fn take_batch(&mut self, now: BootTime, max_count: usize) -> usize {
        let max_due_count = if self.has_backlog { max_count / 2 } else { max_count };
        let mut due_count = 0;
        while due_count < max_due_count
            && let Some(&(_, index)) = self.deadlines.first().filter(|entry| entry.0 <= now)
        {
            self.set_deadline(index, Deadline::default());
            self.mark_dirty(index);
            due_count += 1;
        }
        if !self.has_backlog {
            return due_count;
        }
        let cycle = (self.backlog_cursor..self.backlog.len()).chain(0..self.backlog_cursor);
        let members = cycle.filter(|&index| self.backlog.contains(index));
        let indexes: Vec<_> = members.take(max_count - due_count).collect();
        for &index in &indexes {
            self.backlog.remove(index);
            self.backlog_cursor = index + 1;
            self.mark_dirty(index);
        }
        self.has_backlog = !self.backlog.is_clear();
        due_count + indexes.len()
    }

    pub fn has_backlog(&self) -> bool {
        self.has_backlog
    }

    /// Returns the time from which [`Self::take_batch`] has work.
    pub fn poll_timeout(&self) -> Option<BootTime> {
        self.has_backlog.then_some(BootTime::ZERO).or(self.deadlines.first().map(|entry| entry.0))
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
