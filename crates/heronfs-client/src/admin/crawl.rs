//! A survey of every peer, by following neighbor lists.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use heronfs_net::ControlPool;
use heronfs_proto::admin::{PeerStatus, PeerSummary};
use heronfs_proto::{Contact, PeerId, RingKey};

use super::PEER_TIMEOUT;
use crate::{Client, Error, Result};

/// Large enough that 800 silent peers cost two timeouts, not a dozen.
const MAX_CONCURRENT_CALLS: usize = 512;
/// The timeout for a peer that did not answer the previous crawl.
const SILENT_PEER_TIMEOUT: Duration = Duration::from_millis(500);

/// The result of [`Client::crawl_ring`]. It is not a snapshot: peers answer at different times.
#[derive(Clone, Debug, Default)]
pub struct RingCrawl {
    /// The peers that answered, in ring order.
    pub peers: Vec<PeerStatus>,
    /// The peers that a neighbor considers live but that did not answer.
    pub unreachable_peers: Vec<Contact>,
}

impl RingCrawl {
    /// Names the state of a peer from its `status`, which is `None` if it did not answer.
    pub fn describe_state(status: Option<&PeerStatus>) -> &'static str {
        match status {
            None => "unreachable",
            Some(status) if status.summary.is_leaving => "leaving",
            Some(status) if status.summary.is_retiring => "retiring",
            Some(_) => "online",
        }
    }

    /// Returns the zone of each peer. That of an unreachable peer comes from its neighbors.
    pub fn get_peer_zones(&self) -> BTreeMap<PeerId, &str> {
        self.get_summaries().into_iter().map(|(id, summary)| (id, summary.zone.as_str())).collect()
    }

    /// Returns the summary of each peer. That of an unreachable peer comes from its neighbors.
    pub fn get_summaries(&self) -> BTreeMap<PeerId, &PeerSummary> {
        let neighbors = self
            .peers
            .iter()
            .flat_map(|status| status.neighbors.iter().chain(&status.detached_peers));
        let mut summaries = BTreeMap::new();
        for summary in neighbors.chain(self.peers.iter().map(|status| &status.summary)) {
            summaries.insert(summary.contact.peer_id, summary);
        }
        summaries
    }
}

impl Client {
    /// Asks every peer that can be reached through neighbor lists for its status. Fails if none
    /// answers.
    pub async fn crawl_ring(&self) -> Result<RingCrawl> {
        self.repeat_crawl(&BTreeSet::new()).await
    }

    /// Like [`Self::crawl_ring`], but waits only briefly for `silent_peers`, which did not answer
    /// the previous crawl.
    pub async fn repeat_crawl(&self, silent_peers: &BTreeSet<Contact>) -> Result<RingCrawl> {
        let crawl = self.run_crawl(usize::MAX, silent_peers).await?;
        if crawl.peers.is_empty() {
            return Err(Error::Unavailable("no peer reported its status".to_owned()));
        }
        Ok(crawl)
    }

    /// Crawls until `peer_limit` peers have answered.
    pub(super) async fn crawl_peers(&self, peer_limit: usize) -> Result<RingCrawl> {
        self.run_crawl(peer_limit, &BTreeSet::new()).await
    }

    async fn run_crawl(
        &self,
        peer_limit: usize,
        silent_peers: &BTreeSet<Contact>,
    ) -> Result<RingCrawl> {
        let mut unasked = self.look_up_swarm(RingKey(0)).await?;
        let mut known_ids: BTreeSet<_> = unasked.iter().map(|contact| contact.peer_id).collect();
        let concurrency = MAX_CONCURRENT_CALLS.min(ControlPool::get_connection_limit());
        let mut calls = FuturesUnordered::new();
        let mut crawl = RingCrawl::default();
        while crawl.peers.len() < peer_limit {
            while calls.len() < concurrency
                && let Some(contact) = unasked.pop()
            {
                let is_silent = silent_peers.contains(&contact);
                let client =
                    self.with_timeout(if is_silent { SILENT_PEER_TIMEOUT } else { PEER_TIMEOUT });
                calls.push(async move { (contact, client.get_peer_status(contact).await) });
            }
            match calls.next().await {
                Some((_, Ok(status))) => {
                    let neighbors = status.neighbors.iter().chain(&status.detached_peers);
                    let neighbors = neighbors.map(|neighbor| neighbor.contact);
                    unasked.extend(neighbors.filter(|contact| known_ids.insert(contact.peer_id)));
                    crawl.peers.push(status);
                }
                Some((contact, Err(_))) => crawl.unreachable_peers.push(contact),
                None => break,
            }
        }
        crawl.peers.sort_by_key(|status| status.summary.contact.peer_id);
        Ok(crawl)
    }
}
