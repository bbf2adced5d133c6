//! The connections between readers and the product's sessions, at holders and at sharing readers.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use heronfs_exchange::{BlockProvider, Reply, Scheduler, Session, SourceId};
use heronfs_proto::read::{BlockHeader, ReaderMessage};
use heronfs_proto::{BlobId, BootTime};

use super::tcp::Flow;
use super::{DataPlane, HolderClient};
use crate::content::hash_received_block;

#[derive(Default)]
pub(super) struct Connection {
    pub reader_host: usize,
    pub source_host: usize,
    pub is_closed: bool,
    pub flow: Flow,
    reader: usize,
    opened_blob_ids: BTreeSet<BlobId>,
    source_id: SourceId,
    /// `None` for a holder.
    source_reader: Option<usize>,
    holder_connection_id: u64,
    pub session: Option<Session>,
    has_timer: bool,
    /// These keep the messages of each direction in order, and behind the handshake.
    last_request_at: BootTime,
    last_reply_at: BootTime,
    /// The blocks in the flow, and the number of packets before the first.
    written: VecDeque<(BlockHeader, Bytes)>,
    delivered_packet_count: u64,
    header_received_at: Option<BootTime>,
}

impl DataPlane {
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
        let connected_at = self.now + self.get_round_trip(host, source_host) * 2;
        let (index, mut holder_connection_id) = (self.connections.len(), 0);
        let uplink = if is_holder {
            holder_connection_id = self.connect_to_holder(source_host, HolderClient::Reader(index));
            Some(self.hosts[source_host].server.uplink.clone())
        } else {
            self.readers[target_index].as_mut().map(|source| {
                source.served_indexes.push(index);
                source.uplink.clone()
            })
        };
        self.connections.push(Connection {
            holder_connection_id,
            session: uplink.map(Session::new),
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
            self.schedule_on_host(host, connected_at, move |plane| {
                plane.update_reader(id, |scheduler, now| match is_closed {
                    true => scheduler.handle_disconnected(now, source_id),
                    false => scheduler.handle_connected(now, source_id, source_host == host),
                });
            });
        }
    }

    pub(super) fn close_connection(&mut self, index: usize) {
        let connection = &mut self.connections[index];
        let Connection { source_host, holder_connection_id: id, .. } = *connection;
        connection.is_closed = true;
        if connection.session.take().is_some() && connection.source_reader.is_none() {
            let blob_ids = std::mem::take(&mut connection.opened_blob_ids);
            self.close_holder_connection(source_host, id, blob_ids);
        }
    }

    pub(super) fn close_served_connection(&mut self, index: usize) {
        self.send_reply(index, Scheduler::handle_disconnected);
        self.close_connection(index);
    }

    fn update_session(
        &mut self,
        index: usize,
        update: impl FnOnce(&mut Session, &mut dyn BlockProvider, BootTime),
    ) {
        let Connection { source_host, source_reader, holder_connection_id, .. } =
            self.connections[index];
        let Some(mut session) = self.connections[index].session.take() else { return };
        match source_reader {
            Some(id) => self.update_reader(id, |it, now| update(&mut session, it, now)),
            None => self.update_provider(source_host, holder_connection_id, |provider, now| {
                update(&mut session, provider, now)
            }),
        }
        self.connections[index].session = Some(session);
    }

    pub(super) fn send_request(&mut self, index: usize, message: ReaderMessage) {
        let Connection { reader_host, source_host, last_request_at, .. } = self.connections[index];
        let arrival = last_request_at.max(self.now + self.get_delay(reader_host, source_host));
        self.connections[index].last_request_at = arrival;
        if let ReaderMessage::Open { blob_id, .. } = message {
            self.connections[index].opened_blob_ids.insert(blob_id);
        }
        self.schedule_on_host(source_host, arrival, move |plane| {
            plane.update_session(index, |session, provider, now| {
                session.handle_message(now, provider, message).expect("a reader keeps the limits")
            });
            plane.write_replies(index);
        });
    }

    fn send_reply(
        &mut self,
        index: usize,
        reply: impl FnOnce(&mut Scheduler, BootTime, SourceId) + 'static,
    ) {
        let Connection { reader, reader_host, source_id, source_host, last_reply_at, .. } =
            self.connections[index];
        let arrival = last_reply_at.max(self.now + self.get_delay(source_host, reader_host));
        self.connections[index].last_reply_at = arrival;
        self.schedule_on_host(reader_host, arrival, move |plane| {
            plane.update_reader(reader, |scheduler, now| reply(scheduler, now, source_id));
        });
    }

    /// Wakes the source if its socket has room for another block.
    pub(super) fn refill_socket(&mut self, index: usize) {
        let Connection { flow, source_host, .. } = &self.connections[index];
        if flow.written_count - flow.sent_count == self.profile.packets_per_block / 2 {
            self.schedule_on_host(*source_host, self.now, move |plane| plane.write_replies(index));
        }
    }

    pub(super) fn write_replies(&mut self, index: usize) {
        let Connection { ref flow, source_host, .. } = self.connections[index];
        let packet_count = self.profile.packets_per_block;
        if flow.written_count - flow.sent_count > packet_count / 2 || self.is_off(source_host) {
            return;
        }
        let (mut replies, mut deadline, mut has_more) = (Vec::new(), None, false);
        self.update_session(index, |session, provider, now| {
            replies = session.take_replies(now, provider);
            (deadline, has_more) = (session.poll_timeout(), session.has_sendable_blocks());
        });
        for reply in replies {
            match reply {
                Reply::Message(message) => self.send_reply(index, move |scheduler, now, id| {
                    scheduler.handle_message(now, id, message)
                }),
                Reply::Block(header, data) => {
                    self.connections[index].written.push_back((header, data));
                    self.connections[index].flow.written_count += packet_count;
                    has_more = false;
                }
            }
        }
        self.send_packets(index);
        if let Some(deadline) = deadline
            && !std::mem::replace(&mut self.connections[index].has_timer, true)
        {
            self.schedule_on_host(source_host, deadline, move |plane| {
                plane.connections[index].has_timer = false;
                plane.write_replies(index);
            });
        }
        if has_more {
            self.write_replies(index);
        }
    }

    /// Lets the reader's process read what has arrived in order.
    pub(super) fn receive_blocks(&mut self, index: usize) {
        let Connection { reader, reader_host, source_id, source_host, .. } =
            self.connections[index];
        self.schedule_on_host(reader_host, self.now, move |plane| {
            loop {
                let connection = &mut plane.connections[index];
                let packet_count =
                    connection.flow.received_count - connection.delivered_packet_count;
                if packet_count > 0 {
                    connection.header_received_at.get_or_insert(plane.now);
                }
                if packet_count < plane.profile.packets_per_block {
                    return;
                }
                connection.delivered_packet_count += plane.profile.packets_per_block;
                let (header, data) = connection.written.pop_front().expect("the block was written");
                let header_received_at = connection.header_received_at.take().expect("set above");
                let received = hash_received_block(header, header_received_at, data);
                plane.traffic.received_block_count += 1;
                plane.traffic.holder_block_count += u64::from(connection.source_reader.is_none());
                plane.traffic.cross_zone_block_count +=
                    u64::from(plane.hosts[reader_host].zone != plane.hosts[source_host].zone);
                plane.update_reader(reader, |scheduler, now| {
                    scheduler.handle_block(now, source_id, received)
                });
            }
        });
    }
}
