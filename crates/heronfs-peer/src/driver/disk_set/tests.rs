//! A peer with several disks, of which one hangs, fails or fills.

use std::sync::mpsc;
use std::time::Duration;

use futures::FutureExt;
use heronfs_exchange::{DiskClass, DiskJob};
use heronfs_proto::hash_tree::hash_blocks;
use heronfs_proto::transfer::UploadFailure;
use heronfs_proto::{BlobId, ChunkSize, VolumeId};
use heronfs_store::{Store, StoreOptions, VerifiedChunk};
use tempfile::TempDir;
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::*;
use crate::driver::data_plane::{CoreCommand, DataPlane};
use crate::driver::disk::{Priority, build_thread_pools};

const CHUNK_ID: ChunkId =
    ChunkId { blob_id: BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 1 }, index: 0 };
const TIMEOUT: Duration = Duration::from_secs(30);
const UPLOAD_JOB: DiskJob = DiskJob { class: DiskClass::Upload, byte_count: 1, is_write: true };

struct Fixture {
    plane: Arc<DataPlane>,
    commands: tokio::sync::mpsc::Receiver<CoreCommand>,
    disks: [Disk; 2],
    _directory: TempDir,
}

fn create_fixture(capacity_bytes: Option<u64>) -> Fixture {
    let (directory, mut plane, commands) = DataPlane::create_for_test(&Handle::current());
    let disks = ["first", "second"].map(|name| {
        let options = StoreOptions { chunk_size: ChunkSize::DEFAULT, capacity_bytes };
        let (path, runtimes) = (directory.path().join(name), build_thread_pools().unwrap());
        let pools = runtimes.each_ref().map(|runtime| runtime.handle().clone());
        // A runtime cannot be dropped in an asynchronous context.
        std::mem::forget(runtimes);
        Disk::new(Store::open(&path, options).unwrap(), &path, Handle::current(), pools)
    });
    plane.disks = DiskSet::create_for_test(disks.to_vec());
    Fixture { plane: plane.into(), commands, disks, _directory: directory }
}

fn build_chunks() -> Vec<VerifiedChunk> {
    let block_hashes = hash_blocks(ChunkSize::DEFAULT, 0, b"x");
    vec![VerifiedChunk { chunk_id: CHUNK_ID, pieces: vec![b"x"[..].into()], block_hashes }]
}

fn store_chunk(store: &Store) -> bool {
    store.write_verified_chunks(build_chunks(), &mut Vec::new()).is_ok()
}

fn count_files(disk: &Disk) -> usize {
    disk.store().list_chunk_files(|_| true).unwrap().len()
}

/// Blocks each thread that runs uploads or deletions on `disk`, until the result is dropped.
fn block_threads(disk: &Disk) -> Vec<mpsc::Sender<()>> {
    let block_thread = |index| {
        let (release, released) = mpsc::channel();
        let operation = move |_: &Store| _ = released.recv();
        match index % 2 {
            0 => disk.run_queued(UPLOAD_JOB, operation).now_or_never(),
            _ => disk.run_blocking(Priority::Background, operation).now_or_never(),
        };
        release
    };
    (0..64).map(block_thread).collect()
}

#[tokio::test]
async fn loss_on_one_disk_leaves_the_copy_on_another_counted() {
    let Fixture { plane, mut commands, disks, _directory } = create_fixture(None);
    assert!(disks.iter().all(|disk| store_chunk(disk.store())));
    assert_eq!(disks[1].begin_withdrawal(), [CHUNK_ID]);
    plane.withdraw_chunk(&disks[1], CHUNK_ID).await;
    assert!(commands.try_recv().is_err(), "the core was told of a loss");
    assert!(plane.disks.find_disk(CHUNK_ID).is_some());
}

#[tokio::test]
async fn withdrawal_by_the_core_keeps_an_intact_file() {
    let Fixture { plane, disks, _directory, .. } = create_fixture(None);
    assert!(store_chunk(disks[0].store()));
    plane.clone().forget_chunks(CHUNK_ID.segment_id(), CHUNK_ID.bit()).await;
    assert!(plane.disks.find_disk(CHUNK_ID).is_none());
    assert_eq!(count_files(&disks[0]), 1);
}

#[tokio::test]
async fn slow_write_that_was_repeated_on_another_disk_counts_once() {
    let Fixture { plane, disks, _directory, .. } = create_fixture(None);
    let releases = block_threads(&disks[1]);
    let mut slow_write = plane.write_chunks(&disks[1], DiskClass::Upload, build_chunks()).boxed();
    assert!((&mut slow_write).now_or_never().is_none());
    assert_eq!(plane.write_chunks(&disks[0], DiskClass::Upload, build_chunks()).await.1, Ok(()));
    drop(releases);
    assert_eq!(slow_write.await.1, Ok(()));
    assert_eq!(disks.map(|disk| disk.store().get_usage().chunk_count), [1, 0]);
}

#[tokio::test]
async fn writes_and_deletions_end_when_their_hung_disk_is_withdrawn() {
    let Fixture { plane, mut commands, disks, _directory } = create_fixture(None);
    assert!(store_chunk(disks[1].store()));
    let _releases = block_threads(&disks[1]);
    let write = plane.write_chunks(&disks[1], DiskClass::Upload, build_chunks());
    let deletion = plane.clone().delete_chunks(CHUNK_ID.segment_id(), CHUNK_ID.bit());
    let mut operations = futures::future::join(write, deletion).boxed();
    assert!((&mut operations).now_or_never().is_none());
    disks[1].begin_withdrawal();
    let (outcome, ()) = timeout(TIMEOUT, operations).await.expect("the operations end");
    assert_eq!(outcome, (Vec::new(), Err(UploadFailure::Disk)));
    assert!(matches!(commands.try_recv(), Ok(CoreCommand::Input(PeerInput::DeleteFinished(..)))));
}

#[tokio::test]
async fn write_that_outlasts_a_withdrawal_leaves_only_a_file() {
    let Fixture { disks: [disk, _], _directory, .. } = create_fixture(None);
    let ((progress, events), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
    let write = move |store: &Store| {
        progress.send(()).unwrap();
        let _ = released.recv();
        store_chunk(store);
    };
    disk.run_chunk_job(UPLOAD_JOB, write).now_or_never();
    events.recv().unwrap();
    disk.begin_withdrawal();
    disk.end_withdrawal();
    drop(release);
    events.recv().expect_err("the job ends");
    assert_eq!((disk.store().get_usage().chunk_count, count_files(&disk)), (0, 1));
}

#[tokio::test]
async fn read_does_not_wait_for_the_threads_of_uploads() {
    let Fixture { disks: [disk, _], _directory, .. } = create_fixture(None);
    let _releases = block_threads(&disk);
    let job = DiskJob { class: DiskClass::Reader(Duration::ZERO), byte_count: 1, is_write: false };
    assert_eq!(timeout(TIMEOUT, disk.run_chunk_job(job, |_| ())).await, Ok(Some(())));
}

#[tokio::test]
async fn remainders_of_several_disks_are_not_announced_as_free_space() {
    let fixture = create_fixture(Some(ChunkSize::DEFAULT.bytes() * 3 / 4));
    assert!(store_chunk(fixture.disks[0].store()));
    let usage = fixture.plane.disks.get_usage();
    assert_eq!(usage.capacity_bytes, usage.used_bytes);
}
