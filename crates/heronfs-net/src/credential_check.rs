//! Repeats on an open connection those checks of the handshake whose result can change.

use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustls::CertificateError;

use crate::chain_claims::ChainClaims;
use crate::revocation::RevocationList;

/// A certificate is valid through the second that its `notAfter` names (RFC 5280, 4.1.2.5).
const EXPIRY_RESOLUTION: Duration = Duration::from_secs(1);

/// Fails the I/O of an open connection once the remote credential is revoked or has expired.
#[derive(Debug)]
pub struct CredentialCheck {
    revocations: Arc<RevocationList>,
    remote_name: String,
    fleet_name: Option<String>,
    invalid_from: SystemTime,
    checked_generation: usize,
}

impl CredentialCheck {
    pub(crate) fn new(revocations: Arc<RevocationList>, remote: ChainClaims) -> Self {
        Self {
            revocations,
            remote_name: remote.identity.name,
            fleet_name: remote.fleet_name,
            invalid_from: remote.expires_at + EXPIRY_RESOLUTION,
            checked_generation: 0,
        }
    }

    /// Costs one clock read and one atomic load, unless `revocations` has grown since the last call.
    pub fn verify_remote(&mut self) -> io::Result<()> {
        let deny =
            |error| io::Error::new(io::ErrorKind::PermissionDenied, rustls::Error::from(error));
        if SystemTime::now() >= self.invalid_from {
            return Err(deny(CertificateError::Expired));
        }
        let generation = self.revocations.get_generation();
        if generation != self.checked_generation {
            let fleet_name = self.fleet_name.as_deref();
            self.revocations.check_names(&self.remote_name, fleet_name).map_err(deny)?;
            self.checked_generation = generation;
        }
        Ok(())
    }
}
