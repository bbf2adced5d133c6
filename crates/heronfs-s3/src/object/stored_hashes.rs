//! Checks the hashes in a file's metadata against its content.
//!
//! The index does not show whether they were stored before or after the last edit, if an earlier
//! release stored them by a copy.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use heronfs_client::{Client, OpenOptions};
use heronfs_proto::codec::Encoded;
use heronfs_proto::hash_tree::hash_content;
use heronfs_proto::index::Entry;
use heronfs_proto::path::RemotePath;
use parking_lot::Mutex;
use s3s::S3Result;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::checksum::ContentHasher;
use crate::error::convert_error;

/// The headers in which tools store a hash of the content.
pub(super) const HASH_HEADERS: [&str; 6] = [
    "x-amz-meta-checksum",
    "x-amz-meta-md5",
    "x-amz-meta-md5chksum",
    "x-amz-meta-s3cmd-attrs",
    "x-amz-meta-sha1",
    "x-amz-meta-sha256",
];
/// Requests wait for the hashes of a file until this long after its read has started.
const MAX_WAIT: Duration = Duration::from_secs(10);
/// The read of a larger file can outlast its request, so it needs a permit.
const MAX_SMALL_FILE_BYTES: u64 = 64 << 20;
const MAX_CACHED_FILE_COUNT: usize = 16_384;

/// The encoded digests of a file, or `None` if it could not be read.
type SharedDigests = Shared<BoxFuture<'static, Option<Arc<[String]>>>>;

static LARGE_FILE_PERMITS: Semaphore = Semaphore::const_new(4);
/// By the blobs and slices of a file, with the deadline of the requests that wait.
static CACHE: Mutex<BTreeMap<[u8; 32], (Instant, SharedDigests)>> = Mutex::new(BTreeMap::new());

/// Returns whether the content of `entry` at `path` is known to have one of its stored hashes.
pub(super) async fn matches_stored_hash(client: &Client, path: &RemotePath, entry: &Entry) -> bool {
    let values = Vec::from_iter(HASH_HEADERS.iter().filter_map(|name| entry.metadata.get(*name)));
    if values.is_empty() {
        return false;
    }
    let Some((deadline, digests)) = start_hashing(client, path, entry) else { return false };
    let Ok(Some(digests)) = timeout_at(deadline, digests).await else { return false };
    values.iter().any(|value| digests.iter().any(|digest| value.contains(digest.as_str())))
}

fn start_hashing(
    client: &Client,
    path: &RemotePath,
    entry: &Entry,
) -> Option<(Instant, SharedDigests)> {
    let key = hash_content(&Encoded::from_value(&(&entry.blobs, &entry.kind)).bytes).0;
    let mut cache = CACHE.lock();
    if let Some(cached) = cache.get(&key) {
        return Some(cached.clone());
    }
    let permit_count = u32::from(entry.size > MAX_SMALL_FILE_BYTES);
    let permit = LARGE_FILE_PERMITS.try_acquire_many(permit_count).ok()?;
    let options = OpenOptions { version: Some(entry.version), ..OpenOptions::default() };
    let hashing = compute_digests(client.clone(), path.clone(), options);
    let task = tokio::spawn(async move {
        let _permit = permit;
        hashing.await.inspect_err(|_| _ = CACHE.lock().remove(&key)).ok()
    });
    if cache.len() == MAX_CACHED_FILE_COUNT {
        cache.pop_first();
    }
    let digests = task.map(|result| result.ok().flatten()).boxed().shared();
    Some(cache.entry(key).or_insert((Instant::now() + MAX_WAIT, digests)).clone())
}

async fn compute_digests(
    client: Client,
    path: RemotePath,
    options: OpenOptions,
) -> S3Result<Arc<[String]>> {
    let mut hasher = ContentHasher::from_algorithms(&["sha1", "sha256"])?;
    let mut reader = client.read(&path, options).await.map_err(convert_error)?;
    while let Some(data) = reader.next().await.map_err(convert_error)? {
        hasher.update(data).await?;
    }
    Ok(hasher.finish().await?.list_encodings().into())
}
