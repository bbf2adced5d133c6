//! `heronfs rm`

use clap::Args;
use heronfs_proto::index::{Condition, RemoveMode, VersionId};
use heronfs_proto::path::RemotePath;
use serde_json::json;

use crate::context::Context;

#[derive(Args)]
pub struct Arguments {
    /// A file or an empty directory, as /VOLUME/path
    remote: RemotePath,
    /// Remove a directory with everything in it
    #[arg(short, long, short_alias = 'R')]
    recursive: bool,
    /// Remove the entry only if this is its current version
    #[arg(long, value_name = "V")]
    if_version: Option<VersionId>,
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments { remote, recursive, if_version } = arguments;
    let mode = if recursive { RemoveMode::Recursive } else { RemoveMode::Single };
    let condition = if_version.map_or(Condition::Always, Condition::Version);
    let removed_count = context.connect().await?.remove(&remote, mode, condition).await?;
    Ok(context.print_json(&json!({"path": remote.to_string(), "removed_count": removed_count}))?)
}
