//! A survey of every peer, by following neighbor lists.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use heronfs_proto::admin::PeerStatus;
use heronfs_proto::{Contact, RingKey};

use super::PEER_TIMEOUT;
use crate::{Client, Result};

/// Large enough that 800 silent peers cost two timeouts, not a dozen.
const MAX_CONCURRENT_CALLS: usize = 512;

/// The result of [`Client::crawl_ring`]. It is not a snapshot: peers answer at different times.
#[derive(Clone, Debug, Default)]
pub struct RingCrawl {
    /// The peers that answered, in ring order.
    pub peers: Vec<PeerStatus>,
    /// The peers that a neighbor considers live but that did not answer.
    pub unreachable_peers: Vec<Contact>,
}

impl Client {
    /// Asks every peer that can be reached through neighbor lists for its status.
    pub async fn crawl_ring(&self) -> Result<RingCrawl> {
        self.crawl_peers(usize::MAX).await
    }

    /// Crawls until `peer_limit` peers have answered.
    pub(super) async fn crawl_peers(&self, peer_limit: usize) -> Result<RingCrawl> {
        let mut unasked = self.look_up_swarm(RingKey(0)).await?;
        let mut known_ids: BTreeSet<_> = unasked.iter().map(|contact| contact.peer_id).collect();
        let client = &self.with_timeout(PEER_TIMEOUT);
        let mut calls = FuturesUnordered::new();
        let mut crawl = RingCrawl::default();
        while crawl.peers.len() < peer_limit {
            while calls.len() < MAX_CONCURRENT_CALLS
                && let Some(contact) = unasked.pop()
            {
                calls.push(async move { (contact, client.get_peer_status(contact).await) });
            }
            match calls.next().await {
                Some((_, Ok(status))) => {
                    let neighbors = status.neighbors.iter().map(|neighbor| neighbor.contact);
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
