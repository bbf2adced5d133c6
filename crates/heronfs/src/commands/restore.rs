//! `heronfs restore`

use std::future::ready;

use clap::Args;
use futures::TryStreamExt;
use heronfs_client::{Client, Error, WriteOptions};
use heronfs_proto::index::{IndexError, VersionId};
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
        None => find_last_retained_version(&client, &remote).await?,
    };
    let entry = client.copy(&remote, Some(version), &remote, WriteOptions::default()).await?;
    context.print_entry(&remote, &entry)
}

async fn find_last_retained_version(
    client: &Client,
    remote: &RemotePath,
) -> anyhow::Result<VersionId> {
    let versions = client.list_versions(remote, false);
    let retained =
        versions.try_filter(|version| ready(version.retired.is_some())).try_next().await?;
    retained
        .map(|version| version.entry.version)
        .ok_or_else(|| build_nothing_retained_error(remote))
}

/// Returns an error, with the exit code of "not found", for a `path` with nothing to restore.
pub fn build_nothing_retained_error(path: &RemotePath) -> anyhow::Error {
    let error = Error::from(IndexError::NotFound(path.to_string()));
    anyhow::Error::from(error).context("no retained version")
}
