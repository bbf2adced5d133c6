//! The rustls configuration: mutual TLS 1.3 under the cluster's CA.

use std::io;
use std::sync::Arc;

use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, sign};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::NoServerSessionStorage;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{
    AlertDescription, CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName,
    Error, PeerIncompatible, ServerConfig, SignatureScheme,
};

use crate::connection::ConnectionKind;
use crate::key_exchange::{KernelRandom, X25519};
use crate::trust::TrustStore;

pub(super) static SIGNATURE_ALGORITHMS: WebPkiSupportedAlgorithms = WebPkiSupportedAlgorithms {
    all: &[webpki::aws_lc_rs::ED25519],
    mapping: &[(SignatureScheme::ED25519, &[webpki::aws_lc_rs::ED25519])],
};

/// Builds both configurations. Session resumption is off: a resumed session would skip the
/// revocation and expiry checks, and a short-lived reader has no ticket to present.
pub(crate) fn build_configs(
    key: &[u8],
    chain: Vec<CertificateDer<'static>>,
    trust_store: &Arc<TrustStore>,
) -> Result<(ClientConfig, ServerConfig), Error> {
    let resolver = create_resolver(key, chain)?;
    let protocols = ConnectionKind::ALL.map(ConnectionKind::to_alpn).to_vec();
    let client = build_client_config(resolver.clone(), trust_store.clone())?;
    Ok((client, build_server_config(resolver, trust_store.clone(), protocols)?))
}

fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            cipher_suite::TLS13_AES_128_GCM_SHA256,
            cipher_suite::TLS13_AES_256_GCM_SHA384,
        ],
        kx_groups: vec![&X25519],
        secure_random: &KernelRandom,
        signature_verification_algorithms: SIGNATURE_ALGORITHMS,
        ..default_provider()
    })
}

pub(super) fn create_resolver(
    key: &[u8],
    chain: Vec<CertificateDer<'static>>,
) -> Result<Arc<SingleCertAndKey>, Error> {
    Ok(Arc::new(CertifiedKey::new(chain, sign::any_eddsa_type(&key.into())?).into()))
}

pub(super) fn build_client_config(
    resolver: Arc<SingleCertAndKey>,
    verifier: Arc<dyn ServerCertVerifier>,
) -> Result<ClientConfig, Error> {
    let mut client = ClientConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier)
        .with_client_cert_resolver(resolver);
    client.resumption = Resumption::disabled();
    client.enable_sni = false;
    client.enable_secret_extraction = true;
    Ok(client)
}

pub(super) fn build_server_config(
    resolver: Arc<SingleCertAndKey>,
    verifier: Arc<dyn ClientCertVerifier>,
    protocols: Vec<Vec<u8>>,
) -> Result<ServerConfig, Error> {
    let mut server = ServerConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(resolver);
    server.session_storage = Arc::new(NoServerSessionStorage {});
    server.send_tls13_tickets = 0;
    server.enable_secret_extraction = true;
    server.alpn_protocols = protocols;
    Ok(server)
}

fn is_alert(error: &io::Error, alert: AlertDescription) -> bool {
    error.get_ref().and_then(|inner| inner.downcast_ref()) == Some(&Error::AlertReceived(alert))
}

/// Returns whether `error` means that the server has none of the offered ALPN names.
pub(crate) fn is_protocol_mismatch(error: &io::Error) -> bool {
    is_alert(error, AlertDescription::NoApplicationProtocol)
}

/// Returns whether `error` means that the other end knows this end's credential as revoked.
pub(crate) fn is_revocation_alert(error: &io::Error) -> bool {
    is_alert(error, AlertDescription::CertificateRevoked)
}

/// Returns whether `error` means that the other end considers this end's certificate expired.
pub(crate) fn is_expiry_alert(error: &io::Error) -> bool {
    is_alert(error, AlertDescription::CertificateExpired)
}

/// Returns the cause if `error` means that one end refused the other's credential, so that a
/// retry cannot succeed.
///
/// In TLS 1.3 a client completes its handshake before the server has checked it, so the server's
/// refusal arrives as the error of the first read.
pub fn describe_rejection(error: &io::Error) -> Option<String> {
    let cause = match error.get_ref()?.downcast_ref::<Error>()? {
        Error::AlertReceived(alert) => match alert {
            AlertDescription::CertificateRevoked => "this credential is revoked",
            AlertDescription::CertificateExpired => "this credential has expired",
            AlertDescription::UnknownCA => "this credential belongs to another cluster",
            AlertDescription::BadCertificate | AlertDescription::CertificateRequired => {
                "the remote host refused this credential"
            }
            _ => return None,
        },
        Error::InvalidCertificate(error) => match error {
            CertificateError::Revoked => "the remote host's credential is revoked",
            CertificateError::Expired => "the remote host's credential has expired",
            CertificateError::UnknownIssuer => "the remote host belongs to another cluster",
            _ => "the remote host's certificate is invalid",
        },
        _ => return None,
    };
    Some(format!("credential rejected: {cause}"))
}

/// The methods that the two verifier traits have in common.
macro_rules! implement_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _certificate: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature(message, certificate, signature, &SIGNATURE_ALGORITHMS)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            SIGNATURE_ALGORITHMS.supported_schemes()
        }
    };
}

pub(super) use implement_signature_verification;

impl ServerCertVerifier for TrustStore {
    /// `Network` checks the role and the peer ID after the handshake, before it sends any data.
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify_chain(leaf, intermediates, now)?;
        Ok(ServerCertVerified::assertion())
    }

    implement_signature_verification!();
}

impl ClientCertVerifier for TrustStore {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify_chain(leaf, intermediates, now)?;
        Ok(ClientCertVerified::assertion())
    }

    implement_signature_verification!();
}
