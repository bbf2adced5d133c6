//! Delays the replies that follow the rename or removal of a directory.
//!
//! Mounts resolve its old name until their name leases end, which nothing recalls.
//! The client that changed it waits that long,
//! but other clients see the change at once, and their writes can build on it.

use heronfs_proto::BootTime;
use heronfs_proto::index::{
    IndexRequest, IndexResponse, Mutation, NAME_LEASE_DURATION, Outcome, RemoveMode, Reply,
};

/// A mutation that may take a directory's name, with its index in the batch.
#[derive(Clone, Copy, Debug)]
pub(super) enum NameChange {
    Rename(usize),
    Removal(usize, RemoveMode),
}

pub(super) fn list_name_changes(request: &IndexRequest) -> Vec<NameChange> {
    let IndexRequest::Mutate { mutations, .. } = request else { return Vec::new() };
    let changes = mutations.iter().enumerate().filter_map(|(index, mutation)| match mutation {
        Mutation::Rename { .. } => Some(NameChange::Rename(index)),
        Mutation::Remove { mode, .. } => Some(NameChange::Removal(index, *mode)),
        _ => None,
    });
    changes.collect()
}

impl NameChange {
    fn affects_directory(self, response: &IndexResponse) -> bool {
        let Ok(Reply::Outcomes(outcomes)) = &response.result else { return false };
        let (Self::Rename(index) | Self::Removal(index, _)) = self;
        match (self, outcomes.get(index)) {
            (Self::Rename(_), Some(Ok(Outcome::Entry(entry)))) => entry.is_directory(),
            (Self::Removal(_, mode), Some(Ok(Outcome::Removed { entry_count, .. }))) => {
                mode.may_remove_directory(*entry_count)
            }
            _ => false,
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct NameLeases {
    /// No mount resolves an outdated name after this time. `None` until the leader's first write.
    expiry: Option<BootTime>,
}

impl NameLeases {
    /// Follows the application of a request with `changes`, and returns the earliest time of its reply.
    pub(super) fn record_response(
        &mut self,
        now: BootTime,
        changes: &[NameChange],
        response: &IndexResponse,
    ) -> BootTime {
        // 5% is for the rates of the clocks. The previous leader may have just moved a directory.
        let expiry = now + NAME_LEASE_DURATION.mul_f64(1.05);
        let reply_time = *self.expiry.get_or_insert(expiry);
        if changes.iter().any(|change| change.affects_directory(response)) {
            self.expiry = Some(expiry);
        }
        reply_time
    }
}
