//! Runs the `IndexService` on a thread of its own, and its disk jobs on a blocking thread.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant, SystemTime};

use heronfs_index::{DiskJob, FileStorage, IndexConfig, IndexInput, IndexOutput, IndexService};
use heronfs_net::ControlPool;
use heronfs_proto::control::PeerMessage;
use heronfs_proto::{BootTime, FeatureLevel, Revocations};

use super::consensus_pool::ConsensusPool;
use super::data_plane::{CoreCommand, CoreHandle};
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
    /// Other threads have weak references, so that dropping this one ends the thread.
    inputs: Arc<mpsc::Sender<IndexInput>>,
    queue_length: Arc<AtomicUsize>,
    consensus: Arc<ConsensusPool>,
    thread: JoinHandle<()>,
}

impl IndexThread {
    pub(super) fn spawn(
        config: IndexConfig,
        storage: FileStorage,
        core: CoreHandle,
        client_queue: Arc<ClientQueue>,
        consensus: Arc<ConsensusPool>,
    ) -> io::Result<Self> {
        let (runtime, pool) = consensus.get_or_start()?;
        let (inputs, receiver) = mpsc::channel();
        let queue_length = Arc::new(AtomicUsize::new(0));
        let inputs = Arc::new(inputs);
        let (weak_inputs, shared_length) = (Arc::downgrade(&inputs), queue_length.clone());
        let send_input = move |input| {
            shared_length.fetch_add(1, Ordering::Relaxed);
            // It is lost only if the peer is exiting.
            let _ = weak_inputs.upgrade().is_some_and(|inputs| inputs.send(input).is_ok());
        };
        client_queue.set_input_sender(send_input.clone());
        let start_disk_job = move |job: DiskJob| {
            let send_input = send_input.clone();
            runtime.spawn_blocking(move || {
                let start = Instant::now();
                job.run();
                send_input(IndexInput::DiskJobFinished(start.elapsed()));
            });
        };
        let shared_length = queue_length.clone();
        let thread = std::thread::Builder::new().name("index".to_owned()).spawn(move || {
            let service = IndexService::new(config, Box::new(storage));
            run_service(
                service,
                &receiver,
                &shared_length,
                start_disk_job,
                &core,
                &client_queue,
                &pool,
            );
        })?;
        Ok(Self { inputs, queue_length, consensus, thread })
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
        if self.thread.join().is_err() {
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
    inputs: &mpsc::Sender<IndexInput>,
    queue_length: &AtomicUsize,
    input: IndexInput,
) -> Option<IndexInput> {
    if get_queue_limit(&input).is_some_and(|limit| queue_length.load(Ordering::Relaxed) >= limit) {
        return Some(input);
    }
    queue_length.fetch_add(1, Ordering::Relaxed);
    inputs.send(input).err().map(|error| error.0)
}

fn run_service(
    mut service: IndexService,
    inputs: &mpsc::Receiver<IndexInput>,
    queue_length: &AtomicUsize,
    start_disk_job: impl Fn(DiskJob),
    core: &CoreHandle,
    client_queue: &ClientQueue,
    pool: &ControlPool,
) {
    let network = pool.network();
    let levels = network.watch_feature_level();
    loop {
        let delay = service.poll_timeout().map_or(Duration::MAX, |at| at - BootTime::now());
        let first_input = match inputs.recv_timeout(delay) {
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
            result => result.ok(),
        };
        service.set_feature_level(*levels.borrow());
        for input in first_input.into_iter().chain(inputs.try_iter()).take(MAX_BATCH_LENGTH) {
            queue_length.fetch_sub(1, Ordering::Relaxed);
            client_queue.release_slot(&input);
            service.handle_input(BootTime::now(), SystemTime::now().into(), input);
        }
        let now = BootTime::now();
        if service.poll_timeout().is_some_and(|deadline| deadline <= now) {
            service.handle_timeout(now, SystemTime::now().into());
        }
        while let Some(output) = service.poll_output() {
            if let IndexOutput::GrantRemoved(removal) = output {
                network.add_revocations(Revocations {
                    names: Vec::new(),
                    grant_removals: vec![removal],
                });
            } else if *levels.borrow() >= FeatureLevel::LEVEL_2
                && let IndexOutput::Send { to, message } = output
            {
                // Below that level, a member may accept only control connections.
                pool.send(to, PeerMessage::Consensus(message));
            } else if let Some(output) = client_queue.route_output(output)
                && core.0.blocking_send(CoreCommand::Input(PeerInput::Index(output))).is_err()
            {
                return;
            }
        }
        if let Some(job) = service.poll_disk_job() {
            start_disk_job(job);
        }
    }
}
