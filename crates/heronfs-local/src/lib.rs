//! Starts and stops a cluster of peer processes on one machine, for `dev`, `demo` and tests.
//!
//! Every method blocks. The cluster is set up through the `heronfs` command line, as an
//! administrator would do it. Its directory contains:
//!
//! | path | content |
//! |---|---|
//! | `credentials/` | The output of `heronfs init`. |
//! | `env` | `export` lines for an administrator's client. It exists while the cluster is ready. |
//! | `port` | The TCP port of every peer. Each peer has its own loopback address. |
//! | `peers/<index>/{pid,log,data/}` | The process ID, log and data directory of each peer. |

mod addresses;
mod cluster;
mod enrollment;
mod error;
mod options;
mod peer;
mod process_group;

pub use cluster::LocalCluster;
pub use error::LocalError;
pub use options::{ClusterOptions, MAX_PEER_COUNT, VOLUME};
pub use peer::LocalPeer;
