//! The extra rule for the membership changes of a group with three voters.
//!
//! A recovery counts in the last configuration that its peers know. Two of them may have old or
//! empty disks, so a change must be on three peers of the outgoing set before any write depends on
//! it. In a larger group a majority has that size. In a group of three it takes every peer.

use heronfs_proto::consensus::{Configuration, MIN_VOTER_COUNT, MemberId, Members};
use heronfs_proto::{BootTime, Contact};

use super::followers::Followers;
use crate::node::Node;

/// Returns the set of voters that a pending or a future change leaves, if the rule applies to it.
pub(crate) fn get_three_voters(configuration: &Configuration) -> Option<&Members> {
    configuration.list_voter_sets().last().filter(|voters| voters.len() == MIN_VOTER_COUNT)
}

fn is_new_peer(voters: &Members, contact: Contact) -> bool {
    voters.values().all(|voter| voter.peer_id != contact.peer_id)
}

/// Returns one of the three voters whose peer has no incarnation that satisfies `predicate`.
///
/// A peer whose data directory was wiped returns with a new ID, so a new peer at a voter's address
/// stands for that voter, which is then one of the two bad disks.
fn find_voter_without(node: &Node, predicate: impl Fn(MemberId) -> bool) -> Option<Contact> {
    let voters = get_three_voters(&node.configuration)?;
    let has_match = |voter: &Contact| {
        let mut members = node.configuration.list_members().filter(|(id, _)| predicate(*id));
        members.any(|(_, member)| {
            member.peer_id == voter.peer_id
                || (member.address == voter.address && is_new_peer(voters, member))
        })
    };
    voters.values().copied().find(|voter| !has_match(voter))
}

fn has_configuration(node: &Node, member_id: MemberId) -> bool {
    node.get_matched_index(member_id) >= node.configuration.position.index
}

/// Returns whether a joint configuration is not yet on all three outgoing peers. Until it is, the
/// leader neither acknowledges a write nor leaves it.
pub(super) fn is_change_incomplete(node: &Node) -> bool {
    !node.configuration.outgoing_voters.is_empty()
        && find_voter_without(node, |id| has_configuration(node, id)).is_some()
}

/// Returns whether a change that starts now is likely to reach all three peers. This is not needed
/// for safety, but an incomplete change cannot add the new incarnation of a restarted voter.
pub(super) fn can_begin_change(now: BootTime, node: &Node, followers: &Followers) -> bool {
    let is_ready = |id| has_configuration(node, id) && followers.is_responsive(now, id);
    find_voter_without(node, is_ready).is_none()
}

/// Returns the failed voter whose absence keeps a new peer from being counted for writes.
pub(super) fn find_blocking_voter(
    now: BootTime,
    node: &Node,
    followers: &Followers,
) -> Option<Contact> {
    let voters = get_three_voters(&node.configuration)?;
    node.configuration.list_members().find(|(_, member)| is_new_peer(voters, *member))?;
    find_voter_without(node, |id| !followers.is_failed(now, id))
}
