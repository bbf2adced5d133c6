//! Creates the cluster CA, and issues certificates from it and from a fleet credential.

use std::path::Path;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use heronfs_proto::{ClusterParameters, Role};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, GeneralSubtree, IsCa, Issuer,
    KeyPair, KeyUsagePurpose, NameConstraints, PKCS_ED25519,
};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};

use crate::certificate::get_role_dns_name;
use crate::credential::{
    Credential, CredentialError, CredentialParts, PRIVATE_KEY_LABEL, encode_pem_block,
    read_pem_file, write_private_file,
};

/// The name of the administrator credential of a new cluster.
pub const ADMIN_NAME: &str = "admin";
/// The name of the fleet credential of a new cluster.
pub const FLEET_NAME: &str = "peer";
/// The longest credential name.
pub const MAX_CREDENTIAL_NAME_BYTES: usize = 64;
/// The default lifetime of a credential: 10 years.
pub const DEFAULT_VALIDITY: Duration = Duration::from_secs(3653 * 24 * 3600);

/// The file in a data directory that holds the key of the peer.
pub const IDENTITY_FILE_NAME: &str = "identity";

/// The credentials of a new cluster.
#[derive(Debug)]
pub struct NewCluster {
    /// The administrator's credential. It is the only one that holds the CA key.
    pub admin: Credential,
    /// The fleet credential, from which each peer derives its own certificate.
    pub peer: Credential,
}

/// Generates a CA and its first two credentials.
pub fn create_cluster(parameters: ClusterParameters) -> Result<NewCluster, CredentialError> {
    let authority_key = KeyPair::generate_for(&PKCS_ED25519)?;
    // A distinct subject makes a foreign certificate fail as "unknown issuer".
    let key_hash = blake3::hash(authority_key.public_key_raw()).to_hex();
    let mut authority = describe_certificate(&format!("heronfs {}", &key_hash[..8]));
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(1));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority_certificate = authority.self_signed(&authority_key)?.der().clone();

    let key = KeyPair::generate_for(&PKCS_ED25519)?;
    let description = describe_credential(Role::Admin, ADMIN_NAME, DEFAULT_VALIDITY)?;
    let certificate =
        description.signed_by(&key, &Issuer::from_params(&authority, &authority_key))?;
    let admin = Credential::from_parts(CredentialParts {
        parameters,
        authority_certificate,
        chain: vec![certificate.der().clone()],
        key: key.serialize_der(),
        authority_key: Some(authority_key.serialize_der()),
        fleet_key: None,
    })?;
    let peer = admin.issue(Role::Peer, FLEET_NAME)?;
    Ok(NewCluster { admin, peer })
}

/// Checks that `name` can name a credential.
pub fn validate_credential_name(name: &str) -> Result<(), CredentialError> {
    let is_allowed = |character: char| character.is_alphanumeric() || "._@-".contains(character);
    if (1..=MAX_CREDENTIAL_NAME_BYTES).contains(&name.len()) && name.chars().all(is_allowed) {
        Ok(())
    } else {
        Err(CredentialError::InvalidName(name.to_owned()))
    }
}

impl Credential {
    /// Issues a credential that is valid for [`DEFAULT_VALIDITY`]. `self` must hold the CA key.
    /// [`Role::Peer`] gives a fleet credential.
    pub fn issue(&self, role: Role, name: &str) -> Result<Self, CredentialError> {
        self.issue_with_validity(role, name, DEFAULT_VALIDITY)
    }

    /// Issues a credential that expires `validity` from now.
    pub fn issue_with_validity(
        &self,
        role: Role,
        name: &str,
        validity: Duration,
    ) -> Result<Self, CredentialError> {
        let parts = self.parts();
        let authority_key = parts.authority_key.as_ref().ok_or(CredentialError::NoAuthorityKey)?;
        let issuer = load_issuer(&parts.authority_certificate, authority_key)?;
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let certificate = describe_credential(role, name, validity)?.signed_by(&key, &issuer)?;
        Self::from_parts(CredentialParts {
            chain: vec![certificate.der().clone()],
            key: key.serialize_der(),
            authority_key: None,
            ..parts.clone()
        })
    }

    /// Derives one peer's credential from this fleet credential and the key in
    /// `data_directory/identity`. The directory and the key are created if they do not exist.
    pub fn derive_peer(&self, data_directory: &Path) -> Result<Self, CredentialError> {
        self.require_fleet()?;
        self.certify_peer_key(&load_or_create_identity(data_directory)?)
    }

    /// Derives a peer credential with a new key that is not stored.
    pub fn derive_ephemeral_peer(&self) -> Result<Self, CredentialError> {
        self.require_fleet()?;
        self.certify_peer_key(&KeyPair::generate_for(&PKCS_ED25519)?)
    }

    /// Derives a credential for the key of `peer` from this fleet credential.
    pub(crate) fn certify_key_of(&self, peer: &Self) -> Result<Self, CredentialError> {
        self.certify_peer_key(&load_key(&peer.parts().key)?)
    }

    fn require_fleet(&self) -> Result<(), CredentialError> {
        if self.is_fleet() { Ok(()) } else { Err(CredentialError::NotFleet(self.role())) }
    }

    fn certify_peer_key(&self, key: &KeyPair) -> Result<Self, CredentialError> {
        let parts = self.parts();
        let fleet_certificate = parts.chain[0].clone();
        // The fleet certificate's expiry bounds the chain, so this one needs none.
        let certificate =
            describe_peer("")?.signed_by(key, &load_issuer(&fleet_certificate, &parts.key)?)?;
        let peer = Self::from_parts(CredentialParts {
            chain: vec![certificate.der().clone(), fleet_certificate],
            key: key.serialize_der(),
            fleet_key: Some(parts.key.clone()),
            ..parts.clone()
        })?;
        Ok(peer.with_source_path(self.source_path()))
    }
}

/// Describes a certificate that is valid from 1975 to 4096. The early start means that no clock
/// is too far behind to accept it.
fn describe_certificate(common_name: &str) -> CertificateParams {
    let mut description = CertificateParams::default();
    description.distinguished_name = DistinguishedName::new();
    description.distinguished_name.push(DnType::CommonName, common_name);
    description
}

pub(crate) fn describe_peer(common_name: &str) -> Result<CertificateParams, CredentialError> {
    let mut description = describe_certificate(common_name);
    description.subject_alt_names =
        CertificateParams::new([get_role_dns_name(Role::Peer).to_owned()])?.subject_alt_names;
    Ok(description)
}

/// Makes the certificate expire `validity` from now.
pub(crate) fn limit_validity(description: &mut CertificateParams, validity: Duration) {
    if let Some(expiry) = SystemTime::now().checked_add(validity)
        && expiry < SystemTime::from(description.not_after)
    {
        description.not_after = expiry.into();
    }
}

fn describe_credential(
    role: Role,
    name: &str,
    validity: Duration,
) -> Result<CertificateParams, CredentialError> {
    validate_credential_name(name)?;
    let mut description = describe_certificate(name);
    limit_validity(&mut description, validity);
    let dns_name = get_role_dns_name(role).to_owned();
    if role == Role::Peer {
        description.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        description.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        description.name_constraints = Some(NameConstraints {
            permitted_subtrees: vec![GeneralSubtree::DnsName(dns_name)],
            excluded_subtrees: Vec::new(),
        });
    } else {
        description.subject_alt_names = CertificateParams::new([dns_name])?.subject_alt_names;
    }
    Ok(description)
}

fn load_key(key_der: &[u8]) -> Result<KeyPair, rcgen::Error> {
    KeyPair::from_pkcs8_der_and_sign_algo(&PrivatePkcs8KeyDer::from(key_der), &PKCS_ED25519)
}

pub(crate) fn load_issuer(
    certificate: &CertificateDer<'_>,
    key_der: &[u8],
) -> Result<Issuer<'static, KeyPair>, rcgen::Error> {
    Issuer::from_ca_cert_der(certificate, load_key(key_der)?)
}

pub(crate) fn load_or_create_identity(data_directory: &Path) -> Result<KeyPair, CredentialError> {
    use std::os::unix::fs::DirBuilderExt;

    let path = data_directory.join(IDENTITY_FILE_NAME);
    if !path.exists() {
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let text = encode_pem_block(PRIVATE_KEY_LABEL, key.serialized_der());
        let result = fs::DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(data_directory)
            .and_then(|()| write_private_file(&path, text.as_bytes()));
        match result {
            Err(source) if source.kind() != io::ErrorKind::AlreadyExists => {
                return Err(CredentialError::Write { path, source });
            }
            _ => {}
        }
    }
    let blocks = read_pem_file(&path)?;
    let key = blocks.first().and_then(|block| load_key(block.contents()).ok());
    key.ok_or_else(|| CredentialError::InvalidFile {
        path,
        reason: "it holds no Ed25519 private key; delete it to join as a new peer".to_owned(),
    })
}
