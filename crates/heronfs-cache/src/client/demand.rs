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
    /// The number of extents before those.
    pub finished_extent_count: usize,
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
        let mut end = self.received_count;
        for extent in &self.extents {
            end += extent.blocks.len() as u64;
            if end >= self.limits.send_count {
                break;
            }
        }
        self.limits.send_count.min(end)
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
        match remaining.is_empty() {
            true => self.finished_extent_count += 1,
            false => self.extents.push_front(slice_extent(&extent, remaining, chunk_size)),
        }
    }
}

/// The part of a [`Demand`] that one transfer has passed on.
pub(super) struct Forwarded {
    /// The stream's block at which the transfer has started.
    start: u64,
    /// Counted from the start of the stream.
    extent_count: usize,
    limits: Limits,
}

impl Forwarded {
    pub fn new(demand: &Demand) -> Self {
        let (start, extent_count) = (demand.received_count, demand.finished_extent_count);
        Self { start, extent_count, limits: Limits::default() }
    }

    /// Returns the new ones among the first `max_extent_count` extents, and the limits relative to the
    /// transfer's start if they changed.
    pub fn take_changes(
        &mut self,
        demand: &Demand,
        max_extent_count: usize,
    ) -> (Vec<Extent>, Option<Limits>) {
        let first_index = self.extent_count.saturating_sub(demand.finished_extent_count);
        let indexes = first_index..demand.extents.len().min(max_extent_count).max(first_index);
        self.extent_count += indexes.len();
        let mut limits = Limits {
            send_count: demand.limits.send_count.saturating_sub(self.start),
            fetch_count: demand.limits.fetch_count.saturating_sub(self.start),
            ..self.limits
        };
        let is_changed = limits != self.limits;
        // This alone is not worth a request.
        limits.received_count = demand.received_count - self.start;
        self.limits = limits;
        (demand.extents.range(indexes).cloned().collect(), is_changed.then_some(limits))
    }
}
