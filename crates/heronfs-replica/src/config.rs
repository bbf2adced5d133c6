//! The settings of replica control.

use std::time::Duration;

use heronfs_proto::ClusterParameters;

/// The settings of replica control. Start from [`ReplicaConfig::new`].
#[derive(Clone, Debug)]
pub struct ReplicaConfig {
    /// The chunk size and the target copy count.
    pub parameters: ClusterParameters,
    /// A segment that stays below its target copy count for this long is refilled.
    pub absence_timeout: Duration,
    /// The wall-clock time of the start, in seconds since 1970. It only lets `absence_timeout`
    /// span restarts, so an error delays or advances a refill and has no other effect.
    pub start_unix_seconds: u64,
    /// The seed of every random choice. It must differ between starts.
    pub random_seed: u64,
}

impl ReplicaConfig {
    /// Returns the default settings.
    pub fn new(parameters: ClusterParameters, start_unix_seconds: u64, random_seed: u64) -> Self {
        let absence_timeout = Duration::from_secs(72 * 3600);
        Self { parameters, absence_timeout, start_unix_seconds, random_seed }
    }
}
