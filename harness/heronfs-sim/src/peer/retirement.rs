//! An administrator who polls a retiring peer, and wipes it as soon as it says that this is safe.

use std::time::Duration;

use heronfs_peer::RequestToken;
use heronfs_proto::admin::RetireProgress;
use heronfs_proto::control::{Request, Response};

use crate::event::LocalEvent;
use crate::{HostId, Simulation};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// No call has this token.
pub(super) const POLL_TOKEN: RequestToken = RequestToken(u64::MAX);

/// When the administrator's `retire` command starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetirementStart {
    /// At once. It continues across restarts of the peer.
    Now,
    /// When the peer has accepted its next upload.
    DuringUpload,
}

impl Simulation {
    /// Retires a peer, and then powers it off and wipes its disk.
    pub fn retire_and_wipe(&mut self, host_id: HostId, start: RetirementStart) {
        tracing::info!(time = ?self.now, host = host_id.0, ?start, "retire and wipe");
        let retirement = &mut self.hosts[host_id.0].retirement;
        if *retirement != Some(RetirementStart::Now) {
            *retirement = Some(start);
            self.poll_retirement(host_id);
        }
    }

    pub(super) fn poll_retirement(&mut self, host_id: HostId) {
        if self.hosts[host_id.0].retirement == Some(RetirementStart::Now)
            && self.is_running(host_id)
        {
            self.queue_admin_request(host_id, POLL_TOKEN, Request::SetRetiring(true));
            self.schedule_local(self.now + POLL_INTERVAL, host_id, LocalEvent::PollRetirement);
        }
    }

    /// Returns whether `response` lets the administrator wipe the peer, and checks that it may.
    pub(super) fn finish_retirement(&mut self, host_id: HostId, response: &Response) -> bool {
        let expected = Response::Retire(RetireProgress { chunk_count: 0, group_count: 0 });
        let host = &mut self.hosts[host_id.0];
        if host.retirement.take_if(|_| *response == expected).is_none() {
            return false;
        }
        let chunk_count = host.disk.chunk_count;
        let peer = self.get_process(host_id);
        assert_eq!(
            (chunk_count, peer.upload_count, peer.index.is_idle()),
            (0, 0, true),
            "{host_id:?} reports its retirement complete with chunks, uploads or an index role"
        );
        true
    }
}
