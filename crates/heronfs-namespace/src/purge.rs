//! Discards the retained versions of a tree before their retention ends. From feature level 3.

use heronfs_proto::index::{Outcome, UnixTime, VersionCursor};
use heronfs_proto::path::VolumePath;

use crate::ReplayRules;
use crate::error::Result;
use crate::keys;
use crate::state::WritableState;

/// Reading this many retained versions costs one unit of the work budget.
const VERSIONS_PER_WORK_UNIT: usize = 8;

/// An earlier purge counts as a discard in the whole volume.
const MAX_PURGED_TREE_COUNT: usize = 16;

impl WritableState<'_> {
    /// Discards the retained versions and the removed directories at and below `path`, within the work
    /// budget. It scans the retention queue from `start_after`, because only that has the key of an item.
    /// From level 4 it then scans the superseded versions.
    pub fn purge_versions(
        &mut self,
        path: &VolumePath,
        start_after: Option<&VersionCursor>,
    ) -> Result<Outcome> {
        let path = &*self.resolve_anchor(path)?;
        let previous_usage = self.header.usage;
        let mut next = Some(start_after.cloned().unwrap_or(VersionCursor(Vec::new())));
        let (mut superseded_count, mut purged_until) = (0, None);
        while let Some(cursor) = next.take() {
            // Superseded versions have no history records, and their queue has the higher keys.
            let has_history = self.has_history(path)?;
            let retained =
                self.scan(keys::retention_queue(), &cursor.0)?.take_while(|_| has_history);
            let superseded = self.scan(keys::superseded_queue(), &cursor.0)?;
            let superseded = superseded.take_while(|_| self.rules >= ReplayRules::LEVEL_4);
            let items = Vec::from_iter(retained.chain(superseded).take(VERSIONS_PER_WORK_UNIT));
            if items.is_empty() && !has_history {
                break;
            }
            for item in items {
                let (key, (_, version)) = item?;
                let retired = self.get_retired_entry(version)?;
                self.spend_work(self.measure_decoding(&retired.entry));
                next = Some(VersionCursor(key.bytes.clone()));
                if retired.retirement.path.strip_prefix(path).is_none() {
                    continue;
                }
                if key.bytes.starts_with(&keys::superseded_queue().bytes) {
                    self.destroy_superseded_version(key, &retired.entry)?;
                    superseded_count += 1;
                } else {
                    self.discard_version(key, &retired)?;
                    if self.rules >= ReplayRules::LEVEL_4 {
                        purged_until = purged_until.max(Some(retired.retirement.time));
                    } else if self.rules >= ReplayRules::LEVEL_2 {
                        self.record_discard(retired.retirement.time)?;
                    }
                }
                if self.work_budget == 0 && self.rules >= ReplayRules::LEVEL_4 {
                    break;
                }
            }
            self.spend_work(1);
            if self.work_budget == 0 {
                break;
            }
        }
        purged_until.map_or(Ok(()), |time| self.record_purge(path, time))?;
        let usage = self.header.usage;
        Ok(Outcome::Purged {
            version_count: previous_usage.retained_version_count - usage.retained_version_count
                + superseded_count,
            freed_bytes: previous_usage.stored_bytes - usage.stored_bytes,
            next,
        })
    }

    /// Like [`Self::record_discard`], for the tree `path` only.
    fn record_purge(&mut self, path: &VolumePath, mut time: UnixTime) -> Result<()> {
        let mut trees = self.get(&keys::purged_trees())?.unwrap_or_default();
        let expired_until = self.get(&keys::discarded_until())?;
        time = trees.extract_if(.., |it| it.0 == *path).fold(time, |time, it| time.max(it.1));
        trees.push((path.clone(), time));
        trees.retain(|(_, time)| Some(*time) > expired_until);
        trees.sort_by_key(|(_, time)| *time);
        if trees.len() > MAX_PURGED_TREE_COUNT {
            self.record_discard(trees.remove(0).1)?;
        }
        Ok(self.put(keys::purged_trees(), &trees)?)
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
