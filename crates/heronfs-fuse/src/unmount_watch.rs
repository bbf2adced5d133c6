//! Tells the end of a lazy unmount, at which the kernel drops the last release, from an abort.
//!
//! Both end the session with the same error, and both destroy the superblock at the last `close`. But
//! `umount -f` aborts a mount before it is detached, so only a lazy unmount is seen detached and connected.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, open, statx};
use rustix::io::retry_on_intr;

use crate::mount_point::{read_device_number, search_mount_point};

/// The kernel destroys the superblock just after it has ended the session.
const UNMOUNT_TIMEOUT: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// None of its calls sends a request to the mount. Only [`Self::open_mount_point`] keeps it busy.
pub(crate) struct UnmountWatch {
    /// The last path that has led to the mount.
    mount_point: Mutex<PathBuf>,
    device_number: Option<(u32, u32)>,
    /// The session's `/dev/fuse`.
    connection: OwnedFd,
    /// An inotify instance whose only event is `IN_UNMOUNT`, unless the user has none left.
    events: Option<OwnedFd>,
    is_detached: AtomicBool,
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
            mount_point: mount_point.into(),
        })
    }

    pub(crate) fn device_number(&self) -> Option<(u32, u32)> {
        self.device_number
    }

    /// Returns a path that leads to this mount now, unless it is detached or covered.
    pub(crate) fn find_mount_point(&self) -> Option<PathBuf> {
        let known_path = self.mount_point.lock().clone();
        if read_device_number(&known_path) == self.device_number {
            return Some(known_path);
        }
        search_mount_point(self.device_number?).inspect(|it| self.mount_point.lock().clone_from(it))
    }

    /// Returns a descriptor that keeps the mount busy, unless no path leads to it.
    pub(crate) fn open_mount_point(&self) -> Option<OwnedFd> {
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        let descriptor = open(self.find_mount_point()?, flags, Mode::empty()).ok()?;
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let attributes = statx(&descriptor, "", flags, StatxFlags::empty()).ok()?;
        let device_number = (attributes.stx_dev_major, attributes.stx_dev_minor);
        (Some(device_number) == self.device_number).then_some(descriptor)
    }

    /// Records whether the mount is detached and still connected.
    pub(crate) fn check_detachment(&self) {
        // Without a requested event, `poll` reports only the error of an ended connection.
        let mut connection = [PollFd::new(&self.connection, PollFlags::empty())];
        if self.find_mount_point().is_none()
            && poll(&mut connection, Some(&Timespec::default())) == Ok(0)
        {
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
