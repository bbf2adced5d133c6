//! File operations, which record their calls and results in the history.

use std::collections::BTreeSet;

use heronfs_check::history::Response;
use heronfs_client::sequence::{Splice, StoredBlob};
use heronfs_client::{Error, ErrorKind, Result};
use heronfs_proto::index::{
    Attributes, ChunkHashes, Condition, Content, Destination, Entry, IndexError, Layout, Mutation,
    Outcome, Query, RemoveMode, Reply, VersionId,
};
use heronfs_proto::path::{Name, RemotePath, VolumePath};
use heronfs_proto::{BlobId, ChunkId};

use super::ClientIo;
use super::io::Command;
use crate::content::derive_hash;

/// A version of a simulated file. It consists of full chunks: those of one new blob and, after an
/// edit, reused ones of earlier blobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileVersion {
    /// The version.
    pub version: VersionId,
    /// The new blob, which also identifies the write.
    pub blob_id: BlobId,
    /// The number of chunks in that blob.
    pub chunk_count: u32,
}

impl FileVersion {
    /// Returns the chunks of the new blob in their stored order.
    pub fn list_chunks(self) -> impl Iterator<Item = ChunkId> {
        (0..self.chunk_count).map(move |index| ChunkId { blob_id: self.blob_id, index })
    }
}

impl ClientIo {
    /// Panics unless `entry` has exactly the chunks and the blobs that its writer intended.
    pub(super) fn convert_entry(&self, entry: &Entry) -> FileVersion {
        let blob = entry.blobs.last().expect("a simulated file is not empty");
        let chunk_bytes = self.parameters.chunk_size.bytes();
        let mut chunk_ids = Vec::new();
        let layout = Layout::from_entry(entry);
        for (_, slice) in layout.iter_stored_slices(self.parameters.chunk_size, 0..entry.size) {
            let blob_id = entry.blobs[slice.blob_index].blob_id;
            let indexes = slice.offset / chunk_bytes..(slice.offset + slice.length) / chunk_bytes;
            chunk_ids.extend(indexes.map(|index| ChunkId { blob_id, index: index as u32 }));
        }
        assert_eq!(chunk_ids, self.history.get_content(blob.blob_id), "{entry:?} has other chunks");
        let used_blob_ids = BTreeSet::from_iter(chunk_ids.iter().map(|chunk_id| chunk_id.blob_id));
        assert_eq!(used_blob_ids.len(), entry.blobs.len(), "{entry:?} lists an unused blob");
        let chunk_count = self.parameters.chunk_size.count_chunks(blob.length);
        FileVersion { version: entry.version, blob_id: blob.blob_id, chunk_count }
    }

    /// Writes a file of `chunk_count` chunks, at least one.
    pub async fn put(&self, path: &RemotePath, chunk_count: u32) -> Result<FileVersion> {
        let blob = self.upload_blob(&path.volume, chunk_count).await?;
        self.commit_blob(path, blob, None).await
    }

    /// Commits `blob` at `path`. If there is an `expected` state, `path` must have that version,
    /// or be absent for `Some(None)`.
    pub async fn commit_blob(
        &self,
        path: &RemotePath,
        blob: StoredBlob,
        expected: Option<Option<FileVersion>>,
    ) -> Result<FileVersion> {
        self.commit_content(path, blob, None, expected).await
    }

    /// Like [`Self::commit_blob`], once the history has the intended content.
    pub(super) async fn commit_content(
        &self,
        path: &RemotePath,
        mut blob: StoredBlob,
        splice: Option<Splice>,
        expected: Option<Option<FileVersion>>,
    ) -> Result<FileVersion> {
        let blob_id = blob.manifest.chunk_hashes.blob_id;
        let condition = match expected {
            None => Condition::Always,
            Some(None) => Condition::Absent,
            Some(Some(file)) => Condition::Version(file.version),
        };
        let destination = Destination { condition, ..path.path.clone().into() };
        let content = Content { blobs: vec![blob.manifest], ..Content::default() };
        let attributes = Attributes::default();
        let mutation = match splice {
            Some(mut splice) => {
                // The new blob and a reused one can be in the same pack.
                for (segment_id, reused) in std::mem::take(&mut splice.copies) {
                    blob.copies.entry(segment_id).or_default().merge(&reused);
                }
                splice.build_commit(destination, content, attributes)
            }
            None => Mutation::Commit { destination, content, attributes },
        };
        let (started_at, call) = (
            self.now(),
            self.history.begin_put(path, blob_id, expected.map(|it| it.map(|file| file.blob_id))),
        );
        match self.mutate_with_copies((&path.volume).into(), mutation, blob.copies).await {
            Ok(Outcome::Entry(entry)) => {
                let file = self.convert_entry(&entry);
                assert_eq!(file.blob_id, blob_id, "the commit returned another write's entry");
                self.history.end_call(call, Response::Acknowledged);
                self.push_command(Command::CheckAcknowledgement { blob_id, started_at });
                Ok(file)
            }
            Ok(outcome) => panic!("a commit returned {outcome:?}"),
            Err(error) => {
                let error = self.record_failed_write(call, error);
                if error.kind() != ErrorKind::OutcomeUnknown {
                    self.abandon_blob(blob_id).await;
                }
                Err(error)
            }
        }
    }

    /// Removes the file at `path`.
    pub async fn remove(&self, path: &RemotePath) -> Result<()> {
        let call = self.history.begin_delete(path);
        let mutation = Mutation::Remove {
            path: path.path.clone(),
            condition: Condition::Always,
            mode: RemoveMode::File,
            command_id: None,
        };
        match self.mutate(&path.volume, mutation).await {
            Ok(_) => self.history.end_call(call, Response::Acknowledged),
            Err(error) => return Err(self.record_failed_write(call, error)),
        }
        Ok(())
    }

    fn record_failed_write(&self, call: usize, error: Error) -> Error {
        tracing::debug!(%error, "write failed");
        match &error {
            Error::OutcomeUnknown(_) => {}
            Error::Index(
                IndexError::NotFound(_)
                | IndexError::AlreadyExists(_)
                | IndexError::VersionMismatch { .. },
            ) => self.history.reject_write(call),
            // The base of an edit is no longer retained.
            Error::Index(IndexError::NoSuchVersion { .. }) => self.history.refuse_write(call),
            _ if matches!(error.kind(), ErrorKind::Unavailable | ErrorKind::NoSpace) => {
                self.history.refuse_write(call)
            }
            _ => panic!("a write failed with {error:?}"),
        }
        error
    }

    /// Opens the current version of `path`, or returns `None` if the index says that it is absent.
    pub async fn open(&self, path: &RemotePath) -> Result<Option<FileVersion>> {
        Ok(self.open_entry(path).await?.map(|entry| self.convert_entry(&entry)))
    }

    /// Panics unless the index has the written hashes for the version that the write of `blob_id`
    /// made. An open returns only the first `pages`, so the others are requested.
    async fn check_hashes(&self, blob_id: BlobId, mut pages: Vec<ChunkHashes>) {
        for chunk_id @ ChunkId { blob_id, index } in self.history.get_content(blob_id) {
            let find_hash = |page: &ChunkHashes| {
                let hash = page.hashes.get(index.checked_sub(page.first_chunk_index)? as usize);
                hash.copied().filter(|_| page.blob_id == blob_id)
            };
            if !pages.is_empty() && pages.iter().find_map(find_hash).is_none() {
                let query = Query::GetChunkHashes { blob_id, chunk_range: index..u32::MAX };
                match self.query(blob_id.volume_id, query).await {
                    Ok(Reply::ChunkHashes(page)) => pages.push(page),
                    // The version may have been replaced and reclaimed since the open.
                    Err(error)
                        if matches!(error.kind(), ErrorKind::Unavailable | ErrorKind::NotFound) =>
                    {
                        return;
                    }
                    result => panic!("GetChunkHashes returned {result:?}"),
                }
            }
            let hash = pages.iter().find_map(find_hash);
            assert_eq!(hash, Some(derive_hash(chunk_id)), "the hash of chunk {chunk_id}");
        }
    }

    pub(super) async fn open_entry(&self, path: &RemotePath) -> Result<Option<Entry>> {
        let (started_at, call_time) = (self.now(), self.history.take_timestamp());
        let query = Query::build_open(path.path.clone(), None, 0..u64::MAX);
        let opened = match self.query(&path.volume, query).await {
            Ok(Reply::Opened(opened)) => opened,
            Err(Error::Index(IndexError::NotFound(_))) => {
                self.history.record_read(path, call_time, None);
                return Ok(None);
            }
            Err(error) if error.kind() == ErrorKind::Unavailable => return Err(error),
            result => panic!("Open returned {result:?}"),
        };
        let blob_id = self.convert_entry(&opened.entry).blob_id;
        self.push_command(Command::CheckOpen { blob_id, started_at });
        self.history.record_read(path, call_time, Some(blob_id));
        self.check_hashes(blob_id, opened.chunk_hashes).await;
        Ok(Some(opened.entry))
    }

    /// Opens `path` and reads one block of every chunk.
    pub async fn read(&self, path: &RemotePath) -> Result<Option<FileVersion>> {
        let Some(file) = self.open(path).await? else { return Ok(None) };
        let mut chunk_ids = self.history.get_content(file.blob_id);
        chunk_ids.sort_by_key(|chunk_id| chunk_id.blob_id);
        for chunk_ids in chunk_ids.chunk_by(|first, second| first.blob_id == second.blob_id) {
            let ranges = chunk_ids.iter().map(|&chunk_id| self.get_first_block(chunk_id));
            self.read_blocks(chunk_ids[0].blob_id, ranges.collect()).await?;
        }
        Ok(Some(file))
    }

    /// Lists the root directory of `volume`, and records that as a read of each file that it has or
    /// that the history knows.
    pub async fn list(&self, volume: &Name) -> Result<Vec<(VolumePath, FileVersion)>> {
        let call_time = self.history.take_timestamp();
        let query = Query::List {
            directory: VolumePath::ROOT,
            name_prefix: String::new(),
            start_after: String::new(),
            is_recursive: false,
            limit: u32::MAX,
        };
        let page = match self.query(volume, query).await {
            Ok(Reply::Listing(page)) if page.next.is_none() => page,
            Err(error) if error.kind() == ErrorKind::Unavailable => return Err(error),
            result => panic!("List returned {result:?}"),
        };
        let files = page.items.iter().filter(|item| item.entry.is_file());
        let files: Vec<_> =
            files.map(|item| (item.path.clone(), self.convert_entry(&item.entry))).collect();
        let mut paths = self.history.list_paths();
        paths.retain(|path| path.volume == *volume && path.path.names().count() == 1);
        let root = RemotePath::from_volume(volume.clone());
        paths.extend(files.iter().map(|(path, _)| root.with_path(path.clone())));
        for path in &paths {
            let file = files.iter().find(|(listed_path, _)| *listed_path == path.path);
            self.history.record_read(path, call_time, file.map(|(_, file)| file.blob_id));
        }
        Ok(files)
    }
}
