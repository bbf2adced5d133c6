//! Chunks on disk: durable writes, verification and capacity.
//!
//! Every method blocks, and a [`Store`] can be shared between threads. A data directory contains:
//!
//! | path | content |
//! |---|---|
//! | `format` | The disk format version. |
//! | `chunks/<blob id>.<chunk index>.<length>` | The data of a chunk, then a checksummed trailer. |
//! | `chunks/<chunk file>.withdrawn` | An empty marker that keeps that file out of the inventory. |
//! | `chunks/<number>.partial` | A chunk being written, or an empty spare file for one. [`Store::open`] removes it, unless it is an intact packed chunk. |
//! | `segments.log` | Opaque metadata of each segment. |

mod chunk_file;
mod direct_write;
mod error;
mod files;
mod health;
mod inspect;
mod inventory;
mod layout;
mod metadata_log;
mod quota;
mod reader;
mod recent_hashes;
mod spare_files;
mod store;
mod writer;

pub use chunk_file::ChunkFile;
pub use error::StoreError;
pub use files::{create_private_directory, read_file_if_present, write_file_atomically};
pub use inspect::{StoredChunk, inspect};
pub use reader::BlockRead;
pub use store::{Store, StoreOptions, Usage};
pub use writer::VerifiedChunk;
