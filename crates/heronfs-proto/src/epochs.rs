//! The forced recoveries of an index group.

use serde::{Deserialize, Serialize};

use crate::VolumeId;

/// The epoch of an index group's state. Epochs are random, so only this list orders them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epochs {
    /// The volume, or [`VolumeId::root_group`].
    pub volume_id: VolumeId,
    /// The epoch that the last forced recovery started.
    pub current: u64,
    /// The epochs whose logs are discarded when they meet this one.
    pub superseded: Vec<u64>,
}
