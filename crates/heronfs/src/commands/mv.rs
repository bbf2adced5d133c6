//! `heronfs mv`

use clap::Args;
use heronfs_client::WriteOptions;
use heronfs_proto::path::RemotePath;

use crate::context::Context;
use crate::remote_target::RemoteTarget;

#[derive(Args)]
pub struct Arguments {
    /// The file or directory, as /VOLUME/path
    from: RemotePath,
    /// Its new path; it keeps its name if this ends in /
    to: RemoteTarget,
}

pub async fn run(Arguments { from, to }: Arguments, context: &Context) -> anyhow::Result<()> {
    let to = to.resolve(from.path.file_name())?;
    let entry = context.connect().await?.rename(&from, &to, WriteOptions::default()).await?;
    context.print_entry(&to, &entry)
}
