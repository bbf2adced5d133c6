//! Tells the end of a lazy unmount, at which the kernel drops the last release, from an abort.
//!
//! Both end the session with the same error, and both destroy the superblock at the last `close`. But
//! `umount -f` aborts a mount before it is detached, so only a lazy unmount is seen detached and connected.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::io::retry_on_intr;

/// The kernel destroys the superblock just after it has ended the session.
const UNMOUNT_TIMEOUT: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// None of its calls sends a request to the mount, or keeps it busy.
pub(crate) struct UnmountWatch {
    mount_point: PathBuf,
    device_number: Option<(u32, u32)>,
    /// The session's `/dev/fuse`.
    connection: OwnedFd,
    /// An inotify instance whose only event is `IN_UNMOUNT`, unless the user has none left.
    events: Option<OwnedFd>,
    is_detached: AtomicBool,
}

pub(crate) fn read_device_number(path: &Path) -> Option<(u32, u32)> {
    let attributes = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).ok()?;
    Some((attributes.stx_dev_major, attributes.stx_dev_minor))
}

impl UnmountWatch {
    pub(crate) fn new(mount_point: PathBuf, connection: BorrowedFd<'_>) -> io::Result<Self> {
        let add_watch = || {
            let instance = inotify::init(CreateFlags::CLOEXEC)?;
            inotify::add_watch(&instance, &mount_point, WatchFlags::DELETE_SELF)?;
            rustix::io::Result::Ok(instance)
        };
        Ok(Self {
            device_number: read_device_number(&mount_point),
            connection: connection.try_clone_to_owned()?,
            events: add_watch()
                .inspect_err(|error| tracing::warn!(%error, "cannot watch the mount point"))
                .ok(),
            is_detached: false.into(),
            mount_point,
        })
    }

    /// Returns whether the mount point still leads to this mount.
    pub(crate) fn is_at_mount_point(&self) -> bool {
        read_device_number(&self.mount_point) == self.device_number
    }

    /// Records whether the mount is detached and still connected.
    pub(crate) fn check_detachment(&self) {
        // Without a requested event, `poll` reports only the error of an ended connection.
        let mut connection = [PollFd::new(&self.connection, PollFlags::empty())];
        if !self.is_at_mount_point() && poll(&mut connection, Some(&Timespec::default())) == Ok(0) {
            self.is_detached.store(true, Ordering::Relaxed);
        }
    }

    /// Follows the end of the session, and returns whether the last `close` of a lazy unmount ended it.
    pub(crate) fn wait_for_lazy_unmount(&self) -> bool {
        let Some(events) = &self.events else { return false };
        let count_events =
            || poll(&mut [PollFd::new(events, PollFlags::IN)], Some(&UNMOUNT_TIMEOUT));
        self.is_detached.load(Ordering::Relaxed) && retry_on_intr(count_events) == Ok(1)
    }
}
