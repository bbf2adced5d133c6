//! X25519 and handshake nonces from the kernel's random generator.
//!
//! Unless it is built with `AWS_LC_SYS_NO_JITTER_ENTROPY=1`, aws-lc seeds its own generator from
//! CPU jitter, which delays the first handshake of each process by tens of milliseconds. These
//! two types replace the only uses of that generator in a handshake.

use aws_lc_rs::agreement::{self, PrivateKey, PublicKey, UnparsedPublicKey};
use rustls::crypto::{
    ActiveKeyExchange, GetRandomFailed, SecureRandom, SharedSecret, SupportedKxGroup,
};
use rustls::{Error, NamedGroup, PeerMisbehaved};
use zeroize::Zeroizing;

#[derive(Debug)]
pub(crate) struct KernelRandom;

impl SecureRandom for KernelRandom {
    fn fill(&self, output: &mut [u8]) -> Result<(), GetRandomFailed> {
        getrandom::fill(output).map_err(|_| GetRandomFailed)
    }
}

#[derive(Debug)]
pub(crate) struct X25519;

struct EphemeralKey {
    private_key: PrivateKey,
    public_key: PublicKey,
}

impl SupportedKxGroup for X25519 {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let mut scalar = Zeroizing::new([0; 32]);
        KernelRandom.fill(&mut *scalar)?;
        let private_key = PrivateKey::from_private_key(&agreement::X25519, &*scalar)
            .map_err(|error| Error::General(error.to_string()))?;
        let public_key =
            private_key.compute_public_key().map_err(|error| Error::General(error.to_string()))?;
        Ok(Box::new(EphemeralKey { private_key, public_key }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

impl ActiveKeyExchange for EphemeralKey {
    fn complete(self: Box<Self>, remote_key: &[u8]) -> Result<SharedSecret, Error> {
        // aws-lc would also accept a DER encoding, which TLS does not allow.
        if remote_key.len() != self.pub_key().len() {
            return Err(PeerMisbehaved::InvalidKeyShare.into());
        }
        agreement::agree(
            &self.private_key,
            UnparsedPublicKey::new(&agreement::X25519, remote_key),
            PeerMisbehaved::InvalidKeyShare.into(),
            |secret| Ok(secret.into()),
        )
    }

    fn pub_key(&self) -> &[u8] {
        self.public_key.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn secret_matches_that_of_the_rustls_implementation() {
        let own_exchange = X25519.start().unwrap();
        let reference = rustls::crypto::aws_lc_rs::kx_group::X25519;
        let remote = reference.start_and_complete(own_exchange.pub_key()).unwrap();
        let secret = own_exchange.complete(&remote.pub_key).unwrap();
        assert_eq!(secret.secret_bytes(), remote.secret.secret_bytes());
    }

    #[test]
    fn keys_are_fresh_and_invalid_shares_are_refused() {
        assert_ne!(X25519.start().unwrap().pub_key(), X25519.start().unwrap().pub_key());
        for remote_key in [&[0; 32][..], &[9; 31], &[9; 44]] {
            assert!(X25519.start().unwrap().complete(remote_key).is_err());
        }
    }
}
