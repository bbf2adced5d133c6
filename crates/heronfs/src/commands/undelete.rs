//! `heronfs undelete`

mod journals;
mod selection;

use std::collections::BTreeMap;
use std::iter::successors;
use std::time::SystemTime;

use anyhow::Context as _;
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use heronfs_client::{Client, Error, ErrorKind, WriteOptions};
use heronfs_proto::index::{
    Attributes, Condition, Entry, IndexError, IndexRequest, NodeHistory, NodeState, RetiredEntry,
    UnixTime, UploadRequest, VersionId,
};
use heronfs_proto::path::{RemotePath, VolumePath};
use serde_json::json;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use self::journals::take_stale_journals;
use self::selection::{existed_at, find_sequence_start, is_removal, is_within_pause};
use super::restore::build_nothing_retained_error;
use crate::context::Context;
use crate::output::{describe_entry, escape_text, print_message};
use crate::transfer::{ItemOutcome, TransferSummary, isolate_unavailable_file};
use crate::units::TimeSpan;

const MAX_CONCURRENT_REQUESTS: usize = 64;
/// The mode of a directory that the index creates as a missing parent.
const DEFAULT_DIRECTORY_MODE: u32 = 0o755;

#[derive(Args)]
pub struct Arguments {
    /// A removed file or directory, as /VOLUME/path
    remote: RemotePath,
    /// Restore the tree as it was before the last sequence of removals in it; existing files are kept
    #[arg(short, long, short_alias = 'R')]
    recursive: bool,
    /// Restore what existed at this time, such as 2027-01-08T14:30:00Z, or this long ago, such as 2h
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<TimeArgument>,
    /// Restore everything that was removed within this time, such as 1h, temporary files included
    #[arg(long, value_name = "DURATION", conflicts_with = "at")]
    within: Option<TimeSpan>,
    /// List what would be restored, and change nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(Clone, Copy)]
enum TimeArgument {
    Absolute(UnixTime),
    BeforeNow(TimeSpan),
}

/// The [`Arguments`] that select entries, with times on the clock of the index.
struct Selector<'a> {
    remote: &'a RemotePath,
    recursive: bool,
    at: Option<UnixTime>,
    since: Option<UnixTime>,
}

/// Sends a request that enters the log and changes nothing.
async fn send_empty_write(client: &Client, remote: &RemotePath) -> Result<(), Error> {
    let request = IndexRequest::Upload(UploadRequest::KeepAlive(Vec::new()));
    match client.call_index(&remote.volume, request).await {
        Err(error) if error.kind() != ErrorKind::PermissionDenied => Err(error),
        _ => Ok(()),
    }
}

/// This host's clock can differ by hours from the one that dates the removals.
async fn resolve_time(
    client: &Client,
    remote: &RemotePath,
    time: Option<TimeArgument>,
) -> Result<Option<UnixTime>, Error> {
    Ok(match time {
        None => None,
        Some(TimeArgument::Absolute(time)) => Some(time),
        Some(TimeArgument::BeforeNow(span)) => {
            send_empty_write(client, remote).await?;
            let now = client.get_volume_info(&remote.volume).await?.changed;
            Some((SystemTime::from(now) - span.0).into())
        }
    })
}

fn parse_time(text: &str) -> Result<TimeArgument, String> {
    let time = OffsetDateTime::parse(text, &Rfc3339).map(|time| SystemTime::from(time).into());
    let time = time.map(TimeArgument::Absolute);
    time.or_else(|_| text.parse().map(TimeArgument::BeforeNow)).map_err(|_| {
        "expected a time with its zone, like 2027-01-08T14:30:00Z, or a duration, like 2h"
            .to_owned()
    })
}

/// Formats `time` without rounding, so that `--at` selects the same state with it.
fn format_exact_time(time: UnixTime) -> String {
    humantime::format_rfc3339_nanos(time.max(UnixTime(0)).into()).to_string()
}

/// Removes the last sequence from `removals`, and returns the last instant before it with it.
fn take_last_sequence(removals: &mut Vec<RetiredEntry>) -> Option<(UnixTime, Vec<RetiredEntry>)> {
    let sequence = removals.split_off(find_sequence_start(removals));
    Some((UnixTime(sequence.first()?.retirement.time.0 - 1), sequence))
}

/// Lists the retired entries that `selector` can select, the earliest first.
async fn list_history(
    client: &Client,
    selector: &Selector<'_>,
) -> Result<Vec<RetiredEntry>, Error> {
    let Selector { remote, recursive, at, .. } = selector;
    let mut history: Vec<_> = client.list_retired_entries(remote).try_collect().await?;
    history.retain(|retired| {
        (*recursive || retired.retirement.path == remote.path && !retired.entry.is_directory())
            && at.map_or(is_removal(retired), |time| existed_at(retired, time))
    });
    history.sort_by_key(RetiredEntry::get_order);
    Ok(history)
}

/// Prints the last of the `journals` at each path, with the command that restores it.
fn print_omitted_journals(remote: &RemotePath, journals: Vec<RetiredEntry>) {
    let times =
        journals.into_iter().map(|journal| (journal.retirement.path, journal.retirement.time));
    for (path, time) in BTreeMap::from_iter(times) {
        let path = remote.with_path(path).to_string().replace('\'', r"'\''");
        print_message(escape_text(&format!(
            "omitting a SQLite journal that could undo later transactions; \
             to restore it: heronfs undelete '{path}' --at {}",
            format_exact_time(UnixTime(time.0 - 1))
        )));
    }
}

/// The delete of an S3 marker leaves an implicit `directory` if that has entries. Makes it the marker
/// again if the time of that delete `is_selected`, and otherwise drops the marker's metadata.
fn restore_marker(directory: &mut Entry, is_selected: impl Fn(UnixTime) -> bool) {
    if directory.metadata.recorded().marker_removed.is_some_and(is_selected) {
        set_implicit(directory, false);
    } else {
        directory.metadata.clear();
    }
}

/// Drops the S3 marker of `directory` if it was created after `time`.
fn omit_later_marker(directory: &mut Entry, time: UnixTime) {
    if !directory.is_plain_directory()
        && directory.metadata.recorded().directory.marker_created > Some(time)
    {
        set_implicit(directory, !directory.is_kept());
        directory.metadata.clear();
    }
}

fn set_implicit(directory: &mut Entry, is_implicit: bool) {
    let state = NodeState { is_implicit, ..directory.node_state() };
    directory.history = NodeHistory::Changed(state.into());
}

/// Returns the time of the state to restore and its entries, or `None` if there are none.
fn select_entries(
    mut history: Vec<RetiredEntry>,
    selector: &Selector,
) -> Option<(UnixTime, BTreeMap<RemotePath, Entry>)> {
    let Selector { remote, recursive, at, since } = selector;
    let (time, candidates) = match (*at, *since) {
        (Some(time), _) => (time, history),
        (_, Some(time)) => {
            let recent = history.into_iter().rev().take_while(|item| item.retirement.time >= time);
            (time, recent.collect())
        }
        _ if !*recursive => take_last_sequence(&mut Vec::from_iter(history.pop()))?,
        _ => {
            let sequence = take_last_sequence(&mut history)?;
            if let Some((time, earlier)) = take_last_sequence(&mut history) {
                print_message(format_args!(
                    "{} earlier removals are not undone; the state before them is --at {}",
                    earlier.len(),
                    format_exact_time(time)
                ));
            }
            sequence
        }
    };
    let mut entries = BTreeMap::new();
    let is_selected = |removal: UnixTime| match (at, since) {
        (None, None) => is_within_pause(removal, time),
        _ => removal > time,
    };
    for RetiredEntry { mut entry, retirement, .. } in candidates {
        if entry.is_implicit() {
            restore_marker(&mut entry, is_selected);
        }
        if at.is_some() && entry.is_directory() {
            omit_later_marker(&mut entry, time);
        }
        entries.entry(remote.with_path(retirement.path)).or_insert(entry);
    }
    (!entries.is_empty()).then_some((time, entries))
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let (client, remote) = (context.connect().await?, &arguments.remote);
    let at = resolve_time(&client, remote, arguments.at).await?;
    let since =
        resolve_time(&client, remote, arguments.within.map(TimeArgument::BeforeNow)).await?;
    let selector = Selector { remote, recursive: arguments.recursive, at, since };
    let mut history = list_history(&client, &selector).await?;
    let last_sequence =
        history.get(find_sequence_start(&history)).map(|first| first.retirement.time);
    let mut journals = Vec::new();
    if arguments.recursive {
        journals = take_stale_journals(&client, &selector, &mut history).await?;
    }
    let selection = select_entries(history, &selector);
    // Older journals would not have been selected.
    let start_time =
        last_sequence.into_iter().chain(selection.as_ref().map(|(time, _)| *time)).min();
    journals.retain(|journal| Some(journal.retirement.time) >= start_time);
    print_omitted_journals(remote, journals);
    let (time, mut entries) = selection.ok_or_else(|| build_nothing_retained_error(remote))?;
    if !arguments.recursive && !arguments.dry_run {
        return context
            .print_entry(remote, &restore_entry(&client, remote, &entries[remote]).await?);
    }
    let completeness = match arguments.recursive {
        true => check_completeness(&client, &selector, time).await?,
        false => Ok(()),
    };
    let time = format_exact_time(time);
    if !context.is_json {
        let verb = if arguments.dry_run { "Would restore" } else { "Restoring" };
        context.print_record(&(), escape_text(&format!("{verb} {remote} as of {time}")))?;
    }
    let mut skipped_count = remove_existing_entries(&client, &mut entries).await?;
    if since.is_some() {
        skipped_count += remove_entries_below_files(&mut entries);
    }
    if arguments.dry_run {
        let mut output = context.open_output();
        for (path, entry) in &entries {
            let mut record = describe_entry(path, entry);
            record["time"] = time.as_str().into();
            output.write_record(&record, escape_text(&path.to_string()))?;
        }
        output.finish()?;
        return completeness;
    }
    let mut summary = restore_tree(&client, &entries).await?;
    summary.add_all(stream::repeat(ItemOutcome::Skipped).take(skipped_count).map(Ok)).await?;
    summary.report_with_fields(context, json!({"time": time}))?;
    completeness
}

/// Fails if the volume has discarded versions that the state at `time` may have had. The index
/// does not record their paths.
async fn check_completeness(
    client: &Client,
    selector: &Selector<'_>,
    time: UnixTime,
) -> Result<anyhow::Result<()>, Error> {
    let discarded_until = client.get_volume_info(&selector.remote.volume).await?.discarded_until;
    let lost_until = discarded_until.filter(|&discarded_until| match selector.at {
        Some(_) => discarded_until > time,
        // `--within` asks for whatever is retained.
        None => selector.since.is_none() && is_within_pause(discarded_until, time),
    });
    Ok(lost_until.map_or(Ok(()), |lost_until| {
        let error = Error::from(IndexError::NotFound(selector.remote.to_string()));
        Err(anyhow::Error::from(error).context(format!(
            "the tree may be incomplete: the retention or the quota has discarded what was removed \
             or replaced until {}",
            format_exact_time(lost_until)
        )))
    }))
}

/// Removes the entries whose path exists, and returns how many of them are files or links.
async fn remove_existing_entries(
    client: &Client,
    entries: &mut BTreeMap<RemotePath, Entry>,
) -> Result<usize, Error> {
    let mut lookups = stream::iter(std::mem::take(entries))
        .map(async |(path, entry)| (client.stat(&path).await, path, entry))
        .buffer_unordered(MAX_CONCURRENT_REQUESTS);
    let mut file_count = 0;
    while let Some((result, path, entry)) = lookups.next().await {
        match result {
            Ok(_) => file_count += usize::from(!entry.is_directory()),
            Err(Error::Index(IndexError::NotFound(_))) => drop(entries.insert(path, entry)),
            Err(error) => return Err(error),
        }
    }
    Ok(file_count)
}

/// Removes the entries of a directory whose path a later file of `entries` has taken, and returns how
/// many of them are files or links.
fn remove_entries_below_files(entries: &mut BTreeMap<RemotePath, Entry>) -> usize {
    let is_below_later_file = |(path, entry): &(&RemotePath, &Entry)| {
        successors(path.path.parent(), VolumePath::parent)
            .filter_map(|ancestor| entries.get(&path.with_path(ancestor)))
            .any(|ancestor| !ancestor.is_directory() && ancestor.created > entry.created)
    };
    let paths = Vec::from_iter(entries.iter().filter(is_below_later_file).map(|it| it.0.clone()));
    let removed = paths.iter().filter_map(|path| entries.remove(path));
    removed.filter(|entry| !entry.is_directory()).count()
}

/// Creates the directories of `levels` that a child would create with other permissions or metadata,
/// outermost first. No file is then exposed, also if the command is interrupted.
async fn create_directories<'a>(
    client: &Client,
    levels: &BTreeMap<usize, Vec<(&'a RemotePath, &Entry)>>,
) -> anyhow::Result<BTreeMap<&'a RemotePath, VersionId>> {
    let mut versions = BTreeMap::new();
    for level in levels.values() {
        let directories = level.iter().filter(|(_, entry)| {
            entry.is_directory() && !(entry.is_implicit() && entry.mode == DEFAULT_DIRECTORY_MODE)
        });
        let mut results = stream::iter(directories)
            .map(async |&(path, entry)| {
                (path, create_directory(client, path, entry, Condition::Absent).await)
            })
            .buffer_unordered(MAX_CONCURRENT_REQUESTS);
        while let Some((path, result)) = results.next().await {
            match result {
                Ok(directory) => drop(versions.insert(path, directory.version)),
                // `restore_entry` decides about a path that is taken.
                Err(error) if error.kind() == ErrorKind::Conflict => {}
                Err(error) => return Err(error).with_context(|| format!("cannot restore {path}")),
            }
        }
    }
    Ok(versions)
}

/// Restores the deepest entries first, because a new child changes its directory's modification time.
async fn restore_tree(
    client: &Client,
    entries: &BTreeMap<RemotePath, Entry>,
) -> anyhow::Result<TransferSummary> {
    let mut levels = BTreeMap::<usize, Vec<_>>::new();
    for (path, entry) in entries {
        levels.entry(path.path.names().count()).or_default().push((path, entry));
    }
    let created_versions = create_directories(client, &levels).await?;
    let mut summary = TransferSummary::default();
    for level in levels.into_values().rev() {
        let results = stream::iter(level).map(async |(path, entry)| {
            let result = match created_versions.get(path) {
                Some(&version) => {
                    let attributes =
                        Attributes { modified: Some(entry.modified), ..Attributes::default() };
                    client.set_attributes(path, Condition::Version(version), attributes).await
                }
                None => restore_entry(client, path, entry).await,
            };
            match result {
                Err(Error::Index(IndexError::AlreadyExists(_))) => Ok(ItemOutcome::Skipped),
                Ok(entry) => Ok(ItemOutcome::from_entry(&entry)),
                Err(error) => {
                    let probe = send_empty_write(client, path);
                    let error = isolate_unavailable_file(error.into(), probe).await;
                    Err(error.context(format!("cannot restore {path}")))
                }
            }
        });
        summary.add_all(results.buffer_unordered(MAX_CONCURRENT_REQUESTS)).await?;
    }
    Ok(summary)
}

fn get_attributes(entry: &Entry) -> Attributes {
    Attributes {
        mode: Some(entry.mode),
        modified: Some(entry.modified),
        metadata: Some(entry.copy_metadata()),
    }
}

async fn create_directory(
    client: &Client,
    path: &RemotePath,
    entry: &Entry,
    condition: Condition,
) -> Result<Entry, Error> {
    let attributes = get_attributes(entry);
    let options = WriteOptions { condition, attributes, ..WriteOptions::default() };
    client.create_directory(path, options).await
}

async fn restore_entry(client: &Client, path: &RemotePath, entry: &Entry) -> Result<Entry, Error> {
    if entry.is_directory() {
        // The restoration of a child has created it implicitly. Any other directory is a newer one.
        let condition = match client.stat(path).await {
            Ok(current) if current.is_implicit() && entry.is_implicit() => {
                let condition = Condition::Version(current.version);
                return client.set_attributes(path, condition, get_attributes(entry)).await;
            }
            Ok(current) if current.is_implicit() => Condition::Version(current.version),
            Ok(current) if current.is_directory() => return Ok(current),
            Ok(_) | Err(Error::Index(IndexError::NotFound(_))) => Condition::Absent,
            Err(error) => return Err(error),
        };
        create_directory(client, path, entry, condition).await
    } else {
        let options = WriteOptions { condition: Condition::Absent, ..WriteOptions::default() };
        client.copy(path, Some(entry.version), path, options).await
    }
}
