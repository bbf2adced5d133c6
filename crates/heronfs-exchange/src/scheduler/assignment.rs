//! Fills the window: the cheapest source gets the earliest block that it has, except that holders
//! get the blocks that no nearby reader has.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::read::ReaderMessage;
use heronfs_proto::{BlobId, BootTime};
use rand::seq::IndexedRandom;

use super::Scheduler;
use super::blob::{Blob, Link};
use super::deadlines::get_deadline_factor;
use super::source::{PendingRequest, Source, SourceId};
use super::stream::{Stream, StreamId};
use crate::block::BlockId;
use crate::block_set::iter_indexes;

/// A source in another zone costs this many target delays more. A factor instead would multiply
/// its congestion too, and keep a reader at a saturated source of its own zone.
const OTHER_ZONE_TARGET_COUNT: f64 = 20.0;
/// Other zones get no request for up to this long, until the referred caches of this zone have
/// said what they have. The holders read their disks meanwhile.
const ZONE_BITMAP_TIMEOUT: Duration = Duration::from_millis(50);
/// A source on this host is preferred until it stalls, which leaves the others to other readers.
const LOCAL_SOURCE_FACTOR: f64 = 0.02;
/// The cost factor for each earlier extent that still has blocks to request.
const LATER_EXTENT_PENALTY: f64 = 2.0;
/// The number of extents of a stream that compete for a request.
const MAX_COMPETING_EXTENTS: usize = 4;
/// A holder gets a random block among this many for each reader at the same position, so
/// that the readers fetch different blocks and then exchange them.
const SPREAD_BLOCKS_PER_READER: usize = 24;
const MAX_SPREAD_BLOCKS: usize = 384;

#[derive(Debug)]
struct Assignment {
    cost: f64,
    source_id: SourceId,
    blob_id: BlobId,
    /// One of these is requested, at random.
    first_blocks: Vec<u32>,
    fetch_index: usize,
}

impl Scheduler {
    /// Issues requests while the window has room, for the streams in turn.
    pub(super) fn assign_requests(&mut self, now: BootTime) {
        let run_length = self.window.get_run_length();
        let has_capacity = |this: &Self| this.window.has_capacity(this.window_request_count);
        if !has_capacity(self) {
            return;
        }
        self.request_stalled_blocks(now);
        let later = self.streams.range(self.last_served_stream_id + 1..);
        let earlier = self.streams.range(..=self.last_served_stream_id);
        let mut stream_ids: Vec<_> = later.chain(earlier).map(|(&id, _)| id).collect();
        while !stream_ids.is_empty() {
            stream_ids
                .retain(|&id| has_capacity(self) && self.request_next_run(now, id, run_length));
        }
        if has_capacity(self) {
            self.hedge_late_requests(now);
            self.move_queued_requests(now);
        }
    }

    fn request_next_run(&mut self, now: BootTime, stream_id: StreamId, run_length: usize) -> bool {
        let Some(assignment) = self.choose_assignment(now, stream_id) else { return false };
        let Assignment { source_id, blob_id, first_blocks, fetch_index, .. } = assignment;
        let first = *first_blocks.choose(&mut self.rng).expect("an assignment has a block");
        let blob = &self.blobs[&blob_id];
        let needed = &self.streams[&stream_id].fetches[fetch_index].needed;
        let available = &blob.links[&source_id].available;
        let is_eligible = |&index: &u32| {
            needed.contains(index) && available.contains(index) && !blob.requested.contains(index)
        };
        let max_length = run_length.min(self.sources[&source_id].count_free_slots(now));
        // Runs that straddle a multiple of `run_length` would leave gaps for shorter ones.
        let aligned = first - first % run_length as u32;
        let first = (aligned..=first).rev().take_while(is_eligible).last().unwrap_or(first);
        let run = (first..aligned + run_length as u32).take(max_length);
        let length = run.take_while(is_eligible).count() as u32;
        self.request_blocks(now, source_id, blob_id, first..first + length);
        self.last_served_stream_id = stream_id;
        true
    }

    fn choose_assignment(&self, now: BootTime, stream_id: StreamId) -> Option<Assignment> {
        let mut best: Option<Assignment> = None;
        let mut competing_count = 0;
        let stream = &self.streams[&stream_id];
        for fetch_index in 0..stream.fetches.len() {
            let Some(mut assignment) = self.choose_source(now, stream, fetch_index) else {
                continue;
            };
            assignment.cost *= LATER_EXTENT_PENALTY.powi(competing_count as i32);
            if best.as_ref().is_none_or(|best| assignment.cost < best.cost) {
                best = Some(assignment);
            }
            competing_count += 1;
            if competing_count == MAX_COMPETING_EXTENTS {
                break;
            }
        }
        best
    }

    fn choose_source(
        &self,
        now: BootTime,
        stream: &Stream,
        fetch_index: usize,
    ) -> Option<Assignment> {
        let fetch = &stream.fetches[fetch_index];
        let blob_id = fetch.extent.segment_id.blob_id;
        let blob = &self.blobs[&blob_id];
        let unrequested: Vec<_> = (fetch.needed.iter_words())
            .map(|(word_index, word)| (word_index, word & !blob.requested.get_word(word_index)))
            .filter(|&(_, word)| word != 0)
            .collect();
        if unrequested.is_empty() {
            return None;
        }
        let mut unshared = None;
        let mut best: Option<Assignment> = None;
        for (source_id, mut cost) in self.rank_sources(now, blob) {
            let (source, Link { available, stored, .. }) =
                (&self.sources[&source_id], &blob.links[&source_id]);
            let is_other_zone = source.is_other_zone;
            let can_cost_less = is_other_zone && !stored.is_empty();
            if !can_cost_less && best.as_ref().is_some_and(|best| best.cost <= cost) {
                continue;
            }
            let words =
                unrequested.iter().map(|&(index, word)| match word & available.get_word(index) {
                    word @ 1.. if is_other_zone => {
                        (index, word & !self.get_zone_word(now, blob, index))
                    }
                    word => (index, word),
                });
            let Some(earliest) = iter_indexes(words.clone()).next() else { continue };
            if stored.contains(earliest) {
                let mut owners = blob.links.values().filter(|it| it.available.contains(earliest));
                // A block with one source crosses the zone's uplink however long it waits.
                if is_other_zone && owners.nth(1).is_none() {
                    cost = source.estimate_cost(now, 0.0);
                }
                cost *= get_deadline_factor(stream, fetch_index, words, self.window_request_count);
            }
            let mut first_blocks = Vec::new();
            if source.has_fixed_bandwidth() {
                let unshared: &Vec<u32> =
                    unshared.get_or_insert_with(|| self.list_unshared_blocks(blob, &unrequested));
                first_blocks.extend(unshared.iter().filter(|&&index| available.contains(index)));
            }
            if first_blocks.is_empty() {
                first_blocks.push(earliest);
            }
            if best.as_ref().is_none_or(|best| cost < best.cost) {
                best = Some(Assignment { cost, source_id, blob_id, first_blocks, fetch_index });
            }
        }
        best
    }

    /// Returns the sources of `blob` that can take a request, the cheapest first.
    pub(super) fn rank_sources(&self, now: BootTime, blob: &Blob) -> Vec<(SourceId, f64)> {
        let mut ranking: Vec<_> = (blob.links.keys())
            .map(|&source_id| (source_id, &self.sources[&source_id]))
            .filter(|(_, source)| source.count_free_slots(now) > 0)
            .map(|(source_id, source)| {
                let cost = source.estimate_cost(now, self.get_zone_cost(source));
                (source_id, if source.is_local { cost * LOCAL_SOURCE_FACTOR } else { cost })
            })
            .collect();
        ranking.sort_by(|left, right| left.1.total_cmp(&right.1));
        ranking
    }

    pub(super) fn get_zone_cost(&self, source: &Source) -> f64 {
        f64::from(source.is_other_zone) * OTHER_ZONE_TARGET_COUNT * self.window.get_target_seconds()
    }

    /// Returns the caches of this zone, except those that are slower than another zone costs.
    pub(super) fn iter_zone_caches<'a>(
        &self,
        now: BootTime,
        blob: &'a Blob,
    ) -> impl Iterator<Item = (SourceId, &'a Link)> {
        let max_seconds = OTHER_ZONE_TARGET_COUNT * self.window.get_target_seconds();
        blob.links.iter().map(|(&id, link)| (id, link)).filter(move |(source_id, link)| {
            let source = &self.sources[source_id];
            link.is_cache
                && !source.has_fixed_bandwidth()
                && source.estimate_latency_seconds(now) < max_seconds
        })
    }

    /// Returns the blocks of the word at `word_index` that should not cross the zone's uplink.
    pub(super) fn get_zone_word(&self, now: BootTime, blob: &Blob, word_index: u32) -> u64 {
        let is_starting = blob.referred_at.is_some_and(|time| now - time < ZONE_BITMAP_TIMEOUT);
        let caches = self.iter_zone_caches(now, blob);
        caches.fold(0, |word, (_, link)| match is_starting && !link.has_bitmap {
            true => u64::MAX,
            false => word | link.available.get_word(word_index),
        })
    }

    /// Returns those of the first blocks of `unrequested` that no reader in this zone has.
    fn list_unshared_blocks(&self, blob: &Blob, unrequested: &[(u32, u64)]) -> Vec<u32> {
        let readers = blob.links.iter().map(|(id, link)| (&self.sources[id], link));
        let readers: Vec<_> = readers.filter(|(source, _)| !source.is_holder()).collect();
        let (last_word_index, _) = unrequested[unrequested.len() - 1];
        // A reader that has the end of the read-ahead is far ahead, and competes for nothing.
        let competing_reader_count = readers
            .iter()
            .filter(|(_, link)| link.available.get_word(last_word_index) != u64::MAX)
            .count();
        let spread = (1 + competing_reader_count * SPREAD_BLOCKS_PER_READER).min(MAX_SPREAD_BLOCKS);
        let mut shared_word = (u32::MAX, 0);
        let is_unshared = |&index: &u32| {
            let word_index = index / u64::BITS;
            if shared_word.0 != word_index {
                let nearby = readers.iter().filter(|(source, _)| !source.has_fixed_bandwidth());
                let words = nearby.map(|(_, link)| link.available.get_word(word_index));
                shared_word = (word_index, words.fold(0, |union, word| union | word));
            }
            shared_word.1 >> (index % u64::BITS) & 1 == 0
        };
        iter_indexes(unrequested.iter().copied()).take(spread).filter(is_unshared).collect()
    }

    pub(super) fn request_blocks(
        &mut self,
        now: BootTime,
        source_id: SourceId,
        blob_id: BlobId,
        blocks: Range<u32>,
    ) {
        if self.window_request_count == 0 {
            self.window.resume(now);
        }
        self.window_request_count += blocks.len();
        let source = self.sources.get_mut(&source_id).expect("a link has a source");
        source.requests.extend(blocks.clone().map(|index| PendingRequest {
            block_id: BlockId { blob_id, index },
            sent_at: now,
            is_overdue: false,
            is_superseded: false,
        }));
        let blob = self.blobs.get_mut(&blob_id).expect("the caller found the blob");
        blob.requested.set_range(blocks.clone(), true);
        self.send_message(source_id, blob_id, ReaderMessage::Get { blob_id, blocks });
    }
}
