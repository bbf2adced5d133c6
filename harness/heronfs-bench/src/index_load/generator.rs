//! `index-load`: many library clients that open files, in an open or a closed loop.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use clap::Args;
use futures::{FutureExt, StreamExt};
use heronfs_client::{
    Client, ClientConfig, Credential, Error, File, OpenOptions, PutItem, PutSource, RemotePath,
};
use rand::RngExt;
use tokio::io::AsyncReadExt;
use tokio::runtime::Builder;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::TaskTracker;

use super::timeline::{Sample, Timeline};

/// A file of 4 GB has this many chunks of the default size.
const LARGE_FILE_CHUNK_COUNT: u64 = 1000;
pub const LARGE_FILE_PATH: &str = "/data/index-load/large";
/// A holder of a lease checks it at this interval, as a reader does for each batch of blocks.
const LEASE_CHECK_INTERVAL: Duration = Duration::from_millis(250);

const ARRIVALS_PER_YIELD: usize = 16;

/// The arrivals of one phase.
#[derive(Clone, Copy, Debug)]
enum Load {
    /// This many opens start each second, however many are unanswered.
    Rate(f64),
    /// Each client keeps this many opens unanswered.
    Closed(usize),
    /// Each client opens one file within the first second, and keeps its lease.
    Hold,
}

/// `RATE:DURATION`, `closedCOUNT:DURATION` or `hold:DURATION`.
#[derive(Clone, Copy, Debug)]
pub struct Phase(Load, Duration);

impl FromStr for Phase {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (load, duration) = text.split_once(':').context("expected LOAD:DURATION")?;
        let load = match load.strip_prefix("closed") {
            Some(count) => Load::Closed(count.parse()?),
            None if load == "hold" => Load::Hold,
            None => Load::Rate(load.parse::<u32>()?.into()),
        };
        Ok(Self(load, humantime::parse_duration(duration)?))
    }
}

/// The cluster and its files.
#[derive(Args)]
pub struct VolumeArguments {
    /// Credential file
    #[arg(long, env = "HERONFS_CREDENTIAL", value_name = "FILE")]
    pub credential: PathBuf,
    /// Addresses of peers
    #[arg(long, env = "HERONFS_SEEDS", value_delimiter = ',', required = true)]
    pub seeds: Vec<SocketAddr>,
    /// Number of small files; 0 selects the one file of 1,000 chunks
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub files: u64,
}

#[derive(Args)]
pub struct LoadArguments {
    #[command(flatten)]
    volume: VolumeArguments,
    /// Number of clients, each with its own connections
    #[arg(long, value_name = "N")]
    clients: NonZeroUsize,
    /// Phases such as 2000:5s (opens a second), closed4:5s (unanswered opens for each client) or
    /// hold:20s (open within a second and keep the lease)
    #[arg(long, value_delimiter = ',', required = true)]
    phases: Vec<Phase>,
    /// Number of threads
    #[arg(long, value_name = "N", default_value = "1")]
    threads: NonZeroUsize,
    /// Unix time in seconds at which the first phase starts [default: now]
    #[arg(long, value_name = "TIME")]
    start_at: Option<u64>,
}

impl VolumeArguments {
    pub fn create_client(&self) -> anyhow::Result<Client> {
        Ok(Client::new(
            &Credential::load(&self.credential)?,
            ClientConfig::new(self.seeds.clone()),
        )?)
    }

    /// Stores the large file and the small ones.
    pub async fn store_files(&self) -> anyhow::Result<()> {
        let client = self.create_client()?;
        let (path, length) = describe_file(&client, None);
        client.put(&path, tokio::io::repeat(1).take(length), Default::default()).await?;
        let items = (0..self.files).map(|index| {
            let (path, length) = describe_file(&client, Some(index));
            let source = PutSource::Bytes(vec![1; length as usize].into());
            PutItem { path, source, options: Default::default() }
        });
        let mut results = client.put_batch(futures::stream::iter(items));
        while let Some((_, result)) = results.next().await {
            result?;
        }
        Ok(())
    }
}

/// Returns the path and the length of the small file `index`, or of the large file.
fn describe_file(client: &Client, index: Option<u64>) -> (RemotePath, u64) {
    let large_length = LARGE_FILE_CHUNK_COUNT * client.parameters().chunk_size.bytes();
    let (path, length) = index.map_or((LARGE_FILE_PATH.to_owned(), large_length), |index| {
        (format!("/data/index-load/{index}"), 1 + index % 997)
    });
    (path.parse().expect("the path is valid"), length)
}

/// One client, and where it reports.
#[derive(Clone)]
struct Opener {
    client: Client,
    file_count: u64,
    started_at: Instant,
    samples: mpsc::Sender<Sample>,
}

impl Opener {
    fn record_sample(&self, due_at: Instant, error: Option<&Error>) {
        let (finished_at, latency) = (self.started_at.elapsed(), due_at.elapsed());
        let sample = Sample { finished_at, latency, error: error.map(Error::to_string) };
        self.samples.send(sample).expect("the receiver outlives the threads");
    }

    /// Opens a random file and checks its length. The latency counts from `due_at`.
    async fn open_file(&self, due_at: Instant) -> Option<File> {
        let index = (self.file_count > 0).then(|| rand::rng().random_range(0..self.file_count));
        let (path, expected_length) = describe_file(&self.client, index);
        let result = self.client.open(&path, OpenOptions::default()).await.and_then(|file| {
            match file.entry().size == expected_length {
                true => Ok(file),
                false => Err(Error::from_unexpected_reply(file.entry())),
            }
        });
        self.record_sample(due_at, result.as_ref().err());
        result.ok()
    }

    /// A lease that lapses counts as a failure, because a read would stall.
    async fn hold_lease(self, due_at: Instant, end: Instant) {
        sleep_until(due_at).await;
        let Some(file) = self.open_file(due_at).await else { return };
        while Instant::now() < end {
            let result = match file.check_current().now_or_never() {
                Some(result) => result,
                None => Err(Error::Unavailable("the lease lapsed".to_owned())),
            };
            if let Err(error) = result {
                return self.record_sample(Instant::now(), Some(&error));
            }
            sleep(LEASE_CHECK_INTERVAL).await;
        }
    }
}

/// Runs the phases with `openers`, which are `share` of all clients.
async fn run_phases(openers: Vec<Opener>, phases: &[Phase], share: f64) {
    let (tasks, mut start) = (TaskTracker::new(), openers[0].started_at);
    for &Phase(load, duration) in phases {
        sleep_until(start).await;
        let end = start + duration;
        match load {
            Load::Rate(rate) => {
                let arrival_count = (rate * share * duration.as_secs_f64()) as usize;
                for (index, opener) in
                    openers.iter().cloned().cycle().take(arrival_count).enumerate()
                {
                    let due_at = start + duration.mul_f64(index as f64 / arrival_count as f64);
                    sleep_until(due_at).await;
                    tasks.spawn(async move { drop(opener.open_file(due_at).await) });
                    // Otherwise the connections' tasks would wait behind a backlog of new tasks.
                    if index.is_multiple_of(ARRIVALS_PER_YIELD) {
                        tokio::task::yield_now().await;
                    }
                }
            }
            Load::Closed(count) => {
                for opener in openers.iter().cloned().cycle().take(count * openers.len()) {
                    tasks.spawn(async move {
                        while Instant::now() < end {
                            opener.open_file(Instant::now()).await;
                        }
                    });
                }
            }
            Load::Hold => {
                for opener in openers.iter().cloned() {
                    tasks.spawn(
                        opener.hold_lease(start + Duration::from_secs_f64(rand::random()), end),
                    );
                }
            }
        }
        start = end;
    }
    tasks.close();
    tasks.wait().await;
}

pub fn prepare_volume(arguments: VolumeArguments) -> anyhow::Result<()> {
    tokio::runtime::Runtime::new()?.block_on(arguments.store_files())
}

/// Generates the load, and prints its [`Timeline`] as JSON.
pub fn generate_load(arguments: LoadArguments) -> anyhow::Result<()> {
    heronfs_net::prepare_descriptor_table();
    let LoadArguments { volume, clients, phases, threads, start_at } = &arguments;
    let start_time = SystemTime::UNIX_EPOCH + Duration::from_secs(start_at.unwrap_or(0));
    let started_at =
        Instant::now() + start_time.duration_since(SystemTime::now()).unwrap_or_default();
    let (thread_count, (samples, receiver)) = (threads.min(clients).get(), mpsc::channel());
    let run_thread = |thread_index| {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let _context = runtime.enter();
        let create_opener = |_| {
            let (client, samples) = (volume.create_client()?, samples.clone());
            Ok(Opener { client, file_count: volume.files, started_at, samples })
        };
        let openers = (thread_index..clients.get()).step_by(thread_count).map(create_opener);
        let openers: Vec<_> = openers.collect::<anyhow::Result<_>>()?;
        let share = openers.len() as f64 / clients.get() as f64;
        runtime.block_on(run_phases(openers, phases, share));
        anyhow::Ok(())
    };
    thread::scope(|scope| {
        let spawn_thread = |index| scope.spawn(move || run_thread(index));
        let threads: Vec<_> = (0..thread_count).map(spawn_thread).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("the thread panicked"))
    })?;
    println!("{}", serde_json::to_string(&Timeline::from_samples(receiver.try_iter().collect()))?);
    Ok(())
}
