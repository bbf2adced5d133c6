//! The part of the upload window that chunks may hold while they wait for further input.
//!
//! The upload window can shrink meanwhile. So all backlogs together fit beside the reserve of its
//! smallest size, and paused writers block no other upload.

use std::sync::Arc;

use futures::FutureExt;
use heronfs_transfer::{UPLOAD_WINDOW_BYTES, Window, WindowPermit};

use super::chunk_sender::RESERVED_WINDOW_BYTES;

pub(super) struct BacklogWindow(Arc<Window>);

/// The share of a chunk in the upload window, while it is in a backlog.
pub(super) struct BacklogPermit {
    pub upload: WindowPermit,
    _backlog: WindowPermit,
}

impl Default for BacklogWindow {
    fn default() -> Self {
        Self(Window::new(UPLOAD_WINDOW_BYTES - RESERVED_WINDOW_BYTES))
    }
}

impl BacklogWindow {
    /// Returns `byte_count` bytes of `upload_window`, if a backlog may have them now.
    pub fn try_acquire_bytes(
        &self,
        upload_window: &Arc<Window>,
        byte_count: usize,
    ) -> Option<BacklogPermit> {
        if upload_window.get_available_bytes() < RESERVED_WINDOW_BYTES + byte_count {
            return None;
        }
        let _backlog = self.0.acquire_bytes(byte_count).now_or_never()?;
        let upload = upload_window.acquire_bytes(byte_count).now_or_never()?;
        Some(BacklogPermit { upload, _backlog })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlogs_leave_the_reserve_of_a_window_that_shrinks() {
        let (backlogs, window) = (BacklogWindow::default(), Window::new(4 * UPLOAD_WINDOW_BYTES));
        let acquire_chunk = || backlogs.try_acquire_bytes(&window, 4 << 20);
        let permits = Vec::from_iter(std::iter::from_fn(acquire_chunk));
        window.set_size(UPLOAD_WINDOW_BYTES);
        assert_eq!((permits.len(), window.get_available_bytes()), (8, RESERVED_WINDOW_BYTES));

        let sent_permits = Vec::from_iter(permits.into_iter().map(|permit| permit.upload));
        assert!(acquire_chunk().is_none());
        window.set_size(2 * UPLOAD_WINDOW_BYTES);
        assert!(acquire_chunk().is_some(), "{} sent chunks hold the backlog", sent_permits.len());
    }
}
