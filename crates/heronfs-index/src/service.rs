//! The entry point: dispatches inputs to groups and collects their outputs.

use heronfs_proto::BootTime;
use heronfs_proto::index::UnixTime;

use crate::{IndexConfig, IndexInput, IndexOutput, IndexStorage};

/// Every index group of one peer.
pub struct IndexService {}

#[expect(unused_variables)]
impl IndexService {
    /// Creates the service. It opens `storage`, if that exists, in the first call that has a time.
    pub fn new(config: IndexConfig, storage: Box<dyn IndexStorage>) -> Self {
        Self {}
    }

    /// Applies `input`. Pass every queued input before [`Self::poll_output`], so that they share
    /// one fsync and one round of heartbeats.
    pub fn handle_input(&mut self, now: BootTime, wall_time: UnixTime, input: IndexInput) {}

    /// Runs the timers that are due. An early call is harmless.
    pub fn handle_timeout(&mut self, now: BootTime, wall_time: UnixTime) {}

    /// Returns the next output. Call until `None`, and act on each output before the next call,
    /// which may block in an fsync.
    pub fn poll_output(&mut self) -> Option<IndexOutput> {
        None
    }

    /// Returns the next deadline for [`Self::handle_timeout`]. It can be in the past.
    pub fn poll_timeout(&self) -> Option<BootTime> {
        None
    }
}
