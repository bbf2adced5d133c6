//! Capabilities: an index peer's signed statement that one key may access certain blobs.
//!
//! A capability ends with the key's credential, without which no connection stays open, and with
//! the grant. Its read access also [expires](expiry) once the volume has changed.
//!
//! A storage peer has no access of its own. Its cache reads with a capability that a client has
//! [delegated](Network::delegate_capability), and it forwards an upload with that of the writer.

mod expiry;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::control::{Request, Response};
use heronfs_proto::{
    Access, BlobId, BlockRestriction, BootTime, Capability, CapabilityTerms, ChunkId, Identity,
    PeerId, Role,
};
use lru::LruCache;
use serde::{Deserialize, Serialize};

pub(crate) use self::expiry::CapabilityExpiry;
use crate::chain_claims::ChainClaims;
use crate::network::Network;
use crate::signature::SignatureError;

const SIGNATURE_CONTEXT: &str = "capability";
const DELEGATION_CONTEXT: &str = "delegation";
/// Precedes a signed [`Delegation`]. A signed statement starts with a length that is not 0.
const DELEGATION_PREFIX: [u8; 1] = [0];
/// The total encoded size of the cached capabilities, about 10,000 of them.
const MAX_CACHED_BYTES: usize = 12 << 20;
/// The issuer's certificates are checked for their expiry this often.
const VERIFICATION_LIFETIME: Duration = Duration::from_secs(60);

/// A client's statement that the peer on its host may read one blob for it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Delegation {
    delegate_id: PeerId,
    blob_id: BlobId,
    /// The signer's own.
    capability: Capability,
}

#[derive(Debug)]
enum Content {
    Claims(Claims),
    Delegation(Delegation),
}

/// A capability whose signature is valid.
#[derive(Debug)]
struct VerifiedCapability {
    signer: Identity,
    fleet_name: Option<String>,
    content: Content,
    verified_at: BootTime,
    encoded_bytes: usize,
}

/// The recently used capabilities, by hash. Each request for blocks presents one.
#[derive(Debug)]
pub(crate) struct CapabilityCache {
    entries: LruCache<blake3::Hash, Arc<VerifiedCapability>>,
    byte_count: usize,
}

impl Default for CapabilityCache {
    fn default() -> Self {
        Self { entries: LruCache::unbounded(), byte_count: 0 }
    }
}

impl CapabilityCache {
    fn insert_capability(&mut self, hash: blake3::Hash, capability: Arc<VerifiedCapability>) {
        self.byte_count += capability.encoded_bytes;
        self.byte_count -= self.entries.put(hash, capability).map_or(0, |old| old.encoded_bytes);
        while self.byte_count > MAX_CACHED_BYTES
            && let Some((_, evicted)) = self.entries.pop_lru()
        {
            self.byte_count -= evicted.encoded_bytes;
        }
    }
}

/// The permission to read one blob. A server also checks each block with [`Self::allows_blocks`].
#[derive(Clone, Debug)]
pub struct ReadPermit {
    blob_id: BlobId,
    /// Index peers and administrators have none.
    capability: Option<Arc<VerifiedCapability>>,
}

impl ReadPermit {
    /// Returns whether `blocks`, which are indexes within the blob, may be served.
    pub fn allows_blocks(&self, blocks: Range<u32>) -> bool {
        let Some(Content::Claims(Claims { restrictions, .. })) =
            self.capability.as_ref().map(|capability| &capability.content)
        else {
            return true;
        };
        let index = restrictions.binary_search_by_key(&self.blob_id, |item| item.blob_id);
        index.map_or(true, |index| restrictions[index].allows_blocks(blocks))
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
    #[error("the capability's signer {0:?} is no index peer")]
    WrongIssuer(String),
    #[error("the capability was issued to another key")]
    WrongKey,
    #[error("the capability does not grant {access:?} access to blob {blob_id}")]
    NotGranted { blob_id: BlobId, access: Access },
    #[error("credential {0:?} is revoked")]
    Revoked(String),
    #[error("the grant of credential {0:?} was removed after the capability was issued")]
    GrantRemoved(String),
    #[error("the capability has expired")]
    Expired,
    #[error("the chunk ends at byte {end_offset}, but the upload has reserved {limit_bytes} bytes")]
    BeyondReservation { end_offset: u64, limit_bytes: u64 },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Claims {
    key_id: PeerId,
    access: Access,
    sequence: u64,
    limit_bytes: u64,
    blob_ranges: Vec<BlobRange>,
    /// Sorted by blob.
    restrictions: Vec<BlockRestriction>,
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
    /// Grants `terms` to `holder`. Only an index peer's signature is accepted. An administrator needs
    /// no capability, except for the storage peers that forward an upload, and gets an empty one.
    pub fn issue_capability(&self, holder: &Identity, terms: &CapabilityTerms) -> Capability {
        if holder.is_trusted() && terms.access != Access::Write {
            return Capability::default();
        }
        let mut restrictions = terms.restrictions.clone();
        restrictions.sort_unstable_by_key(|restriction| restriction.blob_id);
        let claims = Claims {
            key_id: holder.key_id,
            access: terms.access,
            sequence: terms.sequence,
            limit_bytes: terms.limit_bytes,
            restrictions,
            blob_ranges: merge_into_ranges(&terms.blob_ids),
        };
        Capability(self.sign(SIGNATURE_CONTEXT, &claims))
    }

    /// Returns a capability with which both this client and the peer `delegate_id` can read the
    /// blocks of `blob_id` that `capability` permits, for as long as that is valid.
    pub fn delegate_capability(
        &self,
        capability: Capability,
        delegate_id: PeerId,
        blob_id: BlobId,
    ) -> Capability {
        let delegation = Delegation { delegate_id, blob_id, capability };
        let statement = self.sign(DELEGATION_CONTEXT, &delegation);
        Capability([&DELEGATION_PREFIX[..], &statement].concat().into())
    }

    /// Returns a function to call with the response to `request`. If that is from an index group,
    /// the group's older capabilities start to expire.
    pub fn create_response_observer(&self, request: &Request) -> impl FnOnce(&Response) + use<> {
        let call = match request {
            Request::Index { group, .. } => Some((self.clone(), *group)),
            Request::RelayQuery(query) | Request::DelegatedQuery { query, .. } => {
                Some((self.clone(), query.group))
            }
            _ => None,
        };
        move |response| {
            if let Some((network, group)) = call
                && let Response::Index(response) | Response::Relayed { response, .. } = response
                && response.sequence > 0
            {
                let mut expiry = network.trust_store().capability_expiry.write();
                expiry.record_sequence(BootTime::now(), group, response.sequence);
            }
        }
    }

    /// Checks that `remote`, the identity of a connection, has `access` to `blob_id`.
    pub fn verify_capability(
        &self,
        capability: &Capability,
        remote: &Identity,
        blob_id: BlobId,
        access: Access,
    ) -> Result<(), CapabilityError> {
        self.verify_claims(capability, remote, blob_id, access, 0).map(drop)
    }

    /// Checks that `remote`, the identity of a connection, may read `blob_id`.
    pub fn verify_read_capability(
        &self,
        capability: &Capability,
        remote: &Identity,
        blob_id: BlobId,
    ) -> Result<ReadPermit, CapabilityError> {
        let capability = self.verify_claims(capability, remote, blob_id, Access::Read, 0)?;
        Ok(ReadPermit { blob_id, capability })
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
            .map(drop)
    }

    /// Verifies the signature and the issuer's certificates, unless that was done recently.
    fn decode_capability(
        &self,
        capability: &Capability,
    ) -> Result<Arc<VerifiedCapability>, SignatureError> {
        let (now, hash) = (BootTime::now(), blake3::hash(&capability.0));
        let cache = &self.trust_store().capability_cache;
        let cached = cache.lock().entries.get(&hash).cloned();
        if let Some(cached) = cached
            && now - cached.verified_at < VERIFICATION_LIFETIME
            && (self.trust_store().revocations)
                .check_names(&cached.signer.name, cached.fleet_name.as_deref())
                .is_ok()
        {
            return Ok(cached);
        }
        let (ChainClaims { identity: signer, fleet_name, .. }, content) =
            match capability.0.strip_prefix(&DELEGATION_PREFIX) {
                Some(statement) => (self.verify_statement(DELEGATION_CONTEXT, statement))
                    .map(|(signer, delegation)| (signer, Content::Delegation(delegation)))?,
                None => (self.verify_statement(SIGNATURE_CONTEXT, &capability.0))
                    .map(|(signer, claims)| (signer, Content::Claims(claims)))?,
            };
        let encoded_bytes = capability.0.len();
        let verified = Arc::new(VerifiedCapability {
            signer,
            fleet_name,
            content,
            verified_at: now,
            encoded_bytes,
        });
        cache.lock().insert_capability(hash, verified.clone());
        Ok(verified)
    }

    fn verify_claims(
        &self,
        capability: &Capability,
        remote: &Identity,
        blob_id: BlobId,
        access: Access,
        end_offset: u64,
    ) -> Result<Option<Arc<VerifiedCapability>>, CapabilityError> {
        if self.is_revoked(&remote.name) {
            return Err(CapabilityError::Revoked(remote.name.clone()));
        }
        if remote.is_trusted() {
            return Ok(None);
        }
        if capability.0.is_empty() {
            return Err(CapabilityError::Missing);
        }
        let verified = self.decode_capability(capability)?;
        let VerifiedCapability { signer, content, .. } = &*verified;
        let claims = match content {
            Content::Claims(claims) => claims,
            Content::Delegation(delegation) => {
                let is_nested = delegation.capability.0.starts_with(&DELEGATION_PREFIX);
                return if ![delegation.delegate_id, signer.key_id].contains(&remote.key_id) {
                    Err(CapabilityError::WrongKey)
                } else if (blob_id, access) != (delegation.blob_id, Access::Read) || is_nested {
                    Err(CapabilityError::NotGranted { blob_id, access })
                } else {
                    self.verify_claims(&delegation.capability, signer, blob_id, access, 0)
                };
            }
        };
        let is_forwarded = remote.is_storage_peer() && access == Access::Write;
        let revocations = &self.trust_store().revocations;
        let has_expired = || {
            let (group, is_peer) =
                (blob_id.volume_id.ring_key(), self.identity().role == Role::Peer);
            let expiry = self.trust_store().capability_expiry.read();
            expiry.has_expired(BootTime::now(), group, claims.sequence, is_peer)
        };
        if !signer.is_index_peer() {
            Err(CapabilityError::WrongIssuer(signer.name.clone()))
        } else if claims.key_id != remote.key_id && !is_forwarded {
            Err(CapabilityError::WrongKey)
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
        } else if access == Access::Read && has_expired() {
            Err(CapabilityError::Expired)
        } else if end_offset > claims.limit_bytes {
            Err(CapabilityError::BeyondReservation { end_offset, limit_bytes: claims.limit_bytes })
        } else {
            Ok(Some(verified))
        }
    }
}
