//! `heronfs dev`

use std::env;
use std::path::PathBuf;

use anyhow::Context as _;
use clap::Args;
use heronfs_local::{ClusterOptions, LocalCluster, MAX_PEER_COUNT, VOLUME};
use heronfs_proto::consensus::TARGET_VOTER_COUNT;
use heronfs_proto::enrollment::MachineTerms;
use heronfs_proto::{ChunkSize, MIN_COPIES};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use crate::context::Context;
use crate::output::print_message;
use crate::signals::StopSignals;
use crate::units::parse_chunk_size;

const DEFAULT_PEER_COUNT: usize = 8;

#[derive(Args)]
pub struct Arguments {
    /// Number of peers [default: 8, or as many as DIR has]
    #[arg(long, value_name = "N", value_parser = parse_peer_count)]
    peers: Option<usize>,
    /// Directory of the cluster; a second run reopens it
    #[arg(long, value_name = "DIR", default_value = "heronfs-dev")]
    directory: PathBuf,
    /// Chunk size of a new cluster
    #[arg(long, value_name = "SIZE", default_value = "4MiB", value_parser = parse_chunk_size)]
    chunk_size: ChunkSize,
    /// Keep peer.pem on 5 to 9 index peers, and enroll the others as storage peers
    #[arg(long)]
    enroll: bool,
}

/// Parses the value of `--peers`.
pub fn parse_peer_count(text: &str) -> Result<usize, String> {
    let count =
        text.parse().ok().filter(|count| (MIN_COPIES.into()..=MAX_PEER_COUNT).contains(count));
    count.ok_or_else(|| format!("expected a number from {MIN_COPIES} to {MAX_PEER_COUNT}"))
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let mut stop_signals = StopSignals::install()?;
    let mut child_exits = signal(SignalKind::child())?;
    let existing_count = Some(LocalCluster::count_existing_peers(&arguments.directory));
    let existing_count = existing_count.filter(|count| *count >= MIN_COPIES.into());
    let peer_count = arguments.peers.or(existing_count).unwrap_or(DEFAULT_PEER_COUNT);
    let program = env::current_exe().context("cannot find the heronfs binary")?;
    let mut options = ClusterOptions::new(program, arguments.directory, peer_count);
    options.parameters.chunk_size = arguments.chunk_size;
    options.certificate_lifetime =
        arguments.enroll.then(|| MachineTerms::default().certificate_lifetime);
    options.index_peer_count = TARGET_VOTER_COUNT.min(options.peer_count / 2);
    let cluster = tokio::select! {
        result = tokio::task::spawn_blocking(|| LocalCluster::start(options)) => result??,
        // The peers' process group ends with this process.
        _ = stop_signals.receive() => return Ok(()),
    };

    let (peer_count, environment_path) = (cluster.peers().len(), cluster.environment_path());
    let environment_path = environment_path.to_string_lossy();
    context.print_record(
        &json!({"peer_count": peer_count, "env": environment_path, "seeds": cluster.seeds()}),
        format_args!(
            "{peer_count} peers are ready, with the volume /{VOLUME}. Ctrl-C stops them.\n\
             In another shell, run: . '{environment_path}'"
        ),
    )?;

    let mut running_indexes = Vec::from_iter(0..peer_count);
    loop {
        for index in running_indexes.extract_if(.., |index| !cluster.peers()[*index].is_running()) {
            let log_path = cluster.peers()[index].log_path();
            print_message(format_args!("peer {index} exited; its log is {}", log_path.display()));
        }
        tokio::select! {
            _ = child_exits.recv() => {}
            _ = stop_signals.receive() => return Ok(()),
        }
    }
}
