//! What lets an open file outlast its version: following its node, and holding the version.

use heronfs_proto::index::{
    HoldId, IndexError, IndexRequest, UPLOAD_KEEP_ALIVE_INTERVAL, UploadRequest,
};
use heronfs_proto::path::{Name, RemotePath};
use tokio_util::task::AbortOnDropHandle;

use super::{File, OpenOptions};
use crate::{Client, Error, Result};

/// Keeps a version readable in the index until it is dropped.
pub(super) struct VersionHold {
    client: Client,
    volume: Name,
    hold_id: HoldId,
    _keep_alive: AbortOnDropHandle<()>,
}

impl File {
    /// Returns the path that denotes this file's node, wherever it has been moved.
    pub fn node_path(&self) -> RemotePath {
        RemotePath::from_node(self.path().volume.clone(), self.entry().node_id())
    }

    /// Opens the current version of this file's node. It fails with [`Error::Stale`] unless that
    /// [extends](crate::Entry::extends) this version, so the bytes of the two can be combined.
    pub async fn open_successor(&self) -> Result<Self> {
        let client = &self.pinned_version().client;
        match client.open(&self.node_path(), OpenOptions::default()).await {
            Ok(file) if file.entry().extends(self.entry()) => Ok(file),
            Ok(_) | Err(Error::Index(IndexError::NoSuchNode(_))) => {
                Err(Error::Stale { path: self.path().to_string(), version: self.entry().version })
            }
            Err(error) => Err(error),
        }
    }

    /// Returns a handle that stays readable after this version is replaced or removed, whatever the
    /// volume's retention. Call it before this client's own removal; it needs write access.
    pub async fn hold(&self) -> Result<Self> {
        let (client, volume) = (self.pinned_version().client.clone(), self.path().volume.clone());
        let hold_id = HoldId { version: self.entry().version, nonce: rand::random() };
        client.call_index(&volume, IndexRequest::Upload(UploadRequest::Hold(hold_id))).await?;
        let task = tokio::spawn(repeat_hold(client.clone(), volume.clone(), hold_id));
        let _keep_alive = AbortOnDropHandle::new(task);
        Ok(self.with_hold(VersionHold { client, volume, hold_id, _keep_alive }))
    }
}

async fn repeat_hold(client: Client, volume: Name, hold_id: HoldId) {
    loop {
        tokio::time::sleep(UPLOAD_KEEP_ALIVE_INTERVAL).await;
        client.notify_index((&volume).into(), UploadRequest::Hold(hold_id)).await;
    }
}

impl Drop for VersionHold {
    fn drop(&mut self) {
        self.client.spawn_release((&self.volume).into(), UploadRequest::Release(self.hold_id));
    }
}
