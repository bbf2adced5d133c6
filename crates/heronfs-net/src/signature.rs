//! Signed statements that any holder of a cluster credential can verify offline.

use bytes::Bytes;
use heronfs_proto::Identity;
use heronfs_proto::codec::{self, DecodeError};
use rustls::CertificateError;
use rustls::pki_types::{CertificateDer, UnixTime};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use webpki::EndEntityCert;

use crate::chain_claims::ChainClaims;
use crate::credential_check::CredentialCheck;
use crate::network::Network;

/// A signed statement is not valid in this cluster.
#[derive(Debug, thiserror::Error)]
pub enum SignatureError {
    /// The statement or its payload cannot be decoded.
    #[error("signed statement: {0}")]
    Malformed(#[from] DecodeError),
    /// The signer's certificate is foreign, expired or revoked.
    #[error("the signer's certificate is not valid: {0}")]
    UntrustedSigner(CertificateError),
    /// The signature does not match the payload and the context.
    #[error("the signature does not match")]
    Mismatch,
}

#[derive(Debug, Serialize, Deserialize)]
struct SignedStatement {
    payload: Bytes,
    signature: Bytes,
    leaf: Bytes,
    intermediate: Option<Bytes>,
}

impl SignedStatement {
    fn get_chain(&self) -> (CertificateDer<'_>, Option<CertificateDer<'_>>) {
        (CertificateDer::from(&*self.leaf), self.intermediate.as_deref().map(CertificateDer::from))
    }
}

impl Network {
    /// Returns `value`, a signature over it and the signer's certificates. `context` names the
    /// kind of statement, such as `"genesis"`, so that one kind cannot be used as another.
    pub fn sign<T: Serialize + ?Sized>(&self, context: &str, value: &T) -> Bytes {
        let payload = codec::encode(value);
        let own = self.own_credential().read();
        let signature = own.signer.key_pair().sign(&compute_digest(context, &payload));
        let chain = &own.select_chain().certificates;
        let statement = SignedStatement {
            payload: payload.into(),
            signature: Bytes::copy_from_slice(signature.as_ref()),
            leaf: Bytes::copy_from_slice(&chain[0]),
            intermediate: chain.get(1).map(|certificate| Bytes::copy_from_slice(certificate)),
        };
        codec::encode(&statement).into()
    }

    /// Verifies the output of [`Self::sign`], and returns the signer and the value. The caller
    /// must check the signer's role.
    pub fn verify<T: DeserializeOwned>(
        &self,
        context: &str,
        signed_bytes: &[u8],
    ) -> Result<(Identity, T), SignatureError> {
        self.verify_statement(context, signed_bytes).map(|(signer, value)| (signer.identity, value))
    }

    pub(crate) fn verify_statement<T: DeserializeOwned>(
        &self,
        context: &str,
        signed_bytes: &[u8],
    ) -> Result<(ChainClaims, T), SignatureError> {
        let statement: SignedStatement = codec::decode(signed_bytes)?;
        let (leaf, intermediate) = statement.get_chain();
        let trust_store = self.trust_store();
        let signer = trust_store
            .verify_chain(&leaf, intermediate.as_slice(), UnixTime::now())
            .map_err(SignatureError::UntrustedSigner)?;
        let digest = compute_digest(context, &statement.payload);
        EndEntityCert::try_from(&leaf)
            .and_then(|leaf| {
                leaf.verify_signature(&trust_store.signature_cache, &digest, &statement.signature)
            })
            .map_err(|_| SignatureError::Mismatch)?;
        Ok((signer, codec::decode(&statement.payload)?))
    }

    /// Returns the check for a connection without TLS, whose remote end is authenticated by
    /// `signed_bytes`. Those must have passed [`Self::verify`].
    pub fn create_signer_check(
        &self,
        signed_bytes: &[u8],
    ) -> Result<CredentialCheck, SignatureError> {
        let statement: SignedStatement = codec::decode(signed_bytes)?;
        let (leaf, intermediate) = statement.get_chain();
        let signer = ChainClaims::parse(&leaf, intermediate.as_slice())
            .map_err(SignatureError::UntrustedSigner)?;
        Ok(CredentialCheck::new(self.trust_store().revocations.clone(), signer))
    }
}

/// The result has 32 bytes, so it is never the input of a TLS signature, which is longer.
pub(crate) fn compute_digest(context: &str, payload: &[u8]) -> [u8; 32] {
    blake3::keyed_hash(blake3::hash(context.as_bytes()).as_bytes(), payload).into()
}

#[cfg(test)]
mod tests {
    use heronfs_fixtures::{FixtureFile, Format};

    /// They have the storage encoding, because a verifier must not skip a restriction.
    #[test]
    fn signed_statements_match_the_encoded_fixtures() {
        let mut file = FixtureFile::open("signed", Format::Stored);
        file.check_type::<super::SignedStatement>("SignedStatement", |_, _| true);
        file.check_type::<crate::capability::Claims>("Claims", |_, _| true);
        file.check_type::<crate::capability::Delegation>("Delegation", |_, _| true);
        file.check_type::<crate::signed_revocations::Statement>("RevocationStatement", |_, _| true);
        file.assert_compatible();
    }
}
