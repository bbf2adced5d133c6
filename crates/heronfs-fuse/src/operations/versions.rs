//! Keeps an inode on the current version of its node, or finds that it is stale.

use std::sync::Arc;
use std::time::Duration;

use fuser::Errno;
use heronfs_client::{Entry, Error, ErrorKind, File, OpenOptions, RemotePath};
use heronfs_proto::BootTime;

use super::FileSystem;
use crate::draft_content::open_version;
use crate::errno::{Result, translate_error, translate_node_error};
use crate::inode::{Inode, LockedInode};
use crate::inode_state::{Following, InodeState, Link, VersionFile};

/// A write does not need the index, so it waits at most this long for a newer base.
const BASE_REFRESH_TIMEOUT: Duration = Duration::from_secs(1);

/// What a request does if the draft must be committed, and an append's system call may be running.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum AppendPolicy {
    Wait,
    /// The inode keeps its version, because that call can be waiting for the request.
    Defer,
}

impl FileSystem {
    /// Returns the inode's version under a live lease, or `None` if its content needs none.
    pub(super) async fn validate_version(&self, inode: &Arc<Inode>) -> Result<Option<File>> {
        self.validate_version_with(inode, AppendPolicy::Wait).await
    }

    /// With [`AppendPolicy::Defer`], the result can also be a version that extends the inode's.
    pub(super) async fn validate_version_with(
        &self,
        inode: &Arc<Inode>,
        policy: AppendPolicy,
    ) -> Result<Option<File>> {
        let is_creation_due = {
            let state = inode.lock_state();
            state.can_merge_creation() && !state.is_recently_validated()
        };
        if is_creation_due {
            Box::pin(self.refresh_creation(inode, policy)).await?;
        }
        loop {
            let file = match inode.lock_state() {
                state if state.is_local() => return Ok(None),
                state => state.file().cloned(),
            };
            if let Some(file) = file {
                match (file.as_file().check_current().await, file) {
                    (Ok(()), VersionFile::Leased(file) | VersionFile::Held(file)) => {
                        return Ok(Some(file));
                    }
                    (Err(Error::Stale { .. }), VersionFile::Leased(_)) => {}
                    (Err(error), _) => return Err(translate_error(error)),
                }
            }
            // Boxed, so that the future of a read with a live lease is small.
            if let Some(file) =
                Box::pin(self.refresh_version_with(inode, &inode.get_path(), policy)).await?
            {
                return Ok(Some(file));
            }
        }
    }

    /// Lets the new file `inode` continue the file that another client may have stored under its name.
    pub(super) async fn refresh_creation(
        &self,
        inode: &Arc<Inode>,
        policy: AppendPolicy,
    ) -> Result<()> {
        let requested_at = BootTime::now();
        match self.client.stat(&inode.get_path()).await {
            Ok(entry) if policy == AppendPolicy::Defer => {
                let mut locked = inode.lock_content().await;
                if locked.lock_state().must_wait_to_follow(&entry) {
                    self.start_validation(inode);
                    return Ok(());
                }
                if locked.lock_state().creation().is_some() {
                    self.follow_version(&mut locked, &entry, requested_at).await;
                }
            }
            Ok(entry) => self.merge_new_file(inode, &entry, requested_at).await,
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(translate_error(error)),
        }
        inode.lock_state().validate_creation(requested_at);
        Ok(())
    }

    /// Opens the current version at `path`. Fails with `ESTALE` unless the inode can follow it.
    pub(super) async fn refresh_version(
        &self,
        inode: &Arc<Inode>,
        path: &RemotePath,
    ) -> Result<()> {
        self.refresh_version_with(inode, path, AppendPolicy::Wait).await.map(drop)
    }

    /// Returns the current version if `policy` has kept the inode from following it.
    async fn refresh_version_with(
        &self,
        inode: &Arc<Inode>,
        path: &RemotePath,
        policy: AppendPolicy,
    ) -> Result<Option<File>> {
        let (requested_at, size) = (BootTime::now(), inode.lock_state().entry().size);
        let prefetched = OpenOptions { version: None, range: 0..size };
        let opening = self.client.open(path, OpenOptions::default());
        let result = self.client.prefetch_during(path, prefetched, opening).await;
        let mut locked = match (&result, policy) {
            (Ok(file), AppendPolicy::Wait) => {
                self.lock_content_to_follow(inode, file.entry()).await
            }
            _ => inode.lock_content().await,
        };
        if locked.lock_state().is_unlinked() {
            let file = self.hold_version(inode).await?;
            locked.lock_state().mark_unlinked(file);
            return Ok(None);
        }
        let file = result.map_err(translate_node_error)?;
        let is_same_node = file.entry().node_id() == locked.lock_state().entry().node_id();
        if is_same_node && self.is_draft_later(inode, file.entry()).await {
            return Ok(None);
        }
        if policy == AppendPolicy::Defer && locked.lock_state().must_wait_to_follow(file.entry()) {
            self.start_validation(inode);
            return Ok(Some(file));
        }
        if !is_same_node || !self.follow_version(&mut locked, file.entry(), requested_at).await {
            return Err(Errno::ESTALE);
        }
        locked.lock_state().cache_open_file(file);
        Ok(None)
    }

    fn start_validation(&self, inode: &Arc<Inode>) {
        let (file_system, inode) = (self.clone_reference(), inode.clone());
        tokio::spawn(async move { file_system.validate_version(&inode).await });
    }

    /// Locks the content for [`Self::follow_version`].
    pub(super) async fn lock_content_to_follow<'a>(
        &self,
        inode: &'a Arc<Inode>,
        entry: &Entry,
    ) -> LockedInode<'a> {
        let locked = inode.lock_content().await;
        if !locked.lock_state().must_wait_to_follow(entry) {
            return locked;
        }
        drop(locked);
        self.lock_content_for_commit(inode).await
    }

    /// Opens the known version, which has been replaced since the lookup of the present `open`. The
    /// kernel repeats that call only once, which does not suffice for a file that changes often.
    pub(super) async fn open_known_version(&self, inode: &Inode) -> Result<()> {
        let (version, validated_at) = inode.lock_state().get_validated_version()?;
        let file = open_version(&self.client, &inode.volume, version).await;
        let file = file.map_err(translate_node_error)?;
        file.backdate_lease(validated_at);
        inode.lock_state().cache_open_file(file);
        Ok(())
    }

    /// Precedes a write that ends at `end`. If it starts a draft within the known bytes, this
    /// follows other clients' appends first, so that only later ones conflict with the commit.
    pub(super) async fn refresh_base(&self, inode: &Arc<Inode>, end: u64) {
        let is_due = {
            let state = inode.lock_state();
            state.draft().is_none() && end <= state.entry().size && !state.is_recently_validated()
        };
        if is_due {
            let (client, requested_at) =
                (self.client.with_timeout(BASE_REFRESH_TIMEOUT), BootTime::now());
            if let Ok(entry) = Box::pin(client.stat(&inode.get_path())).await {
                self.follow_version(&mut inode.lock_content().await, &entry, requested_at).await;
            }
        }
    }

    /// Returns the inode's version as a file that outlasts its removal, unless it needs none.
    pub(super) async fn hold_version(&self, inode: &Inode) -> Result<Option<File>> {
        let (file, version) = {
            let state = inode.lock_state();
            if state.is_local() || matches!(state.file(), Some(VersionFile::Held(_))) {
                return Ok(None);
            }
            (state.file().map(|it| it.as_file().clone()), state.entry().version)
        };
        let file = match file {
            Some(file) => Ok(file),
            None => open_version(&self.client, &inode.volume, version).await,
        };
        file.map_err(translate_node_error)?.hold().await.map(Some).map_err(translate_node_error)
    }

    /// Lets the new file `inode` continue from `entry`, which has appeared under its name, if it can.
    pub(super) async fn merge_new_file(
        &self,
        inode: &Arc<Inode>,
        entry: &Entry,
        requested_at: BootTime,
    ) {
        let mut locked = self.lock_content_to_follow(inode, entry).await;
        if locked.lock_state().creation().is_some() {
            self.follow_version(&mut locked, entry, requested_at).await;
        }
    }

    /// Moves the inode to `entry`, a version of its node, and returns whether that is possible
    /// without changing a committed byte that it has served, or the meaning of its draft.
    pub(super) async fn follow_version(
        &self,
        locked: &mut LockedInode<'_>,
        entry: &Entry,
        requested_at: BootTime,
    ) -> bool {
        self.attempt_following(locked, |state| state.follow_version(entry, requested_at)).await
    }

    /// Repeats `attempt` after each commit that it needs, and returns whether it has succeeded.
    pub(super) async fn attempt_following(
        &self,
        locked: &mut LockedInode<'_>,
        attempt: impl Fn(&mut InodeState) -> Following,
    ) -> bool {
        loop {
            match self.change_inode(locked, &attempt) {
                // The writers report a failure. Either way the draft is gone.
                Following::AfterCommit => _ = self.commit_draft_implicitly(locked).await,
                following => return following == Following::Done,
            }
        }
    }

    /// Runs `transition`, which can change the version or end the draft. The draft's bytes and the
    /// inode table follow in the same step.
    pub(super) fn change_inode<T>(
        &self,
        locked: &mut LockedInode<'_>,
        transition: impl FnOnce(&mut InodeState) -> T,
    ) -> T {
        let (inode, mut inodes) = (locked.inode, self.lock_inodes());
        let mut state = inode.lock_state();
        let (version, location) =
            (state.entry().version, state.creation().map(|it| it.location.clone()));
        let output = transition(&mut state);
        let entry = (state.entry().version != version).then(|| state.entry().clone());
        let (has_draft, is_detached) = (state.draft().is_some(), state.link() == Link::Detached);
        drop(state);
        if let Some(location) = location.filter(|_| entry.is_some() || is_detached) {
            inodes.remove_new_file(inode, &location);
            if entry.is_none() {
                inodes.remove_name(inode.number);
            }
        }
        match &entry {
            Some(entry) if is_detached => inodes.detach_node(inode, entry.node_id()),
            Some(entry) => inodes.assign_node(inode, entry),
            None => {}
        }
        drop(inodes);
        locked.content.take_if(|_| !has_draft);
        if let Some((content, entry)) = locked.content.as_mut().zip(entry) {
            content.replace_base(version, &entry);
        }
        output
    }
}
