//! `heronfs undelete`

use std::collections::BTreeMap;

use anyhow::bail;
use clap::Args;
use futures::TryStreamExt;
use heronfs_client::{Client, Error};
use heronfs_proto::index::{Condition, Entry, RetiredEntry, RetirementCause, UnixTime};
use heronfs_proto::path::RemotePath;

use crate::context::Context;
use crate::exit::UsageError;
use crate::history::{
    AmbiguousRemoval, PastTree, Plan, Policy, TimeArgument, Tree, build_incomplete_error,
    build_not_retained_error, copy_version, find_entries, find_sequence_start, format_exact_time,
    get_time_before, is_within_pause, list_databases, merge_markers, quote_path,
    require_no_later_journal, select_last_removal, take_finished_journals, take_stale_journals,
};
use crate::output::{escape_text, print_message};
use crate::units::TimeSpan;

/// Of more candidates for `--at`, the first and the last half are printed.
const MAX_PRINTED_CANDIDATES: usize = 10;

#[derive(Args)]
pub struct Arguments {
    /// A removed file or directory, as /VOLUME/path
    remote: RemotePath,
    /// Undo the last `rm -r` or sequence of removals in the tree; existing files are kept
    #[arg(short, long, short_alias = 'R')]
    recursive: bool,
    /// Restore what is missing since this time, such as 2027-01-08T14:30:00Z, or this long ago, such as 2h
    #[arg(long, value_name = "TIME")]
    at: Option<TimeArgument>,
    /// Restore everything that was removed within this time, such as 1h, temporary files included
    #[arg(long, value_name = "DURATION", conflicts_with = "at")]
    within: Option<TimeSpan>,
    /// List what would be restored, and change nothing
    #[arg(long)]
    dry_run: bool,
}

/// The entries to restore.
struct Selection {
    entries: Tree,
    /// The current entries, at least at those paths and at their databases.
    current: Tree,
    /// The last instant before their removal.
    time: UnixTime,
    /// Why the entries may be incomplete.
    gaps: Vec<anyhow::Error>,
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments { remote, recursive, at, within, dry_run } = &arguments;
    let client = &context.connect().await?;
    let Selection { entries, current, time, mut gaps } = match at {
        Some(at) => {
            let time = at.resolve_time(client, &remote.volume).await?;
            let tree = PastTree::load(client, remote, time).await?;
            if !recursive && !tree.entries.get(&remote.path).is_some_and(Entry::is_directory) {
                tree.require_known_path(remote)?;
            }
            let gaps = tree.list_gaps(remote);
            Selection { entries: tree.entries, current: tree.current, time, gaps }
        }
        None => select_removals(client, remote, *recursive, *within).await?,
    };
    if entries.is_empty() {
        return Err(gaps.pop().unwrap_or(build_not_retained_error(remote, "no retained version")));
    }
    if !recursive {
        let file = entries.get(&remote.path).filter(|entry| !entry.is_directory());
        let Some(file) = file else {
            bail!(UsageError(format!("{remote} is a directory; use -r")))
        };
        require_no_later_journal(client, remote, time).await?;
        if !dry_run {
            let copy = copy_version(client, file.version, remote, Condition::Absent).await?;
            return context.print_entry(remote, &copy);
        }
        gaps.clear();
    }
    if !context.is_json {
        let (verb, time) =
            (if *dry_run { "Would restore" } else { "Restoring" }, format_exact_time(time));
        let text = format!("{verb} the entries of {remote} that were removed after {time}");
        context.print_record(&(), escape_text(&text))?;
    }
    let mut plan = Plan::new(remote, time, &entries, &current, Policy::Keep);
    plan.errors.append(&mut gaps);
    if *dry_run {
        plan.print_changes(context, false)
    } else {
        plan.apply_changes(client, context).await
    }
}

/// Lists the removals at `remote`, and below it if `is_recursive`, the earliest first.
async fn list_removals(
    client: &Client,
    remote: &RemotePath,
    is_recursive: bool,
) -> Result<Vec<RetiredEntry>, Error> {
    let mut removals: Vec<_> = client.list_retired_entries(remote).try_collect().await?;
    removals.retain(|RetiredEntry { entry, retirement, .. }| {
        retirement.cause != RetirementCause::Replacement
            && (is_recursive || retirement.path == remote.path && !entry.is_directory())
    });
    removals.sort_by_key(RetiredEntry::get_order);
    Ok(removals)
}

/// Selects the removals `within` a period, or else the last one.
async fn select_removals(
    client: &Client,
    remote: &RemotePath,
    is_recursive: bool,
    within: Option<TimeSpan>,
) -> anyhow::Result<Selection> {
    let since = match within {
        Some(span) => {
            Some(TimeArgument::BeforeNow(span).resolve_time(client, &remote.volume).await?)
        }
        None => None,
    };
    let mut removals = list_removals(client, remote, is_recursive).await?;
    let last_sequence = removals.get(find_sequence_start(&removals)).map(get_time_before);
    let database_paths = if is_recursive { list_databases(&removals) } else { [].into() };
    let databases = find_entries(client, remote, database_paths).await?;
    let mut journals = take_finished_journals(&mut removals, &databases);
    let mut selected = match since {
        Some(since) => {
            let count = removals.iter().rev().take_while(|it| it.retirement.time >= since).count();
            removals[removals.len() - count..].to_vec()
        }
        None if is_recursive => select_sequence(client, remote, &removals).await?,
        None => Vec::from_iter(removals.last().cloned()),
    };
    let time = since.or(selected.first().map(get_time_before));
    // Older journals would not have been selected.
    let start = last_sequence.into_iter().chain(time).min();
    journals.retain(|journal| Some(journal.retirement.time) > start);
    journals.extend(take_stale_journals(&mut selected, &removals, &databases));
    let journals = journals.iter().map(|it| (&it.retirement.path, get_time_before(it)));
    for (path, time) in BTreeMap::from_iter(journals) {
        print_omitted_journal(&remote.with_path(path.clone()), time);
    }
    let time = time.unwrap_or_default();
    let (markers, selected): (Vec<_>, _) =
        selected.into_iter().partition(|it| it.retirement.is_marker);
    let mut entries =
        Tree::from_iter(selected.into_iter().map(|it| (it.retirement.path, it.entry)));
    // A directory also gets a marker that was deleted just before it, as an S3 client does first.
    let is_selected =
        |removal| since.map_or(is_within_pause(removal, time), |since| removal > since);
    let preceding = removals.into_iter().filter(|RetiredEntry { retirement, .. }| {
        retirement.is_marker
            && is_selected(retirement.time)
            && entries.contains_key(&retirement.path)
    });
    let markers = preceding.chain(markers).map(|it| (it.retirement.path, it.entry)).collect();
    merge_markers(&mut entries, markers, is_selected);
    let mut current = find_entries(client, remote, entries.keys().cloned()).await?;
    current.extend(databases);
    // `--within` asks for whatever is retained.
    let discarded_until = client.get_volume_info(&remote.volume).await?.discarded_until;
    let gap = discarded_until
        .filter(|&until| since.is_none() && !entries.is_empty() && is_within_pause(until, time));
    let gaps = Vec::from_iter(gap.map(|until| build_incomplete_error(remote, until)));
    Ok(Selection { entries, current, time, gaps })
}

/// Returns the last removal of a tree, and prints how to undo earlier ones.
async fn select_sequence(
    client: &Client,
    remote: &RemotePath,
    removals: &[RetiredEntry],
) -> anyhow::Result<Vec<RetiredEntry>> {
    // Only the renames between an interrupted `rm -r` and its repeat matter.
    let last_commands = removals.iter().filter_map(|it| Some((it.retirement.command_id?, it)));
    let mut commands = BTreeMap::new();
    let interrupted = last_commands.filter_map(|(command_id, removal)| {
        let first = commands.entry(removal.retirement.cause).or_insert((command_id, removal));
        (first.0 != command_id).then_some(get_time_before(first.1))
    });
    let renames = match interrupted.min() {
        Some(time) => client.list_renames(&remote.volume, time).await?,
        None => Vec::new(),
    };
    let indexes =
        select_last_removal(removals, &renames).map_err(|it| report_ambiguity(remote, it))?;
    let earlier = &removals[..indexes.first().copied().unwrap_or(0)];
    if let Some(first) = earlier.get(find_sequence_start(earlier)) {
        print_message(format_args!(
            "{} earlier removals are not undone; the state before them is --at {}",
            earlier.len() - find_sequence_start(earlier),
            format_exact_time(get_time_before(first))
        ));
    }
    Ok(indexes.into_iter().map(|index| removals[index].clone()).collect())
}

fn report_ambiguity(
    remote: &RemotePath,
    AmbiguousRemoval { mut candidates }: AmbiguousRemoval,
) -> UsageError {
    let (count, half) = (candidates.len(), MAX_PRINTED_CANDIDATES / 2);
    if count > MAX_PRINTED_CANDIDATES {
        candidates.drain(half..count - half);
    }
    for (time, removal_count) in candidates {
        print_message(format_args!(
            "--at {} is before {removal_count} removals",
            format_exact_time(time)
        ));
    }
    UsageError(format!(
        "files were written between the last removals in {remote}, which gives {count} possible \
         starts; nothing was restored. Select one with --at, or all removals with --within"
    ))
}

/// Prints that the journal at `path`, which existed at `time`, is not restored.
fn print_omitted_journal(path: &RemotePath, time: UnixTime) {
    print_message(escape_text(&format!(
        "omitting a SQLite journal that could undo later transactions; \
         to restore it: heronfs undelete {} --at {}",
        quote_path(path),
        format_exact_time(time)
    )));
}
