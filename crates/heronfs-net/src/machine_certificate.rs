//! The certificate of an enrolled machine: how a fleet credential signs it, and its file.

use std::path::Path;
use std::time::Duration;

use heronfs_proto::codec::encode_message;
use heronfs_proto::enrollment::{MachineClaims, MachineProfile};
use rcgen::{CustomExtension, KeyPair, PublicKeyData, SubjectPublicKeyInfo};
use rustls::pki_types::CertificateDer;

use crate::authority::{IDENTITY_FILE_NAME, describe_peer, limit_validity, load_issuer};
use crate::certificate::MACHINE_CLAIMS_OID;
use crate::credential::{
    Credential, CredentialError, CredentialParts, read_pem_file, replace_private_file,
};

/// The file in a data directory that has the certificate for the key in [`IDENTITY_FILE_NAME`].
pub const MACHINE_CERTIFICATE_FILE_NAME: &str = "machine.pem";

impl Credential {
    /// Loads the credential of the machine that was enrolled in `data_directory`, if one was.
    pub fn load_machine(data_directory: &Path) -> Result<Option<Self>, CredentialError> {
        let path = data_directory.join(MACHINE_CERTIFICATE_FILE_NAME);
        // After an error the file may exist, and its read reports the cause.
        if !path.try_exists().unwrap_or(true) {
            return Ok(None);
        }
        let load_files = || {
            let mut blocks = read_pem_file(&path)?;
            blocks.extend(read_pem_file(&data_directory.join(IDENTITY_FILE_NAME))?);
            Self::from_blocks(&blocks)
        };
        load_files().map(Some).map_err(|error| CredentialError::InvalidFile {
            reason: format!("{error}; run `heronfs enroll` again"),
            path,
        })
    }

    /// Atomically replaces the machine's certificate in `data_directory`. The file has no key.
    pub fn store_machine_certificate(&self, data_directory: &Path) -> Result<(), CredentialError> {
        let path = data_directory.join(MACHINE_CERTIFICATE_FILE_NAME);
        let (name, expiry) = (self.name(), self.format_expiry_date());
        let text =
            format!("heronfs machine {name}, expires {expiry}. The peer renews this file.\n");
        replace_private_file(&path, (text + &self.encode_public_blocks()).as_bytes())
            .map_err(|source| CredentialError::Write { path, source })
    }

    /// Returns whether this is a peer's credential that was derived from a fleet credential.
    pub fn can_certify_machines(&self) -> bool {
        self.parts().fleet_key.is_some()
    }

    /// Returns the credential of a storage peer with a new key, which the root group has not
    /// recorded. `self` is a fleet credential. For tests.
    #[doc(hidden)]
    pub fn derive_ephemeral_machine(&self, serial: u32) -> Result<Self, CredentialError> {
        let peer = self.derive_ephemeral_peer()?;
        let public_key = KeyPair::try_from(peer.parts().key.as_slice())?.subject_public_key_info();
        let profile = MachineProfile { name: "machine".to_owned(), ..Default::default() };
        let claims = MachineClaims { serial, profile, terms: Default::default() };
        let chain =
            peer.certify_machine(&public_key, &claims, claims.terms.certificate_lifetime)?;
        let parts = peer.parts().clone();
        Self::from_parts(CredentialParts { chain: chain.into(), fleet_key: None, ..parts })
    }

    /// Returns the chain of the machine with `public_key`, which is a `SubjectPublicKeyInfo`.
    ///
    /// Release 0.2.0 ignores the claims, and accepts the machine as a peer of this fleet.
    pub(crate) fn certify_machine(
        &self,
        public_key: &[u8],
        claims: &MachineClaims,
        lifetime: Duration,
    ) -> Result<[CertificateDer<'static>; 2], CredentialError> {
        let (Some(fleet_key), [_, fleet_certificate]) =
            (&self.parts().fleet_key, &self.parts().chain[..])
        else {
            return Err(CredentialError::NotFleet(self.role()));
        };
        let mut description = describe_peer(&claims.profile.name)?;
        limit_validity(&mut description, lifetime);
        description.custom_extensions =
            vec![CustomExtension::from_oid_content(MACHINE_CLAIMS_OID, encode_message(claims))];
        let issuer = load_issuer(fleet_certificate, fleet_key)?;
        let certificate =
            description.signed_by(&SubjectPublicKeyInfo::from_der(public_key)?, &issuer)?;
        Ok([certificate.der().clone(), fleet_certificate.clone()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn certificate_whose_path_cannot_be_examined_is_not_absent() {
        let directory = tempfile::tempdir().unwrap();
        assert!(Credential::load_machine(directory.path()).unwrap().is_none());
        let path = directory.path().join(MACHINE_CERTIFICATE_FILE_NAME);
        std::os::unix::fs::symlink(&path, &path).unwrap();
        assert!(Credential::load_machine(directory.path()).is_err());
    }
}
