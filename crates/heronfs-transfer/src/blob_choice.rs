//! The choice of a large upload's blob, and of the holders of its parallel chains. It is sans-IO.
//!
//! A segment's holders are in its swarm, so no choice among them helps if that has few members on the best
//! tier, or if those are loaded. But the swarms follow from the blob's ID, and a writer can choose among IDs.
//!
//! Gossip says only whether a link is busy, which is nearly a lower bound on the load of a blob. So the
//! search is best first: it reserves the holders of the most promising blob, asks them for their chains,
//! and ends once no other blob can have a less loaded bottleneck. Of two writers that start together, the
//! later one at each holder sees the reservation of the other.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::transfer::HolderLoad;
use heronfs_proto::{
    AvailabilityTier, BlobId, CHUNKS_PER_SEGMENT, ChunkSize, Contact, PeerId, SegmentId,
};

use crate::assignment::{Assignment, Candidate, PeerLoad, balance_holders};
use crate::chain::Chain;
use crate::holder_loads::{HolderLoads, OwnLoads};
use crate::remote_loads::RemoteLoads;
use crate::tier_requirement::BEST_TIER_COPY_COUNT;

/// The numbers of blobs that a writer compares in turn. It asks for the first unless its blob is ideal, and
/// for each further one while the best has a load above [`ACCEPTABLE_LOAD`].
const BLOB_COUNTS: [usize; 3] = [8, 32, 64];
/// Where 8 blobs do not avoid sharing a holder with one chain, more hardly do. But a third chain
/// on a holder is avoidable up to a much higher load, and slows the other two as well.
const ACCEPTABLE_LOAD: usize = 2;
/// After this many rounds of queries, the best blob that was reserved is used.
const MAX_ROUND_COUNT: usize = 24;
/// Among blobs with equal bottlenecks, the one with the lowest cost is tried first. Each further chain on a
/// holder multiplies its part of that cost by this.
const LOAD_FACTOR: f64 = 3.0;
/// Each copy that a segment lacks, in all or on the best tier, multiplies its cost by this.
const DEFICIT_FACTOR: f64 = 4.0;
/// The best tier counts only if the swarms have this many peers of it on average. A preference for a
/// rare tier would fill the few parts of the ring that have it.
const MIN_TIER_MEMBER_COUNT: usize = 2;

/// The parallel segments of one blob.
#[derive(Debug)]
pub struct BlobPlacement {
    /// The blob.
    pub blob_id: BlobId,
    /// A new chain for each of its first segments.
    pub chains: Vec<Chain>,
    /// The candidates that announce `link_busy`.
    pub busy_ids: Vec<PeerId>,
}

/// What the driver of a [`BlobChoice`] does next.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum ChoiceStep {
    /// It may add up to this many blobs.
    AddBlobs(usize),
    /// It sends the changed reservations, asks these peers for their load, and records the replies.
    QueryLoads(Vec<Contact>),
    Finish,
}

/// A reservation of a holder for a segment, or with `false` its release.
pub(crate) type ReservationChange = (SegmentId, Contact, bool);

#[derive(Debug)]
struct BlobPlan {
    blob_id: BlobId,
    chains: Vec<Chain>,
    segments: Vec<Assignment>,
    /// The highest load of a holder, plus the most copies that a segment lacks. It is 1 at best.
    bottleneck: usize,
    max_load: usize,
    cost: f64,
    /// The number of rounds whose replies `bottleneck` and `cost` include.
    round_count: Option<usize>,
    was_reserved: bool,
}

/// The state of the choice; see [`crate::Uploader::advance_choice`].
#[derive(Debug, Default)]
pub struct BlobChoice {
    swarm_size: usize,
    /// Whether the upload has begun on the first blob. It would send its first chunks again, and may be too short
    /// to gain from that. So it stays unless its load is unacceptable, and its bottleneck would fall to two thirds.
    is_running: bool,
    plans: Vec<BlobPlan>,
    /// The number of elements of [`BLOB_COUNTS`] that were requested.
    batch_count: usize,
    round_count: usize,
    /// `round_count` at the last batch.
    batch_round_count: usize,
    best_tier: Option<AvailabilityTier>,
    busy_ids: BTreeSet<PeerId>,
    loads: RemoteLoads,
    /// The plan that was reserved last.
    current_index: Option<usize>,
    reservations: BTreeSet<(SegmentId, Contact)>,
}

impl BlobChoice {
    /// Starts without a blob. A swarm has `swarm_size` members, unless the cluster is smaller.
    pub fn new(swarm_size: usize) -> Self {
        Self { swarm_size, ..Self::default() }
    }

    /// Like [`Self::new`], for a stream that has sent a few chunks to the first blob.
    pub fn for_running_upload(swarm_size: usize) -> Self {
        Self { is_running: true, ..Self::new(swarm_size) }
    }

    pub(crate) fn is_running(&self) -> bool {
        self.is_running
    }

    /// Returns the chains of the writer that the plans must avoid. A running upload ignores them,
    /// because its own first chain is among them.
    pub(crate) fn select_own_loads(&self, loads: &HolderLoads) -> OwnLoads {
        if self.is_running { OwnLoads::new() } else { loads.take_snapshot() }
    }

    /// Adds a blob, whose spares must satisfy `is_usable`. All blobs have the same number of chains.
    pub(crate) fn add_blob(
        &mut self,
        BlobPlacement { blob_id, chains, busy_ids }: BlobPlacement,
        mut is_usable: impl FnMut(&Contact) -> bool,
    ) {
        let segments = Vec::from_iter(chains.iter().map(|it| it.build_assignment(&mut is_usable)));
        if self.plans.is_empty() {
            let candidates = segments.iter().flat_map(|segment| &segment.candidates);
            let mut tiers = Vec::from_iter(candidates.map(|peer| peer.tier));
            tiers.sort_unstable();
            self.best_tier = tiers.get(MIN_TIER_MEMBER_COUNT * segments.len() - 1).copied();
        }
        self.busy_ids.extend(busy_ids);
        let (bottleneck, max_load, cost, round_count, was_reserved) = Default::default();
        let plan = BlobPlan {
            blob_id,
            chains,
            segments,
            bottleneck,
            max_load,
            cost,
            round_count,
            was_reserved,
        };
        self.plans.push(plan);
    }

    /// Returns the time for one segment on a typical loaded link, if one has stated its rate.
    pub(crate) fn estimate_segment_duration(&self, chunk_size: ChunkSize) -> Option<Duration> {
        let segment_bytes = chunk_size.get_chunk_offset(CHUNKS_PER_SEGMENT);
        Some(Duration::from_secs_f64(segment_bytes as f64 / self.loads.get_median_rate()? as f64))
    }

    /// Records the reply of `peer_id`, or that it is missing.
    pub(crate) fn record_reply(&mut self, peer_id: PeerId, load: Option<HolderLoad>) {
        self.loads.record_reply(peer_id, load);
    }

    /// Returns the next step, and the reservations to send before it. `own_loads` has the writer's
    /// other chains. At least one blob must have been added. If the choice `is_late`, it still gets the
    /// first batch of blobs, and one round after its last batch.
    pub(crate) fn plan_step(
        &mut self,
        own_loads: &OwnLoads,
        is_late: bool,
    ) -> (ChoiceStep, Vec<ReservationChange>) {
        let index = self.find_best_plan(own_loads, |_| true);
        if (!is_late || self.batch_count == 0) && self.can_gain_from_batch(&self.plans[index]) {
            let missing_count = BLOB_COUNTS[self.batch_count].saturating_sub(self.plans.len());
            (self.batch_count, self.batch_round_count) = (self.batch_count + 1, self.round_count);
            return (ChoiceStep::AddBlobs(missing_count), Vec::new());
        }
        if self.round_count == MAX_ROUND_COUNT
            || (is_late && self.round_count > self.batch_round_count)
        {
            return (ChoiceStep::Finish, Vec::new());
        }
        let changes = self.reserve_plan(index);
        let reserved = changes.iter().filter(|(.., is_reserved)| *is_reserved);
        let mut peers = BTreeSet::from_iter(reserved.map(|(_, holder, _)| *holder));
        if peers.is_empty() {
            return (ChoiceStep::Finish, changes);
        }
        // Where the best tier is loaded, its spares would be needed in the next round.
        if self.plans[index].bottleneck > 1 {
            let has_chains = self.loads.has_chains();
            let candidates = self.plans[index].segments.iter().flat_map(|it| &it.candidates);
            let spares = candidates.filter(|it| self.is_on_best_tier(it)).map(|it| it.contact);
            peers.extend(spares.filter(|Contact { peer_id, .. }| {
                !self.loads.was_asked(*peer_id) && (has_chains || self.busy_ids.contains(peer_id))
            }));
        }
        self.round_count += 1;
        (ChoiceStep::QueryLoads(Vec::from_iter(peers)), changes)
    }

    /// Returns the best blob whose holders were asked, with its chains, and the last reservations to send.
    pub(crate) fn finish(
        mut self,
        own_loads: &OwnLoads,
    ) -> (BlobId, Vec<Chain>, Vec<ReservationChange>) {
        let has_reserved = self.current_index.is_some();
        let index = self.find_best_plan(own_loads, |plan| plan.was_reserved || !has_reserved);
        let changes = self.reserve_plan(index);
        let BlobPlan { blob_id, chains, segments, .. } = self.plans.swap_remove(index);
        for (chain, segment) in chains.iter().zip(&segments) {
            chain.apply_assignment(segment);
            let peer_ids = segment.candidates.iter().map(|it| it.contact.peer_id);
            *chain.remote_loads.lock() = self.loads.select_peers(peer_ids);
        }
        (blob_id, chains, changes)
    }

    fn is_on_best_tier(&self, peer: &Candidate) -> bool {
        self.best_tier.is_none_or(|tier| peer.tier <= tier)
    }

    /// Returns whether the next batch of blobs is due, and may have a better one than `best`.
    fn can_gain_from_batch(&self, best: &BlobPlan) -> bool {
        let is_first = self.batch_count == 0 && !self.is_running;
        let is_sufficient =
            if is_first { best.bottleneck == 1 } else { best.max_load <= ACCEPTABLE_LOAD };
        // A link is still announced as busy for a second after an upload, so a large batch needs replies.
        let needs_replies = self.batch_count > 0 && !best.was_reserved && !self.busy_ids.is_empty();
        if self.batch_count == BLOB_COUNTS.len() || is_sufficient || needs_replies {
            return false;
        }
        let candidates =
            self.plans.iter().flat_map(|it| &it.segments).flat_map(|it| &it.candidates);
        let count_peers = |needs_best_tier: bool| {
            let peers =
                candidates.clone().filter(|it| !needs_best_tier || self.is_on_best_tier(it));
            BTreeSet::from_iter(peers.map(|it| it.contact.peer_id)).len()
        };
        let segments = &self.plans[0].segments;
        if self.batch_count == 0 {
            // In a small cluster, all segments have the same swarm.
            return count_peers(false) >= self.swarm_size + usize::from(segments.len() > 1);
        }
        let copy_count: usize = segments.iter().map(|it| it.holder_count).sum();
        copy_count <= ACCEPTABLE_LOAD * count_peers(false)
            && BEST_TIER_COPY_COUNT * segments.len() <= ACCEPTABLE_LOAD * count_peers(true)
    }

    /// Returns the index of the best plan that `is_eligible`. Replies seldom lower a load, so it
    /// evaluates a plan again only if that would still be the best one.
    fn find_best_plan(
        &mut self,
        own_loads: &OwnLoads,
        is_eligible: impl Fn(&BlobPlan) -> bool,
    ) -> usize {
        self.current_index.inspect(|&index| self.evaluate_plan(index, own_loads));
        loop {
            let get_rank = |index: usize| {
                let plan = &self.plans[index];
                let is_other = self.current_index != Some(index);
                // The bits of non-negative floats have the same order as their values.
                match self.is_running && index == 0 {
                    true if plan.max_load <= ACCEPTABLE_LOAD => (0, false, 0),
                    true => (2 * plan.bottleneck / 3 + 1, false, 0),
                    false => (plan.bottleneck, is_other, plan.cost.to_bits()),
                }
            };
            let indexes = (0..self.plans.len()).filter(|&index| is_eligible(&self.plans[index]));
            let index = indexes.min_by_key(|&index| get_rank(index)).expect("a blob is eligible");
            if self.plans[index].round_count == Some(self.round_count) {
                return index;
            }
            self.evaluate_plan(index, own_loads);
        }
    }

    fn evaluate_plan(&mut self, index: usize, own_loads: &OwnLoads) {
        let get_load = |peer_id| PeerLoad {
            own: own_loads.get(&peer_id).copied().unwrap_or(0),
            remote: match self.loads.was_asked(peer_id) {
                true => self.loads.get_load(peer_id),
                false => usize::from(self.busy_ids.contains(&peer_id)),
            },
        };
        let loads = balance_holders(&mut self.plans[index].segments, get_load);
        let (mut max_load, mut max_deficit, mut cost) = (1, 0, 0.0);
        for (segment, chain) in self.plans[index].segments.iter().zip(&self.plans[index].chains) {
            let (holders, target_copies) = (segment.get_holders(), chain.target_copies());
            let best_count = holders.iter().filter(|it| self.is_on_best_tier(it)).count();
            let deficit = BEST_TIER_COPY_COUNT.min(target_copies).saturating_sub(best_count)
                + (target_copies - holders.len());
            let holder_loads = holders.iter().map(|it| loads[&it.contact.peer_id].get_total());
            max_load = holder_loads.clone().fold(max_load, usize::max);
            max_deficit = max_deficit.max(deficit);
            let sharing_costs = holder_loads.map(|load| LOAD_FACTOR.powi(load as i32 - 1) - 1.0);
            cost +=
                (LOAD_FACTOR + sharing_costs.sum::<f64>()) * DEFICIT_FACTOR.powi(deficit as i32);
        }
        let plan = &mut self.plans[index];
        (plan.bottleneck, plan.max_load, plan.cost) = (max_load + max_deficit, max_load, cost);
        plan.round_count = Some(self.round_count);
    }

    /// Makes the holders of the plan at `index` the reserved ones.
    fn reserve_plan(&mut self, index: usize) -> Vec<ReservationChange> {
        let plan = &mut self.plans[index];
        (self.current_index, plan.was_reserved) = (Some(index), true);
        let reservations = plan.segments.iter().zip(0..).flat_map(|(segment, index)| {
            let segment_id = SegmentId { blob_id: plan.blob_id, index };
            segment.get_holders().iter().map(move |holder| (segment_id, holder.contact))
        });
        let previous = std::mem::replace(&mut self.reservations, reservations.collect());
        let changes = previous.symmetric_difference(&self.reservations);
        changes.map(|entry| (entry.0, entry.1, self.reservations.contains(entry))).collect()
    }
}

#[cfg(test)]
mod tests;
