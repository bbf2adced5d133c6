//! Retained versions, and the expiry of everything that has a deadline.

use std::time::Duration;

use heronfs_proto::index::{
    Entry, MIN_FORCED_RETENTION, RetiredEntry, Retirement, RetirementCause, UnixTime, VersionId,
};

use crate::error::{Result, StorageError};
use crate::keys::{self, QueueKey};
use crate::name_reservations::RECORD_LIFETIME;
use crate::records::{MAX_CLOCK_STEP, Node, NodeStatus};
use crate::state::{State, Table, WritableState};
use crate::tree::Location;
use crate::{Command, ReplayRules};

/// While a deadline is pending, an idle group logs a command this often to advance its clock.
const CLOCK_TICK: Duration = Duration::from_secs(MAX_CLOCK_STEP.as_secs() / 2);
/// The number of retained versions that one mutation may discard to make space.
pub(crate) const MAX_FORCED_EXPIRIES: usize = 16_384;

impl<T: Table> State<T> {
    /// Returns the entry that a history record or an item of the retention queue refers to.
    pub fn get_retired_entry(&self, version: VersionId) -> Result<RetiredEntry, StorageError> {
        let node = self.get_required(&keys::node(version))?;
        let NodeStatus::Retired { retirement, sequence } = node.status else {
            return Err(StorageError::Inconsistent("a current version is listed as retained"));
        };
        Ok(RetiredEntry { entry: node.entry, retirement, sequence })
    }

    /// Returns for how long a version is retained even if its space is needed.
    pub fn get_forced_retention(&self) -> Duration {
        self.header.retention.min(MIN_FORCED_RETENTION)
    }

    pub fn is_maintenance_due(&self, command: &Command) -> Result<bool, StorageError> {
        let retention = self.header.retention;
        let deadlines = [
            self.get_first(keys::retention_queue())?
                .map(|(_, (retired, _))| retired.add_duration(retention)),
            self.get_superseded_deadline()?,
            self.get_rename_deadline()?,
            self.get_original_deadline()?,
            self.get_first(keys::upload_queue())?.map(|(_, (deadline, _))| deadline),
            self.get_first(keys::multipart_queue())?.map(|(_, (deadline, _))| deadline),
            self.get_first(keys::hold_queue())?.map(|(_, (deadline, _))| deadline),
            self.get_first(keys::name_reservation_queue())?
                .map(|(_, (renewed, _))| renewed.add_duration(RECORD_LIFETIME)),
        ];
        let clock = self.header.project_clock(command);
        let is_tick_due = self.header.clock.add_duration(CLOCK_TICK) <= clock;
        // The clock of feature level 1 stands still until a command has logged a step backwards.
        Ok(command.time < self.header.wall_time
            || !self.has_derived_records()?
            // A disk image of a new volume must not look like one that has issued no number.
            || command.proposer.is_some() && self.header.generation_start.is_none()
            // Until then, holders refuse capabilities after a grant removal of the lost log.
            || self.is_forced_skip_due(command)
            || self.is_lock_maintenance_due(clock)?
            || self.has_deleted_snapshots()?
            || command.elapsed.is_some() && self.is_quota_maintenance_due(clock)?
            || deadlines.into_iter().flatten().any(|deadline| is_tick_due || deadline <= clock))
    }
}

impl WritableState<'_> {
    /// Describes the retirement of the entry at `location` in this command.
    pub fn build_retirement(&self, location: &Location, cause: RetirementCause) -> Retirement {
        let cause =
            if self.rules > ReplayRules::FORMAT_2 { cause } else { RetirementCause::Removal };
        Retirement {
            author: self.author.as_deref().map(Box::from),
            ..Retirement::new(location.path.clone(), self.header.wall_time, cause)
        }
    }

    /// Retains `node`, a version or a directory that has lost its name.
    pub fn retire_version(&mut self, node: Node, retirement: Retirement) -> Result<()> {
        let is_directory = node.entry.is_directory();
        if self.header.retention.is_zero() || is_directory && self.rules == ReplayRules::FORMAT_2 {
            if self.rules >= ReplayRules::LEVEL_3 {
                self.record_discard(retirement.time)?;
            }
            return self.destroy_version(&node.entry);
        }
        let (version, clock) = (node.entry.version, self.header.clock);
        self.header.usage.retained_version_count += u64::from(!is_directory);
        self.put(keys::history_item(&retirement.path, &node.entry), &version)?;
        self.put_retired_version(node, retirement)?;
        Ok(self.put(keys::retention_item(clock, version), &(clock, version))?)
    }

    /// Stores `node` under its version, where it stays readable.
    pub fn put_retired_version(&mut self, mut node: Node, retirement: Retirement) -> Result<()> {
        let sequence = if self.rules >= ReplayRules::LEVEL_2 { self.header.sequence } else { 0 };
        node.status = NodeStatus::Retired { retirement, sequence };
        Ok(self.put(keys::node(node.entry.version), &node)?)
    }

    /// Records that the state before a change at `time` can no longer be restored.
    pub fn record_discard(&mut self, time: UnixTime) -> Result<()> {
        // From level 3, versions and renames expire independently.
        if self.rules < ReplayRules::LEVEL_3 || self.get(&keys::discarded_until())? < Some(time) {
            self.put(keys::discarded_until(), &time)?;
        }
        Ok(())
    }

    pub fn destroy_version(&mut self, entry: &Entry) -> Result<()> {
        self.release_blob_references(entry)?;
        Ok(self.delete(keys::node(entry.version))?)
    }

    /// Destroys the oldest retained version if it has been retained for `min_age`, and returns
    /// whether it did.
    pub fn expire_oldest_version(&mut self, min_age: Duration) -> Result<bool> {
        let Some((key, (retired, version))) = self.get_first(keys::retention_queue())? else {
            return Ok(false);
        };
        if retired.add_duration(min_age) > self.header.clock {
            return Ok(false);
        }
        let retired = self.get_retired_entry(version)?;
        self.discard_version(key, &retired)?;
        if self.rules >= ReplayRules::LEVEL_2 {
            self.record_discard(retired.retirement.time)?;
        }
        Ok(true)
    }

    /// Destroys the retained version `retired`, whose item in the retention queue is `key`. The
    /// caller records the discard.
    pub fn discard_version(
        &mut self,
        key: QueueKey<VersionId>,
        retired: &RetiredEntry,
    ) -> Result<()> {
        let RetiredEntry { entry, retirement, .. } = retired;
        self.header.usage.retained_version_count -= u64::from(!entry.is_directory());
        self.uncount_version(&key, entry)?;
        self.delete(key)?;
        self.delete(keys::history_item(&retirement.path, entry))?;
        self.destroy_version(entry)?;
        self.spend_work(1);
        Ok(())
    }

    /// Cuts retention short, oldest first, until the volume stores at most `target_bytes`.
    pub fn release_space(&mut self, target_bytes: u64) -> Result<()> {
        let min_age = self.get_forced_retention();
        for _ in 0..MAX_FORCED_EXPIRIES {
            if self.header.usage.stored_bytes <= target_bytes
                || !self.expire_oldest_version(min_age)?
            {
                break;
            }
        }
        Ok(())
    }

    /// Expires locks, uploads, holds, name reservations, versions and renames, within the work budget.
    pub fn expire_records(&mut self) -> Result<()> {
        self.expire_lock_sessions()?;
        while self.work_budget > 0
            && let Some((_, (deadline, blob_id))) = self.get_first(keys::upload_queue())?
            && deadline <= self.header.clock
        {
            self.end_upload(blob_id, deadline)?;
            self.destroy_blob(blob_id)?;
        }
        while self.work_budget > 0
            && let Some((_, (deadline, upload_id))) = self.get_first(keys::multipart_queue())?
            && deadline <= self.header.clock
        {
            self.delete_multipart(&self.get_required(&keys::multipart(upload_id))?)?;
        }
        while self.work_budget > 0
            && let Some((_, (deadline, (key_id, hold_id)))) = self.get_first(keys::hold_queue())?
            && deadline <= self.header.clock
        {
            self.release_hold(key_id, hold_id)?;
        }
        while self.work_budget > 0
            && let Some((_, (renewed, (directory, name)))) =
                self.get_first(keys::name_reservation_queue())?
            && renewed.add_duration(RECORD_LIFETIME) <= self.header.clock
        {
            self.delete_name_reservation(renewed, directory, &name)?;
        }
        while self.work_budget > 0 && self.expire_oldest_version(self.header.retention)? {}
        while self.work_budget > 0 && self.expire_superseded_version(self.get_forced_retention())? {
        }
        while self.work_budget > 0 && self.expire_original()? {}
        while self.work_budget > 0 && self.expire_rename()? {
            self.spend_work(1);
        }
        if self.get(&keys::discard_marker())?.is_some() {
            self.discard_for_commit()?;
        }
        while self.work_budget > 0 && self.expire_previous_content()? {
            self.spend_work(1);
        }
        self.release_deleted_snapshots()
    }
}
