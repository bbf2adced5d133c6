//! Chunks whose content may come from a peer that lies, and the source of the last wrong ones.
//!
//! A wrong chunk counts as a copy until it is compared with the index. A source can send one to a
//! peer that pulls, and a forwarder can upload one with the capability of the writer.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::{BootTime, ChunkBitmap, ChunkId, PeerId, SegmentId, VolumeId};
use heronfs_ring::{PeerInfo, View};

use crate::ReplicaControl;
use crate::backoff::Deadline;
use crate::table::SegmentIndex;

/// An upload is compared with the index unless its writer confirms the content within this time.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(300);
const REVIEW_INTERVAL: Duration = Duration::from_secs(30);
/// The source of a wrong chunk is avoided for this long.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(300);
/// The uncompared chunks of one volume that only one source had may have the size of this many whole
/// ones, or fill one part in the second number of the capacity. The index can never refute the chunks
/// of a blob that it does not know, and false chunks reach a second holder only within this limit.
const MIN_UNCOMPARED_LIMIT: u64 = 1024;
const UNCOMPARED_CAPACITY_DIVISOR: u64 = 100;
/// Those of all volumes may have this many times that size, because a source can invent volumes.
const UNCOMPARED_VOLUME_COUNT: u64 = 4;
/// A short chunk counts as one part in this number of a whole one, for its inode and its records.
const MIN_COST_DIVISOR: u64 = 64;

#[derive(Debug, Default)]
pub(crate) struct SuspectContent {
    /// The uploaded chunks that no client has confirmed, and the time of the first.
    uploads: BTreeMap<SegmentId, (ChunkBitmap, BootTime)>,
    pub deadline: Deadline,
    /// The pulled chunks that await a comparison, by the source that was asked first.
    pulls: BTreeMap<SegmentId, BTreeMap<PeerId, ChunkBitmap>>,
    /// The source and the cost in bytes of each of them that had only one source.
    sole_source_pulls: BTreeMap<ChunkId, (PeerId, u64)>,
    /// The sums of those costs.
    sole_source_bytes: BTreeMap<PeerId, BTreeMap<VolumeId, u64>>,
    avoided_source: Option<(PeerId, BootTime)>,
}

impl SuspectContent {
    /// Forgets the sources of `chunks`, which are compared or gone.
    pub fn remove_pulls(&mut self, segment_id: SegmentId, chunks: ChunkBitmap) {
        let Some(sources) = self.pulls.get_mut(&segment_id) else { return };
        let mut removed = 0;
        sources.retain(|_, pulled| {
            removed |= *pulled & chunks;
            *pulled &= !chunks;
            *pulled != 0
        });
        if sources.is_empty() {
            self.pulls.remove(&segment_id);
        }
        for chunk_id in segment_id.list_chunks(removed) {
            let Some((source_id, cost)) = self.sole_source_pulls.remove(&chunk_id) else {
                continue;
            };
            let sums = self.sole_source_bytes.get_mut(&source_id).expect("each cost is in a sum");
            sums.entry(chunk_id.blob_id.volume_id).and_modify(|sum| *sum -= cost);
            sums.retain(|_, sum| *sum > 0);
            if sums.is_empty() {
                self.sole_source_bytes.remove(&source_id);
            }
        }
    }

    /// Avoids the source from which most of the `mismatches` of a segment were pulled.
    pub fn record_mismatches(
        &mut self,
        now: BootTime,
        segment_id: SegmentId,
        mismatches: ChunkBitmap,
    ) {
        let sources = self.pulls.get(&segment_id).into_iter().flatten();
        let counts =
            sources.map(|(&source_id, chunks)| ((chunks & mismatches).count_ones(), source_id));
        if let Some((1.., source_id)) = counts.max() {
            self.avoided_source = Some((source_id, now + AVOIDANCE_DURATION));
        }
    }

    pub fn is_avoided(&self, now: BootTime, source_id: PeerId) -> bool {
        self.avoided_source
            .is_some_and(|(peer_id, end_time)| peer_id == source_id && now < end_time)
    }

    /// Records that a client expects the stored content of `chunks`.
    pub fn confirm_uploads(&mut self, segment_id: SegmentId, chunks: ChunkBitmap) {
        if let Some((unconfirmed, _)) = self.uploads.get_mut(&segment_id) {
            *unconfirmed &= !chunks;
            if *unconfirmed == 0 {
                self.uploads.remove(&segment_id);
            }
        }
    }
}

impl ReplicaControl {
    /// Returns the used share of the limits on the uncompared chunks of `volume_id` from `source_id`.
    fn get_uncompared_share(&self, view: &View, source_id: PeerId, volume_id: VolumeId) -> f64 {
        let Some(sums) = self.suspect_content.sole_source_bytes.get(&source_id) else { return 0.0 };
        let limit_bytes = (MIN_UNCOMPARED_LIMIT * self.config.parameters.chunk_size.bytes())
            .max(view.local().capacity_bytes / UNCOMPARED_CAPACITY_DIVISOR);
        let mean_bytes = sums.values().sum::<u64>() / UNCOMPARED_VOLUME_COUNT;
        mean_bytes.max(sums.get(&volume_id).copied().unwrap_or(0)) as f64 / limit_bytes as f64
    }

    /// Schedules the comparison of a pulled chunk, at once if its source nears the limit.
    pub(crate) fn record_pull(
        &mut self,
        view: &View,
        chunk_id: ChunkId,
        length: u32,
        source_ids: &[PeerId],
    ) {
        let (segment_id, source_id) = (chunk_id.segment_id(), source_ids[0]);
        let content = &mut self.suspect_content;
        content.remove_pulls(segment_id, chunk_id.bit());
        *content.pulls.entry(segment_id).or_default().entry(source_id).or_default() |=
            chunk_id.bit();
        if source_ids.len() == 1 {
            let min_cost = self.config.parameters.chunk_size.bytes() / MIN_COST_DIVISOR;
            let (cost, volume_id) = (min_cost.max(length.into()), chunk_id.blob_id.volume_id);
            content.sole_source_pulls.insert(chunk_id, (source_id, cost));
            *content
                .sole_source_bytes
                .entry(source_id)
                .or_default()
                .entry(volume_id)
                .or_default() += cost;
            if self.get_uncompared_share(view, source_id, volume_id) > 0.5 {
                self.checks.request_urgent_hashes(segment_id);
            }
        }
        self.request_persistent_comparison(segment_id);
    }

    /// Returns whether `source` alone is a reason to pull the chunks of `volume_id` that it advertises.
    pub(crate) fn accepts_source(
        &self,
        view: &View,
        source: &PeerInfo,
        volume_id: VolumeId,
    ) -> bool {
        !source.storage_only || self.get_uncompared_share(view, source.peer_id(), volume_id) < 1.0
    }

    /// Schedules the comparison of an uploaded chunk. It cannot wait if the writer's own upload has
    /// ended, because repeated wrong uploads would keep the count above the repair threshold.
    pub(crate) fn record_upload(&mut self, now: BootTime, index: SegmentIndex, chunk_id: ChunkId) {
        let mut states = self.table[index].records.iter().map(|record| record.get_state());
        if states.any(|state| state.held & chunk_id.bit() != 0 && !state.flags.is_filling) {
            self.request_persistent_comparison(chunk_id.segment_id());
            return self.checks.request_urgent_hashes(chunk_id.segment_id());
        }
        let content = &mut self.suspect_content;
        content.uploads.entry(chunk_id.segment_id()).or_insert((0, now)).0 |= chunk_id.bit();
        content.deadline.schedule(now + CONFIRMATION_TIMEOUT);
    }

    pub(crate) fn compare_unconfirmed_uploads(&mut self, now: BootTime) {
        let content = &mut self.suspect_content;
        let expired =
            content.uploads.extract_if(.., |_, (_, time)| now - *time >= CONFIRMATION_TIMEOUT);
        let segment_ids = Vec::from_iter(expired.map(|(segment_id, _)| segment_id));
        if !content.uploads.is_empty() {
            content.deadline.schedule(now + REVIEW_INTERVAL);
        }
        for segment_id in segment_ids {
            if self.get_stored_chunks(segment_id) != 0 {
                self.request_persistent_comparison(segment_id);
            }
        }
    }
}
