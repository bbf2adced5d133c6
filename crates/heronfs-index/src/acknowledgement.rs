//! Limits a follower's acknowledgements to the entries that are on its disk.

use raft::eraftpb::{Message, MessageType};

/// The acknowledgement that waits for a sync.
#[derive(Debug, Default)]
pub(crate) struct Acknowledgements {
    /// Raft's latest response whose index is not yet durable.
    deferred: Option<Message>,
    /// The term and the index that were last sent on its behalf.
    last_sent: (u64, u64),
}

impl Acknowledgements {
    /// Removes from `messages` the acknowledgements beyond `durable_index`, and adds one for the
    /// part of the removed ones that has become durable. `term` is the current term.
    pub(crate) fn limit_messages(
        &mut self,
        messages: &mut Vec<Message>,
        term: u64,
        durable_index: u64,
    ) {
        let early_responses = messages.extract_if(.., |message| {
            message.msg_type == MessageType::MsgAppendResponse
                && !message.reject
                && message.index > durable_index
        });
        // The leader of a later term may have replaced the entries of an earlier response.
        let responses = self.deferred.take().into_iter().chain(early_responses);
        self.deferred = responses.filter(|it| it.term == term).max_by_key(|it| it.index);
        if let Some(response) = self.deferred.take_if(|response| response.index <= durable_index) {
            self.last_sent = (term, response.index);
            messages.push(response);
        } else if let Some(response) = &self.deferred
            && self.last_sent < (term, durable_index)
        {
            self.last_sent = (term, durable_index);
            messages.push(Message { index: durable_index, ..response.clone() });
        }
    }
}
