//! The choice of holders for each chunk, from a segment's placement and recent failures.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::transfer::{Bypass, Contention, MAX_CHAIN_LENGTH};
use heronfs_proto::{AvailabilityTier, BootTime, Contact, PeerId};
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell};

use crate::assignment::{Assignment, Candidate, PeerLoad, balance_holders};
use crate::head_rotation::HeadRotation;
use crate::holder_loads::{Claim, HolderLoads};
use crate::penalties::Penalties;
use crate::remote_loads::RemoteLoads;
use crate::tier_requirement::TierRequirement;
use crate::uploader::TRANSMIT_WINDOW_BYTES;
use crate::window::Window;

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
/// While TCP recovers from a loss, a holder can take an upload's bytes for a download. So a download moves
/// a chain to a more loaded spare only if it is reported again after a time in this range.
const DOWNLOAD_CONFIRMATION_DELAYS: Range<Duration> =
    Duration::from_millis(500)..Duration::from_secs(5);
/// The holders of one attempt at a chunk that may be replaced.
pub(crate) const MAX_REPLACEMENTS: usize = 16;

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
    /// The first recent report of a download by each holder.
    download_times: BTreeMap<PeerId, BootTime>,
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
    /// Whether it also applies to the chunks in flight, which can give them a surplus copy. That is worth
    /// it for a download, or if the segment then has one holder fewer.
    is_immediate: bool,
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
        self
    }

    /// Asks the candidates for their load, and starts on the least loaded ones that keep the tiers and
    /// the spread over zones. That costs a connection to each holder, and needs feature level 3.
    pub fn with_load_queries(self) -> Self {
        Self { first_load_queries: Some(Arc::default()), ..self }
    }

    /// Forgets the replies of the candidates, which may be outdated when the chain starts.
    pub(crate) fn clear_remote_loads(&self) {
        *self.remote_loads.lock() = RemoteLoads::default();
    }

    /// Returns the candidates in their current order, of which a spare must satisfy `is_usable`.
    pub(crate) fn build_assignment(
        &self,
        mut is_usable: impl FnMut(&Contact) -> bool,
    ) -> Assignment {
        let find_zone_index = |peer_id| {
            let zone = self.zones.get(&peer_id)?;
            self.zones.values().position(|it| it == zone)
        };
        let describe_candidate = |&contact: &Contact| Candidate {
            contact,
            tier: self.get_tier(&contact),
            zone_index: find_zone_index(contact.peer_id),
            is_usable: is_usable(&contact),
        };
        let candidates =
            Vec::from_iter(self.state.lock().candidates.iter().map(describe_candidate));
        let holder_count = self.target_copies.min(candidates.len());
        Assignment { candidates, holder_count, tier_requirement: self.tier_requirement }
    }

    /// Takes the order of the candidates from `assignment`, a changed result of [`Self::build_assignment`].
    pub(crate) fn apply_assignment(&self, assignment: &Assignment) {
        self.state.lock().candidates = assignment.candidates.iter().map(|it| it.contact).collect();
    }

    /// Records the first candidates in `loads`, so that the first chunk neither asks nor chooses again.
    pub(crate) fn claim_assigned_holders(&self, now: BootTime, loads: &mut HolderLoads) {
        self.remote_loads.lock().begin_queries(now);
        self.first_load_queries.iter().for_each(|queries| drop(queries.set(())));
        let claim = loads.claim_holders(&self.list_holders());
        self.state.lock().claim = Some(claim);
    }

    /// Returns the load of `peer_id` in chains, those in `loads` included.
    fn get_load(&self, peer_id: PeerId, loads: &HolderLoads) -> usize {
        loads.get_load(peer_id) + self.remote_loads.lock().get_load(peer_id)
    }

    /// Like [`Self::get_load`], without other traffic.
    pub(crate) fn count_chains(&self, peer_id: PeerId, loads: &HolderLoads) -> usize {
        loads.get_load(peer_id) + self.remote_loads.lock().get_chain_count(peer_id)
    }

    /// Returns the holders that it has unless one is penalized.
    pub(crate) fn list_holders(&self) -> Vec<Contact> {
        self.state.lock().candidates.iter().take(self.target_copies).copied().collect()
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

    pub(crate) fn count_candidates(&self) -> usize {
        self.state.lock().candidates.len()
    }

    pub(crate) fn target_copies(&self) -> usize {
        self.target_copies
    }

    /// Returns the contended holders that the chunks in flight should skip, each with its replacement.
    pub(crate) fn list_replacements(&self) -> Vec<Bypass> {
        let replacements = &self.state.lock().replacements;
        replacements.iter().filter(|it| it.is_immediate).map(|it| it.bypass).collect()
    }
}

impl Penalties {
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
        if chain.state.lock().claim.is_none() {
            let is_usable = |it: &Contact| !self.is_penalized(now, it.peer_id) && !is_local(it);
            let mut segments = [chain.build_assignment(is_usable)];
            balance_holders(&mut segments, |peer_id| PeerLoad {
                own: loads.get_load(peer_id),
                remote: chain.remote_loads.lock().get_load(peer_id),
            });
            chain.apply_assignment(&segments[0]);
        }
        let mut state = chain.state.lock();
        let has_replacements = !state.replacements.is_empty();
        let holder_count = chain.target_copies.min(state.candidates.len());
        let get_load = |peer: &Contact| chain.get_load(peer.peer_id, loads);
        // A spare that replaces a failed holder should be idle too. The order stays while one is in use.
        let (holders, spares) = state.candidates.split_at_mut(holder_count);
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
        let ChainState { candidates, replacements, receiver_ids, download_times, .. } =
            &mut *chain.state.lock();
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
            Contention::Download => {
                download_times.retain(|_, time| now - *time < DOWNLOAD_CONFIRMATION_DELAYS.end);
                let age = now - *download_times.entry(peer_id).or_insert(now);
                let max_load = match DOWNLOAD_CONFIRMATION_DELAYS.contains(&age) {
                    true => usize::MAX,
                    false => chain.count_chains(peer_id, loads).saturating_sub(1).max(1),
                };
                (max_load, MAX_EXTRA_HOLDERS_FOR_DOWNLOAD)
            }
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
            let is_immediate =
                contention == Contention::Download || !receiver_ids.contains(&peer_id);
            replacements.push(Replacement { bypass, contention, time: now, is_immediate });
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
                    let expiry = is_penalized(it).then(|| self.get_penalty_end(it.peer_id));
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
        if self.is_empty() {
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
        penalized.sort_by_key(|contact| self.get_penalty_end(contact.peer_id));
        holders.extend(local_holders.into_iter().chain(penalized));
        holders
    }
}

#[cfg(test)]
pub(crate) mod tests;
