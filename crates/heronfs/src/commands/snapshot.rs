//! `heronfs snapshot`

use clap::{Args, Subcommand};
use futures::TryStreamExt;
use heronfs_client::{Difference, RestorationSummary};
use heronfs_proto::index::Snapshot;
use heronfs_proto::path::{Name, RemotePath};
use serde_json::{Value, json};

use crate::context::Context;
use crate::output::{escape_text, format_time, get_type_name, print_message};

#[derive(Subcommand)]
pub enum Command {
    /// Freeze a directory tree; read it at DIRECTORY/.snap/NAME
    Create(NamedSnapshot),
    /// List the snapshots of a directory, oldest first
    List {
        /// A current or removed directory, as /VOLUME/path
        directory: RemotePath,
        /// Also list those of the current and removed directories below it
        #[arg(short, long, short_alias = 'R')]
        recursive: bool,
    },
    /// List the paths that were added, removed or modified since a snapshot
    Diff {
        #[command(flatten)]
        snapshot: NamedSnapshot,
        /// Compare with this snapshot instead of the current tree
        later_name: Option<Name>,
    },
    /// Make a directory equal to its snapshot; what that replaces is retained
    Restore(NamedSnapshot),
    /// Delete a snapshot, as an owner
    Delete(NamedSnapshot),
}

#[derive(Args)]
pub struct NamedSnapshot {
    /// The directory, as /VOLUME/path
    directory: RemotePath,
    /// The name of the snapshot
    name: Name,
}

pub async fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    match command {
        Command::Create(snapshot) => create_snapshot(snapshot, context).await,
        Command::List { directory, recursive } => {
            list_snapshots(directory, recursive, context).await
        }
        Command::Diff { snapshot, later_name } => {
            list_differences(snapshot, later_name, context).await
        }
        Command::Restore(snapshot) => restore_snapshot(snapshot, context).await,
        Command::Delete(snapshot) => delete_snapshot(snapshot, context).await,
    }
}

/// Returns the JSON object and the escaped path of `snapshot`, which is in the volume of `remote`.
fn describe_snapshot(remote: &RemotePath, snapshot: &Snapshot) -> anyhow::Result<(Value, String)> {
    let path = remote.with_path(snapshot.get_path()?).to_string();
    let record = json!({
        "path": path,
        "directory": remote.with_path(snapshot.directory.clone()).to_string(),
        "name": snapshot.name,
        "created": format_time(snapshot.created),
        "author": snapshot.author,
    });
    Ok((record, escape_text(&path).into_owned()))
}

async fn create_snapshot(snapshot: NamedSnapshot, context: &Context) -> anyhow::Result<()> {
    let NamedSnapshot { directory, name } = snapshot;
    let snapshot = context.connect().await?.create_snapshot(&directory, &name).await?;
    let (record, path) = describe_snapshot(&directory, &snapshot)?;
    Ok(context.print_record(&record, format_args!("Created the snapshot {path}."))?)
}

async fn list_snapshots(
    directory: RemotePath,
    is_recursive: bool,
    context: &Context,
) -> anyhow::Result<()> {
    let mut snapshots = context.connect().await?.list_snapshots(&directory, is_recursive);
    let mut output = context.open_output();
    while let Some(snapshot) = snapshots.try_next().await? {
        let (record, path) = describe_snapshot(&directory, &snapshot)?;
        let (created, author) = (format_time(snapshot.created), escape_text(&snapshot.author));
        output.write_record(&record, format_args!("{created}  {author:16}  {path}"))?;
    }
    Ok(output.finish()?)
}

async fn list_differences(
    NamedSnapshot { directory, name }: NamedSnapshot,
    later_name: Option<Name>,
    context: &Context,
) -> anyhow::Result<()> {
    let client = context.connect().await?;
    let mut differences = client.diff_snapshot(&directory, &name, later_name.as_ref());
    let mut output = context.open_output();
    while let Some(Difference { path, old, new }) = differences.try_next().await? {
        let (change, entry) = match (old, new) {
            (Some(_), Some(new)) => ("modified", new),
            (None, Some(new)) => ("added", new),
            (Some(old), None) => ("removed", old),
            (None, None) => continue,
        };
        let record = json!({"change": change, "path": path, "type": get_type_name(&entry), "size": entry.size});
        let suffix = if entry.is_directory() { "/" } else { "" };
        output.write_record(&record, format_args!("{change:8}  {}{suffix}", escape_text(&path)))?;
    }
    Ok(output.finish()?)
}

async fn restore_snapshot(snapshot: NamedSnapshot, context: &Context) -> anyhow::Result<()> {
    let NamedSnapshot { directory, name } = snapshot;
    let RestorationSummary { restored_count, removed_count, previous_state } =
        context.connect().await?.restore_snapshot(&directory, &name).await?;
    if let Some(snapshot) = &previous_state {
        let (_, path) = describe_snapshot(&directory, snapshot)?;
        print_message(format_args!(
            "the volume retains no versions, so {path} has the previous state"
        ));
    }
    let record = json!({
        "directory": directory.to_string(),
        "name": name,
        "restored_count": restored_count,
        "removed_count": removed_count,
        "previous_state": previous_state.map(|snapshot| snapshot.name),
    });
    let text = format_args!("Restored {restored_count} entries and removed {removed_count}.");
    Ok(context.print_record(&record, text)?)
}

async fn delete_snapshot(snapshot: NamedSnapshot, context: &Context) -> anyhow::Result<()> {
    let NamedSnapshot { directory, name } = snapshot;
    context.connect().await?.delete_snapshot(&directory, &name).await?;
    let path = directory.with_path(directory.path.join_snapshot(&name)?).to_string();
    let record = json!({"path": path, "directory": directory.to_string(), "name": name});
    Ok(context
        .print_record(&record, format_args!("Deleted the snapshot {}.", escape_text(&path)))?)
}
