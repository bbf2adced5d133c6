//! Ring membership and failure detection.

use serde::{Deserialize, Serialize};

/// A membership or probe message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RingMessage {}
