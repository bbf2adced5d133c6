//! A holder's record of the host caches that have read its blobs, and may still have them.

use std::collections::VecDeque;
use std::time::Duration;

use heronfs_proto::read::SharingReader;
use heronfs_proto::{BlobId, BootTime};

/// About 300 KiB, and 6 hints for each segment of a typical holder.
const MAX_HINT_COUNT: usize = 2048;
/// A fifth of the hosts are off at night, and some caches have evicted the blob.
const MAX_HINTS_PER_ZONE: usize = 4;
/// Covers a job that runs daily. Each read of a part that a cache lacks renews its hint.
const HINT_LIFETIME: Duration = Duration::from_secs(36 * 3600);

#[derive(Debug)]
struct Hint {
    blob_id: BlobId,
    cache: SharingReader,
    recorded_at: BootTime,
}

/// The oldest is first.
#[derive(Debug, Default)]
pub(super) struct CacheHints(VecDeque<Hint>);

impl CacheHints {
    pub fn record_cache(&mut self, now: BootTime, blob_id: BlobId, cache: SharingReader) {
        self.0.retain(|hint| {
            now - hint.recorded_at < HINT_LIFETIME
                && (hint.blob_id, hint.cache.address) != (blob_id, cache.address)
        });
        let is_in_zone = |hint: &Hint| hint.blob_id == blob_id && hint.cache.zone == cache.zone;
        if self.0.iter().filter(|hint| is_in_zone(hint)).count() == MAX_HINTS_PER_ZONE {
            self.0.remove(self.0.iter().position(is_in_zone).expect("the zone has hints"));
        } else if self.0.len() == MAX_HINT_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(Hint { blob_id, cache, recorded_at: now });
    }

    /// Returns the caches of `blob_id`, the latest first.
    pub fn list_caches(&self, now: BootTime, blob_id: BlobId) -> Vec<&SharingReader> {
        let current = self.0.iter().rev().take_while(|hint| now - hint.recorded_at < HINT_LIFETIME);
        current.filter(|hint| hint.blob_id == blob_id).map(|hint| &hint.cache).collect()
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::VolumeId;

    use super::*;

    fn get_blob_id(sequence: u64) -> BlobId {
        BlobId { volume_id: VolumeId(1), epoch: 0, sequence }
    }

    fn record_cache(hints: &mut CacheHints, sequence: u64, port: u16, zone: &str) {
        let (address, zone) = (([127, 0, 0, 1], port).into(), zone.to_owned());
        let cache = SharingReader { address, zone, is_cache: true };
        hints.record_cache(BootTime::ZERO, get_blob_id(sequence), cache);
    }

    #[test]
    fn busy_zone_does_not_displace_the_hint_of_another_and_all_expire() {
        let mut hints = CacheHints::default();
        record_cache(&mut hints, 0, 1, "east");
        (2..5000).chain([4998]).for_each(|port| record_cache(&mut hints, 0, port, "west"));
        let caches = hints.list_caches(BootTime::ZERO, get_blob_id(0));
        let ports = Vec::from_iter(caches.iter().map(|cache| cache.address.port()));
        assert_eq!(ports, [4998, 4999, 4997, 4996, 1]);
        assert!(hints.list_caches(BootTime::ZERO + HINT_LIFETIME, get_blob_id(0)).is_empty());
    }

    #[test]
    fn oldest_hints_give_way_at_the_limit() {
        let mut hints = CacheHints::default();
        (0..5000).for_each(|sequence| record_cache(&mut hints, sequence, 1, "east"));
        assert_eq!(hints.0.len(), MAX_HINT_COUNT);
        assert_eq!(hints.list_caches(BootTime::ZERO, get_blob_id(4999)).len(), 1);
    }
}
