//! ListObjects and ListObjectsV2.

use heronfs_client::Client;
use heronfs_proto::index::{Entry, ListedEntry, MAX_PAGE_LENGTH, Page, Query, Reply, UnixTime};
use heronfs_proto::path::{RemotePath, VolumePath};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use s3s::dto::{
    CommonPrefix, EncodingType, ListObjectsInput, ListObjectsOutput, ListObjectsV2Input,
    ListObjectsV2Output, Object, ObjectStorageClass,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};

use crate::buckets::check_bucket;
use crate::error::{convert_error, convert_unexpected_reply, is_missing_object};
use crate::object::last_modified::KnownDirectories;
use crate::object::{
    ObjectKey, build_owner, convert_time, get_etag, is_object, parse_bucket, parse_key_path,
};

const MAX_KEY_COUNT: usize = 1000;
const ESCAPED_BYTES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

pub(crate) fn clamp_limit(limit: Option<i32>) -> S3Result<usize> {
    let limit = limit.map_or(Ok(MAX_KEY_COUNT), usize::try_from);
    Ok(limit
        .map_err(|_| s3_error!(InvalidArgument, "the maximum number of items is negative"))?
        .min(MAX_KEY_COUNT))
}

/// Percent-encodes keys if the client asks, because XML cannot carry every character.
#[derive(Clone, Copy)]
pub(crate) struct KeyEncoder {
    is_enabled: bool,
}

impl KeyEncoder {
    pub fn new(encoding_type: Option<&EncodingType>) -> S3Result<Self> {
        match encoding_type.map(EncodingType::as_str) {
            None | Some(EncodingType::URL) => Ok(Self { is_enabled: encoding_type.is_some() }),
            Some(other) => {
                Err(s3_error!(InvalidArgument, "the encoding type is {other:?}, expected \"url\""))
            }
        }
    }

    pub fn encode(self, key: &str) -> String {
        if self.is_enabled {
            utf8_percent_encode(key, ESCAPED_BYTES).to_string()
        } else {
            key.to_owned()
        }
    }

    fn encode_optional(self, key: Option<String>) -> Option<String> {
        key.map(|key| self.encode(&key))
    }
}

/// One page of a bucket's keys, under construction.
struct Listing<'a> {
    prefix: &'a str,
    delimiter: Option<&'a str>,
    marker: &'a str,
    limit: usize,
    /// In key order. An object has its entry and its `LastModified`, and a common prefix has neither.
    items: Vec<(String, Option<(Entry, UnixTime)>)>,
    directories: KnownDirectories,
    is_truncated: bool,
}

impl<'a> Listing<'a> {
    fn new(
        prefix: Option<&'a str>,
        delimiter: Option<&'a str>,
        marker: Option<&'a str>,
        limit: usize,
    ) -> Self {
        Self {
            prefix: prefix.unwrap_or_default(),
            delimiter: delimiter.filter(|delimiter| !delimiter.is_empty()),
            marker: marker.unwrap_or_default(),
            limit,
            items: Vec::new(),
            directories: KnownDirectories::default(),
            is_truncated: false,
        }
    }

    fn find_common_prefix<'k>(&self, key: &'k str) -> Option<&'k str> {
        let delimiter = self.delimiter?;
        let index = key.strip_prefix(self.prefix)?.find(delimiter)?;
        Some(&key[..self.prefix.len() + index + delimiter.len()])
    }

    fn add_entry(&mut self, path: VolumePath, entry: Entry) {
        let key = format!("{path}{}", if entry.is_directory() { "/" } else { "" });
        if entry.is_directory() {
            self.directories.insert_directory(path.clone(), entry.clone());
        }
        let (key, entry) = match self.find_common_prefix(&key) {
            Some(common_prefix) if entry.is_file() || entry.is_directory() => (common_prefix, None),
            None if is_object(&entry) => (key.as_str(), Some(entry)),
            _ => return,
        };
        if key <= self.items.last().map_or(self.marker, |(last_key, _)| last_key) {
            return;
        }
        self.is_truncated = self.items.len() == self.limit;
        if !self.is_truncated {
            let time = entry.as_ref().map(|it| self.directories.get_last_modified(&path, it));
            self.items.push((key.to_owned(), entry.zip(time)));
        }
    }

    async fn fill(&mut self, client: &Client, bucket: &str) -> S3Result<()> {
        let (directory_key, name_prefix) =
            self.prefix.split_at(self.prefix.rfind('/').map_or(0, |index| index + 1));
        let directory =
            directory_key.strip_suffix('/').map_or(Ok(VolumePath::ROOT), parse_key_path);
        let is_exhausted = self.marker > directory_key && !self.marker.starts_with(directory_key);
        let Some(path) = directory.ok().filter(|_| self.limit > 0 && !is_exhausted) else {
            return check_bucket(client, bucket).await;
        };
        let directory = ObjectKey {
            path: RemotePath { volume: parse_bucket(bucket)?, path },
            is_directory: true,
        };
        // The pages have every other directory before its entries.
        let marker_directory = (self.marker.rsplit_once('/'))
            .filter(|_| self.marker.starts_with(directory_key))
            .and_then(|(text, _)| parse_key_path(text).ok());
        let start = marker_directory.unwrap_or_else(|| directory.path.path.clone());
        self.directories.fetch_ancestry(client, &directory.path.with_path(start)).await?;
        if name_prefix.is_empty()
            && directory_key > self.marker
            && let Some(entry) = directory.find_entry(client).await?
        {
            self.add_entry(directory.path.path.clone(), entry);
        }

        let mut cursor =
            Some(self.marker.strip_prefix(directory_key).unwrap_or_default().to_owned());
        while !self.is_truncated
            && let Some(start_after) = cursor
        {
            let page = self.fetch_page(client, &directory.path, name_prefix, start_after).await?;
            for ListedEntry { path, entry } in page.items {
                self.add_entry(path, entry);
            }
            // Skip the remaining keys of a common prefix that the page ends in.
            cursor = page.next.map(|next| match self.items.last() {
                Some((key, None)) => {
                    next.max(format!("{}{}", &key[directory_key.len()..], char::MAX))
                }
                _ => next,
            });
        }
        Ok(())
    }

    async fn fetch_page(
        &self,
        client: &Client,
        directory: &RemotePath,
        name_prefix: &str,
        start_after: String,
    ) -> S3Result<Page<ListedEntry, String>> {
        /// Directories and links take items without being listed, so a page is never tiny.
        const MIN_PAGE_LENGTH: usize = 32;
        let query = Query::List {
            directory: directory.path.clone(),
            name_prefix: name_prefix.to_owned(),
            start_after,
            is_recursive: self.delimiter != Some("/"),
            limit: (self.limit + 1 - self.items.len()).clamp(MIN_PAGE_LENGTH, MAX_PAGE_LENGTH)
                as u32,
        };
        match client.query(&directory.volume, query).await {
            Ok(Reply::Listing(page)) => Ok(page),
            Ok(other) => Err(convert_unexpected_reply(other)),
            Err(error) if is_missing_object(&error) => Ok(Page { items: Vec::new(), next: None }),
            Err(error) => Err(convert_error(error)),
        }
    }

    fn get_next_marker(&self) -> Option<String> {
        self.items.last().filter(|_| self.is_truncated).map(|(key, _)| key.clone())
    }

    fn build_items(
        &self,
        encoder: KeyEncoder,
        has_owner: bool,
    ) -> (Vec<Object>, Vec<CommonPrefix>) {
        let (mut objects, mut common_prefixes) = (Vec::new(), Vec::new());
        for (key, entry) in &self.items {
            let key = Some(encoder.encode(key));
            match entry {
                None => common_prefixes.push(CommonPrefix { prefix: key }),
                Some((entry, last_modified)) => objects.push(Object {
                    key,
                    size: entry.size.try_into().ok(),
                    e_tag: Some(get_etag(entry)),
                    last_modified: Some(convert_time(*last_modified)),
                    owner: has_owner.then(build_owner),
                    storage_class: Some(ObjectStorageClass::from_static(
                        ObjectStorageClass::STANDARD,
                    )),
                    ..Default::default()
                }),
            }
        }
        (objects, common_prefixes)
    }
}

pub(crate) async fn list_objects(
    client: &Client,
    request: S3Request<ListObjectsInput>,
) -> S3Result<S3Response<ListObjectsOutput>> {
    let input = request.input;
    let (encoder, limit) =
        (KeyEncoder::new(input.encoding_type.as_ref())?, clamp_limit(input.max_keys)?);
    let mut listing = Listing::new(
        input.prefix.as_deref(),
        input.delimiter.as_deref(),
        input.marker.as_deref(),
        limit,
    );
    listing.fill(client, &input.bucket).await?;
    let (objects, common_prefixes) = listing.build_items(encoder, true);
    Ok(S3Response::new(ListObjectsOutput {
        is_truncated: Some(listing.is_truncated),
        next_marker: encoder.encode_optional(listing.get_next_marker()),
        prefix: Some(encoder.encode(listing.prefix)),
        marker: Some(encoder.encode(listing.marker)),
        name: Some(input.bucket),
        delimiter: encoder.encode_optional(input.delimiter),
        max_keys: Some(limit as i32),
        encoding_type: input.encoding_type,
        contents: Some(objects),
        common_prefixes: Some(common_prefixes),
        ..Default::default()
    }))
}

/// The continuation token is the last key, percent-encoded.
pub(crate) async fn list_objects_v2(
    client: &Client,
    request: S3Request<ListObjectsV2Input>,
) -> S3Result<S3Response<ListObjectsV2Output>> {
    let input = request.input;
    let (encoder, limit) =
        (KeyEncoder::new(input.encoding_type.as_ref())?, clamp_limit(input.max_keys)?);
    let token = input.continuation_token.as_deref().filter(|token| !token.is_empty());
    let token = token.map(|token| percent_decode_str(token).decode_utf8_lossy().into_owned());
    let marker = token.as_deref().or(input.start_after.as_deref());
    let mut listing =
        Listing::new(input.prefix.as_deref(), input.delimiter.as_deref(), marker, limit);
    listing.fill(client, &input.bucket).await?;
    let (objects, common_prefixes) = listing.build_items(encoder, input.fetch_owner == Some(true));
    Ok(S3Response::new(ListObjectsV2Output {
        is_truncated: Some(listing.is_truncated),
        next_continuation_token: KeyEncoder { is_enabled: true }
            .encode_optional(listing.get_next_marker()),
        key_count: Some(listing.items.len() as i32),
        prefix: Some(encoder.encode(listing.prefix)),
        name: Some(input.bucket),
        delimiter: encoder.encode_optional(input.delimiter),
        start_after: encoder.encode_optional(input.start_after),
        continuation_token: input.continuation_token,
        max_keys: Some(limit as i32),
        encoding_type: input.encoding_type,
        contents: Some(objects),
        common_prefixes: Some(common_prefixes),
        ..Default::default()
    }))
}
