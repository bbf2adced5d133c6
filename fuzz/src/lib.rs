//! What the fuzz targets share: the input format, seed inputs and a cluster in the process.

pub mod cluster;
pub mod samples;

use std::path::Path;
use std::{env, fs};

use serde::de::DeserializeOwned;

const MAX_SEQUENCE_LENGTH: usize = 48;

/// Decodes consecutive values. It skips each byte that starts no value, so that one mutation does
/// not invalidate the rest of the input.
pub fn decode_sequence<T: DeserializeOwned>(mut input: &[u8]) -> Vec<T> {
    let mut values = Vec::new();
    while !input.is_empty() && values.len() < MAX_SEQUENCE_LENGTH {
        match postcard::take_from_bytes(input) {
            Ok((value, rest)) => {
                values.push(value);
                input = rest;
            }
            Err(_) => input = &input[1..],
        }
    }
    values
}

/// The inverse of [`decode_sequence`].
pub fn encode_sequence<T: serde::Serialize>(values: impl IntoIterator<Item = T>) -> Vec<u8> {
    values.into_iter().flat_map(|value| postcard::to_stdvec(&value).unwrap()).collect()
}

/// Adds valid inputs to the corpus in `FUZZ_SEED_DIRECTORY`, before libFuzzer reads it.
pub fn write_seeds(seeds: impl IntoIterator<Item = Vec<u8>>) {
    let Some(directory) = env::var_os("FUZZ_SEED_DIRECTORY") else { return };
    for (index, seed) in seeds.into_iter().enumerate() {
        fs::write(Path::new(&directory).join(format!("seed-{index}")), seed).unwrap();
    }
}

/// Changes to a valid encoding that is too large, or too strictly checked, to be generated.
#[derive(serde::Serialize, serde::Deserialize)]
pub enum Edit {
    Overwrite(u16, Vec<u8>),
    Insert(u16, Vec<u8>),
    Remove(u16, u8),
    Truncate(u16),
}

impl Edit {
    pub fn apply(&self, bytes: &mut Vec<u8>) {
        let (offset, removed_count, inserted) = match self {
            Self::Overwrite(offset, data) => (offset, data.len(), &data[..]),
            Self::Insert(offset, data) => (offset, 0, &data[..]),
            Self::Remove(offset, count) => (offset, usize::from(*count), &[][..]),
            Self::Truncate(offset) => (offset, bytes.len(), &[][..]),
        };
        let start = usize::from(*offset) % (bytes.len() + 1);
        bytes.splice(start..bytes.len().min(start + removed_count), inserted.iter().copied());
    }
}

/// Runs `edit` on the body of a disk record, then restores its checksum, so that the decoder
/// behind the checksum sees the change.
pub fn edit_record(record: &mut Vec<u8>, edit: &Edit) {
    const CHECKSUM_BYTES: usize = 8;
    record.truncate(record.len().saturating_sub(CHECKSUM_BYTES));
    edit.apply(record);
    let checksum = blake3::hash(record);
    record.extend_from_slice(&checksum.as_bytes()[..CHECKSUM_BYTES]);
}
