//! The end of a draft whose bytes are not saved, and who learns of it.
//!
//! Each such end reaches [`FileSystem::record_failure`], which tells the file's node and name and
//! `sync MOUNTPOINT`. The writers learn of it from a call on their descriptors. If none can report it,
//! their [next change](super::unreported_failures) does.

use std::sync::Arc;

use fuser::Errno;
use heronfs_client::{Error, RemotePath};

use super::{Descriptor, FileSystem};
use crate::errno::translate_node_error;
use crate::inode::{Inode, LockedInode};
use crate::queue::FailureCause;
use crate::queue::description::DraftDescription;

impl FileSystem {
    /// Records that writes to the file that has `paths` are not saved.
    fn record_failure(&self, paths: Vec<RemotePath>, errno: Errno) {
        let mut sync_errors = self.sync_errors.lock();
        sync_errors.insert_error(paths, errno);
        sync_errors.insert_mount_error(errno);
    }

    /// Moves the draft's writes to the recovery directory, and makes its writers report `error`.
    pub(super) async fn fail_draft(&self, locked: &mut LockedInode<'_>, error: Error) -> Errno {
        let (inode, errno) = (locked.inode, translate_node_error(error.clone()));
        // A checkpoint has no effect once the data has moved, so a concurrent sync must find the error.
        self.record_failure(self.list_paths(inode), errno);
        if let Some(content) = locked.content.take() {
            let mut description = self.describe_draft(inode, |it| content.shared.get_layout(it));
            description.extension.is_report_deferred = self.commits.is_closed();
            if let Err(recovery_error) =
                content.save_for_recovery(&description, &error.to_string()).await
            {
                // The next mount, or `heronfs recovery list`, finds the files and tries again.
                content.get_record().abandon();
                let path = description.display_path;
                tracing::error!(path, %error, %recovery_error, "cannot commit a file; its writes stay in the spool directory");
            }
        }
        locked.release_name().await;
        let released_writers = self.change_inode(locked, |state| {
            let released_writers = state.record_unreported_error();
            state.fail_draft(errno);
            released_writers
        });
        if let Some(writers) = released_writers {
            self.record_unreported_failure(inode, &writers);
        }
        self.watch_failed_mappings(inode);
        errno
    }

    /// Follows a writeback of `inode` that has failed with `errno`, so that its stores are lost.
    pub(super) fn record_failed_writeback(&self, inode: &Arc<Inode>, errno: Errno) {
        if !inode.lock_state().is_unlinked() {
            self.record_failure(self.list_paths(inode), errno);
            inode.lock_state().record_unreported_stores();
            self.watch_failed_mappings(inode);
        }
    }

    /// Follows the move of a queued commit, or of a draft of an earlier daemon, to a recovery file.
    pub(super) fn record_queue_failure(&self, description: &DraftDescription, cause: FailureCause) {
        let DraftDescription { target, display_path, extension, .. } = description;
        let is_same_boot = extension.boot_id == Some(self.spool_directory.boot_id);
        let writers = if is_same_boot { &extension.writers[..] } else { &[] };
        let errno = match cause {
            FailureCause::Commit(error) => {
                self.unreported_failures.insert_failure(
                    &target.volume,
                    display_path,
                    writers,
                    true,
                );
                translate_node_error(error)
            }
            FailureCause::Crash => {
                let inode_number = extension.redirected_inode_number;
                self.unreported_failures.insert_crash(display_path, writers, inode_number);
                Errno::EIO
            }
        };
        self.record_failure(description.iter_paths().cloned().collect(), errno);
    }

    /// Follows a call on `descriptor` that has returned an error to a program.
    pub(crate) fn record_error_report(&self, descriptor: Descriptor) {
        if let Ok(inode) = self.get_inode(descriptor.inode_number) {
            inode.lock_state().take_unreported_error(descriptor.handle_id);
        }
    }

    /// Makes the next `fsync` of the file of `inode` report `errno`.
    pub(super) fn record_sync_error(&self, inode: &Inode, errno: Errno) {
        let paths = self.list_paths(inode);
        self.sync_errors.lock().insert_error(paths, errno);
    }

    pub(super) fn take_sync_error(&self, inode: &Inode) -> Option<Errno> {
        if self.sync_errors.lock().is_empty() {
            return None;
        }
        let paths = self.list_paths(inode);
        self.sync_errors.lock().take_error(&paths)
    }
}
