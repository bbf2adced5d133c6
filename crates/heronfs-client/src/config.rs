//! The settings of a client.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

/// The default of [`ClientConfig::timeout`].
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);

/// Whether a reader serves the blocks that it has verified to other readers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sharing {
    /// It does not listen.
    Disabled,
    /// It listens on this address, or on an ephemeral port of every interface.
    Enabled(Option<SocketAddr>),
}

/// The settings of a [`crate::Client`].
#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// Addresses of peers. One live peer among them suffices.
    pub seeds: Vec<SocketAddr>,
    /// The zone of this host; empty if it has none.
    pub zone: String,
    /// The directory for the spool files of a mount, and for its cache on a host without a peer.
    pub cache_directory: Option<PathBuf>,
    /// The size of a cache that [`crate::Client::open_private_cache`] opens. With 0, reads do not
    /// use the cache of the peer on this host either.
    pub cache_size: Option<u64>,
    /// Whether reads share blocks.
    pub sharing: Sharing,
    /// An operation fails as unavailable after this long without progress.
    pub timeout: Duration,
}

impl ClientConfig {
    /// Returns the default settings with `seeds`.
    pub fn new(seeds: Vec<SocketAddr>) -> Self {
        Self {
            seeds,
            zone: String::new(),
            cache_directory: None,
            cache_size: None,
            sharing: Sharing::Enabled(None),
            timeout: DEFAULT_TIMEOUT,
        }
    }
}
