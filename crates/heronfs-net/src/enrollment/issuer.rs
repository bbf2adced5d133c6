//! The end of an enrollment connection that has a fleet credential.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use heronfs_proto::codec::PROTOCOL_VERSION;
use heronfs_proto::enrollment::{MachineClaims, MachineProfile, MachineRecord, TokenId};
use heronfs_proto::{PeerId, Revocations};
use rustls::CertificateError;
use rustls::pki_types::{CertificateDer, UnixTime};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use webpki::EndEntityCert;

use super::admission::Admission;
use super::protocol::{Reply, Request, SESSION_TIMEOUT, receive_message, send_message};
use crate::authority::validate_credential_name;
use crate::network::Network;
use crate::tls::{Handshake, accept_tls, build_issuer_config};

/// The time for the handshake and the request, in which the remote host has proved nothing.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The lifetime of a certificate that is renewed without the root group, whose voters may be waiting
/// for their own certificates. It exceeds the difference between two clocks.
const PROVISIONAL_LIFETIME: Duration = Duration::from_secs(24 * 3600);

pub(crate) fn build_enrollment_alpn() -> Vec<u8> {
    format!("heronfs/{PROTOCOL_VERSION}/enroll").into_bytes()
}

/// The root group returned no record.
#[derive(Debug)]
pub enum RegistryError {
    /// A repeat would be refused too. The text names the cause.
    Refused(String),
    /// It did not answer. An enrollment may have been recorded.
    Unavailable(String),
}

/// An issuer's access to the root group. Each call ends within a few seconds.
pub trait MachineRegistry: Send + Sync {
    /// Performs a linearizable read of the record of `peer_id`.
    fn get_machine(
        &self,
        peer_id: PeerId,
    ) -> BoxFuture<'_, Result<Option<MachineRecord>, RegistryError>>;

    /// Returns the record of `peer_id`. If there is none, spends one use of the token to create it.
    fn enroll_machine(
        &self,
        token_id: TokenId,
        peer_id: PeerId,
        profile: MachineProfile,
    ) -> BoxFuture<'_, Result<MachineRecord, RegistryError>>;
}

pub(crate) struct Issuer {
    network: Network,
    registry: Box<dyn MachineRegistry>,
    admission: Admission,
}

impl Issuer {
    pub fn new(network: Network, registry: Box<dyn MachineRegistry>) -> Self {
        Self { network, registry, admission: Admission::default() }
    }

    /// Answers the one request on `socket`, which was accepted from `source`.
    pub async fn serve_socket(&self, socket: TcpStream, source: IpAddr) -> io::Result<()> {
        let permit = self.admission.admit_session(Instant::now(), source);
        let _permit = permit.ok_or(io::ErrorKind::QuotaExceeded)?;
        let config = build_issuer_config(&self.network.credential()).map_err(io::Error::other)?;
        let receive_request = async {
            let mut handshake = accept_tls(Arc::new(config), socket).await?;
            let request = receive_message(&mut handshake.stream).await?;
            io::Result::Ok((handshake, request))
        };
        let (Handshake { mut stream, remote_chain, .. }, request) =
            timeout(REQUEST_TIMEOUT, receive_request).await??;
        let reply = timeout(SESSION_TIMEOUT, self.answer_request(&remote_chain, request)).await??;
        send_message(&mut stream, &reply);
        Ok(())
    }

    /// The handshake has proved the key of the first certificate in `chain`, and nothing else.
    async fn answer_request(
        &self,
        chain: &[CertificateDer<'_>],
        request: Request,
    ) -> io::Result<Reply> {
        let leaf = chain.first().and_then(|leaf| EndEntityCert::try_from(leaf).ok());
        let public_key = leaf.ok_or(io::ErrorKind::InvalidData)?.subject_public_key_info();
        let peer_id = PeerId::from_public_key(&public_key);
        let (claims, max_lifetime) = match self.find_or_create_record(peer_id, request).await {
            Ok(MachineRecord { claims, revoked, .. }) => {
                if revoked.is_some() {
                    let name = claims.get_name().to_string();
                    self.network.add_revocations(Revocations::from_names([name]));
                }
                (claims, Duration::MAX)
            }
            Err(RegistryError::Refused(cause)) => return Ok(Reply::Refused(cause)),
            Err(RegistryError::Unavailable(cause)) => match self.verify_earlier_claims(chain) {
                Ok(claims) => (claims, PROVISIONAL_LIFETIME),
                Err(_) => return Ok(Reply::Unavailable(cause)),
            },
        };
        let name = claims.get_name().to_string();
        if self.network.is_revoked(&name) {
            return Ok(Reply::Revoked(name));
        }
        let (credential, lifetime) =
            (self.network.credential(), claims.terms.certificate_lifetime.min(max_lifetime));
        let chain = credential.certify_machine(&public_key, &claims, lifetime);
        tracing::debug!(name, %peer_id, ?lifetime, "issuing a certificate");
        Ok(Reply::Issued {
            chain: chain.map_err(io::Error::other)?.map(|certificate| certificate.to_vec()),
            parameters: credential.parameters(),
            lifetime,
        })
    }

    async fn find_or_create_record(
        &self,
        peer_id: PeerId,
        request: Request,
    ) -> Result<MachineRecord, RegistryError> {
        let refuse = |cause: &str| RegistryError::Refused(cause.to_owned());
        let Some(application) = request.application else {
            let cause = "the cluster has no record of this machine; run `heronfs enroll`";
            return self.registry.get_machine(peer_id).await?.ok_or_else(|| refuse(cause));
        };
        let token_id = application.verify_signature(peer_id);
        let token_id = token_id.ok_or_else(|| refuse("the signature of the token is invalid"))?;
        validate_credential_name(&application.profile.name)
            .map_err(|it| refuse(&it.to_string()))?;
        self.registry.enroll_machine(token_id, peer_id, application.profile).await
    }

    /// Returns the claims of a machine's certificate that is valid except for its own expiry and
    /// its machine's revocation. A renewal keeps the serial, so it cannot evade a revocation.
    fn verify_earlier_claims(
        &self,
        chain: &[CertificateDer<'_>],
    ) -> Result<MachineClaims, CertificateError> {
        let (leaf, intermediates) = chain.split_first().ok_or(CertificateError::BadEncoding)?;
        self.network.trust_store().verify_machine_claims(leaf, intermediates, UnixTime::now())
    }
}
