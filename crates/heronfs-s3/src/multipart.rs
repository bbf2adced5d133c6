//! Multipart uploads. Their state is in the index, so any endpoint can continue one.

use heronfs_client::{Client, Error, StoredContent};
use heronfs_proto::index::{
    BlobExtent, Destination, Entry, IndexError, MAX_BLOBS_PER_VERSION, MAX_PAGE_LENGTH,
    MultipartId, Mutation, Outcome, Page, Query, Reply,
};
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};

use crate::checksum::{
    build_checksum_headers, compute_fingerprint, compute_multipart_etag, list_declared_algorithms,
};
use crate::conditional_write::{ConditionalWrite, Precondition};
use crate::copy::{check_source_conditions, copy_content, parse_copy_source};
use crate::error::{convert_error, convert_unexpected_reply};
use crate::listing::{KeyEncoder, clamp_limit};
use crate::object::{ObjectKey, build_upload_attributes, convert_time, parse_bucket};
use crate::read::open_object;
use crate::request_body::store_body;
use crate::write_order::WriteOrder;

/// The fixed width makes the order of the text that of the numbers.
fn format_upload_id(upload_id: MultipartId) -> String {
    format!("{:016x}", upload_id.0)
}

fn parse_upload_id(text: &str) -> S3Result<MultipartId> {
    u64::from_str_radix(text, 16)
        .map(MultipartId)
        .map_err(|_| s3_error!(NoSuchUpload, "{text:?} is not an upload ID"))
}

fn parse_part_number(number: i32) -> S3Result<u32> {
    let number = u32::try_from(number)
        .ok()
        .filter(|number| (1..=MAX_BLOBS_PER_VERSION as u32).contains(number));
    number.ok_or_else(|| {
        s3_error!(InvalidArgument, "a part number must be from 1 to {MAX_BLOBS_PER_VERSION}")
    })
}

/// The destination of one part.
struct PartAddress {
    key: ObjectKey,
    upload_id: MultipartId,
    number: u32,
}

impl PartAddress {
    fn parse(bucket: &str, key: &str, upload_id: &str, number: i32) -> S3Result<Self> {
        Ok(Self {
            key: ObjectKey::parse_file(bucket, key)?,
            upload_id: parse_upload_id(upload_id)?,
            number: parse_part_number(number)?,
        })
    }

    /// Commits `content`, and returns its ETag.
    async fn commit(
        &self,
        client: &Client,
        mut content: StoredContent,
        checksum: &Checksum,
    ) -> S3Result<Option<ETag>> {
        let etag = content.etag.clone().map(ETag::Strong);
        content.etag = content.etag.map(|md5| add_fingerprint(&md5, checksum));
        client
            .commit_part(&self.key.path, self.upload_id, self.number, content)
            .await
            .map_err(convert_error)?;
        Ok(etag)
    }
}

/// Returns the ETag in which the index stores and compares `checksum` of a part.
fn add_fingerprint(md5: &str, checksum: &Checksum) -> String {
    compute_fingerprint(checksum)
        .map_or(md5.to_owned(), |fingerprint| format!("{md5}-{fingerprint}"))
}

async fn fetch_parts(
    client: &Client,
    key: &ObjectKey,
    upload_id: MultipartId,
    start_after: u32,
    limit: usize,
) -> S3Result<Page<heronfs_proto::index::Part, u32>> {
    let (path, limit) = (key.path.path.clone(), limit as u32);
    let query = Query::ListParts { path, upload_id, start_after, limit };
    match client.query(&key.path.volume, query).await.map_err(convert_error)? {
        Reply::Parts(page) => Ok(page),
        other => Err(convert_unexpected_reply(other)),
    }
}

pub(crate) async fn create_upload(
    client: &Client,
    request: S3Request<CreateMultipartUploadInput>,
) -> S3Result<S3Response<CreateMultipartUploadOutput>> {
    let input = request.input;
    let path = ObjectKey::parse_file(&input.bucket, &input.key)?.path;
    let mutation = Mutation::CreateMultipart {
        path: path.path,
        attributes: build_upload_attributes(&request.headers),
    };
    let upload_id = match client.mutate(&path.volume, mutation).await.map_err(convert_error)? {
        Outcome::Multipart(upload_id) => upload_id,
        other => return Err(convert_unexpected_reply(other)),
    };
    Ok(S3Response::new(CreateMultipartUploadOutput {
        bucket: Some(input.bucket),
        key: Some(input.key),
        upload_id: Some(format_upload_id(upload_id)),
        checksum_algorithm: input.checksum_algorithm,
        ..Default::default()
    }))
}

pub(crate) async fn upload_part(
    client: &Client,
    mut request: S3Request<UploadPartInput>,
) -> S3Result<S3Response<UploadPartOutput>> {
    let body = request.input.body.take();
    let input = &request.input;
    let part = PartAddress::parse(&input.bucket, &input.key, &input.upload_id, input.part_number)?;
    let (content, checksum) = store_body(client, &part.key.path.volume, &request, body).await?;
    let e_tag = part.commit(client, content, &checksum).await?;
    let output = UploadPartOutput { e_tag, ..Default::default() };
    Ok(S3Response::with_headers(output, build_checksum_headers(&checksum)))
}

pub(crate) async fn copy_part(
    client: &Client,
    request: S3Request<UploadPartCopyInput>,
) -> S3Result<S3Response<UploadPartCopyOutput>> {
    let input = request.input;
    let part = PartAddress::parse(&input.bucket, &input.key, &input.upload_id, input.part_number)?;
    let range = input.copy_source_range.as_deref().map(Range::parse).transpose();
    let range = range
        .map_err(|_| s3_error!(InvalidArgument, "x-amz-copy-source-range is not a byte range"))?;
    let source = parse_copy_source(&request.headers)?;
    if source.is_directory {
        return Err(s3_error!(InvalidArgument, "the source key of a part ends in '/'"));
    }
    let file = open_object(client, &source, range).await?;
    check_source_conditions(client, &source, file.entry(), &request.headers).await?;
    let size = file.entry().size;
    let range = match range {
        None => 0..size,
        Some(Range::Int { first, last: Some(last) }) if last < size => first..last + 1,
        Some(_) => {
            return Err(s3_error!(
                InvalidArgument,
                "x-amz-copy-source-range is not within the {size} bytes of the source"
            ));
        }
    };
    let content =
        copy_content(client, &file, range, &part.key.path.volume, &request.extensions).await?;
    let result = CopyPartResult {
        e_tag: part.commit(client, content, &Checksum::default()).await?,
        last_modified: Some(std::time::SystemTime::now().into()),
        ..Default::default()
    };
    Ok(S3Response::new(UploadPartCopyOutput {
        copy_part_result: Some(result),
        ..Default::default()
    }))
}

/// A part as a completion describes it.
struct NamedPart {
    number: u32,
    md5: String,
    checksum: Checksum,
}

fn parse_completed_parts(upload: Option<CompletedMultipartUpload>) -> S3Result<Vec<NamedPart>> {
    let parse_part = |part: CompletedPart| {
        let (Some(number), Some(etag)) = (part.part_number, part.e_tag) else {
            return Err(s3_error!(MalformedXML, "a part has no number or no ETag"));
        };
        let checksum = Checksum {
            checksum_crc32: part.checksum_crc32,
            checksum_crc32c: part.checksum_crc32c,
            checksum_crc64nvme: part.checksum_crc64nvme,
            checksum_sha1: part.checksum_sha1,
            checksum_sha256: part.checksum_sha256,
            ..Checksum::default()
        };
        if compute_fingerprint(&checksum).is_none() {
            return Err(s3_error!(
                InvalidPart,
                "part {number} has several checksums, expected one"
            ));
        }
        Ok(NamedPart { number: parse_part_number(number)?, md5: etag.into_value(), checksum })
    };
    let parts = upload.and_then(|upload| upload.parts).unwrap_or_default();
    let parts: Vec<_> = parts.into_iter().map(parse_part).collect::<S3Result<_>>()?;
    if !parts.is_sorted_by(|first, second| first.number < second.number) {
        return Err(s3_error!(InvalidPartOrder, "the part numbers are not in increasing order"));
    }
    Ok(parts)
}

/// Returns the number of each of `parts`, and the ETag that the index is to compare.
fn list_part_etags(parts: &[NamedPart]) -> Vec<(u32, String)> {
    Vec::from_iter(parts.iter().map(|part| match part.checksum == Checksum::default() {
        true => (part.number, part.md5.clone()),
        false => (part.number, add_fingerprint(&part.md5, &part.checksum)),
    }))
}

async fn list_part_blobs(
    client: &Client,
    key: &ObjectKey,
    upload_id: MultipartId,
) -> Result<Vec<(u32, BlobExtent)>, Error> {
    let query = Query::ListPartBlobs { path: key.path.path.clone(), upload_id };
    match client.query(&key.path.volume, query).await? {
        Reply::PartBlobs(blobs) => Ok(blobs),
        other => Err(Error::from_unexpected_reply(other)),
    }
}

/// Commits the concatenation of `parts` at the key of `write`.
async fn commit_parts(
    write: &mut ConditionalWrite<'_>,
    upload_id: MultipartId,
    parts: &[NamedPart],
    etag: &str,
    expected_size: Option<i64>,
) -> S3Result<()> {
    let (client, key) = (write.client, write.key);
    let parts = list_part_etags(parts);
    let mut blobs = list_part_blobs(client, key, upload_id).await.map_err(convert_error)?;
    blobs.retain(|(number, _)| parts.binary_search_by_key(number, |part| part.0).is_ok());
    let blobs = Vec::from_iter(blobs.into_iter().map(|(_, blob)| blob));
    let size: u64 = blobs.iter().map(|blob| blob.length).sum();
    if let Some(expected) = expected_size.filter(|&expected| expected != size as i64) {
        return Err(s3_error!(
            InvalidArgument,
            "the parts have {size} bytes, but x-amz-mp-object-size is {expected}"
        ));
    }
    loop {
        let condition = write.resolve_condition().await?;
        let destination = Destination { condition, ..key.path.path.clone().into() };
        let (parts, etag) = (parts.clone(), etag.to_owned());
        let mutation = Mutation::CompleteMultipart { destination, upload_id, parts, etag };
        // The parts can be hours old, so their copies are confirmed again.
        match client.mutate_with_blobs(&key.path.volume, mutation, &blobs).await {
            Ok(_) => return Ok(()),
            Err(error) => write.handle_failure(error).await?,
        }
    }
}

pub(crate) async fn complete_upload(
    client: &Client,
    order: &WriteOrder,
    request: S3Request<CompleteMultipartUploadInput>,
) -> S3Result<S3Response<CompleteMultipartUploadOutput>> {
    let input = request.input;
    if !list_declared_algorithms(&request.headers).is_empty() {
        return Err(s3_error!(
            NotImplemented,
            "a checksum of a whole multipart object is not supported; send one with each part"
        ));
    }
    let (key, upload_id) =
        (ObjectKey::parse_file(&input.bucket, &input.key)?, parse_upload_id(&input.upload_id)?);
    let parts = parse_completed_parts(input.multipart_upload)?;
    let etag = compute_multipart_etag(parts.iter().map(|part| (part.number, part.md5.as_str())))?;
    let mut write =
        ConditionalWrite::new(client, order, &key, Precondition::from_headers(&request.headers)?);
    if let Err(error) =
        commit_parts(&mut write, upload_id, &parts, &etag, input.mpu_object_size).await
    {
        // A client that missed the response repeats the request. The first one has then removed
        // the upload, and has changed the object that the conditions refer to.
        let is_gone =
            |result| matches!(result, Err(Error::Index(IndexError::NoSuchMultipartUpload)));
        if error.status_code().is_some_and(|status| status.is_server_error())
            || !is_gone(list_part_blobs(client, &key, upload_id).await)
        {
            return Err(error);
        }
        let is_result =
            |entry: &Entry| entry.version.0 > upload_id.0 && entry.etag.as_ref() == Some(&etag);
        let Some(entry) = key.find_entry(client).await?.filter(is_result) else {
            return Err(convert_error(IndexError::NoSuchMultipartUpload.into()));
        };
        // The first request may have failed for a lack of copies after its commit.
        if !client.has_required_copies(&entry).await {
            let cause = format!("{} is committed, but 3 live peers do not confirm it", key.path);
            return Err(convert_error(Error::OutcomeUnknown(cause)));
        }
    }
    Ok(S3Response::new(CompleteMultipartUploadOutput {
        location: Some(key.path.to_string()),
        bucket: Some(input.bucket),
        key: Some(input.key),
        e_tag: Some(ETag::Strong(etag)),
        ..Default::default()
    }))
}

pub(crate) async fn abort_upload(
    client: &Client,
    request: S3Request<AbortMultipartUploadInput>,
) -> S3Result<S3Response<AbortMultipartUploadOutput>> {
    let input = request.input;
    let path = ObjectKey::parse_file(&input.bucket, &input.key)?.path;
    let mutation =
        Mutation::AbortMultipart { path: path.path, upload_id: parse_upload_id(&input.upload_id)? };
    client.mutate(&path.volume, mutation).await.map_err(convert_error)?;
    Ok(S3Response::new(AbortMultipartUploadOutput::default()))
}

pub(crate) async fn list_parts(
    client: &Client,
    request: S3Request<ListPartsInput>,
) -> S3Result<S3Response<ListPartsOutput>> {
    let input = request.input;
    let (key, upload_id) =
        (ObjectKey::parse_file(&input.bucket, &input.key)?, parse_upload_id(&input.upload_id)?);
    let (start_after, limit) =
        (input.part_number_marker.unwrap_or(0).max(0) as u32, clamp_limit(input.max_parts)?);
    let page = fetch_parts(client, &key, upload_id, start_after, limit).await?;
    let parts = page.items.into_iter().map(|part| Part {
        part_number: Some(part.number as i32),
        size: Some(part.size as i64),
        e_tag: Some(ETag::Strong(part.etag)),
        last_modified: Some(convert_time(part.created)),
        ..Default::default()
    });
    Ok(S3Response::new(ListPartsOutput {
        bucket: Some(input.bucket),
        key: Some(input.key),
        upload_id: Some(input.upload_id),
        part_number_marker: input.part_number_marker,
        next_part_number_marker: page.next.map(|number| number as i32),
        max_parts: Some(limit as i32),
        is_truncated: Some(page.next.is_some()),
        parts: Some(parts.collect()),
        ..Default::default()
    }))
}

/// The index orders uploads by age and bounds their number, so this reads all and sorts by key.
pub(crate) async fn list_uploads(
    client: &Client,
    request: S3Request<ListMultipartUploadsInput>,
) -> S3Result<S3Response<ListMultipartUploadsOutput>> {
    let input = request.input;
    if input.delimiter.is_some_and(|delimiter| !delimiter.is_empty()) {
        return Err(s3_error!(NotImplemented, "ListMultipartUploads does not support a delimiter"));
    }
    let (volume, limit) = (parse_bucket(&input.bucket)?, clamp_limit(input.max_uploads)?);
    let upload_id_marker = input.upload_id_marker.as_deref().filter(|text| !text.is_empty());
    let marker = (
        input.key_marker.as_deref().unwrap_or_default(),
        upload_id_marker.map_or(Ok(MultipartId(u64::MAX)), parse_upload_id)?,
    );
    let prefix = input.prefix.as_deref().unwrap_or_default();
    let mut uploads = Vec::new();
    let mut next = Some(MultipartId(0));
    while next.is_some() {
        let query =
            Query::ListMultipartUploads { start_after: next, limit: MAX_PAGE_LENGTH as u32 };
        let page = match client.query(&volume, query).await.map_err(convert_error)? {
            Reply::MultipartUploads(page) => page,
            other => return Err(convert_unexpected_reply(other)),
        };
        next = page.next;
        uploads.extend(page.items.into_iter().filter(|upload| {
            upload.path.as_str().starts_with(prefix)
                && (upload.path.as_str(), upload.upload_id) > marker
        }));
    }
    uploads.sort_by(|first, second| first.path.cmp(&second.path));
    let is_truncated = limit > 0 && uploads.len() > limit;
    let encoder = KeyEncoder::new(input.encoding_type.as_ref())?;
    let convert_upload = |upload: &heronfs_proto::index::MultipartUpload| MultipartUpload {
        key: Some(encoder.encode(upload.path.as_str())),
        upload_id: Some(format_upload_id(upload.upload_id)),
        initiated: Some(convert_time(upload.created)),
        ..Default::default()
    };
    let uploads: Vec<_> = uploads.iter().take(limit).map(convert_upload).collect();
    let last = uploads.last().filter(|_| is_truncated).cloned().unwrap_or_default();
    Ok(S3Response::new(ListMultipartUploadsOutput {
        prefix: Some(encoder.encode(prefix)),
        bucket: Some(input.bucket),
        encoding_type: input.encoding_type,
        max_uploads: Some(limit as i32),
        is_truncated: Some(is_truncated),
        next_key_marker: last.key,
        next_upload_id_marker: last.upload_id,
        uploads: Some(uploads),
        ..Default::default()
    }))
}
