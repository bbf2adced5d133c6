//! Sans-IO index groups: Raft, voter replacement and recovery.
//!
//! [`IndexService`] runs every group that has a member on one peer. It has no sockets and reads no
//! clock. Storage is synchronous, through an [`IndexStorage`].

mod backend;
mod interface;
mod service;

pub use backend::{FileStorage, IndexStorage, MemoryStorage};
pub use interface::*;
pub use service::IndexService;
