//! The inodes that the kernel knows, by number, by node and by name.
//!
//! Another client's replacement of a file gets an inode of its own, so the page cache never mixes
//! versions. Only the grant of a file lock moves an inode to such a replacement.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use fuser::Errno;
use heronfs_client::{Entry, Name, NodeId, RemotePath, VersionId};
use heronfs_proto::index::UnixTime;
use heronfs_proto::{BootTime, RingKey};

use crate::errno::Result;
use crate::inode::{Inode, OutputSink};
use crate::inode_state::{Creation, InodeState, build_placeholder};

/// The inode of the mount point. It is in the table only if a directory is mounted, and not all volumes.
pub(crate) const ROOT_INODE: u64 = 1;
/// Set in every other inode number, so that it differs from those of local file systems.
const INODE_MARKER: u64 = 1 << 62;
/// Set in a second number of an inode, which the kernel takes for another file.
pub(crate) const ALIAS_MARKER: u64 = 1 << 61;
/// Beyond this many nodes, a forgotten inode gets its derived number at the next lookup.
const MAX_REMEMBERED_NODES: usize = 1 << 20;
/// A directory keeps its inode under a new name if no lookup has found the old one for this long.
const DIRECTORY_RENAME_WINDOW: Duration = Duration::from_secs(10);
/// Outdated locations can form a cycle, so a walk towards the root has at most this many steps.
const MAX_ANCESTOR_COUNT: usize = 1024;

/// A name in the directory whose inode number is `parent`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Location {
    pub parent: u64,
    pub name: String,
}

pub(crate) struct InodeRecord {
    pub inode: Arc<Inode>,
    /// Where the kernel last saw it. No operation is directed by it.
    pub location: Location,
    lookup_count: u64,
    looked_up_at: BootTime,
    /// Before a lookup last found it under a new name, it had the old one at this time.
    renamed_after: Option<BootTime>,
}

/// The inode that a lookup of a node returns.
struct NodeRecord {
    inode_number: u64,
    /// The first version that the inode's known version extends.
    append_base: VersionId,
}

/// The kernel bounds the number of inodes: it forgets unused ones under memory pressure.
pub(crate) struct InodeTable {
    output_sink: OutputSink,
    records: HashMap<u64, InodeRecord>,
    /// A record outlasts its inode if the number cannot be derived from the entry.
    nodes: HashMap<(Name, NodeId), NodeRecord>,
    /// The numbers of the inodes that belong to a node, but are not the one in `nodes`.
    displaced: BTreeSet<(NodeId, u64)>,
    names: HashMap<Location, u64>,
    /// The files that await their first commit.
    new_files: BTreeMap<Location, Arc<Inode>>,
    /// By number, the inodes that have a writer or a draft, and some that have had one.
    written: HashMap<u64, Arc<Inode>>,
    /// By number, the inodes that have a readable handle, and some that have had one.
    read: HashMap<u64, Arc<Inode>>,
}

/// Returns the number that the versions from `append_base` on have on mounts that did not write it.
pub(crate) fn derive_inode_number(volume: &Name, append_base: VersionId) -> u64 {
    let key = RingKey::from_parts(&[&append_base.0.to_le_bytes(), volume.as_str().as_bytes()]);
    key.0 >> 4 | INODE_MARKER
}

impl InodeTable {
    pub(crate) fn new(output_sink: OutputSink) -> Self {
        let (records, nodes, displaced, names, new_files, written, read) = Default::default();
        Self { output_sink, records, nodes, displaced, names, new_files, written, read }
    }
    pub(crate) fn get_inode(&self, number: u64) -> Result<Arc<Inode>> {
        Ok(self.records.get(&(number & !ALIAS_MARKER)).ok_or(Errno::ESTALE)?.inode.clone())
    }

    pub(crate) fn get_location(&self, number: u64) -> Result<Location> {
        Ok(self.records.get(&number).ok_or(Errno::ESTALE)?.location.clone())
    }

    /// Returns the inode of the node of `entry`, which may have another version.
    pub(crate) fn find_by_node(&self, volume: &Name, entry: &Entry) -> Option<Arc<Inode>> {
        self.get_inode(self.nodes.get(&(volume.clone(), entry.node_id()))?.inode_number).ok()
    }

    /// Returns the result of the last lookup of `location`.
    pub(crate) fn find_by_name(&self, location: &Location) -> Option<Arc<Inode>> {
        self.get_inode(*self.names.get(location)?).ok()
    }

    pub(crate) fn find_new_file(&self, location: &Location) -> Option<Arc<Inode>> {
        self.new_files.get(location).cloned()
    }

    /// Returns the files in the directory `parent` that await their first commit, by name.
    pub(crate) fn list_new_files(&self, parent: u64) -> BTreeMap<String, Arc<Inode>> {
        let files = self.new_files.range(Location { parent, name: String::new() }..);
        let children = files.take_while(|(location, _)| location.parent == parent);
        children.map(|(location, inode)| (location.name.clone(), inode.clone())).collect()
    }

    pub(crate) fn list_inodes(&self, is_selected: impl Fn(&InodeState) -> bool) -> Vec<Arc<Inode>> {
        let inodes = self.records.values().map(|record| &record.inode);
        inodes.filter(|inode| is_selected(&inode.lock_state())).cloned().collect()
    }

    /// Follows an `open` of `inode`.
    pub(crate) fn record_open(&mut self, inode: &Arc<Inode>, is_readable: bool, is_writer: bool) {
        self.read.extend(is_readable.then(|| (inode.number, inode.clone())));
        self.written.extend(is_writer.then(|| (inode.number, inode.clone())));
    }

    /// Returns the inodes that were opened for writing, and still have a writer, a draft, or a mapping
    /// that has lost stores.
    pub(crate) fn list_changing_inodes(&mut self) -> Vec<Arc<Inode>> {
        self.written.retain(|_, inode| {
            let state = inode.lock_state();
            state.draft().is_some()
                || state.has_writers()
                || (state.kernel_cache().rename_error.is_some() && state.has_failed_mapping())
        });
        self.written.values().cloned().collect()
    }

    /// Returns the inodes that have a readable handle.
    pub(crate) fn list_read_inodes(&mut self) -> Vec<Arc<Inode>> {
        self.read.retain(|_, inode| inode.lock_state().has_readers());
        self.read.values().cloned().collect()
    }

    /// Returns whether the kernel last saw the inode `number` below the directory `ancestor`.
    pub(crate) fn is_below(&self, number: u64, ancestor: u64) -> bool {
        self.iter_ancestors(number).any(|record| record.location.parent == ancestor)
    }

    /// Returns whether the kernel has the inode `number` at `path`, and has dropped none of those names.
    pub(crate) fn has_linked_path(&self, number: u64, path: &str) -> bool {
        let is_linked =
            |record: &InodeRecord| self.names.get(&record.location) == Some(&record.inode.number);
        self.iter_ancestors(number).all(is_linked) && self.describe_path(number) == path
    }

    /// Returns the record of the inode `number`, and then those of its ancestors.
    fn iter_ancestors(&self, number: u64) -> impl Iterator<Item = &InodeRecord> {
        let find_parent = |record: &&InodeRecord| self.records.get(&record.location.parent);
        std::iter::successors(self.records.get(&number), find_parent).take(MAX_ANCESTOR_COUNT)
    }

    /// Returns the number that a lookup would give to `entry`, unless that conflicts with a draft.
    pub(crate) fn predict_number(&self, volume: &Name, entry: &Entry) -> u64 {
        let append_base = entry.node_state().append_base;
        match self.nodes.get(&(volume.clone(), entry.node_id())) {
            Some(node) if node.append_base >= append_base => node.inode_number,
            _ => derive_inode_number(volume, append_base),
        }
    }

    /// Creates an inode for `entry`, which later lookups of its node return.
    pub(crate) fn insert_entry(
        &mut self,
        volume: &Name,
        entry: Entry,
        validated_at: BootTime,
    ) -> Arc<Inode> {
        let inode_number = self.find_unused_number(self.predict_number(volume, &entry));
        self.set_node_record(volume, &entry, inode_number);
        let state = InodeState::new(BootTime::now(), entry, validated_at, None);
        Inode::new(inode_number, volume.clone(), state, self.output_sink.clone())
    }

    /// Makes the directory `entry` at `path` the inode of the mount point, which is never forgotten.
    pub(crate) fn insert_root(&mut self, path: &RemotePath, entry: Entry, validated_at: BootTime) {
        self.set_node_record(&path.volume, &entry, ROOT_INODE);
        let state = InodeState::new(BootTime::now(), entry, validated_at, None);
        let inode = Inode::new(ROOT_INODE, path.volume.clone(), state, self.output_sink.clone());
        // With this name, `describe_path` returns remote paths.
        let location = Location { parent: 0, name: path.to_string().split_off(1) };
        self.count_lookup(inode, &location).lookup_count = u64::MAX / 2;
    }

    /// Creates an inode for a file that has no node yet.
    pub(crate) fn insert_new_file(&mut self, creation: Creation, mode: u32) -> Arc<Inode> {
        let number = self.find_unused_number(rand::random::<u64>() >> 4 | INODE_MARKER);
        let (volume, location, now) =
            (creation.path.volume.clone(), creation.location.clone(), BootTime::now());
        let state =
            InodeState::new(now, build_placeholder(mode, UnixTime::now()), now, Some(creation));
        let inode = Inode::new(number, volume, state, self.output_sink.clone());
        self.new_files.insert(location, inode.clone());
        inode
    }

    fn find_unused_number(&self, mut number: u64) -> u64 {
        while self.records.contains_key(&number) {
            number += 1;
        }
        number
    }

    /// Records that the new file `inode` was committed or abandoned.
    pub(crate) fn remove_new_file(&mut self, inode: &Inode, location: &Location) {
        if self.new_files.get(location).is_some_and(|other| other.number == inode.number) {
            self.new_files.remove(location);
        }
    }

    /// Makes `inode` the result of lookups of `entry`, unless another inode follows that version.
    pub(crate) fn assign_node(&mut self, inode: &Inode, entry: &Entry) {
        let key = (inode.volume.clone(), entry.node_id());
        let append_base = entry.node_state().append_base;
        if self.nodes.get(&key).is_none_or(|node| node.append_base < append_base) {
            self.set_node_record(&inode.volume, entry, inode.number);
        } else if self.nodes[&key].inode_number != inode.number {
            self.record_displacement(entry.node_id(), inode.number);
        }
    }

    /// Makes `inode`, which has the current version, the result of lookups of its node.
    pub(crate) fn prefer_inode(&mut self, inode: &Inode) {
        let state = inode.lock_state();
        if state.can_be_preferred() {
            self.set_node_record(&inode.volume, state.entry(), inode.number);
        }
    }

    fn set_node_record(&mut self, volume: &Name, entry: &Entry, inode_number: u64) {
        let node = NodeRecord { inode_number, append_base: entry.node_state().append_base };
        let previous = self.nodes.insert((volume.clone(), entry.node_id()), node);
        if let Some(previous) = previous.filter(|node| node.inode_number != inode_number) {
            self.record_displacement(entry.node_id(), previous.inode_number);
        }
    }

    fn record_displacement(&mut self, node_id: NodeId, number: u64) {
        if self.records.contains_key(&number) {
            self.displaced.insert((node_id, number));
        }
    }

    /// Returns the open inodes of a node, those with the oldest changes first.
    pub(crate) fn list_open_inodes(&self, volume: &Name, node_id: NodeId) -> Vec<Arc<Inode>> {
        let displaced = self.displaced.range((node_id, 0)..=(node_id, u64::MAX));
        let current = self.nodes.get(&(volume.clone(), node_id));
        let numbers = displaced.map(|&(_, number)| number).chain(current.map(|it| it.inode_number));
        let numbers = BTreeSet::from_iter(numbers).into_iter();
        let mut inodes = Vec::from_iter(numbers.filter_map(|number| self.get_inode(number).ok()));
        inodes.retain(|inode| inode.volume == *volume && inode.lock_state().is_open());
        inodes.sort_by_cached_key(|inode| inode.lock_state().draft().map(|it| it.changed_at));
        inodes
    }

    /// Returns `inode` and the other inodes of its node that are open.
    pub(crate) fn list_inodes_of_node(&self, inode: &Arc<Inode>) -> Vec<Arc<Inode>> {
        let node_id = inode.lock_state().entry().node_id();
        let mut inodes = self.list_open_inodes(&inode.volume, node_id);
        if !inodes.iter().any(|other| Arc::ptr_eq(other, inode)) {
            inodes.push(inode.clone());
        }
        inodes
    }

    /// Ensures that no lookup of `node_id` returns `inode`.
    pub(crate) fn detach_node(&mut self, inode: &Inode, node_id: NodeId) {
        let key = (inode.volume.clone(), node_id);
        if self.nodes.get(&key).is_some_and(|node| node.inode_number == inode.number) {
            self.nodes.remove(&key);
        }
        self.record_displacement(node_id, inode.number);
    }

    /// Counts a reply that gives the kernel a reference to `inode` at `location`.
    pub(crate) fn count_lookup(
        &mut self,
        inode: Arc<Inode>,
        location: &Location,
    ) -> &mut InodeRecord {
        let number = inode.number;
        if let Some(record) = self.records.get_mut(&number).filter(|it| it.location != *location) {
            record.renamed_after = Some(record.looked_up_at);
        }
        self.move_inode(number, location);
        let record = self.records.entry(number).or_insert_with(|| InodeRecord {
            inode,
            location: location.clone(),

            lookup_count: 0,
            looked_up_at: BootTime::ZERO,
            renamed_after: None,
        });
        record.looked_up_at = BootTime::now();
        record.lookup_count += 1;
        record
    }

    /// Returns whether a system call that looks up `location` at `now` may have found `inode` under
    /// another name. The kernel completes a rename between two names of one inode by itself.
    pub(crate) fn may_have_other_name(
        &self,
        now: BootTime,
        inode: &Inode,
        location: &Location,
    ) -> bool {
        let Some(record) = self.records.get(&inode.number) else { return false };
        let is_moved = record.location != *location;
        let other_lookup = if is_moved { Some(record.looked_up_at) } else { record.renamed_after };
        other_lookup
            .is_some_and(|time| !inode.is_directory() || now - time < DIRECTORY_RENAME_WINDOW)
    }

    /// Counts a reference to the inode `number` under a name that is not its location, if it exists.
    pub(crate) fn add_lookup(&mut self, number: u64) -> Option<()> {
        self.records.get_mut(&number).map(|record| record.lookup_count += 1)
    }

    /// Records that the kernel sees the inode `number` at `location`.
    pub(crate) fn move_inode(&mut self, number: u64, location: &Location) {
        if self.names.get(location) != Some(&number) {
            self.remove_name(number);
            self.names.insert(location.clone(), number);
            self.records.entry(number).and_modify(|record| record.location = location.clone());
        }
    }

    pub(crate) fn remove_name(&mut self, number: u64) {
        if let Some(record) = self.records.get(&number)
            && self.names.get(&record.location) == Some(&number)
        {
            self.names.remove(&record.location);
        }
    }

    pub(crate) fn forget_lookups(&mut self, number: u64, lookup_count: u64) {
        let number = number & !ALIAS_MARKER;
        let Some(record) = self.records.get_mut(&number) else { return };
        record.lookup_count = record.lookup_count.saturating_sub(lookup_count);
        if record.lookup_count > 0 {
            return;
        }
        let inode = record.inode.clone();
        self.remove_name(number);
        self.records.remove(&number);
        self.written.remove(&number);
        self.read.remove(&number);
        let state = inode.lock_state();
        self.displaced.remove(&(state.entry().node_id(), number));
        let derived_number =
            derive_inode_number(&inode.volume, state.entry().node_state().append_base);
        if state.is_unlinked()
            || number == derived_number
            || self.nodes.len() > MAX_REMEMBERED_NODES
        {
            self.detach_node(&inode, state.entry().node_id());
        }
    }

    /// Returns the last known remote path of the inode `number`.
    pub(crate) fn describe_path(&self, number: u64) -> String {
        self.iter_ancestors(number)
            .fold(String::new(), |path, record| format!("/{}{path}", record.location.name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_entry(version: u64) -> Entry {
        Entry { version: VersionId(version), ..build_placeholder(0o644, UnixTime(0)) }
    }

    fn build_location(name: &str) -> Location {
        Location { parent: ROOT_INODE, name: name.to_owned() }
    }

    #[test]
    fn inode_with_a_derived_number_leaves_no_record() {
        let (mut table, volume) = (InodeTable::new(Arc::new(|_, _| {})), "v".parse().unwrap());
        let inode = table.insert_entry(&volume, build_entry(2), BootTime::ZERO);
        table.count_lookup(inode.clone(), &build_location("a"));
        table.count_lookup(inode.clone(), &build_location("b"));
        assert!(table.find_by_name(&build_location("a")).is_none());
        table.forget_lookups(inode.number | ALIAS_MARKER, 1);
        assert_eq!(table.describe_path(inode.number), "/b");
        table.forget_lookups(inode.number, 1);
        assert!(table.records.is_empty() && table.names.is_empty() && table.nodes.is_empty());
        assert_eq!(table.predict_number(&volume, &build_entry(2)), inode.number);
    }

    #[test]
    fn new_file_keeps_its_number_after_the_kernel_forgets_it() {
        let (mut table, location) = (InodeTable::new(Arc::new(|_, _| {})), build_location("a"));
        let path = "/v/a".parse().unwrap();
        let creation = Creation { location: location.clone(), path, reservation: None };
        let inode = table.insert_new_file(creation, 0o644);
        table.count_lookup(inode.clone(), &location);
        inode.lock_state().finish_creation(build_entry(2), BootTime::ZERO, true);
        table.assign_node(&inode, &build_entry(2));
        table.forget_lookups(inode.number, 1);
        let successor = table.insert_entry(&inode.volume, build_entry(2), BootTime::ZERO);
        assert_eq!(successor.number, inode.number);
    }
}
