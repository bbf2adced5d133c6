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
        let table = transaction.open_table(self.get_definition())?;
        let mut records = Vec::new();
        let mut byte_count = RECORD_OVERHEAD_BYTES;
        let mut next = None;
        for item in table.range(cursor..)? {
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

    /// Verifies and stores the [`SnapshotPage::data`] of one page. Call [`Self::delete`] before the
    /// first page, and import the pages in order.
    pub fn import_page(
        &self,
        transaction: &WriteTransaction,
        data: &[u8],
    ) -> Result<(), StorageError> {
        let mut table = transaction.open_table(self.get_definition())?;
        let mut cursor = table.upper_bound_mut(Bound::<&[u8]>::Unbounded)?;
        for (key, record) in decode::<Vec<(Bytes, Bytes)>>(data)? {
            verify_record(&key, &record)?;
            cursor.insert_before(&key[..], &record[..]).map_err(redb::Error::from)?;
        }
        Ok(cursor.close().map_err(redb::Error::from)?)
    }
}
