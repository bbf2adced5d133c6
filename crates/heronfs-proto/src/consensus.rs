//! Messages between the members of an index group.

use serde::{Deserialize, Serialize};

/// A Raft, snapshot or recovery message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConsensusMessage {}
