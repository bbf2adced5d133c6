//! Keeps the root index's list of volumes complete after that or a volume has returned to an earlier state.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use heronfs_proto::index::{DeletedVolume, IndexError, Mutation, Query, Reply, VolumeInfo};
use heronfs_proto::path::Name;
use heronfs_proto::{BootTime, RingKey};
use heronfs_routing::Group;
use tokio::time::sleep;

use super::{PEER_TIMEOUT, POLL_INTERVAL};
use crate::error::expect_reply;
use crate::{Client, Error, ErrorKind, Result};

const MAX_CONCURRENT_VOLUMES: usize = 64;
/// A recovered group with fewer than 3 voters adds the live index peers within this time.
const GROWTH_TIMEOUT: Duration = Duration::from_secs(10);

impl Client {
    /// Returns the volumes that answer, and are not among `listed_names`. For administrators.
    pub async fn find_unlisted_volumes(&self, listed_names: &[Name]) -> Result<Vec<Name>> {
        let mut keys = self.list_hosted_volumes().await?;
        for name in listed_names {
            keys.remove(&RingKey::from_volume_name(name.as_str()));
        }
        let infos = stream::iter(keys).map(|key| self.find_running_volume(key));
        let infos: Vec<_> = infos.buffered(MAX_CONCURRENT_VOLUMES).try_collect().await?;
        Ok(infos.into_iter().flatten().map(|info| info.name).collect())
    }

    /// Returns the keys of the volumes of which a live peer is a voter.
    async fn list_hosted_volumes(&self) -> Result<BTreeSet<RingKey>> {
        let groups = self.crawl_ring().await?.peers.into_iter().flat_map(|peer| peer.groups);
        Ok(groups.map(|it| it.group).filter(|key| *key != RingKey::root_group()).collect())
    }

    /// Returns `None` if the group `key` has no quorum, or its volume is closed.
    async fn find_running_volume(&self, key: RingKey) -> Result<Option<VolumeInfo>> {
        match self.with_timeout(PEER_TIMEOUT).query(Group::Key(key), Query::GetVolumeInfo).await {
            Err(error) if matches!(error.kind(), ErrorKind::Unavailable | ErrorKind::NotFound) => {
                Ok(None)
            }
            reply => expect_reply!(reply?, Reply::VolumeInfo(info) => Some(info)),
        }
    }

    /// Follows a recovery of the group `key`: records its volume in the root index or, for the root
    /// group, every volume. It does nothing while the root index accepts no writes, because the
    /// recovery of that follows.
    pub(super) async fn register_recovered_volumes(&self, key: RingKey) -> Result<()> {
        let register_all = async {
            let (is_root, deadline) =
                (key == RingKey::root_group(), BootTime::now() + GROWTH_TIMEOUT);
            while self.find_write_refusal(Group::Root).await.is_some() {
                if !is_root || deadline <= BootTime::now() {
                    return Ok(());
                }
                sleep(POLL_INTERVAL).await;
            }
            let keys = match is_root {
                true => self.list_hosted_volumes().await?,
                false => BTreeSet::from([key]),
            };
            let results = stream::iter(keys).map(|key| self.register_running_volume(key));
            results.buffer_unordered(MAX_CONCURRENT_VOLUMES).try_collect().await
        };
        register_all.await.map_err(|error| {
            Error::OutcomeUnknown(format!(
                "the index runs, but the root index may not list every volume; repeat the command \
                 ({error})"
            ))
        })
    }

    /// Records the volume of the group `key` and its users in the root index, if that group answers.
    pub(super) async fn register_running_volume(&self, key: RingKey) -> Result<()> {
        let Some(VolumeInfo { name, volume_id, sequence, is_reclaim_suspended, .. }) =
            self.find_running_volume(key).await?
        else {
            return Ok(());
        };
        let listed_id = match self.query(Group::Root, Query::GetVolume(name.clone())).await {
            Err(Error::Index(IndexError::NoSuchVolume(_))) => None,
            reply => expect_reply!(reply?, Reply::Volume(record) => Some(record.volume_id))?,
        };
        if listed_id != Some(volume_id) {
            // The deletion of a predecessor reclaims its chunks, so an import needs its confirmation.
            if self.is_volume_deleted(volume_id).await?
                || listed_id.is_some() && is_reclaim_suspended
            {
                return Ok(());
            }
            let deletion = listed_id.map(|volume_id| Mutation::DeleteVolume {
                name: name.clone(),
                volume: DeletedVolume { volume_id, last_id: sequence },
            });
            let creation = [
                Mutation::CreateVolume { name: name.clone(), volume_id, voters: Vec::new() },
                Mutation::MarkVolumeFounded { name: name.clone() },
            ];
            let mutations = deletion.into_iter().chain(creation).collect();
            for result in self.mutate_batch(Group::Root, mutations).await? {
                match result {
                    // Another client has just registered it.
                    Ok(_) | Err(Error::Index(IndexError::AlreadyExists(_))) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        self.register_users(&name).await
    }
}
