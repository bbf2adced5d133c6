//! The commits that an outage has delayed, also those of earlier daemons (journal/commit-queue.md).
//!
//! [`schedule`] orders them, and [`record`] decides what is on the disk when. Neither performs I/O by
//! itself. This module runs their steps.

pub(crate) mod description;
pub(crate) mod orphans;
pub(crate) mod record;
pub(crate) mod replay;
mod schedule;
#[cfg(test)]
mod simulation;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use heronfs_client::{
    Client, DirectoryReservation, Entry, Error, ErrorKind, Name, NameReservation, NodeLock, Result,
    VolumeFence,
};
use heronfs_proto::BootTime;
use heronfs_proto::index::IndexError;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::{block_in_place, spawn_blocking};
use tokio_util::sync::CancellationToken;

use self::description::DraftDescription;
use self::record::{Part, SentRequest, Step};
use self::schedule::Schedule;
use crate::draft_content::DraftContent;
use crate::spool::Spool;
use crate::spool_directory::{DraftRecord, Run, SpoolDirectory};

/// An applied commit keeps its bytes until its copies are confirmed, for at most this long.
const MAX_COPY_WAIT: Duration = Duration::from_secs(60);
const COPY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Returns whether `error` says nothing about the commit itself, so that a later attempt can succeed.
pub(crate) fn is_outage(error: &Error) -> bool {
    matches!(error.kind(), ErrorKind::Unavailable | ErrorKind::OutcomeUnknown)
}

/// Runs `operation`, and records the request ID of each of its commits in `record` before it is sent.
pub(crate) async fn record_requests<T>(
    client: &Client,
    record: &Arc<DraftRecord>,
    operation: impl Future<Output = Result<T>>,
) -> Result<T> {
    let (client, recorder) = (client.clone(), record.clone());
    let record_request = move |request_id| {
        let key_id = client.network().identity().key_id;
        block_in_place(|| recorder.set_request(Some(SentRequest { key_id, request_id })))
    };
    let result = Client::record_commits(record_request, operation).await;
    // The index will forget that it has not applied the request.
    if result.as_ref().is_err_and(|error| error.kind() != ErrorKind::OutcomeUnknown) {
        let _ = block_in_place(|| record.set_request(None));
    }
    result
}

/// Why a draft without an inode has become a recovery file.
pub(crate) enum FailureCause {
    /// Its commit has failed with this error.
    Commit(Error),
    /// Its daemon has ended, and has left no intact commit record.
    Crash,
}

/// What a queued commit keeps of its daemon's state in the index.
#[derive(Default)]
pub(crate) struct CommitGuards {
    /// The locks under which the draft was written. Their releases wait for the commit.
    pub locks: Vec<Arc<NodeLock>>,
    pub name_reservation: Option<Arc<NameReservation>>,
    pub _directory_reservation: Option<DirectoryReservation>,
}

pub(crate) struct QueuedCommit {
    pub description: DraftDescription,
    record: Arc<DraftRecord>,
    /// A draft of an earlier run has it only during an attempt, because another mount can finish it.
    content: tokio::sync::Mutex<Option<Box<DraftContent>>>,
    /// `None` for a draft of an earlier run.
    guards: Option<CommitGuards>,
    /// The number of attempts that have ended.
    attempt_count: AtomicU64,
    finished: CancellationToken,
}

impl QueuedCommit {
    fn list_locks(&self) -> &[Arc<NodeLock>] {
        self.guards.as_ref().map_or(&[], |guards| &guards.locks)
    }

    /// Lets other clients create the name of a new file that will never be committed.
    async fn release_name(&self) {
        if let Some(reservation) = self.guards.as_ref().and_then(|it| it.name_reservation.as_ref())
        {
            reservation.release().await;
        }
    }

    pub(crate) fn needs_lock(&self, is_selected: impl Fn(&NodeLock) -> bool) -> bool {
        self.list_locks().iter().any(|node_lock| is_selected(node_lock))
    }
}

pub(crate) struct CommitQueue {
    client: Client,
    directory: Arc<SpoolDirectory>,
    schedule: Mutex<Schedule<Arc<QueuedCommit>>>,
    schedule_changed: Notify,
}

impl CommitQueue {
    pub(crate) fn new(client: Client, directory: Arc<SpoolDirectory>) -> Self {
        Self { client, directory, schedule: Mutex::default(), schedule_changed: Notify::new() }
    }

    /// Takes over `content`, whose commit has started and has failed in an outage.
    pub(crate) async fn push_commit(
        &self,
        description: DraftDescription,
        content: Box<DraftContent>,
        guards: CommitGuards,
    ) {
        let record = content.get_record().clone();
        record.set_queued();
        let (path, synced_record) = (&description.display_path, record.clone());
        if let Ok(Err(error)) = spawn_blocking(move || synced_record.sync_commit()).await {
            tracing::error!(path, %error, "a queued commit will not outlast the mount");
        }
        self.insert_commit(description, record, Some((content, guards)));
    }

    fn insert_commit(
        &self,
        description: DraftDescription,
        record: Arc<DraftRecord>,
        own_parts: Option<(Box<DraftContent>, CommitGuards)>,
    ) {
        let (volume, (content, guards)) = (description.target.volume.clone(), own_parts.unzip());
        let (content, (attempt_count, finished)) = (content.into(), Default::default());
        let commit = QueuedCommit { description, record, content, guards, attempt_count, finished };
        self.schedule.lock().push_commit(BootTime::now(), volume, Arc::new(commit));
        self.schedule_changed.notify_one();
    }

    /// Queues the commits of earlier runs, and makes recovery files of their open drafts. This blocks.
    /// `on_failure` also gets the drafts of this mount point that another process has saved for recovery.
    ///
    /// If `is_starting`, those of a running daemon with this mount point are queued too. It has been
    /// unmounted and may be about to exit, and they are attempted only once it has.
    pub(crate) fn adopt_orphans(
        &self,
        is_starting: bool,
        on_failure: impl Fn(&DraftDescription, FailureCause),
    ) -> std::io::Result<()> {
        let own_name = self.directory.run.name;
        let is_selected = |run: &Run| {
            let is_predecessor = is_starting && run.name.mount_point == own_name.mount_point;
            run.name.owner == own_name.owner && (is_predecessor || run.has_ended())
        };
        // The jobs of a mount point return to that path.
        let on_recovery = |run: &Run, description: &DraftDescription| {
            if run.name.mount_point == own_name.mount_point {
                on_failure(description, FailureCause::Crash);
            }
        };
        let on_error = |error| tracing::error!("{error}");
        let identify_draft = |record: &DraftRecord| (record.disk.run.name, record.disk.number);
        let adopted = BTreeSet::from_iter(
            self.list_all_commits().iter().map(|it| identify_draft(&it.record)),
        );
        for (description, record) in
            orphans::collect_orphans(&self.directory, is_selected, on_recovery, on_error)?
        {
            if !adopted.contains(&identify_draft(&record)) {
                tracing::info!(path = description.display_path, "continuing an earlier commit");
                record.set_queued();
                self.insert_commit(description, record, None);
            }
        }
        for description in self.directory.recovery.take_deferred_reports(own_name) {
            // No job outlasts a reboot.
            if description.extension.boot_id == Some(self.directory.boot_id) {
                on_failure(&description, FailureCause::Crash);
            }
        }
        Ok(())
    }

    /// Returns the commits in `volume`, oldest first.
    pub(crate) fn list_commits(&self, volume: &Name) -> Vec<Arc<QueuedCommit>> {
        self.schedule.lock().iter_commits(volume).cloned().collect()
    }

    pub(crate) fn list_all_commits(&self) -> Vec<Arc<QueuedCommit>> {
        self.schedule.lock().iter_all_commits().cloned().collect()
    }

    /// Waits until the commits that `volume` has now are applied or have become recovery files.
    pub(crate) async fn wait_for_volume(&self, volume: &Name) -> Result<()> {
        let last_commit = self.schedule.lock().iter_commits(volume).last().cloned();
        match last_commit {
            Some(commit) => Box::pin(self.wait_for_commit(&self.client, &commit)).await,
            None => Ok(()),
        }
    }

    /// Waits until `commit` leaves the queue. Fails after the timeout of `client` without an upload.
    pub(crate) async fn wait_for_commit(
        &self,
        client: &Client,
        commit: &QueuedCommit,
    ) -> Result<()> {
        self.schedule.lock().handle_waiter(BootTime::now(), &commit.description.target.volume);
        self.schedule_changed.notify_one();
        let volume = &commit.description.target.volume;
        let measure_progress = || {
            let first = self.schedule.lock().iter_commits(volume).next().cloned();
            let attempt = first.map(|it| (Arc::as_ptr(&it).addr(), it.attempt_count.load(Relaxed)));
            (attempt.unwrap_or_default(), self.client.get_progress().uploaded_bytes)
        };
        loop {
            let ((first_commit, attempt_count), uploaded_bytes) = measure_progress();
            if tokio::time::timeout(client.timeout(), commit.finished.cancelled()).await.is_ok() {
                return Ok(());
            }
            let (attempt, new_uploaded_bytes) = measure_progress();
            let is_uploading = attempt.1 == attempt_count && new_uploaded_bytes > uploaded_bytes;
            if attempt.0 == first_commit && !is_uploading {
                let path = &commit.description.display_path;
                return Err(Error::Unavailable(format!(
                    "the earlier commit of {path:?} is still queued; see `heronfs recovery list`"
                )));
            }
        }
    }

    /// Attempts the commits forever. `on_failure` gets each one that is given up.
    pub(crate) async fn run_attempts(
        &self,
        on_failure: impl Fn(&DraftDescription, FailureCause),
    ) -> ! {
        let mut attempts = FuturesUnordered::new();
        loop {
            let (now, on_failure) = (BootTime::now(), &on_failure);
            while let Some(commit) = self.schedule.lock().poll_attempt(now) {
                attempts
                    .push(async move { (self.attempt_commit(&commit, on_failure).await, commit) });
            }
            let delay = self.schedule.lock().poll_timeout().map(|time| time - now);
            tokio::select! {
                Some((result, commit)) = attempts.next() => {
                    let DraftDescription { display_path: path, target, .. } = &commit.description;
                    self.schedule.lock().handle_result(BootTime::now(), &target.volume, result.is_ok());
                    commit.attempt_count.fetch_add(1, Relaxed);
                    match result {
                        Ok(()) => commit.finished.cancel(),
                        Err(error) => tracing::warn!(path, %error, "a commit stays queued"),
                    }
                }
                () = tokio::time::sleep(delay.unwrap_or_default()), if delay.is_some() => {}
                () = self.schedule_changed.notified() => {}
            }
        }
    }

    /// Succeeds if `commit` has left the disk.
    async fn attempt_commit(
        &self,
        commit: &QueuedCommit,
        on_failure: impl Fn(&DraftDescription, FailureCause),
    ) -> Result<()> {
        let (record, mut content) = (&commit.record, commit.content.lock().await);
        let mut description = commit.description.clone();
        let on_recovery = || {
            on_failure(
                &commit.description,
                FailureCause::Commit(describe_disk_error(io::ErrorKind::InvalidData.into())),
            )
        };
        let claim = || self.claim_commit(commit, &mut description, &mut content, on_recovery);
        let _lock_file = match block_in_place(claim) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                *content = None;
                commit.release_name().await;
                return block_in_place(|| record.remove()).map_err(describe_disk_error);
            }
            result => result.map_err(describe_disk_error)?,
        };
        let draft = content.as_mut().expect("it is claimed");
        match self.run_steps(commit, &description, draft).await {
            Ok(Ok(())) => {
                tracing::info!(path = description.display_path, "a queued commit is finished")
            }
            Err(error) if is_outage(&error) => {
                content.take_if(|_| commit.guards.is_none());
                return Err(error);
            }
            Ok(Err(error)) | Err(error) => {
                draft
                    .save_for_recovery(&description, &error.to_string())
                    .await
                    .map_err(describe_disk_error)?;
                on_failure(&description, FailureCause::Commit(error));
                commit.release_name().await;
            }
        }
        block_in_place(|| record.remove()).map_err(describe_disk_error)?;
        *content = None;
        Ok(())
    }

    /// Excludes other processes from `commit`, and reads what they have changed. The error is
    /// `NotFound` if one has finished or discarded it, or if its record is damaged, which gives a recovery file.
    fn claim_commit(
        &self,
        commit: &QueuedCommit,
        description: &mut DraftDescription,
        content: &mut Option<Box<DraftContent>>,
        on_recovery: impl Fn(),
    ) -> io::Result<Option<std::fs::File>> {
        let (record, files) = (&commit.record, &commit.record.disk);
        if commit.guards.is_none()
            && files.get_path(Part::Commit).exists()
            && !files.run.has_ended()
        {
            return Err(io::Error::other("the daemon that has queued it is still running"));
        }
        let has_file = commit.guards.is_none() || record.has_commit_record();
        let lock_file = has_file.then(|| files.lock_file(Part::Commit)).transpose()?;
        if commit.guards.is_none() {
            let stored = orphans::inspect_draft(&self.directory, record, true, |_| on_recovery())?;
            *description = stored.ok_or(io::ErrorKind::NotFound)?;
            let spool = Spool::open(self.directory.clone(), record.clone(), &description.layout)?;
            *content =
                Some(DraftContent::from_spool(self.client.clone(), spool, description).into());
        }
        // The commit itself frees a full disk.
        let _ = record.sync_commit();
        Ok(lock_file)
    }

    /// The inner error is a reason for a recovery file, even if it is that of an outage.
    async fn run_steps(
        &self,
        commit: &QueuedCommit,
        description: &DraftDescription,
        content: &mut DraftContent,
    ) -> Result<Result<()>> {
        let (client, record) = (&self.client, &commit.record);
        let give_up = |reason: &str| Ok(Err(Error::OutcomeUnknown(reason.to_owned())));
        let entry = loop {
            match record.plan_step(client.network().identity().key_id) {
                Step::Settle(id) => {
                    match client.settle_commit(&description.target.volume, id).await {
                        Ok(None) => block_in_place(|| record.set_request(None))
                            .map_err(describe_disk_error)?,
                        Ok(Some(entry)) if self.has_required_copies(&entry).await => {
                            break Some(entry);
                        }
                        Ok(Some(_)) => {
                            return give_up("it is committed, but its copies are not confirmed");
                        }
                        Err(error @ Error::OutcomeUnknown(_)) => return Ok(Err(error)),
                        Err(error) => return Err(error),
                    }
                }
                Step::Recover(reason) => return give_up(reason),
                Step::Send if description.needs_lock && commit.guards.is_none() => {
                    return Err(IndexError::LockLost.into());
                }
                Step::Send => break self.send_commit(commit, description, content).await?,
            }
        };
        // An expired lock is restored only on the version that is known under it.
        for node_lock in commit.list_locks() {
            let is_on_node = |entry: &&Entry| {
                (node_lock.volume(), node_lock.node_id())
                    == (&description.target.volume, entry.node_id())
            };
            entry.as_ref().filter(is_on_node).inspect(|it| node_lock.advance_version(it.version));
        }
        Ok(Ok(()))
    }

    /// The holders of `entry` can return later than its index, so this waits for them.
    async fn has_required_copies(&self, entry: &Entry) -> bool {
        let confirmation = async {
            while !self.client.has_required_copies(entry).await {
                tokio::time::sleep(COPY_CHECK_INTERVAL).await;
            }
        };
        tokio::time::timeout(MAX_COPY_WAIT, confirmation).await.is_ok()
    }

    async fn send_commit(
        &self,
        commit: &QueuedCommit,
        description: &DraftDescription,
        content: &mut DraftContent,
    ) -> Result<Option<Entry>> {
        // An attempt in an outage then ends before it has a request, whose ID could expire.
        self.client.probe_index_log(&description.target.volume).await?;
        for node_lock in commit.list_locks() {
            node_lock.validate().await?;
        }
        let fences = Vec::from_iter(commit.list_locks().iter().cloned().map(VolumeFence::new));
        let replay = replay::replay_commit(&self.client, description, content);
        let result = record_requests(&self.client, &commit.record, replay).await;
        futures::future::join_all(fences.into_iter().map(VolumeFence::remove)).await;
        result
    }

    /// Follows the end of [`Self::run_attempts`]. A commit that the disk does not describe becomes a
    /// recovery file, which needs no free space.
    pub(crate) async fn finish(&self) {
        for commit in self.list_all_commits() {
            let (description, record) = (&commit.description, &commit.record);
            let _ = block_in_place(|| record.sync_commit());
            if !record.has_commit_record()
                && let Some(content) = &mut *commit.content.lock().await
            {
                let _ = content.save_for_recovery(description, "the mount was stopped").await;
            } else {
                let path = &description.display_path;
                tracing::warn!(path, "a commit stays queued for the next mount");
            }
        }
    }
}

fn describe_disk_error(cause: io::Error) -> Error {
    Error::from_io("cannot use the files of a queued commit", cause)
}
