//! Runs the jobs of a pass in a volume. Commits and other mutations are sent in batches.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Context as _;
use futures::stream::{self, LocalBoxStream};
use futures::{FutureExt, Stream, StreamExt};
use heronfs_client::{
    Client, CopyCounter, Error, PERMISSION_BITS, PutItem, PutSource, TreePath, WriteOptions,
    read_attributes,
};
use heronfs_net::ControlPool;
use heronfs_proto::MIN_COPIES;
use heronfs_proto::index::{
    Attributes, Condition, Entry, IndexError, MAX_REQUEST_BYTES, Mutation, RemoveMode,
};
use heronfs_proto::path::{MAX_PATH_BYTES, RemotePath};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::{Action, Endpoints, Job, Outcomes, Target, TransferOptions};
use crate::progress::TransferProgress;
use crate::transfer::{ItemOutcome, SizeLimit};
use crate::tree::{
    EntryKey, Location, Node, NodeKind, NodeState, Pair, PatternSet, Root, compare_local_file,
    hash_local_file, read_local_state,
};

/// This many mutations fit in one request even with the longest paths.
const MUTATION_BATCH_LENGTH: usize = MAX_REQUEST_BYTES / (2 * MAX_PATH_BYTES);
const MAX_CONCURRENT_BATCHES: usize = 4;
const QUEUE_LENGTH: usize = 1024;
/// The bound on stored files whose copies are confirmed at once. A lost file takes 3 s.
const MAX_CONCURRENT_JOBS: usize = 256;
/// A confirmation calls the 6 holders of a segment, and shares the limit with the uploads.
const CONNECTIONS_PER_JOB: usize = 12;

/// What remains of a job after its reads.
enum Change {
    None(ItemOutcome),
    Put(PutItem),
    Mutation(PendingMutation),
}

struct PendingMutation {
    path: RemotePath,
    mutation: Mutation,
    outcome: ItemOutcome,
}

pub struct Uploader {
    client: Client,
    copy_counter: CopyCounter,
    local_root: Arc<File>,
    remote: RemotePath,
    /// Whether a file must still have the state in which the planner has found it complete.
    defers_changed_files: bool,
    /// These must always have it: a later state can announce files that the pass has not listed.
    markers: PatternSet,
    size_limit: SizeLimit,
}

fn receive_all<T>(mut receiver: mpsc::Receiver<T>) -> impl Stream<Item = T> {
    stream::poll_fn(move |context| receiver.poll_recv(context))
}

fn get_attributes(node: &Node) -> Attributes {
    Attributes { mode: Some(node.mode), modified: Some(node.state.modified), metadata: None }
}

/// Returns whether the remote `destination` has the attributes that a copy of `source` gets.
pub(super) fn has_remote_attributes(source: &Node, destination: &Node) -> bool {
    (source.mode, source.state.modified) == (destination.mode, destination.state.modified)
}

/// Returns whether another client has replaced, removed or filled the entry since its listing.
fn is_outdated(error: &Error) -> bool {
    use IndexError::{NotADirectory, NotEmpty, NotFound, VersionMismatch};
    matches!(
        error,
        Error::Index(NotFound(_) | NotADirectory(_) | NotEmpty(_) | VersionMismatch { .. })
    )
}

/// Creates the directory `remote` with the permissions of `local_mode`. An existing one only loses
/// permissions, because the root of a backup can be more open than the directory that it copies.
async fn create_root(
    client: &Client,
    remote: &RemotePath,
    local_mode: u32,
) -> Result<Entry, Error> {
    let mode = match client.stat(remote).await {
        Ok(root) => match root.mode & (local_mode | !PERMISSION_BITS) {
            mode if mode != root.mode => Some(mode),
            _ if root.is_directory() && !root.is_implicit() => return Ok(root),
            _ => None,
        },
        Err(Error::Index(IndexError::NotFound(_))) => Some(local_mode),
        Err(error) => return Err(error),
    };
    let attributes = Attributes { mode, ..Attributes::default() };
    client.create_directory(remote, WriteOptions { attributes, ..WriteOptions::default() }).await
}

impl Uploader {
    pub async fn open(
        client: &Client,
        source: Root,
        remote: &RemotePath,
        options: &TransferOptions,
    ) -> anyhow::Result<Endpoints> {
        let entry = create_root(client, remote, source.read_node()?.mode).await?;
        let target = Self {
            client: client.clone(),
            copy_counter: client.create_copy_counter().await,
            local_root: source.get_local_path(&EntryKey::default()).context("not local")?.root,
            remote: remote.clone(),
            defers_changed_files: options.is_watching || !options.min_age.is_zero(),
            markers: options.markers.clone(),
            size_limit: SizeLimit::new(options.is_watching),
        };
        let destination = Some(Root::Remote(remote.clone(), entry.into()));
        Ok(Endpoints { source, destination, target: Arc::new(target) })
    }

    fn get_local_path(&self, key: &EntryKey) -> TreePath {
        TreePath { root: self.local_root.clone(), relative_path: key.as_path().to_owned() }
    }

    fn requires_listed_state(&self, key: &EntryKey) -> bool {
        self.defers_changed_files || self.markers.find_match(key).is_some()
    }

    /// Defers the file `key` instead of its `error` if it is known to lack the `state` of its listing.
    fn handle_failure(
        &self,
        error: anyhow::Error,
        key: &EntryKey,
        state: &NodeState,
    ) -> anyhow::Result<ItemOutcome> {
        let has_changed = || match read_local_state(&self.get_local_path(key)) {
            Ok(current_state) => current_state != *state,
            Err(error) => {
                matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
            }
        };
        match key.is_directory() {
            true => Err(error),
            // This host was cut off for longer than the index keeps an upload.
            false if matches!(error.downcast_ref(), Some(Error::UploadExpired(_))) => {
                Ok(ItemOutcome::Deferred)
            }
            false if self.requires_listed_state(key) && has_changed() => Ok(ItemOutcome::Deferred),
            false => Err(self.size_limit.isolate_error(error, state.size)),
        }
    }

    fn build_put(&self, job: &Job, path: RemotePath) -> Change {
        let (node, local) = (job.get_source(), self.get_local_path(&job.pair.key));
        let source = match &node.kind {
            NodeKind::Directory => PutSource::Directory,
            NodeKind::Symlink(target) => PutSource::Symlink(target.to_string_lossy().into_owned()),
            _ if job.pair.destination.is_none() && self.size_limit.is_exceeded(node.state.size) => {
                return Change::None(ItemOutcome::Deferred);
            }
            _ if self.requires_listed_state(&job.pair.key) => {
                PutSource::UnchangedFile(local, node.state.size, node.state.modified)
            }
            _ => PutSource::File(local),
        };
        let mut options = WriteOptions::default();
        // The upload of a file reads them again, because the file can change until then.
        if node.kind != NodeKind::File {
            options.attributes = get_attributes(node);
        }
        Change::Put(PutItem { path, source, options })
    }

    async fn prepare_change(&self, job: &Job, bar: &TransferProgress) -> anyhow::Result<Change> {
        let path = self.remote.join(job.pair.key.to_text()?)?;
        let get_entry = || job.pair.get_entry().expect("the destination has the entry");
        match job.action {
            Action::Write => Ok(self.build_put(job, path)),
            Action::Compare => Box::pin(self.compare_file(job, path, get_entry(), bar)).await,
            Action::SetAttributes => {
                Ok(build_attribute_change(path, get_entry(), get_attributes(job.get_source())))
            }
            Action::Remove => Ok(Box::pin(self.remove_entry(path, get_entry())).await?),
            Action::SyncDirectory => Ok(Change::None(ItemOutcome::Directory)),
            Action::FinishDirectory { .. } => {
                let entry = match job.pair.get_entry() {
                    Some(entry) => Some(entry.clone()),
                    None => match Box::pin(self.client.stat(&path)).await {
                        Err(error) if is_outdated(&error) => None,
                        result => Some(result?).filter(Entry::is_directory),
                    },
                };
                let Some(entry) = entry else { return Ok(Change::None(ItemOutcome::Directory)) };
                let mut attributes = get_attributes(job.get_source());
                attributes.mode.take_if(|_| job.pair.key.is_root());
                Ok(build_attribute_change(path, &entry, attributes))
            }
        }
    }

    async fn remove_entry(&self, path: RemotePath, entry: &Entry) -> Result<Change, Error> {
        let condition = Condition::Version(entry.version);
        if !entry.is_directory() {
            let mode = RemoveMode::File;
            let mutation =
                Mutation::Remove { path: path.path.clone(), condition, mode, command_id: None };
            let outcome = ItemOutcome::Removed;
            return Ok(Change::Mutation(PendingMutation { path, mutation, outcome }));
        }
        match self.client.remove(&path, RemoveMode::EmptyDirectory, condition).await {
            Err(error) if !is_outdated(&error) => Err(error),
            _ => Ok(Change::None(ItemOutcome::Directory)),
        }
    }

    async fn is_protected(&self, path: &RemotePath) -> bool {
        let result = self.client.check_change(path).await;
        matches!(result, Err(Error::Index(error)) if error.get_restriction().is_some())
    }

    /// Skips the file if `entry` has its content on 3 live peers, and repairs a protected one. After an
    /// error of the comparison the file is stored, which reports any that persists.
    async fn compare_file(
        &self,
        job: &Job,
        path: RemotePath,
        entry: &Entry,
        bar: &TransferProgress,
    ) -> anyhow::Result<Change> {
        let local = self.get_local_path(&job.pair.key);
        let file = spawn_blocking(move || local.open_clean_file()).await??;
        let attributes = read_attributes(&file.metadata()?);
        let is_identical =
            async || compare_local_file(&self.client, &path, entry, &file).await.unwrap_or(false);
        let has_content = is_identical().await;
        if has_content && self.copy_counter.count_file_copies(entry).await? >= MIN_COPIES.into() {
            let is_unchanged =
                (attributes.mode, attributes.modified) == (Some(entry.mode), Some(entry.modified));
            return Ok(match is_unchanged {
                true => Change::None(ItemOutcome::Skipped),
                false => build_attribute_change(path, entry, attributes),
            });
        }
        // Without a hash of the whole content, the comparison has needed the lost chunks.
        if (has_content || entry.blake3.is_none()) && self.is_protected(&path).await {
            self.client.repair_file(&path, file.try_clone()?).await?;
            if is_identical().await && self.client.has_required_copies(entry).await {
                return Ok(Change::None(ItemOutcome::from_entry(entry)));
            }
        } else if has_content && (entry.etag.is_some() || !entry.metadata.is_empty()) {
            // The comparison follows the hash, so that the hash is that of the entry's content.
            let hash = hash_local_file(&file).await?;
            if is_identical().await {
                bar.add_total_bytes(entry.size);
                let upload = self.client.start_upload(&path.volume, entry.size);
                let local = self.get_local_path(&job.pair.key);
                let mut content = upload.finish_with_file(local.open_regular_file()?).await?;
                anyhow::ensure!(content.blake3() == hash, "it has changed; nothing was stored");
                let metadata = Some(entry.copy_metadata_with_parts());
                let attributes = Attributes { metadata, ..content.file_attributes.clone() };
                content.etag = entry.etag.clone();
                let options = WriteOptions { attributes, ..WriteOptions::default() };
                let entry = self.client.commit(&path, content, options).await?;
                return Ok(Change::None(ItemOutcome::from_entry(&entry)));
            }
        }
        bar.add_total_bytes(entry.size);
        Ok(self.build_put(job, path))
    }

    async fn apply_mutations(
        &self,
        batch: Vec<PendingMutation>,
    ) -> Vec<anyhow::Result<ItemOutcome>> {
        let mutations = batch.iter().map(|it| it.mutation.clone()).collect();
        let results = match self.client.mutate_batch(&self.remote.volume, mutations).await {
            Ok(results) => results,
            Err(error) => vec![Err(error); batch.len()],
        };
        let convert_result = |(PendingMutation { path, outcome, .. }, result)| match result {
            Ok(_) => Ok(outcome),
            Err(error) if is_outdated(&error) => Ok(ItemOutcome::Directory),
            Err(error) => Err(error).with_context(|| format!("cannot change {path}")),
        };
        batch.into_iter().zip(results).map(convert_result).collect()
    }
}

fn build_attribute_change(path: RemotePath, entry: &Entry, attributes: Attributes) -> Change {
    let condition = Condition::Version(entry.version);
    let mutation = Mutation::SetAttributes { path: path.path.clone(), condition, attributes };
    let outcome = if entry.is_directory() { ItemOutcome::Directory } else { ItemOutcome::Skipped };
    Change::Mutation(PendingMutation { path, mutation, outcome })
}

impl Target for Uploader {
    fn has_attributes(&self, source: &Node, destination: &Node) -> bool {
        has_remote_attributes(source, destination)
    }

    fn prepare_directory(&self, pair: &Pair) -> bool {
        pair.destination.is_none()
    }

    fn run_jobs<'a>(
        &'a self,
        jobs: LocalBoxStream<'a, Job>,
        bar: &'a TransferProgress,
    ) -> Outcomes<'a> {
        let (item_sender, items) = mpsc::channel(QUEUE_LENGTH);
        let (mutation_sender, mutations) = mpsc::channel(QUEUE_LENGTH);
        let (outcome_sender, outcomes) = mpsc::channel(QUEUE_LENGTH);
        let running_puts = Rc::new(RefCell::new(HashMap::new()));
        let queues = Rc::new((item_sender, mutation_sender, outcome_sender, running_puts.clone()));
        let concurrency = ControlPool::get_connection_limit() / CONNECTIONS_PER_JOB;
        // The end of this future drops the senders, which ends the other streams.
        let dispatch =
            jobs.for_each_concurrent(concurrency.clamp(1, MAX_CONCURRENT_JOBS), move |job| {
                let queues = queues.clone();
                async move {
                    let (items, mutations, outcomes, running_puts) = &*queues;
                    let change = self.prepare_change(&job, bar).await;
                    let Pair { key, source, .. } = job.pair;
                    let state = source.map(|it| it.state);
                    // A send fails only if the whole stream is dropped.
                    match change {
                        Ok(Change::Put(item)) => {
                            running_puts.borrow_mut().insert(item.path.path.clone(), (key, state));
                            let _ = items.send(item).await;
                        }
                        Ok(Change::Mutation(mutation)) => drop(mutations.send(mutation).await),
                        Ok(Change::None(outcome)) => drop(outcomes.send(Ok(outcome)).await),
                        Err(error) => {
                            let verb = if state.is_some() { "store" } else { "remove" };
                            let path = Location::Remote(self.remote.clone());
                            let error = error
                                .context(format!("cannot {verb} {}", path.describe_path(&key)));
                            let result = match state {
                                Some(state) => self.handle_failure(error, &key, &state),
                                None => Err(error),
                            };
                            let _ = outcomes.send(result).await;
                        }
                    }
                }
            });
        let written = self.client.put_batch(receive_all(items)).map(move |(path, result)| {
            let result = result.map(|entry| ItemOutcome::from_entry(&entry));
            let result = result.with_context(|| format!("cannot store {path}"));
            match running_puts.borrow_mut().remove(&path.path) {
                Some((key, Some(state))) => {
                    result.or_else(|it| self.handle_failure(it, &key, &state))
                }
                _ => result,
            }
        });
        let changed = (receive_all(mutations).ready_chunks(MUTATION_BATCH_LENGTH))
            .map(|batch| self.apply_mutations(batch))
            .buffer_unordered(MAX_CONCURRENT_BATCHES)
            .flat_map(stream::iter);
        let dispatch = dispatch.into_stream().flat_map(|()| stream::empty());
        let streams = [
            dispatch.boxed_local(),
            written.boxed_local(),
            changed.boxed_local(),
            receive_all(outcomes).boxed_local(),
        ];
        stream::select_all(streams).boxed_local()
    }
}
