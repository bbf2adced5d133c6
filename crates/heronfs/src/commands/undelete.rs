//! `heronfs undelete`

use std::collections::BTreeMap;

use anyhow::bail;
use clap::Args;
use futures::TryStreamExt;
use heronfs_client::{Client, Error};
use heronfs_proto::index::{Condition, RetiredEntry, RetirementCause, UnixTime};
use heronfs_proto::path::RemotePath;

use crate::context::Context;
use crate::exit::{RestoreError, UsageError};
use crate::history::{
    AmbiguousRemoval, Indexes, PastTree, Plan, Policy, Removals, TimeArgument, Tree,
    build_incomplete_error, build_not_retained_error, copy_version, find_entries,
    find_finished_journals, find_sequence_start, find_stale_journals, find_tree_entries,
    format_exact_time, get_time_before, is_within_pause, list_databases, merge_markers, quote_path,
    require_no_later_journal, select_last_removal,
};
use crate::output::{escape_text, print_message};
use crate::spill::{SpillList, SpillMap};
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
    gaps: SpillList<RestoreError>,
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments { remote, recursive, at, within, dry_run } = &arguments;
    let client = &context.connect().await?;
    let Selection { entries, current, time, gaps } = match at {
        Some(at) => {
            let time = at.resolve_time(client, &remote.volume).await?;
            let tree = PastTree::load(client, remote, time).await?;
            if !recursive && !tree.entries.get(&remote.path).is_some_and(|it| it.is_directory()) {
                tree.require_known_path(remote)?;
            }
            let gaps = tree.list_gaps(remote).collect();
            Selection { entries: tree.entries, current: tree.current, time, gaps }
        }
        None => select_removals(client, remote, *recursive, *within).await?,
    };
    if entries.is_empty() {
        let error = build_not_retained_error(remote, "no retained version");
        return Err(gaps.iter().last().unwrap_or(error).into());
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
    }
    if !context.is_json {
        let (verb, time) =
            (if *dry_run { "Would restore" } else { "Restoring" }, format_exact_time(time));
        let text = format!("{verb} the entries of {remote} that were removed after {time}");
        context.print_record(&(), escape_text(&text))?;
    }
    let mut plan = Plan::new(remote, time, &entries, &current, Policy::Keep);
    plan.errors.extend(gaps.iter().filter(|_| *recursive));
    drop((entries, current));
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
) -> Result<Removals, Error> {
    let (mut listing, mut removals) = (client.list_retired_entries(remote), SpillMap::default());
    while let Some(removal) = listing.try_next().await? {
        let RetiredEntry { entry, retirement, .. } = &removal;
        if retirement.cause != RetirementCause::Replacement
            && (is_recursive || retirement.path == remote.path && !entry.is_directory())
        {
            removals.insert(&(removal.get_order(), removals.len()), &removal);
        }
    }
    Ok(removals.into_items().map(|(_, removal)| removal).collect())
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
    let database_paths = if is_recursive { list_databases(&removals) } else { Default::default() };
    let databases = find_entries(client, remote, database_paths.iter().map(|it| it.0)).await?;
    let (mut journals, mut last_sequence) = (Removals::default(), None);
    if !database_paths.is_empty() {
        let start = removals.get(find_sequence_start(&removals, removals.len()));
        last_sequence = start.as_ref().map(get_time_before);
        let is_finished = find_finished_journals(&removals, &database_paths, &databases);
        journals.extend(removals.iter().filter(&is_finished));
        removals = removals.iter().filter(|it| !is_finished(it)).collect();
    }
    let latest = removals.iter_before(removals.len());
    let indexes = match since {
        Some(since) => {
            Indexes::from_keys(latest.take_while(|it| it.1.retirement.time >= since).map(|it| it.0))
        }
        None if is_recursive => select_sequence(client, remote, &removals).await?,
        None => Indexes::from_keys(latest.take(1).map(|it| it.0)),
    };
    let list_selected = || removals.iter_selected(&indexes).map(|(_, removal)| removal);
    let time = since.or(list_selected().next().as_ref().map(get_time_before));
    // Older journals would not have been selected.
    let start = last_sequence.into_iter().chain(time).min();
    let journals = journals.iter().filter(|journal| Some(journal.retirement.time) > start);
    let mut journals = SpillMap::from_iter(journals.map(|it| (it.retirement.path.clone(), it)));
    let is_stale = find_stale_journals(list_selected(), &removals, &database_paths, &databases);
    let (mut entries, mut selected_markers) = (Tree::default(), Tree::default());
    for removal in list_selected() {
        let RetiredEntry { entry, retirement, .. } = &removal;
        if is_recursive && is_stale(&removal) {
            journals.insert(&retirement.path, &removal);
        } else {
            let tree = if retirement.is_marker { &mut selected_markers } else { &mut entries };
            tree.insert(&retirement.path, entry);
        }
    }
    for (path, journal) in journals.into_items() {
        print_omitted_journal(&remote.with_path(path), get_time_before(&journal));
    }
    let time = time.unwrap_or_default();
    // A directory also gets a marker that was deleted just before it, as an S3 client does first.
    let is_selected =
        |removal| since.map_or(is_within_pause(removal, time), |since| removal > since);
    let preceding = removals.iter().filter(|RetiredEntry { retirement, .. }| {
        retirement.is_marker
            && is_selected(retirement.time)
            && entries.contains_key(&retirement.path)
    });
    let markers = preceding.map(|it| (it.retirement.path, it.entry));
    let markers = markers.chain(selected_markers.into_items()).collect();
    merge_markers(&mut entries, markers, is_selected);
    let mut current = find_tree_entries(client, remote, &entries).await?;
    current.extend(databases.iter());
    // `--within` asks for whatever is retained.
    let gap = (client.get_volume_info(&remote.volume).await?)
        .get_discard_time(std::slice::from_ref(&remote.path))
        .filter(|&until| since.is_none() && !entries.is_empty() && is_within_pause(until, time));
    let gaps = SpillList::from_iter(gap.map(|until| build_incomplete_error(remote, until)));
    Ok(Selection { entries, current, time, gaps })
}

/// Returns the last removal of a tree, and prints how to undo earlier ones.
async fn select_sequence(
    client: &Client,
    remote: &RemotePath,
    removals: &Removals,
) -> anyhow::Result<Indexes> {
    // Only the renames between an interrupted `rm -r` and its repeat matter.
    let mut commands = BTreeMap::new();
    let interrupted = removals.iter().filter_map(|removal| {
        let (command_id, cause) = (removal.retirement.command_id?, removal.retirement.cause);
        let first = commands.entry(cause).or_insert((command_id, get_time_before(&removal)));
        (first.0 != command_id).then_some(first.1)
    });
    let renames = match interrupted.min() {
        Some(time) => client.list_renames(&remote.volume, time).await?,
        None => Vec::new(),
    };
    let indexes =
        select_last_removal(removals, &renames).map_err(|it| report_ambiguity(remote, it))?;
    let end = indexes.iter().next().map_or(0, |(index, ())| index);
    let start = find_sequence_start(removals, end);
    if let Some(first) = removals.get(start).filter(|_| start < end) {
        print_message(format_args!(
            "{} earlier removals are not undone; the state before them is --at {}",
            end - start,
            format_exact_time(get_time_before(&first))
        ));
    }
    Ok(indexes)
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
