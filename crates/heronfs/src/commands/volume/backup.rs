//! `heronfs volume export` and `heronfs volume import`

use std::fs::File;
use std::io::{BufReader, BufWriter, Read};
use std::path::{Path, PathBuf};

use age::{Decryptor, Encryptor, IdentityFile, Recipient, pq, x25519};
use anyhow::Context as _;
use clap::Args;
use heronfs_client::{ExportReader, RecoveryOutcome};
use heronfs_proto::consensus::ExportSummary;
use heronfs_proto::path::Name;
use serde_json::{Value, json};

use crate::commands::volume_index::IndexName;
use crate::context::Context;
use crate::exit::UsageError;
use crate::output::format_time;

#[derive(Args)]
pub struct ExportArguments {
    /// The volume, or / for the root index, which lists the volumes
    #[arg(value_parser = IndexName::parse)]
    volume: IndexName,
    /// The file to write; an existing one is replaced once the new one is complete
    file: PathBuf,
    /// The public key of an offline key from `age-keygen`; repeat it for several keys
    #[arg(long = "recipient", required = true, value_name = "PUBLIC_KEY")]
    recipients: Vec<String>,
    /// Export the latest index that a forced recovery has superseded, with the writes that it has lost
    #[arg(long)]
    superseded: bool,
}

#[derive(Args)]
pub struct ImportArguments {
    /// The volume, or / for the root index, which lists the volumes
    #[arg(value_parser = IndexName::parse)]
    volume: IndexName,
    /// A file from `heronfs volume export`
    file: PathBuf,
    /// The file with the offline key
    #[arg(long, value_name = "FILE")]
    identity: PathBuf,
    /// Only decrypt the whole file, and show what it contains; this needs no cluster
    #[arg(long)]
    dry_run: bool,
}

fn describe_export(summary: &ExportSummary) -> (Value, String) {
    let (name, time) = (summary.name.as_ref().map_or("", Name::as_str), format_time(summary.time));
    let record_count = summary.record_count;
    let record = json!({"volume": name, "time": time, "record_count": record_count});
    (record, format!("the index of /{name} as of {time}, with {record_count} records"))
}

/// The error omits `text`, which may be a private key.
#[expect(deprecated, reason = "only recent releases of age-keygen make post-quantum keys")]
fn parse_recipient(text: &str) -> Result<Box<dyn Recipient>, UsageError> {
    if let Ok(recipient) = text.parse::<pq::Recipient>() {
        Ok(Box::new(recipient))
    } else if let Ok(recipient) = text.parse::<x25519::Recipient>() {
        Ok(Box::new(recipient))
    } else {
        let message = "--recipient must be a public key from `age-keygen`, which starts with age1";
        Err(UsageError(message.to_owned()))
    }
}

pub async fn export_index(arguments: ExportArguments, context: &Context) -> anyhow::Result<()> {
    let ExportArguments { volume, file: path, recipients, superseded } = arguments;
    let recipients: Vec<_> =
        recipients.iter().map(|it| parse_recipient(it.trim())).collect::<Result<_, _>>()?;
    let encryptor = Encryptor::with_recipients(recipients.iter().map(Box::as_ref))
        .map_err(|error| UsageError(format!("invalid --recipient: {error}")))?;
    let describe_failure = || format!("cannot write {path:?}");
    // The rename would replace a symbolic link, and not its target.
    let resolve_path = if path.is_symlink() { std::fs::canonicalize } else { std::path::absolute };
    let absolute_path = resolve_path(&path).with_context(describe_failure)?;
    // The rename would replace a device or a pipe.
    anyhow::ensure!(
        !path.exists() || path.is_file(),
        UsageError(format!("{path:?} is not a regular file"))
    );
    let directory = absolute_path.parent().unwrap_or(&absolute_path);
    let file = tempfile::NamedTempFile::new_in(directory).with_context(describe_failure)?;
    let mut output = encryptor.wrap_output(BufWriter::new(file)).with_context(describe_failure)?;
    let client = context.connect().await?;
    let summary = match superseded {
        true => client.export_superseded_index(volume.as_volume(), &mut output).await?,
        false => client.export_index(volume.as_volume(), &mut output).await?,
    };
    let save_file = || {
        let file = output.finish()?.into_inner()?;
        file.as_file().sync_all()?;
        file.persist(&absolute_path)?;
        File::open(directory)?.sync_all()
    };
    save_file().with_context(describe_failure)?;
    let (record, text) = describe_export(&summary);
    Ok(context.print_record(&record, format_args!("Exported {text}."))?)
}

fn open_export(
    path: &Path,
    identity_path: &Path,
) -> anyhow::Result<ExportReader<impl Read + use<>>> {
    let read_identities = || {
        let file = IdentityFile::from_buffer(BufReader::new(File::open(identity_path)?))?;
        anyhow::Ok(file.into_identities()?)
    };
    let identities =
        read_identities().with_context(|| format!("cannot read the key in {identity_path:?}"))?;
    let read_export = || {
        let decryptor = Decryptor::new_buffered(BufReader::new(File::open(path)?))?;
        anyhow::Ok(ExportReader::new(decryptor.decrypt(identities.iter().map(|it| &**it as _))?)?)
    };
    read_export().with_context(|| format!("cannot read the export {path:?}"))
}

pub async fn import_index(arguments: ImportArguments, context: &Context) -> anyhow::Result<()> {
    let ImportArguments { volume, file: path, identity, dry_run } = arguments;
    let mut export = open_export(&path, &identity)?;
    let ((record, text), name) = (describe_export(export.summary()), volume.as_str());
    anyhow::ensure!(
        export.summary().name.as_ref() == volume.as_volume(),
        UsageError(format!("{path:?} has {text}, not that of /{name}"))
    );
    if dry_run {
        let describe_failure = || format!("cannot read the export {path:?}");
        while export.read_page().with_context(describe_failure)?.is_some() {}
        return Ok(context.print_record(&record, format_args!("{path:?} has {text}."))?);
    }
    let outcome = context.connect().await?.import_index(export).await?;
    anyhow::ensure!(
        outcome != RecoveryOutcome::NotRequired,
        "the index of /{name} has a quorum, so nothing was imported"
    );
    let next_steps = match volume.as_volume() {
        Some(_) => format!(
            "Later changes are lost, so remove again any grant that you have removed since.\n\
             No older data is reclaimed until you check the volume with `heronfs fsck /{name}`\n\
             and run `heronfs volume recover {name} --confirm`."
        ),
        None => {
            "Later changes are lost, so revoke again any credential that you have revoked since.\n\
                 All enrollment tokens are cancelled."
                .to_owned()
        }
    };
    Ok(context.print_record(&record, format_args!("Imported {text}.\n{next_steps}"))?)
}
