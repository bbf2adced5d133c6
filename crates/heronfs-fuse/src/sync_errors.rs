//! The errors of failed commits that no `fsync` has reported. A shell discards those of `close`.
//!
//! They outlast their inodes: the kernel evicts those, and the version that caused a conflict gets
//! another one.

use std::collections::{BTreeMap, HashMap};

use fuser::Errno;
use heronfs_client::{Name, RemotePath};

/// Beyond this many files, the oldest error goes to the next `fsync` of any file in its volume.
const MAX_FILE_COUNT: usize = 1 << 16;

/// The kind of a sync of the whole mount. Programs sync the root directory for their own entries, and
/// SQLite ignores that error, so such a call must not consume the report to `sync MOUNTPOINT`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct MountSyncKind {
    /// The caller is the program `sync`.
    pub is_sync_command: bool,
    /// The call is not `fdatasync`.
    pub includes_metadata: bool,
}

/// A file is known by several paths: that of its node, and its name in the node of its parent.
#[derive(Default)]
pub(crate) struct SyncErrors {
    /// By a number that increases with each failure.
    errors: BTreeMap<u64, (Errno, Vec<RemotePath>)>,
    error_ids: HashMap<RemotePath, u64>,
    next_error_id: u64,
    evicted_errors: HashMap<Name, Errno>,
    /// The last error of any file, and the number of such errors.
    mount_error: Option<(Errno, u64)>,
    reported_mount_error_counts: HashMap<MountSyncKind, u64>,
}

impl SyncErrors {
    pub(crate) fn is_empty(&self) -> bool {
        self.errors.is_empty() && self.evicted_errors.is_empty()
    }

    /// Makes the next sync of the whole mount report `errno`.
    pub(crate) fn insert_mount_error(&mut self, errno: Errno) {
        self.mount_error = Some((errno, self.mount_error.map_or(0, |(_, count)| count) + 1));
    }

    pub(crate) fn get_reported_mount_error_count(&self, kind: MountSyncKind) -> u64 {
        self.reported_mount_error_counts.get(&kind).copied().unwrap_or(0)
    }

    /// Returns the error for a sync of the whole mount, at whose start `reported_count` errors were reported.
    /// The report counts for `kind`, and for each kind that has only a subset of its flags.
    pub(crate) fn report_mount_error(
        &mut self,
        kind: MountSyncKind,
        reported_count: u64,
    ) -> Option<Errno> {
        let (errno, count) = self.mount_error.filter(|&(_, count)| count > reported_count)?;
        for is_sync_command in [false, kind.is_sync_command] {
            for includes_metadata in [false, kind.includes_metadata] {
                let reported_kind = MountSyncKind { is_sync_command, includes_metadata };
                self.reported_mount_error_counts.insert(reported_kind, count);
            }
        }
        Some(errno)
    }

    /// Makes `errno` the error of the file that has `paths`.
    pub(crate) fn insert_error(&mut self, paths: Vec<RemotePath>, errno: Errno) {
        paths.iter().for_each(|path| self.remove_path(path));
        if self.errors.len() == MAX_FILE_COUNT
            && let Some((_, (errno, paths))) = self.errors.pop_first()
        {
            for path in paths {
                self.error_ids.remove(&path);
                self.evicted_errors.insert(path.volume, errno);
            }
        }
        self.next_error_id += 1;
        self.error_ids.extend(paths.iter().map(|path| (path.clone(), self.next_error_id)));
        self.errors.insert(self.next_error_id, (errno, paths));
    }

    /// Removes the errors that have one of `paths`, and returns one of them.
    pub(crate) fn take_error(&mut self, paths: &[RemotePath]) -> Option<Errno> {
        let mut result = paths.first().and_then(|path| self.evicted_errors.remove(&path.volume));
        for path in paths {
            if let Some((errno, error_paths)) =
                self.error_ids.get(path).and_then(|error_id| self.errors.remove(error_id))
            {
                error_paths.iter().for_each(|path| _ = self.error_ids.remove(path));
                result = Some(errno);
            }
        }
        result
    }

    /// Follows the replacement of what `path` denotes. The other paths keep its error.
    pub(crate) fn remove_path(&mut self, path: &RemotePath) {
        let Some(error_id) = self.error_ids.remove(path) else { return };
        let (_, paths) = self.errors.get_mut(&error_id).expect("each ID has an error");
        paths.retain(|other| other != path);
        if paths.is_empty() {
            self.errors.remove(&error_id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_paths(texts: &[&str]) -> Vec<RemotePath> {
        texts.iter().map(|text| text.parse().unwrap()).collect()
    }

    #[test]
    fn error_is_reported_once_under_any_of_its_paths() {
        let mut errors = SyncErrors::default();
        errors.insert_error(parse_paths(&["/v/node", "/v/name"]), Errno::EIO);
        assert_eq!(errors.take_error(&parse_paths(&["/v/other", "/v/name"])), Some(Errno::EIO));
        assert_eq!(errors.take_error(&parse_paths(&["/v/node"])), None);
        assert!(errors.is_empty() && errors.error_ids.is_empty());
    }

    #[test]
    fn evicted_error_is_reported_in_its_volume() {
        let mut errors = SyncErrors::default();
        for index in 0..=MAX_FILE_COUNT {
            errors.insert_error(parse_paths(&[&format!("/v/{index}")]), Errno::EDQUOT);
        }
        assert_eq!(errors.error_ids.len(), MAX_FILE_COUNT);
        assert_eq!(errors.take_error(&parse_paths(&["/w/0"])), None);
        assert_eq!(errors.take_error(&parse_paths(&["/v/0"])), Some(Errno::EDQUOT));
    }
}
