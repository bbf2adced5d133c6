//! Which processes and files belong to the holders of an exclusive lock.
//!
//! A process can end or lose its parent before its file is committed, so its relation to the holders
//! is recorded when it opens or writes the file. All locks of the same processes share those records.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Once, OnceLock, Weak};

use heronfs_client::NodeLock;
use heronfs_proto::BootTime;
use parking_lot::Mutex;

use super::FileSystem;
use super::mappings::GroupWriteback;
use crate::inode::Inode;
use crate::processes::ProcessTable;

/// The relations of closed files are removed after this many records.
const PRUNE_INTERVAL: usize = 4096;
/// Beyond this many groups, a scan of the caller's descriptors costs less than a check of each holder.
const MAX_CHECKED_GROUP_COUNT: usize = 16;

/// One exclusive lock.
#[derive(Clone)]
pub(super) struct Holders {
    pub node_lock: Arc<NodeLock>,
    pub granted_at: BootTime,
    /// Their drafts have each store that they made under the lock.
    pub is_written_back: bool,
    /// The inode of the first grant.
    pub inode_number: u64,
    pub group: Arc<HolderGroup>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct HolderIds {
    /// The processes that took a lock or opened its descriptor, which their descendants can inherit.
    pub process_ids: BTreeSet<u32>,
    pub ancestor_ids: BTreeSet<u32>,
}

/// The processes of one or more exclusive locks.
pub(super) struct HolderGroup {
    pub ids: HolderIds,
    /// The [`Holders::inode_number`] of each lock.
    pub inode_numbers: Mutex<BTreeSet<u64>>,
    /// By the inode number of a file and the ID of a thread that can have changed it.
    relations: Mutex<BTreeMap<(u64, u32), Relation>>,
    /// Records the files that were open at the creation of the group.
    initial_scan: Once,
    /// Held during a writeback of the group's mappings.
    pub last_writeback: tokio::sync::Mutex<GroupWriteback>,
}

#[derive(Default)]
pub(super) struct HolderGroups {
    by_ids: HashMap<HolderIds, Weak<HolderGroup>>,
    /// The inode numbers and thread IDs of the writes that every group has recorded.
    recorded_writers: BTreeSet<(u64, u32)>,
    creation_count: u64,
}

/// How close a writer is to the holders of a lock.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Relation {
    Unrelated,
    /// Only a record: a holder may have its descriptor, whose stores through a mapping name no process.
    PossibleMapping,
    /// It may have passed its descriptors and mappings to a holder, or rely on a holder's lock.
    Ancestor,
    /// A holder, a descendant of one, or a process that `/proc` does not show.
    Holder,
}

/// The ancestors of each thread, which one request reads from `/proc` once.
pub(super) struct AncestryCache {
    processes: ProcessTable,
    by_thread: Mutex<HashMap<u32, Option<Arc<[u32]>>>>,
}

impl AncestryCache {
    pub(super) fn new(processes: ProcessTable) -> Self {
        Self { processes, by_thread: Mutex::default() }
    }

    fn list_ancestry(&self, thread_id: u32) -> Option<Arc<[u32]>> {
        let read_ancestry = || self.processes.list_ancestry(thread_id).map(Arc::from);
        self.by_thread.lock().entry(thread_id).or_insert_with(read_ancestry).clone()
    }
}

impl HolderGroups {
    pub(super) fn get_group(&mut self, ids: HolderIds) -> Arc<HolderGroup> {
        if let Some(group) = self.by_ids.get(&ids).and_then(Weak::upgrade) {
            return group;
        }
        let ((inode_numbers, relations, last_writeback), initial_scan) =
            (Default::default(), Once::new());
        let group = Arc::new(HolderGroup {
            ids: ids.clone(),
            inode_numbers,
            relations,
            initial_scan,
            last_writeback,
        });
        self.by_ids.retain(|_, group| group.strong_count() > 0);
        self.by_ids.insert(ids, Arc::downgrade(&group));
        self.recorded_writers.clear();
        self.creation_count += 1;
        group
    }

    fn list_groups(&self) -> Vec<Arc<HolderGroup>> {
        self.by_ids.values().filter_map(Weak::upgrade).collect()
    }
}

impl HolderGroup {
    /// Takes over the lock on `inode_number` from `previous`, which has fewer processes.
    pub(super) fn inherit_lock(&self, previous: &Self, inode_number: u64) {
        previous.inode_numbers.lock().remove(&inode_number);
        let inherited = previous.relations.lock().clone();
        let mut relations = self.relations.lock();
        for (key, relation) in inherited.into_iter().filter(|it| it.1 != Relation::Ancestor) {
            relations.entry(key).and_modify(|it| *it = relation.max(*it)).or_insert(relation);
        }
    }

    /// Returns `None` if `thread_id` is ending or has ended, and was no holder.
    fn find_relation(&self, ancestries: &AncestryCache, thread_id: u32) -> Option<Relation> {
        let is_holder = |id: &u32| self.ids.process_ids.contains(id);
        if thread_id == 0 || is_holder(&0) || is_holder(&thread_id) {
            return Some(Relation::Holder);
        }
        match ancestries.list_ancestry(thread_id) {
            Some(ids) if ids.iter().any(is_holder) => Some(Relation::Holder),
            Some(ids) if self.ids.ancestor_ids.contains(&ids[0]) => Some(Relation::Ancestor),
            Some(_) => Some(Relation::Unrelated),
            None => (!ancestries.processes.is_available()).then_some(Relation::Holder),
        }
    }

    /// Returns the closest relation among the writers of `inode`. If `counts_pages`, any page that a
    /// mapping can have modified counts as a write.
    pub(super) fn find_file_relation(
        &self,
        ancestries: &AncestryCache,
        inode: &Inode,
        counts_pages: bool,
    ) -> Relation {
        let (thread_ids, is_anonymous) = {
            let state = inode.lock_state();
            let is_anonymous = state.draft().is_some_and(|draft| draft.has_anonymous_writes)
                || (counts_pages && state.may_have_dirty_pages());
            (state.list_possible_writers(is_anonymous), is_anonymous)
        };
        let keys = (inode.number, 0)..=(inode.number, u32::MAX);
        let recorded = self.relations.lock().range(keys).map(|(_, &relation)| relation).max();
        let relations = thread_ids.into_iter().map(|id| self.find_relation(ancestries, id));
        match relations.fold(recorded, Option::max) {
            Some(Relation::PossibleMapping | Relation::Ancestor) if is_anonymous => {
                Relation::Holder
            }
            None | Some(Relation::PossibleMapping) => Relation::Unrelated,
            Some(relation) => relation,
        }
    }

    /// The descriptor of an ancestor counts only if it `is_mappable`. Its writes name their process.
    fn record_opener(&self, inode: &Inode, thread_id: u32, relation: Relation, is_mappable: bool) {
        let relation = match relation {
            Relation::Holder => relation,
            Relation::Ancestor if is_mappable => Relation::PossibleMapping,
            _ => return,
        };
        // The first write of that thread needs a record of its own.
        let thread_id = if relation == Relation::Holder { thread_id } else { u32::MAX };
        self.relations.lock().insert((inode.number, thread_id), relation);
    }
}

impl FileSystem {
    /// Returns each of `groups` to which `thread_id`, the caller of a request, is related. It also finds the
    /// orphans that keep a lock after the end of its holders, such as the `job` of `flock FILE sh -c 'job &'`.
    fn list_caller_relations(
        &self,
        groups: Vec<Arc<HolderGroup>>,
        thread_id: u32,
    ) -> Vec<(Arc<HolderGroup>, Relation)> {
        let (ancestries, open_numbers) = (AncestryCache::new(self.processes), OnceLock::new());
        let list_open_numbers = || {
            let process_ids = ancestries.list_ancestry(thread_id).unwrap_or_default();
            let numbers = process_ids.iter().flat_map(|&id| self.processes.iter_open_inodes(id));
            BTreeSet::from_iter(numbers)
        };
        let has_descriptor = |group: &HolderGroup| {
            let open_numbers = open_numbers.get_or_init(list_open_numbers);
            !group.inode_numbers.lock().is_disjoint(open_numbers)
        };
        let has_many_groups = groups.len() > MAX_CHECKED_GROUP_COUNT;
        let has_inherited_lock = |group: &HolderGroup| {
            (!has_many_groups || has_descriptor(group))
                && group.ids.process_ids.iter().all(|&id| ancestries.list_ancestry(id).is_none())
                && has_descriptor(group)
        };
        let relations = groups.into_iter().filter_map(|group| {
            let relation = match group.find_relation(&ancestries, thread_id) {
                Some(Relation::Holder) | None => Relation::Holder,
                Some(_) if has_inherited_lock(&group) => Relation::Holder,
                Some(Relation::Unrelated) => return None,
                Some(relation) => relation,
            };
            self.prune_relations(&group);
            Some((group, relation))
        });
        relations.collect()
    }

    /// Precedes a new record for `inode`. If all its changes are committed, removes the earlier ones.
    fn remove_finished_relations(&self, inode: &Inode) {
        let is_finished = {
            let state = inode.lock_state();
            state.draft().is_none() && !state.has_writers()
        };
        if is_finished {
            let keys = (inode.number, 0)..=(inode.number, u32::MAX);
            let groups = &mut self.locks.lock().holder_groups;
            groups.recorded_writers.extract_if(keys.clone(), |_| true).for_each(drop);
            for group in groups.list_groups() {
                group.relations.lock().extract_if(keys.clone(), |_, _| true).for_each(drop);
            }
        }
    }

    /// Accompanies an `open` of `inode` for writing by `thread_id`.
    pub(in crate::operations) fn record_open_under_locks(
        &self,
        inode: &Inode,
        thread_id: u32,
        is_readable: bool,
    ) {
        self.remove_finished_relations(inode);
        let groups = self.locks.lock().holder_groups.list_groups();
        for (group, relation) in self.list_caller_relations(groups, thread_id) {
            group.record_opener(inode, thread_id, relation, is_readable);
        }
    }

    /// Precedes a write or a truncation of `inode` by `thread_id`.
    pub(in crate::operations) fn record_write_under_locks(&self, inode: &Inode, thread_id: u32) {
        if self.locks.lock().fences.is_empty() {
            return;
        }
        self.remove_finished_relations(inode);
        let key = (inode.number, thread_id);
        let (groups, creation_count) = match &self.locks.lock().holder_groups {
            groups if groups.recorded_writers.contains(&key) => return,
            groups => (groups.list_groups(), groups.creation_count),
        };
        for (group, relation) in self.list_caller_relations(groups, thread_id) {
            group.relations.lock().entry(key).or_insert(relation);
        }
        let groups = &mut self.locks.lock().holder_groups;
        if groups.recorded_writers.len() >= PRUNE_INTERVAL {
            groups.recorded_writers.clear();
        }
        groups.recorded_writers.extend((groups.creation_count == creation_count).then_some(key));
    }

    /// Follows a grant to `group`.
    pub(super) fn record_open_files(&self, group: &HolderGroup) {
        group.initial_scan.call_once(|| {
            let ancestries = AncestryCache::new(self.processes);
            let inodes = self.lock_inodes().list_changing_inodes();
            for inode in inodes {
                let openers = {
                    let state = inode.lock_state();
                    let writers = state.iter_handles().filter(|(_, it)| it.is_writer());
                    Vec::from_iter(writers.map(|(_, it)| (it.opener_id, it.is_readable())))
                };
                for (thread_id, is_readable) in openers {
                    // An opener that has ended may have passed its mapping to a holder.
                    let relation =
                        group.find_relation(&ancestries, thread_id).unwrap_or(Relation::Ancestor);
                    group.record_opener(&inode, thread_id, relation, is_readable);
                }
            }
        });
    }

    fn prune_relations(&self, group: &HolderGroup) {
        if group.relations.lock().len() % PRUNE_INTERVAL == PRUNE_INTERVAL - 1 {
            let inodes = self.lock_inodes().list_changing_inodes();
            let numbers = BTreeSet::from_iter(inodes.iter().map(|inode| inode.number));
            group.relations.lock().retain(|(number, _), _| numbers.contains(number));
            self.locks.lock().holder_groups.recorded_writers.clear();
        }
    }
}
