//! The changes that the write-ahead log stores. Every other change is durable only after a checkpoint.

use heronfs_namespace::StorageError;
use heronfs_proto::RingKey;
use heronfs_proto::codec::{decode_record, encode_record};
use heronfs_proto::consensus::{Generation, LogEntry};
use redb::WriteTransaction;
use serde::{Deserialize, Serialize};

use super::applied_state::apply_commands;
use super::tables;
use crate::database::{Pacer, StorageResult};

/// A change of a group that has a record in the last checkpoint. Variants are identified by position.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    /// Replaces the entries from `first_index` on.
    Append { key: RingKey, first_index: u64, entries: Vec<LogEntry> },
    /// Raises the seal.
    Promise { key: RingKey, generation: Generation },
    /// The entries up to `last_index` were applied. The checkpoint may include them.
    Apply { key: RingKey, last_index: u64 },
}

impl Change {
    /// Appends the length of this change's record to `payload`, and the record.
    pub(crate) fn encode_into(&self, payload: &mut Vec<u8>) {
        let record = encode_record(self);
        payload.extend((record.len() as u64).to_le_bytes());
        payload.extend_from_slice(&record);
    }

    pub(super) fn write_to(&self, transaction: &WriteTransaction) -> StorageResult {
        match *self {
            Self::Append { key, first_index, ref entries } => {
                tables::replace_entries(transaction, key, first_index, entries)
            }
            Self::Promise { key, generation } => {
                let mut record = tables::read_record(transaction, key)?;
                record.promised = generation;
                tables::write_record(transaction, &record)
            }
            Self::Apply { key, last_index } => {
                let mut record = tables::read_record(transaction, key)?;
                let first_index = record.applied.index + 1;
                let entries = tables::read_entries(transaction, key, first_index..=last_index)?;
                record.advance_applied_position(&entries)?;
                tables::write_record(transaction, &record)?;
                apply_commands(
                    transaction,
                    &record.get_namespace(),
                    first_index,
                    &entries,
                    Pacer::default(),
                )
                .map(drop)
            }
        }
    }
}

/// Repeats the changes that [`Change::encode_into`] has appended to `payload`.
pub(crate) fn replay_changes(transaction: &WriteTransaction, mut payload: &[u8]) -> StorageResult {
    while let Some((length, remainder)) = payload.split_first_chunk() {
        let record;
        (record, payload) = (remainder.split_at_checked(u64::from_le_bytes(*length) as usize))
            .ok_or(StorageError::Inconsistent("the write-ahead log ends within a change"))?;
        decode_record::<Change>(record)?.write_to(transaction)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use heronfs_proto::codec::split_record;

    use super::*;

    #[test]
    fn encoding_of_each_change_does_not_change() {
        let key = RingKey(5);
        let entries = vec![LogEntry { term: 7, is_configuration: true, data: vec![9].into() }];
        let samples: [(_, &[u8]); 3] = [
            (Change::Append { key, first_index: 6, entries }, &[0, 5, 6, 1, 7, 1, 1, 9]),
            (Change::Promise { key, generation: Generation(6) }, &[1, 5, 6]),
            (Change::Apply { key, last_index: 6 }, &[2, 5, 6]),
        ];
        for (change, expected) in samples {
            let mut payload = Vec::new();
            change.encode_into(&mut payload);
            let (length, record) = payload.split_first_chunk().unwrap();
            assert_eq!(u64::from_le_bytes(*length), record.len() as u64);
            assert_eq!(split_record(record).unwrap(), (3, expected));
        }
    }
}
