//! Dispatch of queries, and the opening of a version.

use std::collections::BTreeMap;
use std::ops::Range;

use heronfs_proto::index::{
    Entry, EntryKind, IndexError, Layout, MAX_HASH_COUNT, MAX_PAGE_LENGTH, MAX_STRIPE_WIDTH,
    Opened, Query, Reply, VersionId, VersionStatus,
};
use heronfs_proto::path::VolumePath;
use heronfs_proto::{CHUNKS_PER_SEGMENT, Capability, FeatureLevel, Identity};

use crate::error::{Result, check_limit};
use crate::keys;
use crate::records::{BlobRecord, Node, NodeStatus};
use crate::state::{State, Table};

/// `Open` returns the hashes of one segment or stripe group, and this many more for each blob after
/// the first, so that a file of many small parts does not need a query for each.
const HASHES_PER_FURTHER_BLOB: u32 = 4;

pub(crate) fn get_version_status(node: &Node) -> VersionStatus {
    match node.status {
        NodeStatus::Current => VersionStatus::Current,
        _ => VersionStatus::Retained,
    }
}

/// Fails unless a client that supports `reader_level`, by default 2, can find the chunks of `entry`.
pub(crate) fn check_reader_level(entry: &Entry, reader_level: Option<FeatureLevel>) -> Result<()> {
    let reader_level = reader_level.unwrap_or(FeatureLevel::LEVEL_2);
    let required_level = entry.get_required_reader_level();
    if reader_level < required_level {
        return Err(IndexError::InvalidRequest(format!(
            "the file is stored in a format of feature level {required_level}, but this client \
             supports level {reader_level}; upgrade the client to heronfs 0.3.0 or later"
        ))
        .into());
    }
    Ok(())
}

impl<T: Table> State<T> {
    pub fn answer_query(&self, identity: &Identity, query: &Query) -> Result<Reply> {
        self.authorize_query(identity, query)?;
        Ok(match query {
            Query::GetFeatureLevel => Reply::FeatureLevel(self.get_feature_level()?),
            Query::GetSequence => Reply::Done,
            Query::Lease(_) => {
                return Err(IndexError::InvalidRequest("only a leader has leases".into()).into());
            }
            Query::Stat { path, version } => {
                Reply::Entry(self.resolve_version(path, *version)?.entry)
            }
            Query::Open { path, version, range, reader_level } => {
                let reader_level = reader_level.unwrap_or(FeatureLevel::LEVEL_2);
                Reply::Opened(self.open_version(path, *version, range, reader_level)?)
            }
            Query::StatOrOpen(path) => self.stat_or_open(path, FeatureLevel::LEVEL_2)?,
            Query::StatOrOpenAtLevel { path, reader_level } => {
                self.stat_or_open(path, *reader_level)?
            }
            Query::GetChunkHashes { blob_id, chunk_range } => {
                Reply::ChunkHashes(self.read_chunk_hashes(*blob_id, chunk_range.clone())?)
            }
            Query::Renew(version) => match self.find_readable_version(identity.key_id, *version)? {
                Some((entry, status)) => self.renew_version(entry, status)?,
                None => Reply::Renewed {
                    status: VersionStatus::Dead,
                    blob_ids: Vec::new(),
                    capability: Capability::default(),
                    replacements: Vec::new(),
                },
            },
            Query::GetVersionStatuses(versions) => {
                check_limit(
                    "the number of versions",
                    versions.len() as u64,
                    MAX_PAGE_LENGTH as u64,
                )?;
                let statuses = versions.iter().map(|&version| {
                    let readable = self.find_readable_version(identity.key_id, version)?;
                    Ok(readable.map_or(VersionStatus::Dead, |(_, status)| status))
                });
                Reply::VersionStatuses(statuses.collect::<Result<_>>()?)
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
            Query::ListRetiredEntries { path, start_after, limit } => Reply::RetiredEntries(
                self.list_retired_entries(path, start_after.as_ref(), *limit)?,
            ),
            Query::ListRenames { since, start_after, limit } => {
                Reply::Renames(self.list_renames(*since, start_after.as_ref(), *limit)?)
            }
            Query::GetBlobStatuses(blob_ids) => {
                check_limit("the number of blobs", blob_ids.len() as u64, MAX_PAGE_LENGTH as u64)?;
                let statuses = blob_ids.iter().map(|&blob_id| self.get_blob_status(blob_id));
                Reply::BlobStatuses(statuses.collect::<Result<_>>()?)
            }
            Query::GetSegmentHashes(segment_ids) => {
                let max_count = MAX_HASH_COUNT as u64 / u64::from(CHUNKS_PER_SEGMENT);
                check_limit("the number of segments", segment_ids.len() as u64, max_count)?;
                let segments = segment_ids.iter().map(|&id| self.get_segment_hashes(id));
                Reply::SegmentHashes(segments.collect::<Result<_>>()?)
            }
            Query::FindLockConflict { node_id, session_id, mode } => {
                Reply::LockConflict(self.find_lock_conflict(*node_id, *session_id, *mode)?)
            }
            Query::ListLockedNodes { first, last, session_id } => {
                Reply::NodeIds(self.list_locked_nodes(*first, *last, *session_id)?)
            }
            Query::GetNodePaths(node_ids) => {
                check_limit("the number of nodes", node_ids.len() as u64, MAX_PAGE_LENGTH as u64)?;
                let paths = node_ids.iter().map(|&node_id| self.find_node_path(node_id));
                Reply::NodePaths(paths.collect::<Result<_>>()?)
            }
            Query::CountDiscardableBytes { limit_bytes } => {
                Reply::ByteCount(self.count_discardable_bytes(*limit_bytes)?)
            }
            Query::ListSnapshots { directory, is_recursive, start_after, limit } => {
                let start_after = start_after.unwrap_or_default();
                Reply::Snapshots(self.list_snapshots(
                    directory,
                    *is_recursive,
                    start_after,
                    *limit,
                )?)
            }
            Query::ListPreservedFiles { directory, start_after, limit } => Reply::PreservedFiles(
                self.list_preserved_files(directory, start_after.as_ref(), *limit)?,
            ),
            Query::ListProtections { path, start_after, limit } => {
                Reply::Protections(self.list_protections(path, start_after.as_ref(), *limit)?)
            }
            Query::CheckChange { path, time } => {
                self.check_change(path, *time).map(|()| Reply::Done)?
            }
            Query::ListPlaintextBlobs { start_after, includes_pending } => {
                Reply::PlaintextBlobs(self.list_plaintext_blobs(*start_after, *includes_pending)?)
            }
            &Query::PermitRepair(blob_id) => {
                let Some(BlobRecord::Live { length: limit_bytes, .. }) = self.find_blob(blob_id)?
                else {
                    return Err(IndexError::NoSuchBlob(blob_id).into());
                };
                let (blob_ids, capability) = (vec![blob_id], Capability::default());
                Reply::LimitedUploads { blob_ids, capability, limit_bytes }
            }
            Query::GetVolumeInfo => Reply::VolumeInfo(self.get_volume_info(identity)?),
            Query::ListParts { path, upload_id, start_after, limit } => {
                Reply::Parts(self.list_parts(path, *upload_id, *start_after, *limit)?)
            }
            Query::ListPartBlobs { path, upload_id } => {
                Reply::PartBlobs(self.list_part_blobs(path, *upload_id)?)
            }
            Query::ListMultipartUploads { start_after, limit } => {
                Reply::MultipartUploads(self.list_multipart_uploads(*start_after, *limit)?)
            }
            Query::GetVolume(name) => Reply::Volume(self.get_visible_record(identity, name)?),
            Query::ListVolumes { start_after, limit } => {
                Reply::Volumes(self.list_volumes(identity, start_after.as_ref(), *limit)?)
            }
            Query::ListVolumesWithUnknownUsers => {
                Reply::VolumeIds(self.list_volumes_with_unknown_users()?)
            }
            Query::GetDeletedVolume(volume_id) => {
                Reply::DeletedVolume(self.get(&keys::deleted_volume(*volume_id))?)
            }
            Query::GetLastDeletedVolume(name) => {
                Reply::DeletedVolume(self.get(&keys::last_deleted_volume(name))?)
            }
            Query::Enrollment(query) => Reply::Enrollment(self.answer_enrollment_query(query)?),
            Query::ListRevocations => Reply::Revocations(self.list_values(keys::revocations())?),
        })
    }

    fn renew_version(&self, mut entry: Entry, status: VersionStatus) -> Result<Reply> {
        self.substitute_blobs(&mut entry.blobs)?;
        let mut blob_ids = Vec::new();
        for blob in &entry.blobs {
            blob_ids.extend(self.list_readable_ids(blob)?);
        }
        let (capability, replacements) =
            (self.draft_capability(&entry)?, self.list_replacements(&entry.blobs)?);
        Ok(Reply::Renewed { status, blob_ids, capability, replacements })
    }

    fn stat_or_open(&self, path: &VolumePath, reader_level: FeatureLevel) -> Result<Reply> {
        let mut entry = self.resolve_version(path, None)?.entry;
        self.substitute_blobs(&mut entry.blobs)?;
        let is_small = entry.is_file() && entry.size <= self.get_volume()?.chunk_size.bytes();
        Ok(if is_small && entry.get_required_reader_level() <= reader_level {
            Reply::Opened(self.open_version(path, None, &(0..entry.size), reader_level)?)
        } else {
            Reply::Entry(entry)
        })
    }

    fn open_version(
        &self,
        path: &VolumePath,
        version: Option<VersionId>,
        range: &Range<u64>,
        reader_level: FeatureLevel,
    ) -> Result<Opened> {
        let mut node = self.resolve_version(path, version)?;
        self.substitute_blobs(&mut node.entry.blobs)?;
        match node.entry.kind {
            EntryKind::File | EntryKind::SplicedFile { .. } => {}
            EntryKind::Directory => return Err(self.refuse(IndexError::IsADirectory, path)),
            EntryKind::Symlink { .. } => return Err(self.refuse(IndexError::IsASymlink, path)),
        }
        check_reader_level(&node.entry, Some(reader_level))?;
        self.open_node(node, range)
    }

    /// Opens the file `node`, whose blobs are substituted, with the hashes of the first chunks in `range`.
    pub fn open_node(&self, node: Node, range: &Range<u64>) -> Result<Opened> {
        let (chunk_size, layout) = (self.get_volume()?.chunk_size, Layout::from_entry(&node.entry));
        let mut chunk_ranges = BTreeMap::<usize, Range<u32>>::new();
        let slices = layout.iter_stored_slices(chunk_size, range.clone());
        for (_, slice) in slices.take(MAX_HASH_COUNT) {
            let start = (slice.offset / chunk_size.bytes()) as u32;
            let end = chunk_size.count_chunks(slice.offset + slice.length);
            let chunks = chunk_ranges.entry(slice.blob_index).or_insert(start..end);
            *chunks = chunks.start.min(start)..chunks.end.max(end);
        }
        let mut chunk_hashes = Vec::new();
        let is_striped = |blob_index: &usize| node.entry.blobs[*blob_index].striping.is_striped();
        let width = if chunk_ranges.keys().any(is_striped) { MAX_STRIPE_WIDTH } else { 1 };
        let further_blob_count = chunk_ranges.len().saturating_sub(1) as u32;
        let mut remaining_count = (width * CHUNKS_PER_SEGMENT
            + HASHES_PER_FURTHER_BLOB * further_blob_count)
            .min(MAX_HASH_COUNT as u32);
        for (blob_index, Range { start, end }) in chunk_ranges {
            let count = (end - start).min(remaining_count);
            if count > 0 {
                let blob_id = node.entry.blobs[blob_index].blob_id;
                chunk_hashes.push(self.read_chunk_hashes(blob_id, start..start + count)?);
                remaining_count -= count;
            }
        }
        let status = get_version_status(&node);
        let capability = self.draft_capability(&node.entry)?;
        let blob_keys = self.list_blob_keys(&node.entry.blobs)?;
        Ok(Opened { entry: node.entry, status, chunk_hashes, capability, blob_keys })
    }
}
