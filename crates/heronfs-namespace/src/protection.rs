//! Protected directories, below which a file cannot change once it has been unchanged for a while.
//! From feature level 3.
//!
//! Neither a protected directory nor one above it can be renamed or removed, so its path identifies it.

use heronfs_proto::index::{
    Entry, MAX_PROTECTIONS, Page, ProtectedDirectory, Protection, UnixTime, WriteRestriction,
};
use heronfs_proto::path::VolumePath;

use crate::error::{Failure, Result, check_argument, check_limit};
use crate::keys;
use crate::listing::collect_page;
use crate::state::{State, Table, WritableState};
use crate::subtree_bounds::ENTRIES_PER_WORK_UNIT;
use crate::tree::Location;

fn is_protected(file: &Entry, protection: Protection, now: UnixTime) -> bool {
    now.measure_since(file.changed()) >= protection.after
}

impl<T: Table> State<T> {
    /// Returns the protected directories above `path`, a path from the root, outermost first.
    fn list_enclosing_protections(&self, path: &VolumePath) -> Result<Vec<ProtectedDirectory>> {
        let mut directories = Vec::new();
        if self.header.protection_count > 0 {
            for ancestor in std::iter::successors(path.parent(), VolumePath::parent) {
                directories.extend(self.get(&keys::protection(&ancestor))?);
            }
        }
        directories.reverse();
        Ok(directories)
    }

    /// Returns the protected directory above `path` that protects a file first.
    fn find_strictest_protection(&self, path: &VolumePath) -> Result<Option<ProtectedDirectory>> {
        Ok(self.list_enclosing_protections(path)?.into_iter().min_by_key(|it| it.protection.after))
    }

    /// Returns a protected directory at or below `path`, a path from the root.
    pub fn find_contained_protection(&self, path: &VolumePath) -> Result<Option<VolumePath>> {
        if self.header.protection_count == 0 {
            return Ok(None);
        }
        Ok(self.get_first(keys::protection(path))?.map(|(_, directory)| directory.path))
    }

    fn refuse_protected(&self, path: &VolumePath, directory: &VolumePath) -> Failure {
        let (path, directory) = (self.format_path(path), self.format_path(directory));
        self.restrict(WriteRestriction::Protected { path, directory })
    }

    /// Refuses the removal or the rename of `path` if it is or contains a protected directory.
    pub fn check_no_contained_protection(&self, path: &VolumePath) -> Result<()> {
        match self.find_contained_protection(path)? {
            Some(directory) => Err(self.refuse_protected(path, &directory)),
            None => Ok(()),
        }
    }

    /// Refuses a change of `entry`, which is at `path`, if it is a protected file or link at `now`.
    pub fn check_unprotected(&self, path: &VolumePath, entry: &Entry, now: UnixTime) -> Result<()> {
        if !entry.is_directory()
            && let Some(directory) = self.find_strictest_protection(path)?
            && is_protected(entry, directory.protection, now)
        {
            return Err(self.refuse_protected(path, &directory.path));
        }
        Ok(())
    }

    /// Fails like a write to `path` at `time`, by default that of the last command.
    pub fn check_change(&self, path: &VolumePath, time: Option<UnixTime>) -> Result<()> {
        self.check_outside_snapshots(path)?;
        let Some((location, node)) = self.find_entry(path)? else { return Ok(()) };
        self.check_unprotected(&location.path, &node.entry, time.unwrap_or(self.header.wall_time))
    }

    /// Lists the protected directories above, at and below `path`, in that order.
    pub fn list_protections(
        &self,
        path: &VolumePath,
        start_after: Option<&VolumePath>,
        limit: u32,
    ) -> Result<Page<ProtectedDirectory, VolumePath>> {
        let path = self.resolve_path(path)?.0.path;
        let start_after = start_after.map(|path| keys::protection(path).bytes).unwrap_or_default();
        let enclosing = self.list_enclosing_protections(&path)?.into_iter();
        let enclosing = enclosing.map(|directory| (keys::protection(&directory.path), directory));
        let enclosing = enclosing.filter(|(key, _)| key.bytes > start_after).map(Ok);
        let records = enclosing.chain(self.scan(keys::protection(&path), &start_after)?);
        collect_page(records, limit, |_, directory| Ok((directory.path.clone(), directory)))
    }
}

impl WritableState<'_> {
    /// Protects `directory`, changes its protection, or lifts that if `protection` is `None`.
    pub fn set_protection(
        &mut self,
        directory: &VolumePath,
        protection: Option<Protection>,
    ) -> Result<()> {
        let path = self.resolve_directory(directory)?.0.path;
        let key = keys::protection(&path);
        let previous = self.get(&key)?.map(|directory| directory.protection);
        if let Some(Protection { after, until: Some(until) }) = previous
            && self.header.wall_time < until
            && !protection.is_some_and(|new| new.after <= after && new.until >= Some(until))
        {
            let directory = self.format_path(&path);
            return Err(self.restrict(WriteRestriction::ProtectionLocked { directory, until }));
        }
        let Some(protection) = protection else {
            let message = format!("{:?} is no protected directory", self.format_path(&path));
            check_argument(previous.is_some(), &message)?;
            self.header.protection_count -= 1;
            return Ok(self.delete(key)?);
        };
        self.header.protection_count += u64::from(previous.is_none());
        let protection_count = self.header.protection_count;
        check_limit("the number of protected directories", protection_count, MAX_PROTECTIONS)?;
        Ok(self.put(key, &ProtectedDirectory { path, protection })?)
    }

    /// Refuses to take the name of `entry`, which is at `location`, if it is protected, or is a directory
    /// above something that is. A tree that exceeds the work budget counts as protected.
    pub fn check_unlinkable(&mut self, location: &Location, entry: &Entry) -> Result<()> {
        let (path, now) = (&location.path, self.header.wall_time);
        if !entry.is_directory() {
            return self.check_unprotected(path, entry, now);
        }
        self.check_no_contained_protection(path)?;
        let Some(directory) = self.find_strictest_protection(path)? else { return Ok(()) };
        let max_count = self.work_budget.max(1) * ENTRIES_PER_WORK_UNIT;
        let (mut unvisited, mut visited_count, mut is_refused) = (vec![entry.version], 0, false);
        while !is_refused && let Some(parent) = unvisited.pop() {
            for child in self.scan_children(parent, "", "")? {
                let child = child?.1.entry;
                visited_count += 1 + self.measure_decoding(&child) * ENTRIES_PER_WORK_UNIT;
                unvisited.extend(child.is_directory().then_some(child.version));
                is_refused = visited_count > max_count
                    || !child.is_directory() && is_protected(&child, directory.protection, now);
                if is_refused {
                    break;
                }
            }
        }
        self.spend_work(visited_count / ENTRIES_PER_WORK_UNIT);
        if is_refused { Err(self.refuse_protected(path, &directory.path)) } else { Ok(()) }
    }
}
