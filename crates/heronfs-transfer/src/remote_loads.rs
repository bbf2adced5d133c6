//! The load that other writers and other traffic put on the candidates of a chain.
//!
//! A file ends with its slowest chain, and a chain runs at its share of its busiest holder. Gossip is too
//! late and too coarse for that, so a writer asks the holders, and the spares only if a holder is loaded.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use heronfs_proto::transfer::{Contention, HolderLoad, WriterId};
use heronfs_proto::{BootTime, Contact, PeerId};
use tokio::time::{Instant, timeout_at};

use crate::hop::HopPool;
use crate::stall_timeout::STALL_TIMEOUT;

/// A running chain repeats its queries at most this often.
const QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// A download has no other link, so it outweighs the chains of a holder. So does a missing reply.
const DOWNLOAD_LOAD: usize = 8;

/// The replies of the candidates of one chain.
#[derive(Debug, Default)]
pub(crate) struct RemoteLoads {
    /// `None` if the peer was asked and has never replied.
    loads: BTreeMap<PeerId, Option<HolderLoad>>,
    next_query_at: BootTime,
}

impl RemoteLoads {
    /// Returns whether the queries are due, and then schedules the next ones.
    pub(crate) fn begin_queries(&mut self, now: BootTime) -> bool {
        let is_due = self.next_query_at <= now;
        if is_due {
            self.next_query_at = now + QUERY_INTERVAL;
        }
        is_due
    }

    /// A missing reply keeps an earlier one.
    pub(crate) fn record_reply(&mut self, peer_id: PeerId, load: Option<HolderLoad>) {
        let entry = self.loads.entry(peer_id).or_default();
        *entry = load.or(*entry);
    }

    pub(crate) fn was_asked(&self, peer_id: PeerId) -> bool {
        self.loads.contains_key(&peer_id)
    }

    /// Returns whether any peer has replied that it has a chain of another writer.
    pub(crate) fn has_chains(&self) -> bool {
        self.loads.values().flatten().any(|load| load.chain_count > 0)
    }

    /// Returns the median of the bytes per second that the links with a chain have stated.
    pub(crate) fn get_median_rate(&self) -> Option<u64> {
        let loads = self.loads.values().flatten().filter(|load| load.chain_count > 0);
        let mut rates = Vec::from_iter(loads.map(|load| load.link_rate).filter(|&rate| rate > 0));
        rates.sort_unstable();
        rates.get(rates.len() / 2).copied()
    }

    /// Returns a copy with only the replies of `peer_ids`.
    pub(crate) fn select_peers(&self, peer_ids: impl Iterator<Item = PeerId>) -> Self {
        let loads = peer_ids.filter_map(|id| Some((id, *self.loads.get(&id)?))).collect();
        Self { loads, ..Self::default() }
    }

    /// Returns the chains of other writers through `peer_id`.
    pub(crate) fn get_chain_count(&self, peer_id: PeerId) -> usize {
        self.loads.get(&peer_id).copied().flatten().map_or(0, |load| load.chain_count.into())
    }

    /// Returns the load of `peer_id` in chains, which is 0 if it was not asked.
    pub(crate) fn get_load(&self, peer_id: PeerId) -> usize {
        self.get_chain_count(peer_id)
            + match self.loads.get(&peer_id).map(|load| load.map(|it| it.other_traffic)) {
                None | Some(Some(None)) => 0,
                Some(Some(Some(Contention::Upload))) => 1,
                Some(None | Some(Some(Contention::Download))) => DOWNLOAD_LOAD,
            }
    }
}

/// Asks `peers` for their load. Once half of them have replied, the others get twice that time and
/// `reply_margin`. The result is `None` for a later one.
pub(crate) async fn query_loads(
    pool: &HopPool,
    writer_id: WriterId,
    peers: &[Contact],
    reply_margin: Duration,
) -> BTreeMap<PeerId, Option<HolderLoad>> {
    let query_peer = |&peer: &Contact| {
        let reply = pool.query_load(peer, writer_id);
        async move { (peer.peer_id, reply.await.ok()) }
    };
    let mut queries = FuturesUnordered::from_iter(peers.iter().map(query_peer));
    let mut loads = BTreeMap::from_iter(peers.iter().map(|peer| (peer.peer_id, None)));
    let (start, mut reply_count) = (Instant::now(), 0);
    let mut deadline = start + STALL_TIMEOUT.start;
    while let Ok(Some((peer_id, load))) = timeout_at(deadline, queries.next()).await {
        loads.insert(peer_id, load);
        reply_count += usize::from(load.is_some());
        if 2 * reply_count >= peers.len() {
            deadline = deadline.min(start + 2 * start.elapsed() + reply_margin);
        }
    }
    loads
}
