//! The parsers of an index export: its file, and the pages that a peer validates and then imports.

#![no_main]

use heronfs_client::ExportReader;
use heronfs_fuzz::samples::{VOLUME, build_blob_id};
use heronfs_fuzz::write_seeds;
use heronfs_namespace::{Genesis, Namespace, PageValidator};
use heronfs_proto::codec::encode_message;
use heronfs_proto::consensus::{ExportSummary, LogPosition};
use heronfs_proto::{ChunkSize, RingKey};
use libfuzzer_sys::fuzz_target;
use redb::backends::InMemoryBackend;
use redb::{Database, ReadableDatabase};

fn build_genesis() -> Genesis {
    let (name, volume_id) = (VOLUME.parse().unwrap(), build_blob_id(0).volume_id);
    Genesis::Volume { name, volume_id, chunk_size: ChunkSize::MIN }
}

fn create_state() -> (Database, Namespace) {
    let database = Database::builder().create_with_backend(InMemoryBackend::new()).unwrap();
    (database, Namespace::new(RingKey(1), 0))
}

/// Returns the export of a new volume, with one record in each page.
fn build_seed() -> Vec<u8> {
    let (database, namespace) = create_state();
    let transaction = database.begin_write().unwrap();
    namespace.initialize(&transaction, &build_genesis()).unwrap();
    transaction.commit().unwrap();
    let (mut pages, mut next) = (Vec::new(), Some(Vec::new()));
    while let Some(cursor) = next {
        let page = namespace.export_page(&database.begin_read().unwrap(), &cursor, 1).unwrap();
        pages.push(page.data);
        next = page.next;
    }
    let summary = ExportSummary {
        group_id: build_blob_id(0).volume_id,
        name: VOLUME.parse().ok(),
        position: LogPosition { term: 1, index: 1 },
        sequence: 1,
        time: Default::default(),
        record_count: pages.len() as u64,
        cluster_id: None,
    };
    let mut file = b"heronfs index export 1\n".to_vec();
    for frame in [vec![encode_message(&summary).to_vec()], pages, vec![Vec::new()]].concat() {
        file.extend((frame.len() as u32).to_le_bytes());
        file.extend(frame);
    }
    assert_eq!(import_file(&file), Some(()));
    file
}

/// Returns `None` if `file` is refused. A page that is not refused must cause no storage error.
fn import_file(file: &[u8]) -> Option<()> {
    let mut reader = ExportReader::new(file).ok()?;
    let (record_count, mut pages) = (reader.summary().record_count, Vec::new());
    let mut validator = PageValidator::new(build_genesis());
    while let Some((data, is_last)) = reader.read_page().ok()? {
        validator.validate_page(&data, is_last.then_some(record_count)).ok()?;
        pages.push(data);
    }
    let (database, namespace) = create_state();
    let transaction = database.begin_write().unwrap();
    pages.iter().for_each(|data| namespace.import_page(&transaction, data).unwrap());
    transaction.commit().unwrap();
    namespace.get_name_and_sequence(&database.begin_read().unwrap()).unwrap();
    Some(())
}

fuzz_target!(init: write_seeds([build_seed()]), |input: &[u8]| {
    import_file(input);
});
