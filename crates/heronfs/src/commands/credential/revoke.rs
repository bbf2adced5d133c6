//! `heronfs credential revoke` and `revoked`

use std::future::ready;
use std::time::Duration;

use anyhow::Context as _;
use clap::Args;
use futures::TryStreamExt;
use heronfs_client::{Client, Error};
use heronfs_net::{ADMIN_NAME, CredentialError, FLEET_NAME};
use heronfs_proto::enrollment::{MachineProfile, MachineRecord};
use heronfs_proto::index::IndexError;
use heronfs_proto::{FeatureLevel, MachineName, Role};
use serde_json::json;

use super::parse_credential_name;
use crate::context::Context;
use crate::exit::UsageError;

/// A revocation waits this long for each check that needs the root group, which may be unavailable.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct Arguments {
    /// The name of a credential or of an enrolled machine, such as analyst, ws123 or ws123#17
    #[arg(value_parser = parse_name)]
    name: String,
    /// Revoke the credential files with this name, also if a machine has it
    #[arg(long)]
    files: bool,
    /// Revoke a fleet credential that live peers use, or a NAME#SERIAL without the root index
    #[arg(long)]
    force: bool,
}

fn parse_name(text: &str) -> Result<String, CredentialError> {
    parse_credential_name(MachineName::parse(text).map_or(text, |it| it.name))?;
    Ok(text.to_owned())
}

pub async fn revoke_name(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let (client, Arguments { name, files, force }) = (context.connect().await?, arguments);
    let has_serial = MachineName::parse(&name).is_some();
    let machine_name = if has_serial && force {
        check_serial(&client, &name).await?;
        Some(name.clone())
    } else if has_serial {
        let record = (client.find_machine(&name).await)
            .context("cannot check the serial number; --force revokes without that")?;
        (record.ok_or_else(|| Error::from(IndexError::NotFound(format!("machine {name}")))))
            .context("--force revokes a machine whose record the root index has lost")?;
        Some(name.clone())
    } else if files {
        revoke_files(&client, &name, force).await.map(|()| None)?
    } else {
        select_machine_or_revoke_files(&client, &name, force).await?
    };
    if let Some(machine_name) = &machine_name {
        client.revoke_credential(machine_name).await?;
    }
    let text = match &machine_name {
        Some(machine_name) => format!("Revoked machine {machine_name}."),
        None => format!("Revoked the credential files named {name}, and no machine."),
    };
    Ok(context.print_record(&json!({"name": machine_name.unwrap_or(name)}), text)?)
}

/// Returns the machine that `name` refers to, if any, and otherwise revokes the files of that name.
async fn select_machine_or_revoke_files(
    client: &Client,
    name: &str,
    is_forced: bool,
) -> anyhow::Result<Option<String>> {
    // A revocation is permanent, so it must not hit a user in place of a machine.
    let record = client.find_machine(name).await.with_context(|| {
        format!(
            "cannot check whether {name:?} is a machine; without the root index, pass --files for the \
             credential files, or the NAME#SERIAL from `heronfs peers` with --force"
        )
    })?;
    let Some(record) = record else {
        check_similar_machines(client, name).await?;
        return revoke_files(client, name, is_forced).await.map(|()| None);
    };
    let machine_name = record.claims.get_name().to_string();
    // A machine chooses its own name, which must not shield a user from a revocation.
    if is_known_credential(client, name).await {
        return Err(UsageError(format!(
            "{name:?} names both a machine and a credential; revoke {machine_name}, or pass --files"
        ))
        .into());
    }
    // The caller repeats an incomplete revocation, or means a file that has taken the freed name.
    if record.revoked.is_some() {
        revoke_files(client, name, is_forced).await?;
    }
    Ok(Some(machine_name))
}

/// Credential files are created offline, so the cluster does not know the name of each.
async fn is_known_credential(client: &Client, name: &str) -> bool {
    [ADMIN_NAME, FLEET_NAME].contains(&name) || client.has_any_grant(name).await
}

/// Returns the machines that are not revoked, or `None` if the root group does not list them promptly.
async fn list_enrolled_machines(client: &Client) -> Option<Vec<MachineRecord>> {
    let machines = client.with_timeout(LOOKUP_TIMEOUT.min(client.timeout())).list_machines();
    machines.try_filter(|record| ready(record.revoked.is_none())).try_collect().await.ok()
}

/// Only the serial is revoked, so a mistyped one would exclude another machine permanently.
async fn check_serial(client: &Client, text: &str) -> Result<(), UsageError> {
    let (Some(name), Some(machines)) =
        (MachineName::parse(text), list_enrolled_machines(client).await)
    else {
        return Ok(());
    };
    let mut names = machines.iter().map(|record| record.claims.get_name());
    match names.find(|other| other.serial == name.serial && *other != name) {
        Some(other) => Err(UsageError(format!(
            "the serial number of {text} belongs to machine {other}; see `heronfs credential machines`"
        ))),
        None => Ok(()),
    }
}

/// Fails if `name`, which no record has, is the host name or the peer ID of a machine, or the name
/// of a live machine whose record is lost. A revocation of files would leave that machine valid.
async fn check_similar_machines(client: &Client, name: &str) -> Result<(), UsageError> {
    let Some(machines) = list_enrolled_machines(client).await else { return Ok(()) };
    let is_similar = |label: &str| {
        let has_prefix = |text: &str, prefix| {
            text.split_once('.').is_some_and(|(first, _)| first.eq_ignore_ascii_case(prefix))
        };
        label.eq_ignore_ascii_case(name) || has_prefix(label, name) || has_prefix(name, label)
    };
    let has_similar_label = |record: &&MachineRecord| {
        let MachineProfile { name, host, .. } = &record.claims.profile;
        [name, host, &record.peer_id.to_string()].into_iter().any(|label| is_similar(label))
    };
    let record = machines.iter().find(has_similar_label);
    let mut machine_name = record.map(|record| record.claims.get_name().to_string());
    if machine_name.is_none()
        && let Ok(crawl) = client.crawl_ring().await
    {
        let mut names = crawl.peers.into_iter().map(|status| status.credential_name);
        machine_name =
            names.find(|it| MachineName::parse(it).is_some_and(|it| is_similar(it.name)));
    }
    match machine_name {
        Some(machine_name) if !is_known_credential(client, name).await => Err(UsageError(format!(
            "the root index has no machine named {name:?}; revoke {machine_name}, or pass --files \
             for the credential files with that name"
        ))),
        _ => Ok(()),
    }
}

async fn revoke_files(client: &Client, name: &str, is_forced: bool) -> anyhow::Result<()> {
    if !is_forced
        && client.network().identity().role == Role::Admin
        && let peer_count @ 1.. = (client.count_peers_with_credential(name).await)
            .context("cannot check the peers; --force revokes without that")?
    {
        return Err(UsageError(format!(
            "{peer_count} live peers use the fleet credential {name:?}, or a certificate that it has \
             issued, and would be excluded; give them a new one first, or pass --force"
        ))
        .into());
    }
    Ok(client.revoke_credential(name).await?)
}

pub async fn list_revoked_names(context: &Context) -> anyhow::Result<()> {
    let (client, mut output) = (context.connect().await?, context.open_output());
    let mut names = client.list_revocations().await?;
    if client.network().identity().role == Role::Admin
        && client.has_feature_level(FeatureLevel::LEVEL_3).await?
    {
        let machines = client.list_machines().try_filter(|it| ready(it.revoked.is_some()));
        let machine_names = machines.map_ok(|record| record.claims.get_name().to_string());
        names.extend(machine_names.try_collect::<Vec<_>>().await?);
    }
    for name in names {
        output.write_record(&json!({"name": name}), &name)?;
    }
    Ok(output.finish()?)
}
