//! Follows a file that is replaced between its lookup and the start of its transfer.

use heronfs_client::{Client, Error};
use heronfs_proto::BootTime;
use heronfs_proto::index::{Entry, IndexError};
use heronfs_proto::path::RemotePath;

/// Returns whether `error` says that the version was discarded.
pub fn is_discarded(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Index(IndexError::NoSuchVersion { .. })))
}

/// Runs `transfer` on `entry`, a version of `remote`. A volume without retention discards a version
/// when it is replaced. Then, unless `is_pinned`, this repeats `transfer` with the current entry.
pub async fn follow_replacements<T>(
    client: &Client,
    remote: &RemotePath,
    mut entry: Entry,
    is_pinned: bool,
    transfer: impl AsyncFn(&Entry) -> anyhow::Result<T>,
) -> anyhow::Result<(Entry, T)> {
    let deadline = BootTime::now() + client.timeout();
    loop {
        match transfer(&entry).await {
            Err(error) if !is_pinned && is_discarded(&error) => {}
            result => return Ok((entry, result?)),
        }
        if deadline <= BootTime::now() {
            let cause = format!("each version of {remote} was discarded before it could be read");
            return Err(Error::Unavailable(cause).into());
        }
        entry = client.stat_version(remote, None).await?;
        if entry.is_directory() {
            return Err(Error::from(IndexError::IsADirectory(remote.to_string())).into());
        }
    }
}
