//! The request that allocates blobs, and its reply.

use heronfs_proto::index::{IndexRequest, Reply, UploadRequest};
use heronfs_proto::{BlobId, BootTime, Capability};
use rand::RngExt;

use crate::{Error, Result};

/// A pending upload that the index has allocated.
#[derive(Clone, Debug)]
pub struct Allocation {
    /// The blob.
    pub blob_id: BlobId,
    /// Permits writing the blob.
    pub capability: Capability,
    /// The length that `capability` permits.
    pub limit_bytes: u64,
    /// The time at which the request that allocated the blob was sent.
    pub requested_at: BootTime,
}

impl Allocation {
    /// Returns the request for `blob_count` blobs. `expected_bytes` is their length if known, else 0.
    /// Its nonce, from `random`, makes a repeated delivery return the blobs of the first one.
    pub fn build_request(
        blob_count: u32,
        expected_bytes: u64,
        random: &mut impl RngExt,
    ) -> IndexRequest {
        let nonce = Some(random.random());
        IndexRequest::Upload(UploadRequest::Begin { blob_count, expected_bytes, nonce })
    }

    /// Like [`Self::build_request`], for packed blobs.
    pub fn build_pack_request(blob_count: u32, random: &mut impl RngExt) -> IndexRequest {
        IndexRequest::Upload(UploadRequest::BeginPacked { blob_count, nonce: random.random() })
    }

    /// Returns the blobs in `reply`, the answer to an [`UploadRequest`] sent at `requested_at`.
    pub fn list_from_reply(reply: Reply, requested_at: BootTime) -> Result<Vec<Self>> {
        let (blob_ids, capability, limit_bytes) = match reply {
            Reply::Uploads { blob_ids, capability } => (blob_ids, capability, u64::MAX),
            Reply::LimitedUploads { blob_ids, capability, limit_bytes } => {
                (blob_ids, capability, limit_bytes)
            }
            reply => return Err(Error::UnexpectedReply(format!("{reply:?}"))),
        };
        let build_allocation =
            |blob_id| Self { blob_id, capability: capability.clone(), limit_bytes, requested_at };
        Ok(blob_ids.into_iter().map(build_allocation).collect())
    }
}
