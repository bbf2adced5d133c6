//! Many schedulers on hosts with 200 Mbit/s links, in virtual time.
//!
//! A link is one FIFO queue in each direction, without loss. A connection has at most two packets
//! in its sender's queue, as under TCP small queues, so busy connections share an uplink equally.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::SocketAddr;

use heronfs_proto::control::Holder;
use heronfs_proto::read::MissingCause;
use heronfs_proto::{Contact, Hash, PeerId, VolumeId};

use super::super::*;
use crate::block::{Block, BlockId, to_wrapping_micros};
use crate::server::{ADVERTISE_INTERVAL, Bitmap};
use crate::tracker::ReaderTracker;

const PACKETS_PER_BLOCK: u32 = 4;
const PACKET_TIME: Duration = Duration::from_micros(686);
const WIRE_DELAY: Duration = Duration::from_micros(100);
const HOLDER_PORT: u16 = 1;
const CHUNK_HASH: Hash = Hash([0; 32]);
static BLOCK_DATA: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

/// A file of one segment.
pub struct ModelFile {
    pub block_count: u32,
    pub holder_hosts: Vec<usize>,
}

#[derive(Clone, Default)]
struct Host {
    zone: usize,
    uplink_free_at: BootTime,
    downlink_free_at: BootTime,
}

struct Reader {
    host: usize,
    file_index: usize,
    scheduler: Scheduler,
    stream_id: StreamId,
    started_at: BootTime,
    consumed_count: u64,
    connections: BTreeMap<SourceId, usize>,
    timer_at: Option<BootTime>,
}

#[derive(Default)]
struct Connection {
    reader: usize,
    source_id: SourceId,
    source_host: usize,
    /// `None` for a holder.
    source_reader: Option<usize>,
    is_closed: bool,
    /// Keeps the reader's messages in order, and behind the handshake.
    last_request_at: BootTime,
    queue: VecDeque<u32>,
    /// The block in transmission, its unsent packets and the time of its dequeuing.
    current: Option<(u32, u32, BootTime)>,
    queued_packet_count: u32,
    subscription: Option<(u32, BTreeMap<u32, u64>)>,
}

type Event = Box<dyn FnOnce(&mut Model)>;

#[derive(Default)]
pub struct Model {
    pub now: BootTime,
    pub files: Vec<ModelFile>,
    /// The blocks that holders sent, and those that crossed between zones.
    pub holder_block_count: u64,
    pub cross_zone_block_count: u64,
    hosts: Vec<Host>,
    trackers: BTreeMap<usize, ReaderTracker>,
    /// The queued blocks of each source, by host and reader.
    backlogs: BTreeMap<(usize, Option<usize>), usize>,
    readers: Vec<Option<Reader>>,
    connections: Vec<Connection>,
    agenda: BinaryHeap<Reverse<(BootTime, usize)>>,
    events: Vec<Option<Event>>,
    /// The host and the slowdown of each read that has finished.
    finished: VecDeque<(usize, f64)>,
}

fn get_blob_id(file_index: usize) -> BlobId {
    BlobId { volume_id: VolumeId(1), epoch: 0, sequence: file_index as u64 }
}

fn get_address(index: usize, port: u16) -> SocketAddr {
    SocketAddr::from(((index as u32 + 1).to_be_bytes(), port))
}

impl Model {
    pub fn new(host_count: usize, zone_count: usize, files: Vec<ModelFile>) -> Self {
        let hosts =
            (0..host_count).map(|index| Host { zone: index % zone_count, ..Host::default() });
        Self { files, hosts: hosts.collect(), ..Self::default() }
    }

    pub fn start_read(&mut self, host: usize, file_index: usize, delay: Duration) {
        self.schedule(self.now + delay, move |model| {
            let (id, block_count) = (model.readers.len(), model.files[file_index].block_count);
            let mut scheduler =
                Scheduler::new(ChunkSize::DEFAULT, model.hosts[host].zone.to_string(), id as u64);
            scheduler.set_share_address(get_address(id, HOLDER_PORT + 1));
            let stream_id = scheduler.open_stream(block_count.into());
            let (started_at, connections) = (model.now, BTreeMap::new());
            model.readers.push(Some(Reader {
                host,
                file_index,
                scheduler,
                stream_id,
                started_at,
                consumed_count: 0,
                connections,
                timer_at: None,
            }));
            let extent = Extent {
                segment_id: SegmentId { blob_id: get_blob_id(file_index), index: 0 },
                blob_length: u64::from(block_count) * BLOCK_BYTES as u64,
                blocks: 0..block_count,
                chunk_hashes: vec![CHUNK_HASH; 64],
                capability: Capability::default(),
            };
            model.update_reader(id, |scheduler, now| {
                scheduler.push_extent(now, stream_id, extent);
                scheduler.advance_stream(now, stream_id, 0, MAX_READ_AHEAD_BLOCKS);
            });
        });
    }

    /// Returns the host and the slowdown of the next read that finishes.
    pub fn finish_next_read(&mut self) -> (usize, f64) {
        loop {
            if let Some(read) = self.finished.pop_front() {
                return read;
            }
            let Reverse((time, index)) = self.agenda.pop().expect("a read is running");
            self.now = time;
            self.events[index].take().expect("an event runs once")(self);
        }
    }

    fn schedule(&mut self, time: BootTime, event: impl FnOnce(&mut Self) + 'static) {
        self.agenda.push(Reverse((time, self.events.len())));
        self.events.push(Some(Box::new(event)));
    }

    fn get_delay(&self, from: usize, to: usize) -> Duration {
        (self.hosts[from].uplink_free_at - self.now)
            + (self.hosts[to].downlink_free_at - self.now)
            + WIRE_DELAY
    }

    fn update_reader(&mut self, id: usize, update: impl FnOnce(&mut Scheduler, BootTime)) {
        let Some(reader) = &mut self.readers[id] else { return };
        update(&mut reader.scheduler, self.now);
        while let Some(output) =
            self.readers[id].as_mut().and_then(|reader| reader.scheduler.poll_output())
        {
            self.apply_output(id, output);
        }
        if let Some(reader) = &mut self.readers[id]
            && let Some(deadline) = reader.scheduler.poll_timeout()
            && reader.timer_at.is_none_or(|current| deadline < current || current <= self.now)
        {
            let deadline = deadline.max(self.now + WIRE_DELAY);
            reader.timer_at = Some(deadline);
            self.schedule(deadline, move |model| {
                if model.readers[id]
                    .as_ref()
                    .is_some_and(|reader| reader.timer_at == Some(deadline))
                {
                    model.update_reader(id, Scheduler::handle_timeout);
                }
            });
        }
    }

    fn apply_output(&mut self, id: usize, output: Output) {
        let reader = self.readers[id].as_mut().expect("the reader gave the output");
        let (host, file_index) = (reader.host, reader.file_index);
        match output {
            Output::Locate { segment_id, .. } => {
                let describe_holder = |&host: &usize| Holder {
                    contact: Contact {
                        peer_id: PeerId(host as u128),
                        address: get_address(host, HOLDER_PORT),
                    },
                    zone: self.hosts[host].zone.to_string(),
                    held: u64::MAX,
                };
                let holders =
                    self.files[file_index].holder_hosts.iter().map(describe_holder).collect();
                self.schedule(self.now + 2 * WIRE_DELAY, move |model| {
                    model.update_reader(id, |scheduler, now| {
                        scheduler.handle_holders(now, segment_id, holders)
                    });
                });
            }
            Output::Connect(source_id, target) => self.connect_source(id, source_id, target),
            Output::Send(source_id, message) => {
                let index = reader.connections[&source_id];
                let arrival = self.now + self.get_delay(host, self.connections[index].source_host);
                let connection = &mut self.connections[index];
                connection.last_request_at = connection.last_request_at.max(arrival);
                let arrival = connection.last_request_at;
                self.schedule(arrival, move |model| model.serve_message(index, message));
            }
            Output::Disconnect(source_id) => {
                let index = reader.connections[&source_id];
                self.close_connection(index);
            }
            Output::Deliver(_, batch) => {
                reader.consumed_count += batch.len() as u64;
                let Reader { stream_id, consumed_count, .. } = *reader;
                reader.scheduler.advance_stream(
                    self.now,
                    stream_id,
                    consumed_count,
                    MAX_READ_AHEAD_BLOCKS,
                );
                if consumed_count == u64::from(self.files[file_index].block_count) {
                    self.finish_read(id);
                }
            }
        }
    }

    fn connect_source(&mut self, id: usize, source_id: SourceId, target: Target) {
        let SocketAddr::V4(address) = target.address else { unreachable!("the model uses IPv4") };
        let target_index = address.ip().to_bits() as usize - 1;
        let source_reader = target.peer_id.is_none().then_some(target_index);
        let source_host = source_reader
            .map_or(Some(target_index), |other| Some(self.readers[other].as_ref()?.host));
        let reader = self.readers[id].as_mut().expect("the reader gave the output");
        reader.connections.insert(source_id, self.connections.len());
        let (host, is_closed, source_host) =
            (reader.host, source_host.is_none(), source_host.unwrap_or(0));
        let connected_at =
            self.now + 2 * (self.get_delay(host, source_host) + self.get_delay(source_host, host));
        self.connections.push(Connection {
            reader: id,
            source_id,
            source_host,
            source_reader,
            is_closed,
            last_request_at: connected_at,
            ..Connection::default()
        });
        self.schedule(connected_at, move |model| {
            model.update_reader(id, |scheduler, now| match is_closed {
                true => scheduler.handle_disconnected(now, source_id),
                false => scheduler.handle_connected(now, source_id, false),
            });
        });
    }

    fn finish_read(&mut self, id: usize) {
        let reader = self.readers[id].take().expect("a read finishes once");
        let link_time = PACKET_TIME * PACKETS_PER_BLOCK * reader.consumed_count as u32;
        self.finished
            .push_back((reader.host, (self.now - reader.started_at).div_duration_f64(link_time)));
        for &index in reader.connections.values() {
            self.close_connection(index);
            let tracker = self.trackers.entry(self.connections[index].source_host).or_default();
            tracker.leave_blob(get_blob_id(reader.file_index), index as u64);
        }
        for index in 0..self.connections.len() {
            if self.connections[index].source_reader == Some(id) {
                self.send_reply(index, |scheduler, now, source_id| {
                    scheduler.handle_disconnected(now, source_id)
                });
                self.close_connection(index);
            }
        }
    }

    fn close_connection(&mut self, index: usize) {
        self.connections[index].is_closed = true;
        let queue = std::mem::take(&mut self.connections[index].queue);
        self.reduce_backlog(index, queue.len());
    }

    fn reduce_backlog(&mut self, index: usize, block_count: usize) {
        let Connection { source_host, source_reader, .. } = self.connections[index];
        *self.backlogs.entry((source_host, source_reader)).or_default() -= block_count;
    }

    fn send_reply(
        &mut self,
        index: usize,
        reply: impl FnOnce(&mut Scheduler, BootTime, SourceId) + 'static,
    ) {
        let Connection { reader: id, source_id, source_host, .. } = self.connections[index];
        let Some(reader) = &self.readers[id] else { return };
        self.schedule(self.now + self.get_delay(source_host, reader.host), move |model| {
            model.update_reader(id, |scheduler, now| reply(scheduler, now, source_id));
        });
    }

    fn send_missing(&mut self, index: usize, block_id: BlockId, cause: MissingCause) {
        self.send_reply(index, move |scheduler, now, id| {
            scheduler.handle_missing_block(now, id, block_id, cause)
        });
    }

    fn serve_message(&mut self, index: usize, message: ReaderMessage) {
        let connection = &mut self.connections[index];
        let backlog =
            self.backlogs.entry((connection.source_host, connection.source_reader)).or_default();
        match message {
            _ if connection.is_closed => {}
            ReaderMessage::Join { blob_id, reader } => match connection.source_reader {
                Some(other) => self.update_reader(other, |scheduler, now| {
                    scheduler.handle_readers(now, blob_id, Vec::from_iter(reader), true);
                }),
                None => {
                    let tracker = self.trackers.entry(connection.source_host).or_default();
                    let readers = tracker.join_blob(blob_id, index as u64, reader);
                    self.send_reply(index, move |scheduler, now, _| {
                        scheduler.handle_readers(now, blob_id, readers, false)
                    });
                }
            },
            ReaderMessage::Subscribe { position, .. } => {
                let is_new = connection.subscription.is_none();
                connection.subscription.get_or_insert_default().0 = position / u64::BITS;
                if is_new {
                    self.advertise_periodically(index);
                }
            }
            ReaderMessage::Get { blob_id, blocks } => {
                let tracker = self.trackers.entry(connection.source_host).or_default();
                if connection.source_reader.is_none()
                    && !tracker.admit_request(self.now, blob_id, index as u64)
                {
                    return blocks.for_each(|block_index| {
                        self.send_missing(
                            index,
                            BlockId { blob_id, index: block_index },
                            MissingCause::Busy,
                        )
                    });
                }
                *backlog += blocks.len();
                connection.queue.extend(blocks);
                self.send_packets(index);
            }
            ReaderMessage::Cancel { blob_id, block_index } => {
                if let Some(position) =
                    connection.queue.iter().position(|&queued| queued == block_index)
                {
                    connection.queue.remove(position);
                    *backlog -= 1;
                    self.send_missing(
                        index,
                        BlockId { blob_id, index: block_index },
                        MissingCause::Cancelled,
                    );
                }
            }
            _ => {}
        }
    }

    fn advertise_periodically(&mut self, index: usize) {
        if !self.connections[index].is_closed {
            self.advertise_blocks(index);
            self.schedule(self.now + ADVERTISE_INTERVAL, move |model| {
                model.advertise_periodically(index)
            });
        }
    }

    fn advertise_blocks(&mut self, index: usize) {
        let connection = &mut self.connections[index];
        let source = connection.source_reader.and_then(|other| self.readers[other].as_ref());
        let (Some(source), Some((first, advertised))) = (source, &mut connection.subscription)
        else {
            return;
        };
        let blob_id = get_blob_id(source.file_index);
        let bitmap: Bitmap = source.scheduler.cache().read_bitmap(blob_id, *first);
        let is_changed =
            |&(index, word): &(u32, u64)| advertised.insert(index, word).unwrap_or(0) != word;
        let words: Vec<_> = (*first..).zip(bitmap).filter(is_changed).collect();
        if !words.is_empty() {
            self.send_reply(index, move |scheduler, now, id| {
                scheduler.handle_bitmap(now, id, blob_id, &words)
            });
        }
    }

    fn send_packets(&mut self, index: usize) {
        while self.connections[index].queued_packet_count < 2 && !self.connections[index].is_closed
        {
            if self.connections[index].current.is_none() {
                let Some(block_index) = self.connections[index].queue.pop_front() else { return };
                self.reduce_backlog(index, 1);
                self.connections[index].current = Some((block_index, PACKETS_PER_BLOCK, self.now));
                self.advertise_blocks(index);
            }
            let connection = &mut self.connections[index];
            let (block_index, unsent_count, dequeued_at) =
                connection.current.take().expect("set above");
            connection.current =
                (unsent_count > 1).then_some((block_index, unsent_count - 1, dequeued_at));
            connection.queued_packet_count += 1;
            let free_at = &mut self.hosts[connection.source_host].uplink_free_at;
            *free_at = self.now.max(*free_at) + PACKET_TIME;
            let (sent_at, completed_block) =
                (*free_at, (unsent_count == 1).then_some((block_index, dequeued_at)));
            self.schedule(sent_at, move |model| model.forward_packet(index, completed_block));
        }
    }

    fn forward_packet(&mut self, index: usize, completed_block: Option<(u32, BootTime)>) {
        self.connections[index].queued_packet_count -= 1;
        self.send_packets(index);
        let Connection { reader: id, source_id, source_host, source_reader, .. } =
            self.connections[index];
        let Some(Reader { host, file_index, .. }) = self.readers[id] else { return };
        let free_at = &mut self.hosts[host].downlink_free_at;
        *free_at = self.now.max(*free_at) + PACKET_TIME;
        let arrival = *free_at + WIRE_DELAY;
        let Some((block_index, dequeued_at)) = completed_block else { return };
        self.holder_block_count += u64::from(source_reader.is_none());
        self.cross_zone_block_count +=
            u64::from(self.hosts[host].zone != self.hosts[source_host].zone);
        let received = ReceivedBlock {
            block_id: BlockId { blob_id: get_blob_id(file_index), index: block_index },
            block: Block {
                data: Bytes::from_static(&BLOCK_DATA),
                leaf_count: 64,
                proof: Vec::new(),
            },
            chunk_hash: Some(CHUNK_HASH),
            sent_at_micros: to_wrapping_micros(dequeued_at),
            backlog: (self.backlogs[&(source_host, source_reader)]
                - self.connections[index].queue.len()) as u32,
        };
        self.schedule(arrival, move |model| {
            model.update_reader(id, |scheduler, now| {
                scheduler.handle_block(now, source_id, received)
            });
        });
    }
}
