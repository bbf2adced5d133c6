//! Reads through the product's scheduler, which finds holders, hedges and verifies blocks.
//!
//! The holder is a model: each requested block is one call, whose reply says whether the chunk is
//! intact. Readers do not share blocks.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use heronfs_client::{Error, Result};
use heronfs_exchange::{
    BlockId, Extent, MAX_READ_AHEAD_BLOCKS, Output, ReceivedBlock, Scheduler, SourceId,
};
use heronfs_proto::control::{Answer, Subject, Target};
use heronfs_proto::read::{
    BlockHeader, BufferState, LoadRequest, MissingCause, ReaderMessage, SourceMessage,
};
use heronfs_proto::{BLOCK_BYTES, BlobId, BootTime, Capability, ChunkId, SegmentId};
use heronfs_routing::{Lookup, Procedure};
use rand::RngExt;

use super::ClientIo;
use super::files::derive_hash;
use crate::calls::{CallReply, CallRequest};

/// A repeated lookup merges the answers of this many peers.
const RETRY_ANSWER_COUNT: usize = 3;
/// The number of distinct intact blocks. The next value marks a corrupt one.
const CONTENT_PERIOD: u32 = 251;

/// A block is the range of this that starts at the offset which [`build_data`] receives.
static CONTENT: [u8; BLOCK_BYTES + 256] = {
    let (mut content, mut offset) = ([0; BLOCK_BYTES + 256], 0);
    while offset < 256 {
        content[offset] = offset as u8;
        offset += 1;
    }
    content
};

/// Returns a block whose first byte is `marker`.
fn build_data(marker: u32) -> Bytes {
    Bytes::from_static(&CONTENT[marker as usize..][..BLOCK_BYTES])
}

/// One stream on a scheduler of its own, as in one `heronfs cat`.
struct Reader<'a> {
    io: &'a ClientIo,
    scheduler: Scheduler,
    targets: BTreeMap<SourceId, Target>,
    /// By call number: the source, and the block or `None` for the handshake.
    calls: BTreeMap<u64, (SourceId, Option<BlockId>)>,
    lookups: Vec<(SegmentId, Lookup)>,
    /// The indexes of the blocks that are not yet delivered.
    expected_indexes: VecDeque<u32>,
    progress_at: BootTime,
}

impl Reader<'_> {
    fn start_call(&mut self, source_id: SourceId, block_id: Option<BlockId>, request: CallRequest) {
        if let Some(&target) = self.targets.get(&source_id) {
            self.calls.insert(self.io.start_transfer(target, request), (source_id, block_id));
        }
    }

    fn apply_output(&mut self, output: Output) {
        let (io, chunk_size) = (self.io, self.io.parameters.chunk_size);
        match output {
            // A simulated host has no link to share.
            Output::Connect(source_id, target) => {
                self.targets.insert(source_id, target);
                self.start_call(source_id, None, CallRequest::Connect);
            }
            Output::Disconnect(source_id) => drop(self.targets.remove(&source_id)),
            Output::Send(source_id, ReaderMessage::Get { blob_id, blocks }) => {
                for block_id in blocks.map(|index| BlockId { blob_id, index }) {
                    let request = CallRequest::Fetch(block_id.get_chunk_id(chunk_size));
                    self.start_call(source_id, Some(block_id), request);
                }
            }
            Output::Send(source_id, ReaderMessage::ReportCorrupt { blob_id, block_index }) => {
                let chunk_id = BlockId { blob_id, index: block_index }.get_chunk_id(chunk_size);
                if let Some(&target) = self.targets.get(&source_id) {
                    io.start_transfer(target, CallRequest::ReportCorrupt(chunk_id));
                }
            }
            Output::Send(source_id, ReaderMessage::Join { .. }) => {
                let status = SourceMessage::Status(Default::default());
                self.scheduler.handle_message(io.now(), source_id, status);
            }
            Output::Send(source_id, ReaderMessage::Load(LoadRequest { blob_id, blocks, .. })) => {
                let chunk_id = BlockId { blob_id, index: blocks.start }.get_chunk_id(chunk_size);
                let (chunk_hash, chunk_length) = (derive_hash(chunk_id), chunk_size.bytes() as u32);
                let state = BufferState::Loaded { chunk_hash, chunk_length };
                let reply = SourceMessage::Buffer { blob_id, blocks, state };
                self.scheduler.handle_message(io.now(), source_id, reply);
            }
            // A holder answers at once, so a cancellation is always too late.
            Output::Send(..) => {}
            Output::Locate { segment_id, is_retry, .. } => {
                let (subject, count) =
                    (Subject::Holders(segment_id), if is_retry { RETRY_ANSWER_COUNT } else { 1 });
                let lookup =
                    Lookup::with_answer_count(io.now(), &io.router, subject, io.timeout, count);
                self.lookups.push((segment_id, lookup));
            }
            Output::Deliver(_, blocks) => {
                self.progress_at = io.now();
                for delivered in blocks {
                    let marker = self.expected_indexes.pop_front().map(|it| it % CONTENT_PERIOD);
                    assert_eq!(
                        Some(delivered.block.data[0].into()),
                        marker,
                        "a corrupt or wrong block is delivered"
                    );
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
            self.scheduler.handle_holders(self.io.now(), self.lookups.remove(index).0, holders);
        }
    }

    fn handle_reply(&mut self, number: u64, reply: CallReply) {
        let call = self.calls.remove(&number).filter(|(id, _)| self.targets.contains_key(id));
        let (Some((source_id, block_id)), now) = (call, self.io.now()) else { return };
        match (block_id, reply) {
            (None, CallReply::Connected) => self.scheduler.handle_connected(now, source_id, false),
            (Some(block_id), CallReply::Block { is_intact }) => {
                let chunk_size = self.io.parameters.chunk_size;
                let marker =
                    if is_intact { block_id.index % CONTENT_PERIOD } else { CONTENT_PERIOD };
                let header = BlockHeader {
                    blob_id: block_id.blob_id,
                    block_index: block_id.index,
                    length: BLOCK_BYTES as u32,
                    leaf_count: chunk_size.block_count(),
                    proof: Vec::new(),
                    sent_at_micros: (now - BootTime::ZERO).as_micros() as u32,
                    requested_at_micros: 0,
                    backlog: 0,
                };
                let mut chunk_hash = derive_hash(block_id.get_chunk_id(chunk_size));
                chunk_hash.0[0] ^= u8::from(!is_intact);
                let received = ReceivedBlock {
                    header,
                    header_received_at: now,
                    data: build_data(marker),
                    block_hash: chunk_hash,
                    chunk_hash: Some(chunk_hash),
                };
                self.scheduler.handle_block(now, source_id, received);
            }
            (Some(block_id), CallReply::Absent) => {
                let BlockId { blob_id, index: block_index } = block_id;
                let reply =
                    SourceMessage::Missing { blob_id, block_index, cause: MissingCause::Absent };
                self.scheduler.handle_message(now, source_id, reply)
            }
            _ => {
                self.targets.remove(&source_id);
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
            targets: BTreeMap::new(),
            calls: BTreeMap::new(),
            lookups: Vec::new(),
            expected_indexes: ranges.iter().cloned().flatten().collect(),
            progress_at: self.now(),
        };
        let block_count = reader.expected_indexes.len() as u64;
        let stream_id = reader.scheduler.open_stream(block_count);
        let get_chunk_id = |index| BlockId { blob_id, index }.get_chunk_id(chunk_size);
        let chunk_count = ranges.last().map_or(0, |last| get_chunk_id(last.end - 1).index + 1);
        for blocks in ranges {
            let (first_id, last_id) = (get_chunk_id(blocks.start), get_chunk_id(blocks.end - 1));
            let chunk_ids =
                (first_id.index..=last_id.index).map(|index| ChunkId { blob_id, index });
            let extent = Extent {
                segment_id: first_id.segment_id(),
                blob_length: u64::from(chunk_count) * chunk_size.bytes(),
                blocks,
                chunk_hashes: chunk_ids.map(derive_hash).collect(),
                capability: Capability::default(),
            };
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
        for (_, mut lookup) in reader.lookups {
            lookup.abort();
            self.drain_procedure(&mut lookup);
        }
        reader.expected_indexes.front().map_or(Ok(()), |index| {
            Err(Error::Unavailable(format!("no holder served block {index} of blob {blob_id}")))
        })
    }
}
