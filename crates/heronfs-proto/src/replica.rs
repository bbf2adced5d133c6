//! Bitmap gossip and the drop protocol.

use serde::{Deserialize, Serialize};

/// A gossip or witness message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaMessage {}
