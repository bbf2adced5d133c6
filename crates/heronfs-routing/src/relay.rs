//! One peer's step of a recursive lookup.
//!
//! A client pays three round trips and a handshake for each peer that it contacts. A peer already
//! has connections to its neighbors, so it forwards a lookup in one round trip.

use std::iter;
use std::time::Duration;

use heronfs_proto::control::{CallError, Location, Request, Response, Subject};
use heronfs_proto::{BootTime, Contact, ExtraPositions};

use crate::hedging::MIN_HEDGE_DELAY;
use crate::{CallId, CallSet, Output, Procedure, Router};

/// The neighbors that are asked for a [`Request::Resolve`] at the start, and again at each hedge.
const PARALLEL_CALL_COUNT: usize = 2;
/// After this long the caller gets the nearest peers so far, and continues by itself. That costs it
/// many handshakes, so a ring that is merely slow must not reach this timeout.
const RELAY_TIMEOUT: Duration = Duration::from_secs(1);

/// The request that a [`Relay`] answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RelayMode {
    /// [`Request::Resolve`]: the nearest neighbor gets the same request, and the others get
    /// [`Request::Forward`]. If every path branched, the calls would grow exponentially with the
    /// hops, and most of all on an overloaded ring, where every hedge is due.
    Branching,
    /// [`Request::Forward`]: only the nearest neighbor is asked.
    SinglePath,
    /// Like [`Self::Branching`], at a storage peer whose lookup any index peer can continue.
    ToIndexPeers,
}

/// Forwards a lookup to neighbors that are nearer to the key, which bounds the hops.
///
/// The outcome is the local [`Location`] with the nearest peers of every reply, and with the first
/// answer that is not empty. An empty one is not relayed, because a lookup counts who gives one.
#[derive(Debug)]
pub struct Relay {
    subject: Subject,
    location: Location,
    /// The nearest contact first.
    unsent_calls: Vec<(Contact, Request)>,
    calls: CallSet<Location>,
    hedge_delay: Duration,
    hedge_at: BootTime,
    deadline: BootTime,
}

impl Relay {
    /// `location` is what the local peer knows of `subject`, and has no answer.
    pub fn new(
        now: BootTime,
        router: &Router,
        subject: Subject,
        mode: RelayMode,
        location: Location,
    ) -> Self {
        let get_distance = |contact| get_distance(subject, &location.extra_positions, contact);
        let is_nearer = |contact: &Contact| {
            mode == RelayMode::ToIndexPeers
                || get_distance(*contact) < get_distance(location.responder)
        };
        let (first_request, call_count) = match mode {
            RelayMode::Branching | RelayMode::ToIndexPeers => {
                (Request::Resolve(subject), usize::MAX)
            }
            RelayMode::SinglePath => (Request::Forward(subject), 1),
        };
        let requests = iter::once(first_request).chain(iter::repeat(Request::Forward(subject)));
        let contacts = location.nearest.iter().copied().filter(is_nearer);
        let unsent_calls = contacts.zip(requests).take(call_count).collect();
        let (calls, deadline) = (CallSet::new(router), now + RELAY_TIMEOUT);
        let mut relay = Self {
            subject,
            location,
            unsent_calls,
            calls,
            hedge_delay: MIN_HEDGE_DELAY,
            hedge_at: now,
            deadline,
        };
        relay.handle_timeout(now);
        relay
    }

    fn finish_if_settled(&mut self, now: BootTime) {
        if self.location.answer.is_some()
            || self.calls.iter_pending().next().is_none()
            || self.deadline <= now
        {
            self.calls.finish(self.location.clone());
        }
    }
}

fn get_distance(subject: Subject, extra_positions: &ExtraPositions, contact: Contact) -> u64 {
    extra_positions.get_positions(contact.peer_id).measure_distance(subject.ring_key())
}

impl Procedure for Relay {
    type Outcome = Location;

    fn handle_response(
        &mut self,
        now: BootTime,
        call_id: CallId,
        result: Result<Response, CallError>,
    ) {
        if self.calls.complete_call(call_id).is_none() {
            return;
        }
        if let Ok(Response::Location(reply)) = result {
            let Location { nearest, answer, zones, extra_positions, tiers, busy_ids, .. } =
                &mut self.location;
            let nearest_count = nearest.len();
            nearest.extend(reply.nearest);
            extra_positions.merge(reply.extra_positions);
            nearest.sort_by_cached_key(|&it| (get_distance(self.subject, extra_positions, it), it));
            nearest.dedup();
            nearest.truncate(nearest_count);
            (*zones, *tiers, *busy_ids) = (reply.zones, reply.tiers, reply.busy_ids);
            *answer = reply.answer.filter(|answer| !answer.is_empty());
        }
        self.finish_if_settled(now);
    }

    fn handle_timeout(&mut self, now: BootTime) {
        if !self.calls.is_finished() && self.hedge_at <= now && now < self.deadline {
            let call_count = self.unsent_calls.len().min(PARALLEL_CALL_COUNT);
            for (contact, request) in self.unsent_calls.drain(..call_count) {
                self.calls.start_call(now, contact.into(), request);
            }
            self.hedge_at =
                if self.unsent_calls.is_empty() { self.deadline } else { now + self.hedge_delay };
            self.hedge_delay *= 3;
        }
        self.finish_if_settled(now);
    }

    fn poll_timeout(&self) -> Option<BootTime> {
        (!self.calls.is_finished()).then_some(self.hedge_at.min(self.deadline))
    }

    fn poll_output(&mut self) -> Option<Output<Location>> {
        self.calls.poll_output()
    }
}
