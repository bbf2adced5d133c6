//! Multipart uploads. Each part is one blob, so completion copies no data.

use heronfs_proto::PeerId;
use heronfs_proto::index::{
    Attributes, BlobExtent, Content, Destination, Entry, IndexError, MAX_BLOBS_PER_VERSION,
    MAX_MULTIPART_UPLOADS, MULTIPART_TIMEOUT, Metadata, MultipartId, MultipartUpload, Page, Part,
};
use heronfs_proto::path::VolumePath;

use crate::ReplayRules;
use crate::error::{Result, check_argument, check_limit};
use crate::keys;
use crate::listing::collect_page;
use crate::records::{MultipartRecord, PartRecord};
use crate::state::{State, Table, WritableState};
use crate::validation::{validate_attributes, validate_etag};

const MAX_LISTED_EMPTY_PARTS: usize = 64;

/// From feature level 2, the ETag of a part can end with `-` and a fingerprint of its checksum.
fn split_etag(etag: &str) -> (&str, Option<&str>) {
    etag.split_once('-').map_or((etag, None), |(hash, fingerprint)| (hash, Some(fingerprint)))
}

/// Fingerprints are compared only if both ETags have one.
fn is_same_part(left: &str, right: &str) -> bool {
    let (left, right) = (split_etag(left), split_etag(right));
    left.0 == right.0 && left.1.zip(right.1).is_none_or(|(left, right)| left == right)
}

impl<T: Table> State<T> {
    pub fn get_multipart(
        &self,
        path: &VolumePath,
        upload_id: MultipartId,
    ) -> Result<MultipartRecord> {
        let record =
            self.get(&keys::multipart(upload_id))?.filter(|record| record.upload.path == *path);
        Ok(record.ok_or(IndexError::NoSuchMultipartUpload)?)
    }

    pub fn list_parts(
        &self,
        path: &VolumePath,
        upload_id: MultipartId,
        start_after: u32,
        limit: u32,
    ) -> Result<Page<Part, u32>> {
        self.get_multipart(path, upload_id)?;
        let records =
            self.scan(keys::parts(upload_id), &keys::part(upload_id, start_after).bytes)?;
        collect_page(records, limit, |_, PartRecord { part, .. }| {
            Ok((part.number, Part { etag: split_etag(&part.etag).0.to_owned(), ..part }))
        })
    }

    pub fn list_part_blobs(
        &self,
        path: &VolumePath,
        upload_id: MultipartId,
    ) -> Result<Vec<(u32, BlobExtent)>> {
        self.get_multipart(path, upload_id)?;
        let records = self.list_values(keys::parts(upload_id))?.into_iter();
        Ok(records.filter_map(|record| Some((record.part.number, record.blob?))).collect())
    }

    pub fn list_multipart_uploads(
        &self,
        start_after: Option<MultipartId>,
        limit: u32,
    ) -> Result<Page<MultipartUpload, MultipartId>> {
        let start_after = start_after.map_or_else(keys::multiparts, keys::multipart);
        let records = self.scan(keys::multiparts(), &start_after.bytes)?;
        collect_page(records, limit, |_, record| Ok((record.upload.upload_id, record.upload)))
    }
}

impl WritableState<'_> {
    pub fn create_multipart(
        &mut self,
        path: &VolumePath,
        attributes: &Attributes,
    ) -> Result<MultipartId> {
        validate_attributes(attributes)?;
        if self.header.protection_count > 0 {
            self.check_change(path, None)?;
        }
        self.header.usage.multipart_upload_count += 1;
        let upload_count = self.header.usage.multipart_upload_count;
        check_limit("the number of multipart uploads", upload_count, MAX_MULTIPART_UPLOADS)?;
        let upload_id = MultipartId(self.header.allocate_id());
        let upload =
            MultipartUpload { upload_id, path: path.clone(), created: self.header.wall_time };
        self.store_multipart(upload, attributes.clone())?;
        Ok(upload_id)
    }

    fn store_multipart(&mut self, upload: MultipartUpload, attributes: Attributes) -> Result<()> {
        let (upload_id, deadline) =
            (upload.upload_id, self.header.clock.add_duration(MULTIPART_TIMEOUT));
        self.put(keys::multipart(upload_id), &MultipartRecord { upload, attributes, deadline })?;
        Ok(self.put(keys::multipart_item(deadline, upload_id), &(deadline, upload_id))?)
    }

    pub fn commit_part(
        &mut self,
        owner: PeerId,
        path: &VolumePath,
        upload_id: MultipartId,
        number: u32,
        content: &Content,
    ) -> Result<()> {
        check_argument(number > 0, "part numbers start at 1")?;
        check_limit("the part number", number.into(), MAX_BLOBS_PER_VERSION as u64)?;
        check_limit("the number of blobs in a part", content.blobs.len() as u64, 1)?;
        let record = self.get_multipart(path, upload_id)?;
        self.delete(keys::multipart_item(record.deadline, upload_id))?;
        self.store_multipart(record.upload, record.attributes)?;

        if let Some(PartRecord { blob: Some(replaced), .. }) =
            self.get(&keys::part(upload_id, number))?
        {
            self.release_part_blob(replaced)?;
        }
        let blob = self.commit_blobs(owner, content)?.pop();
        if let Some(blob) = blob.as_ref().filter(|_| self.rules >= ReplayRules::LEVEL_2) {
            self.add_part_bytes(blob)?;
        }
        let part = Part {
            number,
            size: blob.as_ref().map_or(0, |blob| blob.length),
            etag: content.etag.clone().unwrap_or_default(),
            created: self.header.wall_time,
        };
        Ok(self.put(keys::part(upload_id, number), &PartRecord { part, blob })?)
    }

    pub fn complete_multipart(
        &mut self,
        destination: &Destination,
        upload_id: MultipartId,
        parts: &[(u32, String)],
        etag: &str,
    ) -> Result<Entry> {
        validate_etag(etag)?;
        let record = self.get_multipart(&destination.path, upload_id)?;
        check_argument(!parts.is_empty(), "a multipart upload needs at least one part")?;
        let mut blobs = Vec::new();
        let (mut previous_number, mut empty_positions) = (0, Vec::new());
        for ((number, part_etag), position) in parts.iter().zip(1_u32..) {
            let stored = self.get(&keys::part(upload_id, *number))?;
            let is_match = |etag: &str| {
                etag == part_etag
                    || self.rules >= ReplayRules::LEVEL_2 && is_same_part(etag, part_etag)
            };
            let stored =
                stored.filter(|stored| *number > previous_number && is_match(&stored.part.etag));
            if let Some(blob) = stored.ok_or(IndexError::InvalidPart(*number))?.blob {
                self.add_blob_reference(blob.blob_id)?;
                blobs.push(blob);
            } else if empty_positions.len() < MAX_LISTED_EMPTY_PARTS {
                empty_positions.push(position);
            }
            previous_number = *number;
        }
        self.delete_multipart(&record)?;
        let entry = self.allocate_file(blobs, Some(etag.to_owned()));
        let mut attributes = record.attributes;
        if self.rules >= ReplayRules::LEVEL_2 && !empty_positions.is_empty() {
            let mut metadata = Metadata::from(attributes.metadata.clone().unwrap_or_default());
            metadata.update_recorded(|it| it.empty_part_positions.clone_from(&empty_positions));
            // A client that copies the object sends them back, so they count toward the limit.
            let extended = Attributes { metadata: Some(metadata.into()), ..attributes.clone() };
            if validate_attributes(&extended).is_ok() {
                attributes = extended;
            }
        }
        self.install_version(destination, entry, &attributes)
    }

    fn release_part_blob(&mut self, blob: BlobExtent) -> Result<()> {
        self.remove_part_bytes(blob.blob_id)?;
        self.release_blob_reference(blob.blob_id)
    }

    pub fn delete_multipart(&mut self, record: &MultipartRecord) -> Result<()> {
        let upload_id = record.upload.upload_id;
        while let Some((key, part)) = self.get_first(keys::parts(upload_id))? {
            self.delete(key)?;
            if let Some(blob) = part.blob {
                self.release_part_blob(blob)?;
            }
        }
        self.spend_work(1);
        self.header.usage.multipart_upload_count -= 1;
        self.delete(keys::multipart_item(record.deadline, upload_id))?;
        Ok(self.delete(keys::multipart(upload_id))?)
    }
}
