//! Repeats on an open connection those checks of the handshake whose result can change.

use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustls::CertificateError;

use crate::revocation::RevocationList;

/// A certificate is valid through the second that its `notAfter` names (RFC 5280, 4.1.2.5).
const EXPIRY_RESOLUTION: Duration = Duration::from_secs(1);

/// Fails the I/O of an open connection once the remote credential is revoked or has expired.
#[derive(Debug)]
pub struct CredentialCheck {
    revocations: Arc<RevocationList>,
    remote_name: String,
    invalid_from: SystemTime,
    checked_name_count: usize,
}

impl CredentialCheck {
    pub(crate) fn new(
        revocations: Arc<RevocationList>,
        remote_name: String,
        expires_at: SystemTime,
    ) -> Self {
        let invalid_from = expires_at + EXPIRY_RESOLUTION;
        Self { revocations, remote_name, invalid_from, checked_name_count: 0 }
    }

    /// Costs one clock read and one atomic load, unless `revocations` has grown since the last call.
    pub fn verify_remote(&mut self) -> io::Result<()> {
        let name_count = self.revocations.count_names();
        let error = if SystemTime::now() >= self.invalid_from {
            CertificateError::Expired
        } else if name_count != self.checked_name_count
            && self.revocations.contains(&self.remote_name)
        {
            CertificateError::Revoked
        } else {
            self.checked_name_count = name_count;
            return Ok(());
        };
        Err(io::Error::new(io::ErrorKind::PermissionDenied, rustls::Error::from(error)))
    }
}
