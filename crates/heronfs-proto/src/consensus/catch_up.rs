//! The messages with which a member of a large group fetches the state from any of the voters.

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{LogEntry, LogPosition, MemberId, SnapshotMetadata};
use crate::Contact;

/// A message between two members of one generation. Feature level 3 introduces all of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant documents its fields")]
pub enum CatchUpMessage {
    /// From the leader, repeatedly: it cannot replicate its log to `member_id`, which must get the
    /// state up to at least `applied_index` from `voters`.
    Start { member_id: MemberId, applied_index: u64, voters: Vec<Contact> },
    /// To the leader: no voter has the entries that the sender needs.
    RequestSnapshot,
    /// From the leader to all members: each voter keeps its state after the entry `index` as a Raft
    /// snapshot for `member_id`.
    OpenSnapshot { member_id: MemberId, index: u64 },
    /// To a voter, repeatedly: asks for an `Offer`, and to keep the entries after `log_index` and the
    /// Raft snapshot at `snapshot_index`.
    Probe { log_index: u64, snapshot_index: Option<u64> },
    /// The answer to a `Probe`.
    Offer(CatchUpOffer),
    /// Asks for about `max_bytes` of records from the start of `range`, in the Raft snapshot at
    /// `snapshot_index`. With `should_split`, the rest may be divided for concurrent requests.
    GetRecords {
        request_id: u64,
        snapshot_index: u64,
        range: KeyRange,
        max_bytes: u32,
        should_split: bool,
    },
    /// The answer to `GetRecords`. `remaining_ranges` cover the keys that `data` does not.
    Records { request_id: u64, data: Bytes, remaining_ranges: Vec<KeyRange> },
    /// Asks for about `max_bytes` of the committed entries that follow `position`.
    GetEntries { position: LogPosition, max_bytes: u32 },
    /// The answer to `GetEntries`. The entries were committed in `term` or earlier. `is_last` says
    /// that the sender has applied no later one.
    Entries { position: LogPosition, entries: Vec<LogEntry>, term: u64, is_last: bool },
    /// The answer to `GetEntries` if the sender has not applied `position`, or no longer has its successor.
    NoEntries { position: LogPosition },
}

/// The keys of the state machine from `start`, and before `end` if there is one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "see the description of the type")]
pub struct KeyRange {
    pub start: Bytes,
    pub end: Option<Bytes>,
}

/// What a voter can send.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatchUpOffer {
    /// The indexes at which it can continue a log.
    pub log_indexes: RangeInclusive<u64>,
    /// The Raft snapshot that the `Probe` named, and the number of its records.
    pub snapshot: Option<(SnapshotMetadata, u64)>,
}
