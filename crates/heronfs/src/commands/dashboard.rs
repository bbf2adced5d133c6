//! `heronfs dashboard`

use std::net::SocketAddr;

use anyhow::Context as _;
use clap::Args;
use heronfs_dashboard::Dashboard;
use serde_json::json;

use crate::context::Context;

#[derive(Args)]
pub struct Arguments {
    /// Loopback address of the page; port 0 selects a free port
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7480")]
    listen: SocketAddr,
}

pub async fn run(Arguments { listen }: Arguments, context: &Context) -> anyhow::Result<()> {
    let client = context.connect().await?;
    let dashboard =
        Dashboard::bind(listen).await.with_context(|| format!("cannot listen on {listen}"))?;
    let url = dashboard.get_url()?;
    context.print_banner(&json!({"url": url}), &url);
    Ok(dashboard.serve(client).await?)
}
