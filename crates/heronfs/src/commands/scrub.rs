//! `heronfs scrub`

use clap::Args;
use heronfs_proto::admin::ScrubProgress;
use serde_json::json;

use crate::context::Context;
use crate::progress::CountProgress;
use crate::units::HostPort;

#[derive(Args)]
pub struct Arguments {
    /// The peer
    #[arg(long, value_name = "HOST:PORT")]
    peer: HostPort,
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let (client, address) = context.connect_to_peer(arguments.peer).await?;
    let bar = CountProgress::start("chunks checked");
    let update_bar =
        |scrub: ScrubProgress| bar.update(scrub.checked_chunk_count, scrub.total_chunk_count);
    let ScrubProgress { checked_chunk_count, corrupt_chunk_count, .. } =
        client.scrub_peer(address, update_bar).await?;
    drop(bar);
    Ok(context.print_record(
        &json!({"checked_chunk_count": checked_chunk_count, "corrupt_chunk_count": corrupt_chunk_count}),
        format_args!("{checked_chunk_count} chunks checked, {corrupt_chunk_count} corrupt and withdrawn"),
    )?)
}
