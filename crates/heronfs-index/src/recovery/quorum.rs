//! The rules of recovery, as pure functions. The model check uses the same quorum rule.

use std::collections::{BTreeMap, BTreeSet};

use heronfs_proto::consensus::{Configuration, LogPosition, MIN_VOTER_COUNT, MemberId, Members};
use heronfs_proto::{Contact, PeerId};

/// The number of old or empty disks that a recovery tolerates.
pub const TOLERATED_DISK_COUNT: usize = 2;

/// What a recovery counts of one peer's reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct QuorumReply {
    /// The incarnation that replied.
    pub member_id: MemberId,
    /// Its contact.
    pub contact: Contact,
    /// The end of its log, or `None` if it has no state.
    pub position: Option<LogPosition>,
}

/// Returns whether `replies` prove that a log which ends at `position`, and whose last
/// configuration is `configuration`, contains every committed entry.
///
/// A voter that has restarted may have an old disk, so each one raises the quorum by one, up to
/// `tolerated_disk_count`, which only the model check sets below [`TOLERATED_DISK_COUNT`].
pub fn has_recovery_quorum(
    configuration: &Configuration,
    position: LogPosition,
    replies: &BTreeMap<PeerId, QuorumReply>,
    tolerated_disk_count: usize,
) -> bool {
    let has_quorum = |voters: &Members| {
        let replies = voters.values().filter_map(|contact| replies.get(&contact.peer_id));
        let (stateless, stateful): (Vec<&QuorumReply>, _) =
            replies.partition(|reply| reply.position.is_none());
        let counted: Vec<_> =
            stateful.into_iter().chain(stateless.into_iter().take(tolerated_disk_count)).collect();
        let restarted_count =
            counted.iter().filter(|reply| !voters.contains_key(&reply.member_id)).count();
        let required_count = voters.len() / 2 + 1 + restarted_count.min(tolerated_disk_count);
        counted.len() >= required_count.max(MIN_VOTER_COUNT).min(voters.len())
    };
    // A forced recovery can leave one or two voters, all of whose disks may be old.
    let peer_ids: BTreeSet<_> = configuration.list_voters().map(|(_, it)| it.peer_id).collect();
    peer_ids.len() >= MIN_VOTER_COUNT
        && replies.values().all(|reply| reply.position <= Some(position))
        && configuration.list_voter_sets().all(has_quorum)
}

/// Returns the first configuration of a new generation: the voters of `last` on the same peers,
/// each as the incarnation in `promises` if it has one there.
pub(crate) fn build_founding_configuration(
    last: &Configuration,
    position: LogPosition,
    promises: &BTreeMap<PeerId, QuorumReply>,
) -> Configuration {
    let update = |voters: &Members| {
        let update_voter = |(member_id, contact): (&MemberId, &Contact)| {
            let promise = promises.get(&contact.peer_id);
            promise.map_or((*member_id, *contact), |reply| (reply.member_id, reply.contact))
        };
        voters.iter().map(update_voter).collect()
    };
    let (voters, outgoing_voters) = (update(&last.voters), update(&last.outgoing_voters));
    Configuration { position, voters, outgoing_voters, learners: Members::new() }
}
