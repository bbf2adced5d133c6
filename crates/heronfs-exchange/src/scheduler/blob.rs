//! What the scheduler knows of one blob: its holders, and which source has which block.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use heronfs_proto::control::Holder;
use heronfs_proto::{BlobId, BootTime, Capability, ChunkSize};

use super::source::SourceId;
use super::stream::StreamId;
use crate::block::BlockId;
use crate::block_set::BlockSet;

/// The use of one source for one blob.
#[derive(Debug)]
pub(super) struct Link {
    /// The blocks that the source has in memory, which can be requested.
    pub available: BlockSet,
    /// The blocks that a holder or a cache has on its disk.
    pub stored: BlockSet,
    /// The blocks that a holder has in memory or in its disk queue.
    pub buffered: BlockSet,
    /// Whether `Open` was sent with the current capability.
    pub is_open: bool,
    pub is_joined: bool,
    /// Whether the sharing reader has answered the subscription.
    pub has_bitmap: bool,
    /// Whether the sharing reader is a peer's cache.
    pub is_cache: bool,
    /// Whether the holder has granted a slot that is not yet released.
    pub has_slot: bool,
    /// The time of the link's creation or latest block.
    pub useful_at: BootTime,
}

impl Link {
    pub fn new(now: BootTime) -> Self {
        Self {
            available: BlockSet::default(),
            stored: BlockSet::default(),
            buffered: BlockSet::default(),
            is_open: false,
            is_joined: false,
            has_bitmap: false,
            is_cache: false,
            has_slot: false,
            useful_at: now,
        }
    }
}

#[derive(Debug)]
pub(super) struct Segment {
    pub holders: Vec<Holder>,
    /// The sources of those that have been dialed. They can have failed since.
    pub holder_ids: Vec<SourceId>,
    /// The time for one block if all responsive holders send; 0 if they do not limit the rate.
    pub block_seconds: f64,
    pub is_locating: bool,
    /// The lookups since the segment's latest block.
    pub lookup_count: u32,
    /// The time at which the holders became known.
    pub located_at: BootTime,
    /// The time of the latest lookup result.
    pub looked_up_at: Option<BootTime>,
    /// The latest time at which a stream contained the segment.
    pub used_at: BootTime,
    /// The time of the latest block or lookup result.
    pub progress_at: BootTime,
}

impl Segment {
    pub fn new(now: BootTime) -> Self {
        Self {
            holders: Vec::new(),
            holder_ids: Vec::new(),
            block_seconds: 0.0,
            is_locating: false,
            lookup_count: 0,
            located_at: now,
            looked_up_at: None,
            used_at: now,
            progress_at: now,
        }
    }
}

/// Blocks of one chunk that are reserved at one holder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Load {
    pub source_id: SourceId,
    pub blocks: Range<u32>,
    pub is_loaded: bool,
    /// When the holder's next reply is expected, unless `is_loaded`.
    pub ready_at: BootTime,
    /// The blocks that have not come from this holder. At 0 it ends the reservation by itself.
    pub unreceived_count: u32,
}

impl Load {
    pub fn is_within(&self, blocks: &Range<u32>) -> bool {
        blocks.start <= self.blocks.start && self.blocks.end <= blocks.end
    }
}

#[derive(Debug)]
pub(super) struct Blob {
    pub id: BlobId,
    pub capability: Capability,
    pub block_count: u32,
    /// By segment index. The blob is forgotten with its last segment.
    pub segments: BTreeMap<u32, Segment>,
    pub links: BTreeMap<SourceId, Link>,
    /// The sharing readers among `links`.
    pub reader_ids: BTreeSet<SourceId>,
    /// The blocks with a request that is not superseded.
    pub requested: BlockSet,
    /// The sorted indexes of the words that sharing readers advertise; empty until the blob's swarm is joined.
    pub subscribed_words: Vec<u32>,
    /// When a holder first referred other readers, or said that there are none.
    pub referred_at: Option<BootTime>,
    /// The streams that have read the blob. A closed one can remain until unused state expires.
    pub stream_ids: BTreeSet<StreamId>,
    pub loads: Vec<Load>,
    /// Whether any holder has needed its disk for the blob.
    pub is_cold: bool,
    /// Whether any holder has had blocks of it in memory.
    pub has_loaded_buffer: bool,
    /// The blocks of `loads` that have not arrived.
    pub assigned: BlockSet,
    /// The chunks that a holder has loaded for another reader, and when that should have them.
    pub claims: BTreeMap<u32, (SourceId, BootTime)>,
}

impl Blob {
    pub fn new(id: BlobId) -> Self {
        Self {
            id,
            capability: Capability::default(),
            block_count: 0,
            segments: BTreeMap::new(),
            links: BTreeMap::new(),
            reader_ids: BTreeSet::new(),
            requested: BlockSet::default(),
            subscribed_words: Vec::new(),
            referred_at: None,
            stream_ids: BTreeSet::new(),
            loads: Vec::new(),
            is_cold: false,
            has_loaded_buffer: false,
            assigned: BlockSet::default(),
            claims: BTreeMap::new(),
        }
    }

    /// Returns the links that can have the block at `index`: its segment's holders, and all readers.
    pub fn iter_links(
        &self,
        chunk_size: ChunkSize,
        index: u32,
    ) -> impl Iterator<Item = (SourceId, &Link)> + Clone {
        let segment_id = BlockId { blob_id: self.id, index }.get_chunk_id(chunk_size).get_part_id();
        let holder_ids =
            self.segments.get(&segment_id.index).into_iter().flat_map(|it| &it.holder_ids);
        holder_ids.filter_map(|id| Some((*id, self.links.get(id)?))).chain(self.iter_reader_links())
    }

    pub fn iter_reader_links(&self) -> impl Iterator<Item = (SourceId, &Link)> + Clone {
        self.reader_ids.iter().map(|id| (*id, &self.links[id]))
    }

    /// Returns whether the source was linked.
    pub fn remove_link(&mut self, source_id: SourceId) -> bool {
        if self.reader_ids.remove(&source_id) {
            // Any of them can be that reader's.
            self.claims.clear();
        }
        self.links.remove(&source_id).is_some()
    }

    /// Buffers can overlap, so the eviction of one does not affect the blocks reserved in another.
    /// A block that the holder has failed to deliver stays unavailable.
    pub fn reconcile_available_blocks(&mut self, source_id: SourceId) {
        let link = self.links.get_mut(&source_id).expect("the caller found the link");
        for load in self.loads.iter().filter(|it| it.source_id == source_id && it.is_loaded) {
            link.available.set_range(load.blocks.clone(), true);
        }
        link.available.intersect(&link.stored);
    }
}
