//! Prepares a process to open many connections.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The table of file descriptors starts with room for this many, at 8 bytes each.
const INITIAL_TABLE_LENGTH: i32 = 1024;

/// Raises the limit on open files to its maximum, and enlarges the descriptor table.
///
/// Call this before the first thread starts. In a process with threads, Linux blocks the calls
/// that grow the table past 64, 128 and 256 entries for one RCU grace period each.
pub fn prepare_descriptor_table() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let result = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).and_then(|()| {
        rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), INITIAL_TABLE_LENGTH - 1)
    });
    if let Err(error) = result {
        tracing::debug!(%error, "cannot enlarge the table of open files");
    }
}
