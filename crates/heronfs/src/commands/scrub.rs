//! `heronfs scrub`

use clap::Args;
use heronfs_client::Error;
use heronfs_proto::admin::{IndexCondition, ScrubProgress};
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
    let ScrubProgress {
        checked_chunk_count,
        corrupt_chunk_count,
        unchecked_chunk_count,
        unreadable_directory_count,
        index_condition,
        ..
    } = client.scrub_peer(address, update_bar).await?;
    drop(bar);
    let record = json!({
        "checked_chunk_count": checked_chunk_count,
        "corrupt_chunk_count": corrupt_chunk_count,
        "index": index_condition,
    });
    let index_result = match index_condition {
        None | Some(IndexCondition::Absent) => "the peer stores no index",
        Some(IndexCondition::Intact) => "the index is intact",
        Some(IndexCondition::Corrupt) => "the index is corrupt and is being restored",
        Some(IndexCondition::Failed) => "the index storage has failed, see the peer's log",
    };
    let text = format_args!(
        "{checked_chunk_count} chunks checked, {corrupt_chunk_count} corrupt and withdrawn; {index_result}"
    );
    context.print_record(&record, text)?;
    if unchecked_chunk_count > 0 {
        let cause = format!("the peer cannot read {unchecked_chunk_count} chunks; see its log");
        return Err(Error::Unavailable(cause).into());
    }
    if unreadable_directory_count > 0 {
        let cause = format!(
            "the peer cannot read {unreadable_directory_count} of its directories; see `heronfs status`"
        );
        return Err(Error::Unavailable(cause).into());
    }
    Ok(())
}
