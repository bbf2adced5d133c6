//! Restoring an index lock that has expired, and failing the holders of one that is lost.

use std::sync::{Arc, Weak};

use fuser::Errno;
use heronfs_client::LockMode;
use heronfs_proto::index::{IndexError, LOCK_RENEWAL_INTERVAL};

use super::outage::is_outage;
use super::{FileSystem, IndexLock, get_lock_target};
use crate::errno::{Result, translate_error};
use crate::inode::Inode;
use crate::lock_table::{LockTarget, WHOLE_FILE};
use crate::watchdog::Message;

impl FileSystem {
    /// Restores the expired locks of readers and of idle holders, until the mount ends.
    pub(crate) async fn restore_expired_locks(file_system: Weak<Self>) {
        while let Some(files) = file_system.upgrade().map(|it| it.list_locked_files()) {
            for file in files {
                let node_lock = (file.index_lock.try_lock().ok())
                    .and_then(|index_lock| Some(index_lock.as_ref()?.node_lock.clone()));
                if let Some(node_lock) = node_lock {
                    // The next use of the lock reports a failure.
                    let _ = node_lock.validate().await;
                }
            }
            tokio::time::sleep(LOCK_RENEWAL_INTERVAL).await;
        }
    }

    /// Follows [`Self::validate_version`]. A version that was current under the lock, and still is,
    /// can be read even if the lock has expired.
    pub(in crate::operations) async fn validate_lock_for_read(
        &self,
        inode: &Arc<Inode>,
    ) -> Result<()> {
        let needs_lock = {
            let state = inode.lock_state();
            (state.node_lock.as_ref())
                .is_some_and(|it| state.draft.is_some() || it.version() < Some(state.entry.version))
        };
        if needs_lock { self.validate_lock(inode).await } else { Ok(()) }
    }

    /// Precedes a change of the draft. If the index lock of `inode` is lost, this gives its holders
    /// an error. An outage is no error, because the commit checks the lock.
    pub(in crate::operations) async fn validate_lock(&self, inode: &Arc<Inode>) -> Result<()> {
        let (node_lock, version) = {
            let state = inode.lock_state();
            (state.node_lock.clone().filter(|_| !state.is_unlinked), state.entry.version)
        };
        let Some(node_lock) = node_lock else { return Ok(()) };
        if node_lock.is_live() {
            node_lock.advance_version(version);
            return Ok(());
        }
        let result =
            Box::pin(self.run_unless_outage(node_lock.volume(), node_lock.validate())).await;
        match result {
            _ if node_lock.is_lost() => Box::pin(self.fail_holders(inode)).await,
            Err(error) if is_outage(&error) && node_lock.version() >= Some(version) => {}
            result => _ = result.map_err(translate_error)?,
        }
        Ok(())
    }

    /// Precedes an `open` for writing, and a `truncate` by path. Fails while a process keeps a lost
    /// exclusive lock on the node, because the command of `flock FILE` writes through a new descriptor.
    pub(in crate::operations) async fn validate_lock_for_new_writer(
        &self,
        inode: &Inode,
    ) -> Result<()> {
        let target = get_lock_target(inode, &inode.lock_state());
        let file = {
            let locks = self.locks.lock();
            let is_locked = locks.table.has_exclusive_lock(&target);
            locks.files.get(&target).filter(|_| is_locked).map(|(file, _)| file.clone())
        };
        let Some(file) = file else { return Ok(()) };
        let node_lock = file.index_lock.lock().await.as_ref().map(|it| it.node_lock.clone());
        let Some(node_lock) = node_lock else { return Ok(()) };
        let mut result = Ok(());
        if !node_lock.is_live() {
            let validation = self.run_unless_outage(node_lock.volume(), node_lock.validate());
            result = Box::pin(validation).await.map(drop);
        }
        let is_checked_by_commit = inode.lock_state().node_lock.is_some();
        let table = &self.locks.lock().table;
        let is_lost =
            node_lock.is_lost() || table.get_required_mode(&target) < Some(LockMode::Exclusive);
        match result {
            _ if !table.has_exclusive_lock(&target) => Ok(()),
            _ if is_lost => Err(translate_error(IndexError::LockLost)),
            Err(error) if is_outage(&error) && is_checked_by_commit => Ok(()),
            result => result.map_err(translate_error),
        }
    }

    pub(super) async fn discard_lost_lock(&self, target: &LockTarget, index_lock: &mut IndexLock) {
        for inode in std::mem::take(&mut index_lock.inodes) {
            self.fail_holders(&inode).await;
        }
        self.locks.lock().table.mark_lost(target);
        index_lock.node_lock = Arc::new(index_lock.node_lock.create_replacement());
    }

    /// If the index lock of `inode` is lost, fails its draft and the handles that have locks.
    /// After an exclusive lock, every writer fails too.
    async fn fail_holders(&self, inode: &Arc<Inode>) {
        let mut locked = inode.lock_content().await;
        let has_draft = {
            let mut state = locked.lock_state();
            let Some(node_lock) = state.node_lock.take_if(|it| it.is_lost()) else { return };
            if node_lock.mode() == Some(LockMode::Exclusive) {
                for handle in state.handles.values_mut().filter(|handle| handle.is_writer) {
                    handle.commit_error.get_or_insert(Errno::EIO);
                }
            }
            let target = get_lock_target(inode, &state);
            for lock in self.locks.lock().table.iter_locks(&target, &WHOLE_FILE) {
                for handle in state.iter_covered_handles(&lock) {
                    handle.commit_error.get_or_insert(Errno::EIO);
                }
            }
            state.draft.is_some() && !state.is_unlinked
        };
        let path = self.lock_inodes().describe_path(inode.number);
        tracing::error!(path, "the lock on a file is lost; its descriptors fail");
        self.watchdog.send_message(&Message::DropPages { inode_number: inode.number });
        if has_draft {
            self.fail_draft(&mut locked, IndexError::LockLost.into()).await;
        }
    }
}
