//! Finds the SQLite journals that would undo committed transactions if they were restored.
//!
//! Only the names identify them: the commits and removals of a transaction that `rm -r` follows at
//! once have the same order and timing as those of `cp -r` and `rm -r`.

use heronfs_client::{Client, SQLITE_JOURNAL_SUFFIXES, has_same_content};
use heronfs_proto::index::{Entry, RetiredEntry, RetirementCause, UnixTime};
use heronfs_proto::path::{RemotePath, VolumePath};

use super::{Removals, Tree, find_entries, quote_path};
use crate::exit::RestoreError;
use crate::spill::{SpillMap, SpillSet};

const WAL_SUFFIX: &str = "-wal";

/// Returns the path of the database of `entry` at `path`, if that has the name of a journal.
pub(super) fn get_database_path(path: &VolumePath, entry: &Entry) -> Option<VolumePath> {
    let database =
        SQLITE_JOURNAL_SUFFIXES.iter().find_map(|suffix| path.as_str().strip_suffix(suffix))?;
    database.parse().ok().filter(|_| entry.is_file() && !database.ends_with('/'))
}

/// Precedes the restoration of only the file `database`, as of `time`. SQLite would apply a later
/// journal to it.
pub async fn require_no_later_journal(
    client: &Client,
    database: &RemotePath,
    time: UnixTime,
) -> anyhow::Result<()> {
    let paths = SQLITE_JOURNAL_SUFFIXES.map(|suffix| format!("{}{suffix}", database.path.as_str()));
    let paths = paths.iter().filter_map(|path| path.parse().ok());
    let mut journals = find_entries(client, database, paths).await?.into_items();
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
pub fn list_databases(removals: &Removals) -> SpillSet<VolumePath> {
    SpillSet::from_keys(removals.iter().filter_map(|it| get_removed_database_path(&it)))
}

/// Returns the last of `removals` at each of the `databases` that was a file.
fn map_databases(
    removals: impl Iterator<Item = RetiredEntry>,
    databases: &SpillSet<VolumePath>,
) -> SpillMap<VolumePath, RetiredEntry> {
    let files =
        removals.filter(|it| it.entry.is_file() && databases.contains_key(&it.retirement.path));
    files.map(|removal| (removal.retirement.path.clone(), removal)).collect()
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

/// Returns a test for the journals among `removals` that SQLite itself has removed. Those of a
/// running program would otherwise be the last removal in its directory.
pub fn find_finished_journals<'a>(
    removals: &Removals,
    databases: &SpillSet<VolumePath>,
    current: &'a Tree,
) -> impl Fn(&RetiredEntry) -> bool + use<'a> {
    let files = map_databases(removals.iter(), databases);
    move |journal| {
        journal.retirement.cause == RetirementCause::Removal
            && get_removed_database_path(journal).is_some_and(|path| {
                is_stale(journal, files.get(&path).as_ref(), current.get(&path).as_ref())
            })
    }
}

/// Returns a test for the journals among `selected`, a part of `removals`, that belong to another
/// database than the one beside which they would be restored.
pub fn find_stale_journals(
    selected: impl Iterator<Item = RetiredEntry>,
    removals: &Removals,
    databases: &SpillSet<VolumePath>,
    current: &Tree,
) -> impl Fn(&RetiredEntry) -> bool {
    let (selected_files, last_files) = match databases.is_empty() {
        true => Default::default(),
        false => (map_databases(selected, databases), map_databases(removals.iter(), databases)),
    };
    move |journal| {
        let Some(path) = get_removed_database_path(journal) else { return false };
        let last = last_files.get(&path);
        let database = selected_files.get(&path).or(last.clone());
        // A job can create a second database while `rm -r` runs. The first one is restored.
        let is_of_successor = database.as_ref().zip(last).is_some_and(|(database, last)| {
            database.entry.version != last.entry.version
                && journal.entry.created > database.retirement.time
        });
        is_of_successor || is_stale(journal, database.as_ref(), current.get(&path).as_ref())
    }
}
