//! Restoring an index lock that has expired, and failing the holders of one that is lost.

use std::sync::{Arc, Weak};

use heronfs_client::{Error, NodeLock};
use heronfs_proto::index::{IndexError, LOCK_RENEWAL_INTERVAL};

use super::FileSystem;
use crate::errno::{Result, translate_error};
use crate::inode::Inode;
use crate::lock_table::LockTarget;
use crate::queue::is_outage;

impl FileSystem {
    /// Restores the expired locks of readers and of idle holders, until the mount ends.
    pub(crate) async fn restore_expired_locks(file_system: Weak<Self>) {
        while let Some(files) = file_system.upgrade().map(|it| it.list_locked_files()) {
            for file in files {
                let Some(node_lock) = file.required_lock.lock().clone() else { continue };
                // The next use of the lock reports a failure.
                if let Err(error) = node_lock.validate().await
                    && let Some(file_system) = file_system.upgrade()
                {
                    file_system.report_failed_fence(&node_lock, &error);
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
        let needs_lock = self.find_required_lock(inode).is_some_and(|node_lock| {
            let (locked_version, state) = (node_lock.version(), inode.lock_state());
            state.draft().is_some() || locked_version < Some(state.entry().version)
        });
        if needs_lock { self.validate_lock(inode).await } else { Ok(()) }
    }

    /// Precedes a change of the draft. If the index lock of `inode` is lost, this gives its holders
    /// an error. An outage is no error, because the commit checks the lock.
    pub(in crate::operations) async fn validate_lock(&self, inode: &Arc<Inode>) -> Result<()> {
        let node_lock =
            self.find_required_lock(inode).filter(|_| !inode.lock_state().is_unlinked());
        let Some(node_lock) = node_lock else { return Ok(()) };
        let version = inode.lock_state().entry().version;
        if node_lock.is_live() {
            node_lock.advance_version(version);
            return Ok(());
        }
        let result =
            Box::pin(self.run_unless_outage(node_lock.volume(), node_lock.validate())).await;
        match result {
            _ if node_lock.is_lost() => Box::pin(self.fail_holders(&node_lock)).await,
            // Its holder has released it meanwhile.
            Err(Error::Index(IndexError::LockLost)) => {}
            Err(error) if is_outage(&error) && node_lock.version() >= Some(version) => {}
            result => _ = result.map_err(translate_error)?,
        }
        Ok(())
    }

    /// Precedes an `open` for writing. A lock that was lost earlier then
    /// does not fail the new draft, unless it is exclusive and still held.
    pub(in crate::operations) async fn validate_lock_for_new_writer(
        &self,
        inode: &Arc<Inode>,
    ) -> Result<()> {
        self.validate_fences_for_new_writer(&inode.volume).await?;
        // The first write reports a failure.
        let _ = self.validate_lock(inode).await;
        Ok(())
    }

    pub(super) async fn discard_lost_lock(&self, node_lock: &mut Arc<NodeLock>) {
        self.fail_holders(node_lock).await;
        self.locks.lock().table.mark_lost(&LockTarget::from(&**node_lock));
        *node_lock = Arc::new(node_lock.create_replacement());
    }

    /// Fails the drafts of the node of `node_lock`, which is lost, and the handles that have locks.
    /// After an exclusive lock, every writer fails too. A second call has no effect.
    pub(super) async fn fail_holders(&self, node_lock: &Arc<NodeLock>) {
        let target = LockTarget::from(&**node_lock);
        let Some(file) = self.find_locked_file(&target) else { return };
        let is_same_lock = |other: &Arc<NodeLock>| Arc::ptr_eq(other, node_lock);
        let is_required = || file.required_lock.lock().as_ref().is_some_and(is_same_lock);
        if !is_required() {
            return;
        }
        self.report_failed_fence(node_lock, &IndexError::LockLost.into());
        for inode in self.list_locked_inodes(node_lock) {
            // The failed handles will refuse the stores into their mappings. The timeout ends a wait
            // for a page that the caller has locked.
            let _ =
                tokio::time::timeout(self.client.timeout(), self.write_back_pages(&inode)).await;
            let mut locked = inode.lock_content().await;
            if !is_required() {
                return;
            }
            let (mode, locks) = (node_lock.mode(), self.list_locks(&inode));
            locked.lock_state().fail_holders(mode, &locks);
            let path = self.lock_inodes().describe_path(inode.number);
            tracing::error!(path, "the lock on a file is lost; its descriptors fail");
            if locked.lock_state().linked_draft().is_some() {
                self.fail_draft(&mut locked, IndexError::LockLost.into()).await;
            }
        }
        file.required_lock.lock().take_if(|other| is_same_lock(other));
    }
}
