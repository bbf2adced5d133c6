//! What a certificate chain states. [`crate::trust`] verifies it.

use std::time::SystemTime;

use heronfs_proto::enrollment::MachineClaims;
use heronfs_proto::{Identity, MAX_MACHINE_COUNT, PeerId, Role};
use rustls::CertificateError;
use rustls::pki_types::CertificateDer;
use webpki::EndEntityCert;

use crate::authority::validate_credential_name;
use crate::certificate::{CertificateFields, parse_role};
use crate::trust::convert_error;
use crate::validity_extension::ValidityExtension;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ChainClaims {
    pub identity: Identity,
    pub expires_at: SystemTime,
    /// The name of the fleet credential that has signed a peer's certificate.
    pub fleet_name: Option<String>,
    pub machine: Option<MachineClaims>,
}

impl ChainClaims {
    /// Reads a chain without verifying a signature. The holder of a fleet key chooses the content of
    /// `leaf`, so a peer has the fleet's name or a machine's, and is valid only while the fleet is.
    pub fn parse(
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
    ) -> Result<Self, CertificateError> {
        let parse_fields = |it| CertificateFields::parse(it).ok_or(CertificateError::BadEncoding);
        let certificate = EndEntityCert::try_from(leaf).map_err(convert_error)?;
        let role =
            parse_role(certificate.valid_dns_names()).ok_or(CertificateError::NotValidForName)?;
        let key_id = PeerId::from_public_key(&certificate.subject_public_key_info());
        let CertificateFields { common_name: name, expires_at, machine, .. } = parse_fields(leaf)?;
        let identity = Identity { key_id, role, name };
        match (role, intermediates) {
            (Role::Admin | Role::User, []) => {
                Ok(Self { identity, expires_at, fleet_name: None, machine: None })
            }
            (Role::Admin | Role::User, [extension]) => {
                let signer =
                    Self::parse(&ValidityExtension::decode(extension)?.certificate(), &[])?;
                if (signer.identity.role, &signer.identity.name) != (role, &identity.name) {
                    return Err(CertificateError::NotValidForName);
                }
                Ok(Self { identity, ..signer })
            }
            (Role::Peer, [fleet_certificate]) => {
                let fleet = parse_fields(fleet_certificate)?;
                let name = match &machine {
                    None => fleet.common_name.clone(),
                    Some(claims) if has_valid_name(claims) => claims.get_name().to_string(),
                    Some(_) => return Err(CertificateError::NotValidForName),
                };
                Ok(Self {
                    identity: Identity { name, ..identity },
                    expires_at: expires_at.min(fleet.expires_at),
                    fleet_name: Some(fleet.common_name),
                    machine,
                })
            }
            _ => Err(CertificateError::NotValidForName),
        }
    }
}

fn has_valid_name(claims: &MachineClaims) -> bool {
    claims.serial < MAX_MACHINE_COUNT && validate_credential_name(&claims.profile.name).is_ok()
}
