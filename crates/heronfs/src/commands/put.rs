//! `heronfs put`

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::path::Path;

use anyhow::{Context as _, bail, ensure};
use clap::Args;
use heronfs_client::{Client, Error, StoredContent, Upload, WriteOptions, repeat_expired_upload};
use heronfs_proto::index::{Attributes, Condition, Entry, VersionId};
use heronfs_proto::path::RemotePath;

use crate::context::Context;
use crate::exit::UsageError;
use crate::progress::TransferProgress;
use crate::remote_target::RemoteTarget;
use crate::transfer::{Direction, TreeTransfer, store_command_output};
use crate::units::Size;

/// A smaller file is uploaded in about the time that a check of its destination would take.
const MIN_CHECKED_BYTES: u64 = 16 << 20;

#[derive(Args)]
#[command(override_usage = "heronfs put [OPTIONS] <LOCAL> <REMOTE>
       heronfs put [OPTIONS] <REMOTE> -- <COMMAND>...")]
pub struct Arguments {
    /// A local file or directory, or - for standard input up to its end
    local: Option<OsString>,
    /// The destination, as /VOLUME/path; a file keeps its name if this ends in /
    remote: Option<OsString>,
    /// Run this program, and store its standard output only if it exits with code 0
    #[arg(last = true)]
    command: Vec<OsString>,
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
    let (local, remote) = match (&arguments.local, &arguments.remote, &arguments.command[..]) {
        (Some(remote), None, [_, ..]) => return put_output(&arguments, remote, context).await,
        // In `put -- LOCAL REMOTE`, the `--` only ends the options.
        (Some(local), Some(remote), []) | (None, _, [local, remote]) => (Path::new(local), remote),
        _ => bail!(UsageError("expected <LOCAL> <REMOTE>, or <REMOTE> -- <COMMAND>...".into())),
    };
    let remote = parse_remote(remote)?;
    if is_standard_input(local) || !local.is_dir() {
        return put_file(&arguments, local, &remote, context).await;
    }
    ensure!(
        arguments.recursive,
        UsageError(format!("{} is a directory; use put -r", local.display()))
    );
    let client = context.connect().await?;
    let transfer = TreeTransfer::new(&client, Direction::Upload, local.to_owned(), remote.path);
    transfer.run_to_end().await?.report(context)
}

fn parse_remote(text: &OsStr) -> Result<RemoteTarget, UsageError> {
    let build_error =
        |cause| UsageError(format!("invalid value '{}' for <REMOTE>: {cause}", text.display()));
    let text = text.to_str().ok_or_else(|| build_error("it is not UTF-8".to_owned()))?;
    text.parse().map_err(|error| build_error(format!("{error}")))
}

fn is_standard_input(local: &Path) -> bool {
    local.as_os_str() == "-"
}

impl Arguments {
    fn get_condition(&self) -> Condition {
        match self.if_version {
            _ if self.if_absent => Condition::Absent,
            version => version.map_or(Condition::Always, Condition::Version),
        }
    }
}

async fn commit_content(
    arguments: &Arguments,
    client: &Client,
    remote: &RemotePath,
    content: StoredContent,
    attributes: Attributes,
) -> Result<Entry, Error> {
    let length = content.length();
    if let Some(Size(size)) = arguments.size.filter(|size| size.0 != length) {
        let cause = io::Error::other("nothing was stored");
        return Err(Error::from_io(
            format!("the input has {length} bytes, expected {size}"),
            cause,
        ));
    }
    let condition = arguments.get_condition();
    let options = WriteOptions { condition, attributes, ..WriteOptions::default() };
    client.commit(remote, content, options).await
}

/// The commit fails unless the content has `--size` bytes, so the upload may rely on that length.
fn start_upload(
    arguments: &Arguments,
    client: &Client,
    remote: &RemotePath,
    expected_bytes: Option<u64>,
) -> Upload {
    match arguments.size {
        Some(size) => client.start_upload_with_length(&remote.volume, size.0),
        None => client.start_upload(&remote.volume, expected_bytes.unwrap_or(0)),
    }
}

async fn put_file(
    arguments: &Arguments,
    local: &Path,
    remote: &RemoteTarget,
    context: &Context,
) -> anyhow::Result<()> {
    let (file, name) = if is_standard_input(local) {
        (io::stdin().as_fd().try_clone_to_owned().map(File::from), None)
    } else {
        (File::open(local), local.file_name().and_then(OsStr::to_str))
    };
    let file = file.with_context(|| format!("cannot open {}", local.display()))?;
    let client = &context.connect().await?;
    let remote = remote.resolve(name)?;
    let metadata = Some(file.metadata()?).filter(|metadata| metadata.is_file());
    let position = (&file).stream_position().unwrap_or(0);
    let remaining_bytes = metadata.as_ref().map(|file| file.len().saturating_sub(position));
    let expected_bytes = arguments.size.map(|size| size.0).or(remaining_bytes);
    let mut attributes = Attributes::default();
    let is_large = expected_bytes.is_none_or(|byte_count| byte_count >= MIN_CHECKED_BYTES);
    if arguments.get_condition() != Condition::Always || name.is_none() || is_large {
        attributes = client.check_destination(&remote, arguments.get_condition()).await?;
    }
    let progress = TransferProgress::start(client, expected_bytes);
    let store_file = async |client: &Client, file| {
        let upload = start_upload(arguments, client, &remote, expected_bytes);
        let content = upload.finish_with_file(file).await?;
        let attributes = name.map_or(&attributes, |_| &content.file_attributes).clone();
        commit_content(arguments, client, &remote, content, attributes).await
    };
    let reopen_file = || {
        let result = (&file).seek(SeekFrom::Start(position)).and_then(|_| file.try_clone());
        result.map_err(|cause| Error::from_io("cannot read the input", cause))
    };
    let entry = match metadata.is_some() && (&file).stream_position().is_ok() {
        true => {
            repeat_expired_upload(|| async { store_file(client, reopen_file()?).await }).await?
        }
        false => store_file(&client.with_extended_upload_timeouts(), file).await?,
    };
    drop(progress);
    context.print_entry(&remote, &entry)
}

/// Shows no progress bar, because the standard error belongs to the command.
async fn put_output(
    arguments: &Arguments,
    remote: &OsStr,
    context: &Context,
) -> anyhow::Result<()> {
    let remote = parse_remote(remote)?.resolve(None)?;
    ensure!(!arguments.recursive, UsageError("-r cannot be used with a command".into()));
    let client = &context.connect().await?.with_extended_upload_timeouts();
    // The command may run for hours, and may not be repeatable.
    client.check_writable(&remote.volume).await?;
    let attributes = client.check_destination(&remote, arguments.get_condition()).await?;
    let store = async |output| {
        let upload = start_upload(arguments, client, &remote, None);
        let content = upload.finish_with_file(output).await?;
        Ok(commit_content(arguments, client, &remote, content, attributes).await?)
    };
    context.print_entry(&remote, &store_command_output(&arguments.command, store).await?)
}
