//! Links the other readers of a blob, and subscribes to their bitmaps of the blocks that this one lacks.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::control::Target;
use heronfs_proto::read::{ADVERTISED_WORD_COUNT, MAX_FURTHER_WORDS, ReaderMessage, SharingReader};
use heronfs_proto::{BlobId, BootTime};

use super::Scheduler;
use super::blob::Link;
use super::source::SourceId;
use crate::subscription::{ADVERTISE_INTERVAL, list_subscribed_words};

/// A reader dials this many referred readers, and links incoming ones up to [`MAX_LINKED_READERS`].
const MAX_REFERRED_READERS: usize = 8;
const MAX_LINKED_READERS: usize = 18;
/// The limit for an incoming reader of the same zone. Most readers of a crowd dial its first
/// arrivals, which would otherwise link only each other, although their uplinks are the busiest.
const MAX_LINKED_ZONE_READERS: usize = 36;
/// At each limit, a reader that has delivered nothing for this long is replaced.
const UNUSED_READER_TIMEOUT: Duration = Duration::from_secs(3);
/// A subscription is renewed unless it has the next words of each fetch, and then gets this many times those.
const SUBSCRIBED_WORDS_AHEAD: u32 = 4;

/// A fast link advertises its new blocks about each time that it can have carried this many.
const ADVERTISED_BLOCK_COUNT: f64 = 128.0;

impl Scheduler {
    /// Returns the interval at which other readers should learn of this one's new blocks. It divides
    /// [`ADVERTISE_INTERVAL`] by up to 16, so that all connections still share one grid of times.
    pub(crate) fn estimate_advertise_interval(&self) -> Duration {
        let seconds = self.window.get_block_seconds() * ADVERTISED_BLOCK_COUNT;
        let exponent = (ADVERTISE_INTERVAL.as_secs_f64() / seconds).log2().round().clamp(0.0, 4.0);
        ADVERTISE_INTERVAL / if self.streams.is_empty() { 1 } else { 1 << exponent as u32 }
    }

    /// Adds the readers that a holder referred, or one that dialed this reader if `is_inbound`.
    pub fn handle_readers(
        &mut self,
        now: BootTime,
        blob_id: BlobId,
        readers: Vec<SharingReader>,
        is_inbound: bool,
    ) {
        for SharingReader { address, zone, is_cache } in readers {
            let Some(blob) = self.blobs.get(&blob_id) else { return };
            let target = Target::from(address);
            let is_linked =
                self.source_ids.get(&target).is_some_and(|id| blob.links.contains_key(id));
            if is_linked || blob.subscribed_words.is_empty() {
                continue;
            }
            let limit = match (is_inbound, self.is_other_zone(&zone)) {
                (false, _) => MAX_REFERRED_READERS,
                (true, true) => MAX_LINKED_READERS,
                (true, false) => MAX_LINKED_ZONE_READERS,
            };
            if blob.reader_ids.len() >= limit {
                let unused = blob
                    .iter_reader_links()
                    .filter(|(_, link)| now - link.useful_at > UNUSED_READER_TIMEOUT);
                let Some((unused_id, _)) = unused.min_by_key(|(_, link)| link.useful_at) else {
                    return;
                };
                self.remove_link(blob_id, unused_id);
            }
            if let Some(source_id) = self.find_or_dial_source(now, target, &zone) {
                let blob = self.blobs.get_mut(&blob_id).expect("the blob was found above");
                blob.links.insert(source_id, Link { is_cache, ..Link::new(now) });
                blob.reader_ids.insert(source_id);
                self.cache.set_reduced(false);
                self.join_swarm(now, blob_id);
            }
        }
    }

    /// Returns the words of the needed blocks of `blob_id`, and `word_count` more in each started fetch.
    /// Those of the earliest fetches remain if they do not fit in a subscription.
    fn list_missing_words(&self, blob_id: BlobId, word_count: u32) -> BTreeSet<u32> {
        let piece_count = (word_count * u64::BITS).div_ceil(self.chunk_size.block_count()) as usize;
        let streams = self.blobs[&blob_id].stream_ids.iter().filter_map(|id| self.streams.get(id));
        let fetches = streams.filter(|it| it.is_long).flat_map(|it| it.iter_fetches(blob_id));
        let mut words = BTreeSet::new();
        for index in
            fetches.filter(|it| it.is_started).flat_map(|it| it.iter_missing_words(piece_count))
        {
            if words.len() < MAX_FURTHER_WORDS {
                words.insert(index);
            }
        }
        words
    }

    /// Moves the words that sharing readers advertise, once the streams have moved enough.
    pub(super) fn update_subscription(&mut self, blob_id: BlobId) {
        let fetch_count = self.iter_blob_fetches(blob_id).filter(|it| it.is_started).count();
        // The stream advances by a word for each of its holders while one of them sends a word.
        let word_count = ((self.count_stream_holders() / fetch_count.max(1) as f64) as u32).max(1);
        let required = self.list_missing_words(blob_id, word_count);
        if required.iter().all(|it| self.blobs[&blob_id].subscribed_words.binary_search(it).is_ok())
        {
            return;
        }
        let mut words = self.list_missing_words(blob_id, word_count * SUBSCRIBED_WORDS_AHEAD);
        if !words.is_superset(&required) {
            words = required;
        }
        let words = Vec::from_iter(words);
        let blob = self.blobs.get_mut(&blob_id).expect("a fetch keeps its blob");
        blob.subscribed_words = list_subscribed_words(words[0] * u64::BITS, &words);
        for source_id in blob.reader_ids.clone() {
            let blob = self.blobs.get_mut(&blob_id).expect("a fetch keeps its blob");
            let link = blob.links.get_mut(&source_id).expect("a reader has a link");
            link.available.retain_words(&blob.subscribed_words);
            link.stored.retain_words(&blob.subscribed_words);
            if link.is_joined {
                self.send_subscription(source_id, blob_id);
            }
        }
    }

    fn send_subscription(&mut self, source_id: SourceId, blob_id: BlobId) {
        let words = &self.blobs[&blob_id].subscribed_words;
        let further_word_indexes =
            words.iter().skip(ADVERTISED_WORD_COUNT as usize).copied().collect();
        let message = ReaderMessage::Subscribe {
            blob_id,
            position: words[0] * u64::BITS,
            further_word_indexes,
        };
        self.send_message(source_id, blob_id, message);
    }

    /// Introduces this reader on each link that is new. The driver holds the messages until the
    /// connection is established.
    pub(super) fn join_swarm(&mut self, now: BootTime, blob_id: BlobId) {
        let blob = self.blobs.get_mut(&blob_id).expect("the caller found the blob");
        if blob.subscribed_words.is_empty() {
            return;
        }
        let new_ids: Vec<_> = (blob.links.iter_mut())
            .filter_map(|(&id, link)| (!std::mem::replace(&mut link.is_joined, true)).then_some(id))
            .collect();
        for source_id in new_ids {
            let reader = self.local_reader.clone();
            self.send_message(source_id, blob_id, ReaderMessage::Join { blob_id, reader });
            let source = self.sources.get_mut(&source_id).expect("a link has a source");
            if source.is_holder() {
                source.asked_at.get_or_insert(now);
            } else {
                self.send_subscription(source_id, blob_id);
            }
        }
    }
}
