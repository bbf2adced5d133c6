//! The choice of holders for each chunk, from a segment's placement and recent failures.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::transfer::{Bypass, Contention, MAX_CHAIN_LENGTH, UploadFailure};
use heronfs_proto::{AvailabilityTier, BootTime, Contact, PeerId};
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell};

use crate::head_rotation::HeadRotation;
use crate::holder_loads::{Claim, HolderLoads};
use crate::remote_loads::RemoteLoads;
use crate::stall_timeout::STALL_TIMEOUT;
use crate::tier_requirement::TierRequirement;
use crate::uploader::TRANSMIT_WINDOW_BYTES;
use crate::window::Window;

/// A holder that refused a chunk is not chosen for this long, unless there is no other candidate.
const FAILURE_PENALTY: Duration = Duration::from_secs(5);
/// The same for a slow or silent holder, which takes about a second to detect again.
const SLOW_PENALTY: Duration = Duration::from_secs(60);
/// A silent holder may only be overloaded. If no other candidate has its tier, it is tried again
/// after this long, and after twice as long with each further silence.
const SILENCE_RETRY_DELAY: Duration = Duration::from_secs(2);
/// A holder that is silent or busy often recovers, and the cause may be the writer's own link. So a chunk
/// waits for one of a required tier until other holders have received chunks for this long.
const TIER_GRACE_PERIOD: Duration = Duration::from_secs(5);
/// Each further set of holders is another way to lose the file. So a segment spreads to at most this
/// many peers beyond its target for contention with an upload, with a download, and for a slow holder.
const MAX_EXTRA_HOLDERS_FOR_UPLOAD: usize = 2;
const MAX_EXTRA_HOLDERS_FOR_DOWNLOAD: usize = 3;
const MAX_EXTRA_HOLDERS_FOR_SLOWNESS: usize = 4;
/// The holders of one segment that may be replaced for each kind of contention. A spare may be
/// contended too, so this exceeds the number of spares.
const MAX_SEGMENT_REPLACEMENTS: usize = 32;
/// A holder that was replaced for a download is no spare for this long.
const DOWNLOAD_REUSE_DELAY: Duration = Duration::from_secs(3);
/// The holders of one attempt at a chunk that may be replaced.
pub(crate) const MAX_REPLACEMENTS: usize = 16;
/// A new chain moves only to a spare with at most this many other chains of its writer. Beyond that the swarm is
/// saturated anyway, and the rank keeps the disks evenly filled.
const MAX_SPARE_LOAD: usize = 1;

/// The candidates for the holders of one segment. Clones share their replacements.
#[derive(Clone, Debug)]
pub struct Chain {
    state: Arc<Mutex<ChainState>>,
    pub(crate) head_rotation: Arc<HeadRotation>,
    /// The recent seconds that its head took for each byte of `transmit_window`.
    pub(crate) head_pace: Arc<Mutex<Option<f64>>>,
    pub(crate) transmit_window: Arc<Window>,
    /// The bytes of its running attempts.
    pub(crate) backlog_window: Arc<Window>,
    pub(crate) holder_replaced: Arc<Notify>,
    pub(crate) remote_loads: Arc<Mutex<RemoteLoads>>,
    /// Present if the candidates are asked for their load, and set after the first replies.
    pub(crate) first_load_queries: Option<Arc<OnceCell<()>>>,
    target_copies: usize,
    zones: Arc<BTreeMap<PeerId, String>>,
    tiers: Arc<BTreeMap<PeerId, AvailabilityTier>>,
    tier_requirement: TierRequirement,
}

#[derive(Debug, Default)]
struct ChainState {
    candidates: Vec<Contact>,
    replacements: Vec<Replacement>,
    claim: Option<Claim>,
    /// The peers that have received a chunk.
    receiver_ids: BTreeSet<PeerId>,
}

/// The holders that a chunk still needs.
struct Selection {
    holders: Vec<Contact>,
    /// Those that are penalized, but awaited: a spare would have a worse tier, or scatter the segment.
    retained: Vec<Contact>,
}

#[derive(Debug)]
struct Replacement {
    bypass: Bypass,
    contention: Contention,
    time: BootTime,
}

impl Chain {
    /// `candidates` are in order of preference. Those after the first `target_copies` are spares.
    pub fn new(mut candidates: Vec<Contact>, target_copies: u8) -> Self {
        let mut seen_ids = BTreeSet::new();
        candidates.retain(|contact| seen_ids.insert(contact.peer_id));
        let target_copies = usize::from(target_copies).min(MAX_CHAIN_LENGTH);
        let state = Arc::new(Mutex::new(ChainState { candidates, ..ChainState::default() }));
        Self {
            state,
            head_rotation: Arc::default(),
            head_pace: Arc::default(),
            transmit_window: Window::new(TRANSMIT_WINDOW_BYTES),
            backlog_window: Window::new(TRANSMIT_WINDOW_BYTES),
            holder_replaced: Arc::default(),
            remote_loads: Arc::default(),
            first_load_queries: None,
            target_copies,
            zones: Arc::default(),
            tiers: Arc::default(),
            tier_requirement: TierRequirement::default(),
        }
    }

    /// Sets the zones of the candidates that have one, so that a spare keeps the spread over them.
    pub fn with_zones(self, zones: BTreeMap<PeerId, String>) -> Self {
        Self { zones: Arc::new(zones), ..self }
    }

    /// Sets the tiers of the candidates that have a known one. Each chunk then gets as many copies on
    /// good tiers as the first candidates have, up to 4, unless holders fail.
    pub fn with_tiers(mut self, tiers: BTreeMap<PeerId, AvailabilityTier>) -> Self {
        self.tiers = Arc::new(tiers);
        let tiers = Vec::from_iter(self.state.lock().candidates.iter().map(|it| self.get_tier(it)));
        self.tier_requirement = TierRequirement::from_placement(&tiers, self.target_copies);
        tracing::debug!(requirement = ?self.tier_requirement, "starting a chain");
        self
    }

    /// Asks the candidates for their load, and starts on the least loaded ones that keep the tiers and
    /// the spread over zones. That costs a connection to each holder, and needs feature level 3.
    pub fn with_load_queries(self) -> Self {
        Self { first_load_queries: Some(Arc::default()), ..self }
    }

    /// Returns the load of `peer_id` in chains, those in `loads` included.
    fn get_load(&self, peer_id: PeerId, loads: &HolderLoads) -> usize {
        loads.get_load(peer_id) + self.remote_loads.lock().get_load(peer_id)
    }

    /// Returns whether one of `holders` has any load besides this chain.
    pub(crate) fn is_any_loaded(&self, holders: &[Contact], loads: &HolderLoads) -> bool {
        let own_load = usize::from(self.state.lock().claim.is_some());
        holders.iter().any(|holder| self.get_load(holder.peer_id, loads) > own_load)
    }

    pub(crate) fn compute_tier_deficit<'a>(
        &self,
        holders: impl Iterator<Item = &'a Contact> + Clone,
    ) -> usize {
        self.tier_requirement.compute_deficit(holders.map(|it| self.get_tier(it)))
    }

    /// Returns whether `spare` is as good by tier as `holder`, beside the `others`.
    pub(crate) fn keeps_tiers<'a>(
        &self,
        holder: &Contact,
        spare: &Contact,
        others: impl Iterator<Item = &'a Contact> + Clone,
    ) -> bool {
        let compute_deficit = |peer| {
            let tiers = others.clone().map(|it| self.get_tier(it)).chain([self.get_tier(peer)]);
            self.tier_requirement.compute_deficit(tiers)
        };
        compute_deficit(spare) <= compute_deficit(holder)
    }

    /// Records that `peer_id` has received a chunk.
    pub(crate) fn record_receiver(&self, peer_id: PeerId) {
        self.state.lock().receiver_ids.insert(peer_id);
    }

    fn get_tier(&self, peer: &Contact) -> AvailabilityTier {
        self.tiers.get(&peer.peer_id).copied().unwrap_or(AvailabilityTier::SOMETIMES_OFF)
    }

    /// Counts the `holders` in the zone of `peer`, which is 0 if it has none.
    fn count_zone_copies<'a>(
        &self,
        peer: &Contact,
        holders: impl IntoIterator<Item = &'a Contact>,
    ) -> usize {
        let Some(zone) = self.zones.get(&peer.peer_id) else { return 0 };
        holders.into_iter().filter(|it| self.zones.get(&it.peer_id) == Some(zone)).count()
    }

    pub(crate) fn target_copies(&self) -> usize {
        self.target_copies
    }

    /// Returns the contended holders that have been replaced, each with its replacement.
    pub(crate) fn list_replacements(&self) -> Vec<Bypass> {
        self.state.lock().replacements.iter().map(|it| it.bypass).collect()
    }
}

/// The holders that a writer avoids. It has at most one entry for each peer that failed within
/// [`SLOW_PENALTY`].
#[derive(Debug, Default)]
pub(crate) struct Penalties {
    expiries: BTreeMap<PeerId, Expiry>,
    /// The sender and the receiver of the last hop that was slow.
    last_slow_hop: Option<(PeerId, PeerId)>,
}

#[derive(Debug, Default)]
struct Expiry {
    /// Until then, new chunks prefer other holders.
    penalty: BootTime,
    /// Until then, chunks in flight skip the holder. It is at most `penalty`.
    bypass: BootTime,
    /// Until then, the holder has failed. Afterwards it is only slow, and may be retained.
    failure: BootTime,
    silence_count: u32,
    grace: Grace,
    /// The time of the penalty, if its only evidence is that a report of the holder was late.
    lag_detected_at: Option<BootTime>,
}

/// The progress of the [`TIER_GRACE_PERIOD`] of a holder.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Grace {
    /// The holder has not failed since it last received a chunk.
    #[default]
    Unused,
    /// No other holder has received a chunk since its failure.
    Pending,
    Until(BootTime),
}

impl Expiry {
    fn begin_grace(&mut self) {
        if self.grace == Grace::Unused {
            self.grace = Grace::Pending;
        }
    }
}

impl Penalties {
    pub(crate) fn is_penalized(&self, now: BootTime, peer_id: PeerId) -> bool {
        self.expiries.get(&peer_id).is_some_and(|expiry| now < expiry.penalty)
    }

    pub(crate) fn is_bypassed(&self, now: BootTime, peer_id: PeerId) -> bool {
        self.expiries.get(&peer_id).is_some_and(|expiry| now < expiry.bypass)
    }

    fn has_failed(&self, now: BootTime, peer_id: PeerId) -> bool {
        self.expiries.get(&peer_id).is_some_and(|expiry| now < expiry.failure)
    }

    /// Returns whether a chunk that needs the tier of `peer_id` is sent to it.
    fn is_usable_for_tier(&self, now: BootTime, peer_id: PeerId) -> bool {
        !self.has_failed(now, peer_id)
            || match self.expiries[&peer_id].grace {
                Grace::Unused => false,
                Grace::Pending => true,
                Grace::Until(end) => now < end,
            }
    }

    /// Records that `peer_id` has received a chunk, which ends a transient failure of its own, and shows that
    /// those of other holders are not due to the writer.
    pub(crate) fn record_receipt(&mut self, now: BootTime, peer_id: PeerId) {
        for (id, expiry) in &mut self.expiries {
            if *id == peer_id && expiry.grace != Grace::Unused {
                (expiry.grace, expiry.failure, expiry.silence_count) = Default::default();
            } else if expiry.grace == Grace::Pending {
                expiry.grace = Grace::Until(now + TIER_GRACE_PERIOD);
            }
        }
    }

    fn add_penalty(&mut self, now: BootTime, peer_id: PeerId, penalty: Duration) -> &mut Expiry {
        self.expiries.retain(|_, expiry| now < expiry.penalty);
        let expiry = self.expiries.entry(peer_id).or_default();
        expiry.penalty = expiry.penalty.max(now + penalty);
        expiry.lag_detected_at = None;
        expiry
    }

    /// A holder with a slow disk forwards at full rate, so it is not bypassed. A bypass would send
    /// each chunk again to the holders behind it, which would write it twice.
    pub(crate) fn add_slow_disk(&mut self, now: BootTime, peer_id: PeerId) {
        self.add_penalty(now, peer_id, SLOW_PENALTY).lag_detected_at = Some(now);
    }

    /// Ends a recent penalty of `peer_id` for lag, because a holder before it in the chain, which
    /// relays its blocks and its reports, has turned out to be silent.
    pub(crate) fn remove_lag_penalty(&mut self, now: BootTime, peer_id: PeerId) {
        let detected_at = self.expiries.get(&peer_id).and_then(|expiry| expiry.lag_detected_at);
        if detected_at.is_some_and(|time| now - time <= STALL_TIMEOUT.end) {
            self.expiries.remove(&peer_id);
        }
    }

    pub(crate) fn add_failure(&mut self, now: BootTime, peer_id: PeerId, failure: UploadFailure) {
        let penalty = match failure {
            UploadFailure::Slow | UploadFailure::Unreachable => SLOW_PENALTY,
            _ => FAILURE_PENALTY,
        };
        let expiry = self.add_penalty(now, peer_id, penalty);
        expiry.bypass = expiry.bypass.max(now + penalty);
        match failure {
            UploadFailure::Slow => {}
            UploadFailure::Unreachable | UploadFailure::Busy => expiry.begin_grace(),
            _ => expiry.grace = Grace::Unused,
        }
        match failure {
            UploadFailure::Slow => {}
            // Each chunk in flight reports the same silence.
            UploadFailure::Unreachable if now < expiry.failure => {}
            UploadFailure::Unreachable => {
                let factor = 2u32.saturating_pow(expiry.silence_count);
                expiry.failure = now + (SILENCE_RETRY_DELAY * factor).min(penalty);
                expiry.silence_count += 1;
            }
            _ => expiry.failure = expiry.failure.max(now + penalty),
        }
    }

    /// Penalizes a holder that has made no progress for so long that it is not retained either. If it
    /// `has_sender`, that holder may be the cause, so the failure can be transient.
    pub(crate) fn add_stall(&mut self, now: BootTime, peer_id: PeerId, has_sender: bool) {
        let expiry = self.add_penalty(now, peer_id, SLOW_PENALTY);
        (expiry.bypass, expiry.failure) = (expiry.penalty, expiry.penalty);
        match has_sender {
            true => expiry.begin_grace(),
            false => expiry.grace = Grace::Unused,
        }
    }

    /// Penalizes the receiver of a slow hop, or its sender if that was slow to another one too.
    pub(crate) fn add_slow_hop(&mut self, now: BootTime, sender_id: PeerId, receiver_id: PeerId) {
        let slow_id = match self.last_slow_hop.replace((sender_id, receiver_id)) {
            Some((last_sender_id, last_receiver_id))
                if last_sender_id == sender_id && last_receiver_id != receiver_id =>
            {
                self.expiries.remove(&last_receiver_id);
                sender_id
            }
            _ => receiver_id,
        };
        self.add_failure(now, slow_id, UploadFailure::Slow);
        self.expiries.entry(slow_id).or_default().lag_detected_at = Some(now);
    }

    /// Counts the candidates of `chain` that have no penalty and are not in `used_ids`.
    pub(crate) fn count_spares(&self, now: BootTime, chain: &Chain, used_ids: &[PeerId]) -> usize {
        let state = chain.state.lock();
        let peer_ids = state.candidates.iter().map(|contact| contact.peer_id);
        peer_ids.filter(|id| !used_ids.contains(id) && !self.is_penalized(now, *id)).count()
    }

    /// Returns the holders of the next chunk of `chain`, and its spares without a penalty.
    pub(crate) fn split_candidates(
        &self,
        now: BootTime,
        chain: &Chain,
    ) -> (Vec<Contact>, Vec<Contact>) {
        let holders = self.build_selection(now, chain, &[]).holders;
        let mut spares = chain.state.lock().candidates.clone();
        spares.retain(|it| !holders.contains(it) && !self.is_penalized(now, it.peer_id));
        (holders, spares)
    }

    /// Records the holders of `chain` in `loads`. Before its first chunk, it exchanges each loaded holder
    /// for a spare with less load, if that keeps the spread over zones and hosts,
    /// and the copies on the best tiers.
    pub(crate) fn claim_holders(
        &self,
        now: BootTime,
        chain: &Chain,
        loads: &mut HolderLoads,
        mut is_local: impl FnMut(&Contact) -> bool,
    ) {
        let mut state = chain.state.lock();
        let has_replacements = !state.replacements.is_empty();
        let (is_new, candidates) = (state.claim.is_none(), &mut state.candidates);
        let holder_count = chain.target_copies.min(candidates.len());
        let get_load = |peer: &Contact| chain.get_load(peer.peer_id, loads);
        // The most loaded holder sets the rate, so it chooses first.
        let mut holder_indexes = Vec::from_iter((0..holder_count).filter(|_| is_new));
        holder_indexes.sort_by_key(|&index| get_load(&candidates[index]));
        for holder_index in holder_indexes.into_iter().rev() {
            let holder = candidates[holder_index];
            let others = candidates[..holder_count].iter().filter(|it| **it != holder);
            let count_copies = |peer: &Contact| {
                let same_host = others.clone().filter(|it| it.address.ip() == peer.address.ip());
                (same_host.count(), chain.count_zone_copies(peer, others.clone()))
            };
            let is_usable = |spare: &Contact| {
                get_load(spare) < get_load(&holder)
                    && loads.get_load(spare.peer_id) <= MAX_SPARE_LOAD
                    && count_copies(spare).0 <= count_copies(&holder).0
                    && count_copies(spare).1 <= count_copies(&holder).1
                    && chain.keeps_tiers(&holder, spare, others.clone())
                    && !self.is_penalized(now, spare.peer_id)
            };
            let spares = (holder_count..candidates.len())
                .filter(|&index| is_usable(&candidates[index]) && !is_local(&candidates[index]));
            // The best tier is the scarce one, so a copy that does not need it leaves it to others.
            let get_rank = |spare: &Contact| {
                (get_load(spare), chain.get_tier(spare) < chain.get_tier(&holder))
            };
            if let Some(index) = spares.min_by_key(|&index| get_rank(&candidates[index])) {
                candidates.swap(holder_index, index);
            }
        }
        // A spare that replaces a failed holder should be idle too. The order stays while one is in use.
        let (holders, spares) = candidates.split_at_mut(holder_count);
        if !has_replacements && !holders.iter().any(|it| self.is_penalized(now, it.peer_id)) {
            spares.sort_by_key(get_load);
        }
        drop(state);
        let holders = self.select_holders(now, chain, 0, &[], is_local);
        chain.state.lock().claim = Some(loads.claim_holders(&holders));
    }

    /// Moves the best spare to the position of the holder `peer_id`, which becomes the last spare.
    /// Does nothing at the bounds for `contention`, or without a usable spare that keeps the tiers and the
    /// spread over zones. Only a download also takes the spares that were replaced before: it matters
    /// more than a collision of uploads.
    pub(crate) fn replace_holder(
        &self,
        now: BootTime,
        chain: &Chain,
        peer_id: PeerId,
        contention: Contention,
        loads: &HolderLoads,
        mut is_local: impl FnMut(&Contact) -> bool,
    ) {
        let holders = self.build_selection(now, chain, &[]).holders;
        let ChainState { candidates, replacements, receiver_ids, .. } = &mut *chain.state.lock();
        let is_excluded = |id| {
            replacements.iter().filter(|it| it.bypass.peer_id == id).any(|it| {
                let is_recent = now - it.time < DOWNLOAD_REUSE_DELAY;
                contention == Contention::Upload
                    || (it.contention == Contention::Download && is_recent)
            })
        };
        let count = replacements.iter().filter(|it| it.contention == contention).count();
        if count >= MAX_SEGMENT_REPLACEMENTS || is_excluded(peer_id) {
            return;
        }
        let position =
            candidates.iter().position(|it| it.peer_id == peer_id && holders.contains(it));
        let Some(holder_index) = position.filter(|_| !self.is_penalized(now, peer_id)) else {
            return;
        };
        let holder = candidates[holder_index];
        let others = holders.iter().filter(|it| **it != holder);
        let count_copies = |peer: &Contact| chain.count_zone_copies(peer, others.clone());
        // As in a placement, a second copy in a zone costs less than a contended link.
        let max_count = count_copies(&holder).max(usize::from(others.clone().count() > 1));
        // Another writer's chain counts like one of this writer. The report proves at least one.
        let get_load = |peer: &Contact| chain.get_load(peer.peer_id, loads);
        let (max_load, max_extra_count) = match contention {
            Contention::Download => (usize::MAX, MAX_EXTRA_HOLDERS_FOR_DOWNLOAD),
            Contention::Upload => {
                let other_load = get_load(&holder).max(loads.get_load(peer_id) + 1);
                (other_load.saturating_sub(2), MAX_EXTRA_HOLDERS_FOR_UPLOAD)
            }
        };
        let new_count = others.clone().filter(|it| !receiver_ids.contains(&it.peer_id)).count();
        let may_spread = receiver_ids.len() + new_count < chain.target_copies + max_extra_count;
        let spares = candidates.iter().enumerate().filter(|(_, it)| {
            !holders.contains(it)
                && !self.is_penalized(now, it.peer_id)
                && !is_excluded(it.peer_id)
                && get_load(it) <= max_load
                && (may_spread || receiver_ids.contains(&it.peer_id))
                && chain.keeps_tiers(&holder, it, others.clone())
                && !is_local(it)
        });
        let spare =
            spares.min_by_key(|(_, it)| (count_copies(it), get_load(it), chain.get_tier(it)));
        if let Some((spare_index, &spare)) = spare.filter(|(_, it)| count_copies(it) <= max_count) {
            tracing::debug!(%peer_id, spare_id = %spare.peer_id, ?contention, "replacing a contended holder");
            candidates.swap(holder_index, spare_index);
            candidates.remove(spare_index);
            candidates.push(holder);
            let bypass = Bypass { peer_id, replacement: Some(spare) };
            replacements.push(Replacement { bypass, contention, time: now });
            chain.holder_replaced.notify_waiters();
        }
    }

    /// Selects the holders of a chunk that `stored` already hold: first those that its tiers require,
    /// then the rest of the placement, then spares, and other penalized peers only to reach the target.
    fn build_selection(&self, now: BootTime, chain: &Chain, stored: &[Contact]) -> Selection {
        let ChainState { candidates, receiver_ids, .. } = &*chain.state.lock();
        let is_penalized = |peer: &Contact| self.is_penalized(now, peer.peer_id);
        let placed = &candidates[..chain.target_copies.min(candidates.len())];
        // Whatever its tier, a zone gets two copies or half of them, unless there are too few zones.
        let zone_counts = placed.iter().map(|it| chain.count_zone_copies(it, placed));
        let max_zone_count = zone_counts.fold((chain.target_copies / 2).max(2), usize::max);
        let placed = Vec::from_iter(placed.iter().filter(|it| !is_penalized(it)));
        let (mut holders, mut retained) = (stored.to_vec(), Vec::new());
        while holders.len() < chain.target_copies {
            let unused = candidates.iter().filter(|it| !holders.contains(it));
            let working = unused.clone().filter(|it| !self.has_failed(now, it.peer_id));
            let count_copies = |peer: &Contact| {
                let others = placed.iter().copied().filter(|it| !holders.contains(it));
                chain.count_zone_copies(peer, others.chain(&holders))
            };
            // The placement ranks the spares as if all candidates before them had a copy.
            let get_rank = |peer: &Contact| match placed.contains(&peer) {
                true => (false, None),
                false => (is_penalized(peer), Some(count_copies(peer))),
            };
            let deficit = chain.compute_tier_deficit(holders.iter());
            let compute_deficit = |peer| chain.compute_tier_deficit(holders.iter().chain([peer]));
            let for_tier = (unused.clone().filter(|it| self.is_usable_for_tier(now, it.peer_id)))
                .filter(|it| deficit > 0 && compute_deficit(it) < deficit)
                .filter(|it| get_rank(it).1 < Some(max_zone_count))
                .min_by_key(|it| {
                    (compute_deficit(it), self.has_failed(now, it.peer_id), get_rank(it))
                });
            let is_new = |peer: &Contact| !receiver_ids.contains(&peer.peer_id);
            let peer_count = receiver_ids.len() + holders.iter().filter(|it| is_new(it)).count();
            let may_spread = peer_count < chain.target_copies + MAX_EXTRA_HOLDERS_FOR_SLOWNESS;
            let earlier = working.filter(|it| !may_spread && !is_new(it));
            let awaited = for_tier.or_else(|| earlier.min_by_key(|it| get_rank(it)));
            retained.extend(awaited.filter(|it| is_penalized(it)));
            let holder = awaited.or_else(|| {
                unused.min_by_key(|it| {
                    let expiry = is_penalized(it).then(|| self.expiries[&it.peer_id].penalty);
                    (expiry, get_rank(it))
                })
            });
            let Some(&holder) = holder else { break };
            holders.push(holder);
        }
        let holders = candidates.iter().filter(|it| holders[stored.len()..].contains(it));
        Selection { holders: holders.copied().collect(), retained }
    }

    /// Returns the penalized holders that a chunk on `stored` must wait for.
    pub(crate) fn list_retained(
        &self,
        now: BootTime,
        chain: &Chain,
        stored: &[Contact],
    ) -> Vec<PeerId> {
        if self.expiries.is_empty() {
            return Vec::new();
        }
        self.build_selection(now, chain, stored).retained.iter().map(|it| it.peer_id).collect()
    }

    /// Returns whether a chunk on `holders` lacks a copy on a good tier that another attempt can make.
    pub(crate) fn can_improve_tiers(
        &self,
        now: BootTime,
        chain: &Chain,
        holders: &[Contact],
    ) -> bool {
        let deficit = chain.compute_tier_deficit(holders.iter());
        deficit > 0 && {
            let further = self.build_selection(now, chain, holders).holders;
            let working = further.iter().filter(|it| self.is_usable_for_tier(now, it.peer_id));
            chain.compute_tier_deficit(holders.iter().chain(working)) < deficit
        }
    }

    /// Returns the chain for a chunk that `stored` already hold, rotated by `rotation` positions.
    ///
    /// Penalized holders come last. A holder on the writer's host comes just before them: if it
    /// forwarded, each byte would cross the writer's uplink twice.
    pub(crate) fn select_holders(
        &self,
        now: BootTime,
        chain: &Chain,
        rotation: usize,
        stored: &[Contact],
        mut is_local: impl FnMut(&Contact) -> bool,
    ) -> Vec<Contact> {
        let (mut penalized, mut holders): (Vec<Contact>, Vec<Contact>) =
            (self.build_selection(now, chain, stored).holders.iter())
                .partition(|contact| self.is_penalized(now, contact.peer_id));
        let local_holders: Vec<_> = holders.extract_if(.., |contact| is_local(contact)).collect();
        if !holders.is_empty() {
            let head_index = rotation % holders.len();
            holders.rotate_left(head_index);
        }
        penalized.sort_by_key(|contact| self.expiries[&contact.peer_id].penalty);
        holders.extend(local_holders.into_iter().chain(penalized));
        holders
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use Contention::{Download, Upload};

    use super::*;

    pub(crate) fn build_contact(id: u128) -> Contact {
        Contact { peer_id: PeerId(id), address: ([127, 0, 0, 1], 1).into() }
    }

    fn select_ids(penalties: &Penalties, now: BootTime, count: u128, rotation: usize) -> Vec<u128> {
        let chain = Chain::new((0..count).map(build_contact).collect(), 4);
        let holders = penalties.select_holders(now, &chain, rotation, &[], |_| false);
        holders.iter().map(|contact| contact.peer_id.0).collect()
    }

    #[test]
    fn failed_holder_is_replaced_by_a_spare_until_its_penalty_expires() {
        let mut penalties = Penalties::default();
        penalties.add_failure(BootTime::ZERO, PeerId(1), UploadFailure::Busy);
        assert_eq!(select_ids(&penalties, BootTime::ZERO, 6, 1), [2, 3, 4, 0]);
        assert_eq!(select_ids(&penalties, BootTime::ZERO + FAILURE_PENALTY, 6, 1), [1, 2, 3, 0]);
    }

    #[test]
    fn failed_holder_comes_last_if_there_is_no_spare() {
        let mut penalties = Penalties::default();
        penalties.add_failure(BootTime::ZERO, PeerId(1), UploadFailure::Slow);
        assert_eq!(select_ids(&penalties, BootTime::ZERO, 4, 1), [2, 3, 0, 1]);
    }

    #[test]
    fn contended_holders_are_replaced_in_position_while_spares_permit() {
        for (candidate_count, expected) in
            [(4, [0, 1, 2, 3]), (5, [4, 1, 2, 3]), (20, [8, 5, 6, 7])]
        {
            let penalties = Penalties::default();
            let chain = Chain::new((0..candidate_count).map(build_contact).collect(), 4);
            for id in [0, 0, 1, 2, 3, 4] {
                penalties.replace_holder(
                    BootTime::ZERO,
                    &chain,
                    PeerId(id),
                    Download,
                    &HolderLoads::default(),
                    |_| false,
                );
            }
            let holders = penalties.select_holders(BootTime::ZERO, &chain, 0, &[], |_| false);
            assert_eq!(holders, expected.map(build_contact));
        }
    }

    #[test]
    fn replacements_for_downloads_end_at_their_bound() {
        let (penalties, chain) =
            (Penalties::default(), Chain::new((0..100).map(build_contact).collect(), 4));
        for id in 0..50 {
            penalties.replace_holder(
                BootTime::ZERO,
                &chain,
                PeerId(id),
                Download,
                &HolderLoads::default(),
                |_| false,
            );
        }
        assert_eq!(chain.list_replacements().len(), MAX_SEGMENT_REPLACEMENTS);
    }

    #[test]
    fn contention_with_uploads_tries_every_spare_and_leaves_replacements_for_downloads() {
        let (penalties, chain) =
            (Penalties::default(), Chain::new((0..20).map(build_contact).collect(), 4));
        for (id, contention) in (3..20).map(|id| (id, Upload)).chain([(0, Download)]) {
            penalties.replace_holder(
                BootTime::ZERO,
                &chain,
                PeerId(id),
                contention,
                &HolderLoads::default(),
                |_| false,
            );
        }
        let holders = penalties.select_holders(BootTime::ZERO, &chain, 0, &[], |_| false);
        assert_eq!(holders, [3, 1, 2, 19].map(build_contact));
    }

    #[test]
    fn download_moves_to_a_replaced_holder_unless_that_had_a_recent_download() {
        let (penalties, chain) =
            (Penalties::default(), Chain::new((0..5).map(build_contact).collect(), 4));
        let replace_holder = |now, id, contention| {
            penalties.replace_holder(
                now,
                &chain,
                PeerId(id),
                contention,
                &HolderLoads::default(),
                |_| false,
            );
            let holders = penalties.select_holders(now, &chain, 0, &[], |_| false);
            Vec::from_iter(holders.iter().map(|contact| contact.peer_id.0))
        };
        let (start, later) = (BootTime::ZERO, BootTime::ZERO + DOWNLOAD_REUSE_DELAY);
        assert_eq!(replace_holder(start, 0, Upload), [4, 1, 2, 3]);
        assert_eq!(replace_holder(start, 1, Upload), [4, 1, 2, 3]);
        assert_eq!(replace_holder(start, 1, Download), [4, 0, 2, 3]);
        assert_eq!(replace_holder(start, 2, Download), [4, 0, 2, 3]);
        assert_eq!(replace_holder(later, 2, Download), [4, 0, 1, 3]);
    }

    #[test]
    fn spares_keep_the_spread_over_zones() {
        let build_chain = || {
            let zones = (0..9).map(|id| (PeerId(id), (id % 2).to_string())).collect();
            Chain::new((0..9).map(build_contact).collect(), 6).with_zones(zones)
        };
        let (mut penalties, chain) = (Penalties::default(), build_chain());
        // Peer 7 is the only spare in the zone of these.
        for id in [1, 3, 5] {
            penalties.replace_holder(
                BootTime::ZERO,
                &chain,
                PeerId(id),
                Upload,
                &HolderLoads::default(),
                |_| false,
            );
        }
        let holders = penalties.select_holders(BootTime::ZERO, &chain, 0, &[], |_| false);
        assert_eq!(holders, [0, 7, 2, 3, 4, 5].map(build_contact));

        penalties.add_failure(BootTime::ZERO, PeerId(1), UploadFailure::Busy);
        let holders = penalties.select_holders(BootTime::ZERO, &build_chain(), 0, &[], |_| false);
        assert_eq!(holders, [0, 2, 3, 4, 5, 7].map(build_contact));
    }

    fn claim_ids(loads: &mut HolderLoads, chain: &Chain) -> Vec<u128> {
        let penalties = Penalties::default();
        penalties.claim_holders(BootTime::ZERO, chain, loads, |_| false);
        let holders = penalties.select_holders(BootTime::ZERO, chain, 0, &[], |_| false);
        holders.iter().map(|contact| contact.peer_id.0).collect()
    }

    #[test]
    fn parallel_chains_share_holders_only_without_a_less_loaded_spare() {
        let mut loads = HolderLoads::default();
        let chains = [(); 4].map(|()| Chain::new((0..5).map(build_contact).collect(), 3));
        let holder_ids = chains.each_ref().map(|chain| claim_ids(&mut loads, chain));
        assert_eq!(holder_ids, [[0, 1, 2], [0, 4, 3], [3, 1, 2], [0, 1, 4]]);
        assert_eq!(claim_ids(&mut loads, &chains[0]), [0, 1, 2], "a running chain stays");
        assert_eq!(loads.count_chains(), 4);
        drop(chains);
        assert_eq!((loads.count_chains(), loads.get_load(PeerId(0))), (0, 0));
    }

    #[test]
    fn only_a_download_moves_a_chain_to_a_holder_of_another_chain() {
        let mut loads = HolderLoads::default();
        let chains = [(); 2].map(|()| Chain::new((0..4).map(build_contact).collect(), 2));
        chains.iter().for_each(|chain| drop(claim_ids(&mut loads, chain)));
        for (contention, expected) in [(Upload, [0, 1]), (Download, [2, 1])] {
            let (now, penalties) = (BootTime::ZERO, Penalties::default());
            penalties.replace_holder(now, &chains[0], PeerId(0), contention, &loads, |_| false);
            assert_eq!(claim_ids(&mut loads, &chains[0]), expected);
        }
    }

    #[test]
    fn contended_holder_is_replaced_only_by_a_spare_with_fewer_chains_of_other_writers() {
        for (spare_counts, expected) in [([2, 3], [0, 1]), ([2, 1], [3, 1])] {
            let (mut loads, chain) =
                (HolderLoads::default(), Chain::new((0..4).map(build_contact).collect(), 2));
            claim_ids(&mut loads, &chain);
            for (id, chain_count) in [0, 2, 3].into_iter().zip([2].into_iter().chain(spare_counts))
            {
                let load = heronfs_proto::transfer::HolderLoad { chain_count, other_traffic: None };
                chain.remote_loads.lock().record_reply(PeerId(id), Some(load));
            }
            let (now, penalties) = (BootTime::ZERO, Penalties::default());
            penalties.replace_holder(now, &chain, PeerId(0), Upload, &loads, |_| false);
            assert_eq!(claim_ids(&mut loads, &chain), expected);
        }
    }

    #[test]
    fn failed_holder_of_a_parallel_chain_is_replaced_by_an_idle_spare() {
        let mut loads = HolderLoads::default();
        let chains = [(); 2].map(|()| Chain::new((0..6).map(build_contact).collect(), 2));
        chains.iter().chain(&chains).for_each(|chain| drop(claim_ids(&mut loads, chain)));
        let (now, mut penalties) = (BootTime::ZERO, Penalties::default());
        penalties.add_failure(now, PeerId(0), UploadFailure::Unreachable);
        for _ in 0..2 {
            penalties.claim_holders(now, &chains[0], &mut loads, |_| false);
            let holders = penalties.select_holders(now, &chains[0], 0, &[], |_| false);
            assert_eq!(holders, [1, 4].map(build_contact));
        }
    }

    #[test]
    fn parallel_chain_keeps_its_spread_over_zones() {
        let build_chain = || {
            let zones =
                [(0, "a"), (1, "b"), (2, "a"), (3, "a")].map(|(id, it)| (PeerId(id), it.into()));
            Chain::new((0..4).map(build_contact).collect(), 2).with_zones(zones.into())
        };
        let (mut loads, chains) = (HolderLoads::default(), [build_chain(), build_chain()]);
        assert_eq!(chains.each_ref().map(|chain| claim_ids(&mut loads, chain)), [[0, 1], [2, 1]]);
    }

    #[test]
    fn parallel_chain_keeps_four_copies_on_the_best_tier() {
        let build_chain = || {
            let tiers = (0..5).map(|id| (PeerId(id), AvailabilityTier::ALWAYS_ON)).collect();
            Chain::new((0..12).map(build_contact).collect(), 6).with_tiers(tiers)
        };
        let (mut loads, chains) = (HolderLoads::default(), [build_chain(), build_chain()]);
        assert_eq!(
            chains.each_ref().map(|chain| claim_ids(&mut loads, chain))[1],
            [0, 1, 2, 3, 7, 6]
        );
    }

    #[test]
    fn slow_always_on_holder_is_replaced_within_its_tier_with_any_number_of_zones() {
        for zone_count in [1, 2, 3, 12] {
            let zones = (0..12).map(|id| (PeerId(id), (id % zone_count).to_string())).collect();
            let tiers = [0, 1, 2, 3, 9].map(|id| (PeerId(id), AvailabilityTier::ALWAYS_ON));
            let chain = Chain::new((0..12).map(build_contact).collect(), 6);
            let chain = chain.with_zones(zones).with_tiers(tiers.into());
            let mut penalties = Penalties::default();
            penalties.add_failure(BootTime::ZERO, PeerId(1), UploadFailure::Slow);
            let holders = penalties.select_holders(BootTime::ZERO, &chain, 0, &[], |_| false);
            assert_eq!(holders, [0, 2, 3, 4, 5, 9].map(build_contact), "{zone_count} zones");
        }
    }

    #[test]
    fn holder_on_the_host_of_the_writer_never_forwards() {
        let (penalties, chain) =
            (Penalties::default(), Chain::new((0..6).map(build_contact).collect(), 4));
        let is_local = |contact: &Contact| *contact == build_contact(1);
        for rotation in 0..8 {
            let holders = penalties.select_holders(BootTime::ZERO, &chain, rotation, &[], is_local);
            assert_eq!(holders[3..], [build_contact(1)]);
        }
    }

    #[test]
    fn sender_that_is_slow_to_two_receivers_is_replaced_instead_of_them() {
        let mut penalties = Penalties::default();
        penalties.add_slow_hop(BootTime::ZERO, PeerId(0), PeerId(1));
        assert_eq!(select_ids(&penalties, BootTime::ZERO, 6, 0), [0, 2, 3, 4]);
        penalties.add_slow_hop(BootTime::ZERO, PeerId(0), PeerId(2));
        assert_eq!(select_ids(&penalties, BootTime::ZERO, 6, 0), [1, 2, 3, 4]);
    }
}
