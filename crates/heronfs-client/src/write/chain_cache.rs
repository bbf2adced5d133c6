//! The chains of one upload.

use std::collections::BTreeMap;
use std::sync::Arc;

use heronfs_proto::{Contact, FeatureLevel, SegmentId};
use heronfs_transfer::Chain;

use crate::Client;
use crate::sequence::ChunkTransfer;

/// The chain of the latest placement of each unfinished segment, which its chunks share.
#[derive(Default)]
pub(super) struct ChainCache(pub BTreeMap<SegmentId, (Arc<[Contact]>, Chain)>);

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
