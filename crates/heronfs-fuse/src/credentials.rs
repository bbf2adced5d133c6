//! The Linux rules by which a mode permits a caller's access (journal/mount-modes.md).

use std::fs;

use fuser::{AccessFlags, Request};
use rustix::thread::CapabilitySet;

use crate::processes::{is_own_namespace, parse_field, read_status};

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
        owner: EntryOwner,
        mode: u32,
        is_directory: bool,
        mask: AccessFlags,
    ) -> bool {
        let is_in_class = |shift: u32| mask.bits().cast_unsigned() & !(mode >> shift) & 0o7 == 0;
        let is_in_mode = match (is_in_class(3), is_in_class(0)) {
            _ if self.user_id == Some(owner.user_id) => is_in_class(6),
            (group, other) if group != other && self.is_in_group(owner.group_id) => group,
            (_, other) => other,
        };
        let is_executed = !is_directory && mask.contains(AccessFlags::X_OK);
        let mut capabilities = CapabilitySet::DAC_OVERRIDE;
        capabilities
            .set(CapabilitySet::DAC_READ_SEARCH, !is_executed && !mask.contains(AccessFlags::W_OK));
        is_in_mode
            || ((!is_executed || mode & 0o111 != 0) && self.has_any_capability(owner, capabilities))
    }

    /// Returns whether the caller may do what only an entry's owner may.
    pub(crate) fn acts_as_owner(&self, owner: EntryOwner) -> bool {
        self.user_id == Some(owner.user_id) || self.has_any_capability(owner, CapabilitySet::FOWNER)
    }

    fn read_status(&self) -> String {
        if is_own_namespace() { read_status(self.thread_id) } else { String::new() }
    }

    fn is_in_group(&self, group_id: u32) -> bool {
        self.group_id == Some(group_id) || {
            let status = self.read_status();
            let groups = status.lines().find_map(|line| line.strip_prefix("Groups:"));
            groups.unwrap_or_default().split_whitespace().any(|id| id.parse() == Ok(group_id))
        }
    }

    /// If `/proc` does not show the caller, root has every capability and other users have none.
    fn has_any_capability(&self, owner: EntryOwner, capabilities: CapabilitySet) -> bool {
        let Some(effective) = parse_field(&self.read_status(), "CapEff:", 16) else {
            return self.user_id == Some(0);
        };
        effective & capabilities.bits() != 0
            && self.maps_id("uid_map", owner.user_id)
            && self.maps_id("gid_map", owner.group_id)
    }

    /// A capability applies only to the files whose owner the caller's user namespace maps.
    fn maps_id(&self, map_name: &str, id: u32) -> bool {
        let read_map = |process: &str| fs::read_to_string(format!("/proc/{process}/{map_name}"));
        let Ok(map) = read_map(&self.thread_id.to_string()) else { return false };
        // For another namespace, the second column has the IDs of the reader's namespace.
        read_map("self").is_ok_and(|own_map| own_map == map)
            || map.lines().any(|line| {
                let fields = line.split_whitespace().filter_map(|field| field.parse::<u64>().ok());
                matches!(Vec::from_iter(fields)[..], [_, first, count]
                    if (first..first + count).contains(&id.into()))
            })
    }
}
