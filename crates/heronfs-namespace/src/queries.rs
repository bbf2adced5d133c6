//! Dispatch of queries, and the opening of a version.

use std::ops::Range;

use heronfs_proto::index::{
    EntryKind, IndexError, MAX_HASH_COUNT, MAX_PAGE_LENGTH, Opened, Query, Reply, VersionId,
    VersionStatus,
};
use heronfs_proto::path::VolumePath;
use heronfs_proto::{Capability, Identity};

use crate::error::{Result, check_limit};
use crate::keys;
use crate::records::Node;
use crate::state::{State, Table};

fn get_version_status(node: &Node) -> VersionStatus {
    if node.retirement.is_some() { VersionStatus::Retained } else { VersionStatus::Current }
}

impl<T: Table> State<T> {
    pub fn answer_query(&self, identity: &Identity, query: &Query) -> Result<Reply> {
        self.authorize_query(identity, query)?;
        Ok(match query {
            Query::GetSequence => Reply::Done,
            Query::Resolve(request_id) => {
                self.find_outcome(identity.key_id, *request_id)?.unwrap_or(Ok(Reply::Done))?
            }
            Query::Stat { path, version } => {
                Reply::Entry(self.resolve_version(path, *version)?.entry)
            }
            Query::Open { path, version, range } => {
                Reply::Opened(self.open_version(path, *version, range)?)
            }
            Query::GetChunkHashes { blob_id, chunk_range } => {
                Reply::ChunkHashes(self.read_chunk_hashes(*blob_id, chunk_range.clone())?)
            }
            Query::Renew(version) => {
                let node = self.get(&keys::node(*version))?;
                Reply::Renewed {
                    status: node.as_ref().map_or(VersionStatus::Dead, get_version_status),
                    blob_ids: node
                        .iter()
                        .flat_map(|node| &node.entry.blobs)
                        .map(|blob| blob.blob_id)
                        .collect(),
                    capability: Capability::default(),
                }
            }
            Query::List { directory, name_prefix, start_after, is_recursive, limit } => {
                Reply::Listing(self.list_directory(
                    directory,
                    name_prefix,
                    start_after,
                    *is_recursive,
                    *limit,
                )?)
            }
            Query::ListVersions { path, is_recursive, start_after, limit } => Reply::Versions(
                self.list_versions(path, *is_recursive, start_after.as_ref(), *limit)?,
            ),
            Query::GetBlobStatuses(blob_ids) => {
                check_limit("the number of blobs", blob_ids.len() as u64, MAX_PAGE_LENGTH as u64)?;
                let statuses = blob_ids.iter().map(|&blob_id| self.get_blob_status(blob_id));
                Reply::BlobStatuses(statuses.collect::<Result<_>>()?)
            }
            Query::GetVolumeInfo => Reply::VolumeInfo(self.get_volume_info(identity)?),
            Query::ListParts { path, upload_id, start_after, limit } => {
                Reply::Parts(self.list_parts(path, *upload_id, *start_after, *limit)?)
            }
            Query::ListMultipartUploads { start_after, limit } => {
                Reply::MultipartUploads(self.list_multipart_uploads(*start_after, *limit)?)
            }
            Query::GetVolume(name) => Reply::Volume(self.get_volume_record(name)?),
            Query::ListVolumes { start_after, limit } => {
                Reply::Volumes(self.list_volumes(start_after.as_ref(), *limit)?)
            }
            Query::ListRevocations => Reply::Revocations(self.list_values(keys::revocations())?),
        })
    }

    fn open_version(
        &self,
        path: &VolumePath,
        version: Option<VersionId>,
        range: &Range<u64>,
    ) -> Result<Opened> {
        let node = self.resolve_version(path, version)?;
        match node.entry.kind {
            EntryKind::File => {}
            EntryKind::Directory => return Err(self.refuse(IndexError::IsADirectory, path)),
            EntryKind::Symlink { .. } => return Err(self.refuse(IndexError::IsASymlink, path)),
        }
        let chunk_size = self.get_volume()?.chunk_size;
        let mut chunk_hashes = Vec::new();
        let mut remaining_count = MAX_HASH_COUNT as u32;
        let mut blob_offset = 0;
        for blob in &node.entry.blobs {
            let start = range.start.saturating_sub(blob_offset);
            let end = range.end.saturating_sub(blob_offset).min(blob.length);
            blob_offset += blob.length;
            if start < end && remaining_count > 0 {
                let first_index = (start / chunk_size.bytes()) as u32;
                let end_index = chunk_size.count_chunks(end).min(first_index + remaining_count);
                chunk_hashes.push(self.read_chunk_hashes(blob.blob_id, first_index..end_index)?);
                remaining_count -= end_index - first_index;
            }
        }
        let status = get_version_status(&node);
        Ok(Opened { entry: node.entry, status, chunk_hashes, capability: Capability::default() })
    }
}
