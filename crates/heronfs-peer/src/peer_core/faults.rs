//! The conditions that take the local peer out of service.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use heronfs_proto::control::CallError;
use heronfs_proto::{BootTime, Contact};

use super::PeerCore;

/// A peer that has had no neighbor for this long reports that it cannot join.
const JOIN_TIMEOUT: Duration = Duration::from_secs(10);

/// A condition that the peer reports in its log, its status and its metrics while it lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PeerFault {
    /// Its neighbors cannot connect to its advertised address.
    Unreachable,
    /// No other peer answers it.
    Isolated,
    /// Its data directory or a storage directory is missing or refuses writes.
    DiskFailed,
    /// Its index database cannot be opened or written.
    IndexFailed,
}

impl PeerFault {
    /// Every fault.
    pub const ALL: [Self; 4] =
        [Self::Unreachable, Self::Isolated, Self::DiskFailed, Self::IndexFailed];

    /// Returns the name of the fault in the log and the metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Unreachable => "unreachable",
            Self::Isolated => "isolated",
            Self::DiskFailed => "disk_failed",
            Self::IndexFailed => "index_failed",
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Faults {
    /// The warning for each current fault.
    pub warnings: BTreeMap<PeerFault, String>,
    /// The disk of the data directory has failed, and another one works.
    pub is_data_directory_failed: bool,
    /// The warning about the failed disks while another one works.
    partial_disk_warning: Option<String>,
    /// The time since which no other peer is known to be live.
    isolated_since: Option<BootTime>,
    /// The last error of a call to a seed since then.
    pub seed_error: Option<CallError>,
}

pub(super) fn describe_unreachable_peer(contact: Contact) -> String {
    format!(
        "peer {} is unreachable: its neighbors cannot connect to {}, so its copies are not \
         counted; open the port in its firewall, or correct its `advertise` setting or its MTU",
        contact.peer_id, contact.address
    )
}

impl PeerCore {
    /// Returns whether the peer has `fault` now.
    pub fn has_fault(&self, fault: PeerFault) -> bool {
        self.faults.warnings.contains_key(&fault)
    }

    /// Begins `fault` with `warning`, or ends it. Logs and returns whether that is a change.
    pub(super) fn set_fault(&mut self, fault: PeerFault, warning: Option<String>) -> bool {
        if self.has_fault(fault) == warning.is_some() {
            self.faults.warnings.extend(warning.map(|warning| (fault, warning)));
            return false;
        }
        if let Some(warning) = warning {
            tracing::warn!(fault = fault.name(), "{warning}");
            self.faults.warnings.insert(fault, warning);
        } else {
            tracing::info!(fault = fault.name(), "the fault has ended");
            self.faults.warnings.remove(&fault);
        }
        true
    }

    pub(super) fn set_disk_failure(&mut self, now: BootTime, cause: Option<String>) {
        let has_failed = cause.is_some();
        let warning = cause.map(|cause| {
            format!("the disk has failed, so the peer's copies are not counted: {cause}")
        });
        self.set_fault(PeerFault::DiskFailed, warning.or(self.faults.partial_disk_warning.clone()));
        if self.view().local().disk_failed != has_failed {
            self.ring.update_local(now, |local| local.disk_failed = has_failed);
        }
    }

    /// The peer's other copies still count. Without its data directory it gives up its index roles.
    pub(super) fn set_partial_disk_failure(
        &mut self,
        causes: Vec<String>,
        includes_data_directory: bool,
    ) {
        self.faults.is_data_directory_failed = includes_data_directory;
        self.faults.partial_disk_warning = (!causes.is_empty()).then(|| {
            format!(
                "a disk has failed, so its readable chunks move to the others: {}",
                causes.join("; ")
            )
        });
        if !self.view().local().disk_failed {
            self.set_fault(PeerFault::DiskFailed, self.faults.partial_disk_warning.clone());
        }
        self.handle_local_change();
    }

    /// Applies a change of the local `PeerInfo`.
    pub(super) fn handle_local_change(&mut self) {
        let local = self.view().local();
        let warning = local.unreachable.then(|| describe_unreachable_peer(local.contact));
        self.set_fault(PeerFault::Unreachable, warning);
        let availability = self.get_availability();
        if std::mem::replace(&mut self.reported_availability, availability) != availability {
            self.report_availability();
        }
    }

    pub(super) fn check_isolation(&mut self, now: BootTime) {
        let is_alone =
            self.view().count_neighbors() == 0 && self.ring.list_detached_peers().next().is_none();
        self.faults.isolated_since = is_alone.then(|| self.faults.isolated_since.unwrap_or(now));
        let is_isolated = self.faults.isolated_since.is_some_and(|time| now - time >= JOIN_TIMEOUT);
        self.faults.seed_error.take_if(|_| !is_alone);
        let warning = is_isolated.then(|| {
            let cause = match &self.faults.seed_error {
                Some(error) => error.to_string(),
                None => format!("its seeds resolve to {:?}", self.ring.seeds()),
            };
            format!("the peer cannot join the ring, because no other peer answers it: {cause}")
        });
        self.set_fault(PeerFault::Isolated, warning);
    }

    /// Returns the other seeds while no peer answers, and otherwise none.
    pub fn list_silent_seeds(&self) -> Vec<SocketAddr> {
        let (address, is_alone) =
            (self.view().local().contact.address, self.faults.isolated_since.is_some());
        self.ring.seeds().iter().copied().filter(|&seed| is_alone && seed != address).collect()
    }
}
