//! Reads through the product's scheduler, which finds holders, hedges and verifies blocks.
//!
//! Its sources are the sessions in `peer/sessions.rs`. These readers do not share blocks.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use heronfs_client::sequence::select_part_holders;
use heronfs_client::{Error, Result};
use heronfs_exchange::{MAX_READ_AHEAD_BLOCKS, Output, Reply, Scheduler, SourceId};
use heronfs_proto::control::{Answer, Target};
use heronfs_proto::read::ReaderMessage;
use heronfs_proto::{BlobId, BootTime, ChunkId, SegmentId};
use heronfs_routing::{Lookup, Procedure};
use rand::RngExt;

use super::ClientIo;
use crate::calls::{CallReply, CallRequest, CallToken};
use crate::content::{CHUNK_BLOCKS, build_extent, check_delivered_block, hash_received_block};
use crate::peer::ReadRequest;

struct Connection {
    target: Target,
    /// It is `None` until the handshake has ended.
    key: Option<CallToken>,
    sent_count: u64,
    unsent_messages: Vec<ReaderMessage>,
}

/// One stream on a scheduler of its own, as in one `heronfs cat`.
struct Reader<'a> {
    io: &'a ClientIo,
    scheduler: Scheduler,
    blob_id: BlobId,
    connections: BTreeMap<SourceId, Connection>,
    /// The source of each pending call, by its number.
    calls: BTreeMap<u64, SourceId>,
    lookups: Vec<(SegmentId, Lookup)>,
    /// The indexes of the blocks that are not yet delivered.
    expected_indexes: VecDeque<u32>,
    progress_at: BootTime,
}

impl Reader<'_> {
    fn start_call(&mut self, source_id: SourceId, request: ReadRequest) {
        let target = self.connections[&source_id].target;
        self.calls.insert(self.io.start_transfer(target, CallRequest::Read(request)), source_id);
    }

    /// Sends `message` after those that have waited for the handshake.
    fn send_messages(&mut self, source_id: SourceId, message: Option<ReaderMessage>) {
        let Some(connection) = self.connections.get_mut(&source_id) else { return };
        connection.unsent_messages.extend(message);
        let Some(key) = connection.key else { return };
        let (messages, sequences) =
            (std::mem::take(&mut connection.unsent_messages), connection.sent_count..);
        connection.sent_count += messages.len() as u64;
        for (message, sequence) in messages.into_iter().zip(sequences) {
            self.start_call(source_id, ReadRequest::Send(key, sequence, Box::new(message)));
        }
    }

    fn close_connection(&mut self, source_id: SourceId) {
        if let Some(Connection { target, key: Some(key), .. }) = self.connections.remove(&source_id)
        {
            self.io.start_transfer(target, CallRequest::Read(ReadRequest::Disconnect(key)));
        }
    }

    fn apply_output(&mut self, output: Output) {
        let io = self.io;
        match output {
            Output::Connect(source_id, target) => {
                let connection =
                    Connection { target, key: None, sent_count: 0, unsent_messages: Vec::new() };
                self.connections.insert(source_id, connection);
                self.start_call(source_id, ReadRequest::Connect(self.blob_id));
            }
            Output::Disconnect(source_id) => self.close_connection(source_id),
            Output::Send(source_id, message) => self.send_messages(source_id, Some(message)),
            Output::Locate { segment_id, retry_count, .. } => {
                let lookup = Lookup::for_holders(
                    io.now(),
                    &io.router,
                    segment_id.locate_part().0,
                    io.timeout,
                    retry_count,
                );
                self.lookups.push((segment_id, lookup));
            }
            Output::Progress(_) => self.progress_at = io.now(),
            Output::Deliver(_, blocks) => {
                self.progress_at = io.now();
                for delivered in blocks {
                    check_delivered_block(&delivered.block.data, self.expected_indexes.pop_front());
                }
            }
        }
    }

    /// Applies the outputs of the scheduler and of the lookups until there are none.
    fn drain_outputs(&mut self) {
        loop {
            while let Some(output) = self.scheduler.poll_output() {
                self.apply_output(output);
            }
            let mut lookups = self.lookups.iter_mut().enumerate();
            let finished =
                lookups.find_map(|(index, (_, it))| Some((index, self.io.drain_procedure(it)?)));
            let Some((index, outcome)) = finished else { return };
            let holders =
                if let Ok(Answer::Holders(holders)) = outcome { holders } else { Vec::new() };
            let (part_id, _) = self.lookups.remove(index);
            self.scheduler.handle_holders(
                self.io.now(),
                part_id,
                select_part_holders(part_id, holders),
            );
        }
    }

    fn handle_reply(&mut self, number: u64, reply: CallReply) {
        let call = self.calls.remove(&number).filter(|id| self.connections.contains_key(id));
        let (Some(source_id), now) = (call, self.io.now()) else { return };
        match (reply, self.connections[&source_id].key) {
            (CallReply::Connected(key), _) => {
                self.connections.entry(source_id).and_modify(|it| it.key = Some(key));
                self.start_call(source_id, ReadRequest::Receive(key));
                self.send_messages(source_id, None);
                self.scheduler.handle_connected(now, source_id, false);
            }
            (CallReply::Acknowledged, _) => {}
            (CallReply::Written(replies), Some(key)) => {
                self.start_call(source_id, ReadRequest::Receive(key));
                for reply in replies {
                    match reply {
                        Reply::Message(it) => self.scheduler.handle_message(now, source_id, it),
                        Reply::Block(header, data) => {
                            let received = hash_received_block(header, now, data);
                            self.scheduler.handle_block(now, source_id, received);
                        }
                    }
                }
            }
            _ => {
                self.close_connection(source_id);
                self.scheduler.handle_disconnected(now, source_id);
            }
        }
    }

    async fn wait_for_input(&mut self) {
        let mut lookups: Vec<_> = self.lookups.iter_mut().map(|(_, lookup)| lookup).collect();
        let deadlines =
            lookups.iter().map(|it| it.poll_timeout()).chain([self.scheduler.poll_timeout()]);
        let deadline = deadlines.flatten().fold(self.progress_at + self.io.timeout, BootTime::min);
        for (number, reply) in self.io.advance_procedures(&mut lookups, Some(deadline)).await {
            self.handle_reply(number, reply);
        }
        if self.scheduler.poll_timeout().is_some_and(|deadline| deadline <= self.io.now()) {
            self.scheduler.handle_timeout(self.io.now());
        }
    }
}

impl ClientIo {
    /// Reads the first block of `chunk_id`.
    pub async fn fetch_chunk(&self, chunk_id: ChunkId) -> Result<()> {
        self.read_blocks(chunk_id.blob_id, vec![self.get_first_block(chunk_id)]).await
    }

    pub(super) fn get_first_block(&self, chunk_id: ChunkId) -> Range<u32> {
        let index = chunk_id.index * self.parameters.chunk_size.block_count();
        index..index + 1
    }

    /// Reads `ranges` of block indexes, which ascend and are each within one segment. Fails if no
    /// block arrives within the timeout.
    pub async fn read_blocks(&self, blob_id: BlobId, ranges: Vec<Range<u32>>) -> Result<()> {
        let chunk_size = self.parameters.chunk_size;
        let mut reader = Reader {
            io: self,
            scheduler: Scheduler::new(chunk_size, String::new(), self.create_random().random()),
            blob_id,
            connections: BTreeMap::new(),
            calls: BTreeMap::new(),
            lookups: Vec::new(),
            expected_indexes: ranges.iter().cloned().flatten().collect(),
            progress_at: self.now(),
        };
        let block_count = reader.expected_indexes.len() as u64;
        let stream_id = reader.scheduler.open_stream(block_count);
        let blob_block_count =
            ranges.iter().map(|it| it.end).max().unwrap_or(0).next_multiple_of(CHUNK_BLOCKS);
        for blocks in ranges {
            let extent = build_extent(blob_id, blob_block_count, blocks);
            reader.scheduler.push_extent(self.now(), stream_id, extent);
        }
        loop {
            let consumed_count = block_count - reader.expected_indexes.len() as u64;
            reader.scheduler.advance_stream(
                self.now(),
                stream_id,
                consumed_count,
                MAX_READ_AHEAD_BLOCKS,
            );
            reader.drain_outputs();
            if reader.expected_indexes.is_empty() || self.now() - reader.progress_at >= self.timeout
            {
                break;
            }
            reader.wait_for_input().await;
        }
        while let Some(&source_id) = reader.connections.keys().next() {
            reader.close_connection(source_id);
        }
        for (_, mut lookup) in reader.lookups {
            lookup.abort();
            self.drain_procedure(&mut lookup);
        }
        reader.expected_indexes.front().map_or(Ok(()), |index| {
            Err(Error::Unavailable(format!("no holder served block {index} of blob {blob_id}")))
        })
    }
}
