//! A data directory with edited files opens or is refused, and no corrupt chunk passes verification.

#![no_main]

use std::fs;

use heronfs_fuzz::samples::build_blob_id;
use heronfs_fuzz::{Edit, decode_sequence, edit_record, encode_sequence, write_seeds};
use heronfs_proto::hash_tree::hash_block;
use heronfs_proto::{ChunkId, ChunkSize};
use heronfs_store::{Store, StoreOptions, inspect};
use libfuzzer_sys::fuzz_target;
use serde::{Deserialize, Serialize};

const CONTENT: &[u8] = b"the content of a chunk";

#[derive(Serialize, Deserialize)]
enum Corruption {
    /// Edits the chunk file, the metadata log or the format file.
    File(u8, Edit),
    /// Edits the record in that file and restores its checksum.
    Record(u8, Edit),
    /// Edits the name of the chunk file.
    Name(Edit),
}

fn apply_corruptions(corruptions: Vec<Corruption>) {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || {
        Store::open(
            directory.path(),
            StoreOptions { chunk_size: ChunkSize::MIN, capacity_bytes: None },
        )
    };
    let (chunk_id, chunk_hash) =
        (ChunkId { blob_id: build_blob_id(0), index: 0 }, hash_block(0, CONTENT));
    let store = open_store().unwrap();
    store.write_chunk(chunk_id, CONTENT, chunk_hash).unwrap();
    store.set_segment_metadata(chunk_id.segment_id(), Some(b"metadata")).unwrap();
    drop(store);

    // Each file with the offset of its record.
    let chunk_path = inspect(directory.path()).unwrap().remove(0).path;
    let mut files = [
        (chunk_path, CONTENT.len()),
        (directory.path().join("segments.log"), 4),
        (directory.path().join("format"), 0),
    ];
    for corruption in corruptions {
        match corruption {
            Corruption::File(index, ref edit) | Corruption::Record(index, ref edit) => {
                let (path, record_offset) = &files[usize::from(index) % files.len()];
                let mut bytes = fs::read(path).unwrap();
                if matches!(corruption, Corruption::File(..)) {
                    edit.apply(&mut bytes);
                } else {
                    let mut record = bytes.split_off(bytes.len().min(*record_offset));
                    edit_record(&mut record, edit);
                    bytes.extend(record);
                }
                fs::write(path, bytes).unwrap();
            }
            Corruption::Name(edit) => {
                let path = &mut files[0].0;
                let mut name = path.file_name().unwrap().as_encoded_bytes().to_vec();
                edit.apply(&mut name);
                // Without separators the name stays inside the directory.
                let new_path =
                    path.parent().unwrap().join(String::from_utf8_lossy(&name).replace('/', ""));
                if fs::rename(&path, &new_path).is_ok() {
                    *path = new_path;
                }
            }
        }
    }

    inspect(directory.path()).into_iter().flatten().for_each(|chunk| drop(chunk.verify()));
    let Ok(store) = open_store() else { return };
    drop(store.load_segment_metadata());
    for (segment_id, bitmap) in store.get_inventory() {
        for chunk_id in segment_id.list_chunks(bitmap) {
            let Ok(chunk) = store.open_chunk(chunk_id) else { continue };
            if store.verify_chunk(chunk_id).is_ok() && chunk.chunk_hash() == chunk_hash {
                let read = store.prepare_read(chunk_id, 0..u32::MAX).unwrap();
                let (content, _) = read.read_blocks().unwrap();
                assert_eq!(content, CONTENT);
            }
        }
    }
}

fn build_seeds() -> [Vec<u8>; 2] {
    [
        encode_sequence([
            Corruption::File(0, Edit::Overwrite(3, vec![0])),
            Corruption::Record(1, Edit::Overwrite(9, vec![1])),
        ]),
        encode_sequence([
            Corruption::Record(0, Edit::Overwrite(22, vec![1])),
            Corruption::Name(Edit::Overwrite(37, vec![b'1'])),
        ]),
    ]
}

fuzz_target!(init: write_seeds(build_seeds()), |input: &[u8]| apply_corruptions(decode_sequence(input)));
