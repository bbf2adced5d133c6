//! Returns freed heap memory to the host, but not between two writes to a connection.

use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::timeout;

const MAX_RELEASE_INTERVAL: Duration = Duration::from_secs(10);
/// The buffers of transfers are released once none has ended for this long.
const IDLE_RELEASE_DELAY: Duration = Duration::from_secs(1);

/// Like the allocator, it belongs to the process.
static TRANSFER_ENDED: Notify = Notify::const_new();

/// One write to a reader allocates and frees over 512 KiB of blocks and TLS records. At glibc's
/// default thresholds the heap shrinks after each write, and the next one faults the pages in again.
///
/// `malloc_trim` shrinks only the main arena, so each further arena would keep up to that threshold.
/// More arenas make small uploads on loopback faster, but an idle peer then exceeds 20 MiB.
#[cfg(target_env = "gnu")]
#[expect(unsafe_code, reason = "no safe wrapper of mallopt exists")]
pub(super) fn configure_allocator() {
    const THRESHOLD_BYTES: libc::c_int = 2 << 20;
    let settings = [
        (libc::M_TRIM_THRESHOLD, THRESHOLD_BYTES),
        (libc::M_MMAP_THRESHOLD, THRESHOLD_BYTES),
        (libc::M_ARENA_MAX, 1),
    ];
    for (parameter, value) in settings {
        // SAFETY: `mallopt` takes no pointers, and the parameters only affect later allocations.
        unsafe { libc::mallopt(parameter, value) };
    }
}

#[cfg(not(target_env = "gnu"))]
pub(super) fn configure_allocator() {}

/// glibc keeps the memory of freed transfer buffers: about 50 MiB after one large upload.
#[cfg(target_env = "gnu")]
#[expect(unsafe_code, reason = "no safe wrapper of malloc_trim exists")]
fn release_free_memory() {
    // SAFETY: `malloc_trim` is thread-safe and has no preconditions.
    unsafe { libc::malloc_trim(0) };
}

/// Other allocators release memory by themselves.
#[cfg(not(target_env = "gnu"))]
fn release_free_memory() {}

/// Records that a chunk was stored or a data connection has closed, which frees buffers.
pub(super) fn record_transfer_end() {
    TRANSFER_ENDED.notify_one();
}

async fn wait_for_last_transfer() {
    TRANSFER_ENDED.notified().await;
    while timeout(IDLE_RELEASE_DELAY, TRANSFER_ENDED.notified()).await.is_ok() {}
}

/// Releases free memory when the peer becomes idle, and periodically.
pub(super) async fn run_memory_release() {
    loop {
        let _ = timeout(MAX_RELEASE_INTERVAL, wait_for_last_transfer()).await;
        heronfs_net::release_spare_buffers();
        heronfs_memory::release_free_buffers();
        release_free_memory();
    }
}
