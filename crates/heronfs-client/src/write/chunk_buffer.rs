//! The buffer in which the next chunk of an upload is assembled.

use bytes::Bytes;
use heronfs_transfer::{BufferPool, PooledBuffer};

/// A small file has a buffer of its own size. Any other chunk uses a pooled one.
pub(super) enum ChunkBuffer {
    Small(Vec<u8>),
    Pooled(PooledBuffer),
}

impl Default for ChunkBuffer {
    fn default() -> Self {
        Self::Small(Vec::new())
    }
}

impl ChunkBuffer {
    pub fn len(&self) -> usize {
        match self {
            Self::Small(bytes) | Self::Pooled(PooledBuffer { bytes, .. }) => bytes.len(),
        }
    }

    pub fn get_bytes_mut(&mut self) -> &mut Vec<u8> {
        match self {
            Self::Small(bytes) | Self::Pooled(PooledBuffer { bytes, .. }) => bytes,
        }
    }

    /// Moves the content to a buffer from `pool` that has room for `chunk_bytes` in all.
    pub fn reserve_chunk(&mut self, pool: &BufferPool, chunk_bytes: usize) {
        if let Self::Small(content) = self {
            let mut buffer = pool.take_buffer();
            buffer.bytes.clear();
            buffer.bytes.reserve_exact(chunk_bytes);
            buffer.bytes.extend_from_slice(content);
            *self = Self::Pooled(buffer);
        }
    }
}

impl From<ChunkBuffer> for Bytes {
    /// A pooled buffer that is mostly unused is copied, because the window counts only the content.
    fn from(buffer: ChunkBuffer) -> Self {
        match buffer {
            ChunkBuffer::Small(bytes) => bytes.into(),
            ChunkBuffer::Pooled(buffer) if buffer.bytes.len() < buffer.bytes.capacity() / 2 => {
                Self::copy_from_slice(&buffer.bytes)
            }
            ChunkBuffer::Pooled(buffer) => buffer.into(),
        }
    }
}
