//! The list of volumes, and their settings.

use futures::Stream;
use heronfs_proto::index::{MAX_PAGE_LENGTH, Query, Reply, VolumeInfo, VolumeRecord};
use heronfs_proto::path::Name;
use heronfs_routing::Group;

use crate::error::expect_reply;
use crate::namespace::flatten_pages;
use crate::{Client, Result};

impl Client {
    /// Lists the volumes by name.
    pub fn list_volumes(&self) -> impl Stream<Item = Result<VolumeRecord>> + Send + Unpin + use<> {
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
