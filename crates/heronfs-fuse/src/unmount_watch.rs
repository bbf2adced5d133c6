//! Tells an unmount, which needs every file to be closed, from an abort such as `umount -f`.
//!
//! Both end the session with the same error. An unmount also destroys the superblock, but so does
//! the last `close` on a mount that was aborted and detached.

use std::os::fd::OwnedFd;
use std::path::Path;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::io::retry_on_intr;

/// The kernel destroys the superblock just after it has ended the session.
const UNMOUNT_TIMEOUT: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// An inotify instance whose only event is `IN_UNMOUNT`, unless the user has none left.
pub(crate) struct UnmountWatch(Option<OwnedFd>);

impl UnmountWatch {
    /// The watch sends no request to the mount at `mount_point`, and does not keep it busy.
    pub(crate) fn new(mount_point: &Path) -> Self {
        let add_watch = || {
            let instance = inotify::init(CreateFlags::CLOEXEC)?;
            inotify::add_watch(&instance, mount_point, WatchFlags::DELETE_SELF)?;
            rustix::io::Result::Ok(instance)
        };
        Self(
            add_watch()
                .inspect_err(|error| tracing::warn!(%error, "cannot watch the mount point"))
                .ok(),
        )
    }

    /// Follows the end of the session, and returns whether no file is open any longer.
    pub(crate) async fn wait_for_unmount(self) -> bool {
        let Some(instance) = self.0 else { return false };
        let count_events =
            move || poll(&mut [PollFd::new(&instance, PollFlags::IN)], Some(&UNMOUNT_TIMEOUT));
        matches!(tokio::task::spawn_blocking(|| retry_on_intr(count_events)).await, Ok(Ok(1)))
    }
}
