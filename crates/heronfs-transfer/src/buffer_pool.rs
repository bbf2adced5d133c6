//! Reuse of the buffers of a running upload. A new buffer costs a page fault for each 4 KiB.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::UPLOAD_WINDOW_BYTES;

#[derive(Default)]
struct FreeList {
    buffers: Vec<Vec<u8>>,
    capacity_bytes: usize,
}

/// Keeps returned buffers, up to one upload window, for as long as any other is in use. An idle
/// pool therefore holds no memory.
#[derive(Default)]
pub struct BufferPool(Mutex<Weak<Mutex<FreeList>>>);

/// A buffer that returns to its [`BufferPool`] when it is dropped.
pub struct PooledBuffer {
    /// At first it has the length and the content of its previous use.
    pub bytes: Vec<u8>,
    free_list: Arc<Mutex<FreeList>>,
}

impl BufferPool {
    /// Returns the most recently freed buffer, or an empty one.
    pub fn take_buffer(&self) -> PooledBuffer {
        let mut shared_list = self.0.lock();
        let free_list = shared_list.upgrade().unwrap_or_default();
        *shared_list = Arc::downgrade(&free_list);
        let mut list = free_list.lock();
        let bytes = list.buffers.pop().unwrap_or_default();
        list.capacity_bytes -= bytes.capacity();
        drop(list);
        PooledBuffer { bytes, free_list }
    }
}

impl From<PooledBuffer> for Bytes {
    fn from(buffer: PooledBuffer) -> Self {
        Self::from_owner(buffer)
    }
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        let mut list = self.free_list.lock();
        if self.bytes.capacity() > 0 && list.capacity_bytes < UPLOAD_WINDOW_BYTES {
            list.capacity_bytes += self.bytes.capacity();
            list.buffers.push(std::mem::take(&mut self.bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffer_is_reused_only_while_another_is_in_use() {
        let pool = BufferPool::default();
        let (mut first, second) = (pool.take_buffer(), pool.take_buffer());
        first.bytes.push(7);
        drop(Bytes::from(first));
        assert_eq!(pool.take_buffer().bytes, [7]);
        drop(second);
        assert_eq!(pool.take_buffer().bytes.capacity(), 0);
    }
}
