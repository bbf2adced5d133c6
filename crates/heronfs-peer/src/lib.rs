//! The peer daemon: a sans-IO core and its socket, disk and timer driver.

mod config;

pub use config::PeerConfig;
use heronfs_proto::Contact;

/// The peer cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum PeerError {
    /// This build has no driver.
    #[error("the peer daemon is not implemented yet")]
    Unimplemented,
}

/// Runs a peer on threads of its own until SIGTERM or SIGINT, then leaves the ring and returns.
/// Calls `on_ready` with the peer's ID and advertised address once it accepts connections.
pub fn run(_config: PeerConfig, _on_ready: impl FnOnce(Contact)) -> Result<(), PeerError> {
    Err(PeerError::Unimplemented)
}
