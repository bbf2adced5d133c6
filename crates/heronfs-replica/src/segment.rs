//! Everything that the local peer knows about one segment.

use std::sync::LazyLock;

use heronfs_proto::replica::{SegmentFlags, SegmentState};
use heronfs_proto::{AvailabilityTier, BootTime, ChunkBitmap, RingKey, SegmentId};
use serde::{Deserialize, Serialize};

use crate::backoff::{Backoff, Deadline};
use crate::chunk_deadlines::ChunkDeadlines;
use crate::erosion::ErosionState;
use crate::gossip::LinkIndex;
use crate::pull::PullState;
use crate::summary::SegmentHistogram;

/// A segment that the local peer holds, or that a peer advertises to it.
#[derive(Debug)]
pub(crate) struct Segment {
    pub id: SegmentId,
    pub key: RingKey,
    pub records: Vec<Record>,
    /// The local chunks that are durable and not marked.
    pub held: ChunkBitmap,
    pub fill: FillState,
    /// The chunks that the index or a recent flag says are dead, which suspends their pulls and drops.
    /// Outside a pack, that is all of them or none.
    pub dead_chunks: ChunkBitmap,
    /// The publisher has a state for this segment that is not the default.
    pub is_published: bool,
    /// The local peer's tier when it last moved its copy away, and the number of its moves with that tier.
    /// They are limited, so moves end even if receivers fail or views differ.
    pub moved_from_tier: Option<AvailabilityTier>,
    pub move_count: u8,
    pub erosion: ErosionState,
    /// This segment's share of the totals in a status report.
    pub histogram: SegmentHistogram,
    /// The time of the next evaluation.
    pub deadline: Deadline,
    /// Absent for an idle segment, to save memory.
    activity: Option<Box<Activity>>,
}

/// A remote peer's [`SegmentState`], flattened so that it takes 32 bytes with `link_index`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Record {
    pub held: ChunkBitmap,
    pulling: ChunkBitmap,
    dead_chunks: ChunkBitmap,
    flags: SegmentFlags,
    pub link_index: LinkIndex,
}

impl Record {
    pub fn get_state(self) -> SegmentState {
        let Self { held, pulling, flags, dead_chunks, .. } = self;
        SegmentState { held, pulling, flags, dead_chunks }
    }
}

/// The persistent metadata of a holder.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FillState {
    pub is_filling: bool,
    /// The Unix time in seconds since which the segment has been below its target.
    pub below_target_since: Option<u32>,
}

/// The state of the operations in progress.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Activity {
    /// The bit of each upload in progress. A chunk can have several.
    pub uploads: Vec<ChunkBitmap>,
    /// The chunks whose drop awaits witnesses.
    pub marked: ChunkBitmap,
    /// The chunks whose deletion is outstanding.
    pub deleting: ChunkBitmap,
    /// The chunks that were lost or deleted during a transfer, so that its result may be gone.
    pub invalidated: ChunkBitmap,
    /// The chunks to delete again when their outstanding deletion has finished.
    pub deferred_deletes: ChunkBitmap,
    pub pull: PullState,
    pub drop_backoff: Backoff,
    /// No drop is proposed to a guest before this time.
    pub next_proposal_time: BootTime,
    /// The time since which a filling segment has been at its target.
    pub filled_since: Option<BootTime>,
    /// The time since which a chunk that the local peer holds has had a surplus.
    pub surplus_since: Option<BootTime>,
    /// The local peer has witnessed a move whose end it has not heard of. Until this time a shortage
    /// starts the refill.
    pub move_deadline: Option<BootTime>,
    /// The index has said that these chunks are dead. Until their deadline the local peer deletes
    /// them, and advertises that.
    pub dead_notices: ChunkDeadlines,
    /// A dead flag suspends the decisions about these chunks until their deadline. They stay for a
    /// pause, and while any peer has the flag, so that false ones suspend repair only briefly.
    pub dead_hints: ChunkDeadlines,
}

impl Activity {
    pub fn get_uploading_chunks(&self) -> ChunkBitmap {
        self.uploads.iter().fold(0, |chunks, bit| chunks | bit)
    }

    /// Returns the chunks that an upload or a pull may be writing.
    pub fn get_transferring_chunks(&self) -> ChunkBitmap {
        self.get_uploading_chunks() | self.pull.active
    }
}

static IDLE_ACTIVITY: LazyLock<Activity> = LazyLock::new(Activity::default);

impl Segment {
    pub fn new(id: SegmentId, key: RingKey) -> Self {
        Self {
            id,
            key,
            records: Vec::new(),
            held: 0,
            fill: FillState::default(),
            dead_chunks: 0,
            is_published: false,
            moved_from_tier: None,
            move_count: 0,
            erosion: ErosionState::default(),
            histogram: SegmentHistogram::default(),
            deadline: Deadline::default(),
            activity: None,
        }
    }

    pub fn activity(&self) -> &Activity {
        self.activity.as_deref().unwrap_or_else(|| &IDLE_ACTIVITY)
    }

    pub fn activity_mut(&mut self) -> &mut Activity {
        self.activity.get_or_insert_default()
    }

    pub fn has_activity(&self) -> bool {
        self.activity.is_some()
    }

    pub fn release_idle_activity(&mut self) {
        self.activity.take_if(|activity| **activity == *IDLE_ACTIVITY);
    }

    /// Returns the local chunks that are on disk and will stay unless witnesses confirm a drop.
    pub fn get_stored_chunks(&self) -> ChunkBitmap {
        self.held | self.activity().marked
    }

    /// Returns the chunks that the local peer stores, or that another advertises.
    pub fn get_known_chunks(&self) -> ChunkBitmap {
        self.records.iter().fold(self.get_stored_chunks(), |known, record| known | record.held)
    }

    /// Returns whether no decision remains to be made.
    pub fn is_dead(&self) -> bool {
        self.dead_chunks == ChunkBitmap::MAX
    }

    /// Replaces the state of one remote peer, and returns its previous state.
    pub fn set_record(&mut self, link_index: LinkIndex, state: SegmentState) -> SegmentState {
        let position = self.records.iter().position(|record| record.link_index == link_index);
        let previous = position.map(|position| self.records.swap_remove(position).get_state());
        if state != SegmentState::default() {
            let SegmentState { held, pulling, flags, dead_chunks } = state;
            if self.records.len() == self.records.capacity() {
                self.records.reserve_exact(if self.records.is_empty() { 6 } else { 2 });
            }
            self.records.push(Record { held, pulling, dead_chunks, flags, link_index });
        }
        previous.unwrap_or_default()
    }
}
