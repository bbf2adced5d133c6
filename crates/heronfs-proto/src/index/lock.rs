//! Advisory locks on whole nodes, and the sessions that own them.

use serde::{Deserialize, Serialize};

use super::NodeId;

/// Identifies the owner of a client's locks in one volume. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockSessionId(pub u64);

/// Identifies the lock of one session on one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockId {
    /// The owner.
    pub session_id: LockSessionId,
    /// The node, which need not exist any more.
    pub node_id: NodeId,
}

/// The modes of a lock, weakest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LockMode {
    /// Other sessions can have shared locks too.
    Shared,
    /// A shared lock whose owner waits for `Exclusive`. No other session can take or raise a lock.
    Upgrading,
    /// No other session has a lock.
    Exclusive,
}

impl LockMode {
    /// Returns whether a lock of this mode prevents another owner from taking `requested`.
    pub fn excludes(self, requested: Self) -> bool {
        self != Self::Shared || requested == Self::Exclusive
    }
}
