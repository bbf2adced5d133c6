//! The usage of each volume.

use futures::{StreamExt, TryStreamExt};
use heronfs_client::{Client, ErrorKind, Group, Name, Result};
use heronfs_proto::index::Usage;
use serde::Serialize;

const MAX_CONCURRENT_QUERIES: usize = 16;

#[derive(Clone, Serialize)]
pub(crate) struct VolumeRow {
    #[serde(skip)]
    pub volume: Name,
    /// The name that the page shows.
    name: String,
    pub usage: Option<Usage>,
    quota_bytes: Option<u64>,
    /// Why `usage` is missing.
    error: Option<String>,
}

impl VolumeRow {
    /// Removes the volume's name, which the error may also contain.
    pub fn hide_name(&mut self) {
        self.name = "(hidden)".to_owned();
        self.error = self.error.as_ref().map(|_| "unavailable".to_owned());
    }
}

/// Lists the volumes to which the client has access. One unavailable volume does not hide others.
pub(crate) async fn list_volume_rows(client: &Client) -> Result<Vec<VolumeRow>> {
    let records: Vec<_> = client.list_volumes().try_collect().await?;
    let rows = futures::stream::iter(records).map(async |record| {
        let row = VolumeRow {
            volume: record.name.clone(),
            name: record.name.to_string(),
            usage: None,
            quota_bytes: None,
            error: None,
        };
        match client.get_volume_info(&record.name).await {
            Ok(info) => {
                Some(VolumeRow { usage: Some(info.usage), quota_bytes: info.quota_bytes, ..row })
            }
            // A volume whose deletion has begun is not found, and is empty.
            Err(error)
                if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::NotFound) =>
            {
                None
            }
            Err(error) => Some(VolumeRow { error: Some(error.to_string()), ..row }),
        }
    });
    Ok(rows.buffered(MAX_CONCURRENT_QUERIES).filter_map(std::future::ready).collect().await)
}

/// Returns whether the root index or that of one of `volumes` accepts no writes.
pub(crate) async fn has_refusing_index(client: &Client, volumes: Vec<Name>) -> bool {
    let groups = volumes.into_iter().map(Group::Volume).chain([Group::Root]);
    let refusals = futures::stream::iter(groups).map(|group| client.find_write_refusal(group));
    refusals.buffer_unordered(MAX_CONCURRENT_QUERIES).any(async |cause| cause.is_some()).await
}
