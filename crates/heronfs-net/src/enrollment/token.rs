//! A token is an Ed25519 key. A machine signs its request with it, so it never reveals the secret.

use std::fmt;
use std::str::FromStr;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use heronfs_proto::enrollment::{MachineProfile, TokenId};
use heronfs_proto::{PeerId, codec};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::credential::Credential;
use crate::signature::compute_digest;

/// It lets secret scanners recognize a token, and names the format.
const PREFIX: &str = "heronfs1";
const SIGNATURE_CONTEXT: &str = "enrollment";

fn truncate_hash(hash: blake3::Hash) -> u128 {
    u128::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// The first 128 bits of the hash of a CA certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ClusterFingerprint(u128);

impl ClusterFingerprint {
    pub fn from_certificate(authority_certificate: &CertificateDer<'_>) -> Self {
        Self(truncate_hash(blake3::hash(authority_certificate)))
    }

    /// Returns the first 64 bits, as text.
    pub fn format_cluster_id(self) -> String {
        format!("{:016x}", self.0 >> 64)
    }
}

/// The text is not a token. It is omitted, because it may be most of a secret.
#[derive(Debug, thiserror::Error)]
#[error("the token is malformed, expected the whole line that `heronfs credential token` prints")]
pub struct InvalidToken;

/// The secret with which machines enroll, and the fingerprint by which they recognize the cluster.
#[derive(Clone)]
pub struct Token {
    pub(super) fingerprint: ClusterFingerprint,
    seed: Zeroizing<[u8; 32]>,
}

impl Token {
    /// Generates a token for the cluster of `credential`. It is valid once the root group has its ID.
    pub fn generate(credential: &Credential) -> std::io::Result<Self> {
        let mut seed = Zeroizing::new([0; 32]);
        getrandom::fill(&mut *seed).map_err(std::io::Error::other)?;
        Ok(Self { fingerprint: credential.get_fingerprint(), seed })
    }

    /// Returns the ID under which the root group records the token.
    pub fn get_id(&self) -> TokenId {
        compute_token_id(self.derive_key_pair().public_key().as_ref())
    }

    /// Returns the [`Credential::cluster_id`] of the token's cluster.
    pub fn get_cluster_id(&self) -> String {
        self.fingerprint.format_cluster_id()
    }

    /// Returns the token as one word, secret included.
    pub fn to_text(&self) -> String {
        let seed = heronfs_proto::Hash(*self.seed);
        format!("{PREFIX}.{:032x}.{seed}", self.fingerprint.0)
    }

    /// Authorizes the key `peer_id` to enroll with `profile`, and nothing else.
    pub(super) fn sign_application(&self, peer_id: PeerId, profile: MachineProfile) -> Application {
        let key_pair = self.derive_key_pair();
        Application {
            signature: key_pair.sign(&digest_application(peer_id, &profile)).as_ref().to_vec(),
            token_public_key: key_pair.public_key().as_ref().to_vec(),
            profile,
        }
    }

    fn derive_key_pair(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&*self.seed).expect("any 32 bytes are a seed")
    }
}

/// Surrounding white space and a byte order mark are ignored, as is the case of the digits.
impl FromStr for Token {
    type Err = InvalidToken;

    fn from_str(text: &str) -> Result<Self, InvalidToken> {
        let fields = Vec::from_iter(text.trim_start_matches('\u{feff}').trim().splitn(3, '.'));
        let [PREFIX, fingerprint, seed] = fields[..] else { return Err(InvalidToken) };
        let fingerprint = (u128::from_str_radix(fingerprint, 16).ok())
            .filter(|_| fingerprint.len() == 32)
            .ok_or(InvalidToken)?;
        let seed = blake3::Hash::from_hex(seed).map_err(|_| InvalidToken)?;
        Ok(Self { fingerprint: ClusterFingerprint(fingerprint), seed: Zeroizing::new(seed.into()) })
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Token({})", self.get_id())
    }
}

/// A machine's request for a record, signed with a token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Application {
    pub profile: MachineProfile,
    token_public_key: Vec<u8>,
    signature: Vec<u8>,
}

impl Application {
    /// Returns the token that has signed this application for the key `peer_id`, if one has.
    pub fn verify_signature(&self, peer_id: PeerId) -> Option<TokenId> {
        let digest = digest_application(peer_id, &self.profile);
        let public_key = UnparsedPublicKey::new(&ED25519, &self.token_public_key);
        public_key.verify(&digest, &self.signature).ok()?;
        Some(compute_token_id(&self.token_public_key))
    }
}

fn digest_application(peer_id: PeerId, profile: &MachineProfile) -> [u8; 32] {
    let MachineProfile { name, host, zone } = profile;
    compute_digest(SIGNATURE_CONTEXT, &codec::encode(&(peer_id, name, host, zone)))
}

fn compute_token_id(public_key: &[u8]) -> TokenId {
    TokenId(truncate_hash(compute_digest("token ID", public_key).into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate_token() -> Token {
        Token::generate(&crate::create_cluster(Default::default()).unwrap().admin).unwrap()
    }

    #[test]
    fn token_is_parsed_as_editors_save_it_and_refused_if_truncated() {
        let token = generate_token();
        let text = token.to_text();
        for saved_text in [text.clone(), format!("\u{feff} {text}\r\n\r\n")] {
            assert_eq!(saved_text.parse::<Token>().unwrap().to_text(), text);
        }
        assert!((0..text.len()).all(|length| text[..length].parse::<Token>().is_err()));
        assert!(!format!("{token:?}").contains(&text[text.len() - 64..]));
    }

    #[test]
    fn application_is_valid_only_for_its_key_and_its_profile() {
        let token = generate_token();
        let mut application = token.sign_application(PeerId(1), MachineProfile::default());
        assert_eq!(application.verify_signature(PeerId(1)), Some(token.get_id()));
        assert_eq!(application.verify_signature(PeerId(2)), None);
        application.profile.zone = "other".to_owned();
        assert_eq!(application.verify_signature(PeerId(1)), None);
    }
}
