//! A holder's record of who is reading each blob, from which it refers readers to each other.

mod hints;

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::read::SharingReader;
use heronfs_proto::{BlobId, BootTime};
use rand::seq::IteratorRandom;

use self::hints::CacheHints;

/// A referral has up to this many readers from each of five groups.
const GROUP_LENGTH: usize = 4;

/// A holder serves this many readers of one blob at a time. If it queued the requests of a whole
/// crowd, most blocks would already be in the swarm by their turn, and new ones would enter slowly.
const SLOT_COUNT: usize = 12;
/// A slot that its reader does not release is free at this age, or after this many requests in the
/// other slots.
const MAX_SLOT_AGE: Duration = Duration::from_secs(2);
const SLOT_IDLE_REQUESTS: u32 = 40;

/// The answer to a request for blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// It is served.
    Served,
    /// It is served in a new slot, which the reader should release.
    SlotGranted,
    /// The reader should ask other readers, and retry later.
    Refused,
}

#[derive(Debug)]
struct Slot {
    connection_id: u64,
    granted_at: BootTime,

    other_request_count: u32,
}

#[derive(Debug, Default)]
struct BlobReaders {
    /// By connection, in order of arrival.
    readers: Vec<(u64, SharingReader)>,
    slots: Vec<Slot>,
}

/// The sharing readers of each blob, by connection. Only the hint of a cache outlives that.
#[derive(Debug, Default)]
pub(crate) struct ReaderTracker {
    hints: CacheHints,
    blobs: BTreeMap<BlobId, BlobReaders>,
}

impl ReaderTracker {
    /// Returns the readers that the one on `connection_id` should try, and records it.
    ///
    /// The latest arrivals are the nearest ahead of it in the blob, so they have the blocks that
    /// it needs next. Those of its own zone come first. Random ones keep the graph of a flash crowd
    /// shallow.
    pub fn join_blob(
        &mut self,
        now: BootTime,
        blob_id: BlobId,
        connection_id: u64,
        joining_reader: Option<SharingReader>,
    ) -> Vec<SharingReader> {
        self.leave_blob(blob_id, connection_id);
        let known = self.blobs.get(&blob_id).map_or(&[][..], |blob| &blob.readers);
        let latest = known.iter().rev().map(|(_, reader)| reader);
        let zone = joining_reader.as_ref().map(|reader| &reader.zone);
        let is_in_zone = |reader: &&SharingReader| Some(&reader.zone) == zone;
        let caches = self.hints.list_caches(now, blob_id).into_iter();
        let candidates = (latest.clone().filter(is_in_zone).take(GROUP_LENGTH))
            .chain(caches.clone().filter(is_in_zone))
            .chain(latest.clone().take(GROUP_LENGTH))
            .chain(latest.sample(&mut rand::rng(), GROUP_LENGTH))
            .chain(caches.sample(&mut rand::rng(), GROUP_LENGTH));
        let mut referrals = Vec::new();
        for reader in candidates {
            if !referrals.contains(reader) && Some(reader) != joining_reader.as_ref() {
                referrals.push(reader.clone());
            }
        }
        if let Some(reader) = joining_reader {
            if reader.is_cache {
                self.hints.record_cache(now, blob_id, reader.clone());
            }
            self.blobs.entry(blob_id).or_default().readers.push((connection_id, reader));
        }
        referrals
    }

    /// Decides whether to serve a request. Only a member of a crowd is refused: it has other
    /// readers to ask, whereas one that reads a short range or does not share may have none.
    pub fn admit_request(
        &mut self,
        now: BootTime,
        blob_id: BlobId,
        connection_id: u64,
    ) -> Admission {
        let Some(BlobReaders { readers, slots }) = self.blobs.get_mut(&blob_id) else {
            return Admission::Served;
        };
        if readers.len() <= SLOT_COUNT || readers.iter().all(|(id, _)| *id != connection_id) {
            return Admission::Served;
        }
        slots.retain(|slot| {
            slot.other_request_count < SLOT_IDLE_REQUESTS && now - slot.granted_at < MAX_SLOT_AGE
        });
        let has_free_slot = slots.len() < SLOT_COUNT;
        let admission = match slots.iter_mut().find(|slot| slot.connection_id == connection_id) {
            Some(slot) => {
                slot.other_request_count = 0;
                Admission::Served
            }
            None if has_free_slot => {
                slots.push(Slot { connection_id, granted_at: now, other_request_count: 0 });
                Admission::SlotGranted
            }
            None => return Admission::Refused,
        };
        slots.iter_mut().for_each(|slot| slot.other_request_count += 1);
        admission
    }

    pub fn release_slot(&mut self, blob_id: BlobId, connection_id: u64) {
        if let Some(BlobReaders { slots, .. }) = self.blobs.get_mut(&blob_id) {
            slots.retain(|slot| slot.connection_id != connection_id);
        }
    }

    pub fn leave_blob(&mut self, blob_id: BlobId, connection_id: u64) {
        self.release_slot(blob_id, connection_id);
        if let Some(BlobReaders { readers, .. }) = self.blobs.get_mut(&blob_id) {
            readers.retain(|(id, _)| *id != connection_id);
            if readers.is_empty() {
                self.blobs.remove(&blob_id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::VolumeId;

    use super::*;

    const BLOB_ID: BlobId = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 0 };

    fn describe_reader(port: u16, zone: &str) -> SharingReader {
        SharingReader {
            address: ([127, 0, 0, 1], port).into(),
            zone: zone.to_owned(),
            is_cache: port.is_multiple_of(3),
        }
    }

    fn create_tracker(reader_count: u16) -> ReaderTracker {
        let mut tracker = ReaderTracker::default();
        for port in 0..reader_count {
            let zone = if port == 3 { "east" } else { "west" };
            tracker.join_blob(
                BootTime::ZERO,
                BLOB_ID,
                port.into(),
                Some(describe_reader(port, zone)),
            );
        }
        tracker
    }

    #[test]
    fn referrals_start_with_the_own_zone_and_the_latest_arrivals() {
        let referrals = create_tracker(50).join_blob(
            BootTime::ZERO,
            BLOB_ID,
            99,
            Some(describe_reader(99, "east")),
        );
        let ports = Vec::from_iter(referrals.iter().map(|reader| reader.address.port()));
        assert_eq!(ports[..5], [3, 49, 48, 47, 46]);
        assert!(!ports.contains(&99));
    }

    #[test]
    fn cache_is_referred_after_its_read_but_not_to_itself() {
        let mut tracker = create_tracker(8);
        (0..8).for_each(|connection_id| tracker.leave_blob(BLOB_ID, connection_id));
        let reader = describe_reader(6, "west");
        let referrals = tracker.join_blob(BootTime::ZERO, BLOB_ID, 99, Some(reader));
        assert_eq!(referrals, [describe_reader(0, "west"), describe_reader(3, "east")]);
    }

    #[test]
    fn full_slots_refuse_only_members_of_the_crowd_and_only_briefly() {
        let (mut tracker, now) = (create_tracker(50), BootTime::ZERO);
        let admissions = Vec::from_iter((0..50).map(|id| tracker.admit_request(now, BLOB_ID, id)));
        assert_eq!(admissions[..SLOT_COUNT], [Admission::SlotGranted; SLOT_COUNT]);
        assert_eq!(admissions[SLOT_COUNT..], [Admission::Refused; 50 - SLOT_COUNT]);
        assert_eq!(tracker.admit_request(now, BLOB_ID, 1), Admission::Served);
        assert_eq!(tracker.admit_request(now, BLOB_ID, 99), Admission::Served);
        tracker.release_slot(BLOB_ID, 0);
        assert_eq!(tracker.admit_request(now, BLOB_ID, 48), Admission::SlotGranted);
        assert_eq!(tracker.admit_request(now, BLOB_ID, 49), Admission::Refused);
        let later = now + MAX_SLOT_AGE;
        assert_eq!(tracker.admit_request(later, BLOB_ID, 49), Admission::SlotGranted);
    }

    #[test]
    fn blob_is_forgotten_with_its_last_reader() {
        let mut tracker = create_tracker(2);
        (0..2).for_each(|connection_id| tracker.leave_blob(BLOB_ID, connection_id));
        assert!(tracker.blobs.is_empty());
    }
}
