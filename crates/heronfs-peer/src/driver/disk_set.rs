//! The disks of one peer. Together they hold at most one counted copy of a chunk.

use std::collections::BTreeMap;
use std::sync::Arc;

use heronfs_exchange::DiskStatus;
use heronfs_proto::{BootTime, ChunkBitmap, ChunkId, FeatureLevel, SegmentId, mix_hash};
use heronfs_store::Usage;
use parking_lot::Mutex;
use tokio::sync::{RwLock, watch};

use super::disk::Disk;
use crate::PeerInput;

/// Each disk has its own store, queue, threads, monitor, scan and scrub.
pub(super) struct DiskSet {
    /// That of the data directory first.
    disks: Vec<Disk>,
    /// Why each storage directory without a disk could not be opened.
    open_failures: Vec<String>,
    feature_level: watch::Receiver<FeatureLevel>,
    /// A chunk's move between two disks holds it for writing, and deletions for reading.
    pub move_lock: RwLock<()>,
    /// Held while one disk gives up a chunk because another has it, so that not both do.
    duplicate_lock: Mutex<()>,
}

/// Returns the free space of `disk`, or 0 if a whole chunk may not fit.
fn get_usable_bytes(disk: &Disk, usage: Usage) -> u64 {
    let free_bytes = usage.capacity_bytes.saturating_sub(usage.used_bytes);
    if free_bytes >= disk.store().get_max_chunk_footprint() { free_bytes } else { 0 }
}

impl DiskSet {
    pub(super) fn new(
        disks: Vec<Disk>,
        open_failures: Vec<String>,
        feature_level: watch::Receiver<FeatureLevel>,
    ) -> Self {
        let (move_lock, duplicate_lock) = Default::default();
        Self { disks, open_failures, feature_level, move_lock, duplicate_lock }
    }

    /// Returns the disks, that of the data directory first.
    pub(super) fn list_disks(&self) -> &[Disk] {
        &self.disks
    }

    /// Returns why each storage directory without a disk could not be opened.
    pub(super) fn list_open_failures(&self) -> &[String] {
        &self.open_failures
    }

    /// Returns whether the chunks of `disk` must leave the inventory, because it is unreadable and the
    /// copies on other disks still count. The only disk of a peer keeps serving what it can read.
    pub(super) fn is_withdrawn(&self, disk: &Disk) -> bool {
        self.disks.len() > 1 && disk.get_failure().is_some_and(|it| !it.is_readable)
    }

    /// Counts the directories whose chunks are not in the inventory.
    pub(super) fn count_unreadable_directories(&self) -> usize {
        self.open_failures.len() + self.disks.iter().filter(|disk| self.is_withdrawn(disk)).count()
    }

    /// Returns whether the chunks of `disk` must move to the others, because it refuses writes.
    pub(super) fn is_evacuating(&self, disk: &Disk) -> bool {
        self.disks.len() > 1 && disk.get_failure().is_some_and(|it| it.is_readable)
    }

    /// Returns the inputs that tell the core which disks have failed.
    pub(super) fn describe_failures(&self) -> [PeerInput; 2] {
        let failures = Vec::from_iter(self.disks.iter().map(|it| Some(it.get_failure()?.cause)));
        let has_working_disk = self.list_working_disks().any(|it| it.get_failure().is_none());
        let includes_data_directory = has_working_disk && failures[0].is_some();
        let mut causes =
            Vec::from_iter(failures.into_iter().flatten().chain(self.open_failures.clone()));
        let total_failure = (!has_working_disk).then(|| std::mem::take(&mut causes).join("; "));
        [
            PeerInput::SomeDisksFailed { causes, includes_data_directory },
            PeerInput::DiskChecked(total_failure),
        ]
    }

    /// Returns the disk whose inventory has `chunk_id`.
    pub(super) fn find_disk(&self, chunk_id: ChunkId) -> Option<&Disk> {
        self.disks.iter().find(|disk| disk.store().get_chunk_length(chunk_id).is_some())
    }

    /// Returns whether the inventory of a disk other than `disk` has `chunk_id`. If so, it removes the
    /// chunk from that of `disk`, whose chunk scan then removes the file.
    pub(super) fn defer_to_other_disk(&self, disk: &Disk, chunk_id: ChunkId) -> bool {
        let _guard = self.duplicate_lock.lock();
        let mut others =
            self.disks.iter().filter(|it| !Arc::ptr_eq(&it.condition, &disk.condition));
        let is_duplicate = others.any(|it| it.store().get_chunk_length(chunk_id).is_some());
        if is_duplicate && disk.store().remove_from_inventory(chunk_id).is_some() {
            disk.condition.scan_request.notify_one();
        }
        is_duplicate
    }

    /// Returns the disk that has `chunk_id`, or else the one for a new chunk.
    pub(super) fn select_disk(&self, chunk_id: ChunkId) -> &Disk {
        let [first, _, ..] = &self.disks[..] else { return &self.disks[0] };
        self.find_disk(chunk_id).or_else(|| self.draw_disk(chunk_id)).unwrap_or(first)
    }

    /// Returns a working disk with a chance in proportion to its free space. So the disks fill
    /// together, and the chunks of one file are read from all of them.
    pub(super) fn draw_disk(&self, chunk_id: ChunkId) -> Option<&Disk> {
        let chunk_hash = mix_hash(chunk_id.segment_id().ring_key().0 ^ u64::from(chunk_id.index));
        let scores = (0..).zip(self.list_working_disks()).map(|(index, disk)| {
            let usage = disk.store().get_usage();
            let free_bytes = usage.capacity_bytes.saturating_sub(usage.used_bytes);
            let uniform = (mix_hash(chunk_hash ^ index) >> 11) as f64 / (1u64 << 53) as f64;
            let score = (-uniform).ln_1p().abs() / free_bytes as f64;
            ((get_usable_bytes(disk, usage) == 0, score.to_bits()), disk)
        });
        scores.min_by_key(|(score, _)| *score).map(|(_, disk)| disk)
    }

    /// Returns the durable chunks of each segment, from memory.
    pub(super) fn get_inventory(&self) -> BTreeMap<SegmentId, ChunkBitmap> {
        let mut inventory = self.disks[0].store().get_inventory();
        for (segment_id, chunks) in self.disks[1..].iter().flat_map(|it| it.store().get_inventory())
        {
            *inventory.entry(segment_id).or_default() |= chunks;
        }
        inventory
    }

    /// Returns the sums over the disks that get new chunks. The remainders of several disks do not
    /// count as free, because their sum would announce space for a chunk that no disk can store.
    pub(super) fn get_usage(&self) -> Usage {
        let has_several_disks = self.list_working_disks().count() > 1;
        let usages = self.list_working_disks().map(|disk| {
            let mut usage = disk.store().get_usage();
            if has_several_disks && get_usable_bytes(disk, usage) == 0 {
                // The excess of one disk does not reduce the free space of another either.
                usage.capacity_bytes = usage.used_bytes;
            }
            usage
        });
        let zero = Usage { chunk_count: 0, used_bytes: 0, capacity_bytes: 0 };
        usages.fold(zero, |sum, usage| Usage {
            chunk_count: sum.chunk_count + usage.chunk_count,
            used_bytes: sum.used_bytes + usage.used_bytes,
            capacity_bytes: sum.capacity_bytes.saturating_add(usage.capacity_bytes),
        })
    }

    /// Returns the mean delays of another host's read of one chunk.
    pub(super) fn get_chunk_status(&self, now: BootTime) -> DiskStatus {
        let (mut sum, mut disk_count) = (DiskStatus::default(), 0);
        for status in self.list_working_disks().map(|disk| disk.get_chunk_status(now)) {
            sum.queue_delay += status.queue_delay;
            sum.read_time += status.read_time;
            disk_count += 1;
        }
        sum.queue_delay /= disk_count.max(1);
        sum.read_time /= disk_count.max(1);
        sum
    }

    /// Returns the disks that get new chunks. Until `upgrade finalize` that is only the data
    /// directory's, because a rollback to 0.2.0 would not find the others.
    fn list_working_disks(&self) -> impl Iterator<Item = &Disk> {
        let is_final = *self.feature_level.borrow() >= FeatureLevel::LEVEL_3;
        let disks = if is_final { &self.disks[..] } else { &self.disks[..1] };
        disks.iter().filter(|disk| self.disks.len() == 1 || disk.get_failure().is_none())
    }
}

#[cfg(test)]
mod tests;
