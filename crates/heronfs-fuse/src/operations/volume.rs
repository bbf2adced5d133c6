//! The capacity of a volume, and the access to it.

use std::time::Duration;

use fuser::Errno;
use heronfs_client::{Error, Name};
use heronfs_proto::index::{IndexError, Query, Reply, VolumeInfo};
use heronfs_proto::{Access, Role};

use super::FileSystem;
use crate::errno::{Result, translate_error};
use crate::inode::Inode;
use crate::inode_state::DraftKind;
use crate::replies::Capacity;

/// A write does not need the index, so it waits at most this long for each answer about the quota or a protection.
const QUOTA_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// `df` visits every mount, so it waits at most this long for an estimate of the free space.
const FREE_SPACE_TIMEOUT: Duration = Duration::from_secs(3);

impl FileSystem {
    pub(crate) async fn get_capacity(&self, inode_number: u64) -> Result<Capacity> {
        let client = self.client.with_timeout(self.client.timeout().min(FREE_SPACE_TIMEOUT));
        let free_bytes = Box::pin(client.lease_free_bytes()).await;
        if self.is_volume_list(inode_number) {
            return Ok(Capacity { used_bytes: 0, free_bytes, entry_count: 0 });
        }
        let VolumeInfo { usage, quota_bytes, reserved_bytes, .. } =
            self.get_volume_info(&self.get_inode(inode_number)?.volume).await?;
        let used_bytes = usage.stored_bytes + reserved_bytes;
        Ok(Capacity {
            used_bytes,
            free_bytes: free_bytes.min(quota_bytes.unwrap_or(u64::MAX).saturating_sub(used_bytes)),
            entry_count: usage.file_count + usage.directory_count,
        })
    }

    /// Lets an open for writing of the file `inode`, or a creation in the directory `inode`, fail at once
    /// and not at the close. The index has the last word.
    pub(super) async fn require_write_access(&self, inode: &Inode) -> Result<()> {
        if inode.lock_state().entry().version.is_in_snapshot() {
            return Err(Errno::EROFS);
        }
        let is_admin = self.client.network().identity().role == Role::Admin;
        if !is_admin && self.get_volume_info(&inode.volume).await?.access != Access::Write {
            return Err(Errno::EACCES);
        }
        if inode.is_directory() || inode.lock_state().creation().is_some() {
            return Ok(());
        }
        Box::pin(self.require_unprotected(inode)).await
    }

    async fn require_unprotected(&self, file: &Inode) -> Result<()> {
        let client = self.client.with_timeout(self.client.timeout().min(QUOTA_CHECK_TIMEOUT));
        let info = client.lease_volume_info(&file.volume, |_| true).await;
        if info.is_ok_and(|info| info.protection_count > 0)
            && let Err(Error::Index(error)) = client.check_change(&file.get_path()).await
            && error.get_restriction().is_some()
        {
            return Err(translate_error(error));
        }
        Ok(())
    }

    /// Follows a write to the draft of `inode`, and fails if the quota is known to refuse its commit.
    /// A shell reports the error of a write, but not that of a `close`.
    pub(super) async fn check_quota(&self, inode: &Inode) -> Result<(), Error> {
        let (draft_bytes, is_first_check, replaced_bytes) = {
            let state = inode.lock_state();
            match state.linked_draft() {
                Some(it) if it.spooled_bytes > it.admitted_bytes => {
                    let is_append = it.kind == DraftKind::Append;
                    (
                        it.spooled_bytes,
                        it.admitted_bytes == 0,
                        if is_append { 0 } else { state.entry().size },
                    )
                }
                _ => return Ok(()),
            }
        };
        let client = self.client.with_timeout(self.client.timeout().min(QUOTA_CHECK_TIMEOUT));
        let is_reusable = |info: &VolumeInfo| info.quota_bytes.is_none();
        let info = Box::pin(client.lease_volume_info(&inode.volume, is_reusable)).await;
        let mut admitted_bytes = u64::MAX;
        if let Ok(info @ VolumeInfo { quota_bytes: Some(quota_bytes), .. }) = &info {
            // Later on, the reservations include that of this draft's own upload.
            let stored_bytes =
                info.usage.stored_bytes + if is_first_check { info.reserved_bytes } else { 0 };
            // Without retention, the commit frees the version that it replaces.
            let mut limit_bytes = quota_bytes.saturating_add(if info.retention.is_zero() {
                replaced_bytes
            } else {
                0
            });
            if stored_bytes + draft_bytes > limit_bytes && info.usage.retained_version_count > 0 {
                let query = Query::CountDiscardableBytes {
                    limit_bytes: stored_bytes + 2 * draft_bytes - limit_bytes,
                };
                limit_bytes = match Box::pin(client.query(&inode.volume, query)).await {
                    Ok(Reply::ByteCount(byte_count)) => limit_bytes.saturating_add(byte_count),
                    _ => u64::MAX,
                };
            }
            admitted_bytes = limit_bytes.saturating_sub(stored_bytes);
            if admitted_bytes < draft_bytes {
                let (quota_bytes, required_bytes) = (*quota_bytes, draft_bytes);
                return Err(IndexError::QuotaExceeded {
                    quota_bytes,
                    stored_bytes,
                    required_bytes,
                }
                .into());
            }
        }
        inode.lock_state().admit_bytes(admitted_bytes);
        Ok(())
    }

    async fn get_volume_info(&self, volume: &Name) -> Result<VolumeInfo> {
        self.client.lease_volume_info(volume, |_| true).await.map_err(translate_error)
    }
}
