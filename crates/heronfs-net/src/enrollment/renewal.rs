//! Keeps the certificate of an enrolled machine valid. No wall clock decides when it is renewed.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use heronfs_proto::{BootTime, Revocations};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{Applicant, EnrollmentError, IssuedCredential};
use crate::network::Network;

/// A certificate is renewed at least this often, so that a machine soon moves to a new fleet
/// credential, and can be off for nearly a whole lifetime without an expiry.
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// The delay after a failure doubles through this range.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);
/// The delay before the next attempt while the certificate is invalid, or other peers refuse it.
const MAX_URGENT_RETRY_DELAY: Duration = Duration::from_secs(10);
/// Timers do not count suspend, so the clock is read at this interval.
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// Returns a time from half of `delay` to all of it, so that machines do not act together.
fn add_jitter(delay: Duration) -> Duration {
    let share = f64::from(getrandom::u32().unwrap_or(0)) / f64::from(u32::MAX);
    delay.mul_f64((1.0 + share) / 2.0)
}

impl Network {
    /// Renews the certificate of this machine now, then periodically and whenever a peer refuses it,
    /// and stores it in `data_directory`. `list_seeds` returns the hosts to ask. If the machine is
    /// revoked, this adds it to the revocation list and returns. It returns at once for other roles.
    pub async fn renew_certificates<F: Future<Output = Vec<SocketAddr>>>(
        self,
        data_directory: PathBuf,
        list_seeds: impl Fn() -> F,
    ) {
        let mut retry_delay = MIN_RETRY_DELAY;
        while self.credential().machine_claims().is_some() {
            let seeds = list_seeds().await;
            let delay = match self.renew_certificate(&data_directory, &seeds).await {
                Ok(lifetime) => {
                    retry_delay = MIN_RETRY_DELAY;
                    (lifetime / 3).clamp(MIN_RETRY_DELAY, MAX_RENEWAL_INTERVAL)
                }
                Err(EnrollmentError::Revoked(name)) => {
                    self.add_revocations(Revocations::from_names([name]));
                    return;
                }
                Err(error) => {
                    if retry_delay != MAX_RETRY_DELAY {
                        tracing::warn!(%error, "cannot renew this machine's certificate; retrying");
                    }
                    retry_delay = (2 * retry_delay).min(MAX_RETRY_DELAY);
                    retry_delay
                }
            };
            let renew_at = BootTime::now() + add_jitter(delay);
            sleep(add_jitter(delay.min(MAX_URGENT_RETRY_DELAY))).await;
            while let remaining = renew_at - BootTime::now()
                && !remaining.is_zero()
                && self.is_own_certificate_valid()
            {
                let wait = remaining.min(CLOCK_CHECK_INTERVAL);
                if timeout(wait, self.renewal_request().notified()).await.is_ok() {
                    break;
                }
            }
        }
    }

    /// Returns the lifetime of the issued certificate.
    async fn renew_certificate(
        &self,
        data_directory: &Path,
        seeds: &[SocketAddr],
    ) -> Result<Duration, EnrollmentError> {
        let IssuedCredential { credential, lifetime } =
            Applicant::for_renewal(self).request_certificate(seeds).await?;
        // A provisional certificate must not replace one that lasts longer.
        let is_provisional = (credential.machine_claims())
            .is_some_and(|claims| lifetime < claims.terms.certificate_lifetime);
        if is_provisional
            && credential.expires_at() < self.credential().expires_at()
            && self.is_own_certificate_valid()
        {
            return Ok(lifetime.min(MAX_RETRY_DELAY));
        }
        let result = self.replace_credential(&credential);
        result.map_err(|error| EnrollmentError::Refused(error.to_string()))?;
        tracing::info!(expires = credential.format_expiry_date(), "renewed the certificate");
        let directory = data_directory.to_owned();
        let store_certificate = move || credential.store_machine_certificate(&directory);
        if let Ok(Err(error)) = spawn_blocking(store_certificate).await {
            tracing::warn!(%error, "the certificate is in use, and is renewed again at a restart");
        }
        Ok(if is_provisional { lifetime.min(MAX_RETRY_DELAY) } else { lifetime })
    }

    fn is_own_certificate_valid(&self) -> bool {
        let credential = self.credential();
        credential.expires_at().elapsed().is_err()
            && !credential.fleet_name().is_some_and(|name| self.is_revoked(name))
    }
}
