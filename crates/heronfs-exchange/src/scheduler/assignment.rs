//! Fills the window: the cheapest source gets the earliest block that it has, except that holders
//! get the blocks that no nearby reader has.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::read::ReaderMessage;
use heronfs_proto::{BlobId, BootTime};
use rand::seq::IndexedRandom;

use super::Scheduler;
use super::blob::{Blob, Link};
use super::deadlines::Deadlines;
use super::fetch::Fetch;
use super::source::{PendingRequest, Source, SourceId};
use super::stream::StreamId;
use super::window::RequestLimits;
use crate::block::BlockId;
use crate::block_set::{BlockSet, iter_indexes};

/// A source in another zone costs this many target delays more. A factor instead would multiply
/// its congestion too, and keep a reader at a saturated source of its own zone.
const OTHER_ZONE_TARGET_COUNT: f64 = 20.0;
/// Other zones get no request for up to this long, until the referred caches of this zone have
/// said what they have. The holders read their disks meanwhile.
const ZONE_BITMAP_TIMEOUT: Duration = Duration::from_millis(50);
/// A source on this host is preferred until it stalls, which leaves the others to other readers.
const LOCAL_SOURCE_FACTOR: f64 = 0.02;
/// A holder gets a random block among this many for each reader at the same position, so
/// that the readers fetch different blocks and then exchange them.
const SPREAD_BLOCKS_PER_READER: usize = 24;
const MAX_SPREAD_BLOCKS: usize = 384;
/// The cost of another reader doubles for a block that is due this much later. That orders its
/// fetches, and hardly changes which source is cheapest.
const READER_LEAD_BLOCKS: f64 = 4096.0;

/// A source that may get a request for a fetch of a stream.
#[derive(Clone, Copy, Debug)]
struct Candidate {
    /// A lower bound, unless `is_exact`.
    cost: f64,
    is_exact: bool,
    source_id: SourceId,
    fetch_index: usize,
}

/// The choices of one stream during one assignment. Costs only rise, so only the lowest is updated.
struct Ranking {
    stream_id: StreamId,
    deadlines: Deadlines,
    /// The cheapest is last.
    candidates: Vec<Candidate>,
}

impl Ranking {
    fn insert_candidate(&mut self, candidate: Candidate) {
        let index = self.candidates.partition_point(|other| other.cost >= candidate.cost);
        self.candidates.insert(index, candidate);
    }
}

/// Returns the nonzero words of those of `blocks` that `fetch` needs and that have no request.
fn iter_unrequested_words(
    blob: &Blob,
    fetch: &Fetch,
    blocks: &BlockSet,
) -> impl Iterator<Item = (u32, u64)> + Clone {
    let needed =
        blocks.iter_words().map(|(index, word)| (index, word & fetch.needed.get_word(index)));
    (needed.filter(|&(_, word)| word != 0))
        .map(|(index, word)| (index, word & !blob.requested.get_word(index)))
        .filter(|&(_, word)| word != 0)
}

impl Scheduler {
    /// Issues requests while the window has room, for the streams in turn.
    pub(super) fn assign_requests(&mut self, now: BootTime) {
        let limits = self.window.get_request_limits();
        let has_capacity = |this: &Self| limits.has_capacity(this.window_request_count);
        if !has_capacity(self) {
            return;
        }
        self.request_stalled_blocks(now);
        let later = self.streams.range(self.last_served_stream_id + 1..);
        let earlier = self.streams.range(..=self.last_served_stream_id);
        let mut rankings = Vec::from_iter(later.chain(earlier).map(|(&id, _)| (id, None)));
        let mut turn = 0;
        while !rankings.is_empty() && has_capacity(self) {
            turn %= rankings.len();
            self.last_served_stream_id = rankings[turn].0;
            // The turn of any long stream goes to the one that is furthest behind its share.
            let get_stream = |index: usize| &self.streams[&rankings[index].0];
            let long_indexes = (0..rankings.len()).filter(|&index| get_stream(index).is_long);
            let index = get_stream(turn)
                .is_long
                .then(|| long_indexes.min_by_key(|&index| get_stream(index).share_position))
                .flatten()
                .unwrap_or(turn);
            let (stream_id, ranking) = &mut rankings[index];
            let ranking = ranking.get_or_insert_with(|| self.rank_sources(now, *stream_id));
            match self.request_next_run(now, ranking, limits) {
                true => turn += 1,
                false => {
                    rankings.remove(index);
                    turn -= usize::from(index < turn);
                }
            }
        }
        if has_capacity(self) {
            self.repeat_late_requests(now);
        }
    }

    fn rank_sources(&self, now: BootTime, stream_id: StreamId) -> Ranking {
        let (stream, mut candidates) = (&self.streams[&stream_id], Vec::new());
        for (fetch_index, fetch) in stream.fetches.iter().enumerate() {
            let Some(index) = fetch.find_first_needed_index() else { continue };
            let links = self.blobs[&fetch.blob_id].iter_links(self.chunk_size, index);
            for (source_id, link) in links.filter(|(_, link)| !link.available.is_empty()) {
                let source = &self.sources[&source_id];
                let cost = match link.stored.is_empty() {
                    true => self.get_request_cost(now, source, self.get_zone_cost(source)),
                    false => self.get_request_cost(now, source, 0.0),
                };
                candidates.extend(cost.map(|cost| Candidate {
                    cost,
                    is_exact: false,
                    source_id,
                    fetch_index,
                }));
            }
        }
        candidates.sort_by(|left, right| right.cost.total_cmp(&left.cost));
        Ranking { stream_id, deadlines: self.get_request_deadlines(stream), candidates }
    }

    /// Requests blocks from the cheapest source of `ranking`. Returns whether there was one.
    fn request_next_run(
        &mut self,
        now: BootTime,
        ranking: &mut Ranking,
        limits: RequestLimits,
    ) -> bool {
        while let Some(mut candidate) = ranking.candidates.pop() {
            self.select_earliest_fetch(ranking, &mut candidate);
            let Candidate { source_id, fetch_index, .. } = candidate;
            let fetch = &self.streams[&ranking.stream_id].fetches[fetch_index];
            let (blob_id, blob, source) =
                (fetch.blob_id, &self.blobs[&fetch.blob_id], &self.sources[&source_id]);
            let free_count = source.count_free_slots(now);
            let mut available = &blob.links[&source_id].available;
            let mut own = BlockSet::default();
            // The other chunks in a holder's memory are claimed.
            if source.is_holder() && self.has_fast_reader(blob) {
                let loads = blob.loads.iter().filter(|load| load.source_id == source_id);
                loads.for_each(|load| own.set_range(load.blocks.clone(), true));
                own.intersect(available);
                available = &own;
            }
            let words = iter_unrequested_words(blob, fetch, available).map(|(index, word)| {
                match source.is_other_zone {
                    true => (index, word & !self.get_zone_word(now, blob, index)),
                    false => (index, word),
                }
            });
            let Some(earliest) = iter_indexes(words.clone()).next().filter(|_| free_count > 0)
            else {
                continue;
            };
            let cost = match (candidate.is_exact, words) {
                (true, _) => candidate.cost,
                (false, words) => {
                    self.get_block_cost(now, &ranking.deadlines, fetch, source_id, earliest, words)
                }
            };
            if ranking.candidates.last().is_some_and(|next| next.cost < cost) {
                ranking.insert_candidate(Candidate { cost, is_exact: true, ..candidate });
                continue;
            }
            let mut first = earliest;
            if source.has_fixed_bandwidth() && !blob.reader_ids.is_empty() {
                let unshared = self.list_unshared_blocks(blob, fetch, available);
                first = unshared.choose(&mut self.rng).copied().unwrap_or(earliest);
            }
            let is_eligible = |&index: &u32| {
                fetch.needed.contains(index)
                    && available.contains(index)
                    && !blob.requested.contains(index)
            };
            // Runs that straddle a multiple of their length would leave gaps for shorter ones.
            let run_length = 1 << limits.run_length.min(free_count).ilog2();
            let aligned = first - first % run_length;
            let first = (aligned..=first).rev().take_while(is_eligible).last().unwrap_or(first);
            let run = first..aligned + run_length;
            let length = run.take_while(is_eligible).count() as u32;
            self.request_blocks(now, source_id, blob_id, first..first + length);
            self.charge_streams(ranking.stream_id, blob_id, first..first + length);
            ranking.candidates.push(Candidate { is_exact: false, ..candidate });
            return true;
        }
        false
    }

    /// Gives the `candidate` of a holder of several segments the fetch that is due first, in exchange
    /// for its own. The costs cannot order them, because they are equal for all that are urgent.
    fn select_earliest_fetch(&self, ranking: &mut Ranking, candidate: &mut Candidate) {
        let source_id = candidate.source_id;
        if !self.sources[&source_id].is_holder() {
            return;
        }
        let Ranking { stream_id, deadlines, candidates } = ranking;
        let get_first_deadline = |fetch_index: usize| {
            let fetch = &self.streams[stream_id].fetches[fetch_index];
            let (blob, segment) = (&self.blobs[&fetch.blob_id], self.get_segment(fetch));
            let words = iter_unrequested_words(blob, fetch, &blob.links[&source_id].available);
            let first_index = iter_indexes(words).next();
            first_index.map_or(f64::INFINITY, |it| deadlines.get_deadline(fetch, segment, it))
        };
        for other in candidates.iter_mut().filter(|other| other.source_id == source_id) {
            if get_first_deadline(other.fetch_index) < get_first_deadline(candidate.fetch_index) {
                std::mem::swap(&mut other.fetch_index, &mut candidate.fetch_index);
                (other.is_exact, candidate.is_exact) = (false, false);
            }
        }
    }

    /// Returns the cost of a request for the blocks in `words` of `fetch`, of which `earliest` is the first.
    fn get_block_cost(
        &self,
        now: BootTime,
        deadlines: &Deadlines,
        fetch: &Fetch,
        source_id: SourceId,
        earliest: u32,
        words: impl Iterator<Item = (u32, u64)>,
    ) -> f64 {
        let (blob, source) = (&self.blobs[&fetch.blob_id], &self.sources[&source_id]);
        let get_cost =
            |zone_cost| self.get_request_cost(now, source, zone_cost).unwrap_or(f64::INFINITY);
        if !blob.links[&source_id].stored.contains(earliest) {
            let lead = deadlines.get_lead(fetch, self.get_segment(fetch), earliest);
            return get_cost(self.get_zone_cost(source)) * (1.0 + lead / READER_LEAD_BLOCKS);
        }
        // A block with one source crosses the zone's uplink however long it waits.
        let has_other_source = source.is_other_zone && {
            let links = blob.iter_links(self.chunk_size, earliest);
            links.filter(|(_, link)| link.available.contains(earliest)).nth(1).is_some()
        };
        get_cost(f64::from(has_other_source) * self.get_zone_cost(source))
            * deadlines.get_cost_factor(fetch, self.get_segment(fetch), words)
    }

    /// Returns the cost of one more request at `source`, if it can take one.
    pub(super) fn get_request_cost(
        &self,
        now: BootTime,
        source: &Source,
        zone_cost: f64,
    ) -> Option<f64> {
        let factor = if source.is_local { LOCAL_SOURCE_FACTOR } else { 1.0 };
        (source.count_free_slots(now) > 0).then(|| source.estimate_cost(now, zone_cost) * factor)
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
        blob.iter_reader_links().filter(move |(source_id, link)| {
            let source = &self.sources[source_id];
            link.is_cache
                && !source.is_saturated()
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

    /// Returns those of the first unrequested blocks of `fetch` in `available` that no reader in this zone has.
    fn list_unshared_blocks(&self, blob: &Blob, fetch: &Fetch, available: &BlockSet) -> Vec<u32> {
        let unrequested = iter_unrequested_words(blob, fetch, available);
        let readers =
            Vec::from_iter(blob.iter_reader_links().map(|(id, it)| (&self.sources[&id], it)));
        let last_word_index = fetch.needed.iter_words().last().map_or(0, |(index, _)| index);
        let is_fast = self.window.is_fast();
        // A reader that has the end of the read-ahead is far ahead, and competes for nothing. Nor does one
        // without blocks, but on a slow link its first ones take long.
        let competing_reader_count = readers
            .iter()
            .filter(|(_, link)| link.available.get_word(last_word_index) != u64::MAX)
            .filter(|(_, link)| !(is_fast && link.available.is_empty()))
            .count();
        let spread = (1 + competing_reader_count * SPREAD_BLOCKS_PER_READER).min(MAX_SPREAD_BLOCKS);
        let mut shared_word = (u32::MAX, 0);
        let is_unshared = |&index: &u32| {
            let word_index = index / u64::BITS;
            if shared_word.0 != word_index {
                let nearby =
                    readers.iter().filter(|(it, _)| !it.has_fixed_bandwidth() && !it.is_late());
                let words = nearby.map(|(_, link)| link.available.get_word(word_index));
                shared_word = (word_index, words.fold(0, |union, word| union | word));
            }
            shared_word.1 >> (index % u64::BITS) & 1 == 0
        };
        // A random choice passes over the last blocks of a chunk for as long as later ones follow.
        // On a fast link that outlasts the read-ahead, so the choice spans only the words that it needs.
        let word_count = if is_fast { spread.div_ceil(u64::BITS as usize) } else { usize::MAX };
        iter_indexes(unrequested.take(word_count)).take(spread).filter(is_unshared).collect()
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
