//! The hedged delivery of one request to an index group.

use std::time::Duration;

use heronfs_proto::control::{Answer, CallError, Request, Response, Subject};
use heronfs_proto::index::{Consistency, IndexError, IndexRequest, IndexResponse, Query, Reply};
use heronfs_proto::{BootTime, Contact, RingKey};

use crate::router::{Health, LatencyClass, MAX_HEDGE_DELAY};
use crate::{CallId, CallSet, Group, Lookup, Output, PendingCall, Procedure, Router, RoutingError};

/// A silent call is cancelled after this long, so that the voter is dialed again. A voter holds
/// a request for up to 5 s during an election.
const CALL_TIMEOUT: Duration = Duration::from_secs(6);
/// The status of blobs is polled over a new connection, and each hedge opens two more.
const MIN_POLL_HEDGE_DELAY: Duration = Duration::from_millis(100);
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
    /// The voters not yet asked in this round, the presumed leader first.
    unasked_voters: Vec<Contact>,
    /// The voters that failed since the last hedge. They are not asked again before the next one.
    failed_voters: Vec<Contact>,
    lookup: Option<Lookup>,
    next_lookup_at: BootTime,
    existence_check: Option<Box<IndexCall>>,
    may_start_existence_check: bool,
    /// The calls to voters, without those that are known not to have been sent.
    delivery_count: usize,
    last_error: Option<String>,
    /// The latest reason that a voter gave, which says more than a failed connection to another.
    last_refusal: Option<String>,
    hedge_delay: Duration,
    hedge_at: BootTime,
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
        let key = group.ring_key();
        let mut hedge_delay = router.get_hedge_delay(get_latency_class(&request));
        let mut unasked_voters = router.list_voters(key);
        // Every peer of the cluster polls this, and a follower can usually answer it alone.
        if matches!(request, IndexRequest::Query { query: Query::GetBlobStatuses(_), .. }) {
            router.order_followers_first(&mut unasked_voters);
            hedge_delay = hedge_delay.max(MIN_POLL_HEDGE_DELAY);
        }
        let mut call = Self {
            router: router.clone(),
            group,
            key,
            request,
            calls: CallSet::new(router),
            unasked_voters,
            failed_voters: Vec::new(),
            lookup: None,
            next_lookup_at: now,
            existence_check: None,
            may_start_existence_check: true,
            delivery_count: 0,
            last_error: None,
            last_refusal: None,
            hedge_delay,
            hedge_at: now + hedge_delay,
            started_at: now,
            deadline: now + timeout,
        };
        // A client that has used the group before dials the leader, which saves later requests
        // the forwarding hop.
        call.ask_voter(now, |health| health.max(Health::Unknown));
        call.advance(now);
        call
    }

    /// Cancels the pending calls and finishes with [`RoutingError::Unavailable`].
    pub fn abort(&mut self) {
        let obstacle = match (self.last_refusal.as_ref().or(self.last_error.as_ref()), &self.lookup)
        {
            (Some(error), _) => error.clone(),
            (None, _) if self.delivery_count > 0 => "no voter answered".to_owned(),
            (None, Some(lookup)) => lookup.describe_obstacle(),
            (None, None) => "no voter was found".to_owned(),
        };
        let cause = format!("{}: {obstacle}", self.group);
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

    /// Asks the first unasked voter whose `rank` is lowest, and returns its health.
    fn ask_voter(&mut self, now: BootTime, rank: impl Fn(Health) -> Health) -> Option<Health> {
        let healths =
            self.unasked_voters.iter().map(|&voter| self.router.get_health(now, voter.into()));
        let (index, health) = healths.enumerate().min_by_key(|&(_, health)| rank(health))?;
        let voter = self.unasked_voters.remove(index);
        let request = Request::Index { group: self.key, request: self.request.clone() };
        self.calls.start_call(now, voter.into(), request);
        self.delivery_count += 1;
        self.hedge_at = now + self.hedge_delay;
        Some(health)
    }

    /// Asks the healthiest voter, and a second one unless the first is known to be alive.
    fn ask_next_voters(&mut self, now: BootTime) {
        if self.ask_voter(now, |health| health).is_some_and(|health| health != Health::Responsive) {
            self.ask_voter(now, |health| health);
        }
    }

    /// Makes those of `voters` that are neither pending nor just failed the next to be asked.
    fn queue_voters(&mut self, mut voters: Vec<Contact>) {
        voters.retain(|&voter| {
            !self.failed_voters.contains(&voter)
                && self.calls.iter_pending().all(|call| call.target != voter.into())
        });
        self.unasked_voters.retain(|voter| !voters.contains(voter));
        self.unasked_voters.splice(..0, voters);
    }

    fn start_lookup(&mut self, now: BootTime) {
        if self.lookup.is_none() && self.next_lookup_at <= now {
            let backoff = ((now - self.started_at) / 4).min(MAX_LOOKUP_INTERVAL);
            self.next_lookup_at = now + backoff.max(self.hedge_delay);
            // One peer's list may be what failed, so a retry merges the lists of several.
            let answer_count = if self.last_error.is_some() { 3 } else { 1 };
            let (subject, timeout) = (Subject::Voters(self.key), self.deadline - now);
            self.lookup =
                Some(Lookup::with_answer_count(now, &self.router, subject, timeout, answer_count));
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
            Ok(Answer::Peers(mut voters)) if !voters.is_empty() => {
                self.router.set_voters(now, self.key, voters.clone());
                if self.delivery_count == 0 && self.last_error.is_none() {
                    self.router.order_followers_first(&mut voters);
                }
                self.queue_voters(voters);
            }
            Ok(_) => {
                let hint = match self.group {
                    Group::Root => "; a new cluster needs `heronfs bootstrap`",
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

    /// A refusal is the outcome only if no other voter can still apply the request.
    fn handle_refusal(&mut self, error: RoutingError) {
        if self.delivery_count == 0 || matches!(self.request, IndexRequest::Query { .. }) {
            self.finish(Err(error));
        } else {
            self.last_error = Some(error.to_string());
        }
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
                self.handle_refusal(RoutingError::VolumeNotFound(name));
            }
            Err(RoutingError::Unavailable { cause, .. }) if self.delivery_count == 0 => {
                self.last_error = Some(format!("no voter was found; {cause}"));
            }
            _ => {}
        }
    }

    /// Collects the outcomes of the children, and keeps a voter or a lookup busy.
    fn advance(&mut self, now: BootTime) {
        if self.calls.iter_pending().next().is_none() && self.unasked_voters.is_empty() {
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
        } else if self.calls.iter_pending().next().is_none() {
            self.ask_next_voters(now);
        }
    }

    fn handle_answer(&mut self, now: BootTime, call: PendingCall, response: IndexResponse) {
        self.router.record_reply(now, call.target);
        self.router.record_latency(get_latency_class(&self.request), now - call.started_at);
        for overtaken in self.calls.iter_pending() {
            if overtaken.started_at < call.started_at {
                self.router.record_failure(now, overtaken.target);
            }
        }
        let is_tentative =
            matches!(self.request, IndexRequest::Query { consistency: Consistency::Tentative, .. });
        if response.sequence > 0 && !is_tentative {
            self.router.record_sequence(now, self.key, response.sequence);
        }
        self.finish(Ok(response));
    }

    fn handle_voter_failure(&mut self, now: BootTime, call: PendingCall, cause: String) {
        self.router.record_failure(now, call.target);
        self.last_error = Some(format!("voter {}: {cause}", call.target.address));
        let address = call.target.address;
        self.failed_voters.extend(call.target.peer_id.map(|peer_id| Contact { peer_id, address }));
        self.ask_voter(now, |health| health);
    }

    fn hedge(&mut self, now: BootTime) {
        for call in self.calls.cancel_calls(|call| now - call.started_at >= CALL_TIMEOUT) {
            self.router.record_failure(now, call.target);
        }
        self.failed_voters.clear();
        if self.unasked_voters.is_empty() || self.calls.iter_pending().count() > 1 {
            self.start_lookup(now);
        }
        if self.unasked_voters.is_empty() {
            self.queue_voters(self.router.list_voters(self.key));
        }
        if self.delivery_count == 0 && now - self.started_at >= MAX_HEDGE_DELAY {
            self.start_existence_check(now);
        }
        self.hedge_delay = (self.hedge_delay * 3 / 2).min(MAX_HEDGE_DELAY);
        self.hedge_at = now + self.hedge_delay;
        self.ask_next_voters(now);
    }
}

fn get_latency_class(request: &IndexRequest) -> LatencyClass {
    match request {
        IndexRequest::Query { .. } => LatencyClass::IndexRead,
        _ => LatencyClass::IndexWrite,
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
            return self.advance(now);
        };
        let cause = match result {
            Ok(Response::Index(response)) => match response.result {
                Err(error @ IndexError::Unavailable(_)) => {
                    self.last_refusal.insert(error.to_string()).clone()
                }
                Err(error @ (IndexError::NotVoter | IndexError::Refused(_))) => {
                    self.delivery_count -= 1;
                    if error != IndexError::NotVoter {
                        self.last_refusal = Some(error.to_string());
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
                self.delivery_count -= usize::from(!matches!(error, CallError::Lost(_)));
                error.to_string()
            }
        };
        if !self.calls.is_finished() {
            self.handle_voter_failure(now, call, cause);
            self.advance(now);
        }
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
        if self.hedge_at <= now && now < self.deadline {
            self.hedge(now);
        }
        self.advance(now);
    }

    fn poll_timeout(&self) -> Option<BootTime> {
        let deadlines = [
            (!self.calls.is_finished()).then_some(self.hedge_at.min(self.deadline)),
            self.lookup.as_ref().and_then(Lookup::poll_timeout),
            self.existence_check.as_deref().and_then(Self::poll_timeout),
        ];
        deadlines.into_iter().flatten().min()
    }

    fn poll_output(&mut self) -> Option<Output<Self::Outcome>> {
        self.calls.poll_output()
    }
}
