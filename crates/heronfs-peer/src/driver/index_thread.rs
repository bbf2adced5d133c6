//! Runs the `IndexService` on a runtime of its own, and its disk jobs on blocking threads.
//!
//! The runtime has one worker, which also starts each database job, so a transaction that finds its
//! pages in the cache costs no thread switch. Before a job reads from the disk, `block_in_place`
//! moves the worker, and the service with it, to another thread.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant, SystemTime};

use heronfs_index::{
    DiskJob, FileStorage, IndexConfig, IndexInput, IndexOutput, IndexService,
    MAX_DATABASE_JOB_COUNT,
};
use heronfs_net::ControlPool;
use heronfs_proto::control::PeerMessage;
use heronfs_proto::{BootTime, FeatureLevel};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::consensus_pool::ConsensusPool;
use super::data_plane::{CoreCommand, CoreHandle};
use super::disk::THREAD_KEEP_ALIVE;
use super::index_queue::ClientQueue;
use crate::PeerInput;

/// The calls of peers are refused while this many inputs are queued.
const MAX_QUEUED_REQUESTS: usize = 2048;
/// Messages and hints are dropped while this many inputs are queued. The bound is higher, so that
/// callers cannot starve Raft.
const MAX_QUEUED_MESSAGES: usize = 8192;
/// The number of inputs that share one pass over the groups at most.
const MAX_BATCH_LENGTH: usize = 1024;

/// What the service is configured with, apart from what the core knows.
pub(super) struct IndexSettings {
    pub path: PathBuf,
    pub scrub_period: Duration,
    pub client_queue: Arc<ClientQueue>,
    pub consensus: Arc<ConsensusPool>,
}

pub(super) struct IndexThread {
    /// Other threads have weak references, so that dropping this one ends the service.
    inputs: Arc<mpsc::UnboundedSender<IndexInput>>,
    queue_length: Arc<AtomicUsize>,
    consensus: Arc<ConsensusPool>,
    task: JoinHandle<()>,
    runtime: BackgroundRuntime,
}

/// A runtime that a task of another one may drop.
struct BackgroundRuntime(Option<Runtime>);

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl IndexThread {
    pub(super) fn spawn(
        config: IndexConfig,
        storage: FileStorage,
        core: CoreHandle,
        client_queue: Arc<ClientQueue>,
        consensus: Arc<ConsensusPool>,
    ) -> io::Result<Self> {
        let (disk_runtime, pool) = consensus.get_or_start()?;
        let (inputs, receiver) = mpsc::unbounded_channel();
        let queue_length = Arc::new(AtomicUsize::new(0));
        let inputs = Arc::new(inputs);
        let (weak_inputs, shared_length) = (Arc::downgrade(&inputs), queue_length.clone());
        let send_input = move |input| {
            shared_length.fetch_add(1, Ordering::Relaxed);
            // It is lost only if the peer is exiting.
            let _ = weak_inputs.upgrade().is_some_and(|inputs| inputs.send(input).is_ok());
        };
        client_queue.set_input_sender(send_input.clone());
        let runtime = Builder::new_multi_thread()
            .thread_name("index")
            .worker_threads(1)
            // The worker must find a thread while every job is blocked.
            .max_blocking_threads(MAX_DATABASE_JOB_COUNT + 1)
            .thread_keep_alive(THREAD_KEEP_ALIVE)
            .enable_time()
            .build()?;
        let storage =
            storage.with_blocking_hook(|operation| tokio::task::block_in_place(operation));
        let task = runtime.spawn(run_service(
            IndexService::new(config, Box::new(storage)),
            receiver,
            queue_length.clone(),
            JobRunner { disk_runtime, send_input },
            core,
            client_queue,
            pool,
        ));
        let runtime = BackgroundRuntime(Some(runtime));
        Ok(Self { inputs, queue_length, consensus, task, runtime })
    }

    /// Queues `input`. Returns it if the queue is full.
    pub(super) fn send_input(&self, input: IndexInput) -> Option<IndexInput> {
        // The core's first message follows the peer's history, which no message may overtake.
        let is_message = matches!(input, IndexInput::Message { .. });
        let refused_input = queue_input(&self.inputs, &self.queue_length, input);
        if is_message {
            self.consensus.connect_index(|| {
                let (inputs, length) = (Arc::downgrade(&self.inputs), self.queue_length.clone());
                Box::new(move |input| {
                    inputs.upgrade().and_then(|inputs| queue_input(&inputs, &length, input));
                })
            });
        }
        refused_input
    }

    /// Closes the database, so that the next start needs no repair. Drop the core's queue first.
    pub(super) fn join(self) {
        drop(self.inputs);
        if self.runtime.0.as_ref().is_some_and(|runtime| runtime.block_on(self.task).is_err()) {
            tracing::error!("the index thread panicked");
        }
    }
}

/// Returns the queue length at which `input` is refused, or `None` if it must not be lost.
pub(super) fn get_queue_limit(input: &IndexInput) -> Option<usize> {
    match input {
        IndexInput::Request { .. } | IndexInput::GroupRequest { .. } => Some(MAX_QUEUED_REQUESTS),
        IndexInput::Message { .. }
        | IndexInput::PeerDown(_)
        | IndexInput::Peers { .. }
        | IndexInput::Address(_) => Some(MAX_QUEUED_MESSAGES),
        // State changes are rare.
        _ => None,
    }
}

fn queue_input(
    inputs: &mpsc::UnboundedSender<IndexInput>,
    queue_length: &AtomicUsize,
    input: IndexInput,
) -> Option<IndexInput> {
    if get_queue_limit(&input).is_some_and(|limit| queue_length.load(Ordering::Relaxed) >= limit) {
        return Some(input);
    }
    queue_length.fetch_add(1, Ordering::Relaxed);
    inputs.send(input).err().map(|error| error.0)
}

/// Starts jobs, and sends their ends to the service.
struct JobRunner<F> {
    disk_runtime: Handle,
    send_input: F,
}

impl<F: Fn(IndexInput) + Clone + Send + 'static> JobRunner<F> {
    fn start_disk_job(&self, job: DiskJob) {
        let send_input = self.send_input.clone();
        self.disk_runtime.spawn_blocking(move || {
            let (number, start) = (job.number(), Instant::now());
            job.run();
            send_input(IndexInput::DiskJobFinished { number, duration: start.elapsed() });
        });
    }

    fn start_jobs(&self, service: &mut IndexService) {
        std::iter::from_fn(|| service.poll_disk_job()).for_each(|job| self.start_disk_job(job));
        while let Some(job) = service.poll_database_job() {
            let send_input = self.send_input.clone();
            tokio::spawn(async move { send_input(job.run()) });
        }
    }
}

async fn run_service(
    mut service: IndexService,
    mut inputs: mpsc::UnboundedReceiver<IndexInput>,
    queue_length: Arc<AtomicUsize>,
    job_runner: JobRunner<impl Fn(IndexInput) + Clone + Send + 'static>,
    core: CoreHandle,
    client_queue: Arc<ClientQueue>,
    pool: ControlPool,
) {
    let network = pool.network();
    let levels = network.watch_feature_level();
    let (mut batch, mut revocation_generation) = (Vec::new(), 0);
    loop {
        let delay = service.poll_timeout().map_or(Duration::MAX, |at| at - BootTime::now());
        if delay.is_zero() || !inputs.is_empty() {
            // The jobs of the last pass have not started yet.
            tokio::task::yield_now().await;
        }
        if !delay.is_zero() || !inputs.is_empty() {
            let receive = inputs.recv_many(&mut batch, MAX_BATCH_LENGTH);
            if tokio::time::timeout(delay, receive).await == Ok(0) {
                return;
            }
        }
        service.set_feature_level(FeatureLevel::LEVEL_2.max(*levels.borrow()));
        let generation = network.get_revocation_generation();
        if std::mem::replace(&mut revocation_generation, generation) != generation {
            let input = IndexInput::RevokedNames(network.list_revocations().names);
            service.handle_input(BootTime::now(), SystemTime::now().into(), input);
        }
        for input in batch.drain(..) {
            queue_length.fetch_sub(1, Ordering::Relaxed);
            client_queue.release_slot(&input);
            service.handle_input(BootTime::now(), SystemTime::now().into(), input);
        }
        let now = BootTime::now();
        if service.poll_timeout().is_some_and(|deadline| deadline <= now) {
            service.handle_timeout(now, SystemTime::now().into());
        }
        while let Some(output) = service.poll_output() {
            if let IndexOutput::Revoked(revocations) = output {
                network.add_revocations(revocations);
            } else if let IndexOutput::Send { to, message } = output {
                // Its quorum supports level 2, and no peer that does not may receive its commands.
                if service.has_led() {
                    network.raise_feature_level(FeatureLevel::LEVEL_2);
                }
                pool.send(to, PeerMessage::Consensus(message));
            } else if let Some(output) = client_queue.route_output(output)
                && core.0.send(CoreCommand::Input(PeerInput::Index(output))).await.is_err()
            {
                return;
            }
        }
        network.raise_feature_level(service.get_stored_feature_level());
        job_runner.start_jobs(&mut service);
    }
}
