//! `heronfs versions`

use clap::Args;
use futures::future::ready;
use futures::{StreamExt, TryStreamExt, stream};
use heronfs_client::Error;
use heronfs_proto::index::{Entry, IndexError, ListedEntry, ListedVersion, UnixTime};
use heronfs_proto::path::{RemotePath, VolumePath};

use crate::context::Context;
use crate::output::{describe_entry, escape_text, format_time};

#[derive(Args)]
pub struct Arguments {
    /// A current or removed file, as /VOLUME/path
    remote: RemotePath,
    /// List the current and the retained versions of every path below REMOTE
    #[arg(short, long, short_alias = 'R')]
    recursive: bool,
}

pub async fn run(
    Arguments { remote, recursive }: Arguments,
    context: &Context,
) -> anyhow::Result<()> {
    let client = context.connect().await?;
    let mut output = context.open_output();
    let mut print_version =
        |path: VolumePath, entry: &Entry, retired: Option<UnixTime>, retired_by: Option<&str>| {
            let (path, retired) = (remote.with_path(path), retired.map(format_time));
            let mut record = describe_entry(&path, entry);
            record["current"] = retired.is_none().into();
            record["retired"] = retired.clone().into();
            record["retired_by"] = retired_by.into();
            let [author, retired_by] =
                [entry.author.as_deref(), retired_by].map(|name| escape_text(name.unwrap_or("-")));
            let state = retired.map_or("current".to_owned(), |time| format!("until {time}"));
            let (version, size, created) =
                (entry.version.0, entry.size, format_time(entry.created));
            let path = path.to_string();
            let text = format_args!(
                "{version:>8} {size:>13}  {created}  {state:26}  {author:12}  {retired_by:12}  {}",
                escape_text(&path)
            );
            output.write_record(&record, text)
        };
    let is_directory = match client.stat(&remote).await {
        Err(Error::Index(IndexError::NotFound(_))) => false,
        result => result?.is_directory(),
    };
    // Both listings are sorted by path. That of the versions has no current file below `remote`.
    let mut files = stream::iter((recursive && is_directory).then(|| client.list(&remote, true)))
        .flatten()
        .try_filter(|listed| ready(!listed.entry.is_directory()));
    let mut versions = client.list_versions(&remote, recursive);
    let (mut file, mut version) = (files.try_next().await?, versions.try_next().await?);
    loop {
        let is_next = |file: &mut ListedEntry| {
            version.as_ref().is_none_or(|version| file.path.as_str() <= version.path.as_str())
        };
        if let Some(ListedEntry { path, entry }) = file.take_if(is_next) {
            print_version(path, &entry, None, None)?;
            file = files.try_next().await?;
        } else if let Some(ListedVersion { path, entry, retired, retired_by, .. }) = version {
            print_version(path, &entry, retired, retired_by.as_deref())?;
            version = versions.try_next().await?;
        } else {
            return Ok(output.finish()?);
        }
    }
}
