//! Binds a data directory to one cluster. The index groups of two clusters have the same keys.

use std::path::Path;

use heronfs_net::Credential;
use heronfs_proto::codec::{decode_record, encode_record};
use heronfs_store::{StoreError, read_file_if_present, write_file_atomically};

use super::PeerError;
use super::unbound_directory::check_unbound_directory;
use crate::PeerConfig;

const CLUSTER_FILE: &str = "cluster";

fn load_cluster_id(data_directory: &Path) -> Result<Option<String>, StoreError> {
    let record = read_file_if_present(&data_directory.join(CLUSTER_FILE))?;
    Ok(record.and_then(|record| decode_record(&record).ok()))
}

/// Fails if the data directory belongs to another cluster than `credential`. It changes nothing.
pub(super) fn check_cluster_id(
    config: &PeerConfig,
    credential: &Credential,
) -> Result<(), PeerError> {
    match load_cluster_id(&config.data_directory)? {
        None => check_unbound_directory(config, credential),
        Some(_) => check_stored_cluster_id(&config.data_directory, &credential.cluster_id()),
    }
}

/// Fails if `data_directory` records another cluster than `cluster_id`.
pub(super) fn check_stored_cluster_id(
    data_directory: &Path,
    cluster_id: &str,
) -> Result<(), PeerError> {
    match load_cluster_id(data_directory)? {
        Some(stored_id) if stored_id != cluster_id => Err(PeerError::InvalidSetting(format!(
            "data directory {data_directory:?} belongs to cluster {stored_id}, but the credential \
             to cluster {cluster_id}; use that cluster's credential, or an empty directory"
        ))),
        _ => Ok(()),
    }
}

/// Records `cluster_id` in a locked directory that has none. A peer runs on a read-only disk too.
pub(super) fn adopt_cluster_id(data_directory: &Path, cluster_id: &str) {
    let path = data_directory.join(CLUSTER_FILE);
    if matches!(load_cluster_id(data_directory), Ok(None))
        && let Err(error) = write_file_atomically(&path, &encode_record(&cluster_id))
    {
        tracing::warn!(%error, "cannot record the cluster of the data directory");
    }
}
