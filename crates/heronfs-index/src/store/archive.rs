//! The applied entries that have left the log in memory, for members that were off or are catching up.
//!
//! They are immutable segments, each one value, so that one read fetches many entries.

use std::collections::VecDeque;
use std::time::Duration;

use heronfs_namespace::StorageError;
use heronfs_proto::RingKey;
use heronfs_proto::codec::{decode_record, encode_record};
use heronfs_proto::consensus::{LogEntry, LogPosition};
use heronfs_proto::index::UnixTime;
use redb::{ReadTransaction, ReadableTable};
use serde::{Deserialize, Serialize};

use super::tables::open_if_exists;
use crate::database::{Database, Pending, RawTable, StorageResult};

/// A segment is kept for this long, and so is a [`super::SpareCopy`].
pub(crate) const RETENTION: Duration = Duration::from_hours(7 * 24);
/// A segment ends with the entry that takes it past this size. redb rounds it up to a power of two.
const SEGMENT_BYTES: usize = 200 << 10;
/// The first byte of a key, which the index of the entry before the segment follows.
const HEADER_TAG: u8 = 0;
const ENTRIES_TAG: u8 = 1;

/// The limits on the size of an archive.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ArchiveLimits {
    pub(crate) max_bytes: u64,
    /// The entry after which a member needs the log, and a greater size that applies to those.
    pub(crate) requirement: Option<(u64, u64)>,
    pub(crate) wall_time: UnixTime,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct SegmentHeader {
    /// The entry before the first.
    previous: LogPosition,
    last: LogPosition,
    byte_count: u64,
    time: UnixTime,
}

fn build_key(tag: u8, header: &SegmentHeader) -> Vec<u8> {
    [&[tag][..], &header.previous.index.to_be_bytes()].concat()
}

/// Returns whether something that was stored at `time` has expired, or the clock has stepped back as far.
pub(crate) fn has_expired(time: UnixTime, wall_time: UnixTime) -> bool {
    Duration::from_nanos(time.0.abs_diff(wall_time.0)) >= RETENTION
}

/// Consecutive segments, which end where the log in memory starts.
#[derive(Debug)]
pub(super) struct Archive {
    key: RingKey,
    headers: VecDeque<SegmentHeader>,
    byte_count: u64,
    limits: ArchiveLimits,
    /// One segment is deleted at a time, because that reads it.
    deletion: Option<Pending<()>>,
    /// The write of the last segment, until it has finished.
    last_write: Option<Pending<()>>,
}

impl Archive {
    pub(super) fn new(key: RingKey) -> Self {
        let limits = ArchiveLimits::default();
        Self {
            key,
            headers: VecDeque::new(),
            byte_count: 0,
            limits,
            deletion: None,
            last_write: None,
        }
    }

    /// Loads the headers of the archive that ends with the entry `last`.
    pub(super) fn load(
        transaction: &ReadTransaction,
        key: RingKey,
        last: LogPosition,
    ) -> StorageResult<Self> {
        let mut archive = Self::new(key);
        if let Some(table) = open_if_exists(transaction, RawTable::new(&archive.get_table_name()))?
        {
            for row in table.range(..&[ENTRIES_TAG][..])? {
                archive.push_header(decode_record(row?.1.value())?);
            }
        }
        if archive.headers.back().is_some_and(|header| header.last != last) {
            return Err(StorageError::Inconsistent("the log has a gap after its archive"));
        }
        Ok(archive)
    }

    fn get_table_name(&self) -> String {
        format!("log-archive-{:016x}", self.key.0)
    }

    fn push_header(&mut self, header: SegmentHeader) {
        self.byte_count += header.byte_count;
        self.headers.push_back(header);
    }

    /// Returns the index of the entry before the first, unless the archive is empty.
    pub(super) fn get_start_index(&self) -> Option<u64> {
        self.headers.front().map(|header| header.previous.index)
    }

    pub(super) fn has_queued_write(&self) -> bool {
        self.last_write.is_some()
    }

    /// Adds `entries`, which follow `previous`, unless nothing may be kept.
    pub(super) fn append(
        &mut self,
        database: &Database,
        mut previous: LogPosition,
        entries: Vec<LogEntry>,
    ) -> StorageResult {
        let ArchiveLimits { max_bytes, requirement, wall_time: time } = self.limits;
        if self.headers.is_empty() && max_bytes == 0 && requirement.is_none() {
            return Ok(());
        }
        let mut remainder = &entries[..];
        while !remainder.is_empty() {
            let (count, byte_count) = measure_prefix(remainder, SEGMENT_BYTES);
            let segment = remainder.split_off(..count).expect("`count` is a prefix").to_vec();
            let last =
                LogPosition { term: segment[count - 1].term, index: previous.index + count as u64 };
            let header = SegmentHeader { previous, last, byte_count: byte_count as u64, time };
            self.push_header(header);
            previous = last;
            let table_name = self.get_table_name();
            self.last_write = Some(database.write_unsynced(self.key, move |transaction| {
                let mut table = transaction.open_table(RawTable::new(&table_name))?;
                table.insert(&*build_key(HEADER_TAG, &header), &*encode_record(&header))?;
                table.insert(&*build_key(ENTRIES_TAG, &header), &*encode_record(&segment))?;
                Ok(())
            })?);
        }
        Ok(())
    }

    /// Sets the limits, and starts to delete the oldest segment if it exceeds them.
    pub(super) fn trim(&mut self, database: &Database, limits: ArchiveLimits) -> StorageResult {
        self.limits = limits;
        for pending in [&mut self.deletion, &mut self.last_write] {
            pending.take_if(|pending| pending.take_value().is_some());
        }
        let is_excess = |header: &mut SegmentHeader| match limits.requirement {
            Some((index, max_bytes)) if header.last.index > index => self.byte_count > max_bytes,
            _ => self.byte_count > limits.max_bytes || has_expired(header.time, limits.wall_time),
        };
        if self.deletion.is_none()
            && let Some(header) = self.headers.pop_front_if(is_excess)
        {
            self.byte_count -= header.byte_count;
            let table_name = self.get_table_name();
            self.deletion = Some(database.write_unsynced(self.key, move |transaction| {
                let mut table = transaction.open_table(RawTable::new(&table_name))?;
                for tag in [HEADER_TAG, ENTRIES_TAG] {
                    table.remove(&*build_key(tag, &header))?;
                }
                Ok(())
            })?);
        }
        Ok(())
    }

    pub(super) fn clear(&mut self, database: &Database) -> StorageResult {
        *self = Self::new(self.key);
        database.discard_table(&self.get_table_name())
    }

    /// Returns a function that reads about `max_bytes` of the entries after `position`. That returns
    /// `None` if the archive does not contain `position`.
    pub(super) fn build_reader(
        &self,
        position: LogPosition,
        max_bytes: usize,
    ) -> impl FnOnce(&ReadTransaction) -> StorageResult<Option<Vec<LogEntry>>> + use<> {
        let header_index = self.headers.partition_point(|it| it.last.index <= position.index);
        let header =
            self.headers.get(header_index).filter(|it| it.previous.index <= position.index);
        let (header, table_name) = (header.copied(), self.get_table_name());
        move |transaction| {
            let table = open_if_exists(transaction, RawTable::new(&table_name))?;
            let Some((table, header)) = table.zip(header) else { return Ok(None) };
            // The archive may have been cleared and written again since `header` was selected.
            let stored_header = table.get(&*build_key(HEADER_TAG, &header))?;
            let value = table.get(&*build_key(ENTRIES_TAG, &header))?;
            let Some((stored_header, value)) = stored_header.zip(value) else { return Ok(None) };
            if stored_header.value() != encode_record(&header) {
                return Ok(None);
            }
            let segment: Vec<LogEntry> = decode_record(value.value())?;
            let (skipped, entries) =
                segment.split_at((position.index - header.previous.index) as usize);
            let term = skipped.last().map_or(header.previous.term, |entry| entry.term);
            Ok((term == position.term)
                .then(|| entries[..measure_prefix(entries, max_bytes).0].to_vec()))
        }
    }
}

/// Returns the length and the size of the shortest prefix of `entries` that exceeds `max_bytes`, or
/// else of all of them.
pub(super) fn measure_prefix<'a>(
    entries: impl IntoIterator<Item = &'a LogEntry>,
    max_bytes: usize,
) -> (usize, usize) {
    /// An upper bound on the encoding of an entry without its data.
    const ENTRY_OVERHEAD_BYTES: usize = 16;
    let (mut count, mut byte_count) = (0, 0);
    for entry in entries {
        (count, byte_count) = (count + 1, byte_count + entry.data.len() + ENTRY_OVERHEAD_BYTES);
        if byte_count > max_bytes {
            break;
        }
    }
    (count, byte_count)
}
