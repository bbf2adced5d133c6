//! The locations of the index database: a file, or memory with injectable faults.

mod checksummed;
mod file;
mod memory;

use std::io;

pub use file::FileStorage;
pub use memory::MemoryStorage;
use redb::{Builder, Database, DatabaseError};

/// The location of one peer's index database.
pub trait IndexStorage: Send {
    /// Returns whether the database exists. If so, the service must run from the start of the peer.
    fn exists(&self) -> bool;
    /// Opens the database with the settings of `builder`, and creates it if it does not exist.
    fn open(&self, builder: &Builder) -> Result<Database, DatabaseError>;
    /// Removes a corrupt database, which is closed.
    fn discard(&self) -> io::Result<()>;
}
