//! The block server of a holder or a sharing reader in the model.

use bytes::Bytes;
use heronfs_proto::Hash;
use heronfs_proto::read::MissingCause;

use super::network::Flow;
use super::{Model, get_blob_id};
use crate::block::{Block, BlockId, to_wrapping_micros};
use crate::scheduler::*;
use crate::subscription::{ADVERTISE_INTERVAL, Subscription};
use crate::tracker::Admission;

pub(super) const CHUNK_HASH: Hash = Hash([0; 32]);
static BLOCK_DATA: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

#[derive(Default)]
pub(super) struct Connection {
    pub reader_host: usize,
    pub source_host: usize,
    pub is_closed: bool,
    pub flow: Flow,
    reader: usize,
    source_id: SourceId,
    /// `None` for a holder.
    source_reader: Option<usize>,
    /// Keeps the reader's messages in order, and behind the handshake.
    last_request_at: BootTime,
    /// The requested blocks, with the times of the requests' arrival.
    queue: VecDeque<(BlockId, BootTime)>,
    /// The blocks in the flow with the times of their writes, and the packets before the first.
    written: VecDeque<(BootTime, ReceivedBlock)>,
    delivered_packet_count: u64,
    header_received_at: Option<BootTime>,
    subscription: Option<Subscription>,
}

impl Model {
    /// Connects to the holder on the host `target_index`, or to the reader with that index.
    pub(super) fn connect_source(
        &mut self,
        id: usize,
        source_id: SourceId,
        target_index: usize,
        is_holder: bool,
    ) {
        let get_host = |id: usize| Some(self.readers[id].as_ref()?.host);
        let host = get_host(id).expect("the reader gave the output");
        let source_host = if is_holder { Some(target_index) } else { get_host(target_index) };
        let (is_closed, source_host) = (source_host.is_none(), source_host.unwrap_or(0));
        let round_trip = self.get_delay(host, source_host) + self.get_delay(source_host, host);
        let connected_at = self.now + round_trip * 2;
        self.connections.push(Connection {
            reader_host: host,
            source_host,
            is_closed,
            reader: id,
            source_id,
            source_reader: (!is_holder).then_some(target_index),
            last_request_at: connected_at,
            ..Connection::default()
        });
        if !self.is_off(source_host) {
            self.schedule_on_host(host, connected_at, move |model| {
                model.update_reader(id, |scheduler, now| match is_closed {
                    true => scheduler.handle_disconnected(now, source_id),
                    false => scheduler.handle_connected(now, source_id, source_host == host),
                });
            });
        }
    }

    pub(super) fn close_connection(&mut self, index: usize) {
        self.remove_requests(index, |_| true);
        let connection = &mut self.connections[index];
        connection.is_closed = true;
        let tracker = self.trackers.entry(connection.source_host).or_default();
        (0..self.files.len()).for_each(|file| tracker.leave_blob(get_blob_id(file), index as u64));
    }

    pub(super) fn close_served_connections(&mut self, id: usize) {
        for index in 0..self.connections.len() {
            if self.connections[index].source_reader == Some(id) {
                self.send_reply(index, Scheduler::handle_disconnected);
                self.close_connection(index);
            }
        }
    }

    pub(super) fn send_request(&mut self, index: usize, message: ReaderMessage) {
        let Connection { reader_host, source_host, last_request_at, .. } = self.connections[index];
        let arrival = last_request_at.max(self.now + self.get_delay(reader_host, source_host));
        self.connections[index].last_request_at = arrival;
        self.schedule_on_host(source_host, arrival, move |model| {
            model.serve_message(index, message)
        });
    }

    fn send_reply(
        &mut self,
        index: usize,
        reply: impl FnOnce(&mut Scheduler, BootTime, SourceId) + 'static,
    ) {
        let Connection { reader, reader_host, source_id, source_host, .. } =
            self.connections[index];
        let arrival = self.now + self.get_delay(source_host, reader_host);
        self.schedule_on_host(reader_host, arrival, move |model| {
            model.update_reader(reader, |scheduler, now| reply(scheduler, now, source_id));
        });
    }

    fn send_missing(&mut self, index: usize, block_id: BlockId, cause: MissingCause) {
        self.send_reply(index, move |scheduler, now, id| {
            scheduler.handle_missing_block(now, id, block_id, cause)
        });
    }

    fn get_backlog(&mut self, index: usize) -> &mut usize {
        let Connection { source_host, source_reader, .. } = self.connections[index];
        self.backlogs.entry((source_host, source_reader)).or_default()
    }

    fn remove_requests(
        &mut self,
        index: usize,
        is_removed: impl Fn(&BlockId) -> bool,
    ) -> Vec<BlockId> {
        let queue = &mut self.connections[index].queue;
        let removed =
            Vec::from_iter(queue.iter().map(|&(block_id, _)| block_id).filter(&is_removed));
        queue.retain(|(block_id, _)| !is_removed(block_id));
        *self.get_backlog(index) -= removed.len();
        removed
    }

    fn serve_message(&mut self, index: usize, message: ReaderMessage) {
        let connection = &mut self.connections[index];
        let tracker = self.trackers.entry(connection.source_host).or_default();
        match message {
            _ if connection.is_closed => {}
            ReaderMessage::Join { blob_id, reader } => match connection.source_reader {
                Some(other) => self.update_reader(other, |scheduler, now| {
                    scheduler.handle_readers(now, blob_id, Vec::from_iter(reader), true);
                }),
                None => {
                    let readers = tracker.join_blob(blob_id, index as u64, reader);
                    self.send_reply(index, move |scheduler, now, _| {
                        scheduler.handle_readers(now, blob_id, readers, false)
                    });
                }
            },
            ReaderMessage::Close(blob_id) => {
                tracker.leave_blob(blob_id, index as u64);
                connection.subscription = None;
                self.cancel_requests(index, |_| true);
            }
            ReaderMessage::Subscribe { position, .. } => {
                let is_new = connection.subscription.is_none();
                connection.subscription.get_or_insert_default().move_window(position);
                if is_new {
                    self.advertise_periodically(index);
                }
            }
            ReaderMessage::Get { blob_id, blocks } => {
                let block_ids = Vec::from_iter(blocks.map(|index| BlockId { blob_id, index }));
                let admission = match connection.source_reader {
                    Some(_) => Admission::Served,
                    None => tracker.admit_request(self.now, blob_id, index as u64),
                };
                if admission != Admission::Refused {
                    connection.queue.extend(block_ids.iter().map(|&id| (id, self.now)));
                    if admission == Admission::SlotGranted {
                        self.send_reply(index, move |scheduler, _, id| {
                            scheduler.handle_slot(id, blob_id)
                        });
                    }
                    *self.get_backlog(index) += block_ids.len();
                    self.write_block(index);
                } else {
                    block_ids
                        .into_iter()
                        .for_each(|id| self.send_missing(index, id, MissingCause::Busy));
                }
            }
            ReaderMessage::Release(blob_id) => tracker.release_slot(blob_id, index as u64),
            ReaderMessage::Cancel { block_index, .. } => {
                self.cancel_requests(index, |block_id| block_id.index == block_index)
            }
            _ => {}
        }
    }

    fn cancel_requests(&mut self, index: usize, is_cancelled: impl Fn(&BlockId) -> bool) {
        for block_id in self.remove_requests(index, is_cancelled) {
            self.send_missing(index, block_id, MissingCause::Cancelled);
        }
    }

    fn advertise_periodically(&mut self, index: usize) {
        let Connection { is_closed, subscription, source_host, .. } = &self.connections[index];
        if !is_closed && subscription.is_some() {
            self.schedule_on_host(*source_host, self.now + ADVERTISE_INTERVAL, move |model| {
                model.advertise_periodically(index)
            });
            self.advertise_blocks(index, true);
        }
    }

    fn advertise_blocks(&mut self, index: usize, is_queue_empty: bool) {
        let connection = &mut self.connections[index];
        let source = connection.source_reader.and_then(|other| self.readers[other].as_ref());
        let (Some(source), Some(subscription)) = (source, &mut connection.subscription) else {
            return;
        };
        let (blob_id, cache) = (get_blob_id(source.file_index), source.scheduler.cache());
        let words =
            subscription.take_changes(is_queue_empty, |first| cache.read_bitmap(blob_id, first));
        if !words.is_empty() {
            self.send_reply(index, move |scheduler, now, id| {
                scheduler.handle_bitmap(now, id, blob_id, &words)
            });
        }
    }

    /// Wakes the source if its socket has room for another block.
    pub(super) fn refill_socket(&mut self, index: usize) {
        let Connection { flow, queue, source_host, .. } = &self.connections[index];
        if !queue.is_empty()
            && flow.written_count - flow.sent_count == self.profile.packets_per_block / 2
        {
            self.schedule_on_host(*source_host, self.now, move |model| model.write_block(index));
        }
    }

    fn write_block(&mut self, index: usize) {
        let (connection, packet_count) =
            (&mut self.connections[index], self.profile.packets_per_block);
        if connection.flow.written_count - connection.flow.sent_count > packet_count / 2 {
            return;
        }
        let Some((block_id, requested_at)) = connection.queue.pop_front() else { return };
        let (own_backlog, source_reader) = (connection.queue.len(), connection.source_reader);
        *self.get_backlog(index) -= 1;
        let source = source_reader.and_then(|other| self.readers[other].as_ref());
        if source.is_some_and(|source| source.scheduler.cache().get_block(block_id).is_none()) {
            self.send_missing(index, block_id, MissingCause::Absent);
            return self.write_block(index);
        }
        let received = ReceivedBlock {
            block_id,
            block: Block {
                data: Bytes::from_static(&BLOCK_DATA),
                leaf_count: 64,
                proof: Vec::new(),
            },
            chunk_hash: Some(CHUNK_HASH),
            one_way_micros: 0,
            requested_at_micros: to_wrapping_micros(requested_at),
            backlog: (*self.get_backlog(index) - own_backlog) as u32,
        };
        self.connections[index].written.push_back((self.now, received));
        self.connections[index].flow.written_count += packet_count;
        self.advertise_blocks(index, false);
        self.send_packets(index);
    }

    /// Lets the reader's process read what has arrived in order.
    pub(super) fn receive_blocks(&mut self, index: usize) {
        let Connection { reader, reader_host, source_id, source_host, .. } =
            self.connections[index];
        self.schedule_on_host(reader_host, self.now, move |model| {
            loop {
                let connection = &mut model.connections[index];
                let packet_count =
                    connection.flow.received_count - connection.delivered_packet_count;
                if packet_count > 0 {
                    connection.header_received_at.get_or_insert(model.now);
                }
                if packet_count < model.profile.packets_per_block {
                    return;
                }
                connection.delivered_packet_count += model.profile.packets_per_block;
                let (sent_at, mut received) =
                    connection.written.pop_front().expect("the block was written");
                let received_at = connection.header_received_at.take().expect("set above");
                received.one_way_micros = (received_at - sent_at).as_micros() as u32;
                model.holder_block_count += u64::from(connection.source_reader.is_none());
                model.cross_zone_block_count +=
                    u64::from(model.hosts[reader_host].zone != model.hosts[source_host].zone);
                model.update_reader(reader, |scheduler, now| {
                    scheduler.handle_block(now, source_id, received)
                });
            }
        });
    }
}
