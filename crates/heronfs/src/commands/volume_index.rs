//! `heronfs volume voters` and `heronfs volume recover`

use std::fmt::Write;

use clap::{ArgGroup, Args};
use heronfs_client::{Client, MemberStatus, RecoveryOutcome};
use heronfs_proto::path::{Name, PathError};
use heronfs_proto::{Contact, RingKey, Role};
use serde_json::{Value, json};

use super::volume::parse_volume_name;
use crate::context::Context;
use crate::output::print_message;

/// The index of a volume, or the root index, which lists the volumes.
#[derive(Clone)]
pub struct IndexName(Option<Name>);

impl IndexName {
    pub fn parse(text: &str) -> Result<Self, PathError> {
        Ok(Self(if text == "/" { None } else { Some(parse_volume_name(text)?) }))
    }

    pub fn as_volume(&self) -> Option<&Name> {
        self.0.as_ref()
    }

    pub fn as_str(&self) -> &str {
        self.0.as_ref().map_or("", Name::as_str)
    }

    fn get_key(&self) -> RingKey {
        RingKey::from_volume_name(self.as_str())
    }
}

#[derive(Args)]
pub struct VotersArguments {
    /// The volume, or / for the root index, which lists the volumes
    #[arg(value_parser = IndexName::parse)]
    volume: IndexName,
}

#[derive(Args)]
#[command(group(ArgGroup::new("action").required(true)))]
pub struct RecoverArguments {
    /// The volume, or / for the root index, which lists the volumes
    #[arg(value_parser = IndexName::parse)]
    volume: IndexName,
    /// Restart the index from its reachable voters; writes that only the others stored are lost
    #[arg(long, group = "action")]
    force: bool,
    /// Accept the result of a forced recovery: discard the superseded index, and reclaim older data again
    #[arg(long, group = "action")]
    confirm: bool,
}

pub async fn list_voters(arguments: VotersArguments, context: &Context) -> anyhow::Result<()> {
    let client = context.connect().await?;
    if let Some(volume) = &arguments.volume.0
        && client.network().identity().role == Role::User
    {
        client.get_volume_info(volume).await?;
    }
    let members = client.list_group_members(arguments.volume.get_key()).await?;
    if members.is_empty() {
        let cause = format!("no reachable peer stores the index of /{}", arguments.volume.as_str());
        return Err(heronfs_client::Error::Unavailable(cause).into());
    }
    for member in &members {
        let MemberStatus { contact: Contact { peer_id, address }, report } = member;
        let state = describe_state(member);
        let last_index = report.as_ref().map(|report| report.last_position.index);
        let applied_index = report.as_ref().map(|report| report.applied_index);
        let record = json!({
            "peer_id": peer_id.to_string(),
            "address": address,
            "state": state,
            "last_index": last_index,
            "applied_index": applied_index,
        });
        let log = last_index.map(|index| format!("log index {index}")).unwrap_or_default();
        context
            .print_record(&record, format_args!("{peer_id}  {address:21}  {state:10}  {log}"))?;
    }
    Ok(())
}

fn describe_state(member: &MemberStatus) -> &'static str {
    match &member.report {
        None => "missing",
        Some(report) if report.leader.is_none() => "leaderless",
        Some(report) if report.leader == Some(member.contact.peer_id) => "leader",
        Some(report) if report.configuration.is_voter(report.member_id) => "follower",
        Some(_) => "learner",
    }
}

/// Follows a command that has ended the use of chunks. The command has succeeded even if this query fails.
pub async fn report_suspended_reclaim(client: &Client, volume: &Name) {
    if client.get_volume_info(volume).await.is_ok_and(|info| info.is_reclaim_suspended) {
        print_message(format_args!(
            "the chunks from before the forced recovery of /{volume} stay on the disks until \
             `heronfs volume recover {volume} --confirm`"
        ));
    }
}

pub async fn recover(arguments: RecoverArguments, context: &Context) -> anyhow::Result<()> {
    let (index, name) = (&arguments.volume, arguments.volume.as_str());
    if arguments.confirm {
        let client = context.connect().await?;
        match &index.0 {
            Some(volume) => client.confirm_recovery(volume).await?,
            None => client.discard_superseded_states(index.get_key()).await?,
        }
        let record = json!({"volume": name, "is_reclaim_suspended": false});
        return Ok(context.print_record(&record, format_args!("/{name} reclaims space again."))?);
    }
    let outcome = context.connect().await?.force_recovery(index.get_key()).await?;
    let RecoveryOutcome::Recovered { survivors, missing } = outcome else {
        let record = json!({"volume": name, "is_recovered": false});
        let text = format_args!("The index of /{name} has a quorum. No recovery was forced.");
        return Ok(context.print_record(&record, text)?);
    };
    let list_addresses =
        |peers: &[Contact]| Value::from_iter(peers.iter().map(|peer| peer.address.to_string()));
    let record = json!({
        "volume": name,
        "is_recovered": true,
        "survivors": list_addresses(&survivors),
        "missing": list_addresses(&missing),
    });
    let mut text = format!(
        "Restarted the index of /{name} from {} of {} voters.\n\
         Acknowledged changes are lost if none of these voters had stored them:\n\
         recent files may be missing or older, and recently removed ones may be listed again.",
        survivors.len(),
        survivors.len() + missing.len(),
    );
    for peer in &missing {
        write!(text, "\nMissing voter: {} at {}", peer.peer_id, peer.address)?;
    }
    text.push_str(
        "\nA missing voter that returns with such changes keeps them, and `heronfs peers` then warns.",
    );
    if index.0.is_some() {
        write!(
            text,
            "\nNo older data is reclaimed until you check the volume with `heronfs fsck /{name}`\n\
             and run `heronfs volume recover {name} --confirm`."
        )?;
    }
    Ok(context.print_record(&record, format_args!("{text}"))?)
}
