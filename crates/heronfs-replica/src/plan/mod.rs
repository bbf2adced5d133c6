//! The decisions about one segment, as pure functions of the sum of its bitmaps.

pub(crate) mod drop;
pub(crate) mod fill;
pub(crate) mod merge;
pub(crate) mod pull;
pub(crate) mod rank;
pub(crate) mod spread;
pub(crate) mod tier;

use heronfs_proto::replica::{DropPlan, SegmentFlags, SegmentState};
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{BootTime, ChunkBitmap, PeerId};
use heronfs_ring::{Swarm, View};

use crate::ReplicaConfig;
use crate::absences::Absences;
use crate::backoff::Deadline;
use crate::counts::CopyCounts;
use crate::gossip::{RecordDeadlines, Subscriber};
use crate::segment::Segment;
use rank::{PeerClass, RankPurpose, Ranking};

/// One peer's part in a segment.
#[derive(Clone, Copy)]
pub(crate) struct Replica<'a> {
    pub peer: &'a PeerInfo,
    pub state: SegmentState,
    /// `None` for the local peer.
    pub deadlines: Option<RecordDeadlines>,
}

impl Replica<'_> {
    fn is_local(&self) -> bool {
        self.deadlines.is_none()
    }

    fn is_offering(&self) -> bool {
        self.state.flags.is_guest || PeerClass::from(self.peer) >= PeerClass::AboveOfferLimit
    }
}

/// The replicas of one segment, and their sum.
pub(crate) struct Census<'a> {
    /// The peers whose copies count.
    pub replicas: Vec<Replica<'a>>,
    pub counts: CopyCounts,
    /// The chunks that have a source, whose copy may not count.
    pub known: ChunkBitmap,
}

impl<'a> Census<'a> {
    pub fn new(
        now: BootTime,
        segment: &Segment,
        local: &'a PeerInfo,
        local_state: SegmentState,
        subscriber: &'a Subscriber,
    ) -> Self {
        let remote_replicas = subscriber.list_records(segment).map(|(record, link)| {
            let mut state = record.get_state();
            let deadlines = link.progress.get_record_deadlines(segment.id, state);
            state.flags.is_dropping &= now < deadlines.drop;
            Replica { peer: &link.peer, state, deadlines: Some(deadlines) }
        });
        let local_replica = (local_state != SegmentState::default()).then_some(Replica {
            peer: local,
            state: local_state,
            deadlines: None,
        });
        let mut replicas: Vec<_> = remote_replicas.chain(local_replica).collect();
        for Replica { state, .. } in &mut replicas {
            state.held &= !segment.dead_chunks;
            state.pulling &= !segment.dead_chunks;
        }
        let known = replicas.iter().fold(0, |known, replica| known | replica.state.held);
        replicas.retain(|replica| replica.peer.has_counted_copies());
        let counts = replicas.iter().map(|replica| replica.state.held).collect();
        Self { replicas, counts, known }
    }

    /// Returns the known chunks with fewer than `count` copies.
    pub fn select_below(&self, count: u8) -> ChunkBitmap {
        self.known & self.counts.select_below(count)
    }

    pub fn list_holders(&self) -> impl Iterator<Item = &Replica<'a>> + Clone {
        self.replicas.iter().filter(|replica| replica.state.held != 0)
    }

    pub fn get_state(&self, peer_id: PeerId) -> SegmentState {
        let replica = self.replicas.iter().find(|replica| replica.peer.peer_id() == peer_id);
        replica.map(|replica| replica.state).unwrap_or_default()
    }

    /// Returns the plan by which `holder_id` drops `chunks`, with the other holders as witnesses.
    pub fn build_drop_plan(
        &self,
        holder_id: PeerId,
        chunks: ChunkBitmap,
        required_count: u8,
    ) -> DropPlan {
        let witnesses = (self.list_holders())
            .filter(|other| other.peer.peer_id() != holder_id && other.state.held & chunks != 0)
            .map(|other| (other.peer.contact, other.state.held))
            .collect();
        DropPlan { chunks, witnesses, required_count, is_move: false }
    }

    /// Adds a copy of `chunks` to `counts` for each peer that may unmark them again.
    fn add_marked_copies(&self, counts: &mut CopyCounts, chunks: ChunkBitmap) {
        for Replica { state, .. } in self.replicas.iter().filter(|it| it.state.flags.is_dropping) {
            counts.add(chunks & !(state.held | state.pulling));
        }
    }

    /// Returns the time at which the next drop flag of another peer stops counting.
    pub fn find_drop_deadline(&self) -> Option<BootTime> {
        let droppers = self.replicas.iter().filter(|replica| replica.state.flags.is_dropping);
        droppers.filter_map(|replica| Some(replica.deadlines?.drop)).min()
    }

    fn has_flag(&self, get_flag: impl Fn(SegmentFlags) -> bool) -> bool {
        self.replicas.iter().any(|replica| get_flag(replica.state.flags))
    }
}

/// The inputs of the decisions of a member that has heard from the whole swarm.
pub(crate) struct Context<'a> {
    pub now: BootTime,
    pub unix_seconds: u32,
    /// Guests keep their copies until this time, because peers are still joining.
    pub move_time: BootTime,
    /// The chunks below the repair threshold that the local peer has claimed, in all segments.
    pub repair_backlog: u32,
    /// The number of those that it completes in time, at its recent rate.
    pub repair_budget: u32,
    /// The time by which a lack of CPU time delays gossip.
    pub gossip_delay: std::time::Duration,
    /// The segments that start within that time.
    pub burst_size: u32,
    /// The chunks whose sources the local peer does not pull from until it has compared earlier ones.
    pub refused_chunks: ChunkBitmap,
    pub config: &'a ReplicaConfig,
    pub absences: &'a Absences,
    pub view: &'a View,
    pub swarm: Swarm<'a>,
    pub subscriber: &'a Subscriber,
    pub segment: &'a Segment,
    pub census: Census<'a>,
}

impl<'a> Context<'a> {
    fn create_ranking(&self, purpose: RankPurpose) -> Ranking<'a> {
        Ranking::new(self.segment.key, purpose, self.swarm.list_members().map(|peer| &**peer))
    }

    fn get_target_copies(&self) -> u8 {
        self.config.parameters.target_copies
    }

    /// Returns an upper bound on the size of the segment.
    fn estimate_segment_bytes(&self) -> u64 {
        u64::from(self.census.known.count_ones()) * self.config.parameters.chunk_size.bytes()
    }

    /// Returns whether the local peer is the member that instructs the guests.
    fn is_primary(&self) -> bool {
        let primary = self.swarm.list_members().find(|peer| peer.has_counted_copies());
        primary.is_some_and(|peer| peer.peer_id() == self.view.local().peer_id())
    }

    /// Returns whether a transfer that makes progress is under way.
    fn has_transfer(&self, schedule: &mut Schedule) -> bool {
        self.census.replicas.iter().filter(|replica| replica.state.pulling != 0).any(|replica| {
            replica.deadlines.is_none_or(|it| schedule.deadline.wait_until(self.now, it.claim))
        })
    }

    /// Returns whether guests may move.
    fn is_ring_quiet(&self, schedule: &mut Schedule) -> bool {
        !schedule.deadline.wait_until(self.now, self.move_time)
    }
}

/// When to evaluate a segment again, other than when its own state changes.
#[derive(Default)]
pub(crate) struct Schedule {
    pub deadline: Deadline,
    /// The decision depends on peers that have no record, so any change of the view can alter it.
    pub depends_on_view: bool,
    /// The chunks below the minimum that only the local peer, or a peer without space, could pull.
    pub blocked_repair_count: u32,
}
