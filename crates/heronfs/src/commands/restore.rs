//! `heronfs restore`

use std::collections::BTreeMap;

use clap::Args;
use futures::TryStreamExt;
use heronfs_client::{Client, Error, WriteOptions};
use heronfs_proto::index::{IndexError, ListedVersion, VersionId};
use heronfs_proto::path::RemotePath;

use crate::context::Context;

#[derive(Args)]
pub struct Arguments {
    /// A current or removed file, as /VOLUME/path
    remote: RemotePath,
    /// The version, from `heronfs versions` [default: the last one that was replaced or removed]
    #[arg(long, value_name = "V")]
    version: Option<VersionId>,
}

pub async fn run(
    Arguments { remote, version }: Arguments,
    context: &Context,
) -> anyhow::Result<()> {
    let client = context.connect().await?;
    let version = match version {
        Some(version) => version,
        None => {
            let last_versions = find_last_versions(&client, &remote, false).await?;
            let last = last_versions.into_values().next();
            last.ok_or_else(|| build_nothing_retained_error(&remote))?.entry.version
        }
    };
    let entry = client.copy(&remote, Some(version), &remote, WriteOptions::default()).await?;
    context.print_entry(&remote, &entry)
}

/// Returns the version that was replaced or removed last at `remote` and, if `is_recursive`, at each
/// path below it. That need not have the largest number, because a rename keeps a version's number.
pub async fn find_last_versions(
    client: &Client,
    remote: &RemotePath,
    is_recursive: bool,
) -> Result<BTreeMap<RemotePath, ListedVersion>, Error> {
    let mut last_versions = BTreeMap::<_, ListedVersion>::new();
    let mut versions = client.list_versions(remote, is_recursive);
    while let Some(version) = versions.try_next().await? {
        let path = remote.with_path(version.path.clone());
        if version.retired > last_versions.get(&path).and_then(|last| last.retired) {
            last_versions.insert(path, version);
        }
    }
    Ok(last_versions)
}

/// Returns an error, with the exit code of "not found", for a `path` with nothing to restore.
pub fn build_nothing_retained_error(path: &RemotePath) -> anyhow::Error {
    let error = Error::from(IndexError::NotFound(path.to_string()));
    anyhow::Error::from(error).context("no retained version")
}
