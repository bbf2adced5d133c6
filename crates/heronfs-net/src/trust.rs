//! Turns a certificate chain into verified [`ChainClaims`].

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use heronfs_proto::Role;
use heronfs_proto::enrollment::MachineClaims;
use parking_lot::{Mutex, RwLock};
use rustls::CertificateError;
use rustls::pki_types::{
    AlgorithmIdentifier, CertificateDer, InvalidSignature, SignatureVerificationAlgorithm,
    TrustAnchor, UnixTime,
};
use webpki::aws_lc_rs::ED25519;
use webpki::{EndEntityCert, KeyUsage};

use crate::capability::{CapabilityCache, CapabilityExpiry};
use crate::certificate::CertificateFields;
use crate::chain_claims::ChainClaims;
use crate::revocation::RevocationList;
use crate::signed_revocations::SignedList;
use crate::validity_extension::ValidityExtension;

/// 1975-01-01, from which every certificate is valid. A clock without a battery restarts at 1970.
const VALIDITY_START: Duration = Duration::from_secs(157_766_400);

/// The signature cache is emptied at this size.
const MAX_CACHED_SIGNATURES: usize = 1024;

/// The cluster's CA and the revoked names.
#[derive(Debug)]
pub(crate) struct TrustStore {
    anchors: [TrustAnchor<'static>; 1],
    pub revocations: Arc<RevocationList>,
    /// The lists that a storage peer passes on, the newest first.
    pub signed_lists: Mutex<Vec<SignedList>>,
    pub signature_cache: CachingEd25519,
    pub capability_cache: Mutex<CapabilityCache>,
    pub capability_expiry: RwLock<CapabilityExpiry>,
}

impl TrustStore {
    pub fn new(authority_certificate: &CertificateDer<'_>) -> Result<Self, rustls::Error> {
        let anchor = webpki::anchor_from_trusted_cert(authority_certificate)
            .map_err(|_| CertificateError::BadEncoding)?;
        Ok(Self {
            anchors: [anchor.to_owned()],
            revocations: Arc::default(),
            signed_lists: Mutex::default(),
            signature_cache: CachingEd25519::default(),
            capability_cache: Mutex::default(),
            capability_expiry: RwLock::default(),
        })
    }

    /// Verifies that the CA issued `leaf`, directly or through the one certificate in
    /// `intermediates`, and that the credential has neither expired at `now` nor been revoked.
    /// For a user or an administrator, `intermediates` can be one [`ValidityExtension`].
    pub fn verify_chain(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ChainClaims, CertificateError> {
        let claims = ChainClaims::parse(leaf, intermediates)?;
        if let (Role::Admin | Role::User, [extension]) = (claims.identity.role, intermediates) {
            let extension = ValidityExtension::decode(extension)?;
            self.verify_path(leaf, &[], UnixTime::since_unix_epoch(VALIDITY_START))?;
            self.verify_path(&extension.certificate(), &[], now)?;
            extension.verify_signature(leaf)?;
        } else {
            self.verify_path(leaf, intermediates, now)?;
        }
        self.revocations.check_names(&claims.identity.name, claims.fleet_name.as_deref())?;
        Ok(claims)
    }

    /// Returns the claims in a machine's chain whose fleet certificate is valid at `now`. The machine's
    /// own certificate may have expired, and the caller checks whether the machine is revoked.
    pub fn verify_machine_claims(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<MachineClaims, CertificateError> {
        let ChainClaims { machine: Some(machine), fleet_name: Some(fleet_name), .. } =
            ChainClaims::parse(leaf, intermediates)?
        else {
            return Err(CertificateError::NotValidForName);
        };
        self.verify_path(leaf, intermediates, UnixTime::since_unix_epoch(VALIDITY_START))?;
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(now.as_secs());
        if CertificateFields::parse(&intermediates[0]).is_none_or(|fleet| fleet.expires_at < now) {
            return Err(CertificateError::Expired);
        }
        self.revocations.check_names(&fleet_name, None)?;
        Ok(machine)
    }

    /// Verifies the signatures and the expiries of a chain.
    fn verify_path(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<(), CertificateError> {
        let certificate = EndEntityCert::try_from(leaf).map_err(convert_error)?;
        let path = certificate
            .verify_for_usage(
                &[&self.signature_cache],
                &self.anchors,
                intermediates,
                now.max(UnixTime::since_unix_epoch(VALIDITY_START)),
                KeyUsage::client_auth(),
                None,
                None,
            )
            .map_err(convert_error)?;
        // The name comes from the last certificate, so that one must be on the verified path.
        if path.intermediate_certificates().count() != intermediates.len() {
            return Err(CertificateError::BadEncoding);
        }
        Ok(())
    }
}

pub(crate) fn convert_error(error: webpki::Error) -> CertificateError {
    match error {
        webpki::Error::CertExpired { .. } => CertificateError::Expired,
        webpki::Error::UnknownIssuer => CertificateError::UnknownIssuer,
        webpki::Error::InvalidSignatureForPublicKey => CertificateError::BadSignature,
        webpki::Error::NameConstraintViolation => CertificateError::NotValidForName,
        _ => CertificateError::BadEncoding,
    }
}

/// Ed25519 verification that remembers valid signatures. Every peer presents the same fleet
/// certificate, and a reader presents one capability many times. Expiry and revocation are
/// checked outside this cache, on every use.
#[derive(Debug, Default)]
pub(crate) struct CachingEd25519 {
    valid_digests: Mutex<HashSet<blake3::Hash>>,
}

impl SignatureVerificationAlgorithm for CachingEd25519 {
    fn verify_signature(
        &self,
        public_key: &[u8],
        message: &[u8],
        signature: &[u8],
    ) -> Result<(), InvalidSignature> {
        let mut hasher = blake3::Hasher::new();
        for part in [public_key, signature, message] {
            hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
        }
        let digest = hasher.finalize();
        if self.valid_digests.lock().contains(&digest) {
            return Ok(());
        }
        ED25519.verify_signature(public_key, message, signature)?;
        let mut valid_digests = self.valid_digests.lock();
        if valid_digests.len() >= MAX_CACHED_SIGNATURES {
            valid_digests.clear();
        }
        valid_digests.insert(digest);
        Ok(())
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        ED25519.public_key_alg_id()
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        ED25519.signature_alg_id()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use heronfs_proto::ClusterParameters;
    use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, PKCS_ED25519};

    use super::*;
    use crate::{Credential, NewCluster, create_cluster};

    fn create_trust_store() -> (NewCluster, TrustStore) {
        let cluster = create_cluster(ClusterParameters::default()).unwrap();
        let trust_store = TrustStore::new(&cluster.admin.parts().authority_certificate).unwrap();
        (cluster, trust_store)
    }

    /// Signs a certificate named "admin" with the key of `signer`, without the product's checks.
    fn sign_certificate(
        signer: &Credential,
        dns_names: &[&str],
        is_ca: IsCa,
    ) -> CertificateDer<'static> {
        let dns_names: Vec<_> = dns_names.iter().map(ToString::to_string).collect();
        let mut description = CertificateParams::new(dns_names).unwrap();
        description.distinguished_name.push(DnType::CommonName, "admin");
        description.is_ca = is_ca;
        let signer_key = KeyPair::try_from(signer.parts().key.as_slice()).unwrap();
        let issuer = Issuer::from_ca_cert_der(&signer.parts().chain[0], signer_key).unwrap();
        let key = KeyPair::generate_for(&PKCS_ED25519).unwrap();
        description.signed_by(&key, &issuer).unwrap().der().clone()
    }

    #[test]
    fn fleet_key_certifies_only_the_peer_role_under_the_fleet_name() {
        let (cluster, trust_store) = create_trust_store();
        let fleet_chain = &cluster.peer.parts().chain;
        let verify = |dns_names: &[&str], is_ca| {
            let leaf = sign_certificate(&cluster.peer, dns_names, is_ca);
            trust_store.verify_chain(&leaf, fleet_chain, UnixTime::now())
        };
        let identity = verify(&["peer.heronfs.internal"], IsCa::NoCa).unwrap().identity;
        assert_eq!((identity.role, identity.name.as_str()), (Role::Peer, "peer"));
        for dns_names in [
            &[][..],
            &["admin.heronfs.internal"],
            &["user.heronfs.internal"],
            &["*.heronfs.internal"],
            &["peer.heronfs.internal", "admin.heronfs.internal"],
        ] {
            assert!(verify(dns_names, IsCa::NoCa).is_err(), "{dns_names:?}");
        }
        let authority = IsCa::Ca(BasicConstraints::Unconstrained);
        assert!(verify(&["peer.heronfs.internal"], authority).is_err());
    }

    #[test]
    fn user_key_and_another_fleet_certificate_certify_nothing() {
        let (cluster, trust_store) = create_trust_store();
        let user = cluster.admin.issue(Role::User, "analyst").unwrap();
        let other_fleet = cluster.admin.issue(Role::Peer, "other").unwrap();
        for (signer, presented) in [(&user, &user), (&cluster.peer, &other_fleet)] {
            let leaf = sign_certificate(signer, &["peer.heronfs.internal"], IsCa::NoCa);
            let result = trust_store.verify_chain(&leaf, &presented.parts().chain, UnixTime::now());
            assert!(result.is_err());
        }
    }

    #[test]
    fn only_a_valid_credential_of_the_same_name_and_role_extends_a_certificate() {
        const DAY: Duration = Duration::from_secs(86_400);
        let ((cluster, trust_store), (foreign, _)) = (create_trust_store(), create_trust_store());
        let issue = |cluster: &NewCluster, role, name, day_count| {
            cluster.admin.issue_with_validity(role, name, day_count * DAY).unwrap()
        };
        let time =
            UnixTime::since_unix_epoch(Duration::from_secs(UnixTime::now().as_secs()) + 5 * DAY);
        let verify = |leaf: &Credential, signer: &Credential, signed: &Credential| {
            let extension = ValidityExtension::sign(signer, &signed.parts().chain[0]);
            trust_store
                .verify_chain(&leaf.parts().chain[0], &[extension], time)
                .map(|it| it.identity)
        };
        let [first, second] = [1, 9].map(|days| issue(&cluster, Role::User, "analyst", days));
        assert_eq!(verify(&first, &second, &first).as_ref(), Ok(first.identity()));
        assert_eq!(verify(&first, &second, &second), Err(CertificateError::BadSignature));
        let foreign_user = issue(&foreign, Role::User, "analyst", 9);
        assert!(verify(&foreign_user, &second, &foreign_user).is_err());
        for signer in [
            issue(&cluster, Role::User, "analyst", 2),
            issue(&cluster, Role::User, "other", 9),
            issue(&cluster, Role::Admin, "analyst", 9),
            issue(&cluster, Role::Peer, "analyst", 9),
            foreign_user,
        ] {
            assert!(verify(&first, &signer, &first).is_err(), "{signer:?}");
        }
        trust_store.revocations.extend(heronfs_proto::Revocations::from_names(["analyst"]));
        assert_eq!(verify(&first, &second, &first), Err(CertificateError::Revoked));
    }

    #[test]
    fn new_certificate_is_valid_on_a_clock_that_is_a_year_behind_or_ahead() {
        let (cluster, trust_store) = create_trust_store();
        let peer = cluster.peer.derive_ephemeral_peer().unwrap();
        let (leaf, intermediates) = peer.parts().chain.split_first().unwrap();
        let verify_in_year = |year_offset: i64| {
            let seconds = UnixTime::now().as_secs().strict_add_signed(year_offset * 365 * 86_400);
            let time = UnixTime::since_unix_epoch(Duration::from_secs(seconds));
            trust_store.verify_chain(leaf, intermediates, time).map(drop)
        };
        assert_eq!([-1, 1].map(verify_in_year), [Ok(()), Ok(())]);
        let reset_time = UnixTime::since_unix_epoch(Duration::ZERO);
        trust_store.verify_chain(leaf, intermediates, reset_time).expect("a clock at 1970");
        assert_eq!(verify_in_year(11), Err(CertificateError::Expired));
    }
}
