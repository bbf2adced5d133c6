//! `chmod`, `utimes`, `truncate`, and the properties of a volume.

use std::time::Duration;

use fuser::{Errno, FileAttr, SetAttr, TimeOrNow};
use heronfs_client::{Attributes, Condition, Name};
use heronfs_proto::index::{UnixTime, VolumeInfo};
use heronfs_proto::{Access, BootTime, Role};

use super::FileSystem;
use crate::errno::{Result, translate_error};
use crate::inodes::ROOT_INODE;

/// How long the usage of a volume, and the access to it, are reused.
const VOLUME_INFO_LIFETIME: Duration = Duration::from_secs(2);
/// The free space that a volume without a quota reports: no peer knows the cluster's total.
const UNLIMITED_FREE_BYTES: u64 = 1 << 50;

/// What `statfs` reports.
pub(crate) struct Capacity {
    pub used_bytes: u64,
    pub free_bytes: u64,
    pub entry_count: u64,
}

impl FileSystem {
    /// Applies `changes`. Owners and access times are not stored, so changing them has no effect.
    pub(crate) async fn set_attributes(
        &self,
        inode_number: u64,
        handle_id: Option<u64>,
        changes: SetAttr,
    ) -> Result<FileAttr> {
        if inode_number == ROOT_INODE {
            return Err(Errno::EPERM);
        }
        self.listed_entries.lock().remove_entry(&self.get_path(inode_number)?.path);
        if let Some(length) = changes.size {
            self.truncate_file(inode_number, handle_id, length).await?;
        }
        let modified = changes.mtime.and_then(|time| match time {
            TimeOrNow::SpecificTime(time) => Some(time.into()),
            // A truncation has set the time already.
            TimeOrNow::Now => changes.size.is_none().then(UnixTime::now),
        });
        let mode = changes.mode.map(|mode| u32::from(mode.bits()) & 0o7777);
        if mode.is_some() || modified.is_some() {
            self.store_attributes(inode_number, Attributes { mode, modified, metadata: None })
                .await?;
        }
        self.build_attributes(inode_number, self.lock_inodes().get_inode(inode_number)?)
    }

    /// A dirty draft takes the attributes into its commit, so `cp -p` and `tar` make one version.
    async fn store_attributes(&self, inode_number: u64, attributes: Attributes) -> Result<()> {
        let draft = self.lock_inodes().get_inode(inode_number)?.draft.upgrade();
        let mut guard = match &draft {
            Some(draft) => draft.lock_content().await.ok(),
            None => None,
        };
        if !guard.as_ref().is_some_and(|guard| guard.get_status().is_dirty) {
            let (path, version) = {
                let mut inodes = self.lock_inodes();
                let inode = inodes.get_inode(inode_number)?;
                (inode.path.clone(), inode.get_version().ok_or(Errno::ESTALE)?)
            };
            let result =
                self.client.set_attributes(&path, Condition::Version(version), attributes.clone());
            let entry = result.await.map_err(translate_error)?;
            self.lock_inodes().get_inode(inode_number)?.update_entry(entry);
        }
        if let Some(guard) = &mut guard {
            guard.set_attributes(&attributes);
        }
        Ok(())
    }

    pub(crate) async fn get_capacity(&self, inode_number: u64) -> Result<Capacity> {
        if inode_number == ROOT_INODE {
            return Ok(Capacity {
                used_bytes: 0,
                free_bytes: UNLIMITED_FREE_BYTES,
                entry_count: 0,
            });
        }
        let VolumeInfo { usage, quota_bytes, reserved_bytes, .. } =
            self.get_volume_info(&self.get_path(inode_number)?.volume).await?;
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
