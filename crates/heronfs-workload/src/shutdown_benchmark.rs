//! A benchmark on a local cluster: verified reads while a fifth of the peers stop and return.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use heronfs_local::{LocalCluster, LocalError, VOLUME};
use heronfs_proto::{ChunkId, ClusterParameters, MAX_COPIES, MIN_COPIES};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::copy_counts::count_copies;
use crate::{
    CommandRunner, Dataset, Event, Outcome, Phase, Record, Recorder, Report, ReportOptions,
    ShouldContinue, Workload, build_inventory, get_unix_time, list_blobs, run_in_parallel,
    sleep_while,
};

/// Copy counts must settle within this time after churn stops.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(15 * 60);
const SETTLE_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The number of concurrent writes of the first phase, and of reads of the last.
const TRANSFER_CONCURRENCY: usize = 4;
/// The delay between the operations on the changing files.
const CHANGE_INTERVAL: Duration = Duration::from_millis(500);
const CHANGING_FILE_COUNT: u64 = 2;
const CHANGING_FILE_BYTES: u64 = 100_000;

/// The settings of [`run_shutdown_benchmark`].
#[derive(Clone, Debug)]
pub struct JobOptions {
    /// The files. Its seed also determines the order of reads and the peers that stop.
    pub dataset: Dataset,
    /// The parameters with which the cluster was created.
    pub parameters: ClusterParameters,
    /// The number of concurrent readers.
    pub reader_count: u64,
    /// The delay between the reads of one reader.
    pub read_interval: Duration,
    /// The shortest duration of each phase with readers.
    pub phase_duration: Duration,
    /// Stopped peers are paused until their restart, so that their connections are never reset.
    pub is_silent: bool,
}

/// The job could not run to its end.
#[derive(Debug, thiserror::Error)]
pub enum JobError {
    /// The cluster cannot be controlled.
    #[error(transparent)]
    Cluster(#[from] LocalError),
    /// A command cannot be run or recorded.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The caller stopped the job.
    #[error("the job was stopped")]
    Stopped,
}

/// Stores files, then reads them with uneven popularity beside one writer while a fifth of the
/// peers stop, stay off and return, and finally audits every file. Calls `announce` with a
/// description of each phase as it starts.
pub fn run_shutdown_benchmark(
    cluster: &LocalCluster,
    options: &JobOptions,
    recorder: &Recorder,
    should_continue: ShouldContinue<'_>,
    announce: &(dyn Fn(&str) + Sync),
) -> Result<Report, JobError> {
    let runner = CommandRunner::for_cluster(cluster);
    let dataset = &options.dataset;
    let changing_dataset = Dataset {
        seed: dataset.seed,
        directory: format!("/{VOLUME}/changing"),
        file_count: CHANGING_FILE_COUNT,
        sizes: 0..=CHANGING_FILE_BYTES,
    };
    let workload = Workload { runner: &runner, dataset, recorder };
    let changing = Workload { dataset: &changing_dataset, ..workload };
    let mut job = Job { cluster, options, workload, should_continue, announce, phases: Vec::new() };

    job.run_phase("store", &format!("writing {} files", dataset.file_count), Job::store_files)?;
    let is_churning = AtomicBool::new(true);
    let should_read = || is_churning.load(Ordering::Relaxed) && should_continue();
    thread::scope(|scope| {
        let spawn_reader = |index| {
            scope
                .spawn(move || workload.run_reader(index, 1.0, options.read_interval, &should_read))
        };
        let mut clients: Vec<_> = (0..options.reader_count).map(spawn_reader).collect();
        let file_indexes = Vec::from_iter(0..CHANGING_FILE_COUNT);
        clients.push(
            scope.spawn(move || {
                changing.run_writer(&file_indexes, 0, CHANGE_INTERVAL, &should_read)
            }),
        );
        clients
            .push(scope.spawn(move || changing.run_reader(0, 0.0, CHANGE_INTERVAL, &should_read)));
        let result = job.run_churn();
        is_churning.store(false, Ordering::Relaxed);
        clients.into_iter().try_for_each(|client| client.join().expect("a client panicked"))?;
        result
    })?;
    job.run_phase("audit", "reading every file", |_| {
        Ok([workload, changing].iter().try_for_each(audit_files)?)
    })?;

    let settled_labels = ["store", "repair", "return", "audit"].map(String::from).into();
    let report_options = ReportOptions { phases: job.phases, settled_labels, ..Default::default() };
    Ok(Report::build(&recorder.list_records(), &report_options))
}

fn audit_files(workload: &Workload<'_>) -> io::Result<()> {
    let file_indexes = Vec::from_iter(0..workload.dataset.file_count);
    let audit_file = |index: &u64| workload.read_file(*index, Event::Audit).map(drop);
    run_in_parallel(&file_indexes, TRANSFER_CONCURRENCY, audit_file)?;
    workload.list_directory()
}

struct Job<'a> {
    cluster: &'a LocalCluster,
    options: &'a JobOptions,
    workload: Workload<'a>,
    should_continue: ShouldContinue<'a>,
    announce: &'a (dyn Fn(&str) + Sync),
    phases: Vec<Phase>,
}

impl Job<'_> {
    /// Runs `action` as a phase that ends with a census.
    fn run_phase(
        &mut self,
        name: &str,
        description: &str,
        action: impl FnOnce(&Self) -> Result<(), JobError>,
    ) -> Result<(), JobError> {
        (self.announce)(&format!("{name}: {description}"));
        let start = get_unix_time();
        action(self)?;
        if !(self.should_continue)() {
            return Err(JobError::Stopped);
        }
        self.workload.recorder.record(build_inventory(name, self.list_live_chunks()?))?;
        self.phases.push(Phase { name: name.to_owned(), start, end: get_unix_time() });
        Ok(())
    }

    fn store_files(&self) -> Result<(), JobError> {
        let Workload { runner, dataset, recorder } = self.workload;
        run_in_parallel(&Vec::from_iter(0..dataset.file_count), TRANSFER_CONCURRENCY, |index| {
            if !(self.should_continue)() {
                return Ok(());
            }
            match self.workload.write_file(*index, 0)?.outcome {
                Outcome::Ok => Ok(()),
                outcome => Err(io::Error::other(format!("cannot store file {index}: {outcome:?}"))),
            }
        })?;
        let files = runner.list_directory(&dataset.directory)?.1;
        recorder.record(list_blobs(&files, self.options.parameters.chunk_size))?;
        let target_copies = self.options.parameters.target_copies.into();
        self.wait_for_copies(self.cluster.peers().len().min(target_copies))
    }

    fn run_churn(&mut self) -> Result<(), JobError> {
        let JobOptions { reader_count, phase_duration, is_silent, .. } = *self.options;
        let peers = self.cluster.peers();
        let victims = self.select_victims()?;
        self.run_phase("quiet", &format!("{reader_count} readers and a writer"), |job| {
            job.sleep(phase_duration);
            Ok(())
        })?;
        let description = format!("stopping {} of {} peers", victims.len(), peers.len());
        self.run_phase("shutdown", &description, |job| {
            for victim in victims.iter().map(|index| &peers[*index]) {
                if is_silent {
                    victim.pause()
                } else {
                    victim.kill()
                }
                job.sleep(phase_duration / victims.len() as u32);
            }
            Ok(())
        })?;
        let settle = |job: &Self| {
            job.sleep(phase_duration);
            job.wait_for_copies(MIN_COPIES.into())
        };
        self.run_phase("repair", "waiting for 3 live copies of every chunk", settle)?;
        self.run_phase("return", "restarting the stopped peers", |job| {
            job.cluster.kill_peers(&victims);
            job.cluster.restart_peers(&victims)?;
            settle(job)
        })
    }

    /// Selects a fifth of the peers. A random fifth of a small cluster rarely takes a chunk below
    /// 3 copies, so the first victims are all but two holders of one chunk, which forces a repair.
    fn select_victims(&self) -> Result<Vec<usize>, LocalError> {
        let chunk_ids = self.list_live_chunks()?;
        let mut indexes = Vec::from_iter(0..chunk_ids.len());
        indexes.shuffle(&mut ChaCha8Rng::seed_from_u64(self.options.dataset.seed));
        let chunk_id = chunk_ids.iter().flatten().min();
        let is_holder = |index: &usize| chunk_id.is_some_and(|id| chunk_ids[*index].contains(id));
        let (holders, others): (Vec<_>, Vec<_>) = indexes.into_iter().partition(is_holder);
        Ok(holders.into_iter().skip(2).chain(others).take(chunk_ids.len() / 5).collect())
    }

    fn sleep(&self, duration: Duration) {
        sleep_while(duration, self.should_continue);
    }

    fn list_live_chunks(&self) -> Result<Vec<Vec<ChunkId>>, LocalError> {
        let live_peers = self.cluster.peers().iter().filter(|peer| peer.is_live());
        live_peers
            .map(|peer| Ok(peer.list_chunks()?.iter().map(|chunk| chunk.chunk_id).collect()))
            .collect()
    }

    /// Waits until every chunk of the dataset has from `min_copies` to 6 live copies. After
    /// [`SETTLE_TIMEOUT`] it returns, and the phase's census shows the violation.
    fn wait_for_copies(&self, min_copies: usize) -> Result<(), JobError> {
        let deadline = Instant::now() + SETTLE_TIMEOUT;
        let mut records = self.workload.recorder.list_records();
        records.retain(|record| matches!(record.event, Event::Blobs(_)));
        while Instant::now() < deadline && (self.should_continue)() {
            let event = build_inventory("", self.list_live_chunks()?);
            let census = count_copies(&[&records[..], &[Record { host: 0, event }]].concat());
            let mut copy_counts = census.iter().flat_map(|(_, _, histogram)| histogram.keys());
            if copy_counts.all(|count| (min_copies..=MAX_COPIES.into()).contains(count)) {
                break;
            }
            self.sleep(SETTLE_POLL_INTERVAL);
        }
        Ok(())
    }
}
