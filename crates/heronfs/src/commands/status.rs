//! `heronfs status`

use std::slice;

use clap::Args;
use heronfs_proto::admin::{GroupSummary, PeerStatus, PeerSummary};
use serde_json::{Value, json};

use crate::context::Context;
use crate::output::format_fields;
use crate::units::{HostPort, Size};

#[derive(Args)]
pub struct Arguments {
    /// The peer [default: the first seed that answers]
    #[arg(long, value_name = "HOST:PORT")]
    peer: Option<HostPort>,
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let seeds = arguments.peer.as_ref().map_or(&context.settings.seeds[..], slice::from_ref);
    let client = context.connect_with(&context.load_credential()?, seeds).await?;
    let status = client.get_seed_status().await?;
    let mut record = describe_status(&status)?;
    let mut fields = record.clone();
    for (name, value) in fields.as_object_mut().into_iter().flatten() {
        if let Some(bytes) = value.as_u64().filter(|_| name.ends_with("_bytes")) {
            *value = Size(bytes).to_string().into();
        }
    }
    record["neighbors"] = status.neighbors.iter().map(describe_peer).collect();
    record["groups"] = status.groups.iter().map(describe_group).collect();
    record["copy_histogram"] = status.copy_histogram.as_slice().into();
    Ok(context.print_record(&record, format_fields(&fields))?)
}

fn describe_status(status: &PeerStatus) -> serde_json::Result<Value> {
    let fields = json!({
        "version": status.version,
        "uptime_seconds": status.uptime_seconds,
        "is_view_stable": status.is_view_stable,
        "neighbor_count": status.neighbors.len(),
        "chunk_count": status.chunk_count,
        "active_pull_count": status.active_pull_count,
        "group_count": status.groups.len(),
        "segment_at_risk_count": status.segments_at_risk.len(),
        "warnings": status.warnings,
    });
    let objects = [describe_peer(&status.summary), fields, serde_json::to_value(status.counters)?];
    Ok(objects.iter().filter_map(Value::as_object).flat_map(Clone::clone).collect())
}

fn describe_peer(peer: &PeerSummary) -> Value {
    json!({
        "peer_id": peer.contact.peer_id.to_string(),
        "address": peer.contact.address,
        "host_name": peer.host_name,
        "zone": peer.zone,
        "availability_tier": peer.get_availability_tier().get_name(),
        "position_count": peer.get_positions().count(),
        "used_bytes": peer.used_bytes,
        "capacity_bytes": peer.capacity_bytes,
        "is_stable": peer.is_stable,
        "is_link_busy": peer.is_link_busy,
        "is_leaving": peer.is_leaving,
        "is_retiring": peer.is_retiring,
    })
}

fn describe_group(group: &GroupSummary) -> Value {
    let leader = group.voters.iter().find(|voter| Some(voter.peer_id) == group.leader_id);
    json!({
        "key": format!("{:016x}", group.group.0),
        "voters": Vec::from_iter(group.voters.iter().map(|voter| voter.address)),
        "leader": leader.map(|leader| leader.address),
    })
}
