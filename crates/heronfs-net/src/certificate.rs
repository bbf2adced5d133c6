//! The names and fields of heronfs certificates.

use std::time::{Duration, SystemTime};

use heronfs_proto::Role;
use heronfs_proto::codec::decode_message;
use heronfs_proto::enrollment::MachineClaims;
use rustls::pki_types::CertificateDer;
use x509_parser::oid_registry::Oid;
use x509_parser::prelude::{FromDer, X509Certificate};

/// The extension whose value is the [`MachineClaims`], in the encoding of messages, so that they can
/// gain fields. The arc 2.25 is for random identifiers (ITU-T X.667).
pub(crate) const MACHINE_CLAIMS_OID: &[u64] = &[2, 25, 7_385_120_694_417_903_561];

/// Returns the DNS name that gives a certificate `role`.
pub(crate) fn get_role_dns_name(role: Role) -> &'static str {
    match role {
        Role::Admin => "admin.heronfs.internal",
        Role::Peer => "peer.heronfs.internal",
        Role::User => "user.heronfs.internal",
    }
}

/// Returns the role of a certificate, which must have exactly one DNS name.
pub(crate) fn parse_role<'a>(mut dns_names: impl Iterator<Item = &'a str>) -> Option<Role> {
    let (Some(dns_name), None) = (dns_names.next(), dns_names.next()) else { return None };
    [Role::Admin, Role::Peer, Role::User]
        .into_iter()
        .find(|role| get_role_dns_name(*role) == dns_name)
}

/// The fields that webpki does not expose.
pub(crate) struct CertificateFields {
    pub common_name: String,
    pub expires_at: SystemTime,
    pub is_authority: bool,
    pub public_key: Vec<u8>,
    pub machine: Option<MachineClaims>,
}

impl CertificateFields {
    /// Parses `certificate` without verifying it.
    pub fn parse(certificate: &CertificateDer<'_>) -> Option<Self> {
        let (_, parsed) = X509Certificate::from_der(certificate).ok()?;
        let expiry_seconds = u64::try_from(parsed.validity().not_after.timestamp()).ok()?;
        let common_name = parsed.subject().iter_common_name().next()?.as_str().ok()?.to_owned();
        let oid = Oid::from(MACHINE_CLAIMS_OID).ok()?;
        let machine = match parsed.get_extension_unique(&oid).ok()? {
            Some(extension) => Some(decode_message(extension.value).ok()?),
            None => None,
        };
        Some(Self {
            machine,
            common_name,
            expires_at: SystemTime::UNIX_EPOCH + Duration::from_secs(expiry_seconds),
            is_authority: parsed.is_ca(),
            public_key: parsed.public_key().subject_public_key.data.to_vec(),
        })
    }
}
