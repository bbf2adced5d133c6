//! A driver for tests, which runs a procedure in virtual time against scripted peers.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use heronfs_proto::control::{CallError, Request, Response, Target};
use heronfs_proto::{BootTime, Contact, PeerId, RingKey};

use crate::{CallId, Output, Procedure};

/// The default delay of a result.
pub const ROUND_TRIP: Duration = Duration::from_millis(1);

/// The delay and the result of a call.
pub type DelayedResult = (Duration, Result<Response, CallError>);

/// Returns the contact of the test peer `index`. The IDs are spread over the ring.
pub fn build_contact(index: u16) -> Contact {
    let position = RingKey::from_parts(&[&index.to_be_bytes()]);
    let address = SocketAddr::from(([127, 0, 0, 1], index));
    Contact { peer_id: PeerId(u128::from(position.0) << 64), address }
}

/// A virtual clock, and the calls of one procedure at a time.
#[derive(Debug, Default)]
pub struct ScriptedDriver {
    /// The virtual time.
    pub now: BootTime,
    /// Every call so far.
    pub calls: Vec<(Target, Request)>,
    pending: BTreeSet<CallId>,
    results: BTreeMap<(BootTime, CallId), Result<Response, CallError>>,
}

impl ScriptedDriver {
    /// Runs `procedure` to its end. `answer` gives the result of each call, or `None` for silence.
    pub fn run_procedure<P: Procedure>(
        &mut self,
        mut procedure: P,
        mut answer: impl FnMut(BootTime, Target, &Request) -> Option<Result<Response, CallError>>,
    ) -> P::Outcome {
        loop {
            if let Some(outcome) = self.run_step(&mut procedure, &mut answer) {
                return outcome;
            }
        }
    }

    /// Applies the outputs of `procedure`, and then delivers one result or timeout. Panics if it
    /// breaks the contract of [`Procedure`].
    pub fn run_step<P: Procedure>(
        &mut self,
        procedure: &mut P,
        mut answer: impl FnMut(BootTime, Target, &Request) -> Option<Result<Response, CallError>>,
    ) -> Option<P::Outcome> {
        self.run_step_with_delays(procedure, |now, target, request| {
            Some((ROUND_TRIP, answer(now, target, request)?))
        })
    }

    /// Like [`Self::run_step`], but `answer` also gives the delay of each result.
    pub fn run_step_with_delays<P: Procedure>(
        &mut self,
        procedure: &mut P,
        mut answer: impl FnMut(BootTime, Target, &Request) -> Option<DelayedResult>,
    ) -> Option<P::Outcome> {
        while let Some(output) = procedure.poll_output() {
            match output {
                Output::Call { call_id, target, request } => {
                    assert!(self.pending.insert(call_id), "{call_id:?} is in use");
                    let result = answer(self.now, target, &request);
                    self.results.extend(
                        result.map(|(delay, result)| ((self.now + delay, call_id), result)),
                    );
                    self.calls.push((target, request));
                }
                Output::Cancel(call_id) => {
                    assert!(self.pending.remove(&call_id), "{call_id:?} is not pending");
                    self.results.retain(|(_, id), _| *id != call_id);
                }
                Output::Finished(outcome) => {
                    assert!(self.pending.is_empty(), "{:?} were not cancelled", self.pending);
                    assert!(
                        procedure.poll_output().is_none() && procedure.poll_timeout().is_none()
                    );
                    return Some(outcome);
                }
            }
        }
        let deadline = procedure.poll_timeout().expect("a running procedure has a deadline");
        match self.results.first_entry().filter(|entry| entry.key().0 <= deadline) {
            Some(entry) => {
                let ((arrival, call_id), result) = entry.remove_entry();
                self.now = arrival;
                self.pending.remove(&call_id);
                procedure.handle_response(self.now, call_id, result);
            }
            None => {
                self.now = self.now.max(deadline);
                procedure.handle_timeout(self.now);
                assert!(procedure.poll_timeout().is_none_or(|next| next > self.now), "busy loop");
            }
        }
        None
    }
}
