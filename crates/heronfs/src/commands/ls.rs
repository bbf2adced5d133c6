//! `heronfs ls`

use std::str::FromStr;

use clap::Args;
use futures::TryStreamExt;
use heronfs_client::{Client, Error};
use heronfs_proto::index::{Entry, IndexError, ListedEntry, VersionId};
use heronfs_proto::path::{PathError, RemotePath};
use serde_json::json;

use crate::context::Context;
use crate::output::{Output, describe_entry, escape_text, format_time, get_type_name};

/// A remote path, or `None` for `/`.
#[derive(Clone)]
struct ListedPath(Option<RemotePath>);

impl FromStr for ListedPath {
    type Err = PathError;

    fn from_str(text: &str) -> Result<Self, PathError> {
        (text != "/").then(|| text.parse()).transpose().map(Self)
    }
}

#[derive(Args)]
pub struct Arguments {
    /// A directory or a file, as /VOLUME/path; / lists the volumes
    remote: ListedPath,
    /// List subdirectories too
    #[arg(short = 'R', long, short_alias = 'r')]
    recursive: bool,
    /// Also show the type, size, modification time and version
    #[arg(short, long)]
    long: bool,
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let client = context.connect().await?;
    let mut output = context.open_output();
    match &arguments.remote.0 {
        Some(remote) => list_path(&client, remote, &arguments, &mut output).await?,
        None => {
            let mut volumes = client.list_volumes();
            while let Some(volume) = volumes.try_next().await? {
                let path = format!("/{}", volume.name);
                let record = json!({"path": path, "type": "directory", "size": 0, "version": VersionId::ROOT_DIRECTORY.0});
                output.write_record(&record, escape_text(volume.name.as_str()))?;
            }
        }
    }
    Ok(output.finish()?)
}

async fn list_path(
    client: &Client,
    remote: &RemotePath,
    arguments: &Arguments,
    output: &mut Output,
) -> anyhow::Result<()> {
    let mut write_entry = |path: &RemotePath, entry: &Entry| {
        let relative_path = path.path.strip_prefix(&remote.path).filter(|name| !name.is_empty());
        let name = escape_text(relative_path.or(path.path.file_name()).unwrap_or_default());
        let columns = if arguments.long { format_columns(entry) } else { String::new() };
        output.write_record(&describe_entry(path, entry), format_args!("{columns}{name}"))
    };
    let mut entries = client.list(remote, arguments.recursive);
    loop {
        match entries.try_next().await {
            Ok(Some(ListedEntry { path, entry })) => write_entry(&remote.with_path(path), &entry)?,
            Ok(None) => return Ok(()),
            Err(Error::Index(IndexError::NotADirectory(_))) => {
                return Ok(write_entry(remote, &client.stat(remote).await?)?);
            }
            Err(error) => return Err(error.into()),
        }
    }
}

fn format_columns(entry: &Entry) -> String {
    let (kind, size, version) = (get_type_name(entry), entry.size, entry.version.0);
    format!("{kind:9} {size:>13}  {}  {version:>8}  ", format_time(entry.modified))
}
