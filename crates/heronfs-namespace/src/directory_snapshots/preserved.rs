//! Copies of the entries that have changed since a snapshot that shows them.
//!
//! Each copy has its own references to its blobs, so reclaim, retention and the quota need no rule for
//! snapshots. One snapshot that shows it *owns* it. The deletion of that one passes it to another, or
//! releases it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use heronfs_proto::index::{Entry, SnapshotId, VersionId};
use serde::{Deserialize, Serialize};

use super::keys::{self, append_stamp};
use crate::error::{Result, StorageError};
use crate::keys::Key;
use crate::state::{State, Table, WritableState};
use crate::tree::Location;

/// A command so releases about 100 entries. Each write waits for a few commands, and nobody waits for
/// the release.
const RELEASE_WORK_UNITS: usize = 8;

/// The snapshots that were created while an entry had one name and one state.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Lifetime {
    /// The stamp of the entry. It is excluded.
    pub after: SnapshotId,
    pub last: SnapshotId,
}

impl Lifetime {
    fn intersect(self, other: Self) -> Self {
        Self { after: self.after.max(other.after), last: self.last.min(other.last) }
    }
}

/// The snapshots among which one query searches, and its results so far.
pub(super) struct Selection {
    snapshot_ids: BTreeSet<SnapshotId>,
    /// By directory and the ends of a narrowed lifetime.
    results: RefCell<BTreeMap<(VersionId, SnapshotId, SnapshotId), Option<SnapshotId>>>,
}

impl Selection {
    pub(super) fn new(snapshot_ids: BTreeSet<SnapshotId>) -> Self {
        Self { snapshot_ids, results: RefCell::default() }
    }

    /// Returns the shortest lifetime with the same selected snapshots as `lifetime`, which is not empty.
    fn narrow_lifetime(&self, lifetime: Lifetime) -> Option<Lifetime> {
        let selected = self.snapshot_ids.range(SnapshotId(lifetime.after.0 + 1)..=lifetime.last);
        Some(Lifetime {
            after: SnapshotId(selected.clone().next()?.0 - 1),
            last: *selected.last()?,
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PreservedEntry {
    pub entry: Entry,
    pub lifetime: Lifetime,
}

/// Locates a [`PreservedEntry`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PreservedName {
    pub parent: VersionId,
    /// That of a directory ends in `/`.
    pub name: String,
    pub lifetime: Lifetime,
}

impl PreservedName {
    pub fn build_key(&self) -> Key<PreservedEntry> {
        append_stamp(keys::preserved_entries(self.parent, &self.name), self.lifetime.after)
    }

    fn list_name_keys(&self, entry: &Entry) -> Vec<Key<Self>> {
        let versions = BTreeSet::from([entry.version, entry.node_id().first_version()]);
        let prefixes = versions.into_iter().map(keys::preserved_names);
        prefixes.map(|prefix| append_stamp(prefix, self.lifetime.after)).collect()
    }

    fn build_owner_key(&self, owner: SnapshotId, entry: &Entry) -> Key<Self> {
        append_stamp(keys::owned_entries(owner).with_number(entry.version.0), self.lifetime.after)
    }
}

impl<T: Table> State<T> {
    /// Iterates over the states under `prefix` whose stamps are below `snapshot_id`, newest first.
    pub(super) fn scan_states<V: serde::de::DeserializeOwned>(
        &self,
        prefix: Key<V>,
        snapshot_id: SnapshotId,
    ) -> Result<impl Iterator<Item = Result<V, StorageError>> + use<'_, T, V>, StorageError> {
        let start_after = append_stamp(Key::<V>::from_bytes(prefix.bytes.clone()), snapshot_id);
        Ok(self.scan(prefix, &start_after.bytes)?.map(|item| Ok(item?.1)))
    }

    /// Returns a snapshot of `lifetime` that is in `selection`, if there is one, and shows `directory`, which was then
    /// its root or below that. It prefers new ones, because old ones are deleted first.
    ///
    /// It follows each parent that `directory` has had during `lifetime`. A state of a directory that
    /// is not preserved was in no snapshot of an ancestor, and ends the search.
    pub(super) fn find_covering_snapshot(
        &self,
        directory: VersionId,
        lifetime: Lifetime,
        selection: Option<&Selection>,
    ) -> Result<Option<SnapshotId>, StorageError> {
        if lifetime.after >= lifetime.last {
            return Ok(None);
        }
        let Some(selection) = selection else {
            return self.search_ancestors(directory, lifetime, None);
        };
        let Some(lifetime) = selection.narrow_lifetime(lifetime) else { return Ok(None) };
        let key = (directory, lifetime.after, lifetime.last);
        if let Some(&result) = selection.results.borrow().get(&key) {
            return Ok(result);
        }
        let result = self.search_ancestors(directory, lifetime, Some(selection))?;
        selection.results.borrow_mut().insert(key, result);
        Ok(result)
    }

    fn search_ancestors(
        &self,
        directory: VersionId,
        lifetime: Lifetime,
        selection: Option<&Selection>,
    ) -> Result<Option<SnapshotId>, StorageError> {
        let is_accepted = |id| selection.is_none_or(|it| it.snapshot_ids.contains(&id));
        let end = SnapshotId(lifetime.last.0 + 1);
        for snapshot_id in self.scan_states(keys::root_snapshots(directory), end)? {
            match snapshot_id? {
                snapshot_id if snapshot_id <= lifetime.after => break,
                snapshot_id if is_accepted(snapshot_id) => return Ok(Some(snapshot_id)),
                _ => {}
            }
        }
        if let Some((parent, _)) = self.get(&crate::keys::directory_name(directory))? {
            let after = self.get_required(&crate::keys::node(directory))?.stamp;
            let shared = lifetime.intersect(Lifetime { after, ..lifetime });
            if let found @ Some(_) = self.find_covering_snapshot(parent, shared, selection)? {
                return Ok(found);
            }
            if after <= lifetime.after {
                return Ok(None);
            }
        }
        for name in self.scan_states(keys::preserved_names(directory), lifetime.last)? {
            let name = name?;
            if name.lifetime.last <= lifetime.after {
                break;
            }
            let shared = lifetime.intersect(name.lifetime);
            if let found @ Some(_) = self.find_covering_snapshot(name.parent, shared, selection)? {
                return Ok(found);
            }
        }
        Ok(None)
    }

    pub fn has_deleted_snapshots(&self) -> Result<bool, StorageError> {
        Ok(self.get_first(keys::deleted_snapshots())?.is_some())
    }
}

impl WritableState<'_> {
    /// Precedes each change of the entry at `location`, and copies it if a snapshot shows it.
    pub fn preserve_entry(&mut self, location: &Location) -> Result<()> {
        // A snapshot has its own copy of its root.
        if self.header.snapshots.count == 0 || location.path.is_root() {
            return Ok(());
        }
        let node = self.find_node(location)?;
        let node = node.ok_or(StorageError::Inconsistent("a changed entry has no name"))?;
        let lifetime = Lifetime { after: node.stamp, last: self.header.snapshots.latest };
        let ((parent, name), entry) = (location.split_name()?, node.entry);
        let Some(owner) = self.find_covering_snapshot(parent, lifetime, None)? else {
            return Ok(());
        };
        let name = [name, if entry.is_directory() { "/" } else { "" }].concat();
        let name = PreservedName { parent, name, lifetime };
        for key in name.list_name_keys(&entry) {
            self.put(key, &name)?;
        }
        self.put(name.build_owner_key(owner, &entry), &name)?;
        self.add_blob_references(&entry)?;
        self.spend_work(1);
        Ok(self.put(name.build_key(), &PreservedEntry { entry, lifetime })?)
    }

    /// Passes on or releases the entries that deleted snapshots own, within the work budget.
    pub fn release_deleted_snapshots(&mut self) -> Result<()> {
        while self.work_budget > 0
            && let Some((queue_key, deleted)) = self.get_first(keys::deleted_snapshots())?
        {
            self.spend_work(RELEASE_WORK_UNITS);
            let Some((owner_key, name)) = self.get_first(keys::owned_entries(deleted))? else {
                self.delete(queue_key)?;
                continue;
            };
            self.delete(owner_key)?;
            let entry = self.get_required(&name.build_key())?.entry;
            if let Some(owner) = self.find_covering_snapshot(name.parent, name.lifetime, None)? {
                self.put(name.build_owner_key(owner, &entry), &name)?;
                continue;
            }
            for key in name.list_name_keys(&entry) {
                self.delete(key)?;
            }
            self.delete(name.build_key())?;
            self.release_blob_references(&entry)?;
        }
        Ok(())
    }
}
