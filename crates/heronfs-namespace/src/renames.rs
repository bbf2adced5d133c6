//! The record of each rename, from which a client finds the earlier path of a version. It lasts as
//! long as a retained version. From feature level 3.

use heronfs_proto::index::{Entry, Page, RenameRecord, UnixTime, VersionCursor};
use heronfs_proto::path::VolumePath;

use crate::error::{Result, StorageError};
use crate::listing::collect_page;
use crate::records::IndexTime;
use crate::state::{State, Table, WritableState};
use crate::{ReplayRules, keys};

impl<T: Table> State<T> {
    /// Lists the renames after `since`, by their time.
    pub fn list_renames(
        &self,
        since: UnixTime,
        start_after: Option<&VersionCursor>,
        limit: u32,
    ) -> Result<Page<RenameRecord, VersionCursor>> {
        let first = keys::rename(since, u64::MAX).bytes;
        let records = self.scan(keys::renames(), start_after.map_or(&first, |cursor| &cursor.0))?;
        collect_page(records, limit, |key, (_, rename)| Ok((VersionCursor(key.bytes), rename)))
    }

    /// Returns when the record of the earliest rename expires.
    pub fn get_rename_deadline(&self) -> Result<Option<IndexTime>, StorageError> {
        let item = self.get_first(keys::renames())?;
        Ok(item.map(|(_, (renamed, _))| renamed.add_duration(self.header.retention)))
    }
}

impl WritableState<'_> {
    /// Records that `entry` moves from `source` to `destination` in this command.
    pub fn record_rename(
        &mut self,
        source: &VolumePath,
        destination: &VolumePath,
        entry: &Entry,
    ) -> Result<()> {
        if self.rules < ReplayRules::LEVEL_3 {
            return Ok(());
        }
        let time = self.header.wall_time;
        if self.header.retention.is_zero() {
            return self.record_discard(time);
        }
        // Each call adds one record, so the queue cannot grow without maintenance either.
        for _ in 0..2 {
            self.expire_rename()?;
        }
        let rename = RenameRecord {
            source: source.clone(),
            destination: destination.clone(),
            node_id: entry.node_id(),
            is_directory: entry.is_directory(),
            created: entry.get_first_commit_time(),
            time,
            sequence: self.header.sequence,
        };
        let key = keys::rename(time, self.header.allocate_id());
        Ok(self.put(key, &(self.header.clock, rename))?)
    }

    /// Deletes the record of the earliest rename if it has expired, and returns whether it did.
    pub fn expire_rename(&mut self) -> Result<bool> {
        let item = self.get_first(keys::renames())?;
        let Some((key, (_, rename))) = item.filter(|(_, (renamed, _))| {
            renamed.add_duration(self.header.retention) <= self.header.clock
        }) else {
            return Ok(false);
        };
        self.delete(key)?;
        self.record_discard(rename.time)?;
        Ok(true)
    }
}
