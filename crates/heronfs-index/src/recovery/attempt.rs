//! One attempt to found a generation: a round of seals, and a round that confirms them.
//!
//! The second round proves that at one instant, its start, every peer of the quorum was alive and
//! sealed at exactly this generation. Without it, a peer could promise two proposers, losing its
//! first promise with its disk, and both would count it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use heronfs_proto::consensus::{Generation, MemberId, MemberState, MessageBody, RelayedBody};
use heronfs_proto::{BootTime, Contact, PeerId};

use super::quorum::{QUORUM_RULE, QuorumReply, has_recovery_quorum};
use crate::context::{Context, Sender};
use crate::store::Store;

/// The interval between repeats of an unanswered request.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// How long the first round waits for the other polled peers once it has a quorum. The timeout
/// grows through this range with the fsync latency.
const STRAGGLER_TIMEOUT: Range<Duration> = Duration::from_millis(200)..Duration::from_secs(1);
/// The same for the time after which an attempt is abandoned.
const ATTEMPT_TIMEOUT: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(30);

/// A promise waits for the running fsync and for its own, and each may take twice `sync_latency`.
pub(super) fn get_attempt_timeout(sync_latency: Duration) -> Duration {
    (ATTEMPT_TIMEOUT.start + 4 * sync_latency).min(ATTEMPT_TIMEOUT.end)
}

/// The state of an [`Attempt`].
pub(super) enum AttemptStatus {
    Running,
    Failed,
    /// The proposer may found the generation with these incarnations.
    Decided(BTreeMap<PeerId, QuorumReply>),
}

/// The proposer's state. The proposer is one of the recipients, and its own log is the value.
#[derive(Debug)]
pub(super) struct Attempt {
    pub(super) generation: Generation,
    /// A forced attempt needs no quorum.
    pub(super) is_forced: bool,
    recipients: Vec<Contact>,
    /// A repeated request also goes through one of these that has answered.
    relays: Vec<Contact>,
    /// The incarnations that may count without a log.
    empty_ids: BTreeSet<MemberId>,
    promises: BTreeMap<PeerId, QuorumReply>,
    /// Present in the second round, when `promises` no longer changes.
    confirmations: Option<BTreeMap<PeerId, QuorumReply>>,
    quorum_since: Option<BootTime>,
    next_retry: BootTime,
    start: BootTime,
}

impl Attempt {
    pub(super) fn new(
        now: BootTime,
        generation: Generation,
        is_forced: bool,
        replies: &BTreeMap<PeerId, QuorumReply>,
        relays: Vec<Contact>,
    ) -> Self {
        let empty_replies = replies.values().filter(|reply| reply.can_count_as_empty);
        Self {
            generation,
            is_forced,
            relays,
            recipients: replies.values().map(|reply| reply.contact).collect(),
            empty_ids: empty_replies.map(|reply| reply.member_id).collect(),
            promises: BTreeMap::new(),
            confirmations: None,
            quorum_since: None,
            next_retry: now,
            start: now,
        }
    }

    pub(super) fn handle_promise(
        &mut self,
        sender: Sender,
        is_confirmation: bool,
        state: &MemberState,
    ) {
        let Sender { member_id, contact, .. } = sender;
        let mut reply = QuorumReply::new(sender, state);
        reply.can_count_as_empty &= self.empty_ids.contains(&member_id);
        let promised_id = self.promises.get(&contact.peer_id).map(|promise| promise.member_id);
        let replies = match (&mut self.confirmations, is_confirmation) {
            _ if state.promised != self.generation => return,
            (None, false) => &mut self.promises,
            (Some(confirmations), true) if promised_id == Some(member_id) => confirmations,
            _ => return,
        };
        replies.insert(contact.peer_id, reply);
    }

    pub(super) fn poll_status(
        &mut self,
        context: &mut Context,
        store: &Store,
        sync_latency: Duration,
        delay: Duration,
    ) -> AttemptStatus {
        let timeout = get_attempt_timeout(sync_latency);
        let Some(configuration) = store.get_last_configuration() else {
            return AttemptStatus::Failed;
        };
        if context.is_due(self.start + timeout) || store.record().promised > self.generation {
            return AttemptStatus::Failed;
        }
        let replies = self.confirmations.as_ref().unwrap_or(&self.promises);
        // Once the proposer has sealed itself, its log no longer changes.
        let has_quorum = replies.contains_key(&context.local.peer_id)
            && (self.is_forced
                || has_recovery_quorum(
                    configuration,
                    store.log().get_last_position(),
                    replies,
                    QUORUM_RULE,
                ));
        if has_quorum && self.confirmations.is_some() {
            return AttemptStatus::Decided(std::mem::take(&mut self.promises));
        }
        let straggler_timeout = if self.is_forced {
            timeout / 2
        } else {
            (STRAGGLER_TIMEOUT.start + sync_latency).min(STRAGGLER_TIMEOUT.end)
        };
        if has_quorum
            && (replies.len() == self.recipients.len()
                || context
                    .is_due(*self.quorum_since.get_or_insert(context.now) + straggler_timeout))
        {
            self.recipients = self.promises.values().map(|promise| promise.contact).collect();
            (self.confirmations, self.next_retry) = (Some(BTreeMap::new()), context.now);
        }
        if context.poll_interval(&mut self.next_retry, RETRY_INTERVAL + delay) {
            let replies = self.confirmations.as_ref().unwrap_or(&self.promises);
            let (generation, is_confirmation) = (self.generation, self.confirmations.is_some());
            let mut relays = self.relays.clone();
            relays.retain(|relay| replies.contains_key(&relay.peer_id));
            for contact in
                self.recipients.iter().filter(|contact| !replies.contains_key(&contact.peer_id))
            {
                context.send(*contact, MessageBody::Seal { generation, is_confirmation });
                context.send_through_any(
                    &relays,
                    *contact,
                    RelayedBody::Seal { generation, is_confirmation },
                );
            }
        }
        AttemptStatus::Running
    }
}
