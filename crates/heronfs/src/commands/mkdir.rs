//! `heronfs mkdir`

use clap::Args;
use heronfs_client::WriteOptions;
use heronfs_proto::index::Condition;
use heronfs_proto::path::RemotePath;

use crate::context::Context;

#[derive(Args)]
pub struct Arguments {
    /// The new directory, as /VOLUME/path
    remote: RemotePath,
    /// Succeed if the directory already exists
    #[arg(short, long)]
    parents: bool,
}

pub async fn run(
    Arguments { remote, parents }: Arguments,
    context: &Context,
) -> anyhow::Result<()> {
    let condition = if parents { Condition::Always } else { Condition::Absent };
    let options = WriteOptions { condition, ..WriteOptions::default() };
    let entry = context.connect().await?.create_directory(&remote, options).await?;
    context.print_entry(&remote, &entry)
}
