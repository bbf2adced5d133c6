//! A deterministic simulator of a heronfs cluster.
//!
//! It runs the product's `PeerCore`, `IndexService`, block server, read scheduler and client
//! procedures in virtual time, on models of the network and the disks. A seed determines the whole
//! run. A violated invariant panics.

mod bad_holders;
mod byzantine;
mod calls;
pub mod campus;
mod client;
mod config;
mod content;
mod convergence;
pub mod data_plane;
mod disk;
mod event;
mod faults;
mod forced_recovery;
mod full_cluster;
mod history;
mod host;
mod invariants;
mod large_peers;
mod lease_run;
mod lost_log_run;
mod network;
mod peer;
mod random_faults;
mod random_run;
mod roles;
mod simulation;
mod timeouts;

pub use byzantine::Forgery;
pub use client::{CachedFile, ClientIo, FileVersion, OperationHandle, SharedLeases};
pub use config::{NetworkConditions, PeerRole, PeerSettings, SimulationConfig};
pub use disk::Backup;
pub use host::HostId;
pub use lease_run::{run_lease_seed, run_reservation_seed};
pub use lost_log_run::run_lost_log_seed;
pub use peer::RetirementStart;
pub use random_run::{
    RunReport, run_seed, run_seed_with_bad_holders, run_seed_with_byzantine_peer,
    run_seed_with_large_peers, run_seed_with_packs, run_seed_with_roles, run_seed_with_stripes,
};
pub use roles::IndexPeerLoad;
pub use simulation::{Counters, Simulation};
