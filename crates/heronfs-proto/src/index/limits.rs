//! The limits and timeouts of the index.

use std::time::Duration;

use super::IndexError;

/// The largest encoded request that enters the log.
pub const MAX_REQUEST_BYTES: usize = 768 << 10;
/// The largest number of mutations or uploads in one request.
pub const MAX_BATCH_LENGTH: usize = 256;
/// The largest number of chunk hashes in one reply, or for one blob in one request.
pub const MAX_HASH_COUNT: usize = 8192;
/// The largest number of items in one page, and of blobs in one status query.
pub const MAX_PAGE_LENGTH: usize = 1000;
/// A page ends after the item that takes its encoded size past this.
pub const MAX_PAGE_BYTES: usize = 256 << 10;
/// The largest number of blobs in one version, and the largest part number.
pub const MAX_BLOBS_PER_VERSION: usize = 10_000;
/// The largest number of slices in a spliced file.
pub const MAX_SLICES_PER_VERSION: usize = 8192;
/// The largest total length of the keys and values of an entry's metadata.
pub const MAX_METADATA_BYTES: usize = 8 << 10;
/// The longest ETag.
pub const MAX_ETAG_BYTES: usize = 48;
/// The largest number of pending uploads in one volume.
pub const MAX_PENDING_UPLOADS: u64 = 1 << 18;
/// The largest number of incomplete multipart uploads in one volume.
pub const MAX_MULTIPART_UPLOADS: u64 = 1 << 14;
/// The largest total number of locks and lock sessions in one volume.
pub const MAX_LOCK_RECORDS: u64 = 1 << 20;
/// The largest number of users in the access list of one volume.
pub const MAX_GRANTS: usize = 2048;
/// The largest number of revoked credential names.
pub const MAX_REVOCATIONS: usize = 2048;
/// The largest number of grant removals that have not expired.
pub const MAX_GRANT_REMOVALS: usize = 4096;
/// A blob of up to this length needs no reservation, so a small write costs no additional request.
pub const UNRESERVED_UPLOAD_BYTES: u64 = 64 << 10;
/// The longest credential name in a grant or a revocation.
pub const MAX_CREDENTIAL_NAME_BYTES: usize = 255;

/// A pending upload is dead after this long without a keep-alive.
pub const UPLOAD_TIMEOUT: Duration = Duration::from_secs(600);
/// The limit on what a writer can add to that.
pub const MAX_EXTRA_UPLOAD_TIMEOUT: Duration = Duration::from_secs(7 * 24 * 3600);
/// The interval at which a writer sends keep-alives.
pub const UPLOAD_KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(60);
/// A client may resolve a directory's name from an answer for this long after it sent the query.
/// A client that renames or removes a directory therefore waits this long before it reports success.
pub const NAME_LEASE_DURATION: Duration = Duration::from_millis(20);
/// Another client can take a reserved name after this long without a renewal.
pub const NAME_RESERVATION_TIMEOUT: Duration = Duration::from_secs(60);
/// A reserved name that starts with this stands for a client's recent files in its directory.
pub const DIRECTORY_RESERVATION_PREFIX: &str = ".heronfs-directory-reservation-";
/// A lock session and its locks end after this long without a renewal.
pub const LOCK_SESSION_TIMEOUT: Duration = Duration::from_secs(30);
/// A client relies on its locks for this long after it sent a successful renewal.
pub const LOCK_LEASE_DURATION: Duration = Duration::from_secs(20);
/// The interval at which a client renews a session that has locks.
pub const LOCK_RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// A multipart upload is aborted after this long without a new part.
pub const MULTIPART_TIMEOUT: Duration = Duration::from_secs(7 * 86_400);
/// How long a new volume retains replaced and deleted versions.
pub const DEFAULT_RETENTION: Duration = Duration::from_secs(7 * 86_400);
/// A shortage of space never cuts retention below this.
pub const MIN_FORCED_RETENTION: Duration = Duration::from_secs(3600);
/// A client uses a sequence number in new request IDs for at most this long.
pub const MAX_SEQUENCE_AGE: Duration = Duration::from_secs(30);

/// Fails with [`IndexError::LimitExceeded`] if `actual` is above `limit`.
pub fn check_limit(subject: &str, actual: u64, limit: u64) -> Result<(), IndexError> {
    if actual > limit {
        return Err(IndexError::LimitExceeded { subject: subject.into(), actual, limit });
    }
    Ok(())
}

/// Checks the number of items and the encoded size of one request.
pub fn check_request_size(batch_length: usize, byte_count: usize) -> Result<(), IndexError> {
    check_limit("the batch length", batch_length as u64, MAX_BATCH_LENGTH as u64)?;
    check_limit("the request size", byte_count as u64, MAX_REQUEST_BYTES as u64)
}
