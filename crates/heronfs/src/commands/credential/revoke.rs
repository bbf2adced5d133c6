//! `heronfs credential revoke` and `revoked`

use std::future::ready;
use std::time::Duration;

use anyhow::Context as _;
use clap::Args;
use futures::TryStreamExt;
use futures::future::join_all;
use heronfs_client::{Client, Error, ErrorKind};
use heronfs_net::{ADMIN_NAME, CredentialError, FLEET_NAME};
use heronfs_proto::index::IndexError;
use heronfs_proto::{FeatureLevel, MachineName, RingKey, Role};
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
        Some(name.clone())
    } else if has_serial {
        let record = (client.find_machine(&name).await)
            .context("cannot check the serial number; --force revokes without that")?;
        record.ok_or_else(|| Error::from(IndexError::NotFound(format!("machine {name}"))))?;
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
        None => format!("Revoked {name}."),
    };
    Ok(context.print_record(&json!({"name": machine_name.unwrap_or(name)}), text)?)
}

/// Returns the machine that `name` refers to, if any, and otherwise revokes the files of that name.
async fn select_machine_or_revoke_files(
    client: &Client,
    name: &str,
    is_forced: bool,
) -> anyhow::Result<Option<String>> {
    let lookup_client = client.with_timeout(LOOKUP_TIMEOUT.min(client.timeout()));
    let record = match lookup_client.find_machine(name).await {
        Ok(None) => return revoke_files(client, name, is_forced).await.map(|()| None),
        Ok(record) => record,
        Err(error) if error.kind() == ErrorKind::PermissionDenied => return Err(error.into()),
        // Peers refuse the files also while the root group is unavailable.
        Err(_) => {
            let describe_risk = || {
                format!(
                    "if {name} is a machine, it is not revoked; `heronfs peers` shows its NAME#SERIAL for --force"
                )
            };
            revoke_files(client, name, is_forced).await.with_context(describe_risk)?;
            client.find_machine(name).await.with_context(describe_risk)?
        }
    };
    let Some(machine_name) = record.map(|record| record.claims.get_name().to_string()) else {
        return Ok(None);
    };
    // A machine chooses its own name, which must not shield a user from a revocation.
    if [ADMIN_NAME, FLEET_NAME].contains(&name) || client.has_any_grant(name).await {
        return Err(UsageError(format!(
            "{name:?} names both a machine and a credential; revoke {machine_name}, or pass --files"
        ))
        .into());
    }
    Ok(Some(machine_name))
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
    if is_forced {
        check_root_voters(client, name).await?;
    }
    Ok(client.revoke_credential(name).await?)
}

/// A machine whose fleet credential is revoked needs the root group to renew its certificate, so that
/// group must keep a quorum without such machines. A voter that does not answer prevents nothing.
async fn check_root_voters(client: &Client, name: &str) -> Result<(), UsageError> {
    let client = &client.with_timeout(LOOKUP_TIMEOUT.min(client.timeout()));
    let members = client.list_group_members(RingKey::root_group()).await.unwrap_or_default();
    let answering = members.iter().filter(|member| member.report.is_some());
    let statuses = join_all(answering.map(|member| client.get_peer_status(member.contact))).await;
    let statuses = statuses.iter().flatten();
    let machines = statuses.clone().filter(|status| status.issuer_name.as_deref() == Some(name));
    let addresses =
        Vec::from_iter(machines.map(|status| status.summary.contact.address.to_string()));
    let excluded_count = addresses.len() + statuses.filter(|it| it.credential_name == name).count();
    if addresses.is_empty() || 2 * excluded_count < members.len() {
        return Ok(());
    }
    Err(UsageError(format!(
        "without {name:?} the root index would have no quorum, and no machine could renew its \
         certificate; give the seeds a new fleet credential, then restart {}",
        addresses.join(", ")
    )))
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
