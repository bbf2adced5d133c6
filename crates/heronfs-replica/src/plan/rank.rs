//! The order in which peers receive and keep the copies of a segment.

use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{CHUNKS_PER_SEGMENT, ChunkSize, Contact, PeerId, RingKey};
use heronfs_ring::SWARM_PEERS_PER_SIDE;

/// A peer with this uptime in every hour is stable: it was on for most of the recent nights. A
/// higher value concentrates copies on the few peers that were lucky (`journal/replica-policies.md`).
pub const STABLE_UPTIME_PERCENT: u8 = 55;
/// Stable peers come first until this many hold a copy, so that the loss of one needs no repair.
const STABLE_COPY_COUNT: usize = 4;
/// A peer pulls only below this share of its capacity, unless a chunk is below the minimum.
const PULL_LIMIT_PERCENT: u64 = 85;
/// Above this share of its capacity a peer offers its copies and refuses uploads. The rest is kept
/// for repair.
const OFFER_LIMIT_PERCENT: u64 = 90;

/// A receiver's weight is its capacity times this power of the free share of that capacity. A higher
/// power evens out the use of the disks, and a lower one spreads the copies of a peer more widely.
const FREE_SHARE_EXPONENT: i32 = 8;

/// The finalizer of SplitMix64.
pub(crate) fn mix_hash(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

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

/// Returns the bytes of new data that a peer whose chunks use `used_bytes` still stores.
pub fn get_upload_room_bytes(used_bytes: u64, capacity_bytes: u64) -> u64 {
    compute_share(capacity_bytes, OFFER_LIMIT_PERCENT).saturating_sub(used_bytes)
}

/// Returns whether a peer whose chunks use `used_bytes` of `capacity_bytes` stores new data.
pub fn accepts_uploads(used_bytes: u64, capacity_bytes: u64) -> bool {
    PeerClass::from_usage(used_bytes, capacity_bytes) < PeerClass::AboveOfferLimit
}

/// Combines disadvantages, the most significant first, into a tier. Lower is better.
pub(crate) fn compute_tier(criteria: impl IntoIterator<Item = bool>) -> u8 {
    criteria.into_iter().fold(0, |tier, is_worse| tier << 1 | u8::from(is_worse))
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

/// Yields candidates best first: by tier, then by the copies already on their host and in their
/// zone, then by link load, uptime and score. Each one that it yields counts as a holder.
pub(crate) struct Ranking<'a> {
    key: RingKey,
    candidates: Vec<Candidate<'a>>,
    stable_count: usize,
}

struct Candidate<'a> {
    peer: &'a PeerInfo,
    tier: u8,
    host_copy_count: u8,
    zone_copy_count: u8,
    /// 1 if only the uplink is busy, which delays no pull, and 2 if the downlink is.
    link_load: u8,
    score: u64,
}

impl<'a> Ranking<'a> {
    pub fn new(key: RingKey) -> Self {
        Self { key, candidates: Vec::new(), stable_count: 0 }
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
        let tier =
            compute_tier([causes_move, free_bytes == 0, !is_holder, lacks_space, !is_preferred]);
        let capacity_bytes = peer.capacity_bytes.max(1) as f64;
        let free_share = (1.0 - peer.used_bytes as f64 / capacity_bytes).max(f64::EPSILON);
        let weight = position_weight * capacity_bytes * free_share.powi(FREE_SHARE_EXPONENT);
        let hash = compute_rendezvous_hash(self.key, peer.peer_id());
        let uniform = (hash >> 11) as f64 / (1u64 << 53) as f64;
        // The bits of non-negative floats have the same order as their values.
        let score = ((-uniform).ln_1p().abs() / weight).to_bits();
        self.push(peer, tier, u8::from(peer.link_busy) + u8::from(peer.downlink_busy), score);
    }

    /// Adds a holder that may keep its copy. Only facts that change rarely affect its rank, so
    /// that the holders agree on which one drops.
    pub fn add_keeper(&mut self, peer: &'a PeerInfo, tier: u8) {
        self.push(peer, tier, 0, compute_rendezvous_hash(self.key, peer.peer_id()));
    }

    fn push(&mut self, peer: &'a PeerInfo, tier: u8, link_load: u8, score: u64) {
        let (host_copy_count, zone_copy_count) = (0, 0);
        self.candidates.push(Candidate {
            peer,
            tier,
            host_copy_count,
            zone_copy_count,
            link_load,
            score,
        });
    }

    /// Counts an existing copy against the candidates added so far.
    pub fn count_copy(&mut self, holder: &PeerInfo) {
        self.stable_count += usize::from(holder.min_hourly_uptime_percent >= STABLE_UPTIME_PERCENT);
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
        let needs_stable = self.stable_count < STABLE_COPY_COUNT;
        let (position, _) = self.candidates.iter().enumerate().min_by_key(|(_, candidate)| {
            let Candidate { peer, tier, host_copy_count, zone_copy_count, link_load, score } =
                candidate;
            let is_unstable =
                needs_stable && peer.min_hourly_uptime_percent < STABLE_UPTIME_PERCENT;
            // A second copy in a zone costs less than a transfer at the floor of storm control.
            let zone_and_link = (zone_copy_count.saturating_sub(1), link_load, zone_copy_count);
            (tier, host_copy_count, zone_and_link, is_unstable, score)
        })?;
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
/// alternating between the sides, and each has a flag that is true if it is not suspected.
pub fn rank_for_placement<'a>(
    key: RingKey,
    chunk_size: ChunkSize,
    members: impl IntoIterator<Item = (&'a PeerInfo, bool)>,
) -> impl Iterator<Item = Contact> {
    let mut ranking = Ranking::new(key);
    let segment_bytes = u64::from(CHUNKS_PER_SEGMENT) * chunk_size.bytes();
    for (position, (peer, is_preferred)) in members.into_iter().enumerate() {
        if PeerClass::from(peer) < PeerClass::AboveOfferLimit {
            let weight = compute_position_weight(position);
            ranking.add_receiver(peer, segment_bytes, is_preferred, false, weight);
        }
    }
    ranking.map(|peer| peer.contact)
}
