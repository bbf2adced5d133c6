//! The counters from which a front end renders progress.

use std::sync::atomic::{AtomicU64, Ordering};

/// The totals of one [`crate::Client`] since its creation. Two snapshots give a rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProgressSnapshot {
    /// The bytes in chunks that at least 3 holders have stored.
    pub uploaded_bytes: u64,
    /// The bytes in verified blocks.
    pub downloaded_bytes: u64,
    /// The number of peers that stored the latest chunk, or that serve the latest read.
    pub peer_count: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Progress {
    uploaded_bytes: AtomicU64,
    downloaded_bytes: AtomicU64,
    peer_count: AtomicU64,
}

impl Progress {
    pub(crate) fn add_uploaded_bytes(&self, byte_count: u64, peer_count: usize) {
        self.uploaded_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.peer_count.store(peer_count as u64, Ordering::Relaxed);
    }

    pub(crate) fn add_downloaded_bytes(&self, byte_count: u64, peer_count: usize) {
        self.downloaded_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.peer_count.store(peer_count as u64, Ordering::Relaxed);
    }

    pub(crate) fn take_snapshot(&self) -> ProgressSnapshot {
        ProgressSnapshot {
            uploaded_bytes: self.uploaded_bytes.load(Ordering::Relaxed),
            downloaded_bytes: self.downloaded_bytes.load(Ordering::Relaxed),
            peer_count: self.peer_count.load(Ordering::Relaxed),
        }
    }
}
