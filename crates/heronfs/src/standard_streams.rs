//! Keeps a closed standard input or output from acting as an empty one.
//!
//! Before `main`, Rust's runtime opens `/dev/null` for both directions on each closed standard
//! descriptor. `put -` would then store an empty file, and `cat` would succeed without output.

use std::os::fd::{AsRawFd, IntoRawFd};

use rustix::net::{AddressFamily, SocketType, socket};

/// The loader calls this before the runtime starts.
#[used]
#[expect(unsafe_code, reason = "only a constructor runs before the runtime")]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = reserve_closed_descriptors;

/// Makes each closed descriptor a socket without a connection. Its use fails, and unlike a file it
/// cannot be opened again as `/dev/stdin` or `/dev/stdout`.
extern "C" fn reserve_closed_descriptors() {
    // A new descriptor has the lowest free number.
    while let Ok(descriptor) = socket(AddressFamily::UNIX, SocketType::STREAM, None)
        && descriptor.as_raw_fd() <= 1
    {
        let _ = descriptor.into_raw_fd();
    }
}
