//! Finds the SQLite journals that would undo committed transactions if they were restored.
//!
//! Only the names identify them: the commits and removals of a transaction that `rm -r` follows at
//! once have the same order and timing as those of `cp -r` and `rm -r`.

use std::collections::{BTreeMap, BTreeSet};

use heronfs_client::{Client, has_same_content};
use heronfs_proto::index::{Entry, RetiredEntry, RetirementCause, UnixTime};
use heronfs_proto::path::{RemotePath, VolumePath};

use super::{Tree, find_entries, quote_path};
use crate::exit::RestoreError;

/// SQLite appends these to the name of a database.
const JOURNAL_SUFFIXES: [&str; 3] = ["-journal", WAL_SUFFIX, "-shm"];
const WAL_SUFFIX: &str = "-wal";

/// Returns the path of the database of `entry` at `path`, if that has the name of a journal.
pub(super) fn get_database_path(path: &VolumePath, entry: &Entry) -> Option<VolumePath> {
    let database = JOURNAL_SUFFIXES.iter().find_map(|suffix| path.as_str().strip_suffix(suffix))?;
    database.parse().ok().filter(|_| entry.is_file() && !database.ends_with('/'))
}

/// Precedes the restoration of only the file `database`, as of `time`. SQLite would apply a later
/// journal to it.
pub async fn require_no_later_journal(
    client: &Client,
    database: &RemotePath,
    time: UnixTime,
) -> anyhow::Result<()> {
    let paths = JOURNAL_SUFFIXES.map(|suffix| format!("{}{suffix}", database.path.as_str()));
    let paths = paths.iter().filter_map(|path| path.parse().ok());
    let mut journals = find_entries(client, database, paths).await?.into_iter();
    let Some((path, _)) = journals.find(|(_, it)| it.is_file() && it.size > 0 && it.created > time)
    else {
        return Ok(());
    };
    let cause = format!(
        "the later SQLite journal {} would corrupt it; move that away, or restore the directory \
         with -r",
        quote_path(&database.with_path(path))
    );
    Err(RestoreError::Conflict(database.clone(), cause).into())
}

fn get_removed_database_path(journal: &RetiredEntry) -> Option<VolumePath> {
    get_database_path(&journal.retirement.path, &journal.entry)
}

/// Returns the paths of the databases of the journals among `removals`.
pub fn list_databases(removals: &[RetiredEntry]) -> BTreeSet<VolumePath> {
    removals.iter().filter_map(get_removed_database_path).collect()
}

/// Returns the last of `removals` at each path of a file.
fn map_files(removals: &[RetiredEntry]) -> BTreeMap<&VolumePath, &RetiredEntry> {
    let files = removals.iter().filter(|removal| removal.entry.is_file());
    files.map(|removal| (&removal.retirement.path, removal)).collect()
}

/// Returns whether SQLite had finished with `journal` before `database` was removed.
///
/// `rm -r` removes in name order, so a journal that is still needed outlives its database. In any
/// order, a write-ahead log is needed until a checkpoint has written the database.
fn is_finished(journal: &RetiredEntry, database: &RetiredEntry) -> bool {
    let is_wal = journal.retirement.path.as_str().ends_with(WAL_SUFFIX);
    let is_same_command = journal.retirement.cause != RetirementCause::Removal
        && journal.retirement.cause == database.retirement.cause
        && database.entry.created <= journal.retirement.time;
    !is_same_command
        && journal.get_order() < database.get_order()
        && (!is_wal || journal.entry.created < database.entry.created)
}

/// Returns whether `journal` does not belong to the `current` database, or else to the removed
/// `database`. The former can be the unchanged restoration of the latter.
fn is_stale(
    journal: &RetiredEntry,
    database: Option<&RetiredEntry>,
    current: Option<&Entry>,
) -> bool {
    let current = current.filter(|current| !current.is_directory());
    let Some(database) = database else { return current.is_some() };
    let is_restored = |current| {
        journal.entry.created <= database.retirement.time
            && has_same_content(&database.entry, current)
    };
    !current.is_none_or(is_restored) || is_finished(journal, database)
}

fn take_marked(removals: &mut Vec<RetiredEntry>, marks: Vec<bool>) -> Vec<RetiredEntry> {
    let mut marks = marks.into_iter();
    removals.extract_if(.., |_| marks.next() == Some(true)).collect()
}

/// Takes the journals that SQLite itself has removed from `removals`, which are sorted by their
/// order. Those of a running program would otherwise be the last removal in its directory.
pub fn take_finished_journals(
    removals: &mut Vec<RetiredEntry>,
    current: &Tree,
) -> Vec<RetiredEntry> {
    let files = map_files(removals);
    let marks = Vec::from_iter(removals.iter().map(|journal| {
        journal.retirement.cause == RetirementCause::Removal
            && get_removed_database_path(journal).is_some_and(|path| {
                is_stale(journal, files.get(&path).copied(), current.get(&path))
            })
    }));
    take_marked(removals, marks)
}

/// Takes the journals from `selected`, a part of `removals`, that belong to another database than
/// the one beside which they would be restored.
pub fn take_stale_journals(
    selected: &mut Vec<RetiredEntry>,
    removals: &[RetiredEntry],
    current: &Tree,
) -> Vec<RetiredEntry> {
    let (selected_files, last_files) = (map_files(selected), map_files(removals));
    let marks = Vec::from_iter(selected.iter().map(|journal| {
        let Some(path) = get_removed_database_path(journal) else { return false };
        let last = last_files.get(&path).copied();
        let database = selected_files.get(&path).copied().or(last);
        // A job can create a second database while `rm -r` runs. The first one is restored.
        let is_of_successor = database.zip(last).is_some_and(|(database, last)| {
            database.entry.version != last.entry.version
                && journal.entry.created > database.retirement.time
        });
        is_of_successor || is_stale(journal, database, current.get(&path))
    }));
    take_marked(selected, marks)
}
