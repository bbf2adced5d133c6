//! The driver of the product's `HolderBuffers`, which serves every kind of reader and pull.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_exchange::{
    BlockProvider, BufferId, DiskClass, DiskJob, DiskRead, DiskTicket, HolderBuffers, HolderOutput,
    Uplink,
};
use heronfs_proto::read::{HolderStatus, LoadRequest, SourceMessage};
use heronfs_proto::{BLOCK_BYTES, BlobId, BootTime, ChunkSize};

use super::{Catalog, DataPlane, Transfer};
use crate::HostId;
use crate::content::build_loaded_blocks;
use crate::event::LocalEvent;

/// The time of a read from the page cache, on a disk thread.
const CACHED_READ_TIME: Duration = Duration::from_millis(1);

/// The other end of a connection of a holder.
#[derive(Clone, Copy)]
pub(crate) enum HolderClient {
    /// A scheduler of the data plane, by the index of its connection.
    Reader(usize),
    /// The chunk reader with this index.
    ChunkReader(usize),
    Pull(Transfer),
    /// A client of the simulation, whose `Session` is in the peer's process.
    Operation,
}

pub(super) struct BlockServer {
    pub uplink: Uplink,
    /// The status after the latest input.
    pub status: HolderStatus,
    holder: HolderBuffers,
    clients: BTreeMap<u64, HolderClient>,
    read_tickets: BTreeMap<BufferId, DiskTicket>,
    has_timer: bool,
}

impl Default for BlockServer {
    fn default() -> Self {
        let holder = HolderBuffers::new(ChunkSize::DEFAULT);
        let (uplink, status, clients, read_tickets, has_timer) = Default::default();
        Self { uplink, status, holder, clients, read_tickets, has_timer }
    }
}

impl DataPlane {
    /// Returns the ID of a new connection to the holder on `host`.
    pub(crate) fn connect_to_holder(&mut self, host: usize, client: HolderClient) -> u64 {
        let server = &mut self.hosts[host].server;
        let connection_id = server.holder.open_connection();
        server.clients.insert(connection_id, client);
        connection_id
    }

    /// Closes a connection to the holder on `host`, which has used only `blob_id`.
    pub(crate) fn disconnect_from_holder(&mut self, host: usize, id: u64, blob_id: BlobId) {
        self.close_holder_connection(host, id, [blob_id]);
    }

    /// Closes a connection to the holder on `host`, which has used `blob_ids`.
    pub(super) fn close_holder_connection(
        &mut self,
        host: usize,
        id: u64,
        blob_ids: impl IntoIterator<Item = BlobId>,
    ) {
        self.hosts[host].server.clients.remove(&id);
        for blob_id in blob_ids {
            self.update_provider(host, id, |provider, _| provider.close_blob(blob_id));
        }
        self.hosts[host].server.holder.close_connection(id);
    }

    /// Runs `update` on a connection of the holder on `host`.
    pub(crate) fn update_provider<T>(
        &mut self,
        host: usize,
        connection_id: u64,
        update: impl FnOnce(&mut dyn BlockProvider, BootTime) -> T,
    ) -> T {
        self.update_holder(host, |holder, now| update(&mut holder.get_provider(connection_id), now))
    }

    pub(super) fn request_load(&mut self, host: usize, connection_id: u64, request: LoadRequest) {
        self.update_provider(host, connection_id, |it, now| it.load_blocks(now, request));
    }

    /// Replaces the block server of a process that has ended.
    pub(super) fn reset_server(&mut self, host: usize) {
        for client in std::mem::take(&mut self.hosts[host].server).clients.into_values() {
            match client {
                HolderClient::Reader(index) => self.connections[index].session = None,
                HolderClient::ChunkReader(index) => self.abandon_chunk(index, host),
                HolderClient::Pull(_) | HolderClient::Operation => {}
            }
        }
    }

    fn update_holder<T>(
        &mut self,
        host: usize,
        update: impl FnOnce(&mut HolderBuffers, BootTime) -> T,
    ) -> T {
        let (class, byte_count) = (DiskClass::Reader(Duration::MAX), ChunkSize::DEFAULT.bytes());
        let disk_status = self.hosts[host].disk.queue.get_status(self.now, class, byte_count);
        let holder = &mut self.hosts[host].server.holder;
        holder.set_disk_status(disk_status);
        let result = update(holder, self.now);
        while let Some(output) = self.hosts[host].server.holder.poll_output() {
            self.apply_holder_output(host, output);
        }
        let server = &mut self.hosts[host].server;
        server.status = server.holder.get_status();
        if let Some(deadline) = server.holder.poll_timeout()
            && !std::mem::replace(&mut server.has_timer, true)
        {
            self.schedule_on_host(host, deadline, move |plane| {
                plane.hosts[host].server.has_timer = false;
                plane.update_holder(host, HolderBuffers::handle_timeout);
            });
        }
        result
    }

    fn apply_holder_output(&mut self, host: usize, output: HolderOutput) {
        match output {
            HolderOutput::Read(read) => self.start_disk_read(host, read),
            HolderOutput::CancelRead(id) => {
                if let Some(ticket) = self.hosts[host].server.read_tickets.remove(&id) {
                    self.hosts[host].disk.withdraw_job(self.now, ticket);
                }
            }
            HolderOutput::Wake(connection_id) => self.wake_client(host, connection_id),
            HolderOutput::VerifyChunk(chunk_id) => {
                self.peer_events.push_back((HostId(host), LocalEvent::VerifyChunk(chunk_id)))
            }
        }
    }

    fn wake_client(&mut self, host: usize, connection_id: u64) {
        let server = &mut self.hosts[host].server;
        // A connection without a `Session` has one load, and needs only its latest state.
        let mut provider = server.holder.get_provider(connection_id);
        let states =
            std::iter::from_fn(move || provider.poll_message()).filter_map(|it| match it {
                SourceMessage::Buffer { state, .. } => Some(state),
                _ => None,
            });
        let client = server.clients.get(&connection_id).copied();
        let has_session = matches!(client, Some(HolderClient::Reader(_) | HolderClient::Operation));
        let state = states.take(if has_session { 0 } else { usize::MAX }).last();
        match (client, state) {
            (Some(HolderClient::Reader(index)), _) => {
                self.schedule(self.now, move |plane| plane.write_replies(index))
            }
            (Some(HolderClient::Operation), _) => {
                self.peer_events.push_back((HostId(host), LocalEvent::WakeSession(connection_id)))
            }
            (Some(HolderClient::ChunkReader(index)), Some(state)) => {
                self.handle_chunk_state(index, host, connection_id, state)
            }
            (Some(HolderClient::Pull(transfer)), Some(state)) => {
                self.handle_pull_state(transfer, state)
            }
            _ => {}
        }
    }

    fn start_disk_read(&mut self, host: usize, read: DiskRead) {
        let DiskRead { id, class, leaves } = read;
        let byte_count = (leaves.len() * BLOCK_BYTES) as u64;
        let finish = move |plane: &mut Self, catalog: &dyn Catalog| {
            plane.hosts[host].server.read_tickets.remove(&id);
            plane.traffic.disk_block_count += leaves.len() as u64;
            let blocks = (catalog.check_copy(host, id.chunk_id))
                .map(|is_intact| build_loaded_blocks(id.chunk_id, leaves, is_intact));
            plane.update_holder(host, |holder, now| holder.handle_read(now, id, blocks));
        };
        if self.profile.disk_time.is_zero() {
            return self.schedule_with_catalog(self.now + CACHED_READ_TIME, finish);
        }
        let status = self.hosts[host].disk.queue.get_status(self.now, class, byte_count);
        let job = DiskJob { class, byte_count, is_write: false };
        let ticket = self.submit_disk_job(host, job, finish);
        self.hosts[host].server.read_tickets.insert(id, ticket);
        self.update_holder(host, |it, now| it.handle_queued(now, id, status.get_total_delay()));
    }
}
