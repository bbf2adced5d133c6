//! Tracks whether a recovery may count this peer as a voter with an empty disk.
//!
//! In a small cluster every group adds every index peer, so a peer without a group's log has lost its
//! disk and has not caught up. In a larger one, a healthy peer lacks most logs for good. It has
//! caught up there once it has read from the root group.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use heronfs_index::{IndexInput, PeerHistory};
use heronfs_proto::BootTime;
use heronfs_proto::consensus::{TARGET_VOTER_COUNT, can_become_voter};

use super::{PeerCore, PeerOutput};

/// The delay after a failed query of the root group doubles through this range.
const ROOT_CHECK_DELAY: Range<Duration> = Duration::from_millis(250)..Duration::from_secs(30);

/// What a peer stores about its past, outside the index database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoredHistory {
    /// The part that the index needs.
    pub history: PeerHistory,
    /// The index database has had a log, so its absence means that it was lost.
    pub has_stored_log: bool,
}

/// The search for a working root group, once the peer has seen a large cluster.
#[derive(Clone, Copy, Debug)]
pub(super) struct RootCheck {
    /// When the next query starts, or `None` while one is running.
    pub deadline: Option<BootTime>,
    delay: Duration,
}

impl PeerCore {
    /// Records the address at the first neighbor, and notices the first view of a large cluster.
    pub(super) fn observe_neighbors(&mut self) {
        if self.index.history.is_some_and(|stored| stored.history.has_seen_large_cluster) {
            return;
        }
        let (view, address) = (self.view(), self.view().local().contact.address);
        let has_joined = view.list_neighbors().next().is_some();
        let is_searching = self.index.root_check.is_none() && !view.local().storage_only;
        let index_peers = if is_searching { self.directory.list_members(view) } else { Vec::new() };
        // A wiped peer and its predecessor are both in the view for a moment.
        let candidate_addresses: BTreeSet<_> = (index_peers.iter())
            .filter(|peer| can_become_voter(peer) && peer.contact.address != address)
            .map(|peer| peer.contact.address)
            .collect();
        if candidate_addresses.len() >= TARGET_VOTER_COUNT {
            let deadline = Some(BootTime::ZERO);
            self.index.root_check = Some(RootCheck { deadline, delay: ROOT_CHECK_DELAY.start });
        }
        if has_joined && self.index.may_record_address {
            // A host without an address advertises the loopback address until it is measured again.
            self.index.may_record_address = address.ip().is_loopback();
            let mut stored = self.index.history.unwrap_or_default();
            if stored.history.first_address.replace(address) != Some(address) {
                self.set_history(stored);
            }
        }
    }

    pub(super) fn start_due_root_check(&mut self, now: BootTime) {
        if let Some(check) = &mut self.index.root_check
            && check.deadline.take_if(|deadline| *deadline <= now).is_some()
        {
            self.procedures.check_root(now, self.ring.view());
        }
    }

    /// Until the root group works, it may need this peer for its own recovery.
    pub(super) fn finish_root_check(&mut self, now: BootTime, is_available: bool) {
        if is_available {
            (self.index.root_check, self.index.may_record_address) = (None, false);
            let history = PeerHistory { first_address: None, has_seen_large_cluster: true };
            self.set_history(StoredHistory { history, ..self.index.history.unwrap_or_default() });
        } else if let Some(check) = &mut self.index.root_check {
            check.deadline = Some(now + check.delay);
            check.delay = (2 * check.delay).min(ROOT_CHECK_DELAY.end);
        }
    }

    pub(super) fn record_stored_log(&mut self) {
        if let Some(stored) = self.index.history.filter(|stored| !stored.has_stored_log) {
            self.set_history(StoredHistory { has_stored_log: true, ..stored });
        }
    }

    /// A peer that has lost its database has a bad disk again, also in a cluster that has shrunk.
    pub(super) fn handle_missing_database(&mut self) {
        if let Some(stored) = self.index.history.filter(|stored| stored.has_stored_log) {
            let history = PeerHistory { has_seen_large_cluster: false, ..stored.history };
            self.set_history(StoredHistory { history, has_stored_log: false });
            self.observe_neighbors();
        }
    }

    pub(super) fn report_history(&mut self) {
        self.notify_index(IndexInput::SetHistory(self.index.history.unwrap_or_default().history));
    }

    fn set_history(&mut self, stored: StoredHistory) {
        self.index.history = Some(stored);
        self.outputs.push_back(PeerOutput::PersistHistory(stored));
        self.report_history();
    }
}
