//! Credential files.

use std::fmt;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use heronfs_proto::codec::{decode_record, encode_record};
use heronfs_proto::enrollment::MachineClaims;
use heronfs_proto::{ClusterParameters, Identity, PeerId, Role};
use pem::{EncodeConfig, LineEnding, Pem};
use rustls::pki_types::CertificateDer;
use tempfile::{NamedTempFile, PersistError};
use webpki::EndEntityCert;

use crate::authority::MAX_CREDENTIAL_NAME_BYTES;
use crate::certificate::CertificateFields;
use crate::chain_claims::ChainClaims;
use crate::enrollment::ClusterFingerprint;

/// Commands warn about a credential that expires within this period.
pub const EXPIRY_WARNING_PERIOD: Duration = Duration::from_secs(90 * SECONDS_PER_DAY);

const SECONDS_PER_DAY: u64 = 24 * 3600;
const MAX_CREDENTIAL_FILE_BYTES: u64 = 64 << 10;

pub(crate) const PRIVATE_KEY_LABEL: &str = "PRIVATE KEY";
const CERTIFICATE_LABEL: &str = "CERTIFICATE";
const AUTHORITY_KEY_LABEL: &str = "HERONFS CA KEY";
const PARAMETERS_LABEL: &str = "HERONFS CLUSTER PARAMETERS";

/// A credential cannot be loaded, created or saved.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CredentialError {
    #[error("cannot read {}: {source}", path.display())]
    Read { path: PathBuf, source: io::Error },
    #[error("cannot write {}: {source}", path.display())]
    Write { path: PathBuf, source: io::Error },
    #[error("{} is not a valid credential file: {reason}", path.display())]
    InvalidFile { path: PathBuf, reason: String },
    #[error("{0}")]
    Malformed(String),
    #[error(
        "credential name {0:?} is invalid, expected 1 to {MAX_CREDENTIAL_NAME_BYTES} bytes of \
         letters, digits, '.', '_', '@' and '-'"
    )]
    InvalidName(String),
    #[error("this credential has no CA key; use the admin.pem that `heronfs init` wrote")]
    NoAuthorityKey,
    #[error(
        "a peer requires `heronfs enroll` or a fleet credential such as peer.pem, but the role is {0:?}"
    )]
    NotFleet(Role),
    #[error("the credential cannot replace the current one: {0}")]
    UnfitReplacement(String),
    #[error("cannot create a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    #[error("cannot configure TLS: {0}")]
    Tls(#[from] rustls::Error),
}

/// The contents of a credential file. Keys are PKCS #8.
#[derive(Clone)]
pub(crate) struct CredentialParts {
    pub parameters: ClusterParameters,
    pub authority_certificate: CertificateDer<'static>,
    /// The certificate of `key`, then the fleet certificate if that is its issuer.
    pub chain: Vec<CertificateDer<'static>>,
    pub key: Vec<u8>,
    pub authority_key: Option<Vec<u8>>,
    /// The key of the fleet credential that a peer's was derived from. It is never saved.
    pub fleet_key: Option<Vec<u8>>,
}

/// A private key, its certificate, the cluster's CA certificate and the cluster parameters.
#[derive(Clone)]
pub struct Credential {
    parsed: Arc<ParsedCredential>,
    source_path: Option<Arc<Path>>,
}

struct ParsedCredential {
    parts: CredentialParts,
    key_pair: Ed25519KeyPair,
    claims: ChainClaims,
    is_fleet: bool,
}

impl Credential {
    /// Reads a credential file. CRLF line ends and a byte order mark are accepted. A client or a
    /// peer with this credential follows a later replacement of the file.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, CredentialError> {
        let path = path.as_ref();
        let credential = Self::from_blocks(&read_pem_file(path)?).map_err(|error| {
            CredentialError::InvalidFile { path: path.to_owned(), reason: error.to_string() }
        })?;
        Ok(credential.with_source_path(std::path::absolute(path).ok().as_deref()))
    }

    /// Writes the credential to a new file with mode 0600. Fails if `path` exists.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), CredentialError> {
        let path = path.as_ref();
        write_private_file(path, self.to_pem().as_bytes())
            .map_err(|source| CredentialError::Write { path: path.to_owned(), source })
    }

    /// Returns the text of the credential file, private keys included.
    pub fn to_pem(&self) -> String {
        let parts = self.parts();
        let mut text = format!(
            "heronfs credential: role {:?}, name {}, expires {}. Keep this file private.\n",
            self.role(),
            self.name(),
            self.format_expiry_date(),
        );
        text += &encode_pem_block(PRIVATE_KEY_LABEL, &parts.key);
        text += &self.encode_public_blocks();
        if let Some(authority_key) = &parts.authority_key {
            text += &encode_pem_block(AUTHORITY_KEY_LABEL, authority_key);
        }
        text
    }

    pub(crate) fn encode_public_blocks(&self) -> String {
        let parts = self.parts();
        let certificates = parts.chain.iter().chain([&parts.authority_certificate]);
        String::from_iter(certificates.map(|it| encode_pem_block(CERTIFICATE_LABEL, it)))
            + &encode_pem_block(PARAMETERS_LABEL, &encode_record(&parts.parameters))
    }

    /// Returns the parameters that `init` fixed.
    pub fn parameters(&self) -> ClusterParameters {
        self.parts().parameters
    }

    /// Returns the key ID, the role and the name.
    pub fn identity(&self) -> &Identity {
        &self.parsed.claims.identity
    }

    /// Returns the role.
    pub fn role(&self) -> Role {
        self.parsed.claims.identity.role
    }

    /// Returns the name that grants and revocations refer to.
    pub fn name(&self) -> &str {
        &self.parsed.claims.identity.name
    }

    /// Returns a short hash of the CA certificate, which identifies the cluster.
    pub fn cluster_id(&self) -> String {
        self.get_fingerprint().format_cluster_id()
    }

    pub(crate) fn get_fingerprint(&self) -> ClusterFingerprint {
        ClusterFingerprint::from_certificate(&self.parts().authority_certificate)
    }

    /// Returns the name of the fleet credential that this is, or that has signed this one.
    pub fn fleet_name(&self) -> Option<&str> {
        self.parsed.claims.fleet_name.as_deref()
    }

    /// Returns when that fleet credential expires, and for other roles when this credential does.
    pub fn get_fleet_expiry(&self) -> SystemTime {
        let fields = self.parts().chain.last().and_then(CertificateFields::parse);
        fields.map_or(self.expires_at(), |fields| fields.expires_at)
    }

    /// Returns the content of the certificate if it is that of an enrolled machine.
    pub fn machine_claims(&self) -> Option<&MachineClaims> {
        self.parsed.claims.machine.as_ref()
    }

    /// Returns whether the credential holds the CA key, and so can issue others.
    pub fn has_authority_key(&self) -> bool {
        self.parts().authority_key.is_some()
    }

    /// Returns the time after which other hosts reject the credential.
    pub fn expires_at(&self) -> SystemTime {
        self.parsed.claims.expires_at
    }

    /// Returns the expiry as `YYYY-MM-DD`, in UTC.
    pub fn format_expiry_date(&self) -> String {
        time::OffsetDateTime::from(self.expires_at()).date().to_string()
    }

    /// Returns a warning if the credential expires within [`EXPIRY_WARNING_PERIOD`] of `now`. That
    /// of a machine renews itself, so it has a warning once half of its lifetime has passed.
    pub fn get_expiry_warning(&self, now: SystemTime) -> Option<String> {
        let (name, date) = (self.name(), self.format_expiry_date());
        let (period, remedy) = match self.machine_claims() {
            Some(claims) => (
                claims.terms.certificate_lifetime / 2,
                "to renew it, a seed needs a valid peer.pem and must reach the root index",
            ),
            None => (EXPIRY_WARNING_PERIOD, "replace it with `heronfs credential create`"),
        };
        let state = match self.expires_at().duration_since(now) {
            Ok(remaining) if remaining > period => return None,
            Ok(remaining) => {
                format!("expires on {date}, in {} days", remaining.as_secs() / SECONDS_PER_DAY)
            }
            Err(_) => format!("expired on {date}"),
        };
        Some(format!("credential {name:?} {state}; {remedy}"))
    }

    /// Returns the file that this credential, or the fleet credential of a peer, was loaded from.
    pub(crate) fn source_path(&self) -> Option<&Path> {
        self.source_path.as_deref()
    }

    pub(crate) fn with_source_path(self, path: Option<&Path>) -> Self {
        Self { source_path: path.map(Into::into), ..self }
    }

    pub(crate) fn parts(&self) -> &CredentialParts {
        &self.parsed.parts
    }

    pub(crate) fn key_pair(&self) -> &Ed25519KeyPair {
        &self.parsed.key_pair
    }

    /// Returns whether the key certifies peer keys and cannot itself authenticate a connection.
    pub fn is_fleet(&self) -> bool {
        self.parsed.is_fleet
    }

    pub(crate) fn from_blocks(blocks: &[Pem]) -> Result<Self, CredentialError> {
        let list_contents = |label: &'static str| {
            blocks.iter().filter(move |block| block.tag() == label).map(|b| b.contents().to_vec())
        };
        let missing = |label| CredentialError::Malformed(format!("a {label} block is missing"));
        let find_contents = |label| list_contents(label).next().ok_or_else(|| missing(label));
        let mut chain: Vec<_> = list_contents(CERTIFICATE_LABEL).map(Into::into).collect();
        Self::from_parts(CredentialParts {
            key: find_contents(PRIVATE_KEY_LABEL)?,
            parameters: decode_record(&find_contents(PARAMETERS_LABEL)?).map_err(|error| {
                CredentialError::Malformed(format!("{PARAMETERS_LABEL}: {error}"))
            })?,
            authority_certificate: chain.pop().ok_or_else(|| missing(CERTIFICATE_LABEL))?,
            authority_key: list_contents(AUTHORITY_KEY_LABEL).next(),
            fleet_key: None,
            chain,
        })
    }

    pub(crate) fn from_parts(parts: CredentialParts) -> Result<Self, CredentialError> {
        let malformed = |reason: &str| CredentialError::Malformed(reason.to_owned());
        let invalid_certificate = || malformed("a certificate is missing or malformed");
        let (leaf, intermediates) = parts.chain.split_first().ok_or_else(invalid_certificate)?;
        let fields = CertificateFields::parse(leaf).ok_or_else(invalid_certificate)?;
        let key_pair = Ed25519KeyPair::from_pkcs8(&parts.key)
            .map_err(|_| malformed("the private key is not an Ed25519 key"))?;
        if key_pair.public_key().as_ref() != fields.public_key {
            return Err(malformed("the private key does not match the certificate"));
        }
        let is_fleet = fields.is_authority;
        let claims = if is_fleet {
            let leaf = EndEntityCert::try_from(leaf).map_err(|_| invalid_certificate())?;
            let key_id = PeerId::from_public_key(&leaf.subject_public_key_info());
            ChainClaims {
                identity: Identity { key_id, role: Role::Peer, name: fields.common_name.clone() },
                expires_at: fields.expires_at,
                fleet_name: Some(fields.common_name),
                machine: None,
            }
        } else {
            ChainClaims::parse(leaf, intermediates).map_err(|_| invalid_certificate())?
        };
        let parsed = Arc::new(ParsedCredential { parts, key_pair, claims, is_fleet });
        Ok(Self { parsed, source_path: None })
    }
}

impl fmt::Debug for Credential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Credential").field(self.identity()).finish()
    }
}

/// Atomically and durably creates `path` with mode 0600. Fails if `path` exists.
pub fn write_private_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    write_through_temporary_file(path, contents, |file| file.persist_noclobber(path))
}

/// Like [`write_private_file`], but replaces an existing file.
pub(crate) fn replace_private_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    write_through_temporary_file(path, contents, |file| file.persist(path))
}

/// Like [`replace_private_file`], but `contents` is at `pending_path` during the fsync, so it survives
/// the end of the process. A power loss can damage the file at `pending_path`, but not that at `path`.
pub(crate) fn replace_through_pending_file(
    path: &Path,
    pending_path: &Path,
    contents: &[u8],
) -> io::Result<()> {
    let directory = get_parent_directory(path);
    let mut file = NamedTempFile::new_in(directory)?;
    file.write_all(contents)?;
    file.persist(pending_path)?.sync_all()?;
    std::fs::rename(pending_path, path)?;
    File::open(directory)?.sync_all()
}

fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn write_through_temporary_file(
    path: &Path,
    contents: &[u8],
    rename: impl FnOnce(NamedTempFile) -> Result<File, PersistError>,
) -> io::Result<()> {
    let directory = get_parent_directory(path);
    let mut file = NamedTempFile::new_in(directory)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    rename(file)?;
    File::open(directory)?.sync_all()
}

pub(crate) fn encode_pem_block(label: &str, contents: &[u8]) -> String {
    let config = EncodeConfig::new().set_line_ending(LineEnding::LF);
    pem::encode_config(&Pem::new(label, contents), config)
}

/// Returns the PEM blocks of a file. Text between blocks, a byte order mark included, is skipped.
pub(crate) fn read_pem_file(path: &Path) -> Result<Vec<Pem>, CredentialError> {
    let mut bytes = Vec::with_capacity(4096);
    File::open(path)
        .and_then(|file| file.take(MAX_CREDENTIAL_FILE_BYTES + 1).read_to_end(&mut bytes))
        .map_err(|source| CredentialError::Read { path: path.to_owned(), source })?;
    let invalid = |reason| CredentialError::InvalidFile { path: path.to_owned(), reason };
    if bytes.len() as u64 > MAX_CREDENTIAL_FILE_BYTES {
        return Err(invalid(format!("it is longer than {MAX_CREDENTIAL_FILE_BYTES} bytes")));
    }
    pem::parse_many(bytes).map_err(|error| invalid(error.to_string()))
}
