//! Keeps the mount busy while a mapping's stores can still be in the kernel's queue.
//!
//! Before Linux 6.16, `munmap` and an exit only queue the writebacks of a mapping. Neither those nor the
//! release keep the mount busy, so an unmount would abort them. The daemon therefore has a descriptor of
//! the mount point, a **pin**, from the `open` of each handle that can have such a mapping to its release.

use std::collections::HashMap;
use std::os::fd::OwnedFd;
use std::sync::{Arc, LazyLock, Weak};

use parking_lot::Mutex;
use procfs::KernelVersion;

use super::FileSystem;
use crate::inode::Inode;

static HAS_ASYNCHRONOUS_UNMAP: LazyLock<bool> = LazyLock::new(|| {
    !KernelVersion::current().is_ok_and(|version| version >= KernelVersion::new(6, 16, 0))
});

struct PinnedHandle {
    /// `None` after an exit, or if no path has led to the mount.
    pin: Option<Arc<OwnedFd>>,
    /// A process has closed a descriptor and continued, so a mapping may outlast them all.
    has_live_closer: bool,
}

#[derive(Default)]
pub(super) struct MappingPins {
    handles: Mutex<HashMap<u64, PinnedHandle>>,
    shared_pin: Mutex<Weak<OwnedFd>>,
}

impl FileSystem {
    /// Precedes the reply to the `open` of `handle_id`, which permits a writable shared mapping.
    pub(super) fn pin_mount(&self, handle_id: u64) {
        if *HAS_ASYNCHRONOUS_UNMAP {
            let handle = PinnedHandle { pin: self.acquire_pin(), has_live_closer: false };
            self.mapping_pins.handles.lock().insert(handle_id, handle);
        }
    }

    fn acquire_pin(&self) -> Option<Arc<OwnedFd>> {
        let mut shared_pin = self.mapping_pins.shared_pin.lock();
        let pin = match shared_pin.upgrade() {
            Some(pin) => pin,
            None => Arc::new(self.unmount_watch.get()?.open_mount_point()?),
        };
        *shared_pin = Arc::downgrade(&pin);
        Some(pin)
    }

    /// Precedes the reply to a `close` of `handle_id` by `thread_id`. An exit unmaps first, and its flush
    /// waits for the writebacks. If only exits close the handle, it needs no pin, and the unmount after
    /// a job does not race with the release.
    pub(super) fn update_pin_at_close(&self, handle_id: u64, thread_id: u32) {
        let handles = &self.mapping_pins.handles;
        let has_live_closer = || handles.lock().get(&handle_id).map(|it| it.has_live_closer);
        if !*HAS_ASYNCHRONOUS_UNMAP || has_live_closer() != Some(false) {
            return;
        }
        let is_exiting = self.processes.is_exiting(thread_id) == Some(true);
        let pin = if is_exiting { None } else { self.acquire_pin() };
        let mut handles = handles.lock();
        let handle = handles.get_mut(&handle_id).filter(|handle| !handle.has_live_closer);
        let old_handle = handle
            .map(|it| std::mem::replace(it, PinnedHandle { pin, has_live_closer: !is_exiting }));
        drop(handles);
        drop(old_handle);
    }

    /// Follows the release of `handle_id`, which the kernel sends after its last writeback.
    pub(super) fn unpin_mount(&self, handle_id: u64) {
        if *HAS_ASYNCHRONOUS_UNMAP {
            let handle = self.mapping_pins.handles.lock().remove(&handle_id);
            // The last pin ends a lazy unmount, which drops the releases that are still queued.
            self.check_detachment();
            drop(handle);
        }
    }

    /// Returns whether the end of the mount may have aborted writebacks of `inode`.
    pub(super) fn may_have_lost_stores(&self, inode: &Inode) -> bool {
        let handles = self.mapping_pins.handles.lock();
        let state = inode.lock_state();
        state.may_have_dirty_pages()
            && !state.is_unlinked()
            && state.iter_handles().any(|(id, _)| {
                handles.get(&id).is_some_and(|it| it.has_live_closer && it.pin.is_none())
            })
    }
}
