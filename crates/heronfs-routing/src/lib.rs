//! Sans-IO hedged lookups and index calls, shared by clients and peers.
//!
//! A [`Lookup`] finds the peers responsible for a ring key. An [`IndexCall`] finds the voters of an
//! index group and delivers one request to any of them. Both implement [`Procedure`], so one
//! driver runs either, and both learn from and write to a shared [`Router`]. A peer forwards a
//! client's lookup with a [`Relay`].

mod answers;
mod group;
mod hedging;
mod index_call;
mod lookup;
mod placed_peers;
mod procedure;
mod relay;
mod router;
#[cfg(feature = "testing")]
pub mod testing;
mod voter_choice;

pub use group::Group;
pub use hedging::ConnectionState;
pub use index_call::IndexCall;
pub use lookup::{EVERY_SEED_RETRY_COUNT, Lookup, select_part_holders};
pub use procedure::{CallId, CallSet, Output, PendingCall, Procedure, RoutingError};
pub use relay::{Relay, RelayMode};
pub use router::Router;
