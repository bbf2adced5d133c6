//! The order in which claimed chunks are pulled.
//!
//! Chunks that only one peer advertises may not exist, and that peer can stall their pulls without
//! end. So they wait in a queue of their source, where they delay no other chunk.

use std::collections::{BTreeMap, BTreeSet};

use heronfs_proto::{BootTime, ChunkBitmap, PeerId};

use crate::plan::pull::Priority;
use crate::table::SegmentIndex;

/// The rarest chunks go first, then the oldest claim.
pub(crate) type QueueEntry = (Priority, BootTime, SegmentIndex);

/// The claimed chunks of one segment that have the same sole source, or several sources.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ChunkGroup {
    pub sole_source_id: Option<PeerId>,
    pub chunks: ChunkBitmap,
    /// The number of them that are below the repair threshold.
    pub repair_count: u32,
    /// Present while one of them can start.
    pub entry: Option<QueueEntry>,
}

#[derive(Debug, Default)]
struct SourceQueue {
    entries: BTreeSet<QueueEntry>,
    repair_count: u32,
}

/// The groups of all segments, by their sole source.
#[derive(Debug, Default)]
pub(crate) struct PullQueues(BTreeMap<Option<PeerId>, SourceQueue>);

impl PullQueues {
    pub fn insert_group(&mut self, group: &ChunkGroup) {
        if group.entry.is_some() || group.repair_count > 0 {
            let queue = self.0.entry(group.sole_source_id).or_default();
            queue.entries.extend(group.entry);
            queue.repair_count += group.repair_count;
        }
    }

    pub fn remove_group(&mut self, group: &ChunkGroup) {
        let Some(queue) = self.0.get_mut(&group.sole_source_id) else { return };
        group.entry.inspect(|entry| _ = queue.entries.remove(entry));
        queue.repair_count -= group.repair_count;
        if queue.entries.is_empty() && queue.repair_count == 0 {
            self.0.remove(&group.sole_source_id);
        }
    }

    /// Returns each sole source, or `None` for the other chunks, with its entries in order.
    pub fn list_queues(&self) -> impl Iterator<Item = (Option<PeerId>, &BTreeSet<QueueEntry>)> {
        self.0.iter().map(|(source_id, queue)| (*source_id, &queue.entries))
    }

    /// Counts the claimed chunks that are below the repair threshold.
    pub fn count_repairs(&self) -> u32 {
        self.0.values().map(|queue| queue.repair_count).sum()
    }

    /// Like [`Self::count_repairs`], without the sole source that has the most.
    pub fn count_repair_backlog(&self) -> u32 {
        let sole_queues = self.0.iter().filter(|(source_id, _)| source_id.is_some());
        self.count_repairs() - sole_queues.map(|(_, queue)| queue.repair_count).max().unwrap_or(0)
    }
}
