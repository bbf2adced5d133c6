//! Which processes and files belong to the holders of an exclusive lock.
//!
//! A process can end or lose its parent before its file is committed, so its relation to the holders
//! is recorded when it opens or writes the file.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use heronfs_client::NodeLock;
use heronfs_proto::BootTime;
use parking_lot::Mutex;

use super::FileSystem;
use crate::inode::Inode;
use crate::processes::ProcessTable;

/// The relations of closed files are removed after this many records.
const PRUNE_INTERVAL: usize = 4096;

#[derive(Clone)]
pub(super) struct Holders {
    pub processes: ProcessTable,
    pub node_lock: Arc<NodeLock>,
    pub granted_at: BootTime,
    /// Their drafts have each store that they made under the lock.
    pub is_written_back: bool,
    /// The inode of the first grant.
    pub inode_number: u64,
    /// The processes that took a lock or opened its descriptor, which their descendants can inherit.
    pub process_ids: BTreeSet<u32>,
    pub ancestor_ids: BTreeSet<u32>,
    /// By the inode number of a file and the ID of a thread that can have changed it.
    pub relations: Arc<Mutex<BTreeMap<(u64, u32), Relation>>>,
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

impl Holders {
    /// Returns holders without a process, whose grant through `inode_number` is now.
    pub(super) fn new(
        processes: ProcessTable,
        node_lock: Arc<NodeLock>,
        inode_number: u64,
    ) -> Self {
        let (process_ids, ancestor_ids, relations) = Default::default();
        let (granted_at, is_written_back) = (BootTime::now(), false);
        Self {
            processes,
            node_lock,
            granted_at,
            is_written_back,
            inode_number,
            process_ids,
            ancestor_ids,
            relations,
        }
    }

    /// Returns `None` if `thread_id` is ending or has ended, and was no holder.
    fn find_relation(&self, thread_id: u32) -> Option<Relation> {
        let is_holder = |id: &u32| self.process_ids.contains(id);
        if thread_id == 0 || is_holder(&0) || is_holder(&thread_id) {
            return Some(Relation::Holder);
        }
        match self.processes.list_ancestry(thread_id) {
            Some(ids) if ids.iter().any(is_holder) => Some(Relation::Holder),
            Some(ids) if self.ancestor_ids.contains(&ids[0]) => Some(Relation::Ancestor),
            Some(_) => Some(Relation::Unrelated),
            None => (!self.processes.is_available()).then_some(Relation::Holder),
        }
    }

    /// Like [`Self::find_relation`], for the thread of a request. It also finds the orphans that keep
    /// the lock after the end of the holders, such as the `job` of `flock FILE sh -c 'job &'`.
    fn find_caller_relation(&self, thread_id: u32) -> Relation {
        let relation = self.find_relation(thread_id).unwrap_or(Relation::Holder);
        let has_descriptor =
            |id| self.processes.iter_open_inodes(id).any(|number| number == self.inode_number);
        let has_inherited_lock = relation < Relation::Holder
            && self.process_ids.iter().all(|&id| self.processes.list_ancestry(id).is_none())
            && self.processes.list_ancestry(thread_id).into_iter().flatten().any(has_descriptor);
        if has_inherited_lock { Relation::Holder } else { relation }
    }

    /// Returns the closest relation among the writers of `inode`. If `counts_pages`, any page that a
    /// mapping can have modified counts as a write.
    pub(super) fn find_file_relation(&self, inode: &Inode, counts_pages: bool) -> Relation {
        let (thread_ids, is_anonymous) = {
            let state = inode.lock_state();
            let is_anonymous = state.draft().is_some_and(|draft| draft.has_anonymous_writes)
                || (counts_pages && state.may_have_dirty_pages());
            (state.list_possible_writers(is_anonymous), is_anonymous)
        };
        let keys = (inode.number, 0)..=(inode.number, u32::MAX);
        let recorded = self.relations.lock().range(keys).map(|(_, &relation)| relation).max();
        match thread_ids.into_iter().map(|id| self.find_relation(id)).fold(recorded, Option::max) {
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

    /// Precedes a new record for `inode`. If all its changes are committed, removes the earlier ones.
    fn remove_finished_relations(&self, inode: &Inode) {
        let is_finished = {
            let state = inode.lock_state();
            state.draft().is_none() && !state.has_writers()
        };
        if is_finished {
            let keys = (inode.number, 0)..=(inode.number, u32::MAX);
            self.relations.lock().extract_if(keys, |_, _| true).for_each(drop);
        }
    }
}

impl FileSystem {
    /// Accompanies an `open` of `inode` for writing by `thread_id`.
    pub(in crate::operations) fn record_open_under_locks(
        &self,
        inode: &Inode,
        thread_id: u32,
        is_readable: bool,
    ) {
        for holders in self.list_holders(|_| true) {
            holders.remove_finished_relations(inode);
            self.prune_relations(&holders);
            let relation = holders.find_caller_relation(thread_id);
            holders.record_opener(inode, thread_id, relation, is_readable);
        }
    }

    /// Precedes a write or a truncation of `inode` by `thread_id`.
    pub(in crate::operations) fn record_write_under_locks(&self, inode: &Inode, thread_id: u32) {
        let key = (inode.number, thread_id);
        for holders in self.list_holders(|_| true) {
            holders.remove_finished_relations(inode);
            if !holders.relations.lock().contains_key(&key) {
                self.prune_relations(&holders);
                let relation = holders.find_caller_relation(thread_id);
                holders.relations.lock().insert(key, relation);
            }
        }
    }

    /// Follows a grant that adds a process to `holders`.
    pub(super) fn record_open_files(&self, holders: &Holders) {
        holders
            .relations
            .lock()
            .retain(|_, relation| !matches!(relation, Relation::Unrelated | Relation::Ancestor));
        let inodes = self.lock_inodes().list_changing_inodes();
        for inode in inodes {
            let openers = {
                let state = inode.lock_state();
                let writers = state.iter_handles().map(|(_, it)| it).filter(|it| it.is_writer());
                Vec::from_iter(writers.map(|handle| (handle.opener_id, handle.is_readable())))
            };
            for (thread_id, is_readable) in openers {
                // An opener that has ended may have passed its mapping to a holder.
                let relation = holders.find_relation(thread_id).unwrap_or(Relation::Ancestor);
                holders.record_opener(&inode, thread_id, relation, is_readable);
            }
        }
    }

    fn prune_relations(&self, holders: &Holders) {
        if holders.relations.lock().len() % PRUNE_INTERVAL == PRUNE_INTERVAL - 1 {
            let inodes = self.lock_inodes().list_changing_inodes();
            let numbers = BTreeSet::from_iter(inodes.iter().map(|inode| inode.number));
            holders.relations.lock().retain(|(number, _), _| numbers.contains(number));
        }
    }
}
