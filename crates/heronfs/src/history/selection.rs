//! Decides which removals `undelete -r` undoes if the user gives no time.
//!
//! A [`CommandId`] identifies the batches of one `heronfs rm -r`. A mount and an S3 client remove
//! entry by entry, so only their pauses group those removals. Where that permits more than one
//! answer, the selection fails instead of guessing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use heronfs_client::has_same_content;
use heronfs_proto::index::{
    CommandId, NodeId, RenameRecord, RetiredEntry, RetirementCause, UnixTime,
};
use heronfs_proto::path::VolumePath;

use super::iterate_ancestors;

/// A pause of this length between two commands or single removals ends a sequence.
const MAX_PAUSE: Duration = Duration::from_secs(10);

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
    removals: &'a [RetiredEntry],
    commands: Vec<Option<Command>>,
    /// The indexes of the first and the last removal of each command.
    spans: BTreeMap<Command, RangeInclusive<usize>>,
}

fn get_root(removal: &RetiredEntry) -> Option<NodeId> {
    match removal.retirement.cause {
        RetirementCause::RecursiveRemoval(root) => Some(root),
        _ => None,
    }
}

/// A directory and its S3 marker are separate entries at one path.
fn get_key(removal: &RetiredEntry) -> (&VolumePath, bool) {
    (&removal.retirement.path, removal.retirement.is_marker)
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
    fn new(removals: &'a [RetiredEntry]) -> Self {
        let unidentified = removals.iter().filter(|it| it.retirement.command_id.is_none());
        let unidentified_roots = BTreeSet::from_iter(unidentified.filter_map(get_root));
        let commands = Vec::from_iter(removals.iter().map(|removal| {
            let root = get_root(removal)?;
            let id = removal.retirement.command_id.filter(|_| !unidentified_roots.contains(&root));
            Some(Command { root, id })
        }));
        let mut spans = BTreeMap::new();
        for (index, command) in commands.iter().enumerate() {
            if let Some(command) = command {
                let span = spans.entry(*command).or_insert(index..=index);
                *span = *span.start()..=index;
            }
        }
        Self { removals, commands, spans }
    }

    fn get_identified_command(&self, index: usize) -> Option<Command> {
        self.commands[index].filter(|command| command.id.is_some())
    }

    fn find_sequence_start(&self) -> usize {
        let mut start = self.removals.len().saturating_sub(1);
        let mut removed_trees = BTreeSet::new();
        for (index, RetiredEntry { entry, retirement, .. }) in
            self.removals.iter().enumerate().rev()
        {
            if index < start {
                let next_time = self.removals[start].retirement.time;
                // What was already missing when `rm -r` started is not part of its tree.
                if next_time.0.abs_diff(retirement.time.0) >= MAX_PAUSE.as_nanos() as u64
                    || iterate_ancestors(&retirement.path).any(|it| removed_trees.contains(&it))
                {
                    break;
                }
                start = index;
            }
            if let Some(command) = self.commands[index] {
                start = start.min(*self.spans[&command].start());
                removed_trees.extend(entry.is_directory().then_some(&retirement.path));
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
    fn select_from_commands(
        &self,
        roots: &BTreeSet<NodeId>,
        renames: &[RenameRecord],
    ) -> Vec<usize> {
        let mut selected = BTreeMap::new();
        let mut other_removals = BTreeMap::new();
        for (index, removal) in self.removals.iter().enumerate() {
            match self.get_identified_command(index).filter(|it| roots.contains(&it.root)) {
                Some(command) => {
                    let item = selected.entry((command.root, get_key(removal))).or_insert(index);
                    // Commands that overlap act as one.
                    let previous = self.commands[*item].expect("the removal has a command");
                    if self.spans[&previous].end() < self.spans[&command].start() {
                        *item = index;
                    }
                }
                None => drop(other_removals.insert(get_key(removal), index)),
            }
        }
        let renames = BTreeMap::from_iter(renames.iter().map(|it| (&it.source, it.get_order())));
        let last_indexes = BTreeMap::from_iter(
            (0..self.removals.len()).filter_map(|index| Some((self.commands[index]?.root, index))),
        );
        let is_emptied_later = |index: usize| {
            let command = self.commands[index].expect("the removal has a command");
            let (end, last) = (*self.spans[&command].end(), last_indexes[&command.root]);
            let orders = self.removals[end].get_order()..self.removals[last].get_order();
            let key = get_key(&self.removals[index]);
            other_removals.get(&key).is_some_and(|other| (end..last).contains(other))
                || renames.get(key.0).is_some_and(|order| orders.contains(order))
        };
        selected.into_values().filter(|&index| !is_emptied_later(index)).collect()
    }

    /// Returns the indexes from `start` on that have no command ID, without the temporary files that
    /// a job has created and removed while an identified command was running.
    fn select_unidentified(&self, start: usize) -> Vec<usize> {
        let mut running: Option<&RangeInclusive<usize>> = None;
        let is_selected = |&index: &usize| {
            running = running.filter(|span| span.contains(&index));
            if let Some(command) = self.get_identified_command(index) {
                running.get_or_insert(&self.spans[&command]);
                return false;
            }
            running.is_none_or(|span| {
                !is_written_after(&self.removals[index], &self.removals[*span.start()])
            })
        };
        (start..self.removals.len()).filter(is_selected).collect()
    }

    /// Drops the first of `indexes` while a rename has filled its path again. That is a replacement,
    /// and disk format 2 recorded each replacement so.
    fn skip_replacements(&self, indexes: &mut Vec<usize>) {
        let last_indexes = BTreeMap::from_iter(
            indexes.iter().map(|&index| (get_key(&self.removals[index]), index)),
        );
        let is_replaced = |&&index: &&usize| {
            let (removal, last) =
                (&self.removals[index], last_indexes[&get_key(&self.removals[index])]);
            last != index && !is_written_after(&self.removals[last], removal)
        };
        indexes.drain(..indexes.iter().take_while(is_replaced).count());
    }

    /// Returns the indexes at which another removal may start within `indexes`, which are sorted.
    fn find_divisions(&self, indexes: &[usize]) -> BTreeSet<usize> {
        let get_tree = |index| self.get_identified_command(index).map(|command| command.root);
        let (mut divisions, mut earlier_removals) = (BTreeSet::new(), BTreeMap::new());
        let Some(&first) = indexes.first() else { return divisions };
        for &index in indexes {
            let removal = &self.removals[index];
            let is_divided = match earlier_removals.insert(get_key(removal), removal) {
                // A restored file that is removed again leaves no choice.
                Some(earlier) => !has_same_content(&earlier.entry, &removal.entry),
                None if get_tree(index).is_some() && get_tree(index) == get_tree(first) => false,
                None => is_written_after(removal, &self.removals[first]),
            };
            if is_divided {
                let is_earlier =
                    |it: &usize| *it < index && is_written_after(removal, &self.removals[*it]);
                let position = indexes.partition_point(is_earlier);
                divisions.insert(if position == 0 { index } else { indexes[position] });
            }
        }
        divisions
    }
}

/// Returns the index at which the last sequence of `removals` starts. They are sorted by their order.
pub fn find_sequence_start(removals: &[RetiredEntry]) -> usize {
    RemovalLog::new(removals).find_sequence_start()
}

/// Returns the sorted indexes of the `removals` to undo: the last sequence, and the interrupted
/// commands that it has completed. If a path occurs twice, both have the same content.
/// `removals` and `renames` are sorted by their order.
pub fn select_last_removal(
    removals: &[RetiredEntry],
    renames: &[RenameRecord],
) -> Result<Vec<usize>, AmbiguousRemoval> {
    let log = RemovalLog::new(removals);
    let start = log.find_sequence_start();
    let commands = (start..removals.len()).filter_map(|index| log.get_identified_command(index));
    let roots = commands.map(|command| command.root).collect();
    let mut indexes = log.select_from_commands(&roots, renames);
    indexes.extend(log.select_unidentified(start));
    indexes.sort_unstable();
    log.skip_replacements(&mut indexes);
    let divisions = log.find_divisions(&indexes);
    if divisions.is_empty() {
        return Ok(indexes);
    }
    let describe_start = |index: usize| (get_time_before(&removals[index]), removals.len() - index);
    let mut candidates =
        Vec::from_iter([indexes[0]].into_iter().chain(divisions).map(describe_start));
    candidates.dedup_by_key(|(time, _)| *time);
    Err(AmbiguousRemoval { candidates })
}

#[cfg(test)]
mod tests;
