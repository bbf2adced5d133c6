//! The checks of modes that precede an operation. The volume's grant applies in addition.

use std::sync::Arc;
use std::time::Duration;

use fuser::{AccessFlags, Errno, SetAttr, TimeOrNow};
use heronfs_proto::BootTime;
use rustix::fs::OFlags;

use super::{FileSystem, RequestedName};
use crate::credentials::Credentials;
use crate::errno::Result;
use crate::inode::Inode;

/// A check waits at most this long for the current mode of a directory, and then uses the known one.
const MODE_REFRESH_TIMEOUT: Duration = Duration::from_secs(1);
/// The flag with which `execve` opens a program.
const FMODE_EXEC: OFlags = OFlags::from_bits_retain(0x20);

impl FileSystem {
    /// Fails with `EACCES` unless the mode of `inode_number` permits `mask`.
    pub(crate) async fn require_access(
        &self,
        caller: Credentials,
        inode_number: u64,
        mask: AccessFlags,
    ) -> Result<()> {
        // Everyone may list the volumes, and a change of them gets `EPERM` later.
        if self.is_volume_list(inode_number) {
            return Ok(());
        }
        let inode = self.get_inode(inode_number)?;
        let (is_directory, is_recent) = {
            let state = inode.lock_state();
            (state.entry().is_directory(), state.is_recently_validated())
        };
        let has_access = || {
            let mode = inode.lock_state().get_mode();
            caller.has_access(self.processes, self.owner, mode, is_directory, mask)
        };
        if (is_recent || !is_directory) && has_access() {
            return Ok(());
        }
        // A relative path starts at a directory that no lookup refreshes.
        if is_directory {
            Box::pin(self.refresh_directory(&inode)).await;
        }
        let is_permitted = has_access()
            || self
                .processes
                .find_process_id(caller.thread_id)
                .is_some_and(|id| self.watchdog.has_process_id(id));
        if is_permitted { Ok(()) } else { Err(Errno::EACCES) }
    }

    async fn refresh_directory(&self, directory: &Arc<Inode>) {
        let client = self.client.with_timeout(MODE_REFRESH_TIMEOUT.min(self.client.timeout()));
        let requested_at = BootTime::now();
        if let Ok(entry) = client.stat(&directory.get_path()).await {
            directory.lock_state().merge_known_version(&entry, requested_at);
        }
    }

    pub(crate) async fn require_open_access(
        &self,
        caller: Credentials,
        inode_number: u64,
        flags: OFlags,
    ) -> Result<()> {
        let mut mask = match flags & OFlags::ACCMODE {
            _ if flags.contains(FMODE_EXEC) => AccessFlags::X_OK,
            OFlags::RDONLY => AccessFlags::R_OK,
            OFlags::WRONLY => AccessFlags::W_OK,
            _ => AccessFlags::R_OK | AccessFlags::W_OK,
        };
        if flags.contains(OFlags::TRUNC) {
            mask |= AccessFlags::W_OK;
        }
        self.require_access(caller, inode_number, mask).await
    }

    /// Precedes the lookup of `name`.
    pub(super) async fn require_search_access(&self, name: &RequestedName) -> Result<()> {
        self.require_access(name.caller, name.parent, AccessFlags::X_OK).await
    }

    /// Precedes the creation of `name`.
    pub(crate) async fn require_creation_access(&self, name: &RequestedName) -> Result<()> {
        self.require_access(name.caller, name.parent, AccessFlags::W_OK | AccessFlags::X_OK).await
    }

    /// Precedes the removal of `name`.
    pub(crate) async fn require_removal_access(&self, name: &RequestedName) -> Result<()> {
        self.require_creation_access(name).await?;
        let parent = self.get_inode(name.parent);
        let is_sticky = parent.is_ok_and(|it| it.lock_state().get_mode() & libc::S_ISVTX != 0);
        if is_sticky && !name.caller.acts_as_owner(self.processes, self.owner) {
            Err(Errno::EPERM)
        } else {
            Ok(())
        }
    }

    pub(crate) async fn require_rename_access(
        &self,
        source: &RequestedName,
        destination: &RequestedName,
    ) -> Result<()> {
        let find_inode = |name| {
            let (location, _) = self.resolve_name(name).ok()?;
            self.lock_inodes().find_by_name(&location)
        };
        self.require_removal_access(source).await?;
        match find_inode(destination) {
            Some(_) => self.require_removal_access(destination).await?,
            None => self.require_creation_access(destination).await?,
        }
        // A move to another parent changes the directory's `..`.
        match find_inode(source).filter(|it| it.is_directory()) {
            Some(directory) if source.parent != destination.parent => {
                self.require_access(source.caller, directory.number, AccessFlags::W_OK).await
            }
            _ => Ok(()),
        }
    }

    /// `has_handle` is true for `ftruncate`, which its `open` has permitted.
    pub(crate) async fn require_attribute_access(
        &self,
        caller: Credentials,
        inode_number: u64,
        has_handle: bool,
        changes: &SetAttr,
    ) -> Result<()> {
        if changes.size.is_some() {
            return match has_handle {
                true => Ok(()),
                false => self.require_access(caller, inode_number, AccessFlags::W_OK).await,
            };
        }
        if self.is_volume_list(inode_number) || caller.acts_as_owner(self.processes, self.owner) {
            return Ok(());
        }
        // The kernel clears the set-user-ID and set-group-ID bits before a write.
        let old_mode = self.get_inode(inode_number)?.lock_state().get_mode();
        let needs_owner = changes.mode.is_some_and(|mode| {
            let mode = u32::from(mode.bits()) & 0o7777;
            mode >= old_mode || (mode ^ old_mode) & !(old_mode & 0o6000) != 0
        });
        let is_specific = |time| matches!(time, Some(TimeOrNow::SpecificTime(_)));
        if needs_owner
            || changes.uid.is_some()
            || changes.gid.is_some()
            || is_specific(changes.mtime)
            || is_specific(changes.atime)
        {
            return Err(Errno::EPERM);
        }
        self.require_access(caller, inode_number, AccessFlags::W_OK).await
    }
}
