//! A survey of every peer, by following neighbor lists.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use heronfs_net::ControlPool;
use heronfs_proto::admin::{PeerStatus, PeerSummary};
use heronfs_proto::consensus::{MIN_VOTER_COUNT, TARGET_VOTER_COUNT};
use heronfs_proto::{Contact, PeerId, RingKey};

use super::PEER_TIMEOUT;
use crate::{Client, Error, Result};

/// Large enough that 800 silent peers cost two timeouts, not a dozen.
const MAX_CONCURRENT_CALLS: usize = 512;
/// The timeout for a peer that did not answer the previous crawl.
const SILENT_PEER_TIMEOUT: Duration = Duration::from_millis(500);

/// The fleet key belongs on a few managed machines. The voters of a group come from 40 of them.
const MAX_ADVISED_FLEET_PEER_COUNT: usize = 48;

/// The numbers of the peers that have answered a crawl.
#[derive(Default)]
struct PeerCounts {
    peer_count: usize,
    fleet_peer_count: usize,
    index_peer_count: usize,
    demoting_count: usize,
}

impl PeerCounts {
    fn list_warnings(self) -> Vec<String> {
        let Self { peer_count, fleet_peer_count, index_peer_count, demoting_count } = self;
        let mut warnings = Vec::new();
        if fleet_peer_count > MAX_ADVISED_FLEET_PEER_COUNT {
            warnings.push(format!(
                "{fleet_peer_count} machines have peer.pem, and root on any of them can read and \
                 delete all data; keep it on 9 to {MAX_ADVISED_FLEET_PEER_COUNT} managed machines, \
                 and run `heronfs enroll` on the others"
            ));
        }
        if demoting_count > 0 {
            warnings.push(format!(
                "{demoting_count} enrolled peers still vote in an index; keep peer.pem on them \
                 until their role is `storage`"
            ));
        }
        if index_peer_count < MIN_VOTER_COUNT && index_peer_count < peer_count {
            warnings.push(format!(
                "{index_peer_count} index peers answered, but an index needs {MIN_VOTER_COUNT}; an \
                 index peer has peer.pem and no DATA_DIR/machine.pem"
            ));
        } else if index_peer_count < TARGET_VOTER_COUNT.min(peer_count / 2) {
            warnings.push(format!(
                "only {index_peer_count} index peers answered; with {TARGET_VOTER_COUNT}, an index \
                 keeps working while 4 are off"
            ));
        }
        warnings
    }
}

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

    /// Names the role of a peer. One that is enrolled still needs its fleet credential while it votes in an index group.
    pub fn describe_role(status: &PeerStatus) -> &'static str {
        match (status.summary.is_storage_only, status.groups.is_empty()) {
            (false, _) => "index",
            (true, false) => "demoting",
            (true, true) => "storage",
        }
    }

    /// Returns the conditions of the whole cluster that need an administrator.
    pub fn list_cluster_warnings(&self) -> Vec<String> {
        let count_role =
            |role| self.peers.iter().filter(|it| Self::describe_role(it) == role).count();
        let counts = PeerCounts {
            peer_count: self.peers.len(),
            fleet_peer_count: self.peers.iter().filter(|it| it.issuer_name.is_none()).count(),
            index_peer_count: count_role("index"),
            demoting_count: count_role("demoting"),
        };
        counts.list_warnings()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_than_48_machines_with_a_fleet_credential_cause_a_warning() {
        let list_warnings = |fleet_peer_count| {
            PeerCounts { fleet_peer_count, ..Default::default() }.list_warnings()
        };
        assert!(list_warnings(48).is_empty());
        assert!(list_warnings(49)[0].starts_with("49 machines have peer.pem"));
    }

    #[test]
    fn few_index_peers_among_many_storage_peers_cause_a_warning() {
        let count_warnings = |(index_peer_count, peer_count)| {
            PeerCounts { peer_count, index_peer_count, ..Default::default() }.list_warnings().len()
        };
        assert_eq!([(9, 4000), (8, 4000), (5, 8), (2, 4)].map(count_warnings), [0, 1, 0, 1]);
    }
}
