//! `heronfs volume`

mod backup;
mod encrypt;

use clap::Subcommand;
use heronfs_proto::index::Mutation;
use heronfs_proto::path::{Name, PathError};
use serde_json::json;

use super::volume_access;
use super::volume_index::{self, RecoverArguments, VotersArguments};
use crate::context::Context;
use crate::units::TimeSpan;

#[derive(Subcommand)]
pub enum Command {
    /// Create a volume
    Create {
        /// Its name, the first name of its paths
        #[arg(value_parser = parse_volume_name)]
        name: Name,
    },
    /// Delete a volume that has no entries, snapshots, retained versions or pending uploads
    Delete {
        /// The volume
        #[arg(value_parser = parse_volume_name)]
        name: Name,
    },
    /// List the volumes that you can read, with their usage
    List,
    /// Set a user's access to a volume
    Grant(volume_access::GrantArguments),
    /// Limit the size of a volume
    Quota(volume_access::QuotaArguments),
    /// Set or show how long replaced and removed versions are retained
    Retention {
        /// The volume
        #[arg(value_parser = parse_volume_name)]
        volume: Name,
        /// The new retention, such as 0s, 1h or 7d
        duration: Option<TimeSpan>,
    },
    /// Encrypt the data that earlier releases have stored; a repeat continues an interrupted run
    Encrypt(encrypt::EncryptArguments),
    /// Show the peers that store a volume's index, with or without a quorum
    Voters(VotersArguments),
    /// Restart a volume's index after the permanent loss of its quorum, or of one of 3 voters
    Recover(RecoverArguments),
    /// Write a volume's index, with the keys of its files, to a file that only an offline key opens
    Export(backup::ExportArguments),
    /// Restore a volume's index from an export, after the loss of all its voters
    Import(backup::ImportArguments),
}

/// Parses `NAME`, or `/NAME` as it appears in paths.
pub fn parse_volume_name(text: &str) -> Result<Name, PathError> {
    text.strip_prefix('/').unwrap_or(text).parse()
}

pub async fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    match command {
        Command::Voters(arguments) => volume_index::list_voters(arguments, context).await,
        Command::Recover(arguments) => volume_index::recover(arguments, context).await,
        Command::Export(arguments) => backup::export_index(arguments, context).await,
        Command::Import(arguments) => backup::import_index(arguments, context).await,
        Command::Create { name } => create_volume(name, context).await,
        Command::Encrypt(arguments) => encrypt::encrypt_volume(arguments, context).await,
        Command::Delete { name } => delete_volume(name, context).await,
        Command::List => volume_access::list_volumes(context).await,
        Command::Grant(arguments) => volume_access::grant_access(arguments, context).await,
        Command::Quota(arguments) => volume_access::set_quota(arguments, context).await,
        Command::Retention { volume, duration } => set_retention(volume, duration, context).await,
    }
}

async fn create_volume(name: Name, context: &Context) -> anyhow::Result<()> {
    let volume_id = context.connect().await?.create_volume(&name).await?;
    let record = json!({"volume": name, "volume_id": volume_id.to_string()});
    Ok(context.print_record(&record, format_args!("Created the volume /{name}."))?)
}

async fn delete_volume(name: Name, context: &Context) -> anyhow::Result<()> {
    let volume_id = context.connect().await?.delete_volume(&name).await?;
    let record = json!({"volume": name, "volume_id": volume_id.to_string()});
    Ok(context.print_record(&record, format_args!("Deleted the volume /{name}."))?)
}

async fn set_retention(
    volume: Name,
    duration: Option<TimeSpan>,
    context: &Context,
) -> anyhow::Result<()> {
    let client = context.connect().await?;
    let retention = match duration {
        Some(span) => client.mutate(&volume, Mutation::SetRetention(span.0)).await.map(|_| span)?,
        None => TimeSpan(client.get_volume_info(&volume).await?.retention),
    };
    let record = json!({"volume": volume, "retention_seconds": retention.0.as_secs()});
    Ok(context
        .print_record(&record, format_args!("/{volume} retains versions for {retention}."))?)
}
