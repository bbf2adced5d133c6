//! The tables that hold group records, log entries and founding reservations.

use std::ops::RangeInclusive;

use heronfs_namespace::StorageError;
use heronfs_proto::codec::{decode_record, encode_record};
use heronfs_proto::consensus::{LogEntry, LogPosition};
use heronfs_proto::{RingKey, VolumeId};
use redb::{
    Key, ReadOnlyTable, ReadTransaction, ReadableTable, TableDefinition, TableError,
    WriteTransaction,
};

use super::{GroupRecord, SpareCopy, SupersededState};
use crate::database::{Database, StorageResult, convert_error};

type Table<K> = TableDefinition<'static, K, &'static [u8]>;

/// By group key.
const GROUPS: Table<u64> = TableDefinition::new("groups");
/// By group key and log index.
const LOG: Table<(u64, u64)> = TableDefinition::new("log");
/// By group key.
const SPARE_COPIES: Table<u64> = TableDefinition::new("spare-copies");
/// By group key. Release 0.3.0 ignores it, and a record lacks the generations that it has joined.
const ANCESTRIES: Table<u64> = TableDefinition::new("ancestries");
/// By group key. Release 0.3.0 ignores it, and the tables of those states.
const SUPERSEDED_STATES: Table<u64> = TableDefinition::new("superseded-states");
/// One record: the reserved group IDs, oldest first.
const RESERVATIONS: Table<u64> = TableDefinition::new("reservations");

pub(crate) fn open_if_exists<K: Key>(
    transaction: &ReadTransaction,
    definition: TableDefinition<'_, K, &'static [u8]>,
) -> StorageResult<Option<ReadOnlyTable<K, &'static [u8]>>> {
    match transaction.open_table(definition) {
        Ok(table) => Ok(Some(table)),
        Err(TableError::TableDoesNotExist(_)) => Ok(None),
        Err(error) => Err(convert_error(error)),
    }
}

pub(super) fn read_records(transaction: &ReadTransaction) -> StorageResult<Vec<GroupRecord>> {
    let Some(table) = open_if_exists(transaction, GROUPS)? else { return Ok(Vec::new()) };
    let rows = table.iter().map_err(convert_error)?;
    rows.map(|row| Ok(decode_record(row.map_err(convert_error)?.1.value())?)).collect()
}

pub(super) fn read_record(
    transaction: &WriteTransaction,
    key: RingKey,
) -> StorageResult<GroupRecord> {
    let table = transaction.open_table(GROUPS)?;
    let value = table.get(key.0)?.ok_or(StorageError::Inconsistent("a group has no record"))?;
    Ok(decode_record(value.value())?)
}

pub(super) fn write_record(transaction: &WriteTransaction, record: &GroupRecord) -> StorageResult {
    let mut table = transaction.open_table(GROUPS).map_err(convert_error)?;
    table.insert(record.group_id.ring_key().0, &*encode_record(record)).map_err(convert_error)?;
    Ok(())
}

pub(super) fn delete_record(transaction: &WriteTransaction, key: RingKey) -> StorageResult {
    transaction.open_table(GROUPS).map_err(convert_error)?.remove(key.0).map_err(convert_error)?;
    transaction.open_table(ANCESTRIES)?.remove(key.0)?;
    Ok(())
}

pub(super) fn read_ancestry(
    transaction: &ReadTransaction,
    key: RingKey,
) -> StorageResult<Vec<LogPosition>> {
    let Some(table) = open_if_exists(transaction, ANCESTRIES)? else { return Ok(Vec::new()) };
    Ok(table.get(key.0)?.map(|value| decode_record(value.value())).transpose()?.unwrap_or_default())
}

pub(super) fn write_ancestry(
    transaction: &WriteTransaction,
    key: RingKey,
    positions: &[LogPosition],
) -> StorageResult {
    transaction.open_table(ANCESTRIES)?.insert(key.0, &*encode_record(&positions))?;
    Ok(())
}

pub(super) fn read_spare_copy(
    transaction: &ReadTransaction,
    key: RingKey,
) -> StorageResult<Option<SpareCopy>> {
    let Some(table) = open_if_exists(transaction, SPARE_COPIES)? else { return Ok(None) };
    Ok(table.get(key.0)?.map(|value| decode_record(value.value())).transpose()?)
}

pub(super) fn write_spare_copy(
    transaction: &WriteTransaction,
    key: RingKey,
    copy: Option<SpareCopy>,
) -> StorageResult {
    let mut table = transaction.open_table(SPARE_COPIES)?;
    match copy {
        Some(copy) => table.insert(key.0, &*encode_record(&copy))?,
        None => table.remove(key.0)?,
    };
    Ok(())
}

pub(super) fn read_superseded_states(
    transaction: &ReadTransaction,
    key: RingKey,
) -> StorageResult<Vec<SupersededState>> {
    let Some(table) = open_if_exists(transaction, SUPERSEDED_STATES)? else {
        return Ok(Vec::new());
    };
    Ok(table.get(key.0)?.map(|value| decode_record(value.value())).transpose()?.unwrap_or_default())
}

pub(super) fn write_superseded_states(
    transaction: &WriteTransaction,
    key: RingKey,
    states: &[SupersededState],
) -> StorageResult {
    let mut table = transaction.open_table(SUPERSEDED_STATES)?;
    match states {
        [] => table.remove(key.0)?,
        _ => table.insert(key.0, &*encode_record(&states))?,
    };
    Ok(())
}

/// Reads the log of `key`, which must be contiguous from `first_index`.
pub(super) fn read_log(
    transaction: &ReadTransaction,
    key: RingKey,
    first_index: u64,
) -> StorageResult<Vec<LogEntry>> {
    let Some(table) = open_if_exists(transaction, LOG)? else { return Ok(Vec::new()) };
    let rows = table.range((key.0, 0)..=(key.0, u64::MAX)).map_err(convert_error)?;
    rows.zip(first_index..)
        .map(|(row, expected_index)| {
            let (row_key, value) = row.map_err(convert_error)?;
            if row_key.value().1 != expected_index {
                return Err(StorageError::Inconsistent("the log has a gap"));
            }
            Ok(decode_record(value.value())?)
        })
        .collect()
}

/// Reads the entries of `key` at `indexes`, which must all exist.
pub(super) fn read_entries(
    transaction: &WriteTransaction,
    key: RingKey,
    indexes: RangeInclusive<u64>,
) -> StorageResult<Vec<LogEntry>> {
    let table = transaction.open_table(LOG)?;
    let read_entry = |index| {
        let value = table.get((key.0, index))?;
        Ok(decode_record(value.ok_or(StorageError::Inconsistent("the log has a gap"))?.value())?)
    };
    indexes.map(read_entry).collect()
}

/// Replaces the entries from `first_index` on.
pub(super) fn replace_entries(
    transaction: &WriteTransaction,
    key: RingKey,
    first_index: u64,
    entries: &[LogEntry],
) -> StorageResult {
    let mut table = transaction.open_table(LOG).map_err(convert_error)?;
    if table.get((key.0, first_index))?.is_some() {
        table.retain_in((key.0, first_index)..=(key.0, u64::MAX), |_, _| false)?;
    }
    for (entry, index) in entries.iter().zip(first_index..) {
        table.insert((key.0, index), &*encode_record(entry)).map_err(convert_error)?;
    }
    Ok(())
}

pub(super) fn delete_entries(
    transaction: &WriteTransaction,
    key: RingKey,
    indexes: RangeInclusive<u64>,
) -> StorageResult {
    let mut table = transaction.open_table(LOG).map_err(convert_error)?;
    let range = (key.0, *indexes.start())..=(key.0, *indexes.end());
    table.retain_in(range, |_, _| false).map_err(convert_error)
}

pub(crate) fn read_founder_reservations(
    transaction: &ReadTransaction,
) -> StorageResult<Vec<VolumeId>> {
    let Some(table) = open_if_exists(transaction, RESERVATIONS)? else { return Ok(Vec::new()) };
    let record = table.get(0).map_err(convert_error)?.map(|value| decode_record(value.value()));
    Ok(record.transpose()?.unwrap_or_default())
}

/// Replaces the list of reservations with the result of `update`.
pub(crate) fn update_founder_reservations(
    database: &Database,
    update: impl FnOnce(&mut Vec<VolumeId>),
) -> StorageResult {
    update(&mut database.reservations.borrow_mut());
    let record = encode_record(&*database.reservations.borrow());
    database.write(move |transaction| {
        let mut table = transaction.open_table(RESERVATIONS).map_err(convert_error)?;
        table.insert(0, &*record).map(drop).map_err(convert_error)
    })
}
