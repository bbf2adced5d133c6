//! Changes to the local peer: host measurements, retirement and the graceful leave.

use std::time::Duration;

use heronfs_index::IndexInput;
use heronfs_proto::BootTime;
use heronfs_proto::admin::RetireProgress;
use heronfs_proto::consensus::{Availability, can_become_voter};
use heronfs_replica::{PeerClass, accepts_uploads};

use super::{HostState, PeerCore, PeerOutput};

/// The interval at which a leaving peer checks whether it may exit.
const LEAVE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Neighbors hear of a change in space at once if it exceeds the capacity, or the free space of a
/// nearly full peer, divided by this.
const USAGE_CHANGE_DIVISOR: u64 = 100;
/// They hear of a smaller change in the used space after at most this long.
const USAGE_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Running,
    Leaving { deadline: BootTime, next_check: BootTime },
    Exited,
}

impl PeerCore {
    /// A peer that is enrolled, that clients cannot reach, or that cannot write, gives up its index roles too.
    pub(super) fn get_availability(&self) -> Availability {
        let local = self.view().local();
        if local.leaving {
            Availability::Leaving
        } else if !can_become_voter(local) || self.faults.is_data_directory_failed {
            Availability::Retiring
        } else {
            Availability::Available
        }
    }

    /// Each announcement is a message to every neighbor, so small changes are held back.
    pub(super) fn update_host_state(&mut self, now: BootTime, host: HostState) {
        self.host = host;
        self.update_tier(now);
        let local = self.view().local().clone();
        // In the space that is kept for repair, one chunk can decide who pulls or evicts.
        let reference_bytes = match accepts_uploads(host.used_bytes, host.capacity_bytes) {
            true => host.capacity_bytes.min(local.capacity_bytes),
            false => host.capacity_bytes.saturating_sub(host.used_bytes),
        };
        let tolerance = reference_bytes / USAGE_CHANGE_DIVISOR;
        let is_usage_due = now - self.usage_announced_at >= USAGE_ANNOUNCEMENT_INTERVAL;
        let is_moved = host.address != local.contact.address;
        let is_changed = is_moved
            || PeerClass::from_usage(host.used_bytes, host.capacity_bytes)
                != PeerClass::from_usage(local.used_bytes, local.capacity_bytes)
            || host.is_link_busy != local.link_busy
            || host.is_downlink_busy != local.downlink_busy
            || host.capacity_bytes.abs_diff(local.capacity_bytes) > tolerance
            || host.used_bytes.abs_diff(local.used_bytes)
                > if is_usage_due { 0 } else { tolerance };
        if !is_changed {
            return;
        }
        self.usage_announced_at = now;
        self.ring.update_local(now, |local| {
            local.contact.address = host.address;
            local.used_bytes = host.used_bytes;
            local.capacity_bytes = host.capacity_bytes;
            local.link_busy = host.is_link_busy;
            local.downlink_busy = host.is_downlink_busy;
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
            self.is_retirement_durable = false;
            self.outputs.push_back(PeerOutput::PersistRetiring(is_retiring));
            self.ring.update_local(now, |local| local.retiring = is_retiring);
        }
    }

    /// Returns what keeps the peer from being wiped. Whatever is not known yet counts too.
    pub(super) fn get_retire_progress(&self) -> RetireProgress {
        let index = &self.index;
        let is_final = self.is_retirement_durable && (index.status.is_retired || !index.is_started);
        let transfer_count = self.active_pulls.len() as u64 + self.active_upload_count;
        RetireProgress {
            chunk_count: self.count_chunks() + transfer_count,
            group_count: index.status.group_count.unwrap_or(0).max((!is_final).into()),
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
        self.ring.update_local(now, |local| local.leaving = true);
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
