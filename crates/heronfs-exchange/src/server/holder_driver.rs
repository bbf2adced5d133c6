//! Drives a [`HolderBuffers`] with tasks: one for each connection and each disk read, and a timer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use heronfs_net::{Connection, Network};
use heronfs_proto::read::SourceMessage;
use heronfs_proto::transfer::TrafficClass;
use heronfs_proto::{BootTime, ChunkId, PeerId};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::AbortHandle;

use super::connection::{Backend, serve_connection};
use super::disk_queue::DiskStatus;
use super::holder::{BufferId, DiskRead, HolderBuffers, HolderOutput, LoadedBlocks};
use super::session::{BlockProvider, Uplink};

/// The disk and the rate limits of a holder.
pub trait ChunkSource: Send + Sync + 'static {
    /// The priority of one chunk's pull on the uplink.
    type PullTicket: Copy + Send + Sync;

    /// Returns the blocks if that needs no wait for the disk, and otherwise `None`.
    fn read_cached_blocks(&self, read: &DiskRead) -> Option<LoadedBlocks>;

    /// Reads blocks, or returns `None` if there is no usable copy. If the page cache lacks them,
    /// it first calls `on_queued` with the expected delay.
    fn read_blocks(
        &self,
        read: DiskRead,
        on_queued: impl FnOnce(Duration) + Send,
    ) -> impl Future<Output = Option<LoadedBlocks>> + Send;

    /// Returns the delays of a user's read of one chunk.
    fn get_disk_status(&self, now: BootTime) -> DiskStatus;

    /// Asks for a re-hash of a chunk that failed a reader's verification.
    fn report_suspect_chunk(&self, chunk_id: ChunkId);

    /// Returns whether the storage peer `peer_id` may pull chunks, for which it has no capability.
    fn permits_pulls(&self, _peer_id: PeerId) -> impl Future<Output = bool> + Send {
        std::future::ready(false)
    }

    /// Returns the ticket for a pull that starts now.
    fn issue_pull_ticket(&self, class: TrafficClass, chunk_id: ChunkId) -> Self::PullTicket;

    /// Completes when `byte_count` more bytes may be sent, to a pull or else to a user.
    fn wait_for_bandwidth(
        &self,
        ticket: Option<Self::PullTicket>,
        byte_count: usize,
    ) -> impl Future<Output = ()> + Send;
}

/// Serves the `Read` connections of a holder: those of users and those of pulls.
pub struct BlockServer<Source> {
    network: Network,
    source: Source,
    uplink: Uplink,
    state: Mutex<State>,
    served_bytes: AtomicU64,
}

struct State {
    holder: HolderBuffers,
    wakeups: BTreeMap<u64, Arc<Notify>>,
    reads: BTreeMap<BufferId, AbortHandle>,
    has_timer: bool,
}

impl<Source: ChunkSource> BlockServer<Source> {
    /// Creates a server that checks capabilities with `network`. Every server of a process has the
    /// same `uplink`, so that a reader sees the whole backlog at each.
    pub fn new(network: Network, source: Source, uplink: Uplink) -> Arc<Self> {
        let holder = HolderBuffers::new(network.parameters().chunk_size);
        let (wakeups, reads, served_bytes) = Default::default();
        let state = Mutex::new(State { holder, wakeups, reads, has_timer: false });
        Arc::new(Self { network, source, uplink, state, served_bytes })
    }

    /// Serves `connection` until it closes, fails or is idle for a minute.
    pub async fn serve_connection(self: Arc<Self>, connection: Connection) {
        let wakeup = Arc::new(Notify::new());
        let connection_id = self.update_holder(|holder, _| holder.open_connection());
        self.state.lock().wakeups.insert(connection_id, wakeup.clone());
        let backend = HolderBackend { server: &self, connection_id, wakeup, pull: None };
        serve_connection(&self.network, &self.uplink, connection, backend).await;
    }

    /// Returns the total length of the blocks that were sent to users.
    pub fn get_served_bytes(&self) -> u64 {
        self.served_bytes.load(Ordering::Relaxed)
    }

    /// Gives the holder an input and carries out the actions that result.
    fn update_holder<T>(
        self: &Arc<Self>,
        update: impl FnOnce(&mut HolderBuffers, BootTime) -> T,
    ) -> T {
        let (state, now) = (&mut *self.state.lock(), BootTime::now());
        state.holder.set_disk_status(self.source.get_disk_status(now));
        let result = update(&mut state.holder, now);
        while let Some(output) = state.holder.poll_output() {
            match output {
                HolderOutput::Read(read) => match self.source.read_cached_blocks(&read) {
                    Some(blocks) => state.holder.handle_read(now, read.id, Some(blocks)),
                    None => {
                        let (id, task) = (read.id, tokio::spawn(self.clone().run_read(read)));
                        state.reads.insert(id, task.abort_handle());
                    }
                },
                HolderOutput::CancelRead(id) => {
                    state.reads.remove(&id).inspect(AbortHandle::abort);
                }
                HolderOutput::Wake(id) => {
                    state.wakeups.get(&id).inspect(|wakeup| wakeup.notify_one());
                }
                HolderOutput::VerifyChunk(chunk_id) => self.source.report_suspect_chunk(chunk_id),
            }
        }
        if let Some(deadline) = state.holder.poll_timeout()
            && !std::mem::replace(&mut state.has_timer, true)
        {
            let server = self.clone();
            tokio::spawn(async move {
                tokio::time::sleep(deadline - now).await;
                server.state.lock().has_timer = false;
                server.update_holder(HolderBuffers::handle_timeout);
            });
        }
        result
    }

    async fn run_read(self: Arc<Self>, read: DiskRead) {
        let id = read.id;
        let on_queued =
            |delay| self.update_holder(|holder, now| holder.handle_queued(now, id, delay));
        let blocks = self.source.read_blocks(read, on_queued).await;
        self.state.lock().reads.remove(&id);
        self.update_holder(|holder, now| holder.handle_read(now, id, blocks));
    }
}

struct HolderBackend<'a, Source: ChunkSource> {
    server: &'a Arc<BlockServer<Source>>,
    connection_id: u64,
    wakeup: Arc<Notify>,
    /// The latest pull on the connection, and its ticket.
    pull: Option<((TrafficClass, ChunkId), Source::PullTicket)>,
}

impl<Source: ChunkSource> Backend for HolderBackend<'_, Source> {
    fn with_provider<T>(&mut self, operation: impl FnOnce(&mut dyn BlockProvider) -> T) -> T {
        let (result, pull) = self.server.update_holder(|holder, _| {
            let result = operation(&mut holder.get_provider(self.connection_id));
            (result, holder.get_pull(self.connection_id))
        });
        if pull != self.pull.map(|(pull, _)| pull) {
            let issue_ticket = |(class, id)| self.server.source.issue_pull_ticket(class, id);
            self.pull = pull.zip(pull.map(issue_ticket));
        }
        result
    }

    async fn wait_for_event(&mut self) {
        self.wakeup.notified().await;
    }

    fn wait_for_bandwidth(&self, byte_count: usize) -> impl Future<Output = ()> + Send {
        if self.pull.is_none() {
            self.server.served_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
        }
        self.server.source.wait_for_bandwidth(self.pull.map(|(_, ticket)| ticket), byte_count)
    }

    fn permits_pulls(&self, peer_id: PeerId) -> impl Future<Output = bool> + Send {
        self.server.source.permits_pulls(peer_id)
    }

    fn build_heartbeat(&self) -> Option<SourceMessage> {
        Some(SourceMessage::Status(self.server.update_holder(|holder, _| holder.get_status())))
    }
}

impl<Source: ChunkSource> Drop for HolderBackend<'_, Source> {
    fn drop(&mut self) {
        let mut state = self.server.state.lock();
        state.wakeups.remove(&self.connection_id);
        state.holder.close_connection(self.connection_id);
    }
}
