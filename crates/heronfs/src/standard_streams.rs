//! Keeps a closed standard input or output from acting as an empty one.
//!
//! Before `main`, Rust's runtime opens `/dev/null` for both directions on each closed standard
//! descriptor. `put -` would then store an empty file, and `cat` would succeed without output.

use std::os::fd::{AsRawFd, IntoRawFd};

use rustix::fs::{Mode, OFlags, open};

/// The loader calls this before the runtime starts.
#[used]
#[expect(unsafe_code, reason = "only a constructor runs before the runtime")]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = reserve_closed_descriptors;

/// Opens each closed descriptor for the wrong direction, so that its use fails with `EBADF`.
extern "C" fn reserve_closed_descriptors() {
    for (number, flags) in [(0, OFlags::WRONLY), (1, OFlags::RDONLY)] {
        // A new descriptor has the lowest free number.
        if let Ok(descriptor) = open(c"/dev/null", flags, Mode::empty())
            && descriptor.as_raw_fd() == number
        {
            let _ = descriptor.into_raw_fd();
        }
    }
}
