//! Lets a running process keep its key after its user's credential is replaced by one with a new key.
//!
//! The index binds uploads, locks and the outcomes of requests to a key, and so does a capability.
//! The process therefore presents its first certificate, followed by a [`ValidityExtension`] in the position
//! of an intermediate certificate.

use heronfs_proto::codec;
use rustls::CertificateError;
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use webpki::EndEntityCert;
use webpki::aws_lc_rs::ED25519;

use crate::credential::Credential;
use crate::signature::compute_digest;

const SIGNATURE_CONTEXT: &str = "validity extension";

/// Makes an earlier certificate of the same name and role valid for as long as `certificate` is.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ValidityExtension {
    certificate: Vec<u8>,
    /// By the key of `certificate`, over the earlier certificate.
    signature: Vec<u8>,
}

impl ValidityExtension {
    /// Returns the encoded extension of `earlier_certificate` by `replacement`.
    pub fn sign(
        replacement: &Credential,
        earlier_certificate: &CertificateDer<'_>,
    ) -> CertificateDer<'static> {
        let digest = compute_digest(SIGNATURE_CONTEXT, earlier_certificate);
        let extension = Self {
            certificate: replacement.parts().chain[0].to_vec(),
            signature: replacement.key_pair().sign(&digest).as_ref().to_vec(),
        };
        codec::encode(&extension).into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, CertificateError> {
        codec::decode(bytes).map_err(|_| CertificateError::BadEncoding)
    }

    pub fn certificate(&self) -> CertificateDer<'_> {
        self.certificate.as_slice().into()
    }

    /// Checks only the signature. The caller verifies both certificates.
    pub fn verify_signature(
        &self,
        earlier_certificate: &CertificateDer<'_>,
    ) -> Result<(), CertificateError> {
        let digest = compute_digest(SIGNATURE_CONTEXT, earlier_certificate);
        EndEntityCert::try_from(&self.certificate())
            .and_then(|signer| signer.verify_signature(ED25519, &digest, &self.signature))
            .map_err(|_| CertificateError::BadSignature)
    }
}
