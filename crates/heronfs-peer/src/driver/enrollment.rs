//! Enrolls a data directory, and selects the credential with which its peer runs.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use heronfs_net::{Applicant, Credential, EnrollmentError, IDENTITY_FILE_NAME, Network, Token};
use heronfs_proto::enrollment::MachineProfile;
use heronfs_store::create_private_directory;
use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_gid, set_thread_groups, set_thread_uid};
use tokio::runtime::Builder;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::PeerError;
use super::cluster_file::check_stored_cluster_id;
use super::history_files::reset_history;
use super::host::resolve_seeds;
use super::startup::INDEX_FILE;
use crate::PeerConfig;

/// The delay between two attempts doubles through this range.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3);

/// The settings of [`enroll_machine`].
#[derive(Debug)]
pub struct EnrollmentConfig {
    /// The directory of the peer, which may be running.
    pub data_directory: PathBuf,
    /// `HOST:PORT` of peers. One must have a fleet credential.
    pub seeds: Vec<String>,
    /// The token.
    pub token: Token,
    /// The name, the host and the zone to record.
    pub profile: MachineProfile,
    /// The time after which an unavailable cluster is an error.
    pub timeout: Duration,
}

/// The result of [`enroll_machine`].
#[derive(Debug)]
pub struct Enrollment {
    /// The machine's credential.
    pub credential: Credential,
    /// Whether the directory had no certificate for this machine before.
    pub is_new: bool,
    /// Whether the peer is or was a voter, and so may have roles to hand over.
    pub has_index_database: bool,
}

/// Obtains a certificate for the key in the data directory, and stores it there. The directory and
/// the key are created if necessary. A machine that is enrolled spends no use of the token, and keeps
/// its certificate while the cluster is unavailable. Must not be called inside an async runtime.
pub fn enroll_machine(config: &EnrollmentConfig) -> Result<Enrollment, PeerError> {
    let enroll_as_owner = || {
        adopt_directory_owner(&config.data_directory).map_err(PeerError::Runtime)?;
        enroll_directory(config)
    };
    let result = std::thread::scope(|scope| scope.spawn(enroll_as_owner).join());
    result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Makes a thread of root act as the owner of `directory`, so that the peer can read the new files,
/// and a link that the peer's user has planted gains nothing.
fn adopt_directory_owner(directory: &Path) -> std::io::Result<()> {
    if let Ok(metadata) = directory.metadata()
        && geteuid().is_root()
        && metadata.uid() != 0
    {
        set_thread_groups(&[])?;
        set_thread_gid(Gid::from_raw(metadata.gid()))?;
        set_thread_uid(Uid::from_raw(metadata.uid()))?;
    }
    Ok(())
}

fn enroll_directory(config: &EnrollmentConfig) -> Result<Enrollment, PeerError> {
    let (directory, cluster_id) = (&config.data_directory, config.token.get_cluster_id());
    check_stored_cluster_id(directory, &cluster_id)?;
    let has_identity = directory.join(IDENTITY_FILE_NAME).try_exists().unwrap_or(true);
    let earlier = Credential::load_machine(directory).ok().flatten();
    let earlier = earlier.filter(|credential| credential.cluster_id() == cluster_id);
    create_private_directory(directory)?;
    prepare_identity(directory)?;
    let applicant = Applicant::with_token(directory, &config.token, config.profile.clone())?;
    let runtime = Builder::new_current_thread().enable_all().build().map_err(PeerError::Runtime)?;
    let result = runtime.block_on(async {
        if has_identity && earlier.is_none() {
            refuse_seed(&applicant, config).await?;
        }
        request_with_retries(&applicant, config).await
    });
    // A name server that does not answer must not delay the exit.
    runtime.shutdown_background();
    let has_index_database = directory.join(INDEX_FILE).exists();
    match (result, earlier) {
        (Ok(credential), earlier) => {
            credential.store_machine_certificate(directory)?;
            let is_new = earlier.is_none_or(|earlier| earlier.name() != credential.name());
            Ok(Enrollment { credential, is_new, has_index_database })
        }
        (Err(EnrollmentError::Unavailable(cause)), Some(credential)) => {
            tracing::warn!(cause, "cannot confirm the enrollment of this machine");
            Ok(Enrollment { credential, is_new: false, has_index_database })
        }
        (Err(error), _) => Err(error.into()),
    }
}

/// A command that is run on every machine of a cluster thus leaves it index peers.
async fn refuse_seed(
    applicant: &Applicant,
    config: &EnrollmentConfig,
) -> Result<(), EnrollmentError> {
    let find_address =
        async { applicant.find_own_address(&resolve_seed_names(&config.seeds).await).await };
    match timeout(config.timeout, find_address).await {
        Ok(Some(address)) => Err(EnrollmentError::Refused(format!(
            "this peer is the seed {address}, and a seed must stay an index peer; remove it from \
             `seeds` before you enroll it"
        ))),
        _ => Ok(()),
    }
}

async fn request_with_retries(
    applicant: &Applicant,
    config: &EnrollmentConfig,
) -> Result<Credential, EnrollmentError> {
    let mut cause = "no seed answered".to_owned();
    let repeat_request = async {
        let mut delay = MIN_RETRY_DELAY;
        loop {
            match applicant.request_certificate(&resolve_seed_names(&config.seeds).await).await {
                Err(EnrollmentError::Unavailable(last_cause)) => cause = last_cause,
                result => return result.map(|issued| issued.credential),
            }
            sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
            delay = (2 * delay).min(MAX_RETRY_DELAY);
        }
    };
    timeout(config.timeout, repeat_request).await.unwrap_or_else(|_| {
        Err(EnrollmentError::Unavailable(format!(
            "no seed with peer.pem issued a certificate; a repeat spends no further use of the \
             token ({cause})"
        )))
    })
}

async fn resolve_seed_names(seeds: &[String]) -> Vec<std::net::SocketAddr> {
    let seeds = seeds.to_vec();
    spawn_blocking(move || resolve_seeds(&seeds, false)).await.unwrap_or_default()
}

/// Must precede the creation of the identity file.
pub(super) fn prepare_identity(directory: &Path) -> Result<(), PeerError> {
    if heronfs_store::read_file_if_present(&directory.join(IDENTITY_FILE_NAME))?.is_none() {
        reset_history(directory)?;
    }
    Ok(())
}

/// Returns the configured credential if that is a fleet's, and otherwise the machine's own. The
/// configuration of a host also names the credential of its clients, which need not exist.
pub(super) fn load_peer_credential(config: &PeerConfig) -> Result<Credential, PeerError> {
    let configured = config.credential_path.as_ref().map(Credential::load);
    if let Some(Ok(credential)) = &configured
        && credential.is_fleet()
    {
        return Ok(credential.clone());
    }
    match (Credential::load_machine(&config.data_directory)?, configured) {
        (Some(machine), _) => Ok(machine),
        (None, Some(result)) => Err(heronfs_net::CredentialError::NotFleet(result?.role()).into()),
        (None, None) => Err(PeerError::InvalidSetting(format!(
            "data directory {:?} is not enrolled; run `heronfs enroll`, or pass --credential or set \
             HERONFS_CREDENTIAL",
            config.data_directory
        ))),
    }
}

/// Renews the certificate of an enrolled machine for as long as its peer runs.
pub(super) fn renew_certificates(
    network: Network,
    config: &PeerConfig,
) -> impl Future<Output = ()> + use<> {
    let (seeds, directory) = (config.seeds.clone(), config.data_directory.clone());
    async move { network.renew_certificates(directory, || resolve_seed_names(&seeds)).await }
}
