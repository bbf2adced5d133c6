//! Many jobs on one scheduler, with outages, a slow link and a cache that evicts.
//!
//! A job fails as the client does: after [`JOB_TIMEOUT`] without blocks or a report of progress.

use std::cell::Cell;
use std::ops::Range;

use heronfs_proto::CHUNKS_PER_SEGMENT;
use rand::RngExt;

use super::*;
use crate::block_set::BlockSet;
use crate::subscription::{BitmapWord, Subscription};

thread_local! {
    /// The calls of `Scheduler::choose_holder`, whose time dominates an assignment.
    pub(in crate::scheduler) static CHOICE_COUNT: Cell<usize> = const { Cell::new(0) };
}

const JOB_TIMEOUT: Duration = Duration::from_secs(10);
const TICK: Duration = Duration::from_millis(10);
const HOLDER_PORTS: Range<u16> = 1..4;
const CACHE_PORT: u16 = 9;
const BLOB_BLOCKS: u32 = 4096;
static DATA: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

#[derive(Default)]
struct Job {
    remaining_count: u64,
    consumed_count: u64,
    progress_at: BootTime,
}

/// The cache of another host in the reader's zone, which loads chunks from its disk.
#[derive(Default)]
struct Cache {
    source_id: Option<SourceId>,
    /// The subscription and the resident blocks of each blob.
    blobs: BTreeMap<BlobId, (Subscription, BlockSet)>,
}

struct Model {
    scheduler: Scheduler,
    now: BootTime,
    /// The time that the reader's link needs for one block.
    block_time: Duration,
    link_free_at: BootTime,
    are_holders_on: bool,
    cache: Option<Cache>,
    /// Blocks of the first blob that the holders do not list, and that they list but have corrupt.
    lost_blocks: Range<u32>,
    corrupt_blocks: Range<u32>,
    /// A lookup with this retry count finds `lost_blocks`.
    revealing_retry_count: Option<u32>,
    ports: BTreeMap<SourceId, u16>,
    requests: VecDeque<(SourceId, BlockId, BootTime)>,
    jobs: BTreeMap<StreamId, Job>,
    failure_times: Vec<Duration>,
}

fn get_blob_id(sequence: u64) -> BlobId {
    BlobId { sequence, ..BLOB_ID }
}

fn get_address(port: u16) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, 1], port))
}

impl Model {
    fn new(chunk_size: ChunkSize, block_millis: u64, has_cache: bool) -> Self {
        Self {
            scheduler: Scheduler::new(chunk_size, "reader".to_owned(), 1),
            now: BootTime::ZERO,
            block_time: Duration::from_millis(block_millis),
            link_free_at: BootTime::ZERO,
            are_holders_on: true,
            cache: has_cache.then(Cache::default),
            lost_blocks: 0..0,
            corrupt_blocks: 0..0,
            revealing_retry_count: None,
            ports: BTreeMap::new(),
            requests: VecDeque::new(),
            jobs: BTreeMap::new(),
            failure_times: Vec::new(),
        }
    }

    fn start_job(&mut self, blob_sequence: u64, blocks: Range<u32>) {
        let (now, remaining_count) = (self.now, blocks.len() as u64);
        let stream_id = self.scheduler.open_stream(remaining_count);
        let segment_blocks = self.scheduler.chunk_size.block_count() * CHUNKS_PER_SEGMENT;
        for index in blocks.start / segment_blocks..blocks.end.div_ceil(segment_blocks) {
            let start = index * segment_blocks;
            let extent = Extent {
                segment_id: SegmentId { blob_id: get_blob_id(blob_sequence), index },
                blob_length: u64::from(BLOB_BLOCKS) * BLOCK_BYTES as u64,
                blocks: blocks.start.max(start)..blocks.end.min(start + segment_blocks),
                chunk_hashes: vec![hash_block(0, &[1]); CHUNKS_PER_SEGMENT as usize],
                capability: Capability::default(),
            };
            self.scheduler.push_extent(now, stream_id, extent);
        }
        self.scheduler.advance_stream(now, stream_id, 0, MAX_READ_AHEAD_BLOCKS);
        self.jobs.insert(stream_id, Job { remaining_count, progress_at: now, ..Job::default() });
    }

    fn list_holders(&self, segment_id: SegmentId) -> Vec<Holder> {
        let is_lost = |bit: &u32| {
            let index = (segment_id.index * CHUNKS_PER_SEGMENT + bit)
                * self.scheduler.chunk_size.block_count();
            segment_id.blob_id == get_blob_id(0) && self.lost_blocks.contains(&index)
        };
        let held = !(0..CHUNKS_PER_SEGMENT).filter(is_lost).fold(0, |bits, bit| bits | 1 << bit);
        let describe_holder = |port: u16| {
            let contact = Contact { peer_id: PeerId(port.into()), address: get_address(port) };
            Holder { contact, zone: "holders".to_owned(), held }
        };
        HOLDER_PORTS.filter(|_| self.are_holders_on).map(describe_holder).collect()
    }

    fn stop_holders(&mut self) {
        self.are_holders_on = false;
        for (source_id, _) in self.ports.clone().into_iter().filter(|it| it.1 != CACHE_PORT) {
            self.scheduler.handle_disconnected(self.now, source_id);
        }
    }

    fn evict_cache(&mut self) {
        for (_, resident) in self.cache.iter_mut().flat_map(|cache| cache.blobs.values_mut()) {
            *resident = BlockSet::default();
        }
    }

    fn handle_holder_message(&mut self, source_id: SourceId, message: ReaderMessage) {
        let replies = match message {
            ReaderMessage::Join { blob_id, .. } => {
                let (address, zone) = (get_address(CACHE_PORT), "reader".to_owned());
                let cache =
                    self.cache.as_ref().map(|_| SharingReader { address, zone, is_cache: true });
                let referral = SourceMessage::Readers { blob_id, readers: Vec::from_iter(cache) };
                vec![SourceMessage::Status(Default::default()), referral]
            }
            ReaderMessage::Load(LoadRequest { blob_id, blocks, .. }) => {
                let state =
                    BufferState::Loaded { chunk_hash: hash_block(0, &[1]), chunk_length: 1 };
                vec![SourceMessage::Buffer { blob_id, blocks, state }]
            }
            _ => Vec::new(),
        };
        replies.into_iter().for_each(|it| self.scheduler.handle_message(self.now, source_id, it));
    }

    fn handle_cache_message(&mut self, source_id: SourceId, message: ReaderMessage) {
        let cache = self.cache.as_mut().expect("the cache was referred");
        if cache.source_id.replace(source_id) != Some(source_id) {
            cache.blobs.clear();
        }
        match message {
            ReaderMessage::Subscribe { blob_id, position, further_word_indexes } => {
                cache
                    .blobs
                    .entry(blob_id)
                    .or_default()
                    .0
                    .select_words(position, &further_word_indexes);
            }
            ReaderMessage::Load(LoadRequest { blob_id, blocks, .. }) => {
                cache.blobs.entry(blob_id).or_default().1.set_range(blocks, true);
            }
            ReaderMessage::Close(blob_id) => drop(cache.blobs.remove(&blob_id)),
            _ => {}
        }
    }

    /// The cache stores the second half of each blob.
    fn advertise_cache(&mut self) {
        let Some(Cache { source_id: Some(source_id), blobs }) = &mut self.cache else { return };
        for (&blob_id, (subscription, resident)) in blobs {
            let read_bitmap = |words: &mut [BitmapWord]| {
                for word in words {
                    word.available = resident.get_word(word.index);
                    word.stored = if word.index >= 32 { u64::MAX } else { 0 };
                }
            };
            for message in subscription.take_messages(blob_id, false, read_bitmap) {
                self.scheduler.handle_message(self.now, *source_id, message);
            }
        }
    }

    fn apply_output(&mut self, output: Output) {
        let now = self.now;
        match output {
            Output::Locate { segment_id, retry_count, .. } => {
                if self.revealing_retry_count.is_some_and(|count| retry_count >= count) {
                    self.lost_blocks = 0..0;
                }
                self.scheduler.handle_holders(now, segment_id, self.list_holders(segment_id));
            }
            Output::Connect(source_id, target) => {
                self.ports.insert(source_id, target.address.port());
                match self.are_holders_on {
                    true => self.scheduler.handle_connected(now, source_id, false),
                    false => self.scheduler.handle_disconnected(now, source_id),
                }
            }
            Output::Disconnect(source_id) => self.requests.retain(|it| it.0 != source_id),
            Output::Send(source_id, ReaderMessage::Get { blob_id, blocks }) => {
                self.requests
                    .extend(blocks.map(|index| (source_id, BlockId { blob_id, index }, now)));
            }
            Output::Send(source_id, message) if self.ports[&source_id] == CACHE_PORT => {
                self.handle_cache_message(source_id, message);
            }
            Output::Send(source_id, message) => self.handle_holder_message(source_id, message),
            Output::Deliver(stream_id, batch) => {
                let Some(job) = self.jobs.get_mut(&stream_id) else { return };
                job.progress_at = now;
                job.remaining_count -= batch.len() as u64;
                job.consumed_count += batch.len() as u64;
                self.scheduler.advance_stream(
                    now,
                    stream_id,
                    job.consumed_count,
                    MAX_READ_AHEAD_BLOCKS,
                );
            }
            Output::Progress(stream_id) => {
                self.jobs.entry(stream_id).and_modify(|job| job.progress_at = now);
            }
        }
    }

    fn apply_outputs(&mut self) {
        while let Some(output) = self.scheduler.poll_output() {
            self.apply_output(output);
        }
    }

    fn answer_request(&mut self, source_id: SourceId, block_id: BlockId, sent_at: BootTime) {
        let (now, BlockId { blob_id, index }) = (self.now, block_id);
        let cached = self.cache.as_ref().and_then(|cache| cache.blobs.get(&blob_id));
        if self.ports[&source_id] == CACHE_PORT && !cached.is_some_and(|it| it.1.contains(index)) {
            let (block_index, cause) = (index, MissingCause::NotLoaded);
            let reply = SourceMessage::Missing { blob_id, block_index, cause };
            return self.scheduler.handle_message(now, source_id, reply);
        }
        self.link_free_at = self.link_free_at.max(sent_at) + self.block_time;
        let block = Block { data: Bytes::from_static(&DATA), leaf_count: 64, proof: Vec::new() };
        let (header, data) = block.into_frame(block_id, sent_at, sent_at, 0);
        let is_corrupt = blob_id == get_blob_id(0) && self.corrupt_blocks.contains(&index);
        let block_hash = hash_block(0, &[1]);
        let chunk_hash = (!is_corrupt).then_some(block_hash);
        let received =
            ReceivedBlock { header, header_received_at: now, data, block_hash, chunk_hash };
        self.scheduler.handle_block(now, source_id, received);
    }

    fn run_tick(&mut self) {
        self.now += TICK;
        self.advertise_cache();
        self.apply_outputs();
        while let Some(&(source_id, block_id, sent_at)) = self.requests.front()
            && self.link_free_at.max(sent_at) + self.block_time <= self.now
        {
            self.requests.pop_front();
            self.answer_request(source_id, block_id, sent_at);
            self.apply_outputs();
        }
        if self.scheduler.poll_timeout().is_some_and(|deadline| deadline <= self.now) {
            self.scheduler.handle_timeout(self.now);
            self.apply_outputs();
        }
        let is_over = |_: &_, job: &mut Job| {
            job.remaining_count == 0 || self.now - job.progress_at > JOB_TIMEOUT
        };
        for (stream_id, job) in self.jobs.extract_if(.., is_over) {
            self.scheduler.close_stream(stream_id);
            self.failure_times.extend((job.remaining_count > 0).then(|| self.now - BootTime::ZERO));
        }
    }

    fn run_for(&mut self, millis: u64) {
        let end = self.now + Duration::from_millis(millis);
        while self.now < end {
            self.run_tick();
        }
    }

    /// Runs until every job has ended, and checks that none has failed.
    #[track_caller]
    fn finish_jobs(&mut self) {
        while !self.jobs.is_empty() {
            assert!(self.now - BootTime::ZERO < Duration::from_secs(3600), "a job hangs");
            self.run_tick();
        }
        assert!(self.failure_times.is_empty(), "jobs failed at {:?}", self.failure_times);
    }
}

#[test]
fn arriving_jobs_do_not_postpone_the_lookup_after_an_outage() {
    let mut model = Model::new(CHUNK_SIZE, 2, false);
    model.stop_holders();
    for job_index in 0..400 {
        model.are_holders_on = job_index >= 100;
        model.start_job(0, job_index * 2..job_index * 2 + 2);
        model.run_for(50);
    }
    model.finish_jobs();
}

#[test]
fn chunks_that_a_cache_evicts_after_their_load_are_assigned_again() {
    let mut model = Model::new(CHUNK_SIZE, 5, true);
    (0..4).for_each(|blob_sequence| model.start_job(blob_sequence, 2048..3072));
    for _ in 0..10 {
        model.run_for(500);
        model.evict_cache();
    }
    model.finish_jobs();
}

#[test]
fn job_continues_when_a_second_one_moves_the_subscription_of_its_blob() {
    let mut model = Model::new(CHUNK_SIZE, 20, true);
    model.start_job(0, 2048..BLOB_BLOCKS);
    model.run_for(15_000);
    model.start_job(0, 0..700);
    model.finish_jobs();
}

#[test]
fn jobs_that_queue_for_a_slow_link_do_not_time_out() {
    let mut model = Model::new(CHUNK_SIZE, 200, false);
    (0..128).for_each(|blob_sequence| model.start_job(blob_sequence, 0..4));
    model.finish_jobs();
}

#[test]
fn read_of_a_lost_or_corrupt_chunk_fails_in_time_beside_healthy_jobs() {
    for (lost_blocks, corrupt_blocks, job_end) in [(0..64, 0..0, 1024), (0..0, 0..1, 1)] {
        let mut model = Model { lost_blocks, corrupt_blocks, ..Model::new(CHUNK_SIZE, 20, false) };
        model.start_job(0, 0..job_end);
        model.start_job(1, 0..BLOB_BLOCKS);
        model.run_for(JOB_TIMEOUT.as_millis() as u64 + 1000);
        assert_eq!((model.failure_times.len(), model.jobs.len()), (1, 1));
    }
}

#[test]
fn lookups_become_more_thorough_while_the_listed_holders_lack_the_awaited_chunk() {
    let model = Model::new(CHUNK_SIZE, 20, false);
    let mut model = Model { lost_blocks: 0..64, revealing_retry_count: Some(4), ..model };
    model.start_job(0, 0..1024);
    model.start_job(0, 1024..BLOB_BLOCKS);
    model.finish_jobs();
}

#[test]
fn stream_is_unreachable_only_while_it_has_no_reachable_source() {
    let mut model = Model::new(CHUNK_SIZE, 3000, false);
    model.start_job(0, 0..4);
    let stream_id = *model.jobs.keys().next().unwrap();
    model.run_for(2000);
    assert!(!model.scheduler.is_unreachable(stream_id));
    model.stop_holders();
    assert!(model.scheduler.is_unreachable(stream_id));
}

#[test]
fn source_that_sends_parts_of_a_block_is_not_disconnected() {
    let mut model = Model::new(CHUNK_SIZE, 8000, false);
    model.start_job(0, 0..1);
    for _ in 0..7 {
        model.run_for(1000);
        let (source_id, ..) = model.requests[0];
        model.scheduler.handle_partial_block(model.now, source_id);
    }
    model.finish_jobs();
}

#[test]
fn buffer_messages_of_small_chunks_cost_few_choices_of_a_holder() {
    let mut model = Model::new(ChunkSize::MIN, 2, false);
    model.lost_blocks = 0..BLOB_BLOCKS;
    model.start_job(0, 0..1024);
    model.apply_outputs();
    let (&source_id, _) = model.ports.first_key_value().unwrap();
    CHOICE_COUNT.set(0);
    for index in 2000..2100 {
        let (blob_id, blocks, state) = (get_blob_id(0), index..index + 1, BufferState::Evicted);
        let message = SourceMessage::Buffer { blob_id, blocks, state };
        model.scheduler.handle_message(model.now, source_id, message);
    }
    model.apply_outputs();
    assert!((1..=16).contains(&CHOICE_COUNT.get()), "{} choices", CHOICE_COUNT.get());
}

#[test]
fn no_job_fails_under_random_arrivals_evictions_and_short_outages() {
    for seed in 0..8 {
        println!("seed {seed}");
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut model = Model::new(CHUNK_SIZE, [2, 10, 50, 200][seed as usize % 4], true);
        for _ in 0..40 {
            match rng.random_range(0..10) {
                0..5 => {
                    let (start, length) = (rng.random_range(0..3584), 1 << rng.random_range(0..9));
                    model.start_job(rng.random_range(0..2), start..start + length);
                }
                5..9 => model.evict_cache(),
                _ => {
                    model.stop_holders();
                    model.run_for(rng.random_range(0..2000));
                    model.are_holders_on = true;
                    model.run_for(5000);
                }
            }
            model.run_for(rng.random_range(0..1000));
        }
        model.finish_jobs();
    }
}
