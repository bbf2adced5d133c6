//! Two logs of one group, of which the greater generation lacks a forced recovery of the other, or
//! lacks its writes although nobody has forced that.
//!
//! Each may have acknowledged writes, and their voters share no message that orders them. So neither
//! replaces the other: both stop, until an administrator forces a recovery of one of them.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::consensus::{Generation, LogPosition, MemberState};

use super::ancestry::Ancestry;

/// What the comparison of two logs uses of each.
pub(crate) struct LogSummary<'a> {
    pub(crate) epochs: &'a [u64],
    pub(crate) ancestry: &'a Ancestry,
    /// Its latest known entry.
    pub(crate) position: Option<LogPosition>,
    /// See [`MemberState::last_write`].
    pub(crate) last_write: Option<LogPosition>,
}

impl<'a> LogSummary<'a> {
    pub(crate) fn new(epochs: &'a [u64], ancestry: &'a Ancestry, state: &MemberState) -> Self {
        Self { epochs, ancestry, position: state.position, last_write: state.last_write }
    }

    /// Returns whether this log lacks a write of `other`, and no forced recovery separates them.
    pub(crate) fn lacks_write_of(&self, other: &Self) -> bool {
        self.epochs.last() == other.epochs.last()
            && (self.position.zip(other.last_write))
                .is_some_and(|(position, committed)| self.ancestry.lacks_entry(position, committed))
    }
}

/// Returns whether the log with `epochs` may replace the one with `other_epochs`. Each lists the
/// superseded epochs and then the current one, or is empty if they are unknown.
fn can_replace(epochs: &[u64], other_epochs: &[u64]) -> bool {
    epochs.is_empty() || other_epochs.last().is_none_or(|epoch| epochs.contains(epoch))
}

/// Returns whether the epochs of two logs conflict. `ordering` compares the generation of the own log with that
/// of the other, and is `Equal` if it is unknown.
pub(crate) fn has_conflict(own_epochs: &[u64], other_epochs: &[u64], ordering: Ordering) -> bool {
    let can_prevail = ordering.is_ge() && can_replace(own_epochs, other_epochs);
    let can_yield = ordering.is_le() && can_replace(other_epochs, own_epochs);
    !can_prevail && !can_yield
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

    pub(super) fn has_report_within(&self, now: BootTime, duration: Duration) -> bool {
        self.report_times.values().any(|time| now - *time < duration)
    }

    /// Returns the text of an error, if a peer has reported at `start` or later.
    pub(crate) fn describe_since(&self, start: BootTime) -> Option<String> {
        let reports = self.report_times.iter().filter(|(_, time)| **time >= start);
        let addresses = Vec::from_iter(reports.map(|(address, _)| address));
        (!addresses.is_empty()).then(|| {
            format!(
                "restored disks or forced recoveries have left two conflicting logs, one on the \
                 peers {addresses:?} and one on the other voters; either may be the later; stop the \
                 peers of the one to discard, and run `heronfs volume recover --force`"
            )
        })
    }
}
