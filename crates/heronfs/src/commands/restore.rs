//! `heronfs restore`

use clap::Args;
use futures::TryStreamExt;
use heronfs_client::{Client, Error, ErrorKind, WriteOptions};
use heronfs_proto::FeatureLevel;
use heronfs_proto::index::{Condition, ListedVersion, UnixTime, VersionId};
use heronfs_proto::path::RemotePath;

use crate::context::Context;
use crate::exit::UsageError;
use crate::history::{
    PastTree, Plan, Policy, TimeArgument, build_not_retained_error, copy_version,
    format_exact_time, require_no_later_journal,
};
use crate::output::{escape_text, print_message};

#[derive(Args)]
pub struct Arguments {
    /// A current or removed file or directory, as /VOLUME/path
    remote: RemotePath,
    /// The version, from `heronfs versions` [default: the last one that was replaced or removed]
    #[arg(long, value_name = "V", conflicts_with = "at")]
    version: Option<VersionId>,
    /// Restore what was there at this time, such as 2027-01-08T14:30:00Z, or this long ago, such as 2h
    #[arg(long, value_name = "TIME")]
    at: Option<TimeArgument>,
    /// Restore every file of the tree that was changed, moved or removed since then
    #[arg(short, long, short_alias = 'R', requires = "at")]
    recursive: bool,
    /// Also remove the entries that the tree did not have then; they are retained
    #[arg(long, requires = "recursive")]
    delete: bool,
    /// List the changes, and make none
    #[arg(long, requires = "at")]
    dry_run: bool,
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let (client, remote) = (&context.connect().await?, &arguments.remote);
    if let Some(at) = arguments.at {
        let time = at.resolve_time(client, &remote.volume).await?;
        return restore_time(&arguments, time, client, context).await;
    }
    let retained = find_retained_version(client, remote, arguments.version).await?;
    let version = (arguments.version.or(retained.as_ref().map(|it| it.entry.version)))
        .ok_or_else(|| build_not_retained_error(remote, "no retained version"))?;
    if let Some(time) = retained.and_then(|it| it.retired) {
        require_no_later_journal(client, remote, time).await?;
    }
    let entry = client.copy(remote, Some(version), remote, WriteOptions::default()).await?;
    context.print_entry(remote, &entry)
}

/// Returns `version` if it is retained at `remote`, by default the last one. That need not have the
/// largest number, which a rename keeps.
async fn find_retained_version(
    client: &Client,
    remote: &RemotePath,
    version: Option<VersionId>,
) -> Result<Option<ListedVersion>, Error> {
    let versions: Vec<_> = match client.list_versions(remote, false).try_collect().await {
        Err(error) if error.kind() == ErrorKind::NotFound && version.is_some() => Vec::new(),
        result => result?,
    };
    let retained = versions.into_iter().rev().filter(|it| it.retired.is_some());
    let selected = retained.filter(|it| version.is_none_or(|version| it.entry.version == version));
    Ok(selected.max_by_key(|it| (it.retired_sequence, it.retired)))
}

async fn restore_time(
    arguments: &Arguments,
    time: UnixTime,
    client: &Client,
    context: &Context,
) -> anyhow::Result<()> {
    let Arguments { remote, recursive, delete, dry_run, .. } = arguments;
    let tree = PastTree::load(client, remote, time).await?;
    let time_text = format_exact_time(time);
    if tree.entries.is_empty() {
        let error = build_not_retained_error(remote, format!("nothing was there at {time_text}"));
        return Err(tree.list_gaps(remote).last().unwrap_or(error).into());
    }
    if !recursive {
        let file = tree.entries.get(&remote.path).filter(|entry| !entry.is_directory());
        let file = file.ok_or_else(|| UsageError(format!("{remote} is a directory; use -r")))?;
        tree.require_known_path(remote)?;
        require_no_later_journal(client, remote, time).await?;
        if !dry_run {
            let copy = copy_version(client, file.version, remote, Condition::Always).await?;
            context.print_entry(remote, &copy)?;
            return tree.list_attribute_gaps(remote).last().map_or(Ok(()), |gap| Err(gap.into()));
        }
    }
    if *recursive && !client.has_feature_level(FeatureLevel::LEVEL_3).await? {
        let cause = "`restore -r` needs feature level 3, below which the index records no moves and no \
                     changes of directories; run `heronfs upgrade finalize`, or restore single files";
        return Err(Error::Denied(cause.to_owned()).into());
    }
    // An entry whose earlier version is unknown would look like a later one.
    let is_complete = tree.discarded_until.is_none() && tree.uncertain_paths.is_empty();
    if *delete && !is_complete {
        print_message(
            "removing no later entries, because the tree at that time is not fully known",
        );
    }
    let policy = if *delete && is_complete { Policy::Mirror } else { Policy::Replace };
    let mut plan = Plan::new(remote, time, &tree.entries, &tree.current, policy);
    plan.errors.extend(tree.list_attribute_gaps(remote));
    plan.errors.extend(tree.list_gaps(remote).filter(|_| *recursive));
    drop(tree);
    if !context.is_json {
        let verb = if *dry_run { "Would restore" } else { "Restoring" };
        context.print_record(&(), escape_text(&format!("{verb} {remote} as of {time_text}")))?;
    }
    if plan.kept_count > 0 && !delete {
        print_message(format_args!(
            "keeping {} later files; --delete removes them",
            plan.kept_count
        ));
    }
    if *dry_run {
        plan.print_changes(context, true)
    } else {
        plan.apply_changes(client, context).await
    }
}
