//! Any bytes from an authenticated client on the control, read, upload and pull connections of
//! running peers. This covers the framing and the servers behind it.

#![no_main]

use std::sync::LazyLock;
use std::time::Duration;

use heronfs_fuzz::cluster::Cluster;
use heronfs_fuzz::samples::{VOLUME, list_requests};
use heronfs_fuzz::{decode_sequence, encode_sequence, write_seeds};
use heronfs_net::{ConnectionKind, Network};
use heronfs_proto::codec::encode_message;
use heronfs_proto::control::Request;
use heronfs_proto::hash_tree::hash_block;
use heronfs_proto::index::Mutation;
use heronfs_proto::read::{LoadRequest, ReaderMessage};
use heronfs_proto::transfer::*;
use heronfs_proto::{Access, Capability, ChunkId, FeatureLevel, Role};
use libfuzzer_sys::fuzz_target;
use serde::{Deserialize, Serialize};
use tokio::io::{self, AsyncWriteExt};
use tokio::time::timeout;

/// The reply is drained for at most this long.
const REPLY_TIMEOUT: Duration = Duration::from_millis(50);
const CLIENT_LEVEL_FRAME: u8 = 9;
const KINDS: [ConnectionKind; 3] =
    [ConnectionKind::Control, ConnectionKind::Read, ConnectionKind::Transfer];

#[derive(Serialize, Deserialize)]
enum Piece {
    /// A message with the right header for the connection.
    Frame(Vec<u8>),
    Raw(Vec<u8>),
    /// This byte, 256 times the count.
    Repeat(u8, u8),
}

/// The cluster, a user with write access, and a peer, which needs no capabilities.
static CLUSTER: LazyLock<(Cluster, [Network; 2])> = LazyLock::new(|| {
    let cluster = Cluster::start();
    let grant = Mutation::Grant { user: "user".into(), access: Access::Write };
    let volume: heronfs_proto::path::Name = VOLUME.parse().unwrap();
    cluster.runtime.block_on(cluster.client.mutate(&volume, grant)).unwrap();
    let user = cluster.admin.issue(Role::User, "user").unwrap();
    let networks = [&user, &cluster.fleet].map(|credential| Network::new(credential).unwrap());
    (cluster, networks)
});

fn encode_piece(kind: ConnectionKind, piece: Piece) -> Vec<u8> {
    const LAST_FRAGMENT_OF_SMALL_CALL: u8 = 0x83;
    match piece {
        Piece::Frame(bytes) if kind == ConnectionKind::Control => {
            [&[LAST_FRAGMENT_OF_SMALL_CALL][..], &(bytes.len() as u16).to_be_bytes(), &bytes]
                .concat()
        }
        Piece::Frame(bytes) => [&(bytes.len() as u32).to_be_bytes()[..], &bytes].concat(),
        Piece::Raw(bytes) => bytes,
        Piece::Repeat(byte, count) => vec![byte; usize::from(count) << 8],
    }
}

async fn send_pieces(selector: u8, pieces: Vec<Piece>) {
    let (cluster, networks) = &*CLUSTER;
    let kind = KINDS[usize::from(selector) % KINDS.len()];
    // The messages of a peer on a control connection are the subject of other targets.
    let network = &networks[usize::from(kind != ConnectionKind::Control && selector >= 3)];
    let connection = network
        .connect(cluster.peers[0].into(), kind)
        .await
        .expect("the peer no longer accepts connections");
    let (mut reader, mut writer) = connection.into_split();
    let send = async {
        // A peer serves no request before it knows the level of the client.
        let level_frame = build_frame((CLIENT_LEVEL_FRAME, FeatureLevel::MAX));
        let pieces =
            (kind == ConnectionKind::Control).then_some(level_frame).into_iter().chain(pieces);
        let bytes: Vec<_> = pieces.flat_map(|piece| encode_piece(kind, piece)).collect();
        writer.write_all(&bytes).await?;
        writer.flush().await?;
        tokio::time::sleep(Duration::from_millis(1)).await;
        writer.shutdown().await
    };
    let mut sink = io::sink();
    drop(
        timeout(REPLY_TIMEOUT, async { tokio::join!(send, io::copy(&mut reader, &mut sink)) })
            .await,
    );
}

fn build_frame(message: impl Serialize) -> Piece {
    Piece::Frame(encode_message(&message))
}

/// The content of a control connection's request frame.
#[derive(Serialize)]
struct Call {
    call_id: u64,
    request: Request,
}

fn build_seeds() -> Vec<Vec<u8>> {
    const REQUEST_FRAME: u8 = 2;
    let (cluster, _) = &*CLUSTER;
    let (blob_id, capability) = (cluster.file.blobs[0].blob_id, Capability::default);
    let requests = list_requests()
        .into_iter()
        .map(|request| (0, vec![build_frame((REQUEST_FRAME, Call { call_id: 1, request }))]));
    let read = [
        ReaderMessage::Open { blob_id, capability: capability() },
        ReaderMessage::Join { blob_id, reader: None },
        ReaderMessage::Subscribe { blob_id, position: 0, further_word_indexes: vec![1] },
        ReaderMessage::Load(LoadRequest { blob_id, blocks: 0..1, slack_micros: 0, class: None }),
        ReaderMessage::Get { blob_id, blocks: 0..3 },
        ReaderMessage::Cancel { blob_id, block_index: 1 },
        ReaderMessage::ReportCorrupt { blob_id, block_index: 1 },
    ];
    let header = ChunkHeader {
        writer_id: Default::default(),
        chunk_id: ChunkId { blob_id: heronfs_fuzz::samples::build_blob_id(0), index: 0 },
        digest: ChunkDigest { length: 1, block_hashes: vec![hash_block(0, b"a")] },
        capability: capability(),
        downstream: cluster.peers[1..].to_vec(),
        bundle: None,
    };
    let upload = vec![
        build_frame(UploadFrame::Begin(StreamId(1), header)),
        build_frame(UploadFrame::Block(StreamId(1), 1)),
        Piece::Raw(b"a".to_vec()),
    ];
    let sessions = requests.chain([(4, read.map(build_frame).into()), (5, upload)]);
    sessions.map(|(selector, pieces)| [vec![selector], encode_sequence(pieces)].concat()).collect()
}

fuzz_target!(init: write_seeds(build_seeds()), |input: &[u8]| {
    if let [selector, bytes @ ..] = input {
        CLUSTER.0.runtime.block_on(send_pieces(*selector, decode_sequence(bytes)));
    }
});
