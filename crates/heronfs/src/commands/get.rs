//! `heronfs get`

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use clap::Args;
use heronfs_client::Client;
use heronfs_proto::index::{Entry, VersionId};
use heronfs_proto::path::RemotePath;

use crate::context::Context;
use crate::exit::UsageError;
use crate::progress::TransferProgress;
use crate::signals::run_until_stopped;
use crate::transfer::{
    LocalDirectory, copy_content, download_file, download_tree, follow_replacements,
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
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments { remote, local, recursive, version } = arguments;
    ensure!(local != Path::new("-"), UsageError("use cat to write to standard output".into()));
    let client = context.connect().await?;
    client.expect_single_pass();
    let entry = client.stat_version(&remote, version).await?;
    if recursive && entry.is_directory() {
        return run_until_stopped(download_tree(&client, &remote, &entry, &local))
            .await?
            .report(context);
    }
    ensure!(!entry.is_directory(), UsageError(format!("{remote} is a directory; use get -r")));
    let is_directory = local.is_dir() || local.as_os_str().as_encoded_bytes().ends_with(b"/");
    let local =
        if is_directory { local.join(remote.path.file_name().unwrap_or_default()) } else { local };
    let progress = TransferProgress::start(&client, Some(entry.size));
    let entry =
        run_until_stopped(get_file(&client, &remote, entry, version.is_some(), &local)).await?;
    drop(progress);
    context.print_entry(&remote, &entry)
}

/// Returns the entry of the version that was written to `local`.
async fn get_file(
    client: &Client,
    remote: &RemotePath,
    entry: Entry,
    is_pinned: bool,
    local: &Path,
) -> anyhow::Result<Entry> {
    let describe_failure = || format!("cannot write {}", local.display());
    // A rename would replace a device or a FIFO such as /dev/null, not write to it.
    if local.metadata().is_ok_and(|metadata| !metadata.is_file()) {
        let file = File::options().write(true).open(local).with_context(describe_failure)?;
        let copy = async |entry: &Entry| {
            copy_content(client, remote, entry, file.try_clone()?, local).await
        };
        return Ok(follow_replacements(client, remote, entry, is_pinned, copy).await?.0);
    }
    let parent = local.parent().filter(|parent| !parent.as_os_str().is_empty());
    let directory =
        LocalDirectory::open(parent.unwrap_or(Path::new("."))).with_context(describe_failure)?;
    let download =
        async |entry: &Entry| download_file(client, remote, entry, directory.clone(), local).await;
    Ok(follow_replacements(client, remote, entry, is_pinned, download).await?.0)
}
