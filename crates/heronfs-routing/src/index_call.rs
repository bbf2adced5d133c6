//! The hedged delivery of one request to an index group.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use heronfs_proto::consensus::MIN_VOTER_COUNT;
use heronfs_proto::control::{
    Answer, CallError, GroupQuery, Location, Request, Response, Subject, Target,
};
use heronfs_proto::index::{
    Consistency, IndexError, IndexRequest, IndexResponse, Query, Reply, UploadRequest,
};
use heronfs_proto::{BootTime, Contact, Identity, RingKey};

use crate::answers::limit_location;
use crate::hedging::{DelayCause, HedgeTimer, MAX_HEDGE_DELAY, RELAY_DELAY_FACTOR};
use crate::router::CallClass;
use crate::{CallId, CallSet, Group, Lookup, Output, PendingCall, Procedure, Router, RoutingError};

/// A silent call is cancelled after this long, so that the voter is dialed again. A voter holds
/// a request for up to 5 s during an election.
const CALL_TIMEOUT: Duration = Duration::from_secs(6);
/// The same for a relay. It includes the wait for a handshake, which is as long at the next seed.
const RELAY_CALL_TIMEOUT: Duration = Duration::from_secs(15);
/// A relay gives up at most this long before the call, which can then ask a voter for the reason.
const MAX_RELAY_MARGIN: Duration = Duration::from_millis(250);
/// The status of blobs is polled over a new connection, and each hedge opens another.
const MIN_POLL_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// Without a voter after this long, the root group is asked whether the volume exists.
const EXISTENCE_CHECK_DELAY: Duration = Duration::from_millis(500);
/// Voters that have not answered for this long may be a minority in their part of a split ring.
const EVERY_SEED_DELAY: Duration = Duration::from_secs(3);
/// This many of the index peers that a storage peer names are asked before the remaining seeds.
const PREFERRED_RELAY_COUNT: usize = 3;
/// A call follows the lists of storage peers to at most this many index peers.
const MAX_NAMED_RELAY_COUNT: usize = 24;
/// A query for the hashes of this many segments is worth a connection to a further follower.
const MIN_BULK_SEGMENT_COUNT: usize = 64;
/// During an outage, the interval between lookups of the voters grows to this.
const MAX_LOOKUP_INTERVAL: Duration = Duration::from_secs(2);

/// Sends a request to one voter after another until one of them answers it.
///
/// The outcome never contains [`IndexError::NotVoter`], [`IndexError::Refused`] or
/// [`IndexError::Unavailable`]: they are retried until the timeout. The request can reach the
/// group several times.
#[derive(Debug)]
pub struct IndexCall {
    router: Router,
    group: Group,
    key: RingKey,
    request: IndexRequest,
    calls: CallSet<Result<IndexResponse, RoutingError>>,
    class: CallClass,
    /// The client for which a peer relays the query.
    caller: Option<Identity>,
    /// The voters not yet asked in this round. A target without a peer ID is a relay.
    unasked_targets: Vec<Target>,
    /// The index peers that storage peers have named as relays.
    named_relays: BTreeSet<SocketAddr>,
    /// The targets that failed since the last hedge. They are not asked again before the next one.
    failed_targets: Vec<Target>,
    /// The voters that have rejected the handshake.
    rejecting_targets: BTreeSet<Target>,
    /// A voter refused and the retry budget is empty, so nothing is sent before the next hedge.
    is_backing_off: bool,
    lookup: Option<Lookup>,
    next_lookup_at: BootTime,
    existence_check: Option<Box<IndexCall>>,
    may_start_existence_check: bool,
    /// The root group's refusal. It is the outcome once no voter can have the request.
    existence_error: Option<RoutingError>,
    /// The number of `NotVoter` replies since the first lookup that found voters.
    former_voter_count: Option<usize>,
    /// The calls to voters, without those that are known not to have been sent.
    delivery_count: usize,
    last_error: Option<String>,
    /// The latest reason that a voter gave, which says more than a failed connection to another.
    last_refusal: Option<String>,
    hedge_timer: HedgeTimer,
    started_at: BootTime,
    deadline: BootTime,
}

impl IndexCall {
    /// Starts a call that fails with [`RoutingError::Unavailable`] after `timeout`.
    pub fn new(
        now: BootTime,
        router: &Router,
        group: Group,
        request: IndexRequest,
        timeout: Duration,
    ) -> Self {
        Self::start(now, router, group, request, timeout, None)
    }

    /// Starts a peer's call that is authorized as `caller`, the client that it has authenticated.
    /// It fails as soon as a lookup finds no voter, because only the client can find out why.
    pub fn for_caller(now: BootTime, router: &Router, caller: Identity, query: GroupQuery) -> Self {
        let (group, timeout) = (Group::Key(query.group), query.timeout);
        Self::start(now, router, group, query.into(), timeout, Some(caller))
    }

    fn start(
        now: BootTime,
        router: &Router,
        group: Group,
        request: IndexRequest,
        timeout: Duration,
        caller: Option<Identity>,
    ) -> Self {
        let (key, class) = (group.ring_key(), get_call_class(&request));
        let mut hedge_timer = HedgeTimer::new(now, router, class, key);
        if matches!(request, IndexRequest::Query { query: Query::GetBlobStatuses(_), .. }) {
            hedge_timer.delay = hedge_timer.delay.max(MIN_POLL_HEDGE_DELAY);
        }
        let mut unasked_targets = router.lock_state().choose_index_targets(now, key, class);
        if let IndexRequest::Query { query: Query::GetSegmentHashes(segment_ids), .. } = &request
            && segment_ids.len() >= MIN_BULK_SEGMENT_COUNT
        {
            router.lock_state().rotate_bulk_targets(now, key, &mut unasked_targets);
        }
        let mut call = Self {
            router: router.clone(),
            group,
            key,
            request,
            calls: CallSet::new(router),
            class,
            caller,
            unasked_targets,
            named_relays: BTreeSet::new(),
            failed_targets: Vec::new(),
            rejecting_targets: BTreeSet::new(),
            is_backing_off: false,
            lookup: None,
            next_lookup_at: now,
            existence_check: None,
            may_start_existence_check: true,
            existence_error: None,
            former_voter_count: None,
            delivery_count: 0,
            last_error: None,
            last_refusal: None,
            hedge_timer,
            started_at: now,
            deadline: now + timeout,
        };
        if !call.unasked_targets.is_empty() {
            call.ask_target(now, 0);
        }
        call.advance_children(now);
        call
    }

    /// Cancels the pending calls and finishes with [`RoutingError::Unavailable`].
    pub fn abort(&mut self) {
        let failure = match (self.last_refusal.as_ref().or(self.last_error.as_ref()), &self.lookup)
        {
            (Some(error), _) => error.clone(),
            (None, _) if self.delivery_count > 0 => "no voter answered".to_owned(),
            (None, Some(lookup)) => lookup.describe_failure(),
            (None, None) => "no voter was found".to_owned(),
        };
        let cause = format!("{}: {failure}", self.group);
        let may_be_delivered = self.delivery_count > 0;
        self.finish(Err(RoutingError::Unavailable { cause, may_be_delivered }));
    }

    fn finish(&mut self, outcome: Result<IndexResponse, RoutingError>) {
        if let Some(mut lookup) = self.lookup.take() {
            lookup.abort();
            self.calls.drain_child(&mut lookup);
        }
        if let Some(mut existence_check) = self.existence_check.take() {
            existence_check.abort();
            self.calls.drain_child(&mut *existence_check);
        }
        self.calls.finish(outcome);
    }

    /// Sends the request to `unasked_targets[index]`.
    fn ask_target(&mut self, now: BootTime, index: usize) {
        let target = self.unasked_targets.remove(index);
        let (group, timeout, is_relay) = (self.key, self.deadline - now, target.peer_id.is_none());
        let request = match (self.request.clone(), self.caller.clone()) {
            (IndexRequest::Query { query, consistency }, caller)
                if is_relay || caller.is_some() =>
            {
                let margin = (timeout / 8).min(MAX_RELAY_MARGIN);
                let timeout = if is_relay { timeout - margin } else { timeout };
                let query = GroupQuery { group, query, consistency, timeout };
                match caller {
                    Some(caller) => Request::DelegatedQuery { caller, query },
                    None => Request::RelayQuery(query),
                }
            }
            (request, _) => Request::Index { group, request, timeout },
        };
        if self.calls.iter_pending().next().is_none() {
            let delay = self.hedge_timer.delay * if is_relay { RELAY_DELAY_FACTOR } else { 1 };
            self.hedge_timer.due_at = now + delay.min(MAX_HEDGE_DELAY);
        }
        self.calls.start_call(now, target, request);
        self.delivery_count += 1;
    }

    fn ask_healthiest_target(&mut self, now: BootTime) {
        let ranks = self.unasked_targets.iter().map(|&target| self.router.rank_target(now, target));
        if let Some((index, _)) = ranks.enumerate().min_by_key(|&(_, rank)| rank) {
            if self.calls.iter_pending().next().is_some() {
                self.router.record_hedge(self.unasked_targets[index]);
            }
            self.ask_target(now, index);
        }
    }

    /// Makes those of `voters` that are neither pending nor just failed the next to be asked.
    fn queue_voters(&mut self, mut voters: Vec<Contact>) {
        self.router.lock_state().order_followers_first(&mut voters);
        let mut targets = Vec::from_iter(voters.into_iter().map(Target::from));
        targets.retain(|target| {
            !self.failed_targets.contains(target)
                && self.calls.iter_pending().all(|call| call.target != *target)
        });
        self.unasked_targets.retain(|target| !targets.contains(target));
        self.unasked_targets.splice(..0, targets);
    }

    fn start_lookup(&mut self, now: BootTime) {
        if self.lookup.is_none() && self.next_lookup_at <= now {
            let backoff = ((now - self.started_at) / 4).min(MAX_LOOKUP_INTERVAL);
            self.next_lookup_at = now + backoff.max(self.hedge_timer.delay);
            // One peer's list may be what failed, so a retry merges the lists of several.
            let answer_count = if self.last_error.is_some() { 3 } else { 1 };
            let (subject, timeout) = (Subject::Voters(self.key), self.deadline - now);
            let lookup =
                Lookup::with_answer_count(now, &self.router, subject, timeout, answer_count);
            self.lookup = Some(lookup.with_every_seed(now - self.started_at >= EVERY_SEED_DELAY));
        }
    }

    fn start_existence_check(&mut self, now: BootTime) {
        if let Group::Volume(name) = &self.group
            && std::mem::take(&mut self.may_start_existence_check)
        {
            let request = IndexRequest::from_query(Query::GetVolume(name.clone()));
            let call = Self::new(now, &self.router, Group::Root, request, self.deadline - now);
            self.existence_check = Some(Box::new(call));
        }
    }

    fn handle_lookup_outcome(&mut self, now: BootTime, outcome: Result<Answer, RoutingError>) {
        match outcome {
            Ok(Answer::Peers(voters)) if !voters.is_empty() => {
                self.router.set_voters(now, self.key, voters.clone());
                self.former_voter_count.get_or_insert(0);
                let is_voter_pending = (self.calls.iter_pending())
                    .any(|call| voters.iter().any(|&voter| call.target == voter.into()));
                self.queue_voters(voters);
                if !is_voter_pending && !self.is_backing_off {
                    self.ask_healthiest_target(now);
                }
            }
            Ok(_) if self.caller.is_some() && self.delivery_count == 0 => self.abort(),
            Ok(_) => {
                let hint = match self.group {
                    Group::Root => {
                        "; the voters are unreachable, or the cluster is not founded yet. `heronfs \
                         status` shows whether a seed has joined the ring, and whether a storage \
                         peer still has the log"
                    }
                    _ => "",
                };
                self.last_error.get_or_insert(format!("no voter was found{hint}"));
                self.start_existence_check(now);
            }
            Err(RoutingError::Unavailable { cause, .. }) => {
                self.last_error.get_or_insert(cause);
            }
            Err(error) => self.handle_refusal(error),
        }
    }

    /// The voters of a deleted volume stay registered for a while, so its lookups still find them.
    fn handle_former_voter(&mut self, now: BootTime) {
        let Some(count) = &mut self.former_voter_count else { return };
        *count += 1;
        match self.caller {
            _ if *count < MIN_VOTER_COUNT || self.last_refusal.is_some() => {}
            Some(_) => self.abort(),
            None => self.start_existence_check(now),
        }
    }

    /// A refusal is the outcome only if no other voter can still apply the request, or if that is
    /// harmless. A revocation closes the connection, so the request that meets it counts as delivered.
    fn handle_refusal(&mut self, error: RoutingError) {
        let is_final = match (&self.request, &error) {
            (IndexRequest::Query { .. }, _) => true,
            (IndexRequest::Upload(_), RoutingError::Rejected(_))
                if self.is_rejected_by_voters() =>
            {
                true
            }
            // One seed with a wrong clock or of another cluster must not end a running upload.
            (IndexRequest::Upload(UploadRequest::Reserve { .. }), RoutingError::Rejected(_)) => {
                false
            }
            _ => self.delivery_count == 0,
        };
        if is_final {
            self.finish(Err(error));
        } else {
            self.last_error = Some(error.to_string());
        }
    }

    fn handle_missing_volume(&mut self, error: RoutingError) {
        self.existence_error = Some(error.clone());
        self.handle_refusal(error);
    }

    /// Returns whether a majority of the known voters has rejected the credential.
    fn is_rejected_by_voters(&self) -> bool {
        let voters = self.router.list_voters(self.key);
        let has_rejected = |voter: &&Contact| self.rejecting_targets.contains(&(**voter).into());
        voters.iter().filter(has_rejected).count() > voters.len() / 2
    }

    fn handle_existence_outcome(&mut self, outcome: Result<IndexResponse, RoutingError>) {
        match outcome.map(|response| response.result) {
            Ok(Ok(Reply::Volume(record))) => {
                if !record.is_founded {
                    let cause = "its creation is incomplete; repeat `heronfs volume create`";
                    self.last_error = Some(cause.to_owned());
                }
                self.queue_voters(record.voters);
            }
            Ok(Err(IndexError::NoSuchVolume(name))) => {
                self.handle_missing_volume(RoutingError::VolumeNotFound(name));
            }
            Ok(Err(IndexError::NoGrant(user))) => {
                self.handle_missing_volume(RoutingError::NoGrant(user))
            }
            Err(RoutingError::Unavailable { cause, .. }) if self.delivery_count == 0 => {
                self.last_error = Some(format!("no voter was found; {cause}"));
            }
            _ => {}
        }
    }

    /// Collects the outcomes of the children, and keeps a voter or a lookup busy.
    fn advance_children(&mut self, now: BootTime) {
        if self.is_idle() && self.unasked_targets.is_empty() {
            self.start_lookup(now);
        }
        if let Some(outcome) = self.lookup.as_mut().and_then(|child| self.calls.drain_child(child))
        {
            self.lookup = None;
            self.handle_lookup_outcome(now, outcome);
        }
        if let Some(child) = self.existence_check.as_deref_mut()
            && let Some(outcome) = self.calls.drain_child(child)
        {
            self.existence_check = None;
            self.handle_existence_outcome(outcome);
        }
        if self.calls.is_finished() {
            return;
        }
        if self.deadline <= now {
            self.abort();
        } else if self.is_idle() {
            self.ask_healthiest_target(now);
        }
    }

    fn is_idle(&self) -> bool {
        !self.is_backing_off && self.calls.iter_pending().next().is_none()
    }

    fn handle_answer(&mut self, now: BootTime, call: PendingCall, response: IndexResponse) {
        for overtaken in self.calls.iter_pending() {
            let cause = self.router.classify_delay(now, overtaken, self.class, self.key);
            if overtaken.started_at < call.started_at && cause != DelayCause::Queued {
                self.router.record_failure(now, overtaken.target);
            }
        }
        self.router.record_answer(now, call, self.class, self.key);
        if response.sequence > 0 && self.class != CallClass::TentativeIndexRead {
            self.router.record_sequence(now, self.key, response.sequence);
        }
        self.finish(Ok(response));
    }

    /// A running peer that cannot serve the request may be overloaded, like every other voter, so
    /// after a refusal the immediate retry needs a token.
    fn handle_target_failure(
        &mut self,
        now: BootTime,
        target: Target,
        cause: String,
        is_refusal: bool,
    ) {
        self.failed_targets.push(target);
        if target.peer_id.is_some() {
            self.last_error = Some(format!("voter {}: {cause}", target.address));
        }
        self.is_backing_off = is_refusal && !self.router.try_take_token(now, self.class);
        if self.is_backing_off {
            self.hedge_timer.due_at = now + self.router.add_jitter(self.hedge_timer.delay);
        } else {
            self.router.record_failure(now, target);
            self.ask_healthiest_target(now);
        }
    }

    /// Continues with the index peers that a storage peer has named instead of relaying the query.
    fn queue_named_relays(&mut self, now: BootTime, target: Target, mut location: Location) {
        limit_location(Subject::IndexSwarm(self.key), &mut location);
        let Location { responder, mut nearest, .. } = location;
        self.delivery_count -= 1;
        self.router.add_index_peers(now, &nearest);
        self.router.record_storage_peer(now, target.address, responder);
        let offset = self.router.lock_state().rotation % nearest.len().max(1);
        nearest.rotate_left(offset);
        // A later list may be as stale as the first, so it does not precede the seeds.
        let preferred_count = if self.named_relays.is_empty() { PREFERRED_RELAY_COUNT } else { 0 };
        for (index, Contact { address, .. }) in nearest.into_iter().enumerate() {
            if self.named_relays.len() < MAX_NAMED_RELAY_COUNT
                && self.calls.iter_pending().all(|call| call.target.address != address)
                && self.named_relays.insert(address)
            {
                self.unasked_targets.retain(|queued| *queued != address.into());
                let position = if index < preferred_count { index } else { usize::MAX };
                self.unasked_targets
                    .insert(position.min(self.unasked_targets.len()), address.into());
            }
        }
        self.ask_healthiest_target(now);
        self.advance_children(now);
    }

    /// Continues without relays. A lookup and the voters themselves tell why the query fails.
    fn abandon_relays(&mut self, now: BootTime) {
        self.delivery_count -= 1;
        self.unasked_targets.retain(|target| target.peer_id.is_some());
        if self.unasked_targets.is_empty() {
            self.start_lookup(now);
        }
        self.advance_children(now);
    }

    fn hedge_calls(&mut self, now: BootTime) {
        let is_timed_out = |call: &PendingCall| {
            let timeout =
                if call.target.peer_id.is_some() { CALL_TIMEOUT } else { RELAY_CALL_TIMEOUT };
            now - call.started_at >= timeout
                && self.router.classify_delay(now, call, self.class, self.key) != DelayCause::Queued
        };
        for call in self.calls.cancel_calls(is_timed_out) {
            self.router.record_failure(now, call.target);
        }
        let hedge_count = self.hedge_timer.poll_hedge_count(now, self.calls.iter_pending());
        if hedge_count == 0 {
            return;
        }
        self.is_backing_off = false;
        self.failed_targets.clear();
        let pending_voters = self.calls.iter_pending().filter(|call| call.target.peer_id.is_some());
        if pending_voters.count() > 1 || self.unasked_targets.is_empty() {
            self.start_lookup(now);
        }
        if self.unasked_targets.is_empty() {
            self.queue_voters(self.router.list_voters(self.key));
        }
        if self.delivery_count == 0 && now - self.started_at >= EXISTENCE_CHECK_DELAY {
            self.start_existence_check(now);
        }
        for _ in 0..hedge_count {
            self.ask_healthiest_target(now);
        }
    }
}

fn get_call_class(request: &IndexRequest) -> CallClass {
    match request {
        IndexRequest::Query { consistency: Consistency::Tentative, .. } => {
            CallClass::TentativeIndexRead
        }
        IndexRequest::Query { .. } => CallClass::IndexRead,
        _ => CallClass::IndexWrite,
    }
}

impl Procedure for IndexCall {
    type Outcome = Result<IndexResponse, RoutingError>;

    fn handle_response(
        &mut self,
        now: BootTime,
        call_id: CallId,
        result: Result<Response, CallError>,
    ) {
        if self.calls.is_finished() {
            return;
        }
        let Some(call) = self.calls.complete_call(call_id) else {
            if let Some(existence_check) = &mut self.existence_check {
                existence_check.handle_response(now, call_id, result.clone());
            }
            if let Some(lookup) = &mut self.lookup {
                lookup.handle_response(now, call_id, result);
            }
            return self.advance_children(now);
        };
        let is_refusal = match &result {
            Ok(Response::Index(response)) => response.result != Err(IndexError::NotVoter),
            result => matches!(result, Ok(Response::Failed(_))),
        };
        let cause = match result {
            Ok(Response::Relayed { response, voters }) => {
                self.router.set_voters(now, self.key, voters);
                return self.handle_answer(now, call, response);
            }
            Ok(Response::Location(location)) if call.target.peer_id.is_none() => {
                return self.queue_named_relays(now, call.target, location);
            }
            Ok(_) if call.target.peer_id.is_none() => {
                // The lookup of the voters then uses this connection, and waits if it is slow.
                self.router.record_answer(now, call, self.class, self.key);
                return self.abandon_relays(now);
            }
            Err(CallError::Rejected(_)) if call.target.peer_id.is_none() => {
                return self.abandon_relays(now);
            }
            Ok(Response::Index(response)) => match response.result {
                Err(error @ IndexError::Unavailable(_)) => {
                    self.last_refusal.insert(error.to_string()).clone()
                }
                Err(error @ (IndexError::NotVoter | IndexError::Refused(_))) => {
                    self.delivery_count -= 1;
                    if error != IndexError::NotVoter {
                        self.last_refusal = Some(error.to_string());
                    } else {
                        self.handle_former_voter(now);
                    }
                    error.to_string()
                }
                _ => return self.handle_answer(now, call, response),
            },
            Ok(Response::Denied(cause)) => {
                self.delivery_count -= 1;
                self.handle_refusal(RoutingError::Denied(cause.clone()));
                cause
            }
            Ok(Response::Failed(cause)) => {
                self.delivery_count -= 1;
                cause
            }
            Ok(_) => "the reply is not an index response".to_owned(),
            Err(error) => {
                if matches!(error, CallError::Rejected(_)) {
                    self.rejecting_targets.insert(call.target);
                }
                self.delivery_count -= usize::from(!matches!(error, CallError::Lost(_)));
                error.to_string()
            }
        };
        if self.calls.is_finished() {
            return;
        }
        if let Some(error) = self.existence_error.take_if(|_| self.delivery_count == 0) {
            return self.finish(Err(error));
        }
        self.handle_target_failure(now, call.target, cause, is_refusal);
        self.advance_children(now);
    }

    fn handle_timeout(&mut self, now: BootTime) {
        if self.calls.is_finished() {
            return;
        }
        if let Some(lookup) = &mut self.lookup {
            lookup.handle_timeout(now);
        }
        if let Some(existence_check) = &mut self.existence_check {
            existence_check.handle_timeout(now);
        }
        if self.hedge_timer.due_at <= now && now < self.deadline {
            self.hedge_calls(now);
        }
        self.advance_children(now);
    }

    fn poll_timeout(&self) -> Option<BootTime> {
        let deadlines = [
            (!self.calls.is_finished()).then_some(self.hedge_timer.due_at.min(self.deadline)),
            self.lookup.as_ref().and_then(Lookup::poll_timeout),
            self.existence_check.as_deref().and_then(Self::poll_timeout),
        ];
        deadlines.into_iter().flatten().min()
    }

    fn poll_output(&mut self) -> Option<Output<Self::Outcome>> {
        self.calls.poll_output()
    }
}
