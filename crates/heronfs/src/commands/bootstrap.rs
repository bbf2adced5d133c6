//! `heronfs bootstrap`

use clap::Args;
use serde_json::json;

use crate::context::Context;

#[derive(Args)]
pub struct Arguments {
    /// Wait until this many peers have joined
    #[arg(long, value_name = "N", default_value_t = 3)]
    min_peers: usize,
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let genesis_path = context.settings.get_credential_path()?.with_added_extension("genesis");
    let is_new = context.connect().await?.bootstrap(&genesis_path, arguments.min_peers).await?;
    let text = if is_new { "The cluster is founded." } else { "The cluster was already founded." };
    Ok(context.print_record(&json!({"is_new": is_new}), text)?)
}
