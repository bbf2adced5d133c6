//! The calls that commit a draft: `close`, `fsync` and the release of a handle.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::Errno;

use super::FileSystem;
use super::file::{FileContent, OpenFile};
use crate::descriptors::is_open_for_writing;
use crate::draft::{Draft, DraftGuard};
use crate::errno::{Result, translate_error};

impl FileSystem {
    /// Serves `close`: commits, unless a duplicate of the descriptor is still open.
    pub(crate) async fn flush_file(&self, handle_id: u64, thread_id: u32) -> Result<()> {
        let file = self.files.get_handle(handle_id)?;
        let Some(draft) = file.get_writable_draft() else { return Ok(()) };
        // With a second handle, `/proc` cannot tell a duplicate from a separate open.
        let is_only_writer = self.lock_inodes().get_inode(file.inode_number)?.writer_count == 1;
        let thread_ids =
            vec![file.opener_id, file.last_writer_id.load(Ordering::Relaxed), thread_id];
        if is_only_writer
            && draft.get_status().is_dirty
            && is_open_for_writing(thread_ids, file.inode_number).await
        {
            return Ok(());
        }
        self.commit_draft(file.inode_number, draft).await
    }

    /// Serves `fsync`, which commits the writes through every descriptor that shares the draft.
    pub(crate) async fn sync_file(&self, handle_id: u64) -> Result<()> {
        let file = self.files.get_handle(handle_id)?;
        let draft = match &file.content {
            FileContent::Draft(draft) => Some(draft.clone()),
            FileContent::Pinned(_) => {
                self.lock_inodes().get_inode(file.inode_number)?.get_dirty_draft()
            }
        };
        match draft {
            Some(draft) => self.commit_draft(file.inode_number, &draft).await,
            None => Ok(()),
        }
    }

    /// Commits what was written after the last close, which happens through a memory mapping.
    pub(crate) async fn release_file(&self, handle_id: u64) -> Result<()> {
        let file = self.files.remove_handle(handle_id)?;
        let Some(draft) = file.get_writable_draft() else { return Ok(()) };
        self.lock_inodes().get_inode(file.inode_number)?.writer_count -= 1;
        // A release is asynchronous, so the changes may be those of a later open, which commits them.
        let is_shared = |other: &Arc<OpenFile>| {
            other.get_writable_draft().is_some_and(|other_draft| Arc::ptr_eq(other_draft, draft))
        };
        if draft.get_status().is_dirty && !self.files.list_handles().iter().any(is_shared) {
            self.commit_draft(file.inode_number, draft).await?;
        }
        Ok(())
    }

    /// Commits `draft` as a new version if it has changes. Success means that it is acknowledged.
    pub(super) async fn commit_draft(&self, inode_number: u64, draft: &Arc<Draft>) -> Result<()> {
        let _commit_token = self.commits.token();
        let mut guard = draft.lock_content().await?;
        if !guard.get_status().is_dirty || self.lock_inodes().get_inode(inode_number)?.is_removed {
            return Ok(());
        }
        self.commit_content(inode_number, draft, &mut guard).await.inspect_err(|&errno| {
            let path = self.get_path(inode_number).map(|path| path.to_string()).unwrap_or_default();
            tracing::warn!(
                path,
                ?errno,
                "a commit failed, so the writes since the last one are discarded"
            );
            guard.fail(errno);
        })
    }

    async fn commit_content(
        &self,
        inode_number: u64,
        draft: &Arc<Draft>,
        guard: &mut DraftGuard<'_>,
    ) -> Result<()> {
        let (content, options) = guard.store_content().await?;
        let _rename_guard = self.directory_rename_lock.read().await;
        let path_lock = self.lock_inodes().get_inode(inode_number)?.path_lock.clone();
        let _path_guard = path_lock.lock().await;
        if self.lock_inodes().get_inode(inode_number)?.is_removed {
            guard.fail(Errno::ESTALE);
            return Ok(());
        }
        let path = self.get_path(inode_number)?;
        let entry = self.client.commit(&path, content, options).await.map_err(translate_error)?;
        let mut inodes = self.lock_inodes();
        let inode = inodes.get_inode(inode_number)?;
        guard.rebase(&entry);
        inode.update_entry(entry);
        inode.modification_count += 1;
        if inode.get_dirty_draft().is_none() {
            inode.draft = Arc::downgrade(draft);
        }
        Ok(())
    }
}
