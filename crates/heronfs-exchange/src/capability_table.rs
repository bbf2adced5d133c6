//! The large capabilities that a reader has sent on one connection.
//!
//! That of a file with many parts grows with their number, and every part needs it. Both ends keep
//! an equal table, so the reader sends it once and then its index.

use std::collections::VecDeque;

use heronfs_proto::Capability;
use heronfs_proto::read::{MAX_REUSABLE_CAPABILITIES, MIN_REUSABLE_CAPABILITY_BYTES};

/// The most recent capability is first.
#[derive(Default)]
pub(crate) struct CapabilityTable(VecDeque<Capability>);

impl CapabilityTable {
    /// Records the `capability` of an `Open`.
    pub fn insert_capability(&mut self, capability: &Capability) {
        if capability.0.len() >= MIN_REUSABLE_CAPABILITY_BYTES {
            self.0.push_front(capability.clone());
            self.0.truncate(MAX_REUSABLE_CAPABILITIES);
        }
    }

    pub fn find_index(&self, capability: &Capability) -> Option<u8> {
        self.0.iter().position(|it| it == capability).map(|index| index as u8)
    }

    pub fn get_capability(&self, index: u8) -> Option<&Capability> {
        self.0.get(index.into())
    }
}
