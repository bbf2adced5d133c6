//! The record buffers that connections are not using, so that an idle connection holds none.

use parking_lot::Mutex;
use thread_local::ThreadLocal;

/// The buffer of the last completed write on each thread.
pub(super) static SPARE_SEND_BUFFER: SpareBuffer = SpareBuffer(ThreadLocal::new());
/// The buffer that a receiver last released on each thread.
pub(super) static SPARE_RECEIVE_BUFFER: SpareBuffer = SpareBuffer(ThreadLocal::new());

/// One buffer for each thread. Only [`release_spare_buffers`] contends for its lock.
pub(super) struct SpareBuffer(ThreadLocal<Mutex<Vec<u8>>>);

impl SpareBuffer {
    /// Returns the buffer of the calling thread, or a new one.
    pub fn take_buffer(&self) -> Vec<u8> {
        std::mem::take(&mut self.0.get_or_default().lock())
    }

    /// Replaces the buffer of the calling thread with `buffer`, which must be empty.
    pub fn store_buffer(&self, buffer: Vec<u8>) {
        *self.0.get_or_default().lock() = buffer;
    }
}

/// Frees the spare buffers of all threads, up to 800 KiB for each.
pub fn release_spare_buffers() {
    for buffer in SPARE_SEND_BUFFER.0.iter().chain(&SPARE_RECEIVE_BUFFER.0) {
        *buffer.lock() = Vec::new();
    }
}
