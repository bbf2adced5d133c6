//! The extra rules for the membership changes of a group with three voters.
//!
//! A recovery counts in the last configuration that its peers know, and two of them may have old or
//! empty disks. So during a change, a write must be on three peers of each set of voters, and so must
//! the change itself, and with it every earlier write, before the outgoing voters are released. In a
//! larger set a majority has that size. In a set of three it takes every peer.

use heronfs_proto::consensus::{Configuration, MIN_VOTER_COUNT, MemberId, Members};
use heronfs_proto::{BootTime, Contact};

use super::followers::Followers;
use crate::node::RaftNode;

/// Returns the sets of voters in `configuration` that have three.
pub(crate) fn list_sets_of_three(configuration: &Configuration) -> impl Iterator<Item = &Members> {
    configuration.list_voter_sets().filter(|voters| voters.len() == MIN_VOTER_COUNT)
}

fn is_new_peer(voters: &Members, contact: Contact) -> bool {
    voters.values().all(|voter| voter.peer_id != contact.peer_id)
}

/// Returns one of `voters` whose peer has no incarnation that satisfies `predicate`.
///
/// A peer whose data directory was wiped returns with a new ID, so a new peer at a voter's address
/// stands for that voter, which is then one of the two bad disks.
fn find_voter_without(
    node: &RaftNode,
    voters: &Members,
    predicate: impl Fn(MemberId) -> bool,
) -> Option<Contact> {
    let has_match = |voter: &Contact| {
        let mut members = node.configuration.list_members().filter(|(id, _)| predicate(*id));
        members.any(|(_, member)| {
            member.peer_id == voter.peer_id
                || (member.address == voter.address && is_new_peer(voters, member))
        })
    };
    voters.values().copied().find(|voter| !has_match(voter))
}

/// Returns whether the voters that satisfy `predicate` are on every peer of each set of three.
pub(super) fn covers_sets_of_three(node: &RaftNode, predicate: impl Fn(MemberId) -> bool) -> bool {
    let is_counted = |id| node.configuration.is_voter(id) && predicate(id);
    list_sets_of_three(&node.configuration)
        .all(|voters| find_voter_without(node, voters, is_counted).is_none())
}

/// Returns whether a voter in a set of three lacks the configuration or fails `predicate`.
fn has_lagging_voter(node: &RaftNode, predicate: impl Fn(MemberId) -> bool) -> bool {
    let is_current =
        |id| node.get_matched_index(id) >= node.configuration.position.index && predicate(id);
    list_sets_of_three(&node.configuration)
        .any(|voters| find_voter_without(node, voters, is_current).is_some())
}

/// Returns whether a joint configuration is not yet on all peers of each set of three. Until it is, the
/// leader does not leave it.
pub(crate) fn is_change_incomplete(node: &RaftNode) -> bool {
    !node.configuration.outgoing_voters.is_empty() && has_lagging_voter(node, |_| true)
}

/// Returns whether a change that starts now is likely to reach all three peers. This is not needed
/// for safety, but an incomplete change cannot add the new incarnation of a restarted voter.
pub(super) fn can_begin_change(now: BootTime, node: &RaftNode, followers: &Followers) -> bool {
    !has_lagging_voter(node, |id| followers.is_responsive(now, id))
}

/// Returns the failed voter whose absence keeps a new peer from being counted for writes.
pub(super) fn find_blocking_voter(
    now: BootTime,
    node: &RaftNode,
    followers: &Followers,
) -> Option<Contact> {
    list_sets_of_three(&node.configuration).find_map(|voters| {
        node.configuration.list_members().find(|(_, member)| is_new_peer(voters, *member))?;
        find_voter_without(node, voters, |id| !followers.is_failed(now, id))
    })
}
