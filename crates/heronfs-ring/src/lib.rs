//! Sans-IO ring membership and failure detection.
//!
//! [`Ring`] runs the protocol and maintains a [`View`], which is all that other components read.

mod clones;
mod detector;
mod discovery;
mod long_links;
mod output;
mod points;
mod position_choice;
mod reachability;
mod ring;
mod stability;
mod swarm;
mod view;

pub use heronfs_proto::ring::{PeerInfo, RingMessage};
pub use output::{ConnectionFailure, DownReason, RingEvent, RingOutput};
pub use position_choice::{POSITION_SURPLUS_TIMEOUT, PositionChoice, settle_positions};
pub use ring::{Ring, RingConfig};
pub use swarm::{Swarm, list_swarms};
pub use view::View;

/// The number of nearest live peers on each side that are neighbors.
pub const NEAR_NEIGHBORS_PER_SIDE: usize = 20;
/// The number of distant neighbors that serve only for routing.
pub const MAX_LONG_LINK_COUNT: usize = 8;
/// No peer with one position has more neighbors, long links included.
pub const MAX_NEIGHBOR_COUNT: usize = 2 * NEAR_NEIGHBORS_PER_SIDE + MAX_LONG_LINK_COUNT;
/// The number of nearest live peers on each side of a key that form its swarm.
pub const SWARM_PEERS_PER_SIDE: usize = 10;
/// The number of nearest live peers on each side of a key that pull copies before the others. Such a
/// copy stays in the swarm when absent peers return.
pub const PLACEMENT_PEERS_PER_SIDE: usize = 8;
/// The number of contacts in the answer to one step of a lookup.
pub const NEAREST_CONTACT_COUNT: usize = 8;

// Any two members of a swarm are neighbors.
const _: () = assert!(2 * SWARM_PEERS_PER_SIDE <= NEAR_NEIGHBORS_PER_SIDE + 1);
const _: () = assert!(PLACEMENT_PEERS_PER_SIDE <= SWARM_PEERS_PER_SIDE);
