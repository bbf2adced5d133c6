//! Pulls from a scripted source whose first block arrives slowly.

use std::sync::atomic::{AtomicBool, Ordering};

use heronfs_net::Connection;
use heronfs_proto::hash_tree::{ChunkTree, hash_blocks};
use heronfs_proto::{BlobId, ChunkSize, VolumeId};
use tokio::io::AsyncWriteExt;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::*;
use crate::driver::data_plane::CoreCommand;

const BLOB_ID: BlobId = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 1 };
const CHUNK_SIZE: ChunkSize = ChunkSize::DEFAULT;
static CONTENT: [u8; 2 * BLOCK_BYTES] = [7; 2 * BLOCK_BYTES];

/// Sends the first requested block of each load to `loads`. It takes longer than [`SOURCE_TIMEOUT`]
/// for block 0 and then closes the connection. It denies having block 1 the first time.
async fn serve_pull(
    connection: Connection,
    loads: mpsc::UnboundedSender<u32>,
    is_denying: Arc<AtomicBool>,
) -> Option<()> {
    let (mut reader, mut writer) = connection.into_split();
    let mut first_index = 0;
    loop {
        let message = reader.read_frame().await.ok()?;
        if let ReaderMessage::Load(request) = &message {
            first_index = request.blocks.start;
            loads.send(first_index).ok()?;
        }
        let chunk_index = first_index / CHUNK_SIZE.block_count();
        let tree = ChunkTree::new(hash_blocks(CHUNK_SIZE, chunk_index, &CONTENT));
        match message {
            ReaderMessage::Load(LoadRequest { blob_id, blocks, .. }) => {
                let (chunk_hash, chunk_length) = (tree.chunk_hash(), CONTENT.len() as u32);
                let state = BufferState::Loaded { chunk_hash, chunk_length };
                writer.write_frame(&SourceMessage::Buffer { blob_id, blocks, state }).await.ok()?;
            }
            ReaderMessage::Get { blocks, .. } if blocks.start == 1 && first_index == 0 => {
                return None;
            }
            ReaderMessage::Get { blob_id, blocks }
                if blocks.start == 1 && is_denying.swap(false, Ordering::Relaxed) =>
            {
                let (block_index, cause) = (1, MissingCause::Absent);
                writer
                    .write_frame(&SourceMessage::Missing { blob_id, block_index, cause })
                    .await
                    .ok()?;
            }
            ReaderMessage::Get { blob_id, blocks } => {
                let header = BlockHeader {
                    blob_id,
                    block_index: blocks.start,
                    length: BLOCK_BYTES as u32,
                    leaf_count: 2,
                    proof: tree.build_proof(blocks.start % CHUNK_SIZE.block_count()),
                    requested_at_micros: 0,
                    sent_at_micros: 0,
                    backlog: 1,
                };
                writer.write_frame(&SourceMessage::Block(header)).await.ok()?;
                for part in CONTENT[..BLOCK_BYTES].chunks(BLOCK_BYTES / 4) {
                    tokio::time::sleep(SOURCE_TIMEOUT / 3 * u32::from(first_index == 0)).await;
                    writer.write_all(part).await.ok()?;
                    writer.flush().await.ok()?;
                }
            }
            _ => {}
        }
    }
}

/// Starts a source that runs [`serve_pull`]. The receiver gets its loads.
fn start_source(plane: &DataPlane) -> (Contact, mpsc::UnboundedReceiver<u32>) {
    let (load_sender, loads) = mpsc::unbounded_channel();
    let mut listener = plane.network.listen(([127, 0, 0, 1], 0).into()).unwrap();
    let source =
        Contact { peer_id: plane.network.identity().key_id, address: listener.local_address() };
    tokio::spawn(async move {
        let is_denying = Arc::new(AtomicBool::new(true));
        loop {
            tokio::spawn(serve_pull(
                listener.accept().await,
                load_sender.clone(),
                is_denying.clone(),
            ));
        }
    });
    (source, loads)
}

#[tokio::test]
async fn pull_that_is_slow_at_every_source_renews_no_claim() {
    let (_directory, plane, mut commands) = DataPlane::create_for_test(&Handle::current());
    let (source, _loads) = start_source(&plane);
    let chunk_id = ChunkId { blob_id: BLOB_ID, index: 0 };
    let pull = Pull::new(Arc::new(plane), chunk_id, TrafficClass::Repair);
    tokio::spawn(pull.run(vec![source, source], CancellationToken::new()));
    let first_command = commands.recv().await;
    assert!(matches!(first_command, Some(CoreCommand::Input(PeerInput::PullFinished(..)))));
}

#[tokio::test]
async fn slow_source_gets_one_pull_at_a_time_which_keeps_its_blocks_and_its_claim() {
    let (_directory, plane, mut commands) = DataPlane::create_for_test(&Handle::current());
    let ((source, mut loads), plane) = (start_source(&plane), Arc::new(plane));
    let start_pull = |index| {
        let pull =
            Pull::new(plane.clone(), ChunkId { blob_id: BLOB_ID, index }, TrafficClass::LastCopy);
        tokio::spawn(pull.run(vec![source], CancellationToken::new()))
    };
    let mut receive_input = async || match commands.recv().await {
        Some(CoreCommand::Input(input)) => input,
        _ => panic!("expected an input"),
    };

    let chunk_id = ChunkId { blob_id: BLOB_ID, index: 0 };
    start_pull(0);
    assert!(matches!(receive_input().await, PeerInput::PullsDelayed));
    start_pull(1);
    let mut wait_for_end = async || loop {
        if let PeerInput::PullFinished(chunk_id, length) = receive_input().await {
            return (chunk_id, length);
        }
    };
    assert_eq!(wait_for_end().await, (chunk_id, None));
    // Until the first pull has ended, the second has not asked the source.
    assert_eq!([loads.recv().await, loads.recv().await], [Some(0), Some(1)]);

    start_pull(0);
    let mut ends = [wait_for_end().await, wait_for_end().await];
    ends.sort();
    assert_eq!(ends[0], (chunk_id, Some(CONTENT.len() as u32)));
    assert!(std::iter::from_fn(|| loads.try_recv().ok()).all(|index| index != 0));
}

#[tokio::test]
async fn cancelled_pull_keeps_its_blocks_for_long_only_if_a_source_is_slow() {
    for (class, block_time, elapsed, expected_count) in [
        (TrafficClass::Repair, Duration::ZERO, Duration::ZERO, 1),
        (TrafficClass::Repair, Duration::ZERO, SHORT_LIFETIME, 0),
        (TrafficClass::Background, Duration::ZERO, SHORT_LIFETIME, 0),
        (TrafficClass::Repair, Duration::from_secs(1), SHORT_LIFETIME, 1),
    ] {
        let (_directory, plane, _) = DataPlane::create_for_test(&Handle::current());
        let (plane, chunk_id) = (Arc::new(plane), ChunkId { blob_id: BLOB_ID, index: 0 });
        let (source, _loads) = start_source(&plane);
        let (mut pull, cancellation) =
            (Pull::new(plane.clone(), chunk_id, class), CancellationToken::new());
        pull.prefix.blocks.push(CONTENT[..BLOCK_BYTES].into());
        plane
            .pulls
            .sources
            .register_pull(source.peer_id, pull.ticket)
            .record_block_time(block_time);
        cancellation.cancel();
        let start_time = BootTime::now();
        pull.run(vec![source], cancellation).await;
        let now = if elapsed.is_zero() { start_time } else { BootTime::now() + elapsed };
        plane.pulls.prefixes.remove_expired(now);
        assert_eq!(plane.pulls.prefixes.take_prefix(chunk_id).blocks.len(), expected_count);
    }
}
