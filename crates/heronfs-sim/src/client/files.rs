//! File operations, which record their calls and results in the history.
//!
//! Placement, the confirmation of copies, the commit and all routing are the product's procedures.
//! The transfer of a chunk is a model: one call to each holder.

use std::time::Duration;

use heronfs_client::sequence::{Allocation, BlobUpload, ChunkTransfer, StoredBlob};
use heronfs_client::{Error, ErrorKind, Result};
use heronfs_proto::control::{Answer, Subject};
use heronfs_proto::hash_tree::hash_content;
use heronfs_proto::index::{
    Attributes, Condition, Content, Destination, Entry, IndexError, IndexRequest, Mutation,
    Outcome, Query, RemoveMode, Reply, UploadRequest, VersionId,
};
use heronfs_proto::path::{Name, RemotePath, VolumePath};
use heronfs_proto::{BlobId, ChunkId, Contact, Hash, MIN_COPIES};
use heronfs_transfer::UploadError;
use rand::RngExt;

use super::ClientIo;
use super::io::Command;
use crate::calls::{CallReply, CallRequest};
use crate::history::{Action, Expectation};

/// A holder that does not answer a chunk request within this time is replaced.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);
const READ_RETRY_DELAY: Duration = Duration::from_millis(500);

/// A version of a simulated file, which consists of one blob of full chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileVersion {
    /// The version.
    pub version: VersionId,
    /// The blob, which also identifies the write.
    pub blob_id: BlobId,
    /// The number of chunks.
    pub chunk_count: u32,
}

impl FileVersion {
    /// Returns the chunks in order.
    pub fn list_chunks(self) -> impl Iterator<Item = ChunkId> {
        (0..self.chunk_count).map(move |index| ChunkId { blob_id: self.blob_id, index })
    }
}

/// Returns the hash that the writer gives to a chunk.
fn derive_hash(chunk_id: ChunkId) -> Hash {
    hash_content(chunk_id.to_string().as_bytes())
}

impl ClientIo {
    fn convert_entry(&self, entry: &Entry) -> FileVersion {
        let [blob] = entry.blobs[..] else { panic!("{entry:?} does not have one blob") };
        let chunk_count = self.parameters.chunk_size.count_chunks(blob.length);
        FileVersion { version: entry.version, blob_id: blob.blob_id, chunk_count }
    }

    /// Writes a file of `chunk_count` chunks, at least one.
    pub async fn put(&self, path: &RemotePath, chunk_count: u32) -> Result<FileVersion> {
        let blob = self.upload_blob(&path.volume, chunk_count).await?;
        self.commit_blob(path, blob, None).await
    }

    /// Allocates a blob and stores its chunks.
    pub async fn upload_blob(&self, volume: &Name, chunk_count: u32) -> Result<StoredBlob> {
        let (requested_at, nonce) = (self.now(), Some(self.create_random().random()));
        let request = UploadRequest::Begin { blob_count: 1, expected_bytes: 0, nonce };
        let reply = self.call_index(volume, IndexRequest::Upload(request)).await?;
        let Reply::Uploads { blob_ids, capability } = reply else {
            panic!("Begin returned {reply:?}")
        };
        let blob_id = blob_ids[0];
        self.history.record_allocation(blob_id);
        let allocation = Allocation { blob_id, capability, limit_bytes: u64::MAX, requested_at };
        let mut upload = BlobUpload::new(self.now(), &self.router, allocation, self.timeout);
        for index in 0..chunk_count {
            upload.add_chunk(
                self.now(),
                derive_hash(ChunkId { blob_id, index }),
                self.parameters.chunk_size.bytes(),
            );
        }
        upload.end_input(self.now());
        loop {
            if let Some(outcome) = self.drain_procedure(&mut upload) {
                return outcome;
            } else if let Some(transfer) = upload.poll_transfer() {
                let result = self.store_chunk(&transfer).await;
                upload.handle_transfer_result(self.now(), transfer.chunk_id, result);
            } else {
                self.advance_procedure(&mut upload).await;
            }
        }
    }

    /// Stores a chunk on the best candidates, and replaces those that fail.
    async fn store_chunk(&self, transfer: &ChunkTransfer) -> Result<Vec<Contact>, UploadError> {
        let (chunk_id, mut candidates) = (transfer.chunk_id, &transfer.candidates[..]);
        let mut holders = Vec::new();
        while holders.len() < self.parameters.target_copies.into() && !candidates.is_empty() {
            let missing_count = usize::from(self.parameters.target_copies) - holders.len();
            let targets =
                candidates.split_off(..missing_count.min(candidates.len())).unwrap_or_default();
            let replies =
                self.call_all(targets, TRANSFER_TIMEOUT, || CallRequest::Store(chunk_id)).await;
            holders.extend(list_successes(replies));
        }
        match holders.len() {
            stored_count if stored_count < MIN_COPIES.into() => {
                Err(UploadError::TooFewHolders { chunk_id, stored_count, failure: None })
            }
            _ => Ok(holders),
        }
    }

    /// Commits `blob` at `path`. If there is an `expected` state, `path` must have that version,
    /// or be absent for `Some(None)`.
    pub async fn commit_blob(
        &self,
        path: &RemotePath,
        blob: StoredBlob,
        expected: Option<Option<FileVersion>>,
    ) -> Result<FileVersion> {
        let blob_id = blob.manifest.chunk_hashes.blob_id;
        let (condition, expectation) = match expected {
            None => (Condition::Always, Expectation::Any),
            Some(None) => (Condition::Absent, Expectation::Exactly(None)),
            Some(Some(file)) => {
                (Condition::Version(file.version), Expectation::Exactly(Some(file.blob_id)))
            }
        };
        let destination = Destination { condition, ..path.path.clone().into() };
        let content = Content { blobs: vec![blob.manifest], blake3: None, etag: None };
        let mutation = Mutation::Commit { destination, content, attributes: Attributes::default() };
        let (started_at, call) =
            (self.now(), self.history.begin_write(path, expectation, Some(blob_id)));
        match self.mutate_with_copies((&path.volume).into(), mutation, blob.copies).await {
            Ok(Outcome::Entry(entry)) => {
                let file = self.convert_entry(&entry);
                assert_eq!(file.blob_id, blob_id, "the commit returned another write's entry");
                self.history.acknowledge_write(call);
                self.push_command(Command::CheckAcknowledgement {
                    blob_id,
                    chunk_count: file.chunk_count,
                    started_at,
                });
                Ok(file)
            }
            Ok(outcome) => panic!("Commit returned {outcome:?}"),
            Err(error) => Err(self.record_failed_write(call, error)),
        }
    }

    /// Removes the file at `path`.
    pub async fn remove(&self, path: &RemotePath) -> Result<()> {
        let call = self.history.begin_write(path, Expectation::Present, None);
        let mutation = Mutation::Remove {
            path: path.path.clone(),
            condition: Condition::Always,
            mode: RemoveMode::File,
        };
        match self.mutate(&path.volume, mutation).await {
            Ok(_) => self.history.acknowledge_write(call),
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
            _ if error.kind() == ErrorKind::Unavailable => self.history.discard_write(call),
            _ => panic!("a write failed with {error:?}"),
        }
        error
    }

    /// Opens the current version of `path`, or returns `None` if the index says that it is absent.
    pub async fn open(&self, path: &RemotePath) -> Result<Option<FileVersion>> {
        let (started_at, call_time) = (self.now(), self.history.take_timestamp());
        let query = Query::Open { path: path.path.clone(), version: None, range: 0..u64::MAX };
        let file = match self.query(&path.volume, query).await {
            Ok(Reply::Opened(opened)) => {
                let file = self.convert_entry(&opened.entry);
                let hashes = opened.chunk_hashes.into_iter().flat_map(|page| page.hashes);
                assert!(
                    hashes.eq(file.list_chunks().map(derive_hash)),
                    "{file:?} has other hashes than were written"
                );
                self.push_command(Command::CheckOpen { blob_id: file.blob_id, started_at });
                Some(file)
            }
            Err(Error::Index(IndexError::NotFound(_))) => None,
            Err(error) if error.kind() == ErrorKind::Unavailable => return Err(error),
            result => panic!("Open returned {result:?}"),
        };
        self.history.record_call(path, call_time, Action::Read(file.map(|file| file.blob_id)));
        Ok(file)
    }

    /// Opens `path` and fetches every chunk.
    pub async fn read(&self, path: &RemotePath) -> Result<Option<FileVersion>> {
        let file = self.open(path).await?;
        for chunk_id in file.into_iter().flat_map(FileVersion::list_chunks) {
            self.fetch_chunk(chunk_id).await?;
        }
        Ok(file)
    }

    /// Fetches an intact copy of `chunk_id` from any holder that a lookup finds.
    pub async fn fetch_chunk(&self, chunk_id: ChunkId) -> Result<()> {
        let (deadline, mut answer_count) = (self.now() + self.timeout, 1);
        while self.now() < deadline {
            let answer =
                self.look_up(Subject::Holders(chunk_id.segment_id()), answer_count).await?;
            let Answer::Holders(holders) = answer else {
                panic!("a holder lookup returned {answer:?}")
            };
            for holder in holders.iter().filter(|holder| holder.held & chunk_id.bit() != 0) {
                let replies = self
                    .call_all(&[holder.contact], TRANSFER_TIMEOUT, || CallRequest::Fetch(chunk_id))
                    .await;
                if list_successes(replies).next().is_some() {
                    return Ok(());
                }
            }
            self.sleep(READ_RETRY_DELAY).await;
            answer_count = 3;
        }
        Err(Error::Unavailable(format!("no holder served chunk {chunk_id}")))
    }

    /// Lists the root directory of `volume`, and records that as a read of each of its files that
    /// the history knows.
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
        for path in self
            .history
            .list_paths()
            .iter()
            .filter(|path| path.volume == *volume && path.path.names().count() == 1)
        {
            let file = files.iter().find(|(listed_path, _)| *listed_path == path.path);
            self.history.record_call(
                path,
                call_time,
                Action::Read(file.map(|(_, file)| file.blob_id)),
            );
        }
        Ok(files)
    }
}

fn list_successes(replies: Vec<(Contact, CallReply)>) -> impl Iterator<Item = Contact> {
    replies
        .into_iter()
        .filter(|(_, reply)| matches!(reply, CallReply::Chunk(true)))
        .map(|(contact, _)| contact)
}
