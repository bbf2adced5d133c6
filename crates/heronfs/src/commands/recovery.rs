//! `heronfs recovery`

use anyhow::Context as _;
use clap::Subcommand;
use heronfs_client::ErrorKind;
use heronfs_fuse::{UnsavedFile, UnsavedFiles};
use heronfs_proto::path::RemotePath;
use serde_json::{Value, json};

use super::mount::DEFAULT_SPOOL_DIRECTORY;
use crate::context::Context;
use crate::exit::UsageError;
use crate::output::{escape_text, format_time};

#[derive(Subcommand)]
pub enum Command {
    /// List the writes that mounts have kept in --cache-dir: recovery files and queued commits
    List,
    /// Commit a recovery file, and remove it
    Store {
        /// A name from `heronfs recovery list`, or the path of the recovery file
        name: String,
        /// Store it as this new file, /VOLUME/path [default: apply it to the original file]
        remote: Option<RemotePath>,
        /// Replace the current version, also if another client has written it
        #[arg(long)]
        force: bool,
    },
    /// Remove recovery files, or cancel queued commits; their writes are lost
    Discard {
        /// Names from `heronfs recovery list`, or the paths of recovery files
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
    },
}

fn get_state_name(file: &UnsavedFile) -> &'static str {
    if file.is_queued() { "queued" } else { "failed" }
}

fn describe_file(file: &UnsavedFile) -> Value {
    json!({
        "name": file.name,
        "state": get_state_name(file),
        "path": file.remote_path,
        "local_path": file.local_path.to_string_lossy(),
        "size": file.length,
        "time": format_time(file.time),
        "complete": file.is_complete,
        "reason": file.reason,
    })
}

fn find_file<'a>(files: &'a [UnsavedFile], name: &str) -> Result<&'a UnsavedFile, UsageError> {
    let path = std::path::absolute(name).ok();
    let file = files.iter().find(|it| it.name == name || Some(&it.local_path) == path.as_ref());
    file.ok_or_else(|| {
        UsageError(format!("{name:?} is not in `heronfs recovery list`; check --cache-dir"))
    })
}

fn print_files(files: &[UnsavedFile], context: &Context) -> anyhow::Result<()> {
    let mut output = context.open_output();
    for file in files {
        let (state, time, size) = (get_state_name(file), format_time(file.time), file.length);
        let (name, path) = (&file.name, file.remote_path.as_deref().unwrap_or("unknown path"));
        let extent = if file.is_complete { "" } else { " (ranges only)" };
        let reason = file.reason.as_ref().map_or(String::new(), |reason| format!(": {reason}"));
        let text = format!("{state} {size:>13}  {time}  {name}  {path}{extent}{reason}");
        output.write_record(&describe_file(file), escape_text(&text))?;
    }
    Ok(output.finish()?)
}

pub async fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    let directory = context.settings.cache_dir.as_deref();
    let directory = directory.unwrap_or(DEFAULT_SPOOL_DIRECTORY.as_ref());
    let describe_failure = || format!("cannot read the recovery files in {directory:?}");
    let unsaved = UnsavedFiles::open(directory).with_context(describe_failure)?;
    let mut first_error = None;
    let files = unsaved
        .list_files(|error| first_error = first_error.take().or(Some(error)))
        .with_context(describe_failure)?;
    match command {
        Command::List => {
            print_files(&files, context)?;
            first_error.map_or(Ok(()), Err).with_context(describe_failure)
        }
        Command::Store { name, remote, force } => {
            let (file, client) = (find_file(&files, &name)?, context.connect().await?);
            let path = remote.clone().or_else(|| file.remote_path.as_ref()?.parse().ok());
            let entry =
                unsaved.store_file(&client, file, remote, force).await.map_err(|error| {
                    let is_conflict = !force && error.kind() == ErrorKind::Conflict;
                    let hint =
                        if is_conflict { " (give another destination, or --force)" } else { "" };
                    anyhow::Error::from(error).context(format!("cannot store {name:?}{hint}"))
                })?;
            path.map_or(Ok(()), |path| context.print_entry(&path, &entry))
        }
        Command::Discard { names } => {
            let selected: Vec<_> =
                names.iter().map(|name| find_file(&files, name)).collect::<Result<_, _>>()?;
            for file in selected {
                let result = unsaved.discard_file(file);
                result.with_context(|| format!("cannot discard {:?}", file.name))?;
                context.print_json(&describe_file(file))?;
            }
            Ok(())
        }
    }
}
