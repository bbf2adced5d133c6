//! The writer's view of its chains, and the detection of slow holders. It is sans-IO.
//!
//! The yardstick is the *head duration*: the time from the start of a chunk until the first holder
//! has received it, if the transmit window is full. With one chain, that is three chunk times on the
//! writer's link. Parallel chains share that link, so a holder is compared with the rate of its own chain.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::transfer::{Bypass, Contention, CopyState, HolderEvent, UploadFailure};
use heronfs_proto::{BootTime, Contact, MIN_COPIES, PeerId};

use crate::chain::{Chain, MAX_REPLACEMENTS};
use crate::holder_loads::HolderLoads;
use crate::penalties::Penalties;
use crate::uploader::{MIN_CHUNKS_IN_TRANSMIT_WINDOW, TRANSMIT_WINDOW_BYTES};

/// A holder is never considered slow before a chunk has waited this long for it. It exceeds the
/// shortest timeout of a silent hop, so the holders behind a dead one are normally not penalized.
const MIN_LAG: Duration = Duration::from_secs(1);
/// A holder that still completes chunks is slow only if a chunk has waited for this many head
/// durations, and it received less than [`MIN_RATE_SHARE`] of the writer's rate meanwhile. Lag alone
/// proves nothing: every bypass leaves a backlog, and a full link never works it off.
const BACKLOG_FACTOR: u32 = 3;
const MIN_RATE_SHARE: f64 = 0.6;
/// TCP often gives one of two flows only a third of a link, and less for seconds. So in a chain that shares
/// a holder, the rate may be lower by this factor, and the time since a holder's last chunk longer by its square.
const SHARING_TOLERANCE: u32 = 2;
/// A head is expected to take at most this many times as long as recent heads did.
const HEAD_FACTOR: u32 = 2;
/// The tolerance for lag grows with the number of chains through a holder, up to this one. More occur
/// only in a small or saturated cluster, where the heads are shared alike.
const MAX_TOLERATED_LOAD: usize = 3;
/// With this many parallel chains, a head changes only if it is slower than the mean by the factor.
const MIN_COMPARED_CHAIN_COUNT: usize = 3;
const HEAD_CHANGE_FACTOR: f64 = 1.4;
/// A disk is slow once it is later than the others by this many times what they took. A saturated
/// disk completes its queue in any order, so a fixed lag says nothing.
const DISK_FACTOR: u32 = 2;
/// A chunk that waits this long for a holder skips it, even if the write then fails. A retained holder
/// is skipped only if it has not completed any other chunk either.
const MAX_LAG: Duration = Duration::from_secs(20);
/// A chunk waits [`MAX_LAG`] for a retained holder if it has this length. A shorter
/// chunk waits in proportion, and at least [`MIN_BLOCK_TIMEOUT`].
const MAX_LAG_BYTES: f64 = (4 << 20) as f64;
/// The receiver of a hop is slow, without a yardstick, if no block has arrived anywhere for this long.
/// The writer's own link may be the cause, so the time doubles with each further such holder.
const MIN_BLOCK_TIMEOUT: Duration = Duration::from_secs(3);
/// It starts to double after this many, which is the number of bad peers that a write tolerates.
const TOLERATED_BLOCK_TIMEOUT_COUNT: u32 = 2;
/// A chunk does not wait for slow disks once this many others have stored it.
const MIN_FAST_COPY_COUNT: usize = MIN_COPIES as usize + 1;

/// A chunk that is about to be sent.
#[derive(Clone, Copy)]
pub(crate) struct ChunkStart {
    /// The positions by which its chain is rotated.
    pub rotation: usize,
    pub length: u32,
    /// The bytes in the transmit window, this chunk included.
    pub queued_bytes: usize,
    /// The part of `queued_bytes` that is on the same chain.
    pub chain_bytes: usize,
    /// Whether the writer sends the chunk to each holder itself.
    pub is_direct: bool,
}

/// One chunk on one chain.
pub(crate) struct Attempt {
    holders: Vec<(Contact, Option<CopyState>)>,
    /// The holders that stored the chunk in earlier attempts.
    earlier_holders: Vec<Contact>,
    /// The replacements that were sent. Each takes effect if its holder then fails as `Slow`.
    replacements: Vec<Bypass>,
    /// The replacements that the chain had at the start. They do not apply: a holder that is
    /// chosen after its replacement is needed for the target.
    earlier_replacement_count: usize,
    /// The holders that reported [`CopyState::ReceivedOnSlowDisk`].
    slow_disk_ids: Vec<PeerId>,
    chunk: ChunkStart,
    start: BootTime,
    last_event: BootTime,
    /// The byte total of the receiver of the open hop at `last_event`.
    receiver_bytes: u64,
    head_duration: Option<Duration>,
}

impl Attempt {
    pub(crate) fn list_holders(&self) -> impl Iterator<Item = Contact> {
        self.holders.iter().map(|(contact, _)| *contact)
    }

    /// Returns whether the chunk has left the writer's link.
    pub(crate) fn is_transmitted(&self) -> bool {
        self.head_duration.is_some()
    }

    /// Returns whether the head has nothing left to forward.
    pub(crate) fn has_passed_head(&self) -> bool {
        let states = self.holders.iter().map(|(_, state)| state);
        let live_states = states.filter(|state| !matches!(state, Some(CopyState::Failed(_))));
        live_states.take(2).all(Option::is_some)
    }

    /// Returns the holders that have stored the chunk, in this or an earlier attempt.
    pub(crate) fn list_stored(&self) -> impl Iterator<Item = Contact> {
        let stored = self.holders.iter().filter(|(_, state)| *state == Some(CopyState::Stored));
        stored.map(|(contact, _)| *contact).chain(self.earlier_holders.iter().copied())
    }

    /// Returns the holders that have stored the chunk, or have received it and still store it.
    pub(crate) fn list_receivers(&self) -> impl Iterator<Item = Contact> {
        let is_received =
            |state| matches!(state, Some(CopyState::Received | CopyState::ReceivedOnSlowDisk));
        let received = self.holders.iter().filter(move |(_, state)| is_received(*state));
        received.map(|(contact, _)| *contact).chain(self.list_stored())
    }

    /// Returns whether the chunk has enough copies on fast disks, and waits only for slow ones.
    pub(crate) fn awaits_only_slow_disks(&self) -> bool {
        let is_slow = |peer_id| self.slow_disk_ids.contains(&peer_id);
        self.list_pending().next().is_some()
            && self.list_pending().all(is_slow)
            && self.list_stored().filter(|it| !is_slow(it.peer_id)).count() >= MIN_FAST_COPY_COUNT
            && !self.has_replacements()
    }

    /// Calls `send_bypass` for each replaced holder of `chain` that has not received the chunk.
    /// `send_bypass` returns false if that holder is already bypassed.
    pub(crate) fn request_replacements(
        &mut self,
        chain: &Chain,
        mut send_bypass: impl FnMut(Bypass) -> bool,
    ) {
        for bypass in chain.list_replacements().into_iter().skip(self.earlier_replacement_count) {
            let is_receiving = self.is_receiving(bypass.peer_id);
            let is_spare_used = self
                .list_holders()
                .chain(self.list_stored())
                .any(|it| Some(it) == bypass.replacement);
            let is_below_bound = self.replacements.len() < MAX_REPLACEMENTS;
            if is_receiving
                && !is_spare_used
                && is_below_bound
                && self.keeps_tiers(chain, bypass)
                && send_bypass(bypass)
            {
                self.replacements.push(bypass);
            }
        }
    }

    /// Returns whether `bypass` keeps the tiers of this chunk, whose holders may differ from those of
    /// the next one, whether or not the earlier replacements take effect.
    fn keeps_tiers(&self, chain: &Chain, bypass: Bypass) -> bool {
        let is_replaced =
            |peer_id| self.replacements.iter().chain([&bypass]).any(|it| it.peer_id == peer_id);
        let others = self.holders.iter().filter(|(it, state)| {
            !matches!(state, Some(CopyState::Failed(_))) && !is_replaced(it.peer_id)
        });
        let others = others.map(|(it, _)| it).chain(&self.earlier_holders);
        let holder = self.list_holders().find(|it| it.peer_id == bypass.peer_id);
        (holder.zip(bypass.replacement))
            .is_some_and(|(holder, spare)| chain.keeps_tiers(&holder, &spare, others))
    }

    /// Returns whether a replacement was requested in this attempt.
    pub(crate) fn has_replacements(&self) -> bool {
        !self.replacements.is_empty()
    }

    /// Inserts the replacement of the holder `peer_id`, if it has one, directly after it.
    fn insert_replacement(&mut self, peer_id: PeerId) {
        let bypass = self.replacements.iter().find(|bypass| bypass.peer_id == peer_id);
        if let Some(spare) = bypass.and_then(|bypass| bypass.replacement)
            && let Some(index) = self.holders.iter().position(|(it, _)| it.peer_id == peer_id)
            && !self.list_holders().any(|it| it == spare)
        {
            self.holders.insert(index + 1, (spare, None));
        }
    }

    fn is_receiving(&self, peer_id: PeerId) -> bool {
        self.holders.iter().any(|(it, state)| it.peer_id == peer_id && state.is_none())
    }

    fn list_pending(&self) -> impl Iterator<Item = PeerId> {
        let is_pending = |state| {
            matches!(state, None | Some(CopyState::Received | CopyState::ReceivedOnSlowDisk))
        };
        self.holders.iter().filter(move |(_, state)| is_pending(*state)).map(|(it, _)| it.peer_id)
    }

    /// Returns the first holder that has not received the chunk, and the holder that sends to it.
    fn find_open_hop(&self) -> Option<(Option<PeerId>, PeerId)> {
        let mut sender_id = None;
        for (contact, state) in &self.holders {
            match state {
                None => return Some((sender_id, contact.peer_id)),
                Some(CopyState::Failed(_)) => {}
                Some(_) if self.chunk.is_direct => {}
                Some(_) => sender_id = Some(contact.peer_id),
            }
        }
        None
    }
}

#[derive(Clone, Copy, Default)]
struct Receipts {
    last_time: BootTime,
    total_bytes: u64,
}

/// Returns the moving average that follows `average` after `sample`, which has `weight`.
fn update_average(average: Option<f64>, sample: f64, weight: f64) -> Option<f64> {
    Some(average.map_or(sample, |average| average + weight * (sample - average)))
}

/// Returns the factor by which holders with `chain_counts` may slow a chain.
fn clamp_load(chain_counts: impl Iterator<Item = usize>) -> u32 {
    chain_counts.max().unwrap_or(1).clamp(1, MAX_TOLERATED_LOAD) as u32
}

/// What a writer has learned about holders from all its chunks.
#[derive(Default)]
pub(crate) struct ChainMonitor {
    penalties: Penalties,
    /// The last time at which a holder dropped out of a chain, which delays those behind it.
    last_bypass: BootTime,
    last_bypassed_id: Option<PeerId>,
    /// The last time at which a holder reported a part of a chunk.
    pub last_link_progress: BootTime,
    /// The time since then, as of the last check.
    pub block_silence: Duration,
    /// The holders that have exceeded the block timeout since a head last received a chunk within it.
    block_timeout_count: u32,
    /// The time that the writer's link needs for a transmit window that parallel chains have enlarged.
    pub link_delay: Duration,
    pub holder_loads: HolderLoads,
    /// The holders that received a whole chunk within [`MAX_LAG`].
    receipts: BTreeMap<PeerId, Receipts>,
    /// The last time at which each holder stored a chunk, within [`MAX_LAG`].
    store_times: BTreeMap<PeerId, BootTime>,
    /// The decaying maximum of the head duration, and the length of the chunks that it describes.
    typical_head: Option<(Duration, u32)>,
    /// The head duration of the last head that had no penalty.
    last_head_duration: Duration,
    /// The average of [`Chain::head_pace`] over all chains.
    mean_head_pace: Option<f64>,
}

impl ChainMonitor {
    /// Makes a new `chain` avoid the holders of the other chains, and records those that it uses.
    pub(crate) fn claim_holders(
        &mut self,
        now: BootTime,
        chain: &Chain,
        is_local: impl FnMut(&Contact) -> bool,
    ) {
        self.penalties.claim_holders(now, chain, &mut self.holder_loads, is_local);
    }

    pub(crate) fn is_penalized(&self, now: BootTime, peer_id: PeerId) -> bool {
        self.penalties.is_penalized(now, peer_id)
    }

    /// Returns the holders of the next chunk of `chain`, and its usable spares.
    pub(crate) fn split_candidates(
        &self,
        now: BootTime,
        chain: &Chain,
    ) -> (Vec<Contact>, Vec<Contact>) {
        self.penalties.split_candidates(now, chain)
    }

    /// Returns whether the chunks of `chain` must wait for a slow holder.
    pub(crate) fn has_retained_holder(&self, now: BootTime, chain: &Chain) -> bool {
        !self.penalties.list_retained(now, chain, &[]).is_empty()
    }

    /// Returns whether another attempt would give the chunk of `attempt` a copy that its tiers require.
    pub(crate) fn can_improve_tiers(
        &self,
        now: BootTime,
        chain: &Chain,
        attempt: &Attempt,
    ) -> bool {
        self.penalties.can_improve_tiers(now, chain, &Vec::from_iter(attempt.list_receivers()))
    }

    fn list_retained(&self, now: BootTime, chain: &Chain, attempt: &Attempt) -> Vec<PeerId> {
        self.penalties.list_retained(now, chain, &Vec::from_iter(attempt.list_stored()))
    }

    /// Returns whether other chains show that the head of `chain` needs no change.
    pub(crate) fn has_normal_head(&self, chain: &Chain) -> bool {
        let paces = chain.head_pace.lock().zip(self.mean_head_pace);
        self.holder_loads.count_chains() >= MIN_COMPARED_CHAIN_COUNT
            && paces.is_none_or(|(pace, mean_pace)| {
                // The writer's own chains share their holders alike, so the mean includes that.
                let (holders, loads) = (chain.list_holders(), chain.remote_loads.lock());
                let load =
                    clamp_load(holders.iter().map(|it| 1 + loads.get_chain_count(it.peer_id)));
                pace <= HEAD_CHANGE_FACTOR * mean_pace * f64::from(load)
            })
    }

    /// Records that the head of `chain` has received a chunk `duration` after its start.
    pub(crate) fn record_head_pace(
        &mut self,
        chain: &Chain,
        chunk: ChunkStart,
        duration: Duration,
    ) {
        let (pace, mut head_pace) =
            (duration.as_secs_f64() / chunk.chain_bytes as f64, chain.head_pace.lock());
        *head_pace = update_average(*head_pace, pace, 1.0 / 4.0);
        self.mean_head_pace = update_average(self.mean_head_pace, pace, 1.0 / 16.0);
    }

    /// Chooses the holders of a chunk that `earlier_holders` already store.
    pub(crate) fn begin_attempt(
        &mut self,
        now: BootTime,
        chain: &Chain,
        chunk: ChunkStart,
        earlier_holders: Vec<Contact>,
        is_local: impl FnMut(&Contact) -> bool,
    ) -> Attempt {
        self.receipts.retain(|_, receipts| now - receipts.last_time < MAX_LAG);
        self.store_times.retain(|_, time| now - *time < MAX_LAG);
        let holders =
            self.penalties.select_holders(now, chain, chunk.rotation, &earlier_holders, is_local);
        let holders = holders.into_iter().map(|contact| (contact, None)).collect();
        Attempt {
            holders,
            earlier_holders,
            replacements: Vec::new(),
            slow_disk_ids: Vec::new(),
            earlier_replacement_count: chain.list_replacements().len(),
            chunk,
            start: now,
            last_event: now,
            receiver_bytes: 0,
            head_duration: None,
        }
    }

    /// Replaces the holder `peer_id` of `chain`, which reported contention, if a spare exists.
    pub(crate) fn handle_contention(
        &self,
        now: BootTime,
        chain: &Chain,
        peer_id: PeerId,
        contention: Contention,
        is_local: impl FnMut(&Contact) -> bool,
    ) {
        self.penalties.replace_holder(
            now,
            chain,
            peer_id,
            contention,
            &self.holder_loads,
            is_local,
        );
    }

    /// Applies `event`, which is not `Contended`. A holder that is not in the chain is ignored, and `Stored` is final.
    pub(crate) fn handle_event(
        &mut self,
        now: BootTime,
        attempt: &mut Attempt,
        event: HolderEvent,
    ) {
        let holder = attempt.holders.iter_mut().find(|(it, _)| it.peer_id == event.peer_id);
        let Some((_, state)) = holder.filter(|(_, state)| *state != Some(CopyState::Stored)) else {
            return;
        };
        *state = Some(event.state);
        attempt.last_event = now;
        match event.state {
            CopyState::Failed(failure) => {
                attempt.start = now;
                if matches!(failure, UploadFailure::Slow | UploadFailure::Unreachable)
                    && self.last_bypassed_id.replace(event.peer_id) != Some(event.peer_id)
                {
                    self.last_bypass = now;
                }
                if failure == UploadFailure::Unreachable && !attempt.chunk.is_direct {
                    let peer_ids = attempt.list_holders().map(|holder| holder.peer_id);
                    for peer_id in peer_ids.skip_while(|id| *id != event.peer_id).skip(1) {
                        self.penalties.remove_lag_penalty(now, peer_id);
                    }
                }
                // A bypass only confirms this writer's own verdict, and must not prolong it.
                if failure == UploadFailure::Slow {
                    attempt.insert_replacement(event.peer_id);
                } else {
                    self.penalties.add_failure(now, event.peer_id, failure);
                }
            }
            CopyState::Received | CopyState::ReceivedOnSlowDisk => {
                if event.state == CopyState::ReceivedOnSlowDisk {
                    attempt.slow_disk_ids.push(event.peer_id);
                }
                self.penalties.record_receipt(now, event.peer_id);
                let receipts = self.receipts.entry(event.peer_id).or_default();
                receipts.last_time = now;
                receipts.total_bytes += u64::from(attempt.chunk.length);
                if attempt.head_duration.is_none() {
                    // A chunk that has the link to itself arrives sooner, though the rate is equal.
                    let scale = (TRANSMIT_WINDOW_BYTES as f64 / attempt.chunk.queued_bytes as f64)
                        .clamp(1.0, MIN_CHUNKS_IN_TRANSMIT_WINDOW as f64);
                    let duration = (now - attempt.start).mul_f64(scale);
                    attempt.head_duration = Some(duration);
                    if !self.penalties.is_penalized(now, event.peer_id) {
                        self.last_head_duration = duration;
                    }
                    if duration < MIN_BLOCK_TIMEOUT {
                        self.block_timeout_count = 0;
                    }
                    self.record_head_duration(duration, attempt.chunk.length);
                }
            }
            CopyState::Stored => drop(self.store_times.insert(event.peer_id, now)),
            CopyState::Contended(_) => {}
        }
        attempt.receiver_bytes = self.get_receipts(attempt).total_bytes;
    }

    /// Returns the receipts of the holder that `attempt` waits for.
    fn get_receipts(&self, attempt: &Attempt) -> Receipts {
        let receipts = attempt.find_open_hop().and_then(|(_, peer_id)| self.receipts.get(&peer_id));
        receipts.copied().unwrap_or_default()
    }

    fn record_head_duration(&mut self, duration: Duration, length: u32) {
        self.typical_head = Some(match self.typical_head {
            Some((typical_duration, typical_length)) if typical_length >= length => {
                (duration.max(typical_duration * 15 / 16), typical_length)
            }
            _ => (duration, length),
        });
    }

    /// Penalizes the holders whose disks alone delay `attempt`, and returns whether it should end
    /// without them. They still store the chunk.
    pub(crate) fn penalize_slow_disks(
        &mut self,
        now: BootTime,
        chain: &Chain,
        attempt: &Attempt,
    ) -> bool {
        let threshold = MIN_LAG.max(DISK_FACTOR * (attempt.last_event - attempt.start));
        // If the disks of most holders lag, other holders are unlikely to be faster.
        // A bypass loses the reports that the bypassed holder has not relayed.
        let is_slow = now - attempt.last_event.max(self.last_bypass) >= threshold
            && attempt.find_open_hop().is_none()
            && attempt.list_stored().count() >= MIN_COPIES.into();
        for peer_id in attempt.list_pending().filter(|_| is_slow) {
            tracing::debug!(%peer_id, ?threshold, "the disk of a holder is slower than the others");
            self.penalties.add_slow_disk(now, peer_id);
        }
        is_slow && {
            let retained_ids = self.list_retained(now, chain, attempt);
            !attempt.list_pending().any(|id| retained_ids.contains(&id))
        }
    }

    /// Penalizes a holder that delays `attempt`, and returns the holders to bypass.
    pub(crate) fn check_attempt(
        &mut self,
        now: BootTime,
        chain: &Chain,
        attempt: &Attempt,
    ) -> Vec<PeerId> {
        // On a very slow link a chunk takes longer than any fixed timeout.
        let link_progress =
            if attempt.is_transmitted() { BootTime::ZERO } else { self.last_link_progress };
        let lag = now - attempt.last_event.max(link_progress);
        let max_lag = MAX_LAG.max(BACKLOG_FACTOR * self.typical_head.unwrap_or_default().0);
        if lag > max_lag || self.is_retained_holder_overdue(now, chain, attempt) {
            let (mut blocking_ids, has_sender) = match attempt.find_open_hop() {
                Some((sender_id, receiver_id)) => (vec![receiver_id], sender_id.is_some()),
                None => (attempt.list_pending().collect(), false),
            };
            let mut stalled_ids = Vec::new();
            for &id in &blocking_ids {
                let progress_time = match attempt.is_receiving(id) {
                    true => self.receipts.get(&id).map(|receipts| receipts.last_time),
                    false => self.store_times.get(&id).copied(),
                };
                match progress_time.is_some_and(|time| now - time < MAX_LAG) {
                    true if self.penalties.is_bypassed(now, id) => {}
                    true => self.penalties.add_failure(now, id, UploadFailure::Slow),
                    false => {
                        self.penalties.add_stall(now, id, has_sender);
                        stalled_ids.push(id);
                    }
                }
            }
            let retained_ids = self.list_retained(now, chain, attempt);
            blocking_ids.retain(|id| stalled_ids.contains(id) || !retained_ids.contains(id));
            return blocking_ids;
        }
        self.penalize_slow_link(now, chain, attempt);
        self.penalize_stalled_hop(now, attempt);
        let (mut penalized_ids, mut other_ids): (Vec<_>, Vec<_>) = attempt
            .list_pending()
            .partition(|id| attempt.is_receiving(*id) && self.penalties.is_bypassed(now, *id));
        // A holder with a slow uplink has stored the chunk, and still delays those behind it.
        let sender_id = attempt.find_open_hop().and_then(|(sender_id, _)| sender_id);
        penalized_ids.extend(sender_id.filter(|id| self.penalties.is_bypassed(now, *id)));
        if penalized_ids.is_empty() {
            return penalized_ids;
        }
        let retained_ids = self.list_retained(now, chain, attempt);
        let awaited_ids = penalized_ids.extract_if(.., |id| retained_ids.contains(id));
        other_ids.extend(awaited_ids.filter(|id| attempt.is_receiving(*id)));
        let possible_count = self.count_possible_copies(now, chain, attempt, other_ids.len());
        if possible_count >= MIN_COPIES.into() { penalized_ids } else { Vec::new() }
    }

    /// Returns whether `attempt` has waited too long for a penalized holder, which only a tier requires.
    /// Neither the blocks of that holder nor its duration as a head extend the wait.
    fn is_retained_holder_overdue(&self, now: BootTime, chain: &Chain, attempt: &Attempt) -> bool {
        let share = (f64::from(attempt.chunk.length) / MAX_LAG_BYTES).min(1.0);
        let timeout = MAX_LAG.mul_f64(share).max(MIN_BLOCK_TIMEOUT);
        now - attempt.last_event > timeout.max(BACKLOG_FACTOR * self.last_head_duration)
            && attempt.find_open_hop().is_some_and(|(_, id)| self.penalties.is_bypassed(now, id))
            && self.count_possible_copies(now, chain, attempt, attempt.list_pending().count() - 1)
                >= MIN_COPIES.into()
    }

    /// Counts the stored copies of `attempt`, `pending_count` further ones, and the unused spares.
    fn count_possible_copies(
        &self,
        now: BootTime,
        chain: &Chain,
        attempt: &Attempt,
        pending_count: usize,
    ) -> usize {
        let used_ids: Vec<_> =
            attempt.list_holders().chain(attempt.list_stored()).map(|it| it.peer_id).collect();
        attempt.list_stored().count()
            + pending_count
            + self.penalties.count_spares(now, chain, &used_ids)
    }

    /// A holder that loses packets keeps its hop alive with heartbeats. As the first head it has no
    /// yardstick, and later it may have set a long one itself.
    fn penalize_stalled_hop(&mut self, now: BootTime, attempt: &Attempt) {
        let doubling_count =
            (self.block_timeout_count + 1).saturating_sub(TOLERATED_BLOCK_TIMEOUT_COUNT);
        let timeout = MIN_BLOCK_TIMEOUT.saturating_mul(2u32.saturating_pow(doubling_count));
        if self.block_silence.min(now - attempt.last_event) >= timeout
            && let Some((sender_id, receiver_id)) = attempt.find_open_hop()
            && !sender_id
                .into_iter()
                .chain([receiver_id])
                .any(|id| self.penalties.is_bypassed(now, id))
        {
            tracing::debug!(?timeout, ?sender_id, %receiver_id, "no block has reached a holder");
            self.block_timeout_count += 1;
            match sender_id {
                Some(sender_id) => self.penalties.add_slow_hop(now, sender_id, receiver_id),
                None => self.penalties.add_failure(now, receiver_id, UploadFailure::Slow),
            }
        }
    }

    fn penalize_slow_link(&mut self, now: BootTime, chain: &Chain, attempt: &Attempt) {
        let typical_head = self.typical_head.filter(|(_, length)| *length >= attempt.chunk.length);
        let expected = match (attempt.head_duration, typical_head) {
            (Some(duration), typical) => duration.max(typical.unwrap_or_default().0),
            (None, Some((duration, _))) => HEAD_FACTOR * duration.max(self.link_delay),
            (None, None) => return,
        };
        // A holder that several chains share gives each only its part, and so do those behind it.
        let load = clamp_load(
            attempt.list_holders().map(|it| chain.count_chains(it.peer_id, &self.holder_loads)),
        );
        let (expected, tolerance) = (expected * load, if load > 1 { SHARING_TOLERANCE } else { 1 });
        let (lag, threshold) = (now - attempt.last_event, expected.max(MIN_LAG));
        if lag.min(now - self.last_bypass) < threshold {
            return;
        }
        let Some((sender_id, receiver_id)) = attempt.find_open_hop() else {
            return;
        };
        let receipts = self.get_receipts(attempt);
        let is_progressing =
            receipts.total_bytes > 0 && now - receipts.last_time < threshold * tolerance.pow(2);
        let received_bytes = receipts.total_bytes.saturating_sub(attempt.receiver_bytes) as f64;
        let ChunkStart { queued_bytes, chain_bytes, .. } = attempt.chunk;
        let chain_share =
            (chain_bytes as f64 / queued_bytes.min(TRANSMIT_WINDOW_BYTES) as f64).min(1.0);
        let writer_bytes =
            chain_share * TRANSMIT_WINDOW_BYTES as f64 * lag.div_duration_f64(expected);
        let min_share = MIN_RATE_SHARE / f64::from(tolerance);
        let is_tolerated = is_progressing
            && (lag < BACKLOG_FACTOR * expected || received_bytes >= min_share * writer_bytes);
        let is_known = sender_id
            .into_iter()
            .chain([receiver_id])
            .any(|id| self.penalties.is_bypassed(now, id));
        if is_tolerated || is_known {
            return;
        }
        tracing::debug!(?lag, is_progressing, ?sender_id, %receiver_id, "holder lags behind its sender");
        match sender_id {
            Some(sender_id) => self.penalties.add_slow_hop(now, sender_id, receiver_id),
            None => {
                self.penalties.add_failure(now, receiver_id, UploadFailure::Slow);
                // The writer's own link may be the cause, so the next head gets more time.
                self.typical_head = typical_head.map(|(duration, length)| (2 * duration, length));
            }
        }
    }
}

#[cfg(test)]
mod tests;
