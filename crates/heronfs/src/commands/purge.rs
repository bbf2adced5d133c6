//! `heronfs purge`

use clap::Args;
use heronfs_client::PurgeSummary;
use heronfs_proto::path::RemotePath;
use serde_json::json;

use super::volume_index::report_suspended_reclaim;
use crate::context::Context;
use crate::units::Size;

#[derive(Args)]
pub struct Arguments {
    /// A current or removed file or directory, as /VOLUME/path
    remote: RemotePath,
}

pub async fn run(Arguments { remote }: Arguments, context: &Context) -> anyhow::Result<()> {
    let client = context.connect().await?;
    let PurgeSummary { version_count, freed_bytes } = client.purge(&remote).await?;
    report_suspended_reclaim(&client, &remote.volume).await;
    let record = json!({"path": remote.to_string(), "version_count": version_count, "freed_bytes": freed_bytes});
    let size = Size(freed_bytes);
    let text = format_args!("Discarded {version_count} retained versions, which frees {size}.");
    Ok(context.print_record(&record, text)?)
}
