//! The host cache: verified blocks on disk, shared by the processes of a host.
//!
//! A [`HostCache`] runs in the peer, or in a mount on a host without one. It fetches what it lacks
//! with one `Exchange`, so concurrent misses are one fetch and the host's reads share one window.
//! A client's [`CachedExchange`] reads from it over a Unix socket and verifies every block again.
//! If that fails in any way, the client continues with its own `Exchange`.

mod client;
mod extent;
mod protocol;
mod record;
mod server;
mod shared_records;

pub use client::{CacheError, CachedEvent, CachedExchange, CachedStream, Cipher, SourceStatistics};
pub use protocol::CacheStatus;
pub use server::{CacheConfig, DiskAccess, Host, HostCache, Requester};
