//! The memory of a holder: each chunk is read from the disk once, and shared by all connections.

mod buffer;
mod provider;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use heronfs_proto::read::{
    BufferState, HEARTBEAT_INTERVAL, HolderStatus, LoadRequest, SourceMessage,
};
use heronfs_proto::transfer::TrafficClass;
use heronfs_proto::{BlobId, BootTime, ChunkId, ChunkSize};

use self::buffer::{BlockReservation, Buffer, Content};
pub use self::buffer::{BufferId, CachedBlocks, LoadedBlocks};
use super::disk_queue::{DiskClass, DiskStatus};
use crate::block::BlockId;
use crate::tracker::ReaderTracker;

/// The buffers have at most this many blocks, queued ones included: 256 MiB.
const MAX_BUFFERED_BLOCKS: usize = 4096;
/// Buffers without a reservation stay for readers that follow closely, up to 16 MiB of them.
const MAX_UNRESERVED_BLOCKS: usize = 256;
/// A shorter buffer counts as this many blocks, because it keeps a file open and each load scans it.
const MIN_COUNTED_BLOCKS: usize = 8;
/// Each load scans the buffers, and those of small random reads are hardly ever reused.
const MAX_UNRESERVED_BUFFERS: usize = 32;
/// A loaded buffer is evicted after this long without use if it is unreserved or memory is full.
const UNUSED_BUFFER_TIMEOUT: Duration = Duration::from_secs(1);
/// A reservation of a loaded buffer expires after this long without use.
const BLOCK_RESERVATION_TIMEOUT: Duration = Duration::from_secs(15);
/// Joined readers get a changed status this often, and also with any other message.
const STATUS_INTERVAL: Duration = Duration::from_millis(100);
/// At most this many connections are woken for the status in each interval, in turn.
const MAX_STATUS_RECEIVERS: usize = 16;

/// A read that the driver must do, and report with [`HolderBuffers::handle_read`].
#[derive(Clone, Debug)]
pub struct DiskRead {
    /// The read and its chunk.
    pub id: BufferId,
    /// The blocks, numbered from the start of the chunk. They can extend past its end.
    pub leaves: Range<u32>,
    /// Its priority.
    pub class: DiskClass,
}

/// An action for the driver of a [`HolderBuffers`].
#[derive(Debug)]
pub enum HolderOutput {
    /// Read from the page cache if it has the blocks. Otherwise call [`HolderBuffers::handle_queued`].
    Read(DiskRead),
    /// The result of a read is no longer needed.
    CancelRead(BufferId),
    /// This connection has something to send.
    Wake(u64),
    /// A reader reported that the chunk is corrupt.
    VerifyChunk(ChunkId),
}

#[derive(Debug, Default)]
struct Connection {
    outbox: VecDeque<SourceMessage>,
    /// The status that was sent last, and when.
    sent_status: Option<(HolderStatus, BootTime)>,
    /// The latest `Load`, if a pull sent it.
    pull: Option<(TrafficClass, ChunkId)>,
}

/// The state that the connections of a holder share.
#[derive(Debug)]
pub struct HolderBuffers {
    chunk_size: ChunkSize,
    tracker: ReaderTracker,
    buffers: BTreeMap<BufferId, Buffer>,
    connections: BTreeMap<u64, Connection>,
    /// The connections that have joined each blob.
    members: BTreeSet<(BlobId, u64)>,
    disk: DiskStatus,
    next_id: u64,
    ticked_at: BootTime,
    outputs: VecDeque<HolderOutput>,
}

impl HolderBuffers {
    /// Creates a holder without buffers.
    pub fn new(chunk_size: ChunkSize) -> Self {
        Self {
            chunk_size,
            tracker: ReaderTracker::default(),
            buffers: BTreeMap::new(),
            connections: BTreeMap::new(),
            members: BTreeSet::new(),
            disk: DiskStatus::default(),
            next_id: 0,
            ticked_at: BootTime::ZERO,
            outputs: VecDeque::new(),
        }
    }

    /// Returns the ID of a new connection, for [`Self::get_provider`].
    pub fn open_connection(&mut self) -> u64 {
        self.next_id += 1;
        self.connections.insert(self.next_id, Connection::default());
        self.next_id
    }

    /// Forgets a connection whose blobs are closed.
    pub fn close_connection(&mut self, connection_id: u64) {
        self.connections.remove(&connection_id);
    }

    /// Returns the class and the chunk of the pull that a connection serves, if it serves one.
    pub fn get_pull(&self, connection_id: u64) -> Option<(TrafficClass, ChunkId)> {
        self.connections.get(&connection_id)?.pull
    }

    /// Sets the delays of a read of one chunk. Call it before each input.
    pub fn set_disk_status(&mut self, disk: DiskStatus) {
        self.disk = disk;
    }

    /// Returns what readers are told about the disk and the uplink.
    pub fn get_status(&self) -> HolderStatus {
        let reserved_count = self.buffers.values().map(Buffer::count_reserved_blocks).sum();
        HolderStatus { reserved_count, ..self.disk.into() }
    }

    /// Records that a read needs the disk, and is expected to finish after `delay`.
    pub fn handle_queued(&mut self, now: BootTime, id: BufferId, delay: Duration) {
        self.set_content(now, id, Content::Queued(now + delay));
    }

    /// Applies the result of a read: `None` if there is no readable copy.
    pub fn handle_read(&mut self, now: BootTime, id: BufferId, blocks: Option<LoadedBlocks>) {
        match blocks {
            Some(blocks) => self.set_content(now, id, Content::Loaded(blocks)),
            None => self.remove_buffer(now, id, BufferState::Absent),
        }
    }

    /// Evicts unused buffers, and sends the status to the readers that need it.
    pub fn handle_timeout(&mut self, now: BootTime) {
        self.ticked_at = now;
        let is_expired = |buffer: &Buffer| {
            let is_reserved = !buffer.reservations.is_empty();
            let timeout =
                if is_reserved { BLOCK_RESERVATION_TIMEOUT } else { UNUSED_BUFFER_TIMEOUT };
            buffer.is_loaded() && now - buffer.used_at > timeout
        };
        while self.evict_oldest_buffer(now, is_expired) {}

        let status = self.get_status();
        let get_sent_status = |id: &u64| self.connections.get(id)?.sent_status;
        let waiting_ids = (self.buffers.values().filter(|buffer| !buffer.is_loaded()))
            .flat_map(|buffer| buffer.reservations.iter().map(|it| it.connection_id))
            .filter(|id| get_sent_status(id).is_none_or(|(_, at)| now - at >= HEARTBEAT_INTERVAL));
        let outdated: BTreeSet<_> = (self.members.iter())
            .filter_map(|(_, id)| Some((get_sent_status(id)?, *id)))
            .filter_map(|((sent, sent_at), id)| (sent != status).then_some((sent_at, id)))
            .collect();
        let outdated_ids = outdated.into_iter().take(MAX_STATUS_RECEIVERS).map(|(_, id)| id);
        for connection_id in BTreeSet::from_iter(waiting_ids.chain(outdated_ids)) {
            self.send_status(now, connection_id, status);
        }
    }

    /// Returns the time of the next [`Self::handle_timeout`]. An idle holder has none.
    pub fn poll_timeout(&self) -> Option<BootTime> {
        (!self.buffers.is_empty()).then(|| self.ticked_at + STATUS_INTERVAL)
    }

    /// Returns the next action. Call it until `None` after every input.
    pub fn poll_output(&mut self) -> Option<HolderOutput> {
        self.outputs.pop_front()
    }

    fn reserve_blocks(&mut self, now: BootTime, connection_id: u64, request: LoadRequest) {
        let LoadRequest { blob_id, blocks, slack_micros, class } = request;
        let Some(connection) = self.connections.get_mut(&connection_id) else { return };
        let chunk_id = BlockId { blob_id, index: blocks.start }.get_chunk_id(self.chunk_size);
        connection.pull = class.map(|class| (class, chunk_id));
        let slack = Duration::from_micros(slack_micros.into());
        let disk_class = class.map_or(DiskClass::Reader(slack), DiskClass::Replication);
        let (blocks, state) = match self.find_or_read_buffer(now, blob_id, &blocks, disk_class) {
            None => (blocks, Some(BufferState::Refused)),
            Some(buffer) => {
                let is_repeat = |it: &BlockReservation| {
                    it.connection_id == connection_id && it.blocks == blocks
                };
                buffer.reservations.retain(|reservation| !is_repeat(reservation));
                let (unsent_count, is_pull) = (blocks.len() as u32, class.is_some());
                let reservation = BlockReservation { connection_id, blocks, unsent_count, is_pull };
                buffer.reservations.push(reservation);
                buffer.used_at = now;
                (buffer.blocks.clone(), buffer.get_state(now))
            }
        };
        if let Some(state) = state {
            self.send_status(now, connection_id, self.get_status());
            self.send_message(connection_id, SourceMessage::Buffer { blob_id, blocks, state });
        }
    }

    /// Returns `None` if `blocks` are not within one chunk, or if memory is full.
    fn find_or_read_buffer(
        &mut self,
        now: BootTime,
        blob_id: BlobId,
        blocks: &Range<u32>,
        class: DiskClass,
    ) -> Option<&mut Buffer> {
        let first_id = BlockId { blob_id, index: blocks.start };
        let chunk_id = first_id.get_chunk_id(self.chunk_size);
        let chunk_start = blocks.start - first_id.get_leaf_index(self.chunk_size);
        let chunk = chunk_start..chunk_start.checked_add(self.chunk_size.block_count())?;
        if blocks.is_empty() || blocks.end > chunk.end {
            return None;
        }
        let covering = (self.buffers.range(get_chunk_range(chunk_id, chunk_id)))
            .filter(|(_, it)| it.blocks.start <= blocks.start && blocks.end <= it.blocks.end);
        if let Some((&id, _)) = covering.max_by_key(|(_, buffer)| buffer.is_loaded()) {
            return self.buffers.get_mut(&id);
        }

        // Over three quarters of a chunk load it whole, so readers that lack other blocks share a read.
        let blocks = if blocks.len() * 4 > chunk.len() * 3 { chunk } else { blocks.clone() };
        if !self.evict_buffers(now, blocks.len().max(MIN_COUNTED_BLOCKS)) {
            return None;
        }
        self.next_id += 1;
        let id = BufferId { chunk_id, sequence: self.next_id };
        let leaves = blocks.start - chunk_start..blocks.end - chunk_start;
        self.outputs.push_back(HolderOutput::Read(DiskRead { id, leaves, class }));
        if self.buffers.is_empty() {
            self.ticked_at = now;
        }
        let buffer =
            Buffer { blocks, content: Content::Probing, reservations: Vec::new(), used_at: now };
        Some(self.buffers.entry(id).or_insert(buffer))
    }

    /// Evicts buffers, and returns whether `block_count` more blocks fit.
    fn evict_buffers(&mut self, now: BootTime, block_count: usize) -> bool {
        let is_unreserved = |buffer: &Buffer| buffer.is_loaded() && buffer.reservations.is_empty();
        while self.count_blocks(is_unreserved) > MAX_UNRESERVED_BLOCKS
            || self.buffers.values().filter(|it| is_unreserved(it)).count() > MAX_UNRESERVED_BUFFERS
        {
            self.evict_oldest_buffer(now, is_unreserved);
        }
        let is_unused = |buffer: &Buffer| {
            is_unreserved(buffer)
                || (buffer.is_loaded() && now - buffer.used_at > UNUSED_BUFFER_TIMEOUT)
        };
        while self.count_blocks(|_| true) + block_count > MAX_BUFFERED_BLOCKS {
            if !self.evict_oldest_buffer(now, is_unused) {
                return false;
            }
        }
        true
    }

    fn count_blocks(&self, is_counted: impl Fn(&Buffer) -> bool) -> usize {
        let buffers = self.buffers.values().filter(|buffer| is_counted(buffer));
        buffers.map(|buffer| buffer.blocks.len().max(MIN_COUNTED_BLOCKS)).sum()
    }

    /// Returns false if no buffer is evictable.
    fn evict_oldest_buffer(
        &mut self,
        now: BootTime,
        is_evictable: impl Fn(&Buffer) -> bool,
    ) -> bool {
        let candidates = self.buffers.iter().filter(|(_, buffer)| is_evictable(buffer));
        let oldest_id = candidates.min_by_key(|(_, buffer)| buffer.used_at).map(|(&id, _)| id);
        oldest_id.map(|id| self.remove_buffer(now, id, BufferState::Refused)).is_some()
    }

    /// Removes a buffer. The connections that have reserved it get `state`.
    fn remove_buffer(&mut self, now: BootTime, id: BufferId, state: BufferState) {
        self.announce_buffer(now, id, state, BufferState::Evicted);
        if self.buffers.remove(&id).is_some_and(|buffer| !buffer.is_loaded()) {
            self.outputs.push_back(HolderOutput::CancelRead(id));
        }
    }

    fn set_content(&mut self, now: BootTime, id: BufferId, content: Content) {
        let Some(buffer) = self.buffers.get_mut(&id) else { return };
        (buffer.content, buffer.used_at) = (content, now);
        if let Some(state) = buffer.get_state(now) {
            self.announce_buffer(now, id, state, state);
        }
    }

    fn announce_buffer(
        &mut self,
        now: BootTime,
        id: BufferId,
        reserver_state: BufferState,
        member_state: BufferState,
    ) {
        let Some(buffer) = self.buffers.get(&id) else { return };
        let (blob_id, blocks) = (id.chunk_id.blob_id, buffer.blocks.clone());
        let members = self.members.range((blob_id, 0)..=(blob_id, u64::MAX));
        let receivers: BTreeMap<_, _> = (members.map(|&(_, id)| (id, member_state)))
            .chain(buffer.reservations.iter().map(|it| (it.connection_id, reserver_state)))
            .collect();
        let status = self.get_status();
        for (connection_id, state) in receivers {
            self.send_status(now, connection_id, status);
            let message = SourceMessage::Buffer { blob_id, blocks: blocks.clone(), state };
            self.send_message(connection_id, message);
        }
    }

    fn send_status(&mut self, now: BootTime, connection_id: u64, status: HolderStatus) {
        if let Some(connection) = self.connections.get_mut(&connection_id) {
            connection.sent_status = Some((status, now));
            self.send_message(connection_id, SourceMessage::Status(status));
        }
    }

    /// A connection that does not read loses its oldest messages, and soon times out.
    fn send_message(&mut self, connection_id: u64, message: SourceMessage) {
        let Some(Connection { outbox, .. }) = self.connections.get_mut(&connection_id) else {
            return;
        };
        if outbox.is_empty() {
            self.outputs.push_back(HolderOutput::Wake(connection_id));
        } else if outbox.len() >= 4 * MAX_BUFFERED_BLOCKS {
            outbox.pop_front();
        }
        outbox.push_back(message);
    }
}

/// Returns the IDs of all buffers of the chunks from `first_id` to `last_id`.
fn get_chunk_range(first_id: ChunkId, last_id: ChunkId) -> RangeInclusive<BufferId> {
    BufferId { chunk_id: first_id, sequence: 0 }..=BufferId {
        chunk_id: last_id,
        sequence: u64::MAX,
    }
}
