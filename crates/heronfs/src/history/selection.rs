//! Decides which removals `undelete -r` undoes if the user gives no time.
//!
//! A [`CommandId`] identifies the batches of one `heronfs rm -r`. A mount and an S3 client remove
//! entry by entry, so only their pauses, and the ID that a mount gives `rm`, group those removals.
//! Where that permits more than one answer, the selection fails instead of guessing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use heronfs_client::has_same_content;
use heronfs_proto::index::{
    CommandId, NodeId, RenameRecord, RetiredEntry, RetirementCause, UnixTime,
};
use heronfs_proto::path::VolumePath;

use super::{Removals, iterate_ancestors};
use crate::spill::{SpillMap, SpillSet};

/// A pause of this length between two commands or single removals ends a sequence.
const MAX_PAUSE: Duration = Duration::from_secs(10);

/// Indexes in [`Removals`].
pub type Indexes = SpillSet<usize>;

/// Entries were written between the removals of the last sequence.
#[derive(Debug, PartialEq, Eq)]
pub struct AmbiguousRemoval {
    /// Each time at which the user's removal may have started, the earliest first, and the number
    /// of removals after it.
    pub candidates: Vec<(UnixTime, usize)>,
}

/// A recursive removal of one directory. Those without an ID count as one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Command {
    root: NodeId,
    id: Option<CommandId>,
}

/// Removals in the order of the index's log, with their commands.
struct RemovalLog<'a> {
    removals: &'a Removals,
    /// The directories that a command without an ID has removed from.
    unidentified_roots: BTreeSet<NodeId>,
    /// The indexes of the first and the last removal of each command.
    spans: BTreeMap<Command, RangeInclusive<usize>>,
    /// The index of the first removal of each `rm` on a mount.
    process_starts: SpillMap<u64, usize>,
}

fn get_root(removal: &RetiredEntry) -> Option<NodeId> {
    match removal.retirement.cause {
        RetirementCause::RecursiveRemoval(root) => Some(root),
        _ => None,
    }
}

/// A directory and its S3 marker are separate entries at one path.
fn get_key(removal: &RetiredEntry) -> (VolumePath, bool) {
    (removal.retirement.path.clone(), removal.retirement.is_marker)
}

/// Returns the last instant at which the entry of `removal` existed.
pub fn get_time_before(removal: &RetiredEntry) -> UnixTime {
    UnixTime(removal.retirement.time.0 - 1)
}

/// Returns whether no pause that ends a sequence lies between `earlier` and `later`.
pub fn is_within_pause(earlier: UnixTime, later: UnixTime) -> bool {
    later.measure_since(earlier) < MAX_PAUSE
}

/// Returns whether the entry of `removal` was committed after the removal `other`. A commit after
/// its own removal is from clocks that were wrong.
fn is_written_after(removal: &RetiredEntry, other: &RetiredEntry) -> bool {
    other.retirement.time < removal.entry.created
        && removal.entry.created <= removal.retirement.time
}

impl<'a> RemovalLog<'a> {
    fn new(removals: &'a Removals) -> Self {
        let unidentified = removals.iter().filter(|it| it.retirement.command_id.is_none());
        // `from_iter` would buffer every item.
        let mut unidentified_roots = BTreeSet::new();
        unidentified_roots.extend(unidentified.filter_map(|it| get_root(&it)));
        let mut log = Self {
            removals,
            unidentified_roots,
            spans: BTreeMap::new(),
            process_starts: SpillMap::default(),
        };
        for (index, removal) in removals.iter().enumerate() {
            if let Some(command) = log.get_command(&removal) {
                let span = log.spans.entry(command).or_insert(index..=index);
                *span = *span.start()..=index;
            } else if let Some(CommandId(id)) = removal.retirement.command_id
                && !log.process_starts.contains_key(&id)
            {
                log.process_starts.insert(&id, &index);
            }
        }
        log
    }

    fn get_removal(&self, index: usize) -> RetiredEntry {
        self.removals.get(index).expect("the index is that of a removal")
    }

    fn get_command(&self, removal: &RetiredEntry) -> Option<Command> {
        let root = get_root(removal)?;
        let id = removal.retirement.command_id.filter(|_| !self.unidentified_roots.contains(&root));
        Some(Command { root, id })
    }

    fn get_identified_command(&self, removal: &RetiredEntry) -> Option<Command> {
        self.get_command(removal).filter(|command| command.id.is_some())
    }

    /// Returns the index at which the last sequence of the removals before `end` starts.
    fn find_sequence_start(&self, end: usize) -> usize {
        let (mut start, mut next_time) = (end.saturating_sub(1), UnixTime::default());
        let mut removed_trees = SpillSet::default();
        for (index, removal) in self.removals.iter_before(end) {
            let RetiredEntry { entry, retirement, .. } = &removal;
            if index < start {
                // What was already missing when `rm -r` started is not part of its tree.
                if next_time.0.abs_diff(retirement.time.0) >= MAX_PAUSE.as_nanos() as u64
                    || iterate_ancestors(&retirement.path).any(|it| removed_trees.contains_key(&it))
                {
                    break;
                }
                start = index;
            }
            next_time = retirement.time;
            if let Some(command) = self.get_command(&removal) {
                start = start.min(*self.spans[&command].start());
                removed_trees.extend(entry.is_directory().then(|| (retirement.path.clone(), ())));
            } else if let Some(CommandId(id)) = retirement.command_id {
                start = start.min(self.process_starts.get(&id).unwrap_or(start));
            }
        }
        start
    }

    /// Returns the indexes to restore for all identified commands of the `roots`. An interrupted
    /// command and its repeat have one root.
    ///
    /// At each path, the first removal of a command has the user's file, and later ones have what a
    /// running job has created again. The last command has the newest. A path that was filled again
    /// and then emptied otherwise, before a later command, was no longer part of the tree.
    fn select_from_commands(&self, roots: &BTreeSet<NodeId>, renames: &[RenameRecord]) -> Indexes {
        if roots.is_empty() {
            return Indexes::default();
        }
        // Each value has the index of a removal and the end of its command.
        let mut selected = SpillMap::<_, (usize, usize)>::default();
        let mut other_removals = SpillMap::default();
        for (index, removal) in self.removals.iter().enumerate() {
            match self.get_identified_command(&removal).filter(|it| roots.contains(&it.root)) {
                Some(command) => {
                    let (key, span) = ((command.root.0, get_key(&removal)), &self.spans[&command]);
                    // Commands that overlap act as one.
                    if let Some(previous) = selected.insert(&key, &(index, *span.end()))
                        && previous.1 >= *span.start()
                    {
                        selected.insert(&key, &previous);
                    }
                }
                None => drop(other_removals.insert(&get_key(&removal), &index)),
            }
        }
        let renames = BTreeMap::from_iter(renames.iter().map(|it| (&it.source, it.get_order())));
        let mut last_indexes = BTreeMap::new();
        for (command, span) in &self.spans {
            let last = last_indexes.entry(command.root.0).or_insert(*span.end());
            *last = *span.end().max(last);
        }
        let is_emptied_later = |key: &(VolumePath, bool), end: usize, last: usize| {
            let get_orders =
                || self.get_removal(end).get_order()..self.get_removal(last).get_order();
            end < last
                && (other_removals.get(key).is_some_and(|other| (end..last).contains(&other))
                    || renames.get(&key.0).is_some_and(|order| get_orders().contains(order)))
        };
        Indexes::from_keys(selected.into_items().filter_map(|((root, key), (index, end))| {
            (!is_emptied_later(&key, end, last_indexes[&root])).then_some(index)
        }))
    }

    /// Returns the indexes from `start` on that have no command ID, without the temporary files that
    /// a job has created and removed while an identified command was running.
    fn select_unidentified(&self, start: usize) -> impl Iterator<Item = usize> {
        let mut running: Option<&RangeInclusive<usize>> = None;
        let is_selected = move |(index, removal): &(usize, RetiredEntry)| {
            running = running.filter(|span| span.contains(index));
            if let Some(command) = self.get_identified_command(removal) {
                running.get_or_insert(&self.spans[&command]);
                return false;
            }
            running.is_none_or(|span| !is_written_after(removal, &self.get_removal(*span.start())))
        };
        self.removals.iter_range(start..self.removals.len()).filter(is_selected).map(|it| it.0)
    }

    /// Drops the first of `indexes` while a rename has filled its path again. That is a replacement,
    /// and disk format 2 recorded each replacement so.
    fn skip_replacements(&self, indexes: &mut Indexes) {
        let last_indexes = SpillMap::from_iter(
            self.removals.iter_selected(indexes).map(|(index, it)| (get_key(&it), index)),
        );
        let is_replaced = |(index, removal): &(usize, RetiredEntry)| {
            let last = last_indexes.get(&get_key(removal)).expect("each path has a last removal");
            last != *index && !is_written_after(&self.get_removal(last), removal)
        };
        let replaced = self.removals.iter_selected(indexes).take_while(is_replaced);
        for (index, ()) in Indexes::from_keys(replaced.map(|it| it.0)).into_items() {
            indexes.remove(&index);
        }
    }

    /// Returns the indexes at which another removal may start within `indexes`.
    fn find_divisions(&self, indexes: &Indexes) -> BTreeSet<usize> {
        let get_tree = |it: &_| self.get_identified_command(it).map(|command| command.root);
        let (mut divisions, mut earlier_removals) = (BTreeSet::new(), SpillMap::default());
        let Some((_, first)) = self.removals.iter_selected(indexes).next() else {
            return divisions;
        };
        let mut sorted_indexes = None;
        for (index, removal) in self.removals.iter_selected(indexes) {
            let is_divided = match earlier_removals.insert(&get_key(&removal), &index) {
                // A restored file that is removed again leaves no choice.
                Some(earlier) => {
                    !has_same_content(&self.get_removal(earlier).entry, &removal.entry)
                }
                None if get_tree(&removal).is_some() && get_tree(&removal) == get_tree(&first) => {
                    false
                }
                None => is_written_after(&removal, &first),
            };
            if is_divided {
                let indexes: &Vec<_> =
                    sorted_indexes.get_or_insert_with(|| indexes.iter().map(|it| it.0).collect());
                let is_earlier =
                    |it: &usize| *it < index && is_written_after(&removal, &self.get_removal(*it));
                let position = indexes.partition_point(is_earlier);
                divisions.insert(if position == 0 { index } else { indexes[position] });
            }
        }
        divisions
    }
}

/// Returns the index at which the last sequence of the `removals` before `end` starts.
pub fn find_sequence_start(removals: &Removals, end: usize) -> usize {
    if end == 0 { 0 } else { RemovalLog::new(removals).find_sequence_start(end) }
}

/// Returns the indexes of the `removals` to undo: the last sequence, and the interrupted commands that
/// it has completed. If a path occurs twice, both have the same content. `renames` are sorted by their
/// order.
pub fn select_last_removal(
    removals: &Removals,
    renames: &[RenameRecord],
) -> Result<Indexes, AmbiguousRemoval> {
    let log = RemovalLog::new(removals);
    let start = log.find_sequence_start(removals.len());
    let commands = log.spans.iter().filter(|(it, span)| it.id.is_some() && *span.end() >= start);
    let mut indexes = log.select_from_commands(&commands.map(|it| it.0.root).collect(), renames);
    indexes.extend(log.select_unidentified(start).map(|index| (index, ())));
    log.skip_replacements(&mut indexes);
    let divisions = log.find_divisions(&indexes);
    if divisions.is_empty() {
        return Ok(indexes);
    }
    let describe_start = |index| (get_time_before(&log.get_removal(index)), removals.len() - index);
    let first = indexes.iter().next().map(|it| it.0);
    let mut candidates = Vec::from_iter(first.into_iter().chain(divisions).map(describe_start));
    candidates.dedup_by_key(|(time, _)| *time);
    Err(AmbiguousRemoval { candidates })
}

#[cfg(test)]
mod tests;
