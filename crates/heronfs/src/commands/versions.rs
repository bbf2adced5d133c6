//! `heronfs versions`

use clap::Args;
use futures::TryStreamExt;
use heronfs_proto::index::ListedVersion;
use heronfs_proto::path::RemotePath;

use crate::context::Context;
use crate::output::{describe_entry, escape_text, format_time};

#[derive(Args)]
pub struct Arguments {
    /// A current or removed file, as /VOLUME/path
    remote: RemotePath,
    /// List the retained versions of every path below REMOTE
    #[arg(short, long, short_alias = 'R')]
    recursive: bool,
}

pub async fn run(
    Arguments { remote, recursive }: Arguments,
    context: &Context,
) -> anyhow::Result<()> {
    let client = context.connect().await?;
    let mut output = context.open_output();
    let mut versions = client.list_versions(&remote, recursive);
    let mut is_empty = true;
    while let Some(ListedVersion { path, entry, retired, .. }) = versions.try_next().await? {
        is_empty = false;
        let (path, retired) = (remote.with_path(path), retired.map(format_time));
        let mut record = describe_entry(&path, &entry);
        record["current"] = retired.is_none().into();
        record["retired"] = retired.clone().into();
        let state = retired.map_or("current".to_owned(), |time| format!("until {time}"));
        let (version, size, created) = (entry.version.0, entry.size, format_time(entry.created));
        let path = path.to_string();
        let text =
            format_args!("{version:>8} {size:>13}  {created}  {state:26}  {}", escape_text(&path));
        output.write_record(&record, text)?;
    }
    if is_empty {
        // This tells a path that does not exist from a directory without retained versions.
        client.stat(&remote).await?;
    }
    Ok(output.finish()?)
}
