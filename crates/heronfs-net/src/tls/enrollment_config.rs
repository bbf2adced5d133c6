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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use heronfs_proto::Role;
    use heronfs_proto::enrollment::{MachineClaims, MachineProfile};
    use rcgen::{KeyPair, PKCS_ED25519, PublicKeyData};

    use super::*;
    use crate::create_cluster;

    /// The CA certificate is public, so any host can present it after its own chain.
    #[test]
    fn only_a_fleet_peer_under_the_presented_authority_is_an_issuer() {
        let [cluster, foreign] = [(); 2].map(|()| create_cluster(Default::default()).unwrap());
        let (fingerprint, revocations) = (cluster.admin.get_fingerprint(), Arc::default());
        let verifier = IssuerVerifier { fingerprint, revocations };
        let is_accepted = |chain: &[CertificateDer<'static>]| {
            let authority_certificate = cluster.admin.parts().authority_certificate.clone();
            let others = [&chain[1..], &[authority_certificate]].concat();
            let name = ServerName::try_from("peer.heronfs.internal").unwrap();
            verifier.verify_server_cert(&chain[0], &others, &name, &[], UnixTime::now()).is_ok()
        };
        let issuer = cluster.peer.derive_ephemeral_peer().unwrap();
        assert!(is_accepted(&issuer.parts().chain));

        let profile = MachineProfile { name: "ws".to_owned(), ..MachineProfile::default() };
        let claims = MachineClaims { serial: 1, profile, terms: Default::default() };
        let public_key = KeyPair::generate_for(&PKCS_ED25519).unwrap().subject_public_key_info();
        let lifetime = Duration::from_secs(3600);
        assert!(!is_accepted(&issuer.certify_machine(&public_key, &claims, lifetime).unwrap()));
        let user = cluster.admin.issue(Role::User, "user").unwrap();
        for credential in [&cluster.admin, &user, &foreign.peer.derive_ephemeral_peer().unwrap()] {
            assert!(!is_accepted(&credential.parts().chain), "{credential:?}");
        }
    }
}
