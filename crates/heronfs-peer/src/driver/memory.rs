//! Returns freed heap memory to the host.

use std::time::Duration;

const RELEASE_INTERVAL: Duration = Duration::from_secs(10);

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
        release_free_memory();
    }
}
