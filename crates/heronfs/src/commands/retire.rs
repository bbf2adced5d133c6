//! `heronfs retire`

use clap::Args;
use heronfs_proto::admin::RetireProgress;
use serde_json::json;

use crate::context::Context;
use crate::progress::CountProgress;
use crate::units::HostPort;

#[derive(Args)]
pub struct Arguments {
    /// The peer; it continues to retire if this command is interrupted
    #[arg(value_name = "HOST:PORT")]
    peer: HostPort,
    /// Return the peer to normal service
    #[arg(long)]
    cancel: bool,
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let (client, address) = context.connect_to_peer(arguments.peer).await?;
    let state = if arguments.cancel {
        client.cancel_retirement(address).await?;
        "is in normal service"
    } else {
        let bar = CountProgress::start("chunks and index roles moved");
        let mut total_count = 0;
        let update_bar = |RetireProgress { chunk_count, group_count }| {
            total_count = (chunk_count + group_count).max(total_count);
            bar.update(total_count - chunk_count - group_count, total_count);
        };
        client.retire_peer(address, update_bar).await?;
        "holds nothing; stop it and wipe its data directory"
    };
    let record = json!({"address": address, "is_retired": !arguments.cancel});
    Ok(context.print_record(&record, format_args!("The peer at {address} {state}."))?)
}
