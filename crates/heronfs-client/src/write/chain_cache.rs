//! The chains of one upload.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::{BootTime, Contact, FeatureLevel, SegmentId};
use heronfs_transfer::Chain;

use crate::Client;
use crate::sequence::ChunkTransfer;

/// A segment that opens later than this after its plan is placed again.
const PLAN_LIFETIME: Duration = Duration::from_secs(30);

/// The placement of each segment, and a chain for it.
type SegmentChains = BTreeMap<SegmentId, (Arc<[Contact]>, Chain)>;

/// The chains that the choice of a blob has planned for segments that have no chunk yet.
#[derive(Default)]
pub(super) struct PlannedChains {
    chains: SegmentChains,
    planned_at: BootTime,
}

impl PlannedChains {
    pub fn new(chains: SegmentChains) -> Self {
        Self { chains, planned_at: BootTime::now() }
    }

    /// Moves the chain of `segment_id` to `cache` and returns its placement, unless the segment has one.
    pub fn open_segment(
        &mut self,
        segment_id: SegmentId,
        cache: &mut ChainCache,
    ) -> Option<Arc<[Contact]>> {
        if BootTime::now() - self.planned_at > PLAN_LIFETIME {
            self.chains.clear();
        }
        let entry =
            self.chains.remove(&segment_id).filter(|_| !cache.0.contains_key(&segment_id))?;
        Some(cache.0.entry(segment_id).or_insert(entry).0.clone())
    }
}

/// The chain of the latest placement of each unfinished segment, which its chunks share.
#[derive(Default)]
pub(super) struct ChainCache(pub SegmentChains);

impl ChainCache {
    pub fn get_chain(
        &mut self,
        client: &Client,
        transfer: &ChunkTransfer,
        may_be_long: bool,
    ) -> Chain {
        let (segment_id, candidates) = (transfer.chunk_id.segment_id(), &transfer.candidates);
        self.0.retain(|id, (cached, _)| *id != segment_id || Arc::ptr_eq(cached, candidates));
        let build_entry = || (candidates.clone(), client.build_chain(candidates, may_be_long));
        self.0.entry(segment_id).or_insert_with(build_entry).1.clone()
    }
}

impl Client {
    /// Returns a chain for `candidates`, a recent placement. It asks them for their load if it `may_be_long`.
    pub(super) fn build_chain(&self, candidates: &[Contact], may_be_long: bool) -> Chain {
        let mut chain = Chain::new(candidates.to_vec(), self.parameters().target_copies);
        if may_be_long && self.network().get_feature_level() >= FeatureLevel::LEVEL_3 {
            chain = chain.with_load_queries();
        }
        let chain = chain.with_tiers(self.router().list_tiers(candidates));
        chain.with_zones(self.router().list_zones(candidates))
    }
}
