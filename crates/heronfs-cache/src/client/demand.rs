//! What the consumer of a stream has asked for and not yet received. A transfer can resume from it
//! on another connection, or on the client's own exchange.

use std::collections::VecDeque;

use heronfs_exchange::Extent;
use heronfs_proto::ChunkSize;

use crate::extent::slice_extent;
use crate::protocol::Limits;

#[derive(Default)]
pub(super) struct Demand {
    /// The first starts at the next block.
    pub extents: VecDeque<Extent>,
    pub limits: Limits,
    pub received_count: u64,
    pub consumed_count: u64,
    /// The stream was dropped.
    pub is_closed: bool,
}

impl Demand {
    /// Returns whether the cache owes a block.
    pub fn is_block_due(&self) -> bool {
        self.received_count < self.get_due_count()
    }

    /// Returns the number of blocks, from the start of the stream, that the cache may send.
    pub fn get_due_count(&self) -> u64 {
        let unreceived_count: u64 = self.extents.iter().map(|it| it.blocks.len() as u64).sum();
        self.limits.send_count.min(self.received_count + unreceived_count)
    }

    /// Returns whether the cache has anything to fetch.
    pub fn has_work(&self) -> bool {
        !self.extents.is_empty() && self.received_count < self.limits.fetch_count
    }

    /// Returns the `block_count` blocks from the stream's block `position` on, if they are within
    /// one extent.
    pub fn select_blocks(
        &self,
        position: u64,
        block_count: u32,
        chunk_size: ChunkSize,
    ) -> Option<Extent> {
        let mut skipped_count = position - self.received_count;
        for extent in &self.extents {
            if skipped_count < extent.blocks.len() as u64 {
                let start = extent.blocks.start + skipped_count as u32;
                let is_within = (1..=extent.blocks.end - start).contains(&block_count);
                return is_within
                    .then(|| slice_extent(extent, start..start + block_count, chunk_size));
            }
            skipped_count -= extent.blocks.len() as u64;
        }
        None
    }

    /// Removes the next `block_count` blocks, which are in the first extent.
    pub fn record_blocks(&mut self, block_count: u32, chunk_size: ChunkSize) {
        self.received_count += u64::from(block_count);
        let extent = self.extents.pop_front().expect("the blocks were selected");
        let remaining = extent.blocks.start + block_count..extent.blocks.end;
        if !remaining.is_empty() {
            self.extents.push_front(slice_extent(&extent, remaining, chunk_size));
        }
    }
}

/// The part of a [`Demand`] that one transfer has passed on.
pub(super) struct Forwarded {
    /// The stream's block at which the transfer has started, and the one after its last extent.
    start: u64,
    end: u64,
    limits: Limits,
}

impl Forwarded {
    pub fn new(demand: &Demand) -> Self {
        let start = demand.received_count;
        Self { start, end: start, limits: Limits::default() }
    }

    /// Returns the new extents, and the limits relative to the transfer's start if they changed.
    pub fn take_changes(&mut self, demand: &Demand) -> (Vec<Extent>, Option<Limits>) {
        let (mut position, mut extents) = (demand.received_count, Vec::new());
        for extent in &demand.extents {
            extents.extend((position >= self.end).then(|| extent.clone()));
            position += extent.blocks.len() as u64;
        }
        self.end = position;
        let limits = Limits {
            send_count: demand.limits.send_count.saturating_sub(self.start),
            fetch_count: demand.limits.fetch_count.saturating_sub(self.start),
        };
        (extents, (std::mem::replace(&mut self.limits, limits) != limits).then_some(limits))
    }
}
