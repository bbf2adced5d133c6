//! `heronfs ls`

use clap::Args;
use futures::TryStreamExt;
use heronfs_client::Error;
use heronfs_proto::index::{Entry, IndexError, ListedEntry};
use heronfs_proto::path::RemotePath;

use crate::context::Context;
use crate::output::{Output, OutputError, describe_entry, escape_text, format_time, get_type_name};

#[derive(Args)]
pub struct Arguments {
    /// A directory or a file, as /VOLUME/path
    remote: RemotePath,
    /// List subdirectories too
    #[arg(short = 'R', long, short_alias = 'r')]
    recursive: bool,
    /// Also show the type, size, modification time and version
    #[arg(short, long)]
    long: bool,
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let client = context.connect().await?;
    let Arguments { remote, recursive, .. } = &arguments;
    let mut output = context.open_output();
    let mut entries = client.list(remote, *recursive);
    loop {
        match entries.try_next().await {
            Ok(Some(ListedEntry { path, entry })) => {
                write_entry(&mut output, &arguments, &remote.with_path(path), &entry)?;
            }
            Ok(None) => break,
            Err(Error::Index(IndexError::NotADirectory(_))) => {
                write_entry(&mut output, &arguments, remote, &client.stat(remote).await?)?;
                break;
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(output.finish()?)
}

fn write_entry(
    output: &mut Output,
    arguments: &Arguments,
    path: &RemotePath,
    entry: &Entry,
) -> Result<(), OutputError> {
    let relative_path =
        path.path.strip_prefix(&arguments.remote.path).filter(|name| !name.is_empty());
    let name = escape_text(relative_path.or(path.path.file_name()).unwrap_or_default());
    let record = describe_entry(path, entry);
    if !arguments.long {
        return output.write_record(&record, name);
    }
    let (kind, size, version) = (get_type_name(entry), entry.size, entry.version.0);
    let modified = format_time(entry.modified);
    output.write_record(
        &record,
        format_args!("{kind:9} {size:>13}  {modified}  v{version:<6} {name}"),
    )
}
