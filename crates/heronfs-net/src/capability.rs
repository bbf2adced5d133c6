//! Capabilities: a peer's signed statement that one key may access certain blobs.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use heronfs_proto::{Access, BlobId, Capability, CapabilityTerms, ChunkId, Identity, PeerId, Role};
use rustls::pki_types::UnixTime;
use serde::{Deserialize, Serialize};

use crate::network::Network;
use crate::signature::SignatureError;

/// A capability is refused this long after it was issued. The issuer's wall clock is compared
/// with the verifier's, so the period is far longer than any tolerated clock difference.
pub const CAPABILITY_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);

const SIGNATURE_CONTEXT: &str = "capability";
const MAX_CACHED_CAPABILITIES: usize = 256;

/// The issuers and claims of the capabilities that were verified in one second, which is the
/// resolution of a certificate's expiry. Each request for blocks presents a capability.
#[derive(Debug, Default)]
pub(crate) struct CapabilityCache {
    unix_seconds: u64,
    entries: HashMap<Bytes, Arc<(Identity, Claims)>>,
}

impl CapabilityCache {
    fn get_entries(&mut self, unix_seconds: u64) -> &mut HashMap<Bytes, Arc<(Identity, Claims)>> {
        if self.unix_seconds != unix_seconds {
            *self = Self { unix_seconds, ..Self::default() };
        }
        &mut self.entries
    }
}

/// A capability does not permit an access.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CapabilityError {
    #[error("the request has no capability")]
    Missing,
    #[error("invalid capability: {0}")]
    Invalid(#[from] SignatureError),
    #[error("the capability's signer has role {0:?}, expected Peer")]
    WrongIssuer(Role),
    #[error("the capability was issued to another key")]
    WrongKey,
    #[error("the capability has expired")]
    Expired,
    #[error("the capability does not grant {access:?} access to blob {blob_id}")]
    NotGranted { blob_id: BlobId, access: Access },
    #[error("credential {0:?} is revoked")]
    Revoked(String),
    #[error("the grant of credential {0:?} was removed after the capability was issued")]
    GrantRemoved(String),
    #[error("the chunk ends at byte {end_offset}, but the upload has reserved {limit_bytes} bytes")]
    BeyondReservation { end_offset: u64, limit_bytes: u64 },
}

#[derive(Debug, Serialize, Deserialize)]
struct Claims {
    key_id: PeerId,
    access: Access,
    sequence: u64,
    limit_bytes: u64,
    expiry_unix_seconds: u64,
    blob_ranges: Vec<BlobRange>,
}

/// Blobs with consecutive sequence numbers, as the parts of a multipart upload usually have.
#[derive(Debug, Serialize, Deserialize)]
struct BlobRange {
    first: BlobId,
    last_sequence: u64,
}

impl BlobRange {
    fn contains(&self, blob_id: BlobId) -> bool {
        (self.first..=BlobId { sequence: self.last_sequence, ..self.first }).contains(&blob_id)
    }
}

fn merge_into_ranges(blob_ids: &[BlobId]) -> Vec<BlobRange> {
    let mut sorted_ids = blob_ids.to_vec();
    sorted_ids.sort_unstable();
    sorted_ids
        .chunk_by(|left, right| {
            *right == BlobId { sequence: left.sequence.saturating_add(1), ..*left }
        })
        .map(|run| BlobRange { first: run[0], last_sequence: run[run.len() - 1].sequence })
        .collect()
}

impl Network {
    /// Grants `terms` to `holder`. Only a peer's signature is accepted. Peers and
    /// administrators need no capability and get an empty one.
    pub fn issue_capability(&self, holder: &Identity, terms: &CapabilityTerms) -> Capability {
        if holder.role != Role::User {
            return Capability::default();
        }
        let claims = Claims {
            key_id: holder.key_id,
            access: terms.access,
            sequence: terms.sequence,
            limit_bytes: terms.limit_bytes,
            expiry_unix_seconds: UnixTime::now().as_secs() + CAPABILITY_LIFETIME.as_secs(),
            blob_ranges: merge_into_ranges(&terms.blob_ids),
        };
        Capability(self.sign(SIGNATURE_CONTEXT, &claims))
    }

    /// Checks that `remote`, the identity of a connection, has `access` to `blob_id`.
    pub fn verify_capability(
        &self,
        capability: &Capability,
        remote: &Identity,
        blob_id: BlobId,
        access: Access,
    ) -> Result<(), CapabilityError> {
        self.verify_claims(capability, remote, blob_id, access, 0)
    }

    /// Checks that `remote` may write `length` bytes as `chunk_id`.
    pub fn verify_upload_capability(
        &self,
        capability: &Capability,
        remote: &Identity,
        chunk_id: ChunkId,
        length: u64,
    ) -> Result<(), CapabilityError> {
        let offset = self.parameters().chunk_size.get_chunk_offset(chunk_id.index);
        let end_offset = offset.saturating_add(length);
        self.verify_claims(capability, remote, chunk_id.blob_id, Access::Write, end_offset)
    }

    /// Verifies the signature and the issuer's certificates, once in each second.
    fn decode_capability(
        &self,
        capability: &Capability,
    ) -> Result<Arc<(Identity, Claims)>, SignatureError> {
        let (now, cache) = (UnixTime::now().as_secs(), &self.trust_store().capability_cache);
        let cached = cache.lock().get_entries(now).get(&capability.0).cloned();
        if let Some(decoded) = cached.filter(|decoded| !self.is_revoked(&decoded.0.name)) {
            return Ok(decoded);
        }
        let decoded = Arc::new(self.verify(SIGNATURE_CONTEXT, &capability.0)?);
        let mut cache = cache.lock();
        let entries = cache.get_entries(now);
        if entries.len() < MAX_CACHED_CAPABILITIES {
            entries.insert(capability.0.clone(), Arc::clone(&decoded));
        }
        Ok(decoded)
    }

    fn verify_claims(
        &self,
        capability: &Capability,
        remote: &Identity,
        blob_id: BlobId,
        access: Access,
        end_offset: u64,
    ) -> Result<(), CapabilityError> {
        if self.is_revoked(&remote.name) {
            return Err(CapabilityError::Revoked(remote.name.clone()));
        }
        if remote.role != Role::User {
            return Ok(());
        }
        if capability.0.is_empty() {
            return Err(CapabilityError::Missing);
        }
        let (issuer, claims) = &*self.decode_capability(capability)?;
        let revocations = &self.trust_store().revocations;
        if issuer.role != Role::Peer {
            Err(CapabilityError::WrongIssuer(issuer.role))
        } else if claims.key_id != remote.key_id {
            Err(CapabilityError::WrongKey)
        } else if claims.expiry_unix_seconds < UnixTime::now().as_secs() {
            Err(CapabilityError::Expired)
        } else if claims.access < access
            || !claims.blob_ranges.iter().any(|range| range.contains(blob_id))
        {
            Err(CapabilityError::NotGranted { blob_id, access })
        } else if revocations.is_grant_removed(
            &remote.name,
            blob_id.volume_id,
            access,
            claims.sequence,
        ) {
            Err(CapabilityError::GrantRemoved(remote.name.clone()))
        } else if end_offset > claims.limit_bytes {
            Err(CapabilityError::BeyondReservation { end_offset, limit_bytes: claims.limit_bytes })
        } else {
            Ok(())
        }
    }
}
