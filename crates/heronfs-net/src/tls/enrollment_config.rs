//! The rustls configurations of an enrollment connection, whose client has no valid certificate yet.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::verify_tls13_signature;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};

use super::config::{
    SIGNATURE_ALGORITHMS, build_client_config, build_server_config, create_resolver,
    implement_signature_verification,
};
use crate::credential::Credential;
use crate::enrollment::{ClusterFingerprint, build_enrollment_alpn};
use crate::revocation::RevocationList;
use crate::trust::TrustStore;

/// The issuer also presents the CA certificate, of which a token has only the fingerprint.
pub(crate) fn build_issuer_config(credential: &Credential) -> Result<ServerConfig, Error> {
    let parts = credential.parts();
    let chain = parts.chain.iter().chain([&parts.authority_certificate]).cloned().collect();
    let resolver = create_resolver(&parts.key, chain)?;
    build_server_config(resolver, Arc::new(AnyKeyVerifier), vec![build_enrollment_alpn()])
}

pub(crate) fn build_applicant_config(
    key: &[u8],
    chain: Vec<CertificateDer<'static>>,
    fingerprint: ClusterFingerprint,
    revocations: Arc<RevocationList>,
) -> Result<ClientConfig, Error> {
    let verifier = Arc::new(IssuerVerifier { fingerprint, revocations });
    build_client_config(create_resolver(key, chain)?, verifier)
}

/// Accepts any client that has the key of its certificate.
#[derive(Debug)]
struct AnyKeyVerifier;

impl ClientCertVerifier for AnyKeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _leaf: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }

    implement_signature_verification!();
}

/// Accepts a peer with a fleet credential, under the CA that has `fingerprint`.
#[derive(Debug)]
struct IssuerVerifier {
    fingerprint: ClusterFingerprint,
    revocations: Arc<RevocationList>,
}

impl ServerCertVerifier for IssuerVerifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let (authority_certificate, intermediates) = (intermediates.split_last())
            .filter(|(last, _)| ClusterFingerprint::from_certificate(last) == self.fingerprint)
            .ok_or(CertificateError::UnknownIssuer)?;
        let mut trust_store = TrustStore::new(authority_certificate)?;
        trust_store.revocations = self.revocations.clone();
        let claims = trust_store.verify_chain(leaf, intermediates, now)?;
        if claims.fleet_name.is_none() || claims.machine.is_some() {
            return Err(CertificateError::NotValidForName.into());
        }
        Ok(ServerCertVerified::assertion())
    }

    implement_signature_verification!();
}
