//! `put -r`: a listing beside the walk finds what is already stored, and the rest is written in batches.

mod local_walk;
mod stored_entries;

use std::cell::RefCell;
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use anyhow::{Context as _, anyhow, bail};
use futures::channel::mpsc::{self, Receiver, Sender};
use futures::executor::block_on;
use futures::{SinkExt, Stream, StreamExt, stream};
use heronfs_client::{
    Client, Error, PERMISSION_BITS, PutItem, PutSource, TreePath, WriteOptions, hash_file,
    read_attributes,
};
use heronfs_net::ControlPool;
use heronfs_proto::Hash;
use heronfs_proto::index::{
    Attributes, Condition, Entry, EntryKind, IndexError, MAX_REQUEST_BYTES, Mutation, VersionId,
};
use heronfs_proto::path::{MAX_PATH_BYTES, RemotePath, VolumePath};
use rustix::fs::{Mode, OFlags, fstat, open, readlinkat};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

use self::local_walk::LocalChildren;
use self::stored_entries::{StoredEntries, build_listing_key};
use super::comparison::{COMPARISON_PERMITS, compare_chunks};
use super::{ItemOutcome, TransferSummary, has_identical_content};
use crate::progress::TransferProgress;

/// How far the directory walk may run ahead of the uploads, which gives the progress bar its total.
const MAX_QUEUED_ITEMS: usize = 16_384;
/// The walk waits for its writes after this many entries, which bounds the pending attribute updates.
const ROUND_LENGTH: usize = 65_536;
/// This many attribute updates fit in one request even with the longest paths.
const ATTRIBUTE_BATCH_LENGTH: usize = MAX_REQUEST_BYTES / (2 * MAX_PATH_BYTES);
/// The bound on stored files whose copies are confirmed at once. A lost file takes 3 s.
const MAX_CONFIRMATIONS: usize = 256;
/// A confirmation calls the 6 holders of a segment, and shares the limit with the uploads.
const CONNECTIONS_PER_CONFIRMATION: usize = 12;

/// Stores the directory `local` as `remote`. Links are stored as links, and nothing is removed.
pub async fn upload_tree(
    client: &Client,
    local: &Path,
    remote: &RemotePath,
) -> anyhow::Result<TransferSummary> {
    let root = open(local, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())
        .with_context(|| format!("cannot open {}", local.display()))?;
    let root_entry = create_root(client, remote, fstat(&root)?.st_mode).await?;
    let mut planner = Planner {
        local: local.to_owned(),
        remote: remote.clone(),
        root: Some((
            TreePath { root: Arc::new(root.into()), relative_path: PathBuf::new() },
            root_entry,
        )),
        open_directories: Vec::new(),
        stored_entries: StoredEntries::new(client.clone(), remote.clone()),
        attribute_updates: Vec::new(),
    };
    let progress = Arc::new(TransferProgress::start(client, Some(0)));
    let (mut summary, mut created_directories) = (TransferSummary::default(), HashMap::new());
    while !planner.is_finished() {
        planner =
            run_round(client, planner, &mut created_directories, &mut summary, &progress).await?;
        let build_mutation = |AttributeUpdate { path, version, attributes }| {
            let version = version.or_else(|| created_directories.remove(&path))?;
            Some(Mutation::SetAttributes {
                path,
                condition: Condition::Version(version),
                attributes,
            })
        };
        let mutations =
            Vec::from_iter(planner.attribute_updates.drain(..).filter_map(build_mutation));
        for batch in mutations.chunks(ATTRIBUTE_BATCH_LENGTH) {
            // An update fails only if its entry was replaced or removed.
            client.mutate_batch(&remote.volume, batch.to_vec()).await?;
        }
    }
    Ok(summary)
}

/// Stores the next [`ROUND_LENGTH`] entries of the walk, and waits for all of them.
async fn run_round(
    client: &Client,
    mut planner: Planner,
    created_directories: &mut HashMap<VolumePath, VersionId>,
    summary: &mut TransferSummary,
    progress: &Arc<TransferProgress>,
) -> anyhow::Result<Planner> {
    let (item_sender, items) = mpsc::channel(MAX_QUEUED_ITEMS);
    let (identical_sender, identical_files) = mpsc::channel(MAX_QUEUED_ITEMS);
    let (outcome_sender, outcomes) = mpsc::channel(MAX_QUEUED_ITEMS);
    let file_updates = RefCell::default();
    let confirmed =
        confirm_files(client, identical_files, item_sender.clone(), &file_updates, progress);
    let walk = spawn_blocking({
        let progress = Arc::downgrade(progress);
        move || {
            planner.plan_round(item_sender, identical_sender, outcome_sender, &progress)?;
            anyhow::Ok(planner)
        }
    });
    let written = client.put_batch(items).map(|(path, result)| {
        let entry = result.with_context(|| format!("cannot store {path}"))?;
        if entry.is_directory() {
            created_directories.insert(path.path, entry.version);
        }
        Ok(ItemOutcome::from_entry(&entry))
    });
    summary.add_all(stream::select(written, stream::select(outcomes, confirmed))).await?;
    let mut planner = walk.await??;
    planner.attribute_updates.append(&mut file_updates.take());
    Ok(planner)
}

/// Creates the directory `remote` with the permissions of `local_mode`. An existing one only loses
/// permissions, because the root of a backup can be more open than the directory that it copies.
async fn create_root(
    client: &Client,
    remote: &RemotePath,
    local_mode: u32,
) -> Result<Entry, Error> {
    let mode = match client.stat(remote).await {
        Ok(root) => Some(root.mode & (local_mode | !PERMISSION_BITS)).filter(|&it| it != root.mode),
        Err(Error::Index(IndexError::NotFound(_))) => Some(local_mode & PERMISSION_BITS),
        Err(error) => return Err(error),
    };
    let attributes = Attributes { mode, ..Attributes::default() };
    client.create_directory(remote, WriteOptions { attributes, ..WriteOptions::default() }).await
}

/// Yields an outcome for each of `files` whose stored version is identical, and sends the others to
/// `items`. One that lacks 3 live copies is stored again. Only a skipped file adds to `updates`.
fn confirm_files(
    client: &Client,
    files: Receiver<Confirmation>,
    items: Sender<PutItem>,
    updates: &RefCell<Vec<AttributeUpdate>>,
    progress: &TransferProgress,
) -> impl Stream<Item = anyhow::Result<ItemOutcome>> {
    let concurrency = ControlPool::get_connection_limit() / CONNECTIONS_PER_CONFIRMATION;
    let confirmations = files.map(move |Confirmation { item, entry, attributes }| async move {
        let PutSource::File(local) = &item.source else { return Err(item) };
        let hash = match entry.blake3 {
            None => hash_if_identical(client, local, &item.path, &entry).await,
            hash => hash,
        };
        if hash.is_some() && client.has_required_copies(&entry).await {
            if (attributes.mode, attributes.modified) != (Some(entry.mode), Some(entry.modified)) {
                let (path, version) = (item.path.path, Some(entry.version));
                updates.borrow_mut().push(AttributeUpdate { path, version, attributes });
            }
            return Ok(Ok(ItemOutcome::Skipped));
        }
        progress.add_total_bytes(entry.size);
        match hash.filter(|_| entry.etag.is_some() || !entry.metadata.is_empty()) {
            Some(hash) => {
                let result = store_object_again(client, local, &item.path, entry, hash).await;
                Ok(result.with_context(|| format!("cannot store {}", item.path)))
            }
            None => Err(item),
        }
    });
    let confirmations = confirmations.buffer_unordered(concurrency.clamp(1, MAX_CONFIRMATIONS));
    // The end of the stream drops `items`, which ends the uploads.
    stream::unfold((confirmations, items), async |(mut confirmations, mut items)| {
        loop {
            match confirmations.next().await? {
                Ok(outcome) => return Some((outcome, (confirmations, items))),
                Err(item) => items.feed(item).await.ok()?,
            }
        }
    })
}

/// Returns the hash of `local` if it has the content of `entry`. After an error the file is stored
/// again, which reports any that persists.
async fn hash_if_identical(
    client: &Client,
    local: &TreePath,
    path: &RemotePath,
    entry: &Entry,
) -> Option<Hash> {
    let _permit = COMPARISON_PERMITS.acquire().await;
    let file = local.open_regular_file().ok()?;
    let (hash, file) = spawn_blocking(move || (hash_file(&file, 0), file)).await.ok()?;
    let is_identical = compare_chunks(client, path, entry, file).await.ok()?;
    hash.ok().filter(|_| is_identical)
}

/// Stores `local` with the ETag and the metadata of `entry`, if it still has their content's `hash`.
async fn store_object_again(
    client: &Client,
    local: &TreePath,
    path: &RemotePath,
    entry: Entry,
    hash: Hash,
) -> anyhow::Result<ItemOutcome> {
    let upload = client.start_upload(&path.volume, entry.size);
    let mut content = upload.finish_with_file(local.open_regular_file()?).await?;
    let mut attributes = content.file_attributes.clone();
    if content.blake3() == hash {
        (attributes.metadata, content.etag) = (Some(entry.copy_metadata_with_parts()), entry.etag);
    }
    let options = WriteOptions { attributes, ..WriteOptions::default() };
    Ok(ItemOutcome::from_entry(&client.commit(path, content, options).await?))
}

/// A local file with its `attributes`, and the stored `entry`, which has the same hash or none.
struct Confirmation {
    item: PutItem,
    entry: Entry,
    attributes: Attributes,
}

enum Plan {
    /// Write the item, which has this many bytes of content.
    Write(PutItem, u64),
    /// Write the file only if its entry differs or lacks copies.
    Confirm(Box<Confirmation>),
    /// The remote directory or link exists.
    Keep(ItemOutcome),
}

struct AttributeUpdate {
    path: VolumePath,
    /// `None` for a directory that is still to be created.
    version: Option<VersionId>,
    attributes: Attributes,
}

/// An error of the listing, which ends the walk.
#[derive(Debug, thiserror::Error)]
#[error("cannot list {0}")]
struct ListingFailure(RemotePath);

struct Planner {
    local: PathBuf,
    remote: RemotePath,
    /// The root and its remote entry, until the walk starts.
    root: Option<(TreePath, Entry)>,
    /// The stack of the depth-first walk.
    open_directories: Vec<(LocalChildren, AttributeUpdate)>,
    stored_entries: StoredEntries,
    /// These are applied after their round, because a write changes the time of its directory.
    attribute_updates: Vec<AttributeUpdate>,
}

impl Planner {
    fn is_finished(&self) -> bool {
        self.root.is_none() && self.open_directories.is_empty()
    }

    /// Returns the next entry of the walk, and queues the updates of the directories that it leaves.
    fn take_next_path(&mut self) -> Option<TreePath> {
        loop {
            if let Some(path) = self.open_directories.last_mut()?.0.next() {
                return Some(path);
            }
            self.attribute_updates.extend(self.open_directories.pop().map(|(_, update)| update));
        }
    }

    /// Sends each entry of a round to one of the channels.
    fn plan_round(
        &mut self,
        mut items: Sender<PutItem>,
        mut identical_files: Sender<Confirmation>,
        mut outcomes: Sender<anyhow::Result<ItemOutcome>>,
        progress: &Weak<TransferProgress>,
    ) -> anyhow::Result<()> {
        for _ in 0..ROUND_LENGTH {
            let (local, root_entry) = match self.root.take() {
                Some((root, entry)) => (Some(root), Some(entry)),
                None => (self.take_next_path(), None),
            };
            let Some(local) = local else { break };
            match self.plan_item(&local, root_entry) {
                Ok(Plan::Write(item, bytes)) => {
                    progress.upgrade().inspect(|progress| progress.add_total_bytes(bytes));
                    block_on(items.feed(item))?;
                }
                Ok(Plan::Confirm(confirmation)) => block_on(identical_files.feed(*confirmation))?,
                Ok(Plan::Keep(outcome)) => block_on(outcomes.feed(Ok(outcome)))?,
                Err(error) if error.is::<ListingFailure>() => return Err(error),
                Err(error) => {
                    let path = self.local.join(&local.relative_path);
                    let error = error.context(format!("cannot store {}", path.display()));
                    block_on(outcomes.feed(Err(error)))?
                }
            }
        }
        Ok(())
    }

    fn plan_item(&mut self, local: &TreePath, root_entry: Option<Entry>) -> anyhow::Result<Plan> {
        let relative_path = local.relative_path.to_str().context("its name is not UTF-8")?;
        let path = self.remote.join(relative_path)?;
        let descriptor = local.open(OFlags::PATH)?;
        let metadata = descriptor.metadata()?;
        let stored = match root_entry {
            None => {
                let key = build_listing_key(relative_path, metadata.is_dir());
                let result = Handle::current().block_on(self.stored_entries.find_entry(&key));
                result.with_context(|| ListingFailure(self.remote.clone()))?
            }
            entry => entry,
        };
        let mut attributes = read_attributes(&metadata);
        let (source, bytes) = if metadata.is_dir() {
            let children = LocalChildren::read(local)?;
            // `create_root` has set the mode of the root.
            attributes.mode.take_if(|_| path == self.remote);
            let version = stored.filter(Entry::is_directory).map(|entry| entry.version);
            let update = AttributeUpdate {
                path: path.path.clone(),
                version,
                attributes: attributes.clone(),
            };
            self.open_directories.push((children, update));
            if version.is_some() {
                return Ok(Plan::Keep(ItemOutcome::Directory));
            }
            (PutSource::Directory, 0)
        } else if metadata.is_symlink() {
            let target = readlinkat(descriptor, "", Vec::new())?.into_string();
            let target = target.map_err(|_| anyhow!("its target is not UTF-8"))?;
            if stored
                .is_some_and(|entry| entry.kind == EntryKind::Symlink { target: target.clone() })
            {
                return Ok(Plan::Keep(ItemOutcome::Skipped));
            }
            (PutSource::Symlink(target), 0)
        } else if metadata.is_file() {
            if let Some(entry) = stored.filter(|it| it.is_file() && it.size == metadata.len())
                && let file = local.open_regular_file()?
                && let attributes = read_attributes(&file.metadata()?)
                && (entry.blake3.is_none() || has_identical_content(&file, &entry)?)
            {
                let (source, options) = (PutSource::File(local.clone()), WriteOptions::default());
                let item = PutItem { path, source, options };
                return Ok(Plan::Confirm(Confirmation { item, entry, attributes }.into()));
            }
            // The upload reads them again, because the file can change until then.
            attributes = Attributes::default();
            (PutSource::File(local.clone()), metadata.len())
        } else {
            bail!("it is a socket, a FIFO or a device");
        };
        let options = WriteOptions { attributes, ..WriteOptions::default() };
        Ok(Plan::Write(PutItem { path, source, options }, bytes))
    }
}
