//! Two forced recoveries of one group, neither of which continues the other.
//!
//! Each may have acknowledged writes, and their voters share no message that orders them. So neither
//! replaces the other: both stop, until an administrator forces a recovery of one of them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use heronfs_proto::BootTime;
use heronfs_proto::consensus::Generation;

/// Returns whether two logs conflict. Each argument lists the epochs that a log has started or
/// superseded, its current one last. It is empty if no recovery was forced.
pub(crate) fn has_conflict(own_epochs: &[u64], other_epochs: &[u64]) -> bool {
    own_epochs.last().is_some_and(|epoch| !other_epochs.contains(epoch))
        && other_epochs.last().is_some_and(|epoch| !own_epochs.contains(epoch))
}

/// What a member has heard from the peers whose logs conflict with its own.
#[derive(Debug, Default)]
pub(crate) struct Conflicts {
    /// The epochs of their logs.
    pub(crate) epochs: BTreeSet<u64>,
    /// The greatest of their promises.
    pub(crate) promised: Generation,
    /// When each of them last reported.
    report_times: BTreeMap<SocketAddr, BootTime>,
}

impl Conflicts {
    pub(crate) fn is_empty(&self) -> bool {
        self.epochs.is_empty()
    }

    pub(super) fn record_report(
        &mut self,
        now: BootTime,
        address: SocketAddr,
        epochs: &[u64],
        promised: Generation,
    ) {
        self.epochs.extend(epochs);
        self.promised = self.promised.max(promised);
        self.report_times.insert(address, now);
    }

    /// Returns the text of an error, if a peer has reported at `start` or later.
    pub(crate) fn describe_since(&self, start: BootTime) -> Option<String> {
        let reports = self.report_times.iter().filter(|(_, time)| **time >= start);
        let addresses = Vec::from_iter(reports.map(|(address, _)| address));
        (!addresses.is_empty()).then(|| {
            format!(
                "the index has two conflicting forced recoveries, one of them on the peers \
                 {addresses:?}; stop the peers of the one to discard, and run \
                 `heronfs volume recover --force`"
            )
        })
    }
}
