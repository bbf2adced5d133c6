//! Snapshots of directories: their creation, their names and their deletion. From feature level 3.
//!
//! A snapshot is only a number. Each entry has a *stamp*, the number of the volume's latest snapshot
//! when the entry was stored, so a snapshot shows the entries with a lower stamp than its own number.
//! [`preserved`] keeps those that change afterwards, and [`view`] reads both kinds.

pub(crate) mod keys;
pub(crate) mod preserved;
mod view;

use heronfs_proto::index::{
    Entry, FIRST_SNAPSHOT_NUMBER, IndexError, MAX_SNAPSHOT_NAME_BYTES, MAX_SNAPSHOTS, NodeId, Page,
    Snapshot, SnapshotId, UnixTime, VersionId,
};
use heronfs_proto::path::{Name, VolumePath, validate_path_size};
use serde::{Deserialize, Serialize};

use self::keys::Site;
use crate::error::{Result, StorageError, check_argument, check_limit};
use crate::listing::collect_page;
use crate::records::SubtreeBound;
use crate::state::{State, Table, WritableState};

/// Each snapshot has a range of numbers from here on. Those of `.snap` directories are below it.
const FIRST_RANGE_NUMBER: u64 = FIRST_SNAPSHOT_NUMBER + (1 << 62);
/// The ranges of 4,096 snapshots fill half of their space once a volume is 17 years old.
const MAX_RANGE_ATTEMPTS: u64 = 256;
/// Separates the name from the ID in the name of a snapshot whose own name is taken.
const ALIAS_SEPARATOR: char = '~';
/// The separator and the digits of an ID.
const MAX_ALIAS_SUFFIX_BYTES: usize = 21;

/// The part of the header that concerns snapshots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SnapshotCounters {
    /// The last snapshot that was created, which is the stamp of each entry that is stored now.
    pub latest: SnapshotId,
    pub count: u64,
    /// At least the [`SnapshotRecord::subtree`] of each snapshot.
    pub max_subtree: SubtreeBound,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotRecord {
    snapshot_id: SnapshotId,
    name: Name,
    created: UnixTime,
    author: String,
    /// The directory, as it was.
    root: Entry,
    /// What the snapshot adds to each version and node number, all of which are below its ID.
    number_offset: u64,
    /// The path at which the directory was removed.
    removed_path: Option<VolumePath>,
    /// At least the most that an entry adds to the path of the directory, with `.snap` and an alias.
    subtree: SubtreeBound,
}

impl SnapshotRecord {
    fn get_site(&self) -> Site<'_> {
        self.removed_path.as_ref().map_or(Site::Directory(self.root.version), Site::RemovedPath)
    }

    fn build_name_key(&self) -> crate::keys::Key<SnapshotId> {
        keys::named_snapshots(self.get_site(), self.name.as_str()).with_number(self.snapshot_id.0)
    }
}

impl<T: Table> State<T> {
    fn get_snapshot(&self, snapshot_id: SnapshotId) -> Result<SnapshotRecord, StorageError> {
        self.get_required(&keys::snapshot(snapshot_id))
    }

    /// Returns the path of the directory whose `.snap` shows `record`.
    fn get_snapshot_directory(&self, record: &SnapshotRecord) -> Result<VolumePath> {
        let path = match &record.removed_path {
            None => self.find_node_path(NodeId(record.root.version.0))?,
            path => path.clone(),
        };
        Ok(path.ok_or(StorageError::Inconsistent("the directory of a snapshot has no name"))?)
    }

    /// Returns the sites of the snapshots that `directory`, a path from the root, shows.
    fn list_sites<'a>(&self, directory: &'a VolumePath) -> Result<Vec<Site<'a>>> {
        let current = self.find_current_entry(directory)?.filter(|it| it.1.entry.is_directory());
        let current = current.map(|(_, node)| Site::Directory(node.entry.version));
        Ok(current.into_iter().chain([Site::RemovedPath(directory)]).collect())
    }

    /// Returns the oldest snapshot at `sites` that was created as `name`.
    fn find_oldest_snapshot(&self, sites: &[Site], name: &str) -> Result<Option<SnapshotId>> {
        let mut snapshot_ids = Vec::new();
        for &site in sites {
            snapshot_ids.extend(self.get_first(keys::named_snapshots(site, name))?.map(|it| it.1));
        }
        Ok(snapshot_ids.into_iter().min())
    }

    /// Returns the snapshot at `sites` that has the name or the alias `name`.
    fn find_named_snapshot(&self, sites: &[Site], name: &str) -> Result<Option<SnapshotRecord>> {
        let record = match name.split_once(ALIAS_SEPARATOR) {
            None => self.find_oldest_snapshot(sites, name)?.map(|id| self.get_snapshot(id)),
            Some((name, number)) => {
                let Ok(number) = number.parse() else { return Ok(None) };
                let record = self.get(&keys::snapshot(SnapshotId(number)))?;
                record
                    .filter(|it| it.name.as_str() == name && sites.contains(&it.get_site()))
                    .map(Ok)
            }
        };
        Ok(record.transpose()?)
    }

    fn describe_snapshot(&self, record: &SnapshotRecord) -> Result<Snapshot> {
        let &SnapshotRecord { snapshot_id, ref name, created, ref author, .. } = record;
        let directory = self.get_snapshot_directory(record)?;
        let oldest = self.find_oldest_snapshot(&self.list_sites(&directory)?, name.as_str())?;
        let name = match oldest == Some(snapshot_id) {
            true => name.clone(),
            false => format!("{name}{ALIAS_SEPARATOR}{}", snapshot_id.0).try_into()?,
        };
        Ok(Snapshot { snapshot_id, directory, name, created, author: author.clone() })
    }

    /// Returns the snapshots that `directory`, a path from the root, shows, oldest first.
    fn list_directory_snapshots(&self, directory: &VolumePath) -> Result<Vec<SnapshotId>> {
        let mut snapshot_ids = Vec::new();
        for site in self.list_sites(directory)? {
            snapshot_ids.extend(self.list_values(keys::site_snapshots(site))?);
        }
        snapshot_ids.sort_unstable();
        Ok(snapshot_ids)
    }

    /// Lists the snapshots of `directory`, and of those below it if `is_recursive`, oldest first.
    pub fn list_snapshots(
        &self,
        directory: &VolumePath,
        is_recursive: bool,
        start_after: SnapshotId,
        limit: u32,
    ) -> Result<Page<Snapshot, SnapshotId>> {
        let directory = &*self.resolve_anchor(directory)?;
        let mut records = Vec::new();
        if is_recursive {
            for item in self.scan(keys::snapshots(), &keys::snapshot(start_after).bytes)? {
                let (key, record) = item?;
                if self.get_snapshot_directory(&record)?.strip_prefix(directory).is_some() {
                    records.push((key, record));
                }
            }
        } else {
            let snapshot_ids = self.list_directory_snapshots(directory)?.into_iter();
            for snapshot_id in snapshot_ids.filter(|&snapshot_id| snapshot_id > start_after) {
                records.push((keys::snapshot(snapshot_id), self.get_snapshot(snapshot_id)?));
            }
        }
        if records.is_empty() && start_after == SnapshotId::default() {
            self.resolve_directory(directory)?;
        }
        collect_page(records.into_iter().map(Ok), limit, |_, record| {
            Ok((record.snapshot_id, self.describe_snapshot(&record)?))
        })
    }

    /// Refuses to move the directory `source`, whose descendants are within `subtree`, to `destination`
    /// if a path in a snapshot that moves with it would exceed the limits, and so become unreadable.
    pub fn check_moved_snapshots(
        &self,
        source: &VolumePath,
        subtree: SubtreeBound,
        destination: &VolumePath,
    ) -> Result<()> {
        let SnapshotCounters { count, max_subtree, .. } = self.header.snapshots;
        let byte_count = destination.as_str().len() + subtree.byte_count + max_subtree.byte_count;
        let depth = destination.names().count() + subtree.depth + max_subtree.depth;
        if count == 0 || validate_path_size(byte_count, depth).is_ok() {
            return Ok(());
        }
        let records = self.list_values(keys::snapshots())?;
        for record in records.iter().filter(|record| record.removed_path.is_none()) {
            if let Some(relative_path) = self.get_snapshot_directory(record)?.strip_prefix(source) {
                let path = destination.join(relative_path)?;
                validate_path_size(
                    path.as_str().len() + record.subtree.byte_count,
                    path.names().count() + record.subtree.depth,
                )?;
            }
        }
        Ok(())
    }

    /// Returns a pseudorandom offset whose range no other snapshot overlaps. A number of a deleted
    /// snapshot, or of a lost log, is then as unlikely to denote another entry as a random one.
    fn select_number_offset(&self, snapshot_id: SnapshotId) -> Result<u64> {
        let offset_count = (u64::MAX - FIRST_RANGE_NUMBER).saturating_sub(snapshot_id.0);
        let volume_id = self.get_volume()?.volume_id;
        for attempt in (0..MAX_RANGE_ATTEMPTS).filter(|_| offset_count > 0) {
            let seed = [volume_id.0, snapshot_id.0.into(), attempt.into()].map(u128::to_le_bytes);
            let hash = blake3::hash(seed.as_flattened());
            let random = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"));
            let offset = FIRST_RANGE_NUMBER + random % offset_count;
            let next = self.find_next_range(offset)?;
            if next.is_none_or(|next| offset + snapshot_id.0 <= next.number_offset) {
                return Ok(offset);
            }
        }
        Err(IndexError::InvalidRequest("no numbers are left; delete a snapshot".into()).into())
    }

    /// Returns the first snapshot whose range ends after `number`.
    fn find_next_range(&self, number: u64) -> Result<Option<SnapshotRecord>, StorageError> {
        let mut ranges = self.scan(keys::range_ends(), &keys::range_end(number).bytes)?;
        ranges.next().map(|item| self.get_snapshot(item?.1)).transpose()
    }
}

impl WritableState<'_> {
    pub fn create_snapshot(&mut self, directory: &VolumePath, name: &Name) -> Result<Snapshot> {
        let name_bytes = name.as_str().len() as u64;
        check_limit("the length of a snapshot's name", name_bytes, MAX_SNAPSHOT_NAME_BYTES as u64)?;
        check_argument(
            !name.as_str().contains(ALIAS_SEPARATOR),
            "the name of a snapshot contains '~'",
        )?;
        let (location, mut node) = self.resolve_directory(directory)?;
        let path = location.path.join_snapshot(name)?;
        if self.find_entry(&path)?.is_some() {
            return Err(self.refuse(IndexError::AlreadyExists, &path));
        }
        let (byte_count, depth) =
            (path.as_str().len() + MAX_ALIAS_SUFFIX_BYTES, path.names().count());
        self.tighten_subtree_bound(&mut node, byte_count, depth)?;
        let (byte_count, depth) =
            (byte_count + node.subtree.byte_count, depth + node.subtree.depth);
        validate_path_size(byte_count, depth)?;
        let subtree = SubtreeBound {
            byte_count: byte_count - location.path.as_str().len(),
            depth: depth - location.ancestors.len(),
        };

        let snapshot_id = SnapshotId(self.header.allocate_id());
        let count = self.header.snapshots.count + 1;
        check_limit("the number of snapshots in the volume", count, MAX_SNAPSHOTS)?;
        let SubtreeBound { byte_count, depth } = self.header.snapshots.max_subtree;
        let max_subtree = SubtreeBound {
            byte_count: byte_count.max(subtree.byte_count),
            depth: depth.max(subtree.depth),
        };
        self.header.snapshots = SnapshotCounters { latest: snapshot_id, count, max_subtree };
        let record = SnapshotRecord {
            snapshot_id,
            name: name.clone(),
            created: self.header.wall_time,
            author: self.author.clone().unwrap_or_default(),
            root: node.entry,
            number_offset: self.select_number_offset(snapshot_id)?,
            removed_path: None,
            subtree,
        };
        self.put(keys::snapshot(snapshot_id), &record)?;
        self.put(record.build_name_key(), &snapshot_id)?;
        self.put(keys::root_snapshot(record.root.version, snapshot_id), &snapshot_id)?;
        self.put(keys::range_end(record.number_offset + snapshot_id.0), &snapshot_id)?;
        self.describe_snapshot(&record)
    }

    /// The snapshot is gone at once. Maintenance releases the entries that exceed the work budget.
    pub fn delete_snapshot(&mut self, directory: &VolumePath, name: &Name) -> Result<()> {
        let directory = self.resolve_anchor(directory)?;
        let Some(record) =
            self.find_named_snapshot(&self.list_sites(&directory)?, name.as_str())?
        else {
            return Err(self.refuse(IndexError::NotFound, &directory.join_snapshot(name)?));
        };
        let snapshot_id = record.snapshot_id;
        self.delete(keys::snapshot(snapshot_id))?;
        self.delete(record.build_name_key())?;
        self.delete(keys::root_snapshot(record.root.version, snapshot_id))?;
        self.delete(keys::range_end(record.number_offset + snapshot_id.0))?;
        self.header.snapshots.count -= 1;
        self.put(keys::deleted_snapshots().with_number(snapshot_id.0), &snapshot_id)?;
        self.release_deleted_snapshots()
    }

    /// Keeps the snapshots of `directory`, which is being removed, at its last `path`.
    pub fn detach_snapshots(&mut self, directory: VersionId, path: &VolumePath) -> Result<()> {
        if self.header.snapshots.count == 0 {
            return Ok(());
        }
        for snapshot_id in self.list_values(keys::site_snapshots(Site::Directory(directory)))? {
            let mut record = self.get_snapshot(snapshot_id)?;
            self.delete(record.build_name_key())?;
            record.removed_path = Some(path.clone());
            self.put(record.build_name_key(), &snapshot_id)?;
            self.put(keys::snapshot(snapshot_id), &record)?;
            self.spend_work(1);
        }
        Ok(())
    }
}
