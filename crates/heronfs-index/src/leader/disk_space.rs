//! Refuses the writes for which too few voters have disk space, so that the group stays readable.

use heronfs_proto::consensus::AcceptedWrites;
use heronfs_proto::enrollment::EnrollmentMutation;
use heronfs_proto::index::{Condition, IndexError, IndexRequest, Mutation, UploadRequest};

use super::followers::{Followers, is_write_quorum};
use crate::context::Context;
use crate::node::RaftNode;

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
