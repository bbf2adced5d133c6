//! Export and import of a state, a page at a time.

use std::ops::Bound;

use bytes::Bytes;
use heronfs_proto::codec::{decode, encode};
use redb::{ReadTransaction, ReadableTable, WriteTransaction};
use serde::{Deserialize, Serialize};

use crate::state::verify_record;
use crate::{Namespace, StorageError};

/// Consecutive records of a state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotPage {
    /// The records, each with a checksum, in an opaque encoding.
    pub data: Vec<u8>,
    /// The `cursor` of the next page, or `None` if this is the last one.
    pub next: Option<Vec<u8>>,
}

/// An upper bound on the two length prefixes of a record in a page.
const RECORD_OVERHEAD_BYTES: usize = 6;

fn build_bounds<'a>(start: &'a [u8], end: Option<&'a [u8]>) -> (Bound<&'a [u8]>, Bound<&'a [u8]>) {
    (Bound::Included(start), end.map_or(Bound::Unbounded, Bound::Excluded))
}

impl Namespace {
    /// Exports the records from `cursor`, which is empty for the first page. The page exceeds
    /// `max_bytes` only if its single record does. Every page of a snapshot must come from one
    /// `transaction`.
    pub fn export_page(
        &self,
        transaction: &ReadTransaction,
        cursor: &[u8],
        max_bytes: usize,
    ) -> Result<SnapshotPage, StorageError> {
        self.export_range(transaction, cursor, None, max_bytes)
    }

    /// Like [`Self::export_page`], for the keys from `start` and before `end`.
    pub fn export_range(
        &self,
        transaction: &ReadTransaction,
        start: &[u8],
        end: Option<&[u8]>,
        max_bytes: usize,
    ) -> Result<SnapshotPage, StorageError> {
        let table = transaction.open_table(self.get_definition())?;
        let mut records = Vec::new();
        let mut byte_count = RECORD_OVERHEAD_BYTES;
        let mut next = None;
        for item in table.range(build_bounds(start, end))? {
            let (key, record) = item?;
            let (key, record) = (key.value(), record.value());
            byte_count += key.len() + record.len() + RECORD_OVERHEAD_BYTES;
            if byte_count > max_bytes && !records.is_empty() {
                next = Some(key.to_vec());
                break;
            }
            verify_record(key, record)?;
            records.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(record)));
        }
        Ok(SnapshotPage { data: encode(&records), next })
    }

    /// Returns a key that divides the records from the key `first` and before `end` into two ranges
    /// that are not empty, unless there is only one record.
    pub fn find_middle_key(
        &self,
        transaction: &ReadTransaction,
        first: &[u8],
        end: Option<&[u8]>,
    ) -> Result<Option<Vec<u8>>, StorageError> {
        let table = transaction.open_table(self.get_definition())?;
        let cursor_bound = end.map_or(Bound::Unbounded, Bound::Excluded);
        let Some((last, _)) = table.upper_bound(cursor_bound)?.peek_prev()? else {
            return Ok(None);
        };
        let last = last.value();
        let prefix_length =
            first.iter().zip(last).take_while(|(left, right)| left == right).count();
        Ok((first < last).then(|| {
            let high = last[prefix_length];
            let middle = first.get(prefix_length).map_or(high, |low| high - (high - low) / 2);
            [&last[..prefix_length], &[middle]].concat()
        }))
    }

    /// Verifies and stores the [`SnapshotPage::data`] of one page. The state must have no record in
    /// the range of its keys.
    pub fn import_page(
        &self,
        transaction: &WriteTransaction,
        data: &[u8],
    ) -> Result<(), StorageError> {
        let mut table = transaction.open_table(self.get_definition())?;
        let records = decode::<Vec<(Bytes, Bytes)>>(data)?;
        let Some((first_key, _)) = records.first() else { return Ok(()) };
        let mut cursor = table.lower_bound_mut(Bound::Included(&first_key[..]))?;
        for (key, record) in records {
            verify_record(&key, &record)?;
            cursor.insert_before(&key[..], &record[..]).map_err(redb::Error::from)?;
        }
        Ok(cursor.close().map_err(redb::Error::from)?)
    }
}
