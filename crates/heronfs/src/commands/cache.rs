//! `heronfs cache`, and the `--stats` option of `cat` and `get`.

use std::cmp::Reverse;

use anyhow::{Context as _, ensure};
use clap::{Args, Subcommand};
use futures::{StreamExt, TryStreamExt, stream};
use heronfs_client::{Client, File, OpenOptions, Origin, SourceStatistics};
use heronfs_proto::path::RemotePath;
use serde_json::json;

use crate::context::Context;
use crate::output::print_message;
use crate::progress::TransferProgress;
use crate::units::Size;

/// Hides the round trips of small files.
const CONCURRENT_FILE_COUNT: usize = 8;

#[derive(Subcommand)]
pub enum Command {
    /// Read a file or a tree into the cache of this host
    Warm {
        /// A file or a directory, as /VOLUME/path
        remote: RemotePath,
    },
    /// Show the size and the hits of this host's cache, or how much of a file or a tree it has
    Status {
        /// A file or a directory, as /VOLUME/path
        remote: Option<RemotePath>,
    },
    /// Remove a file or a tree from this host's cache; an administrator may remove everything
    Clear {
        /// A file or a directory, as /VOLUME/path [default: everything]
        remote: Option<RemotePath>,
    },
}

/// The files at or below a path.
#[derive(Default)]
struct Selection {
    paths: Vec<RemotePath>,
    total_bytes: u64,
}

impl Selection {
    async fn list_files(client: &Client, remote: &RemotePath) -> anyhow::Result<Self> {
        let root = client.stat(remote).await?;
        if !root.is_directory() {
            return Ok(Self { paths: vec![remote.clone()], total_bytes: root.size });
        }
        let (mut selection, mut entries) = (Self::default(), client.list(remote, true));
        while let Some(listed) = entries.try_next().await? {
            if listed.entry.is_file() {
                selection
                    .paths
                    .push(RemotePath { volume: remote.volume.clone(), path: listed.path });
                selection.total_bytes += listed.entry.size;
            }
        }
        Ok(selection)
    }

    /// Opens each file, and returns the sum of the results of `count_bytes`.
    async fn sum_over_files(
        &self,
        client: &Client,
        count_bytes: impl AsyncFn(File) -> heronfs_client::Result<u64>,
    ) -> anyhow::Result<u64> {
        let process_file = async |path| {
            let counting =
                async { count_bytes(client.open(path, OpenOptions::default()).await?).await };
            counting.await.with_context(|| format!("cannot access {path}"))
        };
        let counts =
            stream::iter(&self.paths).map(process_file).buffer_unordered(CONCURRENT_FILE_COUNT);
        counts.try_fold(0, async |sum, byte_count| Ok(sum + byte_count)).await
    }

    /// Prints and returns the number of cached bytes.
    async fn report_cached_bytes(&self, client: &Client, context: &Context) -> anyhow::Result<u64> {
        let count_bytes =
            async |file: File| Ok(file.count_cached_bytes().await?.min(file.entry().size));
        let cached_bytes = self.sum_over_files(client, count_bytes).await?;
        let (file_count, size) = (self.paths.len(), self.total_bytes);
        context.print_record(
            &json!({"file_count": file_count, "size": size, "cached_bytes": cached_bytes}),
            format_args!("{} of {} cached, in {file_count} files", Size(cached_bytes), Size(size)),
        )?;
        Ok(cached_bytes)
    }
}

pub async fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    let client = context.connect().await?;
    // The cache closes the connection of a revoked credential, and only the index says why.
    if let Command::Warm { remote }
    | Command::Status { remote: Some(remote) }
    | Command::Clear { remote: Some(remote) } = &command
    {
        client.stat(remote).await?;
    }
    let status = client.get_cache_status().await?;
    match command {
        Command::Warm { remote } => {
            warm_cache(&client, &remote, status.capacity_bytes, context).await
        }
        Command::Status { remote: Some(remote) } => {
            let selection = Selection::list_files(&client, &remote).await?;
            selection.report_cached_bytes(&client, context).await.map(drop)
        }
        Command::Status { remote: None } => {
            let rows = [
                ("capacity", status.capacity_bytes),
                ("used", status.used_bytes),
                ("read from the cache", status.hit_bytes),
                ("read from the network", status.miss_bytes),
                ("not kept (disk busy or full)", status.skipped_bytes),
                ("sent to other hosts", status.served_bytes),
            ];
            let lines = rows.map(|(label, bytes)| format!("{label:<30}{:>10}", Size(bytes)));
            Ok(context.print_record(&status, lines.join("\n"))?)
        }
        Command::Clear { remote } => {
            let removed_bytes = match remote {
                None => {
                    client.clear_cache().await.context("cannot clear the cache without a path")?
                }
                Some(remote) => {
                    let selection = Selection::list_files(&client, &remote).await?;
                    selection
                        .sum_over_files(&client, async |file| file.remove_from_cache().await)
                        .await?
                }
            };
            let text = format!("removed {}", Size(removed_bytes));
            Ok(context.print_record(&json!({"removed_bytes": removed_bytes}), text)?)
        }
    }
}

async fn warm_cache(
    client: &Client,
    remote: &RemotePath,
    capacity_bytes: u64,
    context: &Context,
) -> anyhow::Result<()> {
    let selection = Selection::list_files(client, remote).await?;
    let (size, capacity) = (Size(selection.total_bytes), Size(capacity_bytes));
    ensure!(size.0 <= capacity.0, "{remote} has {size}, but the cache's capacity is {capacity}");
    client.expect_single_pass();
    client.start_cache_warming();
    let progress = TransferProgress::start(client, Some(size.0));
    let read_file = async |file: File| {
        let mut stream = file.read_range(0..u64::MAX);
        while !stream.next_batch().await?.is_empty() {}
        Ok(file.entry().size)
    };
    selection.sum_over_files(client, read_file).await?;
    drop(progress);
    let missing =
        Size(size.0.saturating_sub(selection.report_cached_bytes(client, context).await?));
    ensure!(
        missing.0 == 0,
        "the cache did not keep {missing} of {remote}; its capacity is {capacity}"
    );
    Ok(())
}

#[derive(Args)]
pub struct StatisticsOption {
    /// Print the bytes and the stalls of each source to standard error
    #[arg(long)]
    stats: bool,
}

/// Prints the statistics when it is dropped, so also after a failed read.
pub struct StatisticsReport {
    client: Client,
    is_json: bool,
}

impl StatisticsOption {
    /// Starts to record the sources of `client` if `--stats` was given.
    pub fn start_report(&self, client: &Client, context: &Context) -> Option<StatisticsReport> {
        self.stats.then(|| {
            client.record_source_statistics();
            StatisticsReport { client: client.clone(), is_json: context.is_json }
        })
    }
}

impl Drop for StatisticsReport {
    fn drop(&mut self) {
        let mut sources = Vec::from_iter(self.client.get_source_statistics());
        sources.sort_by_key(|(_, statistics)| Reverse(statistics.byte_count));
        for (origin, SourceStatistics { byte_count, stall_count, stall_time }) in sources {
            let (kind, address) = match origin {
                Origin::Cache => ("cache", None),
                Origin::Holder(address) => ("holder", Some(address.to_string())),
                Origin::Reader(address) => ("reader", Some(address.to_string())),
            };
            let stall_seconds = stall_time.as_secs_f64();
            if self.is_json {
                let record = json!({
                    "source": kind, "address": address, "bytes": byte_count,
                    "stall_count": stall_count, "stall_seconds": stall_seconds,
                });
                let _ =
                    std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{record}\n"));
            } else {
                let (size, address) = (Size(byte_count), address.unwrap_or("on this host".into()));
                print_message(format_args!(
                    "{size:>10} from {kind} {address}, {stall_count} stalls, {stall_seconds:.1} s"
                ));
            }
        }
    }
}
