//! `heronfs cp`

use std::collections::HashMap;
use std::iter;
use std::sync::{Arc, Mutex};

use anyhow::{anyhow, ensure};
use clap::Args;
use futures::future::try_join;
use futures::{TryStreamExt, stream};
use heronfs_client::{Client, Error, ErrorKind, OpenOptions, WriteOptions, repeat_expired_upload};
use heronfs_proto::index::{
    Attributes, DEFAULT_DIRECTORY_MODE, Entry, EntryKind, IndexError, ListedEntry, VersionId,
};
use heronfs_proto::path::{RemotePath, VolumePath};
use tokio::sync::RwLock;

use crate::context::Context;
use crate::exit::UsageError;
use crate::progress::TransferProgress;
use crate::remote_target::RemoteTarget;
use crate::transfer::{
    ItemOutcome, TransferSummary, follow_replacements, isolate_unavailable_file,
};
use crate::tree::MoveDetector;

const MAX_CONCURRENT_COPIES: usize = 64;
/// A copy between volumes buffers its read and its write.
const MAX_CONCURRENT_TRANSFERS: usize = 4;

#[derive(Args)]
pub struct Arguments {
    /// The file or directory, as /VOLUME/path
    from: RemotePath,
    /// The copy; a file keeps its name if this ends in /
    to: RemoteTarget,
    /// Copy the directory FROM as TO
    #[arg(short, long, short_alias = 'R')]
    recursive: bool,
    /// Copy this current or retained version of a file
    #[arg(long, value_name = "V", conflicts_with = "recursive")]
    version: Option<VersionId>,
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments { from, to, recursive, version } = arguments;
    let client = context.connect().await?;
    let entry = client.stat_version(&from, version).await?;
    let is_transfer = from.volume != to.path.volume;
    let progress = is_transfer.then(|| TransferProgress::start(&client, None));
    if !entry.is_directory() {
        let to = to.resolve(from.path.file_name())?;
        if to == from {
            let copy = client.copy(&from, version, &to, WriteOptions::default()).await?;
            return context.print_entry(&to, &copy);
        }
        let copy = async |entry: &Entry| Ok(copy_entry(&client, &from, entry, &to, true).await?);
        let (_, copy) = follow_replacements(&client, &from, entry, version.is_some(), copy).await?;
        drop(progress);
        return context.print_entry(&to, &copy);
    }
    ensure!(recursive, UsageError(format!("{from} is a directory; use cp -r")));
    let to = to.path;
    if !is_transfer && to.path.strip_prefix(&from.path).is_some() {
        let error = Error::from(IndexError::AlreadyExists(from.to_string()));
        return Err(anyhow::Error::from(error).context(format!("cannot copy {from} into itself")));
    }
    let move_detector = MoveDetector::start(&client, &from).await?;
    let may_replace = !client.stat(&to).await.is_err_and(|it| it.kind() == ErrorKind::NotFound);
    copy_entry(&client, &from, &entry, &to, may_replace).await?;
    let copy_descendant = &async |ListedEntry { path, entry }| {
        let destination = to.join(path.strip_prefix(&from.path).unwrap_or_default())?;
        let source = from.with_path(path);
        // `cp -r /v/t/run /v/t` would write the entries of `run/run` over those of `run`.
        ensure!(
            is_transfer || destination.path.strip_prefix(&from.path).is_none(),
            "cannot copy {source} to {destination}, which is a part of the source"
        );
        let copy = async |entry: &Entry| {
            Ok(copy_entry(&client, &source, entry, &destination, may_replace).await?)
        };
        let error = match follow_replacements(&client, &source, entry, false, copy).await {
            Ok((entry, _)) => return Ok(ItemOutcome::from_entry(&entry)),
            Err(error) => error,
        };
        let probe = try_join(client.stat(&from), client.check_writable(&to.volume));
        Err(isolate_unavailable_file(error, probe).await.context(format!("cannot copy {source}")))
    };
    // A concurrent child would create its directory with the default mode, so another mode precedes it.
    // The listing has a directory before its descendants, and its copy holds the lock until it ends.
    let directory_locks = &Mutex::new(HashMap::<VolumePath, Arc<RwLock<()>>>::new());
    let get_locks = || directory_locks.lock().expect("no copy panics");
    let prepare_copy = |listed: ListedEntry| {
        let ancestors = iter::successors(listed.path.parent(), VolumePath::parent);
        let ancestor_locks =
            Vec::from_iter(ancestors.filter_map(|it| get_locks().get(&it).cloned()));
        let has_other_mode =
            listed.entry.is_directory() && listed.entry.mode != DEFAULT_DIRECTORY_MODE;
        let own_lock = has_other_mode.then(|| {
            let lock = get_locks().entry(listed.path.clone()).or_default().clone();
            (listed.path.clone(), lock.try_write_owned())
        });
        async move {
            for lock in ancestor_locks {
                drop(lock.read().await);
            }
            let result = copy_descendant(listed).await;
            own_lock.inspect(|(path, _)| drop(get_locks().remove(path)));
            result
        }
    };
    let results = client.list(&from, true).err_into().map_ok(prepare_copy);
    let concurrency = if is_transfer { MAX_CONCURRENT_TRANSFERS } else { MAX_CONCURRENT_COPIES };
    let mut summary = TransferSummary::collect(results.try_buffer_unordered(concurrency)).await?;
    if let Some(path) = move_detector.find_move().await? {
        let error =
            anyhow!("{path} was moved during the copy, which may lack it; repeat the command");
        summary.add_all(stream::iter([Err(error)])).await?;
    }
    drop(progress);
    summary.report(context)
}

/// If it `may_replace` an entry, the copy is no more open than that.
async fn copy_entry(
    client: &Client,
    from: &RemotePath,
    entry: &Entry,
    to: &RemotePath,
    may_replace: bool,
) -> Result<Entry, Error> {
    // An existing directory stays an S3 marker unless the source is one.
    let has_marker = async || match client.stat(to).await {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        result => result.map(|existing| !existing.is_plain_directory()),
    };
    let metadata = match entry.is_plain_directory() {
        true if has_marker().await? => None,
        true => Some(Default::default()),
        false if from.volume == to.volume => Some(entry.copy_metadata()),
        false => Some(entry.copy_metadata_with_parts()),
    };
    let mode = if may_replace { client.compute_copy_mode(entry, to).await? } else { entry.mode };
    let attributes = Attributes { mode: Some(mode), modified: Some(entry.modified), metadata };
    let options = WriteOptions { attributes, ..WriteOptions::default() };
    let version = Some(entry.version);
    match &entry.kind {
        EntryKind::Directory => client.create_directory(to, options).await,
        EntryKind::Symlink { target } => client.create_symlink(to, target.clone(), options).await,
        EntryKind::File | EntryKind::SplicedFile { .. } if from.volume == to.volume => {
            client.copy(from, version, to, options).await
        }
        EntryKind::File | EntryKind::SplicedFile { .. } => {
            let transfer_content = || async {
                let mut stream =
                    client.read(from, OpenOptions { version, ..OpenOptions::default() }).await?;
                let mut upload = client.start_upload_with_length(&to.volume, entry.size);
                while let Some(bytes) = stream.next().await? {
                    upload.write(&bytes).await?;
                }
                let mut content = upload.finish().await?;
                content.etag = entry.etag.clone();
                client.commit(to, content, options.clone()).await
            };
            repeat_expired_upload(transfer_content).await
        }
    }
}
