//! Export and import of a state, a page at a time.

use std::ops::Bound;

use bytes::Bytes;
use heronfs_proto::FeatureLevel;
use heronfs_proto::codec::{decode, encode};
use heronfs_proto::path::Name;
use redb::{ReadTransaction, ReadableTable, WriteTransaction};
use serde::{Deserialize, Serialize};

use crate::records::Header;
use crate::state::verify_record;
use crate::{Genesis, Namespace, StorageError, keys};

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

/// Checks the pages of a state that no voter has sent, before [`Namespace::import_page`] gets them.
pub struct PageValidator {
    genesis: Genesis,
    last_key: Bytes,
    record_count: u64,
}

impl PageValidator {
    /// Expects a state with `genesis`.
    pub fn new(genesis: Genesis) -> Self {
        Self { genesis, last_key: Bytes::new(), record_count: 0 }
    }

    /// Checks the next page. `total_count` is the number of records in the state, if this is its last.
    pub fn validate_page(&mut self, data: &[u8], total_count: Option<u64>) -> Result<(), String> {
        let records = decode::<Vec<(Bytes, Bytes)>>(data).map_err(|error| error.to_string())?;
        if records.is_empty() {
            return Err("a page has no records".to_owned());
        }
        for (key, record) in records {
            let value = verify_record(&key, &record).map_err(|error| error.to_string())?;
            if value.level > FeatureLevel::MAX {
                return Err(format!("it needs a release with feature level {}", value.level));
            } else if key <= self.last_key {
                return Err("its records are out of order".to_owned());
            } else if self.record_count == 0 {
                let header = value.decode::<Header>().ok().filter(|_| key == keys::header().bytes);
                self.validate_header(&header.ok_or("its first record is not the header")?)?;
            }
            (self.last_key, self.record_count) = (key, self.record_count + 1);
        }
        match total_count {
            Some(count) if count != self.record_count => {
                Err(format!("it has {} records, expected {count}", self.record_count))
            }
            _ => Ok(()),
        }
    }

    fn validate_header(&self, header: &Header) -> Result<(), String> {
        let level = header.min_rules.get_level();
        if header.genesis != self.genesis {
            Err(format!("it is of {:?}, expected {:?}", header.genesis, self.genesis))
        } else if level > FeatureLevel::MAX {
            Err(format!("it needs a release with feature level {level}"))
        } else {
            Ok(())
        }
    }
}

impl Namespace {
    /// Returns the name of the volume, unless this is the root group, and the sequence number.
    pub fn get_name_and_sequence(
        &self,
        transaction: &ReadTransaction,
    ) -> Result<(Option<Name>, u64), StorageError> {
        let state = self.load_state(transaction)?;
        Ok((state.get_volume().ok().map(|volume| volume.name.clone()), state.header.sequence))
    }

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
