//! Returns freed heap memory to the host, but not between two writes to a connection.

use std::time::Duration;

const RELEASE_INTERVAL: Duration = Duration::from_secs(10);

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

/// Releases free memory periodically.
pub(super) async fn run_memory_release() {
    loop {
        tokio::time::sleep(RELEASE_INTERVAL).await;
        heronfs_net::release_spare_buffers();
        heronfs_memory::release_free_buffers();
        release_free_memory();
    }
}
