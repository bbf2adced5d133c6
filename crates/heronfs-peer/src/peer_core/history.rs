//! Tracks whether a recovery may count this peer as a voter with an empty disk.
//!
//! In a small cluster every group adds every peer, so a peer without a group's log has lost its
//! disk and has not caught up. In a larger one, a healthy peer lacks most logs for good.

use std::collections::BTreeSet;

use heronfs_index::{IndexInput, PeerHistory};
use heronfs_proto::RingKey;
use heronfs_proto::consensus::{TARGET_VOTER_COUNT, can_become_voter};

use super::{PeerCore, PeerOutput};

/// What a peer stores about its past, outside the index database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoredHistory {
    /// The part that the index needs.
    pub history: PeerHistory,
    /// The index database has had a log, so its absence means that it was lost.
    pub has_stored_log: bool,
}

impl PeerCore {
    /// Records the address at the first neighbor, the first view of a large cluster, and that the
    /// cluster has shrunk: this peer votes in a working root group that lacks voters.
    pub(super) fn observe_neighbors(&mut self) {
        let was_large = self.index.history.filter(|stored| stored.history.has_seen_large_cluster);
        let root = self.hosted_groups.get_status(RingKey::root_group());
        let has_small_root = root
            .is_some_and(|root| root.leader.is_some() && root.voters.len() < TARGET_VOTER_COUNT);
        if was_large.is_some() && !has_small_root {
            return;
        }
        let (address, neighbors) =
            (self.view().local().contact.address, self.view().list_neighbors());
        let has_joined = neighbors.clone().next().is_some();
        // A wiped peer and its predecessor are both in the view for a moment.
        let candidate_addresses: BTreeSet<_> = neighbors
            .filter(|peer| can_become_voter(peer) && peer.contact.address != address)
            .map(|peer| peer.contact.address)
            .collect();
        let is_large = candidate_addresses.len() >= TARGET_VOTER_COUNT;
        if let Some(stored) = was_large {
            if !is_large {
                self.set_history(StoredHistory { history: PeerHistory::default(), ..stored });
            }
        } else if is_large {
            self.index.may_record_address = false;
            let history = PeerHistory { first_address: None, has_seen_large_cluster: true };
            self.set_history(StoredHistory { history, ..self.index.history.unwrap_or_default() });
        } else if has_joined && self.index.may_record_address {
            // A host without an address advertises the loopback address until it is measured again.
            self.index.may_record_address = address.ip().is_loopback();
            let mut stored = self.index.history.unwrap_or_default();
            if stored.history.first_address.replace(address) != Some(address) {
                self.set_history(stored);
            }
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
