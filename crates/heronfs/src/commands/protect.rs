//! `heronfs protect` and `unprotect`

use std::time::SystemTime;

use anyhow::ensure;
use clap::Args;
use futures::TryStreamExt;
use heronfs_client::{Client, Error};
use heronfs_proto::index::{
    DEFAULT_PROTECTION_DELAY, ProtectedDirectory, Protection, UnixTime, WriteRestriction,
};
use heronfs_proto::path::RemotePath;
use serde_json::{Value, json};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::context::Context;
use crate::exit::UsageError;
use crate::output::{escape_text, format_time};
use crate::units::TimeSpan;

#[derive(Args)]
pub struct Arguments {
    /// The directory, as /VOLUME/path
    directory: RemotePath,
    /// Protect a file once it has been unchanged for this long [default: as before, or 10m]
    #[arg(long, value_name = "DURATION")]
    after: Option<TimeSpan>,
    /// Let nobody lift it before this date (UTC), RFC 3339 time, or duration from now [default: as before]
    #[arg(long, value_name = "TIME", value_parser = parse_future_time)]
    until: Option<UnixTime>,
    /// Change nothing, and list the protected directories above, at and below DIRECTORY
    #[arg(long, conflicts_with_all = ["after", "until"])]
    list: bool,
}

#[derive(Args)]
pub struct UnprotectArguments {
    /// The protected directory, as /VOLUME/path
    directory: RemotePath,
}

fn parse_future_time(text: &str) -> Result<UnixTime, &'static str> {
    let parse_time = |text: &str| OffsetDateTime::parse(text, &Rfc3339).map(SystemTime::from);
    match parse_time(text).or_else(|_| parse_time(&format!("{text}T00:00:00Z"))) {
        Ok(time) => Ok(time.into()),
        // A bare year would otherwise pass as a number of seconds.
        Err(_) => (text.parse::<TimeSpan>().ok())
            .filter(|_| text.ends_with(char::is_alphabetic))
            .map(|span| UnixTime::now().add_duration(span.0))
            .ok_or("expected a date like 2030-01-31, a time like 2030-01-31T14:30:00Z, or a duration like 90d"),
    }
}

fn describe_protection(directory: &RemotePath, protection: Protection) -> (Value, String) {
    let (path, until) = (directory.to_string(), protection.until.map(format_time));
    let record = json!({"path": path, "after_seconds": protection.after.as_secs(), "until": until});
    let text = format!(
        "{} protects the files that are unchanged for {}{}.",
        escape_text(&path),
        TimeSpan(protection.after),
        until.map_or(String::new(), |time| format!(", at least until {time}")),
    );
    (record, text)
}

/// Like [`Client::set_protection`], and names the time before which it fails.
async fn set_protection(
    client: &Client,
    directory: &RemotePath,
    protection: Option<Protection>,
) -> anyhow::Result<()> {
    let Err(error) = client.set_protection(directory, protection).await else { return Ok(()) };
    if let Error::Index(cause) = &error
        && let Some(&WriteRestriction::ProtectionLocked { until, .. }) = cause.get_restriction()
    {
        return Err(
            anyhow::Error::from(error).context(format!("protected until {}", format_time(until)))
        );
    }
    Err(error.into())
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments { directory, after, until, list } = arguments;
    ensure!(
        until.is_none_or(|until| UnixTime::now() < until),
        UsageError("--until is in the past".to_owned())
    );
    let client = context.connect().await?;
    let mut protections = client.list_protections(&directory);
    let (mut output, mut previous) = (context.open_output(), None);
    while let Some(ProtectedDirectory { path, protection }) = protections.try_next().await? {
        if list {
            let (record, text) = describe_protection(&directory.with_path(path), protection);
            output.write_record(&record, text)?;
        } else if let Some(relative_path) = path.strip_prefix(&directory.path) {
            previous = relative_path.is_empty().then_some(protection);
            break;
        }
    }
    if !list {
        let previous =
            previous.unwrap_or(Protection { after: DEFAULT_PROTECTION_DELAY, until: None });
        let protection = Protection {
            after: after.map_or(previous.after, |span| span.0),
            until: until.or(previous.until),
        };
        set_protection(&client, &directory, Some(protection)).await?;
        let (record, text) = describe_protection(&directory, protection);
        output.write_record(&record, text)?;
    }
    Ok(output.finish()?)
}

pub async fn unprotect(arguments: UnprotectArguments, context: &Context) -> anyhow::Result<()> {
    set_protection(&context.connect().await?, &arguments.directory, None).await?;
    let path = arguments.directory.to_string();
    let text = format_args!("Lifted the protection of {}.", escape_text(&path));
    Ok(context.print_record(&json!({"path": path}), text)?)
}
