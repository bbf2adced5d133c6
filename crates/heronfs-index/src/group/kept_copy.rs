//! Bounds the life of the state that a removed member keeps in case the group needs it again.

use std::time::Duration;

use heronfs_proto::consensus::Availability;

use super::Group;
use crate::context::Context;
use crate::database::StorageResult;
use crate::store::has_expired;

/// The interval between checks that the copy has not expired, and that its volume is not deleted.
const CHECK_INTERVAL: Duration = Duration::from_secs(600);

/// Returns whether the peer may use disk space for a group that does not need it.
pub(super) fn can_keep_copy(context: &Context) -> bool {
    context.host.availability != Availability::Retiring && context.host.disk.has_space()
}

impl Group {
    /// Deletes the spare copy once it is of no use, or its space is needed.
    pub(super) fn check_spare_copy(&mut self, context: &mut Context) -> StorageResult {
        let is_catching_up = self.instance.as_ref().is_some_and(|it| it.catch_up.is_some());
        let store = self.store();
        let Some(copy) = store.spare_copy().filter(|_| !is_catching_up) else { return Ok(()) };
        if !can_keep_copy(context)
            || has_expired(copy.time, context.host.wall_time)
            || copy.metadata.position <= store.record().applied
        {
            tracing::info!(group = %self.id, "deleting the kept copy of the index");
            context.host.database.is_compaction_due = true;
            return self.store_mut().clear_spare_slot(&context.host.database);
        }
        if context.poll_interval(&mut self.next_copy_check, CHECK_INTERVAL) {
            self.request_deletion_check(context.host, Duration::ZERO);
        }
        Ok(())
    }
}
