//! Finds the SQLite journals that would undo committed transactions if they were restored.
//!
//! Only the names identify them: the commits and removals of a transaction that `rm -r` follows at
//! once have the same order and timing as those of `cp -r` and `rm -r`.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use heronfs_client::{Client, Error, has_same_content};
use heronfs_proto::index::{Entry, IndexError, RetiredEntry, RetirementCause};
use heronfs_proto::path::{RemotePath, VolumePath};

use super::MAX_CONCURRENT_REQUESTS;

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
/// `history` is sorted by time. If it `is_snapshot` of one instant, its journals match its databases.
pub async fn take_stale_journals(
    client: &Client,
    remote: &RemotePath,
    history: &mut Vec<RetiredEntry>,
    is_snapshot: bool,
) -> Result<Vec<RetiredEntry>, Error> {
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
    let last_versions: BTreeMap<_, _> = history
        .iter()
        .filter(|retired| retired.entry.is_file())
        .filter_map(|retired| {
            Some((database_paths.get(&retired.retirement.path)?, retired.clone()))
        })
        .collect();
    let is_stale = |journal: &mut RetiredEntry| {
        get_database_path(journal).is_some_and(|path| {
            let current = existing_databases.get(&path);
            let Some(database) = last_versions.get(&path) else { return current.is_some() };
            current.is_some_and(|current| !is_restored_without(journal, database, current))
                || !is_snapshot && is_finished(journal, database)
        })
    };
    Ok(history.extract_if(.., is_stale).collect())
}
