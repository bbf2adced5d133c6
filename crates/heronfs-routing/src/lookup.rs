//! The hedged search for the peers that are responsible for a key.
//!
//! A client first lets one peer relay the lookup, and hedges with further relays. If they find
//! nothing, it searches iteratively, as a peer does from the start, except in its index calls.
//! Those peers may be outside the ring, or in one part of it, so it asks every seed before it ends
//! without a useful answer.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use heronfs_proto::control::{
    Answer, CallError, Holder, Location, Request, Response, Subject, Target,
};
use heronfs_proto::{BootTime, Contact, ExtraPositions, MIN_COPIES, PeerId, RingKey, SegmentId};

use crate::answers::{limit_location, merge_answers};
use crate::hedging::{DelayCause, HedgeTimer, MAX_HEDGE_DELAY, RELAY_DELAY_FACTOR};
use crate::router::{CallClass, Health};
use crate::{CallId, CallSet, Output, PendingCall, Procedure, Router, RoutingError};

/// The number of nearest candidates that are asked at once. With a fifth of the peers silent, all
/// three are silent in under 1% of the steps.
const PARALLEL_CALL_COUNT: usize = 3;
/// The number of connected peers that a client asks to relay the lookup, before further seeds.
const CONNECTED_RELAY_COUNT: usize = 2;
/// The number of seeds that are asked at the start of a round and at each hedge.
const SEED_BATCH_SIZE: usize = 8;
/// A round ends once this many of the nearest candidates have replied: the size of a swarm.
const MAX_REPLIES_PER_ROUND: usize = 20;
/// The farthest candidates beyond this count are forgotten.
const MAX_CANDIDATE_COUNT: usize = 128;
/// An empty answer is the outcome once this many peers have given one.
const EMPTY_ANSWER_QUORUM: usize = 6;
/// A repeated lookup of holders merges the answers of this many peers.
const RETRY_ANSWER_COUNT: usize = 3;
/// From this retry on, a lookup of holders also asks every seed. Earlier ones are common, and would load the seeds.
pub const EVERY_SEED_RETRY_COUNT: u32 = 4;
/// How long silent peers may delay an outcome that is empty, incomplete or a rejection.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(250);
/// A silent call is cancelled after this long, so that the next round dials again.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    Unasked,
    Asked,
    /// Asked, and silent for longer than the hedge delay.
    Stalled,
    Replied,
    Failed,
}

/// Finds the [`Answer`] for a [`Subject`]. It finishes at the first useful answer.
///
/// The outcome is an empty answer if the swarm was reached but knows no holder or voter. That
/// never proves absence; a caller that needs one starts another lookup after a delay.
#[derive(Debug)]
pub struct Lookup {
    router: Router,
    subject: Subject,
    key: RingKey,
    calls: CallSet<Result<Answer, RoutingError>>,
    /// Ordered by distance to `key`.
    candidates: BTreeMap<(u64, Target), Progress>,
    /// The peers with several positions that the replies have named.
    extra_positions: ExtraPositions,
    unasked_seeds: Vec<SocketAddr>,
    /// The next relay last.
    unasked_relays: Vec<Target>,
    /// The addresses that were asked to relay the lookup.
    relay_addresses: BTreeSet<SocketAddr>,
    /// Whether every seed is asked even if there is a useful answer.
    asks_every_seed: bool,
    required_answer_count: usize,
    /// The answers so far by responder, empty ones included.
    answers: Vec<(PeerId, Answer)>,
    /// Only relays have been asked, and no round has started.
    is_relaying: bool,
    /// The search has settled, and waits for the seeds that it had not asked.
    is_asking_remaining_seeds: bool,
    has_reply: bool,
    /// A peer with a neighbor has answered. Until then the lookup waits for slow peers.
    has_ring_answer: bool,
    rejection: Option<RoutingError>,
    rejecting_seeds: BTreeSet<SocketAddr>,
    last_error: Option<String>,
    hedge_timer: HedgeTimer,
    straggler_deadline: Option<BootTime>,
    deadline: BootTime,
}

impl Lookup {
    /// Starts a lookup that fails with [`RoutingError::Unavailable`] after `timeout`.
    pub fn new(now: BootTime, router: &Router, subject: Subject, timeout: Duration) -> Self {
        Self::with_answer_count(now, router, subject, timeout, 1)
    }

    /// Starts a lookup that asks the peers nearest to the key directly, never through a relay.
    pub fn without_relay(
        now: BootTime,
        router: &Router,
        subject: Subject,
        timeout: Duration,
    ) -> Self {
        Self::start(now, router, subject, timeout, 1, false)
    }

    /// Starts a lookup that merges the answers of `answer_count` peers, or of as many as reply.
    pub fn with_answer_count(
        now: BootTime,
        router: &Router,
        subject: Subject,
        timeout: Duration,
        answer_count: usize,
    ) -> Self {
        // The answers of several relays could all come from one peer, so a merge is never relayed.
        Self::start(now, router, subject, timeout, answer_count, answer_count == 1)
    }

    /// Starts a lookup of the holders of `segment_id`, after `retry_count` that have not
    /// helped. The awaited chunk may be only in another part of a split ring.
    pub fn for_holders(
        now: BootTime,
        router: &Router,
        segment_id: SegmentId,
        timeout: Duration,
        retry_count: u32,
    ) -> Self {
        let answer_count = if retry_count == 0 { 1 } else { RETRY_ANSWER_COUNT };
        Self::with_answer_count(now, router, Subject::Holders(segment_id), timeout, answer_count)
            .with_every_seed(retry_count >= EVERY_SEED_RETRY_COUNT)
    }

    /// Makes the lookup merge the answers from every seed, because the usual ones have not helped.
    pub(crate) fn with_every_seed(self, asks_every_seed: bool) -> Self {
        Self { asks_every_seed, ..self }
    }

    fn start(
        now: BootTime,
        router: &Router,
        subject: Subject,
        timeout: Duration,
        answer_count: usize,
        may_relay: bool,
    ) -> Self {
        let mut lookup = Self {
            router: router.clone(),
            subject,
            key: subject.ring_key(),
            calls: CallSet::new(router),
            candidates: BTreeMap::new(),
            extra_positions: ExtraPositions::default(),
            unasked_seeds: Vec::new(),
            unasked_relays: Vec::new(),
            relay_addresses: BTreeSet::new(),
            asks_every_seed: false,
            required_answer_count: answer_count,
            answers: Vec::new(),
            is_relaying: false,
            is_asking_remaining_seeds: false,
            has_reply: false,
            has_ring_answer: false,
            rejection: None,
            rejecting_seeds: BTreeSet::new(),
            last_error: None,
            hedge_timer: HedgeTimer::new(now, router, CallClass::Locate, subject.ring_key()),
            straggler_deadline: None,
            deadline: now + timeout,
        };
        if may_relay && (router.get_local_relay().is_some() || !router.list_seeds().is_empty()) {
            lookup.start_relaying(now);
        } else {
            lookup.start_round(now);
        }
        lookup
    }

    /// Cancels the pending calls and finishes with [`RoutingError::Unavailable`].
    pub fn abort(&mut self) {
        let cause = self.describe_failure();
        self.calls.finish(Err(RoutingError::Unavailable { cause, may_be_delivered: false }));
    }

    /// Describes why there is no answer yet.
    pub(crate) fn describe_failure(&self) -> String {
        let rejection = self.rejection.as_ref().map(ToString::to_string);
        match rejection.as_ref().or(self.last_error.as_ref()) {
            _ if self.has_reply && self.subject.is_routed_by_index_peers() => format!(
                "no index peer near ring key {:016x} answered; `heronfs peers` lists the live ones",
                self.key.0
            ),
            _ if self.has_reply => format!("no peer near ring key {:016x} answered", self.key.0),
            Some(error) => format!("no seed or known peer answered ({error})"),
            None => "no seed or known peer answered".to_owned(),
        }
    }

    /// Orders the relays, those that need no handshake first, and asks the first one. If that is a
    /// seed which may be off, it asks a second one too.
    fn start_relaying(&mut self, now: BootTime) {
        let mut relay_count = 1;
        if let Some(local) = self.router.get_local_relay() {
            self.unasked_relays.push(local.into());
        } else {
            let connected = self.router.list_responsive(now, self.key, CONNECTED_RELAY_COUNT);
            let state = self.router.lock_state();
            relay_count += usize::from(connected.is_empty() && !state.has_live_entry());
            let relays = (state.entry_address.into_iter().map(Target::from))
                .chain(connected.into_iter().map(Target::from))
                .chain(state.list_entry_addresses().into_iter().map(Target::from));
            let mut addresses = BTreeSet::new();
            self.unasked_relays.extend(relays.filter(|relay| addresses.insert(relay.address)));
            self.unasked_relays.reverse();
        }
        self.is_relaying = true;
        self.ask_relays(now, relay_count);
        let delay = (self.hedge_timer.delay * RELAY_DELAY_FACTOR).min(MAX_HEDGE_DELAY);
        self.hedge_timer.due_at = now + delay;
    }

    /// Asks up to `relay_count` further relays, or starts the iterative search if none is left.
    fn ask_relays(&mut self, now: BootTime, relay_count: usize) {
        if self.unasked_relays.is_empty() {
            return self.start_round(now);
        }
        for relay in std::iter::from_fn(|| self.unasked_relays.pop()).take(relay_count) {
            self.relay_addresses.insert(relay.address);
            self.calls.start_call(now, relay, Request::Resolve(self.subject));
        }
    }

    fn start_round(&mut self, now: BootTime) {
        if !std::mem::take(&mut self.is_relaying) {
            self.candidates.retain(|_, progress| *progress == Progress::Stalled);
        }
        self.unasked_seeds = self.router.list_seeds();
        self.unasked_seeds.reverse();
        let cached = self.list_cached_contacts(now);
        let is_responsive = |contact: &Contact| {
            self.router.get_health(now, (*contact).into()) == Health::Responsive
        };
        if !cached.iter().any(is_responsive) {
            self.ask_seeds(now);
        }
        self.add_candidates(cached);
        self.ask_candidates(now);
    }

    /// Storage peers are nearer to most keys than any index peer, so a lookup among the index peers
    /// starts at few of them, and only for lack of an index peer.
    fn list_cached_contacts(&self, now: BootTime) -> Vec<Contact> {
        let list_nearest = |it| self.router.list_nearest(self.key, MAX_REPLIES_PER_ROUND / 2, it);
        let is_suspect = |contact: &Contact| self.router.is_suspect(now, (*contact).into());
        let is_for_index = self.subject.is_routed_by_index_peers();
        let mut contacts = list_nearest(is_for_index);
        if is_for_index && contacts.iter().all(is_suspect) {
            let mut others = list_nearest(false);
            others.sort_by_key(|it| (is_suspect(it), it.peer_id.ring_key().distance_to(self.key)));
            contacts.extend(others.into_iter().take(2 * PARALLEL_CALL_COUNT));
        }
        contacts
    }

    fn get_candidate_key(&self, target: Target) -> Option<(u64, Target)> {
        let positions = self.extra_positions.get_positions(target.peer_id?);
        Some((positions.measure_distance(self.key), target))
    }

    /// Returns the peers with several positions that the replies have named.
    pub fn extra_positions(&self) -> &ExtraPositions {
        &self.extra_positions
    }

    /// Moves the candidates that are nearer to the key than their IDs.
    fn add_extra_positions(&mut self, extra_positions: ExtraPositions) {
        if extra_positions != ExtraPositions::default() {
            self.extra_positions.merge(extra_positions);
            for ((_, target), progress) in std::mem::take(&mut self.candidates) {
                self.set_progress(target, progress);
            }
        }
    }

    fn add_candidates(&mut self, contacts: Vec<Contact>) {
        for contact in contacts {
            let distance =
                self.extra_positions.get_positions(contact.peer_id).measure_distance(self.key);
            self.candidates.entry((distance, contact.into())).or_insert(Progress::Unasked);
        }
        while self.candidates.len() > MAX_CANDIDATE_COUNT {
            self.candidates.pop_last();
        }
    }

    fn set_progress(&mut self, target: Target, progress: Progress) {
        if let Some(key) = self.get_candidate_key(target) {
            self.candidates.insert(key, progress);
        }
    }

    fn ask_seeds(&mut self, now: BootTime) {
        let remaining_count = self.unasked_seeds.len().saturating_sub(SEED_BATCH_SIZE);
        for address in self.unasked_seeds.split_off(remaining_count).into_iter().rev() {
            if self.calls.iter_pending().all(|call| call.target.address != address) {
                let may_relay = self.required_answer_count == 1;
                let request = if may_relay { Request::Resolve } else { Request::Locate };
                self.relay_addresses.extend(may_relay.then_some(address));
                self.calls.start_call(now, address.into(), request(self.subject));
            }
        }
    }

    /// Lets further seeds relay the lookup through their rings, and returns whether any was left.
    fn ask_remaining_seeds(&mut self, now: BootTime) -> bool {
        let mut addresses = self.router.lock_state().list_entry_addresses();
        addresses.retain(|address| !self.relay_addresses.contains(address));
        addresses.truncate(SEED_BATCH_SIZE);
        for &address in &addresses {
            self.relay_addresses.insert(address);
            self.calls.start_call(now, address.into(), Request::Resolve(self.subject));
        }
        !addresses.is_empty()
    }

    /// A peer without neighbors is the whole swarm of every key, which is too small for any purpose.
    fn is_useful(&self, answer: &Answer) -> bool {
        match (self.subject, answer) {
            (
                Subject::Swarm(_) | Subject::IndexSwarm(_) | Subject::Placement(_),
                Answer::Peers(peers),
            ) => peers.len() >= MIN_COPIES.into(),
            _ => !answer.is_empty(),
        }
    }

    fn count_useful_answers(&self) -> usize {
        self.answers.iter().filter(|(_, answer)| self.is_useful(answer)).count()
    }

    /// Asks the nearest candidates until enough calls that have not stalled are pending. A suspect
    /// is asked too, but counts as stalled at once. Returns whether any such call is pending.
    fn ask_candidates(&mut self, now: BootTime) -> bool {
        let missing_answer_count = self.required_answer_count.saturating_sub(self.answers.len());
        let call_limit = PARALLEL_CALL_COUNT.max(missing_answer_count);
        let (mut asked_count, mut replied_count) = (0, 0);
        for (&(_, target), progress) in &mut self.candidates {
            if asked_count == call_limit || replied_count == MAX_REPLIES_PER_ROUND {
                break;
            }
            if *progress == Progress::Unasked {
                self.calls.start_call(now, target, Request::Locate(self.subject));
                let is_suspect = self.router.is_suspect(now, target);
                *progress = if is_suspect { Progress::Stalled } else { Progress::Asked };
            }
            asked_count += usize::from(*progress == Progress::Asked);
            replied_count += usize::from(*progress == Progress::Replied);
        }
        asked_count > 0
    }

    fn handle_location(&mut self, now: BootTime, location: Location) {
        let Location { responder, nearest, answer, zones, extra_positions, tiers, busy_ids } =
            location;
        self.add_extra_positions(extra_positions);
        if let (Subject::Placement(_), Some(Answer::Peers(peers))) = (self.subject, &answer) {
            self.router.record_placement(peers, zones, tiers, busy_ids);
        }
        self.has_reply = true;
        self.router.record_reply(now, responder.into());
        match self.subject.is_routed_by_index_peers() {
            true => self.router.add_index_peers(now, &nearest),
            false => self.router.add_contacts(now, nearest.iter().copied()),
        }
        self.set_progress(responder.into(), Progress::Replied);
        let has_neighbor = nearest.iter().any(|contact| *contact != responder);
        self.add_candidates(nearest);
        if let Some(answer) = answer
            && self.answers.iter().all(|(peer_id, _)| *peer_id != responder.peer_id)
        {
            if has_neighbor && !std::mem::replace(&mut self.has_ring_answer, true) {
                self.straggler_deadline = Some(now + STRAGGLER_TIMEOUT);
            }
            self.answers.push((responder.peer_id, answer));
        }
    }

    fn handle_failure(&mut self, now: BootTime, target: Target, error: &CallError) {
        self.router.record_failure(now, target);
        self.set_progress(target, Progress::Failed);
        self.last_error = Some(format!("{}: {error}", target.address));
        // Only a seed's rejection counts: another peer may have taken over a contact's address.
        if let (CallError::Rejected(cause) | CallError::Unsupported(cause), None) =
            (error, target.peer_id)
            && self.router.list_seeds().contains(&target.address)
        {
            self.rejection = Some(match error {
                CallError::Rejected(_) => RoutingError::Rejected(cause.clone()),
                _ => RoutingError::Unsupported(cause.clone()),
            });
            self.rejecting_seeds.insert(target.address);
            self.straggler_deadline.get_or_insert(now + STRAGGLER_TIMEOUT);
        }
    }

    /// Returns whether the rejection is the cluster's. One seed of several may be of another cluster or have
    /// a wrong clock, while the others are off. A host name can have an address of each family.
    fn is_rejection_confirmed(&self) -> bool {
        let is_confirmed = |rejecting: &SocketAddr| {
            let seeds = self.router.list_seeds();
            let others =
                seeds.iter().filter(|it| *it != rejecting && it.is_ipv4() == rejecting.is_ipv4());
            others.clone().next().is_none()
                || others.clone().any(|it| self.rejecting_seeds.contains(it))
        };
        self.rejecting_seeds.iter().any(is_confirmed)
    }

    /// Finishes if the answers suffice, and otherwise issues the calls that are due.
    fn run_due_work(&mut self, now: BootTime) {
        let useful_count = self.count_useful_answers();
        let needs_every_seed = useful_count == 0 || self.asks_every_seed;
        let has_answers = useful_count >= self.required_answer_count
            || self.answers.len() >= EMPTY_ANSWER_QUORUM.max(self.required_answer_count);
        let is_complete = has_answers && !(needs_every_seed && self.is_asking_remaining_seeds);
        // The only responder so far may have named false contacts.
        let lacks_responders = self.answers.len() < self.required_answer_count.min(2);
        if !is_complete && !self.ask_candidates(now) && lacks_responders {
            while self.calls.iter_pending().next().is_none() && !self.unasked_seeds.is_empty() {
                self.ask_seeds(now);
            }
        }
        let is_overdue = self.straggler_deadline.take_if(|deadline| *deadline <= now).is_some();
        let is_settled = is_complete
            || self.calls.iter_pending().next().is_none()
            || is_overdue
            || self.deadline <= now;
        if !is_settled {
            return;
        }
        if needs_every_seed
            && !self.answers.is_empty()
            && now < self.deadline
            && self.ask_remaining_seeds(now)
        {
            let relay_delay = self.router.get_hedge_delay(CallClass::Locate) * RELAY_DELAY_FACTOR;
            self.straggler_deadline =
                self.has_ring_answer.then(|| now + STRAGGLER_TIMEOUT.max(relay_delay));
            self.is_asking_remaining_seeds = true;
            return;
        }
        let mut answers = std::mem::take(&mut self.answers);
        answers.retain(|(_, answer)| useful_count == 0 || self.is_useful(answer));
        if let Some(answer) = merge_answers(answers, self.subject) {
            for (&(_, target), &progress) in &self.candidates {
                if progress == Progress::Stalled {
                    self.router.record_failure(now, target);
                }
            }
            self.calls.finish(Ok(answer));
        } else if !self.has_reply
            && self.is_rejection_confirmed()
            && let Some(error) = self.rejection.take()
        {
            self.calls.finish(Err(error));
        } else if self.deadline <= now {
            self.abort();
        }
    }

    /// If a hedge is due and permitted, treats every pending call as stalled and asks more peers, in
    /// a new round if none are left.
    fn hedge_calls(&mut self, now: BootTime) {
        let is_timed_out = |call: &PendingCall| {
            now - call.started_at >= CALL_TIMEOUT
                && self.router.classify_delay(now, call, CallClass::Locate, self.key)
                    != DelayCause::Queued
        };
        for call in self.calls.cancel_calls(is_timed_out) {
            self.router.record_failure(now, call.target);
            self.set_progress(call.target, Progress::Failed);
        }
        let stall_age = self.hedge_timer.delay / 2;
        let hedge_count = self.hedge_timer.poll_hedge_count(now, self.calls.iter_pending());
        if hedge_count == 0 {
            return;
        }
        let is_stalled = |started_at| now - started_at >= stall_age;
        let stalled = self.calls.iter_pending().filter(|call| is_stalled(call.started_at));
        for target in stalled.map(|call| call.target).collect::<Vec<_>>() {
            self.set_progress(target, Progress::Stalled);
        }
        if self.is_relaying {
            self.ask_relays(now, hedge_count);
        } else if self.ask_candidates(now) || !self.unasked_seeds.is_empty() {
            self.ask_seeds(now);
        } else if self.answers.is_empty() {
            self.start_round(now);
        }
    }
}

impl Procedure for Lookup {
    type Outcome = Result<Answer, RoutingError>;

    fn handle_response(
        &mut self,
        now: BootTime,
        call_id: CallId,
        result: Result<Response, CallError>,
    ) {
        let Some(call) = self.calls.complete_call(call_id) else { return };
        match result {
            Ok(Response::Location(mut location))
                if call
                    .target
                    .peer_id
                    .is_none_or(|peer_id| peer_id == location.responder.peer_id) =>
            {
                limit_location(self.subject, &mut location);
                self.router.record_answer(now, call, CallClass::Locate, self.key);
                self.set_progress(call.target, Progress::Replied);
                self.handle_location(now, location);
            }
            // Every role may look up, and a storage peer must not end the search for an index.
            Ok(Response::Denied(cause)) => {
                self.handle_failure(now, call.target, &CallError::Rejected(cause));
            }
            Ok(_) => {
                let error = CallError::Lost("the reply is not a location of that peer".to_owned());
                self.handle_failure(now, call.target, &error);
            }
            Err(error) => self.handle_failure(now, call.target, &error),
        }
        if self.is_relaying && !self.has_reply {
            self.ask_relays(now, 1);
        } else if self.is_relaying && self.count_useful_answers() == 0 {
            self.start_round(now);
        }
        self.run_due_work(now);
    }

    fn handle_timeout(&mut self, now: BootTime) {
        if self.calls.is_finished() {
            return;
        }
        if self.hedge_timer.due_at <= now && now < self.deadline {
            self.hedge_calls(now);
        }
        self.run_due_work(now);
    }

    fn poll_timeout(&self) -> Option<BootTime> {
        let deadline = self.deadline.min(self.straggler_deadline.unwrap_or(self.deadline));
        (!self.calls.is_finished()).then_some(deadline.min(self.hedge_timer.due_at))
    }

    fn poll_output(&mut self) -> Option<Output<Self::Outcome>> {
        self.calls.poll_output()
    }
}

/// Returns those `holders` of a segment that have chunks of its [part](SegmentId::list_parts)
/// `part_id`, with the bitmaps of that part.
pub fn select_part_holders(part_id: SegmentId, mut holders: Vec<Holder>) -> Vec<Holder> {
    let (_, chunks) = part_id.locate_part();
    holders.retain_mut(|holder| {
        holder.held = (holder.held & chunks) >> chunks.trailing_zeros();
        holder.held != 0
    });
    holders
}
