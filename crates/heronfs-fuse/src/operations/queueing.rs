//! The mount's side of the commit queue: what it records of a draft, and which calls wait.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::Errno;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use heronfs_client::{Client, Condition, Error, ErrorKind, Name, NodeLock, RemotePath};
use heronfs_proto::BootTime;
use heronfs_proto::index::UnixTime;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

use super::FileSystem;
use crate::draft_content::{DraftContent, SharedLayout};
use crate::errno::{Result, is_out_of_space, translate_error, translate_node_error};
use crate::inode::Inode;
use crate::inode_state::Draft;
use crate::interruption::wait_unless_killed;
use crate::queue::description::{ContentLayout, DraftDescription, Expectation};
use crate::queue::{CommitGuards, QueuedCommit};

/// With [`MIN_CHECKPOINT_AGE`], this leaves the disk 10 s to keep the promise of 30 s.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(15);
/// Most younger drafts are committed before the next checkpoint, and so never wait for the disk.
const MIN_CHECKPOINT_AGE: Duration = Duration::from_secs(5);
/// A periodic checkpoint waits this long for the modified pages of mappings.
const WRITEBACK_TIMEOUT: Duration = Duration::from_secs(3);
/// The file system can join the syncs of this many drafts in one flush of its disk.
const MAX_CONCURRENT_CHECKPOINTS: usize = 16;
/// A mount that ends waits at most this long for its queue.
const MAX_FINAL_WAIT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct QueueTasks {
    /// The content of each draft, by inode number.
    layouts: Mutex<HashMap<u64, Weak<SharedLayout>>>,
    stop: CancellationToken,
    /// Held while the queue attempts commits.
    attempts: tokio::sync::Mutex<()>,
}

impl FileSystem {
    /// Takes over what earlier daemons have left, and starts the attempts and the checkpoints.
    pub(crate) fn start_queue(self: &Arc<Self>) {
        tokio::task::block_in_place(|| self.queue.adopt_orphans(true));
        if let used_bytes @ 1.. = self.spool_directory.recovery.get_used_bytes() {
            tracing::warn!(
                used_bytes,
                "failed commits await recovery; see `heronfs recovery list`"
            );
        }
        let file_system = self.clone();
        tokio::spawn(async move {
            let QueueTasks { stop, attempts, .. } = &file_system.queue_tasks;
            let _attempts_guard = attempts.lock().await;
            let record_failure = |description: &DraftDescription, error| {
                let (paths, errno) =
                    (vec![description.target.clone()], translate_node_error(error));
                file_system.sync_errors.lock().insert_error(paths, errno);
                file_system.unreported_failures.record_queue_failure(description);
            };
            let attempts = file_system.queue.run_attempts(record_failure);
            stop.run_until_cancelled(futures::future::join(
                attempts,
                file_system.run_checkpoints(),
            ))
            .await;
        });
    }

    /// Leaves the commits that remain after a short wait to the next mount.
    pub(super) async fn stop_queue(&self) {
        let (client, commits) = (&self.client, self.queue.list_all_commits());
        let waits = join_all(commits.iter().map(|it| self.queue.wait_for_commit(client, it)));
        let _ = tokio::time::timeout(client.timeout().min(MAX_FINAL_WAIT), waits).await;
        self.queue_tasks.stop.cancel();
        let _attempts_guard = self.queue_tasks.attempts.lock().await;
        self.queue.finish().await;
        self.spool_directory.run.remove_lock_file();
    }

    /// Returns the content for a new draft of `inode`.
    pub(super) fn create_content(&self, inode: &Inode) -> DraftContent {
        let entry = inode.lock_state().entry().clone();
        let (client, directory) = (self.client.clone(), self.spool_directory.clone());
        let content = DraftContent::new(client, inode.volume.clone(), directory, entry);
        self.queue_tasks.layouts.lock().insert(inode.number, Arc::downgrade(&content.shared));
        content
    }

    async fn run_checkpoints(self: &Arc<Self>) {
        loop {
            let next_start = tokio::time::sleep(CHECKPOINT_INTERVAL);
            // The first failure has been logged.
            let _ = self.write_checkpoints(MIN_CHECKPOINT_AGE, WRITEBACK_TIMEOUT).await;
            next_start.await;
            let file_system = self.clone();
            let _ = spawn_blocking(move || {
                let _ = file_system.spool_directory.restore_directory();
                file_system.spool_directory.recovery.remove_unused_origins();
                file_system.queue.adopt_orphans(false);
            })
            .await;
        }
    }

    /// Makes each draft that is at least `min_age` old outlast a power cut. On a full disk that takes a commit.
    async fn write_checkpoints(
        self: &Arc<Self>,
        min_age: Duration,
        writeback_timeout: Duration,
    ) -> Result<()> {
        let (inodes, started_at) = (self.lock_inodes().list_changing_inodes(), BootTime::now());
        // In a task, because a writeback must not be canceled.
        let writebacks =
            inodes.iter().filter(|it| it.lock_state().may_have_dirty_pages()).map(|it| {
                let (file_system, inode) = (self.clone(), it.clone());
                tokio::spawn(async move { file_system.write_back_pages(&inode).await })
            });
        let _ = tokio::time::timeout(writeback_timeout, join_all(writebacks)).await;
        self.queue_tasks.layouts.lock().retain(|_, layout| layout.strong_count() > 0);
        let checkpoints = inodes.into_iter().filter_map(|inode| {
            // A store can be much older than the draft that its writeback starts.
            let is_due =
                |it: &Draft| it.has_anonymous_writes || it.started_at + min_age <= started_at;
            let changed_at = inode.lock_state().draft().filter(|it| is_due(it))?.changed_at;
            let layout = self.queue_tasks.layouts.lock().get(&inode.number)?.upgrade()?;
            let file_system = self.clone();
            Some(spawn_blocking(move || {
                file_system.write_checkpoint(&inode, &layout, changed_at).map_err(|error| {
                    let path = file_system.lock_inodes().describe_path(inode.number);
                    tracing::warn!(path, %error, "cannot write the checkpoint of an open file");
                    if is_out_of_space(&error) {
                        tokio::spawn(async move {
                            let mut locked = file_system.lock_content_for_commit(&inode).await;
                            file_system.commit_draft_implicitly(&mut locked).await
                        });
                    }
                    translate_error(Error::from_io("cannot write a checkpoint", error))
                })
            }))
        });
        let results = stream::iter(checkpoints).buffer_unordered(MAX_CONCURRENT_CHECKPOINTS);
        let results: Vec<_> = results.collect().await;
        results.into_iter().try_for_each(|result| result.unwrap_or(Err(Errno::EIO)))
    }

    fn write_checkpoint(
        &self,
        inode: &Inode,
        layout: &SharedLayout,
        changed_at: BootTime,
    ) -> std::io::Result<()> {
        let (record, mut checkpointed_at) = (&layout.record, layout.checkpointed_at.lock());
        if inode.lock_state().is_unlinked() {
            return record.remove_checkpoint();
        }
        if record.has_started_commit() {
            layout.sync_writes()?;
            return record.sync_commit();
        }
        let started_at = BootTime::now();
        if changed_at >= *checkpointed_at {
            let description = self.describe_draft(inode, |length| layout.get_layout(length));
            if !description.layout.ranges.is_empty() {
                layout.flush_write()?;
                record.write_checkpoint(&description.encode())?;
            }
            *checkpointed_at = started_at;
        }
        Ok(())
    }

    /// Serves `syncfs`, and an `fsync` of the root: closed files are committed, and open ones outlast a power cut.
    /// It commits those only on a full disk, because any program on the host would so publish partial files.
    pub(crate) async fn sync_file_system(self: &Arc<Self>) -> Result<()> {
        self.wait_for_exited_processes(None).await?;
        let result = self.write_checkpoints(Duration::ZERO, Duration::MAX).await;
        let commits = self.queue.list_all_commits();
        let waits = commits.iter().map(|it| self.queue.wait_for_commit(&self.client, it));
        try_join_all(waits).await.map_err(translate_error).and(result)
    }

    /// Describes the draft of `inode`. `get_layout` receives its length.
    pub(super) fn describe_draft(
        &self,
        inode: &Inode,
        get_layout: impl FnOnce(u64) -> ContentLayout,
    ) -> DraftDescription {
        let (display_path, target) =
            (self.lock_inodes().describe_path(inode.number), inode.get_path());
        let volume_id = self.client.find_last_volume_info(&inode.volume).map(|info| info.volume_id);
        let state = inode.lock_state();
        let expectation = match state.creation() {
            None => Expectation::Version(state.entry().version),
            Some(creation) => match creation.reservation.as_ref().map(|it| it.condition()) {
                Some(Condition::Reserved(id)) => Expectation::Reservation(id),
                _ => Expectation::NoEntry,
            },
        };
        let draft = state.draft().cloned().unwrap_or_default();
        let (length, creation_mode) = (state.get_length(), state.entry().mode);
        drop(state);
        DraftDescription {
            sequence: self.spool_directory.allocate_number(),
            described_at: UnixTime::now(),
            display_path,
            target,
            volume_id,
            expectation,
            kind: draft.kind,
            has_writes: draft.has_writes(),
            needs_lock: false,
            may_be_applied: false,
            length,
            mode: draft.mode,
            creation_mode,
            modified: draft.is_time_set.then_some(draft.modified),
            layout: get_layout(length),
        }
    }

    /// Precedes the commit of `content`, the draft of `inode`, which the next mount continues if this
    /// daemon is killed. Returns what the queue needs.
    pub(super) async fn start_commit(
        &self,
        inode: &Inode,
        content: &DraftContent,
    ) -> (DraftDescription, CommitGuards) {
        let locks = self.list_draft_locks(inode);
        let mut description = self.describe_draft(inode, |length| content.get_final_layout(length));
        description.needs_lock = !locks.is_empty();
        let write_record = || {
            // After a failure the commit reads those bytes from memory, and a later mount finds wrong checksums.
            let flush_result = content.shared.flush_write();
            let record = content.get_record();
            record.start_commit(description.encode(), description.is_append()).and(flush_result)
        };
        if let Err(error) = self.session_threads.run_blocking_call(write_record).await {
            tracing::warn!(path = description.display_path, %error, "cannot record a commit");
        }
        let state = inode.lock_state();
        let guards = CommitGuards {
            locks,
            _name_reservation: state.creation().and_then(|it| it.reservation.clone()),
            _directory_reservation: state.draft().and_then(|it| it.directory_reservation.clone()),
        };
        (description, guards)
    }

    /// Precedes a change of the entries or the attributes of `inode_number`, which no earlier data may follow.
    pub(crate) async fn wait_for_earlier_data(
        &self,
        inode_number: u64,
        thread_id: u32,
    ) -> Result<()> {
        // The root has no inode, and refuses every change.
        let Ok(inode) = self.get_inode(inode_number) else { return Ok(()) };
        let started_at = BootTime::now();
        self.wait_for_exited_processes(None).await?;
        let queued_commits = self.queue.wait_for_volume(&inode.volume);
        wait_unless_killed(queued_commits).await?.map_err(translate_error)?;
        self.report_earlier_failure(inode_number, thread_id, started_at)
    }

    /// Waits for the queued commits in `volume` whose target satisfies `is_selected`.
    async fn wait_for_targets(
        &self,
        client: &Client,
        volume: &Name,
        is_selected: impl Fn(&RemotePath) -> bool,
    ) -> Result<(), Error> {
        let mut commits = self.queue.list_commits(volume).into_iter();
        match commits.rfind(|commit| is_selected(&commit.description.target)) {
            Some(commit) => Box::pin(self.queue.wait_for_commit(client, &commit)).await,
            None => Ok(()),
        }
    }

    /// Precedes the lookup of `path` through `client`, which must find what this mount has written.
    pub(super) async fn wait_for_queued_file(
        &self,
        client: &Client,
        path: &RemotePath,
    ) -> Result<(), Error> {
        if self.queue.list_commits(&path.volume).is_empty() {
            return Ok(());
        }
        let node_path = match Box::pin(client.stat(path)).await {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            entry => Some(RemotePath::from_node(path.volume.clone(), entry?.node_id())),
        };
        let is_selected =
            |target: &RemotePath| target == path || Some(target) == node_path.as_ref();
        self.wait_for_targets(client, &path.volume, is_selected).await
    }

    /// Precedes a listing of `directory`, which is the path of a node.
    pub(super) async fn wait_for_queued_children(
        &self,
        directory: &RemotePath,
    ) -> Result<(), Error> {
        let node_id = directory.path.anchor();
        let is_child = |target: &RemotePath| target.path.anchor() == node_id;
        self.wait_for_targets(&self.client, &directory.volume, is_child).await
    }

    /// Waits for the queued commits of the file of `inode`.
    pub(super) async fn wait_for_queued_node(&self, inode: &Inode) -> Result<()> {
        let is_selected = |target: &RemotePath| *target == inode.get_path();
        self.wait_for_targets(&self.client, &inode.volume, is_selected)
            .await
            .map_err(translate_error)
    }

    /// Returns the queued commits that must precede the next holder of `node_lock`.
    pub(super) fn list_commits_under(&self, node_lock: &NodeLock) -> Vec<Arc<QueuedCommit>> {
        let mut commits = self.queue.list_all_commits();
        commits.retain(|commit| commit.needs_lock(|it| std::ptr::eq(it, node_lock)));
        commits
    }

    /// Precedes the grant of `node_lock`, whose holder must see what this mount has written.
    pub(super) async fn wait_for_queued_holders(&self, node_lock: &NodeLock) -> Result<(), Error> {
        for commit in self.list_commits_under(node_lock) {
            Box::pin(self.queue.wait_for_commit(&self.client, &commit)).await?;
        }
        let path = RemotePath::from_node(node_lock.volume().clone(), node_lock.node_id());
        self.wait_for_targets(&self.client, &path.volume, |target| *target == path).await
    }
}
