//! Bounds the life of the state that a removed member keeps in case the group needs it again.

use std::time::Duration;

use heronfs_proto::consensus::Availability;

use super::Group;
use crate::context::Context;
use crate::database::StorageResult;
use crate::instance::Instance;
use crate::store::has_expired;

/// The interval between checks that the copy has not expired, and that its volume is not deleted.
const CHECK_INTERVAL: Duration = Duration::from_secs(600);

/// Returns whether the peer may use disk space for a group that does not need it.
pub(super) fn can_keep_copy(context: &Context) -> bool {
    context.host.availability != Availability::Retiring && context.host.disk.has_space()
}

impl Group {
    /// Deletes an interrupted import, and the spare copy once it is of no use or its space is needed.
    pub(super) fn check_spare_copy(&mut self, context: &mut Context) -> StorageResult {
        if self.is_importing() || self.instance.as_ref().is_some_and(Instance::uses_spare_slot) {
            return Ok(());
        }
        let store = self.store();
        let is_useless = store.spare_copy().map_or(store.has_partial_import(), |copy| {
            !can_keep_copy(context)
                || has_expired(copy.time, context.host.wall_time)
                || copy.metadata.position <= store.record().applied
        });
        if is_useless {
            tracing::info!(group = %self.id, "deleting an unused copy of the index");
            context.host.database.is_compaction_due = true;
            return self.store_mut().clear_spare_slot(&context.host.database);
        }
        if (store.spare_copy().is_some() || !store.superseded_states().is_empty())
            && context.poll_interval(&mut self.next_copy_check, CHECK_INTERVAL)
        {
            self.request_deletion_check(context.host, Duration::ZERO);
        }
        Ok(())
    }
}
