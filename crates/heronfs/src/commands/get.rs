//! `heronfs get`

use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use clap::Args;
use heronfs_client::Client;
use heronfs_proto::index::{Entry, VersionId};
use heronfs_proto::path::RemotePath;

use super::cache::StatisticsOption;
use crate::context::Context;
use crate::exit::UsageError;
use crate::progress::TransferProgress;
use crate::signals::run_until_stopped;
use crate::transfer::{
    Destination, Direction, LocalDirectory, TreeTransfer, copy_content, download_file,
    follow_replacements, get_parent,
};

#[derive(Args)]
pub struct Arguments {
    /// The file or directory, as /VOLUME/path
    remote: RemotePath,
    /// The destination; a file keeps its name if this is a directory
    local: PathBuf,
    /// Download the directory REMOTE as LOCAL, skipping files that are already identical
    #[arg(short, long, short_alias = 'R')]
    recursive: bool,
    /// Download this current or retained version of a file
    #[arg(long, value_name = "V", conflicts_with = "recursive")]
    version: Option<VersionId>,
    #[command(flatten)]
    statistics: StatisticsOption,
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments { remote, local, recursive, version, statistics } = arguments;
    ensure!(local != Path::new("-"), UsageError("use cat to write to standard output".into()));
    let client = context.connect().await?;
    client.expect_single_pass();
    let _report = statistics.start_report(&client, context);
    let entry = client.stat_version(&remote, version).await?;
    if recursive && entry.is_directory() {
        let transfer = TreeTransfer::new(&client, Direction::Download, local, remote);
        return run_until_stopped(transfer.run_to_end()).await?.report(context);
    }
    ensure!(!entry.is_directory(), UsageError(format!("{remote} is a directory; use get -r")));
    let is_directory = local.is_dir() || local.as_os_str().as_encoded_bytes().ends_with(b"/");
    // Only a link that the user names is followed. One in a directory may be an earlier download.
    let destination = if is_directory {
        Destination::Path(local.join(remote.path.file_name().unwrap_or_default()))
    } else {
        match Destination::resolve(&local) {
            Ok(Destination::Path(_)) | Err(_) if !entry.is_file() => {
                Destination::Path(local.clone())
            }
            result => result.with_context(|| format!("cannot write {}", local.display()))?,
        }
    };
    let progress = TransferProgress::start(&client, Some(entry.size));
    let download =
        async |entry: &Entry| get_file(&client, &remote, entry, &destination, &local).await;
    let transfer = follow_replacements(&client, &remote, entry, version.is_some(), download);
    let (entry, ()) = run_until_stopped(transfer).await?;
    drop(progress);
    context.print_entry(&remote, &entry)
}

/// Writes the version `entry` to `destination`, which the user named as `local`.
async fn get_file(
    client: &Client,
    remote: &RemotePath,
    entry: &Entry,
    destination: &Destination,
    local: &Path,
) -> anyhow::Result<()> {
    match destination {
        Destination::Stream(file) => {
            copy_content(client, remote, entry, file.try_clone()?, local).await.map(drop)
        }
        Destination::Path(path) => {
            let describe_failure = || format!("cannot write {}", path.display());
            let directory =
                LocalDirectory::open(get_parent(path)).with_context(describe_failure)?;
            download_file(client, remote, entry, directory.clone(), path).await?;
            directory.sync_entries().with_context(describe_failure)
        }
    }
}
