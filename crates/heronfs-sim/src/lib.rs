//! A deterministic simulator of a heronfs cluster.
//!
//! It runs the product's `PeerCore`, `IndexService` and client procedures in virtual time, on
//! models of the network, the disks and the chunk transfers. A seed determines the whole run.
//! A violated invariant panics.

mod calls;
mod client;
mod config;
mod convergence;
mod disk;
mod event;
mod faults;
mod full_cluster;
mod history;
mod host;
mod invariants;
mod link;
mod network;
mod peer;
mod random_faults;
mod random_run;
mod simulation;

pub use client::{CachedFile, ClientIo, FileVersion, OperationHandle};
pub use config::{NetworkConditions, PeerSettings, SimulationConfig};
pub use disk::Backup;
pub use host::HostId;
pub use link::{FairShareLinks, LinkModel, Transfer};
pub use peer::RetirementStart;
pub use random_run::{RunReport, run_seed};
pub use simulation::{Counters, Simulation};
