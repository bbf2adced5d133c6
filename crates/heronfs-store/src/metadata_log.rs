//! An append-only log of per-segment metadata, so that an update costs no file and no fsync.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use heronfs_proto::SegmentId;
use heronfs_proto::codec::{decode_record, encode_record};

use crate::StoreError;
use crate::error::IoContext;
use crate::files::{
    ignore_read_only, open_private_file, read_optional_file, write_file_atomically,
};

/// The log is rewritten once it exceeds twice its live records by this much.
const COMPACTION_SLACK_BYTES: u64 = 1 << 20;

pub(crate) type SegmentMetadata = BTreeMap<SegmentId, Vec<u8>>;

/// Each entry is a little-endian `u32` length and a record of `(segment, Option<value>)`.
#[derive(Debug)]
pub(crate) struct MetadataLog {
    path: PathBuf,
    /// `None` while the file system is read-only or full.
    file: Option<File>,
    /// The end of the last valid entry. The next entry overwrites a torn one.
    end_offset: u64,
    compaction_offset: u64,
}

impl MetadataLog {
    pub fn open(path: PathBuf) -> Result<Self, StoreError> {
        let (metadata, end_offset) = replay_entries(&read_optional_file(&path)?);
        let compaction_offset = get_compaction_offset(&encode_snapshot(&metadata));
        let mut log = Self { path, file: None, end_offset, compaction_offset };
        match log.open_file().map(drop) {
            Err(StoreError::Full { .. }) => {}
            result => ignore_read_only(result)?,
        }
        Ok(log)
    }

    fn open_file(&mut self) -> Result<&File, StoreError> {
        if let Some(file) = self.file.take() {
            return Ok(self.file.insert(file));
        }
        let file = open_private_file(&self.path, false)?;
        file.set_len(self.end_offset).with_context("truncate", &self.path)?;
        Ok(self.file.insert(file))
    }

    pub fn load(&self) -> Result<SegmentMetadata, StoreError> {
        Ok(replay_entries(&read_optional_file(&self.path)?).0)
    }

    pub fn append(
        &mut self,
        segment_id: SegmentId,
        value: Option<&[u8]>,
    ) -> Result<(), StoreError> {
        if self.end_offset > self.compaction_offset {
            self.compact()?;
        }
        let entry = encode_entry(segment_id, value);
        let offset = self.end_offset;
        self.open_file()?.write_all_at(&entry, offset).with_context("write", &self.path)?;
        self.end_offset += entry.len() as u64;
        Ok(())
    }

    pub fn sync(&mut self) -> Result<(), StoreError> {
        self.open_file()?.sync_data().with_context("fsync", &self.path)
    }

    fn compact(&mut self) -> Result<(), StoreError> {
        write_file_atomically(&self.path, &encode_snapshot(&self.load()?))?;
        *self = Self::open(self.path.clone())?;
        Ok(())
    }
}

fn get_compaction_offset(snapshot: &[u8]) -> u64 {
    2 * snapshot.len() as u64 + COMPACTION_SLACK_BYTES
}

fn encode_entry(segment_id: SegmentId, value: Option<&[u8]>) -> Vec<u8> {
    let record = encode_record(&(segment_id, value));
    [&(record.len() as u32).to_le_bytes(), record.as_slice()].concat()
}

fn encode_snapshot(metadata: &SegmentMetadata) -> Vec<u8> {
    metadata.iter().flat_map(|(segment_id, value)| encode_entry(*segment_id, Some(value))).collect()
}

/// Applies the entries up to the first invalid one, and returns the offset at which they end.
fn replay_entries(log: &[u8]) -> (SegmentMetadata, u64) {
    let mut metadata = SegmentMetadata::new();
    let mut unread = log;
    while let Some((length, rest)) = unread.split_first_chunk()
        && let Some((record, rest)) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)
        && let Ok((segment_id, value)) = decode_record::<(SegmentId, Option<Vec<u8>>)>(record)
    {
        match value {
            Some(value) => metadata.insert(segment_id, value),
            None => metadata.remove(&segment_id),
        };
        unread = rest;
    }
    (metadata, (log.len() - unread.len()) as u64)
}
