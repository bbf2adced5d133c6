//! Scenario tests of the holder and the disk queue in virtual time.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::read::{BufferState, LoadRequest, MissingCause, ReaderMessage, SourceMessage};
use heronfs_proto::transfer::TrafficClass;
use heronfs_proto::{BLOCK_BYTES, BlobId, BootTime, ChunkSize, Hash, VolumeId};

use super::*;

const BLOB_ID: BlobId = BlobId { volume_id: VolumeId(1), epoch: 1, sequence: 1 };
const CHUNK_BYTES: u64 = 4 << 20;

/// A holder with three connections.
struct Server {
    now: BootTime,
    holder: HolderBuffers,
    sessions: Vec<(u64, Session)>,
}

impl Server {
    fn new() -> Self {
        let mut holder = HolderBuffers::new(ChunkSize::DEFAULT);
        let open_session = |_| (holder.open_connection(), Session::new(Uplink::default()));
        Self { now: BootTime::ZERO, sessions: (0..3).map(open_session).collect(), holder }
    }

    fn send_message(&mut self, index: usize, message: ReaderMessage) {
        let (id, session) = &mut self.sessions[index];
        session.handle_message(self.now, &mut self.holder.get_provider(*id), message).unwrap();
    }

    fn send_load(&mut self, index: usize, blocks: Range<u32>) {
        let request = LoadRequest { blob_id: BLOB_ID, blocks, slack_micros: 0, class: None };
        self.send_message(index, ReaderMessage::Load(request));
    }

    fn take_replies(&mut self, index: usize) -> Vec<Reply> {
        let (id, session) = &mut self.sessions[index];
        session.take_replies(self.now, &mut self.holder.get_provider(*id))
    }

    fn take_states(&mut self, index: usize) -> Vec<BufferState> {
        let get_state = |reply| match reply {
            Reply::Message(SourceMessage::Buffer { state, .. }) => Some(state),
            _ => None,
        };
        self.take_replies(index).into_iter().filter_map(get_state).collect()
    }

    /// Returns the reads that were started, and the number of those that were cancelled.
    fn take_reads(&mut self) -> (Vec<DiskRead>, usize) {
        let (mut reads, mut cancelled_count) = (Vec::new(), 0);
        while let Some(output) = self.holder.poll_output() {
            match output {
                HolderOutput::Read(read) => reads.push(read),
                HolderOutput::CancelRead(_) => cancelled_count += 1,
                _ => {}
            }
        }
        (reads, cancelled_count)
    }

    fn finish_reads(&mut self) -> usize {
        let (reads, _) = self.take_reads();
        for read in &reads {
            let data = vec![0; read.leaves.len() * BLOCK_BYTES].into();
            let blocks = LoadedBlocks::new(data, CHUNK_BYTES as u32, vec![Hash([0; 32]); 64]);
            self.holder.handle_read(self.now, read.id, Some(blocks));
        }
        reads.len()
    }
}

#[test]
fn connections_share_one_read_of_a_chunk() {
    let mut server = Server::new();
    server.send_load(0, 66..128);
    server.send_load(1, 64..128);
    assert_eq!(server.finish_reads(), 1);
    server.send_load(2, 70..71);
    assert_eq!(server.finish_reads(), 0);
    for index in 0..3 {
        assert!(matches!(server.take_states(index)[..], [BufferState::Loaded { .. }]));
        server.send_message(index, ReaderMessage::Get { blob_id: BLOB_ID, blocks: 70..71 });
        assert!(matches!(server.take_replies(index)[..], [Reply::Block(..)]));
    }
}

#[test]
fn short_range_stays_short_and_its_request_never_waits_for_the_disk() {
    let mut server = Server::new();
    server.send_load(0, 70..74);
    server.send_message(0, ReaderMessage::Get { blob_id: BLOB_ID, blocks: 70..71 });
    let (reads, _) = server.take_reads();
    assert_eq!(reads[0].leaves, 6..10);
    assert!(server.take_replies(0).is_empty());
    server.holder.handle_queued(server.now, reads[0].id, Duration::from_secs(1));
    assert!(matches!(
        server.take_replies(0).pop(),
        Some(Reply::Message(SourceMessage::Missing { cause: MissingCause::NotLoaded, .. }))
    ));
}

#[test]
fn read_is_cancelled_with_its_last_reservation() {
    let mut server = Server::new();
    (0..2).for_each(|index| server.send_load(index, 0..64));
    server.send_message(0, ReaderMessage::Unload { blob_id: BLOB_ID, blocks: 0..64 });
    assert_eq!(server.take_reads().1, 0);
    server.send_message(1, ReaderMessage::Close(BLOB_ID));
    assert_eq!(server.take_reads().1, 1);
}

#[test]
fn full_memory_refuses_loads_until_a_reservation_is_unused() {
    let mut server = Server::new();
    (0..64).for_each(|index| server.send_load(0, index * 64..(index + 1) * 64));
    assert_eq!(server.finish_reads(), 64);
    server.take_states(0);
    server.send_load(1, 6400..6464);
    assert_eq!(server.take_states(1), [BufferState::Refused]);

    server.now += Duration::from_secs(2);
    server.send_load(1, 6400..6464);
    assert_eq!(server.finish_reads(), 1);
    assert_eq!(server.take_states(0), [BufferState::Refused]);

    server.holder.handle_timeout(server.now + Duration::from_secs(16));
    assert_eq!(server.holder.poll_timeout(), None, "an idle holder keeps no buffer");
}

#[derive(Debug)]
struct EvictedPages;

impl CachedBlocks for EvictedPages {
    fn read_block(&self, _leaf_index: u32) -> Option<bytes::Bytes> {
        None
    }
}

#[test]
fn chunk_that_has_left_the_page_cache_is_read_again() {
    let mut server = Server::new();
    server.send_load(0, 0..64);
    let id = server.take_reads().0[0].id;
    let tree = heronfs_proto::hash_tree::ChunkTree::new(vec![Hash([0; 32]); 64]);
    let blocks = LoadedBlocks::from_page_cache(EvictedPages, 4 << 20, tree);
    server.holder.handle_read(server.now, id, Some(blocks));
    server.send_message(0, ReaderMessage::Get { blob_id: BLOB_ID, blocks: 0..1 });
    assert!(matches!(
        server.take_replies(0).pop(),
        Some(Reply::Message(SourceMessage::Missing { cause: MissingCause::NotLoaded, .. }))
    ));
    server.send_load(0, 0..64);
    assert_eq!(server.finish_reads(), 1);
}

#[test]
fn invalid_ranges_are_refused() {
    let mut server = Server::new();
    for blocks in [5..5, 60..70, u32::MAX - 1..u32::MAX] {
        server.send_load(0, blocks);
        assert_eq!(server.take_states(0), [BufferState::Refused]);
    }
    assert_eq!(server.finish_reads(), 0);
}

fn build_read(class: DiskClass) -> DiskJob {
    DiskJob { class, byte_count: CHUNK_BYTES, is_write: false }
}

#[test]
fn disk_reads_one_chunk_at_a_time_by_deadline() {
    let (mut queue, start) = (DiskQueue::default(), BootTime::ZERO);
    let now = start + Duration::from_secs(11);
    let old_scrub = queue.submit_job(start, build_read(DiskClass::Idle));
    let [scrub, repair, prefetch, urgent] = [
        DiskClass::Idle,
        DiskClass::Replication(TrafficClass::Repair),
        DiskClass::Reader(Duration::from_millis(500)),
        DiskClass::Reader(Duration::ZERO),
    ]
    .map(|class| queue.submit_job(now, build_read(class)));
    for expected in [old_scrub, urgent, prefetch, repair, scrub] {
        assert_eq!([queue.poll_start(now), queue.poll_start(now)], [Some(expected), None]);
        queue.finish_job(now, expected);
    }
}

#[test]
fn stalled_read_shows_in_the_status_and_delays_no_upload() {
    let (mut queue, start) = (DiskQueue::default(), BootTime::ZERO + Duration::from_secs(1));
    let class = DiskClass::Reader(Duration::ZERO);
    let [first, _] = [0, 1].map(|_| queue.submit_job(start, build_read(class)));
    assert_eq!(queue.poll_start(start), Some(first));
    let now = start + Duration::from_secs(3);
    assert_eq!(queue.get_status(now, class, CHUNK_BYTES).queue_delay, Duration::from_secs(3));
    let upload = queue.submit_job(now, DiskJob { is_write: true, ..build_read(DiskClass::Upload) });
    assert_eq!(queue.poll_start(now), Some(upload));
}

#[test]
fn backlog_of_uploads_delays_no_read() {
    let (mut queue, now) = (DiskQueue::default(), BootTime::ZERO);
    for _ in 0..64 {
        queue.submit_job(now, DiskJob { is_write: true, ..build_read(DiskClass::Upload) });
    }
    assert!(std::iter::from_fn(|| queue.poll_start(now)).count() < 64);
    let read = queue.submit_job(now, build_read(DiskClass::Reader(Duration::ZERO)));
    assert_eq!(queue.poll_start(now), Some(read));
}

#[test]
fn repair_write_behind_a_backlog_of_uploads_delays_no_read_and_starts_at_its_deadline() {
    let (mut queue, start) = (DiskQueue::default(), BootTime::ZERO);
    for _ in 0..64 {
        queue.submit_job(start, DiskJob { is_write: true, ..build_read(DiskClass::Upload) });
    }
    while queue.poll_start(start).is_some() {}
    let class = DiskClass::Replication(TrafficClass::Repair);
    let write = queue.submit_job(start, DiskJob { is_write: true, ..build_read(class) });
    let now = start + Duration::from_millis(500);
    let read = queue.submit_job(now, build_read(DiskClass::Reader(Duration::from_secs(1))));
    assert_eq!([queue.poll_start(now), queue.poll_start(now)], [Some(read), None]);
    assert_eq!(queue.poll_start(start + Duration::from_secs(1)), Some(write));
}
