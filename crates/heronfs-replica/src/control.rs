//! The state machine.
#![allow(unused)]

use std::collections::BTreeMap;

use heronfs_proto::control::Holder;
use heronfs_proto::{BootTime, ChunkBitmap, ChunkId, Contact, SegmentId};
use heronfs_ring::View;

use crate::{CopySummary, ReplicaConfig, ReplicaInput, ReplicaOutput};

/// Bitmap gossip and replica control for one peer.
#[derive(Debug)]
pub struct ReplicaControl {}

impl ReplicaControl {
    /// Starts from the durable chunks and the stored metadata of each segment.
    pub fn new(
        now: BootTime,
        view: &View,
        config: ReplicaConfig,
        inventory: BTreeMap<SegmentId, ChunkBitmap>,
        metadata: BTreeMap<SegmentId, Vec<u8>>,
    ) -> Self {
        Self {}
    }
    /// Applies one event.
    pub fn handle_input(&mut self, now: BootTime, view: &View, input: ReplicaInput) {}
    /// Runs the timers that are due at `now`. An early call has no effect.
    pub fn handle_timeout(&mut self, now: BootTime, view: &View) {}
    /// Returns the next action. Call it until `None` after every input.
    pub fn poll_output(&mut self) -> Option<ReplicaOutput> {
        None
    }
    /// Returns the next deadline for [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Option<BootTime> {
        None
    }
    /// Announces an upload. Returns `false` if the upload must be refused, because the blob is dead
    /// or a deletion of the chunk is in progress. Otherwise `UploadFinished` must follow.
    pub fn begin_upload(&mut self, now: BootTime, view: &View, chunk_id: ChunkId) -> bool {
        true
    }
    /// Returns the durable local chunks that are not marked for a drop.
    pub fn get_held_chunks(&self, segment_id: SegmentId) -> ChunkBitmap {
        0
    }
    /// Answers `Subject::Holders`, or returns `None` if this peer is neither a member nor a holder.
    pub fn list_holders(&self, view: &View, segment_id: SegmentId) -> Option<Vec<Holder>> {
        None
    }
    /// Answers `Subject::Placement`, or returns `None` if this peer is not a member.
    pub fn list_placement(&self, view: &View, segment_id: SegmentId) -> Option<Vec<Contact>> {
        None
    }
    /// Returns whether a leaving peer may exit: every chunk that it holds has enough other copies.
    pub fn is_safe_to_exit(&self, now: BootTime) -> bool {
        true
    }
    /// Counts copies for a status report. This visits every known segment.
    pub fn summarize_copies(&self, view: &View) -> CopySummary {
        CopySummary::default()
    }
}
