//! Reuse of the buffers of a running transfer. A new buffer costs a page fault for each page.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;

/// What a [`BufferPool`] can keep. The default has no capacity.
pub trait Buffer: Default + AsRef<[u8]> + Send + 'static {
    /// Returns the number of bytes that the buffer occupies.
    fn get_capacity(&self) -> usize;
}

impl Buffer for Vec<u8> {
    fn get_capacity(&self) -> usize {
        self.capacity()
    }
}

struct FreeList<T> {
    buffers: Vec<T>,
    capacity_bytes: usize,
    max_capacity_bytes: usize,
}

/// Keeps returned buffers, up to about `MAX_FREE_BYTES`, for as long as any other is in use. An idle
/// pool therefore holds no memory.
#[derive(Default)]
pub struct BufferPool<T, const MAX_FREE_BYTES: usize>(Mutex<Weak<Mutex<FreeList<T>>>>);

/// A buffer that returns to its [`BufferPool`] when it is dropped.
pub struct PooledBuffer<T: Buffer = Vec<u8>> {
    /// At first it has the length and the content of its previous use.
    pub bytes: T,
    free_list: Arc<Mutex<FreeList<T>>>,
}

impl<T: Buffer, const MAX_FREE_BYTES: usize> BufferPool<T, MAX_FREE_BYTES> {
    /// Creates a pool without buffers.
    pub const fn new() -> Self {
        Self(Mutex::new(Weak::new()))
    }

    /// Returns the most recently freed buffer, or an empty one.
    pub fn take_buffer(&self) -> PooledBuffer<T> {
        let mut shared_list = self.0.lock();
        let free_list = shared_list.upgrade().unwrap_or_else(|| {
            let (buffers, max_capacity_bytes) = (Vec::new(), MAX_FREE_BYTES);
            Arc::new(Mutex::new(FreeList { buffers, capacity_bytes: 0, max_capacity_bytes }))
        });
        *shared_list = Arc::downgrade(&free_list);
        let mut list = free_list.lock();
        let bytes = list.buffers.pop().unwrap_or_default();
        list.capacity_bytes -= bytes.get_capacity();
        drop(list);
        PooledBuffer { bytes, free_list }
    }
}

impl<T: Buffer> From<PooledBuffer<T>> for Bytes {
    fn from(buffer: PooledBuffer<T>) -> Self {
        Self::from_owner(buffer)
    }
}

impl<T: Buffer> AsRef<[u8]> for PooledBuffer<T> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

impl<T: Buffer> Drop for PooledBuffer<T> {
    fn drop(&mut self) {
        let (mut list, capacity) = (self.free_list.lock(), self.bytes.get_capacity());
        if capacity > 0 && list.capacity_bytes < list.max_capacity_bytes {
            list.capacity_bytes += capacity;
            list.buffers.push(std::mem::take(&mut self.bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffer_is_reused_only_while_another_is_in_use() {
        let pool = BufferPool::<Vec<u8>, 100>::new();
        let (mut first, second) = (pool.take_buffer(), pool.take_buffer());
        first.bytes.push(7);
        drop(Bytes::from(first));
        assert_eq!(pool.take_buffer().bytes, [7]);
        drop(second);
        assert_eq!(pool.take_buffer().bytes.capacity(), 0);
    }

    #[test]
    fn full_pool_frees_a_returned_buffer() {
        let pool = BufferPool::<Vec<u8>, 100>::new();
        let [mut first, mut second, _third] = std::array::from_fn(|_| pool.take_buffer());
        (first.bytes, second.bytes) = (vec![1; 100], vec![2; 100]);
        drop((first, second));
        let (first, second) = (pool.take_buffer(), pool.take_buffer());
        assert_eq!((first.bytes[0], second.bytes.capacity()), (1, 0));
    }
}
