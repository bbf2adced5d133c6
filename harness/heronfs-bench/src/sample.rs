//! `sample` and `census`: the state of one host and of its peers.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Instant;

use clap::Args;
use heronfs_workload::{CommandRunner, Event, Sample, build_inventory, get_unix_time, sleep_while};
use serde_json::Value;

use crate::counters::{self, find_live_peer};
use crate::host::{ClientArguments, HostArguments};

#[derive(Args)]
pub struct SampleArguments {
    #[command(flatten)]
    host: HostArguments,
    #[command(flatten)]
    client: ClientArguments,
    /// Data directories of this host's peers, to find their processes and their disk
    #[arg(long = "data-dir", value_name = "DIR", num_args = 1..)]
    data_directories: Vec<PathBuf>,
    /// Addresses of this host's peers, to ask for their status
    #[arg(long = "peer", value_name = "HOST:PORT", num_args = 1.., value_delimiter = ',')]
    peers: Vec<String>,
    /// Count the traffic of this interface only [default: all except lo]
    #[arg(long, value_name = "NAME")]
    interface: Option<String>,
    /// Time between samples; each adds about 340 bytes to the record
    #[arg(long, value_name = "DURATION", default_value = "30s")]
    interval: humantime::Duration,
}

struct HostCounters {
    time: Instant,
    cpu_ticks: (u64, u64),
    traffic_bytes: (u64, u64),
    disk: Option<[u64; 3]>,
}

impl HostCounters {
    fn read(arguments: &SampleArguments) -> anyhow::Result<Self> {
        let interface = arguments.interface.as_deref();
        let is_selected =
            |name: &str| interface.map_or(name != "lo", |interface| name == interface);
        Ok(Self {
            time: Instant::now(),
            cpu_ticks: counters::read_cpu_ticks()?,
            traffic_bytes: counters::read_traffic_bytes(is_selected)?,
            disk: arguments
                .data_directories
                .first()
                .and_then(|path| counters::read_disk_counters(path)),
        })
    }

    fn compute_rates(&self, earlier: &Self) -> BTreeMap<&'static str, u64> {
        let subtract = |later: (u64, u64), earlier: (u64, u64)| {
            (later.0.saturating_sub(earlier.0), later.1.saturating_sub(earlier.1))
        };
        let (busy_ticks, total_ticks) = subtract(self.cpu_ticks, earlier.cpu_ticks);
        let (received_bytes, sent_bytes) = subtract(self.traffic_bytes, earlier.traffic_bytes);
        let milliseconds = ((self.time - earlier.time).as_millis() as u64).max(1);
        let mut rates = BTreeMap::from([
            ("cpu_percent", 100 * busy_ticks / total_ticks.max(1)),
            ("rx_kbit_s", 8 * received_bytes / milliseconds),
            ("tx_kbit_s", 8 * sent_bytes / milliseconds),
        ]);
        if let Some((later, earlier)) = self.disk.zip(earlier.disk) {
            let [read_bytes, written_bytes, request_count] =
                std::array::from_fn(|index| later[index].saturating_sub(earlier[index]));
            rates.extend([
                ("disk_read_kbit_s", 8 * read_bytes / milliseconds),
                ("disk_write_kbit_s", 8 * written_bytes / milliseconds),
                ("disk_iops", 1000 * request_count / milliseconds),
            ]);
        }
        rates
    }
}

pub fn record_samples(arguments: SampleArguments) -> anyhow::Result<()> {
    let runner = arguments.client.build_runner()?;
    let session = arguments.host.start_session()?;
    let mut earlier = HostCounters::read(&arguments)?;
    while session.should_continue() {
        sleep_while(*arguments.interval, &|| session.should_continue());
        let counters = HostCounters::read(&arguments)?;
        let mut values = counters.compute_rates(&earlier);
        values.insert("memory_mib", counters::read_used_memory_bytes()? >> 20);
        values.extend(measure_processes(&arguments.data_directories));
        values.extend(collect_statuses(&runner, &arguments.peers));
        let values = values.into_iter().map(|(name, value)| (name.to_owned(), value)).collect();
        // The rates are averages over the interval, so the sample belongs to its middle.
        let time = (get_unix_time() - earlier.time.elapsed().as_secs_f64() / 2.0).round();
        session.recorder.record(Event::Sample(Sample { time, values }))?;
        earlier = counters;
    }
    Ok(())
}

fn measure_processes(data_directories: &[PathBuf]) -> Vec<(&'static str, u64)> {
    let process_ids = data_directories.iter().filter_map(|path| find_live_peer(path));
    let processes = Vec::from_iter(process_ids.filter_map(counters::read_process_counters));
    let values = [
        ("max_peer_rss_kib", processes.iter().map(|peer| peer.resident_bytes >> 10).max()),
        ("max_peer_threads", processes.iter().map(|peer| peer.thread_count).max()),
    ];
    values.into_iter().filter_map(|(name, value)| Some((name, value?))).collect()
}

fn collect_statuses(runner: &CommandRunner, peers: &[String]) -> Vec<(&'static str, u64)> {
    let get_status = |address: &String| {
        let mut command =
            runner.build_command(&["status", "--json", "--timeout=2s", "--peer", address]);
        serde_json::from_slice::<Value>(&command.output().ok()?.stdout).ok()
    };
    let statuses = Vec::from_iter(peers.iter().filter_map(get_status));
    let list_values =
        |field: &'static str| statuses.iter().filter_map(move |status| status[field].as_u64());
    let mut values =
        Vec::from_iter((!peers.is_empty()).then_some(("live_peers", statuses.len() as u64)));
    if let Some(neighbor_count) = list_values("neighbor_count").max() {
        values.extend([
            ("max_neighbors", neighbor_count),
            ("chunks", list_values("chunk_count").sum()),
            ("pulled", list_values("pulled_chunk_count").sum()),
            ("dropped", list_values("dropped_chunk_count").sum()),
        ]);
    }
    values
}

#[derive(Args)]
pub struct CensusArguments {
    #[command(flatten)]
    host: HostArguments,
    /// Name of the census, the same on every host
    #[arg(long)]
    label: String,
    /// Data directories of this host's peers; those without a live peer are skipped
    #[arg(long = "data-dir", value_name = "DIR", num_args = 1.., required = true)]
    data_directories: Vec<PathBuf>,
}

pub fn record_census(arguments: CensusArguments) -> anyhow::Result<()> {
    let session = arguments.host.start_session()?;
    let mut peers = Vec::new();
    for directory in arguments.data_directories.iter().filter(|path| find_live_peer(path).is_some())
    {
        peers.push(heronfs_store::inspect(directory)?.iter().map(|chunk| chunk.chunk_id).collect());
    }
    Ok(session.recorder.record(build_inventory(&arguments.label, peers))?)
}
