//! Log positions and the membership of an index group.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Contact, PeerId};

/// The low bits of a term count elections; the high bits are its [`Generation`].
const ELECTION_BITS: u32 = 24;

/// Identifies one Raft instance of a group. Each recovery starts a greater one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Generation(pub u64);

impl Generation {
    /// Returns the generation that contains `term`.
    pub fn from_term(term: u64) -> Self {
        Self(term >> ELECTION_BITS)
    }

    /// Returns the least term of the generation.
    pub fn first_term(self) -> u64 {
        self.0 << ELECTION_BITS
    }
}

/// Identifies a log entry. Of two logs, the one with the greater last position is the better.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogPosition {
    /// The term. Terms increase across generations.
    pub term: u64,
    /// The index.
    pub index: u64,
}

/// The Raft ID of one incarnation of a peer in one group. It is random and never 0, and is replaced
/// whenever the peer may have lost state: at each process start and after a storage error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberId(#[serde(with = "postcard::fixint::le")] pub u64);

/// Members of a group. A peer appears at most once.
pub type Members = BTreeMap<MemberId, Contact>;

/// The membership of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// The log entry that introduced the configuration.
    pub position: LogPosition,
    /// The voters.
    pub voters: Members,
    /// The previous voters during a joint consensus, and otherwise empty.
    pub outgoing_voters: Members,
    /// Members that receive the log and do not vote.
    pub learners: Members,
}

impl Configuration {
    /// Returns the sets in each of which a quorum needs a majority.
    pub fn list_voter_sets(&self) -> impl Iterator<Item = &Members> {
        [&self.voters, &self.outgoing_voters].into_iter().filter(|voters| !voters.is_empty())
    }

    /// Returns the voters of both sets, each once.
    pub fn list_voters(&self) -> impl Iterator<Item = (MemberId, Contact)> {
        let outgoing = self.outgoing_voters.iter().filter(|(id, _)| !self.voters.contains_key(id));
        self.voters.iter().chain(outgoing).map(|(id, contact)| (*id, *contact))
    }

    /// Returns the voters, then the learners.
    pub fn list_members(&self) -> impl Iterator<Item = (MemberId, Contact)> {
        self.list_voters().chain(self.learners.iter().map(|(id, contact)| (*id, *contact)))
    }

    /// Returns the contact of a voter or a learner.
    pub fn get_contact(&self, member_id: MemberId) -> Option<Contact> {
        let sets = [&self.voters, &self.outgoing_voters, &self.learners];
        sets.into_iter().find_map(|members| members.get(&member_id).copied())
    }

    /// Returns whether `member_id` is a voter in either set.
    pub fn is_voter(&self, member_id: MemberId) -> bool {
        self.list_voter_sets().any(|voters| voters.contains_key(&member_id))
    }

    /// Returns whether any incarnation of `peer_id` is a voter in either set.
    pub fn has_voter_on(&self, peer_id: PeerId) -> bool {
        self.list_voters().any(|(_, contact)| contact.peer_id == peer_id)
    }

    /// Returns whether the voters that satisfy `predicate` are a majority of each set.
    pub fn has_quorum(&self, predicate: impl Fn(MemberId) -> bool) -> bool {
        self.list_voter_sets()
            .all(|voters| voters.keys().filter(|id| predicate(**id)).count() > voters.len() / 2)
    }
}
