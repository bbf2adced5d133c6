//! `put -r`: one listing finds what is already stored, and the rest is written in batches.

use std::collections::HashMap;
use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::thread;

use anyhow::{Context as _, anyhow, bail};
use futures::channel::mpsc;
use futures::executor::block_on;
use futures::{SinkExt, StreamExt, TryStreamExt, stream};
use heronfs_client::{Client, PutItem, PutSource, WriteOptions};
use heronfs_proto::index::{Entry, EntryKind};
use heronfs_proto::path::{RemotePath, VolumePath};
use walkdir::{DirEntry, WalkDir};

use super::{ItemOutcome, TransferSummary, has_identical_content, read_attributes};
use crate::progress::TransferProgress;

/// How far the directory walk may run ahead of the uploads, which gives the progress bar its total.
const MAX_QUEUED_ITEMS: usize = 16_384;

/// Stores the directory `local` as `remote`. Links are stored as links, and nothing is removed.
pub async fn upload_tree(
    client: &Client,
    local: &Path,
    remote: &RemotePath,
) -> anyhow::Result<TransferSummary> {
    let attributes = read_attributes(&fs::metadata(local)?);
    client.create_directory(remote, WriteOptions { attributes, ..WriteOptions::default() }).await?;
    let listing = client.list(remote, true).map_ok(|listed| (listed.path, listed.entry));
    let planner = Planner { remote: remote.clone(), stored_entries: listing.try_collect().await? };

    let progress = Arc::new(TransferProgress::start(client, Some(0)));
    let (mut item_sender, items) = mpsc::channel(MAX_QUEUED_ITEMS);
    let (mut outcome_sender, outcomes) = mpsc::channel(MAX_QUEUED_ITEMS);
    let (local, walk_progress) = (local.to_owned(), Arc::downgrade(&progress));
    thread::spawn(move || {
        for entry in WalkDir::new(&local).min_depth(1) {
            let plan = entry.map_err(Into::into).and_then(|entry| {
                let plan = planner.plan_item(&local, &entry);
                plan.with_context(|| format!("cannot store {}", entry.path().display()))
            });
            let sent = match plan {
                Ok(Plan::Write(item, bytes)) => {
                    walk_progress.upgrade().inspect(|progress| progress.add_total_bytes(bytes));
                    block_on(item_sender.feed(item))
                }
                Ok(Plan::Keep(outcome)) => block_on(outcome_sender.feed(Ok(outcome))),
                Err(error) => block_on(outcome_sender.feed(Err(error))),
            };
            if sent.is_err() {
                return;
            }
        }
    });
    let written = client.put_batch(items).map(|(path, result)| {
        let entry = result.with_context(|| format!("cannot store {path}"))?;
        Ok(ItemOutcome::from_entry(&entry))
    });
    TransferSummary::collect(stream::select(written, outcomes)).await
}

enum Plan {
    /// Write the item, which has this many bytes of content.
    Write(PutItem, u64),
    /// The remote entry is already identical.
    Keep(ItemOutcome),
}

struct Planner {
    remote: RemotePath,
    stored_entries: HashMap<VolumePath, Entry>,
}

impl Planner {
    fn plan_item(&self, root: &Path, local: &DirEntry) -> anyhow::Result<Plan> {
        let relative_path = local.path().strip_prefix(root)?;
        let path = self.remote.join(relative_path.to_str().context("its name is not UTF-8")?)?;
        let stored = self.stored_entries.get(&path.path);
        let metadata = local.metadata()?;
        let (source, bytes) = if metadata.is_dir() {
            if stored.is_some_and(Entry::is_directory) {
                return Ok(Plan::Keep(ItemOutcome::Directory));
            }
            (PutSource::Directory, 0)
        } else if metadata.is_symlink() {
            let target = fs::read_link(local.path())?.into_os_string().into_string();
            let target = target.map_err(|_| anyhow!("its target is not UTF-8"))?;
            if stored
                .is_some_and(|entry| entry.kind == EntryKind::Symlink { target: target.clone() })
            {
                return Ok(Plan::Keep(ItemOutcome::Skipped));
            }
            (PutSource::Symlink(target), 0)
        } else if metadata.is_file() {
            if let Some(entry) = stored
                && has_identical_content(&File::open(local.path())?, entry)?
            {
                return Ok(Plan::Keep(ItemOutcome::Skipped));
            }
            (PutSource::File(local.path().to_owned()), metadata.len())
        } else {
            bail!("it is a socket, a FIFO or a device");
        };
        let options =
            WriteOptions { attributes: read_attributes(&metadata), ..WriteOptions::default() };
        Ok(Plan::Write(PutItem { path, source, options }, bytes))
    }
}
