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
        self.as_ref().len()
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

    /// Copies a pooled buffer that is mostly unused, because the window counts only the content.
    pub fn shrink_to_content(self) -> Self {
        match self {
            Self::Pooled(buffer) if buffer.bytes.len() < buffer.bytes.capacity() / 2 => {
                Self::Small(buffer.bytes.clone())
            }
            buffer => buffer,
        }
    }
}

impl AsRef<[u8]> for ChunkBuffer {
    fn as_ref(&self) -> &[u8] {
        match self {
            Self::Small(bytes) | Self::Pooled(PooledBuffer { bytes, .. }) => bytes,
        }
    }
}

impl From<ChunkBuffer> for Bytes {
    fn from(buffer: ChunkBuffer) -> Self {
        match buffer {
            ChunkBuffer::Small(bytes) => bytes.into(),
            ChunkBuffer::Pooled(buffer) => buffer.into(),
        }
    }
}
