//! Dispatches the messages of one group.

use std::cmp::Ordering;

use heronfs_proto::consensus::{
    Availability, Generation, MemberState, MessageBody, RaftMessageKind, RelayedBody,
};
use heronfs_proto::index::IndexError;

use super::Group;
use crate::context::{Context, Sender};
use crate::database::StorageResult;
use crate::instance::Instance;
use crate::leader::{Leader, Origin};
use crate::recovery::ancestry::Ancestry;
use crate::recovery::conflicts::{LogSummary, has_conflict};

impl Group {
    pub(super) fn get_leader_mut(&mut self) -> Option<&mut Leader> {
        self.instance.as_mut()?.leader.as_deref_mut()
    }

    pub(super) fn send_state(&self, context: &mut Context, recipient: Sender) {
        context.send_reply(recipient, RelayedBody::State(self.describe_state(context)));
    }

    /// Returns whether the local log conflicts with that of the sender of `body`.
    fn has_conflicting_log(
        &self,
        context: &Context,
        epochs: &[u64],
        ancestry: &Ancestry,
        body: &MessageBody,
    ) -> bool {
        let (other, ordering) = match body {
            MessageBody::Poll(state) | MessageBody::State(state) => {
                let [own, other] = [self.store().get_position(), state.position]
                    .map(|position| Some(Generation::from_term(position?.term)));
                (LogSummary::new(epochs, ancestry, state), own.cmp(&other))
            }
            MessageBody::Join { configuration, .. } | MessageBody::Remove { configuration } => {
                let position = Some(configuration.position);
                (LogSummary { epochs, ancestry, position, last_write: None }, Ordering::Equal)
            }
            _ => return has_conflict(&context.epochs, epochs, Ordering::Equal),
        };
        let own =
            LogSummary::new(&context.epochs, &context.ancestry, &self.store().describe_state());
        has_conflict(own.epochs, epochs, ordering)
            || own.lacks_write_of(&other)
            || other.lacks_write_of(&own)
    }

    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        sender: Sender,
        epochs: &[u64],
        ancestry: Ancestry,
        body: MessageBody,
    ) -> StorageResult {
        if self.has_conflicting_log(context, epochs, &ancestry, &body) {
            self.handle_conflict(context, sender, epochs, &body);
            return Ok(());
        }
        let (now, own_id) = (context.now, self.member_id);
        if self.store().has_log() {
            self.early_poll = None;
        } else if matches!(body, MessageBody::Poll(_) | MessageBody::Seal { .. }) {
            self.early_poll = context.host.history.record_poll(now, self.early_poll);
        }
        if let (MessageBody::Poll(state) | MessageBody::State(state), Some(instance)) =
            (&body, &mut self.instance)
        {
            instance.consider_takeover(
                context,
                sender,
                state,
                matches!(body, MessageBody::Poll(_)),
            );
        }
        match body {
            MessageBody::Raft(message) => {
                let generation = Generation::from_term(message.term);
                match &mut self.instance {
                    Some(instance)
                        if message.to == own_id && instance.node.get_generation() == generation =>
                    {
                        instance.handle_raft_message(context, sender, message);
                    }
                    _ if matches!(
                        message.kind,
                        RaftMessageKind::Heartbeat | RaftMessageKind::Append
                    ) =>
                    {
                        self.send_state(context, sender);
                    }
                    _ => {}
                }
            }
            MessageBody::Ping => {
                let leader = self.get_leader_mut();
                if !leader
                    .is_some_and(|leader| leader.followers.request_heartbeat(now, sender.member_id))
                    && sender.member_id != own_id
                {
                    self.send_state(context, sender);
                }
            }
            MessageBody::SuspectLeader => {
                if let Some(Instance { monitor, leader: None, .. }) = &mut self.instance {
                    monitor.handle_suspicion(now);
                    monitor.probe_follower(context, sender.contact);
                }
            }
            MessageBody::ReadIndexRequest { token } => {
                if let Some(leader) = self.get_leader_mut() {
                    leader.proposals.queue_read_index(Origin { sender, token });
                }
            }
            MessageBody::Forward { token, identity, request } => {
                let origin = Origin { sender, token };
                match &mut self.instance {
                    Some(Instance { node, leader: Some(leader), .. }) => {
                        leader.queue_request(context, node, origin, identity, request)
                    }
                    _ => origin.reply(context, IndexError::NotVoter.into()),
                }
            }
            MessageBody::ReadIndexReply { member_id, token, index } if member_id == own_id => {
                self.requests.handle_read_index(token, index);
            }
            MessageBody::ForwardReply { member_id, token, response } if member_id == own_id => {
                self.requests.handle_forward_reply(context, token, response);
            }
            MessageBody::Poll(state) => {
                self.send_state(context, sender);
                self.handle_state(context, sender, state);
            }
            MessageBody::Invite => self.send_state(context, sender),
            MessageBody::State(state) => self.handle_state(context, sender, state),
            MessageBody::Join { member_id, configuration, diverged_position, checked_position }
                if member_id == own_id =>
            {
                self.join(
                    context,
                    sender,
                    configuration,
                    (epochs, ancestry),
                    diverged_position,
                    checked_position,
                )?;
            }
            MessageBody::Remove { configuration } => {
                self.handle_removal(context, configuration, (epochs, ancestry))?
            }
            MessageBody::NoReplacement => self.has_no_replacement = true,
            MessageBody::Seal { generation, is_confirmation } => {
                self.handle_seal(context, sender, generation, is_confirmation)?;
            }
            MessageBody::Promise { is_confirmation, state } => {
                if let Some(recovery) = &mut self.recovery {
                    recovery.handle_promise(sender, is_confirmation, &state);
                }
            }
            MessageBody::SnapshotPage(page) if page.member_id == own_id => {
                if let Some(instance) = &mut self.instance {
                    instance.handle_snapshot_page(context, sender, page)?;
                }
            }
            MessageBody::CatchUp { generation, message } => {
                if let Some(instance) = &mut self.instance
                    && instance.node.get_generation() == generation
                {
                    instance.handle_catch_up(context, sender, message)?;
                }
            }
            MessageBody::FindCopy => {
                let has_copy = self.store().has_log() || self.store().spare_copy().is_some();
                if has_copy && context.host.availability == Availability::Available {
                    context.send(sender.contact, MessageBody::HasCopy);
                }
            }
            MessageBody::HasCopy => {
                if let Some(leader) = self.get_leader_mut() {
                    leader.membership.record_copy(sender.contact.peer_id);
                }
            }
            MessageBody::SnapshotAck { transfer_id, next_sequence } => {
                if let Some(leader) = self.get_leader_mut() {
                    leader.handle_snapshot_ack(now, sender, transfer_id, next_sequence);
                }
            }
            // The service unwraps it.
            MessageBody::Relay { .. } => {}
            // These are for an earlier incarnation.
            MessageBody::ReadIndexReply { .. }
            | MessageBody::ForwardReply { .. }
            | MessageBody::Join { .. }
            | MessageBody::SnapshotPage(_) => {}
        }
        Ok(())
    }

    fn handle_state(&mut self, context: &mut Context, sender: Sender, state: MemberState) {
        let peer_id = sender.contact.peer_id;
        if peer_id == context.local.peer_id {
            return;
        }
        self.yield_to_later_generation(context, &state);
        if let Some(instance) = &mut self.instance {
            if let Some(leader) = &mut instance.leader {
                leader.handle_state(context, &instance.node, sender, &state);
            } else if state.leader.is_none_or(|leader| leader.peer_id != peer_id) {
                // If the sender was the leader, it has restarted or stepped down.
                instance.handle_down_hint(context.now, peer_id);
            }
        }
        if let Some(recovery) = &mut self.recovery {
            recovery.handle_state(context.now, sender, state);
        }
    }
}
