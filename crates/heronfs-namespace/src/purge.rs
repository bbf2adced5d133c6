//! Discards the retained versions of a tree before their retention ends. From feature level 3.

use heronfs_proto::index::{Outcome, VersionCursor};
use heronfs_proto::path::VolumePath;

use crate::error::Result;
use crate::keys;
use crate::state::WritableState;

/// Reading this many retained versions costs one unit of the work budget.
const VERSIONS_PER_WORK_UNIT: usize = 8;

impl WritableState<'_> {
    /// Discards the retained versions and the removed directories at and below `path`, within the work
    /// budget. It scans the retention queue from `start_after`, because only that has the key of an item.
    pub fn purge_versions(
        &mut self,
        path: &VolumePath,
        start_after: Option<&VersionCursor>,
    ) -> Result<Outcome> {
        let path = &*self.resolve_anchor(path)?;
        let previous_usage = self.header.usage;
        let mut next = Some(start_after.cloned().unwrap_or(VersionCursor(Vec::new())));
        while let Some(cursor) = next.take() {
            if !self.has_history(path)? {
                break;
            }
            let items = self.scan(keys::retention_queue(), &cursor.0)?;
            for item in Vec::from_iter(items.take(VERSIONS_PER_WORK_UNIT)) {
                let (key, (_, version)) = item?;
                let retired = self.get_retired_entry(version)?;
                next = Some(VersionCursor(key.bytes.clone()));
                if retired.retirement.path.strip_prefix(path).is_some() {
                    self.discard_version(key, retired)?;
                }
            }
            self.spend_work(1);
            if self.work_budget == 0 {
                break;
            }
        }
        let usage = self.header.usage;
        Ok(Outcome::Purged {
            version_count: previous_usage.retained_version_count - usage.retained_version_count,
            freed_bytes: previous_usage.stored_bytes - usage.stored_bytes,
            next,
        })
    }

    fn has_history(&self, path: &VolumePath) -> Result<bool> {
        for is_directory in [false, true] {
            for build_prefix in [keys::history_at, keys::history_below] {
                if self.get_first(build_prefix(path, is_directory))?.is_some() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
