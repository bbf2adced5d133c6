//! Frees the group of a deleted volume. Only the root group's record of the deletion permits that.

use std::time::Duration;

use heronfs_proto::consensus::GroupResponse;
use heronfs_proto::{BootTime, RingKey, VolumeId};

use super::Group;
use crate::IndexOutput;
use crate::context::{Context, Host};
use crate::database::StorageResult;

/// A member without a leader may have missed the deletion, so it asks the root group this often.
const LEADERLESS_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A leader asks this often, in case the administrator was interrupted before it told the voters.
const LEADER_CHECK_INTERVAL: Duration = Duration::from_secs(600);
/// A peer asks at most this often while another volume needs the key of its group.
const CONFLICT_CHECK_INTERVAL: Duration = Duration::from_millis(200);

impl Group {
    pub(super) fn request_deletion_check(&mut self, host: &mut Host, min_interval: Duration) {
        let is_due = host.now - self.last_deletion_check >= min_interval;
        if is_due && self.id.ring_key() != RingKey::root_group() {
            self.last_deletion_check = host.now;
            host.outputs.push_back(IndexOutput::CheckDeletion(self.id));
        }
    }

    /// This needs no timer, because a recovery and a leader have their own.
    pub(super) fn advance_deletion_checks(&mut self, host: &mut Host) {
        let recovery_age = self.recovery.as_ref().map(|recovery| host.now - recovery.start);
        if self.is_leader() {
            self.request_deletion_check(host, LEADER_CHECK_INTERVAL);
        } else if recovery_age >= Some(LEADERLESS_CHECK_INTERVAL) {
            self.request_deletion_check(host, LEADERLESS_CHECK_INTERVAL);
        }
    }

    /// Handles a message or a reservation of another volume with the same name.
    pub(crate) fn handle_key_conflict(&mut self, host: &mut Host) {
        self.request_deletion_check(host, CONFLICT_CHECK_INTERVAL);
    }

    pub(super) fn handle_deletion_hint(
        &mut self,
        host: &mut Host,
        volume_id: VolumeId,
    ) -> GroupResponse {
        if volume_id != self.id {
            return GroupResponse::NotMember;
        }
        self.request_deletion_check(host, Duration::ZERO);
        GroupResponse::AlreadyExists(self.id)
    }

    /// Records that `volume_id` was not deleted at `request_time`.
    pub(crate) fn handle_volume_confirmation(
        &mut self,
        host: &mut Host,
        volume_id: VolumeId,
        request_time: BootTime,
    ) {
        if volume_id != self.id {
            return;
        }
        self.requests.closed_replies.send_confirmed(host, request_time);
        if let Some(recovery) = &mut self.recovery {
            recovery.confirm_volume(request_time);
        }
    }

    /// Deletes everything that the group has stored, before it is dropped.
    pub(crate) fn delete_state(&mut self, context: &mut Context) -> StorageResult {
        tracing::info!(group = %self.id, "freeing the index group of a deleted volume");
        self.end_incarnation(context, None)?;
        context.host.database.is_compaction_due = true;
        self.idle_store.delete_record(&context.host.database)
    }
}
