//! Bitmap gossip and the drop protocol.

use serde::{Deserialize, Serialize};

use crate::Incarnation;

/// A gossip or witness message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaMessage {
    /// The sending process.
    pub incarnation: Incarnation,
}
