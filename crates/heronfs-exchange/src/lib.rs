//! Block exchange: the read scheduler and the server that holders and readers run.

mod block;
mod holder;
mod server;
mod tracker;

pub use holder::{BlockServer, ChunkSource, OpenChunk};
