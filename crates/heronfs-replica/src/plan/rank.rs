//! The order in which peers receive and keep the copies of a segment.

use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{
    AvailabilityTier, CHUNKS_PER_SEGMENT, ChunkSize, Contact, MAX_COPIES, PeerId, RingKey, mix_hash,
};
use heronfs_ring::SWARM_PEERS_PER_SIDE;

/// The availability tier ranks peers until this many copies are on the best one in the swarm, so that
/// the loss of one needs no repair. The other copies go anywhere, which spreads the load of readers.
pub(super) const BEST_TIER_COPY_COUNT: usize = 4;
/// A peer's tier earns it a segment only while it uses less than element `i` of its capacity, where `i`
/// copies are already on that or better tiers. So later files still get their first copies there.
const TIER_SPACE_PERCENTS: [u64; BEST_TIER_COPY_COUNT] = [PULL_LIMIT_PERCENT, 78, 68, 55];
/// A peer pulls only below this share of its capacity, unless a chunk is below the minimum.
const PULL_LIMIT_PERCENT: u64 = 85;
/// Above this share of its capacity a peer offers its copies and refuses uploads. The rest is kept
/// for repair.
const OFFER_LIMIT_PERCENT: u64 = 90;

/// A receiver's weight is its capacity times this power of the free share of that capacity. A higher
/// power evens out the use of the disks, and a lower one spreads the copies of a peer more widely.
const FREE_SHARE_EXPONENT: i32 = 8;

/// Returns the rendezvous hash, on which all views agree. Lower is better.
pub(crate) fn compute_rendezvous_hash(key: RingKey, peer_id: PeerId) -> u64 {
    mix_hash(mix_hash(key.0) ^ peer_id.ring_key().0)
}

fn compute_share(capacity_bytes: u64, percent: u64) -> u64 {
    capacity_bytes / 100 * percent
}

/// Returns the bytes that `peer` may still pull in the background.
pub(crate) fn get_free_bytes(peer: &PeerInfo) -> u64 {
    compute_share(peer.capacity_bytes, PULL_LIMIT_PERCENT).saturating_sub(peer.used_bytes)
}

/// Returns whether the tier of `peer` earns it a segment that has `copy_count` copies on that or better tiers.
pub(super) fn has_tier_space(peer: &PeerInfo, copy_count: usize) -> bool {
    let percent = TIER_SPACE_PERCENTS[copy_count.min(BEST_TIER_COPY_COUNT - 1)];
    peer.used_bytes < compute_share(peer.capacity_bytes, percent)
}

/// Returns the bytes of new data that a peer whose chunks use `used_bytes` still stores.
pub fn get_upload_room_bytes(used_bytes: u64, capacity_bytes: u64) -> u64 {
    compute_share(capacity_bytes, OFFER_LIMIT_PERCENT).saturating_sub(used_bytes)
}

/// Returns whether a peer whose chunks use `used_bytes` of `capacity_bytes` stores new data.
pub fn accepts_uploads(used_bytes: u64, capacity_bytes: u64) -> bool {
    PeerClass::from_usage(used_bytes, capacity_bytes) < PeerClass::AboveOfferLimit
}

/// Returns the relative chance that a member receives a new copy. A large peer has the weight of its
/// whole capacity in each of its swarms, which spares the small disks until it fills.
pub fn compute_space_weight(used_bytes: u64, capacity_bytes: u64) -> f64 {
    let capacity_bytes = capacity_bytes.max(1) as f64;
    let free_share = (1.0 - used_bytes as f64 / capacity_bytes).max(f64::EPSILON);
    capacity_bytes * free_share.powi(FREE_SHARE_EXPONENT)
}

/// Returns by how many copies a zone with `zone_copy_count` of `copy_count` exceeds its share. Whatever
/// its tier, a zone gets two copies or half of them, so its loss leaves the others.
pub(super) fn count_zone_excess(zone_copy_count: usize, copy_count: usize) -> usize {
    zone_copy_count.saturating_sub(2.max(copy_count / 2))
}

/// Combines disadvantages, the most significant first, into a penalty. Lower is better.
pub(crate) fn compute_penalty(criteria: impl IntoIterator<Item = bool>) -> u8 {
    criteria.into_iter().fold(0, |penalty, is_worse| penalty << 1 | u8::from(is_worse))
}

/// The facts about a peer whose change requires new decisions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PeerClass {
    /// It stores any copy.
    HasRoom,
    /// It stores uploads and repairs.
    AbovePullLimit,
    /// It stores only repairs, and offers its copies.
    AboveOfferLimit,
    /// It has no space.
    Full,
    /// It stores nothing, and moves every copy away.
    Retiring,
    /// It stores nothing, and its copies do not count: it is leaving or has a fault.
    Uncounted,
}

impl PeerClass {
    /// Returns the class of a peer in normal service.
    pub fn from_usage(used_bytes: u64, capacity_bytes: u64) -> Self {
        if used_bytes < compute_share(capacity_bytes, PULL_LIMIT_PERCENT) {
            Self::HasRoom
        } else if used_bytes >= capacity_bytes {
            Self::Full
        } else if used_bytes > compute_share(capacity_bytes, OFFER_LIMIT_PERCENT) {
            Self::AboveOfferLimit
        } else {
            Self::AbovePullLimit
        }
    }
}

impl From<&PeerInfo> for PeerClass {
    fn from(peer: &PeerInfo) -> Self {
        if !peer.has_counted_copies() {
            Self::Uncounted
        } else if peer.retiring {
            Self::Retiring
        } else {
            Self::from_usage(peer.used_bytes, peer.capacity_bytes)
        }
    }
}

/// What the candidates of a [`Ranking`] are chosen for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RankPurpose {
    /// To receive a new segment from a writer.
    Upload,
    /// To pull a copy, which storm control slows to its floor on a busy downlink.
    Pull,
    /// To keep a copy.
    Keep,
}

/// Yields candidates best first: by their penalty, the copies already on their host and in their
/// zone, their availability tier, their link load and a score. Each one that it yields counts as a holder.
pub struct Ranking<'a> {
    key: RingKey,
    purpose: RankPurpose,
    candidates: Vec<Candidate<'a>>,
    /// The best and the worst availability tier in the swarm.
    tier_range: (AvailabilityTier, AvailabilityTier),
    /// Element `i` counts the copies on the tier with index `i` or a better one.
    tier_copy_counts: [usize; AvailabilityTier::ALL.len()],
    /// The zones of the copies on the best tier, and the number of those copies beyond one in each.
    best_zones: Vec<&'a str>,
    shared_zone_count: usize,
}

struct Candidate<'a> {
    peer: &'a PeerInfo,
    penalty: u8,
    host_copy_count: u8,
    zone_copy_count: u8,
    score: u64,
}

impl<'a> Ranking<'a> {
    /// Starts without candidates. `members` are the swarm of `key`.
    pub fn new(
        key: RingKey,
        purpose: RankPurpose,
        members: impl IntoIterator<Item = &'a PeerInfo>,
    ) -> Self {
        let tier_range = (members.into_iter().map(PeerInfo::get_availability_tier)).fold(
            (AvailabilityTier::MOSTLY_OFF, AvailabilityTier::ALWAYS_ON),
            |(best, worst), tier| (best.min(tier), worst.max(tier)),
        );
        let (tier_copy_counts, best_zones, shared_zone_count) = Default::default();
        Self {
            key,
            purpose,
            candidates: Vec::new(),
            tier_range,
            tier_copy_counts,
            best_zones,
            shared_zone_count,
        }
    }

    /// Adds a peer that may receive `segment_bytes`. Its chance grows with its free space and with
    /// `position_weight`.
    /// `is_preferred` is false for a peer at the edge of the swarm or one that has missed a probe.
    pub fn add_receiver(
        &mut self,
        peer: &'a PeerInfo,
        segment_bytes: u64,
        is_preferred: bool,
        is_holder: bool,
        position_weight: f64,
    ) {
        let free_bytes = get_free_bytes(peer);
        // A copy that takes a peer above the offer limit causes a move.
        let used_bytes = peer.used_bytes.saturating_add(if is_holder { 0 } else { segment_bytes });
        let causes_move = !accepts_uploads(used_bytes, peer.capacity_bytes);
        let lacks_space = free_bytes < segment_bytes;
        let penalty =
            compute_penalty([causes_move, free_bytes == 0, !is_holder, lacks_space, !is_preferred]);
        let weight = position_weight * compute_space_weight(peer.used_bytes, peer.capacity_bytes);
        let hash = compute_rendezvous_hash(self.key, peer.peer_id());
        let uniform = (hash >> 11) as f64 / (1u64 << 53) as f64;
        // The bits of non-negative floats have the same order as their values.
        let score = ((-uniform).ln_1p().abs() / weight).to_bits();
        self.push(peer, penalty, score);
    }

    /// Adds a peer that counts as a placement member with room for the segment.
    pub(crate) fn add_ideal_receiver(&mut self, peer: &'a PeerInfo) {
        self.push(peer, compute_penalty([false, false, true, false, false]), u64::MAX);
    }

    /// Adds a holder that may keep its copy. Only facts that change rarely affect its rank, so
    /// that the holders agree on which one drops.
    pub fn add_keeper(&mut self, peer: &'a PeerInfo, penalty: u8) {
        self.push(peer, penalty, compute_rendezvous_hash(self.key, peer.peer_id()));
    }

    fn push(&mut self, peer: &'a PeerInfo, penalty: u8, score: u64) {
        let (host_copy_count, zone_copy_count) = (0, 0);
        self.candidates.push(Candidate { peer, penalty, host_copy_count, zone_copy_count, score });
    }

    /// Returns the best candidate and the tier by which it ranks, without counting it as a holder.
    pub(crate) fn peek_best(&self) -> Option<(&'a PeerInfo, AvailabilityTier)> {
        let candidate = &self.candidates[self.find_best_position()?];
        Some((candidate.peer, self.get_effective_tier(candidate)))
    }

    /// Returns the best availability tier in the swarm.
    pub(crate) fn get_best_tier(&self) -> AvailabilityTier {
        self.tier_range.0
    }

    fn count_copies(&self) -> usize {
        self.tier_copy_counts[AvailabilityTier::ALL.len() - 1]
    }

    fn find_best_position(&self) -> Option<usize> {
        (0..self.candidates.len()).min_by_key(|&it| self.get_sort_key(&self.candidates[it]))
    }

    /// Returns the tier by which `candidate` ranks for the next copy.
    fn get_effective_tier(&self, candidate: &Candidate<'_>) -> AvailabilityTier {
        let (peer, tier) = (candidate.peer, candidate.peer.get_availability_tier());
        let has_space = self.purpose == RankPurpose::Keep
            || has_tier_space(peer, self.tier_copy_counts[tier.get_index()]);
        // Copies that share a zone can fail together, so the tier then also ranks those in other zones.
        let best_count = self.tier_copy_counts[self.tier_range.0.get_index()];
        let shared_count = if candidate.zone_copy_count == 0 { self.shared_zone_count } else { 0 };
        // A writer's spare targets may replace the best tier, and a holder may have only some chunks.
        let is_needed = best_count - shared_count < BEST_TIER_COPY_COUNT
            || self.count_copies() >= usize::from(MAX_COPIES)
            || self.purpose == RankPurpose::Keep;
        // The peers that are mostly off have the most free space, and would often get both other copies.
        let (second_worst, worst) = (AvailabilityTier::OFTEN_OFF, self.tier_range.1);
        if has_space && is_needed {
            tier
        } else if has_space
            && self.tier_copy_counts[second_worst.get_index()] <= BEST_TIER_COPY_COUNT
        {
            tier.max(second_worst).min(worst)
        } else {
            worst
        }
    }

    fn get_sort_key(&self, candidate: &Candidate<'_>) -> impl Ord + use<> {
        let Candidate { peer, penalty, host_copy_count, zone_copy_count, score } = *candidate;
        let zone_excess =
            count_zone_excess(usize::from(zone_copy_count) + 1, self.count_copies() + 1);
        // A second copy in a zone, or a worse tier, costs less than a pull at the floor of storm control.
        let is_throttled = self.purpose == RankPurpose::Pull && peer.downlink_busy;
        let link_load = match self.purpose {
            RankPurpose::Keep => 0,
            _ => u8::from(peer.link_busy) + u8::from(peer.downlink_busy),
        };
        let zone_and_link = (zone_copy_count.saturating_sub(1), link_load, zone_copy_count);
        let tier = self.get_effective_tier(candidate);
        (penalty, host_copy_count, zone_excess, is_throttled, tier, zone_and_link, score)
    }

    /// Counts an existing copy against the candidates added so far.
    pub fn count_copy(&mut self, holder: &'a PeerInfo) {
        let tier_index = holder.get_availability_tier().get_index();
        self.tier_copy_counts[tier_index..].iter_mut().for_each(|count| *count += 1);
        if tier_index <= self.tier_range.0.get_index() && !holder.zone.is_empty() {
            self.shared_zone_count += usize::from(self.best_zones.contains(&holder.zone.as_str()));
            self.best_zones.push(&holder.zone);
        }
        for candidate in &mut self.candidates {
            let is_same_host = candidate.peer.host_id == holder.host_id;
            let is_same_zone = !holder.zone.is_empty() && candidate.peer.zone == holder.zone;
            candidate.host_copy_count =
                candidate.host_copy_count.saturating_add(is_same_host.into());
            candidate.zone_copy_count =
                candidate.zone_copy_count.saturating_add(is_same_zone.into());
        }
    }
}

impl<'a> Iterator for Ranking<'a> {
    type Item = &'a PeerInfo;

    fn next(&mut self) -> Option<Self::Item> {
        let position = self.find_best_position()?;
        let peer = self.candidates.swap_remove(position).peer;
        self.count_copy(peer);
        Some(peer)
    }
}

/// Returns the weight of the swarm member at `position` for a new segment. With equal weights, peers
/// that are adjacent on the ring share the most segments, and a few departures there leave many on the
/// same two holders. The arcsine density spreads them over more pairs (`journal/repair-order.md`).
fn compute_position_weight(position: usize) -> f64 {
    let distance = ((position / 2) as f64 + 0.5) / SWARM_PEERS_PER_SIDE as f64;
    (1.0 - distance * distance).sqrt().recip()
}

/// Returns the peers that can store a new segment at `key`, best first. `members` are nearest first,
/// alternating between the sides, and each has a flag that is true if it is not suspected. A suspected
/// peer comes last, unless the segment needs it for its copies on the best tier.
pub fn rank_for_placement<'a>(
    key: RingKey,
    chunk_size: ChunkSize,
    members: impl Iterator<Item = (&'a PeerInfo, bool)> + Clone,
) -> impl Iterator<Item = Contact> {
    let mut ranking = Ranking::new(key, RankPurpose::Upload, members.clone().map(|(peer, _)| peer));
    let segment_bytes = u64::from(CHUNKS_PER_SEGMENT) * chunk_size.bytes();
    let (best_tier, worst_tier) = ranking.tier_range;
    let is_on_best_tier = |peer: &PeerInfo| peer.get_availability_tier() == best_tier;
    let best_members =
        members.clone().filter(|&(peer, is_responsive)| is_responsive && is_on_best_tier(peer));
    let needs_suspects =
        best_tier.is_worth_move_from(worst_tier) && best_members.count() < BEST_TIER_COPY_COUNT;
    for (position, (peer, is_responsive)) in members.enumerate() {
        let is_preferred = is_responsive || needs_suspects && is_on_best_tier(peer);
        if PeerClass::from(peer) < PeerClass::AboveOfferLimit {
            let weight = compute_position_weight(position);
            ranking.add_receiver(peer, segment_bytes, is_preferred, false, weight);
        }
    }
    ranking.map(|peer| peer.contact)
}
