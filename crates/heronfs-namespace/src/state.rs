//! Typed and checksummed access to the table of one state, with rollback of a refused operation.

use std::cell::Cell;
use std::ops::Bound;

use bytes::Bytes;
use heronfs_proto::codec::{Encoded, decode, encode_versioned_record, split_record};
use heronfs_proto::index::{Entry, EntryKind, IndexError, VersionId};
use heronfs_proto::path::{Name, VolumePath};
use heronfs_proto::{ChunkSize, FeatureLevel, VolumeId};
use redb::ReadableTable;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::{Result, StorageError, split_failure};
use crate::keys::{self, Key};
use crate::records::Header;
use crate::{Changes, Genesis, ReplayRules};

/// The number of entries, versions or uploads that one command removes before it stops, so that no
/// command delays the log for long.
const WORK_BUDGET: usize = 1024;
/// From level 4, the work budget also ends with this many written records, or bytes in them. One entry
/// can have 10,000 references to blobs, or a path of 4 KiB in several records.
const MAX_WRITE_COUNT: usize = 12 << 10;
const MAX_WRITTEN_BYTES: usize = 768 << 10;
/// From level 4, decoding an entry costs a unit of the work budget for this many blobs.
const BLOBS_PER_WORK_UNIT: usize = 128;
/// A page ends after this many reads of records. A long record counts once for each [`READ_UNIT_BYTES`].
const MAX_READ_COUNT: usize = 32 << 10;
const READ_UNIT_BYTES: usize = 512;

pub(crate) type RawBytes = &'static [u8];

/// A table of a read transaction or of a write transaction.
pub(crate) trait Table: ReadableTable<RawBytes, RawBytes> {}

impl<T: ReadableTable<RawBytes, RawBytes>> Table for T {}

pub(crate) struct State<T> {
    table: T,
    pub header: Header,
    /// What remains of [`WORK_BUDGET`].
    pub work_budget: usize,
    /// See [`MAX_READ_COUNT`]. No command may depend on it, so that reads stay free to change.
    read_count: Cell<usize>,
    write_count: usize,
    written_bytes: usize,
    /// By how much the command has changed the total length of the keys and the records.
    pub added_bytes: i64,
    /// The rules of the command. In a query they are [`Header::min_rules`].
    pub rules: ReplayRules,
    /// From level 3, the name of the credential whose mutations are being applied.
    pub author: Option<String>,
    /// What the command has written that a lease covers.
    pub changes: Changes,
    /// The previous value of each key that the command has written, oldest first.
    undo_log: Vec<(Vec<u8>, Option<Vec<u8>>)>,
}

pub(crate) type WritableState<'a> = State<redb::Table<'a, RawBytes, RawBytes>>;

/// The fields of [`Genesis::Volume`].
pub(crate) struct Volume<'a> {
    pub name: &'a Name,
    pub volume_id: VolumeId,
    pub chunk_size: ChunkSize,
}

fn digest_key(key: &[u8]) -> [u8; 4] {
    *blake3::hash(key).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Returns the encoded value in `record`. The checksum covers a digest of the key, so a corrupt key
/// is detected too.
pub(crate) fn verify_record(key: &[u8], record: &[u8]) -> Result<Encoded, StorageError> {
    let (version, body) = split_record(record)?;
    let (key_digest, bytes): ([u8; 4], Bytes) = decode(body)?;
    if key_digest != digest_key(key) {
        return Err(StorageError::Inconsistent("a record is stored under another record's key"));
    }
    Ok(Encoded { level: FeatureLevel(version.saturating_sub(1).into()), bytes })
}

/// The format version of a record is one more than the feature level of its value.
fn build_record(key: &[u8], value: Encoded) -> Vec<u8> {
    let version = u8::try_from(value.level.0 + 1).expect("FeatureLevel::MAX is below 255");
    encode_versioned_record(version, &(digest_key(key), value.bytes))
}

fn count_read(read_count: &Cell<usize>, record: &[u8]) {
    read_count.update(|count| count + 1 + record.len() / READ_UNIT_BYTES);
}

fn read_value<V: DeserializeOwned>(
    table: &impl Table,
    key: &Key<V>,
    read_count: &Cell<usize>,
) -> Result<Option<V>, StorageError> {
    let record = table.get(key.bytes.as_slice())?;
    count_read(read_count, record.as_ref().map_or(&[], |record| record.value()));
    let Some(record) = record else { return Ok(None) };
    Ok(Some(verify_record(&key.bytes, record.value())?.decode()?))
}

impl<T: Table> State<T> {
    fn new(table: T, header: Header) -> Self {
        Self {
            table,
            rules: header.min_rules,
            header,
            work_budget: WORK_BUDGET,
            read_count: Cell::new(0),
            write_count: 0,
            written_bytes: 0,
            added_bytes: 0,
            author: None,
            changes: Changes::default(),
            undo_log: Vec::new(),
        }
    }

    pub fn load(table: T) -> Result<Self, StorageError> {
        let header = read_value(&table, &keys::header(), &Cell::new(0))?;
        Ok(Self::new(table, header.ok_or(StorageError::Inconsistent("the header is missing"))?))
    }

    pub fn get<V: DeserializeOwned>(&self, key: &Key<V>) -> Result<Option<V>, StorageError> {
        read_value(&self.table, key, &self.read_count)
    }

    /// Excludes the reads so far, which every page of the query repeats, from the budget.
    pub fn renew_read_budget(&self) {
        self.read_count.set(0);
    }

    /// Returns whether a query has read so much that its page should end.
    pub fn has_spent_read_budget(&self) -> bool {
        self.read_count.get() >= MAX_READ_COUNT
    }

    /// Reads a record that another record refers to.
    pub fn get_required<V: DeserializeOwned>(&self, key: &Key<V>) -> Result<V, StorageError> {
        self.get(key)?.ok_or(StorageError::Inconsistent("a referenced record is missing"))
    }

    /// Iterates over the records whose keys start with `prefix` and sort after `start_after`.
    pub fn scan<V: DeserializeOwned>(
        &self,
        prefix: Key<V>,
        start_after: &[u8],
    ) -> Result<impl Iterator<Item = Result<(Key<V>, V), StorageError>> + use<'_, T, V>, StorageError>
    {
        let start = match prefix.bytes.as_slice() {
            prefix if prefix > start_after => Bound::Included(prefix),
            _ => Bound::Excluded(start_after),
        };
        let records = self.table.range((start, Bound::<&[u8]>::Unbounded))?;
        Ok(records.map_while(move |item| {
            let read_item = || {
                let (key, record) = item?;
                count_read(&self.read_count, record.value());
                let value = verify_record(key.value(), record.value())?;
                if !key.value().starts_with(&prefix.bytes) {
                    return Ok(None);
                }
                Ok(Some((Key::from_bytes(key.value().to_vec()), value.decode()?)))
            };
            read_item().transpose()
        }))
    }

    /// Iterates over the records of a queue with the one-byte `prefix`, the last first.
    pub fn scan_backwards<V: DeserializeOwned>(
        &self,
        prefix: Key<V>,
    ) -> Result<impl Iterator<Item = Result<(Key<V>, V), StorageError>> + use<'_, T, V>, StorageError>
    {
        let end = [prefix.bytes[0] + 1];
        Ok(self.table.range(prefix.bytes.as_slice()..end.as_slice())?.rev().map(|item| {
            let (key, record) = item?;
            let value = verify_record(key.value(), record.value())?.decode()?;
            Ok((Key::from_bytes(key.value().to_vec()), value))
        }))
    }

    pub fn get_first<V: DeserializeOwned>(
        &self,
        prefix: Key<V>,
    ) -> Result<Option<(Key<V>, V)>, StorageError> {
        self.scan(prefix, &[])?.next().transpose()
    }

    /// Reads every value under `prefix`. The caller bounds their number.
    pub fn list_values<V: DeserializeOwned>(&self, prefix: Key<V>) -> Result<Vec<V>, StorageError> {
        self.scan(prefix, &[])?.map(|item| Ok(item?.1)).collect()
    }

    pub fn get_volume(&self) -> Result<Volume<'_>, IndexError> {
        match self.header.genesis {
            Genesis::Volume { ref name, volume_id, chunk_size } => {
                Ok(Volume { name, volume_id, chunk_size })
            }
            Genesis::Root => {
                Err(IndexError::InvalidRequest("the root group is not a volume".into()))
            }
        }
    }

    /// Returns `/VOLUME/path`, for an error.
    pub fn format_path(&self, path: &VolumePath) -> String {
        let volume_name = self.get_volume().map_or("", |volume| volume.name.as_str());
        format!("/{volume_name}{}{path}", if path.is_root() { "" } else { "/" })
    }
}

impl<'a> WritableState<'a> {
    /// Writes the initial state into the empty `table`.
    pub fn create(
        table: redb::Table<'a, RawBytes, RawBytes>,
        genesis: &Genesis,
    ) -> Result<(), StorageError> {
        let mut state = Self::new(table, Header::new(genesis.clone()));
        let root =
            Entry::new(VersionId::ROOT_DIRECTORY, EntryKind::Directory, state.header.wall_time);
        state.put(keys::node(root.version), &root.into())?;
        state.put(keys::derived_records_marker(), &())?;
        state.save_header()
    }

    pub fn save_header(&mut self) -> Result<(), StorageError> {
        self.put(keys::header(), &self.header.clone())
    }

    /// Fails if `value` has a set field that a voter with only the command's rules cannot read.
    pub fn put<V: Serialize>(&mut self, key: Key<V>, value: &V) -> Result<(), StorageError> {
        let value = Encoded::for_level(value, self.rules.get_level());
        if self.rules.max(ReplayRules::LEVEL_2) < value.level.into() {
            return Err(StorageError::LevelNotFinalized(value.level));
        }
        let record = build_record(&key.bytes, value);
        let previous = self.table.insert(key.bytes.as_slice(), record.as_slice())?;
        let previous = previous.map(|record| record.value().to_vec());
        let byte_count = key.bytes.len() + record.len();
        self.written_bytes += byte_count;
        self.added_bytes += byte_count as i64;
        self.finish_write(key.bytes, previous)
    }

    pub fn delete<V>(&mut self, key: Key<V>) -> Result<(), StorageError> {
        let previous = self.table.remove(key.bytes.as_slice())?;
        let previous = previous.map(|record| record.value().to_vec());
        self.finish_write(key.bytes, previous)
    }

    fn finish_write(
        &mut self,
        key: Vec<u8>,
        previous: Option<Vec<u8>>,
    ) -> Result<(), StorageError> {
        self.write_count += 1;
        self.added_bytes -= previous.as_ref().map_or(0, |record| key.len() + record.len()) as i64;
        if self.rules >= ReplayRules::LEVEL_4
            && (self.write_count >= MAX_WRITE_COUNT || self.written_bytes >= MAX_WRITTEN_BYTES)
        {
            self.work_budget = 0;
        }
        self.record_change_of_key(&key, previous.as_deref())?;
        self.undo_log.push((key, previous));
        Ok(())
    }

    /// Runs `operation`, and reverts its changes if it is refused.
    pub fn run_atomically<V>(
        &mut self,
        operation: impl FnOnce(&mut Self) -> Result<V>,
    ) -> Result<Result<V, IndexError>, StorageError> {
        self.undo_log.clear();
        let previous = (self.header.clone(), self.added_bytes);
        let result = split_failure(operation(self))?;
        if result.is_err() {
            (self.header, self.added_bytes) = previous;
            while let Some((key, previous)) = self.undo_log.pop() {
                match previous {
                    Some(record) => self.table.insert(key.as_slice(), record.as_slice())?,
                    None => self.table.remove(key.as_slice())?,
                };
            }
        }
        Ok(result)
    }

    pub fn spend_work(&mut self, unit_count: usize) {
        self.work_budget = self.work_budget.saturating_sub(unit_count);
    }

    /// Returns the units of the work budget that decoding `entry` has cost.
    pub fn measure_decoding(&self, entry: &Entry) -> usize {
        if self.rules >= ReplayRules::LEVEL_4 { entry.blobs.len() / BLOBS_PER_WORK_UNIT } else { 0 }
    }
}
