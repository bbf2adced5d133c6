//! The credential that a process presents. Its certificates can be replaced while the process runs,
//! but its identity never changes.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::{ClientConfig, ServerConfig};
use tokio::task::spawn_blocking;

use crate::credential::{Credential, CredentialError};
use crate::network::Network;
use crate::tls::build_configs;
use crate::trust::TrustStore;
use crate::validity_extension::ValidityExtension;

/// The file is read at a quarter of the credential's remaining lifetime, within this range.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(10);
/// Release 0.2.0 refuses a [`ValidityExtension`], so a certificate gets one only this long before
/// it expires. That exceeds the difference between two clocks.
const EXTENSION_LEAD_TIME: Duration = Duration::from_secs(24 * 3600);

/// A certificate chain, and the TLS configurations that present it.
#[derive(Clone)]
pub(crate) struct PresentedChain {
    pub certificates: Vec<CertificateDer<'static>>,
    pub client_config: Arc<ClientConfig>,
    pub server_config: Arc<ServerConfig>,
}

/// The key of a process and its certificates.
#[derive(Clone)]
pub(crate) struct OwnCredential {
    /// The most recent credential. It can have another key than `signer`.
    pub latest: Credential,
    /// The most recent credential that has the key of this process.
    pub signer: Credential,
    signer_chain: PresentedChain,
    /// `signer_chain` with an extension by `latest`, if that has another key.
    extended_chain: Option<PresentedChain>,
}

impl OwnCredential {
    pub fn new(
        signer: Credential,
        latest: Credential,
        trust_store: &Arc<TrustStore>,
    ) -> Result<Self, CredentialError> {
        let chain = &signer.parts().chain;
        let build_chain = |extension: Option<CertificateDer<'static>>| {
            let certificates = Vec::from_iter(chain.iter().cloned().chain(extension));
            let configs = build_configs(&signer.parts().key, certificates.clone(), trust_store);
            configs.map(|(client, server)| PresentedChain {
                certificates,
                client_config: client.into(),
                server_config: server.into(),
            })
        };
        let signer_chain = build_chain(None)?;
        let extended_chain = (signer.identity() != latest.identity())
            .then(|| build_chain(Some(ValidityExtension::sign(&latest, &chain[0]))))
            .transpose()?;
        Ok(Self { latest, signer, signer_chain, extended_chain })
    }

    /// Reads the clock at each use, because an extension can become due during a suspend.
    pub fn select_chain(&self) -> &PresentedChain {
        let is_due = || self.signer.expires_at() < SystemTime::now() + EXTENSION_LEAD_TIME;
        self.extended_chain.as_ref().filter(|_| is_due()).unwrap_or(&self.signer_chain)
    }
}

impl Network {
    /// Makes new connections valid for as long as `replacement` is, and returns whether that is a new
    /// credential. It must be valid, and have the cluster, the role and the name of the current one.
    pub fn replace_credential(&self, replacement: &Credential) -> Result<bool, CredentialError> {
        let OwnCredential { latest, signer, .. } = self.own_credential().read().clone();
        let refuse = |cause: String| Err(CredentialError::UnfitReplacement(cause));
        if replacement.cluster_id() != latest.cluster_id() {
            return refuse("it belongs to another cluster".to_owned());
        }
        let (role, name) = (replacement.role(), replacement.name());
        if (role, name) != (latest.role(), latest.name()) {
            return refuse(format!(
                "it has role {role:?} and name {name:?}, which needs a restart"
            ));
        }
        let replacement = match replacement.is_fleet() {
            true => replacement.certify_key_of(&signer)?,
            false => replacement.clone(),
        };
        let has_own_key = replacement.identity() == signer.identity();
        let signer = if has_own_key { replacement.clone() } else { signer };
        let new_chain = &replacement.parts().chain;
        if *new_chain == latest.parts().chain {
            return Ok(false);
        }
        let trust_store = self.trust_store();
        if let Err(error) =
            trust_store.verify_chain(&new_chain[0], &new_chain[1..], UnixTime::now())
        {
            return refuse(format!("its certificate is not valid: {error}"));
        }
        *self.own_credential().write() = OwnCredential::new(signer, replacement, trust_store)?;
        Ok(true)
    }

    /// Applies each new content of the file that the credential was loaded from, until the future
    /// is dropped. While the file is missing or unfit, the current credential stays in use.
    pub async fn follow_credential_file(self) {
        let Some(path) = self.credential().source_path().map(Path::to_owned) else { return };
        let mut reported_cause = None;
        loop {
            let remaining = self.credential().expires_at().duration_since(SystemTime::now());
            let interval = remaining.unwrap_or_default() / 4;
            tokio::time::sleep(interval.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
            let (network, source_path) = (self.clone(), path.clone());
            let reload = move || network.reload_credential(&source_path);
            let Ok(result) = spawn_blocking(reload).await else { return };
            let cause = result.err().map(|error| error.to_string());
            if let Some(cause) = cause.as_ref().filter(|_| cause != reported_cause) {
                tracing::warn!(path = %path.display(), cause, "keeping the current credential");
            }
            reported_cause = cause;
        }
    }

    fn reload_credential(&self, path: &Path) -> Result<(), CredentialError> {
        // A pipe, as from a secret store, can be read only once.
        if path.is_file() && self.replace_credential(&Credential::load(path)?)? {
            let expires = self.credential().format_expiry_date();
            tracing::info!(path = %path.display(), expires, "using the replaced credential");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::Role;

    use super::*;

    /// No timer runs during a suspend, so none may be needed before the first request after it.
    #[test]
    fn extension_is_presented_when_it_is_due_without_a_reload() {
        const MARGIN: Duration = Duration::from_secs(2);
        let admin = crate::create_cluster(Default::default()).unwrap().admin;
        let first = admin.issue_with_validity(Role::User, "user", EXTENSION_LEAD_TIME + MARGIN);
        let network = Network::new(&first.unwrap()).unwrap();
        let replacement = admin.issue(Role::User, "user").unwrap();
        network.replace_credential(&replacement).unwrap();
        std::thread::sleep(MARGIN);
        let (signer, ()) = network.verify_statement("test", &network.sign("test", &())).unwrap();
        assert_eq!(signer.expires_at, replacement.expires_at());
    }
}
