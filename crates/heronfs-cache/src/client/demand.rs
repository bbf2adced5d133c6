//! What the consumer of a stream has asked for and not yet received. A transfer can resume from it
//! on another connection, or on the client's own exchange.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use heronfs_exchange::Extent;
use heronfs_proto::{BlobId, BootTime, Capability, ChunkSize};

use super::Cipher;
use crate::extent::slice_extent;
use crate::protocol::Limits;

/// The cache may keep a capability for this long after its replacement. Servers refuse one 3 minutes
/// after it has become outdated, and a client learns of that within one.
const MAX_OUTDATED_TIME: Duration = Duration::from_secs(90);

/// Several round trips to the cache on a busy host.
const RATE_INTERVAL: Duration = Duration::from_millis(20);

/// Counts the blocks that a consumer takes in one [`RATE_INTERVAL`].
#[derive(Default)]
pub(super) struct ConsumerRate {
    /// The time and the consumed blocks at the start of the current interval.
    start: (BootTime, u64),
    previous_count: u64,
}

impl ConsumerRate {
    /// Returns the count of the current interval, or that of the previous one if it is higher.
    pub fn update_count(&mut self, now: BootTime, consumed_count: u64) -> u64 {
        let (duration, count) = (now - self.start.0, consumed_count.saturating_sub(self.start.1));
        if duration < RATE_INTERVAL {
            return count.max(self.previous_count);
        }
        self.start = (now, consumed_count);
        self.previous_count = (count as f64 * RATE_INTERVAL.div_duration_f64(duration)) as u64;
        self.previous_count
    }
}

#[derive(Default)]
pub(super) struct Demand {
    /// The first starts at the next block.
    pub extents: VecDeque<Extent>,
    /// The number of extents before those.
    pub finished_extent_count: usize,
    /// Those of the blobs whose blocks are decrypted on their arrival.
    pub ciphers: BTreeMap<BlobId, Cipher>,
    pub limits: Limits,
    pub received_count: u64,
    pub consumed_count: u64,
    pub consumer_rate: ConsumerRate,
    /// The stream was dropped.
    pub is_closed: bool,
    /// The number of times that the capability of `extents` was replaced.
    renewal_count: u64,
}

impl Demand {
    /// Gives `capability` to all extents. Returns whether they had another.
    pub fn update_capability(&mut self, capability: &Capability) -> bool {
        let is_changed = self.extents.front().is_some_and(|it| it.capability != *capability);
        if is_changed {
            self.extents.iter_mut().for_each(|extent| extent.capability = capability.clone());
            self.renewal_count += 1;
        }
        is_changed
    }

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
    renewal_count: u64,
    /// The time of each renewal, and `extent_count` then, until those extents are finished.
    renewals: VecDeque<(BootTime, usize)>,
}

impl Forwarded {
    pub fn new(demand: &Demand) -> Self {
        let (start, extent_count) = (demand.received_count, demand.finished_extent_count);
        let (renewal_count, renewals) = (demand.renewal_count, VecDeque::new());
        Self { start, extent_count, limits: Limits::default(), renewal_count, renewals }
    }

    /// Notes the renewals of `demand`. Returns whether the cache still has an extent whose capability
    /// can expire soon, as a slow consumer's extents are pushed up to 4 GiB ahead.
    pub fn check_capability_expiry(&mut self, demand: &Demand, now: BootTime) -> bool {
        if std::mem::replace(&mut self.renewal_count, demand.renewal_count) != demand.renewal_count
        {
            self.renewals.push_back((now, self.extent_count));
        }
        self.renewals.retain(|&(_, extent_count)| extent_count > demand.finished_extent_count);
        self.renewals.front().is_some_and(|&(renewed_at, _)| now - renewed_at > MAX_OUTDATED_TIME)
    }

    /// Returns the new ones among the first `max_extent_count` extents, and the limits relative to the
    /// transfer's start if they changed. They permit at most `slot_count` blocks in transit.
    pub fn take_changes(
        &mut self,
        demand: &Demand,
        max_extent_count: usize,
        slot_count: u64,
    ) -> (Vec<Extent>, Option<Limits>) {
        let first_index = self.extent_count.saturating_sub(demand.finished_extent_count);
        let indexes = first_index..demand.extents.len().min(max_extent_count).max(first_index);
        self.extent_count += indexes.len();
        let send_count =
            demand.limits.send_count.min(demand.received_count.saturating_add(slot_count));
        let limits = Limits {
            send_count: send_count.saturating_sub(self.start),
            fetch_count: demand.limits.fetch_count.saturating_sub(self.start),
            received_count: demand.received_count - self.start,
        };
        // While blocks occupy most slots, their arrival leads to the next request.
        let is_changed = match send_count < demand.limits.send_count {
            true => limits.send_count >= self.limits.send_count + slot_count / 4,
            false => {
                (limits.send_count, limits.fetch_count)
                    != (self.limits.send_count, self.limits.fetch_count)
            }
        };
        if is_changed {
            self.limits = limits;
        }
        (demand.extents.range(indexes).cloned().collect(), is_changed.then_some(limits))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_rises_within_an_interval_and_falls_after_it() {
        let mut rate = ConsumerRate::default();
        let samples = [(1000, 0), (1005, 100), (1020, 400), (1030, 416), (1100, 432), (9000, 448)];
        let counts = samples.map(|(millis, consumed_count)| {
            rate.update_count(BootTime::ZERO + Duration::from_millis(millis), consumed_count)
        });
        assert_eq!(counts, [0, 100, 400, 400, 8, 0]);
    }

    #[test]
    fn blocks_in_transit_are_limited_to_the_slots() {
        let limits = Limits { send_count: 500, fetch_count: 900, received_count: 0 };
        let mut demand = Demand { limits, ..Demand::default() };
        let mut forwarded = Forwarded::new(&demand);
        let send_counts = [0, 16, 32, 360, 372, 500].map(|received_count| {
            demand.received_count = received_count;
            forwarded.take_changes(&demand, 0, 128).1.map(|limits| limits.send_count)
        });
        assert_eq!(send_counts, [Some(128), None, Some(160), Some(488), Some(500), None]);
    }

    #[test]
    fn capability_expires_only_for_unfinished_extents_from_before_a_renewal() {
        let mut demand = Demand::default();
        let mut forwarded = Forwarded { extent_count: 5, ..Forwarded::new(&demand) };
        let get_time = |seconds| BootTime::ZERO + Duration::from_secs(seconds);
        assert!(!forwarded.check_capability_expiry(&demand, get_time(1000)));
        demand.renewal_count += 1;
        assert!(!forwarded.check_capability_expiry(&demand, get_time(2000)));
        (forwarded.extent_count, demand.finished_extent_count) = (9, 4);
        assert!(forwarded.check_capability_expiry(&demand, get_time(2100)));
        demand.finished_extent_count = 5;
        assert!(!forwarded.check_capability_expiry(&demand, get_time(2100)));
    }
}
