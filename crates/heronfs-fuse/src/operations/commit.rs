//! The commit of a draft: its conflicts with other clients, and its failure.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::Errno;
use heronfs_client::{
    Attributes, Client, Condition, Entry, Error, ErrorKind, LockMode, RemotePath, StoredContent,
    WriteOptions,
};
use heronfs_proto::index::{IndexError, OpenFileId, UnixTime};
use heronfs_proto::{BLOCK_BYTES, BootTime};

use super::FileSystem;
use super::close::build_stop_error;
use crate::draft_content::DraftContent;
use crate::errno::Result;
use crate::inode::{Inode, LockedInode};
use crate::inode_state::{
    CommitCause, CommitTrigger, ConflictStep, Draft, DraftKind, InodeState, Publication,
    can_replace,
};
use crate::queue::{is_outage, record_requests};

/// A version whose upload ends later than this after its last change gets the time of its commit.
const MAX_COMMIT_DELAY: Duration = Duration::from_millis(20);

/// Other clients can use the previous version until the commit, and `make` must take what they have
/// built from it for older than this version.
fn build_attributes(draft: &Draft) -> Attributes {
    let is_delayed = !draft.is_time_set && BootTime::now() - draft.changed_at > MAX_COMMIT_DELAY;
    let modified = if is_delayed { UnixTime::now() } else { draft.modified };
    Attributes { mode: draft.mode, modified: Some(modified), metadata: None }
}

pub(super) fn build_options(
    state: &InodeState,
    draft: &Draft,
    content: &DraftContent,
) -> WriteOptions {
    let reservation = state.creation().and_then(|creation| creation.reservation.as_ref());
    let condition = match (reservation, draft.kind) {
        (Some(reservation), _) => reservation.condition(),
        _ if state.creation().is_some() => Condition::NoEntry,
        (_, DraftKind::Replacement) if draft.has_writes() => {
            Condition::Version(state.entry().version)
        }
        _ if content.starts_with(state.entry()) => Condition::AppendTo(state.entry().version),
        _ => Condition::Version(state.entry().version),
    };
    let mode = draft.mode.or(state.creation().map(|_| state.entry().mode));
    let attributes = Attributes { mode, ..build_attributes(draft) };
    WriteOptions { condition, create_parents: false, attributes, open_file: draft.open_file }
}

impl FileSystem {
    /// Commits if `trigger` calls for that, also after any commit in progress.
    pub(super) async fn commit_on(
        &self,
        inode: &Arc<Inode>,
        trigger: CommitTrigger<'_>,
    ) -> Result<()> {
        if !inode.lock_state().is_commit_due(trigger) {
            return Ok(());
        }
        let mut locked = self.lock_content_for_commit(inode).await;
        if !locked.lock_state().is_commit_due(trigger) {
            return Ok(());
        }
        let cause = locked.lock_state().get_commit_cause(trigger);
        self.commit_draft(&mut locked, cause).await
    }

    pub(super) async fn commit_draft_implicitly(&self, locked: &mut LockedInode<'_>) -> Result<()> {
        self.commit_draft(locked, CommitCause::Implicit).await
    }

    /// Commits the inode's draft, if it has one. Success means that it is acknowledged.
    pub(super) async fn commit_draft(
        &self,
        locked: &mut LockedInode<'_>,
        cause: CommitCause,
    ) -> Result<()> {
        let draft = locked.lock_state().start_commit(cause, OpenFileId(rand::random()));
        let Some(draft) = draft else { return Ok(()) };
        let (_commit_token, started_at) = (self.commits.token(), BootTime::now());
        let (inode, content) =
            (locked.inode, locked.content.as_ref().expect("a draft has content"));
        if let Some(version) = content.hidden_version {
            let error =
                Error::Stale { path: self.lock_inodes().describe_path(inode.number), version };
            return Err(Box::pin(self.fail_draft(locked, error)).await);
        }
        if self.refuses_commits.load(Ordering::SeqCst) {
            return Err(Box::pin(self.fail_draft(locked, build_stop_error())).await);
        }
        if locked.lock_state().has_unfinished_append() {
            let error = Error::Unavailable("an append's system call has not ended".to_owned());
            return Err(Box::pin(self.fail_draft(locked, error)).await);
        }
        let record = content.get_record().clone();
        let started_commit = Box::pin(self.start_commit(inode, content)).await;
        let publication = Box::pin(async {
            self.queue.wait_for_volume(&inode.volume).await?;
            self.publish_under_lock(locked, &draft).await
        });
        let publication = match record_requests(&self.client, &record, publication).await {
            Ok(publication) => publication,
            Err(error) if is_outage(&error) => {
                let (description, guards) = started_commit;
                tracing::warn!(path = description.display_path, %error, "a commit is queued");
                let content = locked.content.take().expect("a draft has content");
                Box::pin(self.queue.push_commit(description, content, guards)).await;
                self.change_inode(locked, |state| state.fail_draft(Errno::EIO));
                return Err(Errno::EIO);
            }
            Err(error) => return Err(Box::pin(self.fail_draft(locked, error)).await),
        };
        // Any other version still lacks the writes of a failed commit.
        let is_new = draft.kind != DraftKind::Append && locked.lock_state().creation().is_some();
        let is_stored = !matches!(publication, Publication::Superseded);
        if is_stored && (is_new || draft.kind == DraftKind::Replacement) {
            self.take_sync_error(inode);
        }
        self.change_inode(locked, |state| state.finish_commit(&draft, publication, started_at));
        self.advance_unlocked_reads(inode);
        Ok(())
    }

    /// Calls [`Self::publish_draft`] with a client that requires the inode's index lock, if any.
    async fn publish_under_lock(
        &self,
        locked: &mut LockedInode<'_>,
        draft: &Draft,
    ) -> Result<Publication, Error> {
        let Some(node_lock) = self.find_required_lock(locked.inode) else {
            return self.publish_draft(&self.client, locked, draft).await;
        };
        loop {
            let lock_id = node_lock.validate().await?;
            let client = self.client.with_required_lock(Some(lock_id));
            let result = self.publish_draft(&client, locked, draft).await;
            if let Ok(Publication::Version(entry) | Publication::Append(entry)) = &result {
                node_lock.advance_version(entry.version);
            }
            let has_expired = matches!(result, Err(Error::Index(IndexError::LockLost)));
            if !has_expired || node_lock.validate().await? == lock_id {
                return result;
            }
        }
    }

    async fn publish_draft(
        &self,
        client: &Client,
        locked: &mut LockedInode<'_>,
        draft: &Draft,
    ) -> Result<Publication, Error> {
        loop {
            let (inode, path) = (locked.inode, locked.inode.get_path());
            let creation = inode.lock_state().creation().cloned();
            let content = locked.content.as_mut().expect("a draft has content");
            if draft.kind == DraftKind::Append && creation.is_none() {
                return Self::append_content(client, &path, content, draft).await;
            }
            let options = build_options(&inode.lock_state(), draft, content);
            let started_at = BootTime::now();
            let base_version = match options.condition {
                Condition::Version(version) | Condition::AppendTo(version) => Some(version),
                _ => None,
            };
            let known = inode.lock_state().entry().clone();
            let lock_mode = self.find_required_lock(inode).and_then(|node_lock| node_lock.mode());
            let is_locked = lock_mode == Some(LockMode::Exclusive);
            let commit = |stored| {
                Self::commit_content(
                    client,
                    &path,
                    &known,
                    stored,
                    draft,
                    is_locked,
                    options.clone(),
                )
            };
            let conflict = match content.upload_and_commit(draft.length, commit).await {
                Err(Error::Index(IndexError::NoSuchNode(_)))
                    if !draft.has_writes() && creation.is_none() =>
                {
                    return Ok(Publication::Superseded);
                }
                Err(error @ Error::Index(IndexError::VersionMismatch { .. })) => error,
                Err(error @ Error::Index(IndexError::AlreadyExists(_)))
                    if creation.as_ref().is_some_and(|creation| creation.reservation.is_none()) =>
                {
                    error
                }
                Err(Error::Stale { .. }) if draft.can_follow_appends() => {
                    let options = WriteOptions { attributes: build_attributes(draft), ..options };
                    let result = content.append_behind_appends(client, &path, &known, options);
                    return result.await.map(Publication::Append);
                }
                // A discarded base fails before the condition is checked.
                Err(Error::Unavailable(_) | Error::Index(IndexError::NoSuchVersion { .. }))
                    if let Some(version) = base_version
                        && self.client.is_replaced(&path, version, started_at).await =>
                {
                    Error::Stale { path: path.to_string(), version }
                }
                result => return result.map(Publication::Version),
            };
            let requested_at = BootTime::now();
            let current = match self.client.stat(&path).await {
                Err(error) if error.kind() == ErrorKind::NotFound && creation.is_some() => continue,
                result => result?,
            };
            match self.change_inode(locked, |it| it.resolve_conflict(draft, &current, requested_at))
            {
                ConflictStep::Retry => {}
                ConflictStep::Append => {
                    let node_path = RemotePath::from_node(path.volume, current.node_id());
                    let content = locked.content.as_ref().expect("a draft has content");
                    return Self::append_content(client, &node_path, content, draft).await;
                }
                ConflictStep::Supersede { may_keep_truncated_bytes } => {
                    if may_keep_truncated_bytes {
                        self.record_sync_error(inode, Errno::ESTALE);
                    }
                    return Ok(Publication::Superseded);
                }
                ConflictStep::Fail => return Err(conflict),
            }
        }
    }

    /// Commits `stored`, the content of `draft`. After `O_TRUNC`, it also replaces the whole files that
    /// other clients have stored since the version `known`, unless the file `is_locked` and they have bytes.
    async fn commit_content(
        client: &Client,
        path: &RemotePath,
        known: &Entry,
        mut stored: StoredContent,
        draft: &Draft,
        is_locked: bool,
        mut options: WriteOptions,
    ) -> Result<Entry, Error> {
        let is_exclusive = matches!(options.condition, Condition::Reserved(_));
        let is_replacement = draft.kind == DraftKind::Replacement && !is_exclusive;
        let may_replace = !is_exclusive && draft.may_replace();
        stored.is_whole_file = is_replacement || is_exclusive;
        let deadline = BootTime::now() + client.timeout();
        loop {
            options.attributes.modified = build_attributes(draft).modified;
            match client.try_commit(path, &mut stored, options.clone()).await {
                Err(Error::Index(
                    IndexError::VersionMismatch { .. } | IndexError::AlreadyExists(_),
                )) if may_replace => {}
                result => return result,
            }
            options.condition = match client.stat(path).await {
                Err(Error::Index(IndexError::NotFound(_))) => Condition::NoEntry,
                Err(error) => return Err(error),
                Ok(current)
                    if can_replace(known, &current)
                        && (!is_locked || current.size == 0)
                        && BootTime::now() < deadline =>
                {
                    Condition::Version(current.version)
                }
                Ok(_) => {
                    return Err(Error::Stale { path: path.to_string(), version: known.version });
                }
            };
        }
    }

    async fn append_content(
        client: &Client,
        path: &RemotePath,
        content: &DraftContent,
        draft: &Draft,
    ) -> Result<Publication, Error> {
        let (length, mut attributes) = (content.get_spooled_bytes(), build_attributes(draft));
        // After a long upload, the index knows the time of the commit.
        attributes.modified.take_if(|_| !draft.is_time_set && length > BLOCK_BYTES as u64);
        let options = WriteOptions { attributes, open_file: draft.open_file, ..Default::default() };
        content.append_to_file(client, path, options).await.map(Publication::Append)
    }
}
