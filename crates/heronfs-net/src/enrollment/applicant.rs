//! The end of an enrollment connection that asks for a certificate.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use heronfs_proto::PeerId;
use heronfs_proto::enrollment::MachineProfile;
use rcgen::{CertificateParams, PublicKeyData};
use rustls::pki_types::{CertificateDer, UnixTime};
use tokio::time::timeout;
use webpki::EndEntityCert;

use super::protocol::{Reply, Request, SESSION_TIMEOUT, receive_message, send_message};
use super::token::Application;
use super::{ClusterFingerprint, Token, build_enrollment_alpn};
use crate::authority::load_or_create_identity;
use crate::credential::{Credential, CredentialError, CredentialParts};
use crate::network::{CONNECT_TIMEOUT, HANDSHAKE_TIMEOUT, Network, create_socket};
use crate::revocation::RevocationList;
use crate::tls::{
    Handshake, build_applicant_config, connect_tls, describe_rejection, is_protocol_mismatch,
};
use crate::trust::TrustStore;

/// No certificate was issued. Of the errors of several issuers, the greatest is reported.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum EnrollmentError {
    /// The host is not an issuer of this cluster.
    #[error("{0}")]
    NotIssuer(String),
    /// A repeat may succeed.
    #[error("{0}")]
    Unavailable(String),
    /// The cluster has refused the token, the name or the key.
    #[error("{0}")]
    Refused(String),
    /// The machine with this key, which has this name, is revoked.
    #[error("machine {0} is revoked; to enroll this host as a new peer, empty its data directory")]
    Revoked(String),
}

/// The result of an enrollment or a renewal.
#[derive(Debug)]
pub struct IssuedCredential {
    /// The machine's key and its new certificate.
    pub credential: Credential,
    /// The validity of the certificate from its issue.
    pub lifetime: Duration,
}

/// A machine that asks for a certificate.
pub struct Applicant {
    fingerprint: ClusterFingerprint,
    key: Vec<u8>,
    /// Any certificate for `key`.
    chain: Vec<CertificateDer<'static>>,
    application: Option<Application>,
    revocations: Arc<RevocationList>,
}

impl Applicant {
    /// Prepares to enroll the key in `data_directory/identity`, which is created if it does not exist.
    pub fn with_token(
        data_directory: &Path,
        token: &Token,
        profile: MachineProfile,
    ) -> Result<Self, CredentialError> {
        let key = load_or_create_identity(data_directory)?;
        let peer_id = PeerId::from_public_key(&key.subject_public_key_info());
        Ok(Self {
            fingerprint: token.fingerprint,
            chain: vec![CertificateParams::default().self_signed(&key)?.der().clone()],
            key: key.serialize_der(),
            application: Some(token.sign_application(peer_id, profile)),
            revocations: Arc::default(),
        })
    }

    /// Prepares to renew the certificate of the machine that `network` presents.
    pub fn for_renewal(network: &Network) -> Self {
        let credential = network.credential();
        let CredentialParts { key, chain, .. } = credential.parts().clone();
        let revocations = network.trust_store().revocations.clone();
        Self {
            fingerprint: credential.get_fingerprint(),
            key,
            chain,
            application: None,
            revocations,
        }
    }

    /// Asks each of `seeds` once, from a random one on, until one issues or refuses a certificate.
    pub async fn request_certificate(
        &self,
        seeds: &[SocketAddr],
    ) -> Result<IssuedCredential, EnrollmentError> {
        let first_index = getrandom::u32().unwrap_or(0) as usize % seeds.len().max(1);
        let mut last_error = None;
        for &address in seeds[first_index..].iter().chain(&seeds[..first_index]) {
            let result = timeout(SESSION_TIMEOUT, Box::pin(self.ask_issuer(address))).await;
            let result = result.unwrap_or_else(|error| Err(error.into()));
            match result.unwrap_or_else(|error| Err(classify_failure(address, &error))) {
                Err(error @ (EnrollmentError::NotIssuer(_) | EnrollmentError::Unavailable(_))) => {
                    last_error = last_error.max(Some(error));
                }
                result => return result,
            }
        }
        Err(last_error.unwrap_or(EnrollmentError::Unavailable("no seed resolves".to_owned())))
    }

    /// Returns the one of `seeds` at which a peer with this machine's key issues certificates.
    pub async fn find_own_address(&self, seeds: &[SocketAddr]) -> Option<SocketAddr> {
        let get_key_id = |chain: &[CertificateDer<'_>]| {
            let certificate = EndEntityCert::try_from(chain.first()?).ok()?;
            Some(PeerId::from_public_key(&certificate.subject_public_key_info()))
        };
        let is_local = |seed: &&SocketAddr| UdpSocket::bind((seed.ip(), 0)).is_ok();
        let compare_key = async |&seed| {
            let handshake = timeout(CONNECT_TIMEOUT, self.connect(seed)).await.ok()?.ok()?;
            (get_key_id(&handshake.remote_chain) == get_key_id(&self.chain)).then_some(seed)
        };
        join_all(seeds.iter().filter(is_local).map(compare_key)).await.into_iter().flatten().next()
    }

    async fn connect(&self, address: SocketAddr) -> io::Result<Handshake> {
        let (chain, revocations) = (self.chain.clone(), self.revocations.clone());
        let config = build_applicant_config(&self.key, chain, self.fingerprint, revocations);
        let config = Arc::new(config.map_err(io::Error::other)?);
        let socket = timeout(CONNECT_TIMEOUT, create_socket(address)?.connect(address)).await??;
        let handshake =
            connect_tls(config, socket, address.ip(), vec![build_enrollment_alpn()], || ());
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    async fn ask_issuer(
        &self,
        address: SocketAddr,
    ) -> io::Result<Result<IssuedCredential, EnrollmentError>> {
        let Handshake { mut stream, mut remote_chain, .. } = self.connect(address).await?;
        send_message(&mut stream, &Request { application: self.application.clone() });
        Ok(match receive_message(&mut stream).await? {
            Reply::Issued { chain, parameters, lifetime } => {
                let credential = verify_issued_parts(CredentialParts {
                    parameters,
                    authority_certificate: remote_chain.pop().ok_or(io::ErrorKind::InvalidData)?,
                    chain: chain.map(Into::into).into(),
                    key: self.key.clone(),
                    authority_key: None,
                    fleet_key: None,
                })?;
                Ok(IssuedCredential { credential, lifetime })
            }
            Reply::Revoked(name) => Err(EnrollmentError::Revoked(name)),
            Reply::Refused(cause) => Err(EnrollmentError::Refused(cause)),
            Reply::Unavailable(cause) => {
                Err(EnrollmentError::Unavailable(format!("{address}: {cause}")))
            }
        })
    }
}

/// An issuer whose clock is far behind issues expired certificates, and another one may do better.
fn verify_issued_parts(parts: CredentialParts) -> io::Result<Credential> {
    let trust_store = TrustStore::new(&parts.authority_certificate).map_err(io::Error::other)?;
    match trust_store.verify_chain(&parts.chain[0], &parts.chain[1..], UnixTime::now()) {
        Ok(claims) if claims.machine.is_some() => {
            Credential::from_parts(parts).map_err(io::Error::other)
        }
        Ok(_) => Err(io::Error::other("the issued certificate is not that of a machine")),
        Err(error) => Err(io::Error::other(format!(
            "the issued certificate is not valid ({error}); compare the clocks of the two hosts"
        ))),
    }
}

fn classify_failure(address: SocketAddr, error: &io::Error) -> EnrollmentError {
    match describe_rejection(error) {
        Some(cause) => EnrollmentError::NotIssuer(format!("{address}: {cause}")),
        None if is_protocol_mismatch(error) => EnrollmentError::NotIssuer(format!(
            "{address} issues no certificates; a seed must have peer.pem and release 0.3.0 or \
             later, and an administrator must have run `heronfs upgrade finalize`"
        )),
        None => EnrollmentError::Unavailable(format!("{address}: {error}")),
    }
}
