//! Scenario tests of the scheduler in virtual time, against holders that follow a script.

mod loads;
mod shares;
pub(super) mod stalls;

use std::net::SocketAddr;

use bytes::Bytes;
use heronfs_proto::control::Holder;
use heronfs_proto::hash_tree::{ChunkTree, evaluate_proof, hash_block, hash_blocks};
use heronfs_proto::read::{BufferState, LoadRequest, MissingCause, SourceMessage};
use heronfs_proto::{Contact, PeerId, VolumeId};

use super::*;
use crate::block::{Block, BlockId};

const BLOB_ID: BlobId = BlobId { volume_id: VolumeId(1), epoch: 1, sequence: 1 };
const SEGMENT_ID: SegmentId = SegmentId { blob_id: BLOB_ID, index: 0 };
const CHUNK_SIZE: ChunkSize = ChunkSize::DEFAULT;
const CONTENT_BYTES: usize = 5 * (4 << 20) - 1000;
/// The reader's link carries one block in each step.
const STEP: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, PartialEq)]
enum Behavior {
    Healthy,
    /// Powers off after this many steps.
    SilentAfter(u32),
    Corrupt,
    Empty,
}

struct Scenario {
    scheduler: Scheduler,
    behaviors: Vec<Behavior>,
    content: Bytes,
    trees: Vec<ChunkTree>,
    stream_id: StreamId,
    step_count: u32,
    holder_indexes: BTreeMap<SourceId, usize>,
    queue: VecDeque<(SourceId, u32, BootTime)>,
    output: Vec<u8>,
    sent_block_count: usize,
    report_count: usize,
    load_lengths: Vec<usize>,
    /// Whether the holders report a disk read before each buffer.
    is_cold: bool,
    /// The disk delay that the holders announce. Unless it is 0, their reads never end.
    delay_micros: u32,
}

impl Scenario {
    fn new(behaviors: &[Behavior]) -> Self {
        let content: Bytes = (0..CONTENT_BYTES).map(|offset| (offset / 251) as u8).collect();
        let chunks = content.chunks(CHUNK_SIZE.bytes() as usize).zip(0..);
        let trees = chunks
            .map(|(data, index)| ChunkTree::new(hash_blocks(CHUNK_SIZE, index, data)))
            .collect();
        let mut scenario = Self {
            scheduler: Scheduler::new(CHUNK_SIZE, String::new(), 1),
            behaviors: behaviors.to_vec(),
            content,
            trees,
            stream_id: 0,
            step_count: 0,
            holder_indexes: BTreeMap::new(),
            queue: VecDeque::new(),
            output: Vec::new(),
            sent_block_count: 0,
            report_count: 0,
            load_lengths: Vec::new(),
            is_cold: false,
            delay_micros: 0,
        };
        scenario.start_read(MAX_READ_AHEAD_BLOCKS);
        scenario
    }

    fn get_time(&self) -> BootTime {
        BootTime::ZERO + STEP * self.step_count
    }

    fn count_blocks(&self) -> u32 {
        CONTENT_BYTES.div_ceil(BLOCK_BYTES) as u32
    }

    fn start_read(&mut self, read_ahead_count: u64) {
        self.scheduler.close_stream(self.stream_id);
        self.output.clear();
        self.stream_id = self.scheduler.open_stream(self.count_blocks().into());
        let extent = Extent {
            segment_id: SEGMENT_ID,
            blob_length: CONTENT_BYTES as u64,
            blocks: 0..self.count_blocks(),
            chunk_hashes: self.trees.iter().map(ChunkTree::chunk_hash).collect(),
            capability: Capability::default(),
        };
        self.scheduler.push_extent(self.get_time(), self.stream_id, extent);
        self.scheduler.advance_stream(self.get_time(), self.stream_id, 0, read_ahead_count);
    }

    fn get_behavior(&self, source_id: SourceId) -> Behavior {
        self.behaviors[self.holder_indexes[&source_id]]
    }

    fn is_silent(&self, source_id: SourceId) -> bool {
        matches!(self.get_behavior(source_id), Behavior::SilentAfter(count) if self.step_count >= count)
    }

    fn apply_output(&mut self, output: Output) {
        let now = self.get_time();
        match output {
            Output::Locate { .. } => {
                let holders = (0..self.behaviors.len() as u16).map(|port| Holder {
                    contact: Contact {
                        peer_id: PeerId(port.into()),
                        address: SocketAddr::from(([127, 0, 0, 1], port)),
                    },
                    zone: port.to_string(),
                    held: 0b11111,
                });
                self.scheduler.handle_holders(now, SEGMENT_ID, holders.collect());
            }
            Output::Connect(source_id, target) => {
                self.holder_indexes.insert(source_id, target.address.port().into());
                if !self.is_silent(source_id) {
                    self.scheduler.handle_connected(now, source_id, false);
                }
            }
            Output::Send(source_id, ReaderMessage::Get { blocks, .. })
                if self.delay_micros == 0 =>
            {
                self.queue.extend(blocks.map(|index| (source_id, index, now)));
            }
            Output::Send(source_id, _) if self.is_silent(source_id) => {}
            Output::Send(source_id, ReaderMessage::Join { .. }) => {
                let status = SourceMessage::Status(Default::default());
                self.scheduler.handle_message(now, source_id, status);
            }
            Output::Send(source_id, ReaderMessage::Load(LoadRequest { blob_id, blocks, .. })) => {
                self.load_lengths.push(blocks.len());
                if self.is_cold {
                    let (blocks, state) =
                        (blocks.clone(), BufferState::Queued { delay_micros: self.delay_micros });
                    let reply = SourceMessage::Buffer { blob_id, blocks, state };
                    self.scheduler.handle_message(now, source_id, reply);
                }
                if self.delay_micros > 0 {
                    return;
                }
                let chunk_hash = self.trees[blocks.start as usize / 64].chunk_hash();
                let state = BufferState::Loaded { chunk_hash, chunk_length: 4 << 20 };
                let reply = SourceMessage::Buffer { blob_id, blocks, state };
                self.scheduler.handle_message(now, source_id, reply);
            }
            Output::Send(_, ReaderMessage::ReportCorrupt { .. }) => self.report_count += 1,
            Output::Deliver(_, batch) => {
                self.output.extend(batch.iter().flat_map(|each| &each.block.data))
            }
            Output::Send(..) | Output::Disconnect(_) | Output::Progress(_) => {}
        }
    }

    fn send_block(&mut self, source_id: SourceId, index: u32, sent_at: BootTime) {
        let (now, block_id) = (self.get_time(), BlockId { blob_id: BLOB_ID, index });
        let start = index as usize * BLOCK_BYTES;
        let mut data = self.content[start..CONTENT_BYTES.min(start + BLOCK_BYTES)].to_vec();
        match self.get_behavior(source_id) {
            Behavior::Empty => {
                let (blob_id, cause) = (BLOB_ID, MissingCause::Absent);
                let reply = SourceMessage::Missing { blob_id, block_index: index, cause };
                return self.scheduler.handle_message(now, source_id, reply);
            }
            Behavior::Corrupt => data[7] ^= 1,
            _ => {}
        }
        let (leaf_index, leaf_count) = (index % 64, 64);
        let proof = self.trees[index as usize / 64].build_proof(leaf_index);
        let block_hash = hash_block(index.into(), &data);
        let chunk_hash = evaluate_proof(block_hash, leaf_index, leaf_count, &proof);
        let block = Block { data: data.into(), leaf_count, proof };
        let (header, data) = block.into_frame(block_id, sent_at, sent_at, 0);
        self.sent_block_count += 1;
        let received =
            ReceivedBlock { header, header_received_at: now, data, block_hash, chunk_hash };
        self.scheduler.handle_block(now, source_id, received);
    }

    /// Runs until the read is complete or `step_limit` steps have passed.
    fn run_steps(&mut self, step_limit: u32) {
        let last_step = self.step_count + step_limit;
        loop {
            while let Some(output) = self.scheduler.poll_output() {
                self.apply_output(output);
            }
            if self.output.len() == CONTENT_BYTES || self.step_count == last_step {
                return;
            }
            self.step_count += 1;
            while let Some((source_id, index, sent_at)) = self.queue.pop_front() {
                if !self.is_silent(source_id) {
                    self.send_block(source_id, index, sent_at);
                    break;
                }
            }
            if self.scheduler.poll_timeout().is_some_and(|deadline| deadline <= self.get_time()) {
                self.scheduler.handle_timeout(self.get_time());
            }
        }
    }
}

#[test]
fn healthy_holders_fill_the_link_without_duplicates() {
    let mut scenario = Scenario::new(&[Behavior::Healthy; 6]);
    scenario.run_steps(10_000);
    assert!(scenario.output == scenario.content);
    assert_eq!(scenario.sent_block_count, scenario.count_blocks() as usize);
    assert_eq!(scenario.step_count, scenario.count_blocks());
}

#[test]
fn silent_holders_are_bypassed_long_before_their_timeout() {
    for failure_step in [0, 1, 100, 300, 315] {
        let silent = Behavior::SilentAfter(failure_step);
        let mut scenario = Scenario::new(&[silent, silent, silent, silent, Behavior::Healthy]);
        scenario.run_steps(10_000);
        assert!(scenario.output == scenario.content);
        let idle_step_count = scenario.step_count - scenario.count_blocks();
        assert!(
            idle_step_count < 50,
            "failure at step {failure_step} cost {idle_step_count} steps"
        );
    }
}

#[test]
fn corrupt_blocks_are_reported_and_fetched_elsewhere() {
    let mut scenario = Scenario::new(&[Behavior::Corrupt, Behavior::Empty, Behavior::Healthy]);
    scenario.run_steps(10_000);
    assert!(scenario.output == scenario.content);
    assert!(scenario.report_count > 0);
}

#[test]
fn no_byte_is_delivered_if_every_copy_is_corrupt() {
    let mut scenario = Scenario::new(&[Behavior::Corrupt; 3]);
    scenario.run_steps(2_000);
    assert!(scenario.report_count > 0);
    assert!(scenario.output.is_empty());
}

#[test]
fn fetching_stops_at_the_read_ahead() {
    let mut scenario = Scenario::new(&[Behavior::Healthy; 3]);
    scenario.start_read(20);
    scenario.run_steps(1_000);
    assert_eq!(scenario.sent_block_count, 20);
    assert!(scenario.output == scenario.content[..20 * BLOCK_BYTES]);
}

#[test]
fn repeated_read_is_served_from_the_cache() {
    let mut scenario = Scenario::new(&[Behavior::Healthy; 3]);
    scenario.run_steps(10_000);
    scenario.start_read(MAX_READ_AHEAD_BLOCKS);
    scenario.run_steps(10_000);
    assert!(scenario.output == scenario.content);
    assert_eq!(scenario.sent_block_count, scenario.count_blocks() as usize);
}

#[test]
fn reduced_cache_keeps_only_the_latest_blocks() {
    let mut scenario = Scenario::new(&[Behavior::Healthy; 3]);
    scenario.scheduler.cache_mut().set_reduced(true);
    scenario.run_steps(10_000);
    assert!(scenario.output == scenario.content);
    let is_cached =
        |index| scenario.scheduler.get_block(BlockId { blob_id: BLOB_ID, index }).is_some();
    assert!(!is_cached(0) && is_cached(scenario.count_blocks() - 1));
}

#[test]
fn idle_scheduler_forgets_its_sources_and_stops_its_timer() {
    let mut scenario = Scenario::new(&[Behavior::Healthy, Behavior::SilentAfter(50)]);
    scenario.run_steps(10_000);
    for _ in 0..20 {
        if let Some(deadline) = scenario.scheduler.poll_timeout() {
            scenario.scheduler.handle_timeout(deadline);
        }
    }
    assert_eq!(scenario.scheduler.poll_timeout(), None);
    assert_eq!(scenario.scheduler.window_request_count, 0);
}

#[test]
fn failed_lookup_does_not_displace_connected_holders() {
    let mut scenario = Scenario::new(&[Behavior::Healthy; 3]);
    scenario.run_steps(10);
    let now = scenario.get_time();
    scenario.scheduler.handle_holders(now, SEGMENT_ID, Vec::new());
    scenario.scheduler.expire_unused_state(now);
    assert_eq!(scenario.scheduler.blobs[&BLOB_ID].links.len(), 3);
}

#[test]
fn stalled_streams_stay_within_the_read_ahead_and_resume() {
    let mut scenario = Scenario::new(&[Behavior::Healthy; 3]);
    let mut stream_ids = Vec::new();
    for _ in 0..20 {
        scenario.stream_id = 0;
        scenario.start_read(0);
        let (now, stream_id) = (scenario.get_time(), scenario.stream_id);
        scenario.scheduler.request_batch(now, stream_id);
        scenario.scheduler.advance_stream(now, stream_id, 0, MAX_READ_AHEAD_BLOCKS);
        scenario.run_steps(700);
        stream_ids.push((stream_id, std::mem::take(&mut scenario.output)));
    }
    assert!(scenario.scheduler.streams.is_empty(), "a stalled stream costs a block nothing");
    let streams = scenario.scheduler.idle_streams.values();
    let block_count: u64 = streams.map(Stream::count_undelivered_blocks).sum();
    assert!((1000..=1536).contains(&block_count), "the streams hold {block_count} blocks");

    let stream_id;
    (stream_id, scenario.output) = stream_ids.swap_remove(1);
    for _ in 0..100 {
        let (now, consumed_count) = (scenario.get_time(), scenario.output.len() / BLOCK_BYTES);
        scenario.scheduler.advance_stream(now, stream_id, consumed_count as u64, 64);
        scenario.scheduler.request_batch(now, stream_id);
        scenario.run_steps(1);
    }
    assert!(scenario.output == scenario.content);
}

/// Returns a scheduler that has located 6 holders for a read of `block_count` blocks, and the number
/// that it dials at once.
fn start_short_read(block_count: u32, hedge_millis: u64) -> (Scheduler, usize) {
    let mut scheduler = Scheduler::new(CHUNK_SIZE, String::new(), 1);
    scheduler.set_hedge_delay(Duration::from_millis(hedge_millis));
    let (stream_id, now) = (scheduler.open_stream(block_count.into()), BootTime::ZERO);
    let extent = Extent {
        segment_id: SEGMENT_ID,
        blob_length: u64::from(block_count) * BLOCK_BYTES as u64,
        blocks: 0..block_count,
        chunk_hashes: vec![hash_block(0, &[1])],
        capability: Capability::default(),
    };
    scheduler.push_extent(now, stream_id, extent);
    scheduler.advance_stream(now, stream_id, 0, block_count.into());
    let holders = (0..6_u16).map(|port| {
        let address = SocketAddr::from(([10, 0, 0, 1], port));
        let contact = Contact { peer_id: PeerId(port.into()), address };
        Holder { contact, zone: String::new(), held: 1 }
    });
    scheduler.handle_holders(now, SEGMENT_ID, holders.collect());
    assert!(matches!(scheduler.poll_output(), Some(Output::Locate { .. })));
    let outputs = Vec::from_iter(std::iter::from_fn(|| scheduler.poll_output()));
    assert!(outputs.iter().all(|output| matches!(output, Output::Connect(..))));
    (scheduler, outputs.len())
}

#[test]
fn short_read_dials_two_holders_for_several_blocks_unless_calls_are_slow() {
    let cases = [(2, 0), (3, 0), (3, 800)];
    let counts = cases.map(|(block_count, millis)| start_short_read(block_count, millis).1);
    assert_eq!(counts, [1, 2, 1]);
}

#[test]
fn short_read_waits_for_its_first_holder_as_long_as_the_client_waited_for_its_calls() {
    for (hedge_millis, expected_millis) in [(0, 20), (800, 800)] {
        let ((mut scheduler, dial_count), mut now) =
            (start_short_read(1, hedge_millis), BootTime::ZERO);
        assert_eq!(dial_count, 1);
        while scheduler.poll_output().is_none() {
            now += Duration::from_millis(10);
            scheduler.handle_timeout(now);
        }
        assert_eq!(now - BootTime::ZERO, Duration::from_millis(expected_millis));
    }
}
