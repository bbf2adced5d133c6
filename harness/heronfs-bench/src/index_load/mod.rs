//! `index`: load on the index of one volume, with a user's credential, on a cluster on this machine.

mod generator;
mod timeline;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant, SystemTime};
use std::{env, io, thread};

use anyhow::{Context, ensure};
use clap::Args;
use heronfs_client::{Client, Credential};
use heronfs_local::{LocalCluster, LocalPeer, VOLUME};
use heronfs_proto::{Access, RingKey, Role};
use tokio::runtime::Runtime;

use self::generator::LARGE_FILE_PATH;
pub use self::generator::{LoadArguments, VolumeArguments, generate_load, prepare_volume};
use self::timeline::{Sample, Timeline};
use crate::local_job::ClusterArguments;

/// Lets the peers finish the copies of the new files, and the generators create their clients.
const SETTLE_SECONDS: u64 = 5;
const JOB_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// With this filter, a process logs [`DIAL_LOG_MESSAGE`] for each TCP connection that it dials.
const DIAL_LOG_FILTER: &str = "heronfs_net::network=debug";
const DIAL_LOG_MESSAGE: &str = "heronfs_net::network: dialing";

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Number of small files; 0 selects one file of 1,000 chunks
    #[arg(long, value_name = "N", default_value_t = 0)]
    files: u64,
    /// Number of `index-load` processes
    #[arg(long, value_name = "N", default_value_t = 1)]
    processes: usize,
    /// Start this many `heronfs cat --length 1` processes at once, instead of `index-load`
    #[arg(long, value_name = "N", conflicts_with = "load_arguments")]
    jobs: Option<usize>,
    /// Cores of the peers [default: those of this process]
    #[arg(long, value_name = "CORE,...", value_delimiter = ',')]
    peer_cores: Vec<String>,
    /// Give each peer this many of --peer-cores, in turn [default: all]
    #[arg(long, value_name = "N")]
    cores_per_peer: Option<NonZeroUsize>,
    /// Stop the leader this long after the start of the load
    #[arg(long, value_name = "DURATION")]
    stop_leader_after: Option<humantime::Duration>,
    /// Stop it with SIGKILL, which resets its connections, instead of silently
    #[arg(long)]
    kill: bool,
    /// Arguments of each `index-load` process
    #[arg(last = true, required_unless_present = "jobs")]
    load_arguments: Vec<String>,
}

pub fn run_benchmark(arguments: Arguments) -> anyhow::Result<()> {
    heronfs_net::prepare_descriptor_table();
    arguments.cluster.run_with_cluster(|cluster| {
        let runtime = Runtime::new()?;
        let _context = runtime.enter();
        let (credential, seeds) = (cluster.admin_credential_path(), cluster.seeds().to_vec());
        let mut volume = VolumeArguments { credential, seeds, files: arguments.files };
        let admin = volume.create_client()?;
        let user = Credential::load(&volume.credential)?.issue(Role::User, "analyst")?;
        runtime.block_on(admin.grant_access(&VOLUME.parse()?, user.name(), Access::Write))?;
        volume.credential = cluster.directory().join("analyst.pem");
        user.save(&volume.credential)?;
        runtime.block_on(volume.store_files())?;
        pin_peers(cluster, &arguments)?;

        let (leader, first_term) = runtime.block_on(find_leader(cluster, &admin))?;
        let first_accept_count = read_accept_count()?;
        let first_cpu_seconds = read_cpu_seconds(cluster, leader)?;
        let timeline = match arguments.jobs {
            Some(job_count) => run_jobs(cluster, &volume, job_count)?,
            None => run_generators(cluster, &volume, &arguments, leader)?,
        };
        let accept_count = read_accept_count()? - first_accept_count;
        println!(
            "{timeline}\n{accept_count} TCP connections were accepted in this network namespace"
        );
        let mut used_seconds = BTreeMap::<String, f64>::new();
        for (thread, seconds) in read_cpu_seconds(cluster, leader)? {
            let first_seconds = first_cpu_seconds.get(&thread).unwrap_or(&0.0);
            *used_seconds.entry(thread.0).or_default() += seconds - first_seconds;
        }
        for (name, seconds) in used_seconds {
            println!("{seconds:7.2} CPU seconds in {name}");
        }
        let (_, last_term) = runtime.block_on(find_leader(cluster, &admin))?;
        println!("Raft term {first_term} before, {last_term} after");
        Ok(())
    })
}

fn pin_peers(cluster: &LocalCluster, arguments: &Arguments) -> anyhow::Result<()> {
    let core_sets =
        arguments.peer_cores.chunks(arguments.cores_per_peer.map_or(usize::MAX, usize::from));
    for (peer, cores) in cluster.peers().iter().zip(core_sets.cycle()) {
        let process_id = peer.get_process_id().context("a peer has exited")?.to_string();
        let output =
            Command::new("taskset").args(["-apc", &cores.join(","), &process_id]).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    Ok(())
}

/// Returns the leader of the volume and its term.
pub async fn find_leader<'a>(
    cluster: &'a LocalCluster,
    admin: &Client,
) -> anyhow::Result<(&'a LocalPeer, u64)> {
    let members = admin.list_group_members(RingKey::from_volume_name(VOLUME)).await?;
    let leader = members.into_iter().find_map(|member| {
        let report =
            member.report.filter(|report| report.leader == Some(member.contact.peer_id))?;
        let peer = cluster.peers().iter().find(|peer| peer.address() == member.contact.address)?;
        Some((peer, report.last_position.term))
    });
    leader.context("the volume has no leader")
}

fn run_generators(
    cluster: &LocalCluster,
    volume: &VolumeArguments,
    arguments: &Arguments,
    leader: &LocalPeer,
) -> anyhow::Result<Timeline> {
    let start_seconds = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + SETTLE_SECONDS;
    let mut command = Command::new(env::current_exe()?);
    command.envs(cluster.build_client_environment()).env("HERONFS_CREDENTIAL", &volume.credential);
    command.args(["index-load", &format!("--files={}", volume.files)]);
    command.arg(format!("--start-at={start_seconds}")).args(&arguments.load_arguments);
    let spawn_generator = |_| command.stdout(Stdio::piped()).spawn();
    let generators: Vec<_> =
        (0..arguments.processes).map(spawn_generator).collect::<Result<_, _>>()?;
    if let Some(delay) = arguments.stop_leader_after {
        let stop_time = Duration::from_secs(start_seconds) + *delay;
        thread::sleep(stop_time.saturating_sub(SystemTime::UNIX_EPOCH.elapsed()?));
        if arguments.kill { leader.kill() } else { leader.pause() }
    }
    let mut timeline = Timeline::default();
    for generator in generators {
        let output = generator.wait_with_output()?;
        ensure!(output.status.success(), "index-load failed: {}", output.status);
        timeline.add_timeline(serde_json::from_slice(&output.stdout)?);
    }
    Ok(timeline)
}

/// Starts `job_count` shells that wait for the end of one pipe, and then each read one byte.
/// Prints how many TCP connections the jobs dialed, according to their logs.
fn run_jobs(
    cluster: &LocalCluster,
    volume: &VolumeArguments,
    job_count: usize,
) -> anyhow::Result<Timeline> {
    let (barrier, barrier_writer) = io::pipe()?;
    let mut command = Command::new("sh");
    command.envs(cluster.build_client_environment()).env("HERONFS_CREDENTIAL", &volume.credential);
    command.args(["-c", r#"read line; exec "$0" cat --length 1 "$1""#]);
    command.arg(cluster.build_client_command().get_program()).arg(LARGE_FILE_PATH);
    command.env("HERONFS_LOG", DIAL_LOG_FILTER);
    command.stdin(barrier).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut jobs: Vec<_> = (0..job_count).map(|_| command.spawn()).collect::<Result<_, _>>()?;
    thread::sleep(Duration::from_secs(SETTLE_SECONDS));
    let (started_at, mut samples) = (Instant::now(), Vec::new());
    let mut job_counts = BTreeMap::<usize, usize>::new();
    drop(barrier_writer);
    while !jobs.is_empty() {
        thread::sleep(JOB_POLL_INTERVAL);
        for job in jobs.extract_if(.., |job| !matches!(job.try_wait(), Ok(None))) {
            let (output, latency) = (job.wait_with_output()?, started_at.elapsed());
            let is_correct = output.status.success() && output.stdout == [1];
            let log = String::from_utf8_lossy(&output.stderr);
            let (dials, messages): (Vec<_>, Vec<_>) =
                log.lines().partition(|line| line.contains(DIAL_LOG_MESSAGE));
            *job_counts.entry(dials.len()).or_default() += 1;
            let error = (!is_correct).then(|| messages.join(" "));
            samples.push(Sample { finished_at: latency, latency, error });
        }
    }
    let max_count = job_counts.keys().last().unwrap_or(&0);
    println!("at most {max_count} connections in one job; jobs by connection count {job_counts:?}");
    Ok(Timeline::from_samples(samples))
}

/// Returns the CPU time of the running peers' threads, by description and thread ID.
fn read_cpu_seconds(
    cluster: &LocalCluster,
    leader: &LocalPeer,
) -> anyhow::Result<BTreeMap<(String, i32), f64>> {
    let mut totals = BTreeMap::new();
    for peer in cluster.peers() {
        let Some(process_id) = peer.get_process_id() else { continue };
        let role = if peer.address() == leader.address() { "the leader" } else { "other peers" };
        let threads = procfs::process::Process::new(process_id as i32)?.tasks()?.flatten();
        for stat in threads.flat_map(|thread| thread.stat()) {
            let seconds = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
            totals.insert((format!("{role}, thread {}", stat.comm), stat.pid), seconds);
        }
    }
    Ok(totals)
}

/// Returns `PassiveOpens`. The `procfs` crate cannot parse this file on recent kernels.
fn read_accept_count() -> anyhow::Result<u64> {
    let text = std::fs::read_to_string("/proc/net/snmp")?;
    let mut rows = text.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
    let (names, values) = rows.next().zip(rows.next()).context("/proc/net/snmp has no Tcp rows")?;
    let column = names.zip(values).find(|&(name, _)| name == "PassiveOpens");
    Ok(column.context("/proc/net/snmp has no PassiveOpens")?.1.parse()?)
}
