//! Conversions between the wire types and those of the `raft` crate.

use heronfs_proto::consensus::{
    Configuration, LogEntry, MemberId, Members, RaftMessage, RaftMessageKind as Kind,
};
use raft::eraftpb::{ConfState, Entry, EntryType, Message, MessageType};

const KINDS: [(Kind, MessageType); 9] = [
    (Kind::Append, MessageType::MsgAppend),
    (Kind::AppendResponse, MessageType::MsgAppendResponse),
    (Kind::Heartbeat, MessageType::MsgHeartbeat),
    (Kind::HeartbeatResponse, MessageType::MsgHeartbeatResponse),
    (Kind::PreVote, MessageType::MsgRequestPreVote),
    (Kind::PreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (Kind::Vote, MessageType::MsgRequestVote),
    (Kind::VoteResponse, MessageType::MsgRequestVoteResponse),
    (Kind::TimeoutNow, MessageType::MsgTimeoutNow),
];

pub(crate) fn to_raft_entry(index: u64, entry: LogEntry) -> Entry {
    let entry_type =
        if entry.is_configuration { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
    Entry { entry_type, term: entry.term, index, data: entry.data, ..Entry::default() }
}

pub(crate) fn from_raft_entry(entry: &Entry) -> LogEntry {
    let is_configuration = entry.entry_type == EntryType::EntryConfChangeV2;
    LogEntry { term: entry.term, is_configuration, data: entry.data.clone() }
}

/// Stores the number of a heartbeat in its context, which Raft copies into the response.
pub(crate) fn set_round(message: &mut Message, round: u64) {
    message.context = round.to_le_bytes().to_vec().into();
}

pub(crate) fn to_raft_message(from: MemberId, message: RaftMessage) -> Message {
    let (_, msg_type) = KINDS.into_iter().find(|(kind, _)| *kind == message.kind).expect("listed");
    let numbered_entries = message.entries.into_iter().zip(1..);
    let mut result = Message {
        msg_type,
        to: message.to.0,
        from: from.0,
        term: message.term,
        log_term: message.log_term,
        index: message.index,
        commit: message.commit,
        commit_term: message.commit_term,
        reject: message.reject,
        reject_hint: message.reject_hint,
        entries: numbered_entries
            .map(|(entry, offset)| to_raft_entry(message.index.saturating_add(offset), entry))
            .collect(),
        ..Message::default()
    };
    if message.kind == Kind::Heartbeat {
        set_round(&mut result, message.round);
    }
    result
}

/// Returns `None` for the kinds that do not cross the network in this form.
pub(crate) fn from_raft_message(message: &Message) -> Option<RaftMessage> {
    let (kind, _) = KINDS.into_iter().find(|(_, msg_type)| *msg_type == message.msg_type)?;
    Some(RaftMessage {
        kind,
        to: MemberId(message.to),
        term: message.term,
        log_term: message.log_term,
        index: message.index,
        commit: message.commit,
        commit_term: message.commit_term,
        reject: message.reject,
        reject_hint: message.reject_hint,
        round: message.context[..].try_into().map_or(0, u64::from_le_bytes),
        entries: message.entries.iter().map(from_raft_entry).collect(),
        group_time: None,
        lease_remainder: None,
    })
}

pub(crate) fn to_conf_state(configuration: &Configuration) -> ConfState {
    let list_ids = |members: &Members| members.keys().map(|member_id| member_id.0).collect();
    ConfState {
        voters: list_ids(&configuration.voters),
        voters_outgoing: list_ids(&configuration.outgoing_voters),
        learners: list_ids(&configuration.learners),
        ..ConfState::default()
    }
}
