//! No request, query or snapshot page makes the state machine panic or contradict itself.

#![no_main]

use std::time::Duration;

use heronfs_fuzz::samples::{VOLUME, build_blob_id, build_identity, list_index_requests};
use heronfs_fuzz::{decode_sequence, encode_sequence, write_seeds};
use heronfs_namespace::{Command, Genesis, Namespace, Operation};
use heronfs_proto::codec::{decode_message, encode_message};
use heronfs_proto::index::{IndexRequest, IndexResponse, UnixTime};
use heronfs_proto::{ChunkSize, FeatureLevel, RingKey};
use libfuzzer_sys::fuzz_target;
use redb::backends::InMemoryBackend;
use redb::{Database, ReadableDatabase};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
enum Action {
    Request(u8, IndexRequest),
    Maintain(UnixTime),
    StartEpoch(u64),
    ImportPage(Vec<u8>),
    UseRootGroup,
}

thread_local! {
    static DATABASE: Database = Database::builder()
        .set_cache_size(16 << 20)
        .create_with_backend(InMemoryBackend::new())
        .unwrap();
}

fn run_actions(database: &Database, actions: Vec<Action>) {
    let (namespace, other_slot) = (Namespace::new(RingKey(0), 0), Namespace::new(RingKey(0), 1));
    let genesis = Genesis::Volume {
        name: VOLUME.parse().unwrap(),
        volume_id: build_blob_id(0).volume_id,
        chunk_size: ChunkSize::MIN,
    };
    let mut transaction = database.begin_write().unwrap();
    namespace.initialize(&transaction, &genesis).unwrap();
    let (mut time, mut level) = (UnixTime(0), FeatureLevel::MAX);
    for action in actions {
        let operation = match action {
            Action::Request(caller, IndexRequest::Query { query, .. }) => {
                transaction.commit().unwrap();
                let response = namespace.query(
                    &database.begin_read().unwrap(),
                    &build_identity(caller),
                    &query,
                );
                decode_message::<IndexResponse>(&encode_message(&response.unwrap())).unwrap();
                transaction = database.begin_write().unwrap();
                continue;
            }
            Action::Request(caller, request) => {
                level = FeatureLevel(1 + u32::from(caller / 86))
                    .max(FeatureLevel::get_required_by(&request));
                Operation::Request { identity: build_identity(caller), request }
            }
            Action::Maintain(now) => {
                time = now;
                Operation::Maintain
            }
            Action::StartEpoch(epoch) => {
                Operation::StartEpoch { epoch, superseded_epochs: [].into() }
            }
            Action::ImportPage(data) => {
                drop(other_slot.import_page(&transaction, &data));
                continue;
            }
            Action::UseRootGroup => {
                namespace.initialize(&transaction, &Genesis::Root).unwrap();
                continue;
            }
        };
        let command = Command::new(time, Duration::ZERO, level.into(), operation);
        namespace.apply(&transaction, &command).unwrap();
    }
}

fuzz_target!(
    init: {
        let requests = list_index_requests().into_iter().map(|request| Action::Request(0, request));
        write_seeds([encode_sequence(requests.chain([Action::Maintain(UnixTime(1 << 40))]))]);
    },
    |input: &[u8]| DATABASE.with(|database| run_actions(database, decode_sequence(input)))
);
