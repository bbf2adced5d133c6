//! `heronfs volume grant`, `quota` and `list`

use clap::{Args, ValueEnum};
use futures::{StreamExt, TryStreamExt};
use heronfs_client::{Error, ErrorKind};
use heronfs_proto::Access;
use heronfs_proto::index::VolumeInfo;
use heronfs_proto::path::Name;
use serde_json::{Map, Value, json};

use super::credential::parse_credential_name;
use super::volume::parse_volume_name;
use crate::context::Context;
use crate::output::escape_text;
use crate::units::Size;

const MAX_CONCURRENT_QUERIES: usize = 128;

#[derive(Args)]
pub struct GrantArguments {
    /// The volume
    #[arg(value_parser = parse_volume_name)]
    volume: Name,
    /// The name of a user credential
    #[arg(value_parser = parse_credential_name)]
    user: String,
    /// The user's new access
    #[arg(long)]
    access: AccessArgument,
}

#[derive(Clone, Copy, ValueEnum)]
enum AccessArgument {
    /// List and read
    Read,
    /// Also create, replace and remove
    Write,
    /// Also manage the grants, snapshots, protection and retention, but not the quota
    Owner,
    /// Remove the grant
    None,
}

#[derive(Args)]
pub struct QuotaArguments {
    /// The volume
    #[arg(value_parser = parse_volume_name)]
    volume: Name,
    /// The most bytes in one copy of its files, retained versions and running uploads, or `none`
    #[arg(value_parser = parse_quota)]
    size: Quota,
}

#[derive(Clone, Copy)]
struct Quota(Option<u64>);

fn parse_quota(text: &str) -> Result<Quota, String> {
    Ok(Quota(if text == "none" { None } else { Some(text.parse::<Size>()?.0) }))
}

fn format_quota(quota_bytes: Option<u64>) -> String {
    quota_bytes.map_or("none".to_owned(), |bytes| Size(bytes).to_string())
}

fn get_access_name(access: Access, is_owner: bool) -> &'static str {
    match access {
        _ if is_owner => "owner",
        Access::None => "none",
        Access::Read => "read",
        Access::Write => "write",
    }
}

pub async fn grant_access(arguments: GrantArguments, context: &Context) -> anyhow::Result<()> {
    let GrantArguments { volume, user, access } = arguments;
    let (client, is_owner) = (context.connect().await?, matches!(access, AccessArgument::Owner));
    let access = match access {
        AccessArgument::Read => Access::Read,
        AccessArgument::Write | AccessArgument::Owner => Access::Write,
        AccessArgument::None => Access::None,
    };
    match is_owner {
        true => client.grant_ownership(&volume, &user).await?,
        false => client.grant_access(&volume, &user, access).await?,
    }
    let access = get_access_name(access, is_owner);
    let record = json!({"volume": volume, "user": user, "access": access});
    Ok(context.print_record(&record, format_args!("Access of {user} to /{volume}: {access}."))?)
}

pub async fn set_quota(arguments: QuotaArguments, context: &Context) -> anyhow::Result<()> {
    let QuotaArguments { volume, size: Quota(quota_bytes) } = arguments;
    context.connect().await?.set_quota(&volume, quota_bytes).await?;
    let record = json!({"volume": volume, "quota_bytes": quota_bytes});
    let quota = format_quota(quota_bytes);
    Ok(context.print_record(&record, format_args!("Quota of /{volume}: {quota}."))?)
}

/// Lists the volumes that the caller can read. An unavailable one is listed, and fails the command.
pub async fn list_volumes(context: &Context) -> anyhow::Result<()> {
    let client = context.connect().await?;
    let records: Vec<_> = client.list_volumes().try_collect().await?;
    let revoked_names = client.list_revocations().await?;
    let mut results = futures::stream::iter(&records)
        .map(async |record| {
            let name = &record.name;
            (name, tokio::join!(client.get_volume_info(name), client.find_write_refusal(name)))
        })
        .buffered(MAX_CONCURRENT_QUERIES);
    let mut output = context.open_output();
    let mut last_error = None::<Error>;
    while let Some((name, (result, write_refusal))) = results.next().await {
        let label = escape_text(name.as_str());
        match result {
            Ok(mut info) => {
                info.grants.retain(|user, _| !revoked_names.contains(user));
                let mut record = describe_volume(name, &info);
                let mut text = format!("{label:<20} {}", summarize_volume(&info));
                if let Some(cause) = &write_refusal {
                    text += &format!("  accepts no writes: {}", escape_text(cause));
                }
                record["write_refusal"] = write_refusal.into();
                output.write_record(&record, text)?
            }
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
            Err(error) => {
                let record = json!({"volume": name, "error": error.to_string()});
                output.write_record(&record, format_args!("{label:<20} {error}"))?;
                last_error = Some(error);
            }
        }
    }
    output.finish()?;
    last_error.map_or(Ok(()), |error| Err(error.into()))
}

/// Returns each user that has a grant, and the name of its access.
fn iter_grants(info: &VolumeInfo) -> impl Iterator<Item = (&String, &'static str)> {
    let grants = info.grants.iter();
    grants.map(|(user, access)| (user, get_access_name(*access, info.owners.contains(user))))
}

fn describe_volume(name: &Name, info: &VolumeInfo) -> Value {
    let grants = iter_grants(info).map(|(user, access)| (user.clone(), access.into()));
    json!({
        "volume": name,
        "volume_id": info.volume_id.to_string(),
        "access": get_access_name(info.access, false),
        "is_owner": info.is_owner,
        "snapshot_count": info.snapshot_count,
        "file_count": info.usage.file_count,
        "file_bytes": info.usage.file_bytes,
        "stored_bytes": info.usage.stored_bytes,
        "pending_upload_count": info.usage.pending_upload_count,
        "reserved_bytes": info.reserved_bytes,
        "quota_bytes": info.quota_bytes,
        "retention_seconds": info.retention.as_secs(),
        "grants": Map::from_iter(grants),
    })
}

fn summarize_volume(info: &VolumeInfo) -> String {
    let mut text = format!(
        "{:>9} files {:>10} stored  quota {}",
        info.usage.file_count,
        Size(info.usage.stored_bytes),
        format_quota(info.quota_bytes),
    );
    for (user, access) in iter_grants(info) {
        text += &format!("  {}:{access}", escape_text(user));
    }
    text
}
