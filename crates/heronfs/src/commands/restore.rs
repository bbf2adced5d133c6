//! `heronfs restore`

use clap::Args;
use futures::TryStreamExt;
use heronfs_client::{Error, WriteOptions};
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
        None => {
            // The last one need not have the largest number, which a rename keeps.
            let versions: Vec<_> = client.list_versions(&remote, false).try_collect().await?;
            let retained = versions.into_iter().rev().filter(|version| version.retired.is_some());
            let last = retained.max_by_key(|version| (version.retired_sequence, version.retired));
            last.ok_or_else(|| build_nothing_retained_error(&remote))?.entry.version
        }
    };
    let entry = client.copy(&remote, Some(version), &remote, WriteOptions::default()).await?;
    context.print_entry(&remote, &entry)
}

/// Returns an error, with the exit code of "not found", for a `path` with nothing to restore.
pub fn build_nothing_retained_error(path: &RemotePath) -> anyhow::Error {
    let error = Error::from(IndexError::NotFound(path.to_string()));
    anyhow::Error::from(error).context("no retained version")
}
