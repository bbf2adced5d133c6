//! Distinguishes a restart from two live processes with one peer ID.
//!
//! Incarnations are random, so neither is known to be the later one. A neighbor adopts whichever
//! sent the last message and later probes the other. A restart ends that; a clone continues it.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{BootTime, Contact, Incarnation, PeerId};

/// Two incarnations that replace each other this many times are both live.
const CLONE_ALTERNATION_COUNT: u32 = 4;
/// A replaced incarnation is ignored for this long, because the messages of a process that has
/// exited can still be queued between those of its successor.
const MIN_ALTERNATION_INTERVAL: Duration = Duration::from_millis(500);

/// The treatment of a message whose incarnation differs from the one in the view.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Resolution {
    /// Adopt the sender.
    Replace,
    /// The sender has just been replaced. A probe will show whether it is live.
    Defer,
    /// Both are live. Every neighbor keeps the lower incarnation.
    NewClone { is_sender_counted: bool },
    /// The sender is a known clone.
    Ignore,
}

#[derive(Debug)]
struct Conflict {
    /// The incarnation that is not in the view.
    other: Incarnation,
    /// Its contact, until it has been probed.
    unprobed_contact: Option<Contact>,
    alternated_at: BootTime,
    alternation_count: u32,
}

/// At most one conflict for each neighbor.
#[derive(Debug, Default)]
pub(crate) struct CloneDetector {
    conflicts: BTreeMap<PeerId, Conflict>,
}

impl CloneDetector {
    pub fn resolve_conflict(
        &mut self,
        now: BootTime,
        current: &PeerInfo,
        sender: &PeerInfo,
    ) -> Resolution {
        let previous = self.conflicts.get_mut(&sender.peer_id());
        let alternation_count =
            match previous.filter(|conflict| conflict.other == sender.incarnation) {
                None => 1,
                Some(conflict) if conflict.alternation_count == CLONE_ALTERNATION_COUNT => {
                    return Resolution::Ignore;
                }
                Some(conflict) if now - conflict.alternated_at < MIN_ALTERNATION_INTERVAL => {
                    conflict.unprobed_contact = Some(sender.contact);
                    return Resolution::Defer;
                }
                Some(conflict) => conflict.alternation_count + 1,
            };
        let mut conflict = Conflict {
            other: current.incarnation,
            unprobed_contact: None,
            alternated_at: now,
            alternation_count,
        };
        let resolution = if alternation_count == CLONE_ALTERNATION_COUNT {
            conflict.other = sender.incarnation.max(current.incarnation);
            Resolution::NewClone { is_sender_counted: sender.incarnation < current.incarnation }
        } else {
            conflict.unprobed_contact =
                Some(current.contact).filter(|&contact| contact != sender.contact);
            Resolution::Replace
        };
        self.conflicts.insert(sender.peer_id(), conflict);
        resolution
    }

    /// Returns the replaced processes to probe now.
    pub fn take_due_probes(&mut self, now: BootTime) -> Vec<Contact> {
        (self.conflicts.values_mut())
            .filter(|conflict| now - conflict.alternated_at >= MIN_ALTERNATION_INTERVAL)
            .filter_map(|conflict| conflict.unprobed_contact.take())
            .collect()
    }

    pub fn remove_neighbor(&mut self, peer_id: PeerId) {
        self.conflicts.remove(&peer_id);
    }
}
