//! Uploads through real TLS connections to holders that store in memory and fail on request.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use heronfs_net::{
    ConnectionKind, ConnectionReader, ConnectionWriter, Network, NewCluster, create_cluster,
};
use heronfs_proto::hash_tree::hash_blocks;
use heronfs_proto::transfer::{
    ChunkDigest, ChunkHeader, Contention, CopyState, HolderEvent, StreamId, UploadFailure,
    UploadFrame, UploadReply,
};
use heronfs_proto::{
    AvailabilityTier, BLOCK_BYTES, BlobId, Capability, ChunkId, ChunkSize, ClusterParameters,
    Contact, Identity, Role, VolumeId,
};
use heronfs_transfer::{
    BlockTraffic, Bundler, Chain, ChunkSink, OutgoingChunk, UploadError, UploadServer, Uploader,
    Window,
};
use tokio::io::AsyncWriteExt;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

const CHUNK_BYTES: usize = 8 * BLOCK_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Behavior {
    Healthy,
    /// Completes the handshake and then neither reads nor writes.
    Silent,
    /// Like `Silent` for this many milliseconds after its start, and then healthy.
    Paused(u64),
    /// Refuses this many chunks as `Busy`, and is then healthy.
    Busy(usize),
    /// Closes every connection after the third block.
    CrashesInMidChunk,
    /// Sends heartbeats and reads no block.
    StalledLink,
    /// Reads each block 200 ms late.
    SlowLink,
    /// Forwards, and never finishes its fsync.
    StalledDisk,
    /// Each fsync takes 500 ms.
    SlowDisk,
    Full,
    /// Reports contention, and is otherwise healthy.
    Contended,
    /// Reports contention with the first block, and reads no other.
    ContendedAndStalled,
    /// Reports contention with the first block, and reads each other one this many milliseconds late.
    ContendedAndDelayed(u64),
}

struct MemorySink {
    behavior: Behavior,
    chunks: Mutex<BTreeMap<ChunkId, Vec<u8>>>,
    block_count: AtomicUsize,
    chunk_count: AtomicUsize,
    bytes_from_writer: AtomicUsize,
    headers: Mutex<Vec<ChunkHeader>>,
    connection_count: AtomicUsize,
    crash: Notify,
    connection_end: Notify,
}

impl ChunkSink for MemorySink {
    fn is_authorized(&self, sender: &Identity, header: &ChunkHeader) -> bool {
        if sender.role == Role::Admin {
            self.bytes_from_writer.fetch_add(header.digest.length as usize, Ordering::Relaxed);
        }
        self.headers.lock().unwrap().push(header.clone());
        sender.role != Role::User
    }

    async fn store_chunk(
        &self,
        header: &ChunkHeader,
        _is_from_writer: bool,
        blocks: impl Future<Output = Option<Vec<Bytes>>> + Send,
    ) -> Result<(), UploadFailure> {
        if self.behavior == Behavior::Full {
            return Err(UploadFailure::NoSpace);
        }
        if let Behavior::Busy(count) = self.behavior
            && self.chunk_count.fetch_add(1, Ordering::Relaxed) < count
        {
            return Err(UploadFailure::Busy);
        }
        let blocks = blocks.await.ok_or(UploadFailure::Unreachable)?;
        if self.behavior == Behavior::StalledDisk {
            std::future::pending::<()>().await;
        }
        if self.behavior == Behavior::SlowDisk {
            tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        }
        let mut remainder = Bytes::from(blocks.concat());
        for (chunk_id, length) in header.list_chunks() {
            self.chunks
                .lock()
                .unwrap()
                .insert(chunk_id, remainder.split_to(length as usize).into());
        }
        Ok(())
    }

    async fn wait_for_bandwidth(&self, _byte_count: usize) {
        let block_index = self.block_count.fetch_add(1, Ordering::Relaxed);
        match self.behavior {
            Behavior::CrashesInMidChunk if block_index >= 3 => self.crash.notify_one(),
            Behavior::StalledLink => {}
            Behavior::SlowLink => {
                return tokio::time::sleep(std::time::Duration::from_millis(200)).await;
            }
            Behavior::ContendedAndStalled if block_index >= 1 => {}
            Behavior::ContendedAndDelayed(delay_ms) if block_index >= 1 => {
                return tokio::time::sleep(std::time::Duration::from_millis(delay_ms)).await;
            }
            _ => return,
        }
        std::future::pending().await
    }

    fn measure_contention(&self, _traffic: BlockTraffic) -> Option<Contention> {
        self.get_other_traffic()
    }

    fn get_other_traffic(&self) -> Option<Contention> {
        matches!(
            self.behavior,
            Behavior::Contended | Behavior::ContendedAndStalled | Behavior::ContendedAndDelayed(_)
        )
        .then_some(Contention::Download)
    }
}

struct TestHolder {
    contact: Contact,
    sink: Arc<MemorySink>,
    _task: AbortOnDropHandle<()>,
}

fn start_holder(cluster: &NewCluster, behavior: Behavior) -> TestHolder {
    let network = Network::new(&cluster.peer).unwrap();
    let mut listener = network.listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let contact = Contact { peer_id: network.identity().key_id, address: listener.local_address() };
    let sink = Arc::new(MemorySink {
        behavior,
        chunks: Mutex::default(),
        block_count: 0.into(),
        chunk_count: 0.into(),
        bytes_from_writer: 0.into(),
        headers: Mutex::default(),
        connection_count: 0.into(),
        crash: Notify::new(),
        connection_end: Notify::new(),
    });
    let (server, shared_sink) = (Arc::new(UploadServer::new(network, sink.clone())), sink.clone());
    let task = tokio::spawn(async move {
        let (mut sessions, start) = (JoinSet::new(), tokio::time::Instant::now());
        loop {
            let connection = tokio::select! {
                connection = listener.accept() => connection,
                () = shared_sink.crash.notified() => return,
            };
            shared_sink.connection_count.fetch_add(1, Ordering::Relaxed);
            let (server, sink) = (server.clone(), shared_sink.clone());
            sessions.spawn(async move {
                if behavior == Behavior::Silent {
                    std::future::pending::<()>().await;
                }
                if let Behavior::Paused(duration_ms) = behavior {
                    tokio::time::sleep_until(start + std::time::Duration::from_millis(duration_ms))
                        .await;
                }
                let _ = server.serve_connection(connection).await;
                sink.connection_end.notify_one();
            });
        }
    });
    TestHolder { contact, sink, _task: AbortOnDropHandle::new(task) }
}

struct Fixture {
    cluster: NewCluster,
    holders: Vec<TestHolder>,
    chain: Chain,
    uploader: Uploader,
}

fn get_chunk_size() -> ChunkSize {
    ChunkSize::try_from(CHUNK_BYTES as u64).unwrap()
}

fn build_chunk(index: u32, length: usize) -> OutgoingChunk {
    let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 1 };
    let data: Bytes = (0..length).map(|offset| (offset / 7) as u8 ^ index as u8).collect();
    let block_hashes = hash_blocks(get_chunk_size(), index, &data);
    OutgoingChunk {
        chunk_id: ChunkId { blob_id, index },
        data,
        block_hashes,
        capability: Default::default(),
    }
}

impl Fixture {
    /// Starts `holder_count` holders, healthy except for `faults`, of which 6 receive each chunk.
    fn start(holder_count: usize, faults: &[(usize, Behavior)]) -> Self {
        let parameters = ClusterParameters { chunk_size: get_chunk_size(), target_copies: 6 };
        let cluster = create_cluster(parameters).unwrap();
        let faults: BTreeMap<_, _> = faults.iter().copied().collect();
        let holders: Vec<_> = (0..holder_count)
            .map(|index| start_holder(&cluster, *faults.get(&index).unwrap_or(&Behavior::Healthy)))
            .collect();
        let chain = Chain::new(holders.iter().map(|holder| holder.contact).collect(), 6);
        let uploader = Uploader::new(Network::new(&cluster.admin).unwrap());
        Self { cluster, holders, chain, uploader }
    }

    /// Returns a new chain in which the holders at `indexes` are always on.
    fn build_tiered_chain(&self, indexes: &[usize]) -> Chain {
        let get_tier =
            |&it: &usize| (self.holders[it].contact.peer_id, AvailabilityTier::ALWAYS_ON);
        let contacts = self.holders.iter().map(|holder| holder.contact).collect();
        Chain::new(contacts, 6).with_tiers(indexes.iter().map(get_tier).collect())
    }

    /// Uploads a chunk, checks that each reported holder has it, and returns their indexes.
    async fn upload_chunk(&self, index: u32, length: usize) -> Result<Vec<usize>, UploadError> {
        let chunk = build_chunk(index, length);
        let stored = self.uploader.upload_chunk(&self.chain, chunk.clone()).await?;
        let holders = self.holders.iter().enumerate();
        let reported = holders.filter(|(_, holder)| stored.contains(&holder.contact));
        let check_copy = |(holder_index, holder): (usize, &TestHolder)| {
            assert!(holder.sink.chunks.lock().unwrap()[&chunk.chunk_id] == chunk.data);
            holder_index
        };
        Ok(reported.map(check_copy).collect())
    }

    fn sum_counter(&self, get_counter: impl Fn(&MemorySink) -> &AtomicUsize) -> usize {
        self.holders.iter().map(|holder| get_counter(&holder.sink).load(Ordering::Relaxed)).sum()
    }
}

#[tokio::test]
async fn best_six_candidates_store_a_chunk_that_is_sent_once_unless_it_is_a_lone_block() {
    let fixture = Fixture::start(8, &[]);
    let cases =
        [(1, 6), (BLOCK_BYTES - 1, 6), (BLOCK_BYTES, 6), (BLOCK_BYTES + 1, 1), (CHUNK_BYTES, 1)];
    let mut expected_bytes = 0;
    for ((length, send_count), index) in cases.into_iter().zip(0..) {
        assert_eq!(fixture.upload_chunk(index, length).await.unwrap(), [0, 1, 2, 3, 4, 5]);
        expected_bytes += length * send_count;
        assert_eq!(fixture.sum_counter(|sink| &sink.bytes_from_writer), expected_bytes);
    }
    // Only the first of several blocks finds the uplink idle.
    let uploads = (10..20).map(|index| fixture.upload_chunk(index, BLOCK_BYTES));
    futures::future::try_join_all(uploads).await.unwrap();
    expected_bytes += (6 + 9) * BLOCK_BYTES;
    assert_eq!(fixture.sum_counter(|sink| &sink.bytes_from_writer), expected_bytes);
}

#[tokio::test]
async fn only_an_upload_without_a_forwarder_has_the_time_of_its_direct_replies() {
    let fixture = Fixture::start(6, &[]);
    for (index, length, is_direct) in [(0, BLOCK_BYTES, true), (1, BLOCK_BYTES + 1, false)] {
        let upload =
            fixture.uploader.upload_queued_chunk(&fixture.chain, build_chunk(index, length), None);
        assert_eq!(upload.await.unwrap().directly_sent_at.is_some(), is_direct);
    }
}

#[tokio::test]
async fn holder_of_a_direct_upload_cannot_report_the_copies_of_others() {
    let fixture = Fixture::start(2, &[(0, Behavior::Silent), (1, Behavior::Silent)]);
    let network = Network::new(&fixture.cluster.peer).unwrap();
    let mut listener = network.listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let own = Contact { peer_id: network.identity().key_id, address: listener.local_address() };
    let contacts = vec![own, fixture.holders[0].contact, fixture.holders[1].contact];
    let report_all_copies = async {
        let (mut reader, mut writer) = listener.accept().await.into_split();
        let UploadFrame::Begin(id, _) = reader.read_frame().await.unwrap() else { panic!() };
        for &Contact { peer_id, .. } in &contacts {
            let event = HolderEvent { peer_id, state: CopyState::Stored };
            writer.write_frame(&UploadReply::Event(id, event)).await.unwrap();
        }
        writer.write_frame(&UploadReply::End(id)).await.unwrap();
        (reader, writer)
    };
    let chain = Chain::new(contacts.clone(), 3);
    let upload = fixture.uploader.upload_chunk(&chain, build_chunk(0, 10));
    let (result, _connection) = tokio::join!(upload, report_all_copies);
    assert!(
        matches!(result, Err(UploadError::TooFewHolders { stored_count: 1, .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn small_chunks_share_connections() {
    let fixture = Fixture::start(6, &[]);
    let uploads = stream::iter(0..1000).map(|index| fixture.upload_chunk(index, 100));
    let results: Vec<_> = uploads.buffer_unordered(100).try_collect().await.unwrap();
    assert_eq!(results.len(), 1000);
    let max_connection_count = 6 + 6 * 5;
    assert!(fixture.sum_counter(|sink| &sink.connection_count) <= max_connection_count);
}

/// Returns the only chunk of the packed blob with the sequence `number`.
fn build_packed_chunk(number: u64, length: usize) -> OutgoingChunk {
    let mut chunk = build_chunk(number as u32, length);
    chunk.chunk_id.blob_id.sequence = BlobId::PACK_MARK | number;
    chunk.chunk_id.index = 0;
    OutgoingChunk { block_hashes: hash_blocks(get_chunk_size(), 0, &chunk.data), ..chunk }
}

impl Fixture {
    /// Uploads `chunks` concurrently, and checks that each reported holder has its chunk.
    async fn upload_packed_chunks(
        &self,
        chunks: impl Iterator<Item = OutgoingChunk>,
    ) -> Vec<Result<usize, UploadError>> {
        let bundler = Bundler::new(self.uploader.clone(), get_chunk_size());
        let uploads = chunks.map(async |chunk| {
            let stored = bundler.upload_chunk(&self.chain, chunk.clone()).await?.holders;
            for holder in self.holders.iter().filter(|holder| stored.contains(&holder.contact)) {
                assert!(holder.sink.chunks.lock().unwrap()[&chunk.chunk_id] == chunk.data);
            }
            Ok(stored.len())
        });
        futures::future::join_all(uploads).await
    }
}

#[tokio::test]
async fn concurrent_chunks_of_a_pack_share_uploads_up_to_the_chunk_size() {
    for (max_length, max_upload_count) in [(100, 4 + 2 * 2), (BLOCK_BYTES, 4 + 2 * 8)] {
        let fixture = Fixture::start(6, &[]);
        // The order of arrival is not that of the IDs.
        let numbers = (0..128).map(|index| index * 37 % 128);
        let chunks = numbers.map(|it| build_packed_chunk(it, max_length - it as usize % 100));
        assert_eq!(fixture.upload_packed_chunks(chunks).await, vec![Ok(6); 128]);
        let upload_count = fixture.holders[0].sink.headers.lock().unwrap().len();
        assert!(upload_count <= max_upload_count, "{upload_count} uploads");
    }
}

#[tokio::test]
async fn bundle_has_only_chunks_with_its_capability() {
    let fixture = Fixture::start(3, &[]);
    let build_capability = |id: ChunkId| Capability(vec![id.blob_id.sequence as u8 / 10].into());
    let chunks = (0..64).map(|number| build_packed_chunk(number, 10));
    let chunks = chunks.map(|it| OutgoingChunk { capability: build_capability(it.chunk_id), ..it });
    assert_eq!(fixture.upload_packed_chunks(chunks).await, vec![Ok(3); 64]);
    let headers = fixture.holders[0].sink.headers.lock().unwrap();
    assert!(headers.iter().any(|header| header.bundle.is_some()));
    for header in headers.iter() {
        assert!(header.list_chunks().iter().all(|it| build_capability(it.0) == header.capability));
    }
}

#[tokio::test]
async fn bundle_bypasses_a_failed_holder_and_fails_each_chunk_without_three_copies() {
    let build_chunks = || (0..64).map(|number| build_packed_chunk(number, 5000));
    for behavior in [Behavior::Silent, Behavior::Full] {
        let results =
            Fixture::start(4, &[(1, behavior)]).upload_packed_chunks(build_chunks()).await;
        assert_eq!(results, vec![Ok(3); 64], "{behavior:?}");
    }
    let fixture = Fixture::start(3, &[(1, Behavior::Full)]);
    let failure = Some(UploadFailure::NoSpace);
    let expected = build_chunks().map(|OutgoingChunk { chunk_id, .. }| {
        Err(UploadError::TooFewHolders { chunk_id, stored_count: 2, failure })
    });
    assert_eq!(fixture.upload_packed_chunks(build_chunks()).await, Vec::from_iter(expected));
}

#[tokio::test]
async fn bundle_outlasts_the_cancellation_of_its_first_chunk() {
    let fixture = Fixture::start(3, &[]);
    let bundler = Bundler::new(fixture.uploader.clone(), get_chunk_size());
    let upload = |number| bundler.upload_chunk(&fixture.chain, build_packed_chunk(number, 10));
    let mut uploads = Vec::from_iter((0..10).map(|number| Box::pin(upload(number))));
    for upload in &mut uploads {
        assert!(futures::poll!(upload).is_pending());
    }
    let last_upload = uploads.pop().unwrap();
    drop(uploads);
    assert_eq!(last_upload.await.unwrap().holders.len(), 3);
    assert!(fixture.holders[0].sink.headers.lock().unwrap().iter().any(|it| it.bundle.is_some()));
}

#[tokio::test]
async fn failed_holder_is_bypassed_and_then_replaced_by_a_spare() {
    let behaviors = [Behavior::Silent, Behavior::CrashesInMidChunk, Behavior::Full];
    let cases = behaviors.into_iter().flat_map(|behavior| [0, 2, 5].map(|index| (index, behavior)));
    let checks = cases.map(|(faulty_index, behavior)| async move {
        let fixture = Fixture::start(7, &[(faulty_index, behavior)]);
        let list_others = |count| (0..count).filter(|i| *i != faulty_index).collect::<Vec<_>>();
        let first_holders = fixture.upload_chunk(0, CHUNK_BYTES).await.unwrap();
        assert!(!first_holders.contains(&faulty_index), "{behavior:?} at {faulty_index}");
        let second_holders = fixture.upload_chunk(1, CHUNK_BYTES).await.unwrap();
        assert_eq!(second_holders, list_others(7), "{behavior:?} at {faulty_index}");
    });
    futures::future::join_all(checks).await;
}

#[tokio::test]
async fn holder_that_is_alive_but_makes_no_progress_is_replaced() {
    let cases =
        [(1, Behavior::StalledLink), (4, Behavior::StalledLink), (0, Behavior::StalledDisk)];
    let checks = cases.map(|(slow_index, behavior)| async move {
        let fixture = Fixture::start(7, &[(slow_index, behavior)]);
        assert!(fixture.upload_chunk(0, CHUNK_BYTES).await.unwrap().len() >= 3);
        let expected: Vec<_> = (0..7).filter(|index| *index != slow_index).collect();
        assert_eq!(fixture.upload_chunk(1, CHUNK_BYTES).await.unwrap(), expected, "{behavior:?}");
    });
    futures::future::join_all(checks).await;
}

#[tokio::test]
async fn spare_takes_over_the_chunk_in_flight_from_a_contended_holder() {
    for contended_index in [0, 2, 5] {
        let fixture = Fixture::start(7, &[(contended_index, Behavior::ContendedAndStalled)]);
        let expected: Vec<_> = (0..7).filter(|index| *index != contended_index).collect();
        assert_eq!(fixture.upload_chunk(0, CHUNK_BYTES).await.unwrap(), expected);
        assert_eq!(fixture.upload_chunk(1, CHUNK_BYTES).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn contended_holder_that_was_sent_the_whole_chunk_is_not_replaced_for_it() {
    let fixture = Fixture::start(7, &[(0, Behavior::ContendedAndDelayed(100))]);
    let stored = fixture.upload_chunk(0, 2 * BLOCK_BYTES).await.unwrap();
    assert_eq!(stored, [0, 1, 2, 3, 4, 5]);
    assert!(fixture.holders[6].sink.chunks.lock().unwrap().is_empty());
    assert_eq!(fixture.upload_chunk(1, 2 * BLOCK_BYTES).await.unwrap(), [1, 2, 3, 4, 5, 6]);
}

#[tokio::test]
async fn contended_holder_that_receives_the_chunk_after_its_replacement_does_not_store_it() {
    let fixture = Fixture::start(7, &[(0, Behavior::ContendedAndDelayed(1500))]);
    fixture.upload_chunk(0, 2 * BLOCK_BYTES).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    let has_copy = |holder: &&TestHolder| !holder.sink.chunks.lock().unwrap().is_empty();
    assert_eq!(fixture.holders.iter().filter(has_copy).count(), 6, "the chunk has a surplus copy");
}

#[tokio::test]
#[should_panic(expected = "a chunk has a surplus copy")]
async fn replaced_holder_stores_no_chunk_whose_cancellation_is_behind_other_blocks() {
    let fixture = Fixture::start(7, &[(5, Behavior::ContendedAndDelayed(3000))]);
    let uploads = (1..4).map(|index| fixture.upload_chunk(index, 2 * BLOCK_BYTES));
    futures::future::try_join_all(uploads).await.unwrap();
    for _ in 0..200 {
        let counts = fixture.holders.iter().map(|holder| holder.sink.chunks.lock().unwrap().len());
        assert!(counts.sum::<usize>() <= 3 * 6, "a chunk has a surplus copy");
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn replacement_that_fails_does_not_cost_a_copy() {
    let fixture = Fixture::start(8, &[(2, Behavior::ContendedAndStalled), (6, Behavior::Full)]);
    assert_eq!(fixture.upload_chunk(0, CHUNK_BYTES).await.unwrap(), [0, 1, 3, 4, 5, 7]);
}

#[tokio::test]
async fn every_chunk_has_six_copies_if_all_holders_are_contended() {
    for holder_count in [6, 7, 12] {
        let faults: Vec<_> = (0..holder_count).map(|index| (index, Behavior::Contended)).collect();
        let fixture = Fixture::start(holder_count, &faults);
        for chunk_index in 0..4 {
            assert_eq!(fixture.upload_chunk(chunk_index, CHUNK_BYTES).await.unwrap().len(), 6);
        }
    }
}

#[tokio::test]
async fn concurrent_writers_keep_four_always_on_copies_and_few_holders_under_contention() {
    let faults: Vec<_> = (0..20).map(|index| (index, Behavior::Contended)).collect();
    let (fixture, always_on_indexes) = (&Fixture::start(20, &faults), [0, 1, 2, 3, 6]);
    let writers = (0..3).map(|writer_index| async move {
        let uploader = Uploader::new(Network::new(&fixture.cluster.admin).unwrap());
        let (chain, mut all_holders) =
            (fixture.build_tiered_chain(&always_on_indexes), BTreeSet::new());
        for index in (writer_index * 64..).take(8) {
            let holders =
                uploader.upload_chunk(&chain, build_chunk(index, CHUNK_BYTES)).await.unwrap();
            let has_copy = |it: &&usize| holders.contains(&fixture.holders[**it].contact);
            let count = always_on_indexes.iter().filter(has_copy).count();
            assert!(count >= 4, "chunk {index} has {count} always-on copies");
            all_holders.extend(holders);
        }
        assert!(all_holders.len() <= 10, "the segment has {} holders", all_holders.len());
    });
    futures::future::join_all(writers).await;
}

#[tokio::test]
async fn slow_always_on_holder_is_awaited_unless_a_spare_is_always_on() {
    let cases = [(&[0, 1, 2, 3][..], 2), (&[0, 1, 2, 3, 7], 7)];
    let checks = cases.map(|(always_on_indexes, expected_index)| async move {
        let mut fixture = Fixture::start(8, &[(2, Behavior::SlowLink)]);
        fixture.chain = fixture.build_tiered_chain(always_on_indexes);
        for index in 0..2 {
            let holders = fixture.upload_chunk(index, CHUNK_BYTES).await.unwrap();
            let count = holders.iter().filter(|it| always_on_indexes.contains(it)).count();
            assert!(count >= 4, "chunk {index} is on {holders:?}");
            assert!(index == 0 || holders.contains(&expected_index), "{holders:?}");
        }
    });
    futures::future::join_all(checks).await;
}

#[tokio::test]
async fn failed_always_on_holder_is_replaced_by_the_best_tier_for_the_same_chunk() {
    let checks = [Behavior::Silent, Behavior::Full].map(|behavior| async move {
        let mut fixture = Fixture::start(8, &[(1, behavior)]);
        fixture.chain = fixture.build_tiered_chain(&[0, 1, 2, 3, 7]);
        let holders = fixture.upload_chunk(0, CHUNK_BYTES).await.unwrap();
        assert!([0, 2, 3, 7].iter().all(|it| holders.contains(it)), "{behavior:?}: {holders:?}");
    });
    futures::future::join_all(checks).await;
}

#[tokio::test]
async fn transient_failures_do_not_cost_a_chunk_its_always_on_copies() {
    // The last case is an outage of the writer's own link.
    let cases = [
        vec![(1, Behavior::Paused(2000))],
        vec![(2, Behavior::Busy(3))],
        Vec::from_iter((0..12).map(|index| (index, Behavior::Paused(7000)))),
    ];
    let checks = cases.map(|faults| async move {
        let mut fixture = Fixture::start(12, &faults);
        fixture.chain = fixture.build_tiered_chain(&[0, 1, 2, 3]);
        for index in 0..2 {
            let holders = fixture.upload_chunk(index, CHUNK_BYTES).await.unwrap();
            assert!(holders.starts_with(&[0, 1, 2, 3]), "{:?}: {holders:?}", faults[0]);
        }
    });
    futures::future::join_all(checks).await;
}

#[tokio::test]
async fn always_on_holder_that_stays_silent_is_replaced_by_a_worse_tier() {
    let mut fixture = Fixture::start(8, &[(1, Behavior::Silent)]);
    fixture.chain = fixture.build_tiered_chain(&[0, 1, 2, 3]);
    assert!(fixture.upload_chunk(0, CHUNK_BYTES).await.unwrap().starts_with(&[0, 2, 3, 4, 5]));
    assert!(fixture.upload_chunk(1, CHUNK_BYTES).await.unwrap().len() >= 5);
}

#[tokio::test]
async fn wait_for_a_tier_counts_as_progress_only_if_the_chunk_has_enough_copies() {
    let checks = [(6, true), (3, false)].map(|(holder_count, is_progress_expected)| async move {
        let mut fixture = Fixture::start(holder_count, &[(1, Behavior::Silent)]);
        fixture.chain = fixture.build_tiered_chain(&[0, 1]);
        let sample_progress = async || {
            tokio::time::sleep(std::time::Duration::from_millis(2400)).await;
            fixture.uploader.get_last_progress()
        };
        let (earlier, later) = tokio::select! {
            result = fixture.upload_chunk(0, 1) => panic!("the chunk did not wait: {result:?}"),
            samples = async { (sample_progress().await, sample_progress().await) } => samples,
        };
        assert_eq!(later > earlier, is_progress_expected, "holder_count = {holder_count}");
    });
    futures::future::join_all(checks).await;
}

#[tokio::test]
async fn chain_starts_on_the_least_loaded_holders_that_keep_its_tiers() {
    // Holder 7 has a download, and the stalled disk keeps the first writer's chunk in progress.
    let faults = [(0, Behavior::StalledDisk), (7, Behavior::Contended)];
    let mut fixture = Fixture::start(12, &faults);
    let first_chain = Chain::new(Vec::from_iter(fixture.holders.iter().map(|it| it.contact)), 3);
    let first_writer = Uploader::new(Network::new(&fixture.cluster.admin).unwrap());
    let sink = fixture.holders[2].sink.clone();
    let _first_upload = AbortOnDropHandle::new(tokio::spawn(async move {
        first_writer.upload_chunk(&first_chain, build_chunk(64, CHUNK_BYTES)).await
    }));
    while sink.chunks.lock().unwrap().is_empty() {
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    }
    fixture.chain = fixture.build_tiered_chain(&[0, 3, 4, 5, 7, 9]).with_load_queries();
    let holders = fixture.upload_chunk(0, CHUNK_BYTES).await.unwrap();
    assert!([3, 4, 5, 9].iter().all(|it| holders.contains(it)), "{holders:?}");
    assert_eq!(fixture.holders[7].sink.block_count.load(Ordering::Relaxed), 0);
}

#[tokio::test]
async fn chain_on_idle_holders_asks_no_spare_and_one_with_a_silent_holder_starts_without_it() {
    let mut fixture = Fixture::start(7, &[]);
    fixture.chain = fixture.chain.with_load_queries();
    assert_eq!(fixture.upload_chunk(0, CHUNK_BYTES).await.unwrap(), [0, 1, 2, 3, 4, 5]);
    assert_eq!(fixture.holders[6].sink.connection_count.load(Ordering::Relaxed), 0);

    let mut fixture = Fixture::start(7, &[(2, Behavior::Silent)]);
    fixture.chain = fixture.chain.with_load_queries();
    assert_eq!(fixture.upload_chunk(0, CHUNK_BYTES).await.unwrap(), [0, 1, 3, 4, 5, 6]);
}

#[tokio::test]
async fn spares_take_over_when_most_of_the_chain_is_full() {
    let fixture = Fixture::start(8, &[0, 1, 2, 3, 4].map(|index| (index, Behavior::Full)));
    assert_eq!(fixture.upload_chunk(0, 10).await.unwrap(), [5, 6, 7]);
}

#[tokio::test]
async fn last_three_candidates_store_a_chunk_that_all_others_refuse_for_space() {
    let mut fixture =
        Fixture::start(20, &Vec::from_iter((0..17).map(|index| (index, Behavior::Full))));
    fixture.chain = Chain::new(fixture.holders.iter().map(|holder| holder.contact).collect(), 3);
    assert_eq!(fixture.upload_chunk(0, 10).await.unwrap(), [17, 18, 19]);
}

#[tokio::test]
async fn chunk_does_not_fail_for_space_while_three_candidates_have_room() {
    let fixture = Fixture::start(4, &[(0, Behavior::Busy(usize::MAX)), (3, Behavior::Full)]);
    let error = fixture.upload_chunk(0, CHUNK_BYTES).await.unwrap_err();
    let expected = Some(UploadFailure::Busy);
    assert!(
        matches!(error, UploadError::TooFewHolders { failure, .. } if failure == expected),
        "{error}"
    );
}

#[tokio::test]
async fn blocks_that_reach_the_last_holder_count_as_progress() {
    let fixture = Fixture::start(3, &[(2, Behavior::SlowLink)]);
    let sink = &fixture.holders[2].sink;
    // The other holders have the chunk long before the last has its seventh block.
    let wait_for_late_block = async {
        while sink.block_count.load(Ordering::Relaxed) < CHUNK_BYTES / BLOCK_BYTES - 1 {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        heronfs_proto::BootTime::now()
    };
    let (result, late_time) =
        tokio::join!(fixture.upload_chunk(0, CHUNK_BYTES), wait_for_late_block);
    assert_eq!(result.unwrap(), [0, 1, 2]);
    assert!(fixture.uploader.get_last_progress() > late_time);
}

/// Connects to the first holder, and begins a chunk of one block of `length` bytes without its payload.
async fn begin_block(
    fixture: &Fixture,
    length: usize,
) -> (ConnectionReader, ConnectionWriter, Bytes) {
    let network = Network::new(&fixture.cluster.admin).unwrap();
    let connecting = network.connect(fixture.holders[0].contact.into(), ConnectionKind::Transfer);
    let (mut reader, mut writer) = connecting.await.unwrap().into_split();
    let OutgoingChunk { chunk_id, data, block_hashes, capability } = build_chunk(0, length);
    let (digest, (writer_id, downstream, bundle)) =
        (ChunkDigest { length: length as u32, block_hashes }, Default::default());
    let header = ChunkHeader { chunk_id, writer_id, digest, capability, downstream, bundle };
    writer.write_frame(&UploadFrame::Begin(StreamId(0), header)).await.unwrap();
    writer.write_frame(&UploadFrame::Block(StreamId(0), length as u32)).await.unwrap();
    assert_eq!(reader.read_frame::<UploadReply>().await.unwrap(), UploadReply::Heartbeat);
    (reader, writer, data)
}

async fn skip_seconds(seconds: u64) {
    tokio::time::pause();
    tokio::time::sleep(std::time::Duration::from_secs(seconds)).await;
    tokio::time::resume();
}

#[tokio::test]
async fn silent_sender_keeps_its_connection_while_the_holder_works_on_its_complete_chunk() {
    let fixture = Fixture::start(1, &[(0, Behavior::StalledDisk)]);
    let (mut reader, mut writer, data) = begin_block(&fixture, 10).await;
    writer.write_all(&data).await.and(writer.flush().await).unwrap();
    while !matches!(reader.read_frame().await.unwrap(), UploadReply::Event(..)) {}
    skip_seconds(100).await;
    writer.write_frame(&UploadFrame::QueryLoad(Default::default())).await.unwrap();
    while !matches!(reader.read_frame().await.unwrap(), UploadReply::Load(_)) {}
}

#[tokio::test]
async fn part_of_a_block_that_takes_seconds_counts_as_progress() {
    let fixture = Fixture::start(1, &[]);
    let (mut reader, mut writer, data) = begin_block(&fixture, BLOCK_BYTES).await;
    skip_seconds(4).await;
    writer.write_all(&data[..BLOCK_BYTES / 2]).await.and(writer.flush().await).unwrap();
    while reader.read_frame::<UploadReply>().await.unwrap() != UploadReply::Progress {}
}

#[tokio::test]
async fn two_working_holders_are_not_enough() {
    let fixture = Fixture::start(3, &[(1, Behavior::Full)]);
    let chunk_id = build_chunk(0, 1).chunk_id;
    let failure = Some(UploadFailure::NoSpace);
    let expected = UploadError::TooFewHolders { chunk_id, stored_count: 2, failure };
    assert_eq!(fixture.upload_chunk(0, 10).await, Err(expected));
}

#[tokio::test]
async fn block_that_does_not_match_its_hash_is_stored_nowhere() {
    let fixture = Fixture::start(3, &[]);
    let mut chunk = build_chunk(0, CHUNK_BYTES);
    chunk.block_hashes.swap(5, 6);
    let error = fixture.uploader.upload_chunk(&fixture.chain, chunk).await.unwrap_err();
    assert!(matches!(error, UploadError::TooFewHolders { stored_count: 0, .. }), "{error}");
    assert!(fixture.holders.iter().all(|holder| holder.sink.chunks.lock().unwrap().is_empty()));
}

#[tokio::test]
async fn unauthorized_writer_is_denied() {
    let fixture = Fixture::start(3, &[]);
    let user = fixture.cluster.admin.issue(Role::User, "analyst").unwrap();
    let (uploader, chunk) = (Uploader::new(Network::new(&user).unwrap()), build_chunk(0, 10));
    let expected = UploadError::Denied(chunk.chunk_id);
    assert_eq!(uploader.upload_chunk(&fixture.chain, chunk).await, Err(expected));
}

#[tokio::test]
async fn slow_disks_store_their_copies_and_are_awaited_only_if_too_few_are_fast() {
    let checks = [(1, vec![1, 2, 3, 4, 5]), (3, vec![0, 1, 2, 3, 4, 5])].map(
        |(slow_count, expected)| async move {
            let faults: Vec<_> = (0..slow_count).map(|index| (index, Behavior::SlowDisk)).collect();
            let fixture = Fixture::start(6, &faults);
            for index in 0..2 {
                assert_eq!(fixture.upload_chunk(index, CHUNK_BYTES).await.unwrap().len(), 6);
            }
            assert_eq!(fixture.upload_chunk(2, CHUNK_BYTES).await.unwrap(), expected);
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            assert_eq!(fixture.holders[0].sink.chunks.lock().unwrap().len(), 3);
        },
    );
    futures::future::join_all(checks).await;
}

/// Returns how many of 8 concurrent uploads start their transmission at once, and completes them.
async fn count_started_uploads(fixture: &Fixture) -> usize {
    let (window, mut uploads) = (Window::new(8), Vec::new());
    for index in 1..=8 {
        let (chunk, permit) = (build_chunk(index, 1), Some(window.acquire_bytes(1).await));
        uploads.push(fixture.uploader.upload_queued_chunk(&fixture.chain, chunk, permit));
    }
    let mut uploads = tokio::task::unconstrained(futures::future::join_all(uploads));
    let _ = futures::poll!(&mut uploads);
    let count = window.get_available_bytes();
    uploads.await;
    count
}

#[tokio::test]
async fn overloaded_holders_get_fewer_concurrent_uploads_until_they_recover() {
    let fixture = Fixture::start(3, &[0, 1, 2].map(|index| (index, Behavior::Busy(1))));
    fixture.upload_chunk(0, 1).await.unwrap();
    assert_eq!(count_started_uploads(&fixture).await, 3);
    let recovery = async { while count_started_uploads(&fixture).await < 8 {} };
    tokio::time::timeout(std::time::Duration::from_secs(60), recovery).await.unwrap();
}

#[tokio::test]
async fn connection_to_a_head_that_receives_no_block_is_reset() {
    let fixture = Fixture::start(8, &[(0, Behavior::StalledLink)]);
    assert!(!fixture.upload_chunk(0, CHUNK_BYTES).await.unwrap().contains(&0));
    let connection_end = fixture.holders[0].sink.connection_end.notified();
    // The holder itself ends the connection after 30 s.
    tokio::time::timeout(std::time::Duration::from_secs(20), connection_end).await.unwrap();
}
