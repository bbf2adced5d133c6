//! The list of volumes, and their settings.

use std::time::Duration;

use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use heronfs_proto::index::{
    IndexError, IndexRequest, MAX_PAGE_LENGTH, Mutation, Query, Reply, UploadRequest, VolumeInfo,
    VolumeRecord,
};
use heronfs_proto::path::Name;
use heronfs_proto::{Role, VolumeId};
use heronfs_routing::Group;

use crate::error::expect_reply;
use crate::namespace::flatten_pages;
use crate::{Client, Error, Result};

const MAX_CONCURRENT_QUERIES: usize = 16;
/// A leader refuses a write after 1.5 s without enough voters.
const WRITE_PROBE_TIMEOUT: Duration = Duration::from_secs(3);

impl Client {
    /// Returns why `group` accepts no new file at present, or `None` if it does. It changes nothing,
    /// and needs no grant.
    pub async fn find_write_refusal(&self, group: impl Into<Group>) -> Option<String> {
        // A leader rejects an oversized request only once it could acknowledge a valid one.
        let request = UploadRequest::Begin { blob_count: u32::MAX, expected_bytes: 0, nonce: None };
        let client = self.with_timeout(self.timeout().min(WRITE_PROBE_TIMEOUT));
        match client.call_index(group, IndexRequest::Upload(request)).await {
            Err(Error::Unavailable(cause) | Error::OutcomeUnknown(cause)) => Some(cause),
            _ => None,
        }
    }

    /// Fails unless `volume` accepts writes from this client. It logs a request that changes nothing.
    pub async fn check_writable(&self, volume: &Name) -> Result<()> {
        let request = IndexRequest::Upload(UploadRequest::KeepAlive(Vec::new()));
        self.call_index(volume, request).await.map(drop)
    }

    /// Lists the volumes by name. A user sees only those that grant it access.
    pub fn list_volumes(&self) -> impl Stream<Item = Result<VolumeRecord>> + Send + Unpin + use<> {
        let client = self.clone();
        let list_all = async move {
            let mut volumes = client.find_unregistered_grants().await?;
            volumes.extend(client.list_registered_volumes().try_collect::<Vec<_>>().await?);
            volumes.sort_by(|left, right| left.name.cmp(&right.name));
            volumes.dedup();
            Result::<_>::Ok(stream::iter(volumes).map(Ok))
        };
        Box::pin(list_all.try_flatten_stream())
    }

    /// Asks each volume whose grants predate [`Self::register_users`] whether this user has one.
    async fn find_unregistered_grants(&self) -> Result<Vec<VolumeRecord>> {
        if self.network().identity().role != Role::User {
            return Ok(Vec::new());
        }
        let reply = self.query(Group::Root, Query::ListVolumesWithUnknownUsers).await?;
        let volume_ids = expect_reply!(reply, Reply::VolumeIds(volume_ids) => volume_ids)?;
        let records = stream::iter(volume_ids).map(|volume_id| self.find_granted_volume(volume_id));
        let records: Vec<_> =
            records.buffer_unordered(MAX_CONCURRENT_QUERIES).try_collect().await?;
        Ok(records.into_iter().flatten().collect())
    }

    async fn find_granted_volume(&self, volume_id: VolumeId) -> Result<Option<VolumeRecord>> {
        let name = match self.query(volume_id, Query::GetVolumeInfo).await {
            Err(Error::Index(IndexError::NoGrant(_) | IndexError::NoSuchVolume(_))) => {
                return Ok(None);
            }
            reply => expect_reply!(reply?, Reply::VolumeInfo(info) => info.name)?,
        };
        let reply = self.query(Group::Root, Query::GetVolume(name)).await?;
        expect_reply!(reply, Reply::Volume(record) => Some(record))
    }

    /// Tells the root group to which users it may list `volume`.
    pub(super) async fn register_users(&self, volume: &Name) -> Result<()> {
        let mut info = self.get_volume_info(volume).await?;
        loop {
            let VolumeInfo { name, volume_id, sequence, grants, owners, .. } = info;
            let users = grants.keys().cloned().collect();
            let mutation = Mutation::SetVolumeUsers {
                name,
                volume_id,
                sequence,
                users,
                owners: owners.clone(),
            };
            self.mutate(Group::Root, mutation).await?;
            // An administrator's list also replaces a later one of an owner.
            if self.network().identity().role != Role::Admin {
                return Ok(());
            }
            info = self.get_volume_info(volume).await?;
            if info.grants.keys().eq(grants.keys()) && info.owners == owners {
                return Ok(());
            }
        }
    }

    fn list_registered_volumes(&self) -> impl Stream<Item = Result<VolumeRecord>> + Send + use<> {
        let client = self.clone();
        flatten_pages(move |start_after| {
            let client = client.clone();
            let query = Query::ListVolumes { start_after, limit: MAX_PAGE_LENGTH as u32 };
            async move {
                expect_reply!(client.query(Group::Root, query).await?, Reply::Volumes(page) => page)
            }
        })
    }

    /// Returns the settings and the usage of `volume`, and the caller's access to it.
    pub async fn get_volume_info(&self, volume: &Name) -> Result<VolumeInfo> {
        expect_reply!(self.query(volume, Query::GetVolumeInfo).await?, Reply::VolumeInfo(info) => info)
    }
}
