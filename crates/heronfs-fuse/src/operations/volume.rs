//! The capacity of a volume, and the access to it.

use std::time::Duration;

use fuser::Errno;
use heronfs_client::Name;
use heronfs_proto::index::VolumeInfo;
use heronfs_proto::{Access, BootTime, Role};

use super::FileSystem;
use crate::errno::{Result, translate_error};
use crate::inode_table::ROOT_INODE;
use crate::replies::Capacity;

/// How long the usage of a volume, and the access to it, are reused.
const VOLUME_INFO_LIFETIME: Duration = Duration::from_secs(2);
/// The free space that a volume without a quota reports: no peer knows the cluster's total.
const UNLIMITED_FREE_BYTES: u64 = 1 << 50;

impl FileSystem {
    pub(crate) async fn get_capacity(&self, inode_number: u64) -> Result<Capacity> {
        if inode_number == ROOT_INODE {
            return Ok(Capacity {
                used_bytes: 0,
                free_bytes: UNLIMITED_FREE_BYTES,
                entry_count: 0,
            });
        }
        let VolumeInfo { usage, quota_bytes, reserved_bytes, .. } =
            self.get_volume_info(&self.get_inode(inode_number)?.volume).await?;
        let used_bytes = usage.stored_bytes + reserved_bytes;
        let subtract_usage = |quota_bytes: u64| quota_bytes.saturating_sub(used_bytes);
        Ok(Capacity {
            used_bytes,
            free_bytes: quota_bytes.map_or(UNLIMITED_FREE_BYTES, subtract_usage),
            entry_count: usage.file_count + usage.directory_count,
        })
    }

    /// Lets an open for writing fail at once, and not at the close. The index has the last word.
    pub(super) async fn require_write_access(&self, volume: &Name) -> Result<()> {
        let is_admin = self.client.network().identity().role == Role::Admin;
        if is_admin || self.get_volume_info(volume).await?.access == Access::Write {
            Ok(())
        } else {
            Err(Errno::EACCES)
        }
    }

    async fn get_volume_info(&self, volume: &Name) -> Result<VolumeInfo> {
        let requested_at = BootTime::now();
        if let Some((fetched_at, info)) = self.volumes.lock().get(volume)
            && requested_at - *fetched_at < VOLUME_INFO_LIFETIME
        {
            return Ok(info.clone());
        }
        let info = self.client.get_volume_info(volume).await.map_err(translate_error)?;
        self.volumes.lock().insert(volume.clone(), (requested_at, info.clone()));
        Ok(info)
    }
}
