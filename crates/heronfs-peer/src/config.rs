//! The settings of one peer process.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

/// The settings of one peer process.
#[derive(Clone, Debug)]
pub struct PeerConfig {
    /// The fleet credential. If it is absent or has another role, the peer must be enrolled.
    pub credential_path: Option<PathBuf>,
    /// Holds the identity, the chunks and the index. It is created if it does not exist.
    pub data_directory: PathBuf,
    /// Whether a data directory that has data but records no cluster joins that of the credential
    /// while no root index answers.
    pub adopts_data_directory: bool,
    /// Further directories for chunks, usually one on each other disk. Together they are one peer.
    pub storage_directories: Vec<PathBuf>,
    /// The address to bind. Port 0 selects a free port.
    pub listen_address: SocketAddr,
    /// The `HOST:PORT` that other hosts connect to. By default it is the bound address or, if that
    /// is unspecified, the source address of the route to the ring. It is re-evaluated periodically.
    pub advertised_address: Option<String>,
    /// The `HOST:PORT` of each seed. Names are resolved periodically.
    pub seeds: Vec<String>,
    /// The failure domain, such as a building; empty for none.
    pub zone: String,
    /// The host stays on during nights, weekends and holidays, unless its history shows otherwise.
    pub is_always_on: bool,
    /// The largest number of bytes in chunks, on all disks. The default is half of each file system.
    pub capacity_bytes: Option<u64>,
    /// The free space that the peer leaves to the owner of each disk. The default is 5% of the
    /// file system, at most 10 GiB.
    pub reserve_bytes: Option<u64>,
    /// The most disk space for the host's cache; 0 turns it off. The default is a tenth of the file
    /// system and at most 50 GiB, or 0 for a peer on loopback.
    pub cache_size: Option<u64>,
    /// Whether the cache serves other hosts.
    pub is_sharing: bool,
    /// The largest rate of chunk traffic in each direction, in bytes per second.
    pub bandwidth_limit: Option<u64>,
    /// The address of the Prometheus endpoint, `/metrics`.
    pub metrics_address: Option<SocketAddr>,
    /// The longest time between SIGTERM and exit.
    pub leave_timeout: Duration,
    /// A segment that stays below its target copy count for this long is refilled.
    pub absence_timeout: Duration,
    /// The background scrub re-hashes each chunk once in this period.
    pub scrub_period: Duration,
}

impl PeerConfig {
    /// Returns the default settings, with no seeds.
    pub fn new(
        credential_path: impl Into<Option<PathBuf>>,
        data_directory: PathBuf,
        listen_address: SocketAddr,
    ) -> Self {
        const HOUR: Duration = Duration::from_secs(3600);
        Self {
            credential_path: credential_path.into(),
            data_directory,
            adopts_data_directory: false,
            storage_directories: Vec::new(),
            listen_address,
            advertised_address: None,
            seeds: Vec::new(),
            zone: String::new(),
            is_always_on: false,
            capacity_bytes: None,
            reserve_bytes: None,
            cache_size: None,
            is_sharing: true,
            bandwidth_limit: None,
            metrics_address: None,
            leave_timeout: Duration::from_secs(25),
            absence_timeout: 72 * HOUR,
            scrub_period: 14 * 24 * HOUR,
        }
    }
}
