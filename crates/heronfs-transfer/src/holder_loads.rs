//! Which holders the parallel chains of one writer use. Two chains through one link halve each other.

use std::collections::BTreeMap;
use std::sync::Arc;

use heronfs_proto::{Contact, PeerId};

/// Counts the chains through each holder. A chain counts until its [`Claim`] is dropped.
#[derive(Debug, Default)]
pub(crate) struct HolderLoads {
    /// Each count is that of the other references.
    chains: Arc<()>,
    holders: BTreeMap<PeerId, Arc<()>>,
}

/// The counts of [`HolderLoads`] at one time.
pub(crate) type OwnLoads = BTreeMap<PeerId, usize>;

/// The share of one chain in [`HolderLoads`].
#[derive(Debug)]
pub(crate) struct Claim {
    _references: Vec<Arc<()>>,
}

impl HolderLoads {
    pub(crate) fn count_chains(&self) -> usize {
        Arc::strong_count(&self.chains) - 1
    }

    pub(crate) fn get_load(&self, peer_id: PeerId) -> usize {
        self.holders.get(&peer_id).map_or(0, |chains| Arc::strong_count(chains) - 1)
    }

    pub(crate) fn take_snapshot(&self) -> OwnLoads {
        self.holders.keys().map(|&peer_id| (peer_id, self.get_load(peer_id))).collect()
    }

    pub(crate) fn claim_holders(&mut self, holders: &[Contact]) -> Claim {
        self.holders.retain(|_, chains| Arc::strong_count(chains) > 1);
        let references =
            holders.iter().map(|it| self.holders.entry(it.peer_id).or_default().clone());
        Claim { _references: references.chain([self.chains.clone()]).collect() }
    }
}
