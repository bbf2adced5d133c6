//! Finds the SQLite journals that would undo committed transactions if they were restored.
//!
//! Only the names identify them: the commits and removals of a transaction that `rm -r` follows at
//! once have the same order and timing as those of `cp -r` and `rm -r`.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use heronfs_client::{Client, Error, has_same_content};
use heronfs_proto::index::{Entry, IndexError, RetiredEntry, RetirementCause};
use heronfs_proto::path::VolumePath;

use super::selection::find_sequence_start;
use super::{MAX_CONCURRENT_REQUESTS, Selector};

/// SQLite appends these to the name of a database.
const JOURNAL_SUFFIXES: [&str; 3] = ["-journal", WAL_SUFFIX, "-shm"];
const WAL_SUFFIX: &str = "-wal";

/// Returns the path of the database of `retired`, if that has the name of a journal.
fn get_database_path(retired: &RetiredEntry) -> Option<VolumePath> {
    let path = retired.retirement.path.as_str();
    let database = JOURNAL_SUFFIXES.iter().find_map(|suffix| path.strip_suffix(suffix))?;
    database.parse().ok().filter(|_| retired.entry.is_file())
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

/// Returns whether `current` is the unchanged `database`, which had `journal` when it was retired.
/// An `undelete` that fails between the two files leaves that.
fn is_restored_without(journal: &RetiredEntry, database: &RetiredEntry, current: &Entry) -> bool {
    journal.entry.created <= database.retirement.time && has_same_content(&database.entry, current)
}

/// Removes the journals whose database has changed or outlived them from `history`, and returns them.
/// `history` is sorted by time. With `--at` it is one instant, whose journals match its databases.
pub(super) async fn take_stale_journals(
    client: &Client,
    selector: &Selector<'_>,
    history: &mut Vec<RetiredEntry>,
) -> Result<Vec<RetiredEntry>, Error> {
    let remote = selector.remote;
    let database_paths = BTreeSet::from_iter(history.iter().filter_map(get_database_path));
    let existing_databases: BTreeMap<_, _> = stream::iter(&database_paths)
        .map(async |path| match client.stat(&remote.with_path(path.clone())).await {
            Ok(entry) => Ok((!entry.is_directory()).then_some((path, entry))),
            Err(Error::Index(IndexError::NotFound(_) | IndexError::NotADirectory(_))) => Ok(None),
            Err(error) => Err(error),
        })
        .buffer_unordered(MAX_CONCURRENT_REQUESTS)
        .try_filter_map(async |database| Ok(database))
        .try_collect()
        .await?;
    let last_versions = map_databases(history.iter(), &database_paths);
    let mut selected_versions = last_versions.clone();
    if selector.at.is_none() && selector.since.is_none() {
        // A job can create a second database while `rm -r` runs. The first one is restored.
        let others = history.iter().filter(|retired| get_database_path(retired).is_none());
        let others = Vec::from_iter(others.cloned());
        let sequence = others[find_sequence_start(&others)..].iter().rev();
        selected_versions.extend(map_databases(sequence, &database_paths));
    }
    let is_stale = |journal: &mut RetiredEntry| {
        get_database_path(journal).is_some_and(|path| {
            let current = existing_databases.get(&path);
            let Some(database) = selected_versions.get(&path) else { return current.is_some() };
            let has_later_database = database.entry.version != last_versions[&path].entry.version;
            current.is_some_and(|current| !is_restored_without(journal, database, current))
                || selector.at.is_none() && is_finished(journal, database)
                || has_later_database && journal.entry.created > database.retirement.time
        })
    };
    Ok(history.extract_if(.., is_stale).collect())
}

/// Returns the last file of `entries` at each of `database_paths`.
fn map_databases<'a, 'b>(
    entries: impl Iterator<Item = &'a RetiredEntry>,
    database_paths: &'b BTreeSet<VolumePath>,
) -> BTreeMap<&'b VolumePath, RetiredEntry> {
    let files = entries.filter(|retired| retired.entry.is_file());
    files.filter_map(|it| Some((database_paths.get(&it.retirement.path)?, it.clone()))).collect()
}
