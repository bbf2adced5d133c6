//! Distinguishes a restart from two live processes with one peer ID.
//!
//! Incarnations are random, so neither is known to be the later one. A neighbor adopts whichever
//! sent the last message and probes the other. A restart ends that exchange; a clone continues it.

use std::collections::BTreeMap;

use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{Incarnation, PeerId};

/// Two incarnations that replace each other this many times are both live. Delayed messages of a
/// process that has exited cause fewer changes.
const CLONE_ALTERNATION_COUNT: u32 = 5;

/// The treatment of a message whose incarnation differs from the one in the view.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Resolution {
    /// Adopt the sender, and probe the process that it replaces.
    Replace,
    /// Both are live. Every neighbor keeps the lower incarnation.
    NewClone { is_sender_counted: bool },
    /// The sender is a known clone.
    Ignore,
}

#[derive(Debug)]
struct Conflict {
    /// The incarnation that is not in the view.
    other: Incarnation,
    alternation_count: u32,
}

/// At most one conflict for each neighbor.
#[derive(Debug, Default)]
pub(crate) struct CloneDetector {
    conflicts: BTreeMap<PeerId, Conflict>,
}

impl CloneDetector {
    pub fn resolve_conflict(&mut self, current: &PeerInfo, sender: &PeerInfo) -> Resolution {
        let previous_count = (self.conflicts.get(&sender.peer_id()))
            .filter(|conflict| conflict.other == sender.incarnation)
            .map_or(0, |conflict| conflict.alternation_count);
        if previous_count == CLONE_ALTERNATION_COUNT {
            return Resolution::Ignore;
        }
        let alternation_count = previous_count + 1;
        let (other, resolution) = if alternation_count == CLONE_ALTERNATION_COUNT {
            let is_sender_counted = sender.incarnation < current.incarnation;
            (
                sender.incarnation.max(current.incarnation),
                Resolution::NewClone { is_sender_counted },
            )
        } else {
            (current.incarnation, Resolution::Replace)
        };
        self.conflicts.insert(sender.peer_id(), Conflict { other, alternation_count });
        resolution
    }

    pub fn remove_neighbor(&mut self, peer_id: PeerId) {
        self.conflicts.remove(&peer_id);
    }
}
