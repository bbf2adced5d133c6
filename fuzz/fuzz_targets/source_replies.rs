//! A reader whose source sends anything delivers only the true content.

#![no_main]

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use heronfs_exchange::{Exchange, ExchangeConfig, Extent, Locator, StreamEvent};
use heronfs_fuzz::cluster::{LOOPBACK, PARAMETERS, create_runtime, require_isolated_network};
use heronfs_fuzz::samples::build_blob_id;
use heronfs_fuzz::{decode_sequence, encode_sequence, write_seeds};
use heronfs_net::{ConnectionWriter, ControlPool, Network, create_cluster};
use heronfs_proto::control::Holder;
use heronfs_proto::hash_tree::hash_block;
use heronfs_proto::read::{BlockHeader, MissingCause, ReaderMessage, SharingReader, SourceMessage};
use heronfs_proto::{BLOCK_BYTES, Capability, Contact, SegmentId};
use libfuzzer_sys::fuzz_target;
use serde::{Deserialize, Serialize};
use tokio::io::{self, AsyncWriteExt};
use tokio::time::timeout;

/// Two blocks, each a chunk.
const CONTENT: &[u8] = &[7; BLOCK_BYTES + 3];
const TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
enum Piece {
    Message(SourceMessage),
    /// The true bytes of the block with this index.
    Payload(bool),
    Raw(Vec<u8>),
}

/// The networks of the source and of the reader.
static NETWORKS: LazyLock<[Network; 2]> = LazyLock::new(|| {
    require_isolated_network();
    let cluster = create_cluster(PARAMETERS).unwrap();
    [&cluster.peer, &cluster.admin].map(|credential| Network::new(credential).unwrap())
});

async fn read_from_source(pieces: Vec<Piece>) {
    let [source, reader] = &*NETWORKS;
    let mut listener = source.listen(LOOPBACK).unwrap();
    let contact = Contact { peer_id: source.identity().key_id, address: listener.local_address() };
    let locator: Locator = Arc::new(move |_, _| {
        Box::pin(async move { vec![Holder { contact, zone: String::new(), held: 3 }] })
    });
    let exchange = Exchange::new(
        ControlPool::new(reader.clone()).0,
        ExchangeConfig { zone: String::new(), share_address: None },
    );
    let stream = exchange.open_stream(2, false, locator);
    stream.push_extent(Extent {
        segment_id: SegmentId { blob_id: build_blob_id(0), index: 0 },
        blob_length: CONTENT.len() as u64,
        blocks: 0..2,
        chunk_hashes: CONTENT
            .chunks(BLOCK_BYTES)
            .zip(0..)
            .map(|(block, index)| hash_block(index, block))
            .collect(),
        capability: Capability::default(),
    });

    stream.advance(0, 2);

    let mut bytes = Vec::new();
    for piece in pieces {
        match piece {
            Piece::Message(message) => {
                ConnectionWriter::encode_frame(&message, &mut bytes).unwrap()
            }
            Piece::Payload(index) => {
                bytes.extend(CONTENT.chunks(BLOCK_BYTES).nth(index.into()).unwrap())
            }
            Piece::Raw(raw) => bytes.extend(raw),
        }
    }
    let serve = async {
        let (mut reader, mut writer) = listener.accept().await.into_split();
        while !matches!(reader.read_frame().await.ok()?, ReaderMessage::Get { .. }) {}
        writer.write_all(&bytes).await.ok()?;
        writer.shutdown().await.ok()?;
        io::copy(&mut reader, &mut io::sink()).await.ok()
    };
    let receive = async {
        let mut expected_blocks = CONTENT.chunks(BLOCK_BYTES);
        while let Some(event) = stream.receive_event().await {
            let StreamEvent::Blocks(blocks) = event else { continue };
            for delivered in blocks {
                assert!(
                    expected_blocks.next() == Some(&delivered.block.data[..]),
                    "the reader delivered a wrong block"
                );
            }
        }
    };
    drop(
        timeout(TIMEOUT, async {
            tokio::select! { biased; () = receive => {}, _ = serve => {} }
        })
        .await,
    );
}

fn build_seed() -> Vec<u8> {
    let blob_id = build_blob_id(0);
    let build_header = |block_index, length| {
        Piece::Message(SourceMessage::Block(BlockHeader {
            blob_id,
            block_index,
            length,
            leaf_count: 1,
            proof: Vec::new(),
            sent_at_micros: 0,
            requested_at_micros: 0,
            backlog: 0,
        }))
    };
    encode_sequence([
        Piece::Message(SourceMessage::Readers {
            blob_id,
            readers: vec![SharingReader { address: LOOPBACK, zone: "a".into(), is_cache: true }],
        }),
        Piece::Message(SourceMessage::Have { blob_id, words: vec![(0, 3)] }),
        build_header(0, BLOCK_BYTES as u32),
        Piece::Payload(false),
        build_header(1, 3),
        Piece::Payload(true),
        Piece::Message(SourceMessage::Missing {
            blob_id,
            block_index: 1,
            cause: MissingCause::Absent,
        }),
    ])
}

fuzz_target!(
    init: write_seeds([build_seed()]),
    |input: &[u8]| create_runtime().block_on(read_from_source(decode_sequence(input)))
);
