//! Uses the disk of another host's cache like that of a holder.
//!
//! A cache advertises the chunks that it would have to read, and a loaded one appears in its bitmap.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::{BlobId, BootTime};

use super::Scheduler;
use super::blob::Blob;
use super::source::SourceId;

/// A disk with this multiple of the link's rate needs no help from the network or another zone.
pub const MIN_DISK_SPEEDUP: f64 = 2.0;
/// A cache gets no load for this long after another source has overtaken its late one.
const SUSPENSION_TIME: Duration = Duration::from_secs(2);

impl Scheduler {
    /// Applies [`heronfs_proto::read::SourceMessage::Stored`].
    pub(super) fn handle_stored_bitmap(
        &mut self,
        now: BootTime,
        source_id: SourceId,
        blob_id: BlobId,
        words: &[(u32, u64)],
    ) {
        let Some(blob) = self.blobs.get_mut(&blob_id) else { return };
        let link = blob.links.get_mut(&source_id).filter(|link| link.is_cache);
        let Some(link) = link else { return };
        link.stored.set_words_within(words, &blob.subscribed_words);

        // Before a cache's first answer, the first chunks were assigned without it.
        let (is_first_answer, blob) = (!link.has_bitmap, &self.blobs[&blob_id]);
        let moved_loads: Vec<_> = (blob.loads.iter())
            .filter(|load| is_first_answer && self.sources[&load.source_id].is_other_zone)
            .filter(|load| self.find_fast_zone_cache(now, blob, &load.blocks).is_some())
            .map(|load| (load.source_id, load.blocks.start))
            .collect();
        self.end_loads(blob_id, |blob, load| {
            let is_stored = blob.links[&source_id].stored.contains(load.blocks.start);
            (load.source_id == source_id && !is_stored)
                || moved_loads.contains(&(load.source_id, load.blocks.start))
        });
    }

    /// Completes the loads at a cache whose blocks it now advertises.
    pub(super) fn complete_cache_loads(
        &mut self,
        now: BootTime,
        source_id: SourceId,
        blob_id: BlobId,
    ) {
        let blob = &self.blobs[&blob_id];
        let available = &blob.links[&source_id].available;
        let loaded_ranges: Vec<_> = (blob.loads.iter())
            .filter(|load| load.source_id == source_id && !load.is_loaded)
            .map(|load| load.blocks.clone())
            .filter(|blocks| available.count_range(blocks) as usize == blocks.len())
            .collect();
        for blocks in loaded_ranges {
            self.complete_loads(now, source_id, blob_id, &blocks);
        }
    }

    /// Suspends the caches that are late with a load of `blocks`.
    pub(super) fn suspend_late_caches(&mut self, now: BootTime, id: BlobId, blocks: &Range<u32>) {
        for load in self.blobs[&id].loads.iter().filter(|it| !it.is_loaded && it.is_within(blocks))
        {
            let source = self.sources.get_mut(&load.source_id).expect("a load has a source");
            if !source.is_holder() && load.ready_at < now {
                source.refuses_loads_until = now + SUSPENSION_TIME;
            }
        }
    }

    /// Returns a responsive cache of this zone that stores `blocks` on a disk with [`MIN_DISK_SPEEDUP`].
    pub(super) fn find_fast_zone_cache(
        &self,
        now: BootTime,
        blob: &Blob,
        blocks: &Range<u32>,
    ) -> Option<SourceId> {
        let link_seconds =
            f64::from(self.chunk_size.block_count()) * self.window.get_block_seconds();
        self.iter_zone_caches(now, blob).find_map(|(source_id, link)| {
            let source =
                Some(&self.sources[&source_id]).filter(|it| now >= it.refuses_loads_until)?;
            let loads = blob.loads.iter().filter(|it| it.source_id == source_id && !it.is_loaded);
            let due_at = loads.map(|load| load.ready_at).min().unwrap_or(now);
            let lateness = (now - due_at).saturating_sub(self.window.typical_latency());
            let delay = source.get_disk_delay() + lateness;
            let is_fast = delay.as_secs_f64() * MIN_DISK_SPEEDUP <= link_seconds;
            (is_fast && link.stored.contains(blocks.start)).then_some(source_id)
        })
    }
}
