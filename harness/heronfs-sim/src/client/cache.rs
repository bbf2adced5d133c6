//! A reader that serves a cached version for as long as the product's `Lease` permits.

use heronfs_client::{Lease, Result};
use heronfs_proto::index::{Query, Reply, VersionStatus};
use heronfs_proto::path::RemotePath;

use super::{ClientIo, FileVersion};

/// One path as a mount caches it.
pub struct CachedFile {
    path: RemotePath,
    cached: Option<(FileVersion, Lease)>,
}

impl CachedFile {
    /// Creates an empty cache of `path`.
    pub fn new(path: RemotePath) -> Self {
        Self { path, cached: None }
    }

    /// Returns the version that the client would serve now.
    pub async fn read(&mut self, io: &ClientIo) -> Result<Option<FileVersion>> {
        loop {
            let requested_at = io.now();
            let status = self.cached.map(|(file, lease)| (file, lease.get_status(requested_at)));
            let (file, status) = match status {
                Some((file, Some(VersionStatus::Current))) => {
                    io.history.record_cached_read(&self.path, file.blob_id);
                    return Ok(Some(file));
                }
                Some((file, None)) => {
                    match io.query(&self.path.volume, Query::Renew(file.version)).await? {
                        Reply::Renewed { status, .. } => (file, status),
                        reply => panic!("Renew returned {reply:?}"),
                    }
                }
                _ => match io.open(&self.path).await? {
                    Some(file) => (file, VersionStatus::Current),
                    None => return Ok(None),
                },
            };
            self.cached = Some((file, Lease::new(requested_at, status)));
        }
    }
}
