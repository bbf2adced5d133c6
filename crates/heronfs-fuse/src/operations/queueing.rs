//! The mount's side of the commit queue: what it records of a draft, and which calls wait.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, join3};
use heronfs_client::{Client, Condition, Error, ErrorKind, Name, NodeLock, RemotePath};
use heronfs_proto::BootTime;
use heronfs_proto::index::UnixTime;
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

use super::FileSystem;
use crate::draft_content::DraftContent;
use crate::errno::{Result, translate_error};
use crate::inode::Inode;
use crate::interruption::wait_unless_killed;
use crate::queue::description::{
    ContentLayout, DescriptionExtension, DraftDescription, Expectation,
};
use crate::queue::{CommitGuards, QueuedCommit};

/// A mount looks this often for the drafts of daemons that have ended.
const ADOPTION_INTERVAL: Duration = Duration::from_secs(15);
/// A mount that ends waits at most this long for its queue.
const MAX_FINAL_WAIT: Duration = Duration::from_secs(3);
/// A description names at most this many writers, so that it fits the reserve of its commit record.
const MAX_DESCRIBED_WRITERS: usize = 64;

#[derive(Default)]
pub(super) struct QueueTasks {
    stop: CancellationToken,
    /// Held while the queue attempts commits.
    attempts: tokio::sync::Mutex<()>,
}

impl FileSystem {
    /// Takes over what earlier daemons have left, and starts the attempts and the checkpoints.
    pub(crate) fn start_queue(self: &Arc<Self>) -> std::io::Result<()> {
        tokio::task::block_in_place(|| self.adopt_orphans(true))?;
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
            let attempts = file_system.queue.run_attempts(|description, cause| {
                file_system.record_queue_failure(description, cause);
            });
            let tasks = join3(attempts, file_system.run_checkpoints(), file_system.run_adoptions());
            stop.run_until_cancelled(tasks).await;
        });
        Ok(())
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

    fn adopt_orphans(&self, is_starting: bool) -> std::io::Result<()> {
        self.queue.adopt_orphans(is_starting, |description, cause| {
            self.record_queue_failure(description, cause);
        })
    }

    async fn run_adoptions(self: &Arc<Self>) {
        loop {
            tokio::time::sleep(ADOPTION_INTERVAL).await;
            let file_system = self.clone();
            let _ = spawn_blocking(move || {
                let _ = file_system.spool_directory.restore_directory();
                file_system.spool_directory.recovery.remove_unused_origins();
                if let Err(error) = file_system.adopt_orphans(false) {
                    tracing::error!(%error, "cannot list the commits of earlier mounts");
                }
                file_system.remove_ended_sessions();
            })
            .await;
        }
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
        let mut writers = state.list_writer_processes();
        let redirected_inode_number = state.has_redirected_writer().then_some(inode.number);
        drop(state);
        writers.truncate(MAX_DESCRIBED_WRITERS);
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
            extension: DescriptionExtension {
                name_path: self.find_name_path(inode),
                boot_id: Some(self.spool_directory.boot_id),
                writers,
                redirected_inode_number,
                may_lack_stores: draft.may_lack_stores,
                ..Default::default()
            },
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
            name_reservation: state.creation().and_then(|it| it.reservation.clone()),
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
        self.wait_for_exited_processes_in_volume(&inode.volume).await?;
        self.wait_for_queued_data(&inode, thread_id, started_at).await
    }

    /// The part of [`Self::wait_for_earlier_data`] that follows the wait for exited processes.
    pub(super) async fn wait_for_queued_data(
        &self,
        inode: &Inode,
        thread_id: u32,
        started_at: BootTime,
    ) -> Result<()> {
        let queued_commits = self.queue.wait_for_volume(&inode.volume);
        wait_unless_killed(queued_commits).await?.map_err(translate_error)?;
        self.require_running()?;
        self.report_earlier_failure(inode.number, thread_id, started_at)
    }

    /// Waits for the queued commits in `volume` that satisfy `is_selected`.
    async fn wait_for_targets(
        &self,
        client: &Client,
        volume: &Name,
        is_selected: impl Fn(&DraftDescription) -> bool,
    ) -> Result<(), Error> {
        let mut commits = self.queue.list_commits(volume).into_iter();
        match commits.rfind(|commit| is_selected(&commit.description)) {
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
        let is_selected = |description: &DraftDescription| {
            description.iter_paths().any(|it| it == path || Some(it) == node_path.as_ref())
        };
        self.wait_for_targets(client, &path.volume, is_selected).await
    }

    /// Precedes a listing of `directory`, which is the path of a node.
    pub(super) async fn wait_for_queued_children(
        &self,
        directory: &RemotePath,
    ) -> Result<(), Error> {
        let node_id = directory.path.anchor();
        let is_child = |it: &DraftDescription| it.target.path.anchor() == node_id;
        self.wait_for_targets(&self.client, &directory.volume, is_child).await
    }

    /// Waits for the queued commits of the file of `inode`.
    pub(super) async fn wait_for_queued_node(&self, inode: &Inode) -> Result<()> {
        let paths = self.list_paths(inode);
        let is_selected =
            |description: &DraftDescription| description.iter_paths().any(|it| paths.contains(it));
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
        self.wait_for_targets(&self.client, &path.volume, |it| it.target == path).await
    }
}
