//! The Linux rules by which a mode permits a caller's access (journal/mount-modes.md).

use fuser::{AccessFlags, Request};
use rustix::thread::CapabilitySet;

use crate::processes::ProcessTable;

/// The user and the group that own every entry of a mount.
#[derive(Clone, Copy)]
pub(crate) struct EntryOwner {
    pub user_id: u32,
    pub group_id: u32,
}

/// The identity that the kernel sends with each request.
#[derive(Clone, Copy)]
pub(crate) struct Credentials {
    user_id: Option<u32>,
    group_id: Option<u32>,
    /// 0 outside the daemon's PID namespace.
    pub thread_id: u32,
}

impl From<&Request> for Credentials {
    fn from(request: &Request) -> Self {
        Self { user_id: request.uid(), group_id: request.gid(), thread_id: request.pid() }
    }
}

impl Credentials {
    /// Returns whether the caller may access an entry that has `mode` as `mask` says.
    pub(crate) fn has_access(
        &self,
        processes: ProcessTable,
        owner: EntryOwner,
        mode: u32,
        is_directory: bool,
        mask: AccessFlags,
    ) -> bool {
        let is_in_class = |shift: u32| mask.bits().cast_unsigned() & !(mode >> shift) & 0o7 == 0;
        let is_in_group = || {
            self.group_id == Some(owner.group_id)
                || processes.has_supplementary_group(self.thread_id, owner.group_id) == Some(true)
        };
        let is_in_mode = match (is_in_class(3), is_in_class(0)) {
            _ if self.user_id == Some(owner.user_id) => is_in_class(6),
            (group, other) if group != other && is_in_group() => group,
            (_, other) => other,
        };
        let is_executed = !is_directory && mask.contains(AccessFlags::X_OK);
        let mut capabilities = CapabilitySet::DAC_OVERRIDE;
        capabilities
            .set(CapabilitySet::DAC_READ_SEARCH, !is_executed && !mask.contains(AccessFlags::W_OK));
        is_in_mode
            || ((!is_executed || mode & 0o111 != 0)
                && self.has_any_capability(processes, owner, capabilities))
    }

    /// Returns whether the caller may do what only an entry's owner may.
    pub(crate) fn acts_as_owner(&self, processes: ProcessTable, owner: EntryOwner) -> bool {
        self.user_id == Some(owner.user_id)
            || self.has_any_capability(processes, owner, CapabilitySet::FOWNER)
    }

    /// If `/proc` does not show the caller, root has every capability and other users have none.
    fn has_any_capability(
        &self,
        processes: ProcessTable,
        owner: EntryOwner,
        set: CapabilitySet,
    ) -> bool {
        let answer = processes.has_any_capability(
            (self.thread_id, self.user_id),
            set,
            (owner.user_id, owner.group_id),
        );
        answer.unwrap_or(self.user_id == Some(0))
    }
}
