//! Makes the writes to open files outlast a crash of the daemon or of its host.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::Errno;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use heronfs_client::Error;
use heronfs_proto::BootTime;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use super::FileSystem;
use crate::draft_content::{DraftContent, SharedLayout};
use crate::errno::{Result, is_out_of_space, translate_error};
use crate::inode::Inode;
use crate::inode_state::Draft;
use crate::sync_errors::MountSyncKind;

/// With [`MIN_CHECKPOINT_AGE`], this leaves the disk 10 s to keep the promise of 30 s.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(15);
/// Most younger drafts are committed before the next checkpoint, and so never wait for the disk.
const MIN_CHECKPOINT_AGE: Duration = Duration::from_secs(5);
/// A periodic checkpoint waits this long for the modified pages of mappings.
const WRITEBACK_TIMEOUT: Duration = Duration::from_secs(3);
/// The file system can join the syncs of this many drafts in one flush of its disk. A pass over more
/// drafts first writes them all back with one `syncfs`.
const MAX_CONCURRENT_SYNCS: usize = 64;

#[derive(Default)]
pub(super) struct Checkpoints {
    /// The content of each draft, by inode number.
    layouts: Mutex<HashMap<u64, Weak<SharedLayout>>>,
    /// Held during a pass.
    pass_lock: tokio::sync::Mutex<()>,
}

/// A draft in a pass.
struct DueDraft {
    inode: Arc<Inode>,
    layout: Arc<SharedLayout>,
}

impl FileSystem {
    /// Returns the content for a new draft of `inode`.
    pub(super) fn create_content(&self, inode: &Inode) -> DraftContent {
        let entry = inode.lock_state().entry().clone();
        let (client, directory) = (self.client.clone(), self.spool_directory.clone());
        let mut content = DraftContent::new(client, inode.volume.clone(), directory, entry);
        if inode.lock_state().is_unlinked() {
            content.remove_names();
        }
        self.checkpoints.layouts.lock().insert(inode.number, Arc::downgrade(&content.shared));
        content
    }

    /// Precedes the first write to `content`, the draft of `inode`. A crash before its first checkpoint
    /// then leaves a recovery file that has a path.
    pub(super) fn describe_provisionally(&self, inode: &Inode, content: &DraftContent) {
        let mut description = self.describe_draft(inode, |_| content.shared.get_layout(0));
        description.extension.is_provisional = true;
        content.get_record().set_provisional_description(description.encode());
    }

    pub(super) async fn run_checkpoints(self: &Arc<Self>) {
        loop {
            let started_at = tokio::time::Instant::now();
            // The first failure has been logged.
            let _ = self.write_checkpoints(MIN_CHECKPOINT_AGE, WRITEBACK_TIMEOUT).await;
            // After a slow pass the next one starts early, so that it ends within the interval.
            tokio::time::sleep(CHECKPOINT_INTERVAL.saturating_sub(2 * started_at.elapsed())).await;
        }
    }

    /// Makes each draft that is at least `min_age` old outlast a power cut. On a full or failing disk that
    /// takes a commit.
    async fn write_checkpoints(
        self: &Arc<Self>,
        min_age: Duration,
        writeback_timeout: Duration,
    ) -> Result<()> {
        let (inodes, started_at) = (self.lock_inodes().list_changing_inodes(), BootTime::now());
        // In a task, because a writeback must not be canceled.
        let (file_system, files) = (self.clone(), inodes.clone());
        let writeback = tokio::spawn(async move { file_system.write_back_files(files).await });
        let _ = tokio::time::timeout(writeback_timeout, writeback).await;
        let _pass_guard = self.checkpoints.pass_lock.lock().await;
        self.checkpoints.layouts.lock().retain(|_, layout| layout.strong_count() > 0);
        let described_at = BootTime::now();
        let drafts = Vec::from_iter(inodes.into_iter().filter_map(|inode| {
            // A store can be much older than the draft that its writeback starts.
            let is_due =
                |it: &Draft| it.has_anonymous_writes || it.started_at + min_age <= started_at;
            let changed_at = inode.lock_state().linked_draft().filter(|it| is_due(it))?.changed_at;
            let layout = self.checkpoints.layouts.lock().get(&inode.number)?.upgrade()?;
            let is_changed = changed_at >= *layout.checkpointed_at.lock();
            (is_changed || layout.record.has_started_commit()).then_some(DueDraft { inode, layout })
        }));
        let mut result = Ok(());
        let drafts = self.run_checkpoint_step(drafts, Self::write_checkpoint, &mut result).await;
        if drafts.len() > MAX_CONCURRENT_SYNCS {
            let directory = self.spool_directory.clone();
            let _ = spawn_blocking(move || directory.write_back_disk()).await;
        }
        let drafts = self.run_checkpoint_step(drafts, Self::sync_checkpoint, &mut result).await;
        if !drafts.is_empty() {
            let directory = self.spool_directory.clone();
            let sync = spawn_blocking(move || directory.run.sync_directory()).await;
            sync.map_err(io::Error::other).flatten().map_err(translate_checkpoint_error)?;
            drafts.iter().for_each(|draft| *draft.layout.checkpointed_at.lock() = described_at);
        }
        result
    }

    /// Runs `step` for each of `drafts`, and returns those for which it returns `true`. The first
    /// error goes to `result`.
    async fn run_checkpoint_step(
        self: &Arc<Self>,
        drafts: Vec<DueDraft>,
        step: fn(&Self, &DueDraft) -> io::Result<bool>,
        result: &mut Result<()>,
    ) -> Vec<DueDraft> {
        let steps = drafts.into_iter().map(|draft| {
            let file_system = self.clone();
            spawn_blocking(move || match step(&file_system, &draft) {
                Ok(is_continued) => Ok(is_continued.then_some(draft)),
                Err(error) => Err(file_system.handle_checkpoint_error(draft, error)),
            })
        });
        let outcomes: Vec<_> =
            stream::iter(steps).buffer_unordered(MAX_CONCURRENT_SYNCS).collect().await;
        let outcomes = outcomes.into_iter().map(|outcome| outcome.unwrap_or(Err(Errno::EIO)));
        let mut record_error = |&errno: &Errno| *result = result.and(Err(errno));
        outcomes.filter_map(|outcome| outcome.inspect_err(&mut record_error).ok()?).collect()
    }

    /// Returns whether the draft has files to sync.
    fn write_checkpoint(&self, DueDraft { inode, layout }: &DueDraft) -> io::Result<bool> {
        if layout.record.has_started_commit() {
            return Ok(true);
        }
        layout.write_checkpoint(|| self.describe_draft(inode, |_| Default::default()))
    }

    /// Returns whether the directory needs a sync.
    fn sync_checkpoint(&self, DueDraft { layout, .. }: &DueDraft) -> io::Result<bool> {
        if layout.record.has_started_commit() {
            layout.sync_writes()?;
            return layout.record.sync_commit().map(|()| false);
        }
        layout.record.sync_checkpoint().map(|()| true)
    }

    /// Starts the commit of a draft that the disk cannot keep. That verifies the checksums of its bytes.
    fn handle_checkpoint_error(self: Arc<Self>, draft: DueDraft, error: io::Error) -> Errno {
        let DueDraft { inode, layout } = draft;
        let path = self.lock_inodes().describe_path(inode.number);
        tracing::warn!(path, %error, "cannot write the checkpoint of an open file");
        if is_out_of_space(&error) || layout.has_failed_sync() {
            tokio::spawn(async move {
                let mut locked = self.lock_content_for_commit(&inode).await;
                self.commit_draft_implicitly(&mut locked).await
            });
        }
        translate_checkpoint_error(error)
    }

    /// Serves `syncfs`, and an `fsync` of the root: closed files are committed, and open ones outlast a power cut.
    /// It commits those only on a full disk, because any program on the host would so publish partial files.
    /// As on a local file system, it also reports a failure since the last call of its [`MountSyncKind`].
    pub(crate) async fn sync_file_system(
        self: &Arc<Self>,
        thread_id: u32,
        is_data_only: bool,
    ) -> Result<()> {
        let is_sync_command = self.processes.has_command_name(thread_id, "sync");
        let kind = MountSyncKind { is_sync_command, includes_metadata: !is_data_only };
        let reported_count = self.sync_errors.lock().get_reported_mount_error_count(kind);
        self.wait_for_exited_processes(None).await?;
        let result = self.write_checkpoints(Duration::ZERO, Duration::MAX).await;
        let commits = self.queue.list_all_commits();
        let waits = commits.iter().map(|it| self.queue.wait_for_commit(&self.client, it));
        try_join_all(waits).await.map_err(translate_error).and(result)?;
        self.sync_errors.lock().report_mount_error(kind, reported_count).map_or(Ok(()), Err)
    }
}

fn translate_checkpoint_error(error: io::Error) -> Errno {
    translate_error(Error::from_io("cannot write a checkpoint", error))
}
