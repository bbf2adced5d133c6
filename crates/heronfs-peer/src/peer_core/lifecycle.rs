//! Changes to the local peer: host measurements, retirement and the graceful leave.

use std::time::Duration;

use heronfs_index::IndexInput;
use heronfs_proto::BootTime;
use heronfs_proto::ring::PeerInfo;
use heronfs_replica::ReplicaInput;

use super::{HostState, PeerCore, PeerOutput};

/// The interval at which a leaving peer checks whether it may exit.
const LEAVE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Neighbors hear of a change in space at once if it exceeds the capacity divided by this.
const USAGE_CHANGE_DIVISOR: u64 = 100;
/// They hear of a smaller change in the used space after at most this long.
const USAGE_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(30);

/// The percentages of the capacity at which replica control stops pulls, offers copies and stops
/// placement. Neighbors hear of a crossing at once.
const USAGE_THRESHOLDS: [u128; 3] = [85, 90, 100];

fn count_exceeded_thresholds(used_bytes: u64, capacity_bytes: u64) -> usize {
    let (used_bytes, capacity_bytes) = (u128::from(used_bytes), u128::from(capacity_bytes));
    USAGE_THRESHOLDS.partition_point(|percent| 100 * used_bytes >= percent * capacity_bytes)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Running,
    Leaving { deadline: BootTime, next_check: BootTime },
    Exited,
}

impl PeerCore {
    fn update_local(&mut self, now: BootTime, update: impl FnOnce(&mut PeerInfo)) {
        self.ring.update_local(now, update);
        self.notify_replica(now, ReplicaInput::LocalChanged);
    }

    /// Each announcement is a message to every neighbor, so small changes are held back.
    pub(super) fn update_host_state(&mut self, now: BootTime, host: HostState) {
        self.host = host;
        let local = self.view().local().clone();
        let tolerance = host.capacity_bytes.min(local.capacity_bytes) / USAGE_CHANGE_DIVISOR;
        let is_usage_due = now - self.usage_announced_at >= USAGE_ANNOUNCEMENT_INTERVAL;
        let is_moved = host.address != local.contact.address;
        let is_changed = is_moved
            || count_exceeded_thresholds(host.used_bytes, host.capacity_bytes)
                != count_exceeded_thresholds(local.used_bytes, local.capacity_bytes)
            || host.is_link_busy != local.link_busy
            || host.stability != local.stability
            || host.capacity_bytes.abs_diff(local.capacity_bytes) > tolerance
            || host.used_bytes.abs_diff(local.used_bytes)
                > if is_usage_due { 0 } else { tolerance };
        if !is_changed {
            return;
        }
        self.usage_announced_at = now;
        self.update_local(now, |local| {
            local.contact.address = host.address;
            local.used_bytes = host.used_bytes;
            local.capacity_bytes = host.capacity_bytes;
            local.stability = host.stability;
            local.link_busy = host.is_link_busy;
        });
        if is_moved {
            tracing::info!(address = %host.address, "advertised address changed");
            self.notify_index(IndexInput::SetAddress(host.address));
            self.expire_registrations(now);
        }
    }

    pub(super) fn set_retiring(&mut self, now: BootTime, is_retiring: bool) {
        if self.view().local().retiring != is_retiring {
            tracing::info!(is_retiring, "retirement changed");
            self.outputs.push_back(PeerOutput::PersistRetiring(is_retiring));
            self.update_local(now, |local| local.retiring = is_retiring);
            self.report_availability();
        }
    }

    /// A second request ends the leave at the next check.
    pub(super) fn begin_leave(&mut self, now: BootTime) {
        if let Phase::Leaving { deadline, .. } = &mut self.phase {
            *deadline = now;
            return;
        }
        tracing::info!(timeout = ?self.leave_timeout, "leaving the ring");
        let deadline = now + self.leave_timeout;
        self.phase =
            Phase::Leaving { deadline, next_check: deadline.min(now + LEAVE_CHECK_INTERVAL) };
        self.update_local(now, |local| local.leaving = true);
        self.report_availability();
    }

    pub(super) fn check_leave(&mut self, now: BootTime) {
        let Phase::Leaving { deadline, next_check } = self.phase else { return };
        if now < next_check {
            return;
        }
        let is_index_safe = !self.index.is_started || self.index.is_handover_complete;
        let is_data_safe = self.replica.is_safe_to_exit(now);
        // If the whole neighborhood shuts down, no peer could take over anything.
        let has_successor = self.view().list_neighbors().any(|neighbor| !neighbor.leaving);
        if now < deadline && has_successor && !(is_index_safe && is_data_safe) {
            let next_check = deadline.min(now + LEAVE_CHECK_INTERVAL);
            self.phase = Phase::Leaving { deadline, next_check };
            return;
        }
        tracing::info!(is_index_safe, is_data_safe, "left the ring");
        self.ring.announce_exit();
        self.drain_components(now);
        self.phase = Phase::Exited;
        self.outputs.push_back(PeerOutput::Exit);
    }
}
