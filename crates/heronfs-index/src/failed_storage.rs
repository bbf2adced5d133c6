//! Takes part in recoveries while the database cannot be opened.
//!
//! A small group needs every voter for a recovery, so one read-only disk would block it. The peer
//! answers as a voter with an empty disk, which is one of the tolerated bad disks. It may therefore
//! forget its promises, and return with its old state.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::consensus::{Generation, MemberId, MemberState, MessageBody};
use heronfs_proto::{BootTime, VolumeId};

use crate::context::{Context, Host, Sender};

/// The disk may have the only current log, so it counts as bad only once it has failed for this long.
const MIN_FAILURE_DURATION: Duration = Duration::from_secs(50);

/// The incarnation that lasts from a storage error until the next attempt to open the database.
pub(crate) struct FailedStorage {
    /// When the series of errors began.
    first_error_time: BootTime,
    member_id: MemberId,
    /// The latest promise in each group, and its proposer.
    promises: BTreeMap<VolumeId, (Generation, MemberId)>,
}

impl FailedStorage {
    pub(crate) fn new(host: &mut Host, first_error_time: BootTime) -> Self {
        Self { first_error_time, member_id: host.generate_member_id(), promises: BTreeMap::new() }
    }

    pub(crate) fn get_first_error_time(&self) -> BootTime {
        self.first_error_time
    }

    pub(crate) fn handle_message(
        &mut self,
        host: &mut Host,
        group_id: VolumeId,
        sender: Sender,
        body: MessageBody,
    ) {
        if host.now - self.first_error_time < MIN_FAILURE_DURATION {
            return;
        }
        let reply = match body {
            MessageBody::Poll(_) => MessageBody::State(self.describe_state(group_id)),
            MessageBody::Seal { generation, is_confirmation } => {
                let promise = (generation, sender.member_id);
                if !is_confirmation && generation > self.describe_state(group_id).promised {
                    self.promises.insert(group_id, promise);
                }
                if self.promises.get(&group_id) != Some(&promise) {
                    return;
                }
                MessageBody::Promise { is_confirmation, state: self.describe_state(group_id) }
            }
            _ => return,
        };
        Context::new(host, group_id, self.member_id).send(sender.contact, reply);
    }

    fn describe_state(&self, group_id: VolumeId) -> MemberState {
        let promised = self.promises.get(&group_id).map_or(Generation(0), |promise| promise.0);
        MemberState { promised, has_failed_disk: true, ..MemberState::default() }
    }
}
