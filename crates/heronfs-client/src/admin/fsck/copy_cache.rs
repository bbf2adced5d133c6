//! The holders that earlier checks have confirmed, so that a later one asks only about the others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use heronfs_proto::{ChunkBitmap, MAX_COPIES, MIN_COPIES, PeerId, SegmentId};
use parking_lot::Mutex;

use super::copy_counter::ConfirmedCopies;

/// The confirmed copies of the segments of one volume, in about 100 bytes for each. Clones share them.
#[derive(Clone, Default)]
pub struct CopyCache(Arc<Mutex<CacheState>>);

#[derive(Default)]
struct CacheState {
    segments: BTreeMap<SegmentId, CachedSegment>,
    /// Every peer that has confirmed a copy. A segment refers to it by its index.
    peer_ids: Vec<PeerId>,
    /// The indexes of the peers that are not forgotten.
    peer_indexes: BTreeMap<PeerId, u32>,
}

struct CachedSegment {
    chunks: ChunkBitmap,
    /// The peers that have confirmed all of `chunks`, or [`NO_HOLDER`].
    holders: [u32; MAX_COPIES as usize],
}

const NO_HOLDER: u32 = u32::MAX;

impl CachedSegment {
    fn list_holders(&self) -> impl Iterator<Item = u32> {
        self.holders.into_iter().filter(|&index| index != NO_HOLDER)
    }

    fn has_minimum(&self) -> bool {
        self.list_holders().count() >= MIN_COPIES.into()
    }

    fn retain_holders(&mut self, is_retained: impl Fn(u32) -> bool) {
        let holders = self.holders.iter_mut().filter(|index| **index != NO_HOLDER);
        holders.filter(|index| !is_retained(**index)).for_each(|index| *index = NO_HOLDER);
    }
}

impl CopyCache {
    /// Returns the peers whose confirmations count.
    pub fn list_holder_ids(&self) -> BTreeSet<PeerId> {
        self.0.lock().peer_indexes.keys().copied().collect()
    }

    /// Discards the confirmations of `peer_ids`, which may have lost or dropped a copy since.
    pub fn forget_holders(&self, peer_ids: &BTreeSet<PeerId>) {
        let state = &mut *self.0.lock();
        let indexes =
            BTreeSet::from_iter(peer_ids.iter().filter_map(|id| state.peer_indexes.remove(id)));
        for segment in state.segments.values_mut().take_while(|_| !indexes.is_empty()) {
            segment.retain_holders(|index| !indexes.contains(&index));
        }
    }

    /// Removes and returns the segments with fewer than 3 holders of all their chunks.
    pub(super) fn take_unconfirmed_segments(&self) -> Vec<(SegmentId, ChunkBitmap)> {
        let segments = &mut self.0.lock().segments;
        let unconfirmed = segments.extract_if(.., |_, segment| !segment.has_minimum());
        unconfirmed.map(|(segment_id, segment)| (segment_id, segment.chunks)).collect()
    }

    /// Removes from `segments` those whose chunks have 3 or more cached holders, and returns their copies.
    pub(super) fn take_confirmed_copies(
        &self,
        segments: &mut BTreeMap<SegmentId, ChunkBitmap>,
    ) -> ConfirmedCopies {
        let (state, mut copies) = (self.0.lock(), ConfirmedCopies::new());
        segments.retain(|segment_id, chunks| {
            let cached = state.segments.get(segment_id);
            let Some(cached) = cached.filter(|it| *chunks & !it.chunks == 0 && it.has_minimum())
            else {
                return true;
            };
            let holders =
                cached.list_holders().map(|index| (state.peer_ids[index as usize], *chunks));
            copies.insert(*segment_id, holders.collect());
            false
        });
        copies
    }

    /// Records the result of a check of `segments`. The chunks of a pack can come in several calls.
    pub(super) fn insert_copies(
        &self,
        segments: &BTreeMap<SegmentId, ChunkBitmap>,
        copies: &ConfirmedCopies,
    ) {
        let CacheState { segments: cached_segments, peer_ids, peer_indexes } = &mut *self.0.lock();
        for (&segment_id, &chunks) in segments {
            let mut indexes = Vec::new();
            for &(peer_id, held) in copies.get(&segment_id).into_iter().flatten() {
                let index = *peer_indexes.entry(peer_id).or_insert_with(|| {
                    peer_ids.push(peer_id);
                    peer_ids.len() as u32 - 1
                });
                indexes.extend((chunks & !held == 0).then_some(index));
            }
            let holders = std::array::from_fn(|slot| *indexes.get(slot).unwrap_or(&NO_HOLDER));
            let cached =
                cached_segments.entry(segment_id).or_insert(CachedSegment { chunks, holders });
            cached.chunks |= chunks;
            cached.retain_holders(|index| indexes.contains(&index));
        }
    }
}
