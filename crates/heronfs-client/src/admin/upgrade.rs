//! The state of a rolling upgrade, and its finalization.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use heronfs_proto::control::{Request, Response};
use heronfs_proto::index::{Attributes, ListedEntry, Mutation, Query, Reply};
use heronfs_proto::path::{Name, RemotePath};
use heronfs_proto::{Contact, FeatureLevel, FeatureLevels};

use super::PEER_TIMEOUT;
use crate::error::expect_reply;
use crate::sequence::has_partly_used_blocks;
use crate::{Client, Error, ErrorKind, Group, OpenOptions, Result};

const MAX_CONCURRENT_CALLS: usize = 512;

/// The result of [`Client::get_upgrade_status`].
#[derive(Clone, Debug)]
pub struct UpgradeStatus {
    /// The level that the root group has committed, also in a log that it has lost since.
    pub finalized_level: FeatureLevel,
    /// The peers that answered.
    pub peers: Vec<PeerRelease>,
    /// The peers that a neighbor considers live but that did not answer.
    pub unreachable_peers: Vec<Contact>,
}

impl UpgradeStatus {
    /// Returns whether [`Client::finalize_upgrade`] would raise the level now.
    pub fn is_finalization_due(&self) -> bool {
        self.finalized_level < FeatureLevel::MAX
            && check_peer_support(self, FeatureLevel::MAX).is_ok()
    }
}

/// The release that a peer runs.
#[derive(Clone, Debug)]
pub struct PeerRelease {
    /// The peer.
    pub contact: Contact,
    /// The version of its release.
    pub version: String,
    /// Its feature levels.
    pub levels: FeatureLevels,
}

impl Client {
    /// Returns whether `level` is finalized. Only the root group is asked, until it says so once.
    pub async fn has_feature_level(&self, level: FeatureLevel) -> Result<bool> {
        if self.network().get_feature_level() < level {
            let reply = self.query(Group::Root, Query::GetFeatureLevel).await?;
            let finalized = expect_reply!(reply, Reply::FeatureLevel(level) => level)?;
            self.network().raise_feature_level(finalized.min(level));
        }
        Ok(self.network().get_feature_level() >= level)
    }

    /// Fails unless feature level 3 is finalized, which `subject` needs.
    pub(crate) async fn require_level_3(&self, subject: &str) -> Result<()> {
        if self.has_feature_level(FeatureLevel::LEVEL_3).await? {
            return Ok(());
        }
        Err(Error::Denied(format!(
            "{subject} needs feature level 3; run `heronfs upgrade finalize`"
        )))
    }

    /// Returns the finalized feature level, and the release of each live peer.
    pub async fn get_upgrade_status(&self) -> Result<UpgradeStatus> {
        let reply = self.query(Group::Root, Query::GetFeatureLevel).await?;
        let finalized_level = expect_reply!(reply, Reply::FeatureLevel(level) => level)?;
        let crawl = self.crawl_ring().await?;
        let contacts = crawl.peers.iter().map(|status| status.summary.contact).collect();
        let results = self.request_levels(contacts, Request::GetFeatureLevels).await;
        let (mut peers, mut unreachable_peers) = (Vec::new(), crawl.unreachable_peers);
        for (status, result) in crawl.peers.into_iter().zip(results) {
            let contact = status.summary.contact;
            match result {
                Ok(levels) => peers.push(PeerRelease { contact, version: status.version, levels }),
                Err(_) => unreachable_peers.push(contact),
            }
        }
        // An imported root index can predate the finalization. Peers have level 2 without one.
        let known_levels = peers.iter().map(|peer| peer.levels.finalized);
        let finalized_level = known_levels
            .filter(|level| *level > FeatureLevel::LEVEL_2)
            .fold(finalized_level, Ord::max);
        Ok(UpgradeStatus { finalized_level, peers, unreachable_peers })
    }

    /// Permits the cluster to use every feature of this release, after which no earlier release
    /// can run a peer. Fails unless each live peer supports them. Returns the finalized level.
    /// A repeat is harmless. For administrators.
    pub async fn finalize_upgrade(&self) -> Result<FeatureLevel> {
        let status = self.get_upgrade_status().await?;
        let level = FeatureLevel::MAX.max(status.finalized_level);
        if level > status.finalized_level {
            check_peer_support(&status, level)?;
        }
        self.raise_feature_level(&status, level).await.map(|()| level)
    }

    /// Finalizes the highest level that each live peer supports in a cluster without volumes, which
    /// has nothing to downgrade for.
    pub(super) async fn finalize_new_cluster(&self) -> Result<()> {
        if self.list_volumes().try_next().await?.is_some() {
            return Ok(());
        }
        let status = self.get_upgrade_status().await?;
        let levels = status.peers.iter().map(|peer| peer.levels.supported);
        self.raise_feature_level(&status, levels.fold(FeatureLevel::MAX, Ord::min)).await
    }

    async fn raise_feature_level(&self, status: &UpgradeStatus, level: FeatureLevel) -> Result<()> {
        self.mutate(Group::Root, Mutation::RaiseFeatureLevel(level)).await?;
        // A peer that misses this call learns the level from its neighbors.
        let contacts = status.peers.iter().map(|peer| peer.contact).collect();
        let results = self.request_levels(contacts, Request::RaiseFeatureLevel(level)).await;
        if results.iter().all(Result::is_err) {
            return Err(Error::OutcomeUnknown(format!(
                "feature level {level} is committed, but no peer confirmed it; repeat the command"
            )));
        }
        Ok(())
    }

    /// Converts what release 0.1.0 has stored in `volume`, and returns the number of rewritten files.
    /// Its edits left overwritten bytes in readable blocks, and the root group lacks the users of its
    /// volumes. A repeat is harmless. For administrators.
    pub async fn convert_volume(&self, volume: &Name) -> Result<u64> {
        self.register_users(volume).await?;
        let mut entries = self.list(&RemotePath::from_volume(volume.clone()), true);
        let mut file_count = 0;
        while let Some(ListedEntry { entry, .. }) = entries.try_next().await? {
            if entry.is_file() && has_partly_used_blocks(&entry) {
                let path = RemotePath::from_node(volume.clone(), entry.node_id());
                match self.rewrite_partly_used_blocks(&path).await {
                    Ok(()) => file_count += 1,
                    // Another writer's commit has the same effect.
                    Err(error)
                        if matches!(error.kind(), ErrorKind::Conflict | ErrorKind::NotFound) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(file_count)
    }

    /// Appends no bytes, which uploads those blocks again. Open descriptors follow such a version.
    async fn rewrite_partly_used_blocks(&self, path: &RemotePath) -> Result<()> {
        let base = self.open(path, OpenOptions::default()).await?;
        // The commit keeps the attributes that the file has by then.
        let attributes = Attributes::default();
        let options = crate::WriteOptions { attributes, ..Default::default() };
        self.append_to(&base, 0, &|_| future::ok(Bytes::new()), options).await.map(drop)
    }

    /// Sends `request` to each of `peers`, and returns the replies in the same order.
    pub(super) async fn request_levels(
        &self,
        peers: Vec<Contact>,
        request: Request,
    ) -> Vec<Result<FeatureLevels>> {
        let (client, request) = (&self.with_timeout(PEER_TIMEOUT), &request);
        let call_peer = |peer| async move {
            let response = client.call_peer(peer, request.clone()).await?;
            expect_reply!(response, Response::FeatureLevels(levels) => levels)
        };
        stream::iter(peers).map(call_peer).buffered(MAX_CONCURRENT_CALLS).collect().await
    }
}

fn check_peer_support(status: &UpgradeStatus, level: FeatureLevel) -> Result<()> {
    let old_peers =
        Vec::from_iter(status.peers.iter().filter(|peer| peer.levels.supported < level));
    if let Some(PeerRelease { contact, version, .. }) = old_peers.first() {
        return Err(Error::Unavailable(format!(
            "{} of {} live peers do not support feature level {level}, such as {} with release \
             {version}; upgrade them first",
            old_peers.len(),
            status.peers.len(),
            contact.address
        )));
    }
    status.unreachable_peers.first().map_or(Ok(()), |peer| {
        let cause =
            format!("the release of {} is unknown, because it does not answer", peer.address);
        Err(Error::Unavailable(cause))
    })
}
