//! The block server. [`Session`], [`HolderBuffers`] and [`DiskQueue`] are sans-IO, so the daemon and the
//! simulator run the same code. `connection` and `holder_driver` drive them with sockets and tasks.

mod connection;
mod disk_queue;
mod holder;
mod holder_driver;
mod owner_load;
mod session;
#[cfg(test)]
mod tests;

pub use connection::{Backend, serve_connection};
pub use disk_queue::{DiskClass, DiskJob, DiskQueue, DiskStatus, DiskTicket};
pub use holder::{BufferId, CachedBlocks, DiskRead, HolderBuffers, HolderOutput, LoadedBlocks};
pub use holder_driver::{BlockServer, ChunkSource};
pub use owner_load::DeviceCounters;
pub use session::{BlockProvider, LimitExceeded, Reply, Session, Uplink};
