//! The settings of a local cluster.

use std::path::PathBuf;
use std::time::Duration;

use heronfs_proto::ClusterParameters;

/// The volume that every local cluster has.
pub const VOLUME: &str = "data";
/// The peers' addresses are in one /16 network.
pub const MAX_PEER_COUNT: usize = 65_000;

/// The settings of a [`crate::LocalCluster`].
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `heronfs` binary.
    pub program: PathBuf,
    /// The cluster's directory. An existing cluster in it is reopened.
    pub directory: PathBuf,
    /// The number of peers, at least 3. A reopened cluster keeps its peers if it has more.
    pub peer_count: usize,
    /// The parameters of a new cluster. A reopened cluster keeps its own.
    pub parameters: ClusterParameters,
    /// Peers are assigned to this many zones in turn; 0 for no zones.
    pub zone_count: usize,
    /// Additional arguments of `heronfs peer`.
    pub peer_arguments: Vec<String>,
    /// Peer `i` runs with this group ID plus `i`, which packet filters can match. Needs root.
    pub first_group_id: Option<u32>,
    /// If it is set, only the index peers keep the fleet credential once the index is founded. The
    /// others are enrolled as storage peers, with certificates of this lifetime.
    pub certificate_lifetime: Option<Duration>,
    /// With `certificate_lifetime`: the index peers are the 5 seeds, and further ones up to this number.
    pub index_peer_count: usize,
}

impl ClusterOptions {
    /// Returns the default settings for `peer_count` peers.
    pub fn new(program: PathBuf, directory: PathBuf, peer_count: usize) -> Self {
        let parameters = ClusterParameters::default();
        Self {
            program,
            directory,
            peer_count,
            parameters,
            zone_count: 0,
            peer_arguments: vec![],
            first_group_id: None,
            certificate_lifetime: None,
            index_peer_count: 0,
        }
    }
}
