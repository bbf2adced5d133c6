//! `heronfs undelete`

use std::time::SystemTime;

use clap::Args;
use futures::{StreamExt, stream};
use heronfs_client::{Error, WriteOptions};
use heronfs_proto::index::{Condition, IndexError, ListedVersion, UnixTime};
use heronfs_proto::path::RemotePath;

use super::restore::{build_nothing_retained_error, find_last_versions};
use crate::context::Context;
use crate::transfer::{ItemOutcome, TransferSummary};
use crate::units::TimeSpan;

const MAX_CONCURRENT_RESTORES: usize = 64;

#[derive(Args)]
pub struct Arguments {
    /// A removed file or directory, as /VOLUME/path
    remote: RemotePath,
    /// Restore every removed file below REMOTE; existing files are kept
    #[arg(short, long, short_alias = 'R')]
    recursive: bool,
    /// Restore only what was removed within this time, such as 1h
    #[arg(long, value_name = "DURATION")]
    within: Option<TimeSpan>,
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments { remote, recursive, within } = arguments;
    let client = context.connect().await?;
    let earliest = within.map_or(UnixTime(i64::MIN), |span| (SystemTime::now() - span.0).into());
    let mut last_versions = find_last_versions(&client, &remote, recursive).await?;
    last_versions.retain(|_, version| version.retired >= Some(earliest));
    let restore_version = async |path: &RemotePath, version: &ListedVersion| {
        let options = WriteOptions { condition: Condition::Absent, ..WriteOptions::default() };
        client.copy(path, Some(version.entry.version), path, options).await
    };
    match last_versions.first_key_value() {
        None => return Err(build_nothing_retained_error(&remote)),
        Some((path, version)) if !recursive => {
            return context.print_entry(path, &restore_version(path, version).await?);
        }
        Some(_) => {}
    }
    let results =
        stream::iter(&last_versions).map(async |(path, version)| {
            match restore_version(path, version).await {
                Err(Error::Index(IndexError::AlreadyExists(_))) => Ok(ItemOutcome::Skipped),
                result => Ok(ItemOutcome::from_entry(&result?)),
            }
        });
    TransferSummary::collect(results.buffer_unordered(MAX_CONCURRENT_RESTORES))
        .await?
        .report(context)
}
