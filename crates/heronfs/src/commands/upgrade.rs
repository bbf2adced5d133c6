//! `heronfs upgrade`

use std::collections::BTreeMap;
use std::fmt::Write;

use anyhow::Context as _;
use clap::Subcommand;
use futures::TryStreamExt;
use heronfs_client::{Client, UpgradeStatus};
use serde_json::json;

use crate::context::Context;
use crate::output::escape_text;

#[derive(Subcommand)]
pub enum Command {
    /// Show the finalized feature level, and count the live peers of each release
    Status,
    /// Enable the new features of this release, after which a downgrade is impossible
    Finalize,
}

pub async fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    let client = context.connect().await?;
    match command {
        Command::Status => print_status(&client.get_upgrade_status().await?, context),
        Command::Finalize => {
            let level = client.finalize_upgrade().await?;
            let count = convert_volumes(&client).await.with_context(|| {
                format!("feature level {level} is finalized; repeat the command for the volumes")
            })?;
            let record = json!({ "feature_level": level, "rewritten_file_count": count });
            let text =
                format_args!("feature level {level} is finalized; {count} files were rewritten");
            Ok(context.print_record(&record, text)?)
        }
    }
}

/// Returns the number of rewritten files. A full or unavailable volume does not stop the others.
async fn convert_volumes(client: &Client) -> anyhow::Result<u64> {
    let (mut volumes, mut file_count) = (client.list_volumes(), 0);
    let (mut failed_paths, mut first_error) = (Vec::new(), None);
    while let Some(volume) = volumes.try_next().await? {
        if volume.is_founded {
            match client.convert_volume(&volume.name).await {
                Ok(count) => file_count += count,
                Err(error) => {
                    failed_paths.push(format!("/{}", volume.name));
                    first_error.get_or_insert(error);
                }
            }
        }
    }
    let result = first_error.map_or(Ok(file_count), Err);
    result.with_context(|| format!("cannot convert {}", failed_paths.join(", ")))
}

fn print_status(status: &UpgradeStatus, context: &Context) -> anyhow::Result<()> {
    let mut peer_counts = BTreeMap::<_, usize>::new();
    for peer in &status.peers {
        *peer_counts.entry((peer.levels.supported, &peer.version)).or_default() += 1;
    }
    let mut text = format!("feature level {} is finalized", status.finalized_level);
    let mut releases = Vec::new();
    for ((level, version), peer_count) in peer_counts {
        let name = escape_text(version);
        write!(text, "\n{peer_count} peers run release {name}, which supports level {level}")?;
        releases.push(
            json!({ "version": version, "supported_level": level, "peer_count": peer_count }),
        );
    }
    let unreachable_count = status.unreachable_peers.len();
    if unreachable_count > 0 {
        write!(text, "\n{unreachable_count} peers do not answer")?;
    }
    if status.is_finalization_due() {
        text.push_str("\n`heronfs upgrade finalize` is due: it enables the fixes of the new level");
    }
    let record = json!({
        "feature_level": status.finalized_level,
        "is_finalization_due": status.is_finalization_due(),
        "releases": releases,
        "unreachable_peer_count": unreachable_count,
    });
    Ok(context.print_record(&record, text)?)
}
