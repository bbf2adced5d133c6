//! The peer daemon: a sans-IO core and its socket, disk and timer driver.
//!
//! [`PeerCore`] joins the ring, replica control, routing and the index, and makes every protocol
//! decision. [`run`] drives it with real sockets and disks; a simulator can drive it too.

mod config;
mod contention;
mod driver;
mod index_directory;
mod peer_core;
pub mod repair_rate;
pub mod uptime;

pub use config::PeerConfig;
pub use driver::{
    Enrollment, EnrollmentConfig, PeerError, enroll_machine, list_storage_directories, run,
    salvage_index,
};
pub use heronfs_proto::ring::MAX_ZONE_BYTES;
pub use peer_core::{
    CheckedCopies, CoreConfig, HostState, PeerCore, PeerFault, PeerInput, PeerOutput, RequestToken,
    StoredHistory,
};
