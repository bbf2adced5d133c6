//! `heronfs stat`

use clap::Args;
use heronfs_proto::index::VersionId;
use heronfs_proto::path::RemotePath;

use crate::context::Context;
use crate::output::{describe_entry, format_fields};

#[derive(Args)]
pub struct Arguments {
    /// The entry, as /VOLUME/path
    remote: RemotePath,
    /// Show this current or retained version
    #[arg(long, value_name = "V")]
    version: Option<VersionId>,
}

pub async fn run(
    Arguments { remote, version }: Arguments,
    context: &Context,
) -> anyhow::Result<()> {
    let entry = context.connect().await?.stat_version(&remote, version).await?;
    let mut record = describe_entry(&remote, &entry);
    if !entry.metadata.is_empty() {
        record["metadata"] = serde_json::to_value(entry.metadata.pairs)?;
    }
    Ok(context.print_record(&record, format_fields(&record))?)
}
