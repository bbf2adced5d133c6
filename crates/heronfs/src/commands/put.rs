//! `heronfs put`

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Seek};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, bail, ensure};
use clap::Args;
use heronfs_client::{Client, Error, WriteOptions};
use heronfs_proto::index::{Condition, IndexError, VersionId};
use heronfs_proto::path::RemotePath;

use crate::context::Context;
use crate::exit::UsageError;
use crate::pipe_producers::PipeProducers;
use crate::progress::TransferProgress;
use crate::remote_target::RemoteTarget;
use crate::transfer::upload_tree;
use crate::units::Size;

#[derive(Args)]
pub struct Arguments {
    /// A local file or directory, or - for standard input
    local: PathBuf,
    /// The destination, as /VOLUME/path; a file keeps its name if this ends in /
    remote: RemoteTarget,
    /// Store the directory LOCAL as REMOTE, skipping files that are already identical
    #[arg(short, long, short_alias = 'R')]
    recursive: bool,
    /// Replace the file only if this is its current version
    #[arg(long, value_name = "V", conflicts_with = "recursive")]
    if_version: Option<VersionId>,
    /// Store the file only if REMOTE does not exist
    #[arg(long, conflicts_with_all = ["recursive", "if_version"])]
    if_absent: bool,
    /// Refuse the write unless the input has this size, so that a broken pipe stores nothing
    #[arg(long, value_name = "SIZE", conflicts_with = "recursive")]
    size: Option<Size>,
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments { local, remote, recursive, .. } = &arguments;
    if is_standard_input(local) || !local.is_dir() {
        return put_file(arguments, context).await;
    }
    ensure!(*recursive, UsageError(format!("{} is a directory; use put -r", local.display())));
    upload_tree(&context.connect().await?, local, &remote.path).await?.report(context)
}

fn is_standard_input(local: &Path) -> bool {
    local.as_os_str() == "-"
}

/// Fails before the upload if `remote` does not have the `expected` version, or none. At feature
/// level 1, an upload can discard retained versions although its commit is refused.
async fn check_condition(
    client: &Client,
    remote: &RemotePath,
    expected: Option<VersionId>,
) -> Result<(), Error> {
    let actual = match client.stat(remote).await {
        Err(Error::Index(IndexError::NotFound(_))) => None,
        result => Some(result?.version),
    };
    let path = remote.to_string();
    match expected {
        _ if actual == expected => Ok(()),
        None => Err(IndexError::AlreadyExists(path).into()),
        Some(expected) => Err(IndexError::VersionMismatch { path, expected, actual }.into()),
    }
}

async fn put_file(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments { local, remote, if_version, if_absent, size, .. } = arguments;
    let (file, name) = if is_standard_input(&local) {
        (io::stdin().as_fd().try_clone_to_owned().map(File::from), None)
    } else {
        (File::open(&local), local.file_name().and_then(OsStr::to_str))
    };
    let file = file.with_context(|| format!("cannot open {}", local.display()))?;
    // The expected size is the better proof. A producer can end while the client connects.
    let mut producers = size.is_none().then(|| PipeProducers::from_input(&file)).flatten();
    let client = &context.connect().await?;
    let remote = remote.resolve(name)?;
    let metadata = Some(file.metadata()?).filter(|metadata| metadata.is_file());
    let position = (&file).stream_position().unwrap_or(0);
    let remaining_bytes = metadata.as_ref().map(|file| file.len().saturating_sub(position));
    let expected_bytes = size.map(|size| size.0).or(remaining_bytes);

    if if_absent || if_version.is_some() {
        check_condition(client, &remote, if_version).await?;
    }

    if let Some(producers) = &mut producers {
        producers.wait_for_output(&file).await?;
    }
    let progress = TransferProgress::start(client, expected_bytes);
    let upload = client.start_upload(&remote.volume, expected_bytes.unwrap_or(0));
    let content = upload.finish_with_file(file).await?;
    if let Some(signal) = producers.and_then(|producers| producers.find_crash_signal()) {
        bail!("signal {signal} has killed the process that wrote the input; nothing was stored");
    }
    if let Some(Size(size)) = size {
        let length = content.length();
        ensure!(
            length == size,
            "the input has {length} bytes, expected {size}; nothing was stored"
        );
    }
    let condition = if if_absent {
        Condition::Absent
    } else {
        if_version.map_or(Condition::Always, Condition::Version)
    };
    let attributes = name.map(|_| content.file_attributes.clone()).unwrap_or_default();
    let options = WriteOptions { condition, attributes, ..WriteOptions::default() };
    let entry = client.commit(&remote, content, options).await?;
    drop(progress);
    context.print_entry(&remote, &entry)
}
