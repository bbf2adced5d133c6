//! The rules of recovery, as pure functions. The model check uses the same quorum rule.

use std::collections::{BTreeMap, BTreeSet};

use heronfs_proto::consensus::{
    Configuration, LogPosition, MIN_VOTER_COUNT, MemberId, MemberState, Members, TARGET_VOTER_COUNT,
};
use heronfs_proto::{Contact, PeerId};

use crate::context::Sender;

/// The number of old or empty disks that a recovery tolerates.
pub const TOLERATED_DISK_COUNT: usize = 2;

/// The parameters of [`has_recovery_quorum`]. Only the model check uses smaller ones.
#[derive(Clone, Copy, Debug)]
pub struct QuorumRule {
    /// The number of old or empty disks to tolerate.
    pub tolerated_disk_count: usize,
    /// The least number of voters at which none can have a substitute.
    pub full_voter_count: usize,
}

pub(crate) const QUORUM_RULE: QuorumRule =
    QuorumRule { tolerated_disk_count: TOLERATED_DISK_COUNT, full_voter_count: TARGET_VOTER_COUNT };

/// What a recovery counts of one peer's reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct QuorumReply {
    /// The incarnation that replied.
    pub member_id: MemberId,
    /// Its contact.
    pub contact: Contact,
    /// The end of its log or the configuration that removed it, or `None` if it has no state.
    pub position: Option<LogPosition>,
    /// Whether it stores a log, and can store a promise.
    pub has_log: bool,
    /// Whether only a bad disk explains that `has_log` is false. A peer in good health also lacks
    /// the log of a group that does not need it, and of a deleted volume.
    pub can_count_as_empty: bool,
    /// Whether it may be a substitute. A peer that has moved to an address says nothing of its voter.
    pub is_at_first_address: bool,
}

impl QuorumReply {
    pub(super) fn new(sender: Sender, state: &MemberState) -> Self {
        let MemberState { position, is_at_first_address, .. } = *state;
        // An import does not repair the disk that has lost the log.
        let has_own_log = state.applied.index > 0 && !state.is_imported;
        Self {
            member_id: sender.member_id,
            contact: sender.contact,
            position,
            has_log: has_own_log && !state.has_failed_disk,
            can_count_as_empty: !state.has_seen_large_cluster || has_own_log,
            is_at_first_address,
        }
    }
}

/// Returns whether `contact` may answer for one of `voters`, as that voter with an empty disk.
///
/// A wiped peer returns with a new ID at its old address. A smaller group has every peer of its
/// cluster, so a peer outside it is new. In a larger cluster, DHCP gives the address of a voter
/// that is off to other peers, and each of those would count as one of the tolerated disks.
fn is_substitute(voters: &Members, contact: Contact) -> bool {
    voters.len() < TARGET_VOTER_COUNT
        && voters.values().all(|voter| voter.peer_id != contact.peer_id)
        && voters.values().any(|voter| voter.address == contact.address)
}

/// Returns the reply of each of `voters` that has one: its own, or else that of a substitute.
pub fn match_replies(
    voters: &Members,
    replies: &BTreeMap<PeerId, QuorumReply>,
) -> BTreeMap<MemberId, QuorumReply> {
    let substitutes = replies
        .values()
        .filter(|reply| reply.is_at_first_address && is_substitute(voters, reply.contact));
    let mut substitutes: BTreeMap<_, _> = substitutes
        .map(|reply| (reply.contact.address, QuorumReply { has_log: false, ..*reply }))
        .collect();
    let match_voter = |(member_id, voter): (&MemberId, &Contact)| {
        let own_reply = replies.get(&voter.peer_id).copied();
        Some((*member_id, own_reply.or_else(|| substitutes.remove(&voter.address))?))
    };
    voters.iter().filter_map(match_voter).collect()
}

/// Returns the size of a quorum of `voter_count` voters that tolerates `bad_disk_count` bad disks.
pub(crate) fn count_required_replies(voter_count: usize, bad_disk_count: usize) -> usize {
    let count = (voter_count.div_ceil(2) + bad_disk_count).max(voter_count / 2 + 1);
    count.max(MIN_VOTER_COUNT).min(voter_count)
}

/// Returns whether `replies` prove that a log which ends at `position`, and whose last
/// configuration is `configuration`, contains every committed entry.
///
/// The quorum is a majority, and shares a voter with a current disk with every other majority.
/// Each voter that may have an old disk raises it by one, up to the tolerated number. That is a voter
/// that has restarted, and in a small group any voter, because a substitute may have answered for it.
///
/// A reply without a log takes one of the tolerated disks, so it must come from a disk that is
/// still bad. Only a small cluster can know that: its groups add every peer, which then has a log.
pub fn has_recovery_quorum(
    configuration: &Configuration,
    position: LogPosition,
    replies: &BTreeMap<PeerId, QuorumReply>,
    rule: QuorumRule,
) -> bool {
    let QuorumRule { tolerated_disk_count, full_voter_count } = rule;
    let has_quorum = |voters: &Members| {
        let (mut counted, without_log): (Vec<QuorumReply>, _) =
            match_replies(voters, replies).into_values().partition(|reply| reply.has_log);
        let empty = without_log.into_iter().filter(|reply| reply.can_count_as_empty);
        counted.extend(empty.take(tolerated_disk_count));
        let suspect_count = counted
            .iter()
            .filter(|reply| {
                voters.len() < full_voter_count || !voters.contains_key(&reply.member_id)
            })
            .count();
        counted.len()
            >= count_required_replies(voters.len(), suspect_count.min(tolerated_disk_count))
    };
    // A forced recovery can leave one or two voters, all of whose disks may be old.
    let peer_ids: BTreeSet<_> = configuration.list_voters().map(|(_, it)| it.peer_id).collect();
    peer_ids.len() >= MIN_VOTER_COUNT
        && replies.values().all(|reply| reply.position <= Some(position))
        && configuration.list_voter_sets().all(has_quorum)
}

/// Returns the first configuration of a new generation: the voters of `last`, each replaced by
/// the incarnation that has answered for it in `promises`, if one has.
pub(crate) fn build_founding_configuration(
    last: &Configuration,
    position: LogPosition,
    promises: &BTreeMap<PeerId, QuorumReply>,
) -> Configuration {
    let update = |voters: &Members| {
        let promises = match_replies(voters, promises);
        let update_voter = |(member_id, contact): (&MemberId, &Contact)| {
            let promise = promises.get(member_id);
            promise.map_or((*member_id, *contact), |reply| (reply.member_id, reply.contact))
        };
        voters.iter().map(update_voter).collect()
    };
    let (voters, outgoing_voters) = (update(&last.voters), update(&last.outgoing_voters));
    Configuration { position, voters, outgoing_voters, learners: Members::new() }
}

/// Returns whether a reply from `contact` can count in a recovery of `configuration`.
pub(crate) fn is_counted(configuration: &Configuration, contact: Contact) -> bool {
    configuration.has_voter_on(contact.peer_id)
        || configuration.list_voter_sets().any(|voters| is_substitute(voters, contact))
}
