//! Keeps a release from running in a cluster that is finalized at a level above its own.

use std::path::{Path, PathBuf};

use heronfs_net::Network;
use heronfs_proto::FeatureLevel;
use heronfs_proto::codec::{decode_record, encode_record};
use heronfs_store::{read_file_if_present, write_file_atomically};

use super::PeerError;

const FEATURE_LEVEL_FILE: &str = "feature-level";

fn check_support(level: FeatureLevel) -> Result<FeatureLevel, PeerError> {
    if level > FeatureLevel::MAX { Err(PeerError::ReleaseTooOld(level)) } else { Ok(level) }
}

/// Returns the level stored in `data_directory`. Neighbors restore a missing or damaged one.
pub(super) fn load_feature_level(data_directory: &Path) -> Result<FeatureLevel, PeerError> {
    let record =
        read_file_if_present(&data_directory.join(FEATURE_LEVEL_FILE))?.unwrap_or_default();
    check_support(decode_record(&record).unwrap_or(FeatureLevel::MIN))
}

/// Stores each level that `network` learns, until it learns one that this release does not support.
pub(super) async fn store_feature_levels(network: Network, data_directory: PathBuf) -> PeerError {
    let mut levels = network.watch_feature_level();
    let mut result = load_feature_level(&data_directory);
    loop {
        let stored_level = match result {
            Ok(level) => level,
            Err(error) => return error,
        };
        let raised = levels.wait_for(|level| *level > stored_level).await.map(|level| *level);
        result = check_support(raised.expect("`network` owns the sender"));
        if let Ok(level) = result {
            tracing::info!(%level, "the cluster has a new feature level");
            let path = data_directory.join(FEATURE_LEVEL_FILE);
            let write_file = move || write_file_atomically(&path, &encode_record(&level));
            if let Ok(Err(error)) = tokio::task::spawn_blocking(write_file).await {
                tracing::warn!(%error, "cannot store the feature level");
            }
        }
    }
}
