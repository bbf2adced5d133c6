//! The forced recoveries that the local peer knows of, and whose answers they supersede.
//!
//! The discarded side of a forced recovery can answer until its leader meets the other side. So each
//! peer stores the epochs in the index's answers, and announces them to its neighbors. An announcement
//! is a hint: the receiver asks the index, and accepts no answer without that epoch meanwhile. No
//! answer can refute it, so that of a single storage peer only makes the receiver ask.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use heronfs_proto::replica::MAX_ANNOUNCED_EPOCHS;
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{BlobId, BootTime, Epochs, PeerId, SegmentId, VolumeId};

use crate::ReplicaControl;
use crate::backoff::Backoff;
use crate::stored_metadata::Marker;

/// A new epoch is announced after this long, which spreads the requests that announcements cause.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(250);
/// An announcement counts for this long. It is repeated with each digest, every 60 s.
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(150);
/// Further unconfirmed epochs are ignored. One peer can add at most a quarter of them.
const MAX_UNCONFIRMED_COUNT: usize = 4 * MAX_ANNOUNCED_EPOCHS;

type VolumeEpoch = (VolumeId, u64);

/// An epoch that no index has reported.
#[derive(Debug)]
struct Announcement {
    /// The last peer that has announced it, and the time at which that expires.
    sender_id: PeerId,
    expiry: BootTime,
    /// Until this time, answers without the epoch are ignored.
    suspension_end: BootTime,
    /// Delays the next request.
    backoff: Backoff,
}

#[derive(Debug, Default)]
pub(crate) struct KnownEpochs {
    /// The latest epoch of each volume whose recovery was forced.
    current: BTreeSet<VolumeEpoch>,
    superseded: BTreeSet<VolumeEpoch>,
    unconfirmed: BTreeMap<VolumeEpoch, Announcement>,
    /// The volumes that the root group has reported as deleted, and whose index has not answered
    /// since. Announcements of their epochs are ignored.
    deleted_volume_ids: BTreeSet<VolumeId>,
}

fn get_range(volume_id: VolumeId) -> RangeInclusive<VolumeEpoch> {
    (volume_id, 0)..=(volume_id, u64::MAX)
}

impl KnownEpochs {
    /// Returns whether the epoch is new in that role.
    pub fn insert_epoch(&mut self, key: VolumeEpoch, is_superseded: bool) -> bool {
        self.unconfirmed.remove(&key);
        match is_superseded {
            true => self.superseded.insert(key),
            false => !self.superseded.contains(&key) && self.current.insert(key),
        }
    }

    pub fn list_current(&self) -> Vec<VolumeEpoch> {
        self.current.iter().take(MAX_ANNOUNCED_EPOCHS).copied().collect()
    }

    /// Records that the index of `volume_id` has answered.
    pub fn record_existence(&mut self, volume_id: VolumeId) {
        self.deleted_volume_ids.remove(&volume_id);
    }

    /// Returns whether a peer that announces `epochs` knows only superseded ones of `volume_id`.
    pub fn is_superseded(&self, volume_id: VolumeId, epochs: &[VolumeEpoch]) -> bool {
        let keys = epochs.iter().copied().filter(|(id, _)| *id == volume_id);
        keys.chain([(volume_id, 0)]).all(|key| self.superseded.contains(&key))
    }
}

impl ReplicaControl {
    /// Stores the `epochs` of an answer about `volume_id`, which has none before a forced recovery.
    /// Returns whether the answer may delete data.
    pub fn accept_answer(
        &mut self,
        now: BootTime,
        volume_id: VolumeId,
        epochs: Option<&Epochs>,
    ) -> bool {
        if let Some(epochs) = epochs {
            self.store_epochs(now, epochs);
            self.update_next_timeout(now);
        }
        let epoch = epochs.filter(|it| it.volume_id == volume_id).map_or(0, |it| it.current);
        let mut unconfirmed = self.epochs.unconfirmed.range(get_range(volume_id));
        !self.epochs.superseded.contains(&(volume_id, epoch))
            && unconfirmed.all(|(_, announcement)| announcement.suspension_end <= now)
    }

    fn store_epochs(&mut self, now: BootTime, epochs: &Epochs) {
        let (volume_id, current) = (epochs.volume_id, (epochs.volume_id, epochs.current));
        for &epoch in &epochs.superseded {
            if self.epochs.insert_epoch((volume_id, epoch), true) {
                self.persist_epoch((volume_id, epoch), true, true);
            }
        }
        if self.epochs.insert_epoch(current, false) {
            self.persist_epoch(current, false, true);
            // Even if it is not superseded, an earlier epoch may be gone, and nobody could confirm it.
            let earlier = self.epochs.current.extract_if(get_range(volume_id), |it| *it != current);
            for key in Vec::from_iter(earlier) {
                self.persist_epoch(key, false, false);
            }
            self.outbox.epochs = self.epochs.list_current();
            self.publisher.schedule_digests(now + ANNOUNCEMENT_DELAY);
        }
    }

    fn persist_epoch(&mut self, key: VolumeEpoch, is_superseded: bool, is_present: bool) {
        let marker = Marker::Epoch { volume_id: key.0, epoch: key.1, is_superseded };
        self.outbox.push(marker.build_output(is_present));
    }

    /// Asks the index about each of the `epochs` of `sender` that is new.
    pub(crate) fn handle_announcement(
        &mut self,
        now: BootTime,
        sender: &PeerInfo,
        epochs: &[VolumeEpoch],
    ) {
        let (sender_id, unconfirmed) = (sender.peer_id(), &mut self.epochs.unconfirmed);
        unconfirmed.retain(|_, announcement| now < announcement.expiry);
        let mut sent_count = unconfirmed.values().filter(|it| it.sender_id == sender_id).count();
        for &key @ (volume_id, _) in epochs {
            let known = &mut self.epochs;
            if known.current.contains(&key)
                || known.superseded.contains(&key)
                || known.deleted_volume_ids.contains(&volume_id)
            {
                continue;
            }
            if !known.unconfirmed.contains_key(&key) {
                if known.unconfirmed.len() >= MAX_UNCONFIRMED_COUNT
                    || sent_count >= MAX_ANNOUNCED_EPOCHS
                {
                    continue;
                }
                sent_count += 1;
            }
            let (expiry, backoff) = (now + ANNOUNCEMENT_LIFETIME, Backoff::default());
            let announcement = known.unconfirmed.entry(key).or_insert(Announcement {
                sender_id,
                expiry,
                suspension_end: now,
                backoff,
            });
            if std::mem::replace(&mut announcement.sender_id, sender_id) != sender_id
                || !sender.storage_only
            {
                announcement.suspension_end = expiry;
            }
            announcement.expiry = expiry;
            let backoff = &mut announcement.backoff;
            if backoff.failure_count == 0 {
                self.checks.request_urgent_status(build_probe_id(volume_id));
            } else if backoff.retry_time <= now {
                self.checks.request_status(build_probe_id(volume_id));
            } else {
                continue;
            }
            backoff.record_failure(now, &mut self.rng);
        }
    }

    /// Discards the epochs of the deleted volume `volume_id`.
    pub(crate) fn discard_epochs(&mut self, volume_id: VolumeId) {
        self.epochs.deleted_volume_ids.insert(volume_id);
        for is_superseded in [false, true] {
            let known = &mut self.epochs;
            let keys = if is_superseded { &mut known.superseded } else { &mut known.current };
            for key in Vec::from_iter(keys.extract_if(get_range(volume_id), |_| true)) {
                self.persist_epoch(key, is_superseded, false);
            }
        }
        self.outbox.epochs = self.epochs.list_current();
    }
}

/// Returns a segment whose status is requested only for the epochs in the answer. It is no pack,
/// about which nothing is asked without a known chunk.
pub(crate) fn build_probe_id(volume_id: VolumeId) -> SegmentId {
    SegmentId { blob_id: BlobId { volume_id, epoch: 0, sequence: BlobId::PACK_MARK - 1 }, index: 0 }
}
