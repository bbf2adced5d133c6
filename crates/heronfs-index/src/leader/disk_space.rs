//! Refuses the writes for which too few voters have disk space, so that the group stays readable.

use heronfs_proto::consensus::AcceptedWrites;
use heronfs_proto::enrollment::EnrollmentMutation;
use heronfs_proto::index::{
    Condition, IndexError, IndexRequest, Mutation, RemoveMode, UploadRequest,
};

use super::followers::{Followers, is_write_quorum};
use crate::context::Context;
use crate::node::RaftNode;

/// The number of entries that one command of a recursive removal takes.
const TREE_ENTRY_COUNT: usize = 1024;

/// Returns the writes that enough voters can store for an acknowledgement.
pub(super) fn get_accepted_writes(
    context: &Context,
    node: &RaftNode,
    followers: &Followers,
) -> AcceptedWrites {
    let is_accepted = |writes: &AcceptedWrites| {
        is_write_quorum(node, |id| followers.get_disk_state(context, id).accepted_writes >= *writes)
    };
    let levels = [AcceptedWrites::All, AcceptedWrites::Removals];
    levels.into_iter().find(is_accepted).unwrap_or(AcceptedWrites::None)
}

/// Returns why `request` is not among `accepted_writes`, if it is not.
pub(super) fn describe_shortage(
    request: &IndexRequest,
    accepted_writes: AcceptedWrites,
) -> Option<&'static str> {
    (get_required_level(request) > accepted_writes).then_some(match accepted_writes {
        AcceptedWrites::None => "the disks of the index's voters are full or do not respond",
        _ => IndexError::FULL_DISKS_CAUSE,
    })
}

/// Returns the number of entries for which `request` can add records.
pub(super) fn estimate_entry_count(request: &IndexRequest) -> usize {
    let IndexRequest::Mutate { mutations, .. } = request else { return 0 };
    let is_tree =
        |it: &Mutation| matches!(it, Mutation::Remove { mode: RemoveMode::Recursive, .. });
    match get_required_level(request) {
        AcceptedWrites::None => 0,
        // The mutations of a batch share one work budget.
        _ if mutations.iter().any(is_tree) => TREE_ENTRY_COUNT,
        _ => mutations.len(),
    }
}

/// Returns the [`estimate_entry_count`] of the unanswered writes from which no other is proposed. A
/// voter reports its space only after it has stored their effects, so they must fit in its margin.
pub(super) fn get_max_pending_entry_count(accepted_writes: AcceptedWrites) -> usize {
    if accepted_writes == AcceptedWrites::All { 4 * TREE_ENTRY_COUNT } else { TREE_ENTRY_COUNT }
}

fn get_required_level(request: &IndexRequest) -> AcceptedWrites {
    let get_level = |mutation: &Mutation| match mutation {
        // These are small, and they free chunks or take access away.
        Mutation::SetRetention(_)
        | Mutation::ReleaseSpace { .. }
        | Mutation::ConfirmRecovery
        | Mutation::RetainExported { .. }
        | Mutation::Grant { .. }
        | Mutation::GrantOwnership { .. }
        | Mutation::DeleteSnapshot { .. }
        | Mutation::SetProtection { protection: None, .. }
        | Mutation::Purge { .. }
        | Mutation::SetVolumeUsers { .. }
        | Mutation::CloseVolume(_)
        | Mutation::DeleteVolume { .. }
        | Mutation::Enrollment(
            EnrollmentMutation::CancelToken(_) | EnrollmentMutation::RevokeMachine { .. },
        )
        | Mutation::Revoke { .. } => AcceptedWrites::None,
        Mutation::ReserveName { condition: Condition::Reserved(_), .. }
        | Mutation::ReleaseName { .. }
        | Mutation::ReleaseAllNames { .. }
        | Mutation::RequireLock(_) => AcceptedWrites::None,
        Mutation::Remove { .. } | Mutation::AbortMultipart { .. } => AcceptedWrites::Removals,
        // Readers take locks too.
        Mutation::OpenLockSession | Mutation::SetLock { .. } | Mutation::RestoreLock { .. } => {
            AcceptedWrites::Removals
        }
        _ => AcceptedWrites::All,
    };
    match request {
        IndexRequest::Query { .. } | IndexRequest::Abort(_) => AcceptedWrites::None,
        IndexRequest::Upload(UploadRequest::Abandon(_) | UploadRequest::Release(_)) => {
            AcceptedWrites::Removals
        }
        // Timeouts run while the disks are full, so every renewal is accepted.
        IndexRequest::RenewLockSession(_)
        | IndexRequest::Upload(UploadRequest::KeepAlive(_) | UploadRequest::Hold(_)) => {
            AcceptedWrites::None
        }
        IndexRequest::Upload(_) => AcceptedWrites::All,
        IndexRequest::Mutate { mutations, .. } => {
            mutations.iter().map(get_level).max().unwrap_or_default()
        }
    }
}
