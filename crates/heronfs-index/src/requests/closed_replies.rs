//! Holds back the answers of a closed volume, which say that it does not exist.
//!
//! If the volume has been deleted since, another one may have its name. So such an answer needs the
//! root group's confirmation that there was no deletion. Otherwise the group is freed instead.

use std::collections::VecDeque;

use heronfs_proto::index::{IndexError, IndexResponse, Reply};
use heronfs_proto::{BootTime, RingKey};

use super::PendingRequest;
use crate::context::{Context, Host};

#[derive(Debug, Default)]
pub(crate) struct ClosedReplies {
    /// Each request with its answer, and the time of that, oldest first.
    held: VecDeque<(PendingRequest, IndexResponse, BootTime)>,
    next_confirmation: BootTime,
}

fn reports_missing_volume(response: &IndexResponse) -> bool {
    let is_missing = |error: &IndexError| matches!(error, IndexError::NoSuchVolume(_));
    match &response.result {
        Ok(Reply::Outcomes(outcomes)) => {
            outcomes.first().is_some_and(|outcome| outcome.as_ref().is_err_and(is_missing))
        }
        result => result.as_ref().is_err_and(is_missing),
    }
}

impl ClosedReplies {
    pub(super) fn count_held(&self) -> usize {
        self.held.len()
    }

    /// Sends `response`, unless it needs a confirmation.
    pub(super) fn send_or_hold(
        &mut self,
        context: &mut Context,
        pending: PendingRequest,
        response: IndexResponse,
    ) {
        if reports_missing_volume(&response) && context.group_id.ring_key() != RingKey::root_group()
        {
            self.held.push_back((pending, response, context.now));
        } else {
            pending.caller.reply(context.host, response);
        }
    }

    /// Sends the answers from before `request_time`, at which the volume was not deleted.
    pub(crate) fn send_confirmed(&mut self, host: &mut Host, request_time: BootTime) {
        while let Some((pending, response, _)) = self.held.pop_front_if(|it| it.2 <= request_time) {
            pending.caller.reply(host, response);
        }
        self.next_confirmation = host.now;
    }

    /// Asks for the confirmation, and fails the requests that have timed out.
    pub(super) fn process_held(&mut self, context: &mut Context) {
        for (pending, response, time) in std::mem::take(&mut self.held) {
            if context.is_due(pending.deadline) {
                pending
                    .fail(context.host, "the volume is closed, and the root index is unavailable");
            } else {
                self.held.push_back((pending, response, time));
            }
        }
        if !self.held.is_empty() {
            context.request_volume_confirmation(&mut self.next_confirmation);
        }
    }

    /// Lets the callers look for the voters again. A closed volume has applied none of the requests.
    pub(super) fn return_all(&mut self, host: &mut Host) {
        for (pending, ..) in self.held.drain(..) {
            pending.caller.reply(host, IndexError::NotVoter.into());
        }
    }
}
