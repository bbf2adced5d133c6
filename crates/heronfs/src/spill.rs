//! A sorted map in bounded memory, for the commands on trees of any size.

mod checked_file;

use std::collections::BTreeMap;
use std::fs::File;
use std::marker::PhantomData;
use std::ops::{Bound, Range};
use std::path::PathBuf;
use std::sync::OnceLock;
use std::{env, io, iter};

use anyhow::Context as _;
use heronfs_proto::codec::{decode_message, encode_message};
use heronfs_proto::index::UnixTime;
use heronfs_proto::path::VolumePath;
use redb::{Database, ReadableTable, Table, TableDefinition, WriteTransaction};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::checked_file::CheckedFile;
use crate::exit::exit_with_result;

/// A larger map moves to a temporary file, and then caches this much of it.
const MAX_MEMORY_BYTES: usize = if cfg!(test) { 64 << 10 } else { 2 << 20 };
/// The memory of an item beside its key and its value.
const ITEM_OVERHEAD_BYTES: usize = 96;
/// An iterator reads this many items at once.
const BATCH_LENGTH: usize = 128;
const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("items");

static DIRECTORY: OnceLock<PathBuf> = OnceLock::new();

/// Puts the temporary files into `directory` if it is writable, instead of `$TMPDIR` or `/var/tmp`.
pub fn set_directory(directory: PathBuf) {
    DIRECTORY.get_or_init(|| directory);
}

fn create_temporary_file() -> io::Result<File> {
    let directories =
        DIRECTORY.get().cloned().into_iter().chain(env::var_os("TMPDIR").map(Into::into));
    let file = directories.filter_map(|directory| tempfile::tempfile_in(directory).ok()).next();
    file.map_or_else(|| tempfile::tempfile_in("/var/tmp"), Ok)
}

/// Like a failed allocation, a failure of a temporary file ends the process.
fn exit_on_error<T>(result: anyhow::Result<T>) -> T {
    let result = result.context("cannot use a temporary file in --cache-dir, $TMPDIR or /var/tmp");
    result.unwrap_or_else(|error| exit_with_result(Err(error)))
}

/// A key whose encoding sorts as the key does.
pub trait SortKey {
    /// Appends the encoding, which is no prefix of another.
    fn write_bytes(&self, bytes: &mut Vec<u8>);
    /// Removes one encoding from the start of `bytes`.
    fn read_bytes(bytes: &mut &[u8]) -> Self;
}

impl SortKey for u64 {
    fn write_bytes(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self.to_be_bytes());
    }

    fn read_bytes(bytes: &mut &[u8]) -> Self {
        let (number, rest) = bytes.split_first_chunk().expect("the key has a number");
        *bytes = rest;
        Self::from_be_bytes(*number)
    }
}

impl SortKey for usize {
    fn write_bytes(&self, bytes: &mut Vec<u8>) {
        (*self as u64).write_bytes(bytes);
    }

    fn read_bytes(bytes: &mut &[u8]) -> Self {
        u64::read_bytes(bytes) as Self
    }
}

impl SortKey for UnixTime {
    fn write_bytes(&self, bytes: &mut Vec<u8>) {
        self.0.abs_diff(i64::MIN).write_bytes(bytes);
    }

    fn read_bytes(bytes: &mut &[u8]) -> Self {
        Self(i64::MIN.wrapping_add_unsigned(u64::read_bytes(bytes)))
    }
}

impl SortKey for bool {
    fn write_bytes(&self, bytes: &mut Vec<u8>) {
        bytes.push((*self).into());
    }

    fn read_bytes(bytes: &mut &[u8]) -> Self {
        bytes.split_off_first() == Some(&1)
    }
}

/// A name or a path, which has no NUL.
impl SortKey for Vec<u8> {
    fn write_bytes(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self);
        bytes.push(0);
    }

    fn read_bytes(bytes: &mut &[u8]) -> Self {
        let length = bytes.iter().position(|&byte| byte == 0).expect("the key ends with NUL");
        let text = bytes[..length].to_vec();
        *bytes = &bytes[length + 1..];
        text
    }
}

/// A path from the root of its volume.
impl SortKey for VolumePath {
    fn write_bytes(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self.as_str().as_bytes());
        bytes.push(0);
    }

    fn read_bytes(bytes: &mut &[u8]) -> Self {
        let text = String::from_utf8(Vec::read_bytes(bytes)).expect("a path is UTF-8");
        text.try_into().expect("the key is a valid path")
    }
}

impl<First: SortKey, Second: SortKey> SortKey for (First, Second) {
    fn write_bytes(&self, bytes: &mut Vec<u8>) {
        self.0.write_bytes(bytes);
        self.1.write_bytes(bytes);
    }

    fn read_bytes(bytes: &mut &[u8]) -> Self {
        (First::read_bytes(bytes), Second::read_bytes(bytes))
    }
}

fn encode_key(key: &impl SortKey) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(64);
    key.write_bytes(&mut bytes);
    bytes
}

fn decode_value<V: DeserializeOwned>(bytes: &[u8]) -> V {
    exit_on_error(decode_message(bytes).map_err(Into::into))
}

/// A file without a name. Its one transaction is never committed.
struct TemporaryTable {
    transaction: WriteTransaction,
    _database: Database,
}

impl TemporaryTable {
    fn create() -> anyhow::Result<Self> {
        let backend = CheckedFile::new(create_temporary_file()?);
        let mut builder = Database::builder();
        let database = builder.set_cache_size(MAX_MEMORY_BYTES).create_with_backend(backend)?;
        Ok(Self { transaction: database.begin_write()?, _database: database })
    }

    fn access<T>(&self, operation: impl FnOnce(Table<&[u8], &[u8]>) -> redb::Result<T>) -> T {
        let run_operation = || Ok(operation(self.transaction.open_table(TABLE)?)?);
        exit_on_error(run_operation())
    }
}

enum Storage {
    /// The items, and an upper bound on their memory.
    Memory(BTreeMap<Vec<u8>, Vec<u8>>, usize),
    File(Box<TemporaryTable>),
}

/// Like a `BTreeMap` that returns copies. Only one thread may use it at a time.
pub struct SpillMap<K, V> {
    storage: Storage,
    length: usize,
    types: PhantomData<fn(K) -> V>,
}

impl<K, V> Default for SpillMap<K, V> {
    fn default() -> Self {
        Self { storage: Storage::Memory(BTreeMap::new(), 0), length: 0, types: PhantomData }
    }
}

impl<K: SortKey, V: Serialize + DeserializeOwned> SpillMap<K, V> {
    /// Returns the number of items.
    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns whether it has no item.
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Returns the value at `key`.
    pub fn get(&self, key: &K) -> Option<V> {
        match &self.storage {
            _ if self.is_empty() => None,
            Storage::Memory(items, _) => items.get(&encode_key(key)).map(|it| decode_value(it)),
            Storage::File(file) => file.access(|table| {
                Ok(table.get(&encode_key(key)[..])?.map(|it| decode_value(it.value())))
            }),
        }
    }

    /// Returns whether `key` has a value.
    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    /// Sets the value at `key`, and returns the previous one.
    pub fn insert(&mut self, key: &K, value: &V) -> Option<V> {
        let (key, value) = (encode_key(key), encode_message(value));
        let previous = match &mut self.storage {
            Storage::Memory(items, byte_count) => {
                *byte_count += key.capacity() + value.capacity() + ITEM_OVERHEAD_BYTES;
                items.insert(key, value).map(|it| decode_value(&it))
            }
            Storage::File(file) => file.access(|mut table| {
                Ok(table.insert(&key[..], &value[..])?.map(|it| decode_value(it.value())))
            }),
        };
        self.length += usize::from(previous.is_none());
        if let Storage::Memory(items, MAX_MEMORY_BYTES..) = &self.storage {
            let file = exit_on_error(TemporaryTable::create());
            file.access(|mut table| {
                items.iter().try_for_each(|(key, it)| table.insert(&key[..], &it[..]).map(drop))
            });
            self.storage = Storage::File(file.into());
        }
        previous
    }

    /// Removes the value at `key`, and returns it.
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let key = encode_key(key);
        let previous = match &mut self.storage {
            Storage::Memory(items, _) => items.remove(&key).map(|it| decode_value(&it)),
            Storage::File(file) => file
                .access(|mut table| Ok(table.remove(&key[..])?.map(|it| decode_value(it.value())))),
        };
        self.length -= usize::from(previous.is_some());
        previous
    }

    /// Reads the items that follow `cursor`, or precede it if `is_reversed`, and moves it past them.
    fn read_batch(
        &self,
        cursor: &mut Option<Vec<u8>>,
        is_reversed: bool,
        length: usize,
    ) -> Option<Vec<(K, V)>> {
        let bound = cursor.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        let range = if is_reversed { (Bound::Unbounded, bound) } else { (bound, Bound::Unbounded) };
        let decode_item = |mut key: &[u8], it: &[u8]| (K::read_bytes(&mut key), decode_value(it));
        let batch: Vec<(K, V)> = match &self.storage {
            Storage::Memory(items, _) => {
                select_direction(items.range::<[u8], _>(range), is_reversed)
                    .take(length)
                    .map(|(key, value)| decode_item(key, value))
                    .collect()
            }
            Storage::File(file) => file.access(|table| {
                select_direction(table.range(range)?, is_reversed)
                    .take(length)
                    .map(|item| item.map(|(key, value)| decode_item(key.value(), value.value())))
                    .collect()
            }),
        };
        *cursor = Some(encode_key(&batch.last()?.0));
        Some(batch)
    }

    /// Iterates in the order of the keys.
    pub fn iter(&self) -> impl Iterator<Item = (K, V)> {
        let mut cursor = None;
        iter::from_fn(move || self.read_batch(&mut cursor, false, BATCH_LENGTH)).flatten()
    }

    /// Iterates from the last key to the first.
    pub fn iter_reversed(&self) -> impl Iterator<Item = (K, V)> {
        let mut cursor = None;
        iter::from_fn(move || self.read_batch(&mut cursor, true, BATCH_LENGTH)).flatten()
    }

    /// Like [`Self::iter`], and frees the map with the iterator.
    pub fn into_items(self) -> impl Iterator<Item = (K, V)> {
        let mut cursor = None;
        iter::from_fn(move || self.read_batch(&mut cursor, false, BATCH_LENGTH)).flatten()
    }
}

fn select_direction<T>(
    mut items: impl DoubleEndedIterator<Item = T>,
    is_reversed: bool,
) -> impl Iterator<Item = T> {
    iter::from_fn(move || if is_reversed { items.next_back() } else { items.next() })
}

impl<K: SortKey, V: Serialize + DeserializeOwned> Extend<(K, V)> for SpillMap<K, V> {
    fn extend<I: IntoIterator<Item = (K, V)>>(&mut self, items: I) {
        for (key, value) in items {
            self.insert(&key, &value);
        }
    }
}

impl<K: SortKey, V: Serialize + DeserializeOwned> FromIterator<(K, V)> for SpillMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(items: I) -> Self {
        let mut map = Self::default();
        map.extend(items);
        map
    }
}

/// Like a `BTreeSet`.
pub type SpillSet<K> = SpillMap<K, ()>;

impl<K: SortKey> SpillSet<K> {
    /// Collects `keys`.
    pub fn from_keys(keys: impl IntoIterator<Item = K>) -> Self {
        keys.into_iter().map(|key| (key, ())).collect()
    }
}

/// Like a `Vec` that returns copies.
pub struct SpillList<V>(SpillMap<usize, V>);

impl<V> Default for SpillList<V> {
    fn default() -> Self {
        Self(SpillMap::default())
    }
}

impl<V: Serialize + DeserializeOwned> SpillList<V> {
    /// Returns the number of items.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Returns the item at `index`.
    pub fn get(&self, index: usize) -> Option<V> {
        self.0.get(&index)
    }

    /// Appends `value`.
    pub fn push(&mut self, value: &V) {
        self.0.insert(&self.len(), value);
    }

    /// Iterates from the first item to the last.
    pub fn iter(&self) -> impl Iterator<Item = V> {
        self.0.iter().map(|(_, value)| value)
    }

    /// Iterates over the indexes in `range` and their items.
    pub fn iter_range(&self, range: Range<usize>) -> impl Iterator<Item = (usize, V)> {
        let mut cursor = range.start.checked_sub(1).map(|index| encode_key(&index));
        let batch_length = range.len().min(BATCH_LENGTH);
        let batches = iter::from_fn(move || self.0.read_batch(&mut cursor, false, batch_length));
        batches.flatten().take(range.len())
    }

    /// Iterates over `indexes` and their items.
    pub fn iter_selected(&self, indexes: &SpillSet<usize>) -> impl Iterator<Item = (usize, V)> {
        let mut indexes = indexes.iter().map(|(index, ())| index).peekable();
        let read_run = move || {
            let start = indexes.next()?;
            let length = (1..).take_while(|it| indexes.next_if_eq(&(start + it)).is_some()).count();
            Some(self.iter_range(start..start + length + 1))
        };
        iter::from_fn(read_run).flatten()
    }

    /// Iterates over the indexes before `end` and their items, from the last.
    pub fn iter_before(&self, end: usize) -> impl Iterator<Item = (usize, V)> {
        let mut cursor = Some(encode_key(&end));
        iter::from_fn(move || self.0.read_batch(&mut cursor, true, BATCH_LENGTH)).flatten()
    }
}

impl<V: Serialize + DeserializeOwned> Extend<V> for SpillList<V> {
    fn extend<I: IntoIterator<Item = V>>(&mut self, values: I) {
        values.into_iter().for_each(|value| self.push(&value));
    }
}

impl<V: Serialize + DeserializeOwned> FromIterator<V> for SpillList<V> {
    fn from_iter<I: IntoIterator<Item = V>>(values: I) -> Self {
        Self(values.into_iter().enumerate().collect())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn map_behaves_like_a_btree_map_before_and_after_it_moves_to_a_file() {
        let (mut map, mut model) = (SpillMap::default(), BTreeMap::new());
        let mut random = StdRng::seed_from_u64(1);
        for (operation_count, is_in_file) in [(300, false), (30_000, true)] {
            for value in 0..operation_count {
                let name = format!("{:x}", random.random_range(0..2000)).into_bytes();
                let key = (name, (random.random::<bool>(), random.random_range(255..258u64)));
                match random.random_range(0..4) {
                    0 => assert_eq!(map.remove(&key), model.remove(&key)),
                    1 => assert_eq!(map.get(&key), model.get(&key).copied()),
                    _ => assert_eq!(map.insert(&key, &value), model.insert(key, value)),
                }
            }
            assert_eq!(matches!(map.storage, Storage::File(_)), is_in_file);
            assert_eq!(map.len(), model.len());
            assert!(map.iter().eq(model.clone()));
            assert!(map.iter_reversed().eq(model.clone().into_iter().rev()));
        }
    }
}
